//! Dials the peers, and settles on one connection for each.
//!
//! Both ends dial whenever they have no link, so a restarted node is back after one handshake and
//! either may be behind a firewall. The party with the lower number picks among the connections that
//! result, by sending its greeting on one. The other answers it, and then the link is up.

use crate::{
    Config, Event, LinkError, PeerStatus,
    link::{Link, Turn, Wire},
    links::Links,
    network::{Command, Shared},
    outgoing::Outgoing,
    settings::{self, IDLE_TIMEOUT, Layout},
    tls::Tls,
};
use quinn_proto::{
    ClientConfig, Connection, ConnectionHandle, Endpoint, EndpointEvent, Incoming, ServerConfig,
    Transmit, TransportConfig,
};
use std::{
    collections::HashMap,
    io,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    sync::Arc,
    thread,
    time::{Duration, Instant, SystemTime},
};
use tidewater_base::{Identity, Party};

/// A further dial starts this often. The one before stays alive, and each tries again after 1 s and
/// 3 s, so no gap is longer than 2 s.
const REDIAL: Duration = Duration::from_secs(4);
/// A connection that is not up by then is given up.
const MAX_SETUP: Duration = Duration::from_secs(12);
/// Connections for each member beyond which callers must prove their address, and are ignored.
/// Our own dials are never held back, so a flood of callers keeps no link down.
const BUSY: usize = 8;
const FULL: usize = 24;

pub(crate) type Sink = Box<dyn Fn(Event) + Send + Sync>;

struct Peer {
    address: String,
    /// The connection that this end has chosen.
    link: Option<usize>,
    next_dial: Instant,
    dials: usize,
    resolving: bool,
}

pub(crate) struct Peers {
    pub endpoint: Endpoint,
    pub links: Links,
    /// The chosen connections, by the peer's address.
    pub by_address: HashMap<SocketAddr, usize>,
    peers: Vec<Peer>,
    me: Party,
    ipv6: bool,
    layout: Layout,
    tls: Tls,
    transport: Arc<TransportConfig>,
    shared: Arc<Shared>,
    sink: Sink,
}

impl Peers {
    pub fn new(identity: &Identity, config: &Config, shared: Arc<Shared>, sink: Sink) -> Self {
        let (tls, transport) = (Tls::new(identity), settings::transport(config));
        let mut server = ServerConfig::with_crypto(tls.server());
        server.transport_config(transport.clone()).migration(false);
        let peer = |address: &String| Peer {
            address: address.clone(),
            link: None,
            next_dial: Instant::now(),
            dials: 0,
            resolving: false,
        };
        Self {
            endpoint: Endpoint::new(settings::endpoint(), Some(Arc::new(server)), true, None),
            links: Links::default(),
            by_address: HashMap::new(),
            peers: config.addresses.iter().map(peer).collect(),
            me: identity.me,
            ipv6: config.listen.is_ipv6(),
            layout: Layout::new(config.addresses.len()),
            tls,
            transport,
            shared,
            sink,
        }
    }

    /// The link to `party`, if it is up.
    pub fn link(&mut self, party: Party) -> Option<(usize, &mut Link)> {
        let id = self.peers[party].link?;
        Some((id, self.links.get_mut(id).filter(|link| link.up)?))
    }

    /// Dials, probes stalled connections, gives up on silent or stuck ones, and refreshes the figures.
    pub fn tick(&mut self, now: Instant, wire: &mut Wire) {
        for (_, link) in self.links.iter() {
            if let Some(party) = link.party.filter(|_| link.up) {
                measure(link, &mut self.shared.peers[party].status.lock());
            }
        }
        // QUIC's own idle timer starts again at the first unanswered packet, and stretches after a
        // slow acknowledgement, so it can be seconds late.
        let is_dead = |link: &Link| match link.up {
            true => now - link.heard > IDLE_TIMEOUT + link.connection.min_rtt(),
            false => now - link.began > MAX_SETUP,
        };
        for id in self.links.find(is_dead) {
            self.end(now, id, LinkError::Unreachable, wire);
        }
        for id in self.links.find(|link| link.needs_probe(now)) {
            self.links.get_mut(id).expect("just found").probe(now);
        }
        for party in 0..self.peers.len() {
            let peer = &self.peers[party];
            if party != self.me && peer.link.is_none() && !peer.resolving && peer.next_dial <= now {
                self.resolve(now, party);
            }
        }
    }

