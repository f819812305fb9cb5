//! A [restless](crate::context::restless) party deals no stock that the others can make without it.
//!
//! Lots would wait for its dealing, make it a king, and fall short when it dies with its slice. If it does not
//! deal, the ledger plans them as if it were dead. It still acks, answers and files its own book.

use crate::{
    LotId,
    context::{
        cx::{Cx, Timer},
        waits::Wait,
    },
    ledger::{Lot, LotPhase, Session},
};

#[derive(Default)]
pub(super) struct Bystander {
    /// The oldest lot that is being dealt, with its posted and its complete dealings at the last look.
    seen: Option<(LotId, usize, usize)>,
    /// The wait for that to change.
    standstill: Timer,
    /// Whether the others have been unable to go on without this party. It then deals as any other.
    is_needed: bool,
}

impl Bystander {
    /// Whether this party leaves new lots of stock to the others for now.
    pub fn stands_back(&mut self, cx: &mut Cx, session: &Session) -> bool {
        if self.is_needed || !cx.is_restless() {
            return false;
        }
        let lacks_quorum = |lot: &Lot| {
            let complete = session.complete_dealers(cx.committee, lot).len();
            (lot.phase() == LotPhase::Dealing && complete < cx.committee.quorum()).then_some((
                lot.id,
                lot.dealings.len(),
                complete,
            ))
        };
        let oldest = session.lots_in_flight().find_map(lacks_quorum);
        if std::mem::replace(&mut self.seen, oldest) != oldest {
            self.standstill = Timer::default();
        }
        if oldest.is_none() {
            return true;
        }
        let patience = cx.wait(Wait::Bystander) + 2 * cx.io.log_delay;
        self.is_needed = (cx.others() - cx.gone()).len() < cx.committee.quorum()
            || cx.after(&mut self.standstill, patience);
        !self.is_needed
    }
}
