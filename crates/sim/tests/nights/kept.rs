//! Kept nights and queries. `World::finish` holds every read, and every member's shares, against the plain values.

use crate::*;
use tidewater_base::Disk;
use tidewater_protocol::{
    Batch, Command, Missing, Refusal, Request, Topic, Vote,
    kept::{BaseId, store},
    online::Motion::DiskLoss,
};
use tidewater_sharing::opening::Hop;
use tidewater_sim::{Machine, Milestone, Packet, Promise, Traffic, epochs};

const DAY: u64 = 86_400;

fn keeping(seconds: u64, mut scenario: Scenario) -> Scenario {
    scenario.nights.iter_mut().for_each(|night| night.kept.seconds = Some(seconds));
    scenario
}

/// Adds a query on the first night, which no bank approves by itself.
fn with_query(earlier: u32, mut scenario: Scenario) -> Scenario {
    scenario.add_query(&[scenario.nights.len()], Some(earlier));
    scenario.nights.last_mut().unwrap().banks.iter_mut().for_each(|bank| bank.approves = None);
    scenario
}

fn asked(scenario: Scenario) -> (World, Scenario) {
    let scenario = with_query(0, keeping(DAY, scenario));
    (World::new(scenario.clone()), scenario)
}

fn approve(world: &mut World, scenario: &Scenario, night: usize, banks: PartySet) {
    for bank in banks.iter() {
        world.command(bank, Command::Approve(scenario.proposal(night), Revision::FIRST)).unwrap();
    }
}

fn base(world: &World) -> Option<BaseId> {
    world.ledger().kept.named(&Scenario::name(0))?.base
}

fn kept_keys(world: &mut World, party: Party) -> Vec<String> {
    world.disk(party).keys(store::PREFIX)
}

/// Lets everything through, and requires that so many sessions found their nights.
fn finish_with(mut world: World, reads: u64) -> Outcome {
    world.set_snare(|_| false);
    let tally = world.finish()?.tally;
    assert_eq!((tally.of("reads of kept nights"), tally.of("reads of missing nights")), (reads, 0));
    Ok(())
}

/// Has a party say that it has lost the first night, and waits for the fold.
fn fold(world: &mut World, party: Party) -> Outcome {
    let old = base(world);
    world.play([Step::Refold(party)])?;
    world.run_until(|world| base(world) > old)
}

#[test]
fn a_query_is_exact_although_t_members_only_signed_and_t_liars_fall_silent() -> Outcome {
    let (liars, slow) = (set([5, 6]), set([3, 4]));
    let (mut world, scenario) = asked(Scenario { corrupt: liars, ..long_night(7, PRODUCTS, 20) });
    world.play([Step::Starve(slow, Traffic::All)])?;
    world.reach(0, Milestone::Over)?;
    assert!(slow.iter().all(|party| kept_keys(&mut world, party).is_empty()));
    world.play([
        Step::Silence(liars),
        Step::Reset(slow),
        Step::Feed(slow),
        Step::Joined(3),
        Step::Joined(4),
    ])?;
    approve(&mut world, &scenario, 1, set(0..5));
    finish_with(world, 1)
}

#[test]
fn a_member_that_was_cheated_of_its_masks_has_them_exposed_after_the_night() -> Outcome {
    let mut scenario = with_liars(long_night(4, SUMS, 30), set([3]), How::InconsistentDealing);
    scenario.victim = Some(2);
    let (mut world, scenario) = asked(scenario);
    world.play([Step::Starve(set([2]), Traffic::All)])?;
    world.reach(0, Milestone::Over)?;
    let first = base(&world);
    assert!(world.ledger().record.convicts.is_empty());
    world.play([Step::Silence(set([3])), Step::Feed(set([2])), Step::Joined(2)])?;
    world.run_until(|world| world.status(2).unwrap().kept.iter().any(|it| it.is_held))?;
    assert!(world.tally().of("exposure answers") > 0 && base(&world) == first);
    approve(&mut world, &scenario, 1, set(0..3));
    finish_with(world, 1)
}

