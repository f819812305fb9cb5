//! The votes of the throwaway log, and the state that they lead to at every member.

use crate::{Charter, Purpose, dealing::Dealing};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Committee, Digest, Party, PartySet, Roster, Signature};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Vote {
    Deal(Dealing),
    /// The author's shares from these dealers are right. It names their dealings, since the log of a rehearsal
    /// may fork, and a key with a dealing that nobody has checked could never be mended.
    Ack(PartySet, Digest),
    /// The author's signature on the charter.
    Sign(Signature),
}

/// Why a vote does not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejected {
    #[error("the vote does not decode")]
    Undecodable,
    #[error("the founding has enough such votes, or one by this author")]
    Surplus,
    #[error("the dealing is malformed, or another member's")]
    Malformed,
    #[error("the signature is not on the chosen dealings")]
    WrongSignature,
    #[error("the ack is of other dealings")]
    OtherDealings,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tally {
    /// The first 2t+1 dealings, each with its acks. That many include t+1 that all honest ack.
    pub posted: BTreeMap<Party, (Dealing, PartySet)>,
    /// The charter so far.
    pub draft: Charter,
}

impl Tally {
    pub fn new(purpose: Purpose) -> Self {
        Self { draft: Charter { purpose, ..Charter::default() }, ..Self::default() }
    }

    pub fn apply(&mut self, roster: &Roster, author: Party, vote: Vote) -> Result<(), Rejected> {
        let committee = roster.committee();
        match vote {
            Vote::Deal(_) if !self.wants_dealing(committee, author) => Err(Rejected::Surplus),
            Vote::Deal(dealing) if dealing.dealer != author || !dealing.is_well_formed(roster) => {
                Err(Rejected::Malformed)
            }
            Vote::Deal(dealing) => {
                self.posted.insert(author, (dealing, PartySet::default()));
                Ok(())
            }
            Vote::Ack(dealers, _) if vote != self.ack_of(dealers) => Err(Rejected::OtherDealings),
            Vote::Ack(dealers, _) => {
                self.ack(committee, author, dealers);
                Ok(())
            }
            Vote::Sign(signature) => self.sign(roster, author, signature),
        }
    }

    /// The vote that acks what these dealers have posted.
    pub fn ack_of(&self, dealers: PartySet) -> Vote {
        let digest = |dealer| self.posted.get(&dealer).map(|(dealing, _)| dealing.digest());
        let digests = Vec::from_iter(dealers.iter().map(digest));
        Vote::Ack(dealers, Digest::of("tidewater 1 acked coin dealings", &digests))
    }

    pub fn wants_dealing(&self, committee: Committee, dealer: Party) -> bool {
        self.posted.len() <= 2 * committee.t()
            && !self.posted.contains_key(&dealer)
            && !self.has_chosen(committee)
    }

    /// Whether the charter's dealings are fixed.
    pub fn has_chosen(&self, committee: Committee) -> bool {
        self.draft.dealings.len() > committee.t()
    }

    pub fn charter(&self, committee: Committee) -> Option<&Charter> {
        (self.draft.signatures.len() == committee.quorum()).then_some(&self.draft)
    }

    fn ack(&mut self, committee: Committee, author: Party, dealers: PartySet) {
        for (dealer, (dealing, acks)) in &mut self.posted {
            if !dealers.contains(*dealer) {
                continue;
            }
            let is_new = acks.insert(author);
            let has_room = self.draft.dealings.len() <= committee.t();
            if is_new && acks.len() == committee.quorum() && has_room {
                self.draft.dealings.insert(*dealer, dealing.digest());
            }
        }
    }

    fn sign(
        &mut self,
        roster: &Roster,
        author: Party,
        signature: Signature,
    ) -> Result<(), Rejected> {
        let committee = roster.committee();
        if self.charter(committee).is_some() || self.draft.signatures.contains_key(&author) {
            return Err(Rejected::Surplus);
        }
        if !self.has_chosen(committee) || !roster.verify(author, self.draft.digest(), &signature) {
            return Err(Rejected::WrongSignature);
        }
        self.draft.signatures.insert(author, signature);
        Ok(())
    }
}

#[cfg(test)]
tidewater_golden::pin!(
    format::<Vote>("founding-vote"),
    format::<Tally>("founding-tally"),
    frozen::<crate::dealing::Dealing>("coin-dealing")
);
