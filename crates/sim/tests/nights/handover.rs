//! Changes of roster, as far as the old roster's engines take part in them.

use crate::*;
use tidewater_base::Digest;
use tidewater_protocol::{
    Ending, MAX_NAME,
    decisions::{self, Row, Subject},
    membership::{Change, Command, HandoverPhase, LAPSE, Stage},
};
use tidewater_sim::{Milestone, Mix, Traffic, campaign, epochs, handover::past_epoch};

const NEXT: Digest = Digest([7; 32]);
const CHANGE: Change = Change::to(NEXT, None);

fn approve(world: &mut World, parties: impl Iterator<Item = usize>) {
    for party in parties {
        world.approve_change(party, CHANGE);
        world.command(party, Command::Founded(NEXT).into()).unwrap();
    }
}

fn withdraw(world: &mut World, party: usize) {
    world.command(party, decisions::Command::End(Subject::Roster).into()).unwrap();
}

fn stage(world: &World, party: usize) -> Option<HandoverPhase> {
    Some(world.status(party)?.handover?.stage)
}

#[test]
fn a_handover_waits_for_the_open_night_and_survives_a_lost_disk() -> Outcome {
    let mut world = World::new(long_night(4, SUMS, 20));
    world.reach(0, Milestone::Filed(4))?;
    approve(&mut world, 0..4);
    world.run_for(seconds(10))?;
    assert_eq!(stage(&world, 0), Some(HandoverPhase::Proposed));
    assert_eq!(world.status(0).unwrap().handover.unwrap().sessions, [Scenario::name(0)]);
    world.play(replace(1, Loss::Empty))?;
    world.finish()?;
    for party in 0..4 {
        let Some(HandoverPhase::Certified(succession)) = stage(&world, party) else {
            panic!("party {party} has no succession");
        };
        assert_eq!(succession.verify(&world.identity(0).roster), Ok(()));
    }
    Ok(())
}

#[test]
fn nights_go_on_while_the_successor_is_not_founded_until_the_approvals_lapse() -> Outcome {
    let mut scenario = Scenario::calm(4, 1, &[SUMS; LAPSE as usize]);
    // The approvals are ordered before the first seal.
    scenario.nights[0].banks.iter_mut().for_each(|bank| bank.cuts_off = seconds(10));
    let mut world = World::new(scenario);
    world.reach(0, Milestone::Filed(4))?;
    (0..2).for_each(|party| world.approve_change(party, CHANGE));
    approve(&mut world, 2..4);
    world.reach(LAPSE as usize - 2, Milestone::Over)?;
    assert_eq!(stage(&world, 0), Some(HandoverPhase::Founding));
    assert_eq!(world.ledger().handovers.voters(CHANGE, Stage::Near), set(2..4));
    world.finish()?;
    assert!((0..4).all(|party| stage(&world, party).is_none()));
    assert!(world.ledger().handovers.voters(CHANGE, Stage::Near).is_empty());
    Ok(())
}

#[test]
fn a_session_without_a_receipt_does_not_hold_a_handover_up_and_keeps_its_name_free() -> Outcome {
    let mut scenario = long_night(4, SUMS, 600);
    scenario.nights[0].banks.iter_mut().for_each(|bank| bank.books[0].0 = seconds(500));
    let mut world = World::new(scenario);
    world.reach(0, Milestone::Opened)?;
    world.run_for(seconds(5))?;
    approve(&mut world, 0..3);
    world.run_for(seconds(10))?;
    assert!(matches!(stage(&world, 3), Some(HandoverPhase::Certified(_))));
    assert!(world.ledger().sessions.is_empty() && world.ledger().names.count_opened() == 0);
    Ok(())
}