#[test]
fn attempts_that_are_replaced_around_the_certificate_give_the_last_ones_base() -> Outcome {
    let (mut world, scenario) = asked(long_night(4, PRODUCTS, 20));
    let replace_attempt = |world: &mut World| {
        let (id, old) = world.session(0).map(|it| (it.id, it.online.attempt.id)).unwrap();
        world.cast(3, &Vote::In(id, DiskLoss(old).into()));
        world.run_until(|world| world.session(0).unwrap().online.attempt.id > old)
    };
    let annex = |world: &World| world.session(0).unwrap().online.attempt.annex.clone();
    world.set_snare(|packet| Traffic::Steps.includes(packet) && packet.to >= 1);
    world.reach(0, Milestone::Sealed)?;
    replace_attempt(&mut world)?;
    world.set_snare(is_signature);
    world.reach(0, Milestone::Computed)?;
    replace_attempt(&mut world)?;
    assert!(world.delivery(0, 0).is_none());

    let ends_annex = |packet: &Packet| {
        matches!(
            packet.answers,
            Some(Request::In(_, Topic::Opening { batch: Batch::Annex(..), hop: Hop::Second, .. }))
        )
    };
    world.set_snare(move |packet| ends_annex(packet) && packet.to >= 2);
    world.run_until(|world| annex(world).saved.len() == 2)?;
    let spent = annex(&world).mask;
    replace_attempt(&mut world)?;
    let last = annex(&world).mask;
    world.set_snare(|_| false);
    world.reach(0, Milestone::Over)?;
    assert!(last > spent && base(&world).map(|it| it.lot) == last);
    approve(&mut world, &scenario, 1, set(0..3));
    finish_with(world, 1)
}

#[test]
fn restores_in_turn_lose_nothing_and_need_a_fold_only_if_a_dealer_fails() -> Outcome {
    for dead in [set([]), set([6])] {
        let (mut world, scenario) = asked(long_night(7, PRODUCTS, 20));
        world.reach(0, Milestone::Over)?;
        world.play([Step::Crash(dead)])?;
        for party in 0..6 {
            world.play(replace(party, Loss::Empty).into_iter().chain([Step::CaughtUp(party)]))?;
            assert!(world.status(party).unwrap().kept[0].is_held);
        }
        assert_eq!(world.tally().of("kept nights folded"), dead.len() as u64);
        world.play([Step::Crash(set([0]))])?;
        approve(&mut world, &scenario, 1, set(1..6));
        finish_with(world, 1)?;
    }
    Ok(())
}

#[test]
fn a_member_uses_nothing_of_another_banks_store_or_another_consortiums() -> Outcome {
    for (n, whose) in [(4, 1), (5, 2)] {
        let (mut world, scenario) = asked(long_night(4, PRODUCTS, 10));
        let (mut other, _) = asked(long_night(n, PRODUCTS, 10));
        for world in [&mut world, &mut other] {
            world.play([
                Step::Until(0, Milestone::Over),
                Step::Wait(seconds(5)),
                Step::Crash(set([2])),
            ])?;
        }
        assert!(store::has_shares(other.disk(whose), &Scenario::name(0), base(&world).unwrap()));
        world.disk(2).remove_prefix(store::PREFIX);
        for key in kept_keys(&mut other, whose) {
            world.disk(2).put(&key, other.disk(whose).get(&key).unwrap());
        }
        world.disk(2).commit().unwrap();
        world.play([Step::Restart(set([2])), Step::Joined(2)])?;
        world.run_until(|world| world.status(2).unwrap().kept[0].is_held)?;
        world.play([Step::Crash(set([3]))])?;
        approve(&mut world, &scenario, 1, set(0..3));
        finish_with(world, 1)?;
    }
    Ok(())
}

#[test]
fn another_banks_store_that_comes_before_the_seal_is_not_used_either() -> Outcome {
    let (mut world, scenario) = asked(long_night(4, PRODUCTS, 10));
    let mut other = World::new(scenario.clone());
    other.play([Step::Until(0, Milestone::Over), Step::Wait(seconds(5))])?;
    for key in kept_keys(&mut other, 1) {
        world.disk(2).put(&key, other.disk(1).get(&key).unwrap());
    }
    world.reach(0, Milestone::Over)?;
    assert_eq!(base(&world), base(&other));
    world.play([Step::Crash(set([3]))])?;
    approve(&mut world, &scenario, 1, set(0..3));
    finish_with(world, 1)
}

