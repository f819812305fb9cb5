//! How long a connection may take to come up.
//!
//! A path's delay has no bound, and a caller cannot tell a slow path from a dead peer. So every second dial
//! waits twice as long, every fourth four times as long, and so on. Some dial outlasts any delay, a new
//! one still starts every few seconds, and after k dials only about log k are alive.

use crate::settings::IDLE_TIMEOUT;
use std::time::Duration;

/// Setting up takes two round trips, and a third after a loss. Each can last nearly as long as the silence.
const SETUP: Duration = Duration::from_secs(20);

/// How often the timeouts are doubled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Patience(pub u8);

impl Patience {
    /// The patience of the nth dial since a link was last up, from 1. Dials go to so many addresses
    /// in turn, and are counted for each, or of two addresses one would get all the odd ones.
    pub fn of_dial(nth: u32, addresses: usize) -> Self {
        Self(nth.div_ceil(addresses as u32).max(1).trailing_zeros() as u8)
    }

    /// The most that any of so many dials has had.
    pub fn most_of(dials: u32) -> Self {
        Self(dials.max(1).ilog2() as u8)
    }

    /// The patience of a connection in a tunnel, where TCP may take seconds to resend a segment.
    pub const TUNNELLED: Self = Self(1);

    /// Whether to give up a connection of this age, which has been silent for so long.
    pub fn is_over(self, age: Duration, silence: Duration) -> bool {
        let factor = 2u32.saturating_pow(self.0.into());
        age > SETUP * factor || silence > IDLE_TIMEOUT * factor
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_address_of_a_name_gets_patient_dials() {
        for addresses in 1..=4 {
            for first in 1..=addresses as u32 {
                let own = (first..).step_by(addresses).take(8);
                assert_eq!(
                    own.map(|nth| Patience::of_dial(nth, addresses)).max(),
                    Some(Patience(3))
                );
            }
        }
    }

    #[test]
    fn after_a_day_of_dials_few_are_alive_and_one_has_waited_for_hours() {
        let last = 21_600;
        let age = |nth| Duration::from_secs(4) * (last - nth);
        let is_alive = |nth: &u32| !Patience::of_dial(*nth, 1).is_over(age(*nth), age(*nth));
        let alive = Vec::from_iter((1..=last).filter(is_alive));
        assert!(alive.len() < 16 && age(alive[0]) > Duration::from_secs(4 * 3600), "{alive:?}");
    }
}
