//! One QUIC connection, from its handshake on, with the queues and rates that belong to it.

mod arrears;
mod carrying;
mod causes;
mod chores;
mod clocks;
mod feedback;
mod flow;
mod frame_size;
mod framing;
mod hold;
mod outages;
mod sending;
mod settings;
mod stage;
mod way;
mod wire;

pub(crate) use arrears::FateRecorder;
pub(crate) use chores::ACK_DELAY;
pub(crate) use settings::LinkSettings;
pub(crate) use stage::Stage;
pub(crate) use wire::{Turn, Wire};

use crate::{
    Lane, LinkError, PeerStatus,
    incoming::{Incoming, Violation},
    layout::StreamLayout,
    pacer::mbit_s,
    parity::{self, Frame},
    patience::Patience,
    rate::{BudgetChange, Report},
    shared::MeshId,
    udp::{self, Route},
};
use arrears::Arrears;
use bytes::BytesMut;
use chores::Chores;
use feedback::Feedback;
use flow::{Flow, STALL};
use framing::Framing;
use quinn_proto::{Connection, Event, StreamEvent};
use std::net::IpAddr;
use std::time::{Duration, Instant};
use tidewater_base::{Party, PartySet, codec};
use way::{Trial, Way};

/// A peer that has missed a keep-alive is asked for a word at every tick. Its uplink may be dropping most
/// packets, and QUIC alone would give it only two more chances before the link ends.
const SILENCE: Duration = Duration::from_secs(2);

/// Where the scheduler puts a link among its equals, in the urgent lanes and in the others.
#[derive(Clone, Copy, Default)]
pub(crate) struct Rank {
    pub urgent: usize,
    pub bulk: usize,
}

pub(crate) struct Link {
    pub connection: Connection,
    /// The local address that it sends from, which QUIC knows only of a call that it has answered.
    pub local: Option<IpAddr>,
    pub mesh: MeshId,
    /// Whom we dialled, or else who the handshake proved to be calling.
    pub party: Option<Party>,
    /// The caller proved its address before it was answered.
    pub proven: bool,
    pub patience: Patience,
    pub began: Instant,
    pub heard: Instant,
    pub stage: Stage,
    pub way: Way,
    pub trial: Trial,
    /// QUIC may have events for us, or messages wait for the peer's allowance to free up.
    pub needs_attention: bool,
    pub chores: Chores,
    pub rank: Rank,
    pub flow: Flow,
    pub incoming: Incoming,
    pub repairs: parity::Receiver,
    framing: Framing,
    arrears: Arrears,
    feedback: Feedback,
}

impl Link {
    pub fn new(
        connection: Connection,
        party: Option<Party>,
        settings: LinkSettings,
        now: Instant,
    ) -> Self {
        let headers = headers(&connection);
        Self {
            arrears: Arrears::new(&connection, now),
            local: connection.local_ip(),
            connection,
            mesh: settings.mesh,
            party,
            proven: false,
            patience: Patience::default(),
            began: now,
            heard: now,
            stage: Stage::Candidate,
            way: Way::Udp,
            trial: Trial::default(),
            needs_attention: true,
            chores: Chores::new(now),
            rank: Rank::default(),
            flow: Flow::new(now, settings),
            incoming: Incoming::new(StreamLayout::new(settings.members)),
            repairs: parity::Receiver::default(),
            framing: Framing::new(now, settings, headers),
            feedback: Feedback::new(now),
        }
    }

    pub fn is_up(&self) -> bool {
        self.stage.is_up()
    }

    pub fn proven(self, proven: bool) -> Self {
        Self { proven, ..self }
    }

    pub fn with(self, patience: Patience) -> Self {
        Self { patience, ..self }
    }

    /// Derives the tag of the link's frames from the finished handshake.
    pub fn take_tag(&mut self) -> u32 {
        let mut tag = [0; 4];
        let session = self.connection.crypto_session();
        session.export_keying_material(&mut tag, b"tidewater frames", &[]).expect("a short export");
        self.framing.parity.tag = u32::from_le_bytes(tag);
        self.framing.parity.tag
    }

