//! Liars that change the engine's answers.

use crate::scene::{Lie, Scene};
use bytes::Bytes;
use tidewater_algebra::{F61, F127, Field, FieldKind, from_bytes, into_bytes};
use tidewater_base::Party;
use tidewater_protocol::{Request, Topic};
use tidewater_sharing::reduction::Stage;

/// The error is the same for every asker, so that a coalition's lies support each other.
pub(super) struct WrongOpenings;

impl Lie for WrongOpenings {
    fn answer(&mut self, scene: &mut Scene, _: Party, of: &Request, truth: Bytes) -> Option<Bytes> {
        match of {
            Request::In(_, Topic::Opening { .. }) => scene.spoilt(truth, 0),
            _ => Some(truth),
        }
    }
}

pub(super) struct BadPreprocessing;

impl Lie for BadPreprocessing {
    fn answer(&mut self, scene: &mut Scene, _: Party, of: &Request, truth: Bytes) -> Option<Bytes> {
        match of {
            Request::In(_, Topic::Answer { .. }) => scene.spoilt(truth, scene.identity.me),
            _ => Some(truth),
        }
    }
}

/// Each team spoils lots until the ledger records the setback, and then leaves it to the next. A
/// team is just over half of those left, which is one more than a king can correct.
pub(super) struct TakeTurns;

impl Lie for TakeTurns {
    fn answer(
        &mut self,
        scene: &mut Scene,
        to: Party,
        of: &Request,
        truth: Bytes,
    ) -> Option<Bytes> {
        let Request::In(session, Topic::Answer { .. }) = of else { return Some(truth) };
        let turn = scene.engine.ledger().sessions[session].attempt.setbacks as usize;
        let coalition: Vec<_> = scene.cast.coalition.iter().collect();
        let mut left = &coalition[..];
        let teams = std::iter::from_fn(|| left.split_off(..left.len() / 2 + 1));
        let teams: Vec<_> = teams.collect();
        if teams[turn % teams.len()].contains(&scene.identity.me) {
            BadPreprocessing.answer(scene, to, of, truth)
        } else {
            Some(truth)
        }
    }
}

/// It acts as if one dealer had dealt it a share that is too large by one, at the first mask of each
/// slice. Only opening that dealing shows the lie.
pub(super) struct CoverUp;

impl Lie for CoverUp {
    fn answer(
        &mut self,
        scene: &mut Scene,
        king: Party,
        of: &Request,
        truth: Bytes,
    ) -> Option<Bytes> {
        let Request::In(session, topic) = of else { return Some(truth) };
        let session = &scene.engine.ledger().sessions[session];
        let place = match *topic {
            Topic::Answer { stage: Stage::Product, .. } | Topic::Masks(_) => 0,
            // Extracted row k takes the share of dealer k with weight one.
            Topic::Trace(lot, _) => {
                let lot = &session.lots[&lot];
                lot.slices.get(&king).map_or(0, |slice| slice.mask_offset / lot.zeros)
            }
            _ => return Some(truth),
        };
        scene.lie(match session.terms.field {
            FieldKind::F61 => raise::<F61>(&truth, place),
            FieldKind::F127 => raise::<F127>(&truth, place),
        })
    }
}

fn raise<F: Field>(truth: &[u8], place: usize) -> Option<Bytes> {
    let mut values = from_bytes::<F>(truth)?;
    *values.get_mut(place)? += F::ONE;
    Some(into_bytes(values))
}

pub(super) struct TwoFaced;

impl Lie for TwoFaced {
    fn answer(&mut self, scene: &mut Scene, to: Party, _: &Request, truth: Bytes) -> Option<Bytes> {
        scene.spoilt(truth, to)
    }
}
