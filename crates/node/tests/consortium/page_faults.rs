//! The page is true and usable on a small screen, with long names and over a connection that drops.

use crate::{browser::Browser, harness::*};
use serde_json::json;
use tidewater_node::{Page, api::*};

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