#[test]
fn a_cold_query_is_exact_beside_t_liars_and_through_a_fold() -> Outcome {
    let scenario = long_night(7, Program { lanes: 100, ..PRODUCTS }, 20);
    let mut scenario =
        with_query(0, keeping(DAY, with_liars(scenario, set([5, 6]), How::WrongOpenings)));
    scenario.nights[1].cold = true;
    let mut world = World::new(scenario.clone());
    world.reach(0, Milestone::Over)?;
    world.set_snare(|packet| Traffic::Steps.includes(packet));
    approve(&mut world, &scenario, 1, set(0..5));
    world.reach(1, Milestone::Sealed)?;
    fold(&mut world, 6)?;
    assert!(world.session(1).unwrap().online.attempt.tainted && world.has_lied(5));
    finish_with(world, 1)
}

#[test]
fn a_restored_member_has_not_caught_up_while_it_lacks_its_part_of_a_fold() -> Outcome {
    let mut world = World::new(keeping(DAY, long_night(7, SUMS, 20)));
    world.reach(0, Milestone::Over)?;
    world.play([Step::Wait(seconds(5))].into_iter().chain((0..7).map(Step::Backup)))?;
    world.set_snare(|packet| Traffic::Folds.includes(packet));
    world.play([Step::Refold(0), Step::Wait(seconds(20))])?;
    let keeper = &world.ledger().keepers[&Scenario::name(0)].session;
    let newest = keeper.avss.dealings.values().next_back().unwrap();
    let dead = set([newest.dealer]);
    let party = (newest.acks - newest.seeded - dead).iter().next().unwrap();
    world.play([Step::Crash(dead)].into_iter().chain(replace(party, Loss::Old)))?;
    world.run_for(seconds(30))?;
    let lacks = world.status(party).unwrap().lacks;
    assert_eq!(Vec::from_iter(lacks.iter().map(|lack| lack.what)), [Missing::KeptShares]);
    finish_with(world, 0)
}

#[test]
fn a_fold_during_a_query_mixes_no_shares_of_two_bases() -> Outcome {
    for loss in [None, Some(Loss::Old), Some(Loss::Empty)] {
        let (mut world, scenario) = asked(long_night(4, PRODUCTS, 20));
        world.reach(0, Milestone::Over)?;
        world.play([Step::Wait(seconds(5)), Step::Backup(2)])?;
        world.set_snare(|packet| Traffic::Steps.includes(packet));
        approve(&mut world, &scenario, 1, everyone(4));
        world.reach(1, Milestone::Sealed)?;
        fold(&mut world, 3)?;
        // It starts its evaluation again, while the others' goes on.
        world.play([Step::Crash(set([2]))].into_iter().chain(loss.map(|it| Step::Lose(2, it))))?;
        world.play([Step::Restart(set([2])), Step::Joined(2)])?;
        world.run_until(|world| {
            let lacks = world.status(2).unwrap().lacks;
            lacks.iter().all(|lack| lack.what == Missing::Verdict)
        })?;
        world.play([Step::Crash(set([3]))])?;
        finish_with(world, 1)?;
    }
    Ok(())
}

#[test]
fn of_two_queries_that_are_approved_at_once_only_one_opens() -> Outcome {
    let scenario = with_query(0, with_query(0, keeping(DAY, long_night(4, SUMS, 10))));
    let mut world = World::new(scenario.clone());
    world.reach(0, Milestone::Over)?;
    (1..3).for_each(|night| approve(&mut world, &scenario, night, set(0..3)));
    world.run_for(seconds(60))?;
    let status = world.status(0).unwrap();
    assert_eq!((status.delivered.len(), status.kept[0].reads.len()), (2, 1));
    assert!(status.sessions[0].stall.as_ref().unwrap().reason.contains("has read its kept nights"));
    let other = if status.delivered[1] == Scenario::name(1) { 2 } else { 1 };
    let late = world.command(3, Command::Approve(scenario.proposal(other), Revision::FIRST));
    assert!(matches!(late, Err(Refusal::Conflict(why)) if why.contains("anew")));
    Ok(())
}

#[test]
fn every_node_that_is_up_deals_its_own_pads_for_a_query() -> Outcome {
    let (mut world, scenario) = asked(long_night(7, PRODUCTS, 20));
    world.reach(0, Milestone::Over)?;
    world.play([Step::Crash(set([6]))])?;
    approve(&mut world, &scenario, 1, set(0..5));
    assert!(matches!(world.submit(0, 1, 2, Vec::new()), Err(Refusal::Invalid(_))));
    // It has not approved the query, and must still erase what it dealt.
    world.play([Step::Until(1, Milestone::Sealed), Step::Crash(set([5]))])?;
    world.reach(1, Milestone::Over)?;
    world.play([Step::Restart(set([5, 6]))])?;
    world.finish()?;
    for bank in 0..7 {
        let outcome = world.delivery(bank, 1).unwrap().outcome;
        assert_eq!(outcome.outputs[2].values[bank].is_some(), bank < 6, "bank {bank}");
        assert_eq!(outcome.statuses, [tidewater_program::Status::Counted; 7]);
    }
    Ok(())
}

