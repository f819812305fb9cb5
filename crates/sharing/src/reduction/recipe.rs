//! What one item is made of: random sharings, and products of two of them.
//!
//! A product of three or four factors needs no second reduction. Once the king has published
//! `z = a*b + r`, the product `a*b*c` is `z*c - r*c`, and `r*c` was reduced beside `z`.
//!
//! - A triple, a square or a bundle has one product for each pair of masks that is multiplied, and
//!   two matrices have one for each entry of their product.
//! - The powers of a mask ρ come from a *chain* of products, each of ρ with the r of the one
//!   before. If they are to have one more random factor, the chain starts with that.
//! - If that factor μ must not be zero, μ·ν is also reduced with no r, for a ν that has no other
//!   use.
//! - A digit below 65521 takes 16 random bits and four or five tables. One below 10 takes 4 bits and one
//!   table.
//! - Any function of four signs is linear in the products of their 16 subsets. Five of those are at
//!   hand, so a table takes 11 products. One of three signs takes 4.

use std::{collections::BTreeMap, iter, ops::Range};
use tidewater_algebra::ring::{Blind, Item, Leaves, Modulus, Monomial};

/// The bits of a decimal digit.
const DECIMAL_BITS: u32 = 4;

/// The king publishes `left * right + pad`. Each is a place among the recipe's random sharings.
#[derive(Clone, Copy)]
pub(super) struct ProductClaim {
    pub modulus: Modulus,
    pub left: usize,
    pub right: usize,
    /// The square behind a random sign has none, nor has the product that shows a unit to be one.
    pub pad: Option<usize>,
}

/// A factor of a leaf's products, by its claim.
#[derive(Clone, Copy)]
pub(super) enum LeafTerm {
    /// The sign of this bit.
    Sign(usize),
    /// The product of the signs of this bit and the next, which has this claim.
    Pair(usize, usize),
}

/// Up to four neighbouring bits, with the product of every subset of their signs.
pub(super) struct Leaf {
    /// The leaf's lowest bit.
    pub first: usize,
    pub width: usize,
    /// The terms of its lower two bits, and of the rest.
    pub halves: [Vec<LeafTerm>; 2],
    /// The claim for each lower term with each upper one.
    pub across: Vec<usize>,
}

/// Random bits, which are kept if they make a number below `bound`.
pub(super) struct Number {
    /// Every bit above the lowest leaf is set in it.
    pub bound: u128,
    /// The claim for each bit's square, from the lowest.
    pub squares: Vec<usize>,
    /// The lowest leaf, and the others if the item has their tables.
    pub leaves: Vec<Leaf>,
    /// A triple that multiplies the test of the bound by a fresh random factor.
    pub test: usize,
}

/// The random sharings and the claims of one item.
#[derive(Default)]
pub(super) struct Recipe {
    pub randoms: Vec<Modulus>,
    pub claims: Vec<ProductClaim>,
    pub number: Option<Number>,
}

impl Recipe {
    pub fn of(item: Item) -> Self {
        let mut recipe = Self::default();
        match item {
            Item::Random(modulus) => {
                recipe.random(modulus);
            }
            // The layout places the matrices. One claim, for the whole slice, gives it both stages.
            Item::Matrices { modulus, .. } => {
                let factor = recipe.random(modulus);
                recipe.product(modulus, factor, factor);
            }
            Item::Products { modulus, pattern } => {
                recipe.randoms = vec![modulus; pattern.masks()];
                for [left, right] in pattern.pairs() {
                    recipe.product(modulus, left, right);
                }
            }
            Item::Powers { modulus, degree } => {
                let base = recipe.random(modulus);
                recipe.chain(modulus, base, base, degree.saturating_sub(1));
            }
            Item::Multiples { modulus, degree } => {
                let base = recipe.random(modulus);
                let factor = recipe.random(modulus);
                recipe.chain(modulus, base, base, degree.saturating_sub(1));
                recipe.chain(modulus, base, factor, degree);
            }
            Item::Blinded { modulus, degree, paired } => {
                recipe.blinded(modulus, Item::blinds(degree, paired))
            }
            Item::Digit(modulus) => {
                recipe.number(modulus.prime(), |_| modulus, Leaves::Wide.bits(modulus))
            }
            Item::NarrowDigit(modulus) => {
                recipe.number(modulus.prime(), |_| modulus, Leaves::Narrow.bits(modulus))
            }
            Item::Bare(modulus) => {
                recipe.number(modulus.prime(), |_| modulus, Leaves::Wide.bits(modulus).take(1))
            }
            Item::Parity(modulus) => {
                let kept = [0, modulus.digit_bits() - 1];
                let precision = |bit| if kept.contains(&bit) { modulus } else { modulus.base() };
                recipe.number(modulus.prime(), precision, Leaves::Wide.bits(modulus).take(1))
            }
            Item::Decimal(modulus) => recipe.number(10, |_| modulus, iter::once(0..DECIMAL_BITS)),
        }
        recipe
    }

