//! What the first four releases left, once released binaries have brought it to release 7, and what this release refuses.

use crate::{filers::anywhere, harness::*, upgrade::*};
use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    time::Instant,
};
use tidewater_base::{Digest, Disk, Release, Upgrade};
use tidewater_filer as filer;
use tidewater_node::{Client, Config, Folder, Hooks, Node, RELEASE, api::*, probe};
use tidewater_store::released;

/// Every file under a folder.
fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| match path.is_dir() {
        true => files(&path),
        false => [(path.clone(), fs::read(path).unwrap_or_default())].into(),
    };
    paths.flat_map(read).collect()
}

/// The steps between releases in a bank's lineage.
fn steps(bank: &Bank) -> Vec<(u32, u32)> {
    let epochs = bank.client().rosters().unwrap();
    let steps = epochs.iter().filter_map(|epoch| epoch.roster.step());
    steps.map(|Upgrade { from, to }| (from, to)).collect()
}

fn as_release(number: u32, rulebook: Digest) -> Hooks {
    Hooks { release: Some(Release { number, rulebook }), ..Hooks::default() }
}

#[test]
fn a_settled_consortium_of_the_second_release_reads_the_same_and_runs_on() {
    upgrade_settled("second-settled", 2);
}

#[test]
fn a_settled_consortium_of_the_third_release_reads_the_same_and_runs_on() {
    upgrade_settled("third-settled", 3);
}

#[test]
fn a_settled_consortium_of_the_fourth_release_reads_the_same_and_runs_on() {
    upgrade_settled("fourth-settled", 4);
}

fn upgrade_settled(case: &str, release: u32) {
    let mut consortium = unpack(case);
    upgrade_with_dogwood_last(&mut consortium);
    let away = &consortium.banks[3];
    // 4000 − 4321, modulo 2^61−1.
    assert!(away.table("missed-last", "own").ends_with("dogwood,2305843009213693630\n"));

    assert_eq!(steps(away), [(release, 6), (6, 7), (7, RELEASE)]);

    let alder = &consortium.banks[0];
    let token = fs::read_to_string(consortium.root.path().join("ledger.token")).unwrap();
    let ledger: Client = alder.client().with_token(token.trim());
    assert!(ledger.table_csv("monday", "groups").is_ok());
    assert_eq!(code(ledger.approve(&clearing("other", CATALOGUE))), Code::Forbidden);
    let is_old = |(path, bytes): (&PathBuf, &Vec<u8>)| {
        path.iter().any(|part| part == "release-7")
            || path.ends_with("owner") && String::from_utf8_lossy(bytes).contains("release 7")
    };
    assert!(!files(&alder.folder.data_path()).iter().any(is_old), "the old stores are erased");
}

/// Only alder and birch had filed for it.
#[test]
fn a_night_that_was_cancelled_under_the_first_two_releases_keeps_its_name() {
    for case in ["settled", "second-settled"] {
        let mut consortium = unpack(case);
        start(&mut consortium, &[0, 1, 2, 3]);
        for bank in consortium.running() {
            eventually("it knows the ending", || {
                refusal(bank.client().table_csv("cancelled", "cells")).code == Code::Closed
            });
            let refused = refusal(bank.client().approve(&clearing("cancelled", CATALOGUE)));
            assert!(refused.message.contains("a quorum cancelled it"), "{refused:?}");
        }
    }
}

/// Only the lineage can tell it which release padded them.
#[test]
fn a_bank_that_loses_its_disk_afterwards_unpads_each_releases_results() {
    for case in ["settled", "second-settled", "third-settled", "fourth-settled"] {
        let mut consortium = unpack(case);
        start(&mut consortium, &[0, 1, 2]);
        fs::remove_dir_all(consortium.banks[3].folder.data_path()).unwrap();
        start(&mut consortium, &[3]);
        let away = &consortium.banks[3];
        eventually("its results", || away.client().table_csv("missed-too", "own").is_ok());
        assert!(away.table("missed-too", "own").ends_with("dogwood,1905.23,1999.98\n"));
    }
}

#[test]
fn a_folder_from_before_the_converter_is_refused_with_the_step_and_stays_as_it_is() {
    for (release, case) in (1..).zip(["", "second-", "third-", "fourth-", "fifth-"]) {
        let root = extract(&format!("{case}settled"));
        let folder = Folder::at(root.path().join("alder"));
        let before = files(folder.path());
        for refusal in [Node::start(&folder).err().unwrap(), probe(&folder, None).unwrap_err()] {
            let refusal = refusal.to_string();
            assert!(refusal.contains(&format!("belongs to release {release},")), "{refusal}");
            assert!(refusal.contains("Write 6 to the file `release`"), "{refusal}");
            assert!(refusal.contains(&format!("`tidewater upgrade stage {RELEASE}`")), "{refusal}");
        }
        assert!(files(folder.path()) == before, "release {release}");
    }
}

