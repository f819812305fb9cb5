//! What a node learns from the others while it enters the first epoch. An earlier release may have
//! certified more than this node's folder shows.

use super::{approval::proven, lineage::Lineage, notices::successor_in};
use crate::{
    Folder,
    api::{self, Epoch, ResultSummary},
    driver::{membership, port_settings},
    handover::notice::Notice,
};
use std::{
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};
use tidewater_base::{Release, Roster, Upgrade};
use tidewater_net::{Event, Port};
use tidewater_protocol::AnyTransfer;

/// Several handshakes' time on the slowest links. Each member sends the proof as soon as its link is up.
const PATIENCE: Duration = Duration::from_secs(5);
/// Time for a founding, if some member says that it has begun to upgrade. Banks upgrade at about the same time.
const PATIENCE_WITH_OTHERS: Duration = Duration::from_secs(120);

/// The epochs that `epoch` leads to, while an upgrade is not certified.
///
/// If an earlier release certified a change of roster, or an upgrade, that only some members
/// saved, they derive different upgrades. A member follows that change when it hears of it, and
/// goes back if the upgrade of the earlier roster is certified first. A certified upgrade to
/// this release is final.
pub(super) fn amended(
    lineage: &Lineage,
    epoch: &Epoch,
    results: &[ResultSummary],
) -> Option<Vec<Epoch>> {
    let upgraded = lineage.rosters.len().checked_sub(2).filter(|_| lineage.inherits())?;
    let from = lineage.rosters.iter().position(|old| epoch.roster.predecessor == Some(old.id()))?;
    let has_served = results.iter().any(|result| result.roster == lineage.rosters[upgraded].id());
    let own = lineage.current().upgrade()?;
    // The release that the epoch leads to. A change of members stays within the earlier one.
    let reached = epoch.roster.step().map_or(own.from, |step| step.to);
    let is_final = reached == own.to;
    // It takes the place of the roster that we upgraded, which must have delivered nothing.
    let is_sibling = is_final && from + 1 == upgraded && !has_served;
    // It follows the roster that we upgraded.
    let is_next = from == upgraded && reached <= own.to;
    if !(is_next || is_sibling) || proven(&lineage.rosters[from], epoch).is_err() {
        return None;
    }
    let mut epochs = [&lineage.epochs[..=from], std::slice::from_ref(epoch)].concat();
    if !is_final {
        let next = epoch.roster.roster().ok()?.upgraded(Upgrade { from: reached, ..own });
        epochs.push(Epoch { roster: (&next).into(), succession: None });
    }
    Some(epochs)
}

/// The same from a notice, which is all that members give once they have gone on to a later release.
///
/// The transfer into this release names no rulebook, and taking it shuts the earlier release out. So it is
/// taken only once the next transfer shows that `own` is the right build, or will never serve.
pub(super) fn amended_by_notice(
    lineage: &Lineage,
    notice: &[u8],
    own: Release,
    results: &[ResultSummary],
) -> Option<Vec<Epoch>> {
    let epochs = api::Notice::epochs_in(notice);
    let amended = Lineage::of(epochs.iter().find_map(|it| amended(lineage, it, results))?).ok()?;
    if amended.inherits() {
        return Some(amended.epochs);
    }
    let next = successor_in(notice, amended.current())?.succession?.statement;
    let AnyTransfer::Epoch(next) = next else { return None };
    (next.release > own.number || next.rulebook == own.rulebook).then_some(amended.epochs)
}

/// Whether the folder's history, or else a member, proves that a quorum has ended this roster.
///
/// The disk of a node that was away in mid-night says that the earlier release must go on, and that
/// release may have no peers left. So it asks this before it refuses to upgrade.
pub(crate) fn has_ended(folder: &Folder, release: Release, roster: Roster) -> bool {
    let roster = Arc::new(roster);
    let is_proof = |epoch: &Epoch| proven(&roster, epoch).is_ok();
    folder.history().unwrap_or_default().iter().any(is_proof)
        || listen(folder, release, roster.clone(), is_proof).is_some()
}

fn listen(
    folder: &Folder,
    release: Release,
    roster: Arc<Roster>,
    is_proof: impl Fn(&Epoch) -> bool,
) -> Option<()> {
    let (config, own) = (folder.config().ok()?, folder.identity_in(roster.clone()).ok()??);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
    let port = Port::open(port_settings(&config, own.committee().n)).ok()?;
    // Each event holds a permit of its link, which bounds this queue.
    let (sender, events) = mpsc::channel();
    let membership = membership(&config, release, &roster, own.me, own.secrets.link_key());
    let network = port.join(membership, move |event| drop(sender.send(event)));
    let (began, mut patience, mut is_shown) = (Instant::now(), PATIENCE, false);
    while !is_shown
        && let Some(left) = patience.checked_sub(began.elapsed())
        && let Ok(event) = events.recv_timeout(left)
    {
        let Event::Message { bytes, .. } = event else { continue };
        match Notice::decode(&bytes) {
            Some(Notice::Successor(epoch)) => is_shown = is_proof(&epoch),
            Some(Notice::Upgrading) => patience = PATIENCE_WITH_OTHERS,
            _ => {}
        }
    }
    if let Ok(network) = network {
        runtime.block_on(network.close());
    }
    runtime.block_on(port.close());
    is_shown.then_some(())
}
