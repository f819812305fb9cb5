//! The promise that a node logs none of its bank's figures or secret keys.

use super::{
    Records,
    report::{Promise::Privacy, Report},
};
use crate::{
    books::{Catalogue, KEY_STEM, MAX_BOOKS},
    event::log_path,
};
use anyhow::{Context, Result};
use std::{collections::BTreeSet, fs, path::Path};

/// Smaller numbers are common in a log.
const TELLING: i128 = 100_000;

pub(super) fn check(records: &Records, dir: &Path, bank: usize, report: &mut Report) -> Result<()> {
    let path = log_path(dir, bank);
    let log = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let log = String::from_utf8_lossy(&log);
    let logged = numbers(&log);
    if !records.plan.calendar.keys.is_empty() {
        let has_keys = log.to_lowercase().contains(KEY_STEM);
        report.expect(Privacy, !has_keys, || format!("bank {bank}'s node logged a secret key"));
    }
    for night in 0..records.plan.load.nights {
        let catalogue = records.plan.catalogue(night);
        report.expect(Privacy, !shows_figures(&logged, &catalogue, bank), || {
            format!("bank {bank}'s node logged figures of night {night}")
        });
    }
    Ok(())
}

/// The pairs of numbers in a text, with or without decimal points.
fn numbers(text: &str) -> BTreeSet<(i128, i128)> {
    let words = text.split(|letter: char| !letter.is_alphanumeric() && letter != '.');
    pairs(words.filter_map(|word| word.replace('.', "").parse().ok())).collect()
}

/// One figure may equal a number in a log by chance, so this looks for two in a row.
fn shows_figures(logged: &BTreeSet<(i128, i128)>, catalogue: &Catalogue, bank: usize) -> bool {
    let mut figures = (0..MAX_BOOKS).flat_map(|book| pairs(catalogue.book(bank, book)));
    figures.any(|pair| logged.contains(&pair))
}

/// Neighbours among the large numbers, without their signs.
fn pairs(numbers: impl IntoIterator<Item = i128>) -> impl Iterator<Item = (i128, i128)> {
    let large = numbers.into_iter().map(i128::abs).filter(|number| *number >= TELLING);
    large.scan(0, |last, number| Some((std::mem::replace(last, number), number))).skip(1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::{Job, Load};
    use tidewater_oracle::Level;

    #[test]
    fn figures_in_a_log_are_found_as_text_or_as_integers() {
        let load = Load {
            banks: 4,
            filers: 0,
            readers: false,
            nights: 1,
            cells: 50,
            groups: 0,
            overlap: 1,
            seed: 1,
            wan: false,
        };
        let catalogue = Catalogue::new(load, 0, Job::Clearing(Level::Groups));
        for (line, found) in [
            (catalogue.book_csv(0, 1), true),
            (format!("{:?}", &catalogue.book(0, 2)[20..23]), true),
            (catalogue.book_csv(1, 1), false),
        ] {
            let log = format!("10:00:00.123456 INFO lot=2097158 {line}");
            assert_eq!(shows_figures(&numbers(&log), &catalogue, 0), found, "{log}");
        }
    }
}
