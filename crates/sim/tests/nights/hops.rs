//! The early seal, and the race between an outcome and its abandonment.

use crate::*;
use tidewater_protocol::{Command, Refusal};
use tidewater_sim::{Machine, Milestone, Traffic};

fn abandon(world: &mut World, party: Party) -> Result<(), Refusal> {
    world.command(party, Command::abandon(Scenario::name(1), Revision::FIRST)).map(drop)
}

/// The second of three nights is sealed, and its openings are held up.
fn in_the_last_hops() -> Result<World, Breach> {
    let mut world = World::new(Scenario::calm(4, 1, &[SUMS; 3]));
    world.reach(0, Milestone::Over)?;
    world.set_snare(|packet| Traffic::Steps.includes(packet));
    world.reach(1, Milestone::Sealed)?;
    world.run_for(seconds(10))?;
    Ok(world)
}

#[test]
fn a_timed_night_is_sealed_early_unless_clocks_have_gone_back() -> Outcome {
    let mut scenario = long_night(4, SUMS, 400);
    scenario.weather.delay = ms(400);
    let mut world = World::new(scenario);
    world.play((0..4).map(|party| Step::Clock(party, ms(0))))?;
    // Each clock in turn comes within the lead of the cut-off, and is then set right in small steps.
    for party in 0..4 {
        let mut ahead = seconds(400 - 60) - world.now();
        world.set_clock(party, ahead);
        world.run_for(ms(59_700))?;
        while !ahead.is_zero() {
            ahead = ahead.saturating_sub(ms(1900));
            world.set_clock(party, ahead);
            world.status(party);
        }
        world.run_until(|world| world.session(0).unwrap().closing.early.contains(party))?;
        assert!(world.now() < seconds(390), "party {party} cast no early vote by its wrong clock");
        world.run_for(seconds(10))?;
        assert!(world.session(0).is_some_and(|it| !it.is_sealed()), "wrong clocks have added up");
    }
    assert_eq!(world.finish()?.tally.of("early seals"), 1);
    Ok(())
}

/// Seven parties on a slow network, whose cut-off comes after a minute.
fn timed() -> Scenario {
    let mut scenario = long_night(7, SUMS, 60);
    scenario.weather.delay = ms(400);
    scenario.plots.push((0..7).map(|party| Step::Clock(party, ms(0))).collect());
    scenario
}

fn await_book(world: &mut World, bank: Party) -> Outcome {
    world.run_until(|world| world.session(0).is_some_and(|it| it.pending_of(bank).is_some()))
}

#[test]
fn no_pending_book_is_given_up_before_the_cut_off_although_its_bank_is_dead_or_lies() -> Outcome {
    for how in [None, Some(How::OutOfRange), Some(How::Stall), Some(How::TwoFaced)] {
        let mut world = World::new(how.map_or(timed(), |how| with_liars(timed(), set([6]), how)));
        if how.is_none() {
            world.set_snare(|it| it.from == 6 && it.to < 3 && Traffic::Dealings.includes(it));
            await_book(&mut world, 6)?;
            world.play([Step::Crash(set([6]))])?;
        }
        let tally = world.finish()?.tally;
        assert_eq!(tally.of("early seals"), 0, "{how:?}");
        assert!(tally.of("early seals held off") > 0, "{how:?}");
    }
    Ok(())
}

/// The book's slips have come, as on a thin link, and its shares come after the early votes.
#[test]
fn a_slow_book_whose_bank_is_in_reach_counts_if_it_arrives_by_the_cut_off() -> Outcome {
    use tidewater_protocol::{Request::In, Topic::Avss, avss::Topic::Delta};
    let mut world = World::new(timed());
    world.set_snare(|it| it.from == 6 && matches!(it.answers, Some(In(_, Avss(Delta(_))))));
    world.run_until(|world| world.now() >= ms(59_300))?;
    assert!(world.session(0).unwrap().pending_of(6).is_some());
    world.set_snare(|_| false);
    world.finish()?;
    assert!(world.receipted(6, 0).is_some());
    Ok(())
}

/// Two signers are too few, and the other two hear no testimony but their own.
#[test]
fn nobody_certifies_while_the_log_stands_still_until_a_quorum_has_warrants() -> Outcome {
    use tidewater_protocol::{
        Request::Session,
        session::Request::{Testimony, Warrant},
    };
    let mut world = in_the_last_hops()?;
    world.set_snare(|packet| {
        let is_evidence = matches!(packet.answers, Some(Session(Testimony(_) | Warrant(_))));
        packet.machine == Machine::Log || is_evidence && packet.to >= 2
    });
    world.run_for(seconds(60))?;
    assert!((0..4).all(|party| world.delivery(party, 1).is_none()));
    world.set_snare(|packet| packet.machine == Machine::Log);
    world.run_for(seconds(2))?;
    assert!((0..4).all(|party| world.delivery(party, 1).is_some()));
    assert!(world.session(1).unwrap().computed.is_empty());
    world.set_snare(|_| false);
    world.finish().map(drop)
}

