//! An imitation of a bad network, beneath QUIC and the parity packets.
//!
//! Tests and the lab can give a node delay, jitter, loss by itself or in runs, a rate limit with a 50 ms queue, or a
//! total cut-off, beneath the frames. The benchmark runs many nodes in one process on such a
//! network. With no arguments it lists its workloads. With 100 nodes it needs `ulimit -n 6000`.
//!
//! ```text
//! cargo run --release -p tidewater-net --example all_to_all -- prompt n=100 dead=33
//! ```

use crate::pacer::bytes_per_second;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::{
    collections::HashMap,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

/// The rate limit's queue holds this much time or [`QUEUE_BYTES`], whichever is more.
const QUEUE_TIME: Duration = Duration::from_millis(50);
const QUEUE_BYTES: f64 = 65_536.0;
const IPV4_AND_UDP_HEADERS: usize = 28;

/// What happens to the packets that a node sends. The default is a perfect network.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Conditions {
    /// Added to every packet.
    pub delay: Duration,
    /// A random extra of up to this much, drawn for each burst, so that bursts overtake each other.
    pub jitter: Duration,
    /// Another, drawn for each packet.
    pub packet_jitter: Duration,
    /// The chance that a packet is lost, independently of all others.
    pub loss_percent: f64,
    /// The chance that a packet starts a run of losses on its link.
    pub burst_percent: f64,
    /// The packets in such a run. It ends only when so many have been sent, however long that takes.
    pub burst_packets: u32,
    /// A bottleneck that all the node's links share. It drops what its queue cannot hold.
    pub mbit_s: Option<u32>,
    /// The same for what the node receives. Its queue shows in the packets' times of arrival, but
    /// does not hold them back.
    pub down_mbit_s: Option<u32>,
    /// The time that a bottleneck's queue holds, if that is not 50 ms.
    pub queue: Option<Duration>,
    /// Drops everything, in both directions.
    pub cut_off: bool,
}

/// Packets that went one way through the imitation, and those of them that it dropped.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Traffic {
    /// All that entered.
    pub packets: u64,
    /// The packets that were lost by chance, to a full queue or to a cut-off.
    pub dropped: u64,
}

impl Traffic {
    fn count(&mut self, passed: bool) {
        self.packets += 1;
        self.dropped += u64::from(!passed);
    }

    /// The share of packets that were dropped since an earlier count, in percent.
    pub fn loss_percent_since(self, earlier: Self) -> f64 {
        let packets = self.packets.saturating_sub(earlier.packets).max(1);
        100.0 * self.dropped.saturating_sub(earlier.dropped) as f64 / packets as f64
    }
}

/// A handle on the conditions of a running node. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Impairment(Arc<Mutex<(Conditions, [Traffic; 2])>>);

impl Impairment {
    /// Starts with these conditions.
    pub fn new(conditions: Conditions) -> Self {
        Self(Arc::new(Mutex::new((conditions, Default::default()))))
    }

    /// Replaces the conditions. Packets already delayed keep their time.
    pub fn set(&self, conditions: Conditions) {
        self.0.lock().0 = conditions;
    }

    /// The present conditions.
    pub fn get(&self) -> Conditions {
        self.0.lock().0
    }

    /// What the node has sent so far, and what it has received.
    pub fn traffic(&self) -> [Traffic; 2] {
        self.0.lock().1
    }
}

/// When all that is in its queue has left.
struct Bottleneck(Instant);

impl Bottleneck {
    /// Queues a packet, and says when it has left, unless there is no room for it.
    fn enter(
        &mut self,
        now: Instant,
        len: usize,
        mbit_s: Option<u32>,
        queue: Option<Duration>,
    ) -> Option<Instant> {
        let Some(mbit_s) = mbit_s else { return Some(now) };
        let rate = bytes_per_second(mbit_s.max(1));
        let queued = self.0 - now;
        if queued > queue.unwrap_or(QUEUE_TIME) && queued.as_secs_f64() * rate > QUEUE_BYTES {
            return None;
        }
        self.0 = now + queued + Duration::from_secs_f64((len + IPV4_AND_UDP_HEADERS) as f64 / rate);
        Some(self.0)
    }
}

/// Decides the fate of one socket's packets.
pub(crate) struct Imitation {
    handle: Impairment,
    conditions: Conditions,
    now: Instant,
    uplink: Bottleneck,
    downlink: Bottleneck,
    last_in: Instant,
    traffic: [Traffic; 2],
    /// How many more packets the run of losses to each address takes.
    runs: HashMap<SocketAddr, u32>,
    rng: SmallRng,
}

