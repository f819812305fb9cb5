//! What the ledger keeps beyond any one session, and lends to each session's rules.

use super::Ration;
use crate::{
    Id, IdMark, Limits, MAX_ENDED, filers::state::UnsignedEnding, preprocessing::Spoilage,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use tidewater_base::{Committee, Digest, Party, PartySet, PublicKey};

/// A session that opened, and ended before its seal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ended {
    /// Its name.
    pub name: String,
    /// The digest of the proposal that it had opened on.
    pub proposal: Digest,
    /// How many sessions had been sealed by then.
    pub sealed: u64,
}

/// Counters and reputations that outlive sessions.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Counters {
    /// Every id given out is below this.
    pub next_id: IdMark,
    /// The sessions sealed so far.
    pub sealed: u64,
    /// Dealers proven to cheat, each with the complainer and the dealing's digest.
    pub convicts: BTreeMap<Party, (Party, Digest)>,
    /// Parties whose complaint was rejected, each with the dealing's digest.
    pub false_complainers: BTreeMap<Party, Digest>,
    /// The keys of filers that were proven to cheat.
    pub struck: BTreeSet<PublicKey>,
    /// By name, the sessions with filers that ended unsealed, until a quorum has that signed.
    pub unsigned_endings: BTreeMap<String, UnsignedEnding>,
    /// Dealers whose last dealing was not complete in time. Lots do not wait for them.
    pub late_dealers: PartySet,
    /// Kings whose last slice was not ready in time. Lots do not wait for them.
    pub late_kings: PartySet,
    /// Kings whose last slice was not good. Only a few of them get one in each lot.
    pub bad_kings: PartySet,
    /// For each party, the kings whose audits found that it lied.
    pub blames: BTreeMap<Party, PartySet>,
    /// The wait before closing a lot with few slices is doubled this many times.
    pub patience: u32,
    /// The dealers of the last sealed lot, from which new lots are sized.
    pub dealers: usize,
    /// The debts and failures that burnt lots leave behind.
    pub spoilage: Spoilage,
    /// How often each party may have the stock made anew before a seal.
    pub restocks: Ration,
    /// How often each party may have the kept nights folded.
    pub refolds: Ration,
    /// How many inputs each party may have repaired before a seal, on its word alone.
    pub repairs: Ration,
    /// The last sessions to end unsealed, oldest first, for a party that was away then.
    pub last_ended: VecDeque<Ended>,
}

impl Counters {
    /// The parties that t+1 kings blame. One of those is honest, so its proof serves every king.
    pub fn blamed(&self, committee: Committee) -> PartySet {
        let proven = self.blames.iter().filter(|(_, kings)| kings.len() > committee.t());
        proven.map(|(party, _)| *party).collect()
    }

    pub(crate) fn note_end(&mut self, name: String, proposal: Digest) {
        self.last_ended.push_back(Ended { name, proposal, sealed: self.sealed });
        self.last_ended.drain(..self.last_ended.len().saturating_sub(MAX_ENDED));
    }

    pub(crate) fn take_id<I: Id>(&mut self) -> I {
        self.next_id.take(1)
    }
}

/// What a session's rules may consult and change beyond the session.
pub(crate) struct Env<'a> {
    pub committee: Committee,
    pub limits: &'a Limits,
    pub record: &'a mut Counters,
}
