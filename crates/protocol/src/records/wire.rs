//! What parties ask each other about records.

use super::piece::{Bucket, FRAMING, Piece, Spot, Version};
use crate::Limits;
use serde::{Deserialize, Serialize};
use tidewater_base::Digest;

/// News takes no more pieces once it has this many bytes. All of a book's then go in one answer.
pub(super) const NEWS_BYTES: usize = 1 << 20;

/// The most bytes in a [`Batch`], where each piece counts with its [`FRAMING`]. Any one piece fits.
pub(super) fn batch_bytes(limits: &Limits) -> usize {
    limits.tuning.piece_bytes.max(8 << 10) + FRAMING
}

/// A request about records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Request {
    /// The answerer's own new pieces, from this position in a lane on. It waits until there are some.
    /// It also says that the asker has stored all before that position.
    News(Lane, u64),
    /// A [`Summary`] from this bucket on.
    Summary(Bucket),
    /// A [`Listing`] from this spot to the end of this bucket.
    Listing(Spot, Bucket),
    /// A [`Batch`] of the pieces from the first of these spots to the second.
    Pieces(Spot, Spot),
}

/// A bank's new pieces go in two lanes, so that no large record holds up a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lane {
    /// The pieces that acks wait for.
    Books,
    /// All others.
    Rest,
    /// The same, for an asker that has had no room for some of the bank's copies.
    Cramped,
}

impl Request {
    pub(crate) fn is_bulk(self) -> bool {
        matches!(self, Self::News(Lane::Rest | Lane::Cramped, _) | Self::Pieces(..))
    }
}

/// The next pieces of a lane.
#[derive(Serialize, Deserialize)]
pub struct News {
    /// The pieces, oldest first.
    pub pieces: Vec<Piece>,
    /// The position to ask for next.
    pub next: u64,
    /// Whether the answerer has records of its own that its lanes do not carry, as it has started
    /// again or has regained them.
    pub has_others: bool,
}

/// A page of the buckets that a party holds.
#[derive(Serialize, Deserialize)]
pub struct Summary {
    /// Each with its digest.
    pub buckets: Vec<(Bucket, Digest)>,
    /// Where the next page starts.
    pub next: Option<Bucket>,
    /// The end of the answerer's [`Lane::Rest`] at this time.
    pub position: u64,
}

/// A piece's record and index, with its version and length.
pub type ListedPiece = ((Digest, u32), (Version, u32));

/// A page of the pieces in some buckets. It leaves none out.
#[derive(Serialize, Deserialize)]
pub struct Listing {
    /// Each bucket, with its pieces.
    pub buckets: Vec<(Bucket, Vec<ListedPiece>)>,
    /// Where the next page starts.
    pub next: Option<Spot>,
}

/// The pieces that a party holds between two spots.
#[derive(Serialize, Deserialize)]
pub struct Batch {
    /// As many as fit, from the first.
    pub pieces: Vec<Piece>,
    /// The first that did not.
    pub next: Option<Spot>,
}

#[cfg(test)]
tidewater_golden::pin!(
    format::<News>("record-news"),
    format::<Summary>("record-summary"),
    format::<Listing>("record-listing"),
    format::<Batch>("record-batch")
);
