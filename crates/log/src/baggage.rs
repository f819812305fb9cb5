//! What pointing at a block would oblige everyone else to fetch.
//!
//! A liar can keep its blocks back for many rounds, and then show each party another chain of them.
//! A party that pointed at its chain would have to pass all of it on before its own block counted.
//! So it points at a block with much such *baggage* only if it needs it for a quorum, and only after
//! a wait that grows with the baggage. Honest blocks arrive in the meantime.
//!
//! A block's baggage is the most blocks of one author that it would add to the party's history, and
//! that are forks or came three rounds late. A party points at a block with baggage over 2 only to
//! complete a quorum. Even then it first waits 100 ms for each count past two, up to 2 s, unless
//! t+1 blocks of the round bring that baggage.

use crate::dag::{Dag, DagPlace};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_base::{Party, PartySet};

/// A block is *odd* if it is a fork, or arrives this many rounds behind the newest.
const LATE: u64 = 3;
/// The baggage that costs nothing, since slow and lossy links cause it too.
const FREE: usize = 2;
/// The wait for each odd block beyond that.
const WAIT: Duration = Duration::from_millis(100);
/// Baggage is counted up to this.
const MOST: usize = FREE + 20;

#[derive(Default)]
pub struct Baggage {
    /// The blocks outside our own history that are odd (`true`), or have such a one in theirs.
    loose: BTreeMap<DagPlace, bool>,
    /// Their authors, and by round the authors of those that came first in their slots.
    authors: PartySet,
    firsts: BTreeMap<u64, PartySet>,
    /// The baggage of the blocks that were weighed since `loose` last shrank.
    weighed: BTreeMap<DagPlace, usize>,
}

impl Baggage {
    /// Takes note of a block that has just joined the DAG.
    pub fn add(&mut self, dag: &Dag, place: DagPlace, me: Party) {
        let author = dag.node(place).body().author;
        if author == me {
            return self.cover(dag, place);
        }
        let is_odd =
            place.round + LATE <= dag.top() || dag.first(place.round, author) != Some(place);
        let is_loose = |(_, parent): &(Party, DagPlace)| self.loose.contains_key(parent);
        if is_odd || parents_among(dag, place, &self.firsts).iter().any(is_loose) {
            self.loose.insert(place, is_odd);
            self.index(dag, place);
        }
    }

    fn index(&mut self, dag: &Dag, loose: DagPlace) {
        let author = dag.node(loose).body().author;
        self.authors.insert(author);
        if dag.first(loose.round, author) == Some(loose) {
            self.firsts.entry(loose.round).or_default().insert(author);
        }
    }

    /// A block, and then the loose blocks in its history. A party that has made no block for a while has whole
    /// rounds of those, and walks them once for each author. So no step may look at all n parents.
    fn walk(&self, dag: &Dag, root: DagPlace) -> impl Iterator<Item = DagPlace> {
        let mut unmet = self.firsts.clone();
        let mut forks = BTreeSet::new();
        let mut unread = vec![root];
        std::iter::from_fn(move || {
            let place = unread.pop()?;
            for (author, parent) in parents_among(dag, place, &unmet) {
                if dag.first(parent.round, author) == Some(parent) {
                    unmet.entry(parent.round).or_default().remove(author);
                    unread.push(parent);
                } else if self.loose.contains_key(&parent) && forks.insert(parent) {
                    unread.push(parent);
                }
            }
            Some(place)
        })
    }

    fn cover(&mut self, dag: &Dag, own: DagPlace) {
        for covered in Vec::from_iter(self.walk(dag, own)) {
            self.loose.remove(&covered);
        }
        self.prune(dag);
    }

    /// Forgets what the DAG has dropped.
    pub fn prune(&mut self, dag: &Dag) {
        let loose = self.loose.split_off(&DagPlace { round: dag.horizon(), index: 0 });
        *self = Self::default();
        loose.keys().for_each(|place| self.index(dag, *place));
        self.loose = loose;
    }

    /// The most odd blocks by any one author that this block would add to our history.
    fn weigh(&mut self, dag: &Dag, root: DagPlace) -> usize {
        if !self.loose.contains_key(&root) {
            return 0;
        }
        if let Some(weight) = self.weighed.get(&root) {
            return *weight;
        }
        let mut odd = vec![0; dag.committee().n];
        let mut most = 0;
        for place in self.walk(dag, root).filter(|place| self.loose[place]) {
            let count = &mut odd[dag.node(place).body().author];
            *count += 1;
            most = most.max(*count);
            if most == MOST {
                break;
            }
        }
        self.weighed.insert(root, most);
        most
    }

    /// Which of `authors` to point at in a block of this round, and after what wait. A quorum of
    /// them must have a block in the round before.
    pub fn select(&mut self, dag: &Dag, round: u64, authors: PartySet) -> (PartySet, Duration) {
        let suspects = authors & self.authors;
        let weigh = |author| Some((self.weigh(dag, dag.latest(round, author)?), author));
        let mut weights: Vec<_> = suspects.iter().filter_map(weigh).collect();
        weights.retain(|(weight, _)| *weight > FREE);
        weights.sort_unstable_by(|a, b| b.cmp(a));
        let committee = dag.committee();
        let previous = dag.authors(round - 1) & authors;
        let heaviest_but = |count: usize| {
            let mut needed = weights.iter().filter(|(_, author)| previous.contains(*author));
            needed.nth(count).map_or(FREE, |(weight, _)| *weight)
        };
        // What t+1 blocks bring, an honest one does, so everyone has to fetch that much anyway.
        let free = heaviest_but(committee.t());
        // Only the parents beyond a quorum can be left out, so the next heaviest must be borne.
        let spare = previous.len().saturating_sub(committee.quorum());
        let borne = heaviest_but(spare).max(free);
        let heavy = weights.iter().filter(|(weight, _)| *weight > borne).map(|(_, author)| *author);
        (authors - heavy.collect(), WAIT * (borne - free) as u32)
    }
}

/// Those of a block's parents that are forks, or among the first blocks that `firsts` gives by round.
fn parents_among(
    dag: &Dag,
    place: DagPlace,
    firsts: &BTreeMap<u64, PartySet>,
) -> Vec<(Party, DagPlace)> {
    let everyone = dag.committee().all();
    dag.new_parents(place, |round| everyone - firsts.get(&round).copied().unwrap_or_default())
}
