//! The highest revision of a bank's book counts, whatever is retried and whatever its disk has lost.

use crate::*;
use tidewater_protocol::{
    Command, MAX_SUBMISSIONS, OWNERS_SUBMISSIONS, Offer, Refusal, Reply, Request, Sender,
    Submission, session,
};
use tidewater_sim::{Milestone, Traffic};

/// The bank under test. It is corrupt only so that the checkers leave its books to each test.
const BANK: Party = 3;

/// One run of a job.
#[derive(Clone, Copy)]
struct Job {
    revision: u64,
    figure: i128,
    key: Option<u8>,
    sender: Sender,
}

/// A job that may only file, with a key of its own.
const fn job(revision: u64, figure: i128) -> Job {
    Job { revision, figure, key: Some(100 + revision as u8), sender: Sender::Blind }
}

const DRAFT: Job = job(2, 1);
const FINAL: Job = job(3, 2);

impl Job {
    fn offer(self, world: &World) -> Offer {
        let Self { revision, figure, key, sender } = self;
        let key = key.map(|key| [key; 16]);
        Offer { key, sender, ..world.offer(BANK, 0, revision, vec![1, 0, 0, figure]) }
    }

    fn run(self, world: &mut World) -> Result<u32, Refusal> {
        send(world, self.offer(world))
    }

    /// Runs it until it has its receipt.
    fn file(self, world: &mut World) -> Result<u32, Breach> {
        let version = self.run(world).unwrap();
        world.run_until(|world| inputs(world) == [Some(self.revision), None])?;
        world.run_for(seconds(5))?;
        assert!(matches!(state(world, version), Submission::Accepted { .. }));
        Ok(version)
    }

    /// Leaves its book pending, with its own bank's ack.
    fn strand(self, world: &mut World) -> Outcome {
        world.play([Step::Gag(set([BANK]), Traffic::Dealings)])?;
        self.run(world).unwrap();
        world.run_for(seconds(5))?;
        assert!(world.session(0).unwrap().pending_of(BANK).unwrap().acks.contains(BANK));
        Ok(())
    }

    /// The revision that it is refused for.
    #[track_caller]
    fn taken_by(self, world: &mut World) -> u64 {
        match self.run(world) {
            Err(Refusal::Taken(taken)) => taken.revision.get(),
            other => panic!("{other:?}"),
        }
    }
}

fn send(world: &mut World, offer: Offer) -> Result<u32, Refusal> {
    let reply = world.command(BANK, Command::Submit { session: Scenario::name(0), offer })?;
    let Reply::Submitted(version) = reply else { panic!("{reply:?}") };
    Ok(version)
}

fn state(world: &mut World, version: u32) -> Submission {
    let books = world.books(BANK, 0).unwrap().submissions;
    books.into_iter().find(|own| own.version == version).unwrap().state
}

/// A night in which every bank has the receipt of its first revision.
fn filed() -> Result<World, Breach> {
    let mut world = World::new(Scenario { corrupt: set([BANK]), ..long_night(4, SUMS, 900) });
    await_receipts(&mut world, everyone(4))?;
    Ok(world)
}

/// A night that the bank has approved, and that opens after 200 s.
fn unopened() -> Result<World, Breach> {
    let mut scenario = Scenario { corrupt: set([BANK]), ..long_night(4, SUMS, 900) };
    scenario.nights[0].banks[..BANK].iter_mut().for_each(|it| it.approves = Some(seconds(200)));
    scenario.nights[0].banks[BANK].books.clear();
    let mut world = World::new(scenario);
    world.run_for(seconds(20))?;
    Ok(world)
}

/// The revisions of the bank's accepted and pending inputs.
fn inputs(world: &World) -> [Option<u64>; 2] {
    world.session(0).unwrap().inputs_of(BANK).map(|input| Some(input?.revision()?.get()))
}

fn come_back(world: &mut World, loss: Loss) -> Outcome {
    world.play(replace(BANK, loss))?;
    world.play([Step::CaughtUp(BANK), Step::Wait(seconds(5))])
}

fn run_to_the_result(world: &mut World) -> Outcome {
    world.run_until(|world| world.session(0).is_none())?;
    world.run_for(seconds(10))
}

