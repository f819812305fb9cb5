//! What carries a link's datagrams.

use crate::{
    Path,
    tunnel::{Leg, Pipe},
};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// A tunnel's rate is measured over at least this long, and is kept for that long.
const SHORTEST_SPAN: Duration = Duration::from_secs(2);
const LONGEST_SPAN: Duration = Duration::from_secs(10);
const RATE_MEMORY: Duration = Duration::from_secs(120);

pub(crate) enum Way {
    Udp,
    Gateway(Arc<Leg>),
    Tunnel(Arc<Pipe>, Box<Throughput>),
}

/// How fast a tunnel delivers, by the peer's own acknowledgements.
#[derive(Default)]
pub(crate) struct Throughput {
    /// While TCP holds data back. This is what the tunnel can carry.
    pub(super) backlogged: Progress,
    /// While data is held back, overdue or being lost. A relay that swallows data shows only here.
    pub(super) troubled: Progress,
    /// At any time. A tunnel that keeps up with its link shows only here.
    pub(super) peak: Peak,
}

/// The highest rate of delivery that has lately been seen.
#[derive(Default)]
pub(super) struct Peak {
    /// The start of the span that is being measured, and the bytes that were acknowledged by then.
    span: Option<(Instant, u64)>,
    /// Bytes a second, and when that was measured.
    rate: Option<(f64, Instant)>,
}

impl Peak {
    pub(super) fn note(&mut self, now: Instant, acked: u64) {
        let (start, before) = *self.span.get_or_insert((now, acked));
        if now - start >= SHORTEST_SPAN {
            let rate = (acked - before) as f64 / (now - start).as_secs_f64();
            if self.rate.is_none_or(|(best, at)| rate >= best || now - at > RATE_MEMORY) {
                self.rate = Some((rate, now));
            }
            self.span = Some((now, acked));
        }
    }
}

/// The rate of delivery while data waits.
#[derive(Default)]
pub(super) struct Progress {
    /// Since when data has waited without a break.
    pub waiting_since: Option<Instant>,
    /// The start of the span that is being measured, and the bytes that were acknowledged by then.
    span: Option<(Instant, u64)>,
    /// Bytes a second, and when that was measured.
    rate: Option<(f64, Instant)>,
}

impl Progress {
    pub(super) fn note(&mut self, now: Instant, is_waiting: bool, acked: u64) {
        self.rate.take_if(|(_, at)| now - *at > RATE_MEMORY);
        self.waiting_since = is_waiting.then(|| self.waiting_since.unwrap_or(now));
        self.span = is_waiting.then(|| self.span.unwrap_or((now, acked)));
        let Some((start, before)) = self.span else { return };
        if now - start >= SHORTEST_SPAN {
            self.rate = Some(((acked - before) as f64 / (now - start).as_secs_f64(), now));
        }
        self.span.take_if(|_| now - start >= LONGEST_SPAN);
    }

    /// Bytes a second.
    pub(super) fn rate(&self) -> Option<f64> {
        self.rate.map(|(rate, _)| rate)
    }
}

impl Way {
    /// `last` is what it was before. A tunnel that is being replaced keeps that.
    pub(super) fn path(&self, last: Option<Path>) -> Path {
        match self {
            Self::Udp => Path::Udp,
            Self::Gateway(_) => Path::Gateway,
            Self::Tunnel(pipe, _) if pipe.opened().is_none() => last.unwrap_or(Path::Tcp),
            Self::Tunnel(pipe, _) => pipe.relay().map_or(Path::Tcp, Path::Relay),
        }
    }

    /// The bytes a second that a tunnel has lately been found to carry.
    pub fn tunnel_rate(&self) -> Option<f64> {
        let Self::Tunnel(_, throughput) = self else { return None };
        throughput.backlogged.rate()
    }

    /// The most bytes a second that a tunnel has lately carried.
    pub fn peak_rate(&self) -> Option<f64> {
        let Self::Tunnel(_, throughput) = self else { return None };
        throughput.peak.rate.map(|(rate, _)| rate)
    }
}

/// A test of whether a UDP connection carries long frames both ways, before it takes a tunnel's place.
/// Some firewalls pass a QUIC handshake and nothing else.
#[derive(Default)]
pub(crate) struct Trial {
    /// This end picks the connection, and sends a frame at each tick until one comes back.
    pub is_running: bool,
    /// A frame has come. The other end answers each.
    pub has_heard: bool,
}
