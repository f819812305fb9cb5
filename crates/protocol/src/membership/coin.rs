//! The key of the next epoch's coin, which this ledger fixes so that the next log needs no founding.
//!
//! A founding has no coin, so a hostile network can hold it up. That must happen only while this roster serves.
//! A rehearsal may have several charters, and all holders of one may have lost their disks. So members vouch for
//! each that they have checked, and the ledger takes the first whose dealings it has been given in full.
//! An upgrade keeps the cards, and so the present key.

use crate::{Rejected, limits::MAX_COINS};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Committee, Digest, MAX_PARTIES, Party, PartySet};
use tidewater_log::coin::{Dealt, Outline};

/// A vote on the coin of a successor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CoinVote {
    /// The keys that the author knows to be sound, in place of any that it has named before.
    Vouch(Vec<Outline>),
    /// A dealing of one that t+1 members vouch for.
    Dealing(Bytes),
}

/// What the ledger has of the coin of the last successor that a quorum has approved.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct NextCoin {
    successor: Option<Digest>,
    pub(super) vouched: BTreeMap<Outline, PartySet>,
    pub(super) dealings: BTreeMap<Digest, Bytes>,
    taken: Option<Dealt>,
}

impl NextCoin {
    /// The key for this successor, once it is fixed.
    pub fn of(&self, successor: Digest) -> Option<&Dealt> {
        self.taken.as_ref().filter(|_| self.successor == Some(successor))
    }

    pub(super) fn is_open(&self, successor: Digest) -> bool {
        self.successor == Some(successor) && self.taken.is_none()
    }

    /// The keys that an honest member vouches for.
    fn sound(&self, committee: Committee) -> impl Iterator<Item = &Outline> {
        self.vouched.iter().filter(move |(_, by)| by.len() > committee.t()).map(|(it, _)| it)
    }

    fn whole(&self, outline: &Outline) -> Option<Dealt> {
        let dealings = outline.dealings.iter().map(|digest| self.dealings.get(digest).cloned());
        Some(Dealt { roster: outline.roster, dealings: dealings.collect::<Option<_>>()? })
    }

    pub(super) fn apply(
        &mut self,
        committee: Committee,
        author: Party,
        successor: Digest,
        vote: CoinVote,
    ) -> Result<(), Rejected> {
        Rejected::WrongPhase.unless(self.is_open(successor))?;
        match vote {
            CoinVote::Vouch(all) => {
                let are_short = all.iter().all(|it| it.dealings.len() <= MAX_PARTIES);
                Rejected::Malformed.unless(all.len() <= MAX_COINS && are_short)?;
                self.vouched.values_mut().for_each(|by| by.remove(author));
                all.into_iter()
                    .for_each(|it| _ = self.vouched.entry(it).or_default().insert(author));
                self.vouched.retain(|_, by| !by.is_empty());
            }
            CoinVote::Dealing(bytes) => {
                let digest = Dealt::digest_of(&bytes);
                let is_named = self.sound(committee).any(|it| it.dealings.contains(&digest));
                Rejected::WrongPhase.unless(is_named)?;
                Rejected::Repeated.unless(self.dealings.insert(digest, bytes).is_none())?;
            }
        }
        let taken = self.sound(committee).find_map(|it| self.whole(it));
        if taken.is_some() {
            *self = NextCoin { successor: Some(successor), taken, ..NextCoin::default() };
        }
        Ok(())
    }

    /// Begins afresh once a quorum approves another successor. If a withdrawal did that, a liar's could.
    pub(super) fn follow(&mut self, successor: Option<Digest>) {
        if successor.is_some() && successor != self.successor {
            *self = NextCoin { successor, ..NextCoin::default() };
        }
    }
}
