//! Whether newer results should wait for the next one of an earlier roster.
//!
//! While 2t+1 of its members remain, one of them will serve it. After several changes of roster too
//! many may have left, and then the wait must end. But it must not end because a link is slow:
//! results would then be delivered out of order.

use crate::{
    Verdict,
    runtime::{context::Cx, waits::Wait},
    session::{
        Request,
        archive::{OUTCOMES, Place},
        proposals::Proposals,
    },
};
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
    /// How far the result at `place` has come, which has this verdict if its certificate is here.
    pub fn of(cx: &mut Cx, proposals: &Proposals, place: Place, verdict: Option<&Verdict>) -> Self {
        let proposal = verdict.map(|verdict| verdict.proposal);
        let documents = usize::from(OUTCOMES.contains(cx.disk, &place))
            + usize::from(proposal.is_some_and(|digest| proposals.has(digest)));
        let requests = [Request::Results(place), Request::Outcome(place)];
        let longest = |request: Request| {
            let parts = cx.io.asking.parked(&request.into()).map(|(_, bytes)| bytes).max();
            parts.unwrap_or(0)
        };
        let bytes: usize =
            requests.into_iter().chain(proposal.map(Request::Proposal)).map(longest).sum();
        let has_certificate = verdict.is_some();
        Self { count: place.sequence, has_certificate, documents, steps: bytes / STEP_BYTES }
    }
}

/// The greatest headway so far, and when it was made.
#[derive(Default)]
pub(super) struct Vigil(Option<(Headway, Duration)>);

impl Vigil {
    /// Whether there has been no headway for this long.
    pub fn has_lapsed(&mut self, cx: &mut Cx, headway: Headway, patience: Duration) -> bool {
        self.0.take_if(|(best, _)| headway > *best);
        let (_, since) = *self.0.get_or_insert((headway, cx.now()));
        let deadline = since + patience;
        if deadline > cx.now() {
            cx.wake_at(deadline);
        }
        deadline <= cx.now()
    }

    /// The prospect of a result that this many members may have.
    pub fn prospect(&mut self, cx: &mut Cx, headway: Headway, sources: usize) -> Prospect {
        // Of more than t, one is honest, and will serve the result or say that it lacks it.
        let wait = if sources > cx.committee.t() { Wait::SureResult } else { Wait::PastResult };
        let has_lapsed = self.has_lapsed(cx, headway, cx.wait(wait));
        if has_lapsed { Prospect::Doubtful } else { Prospect::Coming }
    }
}
