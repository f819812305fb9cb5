//! Tells congestion from chance.

use super::serial::after;
use std::time::{Duration, Instant};

/// Loss up to this is taken for noise, or half as much again as the link usually has.
const RANDOM_LOSS: f64 = 0.06;
/// The same while there is any sign of a queue, which makes congestion the likelier cause.
const RANDOM_LOSS_IN_QUEUE: f64 = 0.02;
/// A delay this far above the least one is such a sign, and that far shows a standing queue.
pub(super) const SOME_QUEUE: Duration = Duration::from_millis(12);
pub(super) const STANDING_QUEUE: Duration = Duration::from_millis(25);
/// A queue that grows by this many seconds is congestion even with no loss.
const GROWN_QUEUE: f64 = 0.1;
/// So many frames tell heavy loss from chance. A cut for the queue alone would start the count again.
const ENOUGH_FRAMES: f64 = 200.0;
/// On a path that reorders, a report also brings the losses of earlier ones, which may be all of a few frames.
/// So loss shows congestion only among so many frames, or if so many are lost.
const LEAST_FRAMES: f64 = 16.0;
const HEAVY_LOSS: u32 = 8;

/// What became of a run of sources.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Sample {
    /// The first one's serial number.
    pub(super) first: u32,
    pub(super) frames: u32,
    pub(super) lost: u32,
    /// The bytes a second at which the link, and the whole node, were sending.
    pub(super) link_pace: f64,
    pub(super) node_pace: f64,
    /// The uplink's rate, if they were part of a sounding that could be [timed](super::train).
    pub(super) timed: Option<f64>,
    /// Whether the sources were part of a transfer, and no small messages.
    pub(super) is_data: bool,
    /// A one-way delay in microseconds from any origin, and the seconds that the node had spent sending.
    pub(super) delay: Option<(i64, f64)>,
    /// How far the delay is above the least.
    pub(super) queue: Duration,
    /// The share of frames that the link loses by chance.
    pub(super) noise: f64,
    /// The receiver may have lost them itself.
    pub(super) lagged: bool,
    /// They were small messages, and the node was far from using its budget.
    pub is_idle: bool,
    /// When the link's last frames left whose trouble looks like a stall, unless it has lasted too long for one.
    pub(super) stalled_at: Option<Instant>,
}

impl Sample {
    pub fn is_mostly_lost(&self) -> bool {
        3 * self.lost > self.frames
    }

    /// The same, of too many frames for chance.
    pub fn is_heavy_loss(&self) -> bool {
        self.is_mostly_lost() && self.lost >= HEAVY_LOSS
    }

    /// Whether the path is sent several times what it carries, if these frames can tell.
    pub fn is_swamped(&self) -> Option<bool> {
        if self.is_data && self.frames >= 12 {
            return Some(3 * self.lost > 2 * self.frames);
        }
        // Much of a short burst, such as a sounding, fits in the queue however narrow the path is.
        self.is_heavy_loss().then_some(true)
    }

    /// Whether more were lost than is ever taken for noise.
    pub(super) fn has_loss(&self) -> bool {
        f64::from(self.lost) > 1.0 + RANDOM_LOSS * f64::from(self.frames)
    }

    /// Whether more were lost than this link's noise explains.
    pub(super) fn has_unusual_loss(&self) -> bool {
        f64::from(self.lost) > 1.0 + RANDOM_LOSS.max(1.5 * self.noise) * f64::from(self.frames)
    }

    /// The same without the losses that no lower rate would have spared: those of an idle node, beside no queue.
    pub fn of_the_rate(self) -> Self {
        Self { lost: if self.is_idle && self.queue <= SOME_QUEUE { 0 } else { self.lost }, ..self }
    }

