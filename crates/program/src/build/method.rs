//! Chooses how to find entries by their places in the order.
//!
//! A method's *price* is the bytes that a node sends, and an [allowance](crate::Allowance) for each layer. The cheapest is
//! taken, so the price never jumps where the method changes. The factors are fitted to plans' footprints.

use super::order::Along;
use super::{Builder, Interval};
use crate::Error;
use crate::circuit::{Class, Op};
use crate::gates::compare;
use std::ops::RangeInclusive;
use tidewater_algebra::ring::Leaves;

/// The elements sent for each leaf of a comparison, and for a product of flags.
const LEAF: u128 = 80;
const FLAG: u128 = 12;
/// The layers in which all pairs are compared and the wanted entries taken out, and those of a digit.
const PAIRS_LAYERS: u128 = 6;
const DIGIT_LAYERS: u128 = 4;
/// Each further bit doubles a digit's operations, and a program may have only so many.
const DIGIT_BITS: RangeInclusive<u32> = 3..=5;

#[derive(Clone, Copy)]
pub(super) enum Method {
    /// Compares all pairs at once.
    Pairs,
    /// First keeps only the greatest few of each heat of so many.
    Heats(usize),
    /// [Counts candidates](super::selection), in digits of so many bits.
    Digits(u32),
}

impl Builder {
    /// How to find one entry of each line, or else the sum of at most so many `greatest`.
    pub(super) fn method(&self, along: Along, greatest: Option<usize>) -> Result<Method, Error> {
        let range = self.range(along.node)?;
        let len = along.len as u128;
        let lines = self.len(along.node) as u128 / len;
        // What one bank or everybody knows takes no layer. Pairs then save only operations.
        let is_shared = self.class(along.node) == Class::Shared;
        let layer = self.allowance.layer_bytes as u128 / if is_shared { 1 } else { 8 };
        let price =
            |each_line, layers| each_line * lines * self.base.bytes() as u128 + layers * layer;
        let of_digit = LEAF * Leaves::Wide.bits(self.base).count() as u128;
        let gaps = range.minus(range).unwrap_or(Interval { low: 0, high: 1 << 126 });
        let comparison = of_digit * compare::digits(self.base, Some(gaps)) as u128;
        // Each entry's count of smaller ones is tested too.
        let in_heats = |len: u128, heat: u128| len * (heat - 1) / 2 * comparison + len * of_digit;

        let mut prices = vec![(price(in_heats(len, len), PAIRS_LAYERS), Method::Pairs)];
        if let Some(kept @ 1..) = greatest {
            // No heat is worth having that keeps over half of its entries.
            for heat in (2 * kept..along.len).take_while(|heat| heat * heat <= 4 * kept * along.len)
            {
                let left = (along.len.div_ceil(heat) * kept) as u128;
                let both = in_heats(len, heat as u128) + in_heats(left, left);
                let taking = len * kept as u128 * of_digit / 4;
                prices.push((price(both + taking, 2 * PAIRS_LAYERS), Method::Heats(heat)));
            }
        }
        // A bank deals its own entry's digits. Any other's take a division each.
        let is_dealt = matches!(self.circuit.nodes[along.node].op, Op::Stack(_));
        let dividing = if is_dealt { 0 } else { len * (comparison + of_digit) };
        // A sum then compares each entry with the least that counts.
        let summing =
            greatest.map_or(0, |_| price(len * (comparison + of_digit), PAIRS_LAYERS - 1));
        for bits in DIGIT_BITS {
            let places = range.size().next_power_of_two().ilog2().div_ceil(bits).max(1);
            let each = ((1 << bits) - 1) * (len * FLAG + of_digit) + dividing;
            prices.push((
                u128::from(places) * price(each, DIGIT_LAYERS) + summing,
                Method::Digits(bits),
            ));
        }
        Ok(prices.into_iter().min_by_key(|(price, _)| *price).expect("pairs always serve").1)
    }
}