#[test]
fn a_retry_undoes_no_correction_on_an_old_or_empty_disk() -> Outcome {
    for loss in [Loss::Old, Loss::Empty] {
        let mut world = filed()?;
        world.play([Step::Backup(BANK)])?;
        DRAFT.file(&mut world)?;
        let last = FINAL.file(&mut world)?;
        assert_eq!((DRAFT.taken_by(&mut world), FINAL.run(&mut world)), (3, Ok(last)));
        come_back(&mut world, loss)?;
        let keys = tidewater_base::Disk::keys(world.disk(BANK), "");
        assert!(!keys.iter().any(|key| key.contains("figures")), "an old book is kept");
        for sender in [Sender::Blind, Sender::Owner] {
            assert_eq!(Job { sender, ..DRAFT }.taken_by(&mut world), 3);
            assert_eq!(Job { sender, figure: 1, ..FINAL }.taken_by(&mut world), 3);
            // Nothing on this disk opens the label.
            assert_eq!(Job { sender, key: None, ..FINAL }.taken_by(&mut world), 3);
        }
        // The key does, so nothing is dealt again.
        assert_eq!(FINAL.file(&mut world)?, last);
        job(7, 0).file(&mut world)?;
        assert_eq!(FINAL.taken_by(&mut world), 7);
    }
    Ok(())
}

#[test]
fn a_draft_that_no_node_heard_of_undoes_no_correction() -> Outcome {
    let mut world = filed()?;
    FINAL.file(&mut world)?;
    come_back(&mut world, Loss::Empty)?;
    let Err(Refusal::Taken(taken)) = DRAFT.run(&mut world) else { panic!("it is not refused") };
    let receipt = taken.receipt.expect("the lost book's receipt is back");
    assert_eq!(receipt.verify(&world.identity(BANK).roster), Ok(()));
    assert_eq!((taken.revision.get(), receipt.statement.revision.get()), (3, 3));
    Ok(())
}

/// Each is tried while the book is being dealt, once it is accepted, and after the result.
#[test]
fn no_answer_tells_a_blind_sender_whether_it_has_guessed_the_book() -> Outcome {
    let mut world = filed()?;
    let version = FINAL.run(&mut world).unwrap();
    for stage in 0..3 {
        for key in [None, Some(1)] {
            let [right, wrong] = [2, 1].map(|figure| Job { key, figure, ..FINAL }.run(&mut world));
            assert!(matches!(right, Err(Refusal::Taken(_))) && right == wrong, "{right:?}");
            assert_eq!(Job { key, sender: Sender::Reader, ..FINAL }.run(&mut world), Ok(version));
        }
        assert_eq!(FINAL.run(&mut world), Ok(version));
        match stage {
            0 => world.run_for(seconds(20))?,
            _ => run_to_the_result(&mut world)?,
        }
    }
    assert_eq!(job(4, 2).run(&mut world), Err(Refusal::Closed(Scenario::name(0))));
    Ok(())
}

#[test]
fn a_job_repeats_its_book_with_its_key_after_the_result_and_a_lost_disk() -> Outcome {
    let mut world = filed()?;
    let version = FINAL.file(&mut world)?;
    run_to_the_result(&mut world)?;
    come_back(&mut world, Loss::Empty)?;
    assert_eq!(Job { figure: 1, ..FINAL }.taken_by(&mut world), 3);
    assert_eq!(Job { key: None, sender: Sender::Owner, ..FINAL }.taken_by(&mut world), 3);
    assert_eq!(DRAFT.taken_by(&mut world), 3);
    assert_eq!(FINAL.run(&mut world), Ok(version));
    assert!(matches!(state(&mut world, version), Submission::Accepted { .. }));
    Ok(())
}

fn abandon(world: &mut World) -> Outcome {
    world.play([Step::Gag(everyone(4), Traffic::Steps)])?;
    world.reach(0, Milestone::Sealed)?;
    world.play([Step::Wait(seconds(5)), Step::Abandon(0, set(0..BANK))])?;
    run_to_the_result(world)?;
    assert!(tidewater_protocol::archive::listing(world.disk(BANK))[0].abandoned);
    Ok(())
}

#[test]
fn a_lost_disk_changes_no_answer_to_the_jobs_of_a_night_that_was_abandoned() -> Outcome {
    for loss in [Loss::Old, Loss::Empty] {
        let mut world = filed()?;
        world.play([Step::Backup(BANK)])?;
        let version = FINAL.file(&mut world)?;
        abandon(&mut world)?;
        let others = [DRAFT, Job { figure: 1, ..FINAL }, Job { key: None, ..FINAL }, job(4, 2)];
        let answers = others.map(|job| job.run(&mut world));
        come_back(&mut world, loss)?;
        assert_eq!(others.map(|job| job.run(&mut world)), answers);
        assert_eq!((DRAFT.taken_by(&mut world), FINAL.run(&mut world)), (3, Ok(version)));
    }
    Ok(())
}

