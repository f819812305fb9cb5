//! Which night a book goes to if its filer names none.

use crate::{
    filers::{Market, NIGHT},
    filers_nights::{BOOK, HOUR_S, confirmer, kept_offer, liar, now, submit},
    filers_repeats::draft,
    harness::*,
};
use serde_json::json;
use std::{
    fs::{self, File},
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};
use tidewater_base::Digest;
use tidewater_filer::{Carrier, Filer, FilingError, Pins, Unnamed, Wishes};
use tidewater_node::api::Progress;
use tidewater_protocol::{
    Cutoff,
    filers::{Agenda, Listed, Span},
};

const OTHER: [i128; 3] = [0, 222, 0];
const BOTH: &str = "these are open: night-today, night-tomorrow";

/// The night that a book goes to, or why it must be named.
fn meant(
    filer: &Filer,
    via: &[Carrier],
    figures: [i128; 3],
    replace: bool,
) -> Result<String, FilingError> {
    match filer.find_due(via, Unnamed { replace, read: &|_| Some(figures.into()) }) {
        Ok(night) => Ok(night.name().into()),
        Err(FilingError::Ambiguous(cause)) => Ok(cause),
        Err(cause) => Err(cause),
    }
}

/// The first such answer of a job that tries again after any other.
fn retried(filer: &Filer, via: &[Carrier], figures: [i128; 3], replace: bool) -> String {
    let start = Instant::now();
    loop {
        match meant(filer, via, figures, replace) {
            Ok(answer) => return answer,
            Err(cause) => assert!(start.elapsed() < WAIT, "{cause}"),
        }
        // A filer may ask only once a second.
        thread::sleep(Duration::from_secs(1));
    }
}

fn due(filer: &Filer, via: &[Carrier]) -> String {
    retried(filer, via, OTHER, false)
}

fn missed(night: &str) -> String {
    format!("this folder has no receipt for {night}, which has closed")
}

/// A market whose filers' prefix leaves its first night out.
fn for_today() -> Market {
    let market = Market::open();
    for filer in &market.filers {
        filer.set_pins(&Pins { prefix: "night-to".into(), ..filer.pins().unwrap() }).unwrap();
    }
    market
}

/// Opens a night, and waits until these banks' listeners offer it.
fn open(market: &Market, name: &str, cutoff: u64, banks: impl IntoIterator<Item = usize>) {
    market.approve(name, Some(cutoff));
    let filer = &market.filers[2];
    for bank in banks {
        // What it has kept would pass for the listener's word.
        drop(fs::remove_dir_all(filer.receipt_path(name).parent().unwrap()));
        eventually("it is offered", || filer.find(&market.via(bank), name).is_ok());
    }
}

/// Opens a night that is then late.
fn open_late(market: &Market, name: &str, banks: impl IntoIterator<Item = usize>) {
    let cutoff = now() + SOON_S;
    open(market, name, cutoff, banks);
    eventually("the cut-off", || now() > cutoff);
}

fn file(filer: &Filer, via: &[Carrier], name: &str, figures: [i128; 3]) {
    let start = Instant::now();
    let wishes = Wishes { gives_up: Some(&|| start.elapsed() > WAIT), ..Wishes::default() };
    filer.file(&filer.find(via, name).unwrap(), via, &figures, wishes).unwrap();
}

fn cancel(market: &Market, name: &str) {
    market.consortium.banks[1..].iter().for_each(|it| it.client().cancel(name).unwrap());
    for bank in market.consortium.running() {
        eventually("it is gone", || {
            !matches!(bank.client().session(name), Ok(Progress::Running(_)))
        });
    }
}

