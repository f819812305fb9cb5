//! The public record of a founding.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Digest, Party, Roster, Signature};

/// Proof that a quorum of a roster's members has agreed on its coin key, and so can run its log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    /// The digests of the t+1 dealings that add up to the key, by dealer.
    pub(crate) dealings: BTreeMap<Party, Digest>,
    pub(crate) signatures: BTreeMap<Party, Signature>,
}

impl Charter {
    /// What the members sign. It is also the name of the roster's log.
    pub(crate) fn digest(&self) -> Digest {
        Digest::of("tidewater 1 charter", &self.dealings)
    }

    /// Whether a quorum of `roster` signed it.
    pub fn is_valid(&self, roster: &Roster) -> bool {
        let digest = self.digest();
        let mut signatures = self.signatures.iter();
        signatures.len() == roster.committee().quorum()
            && signatures.all(|(party, signature)| roster.verify(*party, digest, signature))
    }
}
