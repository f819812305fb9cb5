//! An imitation of a bad network, beneath QUIC and the parity packets.
//!
//! Tests and the lab can give a node delay, jitter, loss by itself or in runs, a rate limit with a 50 ms queue, or a
//! total cut-off, beneath the frames. The benchmark runs many nodes in one process on such a
//! network. With no arguments it lists its workloads. With 100 nodes it needs `ulimit -n 6000`.
//!
//! ```text
//! cargo run --release -p tidewater-net --example all_to_all -- prompt n=100 dead=33
//! ```

use crate::{lateness::LATE, pacer::bytes_per_second};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::{
    collections::{BTreeMap, HashMap},
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

/// The rate limit's queue holds this much time or [`QUEUE_BYTES`], whichever is more.
const QUEUE_TIME: Duration = Duration::from_millis(50);
const QUEUE_BYTES: f64 = 65_536.0;
const IPV4_AND_UDP_HEADERS: usize = 28;
/// A bottleneck remembers this many spells of work, for packets that are read late.
const MAX_SPELLS: usize = 8192;
/// Overdue packets leave at this many times the uplink's rate. At the rate itself, a process that runs for
/// half of the time would never be rid of them.
const CATCHING_UP: u32 = 2;
/// What the uplink carries in this time may leave at once, as it may from a node with no imitation.
const LONGEST_BURST: Duration = Duration::from_millis(12);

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

/// The time that so many bytes take at a rate.
fn time_for(bytes: f64, mbit_s: u32) -> Duration {
    Duration::from_secs_f64(bytes / bytes_per_second(mbit_s.max(1)))
}

/// The starts and ends of the spells in which it is busy.
///
/// A process that was stopped reads its sockets one after another, so packets do not enter in the order of
/// their arrival. Each takes the first free time from its arrival on.
#[derive(Default)]
struct Bottleneck(BTreeMap<Instant, Instant>);

impl Bottleneck {
    /// The start and end of the spell that a packet joins if it arrives then. A new one is empty.
    fn spell_at(&self, at: Instant) -> (Instant, Instant) {
        let last = self.0.range(..=at).next_back().filter(|(_, end)| **end >= at);
        last.map_or((at, at), |(start, end)| (*start, *end))
    }

    /// Queues a packet, and says when it has left, unless there is no room for it.
    fn enter(
        &mut self,
        at: Instant,
        len: usize,
        mbit_s: Option<u32>,
        queue: Option<Duration>,
    ) -> Option<Instant> {
        let Some(mbit_s) = mbit_s else { return Some(at) };
        let (start, end) = self.spell_at(at);
        if end - at > queue.unwrap_or(QUEUE_TIME).max(time_for(QUEUE_BYTES, mbit_s)) {
            return None;
        }
        let left = end + time_for((len + IPV4_AND_UDP_HEADERS) as f64, mbit_s);
        let mut end = left;
        self.0.remove(&start);
        while let Some((&from, &to)) = self.0.range(start..=end).next() {
            self.0.remove(&from);
            end += to - from;
        }
        self.0.insert(start, end);
        if self.0.len() > MAX_SPELLS {
            self.0.pop_first();
        }
        Some(left)
    }
}

/// Bursts of packets that are on their way.
///
/// A real path delivers them while their sender is stopped. This one cannot, and if it made up for that at
/// once, it would overflow the host's real card. So it paces those that are overdue.
pub(crate) struct DelayLine<T> {
    /// By time of arrival and serial number, each with the time that it took of the uplink.
    held: BTreeMap<(Instant, u64), (Duration, T)>,
    serial: u64,
    /// When the last burst had its turn, while the line is catching up.
    last_turn: Option<Instant>,
}

impl<T> DelayLine<T> {
    pub fn new() -> Self {
        Self { held: BTreeMap::new(), serial: 0, last_turn: None }
    }

    pub fn push(&mut self, due: Instant, uplink_time: Duration, burst: T) {
        self.serial += 1;
        self.held.insert((due, self.serial), (uplink_time, burst));
    }

    /// When the next burst may leave.
    pub fn deadline(&self) -> Option<Instant> {
        let (&(due, _), &(uplink_time, _)) = self.held.first_key_value()?;
        Some(self.last_turn.map_or(due, |last| due.max(last + uplink_time / CATCHING_UP)))
    }

    /// The next burst that may leave, and when it was due.
    pub fn pop(&mut self, now: Instant) -> Option<(Instant, T)> {
        if self.held.first_key_value().is_none_or(|(&(due, _), _)| due > now) {
            self.last_turn = None;
        }
        let turn = self.deadline().filter(|&turn| turn <= now)?;
        let ((due, _), (_, burst)) = self.held.pop_first()?;
        if self.last_turn.is_some() || now - due > LATE {
            let earliest = now.checked_sub(LONGEST_BURST / CATCHING_UP).unwrap_or(now);
            self.last_turn = Some(turn.max(earliest));
        }
        Some((due, burst))
    }
}

/// Decides the fate of one socket's packets.
pub(crate) struct Imitation {
    handle: Impairment,
    conditions: Conditions,
    now: Instant,
    uplink: Bottleneck,
    downlink: Bottleneck,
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
            uplink: Bottleneck::default(),
            downlink: Bottleneck::default(),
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
        self.uplink.spell_at(self.now).1 + self.conditions.delay + jitter
    }

    /// The time that so many bytes take of the uplink.
    pub fn uplink_time(&self, bytes: usize) -> Duration {
        self.conditions.mbit_s.map_or(Duration::ZERO, |mbit_s| time_for(bytes as f64, mbit_s))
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

    #[test]
    fn what_arrived_during_a_stall_meets_the_downlink_as_it_arrived() {
        // Ten sockets, read in turn, hold 0.2 s of packets that take 0.1 ms each.
        let admitted = |apart_micros: u64| {
            let mut host =
                imitation(Conditions { down_mbit_s: Some(120), ..Conditions::default() });
            let (start, each) = (host.now, 20_000 / apart_micros);
            let places = (0..10).flat_map(|socket| (0..each).map(move |nth| 10 * nth + socket));
            let times = places.map(|place| start + Duration::from_micros(place * apart_micros));
            times.filter_map(|at| Some(host.admit(1472, at)? - at)).collect::<Vec<_>>()
        };
        let waits = admitted(125);
        assert_eq!(waits.len(), 1600);
        assert!(waits.iter().all(|wait| wait.as_micros() <= 100));
        // Twice the rate still fills it.
        assert!((2000..=2502).contains(&admitted(50).len()), "{}", admitted(50).len());
    }

    /// Fills the uplink for ten minutes, whenever the process runs. Returns the most that left in one
    /// millisecond, in milliseconds of the uplink, and the longest that anything was overdue.
    fn burst_and_lateness(stall_ms: u64) -> (u32, Duration) {
        const MS: Duration = Duration::from_millis(1);
        let (mut line, mut rng) = (DelayLine::new(), SmallRng::seed_from_u64(1));
        let (mut now, mut burst, mut lateness) = (Instant::now(), 0, Duration::ZERO);
        for _ in 0..3000 {
            for _ in 0..rng.random_range(30..170) {
                line.push(now + 250 * MS, MS, ());
                let left = std::iter::from_fn(|| line.pop(now));
                let left = left.inspect(|(due, ())| lateness = lateness.max(now - *due));
                burst = burst.max(left.count() as u32);
                assert!(line.deadline().is_some_and(|next| next > now));
                now += MS;
            }
            now += Duration::from_millis(stall_ms).mul_f64(rng.random_range(0.3..1.7));
        }
        (burst, lateness)
    }

    #[test]
    fn a_stall_makes_no_burst_and_no_lasting_delay() {
        assert_eq!(burst_and_lateness(0), (1, Duration::ZERO));
        let (burst, lateness) = burst_and_lateness(100);
        assert!(burst <= 13 && lateness.as_millis() < 500, "{burst} {lateness:?}");
    }
}
