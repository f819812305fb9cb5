//! The end of an epoch: one roster under one release.

use crate::{Attested, Bequest, Statement, Succession};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidewater_base::{Digest, Manifest, Version};

/// An epoch ends, and says what the next one starts from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EpochChange {
    /// The fingerprint of the next epoch's roster.
    pub successor: Digest,
    /// The number of the release that the next epoch runs.
    pub release: u32,
    /// The digest of that release's rules.
    pub rulebook: Digest,
    /// That release's first version.
    pub version: Version,
    /// The oldest release whose clients it serves.
    pub clients_from: u32,
    /// The digest of this epoch's last verdict, or its fingerprint if it has none.
    pub last: Digest,
    /// The digest of the encoded lasting state.
    pub state: Digest,
    /// The state's length, which bounds what a peer can make a node hold while it fetches that.
    pub state_bytes: u64,
}

impl EpochChange {
    /// The release that the next epoch runs.
    pub fn manifest(&self) -> Manifest {
        let Self { release, rulebook, version, clients_from, .. } = *self;
        Manifest { release, rulebook, version, clients_from }
    }
}

impl Statement for EpochChange {
    const DOMAIN: &'static str = "tidewater 1 epoch change";
}

/// What a quorum has signed to end its roster, under any release.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AnyTransfer {
    /// The end of a roster that one of the first four releases ran.
    Earlier(Bequest),
    /// The end of an epoch.
    Epoch(EpochChange),
}

/// JSON has the bare statement, as the histories that banks have saved do.
#[derive(Serialize, Deserialize)]
#[serde(remote = "AnyTransfer", untagged)]
enum InText {
    Epoch(EpochChange),
    Earlier(Bequest),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "AnyTransfer", rename = "AnyTransfer")]
enum InBytes {
    Earlier(Bequest),
    Epoch(EpochChange),
}

impl Serialize for AnyTransfer {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            InText::serialize(self, to)
        } else {
            InBytes::serialize(self, to)
        }
    }
}

impl<'de> Deserialize<'de> for AnyTransfer {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            InText::deserialize(from)
        } else {
            InBytes::deserialize(from)
        }
    }
}

impl AnyTransfer {
    /// The fingerprint of the next roster.
    pub fn successor(&self) -> Digest {
        match self {
            Self::Earlier(own) => own.successor,
            Self::Epoch(own) => own.successor,
        }
    }

    /// The digest of the old roster's last verdict, or its fingerprint if it has none.
    pub fn last(&self) -> Digest {
        match self {
            Self::Earlier(own) => own.last,
            Self::Epoch(own) => own.last,
        }
    }
}

impl Statement for AnyTransfer {
    const DOMAIN: &'static str = EpochChange::DOMAIN;

    fn digest(&self) -> Digest {
        match self {
            Self::Earlier(own) => own.digest(),
            Self::Epoch(own) => own.digest(),
        }
    }
}

impl From<Attested<EpochChange>> for Attested<AnyTransfer> {
    fn from(Attested { format, roster, statement, signatures }: Attested<EpochChange>) -> Self {
        Self { format, roster, statement: AnyTransfer::Epoch(statement), signatures }
    }
}

impl From<Attested<Bequest>> for Attested<AnyTransfer> {
    fn from(Attested { format, roster, statement, signatures }: Attested<Bequest>) -> Self {
        Self { format, roster, statement: AnyTransfer::Earlier(statement), signatures }
    }
}

impl From<Succession> for Attested<AnyTransfer> {
    fn from(signed: Succession) -> Self {
        Attested::<Bequest>::from(signed).into()
    }
}
