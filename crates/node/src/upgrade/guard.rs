//! The sessions that an upgrade interrupts only on the operator's word.
//!
//! A member files its own book again when an interrupted session is run again. A filer runs no node:
//! it would keep a receipt for a night that never ends, and not know.

use crate::{Error, Folder};
use tidewater_protocol::{Proposal, inheritance::Unfinished};

/// Whether filers may hold receipts for a session of release `from`: whether its job has a register.
/// The first two releases had no filers.
fn may_hold_filers_receipts(from: u32, proposal: &Proposal) -> bool {
    from > 2 && proposal.job.axes.contains_key("filer")
}

/// The unfinished sessions that hold an upgrade up, since `node.toml` does not list them.
pub(super) fn unreleased(
    folder: &Folder,
    from: u32,
    unfinished: &[Unfinished],
) -> Result<Vec<String>, Error> {
    let released = folder.config()?.may_interrupt;
    let proposals = unfinished.iter().map(|session| &session.proposal);
    let guarded = proposals.filter(|proposal| may_hold_filers_receipts(from, proposal));
    let names = guarded.map(|proposal| proposal.name.clone());
    Ok(names.filter(|name| !released.contains(name)).collect())
}

/// Refuses an upgrade that would drop filers' receipts.
pub(super) fn check(folder: &Folder, from: u32, unfinished: &[Unfinished]) -> Result<(), Error> {
    let names = unreleased(folder, from, unfinished)?;
    if names.is_empty() {
        return Ok(());
    }
    let cause = format!(
        "filers may hold receipts for {names:?}, which an upgrade would void. Finish or cancel \
         those sessions with the release that opened them. To void the receipts all the same, set \
         may_interrupt = {names:?} in node.toml"
    );
    Err(Error::file(folder.path(), cause))
}
