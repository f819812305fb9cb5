//! Results that members have discarded must hold up no others, and none is given up that a
//! member still keeps.

use crate::*;
use tidewater_base::Disk;
use tidewater_protocol::{
    Request,
    archive::{EXPIRED, OUTCOMES, OWN_ROWS, PASSED_OVER, PROPOSALS, Place},
    session,
};

fn place(world: &World, sequence: u64) -> Place {
    Place { roster: world.identity(0).roster.id(), sequence }
}

fn after_nights(count: usize) -> Result<World, Breach> {
    let mut world = World::new(Scenario::calm(4, 1, &vec![SUMS; count]));
    world.finish()?;
    Ok(world)
}

#[test]
fn damaged_results_that_nobody_keeps_do_not_hold_up_the_mending_of_others() -> Outcome {
    let mut world = after_nights(5)?;
    let places = [0, 1, 2, 3, 4].map(|sequence| place(&world, sequence));
    for party in 1..4 {
        places[..4].iter().for_each(|old| world.tell(party, Input::Expire(*old)));
    }
    for place in places {
        OUTCOMES.remove(world.disk(0), &place);
        world.tell(0, Input::Damaged(place));
    }
    world.run_for(seconds(10))?;
    assert!(OUTCOMES.contains(world.disk(0), &places[4]));
    Ok(())
}

/// One peer lets the result go before it is asked, and the others after they have said that they
/// keep it.
#[test]
fn a_restored_party_passes_over_a_result_that_is_discarded_while_it_fetches() -> Outcome {
    let mut world = after_nights(2)?;
    let first = place(&world, 0);
    world.tell(0, Input::Expire(first));
    world.set_snare(|packet| {
        use session::Request::{Outcome, Proposal};
        matches!(packet.answers, Some(Request::Session(Outcome(_) | Proposal(_))))
    });
    world.play(replace(3, Loss::Empty).into_iter().chain([Step::Wait(seconds(2))]))?;
    [1, 2].into_iter().for_each(|party| world.tell(party, Input::Expire(first)));
    world.play([Step::Reset(set([3]))])?;
    world.set_snare(|_| false);
    world.run_for(seconds(100))?;
    assert_eq!(world.status(3).unwrap().delivered.len(), 2);
    Ok(())
}

fn outcomes(world: &mut World, party: usize) -> Vec<u64> {
    OUTCOMES.keys(world.disk(party)).iter().map(|place| place.sequence).collect()
}

/// More than t have discarded all results, and the only keeper cannot be heard for minutes.
#[test]
fn a_restored_party_goes_on_without_a_silent_keepers_results_and_gets_them_later() -> Outcome {
    let mut world = after_nights(3)?;
    let places = [0, 1, 2].map(|sequence| place(&world, sequence));
    for party in 0..2 {
        places.iter().for_each(|old| world.tell(party, Input::Expire(*old)));
    }
    world.play([Step::Crash(set([2]))].into_iter().chain(replace(3, Loss::Empty)))?;
    world.run_for(seconds(100))?;
    assert_eq!((world.status(3).unwrap().delivered.len(), outcomes(&mut world, 3)), (3, vec![]));
    world.play([Step::Crash(set([3])), Step::Restart(set([3])), Step::Wait(seconds(300))])?;
    world.play([Step::Restart(set([2])), Step::Wait(seconds(150))])?;
    assert_eq!(outcomes(&mut world, 3), [0, 1, 2]);
    assert_eq!(OWN_ROWS.keys(world.disk(3)), places);
    assert_eq!(PASSED_OVER.keys(world.disk(3)), []);
    Ok(())
}

#[test]
fn a_member_that_lacks_the_newest_result_still_gives_the_older_ones() -> Outcome {
    let mut world = after_nights(3)?;
    let places = [0, 1, 2].map(|sequence| place(&world, sequence));
    for party in 0..2 {
        places.iter().for_each(|old| world.tell(party, Input::Expire(*old)));
    }
    world.tell(2, Input::Expire(places[2]));
    world.play(replace(3, Loss::Empty).into_iter().chain([Step::Wait(seconds(30))]))?;
    assert_eq!(world.status(3).unwrap().delivered.len(), 3);
    assert_eq!(outcomes(&mut world, 3), [0, 1]);
    Ok(())
}

#[test]
fn a_damaged_result_that_nobody_keeps_is_passed_over_and_is_not_discarded() -> Outcome {
    let mut world = after_nights(1)?;
    let first = place(&world, 0);
    (1..4).for_each(|party| world.tell(party, Input::Expire(first)));
    OUTCOMES.remove(world.disk(0), &first);
    world.tell(0, Input::Damaged(first));
    world.run_for(seconds(10))?;
    assert_eq!(world.status(0).unwrap().damaged, [""; 0]);
    assert!(
        PASSED_OVER.contains(world.disk(0), &first) && !EXPIRED.contains(world.disk(0), &first)
    );
    Ok(())
}

/// The mark is on the disk, as after a crash between a discard's two commits.
#[test]
fn a_discard_that_a_crash_cut_short_is_finished_at_the_next_start() -> Outcome {
    let mut world = after_nights(2)?;
    let first = place(&world, 0);
    EXPIRED.put(world.disk(0), &first, &());
    world.disk(0).commit().unwrap();
    world.play([Step::Crash(set([0])), Step::Restart(set([0])), Step::Wait(seconds(30))])?;
    assert_eq!(outcomes(&mut world, 0), [1]);
    assert_eq!((OWN_ROWS.keys(world.disk(0)).len(), PROPOSALS.keys(world.disk(0)).len()), (1, 1));
    Ok(())
}
