//! How much stock a session should have made by now.
//!
//! A lot takes six trips through the log, so a cold session evaluates one window in that time at
//! best. The window bounds its disk, and no part of it should lie idle.

use super::Session;
use crate::Limits;
use tidewater_base::Committee;
use tidewater_program::Item;

impl Session {
    /// How long this item's tape should be by now.
    pub fn stock_target(&self, committee: Committee, limits: &Limits, item: Item) -> u64 {
        let demand = self.terms.demand[item as usize];
        if !self.terms.cold {
            return demand;
        }
        let window = self.items_in(item, limits.window_bytes + self.spare_share(limits));
        let end = self.used(item) + self.longest_stretch(item) + window;
        // Lots overshoot by this much anyway, and a small rest would cost a whole lot's latency.
        if end + self.lot_items(limits, item) >= demand {
            return demand;
        }
        end.max(self.need(committee, item)).min(demand)
    }

    /// The items used before the newest checkpoint, whose shares a prompt party has erased.
    fn used(&self, item: Item) -> u64 {
        self.attempt.checkpoints.last().map_or(0, |checkpoint| checkpoint.used[item as usize])
    }

    /// The most items used between two checkpoints. The window starts after the stretch in use.
    fn longest_stretch(&self, item: Item) -> u64 {
        let ends = self.attempt.checkpoints.iter().map(|checkpoint| checkpoint.used[item as usize]);
        let starts = [0].into_iter().chain(ends.clone());
        ends.zip(starts).map(|(end, start)| end - start).max().unwrap_or(0)
    }

    /// Each item's part of the bytes that would lie idle: the room of the items that are running
    /// out, and the room for a stretch until the first has shown its length.
    fn spare_share(&self, limits: &Limits) -> u64 {
        let is_fresh = Item::ALL.into_iter().all(|item| self.used(item) == 0);
        let (mut spare, mut heirs) = (if is_fresh { limits.step_bytes as u64 } else { 0 }, 0);
        for item in Item::ALL {
            let bytes = |items: u64| items.saturating_mul(self.item_bytes(item));
            let demand = self.terms.demand[item as usize];
            let left = bytes(demand - self.used(item));
            let room = limits.window_bytes + bytes(self.longest_stretch(item));
            spare += bytes(demand).min(room).saturating_sub(left);
            heirs += u64::from(left > room);
        }
        spare / heirs.max(1)
    }

    /// An honest party needs at least the (t+1)th largest of the amounts that were asked for.
    fn need(&self, committee: Committee, item: Item) -> u64 {
        let mut needs: Vec<_> =
            self.attempt.needs.values().map(|need| need[item as usize]).collect();
        needs.sort_unstable();
        needs.iter().rev().nth(committee.t()).copied().unwrap_or(0)
    }
}
