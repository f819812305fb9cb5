//! What a filer is told of nights that are cancelled or over, and by a member that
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
use tidewater_filer::{Carrier, Filer, FilingError, Wishes};
use tidewater_node::api::*;
use tidewater_protocol::{
    Attested, Statement,
    filers::{Current, FilerReceipt},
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
pub fn confirmer<S: Statement + serde::Serialize>(market: &Market) -> impl Fn(S) -> Value + use<S> {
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
    (0..4).for_each(|bank| market.hold(bank, NIGHT));
    market.consortium.banks.iter().for_each(Bank::ready);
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
    market.hold(0, NIGHT);
    let [carrier] = market.via(0);
    // The listener looks at its engine four times a second.
    for _ in 0..8 {
        thread::sleep(Duration::from_millis(250));
        assert_eq!(code(market.filers[0].ask(&night, &carrier)), Code::Unavailable);
    }
}
