//! One QUIC connection, from its handshake on, with the queues and rates that belong to it.

mod arrears;
mod frame_size;
mod hold;
mod outages;
mod sending;
mod wire;

pub(crate) use arrears::Notes;
pub(crate) use wire::{Turn, Wire};

use crate::{
    LinkError, PeerStatus,
    incoming::{Incoming, Violation},
    layout::Layout,
    outgoing::Outgoing,
    pacer::{Pacer, mbit_s},
    parity::{self, Frame},
    rate::{Ballot, Cap, Change, Gauge, Report, Reporter},
    shared::MeshId,
    udp::Route,
};
use arrears::Arrears;
use bytes::BytesMut;
use frame_size::FrameSize;
use hold::Hold;
use outages::Outages;
use quinn_proto::{Connection, ConnectionError, Event, StreamEvent, TransportErrorCode};
use rustls::AlertDescription;
use std::time::{Duration, Instant};
use tidewater_base::{Party, PartySet, codec};

/// A peer whose report is this late has stalled, or else the path is swamped.
const STALL: Duration = Duration::from_millis(250);
/// How long a receiver may put off an acknowledgement. By then it can mostly ride with a message.
pub(crate) const ACK_DELAY: Duration = Duration::from_millis(250);

/// What all of a roster's links start from.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    pub mesh: MeshId,
    pub members: usize,
    /// The configured rate, in bytes a second.
    pub budget: f64,
    /// The length of a frame, if it is configured.
    pub frame_len: Option<usize>,
    /// The length of QUIC's packets while they are kept to one frame each.
    pub small_packet: u16,
}

/// Where the scheduler puts a link among its equals, in the urgent lanes and in the others.
#[derive(Clone, Copy, Default)]
pub(crate) struct Rank {
    pub urgent: usize,
    pub bulk: usize,
}

pub(crate) struct Link {
    pub connection: Connection,
    pub mesh: MeshId,
    /// Whom we dialled, or else who the handshake proved to be calling.
    pub party: Option<Party>,
    /// The caller proved its address before it was answered.
    pub proven: bool,
    pub began: Instant,
    pub heard: Instant,
    /// Both ends have chosen this connection and greeted each other.
    pub up: bool,
    /// QUIC may have events for us.
    pub stirred: bool,
    /// The peer's allowance is holding messages back.
    pub held_back: bool,
    /// QUIC may have packets of its own to send: acknowledgements, reports or the handshake.
    pub has_chores: bool,
    pub pacer: Pacer,
    pub rank: Rank,
    /// The frames that it has yet to send for a sounding.
    pub padding: usize,
    pub incoming: Incoming,
    /// Present once this end has chosen the connection.
    pub outgoing: Option<Outgoing>,
    pub repairs: parity::Receiver,
    pub ballot: Ballot,
    parity: parity::Sender,
    arrears: Arrears,
    reporter: Reporter,
    /// When we last asked for a report.
    asked: Instant,
    gauge: Gauge,
    cap: Cap,
    frame_size: FrameSize,
    outages: Outages,
    small_packet: u16,
    /// When the open block must end.
    block_ends: Option<Instant>,
    /// While there are arrears, when chores may next be done and whether some wait for that.
    next_chores: Instant,
    chores_wait: bool,
    /// See [`Hold::first_flight`].
    first_flight: usize,
    hold: Hold,
    /// The rate at which the peer says that it may send.
    incoming_rate: Option<f64>,
}

impl Link {
    pub fn new(connection: Connection, party: Option<Party>, terms: Terms, now: Instant) -> Self {
        let cap = Cap::new(now, terms.budget, terms.members - 1);
        let headers = headers(&connection);
        Self {
            arrears: Arrears::new(&connection, now),
            connection,
            mesh: terms.mesh,
            party,
            proven: false,
            began: now,
            heard: now,
            up: false,
            stirred: true,
            held_back: false,
            has_chores: true,
            pacer: Pacer::new(now, cap.rate),
            rank: Rank::default(),
            padding: 0,
            incoming: Incoming::new(Layout::new(terms.members)),
            outgoing: None,
            repairs: parity::Receiver::default(),
            ballot: Ballot::default(),
            parity: parity::Sender::default(),
            reporter: Reporter::new(now),
            asked: now,
            gauge: Gauge::new(now),
            cap,
            frame_size: match terms.frame_len {
                Some(len) => FrameSize::fixed(now, len),
                None => FrameSize::unknown(now, headers),
            },
            outages: Outages::default(),
            small_packet: terms.small_packet,
            block_ends: None,
            next_chores: now,
            chores_wait: false,
            first_flight: Hold::first_flight(terms.members),
            hold: Hold::Nothing,
            incoming_rate: None,
        }
    }

    pub fn proven(self, proven: bool) -> Self {
        Self { proven, ..self }
    }

