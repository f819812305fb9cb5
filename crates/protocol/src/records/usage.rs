//! What a bank's records take of its caps.
//!
//! Sealed results, copies and a leaver's last positions each have a cap of their own, so that they never bar a book or an order. So have blanks and receipts,
//! which *remain* after a discard, so that this gives all its room back. Remains beyond their cap take the room of
//! books and orders.

use super::piece::{FLOOR, Kind};

/// A piece counts as at least this part of a cap, which bounds the memory for its heads.
const MAX_PIECES: u64 = 1 << 16;

/// The same for a copy, whose whole head every member has in memory.
pub(super) const MAX_COPIES: u64 = 1 << 12;

/// A leaver's last positions have this many times less room than the rest.
const PARTING_SHARE: u64 = 16;

/// Some years' worth.
pub(super) const MANY_BLANKS: u64 = MAX_PIECES / 8;

/// No true receipt is longer, even among the most members.
const MAX_RECEIPT: u32 = 16 << 10;

/// With this part of a cap used, in percent, a bank adds no night to it. The rest is for what must follow:
/// that night's other records, orders, and a job that moves from one result's record to the next.
pub(super) const FULL_PERCENT: u64 = 93;

/// What a piece takes of the disk beside its body.
const BYTES_FOR_EACH_PIECE: u64 = 512;

/// Whole results leave one part in so many of a bank's share of the disk to its books and orders.
const FOR_BOOKS_ONE_IN: u64 = 8;

/// Whether every floor clears such a piece away.
fn is_blank(kind: Kind, len: u32) -> bool {
    kind.is_discarded(len) && kind.floor() == FLOOR
}

#[derive(Clone, Copy)]
pub(crate) struct Usage {
    cap: u64,
    /// The cap on copies, which follows the holder's disk.
    copies_cap: u64,
    results: u64,
    copies: u64,
    parting: u64,
    /// Each counts as the least that a piece does.
    remains: u64,
    /// How many of those are the blanks of discarded records.
    blanks: u64,
    others: u64,
    /// What all of them take of the disk.
    pub bytes: u64,
}

impl Usage {
    /// No records, under caps of this many bytes.
    pub fn under(cap: u64) -> Self {
        Self {
            cap,
            copies_cap: cap,
            results: 0,
            copies: 0,
            parting: 0,
            remains: 0,
            blanks: 0,
            others: 0,
            bytes: 0,
        }
    }

    /// The same records, under another cap of copies.
    pub fn with_copies_cap(self, copies_cap: u64) -> Self {
        Self { copies_cap, ..self }
    }

    /// With one more piece.
    pub fn with(mut self, kind: Kind, len: u32) -> Self {
        let (account, charge) = self.charge(kind, len);
        *account += charge;
        self.bytes += u64::from(len) + BYTES_FOR_EACH_PIECE;
        self.blanks += u64::from(is_blank(kind, len));
        self
    }

    /// Without one that it has.
    pub fn without(mut self, kind: Kind, len: u32) -> Self {
        let (account, charge) = self.charge(kind, len);
        *account -= charge;
        self.bytes -= u64::from(len) + BYTES_FOR_EACH_PIECE;
        self.blanks -= u64::from(is_blank(kind, len));
        self
    }

    /// What a piece counts towards, and how much.
    fn charge(&mut self, kind: Kind, len: u32) -> (&mut u64, u64) {
        let least = self.cap / MAX_PIECES;
        match (kind, len) {
            (_, 0) | (Kind::Receipt(_), ..=MAX_RECEIPT) => (&mut self.remains, least),
            (Kind::Result(_), _) => (&mut self.results, least.max(len.into())),
            (Kind::Copy(_), _) => (&mut self.copies, (self.cap / MAX_COPIES).max(len.into())),
            (Kind::LastCells(_), _) => (&mut self.parting, least.max(len.into())),
            _ => (&mut self.others, least.max(len.into())),
        }
    }

    /// Whether it is time for a [floor](super::floor) to clear them away.
    pub fn has_many_blanks(self) -> bool {
        self.blanks >= MANY_BLANKS
    }

    fn of_books(self) -> u64 {
        self.others + self.remains.saturating_sub(self.cap)
    }

    /// Whether nothing grows beyond its cap in this change.
    pub fn may_become(self, next: Self) -> bool {
        next.of_books() <= self.cap.max(self.of_books())
            && next.results <= self.cap.max(self.results)
            && next.copies <= self.copies_cap.max(self.copies)
            && next.parting <= (self.cap / PARTING_SHARE).max(self.parting)
    }

    /// Whether a change of a record of this kind stays within a share of the disk, or takes no more of that.
    pub fn may_become_within(self, next: Self, kind: Kind, share: u64) -> bool {
        let is_result = matches!(kind, Kind::Result(_) | Kind::Copy(_));
        next.bytes <= self.bytes.max(share - if is_result { share / FOR_BOOKS_ONE_IN } else { 0 })
    }

    /// The bytes that it takes of the cap of books and orders, or of that of results if those are more.
    pub fn fullest(self) -> u64 {
        self.of_books().max(self.results)
    }

    /// Whether so many more bytes would fit that cap.
    pub fn has_room_for(self, bytes: u64) -> bool {
        self.fullest() + bytes <= self.cap
    }

    /// What it takes of that cap, in percent.
    pub fn percent(self) -> u64 {
        self.fullest() * 100 / self.cap
    }

    /// The part that it takes of the cap of books and orders, in percent.
    pub fn percent_of_books(self) -> u64 {
        self.of_books() * 100 / self.cap
    }

    /// The same for copies.
    pub fn percent_of_copies(self) -> u64 {
        self.copies * 100 / self.copies_cap
    }

    pub fn of_copies(self) -> u64 {
        self.copies
    }

    /// The part that it takes of the cap of results, in percent.
    pub fn percent_of_results(self) -> u64 {
        self.results * 100 / self.cap
    }
}
