//! The node's end of the tunnels to its own gateway, which take the place of its UDP socket.
//!
//! Each peer's datagrams keep to one *leg*, and there are about as many legs as peers. So a loss on the
//! way to the gateway holds up few links, and no one connection's window limits the node.
//!
//! TCP holds datagrams up: after a loss, and while its window opens after an idle spell. Rate control
//! would see that delay on all links at once, take it for a full uplink, and cut the node's budget.
//! So both ends stamp what they send. The node takes the leg's delay off each time of arrival, and the
//! gateway names the datagrams that reached it late, whose delays the link then ignores.

use super::{
    inbox::Delivery,
    meeting::Station,
    outlet::{Outlet, Wake},
    parking::open_at_gateway,
    stream::{self, Tunnel},
    tagging::Tags,
    wire::{self, Addressee, Record, Request, Run},
};
use crate::{lateness::Lateness, rate::Least, udp::is_made_up};
use futures_util::StreamExt;
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    sync::{Semaphore, watch},
    time::{sleep, timeout},
};

pub(super) const MAX_LEGS: usize = 64;
/// The scheduler gives a link no turn while this much waits for its leg.
const ENOUGH: usize = 256 << 10;
/// A leg holds at most this much in each direction.
const MAX_HELD: usize = 8 << 20;
/// Each end speaks at least this often, and takes a leg for dead after that long a silence.
pub(super) const BEAT: Duration = Duration::from_secs(1);
pub(super) const SILENCE: Duration = Duration::from_secs(8);
/// The pause after every gateway has failed.
const PAUSE: Duration = Duration::from_millis(500);
/// At most this much of a leg's delay is hidden from peers. That covers one timeout of TCP's. A longer
/// delay is a real queue, for which they should slow down.
const MAX_HIDDEN: Duration = Duration::from_millis(300);
/// An address counts as a member's for this long after it was last dialled or linked.
const LISTED: Duration = Duration::from_secs(60);

/// How much longer than its least a leg has taken, by stamps from the other end's clock.
#[derive(Default)]
pub(super) struct LegDelay(Least<i128>);

impl LegDelay {
    /// `stamp` is the other end's time, and `now` is in nanoseconds since `origin`.
    pub fn excess(&mut self, origin: Instant, now: Instant, stamp: u64) -> Duration {
        let delay = i128::from(nanos(origin, now)) - i128::from(stamp);
        Duration::from_nanos(u64::try_from(delay - self.0.add(now, delay)).unwrap_or(u64::MAX))
    }
}

pub(super) fn nanos(origin: Instant, at: Instant) -> u64 {
    (at - origin).as_nanos() as u64
}

/// Queues a record and its bytes, unless more than `most` would then wait.
pub(super) fn put(outlet: &Outlet, most: usize, record: &Record, bytes: &[u8]) {
    let head = wire::encode(record);
    outlet.push(head.len() + bytes.len(), most, |message| {
        message.extend_from_slice(&head);
        message.extend_from_slice(bytes);
    });
}

/// An address as it travels, or else as a socket of IPv6 knows it.
pub(super) fn respell(address: SocketAddr, ipv6: bool) -> SocketAddr {
    match address.ip().to_canonical() {
        IpAddr::V4(ip) if ipv6 => (ip.to_ipv6_mapped(), address.port()).into(),
        ip => (ip, address.port()).into(),
    }
}

pub(crate) struct Leg {
    outlet: Outlet,
    /// When the datagrams were made that it held up.
    pub lateness: Mutex<Lateness>,
}

impl Leg {
    pub fn is_full(&self) -> bool {
        self.outlet.is_full()
    }
}

/// A member's address.
struct Listing {
    /// The place of its leg.
    place: usize,
    renewed: Instant,
    is_dialled: bool,
}

pub(super) struct Legs {
    /// The gateways' inside addresses. One is in use, and the others are spares.
    gateways: Vec<String>,
    /// How often the node has moved on to the next of them.
    moves: watch::Sender<usize>,
    pub legs: Vec<Arc<Leg>>,
    listed: Mutex<HashMap<SocketAddr, Listing>>,
    hasher: RandomState,
    origin: Instant,
    ipv6: bool,
    relay_rate: u64,
    /// Why each gateway last failed, until one is reached.
    errors: Mutex<Vec<Option<String>>>,
}

impl Legs {
    pub fn new(
        gateways: Vec<String>,
        members: usize,
        ipv6: bool,
        relay_rate: u64,
        wake: &Wake,
    ) -> Self {
        let leg = |_| {
            Arc::new(Leg { outlet: Outlet::new(ENOUGH, wake.clone()), lateness: Mutex::default() })
        };
        Self {
            errors: vec![None; gateways.len()].into(),
            gateways,
            moves: watch::Sender::new(0),
            legs: (0..members.clamp(1, MAX_LEGS)).map(leg).collect(),
            listed: Mutex::default(),
            hasher: RandomState::new(),
            origin: Instant::now(),
            ipv6,
            relay_rate,
        }
    }

    /// Why no gateway can be reached, if that is so.
    pub fn error(&self) -> Option<String> {
        let errors = Vec::from_iter(self.errors.lock().iter().flatten().cloned());
        (!errors.is_empty()).then(|| errors.join("; "))
    }

    pub fn are_drained(&self) -> bool {
        self.error().is_some() || self.legs.iter().all(|leg| leg.outlet.queued() == 0)
    }

