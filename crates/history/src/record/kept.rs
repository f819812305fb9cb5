//! The part of a client that queries kept nights, forgets them, and then tries to read them again.

use super::{api::Status, client::Client};
use crate::{
    event::{Event, Vote},
    night_name,
    plan::QUERY,
};
use anyhow::Result;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use tidewater_lab::driver::{Driver, Line, code};
use tidewater_node::api::{KeptNight, KeptState, Readiness};

/// What was last recorded of each kept night: the node's life, the era, and whether it was listed.
pub(super) type KeptSeen = BTreeMap<usize, (usize, usize, bool)>;

pub(super) fn query(name: &str, nights: impl Iterator<Item = usize>) -> Value {
    let source = json!({"name": "query.tw", "text": QUERY});
    let read = Vec::from_iter(nights.map(night_name));
    json!({"name": name, "program": {"custom": {"source": source, "read": read}}})
}

impl Client<'_> {
    /// Approves a query once its nights can be read. An earlier one that opened later would void that.
    pub(super) fn approve_query(&mut self, line: &Line, night: usize) -> Result<()> {
        let calendar = &self.run.plan.calendar;
        let can_read = || -> Result<bool> {
            let mut listed: Vec<KeptNight> = line.get("kept")?;
            listed.retain(|it| it.state == KeptState::Kept);
            let mut names = calendar.read_by(night).map(night_name);
            Ok(names.all(|name| listed.iter().any(|it| it.name == name)))
        };
        let mut earlier = calendar.queries.iter().filter(|query| **query < night);
        if !earlier.all(|query| self.bank.journal().nights[*query].over) || !can_read()? {
            return Ok(());
        }
        match self.approve(line, night, &self.terms(night, None)) {
            // The others have had their answer, and have just forgotten its nights.
            Err(_) if !can_read()? => Ok(()),
            // The node is still fetching a night's description.
            Err(error) if code(&error) == "not-yet" => Ok(()),
            outcome => outcome,
        }
    }

    pub(super) fn tend_kept(&mut self, line: &Line, status: &Status) -> Result<()> {
        let calendar = &self.run.plan.calendar;
        let held = Vec::from_iter(self.bank.journal().held.keys().copied());
        let last_query = |night| Some((night, calendar.last_query(night)?));
        let nights = Vec::from_iter(held.into_iter().filter_map(last_query));
        if nights.is_empty() || status.readiness != Readiness::CaughtUp {
            return Ok(());
        }
        let listed: Vec<KeptNight> = line.get("kept")?;
        // The list is this roster's only if that still serves.
        let after: Status = line.get("status")?;
        let era = self.bank.journal().era;
        let is_steady = after.roster == status.roster && after.readiness == status.readiness;
        let Some(era) = era.filter(|_| is_steady) else { return Ok(()) };
        for (night, last) in nights {
            let is_kept = listed.iter().any(|it| it.name == night_name(night));
            let state = (line.life, era, is_kept);
            if self.kept.get(&night) != Some(&state) {
                self.bank.note(Event::Keeps { night, era, is_kept })?;
                if !is_kept {
                    self.requery(line, night)?;
                }
                self.kept.insert(night, state);
            }
            let is_due = is_kept && self.bank.journal().nights[last].over;
            if is_due {
                self.vote(line, night, Vote::Forget)?;
            }
        }
        Ok(())
    }

    fn requery(&self, line: &Line, night: usize) -> Result<()> {
        let terms = query(&format!("again-{night}"), [night].into_iter());
        let is_accepted = match line.post::<Value>("sessions", &terms) {
            Err(error) if ["", "unavailable"].contains(&code(&error)) => return Err(error),
            answer => answer.is_ok(),
        };
        self.bank.note(Event::Requeried { night, is_accepted })
    }
}
