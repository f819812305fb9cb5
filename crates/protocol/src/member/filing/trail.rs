//! The order of a bank's submissions to one name, and the keys that its clients gave them.
//!
//! A retry must be known for one even by a node that has lost its disk. So the bank posts its
//! [`Trail`] to the log, ahead of each dealing, and a node reads back what its disk lacks. A transfer
//! takes the trails on to later rosters. A node that cannot read all keys back knows that, and takes
//! no key that might be one of them.

use crate::{
    Arrival, MADE_UP_KEY, MAX_KEYS, MAX_MARKS,
    avss::{LastWord, Mark, Trail},
    context::cx::Cx,
};
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, collections::BTreeSet, time::Duration};
use tidewater_base::Digest;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Key {
    /// The digest of one that a client gave. It can be hashed again once the bank has a new secret.
    Given(Digest),
    /// The hash of one that only a posted trail had, and what made it.
    Logged(Hasher, u64),
}

/// The whole of a bank's trail, as its own disk has it.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct OwnTrail {
    serial: u64,
    /// Those of all the trails that this disk has made or taken in. The last is its own.
    stamps: Vec<u64>,
    marks: Vec<Mark<Key>>,
    /// When this disk last learnt that the bank may have used keys which it cannot read back.
    lacks_keys: Option<Duration>,
    last: Option<LastWord>,
    /// When the request for the last word first reached the node.
    arrival: Arrival,
}

/// Makes the hashes in one name's trail.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Hasher([u8; 32]);

impl Hasher {
    pub fn new(cx: &Cx, name: &str) -> Self {
        Self(cx.identity.secrets.derive("tidewater 1 trail", name))
    }

    fn id(self) -> u64 {
        short(Digest::of("tidewater 1 trail's hasher", &self.0))
    }

    /// A key's hash, unless there is only its hash under another secret.
    fn key(self, key: Key) -> Option<u64> {
        match key {
            Key::Given(key) => Some(short(Digest::of("tidewater 1 trail's key", &(self.0, key)))),
            Key::Logged(hasher, hash) => (hasher == self).then_some(hash),
        }
    }

    fn mark(self, mark: &Mark<Key>) -> Mark<u64> {
        Mark { filed: mark.filed, key: mark.key.and_then(|key| self.key(key)) }
    }

    /// It covers the id, so that equal books have unequal hashes.
    pub fn figures(self, id: u64, figures: &[i128]) -> u64 {
        short(Digest::of("tidewater 1 trail's figures", &(self.0, id, figures)))
    }
}

/// The first bytes of a digest.
pub(super) fn short(Digest(bytes): Digest) -> u64 {
    u64::from_le_bytes(*bytes.first_chunk().expect("a digest is longer than a number"))
}

/// What stands for a client's key on the disk.
pub fn key_digest(key: &str) -> Digest {
    Digest::of("tidewater 1 submission's key", key)
}

impl OwnTrail {
    pub fn last(&self) -> Option<LastWord> {
        self.last
    }

    pub fn is_last(&self, id: u64) -> bool {
        self.last.is_some_and(|last| last.id == id)
    }

    /// Whether a request that arrived then is older than the last word.
    pub fn has_overtaken(&self, arrival: Arrival) -> bool {
        arrival.is_before(self.arrival)
    }

    pub fn key_count(&self) -> usize {
        self.marks.iter().filter(|mark| mark.key.is_some()).count()
    }

    pub fn highest_version(&self) -> u32 {
        self.marks.iter().filter_map(|mark| Some(mark.filed?.0)).max().unwrap_or(0)
    }

    /// Whether a key that is not [found](Self::find) may have been used all the same. A made-up one
    /// has not, if it was first sent since the node started or learnt of its loss. Nor does it matter
    /// whether it has, once a book has come since the start: their times then tell which is the later.
    pub fn may_have_lost(&self, key: Option<&str>, arrival: Arrival) -> bool {
        key.zip(self.lacks_keys).is_some_and(|(key, learnt)| {
            let is_old = arrival.at < arrival.started.min(learnt);
            !key.starts_with(MADE_UP_KEY) || is_old && self.arrival.started != arrival.started
        })
    }

    /// Notes that the last word may be newer than keys which only a lost disk had.
    pub fn note_loss(&mut self, cx: &Cx) {
        if self.lacks_keys.is_none() {
            self.lacks_keys = Some(cx.clock.unix);
            self.stamp(cx);
        }
    }

    /// The newest submission with this key.
    pub fn find(&self, key: Digest) -> Option<Mark<()>> {
        let key = Key::Given(key);
        let is_it = |own| match own {
            Key::Given(_) => own == key,
            Key::Logged(hasher, hash) => hasher.key(key) == Some(hash),
        };
        let named = self.marks.iter().filter(|mark| mark.key.is_some_and(is_it));
        let newest = named
            .map(|mark| mark.filed)
            .max_by_key(|filed| filed.map(|(version, id)| (self.is_last(id), version)));
        newest.map(|filed| Mark { filed, key: Some(()) })
    }