    /// The random sharing that a term's products are reduced with.
    pub fn factor(&self, squares: &[usize], term: LeafTerm) -> usize {
        match term {
            LeafTerm::Sign(bit) => self.claims[squares[bit]].left,
            LeafTerm::Pair(_, claim) => self.pad(claim),
        }
    }

    fn pad(&self, claim: usize) -> usize {
        self.claims[claim].pad.expect("this claim has a pad")
    }

    fn random(&mut self, modulus: Modulus) -> usize {
        self.randoms.push(modulus);
        self.randoms.len() - 1
    }

    fn product(&mut self, modulus: Modulus, left: usize, right: usize) -> usize {
        let pad = Some(self.random(modulus));
        self.claims.push(ProductClaim { modulus, left, right, pad });
        self.claims.len() - 1
    }

    /// Multiplies `first` by `base`, then that product's pad by `base`, and so on.
    fn chain(&mut self, modulus: Modulus, base: usize, first: usize, len: u8) {
        (0..len).fold(first, |last, _| {
            let claim = self.product(modulus, base, last);
            self.pad(claim)
        });
    }

    /// The first claim is μ·ν, for a ν that has no other use. It is zero if μ is, and otherwise says
    /// nothing of μ. Publishing μ² instead would give ±μ away.
    ///
    /// Each blind then has its masks, and a claim for each of its products. A factor that is itself a
    /// product goes in as its pad.
    fn blinded(&mut self, modulus: Modulus, blinds: impl Iterator<Item = Blind>) {
        let unit = self.random(modulus);
        let cover = self.random(modulus);
        self.claims.push(ProductClaim { modulus, left: unit, right: cover, pad: None });
        for blind in blinds {
            let masks = (0..blind.masks()).map(|_| self.random(modulus));
            let variables = Monomial::VARIABLES.into_iter().zip([unit].into_iter().chain(masks));
            let mut places: BTreeMap<_, _> = variables.collect();
            for [left, right] in blind.products() {
                let claim = self.product(modulus, places[&left], places[&right]);
                places.insert(left * right, self.pad(claim));
            }
        }
    }

    /// A random element over a root of its square is 1 or -1, and nobody knows which.
    fn square(&mut self, modulus: Modulus) -> usize {
        let root = self.random(modulus);
        self.claims.push(ProductClaim { modulus, left: root, right: root, pad: None });
        self.claims.len() - 1
    }

    /// Each bit has its own `precision`, and `bits` are those of the leaves that have tables.
    fn number(
        &mut self,
        bound: u128,
        precision: impl Fn(u32) -> Modulus,
        bits: impl Iterator<Item = Range<u32>>,
    ) {
        let base = precision(0).base();
        let squares: Vec<_> = (0..=bound.ilog2()).map(|bit| self.square(precision(bit))).collect();
        let leaves: Vec<_> =
            bits.map(|bits| self.leaf(base, &squares, bits.start as usize, bits.len())).collect();
        // The test of the bound relies on every bit above the lowest leaf being set in it.
        let upper = bound >> leaves[0].width;
        assert!((upper + 1).is_power_of_two(), "{bound} is too far below a power of two");
        let mask = self.random(base);
        let factor = self.random(base);
        let test = self.product(base, mask, factor);
        self.number = Some(Number { bound, squares, leaves, test });
    }

