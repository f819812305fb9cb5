//! A party that cannot keep up leaves new lots of stock to the others, as long as they can do without it.
//!
//! Lots would wait for its dealing, make it a king, and fall short when its slice does not come. If it does not
//! deal, the ledger plans them as if it were dead.
//!
//! - A [restless](crate::context::restless) party deals no stock. It still acks and answers.
//! - One that is *behind* does nothing at all for a new lot until that is decided. Its acks and answers would come
//!   too late to count. Dealers then seed it, so that a decided lot costs it only the headers and the products.

use crate::{
    LotId,
    context::{
        cx::{Cx, Timer},
        waits::Wait,
    },
    ledger::{Lot, LotPhase, Session},
};

/// A party falls behind once so many lots are decided that it has no shares of.
const MISSED_TO_FALL_BEHIND: usize = 3;
/// It has caught up when no more than these are left. Others are decided meanwhile, so it may never reach none.
const MISSED_WHEN_CAUGHT_UP: usize = 1;

/// What a party does for new lots of stock.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Help {
    #[default]
    All,
    NoDealing,
    Nothing,
}

#[derive(Default)]
pub(crate) struct Bystander {
    is_behind: bool,
    /// The oldest lot that may need this party, with its phase, its dealings and the attempt's moves at the last look.
    seen: Option<(LotId, LotPhase, usize, u64)>,
    /// The wait for that to change.
    standstill: Timer,
    /// The newest lot when the others could not go on. It helps until they have made a later one without its dealing.
    needed_for: Option<LotId>,
}

impl Bystander {
    /// What this party does for now, if it has `missed` so many decided lots. One that `is_busy` counts as behind.
    pub fn help(&mut self, cx: &mut Cx, session: &Session, missed: usize, is_busy: bool) -> Help {
        self.is_behind =
            missed >= MISSED_TO_FALL_BEHIND || self.is_behind && missed > MISSED_WHEN_CAUGHT_UP;
        let help = match (self.is_behind || is_busy, cx.is_restless()) {
            (true, _) => Help::Nothing,
            (false, true) => Help::NoDealing,
            (false, false) => Help::All,
        };
        if help == Help::All {
            *self = Self::default();
        } else if self.is_needed(cx, session, help) {
            return Help::All;
        }
        help
    }

    fn is_needed(&mut self, cx: &mut Cx, session: &Session, help: Help) -> bool {
        let attempt = &session.online.attempt;
        let newest = attempt.tape.last().and_then(|it| session.preprocessing.lots.get(&it.lot));
        let made_without = newest.filter(|lot| !lot.dealings.contains_key(&cx.me));
        self.needed_for.take_if(|needy| made_without.is_some_and(|lot| lot.id > *needy));

        let lacks_dealers = |lot: &Lot| {
            lot.phase() == LotPhase::Dealing
                && session.complete_dealers(cx.committee, lot).len() < cx.committee.quorum()
        };
        let oldest =
            session.lots_in_flight().find(|lot| help == Help::Nothing || lacks_dealers(lot));
        let seen = oldest.map(|lot| (lot.id, lot.phase(), lot.dealings.len(), attempt.moves));
        if std::mem::replace(&mut self.seen, seen) != seen {
            self.standstill = Timer::default();
        }
        if oldest.is_some() && self.needed_for.is_none() {
            let patience = cx.wait(Wait::Bystander) + 2 * cx.io.log_delay;
            let is_stuck = (cx.others() - cx.gone()).len() < cx.committee.quorum()
                || cx.after(&mut self.standstill, patience);
            self.needed_for =
                session.lots_in_flight().last().filter(|_| is_stuck).map(|lot| lot.id);
        }
        self.needed_for.is_some()
    }
}
