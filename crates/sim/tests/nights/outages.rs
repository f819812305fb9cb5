//! What an outage or a lost disk must not leave behind.

use crate::*;
use tidewater_protocol::{Command, archive::PROPOSALS, ledger::LotPhase};

#[test]
fn the_wait_for_a_dead_king_does_not_grow_with_an_outage() -> Outcome {
    let mut world = World::new(Scenario::calm(4, 1, &[PRODUCTS]));
    world.run_until(|world| {
        let mut lots = world.session(0).into_iter().flat_map(|it| it.lots_in_flight());
        lots.any(|lot| lot.phase() == LotPhase::Reducing)
    })?;
    world.play([Step::Crash(set([2, 3]))])?;
    world.run_for(seconds(900))?;
    assert!(world.session(0).unwrap().lots_in_flight().next().is_some());
    world.play([Step::Restart(set([2]))])?;
    let back = world.now();
    world.run_until(|world| world.delivery(0, 0).is_some())?;
    assert!(world.now() - back < seconds(40), "{:?}", world.now() - back);
    Ok(())
}

#[test]
fn shares_that_keep_arriving_for_minutes_cost_no_stock() -> Outcome {
    let mut world = World::new(long_night(
        4,
        Program { lanes: 1200, squares: true, powers: true, ..PRODUCTS },
        900,
    ));
    world.run_for(seconds(100))?;
    world.play([Step::Throttle(everyone(4), 1000)])?;
    world.play(replace(1, Loss::Empty))?;
    world.play([Step::Joined(1)])?;
    let back = world.now();
    world.play([Step::CaughtUp(1)])?;
    assert!(world.now() - back > seconds(80), "{:?}", world.now() - back);
    let session = world.session(0).unwrap();
    assert!(session.online.attempt.number == 0 && !session.needs_new_stock());
    Ok(())
}

#[test]
fn terms_that_their_approver_had_lost_come_once_it_has_them_again() -> Outcome {
    let mut scenario = Scenario::calm(4, 1, &[SUMS]);
    scenario.nights[0].banks.iter_mut().for_each(|bank| bank.approves = None);
    let proposal = scenario.proposal(0);
    let digest = proposal.digest();
    let mut world = World::new(scenario);
    for is_lost in [true, false] {
        world.run_for(seconds(30))?;
        assert!(PROPOSALS.keys(world.disk(1)).is_empty());
        world.command(0, Command::Approve(proposal.clone(), Revision::FIRST)).unwrap();
        world.run_for(seconds(10))?;
        if is_lost {
            world.play(replace(0, Loss::Empty))?;
            world.play([Step::CaughtUp(0)])?;
            world.tell(1, Input::Seek(digest));
        }
    }
    assert_eq!(PROPOSALS.keys(world.disk(1)), [digest]);
    Ok(())
}
