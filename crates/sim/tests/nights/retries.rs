//! Which submission is a bank's last word, whatever is retried and whatever its disk has lost.

use crate::*;
use std::time::Duration;
use tidewater_protocol::{
    Arrival, Command, MADE_UP_KEY, MAX_MARKS, MAX_SUBMISSIONS, Origin, Refusal, Reply,
};
use tidewater_sim::Traffic;

/// It is corrupt only so that the checkers leave its books to each test.
const BANK: Party = 3;

/// A night in which every bank has the receipt of its first version.
fn filed() -> Result<World, Breach> {
    let mut world = World::new(Scenario { corrupt: set([BANK]), ..long_night(4, SUMS, 900) });
    await_receipts(&mut world, everyone(4))?;
    Ok(world)
}

fn submit(world: &mut World, key: &str, figure: i128) -> Result<Reply, Refusal> {
    world.submit(BANK, 0, Some(key), vec![1, 0, 0, figure])
}

/// The versions of the bank's accepted and pending inputs.
fn inputs(world: &World) -> [Option<u32>; 2] {
    world.session(0).unwrap().inputs_of(BANK).map(|input| Some(input?.version()))
}

fn file(world: &mut World, key: &str, figure: i128) -> Result<u32, Breach> {
    let Ok(Reply::Submitted(version)) = submit(world, key, figure) else { panic!("{key} fails") };
    world.run_until(|world| inputs(world) == [Some(version), None])?;
    world.run_for(seconds(5))?;
    Ok(version)
}

fn come_back(world: &mut World, loss: Loss) -> Outcome {
    world.play(replace(BANK, loss))?;
    world.play([Step::CaughtUp(BANK), Step::Wait(seconds(5))])
}

/// Leaves a book pending, with its own bank's ack.
fn strand(world: &mut World, key: &str, figure: i128) -> Outcome {
    world.play([Step::Gag(set([BANK]), Traffic::Dealings)])?;
    submit(world, key, figure).unwrap();
    world.run_for(seconds(5))?;
    assert!(world.session(0).unwrap().pending_of(BANK).unwrap().acks.contains(BANK));
    Ok(())
}

#[track_caller]
fn assert_conflict(reply: Result<Reply, Refusal>, cause: &str) {
    assert!(matches!(&reply, Err(Refusal::Conflict(why)) if why.contains(cause)), "{reply:?}");
}

#[test]
fn a_retry_undoes_no_correction_on_an_old_or_empty_disk() -> Outcome {
    for loss in [Loss::Old, Loss::Empty] {
        let mut world = filed()?;
        world.play([Step::Backup(BANK)])?;
        file(&mut world, "draft", 1)?;
        let last = file(&mut world, "final", 2)?;
        assert_eq!(file(&mut world, "once more", 2)?, last);
        come_back(&mut world, loss)?;
        let keys = tidewater_base::Disk::keys(world.disk(BANK), "");
        assert!(!keys.iter().any(|key| key.contains("figures")), "an old book is kept");
        assert_conflict(submit(&mut world, "draft", 1), "a later submission");
        assert_conflict(submit(&mut world, "final", 1), "other figures");
        // The last word's receipt is lost, so its job files again.
        assert_eq!(file(&mut world, "final", 2)?, last + 1);
        file(&mut world, "after all", 0)?;
        assert_conflict(submit(&mut world, "once more", 2), "a later submission");
    }
    Ok(())
}

/// The backup's draft never left it, and comes to the log after the correction.
#[test]
fn a_backups_draft_does_not_become_the_last_word() -> Outcome {
    let mut world = filed()?;
    submit(&mut world, "draft", 1).unwrap();
    world.play([Step::Backup(BANK)])?;
    come_back(&mut world, Loss::Empty)?;
    let last = file(&mut world, "final", 2)?;
    come_back(&mut world, Loss::Old)?;
    come_back(&mut world, Loss::Empty)?;
    assert_conflict(submit(&mut world, "draft", 1), "a later submission");
    assert_eq!(inputs(&world), [Some(last), None]);
    Ok(())
}

