//! The polynomials of a tree, and which of them hold each array.

use super::sizes::BLINDING_ROWS;
use super::{Code, Sizes, Table};
use crate::ring::{self, Column, ColumnView, Draws, Extent, Joined};
use crate::statement::Committed;
use std::ops::Range;

/// The blinding rows lie kind by kind, and each kind has one for every base.
#[derive(Clone, Copy)]
pub(super) enum Blinding {
    Code,
    LowProducts,
    HighProducts,
    LowLinear,
    HighLinear,
}

impl Blinding {
    /// An answer with two has one in its lowest coefficients, and one in its highest.
    pub const PRODUCTS: [Self; 2] = [Self::LowProducts, Self::HighProducts];
    pub const LINEAR: [Self; 2] = [Self::LowLinear, Self::HighLinear];
}

/// Some rows of one table. The tables are numbered through both trees.
#[derive(Clone)]
pub(super) struct Band {
    pub table: usize,
    pub rows: Range<usize>,
}

impl Band {
    /// The band's part of tables that have `len` values of each row.
    pub fn of<'a>(&self, tables: &[ColumnView<'a>], len: usize) -> ColumnView<'a> {
        tables[self.table].part(self.rows.start * len..self.rows.end * len)
    }
}

/// Where everything lies.
pub(super) struct Bands {
    pub arrays: Vec<Band>,
    pub link: Band,
    blinding: Band,
}

impl Bands {
    /// Panics unless the sizes are those of these arrays.
    pub fn new(sizes: &Sizes, Committed([first, second]): &Committed) -> Self {
        let tables = sizes.tables.concat();
        let mut used = vec![0; tables.len()];
        let mut band = |tree: usize, array: &Extent| {
            let own = sizes.tables[tree].iter().position(|table| table.modulus == array.modulus);
            let table = tree * sizes.tables[0].len() + own.expect("a table for each precision");
            let start = used[table];
            used[table] += array.len.div_ceil(sizes.width);
            Band { table, rows: start..used[table] }
        };
        let mut arrays = Vec::from_iter(first.iter().map(|array| band(0, array)));
        arrays.extend(second.iter().map(|array| band(1, array)));
        let bands =
            Self { arrays, link: band(1, &sizes.link), blinding: band(1, &sizes.blinding()) };
        assert!(tables.iter().map(|table| table.len).eq(used), "the sizes are another statement's");
        bands
    }

    pub fn blinding(&self, kind: Blinding) -> Band {
        let bases = self.blinding.rows.len() / BLINDING_ROWS;
        let start = self.blinding.rows.start + kind as usize * bases;
        Band { rows: start..start + bases, ..self.blinding }
    }
}

/// The polynomials of one tree.
pub struct Rows {
    code: Code,
    /// The coefficients of each.
    len: usize,
    /// For each precision, its rows' coefficients in turn.
    pub(super) tables: Vec<Column>,
    #[cfg(feature = "hooks")]
    spoilt: Range<usize>,
}

impl Rows {
    /// The rows of the first tree. The draws must be secret, and serve no other arrays.
    pub fn first(sizes: &Sizes, arrays: Vec<Column>, draws: &mut Draws) -> Self {
        Self::new(sizes, &sizes.tables[0], arrays, draws)
    }

    /// The rows of the second tree, which also has the secrets of the link, and the blinding rows.
    pub fn second(
        sizes: &Sizes,
        mut arrays: Vec<Column>,
        link: ColumnView,
        draws: &mut Draws,
    ) -> Self {
        let mut secrets = sizes.link.zeros();
        secrets.part_mut(0..link.len()).copy_from(link);
        // Random values under a random pad make a uniform polynomial.
        let mut blinding = draws.column(sizes.top(), sizes.blinding().len);
        for base in 0..sizes.bases() {
            // The two rows of a linear answer add up to zero over the places. If each did so alone, one
            // combination of that answer would be bare.
            let [low, high] =
                Blinding::LINEAR.map(|kind| (kind as usize * sizes.bases() + base) * sizes.width);
            let sum = |start| blinding.part(start..start + sizes.width).sum();
            blinding.set(low, blinding.get(low) - sum(low) - sum(high));
        }
        arrays.extend([secrets, blinding]);
        Self::new(sizes, &sizes.tables[1], arrays, draws)
    }

    fn new(sizes: &Sizes, tables: &[Extent], mut arrays: Vec<Column>, draws: &mut Draws) -> Self {
        let &Sizes { width, pad, .. } = sizes;
        let code = Code::new(sizes.top(), width);
        let inverse = code.inverse();
        let table = |&Extent { modulus, len: count }: &Extent| {
            let own = Vec::from_iter(arrays.extract_if(.., |array| array.modulus() == modulus));
            // The last entry fills the last row, so every claim on entries holds there too.
            let rows =
                own.iter().flat_map(|array| array.view().rows(width, array.get(array.len() - 1)));
            let plain = inverse.apply_to_rows(&ring::views(&Vec::from_iter(rows)));
            assert_eq!(plain.len(), count * width, "the sizes are another statement's");
            drop(own);

            let mut table = Column::zeros(modulus, count * (width + pad));
            let rows = table.view_mut().chunks_mut(width + pad);
            for (mut row, plain) in rows.into_iter().zip(plain.chunks(width)) {
                // A multiple of X^K - 1 changes nothing at the places.
                let random = draws.column(modulus, pad);
                row.part_mut(0..width).copy_from(plain);
                row.part_mut(width..width + pad).copy_from(&random);
                row.part_mut(0..pad).sub(&random);
            }
            table
        };
        Self {
            code,
            len: width + pad,
            tables: tables.iter().map(table).collect(),
            #[cfg(feature = "hooks")]
            spoilt: 0..0,
        }
    }

    /// What `each` makes of each of these spots and its column. It is quickest if the spots ascend.
    ///
    /// The whole code is many times as large as the rows, so it is made a few columns at a time.
    pub fn columns<T: Send>(
        &self,
        spots: &[usize],
        each: impl Fn(usize, Joined) -> T + Sync,
    ) -> Vec<T> {
        let Self { code, len, .. } = *self;
        #[cfg(feature = "hooks")]
        let each = |spot, mut column: Joined| {
            if self.spoilt.contains(&spot) {
                column.views_mut()[0].part_mut(1..2).add_scalar(code.modulus().one());
            }
            each(spot, column)
        };
        let tables =
            Vec::from_iter(self.tables.iter().map(|rows| Table::of_rows(&rows.chunks(len))));
        let of_coset = |spots: &[usize]| {
            let points = Vec::from_iter(spots.iter().map(|&spot| code.spot(spot)));
            code.transform(len, &points).map(&tables, |nth, column| each(spots[nth], column))
        };
        spots.chunk_by(|a, b| a / code.width == b / code.width).flat_map(of_coset).collect()
    }

    /// The coefficients of one row.
    #[cfg(feature = "hooks")]
    pub fn row_mut(&mut self, table: usize, row: usize) -> ring::ColumnViewMut<'_> {
        self.tables[table].part_mut(row * self.len..(row + 1) * self.len)
    }

    /// Makes the second row's value false in the columns of these spots.
    #[cfg(feature = "hooks")]
    pub fn spoil(&mut self, spots: Range<usize>) {
        self.spoilt = spots;
    }
}
