//! The wait at every start, when t parties are dead and each of the others is needed, and more than t lost disks.

use crate::*;
use std::{cell::Cell, rc::Rc};
use tidewater_protocol::Stall;
use tidewater_sim::{Breach, Machine, Milestone, Traffic};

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
            world.run_until(|world| round(world) >= before + 2)?;
            assert!(!world.status(1).unwrap().active, "it did not wait");
            restart(world, set([next]))?;
        }
        Ok(())
    })
}

/// The wipe is one fault more than t. Later it would be too late, as a repair needs 2t+1 holders.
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

/// The party's blocks reach nobody, so it cannot catch up.
#[test]
fn a_party_that_is_catching_up_fetches_a_result_and_signs_nothing() -> Outcome {
    let mut world = World::new(Scenario::calm(4, 1, &[PRODUCTS; 2]));
    world.reach(0, Milestone::Sealed)?;
    world.run_for(ms(300))?;
    let answers = Rc::new(Cell::new(0));
    let seen = answers.clone();
    restart(&mut world, set([3]))?;
    world.set_snare(move |packet| {
        seen.set(seen.get() + usize::from(packet.from == 3 && packet.answers.is_some()));
        packet.from == 3 && packet.machine == Machine::Log
    });
    assert!(world.delivery(3, 0).is_none());
    world.run_for(seconds(30))?;
    assert!(world.delivery(3, 0).is_some() && !world.status(3).unwrap().active);
    assert!(answers.get() == 0 && tidewater_protocol::SHARES.keys(world.disk(3)).is_empty());
    world.set_snare(|_| false);
    world.finish().map(drop)
}

fn with_receipts(n: usize) -> Result<World, Breach> {
    let mut world = World::new(long_night(n, SUMS, 900));
    await_receipts(&mut world, everyone(n))?;
    world.run_for(seconds(10))?;
    Ok(world)
}

/// These banks lose their disks at once, and the others get five minutes to repair them.
fn lose(world: &mut World, lost: PartySet) -> Outcome {
    world.play(lost.iter().flat_map(|bank| replace(bank, Loss::Empty)))?;
    world.run_for(seconds(300))
}

/// Who lacks its shares of a bank's book after these losses. A seeded member needs no disk.
fn lacking(world: &World, lost: PartySet, bank: Party) -> PartySet {
    lost - world.session(0).unwrap().accepted_of(bank).unwrap().seeded
}

fn stall(world: &World, party: Party) -> Stall {
    world.status(party).unwrap().sessions[0].stall.clone().expect("a stall")
}

#[test]
fn more_than_t_lost_disks_are_made_good_while_each_book_has_enough_holders() -> Outcome {
    let mut world = with_receipts(10)?;
    // Each book keeps 2t+1 holders, but only 2t members hold all the books that any one bank lacks.
    let is_tangled = |lost: &PartySet| {
        let books = Vec::from_iter(lost.iter().map(|bank| lacking(&world, *lost, bank)));
        let with = |bank| books.iter().filter(move |it| it.contains(bank)).flat_map(|it| it.iter());
        books.iter().all(|it| it.len() <= 3) && lost.iter().all(|bank| set(with(bank)) == *lost)
    };
    let sets = (0..1 << 10).map(|bits| set((0..10).filter(|bank| bits >> bank & 1 == 1)));
    let lost = sets.filter(|lost| lost.len() == 4).find(is_tangled).expect("four such banks");
    lose(&mut world, lost)?;
    assert!(lost.iter().all(|bank| world.status(bank).unwrap().caught_up));
    world.finish().map(drop)
}

#[test]
fn a_book_with_too_few_holders_is_named_and_a_quorum_can_abandon_its_night() -> Outcome {
    let mut world = with_receipts(4)?;
    // A lottery says who is seeded, and so which two lost disks leave a book with too few holders.
    let mut pairs = (0..4).flat_map(|one| (0..one).map(move |other| set([one, other])));
    let is_fatal = |lost: &PartySet| lost.iter().any(|bank| lacking(&world, *lost, bank) == *lost);
    let lost = pairs.find(is_fatal).expect("two such banks");
    lose(&mut world, lost)?;
    let gone = Vec::from_iter(lost.iter().filter(|bank| lacking(&world, lost, *bank) == lost));
    assert!(!gone.is_empty());
    for party in 0..4 {
        let Stall { reason, waiting_for, .. } = stall(&world, party);
        assert!(reason.contains("must submit them again"), "{reason}");
        assert!(gone.iter().all(|bank| waiting_for.contains(bank)));
    }
    world.run_for(seconds(700))?;
    for party in 0..4 {
        assert!(stall(&world, party).reason.contains("only `abandon` ends it"));
    }
    world.play([Step::Abandon(0, set(0..3)), Step::Wait(seconds(60))])?;
    for party in 0..4 {
        let status = world.status(party).unwrap();
        assert!(status.caught_up && status.sessions.is_empty() && status.delivered.len() == 1);
    }
    Ok(())
}

#[test]
fn a_night_that_lacks_one_holder_goes_on_when_that_one_answers() -> Outcome {
    let (lost, mute) = (set(0..3), set([7]));
    let mut world = with_receipts(8)?;
    world.play([Step::Gag(mute, Traffic::Remedies)])?;
    lose(&mut world, lost)?;
    assert!(lost.iter().any(|bank| lacking(&world, lost, bank) == lost));
    assert!(lost.iter().any(|bank| !world.status(bank).unwrap().caught_up));
    world.play([Step::Feed(mute)])?;
    world.finish().map(drop)
}
