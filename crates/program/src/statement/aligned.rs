//! Restates the claims with products over whole committed arrays.
//!
//! A supplied node that a claim reads in parts, as it does three roots, is an array for each part. A
//! term that is no short sum of arrays, with single numbers as factors, gets a committed *copy*. A
//! linear relation ties that to the term.

use super::{Constraints, Part, Relation};
use crate::Job;
use crate::circuit::{Node, NodeId, Op};
use crate::compute::compute;
use crate::layout::Layout;
use crate::wire::Wire;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_algebra::ring::{Extent, Modulus, Scalar};
use tidewater_algebra::statement::{Aligned, ProductClaim};

/// The most arrays in a term. A loop that multiplies its running sum would otherwise list them all in
/// each turn.
const MOST_TERMS: usize = 8;

struct Aligner<'a> {
    nodes: &'a [Node],
    /// The value of each static node that plainly has just one.
    constants: Vec<Option<i128>>,
    /// Local entries that are aligned, by node, start and length, at their node's precision.
    forms: BTreeMap<(NodeId, usize, usize), Aligned>,
    constraints: Constraints,
}

/// All the constraints but the claims without products.
pub(super) fn align(nodes: &[Node], layout: &Layout, job: &Job, base: Modulus) -> Constraints {
    let claims = || layout.claims.iter().filter(|claim| !claim.products.is_empty());
    // The lengths of the claims that read each node.
    let mut read = vec![BTreeSet::new(); nodes.len()];
    for claim in claims() {
        claim.nodes().for_each(|id| read[id].extend([claim.len]));
    }
    let part_lens = nodes.iter().map(|node| node.len).collect();
    let mut aligner = Aligner {
        nodes,
        constants: constants(nodes, &layout.fixed, job),
        forms: BTreeMap::new(),
        constraints: Constraints { part_lens, ..Constraints::default() },
    };
    // This numbers the arrays of the first tree first. A term can also use the copies of its operands.
    let mut order = [&layout.dealt.concat(), &layout.linear[..]].concat();
    order.sort_by_key(|&id| (nodes[id].challenged, id));
    order.into_iter().for_each(|id| aligner.visit(id, &read[id]));

    for claim in claims() {
        let extent = Extent { modulus: base.with_digits(claim.digits), len: claim.len };
        let term = |node, start| {
            aligner.form(Part { node, start, extent }).expect("a term is local or one number")
        };
        let parts = |&pair: &[NodeId; 2]| {
            let starts = (0..nodes[pair[0]].len).step_by(claim.len);
            starts.map(move |start| pair.map(|factor| term(factor, start)))
        };
        let products = claim.products.iter().flat_map(parts).collect();
        let result = term(claim.result, 0);
        aligner.constraints.products.push(ProductClaim { extent, products, result });
    }
    aligner.constraints
}

/// For each node, its value if that is one constant. It computes no array, since compiling has a
/// bound on its effort.
fn constants(nodes: &[Node], fixed: &[NodeId], job: &Job) -> Vec<Option<i128>> {
    let mut singles = vec![Wire::Empty; nodes.len()];
    let mut constants = vec![None; nodes.len()];
    for &id in fixed {
        let node = &nodes[id];
        if node.len == 1 && node.op.operands().all(|operand| singles[operand].is_clear()) {
            singles[id] = compute(node, job, &singles);
            constants[id] = Some(singles[id].clear()[0]);
        } else if let Op::View { source, .. } = node.op {
            constants[id] = constants[source];
        }
    }
    constants
}

impl Aligner<'_> {
    /// Gives a local node a form for each part in which claims of these lengths read it.
    fn visit(&mut self, id: NodeId, lens: &BTreeSet<usize>) {
        let node = &self.nodes[id];
        let parts = |len| {
            assert!(node.len.is_multiple_of(len), "a claim reads whole parts");
            let extent = Extent { modulus: node.modulus, len };
            (0..node.len).step_by(len).map(move |start| Part { node: id, start, extent })
        };
        if node.supplied {
            let len = lens.first().copied().unwrap_or(node.len);
            self.constraints.part_lens[id] = len;
            parts(len).for_each(|part| self.commit(part));
        } else if let Some(form) = self.derive(node).filter(|it| it.terms.len() <= MOST_TERMS) {
            self.forms.insert((id, 0, node.len), form);
        }
        for part in lens.iter().copied().flat_map(parts) {
            if self.form(part).is_none() {
                let copy = Some(self.constraints.arrays.len());
                self.constraints.relations.push(Relation { part, copy });
                self.commit(part);
            }
        }
    }

    fn commit(&mut self, part: Part) {
        let Part { node, start, extent } = part;
        let Constraints { arrays, committed, .. } = &mut self.constraints;
        let terms = vec![(arrays.len(), extent.modulus.one())];
        let form = Aligned { terms, constant: extent.modulus.zero() };
        self.forms.insert((node, start, extent.len), form);
        committed.0[usize::from(self.nodes[node].challenged)].push(extent);
        arrays.push(part);
    }

    fn form(&self, Part { node, start, extent }: Part) -> Option<Aligned> {
        let constant = |value| Aligned { terms: vec![], constant: extent.modulus.scalar(value) };
        let local = || self.forms.get(&(node, start, extent.len)).cloned();
        self.constants[node].map(constant).or_else(local)
    }

    /// A linear node's form, from those of its operands. To find none is always safe.
    fn derive(&self, node: &Node) -> Option<Aligned> {
        let extent = Extent { modulus: node.modulus, len: node.len };
        let whole = |node| self.form(Part { node, start: 0, extent });
        let times = |id, factor| Some(scaled(whole(id)?, node.modulus.scalar(factor)));
        match node.op {
            Op::Add(a, b) => Some(sum(whole(a)?, whole(b)?)),
            Op::Subtract(a, b) => Some(sum(whole(a)?, times(b, -1)?)),
            Op::Multiply(a, b) => {
                [(a, b), (b, a)].into_iter().find_map(|(id, by)| times(id, self.constants[by]?))
            }
            Op::Widen(source) => whole(source),
            Op::View { source, start, ref dimensions } if dimensions[..] == [(node.len, 1)] => {
                self.form(Part { node: source, start, extent })
            }
            _ => None,
        }
    }
}

fn scaled(mut form: Aligned, factor: Scalar) -> Aligned {
    form.terms.iter_mut().for_each(|(_, own)| *own *= factor);
    Aligned { constant: form.constant * factor, ..form }
}

fn sum(mut form: Aligned, other: Aligned) -> Aligned {
    for (array, factor) in other.terms {
        match form.terms.iter_mut().find(|term| term.0 == array) {
            Some((_, own)) => *own += factor,
            None => form.terms.push((array, factor)),
        }
    }
    Aligned { constant: form.constant + other.constant, ..form }
}
