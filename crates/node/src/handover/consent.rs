//! Whether a bank's staging still stood when its epoch ended.
//!
//! `staged.json` may be a backup's, and a node that starts after the switch finds no old ledger to catch up with.
//! The lasting state has the bank's last word, and a quorum has signed its digest.

use super::notices::has_state;
use crate::{
    api::{Epoch, Notice, verify_lineage},
    handover::staging::{self, Staged},
    hub::{Hub, NodeView},
};
use std::sync::Arc;
use tidewater_base::{Committee, DiskError};
use tidewater_protocol::{
    AnyTransfer, EpochChange,
    decisions::{Row, Subject},
    ledger::Lasting,
    membership::STATES,
};

/// What a node has found out about its bank's last decisions under the old release.
#[derive(Default)]
pub(super) enum Consent {
    #[default]
    Awaited,
    Read(Arc<Row>),
    /// No member can give the state.
    Unknowable,
}

fn change_into(upgrade: &Epoch) -> Option<&EpochChange> {
    match &upgrade.succession.as_ref()?.statement {
        AnyTransfer::Epoch(change) => Some(change),
        _ => None,
    }
}

impl Consent {
    /// What the archive shows, which has the state if this node saw the epoch close.
    pub fn saved(hub: &Hub, upgrade: &Epoch, bank: &str) -> Result<Self, DiskError> {
        let Some((old, change)) = upgrade.roster.predecessor.zip(change_into(upgrade)) else {
            return Ok(Self::Unknowable);
        };
        let state =
            hub.archive.transact(|disk| STATES.salvage_bytes(disk, &(old, change.successor)))?;
        let committee = Committee { n: upgrade.roster.members.len() };
        let otherwise =
            if has_state(committee, change.state_bytes) { Self::Awaited } else { Self::Unknowable };
        let state = state.map(|state| Lasting::abridge(&state));
        Ok(state.and_then(|state| Self::read(upgrade, &state, bank)).unwrap_or(otherwise))
    }

    fn read(upgrade: &Epoch, abridged: &[u8], bank: &str) -> Option<Self> {
        let decisions = Lasting::decisions_in(abridged, change_into(upgrade)?.state)?;
        Some(Self::Read(decisions.of(bank)))
    }

    /// Takes the state from an untrusted notice, or the proof that members have gone on and erased it.
    pub fn hear(&mut self, upgrade: &Epoch, notice: &[u8], bank: &str) {
        let (Self::Awaited, Ok(mut notice)) = (&*self, serde_json::from_slice::<Notice>(notice))
        else {
            return;
        };
        let state = notice.state.take().and_then(|state| hex::decode(state).ok());
        let follows = |next: Epoch| {
            next.roster.predecessor == change_into(upgrade).map(|it| it.successor)
                && verify_lineage(&[upgrade.clone(), next]).is_ok()
        };
        if let Some(read) = state.and_then(|state| Self::read(upgrade, &state, bank)) {
            *self = read;
        } else if notice.epochs().into_iter().any(follows) {
            *self = Self::Unknowable;
        }
    }

    /// Whether the folder's staging is known to be its owner's last word. One that is not, or never will be, is ended.
    pub fn is_given(&self, hub: &Hub, view: &NodeView) -> bool {
        if view.release.is_owners_word {
            return true;
        }
        // The owner may be staging just now.
        let Ok(_turn) = hub.staging.try_lock() else { return false };
        let Ok(Some(staged)) = Staged::read(&hub.folder) else { return false };
        let last = match (&view.confirmed, self) {
            (Some(own), _) => Some(own.latest(&Subject::Staging)),
            (None, Self::Read(row)) => Some(row.get(&Subject::Staging)),
            (None, Self::Awaited) => return false,
            (None, Self::Unknowable) => None,
        };
        let cause = match last {
            _ if hub.view().release.is_owners_word => return true,
            Some(last) if !last.is_some_and(|it| staged.is_ended_by(it)) => return true,
            Some(_) => "staged.json is from before this bank unstaged the release",
            None => "it missed the switch, and no member can show that the staging still stood",
        };
        // If the file stays, this is tried again.
        drop(staging::forget(hub, Some(cause.into())));
        false
    }
}
