//! Parcels: votes that travel apart from the blocks, because they are large or overdue.
//!
//! A parcel is not signed. Each party that has it from its author's own link *pledges* in a block
//! to serve it, and it is ordered once the order holds t+1 pledges. One of those is honest, so the
//! author is true and the votes can be fetched. No block ever waits for a parcel.
//!
//! A party that lacks an ordered parcel gives no later commit until it has fetched it. So it
//! fetches one ahead at n−t−t/2 pledges. A parcel with fewer is first *booked*, which tells
//! everyone to fetch it, and is ordered three rounds later.
//!
//! Votes are overdue if their block is left out, or is 6 rounds later than usual. A parcel takes
//! one round more than a vote in a block.

use crate::MAX_VOTE;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Committee, Digest, Party};

/// The quota of votes in one parcel, as counted by [`weight`].
pub const MAX_WEIGHT: usize = MAX_VOTE + (16 << 10);

/// Even an empty vote, or a parcel without votes, costs this much.
const LEAST_WEIGHT: usize = 32;

/// What a vote counts against quotas.
pub fn weight(vote: &Bytes) -> usize {
    vote.len() + LEAST_WEIGHT
}

/// With this many pledges in the DAG, a parcel is fetched before it is ordered. Over t/2 of them are
/// honest, so a liar cannot have many more fetched than its ration lets it send to everyone.
pub fn many_pledges(committee: Committee) -> usize {
    committee.quorum() - committee.t() / 2
}

/// One party's votes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    /// Whose votes they are.
    pub author: Party,
    /// A parcel is ordered only if this exceeds its author's last, so nobody can replay one.
    pub sequence: u64,
    /// The votes. A parcel without any only voids those with lower numbers.
    pub votes: Vec<Bytes>,
}

/// Names a parcel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Label {
    /// Its author.
    pub author: Party,
    /// Its sequence number.
    pub sequence: u64,
    /// The weight of its votes.
    pub weight: usize,
    /// The digest of all of it.
    pub digest: Digest,
}

impl Parcel {
    /// The parcel's name.
    pub fn label(&self) -> Label {
        let Self { author, sequence, ref votes } = *self;
        let weight = votes.iter().map(weight).sum::<usize>().max(LEAST_WEIGHT);
        let digest = Digest::of("tidewater 1 parcel", self);
        Label { author, sequence, weight, digest }
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        self.votes.iter().all(|vote| vote.len() <= MAX_VOTE)
            && self.votes.iter().map(weight).sum::<usize>() <= MAX_WEIGHT
    }
}

/// A map by labels with one small tree for each author. A round looks up n² pledges.
pub struct ByLabel<T>(Vec<BTreeMap<Label, T>>);

impl<T: Default> ByLabel<T> {
    pub fn new(committee: Committee) -> Self {
        Self((0..committee.n).map(|_| BTreeMap::new()).collect())
    }

    pub fn get(&self, label: &Label) -> Option<&T> {
        self.0[label.author].get(label)
    }

    pub fn or_default(&mut self, label: &Label) -> &mut T {
        self.0[label.author].entry(*label).or_default()
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&Label, &mut T) -> bool) {
        self.0.iter_mut().for_each(|part| part.retain(&mut keep));
    }

    /// In the order of the labels.
    pub fn into_entries(self) -> impl Iterator<Item = (Label, T)> {
        self.0.into_iter().flatten()
    }
}

impl Label {
    pub(crate) fn is_well_formed(&self, committee: Committee) -> bool {
        self.author < committee.n && self.weight <= MAX_WEIGHT
    }
}
