//! What decisions on a night do to its session.
//!
//! A session's counts of votes are copies, by `Party`, of the banks' decisions. They are made when a decision
//! comes and when the session opens, so decisions count again in a night that a change of roster has dropped.

use super::{Decision, Subject, Value};
use crate::{Ledger, Rejected, ledger::Session};
use tidewater_base::{Digest, Party, Roster};

impl Ledger {
    /// Whether a session of this name has opened, and has left the ledger for good.
    pub(crate) fn is_over(&self, name: &str) -> bool {
        self.names.contains(name) && self.session_named(name).is_none()
    }

    /// Why it is too early or too late for a decision, if it is on a night.
    pub(super) fn admit_in_night(
        &self,
        bank: &str,
        subject: &Subject,
        new: Decision,
    ) -> Result<(), Rejected> {
        let Some(name) = subject.night() else { return Ok(()) };
        if matches!(subject, Subject::Forget(_)) && self.is_kept(name) {
            return Ok(());
        }
        Rejected::NameTaken.unless(!self.is_over(name))?;
        let session = self.session_named(name);
        let is_sealed = session.is_some_and(Session::is_sealed);
        match subject {
            Subject::Approval(_) => Rejected::WrongPhase.unless(!(is_sealed && new.ended)),
            Subject::Book(_) if new.ended => Rejected::WrongPhase.unless(session.is_none()),
            Subject::Abandonment(_) => {
                Rejected::WrongPhase.unless(session.ok_or(Rejected::NoSession)?.is_undecided())
            }
            Subject::Forget(_) => {
                let session = session.ok_or(Rejected::NoSession)?;
                Rejected::WrongPhase.unless(is_sealed && session.awaits_annex())
            }
            Subject::Cutoff(_) | Subject::Extension(_) => {
                // Its books are closed already while its seal waits for a kept night.
                let is_moot = matches!(subject, Subject::Extension(_))
                    && session.is_some_and(|it| !it.takes_books());
                Rejected::WrongPhase.unless(!is_sealed && !is_moot)?;
                let terms = session.map(|it| it.terms.proposal).or(self.approval_of(bank, name));
                Rejected::NoSession.unless(terms.is_some() && terms == new.in_force())
            }
            _ => Rejected::WrongPhase.unless(!is_sealed),
        }
    }

    /// Draws the consequences of a party's decision on a subject, if it has one.
    pub(super) fn enact(&mut self, roster: &Roster, party: Party, subject: &Subject) {
        let bank = &roster.cards()[party].name;
        let Some((name, decision)) = subject.night().zip(self.decisions.get(bank, subject)) else {
            return;
        };
        if let Subject::Forget(_) = subject {
            self.note_kept_forgetter(roster.committee(), name, party, !decision.ended);
        }
        match (subject, self.sessions.values_mut().find(|it| it.terms.name == name)) {
            (Subject::Approval(_), Some(session)) if decision.ended => {
                _ = session.cancels.insert(party)
            }
            (Subject::Approval(_), Some(session)) => session.cancels.remove(party),
            (Subject::Approval(_), None) => {
                let is_left = |it: &crate::Terms| {
                    Some(it.proposal) != decision.value.digest()
                        || decision.ended && self.is_unopened_query(it)
                };
                if self.listed_by(party).any(|it| it.name == name && is_left(it)) {
                    self.unlist(party, |it| it.name == name);
                }
                // The bank has left the terms that these were on. They stay gone if it returns to them.
                self.decisions.keep_timing(bank, name, decision.value);
            }
            (Subject::Abandonment(_), Some(session)) if decision.ended => {
                session.abandons.remove(party)
            }
            (Subject::Abandonment(_), Some(session)) => {
                session.note_abandoner(roster.committee(), party)
            }
            (Subject::Forget(_), Some(session)) => {
                session.note_forgetter(roster.committee(), party, !decision.ended)
            }
            (Subject::Extension(_), Some(session)) => {
                session.closing.extend(roster.committee(), party, decision.revision.get())
            }
            // The member's own vote to seal follows its cut-off, as it follows a clock's.
            _ => {}
        }
    }

    /// Counts the decisions that came before a session opened on this proposal.
    pub(crate) fn enact_at_opening(&mut self, roster: &Roster, name: &str, proposal: Digest) {
        for (party, card) in roster.cards().iter().enumerate() {
            self.decisions.keep_timing(&card.name, name, Value::Digest(proposal));
            self.enact(roster, party, &Subject::Approval(name.to_owned()));
            self.enact(roster, party, &Subject::Extension(name.to_owned()));
        }
    }
}