#[test]
fn the_probe_names_the_step_for_a_bank_that_is_two_releases_behind() {
    let state = fs::read("../../tests/golden/ledger/lasting-6.bin").unwrap();
    let root = extract("sixth-unkept");
    let refusal = probe(&Folder::at(root.path().join("alder")), Some(&state)).unwrap_err();
    assert!(refusal.to_string().contains("`tidewater upgrade stage 7`"), "{refusal}");
}

/// Once the night before is discarded, only this table has a report's changes.
#[test]
fn the_upgrade_keeps_the_saved_comparisons() {
    let mut consortium = unpack("fourth-settled");
    let alder = &mut consortium.banks[0];
    let path = alder.folder.archive_path();
    let saved = |release: u32| {
        let mut archive = released::read(&path, &format!("release-{release}"));
        let keys = archive.keys("").into_iter().filter(|key| key.contains("comparison/"));
        BTreeMap::from_iter(keys.map(|key| (key.clone(), archive.get(&key).unwrap())))
    };
    let before = saved(7);
    assert!(
        !before.is_empty() && before.keys().all(|key| key.ends_with("@2")),
        "{:?}",
        before.keys()
    );
    alder.start();
    alder.stop();
    assert_eq!(saved(RELEASE), before);
}

#[test]
fn the_fourth_releases_orders_stay_in_force() {
    let mut consortium = unpack("fourth-settled");
    start(&mut consortium, &[0, 1, 2]);
    let orders = consortium.banks[0].client().schedules().unwrap().into_iter();
    let standing =
        orders.filter(|order| order.revision.is_some()).map(|order| order.timetable.prefix);
    assert_eq!(Vec::from_iter(standing), ["kept", "nightly"]);
}

#[test]
fn the_same_release_with_another_rulebook_is_refused_and_changes_nothing() {
    let mut consortium = Consortium::create(4);
    let bank = &mut consortium.banks[0];
    bank.start();
    bank.stop();
    let before = files(bank.folder.path());
    let refusal =
        Node::start_with(&bank.folder, as_release(RELEASE, Digest::default())).err().unwrap();
    assert!(refusal.to_string().contains("another rulebook"), "{refusal}");
    assert!(files(bank.folder.path()) == before);
    bank.start();
}

#[test]
fn an_upgrade_leaves_a_backup_that_lies_in_the_data_folder() {
    let mut consortium = unpack("second-settled");
    let data = consortium.banks[0].folder.data_path();
    let backup = data.join("archive.before-upgrade");
    copy_folder(&data.join("archive"), &backup);
    let before = files(&backup);
    let old_store = data.join(consortium.roster.id().to_string());
    start(&mut consortium, &[0, 1, 2]);
    eventually("the old store is erased", || !old_store.exists());
    consortium.banks[0].stop();
    assert!(backup.exists() && files(&backup) == before);
}

#[test]
fn the_upgrade_needs_no_change_of_the_settings_that_the_first_release_wrote() {
    let mut consortium = unpack("settled");
    let path = consortium.banks[0].folder.path().join("node.toml");
    let old = format!("handover_grace_s = 2\n{}", fs::read_to_string(&path).unwrap());
    fs::write(&path, &old).unwrap();
    start(&mut consortium, &[0, 1, 2]);
    consortium.banks[0].stop();
    start(&mut consortium, &[0]);
    assert_eq!(fs::read_to_string(&path).unwrap(), old);
}

#[test]
fn the_third_releases_nights_with_filers_are_kept() {
    upgrade_with_filers("third-filers");
}

#[test]
fn the_fourth_releases_nights_with_filers_are_kept() {
    upgrade_with_filers("fourth-filers");
}

fn upgrade_with_filers(case: &str) {
    let mut consortium = unpack(case);
    start(&mut consortium, &[0, 1, 2, 3]);
    consortium.running().for_each(assert_reads_the_same);
    assert!(consortium.banks[1].table("night-done", "cells").contains("acme/fx,1,1100.80,"));
    assert_runs_the_next_night(&consortium);
}

#[test]
fn a_filers_receipt_of_the_third_release_verifies_and_its_repeat_succeeds() {
    repeat_a_filing("third-filers");
}

#[test]
fn a_filers_receipt_of_the_fourth_release_verifies_and_its_repeat_succeeds() {
    repeat_a_filing("fourth-filers");
}

