//! Sessions that nobody files for, that clocks close too early, or that a quorum abandons.

use crate::*;
use tidewater_base::Disk;
use tidewater_protocol::{
    Command, MAX_SESSIONS, Phase, Refusal, SessionStatus, decisions::Subject,
};
use tidewater_sim::{Milestone, Traffic};

/// Nights that are approved ten seconds apart, and close five seconds later. Only the last has books.
fn holidays(count: usize) -> Scenario {
    let mut scenario = Scenario::calm(4, 1, &vec![PRODUCTS; count + 1]);
    for (night, day) in scenario.nights.iter_mut().zip(0..) {
        night.follows = false;
        night.cutoff = Cutoff::At(10 * day + 8);
        for bank in &mut night.banks {
            bank.approves = Some(seconds(10 * day));
            bank.books[0].0 = seconds(10 * day);
            bank.books.truncate((day as usize == count).into());
        }
    }
    scenario
}

fn session(world: &World, party: Party, night: usize) -> Option<SessionStatus> {
    let sessions = world.status(party)?.sessions;
    sessions.into_iter().find(|session| session.name == Scenario::name(night))
}

fn reason(world: &World, party: Party, night: usize) -> Option<(String, Vec<Party>)> {
    session(world, party, night)?.stall.map(|stall| (stall.reason, stall.waiting_for))
}

fn abandon(world: &mut World, party: Party, withdraw: bool) -> Result<(), Refusal> {
    let ended = world.decision(party, 0, Subject::Abandonment).filter(|it| it.ended);
    let revision = ended.and_then(|it| it.revision.next()).unwrap_or_default();
    let name = Scenario::name(0);
    let command = if withdraw { Command::resume(name) } else { Command::abandon(name, revision) };
    world.command(party, command).map(drop)
}

fn is_abandoned(world: &mut World, party: Party) -> bool {
    world.delivery(party, 0).expect("it has a verdict").certified.statuses.is_empty()
}

#[test]
fn twenty_nights_without_books_do_not_hold_up_the_next() -> Outcome {
    let mut world = World::new(holidays(20));
    world.run_until(|world| (0..4).all(|party| world.delivery(party, 20).is_some()))?;
    let status = world.status(0).unwrap();
    assert_eq!(status.names.ended().count(), 21 - MAX_SESSIONS);
    assert_eq!(status.sessions.len(), MAX_SESSIONS - 1);
    assert!(status.sessions.iter().all(|session| session.parked && session.lots == 0));
    world.run_for(seconds(30))?;
    let mut secrets = world.disk(0).keys("secret/");
    secrets.retain(|key| !tidewater_protocol::archive::holds(key));
    assert_eq!(secrets, [""; 0], "parked sessions keep no stock");
    Ok(())
}

#[test]
fn a_parked_session_keeps_its_receipts_and_seals_once_a_quorum_files() -> Outcome {
    let mut scenario = holidays(10);
    for (bank, filed_at) in [(0, 0), (1, 0), (2, 200)] {
        let book = scenario.nights[10].banks[bank].books[0].1.clone();
        scenario.nights[0].banks[bank].books = vec![(seconds(filed_at), book)];
    }
    let mut world = World::new(scenario);
    world.run_until(|world| world.delivery(0, 10).is_some())?;
    let waiting = session(&world, 0, 0).unwrap();
    assert!(waiting.parked && waiting.filed == [0, 1] && world.receipted(1, 0).is_some());
    let expected = ("fewer than a quorum of banks have filed".to_owned(), vec![2, 3]);
    world.run_until(|world| reason(world, 0, 0) == Some(expected.clone()))?;
    world.run_until(|world| world.delivery(0, 0).is_some())?;
    assert_eq!(tags(&mut world, 0), [1, 1, 1, 0]);
    Ok(())
}

