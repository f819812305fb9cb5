//! No kept night gets a new base behind the [gate](super::Obstacle).
//!
//! A vote for the switch may be stale when it is ordered. So while its own vote stands, a member also casts none that would give a
//! kept night a new base. Such a base takes a quorum, which shares an honest member with the quorum that is ready.

use super::{Stage, Vote};
use crate::context::cx::Cx;

/// Whether this member must cast no vote that leads to a new base of a kept night. That is so while its vote for a
/// switch of release is on its way or stands, and once that switch is chosen.
pub(crate) fn freezes_bases(cx: &Cx) -> bool {
    let handovers = &cx.ledger.handovers;
    if cx.ledger.successor.is_some() {
        let chosen = handovers.of_quorum(cx.committee, Stage::Ready);
        return chosen.is_some_and(|change| change.switches_release());
    }
    handovers.of(cx.me).filter(|own| own.change.switches_release()).is_some_and(|own| {
        let ready = Vote { revision: own.revision, serial: own.serial, stage: Stage::Ready };
        own.stage == Stage::Ready
            || cx.io.unordered.contains_key(&crate::Vote::from(ready).encode())
    })
}
