//! Changes of roster.

use super::RosterFile;
use serde::{Deserialize, Serialize};
use tidewater_base::{Card, Digest, PartySet, Roster};
use tidewater_protocol::{AnyTransfer, Attested};
use utoipa::ToSchema;

/// A roster, with the proof that its predecessor handed over to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = Term)]
pub struct Epoch {
    /// The roster.
    pub roster: RosterFile,
    /// The predecessor's signatures. The first roster that a node knows of has none.
    #[schema(value_type = Option<super::SuccessionForm>)]
    pub succession: Option<Attested<AnyTransfer>>,
}

/// A change of roster that is under way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HandoverStatus {
    /// The fingerprint of the new roster.
    #[schema(value_type = String)]
    pub successor: Digest,
    /// The time that its file names, in seconds since the Unix epoch.
    pub at_unix_s: Option<u64>,
    /// How far the change has come.
    pub stage: HandoverStage,
    /// The members that it waits for: of the new roster while `founding`, and then of the old.
    pub waiting_for: Vec<String>,
    /// The open sessions that must first be sealed or cancelled, as they hold receipts or were extended.
    pub sessions: Vec<String>,
    /// The members that have approved this roster for another time, or with none. Their approvals do not count for this one.
    #[serde(default)]
    pub other_times: Vec<String>,
}

/// How far a change of roster has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum HandoverStage {
    /// This bank has approved it, and a quorum of its members has yet to run and make its key.
    /// Or a quorum has yet to store its copies of old results, of whose holders too few would stay.
    Founding,
    /// This bank has voted for it, and awaits a quorum, the time or the open sessions.
    Proposed,
    /// This bank has withdrawn its approval, and the log has yet to order that.
    Withdrawing,
    /// It can no longer be called off. The sealed sessions finish first.
    Chosen,
    /// This node lacks the file of a roster that its bank has approved or a quorum has signed. Approve it here.
    NeedsRoster,
    /// It would end nights that were not kept when this bank approved it. Approve it again, with `forget_kept` and a higher revision.
    NeedsConsent,
    /// Too few members have room for the copies of old results that it calls for. Give them disk, or discard those.
    NeedsRoom,
    /// A quorum has signed it. Those that leave get its last results, and those that stay learn of it.
    Certified,
    /// This node has the new roster, and awaits the proof that the old one has handed over.
    Incoming,
    /// This bank is not in the roster in service. Its node only serves what it has.
    Left,
}

/// What a new roster changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RosterChange {
    /// Its fingerprint.
    #[schema(value_type = String)]
    pub successor: Digest,
    /// Members that join.
    pub added: Vec<String>,
    /// Members that leave.
    pub removed: Vec<String>,
    /// Members with a new key or address.
    pub changed: Vec<String>,
    /// Whether this bank holds a key of the new roster. If not, its node is read-only from the handover on.
    pub stays: bool,
    /// The open sessions that must first be sealed or cancelled, as they hold receipts or were extended.
    pub sessions: Vec<String>,
    /// The kept nights that the change ends, as its members are others.
    #[serde(default)]
    pub forgets: Vec<String>,
    /// This bank's orders and approved sessions whose jobs cannot run with the new members, each with the cause.
    #[serde(default)]
    pub stops: Vec<String>,
}

/// Checks that each roster was handed over to by the one before it, and returns their fingerprints.
///
/// Each fingerprint covers its predecessor's, so whoever trusts one of them can trust them all.
pub fn verify_lineage(epochs: &[Epoch]) -> Result<Vec<Digest>, String> {
    let rosters: Vec<_> =
        epochs.iter().map(|epoch| epoch.roster.roster()).collect::<Result<_, _>>()?;
    for ((old, new), epoch) in rosters.iter().zip(rosters.iter().skip(1)).zip(epochs.iter().skip(1))
    {
        let succession = epoch.succession.as_ref().ok_or("a roster lacks its succession")?;
        succession.verify(old).map_err(|cause| format!("the succession is invalid: {cause}"))?;
        if new.predecessor() != Some(old.id()) || succession.statement.successor() != new.id() {
            return Err(format!("roster {} did not hand over to roster {}", old.id(), new.id()));
        }
    }
    Ok(rosters.iter().map(|roster| roster.id()).collect())
}

/// The parties of `current` that `next` has a card for. They go by name, so all may rotate keys at once.
pub fn stayers(current: &Roster, next: &Roster) -> PartySet {
    let stays = |card: &Card| next.cards().iter().any(|new| new.name == card.name);
    (0..current.cards().len()).filter(|party| stays(&current.cards()[*party])).collect()
}

/// Checks that 2t+1 members stay. Only they pass the succession and the old results on, and so any
/// quorum that signs for the change includes an honest one of them, which has every result.
pub fn check_stayers(current: &Roster, next: &Roster) -> Result<(), String> {
    let committee = current.committee();
    let (kept, needed) = (stayers(current, next).len(), 2 * committee.t() + 1);
    if kept >= needed {
        return Ok(());
    }
    Err(format!(
        "the new roster keeps {kept} of the {} present members, and {needed} must stay to carry the \
         handover and the old results; remove at most {} in each change",
        committee.n,
        committee.n - needed
    ))
}
