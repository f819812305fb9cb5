//! Checks the histories of a run against each promise.

mod columns;
mod control;
mod coverage;
mod decisions;
mod disclosure;
mod endings;
mod filers;
mod filing;
mod identity;
mod jobs;
mod kept;
mod keys;
mod logs;
mod nights;
mod nodes;
mod occasions;
mod products;
mod readers;
mod recovery;
mod report;
mod retries;
mod rolling;
mod rosters;
mod series;
mod signatures;
mod tokens;

use crate::{
    event::{self, Delivery, Entry, Event, Note},
    plan::Plan,
};
use anyhow::Result;
use report::Report;
pub(crate) use signatures::Signers;
use std::path::Path;

/// All that the checker knows.
struct Records {
    plan: Plan,
    /// One for each era.
    signers: Vec<Signers>,
    histories: Vec<Vec<Entry>>,
}

impl Records {
    fn signers(&self, night: usize) -> &Signers {
        &self.signers[self.plan.calendar.era(night)]
    }

    /// The era whose roster a certificate names.
    fn era(&self, result: &Delivery) -> Option<usize> {
        self.signers.iter().position(|era| era.fingerprint == result.certificate.roster)
    }

    /// The night of a session's name.
    fn night(&self, session: &str) -> Option<usize> {
        (0..self.plan.load.nights).find(|night| crate::night_name(*night) == session)
    }

    /// The first honest bank's copy of a session's result.
    fn result(&self, session: &str) -> Option<&Delivery> {
        let mut results = self.honest().flat_map(|bank| self.deliveries(bank));
        results.find(|result| result.session == session)
    }

    /// The digest of the terms that the first honest bank approved for a night.
    fn proposal(&self, night: usize) -> Option<&String> {
        self.about(night).find_map(|entry| match &entry.event {
            Event::Note(Note::Approved { proposal, .. }) => Some(proposal),
            _ => None,
        })
    }

    /// What a bank sent and heard about a night.
    fn of_night(&self, bank: usize, night: usize) -> impl Iterator<Item = &Entry> {
        self.histories[bank].iter().filter(move |entry| entry.event.night() == Some(night))
    }

    /// What the honest banks sent and heard about a night.
    fn about(&self, night: usize) -> impl Iterator<Item = &Entry> {
        self.honest().flat_map(move |bank| self.of_night(bank, night))
    }

    fn honest(&self) -> impl Iterator<Item = usize> {
        (0..self.plan.load.banks).filter(|bank| !self.plan.is_liar(*bank))
    }

    fn events(&self, bank: usize) -> impl Iterator<Item = &Event> {
        self.histories[bank].iter().map(|entry| &entry.event)
    }

    fn loses_disk(&self, event: &Event) -> bool {
        let Event::Struck { fault } = event else { return false };
        self.plan.faults.get(*fault).is_some_and(|fault| fault.kind.loses_disk())
    }

    fn deliveries(&self, bank: usize) -> impl Iterator<Item = &Delivery> {
        self.events(bank).filter_map(|event| match event {
            Event::Delivered { result, .. } => Some(&**result),
            _ => None,
        })
    }
}

/// Numbers as the evidence gives them.
fn numbers(decimals: &[Option<String>]) -> Vec<Option<i128>> {
    decimals.iter().map(|value| value.as_ref()?.parse().ok()).collect()
}

pub(crate) fn check(dir: &Path) -> Result<Report> {
    let plan = Plan::read(dir)?;
    let dir = &dir.join("records");
    let read = |bank| Ok(event::read(&event::history_path(dir, bank))?.0);
    let histories = (0..plan.load.banks).map(read).collect::<Result<_>>()?;
    let records = Records { signers: Signers::of_each(&plan.rosters), plan, histories };
    let mut report = Report::new(&records);
    for night in 0..records.plan.load.nights {
        nights::check(&records, night, &mut report);
        endings::check(&records, night, &mut report);
        kept::check_end(&records, night, &mut report);
        filing::check_signatures(&records, night, &mut report);
        filers::check_receipts(&records, night, &mut report);
        filers::check_repeats(&records, night, &mut report);
    }
    records.honest().for_each(|bank| rosters::check(&records, bank, &mut report));
    records.honest().for_each(|bank| nodes::check(&records, bank, &mut report));
    records.honest().for_each(|bank| identity::check(&records, bank, &mut report));
    records.honest().for_each(|bank| retries::check(&records, bank, &mut report));
    records.honest().for_each(|bank| tokens::check(&records, bank, &mut report));
    records.honest().for_each(|bank| decisions::check(&records, bank, &mut report));
    records.honest().for_each(|bank| recovery::check(&records, bank, &mut report));
    records.honest().for_each(|bank| control::check(&records, bank, &mut report));
    filers::check_progress(&records, &mut report);
    series::check(&records, &mut report);
    nodes::check_stalls(&records, &mut report);
    records.honest().try_for_each(|bank| logs::check(&records, dir, bank, &mut report))?;
    report.expect_coverage(coverage::planned(&records.plan), &occasions::count(&records));
    Ok(report)
}
