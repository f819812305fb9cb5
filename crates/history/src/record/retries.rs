//! Old jobs that run again once the final book has its receipt: on their own host with their keys, and
//! on another without. They do so on each disk and under each roster, whether or not the night is over.

use super::{api::Submission, client::Client};
use crate::{
    event::{Event, Retry},
    night_name,
};
use anyhow::Result;
use std::collections::BTreeSet;
use tidewater_lab::driver::{Draft, Driver, Line, code};

#[derive(Default)]
pub(super) struct Retries {
    /// The nights whose drafts were sent again, each with the disk, the era and whether it was over.
    done: BTreeSet<(usize, usize, Option<usize>, bool)>,
}

/// An answer, or nothing for a refusal that is final.
fn unless_refused<T>(answer: Result<T>) -> Result<Option<T>> {
    match answer {
        Err(error)
            if ["taken", "conflict", "closed", "not-found", "not-yet"].contains(&code(&error)) =>
        {
            Ok(None)
        }
        answer => answer.map(Some),
    }
}

impl Client<'_> {
    pub(super) fn retry_drafts(&mut self, line: &Line) -> Result<()> {
        let plan = self.run.plan;
        for night in 0..plan.load.nights {
            let journal = self.bank.journal();
            let known = &journal.nights[night];
            let occasion = (night, line.disk, journal.era, known.over);
            let is_ready = known.over || known.diary.approved == Some(line.disk);
            if !is_ready || !known.diary.is_filed() || self.retries.done.contains(&occasion) {
                continue;
            }
            let drafts = known.diary.drafts();
            drop(journal);
            for Draft { book, version } in drafts {
                let last = self.diary(night).final_book();
                self.retry(line, night, (book, book), Retry::Draft)?;
                self.retry(line, night, (book, last), Retry::OtherFigures)?;
                self.retry(line, night, (book, book), Retry::OtherHost)?;
                let path = format!("sessions/{}/submissions/{version}", night_name(night));
                let found: Option<Submission> = unless_refused(line.get(&path))?;
                let input = found.and_then(|found| Some(found.receipt?.statement.input));
                self.bank.note(Event::Polled { night, book, input })?;
            }
            self.retries.done.insert(occasion);
        }
        Ok(())
    }

    /// Sends the figures of one book under the revision of another.
    fn retry(
        &self,
        line: &Line,
        night: usize,
        (book, place): (usize, usize),
        how: Retry,
    ) -> Result<()> {
        let sent = self.upload(night, book)?.send(line, night, place, how != Retry::OtherHost);
        let version = unless_refused(sent)?.map(|(version, _)| version);
        self.bank.note(Event::Retried { night, book, how, version })
    }
}
