//! Keeps a bank from voting for the switch while release 5 may have left one of its series on wrong tables.
//!
//! Only a probe sees the ledger, and the ledger's proof fades. So the probe notes each order that it has found
//! sound, which holds until the terms change. That takes a quorum's new orders, and each fails its bank's test run.

use super::succession::lineage_to;
use crate::{
    Error, Folder,
    files::{read_text, write_json},
    standing::store,
};
use std::collections::BTreeSet;
use tidewater_base::{Digest, Disk, Roster};
use tidewater_protocol::{ledger::Lasting, series::DOCUMENTS, this_release};

/// The digests of an order, and of the terms that were in force.
type Noted = BTreeSet<(Digest, Digest)>;

/// Without the file, every order is checked again.
fn noted(folder: &Folder) -> Noted {
    read_text(&folder.sound_orders_path())
        .ok()
        .and_then(|text| serde_json::from_str(&text).ok())
        .unwrap_or_default()
}

/// Checks the series of each of the bank's orders that is not yet noted, and notes it.
pub(super) fn vouch(
    folder: &Folder,
    roster: &Roster,
    state: &Lasting,
    disk: &mut dyn Disk,
) -> Result<(), Error> {
    // Once a quorum has switched, this node's state may be an old one, and nothing can change it.
    if lineage_to(this_release()?, folder, disk, &|_| None)?.is_some() {
        return Ok(());
    }
    let before = noted(folder);
    let mut sound = before.clone();
    for (digest, order) in store::all(disk) {
        let prefix = &order.timetable.prefix;
        if let Some(series) = state.series.get(prefix).filter(|it| it.terms.publisher.is_some())
            && sound.insert((digest, series.terms.digest))
        {
            let checked = series.check_for_switch((&state.decisions, prefix), roster, disk);
            checked.map_err(|cause| needs_review(prefix, &cause))?;
        }
    }
    if sound != before {
        write_json(&folder.sound_orders_path(), &sound)?;
    }
    Ok(())
}

fn needs_review(prefix: &str, cause: &str) -> Error {
    Error::Start(format!(
        "the series {prefix} needs a fresh review: {cause}. Once a night has been due under the present \
         terms, have the publisher publish the right tables under a new revision. Then read them with \
         `tidewater schedule review {prefix} --revision N --out DIR` at a quorum of banks, and stage \
         again. Without the publisher, move to a fixed catalogue or clear the orders until the switch"
    ))
}

/// Refuses if an order with a publisher has been set since the last probe, or its terms have come into force.
pub(super) fn check_vouched(folder: &Folder, disk: &mut dyn Disk) -> Result<(), Error> {
    let sound = noted(folder);
    for (digest, order) in store::all(disk) {
        // The archive gets the document of terms only once they are in force.
        let terms = order.named.terms;
        if terms.publisher.is_some()
            && DOCUMENTS.contains(disk, &terms.digest)
            && !sound.contains(&(digest, terms.digest))
        {
            return Err(Error::Start(format!(
                "the order or the terms of {} have changed since this release was staged; stage it again",
                order.timetable.prefix
            )));
        }
    }
    Ok(())
}
