//! What crosses a change of roster: the used names, and each bank's words.

use crate::{harness::*, upgrade};
use std::time::Duration;
use tempfile::TempDir;
use tidewater_node::{Config, api::*};
use tidewater_protocol::AnyTransfer;

fn sessions(bank: &Bank) -> Vec<Session> {
    bank.client().status().unwrap().sessions
}

fn timed(name: &str, in_s: u64) -> SessionRequest {
    let cutoff_unix_s = Some(tidewater_clock::unix().as_secs() + in_s);
    SessionRequest { cutoff_unix_s, ..clearing(name, CATALOGUE) }
}

fn open(consortium: &Consortium, request: &SessionRequest) {
    consortium.approve(request);
    consortium.running().for_each(|bank| drop(bank.reach(&request.name, Milestone::Open)));
}

fn assert_used(bank: &Bank, sealed: &str, cancelled: &str) {
    let approve = |name| refusal(bank.client().approve(&clearing(name, CATALOGUE))).message;
    assert!(approve(sealed).contains("an earlier roster ran"));
    assert!(approve(cancelled).contains("a quorum cancelled it"));
}

#[test]
fn a_name_stays_used_when_no_member_that_saw_it_is_left() {
    let mut consortium = Consortium::found(4);
    consortium.night(&clearing("year-end", CATALOGUE), "acme-fx,1\n");
    open(&consortium, &clearing("dropped", CATALOGUE));
    consortium.running().take(3).for_each(|bank| bank.client().cancel("dropped").unwrap());
    for bank in consortium.running() {
        eventually("the cancellation", || sessions(bank).is_empty());
    }
    for name in ["elm", "fir", "ginkgo", "hazel"] {
        consortium.replace(0, name);
        assert_used(&consortium.banks[3], "year-end", "dropped");
    }
    let mut terms = consortium.banks[0].client().rosters().unwrap();
    verify_lineage(&terms).unwrap();
    let AnyTransfer::Epoch(change) = &mut terms[1].succession.as_mut().unwrap().statement else {
        panic!("an epoch ends with an epoch change");
    };
    change.state = Default::default();
    assert!(verify_lineage(&terms).is_err(), "a member could hide the names and the decisions");
}

#[test]
fn names_from_before_an_upgrade_stay_used_too() {
    let mut consortium = upgrade::unpack("third-settled");
    upgrade::upgrade_with_dogwood_last(&mut consortium);
    consortium.roster = consortium.banks[0].folder.roster().unwrap();
    consortium.replace(3, "elm");
    for name in ["monday", "cancelled"] {
        let client = consortium.banks[3].client();
        eventually("the recall", || code(client.session(name)) == Code::Closed);
    }
    for name in ["fir", "ginkgo", "hazel"] {
        consortium.replace(0, name);
    }
    assert_used(&consortium.banks[3], "monday", "cancelled");
}

#[test]
fn an_approval_crosses_two_changes_that_its_bank_missed() {
    let mut consortium = Consortium::found(4);
    open(&consortium, &clearing("monday", CATALOGUE));
    consortium.banks[3].stop();
    consortium.rotate(0);
    consortium.rotate(0);
    consortium.banks[3].start();
    consortium.await_switch(&consortium.roster.clone());
    consortium.banks[3].file("monday", "acme-fx,1\n");
}

/// The roster changes while the last bank is down, and that bank then starts from a backup.
fn miss_a_change(consortium: &mut Consortium, backup: &TempDir) {
    flush(consortium, "before");
    consortium.banks[3].stop();
    consortium.rotate(0);
    consortium.banks[3].restore(backup);
    consortium.await_switch(&consortium.roster.clone());
}

/// Two banks vote to cancel a night, which ends it only if a third vote stands.
fn cast_two_votes(consortium: &Consortium, name: &str) {
    for bank in &consortium.banks[..2] {
        bank.reach(name, Milestone::Open);
        bank.client().cancel(name).unwrap();
    }
}

fn assert_a_third_vote_stands(consortium: &Consortium, name: &str) {
    cast_two_votes(consortium, name);
    eventually("the cancellation", || {
        sessions(&consortium.banks[2]).iter().all(|own| own.name != name)
    });
}

