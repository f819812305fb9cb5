//! What a workbook's number formats change in the meaning of a number.

mod picture;

use crate::{
    currency::named_by_format,
    words::{is_currency, is_currency_sign},
};
use calamine::Style;
use picture::{Condition, Picture, Piece};

/// Marks are compared in every row. No spreadsheet takes a format of nearly so many characters.
const MAX_CODE: usize = 1024;
/// The built-in formats that show the viewer's own currency. The library gives them a `$`.
pub(crate) const LOCAL_FORMATS: [u32; 6] = [5, 6, 7, 8, 42, 44];

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum NumberFormat {
    #[default]
    Plain,
    Percent,
    /// A date without its day or its year, as a spreadsheet shows what was typed like `1-15`.
    ShortDate,
    Marked {
        /// The place of the format's [`FormatMarks`].
        place: u8,
        /// Zeros in front make up this many digits, as in the identifier `007`.
        digits: usize,
        /// Whether it prints letters or digits beside a text too.
        changes_text: bool,
    },
}

/// What a format prints beside a positive number.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct FormatMarks {
    /// As `$` or `EUR`.
    pub currency: String,
    /// The one currency that its words or its locale name, as `[$$-1009]` does Canada's.
    pub code: Option<&'static str>,
    /// Whether that sign only stands in for the viewer's own.
    pub is_local: bool,
    /// Any other letters, a bracket or a minus, as in `400.10 Cr`.
    pub sign: String,
    /// The digits that zeros make up before and after the point, if it has any after.
    pub zeros: Option<[usize; 2]>,
    pub picture: Picture,
}

/// A format's part between two semicolons.
#[derive(Default)]
struct Section {
    marks: FormatMarks,
    /// The pattern of the number itself.
    digits: String,
    condition: Option<Condition>,
    pieces: Vec<Piece>,
}

impl NumberFormat {
    /// `marks` gains any that are new. The first are none. `spelled` are the [`LOCAL_FORMATS`] that
    /// the workbook gives a code of its own.
    pub fn of(style: &Style, spelled: &[u32], marks: &mut Vec<FormatMarks>) -> Self {
        let Some(format) = &style.number_format else { return Self::Plain };
        let code = &format.format_code;
        // A sign in quotes or after a backslash is only printed.
        let scales = |unquoted: &str| unquoted.replace("\\%", "").replace("_%", "").contains('%');
        if code.split('"').step_by(2).any(scales) {
            return Self::Percent;
        }
        let sections = Section::all_of(code);
        let first = &sections[0];
        let has = |letter: char| first.digits.contains([letter, letter.to_ascii_uppercase()]);
        if has('m') && has('d') != has('y') {
            return Self::ShortDate;
        }
        let is_local = format
            .format_id
            .is_some_and(|id| LOCAL_FORMATS.contains(&id) && !spelled.contains(&id));
        let zeros = first.digits.trim_start_matches('#');
        let pads = first.marks == FormatMarks::default()
            && !is_local
            && zeros.len() > 1
            && zeros.bytes().all(|byte| byte == b'0');
        let digits = if pads { zeros.len() } else { 0 };
        let mut own = FormatMarks { is_local, ..FormatMarks::of(&sections) };
        // The field itself gets those zeros.
        if pads && sections.len() == 1 {
            own.picture = Picture::default();
        }
        let changes_text = own.picture.changes_text();
        let place = marks.iter().position(|known| *known == own).unwrap_or(marks.len());
        marks.extend((place == marks.len() && place <= u8::MAX.into()).then_some(own));
        if place == 0 && !pads {
            return Self::Plain;
        }
        Self::Marked { place: place.try_into().unwrap_or(u8::MAX), digits, changes_text }
    }
}

impl Section {
    /// There is at least one.
    fn all_of(code: &str) -> Vec<Self> {
        let mut rest = code.chars().take(MAX_CODE).peekable();
        let mut all = vec![Self::next_of(&mut rest)];
        while rest.peek().is_some() {
            all.push(Self::next_of(&mut rest));
        }
        all
    }

