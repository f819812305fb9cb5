//! Folds, repairs and corrections on the least disk that a night is admitted to.

use crate::{waiting_books::*, *};
use tidewater_sim::{Filer, Milestone, Traffic};

/// A night that is filed for after 10 s: alone, and beside the next, which is filed for much later.
fn alone_and_in_company() -> [Scenario; 2] {
    [nights(&[(600, 10)]), nights(&[(600, 10), (1200, 900)])]
}

/// Two worlds, in which the least disk is the budget, or only party 0 has so little.
fn tight(scenario: Scenario) -> [World; 2] {
    [everyone(4), set([0])].map(|small| on_least_disks(scenario.clone(), small, 0))
}

/// Each seed with each of those two sets of small disks.
fn on_both(seeds: std::ops::Range<u64>) -> impl Iterator<Item = (u64, PartySet)> {
    seeds.flat_map(|seed| [(seed, everyone(4)), (seed, set([0]))])
}

fn has_every_book(world: &World, party: Party) -> bool {
    world.session(0).unwrap().accepted().filter(|book| book.acks.contains(party)).count() == 4
}

#[test]
fn a_fold_that_needs_a_party_with_a_tight_disk_ends_before_the_seal() -> Outcome {
    let with_filers = |mut scenario: Scenario| {
        // The second book waits for its fold, as it follows another.
        let filer = |seat: u64| Filer {
            books: vec![(seconds(30 + 8 * seat), vec![0; BOOKS.lanes])],
            seeded: Some(set([2])),
            ..Filer::honest(seat, BOOKS.lanes, [1])
        };
        scenario.nights[0].filers = (0..2).map(filer).collect();
        tight(scenario)
    };
    for mut world in alone_and_in_company().into_iter().flat_map(with_filers) {
        world.run_for(seconds(25))?;
        assert!(has_every_book(&world, 0));
        world.reach(0, Milestone::Folded(1))?;
        world.run_until(|world| {
            let session = world.session(0).unwrap();
            let mut books = session.filers.dealings().map(|id| &session.avss.dealings[&id]);
            session.filers.tranche.is_none() && books.any(|book| book.complete)
        })?;
        world.play([Step::Crash(set([3]))])?;
        world.run_for(seconds(60))?;
        assert!(world.filer_receipt(0, 1).is_some(), "the fold did not end");
    }
    Ok(())
}

#[test]
fn a_repair_that_needs_a_party_with_a_tight_disk_ends_before_the_seal() -> Outcome {
    for mut world in alone_and_in_company().into_iter().flat_map(tight) {
        world.run_for(seconds(60))?;
        assert!(has_every_book(&world, 0));
        world.play(replace(3, Loss::Empty))?;
        world.run_for(seconds(90))?;
        assert!(world.status(3).unwrap().caught_up, "it has not caught up");
    }
    Ok(())
}

#[test]
fn a_dealer_with_a_tight_disk_deals_lost_shares_again() -> Outcome {
    let mut cases = 0;
    for (seed, small) in on_both(0..10) {
        let scenario = Scenario { seed, ..nights(&[(600, 10)]) };
        let mut world = on_least_disks(scenario, small, 0);
        world.run_for(seconds(16))?;
        let own = world.session(0).unwrap().inputs_of(0)[0].unwrap();
        cases += usize::from(!own.seeded.contains(3));
        world.play(replace(3, Loss::Empty))?;
        // Less than the wait before a repair of shares whose dealer is up.
        world.run_for(seconds(35))?;
        assert!(world.status(3).unwrap().caught_up, "it has not caught up, with seed {seed}");
    }
    assert!(cases > 0);
    Ok(())
}

#[test]
fn a_party_with_a_tight_disk_reports_no_stall_in_a_night_at_rest() -> Outcome {
    for mut world in tight(nights(&[(600, 10)])) {
        world.run_for(seconds(300))?;
        assert!(has_every_book(&world, 0));
        assert!(world.status(0).unwrap().sessions[0].stall.is_none());
    }
    Ok(())
}

/// Every bank corrects its book after a minute.
fn correcting(mut scenario: Scenario, seed: u64) -> Scenario {
    scenario.seed = seed;
    for bank in &mut scenario.nights[0].banks {
        let mut figures = bank.books[0].1.clone();
        figures[0] = 2;
        bank.books.push((seconds(60), figures));
    }
    scenario
}

#[test]
fn corrections_that_come_together_all_fit_the_disk() -> Outcome {
    for small in [everyone(4), set([0, 1]), set([0])] {
        for (scenario, seed) in (0..2).flat_map(|_| alone_and_in_company()).zip(0..) {
            let mut world = on_least_disks(correcting(scenario, seed), small, 0);
            run_to_result(&mut world, 0)?;
            assert_eq!(tags(&mut world, 0), [2; 4], "with seed {seed}");
        }
    }
    Ok(())
}

