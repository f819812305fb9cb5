//! A link's turns to send: from its queues through QUIC and parity to the socket.

use super::{Link, STALL, Stage, Turn, Wire};
use crate::{
    Lane,
    outgoing::Fed,
    pacer::PACKET_OVERHEAD,
    parity::{BurstPlan, FIELDS, Guard, MAX_PACKET, RECORD},
    rate::{Burst, Report},
    socket::{MAX_BATCH, Socket},
    udp::Route,
};
use std::time::{Duration, Instant};
use tidewater_base::codec;

/// A burst is what the link's rate allows in this time, and one system call at most.
const BURST_TIME: f64 = 0.005;
/// The most that QUIC's header, tag and stream frame take of a packet.
const QUIC_OVERHEAD: usize = 40;
/// An acknowledgement and a report are seldom longer.
const CHORES: usize = 100;
/// On a slow link a block ends after this long, so that its repair still beats a round trip.
const MAX_BLOCK_AGE: Duration = Duration::from_millis(300);
/// Below this many bytes a second, blocks would be too short for parity to pay in a long transfer.
const SLOW: f64 = 150_000.0;
/// Below this, packets stay one frame long. They cost little CPU, and a loss costs less.
const LONG_PACKETS: f64 = 1_000_000.0;
/// Below this, bytes are dearer than frames.
const THIN: f64 = 6_000_000.0;
/// A burst of this many frames is part of a transfer.
const DATA: u32 = 8;
const LONGEST_PADDING: usize = 1472;
/// A short queue has drained this long after the last of them.
const DRAINED: Duration = Duration::from_millis(80);
/// Until a link is up it has no parity, and its packets are repeated instead.
const SETUP_COPIES: usize = 3;

/// A burst that QUIC has built in [`Wire::packets`].
#[derive(Clone, Copy)]
struct Built {
    /// How many of the packets there belong to it.
    packets: usize,
    guard: Guard,
    /// About how many more bytes will follow it in the same block.
    to_come: usize,
}

impl Link {
    /// Whether the link may have something to send in such a turn.
    pub fn wants(&self, turn: Turn) -> bool {
        match turn {
            Turn::Lane(lane) if self.flow.stops(lane) => false,
            Turn::Lane(lane) => {
                self.arrears.owed(|other| other == lane) > 0
                    || self.stage.outgoing().is_some_and(|queues| queues.is_ready(lane))
            }
            Turn::Padding => self.framing.padding > 0 && self.is_up(),
            Turn::Chores => self.chores.wanted,
        }
    }

    /// Whether there is data to send or to resend.
    pub fn has_data(&self) -> bool {
        self.wants(Turn::Padding) || Lane::ALL.into_iter().any(|lane| self.wants(Turn::Lane(lane)))
    }

    /// Sends one burst, and returns its size on the wire.
    pub fn send(&mut self, now: Instant, turn: Turn, wire: &mut Wire) -> usize {
        // Any packet that QUIC builds takes the chores with it, but padding is not QUIC's.
        if turn != Turn::Padding {
            self.chores.wanted = false;
        }
        let first = self.framing.parity.next();
        let spent = self.flow.pacer.spent;
        let before = wire.socket.wire_bytes();
        let mut goes_on = false;
        if turn == Turn::Padding {
            self.send_padding(now, wire);
        } else if self.is_up() {
            goes_on = self.send_frames(now, turn, wire);
        } else {
            self.send_plain(now, wire);
        }
        wire.socket.flush();
        let bytes = (wire.socket.wire_bytes() - before) as usize;
        let node_spent = wire.budget.spent;
        if bytes == 0 {
            return 0;
        }
        self.flow.pacer.pay(now, bytes);
        wire.budget.pay(now, bytes);
        let end = self.framing.parity.next();
        let had_backlog = self.flow.pacer.backlog;
        if end != first {
            let is_data = goes_on || had_backlog || end.wrapping_sub(first) >= DATA;
            let link = [spent, self.flow.pacer.spent];
            let node = [node_spent, wire.budget.spent];
            let is_open = self.framing.parity.is_open();
            let spells = [self.flow.pacer.spell(), wire.budget.spell()];
            self.flow.gauge.sent(Burst { end, at: now, is_data, is_open, spells, link, node });
            if !self.is_tunnelled() {
                self.flow.ballot.sent(end.wrapping_sub(first));
            }
            self.hold_back(now);
        }
        if let Turn::Lane(_) = turn {
            self.flow.pacer.backlog = goes_on && self.wants(turn);
            // Nothing more will join the open block, so the next chores send its parity.
            if !self.flow.pacer.backlog && self.framing.block_ends.is_some() {
                self.framing.block_ends = Some(now);
                self.chores.wanted = true;
            }
        }
        bytes
    }