    /// Notes a submission, or a further key of one.
    pub fn mark(&mut self, cx: &Cx, filed: Option<(u32, u64)>, key: Option<Digest>) {
        self.marks.push(Mark { filed, key: key.map(Key::Given) });
        self.stamp(cx);
    }

    /// Has the trail posted again, as a repeat without a key moves its arrival and leaves no mark.
    pub fn restamp(&mut self, cx: &Cx) {
        if self.stamps.len() < 2 * MAX_KEYS {
            self.stamp(cx);
        }
    }

    fn stamp(&mut self, cx: &Cx) {
        self.serial = self.serial.saturating_add(1);
        let fresh = cx.fresh("tidewater 1 trail's stamp", &(&self.marks, self.stamps.last()));
        self.stamps.push(short(Digest(fresh.expose())));
    }

    pub fn set_last(&mut self, last: LastWord) {
        self.last = Some(last);
    }

    pub fn note_arrival(&mut self, arrival: Arrival) {
        if !self.has_overtaken(arrival) {
            self.arrival = arrival;
        }
    }

    /// Lets the last word's key come with other figures, as its book must be read again.
    pub fn release_figures(&mut self) {
        if self.last.as_mut().and_then(|last| last.figures.take()).is_some() {
            self.serial = self.serial.saturating_add(1);
        }
    }

    /// Takes in a posted trail, and says whether that changed anything. A last word that this disk has
    /// never heard of, or that came later, replaces its own, unless that was `fresh`: given since the node started.
    pub fn merge(&mut self, cx: &Cx, name: &str, logged: &Trail, fresh: bool) -> bool {
        if self.stamps.contains(&logged.stamp) {
            let is_behind =
                self.serial <= logged.serial && self.stamps.last() != Some(&logged.stamp);
            if is_behind {
                self.serial = logged.serial.saturating_add(1);
            }
            return is_behind;
        }
        let hasher = Hasher::new(cx, name);
        let mut known: BTreeSet<_> = self.marks.iter().map(|mark| hasher.mark(mark)).collect();
        let is_known = |id| known.iter().any(|mark| mark.filed.is_some_and(|(_, own)| own == id));
        // A trail that was cut down to its stamp may stand for any last word.
        let is_unheard = logged.last.map_or(logged.lacks_keys, |last| !is_known(last.id));
        let arrival = Arrival { started: logged.started, at: logged.arrived };
        // Both are on file, and perhaps from different starts, so only their times can order them.
        if !fresh && (is_unheard || self.arrival.at < arrival.at) {
            self.last = logged.last;
            self.arrival = arrival;
        }
        let mut lacks_keys = logged.lacks_keys;
        for mark in &logged.marks {
            let key = mark.key.filter(|_| logged.keyed_by == hasher.id());
            lacks_keys |= key != mark.key;
            if known.insert(Mark { key, ..*mark }) {
                let key = key.map(|hash| Key::Logged(hasher, hash));
                self.marks.push(Mark { filed: mark.filed, key });
            }
        }
        if lacks_keys {
            self.lacks_keys = Some(cx.clock.unix);
        }
        self.serial = self.serial.max(logged.serial);
        self.stamps.push(logged.stamp);
        self.stamp(cx);
        true
    }

    /// The part that fits in the ledger: each submission's first key, and the newest other keys.
    pub fn for_log(&self, hasher: Hasher) -> Trail {
        let mut seen = BTreeSet::new();
        let rank = |(at, mark): (usize, &Mark<Key>)| {
            let is_first = mark.filed.is_some_and(|filed| seen.insert(filed));
            (Reverse((is_first, at)), *mark)
        };
        let mut ranked: Vec<_> = self.marks.iter().enumerate().map(rank).collect();
        ranked.sort_by_key(|(rank, _)| *rank);
        ranked.truncate(MAX_MARKS);
        ranked.sort_by_key(|(Reverse((_, at)), _)| *at);
        let marks: Vec<_> = ranked.iter().map(|(_, mark)| hasher.mark(mark)).collect();
        let keys = marks.iter().filter(|mark| mark.key.is_some()).count();
        Trail {
            serial: self.serial,
            stamp: self.stamps.last().copied().unwrap_or_default(),
            keyed_by: hasher.id(),
            marks,
            lacks_keys: self.lacks_keys.is_some() || keys < self.key_count(),
            last: self.last,
            arrived: self.arrival.at,
            started: self.arrival.started,
        }
    }
}
