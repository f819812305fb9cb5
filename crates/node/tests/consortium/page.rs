//! The status page, in a real browser.

use crate::{browser::Browser, filers::Market, harness::*, orders::order};
use serde_json::json;
use std::{fs, time::Instant};
use tidewater_lies::{Liar, Switch};
use tidewater_node::{Config, Hooks, api::*};
use tidewater_program::library::{Disclosure, clearing_source};

/// Seven banks after a night in which the sixth lied, and the seventh was down.
fn troubled_consortium(catalogue: &str) -> Consortium {
    let mut consortium = Consortium::create(7);
    let switch = Switch::default();
    let mut hooks = Hooks::default();
    let how = "wrong-openings".parse().unwrap();
    let shared = switch.clone();
    hooks.conduct = Some(Box::new(move |engine, identity| {
        Box::new(Liar::new(engine, identity.clone(), how, shared.clone()))
    }));
    consortium.banks[5].start_with(hooks);
    consortium.banks.iter_mut().filter(|bank| bank.node.is_none()).for_each(Bank::start);
    consortium.banks.iter().for_each(Bank::ready);
    consortium.banks[6].stop();
    switch.turn_on();
    let rows: String =
        (0..2000).map(|cell| format!("{},{}\n", name(cell), cell * 37 % 1003)).collect();
    consortium.night(&clearing("clearing-monday", catalogue), &rows);
    consortium
}

