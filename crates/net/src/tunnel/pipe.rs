//! The tunnels to one run of one peer, which QUIC knows by a single made-up address.
//!
//! The address follows from both ends' keys and the peer's run. So a tunnel that a proxy has ended is
//! replaced without breaking the link, and a twin of the peer gets another address.

use super::{
    inbox::{Delivery, Inbox},
    outlet::Outlet,
    slots::Slots,
    stream::{self, Tunnel},
    wire::{self, Introduction, Key},
};
use crate::udp::{MADE_UP, Route};
use futures_util::StreamExt;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    net::{Ipv6Addr, SocketAddr},
    sync::{Arc, Weak},
    time::{Duration, Instant},
};
use tidewater_base::{Digest, PublicKey};
use tokio::{
    sync::{Notify, Semaphore},
    time::sleep,
};

/// The scheduler gives a link no turn while this much waits for its tunnel.
const ENOUGH: usize = 64 << 10;
/// A tunnel holds at most this much in each direction. What is sent beyond it is lost.
const MAX_HELD: usize = 256 << 10;
/// The tunnels from one key: two for each of two runs.
const PER_KEY: usize = 4;
/// A direct tunnel ends after this long a silence. A link on it would have spoken ten times.
const DIRECT_PATIENCE: Duration = Duration::from_secs(15);
/// A relay gets this long to serve a link. That doubles each time that all doors have failed.
pub(super) const RELAY_PATIENCE: Duration = Duration::from_secs(10);
/// What a call through a relay takes beyond this comes off that time. A liar could otherwise use up the patience for a
/// call, and then that for a link.
const USUAL_CALL: Duration = Duration::from_secs(4);
const MAX_DOUBLINGS: usize = 5;
/// Relays' failures are forgotten this long after the last.
const FAILURE_MEMORY: Duration = Duration::from_secs(900);

/// One of a pipe's tunnels.
pub(super) struct Strand {
    outlet: Outlet,
    /// The member whose door relays it.
    relay: Option<String>,
    began: Instant,
    /// When its patience began to run.
    on_trial: Instant,
    patience: Duration,
    heard: Mutex<Instant>,
    given_up: Notify,
}

pub(crate) struct Pipe {
    pub address: SocketAddr,
    /// Names the opening of the peer's port.
    pub run: [u8; 8],
    own: Key,
    peer: Key,
    /// The one to send on comes last.
    strands: Mutex<Vec<Arc<Strand>>>,
    /// When a link last heard its peer through the pipe. A relay can feign any other sign of life.
    vouched: Mutex<Option<Instant>>,
}

impl Pipe {
    pub fn route(&self) -> Route {
        Route { remote: self.address, local: None }
    }

    fn current(&self) -> Option<Arc<Strand>> {
        self.strands.lock().last().cloned()
    }

    /// When its present tunnel was opened, if it has one.
    pub fn opened(&self) -> Option<Instant> {
        Some(self.current()?.began)
    }

    /// The member that relays that tunnel.
    pub fn relay(&self) -> Option<String> {
        self.current()?.relay.clone()
    }

    pub fn is_direct(&self) -> bool {
        self.current().is_some_and(|strand| strand.relay.is_none())
    }

    /// Whether a burst may be queued. The log has more room, so that it does not wait for a transfer's turn.
    pub fn has_room(&self, is_log: bool) -> bool {
        let most = if is_log { 3 * ENOUGH } else { ENOUGH };
        self.current().is_some_and(|strand| strand.outlet.queued() < most)
    }

    /// Whether it has a tunnel, and that has written all it was given.
    pub fn is_idle(&self) -> bool {
        self.current().is_some_and(|strand| strand.outlet.queued() == 0)
    }

    /// Queues datagrams of `segment` bytes each, but for the last.
    pub fn send(&self, bytes: &[u8], segment: usize) {
        let Some(strand) = self.current() else { return };
        for datagram in bytes.chunks(segment) {
            let write = |message: &mut Vec<u8>| wire::put_datagram(message, datagram);
            strand.outlet.push(2 + datagram.len(), MAX_HELD, write);
        }
    }

