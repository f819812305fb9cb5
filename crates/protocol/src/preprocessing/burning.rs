//! When the ledger burns a lot to find who lied, and what its dealers then owe.
//!
//! A slice fails only if its king cheats or is lied to. So once more than t kings have failed, some
//! honest one was lied to, and an audit will name a liar.
//!
//! To burn a lot wastes its good slices, so the ledger does that in only two cases.
//!
//! - **The lot is ruined.** More than t of its slices have failed, and at most t are good.
//! - **The lot is *thin*, and a burn is due.** Liars could avoid the first case by spoiling just t
//!   slices of each lot, and holding their own slices back. So the ledger keeps the set of kings
//!   that have failed in any lot since the last burn. To that set it adds the kings that this lot
//!   closed without. The lot is thin if the set now has more than t kings, and some slice of this
//!   lot has failed. That can also happen when no honest king was lied to. So thin lots are burnt
//!   ever more rarely, for as long as those audits find no liar.
//!
//! Several lots are in flight at once, and the same liars may have spoilt them all. One audit is
//! enough for those. So after a burn, the lots that were already sealed are not burnt, until t+1
//! kings have blamed a further party.
//!
//! Liars whose answers are always corrected spoil nothing, but they cost the kings time, and a
//! correction is no proof against them. So once t+1 kings report that they have corrected an
//! answer, the ledger opens one tiny *trial* lot, only to burn it. That names whoever lies in it. A
//! liar can escape by answering truly in the trial, so nothing rests on it.
//!
//! A debt that is unpaid when its attempt ends stays in the ledger, until 8 sessions have been
//! sealed since the dealer last came to owe. It then has one effect: a king that cannot decode its
//! answers tries again without those of such parties.
//!
//! A trial leaves no debts.

use super::{Cut, LotPhase, LotState, LotUse};
use crate::{
    BlobId, LotId, Rejected,
    ledger::{Env, Session},
};
use std::collections::BTreeMap;
use tidewater_base::{Party, PartySet};
use tidewater_sharing::reduction::Dropped;

/// What a lot's check has found, or its closing if it needs none.
pub(super) struct Grading {
    pub cut: Cut,
    /// The kings whose slices passed, each with the blob of its products.
    pub good: BTreeMap<Party, Option<BlobId>>,
    pub dropped: Dropped,
    /// The kings that gave up, or whose slices did not pass. Those that were late are not among them.
    pub failed: PartySet,
}

impl Session {
    /// Puts a graded lot on the tape, unless finding a liar is worth more than its good slices.
    pub(super) fn decide(&mut self, env: &mut Env, id: LotId, grading: Grading) {
        let Grading { cut, good, dropped, failed } = grading;
        let t = env.committee.t();
        let blamed = env.record.blamed(env.committee).len();
        // No king has heard an answer for a lot that is still dealt, so that belongs to the next round.
        let unsealed = self.lots_in_flight().find(|lot| lot.phase() == LotPhase::Dealing);
        let next_round =
            unsealed.map_or(env.record.next_id.id(), |lot| lot.id).max(LotId(id.0 + 1));
        let may_burn = self.may_burn(id, blamed, t);
        let record = &mut *env.record;
        let setbacks = &mut self.online.attempt.setbacks;
        let passed: PartySet = good.keys().copied().collect();
        record.spoilage.failed = record.spoilage.failed | failed;
        record.bad_kings = record.bad_kings - passed;
        // If more than t failed, an honest king was lied to, so a failure says nothing of its king.
        if failed.len() <= t {
            record.bad_kings = record.bad_kings | failed;
        }

        // Late slices and earlier failures count too. Otherwise liars could spoil t slices of every
        // lot, and keep their own back or turn to other kings.
        let is_thin =
            !failed.is_empty() && (record.spoilage.failed | (cut.kings - passed)).len() > t;
        let is_ruined = failed.len() > t && good.len() <= t;
        let mut is_due = false;
        if is_thin && id >= setbacks.counted_at {
            setbacks.count += 1;
            setbacks.counted_at = next_round;
            let is_its_turn = record.spoilage.counts_a_burn(blamed, env.limits.max_burn_gap);
            // Once t are blamed, an audit has nobody left to name, and would only waste good slices.
            is_due = is_its_turn && blamed < t;
        }
        if (is_ruined || is_due) && may_burn {
            setbacks.blamed_at_burn = Some(blamed);
            setbacks.burnt_at = next_round;
            record.spoilage.failed = PartySet::default();
            let dealers = self.preprocessing.lots[&id].dealings.keys();
            dealers.for_each(|dealer| record.spoilage.charge(*dealer, record.sealed));
            self.burn(id);
            self.online.attempt.moved();
        } else {
            self.put_on_tape(id, cut, good, dropped);
        }
    }

