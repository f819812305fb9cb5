//! Foundings and changes of roster, with members away.

use crate::harness::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{
    fs,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread::sleep,
    time::Duration,
};
use tidewater_base::{Card, Revision, Roster};
use tidewater_node::{Exit, api::*};

fn epoch(roster: &Roster) -> Epoch {
    Epoch { roster: roster.into(), succession: None }
}

fn handover(bank: &Bank) -> Option<HandoverStatus> {
    bank.client().status().ok()?.handover
}

fn stage(bank: &Bank) -> Option<HandoverStage> {
    Some(handover(bank)?.stage)
}

fn serves(bank: &Bank, roster: &Roster) -> bool {
    let status = bank.client().status();
    status.is_ok_and(|own| own.roster == roster.id() && own.readiness == Readiness::CaughtUp)
}

fn results(bank: &Bank) -> Vec<String> {
    let listed = bank.client().results(0, Duration::ZERO).unwrap();
    listed.into_iter().map(|result| result.name).collect()
}

fn keys(bank: &Bank) -> usize {
    bank.key_files().len()
}

impl Bank {
    fn stop_once_left(&mut self) -> Exit {
        eventually("it has left", || stage(self) == Some(HandoverStage::Left));
        self.node.take().unwrap().stop().unwrap()
    }
}

impl Consortium {
    /// The next roster, in which these banks have new keys.
    pub fn rotated(&self, banks: &[usize]) -> Vec<Card> {
        let mut cards = self.roster.cards().to_vec();
        for &bank in banks {
            let Card { name, address, .. } = &cards[bank];
            cards[bank] = self.banks[bank].folder.new_key(name, address).unwrap();
        }
        cards
    }

    pub fn successor(&self, cards: Vec<Card>) -> Roster {
        Roster::new(self.roster.name(), Some(self.roster.id()), cards).unwrap()
    }

    /// A successor with one more bank, which is not started.
    pub fn admit(&mut self, mut cards: Vec<Card>) -> Roster {
        let newcomer = Bank::create(&self.root, &format!("bank-{:03}", self.banks.len()));
        cards.push(newcomer.folder.card().unwrap());
        let new = self.successor(cards);
        newcomer.folder.set_roster(&new).unwrap();
        self.banks.push(newcomer);
        new
    }

    /// Approves a roster at a bank, again for as long as its node says to.
    pub fn approve_at(&self, bank: usize, new: &Roster) {
        eventually("the approval", || match self.banks[bank].client().hand_over(&epoch(new)) {
            Ok(_) => true,
            refused => {
                assert_eq!(code(refused), Code::Unavailable);
                false
            }
        });
    }

    /// Has the running banks hand over to a roster in which this one has a new key.
    pub fn rotate(&mut self, bank: usize) {
        let new = self.successor(self.rotated(&[bank]));
        let running = (0..self.banks.len()).filter(|bank| self.banks[*bank].node.is_some());
        running.for_each(|bank| self.approve_at(bank, &new));
        self.await_switch(&new);
    }

    /// Has the running banks hand over to a roster in which a new bank, the last, replaces this one.
    pub fn replace(&mut self, bank: usize, name: &str) {
        let mut cards = self.roster.cards().to_vec();
        let mut newcomer = Bank::create(&self.root, name);
        let mut addresses = self.banks[bank].folder.config().unwrap().addresses;
        addresses.retain(|member, _| cards.iter().any(|card| card.name == *member));
        let config = tidewater_node::Config { addresses, ..newcomer.folder.config().unwrap() };
        newcomer.folder.set_config(&config).unwrap();
        cards.remove(bank);
        cards.push(newcomer.folder.card().unwrap());
        let new = self.successor(cards);
        newcomer.folder.set_roster(&new).unwrap();
        let running = (0..self.banks.len()).filter(|bank| self.banks[*bank].node.is_some());
        running.for_each(|bank| self.approve_at(bank, &new));
        newcomer.start();
        self.banks.push(newcomer);
        let _leaver = self.banks.remove(bank);
        self.await_switch(&new);
    }

    pub fn await_switch(&mut self, new: &Roster) {
        self.running().for_each(|bank| eventually("the switch", || serves(bank, new)));
        self.roster = new.clone();
    }
}

#[test]
fn seven_found_while_two_never_start_and_those_two_are_later_needed() {
    let mut consortium = Consortium::create(7);
    consortium.banks[..5].iter_mut().for_each(Bank::start);
    consortium.running().for_each(Bank::ready);
    consortium.night(&clearing("first", CATALOGUE), "acme-fx,1\n");
    consortium.banks[..2].iter_mut().for_each(Bank::stop);
    consortium.banks[5..].iter_mut().for_each(Bank::start);
    consortium.running().for_each(Bank::ready);
    consortium.night(&clearing("second", CATALOGUE), "bolt-fx,3\n");
    assert_eq!(results(&consortium.banks[6]), ["first", "second"]);
    assert!(consortium.banks[6].table("second", "cells").contains("bolt-fx,1,15.00,45.0000"));
}

