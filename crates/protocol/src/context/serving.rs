//! The serving half of the exchange: what peers have asked of this party.
//!
//! A request waits here until it can be answered. The protocol bounds the work of answering each
//! request once. All other work is charged to the peer that causes it:
//!
//! - Its waiting requests are capped, and the more it has, the more rarely they are looked at.
//! - If it does not read, it gets no more.
//! - If it repeats a request, it waits longer each time.
//! - Repeats and answers that must be computed afresh share one budget, which goes to whoever has
//!   had the least of it.

use super::waits::Wait;
use crate::{
    Effects, Limits, Links, MAX_NAME, Message, PART_BYTES, Part, Request, Urgency, session,
};
use bytes::Bytes;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tidewater_base::{Committee, Party};

/// How soon a request that was held back is looked at again.
const POLL: Duration = Duration::from_millis(100);
/// The wait before the first repeat of an answer. It then doubles.
const REPEAT: Duration = Duration::from_millis(100);
/// How long an answer is remembered as given: longer than the longest wait for a repeat.
const MEMORY: Duration = Duration::from_secs(240);
/// The budget that builds up while nobody draws on it.
const SAVINGS: Duration = Duration::from_millis(250);
/// The least that an answer from the budget is charged, in bytes.
const LEAST_CHARGE: usize = 16 << 10;
/// Prompt answers may queue this many times as deep as the others.
const PROMPT_DEPTH: usize = 8;
/// One turn hands back at most this many times as many requests of a peer as may wait.
const HANDED_BACK: usize = 16;

/// What a task says to a request.
pub(crate) enum Serve {
    /// The answer.
    Now(Bytes),
    /// The answer takes about as much work as reading this many bytes, and is not paid for yet.
    Dear(usize),
    /// Not yet. This must not depend on who asks, as it holds for everyone who asked the same.
    Later,
    /// The same, but the task must see each asker once.
    Noted,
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
    /// The requests that are looked at on every turn, with who asked under which tickets, and whether
    /// that was [noted](Serve::Noted).
    prompt: BTreeMap<Request, BTreeMap<(Party, u64), bool>>,
    peers: Vec<Asker>,
    /// The answers that were lately given, by asker and class of request.
    given: BTreeMap<(Party, Request), GivenAnswer>,
    forgotten: Duration,
    /// The budget is spent up to this time.
    spent_until: Duration,
}

#[derive(Clone, Copy)]
struct GivenAnswer {
    /// When it was last given.
    when: Duration,
    /// How often before that.
    repeats: u32,
}

#[derive(Clone, Default)]
struct Asker {
    waiting: BTreeMap<u64, Request>,
    /// The tickets that had no room among the prompt ones.
    overflow: BTreeSet<u64>,
    /// The tickets in `overflow` that have not had their first look.
    unseen: BTreeSet<u64>,
    overflow_due: Duration,
    handed_back: Vec<u64>,
    /// Tickets that it dropped after they were answered.
    withdrawn: Vec<u64>,
    /// What it has lately had of the budget, in bytes.
    charged: usize,
}

/// One turn's answering.
struct Answering<'a, S> {
    now: Duration,
    limits: &'a Limits,
    /// Whether this bank's own book is still far from having left.
    is_filing: bool,
    /// The bytes queued for each peer, by urgency.
    queued: Vec<[usize; Urgency::ALL.len()]>,
    /// For each peer, the tickets that need the budget.
    dear: BTreeMap<Party, Vec<u64>>,
    effects: &'a mut Effects,
    serve: S,
}

/// What became of a request that was looked at.
enum Look {
    /// The request was answered or refused, at this price.
    Done(usize),
    Waits,
    /// The request waits, and so does every other asker's.
    AllWait,
    /// The same, but those that have not been noted need a look.
    Noted,
}

impl Serving {
    pub fn new(n: usize) -> Self {
        Self {
            prompt: BTreeMap::new(),
            peers: vec![Asker::default(); n],
            given: BTreeMap::new(),
            forgotten: Duration::ZERO,
            spent_until: Duration::ZERO,
        }
    }