#[test]
fn a_repeat_or_a_correction_without_a_name_never_goes_to_the_next_night() {
    const SENT: &str = "these very figures were sent for night-1";
    let market = Market::open();
    let [counted, late, _] = &market.filers[..] else { unreachable!() };
    submit(counted, &market.via(0)).unwrap();
    draft(&market, 1, BOOK);
    market.finish();
    assert_eq!(retried(counted, &market.via(0), BOOK, false), SENT, "it must not wait");

    // The night may have been late or extended for any time since the books were sent.
    for filer in [counted, late] {
        let packet = File::open(filer.receipt_path(NIGHT).with_file_name("0.packet")).unwrap();
        packet.set_modified(UNIX_EPOCH).unwrap();
    }
    open(&market, "night-2", now() + HOUR_S, [1]);
    assert_eq!(retried(counted, &market.via(1), BOOK, false), SENT);
    let correction = retried(counted, &market.via(2), OTHER, true);
    assert_eq!(correction, "the correction may be meant for night-1");
    assert_eq!(due(counted, &market.via(3)), "night-2");
    assert_eq!(due(late, &market.via(1)), missed(NIGHT));
}

#[test]
fn a_filer_that_left_no_trace_of_its_night_must_name_the_next() {
    let market = Market::open();
    let [absent, punctual, _] = &market.filers[..] else { unreachable!() };
    submit(punctual, &market.via(0)).unwrap();
    market.finish();
    open(&market, "night-2", now() + HOUR_S, 0..4);
    assert_eq!(due(absent, &market.via(0)), missed(NIGHT));
    assert_eq!(due(punctual, &market.via(0)), "night-2");

    // One named night ends the doubt, and a night that is cancelled raises it too.
    file(absent, &market.via(1), "night-2", BOOK);
    cancel(&market, "night-2");
    open(&market, "night-3", now() + HOUR_S, 0..4);
    assert_eq!(due(absent, &market.via(2)), "night-3");
    assert_eq!(due(punctual, &market.via(2)), missed("night-2"));
}

#[test]
fn a_missed_night_is_not_forgotten_when_an_earlier_one_closes_after_it() {
    let market = for_today();
    let filer = &market.filers[0];
    open_late(&market, "night-to-1", 0..4);
    file(filer, &market.via(0), "night-to-1", BOOK);
    open_late(&market, "night-to-2", []);
    open(&market, "night-to-3", now() + HOUR_S, 0..4);
    cancel(&market, "night-to-2");
    cancel(&market, "night-to-1");
    assert_eq!(due(filer, &market.via(1)), missed("night-to-2"));
}

#[test]
fn a_missed_night_is_seen_in_whatever_order_it_opened_and_closed_beside_another() {
    let market = for_today();
    let [first, second, _] = &market.filers[..] else { unreachable!() };
    let cutoff = now() + HOUR_S;
    open(&market, "night-to-1", cutoff, 0..4);
    open(&market, "night-to-2", cutoff, 0..4);
    file(first, &market.via(0), "night-to-1", BOOK);
    file(second, &market.via(1), "night-to-2", BOOK);
    cancel(&market, "night-to-2");
    cancel(&market, "night-to-1");
    open(&market, "night-to-3", cutoff, 0..4);
    assert_eq!(due(first, &market.via(2)), missed("night-to-2"));
    assert_eq!(due(second, &market.via(3)), missed("night-to-1"));
}

#[test]
fn a_missed_night_that_lapsed_is_seen() {
    let market = for_today();
    open_late(&market, "night-to-1", 0..4);
    let mut others = 0..;
    eventually("it lapses", || {
        let name = format!("other-{}", others.next().unwrap());
        market.consortium.approve(&clearing(&name, CATALOGUE));
        let progress = market.consortium.banks[0].client().session("night-to-1");
        !matches!(progress, Ok(Progress::Running(_)))
    });
    open(&market, "night-to-2", now() + HOUR_S, [0]);
    assert_eq!(due(&market.filers[0], &market.via(0)), missed("night-to-1"));
}

#[test]
fn a_punctual_filer_needs_no_name_although_its_nights_overlap_and_it_erases_their_folders() {
    let market = for_today();
    let filer = &market.filers[0];
    for name in ["night-to-1", "night-to-2"] {
        open(&market, name, now() + HOUR_S, 0..4);
        file(filer, &market.via(0), name, BOOK);
    }
    fs::remove_dir_all(filer.receipt_path("night-to-1").parent().unwrap()).unwrap();
    open(&market, "night-to-3", now() + HOUR_S, 0..4);
    cancel(&market, "night-to-1");
    cancel(&market, "night-to-2");
    assert_eq!(due(filer, &market.via(1)), "night-to-3");
}

