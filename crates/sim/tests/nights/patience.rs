//! Lies in the log that stay under every threshold.

use crate::*;
use tidewater_protocol::Vote;
use tidewater_sim::Milestone;

/// Honest party 2 is restarted every twenty seconds, so that it skips rounds. After `span` the liars
/// fall silent. Returns how long every honest party then takes to order a vote.
fn vote_after_patient_forks(span: u64) -> Result<Duration, Breach> {
    let liars = set(5..7);
    let mut scenario = with_liars(long_night(7, SUMS, span + 60), liars, How::PatientForks);
    scenario.weather.delay = ms(400);
    let mut world = World::new(scenario);
    while world.now() < seconds(span) {
        let restart = [Step::Crash(set([2])), Step::Wait(seconds(2)), Step::Restart(set([2]))];
        world.play(restart)?;
        world.run_for(seconds(18))?;
    }
    assert_eq!(world.log_status(0).unwrap().forkers, liars);
    world.play([Step::Silence(liars), Step::Wait(seconds(3))])?;
    let began = world.now();
    let refused = |world: &World, party: Party| -> u64 {
        world.status(party).unwrap().rejected_votes[3].values().sum()
    };
    let before: Vec<_> = (0..5).map(|party| refused(&world, party)).collect();
    // Its number is taken, so each party counts this vote as refused once it is ordered.
    let mut terms = world.session(0).unwrap().terms.clone();
    terms.proposal = Default::default();
    Vote::approval(terms).iter().for_each(|vote| world.cast(3, vote));
    world.run_until(|world| (0..5).all(|party| refused(world, party) > before[party]))?;
    let took = world.now() - began;
    println!("after {span} s of forks, a vote takes {took:.2?}");
    world.finish().map(|_| took)
}

#[test]
fn after_five_minutes_of_patient_forks_a_vote_is_ordered_within_five_seconds() -> Outcome {
    assert!(vote_after_patient_forks(300)? < seconds(5));
    Ok(())
}

#[test]
#[ignore = "it takes a minute"]
fn after_an_hour_of_patient_forks_a_vote_is_ordered_within_five_seconds() -> Outcome {
    assert!(vote_after_patient_forks(3600)? < seconds(5));
    Ok(())
}

#[test]
fn a_restarted_bank_catches_up_although_liars_force_snapshots_and_they_are_named() -> Outcome {
    let liars = set(5..7);
    let mut world = World::new(with_liars(long_night(7, SUMS, 60), liars, How::ForcedSnapshots));
    world.reach(0, Milestone::Opened)?;
    world.play([Step::Crash(set([0])), Step::Wait(seconds(15)), Step::Restart(set([0]))])?;
    assert_eq!(world.log_status(1).unwrap().rations.rationed, liars);
    let began = world.now();
    world.run_until(|world| world.status(0).is_some_and(|status| status.caught_up))?;
    assert!(world.now() < began + seconds(15), "{:?}", world.now() - began);
    assert!(world.tally().of("snapshots restored") > 0);
    world.finish().map(drop)
}
