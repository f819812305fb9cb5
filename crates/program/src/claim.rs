//! What a bank proves about its own arrays, and the precision at which it deals and proves each.
//!
//! A claim holds only modulo a power of the prime. So it is checked at the precision of every array
//! that it pins down, or a liar could put anything in that array's upper digits.

use crate::Error;
use crate::circuit::{Class, Node, NodeId, Op};
use crate::precision::require;
use serde::Serialize;

/// A claim that some products add up to a result, entry by entry.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(crate) struct Claim {
    pub len: usize,
    /// Pairs of factors. A pair that is several times as long as the claim is that many products.
    pub products: Vec<[NodeId; 2]>,
    /// The sum of the products. It may be a single number.
    pub result: NodeId,
    /// The arrays that a bank could choose freely but for this claim.
    pub pins: Vec<NodeId>,
    /// The precision at which it is checked. It starts as the least at which it means what it should.
    pub digits: usize,
}

impl Claim {
    /// The arrays that checking it reads.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.products.iter().flatten().copied().chain([self.result])
    }
}

/// Sets the precision of the claims and of a bank's nodes, given what the joint nodes need of them.
pub(crate) fn assign(
    nodes: &mut [Node],
    used: &[NodeId],
    claims: &mut [Claim],
) -> Result<(), Error> {
    // A sum is dealt again at a higher precision, unless that takes more than raising its terms'.
    let (digits, _) = propagate(nodes, used, claims);
    for &id in used {
        if let Op::Widen(sums) = nodes[id].op
            && let Op::Scatter { source, .. } = nodes[sums].op
        {
            let raising = nodes[source].len * digits[id].saturating_sub(digits[source]);
            nodes[id].supplied = nodes[id].len * digits[id] < raising;
        }
    }
    let (digits, of_claims) = propagate(nodes, used, claims);
    claims.iter_mut().zip(of_claims).for_each(|(claim, digits)| claim.digits = digits);
    used.iter().try_for_each(|&id| require(&mut nodes[id], digits[id]))
}

/// The least precisions, of each node and each claim, at which every operand is as precise as what
/// is computed from its shares, and every claim as what it pins.
fn propagate(nodes: &[Node], used: &[NodeId], claims: &[Claim]) -> (Vec<usize>, Vec<usize>) {
    let mut pinned_by = vec![Vec::new(); nodes.len()];
    let mut wanted: Vec<_> = used.iter().map(|&id| (id, nodes[id].modulus.digits())).collect();
    for (nth, claim) in claims.iter().enumerate() {
        claim.pins.iter().for_each(|&id| pinned_by[id].push(nth));
        wanted.extend(claim.nodes().map(|id| (id, claim.digits)));
    }
    let mut digits = vec![0; nodes.len()];
    let mut of_claims: Vec<usize> = claims.iter().map(|claim| claim.digits).collect();
    while let Some((id, least)) = wanted.pop() {
        if nodes[id].class != Class::Local || least <= digits[id] {
            continue;
        }
        digits[id] = least;
        if !nodes[id].supplied {
            wanted.extend(nodes[id].op.operands().map(|operand| (operand, least)));
        }
        for &nth in &pinned_by[id] {
            of_claims[nth] = of_claims[nth].max(least);
            wanted.extend(claims[nth].nodes().map(|id| (id, least)));
        }
    }
    (digits, of_claims)
}
