//! The messages between logs. The feature `hooks` makes them public, for liars and fuzz targets.

#[cfg(any(test, feature = "hooks"))]
pub use crate::block::{Block, CoinShare, parents_digest};
pub use crate::block::{Body, Hinted};
pub use crate::fetch::{History, Pull};
pub use crate::parcel::{Label, Parcel};
pub use crate::snapshot::{Vouch, Vouched};
pub use crate::sprint::WantRounds;
#[cfg(feature = "hooks")]
pub use crate::{block::Tag, snapshot::Manifest};

use crate::MAX_MESSAGE;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_base::{Digest, PartySet, codec};

pub(crate) use tidewater_base::Outbox;

/// The first byte of every message.
pub const VERSION: u8 = 5;

/// A message between two logs. Each is safe to repeat and to reorder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// The sender may have missed messages: act as if the link had just come up.
    Again,
    /// The sender has started, and asks for a report with this nonce.
    Hello(Digest),
    /// The answer to a hello.
    Report {
        /// Shows that the report is fresh.
        nonce: Digest,
        /// The oldest round that the sender keeps.
        horizon: u64,
        /// The sender's newest block, and the newest that it holds of the recipient's.
        newest: [Option<Box<Hinted>>; 2],
    },
    /// The sender's newest block.
    Block(Box<Hinted>),
    /// Two blocks of one slot, which the sender has just found.
    Fork(Box<[Hinted; 2]>),
    /// A request for history.
    Pull(Pull),
    /// The answer to a pull, or blocks that nobody asked for.
    History(History),
    /// A laggard's request for whole rounds.
    WantRounds(WantRounds),
    /// The first round that was asked for, and the blocks of as many as fit.
    Rounds(u64, Vec<Hinted>),
    /// The sender is catching up, and asks that the next snapshot be put off.
    Behind,
    /// The sender's votes, for the recipient to pledge.
    Parcel(Parcel),
    /// A request for parcels that the sender has seen ordered.
    WantParcels(Vec<Label>),
    /// The requested parcels that the sender has.
    Parcels(Vec<Parcel>),
    /// The sender made this snapshot.
    Vouch(Vouch),
    /// The sender serves this snapshot, and no blocks from long before it.
    Offer(Vouched),
    /// A request for the snapshot chunks with these digests.
    WantChunks(Vec<Digest>),
    /// A chunk of a snapshot.
    Chunk(Bytes),
    /// The sender has ordered this parcel of the recipient's, who is too far behind to see that soon.
    Ordered(Label),
}

impl Message {
    /// The bytes to send.
    pub fn encode(&self) -> Bytes {
        codec::encode(&(VERSION, self)).into()
    }

    /// Decodes untrusted bytes, in memory linear in their length.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        match bytes.split_first() {
            Some((&VERSION, rest)) if bytes.len() <= MAX_MESSAGE => codec::decode(rest),
            _ => None,
        }
    }
}

impl From<&Message> for Bytes {
    fn from(message: &Message) -> Self {
        message.encode()
    }
}

/// Every party but this one.
pub fn others(identity: &tidewater_base::Identity) -> PartySet {
    identity.committee().all() - PartySet::from_iter([identity.me])
}

#[cfg(test)]
tidewater_golden::pin!(format::<Message>("log-message"));
