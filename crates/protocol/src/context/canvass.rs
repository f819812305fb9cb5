//! Asks a few peers for what many hold, and more only when those fail.

use super::{
    cx::Cx,
    lull::{Lull, Patience},
    ranking::Ties,
    waits::Wait,
};
use tidewater_base::{Party, PartySet};

#[derive(Default)]
pub(crate) struct Canvass {
    asked: PartySet,
    heard: PartySet,
    lull: Lull,
}

impl Canvass {
    pub fn starting_with(asked: PartySet) -> Self {
        Self { asked, ..Self::default() }
    }

    pub fn heard(&mut self, from: Party) {
        self.heard.insert(from);
    }

    /// The peers to ask now: `count` that can be reached and are not suspected, the `likely` first.
    /// Their number doubles after each silence, so in the end everyone is asked.
    pub fn peers(&mut self, cx: &mut Cx, likely: PartySet, count: usize) -> PartySet {
        let unasked = (cx.others() & cx.io.reachable) - self.asked;
        if unasked.is_empty() {
            return self.asked;
        }
        let suspects = cx.suspects();
        let mut more = count.saturating_sub(((self.asked & cx.io.reachable) - suspects).len());
        let missing = ((self.asked & cx.io.reachable) - self.heard).len();
        // The last answers may be fragments, and as many bytes as are rebuilt at once may be ahead
        // of them.
        let transfer = cx.links.time_for(cx.limits.tuning.rebuilt_bytes as usize);
        let mut patience = Patience::of(cx.wait(Wait::Canvass));
        patience.last += transfer;
        if self.lull.is_over(cx, self.heard.len(), missing, patience) {
            more = more.max(self.asked.len());
            self.lull = Lull::default();
            cx.again();
        }
        if more > 0 {
            let against = |peer| (suspects.contains(peer), !likely.contains(peer));
            let ranked = cx.ranked(unasked, against, Ties::After(cx.me));
            self.asked = self.asked | ranked.into_iter().take(more).collect();
        }
        self.asked
    }
}
