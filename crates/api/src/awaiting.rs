//! What other members have approved, and this bank has not.

use super::{Confirmation, Difference};
use serde::{Deserialize, Serialize};
use tidewater_base::{Card, Digest, Roster};
use utoipa::ToSchema;

/// All that awaits this bank's vote or attention.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Proposals {
    /// How many members' votes each needs.
    pub quorum: usize,
    /// The sessions' terms: first those that are open, and then by their votes.
    pub terms: Vec<ProposedTerms>,
    /// The standing terms that others' orders name, and this bank's does not.
    pub orders: Vec<ProposedOrder>,
    /// The publications that wait for reviews, and lack this bank's.
    pub publications: Vec<UnreviewedPublication>,
    /// The rosters, by their votes.
    pub rosters: Vec<ProposedRoster>,
    /// The upgrades, likewise.
    pub upgrades: Vec<ProposedUpgrade>,
    /// As in the status.
    pub timetables: Vec<OtherTimetable>,
    /// Likewise.
    pub warnings: Vec<String>,
    /// The changes that wait for a second person of this bank.
    pub confirmations: Vec<Confirmation>,
}

/// The part of that which every token may see.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Awaiting {
    /// The rosters that others have approved and this bank has not.
    pub rosters: Vec<ProposedRoster>,
    /// Likewise the upgrades.
    pub upgrades: Vec<ProposedUpgrade>,
    /// The timetables in which more members than can be faulty differ from this bank's orders.
    pub timetables: Vec<OtherTimetable>,
    /// A sentence for each of those, and for each roster that would take this bank's key away.
    pub warnings: Vec<String>,
}

/// A session's terms that others have approved.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct ProposedTerms {
    /// The session's name.
    pub name: String,
    /// The digest of the terms.
    #[schema(value_type = String)]
    pub proposal: Digest,
    /// When inputs close, in seconds since the Unix epoch, unless the cut-off is manual.
    pub cutoff_unix_s: Option<u64>,
    /// Whether a quorum has approved them.
    pub opened: bool,
    /// If not, who has.
    pub approved_by: Vec<String>,
    /// The revision that an approval needs, if this bank has decided on that name before.
    #[serde(default)]
    pub revision: Option<u64>,
    /// What they reveal and cost.
    pub explanation: Option<String>,
    /// Their likely slips.
    pub warnings: Vec<String>,
    /// What they are compared with: this bank's own terms of that name, or else last night's.
    pub compared_with: Option<String>,
    /// How they differ from that.
    pub differences: Vec<Difference>,
    /// Why this bank's policy forbids them, if it does.
    pub forbidden: Option<String>,
    /// Why they have not been read, if so. The five fields before this one then say nothing.
    pub note: Option<String>,
}

/// A series' standing terms that others' orders name.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ProposedOrder {
    /// The series' prefix.
    pub prefix: String,
    /// Whose orders name them.
    pub approved_by: Vec<String>,
    /// Whether they are the last that had a quorum.
    pub in_force: bool,
    /// Whether this bank has an order for that prefix, which then names other terms.
    pub has_own: bool,
}

/// A series' newest publication, which cannot come into force without reviews.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UnreviewedPublication {
    /// The series' prefix.
    pub prefix: String,
    /// The publisher's number.
    pub revision: u64,
    /// The banks that have reviewed it.
    pub reviewed_by: Vec<String>,
    /// How many reviews it needs.
    pub needed: usize,
    /// Why it is not in force without them.
    pub objection: String,
}

/// A roster that others have approved.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ProposedRoster {
    /// Its fingerprint.
    #[schema(value_type = String)]
    pub fingerprint: Digest,
    /// The time that their approvals name, in seconds since the Unix epoch.
    pub at_unix_s: Option<u64>,
    /// Who has approved it for that time.
    pub approved_by: Vec<String>,
    /// How it differs from the roster in service. Null until a member has served its file.
    pub changes: Option<RosterDifference>,
    /// Whether it removes this bank, or gives its place to a key that was not made in this folder.
    pub drops_own_key: bool,
}

/// An upgrade that others have approved.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ProposedUpgrade {
    /// The release's number.
    pub release: u32,
    /// Its version.
    pub version: String,
    /// The digest of its rules.
    #[schema(value_type = String)]
    pub rulebook: Digest,
    /// Its time, in seconds since the Unix epoch.
    pub at_unix_s: Option<u64>,
    /// How many members must pass its test run.
    pub need: usize,
    /// Whether it ends after that run.
    pub test_only: bool,
    /// Whether this bank has staged that very release.
    pub staged: bool,
    /// Who has approved it.
    pub approved_by: Vec<String>,
}

/// A timetable that gives other nights than this bank's order does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OtherTimetable {
    /// The order's prefix.
    pub prefix: String,
    /// Their cut-off, with its time zone.
    pub cutoff: String,
    /// Their days. An empty list means every day.
    pub days: Vec<String>,
    /// The members that have it.
    pub banks: Vec<String>,
    /// The first night that only one side has, or that has two cut-offs.
    pub first_night: String,
}

/// How one roster differs from another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RosterDifference {
    /// The members that join.
    pub added: Vec<String>,
    /// The members that leave.
    pub removed: Vec<String>,
    /// The members whose keys are replaced. Whoever holds the new key takes that member's place.
    pub new_keys: Vec<String>,
    /// The members that have another address, each as `NAME from OLD to NEW`.
    pub moved: Vec<String>,
    /// The consortium's name, if that changes.
    pub new_name: Option<String>,
}

impl RosterDifference {
    /// What changes from `current` to `next`.
    pub fn between(current: &Roster, next: &Roster) -> Self {
        let find = |roster: &Roster, name: &str| {
            roster.cards().iter().find(|card| card.name == name).cloned()
        };
        let new_name = (next.name() != current.name()).then(|| next.name().to_owned());
        let mut found = Self { new_name, ..Self::default() };
        for new in next.cards() {
            let Some(old) = find(current, &new.name) else {
                found.added.push(new.name.clone());
                continue;
            };
            if old.address != new.address {
                found.moved.push(format!("{} from {} to {}", new.name, old.address, new.address));
            }
            if (Card { address: new.address.clone(), ..old }) != *new {
                found.new_keys.push(new.name.clone());
            }
        }
        let leavers = current.cards().iter().filter(|old| find(next, &old.name).is_none());
        found.removed.extend(leavers.map(|card| card.name.clone()));
        found
    }

    /// The same for people, with a line for each kind of change.
    pub fn lines(&self) -> Vec<String> {
        let kinds = [
            ("Joining", &self.added[..]),
            ("Leaving", &self.removed),
            ("NEW KEY", &self.new_keys),
            ("New address", &self.moved),
            ("New name of the consortium", self.new_name.as_slice()),
        ];
        let present = kinds.into_iter().filter(|(_, names)| !names.is_empty());
        let lines =
            Vec::from_iter(present.map(|(kind, all)| format!("{kind}: {}", all.join(", "))));
        if lines.is_empty() { vec!["No member or card changes.".into()] } else { lines }
    }
}