    /// Derives the tag of the link's frames from the finished handshake.
    pub fn take_tag(&mut self) -> u32 {
        let mut tag = [0; 4];
        let session = self.connection.crypto_session();
        session.export_keying_material(&mut tag, b"tidewater frames", &[]).expect("a short export");
        self.parity.tag = u32::from_le_bytes(tag);
        self.parity.tag
    }

    /// Puts the link in service. Its delay is read at once, before it has filled any queue.
    pub fn open(&mut self, now: Instant) {
        self.reporter.ask(now);
        self.up = true;
        self.asked = now;
        self.has_chores = true;
    }

    /// Whether the path's delay has been read, so that a queue would show.
    pub fn knows_delay(&self) -> bool {
        self.up && self.gauge.has_reading()
    }

    pub fn route(&self) -> Route {
        Route { remote: self.connection.remote_address(), local: self.connection.local_ip() }
    }

    /// The least round trip so far.
    pub fn least_rtt(&self) -> Duration {
        self.arrears.least_rtt.unwrap_or_else(|| self.connection.min_rtt())
    }

    /// The least round trip of late.
    fn rtt(&self) -> Duration {
        self.arrears.recent_rtt.get().unwrap_or_else(|| self.connection.min_rtt())
    }

    /// Bytes a second, under the node's `budget`.
    fn rate(&self, budget: f64) -> f64 {
        self.cap.rate.min(budget)
    }

    /// Takes a frame that came at `at`, and gives the packets that it brings or lets go on.
    pub fn receive(
        &mut self,
        now: Instant,
        at: Instant,
        frame: Frame,
        shard: &[u8],
        out: &mut Vec<BytesMut>,
    ) {
        self.repairs.fit(self.least_rtt());
        self.repairs.take(now, at, frame, shard, out);
        self.reporter.read(now, at);
        self.stirred = true;
    }

    /// When a timer is due.
    pub fn deadline(&mut self) -> Option<Instant> {
        let chores = self.chores_wait.then_some(self.next_chores);
        let report = self.reporter.deadline().filter(|_| self.up);
        // Once chores are wanted, the scheduler says when they can be done.
        let own = [report, self.block_ends, chores].into_iter().filter(|_| !self.has_chores);
        own.chain([self.connection.poll_timeout(), self.repairs.deadline()]).flatten().min()
    }

    /// Whether [`Self::tick`] has anything to do.
    pub fn needs_tick(&self, now: Instant, budget: f64, unreached: PartySet) -> bool {
        self.up
            && (self.needs_probe(now)
                || self.frame_size.is_due(now)
                || self.outages.is_due(now, unreached)
                || self.reporter.is_new(self.rate(budget)))
    }

    fn needs_probe(&self, now: Instant) -> bool {
        let needs_reading = self.gauge.needs_reading(now) && now - self.asked > self.rtt() + STALL;
        needs_reading || self.is_unanswered(now)
    }

    fn is_unanswered(&self, now: Instant) -> bool {
        self.has_stalled(now) || self.arrears.unanswered(now) > self.rtt() + ACK_DELAY + STALL
    }

    /// Whether the peer owes an answer and says nothing at all. It may be dead seconds before its
    /// link is down.
    pub fn is_absent(&self, now: Instant) -> bool {
        now - self.heard > ACK_DELAY + STALL && self.is_unanswered(now)
    }

    fn has_stalled(&self, now: Instant) -> bool {
        self.gauge.overdue(now, self.rtt()) > STALL
    }

    /// Decides which large transfers must wait for a report.
    fn hold_back(&mut self, now: Instant) {
        let unreported = self.gauge.unreported() as usize * self.frame_size.len;
        self.hold = if self.has_stalled(now) {
            Hold::Transfers
        } else if unreported > self.first_flight && !self.gauge.is_tried(now) {
            Hold::Bulk
        } else {
            Hold::Nothing
        };
    }

    /// Probes the peer or the path, and tells the peer of a new rate and of whom we cannot reach.
    pub fn tick(&mut self, now: Instant, unreached: PartySet, wire: &mut Wire) {
        self.hold_back(now);
        if self.outages.is_due(now, unreached) {
            self.outages.tell(now, unreached);
            self.reporter.owe(now);
        }
        // QUIC sees a loss only once a later packet is acknowledged. Its own probes come seconds
        // apart during a stall, and after it too, as it takes the stall for a long round trip.
        if self.needs_probe(now) {
            self.reporter.ask(now);
            self.asked = now;
            self.has_chores = true;
        } else if self.reporter.is_new(self.rate(wire.budget.rate)) {
            self.reporter.owe(now);
        }
        if self.frame_size.is_due(now) {
            self.probe_path(now, wire);
        }
    }