    fn resolve(&mut self, now: Instant, party: Party) {
        let peer = &mut self.peers[party];
        peer.next_dial = now + REDIAL;
        if let Ok(address) = peer.address.parse() {
            return self.dial(now, party, Ok(vec![address]));
        }
        let (name, shared) = (peer.address.clone(), self.shared.clone());
        // The system's resolver blocks, at times for many seconds.
        let lookup = thread::Builder::new().name("resolver".into()).spawn(move || {
            shared.command(Command::Resolved(party, name.to_socket_addrs().map(Vec::from_iter)));
        });
        peer.resolving = lookup.is_ok();
    }

    /// Dials one of a party's addresses, taking them in turn.
    pub fn dial(&mut self, now: Instant, party: Party, found: io::Result<Vec<SocketAddr>>) {
        self.peers[party].resolving = false;
        if self.peers[party].link.is_none()
            && let Err(reason) = self.connect(now, party, found)
        {
            self.shared.peers[party].status.lock().last_error = Some(LinkError::Unresolved(reason));
        }
    }

    fn connect(
        &mut self,
        now: Instant,
        party: Party,
        found: io::Result<Vec<SocketAddr>>,
    ) -> Result<(), String> {
        let mut found = found.map_err(|error| error.to_string())?;
        found.retain(|address| self.ipv6 || address.is_ipv4());
        let turn = self.peers[party].dials.checked_rem(found.len());
        let mut address = found[turn.ok_or("it has no IPv4 address, and we listen on IPv4")?];
        self.peers[party].dials += 1;
        if let (true, IpAddr::V4(ip)) = (self.ipv6, address.ip()) {
            address.set_ip(ip.to_ipv6_mapped().into());
        }
        let mut config = ClientConfig::new(self.tls.client(party));
        config.transport_config(self.transport.clone());
        let dialled = self.endpoint.connect(now, config, address, "tidewater");
        self.insert(now, dialled.map_err(|error| error.to_string())?, Some(party));
        Ok(())
    }

    /// Answers a caller. Any reply is left in `buffer`.
    pub fn accept(
        &mut self,
        now: Instant,
        call: Incoming,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        let load = self.endpoint.open_connections() / self.peers.len();
        if load >= FULL {
            self.endpoint.ignore(call);
            return None;
        }
        if load >= BUSY && call.may_retry() {
            return self.endpoint.retry(call, buffer).ok();
        }
        match self.endpoint.accept(call, now, buffer, None) {
            Ok(accepted) => {
                self.insert(now, accepted, None);
                None
            }
            Err(refusal) => refusal.response,
        }
    }

    fn insert(&mut self, now: Instant, new: (ConnectionHandle, Connection), party: Option<Party>) {
        let (ConnectionHandle(id), connection) = new;
        self.links.insert(id, Link::new(connection, party, self.layout, now));
    }

    /// Acts on everything that has happened to a connection.
    pub fn attend(&mut self, now: Instant, id: usize, wire: &mut Wire) {
        if let Err(error) = self.advance(now, id, wire) {
            self.end(now, id, error, wire);
        }
    }

    fn advance(&mut self, now: Instant, id: usize, wire: &mut Wire) -> Result<(), LinkError> {
        let Some(link) = self.links.get_mut(id) else { return Ok(()) };
        let connected = link.poll()?;
        while let Some(event) = link.connection.poll_endpoint_events() {
            if event.is_drained() {
                return Err(LinkError::Unreachable);
            }
            if let Some(answer) = self.endpoint.handle_event(ConnectionHandle(id), event) {
                link.connection.handle_event(answer);
            }
        }
        if connected {
            link.party = self.tls.peer(link.connection.crypto_session());
        }
        let Some(party) = link.party.filter(|_| !link.connection.is_handshaking()) else {
            return Ok(());
        };
        if !link.up {
            return self.negotiate(now, id, party, wire);
        }
        let deliver =
            |lane, bytes, permit| (self.sink)(Event::Message { from: party, lane, bytes, permit });
        let unhandled = &self.shared.peers[party].unhandled;
        link.held_back = link.incoming.read(&mut link.connection, unhandled, deliver)?;
        Ok(())
    }

