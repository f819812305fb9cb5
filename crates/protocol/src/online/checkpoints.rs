//! Checkpoints: what an evaluation saves so that laggards can replay it and a restart can resume it.
//!
//! At each one a party saves its fragment of the values opened since the last, and votes. At some
//! it saves its live wires too. It erases only what precedes wires that a quorum has passed.

use super::Motion;
use crate::{
    BlobId, Checkpoint, Limits,
    context::{
        cx::Cx,
        storage::{SECRET, Shelf},
    },
    dispersal::blobs::Blobs,
    ledger::Session,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::codec;
use tidewater_program::{Demand, Machine, Plan};
use tidewater_sharing::blob;

/// Where an evaluation stands.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Position {
    /// The steps whose values have been taken in.
    pub step: u64,
    /// The stock that a restart from here would not need. That of the steps in flight lies after it.
    pub used: Demand,
    /// The checkpoints passed.
    pub passed: usize,
}

pub(crate) struct Checkpoints {
    /// The live wires from the resume point on, each under the id of its checkpoint's blob.
    wires: Shelf<BlobId>,
    /// Where it last saved them, or else the resume point.
    saved: Position,
    /// The newest saved wires that a quorum has passed too. A restart resumes here.
    pub resume: Position,
    /// Checkpoints with their opened values and wires, to be saved while the network is busy.
    unsaved: Vec<Unsaved>,
    /// The checkpoints that this party has saved and a quorum has not, by index, and whether with wires.
    reached: BTreeMap<usize, (Checkpoint, bool)>,
}

struct Unsaved {
    position: Position,
    /// The values opened since the checkpoint before.
    opened: Vec<u8>,
    wires: Option<Vec<u8>>,
}

/// The resume point is saved beside the wires, under an id that no checkpoint reaches. So one commit
/// both moves it and erases the wires before it.
fn resume_id(session: &Session) -> BlobId {
    BlobId(session.online.attempt.checkpoint_blobs().end.0 - 1)
}

impl Checkpoints {
    pub fn open(cx: &mut Cx, session: &Session) -> Self {
        let ids = session.online.attempt.checkpoint_blobs();
        let next_id = cx.ledger.record.next_id;
        let mut wires = Shelf::open(cx.disk, SECRET, session.id, "wires");
        wires.retain(cx.disk, |id| id >= next_id || ids.contains(&id));
        let resume = wires.read(cx.disk, resume_id(session), |bytes| codec::decode(&bytes));
        let resume: Position = resume.unwrap_or_default();
        Self { wires, saved: resume.clone(), resume, unsaved: Vec::new(), reached: BTreeMap::new() }
    }

    /// The machine at the resume point, unless that is the start.
    pub fn resume_machine(&self, cx: &mut Cx, session: &Session, plan: &Plan) -> Option<Machine> {
        let id = session.online.attempt.checkpoint_blob(self.resume.passed.checked_sub(1)?);
        self.wires.read(cx.disk, id, |wires| Machine::restore(plan, &wires))
    }

    /// Notes a checkpoint, with the wires if those are due.
    ///
    /// Saving them holds the evaluation up, and in a warm session only shortens the replay after a restart. A
    /// cold one can erase no stock without them. It must also be able to replay from them, which the ledger allows
    /// only for so long.
    pub fn pass(
        &mut self,
        (session, limits): (&Session, &Limits),
        position: Position,
        opened: Vec<u8>,
        wires: impl FnOnce() -> Vec<u8>,
    ) {
        let passed = position.passed - self.saved.passed;
        let is_due = if session.terms.cold {
            position.used.bytes() - self.saved.used.bytes() >= session.unerased_bytes(limits)
                || 2 * passed >= limits.replayed_checkpoints
        } else {
            passed >= limits.replayed_checkpoints
        };
        if is_due {
            self.saved = position.clone();
        }
        let wires = is_due.then(wires);
        self.unsaved.push(Unsaved { position, opened, wires });
    }

    pub fn save(&mut self, cx: &mut Cx, session: &Session, blobs: &mut Blobs) {
        for Unsaved { position, opened, wires } in self.unsaved.drain(..) {
            let Position { step, used, passed } = position;
            let id = session.online.attempt.checkpoint_blob(passed - 1);
            let (root, fragment) = blob::encode_for(cx.committee, &opened, cx.me);
            blobs.fragments.put(cx.disk, id, fragment);
            self.reached
                .insert(passed - 1, (Checkpoint { step, used, opened: root }, wires.is_some()));
            if let Some(wires) = wires {
                self.wires.put(cx.disk, id, wires.into());
            }
        }
    }

    /// Votes for this party's checkpoints, and moves the resume point as they become stable.
    pub fn advance(&mut self, cx: &mut Cx, session: &Session) {
        let stable =
            self.reached.extract_if(..session.online.attempt.checkpoints.len(), |_, _| true);
        let newest_with_wires = stable.filter(|(_, (_, has_wires))| *has_wires).last();
        if let Some((index, (Checkpoint { step, used, .. }, _))) = newest_with_wires {
            self.resume = Position { step, used, passed: index + 1 };
            self.wires.put(cx.disk, resume_id(session), codec::encode(&self.resume).into());
            self.wires.retain(cx.disk, |id| id >= session.online.attempt.checkpoint_blob(index));
            cx.again();
        }
        for (index, (checkpoint, _)) in &self.reached {
            if session.online.attempt.takes_checkpoint(cx.limits, cx.me, *index) {
                cx.motion(
                    session,
                    Motion::Checkpoint(session.online.attempt.id, *index, checkpoint.clone()),
                );
            }
        }
    }
}

#[cfg(test)]
tidewater_golden::pin!(format::<Position>("engine-floor"));