    pub fn vouch(&self, heard: Instant) {
        let mut vouched = self.vouched.lock();
        *vouched = Some(heard).max(*vouched);
    }

    /// Gives up on a relay, if it has had its time to serve a link that is starved since then.
    pub fn starved_since(&self, since: Instant, now: Instant) {
        if let Some(strand) = self.spent_relay(since, now) {
            strand.given_up.notify_one();
        }
    }

    /// The present tunnel, if it is such a relay's.
    pub(super) fn spent_relay(&self, since: Instant, now: Instant) -> Option<Arc<Strand>> {
        let is_spent = |strand: &Arc<Strand>| now - since.max(strand.on_trial) > strand.patience;
        self.current().filter(|strand| strand.relay.is_some()).filter(is_spent)
    }

    /// Returns once the tunnel has been of no use for too long, and says whether the pipe still sent on it.
    async fn outlast(&self, strand: &Arc<Strand>) -> bool {
        loop {
            let is_current = self.current().is_some_and(|current| Arc::ptr_eq(&current, strand));
            let heard = match is_current && strand.relay.is_some() {
                true => {
                    self.vouched.lock().map_or(strand.on_trial, |heard| heard.max(strand.on_trial))
                }
                // Both ends may have called at once, and each then sends on another tunnel.
                false if is_current => self.last_heard().unwrap_or(strand.began),
                false => *strand.heard.lock(),
            };
            let Some(left) = strand.patience.checked_sub(heard.elapsed()) else {
                return is_current;
            };
            tokio::select! {
                () = sleep(left) => {}
                () = strand.given_up.notified() => return true,
            }
        }
    }

    /// When a direct tunnel last brought anything.
    fn last_heard(&self) -> Option<Instant> {
        let strands = self.strands.lock();
        let direct = strands.iter().filter(|strand| strand.relay.is_none());
        direct.map(|strand| *strand.heard.lock()).max()
    }
}

/// Takes a tunnel out of its pipe, however its task ends.
struct Attached(Arc<Pipe>, Arc<Strand>);

impl Drop for Attached {
    fn drop(&mut self) {
        self.0.strands.lock().retain(|strand| !Arc::ptr_eq(strand, &self.1));
    }
}

/// A port's pipes. Each lives for as long as a tunnel or a link has it.
pub(super) struct Pipes {
    by_address: Mutex<BTreeMap<SocketAddr, Weak<Pipe>>>,
    tasks: Slots<Key>,
    /// For each peer, how many relays have failed it, and when the last did.
    failures: Mutex<BTreeMap<Key, (usize, Instant)>>,
    pub inbox: Inbox,
    /// Tells of each new tunnel.
    pub opened: Notify,
}

impl Pipes {
    pub fn new(inbox: Inbox) -> Self {
        let (by_address, tasks, failures, opened) = Default::default();
        Self { by_address, tasks, failures, inbox, opened }
    }

    pub fn at(&self, address: SocketAddr) -> Option<Arc<Pipe>> {
        self.by_address.lock().get(&address)?.upgrade()
    }

    fn all(&self) -> Vec<Arc<Pipe>> {
        self.by_address.lock().values().filter_map(Weak::upgrade).collect()
    }

    /// Of the pipes from this key to any of those, the one that has the newest tunnel.
    pub fn between(&self, own: PublicKey, peers: &[PublicKey]) -> Option<Arc<Pipe>> {
        let is_ours = |pipe: &Arc<Pipe>| pipe.own == own.0 && peers.contains(&PublicKey(pipe.peer));
        let open =
            self.all().into_iter().filter(is_ours).filter_map(|pipe| Some((pipe.opened()?, pipe)));
        open.max_by_key(|(opened, _)| *opened).map(|(_, pipe)| pipe)
    }

