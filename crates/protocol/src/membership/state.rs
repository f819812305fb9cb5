//! The members' approvals of a successor roster, as the ledger has them.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Committee, Digest, Party, PartySet};

/// One party's approval of a successor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approval {
    /// The successor's fingerprint.
    pub successor: Digest,
    /// It lapses once this many sessions have been sealed under the roster in service.
    pub until: u64,
}

/// Each party's standing approval, and the least serial number of its next word.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Approvals(pub(super) BTreeMap<Party, (u64, Option<Approval>)>);

impl Approvals {
    /// The least serial number of a party's next word, and its standing approval.
    pub fn of(&self, party: Party) -> (u64, Option<Approval>) {
        self.0.get(&party).copied().unwrap_or_default()
    }

    /// The parties that approve a roster.
    pub fn voters(&self, successor: Digest) -> PartySet {
        self.standing().filter(|(_, of)| *of == successor).map(|(party, _)| party).collect()
    }

    /// The roster that a quorum approves, if any.
    pub(super) fn choice(&self, committee: Committee) -> Option<Digest> {
        // At most t parties are outside a quorum, so its choice is among that of any t+1.
        let mut candidates = self.standing().take(committee.t() + 1).map(|(_, roster)| roster);
        candidates.find(|roster| self.voters(*roster).len() >= committee.quorum())
    }

    fn standing(&self) -> impl Iterator<Item = (Party, Digest)> {
        self.0.iter().filter_map(|(party, (_, own))| Some((*party, own.as_ref()?.successor)))
    }
}
