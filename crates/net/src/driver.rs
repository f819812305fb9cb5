//! The network's thread: it reads the socket, serves the connections and sends, in a loop.

use crate::{
    Config, Lane,
    api::{Member, Question, Reply},
    callers::{CallAnswer, Callers},
    link::{Link, Wire},
    mesh::Mesh,
    notices::Notices,
    pacer::{Pacer, bytes_per_second},
    parity::{Frame, whole_packets},
    rest::Rest,
    scheduler::{self, Scheduler},
    settings::TUNNEL_AFTER,
    shared::{MeshCommand, MeshId, PortState},
    socket::Socket,
    switchboard::Switchboard,
    tunnel::Directory,
    twin::RunId,
    udp::{ReceiveBuffer, Route, is_made_up},
};
use bytes::BytesMut;
use ed25519_dalek::SigningKey;
use mio::{Events, Poll};
use quinn_proto::{DatagramEvent, Incoming as Call, Transmit};
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    ops::ControlFlow,
    sync::{Arc, atomic::Ordering},
    thread,
    time::{Duration, Instant},
};
use tidewater_base::{Digest, PublicKey};

/// How often peers are dialled and their figures refreshed.
const TICK: Duration = Duration::from_millis(250);
/// How soon the budget is reviewed again when links find congestion.
const REVIEW: Duration = Duration::from_millis(20);
/// Receiving gives way to sending after this long.
const MAX_RECEIVING: Duration = Duration::from_millis(10);
/// A frame this long is part of a transfer. Few blocks of the log fill one.
const FULL_FRAME: usize = 1200;
/// How long farewells may wait in the imitated network.
const LINGER: Duration = Duration::from_secs(1);

/// The node stays parked at doors for this long after a link last called for that.
const PARKING: Duration = Duration::from_secs(60);

/// Where a driver reads the time.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Clock {
    Real,
    #[cfg(feature = "impairment")]
    Standing(Instant),
}

impl Clock {
    fn now(self) -> Instant {
        match self {
            Self::Real => Instant::now(),
            #[cfg(feature = "impairment")]
            Self::Standing(now) => now,
        }
    }
}

pub(crate) struct Driver {
    config: Config,
    board: Switchboard,
    meshes: BTreeMap<MeshId, Mesh>,
    callers: Callers,
    notices: Notices,
    /// When those have something to do.
    notices_due: Option<Instant>,
    scheduler: Scheduler,
    shared: Arc<PortState>,
    next_tick: Instant,
    next_review: Instant,
    rest: Rest,
    opened: Instant,
    /// The key of the posted notices, and those that may ask for them.
    posted: Option<(SigningKey, BTreeSet<PublicKey>)>,
    /// When a link last called for parking at others' doors, if one lately did.
    needed_tunnels: Option<Instant>,
}

impl Driver {
    pub fn new(
        config: Config,
        socket: Socket,
        run: RunId,
        shared: Arc<PortState>,
        now: Instant,
    ) -> Self {
        let budget = bytes_per_second(config.mbit_s);
        Self {
            board: Switchboard::new(Wire::new(socket, Pacer::new(now, budget)), run),
            meshes: BTreeMap::new(),
            callers: Callers::default(),
            notices: Notices::default(),
            notices_due: None,
            scheduler: Scheduler::new(budget, now),
            config,
            shared,
            next_tick: now,
            next_review: now,
            rest: Rest::default(),
            opened: now,
            posted: None,
            needed_tunnels: None,
        }
    }

    pub fn run(mut self, mut poll: Poll) {
        self.shared.thread.get_or_init(thread::current);
        let mut events = Events::with_capacity(64);
        let mut inbox = ReceiveBuffer::new();
        loop {
            let (now, wake) = self.step(Clock::Real, &mut inbox);
            let Some(wake) = wake else { return self.close(now) };
            // The only error is an interruption, after which the loop simply looks again.
            self.rest.wait(now, wake, |timeout| drop(poll.poll(&mut events, Some(timeout))));
            self.notify(&events);
        }
    }

    pub fn notify(&mut self, events: &Events) {
        events.iter().for_each(|event| self.board.wire.socket.udp.notify(event.token()));
    }

