//! Cancellations and abandonments that meet a change of mind, or a restored disk.

mod ahead;

use crate::*;
use tidewater_protocol::{
    Command, Refusal, Vote,
    decisions::{Decision, Subject, Value},
};
use tidewater_sim::{Machine, Milestone, Traffic};

fn abandon(world: &mut World, party: Party) -> Result<(), Refusal> {
    let session = Scenario::name(0);
    world.command(party, Command::abandon(session, Revision::FIRST)).map(drop)
}

/// Parties 0, 1 and 2 sign the outcome, and only 0 gets the signatures. From then on its log runs,
/// and all that its engine says is late, as are all openings. Parties 1 and 2 have backups.
fn signed_in_vain() -> Result<World, Breach> {
    let mut world = World::new(long_night(4, Program { lanes: 3, ..PRODUCTS }, 20));
    world.run_for(seconds(15))?;
    world.play([Step::Backup(1), Step::Backup(2), Step::Deafen(set([3]), Traffic::Steps)])?;
    world.set_snare(|packet| packet.to != 0 && Traffic::Documents.includes(packet));
    world.run_until(|world| world.delivery(0, 0).is_some())?;
    world.set_snare(|packet| {
        let is_late = Traffic::Documents.includes(packet) || Traffic::Steps.includes(packet);
        is_late || packet.from == 0 && packet.machine == Machine::Engine
    });
    Ok(world)
}

/// Nobody lies. A restored party must not let its operator think that the next may be restored.
#[test]
fn restored_signers_do_not_give_one_place_two_verdicts() -> Outcome {
    let mut world = signed_in_vain()?;
    for party in [1, 2] {
        world.play(replace(party, Loss::Old))?;
        world.run_for(seconds(60))?;
        // Another start does not end the doubt.
        world.play([Step::Crash(set([party])), Step::Restart(set([party]))])?;
        world.run_for(seconds(60))?;
        let status = world.status(party).unwrap();
        assert!(status.active && !status.caught_up, "party {party} says that it has caught up");
        assert!(matches!(abandon(&mut world, party), Err(Refusal::Conflict(_))));
    }
    // The ledger takes no vote from a node that would cast one, either.
    let vote = Decision::start(Revision::FIRST, Value::Nothing);
    let vote = Vote::decide(Subject::Abandonment(Scenario::name(0)), vote);
    (1..4).for_each(|party| world.cast(party, &vote));
    world.run_for(seconds(20))?;
    assert!(world.session(0).unwrap().abandons.is_empty());
    world.set_snare(|_| false);
    world.play([Step::Feed(set([3]))])?;
    world.finish()?;
    assert_eq!(tags(&mut world, 0), [1; 4]);
    Ok(())
}

/// Party 1's backup is made after the seal, once the log has fallen idle. Only party 0 gets the
/// signatures, and it says no more, as a liar would. So nothing but the signing can leave a trace.
#[test]
fn a_backup_from_just_before_a_signature_does_not_pass_for_a_restart() -> Outcome {
    let mut world = World::new(Scenario::calm(4, 1, &[SUMS]));
    world.set_snare(|packet| Traffic::Steps.includes(packet));
    world.reach(0, Milestone::Sealed)?;
    world.run_for(seconds(20))?;
    world.play([Step::Backup(1)])?;
    world.set_snare(|packet| {
        let is_kept_from_3 = packet.to == 3 && Traffic::Steps.includes(packet);
        let is_document = Traffic::Documents.includes(packet);
        let is_from_0 = packet.from == 0 && packet.machine == Machine::Log;
        is_kept_from_3 || is_from_0 || is_document && packet.to != 0
    });
    world.run_until(|world| world.delivery(0, 0).is_some())?;
    world.set_snare(|packet| {
        packet.from == 0 || Traffic::Documents.includes(packet) || Traffic::Steps.includes(packet)
    });
    world.run_for(seconds(10))?;
    world.play(replace(1, Loss::Old))?;
    world.run_for(seconds(60))?;
    let status = world.status(1).unwrap();
    assert!(status.active && !status.caught_up, "it says that it has caught up");
    assert!(matches!(abandon(&mut world, 1), Err(Refusal::Conflict(_))));
    world.set_snare(|_| false);
    world.finish().map(drop)
}

