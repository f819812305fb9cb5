//! Drops a share's lowest digits, or gives it more, in one round.
//!
//! We open c = x + bias + r modulo p^m, where the bias makes x positive and leaves it in the lower
//! half of the ring. The sum then wrapped exactly if r's top bit is set and c's is not. So
//!
//! ```text
//! x + bias = c − r + p^m·wrap
//! ```
//!
//! holds between integers, at whatever precision r's digits are shared. Leaving out the lowest s
//! digits of c and r gives ⌊x / p^s⌋ or one more, as the borrow is ignored.
//!
//! A decrypted total is p² times a number, plus noise. A bias leaves the noise in the lower half of the
//! two lowest digits. Their borrow is then known like the wrap, and the result is exact.

use super::mask::add_digits;
use super::{GateTurn, Price, Rounds};
use crate::build::Interval;
use crate::circuit::NodeId;
use crate::limits::MAX_SEATS;
use crate::precision::digits_under_top;
use tidewater_algebra::cipher;
use tidewater_algebra::ring::{Column, ColumnView, Item, Modulus, Scalar};

fn top_bit(base: Modulus) -> u128 {
    1 << (base.digit_bits() - 1)
}

/// The highest digit of x + bias must be below this.
pub(crate) fn room(base: Modulus) -> u128 {
    // Then a sum wraps only if r's top bit is set, and once it has wrapped c's is clear.
    base.prime() - top_bit(base)
}

/// The digits at which a range can be widened.
pub(crate) fn digits(base: Modulus, range: Interval) -> usize {
    digits_under_top(base, range, room(base))
}

/// Whether a decrypted total in this range can be given this precision. Without room it can be had only
/// modulo an entry of the cipher.
pub(crate) fn can_round(range: Interval, modulus: Modulus) -> bool {
    digits(modulus.base(), range).min(modulus.digits()) <= cipher::ENTRY.digits()
}

/// The round itself, which other gates use too.
pub(super) struct Cut {
    shift: usize,
    /// At the precision of the opening.
    bias: Scalar,
    /// What the bias comes to in the result, at the result's precision.
    excess: Scalar,
    /// Whether the digits that are dropped have only biased noise, so that the borrow is known.
    is_exact: bool,
}

/// The largest size of the noise in a total of filers' books.
const MOST_NOISE: u128 = cipher::NOISE_BOUND * MAX_SEATS as u128;
const PRIME: u128 = cipher::MODULUS.prime();
// With the mask's lowest digit, the biased noise must leave the second digit its room.
const _: () = assert!(2 * MOST_NOISE + PRIME <= PRIME * (PRIME - (1 << 15)));

impl Cut {
    pub fn widening(range: Interval, modulus: Modulus) -> Self {
        let opened = modulus.with_digits(digits(modulus.base(), range));
        let (bias, excess) = (opened.scalar(-range.low), modulus.scalar(-range.low));
        Self { shift: 0, bias, excess, is_exact: false }
    }

    /// For a decrypted total in this range.
    pub fn rounding(range: Interval, modulus: Modulus) -> Self {
        assert!(can_round(range, modulus), "it needs limbs");
        let shift = cipher::MODULUS.digits() - cipher::ENTRY.digits();
        let opened = modulus.with_digits(shift + modulus.min(cipher::ENTRY).digits());
        let of_total = cipher::ENTRY.scalar(-range.low).raise(cipher::MODULUS).cut(opened);
        let bias = of_total + opened.unsigned(MOST_NOISE);
        Self { shift, bias, excess: modulus.scalar(-range.low), is_exact: true }
    }

    /// For a source of either sign that fills at most the [`room`] in so many digits.
    pub fn new(digits: usize, shift: usize, modulus: Modulus) -> Self {
        // Digits above those that the result keeps need not be opened.
        let opened = modulus.with_digits(digits.min(shift + modulus.digits()));
        // Half the room in the top digit lifts a negative source above zero.
        let bias = |at: Modulus, place: usize| {
            at.unsigned(room(modulus) / 2) * at.unsigned(modulus.prime()).pow(place as u128)
        };
        let (bias, excess) = (bias(opened, digits - 1), bias(modulus, digits - 1 - shift));
        Self { shift, bias, excess, is_exact: false }
    }

