//! How a bank proves that entries of its own lie in a range.
//!
//! | Way | Bound | Values dealt |
//! | --- | --- | --- |
//! | Binary digits | Exact | One for each bit of each entry |
//! | Random combinations | Loose | The digits of [`COMBINATIONS`] sums, for any number of entries |
//! | Three squares, whose roots have a loose bound | Exact | Three for each entry, twice as wide |

use super::{Builder, Built, Interval};
use crate::Error;
use crate::circuit::{NodeId, Op};
use crate::hint::{COMBINATIONS, Hint, MAX_ROOT_BITS, weights};
use crate::precision::digits_for;
use std::num::NonZeroUsize;
use tidewater_algebra::ring::Modulus;

/// By Hoeffding's inequality, all the combinations with random signs stay within this many times a
/// vector's Euclidean length, but for a chance of 2·104·exp(−13² / 2), which is below 2^-114.
pub(super) const DEVIATIONS: i128 = 13;

/// The sizes of a gross are added up in stages. A stage takes at least so many together, where the
/// shares can have room for that, so the proofs of its sums cost little beside those of the sizes.
const LEAST_TERMS: u128 = 1024;

/// How much of the inputs' grosses is proven.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Grosses {
    /// Each entry, and the sum of their sizes.
    Whole,
    /// Only each entry, and each sum that the program takes. That rules out overflow. Earlier
    /// releases ran such plans. This one only reads their results.
    Partial,
}

/// Why a claim, which holds modulo a power of the prime, says something of an integer.
#[derive(Clone)]
pub(super) struct Known {
    /// Supplied arrays that are whatever the claim makes them, in all their digits.
    pub pins: Vec<NodeId>,
    /// Or else the integers are bounded already, so that this precision tells them apart.
    pub digits: usize,
}

impl Known {
    pub fn by_claim(node: NodeId) -> Self {
        Self { pins: vec![node], digits: 1 }
    }

    pub fn within(digits: usize) -> Self {
        Self { pins: Vec::new(), digits }
    }
}

/// The fewest digits that have at least 2^bits residues.
pub(super) fn digits_above(base: Modulus, bits: u32) -> usize {
    // Each power of the prime is rounded down to 64 leading bits.
    let mut digits = 0;
    let mut leading = 1u128;
    let mut dropped = 0;
    while digits == 0 || leading.ilog2() + dropped < bits {
        leading *= base.prime();
        let excess = leading.ilog2().saturating_sub(63);
        digits += 1;
        leading >>= excess;
        dropped += excess;
    }
    digits
}

/// A proof by squares.
struct Squares {
    /// The bound on an honest bank's combinations. It proves twice that of each root.
    window: i128,
    /// A precision at which the claim on such roots cannot wrap round.
    digits: usize,
}

impl Builder {
    /// Proves an input's bounds, by a single claim on its entries. Two claims would each hold of some
    /// number with an entry's residue, but perhaps not of the same one.
    pub fn prove_input(
        &mut self,
        node: NodeId,
        each: Option<Interval>,
        gross: Option<i128>,
    ) -> Result<(), Error> {
        if let Some(Interval { low, high }) = each {
            // No entry is larger than the gross.
            let most = gross.unwrap_or(i128::MAX);
            self.prove_each(node, low.max(-most), high.min(most))?;
        }
        let Some(gross) = gross else { return Ok(()) };
        self.prove_gross(node, gross)?;
        if self.grosses == Grosses::Whole {
            self.is_in_gross = true;
            self.prove_total(node, gross)?;
            self.is_in_gross = false;
        }
        Ok(())
    }

    /// Proves that the sizes of entries which are each within the gross add up to no more.
    fn prove_total(&mut self, node: NodeId, gross: i128) -> Result<(), Error> {
        let mut largest = self.range(node)?.magnitude() as u128;
        if largest.saturating_mul(self.len(node) as u128) <= gross as u128 {
            return Ok(());
        }
        let mut source = self.abs(node)?;
        while let from @ 2.. = self.len(source) {
            // No sum may wrap round, and each digit more is one more for every entry.
            let wanted = largest.saturating_mul(LEAST_TERMS.min(from as u128)).saturating_add(1);
            let digits = digits_for(self.base, wanted).min(self.base.max_digits());
            let room = self.base.prime().saturating_pow(digits as u32).min(1 << 127) - 1;
            let terms = (room / largest).clamp(2, from as u128);
            let to = NonZeroUsize::new(from.div_ceil(terms as usize)).expect("no array is empty");
            let sums = Op::Scatter { source, map: None, from, to, inner: 1 };
            source = self.node(sums, to.get(), None)?;
            let known = Known::within(digits_for(self.base, terms * largest + 1));
            // Squares would need twice the digits, of these few sums and so of all their terms.
            self.prove_by_digits(node, source, Interval { low: 0, high: gross }, known)?;
            largest = gross as u128;
        }
        Ok(())
    }

