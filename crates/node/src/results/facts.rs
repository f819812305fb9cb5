//! What a report says of a whole result. It is saved, so that a page of breaches never waits for a large result
//! to be read.

use super::read::load;
use crate::{
    api::{Hidden, Level, Problem, ResultSummary},
    hub::Hub,
};
use serde::{Deserialize, Serialize};
use tidewater_base::{Mendable, Table};
use tidewater_program::declarations;

/// By the result's index. A damaged one is made again.
pub(super) const FACTS: Table<u64, Facts, Mendable> = Table::public("report-facts", 1);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Facts {
    /// The currency in the terms.
    pub currency: Option<String>,
    /// How many groups' nets are blank, by [`Hidden`].
    blank_nets: [u64; 3],
}

impl Facts {
    /// How many groups' nets are blank for this reason.
    pub fn blank_nets(&self, why: Hidden) -> u64 {
        self.blank_nets[why as usize]
    }
}

pub(super) fn facts(hub: &Hub, summary: &ResultSummary) -> Result<Facts, Problem> {
    if let Some(facts) = hub.transact(|disk| FACTS.salvage(disk, &summary.index))? {
        return Ok(facts);
    }
    let loaded = load(hub, summary)?;
    let currency = declarations(&loaded.record.proposal.job.source).ok().and_then(|it| it.currency);
    let mut facts = Facts { currency, ..Facts::default() };
    if let Some(night) = loaded.night() {
        let nets = (0..night.labels(Level::Group).len()).map(|at| night.net(Level::Group, at));
        nets.filter_map(Result::err).for_each(|why| facts.blank_nets[why as usize] += 1);
    }
    hub.transact(|disk| FACTS.put(disk, &summary.index, &facts))?;
    Ok(facts)
}

#[cfg(test)]
tidewater_golden::pin!(table(FACTS));
