//! What the transfer says of each bank's words.
//!
//! A node that was down at the handover never reads this roster's log again. Without these it could
//! not tell its disk from a backup, whose words the bank may have taken back.

use crate::{
    Ledger, LoggedWord, LoggedWords, MAX_APPROVALS, NameTag,
    limits::{MAX_IDLE_WORDS, MAX_LOGGED_WORDS},
};
use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};
use tidewater_base::Party;

impl Ledger {
    /// Fixes them once a successor is chosen and the last session has ended.
    pub(super) fn fix_last_words(&mut self) {
        if self.successor.is_some() && self.sessions.is_empty() && self.last_words.is_none() {
            let all = (0..self.words.len()).map(|bank| self.last_words_of(bank));
            self.last_words = Some(Arc::new(all.collect()));
        }
    }

    /// A bank's newest words on the names that are still free.
    fn last_words_of(&self, bank: Party) -> LoggedWords {
        let words = &self.words[bank];
        let mut all = BTreeMap::<_, LoggedWord>::new();
        for (name, word) in words.last.iter().filter(|(name, _)| !self.names.contains(*name)) {
            all.insert(name, LoggedWord { serial: word.serial, cancels: word.proposal.is_none() });
        }
        words.opposed.iter().for_each(|name| all.entry(name).or_default().cancels = true);
        let mut all = Vec::from_iter(all.into_iter().map(|(name, word)| (NameTag::of(name), word)));
        all.sort_by_key(|(_, word)| Reverse(word.serial));
        let most = (MAX_APPROVALS + MAX_IDLE_WORDS).min(MAX_LOGGED_WORDS / self.words.len());
        let above_dropped = all.get(most).map_or(0, |(_, word)| word.serial.saturating_add(1));
        all.truncate(most);
        LoggedWords { last: all.into_iter().collect(), floor: words.floor.max(above_dropped) }
    }
}
