//! Releases of Tidewater, and the steps between them.

use crate::Digest;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use std::fmt;

/// What a node must share with its peers, and with whatever wrote its stores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Release {
    /// Counts the releases from 1. A data folder only ever goes to a higher one.
    pub number: u32,
    /// The digest of its rules. The first two releases did not record theirs.
    pub rulebook: Digest,
}

impl Release {
    /// The number of the first release whose ledger can choose the next. Earlier ones end on a flag day.
    pub const FIRST_TO_STAGE: u32 = 5;
}

/// What every build of a release says of itself. An earlier release reads it, so its JSON may only gain fields.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The release's number.
    pub release: u32,
    /// The digest of its rules.
    pub rulebook: Digest,
    /// The release's first version.
    pub version: Version,
    /// The oldest release whose filers and other clients it serves.
    pub clients_from: u32,
}

/// A version, which text has as `0.4.0`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Version(pub [u32; 3]);

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(f, "{major}.{minor}.{patch}")
    }
}

impl Serialize for Version {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
    }
}

impl<'de> Deserialize<'de> for Version {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if !from.is_human_readable() {
            return Deserialize::deserialize(from).map(Self);
        }
        let text = String::deserialize(from)?;
        let parts: Option<Vec<u32>> = text.splitn(4, '.').map(|part| part.parse().ok()).collect();
        let parts = parts.and_then(|parts| parts.try_into().ok());
        parts.map(Self).ok_or_else(|| D::Error::custom("a version is three numbers"))
    }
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

    /// Whether the old roster's ledger chose it, and left its lasting state to the new one.
    pub fn is_staged(self) -> bool {
        self.from >= Release::FIRST_TO_STAGE
    }
}
