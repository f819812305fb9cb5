//! What a filer is told of nights that are cancelled or over, and by a member that
//! has yet to catch up.

use crate::{
    filers::{Market, NIGHT},
    harness::*,
};
use serde_json::{Value, json};
use std::{
    fs,
    io::{BufRead, BufReader, Read, Write},
    net::TcpListener,
    thread,
    time::{Duration, Instant},
};
use tidewater_base::Revision;
use tidewater_filer::{Accepted, Carrier, Evidence, Filer, FilingError, Wishes};
use tidewater_node::api::{filing::State, *};

pub const BOOK: [i128; 3] = [500, 0, 0];

/// A listener that answers each path with whatever it is told to.
pub fn liar(answer: impl Fn(&str) -> Value + Send + 'static) -> Carrier {
    reading_liar(move |path, _| answer(path))
}

/// The same, which also sees each request's body.
pub fn reading_liar(answer: impl Fn(&str, &[u8]) -> Value + Send + 'static) -> Carrier {
    let port = TcpListener::bind("127.0.0.1:0").unwrap();
    let carrier = Carrier::new(&format!("http://{}", port.local_addr().unwrap()), None);
    thread::spawn(move || {
        for mut stream in port.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let length = head.iter().find_map(|line| line.strip_prefix("content-length: "));
            let mut body = vec![0; length.map_or(0, |length| length.parse().unwrap())];
            if !body.is_empty() {
                drop(stream.write_all(b"HTTP/1.1 100 Continue\r\n\r\n"));
                let Ok(()) = stream.read_exact(&mut body) else { continue };
            }
            let answer = answer(head[0].split(' ').nth(1).unwrap(), &body);
            let status = if head[0].starts_with("PUT") { "202 Accepted" } else { "200 OK" };
            drop(write!(stream, "HTTP/1.1 {status}\r\nconnection: close\r\n\r\n{answer}"));
        }
    });
    carrier.unwrap()
}

/// One that this filer asks before the honest one.
pub fn liar_before(
    filer: &Filer,
    honest: &Carrier,
    answer: impl Fn(&str) -> Value + Clone + Send + 'static,
) -> Carrier {
    let is_first =
        |it: &Carrier| filer.in_own_order(&[honest.clone(), it.clone()])[0].url() == it.url();
    std::iter::repeat_with(|| liar(answer.clone())).find(is_first).unwrap()
}

