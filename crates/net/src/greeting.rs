//! The first thing that each end says on a link: its clock and its release.

use std::time::Duration;

pub(crate) const LEN: usize = 32;

pub(crate) struct Greeting {
    unix_ms: i64,
    pub release: String,
}

impl Greeting {
    /// The time, and then the release padded with zeros.
    pub fn ours() -> Vec<u8> {
        let mut bytes = [&unix_ms().to_le_bytes(), env!("CARGO_PKG_VERSION").as_bytes()].concat();
        bytes.resize(LEN, 0);
        bytes
    }

    pub fn parse(bytes: &[u8; LEN]) -> Self {
        let (time, release) = bytes.split_first_chunk().expect("room for the time");
        // The peer wrote this, and an operator's terminal will show it.
        let plain = release.iter().filter(|c| c.is_ascii_alphanumeric() || b".-+".contains(c));
        Self {
            unix_ms: i64::from_le_bytes(*time),
            release: plain.map(|&c| char::from(c)).collect(),
        }
    }

    /// How far the peer's clock is ahead of ours, if the greeting has just come.
    pub fn skew_ms(&self, round_trip: Duration) -> i64 {
        self.unix_ms.saturating_add(round_trip.as_millis() as i64 / 2).saturating_sub(unix_ms())
    }
}

fn unix_ms() -> i64 {
    tidewater_clock::unix_ms() as i64
}