#[test]
fn a_member_is_replaced_and_a_key_rotated_while_another_is_away() {
    let mut consortium = Consortium::found(4);
    consortium.night(&clearing("first", CATALOGUE), "acme-fx,1\n");
    let old = consortium.roster.clone();
    let cells = consortium.banks[0].table("first", "cells");
    consortium.banks[1].stop();

    let mut cards = consortium.rotated(&[0]);
    cards.pop();
    let new = consortium.admit(cards);
    let orphan = Roster::new("harbour", None, new.cards().to_vec()).unwrap();
    let client = consortium.banks[0].client();
    assert_eq!(code(client.hand_over(&epoch(&orphan))), Code::Invalid);
    for (index, stays) in [(0, true), (2, true), (3, false)] {
        let change = consortium.banks[index].client().hand_over(&epoch(&new)).unwrap();
        assert_eq!(change.stays, stays);
        assert_eq!(
            [change.changed, change.removed, change.added].concat(),
            ["bank-000", "bank-003", "bank-004"]
        );
    }
    consortium.banks[4].start();
    let mut leaver = consortium.banks.remove(3);
    consortium.await_switch(&new);
    assert_eq!(leaver.stop_once_left(), Exit::Removed);
    let epochs = client.rosters().unwrap();
    assert_eq!(verify_lineage(&epochs).unwrap(), [old.id(), new.id()]);
    assert_eq!(verify_lineage(&consortium.banks[3].client().rosters().unwrap()).unwrap().len(), 2);
    eventually("the old key is erased", || keys(&consortium.banks[0]) == 1);

    // With nobody to ask, the absentee follows its operator, but only on the old quorum's word.
    [0, 2, 3].into_iter().for_each(|bank| consortium.banks[bank].stop());
    consortium.banks[1].start();
    let mut short = epochs[1].clone();
    short.succession.as_mut().unwrap().signatures.truncate(2);
    assert_eq!(code(consortium.banks[1].client().hand_over(&short)), Code::Invalid);
    consortium.banks[1].client().hand_over(&epochs[1]).unwrap();
    eventually("it follows", || consortium.banks[1].folder.roster().unwrap().id() == new.id());

    // As after a crash between the switch's commit and the rewriting of the roster file.
    consortium.banks[0].folder.set_roster(&old).unwrap();
    [0, 2, 3].into_iter().for_each(|bank| consortium.banks[bank].start());
    let rotated = &consortium.banks[0];
    assert_eq!(rotated.folder.roster().unwrap().id(), new.id());
    assert!(!rotated.folder.data_path().join(old.id().to_string()).exists());

    consortium.await_switch(&new);
    consortium.night(&clearing("second", CATALOGUE), "bolt-fx,3\n");
    for bank in &consortium.banks[..3] {
        let client = bank.client();
        assert_eq!(code(client.approve(&clearing("first", CATALOGUE))), Code::Conflict);
        let results = client.results(0, Duration::ZERO).unwrap();
        let listed: Vec<_> =
            results.iter().map(|one| (one.index, &*one.name, one.roster)).collect();
        assert_eq!(listed, [(0, "first", old.id()), (1, "second", new.id())]);
        assert_eq!(bank.table("first", "cells"), cells);
        assert_eq!(client.evidence("first").unwrap().verify().unwrap().id(), old.id());
        client.submissions("first").unwrap()[0].receipt.as_ref().unwrap().verify(&old).unwrap();
    }
    assert_eq!(results(&consortium.banks[3]), ["second"]);
    assert!(consortium.banks[3].table("second", "cells").contains("bolt-fx,1,12.00,36.0000"));
}

#[test]
fn a_member_that_did_not_approve_follows_by_itself_with_its_approvals() {
    let mut consortium = Consortium::found(4);
    consortium.approve(&clearing("tonight", CATALOGUE));
    consortium.running().for_each(|bank| drop(bank.reach("tonight", Milestone::Open)));
    let new = consortium.successor(consortium.rotated(&[0]));
    (0..3).for_each(|bank| consortium.approve_at(bank, &new));
    consortium.await_switch(&new);
    for bank in consortium.running() {
        eventually("it approves again", || {
            bank.client().status().unwrap().sessions.iter().any(|own| own.approved)
        });
        bank.file("tonight", "bolt-fx,3\n");
    }
    consortium.finish("tonight");
    assert!(consortium.banks[3].table("tonight", "cells").contains("bolt-fx,1,12.00,36.0000"));
}

#[test]
fn every_live_key_rotates_and_a_newcomer_joins_while_t_are_dead_who_then_follow() {
    let mut consortium = Consortium::found(7);
    let first = consortium.roster.clone();
    consortium.approve(&clearing("filed", CATALOGUE));
    consortium.running().for_each(|bank| drop(bank.file("filed", "bolt-fx,1\n")));
    consortium.banks[5..].iter_mut().for_each(Bank::stop);

    let second = consortium.admit(consortium.rotated(&[0, 1, 2, 3, 4]));
    (0..5).for_each(|bank| consortium.approve_at(bank, &second));
    consortium.banks[7].start();
    eventually("it waits for the session with receipts", || {
        handover(&consortium.banks[0]).is_some_and(|own| own.sessions == ["filed"])
    });
    assert_eq!(stage(&consortium.banks[7]), Some(HandoverStage::Incoming));
    (0..5).for_each(|bank| drop(consortium.banks[bank].client().cut_off("filed")));
    consortium.await_switch(&second);
    consortium.night(&clearing("second", CATALOGUE), "bolt-fx,2\n");
    let third = consortium.successor(consortium.rotated(&[0, 7]));
    [0, 1, 2, 3, 4, 7].into_iter().for_each(|bank| consortium.approve_at(bank, &third));
    consortium.await_switch(&third);
    consortium.running().for_each(|bank| eventually("old keys are erased", || keys(bank) == 1));

    // After a restart, no peer holds more than a link key of the roster that the absentees know.
    consortium.banks[..5].iter_mut().for_each(Bank::stop);
    consortium.banks[2..7].iter_mut().for_each(Bank::start);
    consortium.await_switch(&third);
    consortium.night(&clearing("third", CATALOGUE), "bolt-fx,3\n");
    for bank in &consortium.banks[5..7] {
        assert_eq!(results(bank), ["filed", "second", "third"]);
        assert!(bank.table("filed", "cells").contains("bolt-fx,0,7.00,7.0000"));
        let submissions = bank.client().submissions("filed").unwrap();
        submissions[0].receipt.as_ref().unwrap().verify(&first).unwrap();
    }
}

