//! Whether a peer's piece is stored at once, or [waits](super::arriving) for the rest of its version.

use super::{
    piece::{Head, Piece},
    store::Store,
};
use tidewater_base::Disk;

impl Store {
    /// Takes a peer's piece that is news, and is known to be its bank's. It gives the head of each piece that it has
    /// then tried to [store](Store::put), with whether that found room.
    pub fn receive(
        &mut self,
        disk: &mut dyn Disk,
        piece: &Piece,
        piece_bytes: usize,
    ) -> Vec<(Head, bool)> {
        let head = piece.head;
        // They count towards the bank's cap. At that, a new version replaces the old one piece by piece.
        let count = self.arriving.count(head.name.bank) + 1;
        let has_room = self.has_room_beside(head.name.bank, count * piece_bytes as u64);
        let is_begun = self.arriving.has_begun(&head);
        // They are all read at once in the end.
        let fits_memory = (head.count as usize).saturating_mul(piece_bytes) <= self.room.longest;
        let may_wait = has_room
            && fits_memory
            && head.count > 1
            && (self.is_own_secret(&head) || self.has_other_whole(disk, &head));
        let mut tried = Vec::new();
        if may_wait || is_begun {
            if !self.arriving.add(disk, piece) && may_wait {
                return tried;
            }
            for piece in self.arriving.take_version(disk, &head) {
                tried.push((piece.head, self.put(disk, &piece)));
            }
        } else {
            tried.push((head, self.put(disk, piece)));
        }
        self.arriving.drop_before(disk, &head);
        tried
    }
}
