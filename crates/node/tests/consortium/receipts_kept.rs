//! Receipts that outlast both the bank's disk and the roster that signed them.

use crate::{
    harness::*,
    taps::{Tap, tapped},
    upgrade,
};
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};
use tidewater_base::Party;
use tidewater_node::{Hooks, api::Readiness};
use tidewater_protocol::{Effects, Message, Receipt, Request, records, session};

pub fn receipt(bank: &Bank, night: &str) -> Option<Receipt> {
    bank.client().own_book(night).ok()?.counted?.receipt
}

pub fn lose_disk(bank: &mut Bank) {
    if bank.node.is_some() {
        bank.stop();
    }
    std::fs::remove_dir_all(bank.folder.data_path()).unwrap();
    bank.start();
    bank.ready();
}

/// A night takes many round trips, and a copy only one.
fn let_copies_pass(consortium: &Consortium, name: &str) {
    consortium.night(&clearing(name, CATALOGUE), "acme-fx,1\n");
}

#[test]
fn receipts_of_an_earlier_roster_outlast_every_members_disk_in_turn() {
    let mut consortium = Consortium::found(4);
    consortium.night(&clearing("monday", CATALOGUE), "acme-fx,1\n");
    let before = Vec::from_iter(consortium.running().map(|bank| receipt(bank, "monday").unwrap()));
    // The others move up a place.
    consortium.replace(0, "elm");
    for (bank, before) in before[1..].iter().enumerate() {
        lose_disk(&mut consortium.banks[bank]);
        let own = || receipt(&consortium.banks[bank], "monday");
        eventually("the receipt is back", || own().as_ref() == Some(before));
        let_copies_pass(&consortium, &format!("night-{bank}"));
    }
}

#[test]
fn a_bank_that_lost_its_disk_in_the_night_gets_its_receipt_after_a_change_of_roster() {
    lose_disk_in_the_night(false);
}

#[test]
fn copies_of_a_dead_banks_receipt_outlast_restarts_before_the_result() {
    lose_disk_in_the_night(true);
}

fn lose_disk_in_the_night(do_others_restart: bool) {
    let mut consortium = Consortium::found(4);
    consortium.approve(&clearing("monday", CATALOGUE));
    consortium.banks[3].file("monday", "acme-fx,9\n");
    let before = consortium.banks[3].revise("monday", 2, "acme-fx,1\n").receipt;
    let_copies_pass(&consortium, "meanwhile");
    consortium.banks[3].stop();
    for bank in consortium.banks[..3].iter_mut().filter(|_| do_others_restart) {
        bank.stop();
        bank.start();
        bank.ready();
    }
    consortium.running().for_each(|bank| drop(bank.file("monday", "acme-fx,1\n")));
    consortium.finish("monday");
    consortium.rotate(0);
    lose_disk(&mut consortium.banks[3]);
    eventually("the receipt is back", || receipt(&consortium.banks[3], "monday") == before);
}

#[test]
fn a_receipt_from_before_an_upgrade_outlasts_a_disk_that_is_lost_after_it() {
    let mut consortium = upgrade::unpack("third-settled");
    upgrade::upgrade_with_dogwood_last(&mut consortium);
    let before = receipt(&consortium.banks[0], "monday").unwrap();
    let_copies_pass(&consortium, "meanwhile");
    lose_disk(&mut consortium.banks[0]);
    let own = || receipt(&consortium.banks[0], "monday");
    eventually("the receipt is back", || own().as_ref() == Some(&before));
}

/// An engine whose requests of some kinds are slow, until it is told otherwise.
struct Slow {
    kinds: fn(&Request) -> bool,
    is_slow: Arc<AtomicBool>,
    held: Vec<(Party, Message)>,
}

impl Tap for Slow {
    fn after_turn(&mut self, effects: &mut Effects) {
        for (to, message) in &mut effects.sends {
            if let Message::Ask(asks, _) = message {
                let slow = asks.extract_if(.., |(_, it)| (self.kinds)(it));
                self.held.push((*to, Message::Ask(slow.collect(), Vec::new())));
            }
        }
        if !self.is_slow.load(Relaxed) {
            effects.sends.append(&mut self.held);
        }
    }
}

