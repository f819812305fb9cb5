//! What parties send each other outside the log: requests, and their answers in parts.

use crate::Id;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_base::{Digest, Party, PartySet, codec};
use tidewater_sharing::{opening::Hop, reduction::Stage};

/// The length of every part of an answer but the last.
pub const PART_BYTES: usize = 1 << 20;

/// Names something that a party can ask another for. The answer never changes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Request {
    /// The proposal with this digest.
    Proposal(Digest),
    /// A signature on the acceptance of the asker's input.
    Receipt {
        /// The session's name.
        session: String,
        /// The input's version.
        version: u32,
        /// The digest of its header.
        header: Digest,
    },
    /// The outcome's digest, and a signature on the verdict, at this place in the delivery order.
    Signature(u64),
    /// The outcome at this place in the delivery order.
    Outcome(u64),
    /// The certificate at this place in the delivery order.
    Certificate(u64),
    /// A signature on the transfer to the successor roster.
    Transfer,
    /// Something within this session.
    In(Id, Topic),
}

/// Something within a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    /// From its dealer, the asker's Δ of this input. It is empty if the dealer has lost it.
    Delta(Id),
    /// From this dealer, the asker's Δ of its dealing in this lot, once the log has named it.
    LotDelta(Id, Party),
    /// From its dealer, the asker's fragment of this party's Δ of this dealing, once it is dispersed.
    Dispersal(Id, Party),
    /// The answerer's own fragment of this blob.
    Fragment(Id),
    /// From this king, its product in this lot, once the log has named it.
    Product(Id, Party),
    /// From a complainer, its Δ of this dealing.
    Evidence(Id),
    /// The answerer's key and Δ of this sealed input, whose dealer was convicted for it.
    Exposure(Id),
    /// The answerer's masked shares of the inputs that this lot repairs for the asker.
    Repair(Id),
    /// Nothing, as soon as the answerer holds its shares of this lot.
    Ready(Id),
    /// A member's masked answer in a reduction.
    Answer {
        /// The lot.
        lot: Id,
        /// The slice's king, who must be the asker.
        king: Party,
        /// Which of the slice's two reductions.
        stage: Stage,
        /// The 2t+1 members.
        members: PartySet,
    },
    /// The answerer's reduction secret for the asker's failed slice of this lot.
    Secret(Id),
    /// The answerer's shares of the asker's failed slice of this lot.
    Audit(Id),
    /// One hop of an opening.
    Opening {
        /// What is opened.
        batch: Batch,
        /// The hop.
        hop: Hop,
        /// Whether a digest will not do.
        data: bool,
    },
}

/// Names a batch of sharings that is opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Batch {
    /// An attempt, one of its steps, and a chunk of that step.
    Step(Id, u64, u8),
    /// The first or second (0 or 1) opening of this lot's check.
    Check(Id, u8),
}

impl std::fmt::Display for Batch {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Step(_, step, _) => write!(f, "step {step} of the evaluation"),
            Self::Check(lot, _) => write!(f, "the check of lot {lot}"),
        }
    }
}

impl Request {
    /// Whether the answer should yield to those that a round of the protocol waits for.
    pub(crate) fn is_bulk(&self) -> bool {
        match self {
            Self::Proposal(_) | Self::Outcome(_) => true,
            Self::In(_, Topic::Answer { stage, .. }) => *stage == Stage::Product,
            Self::In(_, topic) => {
                !matches!(topic, Topic::Opening { .. } | Topic::Ready(_) | Topic::Secret(_))
            }
            _ => false,
        }
    }

    /// How often the wait before a repeat may double. Bulk answers may have to be dealt again, which
    /// is dear, but a king may honestly try many sets of members.
    pub(crate) fn max_doublings(&self) -> u32 {
        if self.is_bulk() && !matches!(self, Self::In(_, Topic::Answer { .. })) { 10 } else { 6 }
    }

    /// The request that this one counts as, when repeats are slowed down.
    pub(crate) fn class(&self) -> Self {
        let mut class = self.clone();
        if let Self::In(_, Topic::Answer { members, .. }) = &mut class {
            *members = PartySet::default();
        }
        class
    }
}

/// Where a part belongs in an answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Part {
    /// The asker's number for the request.
    pub ticket: u64,
    /// The length of the whole answer.
    pub total: usize,
    /// The part's place, in units of [`PART_BYTES`].
    pub index: usize,
    /// Whether it travels with bulk data.
    pub bulk: bool,
}

/// A message between two engines.
#[derive(Clone, Serialize, Deserialize)]
pub enum Message {
    /// New requests, each with the asker's number for it, and the numbers of those it has dropped.
    Ask(Vec<(u64, Request)>, Vec<u64>),
    /// Part of an answer. The bytes follow the encoded head.
    Part(Part, #[serde(skip)] Bytes),
    /// The numbers of requests that there was no room for. The asker may ask again.
    HandBack(Vec<u64>),
}

impl Message {
    /// The two pieces that make up the encoding, the second without copying.
    pub fn encode(&self) -> (Bytes, Bytes) {
        let body = if let Self::Part(_, body) = self { body.clone() } else { Bytes::new() };
        (codec::encode(self).into(), body)
    }

    /// Decodes untrusted bytes.
    pub fn decode(bytes: Bytes) -> Option<Self> {
        match codec::decode_prefix(&bytes)? {
            (Self::Part(part, _), rest) => {
                Some(Self::Part(part, bytes.slice(bytes.len() - rest.len()..)))
            }
            (ask, rest) => rest.is_empty().then_some(ask),
        }
    }

    /// Whether it should yield to messages that a round of the protocol waits for.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Part(part, _) if part.bulk)
    }
}
