//! The rules of reads: each is counted when its session opens, and its seal fixes which nights are there.

use super::state::{BaseId, KeptNight, ReadTerms, Reading};
use crate::{Cutoff, Ledger, MAX_READS, Terms, ledger::Session};
use std::sync::Arc;
use tidewater_base::Committee;

impl KeptNight {
    fn answers(&self, read: &ReadTerms) -> bool {
        !self.is_forgotten && ReadTerms::tag(&self.name, Some(self.keeps.description)) == read.night
    }

    /// Whether a session had opened on these terms before a switch dropped it. It opens again on that entry.
    fn has_counted(&self, terms: &Terms) -> bool {
        self.reads.iter().any(|(name, proposal)| *proposal == terms.proposal && *name == terms.name)
    }
}

impl Ledger {
    /// A night of which these terms name another count of reads or another description than it has, or that takes no more.
    /// Two answers can be subtracted, so no query opens whose approvers have not seen every earlier one.
    pub fn miscounted(&self, terms: &Terms) -> Option<&KeptNight> {
        terms.kept.reads.iter().find_map(|read| {
            let earlier = read.earlier? as usize;
            let mut nights = self.kept.nights.iter().filter(|night| !night.is_forgotten);
            let night = nights.find(|night| read.names(&night.name))?;
            let is_current = earlier == night.reads.len() && earlier < MAX_READS;
            (!night.answers(read) || !is_current && !night.has_counted(terms)).then_some(night)
        })
    }

    /// Whether these terms count the reads of a night that a switch has dropped, and that is yet to be listed again.
    pub(crate) fn precedes_a_night(&self, committee: Committee, terms: &Terms) -> bool {
        terms.kept.reads.iter().filter(|read| read.earlier.is_some()).any(|read| {
            let carried = self.names.carried().map(|(name, _)| name);
            let mut expected = self.decisions.expected(committee.t()).chain(carried);
            expected.any(|name| {
                !self.names.contains(name) && self.kept.named(name).is_none() && read.names(name)
            })
        })
    }

    /// Whether these terms name the reads of a night that has had another since, or has gone.
    pub(crate) fn has_outlived(&self, terms: &Terms) -> bool {
        let is_gone = |read: &ReadTerms| !self.kept.nights.iter().any(|night| night.answers(read));
        self.miscounted(terms).is_some()
            || terms.kept.reads.iter().any(|it| it.earlier.is_some() && is_gone(it))
    }

    /// Whether a session had opened on these terms, and a night that it reads still vouches for that.
    pub(crate) fn has_counted(&self, terms: &Terms) -> bool {
        self.kept.nights.iter().any(|night| night.has_counted(terms))
    }

    /// Whether a session's seal must wait for a night that is only slow: one that is crossing, is extended, or whose
    /// arrays are sure to be computed. That ends at the latest when the night expires or is forgotten.
    pub(crate) fn awaits_a_night(&self, committee: Committee, session: &Session) -> bool {
        let goes_first = |night: &Session| match (night.terms.cutoff, session.terms.cutoff) {
            (Cutoff::At(theirs), Cutoff::At(own)) if theirs < own => !night.is_overdue(committee),
            // The ledger has no clock. So many votes show that its time has come.
            (Cutoff::At(_), Cutoff::Manual)
                if night.is_extended() || night.closing.seals.len() > committee.t() =>
            {
                !night.is_overdue(committee)
            }
            _ => night.is_sealed(),
        };
        let is_slow = |night: &KeptNight| match night.base {
            Some(_) => !night.is_forgotten && night.readable().is_none(),
            None => self
                .session_named(&night.name)
                .is_some_and(|it| it.awaits_annex() && goes_first(it)),
        };
        let names = session.reading.nights.iter().flatten();
        !session.is_sealed() && names.filter_map(|name| self.kept.named(name)).any(is_slow)
    }

    /// Whether an open session reads a night of this name.
    pub(crate) fn has_reader(&self, night: &str) -> bool {
        let mut names = self.sessions.values().flat_map(|it| it.reading.nights.iter().flatten());
        names.any(|name| name == night)
    }

    /// Counts the reads of a session that opens. A series waits for no night, so it finds a spent one missing.
    pub(crate) fn count_reads(&mut self, terms: &Terms) -> Reading {
        let count = |read| {
            let night = self.kept.nights.iter_mut().find(|night| night.answers(read))?;
            if !night.has_counted(terms) {
                crate::require(night.reads.len() < MAX_READS)?;
                Arc::make_mut(&mut night.reads).push((terms.name.clone(), terms.proposal));
            }
            Some(night.name.clone())
        };
        let nights = Vec::from_iter(terms.kept.reads.iter().map(count));
        Reading { bases: vec![None; nights.len()], nights, attempt: None }
    }

    /// The bases that sealed sessions read, with their nights.
    pub fn bases_in_use(&self) -> impl Iterator<Item = (&str, BaseId)> {
        let sealed = self.sessions.values().filter(|it| it.is_sealed() && !it.is_abandoned());
        sealed.flat_map(|session| session.reading.iter().flatten())
    }

    /// An attempt keeps the bases that it began with. A newer one means that some member may have lost its
    /// shares of those, and can no longer get them.
    pub(super) fn follow_bases(&mut self) {
        for session in self.sessions.values_mut().filter(|it| !it.is_abandoned()) {
            let attempt = session.is_sealed().then_some(session.online.attempt.id);
            let reading = &mut session.reading;
            let before = std::mem::replace(&mut reading.attempt, attempt);
            for (name, base) in reading.nights.iter().zip(&mut reading.bases) {
                let night = name.as_ref().and_then(|name| self.kept.named(name));
                let newest = base.and(night).and_then(|night| night.base);
                match before {
                    None => *base = night.and_then(KeptNight::readable),
                    _ if before != attempt => *base = newest,
                    _ => session.online.attempt.tainted |= *base != newest,
                }
            }
        }
    }
}