#[test]
fn a_node_has_not_caught_up_while_it_fetches_what_gives_receipts_back() {
    for has_changed in [false, true] {
        let mut consortium = Consortium::found(4);
        consortium.night(&clearing("monday", CATALOGUE), "acme-fx,1\n");
        if has_changed {
            consortium.rotate(0);
        }
        catches_up_only_after(&mut consortium.banks[3], is_for_a_summary);
        catches_up_only_after(&mut consortium.banks[3], is_for_a_piece);
    }
}

#[test]
fn a_bank_whose_old_peers_have_all_but_gone_gets_its_receipt_from_the_newcomers() {
    let mut consortium = Consortium::found(4);
    consortium.night(&clearing("monday", CATALOGUE), "acme-fx,1\n");
    let before = [0, 1].map(|bank| receipt(&consortium.banks[bank], "monday"));
    consortium.replace(3, "elm");
    consortium.replace(2, "fir");
    catches_up_only_after(&mut consortium.banks[0], is_for_a_piece);
    lose_disk(&mut consortium.banks[1]);
    assert_eq!([0, 1].map(|bank| receipt(&consortium.banks[bank], "monday")), before);

    // It starts without its records, and its only old peer is dead.
    let bank = &mut consortium.banks[0];
    lose_disk_and_be_slow(bank, is_for_a_piece);
    eventually("the result", || bank.client().table_csv("monday", "cells").is_ok());
    assert_eq!(receipt(bank, "monday"), None);
    consortium.banks[1].stop();
    consortium.banks[0].stop();
    consortium.banks[0].start();
    let soon = std::time::Duration::from_secs(40);
    let status = consortium.banks[0].client().wait_status(Readiness::CaughtUp, soon);
    assert_eq!(status.unwrap().readiness, Readiness::CaughtUp);
    assert_eq!(receipt(&consortium.banks[0], "monday"), before[0]);
}

pub fn is_for_a_receipt(request: &Request) -> bool {
    matches!(request, Request::Session(session::Request::Receipt { .. }))
}

fn is_for_a_summary(request: &Request) -> bool {
    matches!(request, Request::Records(records::Request::Summary(_)))
}

fn is_for_a_piece(request: &Request) -> bool {
    matches!(request, Request::Records(records::Request::Pieces(..)))
}

/// Gives the switch that keeps those requests back.
fn lose_disk_and_be_slow(bank: &mut Bank, kinds: fn(&Request) -> bool) -> Arc<AtomicBool> {
    bank.stop();
    std::fs::remove_dir_all(bank.folder.data_path()).unwrap();
    start_slow(bank, kinds)
}

pub fn start_slow(bank: &mut Bank, kinds: fn(&Request) -> bool) -> Arc<AtomicBool> {
    let is_slow = Arc::new(AtomicBool::new(true));
    let own = is_slow.clone();
    let slow =
        move |engine, _: &_| tapped(engine, Slow { kinds, is_slow: own.clone(), held: Vec::new() });
    bank.start_with(Hooks { conduct: Some(Box::new(slow)), ..Hooks::default() });
    is_slow
}

fn catches_up_only_after(bank: &mut Bank, kinds: fn(&Request) -> bool) {
    let is_slow = lose_disk_and_be_slow(bank, kinds);
    eventually("the result", || bank.client().table_csv("monday", "cells").is_ok());
    bank.client().wait_status(Readiness::Active, WAIT).unwrap();
    let status = bank.client().wait_status(Readiness::CaughtUp, std::time::Duration::from_secs(3));
    assert_eq!(status.unwrap().readiness, Readiness::Active);
    is_slow.store(false, Relaxed);
    bank.ready();
    eventually("the receipt", || receipt(bank, "monday").is_some());
}
