//! Opens whether abs(x) is above a public limit L, and nothing else, for a limit far below x's range.
//!
//! We open c = x + r, for an r that is uniform modulo p^m. With A = c − L − 1 and B = c + L,
//! abs(x) ≤ L exactly when r lies in (A, B], round the ring. That interval is shorter than p^k, so only
//! r's k low digits, the *window*, are compared with its ends. The one or two high digits need only
//! equal public ones:
//!
//! ```text
//! out = 1 − [r > A] + [r > B] − wraps     in the window; wraps = [A > B] there
//! w_j = D_j − B_j + π·[A_j ≠ B_j]         for each high digit D_j of r
//! ```
//!
//! If the interval wraps in the window, A's high digits are B's less one, and π says that r is on A's
//! side: its top leaf in the window is above B's. So abs(x) ≤ L exactly when `out` and each w_j are 0.
//!
//! Let g be no square modulo p. Then a² − g·b² is zero only if a and b both are. The gate gives
//!
//! ```text
//! V = μ·(N² − g·out)                      N = w for one high digit, and w₁² − g·w₀² for two
//! ```
//!
//! for a secret uniform unit μ. V is 0 within the limit and a uniform unit beyond it, so opening it
//! shows the flag alone. It is no flag itself, and no other gate may read it.
//!
//! After c, one round gives V. It opens each w_j under a mask, and so too one small number for each leaf
//! and end, which is zero if that leaf [decides](super::forest) that r is above the end. V is a
//! polynomial in all those, so it is linear in μ's products with the masks' powers. A thrifty plan finds V
//! in [more rounds](deep), for two thirds of the bytes.
//!
//! **Source.** A public zero test that opens a random multiple, as in MPyC. There too an opened
//! product shows that the factor is not zero.
//!
//! **Departures.** The factor is made ahead, with its products, so the test needs no multiplication
//! of its own. Several conditions are joined by a norm, which is never zero by chance. It replaces
//! only the high digits of a comparison.

mod deep;

pub(super) use deep::DeepWindow;

use super::forest::{Fact, Run, not};
use super::mask::{Mask, top_leaf_step};
use super::zero::where_zero;
use super::{GateTurn, Price, Rounds};
use crate::circuit::NodeId;
use serde::Serialize;
use std::collections::BTreeMap;
use tidewater_algebra::ring::{Blind, Column, ColumnView, Item, Leaves, Modulus, Monomial, Scalar};

/// The trees that compare r with A and with B.
const LOWER: usize = 0;
const UPPER: usize = 1;
/// The most leaves in a window. Its cost grows with their square, so a wider one would take far more
/// than the general comparison.
const MOST_LEAVES: usize = 12;

/// How a mask's digits are divided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub(crate) struct WindowSize {
    /// The window's digits, k.
    pub low: usize,
    /// All of them, m.
    pub all: usize,
}

impl WindowSize {
    /// The windows that a mask of so many digits can have, from the cheapest.
    pub fn choices(base: Modulus, all: usize, is_deep: bool) -> impl Iterator<Item = Self> {
        // A test counts leaves, and that count must not wrap.
        let most = match is_deep {
            true => deep::most_leaves(base),
            false => (MOST_LEAVES as u128).min(base.prime() - 1) as usize,
        };
        let most = most / leaves(is_deep).bits(base).count();
        (all.saturating_sub(2).max(2)..all.min(most + 1)).map(move |low| Self { low, all })
    }

    /// The greatest limit that it serves, for values of at most this magnitude.
    pub fn most_limit(self, base: Modulus, magnitude: u128, is_deep: bool) -> i128 {
        let power = |digits: usize| base.prime().saturating_pow(digits as u32);
        // Ends that wrap must lie in different top leaves, or π could not tell their sides apart.
        // So the interval, of 2L + 1 values, must leave one step of that leaf free in the window.
        let step = top_leaf_step(base, leaves(is_deep));
        let longest = (base.prime() - step).saturating_mul(power(self.low - 1));
        let apart = (longest - 1) / 2;
        // No value beyond the limit may have the residue of one within it.
        let distinct = power(self.all).checked_sub(magnitude + 1);
        distinct.map_or(-1, |distinct| apart.min(distinct) as i128)
    }
}

/// The leaves of a window's mask.
fn leaves(is_deep: bool) -> Leaves {
    if is_deep { Leaves::Narrow } else { Leaves::Wide }
}

/// The first round, which both kinds of window have.
struct Frame {
    source: NodeId,
    limit: NodeId,
    size: WindowSize,
    mask: Mask,
    /// No square modulo the prime.
    nonsquare: Scalar,
}

/// A and B for each entry.
struct Ends([Column; 2]);

impl Ends {
    /// 1 where this digit of A is not B's. Just above the window, that is where the interval wraps in it.
    fn differ(&self, digit: usize) -> Vec<u8> {
        let [lower, upper] = self.0.each_ref().map(|end| end.plane(digit));
        lower.iter().zip(upper).map(|(a, b)| u8::from(a != b)).collect()
    }
}

