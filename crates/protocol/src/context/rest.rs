//! The parked sessions that a turn passes over.
//!
//! Any number of them may wait for books that never come. One *rests* once nothing is under way in it, in the
//! ledger or at this party. It wakes when the ledger changes it, or when it is given a book. Each review also
//! wakes one in turn, which erases what has become useless in it.

use crate::{
    AttemptId, DealingId, Ledger, SessionId,
    ledger::{LotPhase, Session},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound::{Excluded, Unbounded},
};
use tidewater_base::Committee;

/// All that can begin and end in a session between two turns changes this.
#[derive(PartialEq)]
struct Stamp {
    attempt: AttemptId,
    dealings: usize,
    newest: Option<DealingId>,
    losses: usize,
}

impl Stamp {
    /// There is none while the ledger shows anything under way, or a cut-off is to come.
    fn of(session: &Session, committee: Committee) -> Option<Self> {
        let avss = &session.avss;
        let is_still = session.is_parked()
            && session.closing.seals.len() >= committee.quorum()
            && avss.dealings.values().all(|it| it.complete)
            && avss.complaints.is_empty()
            && avss.repairs.asked.is_empty()
            && session.repair_lots().next().is_none()
            && !session.wants_fold()
            && session.preprocessing.lots.values().all(|lot| lot.phase() != LotPhase::Dealing)
            && session.filers.books.is_empty()
            && session.filers.pleas.is_empty()
            && session.filers.tranche.is_none();
        is_still.then(|| Self {
            attempt: session.online.attempt.id,
            dealings: avss.dealings.len(),
            newest: avss.dealings.keys().next_back().copied(),
            losses: session.filers.losses_in_all(),
        })
    }
}

#[derive(Default)]
pub(crate) struct Rest {
    resting: BTreeMap<SessionId, (String, Stamp)>,
    names: BTreeSet<String>,
    /// The others when this turn began, unless those were all.
    awake: Option<Vec<SessionId>>,
    /// The last that a review woke.
    reviewed: Option<SessionId>,
    /// The names of those that have woken since the last turn.
    woken: Vec<String>,
}

impl Rest {
    pub fn count(&self) -> usize {
        self.resting.len()
    }

    pub fn has(&self, session: SessionId) -> bool {
        self.resting.contains_key(&session)
    }

    pub fn has_named(&self, name: &str) -> bool {
        self.names.contains(name)
    }

    /// The sessions that this turn attends to.
    pub fn awake<'a>(&self, ledger: &'a Ledger) -> Vec<&'a Session> {
        match &self.awake {
            Some(ids) => ids.iter().filter_map(|id| ledger.sessions.get(id)).collect(),
            None => ledger.sessions.values().collect(),
        }
    }

    pub fn wake(&mut self, session: SessionId) {
        if let Some((name, _)) = self.resting.remove(&session) {
            self.names.remove(&name);
            self.woken.push(name);
        }
    }

    pub fn take_woken(&mut self) -> Vec<String> {
        std::mem::take(&mut self.woken)
    }

    pub fn wake_all(&mut self) {
        Vec::from_iter(self.resting.keys().copied()).into_iter().for_each(|id| self.wake(id));
    }

    /// Begins a turn, and says whether it counts as changed. A session that wakes may have missed a change.
    pub fn begin_turn(
        &mut self,
        ledger: &Ledger,
        committee: Committee,
        changed: bool,
        is_review: bool,
    ) -> bool {
        if changed {
            let stamp = |id| Stamp::of(ledger.sessions.get(id)?, committee);
            let moved =
                self.resting.iter().filter(|(id, (_, then))| stamp(id).as_ref() != Some(then));
            Vec::from_iter(moved.map(|(id, _)| *id)).into_iter().for_each(|id| self.wake(id));
        }
        if is_review {
            let later = self.resting.range((self.reviewed.map_or(Unbounded, Excluded), Unbounded));
            self.reviewed = later.map(|(id, _)| *id).next();
            self.reviewed.into_iter().for_each(|id| self.wake(id));
        }
        let changed = !self.woken.is_empty() || changed;
        if changed
            || self.awake.as_ref().map_or(0, Vec::len) + self.count() != ledger.sessions.len()
        {
            let others = ledger.sessions.keys().copied().filter(|id| !self.has(*id));
            self.awake = (self.count() > 0).then(|| others.collect());
        }
        changed
    }

    /// Lets a session rest, if the ledger shows nothing under way and this party `is_done` with it.
    pub fn offer(
        &mut self,
        session: &Session,
        committee: Committee,
        is_done: impl FnOnce() -> bool,
    ) {
        if let Some(stamp) = Stamp::of(session, committee).filter(|_| is_done()) {
            self.names.insert(session.terms.name.clone());
            self.resting.insert(session.id, (session.terms.name.clone(), stamp));
        }
    }
}