#[test]
fn a_withdrawal_shows_until_it_is_ordered_although_the_approval_is_still_on_its_way() -> Outcome {
    let mut world = World::new(long_night(4, SUMS, 60));
    world.reach(0, Milestone::Filed(4))?;
    world.play([Step::Starve(set([0]), Traffic::All)])?;
    approve(&mut world, 0..3);
    world.run_for(seconds(2))?;
    withdraw(&mut world, 0);
    world.run_for(seconds(5))?;
    assert_eq!(stage(&world, 0), Some(HandoverPhase::Withdrawing));
    world.play([Step::Feed(set([0]))])?;
    world.run_until(|world| stage(world, 0).is_none())?;
    world.finish()?;
    assert_eq!(world.ledger().handovers.voters(CHANGE, Stage::Near), set(1..3));
    Ok(())
}

/// The backup is taken before the charter is seen, or after.
#[test]
fn a_backup_does_not_bring_a_withdrawn_approval_back() -> Outcome {
    for is_founded in [false, true] {
        let mut world = World::new(Scenario::calm(4, 1, &[SUMS]));
        world.finish()?;
        world.approve_change(0, CHANGE);
        if is_founded {
            world.command(0, Command::Founded(NEXT).into()).unwrap();
        }
        world.play([Step::Wait(seconds(2)), Step::Backup(0)])?;
        world.command(0, Command::Founded(NEXT).into()).unwrap();
        world.run_for(seconds(2))?;
        withdraw(&mut world, 0);
        world.run_until(|world| stage(world, 0).is_none())?;
        world.play(replace(0, Loss::Old).into_iter().chain([Step::CaughtUp(0)]))?;
        world.command(0, Command::Founded(NEXT).into()).unwrap();
        approve(&mut world, 1..3);
        world.run_for(seconds(20))?;
        assert_eq!((stage(&world, 0), world.ledger().successor), (None, None));
    }
    Ok(())
}

/// Only the liar files. The banks approve the roster after the cut-off, or before it.
#[test]
fn a_liars_book_holds_a_handover_up_until_a_quorum_cancels_its_night() -> Outcome {
    for approved_s in [40, 10] {
        let mut scenario = long_night(4, SUMS, 20);
        scenario.corrupt = set([3]);
        scenario.nights[0].banks[..3].iter_mut().for_each(|bank| bank.books.clear());
        let mut world = World::new(scenario);
        world.run_for(seconds(approved_s))?;
        approve(&mut world, 0..3);
        for _ in 0..4000 {
            // A run in which nothing happens for this long would count as stalled.
            world.play([Step::Wait(seconds(1))])?;
        }
        assert_eq!(world.ledger().successor, None);
        for party in 0..3 {
            world.command(party, tidewater_protocol::Command::cancel(Scenario::name(0))).unwrap();
        }
        world.play([Step::Wait(seconds(5))])?;
        assert_eq!(world.ledger().successor, Some(NEXT));
        assert_eq!(world.ledger().names.ending(&Scenario::name(0)), Some(Ending::Cancelled));
    }
    Ok(())
}

#[test]
fn whole_terms_under_every_fault_break_no_promise() {
    let case = |seed| past_epoch(Scenario::draw(seed, Mix::All, 4..=7));
    let summary = campaign::run(0..24, 2, case, |_, _| ());
    assert!(summary.failed.is_empty(), "{:#?}", summary.failed);
    for path in ["rosters founded", "approvals withdrawn", "empty disks", "liars caught"] {
        assert!(summary.tally.of(path) > 0, "no {path} in {:?}", summary.tally);
    }
}

/// Known issue 170. A bank floods its peers with records in the first epoch, and regains them in the second.
#[test]
#[should_panic(expected = "messages never cease")]
fn members_that_compare_a_flood_of_records_on_very_slow_links_fall_quiet_in_time() {
    const SEED: u64 = 8_520_142;
    let n = Scenario::draw(SEED, Mix::All, 4..=5).committee.n;
    // About one timing in three shows it, and any change to the messages shifts which.
    for dice in 0..24 {
        let epoch = |at: u64| {
            let drawn = Scenario::draw(4 * SEED + at, Mix::All, n..=n);
            Scenario { seed: drawn.seed + 800 * dice * u64::from(at == 1), ..drawn }
        };
        epochs::run((0..4).map(epoch).collect(), (4, 0), 1)
            .unwrap_or_else(|breach| panic!("{breach}"));
    }
}

