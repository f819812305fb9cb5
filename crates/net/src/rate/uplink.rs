//! Learns the rate of the node's own uplink, from what all its links report.
//!
//! A full uplink shows on every link, and a narrow peer or a liar only on its own. So the budget
//! has a minimum, which only t+1 links can lower: to half of the (t+1)th lowest estimate if they
//! are all congested, or by a small step if they at least see a queue. Above the minimum, the links
//! that carried most of the frames decide. The budget rises by trials, and each that holds lifts
//! the minimum.

use super::{
    report::WORTH_REPORTING,
    stretch::Proof,
    tally::{Assessment, LossTally, Sample},
};
use std::{
    cmp::Reverse,
    time::{Duration, Instant},
};

/// Bytes a second.
const MIN_BUDGET: f64 = 32_000.0;
/// Below this many bytes a second, each report takes seconds to earn, so trials would need minutes to find
/// that a bad spell has ended. Such a budget is learnt afresh before new work, once it has stood so long.
const CRAWL: f64 = 250_000.0;
const LEAST_CRAWL: Duration = Duration::from_secs(5);
/// The most that one cut divides the budget by. A moment's outage looks like an uplink of nothing.
const DEEPEST_CUT: f64 = 16.0;
/// A cut that leaves less than this share is deep.
const DEEP_CUT: f64 = 0.7;
/// A cut leaves no more than this share.
const LEAST_CUT: f64 = 0.96;
/// The minimum for an honest link's estimate, which may be much too high.
const UNPROVEN_MINIMUM: f64 = 0.5;
/// The minimum for a proven rate.
const PROVEN_MINIMUM: f64 = 0.9;
/// The minimum for a budget at which t+1 links are troubled and most frames met congestion.
const SWAMPED_MINIMUM: f64 = 0.75;
/// The first and the largest share by which a trial raises the budget. Each success doubles it.
const FIRST_STEP: f64 = 0.06;
const LARGEST_STEP: f64 = 1.0;
/// The largest near the rate that the uplink last delivered. A budget a little above that fills the
/// queue too slowly to fail its trial, and a long step from there would swamp it.
const WARY_STEP: f64 = 0.2;
/// The largest at a crawl, where a proof is of so few frames that it may pass a budget that is too high.
const CRAWLING_STEP: f64 = 0.4;
/// A proven budget this many times that rate shows that the uplink has widened.
const WIDENED: f64 = 2.0;
/// The shortest and the longest rest before a trial. Each failure doubles it.
const SHORTEST_REST: Duration = Duration::from_secs(4);
const LONGEST_REST: Duration = Duration::from_secs(32);
/// A rise is proven once it could have filled a queue of this many seconds, and after no less.
const PROOF: f64 = 0.1;
const SHORTEST_PROOF: f64 = 0.25;
/// A receiver that lags is taken to have overflowed if it lost more than one in this many frames.
const OVERFLOW: u32 = 20;
/// A link's word holds for this long.
const VOTE_LIFE: Duration = Duration::from_secs(10);
/// After a cut the node rests until the queue has drained: no longer than this on the word of t
/// links, nor than that on anyone's.
const SHORT_PAUSE: Duration = Duration::from_millis(60);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A delay this long that a cut and its pause leave nearly as it was is no queue of ours.
const LONG_DELAY: Duration = Duration::from_millis(100);
const UNDRAINED: f64 = 0.8;
/// A budget at its minimum pauses for such a delay only this often, since t liars and one honest
/// peer with a queue of its own can call for that.
const BETWEEN_PAUSES: Duration = Duration::from_secs(10);
/// A queue that t links or fewer see, and that so many cuts do not end, may be their longer route.
const MAX_DRAINS: u32 = 4;
/// Deep trouble was a stall if one link for so many congested ones has since carried the budget.
const CONGESTED_PER_PROOF: usize = 8;
/// A cut aims this far below what was delivered.
const BACK_OFF: f64 = 0.98;

/// What congestion looks like. Any stall comes before a bottleneck, which has no end.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    /// It took frames that left at this time.
    Stall(Instant),
    Bottleneck,
}