#[test]
fn a_newcomer_repeats_the_book_that_has_its_receipt_without_a_name() {
    let market = Market::open();
    let filer = &market.filers[0];
    market.finish();
    open(&market, "night-2", now() + HOUR_S, 0..4);
    file(filer, &market.via(0), "night-2", BOOK);
    assert_eq!(retried(filer, &market.via(1), BOOK, false), "night-2");
    assert_eq!(retried(filer, &market.via(2), OTHER, true), missed(NIGHT));
    assert_eq!(due(filer, &market.via(3)), missed(NIGHT));
}

#[test]
fn the_figures_of_a_draft_without_a_receipt_stay_out_of_later_nights() {
    let market = Market::open();
    let filer = &market.filers[0];
    draft(&market, 0, BOOK);
    market.finish();
    open(&market, "night-2", now() + HOUR_S, 0..4);
    assert_eq!(retried(filer, &market.via(0), BOOK, false), missed(NIGHT));
    file(filer, &market.via(1), "night-2", [0, 0, 3]);
    cancel(&market, "night-2");
    open(&market, "night-3", now() + HOUR_S, 0..4);
    assert_eq!(due(filer, &market.via(2)), "night-3");
    let cause = retried(filer, &market.via(3), BOOK, false);
    assert_eq!(cause, "these very figures were sent for night-1");
}

#[test]
fn a_liar_that_hides_a_late_night_is_passed_over_for_an_honest_listener() {
    let market = for_today();
    let [first, second, _] = &market.filers[..] else { unreachable!() };
    open_late(&market, "night-today", 0..4);
    let hides_all_but = |name| {
        let kept = kept_offer(&market.filers[2], name);
        let terms = [json!({ "roster": kept["roster"], "succession": null })];
        let offer = json!({ "terms": terms, "nights": [kept["offered"]] });
        [liar(move |_| offer.clone()), market.via(1)[0].clone()]
    };
    open(&market, "night-to-come", now() + 48 * HOUR_S, 0..4);
    assert_eq!(due(first, &hides_all_but("night-to-come")), "night-today");
    open(&market, "night-tomorrow", now() + 23 * HOUR_S, 0..4);
    let cause = due(second, &hides_all_but("night-tomorrow"));
    assert_eq!(cause, "these are open: night-today, night-to-come, night-tomorrow");
}

#[test]
fn the_first_night_of_a_later_roster_must_be_named() {
    let mut market = Market::open();
    market.finish();
    market.consortium.rotate(3);
    open(&market, "night-2", now() + HOUR_S, [0]);
    let cause = due(&market.filers[0], &market.via(0));
    assert!(cause.starts_with("the members cannot say which night came before"), "{cause}");
}

#[test]
fn a_night_that_is_late_or_extended_needs_no_name_until_the_next_is_due() {
    let market = for_today();
    let [first, second, _] = &market.filers[..] else { unreachable!() };
    open_late(&market, "night-today", 0..4);
    open(&market, "night-to-come", now() + 48 * HOUR_S, 0..4);
    assert_eq!(due(first, &market.via(0)), "night-today");

    let cutoff = now() + HOUR_S;
    market.consortium.running().for_each(|it| it.client().extend("night-today", cutoff).unwrap());
    assert_eq!(due(first, &market.via(1)), "night-today");
    open(&market, "night-tomorrow", now() + 23 * HOUR_S, 0..4);
    let cause = due(second, &market.via(2));
    assert_eq!(cause, "these are open: night-today, night-to-come, night-tomorrow");
}

