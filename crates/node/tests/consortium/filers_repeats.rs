//! A filer's command that is run again: after its night has sealed, with listeners down or behind, and
//! on a folder that is damaged.

use crate::{
    filers::{Market, NIGHT},
    filers_nights::{BOOK, HOUR_S, kept_offer, liar, now, submit},
    harness::*,
};
use serde_json::json;
use std::{
    fs::{self, File},
    os::unix::fs::symlink,
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};
use tidewater_node::{
    api::*,
    filer::{Carrier, Filer, FilingError, Pins, Unnamed, Wishes},
};

/// The night that a book goes to without a name, or else why it must be named.
fn meant(filer: &Filer, via: &[Carrier], figures: [i128; 3], replace: bool) -> String {
    let start = Instant::now();
    loop {
        match filer.find_due(via, Unnamed { replace, read: &|_| Some(figures.into()) }) {
            Ok(night) => return night.name().into(),
            Err(FilingError::Ambiguous(cause)) => return cause,
            Err(cause) => assert!(start.elapsed() < WAIT, "{cause}"),
        }
        thread::sleep(Duration::from_secs(1));
    }
}

/// Makes a packet and leaves it unsent, as the listener claims to take it.
fn draft(market: &Market, seat: usize, figures: [i128; 3]) {
    let roster = market.consortium.roster.id();
    let swallows = liar(move |_| json!({ "roster": roster, "is_held": false }));
    let filer = &market.filers[seat];
    let night = filer.find(&market.via(0), NIGHT).unwrap();
    let wishes = Wishes { replace: true, gives_up: Some(&|| true), watches: None };
    let cause = filer.file(&night, &[swallows], &figures, wishes).unwrap_err().to_string();
    assert!(cause.ends_with("run this again with --session night-1"), "{cause}");
}

#[test]
fn a_repeat_or_a_correction_without_a_name_never_goes_to_the_next_night() {
    const SENT: &str = "these very figures were sent for night-1";
    const OTHER: [i128; 3] = [0, 222, 0];
    let market = Market::open();
    let [counted, late, _] = &market.filers[..] else { unreachable!() };
    submit(counted, &market.via(0)).unwrap();
    draft(&market, 1, BOOK);
    market.finish();
    assert_eq!(meant(counted, &market.via(0), BOOK, false), SENT, "it must not wait for the next");

    market.approve("night-2", Some(now() + HOUR_S));
    eventually("it is open", || market.filers[2].find(&market.via(1), "night-2").is_ok());
    assert_eq!(meant(counted, &market.via(1), BOOK, false), SENT);
    let correction = meant(counted, &market.via(2), OTHER, true);
    assert_eq!(correction, "the correction may be meant for night-1");
    assert_eq!(meant(counted, &market.via(3), OTHER, false), "night-2");

    // A day later the same figures are the next night's, unless they never got their receipt.
    for filer in [counted, late] {
        let packet = File::open(filer.receipt_path(NIGHT).with_file_name("0.packet")).unwrap();
        packet
            .set_modified(UNIX_EPOCH + tidewater_clock::unix() - Duration::from_secs(24 * HOUR_S))
            .unwrap();
    }
    assert_eq!(meant(counted, &market.via(0), BOOK, false), "night-2");
    assert_eq!(meant(late, &market.via(1), BOOK, false), SENT);
    assert_eq!(meant(late, &market.via(2), OTHER, false), "night-2");
    assert_eq!(meant(late, &market.via(3), BOOK, false), SENT);
}

#[test]
fn the_book_that_counted_succeeds_after_its_correction_came_too_late() {
    let market = Market::open();
    let receipt = submit(&market.filers[0], &market.via(0)).unwrap();
    draft(&market, 0, [222, 0, 0]);
    assert_eq!(market.finish(), "5.00");
    assert_eq!(submit(&market.filers[0], &market.via(1)).unwrap().statement, receipt.statement);
    let refusal = market.file(0, 2, [222, 0, 0], true).unwrap_err().to_string();
    assert!(refusal.ends_with("this filer's earlier book 1 counts"), "{refusal}");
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
fn a_packet_that_has_rotted_is_dealt_anew() {
    let market = Market::open();
    draft(&market, 0, BOOK);
    let path = market.filers[0].receipt_path(NIGHT).with_file_name("0.packet");
    let mut packet = fs::read(&path).unwrap();
    *packet.last_mut().unwrap() ^= 1;
    fs::write(path, packet).unwrap();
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
    for path in [folder.join("1.packet"), receipt.clone()] {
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
    let behind = liar(move |_| offer.clone());
    market.finish();
    market.consortium.rotate(3);
    let filer = &market.filers[0];
    let pins = Pins { roster: market.consortium.roster.id(), ..filer.pins().unwrap() };
    filer.set_pins(&pins).unwrap();
    let via = [behind, market.via(0)[0].clone()];
    eventually("it is told that the night is not open yet", || {
        thread::sleep(Duration::from_secs(1));
        matches!(filer.find(&via, "night-2"), Err(FilingError::NoNight(_)))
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
        thread::sleep(Duration::from_secs(if path == "/v1/nights" { 0 } else { 1 }));
        offer.clone()
    });
    let first = Duration::from_millis(100);
    let find = |longest| {
        market.filers[0].find(&[slow.clone().with_terms_patience(first, longest)], NIGHT).err()
    };
    assert!(matches!(find(first), Some(FilingError::Carrier(_))));
    assert!(matches!(find(WAIT), Some(FilingError::Untrusted(_))));
}

#[test]
fn a_correction_counts_while_too_few_members_vote_to_cancel() {
    let market = Market::open();
    submit(&market.filers[0], &market.via(0)).unwrap();
    market.consortium.banks[..2].iter().for_each(|it| it.client().cancel(NIGHT).unwrap());
    assert_eq!(market.file(0, 2, [222, 0, 0], true).unwrap().statement.seat.count, 2);
}

/// A known bug: members sign only for their last eight results.
#[test]
#[should_panic(expected = "the book counted, and gets no receipt")]
fn a_filer_gets_its_receipt_after_eight_later_results() {
    let market = Market::open();
    let filer = &market.filers[0];
    submit(filer, &market.via(0)).unwrap();
    fs::remove_file(filer.receipt_path(NIGHT)).unwrap();
    market.finish();
    for later in 0..8 {
        market.consortium.night(&clearing(&format!("other-{later}"), CATALOGUE), "");
    }
    // The listener looks at its engine four times a second.
    thread::sleep(Duration::from_secs(3));
    submit(filer, &market.via(0)).expect("the book counted, and gets no receipt");
}
