//! Something of which a host has only so much, and which its filers get in the order that they ask.

use crate::board::lock;
use std::{
    collections::VecDeque,
    sync::{Mutex, mpsc},
};

pub(super) struct Allowance {
    whole: u64,
    state: Mutex<Takings>,
}

#[derive(Default)]
struct Takings {
    taken: u64,
    queue: VecDeque<(u64, mpsc::Sender<()>)>,
}

/// A part of an allowance, which is given back when it is dropped.
pub(super) struct Portion<'a> {
    of: &'a Allowance,
    amount: u64,
}

impl Allowance {
    pub fn new(whole: u64) -> Self {
        Self { whole, state: Mutex::default() }
    }

    /// Waits for so much, or for the whole if that is less.
    pub fn take(&self, amount: u64) -> Portion<'_> {
        let (amount, (grant, granted)) = (amount.min(self.whole), mpsc::channel());
        self.change(|state| state.queue.push_back((amount, grant)));
        granted.recv().expect("it leaves the queue only when it is granted");
        Portion { of: self, amount }
    }

    /// Whether so much is left.
    pub fn has(&self, amount: u64) -> bool {
        lock(&self.state).taken + amount <= self.whole
    }

    fn change(&self, change: impl FnOnce(&mut Takings)) {
        let Takings { taken, queue } = &mut *{
            let mut state = lock(&self.state);
            change(&mut state);
            state
        };
        while let Some((amount, grant)) = queue.pop_front_if(|it| *taken + it.0 <= self.whole) {
            *taken += amount;
            grant.send(()).expect("its taker waits");
        }
    }
}

impl Portion<'_> {
    /// Corrects an estimate, without waiting.
    pub fn settle(&mut self, amount: u64) {
        let before = std::mem::replace(&mut self.amount, amount);
        self.of.change(|state| state.taken = state.taken - before + amount);
    }
}

impl Drop for Portion<'_> {
    fn drop(&mut self) {
        self.settle(0);
    }
}
