//! The public record of a founding.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Digest, Party, Roster, Signature};
use tidewater_log::coin::Outline;

/// What a founding is for. Nothing of a founding for one purpose counts in one for the other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Purpose {
    /// The founding makes the key of the roster's log.
    #[default]
    Service,
    /// The founding makes a key for a roster that does not serve yet, which counts only if the old
    /// ledger takes it.
    ///
    /// A node that loses its disk meanwhile catches up under the old roster, and knows nothing of this
    /// one. So any number of members can forget a rehearsal, and there may be several charters of one.
    Rehearsal,
}

/// Proof that a quorum of a roster's members has agreed on its coin key, and so can run its log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    pub(crate) purpose: Purpose,
    /// The digests of the t+1 dealings that add up to the key, by dealer.
    pub(crate) dealings: BTreeMap<Party, Digest>,
    pub(crate) signatures: BTreeMap<Party, Signature>,
}

impl Charter {
    /// What the members sign. It is also the name of the roster's log.
    pub(crate) fn digest(&self) -> Digest {
        Digest::of("tidewater 1 charter", &(self.purpose, &self.dealings))
    }

    /// What names its dealings, if it is of the roster with this fingerprint.
    pub fn outline(&self, roster: Digest) -> Outline {
        Outline { roster, dealings: self.dealings.values().copied().collect() }
    }

    /// Whether a quorum of `roster` signed it.
    pub fn is_valid(&self, roster: &Roster) -> bool {
        let digest = self.digest();
        let mut signatures = self.signatures.iter();
        signatures.len() == roster.committee().quorum()
            && signatures.all(|(party, signature)| roster.verify(*party, digest, signature))
    }
}
