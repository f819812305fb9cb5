//! A bank's folder, and what a node refuses to start from.

use crate::{harness::*, upgrade::*};
use std::{
    fs,
    io::Write,
    os::unix::fs::{PermissionsExt, symlink},
    path::Path,
};
use tidewater_node::{ClientError, Config, Folder, Node, api::*};

fn why_not(folder: &Folder) -> String {
    Node::start(folder).err().expect("it must not start").to_string()
}

fn assert_private(path: &Path) {
    let mode = fs::metadata(path).unwrap().permissions().mode();
    assert_eq!(mode & 0o077, 0, "{}", path.display());
    fs::read_dir(path)
        .into_iter()
        .flatten()
        .for_each(|entry| assert_private(&entry.unwrap().path()));
}

#[test]
fn everything_is_private_and_an_exposed_secret_is_refused() {
    let mut consortium = Consortium::create(4);
    let bank = &mut consortium.banks[0];
    bank.start();
    bank.stop();
    assert_private(bank.folder.path());
    assert!(Folder::create(bank.folder.path(), "again", "", &Config::default()).is_err());
    fs::set_permissions(bank.folder.token_path(), fs::Permissions::from_mode(0o644)).unwrap();
    assert!(why_not(&bank.folder).contains("chmod 600"));
}

#[test]
fn a_data_folder_serves_one_process_of_one_bank_of_one_consortium() {
    let mut ours = Consortium::create(4);
    let theirs = Consortium::create(4);
    ours.banks[0].start();
    assert!(why_not(&ours.banks[0].folder).contains("process"));
    ours.banks[0].client().status().unwrap();
    ours.banks[0].stop();

    let data = |bank: &Bank| bank.folder.data_path();
    fs::rename(data(&ours.banks[0]), data(&ours.banks[1])).unwrap();
    assert!(why_not(&ours.banks[1].folder).contains("member"));
    fs::rename(data(&ours.banks[1]), data(&theirs.banks[0])).unwrap();
    assert!(why_not(&theirs.banks[0].folder).contains(&ours.roster.id().to_string()));

    ours.banks[2].folder.set_roster(&theirs.roster).unwrap();
    assert!(why_not(&ours.banks[2].folder).contains("no card in it matches"));
    ours.banks[2].folder.set_roster(&ours.roster).unwrap();
    ours.banks[2].start();
}

#[test]
fn a_lost_archive_stops_the_node() {
    let mut consortium = Consortium::create(4);
    let disk = format!("/release-{}", tidewater_node::RELEASE);
    for (bank, lost) in consortium.banks.iter_mut().zip([&format!("{disk}/index"), &disk, ""]) {
        bank.start();
        bank.stop();
        let lost = bank.folder.data_path().join(format!("archive{lost}"));
        fs::rename(&lost, bank.folder.path().join("lost")).unwrap();
        assert!(why_not(&bank.folder).contains("is missing or damaged"), "{lost:?}");
    }
    // As when its volume has not been mounted.
    let bank = &consortium.banks[2];
    fs::create_dir(bank.folder.data_path().join("archive")).unwrap();
    assert!(why_not(&bank.folder).contains("is missing or damaged"));
}

#[test]
fn settings_have_safe_defaults_and_no_room_for_faults() {
    let consortium = Consortium::create(4);
    let folder = &consortium.banks[0].folder;
    let read = |text: &str| {
        fs::write(folder.path().join("node.toml"), text).unwrap();
        folder.config().map_err(|error| error.to_string())
    };
    assert_eq!(read("format = 1").unwrap().api, None);
    assert!(!read("format = 1\napi = '127.0.0.1:1'").unwrap().plain);
    assert!(read("format = 1\napi = '0.0.0.0:1'\nplain = true").unwrap_err().contains("loopback"));
    assert!(read("format = 1\nimpairment = 5").unwrap_err().contains("unknown field `impairment`"));
    assert!(read("format = 2\nnovelty = 1").unwrap_err().contains("format 2"));
    assert!(read("format = 1\nmbit_s = 0").is_err() && read("").is_err());
}

