//! A filer's jobs that run again or late, from its own folder and from old copies of that.

use crate::{
    filers::{Market, NIGHT},
    filers_nights::{BOOK, replays, submit, submit_as},
    filers_repeats::{draft, drafts, held_back},
    harness::*,
};
use std::{net::TcpListener, process::Command, sync::Mutex, thread};
use tidewater_base::Revision;
use tidewater_filer::{Accepted, Carrier, Evidence, Filer, FilingError, Stage, Wishes};
use tidewater_node::api::filing::State;
use tidewater_protocol::filers::{FilerReceipt, Upload};

/// A copy of the first filer's folder as it is now.
pub fn backup(market: &Market, name: &str) -> Filer {
    let [folder, copy] = ["f0", name].map(|name| market.consortium.root.path().join(name));
    assert!(Command::new("cp").arg("-a").args([&folder, &copy]).status().unwrap().success());
    Filer::open(&copy).unwrap()
}

fn standing(outcome: Result<Accepted, FilingError>) -> u64 {
    match outcome {
        Err(FilingError::Taken { revision, .. }) => revision.get(),
        other => panic!("it is not taken: {other:?}"),
    }
}

/// Gives a carrier a packet that was held back, and returns its receipt.
pub fn release(market: &Market, seat: usize, upload: &Upload) -> FilerReceipt {
    let filer = &market.filers[seat];
    let (night, [carrier]) = (filer.kept_night(NIGHT).unwrap(), market.via(2));
    carrier.upload(filer.secrets(), &night, upload).unwrap();
    let mut folded = None;
    eventually("the draft is folded", || {
        if let Ok(State::Running { receipt, .. }) = filer.ask(&night, &carrier) {
            folded = receipt;
        }
        folded.is_some()
    });
    *folded.unwrap()
}

#[test]
fn a_draft_does_not_follow_a_correction_that_its_folder_has_sent_in_vain() {
    let market = Market::open();
    let filer = &market.filers[0];
    let via = market.via(0);
    draft(&market, 0, 2, [222, 0, 0]);
    assert_eq!(standing(submit(filer, &via)), 2);
    assert_eq!(submit_as(filer, &via, 2, [222, 0, 0]).unwrap().revision, Revision::SECOND);
}

#[test]
fn no_job_that_runs_again_undoes_a_correction_whichever_folder_it_has() {
    let market = Market::open();
    let filer = &market.filers[0];
    let empty = backup(&market, "empty");
    let first = submit(filer, &market.via(0)).unwrap();
    let old = backup(&market, "old");
    submit_as(filer, &market.via(0), 2, [222, 0, 0]).unwrap();
    submit_as(filer, &market.via(0), 3, [333, 0, 0]).unwrap();

    for (bank, folder) in [filer, &old, &empty].into_iter().enumerate() {
        // One honest listener is enough, beside liars that show the old receipt.
        let via = [replays(&first), replays(&first), market.via(bank + 1)[0].clone()];
        assert_eq!(standing(submit(folder, &via)), 3);
        assert_eq!(standing(submit_as(folder, &via, 2, [222, 0, 0])), 3);
        assert_eq!(standing(submit_as(folder, &via, 3, [222, 0, 0])), 3);
        let repeat = submit_as(folder, &via, 3, [333, 0, 0]).unwrap();
        assert!(matches!(repeat.evidence, Evidence::Receipt(_)), "nothing has counted yet");
    }
    assert_eq!(market.finish(), "3.33");
}

#[test]
fn a_folder_that_knows_nothing_of_a_finished_night_learns_whether_its_figures_counted() {
    let mut market = Market::open();
    let [same, other, beside_newcomer] = ["a", "b", "c"].map(|name| backup(&market, name));
    submit(&market.filers[0], &market.via(0)).unwrap();
    market.finish();
    eventually("the proof is there", || {
        submit(&same, &market.via(1)).is_ok_and(|it| matches!(it.evidence, Evidence::Root(_)))
    });
    assert_eq!(standing(submit_as(&other, &market.via(1), 1, [222, 0, 0])), 1);

    // A newcomer has the seats, and not the terms that the figures are read by.
    market.admit(3, "newcomer");
    let unknown = submit(&beside_newcomer, &market.via(3));
    assert!(matches!(unknown, Err(FilingError::Uncompared(_, Revision::FIRST))), "{unknown:?}");
    assert_eq!(beside_newcomer.kept_evidence(NIGHT).unwrap().unwrap().revision, Revision::FIRST);
    submit(&beside_newcomer, &market.via(0)).unwrap();
}

/// The second folder stands for the first after a lost disk.
#[test]
fn of_two_books_with_one_revision_the_one_that_lost_is_never_called_accepted() {
    let market = Market::open();
    let restored = backup(&market, "restored");
    let (older, newer) = (draft(&market, 0, 1, BOOK), [222, 0, 0]);
    // The older book completes once the newer has been dealt, and before an honest carrier has that.
    held_back(&market, &restored, None, 1, newer);
    release(&market, 0, &older);
    assert_eq!(standing(submit_as(&restored, &market.via(1), 1, newer)), 1);
    assert_eq!(market.finish(), "5.00");
}

