//! What a layout pins of a column's or a sheet's name: all of it, but for what changes each night.
//!
//! `C0030` and `Entity 2` stay as they are. `Entity 2 (31 Jan)` becomes `Entity 2 ({date})`, and a
//! total that stands in a header becomes `{number}`.

use crate::{
    days::Moment,
    decimal::is_number,
    words::{is_currency, is_currency_sign, is_total, may_be_amount, words},
};
use std::ops::{Range, RangeInclusive};

/// What stands for a date, a month, a quarter or a year.
pub(super) const DATE: &str = "{date}";
/// What stands for an amount.
pub(super) const NUMBER: &str = "{number}";
/// A longer name is not searched for dates.
const MAX_BYTES: usize = 256;
/// The most words and numbers in a date with its time.
const MAX_WORDS: usize = 9;
/// The numbers that are a year by themselves. Others, such as 2000 and 2010, are usual codes of companies.
const YEARS: RangeInclusive<u32> = 2021..=2049;

/// What lasts of a column's name.
pub(crate) fn of_column(name: &str) -> String {
    // A bare number is more often a template's code than a total or a year.
    if !may_be_amount(name) || (name.len() < 8 && name.bytes().all(|byte| byte.is_ascii_digit())) {
        return name.into();
    }
    let name = without_dates(name);
    let is_digit = |c: char| c.is_ascii_digit();
    let Some((start, last)) = name.find(is_digit).zip(name.rfind(is_digit)) else { return name };
    let (before, number, after) = (&name[..start], &name[start..=last], &name[last + 1..]);
    let beside = words(&format!("{before} {after}"));
    let has_unit =
        name.contains(is_currency_sign) || beside.iter().any(|it| is_currency(it) || is_total(it));
    let (digits, is_whole) = (number.matches(is_digit).count(), number.chars().all(is_digit));
    // `C0030`, `0030`, `120` and `C 28.00` are codes.
    let is_code = before.ends_with(|c: char| c.is_alphabetic() || c == '_')
        || (number.starts_with('0') && is_whole && digits > 1);
    let is_amount = match is_whole {
        true => has_unit || beside.is_empty(),
        false => has_unit || beside.is_empty() || digits > 4,
    };
    if !is_number(number) || !is_amount || (is_code && is_whole) {
        return name;
    }
    let signs = ['-', '+', '(', ')', '\u{2212}'];
    format!("{}{NUMBER}{}", before.trim_end_matches(signs), after.trim_start_matches(signs))
}

/// What lasts of a sheet's name.
pub(super) fn of_sheet(name: &str) -> String {
    without_dates(name.replace(char::is_control, " ").trim())
}

fn without_dates(name: &str) -> String {
    if name.len() > MAX_BYTES {
        return name.into();
    }
    let all = pieces(name);
    let spans = all.iter().enumerate().flat_map(|(at, first)| {
        all[at..].iter().take(MAX_WORDS).map(move |last| first.start..last.end)
    });
    // In `Entity 2 31.01.2030`, `2 31.01` is a date too.
    let dates =
        spans.filter(|span| is_date(&name[..span.start], &name[span.clone()], &name[span.end..]));
    let Some(date) = dates.max_by_key(Range::len) else { return name.into() };
    let [before, after] = [&name[..date.start], &name[date.end..]].map(without_dates);
    // A quarter and its year are one date.
    let is_gap = |c: char| !c.is_alphanumeric() && !"{}".contains(c);
    let before = before.trim_end_matches(is_gap).strip_suffix(DATE).unwrap_or(&before);
    let after = after.trim_start_matches(is_gap).strip_prefix(DATE).unwrap_or(&after);
    format!("{before}{DATE}{after}")
}

/// Where a name's words and numbers are.
fn pieces(name: &str) -> Vec<Range<usize>> {
    let mut all = Vec::<Range<usize>>::new();
    let mut last = ' ';
    for (at, own) in name.char_indices() {
        let goes_on = last.is_alphanumeric()
            && last.is_numeric() == own.is_numeric()
            && !(last.is_lowercase() && own.is_uppercase());
        if own.is_alphanumeric() {
            let start = all.pop_if(|_| goes_on).map_or(at, |piece| piece.start);
            all.push(start..at + own.len_utf8());
        }
        last = own;
    }
    all
}

