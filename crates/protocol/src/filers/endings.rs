//! The rules of seats' roots: which sessions get one, and how the ledger holds the ending of a session
//! that was never sealed until a quorum has it signed.

use super::{seats::Leaves, state::UnsignedEnding};
use crate::{
    Rejected,
    ledger::{Counters, Ledger, Session},
};
use tidewater_base::{Committee, Digest, Party, PartySet, PublicKey, Roster};
use tidewater_evidence::{End, SeatsRoot};

impl Session {
    /// A secret of the members', for the leaves' salts. Headers and z are random, and no certificate
    /// shows them. A base can be folded again after the seal, so it serves only before.
    pub(super) fn seed_of_salts(&self) -> Digest {
        let headers = Vec::from_iter(self.accepted().map(|input| input.header));
        let base = self.filers.base.filter(|_| !self.is_sealed());
        let z = base.map(|base| self.blobs[&base.blob].root);
        Digest::of("tidewater 1 seats' salts", &(headers, z))
    }

    /// The leaves of a sealed session, whose register has these keys.
    pub(super) fn leaves(&self, register: &[PublicKey]) -> Leaves {
        let seat = |(position, key): (u32, &_)| (*key, self.filers.seats.get(&position).copied());
        Leaves { seed: self.seed_of_salts(), seats: (0..).zip(register).map(seat).collect() }
    }

    pub(super) fn seats_root(&self, end: End, top: Digest) -> SeatsRoot {
        SeatsRoot {
            session: self.terms.name.clone(),
            proposal: self.terms.proposal,
            end,
            top,
            report: None,
        }
    }
}

impl Counters {
    /// Notes that a session leaves the ledger unsealed, and for good.
    pub(crate) fn end_for_filers(&mut self, session: &Session, end: End) {
        if session.terms.filers.is_some() {
            let seats = session.filers.receipted.iter().map(|key| (*key, None)).collect();
            let leaves = Leaves { seed: session.seed_of_salts(), seats };
            let root = session.seats_root(end, leaves.tree().top());
            let ending = UnsignedEnding { root, leaves, kept_by: PartySet::default() };
            self.unsigned_endings.insert(session.terms.name.clone(), ending);
        }
    }
}

impl Ledger {
    /// One of a quorum's t+1 honest members can hand the ending to all others.
    pub(crate) fn note_kept_ending(
        &mut self,
        committee: Committee,
        author: Party,
        session: &str,
    ) -> Result<(), Rejected> {
        let endings = &mut self.record.unsigned_endings;
        let kept_by = &mut endings.get_mut(session).ok_or(Rejected::NoSession)?.kept_by;
        Rejected::Repeated.unless(kept_by.insert(author))?;
        if kept_by.len() >= committee.quorum() {
            endings.remove(session);
        }
        Ok(())
    }

    /// Lists the sessions whose seats this commit has made final.
    pub(crate) fn list_seats_roots(&mut self, roster: &Roster) {
        let sessions = self.sessions.values();
        let sealed = sessions.filter(|it| it.is_sealed() && it.terms.filers.is_some());
        for name in sealed.map(|it| &it.terms.name).chain(self.record.unsigned_endings.keys()) {
            self.seats_roots.entry(name.clone()).or_insert(roster.id());
        }
    }

    /// Who says that it has a session's signed root, while that is short of a quorum.
    pub(super) fn early_keepers(&self, session: &str) -> Option<PartySet> {
        let ending = self.record.unsigned_endings.get(session).map(|ending| ending.kept_by);
        ending.or_else(|| Some(self.session_named(session)?.done))
    }
}