#[test]
fn a_successor_that_is_founded_serves_nothing_until_it_is_handed_over_to() {
    let mut consortium = Consortium::found(4);
    // The newcomers are a quorum by themselves.
    consortium
        .banks
        .extend((4..11).map(|i| Bank::create(&consortium.root, &format!("bank-{i:03}"))));
    let members = (0..3).chain(4..11).map(|bank| consortium.banks[bank].folder.card().unwrap());
    let new = consortium.successor(members.collect());
    for bank in &mut consortium.banks[4..] {
        bank.folder.set_roster(&new).unwrap();
        bank.start();
    }
    for bank in &consortium.banks[4..] {
        let status = bank.client().wait_status(Readiness::Joining, WAIT).unwrap();
        assert_eq!(status.readiness, Readiness::Joining);
        let status = bank.client().wait_status(Readiness::Active, Duration::from_secs(1)).unwrap();
        assert_eq!(status.readiness, Readiness::Joining);
        assert_eq!(
            code(bank.client().briefly().approve(&clearing("rival", CATALOGUE))),
            Code::Pending
        );
    }
    // Those that stay carry the charter to the leaver, and the succession back.
    (1..4).for_each(|bank| consortium.approve_at(bank, &new));
    let mut leaver = consortium.banks.remove(3);
    assert_eq!(leaver.stop_once_left(), Exit::Removed);
    consortium.await_switch(&new);
}

#[test]
fn a_bank_that_leaves_still_reads_the_night_that_the_change_waited_for() {
    let mut consortium = Consortium::found(4);
    consortium.approve(&clearing("last", CATALOGUE));
    let receipts =
        Vec::from_iter(consortium.running().map(|bank| bank.file("last", "bolt-fx,1\n")));
    let new = consortium.admit(consortium.roster.cards()[..3].to_vec());
    consortium.banks[4].start();
    (0..4).for_each(|bank| consortium.approve_at(bank, &new));
    eventually("a quorum votes", || {
        handover(&consortium.banks[0]).is_some_and(|own| own.sessions == ["last"])
    });
    let mut leaver = consortium.banks.remove(3);
    (0..3).for_each(|bank| consortium.banks[bank].client().cut_off("last").unwrap());
    consortium.await_switch(&new);
    for _ in 0..2 {
        eventually("it has left", || stage(&leaver) == Some(HandoverStage::Left));
        assert_eq!(leaver.table("last", "cells"), consortium.banks[0].table("last", "cells"));
        assert_eq!(leaver.client().own_book("last").unwrap().counted.as_ref(), receipts.last());
        assert_eq!(code(leaver.client().approve(&clearing("next", CATALOGUE))), Code::Conflict);
        assert_eq!(leaver.stop_once_left(), Exit::Removed);
        leaver.start();
    }
}

pub fn has_bytes(path: &std::path::Path, bytes: &[u8]) -> bool {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|entry| has_bytes(&entry.path(), bytes)),
        Err(_) => fs::read(path).is_ok_and(|all| all.windows(bytes.len()).any(|it| it == bytes)),
    }
}

#[test]
fn a_bank_that_leaves_erases_its_book_of_a_night_that_never_ran() {
    let mut consortium = Consortium::found(5);
    let client = consortium.banks[4].client();
    client.approve(&clearing("next", CATALOGUE)).unwrap();
    client.submit_csv("next", &book("acme-fx,987654321.23\n"), None).unwrap();
    let data = consortium.banks[4].folder.data_path();
    let has_book = || has_bytes(&data, &tidewater_base::codec::encode(&98_765_432_123_i128));
    assert!(has_book());
    let new = consortium.successor(consortium.roster.cards()[..4].to_vec());
    (0..5).for_each(|bank| consortium.approve_at(bank, &new));
    let leaver = consortium.banks.remove(4);
    eventually("it has left", || stage(&leaver) == Some(HandoverStage::Left));
    eventually("the book is erased", || !has_book());
}

