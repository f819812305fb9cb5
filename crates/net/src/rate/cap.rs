//! The rate of one link, for bottlenecks that are not the node's own uplink.

use super::tally::{Assessment, LossTally, SOME_QUEUE, Sample};
use std::time::{Duration, Instant};

/// Bytes a second: enough for the log, whatever happens.
const MIN_RATE: f64 = 8_000.0;
/// A cut aims this far below what was delivered, so that other senders find room.
const BACK_OFF: f64 = 0.95;
/// The seconds in which a cut is to drain the queue that it finds. To do so it aims lower, down to
/// half.
const DRAINING: f64 = 2.0;
/// A link that sends at over this share of its rate is taken to be held back by it.
const BINDING: f64 = 0.7;
/// The most that a cut divides the rate by. One bad reading is often a stall at the receiver, so a
/// cut is sure only if another came before it, or if a queue has dropped most frames.
const FIRST_CUT: f64 = 2.0;
const SURE_CUT: f64 = 32.0;
/// The rate rises by this times its square root each second. A slow link thus gains on a fast one,
/// whatever their round trips.
const RISE: f64 = 20.0;
/// After this long with no cut and no queue the bottleneck has gone, and the rate also rises by a
/// share of itself that grows with time.
const CALM: Duration = Duration::from_secs(2);
/// After this much more, it doubles each second.
const DOUBLING: Duration = Duration::from_secs(8);
/// A rate is tried for at least this long before it rises.
const TRIAL: Duration = Duration::from_millis(250);
/// A queue that stands this long while the rate holds the link back is the link's own doing.
const LASTING_QUEUE: Duration = Duration::from_millis(250);
/// A queue that so many cuts do not shorten may be a longer route.
const MAX_DRAINS: u32 = 4;
/// Cuts this recent are undone when the uplink turns out to be the bottleneck.
const PARDON: Duration = Duration::from_secs(5);

/// Many senders that meet at one receiver for a moment look like a narrow path. So after a deep cut
/// the rate rises by this factor with each clear report, up to half of what it was.
const REBOUND: f64 = 4.0;
/// Nor does it rebound past this share of what the receiver has been seen to take in.
const DOWNLINK_SHARE: f64 = 0.25;
/// If that meets trouble the path is narrow after all, and there is no rebound for this long.
const DISTRUST: Duration = Duration::from_secs(60);

/// The way back from a deep cut.
#[derive(Clone, Copy)]
struct Rebound {
    target: f64,
    has_begun: bool,
}

pub(crate) struct Cap {
    /// Bytes a second.
    pub rate: f64,
    /// The most that the receiver says it has taken in from all its peers, likewise.
    pub downlink: f64,
    ceiling: f64,
    peers: usize,
    tally: LossTally,
    /// When the rate last changed or met a queue.
    since: Instant,
    /// The time for which the rate has held the link back with no cut and no queue.
    calm: Duration,
    queued_since: Option<Instant>,
    /// The cuts for a queue alone since the last assessment of another kind.
    drains: u32,
    /// The last assessment was a cut.
    falling: bool,
    /// The delay has leapt, and no assessment has been clear since.
    has_leapt: bool,
    /// When the last cut was, and the rate before it and those that came just before.
    before: Option<(Instant, f64)>,
    rebound: Option<Rebound>,
    /// When a rebound last met trouble.
    rebuffed: Option<Instant>,
}

impl Cap {
    /// A link starts between its even share of the budget, which would slow a lone transfer, and
    /// all of it, which would swamp a node that every peer answers at once.
    pub fn new(now: Instant, budget: f64, peers: usize) -> Self {
        Self {
            rate: (budget / (peers as f64).sqrt()).max(MIN_RATE),
            downlink: 0.0,
            ceiling: budget.max(MIN_RATE),
            peers,
            tally: LossTally::default(),
            since: now,
            calm: CALM + DOUBLING,
            queued_since: None,
            drains: 0,
            falling: false,
            has_leapt: false,
            before: None,
            rebound: None,
            rebuffed: None,
        }
    }

    /// Forgets all that it has learnt from the sources before `next`.
    pub fn start_afresh(&mut self, now: Instant, next: u32) {
        *self = Self::new(now, self.ceiling, self.peers);
        self.overlook(next);
    }

