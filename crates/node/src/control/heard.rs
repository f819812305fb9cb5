//! What the other members have told this node of their rosters and timetables.

use crate::{
    Folder,
    api::{OtherTimetable, RosterDifference, RosterFile},
    service::Service,
};
use std::{collections::BTreeMap, sync::Arc};
use tidewater_base::{Card, Digest, Roster};

/// What this node has heard under the roster in service.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Heard {
    /// The rosters that other members approve, by their fingerprints.
    pub rosters: BTreeMap<Digest, Arc<OfferedRoster>>,
    /// The timetables in which more members than can be faulty differ from this bank.
    pub timetables: Vec<OtherTimetable>,
}

/// A roster that some member approves.
#[derive(PartialEq)]
pub(crate) struct OfferedRoster {
    pub file: RosterFile,
    pub difference: RosterDifference,
    /// Whether it has neither the bank's present key nor the one that `rotate-key` has made.
    pub drops_own_key: bool,
}

impl OfferedRoster {
    pub fn new(folder: &Folder, service: &Service, roster: Roster) -> Self {
        let own = [Some(service.card().clone()), folder.card().ok()];
        let is_own = |card: &Card| {
            let at_its_address = |own: &Card| Card { address: card.address.clone(), ..own.clone() };
            own.iter().flatten().any(|own| at_its_address(own) == *card)
        };
        Self {
            difference: RosterDifference::between(&service.identity.roster, &roster),
            drops_own_key: !roster.cards().iter().any(is_own),
            file: (&roster).into(),
        }
    }
}