/// Nobody answers it, so it can never learn that no result will come.
#[test]
fn a_bank_that_has_left_erases_its_book_although_no_member_gives_it_the_result() {
    let mut consortium = Consortium::found(4);
    consortium.approve(&clearing("monday", CATALOGUE));
    consortium.running().for_each(|bank| drop(bank.file("monday", "acme-fx,987654321.23\n")));
    consortium.banks[3].stop();
    let mut leaver = Bank { folder: consortium.banks[3].folder.clone(), node: None };
    consortium.finish("monday");
    consortium.replace(3, "elm");
    let history = consortium.banks[0].client().rosters().unwrap();
    consortium.banks.iter_mut().for_each(Bank::stop);
    let data = leaver.folder.data_path();
    let has_book = || has_bytes(&data, &tidewater_base::codec::encode(&98_765_432_123_i128));
    assert!(has_book());
    leaver.folder.set_history(&history).unwrap();
    leaver.start();
    eventually("it has left", || stage(&leaver) == Some(HandoverStage::Left));
    eventually("the book is erased", || !has_book());

    let client = leaver.client();
    let codes = || {
        let certificates = ["monday", "latest"].map(|name| code(client.certificate(name)));
        (certificates, code(client.own_book("monday")))
    };
    eventually("it says that none answers", || codes() == ([Code::Conflict; 2], Code::Conflict));
    let refusal = client.certificate("monday").unwrap_err().to_string();
    assert!(refusal.contains("no member gives this node its last result"), "{refusal}");
    consortium.banks.iter_mut().for_each(Bank::start);
    eventually("it has kept asking", || client.certificate("monday").is_ok());
}

#[test]
fn a_newcomer_that_had_started_under_a_dropped_roster_serves_the_one_that_it_joins() {
    let mut consortium = Consortium::found(4);
    let dropped = consortium.admit(consortium.roster.cards().to_vec());
    consortium.banks[4].start();
    consortium.banks[4].stop();
    let new = consortium.successor([&consortium.rotated(&[0]), &dropped.cards()[4..]].concat());
    (0..4).for_each(|bank| consortium.approve_at(bank, &new));
    consortium.banks[4].folder.set_roster(&new).unwrap();
    consortium.banks[4].start();
    consortium.await_switch(&new);
}

#[test]
fn a_backup_follows_the_folders_history_when_no_member_of_its_roster_is_left() {
    let mut consortium = Consortium::found(4);
    consortium.night(&clearing("first", CATALOGUE), "acme-fx,1\n");
    let backup = consortium.banks[0].back_up();
    ["elm", "fir", "ginkgo"].into_iter().for_each(|name| consortium.replace(1, name));
    consortium.banks[0].restore(&backup);
    consortium.await_switch(&consortium.roster.clone());
    assert_eq!(consortium.banks[0].folder.roster().unwrap().id(), consortium.roster.id());
    assert_eq!(results(&consortium.banks[0]), ["first"]);
}

#[test]
fn a_backup_from_before_two_rotations_needs_no_history() {
    let mut consortium = Consortium::found(4);
    consortium.night(&clearing("first", CATALOGUE), "acme-fx,1\n");
    let backup = consortium.banks[0].back_up();
    let folder = consortium.banks[0].folder.path().to_owned();
    let old_key = consortium.banks[0].key_files().remove(0);
    let secret = fs::read(&old_key).unwrap();
    let mode = fs::metadata(&old_key).unwrap().permissions();
    consortium.rotate(0);
    consortium.night(&clearing("second", CATALOGUE), "acme-fx,1\n");
    consortium.rotate(0);
    eventually("the old keys are erased", || keys(&consortium.banks[0]) == 1);
    consortium.banks[0].stop();
    fs::remove_file(folder.join("history.json")).unwrap();
    fs::write(&old_key, secret).unwrap();
    fs::set_permissions(&old_key, mode).unwrap();
    consortium.banks[0].restore(&backup);
    consortium.await_switch(&consortium.roster.clone());
    assert_eq!(results(&consortium.banks[0]), ["first", "second"]);
    assert_eq!(consortium.banks[0].client().rosters().unwrap().len(), 3);
    assert_eq!(consortium.banks[0].client().submissions("first").unwrap().len(), 1);
}

#[test]
fn data_that_no_key_in_the_folder_opens_is_refused_after_a_change_too() {
    let mut consortium = Consortium::found(4);
    let backups = [0, 1].map(|bank| consortium.banks[bank].back_up());
    consortium.rotate(0);
    let bank = &mut consortium.banks[0];
    eventually("the old key is erased", || keys(bank) == 1);
    bank.stop();
    let data = bank.folder.data_path();
    for (backup, owner) in backups.iter().zip(["roster", "the member"]) {
        fs::remove_dir_all(&data).unwrap();
        copy_folder(&backup.path().join("data"), &data);
        let started = tidewater_node::Node::start_with(&bank.folder, Default::default());
        let refusal = format!("it belongs to {owner}");
        assert!(started.is_err_and(|cause| cause.to_string().contains(&refusal)));
    }
}

#[test]
fn the_data_of_a_bank_that_has_left_is_refused_at_another() {
    let mut consortium = Consortium::found(5);
    let without = consortium.successor(consortium.roster.cards()[..4].to_vec());
    (0..4).for_each(|bank| consortium.approve_at(bank, &without));
    consortium.banks[4].stop_once_left();
    consortium.await_switch(&without);
    consortium.banks[0].stop();
    let folder = &consortium.banks[0].folder;
    fs::remove_dir_all(folder.data_path()).unwrap();
    copy_folder(&consortium.banks[4].folder.data_path(), &folder.data_path());
    let started = tidewater_node::Node::start_with(folder, Default::default());
    assert!(started.is_err_and(|cause| cause.to_string().contains("member \"bank-004\"")));
}

