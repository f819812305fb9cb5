//! Crashes, outages and lost disks.

use crate::*;
use tidewater_protocol::ledger::LotPhase;
use tidewater_sim::{Milestone, Traffic};

/// Bank 6 dies after filing, and a party that needed a Δ from it loses its disk. Once that party
/// has its shares again, one more dies, so the night cannot finish without it.
fn repair_without_the_dealer(program: Program) -> Result<World, Breach> {
    let mut world = World::new(long_night(7, program, 60));
    await_receipts(&mut world, everyone(7))?;
    world.run_until(|world| world.session(0).unwrap().lots_in_flight().next().is_none())?;
    let input = world.session(0).unwrap().inputs_of(6)[0].unwrap().clone();
    let mut unseeded = (set(1..6) - input.seeded).iter();
    let wiped = unseeded.next().unwrap();
    let dead = unseeded.next().unwrap();
    world.play([Step::Crash(set([6]))])?;
    world.play(replace(wiped, Loss::Empty))?;
    let is_repaired =
        |world: &World, bank| world.session(0).unwrap().filings[&bank].repairs.contains_key(&wiped);
    world.run_until(|world| is_repaired(world, 6) && is_repaired(world, wiped))?;
    world.play([Step::Crash(set([dead]))])?;
    world.finish()?;
    assert_eq!(tags(&mut world, 0), [1; 7]);
    Ok(world)
}

#[test]
fn a_lost_share_is_repaired_when_its_dealer_is_gone() -> Outcome {
    let world = repair_without_the_dealer(SUMS)?;
    assert!(world.tally().of("repair answers") >= 5);
    assert_eq!(world.tally().of("new attempts"), 0);
    Ok(())
}

#[test]
fn stock_that_a_needed_party_cannot_regain_is_made_again() -> Outcome {
    let world = repair_without_the_dealer(Program { lanes: 1200, ..PRODUCTS })?;
    assert_eq!(world.tally().of("new attempts"), 1);
    Ok(())
}

#[test]
fn receipted_inputs_survive_the_wiping_of_every_node_in_turn() -> Outcome {
    let mut world = World::new(long_night(4, PRODUCTS, 200));
    await_receipts(&mut world, everyone(4))?;
    for party in (0..4).chain(0..4) {
        world.play(replace(party, Loss::Empty))?;
        world.play([Step::CaughtUp(party)])?;
    }
    assert_eq!(world.session(0).unwrap().sequence(), None, "the wiping must end before the seal");
    world.finish()?;
    assert!(world.tally().of("repair answers") > 0);
    assert_eq!(tags(&mut world, 0), [1; 4]);
    Ok(())
}

/// A quorum's word that it has delivered a result ends the session, and all shares are erased.
#[test]
fn a_party_that_lost_a_result_it_vouched_for_is_not_caught_up() -> Outcome {
    let mut world = World::new(Scenario::calm(4, 1, &[SUMS]));
    await_receipts(&mut world, everyone(4))?;
    world.play([Step::Deafen(set(1..4), Traffic::Documents)])?;
    world.reach(0, Milestone::Delivered)?;
    world.play([Step::Deafen(set([0]), Traffic::Documents)])?;
    world.play(replace(0, Loss::Empty))?;
    world.run_for(seconds(60))?;
    assert!(world.delivery(0, 0).is_none() && world.session(0).unwrap().done.contains(0));
    assert!(!world.status(0).unwrap().caught_up);
    world.play([Step::Feed(set([0])), Step::CaughtUp(0), Step::Feed(set(1..4))])?;
    world.finish().map(drop)
}

#[test]
fn a_bank_away_for_many_nights_fetches_them_in_order() -> Outcome {
    let mut world = World::new(Scenario::calm(4, 1, &[SUMS; 12]));
    world.reach(0, Milestone::Filed(4))?;
    world.play([Step::Crash(set([3]))])?;
    world.reach(11, Milestone::Over)?;
    world.play([Step::Restart(set([3]))])?;
    world.finish()?;
    assert_eq!(
        *world.status(3).unwrap().delivered,
        (0..12).map(Scenario::name).collect::<Vec<_>>()
    );
    assert!(world.tally().of("snapshots restored") > 0);
    Ok(())
}

#[test]
fn more_sessions_than_may_be_open_wait_their_turn() -> Outcome {
    let mut scenario = Scenario::calm(4, 1, &[SUMS; tidewater_protocol::MAX_SESSIONS + 3]);
    scenario.nights.iter_mut().for_each(|night| night.follows = false);
    let nights = scenario.nights.len() as u64;
    assert_eq!(World::new(scenario).finish()?.tally.of("nights delivered"), nights);
    Ok(())
}

#[test]
fn with_more_than_t_away_a_night_stalls_names_them_and_resumes() -> Outcome {
    let mut world = World::new(Scenario::calm(4, 1, &[PRODUCTS]));
    world.reach(0, Milestone::Sealed)?;
    world.play([Step::Crash(set([1, 2])), Step::Wait(seconds(600))])?;
    let stall = world.status(0).unwrap().sessions[0].stall.clone().expect("a stall");
    assert_eq!(stall.waiting_for, [1, 2]);
    world.play([Step::Restart(set([1]))])?;
    world.finish().map(drop)
}

