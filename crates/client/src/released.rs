//! Stands in for the verdict that a node of release 6 does not give. A job's host may have this release for weeks
//! before the consortium switches to it.

use crate::{Client, http::Result};
use std::time::Duration;
use tidewater_api::{
    BookGoal, BookVerdict, Code, Counting, Milestone, NextStep, Problem, Progress, SubmissionState,
    Submitted,
};

impl Client {
    /// Whatever is unclear is left to the answer to a repeat.
    pub(crate) fn verdict_of_release_6(
        &self,
        name: &str,
        own: &Submitted,
        goal: BookGoal,
        wait: Duration,
    ) -> Result<BookVerdict> {
        let submission = match self.wait_submitted(name, own, wait) {
            Err(error) if error.code() == Some(Code::NotFound) => None,
            found => Some(found?),
        };
        let mut refusal = None;
        let (verdict, next) = match submission
            .as_ref()
            .map(|own| (own.state, own.receipt.is_some()))
        {
            Some((SubmissionState::Dealing, _)) => (Counting::Pending, NextStep::Wait),
            Some((SubmissionState::Late, _)) => {
                let cause =
                    format!("the book for {name} missed the cut-off, or its night ended first");
                refusal = Some(Problem::new(Code::Closed, cause));
                (Counting::NotCounted, NextStep::Stop)
            }
            Some((SubmissionState::Accepted, false)) => (Counting::Counted, NextStep::Stop),
            Some((SubmissionState::Accepted, true)) if goal == BookGoal::Receipt => {
                (Counting::Pending, NextStep::Stop)
            }
            Some((SubmissionState::Accepted, true)) => match self.has_counted(name, own, wait) {
                Ok(None) => (Counting::Pending, NextStep::Wait),
                Ok(Some(true)) => (Counting::Counted, NextStep::Stop),
                Err(error) if error.is_transient() => return Err(error),
                Ok(Some(false)) | Err(_) => (Counting::Unknown, NextStep::Resend),
            },
            _ => (Counting::Unknown, NextStep::Resend),
        };
        Ok(BookVerdict { verdict, reason: None, next, refusal, submission })
    }

    /// There is no answer until the result is delivered.
    fn has_counted(&self, name: &str, own: &Submitted, wait: Duration) -> Result<Option<bool>> {
        if let Progress::Running(_) = self.wait_session(name, Milestone::Delivered, wait)? {
            return Ok(None);
        }
        Ok(Some(self.own_book(name)?.counted.is_some_and(|counted| counted.id == own.id)))
    }
}
