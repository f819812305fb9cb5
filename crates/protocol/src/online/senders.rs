//! Whom to ask for the data of one hop.
//!
//! A hop ends when 2t+1 parties have answered and t of them have sent a row. So each peer is asked
//! for as many rows, by all receivers together, as its link can deliver by a common deadline. Near
//! peers carry more while rows are short, and all carry alike when the links are the bottleneck.
//! Whatever a liar claims, it is at worst always asked, and then replaced.

use crate::context::{cx::Cx, ranking::spare_peers};
use std::time::Duration;
use tidewater_base::{Committee, Party, PartySet};

/// The rate assumed of a link that has not said, in bytes a second.
const USUAL_RATE: f64 = 125e6;
/// The part of a link that one hop can count on. Parity, the log and the next hop take the rest.
const LINK_SHARE: f64 = 0.7;
/// The seconds that spare rows may add to a hop of the evaluation. A shortfall costs a second.
const SPARE_SECONDS: f64 = 0.01;
/// What they may add if that is enough to bear the death of t parties, in this many first steps. Their senders
/// are picked while the links are idle, when silence does not yet tell who has just died.
const COVER_SECONDS: f64 = 0.035;
const COVERED_STEPS: u64 = 4;
/// What they may add on a night on which parties have failed already.
const WARY_SECONDS: f64 = 0.045;
/// Spare rows that are always worth their bytes. With fewer, one paused bank sets the pace.
const LEAST_SPARES: usize = 3;
/// The doubt of a doubtful peer, and of a silent one. Each row that a peer was late with adds a half.
const DOUBTFUL: f32 = 2.0;
const SILENT: f32 = 30.0;
/// No deadline lies further than this many seconds beyond the delay of a quorum.
const LATEST: f64 = 1e4;
/// The halvings that narrow that range down to a few microseconds.
const BISECTIONS: usize = 32;

/// A peer that may be asked.
#[derive(Clone, Copy)]
struct Supplier {
    party: Party,
    /// The peer's round trip in seconds. Only differences count, and this party's own delay
    /// cancels.
    delay: f64,
    /// In bytes a second.
    rate: f64,
    /// From 0 to 1, and lower for a peer that has let this party wait.
    trust: f64,
}

/// The peers that may be asked, with what is known of their links.
pub(super) struct Suppliers {
    committee: Committee,
    suppliers: Vec<Supplier>,
    /// The delay of the last peer that a hop needs an answer from.
    quorum_delay: f64,
    /// The median rate, or this party's own if that is lower.
    rate: f64,
    /// The further faults to expect: as many as there have been, since they come together.
    feared: usize,
}

impl Suppliers {
    pub fn among(cx: &Cx, parties: PartySet) -> Self {
        let doubtful = cx.doubtful();
        let silent = cx.silent();
        let supplier = |party| {
            let link = cx.links.to(party);
            let doubts = [(doubtful, DOUBTFUL), (silent, SILENT)].into_iter();
            let doubt: f32 = doubts.filter(|(set, _)| set.contains(party)).map(|(_, by)| by).sum();
            Supplier {
                party,
                delay: link.rtt.unwrap_or_default().as_secs_f64(),
                rate: link.incoming_mbit_s.map_or(USUAL_RATE, bytes_per_s),
                // So a doubtful peer is asked a ninth as often, and a silent one a thousandth.
                trust: f64::from(1.0 + doubt + cx.io.reputation.late_shares[party]).powi(-2),
            }
        };
        let suppliers = (parties & cx.others() & cx.io.reachable).iter().map(supplier).collect();
        let own_rate = cx.links.uplink_mbit_s.map_or(USUAL_RATE, bytes_per_s);
        let away = cx.others() - cx.io.reachable;
        let feared = (away | doubtful).len().min(cx.committee.t().saturating_sub(away.len()));
        Self { feared, ..Self::new(cx.committee, suppliers, own_rate) }
    }

    fn new(committee: Committee, mut suppliers: Vec<Supplier>, own_rate: f64) -> Self {
        // A hop needs 2t peers beside this party, and ranks count from 0. With all peers there, t more
        // lie above that rank. One of those t+1 is honest, so no rate counts for more than an honest one.
        let last_needed = 2 * committee.t() - 1;
        let highest = ranked(&suppliers, |supplier| supplier.rate, last_needed);
        suppliers.iter_mut().for_each(|supplier| supplier.rate = supplier.rate.min(highest));
        let quorum_delay = ranked(&suppliers, |supplier| supplier.delay, last_needed);
        let rate = ranked(&suppliers, |supplier| supplier.rate, suppliers.len() / 2).min(own_rate);
        Self { committee, suppliers, quorum_delay, rate, feared: 0 }
    }