#[test]
fn a_bank_that_has_rejoined_restores_a_backup_from_its_first_membership() {
    let mut consortium = Consortium::found(5);
    let backup = consortium.banks[4].back_up();
    let cards = consortium.roster.cards().to_vec();
    let without = consortium.successor(cards[..4].to_vec());
    (0..4).for_each(|bank| consortium.approve_at(bank, &without));
    consortium.banks[4].stop_once_left();
    consortium.await_switch(&without);
    let again = consortium.successor(cards);
    fs::remove_dir_all(consortium.banks[4].folder.data_path()).unwrap();
    consortium.banks[4].folder.set_roster(&again).unwrap();
    consortium.banks[4].start();
    (0..4).for_each(|bank| consortium.approve_at(bank, &again));
    consortium.await_switch(&again);
    consortium.banks[4].restore(&backup);
    consortium.await_switch(&again);
}

#[test]
fn no_roster_is_approved_that_one_fault_could_strand() {
    let consortium = Consortium::found(4);
    let newcomers = (4..7).map(|i| Bank::create(&consortium.root, &format!("bank-00{i}")));
    let newcomers = Vec::from_iter(newcomers.map(|bank| bank.folder.card().unwrap()));
    let client = consortium.banks[0].client();
    let keeping = |kept| {
        let cards = [&consortium.roster.cards()[..kept], &newcomers].concat();
        client.hand_over(&epoch(&consortium.successor(cards)))
    };
    for kept in [1, 2] {
        assert!(refusal(keeping(kept)).message.contains("3 must stay"));
        assert_eq!(stage(&consortium.banks[0]), None);
    }
    keeping(3).unwrap();
}

#[test]
fn a_node_whose_bank_moves_to_a_new_folder_does_not_vote_as_one_that_stays() {
    let consortium = Consortium::found(4);
    let elsewhere = tempfile::tempdir().unwrap();
    let mut cards = consortium.roster.cards().to_vec();
    cards[1] = Bank::create(&elsewhere, "bank-001").folder.card().unwrap();
    let next = epoch(&consortium.successor(cards));
    let refused = refusal(consortium.banks[1].client().hand_over(&next));
    assert!(refused.message.contains("not in this folder"), "{refused:?}");
    assert_eq!(stage(&consortium.banks[1]), None);
    consortium.banks[0].client().hand_over(&next).unwrap();
}

#[test]
fn a_founded_roster_is_not_handed_over_to_while_its_quorum_is_stopped() {
    let mut consortium = Consortium::found(4);
    consortium.approve(&clearing("open", CATALOGUE));
    consortium.running().for_each(|bank| drop(bank.file("open", "bolt-fx,1\n")));
    let fifth = consortium.admit(consortium.roster.cards().to_vec());
    let new = consortium.admit(fifth.cards().to_vec());
    consortium.banks[4].folder.set_roster(&new).unwrap();
    consortium.banks[4..].iter_mut().for_each(Bank::start);
    (0..4).for_each(|bank| consortium.approve_at(bank, &new));
    let first = |consortium: &Consortium| handover(&consortium.banks[0]).unwrap();
    eventually("a quorum votes", || first(&consortium).sessions == ["open"]);
    consortium.banks[4..].iter_mut().for_each(Bank::stop);
    for bank in consortium.running() {
        eventually("it takes its vote back", || stage(bank) == Some(HandoverStage::Founding));
    }
    assert_eq!(first(&consortium).waiting_for, ["bank-004", "bank-005"]);
    consortium.finish("open");
    consortium.night(&clearing("meanwhile", CATALOGUE), "acme-fx,1\n");
    consortium.banks[4].start();
    consortium.await_switch(&new);
}

#[test]
fn the_old_roster_serves_while_its_successor_cannot_and_the_plan_can_be_changed() {
    let mut consortium = Consortium::found(4);
    let fifth = consortium.admit(consortium.roster.cards().to_vec());
    let unready = consortium.admit(fifth.cards().to_vec());
    (0..4).for_each(|bank| consortium.approve_at(bank, &unready));
    consortium.night(&clearing("meanwhile", CATALOGUE), "acme-fx,1\n");
    let waiting = handover(&consortium.banks[0]).unwrap();
    assert_eq!(waiting.stage, HandoverStage::Founding);
    assert_eq!(waiting.waiting_for, ["bank-004", "bank-005"]);

    // Four of these five suffice. The open session keeps the choice from being made.
    consortium.approve(&clearing("open", CATALOGUE));
    consortium.running().for_each(|bank| drop(bank.file("open", "bolt-fx,1\n")));
    assert_eq!(code(consortium.banks[0].client().hand_over(&epoch(&fifth))), Code::Taken);
    for bank in consortium.running().take(4) {
        let client = bank.client().with_revision(Revision::SECOND);
        assert_eq!(client.hand_over(&epoch(&fifth)).unwrap().sessions, ["open"]);
    }
    eventually("a quorum votes", || {
        handover(&consortium.banks[0]).is_some_and(|own| own.sessions == ["open"])
    });
    for bank in &consortium.banks[..2] {
        let client = bank.client().with_revision(Revision::SECOND);
        client.withdraw_roster(Some(consortium.roster.id())).unwrap();
        eventually("the withdrawal", || stage(bank).is_none());
    }
    consortium.finish("open");
    consortium.night(&clearing("still", CATALOGUE), "acme-fx,1\n");
    assert_eq!(handover(&consortium.banks[3]).unwrap().waiting_for, ["bank-000", "bank-001"]);

    let again = |revision| {
        let client = consortium.banks[1].client().with_revision(Revision::new(revision).unwrap());
        client.hand_over(&epoch(&fifth))
    };
    assert_eq!(code(again(2)), Code::Taken, "a retry has undone the withdrawal");
    again(3).unwrap();
    consortium.await_switch(&fifth);
    consortium.night(&clearing("after", CATALOGUE), "acme-fx,1\n");
    let data = consortium.banks[0].folder.data_path();
    assert!(!data.join(unready.id().to_string()).exists());
}

