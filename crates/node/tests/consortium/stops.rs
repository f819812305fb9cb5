//! What clients are told, and what is audited, when a node stops or stands still in mid-request.

use crate::{
    harness::*,
    taps::{Tap, tapped},
};
use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Duration,
};
use tempfile::TempDir;
use tidewater_node::{Hooks, api::*};
use tidewater_protocol::Command;

/// Long enough, as a rule, for a request to get as far as it can. If not, a test only shows less.
const MOMENT: Duration = Duration::from_secs(1);

/// While a test holds one of its locks, the engine stands still at that point.
#[derive(Default)]
struct Gates {
    inputs: Mutex<()>,
    after_book: Mutex<()>,
    has_book: AtomicBool,
    /// Until then a stop may join the book's batch, and end it unanswered.
    has_come_after_book: AtomicBool,
}

struct Gated(Arc<Gates>);

impl Tap for Gated {
    fn before_input(&mut self) {
        drop(self.0.inputs.lock());
    }

    fn before_command(&mut self, command: &mut Command) {
        self.0.has_book.fetch_or(matches!(command, Command::Submit { .. }), Ordering::SeqCst);
    }

    fn before_turn(&mut self) {
        if self.0.has_book.load(Ordering::SeqCst) {
            self.0.has_come_after_book.store(true, Ordering::SeqCst);
            drop(self.0.after_book.lock());
        }
    }
}

/// A consortium with an open night, in which the last bank's engine has gates.
fn gated() -> (Consortium, Arc<Gates>) {
    let mut consortium = Consortium::create(4);
    let gates = Arc::<Gates>::default();
    let own = gates.clone();
    consortium.banks[..3].iter_mut().for_each(Bank::start);
    consortium.banks[3].start_with(Hooks {
        conduct: Some(Box::new(move |engine, _| tapped(engine, Gated(own.clone())))),
        ..Hooks::default()
    });
    consortium.running().for_each(Bank::ready);
    consortium.approve(&clearing("night", CATALOGUE));
    (consortium, gates)
}

#[test]
fn a_node_that_missed_the_end_of_a_night_never_denies_its_book() {
    let (consortium, gates) = gated();
    consortium.running().for_each(|bank| drop(bank.file("night", "acme-fx,1\n")));
    let paused = gates.inputs.lock();
    let others = &consortium.banks[..3];
    others.iter().for_each(|bank| bank.client().cut_off("night").unwrap());
    others.iter().for_each(|bank| drop(bank.reach("night", Milestone::Delivered)));
    thread::sleep(2 * MOMENT);
    let client = consortium.banks[3].client();
    let asked = thread::spawn(move || client.own_book("night"));
    thread::sleep(MOMENT);
    drop(paused);
    match asked.join().unwrap() {
        Ok(own) => assert!(own.counts, "{}", own.note),
        refused => assert_eq!(code(refused), Code::Unavailable),
    }
}

#[test]
fn a_book_that_is_filed_during_a_stop_or_a_crash_is_audited() {
    let (mut consortium, gates) = gated();
    let bank = &mut consortium.banks[3];
    let paused = gates.after_book.lock();
    let client = bank.client();
    let filing = thread::spawn(move || client.submit_csv("night", &book("acme-fx,1\n"), None));
    eventually("the engine has the book", || gates.has_come_after_book.load(Ordering::SeqCst));
    let crashed = TempDir::new().unwrap();
    let archive = bank.folder.data_path().join("archive");
    copy_folder(&archive, &crashed.path().join("archive"));
    thread::scope(|scope| {
        scope.spawn(|| bank.stop());
        thread::sleep(MOMENT);
        drop(paused);
    });
    drop(filing.join());
    let details = |bank: &mut Bank| {
        bank.start();
        let lines = bank.client().audit(100).unwrap().into_iter();
        let lines = lines.filter(|line| line.request.ends_with("/submissions"));
        let details =
            Vec::from_iter(lines.map(|line| line.detail.unwrap().replace(": it took effect", "")));
        bank.stop();
        details
    };
    assert_eq!(details(bank), ["revision 1"]);

    std::fs::remove_dir_all(&archive).unwrap();
    copy_folder(&crashed.path().join("archive"), &archive);
    for _ in 0..2 {
        assert_eq!(
            details(bank),
            ["revision 1", "revision 1: the node stopped; this may have taken effect"]
        );
    }
}

#[test]
fn a_client_that_waits_for_an_unopened_night_is_told_to_come_again_at_a_stop() {
    let mut consortium = Consortium::found(4);
    let client = consortium.banks[0].client();
    client.approve(&clearing("night", CATALOGUE)).unwrap();
    let waiting = thread::spawn(move || client.wait_session("night", Milestone::Delivered, WAIT));
    thread::sleep(MOMENT);
    consortium.banks[0].stop();
    let error = waiting.join().unwrap().err().unwrap();
    assert!(error.is_transient(), "{error}");
}
