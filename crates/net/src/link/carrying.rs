//! What a link does differently when TCP carries its datagrams.
//!
//! A tunnelled link leaves its rate and its losses to TCP. It sends long frames with no parity, as fast
//! as its tunnel takes them. Its reports move neither its cap nor the node's budget.

use super::{Link, Turn, Wire, frame_size::FrameSize, way::Way};
use crate::{Lane, parity::MAX_FRAME, settings::IDLE_TIMEOUT, tunnel::Pipe};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// Silence after which a tunnelled link is down. TCP can take many seconds to resend one segment.
const TUNNEL_TIMEOUT: Duration = Duration::from_secs(30);
/// Data counts as waiting once its acknowledgement is this late, and for this long after a loss.
const OVERDUE: Duration = Duration::from_secs(2);
/// Bytes a second. A link never expects less, whatever it has measured.
const LEAST_RATE: f64 = 8_000.0;

impl Link {
    /// Finds the way to the connection's remote address. A gateway is told of that once the
    /// party is known, so this is repeated then, and at each tick.
    pub fn find_way(&mut self, now: Instant, wire: &Wire) {
        let (tunnels, remote) = (&wire.socket.tunnels, self.connection.remote_address());
        if self.is_tunnelled() {
            return;
        }
        let is_dialled = self.connection.side().is_client();
        if let Some(pipe) = tunnels.pipe_at(remote) {
            self.way = Way::Tunnel(pipe, Box::default());
            self.framing.size = FrameSize::fixed(now, MAX_FRAME);
        } else if let Some(leg) = self.party.and_then(|_| tunnels.list(self.route(), is_dialled)) {
            self.way = Way::Gateway(leg);
        }
    }

    pub fn pipe(&self) -> Option<&Arc<Pipe>> {
        let Way::Tunnel(pipe, _) = &self.way else { return None };
        Some(pipe)
    }

    pub fn is_tunnelled(&self) -> bool {
        self.pipe().is_some()
    }

    /// Whether TCP can take a burst now. The log and the chores are small, and go before the rest.
    pub fn has_room(&self, turn: Turn) -> bool {
        match (&self.way, turn) {
            (Way::Udp, _) | (_, Turn::Chores) => true,
            (Way::Gateway(_), Turn::Lane(Lane::Log)) => true,
            (Way::Gateway(leg), _) => !leg.is_full(),
            (Way::Tunnel(pipe, _), turn) => pipe.has_room(turn == Turn::Lane(Lane::Log)),
        }
    }

    /// How long the link may be silent, beside a round trip.
    pub fn timeout(&self) -> Duration {
        if self.is_tunnelled() { TUNNEL_TIMEOUT } else { IDLE_TIMEOUT }
    }

    /// The bytes a second that the peer can count on, under the node's `budget`.
    pub(super) fn expected_rate(&self, budget: f64) -> f64 {
        let allowed = self.flow.rate(budget);
        self.way.tunnel_rate().map_or(allowed, |rate| rate.max(LEAST_RATE).min(allowed))
    }

    /// Measures a tunnel, and says since when data has waited for it, and how many bytes a second got through.
    pub fn note_progress(&mut self, now: Instant) -> Option<(Instant, f64)> {
        let is_overdue = self.arrears.unanswered(now) > self.least_rtt() + OVERDUE;
        let is_lossy = self.arrears.lost_at.is_some_and(|at| now - at < self.least_rtt() + OVERDUE);
        let has_data = self.has_data();
        let Way::Tunnel(pipe, throughput) = &mut self.way else { return None };
        let is_backlogged = has_data && !pipe.is_idle();
        // An outage says nothing of what a tunnel can carry.
        throughput.backlogged.note(
            now,
            is_backlogged && pipe.opened().is_some(),
            self.arrears.acked,
        );
        throughput.peak.note(now, self.arrears.acked);
        let troubled = &mut throughput.troubled;
        troubled.note(now, is_backlogged || is_overdue || is_lossy, self.arrears.acked);
        troubled.waiting_since.zip(troubled.rate())
    }

    /// Whether frames come from the peer, and long ones reach it.
    pub fn carries_frames(&self, now: Instant) -> bool {
        self.feedback.incoming_rate.is_some() && !self.drops_long_frames(now)
    }

    pub fn drops_long_frames(&self, now: Instant) -> bool {
        self.framing.size.is_too_long(now)
    }

    /// Notes a frame on a connection that is not chosen.
    pub fn hear_trial(&mut self) {
        self.trial.has_heard = true;
        self.needs_attention = true;
    }

    pub fn send_trial(&mut self, wire: &mut Wire) {
        let route = self.route();
        wire.socket.flush();
        let mut emit = |head: &[u8], body: &[u8]| wire.socket.push(route, head, body);
        self.framing.parity.probe(self.framing.size.len, &mut emit);
        wire.socket.flush();
    }
}
