//! Losses that come in runs: how a receiver counts them, and how much parity outlasts them.

/// The fewest lost sources in a row that count as a run. So many are seldom lost by chance.
const SHORTEST_RUN: u32 = 4;
/// A longer gap is an outage or a swamped path.
pub(crate) const LONGEST_RUN: u8 = 48;
/// Parity is added until runs defeat no more than this share of blocks.
const FAILURE: f64 = 0.02;

/// The runs of losses that a path has at any rate.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LossRuns {
    /// The share of frames that they take.
    pub share: f64,
    /// How long one is.
    pub len: usize,
}

impl LossRuns {
    /// The parity frames that a block needs for them.
    pub fn parities(self, sources: usize) -> usize {
        // A run hits the block if it starts within it, or less than its own length before.
        let hits = self.share / self.len.max(1) as f64 * (sources + self.len) as f64;
        match hits {
            _ if hits < FAILURE => 0,
            _ if hits * hits / 2.0 < FAILURE || sources <= self.len => self.len,
            _ => 2 * self.len,
        }
    }
}

/// A receiver's count of the sources that runs took.
#[derive(Default)]
pub(super) struct RunCounter {
    /// All so far. It wraps.
    pub lost: u32,
    /// The serial number after the last run.
    pub end: u32,
    /// The lengths of the last runs, newest first.
    recent: [u8; 32],
    /// The serial number after the last lost source, and how many in a row were lost up to there.
    open: (u32, u32),
}

impl RunCounter {
    /// Notes that this source is lost.
    pub fn lose(&mut self, serial: u32) {
        self.settle(serial);
        self.open = (serial.wrapping_add(1), self.open.1.saturating_add(1));
    }

    /// Notes that the sources before `serial` have their fates, which ends any run before the last of them.
    pub fn settle(&mut self, serial: u32) {
        if serial != self.open.0 {
            self.close();
        }
    }

    fn close(&mut self) {
        let len = std::mem::take(&mut self.open.1);
        if len < SHORTEST_RUN {
            return;
        }
        // A full queue lets a frame in now and then, so its runs follow close on each other.
        let apart = self.open.0.wrapping_sub(len).wrapping_sub(self.end);
        self.end = self.open.0;
        if len <= LONGEST_RUN.into() && apart >= SHORTEST_RUN {
            self.lost = self.lost.wrapping_add(len);
            self.recent.rotate_right(1);
            self.recent[0] = len as u8;
        }
    }

    /// The longest run of late.
    pub fn longest(&self) -> u8 {
        self.recent.into_iter().fold(0, u8::max)
    }
}
