//! Disks with less free space than a night would take at its own pace.

use crate::*;
use tidewater_protocol::{BLOBS, SHARES};
use tidewater_sim::Milestone;

/// Its stock takes dozens of lots.
const LONG: Program = Program { lanes: 600, powers: true, ..PRODUCTS };

fn night(cold: bool, seed: u64) -> World {
    let mut scenario = Scenario::calm(4, seed, &[LONG]);
    scenario.nights[0].cold = cold;
    World::new(scenario)
}

/// Runs a night to its end, and gives the most that party 0's disk has held.
fn peak(world: &mut World) -> Result<u64, Breach> {
    let mut most = 0;
    world.run_until(|world| {
        most = most.max(world.disk(0).size() as u64);
        world.delivery(0, 0).is_some()
    })?;
    Ok(most)
}

fn says_it_is_full(world: &World, party: Party) -> bool {
    let status = world.status(party).unwrap();
    status.sessions[0].stall.as_ref().is_some_and(|stall| stall.reason.contains("disk is full"))
}

#[test]
fn a_finished_lot_leaves_only_its_items_on_the_disk() -> Outcome {
    let mut scenario = Scenario::calm(4, 1, &[Program { lanes: 30, ..PRODUCTS }]);
    scenario.nights[0].cutoff = Cutoff::At(600);
    scenario.nights[0].banks.iter_mut().for_each(|bank| bank.books.clear());
    let mut world = World::new(scenario);
    world.run_for(seconds(120))?;
    let session = world.session(0).unwrap();
    assert!(session.is_stocked());
    let (id, lots) = (session.id.0, session.online.attempt.tape.len());
    let shelf = |name: &str| (id, name.to_owned());
    assert!(SHARES.keys_under(world.disk(0), &shelf("items")).len() >= lots);
    assert_eq!(SHARES.keys_under(world.disk(0), &shelf("delta")), [0u64; 0]);
    assert!(BLOBS.keys_under(world.disk(0), &shelf("blob")).len() <= lots);
    Ok(())
}

#[test]
fn a_party_with_little_free_space_takes_few_lots_at_once_and_the_night_ends() -> Outcome {
    for (seed, dead) in [(1, set([])), (2, set([3]))] {
        let start = || {
            let mut world = night(true, seed);
            world.play([Step::Crash(dead)]).map(|()| world)
        };
        let free_run = peak(&mut start()?)?;
        let mut world = start()?;
        // Each has another limit, so they take the same lots only by their order.
        let capacity = |party| free_run * (95 + party as u64) / 100;
        (0..4).for_each(|party| world.set_capacity(party, Some(capacity(party))));
        let tight = peak(&mut world)?;
        assert!(tight <= capacity(0), "{tight} of {free_run}");
    }
    Ok(())
}

#[test]
fn a_needed_party_whose_disk_is_full_says_so_and_goes_on_once_there_is_space() -> Outcome {
    for (cold, milestone) in
        [(false, Milestone::Opened), (true, Milestone::Opened), (true, Milestone::Sealed)]
    {
        let mut world = night(cold, 3);
        world.play([Step::Crash(set([3]))])?;
        world.reach(0, milestone)?;
        world.set_capacity(0, Some(0));
        world.run_for(seconds(120))?;
        assert!(says_it_is_full(&world, 0) && world.delivery(1, 0).is_none());
        world.set_capacity(0, None);
        world.play([Step::Restart(set([3]))])?;
        world.finish()?;
    }
    Ok(())
}

#[test]
fn a_party_whose_disk_stays_full_takes_the_result_and_erases_the_night() -> Outcome {
    let mut world = night(true, 4);
    world.reach(0, Milestone::Sealed)?;
    world.set_capacity(0, Some(0));
    world.finish()?;
    assert!(SHARES.keys(world.disk(0)).is_empty());
    Ok(())
}