    /// Takes a sample, and says whether the rate fell. `next` is the next source's serial number.
    pub fn hear(&mut self, now: Instant, sample: &Sample, next: u32) -> bool {
        let Some(sample) = self.tally.admit(sample) else { return false };
        let Some((assessment, _)) = self.tally.add(&sample) else { return false };
        let is_second = self.falling || self.has_leapt;
        let assessment = self.confirm(assessment, &sample);
        self.falling = matches!(assessment, Assessment::Congested(_));
        let binds = sample.is_data && sample.link_pace > BINDING * self.rate;
        self.queued_since = self.queued_since.filter(|_| assessment == Assessment::Queued && binds);
        self.drains = if assessment == Assessment::Queued { self.drains } else { 0 };
        if assessment != Assessment::Clear && self.rebound.is_some_and(|it| it.has_begun) {
            self.rebound = None;
            self.rebuffed = Some(now);
        }
        match assessment {
            Assessment::Congested(share) => {
                let is_sure = is_second || (sample.has_queue() && sample.is_mostly_lost());
                let rate = self.after_cut(&sample, share, is_sure);
                self.cut(now, rate, next);
            }
            Assessment::Queued => self.drain(now, binds, next),
            Assessment::Clear if binds && sample.queue <= SOME_QUEUE => self.rise(now, next),
            Assessment::Clear => {}
        }
        self.falling
    }

    /// The rate for a path that delivered this share of a sample.
    fn after_cut(&self, sample: &Sample, share: f64, is_sure: bool) -> f64 {
        let delivered = sample.link_pace.min(self.rate) * share;
        // At a share s of what the path carries, each second drains 1 − s seconds of queue.
        let draining = 1.0 - sample.queue.as_secs_f64() / DRAINING;
        let back_off = draining.clamp(0.5, BACK_OFF);
        let least = self.rate / if is_sure { SURE_CUT } else { FIRST_CUT };
        (delivered * back_off).max(least).max(MIN_RATE)
    }

    fn cut(&mut self, now: Instant, rate: f64, next: u32) {
        // A deep cut is a poor estimate, so the search for the true rate starts at once.
        let is_deep = rate <= self.rate / FIRST_CUT;
        self.calm = if is_deep { CALM + DOUBLING / 4 } else { Duration::ZERO };
        let before = self.pardonable(now).unwrap_or(self.rate);
        self.before = Some((now, before));
        if self.rebuffed.is_none_or(|at| now - at > DISTRUST) && rate < before / 2.0 {
            self.rebound = Some(Rebound { target: before / 2.0, has_begun: false });
        }
        self.set(now, rate, next);
    }

    /// A busy host delays frames as a narrow path does, but not by more and more. So a first leap in
    /// the delay, with no loss to go with it, counts only as a queue.
    fn confirm(&mut self, assessment: Assessment, sample: &Sample) -> Assessment {
        let is_first = !self.falling && !self.has_leapt;
        match assessment {
            Assessment::Congested(_) if is_first && sample.has_queue() && !sample.has_loss() => {
                self.has_leapt = true;
                return Assessment::Queued;
            }
            Assessment::Clear => self.has_leapt = false,
            Assessment::Congested(_) | Assessment::Queued => {}
        }
        assessment
    }

    fn drain(&mut self, now: Instant, binds: bool, next: u32) {
        self.since = now;
        self.calm = Duration::ZERO;
        if !binds {
            return;
        }
        let queued_since = *self.queued_since.get_or_insert(now);
        if now - queued_since > LASTING_QUEUE && self.drains < MAX_DRAINS {
            self.drains += 1;
            self.set(now, (self.rate * BACK_OFF).max(MIN_RATE), next);
        }
    }

