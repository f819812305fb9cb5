//! The part of a client that serves the series: it sets the orders, reviews the first publication, and notes receipts.

use super::{
    api::{Status, Submission},
    client::Client,
};
use crate::{
    bank_name,
    event::Event,
    plan::{Plan, SERIES_LAYOUT, readers_csv},
    series::{self, KEEP_S, LEAD_S, PREFIX, READ, ROLLING, ROLLING_PROGRAM, Series},
};
use anyhow::Result;
use serde_json::{Value, json};
use tidewater_lab::driver::{Line, code};
use tidewater_node::api::{Phase, Readiness, SeriesState};

#[derive(Default)]
pub(super) struct Subscription {
    has_ordered: bool,
    /// The last life of the node that said what is in force, and its revision.
    seen: Option<(usize, Option<u64>)>,
}

impl Client<'_> {
    pub(super) fn serve_series(&mut self, line: &Line, status: &Status) -> Result<()> {
        let Some(series) = &self.run.plan.series else { return Ok(()) };
        if !self.subscription.has_ordered {
            let is_liar = self.run.plan.is_liar(self.bank.index);
            for order in orders(self.run.plan, series) {
                match line.send("PUT", "schedule", &order.to_string()) {
                    // If a lost disk had the order, `recover` brings it back.
                    Err(error) if ["not-yet", "taken"].contains(&code(&error)) => {}
                    // A liar gets back the junk records that it has signed, and then doubts its recovery key.
                    Err(error) if code(&error) == "conflict" && is_liar => {}
                    answer => drop(answer?),
                }
            }
            self.subscription.has_ordered = true;
        }
        for session in status.sessions.iter().filter(|session| session.phase == Phase::Open) {
            if series.cutoff_of(&session.name).is_some() {
                self.note_receipts(line, &session.name)?;
            }
        }
        let state: SeriesState = match line.get(&format!("series/{PREFIX}")) {
            Err(error) if ["not-found", "not-yet"].contains(&code(&error)) => {
                SeriesState::default()
            }
            answer => answer?,
        };
        let seen = Some((line.life, state.in_force));
        if status.readiness == Readiness::CaughtUp && self.subscription.seen != seen {
            let listed = state.publications.iter().find(|it| Some(it.revision) == state.in_force);
            let digest = listed.map(|it| it.digest.to_string());
            self.bank.note(Event::InForce { revision: state.in_force, digest })?;
            self.subscription.seen = seen;
        }
        let first = state.publications.first().filter(|_| state.in_force.is_none());
        if first.is_some_and(|it| !it.reviewed_by.contains(&bank_name(self.bank.index))) {
            match line.send("POST", &format!("series/{PREFIX}/publications/1/review"), "") {
                Err(error) if !["not-yet", "taken"].contains(&code(&error)) => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    fn note_receipts(&self, line: &Line, name: &str) -> Result<()> {
        let all: Vec<Submission> = match line.get(&format!("sessions/{name}/submissions")) {
            // The night has just been dropped with its roster.
            Err(error) if ["not-found", "not-yet"].contains(&code(&error)) => return Ok(()),
            answer => answer?,
        };
        for receipt in all.into_iter().filter_map(|submission| submission.receipt) {
            let (session, revision) = (name.to_owned(), receipt.statement.revision);
            if !self.bank.journal().series_filed.contains(&(session.clone(), revision)) {
                self.bank.note(Event::SeriesFiled { session, revision })?;
            }
        }
        Ok(())
    }
}

fn orders(plan: &Plan, series: &Series) -> [Value; 2] {
    let mut clearing =
        json!({"disclose": "cells", "currency": "USD", "keep": format!("{KEEP_S}s")});
    if plan.load.readers {
        clearing["readers"] =
            json!({"name": "readers.csv", "text": readers_csv(&plan.reader_keys)});
    }
    let filed = json!({
        "timetable": {
            "prefix": PREFIX,
            "cutoff": series::timetable(&series.cutoffs),
            "lead_minutes": LEAD_S / 60,
            "publisher": series.publisher,
            "allow": ["limits", "filers", "holidays"],
            "max_change_percent": 100,
        },
        "program": {"clearing": clearing},
        "layout": SERIES_LAYOUT,
    });
    let cells = String::from_iter((0..series::cells(&plan.load)).map(|cell| format!("c{cell}\n")));
    let rolling = json!({
        "timetable": {
            "prefix": ROLLING,
            "cutoff": series::timetable(&series.rolling()),
            "lead_minutes": LEAD_S / 60,
        },
        "program": {"custom": {
            "source": {"name": "rolling.tw", "text": ROLLING_PROGRAM},
            "tables": [{"name": "cells.csv", "text": format!("cell\n{cells}")}],
            "read": {"last": READ, "of": PREFIX},
        }},
    });
    [filed, rolling]
}
