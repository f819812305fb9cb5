//! What parties send each other outside the log: requests, and their answers in parts.

use crate::{
    Batch, DealingId, Limits, SessionId, Urgency, archive::Place, avss, dispersal, filers,
    membership, preprocessing, records, session,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_base::{Digest, codec};
use tidewater_sharing::opening::Hop;

/// The length of every part of an answer but the last.
pub const PART_BYTES: usize = 1 << 20;

/// How the encoding of a [`Message::Part`] begins.
const PART_VARIANT: u32 = 1;

/// Names something that a party can ask another for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Request {
    /// A document or a signature that outlives its session.
    Session(session::Request),
    /// Something for a change of roster.
    Membership(membership::Request),
    /// Something within this session.
    In(SessionId, Topic),
    /// A signature for a filer.
    Filers(filers::Request),
    /// Something about the records that members hold for each other.
    Records(records::Request),
    /// A series' document, by its digest.
    Series(Digest),
    /// The same for a deposit. Each stated length has its own search, so that a false one spoils no other.
    Deposit(Digest, usize),
}

/// Something within a session, by the protocol that serves it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    /// Shares of a dealing.
    Avss(avss::Topic),
    /// A blob or a fragment.
    Dispersal(dispersal::Topic),
    /// Something for or from a king.
    Preprocessing(preprocessing::Topic),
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

delegate!(Request: Session(session::Request), Membership(membership::Request), Filers(filers::Request), Records(records::Request));
delegate!(Topic: Avss(avss::Topic), Dispersal(dispersal::Topic), Preprocessing(preprocessing::Topic));

impl Request {
    /// How soon the answer should leave.
    pub fn urgency(&self) -> Urgency {
        let is_bulk = match self {
            Self::In(_, Topic::Avss(topic)) => return topic.urgency(),
            Self::Session(request) => request.is_bulk(),
            Self::Records(request) => request.is_bulk(),
            Self::Series(_) | Self::Deposit(..) => true,
            Self::In(_, Topic::Dispersal(_)) | Self::Membership(membership::Request::State) => true,
            Self::In(_, Topic::Preprocessing(topic)) => topic.is_bulk(),
            // No result must wait behind an annex.
            Self::In(_, Topic::Opening { batch: Batch::Annex(..), .. }) => true,
            Self::In(_, Topic::Opening { .. }) | Self::Membership(_) | Self::Filers(_) => false,
        };
        if is_bulk { Urgency::Bulk } else { Urgency::Prompt }
    }

    /// Whether it waits while the answerer's own book needs the link for long. Others can do that part
    /// of the stock, and nobody else can file the book.
    pub(crate) fn yields_to_filing(&self) -> bool {
        matches!(
            self,
            Self::In(_, Topic::Preprocessing(_))
                | Self::In(_, Topic::Opening { batch: Batch::Check(..), .. })
        )
    }

    /// The filer's book that it asks a carrier for a part of.
    pub(crate) fn book(&self) -> Option<DealingId> {
        if let Self::In(_, Topic::Avss(topic)) = self { topic.book() } else { None }
    }

    /// Whether an honest peer may have nothing to answer it with, ever.
    pub(crate) fn is_speculative(&self) -> bool {
        matches!(self, Self::In(_, Topic::Avss(topic)) if topic.slot().is_some())
            || matches!(self, Self::In(_, Topic::Preprocessing(preprocessing::Topic::Draft(_))))
            || matches!(self, Self::Records(_) | Self::Series(_) | Self::Deposit(..))
            || matches!(self, Self::Session(request) if request.is_ahead())
    }

    /// How often the wait before a repeat may double. Bulk answers may have to be dealt again, which
    /// is dear.
    pub(crate) fn max_doublings(&self) -> u32 {
        if self.urgency() != Urgency::Prompt { 10 } else { 6 }
    }

    /// The request that this one counts as, when repeats are slowed down.
    pub(crate) fn class(&self) -> Self {
        match self {
            Self::In(id, Topic::Avss(topic)) => Self::In(*id, topic.class().into()),
            Self::Session(session::Request::Horizon(place)) => {
                session::Request::Horizon(Place { sequence: 0, ..*place }).into()
            }
            // The whole outcome is read for any stripe, and an honest peer asks for only one.
            Self::Session(session::Request::Stripe { place, .. }) => {
                session::Request::Stripe { place: *place, index: 0, count: 0 }.into()
            }
            Self::Deposit(digest, _) => Self::Series(*digest),
            _ => self.clone(),
        }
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
    /// How soon it should leave.
    pub urgency: Urgency,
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

    /// The work of taking in the message that `bytes` encode, in units of about half a microsecond.
    /// It is known before they are decoded.
    pub fn weight(bytes: &[u8]) -> usize {
        let is_part = matches!(codec::decode_prefix(bytes), Some((PART_VARIANT, _)));
        // Every message has a fixed cost. A part is only copied, while a list is decoded and looked
        // up entry by entry, which costs far more for each byte.
        4 + bytes.len() / if is_part { 8192 } else { 4 }
    }

    /// Whether its lists are no longer than an honest party makes them.
    pub(crate) fn fits(&self, limits: &Limits) -> bool {
        match self {
            Self::Ask(asks, drops) => asks.len().max(drops.len()) <= limits.list_len,
            Self::HandBack(tickets) => tickets.len() <= limits.list_len,
            Self::Part(..) => true,
        }
    }

    /// How soon it should leave.
    pub fn urgency(&self) -> Urgency {
        if let Self::Part(part, _) = self { part.urgency } else { Urgency::Prompt }
    }
}

#[cfg(test)]
tidewater_golden::pin!(format::<Message>("engine-message"));
