//! The blocks that a party holds. Above the horizon, each comes with its whole history.

use crate::block::{Block, Body, Hinted, MAX_LAG, parents_digest, parties};
use crate::parcel::Label;
use bytes::Bytes;
use smallvec::SmallVec;
use std::collections::{BTreeMap, VecDeque};
use tidewater_base::{Committee, Digest, Party, PartySet};

/// The most combinations of forked parents that are tried for a block.
const MAX_GUESSES: usize = 16;

/// Where a block lies in this party's DAG. It means nothing to another party.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DagPlace {
    pub round: u64,
    /// Counts the round's blocks in order of arrival.
    pub index: usize,
}

pub struct DagNode {
    pub digest: Digest,
    /// The block. Its hints name exactly the parents that were not the first to arrive in their
    /// slot.
    pub stored: Hinted,
    /// `[d]`: the authors of its parents d+1 rounds back.
    parents: SmallVec<[PartySet; 2]>,
}

impl DagNode {
    pub fn body(&self) -> &Body {
        &self.stored.block.body
    }

    /// The authors of its parents, by round.
    fn parent_authors(&self) -> impl Iterator<Item = (u64, PartySet)> {
        (1..self.body().round).rev().zip(self.parents.iter().copied())
    }

    /// The authors whose blocks it names by hints.
    fn hinted(&self) -> PartySet {
        self.stored.hints.keys().copied().collect()
    }
}

#[derive(Default)]
struct DagRound {
    nodes: Vec<DagNode>,
    by_digest: BTreeMap<Digest, usize>,
    /// By author: the first block to arrive, with its digest at hand.
    first: Vec<Option<(usize, Digest)>>,
    authors: PartySet,
    forkers: PartySet,
    /// The authors with a block that names a parcel of theirs.
    parcel_senders: PartySet,
}

/// The digests of the first blocks just below the horizon, at which blocks above it may point.
pub type Stumps = BTreeMap<(u64, Party), Digest>;

/// Why a block cannot join the DAG yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gap {
    /// A parent in this round, by this author, is missing.
    Parent(u64, Party),
    /// The block needs better hints.
    Hints,
}

/// A forked slot that a block points at without a hint.
struct DoubtfulSlot {
    /// The slot's place among the block's parents.
    position: usize,
    author: Party,
    /// The digests of its blocks, in order of arrival.
    rivals: Vec<Digest>,
}

pub struct Dag {
    committee: Committee,
    horizon: u64,
    rounds: VecDeque<DagRound>,
    stumps: Stumps,
    newest: Vec<Option<DagPlace>>,
    added: u64,
    /// How often a parent has been looked up, for tests of cost that need no clock.
    #[cfg(test)]
    pub look_ups: std::cell::Cell<usize>,
}

impl Dag {
    pub fn new(committee: Committee, horizon: u64, stumps: Stumps) -> Self {
        Self {
            committee,
            horizon,
            rounds: VecDeque::new(),
            stumps,
            newest: vec![None; committee.n],
            added: 0,
            #[cfg(test)]
            look_ups: Default::default(),
        }
    }

    pub fn committee(&self) -> Committee {
        self.committee
    }

    /// The oldest round kept.
    pub fn horizon(&self) -> u64 {
        self.horizon
    }

    /// The newest round with a block, or the one below the horizon.
    pub fn top(&self) -> u64 {
        self.horizon + self.rounds.len() as u64 - 1
    }

    /// How many blocks it has ever taken.
    pub fn added(&self) -> u64 {
        self.added
    }

    pub fn stumps(&self) -> &Stumps {
        &self.stumps
    }

    fn round(&self, round: u64) -> Option<&DagRound> {
        self.rounds.get(usize::try_from(round.checked_sub(self.horizon)?).ok()?)
    }

    pub fn nodes(&self, round: u64) -> &[DagNode] {
        self.round(round).map_or(&[], |round| &round.nodes)
    }

    /// The digests of a round's blocks, in ascending order.
    pub fn digests(&self, round: u64) -> impl Iterator<Item = &Digest> {
        self.round(round).into_iter().flat_map(|round| round.by_digest.keys())
    }

    pub fn node(&self, place: DagPlace) -> &DagNode {
        &self.nodes(place.round)[place.index]
    }

    pub fn authors(&self, round: u64) -> PartySet {
        self.round(round).map(|round| round.authors).unwrap_or_default()
    }

