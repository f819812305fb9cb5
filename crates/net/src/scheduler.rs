//! Spends the node's rate budget: the most urgent lane first, and within a lane each link in turn.

use crate::{
    Lane,
    link::{Turn, Wire},
    links::Links,
    pacer::Pacer,
};
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// The kinds of turn in order, with how far each may run ahead of the rates. The log and the
/// acknowledgements are small, and should not wait for the debt of a bulk burst. Chores come last
/// because most of them have left with the data by then.
const CLASSES: [(Turn, Duration); 5] = [
    (Turn::Lane(Lane::Log), Duration::from_millis(10)),
    (Turn::Lane(Lane::Prompt), Duration::ZERO),
    (Turn::Arrears, Duration::ZERO),
    (Turn::Lane(Lane::Bulk), Duration::ZERO),
    (Turn::Chores, Duration::from_millis(10)),
];

/// The lanes send this much at most before the driver reads the socket again, and so do the chores.
const MAX_RUN: usize = 512 << 10;

pub(crate) struct Scheduler {
    budget: f64,
    pacer: Pacer,
    /// For each class, the link that had the last turn.
    cursors: [usize; CLASSES.len()],
}

impl Scheduler {
    pub fn new(budget: f64, now: Instant) -> Self {
        Self { budget, pacer: Pacer::new(now), cursors: [0; CLASSES.len()] }
    }

    /// Sends what the rates allow, and says when they allow more of what is waiting.
    pub fn run(&mut self, now: Instant, links: &mut Links, wire: &mut Wire) -> Option<Instant> {
        let mut wake = None;
        let mut sent = 0;
        for (cursor, (turn, lead)) in self.cursors.iter_mut().zip(CLASSES) {
            if turn == Turn::Chores {
                sent = 0;
            }
            let mut turns = VecDeque::from(links.find_busy(|link| link.wants(turn)));
            turns.rotate_left(turns.partition_point(|id| id <= cursor));
            while let Some(id) = turns.pop_front() {
                let Some(link) = links.get_mut(id).filter(|link| link.wants(turn)) else {
                    continue;
                };
                let free_at = self.pacer.free_at.max(link.pacer.free_at);
                if free_at <= now + lead && sent < MAX_RUN {
                    let bytes = link.send(now, turn, wire);
                    self.pacer.pay(now, bytes, self.budget);
                    sent += bytes;
                    *cursor = id;
                    turns.push_back(id);
                } else {
                    let due = now + free_at.saturating_duration_since(now + lead);
                    wake = Some(wake.map_or(due, |wake: Instant| wake.min(due)));
                }
            }
        }
        wake
    }
}