/// What one link has seen since the budget last changed.
#[derive(Default)]
pub(crate) struct UplinkBallot {
    tally: LossTally,
    /// The frames sent, and those that were found clear and not clear.
    sent: f64,
    clear: f64,
    troubled: f64,
    /// When it last met a queue or congestion, unless it was clear since.
    troubled_at: Option<Instant>,
    queue: Duration,
    /// The frames found congested since it was clear, and the uplink's rate that they suggest.
    congested: f64,
    estimate: f64,
    /// Whether the estimate is from a timed sounding, which no outage can pass for.
    is_timed: bool,
    /// The last assessment was that over a quarter of the frames are lost.
    swamped: bool,
    /// The last change was a slight cut, so such an assessment counts from the last larger one on.
    lenient: bool,
    steady_from: u32,
    /// What the last congestion was like, unless only small messages have shown any.
    cause: Option<Cause>,
    pub proof: Option<Proof>,
    /// The frames that were reported on, but may have met a stall.
    pub kept_back: u32,
}

impl UplinkBallot {
    /// Starts afresh on the sources from `next` on. A small cut cannot cure such a loss, so
    /// word of that stays good, or a run of small cuts would keep it from ever being heard.
    pub fn renew(&mut self, next: u32, change: BudgetChange) {
        let lenient = matches!(change, BudgetChange::Fell { slightly: true, .. });
        let steady_from = if lenient { self.steady_from } else { next };
        let fresh =
            Self { tally: LossTally::starting_at(next), lenient, steady_from, ..Self::default() };
        let Self { troubled_at, congested, estimate, swamped, .. } = *self;
        *self = if lenient && swamped {
            Self { troubled_at, congested, estimate, swamped, ..fresh }
        } else {
            fresh
        };
    }

    pub fn sent(&mut self, frames: u32) {
        self.sent += f64::from(frames);
    }

    /// Takes a sample, and says whether it shows trouble.
    pub fn hear(&mut self, now: Instant, sample: &Sample) -> bool {
        let is_steady = sample.first.wrapping_sub(self.steady_from) as i32 >= 0;
        let swamped =
            self.lenient && is_steady && sample.lost > (sample.frames / 4).max(WORTH_REPORTING);
        let admitted = self.tally.admit(sample);
        // A timed rate holds whatever the budget has become since.
        let still_holds = swamped || sample.timed.is_some() && sample.is_heavy_loss();
        let Some(sample) = admitted.or(still_holds.then_some(*sample)) else {
            return false;
        };
        let met_queue = sample.has_queue() || sample.timed.is_some();
        if sample.lagged && !met_queue && sample.lost > sample.frames / OVERFLOW {
            // An overloaded host stalls many receivers at once, which says nothing about the uplink.
            self.sent -= f64::from(sample.frames);
            return false;
        }
        let Some((assessment, frames)) = self.tally.add(&sample) else { return false };
        self.swamped = matches!(assessment, Assessment::Congested(share) if share < 0.75);
        if assessment == Assessment::Clear {
            self.clear += frames;
            // Small messages get through between the bursts that fill the uplink.
            if sample.is_data {
                self.troubled_at = None;
                self.congested = 0.0;
            }
            return false;
        }
        if let Assessment::Congested(share) = assessment {
            self.congested += frames;
            // Small messages are too far apart to show when they were lost.
            if sample.is_data {
                self.cause = Some(sample.stalled_at.map_or(Cause::Bottleneck, Cause::Stall));
            }
            // If the uplink is at fault, every link loses this share of all that the node sends.
            let estimate = sample.timed.unwrap_or(sample.node_pace * share) * BACK_OFF;
            self.is_timed = sample.timed.is_some();
            // This keeps the mean of the estimates, each weighted by its frames.
            let weight = if self.is_timed { 1.0 } else { frames / self.congested };
            self.estimate += (estimate - self.estimate) * weight;
        }
        self.troubled += frames;
        self.troubled_at = Some(now);
        self.queue = sample.queue;
        true
    }
}

/// What the ballots of a roster with up to `t` liars add up to.
struct BallotCount {
    t: usize,
    /// The uplink's rate by each congested link, lowest first.
    estimates: Vec<f64>,
    /// The (t+1)th lowest of those that are timed.
    timed: Option<f64>,
    /// The queue on each troubled link, longest first. The congested links are among them.
    queues: Vec<Duration>,
    /// Whether over half of the frames that were sent were found so. Those kept back do not count against a rise.
    mostly_clear: bool,
    mostly_troubled: bool,
    mostly_congested: bool,
    /// Whether most congestion was like a stall, and the uplink has carried the budget since.
    has_come_clear: bool,
}

