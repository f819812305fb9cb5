//! The readers that the terms of this member's results have named. It knows them for good.

use crate::{
    api::Problem,
    hub::{Hub, NodeView},
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tidewater_base::{Disk, Mendable, PublicKey, Table};
use tidewater_program::Reader;
use tidewater_protocol::{
    archive::{CERTIFICATES, EXPIRED, LISTING, PROPOSALS},
    without_tables,
};

const KNOWN_READERS: Table<(), KnownReaders, Mendable> = Table::public("known-readers", 1);

/// The readers of this member's results. Its listener answers no other.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct KnownReaders {
    pub keys: BTreeSet<PublicKey>,
    /// How many results have been looked at.
    pub results: u64,
    /// The indexes of those whose terms were not here, and may yet come.
    missing: BTreeSet<u64>,
}

/// Adds those of new results.
pub(crate) fn learn(hub: &Hub) -> Result<KnownReaders, Problem> {
    let saved = hub.transact(|disk| KNOWN_READERS.salvage(disk, &()))?.unwrap_or_default();
    let results = hub.view().results.len() as u64;
    let mut known = KnownReaders { keys: saved.keys.clone(), results, missing: BTreeSet::new() };
    for index in saved.missing.iter().copied().chain(saved.results..results) {
        let terms = |disk: &mut dyn Disk| {
            let place = LISTING.get(disk, &index)?.place;
            let digest = CERTIFICATES.get(disk, &place)?.statement.proposal;
            let terms = PROPOSALS.salvage_bytes(disk, &digest);
            (terms.is_some() || EXPIRED.contains(disk, &place)).then_some(terms)
        };
        let terms = hub.transact(terms)?;
        known.missing.extend(terms.is_none().then_some(index));
        if let Some(proposal) = terms.flatten().and_then(|it| without_tables(&it)) {
            known.keys.extend(Reader::all_of(&proposal.job).map(|reader| reader.key.signing));
        }
    }
    if known != saved {
        hub.transact(|disk| KNOWN_READERS.put(disk, &(), &known))?;
    }
    Ok(known)
}

/// The keys that only discarded terms may have named. The oldest result goes first.
pub(crate) fn former(disk: &mut dyn Disk) -> Option<BTreeSet<PublicKey>> {
    LISTING.get(disk, &0).filter(|first| EXPIRED.contains(disk, &first.place))?;
    Some(KNOWN_READERS.salvage(disk, &())?.keys).filter(|keys| !keys.is_empty())
}

/// The readers of the nights that this bank has approved. Such a night may end without a result, and its
/// readers must then be told so by any member.
pub(crate) fn expected(view: &NodeView) -> BTreeSet<PublicKey> {
    let readers = view.plans.values().flat_map(|(_, plan)| Reader::all_of(plan.job()));
    readers.map(|reader| reader.key.signing).collect()
}

#[cfg(test)]
tidewater_golden::pin!(table(KNOWN_READERS));
