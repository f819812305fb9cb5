//! Which sessions wait for the next roster.
//!
//! A handover waits for every session with a receipt. If each session got one before the last was
//! sealed, it would wait for ever. So while a quorum wants a handover, a session that would end after
//! all those in the way does not open.
//!
//! To wait costs a session time, and one liar's book can keep a forgotten session in the way. So only a
//! timed session without filers waits from the start, and only for sessions that are on time. Any other
//! waits once the handover has been put off already: all sessions in the way have opened since its quorum.
//! Members [waive](crate::session::Motion::Waive) that wait if it would outlast the session's own cut-off.

use crate::{Cutoff, Ledger, Rejected, Terms, ledger::Session};
use tidewater_base::{Committee, Party};

impl Session {
    /// Whether a session on these terms may be kept waiting for this one.
    fn goes_before(&self, committee: Committee, terms: &Terms) -> bool {
        let puts_off = self.waivers.is_some();
        match (self.closing.cutoff, terms.cutoff) {
            (_, Cutoff::Manual) => puts_off,
            (Cutoff::Manual, Cutoff::At(_)) => false,
            (Cutoff::At(end), Cutoff::At(time)) => {
                let is_cheap = terms.filers.is_none() && !self.is_overdue(committee);
                end < time && (puts_off || is_cheap)
            }
        }
    }

    /// Takes a member's word that no session should wait for this one. One of t+1 is honest.
    pub(crate) fn waive(&mut self, committee: Committee, author: Party) -> Result<(), Rejected> {
        self.waivers.as_mut().ok_or(Rejected::WrongPhase)?.insert(author);
        self.waivers.take_if(|by| by.len() > committee.t());
        Ok(())
    }
}

impl Ledger {
    /// Whether a quorum's approvals of one successor stand.
    pub(crate) fn wants_handover(&self, committee: Committee) -> bool {
        self.handovers.choice(committee).is_some()
    }

    /// Whether a session on these terms must wait for the sessions that a handover waits for.
    pub(crate) fn postpones(&self, committee: Committee, terms: &Terms) -> bool {
        let mut awaited = self.sessions_awaited(committee).peekable();
        self.wants_handover(committee)
            && awaited.peek().is_some()
            && awaited.all(|session| session.goes_before(committee, terms))
    }

    /// Whether a quorum has approved these terms, and a handover keeps their session from opening.
    pub(crate) fn holds_back(&self, committee: Committee, terms: &Terms) -> bool {
        self.approvals.iter().any(|(known, by)| by.len() >= committee.quorum() && known == terms)
            && (self.successor.is_some() || self.postpones(committee, terms))
    }
}