fn name(cell: usize) -> String {
    format!("cp-{:03}/{}", cell / 4, ["fx", "rates", "credit", "equity"][cell % 4])
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn the_page_shows_a_troubled_consortium_and_keeps_identifiers_as_text() {
    let rows: String =
        (0..2000).map(|cell| format!("{},cp-{:03},6000\n", name(cell), cell / 4)).collect();
    let catalogue = format!("cell,group,limit\n{rows}");
    let mut consortium = troubled_consortium(&catalogue);
    let program = clearing_job(&catalogue, Some(Disclosure::Groups), None, None);
    consortium.approve(&SessionRequest { program, ..clearing("clearing-tuesday", "") });
    consortium.running().take(4).for_each(|bank| drop(bank.file("clearing-tuesday", "")));
    consortium.banks[0].reach("clearing-tuesday", Milestone::Stocked);

    let browser = Browser::open();
    browser.visit_as(&consortium.banks[0], "wrong");
    browser.shows("#fault", "token is wrong");
    assert!(!browser.text("body").contains("bank-000"));
    browser.visit(&consortium.banks[0]);
    browser.shows("#sessions", "4 of 7");
    let demand = json!(consortium.banks[0].client().status().unwrap().sessions[0].demand);
    let (kind, _) = demand.as_object().unwrap().iter().find(|(_, count)| **count != 0).unwrap();
    browser.shows("#sessions", &(kind[..1].to_uppercase() + &kind[1..].replace('-', " ")));
    browser.shows("#sessions", "Stock of secret random values");
    browser.shows("#result", "Absent: bank-006");
    browser.shows("#peers", "bank-006\tdown");
    browser.shows("#liars", "bank-005");
    assert!(!browser.text("#liars").contains("bank-006"));
    browser.shows("#tiles", "5 sound, 5 needed");
    browser.shows("#summary", "in breach");
    browser.shows("#tonight", "Revision 1");
    browser.resize(1280, 1640);
    browser.screenshot("status.png");
    browser.resize(390, 2600);
    browser.screenshot("phone.png");
    browser.resize(1280, 1750);

    let markup = "<img src=x onerror=alert(1)>";
    let request = clearing("markup", &format!("cell,group,limit\n{markup},g,0\n"));
    consortium.night(&request, &format!("{markup},1\n"));
    browser.shows("#result", markup);
    browser.shows("#findings", markup);
    assert_eq!(browser.script("return document.images.length"), 0);
    let inject = "try { document.body.innerHTML = '<b>' } catch (error) { return error.name }";
    assert_eq!(browser.script(inject), "TypeError");

    // The rarer troubles are added to the node's answer.
    browser.script(
        "const real = window.fetch;
        window.fetch = async (path, options) => {
          const response = await real(path, options);
          if (path !== 'v1/status' || !response.ok) return response;
          const status = { ...await response.json(), interrupted: ['old'], damaged: ['worn'] };
          status.twin_seen_by = ['bank-003'];
          Object.assign(status.sessions[0], { parked: true, abandoning: ['bank-002'] });
          Object.assign(status.peers[1], { blocked_mtu: 1280, refused_votes: { malformed: 2, repeated: 5 } });
          return Response.json(status, response);
        };",
    );
    browser.shows("#notices", "The upgrade interrupted old");
    browser.shows("#notices", "Another node is using this bank's key");
    browser.shows("#notices", "The result of worn is damaged");
    browser.shows("#sessions", "It has given up its stock");
    browser.shows("#sessions", "Voting to abandon it: bank-002");
    browser.shows("#peers", "drops packets of 1280 bytes");
    browser.shows("#peers", "2 malformed");
    assert!(browser.fits("#peers"));
    browser.screenshot("troubles.png");

    consortium.banks[3..5].iter_mut().for_each(Bank::stop);
    consortium.banks[0].client().briefly().cut_off("clearing-tuesday").unwrap_err();
    browser.shows("#notices", "has been stalled");
    browser.shows("#notices", "bank-003, bank-004");
    consortium.banks[0].stop();
    browser.shows("#fault", "No status from the node");
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn a_report_on_200_000_cells_is_searched_paged_and_downloaded() {
    let cell = |at: usize| format!("cp-{:04}/risk-{:02}", at / 100, at % 100);
    let rows = |row: &dyn Fn(usize) -> String| (0..200_000).map(row).collect::<String>();
    let limits =
        rows(&|at| format!("{},cp-{:04},{}\n", cell(at), at / 100, 2_000_000 + at / 100 * 500));
    let mut consortium = Consortium::found(4);
    let catalogue = format!("cell,group,limit\n{limits}");
    let book = |step: usize| rows(&|at| format!("{},{}.25\n", cell(at), at * step % 1_000_003));
    consortium.night(&clearing("night-1", &catalogue), &book(7919));
    consortium.banks[3].stop();
    consortium.night(&clearing("night-2", &catalogue), &book(7907));

    let browser = Browser::open();
    let client = consortium.banks[0].client();
    let grant = Grant { name: "analyst".into(), rights: [Right::Read].into() };
    let report =
        client.report("night-2", &Selection { limit: Some(0), ..Selection::default() }).unwrap();
    assert!(report.matching > 50_000);
    browser.visit_as(&consortium.banks[0], &client.new_token(&grant).unwrap().token);
    browser.shows("#rows", "1 to 15 of");
    browser.shows("#notes", "bank-003 counted in night-1 and not here");
    browser.click("#later");
    browser.shows("#rows", "16 to 30 of");
    browser.screenshot("report.png");
    browser.act("#page", "value", "0\n");
    browser.shows("#rows", "286 to 300 of");
    browser.click("#sort option[value=name]");
    browser.shows("#findings tbody td", "cp-0000");
    browser.act("#search", "value", "CP-0000/risk-99");
    browser.shows("#rows", "1 to 1 of 1");
    browser.shows("#findings", "782,793.25\t39.1%\t2,348,379.75\t33.3%");
    browser.click("#night option:nth-child(2)");
    browser.shows("#findings", "783,981.25");
    for (button, file) in [("#csv", "night-1-report.csv"), ("#workbook", "night-1-report.xlsx")] {
        browser.click(button);
        eventually(file, || browser.profile.path().join(file).exists());
    }
    let csv = fs::read_to_string(browser.profile.path().join("night-1-report.csv")).unwrap();
    assert_eq!(csv.lines().count(), 2);

    browser.post("refresh", json!({}));
    browser.shows("#findings", "783,981.25");
    browser.shows("#rows", "1 to 1 of 1");
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn the_page_counts_the_filers_that_have_filed() {
    let market = Market::open();
    let browser = Browser::open();
    let bank = &market.consortium.banks[0];
    browser.visit(bank);
    browser.shows("#sessions", "Filers");
    browser.shows("#sessions", "0 of 3");
    market.file(0, 1, [500, 0, 1], 1).unwrap();
    browser.shows("#sessions", "1 of 3");
    browser.screenshot("filers.png");
}

/// Makes the page's requests for these paths wait for ever, as a frozen node does.
fn freeze(browser: &Browser, paths: &str) {
    browser.script(&format!(
        "window.real ??= window.fetch;
        window.fetch = (path, options) => !/{paths}/.test(path) ? window.real(path, options) :
          new Promise((_, fail) => options.signal.onabort = () => fail(options.signal.reason));"
    ));
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn nothing_outlives_a_reader_and_a_silent_node_is_noticed() {
    let consortium = Consortium::found(4);
    consortium.night(&clearing("night-1", CATALOGUE), "bolt-fx,4321\n");
    consortium.night(&clearing("night-2", CATALOGUE), "bolt-fx,8765\n");
    let browser = Browser::open();
    let client = consortium.banks[0].client();
    let token = |name: &str, rights: &[Right]| {
        let grant = Grant { name: name.into(), rights: rights.iter().copied().collect() };
        client.new_token(&grant).unwrap().token
    };
    let holds = |text: &str| {
        browser.script(&format!("return document.body.textContent.includes('{text}')")) == true
    };
    browser.visit_as(&consortium.banks[0], &token("analyst", &[Right::Read]));
    browser.shows("#findings", "8,765.00");

    client.revoke_token("analyst").unwrap();
    browser.shows("#fault", "revoked");
    assert!(!holds("8,765") && !holds("night-2"));
    assert_eq!(
        browser.script("return document.querySelector('form, [type=password]')"),
        json!(null)
    );
    browser.visit_as(&consortium.banks[0], &token("wall", &[]));
    browser.shows("#result", "may not do this");
    assert!(!holds("8,765"));
    browser.visit(&consortium.banks[0]);
    browser.shows("#findings", "8,765.00");
    browser.shows("#result", "Counted: 4 of 4");

    let frozen = Instant::now();
    freeze(&browser, "v1");
    browser.click("#night option:nth-child(2)");
    browser.shows("#summary", "Loading night-1");
    assert!(!holds("8,765"));
    browser.shows("#fault", "it does not answer");
    assert!(frozen.elapsed().as_secs() < 10);
    assert!(browser.text("#tiles").contains("No answer") && !holds("Ready"));
    assert_eq!(browser.script("return document.title"), "No answer · bank-000 · Tidewater");
    browser.screenshot("silent.png");
    freeze(&browser, "^$");
    browser.shows("#tiles", "Ready");

    browser.end_page();
    browser.shows("#fault", "Run `tidewater page` again");
    assert!(!holds("night-2"));
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn tonight_is_on_the_first_screen_from_approval_to_a_late_correction() {
    let mut consortium = Consortium::found(4);
    consortium.night(&clearing("night-1", CATALOGUE), "bolt-fx,3\n");
    let browser = Browser::open();
    browser.resize(390, 700);
    browser.visit(&consortium.banks[0]);
    browser.shows("#tonight", "No night is open");

    let cutoff_unix_s = Some(tidewater_clock::unix_ms() / 1000 + 1800);
    let timed = SessionRequest { cutoff_unix_s, ..clearing("timed", CATALOGUE) };
    consortium.banks[1..].iter().for_each(|bank| drop(bank.client().approve(&timed).unwrap()));
    browser.shows("#tonight .bad", "Not approved");
    browser.shows("#tonight", " min");
    browser.shows("#sessions", "Receipts");
    let bottom = "return document.querySelector('#tonight').getBoundingClientRect().bottom";
    assert!(browser.script(bottom).as_f64().unwrap() < 700.0);
    browser.screenshot("tonight.png");
    consortium.banks[1..].iter().for_each(|bank| bank.client().cancel("timed").unwrap());
    browser.shows("#notices", "timed has ended without a result");

    consortium.approve(&clearing("night-2", CATALOGUE));
    browser.shows("#tonight", "Not filed");
    consortium.banks.iter().for_each(|bank| drop(bank.file("night-2", "bolt-fx,950\n")));
    browser.shows("#tonight", "Revision 1");
    consortium.banks[1..].iter_mut().for_each(Bank::stop);
    consortium.banks[0].numbered(2).submit_csv("night-2", &book("bolt-fx,1\n"), None).unwrap();
    browser.shows("#tonight", "the correction does not count yet");
    browser.shows("#notices", "Down or lying: bank-001, bank-002, bank-003");
    // These are the node's answers for a book that was interrupted, and then between the seal and the result.
    browser.script(
        "const real = window.fetch;
        window.fetch = async (path, options) => {
          const response = await real(path, options);
          if (window.isSealed && path.startsWith('v1/status')) {
            const status = await response.json();
            status.sessions.forEach((night) => { night.phase = 'evaluating'; });
            return Response.json(status, response);
          }
          if (!path.endsWith('night-2/book')) return response;
          const book = await response.json();
          return Response.json({ ...book, later: { ...book.later, state: 'late' } }, response);
        };",
    );
    browser.shows("#tonight", "submit revision 2 again");
    browser.script("window.isSealed = true");
    browser.shows("#tonight .bad", "Too late");
    browser.shows("#tonight", "revision 2 does not count");

    consortium.banks[0].stop();
    consortium.banks[1..].iter_mut().for_each(Bank::start);
    consortium.running().for_each(Bank::ready);
    consortium.finish("night-2");
    consortium.banks[0].start();
    browser.visit(&consortium.banks[0]);
    browser.shows("#tiles", "Revision 1 of the book for night-2 counts; revision 2 came too late");
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn a_report_claims_nothing_unknown_and_fits_any_name_and_screen() {
    let mut consortium = Consortium::create(4);
    let wary = &consortium.banks[1].folder;
    wary.set_config(&Config { keep_positions: false, ..wary.config().unwrap() }).unwrap();
    consortium.banks.iter_mut().for_each(Bank::start);
    consortium.banks.iter().for_each(Bank::ready);
    let long = "W".repeat(256);
    let catalogue = format!("{CATALOGUE}{long},{long},1\n");
    consortium.night(&clearing("night-1", &catalogue), &format!("{long},-20000000000000.25\n"));
    let source = clearing_source(Disclosure::Alerts, false).replace("cells.alert", "cells.over");
    let tables = vec![TextFile::new("catalogue.csv", CATALOGUE)];
    let program = Program::Custom {
        read: None,
        source: TextFile::new("job.tw", source),
        tables,
        readers: None,
    };
    consortium.night(&SessionRequest { program, ..clearing("side-job", "") }, "");
    consortium.approve(&clearing(&"w".repeat(64), CATALOGUE));

    let browser = Browser::open();
    browser.visit(&consortium.banks[0]);
    browser.shows("#findings", "-20,000,000,000,000.25");
    for width in [1280, 800, 390, 320] {
        browser.resize(width, 2400);
        browser.screenshot(&format!("long-{width}.png"));
        let fits = "return [document.documentElement, document.querySelector('#findings')]
            .every((part) => part.scrollWidth <= part.clientWidth)
            && [...document.querySelectorAll('progress')].every((bar) => bar.clientWidth > 40)";
        assert_eq!(browser.script(fits), true, "at {width} pixels");
    }
    let table = "document.querySelector('#peers')";
    browser.script(&format!("{table}.focus(); {table}.scrollLeft = 60"));
    consortium.banks[3].stop();
    browser.shows("#peers", "down");
    let place = format!("return [document.activeElement.id, {table}.scrollLeft]");
    assert_eq!(browser.script(&place), json!(["peers", 60]));

    browser.act("#search", "value", "acme-rates");
    browser.shows("#findings", "1 cell within the limit");
    browser.act("#search", "value", "x");
    browser.shows("#findings", "No cell or group");
    browser.click("#night option:nth-child(1)");
    browser.shows("#summary", "This session has no report");
    assert!(!browser.text("#report").contains("in breach"));

    browser.visit(&consortium.banks[1]);
    browser.shows("#summary", "positions in them are unknown");
}

fn token_with(bank: &Bank, rights: &[Right]) -> String {
    let grant = Grant { name: "reader".into(), rights: rights.iter().copied().collect() };
    bank.client().new_token(&grant).unwrap().token
}

/// Whether a part of the page has these words in green.
pub fn is_green(browser: &Browser, part: &str, words: &str) -> bool {
    let script = format!(
        "return [...document.querySelectorAll('{part} .good')]
            .some((own) => own.textContent.includes('{words}'))"
    );
    browser.script(&script) == true
}

/// The first bank has a receipt for `night`, and a correction that no quorum can accept.
pub fn with_a_pending_correction(mut consortium: Consortium) -> Consortium {
    consortium.approve(&clearing("night", CATALOGUE));
    consortium.banks.iter().for_each(|bank| drop(bank.file("night", "bolt-fx,950\n")));
    consortium.banks[1..].iter_mut().for_each(Bank::stop);
    consortium.banks[0].numbered(2).submit_csv("night", &book("bolt-fx,1\n"), None).unwrap();
    consortium
}

fn assert_tonight_is_unknown(browser: &Browser, why: &str) {
    browser.shows("#tonight", why);
    assert!(browser.text("#tonight").contains("Version unknown"));
    assert!(!["Filed", "Accepted", "Version"].iter().any(|own| is_green(browser, "#tonight", own)));
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn a_correction_is_not_shown_as_accepted_by_a_node_that_cannot_tell() {
    let mut consortium = with_a_pending_correction(Consortium::found(4));
    let bank = &mut consortium.banks[0];
    bank.stop();
    bank.start();
    let browser = Browser::open();
    browser.visit(bank);
    assert_tonight_is_unknown(&browser, "the node cannot say which");
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn a_token_without_rights_sees_no_correction_as_accepted_or_counted() {
    let consortium = Consortium::found(4);
    let token = token_with(&consortium.banks[0], &[]);
    let mut consortium = with_a_pending_correction(consortium);
    let browser = Browser::open();
    browser.visit_as(&consortium.banks[0], &token);
    assert_tonight_is_unknown(&browser, "this token may not ask");

    consortium.banks[0].stop();
    consortium.banks[1..].iter_mut().for_each(Bank::start);
    consortium.running().for_each(Bank::ready);
    consortium.finish("night");
    consortium.banks[0].start();
    browser.visit_as(&consortium.banks[0], &token);
    browser.shows("#tiles", "in night; this token may not ask");
    assert!(!is_green(&browser, "#tiles", "ounted"));
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn a_reload_with_a_search_tells_of_a_newer_night() {
    let consortium = Consortium::found(4);
    consortium.night(&clearing("night-1", CATALOGUE), "bolt-fx,4321\n");
    let browser = Browser::open();
    browser.visit(&consortium.banks[0]);
    browser.shows("#findings", "4,321.00");
    browser.act("#search", "value", "bolt");
    consortium.night(&clearing("night-2", CATALOGUE), "bolt-fx,8765\n");
    browser.post("refresh", json!({}));
    browser.shows("#findings", "4,321.00");
    assert_eq!(browser.script("return document.querySelector('#newer').hidden"), false);
    browser.click("#show-newer");
    browser.shows("#findings", "8,765.00");
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn a_new_tab_tells_that_an_orders_last_night_was_cancelled() {
    tells_of_a_cancelled_night("night-2020-01-01");
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn a_cancelled_night_is_the_last_whatever_the_result_before_it_is_called() {
    tells_of_a_cancelled_night("noon-2020-01-01");
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn a_new_tab_tells_of_a_cancelled_night_that_was_approved_by_hand() {
    let consortium = Consortium::found(4);
    consortium.night(&clearing("monday", CATALOGUE), "bolt-fx,3\n");
    consortium.approve(&clearing("tuesday", CATALOGUE));
    let (bank, others) = consortium.banks.split_first().unwrap();
    bank.file("tuesday", "bolt-fx,3\n");
    others.iter().for_each(|other| other.client().cancel("tuesday").unwrap());
    eventually("the night ends", || bank.client().status().unwrap().sessions.is_empty());

    let browser = Browser::open();
    browser.visit(bank);
    browser.shows("#tiles .bad", "No result");
    browser.shows("#tiles", "tuesday: a quorum cancelled it");
    browser.shows("#notices", "tuesday has ended without a result");
    consortium.night(&clearing("wednesday", CATALOGUE), "bolt-fx,3\n");
    browser.shows("#tiles", "in wednesday");
}

fn tells_of_a_cancelled_night(earlier: &str) {
    let consortium = Consortium::found(4);
    consortium.night(&clearing(earlier, CATALOGUE), "bolt-fx,3\n");
    let request = order(tidewater_clock::unix().as_secs() + 590, CATALOGUE, None);
    consortium.running().for_each(|bank| drop(bank.client().set_schedule(&request).unwrap()));
    let bank = &consortium.banks[0];
    let scheduled = || bank.client().status().unwrap().scheduled.unwrap();
    let name = scheduled().name;
    for bank in consortium.running() {
        eventually("the night opens", || {
            let session = bank.client().session(&name);
            matches!(session, Ok(Progress::Running(own)) if own.approved && own.phase == Phase::Open)
        });
    }
    bank.file(&name, "bolt-fx,3\n");
    assert_eq!(scheduled().ended, None);
    consortium.banks[1..].iter().for_each(|bank| bank.client().cancel(&name).unwrap());
    eventually("the night ends", || scheduled().name != name);

    let browser = Browser::open();
    // The second voted to cancel it.
    for bank in &consortium.banks[..2] {
        browser.visit(bank);
        browser.shows(
            "#notices",
            &format!("{name} has ended without a result: a quorum cancelled it"),
        );
        browser.shows("#tiles .bad", "No result");
        assert!(!is_green(&browser, "#tiles", "Counted"));
    }
    consortium.night(&clearing("night-rerun", CATALOGUE), "bolt-fx,3\n");
    browser.shows("#tiles", "in night-rerun");
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn the_time_left_is_never_rounded_up() {
    let consortium = Consortium::found(4);
    let cutoff_unix_s = Some(tidewater_clock::unix().as_secs() + 2 * 3600 + 40 * 60 - 1);
    consortium.approve(&SessionRequest { cutoff_unix_s, ..clearing("timed", CATALOGUE) });
    let browser = Browser::open();
    browser.visit(&consortium.banks[0]);
    browser.shows("#tonight", "In 2 h 3");
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn a_book_that_a_lost_disk_filed_is_shown_in_one_state() {
    let mut consortium = Consortium::found(4);
    consortium.approve(&clearing("night", CATALOGUE));
    let bank = &mut consortium.banks[0];
    bank.file("night", "bolt-fx,950\n");
    bank.stop();
    fs::remove_dir_all(bank.folder.data_path()).unwrap();
    bank.start();
    bank.ready();
    let browser = Browser::open();
    browser.visit(bank);
    browser.shows("#tonight", "a quorum has signed it");
    let tonight = browser.text("#tonight");
    assert!(!["cannot file", "An earlier one", "lost"].iter().any(|own| tonight.contains(own)));
    assert!(["Filed", "Revision 1"].iter().all(|own| is_green(&browser, "#tonight", own)));
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn next_stays_within_the_rows_of_a_search_just_typed() {
    let rows = |row: fn(usize) -> String| (0..40).map(row).collect::<String>();
    let catalogue = format!("cell,group,limit\n{}", rows(|at| format!("c{at},g{at},1\n")));
    let consortium = Consortium::found(4);
    consortium.night(&clearing("night", &catalogue), &rows(|at| format!("c{at},5\n")));
    let browser = Browser::open();
    browser.visit(&consortium.banks[0]);
    browser.shows("#rows", "1 to 15 of 80");
    // Next is clicked while the search's own answer is on its way.
    browser.script(
        "const real = window.fetch;
        window.fetch = (path, options) => {
          if (path.includes('search=c39')) {
            window.fetch = real;
            queueMicrotask(() => document.querySelector('#later').click());
          }
          return real(path, options);
        };",
    );
    browser.act("#search", "value", "c39");
    eventually("the search", || !browser.text("#rows").contains("of 80"));
    assert_eq!(browser.text("#rows"), "1 to 1 of 1");
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn only_the_newest_text_waits_for_a_slow_search() {
    let consortium = Consortium::found(4);
    consortium.night(&clearing("night", CATALOGUE), "acme-fx,200\nbolt-fx,200\n");
    let browser = Browser::open();
    browser.visit(&consortium.banks[0]);
    browser.shows("#rows", "1 to 4 of 4");
    // Each key comes after the page's pause for typing, and no search is answered until the last.
    browser.script(
        "const real = window.fetch;
        window.searches = [];
        const typed = (async () => {
          for (const text of ['b', 'bo', 'bol', 'bolt-']) {
            document.querySelector('#search').value = text;
            document.querySelector('#search').dispatchEvent(new Event('input'));
            await new Promise((done) => setTimeout(done, 300));
          }
        })();
        window.fetch = async (path, options) => {
          const text = new URL(path, location).searchParams.get('search');
          if (text) searches.push(text);
          await typed;
          return real(path, options);
        };",
    );
    browser.shows("#rows", "1 to 1 of 1");
    assert_eq!(browser.script("return searches"), json!(["b", "bolt-"]));
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn an_idle_session_is_stalled_only_since_its_quorum_went() {
    let mut consortium = Consortium::found(4);
    consortium.approve(&clearing("night", CATALOGUE));
    consortium.banks[0].reach("night", Milestone::Stocked);
    let idle = Instant::now();
    let browser = Browser::open();
    browser.visit(&consortium.banks[0]);
    eventually("a spell in which nothing happens", || idle.elapsed().as_secs() >= 12);
    let lost = Instant::now();
    consortium.banks[2..].iter_mut().for_each(Bank::stop);
    const NOTICE: &str = "Session night has been stalled for ";
    browser.shows("#notices", NOTICE);
    let notices = browser.text("#notices");
    let (seconds, _) = notices.split_once(NOTICE).unwrap().1.split_once(" s").unwrap();
    assert!(seconds.parse::<u64>().unwrap() <= lost.elapsed().as_secs(), "{notices}");
}

/// A lying member can propose any time.
#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn a_cut_off_beyond_the_calendar_does_not_stop_the_page() {
    let consortium = Consortium::found(4);
    let cutoff_unix_s = Some(tidewater_clock::unix().as_secs() + 3600);
    let request = SessionRequest { cutoff_unix_s, ..clearing("night", CATALOGUE) };
    consortium.banks[1].client().approve(&request).unwrap();
    let browser = Browser::open();
    let bank = &consortium.banks[0];
    browser.visit(bank);
    browser.shows("#sessions", "night");
    browser.script(
        r#"const real = window.fetch;
        window.fetch = async (...request) => {
          const response = await real(...request);
          return new Response((await response.text()).replace(/"cutoff_unix_s":\d+/g, '"cutoff_unix_s":1e18'), response);
        };"#,
    );
    browser.shows("#tonight", "after the year 9999");
}