#[test]
fn nothing_of_a_forgotten_or_expired_night_stays_even_at_a_member_that_was_down() -> Outcome {
    for lifetime in [DAY, 100] {
        let mut scenario = with_query(0, keeping(lifetime, long_night(4, PRODUCTS, 10)));
        scenario.nights[1].cutoff = Cutoff::At(400);
        let forgetters = set((0..3).filter(|_| lifetime == DAY));
        scenario.plots.push(vec![Step::Wait(seconds(100)), Step::Forget(0, forgetters)]);
        let mut world = World::new(scenario.clone());
        world.run_for(seconds(40))?;
        approve(&mut world, &scenario, 1, everyone(4));
        let mut secrets = Vec::new();
        for party in 0..4 {
            let keys = kept_keys(&mut world, party);
            secrets.extend(keys.iter().filter_map(|key| world.disk(party).get(key)));
        }
        secrets.retain(|secret| secret.len() > 32);
        assert!(secrets.len() > 20);
        world.play([Step::Backup(3), Step::Crash(set([3])), Step::Wait(seconds(90))])?;
        world.play([Step::Restart(set([3])), Step::Wait(seconds(30))])?;
        world.play(replace(3, Loss::Old).into_iter().chain([Step::Wait(seconds(30))]))?;
        assert!(!world.session(1).unwrap().is_sealed());
        for party in 0..4 {
            assert_eq!(kept_keys(&mut world, party), [""; 0]);
            let disk = world.disk(party);
            assert!(disk.keys("").iter().all(|key| !secrets.contains(&disk.get(key).unwrap())));
        }
        assert_eq!(
            world.command(3, Command::forget(Scenario::name(0), Revision::FIRST)).map(drop),
            Ok(())
        );
        assert_eq!(world.finish()?.tally.of("reads of missing nights"), 1);
    }
    Ok(())
}

#[test]
fn a_night_that_is_forgotten_after_a_querys_seal_stays_until_its_result() -> Outcome {
    let mut scenario = long_night(4, PRODUCTS, 10);
    scenario.plots.push(vec![Step::Until(1, Milestone::Sealed), Step::Forget(0, everyone(4))]);
    let (mut world, scenario) = asked(scenario);
    world.reach(0, Milestone::Over)?;
    world.set_snare(|packet| Traffic::Steps.includes(packet));
    approve(&mut world, &scenario, 1, everyone(4));
    world.run_until(|world| world.status(0).unwrap().kept.is_empty())?;
    world.play([Step::Crash(everyone(4)), Step::Restart(everyone(4))])?;
    finish_with(world, 1)
}

#[test]
fn a_clock_that_was_wrong_takes_its_vote_on_expiry_back() -> Outcome {
    let mut world = World::new(keeping(3000, long_night(4, SUMS, 10)));
    world.reach(0, Milestone::Over)?;
    let expired = |world: &World| world.ledger().keepers[&Scenario::name(0)].expired;
    for party in 0..4 {
        let own = set([party]);
        for (ahead, voters) in [(4000, own), (0, set([]))] {
            world.play([
                Step::Crash(own),
                Step::Clock(party, seconds(ahead)),
                Step::Restart(own),
            ])?;
            world.run_until(|world| expired(world) == voters)?;
        }
    }
    finish_with(world, 0)
}

