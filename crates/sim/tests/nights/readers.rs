//! Readers' parts and the annex. `World::finish` has every reader read from every honest member.

use crate::*;
use tidewater_base::{Disk, codec};
use tidewater_protocol::{
    Batch, Command, Message, Motion, Refusal, Request, SHARES, Topic, Vote, annex,
    archive::{self, ANNEXES, PARTS, Place},
    avss::Slot,
    ledger::LotPhase,
    membership::{self, Change},
    online::Motion::DiskLoss,
    session,
};
use tidewater_sharing::opening::Hop;
use tidewater_sim::{Fetched, Machine, Milestone, Packet, Promise, Traffic, epochs};

fn read_by(readers: usize, mut scenario: Scenario) -> Scenario {
    scenario.nights.iter_mut().for_each(|night| night.readers = readers);
    scenario
}

fn await_result(world: &mut World, parties: PartySet) -> Outcome {
    world.run_until(|world| {
        parties.iter().all(|it| world.status(it).is_some_and(|it| !it.delivered.is_empty()))
    })
}

/// Everyone has the first result, and only these parties have opened its annex.
fn opened_by(openers: PartySet, scenario: Scenario) -> Result<World, Breach> {
    let all = scenario.committee.all();
    let mut world = World::new(read_by(2, scenario));
    world.set_snare(move |packet| ends_annex(packet) && !openers.contains(packet.to));
    await_result(&mut world, all)?;
    world.run_for(seconds(10))?;
    assert_eq!(savers(&world), openers);
    Ok(world)
}

fn ends_annex(packet: &Packet) -> bool {
    matches!(
        packet.answers,
        Some(Request::In(_, Topic::Opening { batch: Batch::Annex(..), hop: Hop::Second, .. }))
    )
}

fn savers(world: &World) -> PartySet {
    set(world.session(0).unwrap().online.attempt.annex.saved.keys().copied())
}

/// Lets everything through, and requires that every honest party that is up ends with these many parts.
fn finish_with(mut world: World, parts: u64) -> Outcome {
    world.set_snare(|_| false);
    assert_eq!(world.finish()?.tally.of("parts read"), parts);
    Ok(())
}

fn first_place(world: &World) -> Place {
    Place { roster: world.identity(0).roster.id(), sequence: 0 }
}

fn forget(world: &mut World, party: Party) -> Result<(), Refusal> {
    world.command(party, Command::forget(Scenario::name(0), Revision::FIRST)).map(drop)
}

fn taint(world: &mut World, party: Party) {
    let session = world.session(0).unwrap();
    world.cast(party, &Vote::In(session.id, DiskLoss(session.online.attempt.id).into()));
}

#[test]
fn t_false_dealers_are_named_and_one_member_gives_the_exact_outputs() -> Outcome {
    for cold in [false, true] {
        let mut scenario = with_liars(long_night(7, PRODUCTS, 20), set([5, 6]), How::FalsePads);
        scenario.nights[0].cold = cold;
        let mut world = World::new(read_by(2, scenario));
        world.finish()?;
        world.play([Step::Crash(set(1..5))])?;
        for reader in 0..2 {
            assert!(
                matches!(world.fetch(0, 0, reader), Fetched::Outputs(_, it) if it == set([5, 6]))
            );
        }
    }
    Ok(())
}

#[test]
fn absent_dealers_cost_one_more_lot_and_the_next_night_none() -> Outcome {
    let mut world = World::new(read_by(1, Scenario::calm(7, 1, &[PRODUCTS; 2])));
    world.play([Step::Crash(set([5, 6]))])?;
    let tally = world.finish()?.tally;
    assert_eq!((tally.of("second pad lots"), tally.of("parts read")), (1, 10));
    Ok(())
}

#[test]
fn a_convicts_dealing_is_exposed_and_stays_in_its_pad_lot() -> Outcome {
    let mut scenario = with_liars(long_night(4, SUMS, 60), set([3]), How::InconsistentDealing);
    scenario.victim = Some(2);
    scenario.nights[0].banks[3].books.clear();
    let mut world = World::new(read_by(1, scenario));
    world.play([Step::Starve(set([2]), Traffic::All)])?;
    let committee = world.identity(0).committee();
    world.run_until(|world| world.session(0).is_some_and(|it| it.is_padded(committee)))?;
    let lots = |world: &World| {
        Vec::from_iter(world.session(0).unwrap().pad_lots().map(|it| it.dealings.clone()))
    };
    let sealed = lots(&world);
    assert!(sealed[0].contains_key(&3));
    world.play([Step::Feed(set([2]))])?;
    world.run_until(|world| world.ledger().record.convicts.contains_key(&3))?;
    assert_eq!(lots(&world), sealed);
    // The annex now needs the victim.
    world.play([Step::Silence(set([3]))])?;
    assert!(world.finish()?.tally.of("exposure answers") > 0);
    Ok(())
}

