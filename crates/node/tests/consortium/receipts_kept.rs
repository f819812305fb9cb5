//! Receipts that outlast both the bank's disk and the roster that signed them.

use crate::{harness::*, upgrade};
use tidewater_protocol::Receipt;

fn receipt(bank: &Bank, night: &str) -> Option<Receipt> {
    bank.client().own_book(night).ok()?.counted?.receipt
}

fn lose_disk(bank: &mut Bank) {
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
    let mut consortium = Consortium::found(4);
    consortium.approve(&clearing("monday", CATALOGUE));
    consortium.banks[3].file("monday", "acme-fx,9\n");
    let before = consortium.banks[3].file("monday", "acme-fx,1\n").receipt;
    let_copies_pass(&consortium, "meanwhile");
    consortium.banks[3].stop();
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
