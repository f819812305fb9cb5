//! Cold nights whose gates run only where opened flags call for them.

use crate::*;
use tidewater_program::Demand;
use tidewater_sim::{Filer, Milestone, Mix, Night};

const SCREENED: Program = Program { lanes: 24, screens: true, ..SUMS };

fn cold(mut scenario: Scenario) -> Scenario {
    scenario.nights[0].cold = true;
    scenario
}

/// The bytes of stock that the ledger wants made for the night, while that is open.
fn wanted(world: &World) -> Option<u64> {
    world.session(0).map(|night| night.wanted().bytes())
}

/// A night in which every bank files this figure in every lane.
fn night_of(figure: i128) -> World {
    let mut scenario = cold(Scenario::calm(4, 1, &[SCREENED]));
    let books = scenario.nights[0].banks.iter_mut().flat_map(|bank| &mut bank.books);
    books.for_each(|(_, book)| book[1..].fill(figure));
    World::new(scenario)
}

#[test]
fn stock_is_made_only_for_the_gates_that_run() -> Outcome {
    let mut compared = Vec::new();
    for (figure, passes_screens) in [(-1, false), (3, true)] {
        let mut world = night_of(figure);
        world.reach(0, Milestone::Sealed)?;
        let terms = world.session(0).unwrap().terms.clone();
        let (most, sure) = (terms.demand.bytes(), terms.demand.bytes() - terms.screened.bytes());
        assert_eq!(wanted(&world), Some(sure));
        let mut made = Demand::default();
        world.run_until(|world| {
            let Some(night) = world.session(0) else { return true };
            made = night.online.attempt.stock.clone();
            false
        })?;
        let is_all_made = terms.demand.iter().all(|(item, count)| made.get(item) >= count);
        assert_eq!((is_all_made, made.bytes() > most / 2), (passes_screens, passes_screens));
        world.finish()?;
        compared.push(world.tally().of("masked values compared"));
    }
    // The check of masks follows the steps behind the screens.
    assert!(compared[1] > 3 * compared[0], "{compared:?}");
    Ok(())
}

#[test]
fn a_party_that_is_away_over_each_count_replays_it_and_is_then_needed() -> Outcome {
    for counts in 0..=2 {
        let mut world = night_of(3);
        world.reach(0, Milestone::Sealed)?;
        for count in 0..=counts {
            if count == counts {
                world.play([Step::Crash(set([3]))])?;
            }
            let before = wanted(&world);
            if count < 2 {
                world.run_until(|world| wanted(world) != before)?;
            }
        }
        world.play([Step::Crash(set([2])), Step::Restart(set([3]))])?;
        world.finish()?;
    }
    Ok(())
}

#[test]
fn all_parties_restart_after_each_count() -> Outcome {
    let mut world = night_of(3);
    world.reach(0, Milestone::Sealed)?;
    for _ in 0..2 {
        let before = wanted(&world);
        world.run_until(|world| wanted(world) != before)?;
        world.play([Step::Crash(everyone(4)), Step::Restart(everyone(4))])?;
    }
    assert_eq!(world.finish()?.tally.of("new attempts"), 0);
    Ok(())
}

#[test]
fn a_new_attempt_makes_at_once_what_the_last_had_counted() -> Outcome {
    let mut world = night_of(3);
    world.reach(0, Milestone::Sealed)?;
    let sure = wanted(&world);
    world.run_until(|world| wanted(world) != sure)?;
    let counted = wanted(&world);
    world.play([Step::Crash(set([2]))])?;
    world.play(replace(3, Loss::Empty))?;
    world.run_until(|world| world.session(0).unwrap().online.attempt.number == 1)?;
    assert!(wanted(&world) >= counted && counted > sure);
    world.play([Step::Restart(set([2]))])?;
    world.finish().map(drop)
}