    /// Takes an authenticated connection towards being the party's link.
    fn negotiate(
        &mut self,
        now: Instant,
        id: usize,
        party: Party,
        wire: &mut Wire,
    ) -> Result<(), LinkError> {
        let rival = self.peers[party].link.and_then(|rival| self.links.get(rival));
        let rival_heard = rival.map(|rival| rival.heard);
        let link = self.links.get_mut(id).expect("the caller has just used it");
        let greeting = link.incoming.greeting(&mut link.connection)?;
        if link.outgoing.is_none() {
            // A link that has been silent for a whole handshake belongs to a peer that restarted.
            if self.me < party && rival_heard.is_some_and(|heard| heard >= link.began) {
                return Err(LinkError::Closed("another connection is in use".into()));
            }
            if self.me < party || greeting.is_some() {
                self.choose(now, id, party, wire)?;
            }
        }
        let (Some(greeting), Some(link)) = (greeting, self.links.get_mut(id)) else {
            return Ok(());
        };
        // This repeats our greeting, which must not be late: it carries the time.
        link.send(now, Turn::Chores, wire);
        link.up = true;
        let arrival = i64::from_le_bytes(greeting)
            .saturating_add(link.connection.min_rtt().as_millis() as i64 / 2);
        let clock_skew_ms = Some(arrival.saturating_sub(unix_ms()));
        let mut status = PeerStatus { up: true, clock_skew_ms, ..PeerStatus::default() };
        measure(link, &mut status);
        *self.shared.peers[party].status.lock() = status;
        tracing::debug!(party, "link up");
        (self.sink)(Event::Up(party));
        self.advance(now, id, wire)
    }

    /// Greets the party on this connection, and ends the one before it and our other dials.
    fn choose(
        &mut self,
        now: Instant,
        id: usize,
        party: Party,
        wire: &mut Wire,
    ) -> Result<(), LinkError> {
        let superseded = |link: &Link| {
            link.party == Some(party)
                && (link.outgoing.is_some() || link.connection.is_handshaking())
        };
        for other in self.links.find(superseded) {
            self.end(now, other, LinkError::Closed("a new connection replaced it".into()), wire);
        }
        let link = self.links.get_mut(id).expect("only others were ended");
        link.connection.set_receive_window(self.layout.window().into());
        let outgoing = Outgoing::open(&mut link.connection, self.layout, &unix_ms().to_le_bytes());
        link.outgoing =
            Some(outgoing.ok_or(LinkError::Closed("the peer allows no streams".into()))?);
        self.by_address.insert(link.connection.remote_address(), id);
        self.peers[party].link = Some(id);
        Ok(())
    }

    /// Closes a connection and forgets it. Should the peer miss that, its next packet draws a reset.
    pub fn end(&mut self, now: Instant, id: usize, error: LinkError, wire: &mut Wire) {
        let Some(mut link) = self.links.remove(id) else { return };
        let was_up = link.up;
        let reason = match &error {
            LinkError::Closed(reason) => reason,
            LinkError::Overflow => "too much was queued",
            _ => "no answer",
        };
        link.close(now, reason, wire);
        self.endpoint.handle_event(ConnectionHandle(id), EndpointEvent::drained());
        self.by_address.retain(|_, chosen| *chosen != id);
        let Some(party) = link.party else { return };
        self.peers[party].link.take_if(|chosen| *chosen == id);
        if self.peers[party].link.is_some() {
            return;
        }
        if was_up {
            tracing::debug!(party, %error, "link down");
            self.peers[party].next_dial = now;
        }
        *self.shared.peers[party].status.lock() =
            PeerStatus { last_error: Some(error), ..PeerStatus::default() };
        drop(link);
        if was_up {
            (self.sink)(Event::Down(party));
        }
    }
}

fn measure(link: &Link, status: &mut PeerStatus) {
    let path = link.connection.stats().path;
    status.rtt = Some(path.rtt);
    (status.packets_sent, status.packets_lost) = (path.sent_packets, path.lost_packets);
    status.mbit_s = link.rate() / crate::pacer::bytes_per_second(1);
}

fn unix_ms() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as i64)
}