/// One approver is away, so the night stays unopened under the new roster while the book waits.
#[test]
fn votes_to_cancel_an_open_night_withdraw_no_book_before_it_opens_again() {
    let mut consortium = Consortium::found(4);
    let request = timed("monday", 15);
    for bank in [0, 1, 3] {
        consortium.banks[bank].client().approve(&request).unwrap();
    }
    cast_two_votes(&consortium, "monday");
    consortium.banks[1].stop();
    consortium.rotate(0);
    eventually("the cut-off", || Some(tidewater_clock::unix().as_secs()) > request.cutoff_unix_s);
    let bank = &consortium.banks[3];
    bank.ready();
    let version =
        bank.numbered(1).submit_csv("monday", &book("acme-fx,1\n"), None).unwrap().version;
    let waiting = bank.client().wait_submission("monday", version, Duration::from_secs(3));
    assert_eq!(waiting.unwrap().state, SubmissionState::Dealing);
    assert_eq!(sessions(bank)[0].phase, Phase::Approving);

    consortium.banks[1].start();
    let filed = consortium.banks[3].client().wait_submission("monday", version, WAIT).unwrap();
    assert_eq!(filed.state, SubmissionState::Accepted);
}

#[test]
fn a_vote_to_cancel_crosses_a_change_that_its_bank_missed_although_the_backup_lacks_it() {
    let mut consortium = Consortium::found(4);
    open(&consortium, &clearing("monday", CATALOGUE));
    let backup = consortium.banks[3].back_up();
    consortium.banks[3].client().cancel("monday").unwrap();
    miss_a_change(&mut consortium, &backup);
    assert_a_third_vote_stands(&consortium, "monday");
}

#[test]
fn a_vote_to_cancel_crosses_a_missed_change_although_the_backup_lacks_the_night() {
    let mut consortium = Consortium::found(4);
    let backup = consortium.banks[3].back_up();
    open(&consortium, &clearing("monday", CATALOGUE));
    consortium.banks[3].client().cancel("monday").unwrap();
    miss_a_change(&mut consortium, &backup);
    assert_a_third_vote_stands(&consortium, "monday");
}

/// The bank's node starts with the newest roster and no data, so no engine of the old one runs.
#[test]
fn a_vote_to_cancel_crosses_two_changes_and_an_empty_disk_unless_it_was_taken_back() {
    let mut consortium = Consortium::found(4);
    for name in ["monday", "tuesday"] {
        open(&consortium, &clearing(name, CATALOGUE));
        consortium.banks[3].client().cancel(name).unwrap();
    }
    consortium.rotate(0);
    consortium.banks[3].client().anew().approve(&clearing("tuesday", CATALOGUE)).unwrap();
    flush(&consortium, "before");
    consortium.banks[3].stop();
    consortium.rotate(0);
    let away = &mut consortium.banks[3];
    std::fs::remove_dir_all(away.folder.data_path()).unwrap();
    away.folder.set_roster(&consortium.roster).unwrap();
    away.start();
    consortium.await_switch(&consortium.roster.clone());
    cast_two_votes(&consortium, "tuesday");
    assert_a_third_vote_stands(&consortium, "monday");
    flush(&consortium, "after");
    consortium.banks[2].file("tuesday", "acme-fx,1\n");
}

#[test]
fn votes_to_extend_and_to_cut_off_cross_a_missed_change_whatever_the_backup_lacks() {
    let mut consortium = Consortium::found(4);
    let late = timed("extended", 3600);
    let until = late.cutoff_unix_s.unwrap() + 60;
    open(&consortium, &late);
    let backup = consortium.banks[3].back_up();
    open(&consortium, &clearing("cut", CATALOGUE));
    let vote = |bank: &Bank| {
        ["extended", "cut"].into_iter().for_each(|name| drop(bank.reach(name, Milestone::Open)));
        bank.client().extend("extended", until).unwrap();
        bank.client().cut_off("cut").unwrap();
    };
    vote(&consortium.banks[3]);
    miss_a_change(&mut consortium, &backup);
    consortium.banks[..3].iter().for_each(|bank| drop(bank.file("cut", "acme-fx,1\n")));
    consortium.banks[..2].iter().for_each(vote);
    eventually("two quorums", || {
        let left = sessions(&consortium.banks[2]);
        Vec::from_iter(left.iter().map(|left| left.cutoff_unix_s)) == [Some(until)]
    });
}

#[test]
fn votes_to_extend_to_cut_off_and_to_cancel_cross_a_change() {
    votes_cross_a_change(false);
}

#[test]
fn votes_that_a_restored_node_has_learnt_from_the_log_cross_a_change() {
    votes_cross_a_change(true);
}

