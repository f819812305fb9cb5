//! The bank's approvals and withdrawals, on their way into the log and back from it.

use super::{Desk, ORDERS};
use crate::{
    Cutoff, Ledger, MAX_APPROVALS, NameTag, Terms,
    context::cx::Cx,
    limits::MAX_IDLE_WORDS,
    session::{Vote, Votes, Word, Words, carried::Timing},
};
use std::{cmp::Reverse, collections::BTreeSet};
use tidewater_base::{Digest, Disk, Party};

impl Desk {
    /// Numbers the bank's approval of a proposal, or its withdrawal, unless that is its last word.
    /// An approval that takes a vote to cancel back is a new word: the ledger has a session's
    /// stances only while it is open, and a change of roster closes it.
    pub(crate) fn say(&mut self, cx: &Cx, name: &str, proposal: Option<Digest>) {
        let is_last = self.orders.words.get(name).is_some_and(|last| last.proposal == proposal);
        if is_last && !(proposal.is_some() && self.cancels(name)) {
            return;
        }
        let logged = &cx.ledger.words[cx.me];
        let all = self.orders.words.values().chain(logged.last.values());
        let serial =
            all.map(|word| word.serial.saturating_add(1)).fold(logged.floor.max(1), u64::max);
        self.orders.words.insert(name.to_owned(), Word { serial, proposal });
    }

    /// Gives way to the words and votes that the log has and this disk has lost. What they outdate goes: an approval
    /// with its figures, and any vote on the cut-off. Even if the bank has approved the same again, it withdrew those.
    pub fn heed_log(&mut self, disk: &mut dyn Disk, ledger: &Ledger, me: Party) {
        let logged = &ledger.words[me];
        let is_outdated = |name: &&String| {
            let own = self.orders.words.get(*name);
            own.is_none_or(|own| !logged.admits(name, *own)) && ledger.takes_words_on(name)
        };
        let names = self.orders.words.keys().chain(logged.last.keys());
        let outdated: Vec<_> = names.filter(is_outdated).cloned().collect();
        for name in &outdated {
            if self.orders.approvals.contains_key(name) {
                tracing::warn!(
                    session = name,
                    "dropped an approval that the bank has since changed"
                );
                self.forget(disk, name);
            }
            self.orders.words.remove(name);
            self.orders.timings.remove(name);
            if let Some(word) = logged.last.get(name) {
                self.orders.words.insert(name.clone(), *word);
                self.take_up_votes(logged, name);
            }
        }
        let mut has_changed = !outdated.is_empty();
        for session in ledger.sessions.values().filter(|session| !session.is_sealed()) {
            let (name, logged) = (&session.terms.name, session.cancels.of(me));
            if logged > self.orders.cancels.get(name).copied().unwrap_or_default() {
                self.orders.cancels.insert(name.clone(), logged);
                has_changed = true;
            }
            has_changed |= self.heed_timing(session, me);
        }
        if has_changed {
            ORDERS.put(disk, &(), &self.orders);
        }
    }

    /// Takes up the votes on the sessions that a handover has dropped. They have no numbers of their own,
    /// so a disk with the bank's last word may lack them. Call it once the ledger is current.
    pub fn heed_dropped_sessions(&mut self, disk: &mut dyn Disk, ledger: &Ledger, me: Party) {
        if ledger.successor.is_none() {
            return;
        }
        let logged = &ledger.words[me];
        for name in logged.opposed.iter().chain(logged.timings.keys()) {
            let has_said_no_more = self.orders.words.get(name) == logged.last.get(name);
            if has_said_no_more && !ledger.names.contains(name) {
                self.take_up_votes(logged, name);
            }
        }
        ORDERS.put(disk, &(), &self.orders);
    }

    /// Takes the votes that the ledger keeps with the bank's last word on a name.
    fn take_up_votes(&mut self, logged: &Words, name: &str) {
        let own = self.orders.cancels.get(name).copied().unwrap_or_default();
        let stance = own.turned(logged.cancels(name));
        self.orders.cancels.extend((stance != own).then(|| (name.to_owned(), stance)));
        if let Some(votes) = logged.timings.get(name) {
            let own = self.orders.timings.get(name).copied();
            self.orders.timings.insert(name.to_owned(), Timing::joined(own, *votes));
        }
    }

