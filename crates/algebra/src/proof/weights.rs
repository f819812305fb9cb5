//! The weights of the three tests, and the sums that a dealer and a party take alike.
//!
//! A base's weight has one digit. A party's is its mix of those at full precision, so its answers are
//! just that mix of the bases' answers.

use super::rows::{Band, Bands, Blinding};
use super::transform::BATCH;
use super::{Code, Sizes};
use crate::ring::{
    self, Column, ColumnView, Extent, Forms, Held, Joined, Lazy, Matrix, Modulus, Scalar, Stream,
};
use crate::statement::{Aligned, LinearForm, ProductClaim, Statement};
use std::{collections::BTreeMap, ops::Range};

pub(super) const CODE: usize = 0;
pub(super) const PRODUCTS: usize = 1;
pub(super) const LINEAR: usize = 2;
/// A seed has streams for each test's weights, and then for the mixes.
const MIXES: usize = 3;

/// The random digits for one use of a seed.
fn digits(seed: [u8; 32], purpose: usize, nth: usize, modulus: Modulus, len: usize) -> Column {
    Stream::new(seed).lane((MIXES + 1) * nth + purpose).column(modulus.base(), len)
}

/// What ties shares to the arrays: the check of those shares, at zero.
pub struct Link {
    /// The shared columns.
    pub shared: Vec<Extent>,
    /// The check's forms.
    pub forms: Forms,
    /// Each form of the entries, plus a committed secret.
    pub values: Column,
}

/// For each test, some combinations of the bases.
pub struct Mixes(pub(super) [Matrix; 3]);

impl Mixes {
    /// One party's, from the seed of the [`Tests`].
    pub fn new(sizes: &Sizes, seed: [u8; 32], party: usize) -> Self {
        let (counts, bases) = (sizes.mixes_by_test(), sizes.bases());
        let all = digits(seed, MIXES, party, sizes.top(), counts.iter().sum::<usize>() * bases);
        let mut rest = all.view();
        Self(
            counts
                .map(|count| Matrix::new(count, bases, rest.split_off(count * bases).to_column())),
        )
    }

    /// These mixes of all bases' answers.
    pub fn apply(&self, answers: &Joined) -> Joined {
        let bases = answers.views();
        let extent = |(all, mixes): (&ColumnView, &Matrix)| Extent {
            modulus: all.modulus(),
            len: all.len() / mixes.cols() * mixes.rows(),
        };
        let mut mixed = Joined::zeros(bases.iter().zip(&self.0).map(extent).collect());
        for ((to, all), mixes) in mixed.views_mut().into_iter().zip(bases).zip(&self.0) {
            let len = all.len() / mixes.cols();
            mixes.apply_into(&all.chunks(len), &mut to.chunks_mut(len));
        }
        mixed
    }

    /// The mix that gives a blend of the linear answers.
    pub(super) fn blended(&self, blend: &Matrix, top: Modulus) -> Matrix {
        let mixes = &self.0[LINEAR];
        let rows = Vec::from_iter((0..mixes.rows()).map(|mix| mixes.row(mix).widen(top)));
        Matrix::from_rows(&ring::views(&blend.apply(&ring::views(&rows))))
    }

    /// Each base by itself.
    pub(super) fn bases(sizes: &Sizes) -> Self {
        let (base, count) = (sizes.top().base(), sizes.bases());
        Self(
            [(); 3]
                .map(|()| Matrix::from_fn(base, count, count, |a, b| base.scalar((a == b).into()))),
        )
    }
}

/// The tests of one proof, once all their weights are drawn.
pub struct Tests<'a> {
    pub(super) sizes: &'a Sizes,
    pub(super) code: Code,
    pub(super) bands: Bands,
    statement: &'a dyn Statement,
    challenge: [u8; 32],
    link: Link,
    seed: [u8; 32],
}

/// All linear relations under one mix of their weights.
pub(super) struct Relation<'a> {
    width: usize,
    /// For each precision, some arrays with a weight for each entry.
    terms: BTreeMap<Modulus, Vec<(Band, Lazy<'a>)>>,
    /// What the weighted entries must add up to.
    pub total: Scalar,
}

