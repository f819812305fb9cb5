//! Tokens from before the ledger listed them.

use crate::{harness::*, upgrade::*};
use std::{fs, path::Path};
use tidewater_node::{Client, api::*};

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
