//! The node's end of the tunnels to one of its own gateways, which take the place of its UDP socket.
//!
//! The node uses all its gateways at once, as a host uses several addresses of its own. Each has a made-up
//! local address, so QUIC answers a call through the gateway that brought it.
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
    stream::{self, Tunnel},
    tagging::Tags,
    wire::{self, Addressee, Record, Request, Run},
};
use crate::{
    api::GatewayStatus,
    lateness::Lateness,
    rate::Least,
    udp::{MADE_UP, Route, is_made_up},
};
use futures_util::StreamExt;
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    net::{IpAddr, Ipv6Addr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};
use tokio::{
    sync::{Notify, Semaphore},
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
/// A leg is opened no more often than this.
const PAUSE: Duration = Duration::from_millis(500);
/// At most this much of a leg's delay is hidden from peers. That covers one timeout of TCP's. A longer
/// delay is a real queue, for which they should slow down.
const MAX_HIDDEN: Duration = Duration::from_millis(300);
/// An address counts as a member's for this long after it was last dialled or linked.
const LISTED: Duration = Duration::from_secs(60);
/// A gateway is in use for this long after it has brought a datagram. A link speaks several times in that time.
const IN_USE: Duration = Duration::from_secs(10);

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
    is_open: AtomicBool,
    /// When the datagrams were made that it held up.
    pub lateness: Mutex<Lateness>,
}

impl Leg {
    pub fn is_full(&self) -> bool {
        self.outlet.is_full()
    }

    fn is_open(&self) -> bool {
        self.is_open.load(Ordering::Relaxed)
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
    /// The gateway's inside address.
    pub address: String,
    /// The made-up address that stands for it.
    pub local: IpAddr,
    pub legs: Vec<Arc<Leg>>,
    listed: Mutex<HashMap<SocketAddr, Listing>>,
    hasher: RandomState,
    origin: Instant,
    ipv6: bool,
    relay_rate: u64,
    /// Why the gateway cannot be reached, while no leg is open.
    error: Mutex<Option<String>>,
    /// When it last brought a datagram.
    heard: Mutex<Option<Instant>>,
    /// Tells that the last leg has ended. Any other tunnel to the gateway is then likely to be dead too.
    pub lost: Notify,
}

impl Legs {
    /// The legs to the gateway that has this place among the node's, and this inside address.
    pub fn new(
        (place, address): (usize, &String),
        members: usize,
        ipv6: bool,
        relay_rate: u64,
        wake: &Wake,
    ) -> Self {
        let leg = |_| {
            let (is_open, lateness) = Default::default();
            Arc::new(Leg { outlet: Outlet::new(ENOUGH, wake.clone()), is_open, lateness })
        };
        Self {
            address: address.clone(),
            local: Ipv6Addr::from_bits(MADE_UP | place as u128).into(),
            error: Mutex::default(),
            heard: Mutex::default(),
            lost: Notify::new(),
            legs: (0..members.clamp(1, MAX_LEGS)).map(leg).collect(),
            listed: Mutex::default(),
            hasher: RandomState::new(),
            origin: Instant::now(),
            ipv6,
            relay_rate,
        }
    }

    pub fn status(&self) -> GatewayStatus {
        GatewayStatus {
            address: self.address.clone(),
            error: self.error.lock().clone(),
            is_in_use: self.heard.lock().is_some_and(|heard| heard.elapsed() < IN_USE),
        }
    }

    pub fn is_open(&self) -> bool {
        self.legs.iter().any(|leg| leg.is_open())
    }

    pub fn are_drained(&self) -> bool {
        self.legs.iter().all(|leg| !leg.is_open() || leg.outlet.queued() == 0)
    }

    /// The leg in this place, or else the next that is open. A proxy may allow fewer connections than there are legs.
    fn leg(&self, place: usize) -> &Arc<Leg> {
        let mut in_turn = self.legs[place..].iter().chain(&self.legs[..place]);
        in_turn.find(|leg| leg.is_open()).unwrap_or(&self.legs[place])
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
        self.leg(place).clone()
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
        put(&self.leg(place).outlet, most, &Record::Out { run, addressee, made, left }, bytes);
    }

    /// Keeps one leg connected.
    pub async fn keep(self: Arc<Self>, station: Arc<Station>, place: usize) {
        let (leg, address) = (&self.legs[place], &self.address);
        loop {
            let began = Instant::now();
            match self.open(&station).await {
                Ok(opened) => {
                    leg.is_open.store(true, Ordering::Relaxed);
                    if self.error.lock().take().is_some() {
                        tracing::info!(address, "reached the gateway");
                    }
                    self.carry(&station, leg, opened).await;
                    leg.is_open.store(false, Ordering::Relaxed);
                    if !self.is_open() {
                        self.lost.notify_waiters();
                    }
                }
                Err(cause) => {
                    if !self.is_open() && self.error.lock().replace(cause.clone()).is_none() {
                        tracing::warn!("cannot use the gateway: {cause}");
                    }
                }
            }
            leg.outlet.clear();
            sleep(PAUSE.saturating_sub(began.elapsed())).await;
        }
    }

    async fn open(&self, station: &Station) -> Result<(Tunnel, Tags), String> {
        let (mut tunnel, secret) = station.open_at_gateway(&self.address, Request::Udp).await?;
        let tags = timeout(SILENCE, Tags::of_node(&mut tunnel, &secret)).await;
        Ok((tunnel, tags.ok().flatten().ok_or(format!("{} agreed on no key", self.address))?))
    }

    /// Serves a leg until its tunnel ends. Each tells the gateway whom to admit, since any may be the only one.
    async fn carry(&self, station: &Station, leg: &Leg, (tunnel, mut tags): (Tunnel, Tags)) {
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
                            *self.heard.lock() = Some(now);
                            let hidden = delay.excess(self.origin, now, arrived).min(MAX_HIDDEN);
                            let delivery = Delivery {
                                route: Route {
                                    remote: respell(run.remote, self.ipv6),
                                    local: Some(self.local),
                                },
                                at: now.checked_sub(hidden).unwrap_or(now),
                                segment: run.segment.into(),
                                bytes: bytes.into(),
                            };
                            if !is_made_up(delivery.route.remote.ip()) {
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
                let guests = changes.borrow_and_update().guests(self.relay_rate);
                put(&leg.outlet, usize::MAX, &Record::Guests(guests), &[]);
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
