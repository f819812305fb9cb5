//! The bundles that the machine holds, from their draw until their group's last product.

use super::draws::Draw;
use crate::bundles::Bundles;
use crate::compute::GRAIN;
use crate::gates::multiply::finish_product;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_algebra::ring::{Column, View};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Hands(BTreeMap<usize, Hand>);

/// One group's bundles. Each column is freed after its last use.
#[derive(Serialize, Deserialize)]
struct Hand {
    masks: BTreeMap<usize, Column>,
    /// The product of each pair of masks, until it becomes that of their operands.
    products: BTreeMap<usize, Column>,
    /// Each operand minus its mask, as far as it has been opened.
    opened: BTreeMap<usize, Column>,
}

impl Hands {
    pub fn draw(&mut self, bundles: &Bundles, draw: &Draw, columns: &[Column]) {
        let len = bundles.groups[draw.group].len;
        let zeros =
            |count| (0..count).map(|at| (at, Column::zeros(bundles.modulus, len))).collect();
        let hand = self.0.entry(draw.group).or_insert_with(|| Hand {
            masks: zeros(bundles.pattern.masks()),
            products: zeros(bundles.pattern.products()),
            opened: BTreeMap::new(),
        });
        let own: Vec<_> = hand.masks.values_mut().chain(hand.products.values_mut()).collect();
        own.into_par_iter()
            .zip(columns)
            .for_each(|(own, drawn)| own.part_mut(draw.entries.clone()).copy_from(drawn));
    }

    pub fn mask(&self, group: usize, mask: usize) -> View<'_> {
        self.0[&group].masks[&mask].view()
    }

    pub fn opened(&mut self, group: usize, mask: usize) -> &mut Column {
        let hand = self.0.get_mut(&group).expect("the group is in hand");
        let like = &hand.masks[&mask];
        hand.opened.entry(mask).or_insert_with(|| Column::zeros(like.modulus(), like.len()))
    }

    /// The product of a pair's operands, which have both been opened whole.
    pub fn multiply(&mut self, bundles: &Bundles, group: usize, pair: usize) -> Column {
        let hand = self.0.get_mut(&group).expect("the group is in hand");
        let mut product = hand.products.remove(&pair).expect("a product is finished once");
        let blocks = product.view_mut().chunks_mut(GRAIN);
        blocks.into_par_iter().enumerate().for_each(|(nth, block)| {
            let entries = nth * GRAIN..nth * GRAIN + block.len();
            let [masks, opened] = [&hand.masks, &hand.opened].map(|columns| {
                bundles.masks_of(pair).map(|mask| columns[&mask].part(entries.clone()))
            });
            finish_product(block, masks, opened);
        });
        let needed: BTreeSet<_> =
            hand.products.keys().flat_map(|&pair| bundles.masks_of(pair)).collect();
        hand.masks.retain(|mask, _| needed.contains(mask));
        hand.opened.retain(|mask, _| needed.contains(mask));
        if needed.is_empty() {
            self.0.remove(&group);
        }
        product
    }
}
