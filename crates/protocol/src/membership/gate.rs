//! The gate before a switch of release, which waits until every member holds every kept night.
//!
//! A member that lacks its shares at a switch gets them from the old epoch's dealings. A release that deals in
//! another way cannot read those, and that member would count among the t for the night. So the gate applies
//! unless the driver has [said](crate::Input::Ungated) that the next release does not ask for it.
//!
//! The ledger chooses a release once a quorum is [ready](super::Stage::Ready). That vote is each member's own, so a member can
//! withhold it without any new rule. It does so while there is an [`Obstacle`], and takes it back if one appears.

use super::Change;
use crate::{Cutoff, Ledger, ledger::Session};
use serde::{Deserialize, Serialize};
use tidewater_base::{Committee, Manifest, PartySet};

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
}

impl Ledger {
    /// What keeps a member from voting for this change. It knows that the release `ungated` needs no gate.
    pub(super) fn obstacles(
        &self,
        committee: Committee,
        change: Change,
        ungated: Option<Manifest>,
    ) -> Vec<Obstacle> {
        let Some(at) = change.at.filter(|_| change.is_gated(ungated)) else { return Vec::new() };
        let lapse_unix_s = at.saturating_add(PATIENCE_S);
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
}

impl Change {
    /// Whether it is a real switch to a release that may need the gate.
    pub(super) fn is_gated(&self, ungated: Option<Manifest>) -> bool {
        self.upgrade.is_some_and(|terms| !terms.test_only && Some(terms.to) != ungated)
    }
}