    /// Receives and takes a turn. Returns when that began, and when there is more to do, unless the port is closed.
    pub fn step(&mut self, clock: Clock, inbox: &mut ReceiveBuffer) -> (Instant, Option<Instant>) {
        self.board.wire.socket.advance(clock.now());
        let until = clock.now() + MAX_RECEIVING;
        while self.is_readable() && clock.now() < until {
            self.board.wire.socket.udp.receive(inbox);
            let now = clock.now();
            // Only a tunnel may speak from a made-up address.
            for (route, datagrams) in
                inbox.bursts(now).filter(|(route, _)| !is_made_up(route.remote.ip()))
            {
                self.dispatch(clock, now, route, datagrams);
            }
            let deliveries = self.board.wire.socket.tunnels.take();
            for run in deliveries.chunk_by(|one, next| one.route == next.route) {
                let datagrams = run.iter().flat_map(|delivery| {
                    delivery.bytes.chunks(delivery.segment).map(|datagram| (delivery.at, datagram))
                });
                self.dispatch(clock, clock.now(), run[0].route, datagrams);
            }
        }
        let now = clock.now();
        self.board.wire.socket.advance(now);
        let next = self.obey(now);
        if next.is_break() {
            return (now, None);
        }
        let wake = self.turn(clock, now);
        (now, Some(if self.is_readable() { now } else { wake }))
    }

    fn is_readable(&self) -> bool {
        self.board.wire.socket.udp.is_readable() || self.board.wire.socket.tunnels.has_deliveries()
    }

    /// Takes packets through the parity layer to their connections.
    fn dispatch<'a>(
        &mut self,
        clock: Clock,
        now: Instant,
        route: Route,
        datagrams: impl Iterator<Item = (Instant, &'a [u8])>,
    ) {
        let mut packets = Vec::new();
        // A burst is nearly always one link's.
        let mut known = None;
        for (at, datagram) in datagrams {
            let at = if clock == Clock::Real { at } else { now };
            let Some(at) = self.board.wire.socket.admit(datagram.len(), at) else { continue };
            self.board.wire.intake.count(now, datagram.len());
            if datagram.len() >= FULL_FRAME {
                self.rest.stir(now);
            }
            let Some((frame, shard)) = Frame::parse(datagram) else {
                packets.push(datagram.into());
                continue;
            };
            if known.as_ref().is_none_or(|(tag, _)| *tag != frame.tag) {
                let chosen = self.board.chosen.get(&(route.remote, frame.tag));
                known = Some((frame.tag, chosen.and_then(|&id| self.board.links.get_mut(id))));
            }
            match &mut known {
                Some((_, Some(link))) if link.stage.is_chosen() => {
                    link.receive(now, at, frame, shard, &mut packets)
                }
                // QUIC answers these with a reset.
                _ if frame.is_plain() => packets.extend(whole_packets(shard)),
                Some((_, Some(link))) => link.hear_trial(),
                _ => {}
            }
        }
        self.hand_over(now, route, &mut packets);
    }

    /// Lets go the packets that have waited long enough for a missing one.
    fn release(&mut self, now: Instant) {
        let is_due = |link: &Link| link.repairs.deadline().is_some_and(|due| due <= now);
        for id in self.board.links.find_busy(is_due) {
            let Some(link) = self.board.links.get_mut(id) else { continue };
            let route = link.route();
            let mut packets = Vec::new();
            link.repairs.expire(now, &mut packets);
            self.hand_over(now, route, &mut packets);
        }
    }

    fn hand_over(&mut self, now: Instant, route: Route, packets: &mut Vec<BytesMut>) {
        let mut touched = None;
        for packet in packets.drain(..) {
            let taker = self.route(now, route, packet);
            touched = taker.or(touched);
        }
        // Reading at once finds the bytes still in the cache.
        if let Some(id) = touched {
            self.attend(now, id);
        }
    }

    /// Hands a packet to QUIC, and says which connection took it.
    fn route(&mut self, now: Instant, route: Route, packet: BytesMut) -> Option<usize> {
        let buffer = &mut self.board.reply;
        buffer.clear();
        let endpoint = &mut self.board.endpoint;
        let reply = match endpoint.handle(now, route.remote, route.local, None, packet, buffer)? {
            DatagramEvent::ConnectionEvent(handle, event) => {
                if let Some(connection) = self.notices.connection(handle.0) {
                    connection.handle_event(event);
                    self.notices_due = Some(now);
                    return None;
                }
                let link = self.board.links.get_mut(handle.0)?;
                link.connection.handle_event(event);
                link.heard = now;
                link.needs_attention = true;
                return Some(handle.0);
            }
            DatagramEvent::NewConnection(call) => self.answer(now, call)?,
            DatagramEvent::Response(reply) => reply,
        };
        self.board.wire.socket.push((&reply).into(), &[], &self.board.reply[..reply.size]);
        None
    }

