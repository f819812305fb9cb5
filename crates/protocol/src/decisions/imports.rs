//! What a bank had before it had decisions.
//!
//! An upgrade reads that from the bank's own copy of the earlier release's ledger, which may be a
//! backup's. So each member says how far its copy goes. A bank imports its list only once a quorum's copies go no
//! further, since every quorum has an honest member that heard its last word. It drops the list only once no
//! such quorum can come. Until either, nothing on the list is in force, and the owner may decide it anew.

use super::{Decisions, Extent, Subject, Value, Vote};
use crate::MAX_IMPORTS;
use tidewater_base::Roster;

/// What a node offers to import.
#[derive(Clone, Debug, Default)]
pub struct Import {
    /// What no earlier ledger could list.
    pub unlisted: Vec<(Subject, Value)>,
    /// What its copy of the earlier ledger lists.
    pub listed: Vec<(Subject, Value)>,
    /// How far that copy goes, if it has one.
    pub extent: Option<Extent>,
}

impl Import {
    /// The bank's next vote, unless it is to wait for the others' extents.
    pub(super) fn vote(&self, decisions: &Decisions, roster: &Roster, bank: &str) -> Option<Vote> {
        let own = decisions.of(bank);
        if own.has_imported() {
            return None;
        }
        if let (Some(extent), None) = (&self.extent, &own.extent) {
            return Some(Vote::Extent(extent.clone()));
        }
        let rows = Vec::from_iter(roster.cards().iter().map(|card| decisions.of(&card.name)));
        let extents = || rows.iter().filter_map(|row| row.extent.as_ref());
        let (t, quorum) = (roster.committee().t(), roster.committee().quorum());
        let is_current = match &self.extent {
            Some(own) if !self.listed.is_empty() => {
                let vouches = |other: &&Extent| {
                    other.roster == own.roster && other.lists.get(bank) <= own.lists.get(bank)
                };
                let vouchers = extents().filter(vouches).count();
                let heard = rows.iter().filter(|row| row.extent.is_some() || row.has_imported());
                if vouchers < quorum && heard.count() - vouchers <= t {
                    return None;
                }
                vouchers >= quorum
            }
            // Its folder is from before any ledger listed these. It is behind if an honest member's is not.
            _ => extents().count() <= t,
        };
        let all = self.unlisted.iter().chain(self.listed.iter().filter(|_| is_current));
        Some(Vote::Import(all.take(MAX_IMPORTS).cloned().collect()))
    }
}