    pub(super) fn has_queue(&self) -> bool {
        self.queue > STANDING_QUEUE
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Assessment {
    Clear,
    /// No loss that is beyond doubt, but a queue stands.
    Queued,
    /// The path delivers this share of what is sent.
    Congested(f64),
}

/// Adds up samples for as long as their loss is above the usual, but not yet beyond doubt.
#[derive(Default)]
pub(super) struct LossTally {
    /// Earlier sources were sent at another rate, and do not count.
    pub from: u32,
    frames: f64,
    lost: f64,
    /// The frames that no assessment has been on.
    unassessed: f64,
    /// The least delay, and the node's time of sending when it was last near that.
    least_delay: Option<(i64, f64)>,
}

impl LossTally {
    pub fn starting_at(from: u32) -> Self {
        Self { from, ..Self::default() }
    }

    /// The part of a sample that counts, unless most of it is too early.
    pub fn admit(&mut self, sample: &Sample) -> Option<Sample> {
        let early = after(self.from, sample.first);
        if early == 0 {
            // Serial numbers wrap, so the start must not be left far behind.
            self.from = sample.first;
        }
        let frames = sample.frames.saturating_sub(early);
        // The report does not say which were lost, so the early ones take the blame first.
        let lost = sample.lost.saturating_sub(early);
        (frames >= early.max(1)).then_some(Sample { frames, lost, ..*sample })
    }

    /// Adds an admitted sample. An assessment comes with the number of frames that it is on.
    pub fn add(&mut self, sample: &Sample) -> Option<(Assessment, f64)> {
        self.frames += f64::from(sample.frames);
        self.unassessed += f64::from(sample.frames);
        self.lost += f64::from(sample.lost);
        let kept_up = self.kept_up(sample);
        let minimum = if sample.queue > SOME_QUEUE { RANDOM_LOSS_IN_QUEUE } else { RANDOM_LOSS };
        let usual = minimum.max(1.5 * sample.noise) * self.frames;
        // By chance the count of losses has a variance of about `usual`. This is three standard
        // deviations more, and one frame so that a single loss is never enough.
        let beyond_doubt = usual + 3.0 * usual.sqrt() + 1.0;
        let can_tell = self.frames >= LEAST_FRAMES || self.lost >= HEAVY_LOSS.into();
        let share = 1.0 - self.lost / self.frames;
        let assessment = if let Some(kept_up) = kept_up {
            Assessment::Congested(share * kept_up)
        } else if self.lost > beyond_doubt && can_tell {
            Assessment::Congested(share)
        } else if self.lost > usual {
            // The losses add up further. A queue is plain meanwhile, and they may be its overflow.
            let queued = || (Assessment::Queued, std::mem::take(&mut self.unassessed));
            return (sample.has_queue() && self.frames >= ENOUGH_FRAMES).then(queued);
        } else if sample.has_queue() {
            Assessment::Queued
        } else {
            Assessment::Clear
        };
        (self.frames, self.lost) = (0.0, 0.0);
        Some((assessment, std::mem::take(&mut self.unassessed)))
    }

    /// The share of the sending rate that the path kept up with, if its queue has grown long.
    fn kept_up(&mut self, sample: &Sample) -> Option<f64> {
        let (delay, busy) = sample.delay?;
        let (least, busy_then) = self.least_delay.get_or_insert((delay, busy));
        let growth = (delay - *least) as f64 / 1e6;
        let sending = busy - *busy_then;
        let grown = growth > GROWN_QUEUE && sample.is_data;
        if grown || !sample.is_data {
            *least = delay;
            *busy_then = busy;
        } else if growth < STANDING_QUEUE.as_secs_f64() {
            *least = delay.min(*least);
            *busy_then = busy;
        }
        // What we sent in `sending` seconds took the path that long and the queue's growth too.
        grown.then(|| (sending / (sending + growth)).clamp(0.0, 1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_losses_in_a_short_report_wait_for_the_next() {
        let assess = |reports: [(u32, u32); 2]| {
            let mut tally = LossTally::default();
            let sample = |(frames, lost)| Sample { frames, lost, ..Sample::default() };
            reports.map(|report| tally.add(&sample(report)).map(|(assessment, _)| assessment))
        };
        assert_eq!(assess([(3, 3), (60, 0)]), [None, Some(Assessment::Clear)]);
        assert_eq!(assess([(3, 3), (5, 5)]), [None, Some(Assessment::Congested(0.0))]);
    }
}