    /// Gives a call to the roster that it asks for. Any reply is left in the switchboard.
    fn answer(&mut self, now: Instant, call: Call) -> Option<Transmit> {
        let endpoint = &mut self.board.endpoint;
        let buffer = &mut self.board.reply;
        let mesh = self.meshes.values().find(|mesh| mesh.is_called(&call));
        if mesh.is_none() && !self.notices.is_called(&call) {
            self.notices
                .note_refused(Route { remote: call.remote_address(), local: call.local_ip() });
            return Some(endpoint.refuse(call, buffer));
        }
        match self.callers.answer(call.remote_address().ip(), call.remote_address_validated()) {
            CallAnswer::Accept if let Some(mesh) = mesh => mesh.accept(now, call, &mut self.board),
            CallAnswer::Accept => {
                self.notices_due = Some(now);
                self.notices.accept(now, call, &mut self.board)
            }
            CallAnswer::Retry => endpoint.retry(call, buffer).ok(),
            CallAnswer::Ignore => {
                endpoint.ignore(call);
                None
            }
        }
    }

    fn attend(&mut self, now: Instant, id: usize) {
        let Some(link) = self.board.links.get_mut(id) else { return };
        link.needs_attention = false;
        link.chores.wanted = true;
        let mesh = self.meshes.get_mut(&link.mesh).expect("a roster outlives its connections");
        mesh.attend(now, id, &mut self.board);
    }

