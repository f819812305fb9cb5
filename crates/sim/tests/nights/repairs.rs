//! Shares that come by a repair, and how many repairs a party gets.

use crate::*;
use tidewater_protocol::Offence;
use tidewater_sim::Traffic;

const CHEAT: Party = 3;
const VICTIM: Party = 1;

/// The victim holds its complaint until other books have passed its check, and is repaired first.
#[test]
fn a_cheat_that_files_long_before_the_others_is_convicted_and_halts_nobody() -> Outcome {
    for how in [How::BadDispersal, How::PoisonedInput] {
        for loses_disk in [false, true] {
            let mut scenario = with_liars(long_night(7, SUMS, 400), set([CHEAT]), how);
            scenario.victim = Some(VICTIM);
            for bank in (everyone(7) - set([CHEAT])).iter() {
                scenario.nights[0].banks[bank].books[0].0 = seconds(200);
            }
            let mut world = World::new(scenario);
            world.run_until(|world| {
                world.session(0).is_some_and(|it| it.repair_of(VICTIM).is_some())
            })?;
            world.run_for(seconds(20))?;
            assert!(world.has_lied(CHEAT) && world.ledger().record.convicts.is_empty(), "{how}");
            if loses_disk {
                world.play(replace(VICTIM, Loss::Empty))?;
            }
            world.finish()?;
            assert_eq!(world.halted(VICTIM), None, "{how}");
            assert!(world.accused().contains(&(CHEAT, Offence::BadDealing)), "{how}");
        }
    }
    Ok(())
}

#[test]
fn banks_that_lose_their_disks_in_turn_catch_up_in_several_open_nights() -> Outcome {
    let mut scenario = Scenario::calm(4, 1, &[SUMS; 4]);
    for night in &mut scenario.nights {
        night.follows = false;
        night.cutoff = Cutoff::At(900);
    }
    let mut world = World::new(scenario);
    let all = || (0..4).flat_map(|bank| (0..4).map(move |night| (bank, night)));
    world.run_until(|world| all().all(|(bank, night)| world.receipted(bank, night).is_some()))?;
    for bank in 0..4 {
        world.play(replace(bank, Loss::Empty).into_iter().chain([Step::Wait(seconds(120))]))?;
        assert!(world.status(bank).unwrap().caught_up, "bank {bank}");
    }
    world.finish().map(drop)
}

#[test]
fn a_bank_catches_up_however_often_it_loses_its_disk_in_one_night() {
    let mut world = World::new(long_night(4, SUMS, 900));
    await_receipts(&mut world, everyone(4)).unwrap();
    for loss in 1..=5 {
        world.play(replace(0, Loss::Empty).into_iter().chain([Step::Wait(seconds(120))])).unwrap();
        assert!(world.status(0).unwrap().caught_up, "loss {loss} is not made good");
    }
}

/// A bank needs the inputs of all that were wiped before it repaired, night after night.
#[test]
fn a_bank_past_its_ration_catches_up_before_the_seal_and_holds_no_night_up() -> Outcome {
    let mut scenario = Scenario::calm(4, 1, &[SUMS; 6]);
    for (night, cutoff) in scenario.nights.iter_mut().zip((600..).step_by(600)) {
        night.cutoff = Cutoff::At(cutoff);
    }
    let mut world = World::new(scenario);
    for night in 0..6 {
        world.run_until(|world| (0..4).all(|bank| world.receipted(bank, night).is_some()))?;
        for bank in 0..4 {
            world.play(replace(bank, Loss::Empty).into_iter().chain([Step::Wait(seconds(120))]))?;
            assert!(world.status(bank).unwrap().caught_up, "bank {bank} in night {night}");
        }
        // The night now needs the shares of the bank that has had the most repairs.
        world.set_snare(|it| it.from == 0 && Traffic::Steps.includes(it));
        world.run_until(|world| (0..4).all(|bank| world.delivery(bank, night).is_some()))?;
        world.set_snare(|_| false);
    }
    let record = &world.ledger().record;
    assert!(!record.repairs.allows(3, record.sealed, 4, 8), "it never passed its ration");
    world.finish().map(drop)
}
