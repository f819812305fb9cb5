//! The ledger's count of a session's stock is within its terms, and each honest disk is within that count.

use super::{Breach, Promise};
use tidewater_base::{Committee, Disk, MemoryDisk};
use tidewater_protocol::{
    BLOBS, Ledger, Limits, SHARES,
    ledger::{Lot, Session},
    preprocessing::{DRAFTS, item_places},
};

/// Every session's stock leaves its reserve the room to finish any one lot.
pub(super) fn within_terms(
    committee: Committee,
    limits: &Limits,
    ledger: &Ledger,
) -> Result<(), Breach> {
    for session in ledger.sessions.values().filter(|it| !it.has_left_its_reserve(limits)) {
        let lots = lots_of_stock(session).map(|lot| lot.disk_until_finished(committee));
        let count = session.stock_disk(committee) + lots.max().unwrap_or(0);
        let lent = if session.preprocessing.is_narrowed { 0 } else { session.terms.disk.lent };
        let (name, reserve) = (&session.terms.name, session.run_bytes() + lent);
        let why = || format!("the stock of {name} takes {count} bytes of a reserve of {reserve}");
        Promise::Robustness.require(count <= reserve, why)?;
    }
    Ok(())
}

fn lots_of_stock(session: &Session) -> impl Iterator<Item = &Lot> {
    session.preprocessing.lots.values().filter(|lot| !lot.is_masks())
}

/// Holds one party's disk against its own ledger.
#[derive(Default)]
pub(crate) struct DiskCheck {
    /// The least that the disk has held since it was last looked through.
    least: usize,
}

impl DiskCheck {
    /// Call it after each turn. To look through a disk takes long, so that waits until it has grown by a 32nd.
    pub fn follow(
        &mut self,
        committee: Committee,
        ledger: &Ledger,
        disk: &mut MemoryDisk,
    ) -> Result<(), Breach> {
        let size = disk.size();
        self.least = self.least.min(size);
        if size <= self.least + self.least / 32 {
            return Ok(());
        }
        self.least = size;
        ledger.sessions.values().try_for_each(|session| within_count(committee, session, disk))
    }
}

/// What the ledger no longer names is erased a little later, and is not counted here.
fn within_count(
    committee: Committee,
    session: &Session,
    disk: &mut MemoryDisk,
) -> Result<(), Breach> {
    let mut saved = |shelf: &str, id: u64| {
        let key = ((session.id.0, shelf.to_owned()), id);
        [SHARES, BLOBS].iter().find_map(|table| disk.len_of(&table.path(&key)))
    };
    let attempt = &session.online.attempt;
    let (mut count, mut bytes) = (session.stock_disk(committee), 0);
    let gone = attempt.beyond_replay();
    for lot in lots_of_stock(session) {
        if saved("shelved", lot.id.0).is_none() {
            count += lot.disk_until_finished(committee);
        }
        let dealings = lot.dealings.values().map(|id| &session.avss.dealings[id]);
        let dispersed = dealings.clone().flat_map(|dealing| dealing.dispersed.values().copied());
        let blobs = dispersed.chain(lot.products().map(|(_, blob)| blob));
        let spans = attempt.tape.iter().find(|entry| entry.lot == lot.id).map(|it| &it.spans);
        let is_gone =
            |item| spans.and_then(|it| it.get(&item)).is_some_and(|it| it.end <= gone.get(item));
        let items = item_places(lot).filter(|(item, _)| !is_gone(*item));
        let places = (dealings.flat_map(|it| [("header", it.id.0), ("delta", it.id.0)]))
            .chain(blobs.flat_map(|id| [("fragment", id.0), ("blob", id.0)]))
            .chain(items.map(|(_, place)| ("items", place)))
            .chain([(DRAFTS, lot.id.0)]);
        bytes += places.filter_map(|(shelf, id)| saved(shelf, id)).sum::<usize>();
    }
    let checkpoints = session.blobs.range(attempt.replayable_blobs());
    bytes += checkpoints.filter_map(|(id, _)| saved("fragment", id.0)).sum::<usize>();
    let name = &session.terms.name;
    let why =
        || format!("a disk has {bytes} bytes of {name}'s stock, and its ledger counts {count}");
    Promise::Robustness.require(bytes as u64 <= count, why)
}
