//! Counts what the blocks of five rounds say about one question.

use super::fates::Fates;
use super::{Question, REACH};
use crate::dag::{Dag, DagPlace};
use std::collections::BTreeMap;
use tidewater_base::{Party, PartySet};

/// The rounds that count: those that back a fate, and one more to certify it.
const DEPTHS: usize = REACH + 1;

/// One block's part in a poll. It covers the slots that were open when it was read.
struct Ballot {
    /// For each slot, the one block in its history, or a skip if it has two.
    seen: Fates,
    certified: Fates,
    backed: Fates,
}

/// The blocks of one later round.
#[derive(Default)]
struct RoundTally {
    /// In the DAG's order.
    ballots: Vec<Ballot>,
    /// By author: what any of its blocks certifies.
    certified: Vec<Fates>,
}

pub struct SlotPoll {
    question: Question,
    /// The slots without a fate.
    open: PartySet,
    taken: BTreeMap<Party, DagPlace>,
    /// `[d]`: the round d+1 after the slots'.
    tallies: [RoundTally; DEPTHS],
}

impl SlotPoll {
    pub fn new(question: Question) -> Self {
        Self {
            question,
            open: question.authors,
            taken: BTreeMap::new(),
            tallies: Default::default(),
        }
    }

    pub fn question(&self) -> Question {
        self.question
    }

    pub fn is_open(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn taken(&self) -> Vec<DagPlace> {
        self.taken.values().copied().collect()
    }

    /// Reads the blocks that have come since the last call, parents first, until no slot is open.
    pub fn count(&mut self, dag: &Dag) {
        let committee = dag.committee();
        for depth in 0..DEPTHS {
            let round = self.question.round + 1 + depth as u64;
            let unread = self.tallies[depth].ballots.len()..dag.nodes(round).len();
            if unread.is_empty() || !self.is_open() {
                continue;
            }
            self.tallies[depth].certified.resize(committee.n, Fates::default());
            for place in unread.map(|index| DagPlace { round, index }) {
                let ballot = self.read(dag, place);
                let tally = &mut self.tallies[depth];
                let by_author = &mut tally.certified[dag.node(place).body().author];
                *by_author = Fates::join([&*by_author, &ballot.certified]);
                tally.ballots.push(ballot);
            }
            let authors = dag.authors(round);
            if depth > 0 && authors.len() >= committee.quorum() {
                let certified = &self.tallies[depth].certified;
                let certified = Vec::from_iter(authors.iter().map(|author| &certified[author]));
                self.close(dag, Fates::common(self.open, committee.quorum(), &certified));
            }
        }
    }

    /// Gives these fates to the slots that have none.
    fn close(&mut self, dag: &Dag, fates: Fates) {
        let fates = fates.of(self.open);
        self.taken.extend(fates.taken(dag, self.question.round));
        self.open = self.open - fates.authors();
    }

    /// The ballots of a round after the slots'.
    fn ballots(&self, round: u64) -> &[Ballot] {
        &self.tallies[(round - self.question.round - 1) as usize].ballots
    }

    /// Works out a block's ballot from its parents'.
    fn read(&self, dag: &Dag, place: DagPlace) -> Ballot {
        let Question { round, authors, patience, haste } = self.question;
        let mut parents = Vec::new();
        let mut earlier = 0;
        for between in round + 1..place.round {
            let ballots = self.ballots(between);
            earlier = parents.len();
            parents.reserve(ballots.len().min(dag.committee().n));
            dag.parents_in(place, between).for_each(|index| parents.push(&ballots[index]));
        }
        let previous = &parents[earlier..];

        let (firsts, forks) = dag.split_parents(place, round);
        let pointed_at = Fates::taking(firsts, forks.collect());
        let seen = Fates::join(parents.iter().map(|it| &it.seen).chain([&pointed_at])).of(authors);
        let inherited = Fates::join(previous.iter().map(|it| &it.certified));
        let backings = Vec::from_iter(previous.iter().map(|it| &it.backed));
        let certified = Fates::common(self.open, dag.committee().quorum(), &backings);

        // Closed slots count too. Which are closed by now differs from party to party.
        let lacking = authors - seen.authors();
        let is_hasty = haste.is_some_and(|haste| lacking.len() >= haste);
        let is_time_up = is_hasty || place.round - round >= patience as u64;
        let given_up = Fates::skipping(if is_time_up { lacking } else { PartySet::default() });
        // A certificate overrides what the history suggests, and the block's own overrides a parent's.
        let backed = certified.clone().or(inherited).or(seen.clone()).or(given_up);
        Ballot { seen, certified, backed }
    }

    /// Decides the open slots by the latest certificates in the anchor's history. Some must be open
    /// after a count.
    pub fn settle(&mut self, dag: &Dag, anchor: DagPlace) {
        let last = self.question.round + DEPTHS as u64;
        let history = dag.history([anchor], last - 1);
        for place in history.into_iter().rev().filter(|place| place.round <= last) {
            self.close(dag, self.ballots(place.round)[place.index].certified.clone());
        }
        self.open = PartySet::default();
    }
}
