//! Amounts whose sign stands in another column, such as `Long` or `Short`.

mod negation;
mod unsigned;

pub(crate) use unsigned::Seen;

use crate::{
    Error, filter::whole, mixture::names::words, rounding::Unrounded, rows::Rows, sheet::Sheet,
};
use negation::Negation;
use std::cmp::Ordering;
use unsigned::Suspect;

/// What ledgers call a side and its opposite.
const PAIRS: [[&str; 2]; 28] = [
    ["long", "short"],
    ["buy", "sell"],
    ["bought", "sold"],
    ["buyer", "seller"],
    ["purchase", "sale"],
    ["kauf", "verkauf"],
    ["achat", "vente"],
    ["receive", "pay"],
    ["receiver", "payer"],
    ["receivable", "payable"],
    ["rec", "pay"],
    ["asset", "liability"],
    ["assets", "liabilities"],
    ["debit", "credit"],
    ["debet", "credit"],
    ["debet", "kredit"],
    ["dbit", "crdt"],
    ["dr", "cr"],
    ["db", "cr"],
    ["soll", "haben"],
    ["l", "s"],
    ["b", "s"],
    ["r", "p"],
    ["d", "c"],
    ["d", "k"],
    ["h", "s"],
    ["+", "-"],
    ["1", "-1"],
];
/// Sides that are negative in every ledger, so that they need no opposite to be known.
const NEGATIVE: [&str; 3] = ["short", "sell", "sold"];

/// The word in [`PAIRS`] that a field is, as in `Dr.` or `+1.0`.
fn side(field: &str) -> Option<&'static str> {
    let field = match whole(field) {
        "+1" => "1",
        other => other.strip_suffix('.').unwrap_or(other),
    };
    // Every field of every unread column comes here, and few are only letters or so short.
    if field.len() > 2 && !field.bytes().all(|byte| byte.is_ascii_alphabetic()) {
        return None;
    }
    PAIRS.as_flattened().iter().copied().find(|word| word.eq_ignore_ascii_case(field))
}

fn are_opposite(a: &str, b: &str) -> bool {
    PAIRS.contains(&[a, b]) || PAIRS.contains(&[b, a])
}

/// Whether a word is spelled out, and is the first (0) or the second (1) of a pair.
fn is_spelled_as(word: &str, which: usize) -> bool {
    is_spelled(word) && PAIRS.iter().any(|pair| pair[which] == word)
}

/// An initial or a digit may as well be a rating or a count.
fn is_spelled(word: &str) -> bool {
    word.len() > 1 && word != "-1"
}

/// The side that a column such as `is_short` or `short_sale_flag` marks, and whether its name says
/// that it is a flag. A bare `short` may hold amounts.
fn flagged_side(name: &str) -> Option<(&'static str, bool)> {
    const MARKS: [&str; 4] = ["is", "flag", "indicator", "ind"];
    let mut words = words(name);
    let is_marked = words.iter().any(|word| MARKS.contains(&&**word));
    words.retain(|word| !MARKS.contains(&&**word) && word != "position");
    // Some databases fold a name into one word.
    let whole = words.concat();
    let rest = whole.strip_prefix("is").unwrap_or(&whole);
    let rest = MARKS[1..].iter().find_map(|end| rest.strip_suffix(end)).unwrap_or(rest);
    let stem = ["position", "sale"].iter().find_map(|end| rest.strip_suffix(end)).unwrap_or(rest);
    let side = ["long", "short", "buy", "sell"].into_iter().find(|side| *side == stem)?;
    Some((side, is_marked || rest != whole))
}

/// Whether a column of this name holds sides, whatever they are called.
fn names_sides(name: &str) -> bool {
    let mut words = words(name);
    let endings = ["ind", "indicator", "flag", "code", "cd", "type", "id"];
    words.pop_if(|last| endings.contains(&&**last));
    let whole = words.concat();
    let has = |word: &str| words.iter().any(|own| own == word);
    let is_pair = |[a, b]: &[&str; 2]| {
        (has(a) && has(b)) || whole == format!("{a}{b}") || whole == format!("{b}{a}")
    };
    // `P&L` and `dc` are something else, but `B/S` and `D/C` are not.
    let is_named_pair =
        |pair: &[&str; 2]| is_pair(pair) && (is_spelled(pair[0]) || words.len() == 2);
    words.last().is_some_and(|last| ["side", "direction", "sign"].contains(&&**last))
        || flagged_side(name).is_some_and(|(_, is_flag)| is_flag)
        || whole == "cdtdbt"
        || PAIRS.iter().any(is_named_pair)
}

/// Applies the option `negate`. Without it, watches for sides that would be ignored.
pub(crate) struct Sides<'a> {
    sheet: &'a Sheet<'a>,
    suspects: Vec<Suspect>,
    negation: Option<Negation<'a>>,
}

impl<'a> Sides<'a> {
    pub fn new(sheet: &'a Sheet) -> Self {
        let negation = sheet.negated.map(|(place, value)| Negation::new(place, value));
        let unread = sheet.unread().filter(|_| negation.is_none());
        let suspects = unread.map(|(place, name)| Suspect::new(place, name)).collect();
        Self { sheet, suspects, negation }
    }

    /// The current row's amount with its true sign.
    pub fn signed(&mut self, rows: &Rows, amount: Unrounded) -> Result<Unrounded, Error> {
        match (amount.sign(), &mut self.negation) {
            (Ordering::Equal, _) => {}
            (_, Some(negation)) => return negation.apply(rows, amount),
            (sign, None) => self.suspects.iter_mut().try_for_each(|own| own.note(rows, sign))?,
        }
        Ok(amount)
    }

    /// `earlier` has the sides of the input's earlier files, and gains this one's.
    pub fn check(self, earlier: &mut Seen) -> Result<(), Error> {
        if let Some(negation) = &self.negation {
            return negation.check(self.sheet);
        }
        let faults =
            self.suspects.into_iter().filter_map(|own| own.check(self.sheet, earlier).err());
        Error::any(faults.take(crate::MAX_ERRORS).collect())
    }
}
