//! An annex as the ledger has it.

use crate::LotId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_algebra::ring::Extent;
use tidewater_base::{Party, PartySet, PublicKey};
use tidewater_evidence::NamedPart;
use tidewater_program::PartLayout;
use tidewater_sharing::{blob::Root, pad};

/// What the ledger needs to know of a reader that has outputs of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartTerms {
    /// The reader's exchange key.
    pub reader: PublicKey,
    /// The pad that its outputs need.
    pub pad: Vec<Extent>,
}

impl From<&PartLayout> for PartTerms {
    fn from(layout: &PartLayout) -> Self {
        Self { reader: layout.reader.key.exchange, pad: pad::needed(&layout.columns) }
    }
}

/// Names all that an annex holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// In the order of the terms.
    pub parts: Vec<NamedPart>,
    /// The blob of z: the kept arrays under their masks.
    pub kept: Option<Root>,
}

/// How the wait for a session's annex ends.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Annex {
    /// What a quorum has saved, or nothing if a quorum has forgotten it. That is final.
    pub fixed: Option<Contents>,
    /// Who had saved it by then.
    pub holders: PartySet,
    /// Who votes to forget it.
    pub forgets: PartySet,
    /// Whether there was no room for the kept arrays, so that it leaves them out.
    pub is_denied: bool,
}

/// The part of an annex that goes with its attempt.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AnnexAttempt {
    /// The pad lots of all readers, oldest first.
    pub lots: Vec<LotId>,
    /// The mask lot of the kept arrays, until it is their base's.
    pub mask: Option<LotId>,
    /// What each member says that it has saved.
    pub saved: BTreeMap<Party, Contents>,
    /// When they did, in seconds since the Unix epoch.
    pub times: Vec<u64>,
}
