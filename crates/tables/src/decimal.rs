//! Exact decimals, as scaled integers.

use crate::rounding::{EXTRA_PLACES, Unrounded};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What separates a number's whole part from its decimals. The other sign may group thousands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum DecimalMark {
    /// `1,234.50`
    Point,
    /// `1.234,50`
    Comma,
}

impl DecimalMark {
    pub(crate) fn other(self) -> Self {
        if self == Self::Point { Self::Comma } else { Self::Point }
    }

    fn sign(self) -> char {
        if self == Self::Point { '.' } else { ',' }
    }

    /// The mark that `text` must be using, if it is a number under only one of them.
    pub(crate) fn shown_by(text: &str) -> Option<Self> {
        let (text, _) = split_exponent(text);
        match [Self::Point, Self::Comma].map(|mark| NumberParts::split(text, mark).is_some()) {
            [true, false] => Some(Self::Point),
            [false, true] => Some(Self::Comma),
            _ => None,
        }
    }
}

/// Why a field is no exact number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flaw {
    Blank,
    Malformed,
    Exponent,
    TooPrecise,
    TooLarge,
}

/// A well-formed number, taken apart.
struct NumberParts<'a> {
    negative: bool,
    /// May still hold the separators of thousands.
    whole: &'a str,
    fraction: &'a str,
}

impl<'a> NumberParts<'a> {
    fn split(text: &'a str, mark: DecimalMark) -> Option<Self> {
        let (negative, text) = strip_sign(text);
        let (whole, fraction) = match text.split_once(mark.sign()) {
            Some((_, "")) => return None,
            Some(parts) => parts,
            None if text.is_empty() => return None,
            None => (text, ""),
        };
        let valid = all_digits(fraction) && (all_digits(whole) || is_grouped(whole, mark));
        valid.then_some(Self { negative, whole, fraction })
    }
}