impl Frame {
    fn new([source, limit]: [NodeId; 2], base: Modulus, size: WindowSize, is_deep: bool) -> Self {
        // Euler's criterion.
        let is_nonsquare = |number: &Scalar| number.pow((base.prime() - 1) / 2) != base.one();
        let narrow = if leaves(is_deep) == Leaves::Narrow { size.low } else { 0 };
        Self {
            source,
            limit,
            size,
            mask: Mask { modulus: base.with_digits(size.all), digits: size.low, narrow },
            nonsquare: (2..).map(|n| base.scalar(n)).find(is_nonsquare).expect("half are"),
        }
    }

    fn base(&self) -> Modulus {
        self.mask.modulus.base()
    }

    /// The mask's high digits. The top one may be any residue, and the other must be below the prime.
    fn high_items(&self) -> impl Iterator<Item = Item> {
        (self.size.low..self.size.all).map(|at| match self.size.all - at {
            1 => Item::Random(self.base()),
            digits => Item::Bare(self.base().with_digits(digits)),
        })
    }

    fn leaves(&self) -> usize {
        self.mask.last_leaf() + 1
    }

    fn has_two_high(&self) -> bool {
        self.size.all - self.size.low == 2
    }

    fn price(&self) -> Price {
        self.high_items().fold(self.mask.price(), Price::taking).opening(self.mask.modulus, 1)
    }

    fn masked(&self, turn: &mut GateTurn) -> Column {
        let mut masked = turn.shares(self.source, self.mask.modulus);
        self.mask.draw(turn).add_to(&mut masked);
        self.high_items().for_each(|item| masked.add_raised(turn.take(item)[0]));
        masked
    }

    fn ends(&self, turn: &GateTurn, opened: ColumnView) -> Ends {
        let shifts: [fn(i128) -> i128; 2] = [|limit| -limit - 1, |limit| limit];
        Ends(shifts.map(|shift| {
            let mut end = turn.mapped(self.limit, self.mask.modulus, shift);
            end.add(opened);
            end
        }))
    }

    /// Each w_j. `above_upper` is π.
    fn gaps(&self, turn: &mut GateTurn, ends: &Ends, above_upper: &Column) -> Vec<Column> {
        let gap = |(digit, item): (usize, Item)| {
            let mut gap = turn.take(item)[0].cut(self.base()).to_column();
            gap.sub(ends.0[UPPER].digits(digit..digit + 1));
            gap.mul_add(above_upper, &Column::from_small(self.base(), &ends.differ(digit)));
            gap
        };
        (self.size.low..).zip(self.high_items()).map(gap).collect()
    }
}

/// One blind's shares.
struct Blinded<'a> {
    masks: Vec<ColumnView<'a>>,
    /// μ and its multiples.
    multiples: BTreeMap<Monomial, ColumnView<'a>>,
}

impl<'a> Blinded<'a> {
    /// μ·b^`of_b`, times each power of a from 0 to `degree`.
    fn by_first(&self, degree: usize, of_b: u8) -> Vec<ColumnView<'a>> {
        (0..=degree as u8).map(|of_a| self.multiples[&Monomial([1, of_a, of_b])]).collect()
    }
}

/// The last round, which opens some numbers under the masks of one [`Item::Blinded`].
#[derive(Clone, Copy)]
struct Blinding {
    modulus: Modulus,
    degree: u8,
    paired: bool,
}

impl Blinding {
    fn item(self) -> Item {
        let Self { modulus, degree, paired } = self;
        Item::Blinded { modulus, degree, paired }
    }

    fn price(self) -> Price {
        let numbers = Item::blinds(self.degree, self.paired).map(Blind::masks).sum();
        Price::default().taking(self.item()).opening(self.modulus, numbers)
    }

    fn take<'a>(self, turn: &mut GateTurn<'a>) -> Vec<Blinded<'a>> {
        let mut columns = turn.take(self.item()).into_iter();
        let unit = (Monomial::VARIABLES[0], columns.next().expect("μ comes first"));
        let take = |blind: Blind| Blinded {
            masks: columns.by_ref().take(blind.masks()).collect(),
            multiples: blind.multiples().zip(&mut columns).chain([unit]).collect(),
        };
        Item::blinds(self.degree, self.paired).map(take).collect()
    }

    /// The numbers must be in the order of the masks.
    fn send(self, turn: &mut GateTurn, numbers: &[Column]) -> Vec<Column> {
        let masks = self.take(turn).into_iter().flat_map(|blind| blind.masks);
        numbers.iter().zip(masks).map(|(number, mask)| plus(number, mask)).collect()
    }
}

fn plus(number: &Column, mask: ColumnView) -> Column {
    let mut masked = mask.to_column();
    masked.add(number);
    masked
}

/// The window of two rounds.
pub(super) struct Window {
    frame: Frame,
    /// The window's blinds are for the part of `out` that needs no test, for the w_j, and then for
    /// each of the [tests](Self::tests).
    blinding: Blinding,
}

