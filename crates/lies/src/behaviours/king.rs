//! A king that publishes a wrong product in some lots, and wrong check values in the others.

use crate::scene::{Lie, Scene, spoil};
use bytes::Bytes;
use std::collections::BTreeSet;
use tidewater_protocol::{Id, Motion, Request, Topic, Vote};
use tidewater_sharing::reduction::Stage;

/// For a wrong product it feeds its engine answers that are all wrong. The engine then names, serves and
/// vouches for a product in which a single element is wrong.
#[derive(Default)]
pub(super) struct CheatingKing {
    /// The lots whose answers were spoilt.
    lots: BTreeSet<Id>,
}

impl Lie for CheatingKing {
    fn hear(&mut self, _: u64, request: &Request, first_part: &[u8]) -> Option<Bytes> {
        let Request::In(_, Topic::Answer { lot, stage: Stage::Product, .. }) = request else {
            return None;
        };
        lot.is_multiple_of(2).then(|| {
            self.lots.insert(*lot);
            spoil(first_part, 0)
        })
    }

    fn vote(&mut self, scene: &mut Scene, mut vote: Vote) -> Option<Vote> {
        match &mut vote {
            Vote::In(_, Motion::Product(lot, _)) if self.lots.contains(lot) => scene.lie(()),
            Vote::In(_, Motion::Proof(lot, values)) if !self.lots.contains(lot) => {
                *values = scene.lie(spoil(values, 0));
            }
            _ => {}
        }
        Some(vote)
    }
}
