//! The bounds of the filers' listener, tried with bare requests, and what else guards their receipts.

use crate::harness::*;
use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{SocketAddr, TcpStream},
    time::{Duration, Instant},
};
use tidewater_base::{Digest, Secrets, codec};
use tidewater_node::{Config, FilersConfig, api::*};
use tidewater_program::library::Disclosure;

const NIGHT: &str = "monday";
const SEATS: u8 = 70;
/// The seat that waits for the listener, to spare the others' rations.
const SCOUT: u8 = SEATS - 1;

fn secrets(seat: u8) -> Secrets {
    Secrets::from_seed([seat; 32])
}

/// Four banks with an open night that has a register. The first listens.
struct Counter {
    consortium: Consortium,
    /// The night's path.
    night: String,
}

impl Counter {
    fn open() -> Self {
        let mut consortium = Consortium::create(4);
        let folder = &consortium.banks[0].folder;
        let filers = Some(FilersConfig::at("127.0.0.1:0".parse().unwrap()));
        folder.set_config(&Config { filers, ..folder.config().unwrap() }).unwrap();
        consortium.banks.iter_mut().for_each(Bank::start);
        consortium.banks.iter().for_each(Bank::ready);
        let row = |seat| format!("f{seat},{}\n", secrets(seat).public_key());
        let rows: String = (0..SEATS).map(row).collect();
        let program = clearing_job(CATALOGUE, Some(Disclosure::Cells), None, Some(&rows));
        consortium.approve(&SessionRequest { program, ..clearing(NIGHT, "") });
        let mut counter = Self { consortium, night: String::new() };
        counter.await_night();
        counter
    }

    fn await_night(&mut self) {
        eventually("the listener has the night", || {
            let answer = whole(self.ask(SCOUT, "GET", "/v1/nights", ""));
            let body = answer.split_once("\r\n\r\n").unwrap_or_default().1;
            let offer: serde_json::Value = serde_json::from_str(body).unwrap_or_default();
            let proposal = offer["nights"][0]["opened"]["statement"]["proposal"].as_str();
            self.night = format!("/v1/nights/{}", proposal.unwrap_or_default());
            proposal.is_some()
        });
    }

    fn address(&self) -> SocketAddr {
        self.consortium.banks[0].node.as_ref().unwrap().filers_address().unwrap()
    }

    /// Sends only the head of a request.
    fn send(&self, method: &str, path: &str, headers: &str) -> TcpStream {
        let mut stream = TcpStream::connect(self.address()).unwrap();
        let head = format!(
            "{method} {path} HTTP/1.1\r\nhost: listener\r\nconnection: close\r\n{headers}\r\n"
        );
        stream.write_all(head.as_bytes()).unwrap();
        stream.set_read_timeout(Some(WAIT)).unwrap();
        stream
    }

    /// The same with this filer's pass.
    fn ask(&self, seat: u8, method: &str, path: &str, headers: &str) -> TcpStream {
        let pass = pass(seat, (&self.address().to_string(), method, path), now());
        self.send(method, path, &(pass + headers))
    }

    /// Offers a body, and sends none of it.
    fn offer(&self, seat: u8, query: &str, headers: &str) -> TcpStream {
        let path = format!("{}/books/{}?revision=1{query}", self.night, Digest::default());
        self.ask(seat, "PUT", &path, &format!("expect: 100-continue\r\n{headers}"))
    }

    /// The header with the one length that the listener takes, which its refusal of another names.
    fn length(&self) -> String {
        let refusal = whole(self.offer(SCOUT - 1, "", "content-length: 1\r\n"));
        let rest = refusal.split_once("a length of ").expect(&refusal).1;
        let digits: String = rest.chars().take_while(char::is_ascii_digit).collect();
        format!("content-length: {digits}\r\n")
    }
}

fn now() -> u64 {
    tidewater_clock::unix().as_secs()
}

fn pass(seat: u8, (address, method, path): (&str, &str, &str), unix_s: u64) -> String {
    let signed = Digest::of("tidewater 1 filer's request", &(address, method, path, unix_s));
    let pass = (secrets(seat).public_key(), unix_s, secrets(seat).sign(signed));
    format!("authorization: Tidewater-Filer {}\r\n", hex::encode(codec::encode(&pass)))
}

