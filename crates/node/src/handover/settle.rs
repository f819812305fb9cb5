//! Makes the archive, the folder and the view agree on the rosters.
//!
//! A switch has one commit point, when the new epoch enters the archive. [`settle`] repeats
//! whatever follows it at every start.

use super::{
    later,
    lineage::Lineage,
    reconcile::{Found, Misfit, Reconciled},
};
use crate::{
    Error, Folder,
    api::Epoch,
    archive::{ACCUSATIONS, BANK},
    folder::release,
    handover::upgrade::erase_earlier_stores,
    hub::{Approved, Hub},
};
use std::{collections::BTreeSet, fs, sync::Arc};
use tidewater_base::{Digest, Identity, Release, Roster};
use tidewater_protocol::AnyTransfer;

/// Returns the lineage, and this bank's place in the roster in service.
pub(super) fn settle(hub: &Hub, own: Release) -> Result<(Lineage, Option<Identity>), Error> {
    let (folder, view) = (&hub.folder, hub.view());
    let name_of = |place: &Identity| place.roster.cards()[place.me].name.clone();
    let found = Found {
        written: folder.roster()?.into(),
        // A damaged history proves nothing, and is written anew.
        history: folder.history().unwrap_or_default(),
        keeper: hub.archive.transact(|disk| BANK.get(disk, &()))?,
        results: &view.results,
        stores: stores(folder)?,
        name_in: &|roster| Ok(folder.identity_in(roster.clone())?.as_ref().map(name_of)),
    };
    let saved = hub.archive.epochs()?;
    let Reconciled { lineage, next, is_older_than_files } =
        found.reconcile(saved.clone()).map_err(|misfit| refusal(folder, misfit))?;

    let steps = lineage.rosters.iter().filter_map(|roster| roster.upgrade());
    if let Some(later) =
        steps.map(|step| step.to).chain(lineage.release()).max().filter(|later| *later > own.number)
    {
        return Err(Error::Start(format!(
            "this folder's roster runs release {later}, and this is release {}; install that, and write {later} to the file `release`",
            own.number
        )));
    }
    if lineage.epochs != saved {
        hub.archive.set_epochs(&lineage.epochs)?;
    }
    erase_earlier_stores(folder, own)?;
    erase_stores(folder, |store| lineage.past().any(|(roster, _)| roster.id() == store))?;
    // A binary that merely stands in for a missing one leaves the folder to that.
    let is_in_service = lineage.release() == Some(own.number);
    if release::of(folder.path()).is_none_or(|named| named != own.number && is_in_service) {
        release::set(folder.path(), own.number)?;
    }
    let identity = folder.identity_in(lineage.current().clone())?;
    if !is_older_than_files {
        if found.written.id() != lineage.current().id() {
            folder.set_roster(lineage.current())?;
        }
        folder.set_history(&lineage.epochs)?;
    }
    let bank = identity.as_ref().map(name_of);
    if let Some(bank) = bank.as_ref().filter(|_| bank != found.keeper) {
        hub.archive.transact(|disk| BANK.put(disk, &(), bank))?;
    }
    publish(hub, &lineage, next)?;
    Ok((lineage, identity))
}

/// [`settle`] for a node that may have an old backup's history, and only its bank's latest keys. If the roster
/// names the bank by a key that is gone, it fetches the history up to a roster that has one of those keys.
/// `ask` gives the proven epoch that follows a roster, and may call as the bank's last place.
pub(super) fn settle_at_own_key(
    hub: &Hub,
    own: Release,
    ask: impl Fn(&Identity, &Roster) -> Option<Epoch>,
) -> Result<(Lineage, Option<Identity>), Error> {
    let (folder, (lineage, identity)) = (&hub.folder, settle(hub, own)?);
    if identity.is_none()
        && let Some(last) = lineage.last_place(folder)?.filter(|last| lineage.names(last))
        && folder.has_key_beyond(&lineage.rosters)?
    {
        let (mut epochs, mut newest) = (lineage.epochs.clone(), lineage.current().clone());
        while let Some(next) = ask(&last, &newest) {
            newest = next.roster.roster().map_err(Error::Start)?.into();
            epochs.push(next);
            if folder.identity_in(newest.clone())?.is_some() {
                folder.set_history(&epochs)?;
                return settle(hub, own);
            }
        }
    }
    Ok((lineage, identity))
}

