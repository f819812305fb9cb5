//! Results as the node holds them in memory.

use crate::api::{Alerts, Contribution, Difference, Overview, ResultSummary, RosterFile, Warning};
use serde::{Deserialize, Serialize};
use std::{
    sync::{Arc, Mutex},
    time::Instant,
};
use tidewater_base::Digest;
use tidewater_program::{Footprint, Status};
use tidewater_protocol::{Certificate, Delivery};
use tidewater_report::Night;
use tidewater_tables::{Table, tabulate_for};

/// A result, from the archive.
pub(crate) struct Loaded {
    pub roster: RosterFile,
    pub banks: Vec<String>,
    /// This bank's place among them.
    pub me: Option<usize>,
    pub record: Delivery,
}

impl Loaded {
    pub fn tables(&self) -> Vec<Table<'_>> {
        tabulate_for(self.me, &self.record.proposal.job, &self.record.outcome, &self.banks)
    }

    /// Whether this bank counted, but has no private rows.
    pub fn missed_own_rows(&self) -> bool {
        let Delivery { outcome, certificate, .. } = &self.record;
        outcome.outputs.iter().any(|output| output.private)
            && self.me.is_some_and(|me| lacks_pads(outcome.statuses.get(me), certificate, me))
    }

    /// The result as a clearing night, if it is one.
    pub fn night(&self) -> Option<Night<'_>> {
        Night::new(&self.record.proposal.job, &self.record.outcome, &self.banks)
    }
}

/// What a bank is told of a result that has none of its private rows, although it counted.
pub(crate) const MISSED_ROWS: &str = "this bank's private rows were NOT opened, as its node was away when the \
    query ran. Ask it again under another name";

/// A query counts whoever its nights counted, but opens rows only under the pads that were dealt to itself.
fn lacks_pads(status: Option<&Status>, certificate: &Certificate, bank: usize) -> bool {
    status == Some(&Status::Counted) && certificate.statement.inputs.get(bank) == Some(&None)
}

/// The result that was read last.
pub(crate) struct LastRead {
    pub index: u64,
    pub at: Instant,
    pub loaded: Arc<Loaded>,
}

/// What the readers of results share.
#[derive(Default)]
pub(crate) struct Recent {
    /// The result that was read last. Its lock lets only one result be decoded at a time.
    pub result: Mutex<Option<LastRead>>,
    /// Held while a report is worked out.
    pub reporting: Mutex<()>,
    /// Held while positions are taken from a book, which may then be erased.
    pub positions: Mutex<()>,
    pub unsettled: crate::records::Unsettled,
    /// The last publication that was read for a review.
    pub comparison: Mutex<Option<Comparison>>,
    /// The cancelled nights with no known cut-off that filers wait for, each with the time of the first question.
    pub called_off: Mutex<std::collections::BTreeMap<String, u64>>,
    /// Held while the orders' records are made.
    pub sealing_orders: tokio::sync::Mutex<()>,
    /// Held while an echo is on its way, since the ledger keeps only one.
    pub echoing: tokio::sync::Mutex<()>,
}

/// The digests of a roster, of standing terms, of published tables, and of any reviewed ones.
pub(crate) type Compared = (Digest, Digest, Digest, Option<Digest>);

/// What a review shows that follows from those alone.
#[derive(Clone)]
pub(crate) struct Comparison {
    pub of: Compared,
    pub needs: Footprint,
    pub effect: &'static str,
    pub warnings: Vec<String>,
    pub differences: Vec<Difference>,
}

/// A result in brief.
#[derive(Serialize, Deserialize)]
pub(crate) struct Brief {
    /// Each table's name, and whether it is private.
    pub tables: Vec<(String, bool)>,
    pub banks: Vec<(String, Status)>,
    pub own: Contribution,
    pub alerts: Vec<Alerts>,
    /// Whether its private tables are still padded. It is then not saved.
    #[serde(skip)]
    pub needs_key: bool,
    /// Whether they are withheld. Nor is it saved then.
    #[serde(skip)]
    pub in_doubt: bool,
    pub is_clearing: bool,
}

impl Brief {
    /// Whether a bank counted, but has no private rows.
    pub fn missed_rows_of(&self, bank: &str, certificate: &Certificate) -> bool {
        let mut own = self.banks.iter().enumerate().filter(|(_, (name, _))| name == bank);
        self.tables.iter().any(|(_, is_private)| *is_private)
            && own.any(|(me, (_, status))| lacks_pads(Some(status), certificate, me))
    }

    pub fn members(&self) -> usize {
        self.banks.len()
    }

    pub fn banks_that_are(&self, wanted: Status) -> Vec<String> {
        self.banks.iter().filter(|(_, own)| *own == wanted).map(|(bank, _)| bank.clone()).collect()
    }

    /// The alerts of the tables that every bank sees alike. The others are as secret as a book.
    pub fn public_alerts(&self) -> impl Iterator<Item = &Alerts> {
        self.alerts.iter().filter(|alerts| {
            let table = alerts.output.split('.').next();
            self.tables.iter().any(|(name, private)| Some(&**name) == table && !private)
        })
    }

    pub fn overview(self, summary: ResultSummary, warnings: Vec<Warning>) -> Overview {
        let tables = |all: bool| {
            let wanted = self.tables.iter().filter(|(_, private)| all || *private);
            wanted.map(|(name, _)| name.clone()).collect()
        };
        Overview {
            summary,
            warnings,
            publication: None,
            tables: tables(true),
            private_tables: tables(false),
            contribution: self.own,
            counted: self.banks_that_are(Status::Counted),
            out_of_range: self.banks_that_are(Status::OutOfRange),
            absent: self.banks_that_are(Status::Absent),
            has_report: self.is_clearing,
            alerts: self.alerts,
            needs_key: self.needs_key,
            in_doubt: self.in_doubt,
        }
    }
}
