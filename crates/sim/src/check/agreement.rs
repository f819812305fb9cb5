//! Honest parties read one log, and make one ledger of it.

use super::{Breach, Promise, Tally};
use bytes::Bytes;
use std::{collections::BTreeMap, sync::Arc};
use tidewater_base::{Digest, Party, PartySet, Roster};
use tidewater_log::Event;
use tidewater_protocol::{
    Ledger, Limits, LotId, Motion, SessionId, Vote,
    decisions::{self, Subject},
    ledger::LotPhase,
    preprocessing,
};

pub(crate) struct Agreement {
    pub roster: Arc<Roster>,
    limits: Limits,
    /// The checkers' own ledger, which never restarts or jumps.
    pub ledger: Ledger,
    /// The sessions in the order in which they were sealed.
    pub sealed: Vec<String>,
    /// The id of every session that has opened.
    pub ids: BTreeMap<String, SessionId>,
    /// The votes of every commit.
    pub votes: Vec<Vec<(Party, Bytes)>>,
    commits: Vec<Digest>,
    snapshots: BTreeMap<u64, Bytes>,
    /// The kings that passed the check of each lot, as an honest party found.
    grades: BTreeMap<LotId, PartySet>,
}

impl Agreement {
    pub fn new(roster: Arc<Roster>, limits: Limits, ledger: Ledger) -> Self {
        Self {
            ledger,
            roster,
            limits,
            sealed: Vec::new(),
            ids: BTreeMap::new(),
            votes: Vec::new(),
            commits: Vec::new(),
            snapshots: BTreeMap::new(),
            grades: BTreeMap::new(),
        }
    }

    /// Takes an event of an honest party's log, and says whether the ledger has moved.
    pub fn read(&mut self, party: Party, event: &Event, tally: &mut Tally) -> Result<bool, Breach> {
        let (index, votes, snapshot) = match event {
            Event::Commit { index, votes, snapshot } => (*index, votes, *snapshot),
            Event::Restore { index, state } => {
                tally.count("snapshots restored");
                return self.check(party, *index, state).map(|()| false);
            }
            Event::Rations(_) | Event::CaughtUp => return Ok(false),
        };
        let digest = Digest::of("tidewater 1 simulated commit", &(votes, snapshot));
        let is_new = index as usize == self.commits.len() + 1;
        if is_new {
            self.commits.push(digest);
            self.votes.push(votes.clone());
            let receipted = self.receipted(votes);
            let convicts = self.ledger.record.convicts.len();
            let (decided, was_closed) = (self.ledger.decisions.clone(), self.ledger.is_closed());
            let patient = super::seals::without_early_votes(&self.roster, &self.ledger, votes);
            self.apply(votes);
            if let Some(patient) = patient {
                super::seals::compare(
                    &patient,
                    &self.ledger,
                    self.roster.committee().quorum(),
                    tally,
                )?;
            }
            let is_lost = was_closed && decided != self.ledger.decisions;
            Promise::Decisions
                .require(!is_lost, || "a decision came too late for the next epoch".into())?;
            super::decisions::follow(&self.roster, &decided, &self.ledger)?;
            self.check_kept(&receipted, self.ledger.record.convicts.len() - convicts)?;
            let sound = self.ledger.check(self.roster.committee(), &self.limits);
            sound.map_err(|rule| {
                Promise::Robustness.breach(format!("commit {index} breaks {rule}"))
            })?;
            self.check_grades()?;
            let cramped = self.ledger.sessions.values().filter(|it| it.preprocessing.is_cramped);
            tally.add("commits of cramped nights", cramped.count() as u64);
            super::disks::within_terms(self.roster.committee(), &self.limits, &self.ledger)?;
            self.snapshots.extend(snapshot.then(|| (index, self.ledger.snapshot())));
        }
        let same = self.commits.get(index as usize - 1) == Some(&digest);
        Promise::Agreement.require(same, || format!("party {party} has another commit {index}"))?;
        Ok(is_new)
    }

    /// The open sessions that hold receipts before a commit, and that it cannot cancel, each with its
    /// number of books.
    fn receipted(&self, votes: &[(Party, Bytes)]) -> Vec<(String, usize)> {
        let open = self.ledger.sessions.values().filter(|it| !it.is_sealed() && it.has_receipts());
        let kept = open.filter(|session| {
            let cancels = votes.iter().filter(|(_, vote)| {
                let vote = Vote::decode(vote);
                matches!(vote, Some(Vote::Decision(decisions::Vote::Decide(Subject::Approval(name), it)))
                    if it.ended && name == session.terms.name)
            });
            let against = session.cancels | cancels.map(|(author, _)| *author).collect();
            against.len() < self.roster.committee().quorum()
        });
        kept.map(|it| (it.terms.name.clone(), it.accepted().count() + it.filers.seats.len()))
            .collect()
    }

    /// Only a quorum's votes to cancel drop a receipt. Each of the commit's `convictions` can have
    /// voided one.
    fn check_kept(&self, receipted: &[(String, usize)], convictions: usize) -> Result<(), Breach> {
        receipted.iter().try_for_each(|(name, books)| {
            let is_kept = *books <= convictions || self.ledger.session_named(name).is_some();
            Promise::Acceptance.require(is_kept, || format!("the ledger has dropped {name}"))
        })
    }

    fn apply(&mut self, votes: &[(Party, Bytes)]) {
        self.ledger.apply(&self.roster, &self.limits, votes);
        for session in self.ledger.sessions.values() {
            self.ids.insert(session.terms.name.clone(), session.id);
            if session.sequence() == Some(self.sealed.len() as u64) {
                self.sealed.push(session.terms.name.clone());
            }
        }
    }

    /// Takes a vote of an honest party.
    pub fn voted(&mut self, party: Party, vote: &Vote) -> Result<(), Breach> {
        let Vote::In(_, Motion::Preprocessing(preprocessing::Motion::Grade(lot, good, _))) = vote
        else {
            return Ok(());
        };
        let same = self.grades.entry(*lot).or_insert(*good) == good;
        Promise::Agreement.require(same, || format!("party {party} has its own grade on {lot}"))
    }

    fn check_grades(&self) -> Result<(), Breach> {
        let lots =
            self.ledger.sessions.values().flat_map(|session| session.preprocessing.lots.values());
        let decided = lots.filter(|lot| lot.phase() == LotPhase::Decided);
        decided.filter(|lot| lot.products().next().is_some()).try_for_each(|lot| {
            let is_honest = self.grades.get(&lot.id) == Some(&lot.live_kings());
            let why = || format!("lot {} was decided by no honest grade", lot.id);
            Promise::Agreement.require(is_honest, why)
        })
    }

    pub fn check(&self, party: Party, index: u64, state: &Bytes) -> Result<(), Breach> {
        let why = || format!("party {party} has another ledger after commit {index}");
        Promise::Agreement.require(self.snapshots.get(&index) == Some(state), why)
    }
}
