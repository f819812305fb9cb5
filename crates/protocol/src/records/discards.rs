//! The records of this bank's discards, and what a disk that disagrees with one does.
//!
//! A result that the disk has fetched anew is discarded again. One that it has had all along, as a backup has, stays,
//! and the record is taken back. So neither damage nor a thief of the bank's key erases that.

use super::piece::Head;
use crate::{
    archive::{LISTING, OPENINGS, Place},
    context::cx::Cx,
};
use std::collections::BTreeSet;
use tidewater_base::{Digest, Disk, Table};

/// How many of the listed results have been held against those records.
const CHECKED: Table<(), u64> = Table::public("archive/discards-checked", 1);

pub(super) struct Discards {
    checked: u64,
    /// The results that a lost disk had discarded, and that this one has fetched again.
    pub revived: BTreeSet<Place>,
}

impl Discards {
    /// What a disk has listed before its first start on this release is its own.
    pub fn load(disk: &mut dyn Disk) -> Self {
        let checked = CHECKED.get(disk, &()).unwrap_or_else(|| {
            let listed = LISTING.keys(disk).len() as u64;
            CHECKED.put(disk, &(), &listed);
            listed
        });
        Self { checked, revived: BTreeSet::new() }
    }

    /// Holds the result with this index against the record of its discard. `proof` is the input whose opening that
    /// record may not erase. Says whether the result is to be discarded again.
    pub fn heed(
        &mut self,
        cx: &mut Cx,
        (index, place): (u64, Place),
        proof: Option<Digest>,
    ) -> bool {
        let is_heeded =
            index >= self.checked && proof.is_none_or(|input| !OPENINGS.contains(cx.disk, &input));
        if is_heeded {
            self.revived.insert(place);
            cx.again();
        }
        is_heeded
    }

    /// Takes note that so many results have been looked over.
    pub fn pass(&mut self, cx: &mut Cx, count: u64) {
        if count > self.checked && cx.io.has_records && self.revived.is_empty() {
            self.checked = count;
            CHECKED.put(cx.disk, &(), &count);
        }
    }
}

/// Whether the record of a discard has not been taken back.
pub(super) fn stands(head: &Head) -> bool {
    head.stamp != Digest::default()
}

#[cfg(test)]
tidewater_golden::pin!(table(CHECKED));
