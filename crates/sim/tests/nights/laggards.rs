//! A party that its peers finish without, on links that are too narrow for a large outcome.

use crate::*;
use tidewater_sim::{Machine, Milestone, Traffic};

const LAGGARD: Party = 6;
/// A hold is ended by the parties that it names, so this one also names a party that needs no blob.
const WITHOUT_BLOBS: [Party; 2] = [5, LAGGARD];
/// A program whose outcome has about 3,000 bytes.
const LARGE: Program = Program { lanes: 1200, products: true, ..SUMS };

fn has_result(world: &World, party: Party) -> bool {
    !world.status(party).unwrap().delivered.is_empty()
}

/// Runs until the first party has the result. The laggard has heard no step and no checkpoint, and
/// its peers now send `rate` bytes a second.
fn left_behind(scenario: Scenario, rate: u64) -> Result<World, Breach> {
    let mut world = World::new(scenario);
    world.play([Step::Deafen(set([LAGGARD]), Traffic::Steps)])?;
    world.reach(0, Milestone::Sealed)?;
    world.play([Step::Deafen(set(WITHOUT_BLOBS), Traffic::Blobs)])?;
    world.run_until(|world| (0..LAGGARD).any(|party| has_result(world, party)))?;
    world.play([Step::Throttle(set(0..LAGGARD), rate)])?;
    Ok(world)
}

#[test]
fn a_large_outcome_comes_over_several_links_at_once() -> Outcome {
    let rate = 2000;
    let mut world = left_behind(Scenario::calm(7, 1, &[LARGE]), rate)?;
    let first = world.now();
    world.run_until(|world| has_result(world, LAGGARD))?;
    let outcome = world.delivery(LAGGARD, 0).unwrap().outcome;
    let one_link = ms(1000 * tidewater_base::codec::encode(&outcome).len() as u64 / rate);
    let took = world.now() - first;
    assert!(took < one_link * 2 / 3, "{took:?}, and one link needs {one_link:?}");
    Ok(())
}

#[test]
fn a_signer_that_falls_silent_does_not_hold_a_large_outcome_up() -> Outcome {
    for silent in 0..LAGGARD {
        let mut world = left_behind(Scenario::calm(7, 1, &[LARGE]), 2000)?;
        let first = world.now();
        world.run_for(ms(150))?;
        world.play([Step::Gag(set([silent]), Traffic::Documents)])?;
        world.run_until(|world| has_result(world, LAGGARD))?;
        assert!(world.now() - first < seconds(7), "{silent}: {:?}", world.now() - first);
    }
    Ok(())
}

/// Rebuilding a checkpoint would hold the engine up while the outcome waits for it.
#[test]
fn nothing_is_replayed_once_the_result_is_certified() -> Outcome {
    let mut world = left_behind(Scenario::calm(7, 1, &[LARGE]), 500)?;
    // Its ledger keeps the session, as it does for a few round trips on a real network.
    let log = Step::Deafen(set([LAGGARD]), Traffic::Of(Machine::Log));
    world.play([log, Step::Wait(ms(1000)), Step::Feed(set(WITHOUT_BLOBS))])?;
    assert!(!has_result(&world, LAGGARD));
    let mut steps = Vec::new();
    world.run_until(|world| {
        steps.extend(world.status(LAGGARD).unwrap().sessions.first().map(|session| session.step));
        has_result(world, LAGGARD)
    })?;
    assert_eq!(steps.iter().max(), Some(&0));
    Ok(())
}
