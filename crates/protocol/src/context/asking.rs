//! The asking half of the exchange: what this party wants from whom.
//!
//! Tasks say on every turn what they still want, and from whom. A peer that nobody names again is
//! told to drop the request, and one that owes an answer is asked again whenever its link is made
//! anew. Nothing is accepted that was not asked for, so a flood of answers costs no memory.
//!
//! A want costs the same on each turn whether it names one peer or all. So a task that needs the
//! like of every peer should make one want of it. Records are followed under wants of each peer's own,
//! which seldom change. So those are *standing*: they can be renewed all at once.

use crate::{Message, PART_BYTES, Part, Request, require};
use bytes::Bytes;
use std::{collections::BTreeMap, time::Duration};
use tidewater_base::{Party, PartySet};

#[derive(Default)]
struct Want {
    max_len: usize,
    renewed: bool,
    /// The peers that were named on the latest turn.
    peers: PartySet,
    /// The peers that owe an answer, under their tickets. A peer that is dropped and named again
    /// gets a new ticket, as the drop may overtake the new request.
    owing: Vec<(u64, PartySet)>,
    /// The owing peers that the request is known to have been sent to.
    asked: PartySet,
    answered: PartySet,
    /// The peers whose answers are longer than `max_len`.
    too_long: PartySet,
    /// When the first answer came, from which the others' lag is counted.
    first_answer: Option<Duration>,
    partial: BTreeMap<Party, PartialAnswer>,
    arrived: Vec<(Party, Bytes)>,
}

/// An answer of several parts, of which some have come.
struct PartialAnswer {
    /// The length that its first part gave.
    total: usize,
    parts: BTreeMap<usize, Bytes>,
}

/// What one peer has yet to be told.
#[derive(Default)]
struct Untold {
    asks: Vec<(u64, Request)>,
    drops: Vec<u64>,
}

pub(crate) struct Asking {
    /// The ordinary ones, and the standing ones.
    wants: [BTreeMap<Request, Want>; 2],
    /// The peers that were reachable at the last turn, if nothing has happened to a standing want since.
    undisturbed: Option<PartySet>,
    /// Whether this turn has renewed all standing wants.
    keeps_standing: bool,
    tickets: BTreeMap<u64, Request>,
    last_ticket: u64,
}

const STANDING: usize = 1;

fn kind(request: &Request) -> usize {
    if matches!(request, Request::Records(_)) { STANDING } else { 0 }
}

impl Asking {
    /// `first_ticket` is random, so that answers to an earlier incarnation match nothing.
    pub fn new(first_ticket: u64) -> Self {
        let (wants, undisturbed, keeps_standing, tickets) = Default::default();
        Self { wants, undisturbed, keeps_standing, tickets, last_ticket: first_ticket }
    }

    /// Renews the last turn's standing wants, and says so, unless there were none, one has an answer, or
    /// a link has changed.
    pub fn keep_standing(&mut self, reachable: PartySet) -> bool {
        self.keeps_standing =
            self.undisturbed == Some(reachable) && !self.wants[STANDING].is_empty();
        self.keeps_standing
    }

    /// The want of a ticket, to be changed.
    fn disturb(&mut self, ticket: u64) -> Option<&mut Want> {
        let request = self.tickets.get(&ticket)?;
        self.undisturbed.take_if(|_| kind(request) == STANDING);
        self.wants[kind(request)].get_mut(request)
    }

    /// Keeps asking `peers` for `request`, and leaves their answers waiting.
    pub fn want(
        &mut self,
        request: Request,
        peers: PartySet,
        max_len: usize,
    ) -> &mut Vec<(Party, Bytes)> {
        let want = self.wants[kind(&request)]
            .entry(request)
            .or_insert_with(|| Want { max_len, ..Want::default() });
        // Several tasks may want the same on one turn.
        want.peers = if want.renewed { want.peers | peers } else { peers };
        want.renewed = true;
        &mut want.arrived
    }

    /// Takes the answers that wait. A peer that gave one is asked anew if it is named again.
    pub fn take(&mut self, request: &Request) -> Vec<(Party, Bytes)> {
        let Some(want) = self.wants[kind(request)].get_mut(request) else { return Vec::new() };
        want.answered = PartySet::default();
        std::mem::take(&mut want.arrived)
    }

    /// The bytes of each peer's unfinished answer.
    pub fn parked(&self, request: &Request) -> impl Iterator<Item = (Party, usize)> + Clone {
        let partial =
            self.wants[kind(request)].get(request).into_iter().flat_map(|want| &want.partial);
        partial.map(|(peer, answer)| (*peer, answer.parts.len() * PART_BYTES))
    }

    /// The peers whose answers were dropped for their length.
    pub fn too_long(&self, request: &Request) -> PartySet {
        self.wants[kind(request)].get(request).map(|want| want.too_long).unwrap_or_default()
    }

    /// Whether any such request is wanted, other than a standing one.
    pub fn wants_any(&self, counts: impl Fn(&Request) -> bool) -> bool {
        self.wants[0]
            .iter()
            .any(|(request, want)| want.renewed && !want.peers.is_empty() && counts(request))
    }

