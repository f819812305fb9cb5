//! Evaluates one bank's own nodes: in the clear for the bank, and on shares for everyone else.

use crate::Plan;
use crate::circuit::{NodeId, Op};
use crate::compute::{Wires, combine, compute, map};
use std::borrow::Cow;
use tidewater_algebra::{Field, Prg};
use tidewater_base::Digest;

/// A bank's secrets.
pub(crate) struct Book<'a> {
    pub figures: &'a [i128],
    /// `None` leaves private outputs in the clear.
    pub pad_seed: Option<[u8; 32]>,
}

pub(crate) fn pad<F: Field>(seed: [u8; 32], output: usize, len: usize) -> Vec<F> {
    Prg::new(Digest::of("tidewater 1 output pad", &(seed, output)).0).vector(len)
}

pub(crate) fn no_wires<'a, F: Field>(plan: &Plan) -> Wires<'a, F> {
    vec![Cow::Borrowed(&[][..]); plan.nodes().len()]
}

/// Computes these nodes in the clear. No book stands for all zeros.
pub(crate) fn in_clear<F: Field>(
    plan: &Plan,
    nodes: impl IntoIterator<Item = NodeId>,
    book: Option<&Book>,
    challenge: [u8; 32],
    wires: &mut Wires<F>,
) {
    for id in nodes {
        let node = &plan.nodes()[id];
        wires[id] = Cow::Owned(match (&node.op, book) {
            (&Op::Input(offset), Some(book)) => {
                map(&book.figures[offset..][..node.len], F::from_i128)
            }
            (&Op::Pad(output), Some(&Book { pad_seed: Some(seed), .. })) => {
                pad(seed, output, node.len)
            }
            (Op::Input(_) | Op::Pad(_), _) => vec![F::ZERO; node.len],
            _ => derive(plan, id, challenge, wires),
        });
    }
}

/// What the gathered nodes hold for a bank with this book.
pub(crate) fn rows_in_clear<F: Field>(plan: &Plan, book: Option<&Book>) -> Wires<'static, F> {
    let mut wires = no_wires(plan);
    in_clear(plan, plan.layout().for_rows.iter().copied(), book, [0; 32], &mut wires);
    wires
}

/// Computes shares of all that the proof and the gathers use, from shares of what a bank dealt.
pub(crate) fn on_shares<'a, F: Field>(
    plan: &Plan,
    dealt: &'a [F],
    challenge: [u8; 32],
) -> Wires<'a, F> {
    let (mut wires, mut rest) = (no_wires(plan), dealt);
    for &id in plan.layout().dealt.iter().flatten() {
        let (shares, after) = rest.split_at(plan.nodes()[id].len);
        (wires[id], rest) = (Cow::Borrowed(shares), after);
    }
    for &id in &plan.layout().for_verifier {
        wires[id] = Cow::Owned(derive(plan, id, challenge, &wires));
    }
    wires
}

fn derive<F: Field>(plan: &Plan, id: NodeId, challenge: [u8; 32], wires: &Wires<F>) -> Vec<F> {
    match plan.nodes()[id].op {
        Op::Combine(source) => combine(&wires[source], challenge, id),
        _ => compute(&plan.nodes()[id], plan.job(), |operand| &wires[operand]),
    }
}
