//! The command line as an operator meets it: its answers, its exit codes and its refusals.

mod chain;
#[cfg(target_os = "linux")]
mod crowds;
mod desk;
mod filers;
#[cfg(target_os = "linux")]
mod hardships;
mod messages;
mod orders;
mod paths;
mod resources;
mod rosters;
mod tokens;

use desk::Desk;
use serde_json::{Value, json};
use std::{
    fs,
    net::TcpListener,
    os::unix::fs::PermissionsExt,
    path::PathBuf,
    process::{Command, Output},
    time::Duration,
};

#[test]
fn a_book_is_checked_without_a_node() {
    let desk = Desk::new();
    assert_eq!(
        desk.json("check book.csv --catalogue catalogue.csv")["totals"],
        json!([{ "input": "amount", "rows": 2, "left_out": 0, "entries": 2, "net": "1.25", "gross": "1.75" }])
    );
    desk.write("odd.csv", "cell;amount\nx;1.234\n");
    let (code, _, stderr) = desk.run("check odd.csv --catalogue catalogue.csv --json");
    let error: Value = serde_json::from_str(&stderr).unwrap();
    assert_eq!((code, &error["file"], &error["line"]), (Some(2), &json!("odd.csv"), &json!(2)));
    assert!(desk.ok("check odd.csv --catalogue catalogue.csv --decimal comma").contains("1234.00"));
    desk.fails("check missing.csv --catalogue catalogue.csv", 2, "missing.csv: cannot be read");
    desk.fails("check book.csv", 2, "--catalogue");
}

#[test]
fn founding_refuses_what_would_go_wrong_later() {
    let desk = Desk::with_cards();
    let fingerprint = desk.ok("roster fingerprint roster.json");
    let reversed = "roster new --name test d/card.json c/card.json b/card.json a/card.json";
    assert_eq!(
        desk.json(&format!("{reversed} --out again.json"))["fingerprint"],
        fingerprint.trim()
    );
    desk.fails(&format!("{reversed} --out a/card.json"), 2, "exists");
    desk.fails("roster new --name test --out few.json a/card.json", 2, "4 to 256 members");
    desk.fails("-C a init --name a --address host:1", 2, "already holds a bank");
    desk.fails("-C e init --name e --address 0.0.0.0:7400", 2, "other banks can dial");
    desk.ok("-C e init --name e --address e.example:7400 --recovery-secret e.secret");
    desk.fails(&format!("-C e join roster.json --fingerprint {fingerprint}"), 2, "lacks this bank");
    desk.fails("-C a join roster.json --fingerprint 00", 6, "find out why");
    std::fs::create_dir_all(desk.path("e/data/archive")).unwrap();
    desk.fails("-C e node", 2, "no roster.json");
    desk.ok(&format!("-C a join roster.json --fingerprint {fingerprint}"));
    desk.fails("-C a status", 3, "start the node");
    desk.fails("-C a doctor", 6, "node");
    desk.fails("status", 2, "--folder");
    desk.fails("-C a roster change --remove z --out next.json", 2, "no member");
    desk.fails("-C a roster change --out next.json", 2, "nothing changes");
    let next = desk.json("-C a roster change --add e/card.json --out next.json");
    assert_eq!(next["roster"]["predecessor"], fingerprint.trim());
    let next = next["fingerprint"].as_str().unwrap();
    desk.fails(&format!("-C a join next.json --fingerprint {next}"), 4, "roster approve");
}

#[test]
fn doctor_finds_tokens_that_cannot_be_read() {
    let desk = Desk::running();
    desk.write("a/tokens.json", "{\"format\": 1, \"tok");
    desk.fails("-C a doctor", 6, "tokens");
}