    /// Whether the result has digits that the opening lacks. If not, the wrap does not matter, and
    /// the mask's upper part is one plain random number.
    fn wraps(&self) -> bool {
        self.bias.modulus().digits() < self.shift + self.excess.modulus().digits()
    }

    /// The parts of r, from the lowest. Each starts a digit above the last.
    fn items(&self) -> impl Iterator<Item = Item> {
        let opened = self.bias.modulus();
        let result = self.excess.modulus();
        let bare = move |at: usize| {
            // A digit that is dropped only masks the opening. One that is kept enters the result,
            // and needs that precision. Each needs one digit less for each place up.
            let digits =
                at.checked_sub(self.shift).map_or(opened.digits() - at, |at| result.digits() - at);
            // The top bit of the last digit that is dropped gives the borrow.
            let borrows = self.is_exact && at + 1 == self.shift;
            Item::Bare(result.with_digits(if borrows {
                digits.max(result.digits())
            } else {
                digits
            }))
        };
        let upper = (!self.wraps()).then_some(Item::Random(result));
        (0..if self.wraps() { opened.digits() } else { self.shift }).map(bare).chain(upper)
    }

    pub fn price(&self) -> Price {
        self.items().fold(Price::default(), Price::taking).opening(self.bias.modulus(), 1)
    }

    pub fn masked(&self, turn: &mut GateTurn, mut shares: Column) -> Column {
        shares.add_scalar(self.bias);
        add_digits(&mut shares, &self.items().map(|item| turn.take(item)).collect::<Vec<_>>());
        shares
    }

    pub fn result(&self, turn: &mut GateTurn, opened: ColumnView) -> Column {
        let parts: Vec<_> = self.items().map(|item| turn.take(item)).collect();
        let modulus = self.excess.modulus();
        let digits = self.bias.modulus().digits();
        // c − r − bias, all without their lowest digits.
        let mut result = Column::filled(self.excess, turn.len());
        add_digits(&mut result, &parts[self.shift..]);
        result.negate();
        result.add(&opened.digits(self.shift..digits).widen(modulus));
        let carries = |at: usize, modulus| carries(opened.plane(at), parts[at][1], modulus);
        if self.is_exact {
            result.sub(&carries(self.shift - 1, modulus));
        }
        if self.wraps() {
            // The wrap adds p^m, shifted like the rest.
            let above = modulus.with_digits(modulus.digits() + self.shift - digits);
            result.add_raised(&carries(digits - 1, above));
        }
        result
    }
}

/// Shares of 1 where a digit's sum has carried: the mask's top bit is set, and that of the opened digit
/// is clear. The second is public, so this is linear in the first.
fn carries(opened: &[u16], top_bits: ColumnView, modulus: Modulus) -> Column {
    let is_low = opened.iter().map(|&digit| u8::from(u128::from(digit) < top_bit(modulus)));
    let mut carries = Column::from_small(modulus, &Vec::from_iter(is_low));
    carries.mul(top_bits);
    carries
}

pub(super) struct Truncate {
    pub source: NodeId,
    pub cut: Cut,
}

impl Rounds for Truncate {
    fn prices(&self) -> Vec<Price> {
        vec![self.cut.price()]
    }

    fn send(&self, turn: &mut GateTurn, _: &[Column]) -> Vec<Column> {
        let shares = turn.shares(self.source, self.cut.bias.modulus());
        vec![self.cut.masked(turn, shares)]
    }

    fn receive(&self, turn: &mut GateTurn, _: Vec<Column>, opened: &[ColumnView]) -> Vec<Column> {
        vec![self.cut.result(turn, opened[0])]
    }
}
