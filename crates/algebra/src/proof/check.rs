//! A party's check of its answers, at its spots.

use super::rows::Blinding;
use super::weights::{Batch, CODE, LINEAR, PRODUCTS, Relation};
use super::{Mixes, Point, Tests};
use crate::ring::{self, Column, ColumnView, Draws, Joined, Matrix, Scalar};
use rayon::prelude::*;
use std::collections::BTreeMap;

/// The fewest batches of weights that are worth another thread.
const BATCHES_PER_TASK: usize = 2;

/// A spot, with its column of each tree.
pub struct Opened {
    /// The spot's number.
    pub spot: usize,
    /// The columns, which have the extents of the [tables](super::Sizes::tables).
    pub columns: [Joined; 2],
}

/// Some spots, and what the trees have there.
struct Spots<'a> {
    points: Vec<Point>,
    /// For each spot, its values of each table.
    columns: Vec<Vec<ColumnView<'a>>>,
    /// For each table, row by row, its values at the spots.
    tables: Vec<Column>,
}

impl Tests<'_> {
    /// Whether the answers for these mixes add up, and agree with the columns at the spots. `seed`
    /// must be drawn with the spots, and be independent of them.
    pub fn pass(&self, mixes: &Mixes, answers: &Joined, opened: &[Opened], seed: [u8; 32]) -> bool {
        let (count, (groups, len)) = (self.sizes.mixes, self.sizes.linear_spots());
        let (answers, spots) = (self.split(answers), self.spots(opened));
        // The linear test takes a pass over all weights for each answer and spot. So it takes only
        // the first spots, and each group of those tests just one blend of the answers. That is sound
        // only since the code's test takes every spot.
        let base = self.sizes.top().base();
        let mut draws = Draws::new(seed);
        let blend_holds = |group| {
            let blend =
                if count == 1 { Column::filled(base.one(), 1) } else { draws.column(base, count) };
            let blend = Matrix::new(1, count, blend);
            let answer = blend.apply(&answers[LINEAR]).remove(0);
            self.relation_holds(
                &mixes.blended(&blend, self.sizes.top()),
                answer.view(),
                &self.spots(group),
            )
        };
        self.code_holds(mixes, &answers[CODE], &spots)
            && self.products_hold(mixes, &answers[PRODUCTS], &spots)
            && opened[..groups * len].chunks(len).all(blend_holds)
    }

    /// Whether they pass the code's test. That takes little time, and finds a false column.
    pub fn pass_code(&self, mixes: &Mixes, answers: &Joined, opened: &[Opened]) -> bool {
        self.code_holds(mixes, &self.split(answers)[CODE], &self.spots(opened))
    }

    /// The answers to each test.
    fn split<'a>(&self, answers: &'a Joined) -> Vec<Vec<ColumnView<'a>>> {
        assert_eq!(answers.extents()[..], self.sizes.answers(self.sizes.mixes_by_test()));
        let all = answers.views().into_iter().zip(self.sizes.answer_lens());
        all.map(|(all, len)| all.chunks(len)).collect()
    }

    fn spots<'a>(&self, opened: &'a [Opened]) -> Spots<'a> {
        let both = |opened: &'a Opened| opened.columns.each_ref().map(Joined::views).concat();
        let columns = Vec::from_iter(opened.iter().map(both));
        let table =
            |nth: usize| Column::transposed(&ring::views(columns.iter().map(|all| all[nth])));
        Spots {
            points: opened.iter().map(|opened| self.code.spot(opened.spot)).collect(),
            tables: (0..columns[0].len()).map(table).collect(),
            columns,
        }
    }

    fn code_holds(&self, mixes: &Mixes, answers: &[ColumnView], spots: &Spots) -> bool {
        let found = self.sum_of_rows(mixes, &ring::views(&spots.tables), spots.points.len());
        self.code.evaluate(answers, &spots.points) == found
    }

    fn products_hold(&self, mixes: &Mixes, answers: &[ColumnView], spots: &Spots) -> bool {
        let mut claimed = self.unblinded(&mixes.0[PRODUCTS], Blinding::PRODUCTS, answers, spots);
        claimed.mul(&self.at_each(answers.len(), spots, |point| self.code.vanishing(point)));
        claimed == self.sum_of_products(mixes, &ring::views(&spots.tables), spots.points.len())
    }

    fn relation_holds(&self, mix: &Matrix, answer: ColumnView, spots: &Spots) -> bool {
        let claimed = self.unblinded(mix, Blinding::LINEAR, &[answer], spots);
        self.relations(mix).all(|relation| {
            self.over_places(answer) == relation.total
                && claimed == self.weighted_columns(&relation, spots)
        })
    }

    /// For each answer, its values at the spots less those of its two blinding rows.
    fn unblinded(
        &self,
        mixes: &Matrix,
        kinds: [Blinding; 2],
        answers: &[ColumnView],
        spots: &Spots,
    ) -> Column {
        let tables = ring::views(&spots.tables);
        let shift = answers[0].len() - self.sizes.coefficients();
        let [mut low, high] =
            kinds.map(|kind| self.blinding(mixes, kind, &tables, spots.points.len()));
        low.mul_add(
            &high,
            &self.at_each(answers.len(), spots, |point| self.code.power(point, shift)),
        );
        let mut values = self.code.evaluate(answers, &spots.points);
        values.sub(&low);
        values
    }

    /// So many copies of a function's values at the spots.
    fn at_each(
        &self,
        copies: usize,
        Spots { points, .. }: &Spots,
        value: impl Fn(Point) -> Scalar,
    ) -> Column {
        let values = Column::from_scalars(self.sizes.top(), points.iter().copied().map(value));
        Column::concat(self.sizes.top(), vec![&values; copies])
    }

    /// The sum of a polynomial's values at the places. All other powers of X than those of X^K cancel.
    fn over_places(&self, coefficients: ColumnView) -> Scalar {
        let width = self.sizes.width;
        let kept = coefficients.gather(&Vec::from_iter((0..coefficients.len()).step_by(width)));
        kept.sum() * kept.modulus().unsigned(width as u128)
    }

    /// At each spot, the sum of R times each row, where R has that row's weights at the places.
    fn weighted_columns(&self, relation: &Relation, spots: &Spots) -> Column {
        let Spots { points, columns, .. } = spots;
        let from_places = Vec::from_iter(points.iter().map(|&point| self.code.weights_at(point)));
        let width = self.sizes.width;
        let mut sums = Column::zeros(self.sizes.top(), columns.len());
        // The rows of weights are first added up under a column's values, which leaves one R.
        let of_batch = |batch: Batch| {
            batch.read(|rows| {
                let modulus = rows[0].modulus();
                let values =
                    columns.iter().flat_map(|all| batch.bands().map(|band| band.of(all, 1)));
                let values =
                    Matrix::new(columns.len(), rows.len(), Column::concat(modulus, values));
                let mut own = Column::zeros(modulus, columns.len() * width);
                values.apply_into(rows, &mut own.view_mut().chunks_mut(width));
                BTreeMap::from([(modulus, own)])
            })
        };
        let join = |mut sums: BTreeMap<_, Column>, more: BTreeMap<_, _>| {
            for (modulus, own) in more {
                sums.entry(modulus).and_modify(|sum| sum.add(&own)).or_insert(own);
            }
            sums
        };
        let batches = relation.batches().into_par_iter().with_min_len(BATCHES_PER_TASK);
        let at_places = batches.map(of_batch).reduce(BTreeMap::new, join);
        for (modulus, rows) in at_places {
            let at_spots = rows.chunks(width).into_iter().zip(&from_places);
            let at_spots = at_spots.map(|(row, weights)| row.dot(weights));
            sums.add_raised(&Column::from_scalars(modulus, at_spots));
        }
        sums
    }
}
