//! The bank's words on sessions that a roster did not run, which stand under the next.
//!
//! The desk takes them over once, before its first command or vote, so they override nothing that the
//! bank says later. Figures are not carried, and nor is a backup's word that the log has outdated.
//! A vote that only a transfer has waits until its name is heard, which is before any word of the bank's on it.

use super::{Desk, ORDERS};
use crate::{
    Carried, LoggedWords, NameTag,
    context::cx::Cx,
    member::proposals::Proposals,
    results::archive::PROPOSALS,
    session::{Stance, carried::Timing},
};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::Disk;

impl Desk {
    /// The words for the next roster. The ledger must have been current, or else see [`Self::to_carry_unread`].
    pub fn to_carry(&self, disk: &mut dyn Disk, is_free: impl Fn(&str) -> bool) -> Vec<Carried> {
        let orders = &self.orders;
        let names =
            orders.approvals.keys().chain(orders.timings.keys()).chain(orders.cancels.keys());
        let words = |name: &String| Carried {
            tag: NameTag::of(name),
            name: Some(name.clone()),
            approval: orders
                .approvals
                .get(name)
                .and_then(|own| PROPOSALS.salvage(disk, &own.proposal)),
            timing: orders.timings.get(name).copied(),
            cancels: self.cancels(name),
        };
        let named = BTreeSet::from_iter(names.filter(|name| is_free(name))).into_iter().map(words);
        named.chain(orders.nameless.iter().cloned()).collect()
    }

    /// The same from a disk that may be a backup: those that are as new as the log's last, and
    /// the votes that only the log has.
    /// The words from `earlier` rosters still stand if they were never taken over, and are older than any here.
    pub fn to_carry_unread(
        &self,
        disk: &mut dyn Disk,
        earlier: Vec<Carried>,
        logged: &LoggedWords,
    ) -> Vec<Carried> {
        let all = if self.orders.has_taken_over { self.to_carry(disk, |_| true) } else { earlier };
        let words = self.orders.words.iter();
        let serials =
            BTreeMap::from_iter(words.map(|(name, word)| (NameTag::of(name), word.serial)));
        Carried::heeding(all, logged, |tag| serials.get(&tag).copied().unwrap_or(0))
    }

    /// Says again what the bank said under earlier rosters. The ledger must be current.
    pub fn take_over(&mut self, cx: &mut Cx, proposals: &mut Proposals, all: Vec<Carried>) {
        if self.orders.has_taken_over {
            return;
        }
        for Carried { tag, name, approval, timing, cancels } in all {
            let Some(name) = name else {
                let words = Carried { tag, name, approval, timing, cancels };
                self.orders.nameless.push(words);
                continue;
            };
            if may_have_spoken(cx, &name) || self.closure(cx, &name).is_some() {
                continue;
            }
            let is_withdrawn = cancels && approval.is_none();
            match approval.map(|proposal| self.check_approval(cx, &proposal)) {
                // A handover ends any number of open sessions, so none makes room for another.
                Some(Ok((terms, encoded))) => self.keep_approval(cx, proposals, terms, encoded),
                Some(Err(cause)) => {
                    tracing::warn!(session = name, %cause, "an approval does not stand under this roster");
                }
                None => {}
            }
            self.vote_again(cx, name, is_withdrawn, cancels, timing);
        }
        self.recognise_all(cx);
        self.orders.has_taken_over = true;
        ORDERS.put(cx.disk, &(), &self.orders);
    }

    fn vote_again(
        &mut self,
        cx: &Cx,
        name: String,
        is_withdrawn: bool,
        cancels: bool,
        timing: Option<Timing>,
    ) {
        // A disk that has lost the withdrawal learns it from the log.
        if is_withdrawn {
            self.say(cx, &name, None);
        }
        if cancels {
            self.turn_cancellation(cx, &name, true);
        }
        self.orders.timings.extend(timing.map(|timing| (name, timing)));
    }

    /// Takes over the votes that have waited for this name, unless the bank may have spoken of it since.
    pub(super) fn recognise(&mut self, cx: &mut Cx, name: &str) {
        if self.orders.nameless.is_empty() {
            return;
        }
        let tag = NameTag::of(name);
        let Some(at) = self.orders.nameless.iter().position(|own| own.tag == tag) else { return };
        let Carried { timing, cancels, .. } = self.orders.nameless.swap_remove(at);
        if !may_have_spoken(cx, name) && self.closure(cx, name).is_none() {
            self.vote_again(cx, name.to_owned(), cancels, cancels, timing);
        }
        ORDERS.put(cx.disk, &(), &self.orders);
    }

    /// The same for each name that a member has approved, or that the log has the bank's word on.
    pub(super) fn recognise_all(&mut self, cx: &mut Cx) {
        let ledger = cx.ledger;
        let open = ledger.sessions.values().map(|session| &session.terms);
        for terms in open.chain(ledger.approvals.iter().map(|(terms, _)| terms)) {
            self.recognise(cx, &terms.name);
        }
        let logged = &ledger.words[cx.me];
        logged.last.keys().for_each(|name| self.recognise(cx, name));
        // The log has dropped words, which may have been on any name.
        if logged.floor > 0 && !self.orders.nameless.is_empty() {
            self.orders.nameless.clear();
            ORDERS.put(cx.disk, &(), &self.orders);
        }
    }
}

/// Whether this roster's log has, or may have had, a word of the bank's on a name. That outdates a carried one.
fn may_have_spoken(cx: &Cx, name: &str) -> bool {
    let logged = &cx.ledger.words[cx.me];
    let stance = cx.ledger.session_named(name).map(|session| session.cancels.of(cx.me));
    logged.last.contains_key(name)
        || logged.floor > 0
        || stance.is_some_and(|own| own != Stance::default())
}