    /// The names on which the bank has taken back a vote to cancel or to abandon, while that vote may still
    /// count. `was_cancelled` says whether the bank had voted to cancel under an earlier roster.
    pub fn taking_back(
        &self,
        ledger: &Ledger,
        me: Party,
        was_cancelled: impl Fn(&str) -> bool,
    ) -> BTreeSet<String> {
        let is_logged = |name: &str, word: &Word| match &ledger.last_words {
            Some(all) => (all[me].last.get(&NameTag::of(name)))
                .is_some_and(|last| last.serial == word.serial && !last.cancels),
            None => {
                ledger.word_of(me, name) == Some(*word)
                    && !ledger.words[me].cancels(name)
                    && ledger.session_named(name).is_none_or(|it| {
                        it.cancels.of(me)
                            == self.orders.cancels.get(name).copied().unwrap_or_default()
                    })
            }
        };
        let is_due = |(name, word): &(&String, &Word)| {
            let has_voted = self.orders.cancels.contains_key(*name) || was_cancelled(name);
            has_voted
                && !self.cancels(name)
                && ledger.takes_words_on(name)
                && !is_logged(name, word)
        };
        let withdrawn = self.orders.abandons.iter().filter(|(name, own)| {
            let session = ledger.session_named(name).filter(|it| it.outcome.is_none());
            !own.is_for() && session.is_some_and(|it| **own > it.abandons.of(me))
        });
        let approved = self.orders.words.iter().filter(is_due).map(|(name, _)| name);
        approved.chain(withdrawn.map(|(name, _)| name)).cloned().collect()
    }

    fn approval(&self, terms: &Terms, serial: u64) -> Vote {
        match (self.cancels(&terms.name), self.timing(terms).votes()) {
            (false, None) => Vote::Approve(terms.clone(), serial),
            (cancels, timing) => {
                Vote::ApproveWith(terms.clone(), serial, Votes { cancels, timing })
            }
        }
    }

    /// Casts the words that the ledger lacks.
    pub(crate) fn follow_words(&self, cx: &mut Cx) {
        let ledger = cx.ledger;
        let logged = ledger.approvals.iter().filter(|(_, by)| by.contains(cx.me));
        let logged: Vec<_> = logged.map(|(terms, _)| terms).collect();
        // After a handover the bank may hold more than the ledger takes at once. The latest go first,
        // as the earliest may be stale ones that never open.
        let approvals = self.orders.approvals.values();
        let mut wanted = Vec::from_iter(approvals.filter(|own| !ledger.names.contains(&own.name)));
        wanted.sort_by_key(|own| {
            Reverse(if let Cutoff::At(time) = own.cutoff { time } else { u64::MAX })
        });
        wanted.truncate(MAX_APPROVALS);
        // A full ledger makes room by itself, but may drop an approval that the bank still holds.
        let dropped = logged.iter().find(|terms| wanted.iter().all(|own| own.name != terms.name));
        let in_the_way = dropped.filter(|_| logged.len() >= MAX_APPROVALS);
        let mut due = Vec::new();
        for (name, word) in self.orders.words.iter().filter(|(name, _)| ledger.takes_words_on(name))
        {
            let is_logged = ledger.word_of(cx.me, name) == Some(*word);
            let vote = match self.orders.approvals.get(name) {
                Some(terms) if wanted.contains(&terms) && !logged.contains(&terms) => {
                    match in_the_way {
                        Some(dropped) => Vote::Shed(dropped.name.clone()),
                        None => self.approval(terms, word.serial),
                    }
                }
                Some(terms)
                    if !is_logged && (ledger.names.contains(name) || logged.contains(&terms)) =>
                {
                    self.approval(terms, word.serial)
                }
                None if !is_logged && word.proposal.is_none() => {
                    Vote::Cancel(name.clone(), word.serial)
                }
                _ => continue,
            };
            due.push((word.serial, vote));
        }
        // Votes may overtake each other. Too many could lift the ledger's floor above the oldest.
        let oldest = due.iter().map(|(serial, _)| *serial).min().unwrap_or_default();
        due.retain(|(serial, _)| serial - oldest < MAX_IDLE_WORDS as u64);
        due.into_iter().for_each(|(_, vote)| cx.vote(vote));
    }
}
