//! Notices a column of sides whose amounts do not carry their signs.

use super::{NEGATIVE, PAIRS, flagged_side, is_spelled, is_spelled_as, names_sides, side};
use crate::{
    Error,
    filter::is_same_word,
    mixture::names::{is_missing, words},
    rows::Rows,
    sheet::{Sheet, fold},
};
use std::{
    cmp::{Ordering, Reverse},
    collections::BTreeMap,
};

/// How many values that are no known side are told apart in a column that is named as sides.
const MAX_VALUES: usize = 16;
/// Columns in which initials such as `B` or `C` are steps of a scale, if it has other steps too.
const GRADES: [&str; 8] = ["rating", "grade", "class", "tier", "size", "sp", "moodys", "fitch"];
/// Those in which `short` and `long` are as well.
const TERMS: [&str; 6] = ["tenor", "term", "maturity", "horizon", "duration", "bucket"];

/// What brokers write after `Buy` or `Sell`, or after `Short`.
const ENDINGS: [&str; 8] =
    ["short", "long", "sale", "sell", "toopen", "toclose", "tocover", "protection"];

/// The side in a phrase such as `Sell Short`, `BUY_TO_COVER`, `Pay Fixed` or `Net Long`.
fn side_of_phrase(field: &str) -> Option<&'static str> {
    ["buy", "sell", "short", "pay", "receive", "rec", "net"].into_iter().find_map(|word| {
        let (start, rest) = field.split_at_checked(word.len())?;
        let rest = start.eq_ignore_ascii_case(word).then(|| words(rest).concat())?;
        match word {
            "net" => ["long", "short"].into_iter().find(|side| *side == rest),
            "pay" | "receive" | "rec" => (rest == "fixed").then_some(word),
            _ => ENDINGS.contains(&&*rest).then_some(word),
        }
    })
}

/// Whether a flag's value says yes or no, if it is known to say either. A blank says no.
fn says(value: &str) -> Option<bool> {
    let is_among = |words: &str| words.split(' ').any(|word| is_same_word(value, word));
    let is_no = is_missing(value) || is_among("false f no n 0 falsch nein faux non");
    (is_no || is_among("true t yes y 1 x wahr ja j vrai oui")).then_some(!is_no)
}

/// The columns that an input's files have had so far, by their names.
pub(crate) type Seen = BTreeMap<String, Column>;

/// The rows of one file that have one value in a column, and whose amount is not zero.
struct Value {
    text: String,
    side: Option<&'static str>,
    /// Where the first is.
    offset: usize,
    /// Whether it is in the latest file.
    is_new: bool,
    rows: u64,
    negatives: u64,
}

impl Value {
    /// Reversals give either kind of book a few amounts of the other sign.
    fn is_negative(&self) -> bool {
        3 * self.negatives > 2 * self.rows
    }

    fn word(&self) -> &str {
        self.side.unwrap_or(&self.text)
    }
}

#[derive(Default)]
pub(crate) struct Column {
    values: Vec<Value>,
    /// The rows with any value that is neither among those nor missing.
    others: u64,
}

