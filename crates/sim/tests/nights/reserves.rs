//! Nights with the least room for their lots. The world checks every count against its terms, and every disk against
//! its count.

use crate::*;
use tidewater_sim::{Milestone, Mix};

/// Its stock takes over a dozen lots.
const LONG: Program = Program { lanes: 250, powers: true, ..PRODUCTS };

fn frugal(n: usize, cold: bool) -> Scenario {
    let mut scenario = Scenario { is_frugal: true, ..Scenario::calm(n, 1, &[LONG]) };
    scenario.nights[0].cold = cold;
    scenario
}

#[test]
fn cramped_nights_end_beside_liars_that_withhold_acks_or_spoil_lots() -> Outcome {
    for (cold, how) in [false, true]
        .into_iter()
        .flat_map(|cold| [How::WithheldAcks, How::ThinSpoiling].map(|how| (cold, how)))
    {
        let mut world = World::new(with_liars(frugal(7, cold), set([5, 6]), how));
        assert!(world.finish()?.tally.of("commits of cramped nights") > 0);
    }
    Ok(())
}

#[test]
fn a_cramped_night_ends_on_the_disk_that_approval_asks_although_all_restart_and_one_dies() -> Outcome
{
    for cold in [false, true] {
        let scenario = frugal(4, cold);
        let plan = scenario.limits().compile(&scenario.proposal(0), 4).unwrap();
        let disk = plan.footprint().when(cold).disk_to_approve();
        let mut world = World::new(scenario);
        for party in 0..4 {
            world.set_disk(party, disk);
            world.set_capacity(party, Some(disk));
        }
        world.reach(0, Milestone::Opened)?;
        for away in [3, 2, 1] {
            world.run_for(seconds(2))?;
            world.play([Step::Crash(set([away])), Step::Wait(seconds(3))])?;
            world.play([Step::Crash(set([0])), Step::Restart(set([0, away]))])?;
        }
        world.play([Step::Crash(set([3]))])?;
        assert!(world.finish()?.tally.of("commits of cramped nights") > 0);
    }
    Ok(())
}

#[test]
fn drawn_nights_end_with_the_least_room() -> Outcome {
    let mut cramped = 0;
    for (mix, seed) in
        [Mix::Liars, Mix::Crashes].into_iter().flat_map(|it| (0..6).map(move |seed| (it, seed)))
    {
        let scenario = Scenario { is_frugal: true, ..Scenario::draw(seed, mix, 4..=7) };
        cramped += World::new(scenario).finish()?.tally.of("commits of cramped nights");
    }
    assert!(cramped > 0);
    Ok(())
}
