//! The books and lots of a session that a party takes now, as far as its disk has the space.
//!
//! A lot in the making takes several times as much as its items, and more again if members fail. So a party takes the
//! oldest lots that fit even at their worst, and the next as those are finished. All parties have the same order, so
//! a quorum works on the oldest one. That one is taken as long as what the ledger has named of it fits.

use super::room::Space;
use crate::{
    LotId, Vacancy,
    avss::{Slot, holdings::Holdings},
    context::cx::Cx,
    dispersal::blobs::Blobs,
    ledger::{Dealing, Lot, LotPhase, LotUse, Session},
};
use tidewater_sharing::{
    blob::fragment_len,
    reduction::{Layout, Stage},
};

/// Further lots leave one part in so many of a session's run to its evaluation.
const FOR_EVALUATION: u64 = 8;

/// The kinds of lot that a party helps with.
#[derive(Clone, Copy, Default, PartialEq)]
enum LotKinds {
    #[default]
    All,
    Masks,
    /// The mask lots that end with the session. To vouch for the masks of kept arrays is to take
    /// their night up.
    PassingMasks,
}

/// The lots of a session that a party has the room to help with.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct LotRoom {
    kinds: LotKinds,
    /// The oldest lot of stock that waits for disk. So do all later ones.
    end: Option<LotId>,
}

impl LotRoom {
    pub fn of(space: Space, session: &Session, portion: Portion) -> Self {
        let kinds = match space {
            Space::ForTwoStocks => LotKinds::All,
            Space::ForOneStock if session.preprocessing.refill.is_none() => LotKinds::All,
            Space::ForOneStock => LotKinds::Masks,
            _ => LotKinds::PassingMasks,
        };
        Self { kinds, end: portion.end }
    }

    pub fn takes_stock(self) -> bool {
        self.kinds == LotKinds::All
    }

    pub fn has_disk_for(self, lot: &Lot) -> bool {
        !matches!(lot.usage, LotUse::Stock(_)) || self.end.is_none_or(|end| lot.id < end)
    }

    pub fn takes(self, lot: &Lot) -> bool {
        match self.kinds {
            LotKinds::All => self.has_disk_for(lot),
            LotKinds::Masks => lot.is_masks(),
            LotKinds::PassingMasks => lot.is_masks() && !matches!(lot.usage, LotUse::Keep),
        }
    }
}

/// What the free space leaves out of a session. By default that is nothing.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Portion {
    /// The oldest lot of stock that waits.
    end: Option<LotId>,
    /// Whether that is the oldest which this party has yet to finish.
    is_without_lots: bool,
    pub is_without_books: bool,
}

/// What a party has saved of a session.
pub(crate) struct Saved<'a> {
    pub session: &'a Session,
    pub holdings: &'a Holdings,
    pub blobs: &'a Blobs,
}

/// The bytes that a party has yet to save of something.
#[derive(Default)]
struct Lacked {
    /// Of what the ledger has named.
    named: u64,
    /// Of all that it may come to name.
    most: u64,
}

impl Portion {
    /// Takes a session's part out of what is `left`. `unfinished` are the lots of stock that this party would work on.
    pub fn take(cx: &Cx, saved: &Saved, mut unfinished: Vec<&Lot>, left: &mut Vacancy) -> Self {
        let session = saved.session;
        let books = saved.lacked_of_books(cx);
        // A turn saves no more of them than it checks.
        let at_once = books.named.min(cx.limits.tuning.checked_bytes as u64);
        let mut portion = Self { is_without_books: left.free <= at_once, ..Self::default() };
        let evaluation = session.terms.disk.run / FOR_EVALUATION;
        let mut spare = left.free.min(left.offered).saturating_sub(books.most + evaluation);
        unfinished.sort_by_key(|lot| lot.id);
        for (nth, lot) in unfinished.into_iter().enumerate() {
            let Lacked { named, most } = saved.lacked_of_lot(cx, lot);
            if if nth == 0 { named >= left.free } else { most > spare } {
                (portion.end, portion.is_without_lots) = (Some(lot.id), nth == 0);
                break;
            }
            spare = spare.saturating_sub(most);
            *left = left.without(most);
        }
        portion
    }

    /// Whether something waits that only more free space lets go on.
    pub fn is_starved(self) -> bool {
        self.is_without_lots || self.is_without_books
    }
}

impl Saved<'_> {
    fn lacks(&self, cx: &Cx, dealing: &Dealing) -> bool {
        !self.holdings.holds(dealing.id) && !dealing.seeded.contains(cx.me)
    }

    /// Of the banks' books, without corrections that are yet to come.
    fn lacked_of_books(&self, cx: &Cx) -> Lacked {
        let (session, each) = (self.session, self.session.terms.disk.banks_book);
        let inputs = session.input_ids().map(|id| &session.avss.dealings[&id]);
        let named = inputs.filter(|input| self.lacks(cx, input)).count() as u64;
        let to_come =
            if session.takes_books() { cx.committee.n - session.filings.len() } else { 0 };
        Lacked {
            named: each.saturating_mul(named),
            most: each.saturating_mul(named + to_come as u64),
        }
    }

    /// Of a lot's dealings, the fragments of t members' Δ of each, its products and its items.
    fn lacked_of_lot(&self, cx: &Cx, lot: &Lot) -> Lacked {
        let (session, committee) = (self.session, cx.committee);
        let fragment = |len: u64| fragment_len(committee, len) as u64;
        let shape = session.shape(cx.me, Slot::Lot(lot.id).purpose());
        let (delta, t) = (shape.delta_len(committee) as u64, committee.t() as u64);
        let mut lacked = Lacked::default();
        let mut add = |named: u64, most: u64| {
            lacked.named += named;
            lacked.most += most;
        };
        for dealing in lot.dealings.values().map(|id| &session.avss.dealings[id]) {
            let own = if self.lacks(cx, dealing) { delta } else { 0 };
            add(own, own);
            if !dealing.complete {
                let blobs = dealing.dispersed.values();
                let held = blobs.clone().filter(|id| self.blobs.fragments.has(**id)).count() as u64;
                let named = blobs.count() as u64;
                add((named - held) * fragment(delta), (named.max(t) - held) * fragment(delta));
            }
        }
        if let Some(cut) = lot.cut() {
            let (len, kings) = (cut.length(Stage::Product) as u64, lot.live_kings());
            let is_here =
                |king: &usize| lot.product(*king).is_some_and(|it| self.blobs.wholes.has(it));
            let lacking = (kings.len() - kings.iter().filter(is_here).count()) as u64;
            let products = lacking * (len + fragment(len));
            let items = cut.candidates.bytes() * kings.len() as u64;
            add(
                if lot.phase() == LotPhase::Decided { products + items } else { products },
                products + items,
            );
        } else if let LotUse::Stock(candidates) = &lot.usage {
            let to_come = (committee.n - lot.dealings.len()) as u64;
            let products = Layout::new(candidates).answer_bytes(Stage::Product) as u64;
            // As few as a quorum's slices may be meant to make it all.
            let slices = (products + fragment(products) + candidates.bytes()) * committee.n as u64;
            add(0, to_come * (delta + t * fragment(delta)) + slices / committee.quorum() as u64);
        }
        lacked
    }
}
