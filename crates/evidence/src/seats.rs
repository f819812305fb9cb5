//! What proves a filer's seat: a receipt while its session runs, and a signed root once that has ended.

use crate::{Attested, Invalid, Seat, Statement, Status};
use serde::{Deserialize, Serialize};
use tidewater_base::{Digest, HashTree, PublicKey, Revision, Roster};

/// A seat's newest folded book.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoldedBook {
    /// The book's digest, which covers the seat, its key, the revision and the label.
    pub book: Digest,
    /// The number that its filer gave it.
    pub revision: Revision,
    /// The filer's [commitment](crate::Label::of_book) to its figures.
    pub label: Digest,
    /// How many books the seat has had folded, this one included.
    pub count: u8,
    /// Whether it is in the totals, or out of range.
    pub status: Status,
}

impl From<FoldedBook> for Seat {
    fn from(FoldedBook { book, count, status, .. }: FoldedBook) -> Self {
        Self { book, count, status }
    }
}

/// A filer's book is folded. If the session has a result, that has this book or a higher revision.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Folded {
    /// The session's name.
    pub session: String,
    /// The digest of its proposal, which has the register.
    pub proposal: Digest,
    /// The filer's position in that register.
    pub position: u32,
    /// The filer's book.
    pub seat: FoldedBook,
}

/// How a session ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum End {
    /// With a result, whose verdict has this digest.
    Result(Digest),
    /// A quorum abandoned it after its seal, by the verdict with this digest.
    Abandoned(Digest),
    /// A quorum cancelled it.
    Cancelled,
    /// The session lapsed with no book.
    Lapsed,
}

/// A session with filers has ended, with these seats.
///
/// It is no part of the verdict, whose digest of the outcome would let a filer test guesses at a
/// small result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatsRoot {
    /// The session's name.
    pub session: String,
    /// The digest of its proposal.
    pub proposal: Digest,
    /// How it ended. Books count only in a result.
    pub end: End,
    /// The top of a [`HashTree`] of [`Leaf`]s. A session with a verdict has one for each filer in its
    /// register. Any other has an empty one for each that may hold a receipt.
    pub top: Digest,
    /// The digest of what the result [reports](crate::Reported) to counted filers, if its terms give them any.
    pub report: Option<Digest>,
}

/// One seat under a [`SeatsRoot`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaf {
    /// The leaf's place in the tree.
    pub position: u32,
    /// Without it, a path would show its holder which of its neighbours have filed.
    pub salt: Digest,
    /// The key of the seat's filer.
    pub key: PublicKey,
    /// The seat's book, if it has one.
    pub seat: Option<FoldedBook>,
}

impl Leaf {
    /// The hash domain of the tree's inner nodes.
    pub const NODE_DOMAIN: &'static str = "tidewater 1 seats' node";

    /// What the tree has of it.
    pub fn digest(&self) -> Digest {
        Digest::of("tidewater 1 seats' leaf", self)
    }
}

/// Proof of how a session ended, and of what it had from one filer. It holds for ever.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatProof {
    /// What a quorum signed.
    pub root: Attested<SeatsRoot>,
    /// The filer's leaf. Without it, only the end is proven.
    pub leaf: Option<Leaf>,
    /// From that leaf to the top.
    pub path: Vec<Digest>,
}

/// Why a [`SeatProof`] does not hold.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unproven {
    /// No quorum signed its root.
    #[error(transparent)]
    Root(#[from] Invalid),
    /// The proof's leaf is another's, or is not in the tree.
    #[error("its leaf is not this filer's under that root")]
    Leaf,
}

impl SeatProof {
    /// Checks that a quorum of `roster` signed the root, and that any leaf is that of `key` under it.
    pub fn verify(&self, roster: &Roster, key: PublicKey) -> Result<(), Unproven> {
        self.root.verify(roster)?;
        let is_own = |leaf: Leaf| {
            let path = self.path.iter().copied();
            let top =
                HashTree::climb(Leaf::NODE_DOMAIN, leaf.position as usize, leaf.digest(), path);
            leaf.key == key && top == self.root.statement.top
        };
        if self.leaf.is_none_or(is_own) { Ok(()) } else { Err(Unproven::Leaf) }
    }

    /// The filer's book in the result, if the session has a result and that has a book.
    pub fn book(&self) -> Option<FoldedBook> {
        self.leaf.filter(|_| matches!(self.root.statement.end, End::Result(_)))?.seat
    }
}

impl Statement for Folded {
    const DOMAIN: &'static str = "tidewater 2 filer's receipt";
}

impl Statement for SeatsRoot {
    const DOMAIN: &'static str = "tidewater 1 seats' root";
}

/// Proof that a filer's book was folded.
pub type FilerReceipt = Attested<Folded>;
