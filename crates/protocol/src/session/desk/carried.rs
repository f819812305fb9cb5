//! The bank's words on sessions that a roster did not run, which stand under the next.
//!
//! The desk takes them over once, before its first command or vote, so they override nothing that the
//! bank says later. Figures are not carried, and nor is a backup's word that the log has outdated.

use super::{Desk, ORDERS};
use crate::{
    Carried, LoggedWords, NameTag,
    runtime::context::Cx,
    session::{Stance, archive::PROPOSALS, proposals::Proposals},
};
use std::collections::BTreeSet;
use tidewater_base::Disk;

impl Desk {
    /// The words for the next roster. The ledger must have been current, or else see [`Self::to_carry_unread`].
    pub fn to_carry(&self, disk: &mut dyn Disk, is_free: impl Fn(&str) -> bool) -> Vec<Carried> {
        let orders = &self.orders;
        let names =
            orders.approvals.keys().chain(orders.timings.keys()).chain(orders.cancels.keys());
        let words = |name: &String| Carried {
            name: name.clone(),
            approval: orders
                .approvals
                .get(name)
                .and_then(|own| PROPOSALS.salvage(disk, &own.proposal)),
            timing: orders.timings.get(name).copied(),
            cancels: self.cancels(name),
        };
        BTreeSet::from_iter(names.filter(|name| is_free(name))).into_iter().map(words).collect()
    }

    /// The same from a disk that may be a backup: those that are as new as the log's last.
    /// The words from `earlier` rosters still stand if they were never taken over, and are older than any here.
    pub fn to_carry_unread(
        &self,
        disk: &mut dyn Disk,
        earlier: Vec<Carried>,
        logged: &LoggedWords,
    ) -> Vec<Carried> {
        let all = if self.orders.has_taken_over { self.to_carry(disk, |_| true) } else { earlier };
        let if_current = |own: Carried| {
            let serial = self.orders.words.get(&own.name).map_or(0, |word| word.serial);
            match logged.last.get(&NameTag::of(&own.name)) {
                None => (serial >= logged.floor).then_some(own),
                Some(last) if serial > last.serial => Some(own),
                // A vote to cancel an open session has no number of its own.
                Some(last) if serial == last.serial => {
                    Some(Carried { cancels: own.cancels || last.cancels, ..own })
                }
                Some(last) => last.cancels.then_some(Carried {
                    approval: None,
                    timing: None,
                    cancels: true,
                    ..own
                }),
            }
        };
        all.into_iter().filter_map(if_current).collect()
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
