//! The half of a client that only asks: for the status, the rosters and the results.

use super::{
    Bank, Run,
    api::{Evidence, Overview, OwnBook, Status, Submission, Summary, Term},
};
use crate::{
    event::{Acceptance, Delivery, Event, SEATS},
    night_name,
};
use anyhow::{Context, Result};
use std::collections::BTreeMap;
use tidewater_lab::driver::{Line, code};
use tidewater_node::api::Readiness;

pub(super) struct Reader<'a> {
    run: &'a Run<'a>,
    bank: &'a Bank<'a>,
    /// The life of the node whose results were last listed, and its era.
    listed: Option<(usize, usize)>,
}

impl<'a> Reader<'a> {
    pub fn new(run: &'a Run<'a>, bank: &'a Bank<'a>) -> Self {
        Self { run, bank, listed: None }
    }

    /// Records all that is new, and returns the status.
    pub fn read(&mut self, line: &Line) -> Result<Status> {
        let status: Status = line.get("status")?;
        self.observe(&status)?;
        if status.has_left() && !self.bank.journal().has_left {
            self.bank.note(Event::Left)?;
        }
        if status.readiness < Readiness::Active && !status.has_left() {
            return Ok(status);
        }
        let era = self.run.fingerprints.iter().position(|known| *known == status.roster);
        let era = era.context("its node serves a roster that is not the plan's")?;
        if status.readiness == Readiness::CaughtUp && !self.bank.journal().caught_up {
            self.bank.note(Event::CaughtUp { disk: line.disk })?;
        }
        self.fetch(line, era)?;
        Ok(status)
    }

    fn observe(&self, status: &Status) -> Result<()> {
        for liar in &status.liars {
            let bank = liar.bank.clone();
            let offence = liar.offence.clone();
            if !self.bank.journal().accused.contains(&(bank.clone(), offence.clone())) {
                self.bank.note(Event::Accused {
                    bank,
                    offence,
                    evidence: liar.evidence.clone(),
                })?;
            }
        }
        Ok(())
    }

    /// Fetches each result that this disk has not yet given, so all of them after a lost disk.
    fn fetch(&mut self, line: &Line, era: usize) -> Result<()> {
        let results: Vec<Summary> = line.get("results")?;
        let disk = line.disk;
        // The count starts again just before the node with the lost disk is killed.
        let Some(fetched) = self.bank.journal().fetched_from(disk) else { return Ok(()) };
        if self.listed != Some((line.life, era)) {
            let sessions = results.iter().map(|result| result.name.clone()).collect();
            self.bank.note(Event::Listed {
                disk,
                sessions,
                receipts: self.held_receipts(line)?,
            })?;
            // A change of roster moves every result, and a restart none.
            let has_changed = self.bank.journal().era != Some(era);
            let again = results.iter().take(fetched).rev();
            for summary in again.take(if has_changed { fetched } else { 1 }) {
                self.bank.note(Event::Reread { disk, result: read_result(line, summary)? })?;
            }
            if has_changed {
                let terms: Vec<Term> = line.get("rosters")?;
                let successions = terms.into_iter().filter_map(|term| term.succession).collect();
                self.bank.note(Event::Serving { era, successions })?;
            }
            self.ask_about(line, &results[..fetched.min(results.len())])?;
            self.listed = Some((line.life, era));
        }
        for summary in results.iter().skip(fetched) {
            self.bank.note(Event::Delivered { disk, result: read_result(line, summary)? })?;
            self.ask_about(line, std::slice::from_ref(summary))?;
        }
        let lost = self.bank.journal().lost_receipts.clone();
        for night in lost {
            if let regained @ Event::Vouched { input: Some(_), .. } = vouched(line, night)? {
                self.bank.note(regained)?;
            }
        }
        Ok(())
    }

    /// Asks which of the bank's books counts in each of these results, and which result is the latest.
    fn ask_about(&self, line: &Line, results: &[Summary]) -> Result<()> {
        if results.is_empty() {
            return Ok(());
        }
        let disk = line.disk;
        let plan = self.run.plan;
        for night in (0..plan.load.nights).filter(|night| !plan.calendar.is_query(*night)) {
            let name = night_name(night);
            if results.iter().any(|result| result.name == name && !result.abandoned) {
                self.bank.note(vouched(line, night)?)?;
            }
        }
        let session = match line.get::<Overview>("results/latest") {
            Ok(latest) => latest.summary.name,
            // It was abandoned.
            Err(error) if code(&error) == "closed" => return Ok(()),
            Err(error) => return Err(error),
        };
        self.bank.note(Event::Latest { disk, session })
    }

    /// The accepted versions that the node shows, in each night for which this disk gave a receipt.
    fn held_receipts(&self, line: &Line) -> Result<Vec<(usize, u32)>> {
        let mut held = Vec::new();
        for night in 0..self.run.plan.load.nights {
            if self.bank.journal().nights[night].receipt_disk != Some(line.disk) {
                continue;
            }
            match receipts(line, night) {
                Err(error) if ["not-found", "not-yet", "closed"].contains(&code(&error)) => {}
                // After a lost disk, a receipt may name a higher version than its submission has.
                answer => held.extend(answer?.iter().map(|receipt| (night, receipt.version))),
            }
        }
        Ok(held)
    }
}

fn vouched(line: &Line, night: usize) -> Result<Event> {
    let OwnBook { counts, counted } = line.get(&format!("sessions/{}/book", night_name(night)))?;
    let input = counted.and_then(|book| Some(book.receipt?.statement.input));
    Ok(Event::Vouched { night, disk: line.disk, counts, input })
}

/// What the receipts say that a node shows for a night.
pub(super) fn receipts(line: &Line, night: usize) -> Result<Vec<Acceptance>> {
    let all: Vec<Submission> = line.get(&format!("sessions/{}/submissions", night_name(night)))?;
    Ok(all.into_iter().filter_map(|found| Some(found.receipt?.statement)).collect())
}

fn read_result(line: &Line, summary: &Summary) -> Result<Box<Delivery>> {
    let path = format!("results/{}", summary.name);
    let mut tables = BTreeMap::new();
    let mut padded = Vec::new();
    let mut seats = Vec::new();
    if !summary.abandoned {
        for table in line.get::<Overview>(&path)?.tables {
            let csv = line.send("GET", &format!("{path}/tables/{table}"), "")?;
            tables.insert(table, String::from_utf8(csv)?);
        }
        for output in line.get::<Evidence>(&format!("{path}/evidence"))?.outcome.outputs {
            let values = output.values.into_iter().map(in_decimal);
            if output.private {
                padded.extend(values);
            } else if output.name == SEATS {
                seats.extend(values);
            }
        }
    }
    let certificate = line.get(&format!("{path}/certificate"))?;
    let index = summary.index;
    let session = summary.name.clone();
    Ok(Box::new(Delivery { index, session, certificate, tables, padded, seats }))
}

/// The first release gave numbers, and later ones give strings.
fn in_decimal(value: Option<serde_json::Value>) -> Option<String> {
    value.map(|value| value.as_str().map_or(value.to_string(), str::to_owned))
}
