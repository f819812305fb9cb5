//! The stock that is made for screens before they are counted.
//!
//! A lot takes about ten seconds across the world, however small it is, and each screen in a chain would
//! wait for one. So each has a *head start*: the stock for as many entries as it is likely to pass, within a
//! budget. Most screens pass few, but one with others inside it passes more than they do. A wrong guess costs
//! only bytes or time. See `journal/screens-and-their-stock.md`.

use crate::circuit::NodeId;
use crate::screens::factors;
use crate::{Demand, Plan};
use std::collections::BTreeMap;

/// All head starts together take at most this part of the stock that every run takes.
const SURE_ONE_IN: u64 = 4;
/// A screen with no other inside it is expected to pass at most this part of its entries.
const INNERMOST_ONE_IN: usize = 64;
/// Any other is expected to pass at most this many times as many as one inside it.
const NARROWING: usize = 3;

impl Plan {
    /// The stock that is made before any screen is counted: what every run takes, and the head starts.
    pub fn stock_ahead(&self) -> Demand {
        self.stock_after(|_| None)
    }

    /// The rest of the most that a run can take. It is made only if the screens call for it.
    pub fn stock_on_call(&self) -> Demand {
        let ahead = self.stock_ahead();
        self.cost().demand.iter().map(|(item, most)| (item, most - ahead.get(item))).collect()
    }

    /// The stock to make once `counted` knows how many flags are 1 in some screens.
    pub(crate) fn stock_after(&self, counted: impl Fn(NodeId) -> Option<usize>) -> Demand {
        let guesses = self.head_starts();
        self.cost_under(|screen| counted(screen).unwrap_or(guesses[&screen])).demand
    }

    /// For each screen, the flags that its head start has the stock for.
    pub(crate) fn head_starts(&self) -> BTreeMap<NodeId, usize> {
        let mut for_each_flag = BTreeMap::<NodeId, usize>::new();
        for gate in self.gates() {
            let Some(screen) = gate.screen else { continue };
            let for_each_entry: usize = gate.prices.iter().map(|price| price.stock_bytes).sum();
            *for_each_flag.entry(screen).or_default() +=
                for_each_entry * gate.len_under(self.nodes(), |_| 1);
        }
        let guesses = self.guesses();
        for_each_flag.retain(|_, bytes| *bytes > 0);
        let mut cheapest_first = Vec::from_iter(for_each_flag);
        cheapest_first.sort_by_key(|(screen, bytes)| bytes.saturating_mul(guesses[screen]));
        // Each takes at most an even part of what the cheaper ones have left.
        let mut budget = (self.cost_under(|_| 0).demand.bytes() / SURE_ONE_IN) as usize;
        let mut flags = BTreeMap::from_iter(self.screens().map(|screen| (screen, 0)));
        for (takers, (screen, bytes)) in (1..=cheapest_first.len()).rev().zip(cheapest_first) {
            let paid = guesses[&screen].min(budget / takers / bytes);
            budget -= paid * bytes;
            flags.insert(screen, paid);
        }
        flags
    }

    /// For each screen, the most flags that are expected to be 1.
    fn guesses(&self) -> BTreeMap<NodeId, usize> {
        let nodes = self.nodes();
        let innermost = |screen: NodeId| (screen, nodes[screen].len.div_ceil(INNERMOST_ONE_IN));
        let mut guesses = BTreeMap::from_iter(self.screens().map(innermost));
        // A screen comes after those that it lies within.
        for inner in Vec::from_iter(guesses.keys().rev().copied()) {
            let around = guesses[&inner] * NARROWING;
            for outer in factors(nodes, inner, 0).skip(1) {
                let most = around.min(nodes[outer].len);
                guesses.entry(outer).and_modify(|guess| *guess = most.max(*guess));
            }
        }
        guesses
    }
}