fn votes_cross_a_change(is_restored: bool) {
    let mut consortium = Consortium::found(4);
    let late = timed("extended", 3600);
    let until = late.cutoff_unix_s.unwrap() + 60;
    for request in [late, clearing("cut", CATALOGUE), clearing("doubted", CATALOGUE)] {
        open(&consortium, &request);
    }
    let backup = is_restored.then(|| consortium.banks[0].back_up());
    for client in consortium.running().take(2).map(Bank::client) {
        client.extend("extended", until).unwrap();
        client.cut_off("cut").unwrap();
        client.cancel("doubted").unwrap();
    }
    if let Some(backup) = backup {
        flush(&consortium, "before");
        consortium.banks[0].restore(&backup);
    }
    consortium.rotate(3);
    let third = &consortium.banks[2];
    // Two of four have not cancelled it.
    third.reach("doubted", Milestone::Open);
    third.client().cancel("doubted").unwrap();
    third.client().extend("extended", until).unwrap();
    consortium.running().for_each(|bank| drop(bank.file("cut", "acme-fx,1\n")));
    third.client().cut_off("cut").unwrap();
    eventually("three quorums", || {
        Vec::from_iter(sessions(third).iter().map(|left| left.cutoff_unix_s)) == [Some(until)]
    });
}

#[test]
fn more_open_nights_cross_a_change_than_may_await_a_quorum() {
    let mut consortium = Consortium::found(4);
    let nights = tidewater_protocol::MAX_APPROVALS + 3;
    consortium.banks[3].stop();
    let requests =
        Vec::from_iter((0..nights).map(|day| timed(&format!("day-{day}"), 3600 + day as u64)));
    requests.iter().for_each(|request| open(&consortium, request));
    // One of their three approvers is away, so none can open and make room meanwhile.
    consortium.banks[2].stop();
    consortium.banks[3].start();
    consortium.rotate(0);
    consortium.banks[2].start();
    consortium.await_switch(&consortium.roster.clone());
    for bank in &consortium.banks[..3] {
        let is_back = |session: &&Session| session.approved && session.phase == Phase::Open;
        eventually("they open again", || sessions(bank).iter().filter(is_back).count() == nights);
    }
}

/// The bank's peers' links are thin, so that it still fetches an old result when it changes its
/// mind.
#[test]
fn what_a_bank_says_after_a_change_is_not_overridden_by_what_it_said_before() {
    let mut consortium = Consortium::found(4);
    consortium.banks[3].client().approve(&clearing("tuesday", CATALOGUE)).unwrap();
    consortium.miss_a_long_result();
    let corrected = clearing("tuesday", "cell,group,limit\nacme-fx,acme,20\n");
    consortium.banks[0].ready();
    let digest = consortium.banks[0].client().approve(&corrected).unwrap().proposal;
    let away = &consortium.banks[3];
    eventually("it approves under the new roster", || {
        away.client().status().is_ok_and(|own| own.roster == consortium.roster.id())
            && away.client().anew().approve(&corrected).is_ok()
    });
    away.ready();
    consortium.night(&clearing("meanwhile", CATALOGUE), "acme-fx,1\n");
    assert_eq!(sessions(away).iter().find(|own| own.name == "tuesday").unwrap().proposal, digest);
}

#[test]
fn an_approval_that_is_given_while_the_successor_is_chosen_stands_under_it() {
    let mut consortium = Consortium::found(4);
    hold_a_night(&mut consortium);
    change_slowly(&mut consortium, |consortium| consortium.approve(&clearing("next", CATALOGUE)));
    consortium.running().for_each(|bank| drop(bank.file("next", "acme-fx,1\n")));
}

#[test]
fn a_word_on_the_cut_off_ends_with_the_approval_that_it_was_given_for() {
    let consortium = Consortium::found(4);
    for (index, bank) in consortium.running().take(3).enumerate() {
        let mistaken = format!("cell,group,limit\nacme-fx,acme,{index}\n");
        bank.client().approve(&clearing("monday", &mistaken)).unwrap();
        bank.client().cut_off("monday").unwrap();
        bank.client().cancel("monday").unwrap();
    }
    consortium.approve_anew(&clearing("monday", CATALOGUE));
    consortium.running().take(3).for_each(|bank| drop(bank.file("monday", "acme-fx,1\n")));
    consortium.night(&clearing("meanwhile", CATALOGUE), "acme-fx,1\n");
    consortium.banks[3].file("monday", "acme-fx,1\n");
}

