//! The votes of others for whose sake a party makes rounds.
//!
//! A party that has not yet ordered what another has holds that commit's blocks. So it finds them
//! here and starts rounds, which the others join.

use crate::Config;
use crate::dag::{Dag, DagPlace};
use crate::delivery::Expected;
use crate::order::{Cursor, WINDOW};
use crate::parcel::{Label, many_pledges};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Committee, Party, PartySet};

#[derive(Default)]
pub struct Unordered {
    /// The round and author of blocks with votes that may yet be ordered. A fence counts as one, or
    /// its author would have to start each round, at a round trip apiece.
    blocks: BTreeSet<(u64, Party)>,
    /// Parcels that may yet be ordered.
    parcels: BTreeMap<Label, Pledges>,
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
struct Pledges(BTreeMap<u64, PartySet>);

impl Pledges {
    fn pledgers(&self) -> PartySet {
        self.0.values().fold(PartySet::default(), |all, by| all | *by)
    }
}

impl Unordered {
    pub fn add(&mut self, dag: &Dag, cursor: &Cursor, place: DagPlace) {
        let body = dag.node(place).body();
        let committee = dag.committee();
        if !cursor.is_open(body.round, body.author) {
            return;
        }
        let is_awaited = body.fence || !body.votes.is_empty();
        self.blocks.extend(is_awaited.then_some((body.round, body.author)));
        for label in dag.pledges(place, 0).filter(|label| cursor.is_fresh(label)) {
            let pledges = self.parcels.entry(*label).or_default();
            let mut pledgers = pledges.pledgers();
            pledges.0.entry(body.round + 2 * WINDOW).or_default().insert(body.author);
            let is_new = pledgers.insert(body.author);
            if is_new && pledgers.len() == many_pledges(committee) {
                self.likely.push(*label);
            }
            if pledgers.len() > committee.t() {
                self.pledged.insert(*label);
            }
        }
    }

    /// The parcels that have become likely to be ordered since the last call.
    pub fn take_likely(&mut self) -> Vec<Expected> {
        let expected = |label| {
            let pledges = self.parcels.get(&label)?;
            let &until = pledges.0.keys().next()?;
            Some(Expected { label, pledgers: pledges.pledgers(), until })
        };
        self.likely.drain(..).filter_map(expected).collect()
    }

    pub fn tidy(&mut self, committee: Committee, cursor: &Cursor) {
        self.blocks.retain(|&(round, author)| cursor.is_open(round, author));
        for pledges in self.parcels.values_mut() {
            pledges.0.retain(|end, _| cursor.round < *end);
        }
        self.parcels.retain(|label, pledges| cursor.is_fresh(label) && !pledges.0.is_empty());
        let has_enough = |pledges: &Pledges| pledges.pledgers().len() > committee.t();
        self.pledged.retain(|label| self.parcels.get(label).is_some_and(has_enough));
    }

    /// Whether any of them could be ordered with a round that has begun.
    ///
    /// No rounds are made just to refill a ration: an author that lives makes those itself. But the
    /// rations are judged at the DAG's top and not at the cursor, since another party may have
    /// ordered further than this one.
    pub fn need_rounds(&self, dag: &Dag, cursor: &Cursor, config: &Config) -> bool {
        let is_in_reach =
            |label| cursor.could_order(dag, label, self.parcels[label].pledgers(), config);
        !self.blocks.is_empty() || self.pledged.iter().any(is_in_reach)
    }
}
