//! The first thing that each end says on a link: its clock, its run and its release.

use crate::twin::RunId;

pub(crate) const LEN: usize = 40;

pub(crate) struct Greeting {
    pub unix_ms: i64,
    pub run: RunId,
    pub release: String,
}

impl Greeting {
    /// The time, the run, and then the release padded with zeros.
    pub fn ours(run: RunId) -> Vec<u8> {
        let mut bytes =
            [&unix_ms().to_le_bytes(), &run.0, env!("CARGO_PKG_VERSION").as_bytes()].concat();
        bytes.resize(LEN, 0);
        bytes
    }

    pub fn parse(bytes: &[u8; LEN]) -> Self {
        let (time, rest) = bytes.split_first_chunk().expect("room for the time");
        let (run, release) = rest.split_first_chunk().expect("room for the run");
        // The peer wrote this, and an operator's terminal will show it.
        let plain = release.iter().filter(|c| c.is_ascii_alphanumeric() || b".-+".contains(c));
        Self {
            unix_ms: i64::from_le_bytes(*time),
            run: RunId(*run),
            release: plain.map(|&c| char::from(c)).collect(),
        }
    }
}

/// The time, as it travels.
pub(crate) fn unix_ms() -> i64 {
    tidewater_clock::unix_ms() as i64
}
