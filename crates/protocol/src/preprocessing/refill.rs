//! A refill: the next attempt's stock, made while a full one stays in place.
//!
//! Most nights can do without a party that lacks its shares. So a seal that comes during a refill finds
//! the old stock, and loses no time. The new lots are on no tape, and so nothing is opened under them,
//! until the one commit that drops the old lots and begins the next attempt.
//!
//! After such a seal the refill rests. Its attempt then begins only if the present one stands
//! still.

use super::{Lot, Refill, Setbacks};
use crate::{
    AttemptId, LotId, Rejected,
    ledger::{Attempt, BlobKind, Counters, Env, Session},
};
use std::collections::BTreeMap;
use tidewater_algebra::ring::Demand;
use tidewater_base::Party;

impl Session {
    /// Whether the tape has all that is wanted so far.
    pub fn is_stocked(&self) -> bool {
        self.is_enough(&self.online.attempt.stock)
    }

    pub(super) fn is_enough(&self, stock: &Demand) -> bool {
        self.wanted().iter().all(|(item, count)| stock.get(item) >= count)
    }

    /// The refill, while lots are made for it. It rests from the seal on, which leaves the links to the evaluation.
    pub(crate) fn refill_under_way(&self) -> Option<&Refill> {
        self.preprocessing.refill.as_ref().filter(|_| !self.is_sealed())
    }

    /// The stock that the lots in flight will add to.
    pub(super) fn made(&self) -> Demand {
        match self.refill_under_way() {
            Some(refill) => refill.made.values().flat_map(Demand::iter).collect(),
            None => self.online.attempt.stock.clone(),
        }
    }

    /// Whether any lot of that stock is decided, other than burnt ones.
    pub(super) fn has_made_a_lot(&self) -> bool {
        let on_tape = self.online.attempt.tape.len();
        self.refill_under_way().map_or(on_tape, |refill| refill.made.len()) > 0
    }

    /// Whether the ledger takes votes for a refill. A cold session is one that must spare the disk.
    pub(crate) fn may_refill(&self) -> bool {
        let is_open = !self.is_sealed() && !self.terms.cold && self.preprocessing.refill.is_none();
        is_open && self.needs_new_stock() && self.is_stocked()
    }

    pub(super) fn ask_refill(&mut self, author: Party, attempt: AttemptId) -> Result<(), Rejected> {
        self.online.attempt.named(attempt)?;
        Rejected::WrongPhase.unless(self.may_refill())?;
        Rejected::Repeated.unless(self.online.attempt.setbacks.wants_refill.insert(author))
    }

    /// Replaces a tainted attempt, or begins the stock that will.
    pub(crate) fn renew_attempt(&mut self, env: &mut Env) {
        let (attempt, quorum) = (&self.online.attempt, env.committee.quorum());
        // Any other new attempt costs the adversary a conviction or a rationed loss, so they are few.
        let has_stalled = attempt.tainted && attempt.stalls.len() >= quorum;
        let is_refilled = self.refill_under_way().is_some() && self.is_enough(&self.made());
        if let Some(refill) = self.preprocessing.refill.take_if(|_| has_stalled || is_refilled) {
            self.begin_attempt_on(env.record, refill);
        } else if has_stalled {
            self.begin_attempt(env.record, attempt.number + 1);
        } else if self.may_refill() && attempt.setbacks.wants_refill.len() >= quorum {
            self.begin_refill(env.record);
        }
    }

    /// All but the tape and the pads goes, as with a new attempt: a repair may be stuck on a lost share too.
    fn begin_refill(&mut self, record: &Counters) {
        let kept = Vec::from_iter(self.online.attempt.tape.iter().map(|entry| entry.lot));
        self.remove_lots(|lot| !kept.contains(&lot.id) && !lot.is_of_annex());
        self.online.attempt.setbacks = Setbacks { needs_new_stock: true, ..Setbacks::default() };
        self.online.attempt.moved();
        self.preprocessing.refill =
            Some(Refill { from: record.next_id.id(), made: BTreeMap::new() });
    }

    /// The attempt gets its id only now. A party that lags takes a later id for one that is yet to come.
    fn begin_attempt_on(&mut self, record: &mut Counters, refill: Refill) {
        self.remove_lots(|lot| lot.id < refill.from || lot.is_of_annex());
        self.blobs.retain(|_, blob| blob.kind != BlobKind::Opened);
        let next = Attempt::new(record, self.online.attempt.number + 1);
        let Attempt { setbacks, .. } = std::mem::replace(&mut self.online.attempt, next);
        self.online.attempt.setbacks = Setbacks { needs_new_stock: false, ..setbacks };
        refill.made.iter().for_each(|(lot, items)| self.extend_tape(*lot, items));
    }

    /// The decided lots of a refill.
    pub(super) fn refilled_lots<'a>(&'a self, refill: &'a Refill) -> impl Iterator<Item = &'a Lot> {
        refill.made.keys().map(|id| &self.preprocessing.lots[id])
    }

    /// Whether this lot is decided, and waits for the next attempt.
    pub(crate) fn is_refilled(&self, lot: LotId) -> bool {
        self.preprocessing.refill.as_ref().is_some_and(|refill| refill.made.contains_key(&lot))
    }
}
