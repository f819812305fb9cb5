//! Nights with packed books. Among seven members the rungs are 3, 2 and 1, which bear 0, 1 and 2 faults.

use crate::{
    filers::{await_filers, close, file_at, night, wipe},
    *,
};
use tidewater_lies::Cheat;
use tidewater_protocol::ledger::Filers;
use tidewater_sim::{Milestone, Traffic};

fn packed(filers: usize) -> Scenario {
    Scenario { packs: true, ..night(7, Program { lanes: 100, ..SUMS }, filers) }
}

fn filers(world: &World) -> &Filers {
    &world.session(0).unwrap().filers
}

fn tally<const N: usize>(world: &World, paths: [&str; N]) -> [u64; N] {
    paths.map(|path| world.tally().of(path))
}

#[test]
fn packed_books_are_folded_and_corrected_and_outlast_a_lost_disk() -> Outcome {
    let mut scenario = packed(5);
    file_at(&mut scenario.nights[0].filers[1], &[0, 40, 80]);
    let mut world = World::new(scenario);
    await_filers(&mut world)?;
    wipe(&mut world, 2)?;
    assert_eq!(close(&mut world)?[1].count, 3);
    assert_eq!(tally(&world, ["packed folds", "folds", "packings lowered"]), [3, 4, 0]);
    Ok(())
}

#[test]
fn members_die_between_folds_and_each_book_is_corrected_a_rung_lower() -> Outcome {
    let mut scenario = packed(2);
    file_at(&mut scenario.nights[0].filers[0], &[0, 40, 160]);
    let mut world = World::new(scenario);
    for (count, packing) in [(1, 3), (2, 2), (3, 1)] {
        world.run_until(|it| {
            it.filer_receipt(0, 0).is_some_and(|it| it.statement.seat.count == count)
        })?;
        assert_eq!(filers(&world).packing, packing);
        world.play((packing > 1).then_some(Step::Crash(set([3 + packing]))))?;
    }
    assert_eq!(close(&mut world)?.len(), 2);
    assert_eq!(tally(&world, ["packed folds", "filers' corrections across rungs"]), [2, 1]);
    Ok(())
}

#[test]
fn with_t_absent_from_the_start_no_fold_stalls() -> Outcome {
    let mut scenario = packed(1);
    file_at(&mut scenario.nights[0].filers[0], &[60]);
    let mut world = World::new(scenario);
    world.play([Step::Crash(set(5..7))])?;
    await_filers(&mut world)?;
    assert!(world.now() < seconds(75), "{:?}", world.now());
    assert_eq!(close(&mut world)?.len(), 1);
    assert_eq!(tally(&world, ["cuts", "packings lowered"]), [1, 2]);
    Ok(())
}

#[test]
fn one_stalled_fold_shows_which_rung_has_enough_helpers() -> Outcome {
    for (liars, packing) in [(6..7, 2), (5..7, 1)] {
        let mut world = World::new(with_liars(packed(1), set(liars), How::StalledFolds));
        await_filers(&mut world)?;
        assert_eq!((filers(&world).packing, world.tally().of("cuts")), (packing, 2));
        close(&mut world)?;
    }
    Ok(())
}

/// Whether a book that comes 15 s before the cut-off counts, beside t members that withhold their rows.
fn counts_beside_stalled_folds(packs: bool) -> bool {
    let mut scenario = with_liars(Scenario { packs, ..packed(1) }, set(5..7), How::StalledFolds);
    file_at(&mut scenario.nights[0].filers[0], &[85]);
    scenario.nights[0].cutoff = Cutoff::At(100);
    let mut world = World::new(scenario);
    world.finish().unwrap();
    world.delivery(0, 0).unwrap().certified.seats().unwrap().len() == 1
}

/// A known issue: a packed fold needs more than a quorum, and only a clock shows that they will not come.
#[test]
#[should_panic(expected = "the book has missed the cut-off")]
fn t_faults_cost_no_filer_its_cut_off() {
    assert!(counts_beside_stalled_folds(false), "the book is too late in any case");
    assert!(counts_beside_stalled_folds(true), "the book has missed the cut-off");
}

/// A row without that book would differ from its true one by its share of the book.
#[test]
fn a_member_that_lacks_a_book_sends_no_row_until_it_has_that() -> Outcome {
    let mut scenario = packed(2);
    let late = &mut scenario.nights[0].filers[1];
    (late.cheat, late.seeded) = (Some(Cheat::InconsistentDealing(set([6]))), Some(set(5..7)));
    let mut world = World::new(scenario);
    // Its complaint is not heard.
    world.reach(0, Milestone::Carried)?;
    world.play([Step::Gag(set([6]), Traffic::Of(tidewater_sim::Machine::Log))])?;
    world.reach(0, Milestone::Cut)?;
    assert_eq!(filers(&world).tranche.as_ref().unwrap().books.len(), 2);
    world.run_for(seconds(15))?;
    assert!(filers(&world).base.is_none());
    assert_eq!(world.tally().of("senders in packed folds"), 6);
    world.play([Step::Feed(set([6]))])?;
    await_filers(&mut world)?;
    assert_eq!(close(&mut world)?.len(), 1);
    Ok(())
}