    pub fn receive(
        &mut self,
        limits: &Limits,
        from: Party,
        asks: Vec<(u64, Request)>,
        drops: Vec<u64>,
    ) {
        let room = limits.tuning.waiting_requests;
        for ticket in drops {
            let was_waiting = self.forget(from, ticket);
            // Otherwise it was answered, and the answer may still be queued.
            if !was_waiting && self.peers[from].withdrawn.len() < room {
                self.peers[from].withdrawn.push(ticket);
            }
        }
        for (ticket, request) in asks {
            let oversized = match &request {
                Request::Session(session::Request::Receipt { session, .. }) => {
                    session.len() > MAX_NAME
                }
                _ => false,
            };
            let waiting = &self.peers[from].waiting;
            if oversized || waiting.contains_key(&ticket) {
                continue;
            }
            if let Some(&oldest) = waiting.keys().next().filter(|_| waiting.len() >= room) {
                self.forget(from, oldest);
                let handed_back = &mut self.peers[from].handed_back;
                if handed_back.len() < HANDED_BACK * room {
                    handed_back.push(oldest);
                }
            }
            let peer = &mut self.peers[from];
            if peer.waiting.len() - peer.overflow.len() < limits.tuning.prompt_requests {
                // One request may wait under several tickets if messages overtook each other.
                self.prompt.entry(request.clone()).or_default().insert((from, ticket), false);
            } else {
                peer.overflow.insert(ticket);
                peer.unseen.insert(ticket);
            }
            peer.waiting.insert(ticket, request);
        }
    }

    /// Drops a request, and says whether it was waiting.
    fn forget(&mut self, from: Party, ticket: u64) -> bool {
        let peer = &mut self.peers[from];
        let Some(request) = peer.waiting.remove(&ticket) else { return false };
        peer.unseen.remove(&ticket);
        let was_overflow = peer.overflow.remove(&ticket);
        if !was_overflow && let Some(askers) = self.prompt.get_mut(&request) {
            askers.remove(&(from, ticket));
            if askers.is_empty() {
                self.prompt.remove(&request);
            }
        }
        true
    }

    /// The peer will ask again for whatever it still wants.
    pub fn link_reset(&mut self, peer: Party) {
        for ticket in self.peers[peer].waiting.keys().copied().collect::<Vec<_>>() {
            self.forget(peer, ticket);
        }
    }

    /// Tasks forget what they had noted of a peer whose link is new.
    pub fn link_up(&mut self) {
        self.prompt.values_mut().flat_map(BTreeMap::values_mut).for_each(|noted| *noted = false);
    }

    /// Answers what `serve` can, and sets a wake for what was held back. The last argument of
    /// `serve` says whether a [`Serve::Dear`] answer may be computed.
    pub fn answer(
        &mut self,
        now: Duration,
        limits: &Limits,
        links: &Links,
        effects: &mut Effects,
        serve: impl FnMut(&Request, Party, bool) -> Serve,
    ) {
        if now >= self.forgotten + MEMORY {
            self.given.retain(|_, given| now < given.when + MEMORY);
            self.peers.iter_mut().for_each(|peer| peer.charged /= 2);
            self.forgotten = now;
        }
        let queued = (0..self.peers.len()).map(|peer| links.to(peer).queued).collect();
        let committee = Committee { n: self.peers.len() };
        let book = links.backlog(committee, Urgency::Filing..=Urgency::Filing);
        let is_filing = book > Wait::Backlog.length(limits.tuning.grace);
        let turn = &mut Answering {
            now,
            limits,
            is_filing,
            queued,
            dear: BTreeMap::new(),
            effects,
            serve,
        };
        self.look_at_prompt(turn);
        for peer in 0..self.peers.len() {
            self.look_at_overflow(turn, peer);
            let Asker { handed_back, withdrawn, .. } = &mut self.peers[peer];
            let lists = handed_back.chunks(limits.list_len).map(<[u64]>::to_vec);
            turn.effects.sends.extend(lists.map(|list| (peer, Message::HandBack(list))));
            handed_back.clear();
            let is_queued = links.to(peer).queued.iter().any(|bytes| *bytes > 0);
            let withdrawn = withdrawn.drain(..).filter(|_| is_queued);
            turn.effects.withdrawn.extend(withdrawn.map(|ticket| (peer, ticket)));
        }
        self.spend(turn);
    }

    fn look_at_prompt<S>(&mut self, turn: &mut Answering<S>)
    where
        S: FnMut(&Request, Party, bool) -> Serve,
    {
        let mut prompt = std::mem::take(&mut self.prompt);
        // A book gets its acks only once all its parts have come, so the oldest book's go first.
        let mut in_order = Vec::from_iter(&mut prompt);
        in_order.sort_by_key(|(request, _)| request.book());
        for (request, askers) in in_order {
            let mut done = Vec::new();
            let mut all_wait = false;
            for (&(asker, ticket), is_noted) in askers.iter_mut() {
                if all_wait && *is_noted {
                    continue;
                }
                match self.look(turn, asker, ticket, request, false) {
                    Look::Done(_) => done.push((asker, ticket)),
                    Look::Waits => {}
                    Look::AllWait => break,
                    Look::Noted => (*is_noted, all_wait) = (true, true),
                }
            }
            for (asker, ticket) in done {
                askers.remove(&(asker, ticket));
                self.peers[asker].waiting.remove(&ticket);
            }
        }
        prompt.retain(|_, askers| !askers.is_empty());
        self.prompt = prompt;
    }