    fn obey(&mut self, now: Instant) -> ControlFlow<()> {
        let mut queue = self.shared.queue.lock();
        let commands = mem::take(&mut queue.commands);
        let close = queue.close;
        let (board, questions) = (queue.board.take(), mem::take(&mut queue.questions));
        let tunnelled_questions = mem::take(&mut queue.tunnelled_questions);
        drop(queue);
        if let Some(board) = board {
            self.posted = Some((board.link_key.clone(), board.readers.clone()));
            self.notices.post(board);
            self.publish();
        }
        for (member, roster, reply) in tunnelled_questions {
            self.ask_through_tunnel(now, &member, roster, reply);
        }
        for question in questions {
            self.notices.ask(now, question, &mut self.board);
            self.notices_due = Some(now);
        }
        for (id, command) in commands {
            let board = &mut self.board;
            match (command, self.meshes.get_mut(&id)) {
                (MeshCommand::Join(joining), _) => {
                    self.join(now, Mesh::new(id, *joining, &self.config, self.shared.clone()));
                }
                (_, None) => {}
                (MeshCommand::Send(to, lane, message), Some(mesh)) => {
                    if lane != Lane::Log {
                        self.rest.stir(now);
                    }
                    mesh.send(now, to, lane, message, board);
                }
                (MeshCommand::Withdraw(to, ticket), Some(mesh)) => mesh.withdraw(to, ticket, board),
                (MeshCommand::Resolved(party, found), Some(mesh)) => {
                    mesh.dial(now, party, found, board)
                }
                (MeshCommand::ExpectTransfers, Some(mesh)) => {
                    self.scheduler.expect_transfers(
                        now,
                        mesh.committee(),
                        &mut board.links,
                        &mut board.wire,
                    );
                    self.review(now);
                }
                (MeshCommand::StandIns(all), Some(mesh)) => {
                    mesh.set_stand_ins(all);
                    self.publish();
                }
                (MeshCommand::Retire, Some(mesh)) => {
                    mesh.retire(now, "the roster is retired", board);
                    self.publish();
                }
                (MeshCommand::Leave, Some(_)) => {
                    self.leave(now, |mesh| mesh.id == id);
                    self.publish();
                }
            }
        }
        if close { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    /// Asks for a notice over TCP, unless UDP is still to have its chance.
    fn ask_through_tunnel(&self, now: Instant, member: &Member, roster: Digest, reply: Reply) {
        let Some((secret, _)) = &self.posted else { return };
        if !self.config.access.has_udp() || now - self.opened >= TUNNEL_AFTER {
            let (own, shared) = (PublicKey(secret.verifying_key().to_bytes()), self.shared.clone());
            let ask = move |address| shared.ask(Question { address, roster, reply });
            self.board.wire.socket.tunnels.reach(own, member, ask);
        }
    }

    /// Tells the tunnels who this node is, and whom it knows.
    fn publish(&self) {
        let needs_tunnels = self.needed_tunnels.is_some();
        let mut directory = Directory { needs_tunnels, ..Directory::default() };
        self.meshes.values().rev().for_each(|mesh| mesh.enter(&mut directory));
        if let Some((secret, readers)) = &self.posted {
            directory.add_secret(secret);
            directory.former.extend(readers);
        }
        self.board.wire.socket.tunnels.publish(directory);
    }

    fn join(&mut self, now: Instant, mesh: Mesh) {
        self.leave(now, |earlier| earlier.roster == mesh.roster);
        self.board.endpoint.set_server_config(Some(mesh.server.clone()));
        self.meshes.insert(mesh.id, mesh);
        self.next_tick = now;
        self.publish();
    }

    fn leave(&mut self, now: Instant, which: impl Fn(&Mesh) -> bool) {
        for (_, mut mesh) in self.meshes.extract_if(.., |_, mesh| which(mesh)) {
            mesh.retire(now, "the node stopped", &mut self.board);
        }
        // The endpoint needs some roster's settings to see a call, and must keep no departed key.
        let newest = self.meshes.values().next_back();
        self.board.endpoint.set_server_config(newest.map(|mesh| mesh.server.clone()));
    }

    /// Reviews the budget, by the roster that has the most links.
    fn review(&mut self, now: Instant) {
        self.next_review = now + REVIEW;
        self.board.wire.alarmed = false;
        let Switchboard { links, wire, .. } = &mut self.board;
        let up =
            |mesh: &&Mesh| links.iter().filter(|(_, it)| it.is_up() && it.mesh == mesh.id).count();
        if let Some(mesh) = self.meshes.values().max_by_key(up) {
            self.scheduler.review(now, mesh.id, mesh.committee(), links, wire);
        }
        self.shared.budget.store(wire.budget.rate as u64, Ordering::Relaxed);
    }

    fn tick(&mut self, now: Instant) {
        self.next_tick = now + TICK;
        self.review(now);
        let was_needed = self.needed_tunnels.is_some();
        self.needed_tunnels.take_if(|needed| now - *needed > PARKING);
        for mesh in self.meshes.values_mut() {
            mesh.tick(now, &mut self.board);
            if mesh.tend_paths(now, &mut self.board) {
                self.needed_tunnels = Some(now);
            }
            scheduler::rank(now, mesh.id, mesh.me, mesh.committee(), &mut self.board.links);
        }
        if self.needed_tunnels.is_some() != was_needed {
            self.publish();
        }
        let links = || self.board.links.iter().map(|(_, link)| link);
        let nearest = links().filter(|link| link.is_up()).map(|link| link.least_rtt()).min();
        self.rest.fit(nearest.unwrap_or_default());
        let calls = links().filter(|link| !link.is_up() && link.connection.side().is_server());
        self.callers.recount(
            self.meshes.values().flat_map(Mesh::addresses),
            calls
                .map(|call| call.proven.then(|| call.route().remote.ip()))
                .chain(self.notices.callers()),
        );
    }

    /// Serves timers and sends, and says when there is more to do.
    fn turn(&mut self, clock: Clock, now: Instant) -> Instant {
        if self.next_tick <= now {
            self.tick(now);
        }
        self.board.links.fire_timers(now);
        self.release(now);
        for id in self.board.links.find_busy(|link| link.needs_attention) {
            self.attend(now, id);
        }
        if self.board.wire.alarmed && self.next_review <= now {
            self.review(now);
        }
        if self.notices_due.is_some_and(|due| due <= now) {
            self.notices_due = self.notices.turn(now, &mut self.board);
        }
        let sending = self.scheduler.run(now, &mut self.board.links, &mut self.board.wire);
        self.board.wire.socket.flush();
        self.board.wire.socket.lateness.note(now, now, clock.now());
        self.shared.bytes_sent.store(self.board.wire.socket.bytes_sent, Ordering::Relaxed);
        self.shared.packets_sent.store(self.board.wire.socket.packets_sent, Ordering::Relaxed);
        let timer = self.board.links.settle().map(|due| self.rest.align(due, self.next_tick));
        let deadlines = [timer, sending, self.notices_due, self.board.wire.socket.deadline()];
        deadlines.into_iter().flatten().fold(self.next_tick, Instant::min)
    }

    fn close(mut self, now: Instant) {
        self.leave(now, |_| true);
        while let Some(due) = self.board.wire.socket.deadline().filter(|&due| due < now + LINGER) {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            self.board.wire.socket.advance(Instant::now());
        }
        self.board.wire.socket.tunnels.close();
    }
}
