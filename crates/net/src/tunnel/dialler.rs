//! Dials a door, and makes a request there.

use super::{
    proxy::ProxyClient,
    stream::{self, STEP, Tunnel},
    wire::{Hello, Offer, Reply, Request},
};
use crate::{api::Access, names::Names};
use ed25519_dalek::SigningKey;
use futures_util::future::select_ok;
use parking_lot::Mutex;
use std::{collections::HashMap, sync::Arc, time::Duration};
use tokio::{
    net::TcpStream,
    task::spawn_blocking,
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
    pub names: Arc<Names>,
    /// How often each door has failed. A name's addresses take turns by that, since one may accept TCP and serve nobody.
    failures: Mutex<HashMap<String, usize>>,
    /// The congestion control that the last connection got.
    pub congestion_control: Mutex<Option<String>>,
}

impl Dialler {
    pub fn new(access: &Access) -> Self {
        let (failures, congestion_control) = Default::default();
        Self {
            proxy: access.proxy.clone().map(ProxyClient::new),
            names: Names::new(access).into(),
            failures,
            congestion_control,
        }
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
            let tcp = self.step(address, self.connect(address)).await??;
            let mut tunnel = self.step(address, stream::connect(tcp, address)).await??;
            let reply =
                self.step(address, greet(&mut tunnel, door, secret, request, offer)).await?;
            match reply.ok_or_else(|| format!("{address} closed the tunnel without an answer"))? {
                Reply::Admitted => Ok(tunnel),
                Reply::Forbidden if request == Request::Visits => {
                    Err(format!("the gateway at {address} was started without --filers"))
                }
                refusal => Err(describe(refusal, door)),
            }
        };
        opening.await.inspect_err(|_| *self.failures.lock().entry(address.into()).or_default() += 1)
    }

    async fn step<T>(&self, address: &str, step: impl Future<Output = T>) -> Result<T, String> {
        timeout(STEP, step).await.map_err(|_| {
            let through = self.proxy.as_ref().map(|client| &client.proxy.address);
            let through = through.map(|proxy| format!(" through the proxy {proxy}"));
            format!("{address} gives no answer{}", through.unwrap_or_default())
        })
    }

    async fn connect(&self, address: &str) -> Result<TcpStream, String> {
        let tcp = match &self.proxy {
            None => {
                let turn = self.failures.lock().get(address).copied().unwrap_or(0);
                connect(&self.names, address, turn).await?
            }
            Some(client) => {
                let reached = connect(&self.names, &client.proxy.address, 0).await;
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

/// Connects to any of a name's addresses, beginning with the one whose turn it is.
async fn connect(names: &Arc<Names>, address: &str, turn: usize) -> Result<TcpStream, String> {
    let (names, name) = (names.clone(), address.to_owned());
    let found = spawn_blocking(move || names.resolve(&name))
        .await
        .unwrap_or_else(|error| Err(error.into()));
    let mut found = found.map_err(|error| format!("{address} does not resolve: {error}"))?;
    let turn = turn.checked_rem(found.len()).ok_or(format!("{address} does not resolve"))?;
    found.rotate_left(turn);
    let attempts = Vec::from_iter(found.into_iter().zip(0..).map(|(socket, place)| {
        Box::pin(async move {
            if place > 0 {
                sleep(STAGGER * place).await;
            }
            TcpStream::connect(socket).await
        })
    }));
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