#[test]
fn results_that_no_member_has_hold_up_neither_new_ones_nor_the_erasure_of_a_key() {
    let mut consortium = Consortium::found(4);
    consortium.night(&clearing("first", CATALOGUE), "acme-fx,1\n");
    ["bank-004", "bank-005", "bank-006"].into_iter().for_each(|name| consortium.replace(1, name));

    consortium.banks[0].stop();
    fs::remove_dir_all(consortium.banks[0].folder.data_path()).unwrap();
    consortium.banks[0].start();
    consortium.banks[0].ready();
    consortium.approve(&clearing("open", CATALOGUE));
    consortium.rotate(0);
    let founder = &consortium.banks[0];
    eventually("the old key is erased", || keys(founder) == 1);
    eventually("it approves again", || {
        founder.client().status().unwrap().sessions.iter().any(|own| own.approved)
    });
}

/// Starts a bank again with a least cap of 32 KiB, and so much disk.
fn start_with_small_caps(bank: &mut Bank, disk_mib: Option<u64>) {
    if bank.node.is_some() {
        bank.stop();
    }
    let config = tidewater_node::Config { disk_mib, ..bank.folder.config().unwrap() };
    bank.folder.set_config(&config).unwrap();
    let mut hooks = tidewater_node::Hooks::default();
    hooks.limits.tuning.record_bytes = 32 << 10;
    bank.start_with(hooks);
}

/// The first bank has missed a result whose copy passes the least cap.
fn with_a_large_result_and_an_absentee() -> Consortium {
    let mut consortium = Consortium::create(4);
    consortium.banks.iter_mut().for_each(|bank| start_with_small_caps(bank, None));
    consortium.running().for_each(Bank::ready);
    let cells = String::from_iter((0..2000).map(|it| format!("another-cell-{it},acme,1\n")));
    consortium.banks[0].stop();
    consortium.night(&clearing("first", &(CATALOGUE.to_owned() + &cells)), "acme-fx,1\n");
    consortium
}

#[test]
fn a_quorum_changes_the_roster_although_its_copies_pass_the_least_cap() {
    let mut consortium = with_a_large_result_and_an_absentee();
    consortium.replace(3, "bank-003b");
    consortium.rotate(1);
    consortium.replace(2, "bank-002b");
    consortium.replace(1, "bank-001b");
    bring_the_absentee_back(&mut consortium);
    assert_eq!(results(&consortium.banks[0]), ["first"]);
    assert!(consortium.banks[0].table("first", "cells").contains("another-cell-1999"));
}

#[test]
fn no_change_takes_away_the_holders_of_a_result_that_a_quorum_has_no_room_to_copy() {
    let mut consortium = with_a_large_result_and_an_absentee();
    for bank in &mut consortium.banks[1..] {
        start_with_small_caps(bank, Some(0));
        bank.ready();
    }
    let new = consortium.admit(consortium.roster.cards()[..3].to_vec());
    consortium.banks[4].start();
    (1..4).for_each(|bank| consortium.approve_at(bank, &new));
    // It first lacks room itself, and then hears that its peers do.
    for (bank, cramped) in [(1, 1..2), (2, 2..4), (3, 3..4)] {
        let cramped = Vec::from_iter(cramped.map(|bank| format!("bank-00{bank}")));
        eventually("it waits for room", || {
            assert!(!serves(&consortium.banks[1], &new), "the change did not wait");
            handover(&consortium.banks[1])
                .is_some_and(|it| it.stage == HandoverStage::NeedsRoom && it.waiting_for == cramped)
        });
        start_with_small_caps(&mut consortium.banks[bank], None);
    }
    let _leaver = consortium.banks.remove(3);
    consortium.await_switch(&new);
    bring_the_absentee_back(&mut consortium);
    assert_eq!(results(&consortium.banks[0]), ["first"]);
}

#[test]
fn a_bank_that_is_restored_onto_a_small_disk_leaves_its_copies_with_their_holders() {
    let mut consortium = with_a_large_result_and_an_absentee();
    consortium.replace(3, "bank-003b");
    bring_the_absentee_back(&mut consortium);
    let held = |consortium: &Consortium| HeldCopy::at(&consortium.banks[3], "bank-001");
    eventually("the newcomer has the copy", || held(&consortium).is_some_and(|it| it.is_whole));
    consortium.banks[1].stop();
    fs::remove_dir_all(consortium.banks[1].folder.data_path()).unwrap();
    start_with_small_caps(&mut consortium.banks[1], Some(0));
    consortium.banks[1].ready();
    consortium.rotate(1);
    eventually("it signs its other records again", || {
        held(&consortium).inspect(|it| assert!(it.is_whole)).is_some_and(|it| it.floor > 0)
    });
    start_with_small_caps(&mut consortium.banks[1], None);
    eventually("it signs the copy again", || {
        held(&consortium).inspect(|it| assert!(it.is_whole)).is_some_and(|it| it.serial > it.floor)
    });
}

/// A bank's copy of that large result, as a member holds it.
struct HeldCopy {
    is_whole: bool,
    serial: u64,
    /// That of the bank's other records.
    floor: u64,
}

