//! A cold session keeps only its newest checkpoints, so a party can fall too far behind to replay.

use crate::*;
use tidewater_protocol::{BLOBS, BlobId};
use tidewater_sim::Milestone;

const LONG: Program = Program { lanes: 1200, powers: true, ..PRODUCTS };

fn cold_night(program: Program) -> World {
    let mut scenario = Scenario::calm(4, 1, &[program]);
    scenario.nights[0].cold = true;
    World::new(scenario)
}

/// Party 3 is away from the seal until the first checkpoint is gone.
fn with_a_party_left_behind() -> Result<World, Breach> {
    let mut world = cold_night(LONG);
    world.reach(0, Milestone::Sealed)?;
    world.play([Step::Crash(set([3]))])?;
    world.run_until(|world| world.session(0).unwrap().online.attempt.dropped > 0)?;
    world.play([Step::Restart(set([3]))])?;
    world.run_until(|world| world.session(0).unwrap().online.attempt.tainted)?;
    Ok(world)
}

#[test]
fn the_fragments_on_disk_do_not_grow_with_the_program() -> Outcome {
    let mut world = cold_night(Program { lanes: 1800, ..LONG });
    world.reach(0, Milestone::Sealed)?;
    let kept = world.limits(0).replayed_checkpoints;
    let mut checkpoints = 0;
    let mut most = 0;
    world.run_until(|world| {
        let Some(session) = world.session(0) else { return true };
        let id = session.id;
        let blobs = session.online.attempt.checkpoint_blobs();
        checkpoints = session.online.attempt.checkpoints.len();
        let saved = BLOBS.keys_under(world.disk(0), &(id.0, "fragment".to_owned()));
        most = most.max(saved.iter().filter(|blob| blobs.contains(&BlobId(**blob))).count());
        false
    })?;
    assert!(checkpoints > 3 * kept, "only {checkpoints} checkpoints");
    assert!((kept..2 * kept).contains(&most), "{most} fragments");
    world.finish().map(drop)
}

/// The least window calls for the wires at every checkpoint.
#[test]
fn with_a_wide_window_few_wires_are_saved_and_all_can_restart_from_them() -> Outcome {
    let mut scenario = Scenario { borrowed_mib: 16 * 352, ..Scenario::calm(4, 1, &[LONG]) };
    scenario.nights[0].cold = true;
    let mut world = World::new(scenario);
    world.reach(0, Milestone::Sealed)?;
    let wires = (world.session(0).unwrap().id.0, "wires".to_owned());
    let mut saved = std::collections::BTreeSet::new();
    for checkpoints in [11, 20, 29] {
        world.run_until(|world| {
            saved.extend(tidewater_protocol::SHARES.keys_under(world.disk(0), &wires));
            world.session(0).unwrap().online.attempt.checkpoints.len() >= checkpoints
        })?;
        world.play([Step::Crash(everyone(4)), Step::Restart(everyone(4))])?;
    }
    assert!((3..15).contains(&saved.len()), "{} times", saved.len());
    assert_eq!(world.finish()?.tally.of("new attempts"), 0);
    Ok(())
}

#[test]
fn a_window_that_holds_all_the_stock_saves_the_wires_only_as_often_as_a_replay_needs() -> Outcome {
    let mut scenario = Scenario::calm(4, 1, &[Program { lanes: 600, ..LONG }]);
    scenario.nights[0].cold = true;
    let limits = scenario.limits();
    let stock = limits.compile(&scenario.proposal(0), 4).unwrap().stock_ahead().bytes();
    let windows = stock.div_ceil(limits.windows * limits.window_bytes) as u32;
    let mut world = World::new(Scenario { borrowed_mib: (windows - 1) * 352, ..scenario });
    world.reach(0, Milestone::Sealed)?;
    let session = world.session(0).unwrap();
    let wires = (session.id.0, "wires".to_owned());
    let first = session.online.attempt.checkpoint_blob(0).0;
    let (mut saved, mut checkpoints) = (std::collections::BTreeSet::new(), 0);
    world.run_until(|world| {
        saved.extend(tidewater_protocol::SHARES.keys_under(world.disk(0), &wires));
        let Some(session) = world.session(0) else { return true };
        checkpoints = session.online.attempt.checkpoints.len() as u64;
        false
    })?;
    let saves = saved.range(first..first + checkpoints).count() as u64;
    let most =
        2 * stock / limits.replayed_bytes + 2 * checkpoints / limits.replayed_checkpoints as u64;
    assert!((1..=most).contains(&saves), "{saves} of {checkpoints}");
    world.finish().map(drop)
}