    fn next_of(rest: &mut impl Iterator<Item = char>) -> Self {
        let [mut currency, mut printed, mut digits]: [String; 3] = Default::default();
        let mut locale = String::new();
        let (mut condition, mut pieces) = (None, Vec::new());
        while let Some(next) = rest.next() {
            let known = printed.len();
            match next {
                ';' => break,
                '"' => printed.extend(rest.by_ref().take_while(|c| *c != '"')),
                '\\' => printed.extend(rest.next()),
                // These leave or fill space.
                '_' | '*' => drop(rest.next()),
                // A colour, a condition, or a currency with its locale, as in `[$$-409]`.
                '[' => {
                    let inner: String = rest.by_ref().take_while(|c| *c != ']').collect();
                    condition = condition.or(Condition::of(&inner));
                    if let Some(inner) = inner.strip_prefix('$') {
                        let (sign, own) = inner.split_once('-').unwrap_or((inner, ""));
                        currency += sign;
                        pieces.extend(sign.chars().map(Piece::Printed));
                        locale = own.into();
                    }
                }
                _ => {
                    printed.extend(Some(next).filter(|c| !c.is_ascii_alphanumeric()));
                    digits.push(next);
                }
            }
            match next {
                '0' => pieces.push(Piece::Zero),
                // The last is the start of `General`.
                '#' | '?' | 'G' | 'g' => pieces.push(Piece::Digit),
                '@' => pieces.push(Piece::Text),
                '1'..='9' => pieces.push(Piece::Printed(next)),
                ',' => {}
                _ => pieces.extend(printed[known..].chars().map(Piece::Printed)),
            }
        }
        let words = format!("{printed} {currency}");
        currency.extend(printed.chars().filter(|c| is_currency_sign(*c)));
        let code = named_by_format(&words, &currency, &locale);
        let mut sign: String =
            printed.matches(|c: char| c.is_alphabetic() || "(-\u{2212}".contains(c)).collect();
        if is_currency(&sign) {
            currency += &std::mem::take(&mut sign);
        }
        let zeros =
            digits.split_once('.').map(|it| <[_; 2]>::from(it).map(|it| it.matches('0').count()));
        let zeros = zeros.filter(|[_, places]| *places > 0);
        // A number with places is shown by `FormatMarks::pad`.
        if zeros.is_some() {
            pieces.clear();
        }
        let marks = FormatMarks { currency, code, sign, zeros, ..FormatMarks::default() };
        Self { marks, digits: digits.trim().into(), condition, pieces }
    }
}

impl FormatMarks {
    /// A condition may leave positive numbers to any section, and any may name the currency.
    fn of(sections: &[Section]) -> Self {
        let picture =
            Picture::of(sections.iter().map(|it| (it.condition, it.pieces.clone())).collect());
        let positive =
            Vec::from_iter(picture.positive_sections().into_iter().map(|at| &sections[at].marks));
        let negative = picture.section_for(-1.0).map(|at| &sections[at].marks);
        let all = || positive.iter().copied().chain(negative);
        let mut currencies =
            Vec::from_iter(all().map(|own| &*own.currency).filter(|it| !it.is_empty()));
        currencies.dedup();
        Self {
            currency: currencies.concat(),
            code: all().find_map(|own| own.code),
            is_local: false,
            sign: positive
                .iter()
                .map(|own| &own.sign)
                .find(|it| !it.is_empty())
                .cloned()
                .unwrap_or_default(),
            zeros: sections[0].marks.zeros,
            picture: picture.telling(),
        }
    }

    /// A stored number with the zeros that it is shown with, if it has places.
    pub fn pad(&self, number: &str) -> Option<String> {
        let [width, places] = self.zeros?;
        let (minus, size) = number.split_at(usize::from(number.starts_with('-')));
        let (whole, fraction) = size.split_once('.').unwrap_or((size, ""));
        Some(format!("{minus}{whole:0>width$}.{fraction:0<places$}"))
    }
}
