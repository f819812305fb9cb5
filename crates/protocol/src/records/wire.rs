//! What parties ask each other about records.

use super::piece::{Bucket, Piece, Spot, Version};
use serde::{Deserialize, Serialize};
use tidewater_base::Digest;

/// News takes no more pieces once it has this many bytes. All of a book's then go in one answer.
pub(super) const NEWS_BYTES: usize = 1 << 20;

/// A request about records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Request {
    /// The answerer's own new pieces, from this position in a lane on. It waits until there are some.
    /// It also says that the asker has stored all before that position.
    News(Lane, u64),
    /// A [`Summary`] from this bucket on.
    Summary(Bucket),
    /// A [`Listing`] of one bucket, from this spot on.
    Listing(Spot),
    /// The [`Piece`] at this spot. The answer is empty if there is none.
    Piece(Spot),
}

/// A bank's new pieces go in two lanes, so that no large record holds up a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lane {
    /// Those that acks wait for.
    Books,
    /// All others.
    Rest,
    /// The same, for an asker that has had no room for some of the bank's copies.
    Cramped,
}

impl Request {
    pub(crate) fn is_bulk(self) -> bool {
        matches!(self, Self::News(Lane::Rest | Lane::Cramped, _) | Self::Piece(_))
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

/// A page of the pieces in a bucket.
#[derive(Serialize, Deserialize)]
pub struct Listing {
    /// Each one's record and index, with its version and length.
    pub pieces: Vec<((Digest, u32), (Version, u32))>,
    /// Where the next page starts.
    pub next: Option<(Digest, u32)>,
}

#[cfg(test)]
tidewater_golden::pin!(
    format::<News>("record-news"),
    format::<Summary>("record-summary"),
    format::<Listing>("record-listing")
);
