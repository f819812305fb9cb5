//! Takes a total of the banks' sums from the total of their entries, where a book shares those anyway.
//!
//! A group's net is the sum of its cells' nets. So no bank need share its position in each group for that,
//! which spares every member a row of every book.

use crate::circuit::{Circuit, Node, NodeId, Op};
use crate::joining::readers;

/// Rewrites such totals in place. The nodes must have their precisions, and each gross its whole proof.
pub(crate) fn derive(circuit: &mut Circuit) {
    let readers = readers(circuit);
    let nodes = &mut circuit.nodes[..];
    let is_total = |&id: &NodeId| readers[id] > 0 && matches!(nodes[id].op, Op::Total(_));
    let totals: Vec<NodeId> = (0..nodes.len()).filter(is_total).collect();
    for (at, &id) in totals.iter().enumerate() {
        let Some(Op::Scatter { source, map, from, to, inner }) = sums_of_input(nodes, id) else {
            continue;
        };
        let serves = |&&finer: &&NodeId| {
            nodes[finer].op == Op::Total(source) && nodes[finer].modulus.covers(nodes[id].modulus)
        };
        if let Some(&source) = totals[..at].iter().find(serves) {
            nodes[id].op = Op::Scatter { source, map, from, to, inner };
        }
    }
}

/// What a total adds up, if that is sums of an input's entries. A bank may have dealt those sums again to
/// prove their gross. They are within that anyway, as the sizes of all the input's entries are.
fn sums_of_input(nodes: &[Node], total: NodeId) -> Option<Op> {
    let mut row = &nodes[nodes[total].op.gathered()?].op;
    if let Op::Widen(sums) = *row {
        row = &nodes[sums].op;
    }
    let &Op::Scatter { source, .. } = row else { return None };
    matches!(nodes[source].op, Op::Input(_)).then(|| row.clone())
}
