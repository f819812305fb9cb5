//! More sessions than the ledger has places for, or than a party has room for.

use crate::{
    waiting_books::{least_disk, needs, on_disks},
    *,
};
use tidewater_protocol::{Command, Limits, MAX_SESSIONS, Refusal, ledger::Session};

/// Nights that open together, and are all filed for after a minute. The first has the last claim to
/// a place, and seals while the others have them all.
fn crowd(count: u64) -> Scenario {
    let mut scenario = Scenario::calm(4, 1, &vec![PRODUCTS; count as usize]);
    for (night, nth) in scenario.nights.iter_mut().zip(0..) {
        night.follows = false;
        night.cutoff = if nth == 0 { Cutoff::Manual } else { Cutoff::At(300 - 5 * nth) };
        for bank in &mut night.banks {
            bank.books[0].0 = seconds(60);
        }
    }
    scenario
}

/// Runs every night, and returns the most sessions that `counts` held for at once.
fn most_at_once(
    world: &mut World,
    nights: usize,
    counts: impl Fn(&Session) -> bool,
) -> Result<usize, Breach> {
    let mut most = 0;
    world.run_until(|world| {
        let sessions = world.ledger().sessions.values().filter(|it| it.done.is_empty());
        most = most.max(sessions.filter(|session| counts(session)).count());
        world.ledger().record.sealed == nights as u64 && world.ledger().sessions.is_empty()
    })?;
    world.finish()?;
    for night in 0..nights {
        assert_eq!(tags(world, night), [1; 4], "every book counts");
    }
    Ok(most)
}

fn has_stock_at(party: Party, session: &Session) -> bool {
    let lots = session.preprocessing.lots.values().flat_map(|lot| lot.dealings.values());
    lots.into_iter().any(|id| session.avss.dealings[id].acks.contains(party))
}

/// A disk for this many halves of the first night.
fn disk_for(scenario: &Scenario, halves: u64) -> Resources {
    let needs = Limits::tiny().compile(&scenario.proposal(0), 4).unwrap().footprint();
    Resources { disk: Some(needs.disk * halves / 2), ..Resources::default() }
}

/// The least disk for the books of all its nights, and so many of their stocks.
fn for_books_and_stocks(scenario: &Scenario, stocks: u64) -> Resources {
    let needs = needs(scenario);
    let disk = scenario.nights.len() as u64 * needs.full + stocks * needs.run;
    Resources { disk: Some(disk), ..Resources::default() }
}

fn world_with(scenario: Scenario, small: PartySet, resources: &Resources) -> World {
    let mut world = World::new(scenario);
    small.iter().for_each(|party| world.tell(party, Input::Resources(resources.clone())));
    world
}

#[test]
fn a_backlog_of_nights_makes_stock_for_only_so_many_at_once() -> Outcome {
    let has_lots = |session: &Session| !session.preprocessing.lots.is_empty();
    assert_eq!(most_at_once(&mut World::new(crowd(12)), 12, has_lots)?, MAX_SESSIONS);
    Ok(())
}

#[test]
fn small_disks_hold_only_the_stock_that_fits_and_every_night_runs() -> Outcome {
    for alerts in [false, true] {
        for small in [set([0]), everyone(4)] {
            let mut scenario = crowd(6);
            scenario.nights.iter_mut().for_each(|night| night.program.alerts = alerts);
            let at_once = |resources: Resources| {
                let mut world = on_disks(scenario.clone(), small, resources.disk.unwrap());
                most_at_once(&mut world, 6, |session| has_stock_at(0, session))
            };
            // Stock that was made while there were no books gives way to them.
            assert_eq!(at_once(disk_for(&scenario, 5))?, 2);
        }
    }
    Ok(())
}

#[test]
fn memory_for_one_night_is_spent_on_one_ahead_of_the_seals() -> Outcome {
    let needs = Limits::tiny().compile(&crowd(1).proposal(0), 4).unwrap().footprint();
    let resources =
        Resources { memory: Some(needs.memory_with_faults() * 3 / 2), ..Resources::default() };
    let mut world = world_with(crowd(3), everyone(4), &resources);
    let is_ahead = |session: &Session| !session.is_sealed() && has_stock_at(0, session);
    assert_eq!(most_at_once(&mut world, 3, is_ahead)?, 1);
    Ok(())
}

