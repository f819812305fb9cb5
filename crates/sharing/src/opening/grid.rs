//! Cutting a batch into equal rows, and joining them again.

use rayon::prelude::*;
use std::{collections::BTreeMap, ops::Range, sync::Arc};
use tidewater_algebra::ring::{self, Column, ColumnView, Extent, Joined, Modulus};

/// A row has one column for each precision in the batch. The batch's columns of that precision run
/// through the rows in turn, and zeros fill the rest.
pub(super) struct Grid {
    pub row: Arc<[Extent]>,
    rows: usize,
    /// Where each column of the batch lies.
    columns: Vec<Laid>,
}

/// One column of the batch, as it is laid through the rows.
struct Laid {
    extent: Extent,
    /// The column of the rows that holds it.
    column: usize,
    /// The elements before it there, counted through all the rows.
    start: usize,
}

impl Grid {
    pub fn new(batch: &[Extent], rows: usize) -> Self {
        let mut totals: BTreeMap<Modulus, usize> = batch.iter().map(|e| (e.modulus, 0)).collect();
        let place = |&extent: &Extent| {
            // A row's columns are in order of precision.
            let column = totals.range(..extent.modulus).count();
            let total = totals[&extent.modulus];
            totals.insert(extent.modulus, total + extent.len);
            Laid { extent, column, start: total }
        };
        let columns = batch.iter().map(place).collect();
        // A decoder needs a column, even if the batch has none.
        if totals.is_empty() {
            totals.insert(Modulus::F61, 0);
        }
        let row =
            totals.into_iter().map(|(modulus, len)| Extent { modulus, len: len.div_ceil(rows) });
        Self { row: row.collect(), rows, columns }
    }

    pub fn cut(&self, batch: &[ColumnView]) -> Vec<Arc<Joined>> {
        let row = |index| {
            let mut row = Joined::zeros(self.row.clone());
            let mut targets = row.views_mut();
            for (source, &Laid { column, start, .. }) in batch.iter().zip(&self.columns) {
                let (to, from) = self.overlap(index, column, start..start + source.len());
                targets[column].part_mut(to).copy_from(source.part(from));
            }
            Arc::new(row)
        };
        let rows_per_task = crate::rows_per_task(ring::bytes(&self.row));
        (0..self.rows).into_par_iter().with_min_len(rows_per_task).map(row).collect()
    }

    pub fn join(&self, rows: &[Arc<Joined>]) -> Vec<Column> {
        let rows: Vec<_> = rows.iter().map(|row| row.views()).collect();
        let column = |&Laid { extent: Extent { modulus, len }, column, start }: &Laid| {
            let part = |row: usize| {
                rows[row][column].part(self.overlap(row, column, start..start + len).0)
            };
            Column::concat(modulus, (0..self.rows).map(part))
        };
        let columns_per_task =
            crate::rows_per_task(ring::bytes(&self.row) * self.rows / self.columns.len().max(1));
        self.columns.par_iter().with_min_len(columns_per_task).map(column).collect()
    }

    /// The part of `span` that lies in a row: where it is in the row, and where in the span.
    fn overlap(
        &self,
        row: usize,
        column: usize,
        span: Range<usize>,
    ) -> (Range<usize>, Range<usize>) {
        let first = row * self.row[column].len;
        let end = (row + 1) * self.row[column].len;
        let from = span.start.max(first);
        let to = span.end.min(end);
        if from < to {
            (from - first..to - first, from - span.start..to - span.start)
        } else {
            (0..0, 0..0)
        }
    }
}