    /// Proves an exact bound on each entry. An absent bank's zeros widen the range all the same.
    fn prove_each(&mut self, node: NodeId, low: i128, high: i128) -> Result<(), Error> {
        let range = self.fit(Interval::new(low, high))?;
        self.prove_within(node, node, range, Known::by_claim(node))?;
        self.narrow(node, range.with_zero());
        Ok(())
    }

    /// Proves that no entry exceeds the bound on an honest bank's gross.
    ///
    /// Any subset of an honest bank's entries, plus the size of all the negative ones, sums to within
    /// 0..=gross. Two subsets that differ only in a larger entry cannot both do so, whatever the bank
    /// deals for that size and for the other entries.
    fn prove_gross(&mut self, node: NodeId, gross: i128) -> Result<(), Error> {
        self.note_gross(node, gross);
        if self.is_proven_within(node, gross)? {
            return Ok(());
        }
        // So few entries have no more digits than the subsets' sums would.
        if self.len(node) <= COMBINATIONS {
            return self.prove_each(node, -gross, gross);
        }
        let sums =
            self.node(Op::Hint(Hint::Combine { signed: false }, node), COMBINATIONS, None)?;
        let negatives = self.supply(Op::Hint(Hint::Negatives, node), 1, None)?;
        let raised = self.unproven(Op::Add, sums, negatives)?;
        self.prove_by_digits(
            node,
            raised,
            Interval { low: 0, high: gross },
            Known::by_claim(node),
        )?;
        self.narrow(node, Interval { low: -gross, high: gross });
        Ok(())
    }

    /// Sums of entries that have a gross bound. The proof of a long input may bound only its entries, so
    /// their sums need one of their own. The bank may deal them again, with more digits.
    pub(super) fn gross_sums(&mut self, sums: NodeId, gross: i128) -> Built {
        self.note_gross(sums, gross);
        if self.is_proven_within(sums, gross)? {
            return Ok(sums);
        }
        let copy = self.supply(Op::Widen(sums), self.len(sums), None)?;
        self.prove_gross(copy, gross)?;
        // The copy is the sum only if no other number that the sum could be has its residue.
        let apart = self.range(sums)?.magnitude() as u128 + self.range(copy)?.magnitude() as u128;
        let difference = self.unproven(Op::Subtract, copy, sums)?;
        self.claim(copy, &[], difference, Known::within(digits_for(self.base, apart + 1)));
        Ok(self.narrow(copy, self.range(sums)?))
    }

    /// Records an honest bank's gross.
    fn note_gross(&mut self, node: NodeId, gross: i128) {
        let facts = &mut self.facts[node];
        facts.gross = Some(facts.gross.map_or(gross, |known| known.min(gross)));
    }

    /// Whether a proof of this gross would add nothing to the node's range.
    fn is_proven_within(&self, node: NodeId, gross: i128) -> Result<bool, Error> {
        let proven = self.fit(Interval::new(-gross, gross))?;
        Ok(self.facts[node].range.is_some_and(|range| range.is_within(proven)))
    }

    /// Proves that these arrays' entries are within twice `window`, whenever `user` is used.
    ///
    /// As with a gross, two combinations that differ only in a larger entry cannot both lie within it.
    pub(super) fn prove_small(
        &mut self,
        user: NodeId,
        arrays: &[NodeId],
        window: i128,
        known: Known,
    ) -> Result<(), Error> {
        let combine = Hint::Combine { signed: true };
        let mut sums = self.node(Op::Hint(combine, arrays[0]), COMBINATIONS, None)?;
        for &array in &arrays[1..] {
            let more = self.node(Op::Hint(combine, array), COMBINATIONS, None)?;
            sums = self.unproven(Op::Add, sums, more)?;
        }
        self.prove_by_digits(user, sums, Interval { low: -window, high: window }, known)
    }

    /// Proves that the entries of `tested` have the residues of numbers in `range`, whenever `user`
    /// is used.
    pub(super) fn prove_within(
        &mut self,
        user: NodeId,
        tested: NodeId,
        range: Interval,
        known: Known,
    ) -> Result<(), Error> {
        let len = self.len(tested);
        let span = range.high - range.low;
        // The squares add up to span² + 1 in each entry, so the Euclidean length of them all is
        // below (span + 1)·√len.
        let length = (span + 1).saturating_mul(len.isqrt() as i128 + 1);
        let by_digits = known.digits.max(digits_for(self.base, range.size()));
        // Each entry and its three roots need the squares' precision. The other way deals a flag
        // for each bit of each entry.
        let rival = len * weights(span as u128).len() * by_digits;
        let squares = (range.size().ilog2() < MAX_ROOT_BITS)
            .then(|| self.squares(length, 4 * len, rival, |_| None));
        let Some(Squares { window, digits }) = squares.flatten() else {
            return self.prove_by_digits(user, tested, range, known);
        };
        let low = self.constant(range.low);
        let middle = self.constant(range.low + span / 2);
        let odd = self.constant(span % 2);
        let total = self.constant(span * span + 1);
        let raised = self.unproven(Op::Subtract, tested, low?)?;
        let roots = self.roots(raised, Some(span))?;
        // y = 2·raised − span has y² ≤ span² + 1 just where the entry is in range. It is the entry
        // that gets the loose bound, as a small y could stand for half of the modulus.
        let centred = self.unproven(Op::Subtract, tested, middle?)?;
        let doubled = self.unproven(Op::Add, centred, centred)?;
        let y = self.unproven(Op::Subtract, doubled, odd?)?;
        let pins = [known.pins, vec![roots]].concat();
        self.prove_small(roots, &[roots, centred], window, Known { pins, ..known })?;
        self.claim(user, &[[y, y], [roots, roots]], total?, Known::within(digits));
        Ok(())
    }

