//! The names that sessions used before the first epoch.
//!
//! No ledger of an earlier release is read, so each member says which names it knows of: from the old
//! transfers, and from its own results, receipts and endings. The ledger takes one on the word of t+1.

use super::{Name, Vote};
use crate::{
    Ending, Ledger, MAX_INHERITED_NAMES, Refusal, Usage, UsedNames,
    context::cx::Cx,
    results::{
        Results,
        archive::{ENDED, REGAINED},
    },
};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::Disk;

/// What one member knows of those names.
pub(crate) struct KnownNames {
    /// Those that the old transfers list.
    listed: UsedNames,
    /// The endings that an earlier release archived.
    ended: BTreeMap<String, Ending>,
    /// The sessions that this bank had approved, and had no result of, at an upgrade.
    interrupted: BTreeSet<String>,
    /// Those that the ledger lacks, in the order in which they are offered.
    due: Vec<(Name, Usage)>,
    /// How many old results were here when that list was made, and whether those were all.
    made_with: Option<(usize, bool)>,
    /// The last vote. Only one is on its way at a time, since the next depends on the room that it leaves.
    cast: Bytes,
}

impl KnownNames {
    pub fn load(disk: &mut dyn Disk) -> Self {
        let ended = ENDED.keys(disk).iter().filter_map(|key| ENDED.salvage(disk, key)).collect();
        let (listed, interrupted, due, made_with, cast) = Default::default();
        Self { listed, ended, interrupted, due, made_with, cast }
    }

    pub fn learn(&mut self, listed: UsedNames, interrupted: BTreeSet<String>) {
        (self.listed, self.interrupted, self.made_with) = (listed, interrupted, None);
    }

    /// Why the bank may not approve a name whose other witnesses have yet to upgrade.
    pub fn refusal(&self, ledger: &Ledger, name: &str) -> Option<Refusal> {
        let ending = self.ended.get(name).filter(|_| !ledger.names.contains(name))?;
        Some(Refusal::Ended(name.to_owned(), *ending))
    }

    /// Offers the names that the ledger lacks. Says whether it has all that it has room for.
    pub fn advance(&mut self, cx: &mut Cx, results: &Results) -> bool {
        let (ledger, roster) = (cx.ledger, cx.identity.roster.id());
        if ledger.is_closed() {
            return true;
        }
        let old = results.listing().iter().filter(|it| it.place.roster != roster);
        let has_all = self.made_with.is_some_and(|(_, has_all)| has_all);
        if !has_all {
            let now = Some((old.count(), results.awaited().is_empty()));
            if std::mem::replace(&mut self.made_with, now) != now {
                self.due = self.list(cx, results);
            }
        }
        if cx.io.unordered.contains_key(&self.cast) {
            return false;
        }
        self.due.retain(|(name, _)| ledger.wants_name(cx.me, name));
        let count =
            self.due.len().min(MAX_INHERITED_NAMES).min(ledger.heritage.room(cx.limits, cx.me));
        if count > 0 {
            let vote = crate::Vote::from(Vote::Names(self.due[..count].to_vec()));
            self.cast = vote.encode();
            cx.vote(vote);
        }
        count == 0
    }

    /// All members go in one order, so that their votes meet although each has room for few. A name that
    /// too few know keeps its room for good, so those that the most members know come first.
    fn list(&mut self, cx: &mut Cx, results: &Results) -> Vec<(Name, Usage)> {
        let roster = cx.identity.roster.id();
        let old = results.listing().iter().filter(|it| it.place.roster != roster);
        let sealed = Vec::from_iter(old.rev().map(|it| &it.name));
        let mut plain = Vec::from_iter(sealed.iter().map(|name| ((*name).clone(), Usage::Sealed)));
        plain.retain(|(name, _)| !self.listed.contains_key(&crate::NameTag::of(name)));
        // Only a member with every result can tell that a session has none.
        if results.awaited().is_empty() {
            let sealed = BTreeSet::from_iter(sealed);
            let has_no_result = |name: &&String| !sealed.contains(*name);
            let interrupted = self.interrupted.iter().rev().filter(has_no_result);
            let interrupted = interrupted.filter(|name| !self.ended.contains_key(*name));
            plain.splice(..0, interrupted.map(|name| (name.clone(), Usage::Interrupted)));
            // The first two releases archived no endings. But a receipt shows that its session opened.
            for input in REGAINED.keys(cx.disk) {
                let name = REGAINED.salvage(cx.disk, &input).map(|own| own.statement.session);
                if let Some(name) = name.filter(|name| {
                    has_no_result(&name)
                        && !self.interrupted.contains(name)
                        && !cx.ledger.names.contains(name)
                }) {
                    self.ended.entry(name).or_insert(Ending::Cancelled);
                }
            }
        }
        plain
            .extend(self.ended.iter().rev().map(|(name, ending)| (name.clone(), (*ending).into())));
        let hashed = self.listed.iter().map(|(tag, usage)| (Name::Hashed(*tag), *usage));
        hashed.chain(plain.into_iter().map(|(name, usage)| (Name::Plain(name), usage))).collect()
    }
}
