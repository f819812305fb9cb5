//! A filer's command that is run again: after its night has sealed, with listeners down or behind, and
//! on a folder that is damaged.

use crate::{
    archive::packs,
    filers::{Market, NIGHT},
    filers_nights::{BOOK, kept_offer, liar, reading_liar, submit, submit_as},
    harness::*,
};
use serde_json::json;
use std::{
    fs,
    os::unix::fs::symlink,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};
use tidewater_base::Revision;
use tidewater_filer::{Accepted, Evidence, FilingError, Pins, Stage, Wishes};
use tidewater_node::api::{filing::PacketFile, *};
use tidewater_protocol::filers::{FilerReceipt, Packet, Upload};

/// Has a filer send a book to a liar that shows this receipt, and returns what that got.
pub fn held_back(
    market: &Market,
    filer: &tidewater_filer::Filer,
    receipt: Option<&FilerReceipt>,
    revision: u64,
    figures: [i128; 3],
) -> Upload {
    let wanted = json!({ "hint": [revision % 4] });
    let running = json!({ "receipt": receipt, "is_held": false, "wanted": wanted });
    let standing =
        json!({ "roster": market.consortium.roster.id(), "state": { "running": running } });
    let file = tempfile::NamedTempFile::new_in(&market.consortium.root).unwrap();
    let (path, has_it) = (file.keep().unwrap().1, Arc::new(AtomicBool::new(false)));
    let own = (path.clone(), has_it.clone());
    let swallows = reading_liar(move |_, body| {
        if !body.is_empty() && !own.1.load(Relaxed) {
            fs::write(&own.0, body).unwrap();
            own.1.store(true, Relaxed);
        }
        standing.clone()
    });
    let night = filer.kept_night(NIGHT).or_else(|_| filer.find(&market.via(0), NIGHT)).unwrap();
    let revision = Revision::new(revision).unwrap();
    let wishes = Wishes { revision, gives_up: Some(&|| has_it.load(Relaxed)), watches: None };
    let cause = filer.file(&night, &[swallows], &figures, wishes).unwrap_err().to_string();
    assert!(cause.starts_with("no listener has shown whether this book counts"), "{cause}");
    let packet = |(docket, file)| Packet { docket, parts: Arc::new(file) };
    let book = PacketFile::open(&path, 0).unwrap();
    Upload { undo: PacketFile::open(&path, book.1.end()).map(packet), book: packet(book) }
}

/// The same for a first book that is not packed.
pub fn draft(market: &Market, seat: usize, revision: u64, figures: [i128; 3]) -> Upload {
    held_back(market, &market.filers[seat], None, revision, figures)
}

/// The drafts in a filer's folder.
pub fn drafts(filer: &tidewater_filer::Filer) -> Vec<PathBuf> {
    let paths = fs::read_dir(filer.receipt_path(NIGHT).parent().unwrap()).unwrap();
    paths
        .map(|it| it.unwrap().path())
        .filter(|it| it.extension() == Some("draft".as_ref()))
        .collect()
}

#[test]
fn the_book_that_counted_succeeds_after_its_correction_came_too_late() {
    let market = Market::open();
    let receipt = submit(&market.filers[0], &market.via(0)).unwrap();
    draft(&market, 0, 2, [222, 0, 0]);
    assert_eq!(market.finish(), "5.00");
    assert_eq!(submit(&market.filers[0], &market.via(1)).unwrap().seat, receipt.seat);
    let refusal = market.file(0, 2, [222, 0, 0], 2).unwrap_err().to_string();
    assert!(refusal.starts_with("it is too late") && refusal.contains("revision 1"), "{refusal}");
}

