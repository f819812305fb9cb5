//! A filer whose machine flips bits while it deals.

use super::*;
use crate::filers::Unfit;
use std::{cell::RefCell, collections::VecDeque};
use tidewater_algebra::statement::Witness;
use tidewater_base::{PartySet, Roster};

type Flip = Box<dyn FnMut(Step)>;

thread_local! {
    /// What befalls this thread's next dealings.
    static FLIPS: RefCell<VecDeque<Flip>> = RefCell::default();
}

/// What a form proves with in this crate's tests.
pub(in crate::filers) fn prove(
    roster: &Roster,
    shape: &dealing::Shape,
    seeded: PartySet,
    seed: [u8; 32],
    plan: &Plan,
    witness: &mut dyn Witness,
) -> dealing::Dealing {
    let mut flip = FLIPS.with_borrow_mut(VecDeque::pop_front).unwrap_or_else(sound);
    dealing::prove_with(roster, shape, seeded, seed, plan, witness, &mut flip)
}

fn sound() -> Flip {
    Box::new(|_| ())
}

fn in_leaf(tree: usize, leaf: usize) -> Flip {
    Box::new(move |step| match step {
        Step::Leaves(nth, leaves) if nth == tree => leaves[leaf].0[0] ^= 1,
        _ => (),
    })
}

#[test]
fn a_filer_sends_no_book_that_would_fail_a_members_check() {
    let rig = Rig::new();
    for victim in 0..7 {
        let flip: Flip = Box::new(move |step| match step {
            Step::Columns(party, columns) if party == victim => columns[0] ^= 1,
            _ => (),
        });
        FLIPS.set([flip].into());
        let dealt = rig.form.deal_draft(&secrets(0), &rig.draft(0, 1, 1), &[1; 3]);
        assert_eq!(dealt.err(), Some(Unfit::Unsound));
    }
}

#[test]
fn a_fault_that_passes_every_check_is_not_sent_under_blinding_that_has_served() {
    for rig in [Rig::new(), Rig::encrypted()] {
        let (key, draft) = (secrets(0), rig.draft(0, 1, 1));
        let header =
            |dealt: Result<Packet, Unfit>| dealt.map(|packet| packet.docket.header.digest());
        let unguarded = |flip| {
            FLIPS.set([flip].into());
            header(rig.form.deal_draft(&key, &draft, &[1; 3]))
        };
        let sent = unguarded(sound()).unwrap();
        let again = |flip| {
            FLIPS.set([flip].into());
            header(rig.form.deal_again(&key, &draft, sent, &[1; 3]))
        };
        for tree in 0..2 {
            let unopened = (0..50).find(|&leaf| unguarded(in_leaf(tree, leaf)).is_ok());
            let flip = || in_leaf(tree, unopened.unwrap());
            assert_ne!(unguarded(flip()), Ok(sent));
            assert_eq!(again(flip()), Err(Unfit::Unsound));
        }
        assert_eq!(again(sound()), Ok(sent));
    }
}
