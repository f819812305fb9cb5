//! The books of nights that wait, on the least disks that the budget admits them to. The world checks
//! after every turn that no party holds more than its disk.

use crate::*;
use tidewater_program::DiskNeeds;
use tidewater_protocol::{Command, ledger::Dealing};

/// A program whose disk is mostly books.
pub const BOOKS: Program = Program { lanes: 6000, wide: true, bulky: true, ..SUMS };

/// Nights with these cut-offs, which all banks approve at once and file for after so many seconds.
pub fn nights(times: &[(u64, u64)]) -> Scenario {
    let mut scenario = Scenario::calm(4, 1, &vec![BOOKS; times.len()]);
    for (night, &(cutoff, filed)) in scenario.nights.iter_mut().zip(times) {
        night.follows = false;
        night.cutoff = Cutoff::At(cutoff);
        night.banks.iter_mut().for_each(|bank| bank.books[0].0 = seconds(filed));
    }
    scenario
}

pub fn needs(scenario: &Scenario) -> DiskNeeds {
    scenario.limits().compile(&scenario.proposal(0), 4).unwrap().disk_needs(false)
}

/// The disk for one of its nights, beside the terms of the others and so many of their books. No night is admitted
/// without room for the terms of one more.
pub fn least_disk(scenario: &Scenario, books: u64) -> u64 {
    let needs = needs(scenario);
    needs.whole()
        + (scenario.nights.len() as u64 - 1).max(1) * needs.empty
        + books * needs.banks_book
}

/// The `small` parties have this disk. If they are two or more, that is the budget.
pub fn on_disks(scenario: Scenario, small: PartySet, disk: u64) -> World {
    let mut world = World::new(scenario);
    small.iter().for_each(|party| world.set_disk(party, disk));
    world
}

pub fn on_least_disks(scenario: Scenario, small: PartySet, books: u64) -> World {
    let disk = least_disk(&scenario, books);
    on_disks(scenario, small, disk)
}

fn has_result(world: &mut World, night: usize) -> bool {
    (0..3).all(|party| world.delivery(party, night).is_some())
}

pub fn run_to_result(world: &mut World, night: usize) -> Outcome {
    let limit = world.now() + seconds(900);
    world.run_until(|world| {
        assert!(world.now() < limit, "it has no result");
        has_result(world, night)
    })
}

/// Whether a bank's status says that a night waits for the budget.
fn waits_for_disk(world: &World, bank: Party, night: usize) -> bool {
    let status = world.status(bank).unwrap();
    let night = status.sessions.iter().find(|it| it.name == Scenario::name(night)).unwrap();
    night.stall.as_ref().is_some_and(|stall| stall.reason.contains("disk budget"))
}

#[test]
fn the_books_of_a_late_night_do_not_keep_out_those_of_the_next() -> Outcome {
    for (small, filed) in [(set([0, 1]), 2), (everyone(4), 1)] {
        let mut scenario = nights(&[(60, 10), (200, 100)]);
        scenario.nights[0].banks[..4 - filed].iter_mut().for_each(|bank| bank.books.clear());
        let mut world = on_least_disks(scenario, small, filed as u64);
        world.run_for(seconds(90))?;
        assert_eq!(world.session(0).unwrap().accepted().count(), filed);
        world.run_for(seconds(170))?;
        assert!(has_result(&mut world, 1), "it has no result");
        assert_eq!(tags(&mut world, 1), [1; 4], "every book counts");
    }
    Ok(())
}

#[test]
fn early_books_for_a_later_night_leave_the_disk_that_an_earlier_one_needs() -> Outcome {
    let scenario = nights(&[(120, 60), (600, 10)]);
    let for_both = needs(&scenario).whole() + needs(&scenario).full;
    for disk in [least_disk(&scenario, 0), for_both - 1, for_both] {
        let mut world = on_disks(scenario.clone(), everyone(4), disk);
        world.run_for(seconds(100))?;
        let early = world.session(1).map_or(0, |night| night.accepted().count());
        assert_eq!(early, if disk == for_both { 4 } else { 0 });
        assert_eq!(waits_for_disk(&world, 0, 1), disk < for_both);
        world.play([Step::Crash(set([3]))])?;
        world.run_for(seconds(120))?;
        assert!(has_result(&mut world, 0), "it has no result on {disk} bytes");
        run_to_result(&mut world, 1)?;
    }
    Ok(())
}