#[test]
fn a_repeat_after_a_lost_disk_gets_its_receipt_although_the_night_is_abandoned_first() -> Outcome {
    let mut world = filed()?;
    world.set_snare(|it| {
        matches!(it.answers, Some(Request::Session(session::Request::Receipt { .. })))
    });
    let version = FINAL.run(&mut world).unwrap();
    world.run_until(|world| inputs(world) == [Some(3), None])?;
    come_back(&mut world, Loss::Empty)?;
    assert_eq!(FINAL.run(&mut world), Ok(version));
    abandon(&mut world)?;
    assert_eq!(state(&mut world, version), Submission::Dealing);
    world.set_snare(|_| false);
    world.run_for(seconds(30))?;
    assert!(matches!(state(&mut world, version), Submission::Accepted { .. }));
    Ok(())
}

/// The backup's draft never left it, and comes to the log after the correction.
#[test]
fn a_backups_draft_does_not_become_the_last_word() -> Outcome {
    let mut world = filed()?;
    DRAFT.run(&mut world).unwrap();
    world.play([Step::Backup(BANK)])?;
    come_back(&mut world, Loss::Empty)?;
    FINAL.file(&mut world)?;
    for loss in [Loss::Old, Loss::Empty] {
        come_back(&mut world, loss)?;
        assert_eq!((DRAFT.taken_by(&mut world), inputs(&world)), (3, [Some(3), None]));
    }
    Ok(())
}

/// A lost disk has since used its version for a draft that came late.
#[test]
fn a_backups_correction_is_dealt_under_a_new_version() -> Outcome {
    let mut world = filed()?;
    world.play([Step::Starve(set([BANK]), Traffic::All), Step::Gag(set([BANK]), Traffic::All)])?;
    let version = FINAL.run(&mut world).unwrap();
    world.play([Step::Backup(BANK), Step::Crash(set([BANK])), Step::Lose(BANK, Loss::Empty)])?;
    world.play([Step::Feed(set([BANK])), Step::Restart(set([BANK])), Step::CaughtUp(BANK)])?;
    world.run_for(seconds(10))?;
    assert_eq!(DRAFT.file(&mut world)?, version);
    come_back(&mut world, Loss::Old)?;
    world.run_for(seconds(30))?;
    assert_eq!(inputs(&world), [Some(3), None]);
    let Submission::Accepted { receipt } = state(&mut world, version) else { panic!("no receipt") };
    assert_eq!(receipt.statement.version, version + 1);
    Ok(())
}

#[test]
fn no_restore_or_retry_undoes_a_correction_that_waits_for_its_night_to_open() -> Outcome {
    for loss in [Loss::Old, Loss::Empty] {
        let mut world = unopened()?;
        DRAFT.run(&mut world).unwrap();
        world.play([Step::Wait(seconds(5)), Step::Backup(BANK)])?;
        FINAL.run(&mut world).unwrap();
        world.run_for(seconds(5))?;
        come_back(&mut world, loss)?;
        assert!(world.session(0).is_none());
        assert_eq!(DRAFT.taken_by(&mut world), 3);
        world.run_for(seconds(250))?;
        assert_eq!(inputs(&world), [None, None]);
        FINAL.file(&mut world)?;
    }
    Ok(())
}

/// Two disks give one revision, and one version, to a book each. The ledger accepts only one.
#[test]
fn a_book_gets_no_receipt_for_another_of_its_revision() -> Outcome {
    for (second, is_same) in [(Job { figure: 3, ..DRAFT }, false), (DRAFT, true)] {
        let mut world = unopened()?;
        world.run_for(seconds(200))?;
        // The second book is saved where no peer hears of it, and that disk comes back after the first.
        world.play([
            Step::Starve(set([BANK]), Traffic::All),
            Step::Gag(set([BANK]), Traffic::All),
        ])?;
        let version = second.run(&mut world).unwrap();
        world.play([
            Step::Backup(BANK),
            Step::Crash(set([BANK])),
            Step::Lose(BANK, Loss::Empty),
        ])?;
        world.play([Step::Feed(set([BANK])), Step::Restart(set([BANK])), Step::CaughtUp(BANK)])?;
        world.run_for(seconds(10))?;
        assert_eq!(DRAFT.file(&mut world)?, version);
        let first = world.session(0).unwrap().accepted_of(BANK).unwrap().digest;
        come_back(&mut world, Loss::Old)?;
        match state(&mut world, version) {
            Submission::Accepted { receipt } => {
                assert!(is_same && receipt.statement.input == first)
            }
            other => assert!(!is_same && other == Submission::Replaced, "{other:?}"),
        }
        assert_eq!(second.run(&mut world).is_ok(), is_same);
        assert_eq!(world.books(BANK, 0).unwrap().counted.unwrap().version.is_some(), is_same);
    }
    Ok(())
}