impl BallotCount {
    fn of(now: Instant, t: usize, budget: f64, ballots: &[&UplinkBallot]) -> Self {
        let frames =
            |of: fn(&UplinkBallot) -> f64| ballots.iter().map(|ballot| of(ballot)).sum::<f64>();
        let half = frames(|ballot| ballot.sent) / 2.0;
        let mut estimates = Vec::new();
        let mut timed = Vec::new();
        let mut queues = Vec::new();
        let mut causes = Vec::new();
        // A queue takes time to fill, so frames that were clear before it showed prove nothing.
        let mut clear = 0.0;
        for ballot in ballots {
            if ballot.troubled_at.is_some_and(|at| now - at < VOTE_LIFE) {
                queues.push(ballot.queue);
                if ballot.congested > 0.0 {
                    estimates.push(ballot.estimate);
                    causes.extend(ballot.cause);
                    timed.extend(ballot.is_timed.then_some(ballot.estimate));
                }
            } else {
                clear += ballot.clear;
            }
        }
        estimates.sort_by(f64::total_cmp);
        timed.sort_by(f64::total_cmp);
        queues.sort_by_key(|&queue| Reverse(queue));
        causes.sort();
        let proofs =
            ballots.iter().filter_map(|it| it.proof).filter(|it| it.pace > DEEP_CUT * budget);
        let proofs_since = |at| proofs.filter(|proof| proof.sent_at > at).count();
        let has_come_clear = match causes.get(causes.len() / 2) {
            Some(&Cause::Stall(at)) => CONGESTED_PER_PROOF * proofs_since(at) >= causes.len(),
            Some(Cause::Bottleneck) | None => false,
        };
        Self {
            t,
            has_come_clear,
            estimates,
            timed: timed.get(t).copied(),
            queues,
            mostly_clear: clear
                > half - frames(|ballot| ballot.sent.min(ballot.kept_back.into())) / 2.0,
            mostly_troubled: frames(|ballot| ballot.troubled) > half,
            mostly_congested: frames(|ballot| ballot.congested) > half,
        }
    }

    /// The (t+1)th lowest estimate, if so many links are congested. An honest link's is no higher.
    fn honest_estimate(&self) -> Option<f64> {
        self.estimates.get(self.t).copied()
    }

    fn median_estimate(&self) -> Option<f64> {
        self.estimates.get(self.estimates.len() / 2).copied()
    }

    /// The (t+1)th longest queue. An honest link's is no shorter.
    fn honest_queue(&self) -> Duration {
        self.queues.get(self.t).copied().unwrap_or_default()
    }

    /// Whether more links are troubled than can be lying, and no more are worth waiting for.
    fn is_certain(&self) -> bool {
        let troubled = self.queues.len();
        let congested = self.estimates.len();
        // While most of the troubled links are congested, a few more of them will allow a deeper cut.
        let is_early = congested <= self.t && troubled < 2 * congested;
        troubled > self.t && !is_early
    }

    /// Whether what calls for a deep cut of this budget was a stall.
    fn is_stall(&self, budget: f64) -> bool {
        let estimate = self.median_estimate().filter(|_| self.is_certain());
        self.has_come_clear
            && self.timed.is_none()
            && estimate.is_some_and(|it| it < DEEP_CUT * budget)
    }

    /// Whether t+1 links see a long delay, and no more than t are congested.
    fn is_long_delay_alone(&self) -> bool {
        self.is_certain() && self.honest_estimate().is_none() && self.honest_queue() > LONG_DELAY
    }

    /// Whether the only trouble is a queue, on the word of t links or fewer.
    fn is_drain(&self) -> bool {
        !self.is_certain() && self.estimates.is_empty()
    }

    /// How long the node should send nothing after a cut.
    fn pause(&self) -> Duration {
        let claimed = self.queues.first().map_or(Duration::ZERO, |&queue| queue.min(SHORT_PAUSE));
        self.honest_queue().max(claimed).min(LONGEST_PAUSE)
    }
}

/// What became of the budget. Ballots start afresh after each.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum BudgetChange {
    Fell {
        /// The node should send nothing for this long, so that the queue drains.
        pause: Duration,
        /// Whether the fall is a small step, for want of t+1 congested links.
        slightly: bool,
    },
    Rose,
    /// What passed for congestion was a stall, so the budget stays. The links should expect more.
    Stalled,
    /// What passed for a queue is a longer route. The links must read their least delay afresh.
    Rerouted {
        /// First the node should send nothing for this long, so that no true queue is left.
        pause: Duration,
    },
}

