//! Nights with several steps in flight. A checkpoint then falls between a step's sending and its values.

use crate::*;
use std::{cell::RefCell, collections::BTreeSet, rc::Rc};
use tidewater_program::Sketch;
use tidewater_protocol::{Batch, Request, Topic};
use tidewater_sim::Milestone;

const WIDE: Program = Program { lanes: 1200, powers: true, comparison: true, ..PRODUCTS };

fn night(cold: bool) -> World {
    let mut scenario = Scenario::calm(4, 1, &[WIDE]);
    scenario.nights[0].cold = cold;
    World::new(scenario)
}

fn outline(world: &mut World, cold: bool) -> Vec<Sketch> {
    let limits = world.limits(0).clone();
    let mut scenario = Scenario::calm(4, 1, &[WIDE]);
    scenario.nights[0].cold = cold;
    let plan = limits.compile(&scenario.proposal(0), 4).unwrap();
    plan.outline(limits.pace(&plan)).collect()
}

/// Runs until the checkpoint of this index is stable, and returns how many steps it cut in flight.
fn pass_checkpoint(world: &mut World, index: usize, cold: bool) -> Result<usize, Breach> {
    world.run_until(|world| {
        world.session(0).is_some_and(|session| session.online.attempt.checkpoints.len() > index)
    })?;
    let step = world.session(0).unwrap().online.attempt.checkpoints[index].step;
    let is_cut = |sketch: &&Sketch| sketch.after < step && step <= sketch.step;
    Ok(outline(world, cold).iter().filter(is_cut).count())
}

#[test]
fn all_restart_from_wires_that_were_saved_with_steps_in_flight() -> Outcome {
    let mut world = night(false);
    world.play([Step::Crash(set([3]))])?;
    let saved = world.limits(0).replayed_checkpoints - 1;
    assert!(pass_checkpoint(&mut world, saved, false)? >= 1);
    world.run_until(|world| (0..3).all(|party| has_saved_wires(world, party)))?;
    assert!(world.delivery(0, 0).is_none(), "the evaluation is under way");
    world.play([Step::Crash(set(0..3)), Step::Wait(ms(500)), Step::Restart(set(0..3))])?;
    assert_eq!(world.finish()?.tally.of("new attempts"), 0);
    Ok(())
}

#[test]
fn a_laggard_replays_steps_that_overlapped_and_then_stands_in() -> Outcome {
    let mut world = night(false);
    world.reach(0, Milestone::Sealed)?;
    world.play([Step::Crash(set([3]))])?;
    assert!(pass_checkpoint(&mut world, 4, false)? >= 2);
    world.play([Step::Restart(set([3])), Step::Crash(set([2]))])?;
    assert!(world.delivery(0, 0).is_none(), "the laggard is needed");
    assert_eq!(world.finish()?.tally.of("new attempts"), 0);
    Ok(())
}

#[test]
fn a_cold_night_has_one_full_step_in_flight_and_resumes_at_any_checkpoint() -> Outcome {
    let mut world = night(true);
    let step_bytes = world.limits(0).step_bytes;
    assert!(outline(&mut world, true).iter().all(|step| step.bytes + step.beside <= step_bytes));
    for (index, party) in [(0, 1), (3, 2), (6, 3)] {
        pass_checkpoint(&mut world, index, true)?;
        world.play([
            Step::Crash(set([party])),
            Step::Wait(ms(200)),
            Step::Restart(set([party])),
        ])?;
    }
    assert_eq!(world.finish()?.tally.of("new attempts"), 0);
    Ok(())
}

#[test]
fn a_night_with_screens_cuts_that_step_into_several_and_resumes_between_them() -> Outcome {
    let mut scenario = Scenario::calm(4, 1, &[Program { lanes: 150, screens: true, ..WIDE }]);
    scenario.nights[0].cold = true;
    let limits = scenario.limits();
    let plan = limits.compile(&scenario.proposal(0), 4).unwrap();
    let steps = Vec::from_iter(plan.outline(limits.pace(&plan)));
    assert!(steps.iter().all(|step| step.bytes + step.beside <= limits.step_bytes));
    let mut world = World::new(scenario);
    world.reach(0, Milestone::Sealed)?;
    world.run_until(|world| (0..4).all(|party| has_saved_wires(world, party)))?;
    world.run_until(|world| world.session(0).unwrap().online.attempt.checkpoints.len() > 1)?;
    let at = world.session(0).unwrap().online.attempt.checkpoints[0].step;
    assert!(steps.iter().filter(|step| step.after < at && at <= step.step).count() >= 2);
    world.play([Step::Crash(everyone(4)), Step::Restart(everyone(4))])?;
    assert_eq!(world.finish()?.tally.of("new attempts"), 0);
    Ok(())
}

/// How many steps are sent to a party that pauses at the seal.
fn waiting_after_a_pause(program: Program) -> Result<usize, Breach> {
    let mut world = World::new(long_night(4, program, 60));
    world.reach(0, Milestone::Sealed)?;
    let steps = Rc::new(RefCell::new(BTreeSet::new()));
    let seen = steps.clone();
    world.set_snare(move |packet| {
        if let Some(Request::In(_, Topic::Opening { batch: Batch::Step(_, step, _), .. })) =
            packet.answers
        {
            seen.borrow_mut().extend((packet.to == 3).then_some(step));
        }
        packet.to == 3 && packet.answers.is_some()
    });
    world.run_for(seconds(10))?;
    world.set_snare(|_| false);
    world.finish().map(|_| steps.borrow().len())
}

#[test]
fn a_party_asks_for_many_narrow_steps_ahead_and_for_few_wide_ones() -> Outcome {
    let [narrow, wide] = [Program { lanes: 3, ..WIDE }, WIDE].map(waiting_after_a_pause);
    let (narrow, wide) = (narrow?, wide?);
    // Those that leave before the third is back. Some are lanes, so they hold less than as many full steps.
    let world = &mut night(false);
    let soon = Vec::from_iter(outline(world, false).into_iter().filter(|step| step.after <= 2));
    assert!(narrow >= 7 && wide == soon.len(), "{narrow} and {wide}");
    assert!(soon.iter().map(|step| step.bytes).sum::<usize>() <= 6 * world.limits(0).step_bytes);
    Ok(())
}
