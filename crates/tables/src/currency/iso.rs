//! Currencies by their names, numbers and countries in ISO 4217.

use super::{SIGNS, meaning};
use crate::words::words;
use iso_currency::{Country, Currency, IntoEnumIterator};
use lcid::LanguageId;
use std::sync::LazyLock;
use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

/// A currency's name, such as `Canadian dollar`, in small letters and without accents.
struct Name {
    currency: Currency,
    /// Most have one. `Pound sterling` has two.
    nouns: Vec<String>,
    /// The words that tell it from others with that noun.
    qualifiers: Vec<String>,
}

static NAMES: LazyLock<Vec<Name>> = LazyLock::new(|| {
    let all = || Currency::iter().filter(is_money);
    let last_words: Vec<_> = all().filter_map(|own| plain_words(own.name()).pop()).collect();
    let name = |currency: Currency| {
        let words = plain_words(currency.name()).into_iter();
        let (nouns, mut qualifiers): (_, Vec<_>) =
            words.partition(|word| last_words.contains(word));
        qualifiers.retain(|word| word.len() > 3);
        Name { currency, nouns, qualifiers }
    };
    all().map(name).collect()
});

/// Whether it is one that books are kept in, and no metal or unit of account.
fn is_money(currency: &Currency) -> bool {
    !currency.is_fund() && !currency.is_special() && currency.is_superseded().is_none()
}

fn plain_words(text: &str) -> Vec<String> {
    words(&text.nfd().filter(|c| !is_combining_mark(*c)).collect::<String>())
}

impl Name {
    /// Whether a word is one of its nouns, or the plural.
    fn has_noun(&self, word: &str) -> bool {
        let mut endings = self.nouns.iter().filter_map(|noun| word.strip_prefix(noun));
        endings.any(|ending| ["", "s", "es"].contains(&ending))
    }
}

/// The codes of the currencies that a text names in full, as `Canadian dollars`, `Can$` and `HK $` do.
pub(super) fn named_in(text: &str) -> Vec<&'static str> {
    let words = plain_words(text);
    let before_sign = text.split_once('$').and_then(|(before, _)| plain_words(before).pop());
    let is_named = |name: &&Name| {
        let has_sign = before_sign.is_some() && (name.has_noun("dollar") || name.has_noun("peso"));
        let noun = words.iter().position(|word| name.has_noun(word));
        // `Canada` and `canadiens` begin as `Canadian` does.
        let qualifies = |word: &String| {
            let stem = word.get(..5).unwrap_or(word);
            let is_like = |own: &String| own == word || (stem.len() == 5 && own.starts_with(stem));
            !name.has_noun(word) && name.qualifiers.iter().any(is_like)
        };
        // The word right before may be short for that, or be the country with which the code starts.
        let abbreviates = |word: &String| {
            let country = &name.currency.code()[..2];
            (word.eq_ignore_ascii_case(country) && text.contains(country))
                || (word.len() > 2 && name.qualifiers.iter().any(|own| own.starts_with(word)))
        };
        let before = noun.and_then(|at| words.get(at.checked_sub(1)?));
        (has_sign || noun.is_some())
            && (words.iter().any(qualifies)
                || before.or(before_sign.as_ref().filter(|_| has_sign)).is_some_and(abbreviates))
    };
    NAMES.iter().filter(is_named).map(|name| name.currency.code()).collect()
}

/// Whether a text names this currency in full, or else another.
pub(super) fn names_in_full(text: &str, code: &str) -> Option<bool> {
    named_in(text).into_iter().map(|named| is_same_money(named, code)).max()
}

/// Whether a noun such as `rupees` may stand for this currency, if it stands for any.
pub(super) fn noun_stands_for(word: &str, code: &str) -> Option<bool> {
    let mut named = NAMES.iter().filter(|name| name.has_noun(word)).peekable();
    named.peek()?;
    Some(named.any(|name| is_same_money(name.currency.code(), code)))
}

/// The code that has this number, as `EUR` has 978.
pub(super) fn numbered(text: &str) -> Option<&'static str> {
    let number = text.strip_suffix(".0").unwrap_or(text).parse().ok()?;
    Some(Currency::from_numeric(number)?.code())
}

/// The one currency that a sign such as `$` stands for in a format's locale, such as `1009` or `en-CA`.
pub(super) fn in_locale(sign: &str, locale: &str) -> Option<&'static str> {
    let tag = match u32::from_str_radix(locale, 16) {
        // The upper digits choose a calendar and numerals.
        Ok(number) => <&LanguageId>::try_from(number & 0xffff).ok()?.name,
        Err(_) => locale,
    };
    let country: Country = tag.split(['-', '_']).skip(1).find_map(|part| part.parse().ok())?;
    let codes = meaning(&SIGNS, sign.trim_end_matches('.'))?;
    let own = Currency::from_country(country).into_iter().filter(is_money);
    let mut own = own.map(|currency| currency.code()).filter(|code| codes.contains(code));
    own.next().filter(|_| own.next().is_none())
}

/// The yuan has a second code for its offshore market.
pub(crate) fn is_same_money(named: &str, code: &str) -> bool {
    named == code || (named, code) == ("CNY", "CNH")
}

/// The sign that a currency has at home.
pub(super) fn symbol_of(code: &str) -> Option<String> {
    Some(Currency::from_code(code)?.symbol().symbol)
}
