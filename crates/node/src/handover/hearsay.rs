//! What members tell each other so that their operators can be warned: the files of the rosters that they have
//! approved, and their timetables. The ledger has neither, and no vote or night depends on them.

use super::{
    notice::Notice,
    notices::{self, PERIOD},
};
use crate::{
    api::RosterFile,
    control::{
        awaiting::changes_by_others,
        heard::{Heard, OfferedRoster},
        timetables::{self, SharedTimetable},
    },
    hub::{Hub, NodeView},
    service::Service,
};
use std::{collections::BTreeMap, time::Instant};
use tidewater_base::Party;
use tidewater_log::others;
use tidewater_protocol::MAX_ORDERS;

/// Asks the other members for what the node has yet to hear, and tells them this bank's part.
#[derive(Default)]
pub(super) struct Hearsay {
    heard: Heard,
    /// The timetables that the peers were last told.
    told: Option<Vec<SharedTimetable>>,
    of_peers: BTreeMap<Party, Vec<SharedTimetable>>,
    /// Whether any timetable has changed since they were compared.
    has_news: bool,
    last_turn: Option<Instant>,
}

impl Hearsay {
    /// Follows the ledger and the bank's orders, once a second at most.
    pub fn advance(&mut self, hub: &Hub, view: &NodeView, service: &Service) {
        if !view.engine.active || self.last_turn.is_some_and(|at| at.elapsed() < PERIOD) {
            return;
        }
        self.last_turn = Some(Instant::now());
        let mut changes = changes_by_others(view, service);
        changes.retain(|(change, _)| change.upgrade.is_none());
        self.heard.rosters.retain(|id, _| changes.iter().any(|(own, _)| own.successor == *id));
        for (change, voters) in changes {
            if !self.heard.rosters.contains_key(&change.successor) {
                Notice::WantRoster(change.successor).send(&service.network, notices::any(&voters));
            }
        }

        let own = timetables::own(view);
        if self.told.as_ref() != Some(&own) {
            let is_first = self.told.replace(own).is_none();
            self.has_news = true;
            if let Some(notice) = self.timetables(is_first) {
                notice.send(&service.network, others(&service.identity).iter());
            }
        }
        if std::mem::take(&mut self.has_news) {
            self.heard.timetables = timetables::differing(view, service, &self.of_peers);
        }
        self.publish(hub);
    }

    /// This bank's timetables, once it is sure of them. `wants_theirs` asks for the recipient's in return.
    pub fn timetables(&self, wants_theirs: bool) -> Option<Notice> {
        Some(Notice::Timetables { timetables: self.told.clone()?, wants_theirs })
    }

    pub fn hear_timetables(&mut self, from: Party, mut timetables: Vec<SharedTimetable>) {
        timetables.retain(SharedTimetable::is_small);
        timetables.truncate(MAX_ORDERS);
        timetables.shrink_to_fit();
        self.of_peers.insert(from, timetables);
        self.has_news = true;
    }

    /// Keeps a roster's file if some member's approval names its fingerprint, so no peer is trusted for it.
    pub fn hear_roster(&mut self, hub: &Hub, service: &Service, file: &RosterFile) {
        let Ok(roster) = file.roster() else { return };
        let changes = changes_by_others(&hub.view(), service);
        if changes.iter().any(|(change, _)| change.successor == roster.id()) {
            let id = roster.id();
            let offered = || OfferedRoster::new(&hub.folder, service, roster).into();
            self.heard.rosters.entry(id).or_insert_with(offered);
            self.publish(hub);
        }
    }

    fn publish(&self, hub: &Hub) {
        if *hub.view().heard != self.heard {
            hub.update(|view| view.heard = self.heard.clone().into());
        }
    }
}
