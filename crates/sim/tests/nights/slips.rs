//! Proofs that are checked by slips: false ones, and carriers and complainers that lie about them.

use crate::filers::{await_filers, close, night, wipe};
use crate::*;
use tidewater_lies::Cheat;
use tidewater_program::Status;
use tidewater_sim::{Milestone, Traffic};

/// So many filers with false proofs come first, and then four honest ones.
fn flood(cheats: usize) -> Outcome {
    let mut scenario = night(4, SUMS, cheats + 4);
    let (false_ones, honest) = scenario.nights[0].filers.split_at_mut(cheats);
    let kinds = [Cheat::OverBy(1), Cheat::OtherBook, Cheat::OutOfRange].into_iter().cycle();
    false_ones.iter_mut().zip(kinds).for_each(|(filer, cheat)| filer.cheat = Some(cheat));
    honest.iter_mut().for_each(|filer| filer.books[0].0 = seconds(1));
    let mut world = World::new(scenario);
    await_filers(&mut world)?;
    world.run_until(|world| world.ledger().record.struck.len() == cheats)?;
    assert_eq!(close(&mut world)?.len(), 4);
    assert!(world.accused().is_empty());
    Ok(())
}

#[test]
fn more_false_proofs_than_carriers_have_places_are_struck_and_honest_filers_get_receipts() -> Outcome
{
    flood(30)
}

#[test]
#[ignore = "it takes minutes"]
fn two_thousand_false_proofs_are_struck() -> Outcome {
    flood(2000)
}

#[test]
fn a_liar_that_complains_of_every_slip_has_none_sent_to_the_judges() -> Outcome {
    let mut world = World::new(with_liars(night(7, SUMS, 14), set(5..7), How::SlanderedSlips));
    await_filers(&mut world)?;
    assert_eq!(close(&mut world)?.len(), 14);
    assert!(world.has_lied(5) && world.has_lied(6));
    assert_eq!(world.tally().of("slips shown to judges"), 0);
    Ok(())
}

#[test]
fn carriers_that_lie_about_slips_draw_out_no_key() -> Outcome {
    for how in [How::GarbledSlips, How::WithheldSlips] {
        let mut world = World::new(with_liars(night(7, SUMS, 14), set(5..7), how));
        await_filers(&mut world)?;
        assert_eq!(close(&mut world)?.len(), 14, "{how}");
        assert!(world.has_lied(5) && world.tally().of("complaints of slips") == 0, "{how}");
    }
    Ok(())
}

#[test]
fn a_book_of_which_t_members_got_no_slip_counts_and_is_repaired_without_one() -> Outcome {
    let mut world = World::new(with_liars(night(7, PRODUCTS, 7), set([6]), How::WithheldSlips));
    await_receipts(&mut world, everyone(7))?;
    await_filers(&mut world)?;
    assert!(world.has_lied(6));
    let seeded = world.session(0).unwrap().accepted_of(6).unwrap().seeded;
    world.play([Step::Crash(set([6]))])?;
    wipe(&mut world, (set(0..6) - seeded).iter().next().unwrap())?;
    assert!(world.tally().of("repair answers") > 0);
    assert_eq!(close(&mut world)?.len(), 7);
    assert_eq!(world.delivery(0, 0).unwrap().certified.statuses, [Status::Counted; 7]);
    Ok(())
}

/// The judges are shown no slip, and t liars sit the fold out, so that it cannot do without the victim.
#[test]
fn a_tranche_moves_although_the_complaint_about_a_slip_of_its_book_was_never_judged() -> Outcome {
    let mut scenario = night(7, SUMS, 2);
    scenario.nights[0].filers[1].books[0].0 = seconds(60);
    let cheat = &mut scenario.nights[0].filers[0];
    (cheat.books[0].0, cheat.seeded) = (seconds(30), Some(set([2, 3])));
    cheat.cheat = Some(Cheat::BadSlips { slips: set([2]), shares: set([3]) });
    let mut world = World::new(with_liars(scenario, set(5..7), How::StalledFolds));
    await_receipts(&mut world, everyone(7))?;
    world.play([Step::Gag(set([0]), Traffic::Remedies)])?;
    world.play([3, 4].map(|party| Step::Starve(set([party]), Traffic::Dealings)))?;
    world.run_until(|world| !world.session(0).unwrap().avss.complaints.is_empty())?;
    world.play([Step::Feed(set([4]))])?;
    world.reach(0, Milestone::Cut)?;
    assert!(world.now() < seconds(60) && world.ledger().record.struck.is_empty());
    world.play([Step::Feed(set([3]))])?;
    await_filers(&mut world)?;
    assert_eq!(world.tally().of("complaints of slips"), 1);
    assert_eq!((world.ledger().record.struck.len(), close(&mut world)?.len()), (1, 1));
    Ok(())
}
