//! Turns decided slots into one sequence of votes.
//!
//! Each round is ordered in two steps. The first waits for the slots of the *quick* authors, a quorum
//! whose blocks come first. The second waits for those of the other *prompt* ones, which take a round
//! longer to be pointed at. A step orders its taken blocks, their history, and the parcels that
//! those blocks have pledged enough.
//!
//! A quick author's votes are ordered in 3 message delays, and a prompt one's in 4. The rest take
//! their lag and 3, and no step waits for them unless the first two kinds are fewer than a quorum.
//!
//! The patience is 2, with three exceptions.
//!
//! - Many authors may have just died. So a block that lacks t/2 of the quick authors' blocks backs
//!   their skip at once.
//! - If the first step skipped t/2 of the quick, the second has a patience of 1.
//! - If it skipped them all, the second asks about both kinds with a patience of 4. So every round
//!   takes some block.

use crate::Config;
use crate::block::{Body, MAX_LAG, inline_len, parties};
use crate::dag::{Dag, DagPlace};
use crate::parcel::{ByLabel, Label, many_pledges};
use crate::ration::Usage;
use crate::rule::{Question, REACH};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use tidewater_base::{Committee, Party, PartySet};

/// A block can be ordered, and its pledges count, with its own round or one of the next
/// `WINDOW - 1`, and never after.
pub const WINDOW: u64 = MAX_LAG + 1;

/// The rounds for which a parcel with few pledges waits, while everyone fetches it. They last about
/// as long as the longest round trip.
const NOTICE: u64 = 3;

/// A parcel number above all that a party can have used before this round was ordered. It uses far
/// fewer than 2^16 in one round.
pub fn sequence_at(round: u64) -> u64 {
    round.saturating_mul(1 << 16)
}

/// The oldest round that matters once `round` is ordered.
pub fn horizon_after(round: u64) -> u64 {
    (round + 1).saturating_sub(WINDOW).max(1)
}

/// So many of the quick are seldom late together. If t parties die, about two thirds of them are quick.
fn many_deaths(committee: Committee) -> usize {
    committee.t().div_ceil(2)
}

/// What one step adds to the order, if the application is to hear of it.
pub struct Commit {
    pub round: u64,
    pub index: u64,
    /// Each with the parties that pledged it.
    pub parcels: Vec<(Label, PartySet)>,
    /// The votes that the blocks hold themselves.
    pub votes: Vec<(Party, Bytes)>,
    pub snapshot: bool,
}

/// What one step does.
pub struct OrderStep {
    /// The blocks that it orders, but for those behind a fence.
    pub blocks: Vec<DagPlace>,
    /// The parcels that a later step will order, each with the parties that pledged it.
    pub booked: Vec<(Label, PartySet)>,
    pub commit: Option<Commit>,
}

/// What the order holds of one round.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Ordered {
    authors: PartySet,
    /// The authors that would put the next snapshot off.
    postponers: PartySet,
    /// Who has pledged each parcel that is not yet ordered.
    pledges: BTreeMap<Label, PartySet>,
}

/// What the first step of a round has settled.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Halfway {
    second_step: Question,
    /// The next round's authors.
    ranks: Ranks,
}

/// The authors that a round waits for.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Ranks {
    /// In its first step.
    quick: PartySet,
    /// In its second.
    slower: PartySet,
}

impl Ranks {
    fn level(committee: Committee) -> Self {
        Self { quick: committee.all(), slower: PartySet::default() }
    }
}

