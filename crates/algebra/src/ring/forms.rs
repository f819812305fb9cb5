//! Short linear summaries of long vectors.

use super::{Column, ColumnView, ColumnViewMut, Draws, Extent, Matrix, Modulus};
use std::ops::Range;

/// An inconsistent sharing passes at any set of parties with probability below 2 to the minus this.
const SECURITY_BITS: usize = 100;
/// A stripe is a table with rows this long.
const WIDTH: usize = 128;
/// The most rows in a stripe.
const MAX_ROWS: usize = 64;

/// Independent random linear forms on a list of columns. Each is zero on a fixed list that is not
/// zero with a chance of at most 2/p.
///
/// The values of the forms have the precision of the widest column. Narrower columns are raised to
/// it, and each has weights of its own, or an error in one could cancel an error in the top digit
/// of another. One digit is enough for a weight.
pub struct Forms {
    modulus: Modulus,
    count: usize,
    columns: Vec<Weights>,
}

/// A weight is the product of one for the row within a stripe and one for the stripe's column. So
/// few are drawn, and the matrix kernel does the work.
struct Weights {
    extent: Extent,
    /// A short column has a weight for each element.
    rows: Option<Matrix>,
    /// Form by form.
    places: Column,
}

impl Forms {
    /// How many forms check a sharing among `n` parties. A cheat can choose among 2^n sets of parties
    /// to fool, which costs n bits. One more is spare.
    pub fn needed(n: usize, modulus: Modulus) -> usize {
        modulus.repetitions(n + SECURITY_BITS + 1)
    }

    /// `count` forms for at least one column. They depend only on these arguments.
    pub fn new(seed: [u8; 32], count: usize, extents: &[Extent]) -> Self {
        let modulus = super::widest(extents);
        let mut draws = Draws::new(seed);
        let weights = |&extent: &Extent| {
            // The fewest stripes that hold the column, and then the fewest rows with which so many
            // do. That leaves little padding.
            let stripes = extent.len.div_ceil(WIDTH * MAX_ROWS).max(1);
            let rows = extent.len.div_ceil(stripes * WIDTH);
            let mut draw = |len| draws.column(modulus.base(), count * len);
            if rows <= 2 {
                return Weights { extent, rows: None, places: draw(extent.len) };
            }
            let places = draw(extent.len.div_ceil(rows * WIDTH) * WIDTH);
            Weights { extent, rows: Some(Matrix::new(count, rows, draw(rows))), places }
        };
        Self { modulus, count, columns: extents.iter().map(weights).collect() }
    }

    /// The value of each form.
    pub fn apply(&self, columns: &[ColumnView]) -> Column {
        assert_eq!(columns.len(), self.columns.len(), "wrong number of columns");
        self.total(|index, weights| {
            assert_eq!(columns[index].extent(), weights.extent);
            weights.apply(self.count, |range, take| take(columns[index].part(range)))
        })
    }

    /// The same for columns that are never all in memory. `read` overwrites its last argument with
    /// these elements of the column of this number.
    pub fn apply_to(&self, mut read: impl FnMut(usize, Range<usize>, &mut Column)) -> Column {
        self.total(|index, weights| {
            let mut stripe = Column::zeros(weights.extent.modulus, 0);
            weights.apply(self.count, |range, take| {
                if stripe.len() != range.len() {
                    stripe = Column::zeros(stripe.modulus(), range.len());
                }
                read(index, range, &mut stripe);
                take(stripe.view());
            })
        })
    }

    /// What the `values` from `start` on in the column of this number add to each form.
    pub fn apply_to_part(&self, column: usize, start: usize, values: ColumnView) -> Column {
        let mut total = Column::zeros(self.modulus, self.count);
        total.add_raised(&self.columns[column].apply_to_part(self.count, start, values));
        total
    }

    /// The number of forms.
    pub fn count(&self) -> usize {
        self.count
    }

