//! The counts of the screens, the stock that they call for, and which gates must wait for that.
//!
//! Moves have a fixed order, so a step that lacks its stock holds up every later one. A screen that passes more
//! entries than there is stock for is therefore *put off*, until all other work has run out. Its lots are made
//! meanwhile. Whether there is stock follows from the plan and the counts, and not from any party's tape.

use crate::Plan;
use crate::circuit::NodeId;
use std::collections::{BTreeMap, VecDeque};
use tidewater_algebra::ring::Demand;

pub(super) struct Counts {
    /// How many flags are 1 in each screen that has been counted.
    ones: BTreeMap<NodeId, usize>,
    /// The stock to make in all, with a head start for each screen that is yet to be counted.
    wanted: Demand,
    /// The part of that which was made ahead, or has been waited for.
    made: Demand,
    /// The screens that are put off, oldest first, each with what was wanted once it had been counted.
    put_off: VecDeque<(NodeId, Demand)>,
}

impl Counts {
    pub fn new(plan: &Plan) -> Self {
        let made = plan.stock_ahead();
        Self { ones: BTreeMap::new(), wanted: made.clone(), made, put_off: VecDeque::new() }
    }

    pub fn ones(&self, screen: NodeId) -> Option<usize> {
        self.ones.get(&screen).copied()
    }

    pub fn wanted(&self) -> &Demand {
        &self.wanted
    }

    /// Takes a screen's count. It may use the head starts of later screens, which are then made again.
    pub fn learn(&mut self, plan: &Plan, screen: NodeId, ones: usize) {
        self.ones.insert(screen, ones);
        self.wanted = plan.stock_after(|screen| self.ones(screen));
        let running = |screen| self.ones(screen).filter(|_| !self.is_put_off(screen)).unwrap_or(0);
        if plan.cost_under(running).demand.iter().any(|(item, count)| count > self.made.get(item)) {
            self.put_off.push_back((screen, self.wanted.clone()));
        }
    }

    pub fn is_put_off(&self, screen: NodeId) -> bool {
        self.put_off.iter().any(|(other, _)| *other == screen)
    }

    /// Lets the screen run that was put off first, and says whether there was one.
    pub fn take_up(&mut self) -> bool {
        let Some((_, wanted)) = self.put_off.pop_front() else { return false };
        self.made = wanted;
        true
    }
}