#[test]
fn doctor_names_the_peer_that_is_wrong_and_why() {
    let mut desk = Desk::with_cards();
    desk.ok(
        "roster new --name other --out other.json a/card.json b/card.json c/card.json d/card.json",
    );
    // Bank c has made a new key since it sent its card, and runs on that.
    fs::remove_dir_all(desk.path("c/keys")).unwrap();
    desk.ok("-C c rotate-key");
    desk.ok(
        "roster new --name test --out own.json a/card.json b/card.json c/card.json d/card.json",
    );
    for (bank, roster) in [("a", "roster.json"), ("b", "other.json"), ("c", "own.json")] {
        desk.start(bank, roster);
    }
    desk.eventually("-C a doctor", |code, report| {
        let says = |bank, causes: &[&str]| {
            let about = |line: &&str| line.split_whitespace().take(2).eq(["problem", bank]);
            report.lines().filter(about).any(|line| causes.iter().any(|cause| line.contains(cause)))
        };
        code == Some(6)
            && says("b", &["another roster"])
            && says("c", &["link key", "another roster"])
            && says("d", &["does not answer"])
    });
}

#[test]
fn a_night_needs_consent_and_its_result_cannot_be_altered() {
    let desk = Desk::running();
    let approve = "approve night --catalogue catalogue.csv --disclose cells";
    let preview = desk.ok(&format!("-C a {approve} --preview"));
    assert!(
        preview.contains("cells.net") && preview.contains("Nothing is suppressed"),
        "{preview}"
    );
    desk.fails(&format!("-C a {approve}"), 2, "add --yes");
    desk.fails("-C a submit night book.csv", 4, "approve");
    desk.ok(&format!("-C a {approve} --yes"));
    desk.eventually("-C b status", |_, status| status.contains("night by a: "));
    desk.write("own.csv", "cell,group,limit\nx,g,2\ny,g,1\n");
    let terms = desk.ok("-C b terms night --catalogue own.csv --disclose cells --out terms");
    assert!(terms.contains("limit changed (1)\n    x: 2.00 to 1.00"), "{terms}");
    assert!(desk.ok("-C b approve night --proposed-by a --yes").contains("cells.net"));
    desk.each("approve night --catalogue terms/catalogue.csv --disclose cells --yes");
    desk.write("bad.csv", "cell,amount\nx,1\nz,1\n");
    desk.fails("-C a submit night bad.csv", 2, "bad.csv, line 3: unknown cell");
    assert!(desk.ok("-C a check book.csv --session night").contains("gross 1.75"));
    desk.write("days.csv", "key,as_of,usd\nx,1,1.0049\nx,2,9\n");
    let export = "-C a check days.csv --session night --column cell=key --column amount=usd";
    desk.fails(&format!("{export} --round floor"), 2, "no role");
    assert!(desk.ok(&format!("{export} --round floor --where as_of=1")).contains("net 1.00"));
    desk.each("submit night book.csv --timeout 60");
    desk.ok("-C b receipt night --out receipt.json");
    desk.fails("-C a watch night --timeout 0", 5, "still waiting");
    desk.vote("cutoff night");

    let tables = desk.json("-C d result night --wait --timeout 60");
    assert_eq!(tables["cells"]["rows"][1]["net"], "-1.00");
    desk.ok("-C a result night --wait --timeout 60 --out out");
    assert_eq!(desk.ok("-C d result night --table groups"), desk.read("out/groups.csv"));
    assert_eq!(desk.json("-C a results")[0]["name"], "night");
    assert!(desk.ok("-C a report").contains("1 groups and 1 cells; a position in 2"));
    desk.ok("-C a report latest --out report.xlsx");
    assert_eq!(fs::metadata(desk.path("report.xlsx")).unwrap().permissions().mode() & 0o077, 0);
    desk.write("late.csv", "cell,amount\nx,2\n");
    desk.fails("-C a correct night late.csv", 4, "closed");
    assert_eq!(desk.json("-C a submit night book.csv")["state"], "accepted");

    assert!(desk.ok("-C c verify receipt.json").contains("the book of b was accepted"));
    assert_eq!(desk.json("-C c verify out")["kind"], "result");
    desk.ok(
        "roster new --name other --out other.json a/card.json b/card.json c/card.json d/card.json",
    );
    desk.fails("verify out --roster other.json", 6, "another roster");
    for (path, file, old, new, cause) in [
        ("out", "out/cells.csv", "6.00", "6.01", "cells.csv differs"),
        ("out", "out/evidence.json", "[\"600\",", "[\"601\",", "another proposal or outcome"),
        ("out/certificate.json", "out/certificate.json", "night", "other", "signature"),
        ("receipt.json", "receipt.json", "\"bank\": 1", "\"bank\": 2", "signature"),
    ] {
        let original = desk.read(file);
        desk.write(file, &original.replace(old, new));
        desk.fails(&format!("-C c verify {path}"), 6, cause);
        desk.write(file, &original);
    }
}