#[test]
fn a_filer_learns_that_its_night_is_over_while_a_listener_is_down() {
    let mut market = Market::open();
    market.approve("night-2", None);
    let all = [0, 1, 2, 3].map(|bank| market.via(bank)).concat();
    let filer = &market.filers[1];
    eventually("it is open", || filer.find(&all, "night-2").is_ok());
    let cancelled = filer.kept_night("night-2").unwrap();
    market.filers[0].find(&all, NIGHT).unwrap();
    market.consortium.banks[..3].iter().for_each(|it| it.client().cancel("night-2").unwrap());
    market.finish();
    market.consortium.banks[3].stop();

    // One listener is enough to bring a quorum's word on a sealed night.
    let late = submit(&market.filers[0], &all[2..]);
    assert!(matches!(late, Err(FilingError::Refused(_))), "{late:?}");
    let start = Instant::now();
    let wishes = Wishes { gives_up: Some(&|| start.elapsed() > WAIT), ..Wishes::default() };
    let gone = market.filers[1].file(&cancelled, &all, &BOOK, wishes);
    assert!(matches!(gone, Err(FilingError::Refused(_))), "{gone:?}");
}

#[test]
fn a_draft_that_has_rotted_is_dealt_anew() {
    let market = Market::open();
    draft(&market, 0, 1, BOOK);
    let path = drafts(&market.filers[0]).remove(0);
    let mut bytes = fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
    submit(&market.filers[0], &market.via(1)).unwrap();
    assert_eq!(market.finish(), "5.00");
}

#[test]
fn a_kept_night_must_fit_the_pins_and_its_name_and_a_failed_read_is_no_absence() {
    let market = Market::open();
    let filer = &market.filers[0];
    submit(filer, &market.via(0)).unwrap();
    let night = filer.kept_night(NIGHT).unwrap();
    let pins = filer.pins().unwrap();
    let is_untrusted = |name| matches!(filer.kept_night(name), Err(FilingError::Untrusted(_)));
    for other in [
        Pins { roster: Default::default(), ..pins.clone() },
        Pins { prefix: "day-".into(), ..pins.clone() },
    ] {
        filer.set_pins(&other).unwrap();
        assert!(is_untrusted(NIGHT));
    }
    filer.set_pins(&pins).unwrap();
    let receipt = filer.receipt_path(NIGHT);
    let folder = receipt.parent().unwrap();
    symlink(folder, folder.with_file_name("night-9")).unwrap();
    assert!(is_untrusted("night-9"));

    // A link to itself can be neither read nor found missing.
    for path in [drafts(filer).remove(0), receipt.clone(), filer.proof_path(NIGHT)] {
        drop(fs::remove_file(&path));
        symlink(&path, &path).unwrap();
        let failure = filer.file(&night, &market.via(1), &BOOK, Wishes::default());
        assert!(matches!(failure, Err(FilingError::Folder(_))), "{failure:?}");
        fs::remove_file(path).unwrap();
    }
}

#[test]
fn a_listener_that_has_yet_to_follow_a_change_of_roster_is_not_called_a_liar() {
    let mut market = Market::open();
    let roster = kept_offer(&market.filers[2], NIGHT)["roster"].clone();
    let offer = json!({ "terms": [{ "roster": roster, "succession": null }], "nights": [] });
    let standing = json!({ "roster": market.consortium.roster.id(), "state": "unopened" });
    let behind = liar(move |path| if path == "/v1/nights" { &offer } else { &standing }.clone());
    market.finish();
    market.consortium.rotate(3);
    let filer = &market.filers[0];
    let pins = Pins { roster: market.consortium.roster.id(), ..filer.pins().unwrap() };
    filer.set_pins(&pins).unwrap();
    let via = [behind, market.via(0)[0].clone()];
    eventually("it is told that the night is not open yet", || {
        thread::sleep(Duration::from_secs(1));
        matches!(filer.find(&via, "night-2"), Err(FilingError::NotYet(_)))
    });
    let Err(FilingError::Carrier(cause)) = filer.find(&via[..1], "night-2") else {
        panic!("it is only behind");
    };
    assert_eq!(cause.code(), Some(Code::Unavailable));
}

