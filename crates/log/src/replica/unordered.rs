//! The votes of others for whose sake a party makes rounds.
//!
//! A party that has not yet ordered what another has holds that commit's blocks. So it finds them
//! here and starts rounds, which the others join.

use crate::Config;
use crate::dag::{Dag, DagPlace};
use crate::delivery::Expected;
use crate::order::{Cursor, WINDOW};
use crate::parcel::{ByLabel, Label, many_pledges};
use smallvec::SmallVec;
use std::collections::BTreeSet;
use tidewater_base::{Committee, Party, PartySet};

pub struct Unordered {
    /// The round and author of blocks with votes that may yet be ordered. A fence counts as one, or
    /// its author would have to start each round, at a round trip apiece.
    blocks: BTreeSet<(u64, Party)>,
    /// Parcels that may yet be ordered.
    parcels: ByLabel<Pledges>,
    /// The parcels that have enough pledges.
    pledged: BTreeSet<Label>,
    /// The parcels that have just reached many pledges.
    likely: Vec<Label>,
}

/// Who has pledged a parcel, by the round until which that counts.
///
/// Each pledge ends by itself. So those that another party has ordered a parcel with still count
/// here. Liars can keep rounds going by pledges, as they can by votes, but only while they go on.
#[derive(Default)]
struct Pledges {
    by_end: SmallVec<[(u64, PartySet); 3]>,
    /// All of those, and their number.
    pledgers: PartySet,
    count: usize,
}

impl Pledges {
    /// Says whether the pledger is new.
    fn add(&mut self, pledger: Party, end: u64) -> bool {
        let place = self.by_end.iter().position(|(other, _)| *other == end).unwrap_or_else(|| {
            self.by_end.push((end, PartySet::default()));
            self.by_end.len() - 1
        });
        self.by_end[place].1.insert(pledger);
        let is_new = self.pledgers.insert(pledger);
        self.count += usize::from(is_new);
        is_new
    }

    /// Drops those that end by this round, and says whether any are left.
    fn outlast(&mut self, round: u64) -> bool {
        self.by_end.retain(|(end, _)| round < *end);
        self.pledgers = self.by_end.iter().fold(PartySet::default(), |all, (_, by)| all | *by);
        self.count = self.pledgers.len();
        self.count > 0
    }
}

impl Unordered {
    pub fn new(committee: Committee) -> Self {
        let (blocks, pledged, likely) = Default::default();
        Self { blocks, parcels: ByLabel::new(committee), pledged, likely }
    }

    pub fn add(&mut self, dag: &Dag, cursor: &Cursor, place: DagPlace) {
        let body = dag.node(place).body();
        let committee = dag.committee();
        if !cursor.is_open(body.round, body.author) {
            return;
        }
        let is_awaited = body.fence || !body.votes.is_empty();
        self.blocks.extend(is_awaited.then_some((body.round, body.author)));
        dag.pledges(place, 0).filter(|label| cursor.is_fresh(label)).for_each(|label| {
            let pledges = self.parcels.or_default(label);
            let is_new = pledges.add(body.author, body.round + 2 * WINDOW);
            if is_new && pledges.count == many_pledges(committee) {
                self.likely.push(*label);
            }
            if is_new && pledges.count == committee.t() + 1 {
                self.pledged.insert(*label);
            }
        });
    }

    /// The parcels that have become likely to be ordered since the last call.
    pub fn take_likely(&mut self) -> Vec<Expected> {
        let expected = |label| {
            let pledges = self.parcels.get(&label)?;
            let until = pledges.by_end.iter().map(|(end, _)| *end).min()?;
            Some(Expected { label, pledgers: pledges.pledgers, until })
        };
        self.likely.drain(..).filter_map(expected).collect()
    }

    pub fn tidy(&mut self, committee: Committee, cursor: &Cursor) {
        self.blocks.retain(|&(round, author)| cursor.is_open(round, author));
        self.parcels.retain(|label, it| cursor.is_fresh(label) && it.outlast(cursor.round));
        let has_enough = |pledges: &Pledges| pledges.count > committee.t();
        self.pledged.retain(|label| self.parcels.get(label).is_some_and(has_enough));
    }

    /// Whether any of them could be ordered with a round that has begun.
    ///
    /// No rounds are made just to refill a ration: an author that lives makes those itself. But the
    /// rations are judged at the DAG's top and not at the cursor, since another party may have
    /// ordered further than this one.
    pub fn need_rounds(&self, dag: &Dag, cursor: &Cursor, config: &Config) -> bool {
        let is_in_reach = |label| {
            let pledges = self.parcels.get(label);
            pledges.is_some_and(|it| cursor.could_order(dag, label, it.pledgers, config))
        };
        !self.blocks.is_empty() || self.pledged.iter().any(is_in_reach)
    }
}
