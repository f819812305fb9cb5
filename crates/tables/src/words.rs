//! Words that exports write in place of a value, or beside an amount.

use crate::{DecimalMark, decimal};
use jiff::civil::Time;

/// The codes of the currencies that are much traded.
const CURRENCIES: &str = "AED ARS AUD BGN BRL CAD CHF CLP CNH CNY COP CZK DKK EGP EUR GBP HKD HUF \
    IDR ILS INR ISK JPY KRW KWD MXN MYR NGN NOK NZD PEN PHP PLN QAR RON RUB SAR SEK SGD THB TRY \
    TWD UAH USD VND ZAR";
const MISSING: [&str; 12] =
    ["", "-", "?", "null", "(null)", "<null>", "\\N", "nan", "nat", "n/a", "n.a.", "<na>"];
const TOTALS: [&str; 9] = [
    "total",
    "totals",
    "subtotal",
    "sub-total",
    "sub total",
    "grand total",
    "sum",
    "summe",
    "gesamt",
];

pub(crate) fn is_currency(text: &str) -> bool {
    let mut codes = CURRENCIES.as_bytes().chunks(4);
    text.len() == 3 && codes.any(|code| code[..3].eq_ignore_ascii_case(text.as_bytes()))
}

pub(crate) fn is_currency_sign(sign: char) -> bool {
    matches!(sign, '$' | '\u{a2}'..='\u{a5}' | '\u{e3f}' | '\u{20a0}'..='\u{20cf}' | '\u{ffe5}')
}

/// Whether a field is blank, or says that its value is missing, as `NULL` and `#N/A` do.
pub(crate) fn is_missing(field: &str) -> bool {
    is_error(field)
        || (field.len() <= 6 && MISSING.iter().any(|word| word.eq_ignore_ascii_case(field)))
}

/// Whether a field is what a spreadsheet shows for a formula that failed.
pub(crate) fn is_error(field: &str) -> bool {
    field.starts_with('#') && (field.ends_with(['!', '?', '#']) || field == "#N/A")
        || field.strip_prefix("Err:").is_some_and(|code| code.parse::<u16>().is_ok())
}

/// Whether a field is an amount or a flag in a form that is not read, such as `$5`, `5 CR` or `TRUE`.
pub(crate) fn is_faulty_amount(field: &str) -> bool {
    let is_unit =
        |word: &&str| word.len() <= 3 && word.bytes().all(|byte| byte.is_ascii_uppercase());
    let bare = Vec::from_iter(field.split(' ').filter(|word| !is_unit(word))).join(" ");
    let bare = bare.replace(is_currency_sign, "");
    (bare != field && decimal::is_number(bare.trim()))
        || is_error(field)
        || ["true", "false"].iter().any(|flag| flag.eq_ignore_ascii_case(field))
}

pub(crate) fn is_total(text: &str) -> bool {
    let text = text.trim_matches([':', '*', '(', ')', '[', ']', '<', '>', '_', '=', '-', ' ']);
    text.starts_with(['t', 'T', 's', 'S', 'g', 'G'])
        && TOTALS.iter().any(|word| word.eq_ignore_ascii_case(text))
}

/// Whether two values differ at most in their letter case. But `GBp` is pence, and not pounds.
pub(crate) fn is_same_text(a: &str, b: &str) -> bool {
    (a == "GBp") == (b == "GBp")
        && (a.eq_ignore_ascii_case(b) || (!a.is_ascii() && a.to_lowercase() == b.to_lowercase()))
}

/// Whether they differ at most so, or as `-1` and the `-1.0` of a column of floats do.
pub(crate) fn is_same_word(a: &str, b: &str) -> bool {
    fn whole(text: &str) -> &str {
        let number = text.trim_end_matches('0').strip_suffix('.');
        number.filter(|number| number.parse::<i64>().is_ok()).unwrap_or(text)
    }
    is_same_text(whole(a), whole(b))
}

/// Whether they may be one number, flag or time of day in two spellings, as `1` and `true` are.
pub(crate) fn is_respelled(a: &str, b: &str) -> bool {
    let number = |text: &str| {
        // A spreadsheet marks a number as text so.
        let text = text.trim_matches(['\'', '=', '"']);
        let is_among = |all: [&str; 3]| all.iter().any(|it| it.eq_ignore_ascii_case(text));
        let flag = [["false", "no", "n"], ["true", "yes", "y"]].into_iter().position(is_among);
        let mark = DecimalMark::shown_by(text).unwrap_or(DecimalMark::Point);
        decimal::parse_unrounded(flag.map_or(text, |flag| ["0", "1"][flag]), mark, 9).ok()
    };
    let time = |text: &str| {
        let forms = ["%H:%M", "%H:%M:%S%.f", "%I:%M %p", "%I:%M:%S%.f %p"];
        forms.iter().filter(|_| text.contains(':')).find_map(|it| Time::strptime(it, text).ok())
    };
    number(a).is_some_and(|own| number(b) == Some(own))
        || time(a).is_some_and(|own| time(b) == Some(own))
}

/// The words of a name such as `AmountUSD` or `trade_id`, in small letters.
pub(crate) fn words(name: &str) -> Vec<String> {
    let mut spaced = String::new();
    let mut after_lower = false;
    for c in name.chars() {
        spaced.extend((after_lower && c.is_uppercase()).then_some(' '));
        spaced.extend(c.to_lowercase());
        after_lower = c.is_lowercase();
    }
    spaced.split(|c: char| !c.is_alphanumeric()).filter(|w| !w.is_empty()).map(Into::into).collect()
}

/// Whether a header's field is surely a name, as `Label1` is. More digits, or some without a word
/// before them, may be an amount.
pub(crate) fn is_name(field: &str) -> bool {
    let digits = field.matches(char::is_numeric).count();
    let is_word = |text: &str| {
        let mut words = text.split(|c: char| !c.is_alphabetic());
        text.starts_with(char::is_alphabetic) && !words.any(|it| is_currency(it) || is_total(it))
    };
    // `dv01_usd` is a name, but `USD 12` is not.
    let parts = field.split(|c: char| !c.is_alphanumeric());
    let is_numbered =
        || is_word(field) || parts.filter(|part| part.contains(char::is_numeric)).all(is_word);
    digits == 0 || (digits <= 2 && is_numbered())
}

/// Whether a header's field may be an amount, such as the book's total. `Limit 2029` is none.
pub(crate) fn may_be_amount(field: &str) -> bool {
    match field.rsplit_once([' ', '_']) {
        Some((name, last)) if is_year(last) => !is_name(&format!("{name} 0")),
        _ => !is_name(field),
    }
}

pub(crate) fn is_year(text: &str) -> bool {
    text.len() == 4 && text.starts_with("20") && text.bytes().all(|byte| byte.is_ascii_digit())
}
