//! What the banks' books take of a node, whole or in pieces.
//!
//! A *Δ* is one member's shares of one book. The disk here is a bound, which holds whatever t members do,
//! unless they leave repairs open. That is known issue 160.

use crate::{Footprint, Plan};
use serde::Serialize;
use tidewater_algebra::proof::Sizes;
use tidewater_base::Committee;

/// What the store and a Δ's list add to each piece.
const BYTES_FOR_EACH_PIECE: u64 = 64;
/// The repairs whose lots are dealt at once.
const REPAIRS: u64 = 2;
/// The whole Δ that are in memory at once while books are dealt: the dealer's secrets, their sum over all
/// members, and one that is joined and checked.
const DELTAS_IN_FILING: u64 = 4;
/// A blob is encoded to three times its length, and held beside that.
const COPIES_IN_A_DISPERSAL: u64 = 4;

/// When a bank's book travels in pieces, and what the ledger then allows.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct LongBooks {
    /// A book is *long* if a Δ of it takes more bytes than this.
    pub above_bytes: usize,
    /// The most bytes in a piece.
    pub piece_bytes: usize,
    /// The corrections that may be pending at once, besides the t that faulty banks can keep so.
    pub spare_corrections: usize,
}

impl Default for LongBooks {
    fn default() -> Self {
        Self { above_bytes: 4 << 20, piece_bytes: 1 << 20, spare_corrections: 4 }
    }
}

impl LongBooks {
    /// The pieces that a node asks for at once, of all peers together.
    pub const PIECES_IN_FLIGHT: usize = 256;
    /// The fewest that it asks of one peer, however many peers there are.
    pub const LEAST_WINDOW: usize = 4;
    /// The most bytes in the Δ that a dealer disperses at once, unless one alone has more.
    pub const DISPERSED_BYTES: usize = 128 << 20;
    /// The complainers whose long Δ a judge downloads at once. A complete book is judged without that.
    pub const HEARINGS: usize = 2;

    /// The corrections that have room while a wide window has borrowed the rest of their disk.
    pub fn corrections_beside_stock(&self, committee: Committee) -> usize {
        self.corrections(committee) / 3
    }

    /// The corrections of long books that a session takes at once.
    pub fn corrections(&self, committee: Committee) -> usize {
        committee.n.min(committee.t() + self.spare_corrections)
    }
}

impl Plan {
    fn has_long_books(&self) -> bool {
        self.is_banks_side() && self.shared_bytes() > self.long_books().above_bytes
    }

    pub(crate) fn committee(&self) -> Committee {
        Committee { n: self.banks() }
    }

    /// The disk for one Δ.
    pub(crate) fn delta_disk(&self) -> u64 {
        let bytes = self.shared_bytes() as u64;
        if !self.has_long_books() {
            return Footprint::stored(bytes);
        }
        let pieces = bytes.div_ceil(self.long_books().piece_bytes as u64);
        bytes + (pieces + self.shared().len() as u64) * BYTES_FOR_EACH_PIECE
    }

    /// The disk for a node's shares of every bank's book. No dealer need have seeded it.
    pub fn books_bytes(&self) -> u64 {
        self.banks() as u64 * self.delta_disk()
    }

    /// The same for so many books, if t parties ack none of them. The node then also holds a fragment of the
    /// shares of each of those, and t+1 fragments make a whole.
    pub(crate) fn dispersed_disk(&self, books: usize) -> u64 {
        let t = self.committee().t() as u64;
        (books as u64 * self.delta_disk() * (2 * t + 1)).div_ceil(t + 1)
    }

    /// The part of the [passing disk](Self::passing_disk) that is free while few long books are being corrected,
    /// and none is exposed. The ledger drops any stock that lies there before that changes.
    pub(crate) fn disk_to_lend(&self) -> u64 {
        if !self.has_long_books() {
            return 0;
        }
        let (books, committee, wires) = (self.long_books(), self.committee(), self.most_in_wires());
        let few = self.dispersed_disk(books.corrections_beside_stock(committee));
        self.corrected_or_exposed(wires) - few.max(2 * wires)
    }

    /// The disk for long books' corrections, or else for the `wires` and an exposure.
    fn corrected_or_exposed(&self, wires: u64) -> u64 {
        let committee = self.committee();
        let corrections = self.dispersed_disk(self.long_books().corrections(committee));
        corrections.max(2 * wires + committee.quorum() as u64 * self.delta_disk())
    }

    /// The disk that is taken for a while, beside the accepted books.
    ///
    /// Before the seal, corrections lie beside their drafts, and one that broke off stays there. After it the
    /// `wires` are there twice, and a cheat's long book may be exposed, which brings the Δ of all who have one.
    /// Long Δ are heard and repaired on the disk at any time.
    pub(crate) fn passing_disk(&self, wires: u64) -> u64 {
        let committee = self.committee();
        if !self.has_long_books() {
            return self.dispersed_disk(committee.n).max(2 * wires);
        }
        let heard = LongBooks::HEARINGS as u64 * self.delta_disk();
        // A repair's masks are as long as a Δ, and n dealings give n-2t times their length.
        let repairs = REPAIRS * self.books_bytes() / (committee.n - 2 * committee.t()) as u64;
        self.corrected_or_exposed(wires) + heard + repairs
    }

    /// A bank sends shares to all but itself and the t that get a seed, and slips to those too. On average
    /// it gets as many.
    pub(crate) fn input_bytes(&self) -> u64 {
        let committee = self.committee();
        (self.part_bytes() * (committee.n - 1) - self.shared_bytes() * committee.t()) as u64
    }

    /// The pieces that are on their way to a node at once.
    fn pieces_in_flight(&self) -> u64 {
        let n = self.banks();
        let window = (LongBooks::PIECES_IN_FLIGHT / n).max(LongBooks::LEAST_WINDOW);
        ((n - 1) * window * self.long_books().piece_bytes) as u64
    }

    /// The memory for the shares and slips that a bank deals and receives. A dealer holds every party's until they
    /// are sent. Meanwhile as much comes in from the others, and waits to be checked. Of long books, that is only
    /// the slips and a few pieces.
    pub(crate) fn dealing_memory(&self) -> u64 {
        let mut travelling = self.input_bytes();
        if self.has_long_books() {
            let slips = ((self.banks() - 1) * self.of_proof(Sizes::slip_len)) as u64;
            travelling = travelling.min(slips + self.pieces_in_flight());
        }
        DELTAS_IN_FILING * self.shared_bytes() as u64 + travelling * 5 / 2
    }

    /// What faults add to the memory for long books: a dispersal, and the pieces and Δ of a hearing, an exposure
    /// or a repair. Short books have no such bound, as all their Δ may be dispersed at once.
    pub(crate) fn memory_for_faulty_books(&self) -> Option<u64> {
        let delta = self.shared_bytes() as u64;
        let all = delta * self.committee().t() as u64;
        let dispersed = delta.max(all.min(LongBooks::DISPERSED_BYTES as u64));
        let fetched = self.input_bytes().min(self.pieces_in_flight());
        self.has_long_books()
            .then_some(COPIES_IN_A_DISPERSAL * dispersed + DELTAS_IN_FILING * delta + 2 * fetched)
    }
}
