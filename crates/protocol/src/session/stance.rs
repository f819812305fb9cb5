//! A vote that can be taken back.

use crate::Rejected;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Party, PartySet};

/// How often a member has changed its mind about ending a session: it is for that while the count
/// is odd. The highest counts, so a vote that is ordered after its own withdrawal does nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stance(pub u32);

impl Stance {
    /// Whether the member's vote stands.
    pub fn is_for(self) -> bool {
        self.0 % 2 == 1
    }

    /// This stance if it is as wanted, or else the next.
    pub(crate) fn turned(self, is_for: bool) -> Self {
        Self(self.0.saturating_add(u32::from(self.is_for() != is_for)))
    }
}

/// Where each member stands on one way of ending a session.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stances(BTreeMap<Party, Stance>);

impl Stances {
    /// The members whose votes stand.
    pub fn voters(&self) -> PartySet {
        self.0.iter().filter(|(_, stance)| stance.is_for()).map(|(party, _)| *party).collect()
    }

    /// Where one member stands.
    pub fn of(&self, party: Party) -> Stance {
        self.0.get(&party).copied().unwrap_or_default()
    }

    pub(crate) fn take(&mut self, author: Party, stance: Stance) -> Result<(), Rejected> {
        Rejected::Repeated.unless(stance > self.of(author))?;
        self.0.insert(author, stance);
        Ok(())
    }
}
