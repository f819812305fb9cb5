//! The clearing job from the text of the books to the text of the results, through the oracle.
//!
//! This is what the nodes are checked against, so it shares no code with the readers and writers of
//! the nodes' files. It reads only plain CSV.

use crate::board::lock;
use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use std::{collections::HashMap, iter, sync::Mutex};
use tidewater_oracle::{Clearing, Column, Level, decimal};
use tidewater_program::library::{Disclosure, Floor};

/// The public side of the job.
#[derive(Default)]
pub(crate) struct Catalogue {
    cells: Vec<String>,
    groups: Vec<String>,
    /// Each cell's group and limit, and the groups that have a limit of their own.
    lines: Vec<(usize, i128)>,
    group_limits: HashMap<usize, i128>,
    cell_named: HashMap<String, usize>,
    group_named: HashMap<String, usize>,
    /// The floor under `concentrated`.
    pub floor: Floor,
}

impl Catalogue {
    pub fn parse(text: &[u8]) -> Result<Self> {
        let mut catalogue = Self::default();
        for_rows(text, ["cell", "group", "limit"], |[cell, group, limit]| {
            catalogue.add(cell, group, cents(limit)?);
            Ok(())
        })?;
        if place_of("group_limit", csv::Reader::from_reader(text).headers()?).is_some() {
            for_rows(text, ["group", "group_limit"], |[group, limit]| {
                if !limit.is_empty() {
                    catalogue.limit_group(group, cents(limit)?);
                }
                Ok(())
            })?;
        }
        Ok(catalogue)
    }

    pub fn add(&mut self, cell: &str, group: &str, limit: i128) {
        let index = *self.group_named.entry(group.to_owned()).or_insert(self.groups.len());
        if index == self.groups.len() {
            self.groups.push(group.to_owned());
        }
        self.lines.push((index, limit));
        self.cell_named.insert(cell.to_owned(), self.cells.len());
        self.cells.push(cell.to_owned());
    }

    pub fn limit_group(&mut self, group: &str, limit: i128) {
        self.group_limits.insert(self.group_named[group], limit);
    }

    /// A book's figure for each cell, in cents.
    pub fn figures(&self, book: &[u8]) -> Result<Vec<i128>> {
        let mut figures = vec![0; self.cells.len()];
        for_rows(book, ["cell", "amount"], |[cell, amount]| {
            figures[*self.cell_named.get(cell).context("unknown cell")?] += cents(amount)?;
            Ok(())
        })?;
        Ok(figures)
    }

    /// The text of `cells.csv` and `groups.csv`, where `t` banks may collude.
    pub fn results(
        &self,
        books: impl ParallelIterator<Item = Result<Vec<i128>>>,
        filed: impl ParallelIterator<Item = Result<Vec<i128>>>,
        level: Disclosure,
        t: usize,
    ) -> Result<[Vec<u8>; 2]> {
        let mut night = Clearing::new(self.lines.iter().copied());
        self.group_limits.iter().for_each(|(group, limit)| night.limit_group(*group, *limit));
        if let Floor::Above(cents) = self.floor {
            night.set_floor(cents);
        }
        let night = Mutex::new(night);
        books.try_for_each(|book| book.map(|book| lock(&night).count(&book)))?;
        filed.try_for_each(|book| book.map(|book| lock(&night).count_filer(&book)))?;
        let columns = lock(&night).columns(Level::named(&level.to_string()), t);
        let (cells, groups): (Vec<_>, _) = columns.iter().partition(|it| it.table == "cells");
        Ok([table("cell", &self.cells, &cells)?, table("group", &self.groups, &groups)?])
    }
}

fn table(axis: &str, labels: &[String], columns: &[&Column]) -> Result<Vec<u8>> {
    let header = iter::once(axis).chain(columns.iter().map(|column| column.name));
    let rows = labels.iter().enumerate().map(|(row, label)| {
        let text =
            move |it: &&Column| it.values[row].map(|value| decimal(value, it.places).to_string());
        iter::once(guarded(label)).chain(columns.iter().map(text).map(Option::unwrap_or_default))
    });
    to_csv(header, rows)
}

/// Results put an apostrophe before any part of a name that a spreadsheet would take for a formula.
pub(crate) fn guarded(name: &str) -> String {
    let mut text = String::new();
    for part in name.split_inclusive([';', '\t']) {
        let first = part.chars().find(|c| !matches!(c, '\'' | '"') && !c.is_whitespace());
        text.extend(matches!(first, Some('=' | '+' | '-' | '@')).then_some('\''));
        text += part;
    }
    text
}