/// How far the order has come. It is the same at every honest party after the same round.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cursor {
    /// The last round ordered in full.
    pub round: u64,
    /// The last commit's index.
    pub index: u64,
    ranks: Ranks,
    halfway: Option<Halfway>,
    /// `[d]`: the round d before the newest that is ordered in part.
    ordered: VecDeque<Ordered>,
    /// The sequence number of each author's last parcel.
    sequences: Vec<u64>,
    /// The round of each author's newest fence. Its older blocks add no more votes or pledges.
    fences: Vec<u64>,
    pub usage: Usage,
    /// The thinly pledged parcels that their ration has let through, and in which round.
    booked: BTreeMap<Label, u64>,
    /// What thinly pledged parcels have drawn on their ration, and whose turn comes first.
    overdraft: usize,
    next_rationed: Party,
    snapshot_round: u64,
    bytes_since_snapshot: u64,
}

impl Cursor {
    pub fn new(committee: Committee) -> Self {
        Self {
            round: 0,
            index: 0,
            ranks: Ranks::level(committee),
            halfway: None,
            ordered: VecDeque::new(),
            sequences: vec![0; committee.n],
            fences: vec![0; committee.n],
            usage: Usage::new(committee.n),
            booked: BTreeMap::new(),
            overdraft: 0,
            next_rationed: 0,
            snapshot_round: 0,
            bytes_since_snapshot: 0,
        }
    }

    /// The newest round that is ordered in part.
    fn begun(&self) -> u64 {
        self.round + u64::from(self.halfway.is_some())
    }

    /// The authors that the first step of a round waits for.
    pub fn quick(&self) -> PartySet {
        self.ranks.quick
    }

    pub fn last_sequence(&self, author: Party) -> u64 {
        self.sequences[author]
    }

    /// The round of an author's newest fence, or zero.
    pub fn fence(&self, author: Party) -> u64 {
        self.fences[author]
    }

    /// Whether a parcel could still be ordered.
    pub fn is_fresh(&self, label: &Label) -> bool {
        label.sequence > self.sequences[label.author]
    }

    /// Whether the rations could let a parcel be ordered with a round up to the DAG's top, if
    /// `pledgers` join those that the order holds. It errs only towards yes.
    pub fn could_order(
        &self,
        dag: &Dag,
        label: &Label,
        pledgers: PartySet,
        config: &Config,
    ) -> bool {
        let steps = 2 * dag.top().saturating_sub(self.round) as usize;
        let repaid = config.thinly_pledged_bytes.saturating_mul(steps);
        let could_book = self.overdraft.saturating_sub(repaid) < config.thinly_pledged_bytes;
        let could_have_quorum = || {
            let ordered = self.ordered.iter().filter_map(|round| round.pledges.get(label));
            ordered.fold(pledgers, |all, by| all | *by).len() >= dag.committee().quorum()
        };
        self.usage.has_room_after(dag.top().saturating_sub(self.begun()), label.author, config)
            && (could_book || self.booked.contains_key(label) || could_have_quorum())
    }

    /// Whether a block in this slot could still be ordered.
    pub fn is_open(&self, round: u64, author: Party) -> bool {
        self.begun().checked_sub(round).is_none_or(|age| {
            self.ordered.get(age as usize).is_some_and(|round| !round.authors.contains(author))
        })
    }

    /// Whether this many rounds in a row have been ordered without a block by `author`.
    pub fn has_left_out(&self, author: Party, rounds: usize) -> bool {
        let lacking = self.ordered.iter().take_while(|round| !round.authors.contains(author));
        lacking.count() >= rounds + usize::from(self.halfway.is_some())
    }

    /// The round of the last snapshot.
    pub fn last_snapshot(&self) -> u64 {
        self.snapshot_round
    }

    /// The round of the next snapshot, unless more votes bring it forward or laggards put it off.
    pub fn next_snapshot(&self, committee: Committee, config: &Config) -> u64 {
        let postponers =
            self.ordered.iter().fold(PartySet::default(), |all, it| all | it.postponers);
        if postponers.len() > committee.t() {
            return self.latest_snapshot(committee, config);
        }
        // However fast liars fill the log, they cannot make us snapshot all the time.
        let full = self.bytes_since_snapshot >= config.snapshot_bytes;
        let slots = config.snapshot_rounds * committee.n.min(config.snapshot_parties) as u64;
        let rounds = if full { config.snapshot_rounds / 8 } else { slots / committee.n as u64 };
        self.snapshot_round + rounds
    }