    /// Proves that no entry is negative, whenever `user` is used. The entries must be known to lie
    /// in −1 − `most` ..= `most`.
    pub(super) fn prove_not_negative(
        &mut self,
        user: NodeId,
        tested: NodeId,
        most: i128,
        gross: Option<i128>,
    ) -> Result<(), Error> {
        let len = self.len(tested);
        let high = gross.map_or(most, |gross| gross.min(most));
        // Bits make a number up to `high`, and an entry is at least −1 − `most`. The modulus must
        // exceed the gap between those, or the two could share a residue.
        let by_digits = digits_for(self.base, most as u128 + high as u128 + 2);
        // An entry is a·(a + 1) + b² + c² unless it is negative, since 4·entry + 1 is then a sum of an
        // odd square and two even ones. So the entries' sum bounds the square of the roots' length.
        let sum = high.saturating_mul(len as i128).min(gross.unwrap_or(i128::MAX));
        let rival = len * weights(high as u128).len() * by_digits;
        // The furthest that what such roots make can be from a negative entry.
        let apart = |root: u128| root.checked_mul(3 * root + 1)?.checked_add(most as u128 + 1);
        // A root of 4·high + 1 must have at most `MAX_ROOT_BITS`.
        let squares = (high >> (2 * MAX_ROOT_BITS - 2) == 0)
            .then(|| self.squares(sum.isqrt() + 1, 3 * len, rival, apart));
        let Some(Squares { window, digits }) = squares.flatten() else {
            return self.prove_by_digits(
                user,
                tested,
                Interval { low: 0, high },
                Known::within(by_digits),
            );
        };
        let roots = self.roots(tested, None)?;
        self.prove_small(roots, &[roots], window, Known::by_claim(roots))?;
        let first = self.view(roots, 0, vec![(len, 1)])?;
        let total = self.unproven(Op::Subtract, tested, first)?;
        self.claim(user, &[[roots, roots]], total, Known::within(digits));
        Ok(())
    }

    /// The proof for `count` roots of this Euclidean length, if it deals fewer digits than `rival`.
    /// Given the bound on a root, `apart` may say how far apart the sides of a false claim can be. That
    /// must be within eight squares.
    fn squares(
        &self,
        length: i128,
        count: usize,
        rival: usize,
        apart: impl Fn(u128) -> Option<u128>,
    ) -> Option<Squares> {
        let window = length.checked_mul(DEVIATIONS)?;
        // A root is proven to be below 2^bits in size, so eight squares are below 2^(2·bits + 3).
        let bits = (2 * window).ilog2() + 1;
        let digits = match apart(2 * window as u128) {
            Some(apart) => digits_for(self.base, apart.saturating_add(1)),
            None => digits_above(self.base, 2 * bits + 3),
        };
        // The roots, and the bits of each combination.
        let dealt = (count + COMBINATIONS * bits as usize) * digits;
        (digits <= self.base.max_digits() && dealt < rival).then_some(Squares { window, digits })
    }

    fn roots(&mut self, source: NodeId, span: Option<i128>) -> Built {
        self.supply(Op::Hint(Hint::Roots { span }, source), self.size([3, self.len(source)])?, None)
    }

    fn prove_by_digits(
        &mut self,
        user: NodeId,
        tested: NodeId,
        range: Interval,
        known: Known,
    ) -> Result<(), Error> {
        let (_, difference) = self.supply_bits(tested, range.low, range.size() - 1)?;
        self.claim(user, &[], difference, known);
        Ok(())
    }

    /// Has the bank supply the bits of `tested` − `low`, which can make any number up to `max`
    /// and no other. Returns them, and the difference that a claim must show to be zero.
    pub(super) fn supply_bits(
        &mut self,
        tested: NodeId,
        low: i128,
        max: u128,
    ) -> Result<(NodeId, NodeId), Error> {
        let len = self.len(tested);
        let low = self.constant(low)?;
        let raised = self.unproven(Op::Subtract, tested, low)?;
        let bits_len = self.size([len, weights(max).len()])?;
        let bits = self.supply_flags(Op::Hint(Hint::Bits { max }, raised), bits_len)?;
        let composed = self.node(Op::Hint(Hint::Compose { max }, bits), len, None)?;
        Ok((bits, self.unproven(Op::Subtract, composed, raised)?))
    }
}
