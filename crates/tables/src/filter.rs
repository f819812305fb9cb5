//! The option `where`.

use crate::mixture::without_time;

/// A value that a row must have to be kept.
pub(crate) struct Filter<'a> {
    pub place: usize,
    pub value: &'a str,
    /// The column holds identifiers, whose letter case matters.
    pub is_exact: bool,
    /// The options say that a row which is blank here is no part of the table.
    pub drops_blanks: bool,
}

impl Filter<'_> {
    /// Values are alike here if they are alike to the check for mixed currencies and dates. That
    /// check advises this filter, which must not then drop rows that it would have added up.
    pub fn keeps(&self, field: &str) -> bool {
        if self.is_exact {
            return field == self.value;
        }
        let is_date = self.value.contains(|c: char| c.is_ascii_digit());
        is_same_word(field, self.value)
            || (is_date && is_same_word(without_time(field), self.value))
    }
}

/// Whether two values differ in their letter case at most.
pub(crate) fn is_same_word(a: &str, b: &str) -> bool {
    a.eq_ignore_ascii_case(b) || (!a.is_ascii() && a.to_lowercase() == b.to_lowercase())
}