#[test]
fn burnt_stock_and_a_refill_beside_the_pads_break_no_promise() -> Outcome {
    let scenario = long_night(7, Program { lanes: 600, ..PRODUCTS }, 30);
    let mut world = World::new(read_by(2, with_liars(scenario, set([5, 6]), How::ThinSpoiling)));
    assert!(world.finish()?.tally.of("burnt lots") > 0);

    for program in [SUMS, PRODUCTS] {
        let mut world = World::new(read_by(1, long_night(4, program, 900)));
        world.run_for(seconds(30))?;
        let pads = |world: &World| world.session(0).unwrap().online.attempt.annex.lots.clone();
        let old = pads(&world);
        world.play([Step::Strand(1)])?;
        world.run_until(|world| pads(world) != old)?;
        assert_eq!(world.session(0).unwrap().online.attempt.number, 1);
        finish_with(world, 4)?;
    }
    Ok(())
}

#[test]
fn members_that_only_signed_still_evaluate_once_the_liars_fall_silent() -> Outcome {
    for cold in [false, true] {
        let (liars, slow) = (set([5, 6]), set([3, 4]));
        let mut scenario = long_night(7, Program { lanes: 1200, ..PRODUCTS }, 40);
        (scenario.corrupt, scenario.nights[0].cold) = (liars, cold);
        let mut world = World::new(read_by(2, scenario));
        world.play([Step::Deafen(slow, Traffic::Steps), Step::Gag(liars, Traffic::Annexes)])?;
        world.reach(0, Milestone::Sealed)?;
        world.play([Step::Deafen(slow, Traffic::Blobs)])?;
        await_result(&mut world, everyone(7))?;
        world.play([Step::Silence(liars), Step::Wait(seconds(10))])?;
        assert_eq!(savers(&world) - liars, set([]));
        world.play([Step::Reset(slow), Step::Feed(slow)])?;
        finish_with(world, 10)?;
    }
    Ok(())
}

#[test]
fn attempts_that_are_replaced_around_the_certificate_give_one_verdict_and_the_last_annex() -> Outcome
{
    let scenario = read_by(2, long_night(4, Program { lanes: 3, ..PRODUCTS }, 20));
    let mut world = World::new(scenario);
    world.set_snare(is_signature);
    world.reach(0, Milestone::Computed)?;
    let attempt = |world: &World| world.session(0).unwrap().online.attempt.number;
    taint(&mut world, 3);
    world.run_until(|world| attempt(world) == 1)?;
    assert!(world.delivery(0, 0).is_none());

    world.set_snare(|packet| ends_annex(packet) && packet.to >= 2);
    world.run_until(|world| savers(world) == set(0..2))?;
    let session = world.session(0).unwrap();
    let (id, old) = (session.id, session.online.attempt.clone());
    taint(&mut world, 3);
    world.run_until(|world| attempt(world) == 2)?;
    let late = annex::Motion::Saved(old.id, old.annex.saved[&0].clone(), 0);
    (0..4).for_each(|party| world.cast(party, &Vote::In(id, Motion::Annex(late.clone()))));
    world.set_snare(|_| false);
    assert_eq!(world.finish()?.tally.of("parts read"), 8);
    let place = first_place(&world);
    let fixed = archive::annex(world.disk(0), place).unwrap().statement.parts;
    assert!(fixed.iter().all(|part| !old.annex.saved[&0].parts.contains(part)));
    Ok(())
}

#[test]
fn restarts_and_restores_in_turn_after_the_certificate_lose_no_annex() -> Outcome {
    for loss in [None, Some(Loss::Empty)] {
        let mut world = opened_by(set([]), long_night(4, PRODUCTS, 20))?;
        for party in 0..4 {
            assert_eq!(world.disk(party).keys("secret/figures/").len(), 1);
            let (own, lose) = (set([party]), loss.map(|loss| Step::Lose(party, loss)));
            world.play([Step::Crash(own)].into_iter().chain(lose))?;
            world.play([
                Step::Restart(own),
                Step::Joined(party),
                Step::CaughtUp(party),
                Step::Wait(seconds(5)),
            ])?;
        }
        finish_with(world, 8)?;
    }
    Ok(())
}

