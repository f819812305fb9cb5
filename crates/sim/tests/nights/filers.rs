//! Nights with filers. The checkers hold each result against the filers' books and receipts.

use crate::*;
use tidewater_lies::{Cheat, Trick};
use tidewater_protocol::{
    Command, Missing, Motion, Vote,
    filers::{self, Seat},
    ledger::Base,
};
use tidewater_sim::{Filer, Milestone, Traffic};

/// A night with so many honest filers, in which banks cut off only when they are told to.
pub fn night(n: usize, program: Program, filers: usize) -> Scenario {
    let mut scenario = Scenario::calm(n, 1, &[program]);
    let night = &mut scenario.nights[0];
    let via = |seat: usize| (0..n).map(move |step| (seat + step) % n);
    let filer = |seat: usize| Filer::honest(seat as u64, program.lanes, via(seat));
    night.filers = (0..filers).map(filer).collect();
    night.banks.iter_mut().for_each(|bank| bank.cuts_off = Duration::MAX / 2);
    scenario
}

/// Has a filer file these many seconds after the opening, each time with other figures.
pub fn file_at(filer: &mut Filer, times: &[u64]) {
    let lanes = filer.books[0].1.len();
    filer.books =
        times.iter().map(|time| (seconds(*time), Filer::book(100 + time, lanes))).collect();
}

pub fn await_filers(world: &mut World) -> Outcome {
    world.run_until(|world| world.have_filers_filed(0))
}

fn cut_off(world: &mut World, banks: PartySet) {
    for bank in banks.iter() {
        world.command(bank, Command::CutOff(Scenario::name(0), None)).unwrap();
    }
}

/// Cuts off at every bank that is up, finishes, and returns the seats that the result lists.
pub fn close(world: &mut World) -> Result<Vec<Seat>, Breach> {
    let n = world.identity(0).committee().n;
    let is_active = |world: &World, bank| world.status(bank).is_some_and(|status| status.active);
    let up = set((0..n).filter(|bank| world.status(*bank).is_some()));
    world.run_until(|world| up.iter().all(|bank| is_active(world, bank)))?;
    cut_off(world, up);
    world.finish()?;
    let delivery = up.iter().find_map(|party| world.delivery(party, 0)).unwrap();
    Ok(delivery.certified.seats().unwrap().into_values().collect())
}

fn base(world: &World) -> Option<Base> {
    world.session(0).unwrap().filers.base
}

/// After the seal, a party has not caught up until the verdict, whatever else it has regained.
pub fn wipe(world: &mut World, party: Party) -> Outcome {
    world.play(replace(party, Loss::Empty))?;
    world.run_until(|world| {
        let lacks = world.status(party).expect("it is up").lacks;
        lacks.iter().all(|lack| lack.what == Missing::Verdict)
    })
}

#[test]
fn books_are_folded_corrected_and_receipted_and_one_out_of_range_is_left_out() -> Outcome {
    let mut scenario = night(4, PRODUCTS, 12);
    let filers = &mut scenario.nights[0].filers;
    file_at(&mut filers[1], &[0, 40, 80]);
    filers[2].cheat = Some(Cheat::OutOfRange);
    filers[3].books.clear();
    let mut world = World::new(scenario);
    await_filers(&mut world)?;
    let seats = close(&mut world)?;
    assert_eq!((seats.len(), seats[1].count), (10, 3));
    assert_eq!(world.ledger().record.struck, [Filer::secrets(2).public_key()].into());
    assert_eq!(world.tally().of("filers counted"), 10);
    Ok(())
}

#[test]
fn a_night_that_no_filer_comes_to_makes_no_fold() -> Outcome {
    let mut scenario = night(4, SUMS, 1);
    scenario.nights[0].filers[0].books.clear();
    let mut world = World::new(scenario);
    await_receipts(&mut world, everyone(4))?;
    assert_eq!((close(&mut world)?, world.tally().of("cuts")), (vec![], 0));
    Ok(())
}

