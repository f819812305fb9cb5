//! The erasure code of a ciphertext, and the short summary that checks it.
//!
//! Coefficient m of each block goes to *slot* m mod κ. The slots are the values at the first κ
//! parties' points of polynomials of degree κ − 1, and a party's values of those are its *strip*. A
//! ciphertext is public, so this code hides nothing, and κ is at most t + 1: any quorum can decode it.
//!
//! A challenge gives each block a *weight*, which is a polynomial in X^κ with w one-digit coefficients.
//! The *summary* is the weighted sum of the blocks. Multiplying by X^κ only shifts within each slot, so
//! a party can sum up its own strip, and gets its strip of the summary. Random forms of that are the
//! strip's *checks*.
//!
//! **Guarantee.** Strips that were fixed before the challenge, and whose checks are those of a
//! ciphertext, are that ciphertext's. Modulo each factor of the ring, X^κ has a degree of at least w.
//! So the weights cancel an error with a chance of at most p^-w, which is below 2^-101 for all 2^n sets
//! of parties together.

use super::{Cipher, DEGREE, KEY, MODULUS, product};
use crate::ring::{self, Column, ColumnView, Draws, Extent, Forms, Matrix, point};

/// The prime has 16th roots of unity and no 32nd, so X^4096 + 1 has just eight factors, of this degree.
const FACTOR_DEGREE: usize = DEGREE / 8;

/// The code of one cipher's texts among some parties.
#[derive(Clone, Copy)]
pub struct Strips {
    parties: usize,
    /// κ, which is a power of two.
    slots: usize,
    /// w.
    shifts: usize,
    blocks: usize,
}

impl Strips {
    /// The code among `n` parties.
    pub fn new(n: usize, cipher: &Cipher) -> Self {
        // A digit has 15.99 bits.
        let shifts = (100 * (n + 101)).div_ceil(1599);
        let most = ((n - 1) / 3 + 1).min(FACTOR_DEGREE / shifts);
        Self { parties: n, slots: 1 << most.ilog2(), shifts, blocks: cipher.text().len / DEGREE }
    }

    /// The number of slots. So many strips give all others.
    pub fn slots(self) -> usize {
        self.slots
    }

    /// The extent of a strip.
    pub fn extent(self) -> Extent {
        Extent { modulus: MODULUS, len: self.blocks * DEGREE / self.slots }
    }

    /// The extent of all slots' checks, slot by slot.
    pub fn checks(self) -> Extent {
        Extent { modulus: MODULUS, len: self.slots * Forms::needed(self.parties, MODULUS) }
    }

    /// A ciphertext's slots, which are the first parties' strips.
    pub fn cut(self, text: ColumnView) -> Vec<Column> {
        let places = |slot| Vec::from_iter((slot..text.len()).step_by(self.slots));
        (0..self.slots).map(|slot| text.gather(&places(slot))).collect()
    }

    /// The ciphertext that has these slots.
    pub fn join(self, slots: &[ColumnView]) -> Column {
        assert_eq!(slots.len(), self.slots, "other slots");
        Column::transposed(slots)
    }

    /// The strips of some parties, given the slots. It does the same for their checks.
    pub fn encode(self, slots: &[ColumnView], parties: &[usize]) -> Vec<Column> {
        self.interpolate(&Vec::from_iter(0..self.slots), slots, parties)
    }

    /// The strips of the parties `to`, given those of as many others as there are slots.
    pub fn interpolate(self, from: &[usize], strips: &[ColumnView], to: &[usize]) -> Vec<Column> {
        assert_eq!(from.len(), self.slots, "so many strips fix no ciphertext");
        let [from, to] =
            [from, to].map(|parties| Vec::from_iter(parties.iter().copied().map(point)));
        Matrix::lagrange(MODULUS, &from, &to).apply(strips)
    }
}

/// The weights and the forms that one challenge gives.
pub struct Summary {
    code: Strips,
    /// Block by block, the coefficients of its weight.
    weights: Column,
    forms: Forms,
}

impl Summary {
    /// `seed` must hash every strip, and the commitment to the key, the noise and the rows.
    pub fn new(code: Strips, seed: [u8; 32]) -> Self {
        let (mut draws, mut of_forms) = (Draws::new(seed), [0; 32]);
        draws.bytes(&mut of_forms);
        let strip = Extent { modulus: MODULUS, len: DEGREE / code.slots };
        let forms = Forms::new(of_forms, code.checks().len / code.slots, &[strip]);
        Self { code, weights: draws.column(MODULUS.base(), code.blocks * code.shifts), forms }
    }

    /// The checks of a strip, or of a slot.
    pub fn check(&self, strip: ColumnView) -> Column {
        self.forms.apply(&[self.sum(strip, 1).view()])
    }

    /// The weighted sum of the blocks. Each power in a weight shifts a block by `step` more.
    fn sum(&self, blocks: ColumnView, step: usize) -> Column {
        let Strips { shifts, blocks: count, .. } = self.code;
        let by_shift = Matrix::new(shifts, count, Column::transposed(&self.weights.chunks(shifts)));
        let len = blocks.len() / count;
        let mut total = Column::zeros(MODULUS, len);
        for (shift, sum) in (0..).step_by(step).zip(by_shift.times(blocks).chunks(len)) {
            total.part_mut(shift..len).add(sum.part(0..len - shift));
            total.part_mut(0..shift).sub(sum.part(len - shift..len));
        }
        total
    }

    /// Takes weights on all slots' checks back to weights on the key, and on each block's e + p²·x.
    /// That takes one product in the ring, however many blocks there are.
    pub(super) fn backward(&self, cipher: &Cipher, of_checks: ColumnView) -> (Column, Column) {
        let Strips { slots, shifts, blocks, .. } = self.code;
        let of_slot = |mix: ColumnView| {
            let mut weights = Column::zeros(MODULUS, DEGREE / slots);
            self.forms.weigh(0, mix, weights.view_mut());
            weights
        };
        let of_slots =
            Vec::from_iter(of_checks.chunks(self.forms.count()).into_iter().map(of_slot));
        let of_summary = self.code.join(&ring::views(&of_slots));

        let mut long =
            Column::concat(MODULUS, [of_summary.view(), of_summary.part(0..shifts * slots)]);
        long.part_mut(DEGREE..long.len()).negate();
        let shifted = (0..shifts).map(|power| long.part(power * slots..power * slots + DEGREE));
        let mut of_blocks = cipher.text().zeros();
        Matrix::new(blocks, shifts, self.weights.clone())
            .apply_into(&Vec::from_iter(shifted), &mut of_blocks.view_mut().chunks_mut(DEGREE));

        let multiplier = conjugate(self.sum(cipher.multipliers().view(), slots).view());
        (product(of_summary.view(), multiplier.view()), of_blocks)
    }
}

/// a(1/X). To multiply by it is the backward form of multiplying by a.
fn conjugate(polynomial: ColumnView) -> Column {
    let mut reversed =
        polynomial.gather(&Vec::from_iter((0..KEY.len).map(|at| (DEGREE - at) % DEGREE)));
    reversed.part_mut(1..DEGREE).negate();
    reversed
}
