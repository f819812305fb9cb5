//! Liars that change the engine's answers.

use crate::scene::{Lie, Scene};
use bytes::Bytes;
use tidewater_base::Party;
use tidewater_protocol::{Request, Topic, preprocessing};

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
            Request::In(_, Topic::Preprocessing(preprocessing::Topic::Answer { .. })) => {
                scene.spoilt(truth, scene.identity.me)
            }
            _ => Some(truth),
        }
    }
}

pub(super) struct TwoFaced;

impl Lie for TwoFaced {
    fn answer(&mut self, scene: &mut Scene, to: Party, _: &Request, truth: Bytes) -> Option<Bytes> {
        scene.spoilt(truth, to)
    }
}