#[test]
fn a_book_that_follows_a_fold_waits_for_others_unless_the_cut_off_is_near() -> Outcome {
    for (cutoff, expected) in [(300, 20..30), (50, 5..15)] {
        let mut scenario = night(4, SUMS, 2);
        file_at(&mut scenario.nights[0].filers[1], &[5]);
        scenario.nights[0].cutoff = Cutoff::At(cutoff);
        let mut world = World::new(scenario);
        await_filers(&mut world)?;
        assert!(expected.contains(&world.now().as_secs()), "{:?}", world.now());
    }
    Ok(())
}

#[test]
fn a_book_that_follows_a_crowd_waits_for_nobody() -> Outcome {
    let mut scenario = night(4, SUMS, 4);
    file_at(&mut scenario.nights[0].filers[3], &[5]);
    let mut world = World::new(scenario);
    await_filers(&mut world)?;
    assert!(world.now() < seconds(15), "{:?}", world.now());
    Ok(())
}

#[test]
fn a_filer_gets_the_proof_of_its_seat_once_the_session_is_gone() -> Outcome {
    let mut scenario = night(4, SUMS, 1);
    scenario.nights[0].filers[0].via = vec![0];
    let mut world = World::new(scenario);
    world.reach(0, Milestone::Cut)?;
    world.play([Step::Crash(set([0]))])?;
    world.reach(0, Milestone::Folded(1))?;
    cut_off(&mut world, set(1..4));
    world.reach(0, Milestone::Over)?;
    assert!(world.filer_receipt(0, 0).is_none());
    world.play([Step::Restart(set([0]))])?;
    world.finish()?;
    assert!(world.prove_seat(0, 0, 0).unwrap().book().is_some(), "from the member that was away");
    assert_eq!(world.tally().of("filers' books proven only by the root"), 1);
    Ok(())
}

/// Junk convicts its carrier once the victim has rebuilt it, and a fold that follows at once may end
/// sooner. So that trick is also played on a book that waits for the next fold.
#[test]
fn whatever_its_carrier_does_an_honest_book_counts_through_another() -> Outcome {
    for (seat, waits) in (0..5).map(|seat| (seat, false)).chain([(4, true)]) {
        let mut scenario = with_liars(night(4, SUMS, 5), set([3]), How::LyingCarrier);
        let filers = &mut scenario.nights[0].filers;
        filers.iter_mut().for_each(|filer| filer.via = vec![0]);
        filers[seat].via = vec![3, 0];
        filers[seat].seeded = Some(set([3]));
        if waits {
            file_at(&mut filers[seat], &[5]);
        }
        let mut world = World::new(scenario);
        await_filers(&mut world)?;
        let trick = Trick::at(seat as u32);
        assert!(world.has_lied(3) || trick == Trick::FalseEvidence);
        let is_convicted = world.ledger().record.convicts.contains_key(&3);
        assert!(trick == Trick::Junk || !is_convicted);
        assert!(is_convicted || !waits);
        assert_eq!(close(&mut world)?.len(), 5);
    }
    Ok(())
}

#[test]
fn a_book_that_completed_while_a_member_had_a_spoilt_signature_folds_without_the_liar() -> Outcome {
    let mut scenario = with_liars(night(4, SUMS, 2), set([3]), How::LyingCarrier);
    let filers = &mut scenario.nights[0].filers;
    assert_eq!(Trick::at(1), Trick::SpoiltSignature);
    filers[0].books.clear();
    filers[1].via = vec![3];
    filers[1].seeded = Some(set([3]));
    let mut world = World::new(scenario);
    world.run_until(|world| world.session(0).is_some_and(|it| !it.filers.complete.is_empty()))?;
    world.play([Step::Crash(set([3]))])?;
    world.reach(0, Milestone::Folded(1))?;
    assert!(world.has_lied(3));
    Ok(())
}

