//! Products of matrices, which never hold all their terms at once.

use super::{Builder, Built, Interval, Resize};
use crate::circuit::{Class, Mapping, NodeId, Op};
use tidewater_algebra::ring::Shape;

/// The most elements in one item of stock. A slice has whole items, and a step at least one.
const MOST_ELEMENTS: usize = 1 << 15;

// What a node sends for one element, in tenths of an element.
const RANDOM: usize = 10;
const REDUCED: usize = 17;
const OPENED: usize = 21;

impl Builder {
    /// The products of the matrices that lie one after the other in `a` and in `b`. `None` if a
    /// triple for each term is cheaper, or the terms are a bank's to prove.
    pub fn matrix_products(
        &mut self,
        [a, b]: [NodeId; 2],
        shape: Shape,
        banks: usize,
    ) -> Result<Option<NodeId>, crate::Error> {
        let count = self.len(a) / shape.lens()[0];
        match [a, b].map(|factor| self.class(factor)) {
            [Class::Local, Class::Local] => Ok(None),
            [Class::Shared, Class::Shared] => {
                let sides = [shape.rows, shape.inner, shape.columns].map(|len| sides(len).count());
                self.exert(sides.into_iter().product())?;
                let tile = best_tile(shape, count, banks, self.base.degree());
                tile.map(|tile| self.in_tiles([a, b], shape, tile)).transpose()
            }
            _ => self.matrices([a, b], shape).map(Some),
        }
    }

    fn matrices(&mut self, [a, b]: [NodeId; 2], shape: Shape) -> Built {
        let terms = Interval { low: 0, high: shape.inner as i128 };
        let ranges = self.facts[a].range.zip(self.facts[b].range);
        let range = ranges.map(|(a, b)| self.fit(a.times(b).and_then(|term| term.times(terms))));
        let len = self.size([self.len(a) / shape.lens()[0], shape.rows, shape.columns])?;
        self.node(Op::Matrices(a, b, shape), len, range.transpose()?)
    }

    /// Fills each of these matrices up with zeros, to whole tiles.
    fn padded(&mut self, node: NodeId, [height, width]: [usize; 2], padded: [usize; 2]) -> Built {
        let mut widen = |node, from: usize, to, inner| {
            if from == to {
                return Ok(node);
            }
            let in_place = Mapping::Listed((0..from as u32).collect());
            self.scatter(node, Some((in_place, 1)), Resize { from, to, inner })
        };
        let wider = widen(node, width, padded[1], 1)?;
        widen(wider, height, padded[0], padded[1])
    }

    fn in_tiles(&mut self, [a, b]: [NodeId; 2], shape: Shape, tile: Shape) -> Built {
        let count = self.len(a) / shape.lens()[0];
        let whole = self.matrices([a, b], shape)?;
        let grid = grid(shape, tile);
        let rows = grid.rows * tile.rows;
        let inner = grid.inner * tile.inner;
        let columns = grid.columns * tile.columns;
        let a = self.padded(a, [shape.rows, shape.inner], [rows, inner])?;
        let b = self.padded(b, [shape.inner, shape.columns], [inner, columns])?;
        // A pair of tiles for each product, and each place on the grid's inner side, rows and columns.
        let lefts = [
            (count, rows * inner),
            (grid.inner, tile.inner),
            (grid.rows, tile.rows * inner),
            (grid.columns, 0),
            (tile.rows, inner),
            (tile.inner, 1),
        ];
        let rights = [
            (count, inner * columns),
            (grid.inner, tile.inner * columns),
            (grid.rows, 0),
            (grid.columns, tile.columns),
            (tile.inner, columns),
            (tile.columns, 1),
        ];
        let factors = [self.view(a, 0, lefts.into())?, self.view(b, 0, rights.into())?];
        let products = self.matrices(factors, tile)?;
        // A tile of the result is the sum along the grid's inner side.
        let tiles = self.scatter(
            products,
            None,
            Resize { from: grid.inner, to: 1, inner: rows * columns },
        )?;
        let area = tile.rows * tile.columns;
        let untiled = [
            (count * grid.rows, grid.columns * area),
            (tile.rows, tile.columns),
            (grid.columns, area),
            (tile.columns, 1),
        ];
        let padded = self.view(tiles, 0, untiled.into())?;
        let product = self.view(
            padded,
            0,
            vec![(count, rows * columns), (shape.rows, columns), (shape.columns, 1)],
        )?;
        Ok(self.facts[whole].range.map_or(product, |range| self.narrow(product, range)))
    }
}

/// How many tiles cover each side.
fn grid(shape: Shape, tile: Shape) -> Shape {
    Shape {
        rows: shape.rows.div_ceil(tile.rows),
        inner: shape.inner.div_ceil(tile.inner),
        columns: shape.columns.div_ceil(tile.columns),
    }
}

/// The lengths that a tile's side may have. A side is cut into 1, 2, 3… parts, and then into about an
/// eighth more each time.
fn sides(len: usize) -> impl Iterator<Item = usize> {
    let parts =
        std::iter::successors(Some(1), move |&parts| (parts < len).then(|| parts + 1 + parts / 8));
    parts.map(move |parts| len.div_ceil(parts))
}

/// The tile for which `count` products send least, unless triples send less.
///
/// Small tiles open each entry several times. But every king makes at least one item, and half as
/// many again are made as are needed, so large ones are wasted.
fn best_tile(shape: Shape, count: usize, kings: usize, extra_rows: usize) -> Option<Shape> {
    let cost = |tile: Shape| {
        let grid = grid(shape, tile);
        let [left, right, _] = tile.lens();
        let tiles = count * grid.rows * grid.inner * grid.columns;
        // The spares are capped, and the total is shared evenly among the kings.
        let made = (tiles + tiles.min(64 * kings) / 2).next_multiple_of(kings);
        let extended = Shape { rows: tile.rows + extra_rows, ..tile };
        // For each extra row, the check opens a row of the left factor and one of the product.
        let check = extra_rows * (tile.inner + tile.columns) * OPENED;
        // Each item that is made is dealt, reduced and checked. Each that is used opens both
        // factors.
        made * (extended.elements() * RANDOM + extended.lens()[2] * REDUCED + check)
            + tiles * (left + right) * OPENED
    };
    let tiles = sides(shape.rows).flat_map(|rows| {
        sides(shape.inner).flat_map(move |inner| {
            sides(shape.columns).map(move |columns| Shape { rows, inner, columns })
        })
    });
    let best =
        tiles.filter(|tile| tile.elements() <= MOST_ELEMENTS).min_by_key(|&tile| cost(tile))?;
    let terms = count * shape.rows * shape.inner * shape.columns;
    // A triple takes three random sharings, one reduction and two openings. Tiles must halve that.
    (cost(best) < terms * (3 * RANDOM + REDUCED + 2 * OPENED) / 2).then_some(best)
}
