//! How much of a turn goes to stock, where books are long.
//!
//! Lots need no particular member, and nobody else can deal a bank's book. A member that has fallen behind
//! has dozens of lots to work on. If one turn did all of that, the book's pieces and the acks of other books
//! would leave only every few seconds. Its own waits would also run out within that turn, and it would
//! rebuild what is already on its way.
//!
//! So a turn takes only a few *steps* of lots: an extraction, the saving of products, or the making of
//! candidates. It takes none while the machine is late with the pieces of its own book. A step that is put
//! off keeps its requests standing. Each piece is computed ahead of the stock only once, so no liar can make
//! that last.

use super::{cx::Cx, waits::Wait};
use crate::ledger::Session;
use std::time::Duration;

#[derive(Default)]
pub(crate) struct Effort {
    /// The bytes of candidates that further steps may work on, if those are bounded.
    left: Option<usize>,
    /// Since when the oldest pieces have been in the making, of a book of this bank's that is not complete.
    pub pieces_since: Option<Duration>,
}

impl Cx<'_> {
    /// Gives the next task a turn's worth of steps in this session.
    pub fn allow_steps(&mut self, session: &Session) {
        self.io.effort.left = session.piece_bytes.map(|_| self.limits.tuning.worked_bytes);
    }

    /// Whether the stock must wait for this bank's book. If so, there will be another turn.
    pub fn yields_to_book(&mut self) -> bool {
        let late = self.io.effort.pieces_since.map(|since| since + self.wait(Wait::OwnPieces));
        let is_late = late.is_some_and(|late| late <= self.now());
        if is_late {
            self.wake_at(self.now() + self.wait(Wait::BacklogPoll));
        }
        is_late
    }

    /// Whether a step on so many bytes of candidates is for this turn. If not, there will be another.
    pub fn takes_step(&mut self, bytes: usize) -> bool {
        if bytes == 0 {
            return true;
        }
        if self.yields_to_book() {
            return false;
        }
        if self.io.effort.left == Some(0) {
            self.again();
            return false;
        }
        self.io.effort.left = self.io.effort.left.map(|left| left.saturating_sub(bytes));
        true
    }
}
