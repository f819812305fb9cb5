//! Holds a peer's reports against what was sent to it.

use super::{
    delay::Delay,
    report::{Report, WORTH_REPORTING},
    runs::Runs,
    serial::after,
    stalls::Stalls,
    stretch::{Proof, Stretch},
    tally::{SOME_QUEUE, STANDING_QUEUE, Sample},
    train::Train,
};
use crate::{
    lateness::Lateness,
    pacer::Spent,
    parity::{LossRuns, MAX_DISORDER, Sightings},
};
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// Parity is sized for at least this loss, since a quiet link cannot measure so little.
const ASSUMED_LOSS: f64 = 0.01;
/// Heavier loss is never taken for chance.
const MAX_NOISE: f64 = 0.25;
/// Loss is averaged over about this many sources, and over fewer while a queue stands.
const MEMORY: f64 = 4096.0;
const QUEUE_MEMORY: f64 = 512.0;
/// A report this late, with no queue to explain it, follows an outage or a pause.
const OUTAGE: Duration = Duration::from_millis(1250);
/// A transfer that got through vouches for the path for this long.
const TRIED: Duration = Duration::from_secs(60);
/// A node that spends less than this share of the time on sending is idle.
const IDLE: f64 = 0.5;
/// The frames after a gap are judged by themselves if they took this long to send.
const SHORTEST_RESPITE: Duration = Duration::from_millis(20);
/// A peer that never reports gets no longer a record.
const MAX_BURSTS: usize = 4096;

/// Sources that left together.
pub(crate) struct Burst {
    /// The serial number after the last of them.
    pub end: u32,
    pub at: Instant,
    /// Whether the sources are part of a transfer, and no small message.
    pub is_data: bool,
    /// No parity left with them, so the next source is the link's next frame.
    pub is_open: bool,
    /// For how long the link and the node had been sending at their whole rates.
    pub spells: [Duration; 2],
    /// The link's and the node's pacers, before and after.
    pub link: [Spent; 2],
    pub node: [Spent; 2],
}

#[derive(Default)]
struct Loss {
    frames: f64,
    lost: f64,
}

impl Loss {
    fn add(&mut self, sample: &Sample, memory: f64) {
        // Old counts fade as new frames come, so that they settle at about `memory` frames.
        let kept = memory / (memory + f64::from(sample.frames));
        self.frames = self.frames * kept + f64::from(sample.frames);
        self.lost = self.lost * kept + f64::from(sample.lost);
    }

    /// The share that was lost, less a standard deviation.
    fn sure_share(&self) -> f64 {
        // A count of rare, independent losses has a variance equal to itself.
        (self.lost - self.lost.sqrt()) / self.frames.max(1.0)
    }
}

pub(crate) struct Gauge {
    origin: Instant,
    /// The bursts that are not wholly reported.
    bursts: VecDeque<Burst>,
    /// As in the last report, and the serial number after the last source that it mentions.
    passed: u32,
    arrived: u32,
    reached: u32,
    /// Sources before this fell into an outage.
    excused: u32,
    /// Frames have got through since the last outage.
    may_excuse: bool,
    tried_at: Option<Instant>,
    delay: Delay,
    train: Option<Train>,
    /// How long our frames overtake each other by, as the peer says.
    pub disorder: Duration,
    /// While no queue stood, and while one did.
    calm: Loss,
    queued: Loss,
    runs: Runs,
    stalls: Stalls,
    /// What the peer had seen by the end of the last [`Stretch`].
    stretched: Sightings,
    pub proof: Option<Proof>,
}

impl Gauge {
    pub fn new(origin: Instant) -> Self {
        Self {
            origin,
            bursts: VecDeque::new(),
            passed: 0,
            arrived: 0,
            reached: 0,
            excused: 0,
            delay: Delay::default(),
            train: None,
            disorder: Duration::ZERO,
            calm: Loss::default(),
            queued: Loss::default(),
            runs: Runs::default(),
            stalls: Stalls::default(),
            stretched: Sightings::default(),
            proof: None,
            may_excuse: true,
            tried_at: None,
        }
    }

    /// Notes that so many frames from this one on are of a sounding, which began with the node's pacer so.
    pub fn sound(&mut self, first: u32, frames: u32, node: Spent) {
        self.train = Some(Train::new(first, frames, node));
    }

