//! The rules of approvals, and of the [`Word`]s that give and withdraw them.

use super::{Word, state::Terms};
use crate::{Ledger, MAX_APPROVALS, MAX_NAME, Rejected, limits::MAX_IDLE_WORDS};
use std::collections::BTreeSet;
use tidewater_base::Party;

impl Ledger {
    /// A bank's last word on a name that is not closed.
    pub fn word_of(&self, bank: Party, name: &str) -> Option<Word> {
        self.words[bank].last.get(name).copied().filter(|_| self.takes_words_on(name))
    }

    /// Whether a session of this name may still open or take books.
    pub(crate) fn takes_words_on(&self, name: &str) -> bool {
        !self.names.contains(name) || self.session_named(name).is_some_and(|it| !it.is_sealed())
    }

    /// Makes this the author's last word on a name, unless it has a later one.
    ///
    /// A new word ends the votes that were kept with the last, even on the same terms: the bank may have
    /// withdrawn in between, in a word that was never ordered. An approval brings those that still stand.
    pub(crate) fn take_word(
        &mut self,
        author: Party,
        name: &str,
        word: Word,
    ) -> Result<(), Rejected> {
        Rejected::Malformed.unless(name.len() <= MAX_NAME)?;
        Rejected::NameTaken.unless(self.takes_words_on(name))?;
        Rejected::Repeated.unless(self.words[author].admits(name, word))?;
        let words = &mut self.words[author];
        if words.last.insert(name.to_owned(), word) != Some(word) {
            words.opposed.remove(name);
            words.timings.remove(name);
        }
        Ok(())
    }

    /// Drops a bank's words on closed names, and its oldest idle ones.
    pub(crate) fn trim_words(&mut self, bank: Party) {
        let mut words = std::mem::take(&mut self.words[bank]);
        words.last.retain(|name, _| self.takes_words_on(name));
        words.opposed.retain(|name| self.takes_words_on(name));
        words.timings.retain(|name, _| self.takes_words_on(name));
        let standing = self.approvals.iter().filter(|(_, by)| by.contains(bank));
        let standing: BTreeSet<_> = standing.map(|(terms, _)| &terms.name).collect();
        let is_idle = |name: &String| !standing.contains(name) && !self.names.contains(name);
        let idle = words.last.iter().filter(|(name, _)| is_idle(name));
        let mut idle: Vec<_> = idle.map(|(name, word)| (word.serial, name.clone())).collect();
        idle.sort();
        // The sessions that a handover has dropped are idle too, and their words must reach the transfer.
        let for_transfer = self.successor.map_or(0, |_| self.words_in_transfer());
        for (serial, name) in idle.iter().rev().skip(MAX_IDLE_WORDS.max(for_transfer)) {
            words.last.remove(name);
            words.opposed.remove(name);
            words.timings.remove(name);
            words.floor = words.floor.max(serial.saturating_add(1));
        }
        self.words[bank] = words;
    }

    pub(crate) fn approve(&mut self, author: Party, terms: Terms) {
        self.withdraw(author, &terms.name);
        let own: Vec<_> = self.approvals.iter().filter(|(_, by)| by.contains(author)).collect();
        if own.len() >= MAX_APPROVALS {
            let oldest = own[0].0.name.clone();
            self.withdraw(author, &oldest);
        }
        match self.approvals.iter_mut().find(|(known, _)| *known == terms) {
            Some((_, by)) => {
                by.insert(author);
            }
            None => self.approvals.push((terms, [author].into_iter().collect())),
        }
    }

    pub(crate) fn withdraw(&mut self, author: Party, name: &str) {
        self.approvals.retain_mut(|(terms, by)| {
            if terms.name == name {
                by.remove(author);
            }
            !by.is_empty()
        });
    }
}
