//! Finds the keys that a file shows to have been respelled on their way into it.
//!
//! Other banks would spell such a key otherwise, and it would miss in silence. Nothing here changes
//! the number of a key. It only decides that a row has none.

use super::number::{Cleaned, DIVIDER, KeyFlaw, KeyRule, is_float};
use crate::{
    cells::FieldKind, days::Moment, decimal::is_number, ids::tally, rows::Rows,
    source::is_surely_utf8,
};
use encoding_rs::WINDOWS_1252;
use foldhash::HashMap;
use tidewater_program::keys::KeyKind;

/// What the current row shows to be wrong with its key, which cleans to `key`.
pub(super) fn of_row(rows: &Rows, column: usize, key: &Cleaned, rule: KeyRule) -> Option<KeyFlaw> {
    let KeyRule { kind, cleaning } = rule;
    if is_never_issued(key.first_part(), kind) {
        return Some(KeyFlaw::Invalid(kind));
    }
    rows.sheet.places[column].iter().find_map(|&place| {
        let field = rows.at(place);
        let is_stored =
            matches!(rows.kind_at(place), FieldKind::Number(_)) || rows.was_float(place);
        let is_typed = rows.sheet.text.is_typed;
        // `2030.1` may have been `2030.10`.
        if (is_stored && field.contains('.'))
            || rows.kind_at(place) == FieldKind::Percent
            || field.split(DIVIDER).any(|part| is_grouped_float(part.trim()))
        {
            Some(KeyFlaw::Respelled)
        } else if rows.shown_at(place).is_some_and(|shown| !cleaning.are_alike(&shown, field)) {
            Some(KeyFlaw::Formatted)
        } else if rows.kind_at(place) == (FieldKind::Date { is_whole: false })
            || (is_typed && is_midnight_in_a_zone(rows, place))
        {
            Some(KeyFlaw::Dated)
        } else {
            // Polars writes its longest integers to Parquet as bare bytes.
            let is_bytes = is_typed && field.contains('\0');
            (is_bytes || is_garbled(field)).then_some(KeyFlaw::Garbled)
        }
    })
}

/// ISO 13616 gives only the check digits 02 to 98, though three more leave the right remainder. Early
/// LEIs may have those, so of LEIs only the filler is known to be none.
fn is_never_issued(key: &str, kind: KeyKind) -> bool {
    match kind {
        KeyKind::Text => false,
        KeyKind::Iban => matches!(key.get(2..4), Some("00" | "01" | "99")),
        KeyKind::Lei => key.bytes().take(18).all(|byte| byte == b'0'),
    }
}

/// Whether text is a float with a sign or with groups of thousands, as `4 711,00` and `+4711.0` are.
fn is_grouped_float(text: &str) -> bool {
    let is_kept = |c: &char| c.is_ascii_alphanumeric() || ".,".contains(*c);
    let bare = || {
        text.strip_prefix('+').map_or_else(|| text.chars().filter(is_kept).collect(), String::from)
    };
    text.contains(['.', ',']) && is_number(text) && is_float(&bare())
}

/// Whether a day is stored as a time with a zone, so that it is spelled with both.
fn is_midnight_in_a_zone(rows: &Rows, place: usize) -> bool {
    let field = rows.at(place);
    field.contains(':')
        && (rows.in_own_zone(place).is_some_and(|own| own == own.start_of_day())
            || Moment::of(field, None)
                .is_some_and(|own| own.zone_at_midnight().is_some_and(|zone| !zone.is_empty())))
}

/// Whether an export has lost some letters, has read UTF-8 as another encoding, or has left in a workbook's escape.
fn is_garbled(text: &str) -> bool {
    let is_escape = |rest: &str| match rest.as_bytes().first_chunk::<5>() {
        Some([b'0', b'0', b'0' | b'1', last, b'_']) => last.is_ascii_hexdigit(),
        _ => false,
    };
    let is_lost = |(at, _): (usize, &str)| {
        text[..at].ends_with(char::is_alphabetic) && text[at + 1..].starts_with(char::is_alphabetic)
    };
    let was_utf8 = || {
        // UTF-8 starts a letter with one of these bytes, and the next is no ASCII either.
        let mut pairs = text.chars().zip(text.chars().skip(1));
        pairs.any(|(one, next)| matches!(one, 'Â'..='ô') && !next.is_ascii())
            && matches!(WINDOWS_1252.encode(text), (bytes, _, false) if is_surely_utf8(&bytes, true))
    };
    (text.contains('_') && text.split("_x").skip(1).any(is_escape))
        || (text.match_indices('?').any(is_lost) && !text.contains('='))
        || (!text.is_ascii() && (text.contains(char::REPLACEMENT_CHARACTER) || was_utf8()))
}

