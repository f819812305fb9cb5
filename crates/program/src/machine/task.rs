//! One gate's work on a run of its entries, a round at a time.

use super::floors::{Masked, Tree, digit_sums, masked};
use super::hands::Hands;
use super::{Stock, beaver};
use crate::compute::Wires;
use crate::gates::{Gate, GateKind, Price, digits};
use crate::plan::add_demand;
use crate::{Demand, Plan};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use tidewater_algebra::Field;

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Task<F: Field> {
    pub gate: usize,
    entries: Range<usize>,
    round: usize,
    /// The stock's columns that this round's opening will be combined with.
    #[serde(with = "super::stored::wires")]
    held: Vec<Vec<F>>,
    trees: Vec<Tree<F>>,
}

impl<F: Field> Task<F> {
    pub fn new(gate: usize, entries: Range<usize>) -> Self {
        Self { gate, entries, round: 0, held: Vec::new(), trees: Vec::new() }
    }

    fn price(&self, plan: &Plan) -> Price {
        plan.gates()[self.gate].price(self.round, F::BITS)
    }

    pub fn weight(&self, plan: &Plan) -> usize {
        self.price(plan).weight() * self.entries.len()
    }

    pub fn opened(&self, plan: &Plan) -> usize {
        self.price(plan).opened * self.entries.len()
    }

    pub fn add_needs(&self, plan: &Plan, total: &mut Demand) {
        add_demand(total, self.price(plan).demand, self.entries.len());
    }

    /// Takes this round's stock, and appends the shares to open.
    pub fn begin(
        &mut self,
        plan: &Plan,
        wires: &Wires<F>,
        hands: &Hands<F>,
        stock: &mut Stock<F>,
        shares: &mut Vec<F>,
    ) {
        let mut needs = Demand::default();
        self.add_needs(plan, &mut needs);
        let Stock { triples: [a, b, ab], squares: [root, square], bits, .. } = stock.take(needs);
        let run = |id: usize| &wires[id][self.entries.clone()];
        match &plan.gates()[self.gate].kind {
            &GateKind::Open(source) => shares.extend(run(source)),
            &GateKind::Operand { source, group, mask } => {
                beaver::mask(run(source), hands.mask(group, mask, self.entries.clone()), shares);
            }
            &GateKind::Multiply(x, y) => {
                beaver::mask(run(x), &a, shares);
                beaver::mask(run(y), &b, shares);
                self.held = vec![a, b, ab];
                return;
            }
            &GateKind::Square(x) => beaver::mask(run(x), &root, shares),
            GateKind::Floors(source, floors) if self.round == 0 => {
                beaver::mask(&digit_sums(&bits, digits(floors)), &root, shares);
                shares.par_extend(masked(run(*source), &bits));
            }
            GateKind::Floors(..) => {
                let mut sums = Vec::with_capacity(root.len());
                self.trees.iter().for_each(|tree| tree.sums(self.round, &mut sums));
                beaver::mask(&sums, &root, shares);
            }
        }
        self.held = vec![root, bits, square];
    }

    /// Takes this round's opened values. After the last round, returns each node's entries.
    pub fn finish(&mut self, plan: &Plan, wires: &Wires<F>, opened: &[F]) -> Option<Vec<Vec<F>>> {
        let gate = &plan.gates()[self.gate];
        let [first, second, last] =
            std::mem::take(&mut self.held).try_into().expect("the round was begun");
        match gate.kind {
            GateKind::Open(_) | GateKind::Operand { .. } => Some(vec![opened.to_vec()]),
            GateKind::Multiply(..) => {
                let (d, e) = opened.split_at(first.len());
                Some(vec![beaver::products([&first, &second], last, [d, e])])
            }
            GateKind::Square(_) => Some(vec![beaver::squares(&first, last, opened)]),
            GateKind::Floors(..) => {
                let (differences, opened) = opened.split_at(first.len());
                self.grow_trees(
                    gate,
                    wires,
                    &beaver::squares(&first, last, differences),
                    &second,
                    opened,
                );
                self.round += 1;
                (self.round == gate.rounds())
                    .then(|| self.trees.drain(..).map(Tree::results).collect())
            }
        }
    }

    fn grow_trees(
        &mut self,
        gate: &Gate,
        wires: &Wires<F>,
        mut squares: &[F],
        bits: &[F],
        opened: &[F],
    ) {
        if let (GateKind::Floors(source, floors), 0) = (&gate.kind, self.round) {
            let run = |id: usize| {
                if wires[id].len() == 1 { &wires[id][..] } else { &wires[id][self.entries.clone()] }
            };
            let mask = Masked { values: run(*source), bits, squares, opened };
            self.trees = floors
                .iter()
                .map(|&(offset, shift)| Tree::new(&mask, run(offset), shift))
                .collect();
            return;
        }
        for tree in &mut self.trees {
            let own = squares
                .split_off(..tree.squares_in(self.round))
                .expect("the price counts every tree");
            tree.join(self.round, own);
        }
    }
}
