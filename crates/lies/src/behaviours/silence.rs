//! Liars that withhold. None of this can be proven, as a slow party looks the same.

use crate::scene::{Lie, Scene};
use bytes::Bytes;
use tidewater_base::Party;
use tidewater_protocol::{
    Batch, Effects, Motion, Request, SessionId, Topic, Vote, avss, dispersal, session,
};

/// A liar whose votes make others wait for dealings and products that never come.
pub(super) struct Stall;

impl Lie for Stall {
    fn answer(&mut self, scene: &mut Scene, _: Party, _: &Request, _: Bytes) -> Option<Bytes> {
        scene.lie(None)
    }
}

pub(super) struct WithheldAcks;

impl Lie for WithheldAcks {
    fn vote(&mut self, scene: &mut Scene, vote: Vote) -> Option<Vote> {
        match vote {
            Vote::In(
                _,
                Motion::Avss(
                    avss::Motion::Ack(_) | avss::Motion::Acks(..) | avss::Motion::Hold(..),
                )
                | Motion::Dispersal(dispersal::Motion::Hold(_)),
            ) => scene.lie(None),
            _ => Some(vote),
        }
    }
}

/// The fired switch is its only state, and silences its log too.
pub(super) struct LateSilence;

impl Lie for LateSilence {
    fn answer(&mut self, scene: &mut Scene, _: Party, of: &Request, truth: Bytes) -> Option<Bytes> {
        let late = match *of {
            Request::In(session, Topic::Opening { batch: Batch::Step(_, step, _), .. }) => {
                steps(scene, session).is_some_and(|steps| 100 * (step + 1) >= 99 * steps)
            }
            // The estimate was too high.
            Request::Session(session::Request::Signature(_) | session::Request::Testimony(_)) => {
                true
            }
            _ => false,
        };
        if late { scene.lie(None) } else { Some(truth) }
    }

    fn act(&mut self, scene: &mut Scene, effects: &mut Effects) {
        if scene.switch.fired() {
            effects.sends.clear();
            effects.votes.clear();
        }
    }
}

/// Estimates an evaluation's steps. A wide layer takes several, which its checkpoints show.
fn steps(scene: &Scene, session: SessionId) -> Option<u64> {
    let session = scene.engine.ledger().any_session(session)?;
    let cost = scene.engine.plan(&session.terms.name)?.cost();
    let extrapolated = session.online.attempt.checkpoints.last().and_then(|checkpoint| {
        let [all, used] = [&cost.demand, &checkpoint.used].map(|items| items.bytes());
        (checkpoint.step * all).checked_div(used)
    });
    Some(cost.layers.max(extrapolated.unwrap_or(0)))
}