#[test]
fn an_outage_over_a_querys_cutoff_costs_no_bank_its_private_rows() -> Outcome {
    let (all, half) = (everyone(4), set([2, 3]));
    let staggered = [Step::Restart(set([2])), Step::Wait(seconds(5)), Step::Restart(set([3]))];
    for (outage, end) in [
        (Step::Starve(all, Traffic::All), vec![Step::Feed(all)]),
        (Step::Crash(half), staggered.into()),
    ] {
        let night = long_night(4, Program { private: true, ..SUMS }, 10);
        let mut scenario = with_query(0, keeping(DAY, night));
        scenario.nights[1].cutoff = Cutoff::At(100);
        let mut world = World::new(scenario.clone());
        world.run_for(seconds(40))?;
        approve(&mut world, &scenario, 1, all);
        world.run_for(seconds(50))?;
        world.play([outage])?;
        world.run_for(seconds(700))?;
        assert!(world.session(1).is_some_and(|it| it.is_stocked() && !it.is_sealed()));
        world.play(end)?;
        world.run_until(|world| world.delivery(0, 1).is_some())?;
        let pads = &world.delivery(0, 1).unwrap().certificate.statement.inputs;
        assert_eq!(pads.iter().flatten().count(), 4);
        finish_with(world, 1)?;
    }
    Ok(())
}

#[test]
fn a_query_and_a_fold_let_a_near_cutoff_go_first() -> Outcome {
    let mut scenario = Scenario::calm(4, 1, &[SUMS; 2]);
    scenario.nights[1].cutoff = Cutoff::At(70);
    let (mut world, scenario) = asked(scenario);
    world.run_for(seconds(30))?;
    approve(&mut world, &scenario, 2, everyone(4));
    fold(&mut world, 0)?;
    assert!(world.now() > seconds(70));
    world.reach(2, Milestone::Over)?;
    assert_eq!(world.status(0).unwrap().delivered[..2], [0, 1].map(Scenario::name));
    finish_with(world, 1)
}

#[test]
fn keeping_adds_no_opening_before_the_result_and_no_result_waits_for_its_masks() -> Outcome {
    let steps = [None, Some(DAY)].map(|lifetime| {
        let mut scenario = long_night(4, Program { lanes: 100, ..SUMS }, 20);
        scenario.nights[0].kept.seconds = lifetime;
        let mut world = World::new(scenario);
        world.set_snare(|packet| {
            let is_lot = |slot| matches!(slot, tidewater_protocol::avss::Slot::Lot(_));
            matches!(packet.answers, Some(Request::In(_, Topic::Avss(it))) if it.slot().is_some_and(is_lot))
        });
        world.run_until(|world| (0..4).all(|party| world.delivery(party, 0).is_some())).unwrap();
        assert!(base(&world).is_none());
        let opened = tidewater_algebra::ring::extents(&world.opened());
        finish_with(world, 0).unwrap();
        opened
    });
    assert_eq!(steps[0], steps[1]);
    Ok(())
}

#[test]
fn a_large_annex_has_a_whole_step_on_the_links_at_once() -> Outcome {
    let program = Program { lanes: 1200, ..SUMS };
    let mut world = World::new(keeping(DAY, long_night(4, program, 20)));
    let (seen, pieces) = std::sync::mpsc::channel();
    world.set_snare(move |packet| match packet.answers {
        Some(Request::In(_, Topic::Opening { batch: Batch::Annex(_, piece), .. })) => {
            seen.send(piece).is_ok()
        }
        _ => false,
    });
    world.run_for(seconds(60))?;
    assert_eq!(pieces.try_iter().max(), Some(7));
    finish_with(world, 0)
}

#[test]
fn a_night_crosses_an_upgrade_and_a_new_roster_and_ends_with_a_change_of_members() -> Outcome {
    let seed = (0..).step_by(8).find(|seed| epochs::replacement(*seed, 4) == 2).unwrap();
    let mut scenarios = Vec::from_iter((0..4).map(|_| Scenario::calm(4, seed, &[SUMS])));
    scenarios[0].nights[0].kept.seconds = Some(DAY);
    for (epoch, scenario) in scenarios.iter_mut().enumerate().skip(1) {
        scenario.nights[0].kept.reads = vec![epoch];
        scenario.nights[0].cutoff = Cutoff::At(200);
    }
    // One member has nothing to cross with.
    scenarios[1].plots.push(replace(1, Loss::Empty).into());
    let (report, ledger) = epochs::run(scenarios, (4, 0), 1)?;
    let counts =
        ["upgrades", "kept nights crossed", "reads of kept nights", "reads of missing nights"];
    assert_eq!(counts.map(|it| report.tally.of(it)), [1, 2, 2, 1]);
    assert!(ledger.kept.nights.is_empty());
    Ok(())
}

