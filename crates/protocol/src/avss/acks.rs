//! Casting acks. Hundreds of books may come in a second, so theirs are gathered into bitmaps.

use super::Motion;
use crate::{
    DealingId, Vote,
    context::{cx::Cx, waits::Wait},
    ledger::{Dealing, Session},
};
use bytes::Bytes;
use std::{collections::BTreeSet, time::Duration};

#[derive(Default)]
pub(super) struct Acks {
    /// The books that wait for the next bitmap.
    due: BTreeSet<DealingId>,
    /// The bitmaps that may be on their way, each with its books.
    cast: Vec<(Bytes, BTreeSet<DealingId>)>,
    /// When the next may leave.
    next: Duration,
}

/// A late ack still lets the others drop a dispersed Δ. One of an input also says that its bank's
/// [record](crate::records) is stored.
fn is_due(cx: &Cx, session: &Session, dealing: &Dealing) -> bool {
    let is_needless = dealing.complete && dealing.seeded.contains(cx.me);
    let is_recorded = !cx.io.unrecorded.contains(&dealing.digest);
    !is_needless && is_recorded && !dealing.upheld && session.takes_ack(cx.me, dealing)
}

impl Acks {
    /// Acks a dealing that has passed this party's whole check. Call it after each change of the ledger.
    pub fn ack(&mut self, cx: &mut Cx, session: &Session, dealing: &Dealing) {
        if !is_due(cx, session, dealing) {
            return;
        }
        if dealing.is_book() {
            self.due.insert(dealing.id);
        } else {
            cx.motion(session, Motion::Ack(dealing.id));
        }
    }

    /// Casts the acks of books, unless it has just done so.
    pub fn advance(&mut self, cx: &mut Cx, session: &Session) {
        if self.due.is_empty() {
            return;
        }
        if cx.now() < self.next {
            return cx.wake_at(self.next);
        }
        self.cast.retain(|(vote, _)| cx.io.unordered.contains_key(vote));
        let mut due = std::mem::take(&mut self.due);
        due.retain(|id| {
            !self.cast.iter().any(|(_, books)| books.contains(id))
                && session.avss.dealings.get(id).is_some_and(|it| is_due(cx, session, it))
        });
        while let Some(&first) = due.first() {
            let later =
                due.split_off(&DealingId(first.0 + 8 * cx.limits.filers.bitmap_bytes as u64));
            let books = std::mem::replace(&mut due, later);
            let mut bitmap = Vec::new();
            for bit in books.iter().map(|id| (id.0 - first.0) as usize) {
                bitmap.resize(bit / 8 + 1, 0);
                bitmap[bit / 8] |= 1 << (bit % 8);
            }
            let motion = Motion::Acks(first, bitmap);
            self.cast.push((Vote::In(session.id, motion.clone().into()).encode(), books));
            cx.motion_on_book(session, motion);
            self.next = cx.now() + cx.wait(Wait::Acks);
        }
    }
}