    /// The round past which nothing puts the next snapshot off.
    fn latest_snapshot(&self, committee: Committee, config: &Config) -> u64 {
        // A round has one slot for each party.
        let rounds = config.postponed_slots / committee.n as u64;
        self.snapshot_round + rounds.max(config.snapshot_rounds)
    }

    /// The slots that the next step waits for.
    pub fn question(&self, committee: Committee) -> Question {
        // With a patience of one, a quick author's hiccup would split the next round, and at times
        // leave the slot to its anchor. So that is kept for when many have died.
        let first_step = Question {
            round: self.round + 1,
            authors: self.ranks.quick,
            patience: 2,
            haste: Some(many_deaths(committee)),
        };
        self.halfway.map_or(first_step, |halfway| halfway.second_step)
    }

    /// What the second step asks, after a first that took this many blocks.
    fn second_step(&self, committee: Committee, taken: usize) -> Question {
        let Ranks { quick, slower } = self.ranks;
        let round = self.round + 1;
        if taken == 0 {
            // With full patience, any quorum of slots has an honest one that is taken.
            return Question { round, authors: quick | slower, patience: REACH, haste: None };
        }
        // With so many of the quick gone, most of the slower are needed for a quorum, and so are
        // pointed at a round sooner.
        let are_needed = quick.len() - taken >= many_deaths(committee);
        Question { round, authors: slower, patience: if are_needed { 1 } else { 2 }, haste: None }
    }

    /// Takes the next step, given the answer to its question.
    pub fn advance(&mut self, dag: &Dag, taken: Vec<DagPlace>, config: &Config) -> OrderStep {
        let round = self.round + 1;
        let halfway = self.halfway.take();
        if let Some(halfway) = halfway {
            self.round = round;
            self.ranks = halfway.ranks;
        } else {
            let second_step = self.second_step(dag.committee(), taken.len());
            let ranks = rank(dag, &taken, self.ranks.quick);
            self.halfway = Some(Halfway { second_step, ranks });
            self.ordered.push_front(Ordered::default());
            self.ordered.truncate(WINDOW as usize);
            self.usage.top_up(1, config);
        }
        let blocks = self.claim_history(dag, taken);
        blocks.chunk_by(|a, b| a.round == b.round).for_each(|round| self.note_pledges(dag, round));
        let bodies = blocks.iter().map(|&place| dag.node(place).body());
        bodies.clone().filter(|body| body.fence).for_each(|body| self.raise_fence(body));
        let pledged = self.pledged(dag.committee());
        let booked = self.book(&pledged, dag.committee(), config);
        let parcels = self.claim_parcels(pledged, dag.committee(), config);
        let votes = bodies.flat_map(|body| body.votes.iter().map(|it| (body.author, it.clone())));
        let votes: Vec<_> = votes.collect();
        let in_blocks: usize = votes.iter().map(|(_, vote)| inline_len(vote)).sum();
        let in_parcels: usize = parcels.iter().map(|(label, _)| label.weight).sum();
        self.bytes_since_snapshot += (in_blocks + in_parcels) as u64;
        let snapshot = self.round == round && round >= self.next_snapshot(dag.committee(), config);
        if snapshot {
            self.snapshot_round = self.round;
            self.bytes_since_snapshot = 0;
        }
        let is_commit = snapshot || !votes.is_empty() || !parcels.is_empty();
        self.index += u64::from(is_commit);
        let commit = Commit { round, index: self.index, parcels, votes, snapshot };
        OrderStep { blocks, booked, commit: is_commit.then_some(commit) }
    }

