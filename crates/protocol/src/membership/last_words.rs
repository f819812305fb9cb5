//! What the transfer says of each bank's words.
//!
//! A node that was down at the handover never reads this roster's log again. Without these it could
//! not tell its disk from a backup, whose words the bank may have taken back.

use crate::{Ledger, LoggedWord, LoggedWords, NameTag, limits::MAX_LOGGED_WORDS};
use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};
use tidewater_base::Party;

/// The votes on one cut-off take as much of a transfer as this many words.
const TIMING_WORDS: usize = 3;

impl Ledger {
    /// How many of each bank's words a transfer holds.
    pub(crate) fn words_in_transfer(&self) -> usize {
        MAX_LOGGED_WORDS / self.words.len()
    }

    /// Fixes them once a successor is chosen and the last session has ended.
    pub(super) fn fix_last_words(&mut self) {
        if self.is_closed() && self.last_words.is_none() {
            let all = (0..self.words.len()).map(|bank| self.last_words_of(bank));
            self.last_words = Some(Arc::new(all.collect()));
        }
    }

    /// A bank's newest words on the names that are still free.
    fn last_words_of(&self, bank: Party) -> LoggedWords {
        let words = &self.words[bank];
        let mut all = BTreeMap::<_, LoggedWord>::new();
        for (name, word) in words.last.iter().filter(|(name, _)| !self.names.contains(name)) {
            all.insert(
                name,
                LoggedWord { serial: word.serial, cancels: word.proposal.is_none(), timing: None },
            );
        }
        for name in words.opposed.iter().filter(|name| !self.names.contains(name)) {
            all.entry(name).or_default().cancels = true;
        }
        for (name, own) in words.timings.iter().filter(|(name, _)| !self.names.contains(name)) {
            all.entry(name).or_default().timing = Some(*own);
        }
        let mut all = Vec::from_iter(all.into_iter().map(|(name, word)| (NameTag::of(name), word)));
        all.sort_by_key(|(_, word)| Reverse(word.serial));
        let most = self.words_in_transfer();
        let above_dropped = all.get(most).map_or(0, |(_, word)| word.serial.saturating_add(1));
        all.truncate(most);
        let room = (most - all.len()) / TIMING_WORDS;
        let timings = all.iter_mut().map(|(_, word)| &mut word.timing).filter(|it| it.is_some());
        timings.skip(room).for_each(|timing| *timing = None);
        LoggedWords { last: all.into_iter().collect(), floor: words.floor.max(above_dropped) }
    }
}
