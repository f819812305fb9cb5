//! What the engine is told of the rosters before its own.

use crate::{Error, hub::Hub};
use std::sync::Arc;
use tidewater_base::{DiskError, Identity, Roster};
use tidewater_protocol::{AnyTransfer, EpochChange, PastEpoch};

/// The certified change that names the state which a roster's ledger starts from.
pub(super) fn change_into(hub: &Hub, roster: &Roster) -> Result<Option<EpochChange>, Error> {
    let mut signed = hub.archive.epochs()?.into_iter().filter_map(|epoch| epoch.succession);
    Ok(signed.find_map(|signed| match signed.statement {
        AnyTransfer::Epoch(change) if change.successor == roster.id() => Some(change),
        _ => None,
    }))
}

/// Every roster so far, whether or not this bank was a member.
pub(super) fn lineage(hub: &Hub) -> Result<Vec<Arc<Roster>>, Error> {
    let rosters =
        hub.archive.epochs()?.into_iter().map(|epoch| epoch.roster.roster().map(Arc::new));
    Ok(rosters.collect::<Result<_, _>>().map_err(DiskError)?)
}

/// The earlier rosters that had a member of this bank's name, oldest first. If the bank has left,
/// its `present` one is the last of them.
pub(super) fn epochs(
    hub: &Hub,
    present: &Identity,
    has_left: bool,
) -> Result<Vec<PastEpoch>, Error> {
    let lineage = hub.archive.epochs()?;
    let name = &present.roster.cards()[present.me].name;
    let mut past = Vec::new();
    for (at, [epoch, next]) in lineage.array_windows().enumerate() {
        let roster = Arc::new(epoch.roster.roster().map_err(DiskError)?);
        let is_present = roster.id() == present.roster.id();
        if is_present && !has_left {
            break;
        }
        let identity = hub.folder.identity_in(roster.clone())?;
        let by_name = roster.cards().iter().position(|card| card.name == *name);
        if let Some(me) = identity.as_ref().map(|identity| identity.me).or(by_name) {
            let last = next.succession.as_ref().map(|signed| signed.statement.last());
            let secrets = identity.map(|identity| identity.secrets);
            // The next upgrade says which release this roster served under.
            let upgrade = lineage[at + 1..].iter().find_map(|later| later.roster.step());
            let unpad = upgrade.and_then(|upgrade| tidewater_upgrade::unpad(upgrade.from));
            past.push(PastEpoch { roster, me, secrets, last, unpad });
        }
        if is_present {
            break;
        }
    }
    Ok(past)
}
