//! Jobs that approve or order again what the bank has ended. They run on each disk and under each roster.

use super::{api::Status, client::Client};
use crate::{
    bank_name,
    event::{Event, Vote},
    night_name,
};
use anyhow::Result;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use tidewater_lab::driver::{Line, code};
use tidewater_node::api::Phase;

/// The standing order's program.
pub(super) const PROGRAM: &str = "input x: integer in 0 .. 9\noutput total: integer = sum(x)\n";
const DAY_S: u64 = 86_400;

#[derive(Default)]
pub(super) struct Reruns {
    /// The nights that were approved again, each with the disk, the era and the count of its answered votes.
    approvals: BTreeSet<(usize, usize, Option<usize>, usize)>,
    /// The disks and eras in which the order was set, whether it had been cleared by then, and the
    /// last disk that had its records back.
    orders: BTreeSet<(usize, Option<usize>, bool, usize)>,
    /// The order's time of day, which no run reaches.
    cutoff: Option<String>,
    has_cleared: bool,
}

/// Whether a request succeeded, unless it is to be sent again.
fn succeeds<T>(answer: Result<T>) -> Result<bool> {
    match answer {
        Err(error) if ["taken", "closed", "conflict"].contains(&code(&error)) => Ok(false),
        answer => answer.map(|_| true),
    }
}

impl Client<'_> {
    /// `status` is newer than every answer that the journal has.
    pub(super) fn rerun_decisions(&mut self, line: &Line, status: &Status) -> Result<()> {
        self.rerun_approvals(line, status)?;
        self.rerun_order(line)
    }

    fn rerun_approvals(&mut self, line: &Line, status: &Status) -> Result<()> {
        for night in 0..self.run.plan.load.nights {
            let (known, era) = {
                let journal = self.bank.journal();
                (journal.nights[night].clone(), journal.era)
            };
            let occasion = (night, line.disk, era, known.votes.len());
            if !known.has_voted(Vote::Cancel) || self.reruns.approvals.contains(&occasion) {
                continue;
            }
            let name = night_name(night);
            let open = status.sessions.iter().find(|it| it.name == name && it.phase == Phase::Open);
            let cancels = open.map(|it| it.cancelling.contains(&bank_name(self.bank.index)));
            let terms = self.terms(night, known.cutoff_unix_s);
            let is_accepted = succeeds(line.post::<Value>("sessions", &terms))?;
            self.bank.note(Event::ApprovalReran { night, cancels, is_accepted })?;
            self.reruns.approvals.insert(occasion);
        }
        Ok(())
    }

    /// The order stands for the first night, so that backups have it, and is then cleared.
    fn rerun_order(&mut self, line: &Line) -> Result<()> {
        let (era, is_over, recovered) = {
            let journal = self.bank.journal();
            (journal.era, journal.nights[0].over, journal.recovered)
        };
        if is_over && !self.reruns.has_cleared && !self.reruns.orders.is_empty() {
            line.send("DELETE", "schedule?prefix=side", "")?;
            self.bank.note(Event::OrderCleared)?;
            self.reruns.has_cleared = true;
        }
        let occasion = (line.disk, era, self.reruns.has_cleared, recovered);
        if self.reruns.orders.contains(&occasion) {
            return Ok(());
        }
        let is_listed = match line.get::<Option<Value>>("schedule?prefix=side") {
            // The order stands in the ledger, and this disk lacks it until `recover`.
            Err(error) if code(&error) == "not-yet" => false,
            order => order?.is_some(),
        };
        let cutoff = self.reruns.cutoff.get_or_insert_with(|| {
            let hour = (crate::event::now_ms() / 1000 + DAY_S / 2) % DAY_S / 3600;
            format!("{hour:02}:00 UTC")
        });
        let order = json!({
            "timetable": {"prefix": "side", "cutoff": cutoff, "lead_minutes": 1},
            "program": {"custom": {"source": {"name": "side.tw", "text": PROGRAM}, "tables": []}},
        });
        let is_accepted = match line.send("PUT", "schedule", &order.to_string()) {
            // It cannot be compared with the order in force until `recover`. A cleared one is refused for good.
            Err(error) if code(&error) == "not-yet" && !self.reruns.has_cleared => false,
            answer => succeeds(answer)?,
        };
        self.bank.note(Event::OrderReran { is_listed, is_accepted })?;
        self.reruns.orders.insert(occasion);
        Ok(())
    }
}