/// With the disk for both nights' books, the second overtakes. With less, it takes none before its turn.
#[test]
fn a_night_that_overtakes_another_runs_or_waits_before_any_receipt() -> Outcome {
    let mut scenario = nights(&[(600, 10), (120, 60)]);
    scenario.nights[1].banks.iter_mut().for_each(|bank| bank.approves = Some(seconds(40)));
    scenario.nights[1].banks[0].approves = None;
    scenario.nights[1].banks[0].books.clear();
    let for_both = needs(&scenario).whole() + needs(&scenario).full;
    for seed in 1..4 {
        let scenario = Scenario { seed, ..scenario.clone() };
        let mut world = on_disks(scenario.clone(), everyone(4), for_both);
        world.run_for(seconds(100))?;
        world.play([Step::Crash(set([3]))])?;
        world.run_for(seconds(300))?;
        assert!(has_result(&mut world, 1), "it has no result");

        let mut world = on_least_disks(scenario, everyone(4), 0);
        world.run_for(seconds(400))?;
        assert!(world.session(1).is_none() && waits_for_disk(&world, 1, 1));
        run_to_result(&mut world, 1)?;
        assert_eq!([0, 1].map(|night| tags(&mut world, night)), [[1; 4], [0, 1, 1, 1]]);
    }
    Ok(())
}

/// 48 nights, of which bank 1 files for the first seven, and a book for bank 0.
fn waiting_nights() -> (Scenario, Vec<i128>) {
    let mut scenario = nights(&[(3600, 120); 48]);
    let mut figures = scenario.nights[0].banks[0].books[0].1.clone();
    figures[1..].iter_mut().for_each(|amount| *amount += 1_000_000);
    for (night, nth) in scenario.nights.iter_mut().zip(0..) {
        night.banks.iter_mut().for_each(|bank| bank.approves = Some(seconds(2 * nth)));
        let idle = night.banks.iter_mut().enumerate().filter(|(bank, _)| *bank != 1 || nth >= 7);
        idle.for_each(|(_, bank)| bank.books.clear());
    }
    (scenario, figures)
}

/// Bank 0 files for all of those that it can approve.
#[test]
fn a_banks_own_figures_for_waiting_nights_stay_within_its_disk() -> Outcome {
    let (scenario, figures) = waiting_nights();
    for approved in [48, 9] {
        let disk = needs(&scenario).whole() + (approved as u64 - 1) * needs(&scenario).empty;
        let mut world = on_disks(scenario.clone(), everyone(4), disk);
        if approved < 48 {
            world.allow_refused_approvals();
        }
        world.run_for(seconds(100))?;
        // Bank 1 then seeds party 3, and not party 0.
        world.play([Step::Crash(set([3]))])?;
        world.run_for(seconds(40))?;
        let filed = (0..48).filter(|night| world.submit(0, *night, 2, figures.clone()).is_ok());
        assert_eq!(filed.count(), approved);
        world.run_for(seconds(60))?;
        // Such disks hold no book of a night that no quorum submits for.
        assert!(world.ledger().sessions.values().all(|night| !night.has_receipts()));
        world.submit(2, 0, 2, figures.clone()).unwrap();
        world.run_for(seconds(60))?;
        assert!(world.ledger().sessions.values().any(|night| night.accepted_of(0).is_some()));
    }
    Ok(())
}

/// The bank may refuse to approve a night, but files in each that the others have opened.
#[test]
fn a_banks_own_figures_stay_within_a_lone_small_disk() -> Outcome {
    let (scenario, figures) = waiting_nights();
    let disk = needs(&scenario).whole() + 8 * needs(&scenario).empty;
    let mut world = on_disks(scenario, set([0]), disk);
    world.allow_refused_approvals();
    world.play([Step::Wait(seconds(100)), Step::Crash(set([3])), Step::Wait(seconds(40))])?;
    (0..48).for_each(|night| _ = world.submit(0, night, 2, figures.clone()).unwrap());
    // It counts among the t, so no receipt is owed while another member is down.
    world.play([Step::Wait(seconds(60)), Step::Restart(set([3]))])?;
    world.run_until(|world| world.ledger().sessions.values().all(|it| it.accepted_of(0).is_some()))
}

