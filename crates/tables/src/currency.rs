//! Holds what a file and its options say of the amounts' currency against the one that they must have.

use crate::{
    Error, Reading,
    sheet::Sheet,
    words::{is_currency, is_currency_sign, is_same_text, words},
};

/// Signs, and the currencies that each may stand for.
const SIGNS: [(&str, &str); 33] = [
    (
        "$",
        "USD ARS AUD BBD BMD BND BRL BSD BZD CAD CLP COP CUP CVE DOP FJD GYD HKD JMD KYD LRD MOP \
         MXN NAD NIO NZD SBD SGD SRD TOP TTD TWD UYU WST XCD ZWG",
    ),
    ("\u{20ac}", "EUR"),
    ("\u{a3}", "GBP EGP FKP GIP LBP SDG SHP SSP SYP"),
    ("\u{a5}", "JPY CNY CNH"),
    ("\u{ffe5}", "JPY CNY CNH"),
    ("\u{20a6}", "NGN"),
    ("\u{20a9}", "KRW KPW"),
    ("\u{20aa}", "ILS"),
    ("\u{20ab}", "VND"),
    ("\u{20b1}", "PHP CUP"),
    ("\u{20b4}", "UAH"),
    ("\u{20b8}", "KZT"),
    ("\u{20b9}", "INR"),
    ("\u{20ba}", "TRY"),
    ("\u{20bd}", "RUB"),
    ("\u{e3f}", "THB"),
    ("US$", "USD"),
    ("A$", "AUD"),
    ("AU$", "AUD"),
    ("C$", "CAD NIO"),
    ("CA$", "CAD"),
    ("HK$", "HKD"),
    ("MX$", "MXN"),
    ("NT$", "TWD"),
    ("NZ$", "NZD"),
    ("R$", "BRL"),
    ("S$", "SGD"),
    ("kr", "DKK ISK NOK SEK"),
    ("Fr", "CHF BIF CDF DJF GNF KMF RWF XAF XOF XPF"),
    ("Ft", "HUF"),
    ("K\u{10d}", "CZK"),
    ("z\u{142}", "PLN"),
    ("RMB", "CNY CNH"),
];

/// Whether a sign or a code may stand for this currency, if it is known to stand for any.
fn stands_for(mark: &str, code: &str) -> Option<bool> {
    let mark = mark.trim().trim_end_matches('.');
    if is_currency(mark) || mark == code {
        return Some(is_same_text(mark, code));
    }
    let (_, codes) = SIGNS.iter().find(|(sign, _)| is_same_text(sign, mark))?;
    Some(codes.split(' ').any(|own| own == code))
}

/// Whether what is printed beside an amount, such as `C$` or `$ CAD`, rules this currency out.
pub(crate) fn rules_out(mark: &str, code: &str) -> bool {
    let parts = mark.split(|c: char| !c.is_alphabetic()).chain(mark.matches(is_currency_sign));
    parts.chain([mark]).any(|part| stands_for(part, code) == Some(false))
}

/// Refuses a symbol of another currency than the amounts must have.
pub(crate) fn check_symbol(reading: &Reading, code: Option<&str>) -> Result<(), String> {
    let symbol = reading.symbol.as_deref().unwrap_or_default().trim();
    let is_code = tidewater_program::is_currency_code(symbol);
    let is_other = |code: &&str| {
        rules_out(symbol, code) || (is_code && stands_for(symbol, code) != Some(true))
    };
    match code.filter(is_other) {
        Some(code) => Err(format!("the amounts must be in {code}, and their symbol is {symbol}")),
        None => Ok(()),
    }
}

/// Refuses a table whose amounts are named for another currency, or whose rows are all held to one.
/// Trades in euros may be valued in dollars, so one mention of the right currency outweighs those.
pub(crate) fn check_columns(sheet: &Sheet, input: &str, code: &str) -> Result<(), Error> {
    let amounts = sheet.places.last().into_iter().flatten().copied();
    let renamed = amounts.filter(|place| words(&sheet.fields[*place]) != words(input));
    let names = renamed.flat_map(|place| {
        let codes = words(&sheet.fields[place]).into_iter().map(|word| word.to_uppercase());
        codes.filter(|it| is_currency(it) || it == code).map(move |it| (place, it == code))
    });
    let held = sheet.filters.iter().map(|filter| (filter.place, filter.value));
    let held = held.chain(sheet.constants.iter().copied());
    // A program may have an axis of currencies.
    let held = held.filter(|(place, _)| sheet.unread().any(|(other, _)| other == *place));
    let values = held.filter_map(|(place, value)| {
        let is_named = words(&sheet.fields[place])
            .last()
            .is_some_and(|word| ["ccy", "currency"].contains(&&**word));
        let is_code = value.len() == 3 && value.bytes().all(|byte| byte.is_ascii_alphabetic());
        // `Ron` may be a trader.
        let verdict = match is_named {
            true => stands_for(value, code).or(is_code.then(|| is_same_text(value, code))),
            false if value.contains(char::is_lowercase) || value.len() == 2 && value.is_ascii() => {
                None
            }
            false => stands_for(value, code),
        };
        Some((place, verdict?))
    });
    let mut said: Vec<_> = names.collect();
    if said.is_empty() {
        said.extend(values);
    }
    let is_confirmed = said.iter().any(|(_, is_right)| *is_right);
    match said.iter().find(|(place, _)| !is_confirmed && !sheet.ignores(*place)) {
        None => Ok(()),
        Some((place, _)) => {
            let name = sheet.name_at(*place);
            let cause = format!(
                "the amounts must be in {code}, and the column {name:?} names another currency; \
                 convert them, or give --ignore '{name}' too if they are in {code} all the same"
            );
            Err(sheet.text.error(sheet.header.start, cause))
        }
    }
}
