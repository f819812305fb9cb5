//! The one record that members take from a bank that has left: its positions in the rows of its last reports.
//!
//! The bank may have been removed because its key was stolen. So such a record replaces none, has a cap of its
//! own, and counts only if its stamp shows that its maker knew the salt of the book.

use super::{
    piece::{Head, Kind, Name},
    store::Store,
};
use crate::archive::OPENINGS;
use tidewater_base::{Digest, Disk};

/// The stamp of these sealed bytes, if the disk has the input's opening.
pub(super) fn stamp(disk: &mut dyn Disk, input: Digest, sealed: &[u8]) -> Option<Digest> {
    let salt = OPENINGS.salvage(disk, &input)?.salt;
    let body = Digest::of_bytes("tidewater 1 leaver's record", sealed);
    Some(Digest::of("tidewater 1 leaver's stamp", &(salt, body)))
}

impl Store {
    /// Whether a member would take this piece from its bank, which has left.
    pub fn takes_from_leaver(&self, head: &Head) -> bool {
        let Kind::LastCells(input) = head.name.kind else { return false };
        let opening = Name { kind: Kind::Opening(input), ..head.name };
        head.len > 0
            && self.held(opening.spot(0)).is_some_and(|(_, len)| len > 0)
            && self.record(head.spot()).all(|(_, (known, _))| known == head.version)
            && self.is_news(head)
            && self.fits(head)
    }
}