impl Imitation {
    pub fn new(handle: Impairment, now: Instant) -> Self {
        let conditions = handle.get();
        let rng = SmallRng::from_os_rng();
        Self {
            handle,
            conditions,
            now,
            uplink: Bottleneck(now),
            downlink: Bottleneck(now),
            last_in: now,
            traffic: Default::default(),
            runs: HashMap::new(),
            rng,
        }
    }

    /// Moves the clock on and picks up changed conditions.
    pub fn advance(&mut self, now: Instant) {
        let (conditions, traffic) = &mut *self.handle.0.lock();
        self.conditions = *conditions;
        *traffic = self.traffic;
        self.now = now;
    }

    /// Whether a packet of `len` bytes gets out to this address.
    pub fn passes(&mut self, to: SocketAddr, len: usize) -> bool {
        let Conditions { mbit_s, queue, cut_off, loss_percent, .. } = self.conditions;
        // A packet takes its time in the bottleneck even if it is lost further on.
        let left = self.uplink.enter(self.now, len, mbit_s, queue);
        let passed = if left.is_none() || cut_off || self.is_in_run(to) {
            false
        } else {
            self.rng.random::<f64>() * 100.0 >= loss_percent
        };
        self.traffic[0].count(passed);
        passed
    }

    fn is_in_run(&mut self, to: SocketAddr) -> bool {
        let Conditions { burst_percent, burst_packets, .. } = self.conditions;
        if burst_percent == 0.0 {
            return false;
        }
        let left = self.runs.entry(to).or_default();
        if *left == 0 && self.rng.random::<f64>() * 100.0 < burst_percent {
            *left = burst_packets;
        }
        left.checked_sub(1).map(|fewer| *left = fewer).is_some()
    }

    /// When a packet that reached the downlink at `at` is through it, if it gets in.
    pub fn admit(&mut self, len: usize, at: Instant) -> Option<Instant> {
        let Conditions { down_mbit_s, queue, cut_off, .. } = self.conditions;
        // Sockets are read in any order, but the queue is one.
        self.last_in = self.last_in.max(at);
        let at = if down_mbit_s.is_some() { self.last_in } else { at };
        let through = self.downlink.enter(at, len, down_mbit_s, queue).filter(|_| !cut_off);
        self.traffic[1].count(through.is_some());
        through
    }

    /// Whether each packet has a delay of its own, and so is a burst by itself.
    pub fn scatters(&self) -> bool {
        !self.conditions.packet_jitter.is_zero()
    }

    /// When the burst of packets that just passed arrives.
    pub fn arrival(&mut self) -> Instant {
        let jitter = self.conditions.jitter.mul_f64(self.rng.random())
            + self.conditions.packet_jitter.mul_f64(self.rng.random());
        self.uplink.0.max(self.now) + self.conditions.delay + jitter
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn imitation(conditions: Conditions) -> Imitation {
        let mut imitation = Imitation::new(Impairment::new(conditions), Instant::now());
        imitation.rng = SmallRng::seed_from_u64(1);
        imitation
    }

    fn peer(port: u16) -> SocketAddr {
        ([127, 0, 0, 1], port).into()
    }

    #[test]
    fn each_link_has_its_own_runs_of_losses() {
        let runs = Conditions { burst_percent: 1.0, burst_packets: 20, ..Conditions::default() };
        let mut lossy = imitation(runs);
        let fates = (0..100_000).map(|_| [1, 2].map(|port| lossy.passes(peer(port), 1472)));
        let (first, second): (Vec<_>, Vec<_>) = fates.map(<(bool, bool)>::from).unzip();
        let lost = first.iter().filter(|passed| !**passed).count();
        assert!((15_000..18_500).contains(&lost) && first != second, "{lost}");
        assert!(first.split(|passed| *passed).rev().skip(1).all(|run| run.len() % 20 == 0));
    }

    #[test]
    fn loss_is_per_packet() {
        let mut lossy = imitation(Conditions { loss_percent: 5.0, ..Conditions::default() });
        let lost = (0..100_000).filter(|_| !lossy.passes(peer(1), 1472)).count();
        assert!((4_700..5_300).contains(&lost), "{lost}");
    }

    #[test]
    fn the_bottleneck_delays_and_then_drops() {
        let mut narrow = imitation(Conditions { mbit_s: Some(120), ..Conditions::default() });
        // 1,500 bytes take 0.1 ms.
        let passed = (0..10_000).filter(|_| narrow.passes(peer(1), 1472)).count();
        assert!((500..=502).contains(&passed), "{passed}");
        assert_eq!((narrow.arrival() - narrow.now).as_millis(), 50);
    }
}
