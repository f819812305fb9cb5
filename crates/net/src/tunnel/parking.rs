//! Keeps tunnels parked at doors, so that a node with no open port can be called.
//!
//! A node parks at each of its own gateways. It parks at every member's door too, but only while some link
//! may need a relay.

use super::{
    dialler::Destination,
    door::SILENCE,
    legs::Legs,
    meeting::Station,
    stream::Tunnel,
    wire::{self, Key, Request},
};
use crate::api::{Member, NO_ADDRESS};
use bytes::Bytes;
use futures_util::StreamExt;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    task::AbortHandle,
    time::{sleep, timeout},
};
use tokio_tungstenite::tungstenite::Message;

/// The pause after a failure. It doubles each time, up to the longest. Most members may have no door at all.
pub(super) const PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// A door can make a node park no more often than this.
pub(super) const SPACING: Duration = Duration::from_millis(20);
/// The meetings at once that calls through a member's door may begin.
const MEETINGS: usize = 32;
/// The same through the bank's own gateway. That bounds each caller's, so this is more than liars can fill.
const MEETINGS_AT_GATEWAY: usize = 1024;

/// Parks at the doors that the directory calls for, as it changes.
pub(super) async fn at_members(station: Arc<Station>) {
    let mut changes = station.directory.subscribe();
    let mut tasks = BTreeMap::<(Key, Member), AbortHandle>::new();
    loop {
        let wanted = {
            let directory = changes.borrow_and_update();
            let members = directory.members.iter().filter(|_| directory.needs_tunnels);
            let doors = members.filter(|(_, member)| member.address != NO_ADDRESS);
            BTreeSet::from_iter(doors.map(|(own, member)| (own.0, member.clone())))
        };
        for (id, task) in tasks.extract_if(.., |id, _| !wanted.contains(id)) {
            task.abort();
            station.doors.lock().remove(&id);
        }
        for id in wanted {
            let start = || tokio::spawn(at_member(station.clone(), id.clone())).abort_handle();
            tasks.entry(id.clone()).or_insert_with(start);
        }
        if changes.changed().await.is_err() {
            return;
        }
    }
}

async fn at_member(station: Arc<Station>, id: (Key, Member)) -> Option<()> {
    let (own, Member { name, address, link_key }) = &id;
    let secret = station.directory.borrow().secret(own)?.clone();
    let door = Destination { address, owner: Some(name) };
    let mut pause = PAUSE;
    loop {
        let began = Instant::now();
        match station.dialler.open(door, &secret, Request::Park, None).await {
            Ok(tunnel) => {
                station.doors.lock().entry(id.clone()).or_insert(began.elapsed());
                pause = PAUSE;
                await_call(&station, Some(link_key.0), tunnel).await;
            }
            Err(_) => {
                station.doors.lock().remove(&id);
                // A new tunnel may be to this very door, which has only now been opened.
                let opened = station.pipes.opened.notified();
                sleep(PAUSE).await;
                drop(timeout(pause - PAUSE, opened).await);
                pause = (2 * pause).min(LONGEST_PAUSE);
            }
        }
    }
}

/// Keeps one tunnel parked at the bank's own gateway.
pub(super) async fn at_gateway(station: Arc<Station>, gateway: Arc<Legs>) {
    loop {
        match station.open_at_gateway(&gateway.address, Request::Park).await {
            Ok((tunnel, _)) => tokio::select! {
                () = await_call(&station, None, tunnel) => {}
                () = gateway.lost.notified() => {}
            },
            Err(_) => sleep(PAUSE).await,
        }
    }
}

/// Returns once the tunnel has been called or has died.
async fn await_call(station: &Arc<Station>, door: Option<Key>, mut tunnel: Tunnel) {
    if let Some(offer) = first_words(&mut tunnel).await.and_then(|words| wire::decode(&words)) {
        let limit = if door.is_some() { MEETINGS } else { MEETINGS_AT_GATEWAY };
        station.answer(door, limit, tunnel, Some(offer));
    }
    sleep(SPACING).await;
}

/// What is first said in a parked tunnel, unless it dies.
pub(super) async fn first_words(tunnel: &mut Tunnel) -> Option<Bytes> {
    loop {
        if let Message::Binary(bytes) = timeout(SILENCE, tunnel.next()).await.ok()??.ok()? {
            return Some(bytes);
        }
    }
}