/// Switches all at the first certificate. The liar then falls silent, and the first night must still be read.
fn switch_and_read(mut world: World, liar: PartySet) -> Outcome {
    world.renew(everyone(4), |_| false)?;
    let mut next = Scenario { corrupt: liar, ..long_night(4, SUMS, 200) };
    next.nights[0].kept.reads = vec![1];
    next.plots.push(vec![Step::Silence(liar)]);
    finish_with(world.renewed(next), 1)
}

#[test]
fn a_night_crosses_although_a_liar_times_a_fold_to_the_switch() -> Outcome {
    let (liar, slow) = (set([3]), set([2]));
    let mut scenario = keeping(DAY, Scenario { corrupt: liar, ..long_night(4, SUMS, 10) });
    let delay = [Step::Deafen(slow, Traffic::Of(Machine::Engine)), Step::Refold(3)];
    let (before, after) = (Step::Wait(seconds(200)), Step::Wait(seconds(60)));
    scenario.plots.push([&[before][..], &delay, &[after, Step::Feed(slow)]].concat());
    let mut world = World::new(scenario);
    world.reach(0, Milestone::Over)?;
    let first = base(&world);
    world.renew(set(0..2), |world| base(world) > first)?;
    assert!(!world.status(2).unwrap().kept[0].is_held);
    switch_and_read(world, liar)
}

#[test]
fn a_night_crosses_although_the_epoch_closes_with_it() -> Outcome {
    let (liar, slow) = (set([3]), set([2]));
    let mut scenario = keeping(DAY, Scenario { corrupt: liar, ..long_night(4, SUMS, 10) });
    let delay = Step::Deafen(slow, Traffic::Of(Machine::Engine));
    scenario.plots.push(vec![delay, Step::Wait(seconds(60)), Step::Feed(slow)]);
    let mut world = World::new(scenario);
    world.reach(0, Milestone::Filed(3))?;
    world.renew(everyone(4), |world| world.ledger().is_closed())?;
    assert!(!world.status(2).unwrap().kept[0].is_held);
    switch_and_read(world, liar)
}

#[test]
fn a_night_that_too_few_could_cross_holds_up_no_second_switch_and_crosses_after_it() -> Outcome {
    let mut world = World::new(keeping(DAY, long_night(4, SUMS, 10)));
    world.reach(0, Milestone::Over)?;
    world.renew(everyone(4), |_| false)?;
    world.disk(2).remove_prefix(store::PREFIX);
    world.disk(2).commit().unwrap();
    let first = base(&world);

    let mut world = world.renewed(long_night(4, SUMS, 30));
    world.play([Step::Crash(set([3]))])?;
    world.reach(1, Milestone::Over)?;
    world.renew(everyone(4), |_| false)?;
    assert!(base(&world) == first && !world.status(2).unwrap().caught_up);

    let mut last = long_night(4, SUMS, 200);
    last.nights[0].kept.reads = vec![2];
    finish_with(world.renewed(last), 1)
}

#[test]
fn a_member_that_lacks_a_base_delays_no_switch() -> Outcome {
    let mut world = World::new(keeping(DAY, long_night(4, SUMS, 10)));
    world.reach(0, Milestone::Over)?;
    world.take_over(3);
    fold(&mut world, 3)?;
    let began = world.now();
    world.renew(everyone(4), |_| false)?;
    assert!(world.now() < began + seconds(10), "{began:?}, {:?}", world.now());
    Ok(())
}

/// The liar is a dealer of the base, so what the sleeper has acked of that is on no other honest disk.
#[test]
fn a_night_crosses_with_a_member_that_slept_until_after_the_switch() -> Outcome {
    let liar = set([3]);
    for (has_acked, is_folded) in [(false, false), (true, false), (true, true)] {
        let scenario = keeping(DAY, Scenario { corrupt: liar, ..long_night(4, SUMS, 60) });
        let (mut world, mut slow) = (World::new(scenario), 2);
        if has_acked {
            world.run_for(seconds(40))?;
            let night = world.session(0).unwrap();
            let lot = &night.preprocessing.lots[&night.online.attempt.annex.mask.unwrap()];
            let liars = &night.avss.dealings[&lot.dealings[&3]];
            slow = (liars.acks - liars.seeded - liar).iter().next().unwrap();
        }
        world.play([Step::Crash(set([slow]))])?;
        world.reach(0, Milestone::Over)?;
        if is_folded {
            fold(&mut world, 3)?;
        }
        let base = base(&world).unwrap();
        assert!(!store::has_shares(world.disk(slow), &Scenario::name(0), base));
        switch_and_read(world, liar)?;
    }
    Ok(())
}

