//! A series' holidays. One that has passed stays one, although later lists lack it.
//!
//! The ledger has no clock. So it keeps each day that leaves the list, until more than t banks say that this is
//! still to come.

use super::{day::Day, state::Series};
use crate::{MAX_HOLIDAYS, Rejected};
use jiff::civil::Date;
use std::collections::BTreeSet;

impl Series {
    /// The holidays of the version in force. They stay while new terms have none.
    pub fn holidays(&self) -> BTreeSet<Day> {
        let reviewed = self.version.as_ref().map(|it| &it.reviewed).or(self.reviewed.as_ref());
        reviewed.map(|it| &it.holidays | &self.granted).unwrap_or_default()
    }

    /// The same, with those before this date that were on the list until they passed.
    pub(crate) fn holidays_on(&self, date: Date) -> BTreeSet<Day> {
        let past = self.unlisted.keys().copied().take_while(|day| day.date() < date);
        self.holidays().into_iter().chain(past).collect()
    }

    /// The first day from this date on that has left the list, unless the bank has said so of all.
    pub(crate) fn first_withdrawn(&self, bank: &str, date: Date) -> Option<Day> {
        let mut to_come = self.unlisted.iter().filter(|(day, _)| day.date() >= date);
        to_come.find(|(_, banks)| !banks.contains(bank)).map(|(day, _)| *day)
    }

    /// Notes the days that have left the list since it had these.
    pub(super) fn follow_holidays(&mut self, before: BTreeSet<Day>) {
        let listed = self.holidays();
        self.unlisted.extend(before.into_iter().map(|day| (day, BTreeSet::new())));
        self.unlisted.retain(|day, _| !listed.contains(day));
        while self.unlisted.len() > MAX_HOLIDAYS {
            self.unlisted.pop_first();
        }
    }

    /// Counts a bank's word that this day and all later ones are still to come.
    pub(super) fn note_to_come(&mut self, bank: &str, from: Day, t: usize) -> Result<(), Rejected> {
        let to_come = self.unlisted.range_mut(from..);
        let is_news = to_come.fold(false, |any, (_, banks)| banks.insert(bank.to_owned()) | any);
        self.unlisted.retain(|_, banks| banks.len() <= t);
        Rejected::Repeated.unless(is_news)
    }
}
