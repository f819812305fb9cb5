//! The wait at every start, when t parties are dead and each of the others is needed.

use crate::*;
use tidewater_sim::Milestone;

/// Has `story` strike the living at several points of a night, which must end all the same.
fn with_t_dead(story: impl Fn(&mut World, PartySet) -> Outcome) -> Outcome {
    let points = [Milestone::Opened, Milestone::Filed(2), Milestone::Sealed, Milestone::Checkpoint];
    for n in [4, 7] {
        let living = set(0..n - (n - 1) / 3);
        for (seed, point) in (0..).zip(points) {
            let mut world = World::new(Scenario::calm(n, seed, &[PRODUCTS]));
            world.play([Step::Crash(everyone(n) - living)])?;
            world.reach(0, point)?;
            story(&mut world, living)?;
            assert!(world.delivery(0, 0).is_none(), "the night was over");
            world.finish()?;
            assert_eq!(tags(&mut world, 0)[..living.len()], vec![1; living.len()]);
        }
    }
    Ok(())
}

fn restart(world: &mut World, parties: PartySet) -> Outcome {
    world.play([Step::Crash(parties), Step::Restart(parties)])
}

#[test]
fn a_night_ends_after_one_restart() -> Outcome {
    with_t_dead(|world, _| restart(world, set([1])))
}

#[test]
fn a_night_ends_after_all_restart_at_once() -> Outcome {
    with_t_dead(restart)
}

#[test]
fn a_night_ends_after_more_restarts_during_the_wait() -> Outcome {
    with_t_dead(|world, _| {
        let round = |world: &World| world.log_status(0).unwrap().round;
        restart(world, set([1]))?;
        // First the same party, and then another while the first still waits.
        for next in [1, 2] {
            let before = round(world);
            world.run_until(|world| round(world) >= before + 8)?;
            assert!(!world.status(1).unwrap().active, "it did not wait");
            restart(world, set([next]))?;
        }
        Ok(())
    })
}

/// That is one fault more than t. Later it would be too late, as a repair needs 2t+1 holders.
#[test]
fn a_night_ends_after_a_wipe_before_any_book_is_accepted() -> Outcome {
    for n in [4, 7] {
        let mut world = World::new(Scenario::calm(n, 1, &[PRODUCTS]));
        world.play([Step::Crash(set(n - (n - 1) / 3..n))])?;
        world.reach(0, Milestone::Opened)?;
        world.play(replace(1, Loss::Empty))?;
        world.finish()?;
        assert_eq!(tags(&mut world, 0)[1], 1);
    }
    Ok(())
}
