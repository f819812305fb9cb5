//! Drops what no output needs, and sorts the rest by who computes it.

use crate::Error;
use crate::circuit::{Author, Circuit, Class, Node, NodeId};
use crate::claim::{self, Claim};
use crate::packing::Packing;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_algebra::{cipher, ring::Extent};

/// Lists of nodes, each in the circuit's order. The filers have a layout of their own, in which what
/// is said of a bank holds of a filer.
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
    /// What a bank computes in order to deal.
    pub for_prover: Vec<NodeId>,
    /// The nodes that a bank supplies and commits to before the challenge, and after it.
    pub dealt: [Vec<NodeId>; 2],
    pub claims: Vec<Claim>,
    /// The nodes that a bank shares, and the columns that hold them.
    pub shared: Vec<(NodeId, Extent)>,
    pub packing: Packing,
    /// What the others compute from those, for its rows.
    pub from_shared: Vec<NodeId>,
    /// What its claims and shared nodes are computed by, from the dealt ones.
    pub linear: Vec<NodeId>,
    /// The static nodes behind those.
    pub fixed: Vec<NodeId>,
}

impl Layout {
    /// The layout of a circuit for one author. This also settles the precision of each bank's
    /// nodes, once the joint nodes have theirs.
    pub fn of(circuit: &mut Circuit, author: Author) -> Result<Self, Error> {
        let nodes = &circuit.nodes;
        let joint = reach(nodes, circuit.revealed(), |node| node.op.gathered().is_some());
        debug_assert!(joint.iter().all(|&id| nodes[id].class != Class::Local));
        let gathers = filter(&joint, |id| nodes[id].op.gathers_from() == Some(author));
        let rows: Vec<_> = gathers.iter().filter_map(|&id| nodes[id].op.gathered()).collect();
        let (used, mut claims) =
            claimed(circuit, rows.iter().chain(circuit.inputs_of(author)).copied());
        claim::assign(&mut circuit.nodes, &used, &mut claims)?;

        let nodes = &circuit.nodes;
        let on_shares = |roots: Vec<NodeId>| {
            filter(&reach(nodes, roots, |node| node.supplied), |id| !nodes[id].supplied)
        };
        let dealt = [false, true].map(|challenged| {
            filter(&used, |id| nodes[id].supplied && nodes[id].challenged == challenged)
        });
        let mut shared = shared(nodes, &gathers, author, !claims.is_empty(), &dealt[0]);
        if author == Author::Filer && circuit.is_encrypted {
            shared.iter_mut().for_each(|(_, row)| row.modulus = cipher::ENTRY);
        }
        // An undo has only the first tree in common with its book.
        assert!(
            shared.iter().all(|it| !nodes[it.0].challenged),
            "a share depends on the challenge"
        );
        let (shared_ids, pieces): (BTreeSet<_>, Vec<_>) = shared.iter().copied().unzip();
        let proven = Vec::from_iter(claims.iter().flat_map(Claim::nodes).chain(shared_ids.clone()));
        let (fixed, linear) =
            on_shares(proven).into_iter().partition(|&id| nodes[id].class == Class::Static);
        let terms = claims.iter().filter(|claim| !claim.products.is_empty()).flat_map(Claim::nodes);
        let for_prover = dealt.concat().into_iter().chain(terms).chain(shared_ids.clone());
        Ok(Self {
            from_shared: on_shares(filter(&rows, |row| !shared_ids.contains(&row))),
            packing: match author {
                Author::Bank => Packing::new(pieces),
                Author::Filer => Packing::apart(pieces),
            },
            shared,
            linear,
            fixed,
            live: reach(nodes, joint.iter().chain(&used).copied(), |_| true),
            for_rows: reach(nodes, rows.clone(), |_| false),
            for_prover: reach(nodes, for_prover, |_| false),
            joint,
            gathers,
            dealt,
            claims,
        })
    }
}

/// What a book shares: its rows, or else the supplied nodes that those are linear in.
///
/// A filer shares its rows, since the members keep only their sums. A bank shares whichever
/// is shorter. But only a proof can tie several rows to the same figures.
fn shared(
    nodes: &[Node],
    gathers: &[NodeId],
    author: Author,
    has_claims: bool,
    dealt: &[NodeId],
) -> Vec<(NodeId, Extent)> {
    let at = |id: NodeId, modulus| (id, Extent { modulus, len: nodes[id].len });
    let row = |gather: &Node| Some(at(gather.op.gathered()?, gather.modulus));
    let rows = Vec::from_iter(gathers.iter().filter_map(|&id| row(&nodes[id])));
    if author == Author::Filer {
        return rows;
    }
    let behind = reach(nodes, rows.iter().map(|row| row.0), |node| node.supplied);
    let mut supplied = filter(&behind, |id| nodes[id].supplied);
    let is_unread = supplied.is_empty();
    // A dealing has a column, even if no output depends on it.
    supplied.extend(dealt.first().filter(|_| is_unread));
    let supplied = Vec::from_iter(supplied.into_iter().map(|id| at(id, nodes[id].modulus)));
    // A row that is gathered twice is shared once. The last entry stays, which is the widest.
    let rows = Vec::from_iter(BTreeMap::from_iter(BTreeSet::from_iter(rows)));
    let bytes = |list: &[(NodeId, Extent)]| list.iter().map(|it| it.1.bytes()).sum::<usize>();
    if has_claims && !is_unread && bytes(&rows) <= bytes(&supplied) { rows } else { supplied }
}

/// The claims that the use of `roots` makes necessary, and all the nodes behind both.
fn claimed(circuit: &Circuit, roots: impl Iterator<Item = NodeId>) -> (Vec<NodeId>, Vec<Claim>) {
    let mut claims_of = vec![Vec::new(); circuit.nodes.len()];
    circuit.claims.iter().for_each(|(user, claim)| claims_of[*user].push(claim));
    let used = search(circuit.nodes.len(), roots, |id| {
        let claimed = claims_of[id].iter().flat_map(|claim| claim.nodes());
        circuit.nodes[id].op.operands().chain(claimed).collect()
    });
    let claims: BTreeSet<&Claim> = used.iter().flat_map(|&id| &claims_of[id]).copied().collect();
    (used, claims.into_iter().cloned().collect())
}

fn filter(ids: &[NodeId], keep: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
    ids.iter().copied().filter(|&id| keep(id)).collect()
}

/// The roots and all that they are computed from, without going behind a node that `stops`.
fn reach(
    nodes: &[Node],
    roots: impl IntoIterator<Item = NodeId>,
    stops: fn(&Node) -> bool,
) -> Vec<NodeId> {
    search(nodes.len(), roots, |id| {
        nodes[id].op.operands().filter(|_| !stops(&nodes[id])).collect()
    })
}

fn search(
    count: usize,
    roots: impl IntoIterator<Item = NodeId>,
    next: impl Fn(NodeId) -> Vec<NodeId>,
) -> Vec<NodeId> {
    let mut seen = vec![false; count];
    let mut stack = Vec::from_iter(roots);
    while let Some(id) = stack.pop() {
        if !seen[id] {
            seen[id] = true;
            stack.extend(next(id));
        }
    }
    (0..count).filter(|&id| seen[id]).collect()
}
