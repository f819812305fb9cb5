//! Holds what a file and its options say of the amounts' currency against the one that they must have.

mod iso;
mod question;

pub(crate) use iso::is_same_money;
pub use question::Question;
pub(crate) use question::question;
use question::{has_unknown_unit, is_unknown_mark};

use crate::{
    Error, Reading,
    sheet::Sheet,
    words::{is_currency, is_currency_sign, is_same_text, words},
};

/// ISO 4217's code for none, which the sign or name of any currency rules out.
pub const NO_CURRENCY: &str = "XXX";

/// Signs, and the currencies that each may stand for.
const SIGNS: [(&str, &str); 35] = [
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
    ("CDN$", "CAD"),
    ("CDN", "CAD"),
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

/// More signs, which mean a currency only right beside an amount. Elsewhere `LEI` is an identifier.
const PRINTED: [(&str, &str); 17] = [
    ("R", "ZAR BRL"),
    ("RM", "MYR"),
    ("Rp", "IDR"),
    ("Rs", "INR LKR MUR NPR PKR SCR"),
    ("SFr", "CHF"),
    ("TL", "TRY"),
    ("Ksh", "KES"),
    ("Bs", "BOB VES"),
    ("lei", "RON MDL"),
    ("din", "RSD"),
    ("kn", "HRK"),
    ("\u{43b}\u{432}", "BGN"),
    ("\u{440}", "RUB BYN"),
    ("\u{440}\u{443}\u{431}", "RUB BYN"),
    ("\u{433}\u{440}\u{43d}", "UAH"),
    ("\u{5186}", "JPY"),
    ("\u{5143}", "CNY CNH HKD TWD"),
];

/// Currencies' names, each with its sign or code. A `dollar` duration may be in any.
const NAMES: [(&str, &str); 14] = [
    ("dollars", "$"),
    ("euro", "EUR"),
    ("euros", "EUR"),
    ("franc", "Fr"),
    ("francs", "Fr"),
    ("pound", "\u{a3}"),
    ("pounds", "\u{a3}"),
    ("sterling", "GBP"),
    ("yen", "JPY"),
    ("yuan", "RMB"),
    ("renminbi", "RMB"),
    ("kroner", "kr"),
    ("kronor", "kr"),
    ("zloty", "PLN"),
];

/// The codes that are also words, and so are not looked for in names.
const WORDS: [&str; 14] = [
    "ALL", "AMD", "BAM", "BOB", "CDF", "CUP", "ERN", "GEL", "MAD", "MDL", "MNT", "MOP", "SOS",
    "TOP",
];

/// What a code may be run together with. Any word would not do: `entry` and `valeur` end in codes.
const AMOUNTS: &str = "amount amounts amt asset assets bal balance base credit debit delta ead equiv \
    equivalent exposure gross liabilities liability market mtm mv net nominal notional npv pnl \
    position principal pv total value";

/// What the name of a column of currencies ends with.
const COLUMNS: [&str; 7] = ["ccy", "currency", "curr", "crncy", "devise", "moneda", "w\u{e4}hrung"];

/// Multiples, which may be run together with a code in capitals, as in `TEUR` and `EURm`.
const UNITS: [&str; 8] = ["t", "k", "m", "mm", "mn", "mio", "b", "bn"];

/// Whether a sign or a code may stand for this currency, if it is known to stand for any.
fn stands_for(mark: &str, code: &str) -> Option<bool> {
    let mark = mark.trim().trim_end_matches('.');
    if is_currency(mark) || is_rare_code(mark) || mark == code {
        return Some(is_same_text(mark, code));
    }
    Some(meaning(&SIGNS, mark)?.contains(code))
}

/// The one currency that a number format names, by its words or by its sign and locale.
pub(crate) fn named_by_format(printed: &str, sign: &str, locale: &str) -> Option<&'static str> {
    match iso::named_in(printed)[..] {
        [only] => Some(only),
        _ => iso::in_locale(sign, locale),
    }
}

/// Whether a text has the noun of this currency, or else of another.
fn has_its_noun(text: &str, code: &str) -> Option<bool> {
    // A noun alone, such as `real` or `mark`, is a currency only where a unit would stand.
    let words = words(text);
    let is_unit = |at: usize| {
        let is_plural = words[at].len() > 4 && words[at].ends_with('s') && words[at] != "marks";
        let is_last = at + 1 == words.len()
            && !["real", "mark", "marks", "dollar", "gold"].contains(&&*words[at]);
        is_plural || is_last
    };
    (0..words.len())
        .filter(|at| is_unit(*at))
        .filter_map(|at| iso::noun_stands_for(&words[at], code))
        .max()
}

