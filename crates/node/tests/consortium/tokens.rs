//! No restore revives a token: across an upgrade, and wherever in a change of roster it ends.

use crate::{harness::*, upgrade::*};
use std::{fs, path::Path};
use tidewater_node::{Client, Config, Folder, api::*};

fn holder(bank: &Bank, file: impl AsRef<Path>) -> Client {
    Client::for_token(&bank.folder, fs::read_to_string(file).unwrap().trim())
}

fn listed(bank: &Bank) -> Vec<(String, Option<u64>)> {
    bank.client().tokens().unwrap().into_iter().map(|it| (it.name, it.revision)).collect()
}

fn imported(names: &[&str]) -> Vec<(String, Option<u64>)> {
    names.iter().map(|name| (name.to_string(), Some(0))).collect()
}

#[test]
fn every_earlier_releases_tokens_keep_their_rights() {
    for case in ["settled", "second-settled", "third-settled", "fourth-settled"] {
        let mut consortium = unpack(case);
        start(&mut consortium, &[0, 1, 2]);
        let (alder, ledger) = (&consortium.banks[0], consortium.root.path().join("ledger.token"));
        holder(alder, alder.folder.token_path()).audit(1).unwrap();
        if case == "settled" {
            assert_eq!(listed(alder), imported(&["token"]));
            continue;
        }
        assert_eq!(listed(alder), imported(&["token", "ledger"]), "{case}");
        holder(alder, &ledger).audit(1).unwrap();
        assert_eq!(code(holder(alder, &ledger).cancel("night")), Code::Forbidden);
    }
}

#[test]
fn the_upgrade_imports_no_token_of_a_file_that_the_old_ledger_shows_to_be_a_backup() {
    let mut consortium = unpack("fourth-restored");
    start(&mut consortium, &[0, 1, 2]);
    let revoked = holder(&consortium.banks[0], consortium.root.path().join("revoked.token"));
    assert_eq!(code(revoked.audit(1)), Code::Unauthorized);
    assert_eq!(listed(&consortium.banks[0]), imported(&["token"]));
}

#[test]
fn a_backup_that_is_upgraded_a_second_time_revives_no_token() {
    let mut consortium = unpack("fourth-settled");
    start(&mut consortium, &[0, 1, 2, 3]);
    let root = consortium.root.path().to_owned();
    let alder = &mut consortium.banks[0];
    holder(alder, root.join("ledger.token")).audit(1).unwrap();
    alder.client().revoke_token("token").unwrap();
    alder.stop();

    let config = alder.folder.config().unwrap();
    fs::remove_dir_all(alder.folder.path()).unwrap();
    fs::rename(root.join("alder-backup"), alder.folder.path()).unwrap();
    alder.folder.set_config(&config).unwrap();
    start(&mut consortium, &[0]);
    let alder = &consortium.banks[0];
    for ended in [root.join("revoked.token"), alder.folder.token_path()] {
        assert_eq!(code(holder(alder, ended).audit(1)), Code::Unauthorized);
    }
    holder(alder, root.join("ledger.token")).audit(1).unwrap();
    assert_eq!(listed(alder), imported(&["ledger"]));
}

#[test]
fn the_upgrade_keeps_a_token_named_token_and_a_port_that_was_the_default() {
    let mut consortium = unpack("fourth-settled");
    let folder = |bank: usize| Folder::clone(&consortium.banks[bank].folder);
    let (path, dogwood) = (folder(0).path().join("tokens.json"), folder(3));
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("\"ledger\"", "\"token\""))
        .unwrap();
    dogwood.set_config(&Config { api: None, plain: false, ..dogwood.config().unwrap() }).unwrap();
    // Its key is away, so this start ends before it has taken that well-known port.
    let tls = "[tls]\ncertificate = 'away.crt'\nkey = 'away.key'\n";
    fs::write(dogwood.config_path(), fs::read_to_string(dogwood.config_path()).unwrap() + tls)
        .unwrap();
    let refusal = tidewater_node::Node::start(&dogwood).err().unwrap().to_string();
    assert!(refusal.contains("away.crt"), "{refusal}");
    assert_eq!(dogwood.config().unwrap().api, "127.0.0.1:7401".parse().ok());

    start(&mut consortium, &[0, 1, 2]);
    let alder = &consortium.banks[0];
    assert_eq!(listed(alder), imported(&["token", "token-2"]));
    holder(alder, consortium.root.path().join("ledger.token")).audit(1).unwrap();
}