/// Whether some words of a name are a date or a part of one.
fn is_date(before: &str, text: &str, after: &str) -> bool {
    let text = text.replace(['_', '\u{5e74}', '\u{6708}'], "-");
    let is_day = |text: &str| {
        Moment::of(text, None).is_some_and(|it| !it.time.contains(char::is_alphabetic))
    };
    let own = Vec::from_iter(pieces(&text).into_iter().map(|piece| &text[piece]));
    let is_year = |it: &str| it.parse().is_ok_and(|year| YEARS.contains(&year));
    let is_word = |it: &str| it.starts_with(char::is_alphabetic);
    // Supervisors' templates are called `C 09.01` and `S.02.01.02`.
    let stem = before.trim_end_matches(|c: char| c.is_ascii_digit() || c == '.');
    let is_code = words(stem).last().is_some_and(|word| word.len() == 1 && is_word(word));
    if is_code && own.iter().all(|it| it.len() <= 2 || (own.len() == 1 && it.len() < 8)) {
        return false;
    }
    match own[..] {
        [month] if is_word(month) => is_day(&format!("1 {month} 2030")),
        [digits] if digits.len() == 6 => {
            let [one, two, three] = [0, 2, 4].map(|at| digits.get(at..at + 2).unwrap_or_default());
            let has = |year: String, rest: [&str; 2]| {
                is_year(&year) && is_day(&format!("{}/{}/{year}", rest[0], rest[1]))
            };
            has(format!("20{three}"), [one, two])
                || has(format!("20{one}"), [two, three])
                || has(format!("{one}{two}"), [three, "01"])
        }
        [digits] if digits.len() == 8 && digits.get(4..).is_some_and(is_year) => {
            is_day(digits)
                || (digits.is_ascii()
                    && is_day(&format!("{}/{}/{}", &digits[..2], &digits[2..4], &digits[4..])))
        }
        ["Q" | "q", "1" | "2" | "3" | "4"] => true,
        [year] if is_year(year) => true,
        // A day or a month is missing, or else the year.
        [one, other] => {
            let is_short = [one, other].iter().all(|it| !is_word(it) && it.len() <= 2);
            let has_year = [one, other].iter().any(|it| it.len() == 4 && !is_word(it));
            match has_year {
                true => {
                    !text.contains(' ') && is_day(&format!("{text}-01"))
                        || (is_word(one) || !text.contains(' ')) && is_day(&format!("1 {text}"))
                }
                false if is_short && one.len() + other.len() < 4 && !after.starts_with('.') => {
                    false
                }
                false => is_day(&format!("{text} 2030")),
            }
        }
        [weekday, _, _] if is_word(weekday) && is_day(&format!("{text} 2030")) => true,
        // The month may be in any language.
        [day, month, year] if is_word(month) && is_year(year) && month.len() > 2 => {
            is_day(&format!("{day} Jan {year}"))
        }
        _ => is_day(&text),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn codes_stay_and_dates_go() {
        let lasting = "Entity 2|Sheet1|C 28.00|C 09.01|S.02.01.02|Company 2000|Desk 1.2|Entity 110210|0131|Marketing";
        lasting.split('|').for_each(|name| assert_eq!(of_sheet(name), name));
        let dates = "2030-01-31|31.01.2030|20300131|310130|203001|31 Jan|Jan 31|January|Sept 2030|\
            2030-01|01-2030|31.01|2030|Q1 2030|2030Q4|2030_01_31|20300131_170000|31. Januar 2030|\
            3 janv. 2030|31JAN30|01312030|Tue 29 Jan|2030\u{5e74}1\u{6708}31";
        for date in dates.split('|') {
            assert_eq!(of_sheet(date), DATE, "{date}");
            assert_eq!(of_sheet(&format!("Unit 42 ({date})")), "Unit 42 ({date})", "{date}");
        }
        assert_eq!(of_sheet("Entity 2 31.01.2030"), "Entity 2 {date}");
        assert_eq!(of_sheet("Entity 2 2030-01-31"), "Entity 2 {date}");
    }

    #[test]
    fn a_headers_total_goes_and_its_codes_stay() {
        for name in [
            "C0030",
            "C2030",
            "0030",
            "1010",
            "2030",
            "C 28.00",
            "Limit 2029",
            "r010c020",
            "USD_100",
        ] {
            assert_eq!(of_column(name), name);
        }
        for (name, lasting) in [
            ("-1,234.50", "{number}"),
            ("-15000", "{number}"),
            ("USD 900.25", "USD {number}"),
            ("Total: (900)", "Total: {number}"),
            ("Net 1 234,50", "Net {number}"),
            ("EAD_2030Q1", "EAD_{date}"),
        ] {
            assert_eq!(of_column(name), lasting);
        }
    }
}
