//! The network's thread: it reads the socket, serves the connections and sends, in a loop.

use crate::{
    Config, LinkError,
    link::{Link, Wire},
    network::{Command, Shared},
    pacer::bytes_per_second,
    parity::Frame,
    peers::{Peers, Sink},
    port::{Inbox, Port},
    scheduler::Scheduler,
    socket::{Route, Socket},
};
use bytes::BytesMut;
use mio::{Events, Poll};
use quinn_proto::DatagramEvent;
use std::{
    mem,
    ops::ControlFlow,
    sync::{Arc, atomic::Ordering},
    thread,
    time::{Duration, Instant},
};
use tidewater_base::Identity;

/// How often peers are dialled and their figures refreshed.
const TICK: Duration = Duration::from_millis(250);
/// Receiving gives way to sending after this long.
const MAX_RECEIVING: Duration = Duration::from_millis(10);
/// A nap must be too short to matter beside the nearest peer's round trip.
const NAPS_PER_ROUND_TRIP: u32 = 32;
const MAX_NAP: Duration = Duration::from_millis(3);
/// How long farewells may wait in the imitated network.
const LINGER: Duration = Duration::from_secs(1);

pub(crate) struct Driver {
    peers: Peers,
    wire: Wire,
    scheduler: Scheduler,
    shared: Arc<Shared>,
    next_tick: Instant,
    last_wait: Instant,
    nap: Duration,
}

impl Driver {
    pub fn new(
        identity: &Identity,
        config: &Config,
        port: Port,
        shared: Arc<Shared>,
        sink: Sink,
    ) -> Self {
        let socket = Socket::new(port, config.impairment.clone(), Instant::now());
        Self {
            peers: Peers::new(identity, config, shared.clone(), sink),
            wire: Wire { socket, scratch: Vec::new() },
            scheduler: Scheduler::new(
                identity.me,
                identity.committee(),
                bytes_per_second(config.mbit_s),
                Instant::now(),
            ),
            shared,
            next_tick: Instant::now(),
            last_wait: Instant::now(),
            nap: Duration::ZERO,
        }
    }

    pub fn run(mut self, mut poll: Poll) {
        let (mut events, mut inbox) = (Events::with_capacity(64), Inbox::new());
        loop {
            self.wire.socket.advance(Instant::now());
            let until = Instant::now() + MAX_RECEIVING;
            while self.wire.socket.port.is_readable() && Instant::now() < until {
                self.wire.socket.port.receive(&mut inbox);
                if !self.wire.socket.is_cut_off() {
                    self.dispatch(&inbox);
                }
            }
            let now = Instant::now();
            self.wire.socket.advance(now);
            if self.obey(now).is_break() {
                return self.close(now);
            }
            let wake = self.turn(now);
            let wake = if self.wire.socket.port.is_readable() { now } else { wake };
            self.nap(now, wake);
            // The only error is an interruption, after which the loop simply looks again.
            let _ = poll.poll(&mut events, Some(wake.saturating_duration_since(Instant::now())));
            events.iter().for_each(|event| self.wire.socket.port.notify(event.token()));
        }
    }

    /// Being woken for each packet costs more than the packet. So a busy thread takes a short nap
    /// that nothing interrupts, and then deals with all that has gathered.
    fn nap(&mut self, now: Instant, wake: Instant) {
        if wake > now && now - mem::replace(&mut self.last_wait, now) < 2 * self.nap {
            thread::sleep(self.nap.saturating_sub(now.elapsed()));
        }
    }

    /// Takes packets through the parity layer to their connections.
    fn dispatch(&mut self, inbox: &Inbox) {
        let (now, mut packets) = (Instant::now(), Vec::new());
        for (route, datagrams) in inbox.bursts() {
            let chosen = self.peers.by_address.get(&route.remote);
            let mut link = chosen.and_then(|&id| self.peers.links.get_mut(id));
            for datagram in datagrams {
                match (Frame::parse(datagram), &mut link) {
                    (None, _) => packets.push(datagram.into()),
                    (Some((frame, shard)), Some(link)) => {
                        link.repairs.take(now, frame, shard, &mut packets)
                    }
                    (Some((frame, shard)), None) => {
                        packets.extend(frame.packet(shard).map(BytesMut::from))
                    }
                }
            }
            self.hand_over(now, route, &mut packets);
        }
    }

