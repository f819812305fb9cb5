//! A filer's commands, as `docs/guides/filers.md` gives them.

use crate::Desk;
use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    thread,
};

#[test]
fn a_filer_files_by_the_manual_and_reads_no_book_for_terms_that_no_quorum_signed() {
    let mut desk = Desk::with_cards();
    let listen = tidewater_ports::free_address();
    desk.write(
        "a/node.toml",
        &format!("{}\n[filers]\nlisten = \"{listen}\"\n", desk.read("a/node.toml")),
    );
    for bank in ["a", "b", "c", "d"] {
        desk.start(bank, "roster.json");
    }
    let fingerprint = desk.ok("roster fingerprint roster.json");
    let init = format!(
        "filer init fund --roster {fingerprint} --prefix ni --disclose cells --layout layout.txt"
    );
    desk.write("register.csv", &desk.ok(&format!("-C fund {init}")));
    desk.fails(&format!("-C fund {init}"), 2, "already holds a filer");
    for bank in ["a", "b", "c", "d"] {
        desk.eventually(&format!("-C {bank} status"), |code, _| code == Some(0));
    }
    desk.each(
        "approve night --catalogue catalogue.csv --register register.csv --disclose cells --yes",
    );

    let submit =
        format!("-C fund filer submit book.csv --via http://{listen} --session night --timeout 60");
    assert!(desk.ok(&submit).contains("Revision 1 of this filer's book is accepted for night."));
    desk.fails(&submit.replace(" --session night", ""), 2, "name the night with --session");
    desk.fails(
        &submit.replace("night --timeout 60", "night-2 --timeout 1"),
        3,
        "has not opened yet",
    );
    desk.write("other.csv", "cell,amount\nx,2\n");
    desk.fails(&submit.replace("book.csv", "other.csv"), 4, "--revision 2");
    let correct = |book: &str, option: &str| submit.replace("book.csv", book) + option;
    desk.ok(&correct("other.csv", " --replace"));
    desk.ok(&correct("book.csv", " --revision 20300131"));
    desk.fails(&correct("other.csv", " --replace --json"), 4, r#""error":"taken""#);
    desk.fails(&correct("other.csv", " --replace --json"), 4, r#""revision":20300131"#);
    assert!(!desk.ok("-C fund filer verify night").contains("counted"));
    assert!(desk.ok("-C fund filer verify night --book book.csv").contains("these figures"));
    desk.fails("-C fund filer verify night --book other.csv", 6, "other figures");
    desk.eventually("-C b status", |_, status| status.contains("1 of 1 filers"));
    desk.ok("-C b terms night --out terms");
    assert_eq!(desk.read("terms/register.csv"), desk.read("register.csv"));

    desk.each("submit night book.csv --timeout 60");
    desk.vote("cutoff night");
    desk.ok("-C c result night --wait --timeout 60 --out out");
    assert_eq!(desk.read("out/filers.csv"), "filer,status\nfund,counted\n");
    assert!(desk.read("out/cells.csv").contains(",7.50,"), "five books of 1.50");
    desk.ok("-C c verify out");
    assert!(desk.ok("-C c report").contains("a position in "));
    let counted = "Revision 20300131 of this filer's book counted in night.";
    desk.eventually(&correct("book.csv", " --revision 20300131"), |_, text| text.contains(counted));
    desk.fails(&correct("other.csv", " --revision 20300132"), 4, "too late");
    fs::remove_file(desk.path("fund/nights/night/receipt.json")).unwrap();
    assert!(desk.ok("-C fund filer verify night --book book.csv").contains(counted));
    desk.fails("-C fund filer verify night --book other.csv", 6, "other figures");
    let proof = desk.read("fund/nights/night/proof.json");
    desk.write("fund/nights/night/proof.json", &proof.replace("20300131", "20300132"));
    desk.fails("-C fund filer verify night", 6, "no valid receipt or proof");

    // A listener that offers the same night with one signature too few.
    let kept: serde_json::Value =
        serde_json::from_str(&desk.read("fund/nights/night/opened.json")).unwrap();
    let mut night = kept["offered"].clone();
    night["opened"]["signatures"].as_array_mut().unwrap().truncate(2);
    let offer = serde_json::json!({ "terms": [{ "roster": kept["roster"], "succession": null }], "nights": [night] });
    fs::remove_file(desk.path("fund/nights/night/opened.json")).unwrap();
    let liar = TcpListener::bind("127.0.0.1:0").unwrap();
    let via = liar.local_addr().unwrap();
    thread::spawn(move || {
        for mut stream in liar.incoming().flatten() {
            BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
            write!(stream, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{offer}").unwrap();
        }
    });
    desk.fails(
        &format!(
            "-C fund filer submit unreadable.csv --via http://{via} --session night --timeout 0"
        ),
        6,
        "does not hold",
    );
}
