//! From a key's text to its number. Every bank and every reader must get the same.

use super::cleaning::Cleaning;
use crate::{
    Footer, Subtotals,
    cells::FieldKind,
    rows::Rows,
    words::{is_missing, is_total},
};
use sha2::{Digest as _, Sha256};
use tidewater_base::Digest;
use tidewater_program::keys::{KeyKind, MOST_NUMBER};

/// Divides a key's parts where one column has them all.
pub(crate) const DIVIDER: char = '|';

/// A spreadsheet keeps so many digits of a number, and turns the rest into zeros.
const SHEET_DIGITS: usize = 15;

/// What ties the keys' numbers to one night, so that a collision lasts no longer.
#[derive(Clone)]
pub struct Salt(Sha256);

impl Salt {
    /// The salt of a session, under the roster with this fingerprint.
    pub fn new(roster: Digest, session: &str) -> Self {
        let hash = Sha256::new().chain_update("tidewater 1 key").chain_update(roster.0);
        Self(with_length(hash, session))
    }

    pub(crate) fn number(&self, key: &Cleaned) -> i128 {
        let hash = key.0.split(DIVIDER).fold(self.0.clone(), with_length).finalize();
        let leading = u128::from_be_bytes(*hash.first_chunk().expect("a hash has 32 bytes"));
        1 + (leading % MOST_NUMBER.unsigned_abs()) as i128
    }
}

fn with_length(hash: Sha256, text: &str) -> Sha256 {
    hash.chain_update((text.len() as u32).to_be_bytes()).chain_update(text)
}

/// Why a row has no key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum KeyFlaw {
    Missing,
    Collides,
    Invalid(KeyKind),
    /// A spreadsheet has taken it for a number, and changed it.
    Respelled,
    /// A workbook shows more of it than it stores.
    Formatted,
    Dated,
    Unpadded,
    Garbled,
    OtherParts,
    Total,
    /// The row stands where the table seemed to have ended.
    Stray,
}

impl KeyFlaw {
    /// The end of a sentence about the key.
    pub fn cause(self) -> &'static str {
        match self {
            Self::Missing => "or a part of it is blank, or says that there is none",
            Self::Collides => "has the same hash as another in this book, in this session only",
            Self::Invalid(KeyKind::Iban) => "is no IBAN, or its check digits are wrong",
            Self::Invalid(_) => "is no LEI, or its check digits are wrong",
            Self::Respelled => {
                "is stored as a float, or as a number that a spreadsheet may have changed, so other \
                 banks may spell it otherwise; store the column as text, and write such a key without \
                 its point"
            }
            Self::Formatted => {
                "is shown by its format with zeros or letters that are not stored; store the column \
                 as text, as it is shown"
            }
            Self::Dated => {
                "is stored as a date or a time, and may have been typed as something else; store the \
                 column as text, and write a date like 2030-01-31"
            }
            Self::Unpadded => {
                "is stored as a number, and lacks the zeros that other keys have in front; store the \
                 column as text"
            }
            Self::Garbled => {
                "has letters that an export has lost or garbled; export the column as text, in UTF-8"
            }
            Self::OtherParts => {
                "has another number of parts than most keys; divide its parts with |"
            }
            Self::Total => {
                "says that this is a row of totals (if it is a name, give --subtotals none and no --footer)"
            }
            Self::Stray => "stands below the end of the table",
        }
    }

    /// Whether the row is one of the book's, so that it can be set aside.
    pub fn is_of_a_row(self) -> bool {
        !matches!(self, Self::Total | Self::Stray)
    }
}

/// How the keys of one axis are read.
#[derive(Clone, Copy)]
pub(crate) struct KeyRule {
    pub kind: KeyKind,
    pub cleaning: Cleaning,
}

/// A key's [cleaned](Cleaning) parts, with the divider between them.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Cleaned(String);

impl Cleaned {
    /// The key in a wanted column of a book's current row. A client may be called Total, but only the options can say so.
    pub fn of_book(rows: &Rows, column: usize, rule: KeyRule) -> Result<Self, KeyFlaw> {
        let reading = rows.sheet.reading();
        let may_have_totals =
            reading.subtotals != Some(Subtotals::None) || reading.footer == Some(Footer::Skip);
        let mut parts = rows.sheet.places[column].iter().flat_map(|at| rows.at(*at).split(DIVIDER));
        if may_have_totals && parts.any(is_total) {
            return Err(KeyFlaw::Total);
        }
        Self::of_row(rows, column, rule)
    }