    /// Voids the author's parcels, and the pledges of its older blocks. It may have lost what those name.
    fn raise_fence(&mut self, &Body { author, round, .. }: &Body) {
        self.fences[author] = round;
        self.sequences[author] = self.sequences[author].max(sequence_at(round));
        let newer = (self.begun() - round) as usize + 1;
        for ordered in self.ordered.iter_mut().skip(newer) {
            ordered.pledges.values_mut().for_each(|by| by.remove(author));
        }
    }

    /// The authors, of `everyone`, whose slots of a round that has begun are ordered or too old to be.
    fn closed(&self, round: u64, everyone: PartySet) -> PartySet {
        self.ordered.get((self.begun() - round) as usize).map_or(everyone, |round| round.authors)
    }

    /// Adds a block to `blocks`, unless its slot is ordered already or too old to be.
    fn claim(&mut self, place: DagPlace, author: Party, blocks: &mut Vec<DagPlace>) {
        let age = (self.begun() - place.round) as usize;
        let Some(ordered) = self.ordered.get_mut(age) else { return };
        let is_new = ordered.authors.insert(author);
        if is_new {
            blocks.push(place);
        }
    }

    /// Orders at most one block per slot, so forks neither add votes nor lengthen the walk.
    /// One behind a fence is left out, but others' blocks in its history are not.
    fn claim_history(&mut self, dag: &Dag, taken: Vec<DagPlace>) -> Vec<DagPlace> {
        let mut blocks = Vec::new();
        for place in taken {
            self.claim(place, dag.node(place).body().author, &mut blocks);
        }
        let everyone = dag.committee().all();
        let mut next = 0;
        while let Some(&place) = blocks.get(next) {
            for (author, parent) in dag.new_parents(place, |round| self.closed(round, everyone)) {
                self.claim(parent, author, &mut blocks);
            }
            next += 1;
        }
        blocks.retain(|&place| place.round >= self.fences[dag.node(place).body().author]);
        blocks.sort_by_key(|&place| (place.round, dag.node(place).body().author));
        blocks
    }

    /// Notes what some newly ordered blocks of one round pledge, and which would put the snapshot off.
    fn note_pledges(&mut self, dag: &Dag, blocks: &[DagPlace]) {
        let age = (self.begun() - blocks[0].round) as usize;
        let mut pledges = ByLabel::<PartySet>::new(dag.committee());
        for &place in blocks {
            let body = dag.node(place).body();
            let pledged = dag.pledges(place, horizon_after(self.begun()));
            pledged.filter(|label| self.is_fresh(label)).for_each(|label| {
                pledges.or_default(label).insert(body.author);
            });
            if body.postpones {
                self.ordered[age].postponers.insert(body.author);
            }
        }
        for (label, by) in pledges.into_entries() {
            let pledgers = self.ordered[age].pledges.entry(label).or_default();
            *pledgers = *pledgers | by;
        }
    }

    /// The parcels with t+1 pledges. Each author's come oldest first, and the authors take turns.
    fn pledged(&self, committee: Committee) -> Vec<(Label, PartySet)> {
        let mut all = BTreeMap::<Label, PartySet>::new();
        for (label, by) in self.ordered.iter().flat_map(|round| &round.pledges) {
            let pledgers = all.entry(*label).or_default();
            *pledgers = *pledgers | *by;
        }
        let mut parcels: Vec<_> =
            all.into_iter().filter(|(_, by)| by.len() > committee.t()).collect();
        parcels.sort_by_key(|(label, _)| label.author.wrapping_sub(self.next_rationed));
        parcels
    }

