//! When a bank's long book goes ahead of all other work, until it has left.
//!
//! That is when the machine has been [late](crate::context::effort) with it, and a quorum of other banks have
//! dealt theirs. So at most t banks with a first book do this at once, and the rest can make the stock and prove
//! each other's books without them. Such a bank still fetches its Δ of a book that waits for nothing else, which
//! spares that dealer a dispersal.
//!
//! It lapses while the book does not move, whatever the cause. Only more than t parties together count as movement, so
//! liars cannot make it last.

use crate::{
    context::{cx::Cx, waits::Wait},
    ledger::Session,
};
use std::time::Duration;
use tidewater_base::{Party, PartySet};

#[derive(Default)]
pub(super) struct Precedence {
    /// Whether the machine has been late with this book, after a quorum of others.
    is_earned: bool,
    /// When it lapses, unless the book moves.
    until: Option<Duration>,
    /// The parties that have been sent a piece since the book last moved.
    pullers: PartySet,
}

impl Precedence {
    pub fn holds(&self) -> bool {
        self.until.is_some()
    }

    pub fn note_pull(&mut self, party: Party) {
        self.pullers.insert(party);
    }

    /// Call it after each turn in which the book is not complete, with whether its chores are late.
    pub fn advance(&mut self, cx: &mut Cx, session: &Session, is_late: bool) {
        let held = self.holds();
        let has_moved = self.pullers.len() > cx.committee.t();
        self.is_earned = self.is_earned || is_late && is_among_the_last(cx, session);
        if self.is_earned && (has_moved || is_late) {
            (self.until, self.pullers) =
                (Some(cx.now() + cx.wait(Wait::OwnBook)), PartySet::default());
        }
        self.until.take_if(|until| *until <= cx.now());
        match self.until {
            Some(until) => cx.wake_at(until),
            None if held => cx.again(),
            None => {}
        }
    }
}

fn is_among_the_last(cx: &Cx, session: &Session) -> bool {
    let own = session.pending_of(cx.me).map(|own| own.id);
    let is_ahead = |bank: &Party| {
        let mut books = session.inputs_of(*bank).into_iter().flatten();
        books.any(|book| own.is_none_or(|own| book.id < own))
    };
    cx.others().iter().filter(is_ahead).count() >= cx.committee.quorum()
}