fn refusal(folder: &Folder, misfit: Misfit) -> Error {
    let cause = match misfit {
        Misfit::Unreadable(cause) => return cause,
        Misfit::NoCard => return folder.no_card().into(),
        Misfit::Keeper(keeper) => format!(
            "it belongs to the member {keeper:?}. Restore this bank's own, or move it away to start afresh"
        ),
        Misfit::Roster(roster) => format!(
            "it belongs to roster {} of {:?}, not to the one in roster.json. Restore that file, or \
             move this folder away to start afresh",
            roster.id(),
            roster.name()
        ),
    };
    Error::file(folder.data_path(), cause)
}

/// Shows the rest of the node the lineage, and the roster that is to follow it.
fn publish(hub: &Hub, lineage: &Lineage, next: Option<Epoch>) -> Result<(), Error> {
    let current = lineage.current().id();
    let old_liars = hub.archive.transact(|disk| ACCUSATIONS.get(disk, &current))?;
    let approved = next.or(hub.archive.approved_epoch()?);
    let successor = approved.filter(|epoch| epoch.roster.predecessor == Some(current));
    let successor = successor.and_then(|epoch| {
        let roster = Arc::new(epoch.roster.roster().ok()?);
        Some(Arc::new(Approved { roster, epoch }))
    });
    let unlisted =
        lineage.past().filter(|(_, next)| match next.succession.as_ref().map(|it| &it.statement) {
            Some(AnyTransfer::Earlier(own)) => own.names.is_none(),
            end => end.is_none(),
        });
    let _writing = hub.writing();
    let later = later::load(hub, current)?;
    hub.update(|view| {
        view.later = later.into();
        view.unlisted = Arc::new(unlisted.map(|(roster, _)| roster.id()).collect());
        view.successor = successor;
        view.epochs = lineage.epochs.clone().into();
        view.awaits_transfer = lineage.awaits_transfer();
        view.rosters = Arc::new(lineage.rosters.iter().map(|roster| roster.id()).collect());
        view.old_liars = old_liars.unwrap_or_default().into();
    });
    Ok(())
}

/// Commits to the next epoch.
pub(super) fn switch(hub: &Hub, old: Digest, next: Epoch) -> Result<(), Error> {
    let transfer = &next.succession.as_ref().expect("only a proven epoch is switched to").statement;
    // Only now is it sure that no other roster that was founded here will ever serve.
    erase_stores(&hub.folder, |store| store != old && store != transfer.successor())?;
    let mut epochs = hub.archive.epochs()?;
    epochs.push(next);
    Ok(hub.archive.set_epochs(&epochs)?)
}

/// The rosters that have a store in the data folder.
pub(crate) fn stores(folder: &Folder) -> Result<BTreeSet<Digest>, Error> {
    let data = folder.data_path();
    let mut stores = BTreeSet::new();
    for entry in fs::read_dir(&data).map_err(|cause| Error::io(&data, cause))? {
        let name = entry.map_err(|cause| Error::io(&data, cause))?.file_name();
        let mut roster = Digest::default();
        let decoded = hex::decode_to_slice(name.as_encoded_bytes(), &mut roster.0);
        stores.extend(decoded.ok().map(|()| roster).filter(|it| name == *it.to_string()));
    }
    Ok(stores)
}

fn erase_stores(folder: &Folder, is_spent: impl Fn(Digest) -> bool) -> Result<(), Error> {
    let spent = stores(folder)?.into_iter().filter(|roster| is_spent(*roster));
    spent
        .map(|roster| folder.store_path(roster))
        .try_for_each(|store| fs::remove_dir_all(&store).map_err(|cause| Error::io(&store, cause)))
}
