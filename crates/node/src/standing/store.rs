//! Standing orders in the archive, by their digests. Only the ledger says which of them is in force.

use super::{Documents, Standing};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tidewater_base::{Digest, Disk, Mendable, Table};
use tidewater_protocol::series::Day;

pub(crate) const DOCUMENTS: Table<Digest, Standing, Mendable> = Table::secret("order-documents", 1);
/// By prefix, the published holidays that this node has seen in force of late.
pub(crate) const SEEN_HOLIDAYS: Table<(), BTreeMap<String, BTreeSet<Day>>, Mendable> =
    Table::public("seen-holidays", 1);

pub(crate) fn all(disk: &mut dyn Disk) -> Documents {
    let digests = DOCUMENTS.keys(disk);
    let read = |digest| Some((digest, Arc::new(DOCUMENTS.salvage(disk, &digest)?.hashed())));
    digests.into_iter().filter_map(read).collect()
}

#[cfg(test)]
tidewater_golden::pin!(table(DOCUMENTS), table(SEEN_HOLIDAYS));