    pub fn sent(&mut self, burst: Burst) {
        self.train.iter_mut().for_each(|train| train.sent(burst.end, burst.at, burst.node[1]));
        if self.bursts.len() == MAX_BURSTS {
            self.bursts.pop_back();
        }
        self.bursts.push_back(burst);
    }

    /// The share of frames that the link surely loses by chance.
    pub fn noise(&self) -> f64 {
        self.calm.sure_share().clamp(ASSUMED_LOSS, MAX_NOISE)
    }

    /// The runs of losses that the link has at any rate.
    pub fn runs(&self) -> LossRuns {
        self.runs.usual()
    }

    /// The sources that were sent and are not yet reported.
    pub fn unreported(&self) -> u32 {
        self.bursts.back().map_or(0, |burst| after(burst.end, self.passed))
    }

    /// Whether the path's delay should be read.
    pub fn needs_reading(&self, now: Instant) -> bool {
        self.delay.is_stale(now)
    }

    /// Takes the next reading for the least delay.
    pub fn forget_delays(&mut self) {
        self.delay = Delay::default();
    }

    pub fn has_reading(&self) -> bool {
        self.delay.has_reading()
    }

    /// Whether the report on a sounding is about to come.
    pub fn is_sounding(&self, now: Instant) -> bool {
        self.train.as_ref().is_some_and(|train| train.is_awaited(now, self.passed))
    }

    /// Notes that the node's other links have met a stall.
    pub fn expect_stalls(&mut self, now: Instant) {
        self.stalls.expect(now);
    }

    /// The sources whose fate is kept back, since it may be a stall's doing.
    pub fn kept_back(&self) -> u32 {
        self.stalls.kept_back()
    }

    /// Lets no earlier transfer vouch for the path, since it will now be sent to much faster.
    pub fn untry(&mut self) {
        self.tried_at = None;
    }

    /// Whether a transfer has lately got through.
    pub fn is_tried(&self, now: Instant) -> bool {
        self.tried_at.is_some_and(|at| now - at < TRIED)
    }

    /// How long beyond the round trip a report has been owed.
    pub fn overdue(&self, now: Instant, round_trip: Duration) -> Duration {
        let owed = self.burst_of(self.reached.wrapping_add(WORTH_REPORTING));
        owed.map_or(Duration::ZERO, |burst| (now - burst.at).saturating_sub(round_trip))
    }

    fn burst_of(&self, serial: u32) -> Option<&Burst> {
        self.bursts.get(self.place_of(serial))
    }

    fn place_of(&self, serial: u32) -> usize {
        self.bursts.partition_point(|burst| after(burst.end, serial) == 0)
    }

    /// Takes a report, and says what it shows.
    pub fn take(
        &mut self,
        now: Instant,
        report: &Report,
        round_trip: Duration,
        lateness: &Lateness,
    ) -> Option<Sample> {
        let first = self.passed;
        let next = self.bursts.back()?.end;
        let frames = report.passed.wrapping_sub(first);
        if frames > after(next, first) {
            return None;
        }
        self.disorder = Duration::from_micros(report.disorder.into()).min(MAX_DISORDER);
        let (was_owed, reached) = (self.overdue(now, round_trip) > OUTAGE, self.reached);
        let newest =
            report.newest.filter(|&(serial, _)| serial.wrapping_sub(first) < after(next, first));
        if let Some(((serial, micros), train)) = report.before_gap.zip(self.train.as_mut()) {
            // Our own lateness can only make the rate somewhat too low. With no timing it is far too high.
            train.hear_gap(serial, |sent| delay_of(self.origin, sent, micros));
        }
        let delay = newest.and_then(|(serial, micros)| self.read(now, serial, micros, lateness));
        if let Some((serial, _)) = newest {
            self.reach(serial.wrapping_add(1));
        }
        self.reach(report.passed);
        self.look_for_stalls(now, report, delay);
        // On a path that stalls, a long delay is a queue only once it has outlasted the link's patience.
        let is_calm = |delay| self.delay.above_least(delay) <= SOME_QUEUE;
        let delay = delay.filter(|&delay| is_calm(delay) || !self.stalls.is_patient());
        delay.inspect(|&delay| self.delay.read(now, delay));
        let queue = self.delay.queue;
        if let Some(waited) =
            report.before_gap.and_then(|frame| self.time_in_queue(frame, lateness))
        {
            self.runs.queue_before_gap = waited;
        }
        let in_runs = self.runs.hear(report.lost_in_runs, report.longest_run);
        let last_lost = self.burst_of(report.run_end.wrapping_sub(1));
        if let Some(burst) = last_lost.filter(|burst| burst.is_open)
            && after(report.run_end, first) > 0
        {
            self.runs.note_end(burst.end != report.run_end);
        }
        let lost = frames.saturating_sub(after(report.arrived, self.arrived));
        let sample = self.sample(first, frames, lost, delay);
        let sample = sample.map(|sample| Sample { lagged: report.lagged, ..sample });

        self.passed = report.passed;
        self.arrived = report.arrived;
        let is_reported = |burst: &&Burst| after(burst.end, self.passed) == 0;
        let reported = self.bursts.iter().take_while(is_reported).count();
        self.bursts.drain(..reported);

        // A report that has no word of the overdue frames ends no outage. They may be on a longer route.
        let was_late = was_owed && after(self.reached, reached) > WORTH_REPORTING;
        // Only one outage in a row is excused, or a path that loses everything would never be cut.
        if was_late && queue <= STANDING_QUEUE && self.may_excuse {
            self.may_excuse = false;
            self.excused = next;
        }
        if after(self.excused, first) > 0 {
            return None;
        }
        // Serial numbers wrap, so the mark must not be left far behind.
        self.excused = first;
        let mut sample = sample?;
        self.runs.excuse(&mut sample, in_runs);
        let sample = self.stalls.sift(sample)?;
        self.count(now, &sample);
        Some(sample)
    }