    /// One audit is enough for the lots that were sealed with it. Once that has named somebody, other
    /// liars may spoil them, and can be named in turn. Of t at most, so many are `blamed` now.
    pub(super) fn may_burn(&self, id: LotId, blamed: usize, t: usize) -> bool {
        let setbacks = &self.online.attempt.setbacks;
        id >= setbacks.burnt_at || setbacks.blamed_at_burn < Some(blamed) && blamed < t
    }

    pub(super) fn burn(&mut self, id: LotId) {
        self.enter(id, LotState::Burnt { seeds: BTreeMap::new(), refutations: BTreeMap::new() });
        self.online.attempt.setbacks.burnt.push(id);
        self.drop_blobs(id);
    }

    pub(super) fn confess(
        &mut self,
        env: &mut Env,
        dealer: Party,
        id: LotId,
        seed: [u8; 32],
    ) -> Result<(), Rejected> {
        let lot = self.preprocessing.lots.get_mut(&id).ok_or(Rejected::NoLot)?;
        let LotState::Burnt { seeds, .. } = &mut lot.state else {
            return Err(Rejected::WrongPhase);
        };
        Rejected::WrongAuthor.unless(lot.dealings.contains_key(&dealer))?;
        Rejected::Repeated.unless(!seeds.contains_key(&dealer))?;
        seeds.insert(dealer, seed);
        if let LotUse::Stock(_) = lot.usage {
            env.record.spoilage.credit(dealer);
        }
        Ok(())
    }

    pub(super) fn refute(
        &mut self,
        env: &mut Env,
        author: Party,
        id: LotId,
        dealer: Party,
    ) -> Result<(), Rejected> {
        let lot = self.preprocessing.lots.get_mut(&id).ok_or(Rejected::NoLot)?;
        let LotState::Burnt { seeds, refutations } = &mut lot.state else {
            return Err(Rejected::WrongPhase);
        };
        Rejected::WrongPhase.unless(seeds.contains_key(&dealer))?;
        let refuters = refutations.entry(dealer).or_default();
        let is_new = refuters.insert(author);
        Rejected::Repeated.unless(is_new)?;
        // The (t+1)th refuter makes sure of an honest one, so the confession no longer pays the debt.
        if refuters.len() == env.committee.t() + 1 && matches!(lot.usage, LotUse::Stock(_)) {
            env.record.spoilage.charge(dealer, env.record.sealed);
        }
        Ok(())
    }

    pub(super) fn blame(
        &mut self,
        env: &mut Env,
        king: Party,
        liar: Party,
    ) -> Result<(), Rejected> {
        Rejected::Malformed.unless(liar < env.committee.n)?;
        let is_new = env.record.blames.entry(liar).or_default().insert(king);
        Rejected::Repeated.unless(is_new)?;
        // Its slices were lost through no fault of its own.
        if self.online.attempt.setbacks.count > 0 {
            env.record.bad_kings.remove(king);
            env.record.late_kings.remove(king);
        }
        Ok(())
    }
}
