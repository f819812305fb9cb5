//! What the API refuses, on a node that has no peers.

use crate::{
    filers::{anywhere, listen},
    harness::*,
    keys::{certify, with_tls},
};
use serde_json::Value;
use std::{
    io::{Read, Write},
    net::TcpStream,
    time::{Duration, Instant},
};
use tidewater_node::{FilersConfig, Tls, api::*};

fn lone_node() -> Consortium {
    let mut consortium = Consortium::create(4);
    consortium.banks[0].start();
    consortium
}

fn call(bank: &Bank, method: &str, path: &str, token: &str, body: &str) -> (u16, Value) {
    let request = ureq::http::Request::builder()
        .method(method)
        .uri(format!("{}{path}", bank.url()))
        .header("authorization", format!("Bearer {token}"));
    let mut response = agent().run(request.body(body).unwrap()).unwrap();
    assert!(response.headers().contains_key("content-security-policy"));
    let body = response.body_mut().read_to_vec().unwrap();
    (response.status().as_u16(), serde_json::from_slice(&body).unwrap())
}

fn references(value: &Value) -> Vec<&str> {
    match value {
        Value::Array(items) => items.iter().flat_map(references).collect(),
        Value::Object(fields) => {
            let own = fields.get("$ref").and_then(Value::as_str);
            fields.values().flat_map(references).chain(own).collect()
        }
        _ => Vec::new(),
    }
}

#[test]
fn every_endpoint_is_described_in_full_and_needs_the_token() {
    let consortium = lone_node();
    let bank = &consortium.banks[0];
    let manual = include_str!("../../../../docs/reference/endpoints.md");
    let token = bank.folder.token().unwrap();
    let (_, description) = call(bank, "GET", "/v1/openapi.json", "none", "");
    for reference in references(&description) {
        assert!(description.pointer(&reference[1..]).is_some(), "{reference}");
    }
    let paths = description["paths"].as_object().unwrap();
    assert!(paths.contains_key("/v1/status"));
    for (path, operations) in paths {
        for method in operations.as_object().unwrap().keys().map(|method| method.to_uppercase()) {
            assert!(manual.contains(&format!("`{method} {path}`")), "{method} {path}");
            for wrong in ["none", &token[1..], &format!("{token}0")] {
                let (status, problem) =
                    call(bank, &method, &path.replace(['{', '}'], ""), wrong, "");
                assert_eq!((status, problem["code"].as_str()), (401, Some("unauthorized")));
            }
        }
    }
}

#[test]
fn every_refusal_is_json() {
    let mut consortium = Consortium::found(4);
    let bank = &consortium.banks[0];
    let token = consortium.banks[0].folder.token().unwrap();
    for (method, path, body, status, code) in [
        ("GET", "/v1/nothing", "", 404, "not-found"),
        ("PUT", "/v1/status", "", 405, "not-found"),
        ("GET", "/v1/status?until=soon", "", 400, "invalid"),
        ("GET", "/v1/status?wait_s=NaN", "", 400, "invalid"),
        ("GET", "/v1/results?wait_s=301", "", 400, "invalid"),
        ("GET", "/v1/sessions/a/submissions/x", "", 400, "invalid"),
        ("POST", "/v1/sessions", "{", 400, "invalid"),
    ] {
        let (got, problem) = call(bank, method, path, &token, body);
        assert_eq!((got, problem["code"].as_str()), (status, Some(code)), "{method} {path}");
    }

    let mut stream = TcpStream::connect(bank.folder.endpoint().unwrap()).unwrap();
    stream.set_read_timeout(Some(WAIT)).unwrap();
    let headers = format!("authorization: Bearer {token}\r\ncontent-length: {}", MAX_BODY + 1);
    write!(stream, "POST /v1/sessions HTTP/1.1\r\nhost: node\r\n{headers}\r\n\r\n").unwrap();
    let mut answer = [0; 12];
    stream.read_exact(&mut answer).unwrap();
    assert_eq!(&answer, b"HTTP/1.1 413");

    consortium.banks.iter_mut().for_each(Bank::stop);
    let bank = &mut consortium.banks[0];
    bank.start();
    let (got, problem) = call(bank, "POST", "/v1/sessions/a/cutoff", &token, "");
    assert_eq!((got, problem["code"].as_str()), (503, Some("unavailable")));
}

