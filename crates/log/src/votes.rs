//! Votes on their way into the order: this party's own, and those that it carries for others.

use crate::block::{Bundle, MAX_LAG, MAX_WEIGHT, weight};
use crate::order::Cursor;
use crate::wire::{Message, Outbox, others};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use tidewater_base::{Digest, Identity, Party, PartySet};

/// Once the order is this many rounds past a block of ours, its votes go in a bundle.
const OVERDUE: u64 = 8;
/// The number of parties that carry a bundle doubles every so many rounds.
const ESCALATION: u64 = 4;

/// This party's votes that are not yet ordered.
#[derive(Default)]
pub struct OwnVotes {
    fresh: VecDeque<Bytes>,
    in_blocks: BTreeMap<(u64, Digest), Vec<Bytes>>,
    overdue: VecDeque<Bytes>,
    bundle: Option<Bundle>,
}

impl OwnVotes {
    pub fn submit(&mut self, vote: Bytes) {
        self.fresh.push_back(vote);
    }

    /// Whether any vote needs us to make rounds. A bundle's carriers make rounds for it.
    pub fn need_rounds(&self) -> bool {
        !self.fresh.is_empty() || !self.in_blocks.is_empty()
    }

    /// The votes for a new block, which must then be passed to [`Self::sent`].
    pub fn take(&mut self) -> Vec<Bytes> {
        take_quota(&mut self.fresh)
    }

    pub fn sent(&mut self, round: u64, block: Digest, votes: &[Bytes]) {
        if !votes.is_empty() {
            self.in_blocks.insert((round, block), votes.to_vec());
        }
    }

    pub fn ordered(&mut self, round: u64, block: Digest) {
        self.in_blocks.remove(&(round, block));
    }

    /// Keeps one bundle of overdue votes with the other parties, until it is ordered.
    pub fn chase(&mut self, identity: &Identity, cursor: &Cursor, out: &mut Outbox) {
        // A party that nobody points at would wait for each block in vain.
        let left_out = cursor.has_left_out(identity.me, OVERDUE as usize);
        let late = self
            .in_blocks
            .extract_if(.., |(round, _), _| left_out || round + OVERDUE <= cursor.round);
        self.overdue.extend(late.flat_map(|(_, votes)| votes));
        let (sequence, digest) = cursor.last_bundle(identity.me);
        // An earlier incarnation may have used the same number for other votes.
        if let Some(bundle) = self.bundle.take_if(|bundle| !cursor.is_fresh(bundle))
            && bundle.digest() != digest
        {
            self.overdue.extend(bundle.votes);
        }
        if self.bundle.is_none() && !self.overdue.is_empty() {
            let votes = take_quota(&mut self.overdue);
            self.bundle = Some(Bundle::new(identity, sequence.saturating_add(1), votes));
            self.greet(others(identity), out);
        }
    }

    pub fn greet(&self, to: PartySet, out: &mut Outbox) {
        if let Some(bundle) = &self.bundle {
            out.multicast(to, &Message::Bundle(bundle.clone()));
        }
    }
}

fn take_quota(queue: &mut VecDeque<Bytes>) -> Vec<Bytes> {
    let mut total = 0;
    let fits = |vote: &&Bytes| {
        total += weight(vote);
        total <= MAX_WEIGHT
    };
    let count = queue.iter().take_while(fits).count();
    queue.drain(..count).collect()
}

/// At most one bundle from each other party, with the round from which we carry it.
#[derive(Default)]
pub struct Carried(BTreeMap<Party, (u64, Bundle)>);

impl Carried {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Holds a well-formed bundle. Its author's neighbour carries it first, and in the end all do.
    pub fn hold(&mut self, identity: &Identity, round: u64, bundle: Bundle) {
        let held = self.0.get(&bundle.author);
        if held.is_none_or(|(_, held)| held.sequence < bundle.sequence)
            && bundle.is_signed(&identity.roster)
        {
            let n = identity.committee().n;
            let distance = (identity.me + n - bundle.author) % n;
            let due = round + ESCALATION * u64::from(distance.ilog2());
            self.0.insert(bundle.author, (due, bundle));
        }
    }

    pub fn drop_ordered(&mut self, cursor: &Cursor) {
        self.0.retain(|_, (_, bundle)| cursor.is_fresh(bundle));
    }

    /// The bundle that has been due the longest. It is due again if our block is lost too.
    pub fn take(&mut self, round: u64) -> Option<Bundle> {
        let ready = self.0.values_mut().filter(|(due, _)| *due <= round);
        let (due, bundle) = ready.min_by_key(|(due, _)| *due)?;
        *due = round + MAX_LAG;
        Some(bundle.clone())
    }
}