    /// Lets go the packets that have waited long enough for a missing one.
    fn release(&mut self, now: Instant) {
        let is_due = |link: &Link| link.repairs.deadline().is_some_and(|due| due <= now);
        for id in self.peers.links.find_busy(is_due) {
            let Some(link) = self.peers.links.get_mut(id) else { continue };
            let (route, mut packets) = (link.route(), Vec::new());
            link.repairs.expire(now, &mut packets);
            self.hand_over(now, route, &mut packets);
        }
    }

    fn hand_over(&mut self, now: Instant, route: Route, packets: &mut Vec<BytesMut>) {
        let touched =
            packets.drain(..).fold(None, |last, packet| self.route(now, route, packet).or(last));
        // Reading at once finds the bytes still in the cache.
        if let Some(id) = touched {
            self.attend(now, id);
        }
    }

    /// Hands a packet to QUIC, and says which connection took it.
    fn route(&mut self, now: Instant, route: Route, packet: BytesMut) -> Option<usize> {
        let buffer = &mut self.wire.scratch;
        buffer.clear();
        let endpoint = &mut self.peers.endpoint;
        let reply = match endpoint.handle(now, route.remote, route.local, None, packet, buffer)? {
            DatagramEvent::ConnectionEvent(handle, event) => {
                let link = self.peers.links.get_mut(handle.0)?;
                link.connection.handle_event(event);
                (link.heard, link.stirred) = (now, true);
                return Some(handle.0);
            }
            DatagramEvent::NewConnection(call) => self.peers.accept(now, call, buffer)?,
            DatagramEvent::Response(reply) => reply,
        };
        self.wire.socket.push((&reply).into(), &[], &buffer[..reply.size]);
        None
    }

    fn attend(&mut self, now: Instant, id: usize) {
        if let Some(link) = self.peers.links.get_mut(id) {
            (link.stirred, link.has_chores) = (false, true);
            self.peers.attend(now, id, &mut self.wire);
        }
    }

    fn obey(&mut self, now: Instant) -> ControlFlow<()> {
        let commands = mem::take(&mut *self.shared.commands.lock());
        for command in commands {
            match command {
                Command::Send(party, lane, message) => {
                    let Some((id, link)) = self.peers.link(party) else { continue };
                    if self.shared.peers[party].queued.is_full() {
                        self.peers.end(now, id, LinkError::Overflow, &mut self.wire);
                    } else if let Some(outgoing) = &mut link.outgoing {
                        outgoing.push(lane, message);
                    }
                }
                Command::Resolved(party, found) => self.peers.dial(now, party, found),
                Command::Close => return ControlFlow::Break(()),
            }
        }
        ControlFlow::Continue(())
    }

    /// Serves timers and sends, and says when there is more to do.
    fn turn(&mut self, now: Instant) -> Instant {
        if self.next_tick <= now {
            self.next_tick = now + TICK;
            self.peers.tick(now, &mut self.wire);
            self.scheduler.rank(&mut self.peers.links);
            let links = self.peers.links.iter().map(|(_, link)| link).filter(|link| link.up);
            let nearest = links.map(|link| link.connection.min_rtt()).min().unwrap_or_default();
            self.nap = (nearest / NAPS_PER_ROUND_TRIP).min(MAX_NAP);
        }
        self.peers.links.fire_timers(now);
        self.release(now);
        for id in self.peers.links.find_busy(|link| link.stirred || link.held_back) {
            self.attend(now, id);
        }
        let sending = self.scheduler.run(now, &mut self.peers.links, &mut self.wire);
        self.wire.socket.flush();
        self.shared.bytes_sent.store(self.wire.socket.bytes_sent, Ordering::Relaxed);
        self.shared.packets_sent.store(self.wire.socket.packets_sent, Ordering::Relaxed);
        let deadlines = [self.peers.links.settle(), sending, self.wire.socket.deadline()];
        deadlines.into_iter().flatten().fold(self.next_tick, Instant::min)
    }

    fn close(mut self, now: Instant) {
        for id in self.peers.links.find(|_| true) {
            self.peers.end(now, id, LinkError::Closed("the node stopped".into()), &mut self.wire);
        }
        while let Some(due) = self.wire.socket.deadline().filter(|&due| due < now + LINGER) {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            self.wire.socket.advance(Instant::now());
        }
    }
}
