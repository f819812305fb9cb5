//! Liars that spoil lots and try not to be named, over several nights of one roster.

use crate::*;
use tidewater_base::Committee;
use tidewater_protocol::Offence;
use tidewater_sim::Milestone;

const NIGHTS: usize = 3;

/// What each night took, and the lots that were burnt in it. The last t parties lie.
fn nights(n: usize, how: Option<How>) -> Result<(World, Vec<(Duration, u64)>), Breach> {
    let mut scenario = Scenario::calm(n, 1, &[Program { lanes: 600, ..PRODUCTS }; NIGHTS]);
    scenario.weather.delay = ms(400);
    if let Some(how) = how {
        scenario = with_liars(scenario, liars(n), how);
    }
    let mut world = World::new(scenario);
    let mut nights = Vec::new();
    for night in 0..NIGHTS {
        let began = world.now();
        let burnt = world.tally().of("burnt lots");
        world.reach(night, Milestone::Over)?;
        nights.push((world.now() - began, world.tally().of("burnt lots") - burnt));
    }
    world.finish()?;
    println!("{n} parties, {how:?}: {nights:.1?}");
    Ok((world, nights))
}

fn liars(n: usize) -> PartySet {
    set(Committee { n }.quorum()..n)
}

/// Checks that the liars cost little once they are named, and that every member's status names them.
fn are_paid_for_once(n: usize, how: How) -> Result<World, Breach> {
    let (_, healthy) = nights(n, None)?;
    let (world, lying) = nights(n, Some(how))?;
    assert!(lying[0].1 > 0 && lying[0].0 < 3 * healthy[0].0, "{lying:?} against {healthy:?}");
    assert!(lying[2].1 == 0 && lying[2].0 < healthy[2].0 * 3 / 2, "{lying:?} against {healthy:?}");
    for party in 0..(Committee { n }).quorum() {
        let named = world.status(party).unwrap().liars.into_iter();
        let named = named.filter(|lie| lie.offence == Offence::BadPreprocessing);
        assert_eq!(named.map(|lie| lie.party).collect::<PartySet>(), liars(n), "party {party}");
    }
    Ok(world)
}

#[test]
fn a_kept_seed_is_exposed_and_stays_a_debt() -> Outcome {
    let world = are_paid_for_once(10, How::KeptSeeds)?;
    assert!(world.tally().of("burnt lots") == 1 && world.tally().of("exposure answers") >= 36);
    assert_eq!(world.status(0).unwrap().debts, [(7, 1)].into());
    Ok(())
}

#[test]
fn liars_that_spoil_only_t_slices_of_each_lot_are_named() -> Outcome {
    are_paid_for_once(10, How::ThinSpoiling).map(drop)
}

#[test]
fn liars_that_take_turns_burn_a_lot_in_each_turn() -> Outcome {
    let world = are_paid_for_once(13, How::TakeTurns)?;
    assert!(world.tally().of("burnt lots") == 2 && liars(13).iter().all(|it| world.has_lied(it)));
    Ok(())
}

#[test]
#[ignore = "a measurement"]
fn what_spoiling_costs_at_25() -> Outcome {
    let lies = [How::KeptSeeds, How::ThinSpoiling, How::TakeTurns, How::JunkVotes].map(Some);
    [None].into_iter().chain(lies).try_for_each(|how| nights(25, how).map(drop))
}

#[test]
#[should_panic(expected = "liars slowed the night")]
fn liars_cannot_slow_a_night() {
    let [healthy, lying] =
        [None, Some(How::ThinSpoiling)].map(|how| nights(7, how).unwrap().1[0].0);
    assert!(lying < healthy * 5 / 4, "liars slowed the night from {healthy:?} to {lying:?}");
}