    /// The authors with several blocks in a round.
    pub fn forkers(&self, round: u64) -> PartySet {
        self.round(round).map(|round| round.forkers).unwrap_or_default()
    }

    /// The first block to arrive in a slot.
    pub fn first(&self, round: u64, author: Party) -> Option<DagPlace> {
        self.round(round)?.first[author].map(|(index, _)| DagPlace { round, index })
    }

    /// All the blocks of a slot, in order of arrival.
    pub fn rivals(&self, round: u64, author: Party) -> impl Iterator<Item = DagPlace> {
        let places = (0..self.nodes(round).len()).map(move |index| DagPlace { round, index });
        places.filter(move |place| self.node(*place).body().author == author)
    }

    pub fn find(&self, round: u64, digest: &Digest) -> Option<DagPlace> {
        self.round(round)?.by_digest.get(digest).map(|&index| DagPlace { round, index })
    }

    /// Whether there is no need to fetch this block.
    pub fn covers(&self, round: u64, digest: &Digest) -> bool {
        round < self.horizon || self.find(round, digest).is_some()
    }

    /// The first block to arrive in the author's newest round.
    pub fn newest(&self, author: Party) -> Option<DagPlace> {
        self.newest[author].filter(|place| place.round >= self.horizon)
    }

    pub fn newest_round(&self, author: Party) -> u64 {
        self.newest[author].map_or(0, |place| place.round)
    }

    fn first_digest(&self, round: u64, author: Party) -> Option<&Digest> {
        match self.round(round) {
            Some(round) => round.first[author].as_ref().map(|(_, digest)| digest),
            None => self.stumps.get(&(round, author)),
        }
    }

    /// A block's parents above the horizon, each with its author, in author order. It leaves out the first
    /// blocks of the authors that are `known` for their round, so that a walk need not meet each n times.
    pub fn new_parents(
        &self,
        place: DagPlace,
        known: impl Fn(u64) -> PartySet,
    ) -> Vec<(Party, DagPlace)> {
        let node = self.node(place);
        let new = node.parent_authors().map(|(round, authors)| authors - known(round));
        let authors = new.fold(node.hinted(), |all, authors| all | authors);
        authors.iter().filter_map(|author| Some((author, self.parent(place, author)?))).collect()
    }

    /// A block's parents in one earlier round: the authors whose first blocks it points at, and the forks.
    pub fn split_parents(
        &self,
        place: DagPlace,
        round: u64,
    ) -> (PartySet, impl Iterator<Item = (Party, DagPlace)>) {
        let node = self.node(place);
        let authors = node.parents.get((place.round - round - 1) as usize).copied();
        let authors = authors.unwrap_or_default();
        let forks = node.stored.hints.iter().filter(move |(author, _)| authors.contains(**author));
        let forks = forks.filter_map(move |(author, it)| Some((*author, self.find(round, it)?)));
        (authors - node.hinted(), forks)
    }

    /// The indices of a block's parents in one earlier round above the horizon.
    pub fn parents_in(&self, place: DagPlace, round: u64) -> impl Iterator<Item = usize> {
        let slots = self.round(round).map_or(&[][..], |round| &round.first);
        let (firsts, forks) = self.split_parents(place, round);
        let firsts = firsts.iter().filter_map(|author| slots.get(author)?.as_ref());
        firsts.map(|(index, _)| *index).chain(forks.map(|(_, fork)| fork.index))
    }

    /// A block's parent by one author, if it has one above the horizon.
    pub fn parent(&self, place: DagPlace, author: Party) -> Option<DagPlace> {
        #[cfg(test)]
        self.look_ups.update(|count| count + 1);
        let stored = &self.node(place).stored;
        let lag = Some(stored.block.body.lags[author]).filter(|lag| *lag != 0)?;
        self.named(stored, place.round - u64::from(lag), author)
    }

    /// The parcels that a block pledges, but for those that parents below round `first` name.
    pub fn pledges(&self, place: DagPlace, first: u64) -> impl Iterator<Item = &Label> {
        let node = self.node(place);
        let body = node.body();
        let lacks = parties(&body.lacks);
        let by_round = node.parent_authors().take_while(move |(round, _)| *round >= first);
        let named = by_round.flat_map(move |(round, authors)| {
            let held = self.round(round);
            let senders = held.map(|held| held.parcel_senders).unwrap_or_default();
            ((authors & senders) - lacks).iter().filter_map(move |author| {
                let parent = self.named(&node.stored, round, author)?;
                held?.nodes[parent.index].body().parcel.as_ref()
            })
        });
        named.chain(&body.parcel).chain(&body.pledges)
    }

