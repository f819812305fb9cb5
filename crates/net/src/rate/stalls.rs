//! Tells a path that stands still now and then from a narrow one.
//!
//! A host at either end may lose its processor for a tenth of a second, again and again. Frames are then lost
//! or late at any rate, so no cut cures that. A narrow path's trouble lasts until the sender slows down, but
//! a stall ends by itself. So a link has met a stall if its trouble looked like one, and it has then carried
//! about the same pace. It becomes *patient*: it keeps word of further trouble back for a few reports, and
//! drops it if that too was a stall. A link that has met no stall keeps nothing back.

use super::{serial::after, stretch::Stretch, tally::Sample};
use std::time::{Duration, Instant};

/// The troubled stretches in a row that each stall adds to a link's patience, and the most that it has. Among
/// many members a stretch is one stint, and a host that stalls for half of the time spoils every other.
const EARNED: u32 = 3;
const MOST_PATIENCE: u32 = 9;
/// Patience ends this long after the last stall.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Stalls {
    patience: u32,
    /// When the last stall was found.
    found_at: Option<Instant>,
    /// The stretches in a row that were not clear, and the last of them that was like a stall.
    troubled: u32,
    suspect: Option<Stretch>,
    /// The losses before this source were a stall's.
    excused: Option<u32>,
    /// The sum of the samples that are kept back.
    kept_back: Option<Sample>,
}

impl Stalls {
    /// Notes that the node's other links have met a stall.
    pub fn expect(&mut self, now: Instant) {
        if !self.has_lost_patience() {
            self.earn(now, MOST_PATIENCE);
        }
    }

    fn earn(&mut self, now: Instant, patience: u32) {
        self.patience = (self.patience + patience).min(MOST_PATIENCE);
        self.found_at = Some(now);
    }

    /// When the last frames left whose trouble may be a stall.
    pub fn suspected_at(&self) -> Option<Instant> {
        self.suspect.filter(|_| !self.has_lost_patience()).map(|stretch| stretch.sent_at)
    }

    /// The frames of the samples that are kept back.
    pub fn kept_back(&self) -> u32 {
        self.kept_back.map_or(0, |sample| sample.frames)
    }

    pub fn is_patient(&self) -> bool {
        self.patience > 0 && self.troubled <= self.patience
    }

    fn has_lost_patience(&self) -> bool {
        self.patience > 0 && self.troubled > self.patience
    }

    pub fn hear(&mut self, now: Instant, stretch: Stretch) {
        if self.found_at.take_if(|at| now - *at > MEMORY).is_some() {
            (self.patience, self.kept_back) = (0, None);
        }
        // Small messages are so far apart that any few of them meet a stall.
        if stretch.sample.is_idle || !stretch.sample.is_data && self.is_patient() {
            return;
        }
        if stretch.is_riddled() {
            (self.troubled, self.suspect) = (MOST_PATIENCE + 1, None);
        } else if !stretch.is_clear() {
            self.troubled = self.troubled.saturating_add(1);
            self.suspect = stretch.is_like_a_stall().then_some(stretch).or(self.suspect);
        } else if stretch.sample.is_data {
            self.come_clear(now, &stretch);
        }
    }

    fn come_clear(&mut self, now: Instant, clear: &Stretch) {
        if let Some(suspect) = self.suspect.take() {
            let was_stall = clear.gainsays(&suspect);
            if was_stall || self.is_patient() {
                self.excused = Some(clear.sample.first);
            }
            if was_stall {
                self.earn(now, EARNED);
            }
        }
        self.troubled = 0;
    }

    /// Keeps a sample back while its trouble may be a stall. Otherwise gives it with those before it, less what
    /// stalls took.
    pub fn sift(&mut self, mut sample: Sample) -> Option<Sample> {
        if !sample.is_data && self.is_patient() {
            sample.lost = 0;
        }
        if let Some(earlier) = self.kept_back.take() {
            sample.first = earlier.first;
            sample.frames = sample.frames.saturating_add(earlier.frames);
            sample.lost = sample.lost.saturating_add(earlier.lost);
        }
        self.excused.take_if(|end| after(*end, sample.first) == 0);
        if self.troubled > 0 && self.is_patient() {
            self.kept_back = Some(sample);
            return None;
        }
        if self.troubled == 0 && self.excused.is_some() {
            // The losses that are left keep the link's measure of its noise as it is.
            sample.lost = sample.lost.min((sample.noise * f64::from(sample.frames)) as u32);
        }
        Some(sample)
    }
}
