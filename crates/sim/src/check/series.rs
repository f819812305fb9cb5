//! Only what an honest bank has reviewed shows a total, the publisher keeps to its share, and a night has one job.
//! An order approves a night only once it is due.

use super::{Breach, Promise, Tally};
use crate::{
    World,
    orders::{self, CUTOFF_HOUR, Ordered, PREFIX},
    series::PERCENT,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tidewater_base::{Digest, Party};
use tidewater_program::Job;
use tidewater_protocol::{
    Cutoff,
    series::{Document, Fixed, Series},
};

#[derive(Default)]
pub(crate) struct Auditor {
    /// All tables that anybody has made, by their digests.
    pub tables: BTreeMap<Digest, Job>,
    /// The publications that honest banks have reviewed.
    pub reviewed: BTreeSet<Digest>,
    pub tally: Tally,
    last: Arc<Series>,
    /// Every cell that has been reviewed. A review may drop one that a later publication still has.
    cells: BTreeSet<String>,
    /// For each night, how many reviews had come into force when it was fixed.
    reviews: BTreeMap<String, u64>,
    jobs: BTreeMap<String, Job>,
    /// By name, the digest of the first proposal that an order has approved.
    pub proposals: BTreeMap<String, Digest>,
    /// How many of each party's approvals it has seen, under this roster.
    pub seen: BTreeMap<Party, usize>,
}

/// Each cell's group and limit.
fn rows(job: &Job) -> BTreeMap<&String, (&String, i128)> {
    let groups = job.maps["group_of"].iter().map(|at| &job.axes["group"][*at as usize]);
    job.axes["cell"].iter().zip(groups.zip(job.params["limit"].iter().copied())).collect()
}

impl Auditor {
    /// Looks at the ledger, after any event.
    pub fn follow(&mut self, world: &mut World) -> Result<(), Breach> {
        let new = world.ledger().series.get(PREFIX).filter(|it| !Arc::ptr_eq(it, &self.last));
        let Some(new) = new.cloned() else { return Ok(()) };
        let old = std::mem::replace(&mut self.last, new.clone());
        if let Some(now) = new.reviewed.as_ref().filter(|_| new.reviewed != old.reviewed) {
            let is_later = old.reviewed.as_ref().is_none_or(|it| it.revision < now.revision);
            let why = || format!("revision {} counts as reviewed", now.revision);
            Promise::Series.require(is_later && self.reviewed.contains(&now.digest()), why)?;
            self.cells.extend(self.tables[&now.tables].axes["cell"].clone());
        }
        if let Some(now) = new.version.as_ref().filter(|_| new.version != old.version) {
            let is_review = old.version.as_ref().is_none_or(|it| it.reviewed != now.reviewed);
            self.tally.count(if is_review { "reviews in force" } else { "publications in force" });
            let mut honest = world.scenario.honest().iter();
            let is_saved =
                honest.any(|it| Document::load(world.disk(it), now.publication.tables).is_some());
            Promise::Series
                .require(is_saved, || "no honest member has the tables in force".into())?;
        }
        for night in &new.nights {
            let why = || format!("{} has changed its version", night.name);
            // Only its opening adds to it.
            let opened =
                |it: &Fixed| Fixed { proposal: it.proposal.or(night.proposal), ..it.clone() };
            Promise::Series
                .require(old.night(&night.name).is_none_or(|it| opened(it) == *night), why)?;
            // A review may have followed it within the commit.
            let is_current =
                new.version.as_ref().is_some_and(|it| it.reviewed.tables == night.tables[1]);
            let reviews = self.tally.of("reviews in force") - u64::from(!is_current);
            self.reviews.entry(night.name.clone()).or_insert(reviews);
        }
        self.tally.add("equivocations", (new.equivocation != old.equivocation).into());
        Ok(())
    }

    /// Looks at the approvals that orders have given since the last look. Only honest banks have orders.
    pub fn follow_orders(&mut self, world: &World) -> Result<(), Breach> {
        for party in world.scenario.honest().iter() {
            let all = world.ordered(party);
            let seen = self.seen.insert(party, all.len()).unwrap_or(0);
            for Ordered { proposal, version, at } in &all[seen..] {
                let (name, digest) = (&proposal.name, proposal.digest());
                let require = |holds, why| {
                    Promise::Series.require(holds, || format!("{name}: bank {party} {why}"))
                };
                let is_due = |day| {
                    let cutoff = Cutoff::At(orders::hour(day, CUTOFF_HOUR).as_secs());
                    (name, proposal.cutoff) == (&orders::night(day), cutoff)
                        && *at >= orders::hour(day, CUTOFF_HOUR - 12)
                };
                require((0..orders::MAX_NIGHTS).any(is_due), "approves a night that is not due")?;
                let first = *self.proposals.entry(name.clone()).or_insert(digest);
                require(first == digest, "approves other terms than an honest bank has")?;
                version.iter().try_for_each(|night| self.approved(night, &proposal.job))?;
                self.tally.count("approvals by orders");
            }
        }
        Ok(())
    }

    /// Looks at the job that an honest bank approves for a night.
    fn approved(&mut self, night: &Fixed, job: &Job) -> Result<(), Breach> {
        let require =
            |holds, why| Promise::Series.require(holds, || format!("{}: {why}", night.name));
        if let Some(first) = self.jobs.get(&night.name) {
            return require(first == job, "honest banks approve different jobs");
        }
        let (now, reviewed) = (rows(job), rows(&self.tables[&night.tables[1]]));
        for (at, group) in job.axes["group"].iter().enumerate() {
            let cells = |rows: &BTreeMap<&String, (&String, i128)>| {
                Vec::from_iter(rows.iter().filter(|it| it.1.0 == group).map(|it| (*it.0).clone()))
            };
            let is_blank = job.params.get("group_reviewed").is_some_and(|flags| flags[at] == 0);
            require(
                is_blank || cells(&now) == cells(&reviewed),
                "a group that nobody reviewed shows its totals",
            )?;
            self.tally.add("blank groups", is_blank.into());
        }
        let new = now.keys().filter(|cell| !self.cells.contains(**cell)).count();
        require(new * 100 <= self.cells.len() * PERCENT, "too many cells are unreviewed")?;
        let before = self.jobs.range(..night.name.clone()).next_back();
        if let Some((_, before)) =
            before.filter(|it| self.reviews[it.0] == self.reviews[&night.name])
        {
            let before = rows(before);
            let all = BTreeSet::from_iter(before.keys().chain(now.keys()));
            let changes = all.into_iter().filter(|it| before.get(*it) != now.get(*it)).count();
            require(
                changes * 100 <= before.len() * PERCENT,
                "too much has changed with no review",
            )?;
        }
        self.jobs.insert(night.name.clone(), job.clone());
        Ok(())
    }
}
