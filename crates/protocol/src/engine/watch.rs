//! What a party has lost of a session, and when it votes to replace the attempt.
//!
//! Parties vote to replace a tainted attempt once it has stood still for 20 s, or for eight trips
//! if that is longer. The wait doubles with each new attempt, up to 32 times the first. It does not
//! double if a conviction or a stranded party ended the last one, since liars could then make it
//! long. Before the seal, the stock is made anew only if there is time. The old stock goes first
//! only if a refill does not begin, or stands still, for as long again.

use crate::{
    AttemptId, Cutoff, Lack, Missing,
    avss::Slot,
    context::{
        cx::{Cx, Timer},
        waits::Wait,
    },
    ledger::Session,
    member::room::Space,
    online, preprocessing,
};
use std::time::Duration;
use tidewater_base::PartySet;

/// How often the wait for a stalled attempt doubles, at most.
const STALL_DOUBLINGS: u32 = 5;
/// The trips through the log that a sound attempt may need between two moves.
const STALL_TRIPS: u32 = 8;

/// What a party should hold of a session, and does not.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Losses {
    /// Whether it has acked a dealing that it no longer holds.
    pub acked: bool,
    /// The banks of the accepted inputs whose shares it lacks.
    pub inputs: PartySet,
    /// The dealers of those lost dealings that are part of a lot.
    pub lots: PartySet,
    /// Whether it has lost a fragment that it vouched for, or a product of its own.
    pub blobs: bool,
    /// Whether any of those is of this attempt, and not of a book.
    pub attempt_blobs: bool,
    /// Whether it has lost something of filers' books, or of their total.
    pub books: bool,
    pub headway: SharesHeadway,
}

/// How far a party has come in regaining its shares. It changes with each part that arrives.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct SharesHeadway {
    /// The dealings that it holds.
    pub held: usize,
    /// The parts that have come of others.
    pub arriving: usize,
}

/// A session has moved when any of these has changed.
#[derive(Default, PartialEq)]
struct Milestones {
    attempt: AttemptId,
    moves: u64,
    step: u64,
    accepted: usize,
    is_sealed: bool,
}

pub(super) struct StallWatch {
    /// When the session last moved.
    pub moved: Duration,
    /// What `moved` was last set for.
    milestones: Milestones,
    /// When this party first saw the attempt, and how long it has had lots in flight since.
    began: Duration,
    making: Duration,
    stall: Timer,
    /// Runs from its vote for a refill, or from the refill's last move.
    refill: Timer,
    pub losses: Losses,
    /// Runs while the same dealers' parts of lots stay lost.
    stranded: Timer,
    /// Runs while nothing of them arrives.
    overdue: Timer,
}

impl Losses {
    /// The same, as the status shows it.
    pub fn lacks(self, session: &Session) -> impl Iterator<Item = Lack> {
        let nobody = PartySet::default();
        let kinds = [
            (Missing::InputShares, self.inputs, !self.inputs.is_empty()),
            (Missing::StockShares, self.lots, !self.lots.is_empty()),
            (Missing::FilersShares, nobody, self.books),
            (Missing::Fragments, nobody, self.blobs),
            // An input that is not yet accepted.
            (Missing::InputShares, nobody, self.acked && (self.inputs | self.lots).is_empty()),
        ];
        let lacking = kinds.into_iter().filter(|(_, _, is_lacking)| *is_lacking);
        lacking.map(|(what, from, _)| Lack::of(what, session, from))
    }
}

impl StallWatch {
    pub fn new(cx: &Cx) -> Self {
        Self {
            moved: cx.now(),
            milestones: Milestones::default(),
            began: cx.now(),
            making: Duration::ZERO,
            stall: Timer::default(),
            refill: Timer::default(),
            losses: Losses::default(),
            stranded: Timer::default(),
            overdue: Timer::default(),
        }
    }

