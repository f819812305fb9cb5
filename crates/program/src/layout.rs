//! Drops what no output needs, and sorts the rest by who computes it.

use crate::circuit::{Circuit, Claim, Class, Node, NodeId};
use serde::Serialize;

/// Lists of nodes, each in the circuit's order.
#[derive(Debug, Serialize)]
pub(crate) struct Layout {
    /// Every node in use.
    pub live: Vec<NodeId>,
    /// The nodes over all banks.
    pub joint: Vec<NodeId>,
    /// The joint nodes that collect a row from each bank.
    pub gathers: Vec<NodeId>,
    /// What those rows depend on.
    pub for_rows: Vec<NodeId>,
    /// What a bank computes to deal and prove.
    pub for_prover: Vec<NodeId>,
    /// What the others compute from a bank's dealt nodes.
    pub for_verifier: Vec<NodeId>,
    /// The nodes that a bank deals before the first challenge, and after it.
    pub dealt: [Vec<NodeId>; 2],
    pub products: Vec<[NodeId; 3]>,
    pub equalities: Vec<[NodeId; 2]>,
}

impl Layout {
    pub fn of(circuit: &Circuit) -> Self {
        let nodes = &circuit.nodes;
        let mut claims_of = vec![Vec::new(); nodes.len()];
        circuit.claims.iter().for_each(|&(user, claim)| claims_of[user].push(claim));
        let operands = |id: NodeId| nodes[id].op.operands().collect();
        let operands_unless = |stop: fn(&Node) -> bool| {
            move |id: NodeId| if stop(&nodes[id]) { Vec::new() } else { operands(id) }
        };

        let outputs = circuit
            .outputs
            .iter()
            .flat_map(|output| output.shown.into_iter().chain([output.value]));
        let joint = reach(nodes, outputs, operands_unless(|node| node.op.gathered().is_some()));
        let gathers = filter(&joint, |id| nodes[id].op.gathered().is_some());
        let rows = || gathers.iter().filter_map(|&id| nodes[id].op.gathered());
        let for_prover = reach(nodes, rows().chain(circuit.inputs.iter().copied()), |id| {
            let claimed = claims_of[id].iter().flat_map(Claim::nodes).copied();
            nodes[id].op.operands().chain(claimed).collect()
        });

        let (products, equalities) = distinct(for_prover.iter().flat_map(|&id| &claims_of[id]));
        let claimed = products.iter().flatten().chain(equalities.iter().flatten()).copied();
        let checked = reach(nodes, rows().chain(claimed), operands_unless(|node| node.supplied));
        let dealt = [false, true].map(|challenged| {
            filter(&for_prover, |id| nodes[id].supplied && nodes[id].challenged == challenged)
        });
        debug_assert!(joint.iter().all(|&id| nodes[id].class != Class::Local));
        Self {
            live: reach(nodes, joint.iter().chain(&for_prover).copied(), |_| Vec::new()),
            for_rows: reach(nodes, rows(), operands),
            for_verifier: filter(&checked, |id| !nodes[id].supplied),
            joint,
            gathers,
            for_prover,
            dealt,
            products,
            equalities,
        }
    }
}

fn filter(ids: &[NodeId], keep: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
    ids.iter().copied().filter(|&id| keep(id)).collect()
}

fn reach(
    nodes: &[Node],
    roots: impl Iterator<Item = NodeId>,
    next: impl Fn(NodeId) -> Vec<NodeId>,
) -> Vec<NodeId> {
    let (mut seen, mut stack): (_, Vec<_>) = (vec![false; nodes.len()], roots.collect());
    while let Some(id) = stack.pop() {
        if !std::mem::replace(&mut seen[id], true) {
            stack.extend(next(id));
        }
    }
    (0..nodes.len()).filter(|&id| seen[id]).collect()
}

fn distinct<'a>(claims: impl Iterator<Item = &'a Claim>) -> (Vec<[NodeId; 3]>, Vec<[NodeId; 2]>) {
    let (mut products, mut equalities) =
        (std::collections::BTreeSet::new(), std::collections::BTreeSet::new());
    for claim in claims {
        match *claim {
            Claim::Product(nodes) => products.insert(nodes),
            Claim::Equal(nodes) => equalities.insert(nodes),
        };
    }
    (Vec::from_iter(products), Vec::from_iter(equalities))
}
