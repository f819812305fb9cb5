//! Standing orders in the archive, by their digests. Only the ledger says which of them is in force.

use super::{Documents, Standing};
use std::sync::Arc;
use tidewater_base::{Digest, Disk, Mendable, Table};

pub(crate) const DOCUMENTS: Table<Digest, Standing, Mendable> = Table::secret("order-documents", 1);

pub(crate) fn all(disk: &mut dyn Disk) -> Documents {
    let digests = DOCUMENTS.keys(disk);
    let read = |digest| Some((digest, Arc::new(DOCUMENTS.salvage(disk, &digest)?.hashed())));
    digests.into_iter().filter_map(read).collect()
}

#[cfg(test)]
tidewater_golden::pin!(table(DOCUMENTS));
