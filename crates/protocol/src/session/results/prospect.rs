//! Whether newer results should wait for the next one of an earlier roster.
//!
//! Its members may have left, or have lost their disks, so the wait must end. But it must not end
//! because a link is slow: results would then be delivered out of order.

use crate::runtime::{context::Cx, waits::Wait};
use std::time::Duration;

/// A transfer counts as moving whenever it has grown by this much. A liar cannot then keep the wait
/// alive with a trickle, nor for more steps than a document has.
const STEP_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Prospect {
    /// Every result of the roster is here.
    Complete,
    /// The next one is on its way.
    Coming,
    /// Some member may have it, and has long sent nothing.
    Doubtful,
    /// Every remaining member has said that it lacks it, or none remains.
    Lost,
}

/// How far the fetching of a roster's results has come.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Headway {
    count: u64,
    has_certificate: bool,
    documents: usize,
    steps: usize,
}

impl Headway {
    /// After `count` results, with this many of the next one's documents, and bytes of another.
    pub fn new(count: u64, has_certificate: bool, documents: usize, bytes: usize) -> Self {
        Self { count, has_certificate, documents, steps: bytes / STEP_BYTES }
    }
}

/// The greatest headway so far, and when it was made.
#[derive(Default)]
pub(super) struct Vigil(Option<(Headway, Duration)>);

impl Vigil {
    /// The prospect of a result that this many members may have.
    pub fn prospect(&mut self, cx: &mut Cx, headway: Headway, sources: usize) -> Prospect {
        self.0.take_if(|(best, _)| headway > *best);
        let (_, since) = *self.0.get_or_insert((headway, cx.now()));
        // Of more than t, one is honest, and will serve the result or say that it lacks it.
        let wait = if sources > cx.committee.t() { Wait::SureResult } else { Wait::PastResult };
        let deadline = since + cx.wait(wait);
        if deadline <= cx.now() {
            return Prospect::Doubtful;
        }
        cx.wake_at(deadline);
        Prospect::Coming
    }
}
