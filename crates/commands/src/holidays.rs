//! Reads a file of holidays.

use tidewater_tables::{Error, Source, plain_lines};

/// The date at the start of each line, without the holiday's name. Comments and a header have none.
pub fn read_holidays(file: &Source) -> Result<Vec<String>, Error> {
    let mut dates = Vec::new();
    for (number, line) in (1..).zip(plain_lines(&file.text()?).lines()) {
        let line = line.split('#').next().unwrap_or_default();
        let words = line.split([',', ';', '\t', ' ', '"']).filter(|word| !word.is_empty());
        let words: Vec<_> = words.collect();
        let Some((date, rest)) = words.split_first().filter(|_| line.contains(char::is_numeric))
        else {
            continue;
        };
        if has_further_date(date, rest) {
            let cause = "it has more than one date, or a range; give each date a line of its own";
            return Err(Error::new(&file.name, Some(number), cause));
        }
        dates.push(date.to_string());
    }
    if dates.is_empty() {
        return Err(Error::new(&file.name, None, "it has no dates; leave out --holidays-file"));
    }
    Ok(dates)
}

/// Whether the words after a date hold another, a later day of its month, or the end of a range such as `to 28`.
fn has_further_date(date: &str, words: &[&str]) -> bool {
    let numbers =
        |word: &str| word.split(['-', '/', '.']).filter(|it| it.parse::<u16>().is_ok()).count();
    let is_link =
        |word: &str| ["-", "–", "..", "to", "through", "until", "and", "&"].contains(&word);
    let is_range = matches!(words, [link, end, ..] if is_link(link) && numbers(end) > 0);
    let own = date.rsplit('-').next().and_then(|it| it.parse::<u8>().ok()).unwrap_or(31);
    let is_later = |word: &&str| word.parse().is_ok_and(|day: u8| own < day && day <= 31);
    is_range
        || words.first().is_some_and(is_later)
        || words.iter().any(|word| numbers(word.trim_matches(['(', ')'])) >= 3)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str) -> Result<Vec<String>, String> {
        read_holidays(&Source::new("holidays.csv", text.to_owned())).map_err(|it| it.to_string())
    }

    #[test]
    fn a_holidays_file_has_one_date_on_a_line() {
        let text = "# 2027\ndate,name\n\"2027-01-01\",New Year 2027\n2027-07-05 - 4th of July # or 2027-07-04\n";
        assert_eq!(read(text).unwrap(), ["2027-01-01", "2027-07-05"]);
        assert_eq!(read(&text.replace('\n', "\r")), read(text));
        for rest in [
            ",2027-01-08",
            " - 2027-01-08",
            " to 08",
            ";Feast;2027-01-08",
            " ..2027-01-08",
            ",08",
            ", 8, Feast",
        ] {
            let cause = read(&format!("2027-01-01\n2027-01-07{rest}\n")).unwrap_err();
            assert!(cause.contains("2: it has more than one date"), "{cause}");
        }
        for empty in ["", "date,name\n", "# none\n"] {
            assert!(read(empty).unwrap_err().contains("no dates"));
        }
    }
}
