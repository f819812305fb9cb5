//! Liars that add bursts of arbitrary traffic to honest work, while a session is open.

use crate::{
    arbitrary::{Arbitrary, dice},
    scene::{Lie, Scene},
};
use bytes::Bytes;
use rand_chacha::ChaCha8Rng;
use std::{ops::Range, time::Duration};
use tidewater_base::{Identity, Revision};
use tidewater_protocol::{Effects, Message, Vote, decisions::Vote::Decide};

/// Far above the engine's own tickets.
const FIRST_TICKET: u64 = 1 << 48;

/// The size of one burst, and the pause between two.
pub(super) struct Burst {
    pause: Duration,
    /// Requests for each peer.
    requests: u64,
    /// The bursts that a request is left waiting for.
    lifetime: u64,
    /// The length of the unasked part that each peer gets.
    part_bytes: usize,
    /// Votes for the log.
    votes: usize,
    /// Whether the votes are of every kind, or only ones that change nothing.
    reckless: bool,
}

/// A burst that keeps more requests waiting than a peer has room for.
pub(super) const FLOOD: Burst = Burst {
    pause: Duration::from_millis(100),
    requests: 256,
    lifetime: 32,
    part_bytes: 32 << 10,
    votes: 64,
    reckless: false,
};

pub(super) const GARBAGE: Burst = Burst {
    pause: Duration::from_millis(100),
    requests: 16,
    lifetime: 32,
    part_bytes: 33,
    votes: 8,
    reckless: true,
};

pub(super) struct Noise {
    burst: Burst,
    dice: ChaCha8Rng,
    bursts: u64,
    due: Duration,
}

impl Noise {
    pub fn new(burst: Burst, identity: &Identity) -> Self {
        Self { burst, dice: dice(identity, "engine"), bursts: 0, due: Duration::ZERO }
    }

    fn tickets(&self, burst: u64) -> Range<u64> {
        let first = FIRST_TICKET + burst * self.burst.requests;
        first..first + self.burst.requests
    }

    fn emit(&mut self, scene: &Scene, effects: &mut Effects) {
        let expired = self.bursts.checked_sub(self.burst.lifetime);
        let drops: Vec<_> = expired.into_iter().flat_map(|burst| self.tickets(burst)).collect();
        let tickets = self.tickets(self.bursts);
        let mut any = Arbitrary::new(&mut self.dice, scene.identity, scene.engine.ledger());
        let asks: Vec<_> = tickets.map(|ticket| (ticket, any.request())).collect();
        let list_len = scene.engine.limits().list_len;
        let mut drops = drops.chunks(list_len);
        let ask =
            |asks: &[_]| Message::Ask(asks.to_vec(), drops.next().unwrap_or_default().to_vec());
        let asks: Vec<_> = asks.chunks(list_len).map(ask).collect();
        let part = any.part(FIRST_TICKET, Bytes::from(vec![0xFF; self.burst.part_bytes]));
        for peer in (0..scene.identity.committee().n).filter(|peer| *peer != scene.identity.me) {
            effects.sends.extend(asks.iter().chain([&part]).map(|message| (peer, message.clone())));
        }
        let mut vote = || if self.burst.reckless { any.vote() } else { any.idle_vote() };
        let numbered = |vote| if scene.cast.is_rash { vote } else { below_own_words(vote) };
        // Terms count only behind their approval.
        let backed = |vote| match vote {
            Vote::Terms(terms) => Vote::approval(terms).into(),
            other => vec![other],
        };
        effects.votes.extend((0..self.burst.votes).flat_map(|_| backed(vote())).map(numbered));
        self.bursts += 1;
        scene.lie(());
    }
}

impl Lie for Noise {
    fn act(&mut self, scene: &mut Scene, effects: &mut Effects) {
        if scene.engine.ledger().sessions.is_empty() {
            return;
        }
        if scene.clock.now >= self.due {
            self.emit(scene, effects);
            self.due = scene.clock.now + self.burst.pause;
        }
        effects.wake = effects.wake.into_iter().chain([self.due]).min();
    }
}

/// A decision with a higher revision would make the liar's own engine drop its approval, and its book.
fn below_own_words(mut vote: Vote) -> Vote {
    if let Vote::Decision(Decide(_, decision)) = &mut vote {
        decision.revision = Revision::BY_ORDER;
    }
    vote
}
