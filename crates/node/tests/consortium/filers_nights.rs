//! What a filer is told of nights that are cancelled, late, extended or over, and by a member that
//! has yet to catch up.

use crate::{
    filers::{Market, NIGHT},
    harness::*,
};
use serde_json::{Value, json};
use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    thread,
    time::{Duration, Instant},
};
use tidewater_base::Digest;
use tidewater_node::{
    Config,
    api::*,
    filer::{Carrier, Filer, FilingError, Unnamed, Wishes},
};
use tidewater_protocol::{
    Attested, Cutoff, Statement,
    filers::{Agenda, Current, FilerReceipt, Unsealed},
};

pub const BOOK: [i128; 3] = [500, 0, 0];
pub const HOUR_S: u64 = 3600;

pub fn now() -> u64 {
    tidewater_clock::unix().as_secs()
}

/// A listener that answers each path with whatever it is told to.
pub fn liar(answer: impl Fn(&str) -> Value + Send + 'static) -> Carrier {
    let port = TcpListener::bind("127.0.0.1:0").unwrap();
    let carrier = Carrier::new(&format!("http://{}", port.local_addr().unwrap()), None);
    thread::spawn(move || {
        for mut stream in port.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let answer = answer(head[0].split(' ').nth(1).unwrap());
            drop(write!(stream, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{answer}"));
        }
    });
    carrier.unwrap()
}

/// Signs a statement with every bank's key.
fn confirmer<S: Statement + serde::Serialize>(market: &Market) -> impl Fn(S) -> Value + use<S> {
    let roster = market.consortium.roster.clone();
    let identity = |bank: &Bank| bank.folder.identity_in(roster.clone().into()).unwrap().unwrap();
    let banks = Vec::from_iter(market.consortium.banks.iter().map(identity));
    move |current| {
        let signatures = banks.iter().map(|bank| (bank.me, bank.sign(current.digest()))).collect();
        json!(Attested::new(&roster, current, signatures))
    }
}

/// What a filer has kept of the offer of a night.
pub fn kept_offer(filer: &Filer, night: &str) -> Value {
    let path = filer.receipt_path(night).with_file_name("opened.json");
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

/// What `filer submit --session` does.
pub fn submit(filer: &Filer, via: &[Carrier]) -> Result<FilerReceipt, FilingError> {
    let start = Instant::now();
    let wishes = Wishes { gives_up: Some(&|| start.elapsed() > WAIT), ..Wishes::default() };
    filer.file(&filer.find(via, NIGHT)?, via, &BOOK, wishes)
}

/// The name of the night that is found without one, or else the refusal.
fn due(filer: &Filer, via: &[Carrier]) -> String {
    let book = Unnamed { replace: false, read: &|_| None };
    filer.find_due(via, book).map_or_else(|cause| cause.to_string(), |night| night.name().into())
}

fn await_due(filer: &Filer, via: &[Carrier], expected: &str) {
    eventually(expected, || {
        // A filer may ask only once a second.
        thread::sleep(Duration::from_secs(1));
        due(filer, via).starts_with(expected)
    });
}

#[test]
fn the_receipt_of_a_cancelled_night_is_no_success_whatever_a_carrier_replays() {
    let market = Market::open();
    let filer = &market.filers[0];
    let receipt = submit(filer, &market.via(0)).unwrap();
    assert_eq!(submit(filer, &market.via(1)).unwrap().statement, receipt.statement);

    // What a liar could have gathered while the night stood.
    let filed = &receipt.statement;
    let current = Current {
        proposal: filed.proposal,
        position: filed.position,
        challenge: Digest::default(),
        seat: Some(filed.seat),
        open_until: None,
    };
    let roster = &market.consortium.roster;
    let confirmation = confirmer(&market)(current);
    let standing =
        json!({ "roster": roster.id(), "receipt": receipt, "barred": null, "is_held": false });
    let replays = liar(move |path| match path.contains("/confirmations/") {
        true => confirmation.clone(),
        false => standing.clone(),
    });

    market.consortium.banks[..3].iter().for_each(|bank| bank.client().cancel(NIGHT).unwrap());
    let [honest] = market.via(0);
    let night = filer.kept_night(NIGHT).unwrap();
    eventually("the listener has lost the night", || {
        code_of(market.filers[2].ask(&night, &honest)) == Some(Code::Unauthorized)
    });
    for carrier in [honest, replays] {
        let refusal = submit(filer, &[carrier]).unwrap_err();
        let is_told = refusal.to_string().contains("If that night was cancelled");
        assert!(matches!(refusal, FilingError::Refused(_)) && is_told, "{refusal}");
    }
}

fn code_of<T>(answer: Result<T, tidewater_node::ClientError>) -> Option<Code> {
    answer.err()?.code()
}

#[test]
fn the_receipt_of_an_abandoned_night_is_no_success() {
    let mut market = Market::open();
    submit(&market.filers[0], &market.via(0)).unwrap();
    market.consortium.running().for_each(|bank| drop(bank.file(NIGHT, "")));
    for bank in &mut market.consortium.banks {
        bank.stop();
        let config = Config { hold: [NIGHT.into()].into(), ..bank.folder.config().unwrap() };
        bank.folder.set_config(&config).unwrap();
        bank.start();
        bank.ready();
    }
    let voters = &market.consortium.banks[..3];
    voters.iter().for_each(|bank| bank.client().cut_off(NIGHT).unwrap());
    for bank in voters {
        bank.reach(NIGHT, Milestone::Evaluating);
        bank.client().abandon(NIGHT, false).unwrap();
    }
    voters[0].reach(NIGHT, Milestone::Delivered);
    let refusal = submit(&market.filers[0], &market.via(0)).unwrap_err();
    let is_told = refusal.to_string().contains("the book does not count");
    assert!(matches!(refusal, FilingError::Refused(_)) && is_told, "{refusal}");
}

#[test]
fn a_filer_gets_its_receipt_after_two_handovers_and_from_a_member_that_was_wiped_since() {
    let mut market = Market::open();
    let first = submit(&market.filers[0], &market.via(0)).unwrap();
    fs::remove_file(market.filers[0].receipt_path(NIGHT)).unwrap();
    market.finish();
    // Two new keys leave the first roster without a quorum.
    market.consortium.rotate(3);
    market.consortium.rotate(2);
    let filer = &market.filers[0];
    let second = submit(filer, &market.via(3)).unwrap();
    assert_eq!(
        (&second.statement, second.roster),
        (&first.statement, market.consortium.roster.id())
    );
    assert_eq!(filer.kept_receipt(&filer.kept_night(NIGHT).unwrap()).unwrap(), Some(second));

    let bank = &mut market.consortium.banks[1];
    bank.stop();
    fs::remove_dir_all(bank.folder.data_path()).unwrap();
    bank.start();
    assert_eq!(submit(filer, &market.via(1)).unwrap().statement, first.statement);
}

#[test]
fn a_night_that_is_late_or_extended_needs_no_name() {
    let market = Market::open();
    let via = market.via(0);
    let [first, second, _] = &market.filers[..] else { unreachable!() };
    market.approve("night-today", Some(now() + 3));
    thread::sleep(Duration::from_secs(4));
    await_due(first, &via, "night-today");

    let extend = |name, by_s| {
        let cutoff = now() + by_s;
        market.consortium.running().for_each(|bank| bank.client().extend(name, cutoff).unwrap());
    };
    extend("night-today", HOUR_S);
    market.approve("night-tomorrow", Some(now() + 23 * HOUR_S));
    eventually("the next is open", || second.find(&via, "night-tomorrow").is_ok());
    assert_eq!(due(first, &via), "night-today", "it comes before the next");

    // A liar offers only the next, in the hope that today's book goes there.
    let kept = kept_offer(second, "night-tomorrow");
    let terms = [json!({ "roster": kept["roster"], "succession": null })];
    let hides = liar(move |_| json!({ "terms": terms, "nights": [kept["offered"]] }));
    assert_eq!(due(second, &[hides, market.via(1)[0].clone()]), "night-today");

    let start = Instant::now();
    let wishes = Wishes { gives_up: Some(&|| start.elapsed() > WAIT), ..Wishes::default() };
    first.file(&first.kept_night("night-today").unwrap(), &via, &BOOK, wishes).unwrap();
    await_due(first, &market.via(2), "name the night with --session");
    extend("night-today", 48 * HOUR_S);
    await_due(first, &market.via(3), "night-tomorrow");
}

#[test]
fn a_lone_liar_that_offers_only_the_next_night_sends_no_book_there() {
    let market = Market::open();
    let filer = &market.filers[0];
    let [tomorrow, today] =
        [("night-tomorrow", 23 * HOUR_S), ("night-today", 3)].map(|(name, ahead_s)| {
            let at = now() + ahead_s;
            market.approve(name, Some(at));
            Unsealed { session: name.into(), cutoff: Cutoff::At(at), open_until: Cutoff::At(at) }
        });
    eventually("it is open", || filer.find(&market.via(0), "night-tomorrow").is_ok());
    thread::sleep(Duration::from_secs(3));
    let kept = kept_offer(filer, "night-tomorrow");
    let terms = [json!({ "roster": kept["roster"], "succession": null })];
    let offer = json!({ "terms": terms, "nights": [kept["offered"]] });
    let [own, other] = [0, 1].map(|seat| market.filers[seat].secrets().public_key());
    // It passes on what a quorum would sign for this filer now, signed earlier, or signs for another.
    for (key, is_fresh, sessions, expected) in [
        (own, true, vec![today, tomorrow.clone()], "night-today is not open to this filer"),
        (own, false, vec![tomorrow.clone()], "another question"),
        (other, true, vec![tomorrow], "another question"),
    ] {
        let (offer, sign) = (offer.clone(), confirmer(&market));
        let hides = liar(move |path| match path.strip_prefix("/v1/agendas/") {
            Some(asked) => {
                let asked = serde_json::from_value(json!(asked)).unwrap();
                let challenge = if is_fresh { asked } else { Digest::default() };
                sign(Agenda { filer: key, challenge, sessions: sessions.clone() })
            }
            None => offer.clone(),
        });
        let found = due(filer, &[hides]);
        assert!(found.contains(expected), "{found}");
    }
}

#[test]
fn a_member_that_holds_a_late_night_does_not_hide_it() {
    let mut market = Market::open();
    let bank = &mut market.consortium.banks[0];
    bank.stop();
    let config = Config { hold: ["night-today".into()].into(), ..bank.folder.config().unwrap() };
    bank.folder.set_config(&config).unwrap();
    bank.start();
    bank.ready();
    market.approve("night-today", Some(now() + 3));
    market.approve("night-tomorrow", Some(now() + 23 * HOUR_S));
    let [first, second, _] = &market.filers[..] else { unreachable!() };
    eventually("it offers the next", || second.find(&market.via(0), "night-tomorrow").is_ok());
    thread::sleep(Duration::from_secs(3));
    await_due(first, &market.via(0), "night-today is not open to this filer at these listeners");
    await_due(second, &[market.via(0), market.via(1)].concat(), "night-today");

    // The first goes on trying, and its night ends.
    market.consortium.banks[1..].iter().for_each(|it| it.client().cancel("night-today").unwrap());
    await_due(first, &market.via(1), "name the night with --session; the last run filed nothing");
}

#[test]
fn a_member_that_holds_a_night_of_other_filers_still_signs_agendas() {
    let mut market = Market::open();
    let bank = &mut market.consortium.banks[0];
    bank.stop();
    let config = Config { hold: ["other-1".into()].into(), ..bank.folder.config().unwrap() };
    bank.folder.set_config(&config).unwrap();
    bank.start();
    bank.ready();
    market.approve("other-1", None);
    market.filers.push(market.new_filer("newcomer"));
    market.approve("night-today", Some(now() + HOUR_S));
    for bank in 0..4 {
        let via = market.via(bank);
        eventually("it has the terms", || market.filers[0].find(&via, "night-today").is_ok());
    }
    await_due(&market.filers[3], &market.via(0), "night-today");
    market.consortium.banks[3].stop();
    await_due(&market.filers[3], &market.via(1), "night-today");
}

#[test]
fn a_run_that_reaches_no_quorum_is_not_repeated_into_the_next_night() {
    let market = Market::open();
    let [first, second, _] = &market.filers[..] else { unreachable!() };
    market.approve("night-today", Some(now() + HOUR_S));
    market.approve("night-tomorrow", Some(now() + 23 * HOUR_S));
    // It offers these nights, and brings no agenda.
    let alone = |names: &[&str]| {
        for name in names {
            eventually("it is open", || market.filers[2].find(&market.via(0), name).is_ok());
        }
        let kept = Vec::from_iter(names.iter().map(|name| kept_offer(&market.filers[2], name)));
        let terms = [json!({ "roster": kept[0]["roster"], "succession": null })];
        let nights = Vec::from_iter(kept.iter().map(|it| &it["offered"]));
        let offer = json!({ "terms": terms, "nights": nights });
        [liar(move |_| offer.clone())]
    };
    let fails = |filer: &Filer, via: [Carrier; 1]| {
        let failure = filer.find_due(&via, Unnamed { replace: false, read: &|_| None }).err();
        assert!(matches!(failure, Some(FilingError::Carrier(_))), "{failure:?}");
    };
    fails(first, alone(&["night-tomorrow", "night-today"]));
    market.consortium.running().for_each(|it| drop(it.client().cancel("night-today")));
    let client = market.consortium.banks[1].client();
    eventually("it is gone", || !matches!(client.session("night-today"), Ok(Progress::Running(_))));
    // A further failure does not cover the first one's trace.
    fails(first, alone(&["night-tomorrow"]));
    await_due(first, &market.via(1), "name the night with --session; the last run filed nothing");

    fails(second, alone(&["night-tomorrow"]));
    await_due(second, &market.via(2), "night-tomorrow");
}

#[test]
fn a_late_night_whose_register_lacks_a_filer_is_not_due_for_it() {
    let mut market = Market::open();
    market.approve("night-today", Some(now() + 3));
    market.filers.push(market.new_filer("newcomer"));
    market.approve("night-tomorrow", Some(now() + 23 * HOUR_S));
    thread::sleep(Duration::from_secs(3));
    for bank in 0..4 {
        let via = market.via(bank);
        eventually("it has the terms", || market.filers[0].find(&via, "night-today").is_ok());
    }
    await_due(&market.filers[3], &market.via(0), "night-tomorrow");
}

/// A filer with one address would take any other answer for final.
#[test]
fn a_member_that_restarts_or_lost_its_disk_only_ever_tells_a_filer_to_wait() {
    let mut market = Market::open();
    submit(&market.filers[0], &market.via(0)).unwrap();
    let night = market.night_at(0);
    for (is_over, is_wiped) in [(false, false), (false, true), (true, false), (true, true)] {
        if is_over && !is_wiped {
            market.approve(NIGHT, None);
            market.finish();
        }
        let bank = &mut market.consortium.banks[0];
        bank.stop();
        if is_wiped {
            fs::remove_dir_all(bank.folder.data_path()).unwrap();
        }
        bank.start();
        let [carrier] = market.via(0);
        eventually("it has the receipt", || match market.filers[0].ask(&night, &carrier) {
            Ok((receipt, barred)) => {
                assert_eq!((receipt.is_some(), barred.is_some()), (true, is_over));
                true
            }
            refused => {
                assert_eq!(code(refused), Code::Unavailable, "over: {is_over}, wiped: {is_wiped}");
                false
            }
        });
    }
}

/// A session that it holds is one whose terms it never fetches.
#[test]
fn a_member_that_lacks_a_nights_terms_calls_no_filer_a_stranger() {
    let mut market = Market::open();
    let night = market.night_at(0);
    let bank = &mut market.consortium.banks[0];
    bank.stop();
    fs::remove_dir_all(bank.folder.data_path()).unwrap();
    let config = Config { hold: [NIGHT.into()].into(), ..bank.folder.config().unwrap() };
    bank.folder.set_config(&config).unwrap();
    bank.start();
    bank.client().wait_status(Readiness::Active, WAIT).unwrap();
    let [carrier] = market.via(0);
    // The listener looks at its engine four times a second.
    for _ in 0..8 {
        thread::sleep(Duration::from_millis(250));
        assert_eq!(code(market.filers[0].ask(&night, &carrier)), Code::Unavailable);
    }
}
