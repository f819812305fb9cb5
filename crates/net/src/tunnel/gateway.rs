//! A bank's gateway: the UDP port and the door of a node that only dials out.
//!
//! It has the bank's public cards, and no key, data or state on disk. It sees only encrypted packets,
//! so a hostile gateway learns their sizes and times, and can cut off only its own bank.
//!
//! It sends UDP only for a node that has proved one of the cards' keys at the inside port, and that
//! [tags](super::tagging) each message. It sends to the members' addresses that this node dials, and otherwise
//! only to one that it has itself heard from.

use super::{
    door::{Door, Owner, Side},
    legs::{self, BEAT, LegDelay, MAX_LEGS, SILENCE},
    outlet::Outlet,
    slots::Slots,
    stream::{self, Tunnel},
    tagging::Tags,
    visits,
    wire::{self, Addressee, Key, Record, Run},
};
use crate::{
    api::StartError,
    batching::Batching,
    lateness::LATE,
    udp::{ReceiveBuffer, Route, Sender, Udp},
};
use futures_util::StreamExt;
use mio::{Events, Poll, Token, Waker};
use parking_lot::Mutex;
use std::{
    collections::{BTreeSet, HashMap},
    mem,
    net::{IpAddr, SocketAddr},
    sync::{Arc, OnceLock, Weak},
    thread,
    time::{Duration, Instant},
};
use tidewater_base::{Card, MAX_PARTIES};
use tokio::{
    runtime::Runtime,
    time::{sleep, timeout},
};

const STOP: Token = Token(usize::MAX);
const MAX_THREADS: usize = 4;
/// What waits for all legs together, and for any one. It is what peers send while TCP opens its window.
const MAX_HELD: usize = 256 << 20;
const MAX_HELD_FOR_ONE: usize = 16 << 20;
/// Datagrams from an address that the node has not named are dropped while this much waits for a leg.
const MAX_HELD_FOR_STRANGERS: usize = 256 << 10;
/// An address may be answered for one to two of these after it was heard. A flood shortens that.
const HEARD: Duration = Duration::from_secs(30);
const MAX_ADDRESSES: usize = 1 << 16;

/// How a gateway is started.
#[derive(Clone, Debug)]
pub struct GatewayConfig {
    /// The bank's card, and during a rotation its next one too.
    pub cards: Vec<Card>,
    /// The UDP and TCP port for peers.
    pub listen: SocketAddr,
    /// The TCP port for the bank's own node.
    pub inside: SocketAddr,
    /// A TCP port for filers, whose connections it brings to the node's listener.
    pub filers: Option<SocketAddr>,
}

/// A running gateway. It stops when it is dropped.
pub struct Gateway {
    runtime: Option<Runtime>,
    stop: Waker,
    receiver: Option<thread::JoinHandle<()>>,
}

/// Where datagrams go, in both directions.
#[derive(Default)]
struct Routes {
    /// The legs that are open, the newest last.
    legs: Vec<Arc<Outlet>>,
    /// The leg on which the node last sent to each member's address.
    members: HashMap<SocketAddr, Weak<Outlet>>,
    /// The addresses that were heard in this period and the last, each with the local one that it sent to.
    heard: [HashMap<SocketAddr, Option<IpAddr>>; 2],
    period_began: Option<Instant>,
}

impl Routes {
    fn age(&mut self, now: Instant) {
        let age = now - *self.period_began.get_or_insert(now);
        if age > HEARD || self.heard[0].len() >= MAX_ADDRESSES {
            let last = mem::take(&mut self.heard[0]);
            self.heard[1] = if age > 2 * HEARD { HashMap::new() } else { last };
            self.period_began = Some(now);
        }
    }

    /// The leg for what has come by this route, and the most that may wait for it.
    fn inward(&mut self, now: Instant, route: Route) -> Option<(Arc<Outlet>, usize)> {
        self.age(now);
        self.heard[0].insert(route.remote, route.local);
        match self.members.get(&route.remote).and_then(Weak::upgrade) {
            Some(leg) => Some((leg, (MAX_HELD / self.legs.len().max(1)).min(MAX_HELD_FOR_ONE))),
            None => Some((self.legs.last()?.clone(), MAX_HELD_FOR_STRANGERS)),
        }
    }