fn meaning<'a>(table: &[(&str, &'a str)], mark: &str) -> Option<&'a str> {
    table.iter().find(|(own, _)| is_same_text(own, mark)).map(|(_, meant)| *meant)
}

/// Whether what is printed beside an amount, such as `C$` or `$ CAD`, rules this currency out.
pub(crate) fn rules_out(mark: &str, code: &str) -> bool {
    if let Some(is_it) = iso::names_in_full(mark, code) {
        return !is_it;
    }
    let parts = mark.split(|c: char| !c.is_alphabetic()).chain(mark.matches(is_currency_sign));
    parts.chain([mark]).any(|part| {
        let known = stands_for(meaning(&NAMES, part).unwrap_or(part), code);
        let printed = || meaning(&PRINTED, part).map(|codes| codes.contains(code));
        known.or_else(printed).or_else(|| iso::noun_stands_for(&part.to_lowercase(), code))
            == Some(false)
    })
}

/// Refuses a symbol of another currency than the amounts must have.
pub(crate) fn check_symbol(reading: &Reading, code: Option<&str>) -> Result<(), String> {
    let symbol = reading.symbol.as_deref().unwrap_or_default().trim();
    let is_code = tidewater_program::is_currency_code(symbol);
    // Letters beside a sign say whose it is, as in `RD$`.
    let is_qualified = symbol.contains(is_currency_sign) && symbol.contains(char::is_alphabetic);
    let is_other = |code: &&str| {
        let letters = symbol.replace(|c: char| !c.is_alphabetic(), "").to_uppercase();
        let is_own = || {
            (letters.len() > 1 && code.starts_with(&letters))
                || names_it(symbol, code) == Some(true)
                || stands_for(symbol, code) == Some(true)
                || iso::symbol_of(code).is_some_and(|own| own == symbol)
        };
        rules_out(symbol, code)
            || (is_code && stands_for(symbol, code) != Some(true))
            || (is_qualified && !is_own())
    };
    match code.filter(is_other) {
        Some(code) => Err(format!("the amounts must be in {code}, and their symbol is {symbol}")),
        None => Ok(()),
    }
}

/// The signs and codes of the currencies that some words mention, as `Amount (HK$)` or `netEUR` do.
fn mentions(text: &str, code: &str) -> Vec<String> {
    let is_known = |mark: &&str| stands_for(mark, code).is_some();
    let pieces = text.split(|c: char| !c.is_alphabetic() && !is_currency_sign(c));
    let signs = pieces.flat_map(|it| it.split_inclusive(is_currency_sign)).filter_map(|piece| {
        let sign = piece.matches(is_currency_sign).next()?;
        // One letter before a sign may be the end of a word.
        let ending = piece.get(piece.len().saturating_sub(3)..).unwrap_or(sign);
        [piece, ending, sign].into_iter().find(is_known).map(String::from)
    });
    let named = |word: &str| match meaning(&NAMES, word) {
        Some(mark) => Some(mark.to_string()),
        // `KR` may be a key rate.
        None => (word.len() > 2 && is_known(&&*word.to_uppercase())).then(|| word.to_uppercase()),
    };
    let amounts = || AMOUNTS.split(' ');
    // In `EURSensitivity` the fourth capital starts the next word.
    let capitals = text.split_inclusive(|c: char| !c.is_ascii_uppercase());
    let leading =
        capitals.filter(|it| it.len() == 5 && it.ends_with(|c: char| c.is_ascii_lowercase()));
    let mut words = words(text);
    words.extend(leading.map(|it| it[..3].to_lowercase()));
    let codes = words.iter().flat_map(|word| word.split(char::is_numeric)).filter_map(|word| {
        let first =
            word.split_at_checked(3).filter(|(_, rest)| amounts().any(|it| rest.starts_with(it)));
        let last = word.split_at_checked(word.len().saturating_sub(3));
        let last =
            last.filter(|(rest, _)| amounts().any(|it| rest.trim_end_matches("in").ends_with(it)));
        let unscaled = || without_unit(word, text);
        named(word).or_else(|| named(first?.0)).or_else(|| named(last?.1)).or_else(unscaled)
    });
    signs.chain(codes).collect()
}