/// The status of the first answer, or 0 if the connection just ends.
fn status(stream: &TcpStream) -> u16 {
    let mut line = String::new();
    drop(BufReader::new(stream).read_line(&mut line));
    line.split(' ').nth(1).map_or(0, |code| code.parse().unwrap())
}

fn whole(mut stream: TcpStream) -> String {
    let mut bytes = Vec::new();
    drop(stream.read_to_end(&mut bytes));
    String::from_utf8_lossy(&bytes).into()
}

#[test]
fn no_route_and_no_bad_pass_tells_a_stranger_who_is_registered() {
    let counter = Counter::open();
    let night = &counter.night;
    let own = counter.address().to_string();
    let routes = [
        ("GET", "/v1/nights".into()),
        ("GET", night.clone()),
        ("GET", format!("/v1/seats/{NIGHT}")),
        ("GET", format!("/v1/seats/{NIGHT}/terms")),
        ("PUT", format!("{night}/books/{}", Digest::default())),
        ("POST", "/v1/nights".into()),
        ("GET", "/v1/status".into()),
    ];
    let mut answers = std::collections::BTreeSet::new();
    for (method, path) in &routes {
        let mut passes = vec![
            (401, "only filers, readers and publishers", String::new()),
            (401, "has opened yet", pass(SEATS, (&own, method, path), now())),
        ];
        for seat in [0, SEATS] {
            passes.extend([
                (400, "clock", pass(seat, (&own, method, path), now() - 400)),
                (400, "clock", pass(seat, (&own, method, path), now() + 400)),
                (400, "--via", pass(seat, ("other.example:7402", method, path), now())),
                (400, "--via", pass(seat, (&own, method, "/other"), now())),
            ]);
        }
        for (status, cause, pass) in passes {
            let answer = whole(counter.send(method, path, &pass));
            let is_its =
                answer.starts_with(&format!("HTTP/1.1 {status}")) && answer.contains(cause);
            assert!(is_its, "{method} {path}: {answer}");
            answers.insert(answer.split_once("\r\n\r\n").unwrap().1.to_owned());
        }
    }
    assert_eq!(answers.len(), 4, "one for each cause");
    assert_eq!(status(&counter.ask(0, "GET", "/v1/status", "")), 404, "a route of the API");
}

#[test]
fn a_stranger_has_a_small_head_ten_seconds_and_one_of_256_connections() {
    let counter = Counter::open();
    let padded = |len| format!("padding: {}\r\n", "x".repeat(len));
    assert_eq!(status(&counter.ask(0, "GET", "/v1/nights", &padded(7_000))), 200);
    assert!(matches!(status(&counter.ask(0, "GET", "/v1/nights", &padded(17_000))), 0 | 431));

    let start = Instant::now();
    let silent = Vec::from_iter((0..256).map(|_| counter.send("GET", "/", "unfinished: ")));
    std::thread::sleep(Duration::from_secs(3));
    let _newcomer = counter.send("GET", "/", "unfinished: ");
    assert_eq!(status(&silent[0]), 0);
    assert!(start.elapsed() < Duration::from_secs(9), "the oldest makes way");
    assert_ne!(status(&silent[1]), 200);
    assert!((9..20).contains(&start.elapsed().as_secs()), "{:?}", start.elapsed());
}

#[test]
fn a_connection_serves_a_filer_until_a_request_is_refused() {
    let counter = Counter::open();
    let mut stream = TcpStream::connect(counter.address()).unwrap();
    let request = |seat| {
        let pass = pass(seat, (&counter.address().to_string(), "GET", "/v1/nights"), now());
        format!("GET /v1/nights HTTP/1.1\r\n{pass}\r\n")
    };
    stream.write_all([0, 0, SEATS, 0].map(request).concat().as_bytes()).unwrap();
    let answers = whole(stream);
    let statuses = answers.split("HTTP/1.1 ").skip(1).map(|answer| &answer[..3]);
    assert_eq!(Vec::from_iter(statuses), ["200", "200", "401"]);
}