    /// The route to an address, if the gateway may send there what has come over `leg`.
    fn outward(
        &mut self,
        now: Instant,
        remote: SocketAddr,
        addressee: Addressee,
        leg: &Arc<Outlet>,
    ) -> Option<Route> {
        self.age(now);
        let heard = self.heard.iter().find_map(|period| period.get(&remote)).copied();
        let is_known = match addressee {
            Addressee::Stranger => false,
            Addressee::Dialled => true,
            // A flood of other addresses must not end a link.
            Addressee::Caller => self.members.contains_key(&remote),
        };
        if !is_known && heard.is_none() {
            return None;
        }
        if addressee != Addressee::Stranger {
            if self.members.len() >= MAX_ADDRESSES {
                self.members.clear();
            }
            self.members.insert(remote, Arc::downgrade(leg));
        }
        Some(Route { remote, local: heard.flatten() })
    }
}

struct Forwarder {
    names: BTreeSet<String>,
    door: OnceLock<Weak<Door>>,
    udp: Sender,
    /// How many datagrams one send may hold.
    max_segments: usize,
    ipv6: bool,
    origin: Instant,
    routes: Mutex<Routes>,
    legs: Slots<()>,
}

/// Takes a leg off the routes, however its task ends.
struct OpenLeg(Arc<Forwarder>, Arc<Outlet>);

impl Drop for OpenLeg {
    fn drop(&mut self) {
        let legs = &mut self.0.routes.lock().legs;
        legs.retain(|leg| !Arc::ptr_eq(leg, &self.1));
        if legs.is_empty() {
            tracing::warn!("the node is no longer connected");
        }
    }
}

impl Gateway {
    /// Opens the ports, and serves them on threads of its own.
    pub fn start(
        GatewayConfig { cards, listen, inside, filers }: GatewayConfig,
    ) -> Result<Self, StartError> {
        let poll = Poll::new()?;
        let udp = Udp::bind(listen, MAX_PARTIES, poll.registry())
            .map_err(|error| StartError::Listen(listen, error))?;
        if udp.buffers()?.receive < crate::api::SocketBuffers::RECOMMENDED {
            let wanted = crate::api::SocketBuffers::RECOMMENDED;
            tracing::warn!(
                "small buffers will drop packets; run `sysctl -w net.core.rmem_max={wanted} \
                 net.core.wmem_max={wanted}` and restart the gateway"
            );
        }
        let forwarder = Arc::new(Forwarder {
            names: cards.iter().map(|card| card.name.clone()).collect(),
            door: OnceLock::new(),
            udp: udp.sender().expect("it is bound"),
            max_segments: udp.max_segments(),
            ipv6: listen.is_ipv6(),
            origin: Instant::now(),
            routes: Mutex::default(),
            legs: Slots::default(),
        });
        let taker = forwarder.clone();
        // A node that has restarted may have as many dead legs as live ones.
        let take = move |node, tunnel| {
            taker.legs.spawn((), 2 * MAX_LEGS, taker.clone().serve(node, tunnel))
        };
        let keys = cards.iter().map(|card| card.link_key.0).collect();
        let (take, has_visits) = (Box::new(take), filers.is_some());
        let door = Door::new(Owner::BehindGateway { keys, take, has_visits })?;
        forwarder.door.get_or_init(|| Arc::downgrade(&door));

        let stop = Waker::new(poll.registry(), STOP)?;
        let threads = thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
        let mut gateway = Self { runtime: None, stop, receiver: None };
        let runtime = gateway.runtime.insert(stream::runtime(threads)?);
        for (address, side) in [(listen, Side::Outside), (inside, Side::Inside)] {
            runtime.spawn(door.clone().serve(stream::listen(runtime.handle(), address)?, side));
        }
        if let Some(address) = filers {
            runtime.spawn(visits::forward(door, stream::listen(runtime.handle(), address)?));
        }
        let receive = move || forwarder.receive(udp, poll);
        gateway.receiver = Some(thread::Builder::new().name("gateway".into()).spawn(receive)?);
        Ok(gateway)
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        if self.stop.wake().is_ok() {
            self.receiver.take().map(thread::JoinHandle::join);
        }
        self.runtime.take().into_iter().for_each(stream::stop);
    }
}

