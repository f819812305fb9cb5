//! The nights that `--read-last` means: the newest of a series before the reading session.
//!
//! A night that is forgotten keeps its place, and so does one that is still to open, since an older one would
//! otherwise pass for it. The ledger knows most of these nights, among them the [missed](super::missed) ones. The bank's
//! own order adds those that are due and that the ledger has yet to hear of, and its results add those whose names the
//! ledger has only as digests. Banks can differ in both, so a night that only these know of is never read: its place
//! is missing.

use super::{
    calendar::PlannedNight,
    names::{NightName, is_night_of, utc_date},
    order::LOOK_BACK_S,
    sorting::Timing,
    view::OrderView,
};
use crate::{Cutoff, Ending, Proposal};
use std::collections::BTreeSet;
use tidewater_program::kept::{Last, Read};

fn cutoff_unix_s(cutoff: Cutoff) -> Option<u64> {
    if let Cutoff::At(unix_s) = cutoff { Some(unix_s) } else { None }
}

/// The names of the nights that a session reads, oldest first. A place that no night fills has a stand-in, which is
/// missing.
pub(super) fn newest(view: &OrderView, reader: &Proposal, last: &Last) -> Vec<String> {
    let candidates = Candidates::new(view, reader, &last.series);
    let mut places = candidates.places().into_iter().rev();
    let name = |at| places.next().flatten().cloned().unwrap_or(Read::none(at).night);
    let mut names = Vec::from_iter((0..last.count).rev().map(name));
    names.reverse();
    names
}

/// The nights that this bank's order has had or will have before this time, but for those that a quorum has cancelled.
pub(super) fn scheduled(view: &OrderView, prefix: &str, before_s: u64) -> Vec<PlannedNight> {
    // One whose change is on its way counts too, or a reader would not wait in that moment.
    let Some(order) = view.given().remove(prefix) else { return Vec::new() };
    let since_s = (order.since_unix_ms / 1000).max(before_s.saturating_sub(LOOK_BACK_S));
    uncancelled(view, order.calendar.due_between(since_s, before_s), before_s)
}

/// Those of these nights that have earlier cut-offs, and that no quorum has cancelled.
///
/// Fewer votes to cancel can keep a night from opening too, but one bank that changes its mind then lets it run.
fn uncancelled(
    view: &OrderView,
    mut nights: Vec<PlannedNight>,
    before_s: u64,
) -> Vec<PlannedNight> {
    let quorum = view.identity.map_or(0, |identity| identity.committee().quorum());
    nights.retain(|night| {
        night.cutoff_unix_s < before_s
            && view.status.series.decisions.refusers(&night.name) < quorum
    });
    nights
}

/// What this node knows of the nights that one session may read.
struct Candidates<'a> {
    view: &'a OrderView<'a>,
    reader: &'a Proposal,
    /// The prefix of the series that is read.
    series: &'a str,
    /// The reader's cut-off, or now if that is manual.
    before_s: u64,
    /// The most members that may be faulty.
    t: usize,
    /// The nights that the ledger has as missed, and then those of the bank's own order.
    scheduled: Vec<PlannedNight>,
    /// The names of this node's results, in the order of their seals.
    sealed: Vec<&'a String>,
}

impl<'a> Candidates<'a> {
    fn new(view: &'a OrderView<'a>, reader: &'a Proposal, series: &'a str) -> Self {
        let t = view.identity.map_or(0, |identity| identity.committee().t());
        let before_s = cutoff_unix_s(reader.cutoff).unwrap_or(view.now_s + 1);
        let missed = uncancelled(view, view.status.series.decisions.missed(series, t), before_s);
        let scheduled = [missed, scheduled(view, series, before_s)].concat();
        Self { view, reader, series, before_s, t, scheduled, sealed: view.results.by_seal() }
    }

    /// One place for each night, oldest first. A night that never opened loses its place once a later one has. One
    /// that only this node's results know of has a place and no name, as a newcomer may lack those results.
    fn places(&self) -> Vec<Option<&String>> {
        let (opened, to_come) = (self.opened(), self.to_come());
        let delivered = self.earlier_among(self.sealed.iter().copied());
        let mut nights = self.in_order(opened.iter().chain(&to_come).chain(&delivered).copied());
        let past = nights.iter().rposition(|name| opened.contains(name)).map_or(0, |at| at + 1);
        let later = nights.split_off(past).into_iter();
        nights.retain(|name| opened.contains(name) || delivered.contains(name));
        let nights = nights.into_iter().map(|name| opened.contains(name).then_some(name));
        nights.chain(later.map(|name| to_come.contains(name).then_some(name))).collect()
    }