#[test]
fn a_member_that_fetches_the_result_while_it_catches_up_keeps_its_shares() -> Outcome {
    let mut world = World::new(read_by(1, long_night(4, PRODUCTS, 20)));
    world.play([Step::Deafen(set([2]), Traffic::Steps), Step::Gag(set([3]), Traffic::Annexes)])?;
    world.reach(0, Milestone::Sealed)?;
    world.play([Step::Deafen(set([2]), Traffic::Documents)])?;
    await_result(&mut world, set([0, 1, 3]))?;
    world.play([Step::Crash(set([2])), Step::Feed(set([2]))])?;
    let before = SHARES.keys(world.disk(2));
    world.play([Step::Starve(set([2]), Traffic::Of(Machine::Log)), Step::Restart(set([2]))])?;
    await_result(&mut world, set([2]))?;
    assert!(!world.status(2).unwrap().active);
    assert_eq!(SHARES.keys(world.disk(2)), before);
    assert_eq!(world.disk(2).keys("secret/figures/").len(), 1);
    world.play([Step::Feed(set([2])), Step::Joined(2), Step::Crash(set([3]))])?;
    finish_with(world, 3)
}

#[test]
fn a_restored_voter_has_not_caught_up_until_it_has_its_annex_again() -> Outcome {
    let mut world = opened_by(set([0]), long_night(4, SUMS, 20))?;
    world.set_snare(|packet| Traffic::Annexes.includes(packet));
    world.play([Step::Crash(set([0]))])?;
    PARTS.clear(world.disk(0));
    world.disk(0).commit().unwrap();
    world.play([Step::Restart(set([0])), Step::Joined(0), Step::Wait(seconds(60))])?;
    assert!(savers(&world) == set([0]) && !world.status(0).unwrap().caught_up);
    finish_with(world, 8)
}

#[test]
fn no_result_waits_for_a_pad_lot_or_for_an_earlier_annex() -> Outcome {
    let mut world = World::new(read_by(1, Scenario::calm(4, 1, &[SUMS; 3])));
    world.set_snare(|packet| {
        matches!(packet.answers, Some(Request::In(_, Topic::Avss(it))) if matches!(it.slot(), Some(Slot::Lot(_))))
    });
    world.run_until(|world| (0..4).all(|party| world.status(party).unwrap().annexes.len() == 3))?;
    assert!(world.session(0).unwrap().pad_lots().all(|lot| lot.phase() == LotPhase::Dealing));
    finish_with(world, 12)
}

#[test]
fn a_change_of_roster_waits_for_the_annex_until_a_quorum_forgets_it() -> Outcome {
    let mut world = opened_by(set([0]), long_night(4, PRODUCTS, 20))?;
    let next = tidewater_base::Digest([7; 32]);
    for party in 0..4 {
        world.approve_change(party, Change::to(next, None));
        world.command(party, membership::Command::Founded(next).into()).unwrap();
    }
    (0..2).for_each(|party| forget(&mut world, party).unwrap());
    world.run_for(seconds(200))?;
    let status = world.status(3).unwrap();
    assert!(world.ledger().successor.is_some() && !world.ledger().is_closed());
    assert_eq!(status.annexes[0].forgetting, [0, 1]);
    assert_eq!(status.annexes[0].stall.as_ref().unwrap().waiting_for, [1, 2, 3]);
    assert!(world.session(0).unwrap().done.is_empty() && !SHARES.keys(world.disk(0)).is_empty());

    forget(&mut world, 2).unwrap();
    assert_eq!(world.finish()?.tally.of("forgotten parts"), 8);
    assert!(world.ledger().is_closed());
    assert_eq!(forget(&mut world, 3), Ok(()));
    Ok(())
}

#[test]
fn a_vote_to_forget_is_refused_before_the_seal_and_once_the_parts_are_fixed() -> Outcome {
    for readers in [0, 1] {
        let mut world = World::new(read_by(readers, long_night(4, SUMS, 20)));
        world.run_for(seconds(10))?;
        assert!(
            matches!(forget(&mut world, 0), Err(Refusal::Conflict(why)) if why.contains("cancel"))
        );
        world.finish()?;
        assert!(
            matches!(forget(&mut world, 0), Err(Refusal::Conflict(why)) if why.contains("no reader"))
        );
    }
    Ok(())
}