#[test]
fn approvals_that_never_found_a_quorum_do_not_block_later_ones() -> Outcome {
    let mut scenario = holidays(20);
    for night in &mut scenario.nights[..20] {
        night.banks[2..].iter_mut().for_each(|bank| bank.approves = None);
    }
    let mut world = World::new(scenario);
    let expected = ("fewer than a quorum of banks have approved".to_owned(), vec![2, 3]);
    world.run_until(|world| reason(world, 0, 0) == Some(expected.clone()))?;
    assert!(world.now() >= seconds(18), "nothing is amiss before the cut-off");
    world.run_until(|world| world.delivery(0, 20).is_some())
}

/// Errors of 3 s are never believed, and those of a minute are withdrawn.
#[test]
fn passing_clock_errors_do_not_add_up_to_a_cut_off() -> Outcome {
    for (error_s, votes) in [(3, 0), (60, 1)] {
        let mut world = World::new(long_night(4, SUMS, 400));
        await_receipts(&mut world, everyone(4))?;
        for party in 0..4 {
            world.set_clock(party, seconds(3600));
            world.run_for(seconds(error_s))?;
            assert_eq!(world.session(0).expect("it is still open").closing.seals.len(), votes);
            world.set_clock(party, Duration::ZERO);
            world.run_for(seconds(error_s.min(35)))?;
        }
        assert!(world.finish()?.took >= seconds(400));
    }
    Ok(())
}

#[test]
fn a_healthy_timed_night_is_sealed_on_time_and_reports_no_stall() -> Outcome {
    let mut world = World::new(long_night(4, PRODUCTS, 100));
    (0..4).for_each(|party| world.set_clock(party, ms(600)));
    let mut sealed = None;
    world.run_until(|world| {
        assert!((0..4).all(|party| reason(world, party, 0).is_none()));
        if world.session(0).is_some_and(|session| session.is_sealed()) {
            sealed.get_or_insert(world.now());
        }
        world.delivery(0, 0).is_some()
    })?;
    // The cut-off is at 99.4 s. An early seal may precede it, but by less than a book needs for its acks.
    assert!((ms(99_300)..ms(99_800)).contains(&sealed.unwrap()), "{sealed:?}");
    Ok(())
}

/// Parties 0 and 1 have voted to abandon the first night, and party 0 has just been restarted.
fn one_vote_short() -> Result<World, Breach> {
    let mut world = World::new(Scenario::calm(4, 1, &[PRODUCTS, SUMS]));
    await_receipts(&mut world, set([0]))?;
    assert_eq!(session(&world, 0, 0).unwrap().phase, Phase::Open);
    assert!(matches!(abandon(&mut world, 0, false), Err(Refusal::Conflict(_))));
    await_receipts(&mut world, everyone(4))?;
    for party in [0, 1] {
        world.run_until(|w| session(w, party, 0).is_some_and(|s| s.phase == Phase::Evaluating))?;
        hold(&mut world, party, true);
        abandon(&mut world, party, false).unwrap();
    }
    world.run_until(|world| reason(world, 2, 0).is_some())?;
    let (why, waiting_for) = reason(&world, 2, 0).unwrap();
    assert!(why.contains("voted to abandon") && waiting_for == [2, 3]);
    world.play([Step::Crash(set([0])), Step::Restart(set([0]))])?;
    Ok(world)
}

#[test]
fn a_quorum_abandons_a_session_that_cannot_finish_and_the_next_one_runs() -> Outcome {
    for has_joined in [false, true] {
        let mut world = one_vote_short()?;
        world.play(has_joined.then_some(Step::Joined(0)))?;
        assert_eq!(world.status(0).is_some_and(|status| status.active), has_joined);
        abandon(&mut world, 2, false).unwrap();
        world.finish()?;
        assert!((0..4).all(|party| is_abandoned(&mut world, party)));
        // A party that is still starting may miss the next cut-off, and then has no receipt.
        let counts = has_joined || world.receipted(0, 1).is_some();
        assert_eq!(tags(&mut world, 1), [counts.into(), 1, 1, 1]);
        assert!(world.accused().is_empty());
    }
    Ok(())
}

