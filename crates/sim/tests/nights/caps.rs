//! The caps that are the same at every size, each filled by honest banks.

use crate::*;
use tidewater_protocol::{
    Command, MAX_NAME, MAX_SESSIONS, MAX_SUBMISSIONS, Purpose, Refusal, Vote, avss,
};

#[test]
fn a_session_that_finds_every_place_taken_opens_when_one_is_free() -> Outcome {
    let mut scenario = Scenario::calm(4, 1, &[PRODUCTS; MAX_SESSIONS + 1]);
    for night in &mut scenario.nights {
        night.follows = false;
        night.cutoff = Cutoff::At(60);
    }
    let last = &mut scenario.nights[MAX_SESSIONS];
    last.cutoff = Cutoff::At(120);
    last.banks.iter_mut().for_each(|bank| bank.approves = Some(seconds(30)));
    let mut world = World::new(scenario);
    world.run_for(seconds(55))?;
    assert_eq!((world.ledger().sessions.len(), world.ledger().approvals.len()), (MAX_SESSIONS, 1));
    world.play([Step::Crash(set([3]))])?;
    world.finish()?;
    assert_eq!(tags(&mut world, MAX_SESSIONS), [1, 1, 1, 0]);
    Ok(())
}

#[test]
fn the_last_correction_that_a_session_takes_counts_and_the_next_is_refused() -> Outcome {
    let mut world = World::new(Scenario { corrupt: set([3]), ..long_night(4, SUMS, 400) });
    await_receipts(&mut world, everyone(4))?;
    let submit = |world: &mut World, version: u32| {
        world.submit(3, 0, version.into(), vec![1, 0, 0, i128::from(version % 2)])
    };
    for version in 2..=MAX_SUBMISSIONS {
        submit(&mut world, version).unwrap();
        world.run_until(|world| {
            world.session(0).unwrap().accepted_of(3).unwrap().version() == version
        })?;
    }
    assert!(matches!(submit(&mut world, MAX_SUBMISSIONS + 1), Err(Refusal::Invalid(_))));
    world.play([Step::Crash(set([3]))])?;
    world.run_until(|world| world.session(0).unwrap().is_sealed())?;
    assert_eq!(world.session(0).unwrap().accepted_of(3).unwrap().version(), MAX_SUBMISSIONS);
    Ok(())
}

/// Every dealer is asked again, and the one that is dead can only be made up for by a repair.
#[test]
fn a_party_that_has_used_up_its_repairs_still_gets_the_result_and_serves_the_next_night() -> Outcome
{
    let mut scenario = Scenario::calm(7, 1, &[PRODUCTS, SUMS]);
    scenario.nights[0].cutoff = Cutoff::At(600);
    let mut world = World::new(scenario);
    await_receipts(&mut world, everyone(7))?;
    let input = world.session(0).unwrap().accepted_of(6).unwrap();
    let wiped = (set(0..6) - input.seeded).iter().next().unwrap();
    world.play([Step::Crash(set([6]))])?;
    while world.session(0).unwrap().may_repair(wiped, 6) {
        world.play(replace(wiped, Loss::Empty).into_iter().chain([Step::Wait(seconds(60))]))?;
    }
    world.play(replace(wiped, Loss::Empty).into_iter().chain([Step::Wait(seconds(60))]))?;
    assert!(!world.status(wiped).unwrap().caught_up);
    world.play([Step::CaughtUp(wiped), Step::Crash(set([(wiped + 1) % 6]))])?;
    assert_eq!(world.finish()?.tally.of("nights delivered"), 2);
    Ok(())
}

#[test]
fn a_name_that_is_too_long_is_refused() -> Outcome {
    let scenario = long_night(4, SUMS, 10);
    let mut proposal = scenario.proposal(0);
    proposal.name = "n".repeat(MAX_NAME + 1);
    let mut world = World::new(scenario);
    await_receipts(&mut world, everyone(4))?;
    assert!(matches!(
        world.command(0, Command::Approve(proposal, Revision::FIRST)),
        Err(Refusal::Invalid(_))
    ));
    world.finish().map(drop)
}

/// Whoever held the bank's key before has posted the highest version that there is.
#[test]
fn a_bank_with_no_version_left_is_refused_a_correction() -> Outcome {
    let mut world = World::new(Scenario { corrupt: set([3]), ..long_night(4, SUMS, 30) });
    await_receipts(&mut world, everyone(4))?;
    // Or its engine would retract that input.
    world.take_over(3);
    let session = world.session(0).unwrap();
    let purpose = Purpose::Input { version: u32::MAX };
    let (seeded, revision) = (set([0]), tidewater_base::Revision::SECOND);
    let deal = avss::Motion::Deal {
        purpose,
        seeded,
        header: session.context,
        label: session.context,
        revision,
    };
    world.cast(3, &Vote::In(session.id, deal.into()));
    world.run_for(seconds(5))?;
    assert!(matches!(world.submit(3, 0, 3, vec![2, 0, 0, 0]), Err(Refusal::Invalid(_))));
    world.finish().map(drop)
}