#[test]
fn a_banks_own_signature_changes_no_public_column() {
    use tidewater_node::api::PrivateProof;
    let desk = Desk::running();
    let program = "input x: integer in 0 .. 99\noutput sums.all[bank]: integer = x + 700\n\
                   private output sums.own[bank]: integer = sum(x, bank) - x\n";
    desk.write("sums.tw", program);
    desk.write("x.csv", "x\n5\n");
    desk.each("approve night --program sums.tw --yes --allow-unaggregated");
    desk.each("submit night x.csv");
    desk.vote("cutoff night");
    desk.ok("-C a result night --wait --out out");
    let folder = tidewater_node::Folder::at(desk.path("a"));
    let identity = folder.identity().unwrap();
    let certificate: tidewater_protocol::Certificate =
        serde_json::from_str(&desk.read("out/certificate.json")).unwrap();
    let sign = |text: String| {
        let tables = [("sums".into(), PrivateProof::digest_of(text.as_bytes()))].into();
        let proof = PrivateProof::sign(&identity, &certificate.statement, tables, None);
        desk.write("out/private.json", &serde_json::to_string(&proof).unwrap());
        desk.write("out/sums.csv", &text);
    };
    let verify = "verify out --roster roster.json";
    sign(desk.read("out/sums.csv"));
    assert_eq!(desk.json(verify)["vouched"], json!(["sums.csv"]));
    sign(desk.read("out/sums.csv").replace("b,705", "b,706"));
    desk.fails(verify, 6, "in a public column");
}

#[test]
fn private_tables_are_kept_private_and_are_verified() {
    let desk = Desk::running();
    let program = "input x: integer in 0 .. 10_000_000_000_000\nlet all = sum(x, bank)\n\
                   output square: integer = all * all\nprivate output own[bank]: integer = all - x\n";
    desk.write("own.tw", program);
    desk.write("x.csv", "x\n1234567890123\n");
    desk.each("approve night --program own.tw --yes");
    desk.each("submit night x.csv --timeout 60");
    desk.vote("cutoff night");
    desk.ok("-C a result night --wait --timeout 60 --out out");
    for path in ["out", "out/own.csv", "out/private.json"] {
        assert_eq!(
            fs::metadata(desk.path(path)).unwrap().permissions().mode() & 0o077,
            0,
            "{path}"
        );
    }

    // Like jq and JavaScript, this reads a large number as a float.
    let evidence: Value = serde_json::from_str(&desk.read("out/evidence.json")).unwrap();
    desk.write("out/evidence.json", &format!("{evidence:#}"));
    desk.ok("-C a receipt night --out out/receipt.json");
    let verify = "verify out --roster roster.json";
    assert!(desk.ok(verify).contains("own.csv matches a's own statement"));
    let mut proof: Value = serde_json::from_str(&desk.read("out/private.json")).unwrap();
    proof["pads"]["seed"] = "00".repeat(32).into();
    desk.write("out/private.json", &proof.to_string());
    assert_eq!(desk.json(verify)["vouched"], json!(["own.csv"]));

    desk.ok("-C a receipt night --proof proof.json");
    desk.write("same.csv", "note;X\r\n;1 234 567 890 123\r\n");
    desk.write("other.csv", "x\n1234567890124\n");
    assert!(desk.ok("-C b verify proof.json --book same.csv").contains("the book of a"));
    desk.fails("-C b verify proof.json --book other.csv", 6, "other figures");
    desk.fails("-C b verify proof.json", 2, "--book");

    desk.write("out/breaches.csv", "invented\n");
    desk.fails(verify, 6, "nothing vouches for breaches.csv");
    fs::remove_file(desk.path("out/breaches.csv")).unwrap();
    fs::remove_file(desk.path("out/own.csv")).unwrap();
    desk.fails(verify, 6, "own.csv differs from what the node of a signed, or is missing");
    desk.write("out/own.csv", "bank,own\na,7\n");
    desk.fails(verify, 6, "own.csv differs");
    fs::remove_file(desk.path("out/private.json")).unwrap();
    desk.fails(verify, 6, "nothing vouches for own.csv");
    assert_eq!(desk.json(&format!("{verify} --certified-only"))["unchecked"], json!(["own.csv"]));
}

