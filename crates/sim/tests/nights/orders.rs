//! The banks' standing orders, beside outages, restores, wrong clocks and a change of roster.

use crate::*;
use std::sync::Arc;
use tidewater_protocol::{
    Command,
    orders::{Remark, StandingOrder},
    series::StandingTerms,
};
use tidewater_sim::{
    Mix, campaign,
    orders::{CUTOFF_HOUR, PREFIX, daily, hour, night},
    series::{self, Story},
};

/// Long enough for a clock to be believed, and for every order to act.
const A_WHILE: Duration = ms(120_000);

/// An order that is set on a day, for a program of so many lanes.
fn order(lanes: usize, day: usize) -> Arc<StandingOrder> {
    let job = Program { lanes, ..SUMS }.job().into();
    daily(&StandingTerms { prefix: PREFIX.into(), job, cold: false, publishing: None }, day)
}

/// Four banks at the start of the first day, whose orders the ledger has.
fn with_orders() -> Outcome<World> {
    let mut scenario = Scenario::calm(4, 1, &[SUMS]);
    scenario.nights[0].banks.fill(Default::default());
    let mut world = World::new(scenario);
    world.begin_day(0);
    set_everywhere(&mut world, &order(1, 0), 1)?;
    Ok(world)
}

fn set_everywhere(world: &mut World, order: &Arc<StandingOrder>, revision: u64) -> Outcome {
    for bank in 0..4 {
        world.run_until(|world| world.set_order(bank, order, revision))?;
    }
    world.run_for(A_WHILE)
}

/// Sets these banks' clocks, and lets their orders act.
fn turn_clocks(world: &mut World, banks: PartySet, time: Duration) -> Outcome {
    banks.iter().for_each(|bank| world.set_time(bank, time));
    world.run_for(A_WHILE)
}

/// The names of the nights that a bank's order has approved, once for each time.
fn approved(world: &World, bank: Party) -> Vec<String> {
    world.ordered(bank).iter().map(|approval| approval.proposal.name.clone()).collect()
}

fn takes_books(world: &World, bank: Party, day: usize) -> bool {
    world.status(bank).is_some_and(|status| status.has_approved(&night(day)))
}

fn is_open(world: &World, day: usize) -> bool {
    world.ledger().session_named(&night(day)).is_some()
}

fn remark(world: &World, bank: Party, day: usize) -> Remark {
    world.status(bank).unwrap().orders.remarks.get(&night(day)).cloned().unwrap_or_default()
}

#[test]
fn an_order_approves_a_night_once_when_it_is_due_and_not_again_after_a_restart() -> Outcome {
    let mut world = with_orders()?;
    turn_clocks(&mut world, everyone(4), hour(0, 5))?;
    assert!((0..4).all(|bank| approved(&world, bank).is_empty()));
    turn_clocks(&mut world, everyone(4), hour(0, 6))?;
    world.play([Step::Crash(everyone(4)), Step::Restart(everyone(4)), Step::Wait(A_WHILE)])?;
    assert!(is_open(&world, 0));
    assert!(
        (0..4).all(|bank| approved(&world, bank) == [night(0)] && takes_books(&world, bank, 0))
    );
    Ok(())
}

#[test]
fn a_bank_that_was_away_joins_an_open_night_however_late() -> Outcome {
    let mut world = with_orders()?;
    world.play([Step::Crash(set([3]))])?;
    turn_clocks(&mut world, everyone(4), hour(0, 6))?;
    assert!(is_open(&world, 0) && approved(&world, 3).is_empty());
    turn_clocks(&mut world, everyone(4), hour(20, 0))?;
    world.play([Step::Restart(set([3])), Step::Wait(A_WHILE)])?;
    assert_eq!(approved(&world, 3), [night(0)]);
    Ok(())
}

#[test]
fn a_night_that_an_outage_kept_from_its_quorum_opens_for_a_week_after_its_cutoff() -> Outcome {
    for (day, opens) in [(7, true), (8, false)] {
        let (mut world, away) = (with_orders()?, set([2, 3]));
        world.play([Step::Crash(away)])?;
        turn_clocks(&mut world, everyone(4), hour(0, 6))?;
        assert_eq!(approved(&world, 0), [night(0)]);
        turn_clocks(&mut world, everyone(4), hour(day, 0))?;
        world.play([Step::Restart(away), Step::Wait(A_WHILE)])?;
        // No bank is the first to approve the nights in between.
        assert_eq!((is_open(&world, 0), world.ledger().sessions.len()), (opens, opens.into()));
    }
    Ok(())
}

#[test]
fn an_order_that_a_backup_brings_back_approves_nothing() -> Outcome {
    let (mut world, new) = (with_orders()?, order(2, 0));
    world.play([Step::Backup(3)])?;
    set_everywhere(&mut world, &new, 2)?;
    world.play(replace(3, Loss::Old))?;
    turn_clocks(&mut world, everyone(4), hour(0, 6))?;
    assert!(is_open(&world, 0) && approved(&world, 3).is_empty());
    assert!(remark(&world, 3, 0).error.unwrap().contains("a restore has brought back"));

    world.save_order(3, &new);
    world.run_for(A_WHILE)?;
    assert!(world.ordered(3)[0].proposal.job == new.job && takes_books(&world, 3, 0));
    assert_eq!(remark(&world, 3, 0), Remark::default());
    Ok(())
}