#[test]
fn no_restore_or_retry_undoes_a_correction_that_waits_for_its_night_to_open() -> Outcome {
    for loss in [Loss::Old, Loss::Empty] {
        let mut scenario = Scenario { corrupt: set([BANK]), ..long_night(4, SUMS, 900) };
        scenario.nights[0].banks[..BANK].iter_mut().for_each(|it| it.approves = Some(seconds(200)));
        scenario.nights[0].banks[BANK].books.clear();
        let mut world = World::new(scenario);
        world.run_for(seconds(20))?;
        submit(&mut world, "draft", 1).unwrap();
        world.play([Step::Wait(seconds(5)), Step::Backup(BANK)])?;
        submit(&mut world, "final", 2).unwrap();
        world.run_for(seconds(5))?;
        come_back(&mut world, loss)?;
        assert!(world.session(0).is_none());
        let retried = submit(&mut world, "draft", 1);
        assert!(matches!(retried, Ok(Reply::Submitted(1)) | Err(Refusal::Conflict(_))));
        world.run_for(seconds(250))?;
        assert_eq!(inputs(&world), [None, None]);
        assert_eq!(file(&mut world, "final", 2)?, 3);
        world.run_until(|world| world.session(0).is_none_or(|it| it.is_sealed()))?;
        assert!(world.ledger().record.trails.is_empty());
    }
    Ok(())
}

#[test]
fn many_repeats_push_no_submission_out_of_the_log() -> Outcome {
    let mut world = filed()?;
    file(&mut world, "draft", 1)?;
    let last = file(&mut world, "final", 2)?;
    for repeat in 0..2 * MAX_MARKS {
        assert_eq!(submit(&mut world, &repeat.to_string(), 2), Ok(Reply::Submitted(last)));
    }
    world.run_for(seconds(10))?;
    assert_eq!(world.ledger().trail(&Scenario::name(0), BANK).unwrap().marks.len(), MAX_MARKS);
    come_back(&mut world, Loss::Empty)?;
    assert_conflict(submit(&mut world, "draft", 1), "a later submission");
    // The first repeats' keys are gone, so any unknown key may be one of them.
    assert_conflict(submit(&mut world, "0", 2), "without a key");
    assert_eq!(file(&mut world, &format!("{MADE_UP_KEY}1"), 3)?, last + 1);
    assert_conflict(submit(&mut world, "0", 2), "without a key");
    // A made-up key is new if it was first sent after the loss, also across a later start.
    let own = origin(&world);
    let sent = |at| Origin { arrival: Arrival { started: Duration::MAX, at }, ..own };
    let key = format!("{MADE_UP_KEY}2");
    assert_conflict(submit_from(&mut world, &key, 2, sent(Duration::ZERO)), "without a key");
    let after = sent(Duration::MAX - seconds(1));
    assert_eq!(submit_from(&mut world, &key, 2, after), Ok(Reply::Submitted(last + 2)));
    Ok(())
}

#[test]
fn a_request_that_is_older_than_a_lost_disks_last_book_does_not_replace_it() -> Outcome {
    let mut world = filed()?;
    let own = origin(&world);
    let at = |started, at| Origin {
        arrival: Arrival { started: seconds(started), at: seconds(at) },
        ..own
    };
    assert_eq!(submit_from(&mut world, "final", 2, at(500, 600)), Ok(Reply::Submitted(2)));
    world.run_for(seconds(10))?;
    come_back(&mut world, Loss::Empty)?;
    assert_conflict(submit_from(&mut world, "draft", 1, at(700, 590)), "a later submission");
    assert_eq!(submit_from(&mut world, "later", 3, at(700, 610)), Ok(Reply::Submitted(3)));
    Ok(())
}

#[test]
fn a_repeat_that_a_backup_lacks_still_overtakes_an_older_request() -> Outcome {
    // A backup that is made with the node stopped is followed by a later start.
    for (key, started) in [(None, 500), (Some("again"), 500), (None, 550), (Some("again"), 550)] {
        let key = key.map(str::to_owned);
        let mut world = filed()?;
        let own = origin(&world);
        let at = |started, at| Origin {
            arrival: Arrival { started: seconds(started), at: seconds(at) },
            ..own
        };
        assert_eq!(submit_from(&mut world, "final", 2, at(500, 510)), Ok(Reply::Submitted(2)));
        world.play([Step::Wait(seconds(10)), Step::Backup(BANK)])?;
        let (session, figures) = (Scenario::name(0), vec![1, 0, 0, 2]);
        let repeat =
            Command::Submit { session, key, figures, origin: at(started, 600), overtakes: vec![] };
        assert_eq!(world.command(BANK, repeat), Ok(Reply::Submitted(2)));
        world.run_for(seconds(10))?;
        come_back(&mut world, Loss::Old)?;
        assert_conflict(submit_from(&mut world, "draft", 1, at(700, 590)), "a later submission");
    }
    Ok(())
}

