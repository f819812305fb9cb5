//! The cells that array formulas fill. Only the first of each has its formula.
//!
//! The library can tell too, but searches all arrays and copies a formula for every cell.

use crate::cells::Coordinates;
use foldhash::HashMap;
use quick_xml::{
    Reader,
    events::{BytesStart, Event},
};
use std::io::{BufReader, Read};

/// A sheet has no more.
const COLUMNS: u32 = 1 << 14;

/// The last cell of each array of several, by its first.
pub(crate) type Arrays = HashMap<Coordinates, Coordinates>;

/// Lists a part's arrays, as far as it is XML.
pub(crate) fn list(part: impl Read) -> Arrays {
    let mut xml = Reader::from_reader(BufReader::new(part));
    xml.config_mut().check_end_names = false;
    let (mut arrays, mut buffer) = (Arrays::default(), Vec::new());
    loop {
        match xml.read_event_into(&mut buffer) {
            Ok(Event::Start(tag) | Event::Empty(tag)) if tag.local_name().as_ref() == "f" => {
                arrays.extend(range(&tag))
            }
            Ok(Event::Eof) | Err(_) => return arrays,
            Ok(_) => {}
        }
        buffer.clear();
    }
}

fn range(formula: &BytesStart) -> Option<(Coordinates, Coordinates)> {
    let value = |name: &str| {
        let mut all = formula.attributes();
        Some(all.with_checks(false).flatten().find(|it| it.key.as_ref() == name)?.value)
    };
    value("t").filter(|kind| kind == "array")?;
    let range = value("ref")?;
    let (first, last) = range.split_once(':')?;
    coordinates(first).zip(coordinates(last)).filter(|(first, last)| first.1 <= last.1)
}

fn coordinates(name: &str) -> Option<Coordinates> {
    let (letters, row) = name.split_at(name.find(|c: char| !c.is_ascii_alphabetic())?);
    let add = |sum: u32, letter: char| {
        Some(26 * sum + letter.to_digit(36)? - 9).filter(|it| *it <= COLUMNS)
    };
    row.parse::<u32>().ok()?.checked_sub(1).zip(letters.chars().try_fold(0, add)?.checked_sub(1))
}

/// For each column, the row above which the arrays so far end.
#[derive(Default)]
pub(super) struct Reach(Vec<u32>);

impl Reach {
    /// Gives the array's width, which is the work that it took.
    pub fn add(&mut self, first: Coordinates, last: Coordinates) -> usize {
        self.0.resize(self.0.len().max(last.1 as usize + 1), 0);
        let ends = &mut self.0[first.1 as usize..=last.1 as usize];
        ends.iter_mut().for_each(|end| *end = (last.0 + 1).max(*end));
        ends.len()
    }

    pub fn covers(&self, (row, column): Coordinates) -> bool {
        self.0.get(column as usize).is_some_and(|end| row < *end)
    }
}
