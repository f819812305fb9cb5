//! Gathers signatures for a few filers at a time, in the order in which they asked.

use super::{Inquiry, Question, Request};
use crate::{
    Attested, Ledger, Statement,
    context::{
        cx::{Cx, Timer},
        view::View,
        waits::Wait,
    },
    results::Signatures,
};
use std::collections::{BTreeMap, VecDeque};
use tidewater_base::{Digest, PublicKey};

/// An answer that has a fallback gets one part in so many of the patience. A filer asks for longer.
const FIRST_TRY: u32 = 8;

/// What a filer asks.
pub(super) trait Asked: Copy {
    /// Each has one place in a line, however often its filer asks.
    type Whose: Copy + Ord;

    /// Whether there is a second answer, for when no quorum signs the first.
    const HAS_FALLBACK: bool = false;

    fn whose(&self) -> Self::Whose;

    /// Whether its session has left the ledger.
    fn is_about_the_past(&self, ledger: &Ledger) -> bool;
}

impl Asked for Question {
    type Whose = (Digest, u32);

    fn whose(&self) -> Self::Whose {
        (self.proposal, self.seat)
    }

    fn is_about_the_past(&self, ledger: &Ledger) -> bool {
        ledger.sessions.values().all(|session| session.terms.proposal != self.proposal)
    }
}

impl Asked for Inquiry {
    type Whose = PublicKey;

    const HAS_FALLBACK: bool = true;

    fn whose(&self) -> PublicKey {
        self.filer
    }

    fn is_about_the_past(&self, _: &Ledger) -> bool {
        false
    }
}

pub(super) struct Line<Q: Asked> {
    /// The newest question of each that waits or is being served.
    questions: BTreeMap<Q::Whose, Q>,
    waiting: VecDeque<Q::Whose>,
    /// Those that came to the head of that queue with a question about a finished session.
    waiting_for_past: VecDeque<Q::Whose>,
    served: BTreeMap<Q::Whose, Gathering>,
}

#[derive(Default)]
struct Gathering {
    /// What the signatures answer.
    request: Option<Request>,
    signatures: Signatures,
    first_try: Timer,
    patience: Timer,
}

impl<Q: Asked> Default for Line<Q> {
    fn default() -> Self {
        Self {
            questions: BTreeMap::new(),
            waiting: VecDeque::new(),
            waiting_for_past: VecDeque::new(),
            served: BTreeMap::new(),
        }
    }
}

impl<Q: Asked> Line<Q> {
    pub fn join(&mut self, question: Q) {
        let whose = question.whose();
        let earlier = self.questions.insert(whose, question);
        if earlier.is_none() {
            self.waiting.push_back(whose);
        }
    }

    /// Returns what a quorum has newly signed. `answer` gives this member's own answer to a question,
    /// if it has one, and the request for the others' signatures on that. It is told whether to fall back.
    pub fn advance<S: Statement>(
        &mut self,
        cx: &mut Cx,
        mut answer: impl FnMut(&mut View, Q, bool) -> Option<(Request, S)>,
    ) -> Vec<Attested<S>> {
        let at_once = cx.limits.tuning.receipts_at_once;
        self.admit(cx.ledger, at_once);

        let mut signed = Vec::new();
        for (whose, mut gathering) in std::mem::take(&mut self.served) {
            let question = self.questions.remove(&whose).expect("it is kept while it is served");
            let falls_back = Q::HAS_FALLBACK
                && cx.after(&mut gathering.first_try, cx.wait(Wait::Receipt) / FIRST_TRY);
            let Some((request, statement)) = answer(&mut cx.view(), question, falls_back) else {
                continue;
            };
            // The patience runs on, or a filer could keep its place by asking anew.
            if gathering.request != Some(request) {
                gathering.request = Some(request);
                gathering.signatures = Signatures::default();
            }
            let attested = gathering.signatures.collect(cx, request.into(), statement);
            if let Some(attested) = attested {
                signed.push(attested);
                continue;
            }
            let is_out_of_time = cx.after(&mut gathering.patience, cx.wait(Wait::Receipt));
            if !is_out_of_time {
                self.questions.insert(whose, question);
                self.served.insert(whose, gathering);
            }
        }
        let has_admitted = self.admit(cx.ledger, at_once);
        if has_admitted {
            cx.again();
        }
        signed
    }

    /// Fills the free places, and says whether it filled any. Too few members may be left to sign for
    /// a finished session, so questions about those get half of the places at most.
    fn admit(&mut self, ledger: &Ledger, at_once: usize) -> bool {
        let before = self.served.len();
        let is_past = |whose: &Q::Whose| self.questions[whose].is_about_the_past(ledger);
        let mut past = self.served.keys().filter(|whose| is_past(whose)).count();
        while self.served.len() < at_once {
            if past < at_once.div_ceil(2)
                && let Some(whose) = self.waiting_for_past.pop_front()
            {
                past += 1;
                self.served.insert(whose, Gathering::default());
                continue;
            }
            match self.waiting.pop_front() {
                Some(whose) if is_past(&whose) => self.waiting_for_past.push_back(whose),
                Some(whose) => _ = self.served.insert(whose, Gathering::default()),
                None => break,
            }
        }
        self.served.len() > before
    }
}
