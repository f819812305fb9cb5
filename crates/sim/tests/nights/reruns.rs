//! The same night again and again, with the same books and other randomness.
//!
//! One night cannot show that a single narrow mask served twice, since among thousands of 16-bit values
//! many are equal by chance. But two digits under one mask move together from run to run, and a digit
//! without a mask does not move at all.

use crate::{
    filers::{await_filers, night, wipe},
    *,
};
use tidewater_algebra::ring::{Column, Item, Modulus};
use tidewater_sim::Milestone;

const RUNS: usize = 7;
/// Under one mask, two digits' moves differ by at most this: only small numbers vary with the masks.
/// Chance makes all six moves so close for one pair in 10^14.
const CLOSE: i32 = 128;

/// How far one opened digit has moved from the first run, in each later one.
type Moves = [i32; RUNS - 1];

/// The moves of every digit that `run` shows, in order.
fn moves(run: impl Fn(u64) -> Result<Vec<Column>, Breach>) -> Result<Vec<Moves>, Breach> {
    let prime = Modulus::ring(1).prime() as i32;
    let mut runs = Vec::new();
    for seed in 0..RUNS as u64 {
        let columns = run(seed)?;
        let digits = columns.iter().flat_map(|column| column.view().planes()).flatten();
        runs.push(Vec::from_iter(digits.map(|digit| i32::from(*digit))));
    }
    assert!(runs.iter().all(|run| run.len() == runs[0].len()), "the runs opened other steps");
    let centred = |change: i32| (change + prime / 2).rem_euclid(prime) - prime / 2;
    let of_digit = |at: usize| std::array::from_fn(|run| centred(runs[run + 1][at] - runs[0][at]));
    Ok((0..runs[0].len()).map(of_digit).collect())
}

fn is_still(moves: &Moves) -> bool {
    moves.iter().all(|change| change.abs() <= CLOSE)
}

/// The places of two digits that move together. Some gates add their masks, and others subtract them.
fn twins(all: &[Moves]) -> Option<(usize, usize)> {
    let moving = all.iter().enumerate().filter(|(_, moves)| !is_still(moves));
    let signed = moving.flat_map(|(at, moves)| [(*moves, at), (moves.map(|change| -change), at)]);
    let mut sorted = Vec::from_iter(signed);
    sorted.sort_unstable();
    sorted.iter().enumerate().find_map(|(index, (own, here))| {
        let mut near = sorted[index + 1..].iter().take_while(|(next, _)| next[0] - own[0] <= CLOSE);
        let is_twin = |other: &Moves| is_still(&std::array::from_fn(|run| own[run] - other[run]));
        near.find(|(other, _)| is_twin(other)).map(|(_, there)| (*here, *there))
    })
}

/// The outputs stand still. Everything else has passed the stock, the tape and the machine.
#[test]
fn no_digit_of_any_mask_serves_twice_in_an_evaluation() -> Outcome {
    // With fewer lanes, no lot's narrow items of one kind would serve two steps.
    let program = Program { lanes: 160, squares: true, comparison: true, alerts: true, ..PRODUCTS };
    assert_fresh_masks(long_night(4, program, 5), |item| matches!(item, Item::Digit(_)))
}

#[test]
fn no_digit_of_any_mask_serves_twice_in_the_thrifty_gates() -> Outcome {
    let mut scenario =
        long_night(4, Program { lanes: 160, alerts: true, screens: true, ..SUMS }, 5);
    scenario.nights[0].cold = true;
    // No lane passes a screen, since a rounded value's mask is not uniform in each digit.
    let books = scenario.nights[0].banks.iter_mut().flat_map(|bank| &mut bank.books);
    books.for_each(|(_, book)| book[1..].iter_mut().for_each(|figure| *figure = -figure.abs()));
    assert_fresh_masks(scenario, |item| matches!(item, Item::Blinded { degree: 1, .. }))
}

/// The night must take some stock that `is_tested`.
fn assert_fresh_masks(scenario: Scenario, is_tested: fn(Item) -> bool) -> Outcome {
    let mut all = moves(|seed| {
        let mut world = World::new(Scenario { seed, ..scenario.clone() });
        world.reach(0, Milestone::Sealed)?;
        assert!(world.session(0).unwrap().wanted().iter().any(|(item, _)| is_tested(item)));
        world.finish()?;
        Ok(world.opened())
    })?;
    assert!(all.iter().filter(|moves| !is_still(moves)).count() > 1000);
    assert_eq!(twins(&all), None);

    let last = all.iter().rposition(|moves| !is_still(moves)).unwrap();
    all.push(all[last].map(|change| 1 - change));
    assert!(twins(&all).is_some(), "one mask that serves twice is missed");
    Ok(())
}

/// A wiped bank has its own input repaired, and the filers' total folded again.
#[test]
fn every_digit_of_a_fold_and_of_a_repair_has_a_mask_of_its_own() -> Outcome {
    let all = moves(|seed| {
        let mut world =
            World::new(Scenario { seed, ..night(4, Program { wide: true, ..SUMS }, 1) });
        await_filers(&mut world)?;
        world.reach(0, Milestone::Filed(4))?;
        world.run_for(seconds(5))?;
        wipe(&mut world, 3)?;
        let shown = world.under_lots();
        assert_eq!(shown.len(), 3, "one repair and two folds");
        Ok(shown.concat())
    })?;
    assert!(!all.iter().any(is_still));
    assert_eq!(twins(&all), None);
    Ok(())
}
