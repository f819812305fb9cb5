//! The members' approvals of a successor roster, as the epoch's part of the ledger has them.

use crate::{IdMark, decisions::UpgradeTerms};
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
    /// The next roster's release, if that is another.
    pub upgrade: Option<UpgradeTerms>,
}

impl Change {
    /// A change of roster within one release.
    pub const fn to(successor: Digest, at: Option<u64>) -> Self {
        Self { successor, at, upgrade: None }
    }

    /// What a test run is bound to. It covers the roster in service, as the successor's fingerprint does.
    pub fn digest(&self) -> Digest {
        Digest::of("tidewater 1 approved change", self)
    }
}

/// How one member's test run of a release went.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Finding {
    /// The test run had every result.
    Passed,
    /// The new binary did not start, or ended early.
    Exited,
    /// The test run never served with a quorum.
    Unlinked,
    /// The test run served with a quorum, and had no result in time.
    NoResult,
    /// The node was stopped meanwhile, or it has unstaged or replaced that binary.
    Interrupted,
}

/// An upgrade that a quorum has approved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TestRun {
    /// The approval.
    pub change: Change,
    /// Each member's first word on it.
    pub findings: BTreeMap<Party, Finding>,
    /// Why the old release goes on, once it does.
    pub end: Option<TestEnd>,
}

/// Why an approved upgrade is not chosen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TestEnd {
    /// Enough members passed, and only a test was approved.
    Passed,
    /// Too few can still pass.
    Failed,
    /// A quorum's approvals stand no more. These sessions were in the way then.
    Lapsed(Vec<String>),
}

impl TestRun {
    /// The members that passed.
    pub fn passed(&self) -> PartySet {
        self.findings.iter().filter(|(_, it)| **it == Finding::Passed).map(|(by, _)| *by).collect()
    }

    /// The members that reported anything but a pass.
    pub fn failed(&self) -> PartySet {
        self.findings.keys().copied().collect::<PartySet>() - self.passed()
    }
}

/// How far a member's node has come with the change that its bank approves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// The node has seen no charter of the successor, or no running quorum.
    Approved,
    /// The successor could serve. Sessions with a cut-off after the time should wait for it.
    Founded,
    /// Any time that it names is near, so sessions with a manual cut-off should wait too. If it names none,
    /// no session has waited for too long.
    Near,
    /// Any time that the approval names has come, and nothing else is in the way.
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
    /// The sessions from this one on have opened since the node came to [`Stage::Near`].
    pub near_since: IdMark,
    /// Whether such sessions alone have been in the way. Later ones then wait, although the change names no time.
    pub is_put_off: bool,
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

    pub(super) fn at(&self, stage: Stage) -> impl Iterator<Item = (Party, Change)> {
        let so_far = self.0.iter().filter(move |(_, own)| own.stage >= stage);
        so_far.map(|(party, own)| (*party, own.change))
    }
}
