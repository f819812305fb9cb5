//! Which decisions the ledger takes.

use super::{Decision, Extent, Subject, Value};
use crate::{Ledger, MAX_IMPORTS, MAX_LASTING_NAMES, MAX_NAME, MAX_ORDERS, MAX_TOKENS, Rejected};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, mem::discriminant};
use tidewater_base::{Party, Revision, Roster};

/// A vote on the author's own row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Vote {
    /// Its decision on a subject.
    Decide(Subject, Decision),
    /// The orders and tokens that it had before it had decisions. A backup from that time may be
    /// upgraded again, so only the first counts.
    Import(Vec<(Subject, Value)>),
    /// How far its copy of the earlier release's ledger goes, which it says once, before its import.
    Extent(Extent),
}

impl Subject {
    /// How many of its kind a bank may have in force, if they stay for as long as that.
    pub(super) fn cap(&self) -> Option<usize> {
        match self {
            Self::Order(_) => Some(MAX_ORDERS),
            Self::Token(_) => Some(MAX_TOKENS),
            _ => None,
        }
    }
}

impl Ledger {
    /// Whether a decision that is ordered now would reach the next roster.
    pub(crate) fn takes_decisions(&self) -> bool {
        !self.is_closed()
    }

    pub(crate) fn apply_decision(
        &mut self,
        roster: &Roster,
        author: Party,
        vote: Vote,
    ) -> Result<(), Rejected> {
        Rejected::WrongPhase.unless(self.takes_decisions())?;
        let bank = &roster.cards()[author].name;
        match vote {
            Vote::Decide(subject, decision) => {
                self.admit_decision(bank, &subject, decision)?;
                self.decisions.row_mut(bank).put(subject.clone(), decision);
                self.enact(roster, author, &subject);
                self.follow_series(roster, &subject, decision.value);
                let open = self.all_sessions().map(|session| &session.terms);
                let busy = BTreeSet::from_iter(
                    open.chain(self.listed_by(author)).map(|it| it.name.clone()),
                );
                let is_idle = |subject: &Subject, it: Decision| {
                    let lasts = subject.cap().is_some() && it.has_stood();
                    subject.night().map_or(it.ended && !lasts, |name| !busy.contains(name))
                };
                self.decisions.row_mut(bank).trim(is_idle);
            }
            Vote::Import(all) => {
                let is_listable = all.iter().all(|(subject, _)| subject.cap().is_some());
                Rejected::Malformed.unless(all.len() <= MAX_IMPORTS && is_listable)?;
                Rejected::Repeated.unless(!self.decisions.of(bank).has_imported())?;
                self.decisions.note_import(bank);
                for (subject, value) in all {
                    let decision = Decision::start(Revision::IMPORTED, value);
                    if self.admit_decision(bank, &subject, decision).is_ok() {
                        self.decisions.row_mut(bank).put(subject.clone(), decision);
                        self.follow_series(roster, &subject, value);
                    }
                }
            }
            Vote::Extent(mut extent) => {
                let row = self.decisions.of(bank);
                Rejected::Repeated.unless(row.extent.is_none() && !row.has_imported())?;
                extent.lists.retain(|other, _| {
                    roster.cards().iter().any(|card| card.name == *other)
                        && !self.decisions.of(other).has_imported()
                });
                self.decisions.row_mut(bank).extent = Some(extent);
            }
        }
        Ok(())
    }

    /// Why a decision would not count, whichever epoch ordered it.
    pub(super) fn admit_decision(
        &self,
        bank: &str,
        subject: &Subject,
        new: Decision,
    ) -> Result<(), Rejected> {
        Rejected::Malformed.unless(subject.name().len() <= MAX_NAME)?;
        Rejected::WrongPhase.unless(*subject != Subject::Roster || self.successor.is_none())?;
        self.admit_in_night(bank, subject, new)?;
        let row = self.decisions.of(bank);
        Rejected::Repeated.unless(new.replaces(row.get(subject)))?;
        let Some(cap) = subject.cap() else { return Ok(()) };
        let is_alike = |other: &Subject| discriminant(other) == discriminant(subject);
        let others = || row.iter().filter(|(it, _)| is_alike(it) && *it != subject);
        let names = others().filter(|(_, own)| own.has_stood()).count();
        Rejected::Rationed.unless(!new.has_stood() || names < MAX_LASTING_NAMES)?;
        Rejected::Full.unless(new.ended || others().filter(|(_, own)| !own.ended).count() < cap)
    }
}
