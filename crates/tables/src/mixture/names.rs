//! What a column's name says of its values.

/// The codes of the currencies that are much traded. A column of them is known under any name.
const CURRENCIES: &str = "AED ARS AUD BGN BRL CAD CHF CLP CNH CNY COP CZK DKK EGP EUR GBP HKD HUF \
    IDR ILS INR ISK JPY KRW KWD MXN MYR NGN NOK NZD PEN PHP PLN QAR RON RUB SAR SEK SGD THB TRY \
    TWD UAH USD VND ZAR";
/// What the date of a whole book is called, without any ending. The surest come first, and the
/// export's own time last.
const DATES: &str = "asof asat cob eod stichtag business position exposure risk valuation val close \
    closing reporting balance reference ref date day datum fecha snapshot report data extract run \
    period";
/// Those that need no ending.
const BARE_DATES: &str = "asof asat cob eod stichtag date day datum fecha snapshot period";
const DATE_ENDINGS: [&str; 8] =
    ["datetime", "date", "dt", "timestamp", "time", "day", "period", "month"];
/// How the words begin that make a date one of a trade's own, or a number no date.
const OWN_DATES: &str = "trad deal exec order book entry enter input captur creat updat modif amend \
    chang insert transact txn trx value sett deliver pay due matur expir exer terminat start begin \
    end effect incept issu origin fix reset coupon accru call put break roll next last prev first \
    final near far spot forward fwd open confirm clear review rating birth invoice purchas acqui \
    contract cashflow posting tenor bucket label valuta handel laufzeit fällig faellig échéance echeance vencim";
const OWN_WORDS: [&str; 9] =
    ["mty", "ex", "sort", "sortcode", "version", "eff", "stl", "mat", "exp"];
/// Words that make a number no date, unless the name says that it stands for one, as `date_id` does.
const IDS: [&str; 6] = ["id", "no", "nr", "number", "code", "ref"];
/// What the one currency is called to which amounts were converted.
const BASES: [&str; 3] = ["base", "reporting", "converted"];
/// What exports write where a value is missing.
const MISSING: [&str; 12] =
    ["", "-", "?", "null", "(null)", "<null>", "\\N", "nan", "nat", "n/a", "n.a.", "<na>"];

/// How surely a name is that of the reporting date, if it is one. The surest has 0.
pub(crate) fn date_rank(name: &str) -> Option<usize> {
    let mut words = words(name);
    words.pop_if(|last| ["id", "key"].contains(&&**last));
    let whole = words.concat();
    let mut stems = DATE_ENDINGS.iter().filter_map(|ending| whole.strip_suffix(ending));
    let rank = |stem: &str| DATES.split(' ').position(|date| date == stem);
    let bare = BARE_DATES.split(' ').find(|date| *date == whole);
    bare.and_then(rank).or_else(|| stems.find_map(rank))
}

/// Whether a name says that its column holds dates, the book's or a trade's own.
pub(crate) fn names_dates(name: &str) -> bool {
    date_rank(name).is_some() || words(name).iter().any(|word| DATE_ENDINGS.contains(&&**word))
}

/// Whether dates under this name belong to single trades, as a maturity does.
pub(crate) fn is_own_date(name: &str) -> bool {
    let words = words(name);
    let has = |word: &str| words.iter().any(|own| own == word);
    if has("business") && !has("unit") && !has("maturity") {
        return false;
    }
    let is_own = |word: &String| {
        let stem = DATE_ENDINGS.iter().find_map(|ending| word.strip_suffix(ending));
        OWN_WORDS.contains(&stem.unwrap_or(word))
            || (IDS.contains(&&**word) && !names_dates(name))
            || OWN_DATES.split(' ').any(|own| word.starts_with(own))
    };
    // `period_end` and `trading_day` are the whole book's.
    let is_general = |word: &String| {
        ["as", "asof", "cob", "eod", "period", "month", "quarter", "day", "reporting", "snapshot"]
            .contains(&&**word)
    };
    words.iter().any(is_own) && !words.iter().any(is_general)
}

/// Desks and risk factors are often named after a currency, whatever their amounts are in.
pub(crate) fn is_motley(name: &str) -> bool {
    let kinds =
        ["desk", "book", "portfolio", "qualifier", "underlying", "bucket", "curve", "factor"];
    words(name).iter().any(|word| kinds.contains(&&**word))
}

pub(crate) fn names_currencies(name: &str) -> bool {
    let words = words(name);
    let whole = words.concat();
    let is_short = |word: &String| matches!(&**word, "ccy" | "cur" | "curr");
    (whole.contains("currency") || words.iter().any(is_short)) && !whole.contains("pair")
}

/// Whether a word of the name, or what follows `amount` in one, meets a test.
fn has_word(name: &str, test: impl Fn(&str) -> bool) -> Option<String> {
    let ending = |word: String| word.strip_prefix("amount").map(Into::into).unwrap_or(word);
    words(name).into_iter().map(ending).find(|word| test(word))
}

/// The currency of `AmountUSD`, in capitals.
pub(crate) fn currency_in(name: &str) -> Option<String> {
    has_word(name, is_currency).map(|code| code.to_uppercase())
}

/// `amount_base` is in one currency whatever the trades were in, and `base_ccy` names that one.
pub(crate) fn names_the_base(name: &str) -> bool {
    has_word(name, |word| BASES.contains(&word)).is_some()
}

/// Which of those words' stems a name has, even within a word, as `BASECURRENCY` and `report_ccy` do.
/// That is enough to keep a column watched, but not to take amounts for converted.
pub(crate) fn bases_in(name: &str) -> impl Iterator<Item = &'static str> {
    let whole = words(name).concat();
    BASES.into_iter().filter(move |base| whole.contains(base.trim_end_matches("ing")))
}

/// Whether a name is that of the second currency of a pair.
pub(crate) fn names_the_quote(name: &str) -> bool {
    let whole = words(name).concat();
    names_currencies(name) && ["quote", "term", "counter"].iter().any(|word| whole.contains(word))
}

/// A value whose letter case no longer matters. `GBp` is pence, and not pounds.
pub(crate) fn unit(value: &str) -> &str {
    match value {
        "GBp" => "GBX",
        other => other,
    }
}

pub(crate) fn is_currency(text: &str) -> bool {
    let mut codes = CURRENCIES.as_bytes().chunks(4);
    text.len() == 3 && codes.any(|code| code[..3].eq_ignore_ascii_case(text.as_bytes()))
}

/// Whether a field is blank, or says that its value is missing, as `NULL` and `#N/A` do.
pub(crate) fn is_missing(field: &str) -> bool {
    let is_error = field.starts_with('#') && (field.ends_with(['!', '?', '#']) || field == "#N/A");
    is_error || (field.len() <= 6 && MISSING.iter().any(|word| word.eq_ignore_ascii_case(field)))
}

/// The words of `AmountUSD`, `amount (usd)` or `amount_usd`, in lower case.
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
