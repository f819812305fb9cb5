//! What its clients and its logs can do to a node that has 1,024 open files and 2 GiB.

use crate::desk::{BANKS, Desk};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, prlimit, setrlimit};
use std::{
    fs::File,
    io::{self, Read, Write},
    net::TcpStream,
    os::unix::net::UnixStream,
    process::Stdio,
    thread,
    time::{Duration, Instant},
};
use tidewater_node::api::MAX_BODY;

/// A consortium whose first node logs to `log`.
fn consortium(log: impl Into<Stdio>) -> Desk {
    let mut desk = Desk::with_cards();
    let fingerprint = desk.ok("roster fingerprint roster.json");
    desk.ok(&format!("-C a join roster.json --fingerprint {fingerprint}"));
    let node = desk.command("-C a node").stdout(Stdio::null()).stderr(log).spawn().unwrap();
    desk.nodes.push(node);
    BANKS[1..].iter().for_each(|bank| desk.start(bank, "roster.json"));
    desk.each("status --wait --timeout 60");
    let files = Rlimit { current: Some(1024), maximum: Some(1024) };
    prlimit(Some(Pid::from_child(&desk.nodes[0])), Resource::Nofile, files).unwrap();
    desk.each("approve night --catalogue catalogue.csv --disclose cells --yes");
    desk
}

/// The first node finishes the night, and then stops when asked.
fn carries_on(mut desk: Desk) {
    desk.each("submit night book.csv --timeout 60");
    desk.vote("cutoff night");
    assert_eq!(
        desk.json("-C a result night --wait --timeout 60")["cells"]["rows"][0]["net"],
        "6.00"
    );
    assert!(desk.peak_mib(0) < 2048, "{}", desk.peak_mib(0));
    kill_process(Pid::from_child(&desk.nodes[0]), Signal::TERM).unwrap();
    let asked = Instant::now();
    while desk.nodes[0].try_wait().unwrap().is_none() {
        assert!(asked.elapsed() < Duration::from_secs(30), "it does not stop");
        thread::sleep(Duration::from_millis(50));
    }
    assert!(desk.nodes[0].wait().unwrap().success());
}

#[test]
fn idle_connections_shut_nobody_out() {
    let desk = consortium(Stdio::null());
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    let address = desk.read("a/endpoint").trim().to_owned();
    let _idle: Vec<_> = (0..1100).map(|_| TcpStream::connect(&address).unwrap()).collect();
    desk.ok(&format!("-C a --url http://{address} status"));
    carries_on(desk);
}

#[test]
fn readers_of_a_result_share_its_memory() {
    let desk = consortium(Stdio::null());
    let rows: String = (0..30_000).map(|cell| format!("c{cell:0200},g,1\n")).collect();
    desk.write("wide.csv", &format!("cell,group,limit\nx,g,1\ny,g,1\n{rows}"));
    desk.each("approve wide --catalogue wide.csv --disclose cells --yes");
    desk.each("submit wide book.csv --timeout 60");
    desk.vote("cutoff wide");
    desk.ok("-C a report wide --wait --timeout 60");
    let address = desk.read("a/endpoint");
    let token = desk.read("a/token");
    let before = desk.peak_mib(0);
    for part in ["tables", "columns", "tables/cells", "evidence"] {
        let ask = |_| {
            let mut stream = TcpStream::connect(address.trim()).unwrap();
            let head = format!("Authorization: Bearer {}\r\nConnection: close", token.trim());
            write!(stream, "GET /v1/results/wide/{part} HTTP/1.1\r\n{head}\r\n\r\n").unwrap();
            stream
        };
        let readers: Vec<_> = (0..64).map(ask).collect();
        // All 64 answers are under way before any is read.
        readers.iter().for_each(|reader| assert_eq!(reader.peek(&mut [0]).unwrap(), 1));
        for mut reader in readers {
            assert!(std::io::copy(&mut reader, &mut std::io::sink()).unwrap() > 6_000_000);
        }
    }
    // A copy for each reader would take 400 MiB.
    assert!(desk.peak_mib(0) < before + 150, "from {before} to {}", desk.peak_mib(0));
    carries_on(desk);
}

#[test]
fn the_largest_bodies_are_refused_within_the_memory() {
    let desk = consortium(Stdio::null());
    let address = desk.read("a/endpoint");
    let token = desk.read("a/token");
    let send = |path: &str, kind: &str, start: &str, unit: &str| {
        let block = unit.repeat(1 << 16);
        let mut stream = TcpStream::connect(address.trim()).unwrap();
        let blocks = (MAX_BODY - start.len()) / block.len();
        let length = start.len() + blocks * block.len();
        let head = format!("authorization: Bearer {}\r\ncontent-type: {kind}", token.trim());
        write!(stream, "POST /v1/{path} HTTP/1.1\r\nhost: node\r\n{head}\r\n").unwrap();
        write!(stream, "content-length: {length}\r\n\r\n{start}").unwrap();
        (0..blocks).for_each(|_| stream.write_all(block.as_bytes()).unwrap());
        let mut answer = [0; 12];
        stream.read_exact(&mut answer).unwrap();
        assert_eq!(&answer, b"HTTP/1.1 400", "{start}");
    };
    let book = "sessions/night/submissions";
    let json = "application/json";
    thread::scope(|scope| {
        for (path, kind, start, unit) in [
            (book, "text/csv", "cell,amount\n", ","),
            (book, json, r#"{"figures":["#, "0,"),
            (book, json, r#"{"files":["#, r#"{"name":""},"#),
            ("sessions", json, r#"{"name":"n","program":{"job":{"params":{"p":["#, "0,"),
            ("preview", json, r#"{"name":"n","program":{"job":{"axes":{"a":["#, r#""","#),
        ] {
            scope.spawn(move || send(path, kind, start, unit));
        }
    });
    carries_on(desk);
}

#[test]
fn a_full_log_disk_and_sighup_stop_nothing() {
    let desk = consortium(File::create("/dev/full").unwrap());
    kill_process(Pid::from_child(&desk.nodes[0]), Signal::HUP).unwrap();
    carries_on(desk);
}

#[test]
fn a_log_pipe_without_a_reader_stops_nothing() {
    let (reader, writer) = io::pipe().unwrap();
    let desk = consortium(writer);
    drop(reader);
    carries_on(desk);
}

#[test]
fn a_log_pipe_that_nobody_drains_stops_nothing() {
    let (_reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[b'\n'; 64]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    carries_on(consortium(std::os::fd::OwnedFd::from(writer)));
}