#[test]
fn a_night_whose_terms_would_not_fit_beside_an_open_one_is_refused() -> Outcome {
    let mut scenario = crowd(3);
    let unapproved = scenario.nights[1..].iter_mut().flat_map(|night| &mut night.banks);
    unapproved.for_each(|bank| bank.approves = None);
    let later = || Command::Approve(scenario.proposal(2), Revision::FIRST);
    let mut world = on_disks(scenario.clone(), set([0]), least_disk(&scenario, 0) - 1);
    world.run_for(seconds(30))?;
    // The terms of one more night always fit.
    world.command(0, Command::Approve(scenario.proposal(1), Revision::FIRST)).unwrap();
    let refusal: Refusal = world.command(0, later()).map(drop).unwrap_err();
    assert!(refusal.to_string().contains("beside the sessions that are open"), "{refusal}");
    world.run_until(|world| world.status(0).unwrap().disk_charged == 0)?;
    assert!(world.delivery(0, 0).is_some() && world.command(0, later()).is_ok());
    Ok(())
}

/// Party 0 holds the stock of a night that stays open. The others open a second one without its
/// approval.
fn beside_an_unapproved_night(resources: &Resources) -> Result<World, Breach> {
    let mut scenario = crowd(2);
    scenario.nights[0].banks.iter_mut().for_each(|bank| bank.cuts_off = seconds(3600));
    scenario.nights[1].cutoff = Cutoff::At(120);
    scenario.nights[1].banks.iter_mut().for_each(|bank| bank.approves = Some(seconds(30)));
    scenario.nights[1].banks[0].approves = None;
    scenario.nights[1].banks[0].books.clear();
    let mut world = world_with(scenario, set([0]), resources);
    world.run_for(seconds(90))?;
    let [first, second] = [0, 1].map(|night| world.session(night).unwrap());
    assert!(has_stock_at(0, first) && !has_stock_at(0, second) && !second.is_sealed());
    Ok(world)
}

/// The world of a night that party 0 has not approved. The others need party 0 for it, as party 3
/// dies.
fn needed_for_an_unapproved_night(resources: &Resources) -> Result<World, Breach> {
    let mut world = beside_an_unapproved_night(resources)?;
    world.play([Step::Crash(set([3]))])?;
    Ok(world)
}

#[test]
fn the_first_sealed_night_gets_memory_without_the_banks_approval() -> Outcome {
    let needs = Limits::tiny().compile(&crowd(1).proposal(0), 4).unwrap().footprint();
    let resources =
        Resources { memory: Some(needs.memory_with_faults() * 3 / 2), ..disk_for(&crowd(1), 5) };
    let mut world = needed_for_an_unapproved_night(&resources)?;
    world.run_for(seconds(200))?;
    assert!(!world.session(0).unwrap().is_sealed());
    assert!((0..3).all(|party| world.delivery(party, 1).is_some()), "it has no result");
    Ok(())
}

#[test]
fn a_night_that_does_not_fit_alone_runs_once_disk_is_freed() -> Outcome {
    let mut world = needed_for_an_unapproved_night(&for_books_and_stocks(&crowd(2), 1))?;
    world.tell(0, Input::Resources(disk_for(&crowd(1), 1)));
    world.run_for(seconds(200))?;
    assert!(world.session(1).is_some_and(|night| !has_stock_at(0, night)));
    world.tell(0, Input::Resources(disk_for(&crowd(1), 5)));
    world.run_for(seconds(200))?;
    assert!((0..3).all(|party| world.delivery(party, 1).is_some()), "it has no result");
    Ok(())
}

fn cut_off_the_open_night(world: &mut World) {
    let name = world.session(0).unwrap().terms.name.clone();
    (0..3)
        .for_each(|bank| assert!(world.command(bank, Command::CutOff(name.clone(), None)).is_ok()));
}

