//! What the engine's turns have produced, until the state behind it is durable.

use super::gauge::lane;
use crate::service::{LogWork, Service};
use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};
use tidewater_base::{Committee, Party};
use tidewater_net::Network;
use tidewater_protocol::{Effects, Links, Message, Urgency};

/// The bytes of answers that wait for the disk, for each peer and urgency.
#[derive(Clone)]
pub(super) struct TurnOutbox {
    held: Arc<[[AtomicUsize; Urgency::ALL.len()]]>,
}

impl TurnOutbox {
    pub fn new(committee: Committee) -> Self {
        Self { held: (0..committee.n).map(|_| Default::default()).collect() }
    }

    /// Counts the answers that wait here as queued. Otherwise a slow disk would look like an idle link.
    pub fn add_to(&self, links: &mut Links) {
        for (link, held) in links.peers.iter_mut().zip(self.held.iter()) {
            for (queued, held) in link.queued.iter_mut().zip(held) {
                *queued += held.load(Relaxed);
            }
        }
    }

    /// Holds a turn's effects. The result sends them, and must not be called before the turn is durable.
    pub fn hold(&self, service: Arc<Service>, effects: Effects) -> impl FnOnce() + use<> {
        for (party, message) in &effects.sends {
            self.counter(*party, message).fetch_add(answer_len(message), Relaxed);
        }
        let outbox = self.clone();
        move || outbox.release(&service, effects)
    }

    fn release(&self, service: &Service, effects: Effects) {
        let to_log = |input| service.tell_log(LogWork::Input(input, None));
        for vote in effects.votes {
            to_log(tidewater_log::Input::Vote(vote.encode()));
        }
        if let Some(patience) = effects.awaits_vote {
            to_log(tidewater_log::Input::AwaitVote(patience));
        }
        for (index, state) in effects.snapshots {
            to_log(tidewater_log::Input::Snapshot { index, state });
        }
        service.receipts.add(effects.receipts);
        service.receipts.confirm(effects.confirmations);
        let network = &service.network;
        for (party, ticket) in effects.withdrawn {
            network.withdraw(party, ticket);
        }
        for (party, message) in effects.sends {
            send(network, party, &message);
            self.counter(party, &message).fetch_sub(answer_len(&message), Relaxed);
        }
    }

    fn counter(&self, party: Party, message: &Message) -> &AtomicUsize {
        &self.held[party][message.urgency() as usize]
    }
}

pub(super) fn send(network: &Network, to: Party, message: &Message) {
    let lane = lane(message.urgency());
    let (head, body) = message.encode();
    match message {
        Message::Part(part, _) => network.offer(to, lane, part.ticket, head, body),
        _ => network.send(to, lane, head, body),
    }
}

fn answer_len(message: &Message) -> usize {
    if let Message::Part(_, body) = message { body.len() } else { 0 }
}