pub(crate) struct Uplink {
    /// Bytes a second.
    pub budget: f64,
    ceiling: f64,
    minimum: f64,
    /// The budget before the rise that is on trial.
    before: Option<f64>,
    step: f64,
    /// The most that the uplink carries, by the last estimates or failed trial, until it widens.
    delivered: f64,
    rest: Duration,
    next_trial: Instant,
    /// The seconds for which this budget has held data back.
    strained: f64,
    /// The queue that t+1 links saw at the last change, if that was a cut for a long delay alone.
    drained: Option<Duration>,
    /// The latest cuts in a row that were for a queue alone, on the word of t links or fewer.
    drains: u32,
    /// When a budget at its minimum may next pause for a long delay.
    next_pause: Instant,
    /// When it began at the ceiling.
    began: Instant,
    /// The budget that it then gave up, until a higher one is proven or the links' word on it has lapsed.
    given_up: Option<f64>,
}

impl Uplink {
    /// An uplink whose budget starts at the configured rate, and never goes above.
    pub fn new(now: Instant, ceiling: f64) -> Self {
        Self {
            budget: ceiling,
            ceiling,
            minimum: ceiling,
            before: None,
            step: FIRST_STEP,
            delivered: f64::INFINITY,
            rest: SHORTEST_REST,
            next_trial: now,
            strained: 0.0,
            drained: None,
            drains: 0,
            next_pause: now,
            began: now,
            given_up: None,
        }
    }

    /// Returns to the ceiling if the budget is very low, and says whether it has. If the uplink is still as
    /// narrow, that costs one queue of padding.
    pub fn start_afresh(&mut self, now: Instant) -> bool {
        let is_due = self.budget < CRAWL.min(self.ceiling) && now - self.began >= LEAST_CRAWL;
        if is_due {
            *self = Self { given_up: Some(self.budget), ..Self::new(now, self.ceiling) };
        }
        is_due
    }

    /// Notes bytes that were sent while the budget held others back.
    pub fn strain(&mut self, bytes: usize) {
        self.strained += bytes as f64 / self.budget;
    }

    /// Moves the budget by the ballots of a roster with up to `t` liars.
    pub fn review(
        &mut self,
        now: Instant,
        t: usize,
        ballots: &[&UplinkBallot],
    ) -> Option<BudgetChange> {
        let count = BallotCount::of(now, t, self.budget, ballots);
        if count.is_stall(self.budget) {
            return Some(BudgetChange::Stalled);
        }
        self.given_up.take_if(|_| now - self.began >= VOTE_LIFE);
        self.review_minimum(&count);
        if self.is_undrained(&count) {
            self.drained = None;
            // The cuts took the longer route for a growing queue, and so went too deep.
            self.search(now);
            return Some(BudgetChange::Rerouted { pause: LONG_DELAY });
        }
        let has_drained_enough = count.is_drain() && self.drains >= MAX_DRAINS;
        let may_fall = self.budget > self.minimum && !has_drained_enough;
        if may_fall && (count.is_certain() || count.mostly_troubled) {
            Some(self.cut(now, &count))
        } else if self.is_stuck(now, &count) {
            self.next_pause = now + BETWEEN_PAUSES;
            Some(self.cut(now, &count))
        } else if count.mostly_clear && self.is_proven(now) {
            self.rise()
        } else {
            None
        }
    }

    /// Lowers the minimum as far as t+1 links vouch for.
    fn review_minimum(&mut self, count: &BallotCount) {
        if let Some(honest) = count.honest_estimate() {
            // The first estimates after a fresh start are far too high, and on a thin uplink t+1 links
            // take many seconds to give better ones. They have already vouched for the old budget.
            let vouched = honest.min(self.given_up.unwrap_or(self.budget));
            self.lower_minimum(UNPROVEN_MINIMUM * vouched.min(self.budget));
        }
        // A delay alone may be a longer route, unless the budget is known to be about too high.
        let has_loss = !count.estimates.is_empty() || self.minimum > self.delivered;
        if count.is_certain() && has_loss && self.minimum < self.ceiling {
            let share = if count.mostly_congested { SWAMPED_MINIMUM } else { PROVEN_MINIMUM };
            self.lower_minimum(share * self.budget);
        }
    }

    fn lower_minimum(&mut self, rate: f64) {
        self.minimum = self.minimum.min(rate).max(MIN_BUDGET).min(self.budget);
    }