    /// `step` is how far this party's evaluation has come.
    pub fn advance(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        step: u64,
        losses: Losses,
        space: Space,
    ) {
        self.report(cx, session, losses);
        let attempt = &session.online.attempt;
        let milestones = Milestones {
            attempt: attempt.id,
            moves: attempt.moves,
            step,
            accepted: session.filings.values().filter_map(|filing| filing.accepted).count(),
            is_sealed: session.is_sealed(),
        };
        if milestones.attempt != self.milestones.attempt {
            self.began = cx.now();
        }
        if milestones != self.milestones {
            self.milestones = milestones;
            self.moved = cx.now();
            (self.stall, self.refill) = Default::default();
        }
        let is_making = session.lots_in_flight().next().is_some() && !session.is_stocked();
        if is_making {
            self.making = cx.now() - self.began;
        }

        let is_awaited = is_making || session.is_sealed();
        let is_due = is_awaited || session.needs_new_stock() && self.has_time(cx, session);
        if !attempt.tainted || !is_due || attempt.stalls.contains(cx.me) {
            return;
        }
        // The wait doubles with each attempt that may have been replaced too soon. A slow log
        // lengthens it too, but only up to the last doubling.
        let doubled = |times: u32| cx.wait(Wait::Stall) * (1 << times);
        let least = doubled(session.unexplained_attempts().min(STALL_DOUBLINGS));
        let patience = (cx.io.log_delay * STALL_TRIPS).clamp(least, doubled(STALL_DOUBLINGS));
        if !cx.after(&mut self.stall, patience) {
            return;
        }
        let keeps_stock = space == Space::ForTwoStocks && !session.is_sealed();
        if keeps_stock && session.may_refill() && !attempt.setbacks.wants_refill.contains(cx.me) {
            cx.motion(session, preprocessing::Motion::Refill(attempt.id));
        }
        // If too few have the disk for a refill, or it stands still, the old stock goes after all.
        if !keeps_stock || cx.after(&mut self.refill, patience) {
            cx.motion(session, online::Motion::Stalled(attempt.id, attempt.moves));
        }
    }

    /// Logs a disk loss, and that this party is stranded if the dealers do not make it good.
    fn report(&mut self, cx: &mut Cx, session: &Session, losses: Losses) {
        let attempt = session.online.attempt.id;
        if losses.lots != self.losses.lots {
            self.stranded = Timer::default();
        }
        // On a narrow link, shares that are coming are here sooner than new stock would be.
        if losses.lots != self.losses.lots || losses.headway != self.losses.headway {
            self.overdue = Timer::default();
        }
        self.losses = losses;
        // Books outlast the attempt, so a new one would not bring their shares back.
        if (!losses.lots.is_empty() || losses.attempt_blobs) && session.takes_disk_loss(cx.me) {
            cx.motion(session, online::Motion::DiskLoss(attempt));
        }
        if losses.lots.is_empty()
            || session.check_stranded(&cx.ledger.record, cx.limits, cx.me).is_err()
        {
            return;
        }
        let is_stranded = if losses.lots.is_subset(cx.io.reachable) {
            self.stranded = Timer::default();
            // Many parts may travel side by side, and all end late. This party's own link is the
            // one whose rate no dealer can understate.
            let lots = session.preprocessing.lots.keys();
            let shapes = lots.map(|lot| session.shape(cx.me, Slot::Lot(*lot).purpose()));
            let each: usize = shapes.map(|shape| shape.delta_len(cx.committee)).sum();
            let transfer = cx.links.time_for(each.saturating_mul(losses.lots.len()));
            cx.after(&mut self.overdue, cx.wait(Wait::Overdue) + transfer)
        } else {
            cx.after(&mut self.stranded, cx.wait(Wait::Stranded))
        };
        if is_stranded {
            cx.motion(session, preprocessing::Motion::Stranded(attempt));
        }
    }

    /// Whether new stock would be ready well before the cut-off.
    fn has_time(&self, cx: &Cx, session: &Session) -> bool {
        let margin = cx.wait(Wait::Restock).max(2 * self.making);
        let is_far = match session.closing.cutoff {
            Cutoff::Manual => true,
            Cutoff::At(time) => cx.clock.unix + margin < Duration::from_secs(time),
        };
        is_far && !session.closing.seals.contains(cx.me)
    }
}