fn repeat_a_filing(case: &str) {
    let mut consortium = unpack(case);
    let filer = filer::Filer::open(&consortium.root.path().join("fund")).unwrap();
    let night = filer.kept_night("night-done").unwrap();
    let figures = |amount: &str| {
        let files = [book(&format!("acme/fx,{amount}\n"))];
        tidewater_tables::read_book(night.plan(), &[], &files).unwrap().figures
    };
    let receipt = filer.kept_evidence("night-done").unwrap().expect("it verifies");
    let is_for = |amount| filer.is_for(&night, &receipt, &figures(amount)).unwrap();
    assert!(is_for("7.00") && !is_for("8.00"));

    for bank in &consortium.banks {
        let config = Config { filers: Some(anywhere()), ..bank.folder.config().unwrap() };
        bank.folder.set_config(&config).unwrap();
    }
    start(&mut consortium, &[0, 1, 2, 3]);
    let address = consortium.banks[0].node.as_ref().unwrap().filers_address().unwrap();
    let via = [filer::Carrier::new(&format!("http://{address}"), None).unwrap()];
    let began = Instant::now();
    let wishes = filer::Wishes { gives_up: Some(&|| began.elapsed() > WAIT), ..Default::default() };
    let file = |name, amount| {
        filer.file(&filer.await_night(&via, name, wishes)?, &via, &figures(amount), wishes)
    };
    assert_eq!(file("night-done", "7.00").unwrap(), receipt);
    for (name, amount) in [("night-done", "8.00"), ("night-open", "7.00")] {
        let refused = file(name, amount);
        assert!(matches!(refused, Err(filer::FilingError::Refused(_))), "{name}: {refused:?}");
    }
    fs::remove_file(filer.receipt_path("night-done")).unwrap();
    let unknown = file("night-done", "7.00");
    assert!(matches!(unknown, Err(filer::FilingError::Unprovable(_))), "{unknown:?}");
}

#[test]
fn an_interrupted_session_is_listed_again_once_its_rerun_is_cancelled() {
    let consortium = upgrade_at_midnight("third-midnight");
    let program = Program::Interrupted("open".into());
    consortium.approve(&SessionRequest { program, ..clearing("again", "") });
    let is_listed =
        || consortium.banks[0].client().status().unwrap().interrupted.contains(&"open".into());
    consortium.running().for_each(|bank| drop(bank.reach("again", Milestone::Open)));
    assert!(!is_listed());
    consortium.banks[0].file("again", "acme/fx,222\n");
    consortium.running().take(3).for_each(|bank| bank.client().cancel("again").unwrap());
    eventually("its listing", is_listed);

    let third =
        SessionRequest { program: Program::Interrupted("open".into()), ..clearing("third", "") };
    for bank in &consortium.banks[..2] {
        eventually("the end of the rerun", || bank.client().approve(&third).is_ok());
        let warning = bank.client().preview(&third).unwrap().warnings.pop().unwrap();
        assert!(warning.contains("submit its book anew"), "{warning}");
        assert_eq!(bank.client().submissions("third").unwrap(), []);
        assert!(!saved_figures(bank, "open").is_empty());
    }
}

#[test]
fn a_rerun_files_no_figures_by_the_positions_of_members_that_have_changed() {
    let mut consortium = unpack("third-netting");
    start(&mut consortium, &[0, 1, 2, 3]);
    consortium.roster = consortium.banks[0].folder.roster().unwrap();
    consortium.replace(1, "elm");
    let alder = &consortium.banks[0];
    alder.ready();
    let program = Program::Interrupted("open".into());
    let preview = alder.client().approve(&SessionRequest { program, ..clearing("again", "") });
    assert!(preview.unwrap().warnings.iter().any(|text| text.contains("submit its book anew")));
    assert_eq!(alder.client().submissions("again").unwrap(), []);
}

#[test]
fn a_rerun_under_the_name_of_another_is_refused_and_settles_nothing() {
    let consortium = upgrade_at_midnight("third-midnight");
    let alder = consortium.banks[0].client();
    let rerun = |old: &str| SessionRequest {
        program: Program::Interrupted(old.into()),
        ..clearing("again", "")
    };
    alder.approve(&rerun("open")).unwrap();
    assert_eq!(code(alder.approve(&rerun("lonely"))), Code::Conflict);
    assert_eq!(alder.status().unwrap().interrupted, ["lonely", "sealed"]);
}

#[test]
fn a_rerun_replaces_no_book_that_the_bank_has_filed_to_it() {
    let consortium = upgrade_at_midnight("third-midnight");
    let program = Program::Interrupted("open".into());
    let rerun = SessionRequest { program, ..clearing("again", "") };
    let terms = consortium.banks[1].client().approve(&rerun).unwrap().proposal;
    let alder = consortium.banks[0].client();
    let same = SessionRequest { program: Program::Proposed(terms), ..clearing("again", "") };
    eventually("the others' terms", || alder.approve(&same).is_ok());
    let mut own = book("acme/fx,222\n");
    own.reading.unusual = true;
    alder.submit_csv("again", &own, None).unwrap();
    alder.approve(&rerun).unwrap();
    assert_eq!(alder.submissions("again").unwrap().len(), 1);
}