    /// Describes so many sources from `first` on, of which so many were lost.
    fn sample(&self, first: u32, frames: u32, lost: u32, delay: Option<i64>) -> Option<Sample> {
        let nth = |nth: u32| self.burst_of(first.wrapping_add(nth));
        // Small messages that drew no report of their own may be much older than the rest.
        let (from, to) = (nth(WORTH_REPORTING.min(frames / 2))?, nth(frames.checked_sub(1)?)?);
        let is_data = from.is_data || to.is_data;
        let sending = to.node[1].seconds - from.node[0].seconds;
        Some(Sample {
            first,
            frames,
            lost,
            link_pace: to.link[1].pace_since(from.link[0]),
            node_pace: to.node[1].pace_since(from.node[0]),
            timed: self.train.as_ref().and_then(|train| train.rate(first)),
            is_data,
            delay: delay.map(|delay| (delay, to.node[1].seconds)),
            queue: self.delay.queue,
            noise: self.noise(),
            lagged: false,
            is_idle: !is_data
                && !self.is_padding(first)
                && sending < IDLE * (to.at - from.at).as_secs_f64(),
            stalled_at: self.stalls.suspected_at(),
        })
    }

    /// Whether a run of frames from this one on has any of a sounding.
    fn is_padding(&self, first: u32) -> bool {
        self.train.as_ref().is_some_and(|train| !train.is_before(first))
    }

    /// Takes the sources that reports have mentioned since the last stretch, once they are enough for one.
    /// The last of them had this delay. Those after a gap are a stretch of their own, if they took a while.
    fn look_for_stalls(&mut self, now: Instant, report: &Report, delay: Option<i64>) {
        if after(self.reached, self.stretched.end) < WORTH_REPORTING {
            return;
        }
        let resumed = report.seen_to_gap.end;
        let sent = [resumed, self.reached.wrapping_sub(1)].map(|serial| self.burst_of(serial));
        if let [Some(from), Some(to)] = sent
            && after(resumed, self.stretched.end) > 0
            && after(self.reached, resumed) >= WORTH_REPORTING / 2
            && to.at - from.at >= SHORTEST_RESPITE
        {
            self.end_stretch(now, report.seen_to_gap, delay);
        }
        self.end_stretch(now, Sightings { end: self.reached, ..report.seen }, delay);
    }

    /// Ends a stretch where the peer had seen this much.
    fn end_stretch(&mut self, now: Instant, seen: Sightings, delay: Option<i64>) {
        let before = std::mem::replace(&mut self.stretched, seen);
        let (first, frames) = (before.end, after(seen.end, before.end));
        let lost = frames.saturating_sub(after(seen.sources, before.sources));
        let Some(sample) = self.sample(first, frames, lost, None) else {
            return;
        };
        let queue = delay.map_or(sample.queue, |delay| self.delay.above_least(delay));
        let places = self.place_of(first)..=self.place_of(seen.end.wrapping_sub(1));
        let data = || self.bursts.range(places.clone()).filter(|burst| burst.is_data);
        let &Burst { at, spells, .. } = data().next_back().unwrap_or(&self.bursts[*places.end()]);
        let stretch = Stretch {
            sample: Sample { queue, ..sample },
            bursts: data().count(),
            gaps: after(seen.gaps, before.gaps),
            sent_at: at,
            spells,
        };
        self.proof = stretch.proof().or(self.proof);
        self.stalls.hear(now, stretch);
    }