fn grant(bank: &Bank, name: &str) -> Result<NewToken, ClientError> {
    bank.client().new_token(&Grant { name: name.into(), rights: [Right::Read].into() })
}

/// Runs `work` while every look at `path` fails, as it is a link to itself.
fn while_unreadable<T>(path: &Path, work: impl FnOnce() -> T) -> T {
    let aside = tempfile::tempdir_in(path.ancestors().nth(2).unwrap()).unwrap();
    fs::rename(path, aside.path().join("file")).unwrap();
    symlink(path, path).unwrap();
    let done = work();
    fs::remove_file(path).unwrap();
    fs::rename(aside.path().join("file"), path).unwrap();
    done
}

#[test]
fn a_new_token_is_refused_while_the_others_cannot_be_read() {
    let consortium = Consortium::found(4);
    let bank = &consortium.banks[0];
    grant(bank, "accounts").unwrap();
    let tokens = bank.folder.path().join("tokens.json");
    assert!(while_unreadable(&tokens, || grant(bank, "risk")).is_err());
    assert_eq!(bank.client().tokens().unwrap()[1].name, "accounts");
}

#[test]
fn a_torn_line_of_the_audit_log_does_not_hide_the_next_change() {
    let consortium = Consortium::found(4);
    let bank = &consortium.banks[0];
    let log =
        fs::File::options().append(true).create(true).open(bank.folder.path().join("audit.log"));
    log.unwrap().write_all(br#"{"time":"2030-01-3"#).unwrap();
    grant(bank, "intruder").unwrap();
    assert!(get(bank, "/v1/audit").contains("intruder"));
}

#[test]
fn a_start_leaves_a_folder_that_the_operator_put_beside_the_archives_disk() {
    let mut consortium = Consortium::create(4);
    let bank = &mut consortium.banks[0];
    bank.start();
    bank.stop();
    let copy = bank.folder.data_path().join("archive/before-the-move");
    fs::create_dir(&copy).unwrap();
    bank.start();
    assert!(copy.exists());
}

#[test]
fn tokens_that_every_user_could_have_written_open_nothing() {
    let consortium = Consortium::found(4);
    let bank = &consortium.banks[0];
    let named = bank.client().with_token(&grant(bank, "accounts").unwrap().token);
    named.status().unwrap();
    let public = fs::Permissions::from_mode(0o666);
    fs::set_permissions(bank.folder.path().join("tokens.json"), public).unwrap();
    assert!(named.status().is_err());
}

#[test]
fn restores_in_turn_before_a_change_of_roster_shut_no_bank_out() {
    let stage = |bank: &Bank| Some(bank.client().status().ok()?.handover?.stage);
    let mut consortium = Consortium::found(4);
    consortium.approve(&clearing("open", CATALOGUE));
    consortium.running().for_each(|bank| drop(bank.file("open", "bolt-fx,1\n")));
    let new = consortium.successor(consortium.rotated(&[3]));
    (0..3).for_each(|bank| consortium.approve_at(bank, &new));
    for bank in &consortium.banks[..3] {
        eventually("the founding", || stage(bank) == Some(HandoverStage::Proposed));
    }
    consortium.banks[0].client().withdraw_roster(None).unwrap();
    eventually("the withdrawal", || stage(&consortium.banks[0]).is_none());
    for bank in &mut consortium.banks[1..3] {
        bank.stop();
        fs::remove_dir_all(bank.folder.data_path()).unwrap();
        bank.start();
        bank.ready();
    }
    consortium.finish("open");
    (1..4).for_each(|bank| consortium.approve_at(bank, &new));
    consortium.await_switch(&new);
    consortium.banks[1].stop();
    consortium.night(&clearing("next", CATALOGUE), "acme-fx,1\n");
}
