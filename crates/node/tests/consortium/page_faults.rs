//! The page is true and usable on a small screen, with long names and over a connection that drops.

use crate::{
    browser::Browser,
    control::{impose, secret_of, two_persons},
    harness::*,
};
use serde_json::json;
use tidewater_node::{Client, Page, api::*};
use tidewater_program::library::Disclosure;

/// Whether the top of an element is on the screen.
fn is_in_view(browser: &Browser, selector: &str) -> bool {
    let top = format!("document.querySelector('{selector}').getBoundingClientRect().top");
    browser.script(&format!("return {top} >= 0 && {top} < innerHeight / 2")) == true
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn a_report_gives_the_real_breaches_and_finds_any_cell_by_a_plain_name() {
    let long = |cell| format!("Landesbank_und_Girozentrale_Nummer_{cell:03}");
    let rows = (0..40).map(|cell| format!("{0},{0},10\n", long(cell)));
    let catalogue = format!("cell,group,limit\n{}Société/fx,quiet,500\n", String::from_iter(rows));
    let book = |cells| {
        let rows = (0..cells).map(|cell| format!("{},-1000000000000.25\n", long(cell)));
        String::from_iter(rows) + "Société/fx,12.34\n"
    };
    let consortium = Consortium::found(4);
    for (name, cells) in [("night-1", 40), ("night-2", 20)] {
        let mut request = clearing(name, &catalogue);
        if let Program::Clearing { currency, .. } = &mut request.program {
            *currency = Some("EUR".into());
        }
        consortium.night(&request, &book(cells));
    }
    let browser = Browser::open();
    browser.resize(1024, 700);
    browser.visit(&consortium.banks[0]);
    browser.shows("#summary", "20 groups and 20 cells are in breach");
    browser.shows("#summary", "Amounts are in EUR");
    browser.shows("#rows", "1 to 15 of 80");
    assert!(browser.fits("#findings"));

    browser.click("#show option[value=current]");
    browser.shows("#rows", "1 to 15 of 40");
    browser.click("#later");
    browser.shows("#rows", "16 to 30 of 40");
    assert!(is_in_view(&browser, "#findings tbody tr"));

    browser.act("#search", "value", "SOCIETE");
    browser.shows("#findings", "Société/fx");
    let found = browser.text("#findings");
    assert!(found.contains("500.00") && found.contains("12.34"), "{found}");
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn a_stall_comes_first_and_no_correction_is_promised_after_the_cut_off() {
    let mut consortium = Consortium::found(4);
    consortium.approve(&clearing("cancelled", CATALOGUE));
    let browser = Browser::open();
    browser.resize(390, 700);
    browser.visit(&consortium.banks[0]);
    browser.shows("#sessions", "Receipts");
    consortium.running().for_each(|bank| drop(bank.client().cancel("cancelled")));
    browser.shows("#notices", "cancelled has ended without a result");
    consortium.night(&clearing("later", CATALOGUE), "");
    eventually("the notice goes", || !browser.text("#notices").contains("cancelled"));

    let cutoff_unix_s = Some(tidewater_clock::unix().as_secs() + 3000);
    for name in ["first", "second"] {
        consortium.approve(&SessionRequest { cutoff_unix_s, ..clearing(name, CATALOGUE) });
    }
    consortium.banks[0].file("first", "");
    browser.shows("#tonight", "it can still be corrected");
    consortium.banks[2..].iter_mut().for_each(Bank::stop);
    browser.shows("#notices .bad", "bank-002");
    assert!(is_in_view(&browser, "#notices .bad"));

    // The node's answer then says that an hour has passed.
    browser.script(
        "const real = window.fetch;
        window.fetch = async (path, options) => {
          const response = await real(path, options);
          if (path !== 'v1/status' || !response.ok) return response;
          const status = await response.json();
          return Response.json({ ...status, now_unix_ms: status.now_unix_ms + 3600000 }, response);
        };",
    );
    browser.shows("#tonight", "Passed");
    assert!(!browser.text("#tonight").contains("corrected"));
    consortium.banks[0].stop();
    browser.shows("#fault", "it is not running");
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn the_page_outlasts_a_lost_connection_and_believes_nobody_who_takes_its_port() {
    let consortium = Consortium::found(4);
    let (bank, port) = (&consortium.banks[0], free_address().port());
    let page = Page::serve(bank.client(), port).unwrap();
    assert!(page.url().contains(&format!(":{port}/")));
    let browser = Browser::open();
    browser.post("url", json!({"url": page.url().trim_end_matches('/')}));
    browser.shows("#tiles", "Ready");

    browser.set_offline(true);
    browser.shows("#fault", "this browser is offline");
    browser.set_offline(false);
    browser.shows("#tiles", "Ready");

    // This is a true status, from someone who lacks the seal.
    let status = json!(bank.client().status().unwrap());
    browser.script(&format!("window.fetch = async () => Response.json({status})"));
    browser.shows("#fault", "This page has ended");
    assert!(!browser.text("body").contains("bank-000"));
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn a_blank_flag_is_marked_and_names_are_found_and_sorted_as_they_are_typed() {
    let rows =
        ["Straße", "acme", "Ørsted", "Łódź", "Işık"].map(|name| format!("{name}/fx,{name},500\n"));
    let catalogue = format!("cell,group,limit\n{}", rows.concat());
    let mut request = clearing("night", &catalogue);
    request.program = clearing_job(&catalogue, Some(Disclosure::Groups), dollars(), None);
    if let Program::Clearing { concentrated_above, .. } = &mut request.program {
        *concentrated_above = Some("100.00".parse().unwrap());
    }
    let consortium = Consortium::found(4);
    consortium.night(&request, "acme/fx,120\n");
    let browser = Browser::open();
    browser.visit(&consortium.banks[0]);
    browser.shows("#summary", "in breach");
    browser.act("#search", "value", "strasse");
    browser.shows("#findings", "Straße/fx");
    assert!(!browser.text("#findings").contains("has no rows"));

    browser.click("#show option[value=groups]");
    browser.click("#sort option[value=name]");
    let retype = |text: &str| {
        let input = "document.querySelector('#search')";
        browser.script(&format!(
            "{input}.value = '{text}'; {input}.dispatchEvent(new Event('input'))"
        ));
    };
    for (typed, name) in [("orsted", "Ørsted"), ("lodz", "Łódź"), ("isik", "Işık"), ("", "acme")]
    {
        retype(typed);
        browser.shows("#findings tbody tr", name);
    }
    browser.shows("#findings tbody tr:last-child", "Straße");
    browser.shows("#findings tbody tr:last-child", "Concentration not shown");
    assert!(!browser.text("#findings tbody tr").contains("Concentration"));
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn each_card_says_what_would_change_and_gives_a_command_that_works() {
    let mut consortium = Consortium::found(4);
    let noon = (tidewater_clock::unix().as_secs() / 86_400 + 2) * 86_400 + 43_200;
    for (bank, cutoff) in [(0, None), (1, Some(noon)), (2, Some(noon + 3600))] {
        let request = SessionRequest { cutoff_unix_s: cutoff, ..clearing("night", CATALOGUE) };
        consortium.banks[bank].client().approve(&request).unwrap();
    }
    consortium.banks[1].client().approve(&clearing("unwanted", CATALOGUE)).unwrap();
    let secret = secret_of(&consortium.banks[0], "anna", "anna");
    impose(&mut consortium.banks[0], two_persons());
    let (bank, browser) = (&consortium.banks[0], Browser::open());
    browser.resize(1280, 800);
    browser.visit(bank);
    for text in ["12:00:00 UTC", "13:00:00 UTC", "--revision 2"] {
        browser.shows("#proposals", text);
    }
    let top = |part| format!("document.querySelector('{part}').offsetTop");
    assert_eq!(browser.script(&format!("return {} < {}", top("#tiles"), top("#awaiting"))), true);

    drop(bank.client().cancel("unwanted"));
    browser.shows("#tonight", "Cancelled");
    let anna = Client::for_token(&bank.folder, &secret);
    assert_eq!(code(anna.approve(&clearing("later", CATALOGUE))), Code::Unconfirmed);
    let details = bank.client().confirmations().unwrap().remove(0).details;
    // The page shows a run of spaces as one.
    let words = Vec::from_iter(details.lines().next().unwrap().split_whitespace());
    browser.shows("#proposals", &words.join(" "));
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
#[should_panic(expected = "known issue 282")]
fn the_page_comes_back_after_its_tunnel_has_been_down_for_a_while() {
    let consortium = Consortium::found(4);
    let browser = Browser::open();
    browser.visit(&consortium.banks[0]);
    browser.shows("#tiles", "Ready");
    browser.script(
        "window.real = fetch; window.fetch = async () => { throw new TypeError('refused'); }",
    );
    eventually("the end", || browser.text("#fault").contains("has ended"));
    browser.script("window.fetch = window.real");
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert!(browser.text("#tiles").contains("Ready"), "known issue 282");
}