/// The code in a word of small letters that has a multiple, if `text` has that code in capitals.
fn without_unit(word: &str, text: &str) -> Option<String> {
    let rests = UNITS.iter().flat_map(|unit| [word.strip_prefix(unit), word.strip_suffix(unit)]);
    // With any code, `MARS` would be millions of pesos.
    let codes = rests.flatten().filter(|rest| ["chf", "eur", "gbp", "jpy", "usd"].contains(rest));
    codes.map(str::to_uppercase).find(|code| text.contains(code))
}

/// Whether some words name this very currency, or else another. A bare `$` confirms none.
fn names_it(text: &str, code: &str) -> Option<bool> {
    let marks = mentions(text, code);
    let is_it = |mark: &String| mark == code || SIGNS.contains(&(mark, code));
    let is_other = |mark: &String| stands_for(mark, code) == Some(false);
    let in_full = iso::names_in_full(text, code);
    if marks.iter().any(is_it) || in_full == Some(true) {
        return Some(true);
    }
    let in_words = in_full.or_else(|| has_its_noun(text, code));
    // A unit stands in brackets, as in `Amount (978)` and `Amount (Rs)`, or after a comma.
    let mut units = text.split(['(', '[', ',', '\u{ff08}']).skip(1);
    let has_other_unit = units.any(|rest| {
        let unit = rest.split([')', ']', '\u{ff09}']).next().unwrap_or(rest).trim();
        let number = iso::numbered(unit).filter(|_| unit.len() == 3);
        let first = unit.split(' ').next().unwrap_or(unit);
        let is_sign = first.len() > 1 && !first.bytes().all(|byte| byte.is_ascii_uppercase());
        let printed =
            || meaning(&PRINTED, first.trim_end_matches('.')).map(|codes| codes.contains(code));
        number.is_some_and(|own| !is_same_money(own, code))
            || (is_sign
                && stands_for(first, code).or_else(printed) == Some(false)
                && !is_currency(first))
    });
    (marks.iter().any(is_other) || in_words == Some(false) || has_other_unit).then_some(false)
}

/// Whether a column's name says that it holds currencies, as `TradeCcy` and `currency_code` do.
fn is_currency_column(name: &str) -> bool {
    let name = words(name).concat();
    let bare = name.trim_end_matches(char::is_numeric);
    let bare =
        ["code", "cd", "id", "iso"].iter().fold(bare, |rest, end| rest.trim_end_matches(end));
    bare == "cur" || COLUMNS.iter().any(|own| bare.ends_with(own))
}

/// Whether a value that all rows have in a column is this currency, if it is any.
fn holds_it(column: &str, value: &str, code: &str) -> Option<bool> {
    let is_code = value.len() == 3 && value.bytes().all(|byte| byte.is_ascii_alphabetic());
    let is_its_code = is_code && is_currency_column(column);
    let name = words(column).concat().replace("current", "");
    if is_currency_column(column) || COLUMNS.iter().any(|own| name.contains(own)) {
        // One digit may be a flag, as in `currency_hedged`.
        let number = iso::numbered(value).filter(|_| value.len() > 1);
        let known = stands_for(value, code).or_else(|| names_it(value, code));
        let known = known.or(number.map(|own| is_same_money(own, code)));
        let known = known.or_else(|| rules_out(value, code).then_some(false));
        return known.or(is_its_code.then(|| is_same_text(value, code)));
    }
    if let Some(own) = without_unit(&value.to_lowercase(), value) {
        return Some(own == code);
    }
    if let Some(is_it) = iso::names_in_full(value, code).filter(|_| words(value).len() <= 3) {
        return Some(is_it);
    }
    // A desk may be called `Euro` or `Sterling`, but not `Euros` or `Rupiah`.
    let noun = value.to_lowercase();
    let is_plural = noun.len() > 3 && noun.ends_with('s') && noun != "marks";
    let is_long = noun.len() > 5 && !["sterling", "dollar"].contains(&&*noun);
    if (is_plural || is_long || !noun.is_ascii())
        && noun.chars().all(char::is_alphabetic)
        && rules_out(&noun, code)
    {
        return Some(false);
    }
    // `Ron` may be a trader, and `FR` a country.
    let may_be_other = value.contains(char::is_lowercase)
        || (value.len() == 2 && value.bytes().all(|byte| byte.is_ascii_alphabetic()))
        || (value != code && is_rare_code(value));
    stands_for(value, code).filter(|_| !may_be_other)
}