/// Parties 0 to 3 learn z under the first mask, but are no quorum. The checkers compare it with the next.
#[test]
fn lowering_in_the_midst_of_a_fold_with_restarts_and_a_restore_opens_nothing_twice() -> Outcome {
    let mut scenario = packed(3);
    file_at(&mut scenario.nights[0].filers[2], &[10]);
    let mut world = World::new(scenario);
    world.play([Step::Deafen(set(4..7), Traffic::SecondHops)])?;
    world.reach(0, Milestone::Cut)?;
    world.run_until(|world| filers(world).tranche.as_ref().unwrap().votes.len() == 4)?;
    world.play([Step::Backup(4), Step::Crash(everyone(7)), Step::Restart(everyone(7))])?;
    world.run_until(|world| filers(world).packing == 2)?;
    world.play(replace(4, Loss::Old))?;
    world.play([Step::Feed(set(4..7))])?;
    await_filers(&mut world)?;
    assert_eq!(close(&mut world)?.len(), 3);
    assert!(world.tally().of("answers given again") > 0 && world.tally().of("packed folds") > 0);
    Ok(())
}

#[test]
fn liars_that_stall_a_fold_and_complain_of_one_cheat_after_another_gain_two_waits() -> Outcome {
    let mut scenario = with_liars(packed(10), set(5..7), How::StalledFolds);
    for filer in &mut scenario.nights[0].filers[1..] {
        (filer.cheat, filer.seeded) = (Some(Cheat::InconsistentDealing(set([6]))), Some(set(5..7)));
    }
    let mut world = World::new(scenario);
    world.reach(0, Milestone::Cut)?;
    let cut = world.now();
    world.run_until(|world| filers(world).packing == 2)?;
    assert!(world.tally().of("cuts of survivors") >= 2);
    assert!(world.now() - cut < seconds(40), "{:?}", world.now() - cut);
    await_filers(&mut world)?;
    assert_eq!(filers(&world).packing, 1);
    close(&mut world).map(drop)
}

/// The first book's drafts for the lower rungs are posted while the filer tries to file its second.
#[test]
fn a_draft_that_is_released_late_around_lowering_is_undone_by_the_correction() -> Outcome {
    // Liars that begin together have the middle rung passed over, so no draft is cut there.
    let in_turn = |scenario: &Scenario| {
        let mut world = World::new(Scenario { plots: Vec::new(), ..scenario.clone() });
        world.play([Step::Lie(set([6]))])?;
        world.reach(0, Milestone::Opened)?;
        world.run_until(|it| filers(it).packing == 2)?;
        world.play([Step::Lie(set([5]))]).map(|()| world)
    };
    for (packing, are_together) in [(2, false), (1, false), (1, true)] {
        let start = |scenario: &Scenario| {
            if !are_together {
                return in_turn(scenario);
            }
            let mut world = World::new(scenario.clone());
            world.reach(0, Milestone::Opened).map(|()| world)
        };
        let mut scenario = with_liars(packed(1), set(5..7), How::StalledFolds);
        let filer = &mut scenario.nights[0].filers[0];
        file_at(filer, &[0, 1000]);
        (filer.is_misled, filer.via) = (true, vec![0]);
        // A first run shows when the draft is cut at that rung.
        let mut world = start(&scenario)?;
        world.run_until(|it| filers(it).packing == packing && filers(it).tranche.is_some())?;
        scenario.nights[0].filers[0].books[1].0 = world.now() - seconds(2);

        let mut world = start(&scenario)?;
        await_filers(&mut world)?;
        let entries = Vec::from_iter(world.packets(0, 0).iter().map(|it| it.docket.entry));
        assert!(entries.iter().any(|it| it.revision == Revision::SECOND && it.replaces.is_none()));
        assert_eq!(world.filer_receipt(0, 0).unwrap().statement.seat.revision, Revision::SECOND);
        assert_eq!(close(&mut world)?[0].count, if packing == 1 { 2 } else { 1 });
        assert_eq!(world.tally().of("packings lowered"), 2);
    }
    Ok(())
}

#[test]
fn a_laggard_catches_up_while_every_book_needs_blobs_for_holdouts() -> Outcome {
    let mut scenario = with_liars(packed(40), set([6]), How::WithheldAcks);
    scenario.nights[0].filers.iter_mut().for_each(|filer| filer.seeded = Some(set(0..2)));
    let mut world = World::new(scenario);
    world.play([Step::Starve(set([5]), Traffic::All)])?;
    world.reach(0, Milestone::Folded(20))?;
    world.play([Step::Reset(set([5])), Step::Feed(set([5]))])?;
    await_filers(&mut world)?;
    assert_eq!(close(&mut world)?.len(), 40);
    assert!(world.tally().of("snapshots restored") > 0 && world.tally().of("packed folds") > 2);
    Ok(())
}