impl HeldCopy {
    /// None if the holder's archive changed while it was read.
    fn at(holder: &Bank, maker: &str) -> Option<Self> {
        use tidewater_base::{Digest, Disk, codec};
        use tidewater_protocol::records::{Head, Kind, Name};

        let name = format!("release-{}", tidewater_protocol::RELEASE);
        let mut disk = tidewater_store::released::read(&holder.folder.archive_path(), &name);
        let keys = disk.keys("archive/record-head");
        let heads =
            Vec::<Head>::from_iter(keys.iter().flat_map(|it| codec::decode(&disk.get(it)?)));
        let bank = Name::of_bank(maker);
        let of = |kind| heads.iter().filter(move |it| (it.name.bank, it.name.kind) == (bank, kind));
        let serial = |kind| of(kind).map(|it| it.version.serial).min().unwrap_or(0);
        disk.failure().is_none().then(|| Self {
            is_whole: of(Kind::Copy(0)).map(|it| it.len).sum::<u32>() > 32 << 10,
            serial: serial(Kind::Copy(0)),
            floor: serial(Kind::Order(Digest([1; 32]))),
        })
    }
}

fn bring_the_absentee_back(consortium: &mut Consortium) {
    consortium.banks[0].start();
    let absentee = &consortium.banks[0];
    for epoch in &consortium.banks[1].client().rosters().unwrap()[1..] {
        eventually("it follows", || {
            // It may have heard of this roster by itself, or be switching to the one before.
            drop(absentee.client().hand_over(epoch));
            absentee
                .client()
                .rosters()
                .is_ok_and(|all| all.iter().any(|it| it.roster == epoch.roster))
        });
    }
    eventually("it catches up", || serves(absentee, &consortium.roster));
}

#[test]
fn a_quorum_changes_the_roster_although_an_absent_member_lacks_an_old_result() {
    let mut consortium = Consortium::found(4);
    consortium.banks[0].stop();
    for name in ["first", "second"] {
        consortium.night(&clearing(name, CATALOGUE), "acme-fx,1\n");
    }
    for bank in [3, 2, 1] {
        consortium.replace(bank, &format!("bank-00{bank}b"));
    }
    consortium.night(&clearing("third", CATALOGUE), "acme-fx,1\n");
    bring_the_absentee_back(&mut consortium);
    let (absentee, newcomer) = (&consortium.banks[0], &consortium.banks[1]);
    assert_eq!(results(absentee), ["first", "second", "third"]);
    assert_eq!(absentee.table("first", "cells"), newcomer.table("third", "cells"));
    assert_eq!(results(newcomer), ["third"]);
}

/// Each night gets a book as soon as it opens, and its others only after the next is approved.
#[test]
fn nights_that_keep_lacking_books_do_not_put_a_change_off() {
    let mut consortium = Consortium::found(4);
    let finish = |night| {
        consortium.banks[1..].iter().for_each(|bank| drop(bank.file(night, "acme-fx,1\n")));
        consortium.finish(night);
    };
    consortium.approve(&clearing("first", CATALOGUE));
    consortium.banks[0].file("first", "acme-fx,1\n");
    let new = consortium.successor(consortium.rotated(&[0]));
    (0..4).for_each(|bank| consortium.approve_at(bank, &new));
    for bank in consortium.running() {
        eventually("a quorum's votes", || {
            handover(bank).is_some_and(|it| it.sessions == ["first"])
        });
    }
    consortium.approve(&clearing("second", CATALOGUE));
    consortium.banks[0].file("second", "acme-fx,1\n");
    finish("first");
    consortium.approve(&clearing("third", CATALOGUE));
    consortium.banks[0].client().cut_off("third").unwrap();
    eventually("it waits for the change", || {
        let third = consortium.banks[0].client().session("third").unwrap();
        assert!(!third.has_reached(Milestone::Open), "the change is put off");
        format!("{third:?}").contains("it opens after the change")
    });
    finish("second");
    consortium.await_switch(&new);
    consortium.running().for_each(|bank| drop(bank.file("third", "acme-fx,1\n")));
    consortium.finish("third");
}

/// Each night gets a book before the one before it has its last.
#[test]
fn a_change_that_names_a_time_holds_later_nights_back_until_the_next_roster_serves() {
    let mut consortium = Consortium::found(4);
    consortium.approve(&clearing("today", CATALOGUE));
    consortium.banks[0].file("today", "acme-fx,1\n");
    let new = consortium.successor(consortium.rotated(&[0]));
    let now = tidewater_clock::unix().as_secs();
    let at = |at| Epoch {
        roster: RosterFile { at_unix_s: Some(at), ..(&new).into() },
        succession: None,
    };
    assert_eq!(code(consortium.banks[0].client().hand_over(&at(now - 1800))), Code::Invalid);
    consortium.running().for_each(|bank| drop(bank.client().hand_over(&at(now)).unwrap()));
    for bank in consortium.running() {
        eventually("a quorum's votes", || {
            handover(bank).is_some_and(|own| own.sessions == ["today"])
        });
    }
    consortium.approve(&clearing("next", CATALOGUE));
    consortium.banks[1..].iter().for_each(|bank| drop(bank.file("today", "acme-fx,1\n")));
    assert!(!consortium.banks[0].client().session("next").unwrap().has_reached(Milestone::Open));
    consortium.finish("today");
    consortium.await_switch(&new);
    consortium.running().for_each(|bank| drop(bank.file("next", "acme-fx,1\n")));
    consortium.finish("next");
}

