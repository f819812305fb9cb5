//! The time in which an upgrade can still be undone.

use crate::{
    harness::*,
    upgrade::{start, unpack},
};
use std::{fs, path::Path, process::Command, thread};
use tidewater_node::{RELEASE, api::*, check_upgrade};

/// Alder's book for the open night: 123.45, 0 and -0.50 in cents, as zigzag varints.
const BOOK: [u8; 5] = [0xF2, 0xC0, 0x01, 0x00, 0x63];

fn has_book(path: &Path) -> bool {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|entry| has_book(&entry.path())),
        Err(_) => fs::read(path).is_ok_and(|bytes| bytes.windows(BOOK.len()).any(|it| it == BOOK)),
    }
}

#[test]
fn no_book_is_copied_until_the_earlier_release_is_shut_out_and_then_none_is_lost() {
    let mut consortium = unpack("third-midnight");
    let alder = &mut consortium.banks[0];
    let copy = alder.folder.data_path().join(format!("archive/release-{RELEASE}"));
    assert!(has_book(&alder.folder.data_path()));
    for _ in 0..2 {
        alder.start();
        alder.client().status().unwrap();
        alder.stop();
        assert!(copy.exists() && !has_book(&copy), "going back would leave the book on the disk");
    }
    start(&mut consortium, &[0, 1, 2, 3]);
    consortium.banks[0].stop();
    assert!(has_book(&copy));
    start(&mut consortium, &[0]);
    let rerun =
        SessionRequest { program: Program::Interrupted("open".into()), ..clearing("again", "") };
    consortium.approve(&rerun);
    let filed = consortium.banks[0].client().wait_submission("again", 1, WAIT).unwrap();
    assert_eq!(filed.state, SubmissionState::Accepted);
}

#[test]
fn a_folder_of_the_first_release_keeps_its_open_book_over_a_restart() {
    let mut consortium = unpack("midnight");
    consortium.banks[0].start();
    consortium.banks[0].stop();
    start(&mut consortium, &[0, 1, 2, 3]);
    let rerun =
        SessionRequest { program: Program::Interrupted("open".into()), ..clearing("again", "") };
    let warnings = consortium.banks[0].client().preview(&rerun).unwrap().warnings;
    assert!(
        warnings.iter().any(|it| it.contains("with the figures that this bank")),
        "{warnings:?}"
    );
}

/// A pipe stands in for a file that a busy node changes under the first reading.
#[test]
fn the_check_reads_again_what_looked_damaged() {
    let consortium = unpack("third-midnight");
    let folder = &consortium.banks[0].folder;
    let index = folder.data_path().join("archive/release-3/index");
    let whole = consortium.root.path().join("index");
    fs::rename(&index, &whole).unwrap();
    run(Command::new("mkfifo").arg(&index));
    let node = thread::spawn(move || {
        let _being_read = fs::File::options().write(true).open(&index).unwrap();
        fs::rename(whole, index).unwrap();
    });
    assert_eq!(check_upgrade(folder).unwrap().open_sessions, ["lonely", "open", "sealed"]);
    eventually("a reading has met the pipe", || node.is_finished());
}

#[test]
fn another_members_data_is_not_upgraded() {
    let consortium = unpack("third-midnight");
    let [own, other] = [0, 1].map(|bank| &consortium.banks[bank].folder);
    fs::remove_dir_all(own.data_path()).unwrap();
    copy_folder(&other.data_path(), &own.data_path());
    let started = tidewater_node::Node::start_with(own, Default::default());
    assert!(started.is_err_and(|cause| cause.to_string().contains("member")));
}