/// What a filer has kept of the offer of a night.
pub fn kept_offer(filer: &Filer, night: &str) -> Value {
    let path = filer.receipt_path(night).with_file_name("opened.json");
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

/// What `filer submit --session` does.
pub fn submit(filer: &Filer, via: &[Carrier]) -> Result<Accepted, FilingError> {
    submit_as(filer, via, 1, BOOK)
}

/// The same with `--revision`, for other figures.
pub fn submit_as(
    filer: &Filer,
    via: &[Carrier],
    revision: u64,
    figures: [i128; 3],
) -> Result<Accepted, FilingError> {
    let (start, revision) = (Instant::now(), Revision::new(revision).unwrap());
    let wishes = Wishes { revision, gives_up: Some(&|| start.elapsed() > WAIT), watches: None };
    filer.file(&filer.await_night(via, NIGHT, wishes)?, via, &figures, wishes)
}

/// A listener that shows this receipt for ever, as if its night were open.
pub fn replays(accepted: &Accepted) -> Carrier {
    let Evidence::Receipt(receipt) = &accepted.evidence else {
        panic!("{accepted:?} is no receipt")
    };
    let running = json!({ "receipt": receipt, "barred": null, "is_held": false, "wanted": {} });
    let standing = json!({ "roster": receipt.roster, "state": { "running": running } });
    liar(move |_| standing.clone())
}

/// Waits until a listener has the signed root, and returns the refusal that a repeat then gets.
fn refusal_after_the_end(market: &Market, via: &[Carrier]) -> String {
    let night = market.filers[0].kept_night(NIGHT).unwrap();
    let has_ended =
        || matches!(market.filers[2].ask(&night, &market.via(0)[0]), Ok(State::Ended(_)));
    eventually("the listener has the end", has_ended);
    match submit(&market.filers[0], via) {
        Err(FilingError::Refused(cause)) => cause,
        other => panic!("{other:?}"),
    }
}

#[test]
fn the_receipt_of_a_cancelled_night_is_no_success_with_one_honest_listener_among_liars() {
    let mut market = Market::open();
    let filer = &market.filers[0];
    let accepted = submit(filer, &market.via(0)).unwrap();
    assert_eq!(submit(filer, &market.via(1)).unwrap().seat, accepted.seat);
    market.consortium.banks[..3].iter().for_each(|bank| bank.client().cancel(NIGHT).unwrap());

    // Liars alone can hide that, but cannot make it succeed.
    let mut via = Vec::from_iter((0..5).map(|_| replays(&accepted)));
    let rounds = std::sync::atomic::AtomicU32::new(0);
    let gives_up = || rounds.fetch_add(1, std::sync::atomic::Ordering::Relaxed) > 1;
    let brief = Wishes { gives_up: Some(&gives_up), ..Wishes::default() };
    let repeat = filer.file(&filer.kept_night(NIGHT).unwrap(), &via, &BOOK, brief);
    assert!(matches!(repeat, Err(FilingError::Timeout(_))), "{repeat:?}");
    via.extend(market.via(0));
    assert!(refusal_after_the_end(&market, &via).starts_with("a quorum cancelled night-1"));
    assert!(matches!(filer.kept_evidence(NIGHT), Err(FilingError::Refused(_))), "also offline");

    // So also if a liar has offered the night, and is the first to bear the receipt out.
    fs::remove_file(filer.proof_path(NIGHT)).unwrap();
    let [honest] = market.via(0);
    let via = std::iter::repeat_with(|| [replays(&accepted), honest.clone()])
        .find(|via| filer.in_own_order(via)[1].url() == honest.url());
    let start = Instant::now();
    let wishes = Wishes {
        revision: Revision::FIRST,
        gives_up: Some(&|| start.elapsed() > WAIT),
        watches: None,
    };
    let repeat = filer.file(&filer.kept_night(NIGHT).unwrap(), &via.unwrap(), &BOOK, wishes);
    assert!(matches!(repeat, Err(FilingError::Refused(_))), "{repeat:?}");

    // A newcomer never saw the night's register, and proves the end alone.
    fs::remove_file(filer.proof_path(NIGHT)).unwrap();
    market.admit(3, "newcomer");
    market.consortium.banks[..3].iter_mut().for_each(Bank::stop);
    let refusal = submit(&market.filers[0], &market.via(3)).unwrap_err().to_string();
    assert!(refusal.starts_with("a quorum cancelled night-1"), "{refusal}");
}

/// A cancelled night's leaves have only the keys with a receipt, and a listener tells a stranger nothing.
#[test]
fn a_newcomer_tells_a_filer_without_a_receipt_that_its_night_is_cancelled() {
    let mut market = Market::open();
    submit(&market.filers[0], &market.via(0)).unwrap();
    market.consortium.banks[..3].iter().for_each(|bank| bank.client().cancel(NIGHT).unwrap());
    market.admit(3, "newcomer");
    let refusal = submit(&market.filers[0], &market.via(3)).unwrap_err().to_string();
    assert!(refusal.starts_with("a quorum cancelled night-1"), "{refusal}");
    let told = market.filers[1].await_night(&market.via(3), NIGHT, Default::default()).err();
    assert!(matches!(told, Some(FilingError::Refused(_))), "it is told to wait: {told:?}");
}

#[test]
fn the_receipt_of_an_abandoned_night_is_no_success() {
    let mut market = Market::open();
    submit(&market.filers[0], &market.via(0)).unwrap();
    market.consortium.running().for_each(|bank| drop(bank.file(NIGHT, "")));
    (0..4).for_each(|bank| market.hold(bank, NIGHT));
    market.consortium.banks.iter().for_each(Bank::ready);
    let voters = &market.consortium.banks[..3];
    voters.iter().for_each(|bank| bank.client().cut_off(NIGHT).unwrap());
    for bank in voters {
        bank.reach(NIGHT, Milestone::Evaluating);
        bank.client().abandon(NIGHT, false).unwrap();
    }
    voters[0].reach(NIGHT, Milestone::Delivered);
    assert!(
        refusal_after_the_end(&market, &market.via(0)).starts_with("a quorum abandoned night-1")
    );
}

#[test]
fn a_filer_gets_its_proof_after_two_handovers_and_from_a_member_that_was_wiped_since() {
    let mut market = Market::open();
    let first = submit(&market.filers[0], &market.via(0)).unwrap();
    fs::remove_file(market.filers[0].receipt_path(NIGHT)).unwrap();
    market.finish();
    // Two new keys leave the first roster without a quorum.
    market.consortium.rotate(3);
    market.consortium.rotate(2);
    let filer = &market.filers[0];
    let second = submit(filer, &market.via(3)).unwrap();
    assert_eq!((second.seat, second.roster()), (first.seat, first.roster()));
    assert!(matches!(second.evidence, Evidence::Root(_)));
    assert_eq!(filer.kept_evidence(NIGHT).unwrap().as_ref(), Some(&second));
    fs::remove_file(filer.proof_path(NIGHT)).unwrap();

    let bank = &mut market.consortium.banks[1];
    bank.stop();
    fs::remove_dir_all(bank.folder.data_path()).unwrap();
    bank.start();
    assert_eq!(submit(filer, &market.via(1)).unwrap().seat, first.seat);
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
            Ok(State::Running { receipt, barred, .. }) => {
                assert_eq!((receipt.is_some(), barred.is_some()), (true, is_over));
                !is_over
            }
            Ok(State::Ended(proof)) => {
                assert!(is_over && proof.book().is_some());
                true
            }
            refused => {
                assert_eq!(code(refused), Code::Unavailable, "over: {is_over}, wiped: {is_wiped}");
                false
            }
        });
    }
}