    /// The nights that the ledger knows to have opened, under any roster.
    fn opened(&self) -> BTreeSet<&String> {
        let status = self.view.status;
        let used = status.names.opened().chain(status.names.earlier().plain.keys());
        self.earlier_among(used.chain(status.kept.iter().map(|night| &night.name)))
    }

    /// The timed nights that more than t banks stand behind, and those that are missed or due.
    fn to_come(&self) -> BTreeSet<&String> {
        let expected = self.view.status.series.decisions.expected(self.t);
        let expected = expected.filter(|name| self.cutoff(name).and_then(cutoff_unix_s).is_some());
        let now_s = self.view.now_s;
        let due = self.scheduled.iter().filter(|night| night.approval_unix_s <= now_s);
        self.earlier_among(expected.chain(due.map(|night| &night.name)))
    }

    /// Those of these sessions that are nights of the series, come before the reader and are not cancelled.
    fn earlier_among<'b>(&self, names: impl Iterator<Item = &'b String>) -> BTreeSet<&'b String> {
        let is_meant = |name: &&String| {
            is_night_of(name, self.series)
                && **name != self.reader.name
                && self.is_earlier(name)
                && self.view.status.names.ending(name) != Some(Ending::Cancelled)
        };
        names.filter(is_meant).collect()
    }

    fn is_earlier(&self, name: &str) -> bool {
        let own = &*self.reader.name;
        match self.cutoff(name) {
            Some(Cutoff::At(cutoff_s)) => cutoff_s < self.before_s,
            // A name with no time may be its day's last.
            _ if is_night_of(own, self.series) => {
                name < own || name.strip_prefix(own).is_some_and(|time| time.starts_with('-'))
            }
            Some(Cutoff::Manual) if self.kept_time(name).is_none() => {
                self.readers_date().is_none_or(|date| NightName::of(name).date <= Some(date))
            }
            _ => true,
        }
    }

    /// The reader's own day, if it is an order's night. The date in another name says nothing.
    fn readers_date(&self) -> Option<&str> {
        let day_before = utc_date(self.before_s.saturating_sub(86_400));
        let date = NightName::of(&self.reader.name).date;
        date.filter(|date| self.reader.cutoff != Cutoff::Manual && **date >= *day_before)
    }

    /// A night's cut-off, if it is kept or open, or more than t banks approve the same terms for it.
    fn cutoff(&self, name: &str) -> Option<Cutoff> {
        let mut offers = self.view.status.approvals.iter();
        let offered = offers.find(|offer| offer.name == name && offer.by.len() > self.t);
        let kept = self.view.status.kept_night(name).map(|night| night.cutoff);
        let cutoff = kept.or(offered.map(|offer| offer.cutoff));
        cutoff.or(self.view.status.session(name).map(|session| session.cutoff))
    }

    fn kept_time(&self, name: &str) -> Option<u64> {
        self.view.status.kept_night(name)?.time
    }

    /// These nights, oldest first and each once.
    fn in_order<'b>(&self, names: impl Iterator<Item = &'b String>) -> Vec<&'b String> {
        let names = Vec::from_iter(BTreeSet::from_iter(names));
        let timing = |at: usize| {
            let name = &**names[at];
            let scheduled = self.scheduled.iter().find(|night| night.name == name);
            let by_order = scheduled.map(|night| night.cutoff_unix_s);
            let cutoff_s = self.cutoff(name).map_or(by_order, cutoff_unix_s);
            let is_ahead =
                self.view.status.session(name).is_some() || !self.view.status.names.contains(name);
            let seal = self.sealed.iter().rposition(|result| *result == name);
            let seal = seal.or(is_ahead.then_some(usize::MAX));
            Timing { cutoff_s, time_s: cutoff_s.or(self.kept_time(name)), seal }
        };
        let nights =
            Vec::from_iter(names.iter().map(|name| NightName::of(&name[self.series.len()..])));
        let mut ranked = Vec::from_iter(NightName::ranks(&nights, timing).into_iter().zip(&names));
        ranked.sort();
        ranked.into_iter().map(|(_, name)| *name).collect()
    }
}