#[test]
fn whoever_has_a_stopped_nodes_port_is_sent_nothing() {
    let desk = Desk::new();
    let other = TcpListener::bind("127.0.0.1:0").unwrap();
    desk.ok(&format!(
        "-C a init --name a --address localhost:1 --api {}",
        other.local_addr().unwrap()
    ));
    other.set_nonblocking(true).unwrap();
    desk.fails("-C a submit night book.csv --timeout 1", 3, "a/admin.sock: ");
    assert!(other.accept().is_err());
}

#[test]
#[cfg(target_os = "linux")]
fn a_node_can_dump_no_core() {
    let mut desk = Desk::with_cards();
    desk.start("a", "roster.json");
    desk.eventually("-C a status", |code, _| code == Some(0));
    let limits = fs::read_to_string(format!("/proc/{}/limits", desk.nodes[0].id())).unwrap();
    let core = limits.lines().find(|line| line.starts_with("Max core file size")).unwrap();
    assert_eq!(core.split_whitespace().skip(4).take(2).collect::<Vec<_>>(), ["0", "0"]);
}

#[test]
fn a_cancelled_session_takes_no_book() {
    let desk = Desk::running();
    let cutoff = jiff::Timestamp::UNIX_EPOCH + tidewater_clock::unix() + Duration::from_secs(3600);
    desk.each(&format!("approve night --catalogue catalogue.csv --yes --cutoff {cutoff}"));
    desk.each("watch night --until open --timeout 60");
    desk.vote("cancel night");
    desk.eventually("-C d watch night --timeout 0", |code, _| code == Some(4));
    desk.fails("-C d submit night book.csv", 4, "cancelled");
}

#[test]
fn a_program_is_checked_explained_and_tried() {
    let desk = Desk::new();
    desk.write("auction.tw", &desk.ok("program example auction"));
    assert_eq!(desk.json("program check auction.tw --banks 7")["banks"], 7);
    assert!(desk.ok("program explain auction.tw").contains("price"));
    for (bank, bid) in ["150", "700.25", "300.10", "20"].iter().enumerate() {
        desk.write(&format!("bids/bank-00{bank}.csv"), &format!("bid\n{bid}\n"));
    }
    assert_eq!(desk.json("program dry-run auction.tw bids")["price"]["rows"][0]["price"], "300.10");
    let without = desk.json("program dry-run auction.tw bids --absent bank-001");
    assert_eq!(without["contributors"]["rows"][1]["status"], "absent");
    desk.fails("program dry-run auction.tw bids --absent alder", 2, "no bank of this folder");
    desk.ok("program run auction.tw bids --out real");
    assert_eq!(desk.read("real/bank-002/price.csv"), "price\n300.10\n");

    fs::remove_file(desk.path("bids/bank-001.csv")).unwrap();
    assert_eq!(desk.json("program dry-run auction.tw bids"), without);

    desk.write("clearing.tw", &desk.ok("program example clearing --disclose alerts"));
    assert!(desk.ok("check book.csv --program clearing.tw --table catalogue.csv").contains("1.75"));

    let huge = "input x: integer in 0 .. 1_000_000_000_000_000\nlet s = sum(x, bank)\n\
                output y: integer = s * s * s\n";
    desk.write("huge.tw", huge);
    desk.fails("program check huge.tw", 2, "huge.tw, line 3");
    desk.fails("program dry-run huge.tw bids", 2, "huge.tw, line 3");
}

