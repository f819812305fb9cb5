//! What the frozen readers find in the fourth release's folders, and what becomes of it.
//! `tests/golden/folders/record.py` tells each folder's story.

use crate::{harness::*, upgrade::*};
use std::fs;
use tidewater_base::Disk;
use tidewater_evidence::{NameTag, Usage};
use tidewater_node::Folder;
use tidewater_store::released;
use tidewater_upgrade::fourth::{self, Logged, archive};

fn archive_of(folder: &Folder) -> impl Disk + use<> {
    released::read(&folder.archive_path(), "release-4")
}

fn logged(folder: &Folder) -> Logged {
    Logged::read(&folder.data_path(), 4, &mut archive_of(folder)).unwrap()
}

/// The prefixes of the orders, and the names of the tokens, that an upgrade would find in force.
fn in_force(folder: &Folder) -> [String; 2] {
    let logged = logged(folder);
    let mut orders = fourth::orders(&mut archive_of(folder), &logged);
    orders.retain(|_, order| order.is_current);
    let file = fs::read(folder.path().join("tokens.json")).unwrap();
    let tokens = fourth::tokens(&file, &logged).unwrap().into_iter().map(|token| token.name);
    [Vec::from_iter(orders.into_keys()).join(" "), Vec::from_iter(tokens).join(" ")]
}

#[test]
fn a_folder_shows_the_orders_tokens_and_words_that_its_ledger_listed() {
    let consortium = unpack("fourth-settled");
    let alder = &consortium.banks[0].folder;
    assert_eq!(in_force(alder), ["kept nightly", "ledger"]);
    let own = logged(alder);
    assert_eq!(Vec::from_iter(own.words.keys()), ["withdrawn"]);
    assert_eq!(own.words["withdrawn"].proposal, None);
    assert_eq!((own.names["monday"], own.names["cancelled"]), (Usage::Sealed, Usage::Cancelled));
    assert_eq!(own.tags[&NameTag::of("tuesday")], Usage::Sealed);

    // Only the consortium can know that a backup is one.
    let backup = Folder::at(consortium.root.path().join("alder-backup"));
    assert_eq!(in_force(&backup), ["cleared kept nightly", "ledger revoked"]);
    assert!(logged(&backup).words["withdrawn"].proposal.is_some());
}

#[test]
fn what_a_restore_brought_back_is_not_in_force_once_the_node_has_seen_the_ledger() {
    let consortium = unpack("fourth-restored");
    let alder = &consortium.banks[0].folder;
    assert!(fs::read_to_string(alder.path().join("tokens.json")).unwrap().contains("revoked"));
    assert!(fourth::orders(&mut archive_of(alder), &logged(alder)).contains_key("cleared"));
    assert_eq!(in_force(alder), ["kept", ""]);
}

#[test]
fn every_frozen_table_decodes() {
    let (mut snapshots, mut copies, mut notes) = (0, 0, 0);
    for case in ["settled", "midnight", "handover", "filers", "following", "restored", "voting"] {
        for Bank { folder, .. } in &unpack(&format!("fourth-{case}")).banks {
            let disk = &mut archive_of(folder);
            macro_rules! read {
                ($($table:ident),*) => {
                    0 $(+ archive::$table.keys(disk).iter()
                        .filter(|key| archive::$table.get(disk, key).is_some()).count())*
                };
            }
            assert!(read!(TERMS, APPROVED, CERTIFICATES, ENDED, REGAINED) > 0);
            notes += read!(OPENINGS, LAST_NIGHTS).min(read!(USUAL_BOOKS));
            copies += read!(RECEIPT_COPIES, EARLY_COPIES);
            disk.failure().map_or(Ok(()), Err).unwrap();
            assert!(logged(folder).edition.is_some(), "each start lists the disk's stamp");
            let store = folder.store_path(folder.roster().unwrap().id());
            snapshots += released::read(&store, "log").keys("log/snapshot").len();
        }
    }
    assert!(snapshots > 0 && copies > 0 && notes > 0, "{snapshots}, {copies}, {notes}");
}

#[test]
fn followers_keep_their_orders() {
    let mut consortium = unpack("fourth-following");
    start(&mut consortium, &[0, 1, 2, 3]);
    consortium.running().for_each(assert_reads_the_same);
    let follows = |bank: &Bank| bank.client().schedule().unwrap().unwrap().timetable.follow;
    assert_eq!(consortium.running().filter_map(follows).collect::<Vec<_>>(), ["alder"; 3]);
    assert_runs_the_next_night(&consortium);
}

/// Puts alder's whole backup in its place. It has the order `cleared`, which alder cleared afterwards.
fn restore_alder(consortium: &mut Consortium) {
    let folder = &consortium.banks[0].folder;
    let config = folder.config().unwrap();
    fs::remove_dir_all(folder.path()).unwrap();
    fs::rename(consortium.root.path().join("alder-backup"), folder.path()).unwrap();
    folder.set_config(&config).unwrap();
}

/// The prefixes of alder's orders that the ledger has, once it has the bank's import.
fn imported_orders(consortium: &Consortium) -> Vec<String> {
    let orders = || consortium.banks[0].client().schedules().unwrap();
    eventually("the import is ordered", || orders().iter().all(|it| !it.pending));
    let standing = orders().into_iter().filter(|it| it.revision.is_some());
    standing.map(|it| it.timetable.prefix).collect()
}

#[test]
fn a_backup_that_is_upgraded_a_second_time_revives_no_order() {
    let mut consortium = unpack("fourth-settled");
    start(&mut consortium, &[0, 1, 2, 3]);
    assert_eq!(imported_orders(&consortium), ["kept", "nightly"]);
    consortium.banks[0].stop();
    restore_alder(&mut consortium);
    start(&mut consortium, &[0]);
    // A second import would be cast as soon as the node has caught up.
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert_eq!(imported_orders(&consortium), ["kept", "nightly"]);
}

#[test]
fn a_backup_that_is_upgraded_in_place_of_its_disk_imports_no_order() {
    let mut consortium = unpack("fourth-settled");
    restore_alder(&mut consortium);
    start(&mut consortium, &[0, 1, 2, 3]);
    assert_eq!(imported_orders(&consortium), [""; 0]);
}
