//! Keeps one link to each member of a roster.
//!
//! Both ends dial whenever they have no link, so a restarted node is back after one handshake and
//! either may be behind a firewall.
//!
//! Nodes may start in any order. A starting node dials everyone, and its links are up after two to
//! three round trips, even if its peers have not noticed that it was gone. A missing peer is tried
//! at least every 2 s. A link that is silent for 6 s and a round trip is down; a pause of 3 s
//! breaks nothing. Some dials [wait longer](crate::patience), so a path of any delay gets a link.

mod choosing;
mod dialling;
mod paths;

use crate::{
    Config, Event, Lane, LinkError, Member, PeerStatus,
    link::{Link, LinkSettings},
    outgoing::QueuedMessage,
    patience::Patience,
    settings::{self, IDLE_TIMEOUT},
    shared::{JoinRequest, MeshId, PeerGauges, PortState, Sink},
    switchboard::Switchboard,
    tls::Tls,
    twin::{self, Displaced, Greeted, RunId},
};
use ed25519_dalek::SigningKey;
use quinn_proto::{ConnectionHandle, ServerConfig, TransportConfig};
use std::{
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};
use tidewater_base::{Card, Committee, Digest, Party, PartySet};
use tokio::sync::watch;

/// How long a caller has to prove its address, which takes it a round trip.
const ADDRESS_PROOF: Duration = Duration::from_secs(3600);
/// A link is reset when this much is queued for it. Bodies are shared, so many peers that lag on
/// the same data hold it only once.
const MAX_BACKLOG: usize = 512 << 20;

struct Contact {
    member: Member,
    /// The other nodes that may answer in its place.
    stand_ins: Vec<Member>,
    /// Since when it has had no link over UDP that is known to work.
    without_udp: Option<Instant>,
    /// When it was last dialled through a tunnel.
    tunnel_dialled: Option<Instant>,
    /// How often UDP has been tried since its tunnelled link came up.
    udp_trials: u32,
    /// Where it was last dialled.
    ip: Option<IpAddr>,
    /// The connection that this end has chosen.
    link: Option<usize>,
    /// The run at the other end of that connection, once it has greeted.
    run: Option<RunId>,
    /// When that connection came up.
    up_since: Option<Instant>,
    /// A further call to that run, which is never chosen, and whose end warns it of its twin.
    errand: Option<usize>,
    displaced: Displaced,
    greeted: Greeted,
    next_dial: Instant,
    dials: usize,
    /// The dials since the peer's link was last up.
    vain_dials: u32,
    resolving: bool,
}

pub(crate) struct Mesh {
    pub id: MeshId,
    pub roster: Digest,
    pub me: Party,
    pub server: Arc<ServerConfig>,
    peers: Vec<Contact>,
    /// Whether the mesh only answers calls.
    retired: bool,
    /// How many of them have come to nothing since then, or since a link last came up.
    vain_calls: u32,
    /// How often the clock had jumped at the last tick.
    clock_jumps: u64,
    ipv6: bool,
    has_udp: bool,
    link_key: SigningKey,
    link_settings: LinkSettings,
    tls: Tls,
    transport: Arc<TransportConfig>,
    gauges: Arc<[PeerGauges]>,
    shared: Arc<PortState>,
    sink: Sink,
    _serving: watch::Sender<()>,
}

