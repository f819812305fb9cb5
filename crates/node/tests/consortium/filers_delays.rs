//! Listeners that would hold a filer up.

use crate::{
    filers::{Market, NIGHT},
    filers_nights::{BOOK, kept_offer, liar_before},
    harness::*,
};
use serde_json::json;
use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Instant,
};
use tidewater_filer::Wishes;

#[test]
fn a_listener_that_offers_a_night_and_hangs_on_its_terms_holds_no_filer_up() {
    let market = Market::open();
    let kept = kept_offer(&market.filers[2], NIGHT);
    let terms = [json!({ "roster": kept["roster"], "succession": null })];
    let offer = json!({ "terms": terms, "nights": [kept["offered"]] });
    let (filer, [honest]) = (&market.filers[0], market.via(0));
    // One when it begins to hang, and two when that is over.
    let stage = Arc::new(AtomicUsize::new(0));
    let own = stage.clone();
    let hangs = liar_before(filer, &honest, move |path| {
        if path != "/v1/nights" {
            own.fetch_add(1, Relaxed);
            thread::sleep(WAIT);
            own.fetch_add(1, Relaxed);
        }
        offer.clone()
    });
    filer.find(&[hangs, honest], NIGHT).unwrap();
    assert_eq!(stage.load(Relaxed), 1);
}

/// A filer asks once a second, so the count of its questions bounds the time however busy the host is.
#[test]
fn a_carrier_that_takes_a_packet_and_does_nothing_is_soon_left() {
    let market = Market::open();
    let (filer, [honest]) = (&market.filers[0], market.via(0));
    let roster = market.consortium.roster.id();
    let asked = Arc::new(AtomicUsize::new(0));
    let own = asked.clone();
    let swallows = liar_before(filer, &honest, move |path| {
        own.fetch_add(path.contains("book=").into(), Relaxed);
        let running = json!({ "is_held": true, "wanted": {} });
        json!({ "roster": roster, "state": { "running": running } })
    });
    let start = Instant::now();
    let wishes = Wishes { gives_up: Some(&|| start.elapsed() > WAIT), ..Wishes::default() };
    filer.file(&market.night_at(0), &[swallows, honest], &BOOK, wishes).unwrap();
    assert!((1..12).contains(&asked.load(Relaxed)), "{asked:?}");
}