    /// The rows of this size to ask for beyond the t that a hop needs, which may be of an evaluation's `step`.
    pub fn spares(&self, row_bytes: usize, step: Option<u64>) -> usize {
        let usual = spare_peers(self.committee);
        let Some(step) = step else { return usual };
        // The rows that the link carries in the time that spares may add. With t, the hop asks 2t.
        let rows_in = |seconds: f64| (seconds * self.rate / row_bytes.max(1) as f64) as usize;
        let t = self.committee.t();
        // Rows come from the nearest two thirds of the parties, and so do that many of the dead.
        let dead = 2 * t / 3 + 1;
        let cover = if step < COVERED_STEPS && dead <= rows_in(COVER_SECONDS) { dead } else { 0 };
        let wary = self.feared.min(t / 3).min(rows_in(WARY_SECONDS));
        rows_in(SPARE_SECONDS).max(cover).max(wary).max(LEAST_SPARES).min(t).max(usual)
    }

    /// Whether t copies of a whole batch come before a second hop would.
    pub fn can_carry_whole(&self, bytes: usize) -> bool {
        // A hop is the round trip to a quorum, less the way out from this party. That is taken to be
        // half of the shortest round trip.
        let way_out = ranked(&self.suppliers, |supplier| supplier.delay, 0) / 2.0;
        self.time_for(self.committee.t() * bytes).as_secs_f64() < self.quorum_delay - way_out
    }

    /// How long a hop takes in which every party receives this many bytes, beyond its delay.
    pub fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / (self.rate * LINK_SHARE))
    }

    /// Picks `count` peers, or all. Receivers whose `offsets` are spread evenly from 0 to 1 load
    /// each peer just as planned.
    pub fn pick(&self, count: usize, row_bytes: usize, offset: f64) -> PartySet {
        // Systematic sampling: lay the chances end to end from `offset`, and pick each peer whose
        // stretch crosses a whole number.
        let mut due = offset;
        let mut picked = PartySet::default();
        for (supplier, chance) in self.suppliers.iter().zip(self.chances(count, row_bytes)) {
            due += chance;
            if due >= 1.0 {
                due -= 1.0;
                picked.insert(supplier.party);
            }
        }
        // Rounding may leave one short.
        let rest = self.suppliers.iter().filter(|supplier| !picked.contains(supplier.party));
        let best = rest.max_by(|a, b| a.trust.total_cmp(&b.trust)).filter(|_| picked.len() < count);
        picked | best.map(|supplier| supplier.party).into_iter().collect()
    }

    /// How likely each peer is to be asked. They add up to `count`.
    fn chances(&self, count: usize, row_bytes: usize) -> Vec<f64> {
        // Trust counts only beside that of the best few. If all are doubted alike, none is.
        let enough_trust =
            -ranked(&self.suppliers, |supplier| -supplier.trust, count.max(self.committee.t()));
        // What a peer would send if every receiver asked it. Its chance is the part of that which
        // its link can deliver between its delay and the deadline.
        let all_rows = (self.committee.n * row_bytes.max(1)) as f64;
        let by = |deadline: f64| {
            let chance = move |supplier: &Supplier| {
                let rows = (deadline - supplier.delay) * supplier.rate * LINK_SHARE / all_rows;
                rows.clamp(0.0, 1.0) * (supplier.trust / enough_trust).min(1.0)
            };
            self.suppliers.iter().map(chance)
        };
        // Bisects for the deadline at which the chances add up to `count`. The hop waits for a quorum's
        // answers anyway, so none is earlier than that.
        let mut early = self.quorum_delay;
        let mut late = self.quorum_delay + LATEST;
        for _ in 0..BISECTIONS {
            let middle = early.midpoint(late);
            if by(middle).sum::<f64>() < count as f64 {
                early = middle;
            } else {
                late = middle;
            }
        }
        // If even the earliest deadline gives more than `count`, all peers are spared alike.
        let scale = (count as f64 / by(late).sum::<f64>()).min(1.0);
        by(late).map(|chance| chance * scale).collect()
    }
}

/// The key with `rank` others below it, or the highest.
fn ranked(suppliers: &[Supplier], key: fn(&Supplier) -> f64, rank: usize) -> f64 {
    let mut keys: Vec<_> = suppliers.iter().map(key).collect();
    keys.sort_by(f64::total_cmp);
    keys.get(rank).or(keys.last()).copied().unwrap_or(1.0)
}

