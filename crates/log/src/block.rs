//! Blocks, the only thing that a party signs in the ordinary run of the log. They are small
//! whatever their authors do, so a fork costs little to pass on.

use crate::Config;
use crate::parcel::Label;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::BTreeMap;
use tidewater_base::{Committee, Digest, Identity, Party, PartySet, Signature, codec};

/// How many rounds back a block may point.
pub const MAX_LAG: u64 = 15;

/// What a vote counts against a block's own room for votes.
pub fn inline_len(vote: &Bytes) -> usize {
    vote.len() + 2
}

/// The most pledges that a block spells out. So many serve t slow parties in every round.
pub fn max_pledges(committee: Committee) -> usize {
    committee.t() + 1
}

/// The parties in one of a block's lists.
pub fn parties(list: &[u8]) -> PartySet {
    list.iter().map(|party| usize::from(*party)).collect()
}

/// A compressed share of a threshold signature, not yet validated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoinShare(#[serde(with = "codec::hex_array")] pub [u8; 48]);

/// The start of a log's name. It keeps a block of one log out of any other by the same roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag([u8; 8]);

impl From<Digest> for Tag {
    fn from(log: Digest) -> Self {
        Self(*log.0.first_chunk().expect("32 bytes"))
    }
}

/// What a party says in one round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Body {
    /// Which log it belongs to.
    pub log: Tag,
    /// Who says it.
    pub author: Party,
    /// The round, from 1.
    pub round: u64,
    /// For each party, how many rounds back the parent by that party lies, or 0 for none.
    #[serde(with = "crate::lags")]
    pub lags: Bytes,
    /// The authors of the parents in the round before that came after the first quorum.
    pub tardy: Vec<u8>,
    /// The [`parents_digest`], which tells forks apart.
    pub parents: Digest,
    /// The author's share of this round's coin.
    pub share: CoinShare,
    /// The author's votes, as far as they are small.
    pub votes: Vec<Bytes>,
    /// A parcel with more of them. A block that points at this one pledges to serve it.
    pub parcel: Option<Label>,
    /// The authors of the parents for which that does not hold.
    pub lacks: Vec<u8>,
    /// Other parcels that the author pledges to serve.
    pub pledges: Vec<Label>,
    /// Whether the author has just heard from a laggard, and would put the next snapshot off.
    pub postpones: bool,
    /// Whether it is a *fence*, as the first block is that an author is sure not to have signed before
    /// its start. Once it is ordered, the author's older blocks and all its parcels so far are void.
    pub fence: bool,
}

/// The rule that a block breaks. No honest party makes or passes on such a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Malformed {
    #[error("it belongs to another log")]
    OtherLog,
    #[error("it does not fit the number of members")]
    Members,
    #[error("it points too far back")]
    Reach,
    #[error("it lacks a quorum of parents in the round before")]
    FewParents,
    #[error("it has too many votes or pledges")]
    TooLarge,
    #[error("it names a parcel that cannot exist")]
    Label,
}

impl Body {
    /// The name of the block.
    pub fn digest(&self) -> Digest {
        Digest::of("tidewater 2 block", self)
    }

    /// Makes a block. An honest party signs one body a round.
    pub fn sign(self, identity: &Identity) -> Block {
        Block { signature: identity.sign(self.digest()), body: self }
    }

    /// About the length of the signed block.
    pub(crate) fn rough_len(&self) -> usize {
        // The signature, the coin share and the digest of the parents make up most of this.
        const FIXED: usize = 170;
        const LABEL: usize = 40;
        // A lag takes about two bits, and each other entry a byte.
        let lists = self.lags.len() / 4 + self.tardy.len() + self.lacks.len();
        let votes: usize = self.votes.iter().map(inline_len).sum();
        FIXED + lists + votes + LABEL * self.parcel.iter().chain(&self.pledges).count()
    }

    /// The round and author of each parent of a well-formed body, in author order.
    pub(crate) fn parent_slots(&self) -> impl Iterator<Item = (u64, Party)> {
        let lags = self.lags.iter().enumerate().filter(|(_, lag)| **lag != 0);
        lags.map(|(author, lag)| (self.round - u64::from(*lag), author))
    }

    /// `[d]`: the authors of the parents d+1 rounds back.
    pub(crate) fn parents_by_lag(&self) -> SmallVec<[PartySet; 2]> {
        let longest = self.lags.iter().copied().max().unwrap_or(0);
        let mut sets: SmallVec<[_; 2]> = SmallVec::from_elem(PartySet::default(), longest.into());
        for (author, lag) in self.lags.iter().enumerate().filter(|(_, lag)| **lag != 0) {
            sets[usize::from(*lag) - 1].insert(author);
        }
        sets
    }

    /// The rules that need no other block.
    pub(crate) fn check(&self, committee: Committee, config: &Config) -> Result<(), Malformed> {
        let unless = |rule: bool, fault| if rule { Ok(()) } else { Err(fault) };
        let previous = self.lags.iter().filter(|lag| **lag == 1).count();
        // Rounds count from 1, so a lag must also be less than the round.
        let in_reach = |lag: &u8| u64::from(*lag) < self.round.min(MAX_LAG + 1);
        let mut labels = self.parcel.iter().chain(&self.pledges);
        unless(self.author < committee.n && self.lags.len() == committee.n, Malformed::Members)?;
        unless(self.lacks.len().max(self.tardy.len()) <= committee.n, Malformed::Members)?;
        unless(self.lags.iter().all(in_reach), Malformed::Reach)?;
        unless(self.round == 1 || previous >= committee.quorum(), Malformed::FewParents)?;
        let inline: usize = self.votes.iter().map(inline_len).sum();
        unless(inline <= config.inline_bytes, Malformed::TooLarge)?;
        unless(self.pledges.len() <= max_pledges(committee), Malformed::TooLarge)?;
        unless(self.parcel.is_none_or(|own| own.author == self.author), Malformed::Label)?;
        unless(labels.all(|label| label.is_well_formed(committee)), Malformed::Label)
    }
}

/// One hash for all the parents of a block, given in author order.
pub fn parents_digest(parents: &[Digest]) -> Digest {
    let bytes: Vec<[u8; 32]> = parents.iter().map(|digest| digest.0).collect();
    Digest::of_bytes("tidewater 1 block parents", bytes.as_flattened())
}

/// A signed [`Body`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// What was signed.
    pub body: Body,
    /// The author's signature on the body's digest.
    pub signature: Signature,
}

/// A block as it travels and is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hinted {
    /// The block.
    pub block: Block,
    /// The digests of those parents that the reader could not guess. They need no signature,
    /// because [`Body::parents`] checks them.
    pub hints: BTreeMap<Party, Digest>,
}

impl Hinted {
    /// About what it takes of the memory.
    pub(crate) fn bytes_in_memory(&self) -> usize {
        let body = &self.block.body;
        let hints = self.hints.len() * size_of::<(Party, Digest)>();
        size_of::<Self>() + body.rough_len() + body.lags.len() + size_of_val(&*body.votes) + hints
    }
}