#[test]
fn rosters_change_under_random_stops_with_one_member_dead() {
    let mut consortium = Consortium::found(4);
    let mut dice = ChaCha8Rng::seed_from_u64(1);
    consortium.banks[3].stop();
    for change in 0..3 {
        let cards = consortium.rotated(&[change]);
        let new = if change == 1 { consortium.admit(cards) } else { consortium.successor(cards) };
        let approvers = (0..consortium.roster.cards().len()).filter(|bank| *bank != 3);
        approvers.for_each(|bank| consortium.approve_at(bank, &new));
        consortium.banks.iter_mut().skip(4).filter(|it| it.node.is_none()).for_each(Bank::start);
        while !consortium.running().any(|bank| serves(bank, &new)) {
            sleep(Duration::from_millis(dice.random_range(0..400)));
            let victim = &mut consortium.banks[dice.random_range(0..3)];
            victim.stop();
            victim.start();
        }
        consortium.await_switch(&new);
        consortium.night(&clearing(&format!("night-{change}"), CATALOGUE), "acme-fx,1\n");
    }
    consortium.banks[3].start();
    consortium.await_switch(&consortium.roster.clone());
    assert_eq!(results(&consortium.banks[3]), ["night-0", "night-1", "night-2"]);
}

#[test]
fn a_member_that_is_wiped_and_misses_the_next_handover_gets_the_results_of_all_rosters() {
    let mut consortium = Consortium::found(4);
    for (night, approvers) in [("first", 4), ("second", 3)] {
        consortium.night(&clearing(night, CATALOGUE), "acme-fx,1\n");
        if approvers == 3 {
            consortium.banks[3].stop();
            fs::remove_dir_all(consortium.banks[3].folder.data_path()).unwrap();
        }
        let new = consortium.successor(consortium.rotated(&[0]));
        (0..approvers).for_each(|bank| consortium.approve_at(bank, &new));
        consortium.await_switch(&new);
    }
    consortium.night(&clearing("third", CATALOGUE), "acme-fx,1\n");
    consortium.banks[3].start();
    consortium.await_switch(&consortium.roster.clone());
    assert_eq!(results(&consortium.banks[3]), ["first", "second", "third"]);
    assert_eq!(consortium.banks[3].client().rosters().unwrap().len(), 3);
}

/// The network delivers no message of a founding once a later roster serves, which is the worst that it could do.
#[test]
fn no_scheduler_of_a_founding_holds_up_the_nights_after_a_change_of_roster() {
    const FOUNDING: u8 = 0x41;
    let start = |bank: &mut Bank| {
        let filter = |own: &tidewater_base::Identity| -> tidewater_node::LogFilter {
            let is_first = own.roster.predecessor().is_none();
            Box::new(move |_, mut sends| {
                sends.retain(|(_, bytes)| is_first || bytes[0] != FOUNDING);
                sends
            })
        };
        let log_filter = Some(Box::new(filter) as _);
        bank.start_with(tidewater_node::Hooks { log_filter, ..Default::default() });
    };
    let mut consortium = Consortium::create(4);
    consortium.banks.iter_mut().for_each(start);
    consortium.running().for_each(Bank::ready);
    consortium.rotate(0);
    consortium.replace(3, "bank-003b");
    consortium.night(&clearing("first", CATALOGUE), "acme-fx,1\n");
    for bank in &mut consortium.banks {
        bank.stop();
        std::fs::remove_dir_all(bank.folder.data_path()).unwrap();
        start(bank);
        bank.ready();
    }
    consortium.night(&clearing("second", CATALOGUE), "acme-fx,1\n");
}

/// A newcomer damages its messages, gives them only to some and passes off those of others, in the new log too.
#[test]
fn a_liar_in_the_rehearsal_leaves_the_others_one_key() {
    const REHEARSAL: u8 = 0x42;
    static LIES: AtomicUsize = AtomicUsize::new(0);
    let filter = |own: &tidewater_base::Identity| -> tidewater_node::LogFilter {
        let (mut dice, me) = (ChaCha8Rng::seed_from_u64(2), own.me);
        let others = (0..own.committee().n).filter(|it| *it != me).collect();
        Box::new(move |heard, mut sends| {
            sends.extend(heard.iter().take(1).map(|(_, bytes)| (others, bytes.clone())));
            for (to, bytes) in &mut sends {
                LIES.fetch_add((bytes[0] == REHEARSAL).into(), Relaxed);
                to.remove(dice.random_range(0..4));
                let mut damaged = bytes.to_vec();
                damaged[dice.random_range(0..bytes.len())] ^= u8::from(dice.random_ratio(1, 4));
                *bytes = damaged.into();
            }
            sends
        })
    };
    let mut consortium = Consortium::found(4);
    let new = consortium.admit(consortium.roster.cards().to_vec());
    let log_filter = Some(Box::new(filter) as _);
    consortium.banks[4].start_with(tidewater_node::Hooks { log_filter, ..Default::default() });
    let _liar = consortium.banks.pop();
    (0..4).for_each(|bank| consortium.approve_at(bank, &new));
    consortium.await_switch(&new);
    consortium.night(&clearing("first", CATALOGUE), "acme-fx,1\n");
    assert!(LIES.load(Relaxed) > 0);
}
