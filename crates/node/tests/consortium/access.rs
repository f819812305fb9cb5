//! Tokens, the audit log, TLS and proxies.

use crate::harness::*;
use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    sync::atomic::{AtomicU64, Ordering},
    thread,
};
use tidewater_base::Revision;
use tidewater_node::{Client, ClientError, Config, Tls, api::*};
use tidewater_tables::{Readers, save};

/// Makes a token, in place of any with that name.
pub fn secret_with(bank: &Bank, name: &str, rights: &[Right]) -> String {
    static MADE: AtomicU64 = AtomicU64::new(1);
    let revision = Revision::new(MADE.fetch_add(1, Ordering::Relaxed)).unwrap();
    let grant = Grant { name: name.into(), rights: rights.iter().copied().collect() };
    bank.client().with_revision(revision).new_token(&grant).unwrap().token
}

pub fn with_rights(bank: &Bank, name: &str, rights: &[Right]) -> Client {
    Client::for_token(&bank.folder, &secret_with(bank, name, rights))
}

#[test]
fn each_token_has_only_its_rights_and_the_audit_log_says_who_did_what() {
    let consortium = Consortium::found(4);
    let bank = &consortium.banks[0];
    let request = clearing("night", CATALOGUE);
    let reader = with_rights(bank, "r", &[Right::Read]);
    let filer = with_rights(bank, "f", &[Right::File]);
    let approver = with_rights(bank, "a", &[Right::Approve]);
    let watcher = with_rights(bank, "w", &[]);
    let book = book("acme-fx,987.65\n");
    for other in [&reader, &filer, &watcher] {
        assert_eq!(code(other.approve(&request)), Code::Forbidden);
        assert_eq!(code(other.cancel("night")), Code::Forbidden);
        assert_eq!(code(other.clear_schedule()), Code::Forbidden);
    }
    let terms = approver.approve(&request).unwrap().proposal;
    for other in [&reader, &approver, &watcher] {
        assert_eq!(code(other.submit_csv("night", &book, None)), Code::Forbidden);
    }
    filer.submit_csv("night", &book, None).unwrap();
    consortium.night(&request, "acme-fx,987.65\n");
    filer.submissions("night").unwrap();
    reader.table_csv("night", "cells").unwrap();
    for other in [&filer, &approver, &watcher] {
        assert_eq!(code(other.table_csv("night", "cells")), Code::Forbidden);
        assert_eq!(
            code(other.new_token(&Grant { name: "x".into(), rights: [].into() })),
            Code::Forbidden
        );
        other.metrics().unwrap();
    }

    bank.client().revoke_token("w").unwrap();
    assert_eq!(code(watcher.status()), Code::Unauthorized);
    let old = bank.client().with_token(&bank.folder.token().unwrap());
    save(&bank.folder.token_path(), &[b'x'; 40], Readers::Owner).unwrap();
    assert_eq!(code(old.status()), Code::Unauthorized);
    assert_eq!(bank.client().tokens().unwrap().len(), 3);

    let entries = reader.audit(1000).unwrap().into_iter();
    let line = |e: AuditEntry| {
        let who = e.who.unwrap_or_default();
        let detail = e.detail.unwrap_or_default();
        format!("{who} {} {} {detail}", e.request, e.status)
    };
    let lines: Vec<_> = entries.map(line).collect();
    for expected in [
        "r POST /v1/sessions 403 ",
        "r POST /v1/sessions/night/submissions 403 ",
        &format!("a POST /v1/sessions 200 night on the terms {terms}, revision 1"),
        "f POST /v1/sessions/night/submissions 200 revision 1",
        "r GET /v1/results/night/tables/cells 200 ",
        "owner DELETE /v1/tokens/w 204 ",
        " GET /v1/status 401 ",
    ] {
        assert!(lines.iter().any(|line| line == expected), "{expected}: {lines:#?}");
    }
    let log = fs::read_to_string(bank.folder.path().join("audit.log")).unwrap();
    assert!(!log.contains("987.65") && !log.contains("tw1_"));
}