fn bytes_per_s(mbit_s: f64) -> f64 {
    (mbit_s * 125e3).max(1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 100 receivers ask each of 99 peers, whose delays are 50 to 400 ms.
    fn loads(row_bytes: usize, change: impl Fn(&mut Supplier)) -> Vec<usize> {
        let supplier = |party| {
            let delay = 0.05 + 0.35 * party as f64 / 98.0;
            let mut supplier = Supplier { party, delay, rate: USUAL_RATE, trust: 1.0 };
            change(&mut supplier);
            supplier
        };
        let suppliers =
            Suppliers::new(Committee { n: 100 }, (0..99).map(supplier).collect(), USUAL_RATE);
        let picks: Vec<_> =
            (0..100).map(|me| suppliers.pick(36, row_bytes, me as f64 / 100.0)).collect();
        assert!(picks.iter().all(|picked| picked.len() == 36));
        (0..99).map(|party| picks.iter().filter(|picked| picked.contains(party)).count()).collect()
    }

    #[test]
    fn short_rows_come_from_the_peers_that_the_hop_waits_for_anyway() {
        let loads = loads(1000, |_| ());
        assert!(loads[..65].iter().all(|load| (53..=58).contains(load)), "{loads:?}");
        assert!(loads[66..].iter().all(|&load| load <= 1), "{loads:?}");
    }

    #[test]
    fn the_nearest_bank_takes_the_last_step_whole_unless_links_are_narrow() {
        let at_rate = |rate| {
            let supplier = |party| {
                let delay = 0.1 + 0.35 * party as f64 / 98.0;
                Supplier { party, delay, rate, trust: 1.0 }
            };
            let suppliers =
                Suppliers::new(Committee { n: 100 }, (0..99).map(supplier).collect(), rate);
            suppliers.can_carry_whole(556_000)
        };
        assert_eq!([0.9, 0.1].map(|share| at_rate(share * USUAL_RATE)), [true, false]);
    }

    /// How many of 100 receivers lack rows if these peers die after they were asked.
    fn short(row_bytes: usize, feared: usize, dead: PartySet) -> usize {
        let supplier = |party| {
            let delay = 0.05 + 0.35 * party as f64 / 98.0;
            Supplier { party, delay, rate: 0.9 * USUAL_RATE, trust: 1.0 }
        };
        let all = Suppliers::new(Committee { n: 100 }, (0..99).map(supplier).collect(), USUAL_RATE);
        let all = Suppliers { feared, ..all };
        let count = 33 + all.spares(row_bytes, Some(0));
        let live = |me: usize| all.pick(count, row_bytes, me as f64 / 100.0) - dead;
        (0..100).filter(|me| live(*me).len() < 33).count()
    }

    #[test]
    fn a_short_first_step_bears_the_death_of_a_third() {
        let dead = (1..99).step_by(3).collect();
        assert_eq!([140_000, 460_000].map(|row_bytes| short(row_bytes, 0, dead)), [0, 100]);
    }

    #[test]
    fn a_wide_step_bears_as_many_faults_as_the_night_has_had() {
        let dead = [4, 7, 10, 31, 34, 56, 59, 62, 65, 68, 83].into_iter().collect();
        assert!(short(460_000, 0, dead) > 50);
        assert_eq!(short(460_000, 11, dead), 0);
    }

    #[test]
    fn narrow_links_share_the_load_by_their_rates() {
        let even = loads(400_000, |supplier| supplier.rate /= 10.0);
        assert!(even.iter().all(|load| (32..=41).contains(load)), "{even:?}");
        let mixed =
            loads(400_000, |supplier| supplier.rate /= if supplier.party < 8 { 50.0 } else { 1.0 });
        assert!(mixed[..8].iter().all(|&load| load <= 3), "{mixed:?}");
    }

    #[test]
    fn a_peer_gains_nothing_by_its_claimed_rate_and_loses_by_being_late() {
        let honest = loads(400_000, |_| ());
        assert_eq!(loads(400_000, |s| s.rate *= if s.party % 3 == 1 { 1e6 } else { 1.0 }), honest);
        let late =
            loads(1000, |supplier| supplier.trust = if supplier.party < 33 { 0.001 } else { 1.0 });
        assert!(late[..33].iter().all(|&load| load <= 1), "{late:?}");
    }
}
