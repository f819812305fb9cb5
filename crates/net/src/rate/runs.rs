//! Tells a path's own runs of losses from those of a full queue.
//!
//! Some paths lose many frames in a row at any rate. Sending more slowly cures nothing there, so such runs
//! must not pass for congestion. A full queue also drops runs, but the frame before each has waited in it.
//! A policer or a very short queue shows no delay, but drops the tail of what was sent together, while a
//! path's own run ends anywhere. Whatever the signs, runs are excused only up to a share of all frames.

use super::tally::{SOME_QUEUE, Sample};
use crate::parity::{LONGEST_RUN, LossRuns};
use std::time::Duration;

/// The share of frames that runs may take before they count as congestion after all.
const TOLERATED: f64 = 0.25;
/// The excuses that a new link has, and the most that it can save up. Runs come unevenly.
const FIRST_EXCUSES: f64 = 48.0;
const MOST_EXCUSES: f64 = 192.0;
/// The share of frames in runs is averaged over about this many sources.
const MEMORY: f64 = 8192.0;
/// Runs are a queue's once less than this share of the last few has ended within a burst.
const MID_BURST: f64 = 0.4;
const RUNS_REMEMBERED: f64 = 6.0;

pub(super) struct Runs {
    /// As in the last report.
    reported: u32,
    longest: u8,
    /// How long the frame before the last gap had waited in a queue.
    pub queue_before_gap: Duration,
    /// The share of recent runs that ended within a burst.
    mid_burst: f64,
    /// How many more lost frames may be excused.
    excuses: f64,
    /// The frames that have lately met no queue, and those of them that runs took.
    frames: f64,
    lost: f64,
}

impl Default for Runs {
    fn default() -> Self {
        Self {
            reported: 0,
            longest: 0,
            queue_before_gap: Duration::ZERO,
            mid_burst: MID_BURST,
            excuses: FIRST_EXCUSES,
            frames: 0.0,
            lost: 0.0,
        }
    }
}

impl Runs {
    /// Takes a report's counts, and returns how many frames it newly says that runs took.
    pub fn hear(&mut self, total: u32, longest: u8) -> u32 {
        self.longest = longest.min(LONGEST_RUN);
        super::serial::after(total, std::mem::replace(&mut self.reported, total))
    }

    /// Notes whether a run ended within a burst, or took its tail.
    pub fn note_end(&mut self, is_mid_burst: bool) {
        self.mid_burst += (f64::from(is_mid_burst) - self.mid_burst) / RUNS_REMEMBERED;
        if self.mid_burst < MID_BURST {
            self.lost = 0.0;
        }
    }

    /// Takes off a sample's losses those of `in_runs` that are the path's own.
    pub fn excuse(&mut self, sample: &mut Sample, in_runs: u32) {
        let (frames, in_runs) = (f64::from(sample.frames), f64::from(in_runs.min(sample.lost)));
        let met_queue = sample.queue > SOME_QUEUE
            || in_runs > 0.0 && self.queue_before_gap > SOME_QUEUE
            || sample.timed.is_some();
        // Beside a queue, a path is allowed only what it has lost without one.
        let usual = self.usual().share;
        let share = if met_queue { TOLERATED.min(1.5 * usual) } else { TOLERATED };
        self.excuses = (self.excuses + share * frames).min(MOST_EXCUSES);
        let is_queues = met_queue && usual == 0.0 || self.mid_burst < MID_BURST;
        let excused = if is_queues { 0.0 } else { in_runs.min(self.excuses) };
        self.excuses -= excused;
        sample.lost -= excused as u32;
        if !met_queue {
            let kept = MEMORY / (MEMORY + frames);
            (self.frames, self.lost) = (self.frames * kept + frames, self.lost * kept + excused);
        }
    }

    /// The runs that the path surely has. One alone may have been a moment's outage, so it counts for nothing.
    pub fn usual(&self) -> LossRuns {
        let len = usize::from(self.longest);
        let lost = (self.lost - len as f64).max(0.0) * f64::from(len > 0);
        LossRuns { share: lost / self.frames.max(1.0), len }
    }
}