/// The backup is from the first roster, the withdrawal from the second, and the third serves.
#[test]
fn a_backup_carries_no_approval_over_that_the_bank_has_since_withdrawn() {
    let mut consortium = Consortium::found(4);
    let client = consortium.banks[3].client();
    for name in ["kept", "withdrawn"] {
        client.approve(&clearing(name, CATALOGUE)).unwrap();
    }
    let backup = consortium.banks[3].back_up();
    consortium.rotate(0);
    consortium.banks[3].client().cancel("withdrawn").unwrap();
    consortium.rotate(0);
    consortium.night(&clearing("meanwhile", CATALOGUE), "acme-fx,1\n");
    consortium.banks[3].restore(&backup);
    consortium.await_switch(&consortium.roster.clone());
    let left = sessions(&consortium.banks[3]).into_iter().filter(|own| own.name != "meanwhile");
    assert_eq!(Vec::from_iter(left.map(|own| own.name)), ["kept"]);
    let proposals = consortium.banks[0].client().status().unwrap().proposals;
    assert_eq!(Vec::from_iter(proposals.into_iter().map(|it| it.name)), ["kept"]);
}

/// Runs a night, so that what the banks have said before it is ordered.
fn flush(consortium: &Consortium, name: &str) {
    consortium.night(&clearing(name, CATALOGUE), "acme-fx,1\n");
}

#[test]
fn a_backup_carries_no_approval_over_a_change_that_came_before_the_restore() {
    let mut consortium = Consortium::found(4);
    let request = clearing("withdrawn", CATALOGUE);
    consortium.banks[3].client().approve(&request).unwrap();
    let backup = consortium.banks[3].back_up();
    consortium.banks[3].client().cancel("withdrawn").unwrap();
    miss_a_change(&mut consortium, &backup);
    flush(&consortium, "after");
    assert!(consortium.banks[0].client().status().unwrap().proposals.is_empty());
}

#[test]
fn a_backup_does_not_cast_a_vote_to_cancel_that_was_taken_back_before_a_change() {
    for is_away in [false, true] {
        let mut consortium = Consortium::found(4);
        let request = clearing("monday", CATALOGUE);
        open(&consortium, &request);
        consortium.banks[3].client().cancel("monday").unwrap();
        let backup = consortium.banks[3].back_up();
        consortium.banks[3].client().anew().approve(&request).unwrap();
        flush(&consortium, "before");
        if is_away {
            consortium.banks[3].stop();
        }
        consortium.rotate(0);
        cast_two_votes(&consortium, "monday");
        consortium.banks[3].restore(&backup);
        consortium.await_switch(&consortium.roster.clone());
        flush(&consortium, "after");
        consortium.banks[2].file("monday", "acme-fx,1\n");
    }
}

#[test]
fn a_vote_to_cancel_that_a_restored_node_has_learnt_crosses_a_change() {
    let mut consortium = Consortium::found(4);
    open(&consortium, &clearing("monday", CATALOGUE));
    let backup = consortium.banks[3].back_up();
    consortium.banks[3].client().cancel("monday").unwrap();
    flush(&consortium, "before");
    consortium.banks[3].restore(&backup);
    consortium.rotate(0);
    assert_a_third_vote_stands(&consortium, "monday");
}

/// One approver is away, so the nights open again only when the last bank has stopped.
#[test]
fn votes_outlast_a_disk_that_is_lost_after_a_change_and_before_their_nights_open_again() {
    for changes in [1, 2] {
        let mut consortium = Consortium::found(4);
        let late = timed("extended", 3600);
        let until = late.cutoff_unix_s.unwrap() + 60;
        let taken_back = clearing("taken-back", CATALOGUE);
        for request in [&late, &clearing("doubted", CATALOGUE), &taken_back] {
            for bank in [0, 1, 3] {
                consortium.banks[bank].client().approve(request).unwrap();
            }
            consortium.banks[3].reach(&request.name, Milestone::Open);
        }
        let client = consortium.banks[3].client();
        client.extend("extended", until).unwrap();
        ["doubted", "taken-back"].into_iter().for_each(|name| client.cancel(name).unwrap());
        flush(&consortium, "before");
        consortium.banks[1].stop();
        for change in 0..changes {
            consortium.rotate(0);
            flush(&consortium, &format!("between-{change}"));
        }
        consortium.banks[3].client().anew().approve(&taken_back).unwrap();
        flush(&consortium, "said");
        consortium.banks[3].stop();
        consortium.banks[1].start();
        consortium.await_switch(&consortium.roster.clone());
        for name in ["extended", "doubted", "taken-back"] {
            consortium.banks[0].reach(name, Milestone::Open);
        }
        std::fs::remove_dir_all(consortium.banks[3].folder.data_path()).unwrap();
        consortium.banks[3].start();
        consortium.banks[3].ready();
        cast_two_votes(&consortium, "taken-back");
        assert_a_third_vote_stands(&consortium, "doubted");
        for bank in &consortium.banks[..2] {
            bank.client().extend("extended", until).unwrap();
        }
        eventually("the extension", || {
            sessions(&consortium.banks[0]).iter().any(|it| it.cutoff_unix_s == Some(until))
        });
        flush(&consortium, "after");
        consortium.banks[0].file("taken-back", "acme-fx,1\n");
    }
}

