//! Brings outsiders' TCP connections from a gateway to the listener of a node that has no open port.
//!
//! The node keeps a few tunnels parked at its gateway. The gateway gives one to each caller, names the caller's
//! address in it, and copies bytes unread. The caller's TLS ends at the node, so the gateway needs no key.
//!
//! The listener's own bounds decide how long a *visit* lasts. The gateway holds no more of them than its node parks
//! tunnels, and serves waiting callers by turns, one for each address.

use super::{
    door::{AWAITING_PARKED, Callee, Door, MAX_STRANGERS, PING, SILENCE},
    legs::Legs,
    meeting::Station,
    parking::{self, PAUSE, SPACING},
    slots::Slots,
    stream::{self, Tunnel},
    wire::{self, Request, Visitor},
};
use crate::{api::Visitors, callers::holder, files::affordable};
use futures_util::{FutureExt, SinkExt, StreamExt};
use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{Arc, Weak},
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpListener,
    sync::Mutex,
    time::{sleep, timeout},
};
use tokio_tungstenite::tungstenite::Message;

/// The tunnels that a node keeps parked at each gateway.
const PARKED: usize = 8;
/// The most visits through each gateway. A listener keeps half as many, and beyond this the address that
/// has the most loses its oldest.
const MAX_VISITS: usize = 1024;
/// The most bytes that are copied at once.
const CHUNK: usize = 32 << 10;

/// Hands each caller at a gateway's port to the node, for as long as it is polled.
pub(super) async fn forward(door: Arc<Door>, listener: TcpListener) {
    let (waiting, visits) = (Slots::<IpAddr>::default(), Arc::new(Slots::default()));
    // These locks are fair. A caller first passes its address's, so a flood has one place in the common queue.
    let queue = Arc::new(Mutex::new(()));
    let mut by_address = HashMap::<IpAddr, Weak<Mutex<()>>>::new();
    loop {
        let (tcp, from) = stream::next_caller(&listener).await;
        let address = holder(from.ip());
        by_address.retain(|_, line| line.strong_count() > 0);
        let line = by_address.get(&address).and_then(Weak::upgrade).unwrap_or_default();
        by_address.insert(address, Arc::downgrade(&line));
        let (door, queue, visits) = (door.clone(), queue.clone(), visits.clone());
        let handing = async move {
            let mut tunnel = {
                let _turns = (line.lock().await, queue.lock().await);
                loop {
                    if let Some(tunnel) = door.try_unpark(Callee::Listener).await {
                        break tunnel;
                    }
                }
            };
            drop(tcp.set_nodelay(true));
            stream::say(&mut tunnel, &Visitor(from)).await?;
            visits.spawn(address, MAX_VISITS, splice(tunnel, tcp));
            visits.trim(MAX_VISITS);
            Some(())
        };
        waiting.spawn(address, MAX_STRANGERS, timeout(AWAITING_PARKED, handing));
        waiting.trim(affordable(MAX_STRANGERS));
    }
}

/// Gives `visitors` the connections that come through one of the node's gateways.
pub(super) async fn receive(station: Arc<Station>, legs: Arc<Legs>, visitors: Visitors) {
    let (visits, gateway) = (Slots::<IpAddr>::default(), &legs.address);
    let park = async || {
        loop {
            let opened = station.open_at_gateway(gateway, Request::Visits).await;
            let mut tunnel = match opened {
                Ok((tunnel, _)) => tunnel,
                Err(cause) => {
                    let last = station.visit_errors.lock().insert(gateway.clone(), cause.clone());
                    if last.as_ref() != Some(&cause) {
                        tracing::warn!(cause, "no filer can come through a gateway");
                    }
                    sleep(PAUSE).await;
                    continue;
                }
            };
            station.visit_errors.lock().remove(gateway);
            let called = tokio::select! {
                called = parking::first_words(&mut tunnel) => called,
                () = legs.lost.notified() => None,
            };
            if let Some(Visitor(from)) = called.and_then(|words| wire::decode(&words)) {
                let (own, listeners) = tokio::io::duplex(CHUNK);
                drop(visitors.send((listeners, from)).await);
                visits.spawn(holder(from.ip()), MAX_VISITS, splice(tunnel, own));
                visits.trim(MAX_VISITS);
            }
            sleep(SPACING).await;
        }
    };
    futures_util::future::join_all((0..PARKED).map(|_| park())).await;
}

/// Copies bytes both ways between a tunnel and a connection, until the tunnel's other end has closed or is dead.
///
/// Neither the tunnel nor the connection is dropped before its other end has read all. Buffers on the way can hold minutes of a thin
/// link's download, and a reset would lose them.
async fn splice(tunnel: Tunnel, connection: impl AsyncRead + AsyncWrite) -> Option<()> {
    let (mut to_tunnel, mut from_tunnel) = tunnel.split();
    let (mut reader, mut writer) = tokio::io::split(connection);
    let sending = async {
        let mut chunk = vec![0; CHUNK];
        loop {
            let message = match timeout(PING, reader.read(&mut chunk)).await {
                Ok(Ok(len @ 1..)) => Message::binary(chunk[..len].to_vec()),
                Ok(_) => break,
                Err(_) => Message::Ping(Default::default()),
            };
            timeout(SILENCE, to_tunnel.send(message)).await.ok()?.ok()?;
        }
        timeout(SILENCE, to_tunnel.send(Message::Close(None))).await.ok()?.ok()
    };
    let receiving = async {
        loop {
            match timeout(SILENCE, from_tunnel.next()).await.ok()??.ok()? {
                // A connection that takes no more may still have its last words to give.
                Message::Binary(bytes) => {
                    drop(timeout(SILENCE, writer.write_all(&bytes)).await.ok()?)
                }
                Message::Ping(_) | Message::Pong(_) => {}
                _ => return Some(()),
            }
        }
    };
    tokio::select! {
        () = sending.then(|_| std::future::pending()) => {}
        ended = receiving => ended?,
    }
    drop((to_tunnel, from_tunnel));
    writer.shutdown().await.ok()?;
    timeout(SILENCE, tokio::io::copy(&mut reader, &mut tokio::io::sink()))
        .await
        .ok()?
        .ok()
        .map(drop)
}
