//! This party's own votes, on their way into the order.

use crate::Config;
use crate::block::inline_len;
use crate::depot::Depot;
use crate::order::{Cursor, WINDOW};
use crate::parcel::{Label, MAX_WEIGHT, Parcel, weight};
use crate::wire::{Message, Outbox, others};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use tidewater_base::{Digest, Identity, Party, PartySet};

/// Once the order is this many rounds further past a block of ours than usual, its votes go in a parcel.
pub const OVERDUE: u64 = 6;

/// This party's votes that are not yet ordered.
pub struct OwnVotes {
    identity: Identity,
    config: Config,
    fresh: VecDeque<Bytes>,
    fresh_weight: usize,
    in_blocks: BTreeMap<(u64, Digest), Vec<Bytes>>,
    /// How many rounds the order had passed our last block by, when it took it.
    usual_age: u64,
    overdue: VecDeque<Bytes>,
    in_parcels: BTreeMap<Label, SentParcel>,
    /// The round that the others had reached when votes last went ahead of this party's blocks.
    sent_ahead: u64,
}

struct SentParcel {
    parcel: Parcel,
    /// The last round that was ordered when it was sent.
    sent: u64,
    /// The peers that say that they have ordered it.
    witnesses: PartySet,
}

impl OwnVotes {
    pub fn new(identity: Identity, config: Config) -> Self {
        Self {
            identity,
            config,
            fresh: VecDeque::new(),
            fresh_weight: 0,
            in_blocks: BTreeMap::new(),
            usual_age: 0,
            overdue: VecDeque::new(),
            in_parcels: BTreeMap::new(),
            sent_ahead: 0,
        }
    }

    pub fn submit(&mut self, vote: Bytes) {
        self.fresh_weight += weight(&vote);
        self.fresh.push_back(vote);
    }

    pub fn need_rounds(&self) -> bool {
        let are_waiting = !self.fresh.is_empty() || !self.overdue.is_empty();
        are_waiting || !self.in_blocks.is_empty() || !self.in_parcels.is_empty()
    }

    /// The votes for a new block, which must then be passed to [`Self::sent`]. Those that do not
    /// fit are sent as a parcel, for the block to name. If no parcel has reached the number `voiding`
    /// yet, this one does, even without votes.
    pub fn take(
        &mut self,
        cursor: &Cursor,
        voiding: Option<u64>,
        depot: &mut Depot,
        out: &mut Outbox,
    ) -> (Vec<Bytes>, Option<Label>) {
        let inline = take_fitting(&mut self.fresh, self.config.inline_bytes);
        let room = if self.has_room(cursor) { MAX_WEIGHT } else { 0 };
        let rest = take_oldest(&mut self.fresh, room);
        self.fresh_weight -= inline.iter().chain(&rest).map(weight).sum::<usize>();
        let next = self.next_sequence(cursor, depot);
        let voiding = voiding.filter(|voiding| room > 0 && next <= *voiding);
        let is_needed = voiding.is_some() || !rest.is_empty();
        (inline, is_needed.then(|| self.post(voiding.unwrap_or(next), rest, cursor, depot, out)))
    }

    pub fn sent(&mut self, round: u64, block: Digest, votes: &[Bytes]) {
        if !votes.is_empty() {
            self.in_blocks.insert((round, block), votes.to_vec());
        }
    }

    /// Notes that the order has taken a block of ours, when it stands at `cursor`.
    pub fn block_ordered(&mut self, round: u64, block: Digest, cursor: &Cursor) {
        self.usual_age = cursor.round.saturating_sub(round);
        self.in_blocks.remove(&(round, block));
    }

    pub fn parcel_ordered(&mut self, label: &Label) {
        self.in_parcels.remove(label);
    }

    /// Takes a peer's word that a parcel is ordered. One of t+1 is honest.
    pub fn witnessed(&mut self, from: Party, label: &Label) {
        let Some(SentParcel { witnesses, .. }) = self.in_parcels.get_mut(label) else { return };
        witnesses.insert(from);
        if witnesses.len() > self.identity.committee().t() {
            self.parcel_ordered(label);
        }
    }

    /// Sends new votes as a parcel, since this party has no block for them that the order would take. It does so
    /// once in each round that the others reach, their `front`, as they pledge no more of its parcels than that.
    pub fn send_ahead(&mut self, front: u64, cursor: &Cursor, depot: &mut Depot, out: &mut Outbox) {
        let is_due = self.in_parcels.is_empty() || self.sent_ahead < front;
        if !self.fresh.is_empty() && is_due && self.has_room(cursor) {
            self.sent_ahead = front;
            let votes = take_oldest(&mut self.fresh, MAX_WEIGHT);
            self.fresh_weight -= votes.iter().map(weight).sum::<usize>();
            self.post(self.next_sequence(cursor, depot), votes, cursor, depot, out);
        }
    }