#[test]
fn a_cheats_victim_gets_its_shares_two_switches_later_and_nobody_is_convicted() -> Outcome {
    let mut scenario = with_liars(long_night(4, SUMS, 30), set([3]), How::InconsistentDealing);
    scenario.victim = Some(2);
    let mut world = World::new(keeping(DAY, scenario));
    world.play([Step::Starve(set([2]), Traffic::All)])?;
    world.reach(0, Milestone::Over)?;
    world.renew(everyone(4), |_| false)?;
    let first = base(&world);

    let mut world = world.renewed(Scenario { corrupt: set([3]), ..long_night(4, SUMS, 30) });
    let is_of_fold = |packet: &Packet| {
        matches!(
            packet.answers,
            Some(Request::In(_, Topic::Opening { batch: Batch::FoldTotal(_), .. }))
        )
    };
    world.set_snare(move |packet| packet.from == 3 && is_of_fold(packet));
    world.play([Step::Crash(set([2]))])?;
    world.reach(1, Milestone::Over)?;
    world.renew(everyone(4), |_| false)?;
    assert_eq!(base(&world), first);

    let mut last = long_night(4, SUMS, 200);
    last.nights[0].kept.reads = vec![2];
    let mut world = world.renewed(last);
    world.play([Step::Crash(set([3]))])?;
    world.run_until(|world| base(world) > first)?;
    assert!(world.tally().of("exposure answers") > 0 && world.ledger().record.convicts.is_empty());
    finish_with(world, 1)
}

#[test]
fn a_budget_that_falls_erases_no_night_and_the_next_runs_once_that_is_forgotten() -> Outcome {
    let mut scenario = Scenario::calm(4, 1, &[SUMS; 2]);
    scenario.nights[0].kept.seconds = Some(DAY);
    scenario.nights[1].banks.iter_mut().for_each(|bank| bank.approves = Some(seconds(100)));
    let mut world = World::new(scenario.clone());
    world.reach(0, Milestone::Over)?;
    let plan = scenario.limits().compile(&scenario.proposal(1), 4).unwrap();
    let disk = plan.disk_needs(false).whole() + world.ledger().kept.nights[0].keeps.charge() - 1;
    (0..4).for_each(|bank| world.set_disk(bank, disk));
    world.run_until(|world| world.ledger().budget.bytes(scenario.committee) == Some(disk))?;
    world.run_for(seconds(300))?;
    assert_eq!(world.ledger().approvals[0].1, everyone(4));
    assert!(world.session(1).is_none() && base(&world).is_some());
    world.play([Step::Forget(0, everyone(4))])?;
    world.reach(1, Milestone::Over)
}

#[test]
fn a_share_that_outlives_its_night_is_caught() {
    let mut world = World::new(Scenario::calm(4, 1, &[SUMS]));
    world.disk(2).put("secret/kept/shelves/elsewhere", "share".into());
    assert_eq!(world.finish().unwrap_err().promise, Promise::Erasure);
}

/// In each, a member enters an epoch without its shares.
#[test]
fn kept_nights_cross_epochs_unless_more_than_t_members_fail() -> Outcome {
    let run = |seed| epochs::drawn(seed, tidewater_sim::Mix::Kept, 4..=4).map(drop);
    [2, 3, 22, 25].into_iter().try_for_each(run)
}

#[test]
fn a_member_that_is_restored_as_the_epoch_closes_gets_its_shares_in_the_next() -> Outcome {
    let mut world = World::new(keeping(DAY, long_night(7, SUMS, 10)));
    world.reach(0, Milestone::Over)?;
    // It cannot ask that dealer again, and the epoch closes before it may call for a fold.
    let dealings = world.ledger().keepers["night-0"].session.avss.dealings.values();
    let mut needed = dealings.filter(|it| it.dealer != 1 && !it.seeded.contains(1));
    let dead = set([needed.next().unwrap().dealer]);
    world.play([Step::Crash(dead)].into_iter().chain(replace(1, Loss::Empty)))?;
    world.renew(everyone(7), |_| false)?;
    world.play([Step::CaughtUp(1)])?;
    assert_eq!(world.finish()?.tally.of("kept shares left to the next epoch"), 1);
    assert_eq!(world.status(1).unwrap().lacks[0].what, Missing::KeptShares);

    let mut next = long_night(7, SUMS, 200);
    next.nights[0].kept.reads = vec![1];
    next.plots.push(vec![Step::Crash(dead)]);
    let mut world = world.renewed(next);
    let tally = world.finish()?.tally;
    assert!(world.status(1).unwrap().kept[0].is_held && tally.of("reads of kept nights") == 1);
    assert_eq!(tally.of("kept shares left to the next epoch"), 0);
    Ok(())
}