    /// Notes a member's address, and returns its leg, which is the least used.
    pub fn list(&self, remote: SocketAddr, is_dialled: bool) -> Arc<Leg> {
        let (mut listed, now) = (self.listed.lock(), Instant::now());
        let place = listed.get(&remote).map(|known| known.place).unwrap_or_else(|| {
            listed.retain(|_, other| now - other.renewed < LISTED);
            let users = |place: &usize| listed.values().filter(|it| it.place == *place).count();
            (0..self.legs.len()).min_by_key(users).expect("there is a leg")
        });
        let is_dialled = is_dialled || listed.get(&remote).is_some_and(|known| known.is_dialled);
        listed.insert(remote, Listing { place, renewed: now, is_dialled });
        self.legs[place].clone()
    }

    /// Queues datagrams of `segment` bytes each, but for the last.
    pub fn send(
        &self,
        remote: SocketAddr,
        bytes: &[u8],
        segment: usize,
        made: Instant,
        left: Instant,
    ) {
        let (place, addressee) = match self.listed.lock().get(&remote) {
            Some(&Listing { place, is_dialled: true, .. }) => (place, Addressee::Dialled),
            Some(&Listing { place, .. }) => (place, Addressee::Caller),
            None => (self.hasher.hash_one(remote) as usize % self.legs.len(), Addressee::Stranger),
        };
        let run = Run {
            remote: respell(remote, false),
            segment: segment as u16,
            len: bytes.len() as u16,
        };
        let [made, left] = [made, left].map(|at| nanos(self.origin, at));
        let most = if addressee == Addressee::Stranger { ENOUGH } else { MAX_HELD };
        put(&self.legs[place].outlet, most, &Record::Out { run, addressee, made, left }, bytes);
    }

    /// Keeps one leg connected to the gateway that is in use.
    pub async fn keep(self: Arc<Self>, station: Arc<Station>, place: usize) {
        let leg = &self.legs[place];
        let mut moves = self.moves.subscribe();
        loop {
            let turn = *moves.borrow();
            let gateway = turn % self.gateways.len();
            let address = &self.gateways[gateway];
            let began = Instant::now();
            let serving = async {
                let (mut tunnel, secret) = open_at_gateway(&station, address, Request::Udp).await?;
                let tags = timeout(SILENCE, Tags::of_node(&mut tunnel, &secret)).await;
                let tags = tags.ok().flatten().ok_or(format!("{address} agreed on no key"))?;
                if self.error().is_some() {
                    tracing::info!(address, "reached the gateway");
                }
                self.errors.lock().fill(None);
                self.carry(&station, leg, place == 0, (tunnel, tags)).await;
                Ok::<(), String>(())
            };
            let has_moved = moves.wait_for(|now| now % self.gateways.len() != gateway);
            let outcome = tokio::select! {
                outcome = serving => outcome,
                _ = has_moved => Ok(()),
            };
            leg.outlet.clear();
            if let Err(cause) = outcome {
                if self.errors.lock()[gateway].replace(cause.clone()).is_none() {
                    tracing::warn!("cannot use the gateway: {cause}");
                }
                self.moves.send_modify(|moves| *moves += usize::from(*moves == turn));
            }
            sleep(PAUSE.saturating_sub(began.elapsed())).await;
        }
    }

    /// Serves a leg until its tunnel ends. The first leg also tells the gateway whom to admit.
    async fn carry(
        &self,
        station: &Station,
        leg: &Leg,
        is_first: bool,
        (tunnel, mut tags): (Tunnel, Tags),
    ) {
        let (writer, mut reader) = tunnel.split();
        let room = Arc::new(Semaphore::new(MAX_HELD));
        let mut delay = LegDelay::default();
        let reading = async {
            while let Ok(Some(message)) = timeout(SILENCE, stream::next_message(&mut reader)).await
            {
                let now = Instant::now();
                for (record, bytes) in wire::records(&message) {
                    match record {
                        Record::In { run, arrived } => {
                            let hidden = delay.excess(self.origin, now, arrived).min(MAX_HIDDEN);
                            let delivery = Delivery {
                                remote: respell(run.remote, self.ipv6),
                                at: now.checked_sub(hidden).unwrap_or(now),
                                segment: run.segment.into(),
                                bytes: bytes.into(),
                            };
                            if !is_made_up(delivery.remote.ip()) {
                                station.pipes.inbox.deliver(&room, delivery).await;
                            }
                        }
                        Record::Late { from, to } => {
                            let at = |nanos| self.origin + Duration::from_nanos(nanos);
                            leg.lateness.lock().note_span(at(from), at(to));
                        }
                        Record::Out { .. } | Record::Guests(_) => {}
                    }
                }
            }
        };
        let telling = async {
            let mut changes = station.directory.subscribe();
            loop {
                if is_first {
                    let guests = changes.borrow_and_update().guests(self.relay_rate);
                    put(&leg.outlet, usize::MAX, &Record::Guests(guests), &[]);
                }
                while timeout(BEAT, changes.changed()).await.is_err() {
                    leg.outlet.push(0, MAX_HELD, |_| {});
                }
            }
        };
        tokio::select! {
            () = reading => {}
            () = leg.outlet.drain_with(writer, |message| tags.add(message)) => {}
            () = telling => {}
        }
    }
}
