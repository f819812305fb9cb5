//! What a party has learnt about its peers: who is proven to lie, and who is only slow.

use super::restless::Starts;
use crate::{Accusation, Offence};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};
use tidewater_base::{Disk, Party, PartySet, Table};

const SAVED: Table<(), Saved> = Table::public("reputation", 1);

/// The part that survives a restart.
#[derive(Default, Serialize, Deserialize)]
struct Saved {
    /// The first proof of each offence by each party.
    accusations: Vec<Accusation>,
    /// How often each party left one of this party's dealings unacked.
    missed_acks: BTreeMap<Party, u32>,
    /// In how many burnt lots this party, as king, lacked each party's answer.
    absences: BTreeMap<Party, u32>,
    /// The parties whose votes the log or the ledger has had to ration.
    rationed: PartySet,
    /// This party's own starts, by its wall clock.
    starts: Starts,
}

pub(crate) struct Reputation {
    saved: Saved,
    /// The parties whose answers this party has corrected as king. That proves nothing.
    pub dissenters: PartySet,
    /// A decaying count of the openings that were decoded without each party.
    pub late_shares: Vec<f32>,
    /// How long openings have lately waited for data after 2t+1 parties had answered.
    pub data_wait: Duration,
    /// A decaying count of the hops for which too few subscribers sent data in time.
    pub shortfalls: f32,
    /// When the link to each party was made.
    pub link_starts: Vec<Starts>,
}

impl Reputation {
    pub fn load(disk: &mut dyn Disk, n: usize) -> Self {
        let saved = SAVED.get(disk, &()).unwrap_or_default();
        Self {
            saved,
            dissenters: PartySet::default(),
            late_shares: vec![0.0; n],
            data_wait: Duration::ZERO,
            shortfalls: 0.0,
            link_starts: vec![Starts::default(); n],
        }
    }

    pub fn accuse(
        &mut self,
        disk: &mut dyn Disk,
        party: Party,
        offence: Offence,
        evidence: std::fmt::Arguments,
    ) {
        if !self.guilty_of(offence).contains(party) {
            tracing::warn!(party, ?offence, %evidence, "a party is proven to have lied");
            self.saved.accusations.push(Accusation {
                party,
                offence,
                evidence: evidence.to_string(),
            });
            SAVED.put(disk, &(), &self.saved);
        }
    }

    pub fn missed_acks(&self, party: Party) -> u32 {
        self.saved.missed_acks.get(&party).copied().unwrap_or(0)
    }

    pub fn note_missed_acks(&mut self, disk: &mut dyn Disk, parties: PartySet) {
        self.count(disk, parties, |saved| &mut saved.missed_acks);
    }

    pub fn absences(&self, party: Party) -> u32 {
        self.saved.absences.get(&party).copied().unwrap_or(0)
    }

    pub fn note_absences(&mut self, disk: &mut dyn Disk, parties: PartySet) {
        self.count(disk, parties, |saved| &mut saved.absences);
    }

    fn count(
        &mut self,
        disk: &mut dyn Disk,
        parties: PartySet,
        counts: fn(&mut Saved) -> &mut BTreeMap<Party, u32>,
    ) {
        if !parties.is_empty() {
            parties
                .iter()
                .for_each(|party| *counts(&mut self.saved).entry(party).or_default() += 1);
            SAVED.put(disk, &(), &self.saved);
        }
    }

    pub fn own_starts(&self) -> Starts {
        self.saved.starts
    }

    pub fn note_own_start(&mut self, disk: &mut dyn Disk, unix: Duration) {
        self.saved.starts.note(unix);
        SAVED.put(disk, &(), &self.saved);
    }

    pub fn rationed(&self) -> PartySet {
        self.saved.rationed
    }

    pub fn note_rationed(&mut self, disk: &mut dyn Disk, party: Party) {
        let is_new = self.saved.rationed.insert(party);
        if is_new {
            SAVED.put(disk, &(), &self.saved);
        }
    }

    pub fn accusations(&self) -> &[Accusation] {
        &self.saved.accusations
    }

    pub fn guilty_of(&self, offence: Offence) -> PartySet {
        self.saved.accusations.iter().filter(|a| a.offence == offence).map(|a| a.party).collect()
    }

    /// The parties to rely on only when nobody else will do.
    pub fn suspects(&self) -> PartySet {
        self.saved.accusations.iter().map(|a| a.party).collect()
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(SAVED));
