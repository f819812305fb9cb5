//! Whether a field could be one of a book's secret keys, although no row of its table has it.
//!
//! The reader's guards know a stray row by its label. A catalogue lists its labels, but here only check
//! digits and the book's other keys can say what one looks like.

use super::number::{Cleaned, DIVIDER, KeyFlaw, KeyRule};
use crate::{days::Moment, entries::mark, rows::Fit, words::is_total};
use foldhash::HashSet;
use tidewater_program::keys::KeyKind;

/// A run of fewer digits may count pages or rows.
const ID_DIGITS: usize = 3;
/// Text with so many letters and digits may be an LEI or an IBAN with a slip in it.
const LEAST_CODE: usize = 12;

/// What a book's keys look like.
pub(super) struct Likeness {
    /// The [shapes](shape) of those that have a digit.
    shapes: HashSet<String>,
    /// Whether a key may be a mere name, as one of them is.
    has_names: bool,
    has_parts: bool,
}

impl Likeness {
    pub fn of<'a>(keys: impl Iterator<Item = &'a str> + Clone) -> Self {
        let has_names = keys.clone().next().is_none() || keys.clone().any(|key| !has_digit(key));
        let has_parts = keys.clone().any(|key| key.contains(DIVIDER));
        Self {
            shapes: keys.filter(|key| has_digit(key)).map(shape).collect(),
            has_names,
            has_parts,
        }
    }

    pub fn fit(&self, text: &str, rule: KeyRule) -> Fit {
        let is_title = text.ends_with(':') || text.split(DIVIDER).any(is_total);
        let is_long = || text.matches(char::is_alphanumeric).count() >= LEAST_CODE;
        let is_date = |text| Moment::of(text, None).is_some_and(|it| !it.may_be_code);
        match (Cleaned::of_field(text, rule), rule.kind) {
            (Err(KeyFlaw::Missing), _) => Fit::No,
            _ if is_title => Fit::No,
            (Ok(_), KeyKind::Lei | KeyKind::Iban) => Fit::Alike,
            (_, KeyKind::Lei | KeyKind::Iban) if has_digit(text) && is_long() && is_code(text) => {
                Fit::Maybe
            }
            (_, KeyKind::Lei | KeyKind::Iban) => Fit::No,
            _ if self.shapes.contains(&shape(text)) => Fit::Alike,
            _ if is_date(text) => Fit::No,
            _ if self.has_parts
                && text
                    .rsplit_once(DIVIDER)
                    .is_some_and(|(_, last)| is_id(last) && !is_date(last)) =>
            {
                Fit::Alike
            }
            _ if self.has_names || has_digit(text) || text.contains(DIVIDER) => Fit::Maybe,
            _ if self.has_parts => Fit::No,
            _ => Fit::Word,
        }
    }
}

fn has_digit(text: &str) -> bool {
    text.contains(char::is_numeric)
}

/// Whether a key's part is like `INV-1001`.
fn is_id(part: &str) -> bool {
    has_digit(part) && !part.contains(' ')
}

/// Whether text has no word, though it may be printed in groups of four.
fn is_code(text: &str) -> bool {
    text.split(' ').all(|group| group.len() <= 4 || has_digit(group))
}

/// What `Acme|INV-1001` and `Zenith AG|AB-207` have in common: their number of parts, and the runs of
/// their last. A bare number is like only those of its length.
fn shape(key: &str) -> String {
    let last = key.rsplit(DIVIDER).next().unwrap_or(key).trim();
    let mut shape = String::from_iter(key.matches(DIVIDER));
    if last.len() == key.len() && key.bytes().all(|byte| byte.is_ascii_digit()) {
        return if key.len() > ID_DIGITS + 1 { "0".repeat(key.len()) } else { key.into() };
    }
    let is_alike = |one: &char, other: &char| {
        (one.is_numeric() && other.is_numeric()) || (one.is_alphabetic() && other.is_alphabetic())
    };
    shape.extend(Vec::from_iter(last.chars()).chunk_by(is_alike).map(|run| match run[0] {
        first if first.is_alphabetic() => 'a',
        first if !first.is_numeric() => first,
        _ if run.len() >= ID_DIGITS || key.contains(DIVIDER) => '9',
        _ => '1',
    }));
    shape
}

/// What a key of text says of whether its row may be a total.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Wording {
    /// It ends in a code such as `INV-1001`, which is the row's id.
    Code,
    /// It says `Total` among other words, as a firm's name may too.
    Marked,
    Name,
}

impl Wording {
    pub fn of(key: &str) -> Self {
        let last = key.rsplit(DIVIDER).next().unwrap_or(key).trim();
        let says_total = || last.split(|c: char| !c.is_alphabetic()).any(is_total);
        if is_id(last) && !says_total() {
            Self::Code
        } else if says_total() || key.split(DIVIDER).any(|part| mark(part.trim()).is_some()) {
            Self::Marked
        } else {
            Self::Name
        }
    }
}
