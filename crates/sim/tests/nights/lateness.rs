//! Nights whose books come after the cut-off, and cut-offs that are moved.

use crate::*;
use tidewater_protocol::{Command, Refusal};
use tidewater_sim::{Machine, Milestone, Traffic};

/// Seven banks whose books come 20 s apart, from half a minute after the cut-off.
fn late_feed() -> Scenario {
    let mut scenario = long_night(7, SUMS, 30);
    for (bank, place) in scenario.nights[0].banks.iter_mut().zip(0..) {
        bank.books[0].0 = seconds(60 + 20 * place);
    }
    scenario
}

fn await_seal(world: &mut World) -> Result<u64, Breach> {
    world.reach(0, Milestone::Sealed)?;
    Ok(world.now().as_secs())
}

fn extend(world: &mut World, party: Party, until: u64) -> Result<(), Refusal> {
    world.command(party, Command::Extend { session: Scenario::name(0), until }).map(drop)
}

#[test]
fn a_feed_that_is_late_at_every_bank_shuts_none_out() -> Outcome {
    let mut world = World::new(late_feed());
    assert!((180..185).contains(&await_seal(&mut world)?), "it seals with the last book");
    world.finish()?;
    assert_eq!(tags(&mut world, 0), [1; 7]);
    Ok(())
}

/// The fifth book comes at 140 s, and all that run restart at 150 s, 250 s and 350 s.
#[test]
fn a_late_night_waits_five_minutes_for_a_dead_member_also_across_a_restart() -> Outcome {
    let mut world = World::new(late_feed());
    let living = set(0..6);
    world.play([Step::Crash(set([6])), Step::Wait(seconds(50))])?;
    for _ in 0..3 {
        world.play([Step::Wait(seconds(100)), Step::Crash(living), Step::Restart(living)])?;
    }
    assert!((440..450).contains(&await_seal(&mut world)?));
    world.finish()?;
    assert_eq!(tags(&mut world, 0), [1, 1, 1, 1, 1, 1, 0]);
    Ok(())
}

#[test]
fn a_quorum_can_cut_the_wait_short_but_not_a_session_that_is_not_late() -> Outcome {
    let mut world = World::new(late_feed());
    let cut_off =
        |world: &mut World, party| world.command(party, Command::CutOff(Scenario::name(0), None));
    world.run_for(seconds(20))?;
    assert!(matches!(cut_off(&mut world, 0), Err(Refusal::Conflict(_))));
    world.run_for(seconds(130))?;
    (0..5).for_each(|party| _ = cut_off(&mut world, party).unwrap());
    assert!(await_seal(&mut world)? < 155);
    world.finish().map(drop)
}

/// Party 3 hears of the extension only after the old cut-off, and so votes for that.
#[test]
fn an_extension_keeps_the_receipts_and_outlasts_a_lost_disk() -> Outcome {
    let mut scenario = long_night(4, SUMS, 30);
    scenario.nights[0].banks[3].books[0].0 = seconds(70);
    let mut world = World::new(scenario);
    await_receipts(&mut world, set(0..3))?;
    world.play([Step::Starve(set([3]), Traffic::Of(Machine::Log))])?;
    assert!(matches!(extend(&mut world, 0, 29), Err(Refusal::Conflict(_))));
    (0..3).for_each(|party| extend(&mut world, party, 100).unwrap());
    world.play([Step::Wait(seconds(40)), Step::Feed(set([3]))])?;
    world.play(replace(1, Loss::Empty))?;
    assert!((99..102).contains(&await_seal(&mut world)?));
    world.finish()?;
    assert_eq!(tags(&mut world, 0), [1; 4]);
    assert!(matches!(extend(&mut world, 0, 900), Err(Refusal::Closed(_))));
    Ok(())
}

#[test]
fn a_night_that_is_passed_over_reports_no_stall_and_can_still_run() -> Outcome {
    let mut scenario = Scenario::calm(4, 1, &[SUMS; 2]);
    for (night, [approved, cutoff, filed]) in
        scenario.nights.iter_mut().zip([[0, 20, 300], [60, 90, 70]])
    {
        (night.follows, night.cutoff) = (false, Cutoff::At(cutoff));
        for bank in &mut night.banks {
            (bank.approves, bank.books[0].0) = (Some(seconds(approved)), seconds(filed));
        }
    }
    let mut world = World::new(scenario);
    for (time, is_passed_over) in [(80, false), (290, true)] {
        world.run_for(seconds(time) - world.now())?;
        let first = world.status(0).unwrap().sessions[0].clone();
        assert_eq!((first.passed_over, first.stall.is_none()), (is_passed_over, is_passed_over));
    }
    world.finish()?;
    assert_eq!(tags(&mut world, 0), [1; 4]);
    Ok(())
}
