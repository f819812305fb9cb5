//! The page's report and alarms give no false comfort, in a real browser.

use crate::{browser::Browser, filers::Market, harness::*, page::*};
use serde_json::json;
use std::{
    io,
    net::{Shutdown, TcpListener, TcpStream},
    thread,
};
use tidewater_node::{Client, Config, api::*};
use tidewater_protocol::MAX_SESSIONS;
use tidewater_tables::Unknown;

fn open(bank: &Bank) -> Browser {
    let browser = Browser::open();
    browser.visit(bank);
    browser
}

fn title_has(browser: &Browser, alarm: &str) {
    eventually(alarm, || browser.script("return document.title").to_string().contains(alarm));
}

/// Runs a night with these books. A bank without one files nothing.
fn night(consortium: &Consortium, request: &SessionRequest, books: [Option<&str>; 4]) {
    consortium.approve(request);
    for (bank, rows) in consortium.banks.iter().zip(books) {
        rows.into_iter().for_each(|rows| drop(bank.file(&request.name, rows)));
    }
    consortium.finish(&request.name);
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn a_breach_outlasts_its_holders_absence_and_a_new_catalogue_cures_nothing() {
    let consortium = Consortium::found(4);
    let run = |name, catalogue, last| {
        night(&consortium, &clearing(name, catalogue), [Some(""), Some(""), Some(""), last]);
    };
    let held = Some("acme-fx,200\n");
    run("night-1", CATALOGUE, held);
    run("night-2", CATALOGUE, None);
    run("night-3", CATALOGUE, None);
    let browser = open(&consortium.banks[0]);
    browser.shows("#summary", "Since night-2: 0 new, 0 cured, 2 unconfirmed");
    browser.shows("#notes", "bank-003 counted in night-1 and not here");
    browser.act("#search", "value", "acme-fx");
    browser.shows("#rows", "1 to 1 of 1");
    let found = browser.text("#findings");
    assert!(found.contains("Unconfirmed") && !found.contains("within the limit"), "{found}");

    run("night-4", CATALOGUE, held);
    browser.shows("#newer", "night-4");
    browser.click("#show-newer");
    browser.shows("#summary", "Since night-3: 0 new");
    browser.shows("#findings", "Continuing");

    let moved = CATALOGUE.replace("acme-fx,acme", "acme-fx,bolt").replace(",10\n", ",999\n");
    run("night-5", &moved, held);
    browser.visit(&consortium.banks[0]);
    browser.shows("#summary", "Since night-4: 0 new, 0 cured, 1 regrouped");
    browser.shows("#findings", "Regrouped");
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn a_night_with_none_before_it_says_so_and_its_name_fits() {
    let consortium = Consortium::found(4);
    for name in ["monday", "nightly-clearing-2030-01-31"] {
        consortium.night(&clearing(name, CATALOGUE), "bolt-fx,5\n");
    }
    let browser = open(&consortium.banks[0]);
    browser.shows("#rows", "1 to 2 of 2");
    let fits = "const own = document.querySelector('#night'), free = own.cloneNode(true);
        free.id = ''; own.after(free);
        const fits = own.offsetWidth >= free.offsetWidth; free.remove(); return fits";
    assert_eq!(browser.script(fits), true);
    browser.click("#show option[value=changes]");
    browser.shows("#findings", "There is no earlier night to compare with");
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn a_correction_without_a_receipt_is_an_alarm_and_stays_in_its_nights_report() {
    let mut consortium = with_a_pending_correction(Consortium::found(4));
    let browser = open(&consortium.banks[0]);
    title_has(&browser, "No receipt");
    browser.shows("#sessions .warn", "bank-000: its correction has no receipt");
    assert!(
        is_green(&browser, "#sessions", "bank-001") && !is_green(&browser, "#sessions", "bank-000")
    );
    title_has(&browser, "Stalled");

    consortium.banks[0].stop();
    consortium.banks[1..].iter_mut().for_each(Bank::start);
    consortium.running().for_each(Bank::ready);
    consortium.finish("night");
    consortium.banks[0].start();
    consortium.banks[0].ready();
    consortium.night(&clearing("night-2", CATALOGUE), "bolt-fx,7\n");
    browser.visit(&consortium.banks[0]);
    browser.shows("#findings", "7.00");
    assert!(!browser.text("#report").contains("too late"));
    assert_eq!(browser.script("return document.title"), "bank-000 · Tidewater");
    browser.click("#night option[value=night]");
    browser.shows("#summary .bad", "Revision 2 of bank-000's book came too late");
    browser.shows("#findings", "950.00");
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn rows_that_were_set_aside_spoil_the_all_clear() {
    let consortium = Consortium::found(4);
    consortium.approve(&clearing("night", CATALOGUE));
    let mut file = book("bolt-fx,1\nnew-fx,900\n");
    file.reading.set("unknown", &word(Unknown::SetAside)).unwrap();
    let client = consortium.banks[0].client();
    let version = client.submit_csv("night", &file, None).unwrap().version;
    client.wait_submission("night", version, WAIT).unwrap().receipt.unwrap();
    consortium.banks[1..].iter().for_each(|bank| drop(bank.file("night", "")));
    consortium.finish("night");
    let browser = open(&consortium.banks[0]);
    for part in ["#summary .bad", "#result .bad"] {
        browser.shows(part, "set aside 1 row of its book, with a gross of 900.00");
    }
    browser.shows("#tiles .bad", "Counted in part");
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn one_banks_mistyped_night_does_not_come_before_the_real_one() {
    let consortium = Consortium::found(4);
    let now_s = tidewater_clock::unix().as_secs();
    let timed = |name, ahead_s| SessionRequest {
        cutoff_unix_s: Some(now_s + ahead_s),
        ..clearing(name, CATALOGUE)
    };
    consortium.banks[3].client().approve(&timed("nightly-2003-01-31", 3600)).unwrap();
    let browser = open(&consortium.banks[0]);
    let is_first = |phase| {
        eventually(phase, || {
            browser.text("#tonight").contains("2003") && browser.text("#sessions").contains(phase)
        });
        browser.shows("#tonight", "nightly-2030-01-31");
        assert_eq!(
            ["#tonight h3", "#sessions h3"].map(|it| browser.text(it)),
            ["nightly-2030-01-31"; 2]
        );
    };
    let real = timed("nightly-2030-01-31", 7200);
    consortium.banks[..2].iter().for_each(|bank| drop(bank.client().approve(&real).unwrap()));
    is_first("2 of 3");
    consortium.banks[2].client().approve(&real).unwrap();
    is_first("Receipts");
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn names_keep_their_room_and_direction_and_a_finger_hits_the_controls() {
    let long = "Long name ".repeat(25).trim().to_owned();
    let turned = "acme\u{202e}xf";
    let catalogue = format!("cell,group,limit\n{},{long},1\n{turned},g,1\n", "W".repeat(250));
    let rows = format!("{},-20000000000000.25\n{turned},5\n", "W".repeat(250));
    let consortium = Consortium::found(4);
    consortium.night(&clearing("night", &catalogue), &rows);
    let browser = open(&consortium.banks[0]);
    browser.shows("#findings", "acme\u{fffd}xf");
    browser.shows("#result", "acme\u{fffd}xf");
    assert!(!browser.text("body").contains('\u{202e}'));
    let widths = "return [...document.querySelectorAll('#findings td')]
        .filter((it) => it.textContent.length > 200).map((it) => it.offsetWidth > 600)";
    assert_eq!(browser.script(widths), json!([true, true, true]));
    browser.screenshot("names.png");

    browser.resize(390, 800);
    let small = "return [...document.querySelectorAll('#report :is(button, select, input)')]
        .filter((it) => it.offsetParent && Math.min(it.offsetWidth, it.offsetHeight) < 44).map((it) => it.id)";
    assert_eq!(browser.script(small), json!([]));
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn a_report_passes_over_a_cancelled_night_and_a_change_of_roster() {
    let mut consortium = Consortium::found(4);
    consortium.night(&clearing("night-1", CATALOGUE), "bolt-fx,5\n");
    let browser = open(&consortium.banks[0]);
    consortium.approve(&clearing("night-2", CATALOGUE));
    browser.shows("#sessions", "Receipts");
    consortium.banks[1..].iter().for_each(|bank| bank.client().cancel("night-2").unwrap());
    browser.shows("#notices", "night-2 has ended without a result");

    let new = consortium.successor(consortium.rotated(&[3]));
    consortium.approve_at(0, &new);
    browser.shows("#notices", &format!("Handover to roster {}", &new.id().to_string()[..16]));
    (1..4).for_each(|bank| consortium.approve_at(bank, &new));
    consortium.await_switch(&new);
    browser.shows("#who", &consortium.banks[0].client().status().unwrap().roster.to_string()[..16]);
    consortium.night(&clearing("night-3", CATALOGUE), "bolt-fx,1\n");
    browser.shows("#summary", "Since night-1: 0 new, 2 cured");
    browser.click("#night option[value=night-1]");
    browser.shows("#findings", "5.00");
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn an_abandoned_night_hides_no_report_and_has_none() {
    let mut consortium = Consortium::found(4);
    consortium.night(&clearing("night-1", CATALOGUE), "bolt-fx,5\n");
    consortium.approve(&clearing("night-2", CATALOGUE));
    consortium.running().for_each(|bank| drop(bank.file("night-2", "bolt-fx,1\n")));
    for bank in &mut consortium.banks {
        bank.stop();
        let config = Config { hold: ["night-2".into()].into(), ..bank.folder.config().unwrap() };
        bank.folder.set_config(&config).unwrap();
        bank.start();
        bank.ready();
    }
    let browser = open(&consortium.banks[0]);
    consortium.running().take(3).for_each(|bank| bank.client().cut_off("night-2").unwrap());
    for bank in &consortium.banks[..3] {
        bank.reach("night-2", Milestone::Evaluating);
        bank.client().abandon("night-2", false).unwrap();
        if bank.folder.path() == consortium.banks[0].folder.path() {
            browser.shows("#sessions", "Voting to abandon it: bank-000");
        }
    }
    browser.shows("#tiles .bad", "Abandoned");
    browser.shows("#night", "night-2 (abandoned)");
    browser.shows("#findings", "5.00");
    browser.click("#night option[value=night-2]");
    browser.shows("#summary", "No report: a quorum abandoned");
    assert!(!browser.text("#report").contains("in breach"));
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn a_parked_night_says_what_it_waits_for() {
    let consortium = Consortium::found(4);
    for night in 0..=MAX_SESSIONS {
        consortium.approve(&clearing(&format!("night-{night}"), CATALOGUE));
    }
    let browser = open(&consortium.banks[0]);
    browser.shows("#sessions", "It has given up its stock, and runs once a quorum has filed");
    assert_eq!(browser.text("#sessions").matches("given up its stock").count(), 1);
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn a_filer_that_misses_two_nights_is_named_on_both() {
    let market = Market::open();
    market.file(0, 0, [0, 0, 90_000], 1).unwrap();
    market.finish();
    let consortium = &market.consortium;
    let browser = open(&consortium.banks[0]);
    for (night, before) in [("night-2", "night-1"), ("night-3", "night-2")] {
        market.approve(night, None);
        consortium.running().for_each(|bank| drop(bank.file(night, "")));
        consortium.finish(night);
        browser.shows("#summary", &format!("Since {before}: 0 new, 0 cured, 2 unconfirmed"));
        browser.shows("#notes", "The filer f0 counted in night-1 and not here");
    }
}

/// Passes connections on to a node's port, as a load balancer does.
fn proxy_to(bank: &Bank) -> String {
    let (proxy, node) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), bank.folder.endpoint().unwrap());
    let url = format!("https://{}", proxy.local_addr().unwrap());
    thread::spawn(move || {
        for outer in proxy.incoming().flatten() {
            let Ok(inner) = TcpStream::connect(node) else { continue };
            let back = (inner.try_clone().unwrap(), outer.try_clone().unwrap());
            for (mut from, mut to) in [(outer, inner), back] {
                thread::spawn(move || {
                    drop((io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)))
                });
            }
        }
    });
    url
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn the_page_reaches_a_node_through_tls_and_a_proxy_and_notices_its_end() {
    let mut consortium = Consortium::create(4);
    let folder = consortium.banks[0].folder.clone();
    folder.set_config(&Config { plain: false, ..folder.config().unwrap() }).unwrap();
    consortium.banks.iter_mut().for_each(Bank::start);
    consortium.banks.iter().for_each(Bank::ready);
    consortium.night(&clearing("night", CATALOGUE), "bolt-fx,4321\n");
    let trusted = std::fs::read(folder.path().join("api.crt")).unwrap();
    let url = proxy_to(&consortium.banks[0]);
    let browser = Browser::open();
    browser.open_page(Client::remote(&url, &folder.token().unwrap(), Some(&trusted)).unwrap());
    browser.shows("#findings", "4,321.00");
    browser.click("#csv");
    eventually("the download", || browser.profile.path().join("night-report.csv").exists());
    consortium.banks[0].stop();
    browser.shows("#fault", "No status from the node");
    title_has(&browser, "No answer");
}
