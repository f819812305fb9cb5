//! Posts the bank's decisions, and waits for the ledger's answer.

use super::{Hub, NodeView};
use crate::{
    api::{Code, Problem},
    authorization,
};
use std::{sync::Arc, time::Duration};
use tidewater_protocol::{
    Command, Refusal, Reply,
    decisions::{self, Decision, Subject},
};
use tokio::time::{Instant, sleep};

/// The pause before a command is given again that the engine could not take yet.
const RETRY: Duration = Duration::from_millis(100);

impl Hub {
    /// Posts a decision, and waits until the ledger has it or refuses it, also across a change of roster.
    /// If `wait` passes first, the answer is [`Code::Pending`], and the decision may still land.
    pub async fn decide(&self, command: impl Into<Command>, wait: Duration) -> Result<(), Problem> {
        let (command, deadline) = (command.into(), Instant::now() + wait);
        loop {
            let cause = match self.try_deciding(command.clone(), deadline).await {
                Err(problem) if problem.code == Code::Unavailable => problem.message,
                answer => return answer,
            };
            if Instant::now() + RETRY > deadline {
                return Err(Problem::new(Code::Pending, cause));
            }
            self.unless_ended(sleep(RETRY)).await?;
        }
    }

    async fn try_deciding(&self, command: Command, deadline: Instant) -> Result<(), Problem> {
        let view = self.view();
        let service = view.service()?;
        // An ending acts at once. For anything else the request's token is checked as late as can be.
        if !view.engine.active && command.ending().is_none() {
            return service.check_membership().and(Err(Refusal::CatchingUp.into()));
        }
        match service.command(command).await? {
            Reply::Posted(subject, decision) => self.outcome(subject, decision, deadline).await,
            _ => Ok(()),
        }
    }

    /// Waits for the ledger's answer to a decision that has been posted.
    async fn outcome(
        &self,
        subject: Subject,
        posted: Decision,
        deadline: Instant,
    ) -> Result<(), Problem> {
        let is_settled = |view: &NodeView| {
            let is_pending = view.engine.decisions.pending(&subject) == Some(posted);
            view.has_left() || view.service.is_some() && view.engine.active && !is_pending
        };
        loop {
            let left = deadline.saturating_duration_since(Instant::now());
            let view = self.unless_ended(self.view_when(left, is_settled)).await?;
            if let Some(service) = view.service.as_ref().filter(|_| is_settled(&view)) {
                service.check_membership()?;
                let own = subject.clone();
                // It fails only if the roster has just ended, and the next has the answer.
                if let Ok(Some(outcome)) =
                    service.query(move |it, _| it.outcome(&own, posted)).await
                {
                    authorization::note(match outcome {
                        Ok(()) => authorization::EFFECTIVE,
                        Err(_) => "the ledger did not take it",
                    });
                    return Ok(outcome?);
                }
            }
            if left.is_zero() {
                let what = if posted.ended { "end of the " } else { "" };
                let cause = format!(
                    "the ledger does not have the {what}{subject} yet, which needs a quorum of members. \
                     This node goes on trying; repeat the request to be sure of it"
                );
                return Err(Problem::new(Code::Pending, cause));
            }
            sleep(RETRY).await;
        }
    }

    /// A wait must not hold up a node that stops.
    async fn unless_ended<T>(&self, wait: impl Future<Output = T>) -> Result<T, Problem> {
        tokio::select! {
            value = wait => Ok(value),
            () = self.ended() => Err(Problem::interrupted()),
        }
    }

    /// Has the ledger list the token that `init` made, unless the bank has offered it one before.
    pub async fn offer_first_token(self: Arc<Self>) {
        let is_due =
            |view: &NodeView| view.engine.active && !view.engine.decisions.has_offered_token();
        loop {
            let view = self.view_when(Duration::MAX, is_due).await;
            let hub = self.clone();
            let token = super::blocking(move || crate::tokens::first(&hub)).await;
            let token = token.inspect_err(
                |cause| tracing::warn!(%cause, "the file `token` cannot be listed yet"),
            );
            if let (Some(service), Ok(token)) = (&view.service, token) {
                // It is offered until the ledger shows it, so no refusal matters.
                drop(service.command(decisions::Command::FirstToken(token).into()).await);
            }
            self.view_when(10 * RETRY, |view| !is_due(view)).await;
        }
    }
}
