//! Membership: ending an epoch, and starting the next under another roster or release.
//!
//! **Guarantee.** At most one successor is chosen, and only while a quorum's approvals of it stand,
//! it is founded, and no open session holds a receipt. Until then sessions go on. The old roster
//! opens no session once it has chosen, and signs the change only after its last result. The next
//! ledger starts from the [`Lasting`](crate::ledger::Lasting) state that this names. No timer voids a receipt.
//!
//! **Source.** Reconfiguration by stopping one replicated state machine and starting another.
//!
//! **Departures.** The next machine is made ready before this one stops. The ledger does not check
//! that: a member votes only once its node has seen the successor's charter, and one that stays only
//! while it is linked to a quorum of the successor. A quorum of votes includes an honest one that stays.
//! Another release cannot be made ready beside this one. So it is chosen only once enough members say that
//! it has passed a test run, which to this ledger is a restart of theirs.
//!
//! Only a roster's own members hold its results. So each member says in the log when it has those
//! of all earlier rosters and all records, newcomers too, or approves a successor without them.
//! Nobody votes for a successor that drops a member of an earlier roster and keeps fewer than 2t+1
//! of them, until each that it keeps has said so. A silent member can still be dropped. It then
//! fetches the results that it lacks from those that stay, with no log, since the transfer names
//! the last verdict.

mod endings;
mod freeze;
mod gate;
mod library;
mod rules;
mod start;
mod state;
mod task;
#[cfg(test)]
mod tests;
mod upgrades;

pub use crate::limits::LAPSE;
pub(crate) use endings::Endings;
pub(crate) use freeze::freezes_bases;
pub use gate::{Obstacle, PATIENCE_S};
pub use library::{Library, Readers};
pub use rules::Vote;
pub use start::STATES;
pub(crate) use start::Start;
pub use state::{Approval, Approvals, Change, Finding, Stage, TestEnd, TestRun};
pub use task::LEAD_S;
pub(crate) use task::Membership;
pub use upgrades::{UpgradeProgress, Upgrades};

use crate::{Attested, EpochChange};
use serde::{Deserialize, Serialize};
use tidewater_base::{Digest, PartySet};

/// Something that a party can ask for in a change of roster.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Request {
    /// A signature on the transfer to the successor roster.
    Transfer,
    /// The lasting state that this epoch starts from.
    State,
}

/// What the driver says of the roster that the bank approves.
#[derive(Clone, Copy, Debug)]
pub enum Command {
    /// The node has checked this roster's charter, and sees no sign that it lacks a running quorum. An
    /// approval counts only after that.
    Founded(Digest),
    /// Fewer than a quorum of this roster run. The vote is taken back until it is `Founded` again.
    Unready(Digest),
    /// How the node's test run went, under the approval with this digest.
    Tested(Digest, Finding),
}

/// A change of roster, as one party sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    /// The fingerprint of the new roster.
    pub successor: Digest,
    /// The time that the change names, in seconds since the Unix epoch.
    pub at: Option<u64>,
    /// Whether it is to another release, of which [`Upgrades`] says more.
    pub is_upgrade: bool,
    /// How far the change has come.
    pub stage: HandoverPhase,
    /// The parties whose votes for it stand.
    pub votes: PartySet,
    /// The parties that may still need other members for the results of earlier rosters.
    pub behind: PartySet,
    /// The open sessions that it waits for.
    pub sessions: Vec<String>,
}

/// How far a change of roster has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HandoverPhase {
    /// This bank has approved it, and its node has seen no charter of it, or no running quorum.
    Founding,
    /// This bank votes for it, and awaits a quorum, the time or the open sessions.
    Proposed,
    /// This bank has taken its approval back, and the log has yet to order that.
    Withdrawing,
    /// The ledger has chosen it for good. The sealed sessions finish first.
    Chosen,
    /// A quorum has signed the change, and every result before it is delivered here.
    Certified(Box<Attested<EpochChange>>),
}
