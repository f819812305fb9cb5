//! The operations that need an opening, and what they cost.

use crate::circuit::{Class, Node, NodeId, Op};
use crate::{Demand, Item};
use serde::Serialize;
use std::collections::BTreeMap;

/// A whole-array operation that takes one or more rounds of opening.
#[derive(Debug, Serialize)]
pub(crate) struct Gate {
    pub kind: GateKind,
    /// The nodes that it computes. Only floors of one source share a gate.
    pub nodes: Vec<NodeId>,
    pub len: usize,
    /// The most rounds on any path to it.
    pub layer: usize,
}

#[derive(Debug, Serialize)]
pub(crate) enum GateKind {
    Open(NodeId),
    Multiply(NodeId, NodeId),
    Square(NodeId),
    /// Opens an operand of a group of products under its mask. It computes no node itself.
    Operand {
        source: NodeId,
        group: usize,
        mask: usize,
    },
    /// Floors that share one mask, each with its offset and shift.
    Floors(NodeId, Vec<(NodeId, u32)>),
}

/// What one round takes for one entry.
#[derive(Clone, Copy, Default)]
pub(crate) struct Price {
    pub demand: Demand,
    pub opened: usize,
}

impl Price {
    fn of(item: Item, count: usize, opened: usize) -> Self {
        let mut demand = Demand::default();
        demand[item as usize] = count as u64;
        Self { demand, opened }
    }

    /// Its part of a step, which may hold twice as much stock as it opens.
    pub fn weight(self) -> usize {
        let [triples, squares, bits, _] = self.demand.map(|count| count as usize);
        self.opened.max((3 * triples + 2 * squares + bits).div_ceil(2))
    }
}

/// The leaves left in a carry tree as a round begins, from round 1. It starts with one for each
/// two bits and one for the mask's wrap.
pub(crate) fn leaves(shift: u32, round: usize) -> usize {
    (shift as usize / 2 + 1).div_ceil(1 << (round - 1))
}

/// The products that join neighbouring leaves. The lowest pair needs only one.
pub(crate) fn joins(leaves: usize) -> usize {
    (leaves / 2 * 2).saturating_sub(1)
}

/// The pairs of mask bits that any of these floors looks at.
pub(crate) fn digits(floors: &[(NodeId, u32)]) -> usize {
    floors.iter().map(|&(_, shift)| shift as usize / 2).max().unwrap_or(0)
}

impl Gate {
    pub fn rounds(&self) -> usize {
        match &self.kind {
            GateKind::Floors(_, floors) => {
                1 + (digits(floors) + 1).next_power_of_two().ilog2() as usize
            }
            _ => 1,
        }
    }

    pub fn price(&self, round: usize, field_bits: u32) -> Price {
        match &self.kind {
            GateKind::Open(_) | GateKind::Operand { .. } => Price { opened: 1, ..Price::default() },
            GateKind::Multiply(..) => Price::of(Item::Triple, 1, 2),
            GateKind::Square(_) => Price::of(Item::Square, 1, 1),
            GateKind::Floors(_, floors) if round == 0 => {
                let mut price = Price::of(Item::Square, digits(floors), digits(floors) + 1);
                price.demand[Item::Bit as usize] = field_bits.into();
                price
            }
            GateKind::Floors(_, floors) => {
                let squares = floors.iter().map(|&(_, shift)| joins(leaves(shift, round))).sum();
                Price::of(Item::Square, squares, squares)
            }
        }
    }
}

/// The gates among the joint nodes, and the most rounds on any path through them.
pub(crate) fn gates(nodes: &[Node], joint: &[NodeId]) -> (Vec<Gate>, usize) {
    let (mut gates, mut depth) = (Vec::<Gate>::new(), vec![0; nodes.len()]);
    let mut masks = BTreeMap::new();
    let shared = |id: NodeId| nodes[id].class == Class::Shared;
    for &id in joint {
        depth[id] = nodes[id].op.operands().map(|operand| depth[operand]).max().unwrap_or(0);
        let kind = match nodes[id].op {
            Op::Open(source) => GateKind::Open(source),
            Op::Multiply(a, b) if a == b && shared(a) => GateKind::Square(a),
            Op::Multiply(a, b) if shared(a) && shared(b) => GateKind::Multiply(a, b),
            Op::Floor { source, offset, shift } if shared(source) => {
                GateKind::Floors(source, vec![(offset, shift)])
            }
            _ => continue,
        };
        let gate = Gate { kind, nodes: vec![id], len: nodes[id].len, layer: depth[id] };
        // Floors that start at one depth cannot depend on one another. To end together too, they
        // must take as many rounds.
        let (start, rounds) = (depth[id], gate.rounds());
        depth[id] += rounds;
        if let GateKind::Floors(source, floor) = &gate.kind {
            let first = *masks.entry((*source, start, rounds)).or_insert(gates.len());
            if let Some(Gate { kind: GateKind::Floors(_, floors), nodes, .. }) =
                gates.get_mut(first)
            {
                floors.extend(floor);
                nodes.push(id);
                continue;
            }
        }
        gates.push(gate);
    }
    (gates, depth.into_iter().max().unwrap_or(0))
}
