//! The room that a party has for copies, and for all of one bank's records.
//!
//! Old results have no bound, so no fixed cap would do. Each bank gets a part of the holder's disk. Holders thus
//! differ in what they take, and one that has refused a copy [tells its bank](super::Lane::Cramped).

use crate::{Resources, context::cx::Cx, member::spare::Spare};

/// The longest copy. It has a job, its outcome and the readers' parts.
pub const MAX_COPY: usize = 4 * crate::MAX_DOCUMENT;

/// All members' copies may take one part in so many of the disk, so liars' take under a third of that.
const DISK_PARTS: u64 = 4;
/// One bank's take at most so many times the least cap, which bounds the memory for their heads.
pub(super) const MAX_CAPS: u64 = 64;

pub(crate) struct RecordsRoom {
    least: u64,
    /// The bytes of each bank's copies.
    pub cap: u64,
    /// The longest result that this party seals, or opens.
    pub longest: usize,
    /// The bytes of each other bank's records, of all kinds.
    pub share: u64,
    /// The host's disk, with what records took of it when that was measured.
    disk: Option<u64>,
}

impl RecordsRoom {
    pub fn new(least: u64) -> Self {
        Self { least, cap: least, longest: MAX_COPY, share: u64::MAX, disk: None }
    }

    /// Follows the host, of whose disk copies already take `held` bytes, and all records `in_all`. Says whether
    /// there is more room for copies.
    pub fn follow(&mut self, host: &Resources, [held, in_all]: [u64; 2], members: usize) -> bool {
        self.disk = host.host_disk.map(|free| free.saturating_add(in_all));
        let (cap, longest) = (self.cap, self.longest);
        let disk = host.disk.map_or(0, |free| free.saturating_add(held));
        self.cap = (disk / DISK_PARTS / members as u64).clamp(self.least, MAX_CAPS * self.least);
        self.longest = host.headroom().longest_document().min(MAX_COPY);
        self.cap > cap || self.longest > longest
    }

    /// Follows the size of the nights.
    pub fn follow_nights(&mut self, cx: &Cx) {
        self.share = Spare::of(cx, self.disk).for_records();
    }
}