/// So many nights in which only two banks file, and then one in which all do.
fn after_late_nights(cutoffs: impl IntoIterator<Item = u64>) -> Scenario {
    let times = Vec::from_iter(cutoffs.into_iter().map(|cutoff| (cutoff, 10)).chain([(300, 200)]));
    let mut scenario = nights(&times);
    for night in &mut scenario.nights[..times.len() - 1] {
        night.banks[..2].iter_mut().for_each(|bank| bank.books.clear());
    }
    scenario
}

#[test]
fn late_nights_cost_the_next_only_their_books() -> Outcome {
    for cutoffs in [vec![60, 80, 100, 120, 140], vec![60; 13]] {
        for small in [set([0, 1]), everyone(4)] {
            let late = cutoffs.len();
            let mut world =
                on_least_disks(after_late_nights(cutoffs.clone()), small, 2 * late as u64);
            run_to_result(&mut world, late)?;
            assert_eq!(tags(&mut world, late), [1; 4], "every book counts");
            assert!((0..late).all(|night| world.receipted(3, night).is_some()));
        }
    }
    Ok(())
}

#[test]
fn a_late_night_gets_no_receipt_that_would_leave_the_next_one_byte_short() -> Outcome {
    let scenario = after_late_nights([60, 80]);
    let disk = least_disk(&scenario, 4) - 1;
    let mut world = on_disks(scenario, everyone(4), disk);
    run_to_result(&mut world, 2)?;
    assert_eq!(tags(&mut world, 2), [1; 4], "every book counts");
    assert_eq!(
        [0, 1].map(|night| world.session(night).unwrap().accepted().count()).iter().sum::<usize>(),
        3
    );
    Ok(())
}

#[test]
fn a_night_that_lacks_one_byte_says_so_and_runs_after_a_cancel_or_on_a_larger_budget() -> Outcome {
    for cancels in [false, true] {
        let scenario = after_late_nights([60, 80]);
        let disk = least_disk(&scenario, 4);
        let mut world = on_disks(scenario, everyone(4), disk);
        let books =
            |world: &World| world.ledger().sessions.values().flat_map(|it| it.accepted()).count();
        world.run_until(|world| books(world) == 4)?;
        (0..4).for_each(|bank| world.set_disk(bank, disk - 1));
        world.run_for(seconds(240) - world.now())?;
        for bank in 0..3 {
            world.run_for(seconds(10))?;
            assert!(waits_for_disk(&world, 0, 2) && world.session(2).is_none());
            match cancels {
                true => drop(world.command(bank, Command::cancel(Scenario::name(0))).unwrap()),
                false => world.set_disk(bank, disk),
            }
        }
        run_to_result(&mut world, 2)?;
        assert_eq!(tags(&mut world, 2), [1; 4], "every book counts");
    }
    Ok(())
}

#[test]
fn nights_that_are_filed_together_take_turns_on_disks_for_one() -> Outcome {
    // Seven have twice the books that a disk holds. Of twelve, some would lapse if they counted as empty.
    for (count, seed) in (0..8).map(|seed| (3, seed)).chain([(7, 1), (12, 1)]) {
        let scenario = Scenario { seed, ..nights(&vec![(100, 10); count]) };
        let mut world = on_least_disks(scenario, everyone(4), 0);
        for night in 0..count {
            run_to_result(&mut world, night)?;
            assert_eq!(tags(&mut world, night), [1; 4], "every book counts");
        }
    }
    Ok(())
}

/// The budget holds nothing back here, so only party 0's own guard keeps it within its disk.
#[test]
fn a_lone_small_disk_is_never_overfilled_and_its_banks_books_count() -> Outcome {
    let overtaken = [(700, 10), (700, 10), (700, 10), (200, 60)];
    for times in [&[(120, 60), (600, 10)][..], &overtaken, &[(100, 10); 7]] {
        let mut world = on_least_disks(nights(times), set([0]), 0);
        for night in 0..times.len() {
            run_to_result(&mut world, night)?;
            assert_eq!(tags(&mut world, night), [1; 4], "every book counts");
        }
    }
    Ok(())
}

