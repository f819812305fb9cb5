//! Puts the engine's verdict on a book into the API's words.

use super::{OwnBooks, abandoned, listing::doubt};
use crate::{
    api::{BookGoal, BookVerdict, Code, Counting, Doubt, NextStep, Problem, Submission, word},
    hub::NodeView,
};
use tidewater_base::Revision;
use tidewater_protocol::{
    Asked, Awaited, BookVerdict as Verdict, Compared, Exclusion, Lag, Refusal, Taken, Uncertainty,
    orders::NightName,
};

impl OwnBooks {
    fn judge(&self, view: &NodeView, asked: Asked) -> Verdict {
        let doubt = doubt(view, &self.name);
        // The view is the later of the two, so it may have a result that the engine lacked.
        let lag = if doubt.code == Code::Unavailable || view.result(&self.name).is_some() {
            Lag::CatchingUp
        } else if doubt == view.behind() {
            Lag::Unanswered
        } else {
            Lag::Level
        };
        self.engine.verdict(asked, lag)
    }

    /// Whether the ledger has accepted one of them, whichever disk dealt it.
    pub fn has_receipt(&self) -> bool {
        self.engine.counted.is_some()
    }

    /// Whether `recover` may bring back what this disk has lost of the one that counts.
    pub fn may_recover(&self) -> bool {
        self.engine.may_recover
    }

    /// Whether one has been sent, and may yet be accepted.
    pub fn is_in_flight(&self) -> bool {
        self.engine.in_flight.is_some()
    }

    /// The answer to a job that follows a book which the node has taken.
    pub fn verdict(&self, view: &NodeView, asked: Asked, goal: BookGoal) -> BookVerdict {
        let judged = self.judge(view, asked);
        let is_vouched = judged != Verdict::Pending(Awaited::CatchingUp)
            && !matches!(judged, Verdict::Unknown(_));
        let submission = self.engine.find(asked).filter(|_| is_vouched).map(Submission::from);
        let (verdict, reason, next) = match judged {
            Verdict::Counted => (Counting::Counted, None, NextStep::Stop),
            Verdict::Pending(awaited) => {
                let is_reached = (awaited, goal) == (Awaited::Result, BookGoal::Receipt);
                let next = if is_reached { NextStep::Stop } else { NextStep::Wait };
                (Counting::Pending, Some(word(awaited)), next)
            }
            Verdict::NotCounted(exclusion) => {
                let has_lapsed = matches!(exclusion, Exclusion::Withdrawn | Exclusion::Interrupted);
                let next = if has_lapsed { NextStep::Resend } else { NextStep::Stop };
                (Counting::NotCounted, Some(word(exclusion)), next)
            }
            Verdict::Unknown(cause) => (Counting::Unknown, Some(word(cause)), NextStep::Resend),
        };
        let refusal = match judged {
            Verdict::NotCounted(exclusion) => Some(self.refusal(view, exclusion, &submission)),
            _ => None,
        };
        BookVerdict { verdict, reason, next, refusal, submission }
    }

    fn refusal(&self, view: &NodeView, exclusion: Exclusion, own: &Option<Submission>) -> Problem {
        let name = &self.name;
        let title = own.as_ref().map_or("This revision".into(), Submission::title);
        let of_book =
            |code, fate| Problem::new(code, format_args!("{title} of the book for {name} {fate}"));
        let standing = self.engine.counted.as_ref();
        match (exclusion, standing.and_then(|standing| standing.revision)) {
            (Exclusion::Late, _) => of_book(
                Code::Closed,
                "missed the cut-off, or its night lapsed or was cancelled first; `tidewater receipt` shows if \
                 an earlier one counts",
            ),
            (Exclusion::Withdrawn, _) => of_book(
                Code::NotYet,
                "was withdrawn, as the night no longer has the terms that it was read with; submit it again",
            ),
            (Exclusion::Interrupted, _) => of_book(
                Code::NotYet,
                "has no receipt, as its roster or its session ended first; submit it again",
            ),
            (Exclusion::Corrected, Some(revision)) => {
                let receipt = standing.and_then(|standing| standing.receipt.clone());
                let (session, is_open) = (name.clone(), !view.is_sealed(name));
                Refusal::Taken(Box::new(Taken { session, revision, receipt, is_open })).into()
            }
            (Exclusion::Abandoned, _) => abandoned(name),
            _ => Some(view.missing(name))
                .filter(|ending| ending.code == Code::Closed)
                .unwrap_or_else(|| {
                    of_book(Code::Closed, "does not count, as its night has ended without it")
                }),
        }
    }

    /// The doubt that goes with the refusal of a book. A refusal only says that nothing was filed, and the same book
    /// may have been filed before.
    pub fn doubt_about(
        &self,
        view: &NodeView,
        revision: Revision,
        refusal: &Problem,
        compared: Compared,
    ) -> Option<(Doubt, &'static str)> {
        let barred_by =
            refusal.revision.map(|standing| Revision::new(standing).unwrap_or(Revision::IMPORTED));
        Some(match self.judge(view, Asked::Refused { revision, barred_by, compared }) {
            Verdict::NotCounted(_) => return None,
            Verdict::Pending(Awaited::Correction) => {
                (Doubt::Passing, "its correction has no receipt yet")
            }
            Verdict::Pending(Awaited::Recovery) => (
                Doubt::Passing,
                "one of this bank's does, which this disk has lost; run `tidewater recover`",
            ),
            Verdict::Pending(_) | Verdict::Counted => (Doubt::Passing, "this node is catching up"),
            Verdict::Unknown(Uncertainty::NoResult) => {
                (Doubt::Lasting, "this node lacks the result")
            }
            Verdict::Unknown(Uncertainty::NoTerms) => (
                Doubt::Lasting,
                "one of this bank's does, and this node lacks the terms to read it",
            ),
            Verdict::Unknown(Uncertainty::NotCompared) => {
                (Doubt::Lasting, "only the right `read` or its first key has it compared")
            }
            Verdict::Unknown(_) => (
                Doubt::Lasting,
                "one of this bank's does, and this node can no longer compare them",
            ),
        })
    }

    /// The refusal for a book that could not be read. That says nothing of the one that counts while `recover` has
    /// yet to bring back the layout that read it.
    pub fn weigh_unread(&self, view: &NodeView, revision: Revision, refusal: Problem) -> Problem {
        let asked = Asked::Refused { revision, barred_by: None, compared: Compared::IfPossible };
        let is_lost = self.judge(view, asked) == Verdict::Pending(Awaited::Recovery);
        if refusal.code != Code::Invalid || !is_lost || NightName::of(&self.name).date.is_none() {
            return refusal;
        }
        let cause = "one of this bank's books counts, which this disk has lost with its layout; run \
                     `tidewater recover`";
        Problem::new(Code::NotYet, format_args!("{cause}. ({})", refusal.message))
    }
}
