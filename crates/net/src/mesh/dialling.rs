//! Dials the members that have no link, and answers their calls.

use super::Mesh;
use crate::{
    LinkError, NO_ADDRESS, StandIn, link::Link, patience::Patience, shared::MeshCommand,
    switchboard::Switchboard, udp::Route,
};
use quinn_proto::{ClientConfig, ConnectionHandle, ConnectionId, Incoming as Call, Transmit};
use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};
use tidewater_base::Party;

/// A further dial starts this often. The one before stays alive, and each tries again after 1 s and
/// 3 s, so no gap is longer than 2 s.
pub(super) const REDIAL: Duration = Duration::from_secs(4);
/// While a link is tunnelled, that time doubles so often.
const TRIAL_DOUBLINGS: u32 = 4;
/// A call's first connection id begins with this much of the roster's fingerprint. Its patience comes next.
const ROSTER_MARK: usize = 10;

impl Mesh {
    /// Starts a further dial to each member that is due one.
    pub(super) fn redial(&mut self, now: Instant, board: &mut Switchboard) {
        for party in 0..self.peers.len() {
            let peer = &self.peers[party];
            if party != self.me
                && self.wants_udp(party, board)
                && !peer.resolving
                && peer.next_dial <= now
            {
                self.resolve(now, party, board);
            }
        }
    }

    pub fn set_stand_ins(&mut self, all: Vec<StandIn>) {
        self.tls.stand_ins = all.iter().map(|one| (one.party, one.member.link_key)).collect();
        for (party, peer) in self.peers.iter_mut().enumerate() {
            let own = all.iter().filter(|one| one.party == party && one.member != peer.member);
            peer.stand_ins = own.map(|one| one.member.clone()).collect();
        }
    }

    /// Whether the party has no link, or only a tunnelled one, and UDP may be tried.
    fn wants_udp(&self, party: Party, board: &Switchboard) -> bool {
        let link = self.peers[party].link.and_then(|id| board.links.get(id));
        self.has_udp && !self.retired && link.is_none_or(Link::is_tunnelled)
    }

    fn resolve(&mut self, now: Instant, party: Party, board: &mut Switchboard) {
        let peer = &mut self.peers[party];
        peer.udp_trials = if peer.link.is_some() { peer.udp_trials.saturating_add(1) } else { 0 };
        peer.next_dial = now + REDIAL * (1 << peer.udp_trials.min(TRIAL_DOUBLINGS));
        // By chance, so that each gets its share of the patient dials.
        let turn = rand::random::<u32>() as usize % (peer.stand_ins.len() + 1);
        let name = peer.stand_ins.get(turn).unwrap_or(&peer.member).address.clone();
        if name == NO_ADDRESS {
            return;
        }
        if let Ok(address) = name.parse() {
            return self.dial(now, party, Ok(vec![address]), board);
        }
        let (shared, names) = (self.shared.clone(), board.wire.socket.tunnels.names().clone());
        let id = self.id;
        // The system's resolver blocks, at times for many seconds.
        let lookup = thread::Builder::new().name("resolver".into()).spawn(move || {
            let found = names.resolve(&name);
            shared.command(id, MeshCommand::Resolved(party, found));
        });
        peer.resolving = lookup.is_ok();
    }

    /// Dials one of a party's addresses, taking them in turn.
    pub fn dial(
        &mut self,
        now: Instant,
        party: Party,
        found: io::Result<Vec<SocketAddr>>,
        board: &mut Switchboard,
    ) {
        self.peers[party].resolving = false;
        if !self.wants_udp(party, board) {
            return;
        }
        let dialled = self.connect(now, party, found, board);
        if let Err(reason) = dialled
            && self.peers[party].link.is_none()
            && self.pipe_to(party, board).is_none()
        {
            self.gauges[party].status.lock().last_error = Some(LinkError::Unresolved(reason));
        }
    }

