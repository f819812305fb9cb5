//! The books of a bank that has left, whose results no member has given it.
//!
//! Nothing would tell it that none ever will, so it cannot keep them readable. It seals them to its recovery
//! key, as records that only this disk holds. If a result comes after all, `recover` gives its report the book.

use super::read::is_discarded;
use crate::{
    api::Problem,
    hub::{Hub, NodeView},
};
use bytes::Bytes;
use tidewater_base::{Digest, Mendable, Raw, Table, codec};
use tidewater_protocol::{
    name_digest,
    records::{Content, Sealer},
};

/// The readable copies of this bank's figures, by the digest of the session's name and a number for each submission.
pub(super) const BOOKS: Table<(Digest, u64), Vec<i128>, Mendable> = Table::secret("report-book", 1);
/// Under the keys that their readable copies had.
pub(super) const SEALED_BOOKS: Table<(Digest, u64), Raw, Mendable> =
    Table::secret("sealed-book", 1);

fn id(key: &(Digest, u64)) -> Digest {
    Digest::of("tidewater 1 sealed book", key)
}

pub(super) fn seal(hub: &Hub, key: (Digest, u64)) -> Result<(), Problem> {
    let Some(figures) = hub.transact(|disk| BOOKS.salvage(disk, &key))? else { return Ok(()) };
    let sealed = hub.sealer().seal(&codec::encode(&Content::Book(key, figures)));
    hub.transact(|disk| SEALED_BOOKS.put_bytes(disk, &key, sealed.into()))
}

/// Each one's id, with the name of its session if that has a result here.
pub(crate) fn list(hub: &Hub) -> Result<Vec<(Digest, Option<String>)>, Problem> {
    let view = hub.view();
    let names = || view.results.iter().map(|result| &result.name);
    let named =
        |key: (Digest, u64)| (id(&key), names().find(|it| name_digest(it) == key.0).cloned());
    Ok(hub.transact(|disk| SEALED_BOOKS.keys(disk))?.into_iter().map(named).collect())
}

/// The one with this id.
pub(crate) fn read(hub: &Hub, wanted: Digest) -> Result<Option<Bytes>, Problem> {
    hub.transact(|disk| {
        let key = SEALED_BOOKS.keys(disk).into_iter().find(|key| id(key) == wanted)?;
        SEALED_BOOKS.salvage_bytes(disk, &key)
    })
}

/// Takes one that has been opened. It is sealed again if its result is still missing.
pub(crate) fn put_back(hub: &Hub, key: (Digest, u64), figures: &Vec<i128>) -> Result<(), Problem> {
    hub.transact(|disk| {
        BOOKS.put(disk, &key, figures);
        SEALED_BOOKS.remove(disk, &key);
    })
}

/// Erases those that no report can use. The node may be sure that it has all its results.
pub(super) fn erase_spent(hub: &Hub, view: &NodeView, is_sure: bool) -> Result<(), Problem> {
    for key in hub.transact(|disk| SEALED_BOOKS.keys(disk))? {
        let is_spent = match view.results.iter().rfind(|it| name_digest(&it.name) == key.0) {
            Some(result) => result.abandoned || is_discarded(hub, result)?,
            None => is_sure,
        };
        if is_spent {
            hub.transact(|disk| SEALED_BOOKS.remove(disk, &key))?;
        }
    }
    Ok(())
}

#[cfg(test)]
tidewater_golden::pin!(raw(SEALED_BOOKS));