/// The bank never approved the night, so only the transfer has its vote.
#[test]
fn a_word_on_one_night_outdates_no_vote_on_another() {
    let mut consortium = Consortium::found(4);
    for bank in &consortium.banks[..3] {
        bank.client().approve(&clearing("cut", CATALOGUE)).unwrap();
    }
    flush(&consortium, "opened");
    consortium.banks[3].client().cut_off("cut").unwrap();
    flush(&consortium, "before");
    consortium.banks[2].stop();
    consortium.rotate(0);
    consortium.banks[3].client().approve(&clearing("other", CATALOGUE)).unwrap();
    flush(&consortium, "said");
    consortium.banks[3].stop();
    std::fs::remove_dir_all(consortium.banks[3].folder.data_path()).unwrap();
    consortium.banks[2..].iter_mut().for_each(Bank::start);
    consortium.await_switch(&consortium.roster.clone());
    consortium.banks[..3].iter().for_each(|bank| drop(bank.file("cut", "acme-fx,1\n")));
    consortium.banks[..2].iter().for_each(|bank| bank.client().cut_off("cut").unwrap());
    consortium.banks[0].reach("cut", Milestone::Delivered);
}

/// The backup has the vote but no approval, and the bank has since approved the night and withdrawn.
#[test]
fn a_backup_does_not_cast_a_word_on_the_cut_off_that_the_bank_has_withdrawn() {
    let mut consortium = Consortium::found(4);
    let request = clearing("cut", CATALOGUE);
    consortium.banks[..3].iter().for_each(|bank| drop(bank.client().approve(&request).unwrap()));
    consortium.banks[3].reach("cut", Milestone::Open);
    consortium.banks[3].client().cut_off("cut").unwrap();
    consortium.banks[1..3].iter().for_each(|bank| drop(bank.reach("cut", Milestone::Open)));
    let other = clearing("cut", "cell,group,limit\nacme-fx,acme,20\n");
    // Only a change of roster closes a night so that it can open again.
    consortium.banks[2].stop();
    consortium.rotate(0);
    let backup = consortium.banks[3].back_up();
    let client = consortium.banks[3].client();
    client.approve(&other).unwrap();
    client.cancel("cut").unwrap();
    flush(&consortium, "said");
    consortium.banks[3].restore(&backup);
    consortium.banks[2].start();
    consortium.await_switch(&consortium.roster.clone());
    for bank in &consortium.banks[..3] {
        bank.reach("cut", Milestone::Open);
        bank.file("cut", "acme-fx,1\n");
    }
    consortium.banks[..2].iter().for_each(|bank| bank.client().cut_off("cut").unwrap());
    flush(&consortium, "after");
    consortium.banks[3].client().anew().approve(&request).unwrap();
    consortium.banks[3].file("cut", "acme-fx,1\n");
}

/// Opens and fills a night that no node works on. Once it is sealed, a change of roster waits for it.
fn hold_a_night(consortium: &mut Consortium) {
    consortium.approve(&clearing("stuck", CATALOGUE));
    consortium.running().for_each(|bank| drop(bank.file("stuck", "acme-fx,1\n")));
    for bank in &mut consortium.banks {
        bank.stop();
        let config = Config { hold: ["stuck".into()].into(), ..bank.folder.config().unwrap() };
        bank.folder.set_config(&config).unwrap();
    }
    consortium.banks.iter_mut().for_each(Bank::start);
    consortium.running().for_each(Bank::ready);
}

