//! The choice of a release.

use super::{
    coin::{key, post},
    *,
};
use crate::{
    decisions::UpgradeTerms,
    membership::{Finding, TestEnd, UpgradeProgress},
};
use tidewater_base::{Manifest, Version};

const SIXTH: Manifest = Manifest {
    release: 6,
    rulebook: Digest([6; 32]),
    version: Version([0, 5, 0]),
    clients_from: 5,
};
const TERMS: UpgradeTerms = UpgradeTerms { to: SIXTH, need: 6, test_only: false };
const UPGRADE: Change = with(TERMS);

const fn with(terms: UpgradeTerms) -> Change {
    Change { upgrade: Some(terms), ..TIMED }
}

fn stage(bench: &mut Bench, banks: Range<Party>, release: Manifest) {
    let staging = Decision::start(Revision::FIRST, Value::Release(release));
    assert_eq!(decide(bench, banks, Subject::Staging, staging), []);
}

fn find(bench: &mut Bench, banks: Range<Party>, change: Change, it: Finding) -> Vec<Rejected> {
    bench.commit(banks.map(|bank| (bank, crate::Vote::Tested(change.digest(), it))))
}

/// All have staged, and a quorum's time has come.
fn due(change: Change) -> Bench {
    let mut bench = Bench::open(0);
    stage(&mut bench, 0..7, SIXTH);
    agree(&mut bench, 0..5, change, Stage::Ready);
    post(&mut bench, 0..3, &key(0));
    bench
}

fn progress(bench: &Bench, me: Party) -> UpgradeProgress {
    bench.ledger.upgrades(&bench.members[me], None).progress.unwrap()
}

#[test]
fn a_release_is_chosen_once_enough_have_passed_and_the_transfer_names_it() {
    let mut bench = due(UPGRADE);
    find(&mut bench, 2..7, UPGRADE, Finding::Passed);
    assert_eq!(bench.ledger.successor, None);
    let mut member = Member::start(&bench, 1);
    member.1.command(Command::Tested(UPGRADE.digest(), Finding::Passed));
    member.turn(&mut bench, AT);
    assert!(progress(&bench, 0).is_chosen);
    assert_eq!(withdraw(&mut bench, 0..1), [Rejected::WrongPhase]);
    member.turn(&mut bench, AT);
    assert_eq!(member.1.change.unwrap().manifest(), SIXTH);
}

#[test]
fn no_release_is_chosen_before_the_ledger_has_its_coin() {
    let mut bench = Bench::open(0);
    stage(&mut bench, 0..7, SIXTH);
    agree(&mut bench, 0..5, UPGRADE, Stage::Ready);
    find(&mut bench, 0..7, UPGRADE, Finding::Passed);
    assert_eq!(bench.ledger.successor, None);
    post(&mut bench, 0..3, &key(0));
    assert_eq!(bench.ledger.lasting().unwrap().coin, Some(key(0)));
}

#[test]
fn a_pass_counts_only_for_its_approval_and_while_that_release_is_staged() {
    let last_week = Change { at: Some(AT - 7 * 86_400), ..UPGRADE };
    let mut bench = due(last_week);
    find(&mut bench, 0..5, last_week, Finding::Passed);
    bench.approve_change(0..5, 2, UPGRADE);
    bench.reach(0..5, Stage::Ready);
    assert_eq!(find(&mut bench, 0..1, last_week, Finding::Passed), [Rejected::WrongPhase]);
    find(&mut bench, 2..7, UPGRADE, Finding::Passed);
    decide(&mut bench, 6..7, Subject::Staging, Decision::end(Revision::FIRST));
    find(&mut bench, 1..2, UPGRADE, Finding::Passed);
    assert_eq!(bench.ledger.successor, None);
    find(&mut bench, 0..1, UPGRADE, Finding::Passed);
    assert_eq!(bench.ledger.successor, Some(SUCCESSOR));
}

#[test]
fn a_withdrawal_that_is_ordered_first_keeps_the_old_release() {
    let mut bench = due(UPGRADE);
    find(&mut bench, 0..5, UPGRADE, Finding::Passed);
    withdraw(&mut bench, 0..1);
    find(&mut bench, 5..7, UPGRADE, Finding::Passed);
    assert_eq!(bench.ledger.successor, None);
    assert_eq!(progress(&bench, 6).run.end, Some(TestEnd::Lapsed(Vec::new())));
}

#[test]
fn a_pass_is_not_cast_once_the_approval_is_over() {
    let mut bench = due(UPGRADE);
    find(&mut bench, 0..5, UPGRADE, Finding::Passed);
    let mut member = Member::start(&bench, 6);
    member.1.command(Command::Tested(UPGRADE.digest(), Finding::Passed));
    member.turn(&mut bench, AT + PATIENCE_S);
    assert_eq!(bench.ledger.successor, None);
}

