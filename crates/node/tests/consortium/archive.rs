//! Results that a bank missed, or that its disk has damaged.

use crate::harness::*;
use std::{fs, path::PathBuf, time::Duration};
use tidewater_base::Roster;
use tidewater_node::api::*;
use tidewater_tables::Source;

/// A session in which each bank alone learns three times its figure, less the total.
fn private(name: &str) -> SessionRequest {
    let source = "input x: integer in 0 .. 100
                  private output own.gap[bank]: integer = 3 * x - sum(x, bank)";
    let program = Program::Custom {
        read: None,
        source: TextFile::new("gap.tw", source),
        tables: Vec::new(),
        readers: None,
    };
    SessionRequest { program, ..clearing(name, CATALOGUE) }
}

fn names(bank: &Bank) -> Vec<String> {
    let results = bank.client().results(0, Duration::ZERO).unwrap();
    results.into_iter().map(|result| result.name).collect()
}

#[test]
fn a_bank_that_is_away_across_a_handover_keeps_its_receipt_and_gets_its_result() {
    let mut consortium = Consortium::found(4);
    consortium.approve(&private("missed"));
    let receipts: Vec<_> = (consortium.running().zip(1..))
        .map(|(bank, x)| {
            let book = Source::new("book.csv", format!("x\n{x}\n"));
            let version = bank.client().submit_csv("missed", &book, None).unwrap().version;
            bank.client().wait_submission("missed", version, WAIT).unwrap()
        })
        .collect();
    consortium.banks[3].stop();
    consortium.finish("missed");
    consortium.night(&clearing("absent", CATALOGUE), "acme-fx,1\n");

    let old = consortium.roster.clone();
    let mut cards = consortium.roster.cards().to_vec();
    cards[3] = consortium.banks[3].folder.new_key(&cards[3].name, &cards[3].address).unwrap();
    let new = Roster::new("harbour", Some(old.id()), cards).unwrap();
    let epoch = Epoch { roster: (&new).into(), succession: None };
    consortium.running().for_each(|bank| drop(bank.client().hand_over(&epoch).unwrap()));
    for bank in consortium.running() {
        eventually("the switch", || bank.client().status().is_ok_and(|own| own.roster == new.id()));
        bank.ready();
    }
    consortium.night(&clearing("after", CATALOGUE), "acme-fx,1\n");

    consortium.banks[3].start();
    let away = &consortium.banks[3];
    eventually("every result", || away.client().results(2, WAIT).is_ok_and(|new| new.len() == 1));
    assert_eq!(names(away), ["missed", "absent", "after"]);
    assert!(away.table("missed", "own").ends_with("bank-003,2\n"));
    assert_eq!(away.client().evidence("missed").unwrap().verify().unwrap().id(), old.id());
    assert_eq!(away.client().submissions("missed").unwrap(), receipts[3..]);
    eventually("the old key's erasure", || away.key_files().len() == 1);
}

#[test]
fn a_bank_that_missed_a_cancellation_and_a_handover_does_not_bring_the_session_back() {
    let mut consortium = Consortium::found(4);
    for name in ["declined", "receipted", "waiting"] {
        consortium.approve(&clearing(name, CATALOGUE));
        consortium.running().for_each(|bank| drop(bank.reach(name, Milestone::Open)));
    }
    let receipt = consortium.banks[3].file("receipted", "acme-fx,1\n");
    consortium.banks[3].client().cancel("declined").unwrap();
    consortium.banks[3].stop();
    consortium.running().for_each(|bank| bank.client().cancel("receipted").unwrap());
    consortium.running().take(2).for_each(|bank| bank.client().cancel("declined").unwrap());

    let old = &consortium.roster;
    let new = Roster::new("renamed", Some(old.id()), old.cards().to_vec()).unwrap();
    let epoch = Epoch { roster: (&new).into(), succession: None };
    consortium.running().for_each(|bank| drop(bank.client().hand_over(&epoch).unwrap()));
    for bank in consortium.running() {
        eventually("the switch", || bank.client().status().is_ok_and(|own| own.roster == new.id()));
    }
    consortium.banks[3].start();
    consortium.await_switch(&new);
    let approved = || {
        let status =
            consortium.banks[3].client().status().ok().filter(|own| own.roster == new.id());
        let sessions = status.into_iter().flat_map(|own| own.sessions);
        sessions.filter(|own| own.approved).map(|own| own.name).collect::<Vec<_>>()
    };
    let approve = |name| consortium.banks[3].client().approve(&clearing(name, CATALOGUE));
    eventually("the approval of what the handover ended", || {
        approved().contains(&"waiting".into())
    });
    // The bank's vote on the third may not have left its node, so that name may still be free.
    assert!(refusal(approve("receipted")).message.contains("a quorum cancelled it"));
    assert_eq!(approved(), ["waiting"]);
    assert_eq!(consortium.banks[3].client().submissions("receipted").unwrap(), [receipt]);
}

/// The files of large values in a bank's archive.
pub fn packs(bank: &Bank) -> Vec<PathBuf> {
    let disk = format!("archive/release-{}", tidewater_node::RELEASE);
    let files = fs::read_dir(bank.folder.data_path().join(disk)).unwrap();
    let files = files.map(|entry| entry.unwrap().path());
    files.filter(|path| path.extension() == Some("pack".as_ref())).collect()
}

