//! What the ledger expects of the lots that are still being dealt, and how it insures against more loss.
//!
//! A lot that lacks dealers makes less than it was meant to, and a further round of lots takes five
//! trips. So that round opens as soon as the shortfall can be foreseen, and is made large enough to be
//! the last. A wrong forecast costs only time or bytes.

use super::{
    LotPhase, LotUse,
    sizing::{bytes, enough_dealers, planned_dealers, share_made, spare_kings},
};
use crate::{
    Limits,
    avss::state::awaited_in_vain,
    ledger::{Counters, Env, Session},
};
use tidewater_algebra::ring::Demand;
use tidewater_base::Committee;
use tidewater_sharing::reduction::Odds;

impl Session {
    pub(super) fn has_sealed_a_lot(&self) -> bool {
        self.has_made_a_lot() || self.lots_in_flight().any(|lot| lot.phase() != LotPhase::Dealing)
    }

    /// Until a lot is sealed, only the acks show who will deal. A party that more than t dealers have
    /// waited for in vain is unlikely to get its own dealing out, so lots do not count on it.
    pub(super) fn foresee_dealers(&self, env: &mut Env) {
        if self.has_sealed_a_lot() || self.lots_in_flight().next().is_none() {
            return;
        }
        let holdouts = awaited_in_vain(self.recent_dealings(), env.committee);
        let others = (env.committee.n - holdouts.len()).max(env.committee.quorum());
        env.record.late_dealers = env.record.late_dealers | holdouts;
        env.record.dealers = env.record.dealers.min(others);
    }

    /// The items that are made, and those that the lots in flight will add if no further party fails.
    pub fn expected_stock(
        &self,
        committee: Committee,
        limits: &Limits,
        record: &Counters,
    ) -> Demand {
        let scale = limits.sizing.scale;
        let mut coming = Demand::default();
        for lot in self.lots_in_flight() {
            match (lot.cut(), &lot.usage) {
                (Some(cut), _) => coming.add_all(&cut.candidates, lot.live_kings().len() as u64),
                // A lot that made more than was expected would overfill a cold session's window.
                (None, LotUse::Stock(wanted)) if self.terms.cold => coming.add_all(wanted, 1),
                (None, LotUse::Stock(wanted)) => {
                    let planned = planned_dealers(committee, limits, wanted, lot.enough);
                    let likely = record.dealers.min(planned);
                    let share = share_made(committee, &limits.sizing, planned, likely);
                    for (item, count) in wanted.iter() {
                        coming.add(item, count * share / scale);
                    }
                }
                (None, _) => {}
            }
        }
        let kept = coming.iter().map(|(item, count)| (item, Odds::of(item).kept(count)));
        kept.chain(self.made().iter()).collect()
    }

    /// Adds to the candidates that make up for a shortfall. The parties that caused it may have come
    /// back, only to fail again, and each time would cost a round of lots. So it allows for all but a
    /// quorum to fail, as far as a part of a lot goes.
    pub(super) fn insured(&self, env: &Env, wanted: Demand) -> Demand {
        if self.terms.cold || !self.has_fallen_short(env) {
            return wanted;
        }
        let sizing = &env.limits.sizing;
        let dealers = enough_dealers(env);
        let quorum = env.committee.quorum();
        // With only a quorum of dealers, and so of kings, a lot makes this share of its candidates.
        let least = share_made(env.committee, sizing, dealers, quorum).max(1);
        let needed = bytes(&wanted).max(1);
        let at_risk = needed.saturating_mul(sizing.scale - least) / least;
        let extra = at_risk.min(env.limits.lot_bytes / sizing.insured_one_in);
        let with_extra = |count: u64| {
            count + (u128::from(count) * u128::from(extra) / u128::from(needed)) as u64
        };
        wanted.iter().map(|(item, count)| (item, with_extra(count))).collect()
    }

    /// Whether some lot has lost more dealers or kings than it was planned to do without.
    ///
    /// Spoilt lots do not count. Liars would spoil whatever was added, until an audit has named them.
    pub(super) fn has_fallen_short(&self, env: &Env) -> bool {
        let has_fouls = self.lots_in_flight().any(|lot| !lot.foul_kings().is_empty());
        if has_fouls || self.online.attempt.setbacks.count > 0 {
            return false;
        }
        self.preprocessing.lots.values().any(|lot| {
            let Some(cut) = lot.cut() else { return false };
            lot.dealings.len() < lot.enough
                || lot.live_kings().len() + spare_kings(env) < cut.kings.len()
        })
    }

    /// A session whose stock is full has no use for the lots that are still in flight.
    pub(super) fn drop_surplus_lots(&mut self) {
        if self.is_enough(&self.made()) {
            let surplus: Vec<_> = self.lots_in_flight().map(|lot| lot.id).collect();
            if !surplus.is_empty() {
                self.remove_lots(|lot| surplus.contains(&lot.id));
            }
        }
    }
}