/// One bank files in thirty holidays' nights. Much later, every other files in each.
#[test]
fn thirty_parked_nights_neither_fill_the_budget_nor_the_disks_once_all_file() -> Outcome {
    let mut scenario = nights(&Vec::from_iter((0..31).map(|day| (10 * day + 8, 400))));
    for (night, day) in scenario.nights.iter_mut().zip(0..) {
        night.banks.iter_mut().for_each(|bank| bank.approves = Some(seconds(10 * day)));
        let punctual = if day < 30 { 3.. } else { 0.. };
        night.banks[punctual].iter_mut().for_each(|bank| bank.books[0].0 = seconds(10 * day));
    }
    let mut world = on_least_disks(scenario, everyone(4), 30);
    world.run_for(seconds(390))?;
    assert!((0..30).all(|night| world.session(night).unwrap().is_parked()));
    assert!(has_result(&mut world, 30), "the working day has no result");
    for night in 0..31 {
        run_to_result(&mut world, night)?;
        assert_eq!(tags(&mut world, night), [1; 4], "every book counts");
    }
    Ok(())
}

#[test]
fn parked_nights_rest_and_wake_for_a_lost_disk_a_book_and_a_cancel() -> Outcome {
    let mut scenario = Scenario::calm(4, 1, &[SUMS; 13]);
    for (night, day) in scenario.nights.iter_mut().zip(0..) {
        (night.follows, night.cutoff) = (false, Cutoff::At(5 * day + 3));
        night.banks.iter_mut().for_each(|bank| bank.approves = Some(seconds(5 * day)));
        let late = seconds(if day == 5 { 152 } else { 1000 });
        night.banks[..3].iter_mut().for_each(|bank| bank.books[0].0 = late);
    }
    let mut world = World::new(scenario);
    let resting = |world: &World| [0, 1, 2, 3].map(|party| world.status(party).unwrap().resting);
    world.run_for(seconds(90))?;
    assert_eq!(resting(&world), [12; 4]);
    world.play(replace(1, Loss::Empty))?;
    world.run_for(seconds(60))?;
    assert!(world.status(1).unwrap().caught_up);
    for bank in 0..3 {
        world.command(bank, Command::cancel(Scenario::name(7))).unwrap();
    }
    world.run_for(seconds(10))?;
    assert!(has_result(&mut world, 5) && world.session(7).is_none());
    assert_eq!(resting(&world), [10; 4]);
    Ok(())
}

/// Runs for 80 s, with party 3 away at first and party 2 later. If bank 3 files last, no book seeds
/// party 0, and all need it.
pub fn fill_party_0(world: &mut World) {
    for away in [set([3]), set([2])] {
        world.play([Step::Crash(away)]).unwrap();
        world.run_for(seconds(35)).unwrap();
        world.play([Step::Restart(away)]).unwrap();
        world.run_for(seconds(5)).unwrap();
    }
    let is_held = |book: &&Dealing| book.acks.contains(0) && !book.seeded.contains(0);
    let mut nights = world.ledger().sessions.values();
    assert!(nights.any(|night| night.accepted().filter(is_held).count() == 4));
}

/// The receipts of so many nights need party 0. Then another night would overtake them, and needs it too.
fn overtake_nights_that_needed_party_0(earlier: usize, seed: u64) -> Outcome {
    let mut scenario = nights(&[vec![(700, 10); earlier], vec![(200, 60)]].concat());
    scenario.seed = seed;
    let later = &mut scenario.nights[earlier].banks;
    later.iter_mut().for_each(|bank| bank.approves = Some(seconds(90)));
    later[0].approves = None;
    later[0].books.clear();
    scenario.nights[..earlier].iter_mut().for_each(|night| night.banks[3].books[0].0 = seconds(60));
    let for_all = needs(&scenario).whole() + earlier as u64 * needs(&scenario).full;
    for disk in [least_disk(&scenario, 0), for_all - 1, for_all] {
        let mut world = on_disks(scenario.clone(), everyone(4), disk);
        fill_party_0(&mut world);
        world.run_for(seconds(100))?;
        assert_eq!(world.session(earlier).is_some(), disk == for_all);
        world.run_until(|world| {
            world.session(earlier).is_some_and(|it| it.accepted().count() == 3)
        })?;
        world.play([Step::Crash(set([3]))])?;
        run_to_result(&mut world, earlier)?;
        assert!(disk < for_all || world.now() < seconds(480), "it did not overtake");
    }
    Ok(())
}

#[test]
fn a_night_runs_that_overtakes_one_whose_receipts_needed_the_disks_for_one() -> Outcome {
    overtake_nights_that_needed_party_0(1, 1)
}

#[test]
fn a_night_runs_that_overtakes_three_whose_receipts_needed_the_disks_for_one() -> Outcome {
    (1..=3).try_for_each(|seed| overtake_nights_that_needed_party_0(3, seed))
}
