//! Which sessions this party has room for, as its disk and memory must cover them all together.
//!
//! It takes books in every session. Only in those that it has room for does it make stock and
//! evaluate. Stock cannot be given back, and results are delivered in order. So whichever session
//! seals next must fit beside the stock that is made ahead of a seal.

use super::means::Means;
use crate::{Ledger, SessionId, Terms, ledger::Session, runtime::context::Cx};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Committee, Digest, Disk, Table};
use tidewater_program::{Footprint, Plan};

const HOLDERS: Table<(), BTreeSet<SessionId>> = Table::public("room", 1);

pub(crate) struct Room {
    holders: BTreeSet<SessionId>,
    /// The needs of each proposal that is approved or open, once its plan is here.
    needs: BTreeMap<Digest, Footprint>,
}

impl Room {
    pub fn load(disk: &mut dyn Disk) -> Self {
        Self { holders: HOLDERS.get(disk, &()).unwrap_or_default(), needs: BTreeMap::new() }
    }

    pub fn has(&self, session: &Session) -> bool {
        self.holders.contains(&session.id)
    }

    /// Whether a session waits for room, and not for its plan.
    pub fn is_short_for(&self, session: &Session) -> bool {
        !self.has(session) && self.needs.contains_key(&session.terms.proposal)
    }

    /// What a proposal needs. It is estimated only once.
    pub fn weigh(&mut self, terms: &Terms, plan: &Plan) -> Footprint {
        *self.needs.entry(terms.proposal).or_insert_with(|| plan.footprint().when(terms.cold))
    }

    fn needs_of(&self, terms: &Terms) -> Footprint {
        self.needs.get(&terms.proposal).copied().unwrap_or_default()
    }

    /// The disk that is held by sessions which could seal after a new one of this name. An overdue
    /// one is parked when that opens.
    pub fn ahead_of(&self, ledger: &Ledger, committee: Committee, name: &str) -> u64 {
        let holders = self.holders.iter().filter_map(|id| ledger.sessions.get(id));
        let lasting = holders.filter(|it| !it.is_sealed() && !it.is_overdue(committee));
        lasting.filter(|it| it.terms.name != name).map(|it| self.needs_of(&it.terms).disk).sum()
    }

    /// Gives room to the `undelivered` sessions in the ledger's order, which all parties share, for as
    /// long as they fit. Each comes with whether this party works for it.
    pub fn share(
        &mut self,
        cx: &mut Cx,
        means: &Means,
        approvals: &BTreeMap<String, Terms>,
        undelivered: &[(&Session, bool)],
    ) {
        let known = undelivered.iter().map(|(it, _)| &it.terms).chain(approvals.values());
        let live: BTreeSet<_> = known.map(|terms| terms.proposal).collect();
        self.needs.retain(|proposal, _| live.contains(proposal));

        let running =
            undelivered.iter().filter(|(it, works)| it.is_running() && (*works || self.has(it)));
        let mut running: Vec<_> = running.map(|(session, _)| *session).collect();
        running.sort_by_cached_key(|session| session.rank(cx.committee));
        let first = running.first().filter(|it| it.is_sealed()).map(|it| it.id);
        let (mut holders, waiting): (Vec<&Session>, Vec<_>) =
            running.into_iter().partition(|it| self.has(it));
        for session in waiting {
            if !self.needs.contains_key(&session.terms.proposal) {
                continue;
            }
            let with_it = || holders.iter().chain([&session]).map(|it| &it.terms);
            let mut all = Footprint::default();
            for needs in with_it().map(|terms| self.needs_of(terms)) {
                all.memory = all.memory.saturating_add(needs.memory);
                all.disk = all.disk.saturating_add(needs.disk);
            }
            if !session.is_sealed() {
                let open = undelivered.iter().filter(|(_, works)| *works).map(|(it, _)| &it.terms);
                let unopened = approvals.values().filter(|it| !cx.ledger.names.contains(&it.name));
                let others = open.chain(unopened);
                let others = others.filter(|other| with_it().all(|it| it.name != other.name));
                let largest = others.map(|terms| self.needs_of(terms).disk).max();
                all.disk = all.disk.saturating_add(largest.unwrap_or(0));
            }
            // Every later result waits for it, so it does not wait for memory. A full disk would stop
            // the node at every start, but the bank's approval has kept disk for it.
            let has_disk = means.disk.is_none_or(|disk| all.disk <= disk)
                || approvals.get(&session.terms.name) == Some(&session.terms);
            let is_owed = first == Some(session.id) && has_disk;
            if !is_owed && means.shortfall(&all).is_some() {
                break;
            }
            holders.push(session);
        }

        let holders: BTreeSet<_> = holders.iter().map(|session| session.id).collect();
        if holders != self.holders {
            self.holders = holders;
            cx.changed = true;
            if self.holders.is_empty() {
                HOLDERS.remove(cx.disk, &());
            } else {
                HOLDERS.put(cx.disk, &(), &self.holders);
            }
        }
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(HOLDERS));