impl Forwarder {
    /// Passes what the UDP port receives to the node, until the gateway is stopped.
    fn receive(&self, mut udp: Udp, mut poll: Poll) {
        let (mut events, mut inbox) = (Events::with_capacity(64), ReceiveBuffer::new());
        loop {
            drop(poll.poll(&mut events, udp.is_readable().then_some(Duration::ZERO)));
            if events.iter().any(|event| event.token() == STOP) {
                return;
            }
            events.iter().for_each(|event| udp.notify(event.token()));
            udp.receive(&mut inbox);
            let now = Instant::now();
            for (route, datagrams) in inbox.bursts(now) {
                let Some((leg, most)) = self.routes.lock().inward(now, route) else { continue };
                let remote = legs::respell(route.remote, false);
                for (at, datagram) in datagrams.filter(|(_, datagram)| !datagram.is_empty()) {
                    let len = datagram.len() as u16;
                    let run = Run { remote, segment: len, len };
                    let arrived = legs::nanos(self.origin, at);
                    legs::put(&leg, most, &Record::In { run, arrived }, datagram);
                }
            }
        }
    }

    /// Serves one of the node's legs until it ends.
    async fn serve(self: Arc<Self>, node: Key, mut tunnel: Tunnel) {
        let Ok(Some(mut tags)) = timeout(SILENCE, Tags::of_gateway(&mut tunnel, node)).await else {
            return;
        };
        let leg = OpenLeg(self.clone(), Arc::new(Outlet::new(usize::MAX, Arc::new(|| {}))));
        let outlet = &leg.1;
        {
            let legs = &mut self.routes.lock().legs;
            legs.push(outlet.clone());
            if legs.len() == 1 {
                tracing::info!("the node is connected");
            }
        }
        let (writer, mut reader) = tunnel.split();
        let mut sending = Sending {
            batching: Batching::new(self.max_segments),
            delay: LegDelay::default(),
            late_since: None,
        };
        let reading = async {
            while let Ok(Some(message)) = timeout(SILENCE, stream::next_message(&mut reader)).await
            {
                let Some(message) = tags.check(&message) else {
                    return tracing::warn!(
                        "something on the way from the node has changed a message"
                    );
                };
                self.obey(message, outlet, &mut sending);
            }
        };
        let beating = async {
            loop {
                sleep(BEAT).await;
                outlet.push(0, usize::MAX, |_| {});
            }
        };
        tokio::select! {
            () = reading => {}
            () = outlet.drain(writer) => {}
            () = beating => {}
        }
    }

    fn obey(&self, message: &[u8], leg: &Arc<Outlet>, sending: &mut Sending) {
        let mut late = None;
        for (record, bytes) in wire::records(message) {
            match record {
                Record::Out { run, addressee, made, left } => {
                    let now = Instant::now();
                    let is_late = sending.delay.excess(self.origin, now, left) > LATE;
                    sending.late_since = is_late.then(|| sending.late_since.unwrap_or(made));
                    late = sending.late_since.map(|from| Record::Late { from, to: made }).or(late);
                    let remote = legs::respell(run.remote, self.ipv6);
                    let route = self.routes.lock().outward(now, remote, addressee, leg);
                    let Some(route) = route else { continue };
                    let segment = run.segment.into();
                    for batch in bytes.chunks(segment * sending.batching.limit(now)) {
                        self.udp.send_batch(now, &mut sending.batching, route, batch, segment);
                    }
                }
                Record::Guests(guests) => {
                    let door = self.door.get().and_then(Weak::upgrade);
                    door.inspect(|door| door.admit(self.names.clone(), guests));
                }
                Record::In { .. } | Record::Late { .. } => {}
            }
        }
        late.inspect(|late| legs::put(leg, 2 * MAX_HELD_FOR_ONE, late, &[]));
    }
}

/// What a leg's reader keeps from one message to the next.
struct Sending {
    batching: Batching,
    delay: LegDelay,
    /// When the first of the present run of late datagrams was made.
    late_since: Option<u64>,
}