    /// Takes QUIC's events and the peer's reports, and says whether the handshake has just finished.
    pub fn poll(&mut self, now: Instant, wire: &mut Wire) -> Result<bool, LinkError> {
        let mut connected = false;
        while let Some(event) = self.connection.poll() {
            match (event, &mut self.outgoing) {
                (Event::Connected, _) => connected = true,
                (Event::ConnectionLost { reason }, _) => return Err(reason.into()),
                (Event::Stream(StreamEvent::Opened { .. }), _) => self.incoming.notify(None),
                (Event::Stream(StreamEvent::Readable { id }), _) => self.incoming.notify(Some(id)),
                (Event::Stream(StreamEvent::Writable { id }), Some(outgoing)) => {
                    outgoing.unblock(id);
                }
                _ => {}
            }
        }
        // QUIC fills every packet with resends. Were those long, urgent messages would wait for them.
        if self.arrears.update(now) > self.small_packet.into() && self.has_long_packets() {
            self.arrears.shrink_packets(now, &mut self.connection);
        }
        while let Some(datagram) = self.connection.datagrams().recv() {
            let report =
                codec::decode(&datagram).ok_or(Violation("the peer's report is malformed"))?;
            self.hear(now, &report, wire);
        }
        self.reporter.see(now, self.repairs.progress());
        Ok(connected)
    }

    fn has_long_packets(&self) -> bool {
        self.connection.current_mtu() > self.small_packet
    }

    fn hear(&mut self, now: Instant, report: &Report, wire: &mut Wire) {
        if report.asks {
            self.reporter.owe(now);
        }
        self.incoming_rate = Some(report.rate as f64);
        self.cap.downlink = report.intake as f64;
        self.outages.hear(now, report.unreached);
        self.frame_size.confirm(report.longest_probe.into());
        if let Some(sample) = self.gauge.take(now, report, self.rtt(), &wire.socket.lateness) {
            wire.has_lost_much |= sample.is_heavy_loss();
            wire.alarmed |= self.ballot.hear(now, &sample);
            if self.cap.hear(now, &sample, self.parity.next()) && sample.is_mostly_lost() {
                self.frame_size.doubt(now);
            }
            self.pacer.rate = self.cap.rate;
        }
        self.hold_back(now);
    }

    /// Starts afresh under a new budget. What made that fall was not this link's fault.
    pub fn rebudget(&mut self, now: Instant, change: Change) {
        self.ballot.renew(self.parity.next(), change);
        if matches!(change, Change::Rerouted { .. }) && self.up {
            self.gauge.forget_delays();
            self.reporter.ask(now);
            self.asked = now;
            self.has_chores = true;
        }
        if change != Change::Rose {
            self.cap.pardon(now, self.parity.next());
            self.pacer.rate = self.cap.rate;
        }
    }

    /// Refreshes the figures that operators and callers see.
    pub fn measure(&self, now: Instant, budget: f64, status: &mut PeerStatus) {
        let path = self.connection.stats().path;
        status.rtt = Some(path.rtt.max(self.least_rtt()));
        status.packets_sent = path.sent_packets;
        status.packets_lost = path.lost_packets;
        status.mbit_s = mbit_s(self.rate(budget));
        status.incoming_mbit_s = self.incoming_rate.map(mbit_s);
        status.unreached = self.outages.theirs(now);
        let packet = self.frame_size.len + headers(&self.connection);
        status.blocked_mtu = self.frame_size.is_too_long(now).then_some(packet as u16);
    }
}

/// What IP and UDP take of each packet.
fn headers(connection: &Connection) -> usize {
    if connection.remote_address().ip().to_canonical().is_ipv4() { 28 } else { 48 }
}

impl From<Violation> for LinkError {
    fn from(violation: Violation) -> Self {
        Self::Closed(violation.0.to_owned())
    }
}

impl From<ConnectionError> for LinkError {
    fn from(error: ConnectionError) -> Self {
        let alert = |description: AlertDescription| TransportErrorCode::crypto(description.into());
        match error {
            ConnectionError::TimedOut => Self::Unreachable,
            ConnectionError::TransportError(ours)
                if ours.code == alert(AlertDescription::AccessDenied) =>
            {
                Self::WrongKey
            }
            ConnectionError::ConnectionClosed(theirs)
                if theirs.error_code == alert(AlertDescription::NoApplicationProtocol) =>
            {
                Self::WrongRules
            }
            ConnectionError::ConnectionClosed(theirs)
                if theirs.error_code == TransportErrorCode::CONNECTION_REFUSED =>
            {
                Self::WrongRoster
            }
            // The peer wrote part of this text, and an operator's terminal will show it.
            other => Self::Closed(
                other.to_string().chars().filter(|c| !c.is_control()).take(200).collect(),
            ),
        }
    }
}