/// A session that it holds, and has not approved, is one whose terms it never fetches.
#[test]
fn a_member_that_lacks_a_nights_terms_calls_no_filer_a_stranger() {
    let mut market = Market::open();
    market.consortium.banks[0].stop();
    market.filers.push(market.new_filer("new"));
    market.approve("night-2", None);
    let night = market.filers[3].await_night(&market.via(1), "night-2", Wishes::default()).unwrap();
    market.hold(0, "night-2");
    let [carrier] = market.via(0);
    // The listener looks at its engine four times a second.
    for _ in 0..8 {
        thread::sleep(Duration::from_millis(250));
        assert_eq!(code(market.filers[3].ask(&night, &carrier)), Code::Unavailable);
    }
}

/// Opens a night that is then late, and has the first filer find it.
fn open_late(market: &Market, name: &str, via: &[Carrier]) {
    let cutoff = tidewater_clock::unix().as_secs() + SOON_S;
    market.approve(name, Some(cutoff));
    market.filers[0].await_night(via, name, Wishes::default()).unwrap();
    eventually("the cut-off", || tidewater_clock::unix().as_secs() > cutoff);
}

#[test]
fn a_late_night_takes_a_book_although_a_member_holds_it_and_a_liar_calls_it_over() {
    let mut market = Market::open();
    market.hold(0, "night-late");
    open_late(&market, "night-late", &market.via(1));
    let kept = kept_offer(&market.filers[2], NIGHT);
    let offer =
        json!({ "terms": [{ "roster": kept["roster"], "succession": null }], "nights": [] });
    let over = json!({ "unproven": { "has_result": true } });
    let standing = json!({ "roster": market.consortium.roster.id(), "state": over });
    let hides = liar(move |path| if path == "/v1/nights" { &offer } else { &standing }.clone());
    let via = [hides, market.via(0)[0].clone(), market.via(1)[0].clone()];
    let night = market.filers[1].await_night(&via, "night-late", Wishes::default()).unwrap();
    market.filers[1].file(&night, &via, &BOOK, Wishes::default()).unwrap();
}

#[test]
fn a_night_that_lapsed_has_a_signed_ending() {
    let market = Market::open();
    open_late(&market, "night-late", &market.via(0));
    let mut others = 0..;
    eventually("it lapses", || {
        let name = format!("other-{}", others.next().unwrap());
        market.consortium.approve(&clearing(&name, CATALOGUE));
        let progress = market.consortium.banks[0].client().session("night-late");
        !matches!(progress, Ok(Progress::Running(_)))
    });
    // A listener's offer follows its ledger by a moment.
    eventually("its offer ends", || market.filers[0].find(&market.via(0), "night-late").is_err());
    let filer = &market.filers[1];
    let refusal = filer.await_night(&market.via(0), "night-late", Wishes::default()).err().unwrap();
    assert!(refusal.to_string().starts_with("night-late has lapsed"), "{refusal}");
    assert!(fs::exists(filer.proof_path("night-late")).unwrap());
}

#[test]
fn an_invitation_that_another_folders_book_has_overtaken_costs_only_an_upload() {
    let market = Market::open();
    let (filer, via) = (&market.filers[0], market.via(0));
    let night = filer.await_night(&via, NIGHT, Wishes::default()).unwrap();
    let folder = tempfile::TempDir::new().unwrap();
    let twin = Filer::with_key(folder.path(), &filer.pins().unwrap(), filer.secrets()).unwrap();
    fs::copy(filer.path().join("filer.salt"), folder.path().join("filer.salt")).unwrap();
    submit(&twin, &market.via(1)).unwrap();
    let refusal = filer.file(&night, &via, &[1, 2, 3], Wishes::default());
    assert!(matches!(refusal, Err(FilingError::Taken { .. })), "{refusal:?}");
}
