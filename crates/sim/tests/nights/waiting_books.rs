//! The books of a night that waits, on disks that hold little more than one night.

use crate::*;
use tidewater_protocol::Limits;

/// Its disk is mostly books.
const BOOKS: Program = Program { lanes: 6000, wide: true, ..SUMS };

/// Nights with these cut-offs, which all banks approve at once and file for after so many seconds.
fn nights(times: &[(u64, u64)]) -> Scenario {
    let mut scenario = Scenario::calm(4, 1, &vec![BOOKS; times.len()]);
    for (night, &(cutoff, filed)) in scenario.nights.iter_mut().zip(times) {
        night.follows = false;
        night.cutoff = Cutoff::At(cutoff);
        night.banks.iter_mut().for_each(|bank| bank.books[0].0 = seconds(filed));
    }
    scenario
}

fn estimate(scenario: &Scenario) -> u64 {
    Limits::tiny().compile(&scenario.proposal(0), 4).unwrap().footprint().disk
}

/// The `small` parties have this percentage of one night's estimate.
fn on_disks(scenario: Scenario, small: PartySet, percent: u64) -> World {
    let means = Means { disk: Some(estimate(&scenario) * percent / 100), ..Means::default() };
    let mut world = World::new(scenario);
    small.iter().for_each(|party| world.tell(party, Input::Means(means.clone())));
    world
}

fn has_result(world: &mut World, night: usize) -> bool {
    (0..3).all(|party| world.delivery(party, night).is_some())
}

#[test]
fn the_books_of_a_late_night_do_not_keep_out_those_of_the_next() -> Outcome {
    for (small, filed) in [(set([0, 1]), 2), (everyone(4), 1)] {
        let mut scenario = nights(&[(60, 10), (200, 100)]);
        scenario.nights[0].banks[..4 - filed].iter_mut().for_each(|bank| bank.books.clear());
        let mut world = on_disks(scenario, small, 190);
        world.run_for(seconds(90))?;
        assert_eq!(world.session(0).unwrap().accepted().count(), filed);
        world.run_for(seconds(170))?;
        assert!(has_result(&mut world, 1), "it has no result");
        assert_eq!(tags(&mut world, 1), [1; 4], "every book counts");
    }
    Ok(())
}

#[test]
fn early_books_for_a_later_night_leave_the_disk_that_an_earlier_one_needs() -> Outcome {
    for percent in [105, 120, 150, 190] {
        let mut world = on_disks(nights(&[(120, 60), (600, 10)]), set([0]), percent);
        world.run_for(seconds(100))?;
        assert_eq!(world.session(1).unwrap().accepted().count(), 4);
        world.play([Step::Crash(set([3]))])?;
        world.run_for(seconds(120))?;
        assert!(has_result(&mut world, 0), "it has no result at {percent}%");
    }
    Ok(())
}

/// A known issue: acked shares cannot be given back, and nothing tells which night will seal first.
#[test]
#[should_panic(expected = "it has no result")]
fn a_night_that_overtakes_another_runs_on_a_disk_for_one() {
    let mut scenario = nights(&[(600, 10), (120, 60)]);
    scenario.nights[1].banks.iter_mut().for_each(|bank| bank.approves = Some(seconds(40)));
    scenario.nights[1].banks[0].approves = None;
    scenario.nights[1].banks[0].books.clear();
    let mut world = on_disks(scenario, set([0]), 101);
    world.run_for(seconds(100)).unwrap();
    world.play([Step::Crash(set([3]))]).unwrap();
    world.run_for(seconds(300)).unwrap();
    assert!(world.session(1).is_none_or(|night| night.is_sealed()));
    assert!(has_result(&mut world, 1), "it has no result");
}

/// A known issue: a bank's own figures and the nights' terms are saved without being counted.
#[test]
#[should_panic(expected = "the disk is overfilled")]
fn a_banks_own_figures_for_waiting_nights_stay_within_its_disk() {
    let mut scenario = nights(&[(3600, 120); 48]);
    for (night, nth) in scenario.nights.iter_mut().zip(0..) {
        night.banks.iter_mut().for_each(|bank| bank.approves = Some(seconds(2 * nth)));
        night.banks[1..].iter_mut().for_each(|bank| bank.books.clear());
    }
    let disk = estimate(&scenario) * 2;
    let mut world = World::new(scenario);
    world.run_for(seconds(110)).unwrap();
    world.tell(0, Input::Means(Means { disk: Some(disk), ..Means::default() }));
    let before = world.disk(0).size() as u64;
    world.run_for(seconds(60)).unwrap();
    assert!(world.disk(0).size() as u64 <= before + disk, "the disk is overfilled");
}
