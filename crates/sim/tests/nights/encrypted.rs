//! Nights with encrypted books, among seven members.

use crate::{
    filers::{await_filers, close, file_at, night, wipe},
    *,
};
use tidewater_lies::Cheat;
use tidewater_protocol::ledger::Filers;
use tidewater_sim::{Milestone, Traffic};

fn encrypted(filers: usize) -> Scenario {
    Scenario { encrypts: true, ..night(7, Program { lanes: 100, ..SUMS }, filers) }
}

fn filers(world: &World) -> &Filers {
    &world.session(0).unwrap().filers
}

fn tally<const N: usize>(world: &World, paths: [&str; N]) -> [u64; N] {
    paths.map(|path| world.tally().of(path))
}

#[test]
fn encrypted_books_are_folded_and_corrected_and_outlast_a_lost_disk() -> Outcome {
    let mut scenario = encrypted(5);
    file_at(&mut scenario.nights[0].filers[1], &[0, 40, 80]);
    let mut world = World::new(scenario);
    await_filers(&mut world)?;
    wipe(&mut world, 2)?;
    assert_eq!(close(&mut world)?[1].count, 3);
    assert_eq!(tally(&world, ["encrypted folds", "strips given for rebuilding"]), [4, 0]);
    Ok(())
}

#[test]
fn a_night_in_which_no_filer_files_has_a_total_of_zero() -> Outcome {
    let mut scenario = encrypted(1);
    scenario.nights[0].filers[0].books.clear();
    let mut world = World::new(scenario);
    await_receipts(&mut world, everyone(7))?;
    assert!(close(&mut world)?.is_empty());
    Ok(())
}

#[test]
fn t_members_die_in_the_midst_of_a_fold_and_no_book_is_dealt_or_cut_again() -> Outcome {
    let mut scenario = encrypted(3);
    file_at(&mut scenario.nights[0].filers[0], &[0, 40]);
    let mut world = World::new(scenario);
    world.reach(0, Milestone::Cut)?;
    world.play([Step::Crash(set(5..7))])?;
    await_filers(&mut world)?;
    assert_eq!([0, 1, 2].map(|seat| world.packets(0, seat).len()), [2, 1, 1]);
    assert_eq!(world.tally().of("cuts"), world.tally().of("encrypted folds"));
    assert_eq!(close(&mut world)?[0].count, 2);
    Ok(())
}

/// The book comes 15 s before the cut-off, beside t members that withhold their rows.
#[test]
fn t_faults_cost_no_filer_its_cut_off() -> Outcome {
    for encrypts in [false, true] {
        let scenario = Scenario { encrypts, ..encrypted(1) };
        let mut scenario = with_liars(scenario, set(5..7), How::StalledFolds);
        file_at(&mut scenario.nights[0].filers[0], &[85]);
        scenario.nights[0].cutoff = Cutoff::At(100);
        let mut world = World::new(scenario);
        world.finish()?;
        assert_eq!(world.delivery(0, 0).unwrap().certified.seats().unwrap().len(), 1);
    }
    Ok(())
}

/// Every book goes through a liar. So only t+1 honest members have strips, and a fold needs them all.
fn starved() -> World {
    let mut scenario = with_liars(encrypted(4), set(5..7), How::StarvedStrips);
    for (seat, filer) in scenario.nights[0].filers.iter_mut().enumerate() {
        // Half of the books seed the victims, who then get nothing else either.
        (filer.via, filer.seeded) =
            (vec![5 + seat % 2, 0], Some(set(seat / 2 * 3..seat / 2 * 3 + 2)));
    }
    file_at(&mut scenario.nights[0].filers[0], &[0, 40]);
    World::new(scenario)
}

#[test]
fn members_that_carriers_starve_of_strips_rebuild_them_beside_junk_and_withheld_rows() -> Outcome {
    let mut world = starved();
    await_filers(&mut world)?;
    assert_eq!(close(&mut world)?.len(), 4);
    assert!(world.tally().of("strips given for rebuilding") >= 2 * 2 * 4);
    assert_eq!(world.tally().of("cuts"), world.tally().of("encrypted folds"));
    Ok(())
}

/// The ackers' strips are then all that is left of each ciphertext.
#[test]
fn strips_are_rebuilt_after_all_honest_members_restart_and_the_carriers_die() -> Outcome {
    let mut world = starved();
    world.reach(0, Milestone::Cut)?;
    let cut = filers(&world).tranche.as_ref().unwrap().next;
    world.play([Step::Crash(everyone(7)), Step::Restart(set(0..5))])?;
    world.run_until(|world| filers(world).base == Some(cut))?;
    assert!(world.tally().of("strips given for rebuilding") > 0);
    await_filers(&mut world)?;
    assert_eq!(close(&mut world)?.len(), 4);
    Ok(())
}