#[test]
fn a_member_that_gets_no_shares_in_an_open_epoch_is_caught() -> Outcome {
    let mut world = World::new(keeping(DAY, long_night(4, SUMS, 10)));
    world.reach(0, Milestone::Over)?;
    world.set_snare(|it| it.to == 1 && matches!(it.answers, Some(Request::In(..))));
    world.play(replace(1, Loss::Empty))?;
    assert_eq!(world.finish().unwrap_err().promise, Promise::Completion);
    let lacks = world.status(1).unwrap().lacks;
    assert!(lacks.iter().all(|lack| lack.what == Missing::KeptShares), "{lacks:?}");
    Ok(())
}

/// Three kept nights that the last member has missed, and the charge of one.
fn three_nights_without_the_last() -> Result<(World, u64), tidewater_sim::Breach> {
    let mut scenario = keeping(DAY, Scenario::calm(4, 1, &[Program { lanes: 2000, ..SUMS }; 3]));
    for night in &mut scenario.nights {
        (night.cutoff, night.banks[3].approves) = (Cutoff::At(20), None);
    }
    let mut world = World::new(scenario);
    world.play([Step::Crash(set([3]))])?;
    (0..3).try_for_each(|night| world.reach(night, Milestone::Over))?;
    let charge = world.ledger().kept.nights[0].keeps.charge();
    Ok((world, charge))
}

/// The nights that the last member holds, once the ledger says the same, and what it lacks.
fn held_by_the_last(world: &mut World) -> Result<(usize, Vec<Missing>), tidewater_sim::Breach> {
    world.run_for(seconds(120))?;
    let status = world.status(3).unwrap();
    assert!(status.kept.iter().all(|night| night.is_held == night.holders.contains(&3)));
    let held = status.kept.iter().filter(|night| night.is_held).count();
    Ok((held, status.lacks.iter().map(|lack| lack.what).collect()))
}

#[test]
fn a_small_member_takes_up_only_the_nights_that_fit_and_gives_none_up() -> Outcome {
    let (mut world, charge) = three_nights_without_the_last()?;
    // A liar's offer makes the small disk the budget.
    world.set_disk(3, 2 * charge + charge / 2);
    world.cast(0, &Vote::Offer(0));
    world.play([Step::Restart(set([3])), Step::Joined(3)])?;
    assert_eq!(held_by_the_last(&mut world)?, (2, vec![]));
    let keepers = world.ledger().keepers.values();
    let dealings = keepers.map(|it| &it.session.avss.dealings);
    assert!(dealings.filter(|all| all.values().any(|it| it.acks.contains(3))).count() <= 2);

    world.set_disk(3, charge + charge / 2);
    world.play([Step::Crash(set([3])), Step::Restart(set([3])), Step::Joined(3)])?;
    assert_eq!(held_by_the_last(&mut world)?, (2, vec![]));
    world.set_disk(3, 3 * charge);
    assert_eq!(held_by_the_last(&mut world)?, (3, vec![]));
    finish_with(world, 0)
}

#[test]
fn a_member_that_is_restored_on_too_small_a_disk_has_not_caught_up() -> Outcome {
    let mut world = World::new(keeping(DAY, long_night(4, Program { lanes: 2000, ..SUMS }, 20)));
    world.reach(0, Milestone::Over)?;
    assert_eq!(held_by_the_last(&mut world)?, (1, vec![]));
    let charge = world.ledger().kept.nights[0].keeps.charge();
    world.play([Step::Crash(set([3])), Step::Lose(3, Loss::Empty)])?;
    world.set_disk(3, charge - 1);
    world.play([Step::Restart(set([3])), Step::Joined(3)])?;
    assert_eq!(held_by_the_last(&mut world)?, (0, vec![Missing::DiskForKept]));
    world.set_disk(3, 2 * charge);
    assert_eq!(held_by_the_last(&mut world)?, (1, vec![]));
    finish_with(world, 0)
}
