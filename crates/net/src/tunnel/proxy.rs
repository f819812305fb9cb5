//! Connects through an HTTP proxy, with `CONNECT`.

use crate::api::Proxy;
use base64::{Engine, engine::general_purpose::STANDARD};
use std::{sync::Arc, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::Mutex,
    time::{Instant, timeout},
};
use zeroize::Zeroizing;

/// The longest head of a proxy's answer.
const MAX_HEAD: usize = 16 << 10;
/// Credentials that were refused or not given are fetched again after this long, as they may have been
/// changed. Until then they are not tried either, since many failures can lock an account.
const REFETCH: Duration = Duration::from_secs(10);
/// How long one connection waits for the credentials. The command goes on, and a later one uses what it prints.
const FETCHING: Duration = Duration::from_secs(10);

/// The header line with the credentials, or else why there is none to try, and since when.
type Authorization = Result<Zeroizing<String>, (Instant, String)>;

pub(super) struct ProxyClient {
    pub proxy: Proxy,
    authorization: Arc<Mutex<Option<Authorization>>>,
}

impl ProxyClient {
    pub fn new(proxy: Proxy) -> Self {
        Self { proxy, authorization: Arc::default() }
    }

    /// Has the proxy join this connection to `target`.
    pub async fn connect(&self, tcp: &mut TcpStream, target: &str) -> Result<(), String> {
        // The target is on a peer's card, and must not be able to add a line to the request.
        if !target.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._:[]".contains(&byte)) {
            return Err(format!("{target:?} is no host name and port"));
        }
        let proxy = &self.proxy.address;
        let header = timeout(FETCHING, self.header()).await.map_err(|_| {
            let seconds = FETCHING.as_secs();
            format!("proxy_credentials_command takes over {seconds} s; run it by hand to see why")
        })??;
        let request = ["CONNECT ", target, " HTTP/1.1\r\nHost: ", target, "\r\n", &header, "\r\n"];
        let request = Zeroizing::new(request.concat());
        let sent = tcp.write_all(request.as_bytes()).await;
        let status = if sent.is_ok() { read_status(tcp).await } else { None };
        let status = status.ok_or_else(|| format!("the proxy {proxy} gave no answer in HTTP"))?;
        let answered = format!("the proxy {proxy} answered {status}");
        match status {
            200..300 => Ok(()),
            407 if header.is_empty() => {
                Err(format!("{answered} for {target}; set proxy_credentials_command"))
            }
            407 => {
                let cause =
                    format!("{answered}, so it refuses what proxy_credentials_command prints");
                *self.authorization.lock().await = Some(Err((Instant::now(), cause.clone())));
                Err(cause)
            }
            403 => Err(format!("{answered} for {target}; have it allow CONNECT to that address")),
            _ => Err(format!("{answered} for {target}")),
        }
    }

    async fn header(&self) -> Result<Zeroizing<String>, String> {
        let Some(fetch) = self.proxy.credentials.clone() else { return Ok(Zeroizing::default()) };
        let mut kept = self.authorization.clone().lock_owned().await;
        kept.take_if(|kept| kept.as_ref().is_err_and(|(since, _)| since.elapsed() > REFETCH));
        if kept.is_none() {
            // The lock goes with the command, so no second one starts if this caller gives up.
            let fetching = tokio::task::spawn_blocking(move || {
                let header = fetch().map(|credentials| {
                    let encoded = Zeroizing::new(STANDARD.encode(credentials.as_bytes()));
                    Zeroizing::new(["Proxy-Authorization: Basic ", &encoded, "\r\n"].concat())
                });
                *kept = Some(header.map_err(|cause| (Instant::now(), cause)));
                kept
            });
            kept = fetching.await.map_err(|error| error.to_string())?;
        }
        kept.clone().expect("it has just been set").map_err(|(_, cause)| cause)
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
