//! The bank's words on sessions that a roster did not run, which stand under the next.
//!
//! The desk takes them over once, before its first command or vote, so they override nothing that the
//! bank says later. Figures are not carried, and nor is any word that may be a backup's.

use super::{Desk, ORDERS};
use crate::{
    Carried, Ledger,
    runtime::context::Cx,
    session::{Stance, archive::PROPOSALS, proposals::Proposals},
};
use std::collections::BTreeSet;
use tidewater_base::Disk;

impl Desk {
    /// The words for the next roster, unless those for this one were never taken over and so still stand.
    /// The ledger must have been current.
    pub fn to_carry(&self, disk: &mut dyn Disk, ledger: &Ledger) -> Option<Vec<Carried>> {
        let orders = Some(&self.orders).filter(|orders| orders.has_taken_over)?;
        let names =
            orders.approvals.keys().chain(orders.timings.keys()).chain(orders.cancels.keys());
        let is_free = |name: &&String| ledger.successor.is_none() || !ledger.names.contains(*name);
        let words = |name: &String| Carried {
            name: name.clone(),
            approval: orders
                .approvals
                .get(name)
                .and_then(|own| PROPOSALS.salvage(disk, &own.proposal)),
            timing: orders.timings.get(name).copied(),
            cancels: self.cancels(name),
        };
        Some(BTreeSet::from_iter(names.filter(is_free)).into_iter().map(words).collect())
    }

    /// Says again what the bank said under earlier rosters. The ledger must be current.
    pub fn take_over(&mut self, cx: &mut Cx, proposals: &mut Proposals, all: Vec<Carried>) {
        if self.orders.has_taken_over {
            return;
        }
        let has_spoken = has_spoken(cx);
        for words in all.into_iter().filter(|_| !has_spoken) {
            if self.closure(cx, &words.name).is_some() {
                continue;
            }
            let Carried { name, approval, timing, cancels } = words;
            match approval.map(|proposal| self.check_approval(cx, &proposal)) {
                // A handover ends any number of open sessions, so none makes room for another.
                Some(Ok((terms, encoded))) => self.keep_approval(cx, proposals, terms, encoded),
                Some(Err(cause)) => {
                    tracing::warn!(session = name, %cause, "an approval does not stand under this roster");
                }
                // A disk that has lost the withdrawal learns it from the log.
                None if cancels => self.say(cx, &name, None),
                None => {}
            }
            if cancels {
                self.turn_cancellation(cx, &name, true);
            }
            self.orders.timings.extend(timing.map(|timing| (name, timing)));
        }
        self.orders.has_taken_over = true;
        ORDERS.put(cx.disk, &(), &self.orders);
    }
}

/// Whether this roster's log has a word of the bank's. A disk that has yet to take over is then a backup.
fn has_spoken(cx: &Cx) -> bool {
    let mut stances = cx.ledger.sessions.values().map(|session| session.cancels.of(cx.me));
    let words = &cx.ledger.words[cx.me];
    !words.last.is_empty() || words.floor > 0 || stances.any(|own| own != Stance::default())
}
