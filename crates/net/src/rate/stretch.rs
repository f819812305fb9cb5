//! What the pattern of a few frames' fates says of a path: that it carries their pace, stood still, or is full.

use super::tally::{SOME_QUEUE, STANDING_QUEUE, Sample};
use std::time::{Duration, Instant};

/// Sending for this long without a rest shows on a path that carries much less.
const PROOF_SPELL: Duration = Duration::from_millis(28);
/// So many bursts in a row seldom slip through a full bottleneck.
const PROOF_BURSTS: usize = 3;
/// A stall takes whole bursts, at least so many in a row. A full bottleneck takes the tail of one after another.
const GAP_BURSTS: f64 = 2.0;
/// So many shorter gaps are no edges of stalls.
const MANY_GAPS: u32 = 3;
/// A proof gainsays trouble if its pace is this many times what was then delivered, within these shares of the
/// pace then. One link may lose much more than its share, and the least cut is by 4%.
const MARGIN: f64 = 1.3;
const LEAST_PACE: f64 = 0.35;
const MOST_PACE: f64 = 0.98;

/// What became of the sources that a report newly mentions. That is known sooner than a [`Sample`], which waits
/// for parity, and so it shows the short spells between two stalls.
#[derive(Clone, Copy)]
pub(super) struct Stretch {
    /// Its queue is the last frame's own, and no average.
    pub sample: Sample,
    /// The bursts of a transfer among them, and the runs of missing ones.
    pub bursts: usize,
    pub gaps: u32,
    /// When the last of those bursts left, and its [spells](super::Burst::spells).
    pub sent_at: Instant,
    pub spells: [Duration; 2],
}

/// Shows that the uplink has carried so many bytes a second at this time.
#[derive(Clone, Copy)]
pub(crate) struct Proof {
    pub(super) sent_at: Instant,
    pub(super) pace: f64,
}

impl Stretch {
    pub fn is_clear(&self) -> bool {
        !self.sample.has_unusual_loss() && self.sample.queue <= SOME_QUEUE
    }

    pub fn proof(&self) -> Option<Proof> {
        let [_, node_spell] = self.spells;
        (self.is_clear() && node_spell >= PROOF_SPELL && self.bursts >= PROOF_BURSTS)
            .then_some(Proof { sent_at: self.sent_at, pace: self.sample.node_pace })
    }

    /// Whether it was held up and lost nothing, or lost much at once and left no queue behind.
    pub fn is_like_a_stall(&self) -> bool {
        if self.sample.queue > SOME_QUEUE {
            self.bursts > 0 && self.sample.queue > STANDING_QUEUE && !self.sample.has_unusual_loss()
        } else {
            self.sample.is_heavy_loss() && self.has_long_gaps()
        }
    }

    /// Whether it has lost a part of one burst after another, as no stall does.
    pub fn is_riddled(&self) -> bool {
        self.sample.has_unusual_loss() && self.gaps >= MANY_GAPS && !self.has_long_gaps()
    }

    /// Whether it has carried what a path as narrow as the `troubled` stretch suggests would not. If that was a
    /// short transfer, another as long will do.
    pub fn gainsays(&self, troubled: &Self) -> bool {
        let spell = troubled.spell();
        let kept_up = spell.div_duration_f64(spell + troubled.sample.queue);
        let delivered = kept_up * (1.0 - troubled.lost_share());
        let share = (MARGIN * delivered).clamp(LEAST_PACE, MOST_PACE);
        self.is_clear()
            && self.spell() >= spell.min(PROOF_SPELL)
            && self.bursts >= troubled.bursts.min(PROOF_BURSTS)
            && self.sample.link_pace >= share * troubled.sample.link_pace
            && self.sample.node_pace >= share * troubled.sample.node_pace
    }

    fn spell(&self) -> Duration {
        self.spells[0].max(self.spells[1])
    }

    fn lost_share(&self) -> f64 {
        f64::from(self.sample.lost) / f64::from(self.sample.frames)
    }

    fn has_long_gaps(&self) -> bool {
        self.lost_share() * self.bursts as f64 >= GAP_BURSTS * f64::from(self.gaps.max(1))
    }
}