/// Seven and two of sixteen are about the shares of 45 and 12 among 100. Its books travel in
/// pieces.
#[test]
fn a_night_of_sixteen_that_loses_seven_behind_a_screen_stalls_and_ends_once_two_return() -> Outcome
{
    let mut scenario =
        cold(Scenario::calm(16, 1, &[Program { lanes: 16, bulky: true, ..SCREENED }]));
    let books = scenario.nights[0].banks.iter_mut().flat_map(|bank| &mut bank.books);
    // As in a register, most lanes are unheld.
    let figures = [1, 0, 0, 0].repeat(4);
    books.for_each(|(_, book)| book[1..].copy_from_slice(&figures));
    let mut world = World::new(scenario);
    world.reach(0, Milestone::Sealed)?;
    let sure = wanted(&world);
    world.run_until(|world| wanted(world) != sure)?;
    for returning in [set([]), set([9])] {
        world.play([if returning.is_empty() {
            Step::Crash(set(9..16))
        } else {
            Step::Restart(returning)
        }])?;
        world.run_for(seconds(60))?;
        assert!((0..9).all(|party| world.delivery(party, 0).is_none()));
    }
    world.play([Step::Restart(set([10]))])?;
    world.run_for(seconds(120))?;
    assert!((0..11).all(|party| world.delivery(party, 0).is_some()));
    world.play([Step::Restart(set(11..16))])?;
    let tally = world.finish()?.tally;
    assert!(tally.of("pieces dealt") > 0 && tally.of("screened nights compared") > 0, "{tally:?}");
    Ok(())
}

#[test]
fn screens_meet_a_correction_filers_readers_a_kept_night_and_old_and_tight_disks() -> Outcome {
    for encrypts in [false, true] {
        let mut scenario = cold(long_night(4, Program { private: true, ..SCREENED }, 90));
        scenario.encrypts = encrypts;
        let night = &mut scenario.nights[0];
        // The draft would leave every screen empty.
        for bank in &mut night.banks {
            bank.books = vec![(seconds(0), vec![-1; 25]), (seconds(20), vec![3; 25])];
            (1..).zip(&mut bank.books).for_each(|(tag, (_, book))| book[0] = tag);
        }
        night.filers = (0..2).map(|seat| Filer::honest(seat, SCREENED.lanes, [1])).collect();
        (night.readers, night.kept.seconds) = (1, Some(100_000));
        scenario.add_query(&[1], Some(0));
        let mut world = World::new(scenario);
        world.play([Step::Cramp(set([0])), Step::Backup(3)])?;
        world.reach(0, Milestone::Opened)?;
        let sure = wanted(&world);
        world.run_until(|world| wanted(world) != sure)?;
        assert!(wanted(&world) > sure);
        world.play(replace(3, Loss::Old))?;
        world.finish()?;
        assert_eq!(tags(&mut world, 0), [2; 4]);
    }
    Ok(())
}

/// A cold night of long books, which all may correct at once, after 120 s. It is sealed after 300 s.
fn borrowing_night(borrowed_mib: u32, corrects: bool) -> World {
    let program = Program { lanes: 1200, wide: true, bulky: true, products: true, ..SUMS };
    let mut scenario =
        Scenario { borrowed_mib, is_frugal: true, ..cold(long_night(7, program, 300)) };
    for bank in scenario.nights[0].banks.iter_mut().filter(|_| corrects) {
        bank.books.push((seconds(120), [&[2], &bank.books[0].1[1..]].concat()));
    }
    World::new(scenario)
}

/// The most that party 0 holds until the seal of a [`borrowing_night`].
fn peak_disk(borrowed_mib: u32, corrects: bool) -> Outcome<usize> {
    let (mut world, mut peak) = (borrowing_night(borrowed_mib, corrects), 0);
    world.reach(0, Milestone::Opened)?;
    while world.now() < seconds(290) {
        peak = peak.max(world.disk(0).size());
        world.run_for(ms(50))?;
    }
    let is_narrowed = world.session(0).unwrap().preprocessing.is_narrowed;
    assert_eq!(is_narrowed, corrects && borrowed_mib > 0);
    world.finish()?;
    assert_eq!(tags(&mut world, 0), [1 + i128::from(corrects); 7]);
    Ok(peak)
}

#[test]
fn a_borrowed_window_and_corrections_never_fill_the_disk_together() -> Outcome {
    let borrowed = 3 * 352;
    let (neither, corrections) = (peak_disk(0, false)?, peak_disk(0, true)?);
    let (stock, both) = (peak_disk(borrowed, false)?, peak_disk(borrowed, true)?);
    let (least, most) = (corrections.min(stock), corrections.max(stock));
    // Each takes much by itself, and the two together take little more than the larger.
    let peaks = [neither, corrections, stock, both];
    assert!(least > neither + neither / 8 && both < most + (least - neither) / 2, "{peaks:?}");
    Ok(())
}

