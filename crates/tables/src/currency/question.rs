//! What `layout new` asks a person about a sample's currency. A book without a layout is refused for it.
//!
//! No list has every name of a currency in every language. So words that stand where a unit would,
//! and are not known to be the right one, are doubted.

use super::{AMOUNTS, holds_it, is_currency_column, iso, mentions, names_it, stands_for};
use crate::{Reading, words::words};
use std::collections::BTreeSet;

/// A question about the currency of a sample's amounts.
pub struct Question {
    /// The question's text, to which the answer is yes or no.
    pub text: String,
    /// What may name another currency. With that, no layout is made unless somebody answers.
    pub doubt: Option<String>,
}

/// What to ask about the amounts in these columns, whose formats print these marks. There is nothing if
/// each column names the currency, and nothing is in doubt.
pub(crate) fn question(
    columns: &BTreeSet<String>,
    marks: &[String],
    options: &Reading,
    code: &str,
) -> Option<Question> {
    let open = Vec::from_iter(columns.iter().filter(|name| names_it(name, code) != Some(true)));
    let named = open.iter().find(|name| has_unknown_unit(name, code));
    let named = named.map(|name| format!("the name {name:?}"));
    let printed = marks.iter().chain(&options.symbol).find(|mark| is_unknown_mark(mark, code));
    let printed = printed.map(|mark| format!("the mark {mark:?}"));
    let mut held = options.constant.iter().chain(&options.filters).filter(|_| !open.is_empty());
    let held = held.find(|(name, value)| {
        let may_be_currency = is_currency_column(name) || may_name_another(value, code);
        may_be_currency && holds_it(name, value, code).is_none()
    });
    let held = held.map(|(name, value)| format!("the value {value:?} of the column {name:?}"));
    let doubt = named
        .or(printed)
        .or(held)
        .map(|what| format!("{what} may say that the amounts are not in {code}"));
    let names = Vec::from_iter(columns.iter().map(|name| format!("{name:?}"))).join(" and ");
    let text = format!("Are the amounts in {names} in {code}, and not in its thousands or cents?");
    (doubt.is_some() || !open.is_empty()).then_some(Question { text, doubt })
}

/// Whether a value in a column of any name may be another currency: `036` is a branch's number or
/// the Australian dollar's.
fn may_name_another(value: &str, code: &str) -> bool {
    let number = iso::numbered(value).filter(|_| value.len() == 3);
    number.is_some_and(|own| !iso::is_same_money(own, code))
}

/// Whether what is printed beside the amounts may be a currency that is not known. `Dr` and `Debit` are none.
pub(super) fn is_unknown_mark(mark: &str, code: &str) -> bool {
    let is_long = |word: &String| word.len() > 3 && is_unknown_word(word, code);
    (!mark.is_ascii() || words(mark).iter().any(is_long))
        && stands_for(mark, code).is_none()
        && names_it(mark, code).is_none()
}

fn is_unknown_word(word: &str, code: &str) -> bool {
    word != "in" && !AMOUNTS.split(' ').any(|own| own == word) && mentions(word, code).is_empty()
}

/// Whether a column's name has unknown words in brackets, after `in`, or beside a sign or noun that
/// several currencies share, as `Aussie dollars` has.
pub(super) fn has_unknown_unit(name: &str, code: &str) -> bool {
    let bracketed = name.split_once(['(', '[', '\u{ff08}']).map_or("", |(_, rest)| rest);
    let all = words(name);
    let after_in = all.iter().skip_while(|word| *word != "in");
    let beside = all.iter().filter(|_| !mentions(name, code).is_empty());
    words(bracketed).iter().chain(after_in).chain(beside).any(|word| is_unknown_word(word, code))
}
