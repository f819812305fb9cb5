//! The status page, in a real browser. `TIDEWATER_SCREENSHOT` names a file for a picture of it.

use crate::harness::*;
use base64::{Engine as _, prelude::BASE64_STANDARD};
use serde_json::{Value, json};
use std::{
    fs,
    net::TcpListener,
    os::unix::fs::MetadataExt,
    process::{Child, Command, Stdio},
};
use tempfile::TempDir;
use tidewater_lies::{Liar, Switch};
use tidewater_node::{Hooks, api::*};
use tidewater_program::library::Disclosure;

/// Headless Chromium, driven through WebDriver.
struct Browser {
    driver: Child,
    url: String,
    profile: TempDir,
}

impl Browser {
    fn open() -> Self {
        let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        let mut driver = Command::new("chromedriver");
        let driver = driver.arg(format!("--port={port}")).stdout(Stdio::null()).spawn().unwrap();
        let (url, profile) = (format!("http://127.0.0.1:{port}"), TempDir::new().unwrap());
        let mut browser = Self { driver, url, profile };
        eventually("the driver starts", || {
            agent().get(format!("{}/status", browser.url)).call().is_ok()
        });
        let profile = format!("--user-data-dir={}", browser.profile.path().display());
        let mut args = vec![
            "--headless",
            "--disable-gpu",
            "--disable-background-networking",
            "--disable-component-update",
            "--hide-scrollbars",
            "--window-size=1280,950",
            &profile,
        ];
        // Chromium's sandbox refuses to run as root.
        args.extend(
            (browser.profile.path().metadata().unwrap().uid() == 0).then_some("--no-sandbox"),
        );
        let options =
            json!({"capabilities": {"alwaysMatch": {"goog:chromeOptions": {"args": args}}}});
        let session = browser.post("session", options);
        browser.url += &format!("/session/{}", session["sessionId"].as_str().unwrap());
        browser
    }

    fn post(&self, path: &str, body: Value) -> Value {
        value(agent().post(format!("{}/{path}", self.url)).send(body.to_string()))
    }

    fn script(&self, script: &str) -> Value {
        self.post("execute/sync", json!({"script": script, "args": []}))
    }

    fn sign_in(&self, token: &str) {
        let found = self.post("element", json!({"using": "css selector", "value": "#token"}));
        let id = found.as_object().unwrap().values().next().unwrap().as_str().unwrap();
        self.post(&format!("element/{id}/value"), json!({"text": format!("{token}\n")}));
    }

    fn text(&self, selector: &str) -> String {
        let text = self.script(&format!("return document.querySelector('{selector}').innerText"));
        text.as_str().unwrap().to_owned()
    }

    fn shows(&self, selector: &str, text: &str) {
        eventually(&format!("{selector} shows {text:?}"), || self.text(selector).contains(text));
    }

    fn screenshot(&self) -> Vec<u8> {
        let picture = value(agent().get(format!("{}/screenshot", self.url)).call());
        BASE64_STANDARD.decode(picture.as_str().unwrap()).unwrap()
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        drop((agent().delete(&self.url).call(), self.driver.kill(), self.driver.wait()));
    }
}

fn value(response: Result<ureq::http::Response<ureq::Body>, ureq::Error>) -> Value {
    let mut response = response.unwrap();
    let mut body: Value =
        serde_json::from_slice(&response.body_mut().read_to_vec().unwrap()).unwrap();
    assert!(response.status().is_success(), "{body}");
    body["value"].take()
}

/// Seven banks after a night in which the sixth lied, and the seventh was down.
fn troubled_consortium(catalogue: &str) -> Consortium {
    let (mut consortium, switch) = (Consortium::create(7), Switch::default());
    let mut hooks = Hooks::default();
    let (how, shared) = ("wrong-openings".parse().unwrap(), switch.clone());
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
    let catalogue = TextFile::new("catalogue.csv", catalogue);
    let program = Program::Clearing { catalogue, disclose: Disclosure::Groups };
    consortium.approve(&SessionRequest { program, ..clearing("clearing-tuesday", "") });
    consortium.running().take(4).for_each(|bank| drop(bank.file("clearing-tuesday", "")));
    consortium.banks[0].reach("clearing-tuesday", Milestone::Stocked);

    let browser = Browser::open();
    browser.post("url", json!({"url": consortium.banks[0].client().url()}));
    browser.sign_in("wrong");
    browser.shows("#fault", "the token is wrong");
    assert!(!browser.text("body").contains("bank-000"));
    browser.sign_in(&consortium.banks[0].folder.token().unwrap());
    browser.shows("#sessions", "4 of 7");
    browser.shows("#sessions", "Bits");
    browser.shows("#result", "Absent: bank-006");
    browser.shows("#peers", "bank-006\tdown");
    browser.shows("#liars", "bank-005");
    assert!(!browser.text("#liars").contains("bank-006"));
    browser.shows("#tiles", "5 sound, 5 needed");
    if let Some(path) = std::env::var_os("TIDEWATER_SCREENSHOT") {
        fs::write(path, browser.screenshot()).unwrap();
    }

    let markup = "<img src=x onerror=alert(1)>";
    let request = clearing("markup", &format!("cell,group,limit\n{markup},g,0\n"));
    consortium.night(&request, &format!("{markup},1\n"));
    browser.shows("#result", markup);
    assert_eq!(browser.script("return document.images.length"), 0);
    let inject = "try { document.body.innerHTML = '<b>' } catch (error) { return error.name }";
    assert_eq!(browser.script(inject), "TypeError");

    consortium.banks[3..5].iter_mut().for_each(Bank::stop);
    consortium.banks[0].client().cut_off("clearing-tuesday").unwrap();
    browser.shows("#notices", "has been stalled");
    browser.shows("#notices", "bank-003, bank-004");
    consortium.banks[0].stop();
    browser.shows("#fault", "No status from the node");
}