    /// Whether the last cut was for a long delay alone, and has left that nearly as it was.
    fn is_undrained(&self, count: &BallotCount) -> bool {
        // A fresh start may be so far too fast that it refills the queue at once.
        let Some(last) = self.drained.filter(|_| self.given_up.is_none()) else { return false };
        count.is_long_delay_alone() && count.honest_queue() > last.mul_f64(UNDRAINED)
    }

    /// Whether a long delay keeps a budget that cannot fall from rising, as no link is found clear.
    /// A cut is then only its pause, which still tells a queue from a longer route.
    fn is_stuck(&self, now: Instant, count: &BallotCount) -> bool {
        self.budget < self.ceiling && count.is_long_delay_alone() && now >= self.next_pause
    }

    /// Cuts the budget towards the median estimate.
    fn cut(&mut self, now: Instant, count: &BallotCount) -> BudgetChange {
        self.drains = if count.is_drain() { self.drains + 1 } else { 0 };
        self.delivered = count.estimates.last().copied().unwrap_or(self.delivered);
        let before = self.budget;
        let by_loss = count.median_estimate().unwrap_or(self.budget).max(self.budget / DEEPEST_CUT);
        self.fall(now, count.timed.unwrap_or(by_loss));
        let is_as_before = self.given_up.is_some_and(|old| self.budget < WIDENED * old);
        if count.timed.is_some() || is_as_before {
            // Either is a good estimate, and a search from it would only overshoot.
            (self.step, self.next_trial) = (FIRST_STEP, now + SHORTEST_REST);
        }
        // A cut for loss may have left the budget too high, and the queue as full as before.
        let is_for_loss = count.honest_estimate().is_some();
        self.drained = Some(count.honest_queue()).filter(|&it| !is_for_loss && it > LONG_DELAY);
        let slightly = !is_for_loss && self.budget > DEEP_CUT * before;
        BudgetChange::Fell { pause: count.pause(), slightly }
    }

    fn fall(&mut self, now: Instant, estimate: f64) {
        // A rise that fails its trial is taken back whole.
        let on_trial = self.before.take();
        let least_cut = on_trial.unwrap_or(LEAST_CUT * self.budget);
        let budget = estimate.min(least_cut).max(self.minimum);
        if on_trial.is_some() {
            self.delivered = self.delivered.min(self.budget);
            self.step = FIRST_STEP;
            self.next_trial = now + self.rest;
            self.rest = (2 * self.rest).min(LONGEST_REST);
        } else if budget < DEEP_CUT * self.budget {
            // A deep cut is a poor estimate.
            self.search(now);
        } else if self.step == FIRST_STEP {
            // Otherwise a search is about to begin, and this queue is left from before its cut.
            self.next_trial = self.next_trial.max(now + SHORTEST_REST);
        }
        self.budget = budget;
        self.strained = 0.0;
    }

    /// Starts the search for the true rate at once, and in longer steps.
    fn search(&mut self, now: Instant) {
        self.step = 2.0 * FIRST_STEP;
        self.rest = SHORTEST_REST;
        self.next_trial = now;
    }

    fn is_proven(&self, now: Instant) -> bool {
        let risen = self.before.map_or(1.0, |before| self.budget / before - 1.0);
        // Were the uplink no wider than before, each second would add `risen` seconds to its queue.
        let seconds_to_fill = PROOF / risen.max(FIRST_STEP);
        now >= self.next_trial && self.strained >= seconds_to_fill.max(SHORTEST_PROOF)
    }

    fn rise(&mut self) -> Option<BudgetChange> {
        self.drains = 0;
        self.drained = None;
        self.given_up = None;
        let on_trial = self.before.take();
        if on_trial.is_some() {
            self.step = (2.0 * self.step).min(LARGEST_STEP);
            self.rest = (self.rest / 2).max(SHORTEST_REST);
        }
        if self.budget == self.ceiling {
            (self.minimum, self.step) = (self.ceiling, FIRST_STEP);
            return None;
        }
        if self.budget > WIDENED * self.delivered {
            self.delivered = f64::INFINITY;
        } else if self.budget * (1.0 + self.step) > self.delivered {
            self.step = self.step.min(WARY_STEP);
        }
        if self.budget < CRAWL {
            self.step = self.step.min(CRAWLING_STEP);
        }
        self.before = Some(self.budget);
        self.minimum = self.minimum.max(PROVEN_MINIMUM * self.budget);
        self.budget = (self.budget * (1.0 + self.step)).min(self.ceiling);
        self.strained = 0.0;
        Some(BudgetChange::Rose)
    }
}
