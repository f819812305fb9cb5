//! Lies in the log that stay under every threshold.

use super::Sends;
use bytes::Bytes;
use std::collections::VecDeque;
use tidewater_base::{Identity, PartySet};
use tidewater_log::{
    MAX_VOTE,
    wire::{Message, Parcel},
};

/// A twin is shown once its block is this many of the liar's blocks old, and so long ordered.
const TWIN_AGE: usize = 4;

pub(super) struct Patient {
    identity: Identity,
    honest: PartySet,
    twins: VecDeque<Bytes>,
    /// The number of the last parcel that was kept from anyone.
    last_parcel: u64,
}

impl Patient {
    pub fn new(identity: Identity, coalition: PartySet) -> Self {
        let mut honest = identity.committee().all() - coalition;
        honest.remove(identity.me);
        Self { identity, honest, twins: VecDeque::new(), last_parcel: 0 }
    }

    /// Shows the first honest party twins of old blocks, so that it alone ignores the liars. The
    /// second gets no blocks, so that it skips rounds. Returns the twins.
    pub fn fork(&mut self, sends: &mut Sends) -> Sends {
        let shown: PartySet = self.honest.iter().take(1).collect();
        let deprived: PartySet = self.honest.iter().skip(1).take(1).collect();
        let mut lies = Sends::new();
        for (to, bytes) in sends {
            let Some(Message::Block(mut twin)) = Message::decode(bytes) else { continue };
            *to = *to - deprived;
            twin.block.body.tardy.push(self.identity.me as u8);
            twin.block = twin.block.body.sign(&self.identity);
            self.twins.push_back(Message::Block(twin).encode());
            if self.twins.len() > TWIN_AGE {
                lies.extend(self.twins.pop_front().map(|twin| (shown, twin)));
            }
        }
        lies
    }

    /// Serves laggards nothing. Returns a full parcel of junk for each block that has votes, whatever
    /// its ration says, so that snapshots come as often as they can.
    pub fn fill(&self, sends: &mut Sends) -> Sends {
        let mut lies = Sends::new();
        sends.retain(|(to, bytes)| match Message::decode(bytes) {
            Some(Message::Block(hinted)) if !hinted.block.body.votes.is_empty() => {
                // This leaves room for the numbers of its true parcels.
                let sequence = hinted.block.body.round << 8;
                // Votes that start so do not decode.
                let votes = vec![vec![u8::MAX; MAX_VOTE].into()];
                let parcel = Parcel { author: self.identity.me, sequence, votes };
                lies.push((*to, Message::Parcel(parcel).encode()));
                true
            }
            Some(Message::Chunk(_) | Message::Rounds(..) | Message::Parcels(_)) => false,
            _ => true,
        });
        lies
    }

    /// Gives each parcel to just enough honest parties for t+1 pledges, and serves none. Says
    /// whether it kept one back.
    pub fn thin_out(&mut self, sends: &mut Sends) -> bool {
        let committee = self.identity.committee();
        let liars = committee.n - self.honest.len();
        let needed = (committee.t() + 1).saturating_sub(liars).max(1);
        let before = self.last_parcel;
        sends.retain_mut(|(to, bytes)| match Message::decode(bytes) {
            // One that is sent again was not ordered, as its friends did not pledge it.
            Some(Message::Parcel(parcel)) if parcel.sequence > self.last_parcel => {
                self.last_parcel = parcel.sequence;
                let turn = (parcel.sequence as usize + parcel.author) % self.honest.len();
                let holders = self.honest.iter().cycle().skip(turn).take(needed).collect();
                *to = *to - (self.honest - holders);
                true
            }
            Some(Message::Parcels(_)) => false,
            _ => true,
        });
        self.last_parcel > before
    }
}