    /// Notes that reports have mentioned the sources before `serial`.
    fn reach(&mut self, serial: u32) {
        self.reached = self.reached.wrapping_add(after(serial, self.reached));
    }

    /// Takes the time at which a source arrived, in microseconds on the peer's clock. Returns its
    /// delay, unless that is our own doing. Even then it bounds the least.
    fn read(&mut self, now: Instant, serial: u32, micros: u64, lateness: &Lateness) -> Option<i64> {
        let sent = self.burst_of(serial)?.at;
        let delay = delay_of(self.origin, sent, micros);
        let least = self.delay.least().unwrap_or(delay);
        self.train.iter_mut().for_each(|train| train.hear(serial, delay, least));
        let least_was_too_high = self.delay.bound(now, delay);
        if least_was_too_high {
            // What passed for chance may have been lost to a queue that did not show.
            self.calm = Loss::default();
        }
        if lateness.covers(sent) {
            return None;
        }
        Some(self.delay.without_jitter(delay, self.disorder))
    }

    /// How long a source waited in a queue, by its time of arrival, unless that is our own doing.
    fn time_in_queue(&self, (serial, micros): (u32, u64), lateness: &Lateness) -> Option<Duration> {
        let sent = Some(self.burst_of(serial)?.at).filter(|sent| !lateness.covers(*sent))?;
        let delay = self.delay.without_jitter(delay_of(self.origin, sent, micros), self.disorder);
        self.has_reading().then(|| self.delay.above_least(delay))
    }

    fn count(&mut self, now: Instant, sample: &Sample) {
        self.may_excuse |= !sample.is_mostly_lost();
        if sample.is_data && !self.is_padding(sample.first) && sample.frames >= 2 * WORTH_REPORTING
        {
            self.tried_at = (!sample.is_mostly_lost()).then_some(now);
        }
        if sample.has_queue() {
            self.queued.add(sample, QUEUE_MEMORY);
            // A delay that comes with loss is a full queue, however long it lasts, and no new route.
            if self.queued.sure_share() > 1.5 * sample.noise {
                self.delay.keep_least(now);
            }
        } else if self.delay.calm
            && sample.delay.is_some()
            && f64::from(sample.lost) < MAX_NOISE * f64::from(sample.frames)
        {
            self.calm.add(sample, MEMORY);
        }
    }
}

/// The microseconds, from any origin, that a frame took which arrived at this time on the peer's clock.
fn delay_of(origin: Instant, sent: Instant, micros: u64) -> i64 {
    // The peer may name any time, and differences of delays must not overflow.
    micros.min(1 << 60) as i64 - (sent - origin).as_micros() as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The frames that count as lost of 24, of which 4 arrive this late. The report on them takes 3 s, and
    /// one with no news comes before it.
    fn lost(delay_ms: u64) -> Option<u32> {
        let start = Instant::now();
        let mut gauge = Gauge::new(start);
        for end in [1, 25] {
            let [link, node] = Default::default();
            gauge.sent(Burst {
                end,
                at: start,
                is_open: false,
                is_data: false,
                spells: Default::default(),
                link,
                node,
            });
        }
        let hear = |(at_ms, passed, arrived, delay_ms): (u64, u32, u32, u64)| {
            let newest = Some((passed - 1, 1000 * delay_ms));
            let report = Report { passed, arrived, newest, ..Report::default() };
            let now = start + Duration::from_millis(at_ms);
            gauge.take(now, &report, Duration::from_millis(100), &Lateness::default())
        };
        let [.., last] = [(100, 1, 1, 50), (2000, 1, 1, 50), (3000, 25, 5, delay_ms)].map(hear);
        last.map(|sample| sample.lost)
    }

    #[test]
    fn losses_on_a_longer_route_count_and_those_of_an_outage_do_not() {
        assert_eq!([lost(2900), lost(50)], [Some(20), None]);
    }
}
