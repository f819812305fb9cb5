//! The options `negate` and `keep-sign`, for amounts whose sign stands in another column.

use crate::{
    Error, Rounding,
    lookalikes::look,
    rounding::Unrounded,
    rows::Rows,
    sheet::Sheet,
    words::{is_error, is_respelled, is_same_word},
};

/// A table's column of sides.
pub(crate) struct Sides<'a> {
    pub place: usize,
    pub negated: &'a [String],
    /// Without a list, one value that is not negated is taken for the other side.
    pub kept: Option<&'a [String]>,
}

/// A row's amount with its true sign.
#[derive(Clone, Copy)]
pub(crate) struct Signed {
    pub value: Unrounded,
    /// Whether its side has reversed the sign that it was written with.
    pub is_negated: bool,
}

/// The signs that a table's amounts have as they stand.
#[derive(Default)]
pub(crate) struct Signs {
    negated: Tally,
    kept: Tally,
}

/// Some rows that are not zero.
#[derive(Default)]
struct Tally {
    positive: u64,
    negative: u64,
    sum: i128,
    /// Where the first negative one is.
    offset: usize,
}

impl Tally {
    fn note(&mut self, rows: &Rows, amount: Unrounded) {
        if amount.units < 0 {
            self.offset = if self.negative == 0 { rows.offset } else { self.offset };
            self.negative += 1;
        } else if amount != 0.into() {
            self.positive += 1;
        }
        self.sum = self.sum.saturating_add(amount.round(Rounding::HalfEven).unwrap_or(i128::MAX));
    }
}

impl Sides<'_> {
    /// The current row's amount with its true sign. `other` is the one value that no option names,
    /// in all the input's files.
    pub fn signed(
        &self,
        rows: &Rows,
        amount: Unrounded,
        other: &mut Option<String>,
        signs: &mut Signs,
    ) -> Result<Signed, Error> {
        let side = rows.at(self.place);
        let is_among = |values: &[String]| values.iter().any(|own| is_same_word(side, own.trim()));
        if is_among(self.negated) {
            signs.negated.note(rows, amount);
            return Ok(Signed { value: amount.negated(), is_negated: true });
        }
        let may_be_meant = |own: &String| is_respelled(own.trim(), side) || look(own) == look(side);
        // A zero has no side.
        let is_kept = amount == 0.into()
            || match self.kept {
                Some(kept) => is_among(kept),
                None if is_error(side) => false,
                None if other.is_none() && self.negated.iter().any(may_be_meant) => false,
                None => is_same_word(other.get_or_insert_with(|| side.into()), side),
            };
        if is_kept {
            signs.kept.note(rows, amount);
            return Ok(Signed { value: amount, is_negated: false });
        }
        let name = &rows.sheet.fields[self.place];
        // With columns out of place, a field with digits could be an amount.
        let is_word = side.len() == 1 || (side.len() <= 32 && !side.contains(char::is_numeric));
        let shown = if is_word { format!(" {side:?}") } else { String::new() };
        Err(rows.error(format!(
            "this row's side{shown} is not listed, so its sign is unknown; name each value of the \
             column with --negate '{name}=VALUE' or --keep-sign '{name}=VALUE'"
        )))
    }

    /// Refuses a table whose amounts have their signs already. A few reversals do not make it one.
    pub fn check_unsigned(&self, sheet: &Sheet, signs: &Signs) -> Result<(), Error> {
        let Signs { negated, kept } = signs;
        let (tally, fault) = if self.negated.is_empty() || sheet.ignores(self.place) {
            return Ok(());
        } else if negated.negative > negated.positive || negated.sum < 0 {
            (negated, "the rows that --negate names are negative already")
        } else if kept.negative > 2 * kept.positive {
            (kept, "the other side's rows are negative already, so with --negate both would be")
        } else {
            return Ok(());
        };
        let cause = format!(
            "{fault}; if the amounts have their signs, give --ignore '{}' in place of --negate, and \
             if these are reversals, give both. To do without a layout's `negate`, give another --layout",
            sheet.fields[self.place]
        );
        Err(sheet.text.error(tally.offset, cause))
    }

    /// A value that both options name.
    pub fn clash(&self) -> Option<&String> {
        let is_kept = |value: &&String| {
            self.kept.is_some_and(|all| all.iter().any(|it| is_same_word(it.trim(), value.trim())))
        };
        self.negated.iter().find(is_kept)
    }
}