    fn leaf(&mut self, base: Modulus, squares: &[usize], first: usize, width: usize) -> Leaf {
        // Each half has up to two signs and their product. Any other set of signs is one term of
        // each half, so a leaf of four bits takes 2 + 3*3 claims.
        let middle = first + width.min(2);
        let halves = [first..middle, middle..first + width].map(|bits| {
            let mut terms: Vec<_> = bits.clone().map(LeafTerm::Sign).collect();
            if let [low, high] = terms[..] {
                let low = self.factor(squares, low);
                let high = self.factor(squares, high);
                terms.push(LeafTerm::Pair(bits.start, self.product(base, low, high)));
            }
            terms
        });
        let mut across = Vec::new();
        for (&low, &high) in halves[0].iter().flat_map(|l| halves[1].iter().map(move |h| (l, h))) {
            across.push(self.product(base, self.factor(squares, low), self.factor(squares, high)));
        }
        Leaf { first, width, halves, across }
    }
}

/// The bytes of random sharings that one candidate consumes, apart from its part of the check.
pub fn footprint(item: Item) -> u64 {
    // Matrices are counted in elements, and each of those is one random sharing.
    if let Item::Matrices { modulus, .. } = item {
        return modulus.bytes() as u64;
    }
    Recipe::of(item).randoms.iter().map(|modulus| modulus.bytes() as u64).sum()
}

/// The chance that a candidate is kept. Every party computes it alike, with no floating point.
#[derive(Clone, Copy)]
pub struct Odds(u128);

impl Odds {
    /// Chances are counted in parts of this.
    const CERTAIN: u128 = 1 << 32;
    /// The standard deviations by which the kept candidates may fall short.
    const DEVIATIONS: u128 = 6;

    /// A candidate is dropped if its number is too large, or if p divides a sign's root or the
    /// test's factor. One with a unit is dropped if p divides that or its cover.
    pub fn of(item: Item) -> Self {
        let (modulus, bound) = match item {
            Item::Digit(modulus)
            | Item::NarrowDigit(modulus)
            | Item::Bare(modulus)
            | Item::Parity(modulus) => (modulus, modulus.prime()),
            Item::Decimal(modulus) => (modulus, 10),
            Item::Blinded { modulus, .. } => return Self(Self::CERTAIN).with_units(2, modulus),
            Item::Products { .. }
            | Item::Random(_)
            | Item::Powers { .. }
            | Item::Multiples { .. }
            | Item::Matrices { .. } => return Self(Self::CERTAIN),
        };
        let bits = bound.ilog2() + 1;
        // The bits make any of 2^bits numbers alike, and those from the bound up are too large.
        let too_large = (1 << bits) - bound;
        let fits = Self::CERTAIN - ((too_large * Self::CERTAIN) >> bits);
        // A root for each bit, and the test's factor.
        Self(fits).with_units(bits + 1, modulus)
    }

    /// The odds if so many random elements must be units too.
    fn with_units(self, count: u32, modulus: Modulus) -> Self {
        // Each is a multiple of p once in p times.
        Self((0..count).fold(self.0, |kept, _| kept - kept / modulus.prime()))
    }

    /// How many of these candidates are kept on average.
    pub fn kept(self, candidates: u64) -> u64 {
        (u128::from(candidates) * self.0).div_ceil(Self::CERTAIN) as u64
    }

    /// How many candidates give this many items on average.
    pub fn candidates(self, items: u64) -> u64 {
        (u128::from(items) * Self::CERTAIN).div_ceil(self.0) as u64
    }

    /// The spare items to aim for, so that chance all but never leaves fewer than `items`.
    pub fn margin(self, items: u64) -> u64 {
        // Of N candidates that are each kept with chance q, the number kept has variance N*q*(1 -
        // q). Here N*q is the items.
        let variance = (u128::from(items) * (Self::CERTAIN - self.0)).div_ceil(Self::CERTAIN);
        (Self::DEVIATIONS * variance.isqrt()) as u64
    }
}