    /// Handshakes, greetings and farewells are worth repeating, but not to a peer that is most likely
    /// down, nor to an address that the caller has not yet proved.
    fn send_plain(&mut self, now: Instant, wire: &mut Wire) {
        let answered = self.connection.side().is_client() && self.heard > self.began;
        let copies = if answered || !self.connection.is_handshaking() { SETUP_COPIES } else { 1 };
        let mut packet = Vec::new();
        while self.connection.poll_transmit(now, 1, &mut packet).is_some() {
            if packet.len() <= self.framing.small_packet.into() {
                (0..copies).for_each(|_| wire.socket.push(self.route(), &[], &packet));
            }
            packet.clear();
        }
    }

    fn send_padding(&mut self, now: Instant, wire: &mut Wire) {
        // A transfer is under way, which sounds the path better.
        if self.framing.parity.is_open() {
            self.framing.padding = 0;
            return;
        }
        let route = self.route();
        let len = self.framing.size.len.min(LONGEST_PADDING);
        // Links take turns frame by frame, so that as many as can be get one into the queue.
        self.framing.parity.pad(len, &mut into(&mut wire.socket, route));
        self.framing.padding -= 1;
        // So few frames say little of one path. Together they speak of the uplink.
        self.flow.cap.overlook(self.framing.parity.next());
        if self.framing.padding == 0 {
            // The peer learns of the last frames' loss only from a later one.
            self.feedback.reporter.ask(now + DRAINED);
        }
    }

    /// Says whether the link's stint goes on.
    fn send_frames(&mut self, now: Instant, turn: Turn, wire: &mut Wire) -> bool {
        let rate = self.flow.rate(wire.budget.rate);
        let reporting = self.queue_report(now, self.expected_rate(wire.budget.rate), wire);
        let built = match turn {
            Turn::Lane(lane) => self.build_data(now, lane, rate, wire),
            Turn::Padding | Turn::Chores => self.build_chores(now, reporting, rate, wire),
        };
        let to_come = if self.framing.block_ends.is_some_and(|end| end <= now) {
            0
        } else if turn == Turn::Chores && self.framing.parity.is_open() {
            // Chores between two bursts of a transfer must not end its block.
            MAX_BATCH
        } else {
            built.to_come
        };
        if built.packets > 0 {
            self.chores.done(now);
        }
        self.emit(now, Built { to_come, ..built }, wire);
        built.to_come > 0
    }

    /// Hands QUIC a report if one is due, and returns it.
    fn queue_report(&mut self, now: Instant, rate: f64, wire: &Wire) -> Option<Report> {
        if !self.feedback.reporter.is_due(now) {
            return None;
        }
        let progress = self.repairs.take_progress();
        let report = self.feedback.report(now, progress, rate, wire.intake.peak);
        // A peer that takes no datagrams gets no reports, which slows only its own sending.
        let _ = self.connection.datagrams().send(codec::encode(&report).into(), true);
        Some(report)
    }

    /// Builds a burst of a lane's data and resends.
    fn build_data(&mut self, now: Instant, lane: Lane, rate: f64, wire: &mut Wire) -> Built {
        let room = self.room(rate);
        let stint_goes_on = self.feed(lane, room);
        let packets = self.build(now, Some(lane), room, rate, &mut wire.packets);
        let queued = self.stage.outgoing().map_or(0, |queues| queues.queued(lane));
        let owed = self.arrears.owed(|other| other <= lane);
        let to_come = if stint_goes_on || owed > 0 { queued + owed } else { 0 };
        let guard = if lane.is_urgent() {
            Guard::Urgent
        } else if rate < SLOW && to_come > 0 {
            Guard::Bare
        } else {
            Guard::Parity
        };
        Built { packets, guard, to_come }
    }

    /// Builds QUIC's own packets, among them any `report` that it has just been handed.
    fn build_chores(
        &mut self,
        now: Instant,
        report: Option<Report>,
        rate: f64,
        wire: &mut Wire,
    ) -> Built {
        // Each packet would carry resends out of their turn. Only a report is worth that.
        let had_better_wait = self.arrears.owed(|_| true) > 0 && report.is_none();
        self.chores.begin_turn(now, had_better_wait);
        let packets = if self.chores.are_put_off() {
            0
        } else {
            self.build(now, None, self.room(rate), rate, &mut wire.packets)
        };
        let longest = wire.packets[..packets].iter().map(Vec::len).max().unwrap_or(0);
        let guard = if longest > self.framing.small_packet.into() {
            // It spans frames, and the loss of any of them would cost it all.
            Guard::Parity
        } else if longest > 3 * CHORES || report.is_some_and(|it| it.asks) {
            // A probe is numbered, so that its answer shows the queue that it met.
            Guard::Bare
        } else {
            Guard::Loose
        };
        Built { packets, guard, to_come: 0 }
    }

    /// The bytes of data that fill a burst's frames.
    fn room(&self, rate: f64) -> usize {
        let frame = self.framing.size.len;
        let frames =
            ((rate * BURST_TIME) as usize / (frame + PACKET_OVERHEAD)).clamp(2, MAX_BATCH / frame);
        let shard = frame - FIELDS;
        let small = usize::from(self.framing.small_packet);
        if self.has_long_packets() {
            // Each shard has one record, and each packet begins another. A burst's first packet
            // mostly carries an acknowledgement too.
            let bytes = frames * (shard - RECORD);
            bytes - bytes.div_ceil(MAX_PACKET) * (RECORD + QUIC_OVERHEAD) - CHORES / 2
        } else {
            // Small packets are never cut, so a shard holds a whole number of them.
            let packets = frames * (shard / (RECORD + small));
            packets * (small - QUIC_OVERHEAD)
        }
    }