#[test]
fn a_restored_party_can_abandon_a_session_that_cannot_finish() -> Outcome {
    let mut world = World::new(Scenario::calm(4, 1, &[PRODUCTS]));
    world.set_snare(|packet| Traffic::Steps.includes(packet));
    world.reach(0, Milestone::Sealed)?;
    world.play(replace(2, Loss::Empty))?;
    world.run_for(seconds(60))?;
    (0..3).for_each(|party| abandon(&mut world, party).unwrap());
    assert_eq!(world.finish()?.tally.of("nights abandoned"), 1);
    Ok(())
}

/// Only these parties compute the outcome, and no signature arrives. Then parties 1 and 2 stop work
/// on the session, and party 3 is heard no more. Party 0 has a backup from before its outcome.
fn computed_by(parties: PartySet) -> Result<World, Breach> {
    let mut world = World::new(Scenario::calm(4, 1, &[SUMS]));
    world.set_snare(|packet| Traffic::Steps.includes(packet));
    world.reach(0, Milestone::Sealed)?;
    world.play([Step::Wait(seconds(5)), Step::Backup(0)])?;
    world.set_snare(move |packet| {
        let is_step = Traffic::Steps.includes(packet) && !parties.contains(packet.to);
        is_step || Traffic::Documents.includes(packet)
    });
    world.run_for(seconds(20))?;
    assert_eq!(set(world.session(0).unwrap().computed.keys().copied()), parties);
    (1..3).for_each(|party| hold(&mut world, party, true));
    world.play([Step::Crash(set([3])), Step::Wait(seconds(5))])?;
    world.set_snare(|packet| Traffic::Steps.includes(packet));
    Ok(world)
}

#[test]
fn parties_that_hold_a_session_sign_an_outcome_that_only_one_living_party_has() -> Outcome {
    let mut world = computed_by(set([0, 3]))?;
    assert!(matches!(abandon(&mut world, 1), Err(Refusal::Conflict(_))));
    assert_eq!(world.finish()?.tally.of("nights abandoned"), 0);
    assert_eq!(tags(&mut world, 0), [1; 4]);
    Ok(())
}

#[test]
fn the_only_party_with_the_outcome_can_join_in_abandoning_it_also_after_a_restore() -> Outcome {
    for is_restored in [false, true] {
        let mut world = computed_by(set([0]))?;
        if is_restored {
            world.play(replace(0, Loss::Old).into_iter().chain([Step::Joined(0)]))?;
            assert!(!world.status(0).unwrap().caught_up);
        }
        (0..3).for_each(|party| abandon(&mut world, party).unwrap());
        assert_eq!(world.finish()?.tally.of("nights abandoned"), 1);
    }
    Ok(())
}

/// Banks 0 and 1 cancel, think better of it, approve again and file. Party 3 lies.
#[test]
fn a_cancellation_that_was_taken_back_does_not_count() -> Outcome {
    let mut scenario = long_night(4, SUMS, 300);
    scenario.corrupt = set([3]);
    scenario.nights[0].banks.iter_mut().for_each(|bank| bank.books[0].0 = seconds(100));
    let proposal = scenario.proposal(0);
    let mut world = World::new(scenario);
    world.reach(0, Milestone::Opened)?;
    for party in [0, 1] {
        world.run_for(seconds(10))?;
        world.command(party, Command::cancel(Scenario::name(0))).unwrap();
        world.play([Step::Wait(seconds(10)), Step::Backup(party)])?;
        assert_eq!(world.session(0).unwrap().cancels, set([party]));
        world.command(party, Command::Approve(proposal.clone(), Revision::SECOND)).unwrap();
    }
    await_receipts(&mut world, set(0..3))?;
    let ending = Decision::end(Revision::FIRST);
    world.cast(3, &Vote::decide(Subject::Approval(Scenario::name(0)), ending));
    // The backup has the vote, and not its withdrawal.
    world.play(replace(0, Loss::Old))?;
    world.run_for(seconds(30))?;
    let session = world.session(0).expect("one liar's vote has discarded three honest receipts");
    assert_eq!(session.cancels, set([3]));
    world.finish().map(drop)
}