    /// Looks at a peer's overflow so rarely that it costs no more than the prompt ones would.
    fn look_at_overflow<S>(&mut self, turn: &mut Answering<S>, asker: Party)
    where
        S: FnMut(&Request, Party, bool) -> Serve,
    {
        let peer = &mut self.peers[asker];
        let mut tickets = std::mem::take(&mut peer.unseen);
        if !peer.overflow.is_empty() && turn.now >= peer.overflow_due {
            let polls = peer.overflow.len().div_ceil(turn.limits.tuning.prompt_requests);
            tickets = peer.overflow.clone();
            peer.overflow_due = turn.now + POLL * polls as u32;
        } else if !peer.overflow.is_empty() {
            turn.effects.wake_at(peer.overflow_due);
        }
        for ticket in tickets {
            let request = self.peers[asker].waiting[&ticket].clone();
            if let Look::Done(_) = self.look(turn, asker, ticket, &request, false) {
                self.forget(asker, ticket);
            }
        }
    }

    /// Gives the budget to the dear requests of whoever has had the least of it.
    fn spend<S>(&mut self, turn: &mut Answering<S>)
    where
        S: FnMut(&Request, Party, bool) -> Serve,
    {
        // The budget is kept as a time. Each answer moves it on by what the answer costs at the
        // budget's rate, and nothing is served while it lies in the future.
        self.spent_until = self.spent_until.max(turn.now.saturating_sub(SAVINGS));
        while let Some(&asker) = turn.dear.keys().min_by_key(|peer| self.peers[**peer].charged) {
            if self.spent_until > turn.now {
                return turn.effects.wake_at(self.spent_until);
            }
            let Some(ticket) = turn.dear.get_mut(&asker).and_then(Vec::pop) else {
                turn.dear.remove(&asker);
                continue;
            };
            let request = self.peers[asker].waiting[&ticket].clone();
            if let Look::Done(price) = self.look(turn, asker, ticket, &request, true) {
                self.forget(asker, ticket);
                let charge = price.max(LEAST_CHARGE);
                self.peers[asker].charged += charge;
                let rate = turn.limits.tuning.spare_bytes_per_s as f64;
                self.spent_until += Duration::from_secs_f64(charge as f64 / rate);
            }
        }
    }

    fn look<S>(
        &mut self,
        turn: &mut Answering<S>,
        asker: Party,
        ticket: u64,
        request: &Request,
        paid: bool,
    ) -> Look
    where
        S: FnMut(&Request, Party, bool) -> Serve,
    {
        if turn.is_filing && request.yields_to_filing() {
            turn.effects.wake_at(turn.now + POLL);
            return Look::AllWait;
        }
        let now = turn.now;
        let urgency = request.urgency();
        let class = (asker, request.class());
        let last = self.given.get(&class).copied();
        let depth = if urgency == Urgency::Prompt { PROMPT_DEPTH } else { 1 };
        let queued = &mut turn.queued[asker][urgency as usize];
        let due = last.map_or(now, |GivenAnswer { when, repeats }| {
            when + REPEAT * (1 << repeats.min(request.max_doublings()))
        });
        if *queued >= depth * turn.limits.tuning.queued_bytes || due > now {
            turn.effects.wake_at(due.max(now + POLL));
            return Look::Waits;
        }
        if last.is_some() && !paid {
            turn.dear.entry(asker).or_default().push(ticket);
            return Look::Waits;
        }
        let mut answer = (turn.serve)(request, asker, false);
        let mut price = 0;
        if paid && let Serve::Dear(quoted) = answer {
            price = quoted;
            answer = (turn.serve)(request, asker, true);
        }
        let bytes = match answer {
            Serve::Later => return Look::AllWait,
            Serve::Noted => return Look::Noted,
            Serve::NotYou => return Look::Waits,
            Serve::Never => return Look::Done(0),
            Serve::Dear(_) if paid => return Look::Done(0),
            Serve::Dear(_) => {
                turn.dear.entry(asker).or_default().push(ticket);
                return Look::Waits;
            }
            Serve::Now(bytes) => bytes,
        };
        let length = bytes.len();
        *queued += length;
        tracing::trace!(length, asker, ?request, "served");
        let repeats = last.map_or(0, |last| last.repeats + 1);
        self.given.insert(class, GivenAnswer { when: now, repeats });
        turn.effects.sends.extend(parts(ticket, urgency, bytes).map(|part| (asker, part)));
        Look::Done(price.max(length))
    }
}

/// Cuts an answer into messages.
pub fn parts(ticket: u64, urgency: Urgency, bytes: Bytes) -> impl Iterator<Item = Message> {
    let total = bytes.len();
    (0..total.div_ceil(PART_BYTES).max(1)).map(move |index| {
        let body = bytes.slice(index * PART_BYTES..total.min((index + 1) * PART_BYTES));
        Message::Part(Part { ticket, total, index, urgency }, body)
    })
}
