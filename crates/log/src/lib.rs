//! Asynchronous Byzantine atomic broadcast of small votes.
//!
//! Every honest party sees the same votes in the same order, and every honest party's vote is
//! ordered in the end, as long as at most t of the n ≥ 3t+1 parties are faulty. Neither promise
//! depends on a clock. Each party signs one block a round, which points at blocks of earlier
//! rounds, and the order is a function of that graph. A threshold coin, whose key the parties make
//! together when they first meet, settles what the graph leaves open.
//!
//! A [`Log`] does no I/O. Its driver passes a batch of inputs to [`Log::handle`], calls
//! [`Log::turn`], commits the disk, and only then releases the [`Effects`].

mod api;
mod bits;
mod block;
mod coin;
mod dag;
mod fetch;
mod forks;
mod founding;
mod lags;
mod order;
mod quota;
mod replica;
mod rule;
mod snapshot;
mod store;
#[cfg(test)]
mod tests;
mod votes;
pub mod wire;

pub use api::{Config, Effects, Event, Input, MAX_MESSAGE, MAX_VOTE, Status};

use bytes::Bytes;
use founding::{Charter, Founding};
use quota::{Alarm, Bucket, CHECK_COST};
use replica::Replica;
use std::time::Duration;
use tidewater_base::{Digest, Disk, Identity, Party, PartySet};
use wire::{Message, Outbox, others};

enum Phase {
    /// With the votes that wait for the founding to end.
    Founding(Box<Founding>, Vec<Bytes>),
    Running(Box<Replica>),
}

/// One party's part in the log.
pub struct Log {
    identity: Identity,
    config: Config,
    entropy: Digest,
    phase: Phase,
    quotas: Vec<Bucket>,
    /// Peers over their quota. Dropping their messages is like a broken link, and mends like one.
    muted: PartySet,
    /// Peers that may have missed our messages.
    ungreeted: PartySet,
    out: Outbox,
}

impl Log {
    /// Starts from what the disk holds, which may be old or nothing. `entropy` must be fresh.
    pub fn new(identity: Identity, config: Config, entropy: [u8; 32], disk: &mut dyn Disk) -> Self {
        let entropy = Digest(entropy);
        let charter: Option<Charter> = store::load(disk, store::CHARTER);
        let phase = match charter
            .and_then(|charter| charter.open(&identity).map(|coin| (charter, coin)))
        {
            Some(founded) => {
                let replica =
                    Replica::new(identity.clone(), config.clone(), founded, entropy, disk);
                Phase::Running(Box::new(replica))
            }
            None => Phase::Founding(Box::new(Founding::new(identity.clone(), disk)), Vec::new()),
        };
        let (n, ungreeted, mut out) =
            (identity.committee().n, others(&identity), Outbox::default());
        out.multicast(ungreeted, &Message::Again);
        let quotas = vec![Bucket::for_messages(n); n];
        Self {
            identity,
            config,
            entropy,
            phase,
            quotas,
            muted: PartySet::default(),
            ungreeted,
            out,
        }
    }

    /// Takes one input. Its effects come with the next turn.
    ///
    /// # Panics
    ///
    /// If a vote is longer than [`MAX_VOTE`].
    pub fn handle(&mut self, now: Duration, disk: &mut dyn Disk, input: Input) {
        match (input, &mut self.phase) {
            (Input::Message { from, bytes }, _) => self.receive(now, disk, from, &bytes),
            (Input::LinkUp(peer), _) => {
                if self.is_peer(peer) {
                    self.ungreeted.insert(peer);
                }
            }
            (Input::Vote(vote), phase) => {
                assert!(vote.len() <= MAX_VOTE, "a vote of {} bytes is too long", vote.len());
                match phase {
                    Phase::Founding(_, votes) => votes.push(vote),
                    Phase::Running(replica) => replica.submit(vote),
                }
            }
            (Input::Snapshot { index, state }, Phase::Running(replica)) => {
                replica.take_snapshot(index, &state, &mut self.out);
            }
            (Input::Snapshot { .. }, Phase::Founding(..)) => {}
        }
    }

    fn is_peer(&self, party: Party) -> bool {
        party < self.quotas.len() && party != self.identity.me
    }

    fn receive(&mut self, now: Duration, disk: &mut dyn Disk, from: Party, bytes: &[u8]) {
        if !self.is_peer(from) || self.muted.contains(from) {
            return;
        }
        if !self.quotas[from].has_room(now) {
            self.muted.insert(from);
            return;
        }
        let sent_before = self.out.0.len();
        let work = match (Message::decode(bytes), &mut self.phase) {
            (None, _) => 0,
            (Some(Message::Again), _) => {
                self.ungreeted.insert(from);
                // A greeting may hold a block and a bundle of the largest size.
                3 * block::MAX_WEIGHT
            }
            (Some(message), Phase::Founding(founding, _)) => founding.receive(now, from, message),
            (Some(message), Phase::Running(replica)) => {
                replica.receive(now, disk, from, message, &mut self.out)
            }
        };
        let replies: usize = self.out.0[sent_before..].iter().map(|(_, reply)| reply.len()).sum();
        self.quotas[from].charge(now, CHECK_COST + bytes.len() + work + replies);
    }

    /// Acts on the inputs so far and on the time. Commit the disk before releasing the effects.
    #[must_use]
    pub fn turn(&mut self, now: Duration, disk: &mut dyn Disk) -> Effects {
        let mut alarm = Alarm { now, wake: None };
        self.unmute(&mut alarm);
        self.found(&mut alarm, disk);
        let ungreeted = std::mem::take(&mut self.ungreeted);
        let events = match &mut self.phase {
            Phase::Founding(founding, _) => {
                founding.greet(ungreeted, &mut self.out);
                Vec::new()
            }
            Phase::Running(replica) => {
                if !ungreeted.is_empty() {
                    replica.greet(ungreeted, &mut self.out);
                }
                replica.turn(&mut alarm, disk, &mut self.out)
            }
        };
        Effects { sends: std::mem::take(&mut self.out.0), events, wake: alarm.wake }
    }

    fn unmute(&mut self, alarm: &mut Alarm) {
        let recovered =
            self.muted.iter().filter(|peer| alarm.is_due(self.quotas[*peer].recovers_at()));
        let recovered = recovered.collect();
        self.out.multicast(recovered, &Message::Again);
        (self.muted, self.ungreeted) = (self.muted - recovered, self.ungreeted | recovered);
    }

    fn found(&mut self, alarm: &mut Alarm, disk: &mut dyn Disk) {
        let Phase::Founding(founding, votes) = &mut self.phase else { return };
        let Some(founded) = founding.turn(alarm, disk, &mut self.out) else { return };
        store::save(disk, store::CHARTER, &founded.0);
        disk.remove(store::ENDORSED);
        self.out.multicast(founding.ahead(), &Message::Again);
        self.ungreeted = others(&self.identity);
        let mut replica =
            Replica::new(self.identity.clone(), self.config.clone(), founded, self.entropy, disk);
        votes.drain(..).for_each(|vote| replica.submit(vote));
        self.phase = Phase::Running(Box::new(replica));
    }

    /// A view for operators.
    pub fn status(&self) -> Status {
        match &self.phase {
            Phase::Running(replica) => replica.status(),
            Phase::Founding(founding, _) => Status {
                waiting_for: founding.waiting_for(),
                rounds: vec![0; self.quotas.len()],
                ..Status::default()
            },
        }
    }
}
