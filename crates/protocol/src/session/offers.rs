//! The members' offers of disk, from which the [budget](super::budget) follows.

use crate::{MAX_SESSIONS, Rejected, Terms};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use tidewater_base::{Committee, Party};

/// The members' disks, and how much of them the sessions have been given.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Budget {
    /// The bytes that each member has for sessions.
    pub offers: BTreeMap<Party, u64>,
    /// The charges of all sessions after the last commit. Those with stock count whole, and with their runs.
    pub used: u64,
    /// The whole disk of the last nights that ran, newest first.
    recent: VecDeque<u64>,
}

impl Budget {
    /// The most that all but t members have, so liars cannot take it below every honest offer. There is none
    /// until t+1 have made theirs, which honest members do before they list any terms.
    pub fn bytes(&self, committee: Committee) -> Option<u64> {
        let mut offers = Vec::from_iter(self.offers.values().copied());
        offers.sort_unstable();
        offers.get(committee.t()).copied()
    }

    /// The disk to leave for a night that nobody has approved yet: the largest of late that the budget holds.
    pub(crate) fn usual_night(&self, committee: Committee) -> u64 {
        let budget = self.bytes(committee).unwrap_or(u64::MAX);
        self.recent.iter().copied().filter(|bytes| *bytes <= budget).max().unwrap_or(0)
    }

    pub(super) fn note_run(&mut self, terms: &Terms) {
        if !terms.kept.is_query {
            self.recent.push_front(terms.disk.whole());
            self.recent.truncate(MAX_SESSIONS);
        }
    }

    /// A member whose offer was ordered late sees that, and makes its last one again.
    pub(crate) fn offer(&mut self, member: Party, bytes: u64) -> Result<(), Rejected> {
        Rejected::Repeated.unless(self.offers.insert(member, bytes) != Some(bytes))
    }
}
