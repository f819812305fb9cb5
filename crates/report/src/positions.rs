//! The member's own positions on one night.

use crate::{Change, Level, Line, Night};
use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use tidewater_tables::by_group;

/// Positions in cents, by name. They are as secret as a book.
#[derive(Default, Serialize, Deserialize)]
pub struct Positions {
    /// Those of the groups and those of the cells, each sorted by name.
    known: [Vec<(String, i128)>; 2],
    /// Whether they are the whole book's, so that any other is zero.
    is_whole: bool,
}

impl Positions {
    /// Those of a book that was filed for this night.
    pub fn of_book(night: &Night, book: &[i128]) -> Self {
        let groups = by_group(night.labels(Level::Group).len(), night.group_of, book);
        let mut positions = Self { is_whole: true, ..Self::default() };
        for (level, all) in [(Level::Group, &groups[..]), (Level::Cell, book)] {
            let held = night.labels(level).iter().zip(all).filter(|(_, own)| **own != 0);
            positions.extend(level, held.map(|(label, own)| (label.clone(), *own)));
        }
        positions
    }

    /// Adds some, as the bank's records have them.
    pub fn extend(&mut self, level: Level, more: impl IntoIterator<Item = (String, i128)>) {
        let known = &mut self.known[level as usize];
        known.extend(more);
        known.sort_by(|a, b| a.0.cmp(&b.0));
        known.dedup_by(|a, b| a.0 == b.0);
    }

    /// The position in a cell or group of the night's catalogue, if it is known.
    pub fn get(&self, level: Level, label: &str) -> Option<i128> {
        let known = &self.known[level as usize];
        let found = known.binary_search_by(|(own, _)| own.as_str().cmp(label));
        found.map(|at| known[at].1).ok().or(self.is_whole.then_some(0))
    }

    /// The groups of their night with a cell in which there may be a position. Those may net to zero.
    pub fn groups_held<'a>(&self, night: &Night<'a>) -> HashSet<&'a str> {
        let cells = night.labels(Level::Cell).iter().enumerate();
        let held = cells.filter(|(_, cell)| self.get(Level::Cell, cell) != Some(0));
        held.map(|(at, _)| night.group_at(at)).collect()
    }

    /// Whether every position is known.
    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    /// Whether any is.
    pub fn has_any(&self) -> bool {
        self.is_whole || self.known.iter().any(|known| !known.is_empty())
    }

    /// Gives a line its position.
    pub fn fill(&self, line: &mut Line) {
        if line.change != Some(Change::Removed) {
            line.own = self.get(line.level(), line.label());
        }
    }
}