#[test]
fn however_many_filers_cheat_each_is_struck_and_no_member_halts_or_is_blamed() -> Outcome {
    for (count, victims) in [(1, set([2])), (12, set([2])), (12, everyone(4))] {
        let mut scenario = night(4, SUMS, count);
        for filer in &mut scenario.nights[0].filers {
            filer.cheat = Some(Cheat::InconsistentDealing(victims));
        }
        let mut world = World::new(scenario);
        world.run_until(|world| world.ledger().record.struck.len() == count)?;
        // A book that a quorum has acked may be cut before it is judged, and then counts.
        assert!(close(&mut world)?.is_empty() || victims.len() == 1);

        // After an honest book's fold they wait for the next, so they are judged first and none counts.
        let mut scenario = night(4, SUMS, 1 + count);
        // They come one by one, as a full tranche would not wait.
        for (filer, second) in scenario.nights[0].filers[1..].iter_mut().zip(5..) {
            filer.cheat = Some(Cheat::InconsistentDealing(victims));
            file_at(filer, &[second]);
        }
        let mut world = World::new(scenario);
        world.run_until(|world| world.ledger().record.struck.len() == count)?;
        assert_eq!(close(&mut world)?.len(), 1, "only the honest book counts");
    }
    Ok(())
}

#[test]
fn a_tranche_that_a_needed_member_was_cheated_in_is_cut_again_without_the_cheat() -> Outcome {
    let mut scenario = night(4, SUMS, 2);
    let cheat = &mut scenario.nights[0].filers[1];
    cheat.cheat = Some(Cheat::InconsistentDealing(set([2])));
    cheat.seeded = Some(set([2]));
    let mut world = World::new(scenario);
    world.play([
        Step::Deafen(set([2]), Traffic::Dealings),
        Step::Gag(everyone(4), Traffic::Folds),
    ])?;
    world.reach(0, Milestone::Cut)?;
    world.play([Step::Crash(set([3])), Step::Feed(set([2])), Step::Feed(everyone(4))])?;
    await_filers(&mut world)?;
    assert_eq!((close(&mut world)?.len(), world.tally().of("cuts")), (1, 2));
    Ok(())
}

#[test]
fn all_restart_or_are_restored_in_the_midst_of_a_fold_and_open_nothing_twice() -> Outcome {
    let mut world = World::new(night(4, Program { lanes: 300, ..SUMS }, 3));
    world.play([Step::Deafen(set(0..2), Traffic::Folds)])?;
    world.reach(0, Milestone::Cut)?;
    world.play([Step::Backup(2), Step::Wait(seconds(5)), Step::Crash(everyone(4))])?;
    world.play([Step::Lose(2, Loss::Old), Step::Restart(set(0..3)), Step::Wait(seconds(5))])?;
    assert_eq!(base(&world), None);
    world.play([Step::Feed(set(0..2))])?;
    await_filers(&mut world)?;
    assert_eq!(close(&mut world)?.len(), 3);
    assert!(world.tally().of("answers given again") > 0);
    Ok(())
}

#[test]
fn a_step_that_was_prepared_before_the_last_fold_is_computed_again() -> Outcome {
    let mut scenario = night(4, PRODUCTS, 2);
    file_at(&mut scenario.nights[0].filers[1], &[60]);
    let mut world = World::new(scenario);
    world.reach(0, Milestone::Folded(1))?;
    cut_off(&mut world, set([0]));
    await_filers(&mut world)?;
    // Every opening now needs the party that has prepared its step.
    world.play([Step::Crash(set([3]))])?;
    assert_eq!(close(&mut world)?.len(), 2);
    Ok(())
}

