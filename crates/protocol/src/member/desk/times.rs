//! How long an unsealed session has been waiting.

use crate::{SessionId, context::cx::Timer};
use std::time::Duration;

/// How long a session has been waiting, by this party's monotonic clock.
#[derive(Clone, Copy, Default)]
pub(crate) struct Times {
    /// Since when this party has known of it.
    pub known: Option<Duration>,
    /// Since when its books have been due.
    pub due: Option<Duration>,
    pub(super) query: QueryWaits,
}

/// The waits before a vote to seal a session without inputs.
#[derive(Clone, Copy, Default)]
pub(super) struct QueryWaits {
    /// The end of the last outage before its timers began.
    pub since: Duration,
    /// Runs from its cut-off.
    pub longest: Timer,
    /// Runs once a quorum has dealt pads.
    pub pads: Timer,
    /// The night that it lets go first.
    pub behind: Option<SessionId>,
}

impl Times {
    pub(super) fn next(self, now: Duration, is_due: bool) -> Self {
        let due = is_due.then(|| self.due.unwrap_or(now));
        Self { known: self.known.or(Some(now)), due, ..self }
    }
}