/// `World::finish` checks that all have the same verdict.
#[test]
fn votes_to_abandon_that_race_the_result_never_give_two_verdicts() -> Outcome {
    let mut abandoned = 0;
    let mut refused = 0;
    for case in 0..40 {
        let mut world = World::new(Scenario::calm(4, case, &[PRODUCTS]));
        world.reach(0, Milestone::Sealed)?;
        for party in 0..3 {
            world.run_for(ms(case * case))?;
            refused += usize::from(abandon(&mut world, party, false).is_err());
        }
        world.run_for(ms(case % 5 * 150))?;
        for party in 0..3 {
            drop(abandon(&mut world, party, true));
        }
        world.finish()?;
        abandoned += usize::from(is_abandoned(&mut world, 0));
    }
    assert!((1..40).contains(&abandoned) && refused > 0, "{abandoned}, {refused}");
    Ok(())
}

#[test]
fn a_member_that_voted_to_abandon_signs_once_the_ledger_has_fixed_the_outcome() -> Outcome {
    let mut world = World::new(Scenario::calm(4, 1, &[PRODUCTS]));
    world.run_until(|w| session(w, 0, 0).is_some_and(|s| s.phase == Phase::Evaluating))?;
    abandon(&mut world, 0, false).unwrap();
    world.run_until(|w| session(w, 1, 0).is_some_and(|s| s.phase == Phase::Certifying))?;
    // The result now needs the voter's signature.
    world.set_snare(|packet| packet.from == 3);
    world.play([Step::Crash(set([3]))])?;
    world.run_until(|world| {
        let stands = world.session(0).is_some_and(|session| session.abandons.contains(0));
        let signers = |world: &mut World| Some(world.delivery(1, 0)?.certificate.signatures);
        let signers = signers(world);
        assert!(!stands || signers.iter().flatten().all(|(party, _)| *party != 0));
        signers.is_some()
    })?;
    assert!(!is_abandoned(&mut world, 1));
    Ok(())
}

/// The others are too few without the voter, and may be refused a vote of their own.
#[test]
fn a_lone_vote_to_abandon_and_t_deaths_at_any_moment_cost_no_result() -> Outcome {
    for wait_ms in (0..900).step_by(60) {
        let mut world = World::new(Scenario::calm(4, 1, &[PRODUCTS]));
        world.run_until(|w| session(w, 0, 0).is_some_and(|s| s.phase == Phase::Evaluating))?;
        abandon(&mut world, 0, false).unwrap();
        world.play([Step::Wait(ms(wait_ms)), Step::Crash(set([3]))])?;
        world.finish()?;
        assert!(!is_abandoned(&mut world, 0));
    }
    Ok(())
}

/// The party's peers erase their shares once they have the certificate, so it has nothing to wait
/// for.
#[test]
fn a_party_that_the_evaluation_leaves_behind_has_the_result_a_round_trip_later() -> Outcome {
    let mut world = World::new(Scenario::calm(7, 1, &[PRODUCTS]));
    // With the checkpoints' blobs it would replay some steps.
    world.play([Traffic::Steps, Traffic::Blobs].map(|traffic| Step::Deafen(set([6]), traffic)))?;
    let has_result = |world: &World, party| !world.status(party).unwrap().delivered.is_empty();
    world.run_until(|world| (0..6).any(|party| has_result(world, party)))?;
    let first = world.now();
    assert_eq!(session(&world, 6, 0).unwrap().step, 0);
    world.run_until(|world| has_result(world, 6))?;
    assert!(world.now() - first < ms(300), "{:?}", world.now() - first);
    Ok(())
}

#[test]
fn a_restored_party_fetches_many_results_at_a_time() -> Outcome {
    let mut world = World::new(Scenario::calm(4, 1, &[SUMS; 40]));
    world.run_until(|world| {
        world.ledger().record.sealed == 40 && world.ledger().sessions.is_empty()
    })?;
    world.play(replace(3, Loss::Empty))?;
    world.run_until(|world| world.status(3).is_some_and(|status| status.active))?;
    let began = world.now();
    world.run_until(|world| world.delivery(3, 39).is_some())?;
    assert!(world.now() - began < seconds(1), "{:?}", world.now() - began);
    Ok(())
}
