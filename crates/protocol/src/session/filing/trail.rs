//! The order of a bank's submissions to one name, and the keys that its clients gave them.
//!
//! A retry must be known for one even by a node that has lost its disk. So the bank posts its
//! [`Trail`] to the log, ahead of each dealing, and a node reads back what its disk lacks.

use crate::{
    Arrival, MAX_MARKS,
    avss::{LastWord, Mark, Trail},
    runtime::context::Cx,
};
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, collections::BTreeSet};
use tidewater_base::Digest;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Key {
    /// The digest of one that a client gave. It can be hashed again once the bank has a new secret.
    Given(Digest),
    /// The hash of one that only the ledger had.
    Logged(u64),
}

/// The whole of a bank's trail, as its own disk has it.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct OwnTrail {
    serial: u64,
    marks: Vec<Mark<Key>>,
    last: Option<LastWord>,
    /// When the request for the last word first reached the node.
    arrival: Arrival,
}

/// Makes the hashes in one name's trail.
#[derive(Clone, Copy)]
pub(super) struct Hasher([u8; 32]);

impl Hasher {
    pub fn new(cx: &Cx, name: &str) -> Self {
        Self(cx.identity.secrets.derive("tidewater 1 trail", name))
    }

    fn key(self, key: Key) -> u64 {
        match key {
            Key::Given(digest) => short(Digest::of("tidewater 1 trail's key", &(self.0, digest))),
            Key::Logged(hash) => hash,
        }
    }

    fn mark(self, mark: &Mark<Key>) -> Mark<u64> {
        Mark { filed: mark.filed, key: mark.key.map(|key| self.key(key)) }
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

fn given(key: &str) -> Key {
    Key::Given(Digest::of("tidewater 1 submission's key", key))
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

    /// The newest submission with this key.
    pub fn find(&self, hasher: Hasher, key: &str) -> Option<Mark<()>> {
        let key = given(key);
        let names = [key, Key::Logged(hasher.key(key))];
        let named = self.marks.iter().filter(|mark| mark.key.is_some_and(|it| names.contains(&it)));
        let newest = named
            .map(|mark| mark.filed)
            .max_by_key(|filed| filed.map(|(version, id)| (self.is_last(id), version)));
        newest.map(|filed| Mark { filed, key: Some(()) })
    }

    /// Notes a submission, or a further key of one.
    pub fn mark(&mut self, filed: Option<(u32, u64)>, key: Option<&str>) {
        self.marks.push(Mark { filed, key: key.map(given) });
        self.serial = self.serial.saturating_add(1);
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

    /// Takes in what the ledger has. A last word that this disk has never heard of is newer than
    /// its own, unless that was `fresh`: given since the node started.
    pub fn merge(&mut self, hasher: Hasher, logged: &Trail, fresh: bool) {
        let known: BTreeSet<_> = self.marks.iter().map(|mark| hasher.mark(mark)).collect();
        let is_known = |id| known.iter().any(|mark| mark.filed.is_some_and(|(_, own)| own == id));
        if !fresh && logged.last.is_some_and(|last| !is_known(last.id)) {
            self.last = logged.last;
        }
        let lost = logged.marks.iter().filter(|mark| !known.contains(mark));
        self.marks.extend(lost.map(|it| Mark { filed: it.filed, key: it.key.map(Key::Logged) }));
        self.serial = self.serial.max(logged.serial);
        if self.serial == logged.serial && self.for_log(hasher) != *logged {
            self.serial = self.serial.saturating_add(1);
        }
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
        let marks = ranked.iter().map(|(_, mark)| hasher.mark(mark)).collect();
        Trail { serial: self.serial, marks, last: self.last }
    }
}