/// The simulator's stock is small beside a real window, so approval's figure would hold all of it. The disks here have
/// only what approval reserves for the books, and what the least window has been seen to take.
#[test]
fn a_window_narrows_in_time_on_the_least_disk_while_liars_ack_nothing_and_all_correct() -> Outcome {
    let program = Program { lanes: 1200, wide: true, bulky: true, products: true, ..SUMS };
    let night = |borrowed_mib| Scenario {
        borrowed_mib,
        is_frugal: true,
        ..cold(long_night(7, program, 300))
    };
    let mut bare = night(0);
    bare.nights[0].banks.iter_mut().skip(1).for_each(|bank| bank.books[0].0 = seconds(200));
    let (mut world, mut least_window) = (World::new(bare), 0);
    while world.now() < seconds(150) {
        world.run_for(ms(50))?;
        least_window = least_window.max(world.disk(1).size() as u64);
    }
    assert!(!world.session(0).unwrap().online.attempt.tape.is_empty());

    let mut scenario = with_liars(night(3 * 352), set([5, 6]), How::WithheldAcks);
    for bank in &mut scenario.nights[0].banks {
        bank.books[0].0 = seconds(60);
        bank.books.push((seconds(150), [&[2], &bank.books[0].1[1..]].concat()));
    }
    let needs = scenario.limits().compile(&scenario.proposal(0), 7).unwrap().disk_needs(true);
    let (mut world, mut peak, mut blobs) = (World::new(scenario), 0, 0);
    world.reach(0, Milestone::Opened)?;
    while world.now() < seconds(290) {
        world.run_for(ms(50))?;
        peak = (0..5).fold(peak, |peak, party| peak.max(world.disk(party).size() as u64));
        blobs =
            blobs.max(world.session(0).unwrap().accepted().map(|book| book.dispersed.len()).sum());
    }
    assert!(world.session(0).unwrap().preprocessing.is_narrowed && blobs > 0);
    assert!(peak <= needs.full + least_window, "{peak} bytes, beside {least_window} and {needs:?}");
    world.finish()?;
    assert_eq!(tags(&mut world, 0)[..5], [2; 5]);
    Ok(())
}

#[test]
fn no_lie_spoils_a_screened_night() -> Outcome {
    for how in How::ALL.into_iter().filter(|how| how.needs_no_outsider()) {
        let night = cold(long_night(4, Program { lanes: 6, ..SCREENED }, 8));
        World::new(with_liars(night, set([3]), how))
            .finish()
            .inspect_err(|_| eprintln!("with {how}"))?;
    }
    Ok(())
}

/// Runs the first few scenarios of a mix that have such a night, until one of them has taken this path.
fn assert_reached(mix: Mix, path: &str, fits: impl Fn(&Night) -> bool) -> Outcome {
    let drawn = (0..1000).map(|seed| Scenario::draw(seed, mix, 4..=4));
    for scenario in drawn.filter(|scenario| scenario.nights.iter().any(&fits)).take(5) {
        let report = World::new(scenario).finish().inspect_err(|_| eprintln!("in {mix:?}"))?;
        if report.tally.of(path) > 0 {
            return Ok(());
        }
    }
    panic!("{mix:?} has no {path}");
}

fn mixes_but(other: Mix) -> impl Iterator<Item = Mix> {
    <Mix as clap::ValueEnum>::value_variants().iter().copied().filter(move |mix| *mix != other)
}

/// Only a warm night has a refill, and that mix has no other night.
#[test]
fn every_mix_draws_screened_nights_and_the_check_of_masks_follows_them_to_their_end() -> Outcome {
    let has_screens =
        |night: &Night| night.cold && night.program.screens && night.program.lanes > 1;
    mixes_but(Mix::Refills)
        .try_for_each(|mix| assert_reached(mix, "screened nights compared", has_screens))
}

#[test]
fn every_mix_deals_books_in_pieces() -> Outcome {
    let is_long = |night: &Night| night.program.lanes == 100;
    mixes_but(Mix::Whole).try_for_each(|mix| assert_reached(mix, "pieces dealt", is_long))
}
