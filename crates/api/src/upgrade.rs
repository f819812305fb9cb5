//! Staging and approving the next release.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::Manifest;
use tidewater_protocol::membership::Finding;
use utoipa::ToSchema;

/// The release that a node runs, and the next.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct UpgradeStatus {
    /// The number of the release that this node runs.
    pub release: u32,
    /// The release that is approved, or else staged here, or else by the most members.
    #[schema(value_type = Option<ManifestForm>)]
    pub next: Option<Manifest>,
    /// Whether this node has staged and checked it.
    pub staged_here: bool,
    /// Whether it has yet to check what its folder has staged, as after a start.
    pub is_checking: bool,
    /// What the staged release's last check said although it passed, or why it came to no verdict.
    pub check_said: Option<String>,
    /// The members that have staged it, as the ledger has them.
    pub staged: Vec<String>,
    /// Those that have staged its number with another rulebook.
    pub other_rulebook: Vec<String>,
    /// The rest.
    pub not_staged: Vec<String>,
    /// How many must pass its test run: as approved, or else by default.
    pub need: usize,
    /// Why this node has ended its staging by itself, since it started.
    pub unstaged_because: Option<String>,
    /// The approval that a quorum has given, or else this bank or more than t members. Failing those, the last to end.
    pub approval: Option<UpgradeApproval>,
}

/// A release.
#[derive(ToSchema)]
#[schema(as = Manifest)]
#[expect(dead_code, reason = "it only describes the JSON")]
pub struct ManifestForm {
    /// Its number.
    release: u32,
    /// The digest of its rules.
    rulebook: String,
    /// Its first version.
    version: String,
    /// The oldest release whose filers it serves.
    clients_from: u32,
}

/// An approved upgrade, and how it has gone.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UpgradeApproval {
    /// The time of its test run, in seconds since the Unix epoch.
    pub at_unix_s: u64,
    /// Whether the old release goes on even if that passes.
    pub test_only: bool,
    /// How far it has come.
    pub state: UpgradeState,
    /// The members whose approvals stand.
    pub approved_by: Vec<String>,
    /// Each member's word on its test run: `passed`, `exited`, `unlinked`, `no-result` or `interrupted`.
    #[schema(value_type = BTreeMap<String, String>)]
    pub findings: BTreeMap<String, Finding>,
    /// The sessions that are in the way, or were when it lapsed.
    pub sessions: Vec<String>,
    /// What now keeps members from voting for the switch, each in a sentence with its remedy.
    #[serde(default)]
    pub obstacles: Vec<String>,
}

/// How far an upgrade has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum UpgradeState {
    /// It awaits a quorum, its time, its test run or the sessions in the way.
    Pending,
    /// It can no longer be called off.
    Chosen,
    /// Its test run has passed, and no more was approved.
    Passed,
    /// Too few members passed, so the old release goes on.
    Failed,
    /// Its approvals were withdrawn or ran out, so the old release goes on.
    Lapsed,
}

/// A release to stage.
#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StagingRequest {
    /// Its number.
    pub release: u32,
}

/// An upgrade to approve. A quorum must approve exactly the same.
#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UpgradeRequest {
    /// The number of the release, which this bank has staged.
    pub release: u32,
    /// The time of the test run, in seconds since the Unix epoch.
    pub at_unix_s: u64,
    /// How many members must pass it: at least a quorum, and by default n less a third of t.
    pub need: Option<usize>,
    /// Go on with the old release even if it passes.
    #[serde(default)]
    pub test_only: bool,
    /// Take a time that is near a cut-off of one of this bank's series.
    #[serde(default)]
    pub force: bool,
}