    /// Whether all that was sent has been written.
    pub fn are_drained(&self) -> bool {
        self.all()
            .iter()
            .filter_map(|pipe| pipe.current())
            .all(|strand| strand.outlet.queued() == 0)
    }

    /// Puts a tunnel to this peer into service. `doors` is how many could relay it, and `call` how long this
    /// node's call for it took.
    pub fn attach(
        self: &Arc<Self>,
        tunnel: Tunnel,
        own: Key,
        peer: &Introduction,
        relay: Option<String>,
        doors: usize,
        call: Duration,
    ) -> Arc<Pipe> {
        let (pipe, now) = (self.pipe(own, peer), Instant::now());
        let patience = match relay {
            None => DIRECT_PATIENCE,
            Some(_) => {
                let mut failures = self.failures.lock();
                failures.retain(|_, (_, last)| now - *last < FAILURE_MEMORY);
                let failed = failures.get(&peer.key).map_or(0, |(count, _)| *count);
                RELAY_PATIENCE * (1 << (failed / doors.max(1)).min(MAX_DOUBLINGS))
            }
        };
        let outlet = Outlet::new(ENOUGH, self.inbox.wake.clone());
        let given_up = Notify::new();
        let on_trial = now - call.min(patience).saturating_sub(USUAL_CALL);
        let strand = Arc::new(Strand {
            outlet,
            relay,
            began: now,
            on_trial,
            patience,
            heard: now.into(),
            given_up,
        });
        let mut strands = pipe.strands.lock();
        strands.push(strand.clone());
        strands.sort_by_key(|strand| strand.relay.is_none());
        drop(strands);
        self.tasks.spawn(
            peer.key,
            PER_KEY,
            self.clone().carry(tunnel, Attached(pipe.clone(), strand)),
        );
        self.opened.notify_waiters();
        (self.inbox.wake)();
        pipe
    }

    fn pipe(&self, own: Key, peer: &Introduction) -> Arc<Pipe> {
        let digest = Digest::of("tidewater pipe", &(own, peer.key, peer.run)).0;
        let host = u64::from_le_bytes(*digest.first_chunk().expect("a digest is longer"));
        let port = u16::from_le_bytes(*digest.last_chunk().expect("a digest is longer")).max(1);
        let address = (Ipv6Addr::from_bits(MADE_UP | u128::from(host)), port).into();
        let mut pipes = self.by_address.lock();
        pipes.retain(|_, pipe| pipe.strong_count() > 0);
        pipes.get(&address).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (strands, vouched) = Default::default();
            let pipe =
                Arc::new(Pipe { address, run: peer.run, own, peer: peer.key, strands, vouched });
            pipes.insert(address, Arc::downgrade(&pipe));
            pipe
        })
    }

    async fn carry(self: Arc<Self>, tunnel: Tunnel, attached: Attached) {
        let Attached(pipe, strand) = &attached;
        let (writer, mut reader) = tunnel.split();
        let room = Arc::new(Semaphore::new(MAX_HELD));
        let reading = async {
            while let Some(message) = stream::next_message(&mut reader).await {
                let at = Instant::now();
                *strand.heard.lock() = at;
                for datagram in wire::datagrams(&message).filter(|datagram| !datagram.is_empty()) {
                    let (segment, bytes) = (datagram.len(), datagram.into());
                    let delivery = Delivery { route: pipe.route(), at, segment, bytes };
                    self.inbox.deliver(&room, delivery).await;
                }
            }
        };
        let has_failed = tokio::select! {
            () = reading => false,
            () = strand.outlet.drain(writer) => false,
            was_current = pipe.outlast(strand) => was_current,
        };
        if has_failed && let Some(relay) = &strand.relay {
            tracing::debug!(relay, "gave up on a relay");
            let mut failures = self.failures.lock();
            let count = failures.get(&pipe.peer).map_or(0, |(count, _)| *count);
            failures.insert(pipe.peer, (count + 1, Instant::now()));
        }
    }
}
