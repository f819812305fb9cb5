//! A member that does no work for a session must not answer from the work that it left.

use crate::*;
use tidewater_protocol::{Batch, Motion, Request, Topic, Vote, online};
use tidewater_sim::Milestone;

/// The first step stalls, party 0 is set to hold the session, and the others replace the attempt.
fn second_attempt_without_party_0() -> Result<World, Breach> {
    let mut world = World::new(Scenario::calm(4, 1, &[PRODUCTS]));
    world.reach(0, Milestone::Sealed)?;
    world.set_snare(|packet| {
        matches!(
            packet.answers,
            Some(Request::In(_, Topic::Opening { batch: Batch::Step(..), .. }))
        )
    });
    world.run_for(seconds(10))?;
    hold(&mut world, 0, true);
    let (session, attempt) = world.session(0).map(|own| (own.id, own.online.attempt.id)).unwrap();
    world.cast(3, &Vote::In(session, Motion::Online(online::Motion::DiskLoss(attempt))));
    world.run_until(|world| world.session(0).unwrap().online.attempt.number == 1)?;
    world.set_snare(|_| false);
    Ok(world)
}

/// The member's old shares would make it one more liar, and with t others could outvote the right
/// ones.
#[test]
fn a_member_that_holds_a_session_gives_no_shares_of_the_attempt_before() -> Outcome {
    second_attempt_without_party_0()?.finish().map(drop)
}

#[test]
fn a_member_that_works_again_joins_the_attempt_that_began_without_it() -> Outcome {
    let mut world = second_attempt_without_party_0()?;
    hold(&mut world, 0, false);
    world.play([Step::Crash(set([3]))])?;
    world.finish()?;
    assert_eq!(tags(&mut world, 0), [1; 4]);
    Ok(())
}
