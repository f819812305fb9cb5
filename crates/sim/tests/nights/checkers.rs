//! The checkers can fail. Each fault here is planted on a disk or in the log, from outside.

use crate::*;
use tidewater_base::Disk;
use tidewater_protocol::{Motion, Vote, ledger::LotPhase};
use tidewater_sim::{Milestone, Promise, Traffic};

fn broken(mut world: World) -> Option<Promise> {
    world.finish().err().map(|breach| breach.promise)
}

/// Once the stock is made, overwrites every party's shares of each slice of triples with its shares
/// of the first. The triples are still good, so the result is still right.
pub fn plant_reused_triples(world: &mut World) -> Outcome {
    world.reach(0, Milestone::Lot(LotPhase::Decided))?;
    let session = world.session(0).unwrap().clone();
    assert_eq!(session.sequence, None, "the evaluation must not have begun");
    let keys = session.attempt.tapes[0].iter().map(|entry| {
        let product = session.lots[&entry.lot].slices[&entry.king].product.unwrap();
        let place = entry.lot * tidewater_base::MAX_PARTIES as u64 + entry.king as u64;
        let id = session.id;
        [format!("session/shares/{id}/slice/{place}"), format!("public/{id}/blob/{product}")]
    });
    let keys: Vec<_> = keys.collect();
    for party in 0..4 {
        let disk = world.disk(party);
        for (first, other) in keys[1..].iter().flat_map(|others| keys[0].iter().zip(others)) {
            let value = disk.get(first).expect("the party has the slice");
            assert_eq!(disk.get(other).map(|old| old.len()), Some(value.len()));
            disk.put(other, value);
        }
    }
    Ok(())
}

#[test]
fn a_reused_triple_is_caught_although_the_result_is_right() -> Outcome {
    let mut world = World::new(long_night(4, PRODUCTS, 20));
    plant_reused_triples(&mut world)?;
    let breach = world.finish().unwrap_err();
    assert!(breach.promise == Promise::Privacy && breach.detail.contains("differ by only"));
    assert!(world.delivery(0, 0).is_some());
    Ok(())
}

#[test]
fn an_answer_that_changes_with_a_restart_is_caught() -> Outcome {
    let mut world = World::new(long_night(4, PRODUCTS, 20));
    world.play([Step::Gag(everyone(4), Traffic::Checks)])?;
    world.reach(0, Milestone::Lot(LotPhase::Checking))?;
    world.play([Step::Wait(seconds(2)), Step::Crash(set([0]))])?;
    let disk = world.disk(0);
    let slices = disk.keys("session/shares/0/slice/");
    let other = disk.get(&slices[1]).unwrap();
    disk.put(&slices[0], other);
    world.play([Step::Restart(set([0]))])?;
    let breach = world.run_for(seconds(10)).unwrap_err();
    assert!(breach.promise == Promise::Privacy && breach.detail.contains("a second version"));
    Ok(())
}

#[test]
fn a_wrong_result_is_caught() -> Outcome {
    let mut world = World::new(long_night(4, SUMS, 10));
    await_receipts(&mut world, everyone(4))?;
    let figures = vec![1, 2, 3, 4];
    let forged =
        tidewater_protocol::Command::Submit { session: Scenario::name(0), key: None, figures };
    world.command(1, forged).unwrap();
    assert_eq!(broken(world), Some(Promise::Acceptance));

    let mut world = World::new(long_night(4, Program { squares: true, ..SUMS }, 10));
    await_receipts(&mut world, everyone(4))?;
    let figures = vec![1, 20, 30, 40];
    let forged =
        tidewater_protocol::Command::Submit { session: Scenario::name(0), key: None, figures };
    world.command(1, forged).unwrap();
    assert_eq!(broken(world), Some(Promise::Correctness));
    Ok(())
}

#[test]
fn a_stall_is_caught() -> Outcome {
    let mut world = World::new(Scenario::calm(4, 1, &[SUMS]));
    world.play([Step::Until(0, Milestone::Opened), Step::Crash(set([2, 3]))])?;
    assert_eq!(broken(world), Some(Promise::Completion));
    Ok(())
}

#[test]
fn the_conviction_of_an_honest_party_is_caught() -> Outcome {
    let scenario = with_liars(long_night(4, SUMS, 60), set([2, 3]), How::FalseComplaint);
    let mut world = World::new(scenario);
    world.play([Step::Deafen(set([0, 1]), Traffic::Of(tidewater_sim::Machine::Engine))])?;
    world.run_until(|world| world.session(0).is_some_and(|s| s.inputs_of(0)[1].is_some()))?;
    let session = world.session(0).unwrap();
    let (id, input) = (session.id, session.inputs_of(0)[1].unwrap());
    let shape = session.shape_of(input);
    let reveal = tidewater_sharing::dealing::Reveal::new(world.identity(3), &shape, &input.header);
    let dealing = input.id;
    world.cast(3, &Vote::In(id, Motion::Complain(dealing, reveal.into())));
    // More than t judges are corrupt.
    let guilty = Vote::In(id, Motion::Judge { dealing, complainer: 3, upheld: true });
    let breach = world.run_until(|world| {
        [2, 3].into_iter().for_each(|judge| world.cast(judge, &guilty));
        false
    });
    assert_eq!(breach.unwrap_err().promise, Promise::Fairness);
    Ok(())
}

#[test]
fn a_share_that_is_left_behind_is_caught() {
    let mut world = World::new(Scenario::calm(4, 1, &[SUMS]));
    world.disk(2).put("session/elsewhere", "a share".into());
    assert_eq!(broken(world), Some(Promise::Erasure));
}
