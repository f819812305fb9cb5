//! On which terms the last sessions that ended unsealed had opened, and where among the seals they ended.
//!
//! The ledger has that for its own roster. The node keeps a copy, which outlasts a change of roster.

use crate::{
    api::{EndedNight, Problem, ResultSummary},
    hub::{Hub, NodeView, blocking},
};
use std::sync::Arc;
use tidewater_base::{Digest, Mendable, Table};
use tidewater_protocol::ledger::Ended;

/// Each with the fingerprint of its roster, oldest first.
const LAST_ENDED: Table<(), Vec<(Digest, Ended)>, Mendable> = Table::public("last-ended", 1);
const MAX_KEPT: usize = 256;

impl NodeView {
    /// What this node knows of the session of this name, if it has ended unsealed, with its roster.
    pub(super) fn ended(&self, name: &str) -> Option<(Digest, &Ended)> {
        let saved = self.orders.ended.iter().map(|(roster, it)| (*roster, it));
        self.ended_in_ledger().chain(saved).find(|(_, it)| it.name == name)
    }

    fn ended_in_ledger(&self) -> impl Iterator<Item = (Digest, &Ended)> {
        let roster = self.service.as_ref().map(|service| service.identity.roster.id());
        self.engine.last_ended.iter().filter_map(move |it| Some((roster?, it)))
    }

    /// The last session that ended unsealed, however it was approved, unless a result has followed.
    pub(crate) fn last_ended(&self) -> Option<EndedNight> {
        let newest = self.engine.last_ended.iter().next_back();
        let name = &newest.or(self.orders.ended.last().map(|(_, it)| it))?.name;
        let is_last = !self.latest().is_some_and(|latest| self.follows_the_end(latest, name));
        let cause = self.ending(name).filter(|_| is_last)?.to_string();
        Some(EndedNight { name: name.clone(), cause, is_last })
    }

    /// Whether a result is known to have been sealed after the session of this name ended.
    pub(super) fn follows_the_end(&self, result: &ResultSummary, name: &str) -> bool {
        let place = |roster| self.rosters.iter().rposition(|other| *other == roster);
        match self.ended(name) {
            Some((roster, ended)) => {
                (place(result.roster), result.sequence) >= (place(roster), ended.sealed)
            }
            None => !self.has_opened(name) && self.rosters.last() == Some(&result.roster),
        }
    }
}

/// Copies the ledger's new endings. The first call also reads those that were saved.
pub(super) async fn save(hub: &Arc<Hub>, view: &NodeView, is_first: bool) -> Result<(), Problem> {
    let is_saved = |name: &str| view.orders.ended.iter().any(|(_, it)| it.name == name);
    let new = view.ended_in_ledger().filter(|(_, it)| !is_saved(&it.name));
    let new = Vec::from_iter(new.map(|(roster, it)| (roster, it.clone())));
    if new.is_empty() && !is_first {
        return Ok(());
    }
    let hub = hub.clone();
    blocking(move || {
        let all = hub.transact(|disk| {
            let mut all = LAST_ENDED.salvage(disk, &()).unwrap_or_default();
            if !new.is_empty() {
                all.retain(|old| !new.contains(old));
                all.extend(new);
                all.drain(..all.len().saturating_sub(MAX_KEPT));
                LAST_ENDED.put(disk, &(), &all);
            }
            all
        })?;
        hub.update(|view| view.orders.ended = Arc::new(all));
        Ok(())
    })
    .await
}

#[cfg(test)]
tidewater_golden::pin!(table(LAST_ENDED));
