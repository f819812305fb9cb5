//! The check of a closed lot: two openings shared by all its slices, then a grade for each.

use super::stock::{Ingredients, Stockroom};
use super::{Cut, Lot, LotState, Motion};
use crate::{
    Batch, LotId,
    context::{
        cx::{Cx, Timer},
        serving::Serve,
        waits::Wait,
    },
    ledger::Session,
    online::opener::{Opener, Subscription},
};
use tidewater_algebra::ring;
use tidewater_base::PartySet;
use tidewater_sharing::reduction::{Check, Dropped, Grade, Layout, Published, Stage};

pub(super) struct Checking {
    openers: [Opener; 2],
    phase: CheckPhase,
    hold: GradeHold,
}

/// A grade's wait for the grades of other lots.
#[derive(Default)]
pub(super) struct GradeHold {
    timer: Timer,
    is_over: bool,
}

impl GradeHold {
    /// Whether to vote, from now on, given whether another grade is about to be found.
    pub fn is_over(&mut self, cx: &mut Cx, is_followed: bool) -> bool {
        if !self.is_over {
            self.is_over = !is_followed || cx.after(&mut self.timer, cx.wait(Wait::Grades));
        }
        self.is_over
    }
}

enum CheckPhase {
    /// The lot is not closed, or this party lacks its shares or a product.
    Waiting,
    First(Check),
    Second(Check),
    Found(PartySet, Dropped),
}

impl Checking {
    /// Subscribes to the openings, which can be done before the lot closes.
    pub fn new(cx: &Cx, lot: LotId, cut: &Cut) -> Self {
        let bytes = cut.kings.len() * Layout::new(&cut.candidates).opened_bytes();
        let openers = [0, 1].map(|round| Opener::new(cx, Batch::Check(lot, round), bytes));
        Self { openers, phase: CheckPhase::Waiting, hold: GradeHold::default() }
    }

    /// Starts the check of a lot that is closed, unless it has started.
    pub fn start(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        lot: &Lot,
        stock: &mut Stockroom,
        from: &mut Ingredients,
    ) {
        if let CheckPhase::Waiting = self.phase
            && let Some(mut check) = prepare(cx, session, lot, stock, from)
        {
            stock.drop_shares(lot.id);
            self.openers[0].start(cx, check.first());
            self.phase = CheckPhase::First(check);
        }
    }

    pub fn advance(&mut self, cx: &mut Cx, session: &Session, lot: &Lot) {
        let first = self.openers[0].advance(cx, session);
        self.phase = match (std::mem::replace(&mut self.phase, CheckPhase::Waiting), first) {
            (CheckPhase::First(check), Some(opened)) => {
                self.openers[1].start(cx, check.second(&opened));
                CheckPhase::Second(check)
            }
            (phase, _) => phase,
        };
        let second = self.openers[1].advance(cx, session);
        if let (CheckPhase::Second(check), Some(opened)) = (&self.phase, second) {
            let Grade { good, dropped } = check.grade(&opened);
            let good = lot.live_kings().iter().zip(good).filter(|(_, good)| *good);
            self.phase = CheckPhase::Found(good.map(|(king, _)| king).collect(), dropped);
        }
    }

    /// Whether only the last opening stands between it and its grade.
    pub fn is_ending(&self) -> bool {
        matches!(self.phase, CheckPhase::Second(_))
    }

    /// Votes for the grade that it has found. That waits a moment if another check `is_ending`.
    pub fn vote(&mut self, cx: &mut Cx, session: &Session, lot: &Lot, is_followed: bool) {
        if let (CheckPhase::Found(good, dropped), LotState::Checking { grades, .. }) =
            (&self.phase, &lot.state)
            && !grades.contains_key(&cx.me)
            && self.hold.is_over(cx, is_followed)
        {
            cx.motion(session, Motion::Grade(lot.id, *good, dropped.clone()));
        }
    }

    pub fn serve(&mut self, round: u8, wanted: Subscription) -> Serve {
        let opener = self.openers.get_mut(usize::from(round));
        opener.map_or(Serve::Never, |opener| opener.serve(wanted))
    }
}

fn prepare(
    cx: &mut Cx,
    session: &Session,
    lot: &Lot,
    stock: &mut Stockroom,
    from: &mut Ingredients,
) -> Option<Check> {
    let LotState::Checking { cut, ready, .. } = &lot.state else { return None };
    let products = stock.make_candidates(cx, from, lot, lot.live_kings())?;
    let (shares, candidates) = stock.candidates(lot.id)?;
    let extents = shares.layout().answer(Stage::Product);
    let products = products.iter().map(|bytes| ring::borrow(&extents, bytes));
    let products = products.collect::<Option<Vec<_>>>()?;
    let published = ready.iter().zip(&products).map(|((king, (_, proof)), products)| {
        Some(Published {
            place: cut.place(*king),
            name: session.slice_name(lot, *king)?,
            products: ring::views(products),
            posted: proof,
            candidates: &candidates[king],
        })
    });
    Some(Check::new(shares, &published.collect::<Option<Vec<_>>>()?))
}