    fn connect(
        &mut self,
        now: Instant,
        party: Party,
        found: io::Result<Vec<SocketAddr>>,
        board: &mut Switchboard,
    ) -> Result<(), String> {
        let mut found = found.map_err(|error| error.to_string())?;
        found.retain(|address| self.ipv6 || address.is_ipv4());
        // A resolver may rotate them too.
        found.sort_unstable();
        let peer = &mut self.peers[party];
        let turn = peer.dials.checked_rem(found.len());
        let mut address = found[turn.ok_or("it has no IPv4 address, and we listen on IPv4")?];
        peer.dials += 1;
        peer.vain_dials += u32::from(peer.link.is_none());
        peer.ip = Some(address.ip());
        if self.ipv6
            && let IpAddr::V4(ip) = address.ip()
        {
            address.set_ip(ip.to_ipv6_mapped().into());
        }
        let ways = board.wire.socket.tunnels.ways_out();
        let earlier = (peer.vain_dials + peer.udp_trials).saturating_sub(1) as usize;
        let route = Route { remote: address, local: ways[earlier / found.len() % ways.len()] };
        let patience = Patience::of_dial(peer.vain_dials, found.len() * ways.len());
        self.call(now, party, route, patience, board).map(drop)
    }

    /// Returns the new connection's id.
    pub(super) fn call(
        &self,
        now: Instant,
        party: Party,
        route: Route,
        patience: Patience,
        board: &mut Switchboard,
    ) -> Result<usize, String> {
        let first_id =
            [&self.roster.0[..ROSTER_MARK], &[patience.0], &rand::random::<[u8; 9]>()].concat();
        let mut config = ClientConfig::new(self.tls.client(party));
        config.transport_config(self.transport.clone());
        config.initial_dst_cid_provider(Arc::new(move || ConnectionId::new(&first_id)));
        let dialled = board.endpoint.connect(now, config, route.remote, "tidewater");
        let (ConnectionHandle(id), connection) = dialled.map_err(|error| error.to_string())?;
        let mut link = Link::new(connection, Some(party), self.link_settings, now).with(patience);
        link.local = route.local;
        link.find_way(now, &board.wire);
        board.links.insert(id, link);
        Ok(id)
    }

    /// Whether the caller asks for this roster.
    pub fn is_called(&self, call: &Call) -> bool {
        call.orig_dst_cid().starts_with(&self.roster.0[..ROSTER_MARK])
    }

    /// Anyone may call, so it gets no more than this end's own dials have come to. A retired roster makes none, and
    /// goes by the calls that have failed. Strangers can fail at will, so only a few calls at once gain by that.
    fn patience_for_callers(&self, board: &Switchboard) -> Patience {
        if !self.retired {
            return Patience::most_of(
                self.peers.iter().map(|peer| peer.vain_dials).max().unwrap_or(0),
            );
        }
        let is_patient = |it: &Link| it.mesh == self.id && !it.is_up() && it.patience.0 > 0;
        let has_room =
            board.links.iter().filter(|(_, it)| is_patient(it)).count() < 2 * self.peers.len();
        Patience::most_of(if has_room { self.vain_calls } else { 0 })
    }

    /// Answers a caller. Any reply is left in the switchboard.
    pub fn accept(&self, now: Instant, call: Call, board: &mut Switchboard) -> Option<Transmit> {
        let proven = call.remote_address_validated();
        let asked = Patience(call.orig_dst_cid().get(ROSTER_MARK).copied().unwrap_or(0));
        let patience = asked.min(self.patience_for_callers(board));
        match board.endpoint.accept(call, now, &mut board.reply, Some(self.server.clone())) {
            Ok((ConnectionHandle(id), connection)) => {
                let mut link = Link::new(connection, None, self.link_settings, now);
                link.find_way(now, &board.wire);
                board.links.insert(id, link.proven(proven).with(patience));
                None
            }
            Err(refusal) => refusal.response,
        }
    }
}