impl Mesh {
    pub fn new(id: MeshId, joining: JoinRequest, config: &Config, shared: Arc<PortState>) -> Self {
        let JoinRequest { membership, gauges, sink, serving } = joining;
        let n = membership.addresses.len();
        let tls = Tls::new(&membership);
        let link_settings = settings::link(config, id, n);
        let transport = settings::transport(link_settings);
        let mut server = ServerConfig::with_crypto(tls.server());
        server
            .transport_config(transport.clone())
            .migration(false)
            .retry_token_lifetime(ADDRESS_PROOF);
        let peer = |(card, address): (&Card, String)| Contact {
            member: Member { name: card.name.clone(), address, link_key: card.link_key },
            stand_ins: Vec::new(),
            without_udp: None,
            tunnel_dialled: None,
            udp_trials: 0,
            ip: None,
            link: None,
            run: None,
            greeted: Greeted::default(),
            up_since: None,
            errand: None,
            displaced: Displaced::default(),
            next_dial: Instant::now(),
            dials: 0,
            vain_dials: 0,
            resolving: false,
        };
        Self {
            id,
            roster: membership.roster.id(),
            me: membership.me,
            server: Arc::new(server),
            peers: membership.roster.cards().iter().zip(membership.addresses).map(peer).collect(),
            retired: false,
            vain_calls: 0,
            clock_jumps: tidewater_clock::jumps(),
            ipv6: config.listen.is_ipv6(),
            has_udp: config.access.has_udp(),
            link_key: membership.link_key,
            link_settings,
            tls,
            transport,
            gauges,
            shared,
            sink,
            _serving: serving,
        }
    }

    pub fn committee(&self) -> Committee {
        Committee { n: self.peers.len() }
    }

    /// Each member's address, once it has been dialled.
    pub fn addresses(&self) -> impl Iterator<Item = Option<IpAddr>> {
        self.peers.iter().map(|peer| peer.ip)
    }