/// Runs until a night's result is at three parties. Party 0 never has the stock of two nights.
fn run_with_stock_for_one(world: &mut World, night: usize) -> Outcome {
    world.run_until(|world| {
        let sessions = world.ledger().sessions.values().filter(|it| it.done.is_empty());
        assert!(sessions.filter(|it| has_stock_at(0, it)).count() <= 1, "the disk is overfilled");
        (0..3).all(|party| world.delivery(party, night).is_some())
    })
}

#[test]
fn the_first_sealed_night_gets_disk_without_the_banks_approval() -> Outcome {
    let mut world = needed_for_an_unapproved_night(&for_books_and_stocks(&crowd(2), 1))?;
    run_with_stock_for_one(&mut world, 1)?;
    assert!(!world.session(0).unwrap().is_sealed(), "it waited for the open night");
    cut_off_the_open_night(&mut world);
    run_with_stock_for_one(&mut world, 0)
}

#[test]
fn a_night_that_sealed_later_gives_its_stock_up_too() -> Outcome {
    let mut world = needed_for_an_unapproved_night(&for_books_and_stocks(&crowd(2), 1))?;
    world.run_until(|world| world.ledger().record.sealed == 1)?;
    cut_off_the_open_night(&mut world);
    world.run_until(|world| world.session(0).unwrap().outcome.is_some())?;
    assert!(world.session(1).unwrap().outcome.is_none());
    run_with_stock_for_one(&mut world, 0)
}

#[test]
fn no_stock_is_given_up_for_a_member_that_the_night_can_do_without() -> Outcome {
    let mut world = beside_an_unapproved_night(&for_books_and_stocks(&crowd(2), 1))?;
    let attempt = world.session(0).unwrap().online.attempt.id;
    world.run_until(|world| world.session(1).unwrap().preprocessing.wants_way == set([0]))?;
    world.run_for(seconds(200))?;
    assert!(world.delivery(0, 1).is_some());
    assert_eq!(world.session(0).unwrap().online.attempt.id, attempt);
    Ok(())
}

/// So many nights that are all filed for at once, and cut off after ten minutes, on a disk for one and so many
/// quarters of another. It gives the books that party 0 holds meanwhile.
fn books_held(nights: usize, small: PartySet, quarters: u64) -> Outcome<usize> {
    let sums = Program { lanes: 1200, wide: true, bulky: true, ..SUMS };
    let mut scenario = Scenario::calm(4, 1, &vec![sums; nights]);
    // Books that travel whole complete together, so a seal that is overdue leaves none behind.
    scenario.has_short_books = true;
    for night in &mut scenario.nights {
        night.follows = false;
        night.banks.iter_mut().for_each(|bank| bank.cuts_off = seconds(600));
    }
    let needs = needs(&scenario);
    let disk = least_disk(&scenario, 0) + quarters * (needs.full - needs.empty) / 4;
    let mut world = on_disks(scenario, small, disk);
    world.run_for(seconds(300))?;
    let books = world.ledger().sessions.values().flat_map(Session::accepted);
    let held = books.filter(|book| book.acks.contains(0) && !book.seeded.contains(0)).count();
    let each = tidewater_algebra::ring::bytes(&world.session(0).unwrap().terms.shared);
    let stored = tidewater_program::Footprint::stored((held * each) as u64);
    // A book seeds one party of the four.
    assert!((3 * nights * each) as u64 + needs.whole() > disk, "all the books would fit");
    assert!(
        stored + needs.whole() <= disk,
        "{held} books take {stored} of {disk}, beside {needs:?}"
    );
    world.finish()?;
    (0..nights).for_each(|night| assert_eq!(tags(&mut world, night), [1; 4], "every book counts"));
    Ok(held)
}

#[test]
fn the_books_of_waiting_nights_take_only_the_disk_that_one_night_leaves() -> Outcome {
    for small in [set([0]), everyone(4)] {
        let held = books_held(12, small, 4)?;
        assert!(held > 0, "it took none");
    }
    Ok(())
}

#[test]
fn the_books_of_several_nights_do_not_take_a_disk_to_its_last_byte() -> Outcome {
    for small in [set([0]), everyone(4)] {
        let held = books_held(16, small, 7)?;
        assert!(held >= 10, "it took only {held}");
    }
    Ok(())
}