/// Some rows of a relation's weights, of one precision. Each piece has some rows of one array.
pub(super) struct Batch<'a> {
    width: usize,
    pieces: Vec<(Band, &'a Lazy<'a>, Range<usize>)>,
}

impl Relation<'_> {
    /// All its rows. Their weights are worked out only when a batch is read.
    pub fn batches(&self) -> Vec<Batch<'_>> {
        let width = self.width;
        let mut batches = Vec::new();
        for terms in self.terms.values() {
            let mut room = 0;
            for (band, weights) in terms {
                let (mut done, len) = (0, weights.extent().len);
                while done * width < len {
                    if room == 0 {
                        batches.push(Batch { width, pieces: Vec::new() });
                        room = BATCH;
                    }
                    let end = len.div_ceil(width).min(done + room);
                    let rows = band.rows.start + done..band.rows.start + end;
                    let piece =
                        (Band { rows, ..*band }, weights, done * width..len.min(end * width));
                    batches.last_mut().expect("one has room").pieces.push(piece);
                    room -= end - done;
                    done = end;
                }
            }
        }
        batches
    }
}

impl Batch<'_> {
    /// Where its rows lie, in turn.
    pub fn bands(&self) -> impl Iterator<Item = &Band> {
        self.pieces.iter().map(|(band, ..)| band)
    }

    /// What `read` makes of each row's weights.
    pub fn read<T>(&self, read: impl FnOnce(&[ColumnView]) -> T) -> T {
        let parts = self.pieces.iter().map(|(_, weights, entries)| weights.part(entries.clone()));
        let parts = Vec::from_iter(parts);
        let rows =
            parts.iter().map(Held::view).flat_map(|it| it.rows(self.width, it.modulus().zero()));
        read(&ring::views(&Vec::from_iter(rows)))
    }
}

impl<'a> Tests<'a> {
    /// `challenge` is the one that the second tree depends on. `seed` gives the weights, and must bind
    /// both trees and the link.
    pub fn new(
        sizes: &'a Sizes,
        statement: &'a dyn Statement,
        challenge: [u8; 32],
        link: Link,
        seed: [u8; 32],
    ) -> Self {
        let code = Code::new(sizes.top(), sizes.width);
        let bands = Bands::new(sizes, statement.committed());
        Self { sizes, code, bands, statement, challenge, link, seed }
    }

    /// What each linear answer must add up to over the places.
    #[cfg(feature = "hooks")]
    pub fn totals(&self, mixes: &Mixes) -> Vec<Scalar> {
        self.relations(&mixes.0[LINEAR]).map(|relation| relation.total).collect()
    }

    /// For each mix, the weighted sum of all rows and its blinding. The tables have `len` values or
    /// coefficients of each row.
    pub(super) fn sum_of_rows(&self, mixes: &Mixes, tables: &[ColumnView], len: usize) -> Column {
        let mut sums = self.blinding(&mixes.0[CODE], Blinding::Code, tables, len);
        let blinding = self.bands.blinding(Blinding::Code);
        for (nth, table) in tables.iter().enumerate() {
            let rows = Extent { modulus: table.modulus(), len: table.len() / len };
            let mut weights = self.weights(&mixes.0[CODE], CODE, nth, rows);
            if nth == blinding.table {
                for mut weights in weights.view_mut().chunks_mut(rows.len) {
                    weights.part_mut(blinding.rows.clone()).fill(rows.modulus.zero());
                }
            }
            sums.add_raised(&Matrix::new(mixes.0[CODE].rows(), rows.len, weights).times(*table));
        }
        sums
    }

