//! What the banks' books take of a node, whole or in pieces.
//!
//! A *Δ* is one member's shares of one book. The disk here is a bound, which holds whatever t members do.

use crate::{Footprint, Plan};
use serde::Serialize;
use tidewater_algebra::proof::Sizes;
use tidewater_base::Committee;

/// What the store and a Δ's list add to each piece.
const BYTES_FOR_EACH_PIECE: u64 = 64;
/// The repairs that may be open at once, besides the t that faulty members can keep so.
const SPARE_REPAIRS: usize = 2;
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
    /// The corrections that always have room at once, besides the t that faulty banks can keep so.
    pub spare_corrections: usize,
    /// The most bytes in the shares of the short books that one repair covers, unless one alone has more.
    pub repaired_bytes: usize,
}

impl Default for LongBooks {
    fn default() -> Self {
        Self {
            above_bytes: 4 << 20,
            piece_bytes: 1 << 20,
            spare_corrections: 4,
            repaired_bytes: 8 << 20,
        }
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

    /// The repair lots that a session has at once.
    pub fn open_repairs(committee: Committee) -> usize {
        committee.t() + SPARE_REPAIRS
    }

    /// How many of a long book's `pieces` one repair lot masks. So all open lots together mask about one book.
    pub fn pieces_in_stage(committee: Committee, pieces: usize) -> usize {
        pieces.div_ceil(Self::open_repairs(committee))
    }

    /// How many short books one repair may cover, if a member's shares of one take so many bytes.
    pub fn repair_batch(&self, shared_bytes: usize) -> usize {
        (self.repaired_bytes / shared_bytes.max(1)).max(1)
    }

    /// The corrections of long books that a session has room for, however many books are dispersed.
    pub fn corrections(&self, committee: Committee) -> usize {
        committee.n.min(committee.t() + self.spare_corrections)
    }
}

/// So many bytes of a node's own shares, with a fragment of those of each of t parties. t+1 fragments make a whole.
fn with_fragments(committee: Committee, bytes: u64) -> u64 {
    let t = committee.t() as u64;
    (bytes * (2 * t + 1)).div_ceil(t + 1)
}

impl Plan {
    pub(crate) fn has_long_books(&self) -> bool {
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
        bytes + self.most_pieces() as u64 * BYTES_FOR_EACH_PIECE
    }

    /// The most pieces in a long Δ. Each column's last may be short.
    fn most_pieces(&self) -> usize {
        self.shared_bytes().div_ceil(self.long_books().piece_bytes) + self.shared().len()
    }

    /// The disk for the lots of all repairs that can be open. Each has n dealings, which give masks of n-2t times their
    /// length, and t parties may ack none of them.
    pub(crate) fn repairs_disk(&self) -> u64 {
        let (books, committee) = (self.long_books(), self.committee());
        let open = LongBooks::open_repairs(committee);
        let masked = if self.has_long_books() {
            let stage = LongBooks::pieces_in_stage(committee, self.most_pieces());
            (open * stage * books.piece_bytes) as u64
        } else {
            let batch = books.repair_batch(self.shared_bytes()).min(committee.n);
            (open + batch - 1) as u64 * self.delta_disk()
        };
        let dealt = masked * committee.n as u64 / (committee.n - 2 * committee.t()) as u64;
        with_fragments(committee, dealt)
    }

    /// The disk for a node's shares of every bank's book. No dealer need have seeded it.
    pub fn books_bytes(&self) -> u64 {
        self.banks() as u64 * self.delta_disk()
    }

    /// The same for so many books, if t parties ack none of them.
    pub(crate) fn dispersed_disk(&self, books: usize) -> u64 {
        with_fragments(self.committee(), books as u64 * self.delta_disk())
    }

    /// The disk for long books' corrections and fragments, but for what the wires take of it after the seal. Few
    /// nights use much of it, so stock may lie there. The ledger drops that before the books need the room.
    pub(crate) fn disk_to_lend(&self) -> u64 {
        let of_fragments = self.dispersed_disk(self.banks()) - self.books_bytes();
        let of_corrections = self.corrections_disk().saturating_sub(2 * self.most_in_wires());
        if self.has_long_books() { of_fragments + of_corrections } else { 0 }
    }

    /// The disk for the corrections of long books. Each has its fragments in the room for its draft's.
    fn corrections_disk(&self) -> u64 {
        self.long_books().corrections(self.committee()) as u64 * self.delta_disk()
    }

    /// The disk that is taken for a while, beside the accepted books.
    ///
    /// Before the seal, corrections lie beside their drafts, and one that broke off stays there. After it the
    /// `wires` are there twice. Books are repaired at any time, and long ones are heard on the disk.
    pub(crate) fn passing_disk(&self, wires: u64) -> u64 {
        let (corrections, heard) = match self.has_long_books() {
            true => (self.corrections_disk(), LongBooks::HEARINGS as u64 * self.delta_disk()),
            false => (self.dispersed_disk(self.banks()), 0),
        };
        corrections.max(2 * wires) + heard + self.repairs_disk()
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

#[cfg(test)]
mod tests {
    use crate::{Job, compile};

    /// Each liar can keep a repair open, whose lot has more than a book's shares.
    #[test]
    fn the_reserve_has_the_repairs_of_short_books() {
        let source = "axis i = 100_000  input x[i]: field  output all: field = sum(x)".into();
        let plan = compile(Job { source, ..Job::default() }.into(), 4).unwrap();
        assert!(!plan.has_long_books());
        assert!(plan.repairs_disk() >= plan.delta_disk(), "repairs are not reserved");
    }
}
