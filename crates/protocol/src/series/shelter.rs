//! The turns of the deposits whose searches were ended for the memory that their answers took.
//!
//! Liars can park new answers faster than a slow honest one comes, and would so end its search again and again. So
//! each deposit that has lost its search is sheltered in turn, and for longer each time.

use std::{collections::VecDeque, time::Duration};

#[derive(Default)]
pub(super) struct Shelter {
    /// The deposits' numbers, each with how many turns it has had. It is the first one's turn.
    queue: VecDeque<(u64, u32)>,
    /// Whose turn has begun, and when.
    begun: Option<(u64, Duration)>,
}

impl Shelter {
    pub fn has(&self, number: u64) -> bool {
        self.begun.is_some_and(|(own, _)| own == number)
    }

    /// Has a deposit wait for a turn, unless it does already.
    pub fn add(&mut self, number: u64) {
        if self.queue.iter().all(|(other, _)| *other != number) {
            self.queue.push_back((number, 0));
        }
    }

    /// Ends and begins turns, and says when the present one ends. `first_turn` gives the length of a deposit's first,
    /// unless it is no longer sought.
    pub fn advance(
        &mut self,
        now: Duration,
        first_turn: impl Fn(u64) -> Option<Duration>,
    ) -> Option<Duration> {
        self.queue.retain(|(number, _)| first_turn(*number).is_some());
        loop {
            let first = self.queue.front().copied();
            self.begun.take_if(|(own, _)| first.is_none_or(|(number, _)| number != *own));
            let (number, turns) = first?;
            let end = self.begun.get_or_insert((number, now)).1 + first_turn(number)? * (turns + 1);
            if now < end {
                return Some(end);
            }
            self.queue[0].1 += 1;
            self.queue.rotate_left(1);
            self.begun = None;
        }
    }
}
