//! Why a party is not caught up.

use crate::{Engine, Lack, Missing, ledger::Session};
use tidewater_base::PartySet;

impl Engine {
    /// All that this party should hold and does not.
    pub(super) fn lacks(&self) -> Vec<Lack> {
        if !self.shared.active && !self.shared.has_left() {
            let what = if self.awaits_first_state() { Missing::State } else { Missing::Log };
            return vec![Lack::general(what)];
        }
        let tasks = &self.tasks;
        // A leaver's ledger is the one that its last roster began with. It keeps no shares or terms for that.
        if self.shared.has_left() {
            let lacks_results = !tasks.results.is_current(self.ledger());
            return Vec::from_iter(lacks_results.then(|| Lack::general(Missing::Results)));
        }
        let awake = self.ledger().sessions.values().filter(|it| !self.shared.io.rest.has(it.id));
        let open = awake.clone().filter(|session| tasks.may_work_on(session));
        let mut lacks: Vec<_> = open.flat_map(|session| self.lacks_in(session)).collect();
        let idle = awake.filter(|session| tasks.is_idle_in(session));
        let idle = idle.filter(|session| self.shared.active && self.has_lost_while_idle(session));
        lacks.extend(idle.map(|it| Lack::of(Missing::InputShares, it, PartySet::default())));
        lacks.extend(self.lacks_of_terms());
        lacks.extend(tasks.keeping.lacks(self.ledger(), self.shared.identity.me));
        let is_fetching = self.shared.active && tasks.results.is_fetching(self.ledger());
        if !tasks.results.is_current(self.ledger()) || is_fetching {
            lacks.push(Lack::general(Missing::Results));
        }
        // If the next member lost its disk now, a record could be gone for good.
        if self.shared.active && !tasks.records.is_current() {
            lacks.push(Lack::general(Missing::Records));
        }
        if self.shared.active && !tasks.editor.is_current(self.ledger()) {
            lacks.push(Lack::general(Missing::Tables));
        }
        if tasks.results.owes_outcome(self.ledger()) {
            lacks.push(Lack::general(Missing::Verdict));
        }
        lacks
    }

    /// Whether this party has yet to fetch a result, or its terms and roots.
    pub fn lacks_results(&self) -> bool {
        self.lacks().iter().any(|lack| lack.what == Missing::Results)
    }

    /// Restores in turn would lose terms that each node was still fetching. Those that no honest peer is
    /// sure to have are not waited for.
    fn lacks_of_terms(&self) -> impl Iterator<Item = Lack> {
        let (ledger, identity) = (self.ledger(), &self.shared.identity);
        let awake = self.shared.io.rest.awake(ledger).into_iter();
        let open =
            awake.filter(|it| self.tasks.may_work_on(it) && !it.is_abandoned()).map(|it| &it.terms);
        let approved = ledger.approvals.iter().filter_map(move |(terms, by)| {
            (by.contains(identity.me) && by.len() > identity.committee().t() + 1).then_some(terms)
        });
        let lacking = open.chain(approved).filter(|it| !self.tasks.proposals.has(it.proposal));
        lacking.map(|it| Lack { session: Some(it.name.clone()), ..Lack::general(Missing::Terms) })
    }

    /// Whether it lacks what it acked in a session that it does no work for. Receipts may rest on that,
    /// and nothing brings it back meanwhile. A part of a lot leaves only its header once it is used.
    fn has_lost_while_idle(&self, session: &Session) -> bool {
        let me = self.shared.identity.me;
        self.tasks.idle.get(&session.id).is_none_or(|saved| {
            let mut dealings = session.avss.dealings.values();
            session.accepted().any(|input| saved.has_lost(me, input))
                || dealings.any(|it| it.acks.contains(me) && !saved.headers.has(it.id))
        })
    }

    fn lacks_in(&self, session: &Session) -> Vec<Lack> {
        let nobody = PartySet::default();
        // The session is not delivered, so a vote that it is done means that the result was lost.
        if session.done.contains(self.shared.identity.me) {
            return vec![Lack::of(Missing::Results, session, nobody)];
        }
        match self.tasks.works.get(&session.id) {
            Some(work) if work.annex.is_owed(self.shared.identity.me, session) => {
                vec![Lack::of(Missing::Results, session, nobody)]
            }
            Some(work) => work.progress().losses.lacks(session).collect(),
            None => vec![Lack::of(Missing::InputShares, session, nobody)],
        }
    }
}