    /// Sends again what the order has passed by.
    pub fn chase(&mut self, cursor: &Cursor, depot: &mut Depot, out: &mut Outbox) {
        // A far party's blocks are always late, and a parcel would be no sooner.
        let patience = (OVERDUE + self.usual_age).min(WINDOW - 1);
        // A party that nobody points at would wait for each block in vain.
        let left_out = cursor.has_left_out(self.identity.me, patience as usize);
        let late = self
            .in_blocks
            .extract_if(.., |(round, _), _| left_out || round + patience <= cursor.round);
        self.overdue.extend(late.flat_map(|(_, votes)| votes));
        // A later parcel, or one of an earlier incarnation, has taken their numbers.
        let void = self.in_parcels.extract_if(.., |label, _| !cursor.is_fresh(label));
        self.overdue.extend(void.flat_map(|(_, void)| void.parcel.votes));
        // A peer whose order lagged may have had no room for it.
        for SentParcel { parcel, sent, .. } in self.in_parcels.values_mut() {
            if *sent + WINDOW <= cursor.round {
                *sent = cursor.round;
                out.multicast(others(&self.identity), &Message::Parcel(parcel.clone()));
            }
        }
        while !self.overdue.is_empty() && self.has_room(cursor) {
            let votes = take_oldest(&mut self.overdue, MAX_WEIGHT);
            self.post(self.next_sequence(cursor, depot), votes, cursor, depot, out);
        }
    }

    pub fn in_flight(&self) -> usize {
        self.in_parcels.len()
    }

    /// What the order has charged to this party's ration, and will for its parcels in flight.
    fn spent(&self, cursor: &Cursor) -> usize {
        let in_flight: usize = self.in_parcels.keys().map(|label| label.weight).sum();
        cursor.usage.of(self.identity.me) + in_flight
    }

    /// How much of its ration this party has used or has votes for, in steps of 10.
    pub fn ration_percent(&self, cursor: &Cursor) -> u8 {
        let overdue: usize = self.overdue.iter().map(weight).sum();
        let used = self.spent(cursor) + self.fresh_weight + overdue;
        let tenths = (10 * used / self.config.ration_bytes).min(10);
        10 * tenths as u8
    }

    fn has_room(&self, cursor: &Cursor) -> bool {
        self.in_parcels.len() < self.config.parcels_in_flight
            && self.spent(cursor) < self.config.ration_bytes
    }

    fn next_sequence(&self, cursor: &Cursor, depot: &Depot) -> u64 {
        let me = self.identity.me;
        cursor.last_sequence(me).max(depot.last_sequence(me)).saturating_add(1)
    }

    fn post(
        &mut self,
        sequence: u64,
        votes: Vec<Bytes>,
        cursor: &Cursor,
        depot: &mut Depot,
        out: &mut Outbox,
    ) -> Label {
        let parcel = Parcel { author: self.identity.me, sequence, votes };
        let label = parcel.label();
        out.multicast(others(&self.identity), &Message::Parcel(parcel.clone()));
        depot.receive(label, parcel.clone(), self.config.parcels_in_flight);
        let sent = SentParcel { parcel, sent: cursor.round, witnesses: PartySet::default() };
        self.in_parcels.insert(label, sent);
        label
    }

    pub fn greet(&self, to: PartySet, out: &mut Outbox) {
        for SentParcel { parcel, .. } in self.in_parcels.values() {
            out.multicast(to, &Message::Parcel(parcel.clone()));
        }
    }
}

/// The votes for a block with this much room. A short one passes a long one, which would otherwise
/// take it along into a parcel and so delay it by a round.
fn take_fitting(queue: &mut VecDeque<Bytes>, mut room: usize) -> Vec<Bytes> {
    let mut taken = Vec::new();
    for vote in std::mem::take(queue) {
        if inline_len(&vote) <= room {
            room -= inline_len(&vote);
            taken.push(vote);
        } else {
            queue.push_back(vote);
        }
    }
    taken
}

/// The oldest votes, up to this weight.
fn take_oldest(queue: &mut VecDeque<Bytes>, quota: usize) -> Vec<Bytes> {
    let mut total = 0;
    let mut count = 0;
    for vote in queue.iter() {
        total += weight(vote);
        if total > quota {
            break;
        }
        count += 1;
    }
    queue.drain(..count).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_votes_pass_a_long_one_into_the_block() {
        let lengths = |votes: &[Bytes]| Vec::from_iter(votes.iter().map(Bytes::len));
        let mut queue = VecDeque::from([200, 60, 50, 30].map(|len| Bytes::from(vec![0; len])));
        assert_eq!(lengths(&take_fitting(&mut queue, 100)), [60, 30]);
        assert_eq!(lengths(queue.make_contiguous()), [200, 50]);
    }
}
