//! Every lie is told and caught. That no honest party is blamed is one of the promises.

use crate::*;
use tidewater_program::Status;
use tidewater_protocol::{Offence, ledger::LotPhase};
use tidewater_sim::{Milestone, Traffic};

#[test]
fn every_lie_is_told_and_caught() -> Outcome {
    for how in How::ALL {
        let scenario = long_night(4, Program { lanes: 300, ..PRODUCTS }, 8);
        let mut world = World::new(with_liars(scenario, set([3]), how));
        world.finish().inspect_err(|_| eprintln!("with {how}"))?;
        assert!(world.has_lied(3), "{how} was never told");
        let caught = match how.offence() {
            Some(offence) => world.accused().contains(&(3, offence)),
            None if how == How::CheatingKing => world.ledger().record.bad_kings.contains(3),
            None if how == How::Equivocate => {
                (0..3).any(|party| world.log_status(party).unwrap().forkers == set([3]))
            }
            // Silence cannot be told from a slow link, so it must not be held against anyone.
            None if [How::Stall, How::WithheldAcks, How::LateSilence].contains(&how) => {
                world.accused().is_empty()
            }
            None => true,
        };
        assert!(caught, "{how} led to {:?}", world.accused());
        assert_eq!(tags(&mut world, 0)[..3], [1; 3], "{how} shut an honest bank out");
    }
    Ok(())
}

#[test]
fn liars_that_take_turns_are_banned_one_by_one() -> Outcome {
    let scenario = Scenario::calm(7, 1, &[Program { lanes: 1200, wide: true, ..PRODUCTS }]);
    let mut world = World::new(with_liars(scenario, set([5, 6]), How::TakeTurns));
    world.finish()?;
    assert!(world.has_lied(5) && world.has_lied(6));
    assert_eq!(*world.accused(), [5, 6].map(|liar| (liar, Offence::BadPreprocessing)).into());
    Ok(())
}

#[test]
fn liars_whose_revealed_masks_fit_their_answers_are_traced_to_a_dealing() -> Outcome {
    let scenario = Scenario::calm(7, 1, &[Program { lanes: 1200, wide: true, ..PRODUCTS }]);
    let mut world = World::new(with_liars(scenario, set([5, 6]), How::CoverUp));
    world.finish()?;
    assert!(world.tally().of("dealings opened for an audit") > 0);
    assert_eq!(*world.accused(), [5, 6].map(|liar| (liar, Offence::BadPreprocessing)).into());
    Ok(())
}

#[test]
fn the_starved_take_over_when_the_corrupt_fall_silent() -> Outcome {
    let (starved, corrupt) = (set([0, 1]), set([5, 6]));
    let mut scenario = Scenario::calm(7, 1, &[Program { lanes: 1200, ..PRODUCTS }]);
    (scenario.corrupt, scenario.nights[0].cold) = (corrupt, true);
    let mut world = World::new(scenario);
    world.play([Step::Starve(starved, Traffic::All)])?;
    world.run_until(|world| world.session(0).is_some_and(|s| s.attempt.checkpoints.len() >= 3))?;
    world.play([Step::Silence(corrupt), Step::Wait(seconds(30))])?;
    assert!(world.delivery(2, 0).is_none(), "three parties cannot finish alone");
    world.play([Step::Feed(starved)])?;
    world.finish()?;
    assert_eq!(world.tally().of("new attempts"), 0);
    assert!(world.accused().is_empty());
    Ok(())
}

/// Party 3 cheats party 1, which hears of nothing until the night is sealed and its stock is made.
/// Then party 3 falls silent, so the victim is needed.
fn cheat_a_starved_victim(how: How) -> Result<World, Breach> {
    let mut scenario = with_liars(long_night(4, PRODUCTS, 15), set([3]), how);
    scenario.victim = Some(1);
    let mut world = World::new(scenario);
    world.play([
        Step::Starve(set([1]), Traffic::All),
        Step::Gag(everyone(4), Traffic::Steps),
        Step::Until(0, Milestone::Sealed),
        Step::Until(0, Milestone::Lot(LotPhase::Decided)),
        Step::Silence(set([3])),
        Step::Feed(set([1])),
        Step::Feed(everyone(4)),
    ])?;
    assert!(world.has_lied(3) && world.ledger().record.convicts.is_empty());
    world.finish()?;
    assert!(world.accused().contains(&(3, Offence::BadDealing)));
    Ok(world)
}

#[test]
fn a_sealed_input_with_bad_shares_is_exposed_and_stands() -> Outcome {
    let mut world = cheat_a_starved_victim(How::PoisonedInput)?;
    assert!(world.tally().of("exposure answers") >= 2);
    assert_eq!(world.tally().of("new attempts"), 0);
    assert_eq!(tags(&mut world, 0), [1, 0, 1, 1]);
    Ok(())
}

#[test]
fn a_conviction_behind_the_tape_starts_a_new_attempt() -> Outcome {
    let mut world = cheat_a_starved_victim(How::InconsistentDealing)?;
    assert_eq!(world.tally().of("new attempts"), 1);
    assert_eq!(tags(&mut world, 0), [1, 0, 1, 1]);
    Ok(())
}

#[test]
fn a_convict_is_left_out_of_the_next_night() -> Outcome {
    let scenario = Scenario::calm(4, 1, &[PRODUCTS, SUMS]);
    let mut world = World::new(with_liars(scenario, set([3]), How::InconsistentDealing));
    world.finish()?;
    assert!(world.has_lied(3) && world.accused().contains(&(3, Offence::BadDealing)));
    assert_eq!(world.delivery(0, 1).unwrap().outcome.statuses[3], Status::Absent);
    Ok(())
}