/// What one part of a key is in its file.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Form {
    /// A workbook's date, or text like `15-Jan`, as a spreadsheet saves what it has taken for one.
    Date,
    /// A workbook's number of so many digits.
    Number(usize),
    /// So many digits, of which the first is a zero.
    Padded(usize),
    /// So many other digits, as text.
    Digits(usize),
    Other,
}

impl Form {
    fn of(part: &str, kind: FieldKind) -> Self {
        let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit());
        let is_short_date = |(one, other): (&str, &str)| {
            let (month, number) = if is_digits(one) { (other, one) } else { (one, other) };
            matches!(month.as_bytes(), [b'A'..=b'Z', b'a'..=b'z', b'a'..=b'z'])
                && number.len() <= 2
                && is_digits(number)
                && Moment::of(&format!("1 {month} 2030"), None).is_some()
        };
        match kind {
            FieldKind::Date { .. } => Self::Date,
            _ if part.split_once('-').is_some_and(is_short_date) => Self::Date,
            _ if !is_digits(part) => Self::Other,
            _ if part.len() > 1 && part.starts_with('0') => Self::Padded(part.len()),
            FieldKind::Number(_) => Self::Number(part.len()),
            _ => Self::Digits(part.len()),
        }
    }
}

/// A book's keys by the forms of their parts. Some flaws show only beside the other keys.
#[derive(Default)]
pub(super) struct Forms(HashMap<Vec<Form>, Vec<i128>>);

impl Forms {
    /// Adds the current row's key, which has this number.
    pub fn note(&mut self, rows: &Rows, column: usize, number: i128) {
        let forms = match &rows.sheet.places[column][..] {
            [place] if rows.at(*place).contains(DIVIDER) => rows
                .at(*place)
                .split(DIVIDER)
                .map(|it| Form::of(it.trim(), FieldKind::Text))
                .collect(),
            places => places.iter().map(|at| Form::of(rows.at(*at), rows.kind_at(*at))).collect(),
        };
        self.0.entry(forms).or_default().push(number);
    }

    /// Each part of the keys that have the usual number of those.
    fn parts(&self) -> Vec<Part> {
        let counts =
            tally(self.0.iter().flat_map(|(forms, keys)| keys.iter().map(|_| forms.len())));
        let usual =
            counts.iter().max_by_key(|(parts, keys)| (**keys, **parts)).map_or(0, |it| *it.0);
        Vec::from_iter((0..usual).map(|at| {
            Part::of(self.0.keys().filter(|forms| forms.len() == usual).map(|forms| forms[at]))
        }))
    }

    pub fn digits(&self) -> Vec<Digits> {
        self.parts().into_iter().map(|part| part.digits).collect()
    }

    /// The numbers of the keys that are unlike the others, each with its flaw.
    pub fn unlike(&self) -> impl Iterator<Item = (i128, KeyFlaw)> {
        let parts = self.parts();
        let flawed = self.0.iter().filter_map(move |(forms, keys)| {
            let flaw = match forms.len() == parts.len() {
                true => forms.iter().zip(&parts).find_map(|(form, part)| part.flaw(*form))?,
                false => KeyFlaw::OtherParts,
            };
            Some(keys.iter().map(move |number| (*number, flaw)))
        });
        flawed.flatten()
    }
}

/// How long one part of a book's keys is, where it has only digits.
#[derive(Clone, Copy)]
pub(crate) struct Digits {
    /// The width of every key, if zeros make that up in some.
    pub width: Option<usize>,
    /// The least length, unless a key shows that the book has kept its zeros.
    pub fewest: Option<usize>,
}

/// What all keys have in one of their parts.
struct Part {
    has_only_dates: bool,
    /// The one width of those that are digits, if zeros make that up in some.
    width: Option<usize>,
    digits: Digits,
}

impl Part {
    fn of(mut forms: impl Iterator<Item = Form> + Clone) -> Self {
        let padded =
            forms.clone().find_map(|it| if let Form::Padded(len) = it { Some(len) } else { None });
        let fits = |width: &usize| {
            forms.clone().all(|form| match form {
                Form::Padded(len) | Form::Digits(len) => len == *width,
                Form::Number(len) => len <= *width,
                Form::Date | Form::Other => true,
            })
        };
        let width = padded.filter(fits);
        let lengths = forms.clone().map(|form| match form {
            Form::Padded(len) | Form::Digits(len) | Form::Number(len) => Some(len),
            Form::Date | Form::Other => None,
        });
        let digits = Digits {
            width: width.filter(|_| lengths.clone().all(|len| len == width)),
            fewest: lengths.flatten().min().filter(|_| padded.is_none()),
        };
        Self { width, digits, has_only_dates: forms.all(|form| form == Form::Date) }
    }

    fn flaw(&self, form: Form) -> Option<KeyFlaw> {
        match form {
            Form::Date if !self.has_only_dates => Some(KeyFlaw::Dated),
            Form::Number(len) if self.width.is_some_and(|width| len < width) => {
                Some(KeyFlaw::Unpadded)
            }
            _ => None,
        }
    }
}