#[test]
fn a_holders_lost_disk_between_a_book_and_its_correction_makes_neither_incomplete() -> Outcome {
    let mut world = filed()?;
    DRAFT.strand(&mut world)?;
    let accepted = world.session(0).unwrap().accepted_of(BANK).unwrap();
    let holder = (set(0..BANK) - accepted.seeded).iter().next().unwrap();
    world.play(replace(holder, Loss::Empty))?;
    world.play([Step::Joined(holder), Step::Wait(seconds(5))])?;
    assert_eq!(inputs(&world), [Some(1), Some(2)]);
    world.play([Step::Feed(set([BANK])), Step::CaughtUp(holder)])?;
    DRAFT.file(&mut world)?;
    run_to_the_result(&mut world)
}

#[test]
fn a_forgotten_correction_does_not_outlast_the_book_that_follows_it() -> Outcome {
    let mut world = filed()?;
    DRAFT.file(&mut world)?;
    world.play([Step::Backup(BANK)])?;
    FINAL.strand(&mut world)?;
    world.play(replace(BANK, Loss::Old))?;
    world.play([Step::Feed(set([BANK])), Step::Joined(BANK)])?;
    job(4, 1).file(&mut world).map(drop)
}

#[test]
fn a_bank_that_loses_its_disk_in_mid_dealing_catches_up_and_its_job_files_again() -> Outcome {
    let mut world = filed()?;
    FINAL.strand(&mut world)?;
    world.play(replace(BANK, Loss::Empty))?;
    world.play([Step::Feed(set([BANK])), Step::Wait(seconds(60))])?;
    assert!(world.status(BANK).unwrap().caught_up);
    assert_eq!((inputs(&world), DRAFT.taken_by(&mut world)), ([Some(1), None], 3));
    Job { key: None, ..FINAL }.file(&mut world).map(drop)
}

#[test]
fn no_token_can_use_up_a_sessions_books_and_the_last_is_dealt_again_after_a_restart() -> Outcome {
    let mut world = filed()?;
    let last = u64::from(MAX_SUBMISSIONS);
    for revision in 2..last {
        let job = job(revision, 1);
        if revision > last - u64::from(OWNERS_SUBMISSIONS) {
            let refusal = Job { sender: Sender::Reader, ..job }.run(&mut world);
            assert!(matches!(refusal, Err(Refusal::Invalid(_))), "{refusal:?}");
            Job { sender: Sender::Owner, ..job }.file(&mut world)?;
        } else {
            job.file(&mut world)?;
        }
    }
    Job { sender: Sender::Owner, ..job(last, 2) }.strand(&mut world)?;
    let seeded = world.session(0).unwrap().pending_of(BANK).unwrap().seeded;
    let away = (set(0..BANK) - seeded).iter().next().unwrap();
    world.play([Step::Crash(set([away, BANK])), Step::Feed(set([BANK]))])?;
    world.play([Step::Restart(set([BANK])), Step::Wait(seconds(60))])?;
    assert_eq!(inputs(&world), [Some(last), None]);
    // Nor does a session that takes no more books tell a right guess from a wrong one.
    for revision in [last, last + 1] {
        let guess = |figure| Job { key: None, ..job(revision, figure) };
        let [right, wrong] = [2, 1].map(|figure| guess(figure).run(&mut world));
        assert!(right.is_err() && right == wrong, "{right:?}");
    }
    Ok(())
}

#[test]
fn figures_are_filed_only_under_the_terms_and_the_roster_that_they_were_read_with() -> Outcome {
    let mut world = filed()?;
    let own = DRAFT.offer(&world);
    let stale = [
        Offer { roster: own.proposal, ..own.clone() },
        Offer { proposal: own.roster, ..own.clone() },
    ];
    for stale in stale {
        assert_eq!(send(&mut world, stale), Err(Refusal::OtherTerms(Scenario::name(0))));
    }
    assert_eq!(send(&mut world, own), Ok(2));
    Ok(())
}

#[test]
fn no_clock_has_a_say_in_which_book_is_newer() -> Outcome {
    let mut world = filed()?;
    world.set_clock(BANK, seconds(600));
    DRAFT.file(&mut world)?;
    world.set_clock(BANK, seconds(0));
    world.play([Step::Crash(set([BANK])), Step::Restart(set([BANK])), Step::Wait(seconds(20))])?;
    FINAL.file(&mut world)?;
    world.set_clock(BANK, seconds(600));
    assert_eq!(DRAFT.taken_by(&mut world), 3);
    Ok(())
}

#[test]
fn a_book_is_not_called_replaced_while_it_may_count() -> Outcome {
    let mut world = filed()?;
    let draft = DRAFT.run(&mut world).unwrap();
    world.run_until(|world| inputs(world)[1] == Some(DRAFT.revision))?;
    FINAL.run(&mut world).unwrap();
    assert_eq!(state(&mut world, draft), Submission::Dealing);
    FINAL.file(&mut world)?;
    assert_ne!(state(&mut world, draft), Submission::Dealing);
    Ok(())
}
