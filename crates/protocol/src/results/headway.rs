//! Whether the fetching of a result moves. A peer is given up as its source only if it does not.

use crate::{
    Verdict,
    context::cx::Cx,
    member::proposals::Proposals,
    results::archive::{OUTCOMES, Place},
    session::Request,
};
use std::time::Duration;
use tidewater_base::PartySet;

/// A transfer counts as moving whenever it has grown by this much. A liar cannot then keep the wait
/// alive with a trickle, nor for more steps than a document has.
const STEP_BYTES: usize = 1 << 20;

/// How far the fetching of a roster's results has come.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Headway {
    count: u64,
    has_certificate: bool,
    documents: usize,
    steps: usize,
}

/// The peers that have offered a document of this result which is too long for this party's memory.
pub(super) fn too_long(cx: &Cx, place: Place, verdict: &Verdict) -> PartySet {
    let offered = |request: Request| cx.io.asking.too_long(&request.into());
    offered(Request::Outcome(place)) | offered(Request::Proposal(verdict.proposal))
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
}
