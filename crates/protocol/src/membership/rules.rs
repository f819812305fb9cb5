//! The choice of a successor roster in the ledger.

use super::Approval;
use crate::{Ledger, Rejected, ledger::Session, limits::LAPSE};
use serde::{Deserialize, Serialize};
use tidewater_base::{Committee, Party};

/// A party's word on the roster, which replaces its last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vote {
    /// Rises with each of the party's words. The highest counts, so a vote that is ordered late or
    /// twice undoes no withdrawal.
    pub serial: u64,
    /// What it approves, if anything.
    pub approval: Option<Approval>,
}

impl Ledger {
    pub(crate) fn apply_membership(&mut self, author: Party, vote: Vote) -> Result<(), Rejected> {
        Rejected::WrongPhase.unless(self.successor.is_none())?;
        Rejected::Repeated.unless(vote.serial >= self.handovers.of(author).0)?;
        Rejected::Malformed
            .unless(vote.approval.is_none_or(|own| own.until <= self.record.sealed + LAPSE))?;
        let next = vote.serial.checked_add(1).ok_or(Rejected::Malformed)?;
        self.handovers.0.insert(author, (next, vote.approval));
        Ok(())
    }

    /// The sessions that a handover waits for. One with a receipt ends only by its seal or by a
    /// quorum's votes to cancel it. An extension is waited for too, as the next roster would open the
    /// session with the cut-off of its terms.
    pub(crate) fn sessions_awaited(&self, committee: Committee) -> impl Iterator<Item = &Session> {
        let open = self.sessions.values().filter(|session| !session.is_sealed());
        open.filter(move |session| {
            session.has_receipts() || (session.is_extended() && !session.is_overdue(committee))
        })
    }

    pub(crate) fn settle_membership(&mut self, committee: Committee) {
        if self.successor.is_none() {
            self.choose(committee);
        }
        self.fix_last_words();
    }

    /// Lets approvals lapse, and chooses the successor if it is time to.
    fn choose(&mut self, committee: Committee) {
        for (_, approval) in self.handovers.0.values_mut() {
            approval.take_if(|own| own.until <= self.record.sealed);
        }
        let Some(chosen) = self.handovers.choice(committee) else { return };
        if self.sessions_awaited(committee).next().is_some() {
            return;
        }
        self.successor = Some(chosen);
        for (_, session) in self.sessions.extract_if(.., |_, open| !open.is_sealed()) {
            // It has promised nothing, and may open again under the successor.
            self.names.release(&session.terms.name);
            for bank in session.cancels.voters().iter() {
                self.words[bank].opposed.insert(session.terms.name.clone());
            }
            for (bank, words) in self.words.iter_mut().enumerate() {
                let timing = session.closing.votes_of(bank, session.terms.proposal);
                words.timings.extend(timing.map(|timing| (session.terms.name.clone(), timing)));
            }
        }
    }
}