    /// Hands QUIC what a burst has room for beside its resends, and says whether the stint goes on.
    fn feed(&mut self, lane: Lane, room: usize) -> bool {
        let Some(outgoing) = self.stage.outgoing_mut() else { return false };
        let room = room.saturating_sub(self.arrears.owed(|other| other <= lane));
        let Fed { bytes, goes_on } = outgoing.feed(&mut self.connection, lane, room);
        self.arrears.owe(lane, bytes);
        goes_on
    }

    /// Has QUIC build a burst's packets, and says how many. It stops short of later lanes' resends.
    fn build(
        &mut self,
        now: Instant,
        lane: Option<Lane>,
        room: usize,
        rate: f64,
        packets: &mut Vec<Vec<u8>>,
    ) -> usize {
        let mut count = 0;
        let mut payload = 0;
        let is_due = |other: Lane| Some(other) <= lane;
        loop {
            let only_later = self.arrears.owed(is_due) == 0 && self.arrears.owed(|_| true) > 0;
            if count > 0 && only_later {
                return count;
            } else if payload >= room + CHORES {
                // The count of what is owed is rough, so QUIC may hold more.
                self.arrears.owe(lane.unwrap_or(Lane::Bulk), 1);
                return count;
            }
            packets.resize_with(packets.len().max(count + 1), Vec::new);
            let packet = &mut packets[count];
            packet.clear();
            let mtu = self.connection.current_mtu().into();
            let stamp = self.arrears.stamp(now);
            let transmit = self.connection.poll_transmit(stamp, 1, packet);
            if transmit.is_none() {
                self.arrears.settle();
                return count;
            }
            // QUIC moves to long packets once its probe with one has got through.
            if packet.len() > mtu {
                self.arrears.settle();
                return count + usize::from(rate >= LONG_PACKETS);
            }
            let overhead = QUIC_OVERHEAD + if count == 0 { CHORES } else { 0 };
            self.arrears.sent(packet.len(), packet.len().saturating_sub(overhead));
            count += 1;
            payload += packet.len().saturating_sub(QUIC_OVERHEAD);
        }
    }

    /// Puts a burst's packets into frames, and hands those to the socket.
    fn emit(&mut self, now: Instant, built: Built, wire: &mut Wire) {
        let Built { packets, guard, to_come } = built;
        // TCP loses nothing, so parity would be wasted.
        let guard = if self.is_tunnelled() && guard != Guard::Loose { Guard::Bare } else { guard };
        let route = self.route();
        let frame_len = self.framing.size.len;
        let first = self.framing.parity.block();
        let plan = BurstPlan {
            guard,
            frame_len,
            loss: self.flow.gauge.noise(),
            runs: self.flow.runs_to_outlast(now),
            thrifty: self.flow.rate(wire.budget.rate) < THIN,
            whole: !self.has_long_packets(),
            to_come,
        };
        let (packets, before) = (&wire.packets[..packets], wire.socket.wire_bytes());
        self.framing.parity.send(packets, plan, &mut into(&mut wire.socket, route));
        if plan.runs.share > 0.0 {
            let sent = (wire.socket.wire_bytes() - before) as usize;
            let parity = sent.saturating_sub(packets.iter().map(Vec::len).sum());
            self.flow.pay_for_runs(now, parity, wire.budget.rate);
        }
        // A block's age counts from the burst that opened it.
        let kept = self.framing.block_ends.filter(|_| self.framing.parity.block() == first);
        self.framing.block_ends =
            self.framing.parity.is_open().then(|| kept.unwrap_or(now + MAX_BLOCK_AGE));
    }

    /// Sends frames that are not yet known to pass.
    pub(super) fn probe_path(&mut self, now: Instant, wire: &mut Wire) {
        let route = self.route();
        let before = wire.socket.wire_bytes();
        for len in self.framing.size.probes(now, self.rtt() + STALL) {
            // The kernel may refuse a probe, and would refuse its whole batch with it.
            wire.socket.flush();
            self.framing.parity.probe(len, &mut into(&mut wire.socket, route));
        }
        wire.socket.flush();
        wire.budget.pay(now, (wire.socket.wire_bytes() - before) as usize);
    }

    /// Tells the peer why the link ends.
    pub fn close(&mut self, now: Instant, reason: &str, wire: &mut Wire) {
        // An empty burst ends the open block.
        self.emit(now, Built { packets: 0, guard: Guard::Parity, to_come: 0 }, wire);
        self.stage = Stage::Closed;
        self.connection.close(now, 0u32.into(), reason.as_bytes().to_vec().into());
        self.send(now, Turn::Chores, wire);
    }
}

fn into(socket: &mut Socket, route: Route) -> impl FnMut(&[u8], &[u8]) {
    move |head, body| socket.push(route, head, body)
}