#[test]
fn epochs_under_every_fault_never_overlap_and_lower_no_revision() {
    let summary = campaign::run(0..8, 2, |seed| epochs::drawn(seed, Mix::All, 4..=5), |_, _| ());
    assert!(summary.failed.is_empty(), "{:#?}", summary.failed);
    for path in [
        "switches without the state",
        "endings in a closed epoch",
        "changes with a time",
        "upgrades",
        "withdrawals that race the choice",
        "old jobs refused",
        "records of earlier rosters",
        "empty disks",
        "old disks",
        "liars caught",
    ] {
        assert!(summary.tally.of(path) > 0, "no {path} in {:?}", summary.tally);
    }
}

#[test]
fn a_thousand_decisions_of_each_bank_cross_three_epochs() -> Outcome {
    let (report, ledger) = epochs::run(vec![Scenario::calm(4, 1, &[SUMS]); 4], (1000, 0), 8)?;
    assert_eq!(report.tally.of("handovers"), 3);
    let tokens =
        |(_, row): (_, &Row)| row.iter().filter(|(it, _)| matches!(it, Subject::Token(_))).count();
    // The newcomer may have had no epoch to take its own in.
    assert!(ledger.decisions.rows().map(tokens).filter(|count| *count == 1000).count() >= 3);
    Ok(())
}

/// The only change replaces a member, whose successor starts with an empty disk.
#[test]
fn a_newcomer_fetches_a_lasting_state_of_several_parts() -> Outcome {
    let (report, ledger) =
        epochs::run(vec![Scenario::calm(9, 1, &[SUMS]); 2], (1000, MAX_NAME), 8)?;
    assert_eq!(report.tally.of("states of several parts"), 1);
    assert_eq!(ledger.decisions.rows().filter(|(_, row)| row.iter().count() >= 1000).count(), 8);
    Ok(())
}

/// Any change of timing changes what a seed leads to, so seeds are run until one has both faults.
#[test]
fn epochs_with_an_empty_disk_and_an_abandoned_night_break_no_promise() -> Outcome {
    for seed in 9_100_121..9_100_161 {
        let tally = epochs::drawn(seed, Mix::All, 4..=7)?.tally;
        if tally.of("empty disks") > 0 && tally.of("nights abandoned") > 0 {
            return Ok(());
        }
    }
    panic!("no run had both faults")
}

/// Each night is approved 90 s before its cut-off, and so 30 s before that of the one before.
#[test]
fn overlapping_nights_with_a_short_lead_put_a_change_off_once_and_lose_no_time() -> Outcome {
    for seed in 0..4 {
        let mut scenario = Scenario::calm(4, seed, &[SUMS; 3]);
        for (night, cutoff) in scenario.nights.iter_mut().zip([100, 160, 220]) {
            (night.follows, night.cutoff) = (false, Cutoff::At(cutoff));
            for bank in &mut night.banks {
                (bank.approves, bank.books[0].0) =
                    (Some(seconds(cutoff - 90)), seconds(cutoff - 85));
            }
        }
        let mut world = World::new(scenario);
        world.reach(0, Milestone::Filed(4))?;
        approve(&mut world, 0..4);
        world.run_for(seconds(190) - world.now())?;
        assert_eq!(tags(&mut world, 1), [1; 4]);
        assert!(world.session(2).is_none() && world.ledger().successor == Some(NEXT));
        let (_, cutoff) = world.ledger().lasting().unwrap().extended[&Scenario::name(2)];
        assert!((240..290).contains(&cutoff), "its cut-off is {cutoff}, with seed {seed}");
    }
    Ok(())
}
