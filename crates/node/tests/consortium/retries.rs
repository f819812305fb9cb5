//! Of two submissions the later one wins, however slow the first is and however it is retried.

use crate::harness::*;
use std::{
    io::{Read, Write},
    net::TcpStream,
    time::Duration,
};
use tidewater_node::{ClientError, api::*};

/// The same cells in another order.
const REORDERED: &str =
    "cell,group,limit\nbolt-fx,bolt,10\nacme-rates,acme,50\nacme-fx,acme,100.00\n";

/// A request whose head the node has taken, and whose body is held back.
pub struct Held(TcpStream, String);

impl Held {
    pub fn begin(bank: &Bank, token: &str, target: &str, headers: &str, body: &str) -> Self {
        let mut stream = TcpStream::connect(bank.folder.endpoint().unwrap()).unwrap();
        stream.set_read_timeout(Some(WAIT)).unwrap();
        let head = format!(
            "{target} HTTP/1.1\r\nhost: node\r\nauthorization: Bearer {token}\r\n{headers}\
             connection: close\r\nexpect: 100-continue\r\ncontent-length: {}\r\n\r\n",
            body.len()
        );
        stream.write_all(head.as_bytes()).unwrap();
        let mut go_on = *b"HTTP/1.1 100 Continue\r\n\r\n";
        stream.read_exact(&mut go_on).unwrap();
        assert!(go_on.starts_with(b"HTTP/1.1 100"));
        Self(stream, body.to_owned())
    }

    fn book(bank: &Bank, key: &str, kind: &str, body: &str) -> Self {
        let headers = format!("idempotency-key: {key}\r\ncontent-type: {kind}\r\n");
        let token = bank.folder.token().unwrap();
        Self::begin(bank, &token, "POST /v1/sessions/night/submissions", &headers, body)
    }

    #[track_caller]
    pub fn ends_with(mut self, status: u16, cause: &str) {
        self.0.write_all(self.1.as_bytes()).unwrap();
        let mut answer = String::new();
        self.0.read_to_string(&mut answer).unwrap();
        let has_status = answer.starts_with(&format!("HTTP/1.1 {status}"));
        assert!(has_status && answer.contains(cause), "{answer}");
    }
}

fn submit(bank: &Bank, key: &str, amount: u32) -> Result<Submitted, ClientError> {
    bank.client().submit_csv("night", &book(&format!("acme-fx,{amount}\n")), Some(key))
}

fn fate(bank: &Bank, own: &Submitted) -> Submission {
    bank.client().wait_submitted("night", own, WAIT).unwrap()
}

#[track_caller]
fn assert_refused(answer: Result<Submitted, ClientError>, cause: &str) {
    let Problem { code, message, .. } = refusal(answer);
    assert!(code == Code::Conflict && message.contains(cause), "{code:?}: {message}");
}

/// Ends the night with nil returns from the others, and checks which book of the first bank's counted.
#[track_caller]
fn assert_counted(consortium: &Consortium, amount: u32) {
    consortium.banks[1..].iter().for_each(|bank| drop(bank.file("night", "")));
    consortium.finish("night");
    let cells = consortium.banks[1].table("night", "cells");
    let row = cells.lines().find(|row| row.starts_with("acme-fx,")).unwrap();
    assert!(row.contains(&format!(",{amount}.00,")), "{cells}");
}

fn open_night() -> Consortium {
    let consortium = Consortium::found(4);
    consortium.approve(&clearing("night", CATALOGUE));
    consortium
}

#[test]
fn an_earlier_key_is_refused_with_other_figures_and_names_its_own_book() {
    let consortium = open_night();
    let bank = &consortium.banks[0];
    let first = submit(bank, "job", 100).unwrap();
    let receipt = fate(bank, &first).receipt;
    fate(bank, &submit(bank, "by hand", 200).unwrap());
    assert_refused(submit(bank, "job", 300), "other figures");
    let repeat = fate(bank, &submit(bank, "job", 100).unwrap());
    assert_eq!((repeat.version, repeat.later, repeat.receipt), (1, Some(2), receipt));
    assert_counted(&consortium, 200);
    assert_refused(submit(bank, "job", 400), "other figures");
    assert_eq!(submit(bank, "new", 200).unwrap().version, 2);
}

#[test]
fn a_new_key_with_the_newest_figures_makes_no_version_and_is_remembered() {
    let consortium = open_night();
    let bank = &consortium.banks[0];
    assert_eq!(["a", "b"].map(|key| submit(bank, key, 100).unwrap().version), [1, 1]);
    fate(bank, &submit(bank, "c", 200).unwrap());
    assert_eq!(submit(bank, "b", 100).unwrap().version, 1);
    assert_counted(&consortium, 200);
}

