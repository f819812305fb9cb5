//! A real browser. `TIDEWATER_SCREENSHOTS` names a folder for pictures of what it shows.

use crate::harness::*;
use base64::{Engine as _, prelude::BASE64_STANDARD};
use serde_json::{Value, json};
use std::{
    cell::Cell,
    fs,
    os::unix::fs::MetadataExt,
    path::Path,
    process::{Child, Command, Stdio},
};
use tempfile::TempDir;
use tidewater_node::{Client, Page};

/// Headless Chromium, driven through WebDriver.
pub struct Browser {
    driver: Child,
    url: String,
    pub profile: TempDir,
    page: Cell<Option<Page>>,
}

impl Browser {
    pub fn open() -> Self {
        let port = free_address().port();
        let mut driver = Command::new("chromedriver");
        let driver = driver.arg(format!("--port={port}")).stdout(Stdio::null()).spawn().unwrap();
        let url = format!("http://127.0.0.1:{port}");
        let profile = TempDir::new().unwrap();
        let mut browser = Self { driver, url, profile, page: Cell::default() };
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
            "--window-size=1280,1750",
            &profile,
        ];
        // Chromium's sandbox refuses to run as root.
        args.extend(
            (browser.profile.path().metadata().unwrap().uid() == 0).then_some("--no-sandbox"),
        );
        let prefs = json!({"download.default_directory": browser.profile.path()});
        let chrome = json!({"args": args, "prefs": prefs});
        let options = json!({"capabilities": {"alwaysMatch": {"goog:chromeOptions": chrome}}});
        let session = browser.post("session", options);
        browser.url += &format!("/session/{}", session["sessionId"].as_str().unwrap());
        browser
    }

    pub fn post(&self, path: &str, body: Value) -> Value {
        value(agent().post(format!("{}/{path}", self.url)).send(body.to_string()))
    }

    pub fn script(&self, script: &str) -> Value {
        self.post("execute/sync", json!({"script": script, "args": []}))
    }

    /// Clicks on an element, or types into it.
    pub fn act(&self, selector: &str, action: &str, text: &str) {
        let found = self.post("element", json!({"using": "css selector", "value": selector}));
        let id = found.as_object().unwrap().values().next().unwrap().as_str().unwrap();
        self.post(&format!("element/{id}/{action}"), json!({"text": text}));
    }

    pub fn click(&self, selector: &str) {
        self.act(selector, "click", "");
    }

    pub fn text(&self, selector: &str) -> String {
        let text = self.script(&format!("return document.querySelector('{selector}')?.innerText"));
        text.as_str().unwrap_or_default().to_owned()
    }

    pub fn shows(&self, selector: &str, text: &str) {
        eventually(&format!("{selector} shows {text:?}"), || self.text(selector).contains(text));
    }

    /// Opens a bank's page as its owner.
    /// Whether an element needs no scrolling sideways.
    pub fn fits(&self, selector: &str) -> bool {
        let part = format!("const part = document.querySelector('{selector}');");
        self.script(&format!("{part} return part.scrollWidth <= part.clientWidth")) == true
    }

    pub fn visit(&self, bank: &Bank) {
        self.open_page(bank.client());
    }

    /// Opens it with a token's rights.
    pub fn visit_as(&self, bank: &Bank, token: &str) {
        self.open_page(bank.client().with_token(token));
    }

    /// Opens it for whichever node this client reaches.
    pub fn open_page(&self, node: Client) {
        let page = Page::serve(node, 0).unwrap();
        self.post("url", json!({"url": page.url()}));
        self.page.set(Some(page));
    }

    /// Stops serving the page, as the end of its command does.
    pub fn end_page(&self) {
        self.page.take();
    }

    /// Sets the size of the page itself, which may be less than any window's.
    pub fn resize(&self, width: u32, height: u32) {
        let params =
            json!({"width": width, "height": height, "deviceScaleFactor": 1, "mobile": false});
        let command = json!({"cmd": "Emulation.setDeviceMetricsOverride", "params": params});
        self.post("goog/cdp/execute", command);
    }

    /// Cuts the browser off from every network, or lets it back.
    pub fn set_offline(&self, offline: bool) {
        let conditions = json!({"offline": offline, "latency": 0, "throughput": -1});
        self.post("chromium/network_conditions", json!({"network_conditions": conditions}));
    }

    pub fn screenshot(&self, name: &str) {
        let Some(folder) = std::env::var_os("TIDEWATER_SCREENSHOTS") else { return };
        let picture = value(agent().get(format!("{}/screenshot", self.url)).call());
        let picture = BASE64_STANDARD.decode(picture.as_str().unwrap()).unwrap();
        fs::write(Path::new(&folder).join(name), picture).unwrap();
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
