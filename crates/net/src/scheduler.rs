//! Spends the node's rate budget: the most urgent lane first, and within a lane each link in turn.

use crate::{
    Lane,
    link::{Link, Wire},
    pacer::Pacer,
};
use std::time::{Duration, Instant};

/// Each lane and then the chores, with how far each may run ahead of the budget. The log and the
/// acknowledgements are small, and should not wait for the debt of a bulk burst.
const CLASSES: [(Option<Lane>, Duration); 4] = [
    (Some(Lane::Log), Duration::from_millis(10)),
    (Some(Lane::Prompt), Duration::ZERO),
    (Some(Lane::Bulk), Duration::ZERO),
    (None, Duration::from_millis(10)),
];

/// A class sends this much at most before the driver reads the socket again.
const MAX_RUN: usize = 512 << 10;

pub(crate) struct Scheduler {
    budget: f64,
    pacer: Pacer,
    /// For each class, the link whose turn is next.
    cursors: [usize; CLASSES.len()],
}

impl Scheduler {
    pub fn new(budget: f64, now: Instant) -> Self {
        Self { budget, pacer: Pacer::new(now), cursors: [0; CLASSES.len()] }
    }

    /// Sends what the rates allow, and says when they allow more of what is waiting.
    pub fn run(
        &mut self,
        now: Instant,
        links: &mut [Option<Box<Link>>],
        wire: &mut Wire,
    ) -> Option<Instant> {
        let mut wake = None;
        let mut sent = 0;
        for (cursor, (lane, lead)) in self.cursors.iter_mut().zip(CLASSES) {
            if lane.is_none() {
                sent = 0;
            }
            let (mut index, mut passed) = (*cursor, 0);
            while passed < links.len() {
                index = (index + 1) % links.len();
                passed += 1;
                let Some(link) = links[index].as_mut().filter(|link| link.wants(lane)) else {
                    continue;
                };
                let free_at = self.pacer.free_at.max(link.pacer.free_at);
                if free_at <= now + lead && sent < MAX_RUN {
                    let bytes = link.send(now, lane, wire);
                    self.pacer.pay(now, bytes, self.budget);
                    sent += bytes;
                    (*cursor, passed) = (index, 0);
                } else {
                    let due = now + free_at.saturating_duration_since(now + lead);
                    wake = Some(wake.map_or(due, |wake: Instant| wake.min(due)));
                }
            }
        }
        wake
    }
}