/// Whether it is the code of a currency that is little traded.
fn is_rare_code(text: &str) -> bool {
    let code = text.to_ascii_uppercase();
    iso::is_code(&code) && !is_currency(text) && !WORDS.contains(&&*code)
}

/// The first column that names another currency, by the amounts' `names` or by the `values` that all
/// rows have. Trades in euros may be valued in dollars, so a mention of the right one outweighs the rows'.
fn first_foreign<T: Copy>(
    mut names: Vec<(T, bool)>,
    values: Vec<(T, bool)>,
    is_ignored: impl Fn(T) -> bool,
) -> Option<T> {
    if names.is_empty() && !values.iter().any(|(_, is_right)| *is_right) {
        names = values;
    }
    names
        .into_iter()
        .find(|(column, is_right)| !is_right && !is_ignored(*column))
        .map(|(column, _)| column)
}

fn names_another(column: &str, code: &str) -> String {
    format!(
        "the amounts must be in {code}, and the column {column:?} names another currency; convert \
         them, or give --ignore '{column}' too if they are in {code} all the same"
    )
}

/// Refuses a table whose amounts are named for another currency, or whose rows are all held to one.
pub(crate) fn check_columns(sheet: &Sheet, input: &str, code: &str) -> Result<(), Error> {
    let amounts = sheet.places.last().into_iter().flatten().copied();
    // An input such as `amount_eur` is in the currency of its own name.
    let is_asked = |place: usize| {
        let name = &sheet.fields[place];
        mentions(name, code) == mentions(input, code) && names_it(input, code) == Some(false)
    };
    let names = amounts.filter_map(|place| Some((place, names_it(&sheet.fields[place], code)?)));
    let names = names.filter(|(place, is_right)| *is_right || !is_asked(*place));
    let held = sheet.filters.iter().map(|filter| (filter.place, filter.value));
    let held = held.chain(sheet.constants.iter().copied());
    // A program may have an axis of currencies.
    let held = held.filter(|(place, _)| sheet.unread().any(|(other, _)| other == *place));
    let values = held
        .filter_map(|(place, value)| Some((place, holds_it(&sheet.fields[place], value, code)?)));
    match first_foreign(names.collect(), values.collect(), |place| sheet.ignores(place)) {
        Some(place) => {
            Err(sheet.text.error(sheet.header.start, names_another(&sheet.name_at(place), code)))
        }
        None => Ok(()),
    }
}

/// Refuses a book that may name a currency which is not known to be the right one: in the name of its
/// amounts, in the `marks` that their formats print, or in a value that all rows are held to. With a layout,
/// a person has answered for that.
pub(crate) fn check_known(
    sheet: &Sheet,
    input: &str,
    marks: &[String],
    code: &str,
) -> Result<(), Error> {
    let amounts = || sheet.places.last().into_iter().flatten().copied();
    if amounts().any(|place| names_it(&sheet.fields[place], code) == Some(true)) {
        return Ok(());
    }
    let unread = |place: usize| sheet.unread().any(|(other, _)| other == place);
    let held = sheet.filters.iter().map(|filter| (filter.place, filter.value));
    let held = held.chain(sheet.constants.iter().copied()).filter(|&(place, value)| {
        let name = &sheet.fields[place];
        is_currency_column(name)
            && unread(place)
            && holds_it(name, value, code).is_none()
            && iso::noun_stands_for(&value.to_lowercase(), code).is_none()
    });
    let named = amounts().filter(|place| {
        let name = &sheet.fields[*place];
        words(name) != words(input) && has_unknown_unit(name, code)
    });
    let is_printed =
        marks.iter().chain(&sheet.reading().symbol).any(|it| is_unknown_mark(it, code));
    let doubts = held.map(|(place, _)| (place, "value"));
    let doubts = doubts.chain(named.map(|place| (place, "unit in the name")));
    let mut doubts = doubts.chain(amounts().filter(|_| is_printed).map(|place| (place, "symbol")));
    let Some((place, what)) = doubts.find(|(place, _)| !sheet.ignores(*place)) else {
        return Ok(());
    };
    let name = sheet.name_at(place);
    let cause = format!(
        "the amounts must be in {code}, and the {what} of the column {name:?} is not known to mean \
         that; give --ignore '{name}' too if they are in {code}"
    );
    Err(sheet.text.error(sheet.header.start, cause))
}
