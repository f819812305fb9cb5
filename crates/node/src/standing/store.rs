//! Standing orders in the archive, by their digests. Only the ledger says which of them is in force.

use super::{Documents, Standing};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_base::{Digest, Disk, Table};
use tidewater_protocol::decisions::Extent;

pub(crate) const DOCUMENTS: Table<Digest, Standing> = Table::secret("order-documents", 1);
pub(crate) const IMPORTS: Table<(), Imports> = Table::public("order-imports", 1);

/// What an upgrade found the old ledger to list. It counts only if it is the bank's first import.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Imports {
    /// The orders' prefixes and digests.
    pub orders: Vec<(String, Digest)>,
    /// The nights that the bank had cancelled, which those orders must not approve.
    pub cancelled: Vec<String>,
    /// How far this disk's copy of that ledger went.
    pub extent: Option<Extent>,
}

pub(crate) fn all(disk: &mut dyn Disk) -> Documents {
    let digests = DOCUMENTS.keys(disk);
    let read =
        |digest| Some((digest, Arc::new(Standing { digest, ..DOCUMENTS.get(disk, &digest)? })));
    digests.into_iter().filter_map(read).collect()
}

#[cfg(test)]
tidewater_golden::pin!(table(DOCUMENTS), table(IMPORTS));
