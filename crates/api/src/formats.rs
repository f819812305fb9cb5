//! The versions of files, and a roster as one.

use super::forms::{CardForm, UpgradeForm};
use serde::{Deserialize, Serialize};
use tidewater_base::{Card, Digest, Roster, Upgrade};
use utoipa::ToSchema;

/// The version of every file format in this crate.
pub const FORMAT: u32 = 1;

/// The format of a roster that is the upgrade from the first release to the second.
const FIRST_UPGRADE_FORMAT: u32 = 2;

/// The format of a roster that is any other upgrade. The first two releases refuse it.
pub const UPGRADE_FORMAT: u32 = 3;

/// Refuses a format that this release does not know.
pub fn check_format(format: u32) -> Result<(), String> {
    if format == FORMAT {
        return Ok(());
    }
    Err(format!("it has format {format}, and this release reads only format {FORMAT}"))
}

/// A roster as it is written down and sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RosterFile {
    /// The version of this format.
    pub format: u32,
    /// The consortium's name.
    pub name: String,
    /// The fingerprint of the roster that this one replaces.
    #[schema(value_type = Option<String>)]
    pub predecessor: Option<Digest>,
    /// The members' cards, in party order.
    #[schema(value_type = Vec<CardForm>)]
    pub members: Vec<Card>,
    /// In format 3, the releases between which it upgrades its predecessor.
    #[serde(default)]
    #[schema(value_type = Option<UpgradeForm>)]
    pub upgrade: Option<Upgrade>,
    /// When it is to take over, in seconds since the Unix epoch. Later nights then wait for it. The
    /// fingerprint does not cover this, so a change that has lapsed can be given a new time.
    #[serde(default)]
    pub at_unix_s: Option<u64>,
}

impl RosterFile {
    /// The members' names, in party order.
    pub fn names(&self) -> Vec<String> {
        self.members.iter().map(|card| card.name.clone()).collect()
    }

    /// The roster's step between releases, if it is the upgrade of its predecessor.
    pub fn step(&self) -> Option<Upgrade> {
        match self.format {
            FIRST_UPGRADE_FORMAT => Some(Upgrade::FIRST),
            UPGRADE_FORMAT => self.upgrade,
            _ => None,
        }
    }

    /// Validates the format, the names and the keys.
    pub fn roster(&self) -> Result<Roster, String> {
        let roster = Roster::new(&self.name, self.predecessor, self.members.clone());
        let roster = roster.map_err(|cause| cause.to_string());
        match self.predecessor.zip(self.step()) {
            Some((old, step)) if step.from < step.to => Ok(Roster::upgrade_of(old, roster?, step)),
            _ => check_format(self.format).and(roster),
        }
    }
}

impl From<&Roster> for RosterFile {
    fn from(roster: &Roster) -> Self {
        let format = match roster.upgrade() {
            None => FORMAT,
            Some(Upgrade::FIRST) => FIRST_UPGRADE_FORMAT,
            Some(_) => UPGRADE_FORMAT,
        };
        Self {
            format,
            name: roster.name().to_owned(),
            predecessor: roster.predecessor(),
            members: roster.cards().to_vec(),
            upgrade: roster.upgrade().filter(|_| format == UPGRADE_FORMAT),
            at_unix_s: None,
        }
    }
}
