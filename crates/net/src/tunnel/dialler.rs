//! Dials a door, and makes a request there.

use super::{
    proxy::ProxyClient,
    stream::{self, OPENING, Tunnel},
    wire::{Hello, Offer, Reply, Request},
};
use crate::api::Proxy;
use ed25519_dalek::SigningKey;
use futures_util::future::select_ok;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::{
    net::{TcpStream, lookup_host},
    time::{sleep, timeout},
};

/// How long TCP may take to connect. It tries four times in that time.
const CONNECTING: Duration = Duration::from_secs(8);
/// Each further address of a name is tried this much later than the one before.
const STAGGER: Duration = Duration::from_millis(500);

/// A door, as a caller knows it.
#[derive(Clone, Copy)]
pub(super) struct Destination<'a> {
    pub address: &'a str,
    /// The member that it belongs to, unless it is this bank's own gateway.
    pub owner: Option<&'a str>,
}

pub(super) struct Dialler {
    proxy: Option<ProxyClient>,
    /// The congestion control that the last connection got.
    pub congestion_control: Mutex<Option<String>>,
}

impl Dialler {
    pub fn new(proxy: Option<Proxy>) -> Self {
        Self { proxy: proxy.map(ProxyClient::new), congestion_control: Mutex::default() }
    }

    /// Returns the tunnel once the door has admitted it, or else a cause for an operator to read. An
    /// `offer` is sent without waiting for that, which saves a round trip.
    pub async fn open(
        &self,
        door: Destination<'_>,
        secret: &SigningKey,
        request: Request,
        offer: Option<&Offer>,
    ) -> Result<Tunnel, String> {
        let address = door.address;
        let opening = async {
            let mut tunnel = stream::connect(self.connect(address).await?, address).await?;
            let reply = greet(&mut tunnel, door, secret, request, offer).await;
            match reply.ok_or_else(|| format!("{address} closed the tunnel without an answer"))? {
                Reply::Admitted => Ok(tunnel),
                Reply::Forbidden if request == Request::Visits => {
                    Err(format!("the gateway at {address} was started without --filers"))
                }
                refusal => Err(describe(refusal, door)),
            }
        };
        timeout(OPENING, opening).await.unwrap_or_else(|_| {
            let through = self.proxy.as_ref().map(|client| &client.proxy.address);
            let through = through.map(|proxy| format!(" through the proxy {proxy}"));
            Err(format!("{address} gives no answer{}", through.unwrap_or_default()))
        })
    }

    async fn connect(&self, address: &str) -> Result<TcpStream, String> {
        let tcp = match &self.proxy {
            None => connect(address).await?,
            Some(client) => {
                let reached = connect(&client.proxy.address).await;
                let mut tcp =
                    reached.map_err(|cause| format!("the proxy is out of reach: {cause}"))?;
                client.connect(&mut tcp, address).await?;
                tcp
            }
        };
        stream::tune(&tcp);
        *self.congestion_control.lock() = stream::congestion_control(&tcp);
        Ok(tcp)
    }
}

async fn connect(address: &str) -> Result<TcpStream, String> {
    let found = lookup_host(address).await;
    let found = found.map_err(|error| format!("{address} does not resolve: {error}"))?;
    let attempts = Vec::from_iter(found.zip(0..).map(|(socket, place)| {
        Box::pin(async move {
            if place > 0 {
                sleep(STAGGER * place).await;
            }
            TcpStream::connect(socket).await
        })
    }));
    if attempts.is_empty() {
        return Err(format!("{address} does not resolve"));
    }
    match timeout(CONNECTING, select_ok(attempts)).await {
        Ok(Ok((tcp, _))) => Ok(tcp),
        Ok(Err(error)) => Err(format!("TCP to {address} failed: {error}")),
        Err(_) => Err(format!("TCP to {address} gets no answer")),
    }
}

async fn greet(
    tunnel: &mut Tunnel,
    door: Destination<'_>,
    secret: &SigningKey,
    request: Request,
    offer: Option<&Offer>,
) -> Option<Reply> {
    let challenge = stream::hear(tunnel).await?;
    stream::say(tunnel, &Hello::new(secret, door.owner, challenge, request)).await?;
    if let Some(offer) = offer {
        // A door that refuses may have closed by now, and its reply says more than this failure.
        stream::say(tunnel, offer).await;
    }
    stream::hear(tunnel).await
}

fn describe(refusal: Reply, Destination { address, owner }: Destination<'_>) -> String {
    match (refusal, owner) {
        (Reply::Stranger, None) => {
            format!("{address} has another bank's card, or none with this node's key")
        }
        (_, None) => format!("{address} is a door for peers, and not a gateway's --inside address"),
        (Reply::Stranger, Some(_)) => format!(
            "the door at {address} does not know this bank's key: its node is down, or has another roster"
        ),
        (Reply::WrongDoor, Some(owner)) => format!("the door at {address} is not {owner}'s"),
        (Reply::Absent, Some(_)) => {
            format!("the node behind the door at {address} is not connected")
        }
        (_, Some(_)) => format!("the door at {address} does that only for present members"),
    }
}