#[test]
fn a_draft_that_a_carrier_held_back_and_folds_before_its_correction_is_undone() {
    let market = Market::open();
    let first = draft(&market, 0, 1, BOOK);
    draft(&market, 0, 2, [222, 0, 0]);
    release(&market, 0, &first);
    let corrected = submit_as(&market.filers[0], &market.via(0), 2, [222, 0, 0]).unwrap();
    assert_eq!((corrected.revision, corrected.seat.count), (Revision::SECOND, 2));
    assert_eq!(market.finish(), "2.22");
}

#[test]
fn a_filer_that_missed_a_night_is_told_that_it_is_too_late_also_once_the_next_is_open() {
    let market = Market::open();
    market.finish();
    for (seat, is_next_open) in [(0, false), (1, true)] {
        if is_next_open {
            market.approve("night-2", None);
            eventually("it is open", || market.filers[2].find(&market.via(0), "night-2").is_ok());
        }
        let late = submit(&market.filers[seat], &market.via(0));
        assert!(
            matches!(&late, Err(FilingError::Refused(it)) if it.contains("too late")),
            "{late:?}"
        );
    }
}

#[test]
fn a_filer_waits_for_a_night_that_has_yet_to_open_and_says_so() {
    let market = Market::open();
    let (filer, via) = (&market.filers[0], market.via(0));
    let told = Mutex::new(Vec::new());
    let watches = |stage: Stage| match stage {
        Stage::Finding(news) => told.lock().unwrap().push(news.to_owned()),
        Stage::Reading => {}
        _ => panic!("it has no night yet"),
    };
    let wishes = Wishes { gives_up: Some(&|| true), watches: Some(&watches), ..Wishes::default() };
    assert!(matches!(filer.await_night(&via, "night-2", wishes), Err(FilingError::NotYet(_))));
    assert_eq!(
        *told.lock().unwrap(),
        ["night-2 has not opened yet; open to this filer now: night-1"]
    );

    thread::scope(|scope| {
        let waits =
            scope.spawn(|| filer.await_night(&via, "night-2", Wishes { gives_up: None, ..wishes }));
        eventually("it is waiting", || told.lock().unwrap().len() > 1);
        market.approve("night-2", None);
        assert_eq!(waits.join().unwrap().unwrap().name(), "night-2");
    });
}

/// The hung listeners' connections are still open when the filer has its receipt, so it waited for none to time out.
#[test]
fn listeners_that_hang_hold_no_filer_up() {
    let market = Market::open();
    let hung = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let url = |port: &TcpListener| format!("http://{}", port.local_addr().unwrap());
    let mut via = Vec::from_iter(hung.iter().map(|port| Carrier::new(&url(port), None).unwrap()));
    via.extend(market.via(0));
    let has_timed_out = || {
        let is_closed = |(mut stream, _): (std::net::TcpStream, _)| {
            stream.set_nonblocking(true).unwrap();
            std::io::Read::read_to_end(&mut stream, &mut Vec::new()).is_ok()
        };
        let asked = hung.iter().flat_map(|port| {
            port.set_nonblocking(true).unwrap();
            std::iter::from_fn(|| port.accept().ok())
        });
        asked.map(is_closed).fold(false, |any, it| any | it)
    };
    for filer in &market.filers {
        filer.find(&via, NIGHT).unwrap();
        assert!(!has_timed_out());
        let night = filer.kept_night(NIGHT).unwrap();
        let is_sent = Mutex::new(None);
        let watches =
            |_: Stage| _ = is_sent.lock().unwrap().get_or_insert_with(|| !has_timed_out());
        let wishes = Wishes {
            gives_up: Some(&|| is_sent.lock().unwrap().is_some()),
            watches: Some(&watches),
            ..Wishes::default()
        };
        drop(filer.file(&night, &via, &BOOK, wishes));
        assert_eq!(*is_sent.lock().unwrap(), Some(true));
        assert!(!drafts(filer).is_empty());
    }
}

#[test]
fn a_listener_that_has_just_caught_up_answers_for_its_oldest_night_at_once() {
    let mut market = Market::open();
    submit(&market.filers[0], &market.via(0)).unwrap();
    market.finish();
    for later in 0..40 {
        market.consortium.night(&clearing(&format!("other-{later}"), CATALOGUE), "");
    }
    let night = market.filers[0].kept_night(NIGHT).unwrap();
    let bank = &mut market.consortium.banks[0];
    bank.stop();
    bank.start();
    bank.ready();
    // The listener looks at its engine four times a second, and would once need a look for each result.
    let has_proof = |_| {
        thread::sleep(std::time::Duration::from_secs(1));
        matches!(market.filers[0].ask(&night, &market.via(0)[0]), Ok(State::Ended(_)))
    };
    assert!((0..5).any(has_proof));
}
