//! Banks that choose false witnesses and then prove them as well as they can.

use super::{accepts, from_base, queries, to_base};
use crate::circuit::Op;
use crate::local::{in_clear, on_shares};
use crate::{Job, Plan, Prover, compile};
use tidewater_algebra::{F61, Field};

fn plan(source: &str) -> Plan {
    compile(Job { source: source.into(), ..Job::default() }.into(), 1).unwrap()
}

/// A prover whose first node of some kind has these leading entries, with all else to match.
fn forger<F: Field>(
    plan: &Plan,
    figures: &[i128],
    kind: fn(&Op) -> bool,
    entries: &[F],
) -> Prover<F> {
    let mut prover = Prover::new(plan, figures, [1; 32], [2; 32]);
    let mut nodes =
        plan.layout().for_prover.iter().copied().filter(|&id| !plan.nodes()[id].challenged);
    let forged = nodes.find(|&id| kind(&plan.nodes()[id].op)).unwrap();
    prover.wires[forged].to_mut()[..entries.len()].copy_from_slice(entries);
    in_clear(plan, nodes, None, [0; 32], &mut prover.wires);
    prover
}

fn challenges(plan: &Plan) -> Vec<[u8; 32]> {
    (0..=plan.sections().len() as u8).map(|nth| [nth; 32]).collect()
}

fn deal<F: Field>(plan: &Plan, prover: &mut Prover<F>) -> Vec<F> {
    (0..plan.sections().len()).flat_map(|nth| prover.section(challenges(plan)[nth])).collect()
}

/// The verdict, and whether the combination that must be zero was.
fn judge<F: Field>(plan: &Plan, dealt: &[F]) -> (bool, bool) {
    let challenges = challenges(plan);
    let opened = queries(plan, &on_shares(plan, dealt, challenges[1]), dealt, &challenges);
    (accepts(plan, &opened, &challenges), from_base(&opened).pop() == Some(Default::default()))
}

fn passes<F: Field>(plan: &Plan, figures: &[i128], kind: fn(&Op) -> bool, entries: &[F]) -> bool {
    judge(plan, &deal(plan, &mut forger(plan, figures, kind, entries))).0
}

fn is_bits(op: &Op) -> bool {
    matches!(op, Op::Bits { .. })
}

const SMALL: &str = "input x: integer in 0 .. 15  output o: integer = sum(x)";

#[test]
fn digits_that_add_up_but_are_not_bits_fail() {
    assert!(passes(&plan(SMALL), &[5], is_bits, &[1, 0, 1, 0].map(F61::from_u64)));
    assert!(!passes(&plan(SMALL), &[100], is_bits, &[100, 0, 0, 0].map(F61::from_u64)));
}

#[test]
fn bending_h_to_the_false_claims_fails_at_the_random_point() {
    let plan = plan(SMALL);
    let mut prover = forger(&plan, &[100], is_bits, &[100, 0, 0, 0].map(F61::from_u64));
    let mut dealt = deal(&plan, &mut prover);
    let (grid, start) = (plan.grid(), plan.sections()[0]);
    let mut proof = from_base(&dealt.split_off(start));
    let rho = grid.column_weights::<F61>(challenges(&plan)[1])[0];
    proof[grid.polynomials() + 1] -= rho * F61::from_u64(100 * 100 - 100);
    dealt.extend(to_base::<F61>(proof));
    assert_eq!(judge(&plan, &dealt), (false, true));
}