    /// For each mix, the weighted sum of the claims' products less their results. The tables have the
    /// values of each row at `len` points.
    pub(super) fn sum_of_products(
        &self,
        mixes: &Mixes,
        tables: &[ColumnView],
        len: usize,
    ) -> Column {
        let count = mixes.0[PRODUCTS].rows();
        let mut sums = Column::zeros(self.sizes.top(), count * len);
        for (nth, ProductClaim { extent, products, result }) in
            self.statement.products().iter().enumerate()
        {
            let rows = Extent { len: extent.len.div_ceil(self.sizes.width), ..*extent };
            let array = |array: usize| self.bands.arrays[array].of(tables, len);
            let values = |sum| aligned(sum, Extent { len: rows.len * len, ..rows }, array);
            let mut errors = values(result).view().to_column();
            errors.negate();
            products.iter().for_each(|[a, b]| errors.mul_add(&values(a), &values(b)));
            let weights =
                Matrix::new(count, rows.len, self.weights(&mixes.0[PRODUCTS], PRODUCTS, nth, rows));
            sums.add_raised(&weights.times(errors.view()));
        }
        sums
    }

    /// For each mix, its blinding row of one kind.
    pub(super) fn blinding(
        &self,
        mixes: &Matrix,
        kind: Blinding,
        tables: &[ColumnView],
        len: usize,
    ) -> Column {
        mixes.times(self.bands.blinding(kind).of(tables, len))
    }

    /// For each mix in turn, the statement's relations and the link's as one.
    pub(super) fn relations(&self, mixes: &Matrix) -> impl Iterator<Item = Relation<'a>> {
        let count = mixes.rows();
        let extents = [self.link.values.extent()].into_iter().chain(self.statement.relations());
        let weights =
            extents.enumerate().map(|(nth, extent)| self.weights(mixes, LINEAR, nth, extent));
        let weights = Vec::from_iter(weights);
        (0..count).map(move |mix| {
            let own = |all: &Column| {
                let len = all.len() / count;
                all.part(mix * len..(mix + 1) * len).to_column()
            };
            self.relation(own(&weights[0]), weights[1..].iter().map(own).collect())
        })
    }

    fn relation(&self, of_link: Column, of_statement: Vec<Column>) -> Relation<'a> {
        let Link { shared, forms, values } = &self.link;
        let of_shared = |(nth, extent): (usize, &Extent)| {
            let mut weights = extent.zeros();
            if extent.len > 0 {
                forms.weigh(nth, of_link.view(), weights.view_mut());
            }
            weights
        };
        let of_shared = shared.iter().enumerate().map(of_shared).collect();
        let LinearForm { terms, constant } =
            self.statement.weigh(self.challenge, of_statement, of_shared);

        let top = self.sizes.top();
        let total = values.dot(&of_link).raise(top) - constant.raise(top);
        let all =
            terms.into_iter().map(|(array, weights)| (self.bands.arrays[array].clone(), weights));
        let mut terms = BTreeMap::<_, Vec<_>>::new();
        for (band, weights) in all.chain([(self.bands.link.clone(), of_link.into())]) {
            let Extent { modulus, len } = weights.extent();
            assert!(len <= band.rows.len() * self.sizes.width, "too many weights");
            terms.entry(modulus).or_default().push((band, weights));
        }
        Relation { width: self.sizes.width, terms, total }
    }

    /// For each mix of a test, the weights of the column of this number and extent.
    fn weights(
        &self,
        mixes: &Matrix,
        test: usize,
        nth: usize,
        Extent { modulus, len }: Extent,
    ) -> Column {
        let bases = digits(self.seed, test, nth, modulus, self.sizes.bases() * len);
        // Even under a blend it is a sum of a few products of three digits, which fits in four.
        let exact = modulus.with_digits(modulus.digits().min(4));
        mixes.times(bases.widen(exact).view()).widen(modulus)
    }
}

/// The values of a sum of arrays, given those of each array.
fn aligned<'a>(sum: &Aligned, extent: Extent, array: impl Fn(usize) -> ColumnView<'a>) -> Held<'a> {
    let one = extent.modulus.one();
    let constant = sum.constant.cut(extent.modulus);
    if let [(only, factor)] = sum.terms[..]
        && (factor.cut(extent.modulus), constant.is_zero()) == (one, true)
    {
        return Held::Borrowed(array(only).cut(extent.modulus));
    }
    let mut values = Column::filled(constant, extent.len);
    sum.terms.iter().for_each(|&(term, factor)| values.add_scaled(array(term), factor));
    Held::Owned(values)
}
