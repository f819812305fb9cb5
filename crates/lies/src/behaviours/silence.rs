//! Liars that withhold. None of this can be proven, as a slow party looks the same.

use crate::scene::{Lie, Scene};
use bytes::Bytes;
use tidewater_base::Party;
use tidewater_protocol::{Motion, Request, Topic, Vote};

/// Its headers, keys, products and readiness all make others wait for what never comes.
pub(super) struct Stall;

impl Lie for Stall {
    fn answer(&mut self, scene: &mut Scene, _: Party, of: &Request, truth: Bytes) -> Option<Bytes> {
        if matches!(of, Request::In(_, Topic::Ready(_))) { Some(truth) } else { scene.lie(None) }
    }
}

pub(super) struct WithheldAcks;

impl Lie for WithheldAcks {
    fn vote(&mut self, scene: &mut Scene, vote: Vote) -> Option<Vote> {
        match vote {
            Vote::In(_, Motion::Ack(_) | Motion::Hold(_)) => scene.lie(None),
            _ => Some(vote),
        }
    }
}