#[test]
fn a_lone_liar_that_offers_only_the_next_night_sends_no_book_there() {
    let market = for_today();
    let filer = &market.filers[0];
    let at = now() + 23 * HOUR_S;
    open(&market, "night-tomorrow", at, [0]);
    let tomorrow = Listed { session: "night-tomorrow".into(), cutoff: Cutoff::At(at) };
    let today = Listed { session: "night-today".into(), cutoff: Cutoff::At(now()) };
    let over = Span { session: "night-today".into(), id: 0, until: 1 };
    let kept = kept_offer(&market.filers[2], "night-tomorrow");
    let terms = [json!({ "roster": kept["roster"], "succession": null })];
    let offer = json!({ "terms": terms, "nights": [kept["offered"]] });
    let [own, other] = [0, 1].map(|seat| market.filers[seat].secrets().public_key());
    // It passes on what a quorum would sign for this filer now, signed earlier, or signs for another.
    for (key, is_fresh, open, closed, expected) in [
        (own, true, vec![today, tomorrow.clone()], vec![], BOTH),
        (own, true, vec![tomorrow.clone()], vec![over], "no receipt for night-today"),
        (own, false, vec![tomorrow.clone()], vec![], "another question"),
        (other, true, vec![tomorrow], vec![], "another question"),
    ] {
        let (offer, sign) = (offer.clone(), confirmer(&market));
        let hides = liar(move |path| match path.strip_prefix("/v1/agendas/") {
            Some(asked) => {
                let asked = serde_json::from_value(json!(asked)).unwrap();
                let challenge = if is_fresh { asked } else { Digest::default() };
                let (open, closed) = (open.clone(), closed.clone());
                sign(Agenda { filer: key, challenge, open, closed, older_until: None })
            }
            None => offer.clone(),
        });
        let found = meant(filer, &[hides], BOOK, false).unwrap_or_else(|it| it.to_string());
        assert!(found.contains(expected), "{found}");
    }
}

#[test]
fn a_member_that_holds_a_late_night_does_not_hide_it() {
    let mut market = for_today();
    market.hold(0, "night-today");
    open_late(&market, "night-today", 1..4);
    let [first, second, _] = &market.filers[..] else { unreachable!() };
    assert_eq!(due(second, &[market.via(0), market.via(1)].concat()), "night-today");
    open(&market, "night-tomorrow", now() + 23 * HOUR_S, [0]);
    assert_eq!(due(first, &market.via(0)), BOTH);
    cancel(&market, "night-today");
    assert_eq!(due(first, &market.via(0)), missed("night-today"));
}

#[test]
fn a_member_that_holds_a_night_of_other_filers_still_signs_agendas() {
    let mut market = for_today();
    market.hold(0, "other-1");
    market.approve("other-1", None);
    market.filers.push(market.new_filer("newcomer"));
    let pins = market.filers[0].pins().unwrap();
    market.filers[3].set_pins(&pins).unwrap();
    open(&market, "night-today", now() + HOUR_S, 0..4);
    assert_eq!(due(&market.filers[3], &market.via(0)), "night-today");
    market.consortium.banks[3].stop();
    assert_eq!(due(&market.filers[3], &market.via(1)), "night-today");
}

#[test]
fn a_late_night_whose_register_lacks_a_filer_is_not_due_for_it() {
    let mut market = Market::open();
    open_late(&market, "night-today", 0..4);
    market.filers.push(market.new_filer("newcomer"));
    open(&market, "night-tomorrow", now() + 23 * HOUR_S, 0..4);
    assert_eq!(due(&market.filers[3], &market.via(0)), "night-tomorrow");
}

#[test]
fn the_search_for_a_night_ends_with_the_timeout() {
    let mut market = Market::open();
    market.consortium.banks[2..].iter_mut().for_each(Bank::stop);
    let start = Instant::now();
    let via = vec![market.via(0)[0].clone().until(Some(start)); 10];
    let failure = meant(&market.filers[0], &via, BOOK, false);
    assert!(matches!(failure, Err(FilingError::Unsent(_))), "{failure:?}");
    assert!(start.elapsed() < Duration::from_secs(60));
}