fn all_digits(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Ledgers write a negative as -5, 5- or (5).
fn strip_sign(text: &str) -> (bool, &str) {
    const MINUS: [char; 2] = ['-', '\u{2212}'];
    let negative = (text.strip_prefix(MINUS))
        .or_else(|| text.strip_suffix(MINUS))
        .or_else(|| text.strip_prefix('(')?.strip_suffix(')'));
    match negative {
        Some(rest) => (true, rest.trim()),
        None => (false, text.strip_prefix('+').unwrap_or(text)),
    }
}

/// Whether one separator groups the digits in threes, or in the Indian way (12,34,567).
fn is_grouped(whole: &str, mark: DecimalMark) -> bool {
    let separator = whole.chars().find(|c| !c.is_ascii_digit());
    let Some(separator) = separator
        .filter(|c| *c == mark.other().sign() || " '\u{2019}\u{a0}\u{2009}\u{202f}".contains(*c))
    else {
        return false;
    };
    let mut groups = whole.split(separator);
    let (Some(first), Some(last)) = (groups.next(), groups.next_back()) else { return false };
    // The middle groups tell the two ways apart. The last has three digits in both.
    let width = if groups.clone().next().is_some_and(|group| group.len() == 2) { 2 } else { 3 };
    whole.split(separator).all(all_digits)
        && (1..=width).contains(&first.len())
        && !first.starts_with('0')
        && groups.all(|group| group.len() == width)
        && last.len() == 3
}

/// Whether text is a number under either mark.
pub(crate) fn is_number(text: &str) -> bool {
    has_mark(text, DecimalMark::Point) || has_mark(text, DecimalMark::Comma)
}

/// Whether text is one number under a point, and another under a comma.
pub(crate) fn is_twofold(text: &str) -> bool {
    text.contains(['.', ',']) && is_number(text) && DecimalMark::shown_by(text).is_none()
}

/// Whether text is a number under this mark.
pub(crate) fn has_mark(text: &str, mark: DecimalMark) -> bool {
    !text.starts_with(|c: char| c.is_ascii_alphabetic())
        && NumberParts::split(split_exponent(text).0, mark).is_some()
}

/// How many decimal places a number has under this mark.
pub(crate) fn places(text: &str, mark: DecimalMark) -> usize {
    NumberParts::split(split_exponent(text).0, mark).map_or(0, |digits| digits.fraction.len())
}

fn split_exponent(text: &str) -> (&str, Option<i16>) {
    let split = text.split_once(['e', 'E']).and_then(|(m, e)| Some((m, Some(e.parse().ok()?))));
    split.unwrap_or((text, None))
}

fn integer(mut digits: impl Iterator<Item = u8>) -> Result<i128, Flaw> {
    digits
        .try_fold(0u128, |sum, digit| sum.checked_mul(10)?.checked_add((digit - b'0').into()))
        .and_then(|size| i128::try_from(size).ok())
        .ok_or(Flaw::TooLarge)
}

/// Reads trimmed text as a count of 10^-`scale`. Only zeros may follow the last place.
pub(crate) fn parse(text: &str, mark: DecimalMark, scale: u32) -> Result<i128, Flaw> {
    if let Some(units) = parse_plain(text, mark, scale) {
        return Ok(units);
    }
    let NumberParts { negative, whole, fraction } =
        NumberParts::split(text, mark).ok_or_else(|| diagnose(text))?;
    let (kept, excess) = fraction.split_at(fraction.len().min(scale as usize));
    if excess.bytes().any(|digit| digit != b'0') {
        return Err(Flaw::TooPrecise);
    }
    let padding = std::iter::repeat_n(b'0', scale as usize - kept.len());
    let size =
        integer(whole.bytes().filter(u8::is_ascii_digit).chain(kept.bytes()).chain(padding))?;
    Ok(if negative { -size } else { size })
}

/// The usual spelling, such as `-1234.5`, in one pass and a machine word.
fn parse_plain(text: &str, mark: DecimalMark, scale: u32) -> Option<i128> {
    // So many digits cannot overflow 64 bits.
    const MAX_BYTES: usize = 18;
    let digits = text.strip_prefix('-').unwrap_or(text).as_bytes();
    if digits.len() > MAX_BYTES || !digits.last()?.is_ascii_digit() {
        return None;
    }
    let mut size = 0u64;
    let mut places = None;
    for (at, &byte) in digits.iter().enumerate() {
        if byte.is_ascii_digit() {
            size = 10 * size + u64::from(byte - b'0');
        } else if char::from(byte) == mark.sign() && places.is_none() {
            places = Some((digits.len() - at - 1) as u32);
        } else {
            return None;
        }
    }
    let padding = 10u64.checked_pow(scale.checked_sub(places.unwrap_or(0))?)?;
    let size = i128::from(size) * i128::from(padding);
    Some(if digits.len() < text.len() { -size } else { size })
}

/// Reads trimmed text that may have an exponent and places beyond `scale`.
pub(crate) fn parse_unrounded(
    text: &str,
    mark: DecimalMark,
    scale: u32,
) -> Result<Unrounded, Flaw> {
    let (mantissa, exponent) = split_exponent(text);
    let NumberParts { negative, whole, fraction } = NumberParts::split(mantissa, mark)
        .ok_or(if text.is_empty() { Flaw::Blank } else { Flaw::Malformed })?;
    let digits = whole.bytes().filter(u8::is_ascii_digit).chain(fraction.bytes());
    let mut units = 0i128;
    let mut rest = 0;
    // The first digit's power of ten, in units. The last whole digit has the power 0, before the
    // exponent and the scale move them all up.
    let whole_digits = (digits.clone().count() - fraction.len()) as i64;
    let first = whole_digits - 1 + i64::from(exponent.unwrap_or(0)) + i64::from(scale);
    for (digit, power) in digits.zip((0..).map(|index| first - index)) {
        let digit = i128::from(digit - b'0');
        match power {
            _ if digit == 0 => {}
            0.. => {
                let value = 10i128.checked_pow(power as u32).and_then(|p| p.checked_mul(digit));
                units = value.and_then(|value| units.checked_add(value)).ok_or(Flaw::TooLarge)?;
            }
            // What lies beyond the extra places is a float's dust, as in `7.1e-46`.
            _ => {
                let place = u32::try_from(power + i64::from(EXTRA_PLACES));
                rest += place.map_or(0, |place| digit * 10i128.pow(place));
            }
        }
    }
    let size = Unrounded { units, rest };
    Ok(if negative { size.negated() } else { size })
}

fn diagnose(text: &str) -> Flaw {
    match split_exponent(text) {
        _ if text.is_empty() => Flaw::Blank,
        (mantissa, Some(_)) if is_number(mantissa) => Flaw::Exponent,
        _ => Flaw::Malformed,
    }
}

/// Writes a count of 10^-`scale` with exactly `scale` decimal places.
pub fn format_decimal(value: i128, scale: u32) -> String {
    let mut text = String::new();
    write_decimal(value, scale, &mut text);
    text
}

/// As [`format_decimal`], into a buffer that can be used again.
pub(crate) fn write_decimal(value: i128, scale: u32, buffer: &mut String) -> &str {
    with_point(itoa::Buffer::new().format(value), scale, buffer)
}

/// Divides a whole number, given as text, by 10^`scale`.
pub(crate) fn with_point<'a>(text: &str, scale: u32, buffer: &'a mut String) -> &'a str {
    let (sign, digits) = text.split_at(text.starts_with('-').into());
    let (whole, fraction) = digits.split_at(digits.len().saturating_sub(scale as usize));
    buffer.clear();
    buffer.extend([sign, if whole.is_empty() { "0" } else { whole }]);
    if scale > 0 {
        buffer.push('.');
        buffer.extend(std::iter::repeat_n('0', scale as usize - fraction.len()));
        buffer.push_str(fraction);
    }
    buffer
}

