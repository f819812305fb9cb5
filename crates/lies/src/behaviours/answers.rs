//! Liars that change the engine's answers.

use crate::scene::{Lie, Scene};
use bytes::Bytes;
use tidewater_base::Party;
use tidewater_protocol::{Id, Request, Topic};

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

/// Lots come in waves, as many as a session makes at once. Each wave is one liar's to spoil.
pub(super) struct TakeTurns;

impl Lie for TakeTurns {
    fn answer(
        &mut self,
        scene: &mut Scene,
        to: Party,
        of: &Request,
        truth: Bytes,
    ) -> Option<Bytes> {
        let Request::In(session, Topic::Answer { lot, .. }) = of else { return Some(truth) };
        let lots: Vec<_> = scene.engine.ledger().sessions[session].lots.keys().copied().collect();
        let coalition = scene.cast.coalition;
        if coalition.iter().cycle().nth(wave(&lots, *lot)) == Some(scene.identity.me) {
            BadPreprocessing.answer(scene, to, of, truth)
        } else {
            Some(truth)
        }
    }
}

/// The first wave opens in one commit, so its ids are consecutive and give away its width.
fn wave(lots: &[Id], lot: Id) -> usize {
    let width = lots.chunk_by(|a, b| a + 1 == *b).next().map_or(1, <[Id]>::len);
    lots.partition_point(|other| *other < lot) / width
}

pub(super) struct TwoFaced;

impl Lie for TwoFaced {
    fn answer(&mut self, scene: &mut Scene, to: Party, _: &Request, truth: Bytes) -> Option<Bytes> {
        scene.spoilt(truth, to)
    }
}

#[cfg(test)]
mod tests {
    use super::wave;

    #[test]
    fn a_wave_is_as_wide_as_the_first() {
        let lots = [7, 8, 9, 40, 55, 56, 90];
        assert_eq!(lots.map(|lot| wave(&lots, lot)), [0, 0, 0, 1, 1, 1, 2]);
    }
}