#[test]
fn the_correction_of_a_bank_that_has_died_holds_up_no_other() -> Outcome {
    for seed in 0..4 {
        let mut scenario = correcting(nights(&[(600, 10)]), seed);
        scenario.nights[0].banks[3].books[1].0 = seconds(58);
        for mut world in tight(scenario) {
            world.run_for(seconds(50) - world.now())?;
            world.play([Step::Gag(set([3]), Traffic::Dealings)])?;
            world.run_until(|world| world.session(0).unwrap().inputs_of(3)[1].is_some())?;
            world.play([Step::Crash(set([3]))])?;
            world.run_for(seconds(120))?;
            assert!(world.session(0).unwrap().inputs_of(3)[1].is_some(), "it completed");
            let receipted = Vec::from_iter((0..3).map(|bank| world.receipted(bank, 0)));
            assert_eq!(receipted, [Some(2); 3], "with seed {seed}");
        }
    }
    Ok(())
}

/// Two of seven keep their corrections pending for ever, which leaves two places for the other five.
#[test]
fn corrections_of_long_books_take_turns_on_the_least_disk_beside_t_that_never_end() -> Outcome {
    let stalled = set([5, 6]);
    let mut scenario = correcting(long_night(7, Program { lanes: 1200, ..BOOKS }, 900), 1);
    scenario.nights[0].banks[..5].iter_mut().for_each(|bank| bank.books[1].0 = seconds(90));
    let plan = scenario.limits().compile(&scenario.proposal(0), 7).unwrap();
    let mut world = on_disks(scenario, everyone(7), plan.footprint().disk_to_approve());
    world.run_for(seconds(50))?;
    world.play([Step::Gag(stalled, Traffic::Dealings)])?;
    let pending = |world: &World| {
        let session = world.session(0).unwrap();
        PartySet::from_iter((0..7).filter(|bank| session.pending_of(*bank).is_some()))
    };
    world.run_until(|world| pending(world) == stalled)?;
    world.play([Step::Crash(stalled)])?;
    world.run_until(|world| {
        assert!(world.now() < seconds(800), "a correction starves");
        assert!(stalled.is_subset(pending(world)) && pending(world).len() <= 4);
        (0..5).all(|bank| world.receipted(bank, 0) == Some(2))
    })
}

#[test]
fn a_correction_has_room_for_the_fragment_of_a_member_that_dies_meanwhile() -> Outcome {
    for (seed, small) in on_both(0..4) {
        let mut scenario = correcting(nights(&[(600, 10)]), seed);
        let banks = &mut scenario.nights[0].banks;
        banks[1..].iter_mut().for_each(|bank| bank.books.truncate(1));
        (banks[3].books[0].0, banks[0].books[1].0) = (seconds(60), seconds(120));
        let mut world = on_least_disks(scenario, small, 0);
        fill_party_0(&mut world);
        world.run_for(seconds(30))?;
        world.play([Step::Deafen(set([1, 2, 3]), Traffic::Dealings)])?;
        world.run_until(|world| world.session(0).unwrap().inputs_of(0)[1].is_some())?;
        let seeded = world.session(0).unwrap().inputs_of(0)[1].unwrap().seeded;
        let dead = if seeded.contains(3) { 2 } else { 3 };
        world.play([Step::Crash(set([dead])), Step::Feed(set([1, 2, 3]))])?;
        world.run_for(seconds(120))?;
        assert_eq!(world.receipted(0, 0), Some(2), "with seed {seed}");
        let correction = world.session(0).unwrap().inputs_of(0)[0].unwrap();
        assert!(correction.dispersed.contains_key(&dead));
    }
    Ok(())
}

/// The party cannot drop shares that it has acked.
#[test]
fn a_correction_that_broke_off_after_a_small_disk_saved_it_holds_up_no_other() {
    for (seed, small) in on_both(0..8) {
        let mut scenario = correcting(nights(&[(600, 10)]), seed);
        let banks = &mut scenario.nights[0].banks;
        banks[..3].iter_mut().for_each(|bank| bank.books[1].0 = seconds(180));
        (banks[3].books[0].0, banks[3].books[1].0) = (seconds(60), seconds(120));
        let mut world = on_least_disks(scenario, small, 0);
        fill_party_0(&mut world);
        world.run_for(seconds(30)).unwrap();
        world.play([Step::Deafen(set([1, 2]), Traffic::Dealings)]).unwrap();
        world.run_for(seconds(40)).unwrap();
        world.play([Step::Crash(set([3])), Step::Feed(set([1, 2]))]).unwrap();
        world.run_for(seconds(200)).unwrap();
        assert!(world.session(0).unwrap().inputs_of(3)[1].is_some(), "it completed");
        let has_receipt = |bank| world.receipted(bank, 0) == Some(2);
        assert!((0..3).all(has_receipt), "a correction has no receipt, with seed {seed}");
    }
}