#[test]
fn a_refold_in_the_midst_of_an_evaluation_changes_no_share_of_that() -> Outcome {
    let mut world = World::new(Scenario { corrupt: set([3]), ..night(4, PRODUCTS, 2) });
    await_filers(&mut world)?;
    world.play([Step::Gag(everyone(4), Traffic::Steps)])?;
    cut_off(&mut world, everyone(4));
    world.reach(0, Milestone::Sealed)?;
    let session = world.session(0).unwrap().id;
    let before = base(&world);
    world.cast(3, &Vote::In(session, Motion::Filers(filers::Motion::Lost(0))));
    world.run_until(|world| base(world) != before)?;
    world.play([Step::Crash(set([0, 3])), Step::Restart(set([0])), Step::Feed(everyone(4))])?;
    world.finish()?;
    assert_eq!((world.tally().of("filers counted"), world.tally().of("new attempts")), (2, 0));
    Ok(())
}

/// One dealer of the first base is gone, so nobody could fetch that base's shares again.
#[test]
fn receipts_survive_the_wiping_of_every_member_in_turn_before_and_after_the_seal() -> Outcome {
    let mut scenario = with_liars(night(7, SUMS, 3), set([6]), How::LyingCarrier);
    let filers = &mut scenario.nights[0].filers;
    file_at(&mut filers[0], &[0, 400]);
    assert_eq!(Trick::at(2), Trick::Pending);
    filers[2].via = vec![6];
    filers[2].seeded = Some(set([0, 6]));
    let mut world = World::new(scenario);
    world.reach(0, Milestone::Folded(2))?;
    world.play([Step::Crash(set([6]))])?;
    assert_eq!(world.session(0).unwrap().filers.carried_by(6).count(), 1);
    (0..6).try_for_each(|party| wipe(&mut world, party))?;
    assert!(world.filer_receipt(0, 0).unwrap().statement.seat.count == 1);
    world.run_until(|world| world.filer_receipt(0, 0).unwrap().statement.seat.count == 2)?;

    world.play([Step::Gag(everyone(7), Traffic::Steps)])?;
    cut_off(&mut world, set(0..6));
    world.reach(0, Milestone::Sealed)?;
    (0..6).try_for_each(|party| wipe(&mut world, party))?;
    let losses = &world.session(0).unwrap().filers.losses;
    assert!((0..6).all(|party| losses[&party] == 2), "{losses:?}");
    world.play([Step::Feed(everyone(7))])?;
    world.finish()?;
    assert_eq!(world.tally().of("filers' corrections counted"), 1);
    Ok(())
}

#[test]
fn one_member_can_be_wiped_beyond_its_ration() -> Outcome {
    let mut world = World::new(night(4, SUMS, 2));
    await_filers(&mut world)?;
    for wipes in 1..=6 {
        wipe(&mut world, 1)?;
        assert_eq!(world.session(0).unwrap().filers.losses_of(1), wipes);
        // It takes part in the new base a little after the others.
        world.run_for(seconds(5))?;
    }
    assert_eq!(close(&mut world)?.len(), 2);
    Ok(())
}

#[test]
fn a_member_that_slept_through_every_fold_needs_only_the_base_once_all_have_restarted() -> Outcome {
    let mut scenario = night(4, PRODUCTS, 3);
    file_at(&mut scenario.nights[0].filers[0], &[0, 40]);
    let mut world = World::new(scenario);
    await_receipts(&mut world, everyone(4))?;
    world.play([Step::Crash(set([3]))])?;
    await_filers(&mut world)?;
    world.play([Step::Crash(set(0..3)), Step::Restart(set([0, 1, 3]))])?;
    assert_eq!(close(&mut world)?.len(), 3);
    Ok(())
}

