//! The options `negate` and `keep-sign`, for amounts whose sign stands in another column.

use crate::{Error, rounding::Unrounded, rows::Rows, words::is_same_word};

/// A table's column of sides.
pub(crate) struct Sides<'a> {
    pub place: usize,
    pub negated: &'a [String],
    /// Without a list, one value that is not negated is taken for the other side.
    pub kept: Option<&'a [String]>,
}

impl Sides<'_> {
    /// The current row's amount with its true sign. `other` is the one value that no option names,
    /// in all the input's files.
    pub fn signed(
        &self,
        rows: &Rows,
        amount: Unrounded,
        other: &mut Option<String>,
    ) -> Result<Unrounded, Error> {
        let side = rows.at(self.place);
        let is_among = |values: &[String]| values.iter().any(|own| is_same_word(side, own.trim()));
        if is_among(self.negated) {
            return Ok(amount.negated());
        }
        // A zero has no side.
        let is_kept = amount == 0.into()
            || match self.kept {
                Some(kept) => is_among(kept),
                None => is_same_word(other.get_or_insert_with(|| side.into()), side),
            };
        if is_kept {
            return Ok(amount);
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

    /// A value that both options name.
    pub fn clash(&self) -> Option<&String> {
        let is_kept = |value: &&String| {
            self.kept.is_some_and(|all| all.iter().any(|it| is_same_word(it.trim(), value.trim())))
        };
        self.negated.iter().find(is_kept)
    }
}