#[test]
fn nobody_is_called_until_enough_have_staged_that_rulebook_nor_once_the_run_is_over() {
    let mut bench = Bench::open(0);
    stage(&mut bench, 0..5, SIXTH);
    stage(&mut bench, 6..7, Manifest { rulebook: Digest::default(), ..SIXTH });
    agree(&mut bench, 0..5, UPGRADE, Stage::Ready);
    assert!(!progress(&bench, 0).is_called);
    stage(&mut bench, 5..6, SIXTH);
    assert_eq!([0, 5, 6].map(|me| progress(&bench, me).is_called), [true, true, false]);
    find(&mut bench, 3..5, UPGRADE, Finding::Passed);
    assert!(progress(&bench, 0).is_called, "those may be liars");
    find(&mut bench, 2..3, UPGRADE, Finding::Passed);
    assert!(!progress(&bench, 0).is_called);
}

#[test]
fn a_failed_run_lets_the_later_nights_open_at_once_and_no_quorum_revives_it() {
    let change = with(UpgradeTerms { need: 5, ..TERMS });
    let mut bench = due(change);
    bench.approve_until("later", Cutoff::At(AT + 7200), 0..5);
    find(&mut bench, 5..7, change, Finding::Exited);
    assert_eq!(find(&mut bench, 5..6, change, Finding::Passed), [Rejected::Repeated]);
    assert!(!is_open(&bench, "later") && progress(&bench, 0).is_called);
    find(&mut bench, 4..5, change, Finding::Unlinked);
    Member::start(&bench, 0).turn(&mut bench, AT);
    assert!(is_open(&bench, "later") && bench.ledger.handovers.of(0).is_none());
    bench.approve_change(0..7, 2, change);
    assert_eq!(progress(&bench, 0).run.end, Some(TestEnd::Failed));
}

#[test]
fn a_mere_test_holds_no_night_back_and_chooses_nothing() {
    let change = with(UpgradeTerms { test_only: true, ..TERMS });
    let mut bench = due(change);
    bench.approve_until("later", Cutoff::At(AT + 7200), 0..5);
    assert!(is_open(&bench, "later"));
    find(&mut bench, 0..7, change, Finding::Passed);
    assert_eq!(
        (bench.ledger.successor, progress(&bench, 6).run.end),
        (None, Some(TestEnd::Passed))
    );
    // The real approval is then the one to wait for, although it has no quorum yet.
    withdraw(&mut bench, 0..5);
    bench.approve_change(0..3, 2, UPGRADE);
    assert_eq!([0, 6].map(|me| progress(&bench, me).run.end), [None, None]);
}

#[test]
fn an_upgrade_that_is_approved_a_month_ahead_holds_no_query_back() {
    let mut bench = Bench::open(0);
    stage(&mut bench, 0..7, SIXTH);
    bench.approve_change(0..5, 1, Change { at: Some(30 * 86_400), ..UPGRADE });
    (0..5).for_each(|me| Member::start(&bench, me).turn(&mut bench, 0));
    assert_eq!(bench.ledger.handovers.of(0).unwrap().stage, Stage::Founded);
    bench.approve("query", 0..5);
    bench.approve_until("tonight", Cutoff::At(86_400), 0..5);
    assert!(is_open(&bench, "query") && is_open(&bench, "tonight"));
}

#[test]
fn a_late_night_keeps_its_receipt_and_is_named_when_the_upgrade_lapses() {
    let mut bench = Bench::open(0);
    bench.file("night", 6..7);
    stage(&mut bench, 0..7, SIXTH);
    agree(&mut bench, 0..5, UPGRADE, Stage::Ready);
    find(&mut bench, 0..7, UPGRADE, Finding::Passed);
    Member::start(&bench, 0).outwait(&mut bench);
    assert!(bench.ledger.successor.is_none() && bench.session().has_receipts());
    assert_eq!(progress(&bench, 6).run.end, Some(TestEnd::Lapsed(vec!["night".into()])));
}

#[test]
fn a_staging_outlasts_a_change_of_roster() {
    let mut bench = Bench::open(0);
    stage(&mut bench, 0..2, SIXTH);
    bench.choose_successor();
    let roster = successor_of(&bench);
    let next = Ledger::starting_from(&roster, bench.ledger.lasting().unwrap());
    assert_eq!(Vec::from_iter(next.stagings(&roster)), [(0, SIXTH)]);
}