/// Parties 1 and 2 compute the outcome in turn, each while only party 0 hears it, and forget that.
#[test]
fn parties_that_had_the_outcome_and_are_restored_in_turn_can_abandon() -> Outcome {
    let mut world = in_the_last_hops()?;
    let is_kept_back = |packet: &tidewater_sim::Packet| {
        let is_engines = Traffic::Steps.includes(packet) || Traffic::Documents.includes(packet);
        packet.from == 0 || is_engines && packet.to != 0
    };
    for signer in [1, 2] {
        world.play([Step::Backup(signer)])?;
        world.set_snare(move |packet| {
            match packet.to == signer && Traffic::Steps.includes(packet) {
                true => false,
                false => {
                    is_kept_back(packet) || packet.from == signer && packet.machine == Machine::Log
                }
            }
        });
        world.run_for(seconds(10))?;
        world.play(replace(signer, Loss::Old))?;
        world.set_snare(is_kept_back);
        world.play([Step::Joined(signer), Step::Wait(seconds(10))])?;
    }
    assert!(world.delivery(0, 1).is_none() && world.session(1).unwrap().outcome.is_none());
    (1..4).for_each(|party| abandon(&mut world, party).unwrap());
    world.run_until(|world| world.session(1).unwrap().is_abandoned())?;
    world.set_snare(|_| false);
    assert_eq!(world.finish()?.tally.of("nights abandoned"), 1);
    Ok(())
}

#[test]
fn a_night_whose_last_hops_crash_more_than_t_can_be_ended_however_many_have_computed_it() -> Outcome
{
    for holders in 0..3 {
        let mut world = in_the_last_hops()?;
        world.set_snare(move |packet| {
            Traffic::Steps.includes(packet) && packet.to >= holders
                || packet.machine == Machine::Log
        });
        for _ in 0..3 {
            world.play([Step::Wait(seconds(40)), Step::Crash(everyone(4))])?;
            world.set_snare(|packet| Traffic::Steps.includes(packet));
            world.play([Step::Restart(everyone(4))])?;
        }
        world.play((0..4).map(Step::Joined))?;
        for party in 0..4 {
            assert_eq!(abandon(&mut world, party).is_ok(), holders < 2);
        }
        world.reach(1, Milestone::Over)?;
        world.set_snare(|_| false);
        assert_eq!(world.finish()?.tally.of("nights abandoned"), u64::from(holders < 2));
    }
    Ok(())
}

/// With one signer, one silent party and two that hold the night, neither verdict would have a quorum.
#[test]
fn the_only_party_with_the_outcome_does_not_sign_and_so_can_abandon() -> Outcome {
    let mut world = World::new(long_night(4, SUMS, 30));
    await_receipts(&mut world, everyone(4))?;
    hold(&mut world, 1, true);
    world.set_snare(|packet| Traffic::Steps.includes(packet) && packet.to != 0);
    world.run_until(|world| world.session(0).unwrap().computed.contains_key(&0))?;
    world.play([Step::Wait(seconds(10)), Step::Crash(set([3]))])?;
    hold(&mut world, 2, true);
    world.play([Step::Abandon(0, set(0..3))])?;
    assert_eq!(world.finish()?.tally.of("nights abandoned"), 1);
    Ok(())
}

/// All four are at work when party 0 gets the outcome. Only then does one die.
#[test]
fn a_lone_outcome_takes_no_quorums_power_to_abandon_a_job_that_has_run_before() -> Outcome {
    let mut world = in_the_last_hops()?;
    world.set_snare(|packet| Traffic::Steps.includes(packet) && packet.to != 0);
    world.reach(1, Milestone::Named)?;
    world.play([Step::Wait(seconds(10)), Step::Crash(set([3]))])?;
    (0..3).for_each(|party| abandon(&mut world, party).unwrap());
    world.run_until(|world| world.session(1).is_none_or(|it| it.is_abandoned()))?;
    world.set_snare(|_| false);
    assert_eq!(world.finish()?.tally.of("nights abandoned"), 1);
    Ok(())
}

#[test]
fn a_party_that_is_catching_up_signs_nothing() -> Outcome {
    use tidewater_protocol::{
        Request::Session,
        session::Request::{Poll, Signature, SignatureAhead},
    };
    let mut world = World::new(long_night(4, SUMS, 30));
    await_receipts(&mut world, everyone(4))?;
    hold(&mut world, 3, true);
    world.set_snare(|packet| Traffic::Steps.includes(packet));
    world.reach(0, Milestone::Sealed)?;
    world.play([Step::Wait(seconds(10)), Step::Crash(set([3])), Step::Restart(set([3]))])?;
    // Party 0 has the certificate, and the others go on asking for signatures.
    world.set_snare(|packet| {
        let binds =
            matches!(packet.answers, Some(Session(Signature(_) | SignatureAhead(_) | Poll(_))));
        assert!(packet.from != 3 || !binds);
        match packet.to {
            0 => false,
            3 => packet.machine == Machine::Log,
            _ => Traffic::Documents.includes(packet),
        }
    });
    world.run_for(seconds(60))?;
    assert!(world.delivery(0, 0).is_some() && !world.status(3).unwrap().active);
    world.set_snare(|_| false);
    world.finish().map(drop)
}
