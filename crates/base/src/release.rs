//! Releases of Tidewater, and the steps between them.

use crate::Digest;
use serde::{Deserialize, Serialize};

/// What a node must share with its peers, and with whatever wrote its stores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Release {
    /// Counts the releases from 1. A data folder only ever goes to a higher one.
    pub number: u32,
    /// The digest of its rules. The first two releases did not record theirs.
    pub rulebook: Digest,
}

/// A roster's step from one release to a later one, by their numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upgrade {
    /// The release that the old roster served under. It decides how that roster's results are read.
    pub from: u32,
    /// The release that the new roster serves under.
    pub to: u32,
}

impl Upgrade {
    /// The only step that the second release knew. Its fingerprints and files do not name it.
    pub const FIRST: Self = Self { from: 1, to: 2 };
}