#[test]
fn a_party_left_behind_takes_the_result_from_its_peers() -> Outcome {
    let mut world = with_a_party_left_behind()?;
    assert_eq!(world.finish()?.tally.of("new attempts"), 0);
    Ok(())
}

#[test]
fn the_evaluation_starts_again_if_a_party_left_behind_is_needed() -> Outcome {
    let mut world = with_a_party_left_behind()?;
    world.play([Step::Crash(set([2]))])?;
    assert_eq!(world.finish()?.tally.of("new attempts"), 1);
    Ok(())
}

#[test]
fn lots_that_nobody_can_replay_leave_the_ledger_and_the_disk() -> Outcome {
    let mut world = cold_night(LONG);
    world.reach(0, Milestone::Sealed)?;
    let mut made = 0;
    let mut most_lots = 0;
    let mut most_headers = 0;
    world.run_until(|world| {
        let Some(session) = world.session(0) else { return true };
        let id = session.id;
        made = session.online.attempt.tape.len();
        most_lots = most_lots.max(session.preprocessing.lots.len());
        let headers = BLOBS.keys_under(world.disk(0), &(id.into(), "header".to_owned()));
        most_headers = most_headers.max(headers.len());
        false
    })?;
    assert!(3 * most_lots < 2 * made, "{most_lots} of {made} lots");
    assert!((4..=4 * (most_lots + 4)).contains(&most_headers), "{most_headers} headers");
    world.finish().map(drop)
}

/// The night's first lots fall short, and what is added must not leave most of a lot's room idle.
/// The night would then take a whole round of lots more.
#[test]
fn a_first_window_that_fell_short_is_filled_for_two_stretches() -> Outcome {
    for dice in [300_549, 1, 2, 3, 4, 5, 6, 7] {
        let mut scenario = Scenario::draw(300_549, tidewater_sim::Mix::Crashes, 4..=13);
        scenario.seed = dice;
        let committee = scenario.committee;
        let mut world = World::new(scenario);
        let limits = tidewater_protocol::Limits::tiny();
        let mut expected = Default::default();
        world.run_until(|world| {
            let Some(night) = world.session(0) else { return false };
            if night.online.attempt.checkpoints.is_empty() {
                expected = night.expected_stock(committee, &limits, &world.ledger().record);
            }
            !night.online.attempt.checkpoints.is_empty()
        })?;
        for (item, used) in world.session(0).unwrap().online.attempt.checkpoints[0].used.iter() {
            assert!(expected.get(item) >= 2 * used, "{} for twice {used}", expected.get(item));
        }
    }
    Ok(())
}

/// Each window costs six trips through the log, and here a trip takes 10 s.
#[test]
fn a_long_cold_night_on_slow_links_settles_in_time() {
    for dice in [300_549, 2, 3, 1, 4, 5, 6, 7] {
        let mut scenario = Scenario::draw(300_549, tidewater_sim::Mix::Crashes, 4..=13);
        scenario.seed = dice;
        World::new(scenario).finish().unwrap_or_else(|breach| panic!("{breach}"));
    }
}

/// Known issue 145. It is the last epoch of a drawn run, with other dice for the network.
#[test]
#[should_panic(expected = "the run is too slow")]
fn long_cold_nights_on_very_slow_links_end_in_time() {
    let drawn = Scenario::draw(4 * 5_500_026 + 3, tidewater_sim::Mix::Kept, 5..=5);
    for seed in [1, 3, 5, 7] {
        World::new(Scenario { seed, ..drawn.clone() }).finish().unwrap();
    }
}

/// Known issue 145 too. These are the epochs of a drawn run with other dice, and the third has two cold nights.
#[test]
#[should_panic(expected = "the run is too slow")]
fn two_cold_nights_on_very_slow_links_end_in_time_after_a_change_of_roster() {
    for dice in 6..24 {
        let epoch = |seed| {
            let drawn = Scenario::draw(seed, tidewater_sim::Mix::All, 5..=5);
            Scenario { seed: drawn.seed + 800 * dice, ..drawn }
        };
        tidewater_sim::epochs::run((16..20).map(epoch).collect(), (4, 0), 1).unwrap();
    }
}
