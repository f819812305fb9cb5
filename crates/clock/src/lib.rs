//! The one wall clock that a process believes. The linter forbids reading any other.
//!
//! It is the host's clock, except that a jump counts only once it has lasted for 30 seconds. Until
//! then the time runs on as before, by the monotonic clock. A clock that is wrong from the start
//! cannot be doubted this way, so whatever cannot be undone must also ask the peers.

use std::{
    sync::{LazyLock, Mutex},
    time::{Duration, Instant, SystemTime},
};

/// A clock that moves by more than this against the monotonic one has jumped.
const JUMP: Duration = Duration::from_secs(2);
/// How long a jump must last to be believed.
const DOUBT: Duration = Duration::from_secs(30);

/// The believed time since the Unix epoch.
pub fn unix() -> Duration {
    read().0
}

/// The believed time, in milliseconds since the Unix epoch.
pub fn unix_ms() -> u64 {
    unix().as_millis() as u64
}

/// How many jumps this process has come to believe. Each outdates what it has told its peers.
pub fn jumps() -> u64 {
    read().1
}

fn read() -> (Duration, u64) {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    static WALL: LazyLock<Mutex<Wall>> = LazyLock::new(Mutex::default);
    let mut wall = WALL.lock().expect("the clock's lock is not poisoned");
    #[expect(clippy::disallowed_methods, reason = "this is the reading that all others share")]
    let shown = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let believed = wall.believe(START.elapsed(), shown);
    (believed, wall.jumps)
}

/// The doubt itself, which is told the time. The simulator gives one to each party.
#[derive(Clone, Copy, Default)]
pub struct Wall {
    /// The last reading that was believed.
    believed: Option<Reading>,
    /// The first reading since the jump that is in doubt.
    doubted: Option<Reading>,
    jumps: u64,
}

#[derive(Clone, Copy)]
struct Reading {
    monotonic: Duration,
    shown: Duration,
}

impl Reading {
    /// What the wall clock would show at a later moment, if nobody set it.
    fn at(self, monotonic: Duration) -> Duration {
        self.shown + monotonic.saturating_sub(self.monotonic)
    }

    fn leads_to(self, later: Self) -> bool {
        self.at(later.monotonic).abs_diff(later.shown) <= JUMP
    }
}

impl Wall {
    /// The time to believe, given the monotonic clock and what the wall clock shows.
    pub fn believe(&mut self, monotonic: Duration, shown: Duration) -> Duration {
        let reading = Reading { monotonic, shown };
        let believed = self.believed.unwrap_or(reading);
        if !believed.leads_to(reading) {
            let expected = believed.at(monotonic);
            let seconds = shown.as_secs_f64() - expected.as_secs_f64();
            let Some(doubted) = self.doubted.filter(|doubted| doubted.leads_to(reading)) else {
                tracing::warn!(seconds, "the clock has jumped; that counts only if it lasts");
                self.doubted = Some(reading);
                return expected;
            };
            if monotonic < doubted.monotonic + DOUBT {
                return expected;
            }
            tracing::warn!(seconds, "the clock's jump has lasted, and now counts");
            self.jumps += 1;
        }
        self.believed = Some(reading);
        self.doubted = None;
        shown
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How far the believed time is off at each reading of a clock that is off by `errors`, and the
    /// number of jumps that were believed. The readings are ten seconds apart.
    fn believed_errors(errors: &[i64]) -> (Vec<i64>, u64) {
        let mut wall = Wall::default();
        let mut believed = Vec::new();
        for (step, error) in (0..).zip(errors) {
            let right = 1_000_000 + 10 * step;
            let shown = Duration::from_secs((right + error) as u64);
            let time = wall.believe(Duration::from_secs(10 * step as u64), shown);
            believed.push(time.as_secs() as i64 - right);
        }
        (believed, wall.jumps)
    }

    #[test]
    fn a_jump_counts_once_it_has_lasted() {
        assert_eq!(believed_errors(&[0, 900, 900, 900, 900]), (vec![0, 0, 0, 0, 900], 1));
        assert_eq!(believed_errors(&[0, -900, -900, -900, -900]), (vec![0, 0, 0, 0, -900], 1));
    }

    #[test]
    fn passing_jumps_do_not_add_up() {
        assert_eq!(believed_errors(&[0, 900, 900, 0, 900, 900, 0]), (vec![0; 7], 0));
        assert_eq!(believed_errors(&[0, 900, 900, 900, 5000, 5000, 0]), (vec![0; 7], 0));
    }

    #[test]
    fn small_corrections_count_at_once() {
        assert_eq!(believed_errors(&[0, 1, 2, 1]), (vec![0, 1, 2, 1], 0));
    }
}
