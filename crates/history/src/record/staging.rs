//! The part of a client that stages the next release and approves it.

use super::{
    api::{Status, refusal_of},
    client::Client,
};
use crate::{
    command::{TIMEOUT_S, tidewater},
    event::{Event, now_ms},
};
use anyhow::Result;
use serde_json::{Value, json};
use tidewater_lab::{
    driver::{Line, code},
    fault::When,
};
use tidewater_node::api::{Readiness, UpgradeState};

/// This bank stages only once the others have switched.
const LAGGARD: usize = 1;
/// Banks cannot talk, so each names the start of the present span of this length.
const SLOT_S: u64 = 30;

impl Client<'_> {
    /// Stages the release under the roster before it. What does not succeed is tried again at the next step.
    pub(super) fn stage(&self, line: &Line, status: &Status) -> Result<()> {
        let calendar = &self.run.plan.calendar;
        let Some((first, step)) = calendar.staged.zip(self.run.plan.upgrade()) else {
            return Ok(());
        };
        let is_time = self.bank.journal().era == Some(calendar.era(first) - 1)
            && status.readiness >= Readiness::Active
            && self.bank.index != LAGGARD;
        let shown = &status.upgrade;
        let is_due = shown.release == step.from && !shown.staged_here && !shown.is_checking;
        if is_due && (is_time || status.readiness == Readiness::Outdated) {
            let stage = ["upgrade", "stage", &step.to.to_string(), "--timeout", TIMEOUT_S];
            let output = tidewater(self.bank.folder.path())?.args(stage).output()?;
            let said =
                [output.stdout, output.stderr].map(|text| serde_json::from_slice::<Value>(&text));
            if let Some(pending) = said.iter().flatten().find_map(|said| said["pending"].as_str()) {
                refusal_of(line.confirm(pending))?;
            }
        }
        Ok(())
    }

    /// Approves it while the last night before it is being evaluated, and again whenever no quorum's approval stands.
    pub(super) fn approve_upgrade(&mut self, line: &Line, status: &Status) -> Result<()> {
        let plan = self.run.plan;
        let Some((first, step)) = plan.calendar.staged.zip(plan.upgrade()) else { return Ok(()) };
        let need = plan.quorum(first);
        let stands = status.upgrade.approval.as_ref().is_some_and(|it| match it.state {
            UpgradeState::Pending => it.approved_by.len() >= need,
            state => state == UpgradeState::Chosen,
        });
        let at = now_ms() / 1000 / SLOT_S * SLOT_S;
        let is_due = status.upgrade.staged_here
            && self.approved_upgrade != Some((line.disk, at))
            && (0..first).all(|night| self.bank.journal().has_reached(night, When::Evaluation));
        if stands || !is_due {
            return Ok(());
        }
        self.bank.note(Event::ApprovingUpgrade)?;
        let terms = json!({"release": step.to, "at_unix_s": at, "need": need, "force": true});
        match line.send("PUT", &format!("upgrade/approval?revision={at}"), &terms.to_string()) {
            Err(error) if !["conflict", "taken"].contains(&code(&error)) => return Err(error),
            _ => self.approved_upgrade = Some((line.disk, at)),
        }
        Ok(())
    }
}
