//! The names that this bank has cancelled. An order that is restored or set again does not know them.

use crate::{api::Term, archive::logged_words};
use std::collections::BTreeSet;
use tidewater_protocol::NameTag;

#[derive(Clone, Default)]
pub(crate) struct Declined(BTreeSet<NameTag>);

impl Declined {
    /// Those that the transfers list for a bank. Its disk may be older than its word, or lost.
    pub fn listed(terms: &[Term], bank: &str) -> Self {
        let mut names = BTreeSet::new();
        for (name, word) in logged_words(terms, bank).flat_map(|words| &words.last) {
            if word.cancels {
                names.insert(*name);
            } else {
                names.remove(name);
            }
        }
        Self(names)
    }

    /// These, as the bank's words under the roster in service have changed them.
    pub fn updated<'a>(
        &self,
        approved: impl Iterator<Item = &'a String>,
        cancelled: impl Iterator<Item = &'a String>,
    ) -> Self {
        let mut names = &self.0 - &approved.map(|name| NameTag::of(name)).collect();
        names.extend(cancelled.map(|name| NameTag::of(name)));
        Self(names)
    }

    pub fn contains(&self, name: &str) -> bool {
        self.0.contains(&NameTag::of(name))
    }
}