    fn named(&self, by: &Hinted, round: u64, author: Party) -> Option<DagPlace> {
        match by.hints.get(&author) {
            Some(digest) => self.find(round, digest),
            None => self.first(round, author),
        }
    }

    /// The roots and their history from round `first` on, oldest first.
    pub fn history(&self, roots: impl IntoIterator<Item = DagPlace>, first: u64) -> Vec<DagPlace> {
        let first = first.max(self.horizon);
        let mut reached: Vec<Vec<bool>> =
            (first..=self.top()).map(|round| vec![false; self.nodes(round).len()]).collect();
        // By round: the authors whose first block is reached.
        let mut firsts = vec![PartySet::default(); reached.len()];
        let depth = |round: u64| round.checked_sub(first).map(|depth| depth as usize);
        let everyone = self.committee.all();
        let mut found = Vec::new();
        let mut met = Vec::from_iter(roots);
        for next in 0.. {
            for place in met.drain(..) {
                let Some(depth) = depth(place.round) else { continue };
                let author = self.node(place).body().author;
                if self.first(place.round, author) == Some(place) {
                    firsts[depth].insert(author);
                }
                let was_reached = std::mem::replace(&mut reached[depth][place.index], true);
                found.extend((!was_reached).then_some(place));
            }
            let Some(&place) = found.get(next) else { break };
            let known = |round| depth(round).map_or(everyone, |depth| firsts[depth]);
            met.extend(self.new_parents(place, known).into_iter().map(|(_, parent)| parent));
        }
        found.sort_unstable();
        found
    }

    /// Checks that all parents of a well-formed block are here, and returns the hints to keep.
    pub fn resolve(&self, hinted: &Hinted) -> Result<BTreeMap<Party, Digest>, Gap> {
        let mut digests = Vec::with_capacity(self.committee.n);
        let mut kept = BTreeMap::new();
        for (round, author) in hinted.block.body.parent_slots() {
            let first = self.first_digest(round, author);
            if hinted.hints.is_empty()
                && let Some(first) = first
            {
                digests.push(*first);
                continue;
            }
            let first = first.copied();
            let gap = if round < self.horizon { Gap::Hints } else { Gap::Parent(round, author) };
            let digest = hinted.hints.get(&author).copied().or(first).ok_or(gap)?;
            if Some(digest) != first {
                if !self.covers(round, &digest) {
                    return Err(gap);
                }
                // Every quorum argument counts parents as distinct authors.
                let parent = self.find(round, &digest).map(|place| self.node(place).body());
                if parent.is_some_and(|parent| parent.author != author) {
                    return Err(Gap::Hints);
                }
                kept.insert(author, digest);
            }
            digests.push(digest);
        }
        if parents_digest(&digests) == hinted.block.body.parents {
            Ok(kept)
        } else {
            self.guess_hints(hinted, digests, kept).ok_or(Gap::Hints)
        }
    }

    /// Tries the other blocks that are here for each forked parent without a hint. Half the parties
    /// may have built on a fork before anyone knew of it, and asking each would take a round trip.
    fn guess_hints(
        &self,
        hinted: &Hinted,
        mut digests: Vec<Digest>,
        mut kept: BTreeMap<Party, Digest>,
    ) -> Option<BTreeMap<Party, Digest>> {
        let body = &hinted.block.body;
        let mut doubtful = Vec::new();
        for (position, (round, author)) in body.parent_slots().enumerate() {
            if self.forkers(round).contains(author) && !hinted.hints.contains_key(&author) {
                let rivals = self.rivals(round, author).take(MAX_GUESSES);
                let rivals: Vec<_> = rivals.map(|place| self.node(place).digest).collect();
                doubtful.push(DoubtfulSlot { position, author, rivals });
            }
        }
        let choices = doubtful.iter().fold(1, |all: usize, it| all.saturating_mul(it.rivals.len()));
        // A guess is a number with one digit for each doubtful slot. Zero has been tried.
        for guess in 1..choices.min(MAX_GUESSES) {
            let mut rest = guess;
            for DoubtfulSlot { position, rivals, .. } in &doubtful {
                digests[*position] = rivals[rest % rivals.len()];
                rest /= rivals.len();
            }
            if parents_digest(&digests) == body.parents {
                let others = doubtful.iter().filter(|it| digests[it.position] != it.rivals[0]);
                kept.extend(others.map(|it| (it.author, digests[it.position])));
                return Some(kept);
            }
        }
        None
    }

