//! A timed cut-off that comes a few seconds after the lab is ready for it.
//!
//! The terms must name a time before anybody knows how long filing will take. So they name a distant
//! one, as a real night's do, and the engines' wall clocks skip the idle hours before it. A node that
//! learns of that late is only late: no night can be sealed before the lab is ready.

use crate::board::Time;
use serde::{Deserialize, Serialize};

/// The time to a distant cut-off, which is longer than any rush.
const DISTANT_S: u64 = 2 * 24 * 60 * 60;
/// In this time every host hears of the skip, and an idle engine looks at its clock.
pub(crate) const NOTICE_MS: Time = 3000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Timed {
    /// The cut-off of the terms, in seconds since the Unix epoch.
    pub agreed_s: u64,
    /// How far the engines' clocks are ahead of the hosts'.
    pub skipped_ms: Time,
}

impl Timed {
    /// The next night's.
    pub fn next(self, opens_at: Time) -> Self {
        Self { agreed_s: (opens_at + self.skipped_ms) / 1000 + DISTANT_S, ..self }
    }

    /// Brings it near, and returns when it falls by the hosts' clocks.
    pub fn skip(&mut self, now: Time) -> Time {
        self.skipped_ms = (self.agreed_s * 1000).saturating_sub(now + NOTICE_MS);
        now + NOTICE_MS
    }
}
