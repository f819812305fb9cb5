//! The stock that is made for screens before they are counted.
//!
//! A lot takes about ten seconds across the world, however small it is, and each screen in a chain would
//! wait for one. Most screens pass few entries. So each has a *head start*: the stock for as many entries
//! as its even part of a small budget pays for. A wrong guess costs only bytes or time. See
//! `journal/where-the-time-goes.md`.

use crate::circuit::NodeId;
use crate::{Demand, Plan};
use std::collections::BTreeMap;

/// All head starts together take at most this part of the stock that every run takes.
const SURE_ONE_IN: u64 = 8;
/// None is for more than this part of its screen's flags, however little they cost.
const FLAGS_ONE_IN: usize = 32;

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
        let budget = self.cost_under(|_| 0).demand.bytes() / SURE_ONE_IN;
        let takers = for_each_flag.values().filter(|bytes| **bytes > 0).count();
        let each = budget as usize / takers.max(1);
        let flags = |(screen, bytes): (NodeId, usize)| {
            let most = self.nodes()[screen].len.div_ceil(FLAGS_ONE_IN);
            (screen, each.checked_div(bytes).unwrap_or(0).min(most))
        };
        for_each_flag.into_iter().map(flags).collect()
    }
}