impl Window {
    pub fn new(operands: [NodeId; 2], base: Modulus, size: WindowSize) -> Self {
        let frame = Frame::new(operands, base, size, false);
        let (degree, paired) = (frame.leaves() as u8, frame.has_two_high());
        Self { frame, blinding: Blinding { modulus: base, degree, paired } }
    }

    /// Each test asks whether, of the window's top so many leaves, the lowest decides that r is above an end.
    fn tests(&self) -> impl Iterator<Item = (usize, usize)> {
        (2..=self.frame.leaves()).flat_map(|leaves| [LOWER, UPPER].map(|end| (leaves, end)))
    }

    /// The numbers that the second round opens, in the order of their masks.
    fn look_up(&self, turn: &mut GateTurn, opened: ColumnView) -> Vec<Column> {
        let frame = &self.frame;
        let masks = frame.mask.draw(turn);
        let ends = frame.ends(turn, opened);
        let of_leaf = |last| {
            let both =
                move |tree| [Fact::Greater, Fact::Differs].map(|fact| Run { tree, last, fact });
            [LOWER, UPPER].into_iter().flat_map(both)
        };
        let runs: Vec<_> = (0..frame.leaves()).rev().flat_map(of_leaf).collect();
        let mut facts = masks.look_up(&runs, &ends.0.each_ref().map(Column::view)).into_iter();
        let mut next_facts = || [(); 2].map(|()| facts.next().expect("each leaf has both"));

        // The top leaf decides wherever it is greater.
        let [[above_lower, off_lower], [above_upper, off_upper]] = [next_facts(), next_facts()];
        let mut untested = not(Column::from_small(frame.base(), &ends.differ(frame.size.low)));
        untested.sub(&above_lower);
        untested.add(&above_upper);
        let mut numbers = vec![untested];
        numbers.extend(frame.gaps(turn, &ends, &above_upper));
        let mut higher_differ = [off_lower, off_upper];
        for (_, end) in self.tests() {
            let [greater, differs] = next_facts();
            let mut number = not(greater);
            number.add(&higher_differ[end]);
            higher_differ[end].add(&differs);
            numbers.push(number);
        }
        numbers
    }

    /// The shares of V.
    fn blind(&self, turn: &mut GateTurn, opened: &[ColumnView]) -> Column {
        let blinds = self.blinding.take(turn);
        let (gaps, tested) = opened[1..].split_at(blinds[1].masks.len());
        let mut out = times_power(opened[0], &blinds[0].by_first(1, 0));
        for (((leaves, end), blind), &masked) in self.tests().zip(&blinds[2..]).zip(tested) {
            let decides = where_zero(masked, &blind.by_first(leaves, 0));
            match end {
                LOWER => out.sub(&decides),
                _ => out.add(&decides),
            }
        }
        let mut value = self.squared_norm(&blinds[1], gaps);
        value.add_scaled(&out, -self.frame.nonsquare);
        value
    }

    /// The shares of μ·N², from each masked w_j.
    fn squared_norm(&self, blind: &Blinded, gaps: &[ColumnView]) -> Column {
        let low_squared = |of_b| times_power(gaps[0], &blind.by_first(2, of_b));
        let Some(&high) = gaps.get(1) else { return low_squared(0) };
        // (w₁² − g·w₀²)² = w₁⁴ − 2g·w₀²·w₁² + g²·w₀⁴.
        let g = self.frame.nonsquare;
        let by_second = [0, 1, 2, 3, 4].map(|of_b| blind.multiples[&Monomial([1, 0, of_b])]);
        let mut value = times_power(high, &by_second);
        let mixed = [0, 1, 2].map(low_squared);
        value.add_scaled(&times_power(high, &mixed.each_ref().map(Column::view)), -(g + g));
        value.add_scaled(&times_power(gaps[0], &blind.by_first(4, 0)), g * g);
        value
    }
}

/// Shares of a·z^d, from u = z + ρ and those of a, a·ρ, … a·ρ^d. It expands (u − ρ)^d by Horner's rule.
fn times_power(masked: ColumnView, multiples: &[ColumnView]) -> Column {
    let degree = multiples.len() as i128 - 1;
    let mut binomial = 1;
    (1..).zip(&multiples[1..]).fold(multiples[0].to_column(), |sum, (power, multiple)| {
        binomial = -binomial * (degree + 1 - power) / power;
        let mut term = multiple.to_column();
        term.scale(masked.modulus().scalar(binomial));
        term.mul_add(&sum, masked);
        term
    })
}

impl Rounds for Window {
    fn prices(&self) -> Vec<Price> {
        vec![self.frame.price(), self.blinding.price()]
    }

    fn send(&self, turn: &mut GateTurn, held: &[Column]) -> Vec<Column> {
        match turn.round {
            0 => vec![self.frame.masked(turn)],
            _ => self.blinding.send(turn, held),
        }
    }

    fn receive(&self, turn: &mut GateTurn, _: Vec<Column>, opened: &[ColumnView]) -> Vec<Column> {
        match turn.round {
            0 => self.look_up(turn, opened[0]),
            _ => vec![self.blind(turn, opened)],
        }
    }
}