/// Flips a bit in, or else deletes, a stopped bank's proposal and outcome. Returns a sample of each.
pub fn damage(bank: &Bank, delete: bool) -> Vec<Vec<u8>> {
    let large = packs(bank).into_iter().filter(|pack| pack.metadata().unwrap().len() > 32 << 10);
    let harm = |pack: PathBuf| {
        let mut bytes = fs::read(&pack).unwrap();
        let sample = bytes[..200].to_vec();
        bytes[100] ^= 1;
        if delete { fs::remove_file(pack) } else { fs::write(pack, bytes) }.unwrap();
        sample
    };
    large.map(harm).collect()
}

#[test]
fn damaged_results_are_fetched_again_and_stop_no_node() {
    let mut consortium = Consortium::found(4);
    let rows: String = (0..6000).map(|cell| format!("cell-{cell},all,10\n")).collect();
    consortium.night(&clearing("large", &format!("cell,group,limit\n{rows}")), "cell-7,1\n");
    let cells = consortium.banks[0].table("large", "cells");
    // A node reads its newest result when it starts, so the large one must not be that.
    consortium.approve(&private("later"));
    for bank in consortium.running() {
        bank.client().submit_csv("later", &Source::new("x.csv", "x\n1\n"), None).unwrap();
    }
    consortium.finish("later");
    consortium.banks.iter_mut().for_each(Bank::stop);
    let samples = [damage(&consortium.banks[0], false), damage(&consortium.banks[1], true)];
    fs::remove_dir_all(consortium.banks[2].folder.data_path()).unwrap();
    consortium.banks.iter_mut().for_each(Bank::start);

    // Nobody asks for the result meanwhile, so only the scrub can find the damage.
    for (bank, samples) in consortium.banks.iter().zip(samples) {
        assert_eq!(samples.len(), 2);
        eventually("the mending", || {
            let held: Vec<_> = packs(bank).into_iter().flat_map(fs::read).flatten().collect();
            samples.iter().all(|sample| held.windows(200).any(|at| at == sample))
                && bank.client().status().unwrap().damaged.is_empty()
        });
    }
    consortium.banks[2].ready();
    consortium.banks[3].stop();
    consortium.running().for_each(|bank| assert_eq!(bank.table("large", "cells"), cells));
    consortium.night(&clearing("next", CATALOGUE), "acme-fx,1\n");
}

/// The bank's peers' links are thin, so that the result that it missed takes seconds to come.
#[test]
fn a_bank_that_still_fetches_an_earlier_rosters_results_approves_none_of_their_names() {
    let mut consortium = Consortium::found(4);
    consortium.miss_a_long_result();
    let away = &consortium.banks[3];
    eventually("it takes commands under the new roster", || {
        let status = away.client().status();
        status.is_ok_and(|own| {
            own.roster == consortium.roster.id() && own.readiness >= Readiness::Active
        })
    });
    let approve = |bank: &Bank, name| bank.client().approve(&clearing(name, CATALOGUE));
    assert_eq!(code(approve(away, "missed")), Code::Conflict);
    assert_eq!(away.client().status().unwrap().results, 0, "it has the result already");
    approve(away, "next").unwrap();
    away.ready();
    assert_eq!(code(approve(away, "missed")), Code::Conflict);
}

#[test]
fn private_tables_are_refused_without_the_key_of_their_day_and_come_back_with_it() {
    let mut consortium = Consortium::found(4);
    consortium.approve(&private("monday"));
    for bank in consortium.running() {
        let book = Source::new("x.csv", "x\n1\n");
        let version = bank.client().submit_csv("monday", &book, None).unwrap().version;
        bank.client().wait_submission("monday", version, WAIT).unwrap();
    }
    consortium.finish("monday");
    let keys = consortium.banks[0].folder.path().join("keys");
    let backup = consortium.root.path().join("old-keys");
    copy_folder(&keys, &backup);
    let first = consortium.roster.clone();
    consortium.rotate(0);
    // Another bank's key is the same, so the night's own roster still verifies its proof.
    let other = consortium.banks[1].client();
    let verdict = other.evidence("monday").unwrap().certificate.statement;
    assert!(other.private_proof("monday").unwrap().holds(&first, &verdict));

    let bank = &mut consortium.banks[0];
    eventually("the old key's erasure", || bank.key_files().len() == 1);
    bank.stop();
    fs::remove_dir_all(bank.folder.data_path()).unwrap();
    bank.start();
    eventually("the result", || bank.client().evidence("monday").is_ok());
    let refused = refusal(bank.client().table_csv("monday", "own"));
    assert!(refused.code == Code::Conflict && refused.message.contains("key"), "{refused:?}");
    // The status is published after the turn that archives the result.
    eventually("its word in the status", || {
        bank.client().status().unwrap().needs_key == ["monday"]
    });

    bank.stop();
    // A secret store gives it back under a name of its own.
    let old = key_files(&backup).remove(0);
    fs::rename(old, keys.join("from-the-vault.key")).unwrap();
    bank.start();
    eventually("the old key's erasure", || bank.key_files().len() == 1);
    bank.stop();
    bank.start();
    bank.ready();
    assert!(bank.table("monday", "own").ends_with("bank-000,-1\n"));
    assert!(bank.client().status().unwrap().needs_key.is_empty());
}