    /// The link to `party`, if it is up.
    fn link<'a>(&self, party: Party, board: &'a mut Switchboard) -> Option<(usize, &'a mut Link)> {
        let id = self.peers[party].link?;
        Some((id, board.links.get_mut(id).filter(|link| link.is_up())?))
    }

    pub fn send(
        &mut self,
        now: Instant,
        to: Party,
        lane: Lane,
        message: QueuedMessage,
        board: &mut Switchboard,
    ) {
        let Some((id, link)) = self.link(to, board) else { return };
        if self.gauges[to].backlog() >= MAX_BACKLOG {
            drop(message);
            self.end(now, id, LinkError::Overflow, board);
        } else if let Some(outgoing) = link.stage.outgoing_mut() {
            outgoing.push(lane, message);
        }
    }

    pub fn withdraw(&self, to: Party, ticket: u64, board: &mut Switchboard) {
        if let Some(outgoing) = self.link(to, board).and_then(|(_, link)| link.stage.outgoing_mut())
        {
            outgoing.withdraw(ticket);
        }
    }

    /// Ends every connection, and dials no more.
    pub fn retire(&mut self, now: Instant, reason: &str, board: &mut Switchboard) {
        self.retired = true;
        for id in board.links.find(|link| link.mesh == self.id) {
            self.end(now, id, LinkError::Closed(reason.into()), board);
        }
    }

    /// Dials, probes stalled connections, gives up on silent or stuck ones, and refreshes the figures.
    pub fn tick(&mut self, now: Instant, board: &mut Switchboard) {
        self.greet_again_after_a_jump(now, board);
        let budget = board.wire.budget.rate;
        for (_, link) in board.links.iter().filter(|(_, link)| link.mesh == self.id) {
            if let Some(party) = link.party.filter(|_| link.is_up()) {
                link.measure(now, budget, &mut self.gauges[party].status.lock());
            }
        }
        let is_dead = |link: &Link| match link.is_up() {
            true => now - link.heard > link.timeout() + link.least_rtt(),
            false if link.is_tunnelled() => {
                Patience::TUNNELLED.is_over(now - link.began, now - link.heard)
            }
            false => link.patience.is_over(now - link.began, now - link.heard),
        };
        for id in board.links.find(|link| link.mesh == self.id && is_dead(link)) {
            self.end(now, id, LinkError::Unreachable, board);
        }
        let has_failed = |party: &Party| self.gauges[*party].status.lock().last_error.is_some();
        let unreached: PartySet = (0..self.peers.len()).filter(has_failed).collect();
        let is_due = |link: &Link| link.mesh == self.id && link.needs_tick(now, budget, unreached);
        for id in board.links.find(is_due) {
            board.links.get_mut(id).expect("just found").tick(now, unreached, &mut board.wire);
        }
        self.redial(now, board);
    }

    /// After a jump, the peers must not go by the times that they were told before it.
    fn greet_again_after_a_jump(&mut self, now: Instant, board: &mut Switchboard) {
        let jumps = tidewater_clock::jumps();
        if jumps == self.clock_jumps {
            return;
        }
        self.clock_jumps = jumps;
        for id in board.links.find(|link| link.mesh == self.id && link.stage.is_chosen()) {
            self.end(now, id, LinkError::Closed("a clock was set".into()), board);
        }
    }

    /// Acts on everything that has happened to a connection.
    pub fn attend(&mut self, now: Instant, id: usize, board: &mut Switchboard) {
        let advanced = self.advance(now, id, board);
        if let Err(error) = advanced {
            self.end(now, id, error, board);
        }
    }

    fn advance(
        &mut self,
        now: Instant,
        id: usize,
        board: &mut Switchboard,
    ) -> Result<(), LinkError> {
        let Some(link) = board.links.get_mut(id) else { return Ok(()) };
        let polled = link.poll(now, &mut board.wire);
        if let Err(error) = &polled
            && let Some(party) = link.party
            && board.run.was_displaced(error)
            && self.peers[party].displaced.note(now, IDLE_TIMEOUT)
        {
            let before = self.gauges[party].twin_seen.lock().replace(now);
            if before.is_none_or(|at| now - at >= twin::MEMORY) {
                tracing::warn!(party, "a peer says that another node is using this node's key");
            }
        }
        let connected = polled?;
        while let Some(event) = link.connection.poll_endpoint_events() {
            if event.is_drained() {
                return Err(LinkError::Unreachable);
            }
            if let Some(answer) = board.endpoint.handle_event(ConnectionHandle(id), event) {
                link.connection.handle_event(answer);
            }
        }
        if connected {
            link.party = self.tls.peer(link.connection.crypto_session());
            link.find_way(now, &board.wire);
        }
        let Some(party) = link.party.filter(|_| !link.connection.is_handshaking()) else {
            return Ok(());
        };
        if !link.is_up() {
            return self.negotiate(now, id, party, board);
        }
        *self.gauges[party].heard.lock() = link.heard;
        let deliver =
            |lane, bytes, permit| (self.sink)(Event::Message { from: party, lane, bytes, permit });
        let unhandled = &self.gauges[party].unhandled;
        let is_held_back = link.incoming.read(&mut link.connection, unhandled, deliver)?;
        // No packet will tell of a freed allowance, so the link is looked at on every turn.
        link.needs_attention |= is_held_back;
        Ok(())
    }

    /// Closes a connection, and reports it if it was the party's link or a dial.
    fn end(&mut self, now: Instant, id: usize, error: LinkError, board: &mut Switchboard) {
        let was_up = board.links.get(id).is_some_and(|link| link.is_up());
        let reason = match &error {
            LinkError::Closed(reason) => reason,
            LinkError::Overflow => "too much was queued",
            _ => "no answer",
        };
        let Some(link) = board.hang_up(now, id, reason) else { return };
        self.vain_calls = self.vain_calls.saturating_add((self.retired && !was_up).into());
        let Some(party) = link.party else { return };
        self.peers[party].errand.take_if(|errand| *errand == id);
        self.peers[party].link.take_if(|chosen| *chosen == id);
        if self.peers[party].link.is_some() {
            return;
        }
        // What a dial through a tunnel has found says more than that UDP is still blocked.
        if error == LinkError::Unreachable
            && !was_up
            && !link.is_tunnelled()
            && self.pipe_to(party, board).is_some()
        {
            return;
        }
        if was_up {
            tracing::debug!(party, %error, "link down");
            self.peers[party].next_dial = now;
        }
        let mut status = self.gauges[party].status.lock();
        if error == LinkError::WrongRules && status.last_error.as_ref() != Some(&error) {
            tracing::warn!(party, address = self.peers[party].member.address, "no link: {error}");
        }
        *status = PeerStatus { last_error: Some(error), ..PeerStatus::default() };
        // The sink may read the status and the backlog, which counts the link's queues.
        drop(status);
        drop(link);
        if was_up {
            (self.sink)(Event::Down(party));
        }
    }
}
