//! Counts the sources that come, and the gaps between them, without waiting for parity.

use serde::{Deserialize, Serialize};

/// What a receiver has seen of the sources before some one. The counts wrap.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sightings {
    /// The serial number of that source.
    pub end: u32,
    /// Those that came by themselves.
    pub sources: u32,
    /// The runs of missing ones that are too long for chance.
    pub gaps: u32,
}
