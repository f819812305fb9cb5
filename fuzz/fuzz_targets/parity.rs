//! The frames beneath QUIC, which are the only bytes that a node reads before it knows the sender.

#![no_main]

use libfuzzer_sys::fuzz_target;
use std::time::{Duration, Instant};
use tidewater_fuzz::Script;

// The module is private to its crate, and needs only `rate::Least` from it.
#[path = "../../crates/net/src/parity/mod.rs"]
#[allow(dead_code, unused_imports, reason = "only the receiving half is fuzzed")]
mod parity;
#[path = "../../crates/net/src/rate/least.rs"]
#[allow(dead_code, reason = "the parity module uses only a part of it")]
mod rate;

fuzz_target!(|data: &[u8]| {
    let (mut script, mut receiver) = (Script(data), parity::Receiver::default());
    let (mut now, mut packets) = (Instant::now(), Vec::new());
    while let Some(padding) = script.step(256) {
        // Padding makes datagrams of every size, up to past the longest frame.
        let mut datagram = script.bytes().to_vec();
        datagram.resize(datagram.len() + padding * padding / 3, 0xA5);
        if let Some((frame, shard)) = parity::Frame::parse(&datagram) {
            receiver.take(now, now, frame, shard, &mut packets);
        }
        now += Duration::from_millis(script.below(64) as u64);
        receiver.expire(now, &mut packets);
        assert!(receiver.deadline().is_none_or(|deadline| deadline > now));
        assert!(packets.drain(..).all(|packet| packet.len() <= parity::MAX_PACKET));
    }
});