    /// Lets through a ration of the parcels with less than a quorum of pledges, and returns them.
    fn book(
        &mut self,
        pledged: &[(Label, PartySet)],
        committee: Committee,
        config: &Config,
    ) -> Vec<(Label, PartySet)> {
        let round = self.begun();
        self.booked.retain(|_, booked| round < *booked + WINDOW);
        self.overdraft = self.overdraft.saturating_sub(config.thinly_pledged_bytes);
        let mut booked = Vec::new();
        for &(label, by) in pledged {
            if self.overdraft >= config.thinly_pledged_bytes {
                break;
            }
            let is_new = by.len() < committee.quorum() && !self.booked.contains_key(&label);
            if is_new && self.usage.has_room(label.author, config) {
                // All but t of the pledgers are honest, and those may have to serve everyone else.
                self.overdraft += label.weight / (by.len() - committee.t());
                self.next_rationed = label.author + 1;
                self.booked.insert(label, round);
                booked.push((label, by));
            }
        }
        booked
    }

    /// Orders the parcels that everyone has had time to fetch, as far as their authors have room.
    fn claim_parcels(
        &mut self,
        pledged: Vec<(Label, PartySet)>,
        committee: Committee,
        config: &Config,
    ) -> Vec<(Label, PartySet)> {
        let mut parcels = Vec::new();
        // A later parcel that went first would void the one that waits.
        let mut held_up = PartySet::default();
        for (label, by) in pledged {
            if !self.is_fresh(&label) || held_up.contains(label.author) {
                continue;
            }
            let notice = if by.len() >= many_pledges(committee) { 0 } else { NOTICE };
            let is_due = |booked: &u64| booked + notice <= self.begun();
            let is_ready =
                by.len() >= committee.quorum() || self.booked.get(&label).is_some_and(is_due);
            if is_ready && self.usage.has_room(label.author, config) {
                self.sequences[label.author] = label.sequence;
                self.usage.charge(label.author, label.weight);
                parcels.push((label, by));
            } else {
                held_up.insert(label.author);
            }
        }
        let is_fresh = |label: &Label| label.sequence > self.sequences[label.author];
        self.booked.retain(|label, _| is_fresh(label));
        for round in &mut self.ordered {
            round.pledges.retain(|label, _| is_fresh(label));
        }
        parcels
    }
}

/// The quick and the slower authors of the next round, by what the taken blocks say of them.
///
/// Being taken cannot be the test, since a slow author is taken for as long as the order waits for
/// it. The dead and the slow are left out, and the blocks of the slow are still ordered as history.
/// At least a quorum is awaited.
fn rank(dag: &Dag, taken: &[DagPlace], quick: PartySet) -> Ranks {
    let committee = dag.committee();
    // By author: the taken blocks that had its block in their first quorum, and those that point at
    // one from the last two rounds.
    let mut first = vec![0; committee.n];
    let mut soon = vec![0; committee.n];
    for body in taken.iter().map(|place| dag.node(*place).body()) {
        let tardy = parties(&body.tardy);
        for (author, lag) in body.lags.iter().enumerate() {
            first[author] += usize::from(*lag == 1 && !tardy.contains(author));
            soon[author] += usize::from(matches!(lag, 1 | 2));
        }
    }
    let mut prompt: Vec<_> = (0..committee.n).filter(|it| 2 * soon[*it] > taken.len()).collect();
    // So it is in round 1, and when parties jump rounds.
    if prompt.len() < committee.quorum() {
        return Ranks::level(committee);
    }
    // Parties linger for the quick some rounds before they know of a change, so changes must be rare.
    let bonus = |author| if quick.contains(author) { taken.len() * 3 / 4 } else { 0 };
    prompt.sort_by_key(|author| Reverse(first[*author] + bonus(*author)));
    let (quick, slower) = prompt.split_at(committee.quorum());
    Ranks { quick: quick.iter().copied().collect(), slower: slower.iter().copied().collect() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshots_are_no_more_slots_apart_among_256_than_among_100() {
        let first = |n| {
            let committee = Committee { n };
            Cursor::new(committee).next_snapshot(committee, &Config::default())
        };
        assert_eq!([4, 100, 256].map(first), [128, 128, 50]);
    }
}

#[cfg(test)]
tidewater_golden::pin!(format::<Cursor>("log-cursor"));