    fn rise(&mut self, now: Instant, next: u32) {
        if now - self.since < TRIAL || self.rate == self.ceiling {
            return;
        }
        let room = DOWNLINK_SHARE * self.downlink;
        self.rebound.take_if(|rebound| rebound.target.min(room) <= self.rate);
        if let Some(rebound) = &mut self.rebound {
            rebound.has_begun = true;
            let rate = (REBOUND * self.rate).min(rebound.target).min(room);
            return self.set(now, rate, next);
        }
        // The link may have been idle for most of a long gap, which then proves nothing.
        let time = (now - self.since).min(CALM);
        self.calm += time;
        // The share grows from 0 to 1 as a square, so the rate stays long near its last bottleneck.
        let share = self.calm.saturating_sub(CALM).div_duration_f64(DOUBLING).powi(2);
        let rise = (RISE * self.rate.sqrt() + self.rate * share) * time.as_secs_f64();
        let at_most_doubled = self.rate + rise.min(self.rate);
        self.set(now, at_most_doubled.min(self.ceiling), next);
    }

    /// Takes no notice of what becomes of the sources before `next`.
    pub fn overlook(&mut self, next: u32) {
        self.tally = LossTally::starting_at(next);
    }

    /// Undoes the recent cuts, and forgets what was sent so far.
    pub fn pardon(&mut self, now: Instant, next: u32) {
        let rate = self.pardonable(now).map_or(self.rate, |before| before.max(self.rate));
        self.before = None;
        self.rebound = None;
        self.falling = false;
        self.has_leapt = false;
        self.set(now, rate, next);
    }

    fn pardonable(&self, now: Instant) -> Option<f64> {
        self.before.filter(|&(at, _)| now - at < PARDON).map(|(_, rate)| rate)
    }

    fn set(&mut self, now: Instant, rate: f64, next: u32) {
        self.rate = rate;
        self.since = now;
        self.tally = LossTally::starting_at(next);
        self.queued_since = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: f64 = 12.5e6;

    /// Sends at the cap over a path of this many bytes a second, with a report every half second.
    /// Returns the cap after each.
    fn run(downlink: f64, capacities: impl Iterator<Item = f64>) -> Vec<f64> {
        let mut now = Instant::now();
        let mut cap = Cap::new(now, 10.0 * START, 100);
        cap.downlink = downlink;
        let mut first = 0;
        let report = |capacity: f64| {
            now += Duration::from_millis(500);
            let frames = (cap.rate / 3000.0) as u32;
            let lost = (f64::from(frames) * (1.0 - capacity / cap.rate)) as u32;
            let queue = Duration::from_millis(if lost > 0 { 50 } else { 0 });
            let link_pace = cap.rate;
            let sample = Sample {
                first,
                frames,
                lost,
                link_pace,
                queue,
                is_data: true,
                ..Sample::default()
            };
            first += frames;
            cap.hear(now, &sample, first);
            cap.rate
        };
        capacities.map(report).collect()
    }

    /// The cap after reports of no loss and these delays in milliseconds, 2 ms of sending apart.
    fn after_delays(delays: &[i64]) -> f64 {
        let now = Instant::now();
        let mut cap = Cap::new(now, 10.0 * START, 100);
        for (index, delay) in (0..).zip(delays) {
            let sample = Sample {
                first: 100 * index,
                frames: 100,
                link_pace: START,
                is_data: true,
                delay: Some((1000 * delay, 0.002 * f64::from(index))),
                queue: Duration::from_millis(*delay as u64),
                ..Sample::default()
            };
            cap.hear(now, &sample, 100 * (index + 1));
        }
        cap.rate
    }

    #[test]
    fn spikes_of_delay_cut_nothing_and_a_queue_that_keeps_growing_cuts_deep() {
        assert_eq!(after_delays(&[0, 130, 60, 0, 120, 0]), START);
        assert!(after_delays(&[0, 130, 190, 260]) < START / 16.0);
    }

    #[test]
    fn a_cap_rebounds_from_a_moments_crowd() {
        let caps = run(10.0 * START, [START / 16.0, 10.0 * START, 10.0 * START].into_iter());
        assert!(caps[0] < START / 16.0 && caps[2] == START / 2.0, "{caps:?}");
    }

    #[test]
    fn a_narrow_path_is_overshot_only_once_and_a_narrow_downlink_never() {
        let capacity = START / 16.0;
        for (downlink, overshoots) in [(10.0 * START, 1), (capacity, 0)] {
            let caps = run(downlink, std::iter::repeat_n(capacity, 80));
            assert_eq!(caps.iter().filter(|cap| **cap > 1.5 * capacity).count(), overshoots);
        }
    }
}