#[test]
fn a_member_that_gets_no_books_rebuilds_no_strip_while_the_others_fold() -> Outcome {
    let mut world = World::new(encrypted(6));
    world.play([Step::Deafen(set([6]), Traffic::Dealings)])?;
    await_filers(&mut world)?;
    assert_eq!(world.tally().of("strips given for rebuilding"), 0);
    world.play([Step::Feed(set([6]))])?;
    assert_eq!(close(&mut world)?.len(), 6);
    Ok(())
}

#[test]
fn false_books_are_struck_and_leave_no_noise_in_the_total() -> Outcome {
    let mut scenario = encrypted(5);
    let cheats = [Cheat::OutOfRange, Cheat::OverBy(1), Cheat::OtherBook];
    let filers = scenario.nights[0].filers.iter_mut();
    filers.zip(cheats).for_each(|(filer, cheat)| filer.cheat = Some(cheat));
    let mut world = World::new(scenario);
    await_filers(&mut world)?;
    world.run_until(|world| world.ledger().record.struck.len() == 3)?;
    assert_eq!(close(&mut world)?.len(), 2);
    assert!(world.accused().is_empty());
    Ok(())
}

/// A row without that book would differ from its true one by its share of the book's key. The others wait for
/// their quorum, so they would find any row of the victim's wrong.
#[test]
fn a_member_that_lacks_a_book_sends_no_row_until_it_has_that() -> Outcome {
    let mut scenario = encrypted(2);
    let late = &mut scenario.nights[0].filers[1];
    (late.cheat, late.seeded) = (Some(Cheat::InconsistentDealing(set([6]))), Some(set(5..7)));
    let mut world = World::new(scenario);
    // Its complaint is not heard.
    world.reach(0, Milestone::Carried)?;
    world.play([Step::Gag(set([6]), Traffic::Of(tidewater_sim::Machine::Log))])?;
    world.play([Step::Deafen(set(3..6), Traffic::SecondHops)])?;
    world.reach(0, Milestone::Cut)?;
    assert_eq!(filers(&world).tranche.as_ref().unwrap().books.len(), 2);
    world.run_for(seconds(15))?;
    assert!(filers(&world).base.is_none() && world.accused().is_empty());
    world.play([Step::Feed(set(3..6)), Step::Feed(set([6]))])?;
    await_filers(&mut world)?;
    assert!(!close(&mut world)?.is_empty() && world.accused().is_empty());
    Ok(())
}

/// Parties 0 to 3 learn z, but are no quorum. The checkers compare all that is sent after the restart.
#[test]
fn restarts_and_a_restore_in_the_midst_of_a_fold_open_nothing_twice() -> Outcome {
    let mut scenario = encrypted(3);
    file_at(&mut scenario.nights[0].filers[2], &[10]);
    let mut world = World::new(scenario);
    world.play([Step::Deafen(set(4..7), Traffic::SecondHops)])?;
    world.reach(0, Milestone::Cut)?;
    world.run_until(|world| filers(world).tranche.as_ref().unwrap().votes.len() == 4)?;
    world.play([Step::Backup(4), Step::Crash(everyone(7)), Step::Restart(everyone(7))])?;
    world.play(replace(4, Loss::Old))?;
    world.play([Step::Feed(set(4..7))])?;
    await_filers(&mut world)?;
    assert_eq!(close(&mut world)?.len(), 3);
    assert!(world.tally().of("answers given again") > 0);
    Ok(())
}

#[test]
fn a_laggard_catches_up_while_every_book_needs_blobs_for_holdouts() -> Outcome {
    let mut scenario = with_liars(encrypted(40), set([6]), How::WithheldAcks);
    scenario.nights[0].filers.iter_mut().for_each(|filer| filer.seeded = Some(set(0..2)));
    let mut world = World::new(scenario);
    world.play([Step::Starve(set([5]), Traffic::All)])?;
    world.reach(0, Milestone::Folded(20))?;
    world.play([Step::Reset(set([5])), Step::Feed(set([5]))])?;
    await_filers(&mut world)?;
    assert_eq!(close(&mut world)?.len(), 40);
    assert!(world.tally().of("snapshots restored") > 0 && world.tally().of("encrypted folds") > 2);
    Ok(())
}
