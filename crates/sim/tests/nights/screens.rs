//! Cold nights whose gates run only where opened flags call for them.

use crate::*;
use tidewater_program::Demand;
use tidewater_sim::{Milestone, Mix};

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
fn a_new_attempt_begins_with_the_sure_stock_and_counts_again() -> Outcome {
    let mut world = night_of(3);
    world.reach(0, Milestone::Sealed)?;
    let sure = wanted(&world);
    world.run_until(|world| wanted(world) != sure)?;
    world.play([Step::Crash(set([2]))])?;
    world.play(replace(3, Loss::Empty))?;
    world.run_until(|world| world.session(0).unwrap().online.attempt.number == 1)?;
    assert_eq!(wanted(&world), sure);
    world.play([Step::Restart(set([2]))])?;
    world.finish().map(drop)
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

#[test]
fn every_mix_draws_screened_nights_and_they_keep_every_promise() -> Outcome {
    let mixes = <Mix as clap::ValueEnum>::value_variants();
    // Only a warm night has a refill, and that mix has no other night.
    for &mix in mixes.iter().filter(|&&mix| mix != Mix::Refills) {
        let has_screens = |scenario: &Scenario| {
            scenario
                .nights
                .iter()
                .any(|night| night.cold && night.program.screens && night.program.lanes > 1)
        };
        let drawn = (0..1000).map(|seed| Scenario::draw(seed, mix, 4..=4)).find(has_screens);
        let scenario = drawn.unwrap_or_else(|| panic!("{mix:?} draws no screens"));
        World::new(scenario).finish().inspect_err(|_| eprintln!("in {mix:?}"))?;
    }
    Ok(())
}