    /// The parts that have come of all unfinished answers to such requests.
    pub fn arriving(&self, counts: impl Fn(&Request) -> bool) -> usize {
        let wants = self.wants.iter().flatten().filter(|(request, _)| counts(request));
        wants.flat_map(|(_, want)| want.partial.values()).map(|answer| answer.parts.len()).sum()
    }

    /// Takes one part of an answer. Each peer answers a want once.
    pub fn receive(&mut self, now: Duration, from: Party, part: Part, bytes: Bytes) -> Option<()> {
        let want = self.disturb(part.ticket)?;
        let (_, owing) = want.owing.iter_mut().find(|(ticket, _)| *ticket == part.ticket)?;
        // An empty answer has one empty part. Every part but the last is full.
        let count = part.total.div_ceil(PART_BYTES).max(1);
        require(owing.contains(from) && part.index < count)?;
        if part.total > want.max_len {
            want.too_long.insert(from);
            return None;
        }
        require(bytes.len() == PART_BYTES.min(part.total - part.index * PART_BYTES))?;
        let whole = if count == 1 {
            bytes
        } else {
            let begun = PartialAnswer { total: part.total, parts: BTreeMap::new() };
            let answer = want.partial.entry(from).or_insert(begun);
            require(answer.total == part.total)?;
            answer.parts.insert(part.index, bytes);
            require(answer.parts.len() == count)?;
            want.partial.remove(&from)?.parts.into_values().collect::<Vec<_>>().concat().into()
        };
        owing.remove(from);
        want.asked.remove(from);
        want.answered.insert(from);
        want.first_answer.get_or_insert(now);
        want.arrived.push((from, whole));
        Some(())
    }

    /// `peer` had no room for these requests.
    pub fn ask_again(&mut self, peer: Party, tickets: &[u64]) {
        for &ticket in tickets {
            self.disturb(ticket).into_iter().for_each(|want| want.asked.remove(peer));
        }
    }

    /// Whatever was in flight to or from `peer` may be lost.
    pub fn link_reset(&mut self, peer: Party) {
        self.undisturbed = None;
        for want in self.wants.iter_mut().flat_map(BTreeMap::values_mut) {
            want.asked.remove(peer);
            want.partial.remove(&peer);
        }
    }

    /// Ends a turn: drops what was not named again, and asks for what is new. No message gets a
    /// list longer than `max_list`.
    pub fn flush(&mut self, reachable: PartySet, max_list: usize) -> Vec<(Party, Message)> {
        let mut untold = BTreeMap::<Party, Untold>::new();
        let mut is_kept = |request: &Request, want: &mut Want| {
            let renewed = std::mem::take(&mut want.renewed);
            let peers = if renewed { want.peers } else { PartySet::default() };
            want.answered = want.answered & peers;
            let ticketed = want.owing.iter().fold(want.answered, |all, (_, owing)| all | *owing);
            if !peers.is_subset(ticketed) {
                self.last_ticket += 1;
                self.tickets.insert(self.last_ticket, request.clone());
                want.owing.push((self.last_ticket, peers - ticketed));
            }
            for (ticket, owing) in &mut want.owing {
                for peer in ((*owing - peers) & want.asked & reachable).iter() {
                    untold.entry(peer).or_default().drops.push(*ticket);
                }
                *owing = *owing & peers;
                for peer in ((*owing - want.asked) & reachable).iter() {
                    untold.entry(peer).or_default().asks.push((*ticket, request.clone()));
                }
                want.asked = want.asked | (*owing & reachable);
            }
            for (ticket, _) in want.owing.extract_if(.., |(_, owing)| owing.is_empty()) {
                self.tickets.remove(&ticket);
            }
            want.asked = want.asked & peers;
            want.partial.retain(|peer, _| peers.contains(*peer));
            renewed
        };
        let looked_at =
            if std::mem::take(&mut self.keeps_standing) { STANDING } else { STANDING + 1 };
        self.wants[..looked_at].iter_mut().for_each(|wants| wants.retain(&mut is_kept));
        self.undisturbed = Some(reachable);
        let mut messages = Vec::new();
        for (peer, Untold { asks, drops }) in untold {
            let count = asks.len().max(drops.len()).div_ceil(max_list);
            let mut asks = asks.into_iter();
            let mut drops = drops.into_iter();
            messages.extend((0..count).map(|_| {
                let asks = asks.by_ref().take(max_list).collect();
                (peer, Message::Ask(asks, drops.by_ref().take(max_list).collect()))
            }));
        }
        messages
    }

    /// For each party, how long it has owed something that another party has already sent. What is
    /// asked ahead of the log is not owed.
    pub fn lag(&self, now: Duration, n: usize) -> Vec<Duration> {
        let mut lag = vec![Duration::ZERO; n];
        for (_, want) in
            self.wants.iter().flatten().filter(|(request, _)| !request.is_speculative())
        {
            let Some(first) = want.first_answer else { continue };
            let waited = now.saturating_sub(first);
            (want.peers - want.answered).iter().for_each(|peer| lag[peer] = lag[peer].max(waited));
        }
        lag
    }
}
