//! The epochs beyond a node's lineage. One that was away switches to each in turn. One whose bank has left never
//! does, and learns from them where today's members are.

use crate::{
    api::Epoch,
    hub::{Approved, Hub, NodeView},
};
use std::sync::Arc;
use tidewater_base::{Digest, DiskError, Roster};

/// The saved ones that follow this roster.
pub(super) fn load(hub: &Hub, last: Digest) -> Result<Vec<Arc<Approved>>, DiskError> {
    let saved = hub.archive.later_epochs()?.into_iter();
    let read =
        |epoch: Epoch| Some(Approved { roster: epoch.roster.roster().ok()?.into(), epoch }.into());
    Ok(saved.skip_while(|it| it.roster.predecessor != Some(last)).map_while(read).collect())
}

/// The roster of one of them, or of the lineage.
pub(super) fn roster(view: &NodeView, id: Digest) -> Option<Arc<Roster>> {
    match view.rosters.iter().zip(&*view.epochs).find(|it| *it.0 == id) {
        Some((_, epoch)) => epoch.roster.roster().ok().map(Arc::new),
        None => view.later.iter().map(|it| it.roster.clone()).find(|it| it.id() == id),
    }
}

/// Saves a proven epoch, if it follows the last that this node knows of.
pub(super) fn add(hub: &Hub, next: Arc<Approved>) -> Result<(), DiskError> {
    let _writing = hub.writing();
    let view = hub.view();
    let last = view.later.last().map(|it| it.roster.id()).or(view.rosters.last().copied());
    if next.roster.predecessor() == last {
        let later = [&view.later[..], &[next]].concat();
        hub.archive.set_later_epochs(&Vec::from_iter(later.iter().map(|it| it.epoch.clone())))?;
        hub.update(|view| view.later = later.into());
    }
    Ok(())
}