#[test]
fn a_draft_that_is_slow_or_breaks_off_or_is_retried_does_not_overtake_its_correction() {
    let mut consortium = open_night();
    let bank = &consortium.banks[0];
    let slow = Held::book(bank, "slow", "text/csv", "cell,amount\nacme-fx,1\n");
    drop(Held::book(bank, "broken", "text/csv", "cell,amount\nacme-fx,2\n"));
    fate(bank, &submit(bank, "fix", 200).unwrap());
    slow.ends_with(409, "a later submission");
    assert_refused(submit(bank, "broken", 2), "a later submission");
    let aged = bank.client().retrying(WAIT);
    assert_refused(aged.submit_csv("night", &book("acme-fx,3\n"), Some("aged")), "a later");

    consortium.banks[0].stop();
    consortium.banks[0].start();
    consortium.banks[0].ready();
    assert_refused(submit(&consortium.banks[0], "slow", 1), "a later submission");
    assert_counted(&consortium, 200);
}

#[test]
fn a_book_is_filed_under_no_other_terms_and_its_job_can_file_again() {
    let consortium = Consortium::found(4);
    let bank = &consortium.banks[0];
    let client = bank.client();
    client.approve(&clearing("night", REORDERED)).unwrap();
    let bare = || client.submit("night", &Book::Figures(vec![0, 0, 700]), Some("bare"));
    bare().unwrap();
    let slow = Held::book(bank, "slow", "application/json", r#"{"figures": [0, 0, 800]}"#);
    client.approve(&clearing("night", CATALOGUE)).unwrap();
    slow.ends_with(409, "changed while the book was being read");
    assert_refused(bare(), "the order of other terms");
    let retry = client.submit("night", &Book::Figures(vec![0, 0, 800]), Some("slow"));
    assert_refused(retry, "the order of other terms");

    client.approve(&clearing("night", REORDERED)).unwrap();
    let first = submit(bank, "job", 100).unwrap();
    consortium.approve(&clearing("night", CATALOGUE));
    assert!(fate(bank, &first).withdrawn);
    let again = submit(bank, "job", 100).unwrap();
    assert_eq!((again.version, fate(bank, &again).state), (3, SubmissionState::Accepted));
    assert_counted(&consortium, 100);
}

#[test]
fn a_request_that_broke_off_keeps_its_time_and_its_order_across_a_restart() {
    let mut consortium = Consortium::found(4);
    let bank = &mut consortium.banks[0];
    bank.client().approve(&clearing("night", REORDERED)).unwrap();
    drop(Held::book(bank, "bare", "application/json", r#"{"figures": [0, 0, 800]}"#));
    drop(Held::book(bank, "draft", "text/csv", "cell,amount\nacme-fx,1\n"));
    bank.stop();
    bank.start();
    bank.ready();
    bank.client().approve(&clearing("night", CATALOGUE)).unwrap();
    let retry = bank.client().submit("night", &Book::Figures(vec![0, 0, 800]), Some("bare"));
    assert_refused(retry, "the order of other terms");
    submit(bank, "final", 200).unwrap();
    assert_refused(submit(bank, "draft", 1), "a later submission");
}

#[test]
fn a_draft_that_broke_off_is_known_after_a_lost_disk() {
    let mut consortium = open_night();
    let bank = &mut consortium.banks[0];
    drop(Held::book(bank, "draft", "text/csv", "cell,amount\nacme-fx,1\n"));
    let twin = Held::book(bank, "twin", "text/csv", "cell,amount\nacme-fx,200\n");
    fate(bank, &submit(bank, "final", 200).unwrap());
    twin.ends_with(200, "version");
    bank.stop();
    std::fs::remove_dir_all(bank.folder.data_path()).unwrap();
    bank.start();
    bank.ready();
    bank.client().approve(&clearing("night", CATALOGUE)).unwrap();
    assert_refused(submit(bank, "draft", 1), "a later submission");
    assert_counted(&consortium, 200);
}

#[test]
fn keys_and_versions_outlast_changes_of_roster_and_of_the_banks_own_key() {
    let mut consortium = Consortium::found(4);
    let night = clearing("night", CATALOGUE);
    consortium.banks[0].client().approve(&night).unwrap();
    let draft = submit(&consortium.banks[0], "draft", 100).unwrap();
    let change = |consortium: &mut Consortium, bank| {
        consortium.rotate(bank);
        consortium.running().for_each(Bank::ready);
        consortium.banks[0].client().approve(&night).unwrap();
    };
    change(&mut consortium, 1);
    assert_eq!(submit(&consortium.banks[0], "final", 200).unwrap().version, 2);
    change(&mut consortium, 0);
    consortium.approve(&night);
    let bank = &consortium.banks[0];
    assert_eq!(submit(bank, "draft", 100).unwrap().id, draft.id);
    assert_eq!(fate(bank, &submit(bank, "final", 200).unwrap()).version, 3);
    assert_eq!(submit(bank, "draft", 100).unwrap().id, draft.id);
    let waited = fate(bank, &draft);
    assert_eq!((waited.state, waited.receipt), (SubmissionState::Interrupted, None));
    assert_counted(&consortium, 200);
    consortium.rotate(1);
    let bank = &consortium.banks[0];
    bank.ready();
    assert_refused(submit(bank, "draft", 200), "other figures");
    assert_eq!(submit(bank, "final", 200).unwrap().version, 3);
}

#[test]
fn a_client_gets_no_receipt_for_a_version_that_a_lost_disk_gave_out_again() {
    let mut consortium = Consortium::found(4);
    let night = clearing("night", CATALOGUE);
    // So that the log never hears of it.
    consortium.banks[1..].iter_mut().for_each(Bank::stop);
    consortium.banks[0].client().approve(&night).unwrap();
    let lost = submit(&consortium.banks[0], "lost", 100).unwrap();
    consortium.banks[0].stop();
    std::fs::remove_dir_all(consortium.banks[0].folder.data_path()).unwrap();
    consortium.banks.iter_mut().for_each(Bank::start);
    consortium.running().for_each(Bank::ready);
    consortium.approve(&night);
    let bank = &consortium.banks[0];
    assert_eq!(fate(bank, &submit(bank, "other", 200).unwrap()).version, lost.version);
    assert_eq!(code(bank.client().wait_submitted("night", &lost, Duration::ZERO)), Code::NotFound);
}

#[test]
fn bare_figures_by_member_are_not_filed_again_for_other_members() {
    let mut consortium = Consortium::found(4);
    let source =
        "input owes[peer]: integer in 0 .. 1000  output owed[peer]: integer = sum(owes, bank)";
    let program = Program::Custom { source: TextFile::new("owes.tw", source), tables: Vec::new() };
    consortium.banks[0]
        .client()
        .approve(&SessionRequest { program, ..clearing("night", "") })
        .unwrap();
    let bare = |bank: &Bank| {
        bank.ready();
        bank.client().submit("night", &Book::Figures(vec![0, 0, 500, 7]), Some("bare"))
    };
    bare(&consortium.banks[0]).unwrap();
    consortium.rotate(2);
    bare(&consortium.banks[0]).unwrap();
    consortium.replace(1, "newcomer");
    assert_refused(bare(&consortium.banks[0]), "the order of other terms");
}

#[test]
fn the_retry_of_an_approval_or_a_cancel_undoes_no_later_word() {
    let consortium = Consortium::found(4);
    let client = consortium.banks[0].client();
    // A first try from before the node started would be refused for that alone.
    let age = std::time::Duration::from_secs(20);
    std::thread::sleep(age);
    let earlier = client.clone().retrying(age);
    let [old, new] =
        [CATALOGUE, "cell,group,limit\nother,other,1\n"].map(|it| clearing("night", it));
    client.approve(&new).unwrap();
    assert_eq!(code(earlier.approve(&old)), Code::Conflict);
    assert_eq!(code(earlier.cancel("night")), Code::Conflict);
    earlier.approve(&new).unwrap();
    client.cancel("night").unwrap();
    assert_eq!(code(earlier.approve(&new)), Code::Conflict);
}

#[test]
fn a_refused_draft_keeps_its_place_and_its_key_can_bring_a_mended_file() {
    let mut consortium = Consortium::found(4);
    let night = clearing("night", &format!("{CATALOGUE}new,bolt,1\n"));
    let job = |bank: &Bank, key: &str, amount: u32| {
        bank.client().submit_csv("night", &book(&format!("acme-fx,{amount}\nnew,1\n")), Some(key))
    };
    let bank = &consortium.banks[0];
    bank.client().approve(&clearing("night", CATALOGUE)).unwrap();
    for key in ["early", "job", "other"] {
        assert_eq!(code(job(bank, key, 100)), Code::Invalid);
    }
    consortium.approve(&night);
    // Nothing has followed it yet.
    assert_eq!(job(bank, "early", 100).unwrap().version, 1);
    fate(bank, &submit(bank, "final", 200).unwrap());
    assert_refused(job(bank, "job", 100), "a later submission");
    assert_eq!(fate(bank, &job(bank, "job", 300).unwrap()).version, 3);
    assert_refused(job(bank, "job", 100), "other figures");

    let bank = &mut consortium.banks[0];
    bank.stop();
    std::fs::remove_dir_all(bank.folder.data_path()).unwrap();
    bank.start();
    bank.ready();
    bank.client().approve(&night).unwrap();
    assert_refused(job(bank, "other", 100), "a later submission");
    assert_counted(&consortium, 300);
}
