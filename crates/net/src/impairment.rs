//! An imitation of a bad network, beneath QUIC and the parity packets.

use crate::pacer::bytes_per_second;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::{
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
    /// The chance that a packet is lost, independently of all others.
    pub loss_percent: f64,
    /// A bottleneck that all the node's links share. It drops what its short queue cannot hold.
    pub mbit_s: Option<u32>,
    /// Drops everything, in both directions.
    pub cut_off: bool,
}

/// A handle on the conditions of a running node. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Impairment(Arc<Mutex<Conditions>>);

impl Impairment {
    /// Starts with these conditions.
    pub fn new(conditions: Conditions) -> Self {
        Self(Arc::new(Mutex::new(conditions)))
    }

    /// Replaces the conditions. Packets already delayed keep their time.
    pub fn set(&self, conditions: Conditions) {
        *self.0.lock() = conditions;
    }

    /// The present conditions.
    pub fn get(&self) -> Conditions {
        *self.0.lock()
    }
}

/// Decides the fate of one socket's packets.
pub(crate) struct Imitation {
    handle: Impairment,
    conditions: Conditions,
    now: Instant,
    bottleneck_free_at: Instant,
    rng: SmallRng,
}

impl Imitation {
    pub fn new(handle: Impairment, now: Instant) -> Self {
        let (conditions, rng) = (handle.get(), SmallRng::from_os_rng());
        Self { handle, conditions, now, bottleneck_free_at: now, rng }
    }

    /// Moves the clock on and picks up changed conditions.
    pub fn advance(&mut self, now: Instant) {
        (self.conditions, self.now) = (self.handle.get(), now);
        self.bottleneck_free_at = self.bottleneck_free_at.max(now);
    }

    pub fn is_cut_off(&self) -> bool {
        self.conditions.cut_off
    }

    /// Whether a packet of `len` bytes gets through.
    pub fn passes(&mut self, len: usize) -> bool {
        if let Some(mbit_s) = self.conditions.mbit_s {
            let rate = bytes_per_second(mbit_s.max(1));
            let queued = self.bottleneck_free_at - self.now;
            if queued > QUEUE_TIME && queued.as_secs_f64() * rate > QUEUE_BYTES {
                return false;
            }
            let bytes = (len + IPV4_AND_UDP_HEADERS) as f64;
            self.bottleneck_free_at += Duration::from_secs_f64(bytes / rate);
        }
        !self.is_cut_off() && self.rng.random::<f64>() * 100.0 >= self.conditions.loss_percent
    }

    /// When the burst of packets that just passed arrives.
    pub fn arrival(&mut self) -> Instant {
        let jitter = self.conditions.jitter.mul_f64(self.rng.random());
        self.bottleneck_free_at + self.conditions.delay + jitter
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

    #[test]
    fn loss_is_per_packet() {
        let mut lossy = imitation(Conditions { loss_percent: 5.0, ..Conditions::default() });
        let lost = (0..100_000).filter(|_| !lossy.passes(1472)).count();
        assert!((4_700..5_300).contains(&lost), "{lost}");
    }

    #[test]
    fn the_bottleneck_delays_and_then_drops() {
        let mut narrow = imitation(Conditions { mbit_s: Some(120), ..Conditions::default() });
        // 1,500 bytes take 0.1 ms.
        let passed = (0..10_000).filter(|_| narrow.passes(1472)).count();
        assert!((500..=502).contains(&passed), "{passed}");
        assert_eq!((narrow.arrival() - narrow.now).as_millis(), 50);
    }
}
