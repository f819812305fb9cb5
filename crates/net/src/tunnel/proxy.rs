//! Connects through an HTTP proxy, with `CONNECT`.

use super::login::Login;
use crate::api::Proxy;
use std::{sync::Arc, time::Duration};
use tidewater_base::ProxyAnswer;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::Mutex,
    time::{Instant, timeout},
};
use zeroize::Zeroizing;

/// The longest head of a proxy's answer.
const MAX_HEAD: usize = 16 << 10;
/// How long one connection waits for the credentials. The command goes on, and a later one uses what it prints.
const FETCHING: Duration = Duration::from_secs(10);

pub(super) struct ProxyClient {
    pub proxy: Proxy,
    login: Arc<Mutex<Login>>,
}

impl ProxyClient {
    pub fn new(proxy: Proxy) -> Self {
        Self { proxy, login: Arc::default() }
    }

    /// Has the proxy join this connection to `target`.
    pub async fn connect(&self, tcp: &mut TcpStream, target: &str) -> Result<(), String> {
        // The target is on a peer's card, and must not be able to add a line to the request.
        if !target.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._:[]".contains(&byte)) {
            return Err(format!("{target:?} is no host name and port"));
        }
        let proxy = &self.proxy.address;
        let header = timeout(FETCHING, self.header(target)).await.map_err(|_| {
            let seconds = FETCHING.as_secs();
            format!("proxy_credentials_command takes over {seconds} s; run it by hand to see why")
        })??;
        let request = ["CONNECT ", target, " HTTP/1.1\r\nHost: ", target, "\r\n", &header, "\r\n"];
        let request = Zeroizing::new(request.concat());
        let sent = tcp.write_all(request.as_bytes()).await;
        let status = if sent.is_ok() { read_status(tcp).await } else { None };
        let status = status.ok_or_else(|| format!("the proxy {proxy} gave no answer in HTTP"))?;
        let answered = format!("the proxy {proxy} answered {status} for {target}");
        if header.is_empty() && ProxyAnswer::of(status) == ProxyAnswer::WantsLogin {
            return Err(format!("{answered}; set proxy_credentials_command"));
        }
        self.login.lock().await.note(Instant::now(), target, ProxyAnswer::of(status), answered)
    }

    /// The line with the credentials, if there are any and they may be tried for this target.
    async fn header(&self, target: &str) -> Result<Zeroizing<String>, String> {
        let Some(fetch) = self.proxy.credentials.clone() else { return Ok(Zeroizing::default()) };
        let mut login = self.login.clone().lock_owned().await;
        if login.is_to_be_fetched(Instant::now()) {
            // The lock goes with the command, so no second one starts if this caller gives up.
            let fetching = tokio::task::spawn_blocking(move || {
                login.take(fetch(), Instant::now());
                login
            });
            login = fetching.await.map_err(|error| error.to_string())?;
        }
        login.header(Instant::now(), target)
    }
}

/// Reads the head of an answer. In TLS the caller speaks first, so nothing of the tunnel can follow it yet.
async fn read_status(tcp: &mut TcpStream) -> Option<u16> {
    let mut head = Vec::with_capacity(MAX_HEAD);
    while head.len() < MAX_HEAD && tcp.read_buf(&mut head).await.ok()? > 0 {
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut response = httparse::Response::new(&mut headers);
        if response.parse(&head).ok()?.is_complete() {
            return response.code;
        }
    }
    None
}
