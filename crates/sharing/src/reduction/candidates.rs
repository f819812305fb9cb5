//! A party's shares of a slice's items, from its random sharings and the king's products.
//!
//! **Source.** A random bit from an opened square and its root, as in MP-SPDZ.
//!
//! **Departures.** Bits are grouped into a digit below the prime, and a digit that is too large is
//! dropped. The same round gives the tables that comparisons read.

use super::{
    Dropped, Layout,
    layout::CandidatesOfKind,
    monomials::Monomials,
    recipe::{Leaf, LeafTerm, Number},
};
use rayon::prelude::*;
use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, Mutex, PoisonError},
};
use tidewater_algebra::ring::{self, Blind, Column, ColumnView, Item, Joined, Matrix, Modulus};

/// The items of one slice, before its check has said whether it is good and which to drop.
pub struct Candidates {
    /// Every kind's columns, in turn. They are short and many, so apart they would be too small for
    /// the pool of large buffers, and would take fresh pages.
    columns: Joined,
    /// What the check needs of each kind.
    pub(super) conditions: Vec<Conditions>,
}

/// The candidates of one kind.
struct Finished {
    columns: Vec<Column>,
    conditions: Conditions,
}

/// What decides which candidates of one kind are dropped.
#[derive(Default)]
pub(super) struct Conditions {
    /// A public number modulo p. It is zero if a sign is missing, or if what must be a unit may not be.
    pub unit: Option<Column>,
    /// Shares of a small number that is zero exactly if the candidate is not below its bound.
    pub test: Option<Column>,
}

impl Candidates {
    /// `products` is what the king published, which may be wrong. That stops nothing here.
    pub fn new(layout: &Layout, randoms: &[ColumnView], products: &[ColumnView]) -> Self {
        let kinds = layout.parts.iter().map(|part| Inputs { part, randoms, products }.finish());
        let kinds: Vec<_> = kinds.collect();
        let columns = Joined::of(kinds.iter().flat_map(|kind| &kind.columns));
        Self { columns, conditions: kinds.into_iter().map(|kind| kind.conditions).collect() }
    }

    /// The columns of each kind's kept items, from good slices with their places in the lot.
    pub fn keep(
        layout: &Layout,
        slices: &[(usize, Self)],
        dropped: &Dropped,
    ) -> BTreeMap<Item, Vec<Column>> {
        let views: Vec<_> = slices.iter().map(|(_, slice)| slice.columns.views()).collect();
        let mut next_column = 0;
        let kinds = layout.parts.iter().map(|part| {
            let own = next_column..next_column + part.item.columns().len();
            next_column = own.end;
            let mut runs = Vec::new();
            for ((place, _), views) in slices.iter().zip(&views) {
                // A lot's candidates are numbered slice by slice, and within a slice kind by kind.
                let first = place * layout.candidates() + part.numbers.start;
                let count = part.numbers.len();
                let mut start = 0;
                // The kept ones are the runs between drops. The end of the kind closes the last
                // run.
                for end in dropped.within(first..first + count).map(|at| at - first).chain([count])
                {
                    runs.extend((start < end).then_some((&views[own.clone()], start..end)));
                    start = end + 1;
                }
            }
            let columns = part.item.columns().into_par_iter().enumerate().map(|(at, modulus)| {
                Column::concat(modulus, runs.iter().map(|(all, run)| all[at].part(run.clone())))
            });
            (part.item, columns.collect())
        });
        kinds.collect()
    }
}

/// What the candidates of one kind are made from.
struct Inputs<'a> {
    part: &'a CandidatesOfKind,
    randoms: &'a [ColumnView<'a>],
    products: &'a [ColumnView<'a>],
}

/// A term of a leaf, modulo p. It is `scale * value`.
struct Factor<'a> {
    /// The term's bits, counted from the leaf's lowest.
    bits: usize,
    scale: Column,
    value: Column,
    /// The random sharing that its products were reduced with.
    random: ColumnView<'a>,
    /// For a pair, what the king published. The value is that less the random sharing.
    published: Option<ColumnView<'a>>,
}