    /// Puts the link in service. Its delay is read at once, before it has filled any queue.
    /// The peer's greeting has just shown this time.
    pub fn open(&mut self, now: Instant, unix_ms: i64) {
        self.feedback.clocks.hear(now, unix_ms);
        self.stage.go_up();
        self.ask_for_report(now);
    }

    fn ask_for_report(&mut self, now: Instant) {
        self.feedback.reporter.ask(now);
        self.feedback.asked = now;
        self.chores.wanted = true;
    }

    /// Has the link send this many frames of padding, as its part of a sounding.
    pub fn sound(&mut self, frames: usize, wire: &Wire) {
        self.flow.gauge.sound(self.framing.parity.next(), frames as u32, wire.budget.spent);
        self.framing.padding = frames;
    }

    /// Whether the path's delay has been read, so that a queue would show.
    pub fn knows_delay(&self) -> bool {
        self.is_up() && !self.is_tunnelled() && self.flow.gauge.has_reading()
    }

    /// Whether a transfer has lately got through.
    pub fn is_tried(&self, now: Instant) -> bool {
        self.flow.gauge.is_tried(now)
    }

    pub fn route(&self) -> Route {
        Route { remote: self.connection.remote_address(), local: self.local }
    }

    /// The least round trip so far.
    pub fn least_rtt(&self) -> Duration {
        self.arrears.least_rtt.unwrap_or_else(|| self.connection.min_rtt())
    }

    /// The least round trip of late, and what jitter can add to it each way.
    fn rtt(&self) -> Duration {
        let least = self.arrears.recent_rtt.get().unwrap_or_else(|| self.connection.min_rtt());
        least + self.flow.gauge.disorder + self.repairs.progress().disorder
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
        self.feedback.reporter.read(now, at);
        self.needs_attention = true;
    }

    /// When a timer is due.
    pub fn deadline(&mut self) -> Option<Instant> {
        let chores = self.chores.deadline();
        let report = self.feedback.reporter.deadline().filter(|_| self.is_up());
        // Once chores are wanted, the scheduler says when they can be done.
        let own =
            [report, self.framing.block_ends, chores].into_iter().filter(|_| !self.chores.wanted);
        own.chain([self.connection.poll_timeout(), self.repairs.deadline()]).flatten().min()
    }

    /// Whether [`Self::tick`] has anything to do.
    pub fn needs_tick(&self, now: Instant, budget: f64, unreached: PartySet) -> bool {
        self.is_up()
            && (self.needs_probe(now)
                || self.framing.size.is_due(now)
                || self.feedback.outages.is_due(now, unreached)
                || self.feedback.clocks.is_due(now)
                || self.feedback.reporter.is_new(self.expected_rate(budget)))
    }

    fn needs_probe(&self, now: Instant) -> bool {
        // Until then, the answer to the last request may still be on its way.
        let may_ask_again = now - self.feedback.asked > self.rtt() + STALL;
        // Reports are not resent, and a link that is held sends nothing that would draw another.
        let awaits_report = self.flow.gauge.needs_reading(now) || self.flow.stops(Lane::Bulk);
        (awaits_report && may_ask_again) || self.is_unanswered(now) || now - self.heard > SILENCE
    }

    fn is_unanswered(&self, now: Instant) -> bool {
        // A few frames draw no report, only an acknowledgement, which the peer may put off.
        let is_ack_overdue = self.arrears.unanswered(now) > self.rtt() + ACK_DELAY + STALL;
        self.flow.has_stalled(now, self.rtt()) || is_ack_overdue
    }

    /// Whether the peer owes an answer and says nothing at all. It may be dead seconds before its
    /// link is down.
    pub fn is_absent(&self, now: Instant) -> bool {
        now - self.heard > ACK_DELAY + STALL && self.is_unanswered(now)
    }

    /// Decides which large transfers must wait for a report.
    fn hold_back(&mut self, now: Instant) {
        if !self.is_tunnelled() {
            self.flow.review_hold(now, self.rtt(), self.framing.size.len);
        }
    }

