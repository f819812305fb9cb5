//! Tells a node that another is using its key.
//!
//! A peer keeps one link for each member. When it closes a connection in favour of another, its
//! reason names the run that it keeps. A run that has ended reads no reason, so a node that reads
//! another run's name has a twin, unless that peer lies, or that run has only just ended.
//!
//! A peer that picks the connection never closes the one that it keeps. So it calls that run as well, and
//! closes the call with a [`warning`].

use crate::LinkError;
use std::time::{Duration, Instant};

/// How long a peer's word for it is shown. A twin that lives goes on dialling.
pub(crate) const MEMORY: Duration = Duration::from_secs(60);

const MARK: &str = ", kept for run ";
const WARNING: &str = "another node calls with this key";

/// Names one opening of a port. It is random, and no secret.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct RunId(pub [u8; 8]);

impl RunId {
    pub fn new() -> Self {
        let fresh = tidewater_base::fresh_entropy();
        Self(*fresh.first_chunk().expect("there are enough bytes"))
    }

    fn name(self) -> String {
        format!("{:016x}", u64::from_le_bytes(self.0))
    }

    /// Whether a peer has closed this run's connection in favour of another run's, or to warn it of one.
    pub fn was_displaced(self, error: &LinkError) -> bool {
        let LinkError::Closed(reason) = error else { return false };
        reason.contains(WARNING)
            || reason.split_once(MARK).is_some_and(|(_, kept)| !kept.starts_with(&self.name()))
    }
}

/// When a peer first preferred another run to this one.
#[derive(Default)]
pub(crate) struct Displaced(Option<Instant>);

impl Displaced {
    /// Notes that it has done so now, and says whether that shows a twin. A peer that reads the last
    /// packets of an ended run late takes it for alive, but only for a link's `timeout`.
    pub fn note(&mut self, now: Instant, timeout: Duration) -> bool {
        now - *self.0.get_or_insert(now) > timeout
    }
}

/// The runs that have greeted on a peer's last three links, newest first.
#[derive(Default)]
pub(crate) struct Greeted([Option<RunId>; 3]);

impl Greeted {
    pub fn note(&mut self, run: RunId) {
        self.0 = [Some(run), self.0[0], self.0[1]];
    }

    /// Whether a run has come back after another. On quiet links each twin passes for the other's
    /// successor, and replaces it before it has said which run it is.
    pub fn take_turns(&self) -> bool {
        self.0[0] == self.0[2] && self.0[0] != self.0[1]
    }
}

/// Closes a connection in favour of one with the run `kept`, if that is known.
pub(crate) fn yielding(reason: &str, kept: Option<RunId>) -> LinkError {
    LinkError::Closed(match kept {
        Some(run) => format!("{reason}{MARK}{}", run.name()),
        None => reason.to_owned(),
    })
}

/// Closes a call to the run that is kept, or the link of one that takes turns with another.
pub(crate) fn warning() -> LinkError {
    LinkError::Closed(WARNING.into())
}