    /// Adds a new block at or above the horizon, with the hints that [`Self::resolve`] returned.
    pub fn insert(&mut self, digest: Digest, stored: Hinted) -> DagPlace {
        let Body { author, round, .. } = stored.block.body;
        if round > self.top() {
            self.rounds
                .push_back(DagRound { first: vec![None; self.committee.n], ..DagRound::default() });
        }
        let entry = &mut self.rounds[(round - self.horizon) as usize];
        let place = DagPlace { round, index: entry.nodes.len() };
        if stored.block.body.parcel.is_some() {
            entry.parcel_senders.insert(author);
        }
        self.added += 1;
        let parents = stored.block.body.parents_by_lag();
        entry.nodes.push(DagNode { digest, stored, parents });
        entry.by_digest.insert(digest, place.index);
        entry.first[author].get_or_insert((place.index, digest));
        if entry.authors.contains(author) {
            entry.forkers.insert(author);
        }
        entry.authors.insert(author);
        if round > self.newest_round(author) {
            self.newest[author] = Some(place);
        }
        place
    }

    /// A block with hints for its parents in known forks, by `suspects`, or below `their_horizon`.
    pub fn export(&self, place: DagPlace, suspects: PartySet, their_horizon: u64) -> Hinted {
        let Hinted { block, hints } = &self.node(place).stored;
        let doubtful = self.node(place).parent_authors().flat_map(|(round, authors)| {
            let doubted =
                if round < their_horizon { authors } else { suspects | self.forkers(round) };
            (authors & doubted).iter().map(move |author| (round, author))
        });
        let firsts = doubtful
            .filter_map(|(round, author)| Some((author, *self.first_digest(round, author)?)));
        Hinted { block: Block::clone(block), hints: firsts.chain(hints.clone()).collect() }
    }

    /// The parties in `authors` whose block in a round came after a quorum of the others'.
    pub fn tardy(&self, round: u64, authors: PartySet) -> Vec<u8> {
        let mut seen = PartySet::default();
        let mut tardy = Vec::new();
        let arrivals = self.nodes(round).iter().map(|node| node.body().author);
        for author in arrivals.filter(|author| authors.contains(*author)) {
            let is_first = seen.insert(author);
            if is_first && seen.len() > self.committee.quorum() {
                tardy.push(author as u8);
            }
        }
        tardy
    }

    /// The block by this author that a new block of this round would point at.
    pub fn latest(&self, round: u64, author: Party) -> Option<DagPlace> {
        (round.saturating_sub(MAX_LAG)..round).rev().find_map(|earlier| self.first(earlier, author))
    }

    /// The lags and parents digest of a new block that points at the newest blocks of `authors`.
    pub fn references(&self, round: u64, authors: PartySet) -> (Bytes, Digest) {
        let mut lags = vec![0; self.committee.n];
        let mut digests = Vec::new();
        for author in authors.iter() {
            if let Some(parent) = self.latest(round, author) {
                lags[author] = (round - parent.round) as u8;
                digests.push(self.node(parent).digest);
            }
        }
        (lags.into(), parents_digest(&digests))
    }

    /// Notes a block just below the horizon, unless its slot has a stump. It need not be signed, since
    /// a stump is only a guess, which the digest of a child's parents checks.
    pub fn add_stump(&mut self, body: &Body) {
        if (self.horizon.saturating_sub(MAX_LAG)..self.horizon).contains(&body.round) {
            self.stumps.entry((body.round, body.author)).or_insert_with(|| body.digest());
        }
    }

    /// Drops the rounds below a higher horizon.
    pub fn prune(&mut self, horizon: u64) {
        let oldest_stump = horizon.saturating_sub(MAX_LAG);
        for round in self.horizon..horizon {
            let Some(dropped) = self.rounds.pop_front() else { break };
            if round >= oldest_stump {
                for (author, first) in dropped.first.iter().enumerate() {
                    self.stumps.extend(first.map(|(_, digest)| ((round, author), digest)));
                }
            }
        }
        self.stumps = self.stumps.split_off(&(oldest_stump, 0));
        self.horizon = horizon;
    }
}