/// Each is a stranger until its head is whole, as it is during a handshake from afar.
#[test]
fn filers_from_one_address_do_not_push_each_other_out() {
    let counter = Counter::open();
    let begin = |_| {
        let mut stream = TcpStream::connect(counter.address()).unwrap();
        stream.write_all(b"GET /v1/nights HTTP/1.1\r\n").unwrap();
        stream
    };
    let crowd = Vec::from_iter((0..3 * SCOUT).map(begin));
    assert_eq!(status(&counter.ask(SCOUT - 1, "GET", "/v1/nights", "")), 200);
    for (seat, mut stream) in (0..SCOUT).cycle().zip(crowd) {
        let pass = pass(seat, (&counter.address().to_string(), "GET", "/v1/nights"), now());
        drop(write!(stream, "{pass}\r\n"));
        assert_eq!(status(&stream), 200);
    }
}

#[test]
fn what_can_be_refused_is_refused_before_the_body() {
    let counter = Counter::open();
    let length = counter.length();
    let stale = format!("&replaces={}", Digest::default());
    assert_eq!(status(&counter.offer(0, &stale, &length)), 409);
    assert_eq!(status(&counter.offer(0, "", "transfer-encoding: chunked\r\n")), 400);
    assert_eq!(status(&counter.offer(0, "", "content-length: 99999999999\r\n")), 400);

    counter.consortium.running().for_each(|bank| drop(bank.file(NIGHT, "")));
    counter.consortium.finish(NIGHT);
    let refusal = whole(counter.offer(66, "", &length));
    assert!(refusal.contains("too late") || refusal.contains("no such open night"), "{refusal}");
}

#[test]
fn few_upload_at_once_and_one_that_dawdles_makes_way_for_a_newcomer() {
    let counter = Counter::open();
    let length = counter.length();
    let begin = |seat| {
        let stream = counter.offer(seat, "", &length);
        assert_eq!(status(&stream), 100);
        stream
    };
    let stalled = Vec::from_iter((0..64).map(begin));
    counter.consortium.banks[0].file(NIGHT, "acme-fx,1");
    std::thread::sleep(Duration::from_secs(2));
    let _newcomer = begin(64);
    let has_ended = |stream: &&TcpStream| {
        stream.set_nonblocking(true).unwrap();
        matches!(stream.peek(&mut [0]), Ok(0))
    };
    eventually("one has made way", || stalled.iter().filter(has_ended).count() == 1);
}

#[test]
fn a_listener_whose_uploads_are_all_new_says_to_try_again_until_one_ends() {
    let counter = Counter::open();
    let length = counter.length();
    let mut begun = Vec::new();
    let mut seats = (0..SEATS).cycle().take(4 * usize::from(SEATS));
    // On a busy host the first uploads outlast their trial, and then make way for a while.
    let refusal = loop {
        let mut stream = counter.offer(seats.next().expect("it is full by now"), "", &length);
        let mut head = [0; 12];
        stream.read_exact(&mut head).unwrap();
        if head.ends_with(b"100") {
            begun.push(stream);
            continue;
        }
        let refusal = String::from_utf8_lossy(&head).into_owned() + &whole(stream);
        if refusal.contains("no room") {
            break refusal;
        }
    };
    assert!(begun.len() >= 64, "{}", begun.len());
    assert!(refusal.starts_with("HTTP/1.1 503") && refusal.contains("retry-after"), "{refusal}");
    drop(begun);
    // While its earlier upload holds a place, a filer gets no other.
    eventually("the places are free", || status(&counter.offer(0, "", &length)) == 100);
}

#[test]
fn a_filer_has_a_request_a_second_and_eight_uploads_and_copies_of_the_terms() {
    let counter = Counter::open();
    let length = counter.length();
    let granted = |request: &dyn Fn() -> TcpStream| {
        let mut count = 0;
        eventually("the ration is used up", || {
            let mut stream = request();
            let mut answer = [0; 12];
            stream.read_exact(&mut answer).unwrap();
            let is_granted = answer.ends_with(b"100") || answer.ends_with(b"200");
            count += usize::from(is_granted);
            !is_granted && whole(stream).contains("too often tonight")
        });
        count
    };
    assert_eq!(granted(&|| counter.ask(0, "GET", &counter.night, "")), 8);
    assert_eq!(granted(&|| counter.offer(1, "", &length)), 8);

    let start = Instant::now();
    let answered = (0..50).filter(|_| status(&counter.ask(2, "GET", "/v1/nights", "")) == 200);
    assert!((8..=9 + start.elapsed().as_secs()).contains(&(answered.count() as u64)));
}