    /// Overwrites `target` with the weights that the first elements of the column of this number have
    /// in the sum of the forms under `mix`.
    pub fn weigh(&self, column: usize, mix: ColumnView, mut target: ColumnViewMut) {
        let Weights { rows, places, .. } = &self.columns[column];
        let modulus = target.modulus();
        let each = places.len() / self.count;
        let mut places = places.widen(modulus);
        let Some(rows) = rows else {
            let weights = Matrix::from_rows(&[mix.cut(modulus)]).times(places.view());
            return target.copy_from(weights.part(0..target.len()));
        };
        for (form, mut places) in places.view_mut().chunks_mut(each).into_iter().enumerate() {
            places.scale(mix.get(form));
        }
        let forms = Vec::from_iter((0..self.count).map(|form| rows.row(form)));
        let by_row = Matrix::new(rows.cols(), self.count, Column::transposed(&forms));
        let mut rests = places.chunks(each);
        for mut stripe in target.chunks_mut(by_row.rows() * WIDTH) {
            let inputs = Vec::from_iter(rests.iter_mut().map(|rest| rest.split_off(WIDTH)));
            let mut outputs = stripe.split_off(stripe.len() / WIDTH * WIDTH).chunks_mut(WIDTH);
            // The last stripe may end early.
            let mut spare = Column::zeros(modulus, (by_row.rows() - outputs.len()) * WIDTH);
            outputs.extend(spare.view_mut().chunks_mut(WIDTH));
            by_row.apply_into(&inputs, &mut outputs);
            stripe.copy_from(spare.part(0..stripe.len()));
        }
    }

    fn total(&self, mut apply: impl FnMut(usize, &Weights) -> Column) -> Column {
        let mut total = Column::zeros(self.modulus, self.count);
        for (index, weights) in self.columns.iter().enumerate().filter(|(_, w)| w.extent.len > 0) {
            total.add_raised(&apply(index, weights));
        }
        total
    }
}

impl Weights {
    fn apply_to_part(&self, count: usize, start: usize, values: ColumnView) -> Column {
        let (modulus, end) = (self.extent.modulus, start + values.len());
        assert!(values.modulus() == modulus && end <= self.extent.len, "no part of that column");
        let places = self.places.chunks(self.places.len() / count).into_iter();
        let Some(matrix) = &self.rows else {
            return Column::from_scalars(
                modulus,
                places.map(|form| values.dot(form.part(start..end))),
            );
        };
        // With zeros around it to whole stripes, the part is a column of its own under those stripes' places.
        let size = matrix.cols() * WIDTH;
        let stripes = start / size..end.div_ceil(size);
        let places = places.map(|form| form.part(stripes.start * WIDTH..stripes.end * WIDTH));
        let padded = Column::concat(modulus, [Column::zeros(modulus, start % size).view(), values]);
        let places = Column::concat(modulus.base(), places);
        let own = Self { extent: padded.extent(), rows: Some(matrix.clone()), places };
        own.apply(count, |range, take| take(padded.part(range)))
    }

    /// `show` passes these elements to its second argument.
    fn apply(
        &self,
        count: usize,
        mut show: impl FnMut(Range<usize>, &mut dyn FnMut(ColumnView)),
    ) -> Column {
        let Extent { modulus, len } = self.extent;
        let places = self.places.chunks(self.places.len() / count);
        let Some(matrix) = &self.rows else {
            let mut forms = Column::zeros(modulus, count);
            show(0..len, &mut |values| {
                forms = Column::from_scalars(modulus, places.iter().map(|form| values.dot(form)));
            });
            return forms;
        };
        // The matrix folds each stripe's rows into one for each form. Then the places weigh what is
        // left.
        let mut sums = Column::zeros(modulus, self.places.len());
        let size = matrix.cols() * WIDTH;
        let mut rests = sums.view_mut().chunks_mut(places[0].len());
        for start in (0..len).step_by(size) {
            let mut outputs: Vec<_> = rests.iter_mut().map(|rest| rest.split_off(WIDTH)).collect();
            show(start..len.min(start + size), &mut |stripe| {
                let padding = Column::zeros(modulus, size - stripe.len());
                let padded = (stripe.len() < size)
                    .then(|| Column::concat(modulus, [stripe, padding.view()]));
                matrix.apply_into(
                    &padded.as_ref().map_or(stripe, Column::view).chunks(WIDTH),
                    &mut outputs,
                );
            });
        }
        let sums = sums.chunks(places[0].len());
        Column::from_scalars(modulus, sums.iter().zip(&places).map(|(sums, form)| sums.dot(form)))
    }
}