#[cfg(test)]
mod tests {
    use super::{DecimalMark::*, *};

    #[test]
    fn ledger_spellings_are_exact() {
        for (text, mark, cents) in [
            ("0", Point, 0),
            ("+.5", Point, 50),
            ("90000000000000.01", Point, 9_000_000_000_000_001),
            ("-1,234,567.8", Point, -123_456_780),
            ("12,34,567.80", Point, 123_456_780),
            ("(1.234,56)", Comma, -123_456),
            ("1\u{a0}234,5-", Comma, -123_450),
            ("\u{2212}1'234.05", Point, -123_405),
        ] {
            assert_eq!(parse(text, mark, 2), Ok(cents), "{text}");
        }
        assert_eq!(parse("12.00", Point, 0), Ok(12));
    }

    #[test]
    fn doubtful_spellings_are_refused() {
        let malformed = "- () --1 (-1) -1- 1. 1,23 0,123 1234,567 1,234'567 1.2.3 NaN $5 5%";
        for text in malformed.split(' ') {
            assert_eq!(parse(text, Point, 2), Err(Flaw::Malformed), "{text}");
        }
        assert_eq!(parse("1.23E+11", Point, 2), Err(Flaw::Exponent));
        assert_eq!(parse("1.2301", Point, 2), Err(Flaw::TooPrecise));
        assert_eq!(parse("1.5", Point, 0), Err(Flaw::TooPrecise));
        assert_eq!(parse(&"9".repeat(37), Point, 2), Err(Flaw::TooLarge));
    }

    #[test]
    fn what_is_written_reads_back() {
        for value in [0, 1, -1, 99, -100, 12_345, i128::MAX, -i128::MAX] {
            for scale in [0, 2, 4] {
                assert_eq!(parse(&format_decimal(value, scale), Point, scale), Ok(value));
            }
        }
        assert_eq!(format_decimal(-5, 2), "-0.05");
    }
}
