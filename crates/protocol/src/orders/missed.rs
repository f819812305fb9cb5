//! Nights whose cut-offs have passed before they opened.
//!
//! Such a night keeps its place among those that a session [reads](super::newest), or an older night would pass for it.
//! Only the orders of its time know of it, and a later order may have another timetable. So each bank tells the ledger,
//! and the word of more than t counts for all, also for banks that were down, have lost their disks or have joined since.

use super::{
    calendar::PlannedNight,
    late::is_wanted,
    names::date_in,
    order::{LOOK_BACK_S, StandingOrder},
    view::OrderView,
};
use crate::decisions::{Command, Decisions, Subject, Value};
use std::collections::BTreeMap;
use tidewater_base::Revision;

/// How many missed nights in a row a bank tells of. No session reads more.
const MAX_TOLD: usize = 64;

impl Decisions {
    /// The cut-off that a night has missed, if more than t banks say that it has. Liars cannot put that later than
    /// honest banks do.
    pub(crate) fn missed_at(&self, night: &str, t: usize) -> Option<u64> {
        let subject = Subject::Missed(night.to_owned());
        let words = self.rows().filter_map(|(_, row)| row.get(&subject)).filter(|it| !it.ended);
        let mut cutoffs = Vec::from_iter(words.map(|word| word.revision.get()));
        cutoffs.sort_unstable();
        cutoffs.into_iter().nth_back(t)
    }

    /// All such nights of a prefix.
    pub(super) fn missed(&self, prefix: &str, t: usize) -> Vec<PlannedNight> {
        let mut banks = BTreeMap::<_, usize>::new();
        for (subject, _) in self.rows().flat_map(|(_, row)| row.iter()) {
            if let Subject::Missed(name) = subject {
                *banks.entry(name).or_default() += 1;
            }
        }
        banks.retain(|name, banks| *banks > t && date_in(name, prefix).is_some());
        let night = |name: &String| {
            let cutoff_unix_s = self.missed_at(name, t)?;
            Some(PlannedNight { name: name.clone(), approval_unix_s: cutoff_unix_s, cutoff_unix_s })
        };
        banks.into_keys().filter_map(night).collect()
    }
}

impl OrderView<'_> {
    /// What the bank has yet to say of the nights that a [given](Self::given) order has missed since the last that opened,
    /// and of earlier ones that books wait for, which would otherwise shut their filers out.
    /// It takes back its word on a day that has become a holiday.
    pub fn words_on_missed(&self, order: &StandingOrder) -> Vec<Command> {
        if !self.is_in_force(order) {
            return Vec::new();
        }
        let (own, now_s) = (&self.status.decisions, self.now_s);
        let since_s = (order.since_unix_ms / 1000).max(now_s.saturating_sub(LOOK_BACK_S));
        let past = order.calendar.after(since_s).take_while(|night| night.cutoff_unix_s <= now_s);
        let past = Vec::from_iter(past).into_iter().rev().take(MAX_TOLD);
        let names = &self.status.names;
        let has_opened =
            |night: &PlannedNight| names.contains(&night.name) || names.is_carried(&night.name);
        let in_a_row = past.clone().take_while(|night| !has_opened(night)).count();
        let t = self.identity.map_or(0, |identity| identity.committee().t());
        let is_awaited = |night: &PlannedNight| {
            !has_opened(night) && is_wanted(&self.status.series.decisions, &night.name, t)
        };
        let missed = past.clone().take(in_a_row).chain(past.skip(in_a_row).filter(is_awaited));
        let new = missed.filter_map(|night| {
            let (subject, cutoff) =
                (Subject::Missed(night.name), Revision::new(night.cutoff_unix_s).ok()?);
            let is_news = own.latest(&subject).is_none_or(|said| said.revision < cutoff);
            is_news.then_some(Command::Start(subject, cutoff, Value::Nothing))
        });
        let is_holiday = |name| {
            date_in(name, order.prefix())
                .is_some_and(|date| order.calendar.holidays.contains(&date))
        };
        let moot = own.all().filter_map(|(subject, word)| match subject {
            Subject::Missed(name) if !word.ended && is_holiday(name) => {
                Some(Command::End(subject.clone()))
            }
            _ => None,
        });
        new.chain(moot).collect()
    }
}
