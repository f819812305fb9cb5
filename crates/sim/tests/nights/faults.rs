//! A node whose own machine is at fault must give nothing away. It counts as corrupt here only so
//! that it may halt.

use crate::*;
use std::{cell::Cell, rc::Rc};
use tidewater_base::Disk;
use tidewater_protocol::{Batch, Halt, Refusal, Request, Topic, Vote, avss::Motion};
use tidewater_sharing::dealing::Reveal;
use tidewater_sim::{Milestone, Traffic};

fn restart(party: Party) -> [Step; 2] {
    [Step::Crash(set([party])), Step::Restart(set([party]))]
}

/// Banks file a minute apart, so no grace lets the failures add up before the first complaint.
#[test]
fn a_party_whose_check_fails_everyone_complains_about_nobody() -> Outcome {
    let mut scenario = Scenario { corrupt: set([0]), ..long_night(7, SUMS, 420) };
    scenario.nights[0].banks[0].books.clear();
    for (bank, habits) in scenario.nights[0].banks.iter_mut().enumerate().skip(1) {
        habits.books[0].0 = seconds(60 * bank as u64);
    }
    let mut world = World::new(scenario);
    world.spoil_checks(0);
    world.play(restart(0))?;
    world.run_until(|world| {
        assert!(world.session(0).is_none_or(|session| session.avss.complaints.is_empty()));
        world.halted(0).is_some()
    })?;
    assert_eq!(world.halted(0), Some(Halt::FailsTooManyDealers(3)));
    world.finish()?;
    assert!(world.accused().is_empty());
    Ok(())
}

#[test]
fn a_party_whose_complaint_was_rejected_halts_at_its_next_failed_check() -> Outcome {
    let mut scenario = Scenario { corrupt: set([0]), ..long_night(7, SUMS, 200) };
    scenario.nights[0].banks[6].books[0].0 = seconds(100);
    let mut world = World::new(scenario);
    world.play([Step::Deafen(set([0]), Traffic::Dealings)])?;
    world.reach(0, Milestone::Filed(5))?;
    let session = world.session(0).unwrap().clone();
    let input = session.accepted().find(|input| input.dealer != 0).unwrap();
    let header = world.header(input.id).unwrap();
    let reveal = Reveal::new(world.identity(0), &session.shape_of(input), &header);
    world.cast(
        0,
        &Vote::In(
            session.id,
            Motion::Complain(input.id, tidewater_protocol::avss::Grounds::Key(Box::new(reveal)))
                .into(),
        ),
    );
    world.run_until(|world| world.ledger().record.false_complainers.contains_key(&0))?;
    world.run_for(seconds(10))?;
    assert_eq!(world.halted(0), None);
    world.spoil_checks(0);
    // It hears one dealer, or the count of its failures could halt it first.
    world.play([Step::Gag(set(2..7), Traffic::Dealings)])?;
    world.play(restart(0).into_iter().chain([Step::Feed(set([0])), Step::Wait(seconds(1))]))?;
    world.run_for(seconds(20))?;
    assert_eq!(world.halted(0), Some(Halt::ComplaintRejected));
    world.play([Step::Feed(set(2..7))])?;
    world.finish().map(drop)
}

/// Party 3's disk has an empty Δ in place of one that it has checked.
fn with_emptied_shares() -> Result<World, Breach> {
    let mut world = World::new(Scenario { corrupt: set([3]), ..long_night(4, SUMS, 30) });
    await_receipts(&mut world, everyone(4))?;
    let disk = world.disk(3);
    let key = disk.keys("").into_iter().find(|key| key.contains("/delta/")).unwrap();
    disk.put(&key, Default::default());
    disk.commit().unwrap();
    Ok(world)
}

#[test]
fn a_party_whose_shares_are_emptied_once_it_has_added_them_opens_the_right_ones() -> Outcome {
    let mut world = with_emptied_shares()?;
    world.play([Step::Gag(set([2]), Traffic::Steps)])?;
    world.finish()?;
    assert!(world.halted(3).is_none() && world.accused().is_empty());
    Ok(())
}

#[test]
fn a_party_whose_saved_shares_turn_out_empty_opens_nothing() -> Outcome {
    let mut world = with_emptied_shares()?;
    // It has added those shares to its totals already, and reads them again only after a restart.
    world.play([Step::Crash(set([3])), Step::Restart(set([3]))])?;
    let opened = Rc::new(Cell::new(false));
    let seen = opened.clone();
    world.set_snare(move |packet| {
        let topic = match &packet.answers {
            Some(Request::In(_, topic)) if packet.from == 3 => Some(topic),
            _ => None,
        };
        seen.set(seen.get() | matches!(topic, Some(Topic::Opening { batch: Batch::Step(..), .. })));
        false
    });
    world.finish()?;
    assert_eq!((world.halted(3), opened.get()), (Some(Halt::MissingShares), false));
    Ok(())
}

/// The dealer restarts with figures that are not those it dealt, and must then disperse.
#[test]
fn a_dealer_sends_nothing_that_its_header_does_not_name() -> Outcome {
    let mut world = World::new(Scenario { corrupt: set([3]), ..long_night(4, SUMS, 60) });
    world.play([Step::Gag(set([3]), Traffic::Dealings)])?;
    world.run_until(|world| world.session(0).is_some_and(|s| s.pending_of(3).is_some()))?;
    let input = world.session(0).unwrap().pending_of(3).unwrap().clone();
    let victim = (set(0..3) - input.seeded).iter().next().unwrap();
    world.play([Step::Deafen(set([victim]), Traffic::Dealings), Step::Feed(set([3]))])?;
    world.run_until(|world| world.session(0).unwrap().avss.dealings[&input.id].acks.len() == 3)?;
    let disk = world.disk(3);
    let key = disk.keys("").into_iter().find(|key| key.contains("figures/")).unwrap();
    let mut figures = disk.get(&key).unwrap().to_vec();
    *figures.last_mut().unwrap() ^= 2;
    disk.put(&key, figures.into());
    disk.commit().unwrap();
    world.play(restart(3))?;
    world.run_for(seconds(20))?;
    assert_eq!(world.halted(3), Some(Halt::UnsoundDealing));
    world.play([Step::Feed(set([victim]))])?;
    world.finish()?;
    assert_eq!(world.tally().of("convictions"), 0);
    Ok(())
}

#[test]
fn the_engine_refuses_figures_past_their_bounds() -> Outcome {
    let mut world = World::new(long_night(4, SUMS, 60));
    await_receipts(&mut world, everyone(4))?;
    let refused = world.submit(0, 0, 2, vec![64, 0, 0, 0]);
    assert!(matches!(refused, Err(Refusal::Invalid(why)) if why.contains("outside")));
    world.finish().map(drop)
}
