//! Nothing that a weaker token sends keeps a book waiting.

use crate::harness::*;
use std::{
    io::{Read, Write},
    net::TcpStream,
};
use tidewater_node::api::*;

/// Sends the head of a request with a new token, and leaves the connection open.
fn begin(bank: &Bank, rights: &[Right], request: &str, rest: &str) -> TcpStream {
    let name = format!("weak-{}", rights.len());
    let token = crate::access::secret_with(bank, &name, rights);
    let mut stream = TcpStream::connect(bank.folder.endpoint().unwrap()).unwrap();
    stream.set_read_timeout(Some(WAIT)).unwrap();
    write!(stream, "{request} HTTP/1.1\r\nhost: node\r\nauthorization: Bearer {token}\r\n{rest}")
        .unwrap();
    stream
}

#[test]
fn a_large_book_passes_a_poll_with_a_body_and_a_preview_that_stalls() {
    let consortium = Consortium::found(4);
    consortium.approve(&clearing("night", CATALOGUE));
    let bank = &consortium.banks[0];
    let poll = "GET /v1/sessions/night?until=delivered&wait_s=300";
    let _poll = begin(bank, &[], poll, "transfer-encoding: chunked\r\n\r\n0\r\n\r\n");
    let large = "content-length: 9000000\r\nexpect: 100-continue\r\n\r\n";
    let mut preview = begin(bank, &[Right::Read], "POST /v1/preview", large);
    // The node asks for the body once that has its turn.
    let mut go_on = [0; 25];
    preview.read_exact(&mut go_on).unwrap();
    assert_eq!(&go_on, b"HTTP/1.1 100 Continue\r\n\r\n");

    bank.file("night", &"acme-fx,1\n".repeat(200_000));
    preview.set_nonblocking(true).unwrap();
    let answer = preview.read(&mut go_on).map_err(|cause| cause.kind());
    assert_eq!(answer, Err(std::io::ErrorKind::WouldBlock), "the book waited for the preview");
}

#[test]
fn a_route_that_takes_no_file_refuses_a_large_body_at_once() {
    let consortium = Consortium::found(4);
    for request in ["GET /v1/status", "POST /v1/status", "POST /metrics"] {
        let mut stream =
            begin(&consortium.banks[0], &[], request, "content-length: 9000000\r\n\r\n");
        let mut status = [0; 12];
        stream.read_exact(&mut status).unwrap();
        assert_eq!(&status, b"HTTP/1.1 413", "{request}");
    }
}
