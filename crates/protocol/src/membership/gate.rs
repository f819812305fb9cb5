//! The gate before a switch of release: the states that the next release cannot take over.
//!
//! The ledger chooses a release once a quorum is [ready](super::Stage::Ready). That vote is each member's own, so a member can
//! withhold it without any new rule. It does so while there is an [`Obstacle`], and takes it back if one appears.

use super::Change;
use crate::{
    Cutoff, Ledger,
    decisions::Subject,
    ledger::Session,
    series::{Fixed, Series},
};
use serde::{Deserialize, Serialize};
use tidewater_base::{Committee, PartySet};

/// A node withdraws its approval this long after the time of a change, so that the nights which wait can open.
pub const PATIENCE_S: u64 = 30 * 60;

/// A reason why members do not vote for the switch yet. Each names its night.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Obstacle {
    /// These members lack their shares of a kept night, and could not get them after the switch.
    LacksHolders(String, PartySet),
    /// A kept night is being shared anew, or a complaint about it is open.
    IsFolding(String),
    /// A session that keeps could get its base after the choice, when nothing waits for its holders.
    MayKeep(String),
    /// The next release would build a series' night again on newer tables, and drop the votes on it.
    HasOldTables(String),
    /// The next release would take a series' night for its newest, although a later one has opened.
    IsOvertaken(String),
}

impl Ledger {
    /// What keeps honest members from voting for this change. Only a real switch of release has any.
    pub(super) fn obstacles(&self, committee: Committee, change: Change) -> Vec<Obstacle> {
        let Some(at) = change.at.filter(|_| change.switches_release()) else { return Vec::new() };
        let mut obstacles = self.kept_obstacles(committee, at.saturating_add(PATIENCE_S));
        for series in self.series.values() {
            let unsealed = series.nights.iter().filter(|night| self.is_to_run(committee, night));
            obstacles.extend(unsealed.filter_map(|night| series_obstacle(series, night)));
        }
        obstacles
    }

    fn kept_obstacles(&self, committee: Committee, lapse_unix_s: u64) -> Vec<Obstacle> {
        let may_seal = |session: &Session| {
            session.is_sealed()
                || session.has_receipts()
                || !matches!(session.closing.cutoff, Cutoff::At(time) if time > lapse_unix_s)
        };
        let nights = self.kept.nights.iter().filter(|night| !night.is_forgotten);
        let obstacles = nights.filter_map(|night| {
            let name = night.name.clone();
            let Some(keeper) = self.keepers.get(&name) else {
                return may_seal(self.session_named(&name)?).then_some(Obstacle::MayKeep(name));
            };
            let lacking = committee.all() - keeper.holders;
            if !lacking.is_empty() {
                return Some(Obstacle::LacksHolders(name, lacking));
            }
            (!keeper.is_quiet()).then_some(Obstacle::IsFolding(name))
        });
        obstacles.collect()
    }

    /// Whether a series' night is open and unsealed, or an honest bank waits for it to open.
    fn is_to_run(&self, committee: Committee, night: &Fixed) -> bool {
        if self.names.contains(&night.name) {
            return self.session_named(&night.name).is_some_and(|session| !session.is_sealed());
        }
        let subject = Subject::Approval(night.name.clone());
        let approvals = self.decisions.rows().filter_map(|(_, row)| row.get(&subject)?.in_force());
        approvals.count() > committee.t()
    }
}

fn series_obstacle(series: &Series, night: &Fixed) -> Option<Obstacle> {
    let in_force = series.version.as_ref();
    let tables = in_force.map(|version| [version.publication.tables, version.reviewed.tables]);
    if series.last.as_ref().is_some_and(|last| night.name < last.name) {
        return Some(Obstacle::IsOvertaken(night.name.clone()));
    }
    (tables != Some(night.tables)).then(|| Obstacle::HasOldTables(night.name.clone()))
}

impl Change {
    /// Whether it ends this release, and is neither a change of roster nor a mere test.
    pub(super) fn switches_release(&self) -> bool {
        self.upgrade.is_some_and(|terms| !terms.test_only)
    }
}
