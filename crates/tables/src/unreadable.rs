//! Values that have no exact spelling, such as lists.
//!
//! Which columns are used is known only once the table is text. So such a value is marked, here and
//! by the Python client, and is refused wherever it would be read or compared.

/// Unicode keeps this out of all text, for a program's own use.
const MARK: char = '\u{ffff}';

/// The Python client states a decimal point for the numbers that it spells. It puts this after the
/// caller's own text, of which that says nothing. It is a space, so a label is trimmed of it.
pub(crate) const OWN_MARK: char = '\u{1680}';

/// Another space, which the Python client puts after a float. It may have dust, and is no secret key.
pub(crate) const FLOAT: char = '\u{2000}';

/// Writes the field of such a value. `what` has no comma or quote.
pub(crate) fn mark(what: &str, out: &mut String) {
    out.push(MARK);
    *out += what;
}

/// What a field stands for, if it is marked. Any file may hold the mark, so no number is passed on.
pub(crate) fn marked(field: &str) -> Option<&str> {
    let what = field.strip_prefix(MARK)?;
    let is_plain = what.len() <= 120 && !what.trim_end_matches("UTF-8").contains(char::is_numeric);
    Some(if is_plain { what } else { "a value of an unknown type" })
}
