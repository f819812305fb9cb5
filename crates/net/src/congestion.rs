//! Chooses the rate of one link.
//!
//! The scheduler already shares the node's budget among the links that have data. This adds a cap
//! for each link, which starts high, ignores random loss, and falls to what the path delivered once
//! the loss is too heavy to be chance. quinn only reports acknowledgements and losses here: its own
//! window and pacer are off.

use parking_lot::Mutex;
use quinn_proto::{
    Connection, RttEstimator,
    congestion::{Controller, ControllerFactory},
};
use std::{
    any::Any,
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

/// Loss up to this is taken for noise.
const RANDOM_LOSS: f64 = 0.06;
/// The same while a queue stands on the path, which makes congestion the likelier cause.
const RANDOM_LOSS_IN_QUEUE: f64 = 0.015;
/// A round trip this far above the least one shows a standing queue.
const QUEUE_DELAY: Duration = Duration::from_millis(30);
/// A cut aims this far below what was delivered, to drain the queue.
const BACK_OFF: f64 = 0.9;
/// The rate rises by this times its square root each second. A slow link thus gains on a fast one,
/// whatever their round trips.
const RISE: f64 = 80.0;
/// After this long with no cut and no queue the bottleneck has gone, and the rate also rises by a
/// share of itself that grows with time.
const CALM: Duration = Duration::from_secs(2);
/// The least round trip is forgotten after one or two of these, in case the route has changed.
const RTT_MEMORY: Duration = Duration::from_secs(15);
/// Bytes a second: enough for the log, whatever happens.
const MIN_RATE: f64 = 16_000.0;
/// The stretch of sending time that one report of losses may cover. An epoch outlasts it, or its
/// losses could all go uncounted.
const REPORT_SPAN: Duration = Duration::from_millis(250);
/// No acknowledgement for this long beyond the round trip is an outage, not congestion.
const OUTAGE: Duration = Duration::from_millis(1000);

/// What became of the packets sent since the rate last changed.
#[derive(Clone, Copy)]
struct Epoch {
    start: Instant,
    acked: f64,
    lost: f64,
    reported: bool,
    least_rtt: Duration,
    /// Bytes sent while more were waiting, and the time that took.
    busy_bytes: f64,
    busy: Duration,
}

impl Epoch {
    fn new(start: Instant) -> Self {
        let (least_rtt, busy) = (Duration::MAX, Duration::ZERO);
        Self { start, acked: 0.0, lost: 0.0, reported: false, least_rtt, busy_bytes: 0.0, busy }
    }

    /// The rate achieved while there was data, if there ever was a backlog.
    fn pace(&self) -> Option<f64> {
        (!self.busy.is_zero()).then(|| self.busy_bytes / self.busy.as_secs_f64())
    }

    /// Whether the loss is three standard deviations above `tolerated`.
    fn is_lossier_than(&self, tolerated: f64, packet: f64) -> bool {
        let expected = tolerated * (self.acked + self.lost) / packet;
        self.lost / packet > expected + 3.0 * expected.sqrt() + 1.0
    }
}

/// Losses are reported well after the acknowledgements around them, so a cut deepens as they come.
#[derive(Clone, Copy)]
struct Cut {
    /// The epoch that it ended, and the rate in it.
    epoch: Epoch,
    rate: f64,
    /// The epoch before ended in a cut too.
    repeated: bool,
}

impl Cut {
    /// One lossy epoch is often a stall at the receiver, and at most halves the rate.
    fn new_rate(&self) -> f64 {
        let pace = self.epoch.pace().map_or(self.rate, |pace| pace.min(self.rate));
        let delivered = pace * self.epoch.acked / (self.epoch.acked + self.epoch.lost);
        let floor = if self.repeated { 0.0 } else { self.rate / 2.0 };
        (delivered * BACK_OFF).max(floor).max(MIN_RATE)
    }
}

pub(crate) struct Congestion {
    /// Bytes a second.
    pub rate: f64,
    budget: f64,
    packet: f64,
    calm_since: Instant,
    /// The least round trips of this period and the one before, and when this one began.
    least_rtts: [Duration; 2],
    period: Instant,
    epoch: Epoch,
    /// The cut that began this epoch, if one did.
    cut: Option<Cut>,
    /// The last burst, if it left data waiting.
    unfinished: Option<(Instant, usize)>,
    unanswered_since: Option<Instant>,
}

impl Congestion {
    fn new(now: Instant, rate: f64, budget: f64, packet: u16) -> Self {
        Self {
            rate,
            budget,
            packet: packet.into(),
            calm_since: long_before(now),
            least_rtts: [Duration::MAX; 2],
            period: now,
            epoch: Epoch::new(now),
            cut: None,
            unfinished: None,
            unanswered_since: None,
        }
    }

    /// The state that `connection` reports to.
    pub fn of(connection: &Connection) -> Arc<Mutex<Self>> {
        let reporter = connection.congestion_state().clone_box().into_any();
        reporter.downcast::<Reporter>().expect("every connection gets a reporter").0
    }

    /// Records a burst of data, and whether more is waiting.
    pub fn sent(&mut self, now: Instant, bytes: usize, more: bool) {
        if let Some((then, bytes)) = self.unfinished {
            self.epoch.busy += now - then;
            self.epoch.busy_bytes += bytes as f64;
        }
        self.unfinished = more.then_some((now, bytes));
        self.unanswered_since.get_or_insert(now);
    }

    /// How long beyond the round trip data has waited for any acknowledgement.
    pub fn overdue(&self, now: Instant) -> Duration {
        let waited = self.unanswered_since.map_or(Duration::ZERO, |since| now - since);
        waited.saturating_sub(self.least_rtt())
    }

    fn acked(&mut self, now: Instant, sent: Instant, bytes: f64) {
        if now - self.period > RTT_MEMORY {
            (self.period, self.least_rtts) = (now, [Duration::MAX, self.least_rtts[0]]);
        }
        self.least_rtts[0] = self.least_rtts[0].min(now - sent);
        if self.overdue(now) > OUTAGE {
            (self.epoch, self.cut) = (Epoch::new(now), None);
        }
        self.unanswered_since = None;
        if let Some(epoch) = self.epoch_of(sent) {
            epoch.acked += bytes;
            epoch.least_rtt = epoch.least_rtt.min(now - sent);
        }
    }

    fn lost(&mut self, now: Instant, sent: Instant, bytes: f64) {
        let Some(epoch) = self.epoch_of(sent) else { return };
        // A report names only its newest packet, so the first may hold the last epoch's losses.
        if !mem::replace(&mut epoch.reported, true) && sent < epoch.start + REPORT_SPAN {
            return;
        }
        epoch.lost += bytes;
        if sent >= self.epoch.start {
            // The queue that a cut finds takes a while to drain, and is no reason for another.
            let queued = self.has_queue() && self.cut.is_none();
            let tolerated = if queued { RANDOM_LOSS_IN_QUEUE } else { RANDOM_LOSS };
            if !self.epoch.is_lossier_than(tolerated, self.packet) {
                return;
            }
            let cut = Cut { epoch: self.epoch, rate: self.rate, repeated: self.cut.is_some() };
            (self.cut, self.epoch) = (Some(cut), Epoch::new(now));
        }
        if let Some(cut) = self.cut {
            self.rate = cut.new_rate();
            // A deep cut is a poor estimate, so the search for the true rate starts at once.
            self.calm_since = if self.rate <= cut.rate / 2.0 { long_before(now) } else { now };
        }
    }

    /// Ends an epoch that lasted long enough to show its losses, with a rise if the rate held the
    /// link back.
    fn review(&mut self, now: Instant) {
        let length = self.epoch.least_rtt.saturating_mul(5) / 2;
        if now - self.epoch.start < length.saturating_add(REPORT_SPAN) {
            return;
        }
        if self.has_queue() {
            self.calm_since = now;
        }
        if self.is_limited() {
            let seconds = (now - self.epoch.start).as_secs_f64();
            let calm = (now - self.calm_since).saturating_sub(CALM).as_secs_f64();
            let rise = (RISE * self.rate.sqrt() + self.rate * calm / 2.0) * seconds;
            self.rate = (self.rate + rise.min(self.rate * seconds.max(0.5) * 2.0)).min(self.budget);
        }
        (self.epoch, self.cut) = (Epoch::new(now), None);
    }

    fn is_limited(&self) -> bool {
        self.epoch.pace().is_some_and(|pace| pace > 0.7 * self.rate)
    }

    fn least_rtt(&self) -> Duration {
        self.least_rtts[0].min(self.least_rtts[1])
    }

    /// Round trips include the peer's wait before it acknowledges, which only a steady flow of
    /// packets keeps short.
    fn has_queue(&self) -> bool {
        let spacing = Duration::from_secs_f64(2.0 * self.packet / self.rate);
        self.is_limited()
            && self.epoch.least_rtt > self.least_rtt().saturating_add(QUEUE_DELAY + spacing)
    }

    fn epoch_of(&mut self, sent: Instant) -> Option<&mut Epoch> {
        let earlier = self.cut.as_mut().map(|cut| &mut cut.epoch);
        [Some(&mut self.epoch), earlier].into_iter().flatten().find(|epoch| sent >= epoch.start)
    }
}

/// A start of calm from which the rate rises as fast as it may.
fn long_before(now: Instant) -> Instant {
    now.checked_sub(3 * CALM).unwrap_or(now)
}

pub(crate) struct Factory {
    initial: f64,
    budget: f64,
}

impl Factory {
    /// A link starts between its even share of the budget, which would slow a lone transfer, and
    /// all of it, which would swamp a node that every peer answers at once.
    pub fn new(budget: f64, peers: usize) -> Self {
        Self { initial: (budget / (peers as f64).sqrt()).max(MIN_RATE), budget }
    }
}

impl ControllerFactory for Factory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let congestion = Congestion::new(now, self.initial, self.budget, mtu);
        Box::new(Reporter(Arc::new(Mutex::new(congestion))))
    }
}

#[derive(Clone)]
struct Reporter(Arc<Mutex<Congestion>>);

impl Controller for Reporter {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        self.0.lock().acked(now, sent, bytes as f64);
    }

    fn on_end_acks(&mut self, now: Instant, _: u64, _: bool, _: Option<u64>) {
        self.0.lock().review(now);
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, _: bool, lost_bytes: u64) {
        if lost_bytes > 0 {
            self.0.lock().lost(now, sent, lost_bytes as f64);
        }
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.0.lock().packet = mtu.into();
    }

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
