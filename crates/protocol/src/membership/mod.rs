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
//! Only a roster's own members see its results. So nobody votes for a successor that leaves few of them,
//! until a quorum has its [copies](crate::records::Copied). A silent member can still be dropped.
//! It then fetches the results that it lacks from those that stay, with no log, since the
//! transfer names the last verdict.

mod coin;
mod endings;
mod freeze;
mod gate;
mod holding;
mod keys;
mod library;
mod rules;
mod start;
mod state;
mod task;
#[cfg(test)]
mod tests;
mod upgrades;

pub use crate::limits::LAPSE;
pub use coin::{CoinVote, NextCoin};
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
use tidewater_log::coin::{Dealt, Outline};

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

/// A key that the driver knows to be sound. It tells of each again after a start.
pub enum Key {
    /// The key of this roster's log.
    Present(Dealt),
    /// The key of the rehearsal which this member holds.
    Rehearsed(Dealt),
    /// The key of a charter which a peer has shown.
    Shown(Outline),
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
    /// Whether the driver has said since the start that the new roster could serve.
    pub is_confirmed: bool,
    /// The parties whose votes for it stand.
    pub votes: PartySet,
    /// The parties that approve the same roster for another time, or with none.
    pub other_times: PartySet,
    /// Whether the bank's approval says that it may end the kept nights.
    pub may_forget: bool,
    /// How far this bank has come with the copies that it calls for.
    pub copies: Copies,
    /// The open sessions that it waits for.
    pub sessions: Vec<String>,
}

/// How far a bank has come with the copies that a change of roster calls for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Copies {
    /// The copies are being made, or sent.
    Pending,
    /// A quorum would have them, if these members had the room.
    NeedRoom(PartySet),
    /// A quorum has them.
    Kept,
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
