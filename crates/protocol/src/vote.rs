//! What parties put in the log. Every vote is safe to repeat, and to order late.

use crate::Cutoff;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_algebra::{FieldKind, Pattern};
use tidewater_base::{Digest, Party, PartySet, PublicKey, codec};
use tidewater_program::Demand;
use tidewater_sharing::{
    blob::Root,
    dealing::{Header, Reveal},
};

/// Names a session, attempt, lot, dealing or blob. The ledger never gives one out twice.
pub type Id = u64;

/// What the ledger needs to know about a proposal. Approvers derive it alike.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// The session's name.
    pub name: String,
    /// The proposal's digest.
    pub proposal: Digest,
    /// When inputs close.
    pub cutoff: Cutoff,
    /// Whether stock is made only a window ahead.
    pub cold: bool,
    /// The program's field.
    pub field: FieldKind,
    /// The length of each section of an input.
    pub sections: Vec<usize>,
    /// The stock that the program needs.
    pub demand: Demand,
    /// The pattern of its bundles. Decoding bounds it.
    pub pattern: Pattern,
    /// The [`Limits::method`](crate::Limits::method) of the approvers.
    pub method: Digest,
}

/// An entry of the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Vote {
    /// Open a session on these terms.
    Approve(Terms),
    /// Withdraw the approval of this name, or cancel its session.
    Cancel(String),
    /// Hand the consortium over to this roster.
    HandOver(Digest),
    /// A vote within an open session.
    In(Id, Motion),
}

/// What a dealing is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// The dealer's input.
    Input {
        /// A higher version replaces a lower one.
        version: u32,
    },
    /// The dealer's part of a lot.
    Lot {
        /// The lot.
        lot: Id,
        /// Fresh entropy. With its long-term secret, the dealer can regenerate the dealing from it.
        nonce: [u8; 16],
    },
}

/// A point of an evaluation that every honest party reaches alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The steps done.
    pub step: u64,
    /// The stock used.
    pub used: Demand,
    /// The blob of the values opened since the checkpoint before.
    pub opened: Root,
}

/// A vote within a session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Motion {
    /// The header of a dealing by the author.
    Deal(Purpose, Arc<Header>),
    /// The author has checked and saved its shares of this dealing.
    Ack(Id),
    /// The dealer disperses the Δ of a party that has not acked.
    Disperse {
        /// The dealing.
        dealing: Id,
        /// The party.
        party: Party,
        /// The blob of its Δ.
        root: Root,
    },
    /// The author has saved its fragment of this blob.
    Hold(Id),
    /// The author's shares of this dealing are bad, and this is its key.
    Complain(Id, Box<Reveal>),
    /// The author has repeated a complainer's check.
    Judge {
        /// The dealing.
        dealing: Id,
        /// The complainer.
        complainer: Party,
        /// Whether the dealer cheated.
        upheld: bool,
    },
    /// The cut-off has come.
    Seal,
    /// The author's reduction key for each king of this lot.
    Keys(Id, Arc<[PublicKey]>),
    /// Stop waiting for more dealings of this lot.
    SealLot(Id),
    /// The blob of what the author, as king, reduced in this lot.
    Product(Id, Root),
    /// The public values of the check of the author's slice of this lot.
    Proof(Id, Bytes),
    /// Stop waiting for more slices of this lot.
    CloseLot(Id),
    /// The kings of this lot whose slices passed the check.
    Verdict(Id, PartySet),
    /// The author has audited its failed slice of this lot.
    Audited(Id),
    /// The author, as king, has proven that this party gave it a wrong answer.
    Blame(Party),
    /// The author has saved its fragment of this attempt's checkpoint of this index.
    Checkpoint(Id, usize, Checkpoint),
    /// This attempt's next step needs this much stock in all, which is more than its window.
    Need(Id, Demand),
    /// The author lost what it had saved for this attempt.
    DiskLoss(Id),
    /// This attempt has stood at this many moves for a long time.
    Stalled(Id, u64),
    /// The author needs its shares of these inputs repaired.
    Repair(Vec<Id>),
    /// The author is done with this repair lot.
    Repaired(Id),
    /// The author has delivered the certified result.
    Done,
}

impl Vote {
    /// The bytes for the log.
    pub fn encode(&self) -> Bytes {
        codec::encode(self).into()
    }

    /// Decodes untrusted bytes from the log.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        codec::decode(bytes)
    }
}