pub(crate) fn to_csv<'a>(
    header: impl IntoIterator<Item = &'a str>,
    rows: impl Iterator<Item = impl IntoIterator<Item = String>>,
) -> Result<Vec<u8>> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(header)?;
    for row in rows {
        writer.write_record(row)?;
    }
    Ok(writer.into_inner()?)
}

fn place_of(column: &str, header: &csv::StringRecord) -> Option<usize> {
    header.iter().position(|name| name.trim().eq_ignore_ascii_case(column))
}

/// Visits the named columns of each row.
fn for_rows<const N: usize>(
    text: &[u8],
    columns: [&str; N],
    mut visit: impl FnMut([&str; N]) -> Result<()>,
) -> Result<()> {
    let mut reader = csv::Reader::from_reader(text);
    let header = reader.headers()?.clone();
    let mut places = [0; N];
    for (place, column) in places.iter_mut().zip(columns) {
        *place = place_of(column, &header)
            .with_context(|| format!("line 1: no column named {column}"))?;
    }
    let mut row = csv::StringRecord::new();
    while reader.read_record(&mut row)? {
        let line = row.position().map_or(0, csv::Position::line);
        visit(places.map(|place| row[place].trim())).with_context(|| format!("line {line}"))?;
    }
    Ok(())
}

pub(crate) fn cents(text: &str) -> Result<i128> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    ensure!(fraction.len() <= 2, "more than two decimal places");
    let digits = whole.strip_prefix(['-', '+']).unwrap_or(whole);
    ensure!((1..30).contains(&(digits.len() + fraction.len())), "no amount");
    let mut size = 0;
    for digit in digits.bytes().chain(fraction.bytes().chain(*b"00").take(2)) {
        let b'0'..=b'9' = digit else { bail!("no plain decimal number") };
        size = size * 10 + i128::from(digit - b'0');
    }
    Ok(if whole.starts_with('-') { -size } else { size })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn results(books: &[&str], level: Disclosure) -> [String; 2] {
        let catalogue = Catalogue::parse(b"cell,group,limit\na,x,4\nb,y,0.49\nc,x,0\n").unwrap();
        let books = books
            .par_iter()
            .map(|rows| catalogue.figures(format!("cell,amount\n{rows}").as_bytes()));
        catalogue
            .results(books, rayon::iter::empty(), level, 1)
            .unwrap()
            .map(|text| String::from_utf8(text).unwrap())
    }

    const BOOKS: [&str; 5] = ["a,1\nb,-.5", "a,0.25\na,0.75", "a,1.0", "a,1.00", ""];

    #[test]
    fn a_tie_is_no_breach_and_a_cent_more_is() {
        let [cells, groups] = results(&BOOKS, Disclosure::Cells);
        assert_eq!(
            cells,
            "cell,alert,net,sum_squares\na,0,4.00,4.0000\nb,1,-0.50,0.2500\nc,0,0.00,0.0000\n"
        );
        assert_eq!(
            groups,
            "group,alert,concentrated,net,sum_squares,gross\nx,0,0,4.00,4.0000,4.00\ny,1,1,-0.50,0.2500,0.50\n"
        );
    }

    #[test]
    fn the_default_level_rounds_the_sum_of_squares_down() {
        let [_, groups] =
            results(&["a,0.10", "a,0.10", "a,0.15", "a,-0.06", "a,0.11"], Disclosure::Groups);
        assert!(groups.contains("x,0,0,0.40,0.0580\n"), "{groups}");
    }

    #[test]
    fn a_group_may_have_a_limit_of_its_own() {
        let text = b"cell,group,limit,group_limit\na;=1,x,4,\nb,x,4,0.5\n";
        let books = [Ok(vec![51, 0])].into_par_iter();
        let results = Catalogue::parse(text).unwrap().results(
            books,
            rayon::iter::empty(),
            Disclosure::Alerts,
            1,
        );
        let [cells, groups] = results.unwrap().map(|text| String::from_utf8(text).unwrap());
        assert_eq!(cells, "cell,alert\na;'=1,0\nb,0\n");
        assert_eq!(groups, "group,alert,concentrated\nx,1,1\n");
    }

    #[test]
    fn totals_need_t_plus_three_holders() {
        let header = "group,alert,concentrated,net,sum_squares\n";
        assert_eq!(
            results(&BOOKS, Disclosure::Groups)[1],
            format!("{header}x,0,0,4.00,4.0000\ny,1,1,,\n")
        );
        assert_eq!(
            results(&BOOKS[1..], Disclosure::Groups)[1],
            format!("{header}x,0,1,,\ny,0,0,,\n")
        );
    }
}
