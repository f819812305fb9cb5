//! How much of a turn goes to stock.
//!
//! Lots need no particular member, and nobody else can deal a bank's book. A member that has fallen behind
//! has dozens of lots to work on. If one turn did all of that, the book's pieces and the acks of other books
//! would leave only every few seconds. Its own waits would also run out within that turn, and it would
//! rebuild what is already on its way.
//!
//! So a turn takes only a few *steps* of lots: an extraction, the saving of products, or the making of
//! candidates. It takes none, and deals no lot, while the machine is late with the proof or the pieces of
//! its own book. Each of those is computed ahead of the stock only once, so no liar can make that last. A
//! step that is put off keeps its requests standing.
//!
//! Decided lots go before those in flight. A member that cannot keep up with both would otherwise hold ever
//! more half-finished lots in memory, and be too late for the new ones all the same.

use super::{cx::Cx, waits::Wait};

impl Cx<'_> {
    /// Gives the next tasks a turn's worth of steps, or none if `others_go_first`.
    pub fn allow_steps(&mut self, others_go_first: bool) {
        let bytes = if others_go_first { 0 } else { self.limits.tuning.worked_bytes };
        self.io.effort.left = Some(bytes);
        self.io.effort.has_put_off = false;
    }

    /// Whether there is room for another step in this turn. If not, there will be another turn.
    pub fn may_step(&mut self) -> bool {
        if self.io.effort.book_due.is_some_and(|due| due <= self.now()) {
            self.wake_at(self.now() + self.wait(Wait::BacklogPoll));
        } else if self.io.effort.left == Some(0) {
            self.again();
        } else {
            return true;
        }
        self.io.effort.has_put_off = true;
        false
    }

    /// Whether a step on so many bytes of candidates is for this turn. If not, there will be another.
    pub fn takes_step(&mut self, bytes: usize) -> bool {
        let is_taken = bytes == 0 || self.may_step();
        if let Some(left) = self.io.effort.left.as_mut().filter(|_| is_taken) {
            *left = left.saturating_sub(bytes);
        }
        is_taken
    }
}
