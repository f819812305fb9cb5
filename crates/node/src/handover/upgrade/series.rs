//! Keeps a bank from voting for the switch while release 5 may have left one of its series on wrong tables.
//!
//! Only a probe sees the ledger, and the ledger's proof fades. So the probe notes each order that it has found
//! sound, which holds until the terms change. That takes a quorum's new orders, and each fails its bank's test run.

use super::succession::lineage_to;
use crate::{
    Error, Folder,
    files::{exists, read_text, write_json},
    standing::store,
};
use std::collections::BTreeSet;
use tidewater_base::{Digest, Disk, Roster};
use tidewater_protocol::{
    ledger::Lasting,
    membership::PATIENCE_S,
    series::{DOCUMENTS, TermsId},
    this_release,
};

#[derive(Clone, Default, PartialEq, serde::Serialize, serde::Deserialize)]
struct Noted {
    /// The digests of an order, and of the terms that were in force.
    orders: BTreeSet<(Digest, Digest)>,
    /// Until then the last test run may lead to the switch. A node that unstaged would not follow its own vote.
    votes_until_unix_s: u64,
}

impl Noted {
    /// Whether a probe has seen this order under its own terms, if those may be in force. The archive gets
    /// their document only once they are, but may keep it for longer.
    fn covers(&self, disk: &mut dyn Disk, order: Digest, terms: TermsId) -> bool {
        terms.publisher.is_none()
            || !DOCUMENTS.contains(disk, &terms.digest)
            || self.orders.contains(&(order, terms.digest))
    }
}

/// Without the file, every order is checked again.
fn noted(folder: &Folder) -> Noted {
    read_text(&folder.sound_orders_path())
        .ok()
        .and_then(|text| serde_json::from_str(&text).ok())
        .unwrap_or_default()
}

/// Checks the series of each of the bank's orders, and notes the order.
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
    let is_voting = tidewater_clock::unix().as_secs() < before.votes_until_unix_s
        && exists(&folder.staged_path())?;
    for (digest, order) in store::all(disk) {
        let prefix = &order.timetable.prefix;
        let Some(series) = state.series.get(prefix) else { continue };
        let was_proven = !sound.orders.insert((digest, series.terms.digest));
        let own = order.named.terms;
        if own != series.terms {
            let orders = || state.decisions.orders(prefix);
            // Its terms then come into force only by the new orders of over t banks.
            if orders().filter(|it| it.2.terms == own).count() <= roster.committee().t() {
                sound.orders.insert((digest, own.digest));
            }
            let is_shut_out = order.previous == Some(series.terms.digest)
                && orders().any(|it| it.2.document == digest)
                && series.may_have_returned(&state.decisions, prefix, roster.committee());
            if !was_proven && (is_shut_out || !sound.covers(disk, digest, own)) {
                return Err(Error::Start(format!(
                    "this bank's order for {prefix} names terms that are not in force, and cannot wait \
                     for them across the switch. Finish that change first, or set the order with the \
                     terms in force until the switch. Then stage again"
                )));
            }
        }
        if !(was_proven && is_voting) {
            let checked =
                series.check_for_switch((&state.decisions, prefix), roster, disk, was_proven);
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
    let mut sound = noted(folder);
    for (digest, order) in store::all(disk) {
        if !sound.covers(disk, digest, order.named.terms) {
            return Err(Error::Start(format!(
                "the order or the terms of {} have changed since this release was staged; stage it again",
                order.timetable.prefix
            )));
        }
    }
    sound.votes_until_unix_s = tidewater_clock::unix().as_secs() + PATIENCE_S;
    if !sound.orders.is_empty() {
        write_json(&folder.sound_orders_path(), &sound)?;
    }
    Ok(())
}
