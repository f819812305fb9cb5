//! Saves the layer of an *and*, where one flag is known before the other's comparison ends. The
//! product becomes a [guarded comparison](Op::Guarded).

use crate::circuit::{Circuit, Class, Node, NodeId, Op};
use crate::gates::{Gate, count_tests};

/// Rewrites such products in place. The nodes must have their precisions.
pub(crate) fn join_flags(circuit: &mut Circuit) {
    let readers = readers(circuit);
    let nodes = &mut circuit.nodes[..];
    let joint: Vec<NodeId> = (0..nodes.len()).filter(|&id| readers[id] > 0).collect();
    let Some(end) = joint.iter().rposition(|&id| flags(nodes, id).is_some()) else { return };
    let tests = count_tests(nodes, &joint);
    let mut depths = vec![0; nodes.len()];
    for &id in &joint[..=end] {
        let pairs = flags(nodes, id).into_iter().flat_map(|[a, b]| [[a, b], [b, a]]);
        let mut joined = pairs.filter(|&[guard, flag]| depths[guard] < depths[flag]);
        let guarded = joined.find_map(|[guard, flag]| {
            let (test, is_negated) = sole_test(nodes, &readers, flag)?;
            let Op::Reaches(source, threshold) = nodes[test].op else { return None };
            // A comparison that shares its mask with others would need one of its own.
            let is_cheap = tests[source] == 1 && Gate::can_guard(nodes, test);
            is_cheap.then_some(Op::Guarded { source, threshold, guard, is_negated })
        });
        if let Some(guarded) = guarded {
            nodes[id].op = guarded;
        }
        depths[id] = Gate::depth(nodes, id, &tests, &depths);
    }
}

/// For each node over all banks, how many outputs and nodes in use read it.
pub(crate) fn readers(circuit: &Circuit) -> Vec<u32> {
    let mut readers = vec![0; circuit.nodes.len()];
    circuit.revealed().for_each(|id| readers[id] += 1);
    for (id, node) in circuit.nodes.iter().enumerate().rev() {
        if readers[id] > 0 && node.op.gathered().is_none() {
            node.op.operands().for_each(|operand| readers[operand] += 1);
        }
    }
    readers
}

/// The factors of a product of two shared flags on one digit.
fn flags(nodes: &[Node], id: NodeId) -> Option<[NodeId; 2]> {
    let Op::Multiply(a, b) = nodes[id].op else { return None };
    let is_flag = |id: NodeId| nodes[id].class == Class::Shared && nodes[id].is_flag();
    (is_flag(a) && is_flag(b) && nodes[id].modulus.digits() == 1).then_some([a, b])
}

/// The node that a flag is a copy of, and whether it is negated, if nothing else reads either.
fn sole_test(nodes: &[Node], readers: &[u32], mut flag: NodeId) -> Option<(NodeId, bool)> {
    let mut is_negated = false;
    while readers[flag] == 1 {
        if let Op::Widen(source) = nodes[flag].op {
            flag = source;
        } else if let Op::Subtract(one, source) = nodes[flag].op
            && nodes[one].op == Op::Constant(1)
        {
            flag = source;
            is_negated = !is_negated;
        } else {
            return Some((flag, is_negated));
        }
    }
    None
}
