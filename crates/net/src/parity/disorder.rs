//! Measures by how long a path lets frames overtake each other.
//!
//! A queue keeps its frames in order, however long it is. So this is jitter, and no sign of congestion.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// A frame that is later than this is taken for lost.
pub(crate) const MAX_DISORDER: Duration = Duration::from_millis(500);
/// A reading is forgotten after one or two periods, each of this long and of so many frames.
const PERIOD: Duration = Duration::from_secs(10);
const PERIOD_FRAMES: u32 = 256;
/// Frames that come within this time share a mark, which bounds the memory.
const GRAIN: Duration = Duration::from_millis(1);

/// A frame's place in the order of sending. It wraps.
#[derive(Clone, Copy)]
pub(super) struct Position(u32);

impl Position {
    pub fn of_source(serial: u32) -> Self {
        Self(serial.wrapping_mul(2))
    }

    /// A frame that was sent between this source and the next.
    pub fn after_source(serial: u32) -> Self {
        Self(serial.wrapping_mul(2) | 1)
    }

    fn is_after(self, other: Self) -> bool {
        self.0.wrapping_sub(other.0) as i32 > 0
    }
}

#[derive(Default)]
pub(super) struct Disorder {
    /// When the frames of late that were ahead of all others came, and how far they reached.
    leaders: VecDeque<(Instant, Position)>,
    /// The most in this period and in the last.
    most: [Duration; 2],
    /// When this period began, and the frames in it.
    period: Option<(Instant, u32)>,
}

impl Disorder {
    /// The longest that a frame has lately come after one that was sent later.
    pub fn get(&self) -> Duration {
        self.most[0].max(self.most[1])
    }

    /// Notes a frame that came at `at`, and says whether it is ahead of all before it.
    pub fn see(&mut self, at: Instant, position: Position) -> bool {
        let (began, frames) = self.period.get_or_insert((at, 0));
        *frames = frames.saturating_add(1);
        if at - *began > PERIOD && *frames > PERIOD_FRAMES {
            self.most = [Duration::ZERO, self.most[0]];
            self.period = None;
        }
        while self.leaders.get(1).is_some_and(|(next, _)| at - *next > MAX_DISORDER) {
            self.leaders.pop_front();
        }
        match self.leaders.back_mut() {
            Some((_, last)) if !position.is_after(*last) => {
                let ahead = self.leaders.partition_point(|(_, it)| !it.is_after(position));
                if let Some((came, _)) = self.leaders.get(ahead) {
                    self.most[0] = self.most[0].max((at - *came).min(MAX_DISORDER));
                }
                return false;
            }
            Some((came, last)) if at - *came < GRAIN => *last = position,
            _ => self.leaders.push_back((at, position)),
        }
        true
    }
}
