//! Puts sources in order, and counts those that came by themselves.
//!
//! Packets span sources, so they can be joined only in order. And QUIC would take a gap that parity
//! is about to fill for a loss, or a packet that comes more than 128 late for a duplicate.

use super::runs::RunCounter;
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// A missing source is given up this long after its block has ended. A resend costs a round trip, so
/// on a long path it is awaited for this share of that, up to a limit.
pub(super) const PATIENCE: Duration = Duration::from_millis(30);
const WAITS_PER_ROUND_TRIP: u32 = 8;
const MAX_PATIENCE: Duration = Duration::from_millis(100);
/// On a path that reorders frames, it is awaited for this multiple of the disorder as well.
const DISORDER_MARGIN: f64 = 1.25;
/// No source is awaited once one this much later has come. As many that are past are remembered.
const WINDOW: u32 = 4096;
/// Everything is let go when the held shards take this many bytes.
const MAX_HELD: usize = 4 << 20;

struct HeldShard {
    shard: Box<[u8]>,
    /// Whether the shard was not rebuilt or repeated.
    original: bool,
}

/// What became of a source that is no longer awaited.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Arrived,
    /// Parity or a copy stood in for it. It counts as arrived for as long as it may only be late.
    Overtaken,
    /// The same, after that time.
    Replaced,
    GivenUp,
}

#[derive(Default)]
pub(super) struct Sequencer {
    /// The first source that is still awaited.
    pub passed: u32,
    /// How many of those before it came by themselves, or still may.
    pub arrived: u32,
    pub runs: RunCounter,
    pub round_trip: Duration,
    /// How long frames overtake each other by on this path.
    pub disorder: Duration,
    /// From that source on.
    held: VecDeque<Option<HeldShard>>,
    held_bytes: usize,
    /// The sources before it, newest first.
    fates: VecDeque<Fate>,
    /// The sources in `fates` that were overtaken, and when.
    overtaken: VecDeque<(Instant, u32)>,
    /// Since when the sources before each serial number have been due.
    expiries: VecDeque<(Instant, u32)>,
}

impl Sequencer {
    /// Whether a source has been let go or given up.
    pub fn is_past(&self, serial: u32) -> bool {
        self.lead(serial) < 0
    }

    /// Whether the sources that wait for a missing one may have over 128 packets, several in each.
    pub fn holds_many(&self) -> bool {
        self.held.len() > 16
    }

    /// Notes that all sources before `serial` have been sent, with their parity.
    pub fn expect(&mut self, now: Instant, serial: u32) {
        let newest = self.expiries.back().map_or(0, |&(_, newest)| self.lead(newest));
        if self.lead(serial) > newest.max(0) {
            self.expiries.push_back((now, serial));
        }
    }

    /// Takes a source, and gives those that are next in order. One that was given up goes on at once.
    pub fn take(
        &mut self,
        now: Instant,
        serial: u32,
        shard: &[u8],
        original: bool,
        out: &mut impl FnMut(u32, &[u8]),
    ) {
        if self.lead(serial) >= WINDOW as i32 || self.held_bytes > MAX_HELD {
            self.pass(now, serial, out);
        }
        match usize::try_from(self.lead(serial)) {
            Ok(0) => {
                out(serial, shard);
                self.held.pop_front();
                self.step(now, Some(original));
                self.pass(now, self.passed, out);
            }
            Ok(place) => {
                self.held.resize_with(self.held.len().max(place + 1), || None);
                let held = self.held[place].get_or_insert_with(|| {
                    self.held_bytes += shard.len();
                    HeldShard { shard: shard.into(), original }
                });
                held.original |= original;
            }
            Err(_) => self.take_late(serial, shard, original, out),
        }
        self.count_losses(now);
    }

