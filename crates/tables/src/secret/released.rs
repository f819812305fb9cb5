//! How releases up to 7 cleaned a key. Their results and receipts are signed, and must still fit their books.

use unicode_normalization::UnicodeNormalization;

/// Adds a part's letters and digits to a key, in capitals.
pub(super) fn push_cleaned(part: &str, key: &mut String) {
    key.extend(part.nfkc().flat_map(char::to_uppercase).filter(|it| it.is_alphanumeric()));
}