/// The seed's largest night needs 22 kinds of stock, and only a few items of most.
#[test]
fn a_small_stock_of_many_kinds_stays_within_its_estimate() -> Outcome {
    tidewater_sim::epochs::drawn(910_024, tidewater_sim::Mix::Disks, 4..=7).map(drop)
}

/// The manual asks for two nights and all kept ones. The results lie on that disk too.
#[test]
fn kept_nights_and_their_queries_stay_within_the_disk_that_the_manual_asks_for() -> Outcome {
    let mut kept = 0;
    for seed in 0..6 {
        let scenario = Scenario::draw(seed, tidewater_sim::Mix::Kept, 4..=4);
        let members = Vec::from_iter((0..4).map(|bank| format!("bank-{bank:03}")));
        let (mut largest, mut charges) = (0, 0);
        for proposal in (0..scenario.nights.len()).map(|night| scenario.proposal(night)) {
            let plan = scenario.limits().compile(&proposal, 4).unwrap();
            let terms = tidewater_protocol::kept::KeptTerms::of(&proposal.job, &plan, &members);
            largest = largest.max(plan.disk_needs(proposal.cold).whole());
            charges += terms.keeps.map_or(0, |it| it.charge());
        }
        let mut world = World::new(scenario);
        (0..4).for_each(|bank| world.set_disk(bank, 2 * largest + charges));
        kept += world.finish()?.tally.of("nights kept");
    }
    assert!(kept >= 6);
    Ok(())
}

/// Nobody files for the first night until its cut-off has passed and the second has opened.
#[test]
fn a_late_night_and_the_next_both_run_on_the_disk_that_one_is_admitted_to() -> Outcome {
    for seed in 0..3 {
        let mut scenario = Scenario { seed, ..nights(&[(30, 90), (600, 100)]) };
        scenario.nights[1].banks.iter_mut().for_each(|bank| bank.approves = Some(seconds(60)));
        let needs = needs(&scenario);
        let mut world = on_disks(scenario, everyone(4), needs.whole() + needs.empty);
        world.run_for(seconds(80))?;
        assert!(world.session(0).is_some() && world.session(1).is_some());
        for night in 0..2 {
            run_to_result(&mut world, night)?;
            assert_eq!(tags(&mut world, night), [1; 4], "with seed {seed}");
        }
    }
    Ok(())
}

#[test]
fn a_night_of_which_a_small_party_has_nothing_does_not_keep_it_from_the_first() -> Outcome {
    let mut scenario = nights(&[(200, 10), (1200, 10)]);
    scenario.nights.iter_mut().for_each(|night| night.banks[0].books.clear());
    scenario.nights[1].banks[0].approves = None;
    let mut world = on_least_disks(scenario, set([0]), 0);
    world.play([Step::Crash(set([0]))])?;
    world.run_for(seconds(100))?;
    assert_eq!([0, 1].map(|night| world.session(night).unwrap().accepted().count()), [3, 3]);
    world.play([Step::Restart(set([0]))])?;
    world.run_for(seconds(60))?;
    world.play([Step::Crash(set([3]))])?;
    run_to_result(&mut world, 0)
}

/// Two of seven die while they correct, and a third has a thin link.
#[test]
fn a_healthy_banks_correction_does_not_wait_for_dead_and_slow_ones() {
    let mut scenario = correcting(long_night(7, Program { lanes: 1200, ..BOOKS }, 900), 1);
    scenario.nights[0].banks[0].books[1].0 = seconds(90);
    scenario.nights[0].banks[1..4].iter_mut().for_each(|bank| bank.books.truncate(1));
    let mut world = World::new(scenario);
    world.run_for(seconds(50)).unwrap();
    world.play([Step::Gag(set([4, 5, 6]), Traffic::Dealings)]).unwrap();
    world.run_for(seconds(35)).unwrap();
    assert!((4..7).all(|bank| world.session(0).unwrap().pending_of(bank).is_some()));
    world.play([Step::Crash(set([5, 6]))]).unwrap();
    world.run_for(seconds(120)).unwrap();
    assert!(world.receipted(0, 0) == Some(2), "the correction has no place");
}
