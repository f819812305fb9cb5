//! The members' approvals of a successor roster, as the epoch's part of the ledger has them.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Committee, Digest, Party, PartySet, Revision};

/// What a quorum must approve alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// The next roster's fingerprint.
    pub successor: Digest,
    /// The time of the change, in seconds since the Unix epoch, if it names one.
    pub at: Option<u64>,
}

/// How far a member's node has come with the change that its bank approves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// It has seen no charter of the successor, or no running quorum.
    Approved,
    /// The successor could serve. Sessions with a cut-off after the time should wait for it.
    Founded,
    /// The time is near, so sessions with a manual cut-off should wait too.
    Near,
    /// The time has come, or the change names none.
    Ready,
}

/// One bank's standing decision on the roster, with what its node has said of it since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approval {
    /// The decision's revision.
    pub revision: Revision,
    /// What it approves.
    pub change: Change,
    /// Unless it names a time, it lapses once this many sessions have been sealed in the epoch.
    pub until: u64,
    /// The node's last word.
    pub stage: Stage,
    /// How many such words the ledger has taken.
    pub serial: u64,
}

/// Each party's standing approval.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Approvals(pub(super) BTreeMap<Party, Approval>);

impl Approval {
    /// Whether it counts no more, now that so many sessions are sealed.
    pub(super) fn has_lapsed(&self, sealed: u64) -> bool {
        self.change.at.is_none() && self.until <= sealed
    }
}

impl Approvals {
    /// A party's standing approval.
    pub fn of(&self, party: Party) -> Option<Approval> {
        self.0.get(&party).copied()
    }

    /// The parties that have come at least this far with a change.
    pub fn voters(&self, change: Change, stage: Stage) -> PartySet {
        self.at(stage).filter(|(_, own)| *own == change).map(|(party, _)| party).collect()
    }

    /// The change with which a quorum has come that far, if any.
    pub(super) fn of_quorum(&self, committee: Committee, stage: Stage) -> Option<Change> {
        // At most t parties are outside a quorum, so its change is among those of any t+1.
        let mut candidates = self.at(stage).take(committee.t() + 1).map(|(_, change)| change);
        candidates.find(|change| self.voters(*change, stage).len() >= committee.quorum())
    }

    fn at(&self, stage: Stage) -> impl Iterator<Item = (Party, Change)> {
        let so_far = self.0.iter().filter(move |(_, own)| own.stage >= stage);
        so_far.map(|(party, own)| (*party, own.change))
    }
}
