//! Who keeps starting again.
//!
//! A party that is killed every few seconds looks healthy in each of its lives, so it is given work that it
//! never finishes. That costs the others more than if it were dead. It is *restless* while its last four starts
//! are recent. Its peers go by their links to it, and it goes by its own disk. Nothing rests on either.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// When a party or a link has last started, the newest first. An operator's few restarts say nothing.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Starts([Option<Duration>; 4]);

impl Starts {
    pub fn note(&mut self, now: Duration) {
        self.0.rotate_right(1);
        self.0[0] = Some(now);
    }

    /// Whether all are this near to `now`. A wall clock may have been set back since.
    pub fn are_within(self, span: Duration, now: Duration) -> bool {
        self.0.iter().all(|start| start.is_some_and(|start| start.abs_diff(now) < span))
    }
}
