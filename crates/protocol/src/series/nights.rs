//! Which version each night has.

use super::state::{Fixed, LastNight, Publication, Series, TermsId};
use crate::{
    Ledger, MAX_FIXED_NIGHTS, MAX_OPENED_NIGHTS, Rejected,
    decisions::{Decisions, Subject, Value},
};
use std::{collections::BTreeMap, sync::Arc};
use tidewater_base::{Digest, Revision, Roster};

impl Decisions {
    /// How many banks have called a night due under these standing terms.
    pub fn callers(&self, night: &str, terms: TermsId) -> usize {
        let subject = Subject::Due(night.to_owned());
        let named = self.rows().filter_map(|(_, row)| row.get(&subject)?.in_force());
        named.filter(|digest| *digest == terms.digest).count()
    }

    /// How many banks' orders have approved this proposal for a night. An approval by hand has a number.
    pub(crate) fn orders_for(&self, night: &str, proposal: Digest) -> usize {
        let subject = Subject::Approval(night.to_owned());
        let all = self.rows().filter_map(|(_, row)| row.get(&subject));
        all.filter(|it| it.revision == Revision::BY_ORDER && it.in_force() == Some(proposal))
            .count()
    }
}

impl Series {
    /// The night of this name, on the version in force.
    fn on_version(&self, name: &str) -> Option<Fixed> {
        let version = self.in_force()?;
        let Publication { revision, tables, .. } = version.publication;
        let last = self.last.as_ref().filter(|night| night.publication == (revision, tables));
        Some(Fixed {
            name: name.to_owned(),
            revision,
            tables: version.tables(),
            // A night that a change of epoch has dropped does not count itself.
            age: last.map_or(0, |it| it.nights.saturating_sub((it.name == name).into())),
            outdated: self.newest().is_some_and(|it| it.revision > revision),
            refusers: [].into(),
            proposal: None,
        })
    }

    /// Gives a night the version in force, if an honest bank has called it due.
    pub(super) fn fix(&mut self, decisions: &Decisions, name: &str, t: usize) {
        if self.night(name).is_none() && decisions.callers(name, self.terms) > t {
            self.nights.extend(self.on_version(name));
            self.nights.drain(..self.nights.len().saturating_sub(MAX_FIXED_NIGHTS));
        }
    }

    pub(super) fn refuse(
        &mut self,
        bank: &str,
        name: &str,
        on: [Digest; 2],
    ) -> Result<(), Rejected> {
        let night = self.nights.iter_mut().find(|it| it.name == name && it.tables == on);
        let refusers = &mut night.ok_or(Rejected::WrongPhase)?.refusers;
        Rejected::Repeated.unless(refusers.insert(bank.to_owned()))
    }

    /// Gives the version in force to each night that so many refuse that it has no quorum on its own.
    pub(super) fn mend_nights(&mut self, t: usize, is_unopened: impl Fn(&str) -> bool) {
        for at in 0..self.nights.len() {
            let night = &self.nights[at];
            if night.refusers.len() > t
                && is_unopened(&night.name)
                && let Some(new) =
                    self.on_version(&night.name).filter(|it| it.tables != night.tables)
            {
                self.nights[at] = new;
            }
        }
    }
}

impl Ledger {
    /// Notes that a session has opened on this proposal. It may be a series' night.
    pub(crate) fn note_opening(&mut self, name: &str, proposal: Digest, t: usize) {
        for (prefix, series) in &mut self.series {
            let Some(at) = series.nights.iter().position(|it| it.name == name) else { continue };
            let series = Arc::make_mut(series);
            let (night, terms) = (&mut series.nights[at], series.terms);
            night.proposal = (self.decisions.orders_for(name, proposal) > t).then_some(proposal);
            series.opened.retain(|it| it.name != name);
            series.opened.extend(
                night.proposal.map(|_| Fixed { refusers: [].into(), ..night.clone() }.into()),
            );
            series.opened.drain(..series.opened.len().saturating_sub(MAX_OPENED_NIGHTS));
            let new = LastNight {
                name: name.to_owned(),
                publication: (night.revision, night.tables[0]),
                reviewed: night.tables[1],
                nights: night.age + 1,
            };
            // Their places decide, as a name may be from a time when the banks' clocks were ahead.
            let last = series.last.as_ref().map(|it| &it.name);
            let last = series.nights.iter().position(|it| Some(&it.name) == last);
            if last < Some(at) {
                // A bank's copy is only that day's. The publisher could otherwise come back to it.
                series.spend(&self.decisions, prefix, |order| order.terms == terms);
                // The terms are no longer new, so other tables now need the publisher too.
                series.carried = None;
            }
            // A night that a change of epoch has dropped opens a second time.
            series.last = series.last.take().filter(|_| last > Some(at)).or(Some(new));
        }
    }

    /// Looks again at every night that has been called due, and has yet to open.
    pub(super) fn fix_called_nights(&mut self, roster: &Roster) {
        let all = self.decisions.rows().flat_map(|(_, row)| row.iter());
        let called = all.filter_map(|(subject, it)| match subject {
            Subject::Due(name) if !self.names.contains(name) => Some((subject, it.in_force()?)),
            _ => None,
        });
        let mut counts = BTreeMap::<_, usize>::new();
        called.for_each(|call| *counts.entry(call).or_default() += 1);
        counts.retain(|_, callers| *callers > roster.committee().t());
        let called = Vec::from_iter(counts.into_keys().map(|(it, terms)| (it.clone(), terms)));
        for (subject, terms) in called {
            self.follow_series(roster, &subject, Value::Digest(terms));
        }
    }
}