#[test]
fn a_forgotten_draft_does_not_outlast_the_book_that_follows_it() -> Outcome {
    let mut world = filed()?;
    let first = file(&mut world, "first", 1)?;
    world.play([Step::Backup(BANK)])?;
    strand(&mut world, "mistake", 2)?;
    world.play(replace(BANK, Loss::Old))?;
    world.play([Step::Feed(set([BANK])), Step::Joined(BANK)])?;
    assert_eq!(world.submit(BANK, 0, None, vec![1, 0, 0, 1]), Ok(Reply::Submitted(first + 2)));
    world.run_until(|world| inputs(world) == [Some(first + 2), None])
}

#[test]
fn a_bank_that_loses_its_disk_in_mid_dealing_catches_up_and_its_job_files_again() -> Outcome {
    let mut world = filed()?;
    strand(&mut world, "job", 1)?;
    world.play(replace(BANK, Loss::Empty))?;
    world.play([Step::Feed(set([BANK])), Step::Wait(seconds(60))])?;
    assert!(world.status(BANK).unwrap().caught_up);
    assert_eq!(inputs(&world), [Some(1), None]);
    assert_eq!(file(&mut world, "job", 1)?, 3);
    Ok(())
}

#[test]
fn the_last_book_that_a_session_takes_is_dealt_again_after_a_restart() -> Outcome {
    let mut world = filed()?;
    for version in 2..MAX_SUBMISSIONS {
        file(&mut world, &version.to_string(), i128::from(version % 2))?;
    }
    strand(&mut world, "last", 2)?;
    let seeded = world.session(0).unwrap().pending_of(BANK).unwrap().seeded;
    let away = (set(0..BANK) - seeded).iter().next().unwrap();
    world.play([Step::Crash(set([away, BANK])), Step::Feed(set([BANK]))])?;
    world.play([Step::Restart(set([BANK])), Step::Wait(seconds(60))])?;
    assert_eq!(inputs(&world), [Some(MAX_SUBMISSIONS), None]);
    Ok(())
}

fn submit_from(
    world: &mut World,
    key: &str,
    figure: i128,
    origin: Origin,
) -> Result<Reply, Refusal> {
    let (session, key) = (Scenario::name(0), Some(key.to_owned()));
    let (figures, overtakes) = (vec![1, 0, 0, figure], Vec::new());
    world.command(BANK, Command::Submit { session, key, figures, origin, overtakes })
}

fn origin(world: &World) -> Origin {
    let roster = world.identity(BANK).roster.id();
    let proposal = world.session(0).unwrap().terms.proposal;
    Origin {
        roster,
        proposal,
        arrival: Arrival::default(),
        members: None,
        is_bare: false,
        leeway: Default::default(),
        follows_loss: false,
        keyed_bytes: None,
    }
}

#[test]
fn figures_are_filed_only_under_the_terms_and_the_roster_that_they_were_read_with() -> Outcome {
    let mut world = filed()?;
    let own = origin(&world);
    for stale in [Origin { roster: own.proposal, ..own }, Origin { proposal: own.roster, ..own }] {
        let refusal = Refusal::OtherTerms(Scenario::name(0));
        assert_eq!(submit_from(&mut world, "job", 1, stale), Err(refusal));
    }
    assert_eq!(submit_from(&mut world, "job", 1, own), Ok(Reply::Submitted(2)));
    Ok(())
}

#[test]
fn a_clock_that_is_set_back_between_two_starts_refuses_no_correction() -> Outcome {
    let mut world = filed()?;
    let own = origin(&world);
    let at = |started, at| Origin {
        arrival: Arrival { started: seconds(started), at: seconds(at) },
        ..own
    };
    assert_eq!(submit_from(&mut world, "a", 1, at(500, 600)), Ok(Reply::Submitted(2)));
    assert_conflict(submit_from(&mut world, "b", 2, at(500, 599)), "a later submission");
    assert_conflict(submit_from(&mut world, "c", 2, at(610, 599)), "a later submission");
    assert_eq!(submit_from(&mut world, "d", 2, at(100, 101)), Ok(Reply::Submitted(3)));
    Ok(())
}