#[test]
fn a_bad_proposal_is_refused_with_its_cause() {
    let consortium = lone_node();
    let client = consortium.banks[0].client();
    let why = |request| refusal(client.preview(&request)).message;
    assert!(why(clearing("a/b", CATALOGUE)).contains("name"));
    assert!(
        why(clearing("a", "cell,group,limit\nx,g,1\nx,g,2\n")).contains("catalogue.csv, line 3")
    );
    for cutoff in [1, u64::MAX] {
        let request = SessionRequest { cutoff_unix_s: Some(cutoff), ..clearing("a", CATALOGUE) };
        assert!(why(request).contains("cut-off"));
    }
    let program = Program::Custom {
        read: None,
        source: TextFile::new("p.tw", "\n?"),
        tables: Vec::new(),
        readers: None,
    };
    assert!(why(SessionRequest { program, ..clearing("a", "") }).contains("line 2"));
}

#[test]
fn a_preview_refuses_groups_that_look_alike_or_warns_of_allowed_ones() {
    let consortium = lone_node();
    let client = consortium.banks[0].client();
    let unallowed = client.preview(&clearing("a", "cell,group,limit\nx,acme,1\ny,ACME,1\n"));
    assert!(refusal(unallowed).message.contains("--allow-lookalikes"));
    let warnings = |catalogue: &str| {
        let mut request = clearing("a", catalogue);
        if let Program::Clearing { allow_lookalikes, .. } = &mut request.program {
            *allow_lookalikes = true;
        }
        client.preview(&request).unwrap().warnings
    };
    assert_eq!(warnings(CATALOGUE), [""; 0]);
    assert_eq!(
        warnings("cell,group,limit\nx,acme,1\ny,ACME,1\n"),
        [r#"group "acme" and group "ACME" look alike, but count as two"#]
    );
    let twins: String = (0..50).map(|i| format!("x{i},g{i},1\ny{i},G{i},1\n")).collect();
    assert_eq!(warnings(&format!("cell,group,limit\n{twins}")).len(), 10);
}

/// Some metrics exist only if the node has certificates.
fn lone_node_with_certificates() -> Consortium {
    let mut consortium = Consortium::create(4);
    certify(&consortium.banks[0].folder, "127.0.0.1", [2000, 2200]);
    let tls = Some(Tls { certificate: "api.crt".into(), key: "api.key".into() });
    listen(&consortium.banks[0], FilersConfig { tls, ..anywhere() });
    drop(with_tls(&mut consortium.banks[0]));
    consortium
}

#[test]
fn golden_page_of_metrics_is_current() {
    let consortium = lone_node_with_certificates();
    let client = consortium.banks[0].client();
    eventually("the engine runs", || client.metrics().unwrap().contains("tidewater_turns_total"));
    let metrics = client.metrics().unwrap();
    let described =
        |prefix| metrics.lines().filter_map(move |line| line.strip_prefix(prefix)?.split_once(' '));
    let mut rows: Vec<_> = described("# HELP ")
        .zip(described("# TYPE "))
        .map(|((name, help), (_, kind))| [format!("`{name}`"), kind.into(), help.into()])
        .collect();
    rows.sort();
    tidewater_golden::page(
        "metrics",
        &tidewater_golden::markdown_table(["Metric", "Type", "Meaning"], rows),
    );
}

#[test]
fn a_lone_node_says_whom_it_waits_for() {
    let consortium = lone_node_with_certificates();
    let client = consortium.banks[0].client();
    let wait = Duration::from_secs(11);
    let start = Instant::now();
    let status = client.wait_status(Readiness::Active, wait).unwrap();
    assert!(start.elapsed() >= wait);
    assert_eq!((status.readiness, status.margin), (Readiness::Founding, -2));
    assert_eq!(status.stall.unwrap().waiting_for, ["bank-001", "bank-002", "bank-003"]);

    let manual = include_str!("../../../../docs/reference/metrics.md");
    let metrics = client.metrics().unwrap();
    assert!(metrics.contains("\ntidewater_peer_up{peer=\"bank-001\"} 0\n"));
    let rules = include_str!("../../../../deploy/alerts.yml");
    for name in
        rules.split([' ', '\n', '(', ')', '[']).filter(|word| word.starts_with("tidewater_"))
    {
        assert!(metrics.contains(&format!("# TYPE {name} ")), "{name}");
    }
    for name in metrics.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next()) {
        assert!(manual.contains(&format!("`{name}`")), "{name}");
    }
}