    /// The key in a wanted column of the current row. Each of several columns is one part.
    pub fn of_row(rows: &Rows, column: usize, rule: KeyRule) -> Result<Self, KeyFlaw> {
        let is_cut = |&place: &usize| {
            let is_number = matches!(rows.kind_at(place), FieldKind::Number(_));
            is_number && rows.sheet.text.sheet.is_some() && rows.at(place).len() > SHEET_DIGITS
        };
        let is_padded = |&place: &usize| {
            let marks = rows
                .marks_at(place)
                .filter(|_| matches!(rows.kind_at(place), FieldKind::Number(_)));
            marks.and_then(|it| it.pad(rows.at(place))).is_some_and(|shown| shown != rows.at(place))
        };
        if rows.sheet.places[column].iter().any(|place| is_padded(place) || is_cut(place)) {
            return Err(KeyFlaw::Respelled);
        }
        match &rows.sheet.places[column][..] {
            [place] => Self::of_field(rows.at(*place), rule),
            places => Self::of_parts(places.iter().map(|place| rows.at(*place)), rule),
        }
    }

    pub fn of_field(text: &str, rule: KeyRule) -> Result<Self, KeyFlaw> {
        Self::of_parts(text.split(DIVIDER).map(str::trim), rule)
    }

    pub fn first_part(&self) -> &str {
        self.0.split(DIVIDER).next().unwrap_or_default()
    }

    /// The check digits are those of the first part.
    fn of_parts<'a>(parts: impl Iterator<Item = &'a str>, rule: KeyRule) -> Result<Self, KeyFlaw> {
        let KeyRule { kind, cleaning } = rule;
        let mut key = String::with_capacity(32);
        for (at, part) in parts.enumerate() {
            key.extend((at > 0).then_some(DIVIDER));
            let is_code = at == 0 && kind != KeyKind::Text;
            let cleaned = cleaning.push_text(part, &mut key);
            if is_missing(part) || matches!(cleaned, "" | "NA" | "NONE") {
                return Err(KeyFlaw::Missing);
            } else if is_float(part) {
                return Err(KeyFlaw::Respelled);
            } else if is_code && !is_valid(cleaned.as_bytes(), kind) {
                return Err(KeyFlaw::Invalid(kind));
            }
        }
        Ok(Self(key))
    }
}

/// Whether text is like `1.23457E+11`, `1.23457e11` or `4711,00`. Without its signs it would be another key.
pub(super) fn is_float(text: &str) -> bool {
    const MARKS: [char; 2] = ['.', ','];
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit());
    let text = text.strip_prefix('-').unwrap_or(text);
    if let Some((mantissa, exponent)) = text.split_once(['E', 'e']) {
        // `12E34` and `12E-34` may well be names.
        return (exponent.starts_with('+') || mantissa.contains(MARKS))
            && is_digits(exponent.strip_prefix(['+', '-']).unwrap_or(exponent))
            && mantissa.splitn(2, MARKS).all(is_digits);
    }
    [('.', ','), (',', '.')].into_iter().any(|(mark, grouping)| {
        text.split_once(mark).is_some_and(|(whole, places)| {
            let is_thousands = whole.len() <= 3 && places.len() == 3;
            let is_zero = !places.is_empty() && places.bytes().all(|it| it == b'0');
            is_zero && !is_thousands && whole.split(grouping).all(is_digits)
        })
    })
}

/// ISO 17442 and ISO 13616. Read with A as 10 and so on, each leaves 1 modulo 97.
fn is_valid(key: &[u8], kind: KeyKind) -> bool {
    let are_digits = |bytes: &[u8]| bytes.iter().all(u8::is_ascii_digit);
    let moved = match kind {
        KeyKind::Text => return true,
        KeyKind::Lei if key.len() == 20 && are_digits(&key[18..]) => 0,
        KeyKind::Iban
            if (15..=34).contains(&key.len())
                && key[..2].iter().all(u8::is_ascii_uppercase)
                && are_digits(&key[2..4]) =>
        {
            4
        }
        KeyKind::Lei | KeyKind::Iban => return false,
    };
    let push = |rest: u32, &byte: &u8| {
        let value = char::from(byte).to_digit(36)?;
        Some((rest * if value < 10 { 10 } else { 100 } + value) % 97)
    };
    key[moved..].iter().chain(&key[..moved]).try_fold(0, push) == Some(1)
}