#[test]
fn nothing_of_an_annex_is_opened_for_a_night_that_is_then_abandoned() -> Outcome {
    let mut world = World::new(read_by(1, long_night(4, SUMS, 20)));
    world.set_snare(|packet| Traffic::Steps.includes(packet) && packet.to != 0);
    world.run_until(|world| world.session(0).is_some_and(|it| it.computed.contains_key(&0)))?;
    // A liar would ask at once.
    let session = world.session(0).unwrap();
    let batch = Batch::Annex(session.online.attempt.id, 0);
    let hop = Hop::First;
    let topic = Topic::Opening { batch, hop, data: true };
    let ask = vec![(7, Request::In(session.id, topic))];
    world.forge(3, 0, &Message::Ask(ask, Vec::new()))?;
    world.play([Step::Wait(seconds(10)), Step::Abandon(0, set(1..4))])?;
    assert_eq!(world.finish()?.tally.of("nights abandoned"), 1);
    Ok(())
}

#[test]
fn a_member_that_missed_the_night_or_lost_a_part_fetches_it_past_a_liar() -> Outcome {
    let scenario = with_liars(long_night(7, PRODUCTS, 20), set([1]), How::TwoFaced);
    let mut world = World::new(read_by(2, scenario));
    world.play([Step::Crash(set([0]))])?;
    world.reach(0, Milestone::Over)?;
    world.play([Step::Restart(set([0]))])?;
    let has_it =
        |world: &mut World, party| matches!(world.fetch(party, 0, 1), Fetched::Outputs(..));
    for party in [0, 2, 3, 4, 5, 6] {
        world.play(replace(party, Loss::Empty).into_iter().chain([Step::CaughtUp(party)]))?;
        assert!(has_it(&mut world, party));
    }
    let place = first_place(&world);
    PARTS.clear(world.disk(0));
    assert!(!archive::is_whole(world.disk(0), place));
    world.tell(0, Input::Damaged(place));
    world.tell(2, Input::Expire(place));
    world.run_for(seconds(30))?;
    assert!(has_it(&mut world, 0));
    assert!(PARTS.keys(world.disk(2)).is_empty() && ANNEXES.keys(world.disk(2)).is_empty());
    finish_with(world, 10)
}

#[test]
fn a_part_is_read_after_an_upgrade_and_changes_of_roster_from_a_member_that_lost_everything()
-> Outcome {
    let mut scenarios = Vec::from_iter((0..4).map(|seed| Scenario::calm(4, seed, &[SUMS])));
    scenarios[0].nights[0].readers = 1;
    scenarios[3].plots.push([&[Step::Wait(seconds(30))], &replace(1, Loss::Empty)[..]].concat());
    let (report, _) = epochs::run(scenarios, (4, 0), 1)?;
    assert_eq!((report.tally.of("upgrades"), report.tally.of("empty disks")), (1, 1));
    assert!(report.tally.of("parts of earlier rosters") >= 9);
    Ok(())
}

#[test]
fn a_readers_values_on_a_members_disk_are_caught() -> Outcome {
    let scenario = read_by(1, Scenario::calm(4, 1, &[SUMS]));
    let mut world = World::new(scenario.clone());
    world.finish()?;
    let Fetched::Outputs(outputs, _) = world.fetch(0, 0, 0) else { panic!("no part") };
    let mut world = World::new(scenario);
    world.disk(2).put("archive/elsewhere", codec::encode(&outputs).into());
    assert_eq!(world.finish().unwrap_err().promise, Promise::Privacy);
    Ok(())
}

#[test]
fn a_forgotten_part_goes_although_the_annex_comes_in_a_copy() -> Outcome {
    // Under this seed the banks make copies of their results.
    let mut world = opened_by(set([0]), Scenario { seed: 2, ..long_night(4, PRODUCTS, 20) })?;
    assert_eq!(PARTS.keys(world.disk(0)).len(), 2);
    // It gives the keys to which they are encrypted.
    let lineage = vec![world.identity(0).roster.clone()];
    (0..4).for_each(|party| world.tell(party, Input::Lineage(lineage.clone())));
    world.set_snare(|it| match &it.answers {
        Some(Request::Session(session::Request::Witness(_) | session::Request::Annex(_))) => {
            it.to == 0
        }
        _ => ends_annex(it),
    });
    (1..4).for_each(|party| forget(&mut world, party).unwrap());
    let place = first_place(&world);
    world.run_until(|world| ANNEXES.contains(world.disk(0), &place))?;
    assert_eq!(PARTS.keys(world.disk(0)), []);
    finish_with(world, 0)
}