impl<'a> Inputs<'a> {
    fn random(&self, index: usize) -> ColumnView<'a> {
        self.part.randoms[index].of(self.randoms)
    }

    fn published(&self, claim: usize) -> ColumnView<'a> {
        self.part.products[claim].of(self.products)
    }

    /// Shares of degree t of a claim's `a*b`: the public `a*b + r`, less the shares of r.
    fn product(&self, claim: usize) -> Column {
        let mut product = self.published(claim).to_column();
        self.part.recipe.claims[claim].pad.iter().for_each(|pad| product.sub(self.random(*pad)));
        product
    }

    fn finish(&self) -> Finished {
        let plain = |columns| Finished { columns, conditions: Conditions::default() };
        let random = |index| self.random(index).to_column();
        if let Some(matrices) = &self.part.matrices {
            return plain(vec![matrices.items(self.randoms, self.products)]);
        }
        match (self.part.item, &self.part.recipe.number) {
            (_, Some(number)) => self.number(number),
            (Item::Products { pattern, .. }, _) => {
                let products = (0..pattern.products()).map(|claim| self.product(claim));
                plain((0..pattern.masks()).map(random).chain(products).collect())
            }
            (Item::Powers { degree, .. }, _) => plain(self.powers(degree.into())),
            (Item::Multiples { degree, .. }, _) => plain(self.multiples(degree.into())),
            (Item::Blinded { degree, paired, .. }, _) => self.blinded(Item::blinds(degree, paired)),
            (Item::Random(_), _) => plain(vec![random(0)]),
            (
                Item::Digit(_)
                | Item::NarrowDigit(_)
                | Item::Bare(_)
                | Item::Parity(_)
                | Item::Decimal(_)
                | Item::Matrices { .. },
                None,
            ) => {
                unreachable!("the layout gives these a number or matrices")
            }
        }
    }

    /// The powers of `y = -x`, for the random sharing `x = r_1` of the chain that the claims
    /// begin with. Each claim publishes `z_k = x*r_(k-1) + r_k`, so `y^k` is
    /// `z_k + z_(k-1)*y + … + z_2*y^(k-2) - r_k`.
    fn powers(&self, degree: usize) -> Vec<Column> {
        let mut powers = vec![self.negated(0)];
        (1..degree).for_each(|len| powers.push(self.link(0..len, &powers)));
        powers
    }

    /// A chain that starts from another random sharing `a` gives `-a*y^k` in the same way.
    fn multiples(&self, degree: usize) -> Vec<Column> {
        // The powers took `degree - 1` claims, and the second chain follows them. Its start `a` is
        // the recipe's second random sharing.
        let powers = self.powers(degree);
        let multiples: Vec<_> =
            (0..degree).map(|last| self.link(degree - 1..degree + last, &powers)).collect();
        powers.into_iter().chain([self.negated(1)]).chain(multiples).collect()
    }

    /// The unit, and each blind's masks and multiples. The random sharings and the claims are in the
    /// order of `Recipe::blinded`.
    fn blinded(&self, blinds: impl Iterator<Item = Blind>) -> Finished {
        let mut columns = vec![self.negated(0)];
        // The unit, its cover and their product come first.
        let mut randoms = (2..).map(|random| self.negated(random));
        let mut claims = 1..;
        for blind in blinds {
            let masks: Vec<_> = randoms.by_ref().take(blind.masks()).collect();
            let mut known = Monomials::new([&columns[0]].into_iter().chain(&masks));
            for ((factors, claim), pad) in blind.products().zip(&mut claims).zip(&mut randoms) {
                known.multiply(factors, self.published(claim), pad);
            }
            columns.extend(masks);
            columns.extend(blind.multiples().map(|multiple| known.take(multiple)));
        }
        // The unit times its cover is zero modulo p if either is.
        let covered = self.published(0);
        let unit = Some(covered.cut(covered.modulus().base()).to_column());
        Finished { columns, conditions: Conditions { unit, test: None } }
    }

    fn negated(&self, random: usize) -> Column {
        let mut column = self.random(random).to_column();
        column.negate();
        column
    }

    /// What a chain of claims comes to at its last.
    fn link(&self, claims: Range<usize>, powers: &[Column]) -> Column {
        // Each pad is what was published, less x times the pad before. Putting that in, from the
        // last claim to the first, leaves each earlier z under one more factor y = -x.
        let mut sum = self.product(claims.end - 1);
        for (earlier, power) in claims.rev().skip(1).zip(powers) {
            sum.mul_add(self.published(earlier), power);
        }
        sum
    }

    /// The inverse root of this claim's square, or zero, and the bit that its sign gives.
    fn bit(&self, claim: usize) -> (Column, Column) {
        // The king published a². Then a over its root is a shared ±1, and (1 + that) / 2 is 1 or 0.
        let root = self.published(claim).inverse_roots();
        let mut bit = Column::filled(root.modulus().one(), root.len());
        bit.mul_add(&root, self.random(self.part.recipe.claims[claim].left));
        bit.scale(Constants::of(root.modulus(), 1).half);
        (root, bit)
    }

    fn number(&self, number: &Number) -> Finished {
        let (roots, mut bits): (Vec<_>, Vec<_>) =
            number.squares.iter().map(|claim| self.bit(*claim)).unzip();
        let modulus = bits.iter().map(Column::modulus).min().expect("a number has bits");
        let len = bits[0].len();
        let lowest = number.leaves[0].width;
        let mut value = Column::zeros(modulus, len);
        for (place, bit) in bits.iter().enumerate() {
            value.add_scaled(bit, modulus.unsigned(1 << place));
        }
        // A root is zero where its square has none, so one product tells whether all are there.
        let mut all_roots = Column::filled(modulus.base().one(), len);
        roots.iter().for_each(|root| all_roots.mul(root));
        let tables = number.leaves.iter().flat_map(|leaf| self.table(number, leaf, &roots));
        let mut columns: Vec<_> = [value].into_iter().chain(tables).collect();

        // Every upper bit of the bound is set. So the number reaches it exactly if its own upper
        // bits are all set, and its lowest leaf is at least the bound's, b. Column b says whether
        // the leaf is above b - 1, as column 0 is the value. The test counts the conditions that
        // fail.
        let conditions = 1 + bits.len() - lowest;
        let mut test = Column::filled(modulus.base().unsigned(conditions as u128), len);
        test.sub(&columns[(number.bound % (1 << lowest)) as usize]);
        bits[lowest..].iter().for_each(|bit| test.sub(bit));

        // A bare digit has its top bit in place of the tables, which only its test needed.
        if matches!(self.part.item, Item::Bare(_)) {
            columns.splice(1.., bits.pop());
        } else if matches!(self.part.item, Item::Parity(_)) {
            let top = bits.pop();
            columns.splice(..0, bits.into_iter().take(1).chain(top));
        }
        columns.truncate(self.part.item.columns().len());
        Finished { columns, conditions: Conditions { unit: Some(all_roots), test: Some(test) } }
    }

    /// Whether the leaf is above v, for each v below its greatest value.
    fn table(&self, number: &Number, leaf: &Leaf, roots: &[Column]) -> Vec<Column> {
        let base = roots[0].modulus().base();
        let len = roots[0].len();
        let [lower, upper] = leaf.halves.each_ref().map(|terms| {
            terms.iter().map(|term| self.factor(number, leaf, roots, *term)).collect::<Vec<_>>()
        });
        // The product of the signs of each set of bits.
        let mut signs = BTreeMap::from([(0, Column::filled(base.one(), len))]);
        for factor in lower.iter().chain(&upper) {
            let mut sign = factor.value.clone();
            sign.mul(&factor.scale);
            signs.insert(factor.bits, sign);
        }
        let pairs = lower.iter().flat_map(|low| upper.iter().map(move |high| (low, high)));
        for ((low, high), claim) in pairs.zip(&leaf.across) {
            // The claim multiplied the two factors' random sharings, l and h. Where a factor is a
            // pair, its value is z less that sharing: (z - l)*h is z*h - l*h, and likewise for h.
            let mut sign = self.product(*claim);
            if let Some(z) = low.published {
                sign = times_less(z, high.random, sign);
            }
            if let Some(z) = high.published {
                sign = times_less(z, low.value.view(), sign);
            }
            sign.mul(&low.scale);
            sign.mul(&high.scale);
            signs.insert(low.bits | high.bits, sign);
        }
        Constants::of(base, leaf.width).above.apply(&ring::views(signs.values()))
    }

    fn factor(&self, number: &Number, leaf: &Leaf, roots: &[Column], term: LeafTerm) -> Factor<'a> {
        let (LeafTerm::Sign(bit) | LeafTerm::Pair(bit, _)) = term;
        let base = roots[bit].modulus().base();
        let random = self.random(self.part.recipe.factor(&number.squares, term)).cut(base);
        // A sign is a random element times its inverse root, which is public. So shares are
        // multiplied without the roots, and scaled afterwards.
        let mut scale = roots[bit].cut(base).to_column();
        let (bits, value, published) = match term {
            LeafTerm::Sign(_) => (0b1, random.to_column(), None),
            LeafTerm::Pair(_, claim) => {
                scale.mul(&roots[bit + 1]);
                (0b11, self.product(claim), Some(self.published(claim)))
            }
        };
        Factor { bits: bits << (bit - leaf.first), scale, value, random, published }
    }
}

