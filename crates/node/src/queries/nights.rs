//! The kept nights, as this node has them.

use crate::{
    api::{KeptNight, KeptState, Problem},
    hub::{Hub, NodeView},
    service::names,
};
use tidewater_base::Digest;
use tidewater_program::kept::Description;
use tidewater_protocol::{KeptPhase, KeptStatus, Refusal, kept::store::DESCRIPTIONS};

impl NodeView {
    /// The night of this name, from its opening until it is forgotten.
    pub fn kept(&self, name: &str) -> Option<&KeptStatus> {
        self.engine.kept_night(name)
    }

    /// Until the node has caught up, its list of nights and their reads may be a backup's.
    pub(super) fn check_kept(&self) -> Result<(), Problem> {
        self.service()?.check_membership()?;
        if self.engine.active { Ok(()) } else { Err(Refusal::CatchingUp.into()) }
    }
}

/// The description with this digest, if it has arrived. A failed disk has stopped the node.
pub(super) fn description(hub: &Hub, digest: Digest) -> Option<Description> {
    hub.transact(|disk| DESCRIPTIONS.salvage(disk, &digest)).ok()?
}

pub(crate) fn list(hub: &Hub) -> Result<Vec<KeptNight>, Problem> {
    let view = hub.view();
    view.check_kept()?;
    let service = view.service()?;
    let listed = |night: &KeptStatus| {
        let arrays = description(hub, night.description).map(|it| it.arrays).unwrap_or_default();
        let [counted, holders, forgetting] = [&night.counted, &night.holders, &night.forgetting]
            .map(|parties| names(service, parties.iter().copied()));
        KeptNight {
            name: night.name.clone(),
            state: match night.phase {
                KeptPhase::Awaited => KeptState::Awaited,
                KeptPhase::Crossing => KeptState::Crossing,
                KeptPhase::Kept => KeptState::Kept,
            },
            arrays: arrays.iter().map(ToString::to_string).collect(),
            bytes: night.bytes,
            until_unix_s: night.until,
            counted,
            holders,
            held: night.is_held,
            reads: night.reads.iter().map(|read| read.0.clone()).collect(),
            forgetting,
        }
    };
    Ok(view.engine.kept.iter().map(listed).collect())
}