    /// Probes the peer or the path, and tells the peer of a new rate, the time, and whom we cannot reach.
    pub fn tick(&mut self, now: Instant, unreached: PartySet, wire: &mut Wire) {
        self.hold_back(now);
        if self.feedback.outages.is_due(now, unreached) {
            self.feedback.outages.tell(now, unreached);
            self.feedback.reporter.owe(now);
        }
        if self.feedback.clocks.is_due(now) {
            self.feedback.clocks.tell(now);
            self.feedback.reporter.owe(now);
        }
        // QUIC sees a loss only once a later packet is acknowledged. Its own probes come seconds
        // apart during a stall, and after it too, as it takes the stall for a long round trip.
        if self.needs_probe(now) {
            self.ask_for_report(now);
        } else if self.feedback.reporter.is_new(self.expected_rate(wire.budget.rate)) {
            self.feedback.reporter.owe(now);
        }
        if self.framing.size.is_due(now) {
            self.probe_path(now, wire);
        }
    }

    /// Takes QUIC's events and the peer's reports, and says whether the handshake has just finished.
    pub fn poll(&mut self, now: Instant, wire: &mut Wire) -> Result<bool, LinkError> {
        let mut connected = false;
        while let Some(event) = self.connection.poll() {
            match (event, self.stage.outgoing_mut()) {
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
        let lost = self.arrears.update(now);
        if lost > self.framing.small_packet.into() && self.has_long_packets() {
            self.arrears.shrink_packets(now, &mut self.connection);
        }
        while let Some(datagram) = self.connection.datagrams().recv() {
            let report =
                codec::decode(&datagram).ok_or(Violation("the peer's report is malformed"))?;
            self.hear(now, &report, wire);
        }
        self.feedback.reporter.see(now, self.repairs.progress());
        Ok(connected)
    }

    fn has_long_packets(&self) -> bool {
        self.connection.current_mtu() > self.framing.small_packet
    }

    fn hear(&mut self, now: Instant, report: &Report, wire: &mut Wire) {
        self.feedback.hear(now, report);
        self.flow.cap.downlink = report.intake as f64;
        self.framing.size.confirm(report.longest_probe.into());
        let (rtt, gauge) = (self.rtt(), &mut self.flow.gauge);
        let sample = match &self.way {
            Way::Udp => gauge.take(now, report, rtt, &wire.socket.lateness),
            Way::Gateway(leg) => gauge.take(now, report, rtt, &leg.lateness.lock()),
            // TCP's stalls look like a full queue, and would take the link's cap and the node's budget down.
            Way::Tunnel(..) => gauge.take(now, report, rtt, &wire.socket.lateness).and(None),
        };
        self.flow.ballot.proof = self.flow.gauge.proof;
        self.flow.ballot.kept_back = self.flow.gauge.kept_back();
        if let Some(heard) = sample {
            let sample = heard.of_the_rate();
            if sample.is_heavy_loss() {
                tracing::trace!(party = self.party, ?sample, "heavy loss");
                wire.has_lost_much = true;
            }
            self.flow.note_loss(&sample);
            wire.alarmed |= self.flow.ballot.hear(now, &sample);
            let has_fallen = self.flow.cap.hear(now, &sample, self.framing.parity.next());
            // A path that has stopped carrying long frames looks just like this.
            if has_fallen && sample.is_mostly_lost() || heard.is_idle && heard.is_heavy_loss() {
                self.framing.size.doubt(now);
            }
            self.flow.pacer.rate = self.flow.cap.rate;
        }
        self.hold_back(now);
    }

    /// Forgets the rates that it has learnt.
    pub fn start_afresh(&mut self, now: Instant) {
        self.flow.start_afresh(now, self.framing.parity.next());
    }

    /// Starts afresh under a new budget.
    pub fn rebudget(&mut self, now: Instant, change: BudgetChange) {
        self.flow.rebudget(now, self.framing.parity.next(), change);
        if matches!(change, BudgetChange::Rerouted { .. }) && self.is_up() {
            self.flow.gauge.forget_delays();
            self.arrears.recent_rtt = Default::default();
            self.ask_for_report(now);
        }
    }

    /// Refreshes the figures that operators and callers see.
    pub fn measure(&self, now: Instant, budget: f64, status: &mut PeerStatus) {
        let path = self.connection.stats().path;
        status.rtt = Some(path.rtt.max(self.least_rtt()));
        status.packets_sent = path.sent_packets;
        status.packets_lost = path.lost_packets;
        status.mbit_s = mbit_s(self.expected_rate(budget));
        status.path = Some(self.way.path(status.path.take()));
        status.tunnel_rate = self.way.tunnel_rate();
        status.incoming_mbit_s = self.feedback.incoming_rate.map(mbit_s);
        status.clock =
            self.feedback.clocks.unix_ms(now, self.least_rtt()).map(|shown| (now, shown));
        status.unreached = self.feedback.outages.theirs(now);
        let packet = self.framing.size.len + headers(&self.connection);
        status.blocked_mtu = self.framing.size.is_too_long(now).then_some(packet as u16);
    }
}

/// What IP and UDP take of each packet.
fn headers(connection: &Connection) -> usize {
    udp::headers(connection.remote_address().ip().to_canonical())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, SigningKey, rate::Burst, settings, tls::Credentials};
    use quinn_proto::{ClientConfig, Endpoint};

    /// A link that has sent 40 frames, and has just heard that these many got through.
    fn after_a_report(now: Instant, arrived: u32) -> Link {
        let listen = ([127, 0, 0, 1], 1).into();
        let config =
            Config { listen, members: 4, mbit_s: 1000, mtu: None, access: Default::default() };
        let own = settings::link(&config, MeshId(0), 4);
        let tls = Credentials::new(&SigningKey::from_bytes(&[1; 32]), b"test".into());
        let mut client = ClientConfig::new(tls.client(None));
        client.transport_config(settings::transport(own));
        let mut endpoint = Endpoint::new(settings::endpoint(), None, false, None);
        let (_, connection) = endpoint.connect(now, client, listen, "tidewater").unwrap();
        let mut link = Link::new(connection, Some(1), own, now);
        send_until(&mut link, now, 40);
        let report = Report { passed: 40, arrived, newest: Some((39, 0)), ..Report::default() };
        let sample = link.flow.gauge.take(now, &report, link.rtt(), &Default::default());
        link.flow.note_loss(&sample.unwrap());
        link
    }

    fn send_until(to: &mut Link, at: Instant, end: u32) {
        let [link, node] = Default::default();
        to.flow.gauge.sent(Burst {
            end,
            at,
            is_data: true,
            is_open: false,
            spells: Default::default(),
            link,
            node,
        });
        to.hold_back(at);
    }

    #[test]
    fn a_silent_peer_that_owes_nothing_is_probed_long_before_its_link_would_end() {
        let start = Instant::now();
        let mut link = after_a_report(start, 40);
        let now = start + settings::IDLE_TIMEOUT / 2;
        assert!(link.needs_probe(now));
        link.heard = now;
        assert!(!link.needs_probe(now));
    }

    /// The peer has mentioned the last frame, so nothing is overdue. Its word on the missing ones is lost.
    #[test]
    fn a_held_link_asks_again_for_a_report_that_was_lost() {
        let start = Instant::now();
        for (arrived, is_held) in [(5, true), (40, false)] {
            let mut link = after_a_report(start, arrived);
            send_until(&mut link, start, 80);
            let report = Report { passed: 40, arrived, newest: Some((79, 0)), ..Report::default() };
            link.flow.gauge.take(start, &report, link.rtt(), &Default::default());
            assert!(!link.needs_probe(start + link.rtt()));
            let now = start + link.rtt() + 2 * STALL;
            link.heard = now;
            link.hold_back(now);
            assert_eq!([link.flow.stops(Lane::Filing), link.needs_probe(now)], [is_held; 2]);
        }
    }
}