#[test]
fn terms_that_take_long_on_every_link_still_arrive() {
    let market = Market::open();
    let kept = kept_offer(&market.filers[2], NIGHT);
    let terms = [json!({ "roster": kept["roster"], "succession": null })];
    let offer = json!({ "terms": terms, "nights": [kept["offered"]] });
    // Its terms are no terms, so a filer that has waited for them says so.
    let slow = liar(move |path| {
        thread::sleep(Duration::from_secs(if path == "/v1/nights" { 0 } else { 16 }));
        offer.clone()
    });
    let found = market.filers[0].find(&[slow], NIGHT);
    assert!(matches!(found, Err(FilingError::Untrusted(_))));
}

#[test]
fn a_correction_counts_while_too_few_members_vote_to_cancel() {
    let market = Market::open();
    submit(&market.filers[0], &market.via(0)).unwrap();
    market.consortium.banks[..2].iter().for_each(|it| it.client().cancel(NIGHT).unwrap());
    assert_eq!(market.file(0, 2, [222, 0, 0], 2).unwrap().seat.count, 2);
}

#[test]
fn a_filer_gets_its_proof_after_eight_later_results() {
    let (mut market, first) = without_receipt();
    for later in 0..8 {
        market.consortium.night(&clearing(&format!("other-{later}"), CATALOGUE), "");
    }
    assert_eq!(submit(&market.filers[0], &market.via(0)).unwrap().seat, first.seat);

    // A member that has started since knows the key too, and one without a book is told so.
    market.consortium.banks[1].stop();
    market.consortium.banks[1].start();
    fs::remove_file(market.filers[0].proof_path(NIGHT)).unwrap();
    submit(&market.filers[0], &market.via(1)).unwrap();
    let absent = submit(&market.filers[2], &market.via(1));
    assert!(matches!(absent, Err(FilingError::Refused(_))), "{absent:?}");
}

/// A market in which the first filer's book has counted, and it lacks the receipt.
fn without_receipt() -> (Market, Accepted) {
    let market = Market::open();
    let receipt = submit(&market.filers[0], &market.via(0)).unwrap();
    fs::remove_file(market.filers[0].receipt_path(NIGHT)).unwrap();
    market.finish();
    (market, receipt)
}

#[test]
fn a_filer_gets_its_proof_while_more_than_t_of_its_nights_members_remain() {
    let (mut market, first) = without_receipt();
    market.consortium.replace(3, "new-1");
    market.consortium.replace(2, "new-2");
    assert_eq!(submit(&market.filers[0], &market.via(0)).unwrap().seat, first.seat);
}

#[test]
fn a_filer_gets_its_proof_through_a_member_that_has_joined_since() {
    let (mut market, first) = without_receipt();
    market.admit(3, "newcomer");
    assert_eq!(submit(&market.filers[0], &market.via(3)).unwrap().seat, first.seat);
}

#[test]
fn a_repeat_that_cannot_be_compared_for_lack_of_the_terms_is_not_called_taken() {
    let (mut market, first) = without_receipt();
    market.admit(3, "newcomer");
    let filer = &market.filers[0];
    fs::remove_dir_all(filer.proof_path(NIGHT).parent().unwrap()).unwrap();
    let repeat = submit(filer, &market.via(3));
    assert!(matches!(repeat, Err(FilingError::Uncompared(_, Revision::FIRST))), "{repeat:?}");
    let correction = submit_as(filer, &market.via(3), 2, BOOK);
    assert!(matches!(correction, Err(FilingError::Refused(_))), "{correction:?}");
    let both = [market.via(3), market.via(0)].concat();
    assert_eq!(submit(filer, &both).unwrap().seat, first.seat);
}

#[test]
fn a_filer_gets_its_proof_when_one_of_its_nights_members_remains_and_when_none_does() {
    let (mut market, first) = without_receipt();
    (1..4).rev().for_each(|bank| market.consortium.replace(bank, &format!("new-{bank}")));
    assert_eq!(submit(&market.filers[0], &market.via(0)).unwrap().seat, first.seat);

    fs::remove_file(market.filers[0].proof_path(NIGHT)).unwrap();
    market.admit(0, "new-0");
    market.consortium.banks[..3].iter_mut().for_each(Bank::stop);
    let proven = submit(&market.filers[0], &market.via(3)).unwrap();
    assert!(proven.seat == first.seat && matches!(proven.evidence, Evidence::Root(_)));
    let absent = submit(&market.filers[1], &market.via(3)).unwrap_err().to_string();
    assert!(absent.contains("no book of this filer's is in it"), "{absent}");
}

