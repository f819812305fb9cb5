//! When a party seconds another's request beyond a ration.
//!
//! Nobody can tell a true loss from a liar's, so the ledger grants such a request only once t+1 parties
//! second it. Each waits twice as long for each time that it was granted before. What a liar gets then grows
//! only with the logarithm of a session's length, and an honest party is never refused for good.

use super::{
    cx::{Cx, Timer},
    waits::Wait,
};
use std::collections::BTreeMap;
use tidewater_base::{Party, PartySet};

/// A party, and how often it has had what it asks for.
type Plea = (Party, u8);

#[derive(Default)]
pub(crate) struct Pleas(BTreeMap<Plea, Timer>);

impl Pleas {
    /// Of the pleas that are open, each with who has seconded it, those that this party should second now.
    pub fn due(&mut self, cx: &mut Cx, open: impl Iterator<Item = (Plea, PartySet)>) -> Vec<Plea> {
        let (mut before, mut due) = (std::mem::take(&mut self.0), Vec::new());
        for (plea @ (_, granted), seconds) in open {
            let mut timer = before.remove(&plea).unwrap_or_default();
            let wait = cx.wait(Wait::Plea) * (1 << granted.min(24));
            if !seconds.contains(cx.me) && cx.after(&mut timer, wait) {
                due.push(plea);
            }
            self.0.insert(plea, timer);
        }
        due
    }
}
