//! Gives a flag more digits in one round, with a mask of which only two bits have them.
//!
//! We open c = f + D modulo p, for a uniform digit D. If c is not 0, the sum has not wrapped, so f is 1
//! exactly if c and D differ in their lowest bits. If c is 0, then D is 0 or p − 1, and f is its highest bit.
//!
//! A [widening](super::truncate) of any other number needs all of D's bits at the result's precision.

use super::{GateTurn, Price, Rounds};
use crate::circuit::NodeId;
use tidewater_algebra::ring::{Column, ColumnView, Item, Modulus};

pub(super) struct Lift {
    pub source: NodeId,
    /// The result's precision.
    pub modulus: Modulus,
}

impl Rounds for Lift {
    fn prices(&self) -> Vec<Price> {
        vec![Price::default().taking(Item::Parity(self.modulus)).opening(self.modulus.base(), 1)]
    }

    fn send(&self, turn: &mut GateTurn, _: &[Column]) -> Vec<Column> {
        let mut masked = turn.shares(self.source, self.modulus.base());
        masked.add(turn.take(Item::Parity(self.modulus))[2]);
        vec![masked]
    }

    fn receive(&self, turn: &mut GateTurn, _: Vec<Column>, opened: &[ColumnView]) -> Vec<Column> {
        let bits = turn.take(Item::Parity(self.modulus));
        let public = |holds: fn(u16) -> bool| {
            let flags = opened[0].plane(0).iter().map(|&masked| u8::from(holds(masked)));
            Column::from_small(self.modulus, &Vec::from_iter(flags))
        };
        // Where c is 0, so is D's lowest bit, as p − 1 is even.
        let mut flags = public(|masked| masked % 2 == 1);
        let mut sign = public(|masked| masked % 2 == 0);
        sign.sub(&flags);
        flags.mul_add(&sign, bits[0]);
        flags.mul_add(&public(|masked| masked == 0), bits[1]);
        vec![flags]
    }
}