#[test]
fn all_restart_in_every_phase_while_t_are_dead() -> Outcome {
    let mut scenario = Scenario::calm(4, 1, &[Program { lanes: 1200, ..PRODUCTS }]);
    scenario.nights[0].cold = true;
    let mut world = World::new(scenario);
    world.play([Step::Crash(set([3]))])?;
    let phases = [LotPhase::Reducing, LotPhase::Checking, LotPhase::Decided].map(Milestone::Lot);
    let later = [Milestone::Sealed, Milestone::Checkpoint, Milestone::Delivered];
    for milestone in [&[Milestone::Opened, Milestone::Filed(1)][..], &phases, &later].concat() {
        world.reach(0, milestone)?;
        world.play([Step::Crash(set(0..3)), Step::Wait(ms(500)), Step::Restart(set(0..3))])?;
    }
    world.finish()?;
    assert_eq!(world.tally().of("new attempts"), 0);
    Ok(())
}

#[test]
fn a_tainted_attempt_that_moves_at_the_pace_of_a_slow_log_is_kept() -> Outcome {
    let mut scenario = Scenario::calm(4, 1, &[Program { lanes: 600, wide: true, ..PRODUCTS }]);
    scenario.weather.delay = ms(1500);
    scenario.weather.jitter = ms(6000);
    scenario.weather.turn = ms(3000);
    scenario.nights[0].cold = true;
    let mut world = World::new(scenario);
    world.run_until(|world| world.session(0).is_some_and(|s| s.online.attempt.moves > 0))?;
    world.play(replace(3, Loss::Empty))?;
    world.run_until(|world| world.session(0).is_some_and(|s| s.online.attempt.tainted))?;
    // Every round now waits for the slowest of the rest.
    world.play([Step::Crash(set([3]))])?;
    world.finish()?;
    assert_eq!(world.tally().of("new attempts"), 0);
    Ok(())
}

#[test]
fn a_silent_peer_delays_the_refetching_of_results_only_once() -> Outcome {
    let mut world = World::new(Scenario::calm(7, 1, &[SUMS; 10]));
    world.run_until(|world| (0..7).all(|party| world.delivery(party, 9).is_some()))?;
    world.run_for(seconds(10))?;
    world.play([Step::Gag(set([2]), Traffic::Documents)])?;
    world.play(replace(1, Loss::Empty))?;
    let start = world.now();
    world.run_until(|world| world.delivery(1, 9).is_some())?;
    // A wait of 3 s for each proposal and each outcome would come to a minute.
    let took = world.now() - start;
    assert!(took < seconds(20), "{took:?}");
    world.play([Step::Feed(set([2]))])?;
    world.finish().map(drop)
}

/// The lot has three kings. One comes back from a backup that lacks only its product, and another
/// dies, which leaves too few slices to close with.
#[test]
fn a_king_that_loses_its_named_product_does_not_strand_its_lot() -> Outcome {
    let mut scenario = long_night(4, PRODUCTS, 60);
    scenario.nights[0].banks[3].books.clear();
    let mut world = World::new(scenario);
    world.play([
        Step::Gag(set([3]), Traffic::Dealings),
        Step::Gag(everyone(4), Traffic::Blobs),
        Step::Deafen(set([0]), Traffic::Reductions),
        Step::Until(0, Milestone::Filed(3)),
        Step::Until(0, Milestone::Lot(LotPhase::Reducing)),
        Step::Wait(seconds(10)),
        Step::Backup(0),
        Step::Feed(set([0])),
    ])?;
    let first_lot = |world: &World| {
        world.session(0).unwrap().preprocessing.lots.values().next().unwrap().clone()
    };
    world.run_until(|world| first_lot(world).product(0).is_some())?;
    assert_eq!(first_lot(&world).live_kings(), set(0..3));
    world.play(replace(0, Loss::Old))?;
    world.play([Step::Crash(set([1])), Step::Feed(everyone(4)), Step::Feed(set([3]))])?;
    world.run_until(|world| world.session(0).unwrap().online.attempt.number > 0)?;
    assert_eq!(Vec::from_iter(world.session(0).unwrap().online.losses.keys()), [&0]);
    world.finish().map(drop)
}

/// Whoever had its key may have approved anything.
#[test]
fn a_bank_with_many_approvals_whose_terms_nobody_has_falls_quiet() -> Outcome {
    use tidewater_protocol::decisions::{Decision, Subject, Value, Vote};
    let mut world = World::new(Scenario::calm(4, 1, &[SUMS]));
    world.run_until(|world| world.delivery(1, 0).is_some())?;
    for number in 0..300 {
        let value = Value::Digest(tidewater_base::Digest::of("tidewater 1 no terms", &number));
        let approval = Decision { value, ended: false, ..Decision::end(Revision::FIRST) };
        world.cast(1, &Vote::Decide(Subject::Approval(format!("x-{number}")), approval).into());
        world.run_for(seconds(1) / 4)?;
    }
    world.run_until(|world| world.status(1).unwrap().decisions.approvals().count() == 300)?;
    world.finish().map(drop)
}