#[test]
fn a_sleeper_that_was_cheated_in_the_bases_lot_has_that_dealing_exposed() -> Outcome {
    let mut scenario = with_liars(night(4, SUMS, 2), set([3]), How::InconsistentDealing);
    scenario.victim = Some(2);
    let mut world = World::new(scenario);
    world.play([Step::Starve(set([2]), Traffic::All), Step::Gag(everyone(4), Traffic::Steps)])?;
    await_filers(&mut world)?;
    cut_off(&mut world, set([0, 1, 3]));
    world.reach(0, Milestone::Sealed)?;
    let session = world.session(0).unwrap();
    let cheated = session.preprocessing.lots[&base(&world).unwrap().lot].dealings[&3];
    world.play([Step::Silence(set([3])), Step::Feed(set([2]))])?;
    world.run_until(|world| world.session(0).unwrap().avss.dealings[&cheated].upheld)?;
    world.play([Step::Feed(everyone(4))])?;
    world.finish()?;
    assert_eq!(world.tally().of("filers counted"), 2);
    Ok(())
}

#[test]
fn a_carrier_that_is_restored_to_before_its_uploads_frees_their_places() -> Outcome {
    let mut scenario = night(4, SUMS, 3);
    scenario.nights[0].filers.iter_mut().for_each(|filer| filer.via = vec![0]);
    scenario.nights[0].filers.iter_mut().for_each(|filer| file_at(filer, &[20]));
    let mut world = World::new(scenario);
    world.run_for(seconds(15))?;
    world.play([Step::Backup(0), Step::Gag(set([0]), Traffic::Dealings)])?;
    world.reach(0, Milestone::Carried)?;
    world.play(replace(0, Loss::Old))?;
    world.play([Step::Feed(set([0])), Step::CaughtUp(0)])?;
    assert_eq!(world.session(0).unwrap().filers.losses_of(0), 1);
    await_filers(&mut world)?;
    assert_eq!(close(&mut world)?.len(), 3);
    Ok(())
}

/// Without its mask, z would be the filers' total itself, and so the same after a fold of no books.
#[test]
fn each_fold_opens_one_total_as_another_value() -> Outcome {
    let mut world = World::new(night(4, SUMS, 1));
    let z = |world: &World| world.session(0).unwrap().blobs[&base(world).unwrap().blob].root;
    await_filers(&mut world)?;
    let first = base(&world);
    let before = z(&world);
    wipe(&mut world, 3)?;
    assert!(base(&world) != first && z(&world) != before);
    Ok(())
}

/// Links are thin, and the filers' books would fill them for far longer than the night lasts.
#[test]
fn carriers_and_cheats_that_work_flat_out_cost_the_stock_and_the_result_under_a_third() -> Outcome {
    let times = |is_busy: bool| -> Result<[Duration; 2], Breach> {
        let mut scenario = night(7, Program { lanes: 1200, wide: true, ..PRODUCTS }, 200);
        scenario.nights[0].awaits_filers = false;
        for (seat, filer) in scenario.nights[0].filers.iter_mut().enumerate() {
            filer.cheat = (seat % 4 == 0).then(|| Cheat::InconsistentDealing(set([seat % 7])));
            filer.books.retain(|_| is_busy);
        }
        scenario.plots.push(vec![Step::Throttle(everyone(7), 64 << 10)]);
        let mut world = World::new(scenario);
        world.reach(0, Milestone::Filed(7))?;
        world.run_until(|world| {
            let sessions = world.status(0).expect("it is up").sessions;
            sessions[0].demand.iter().all(|(item, count)| sessions[0].stock.get(item) >= count)
        })?;
        let stocked = world.now();
        world.run_for(seconds(10))?;
        let filers = &world.session(0).unwrap().filers;
        assert_eq!(is_busy, !filers.books.is_empty() && !filers.seats.is_empty());
        cut_off(&mut world, everyone(7));
        let cut = world.now();
        world.run_until(|world| (0..7).all(|party| world.delivery(party, 0).is_some()))?;
        Ok([stocked, world.now() - cut])
    };
    let [calm, busy] = [times(false)?, times(true)?];
    assert!((0..2).all(|nth| busy[nth] < calm[nth] * 4 / 3), "{busy:?} against {calm:?}");
    Ok(())
}
