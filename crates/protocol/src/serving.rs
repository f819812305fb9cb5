//! The serving half of the exchange: what peers have asked of this party.
//!
//! A request waits here until it can be answered. A peer's waiting requests are capped, a peer
//! that does not read gets no more, and one that repeats a request waits longer each time. So a
//! flood of requests costs bounded memory and CPU.

use crate::{Message, PART_BYTES, Part, Request};
use bytes::Bytes;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tidewater_base::Party;

/// The requests of one peer that may wait. An honest peer has a few per live lot.
const MAX_WAITING: usize = 4096;
/// A peer with this many bytes unsent gets no more bulk answers, and none at all with eight times.
const MAX_BACKLOG: usize = 8 << 20;
/// How soon a backlog is looked at again.
const POLL: Duration = Duration::from_millis(50);
/// The wait before the first repeat of an answer. It doubles up to `MAX_DOUBLINGS` times.
const REPEAT: Duration = Duration::from_millis(100);
const MAX_DOUBLINGS: u32 = 6;
/// How long an answer is remembered as given.
const MEMORY: Duration = Duration::from_secs(30);

/// What a task says to a request.
pub(crate) enum Serve {
    /// The answer.
    Now(Bytes),
    /// Not yet. This must not depend on who asks, as it holds for everyone who asked the same.
    Later,
    /// Not yet for this asker, though perhaps for another.
    NotYou,
    /// This asker never gets it.
    Never,
}

impl From<Option<Bytes>> for Serve {
    fn from(answer: Option<Bytes>) -> Self {
        answer.map_or(Self::Later, Self::Now)
    }
}

pub(crate) struct Serving {
    waiting: BTreeMap<Request, BTreeSet<(Party, u64)>>,
    tickets: Vec<BTreeMap<u64, Request>>,
    /// When each answer was last given, and how often before.
    given: BTreeMap<(Party, Request), (Duration, u32)>,
    forgotten: Duration,
}

impl Serving {
    pub fn new(n: usize) -> Self {
        Self {
            waiting: BTreeMap::new(),
            tickets: vec![BTreeMap::new(); n],
            given: BTreeMap::new(),
            forgotten: Duration::ZERO,
        }
    }

    pub fn receive(&mut self, from: Party, asks: Vec<(u64, Request)>, drops: Vec<u64>) {
        drops.into_iter().for_each(|ticket| self.drop_ticket(from, ticket));
        for (ticket, request) in asks {
            let oversized = matches!(&request, Request::Receipt { session, .. } if session.len() > crate::MAX_NAME);
            if oversized
                || self.tickets[from].len() >= MAX_WAITING
                || self.tickets[from].contains_key(&ticket)
            {
                continue;
            }
            self.tickets[from].insert(ticket, request.clone());
            // The same request may wait under several tickets if messages overtook each other.
            self.waiting.entry(request).or_default().insert((from, ticket));
        }
    }

    fn drop_ticket(&mut self, peer: Party, ticket: u64) {
        if let Some(request) = self.tickets[peer].remove(&ticket)
            && let Some(askers) = self.waiting.get_mut(&request)
        {
            askers.remove(&(peer, ticket));
        }
    }

    /// The peer will ask again for whatever it still wants.
    pub fn link_reset(&mut self, peer: Party) {
        for ticket in self.tickets[peer].keys().copied().collect::<Vec<_>>() {
            self.drop_ticket(peer, ticket);
        }
    }

    /// Answers what `serve` can, and says when to try again for those that were held back.
    pub fn answer(
        &mut self,
        now: Duration,
        backlog: &[usize],
        sends: &mut Vec<(Party, Message)>,
        mut serve: impl FnMut(&Request, Party) -> Serve,
    ) -> Option<Duration> {
        if now >= self.forgotten + MEMORY {
            self.given.retain(|_, (when, _)| now < *when + MEMORY);
            self.forgotten = now;
        }
        let mut backlog = backlog.to_vec();
        backlog.resize(self.tickets.len(), 0);
        let mut retry: Option<Duration> = None;
        self.waiting.retain(|request, askers| {
            let (bulk, mut later) = (request.is_bulk(), false);
            askers.retain(|&(peer, ticket)| {
                if later {
                    return true;
                }
                let class = (peer, request.class());
                let last = self.given.get(&class).copied();
                let full = backlog[peer] >= if bulk { MAX_BACKLOG } else { 8 * MAX_BACKLOG };
                let due = last.map_or(now, |(when, repeats)| {
                    when + REPEAT * (1 << repeats.min(MAX_DOUBLINGS))
                });
                if full || due > now {
                    let at = due.max(now + POLL);
                    retry = Some(retry.map_or(at, |other| other.min(at)));
                    return true;
                }
                match serve(request, peer) {
                    Serve::Later => later = true,
                    Serve::NotYou => return true,
                    Serve::Never => {}
                    Serve::Now(bytes) => {
                        backlog[peer] += bytes.len();
                        self.given.insert(class, (now, last.map_or(0, |(_, repeats)| repeats + 1)));
                        sends.extend(parts(ticket, bulk, bytes).map(|part| (peer, part)));
                    }
                }
                later || self.tickets[peer].remove(&ticket).is_none()
            });
            !askers.is_empty()
        });
        retry
    }
}

/// Cuts an answer into messages.
pub fn parts(ticket: u64, bulk: bool, bytes: Bytes) -> impl Iterator<Item = Message> {
    let total = bytes.len();
    (0..total.div_ceil(PART_BYTES).max(1)).map(move |index| {
        let body = bytes.slice(index * PART_BYTES..total.min((index + 1) * PART_BYTES));
        Message::Part(Part { ticket, total, index, bulk }, body)
    })
}
