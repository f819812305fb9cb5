//! Which nodes are there, and what that makes ready. Its work follows the nodes that change, so a
//! step costs no more in a long program than in a short one.

use crate::bundles::Bundles;
use crate::circuit::{Node, NodeId};
use crate::gates::Gate;
use crate::outcome::{compute_joint, readers, release};
use crate::wire::{Wire, Wires};
use crate::{Outcome, Plan, Status};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What waits for each node. Work is numbered: first the nodes, and then the gates.
pub(crate) struct Wiring {
    users: Vec<Vec<usize>>,
    /// How many operands each piece of work has. `None` is a node that is computed elsewhere.
    operands: Vec<Option<u32>>,
}

impl Wiring {
    pub fn new(nodes: &[Node], joint: &[NodeId], gates: &[Gate], bundles: &Bundles) -> Self {
        let in_gates: BTreeSet<_> = gates.iter().flat_map(|gate| &gate.nodes).collect();
        let is_linear = |id: &&NodeId| {
            nodes[**id].op.gathered().is_none()
                && !in_gates.contains(id)
                && !bundles.places.contains_key(id)
        };
        let linear =
            joint.iter().filter(is_linear).map(|&id| (id, nodes[id].op.operands().collect()));
        let gates_work = (nodes.len()..).zip(gates.iter().map(|gate| gate.operands.clone()));
        let mut wiring = Self {
            users: vec![Vec::new(); nodes.len()],
            operands: vec![None; nodes.len() + gates.len()],
        };
        for (work, operands) in linear.chain(gates_work) {
            wiring.operands[work] = Some(operands.len() as u32);
            operands.into_iter().for_each(|operand| wiring.users[operand].push(work));
        }
        wiring
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Flow {
    statuses: Vec<Status>,
    pub wires: Wires<'static>,
    /// For each piece of work, how many of its operands are there.
    arrived: Vec<u32>,
    /// For each node, how many readers have yet to finish.
    readers: Vec<u32>,
    /// The nodes that can be computed without an opening.
    due: BTreeSet<NodeId>,
    /// The gates that can run and have entries that are not under way, with the first such entry.
    pub ready: BTreeMap<usize, usize>,
}

impl Flow {
    /// `wires` holds the gathers.
    pub fn new(plan: &Plan, wires: Wires<'static>, statuses: Vec<Status>) -> Self {
        let operands = &plan.wiring().operands;
        let due = (0..plan.nodes().len()).filter(|&id| operands[id] == Some(0)).collect();
        let (arrived, ready) = (vec![0; operands.len()], BTreeMap::new());
        let mut flow = Self { statuses, wires, arrived, readers: readers(plan), due, ready };
        plan.starting_nodes().for_each(|id| flow.announce(plan, id));
        flow
    }

    /// Takes note that a node's wire is whole.
    pub fn complete(&mut self, plan: &Plan, id: NodeId) {
        release(&plan.nodes()[id].op, &mut self.wires, &mut self.readers);
        self.announce(plan, id);
    }

    fn announce(&mut self, plan: &Plan, id: NodeId) {
        for &work in &plan.wiring().users[id] {
            self.arrived[work] += 1;
            if Some(self.arrived[work]) == plan.wiring().operands[work] {
                match work.checked_sub(plan.nodes().len()) {
                    Some(gate) => self.ready.extend([(gate, 0)]),
                    None => self.due.extend([work]),
                }
            }
        }
    }

    pub fn put(&mut self, plan: &Plan, id: NodeId, wire: Wire<'static>) {
        self.wires[id] = wire;
        self.complete(plan, id);
    }

    /// Computes all that needs no opening.
    pub fn settle(&mut self, plan: &Plan) {
        while let Some(id) = self.due.pop_first() {
            self.put(plan, id, compute_joint(plan, id, &self.wires, &self.statuses));
        }
    }

    pub fn outcome(&self, plan: &Plan) -> Outcome {
        crate::outcome::read_outcome(plan, &self.wires, &self.statuses)
    }
}