#[test]
fn no_token_may_take_a_name_that_the_audit_log_has_for_the_node_itself() {
    let consortium = Consortium::found(4);
    let client = consortium.banks[0].client();
    for name in ["owner", "schedule", "keep_results"] {
        let grant = Grant { name: name.into(), rights: [].into() };
        assert_eq!(code(client.new_token(&grant)), Code::Invalid, "{name}");
    }
    assert_eq!(Vec::from_iter(client.tokens().unwrap().into_iter().map(|it| it.name)), ["token"]);
}

/// The node refuses before it reads the body, and this one is more than any socket holds.
#[test]
fn a_refusal_reaches_a_client_that_has_a_large_book_to_send() {
    let consortium = Consortium::found(4);
    let bank = &consortium.banks[0];
    let large = book(&"acme-fx,1\n".repeat(4_000_000));
    let reader = with_rights(bank, "r", &[Right::Read]);
    assert_eq!(code(reader.submit_csv("night", &large, None)), Code::Forbidden);
    let stranger = reader.with_token("no such token");
    assert_eq!(code(stranger.submit_csv("night", &large, None)), Code::Unauthorized);
}

#[test]
fn the_audit_log_has_a_sessions_name_as_it_is_however_the_client_escaped_it() {
    let consortium = Consortium::found(4);
    let bank = &consortium.banks[0];
    bank.client().approve(&clearing("night-1.a_b", CATALOGUE)).unwrap();
    bank.client().cancel("night-1.a_b").unwrap();
    assert!(bank.client().cancel("forged\nline").is_err());
    let lines = bank.client().audit(9).unwrap();
    let cancels = lines.iter().map(|line| &*line.request).filter(|it| it.ends_with("/cancel"));
    assert_eq!(
        Vec::from_iter(cancels),
        ["POST /v1/sessions/night-1.a_b/cancel", "POST /v1/sessions/forged\u{fffd}line/cancel"]
    );
}

#[test]
fn the_port_speaks_tls_and_takes_a_renewed_certificate() {
    let mut consortium = Consortium::create(4);
    let bank = &mut consortium.banks[0];
    let folder = bank.folder.clone();
    let token = bank.folder.token().unwrap();
    let renew = || {
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        let write =
            |name, pem: String| save(&folder.path().join(name), pem.as_bytes(), Readers::Owner);
        write("api.key", made.signing_key.serialize_pem()).unwrap();
        write("api.crt", made.cert.pem()).unwrap();
        made.cert.pem()
    };
    let first = renew();
    let tls = Tls { certificate: "api.crt".into(), key: "api.key".into() };
    folder
        .set_config(&Config { tls: Some(tls), plain: false, ..folder.config().unwrap() })
        .unwrap();
    bank.start();
    let address = folder.endpoint().unwrap();
    let status = |ca: &str| {
        Client::remote(&format!("https://{address}"), &token, Some(ca.as_bytes()))?.status()
    };
    status(&first).unwrap();
    bank.client().status().unwrap();
    let plain = Client::new(&format!("http://{address}"), &token).unwrap();
    assert!(refusal(plain.status()).message.contains("use https://"));
    status(&renew()).unwrap();
    assert!(matches!(status(&first), Err(ClientError::Untrusted { .. })));
    assert_eq!(code(Client::new("http://node.invalid", &token)), Code::Invalid);
    assert_eq!(code(Client::remote("http://node.invalid", &token, None)), Code::Invalid);
}

#[test]
fn a_proxys_own_refusals_are_understood() {
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = Client::new(&format!("http://{}", proxy.local_addr().unwrap()), "token").unwrap();
    thread::spawn(move || {
        for (status, stream) in [502, 413].into_iter().zip(proxy.incoming().flatten()) {
            BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
            write!(&stream, "HTTP/1.1 {status} No\r\nconnection: close\r\n\r\n<html>").unwrap();
        }
    });
    assert!(client.status().unwrap_err().is_transient());
    assert!(refusal(client.status()).message.contains("raise its limit"));
}

#[test]
fn probes_need_no_token() {
    let mut consortium = Consortium::create(4);
    consortium.banks[0].start();
    let url = consortium.banks[0].url();
    let probe = |path| agent().get(format!("{url}/{path}")).call().unwrap().status().as_u16();
    assert_eq!(["healthz", "readyz"].map(probe), [200, 503]);
    consortium.banks[1..].iter_mut().for_each(Bank::start);
    consortium.banks[0].ready();
    assert_eq!(probe("readyz"), 200);
}
