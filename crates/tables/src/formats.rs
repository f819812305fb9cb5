//! What a workbook's number formats change in the meaning of a number.

use crate::{
    currency::named_by_format,
    words::{is_currency, is_currency_sign},
};
use calamine::Style;

/// Marks are compared in every row. No spreadsheet takes a format of nearly so many characters.
const MAX_CODE: usize = 1024;
/// The built-in formats that show the viewer's own currency. The library gives them a `$`.
pub(crate) const LOCAL_FORMATS: [u32; 6] = [5, 6, 7, 8, 42, 44];

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum NumberFormat {
    #[default]
    Plain,
    Percent,
    /// Zeros in front make up this many digits, as in the identifier `007`.
    Padded(usize),
    /// The format has the [`FormatMarks`] in this place.
    Marked(u8),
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
        let (mut own, digits) = FormatMarks::of(code);
        own.is_local = format
            .format_id
            .is_some_and(|id| LOCAL_FORMATS.contains(&id) && !spelled.contains(&id));
        let zeros = digits.trim_start_matches('#');
        if own == FormatMarks::default()
            && zeros.len() > 1
            && zeros.bytes().all(|byte| byte == b'0')
        {
            return Self::Padded(zeros.len());
        }
        let place = marks.iter().position(|known| *known == own).unwrap_or(marks.len());
        marks.extend((place == marks.len() && place <= u8::MAX.into()).then_some(own));
        if place == 0 { Self::Plain } else { Self::Marked(place.try_into().unwrap_or(u8::MAX)) }
    }
}

impl FormatMarks {
    /// Also gives the pattern of the number itself.
    fn of(code: &str) -> (Self, String) {
        let [mut currency, mut printed, mut digits]: [String; 3] = Default::default();
        let mut locale = String::new();
        let mut rest = code.chars().take(MAX_CODE);
        while let Some(next) = rest.next() {
            match next {
                ';' => break,
                '"' => printed.extend(rest.by_ref().take_while(|c| *c != '"')),
                '\\' => printed.extend(rest.next()),
                // These leave or fill space.
                '_' | '*' => drop(rest.next()),
                // A colour, a condition, or a currency with its locale, as in `[$$-409]`.
                '[' => {
                    let inner: String = rest.by_ref().take_while(|c| *c != ']').collect();
                    if let Some(inner) = inner.strip_prefix('$') {
                        let (sign, own) = inner.split_once('-').unwrap_or((inner, ""));
                        currency += sign;
                        locale = own.into();
                    }
                }
                _ => {
                    printed.extend(Some(next).filter(|c| !c.is_ascii_alphanumeric()));
                    digits.push(next);
                }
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
        (Self { currency, code, is_local: false, sign, zeros }, digits.trim().into())
    }

    /// A stored number with the zeros that it is shown with, if it has places.
    pub fn pad(&self, number: &str) -> Option<String> {
        let [width, places] = self.zeros?;
        let (minus, size) = number.split_at(usize::from(number.starts_with('-')));
        let (whole, fraction) = size.split_once('.').unwrap_or((size, ""));
        Some(format!("{minus}{whole:0>width$}.{fraction:0<places$}"))
    }
}
