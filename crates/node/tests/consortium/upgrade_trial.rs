//! The time in which an upgrade can still be undone.

use crate::{
    harness::*,
    upgrade::{saved_figures, start, submit_saved, unpack},
};
use std::{fs, path::Path, process::Command, thread};
use tidewater_node::{Folder, Node, RELEASE, api::*, check_upgrade};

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
    assert_eq!(saved_figures(&consortium.banks[0], "open"), [12345, 0, -50]);
    submit_saved(&consortium.banks[0], "open", "again");
}

#[test]
fn a_folder_of_the_first_release_keeps_its_open_book_over_a_restart() {
    let mut consortium = unpack("midnight");
    consortium.banks[0].start();
    consortium.banks[0].stop();
    start(&mut consortium, &[0, 1, 2, 3]);
    assert_eq!(saved_figures(&consortium.banks[0], "open"), [12345, 0, -50]);

    let alder = consortium.banks[0].client();
    let rights = [Right::Read, Right::File, Right::Approve].into();
    let token = alder.new_token(&Grant { name: "all".into(), rights }).unwrap().token;
    let url =
        format!("http://{}/v1/sessions/open/saved", consortium.banks[0].folder.endpoint().unwrap());
    let status = |token: &str| {
        agent()
            .get(&url)
            .header("authorization", format!("Bearer {token}"))
            .call()
            .unwrap()
            .status()
    };
    assert_eq!(status(&token), 403);
    assert_eq!(status(&consortium.banks[0].folder.token().unwrap()), 403);
    alder.cancel("open").unwrap();
    assert_eq!(code(alder.relay("/v1/sessions/open/saved")), Code::NotFound);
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
    assert!(refusal_to_start(own).contains("it belongs to the member \"birch\""));
}

#[test]
fn another_members_backup_from_before_the_upgrade_is_refused_after_it() {
    let mut consortium = unpack("third-midnight");
    let backup = consortium.root.path().join("backup");
    copy_folder(&consortium.banks[1].folder.data_path(), &backup);
    start(&mut consortium, &[0, 1, 2, 3]);
    consortium.banks[0].stop();
    let own = &consortium.banks[0].folder;
    fs::remove_dir_all(own.data_path()).unwrap();
    copy_folder(&backup, &own.data_path());
    assert!(refusal_to_start(own).contains("it belongs to the member \"birch\""));
}

fn refusal_to_start(folder: &Folder) -> String {
    Node::start_with(folder, Default::default()).err().expect("it is refused").to_string()
}

#[test]
fn data_whose_member_cannot_be_read_is_not_upgraded() {
    let consortium = unpack("third-midnight");
    let [own, other] = [0, 1].map(|bank| &consortium.banks[bank].folder);
    fs::remove_dir_all(own.data_path()).unwrap();
    copy_folder(&other.data_path(), &own.data_path());
    let store = own.data_path().join(own.roster().unwrap().id().to_string());
    fs::write(store.join("owner"), "damaged").unwrap();
    assert!(refusal_to_start(own).contains("owner"));
}

#[test]
fn a_late_upgrader_that_reaches_nobody_follows_the_upgrade_before_any_later_change() {
    let mut consortium = unpack("third-settled");
    start(&mut consortium, &[0, 1, 2]);
    consortium.roster = consortium.banks[0].folder.roster().unwrap();
    consortium.rotate(0);
    let history = consortium.banks[0].client().rosters().unwrap();
    let [.., upgrade, rotation] = &history[..] else { panic!("it has three terms") };
    consortium.banks[..3].iter_mut().for_each(Bank::stop);

    consortium.banks[3].start();
    let late = consortium.banks[3].client();
    assert!(refusal(late.hand_over(rotation)).message.contains("upgrade is not certified"));
    late.hand_over(upgrade).unwrap();
    eventually("it follows", || late.hand_over(rotation).is_ok());
    consortium.banks[..3].iter_mut().for_each(Bank::start);
    consortium.await_switch(&consortium.roster.clone());
    let results = |bank: &Bank| bank.client().results(0, Default::default()).unwrap().len();
    assert_eq!(results(&consortium.banks[3]), results(&consortium.banks[0]));
}