#[test]
fn the_seats_outlast_the_loss_of_every_disk_in_turn() {
    let (mut market, first) = without_receipt();
    for bank in &mut market.consortium.banks {
        bank.stop();
        fs::remove_dir_all(bank.folder.data_path()).unwrap();
        bank.start();
        bank.ready();
    }
    market.consortium.banks[..3].iter_mut().for_each(Bank::stop);
    assert_eq!(submit(&market.filers[0], &market.via(3)).unwrap().seat, first.seat);
}

#[test]
fn a_repeat_succeeds_beside_one_vote_to_cancel_and_one_dead_member() {
    let mut market = Market::open();
    let receipt = submit(&market.filers[0], &market.via(0)).unwrap();
    market.consortium.banks[3].stop();
    market.consortium.banks[2].client().cancel(NIGHT).unwrap();
    for bank in [0, 2] {
        assert_eq!(submit(&market.filers[0], &market.via(bank)).unwrap().seat, receipt.seat);
    }
}

#[test]
fn a_book_that_is_first_sent_beside_one_vote_to_cancel_and_one_dead_member_is_accepted() {
    let mut market = Market::open();
    market.consortium.banks[3].stop();
    market.consortium.banks[2].client().cancel(NIGHT).unwrap();
    let (filer, via) = (&market.filers[0], market.via(0));
    let night = filer.find(&via, NIGHT).unwrap();
    // The first run ends once its carrier has the packet.
    let is_sent = AtomicBool::new(false);
    let watches = |stage: Stage| is_sent.store(matches!(stage, Stage::Waiting(_)), Relaxed);
    let gives_up = || is_sent.load(Relaxed);
    let wishes = Wishes { gives_up: Some(&gives_up), watches: Some(&watches), ..Wishes::default() };
    let first = filer.file(&night, &via, &BOOK, wishes);
    assert!(matches!(first, Err(FilingError::Timeout(_))), "{first:?}");
    eventually("it is folded", || {
        let progress = market.consortium.banks[0].client().session(NIGHT).unwrap();
        matches!(progress, Progress::Running(it) if it.filers.as_ref().is_some_and(|it| it.filed == 1))
    });
    let start = Instant::now();
    assert_eq!(submit(filer, &via).unwrap().seat.count, 1);
    assert!(start.elapsed() < Duration::from_secs(40));
}

/// The register is so long that its leaves have a file of their own.
#[test]
fn damaged_seats_are_fetched_again_before_any_filer_asks() {
    let mut market = Market::open();
    market.finish();
    market.strangers = 2000;
    market.approve("night-2", None);
    market.consortium.running().for_each(|bank| drop(bank.file("night-2", "")));
    market.consortium.finish("night-2");
    let key = market.filers[0].secrets().public_key().0;
    let with_leaves = |bank: &Bank| {
        packs(bank).into_iter().find_map(|path| {
            let bytes = fs::read(&path).ok()?;
            let name = bytes.windows(7).position(|it| it == b"night-2")?;
            Some((name + bytes[name..].windows(32).position(|it| it == key)?, bytes, path))
        })
    };
    let bank = &mut market.consortium.banks[0];
    eventually("it has the leaves", || with_leaves(bank).is_some());
    bank.stop();
    let (at, mut bytes, path) = with_leaves(bank).unwrap();
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
    assert!(with_leaves(bank).is_none());
    bank.start();
    eventually("the scrub has them back", || with_leaves(bank).is_some());
    bank.ready();
    market.consortium.banks[1..].iter_mut().for_each(Bank::stop);
    let absent = market.filers[0].await_night(&market.via(0), "night-2", Wishes::default()).err();
    assert!(absent.unwrap().to_string().contains("no book of this filer's is in it"));
}
