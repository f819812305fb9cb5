//! Preprocessed shares, which are moved and never copied, since each may be used only once.

use crate::Demand;

/// This party's shares of the preprocessed items for one step.
#[derive(Default)]
pub struct Stock<F> {
    /// Random a, random b, and a·b.
    pub triples: [Vec<F>; 3],
    /// Random a, and a².
    pub squares: [Vec<F>; 2],
    /// Random values that are 0 or 1.
    pub bits: Vec<F>,
    /// The masks of the plan's pattern, and then its products. It may be empty if none are needed.
    pub bundles: Vec<Vec<F>>,
}

impl<F> Stock<F> {
    /// How many items it holds, unless its columns are ragged.
    pub(super) fn counts(&self) -> Option<Demand> {
        let ([a, b, c], [r, square]) =
            (self.triples.each_ref().map(Vec::len), self.squares.each_ref().map(Vec::len));
        let bundles = self.bundles.first().map_or(0, Vec::len);
        let even = self.bundles.iter().all(|column| column.len() == bundles);
        (a == b && a == c && r == square && even)
            .then_some([a, r, self.bits.len(), bundles].map(|count| count as u64))
    }

    /// Removes items from the end. Taking all of a kind copies nothing.
    pub(super) fn take(&mut self, demand: Demand) -> Self {
        let [triples, squares, bits, bundles] = demand.map(|count| count as usize);
        let take = |column: &mut Vec<F>, count: usize| match column.len() - count {
            0 => std::mem::take(column),
            left => column.split_off(left),
        };
        Self {
            triples: self.triples.each_mut().map(|column| take(column, triples)),
            squares: self.squares.each_mut().map(|column| take(column, squares)),
            bits: take(&mut self.bits, bits),
            bundles: self.bundles.iter_mut().map(|column| take(column, bundles)).collect(),
        }
    }
}
