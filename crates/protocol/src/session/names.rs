//! The names that sessions have used up, under any roster.
//!
//! A roster's transfer lists the names that it used. Every member of a later roster holds that before
//! its first command or vote, and approves none of them.
//!
//! An upgrade reads no ledger, so its transfer lists none, and neither do those of earlier releases.
//! Members *recall* such names in the log, from their results and receipts, the endings that they have archived and the
//! sessions that the upgrade interrupted. The ledger takes a name on the word of t+1, and the next transfer lists it.

use super::{Ending, Vote};
use crate::{
    Ledger, Limits, MAX_NAMES, NameTag, Rejected, Usage, UsedNames,
    context::cx::Cx,
    member::filing::name_digest,
    results::{
        Results,
        archive::{ENDED, REGAINED},
    },
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tidewater_base::{Committee, Disk, Party};

impl Ledger {
    /// Marks a name as used, and forgets the votes that waited on it.
    pub(crate) fn take_name(&mut self, name: &str) {
        self.approvals.retain(|(terms, _)| terms.name != name);
        self.names.insert(name.to_owned());
    }

    /// Whether a name was recalled before it could open. Approvals that were on their way must not open it.
    pub(crate) fn is_barred(&self, name: &str) -> bool {
        !self.names.contains(name) && self.recalled.contains_key(&NameTag::of(name))
    }

    /// The names for the transfer. They no longer change once a successor is chosen.
    pub(crate) fn used_names(&self) -> UsedNames {
        let usage = |name| self.ended.get(name).map_or(Usage::Sealed, |ending| (*ending).into());
        let own = self.names.iter().map(|name| (NameTag::of(name), usage(name)));
        self.recalled.clone().into_iter().chain(own).collect()
    }

    /// Whether the transfer has room for another name.
    pub(crate) fn has_room_for_a_name(&self) -> bool {
        self.names.len() + self.recalled.len() < MAX_NAMES
    }

    /// Whether a recall would count. Recalls leave half of the transfer to this roster's own names.
    fn takes_recalls(&self) -> bool {
        self.successor.is_none()
            && self.recalled.len() < MAX_NAMES / 2
            && self.has_room_for_a_name()
    }

    /// How many more names a party may recall, while its others await their witnesses.
    fn room_for_recalls(&self, party: Party, most: usize) -> usize {
        most.saturating_sub(self.recalls.values().filter(|by| by.contains(party)).count())
    }

    pub(crate) fn recall(
        &mut self,
        committee: Committee,
        limits: &Limits,
        author: Party,
        name: NameTag,
        usage: Usage,
    ) -> Result<(), Rejected> {
        Rejected::WrongPhase.unless(self.takes_recalls())?;
        Rejected::NameTaken.unless(!self.recalled.contains_key(&name))?;
        Rejected::Rationed.unless(self.room_for_recalls(author, limits.recalls_at_once) > 0)?;
        let witnesses = self.recalls.entry((name, usage)).or_default();
        witnesses.insert(author);
        if witnesses.len() > committee.t() {
            self.recalls.retain(|(other, _), _| *other != name);
            self.approvals.retain(|(terms, _)| NameTag::of(&terms.name) != name);
            self.recalled.insert(name, usage);
        }
        Ok(())
    }
}

/// What this party knows of used names, beside the ledger's own.
#[derive(Default)]
pub(crate) struct Endings {
    /// The endings that it has seen, under any roster.
    pub known: BTreeMap<String, Ending>,
    /// The names that the transfers list, and that the ledger has recalled.
    pub earlier: Arc<UsedNames>,
    /// The sessions that this bank had approved, and had no result of, at an upgrade. If one had opened,
    /// t+1 honest members have it here, and they would refuse it in any case.
    pub interrupted: BTreeSet<String>,
    /// The others that it knows of: those that ended, those with results, and the interrupted ones.
    unrecalled: Option<[Vec<(NameTag, Usage)>; 3]>,
    /// How many endings the ledger had when they were last archived. It never drops one.
    archived: usize,
    /// The same for the recalled names, when they were last added to `earlier`.
    recalled: usize,
}

impl Endings {
    pub fn load(disk: &mut dyn Disk) -> Self {
        let keys = ENDED.keys(disk);
        let known = keys.iter().filter_map(|key| ENDED.salvage(disk, key)).collect();
        Self { known, ..Self::default() }
    }

    /// Takes note of the names that the transfers before this roster list.
    pub fn inherit(&mut self, names: UsedNames) {
        Arc::make_mut(&mut self.earlier).extend(names);
    }

    /// What became of the session of this name, if it is over and this roster has not sealed it.
    pub fn usage(&self, ledger: &Ledger, name: &str) -> Option<Usage> {
        let tag = NameTag::of(name);
        let seen = ledger.ended.get(name).or(self.known.get(name)).map(|ending| (*ending).into());
        seen.or(self.earlier.get(&tag).or(ledger.recalled.get(&tag)).copied())
    }

    /// Archives the ledger's endings, and recalls the names that no transfer lists.
    pub fn advance(&mut self, cx: &mut Cx, results: &Results) {
        let ledger = cx.ledger;
        if self.archived != ledger.ended.len() {
            self.archived = ledger.ended.len();
            for (name, ending) in &ledger.ended {
                let known = self.known.insert(name.clone(), *ending);
                if known.is_none() {
                    ENDED.put(cx.disk, &name_digest(name), &(name.clone(), *ending));
                }
            }
        }
        if self.recalled != ledger.recalled.len() {
            self.recalled = ledger.recalled.len();
            self.inherit(ledger.recalled.clone());
        }
        if self.unrecalled.is_none() && results.awaited().is_empty() && results.is_current(ledger) {
            let mut lists = self.to_recall(cx, results);
            // They come last, as few members may have filed, and would keep the others' room.
            for name in self.silently_cancelled(cx, results).into_iter().rev() {
                lists[0].push((NameTag::of(&name), Usage::Cancelled));
                self.known.insert(name, Ending::Cancelled);
            }
            self.unrecalled = Some(lists);
        }
        if ledger.takes_recalls() {
            self.recall(cx);
        }
    }

    /// The first two releases archived no endings. But a receipt shows that its session opened, so a
    /// quorum cancelled one that has no result, and was not interrupted.
    fn silently_cancelled(&self, cx: &mut Cx, results: &Results) -> BTreeSet<String> {
        let inputs = REGAINED.keys(cx.disk);
        let receipts = inputs.iter().filter_map(|input| REGAINED.salvage(cx.disk, input));
        let mut names: BTreeSet<_> = receipts.map(|receipt| receipt.statement.session).collect();
        for listed in results.listing() {
            names.remove(&listed.name);
        }
        names.retain(|name| {
            self.usage(cx.ledger, name).is_none()
                && !self.interrupted.contains(name)
                && !cx.ledger.names.contains(name)
        });
        names
    }

    /// All members go in one order, so that their votes meet although each has room for few. The
    /// newest results come first, as the oldest may have too few witnesses left, and then keep their room.
    fn to_recall(&self, cx: &Cx, results: &Results) -> [Vec<(NameTag, Usage)>; 3] {
        let ended = self.known.iter().filter(|(name, _)| !cx.ledger.names.contains(*name));
        let listed = results.listing().iter().rev();
        let sealed = listed.filter(|listed| listed.place.roster != cx.identity.roster.id());
        let has_ended = |name: &String| {
            cx.ledger.names.contains(name)
                || self.known.contains_key(name)
                || results.listing().iter().any(|listed| listed.name == *name)
        };
        let interrupted = self.interrupted.iter().rev().filter(|name| !has_ended(name));
        [
            ended.rev().map(|(name, ending)| (NameTag::of(name), (*ending).into())).collect(),
            sealed.map(|listed| (NameTag::of(&listed.name), Usage::Sealed)).collect(),
            interrupted.map(|name| (NameTag::of(name), Usage::Interrupted)).collect(),
        ]
    }

    fn recall(&mut self, cx: &mut Cx) {
        let (ledger, me) = (cx.ledger, cx.me);
        let Some(lists) = self.unrecalled.as_mut().filter(|_| cx.changed) else { return };
        lists.iter_mut().for_each(|list| list.retain(|(name, _)| !self.earlier.contains_key(name)));
        let most = cx.limits.recalls_at_once;
        let is_logged = |used| ledger.recalls.get(used).is_some_and(|by| by.contains(me));
        let next = lists.iter().flat_map(|list| list.iter().take(most.div_ceil(3)));
        for &(name, usage) in
            next.filter(|used| !is_logged(*used)).take(ledger.room_for_recalls(me, most))
        {
            cx.vote(Vote::Recall(name, usage));
        }
    }
}

#[cfg(test)]
mod tests;
