//! A careless client: once the final book has its receipt, it sends its drafts and their keys again.
//! It does so on each disk and under each roster, whether or not the night is over.

use super::{api::Submission, client::Client};
use crate::{
    event::{Event, Retry},
    night_name,
};
use anyhow::Result;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_lab::driver::{Draft, Driver, Line, code};

const HUNG_UP: &str = "hung-up";

#[derive(Default)]
pub(super) struct Retries {
    /// The life of the node in which each night's first request broke off.
    hung_up: BTreeMap<usize, usize>,
    /// The nights whose drafts were sent again, each with the disk, the era and whether it was over.
    done: BTreeSet<(usize, usize, Option<usize>, bool)>,
}

/// An answer, or nothing for a refusal that is final.
fn unless_refused<T>(answer: Result<T>) -> Result<Option<T>> {
    match answer {
        Err(error) if ["conflict", "closed", "not-found"].contains(&code(&error)) => Ok(None),
        answer => answer.map(Some),
    }
}

impl Client<'_> {
    /// Begins to send a night's first draft, before any other request with a book, and hangs up.
    pub(super) fn hang_up(&mut self, line: &Line, night: usize) -> Result<()> {
        let diary = self.diary(night);
        let is_due = diary.has_drafts_to_send() && !self.bank.journal().runs_old_release;
        if is_due && !self.retries.hung_up.contains_key(&night) {
            line.hang_up(&format!("sessions/{}/submissions", night_name(night)), HUNG_UP)?;
            self.retries.hung_up.insert(night, line.life);
        }
        Ok(())
    }

    pub(super) fn retry_drafts(&mut self, line: &Line) -> Result<()> {
        let plan = self.run.plan;
        for night in (0..plan.load.nights).filter(|night| !plan.calendar.is_old(*night)) {
            let journal = self.bank.journal();
            let known = &journal.nights[night];
            let occasion = (night, line.disk, journal.era, known.over);
            let is_ready = known.over || known.diary.approved == Some(line.disk);
            if !is_ready || !known.diary.is_filed() || self.retries.done.contains(&occasion) {
                continue;
            }
            let drafts = known.diary.drafts();
            drop(journal);
            if self.retries.hung_up.remove(&night) == Some(line.life) {
                self.retry(line, night, HUNG_UP, 0, Retry::HungUp)?;
            }
            for Draft { key, book, version } in drafts {
                self.retry(line, night, &key, book, Retry::Draft)?;
                self.retry(line, night, &key, book + 1, Retry::OtherFigures)?;
                let path = format!("sessions/{}/submissions/{version}", night_name(night));
                let found: Option<Submission> = unless_refused(line.get(&path))?;
                let input = found.and_then(|found| Some(found.receipt?.statement.input));
                self.bank.note(Event::Polled { night, book, input })?;
            }
            self.retries.done.insert(occasion);
        }
        Ok(())
    }

    fn retry(&self, line: &Line, night: usize, key: &str, book: usize, how: Retry) -> Result<()> {
        let version = unless_refused(self.upload(night, book)?.send(line, night, key))?;
        let version = version.map(|(version, _)| version);
        self.bank.note(Event::Retried { night, key: key.to_owned(), how, version })
    }
}