#[test]
fn an_order_undoes_no_cancellation_after_an_old_disk_or_an_empty_one() -> Outcome {
    for loss in [Loss::Old, Loss::Empty] {
        let mut world = with_orders()?;
        world.play([Step::Backup(3)])?;
        world.command(3, Command::cancel(night(0))).unwrap();
        world.run_for(A_WHILE)?;
        world.play(replace(3, loss))?;
        world.save_order(3, &order(1, 0));
        turn_clocks(&mut world, everyone(4), hour(0, 6))?;
        assert!(is_open(&world, 0) && approved(&world, 3).is_empty());
        turn_clocks(&mut world, everyone(4), hour(1, 6))?;
        assert_eq!(approved(&world, 3), [night(1)]);
    }
    Ok(())
}

#[test]
fn a_bank_whose_clock_is_a_day_ahead_does_not_approve_tomorrow() -> Outcome {
    let mut world = with_orders()?;
    turn_clocks(&mut world, set([3]), hour(1, 6))?;
    assert!(approved(&world, 3).is_empty());
    // By its clock today's night is late, and it joins that.
    turn_clocks(&mut world, set(0..3), hour(0, 6))?;
    assert!((0..4).all(|bank| approved(&world, bank) == [night(0)]));
    Ok(())
}

#[test]
fn an_order_keeps_to_the_banks_policy_and_tries_again() -> Outcome {
    let mut world = with_orders()?;
    world.set_policy(3, Some("it shows too much"));
    turn_clocks(&mut world, everyone(4), hour(0, 6))?;
    assert!(is_open(&world, 0) && !takes_books(&world, 3, 0));
    let remark = remark(&world, 3, 0);
    assert_eq!(remark.error.as_deref(), Some("it shows too much"));
    assert!(!remark.without_terms().error.unwrap().contains("shows"));

    world.set_policy(3, None);
    world.run_for(A_WHILE)?;
    assert!(takes_books(&world, 3, 0));
    Ok(())
}

#[test]
fn a_night_that_no_node_could_run_is_owed_beyond_its_cutoff() -> Outcome {
    let mut world = with_orders()?;
    let tiny = Resources { memory: Some(1), ..Resources::default() };
    (0..4).for_each(|bank| world.tell(bank, Input::Resources(tiny.clone())));
    turn_clocks(&mut world, everyone(4), hour(0, 6))?;
    assert!(remark(&world, 0, 0).error.unwrap().contains("cannot run"));
    turn_clocks(&mut world, everyone(4), hour(0, CUTOFF_HOUR + 1))?;
    assert!(!is_open(&world, 0));
    // A restart gives each its means back.
    world.play([Step::Crash(everyone(4)), Step::Restart(everyone(4)), Step::Wait(A_WHILE)])?;
    assert!(is_open(&world, 0));
    Ok(())
}

#[test]
fn an_order_with_another_program_does_not_join_and_says_so() -> Outcome {
    let mut world = with_orders()?;
    assert!(world.set_order(3, &order(2, 0), 2));
    world.play([Step::Wait(A_WHILE), Step::Crash(set([3]))])?;
    turn_clocks(&mut world, everyone(4), hour(0, 6))?;
    world.play([Step::Restart(set([3])), Step::Wait(A_WHILE)])?;
    assert!(is_open(&world, 0) && approved(&world, 3).is_empty());
    assert!(remark(&world, 3, 0).error.unwrap().contains("on other terms"));
    Ok(())
}

#[test]
fn a_night_that_is_open_at_a_change_of_members_opens_again_and_the_newcomer_joins() -> Outcome {
    for has_publisher in [false, true] {
        let story =
            Story { nights: 1, has_publisher, carries: true, floods: false, adds_cells: true };
        let tally = series::run(Scenario::calm(4, 1, &[SUMS]), story)?.tally;
        assert_eq!((tally.of("nights that opened again"), tally.of("nights of a series")), (1, 2));
    }
    Ok(())
}

#[test]
fn seeds_keep_the_orders_promises_under_each_mix() {
    let mixes = [Mix::Liars, Mix::Crashes, Mix::All, Mix::Restores];
    let case = |seed| series::under_faults(seed, mixes[seed as usize % mixes.len()], 4..=7);
    let summary = campaign::run(0..16, 2, case, |_, _| {});
    assert!(summary.failed.is_empty(), "{:?}", summary.failed);
    for what in ["nights that opened again", "publications in force", "empty disks", "old disks"] {
        assert!(summary.tally.of(what) > 0, "no {what} in {:?}", summary.tally);
    }
}