/// What a column's name says that it holds.
#[derive(Clone, Copy, PartialEq)]
enum Name {
    /// Sides, whatever they are called. With the one that it marks, if it is a flag.
    Sides(Option<&'static str>),
    /// A flag that marks this side, or else amounts.
    Bare(&'static str),
    /// `position` may hold sizes or ids, but a side in it is one whatever else it holds.
    Position,
    Terms,
    Grades,
    Other,
}

impl Name {
    fn of(name: &str) -> Self {
        let is_among = |names: &[&str]| words(name).iter().any(|word| names.contains(&&**word));
        match flagged_side(name).map(|(side, _)| side) {
            flagged if names_sides(name) => Self::Sides(flagged),
            Some(side) => Self::Bare(side),
            None if fold(name) == "position" => Self::Position,
            None if is_among(&TERMS) => Self::Terms,
            None if is_among(&GRADES) => Self::Grades,
            None => Self::Other,
        }
    }
}

/// A column that is not read.
pub(super) struct Suspect {
    place: usize,
    name: Name,
    column: Column,
}

impl Suspect {
    pub fn new(place: usize, name: &str) -> Self {
        Self { place, name: Name::of(name), column: Column::default() }
    }

    pub fn note(&mut self, rows: &Rows, sign: Ordering) -> Result<(), Error> {
        if matches!(self.name, Name::Sides(_)) {
            rows.check_calculated(self.place)?;
        }
        let field = rows.at(self.place);
        let side = side(field).or_else(|| side_of_phrase(field));
        let Column { values, others } = &mut self.column;
        let may_be_side = match self.name {
            Name::Sides(_) | Name::Bare(_) => true,
            Name::Position => is_missing(field),
            _ => false,
        };
        if side.is_none() && !may_be_side {
            *others += u64::from(self.name != Name::Position && !is_missing(field));
            return Ok(());
        }
        let word = side.unwrap_or(field);
        let found = values.iter().position(|value| value.word().eq_ignore_ascii_case(word));
        let value = match found {
            Some(found) => &mut values[found],
            None if side.is_none() && values.len() >= MAX_VALUES => return Ok(()),
            None => {
                let (text, offset) = (field.to_owned(), rows.offset);
                values.push_mut(Value { text, side, offset, is_new: true, rows: 0, negatives: 0 })
            }
        };
        value.rows += 1;
        value.negatives += u64::from(sign == Ordering::Less);
        Ok(())
    }

    /// A book may have a file for each side, so the column is judged with those of earlier files.
    pub fn check(self, sheet: &Sheet, earlier: &mut Seen) -> Result<(), Error> {
        let name = &sheet.fields[self.place];
        let column = earlier.entry(fold(name)).or_default();
        column.values.iter_mut().for_each(|value| value.is_new = false);
        column.values.extend(self.column.values);
        column.others += self.column.others;
        let is_step = |word: &str| match word {
            "short" | "long" => self.name == Name::Terms,
            // It may be a class of assets, and is a side only beside its opposite.
            "credit" => true,
            _ => !is_spelled(word) && matches!(self.name, Name::Terms | Name::Grades),
        };
        let is_scale = column.values.iter().all(|value| is_step(value.word()));
        if is_scale && !matches!(self.name, Name::Sides(_)) && column.has_other_steps() {
            return Ok(());
        }
        let said = || column.values.iter().filter(|own| !is_missing(&own.text));
        // Ones and zeros may be amounts, unless there is nothing else.
        let is_known = |own: &&Value| says(&own.text).is_some();
        let is_word = |own: &Value| own.text.starts_with(char::is_alphabetic);
        let has_flags = said().filter(is_known).any(is_word)
            || (said().next().is_some() && said().all(|own| is_known(&own)));
        let has_sides = said().any(|own| own.side.is_some_and(is_spelled));
        let (is_named, flagged) = match self.name {
            Name::Sides(flagged) => (true, flagged),
            Name::Bare(side) if has_flags => (true, Some(side)),
            Name::Position => (has_sides, None),
            _ => (false, None),
        };
        let Some((word, offset)) = column.unsigned(is_named, flagged) else {
            return Ok(());
        };
        // With columns out of place, another value could be an amount.
        let word = side(word).unwrap_or(if word.is_empty() { "" } else { "SIDE" });
        let cause = format!(
            "the column {name:?} gives sides and the amounts' signs do not follow them, so opposite \
             positions would be added; name the negative side, as in --negate '{name}={word}', or \
             give --ignore '{name}' if they do add up"
        );
        Err(sheet.text.error(offset, cause))
    }
}

impl Column {
    fn of<'a>(&'a self, word: &'a str) -> impl Iterator<Item = &'a Value> {
        self.values.iter().filter(move |value| value.word().eq_ignore_ascii_case(word))
    }

    fn rows(&self, word: &str) -> u64 {
        self.of(word).map(|value| value.rows).sum()
    }

    fn has_other_steps(&self) -> bool {
        let is_within = |pair: &[&str; 2]| self.values.iter().all(|own| pair.contains(&own.word()));
        self.others > 0 || !PAIRS.iter().any(is_within)
    }

    /// Whether the one side's amounts are negative in every file, and the other's in none.
    fn has_signs(&self, positive: &str, negative: &str) -> bool {
        self.of(negative).all(Value::is_negative) && !self.of(positive).any(Value::is_negative)
    }

    /// A side that may have to be negated, and where in the latest file that shows.
    fn unsigned(&self, is_named: bool, flagged: Option<&str>) -> Option<(&str, usize)> {
        let all = self.others + self.values.iter().map(|value| value.rows).sum::<u64>();
        let is_pair = |[a, b]: &&[&str; 2]| {
            let is_clear = is_named || is_spelled(a) || 2 * (self.rows(a) + self.rows(b)) > all;
            self.rows(a) > 0 && self.rows(b) > 0 && is_clear
        };
        let mut pairs: Vec<_> = PAIRS.iter().filter(is_pair).copied().collect();
        let has_positive = self.values.iter().any(|value| is_spelled_as(value.word(), 0));
        let is_sure = is_named || has_positive || 2 * self.others <= all;
        let is_alone = |word: &str| {
            let is_sign = is_named && ["s", "-1"].contains(&word);
            let starts =
                |own: &&str| word.get(..own.len()).is_some_and(|s| s.eq_ignore_ascii_case(own));
            let is_flagged = flagged.is_some_and(|side| {
                let negative = NEGATIVE.contains(&side);
                let is_negative =
                    |own: &Value| !is_missing(&own.text) && says(&own.text) == Some(negative);
                // A word that is not known may be either, unless it is the only one beside the negative.
                let others =
                    self.values.iter().filter(|own| !is_negative(own) && !is_missing(&own.text));
                let is_opposite = self.values.iter().any(is_negative)
                    && others.map(Value::word).all(|own| own.eq_ignore_ascii_case(word));
                says(word).map_or(!is_opposite, |said| said == negative)
            });
            is_sign || is_flagged || (NEGATIVE.iter().any(starts) && is_sure)
        };
        // An `S` beside an `H` is a debit.
        let is_paired = |word: &str| !is_spelled(word) && pairs.iter().any(|p| p.contains(&word));
        let mut alone =
            self.values.iter().map(Value::word).filter(|w| is_alone(w) && !is_paired(w));
        let alone = alone.find(|word| !self.of(word).all(Value::is_negative));
        if is_named && pairs.is_empty() {
            pairs.extend(self.commonest());
        }
        let is_unsigned = |[a, b]: &[&str; 2]| {
            !(self.has_signs(a, b) || (self.has_signs(b, a) && !NEGATIVE.contains(b)))
        };
        let [a, b] = pairs.into_iter().find(is_unsigned).or(alone.map(|word| [word; 2]))?;
        let latest = self.of(a).chain(self.of(b)).filter(|value| value.is_new);
        Some((b, latest.map(|value| value.offset).max()?))
    }

    /// The two values with the most rows, unless all values name one side, as `Long` and `Buy` do.
    fn commonest(&self) -> Option<[&str; 2]> {
        let is_one_side = |which| self.values.iter().all(|own| is_spelled_as(own.word(), which));
        let mut words: Vec<_> = self.values.iter().map(Value::word).collect();
        words.sort_by_cached_key(|word| Reverse(self.rows(word)));
        let first = *words.first()?;
        // A side that carries a sign shows more than any that does not.
        let others = || words.iter().copied().filter(|word| !word.eq_ignore_ascii_case(first));
        let is_known = |word: &&str| side(word).is_some() && self.has_signs(first, word);
        let second = others().find(is_known).or_else(|| others().next())?;
        let pair = if is_spelled_as(second, 0) { [second, first] } else { [first, second] };
        (!is_one_side(0) && !is_one_side(1)).then_some(pair)
    }
}
