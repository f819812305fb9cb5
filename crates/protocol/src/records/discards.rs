//! The records of this bank's discards, and what a disk that disagrees with one does.
//!
//! A result that the disk has fetched anew is discarded again. One that it has had all along, as a backup has, stays,
//! and the record is taken back. So neither damage nor a thief of the bank's key erases that.

use super::{
    own::Own,
    piece::{Bucket, Head, Kind},
    store::Store,
};
use crate::{
    archive::{self, EXPIRED, LISTING, OPENINGS, Place},
    context::cx::Cx,
};
use bytes::Bytes;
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

impl Own {
    /// Makes the disk and the record agree on the result with this index and verdict, which names this `input` of
    /// the bank's. Says whether it is to be discarded again.
    pub(super) fn follow_discard(
        &mut self,
        cx: &mut Cx,
        store: &mut Store,
        (index, place, bucket): (u64, Place, Bucket),
        (verdict, input): (Digest, Option<Digest>),
    ) -> bool {
        let record = store.own(bucket, Kind::Discard).filter(|it| it.stamp == verdict);
        let stamp = match (record, EXPIRED.contains(cx.disk, &place)) {
            (None, true) => verdict,
            (Some(head), false) => {
                // Only the bank's present key may take the proof of a book with it.
                let may_erase = head.version.serial >= self.serials.0
                    || input.is_none_or(|input| !OPENINGS.contains(cx.disk, &input));
                if index >= self.discards.checked && may_erase {
                    self.discards.revived.insert(place);
                    cx.again();
                    return true;
                } else if archive::is_absent(cx.disk, place) {
                    return false;
                }
                Digest::default()
            }
            _ => return false,
        };
        if !cx.io.has_left() {
            self.write(cx, store, (bucket, Kind::Discard, stamp), Bytes::new());
        }
        false
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(CHECKED));
