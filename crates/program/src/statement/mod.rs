//! A bank's claims, as the [`Statement`] that its dealing proves.
//!
//! The bank commits to its supplied nodes. The proof multiplies only whole arrays, entry by entry, so
//! `aligned` restates each claim with products in those terms. Every other claim is a linear relation,
//! and `backward` takes weights on those to weights on the arrays.
//!
//! **Source.** Range proofs by three squares, whose roots are bounded by random short combinations.
//!
//! **Departures.** The values are shared, not committed to. The combinations are subset sums,
//! proven by their bits and never opened.
//!
//! A bound adds these values to a proof.
//!
//! - `in`: three for each entry, with the entry and those at about twice its width. For a short
//!   array, a small range or one past 2^54, one for each bit instead.
//! - `gross G`: five for each entry. For a short array, or for a G that is very large or beside a
//!   `field` input, two and one for each bit instead. Also at most 104 per bit of G, for the array
//!   and for each sum that the program takes of a bank's entries.
//!
//! With 200,000 entries of 47 bits, a proof covers 10 MB under `gross`, and 13.2 MB under `in`.
//! That costs its dealer time and memory, but members get only shares of what the program reads,
//! and a sample of the rest. An entry needs room for the largest sum of such entries that the
//! program takes. So the clearing job shares 8 bytes a cell, and more if some group has over 2,046
//! cells.

mod aligned;
#[warn(clippy::wildcard_enum_match_arm)]
mod backward;
#[cfg(test)]
mod forgeries;
#[cfg(feature = "hooks")]
mod forward;
mod witness;

use crate::circuit::{Class, Node, NodeId};
use crate::layout::Layout;
use crate::local::{Book, derive, no_wires};
use crate::wire::{Wire, Wires};
use crate::{Job, Plan};
use backward::Weights;
use std::sync::OnceLock;
use tidewater_algebra::proof::Sizes;
use tidewater_algebra::ring::{Column, Extent, Lazy, Modulus};
use tidewater_algebra::statement::{Committed, LinearForm, ProductClaim, Statement};

/// Some consecutive entries of a node, at no more than its precision.
#[derive(Clone, Copy)]
struct Part {
    node: NodeId,
    start: usize,
    extent: Extent,
}

/// The claim that a part is zero, or else equals its copy.
struct Relation {
    part: Part,
    /// The copy's number among the arrays.
    copy: Option<usize>,
}

/// What a bank commits to, and what must hold of that.
#[derive(Default)]
pub(crate) struct Constraints {
    /// Supplied nodes, some in equal parts, and copies.
    arrays: Vec<Part>,
    committed: Committed,
    products: Vec<ProductClaim>,
    relations: Vec<Relation>,
    /// The length of each node's parts.
    part_lens: Vec<usize>,
    /// The static operands of a bank's linear nodes, as residues. Every book's check reads them.
    fixed: OnceLock<Wires<'static>>,
}

impl Constraints {
    pub fn new(nodes: &[Node], layout: &Layout, job: &Job, base: Modulus) -> Self {
        let mut constraints = aligned::align(nodes, layout, job, base);
        for claim in layout.claims.iter().filter(|claim| claim.products.is_empty()) {
            let extent = Extent { modulus: base.with_digits(claim.digits), len: claim.len };
            let part = Part { node: claim.result, start: 0, extent };
            constraints.relations.push(Relation { part, copy: None });
        }
        constraints
    }

    pub fn committed(&self) -> &Committed {
        &self.committed
    }
}

impl Plan {
    /// The columns that a bank shares. A filer's are its rows, as in [`Plan::totals`].
    pub fn shared(&self) -> Vec<Extent> {
        self.layout().packing.columns.clone()
    }

    /// The dimensions of a book's proof. A bank that claims nothing has none, and a filer always has.
    pub fn sizes(&self) -> Option<Sizes> {
        self.side().sizes.clone()
    }

    fn fixed(&self) -> &Wires<'static> {
        let fixed = &self.side().constraints.fixed;
        fixed.get().unwrap_or_else(|| {
            // Not under the lock: a thread that waits for parallel work may take up another check.
            let wires = self.static_operands();
            fixed.get_or_init(|| wires)
        })
    }

    fn static_operands(&self) -> Wires<'static> {
        let (nodes, layout) = (self.nodes(), self.layout());
        let mut widest = vec![None; nodes.len()];
        let read = (layout.linear.iter().map(|&id| &nodes[id]))
            .flat_map(|node| node.op.operands().map(|operand| (operand, node.modulus)));
        let weighed = self.weighed().map(|part| (part.node, part.extent.modulus));
        read.chain(weighed).for_each(|(id, modulus)| widest[id] = widest[id].max(Some(modulus)));

        let mut wires = no_wires(self);
        let fixed = layout.fixed.iter().copied();
        derive(self, fixed, Book::default(), [0; 32], &mut wires);
        let residues = |(id, wire): (NodeId, Wire)| match widest[id] {
            Some(modulus) if nodes[id].class == Class::Static => {
                Wire::Column(Column::from_i128s(modulus, wire.clear()))
            }
            _ => Wire::Empty,
        };
        wires.into_iter().enumerate().map(residues).collect()
    }

    /// The parts of the relations, and then those that are shared.
    fn weighed(&self) -> impl Iterator<Item = Part> {
        let relations = self.side().constraints.relations.iter();
        relations.map(|relation| relation.part).chain(self.shared_parts())
    }

    fn shared_parts(&self) -> impl Iterator<Item = Part> {
        self.layout().shared.iter().map(|&(node, extent)| Part { node, start: 0, extent })
    }
}

impl Part {
    fn of(self, wires: &Wires) -> Column {
        let Self { node, start, extent: Extent { modulus, len } } = self;
        wires[node].lend(modulus, start..start + len, |view| view.to_column())
    }
}

impl Statement for Plan {
    fn committed(&self) -> &Committed {
        self.side().constraints.committed()
    }

    fn products(&self) -> &[ProductClaim] {
        &self.side().constraints.products
    }

    fn relations(&self) -> Vec<Extent> {
        self.side().constraints.relations.iter().map(|relation| relation.part.extent).collect()
    }

    fn weigh(
        &self,
        challenge: [u8; 32],
        relations: Vec<Column>,
        shared: Vec<Column>,
    ) -> LinearForm<'_> {
        let (constraints, layout) = (&self.side().constraints, self.layout());
        assert!(relations.iter().map(Column::extent).eq(self.relations()), "other relations");
        let mut weights = Weights::new(self, challenge);
        let mut terms = vec![None; constraints.arrays.len()];
        for (&Relation { part, copy }, mut own) in constraints.relations.iter().zip(relations) {
            weights.add(part.node, part.start, own.view());
            if let Some(copy) = copy {
                own.negate();
                terms[copy] = Some(own);
            }
        }
        for (part, own) in self.shared_parts().zip(layout.packing.take_apart(shared)) {
            weights.give(part.node, own.into());
        }
        layout.linear.iter().rev().for_each(|&id| weights.pass_back(id));
        let term = |(array, (of_copy, part)): (usize, (Option<Column>, &Part))| {
            Some((array, of_copy.map(Lazy::from).or_else(|| weights.take(part.node, part.start))?))
        };
        let terms =
            terms.into_iter().zip(&constraints.arrays).enumerate().filter_map(term).collect();
        assert!(weights.is_empty(), "a weight on no array would leave a claim unchecked");
        LinearForm { terms, constant: weights.constant() }
    }
}