/// Has a successor chosen, and runs `meanwhile` before the change completes.
fn change_slowly(consortium: &mut Consortium, meanwhile: impl FnOnce(&mut Consortium)) {
    let new = consortium.successor(consortium.rotated(&[0]));
    (0..4).for_each(|bank| consortium.approve_at(bank, &new));
    consortium.running().for_each(|bank| bank.client().cut_off("stuck").unwrap());
    for bank in consortium.running() {
        let stage = || bank.client().status().unwrap().handover.unwrap().stage;
        eventually("the choice", || stage() == HandoverStage::Chosen);
    }
    meanwhile(consortium);
    consortium.running().take(3).for_each(|bank| bank.client().abandon("stuck", false).unwrap());
    consortium.await_switch(&new);
}

#[test]
fn votes_outlast_a_restore_while_a_change_completes() {
    let mut consortium = Consortium::found(4);
    hold_a_night(&mut consortium);
    let late = timed("extended", 3600);
    let until = late.cutoff_unix_s.unwrap() + 60;
    open(&consortium, &late);
    open(&consortium, &clearing("doubted", CATALOGUE));
    let backup = consortium.banks[3].back_up();
    let client = consortium.banks[3].client();
    client.extend("extended", until).unwrap();
    client.cancel("doubted").unwrap();
    eventually("both votes", || {
        let all = sessions(&consortium.banks[0]);
        all.iter().map(|it| it.extending.len() + it.cancelling.len()).sum::<usize>() == 2
    });
    change_slowly(&mut consortium, |consortium| {
        consortium.banks[3].restore(&backup);
        let readiness = || consortium.banks[3].client().status().map(|own| own.readiness);
        eventually("the log", || {
            readiness().is_ok_and(|own| matches!(own, Readiness::Active | Readiness::CaughtUp))
        });
    });
    eventually("both votes again", || {
        let all = sessions(&consortium.banks[0]);
        all.iter().map(|it| it.extending.len() + it.cancelling.len()).sum::<usize>() == 2
    });
}

/// Each node casts some of its approvals again before the switch, and the ledger then trims its words.
#[test]
fn votes_cross_a_change_that_drops_many_nights() {
    let mut consortium = Consortium::found(4);
    hold_a_night(&mut consortium);
    let first = timed("first", 3000);
    open(&consortium, &first);
    (0..50).for_each(|day| open(&consortium, &timed(&format!("day-{day}"), 3600 + day)));
    consortium.banks[3].client().extend("first", first.cutoff_unix_s.unwrap() + 60).unwrap();
    let has_vote = |bank: &Bank| sessions(bank).iter().any(|it| !it.extending.is_empty());
    eventually("the vote", || has_vote(&consortium.banks[0]));
    change_slowly(&mut consortium, |consortium| {
        let proposals = || consortium.banks[0].client().status().unwrap().proposals;
        eventually("the approvals", || proposals().iter().any(|it| it.approved_by.len() == 4));
    });
    eventually("the vote again", || has_vote(&consortium.banks[0]));
}

/// Otherwise the bank would believe that it had taken back a vote which a lost disk leaves standing.
#[test]
fn a_vote_to_cancel_is_said_to_be_taken_back_only_once_the_log_has_that() {
    let mut consortium = Consortium::found(4);
    let request = clearing("monday", CATALOGUE);
    open(&consortium, &request);
    let client = consortium.banks[3].client();
    client.cancel("monday").unwrap();
    eventually("the vote", || sessions(&consortium.banks[0])[0].cancelling.len() == 1);
    consortium.banks[..2].iter_mut().for_each(Bank::stop);
    let client = client.anew();
    assert_eq!(code(client.briefly().approve(&request)), Code::Pending);
    let details =
        Vec::from_iter(client.audit(100).unwrap().into_iter().flat_map(|line| line.detail));
    assert!(
        details.iter().any(|said| said.ends_with("the ledger has not answered")),
        "{details:?}"
    );

    consortium.banks[..2].iter_mut().for_each(Bank::start);
    eventually("its confirmation", || client.approve(&request).is_ok());
    consortium.banks[3].stop();
    std::fs::remove_dir_all(consortium.banks[3].folder.data_path()).unwrap();
    consortium.banks[..2].iter().for_each(Bank::ready);
    consortium.rotate(0);
    consortium.banks[3].start();
    consortium.await_switch(&consortium.roster.clone());
    cast_two_votes(&consortium, "monday");
    flush(&consortium, "after");
    consortium.banks[2].file("monday", "acme-fx,1\n");
}