/// `left * right - rest`.
fn times_less(left: ColumnView, right: ColumnView, mut rest: Column) -> Column {
    rest.negate();
    rest.mul_add(left, right);
    rest
}

/// Constants that cost more to compute than a small slice does.
struct Constants {
    half: ring::Scalar,
    /// Takes the products of each set of a leaf's signs to whether the leaf is above each value.
    above: Matrix,
}

impl Constants {
    fn of(modulus: Modulus, width: usize) -> Arc<Self> {
        static KNOWN: Mutex<BTreeMap<(Modulus, usize), Arc<Constants>>> =
            Mutex::new(BTreeMap::new());
        let mut known = KNOWN.lock().unwrap_or_else(PoisonError::into_inner);
        known.entry((modulus, width)).or_insert_with(|| Self::new(modulus, width).into()).clone()
    }

    /// A leaf equals u if each `(1 ± sign) / 2` is 1, with the sign of u's bit.
    fn new(modulus: Modulus, width: usize) -> Self {
        let half = modulus.scalar(2).inverse().expect("the prime is odd");
        let values = 1usize << width;
        let scale = half.pow(width as u128);
        let above = Matrix::from_fn(modulus, values - 1, values, |v, set| {
            // Multiplied out, that product has one term for each set of signs, over 2^width. The
            // term is negative if an odd number of the set's bits are clear in u. Being above v is
            // the sum over all greater u.
            let sign = |u: usize| if (set & !u).count_ones().is_multiple_of(2) { 1 } else { -1 };
            modulus.scalar((v + 1..values).map(sign).sum()) * scale
        });
        Self { half, above }
    }
}