#[test]
fn a_book_of_several_files_sets_rows_aside_and_meets_its_control_totals() {
    let desk = Desk::new();
    desk.write("catalogue.csv", "cell,group,limit\nx,g,1\n");
    desk.write("a.csv", "cell,side,amount\nx,Long,1\nnew,Long,4\n");
    desk.write("b.csv", "cell,side,amount\nx,Short,8\n");
    let check =
        "check a.csv b.csv --catalogue catalogue.csv --negate side=Short --unknown set-aside";
    let totals = desk.json(&format!("{check} --rejects r.csv --expect-rows 3 --expect-net -3"));
    assert_eq!(totals["totals"][0]["net"], "-7.00");
    assert_eq!(desk.read("r.csv"), "cell,amount,file,line\nnew,4.00,a.csv,3\n");
    desk.write("layout.txt", "currency = USD\ngross = 1..99\nunknown = set-aside\nignore = side\n");
    desk.json("check a.csv --catalogue catalogue.csv --layout layout.txt --rejects by-layout.csv");
    assert_eq!(desk.read("by-layout.csv"), desk.read("r.csv"));
    desk.fails(&format!("{check} --expect-net 3"), 2, "differ from --expect-net");
    desk.fails(&format!("{check} --rejects ./b.csv"), 2, "would overwrite");
}

#[test]
fn groups_that_look_alike_are_refused_unless_they_are_allowed() {
    let desk = Desk::new();
    desk.write("catalogue.csv", "cell,group,limit\nx,g,1\ny,G,1\n");
    desk.fails("check book.csv --catalogue catalogue.csv", 2, "--allow-lookalikes");
    let (code, _, stderr) = desk.run("check book.csv --catalogue catalogue.csv --allow-lookalikes");
    assert!(code == Some(0) && stderr.contains(r#""g" and group "G" look alike"#), "{stderr}");
}

#[test]
fn the_banks_binary_holds_no_lab_and_says_where_to_get_one() {
    let desk = Desk::new();
    let holds_a_lie = |binary: &std::path::Path| {
        fs::read(binary).unwrap().windows(20).any(|text| text == b"inconsistent-dealing")
    };
    let installed = PathBuf::from(env!("CARGO_BIN_EXE_tidewater"));
    assert!(!holds_a_lie(&installed) && holds_a_lie(&installed.with_file_name("tidewater-lab")));
    desk.ok("lab generate books --banks 4 --cells 10");

    let elsewhere = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let alone = elsewhere.path().join("tidewater");
    fs::hard_link(&installed, &alone).unwrap();
    let Output { status, stderr, .. } = Command::new(alone).arg("demo").output().unwrap();
    let stderr = String::from_utf8(stderr).unwrap();
    assert!(status.code() == Some(1) && stderr.contains("cargo install"), "{stderr}");
}

#[test]
fn a_reading_token_reaches_the_node_by_url_and_cannot_file() {
    let desk = Desk::running();
    desk.ok("-C a token new analyst --allow read --out analyst.token");
    let remote =
        format!("--url http://{} --token-file analyst.token", desk.read("a/endpoint").trim());
    assert_eq!(desk.json(&format!("{remote} status"))["bank"], "a");
    desk.fails(&format!("{remote} submit night book.csv"), 4, "the right `file`");
    let refusal = &desk.json(&format!("{remote} audit --last 1"))[0];
    assert_eq!((&refusal["who"], &refusal["status"]), (&json!("analyst"), &json!(403)));
    desk.ok("-C a token revoke analyst");
    desk.fails(&format!("{remote} status"), 4, "Bearer");
}

#[test]
fn init_may_be_repeated_and_finishes_one_that_was_cut_short() {
    let desk = Desk::new();
    let init = "-C a init --name a --address a.example:7400 --recovery-secret a.secret";
    desk.ok(init);
    for unwritten in ["card.json", "release", "keys/recovery.pub"] {
        std::fs::remove_file(desk.path(&format!("a/{unwritten}"))).unwrap();
    }
    let card = desk.json(init)["card"].clone();
    desk.write("a/node.toml", &desk.read("a/node.toml").replace("1000", "500"));
    let files = || {
        ["card.json", "node.toml", "token", "release", "keys/recovery.pub"]
            .map(|it| desk.read(&format!("a/{it}")))
    };
    let before = (files(), desk.list("a/keys"));
    assert_eq!(desk.json(init)["card"], card);
    desk.fails(&format!("{init} --api 127.0.0.1:7401"), 2, "with another --api");
    desk.fails(&init.replace("--name a", "--name b"), 2, "with another --name");
    assert_eq!((files(), desk.list("a/keys")), before);
}
