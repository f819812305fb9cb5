//! A bank's folder, and what a node refuses to start from.

use crate::harness::*;
use std::{fs, os::unix::fs::PermissionsExt, path::Path};
use tidewater_node::{Config, Folder, Node};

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
    for (bank, lost) in consortium.banks.iter_mut().zip(["/release-4/index", "/release-4", ""]) {
        bank.start();
        bank.stop();
        let lost = bank.folder.data_path().join(format!("archive{lost}"));
        fs::rename(&lost, bank.folder.path().join("lost")).unwrap();
        assert!(why_not(&bank.folder).contains("is missing or damaged"), "{lost:?}");
    }
}

#[test]
fn settings_have_safe_defaults_and_no_room_for_faults() {
    let consortium = Consortium::create(4);
    let folder = &consortium.banks[0].folder;
    let read = |text: &str| {
        fs::write(folder.path().join("node.toml"), text).unwrap();
        folder.config().map_err(|error| error.to_string())
    };
    assert!(read("format = 1").unwrap().api.ip().is_loopback());
    assert!(read("format = 1\nimpairment = 5").unwrap_err().contains("unknown field `impairment`"));
    assert!(read("format = 2\nnovelty = 1").unwrap_err().contains("format 2"));
    assert!(read("format = 1\nmbit_s = 0").is_err() && read("").is_err());
}
