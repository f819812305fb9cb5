//! The bundles that the machine holds, from their draw until their group's last product.
//!
//! A group is drawn only when every group that ends before its first layer is done. So the groups
//! in hand all span one layer, and the compiler has bounded those.

use super::{beaver, stored};
use crate::bundles::Bundles;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use tidewater_algebra::Field;

#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Hands<F: Field> {
    /// The first group that has not been begun.
    next: usize,
    held: BTreeMap<usize, Hand<F>>,
}

/// One group's bundles. Each column is freed after its last use.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
struct Hand<F: Field> {
    /// The bundles still to draw.
    missing: usize,
    #[serde(with = "stored::wires")]
    masks: Vec<Vec<F>>,
    /// The product of each pair of masks, until it becomes that of their operands.
    #[serde(with = "stored::wires")]
    products: Vec<Vec<F>>,
    /// Each operand minus its mask, as far as it has been opened.
    #[serde(with = "stored::wires")]
    opened: Vec<Vec<F>>,
}

impl<F: Field> Hands<F> {
    /// Begins every group whose turn has come.
    pub fn begin(&mut self, bundles: &Bundles) {
        let end = |group: &usize| bundles.groups[*group].layers.end;
        let mut first_end = self.held.keys().map(end).min().unwrap_or(usize::MAX);
        while let Some(group) = bundles.groups.get(self.next)
            && group.layers.start < first_end
        {
            let masks = vec![Vec::new(); bundles.pattern.masks()];
            let products = vec![Vec::new(); bundles.pattern.products()];
            let hand = Hand { missing: group.len, opened: masks.clone(), masks, products };
            self.held.insert(self.next, hand);
            (self.next, first_end) = (self.next + 1, first_end.min(group.layers.end));
        }
    }

    /// The bundles that the groups begun still lack.
    pub fn missing(&self) -> usize {
        self.held.values().map(|hand| hand.missing).sum()
    }

    /// Deals bundles out to the groups that lack them, in order.
    pub fn draw(&mut self, columns: &[Vec<F>]) {
        let mut start = 0;
        for hand in self.held.values_mut() {
            let count = hand.missing.min(columns[0].len() - start);
            for (own, column) in hand.masks.iter_mut().chain(&mut hand.products).zip(columns) {
                own.reserve_exact(hand.missing);
                own.extend_from_slice(&column[start..][..count]);
            }
            hand.missing -= count;
            start += count;
        }
    }

    pub fn holds(&self, group: usize) -> bool {
        self.held.contains_key(&group)
    }

    pub fn mask(&self, group: usize, mask: usize, entries: Range<usize>) -> &[F] {
        &self.held[&group].masks[mask][entries]
    }

    pub fn opened(&mut self, group: usize, mask: usize) -> &mut Vec<F> {
        &mut self.held.get_mut(&group).expect("the group is in hand").opened[mask]
    }

    /// The product of a pair's operands, once both have been opened. Each pair gives it once.
    pub fn multiply(&mut self, bundles: &Bundles, group: usize, pair: usize) -> Option<Vec<F>> {
        let (hand, [a, b]) = (self.held.get_mut(&group)?, bundles.masks_of(pair));
        if [a, b].iter().any(|&mask| hand.opened[mask].len() < bundles.groups[group].len) {
            return None;
        }
        let product = beaver::products(
            [&hand.masks[a], &hand.masks[b]],
            std::mem::take(&mut hand.products[pair]),
            [&hand.opened[a], &hand.opened[b]],
        );
        let left = bundles.pattern.pairs().zip(&hand.products).filter(|(_, ab)| !ab.is_empty());
        let needed: Vec<usize> = left.flat_map(|(masks, _)| masks).collect();
        for mask in [a, b].into_iter().filter(|mask| !needed.contains(mask)) {
            (hand.masks[mask], hand.opened[mask]) = Default::default();
        }
        if needed.is_empty() {
            self.held.remove(&group);
        }
        Some(product)
    }
}