    fn take_late(
        &mut self,
        serial: u32,
        shard: &[u8],
        original: bool,
        out: &mut impl FnMut(u32, &[u8]),
    ) {
        let mut forgotten = Fate::GivenUp;
        let fate = self.fate(serial).unwrap_or(&mut forgotten);
        let was = *fate;
        if was == Fate::GivenUp {
            *fate = Fate::Replaced;
            out(serial, shard);
        }
        if original {
            *fate = Fate::Arrived;
            let was_lost = matches!(was, Fate::GivenUp | Fate::Replaced);
            self.arrived = self.arrived.wrapping_add(was_lost.into());
        }
    }

    /// When [`Self::expire`] may next give sources up.
    pub fn deadline(&self) -> Option<Instant> {
        let usual = (self.round_trip / WAITS_PER_ROUND_TRIP).clamp(PATIENCE, MAX_PATIENCE);
        self.expiries.front().map(|&(since, _)| since + usual + self.lateness())
    }

    /// Gives up the sources that are overdue.
    pub fn expire(&mut self, now: Instant, out: &mut impl FnMut(u32, &[u8])) {
        while self.deadline().is_some_and(|deadline| deadline <= now)
            && let Some((_, serial)) = self.expiries.pop_front()
        {
            self.pass(now, serial, out);
        }
        self.count_losses(now);
    }

    fn lateness(&self) -> Duration {
        self.disorder.mul_f64(DISORDER_MARGIN)
    }

    /// Takes the overtaken sources for lost that have had their time.
    fn count_losses(&mut self, now: Instant) {
        while let Some(&(since, serial)) = self.overtaken.front()
            && (now >= since + self.lateness() || self.lead(serial) <= -(WINDOW as i32))
        {
            self.overtaken.pop_front();
            if let Some(fate) = self.fate(serial).filter(|fate| **fate == Fate::Overtaken) {
                *fate = Fate::Replaced;
                self.arrived = self.arrived.wrapping_sub(1);
                self.runs.lose(serial);
            }
        }
        if self.overtaken.is_empty() {
            self.runs.settle(self.passed);
        }
    }

    fn fate(&mut self, serial: u32) -> Option<&mut Fate> {
        self.fates.get_mut(self.passed.wrapping_sub(serial).wrapping_sub(1) as usize)
    }

    /// Moves past one source: an original, one that stands in for it, or none.
    fn step(&mut self, now: Instant, original: Option<bool>) {
        self.fates.truncate(WINDOW as usize - 1);
        self.fates.push_front(match original {
            Some(true) => Fate::Arrived,
            Some(false) => Fate::Overtaken,
            None => Fate::GivenUp,
        });
        match original {
            Some(true) => {}
            Some(false) => self.overtaken.push_back((now, self.passed)),
            None => self.runs.lose(self.passed),
        }
        self.arrived = self.arrived.wrapping_add(original.is_some().into());
        self.passed = self.passed.wrapping_add(1);
    }

    /// Lets go all that has come before `serial`, and then all that follows without a gap.
    fn pass(&mut self, now: Instant, serial: u32, out: &mut impl FnMut(u32, &[u8])) {
        while self.lead(serial) > 0 || self.held.front().is_some_and(Option::is_some) {
            let Some(next) = self.held.pop_front() else {
                let gap = self.lead(serial).unsigned_abs().min(WINDOW) as usize;
                self.fates.truncate(WINDOW as usize - gap);
                self.fates.resize(self.fates.len() + gap, Fate::GivenUp);
                self.fates.rotate_right(gap);
                // Only the first few matter, since a long gap is no run.
                let first = self.passed;
                (0..gap.min(64) as u32).for_each(|nth| self.runs.lose(first.wrapping_add(nth)));
                self.passed = serial;
                break;
            };
            if let Some(HeldShard { shard, .. }) = &next {
                out(self.passed, shard);
                self.held_bytes -= shard.len();
            }
            self.step(now, next.map(|held| held.original));
        }
        while self.expiries.front().is_some_and(|&(_, serial)| self.lead(serial) <= 0) {
            self.expiries.pop_front();
        }
    }

    fn lead(&self, serial: u32) -> i32 {
        serial.wrapping_sub(self.passed) as i32
    }
}
