//! The member's own positions on one night.

use crate::{Change, Level, Line, Night, named::Named};
use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use tidewater_tables::by_group;

/// After so many lookups, an index of the positions is worth making.
const MANY_LOOKUPS: usize = 20_000;

/// Positions in cents, by name. They are as secret as a book.
#[derive(Default, Serialize, Deserialize)]
pub struct Positions {
    /// The positions in the groups, and those in the cells.
    known: [Named; 2],
    /// Whether they are the whole book's, so that any other is zero.
    is_whole: bool,
}

impl Positions {
    /// The positions in a book that was filed for this night.
    pub fn of_book(night: &Night, book: &[i128]) -> Self {
        let groups = by_group(night.labels(Level::Group).len(), night.group_of, book);
        let mut positions = Self { is_whole: true, ..Self::default() };
        for (level, all) in [(Level::Group, &groups[..]), (Level::Cell, book)] {
            let held = night.labels(level).iter().zip(all).filter(|(_, own)| **own != 0);
            positions.extend(level, held.map(|(label, own)| (&**label, *own)));
        }
        positions
    }

    /// Adds some, as the bank's records have them.
    pub fn extend<'a>(&mut self, level: Level, more: impl IntoIterator<Item = (&'a str, i128)>) {
        self.known[level as usize] = self.known[level as usize].with(more);
    }

    /// The position in a cell or group of the night's catalogue, if it is known.
    pub fn get(&self, level: Level, label: &str) -> Option<i128> {
        self.known[level as usize].get(label).or(self.is_whole.then_some(0))
    }

    /// The same for the lookups of one level, if there may be millions.
    pub fn finder(&self, level: Level) -> impl FnMut(&str) -> Option<i128> {
        let (mut lookups, mut index) = (0, None);
        move |label| {
            lookups += 1;
            if lookups <= MANY_LOOKUPS {
                return self.get(level, label);
            }
            let all = || HashMap::from_iter(self.known[level as usize].iter());
            index.get_or_insert_with(all).get(label).copied().or(self.is_whole.then_some(0))
        }
    }

    /// The groups, among some of a night's, with a cell in which there may be a position. Such a group may net to zero.
    pub fn groups_held<'a, 'b>(
        &self,
        night: &Night<'a>,
        among: impl IntoIterator<Item = &'b str>,
    ) -> HashSet<&'a str> {
        let among = HashSet::from_iter(among);
        let is_wanted = night.labels(Level::Group).iter().map(|group| among.contains(&**group));
        let is_wanted = Vec::from_iter(is_wanted);
        let cells = night.labels(Level::Cell).iter().enumerate();
        let cells = cells.filter(|(at, _)| is_wanted[night.group_of[*at] as usize]);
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
