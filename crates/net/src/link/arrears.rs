//! Keeps track of what QUIC holds unsent, lane by lane, from its acknowledgements and losses.
//!
//! QUIC resends by itself, most urgent stream first, but does not say how much or in which stream.
//! The scheduler must know, or one link's bulk resends would go before another's urgent data.

use crate::{Lane, rate::Least};
use parking_lot::Mutex;
use quinn_proto::{
    Connection, RttEstimator,
    congestion::{Controller, ControllerFactory},
};
use std::{
    any::Any,
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

/// News of the packets that were sent at an instant.
enum PacketFate {
    Acked {
        sent: Instant,
        round_trip: Duration,
    },
    /// All up to then that are not acknowledged.
    Lost {
        sent: Instant,
    },
}

/// A packet with data in flight.
struct Flying {
    sent: Instant,
    /// The most urgent lane in it.
    lane: Lane,
    /// The packet's length, or zero once it is acknowledged.
    unacked: usize,
}

/// Stands in for QUIC's congestion control, whose window and pacer it turns off, and takes notes.
#[derive(Clone, Default)]
pub(crate) struct FateRecorder(Arc<Mutex<Vec<PacketFate>>>);

impl FateRecorder {
    fn of(connection: &Connection) -> Self {
        let recorder = connection.congestion_state().clone_box().into_any();
        *recorder.downcast().expect("every connection takes notes")
    }
}

impl ControllerFactory for FateRecorder {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Self::default())
    }
}

impl Controller for FateRecorder {
    fn on_ack(&mut self, now: Instant, sent: Instant, _: u64, _: bool, _: &RttEstimator) {
        self.0.lock().push(PacketFate::Acked { sent, round_trip: now - sent });
    }

    fn on_congestion_event(&mut self, _: Instant, sent: Instant, _: bool, lost_bytes: u64) {
        if lost_bytes > 0 {
            self.0.lock().push(PacketFate::Lost { sent });
        }
    }

    fn on_mtu_update(&mut self, _: u16) {}

    /// A window above 4 GiB also turns quinn's pacer off.
    fn window(&self) -> u64 {
        1 << 40
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

pub(super) struct Arrears {
    recorder: FateRecorder,
    /// About how many bytes of each lane QUIC has yet to send or to resend.
    owed: [usize; Lane::ALL.len()],
    /// The oldest comes first.
    flying: VecDeque<Flying>,
    /// The last stamp.
    clock: Instant,
    /// The least round trip ever, and of late.
    pub least_rtt: Option<Duration>,
    pub recent_rtt: Least<Duration>,
    /// The bytes of data that were acknowledged, and when any was last lost.
    pub acked: u64,
    pub lost_at: Option<Instant>,
}

impl Arrears {
    pub fn new(connection: &Connection, now: Instant) -> Self {
        Self {
            recorder: FateRecorder::of(connection),
            owed: [0; Lane::ALL.len()],
            flying: VecDeque::new(),
            clock: now,
            least_rtt: None,
            recent_rtt: Least::default(),
            acked: 0,
            lost_at: None,
        }
    }

    /// Has QUIC start again from its smallest packets, which it also takes for a new path.
    pub fn shrink_packets(&mut self, now: Instant, connection: &mut Connection) {
        connection.path_changed(now);
        self.recorder = FateRecorder::of(connection);
    }

    /// A time to send the next packet at, by which QUIC's news will name it alone.
    pub fn stamp(&mut self, now: Instant) -> Instant {
        self.clock = now.max(self.clock + Duration::from_nanos(1));
        self.clock
    }

    pub fn owed(&self, lanes: impl Fn(Lane) -> bool) -> usize {
        Lane::ALL.into_iter().filter(|&lane| lanes(lane)).map(|lane| self.owed[lane as usize]).sum()
    }

    pub fn owe(&mut self, lane: Lane, bytes: usize) {
        self.owed[lane as usize] += bytes;
    }

    /// Notes that the packet of the last stamp took about this much of what was owed.
    pub fn sent(&mut self, len: usize, mut payload: usize) {
        if let Some(lane) = Lane::ALL.into_iter().find(|&lane| self.owed[lane as usize] > 0) {
            self.flying.push_back(Flying { sent: self.clock, lane, unacked: len });
        }
        // QUIC fills a packet from the most urgent stream first.
        for owed in &mut self.owed {
            let paid = payload.min(*owed);
            *owed -= paid;
            payload -= paid;
        }
    }

    /// Notes that QUIC has nothing left to send.
    pub fn settle(&mut self) {
        self.owed = Default::default();
    }

    /// Reads QUIC's news, and says how many bytes of data were lost.
    pub fn update(&mut self, now: Instant) -> usize {
        let mut lost = 0;
        for fate in self.recorder.0.lock().drain(..) {
            match fate {
                PacketFate::Acked { sent, round_trip } => {
                    self.least_rtt =
                        Some(self.least_rtt.map_or(round_trip, |it| it.min(round_trip)));
                    self.recent_rtt.add(now, round_trip);
                    if let Ok(place) = self.flying.binary_search_by_key(&sent, |it| it.sent) {
                        self.acked += std::mem::take(&mut self.flying[place].unacked) as u64;
                    }
                }
                PacketFate::Lost { sent } => {
                    while let Some(packet) = self.flying.pop_front_if(|it| it.sent <= sent) {
                        self.owed[packet.lane as usize] += packet.unacked;
                        lost += packet.unacked;
                    }
                }
            }
        }
        let acked = self.flying.iter().take_while(|packet| packet.unacked == 0).count();
        self.flying.drain(..acked);
        self.lost_at = (lost > 0).then_some(now).or(self.lost_at);
        lost
    }

    /// How long the oldest data has waited for its acknowledgement.
    pub fn unanswered(&self, now: Instant) -> Duration {
        self.flying.front().map_or(Duration::ZERO, |packet| now - packet.sent)
    }
}
