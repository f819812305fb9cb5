//! Reads a result of the clearing job.

use crate::{Hidden, Level, Line};
use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use std::cell::LazyCell;
use tidewater_base::Digest;
use tidewater_program::{Job, Outcome, Status, alerts_on_limits, declarations, nets_every_book};
use tidewater_tables::{CENTS, Register, by_group, is_clearing};

/// A result of the clearing job, or of a program that has kept its names.
pub struct Night<'a> {
    job: &'a Job,
    outcome: &'a Outcome,
    banks: &'a [String],
    pub(crate) group_of: &'a [u32],
    /// Each is here only if it is what the alerts are compared with.
    cell_limits: Option<&'a [i128]>,
    group_limits: Option<Vec<i128>>,
    currency: Option<String>,
    /// By [`Level`].
    columns: [Columns<'a>; 2],
}

/// The labels of the cells or of the groups, and the outputs that their lines show.
struct Columns<'a> {
    labels: &'a [String],
    alert: &'a [Option<i128>],
    net: Option<&'a [Option<i128>]>,
    concentrated: Option<&'a [Option<i128>]>,
    reviewed: Option<&'a [Option<i128>]>,
}

impl<'a> Columns<'a> {
    fn new(job: &'a Job, outcome: &'a Outcome, level: Level) -> Option<Self> {
        let table = if level == Level::Cell { "cells" } else { "groups" };
        let output = |column, scale| {
            let found = outcome.outputs.iter().find(|own| {
                own.name.split_once('.') == Some((table, column))
                    && own.axes == [level.word()]
                    && own.scale == scale
            });
            found.map(|output| &output.values[..])
        };
        Some(Self {
            labels: job.axes.get(level.word())?,
            alert: output("alert", 0)?,
            net: output("net", CENTS),
            concentrated: output("concentrated", 0),
            reviewed: output("reviewed", 0),
        })
    }
}

/// Banks and filers, by name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contributors {
    /// In the roster's order.
    pub banks: Vec<String>,
    /// In the register's order.
    pub filers: Vec<String>,
}

impl Contributors {
    /// Whether it names nobody.
    pub fn is_empty(&self) -> bool {
        self.banks.is_empty() && self.filers.is_empty()
    }

    /// The contributors here that are not among the others.
    pub fn without(&self, others: &Self) -> Self {
        let without = |own: &[String], others: &[String]| {
            let others = HashSet::from_iter(others);
            own.iter().filter(|name| !others.contains(name)).cloned().collect()
        };
        Self {
            banks: without(&self.banks, &others.banks),
            filers: without(&self.filers, &others.filers),
        }
    }
}

impl<'a> Night<'a> {
    /// `banks` are the members' names. Other programs' results give nothing.
    pub fn new(job: &'a Job, outcome: &'a Outcome, banks: &'a [String]) -> Option<Self> {
        let declared = declarations(&job.source).ok().filter(is_clearing)?;
        let columns = [Level::Group, Level::Cell].map(|level| Columns::new(job, outcome, level));
        let [Some(of_groups), Some(of_cells)] = columns else { return None };
        let group_of = job.maps.get("group_of")?;
        let cell_limits = job.params.get("limit")?;
        let summed = by_group(of_groups.labels.len(), group_of, cell_limits);
        // A certified job may have entries that its program never read.
        let given = job.params.get("group_limit").filter(|_| declared.takes_param("group_limit"));
        let [cells, groups] = alerts_on_limits(&job.source);
        let group_limits = groups.map(|_| given.cloned().unwrap_or(summed));
        let cell_limits = cells.map(|_| &cell_limits[..]);
        Some(Self {
            job,
            outcome,
            banks,
            group_of,
            cell_limits,
            group_limits,
            currency: declared.currency,
            columns: [of_groups, of_cells],
        })
    }

    /// The banks and filers that could have filed.
    pub fn invited(&self) -> Contributors {
        let register = self.outcome.seats().map(|_| Register::of(self.job).0).unwrap_or_default();
        let filers = register.into_iter().map(|filer| filer.name).collect();
        Contributors { banks: self.banks.to_vec(), filers }
    }

    /// The banks and filers whose books count.
    pub fn counted(&self) -> Contributors {
        let Contributors { banks, filers } = self.invited();
        let banks = banks.into_iter().zip(&self.outcome.statuses);
        let banks = banks.filter(|(_, status)| **status == Status::Counted);
        let seats = self.outcome.seats().unwrap_or_default();
        let counts = |at: &u32| seats.get(at).is_some_and(|seat| seat.status == Status::Counted);
        let filers = filers.into_iter().zip(0..).filter(|(_, at)| counts(at));
        Contributors {
            banks: banks.map(|(bank, _)| bank).collect(),
            filers: filers.map(|(filer, _)| filer).collect(),
        }
    }

    /// Whether every book counts and every alert shows. Such a night leaves no breach unconfirmed for
    /// the next, whatever came before it.
    pub fn is_complete(&self) -> bool {
        let hides = |level| self.suppressed(level).next().is_some();
        self.counted() == self.invited() && !hides(Level::Cell) && !hides(Level::Group)
    }

    /// The cells or groups whose alerts the program suppresses.
    pub fn suppressed(&self, level: Level) -> impl Iterator<Item = &'a str> {
        let all = self.labels(level).iter().zip(self.alerts(level));
        all.filter(|(_, alert)| alert.is_none()).map(|(label, _)| &**label)
    }

    /// The catalogue's cells or groups, in its order.
    pub fn labels(&self, level: Level) -> &'a [String] {
        self.columns[level as usize].labels
    }

    /// The group of the cell at this place.
    pub fn group_at(&self, cell: usize) -> &'a str {
        &self.labels(Level::Group)[self.group_of[cell] as usize]
    }

    /// What the result says of the cell or group at this place.
    pub fn line(&self, level: Level, at: usize) -> Line {
        let label = &self.labels(level)[at];
        let is_cell = level == Level::Cell;
        let concentrated = self.columns[level as usize].concentrated;
        Line {
            group: if is_cell { self.group_at(at).to_owned() } else { label.clone() },
            cell: is_cell.then(|| label.clone()),
            breach: is_raised(self.alerts(level)[at]),
            concentrated: concentrated.and_then(|it| Some(it[at]? != 0)),
            change: None,
            limit: if is_cell { self.cell_limits } else { self.group_limits.as_deref() }
                .map(|it| it[at]),
            own: None,
            net: self.net(level, at),
        }
    }

    /// The net of the cell or group at this place, or why it is blank.
    pub fn net(&self, level: Level, at: usize) -> Result<i128, Hidden> {
        let Columns { net, reviewed, .. } = self.columns[level as usize];
        let is_new = reviewed.is_some_and(|it| it[at] == Some(0));
        let why = if is_new { Hidden::Unreviewed } else { Hidden::FewHolders };
        net.ok_or(Hidden::NotDisclosed)?[at].ok_or(why)
    }

    /// Whether the program suppresses the alert of the cell or group at this place.
    pub fn is_suppressed(&self, level: Level, at: usize) -> bool {
        self.alerts(level)[at].is_none()
    }

    /// For the groups and the cells, the digest of what an alert rests on beside the books and the
    /// catalogue. Unless it holds the plain net of all books against the limit, that may be anything in the job.
    pub(crate) fn terms(&self) -> [Digest; 2] {
        let is_plain = nets_every_book(&self.job.source);
        let job = LazyCell::new(|| Digest::of("tidewater 1 a report's job", self.job));
        let plain = |how| Digest::of("tidewater 1 a report's threshold", &(&self.currency, how));
        let [cells, groups] = alerts_on_limits(&self.job.source);
        [groups, cells].map(|how| how.filter(|_| is_plain).map_or_else(|| *job, plain))
    }

    /// Whether this level's alerts hold the plain net against the limit.
    pub(crate) fn is_plain(&self, level: Level) -> bool {
        let limits =
            if level == Level::Cell { self.cell_limits } else { self.group_limits.as_deref() };
        limits.is_some() && nets_every_book(&self.job.source)
    }

    pub(crate) fn alerts(&self, level: Level) -> &'a [Option<i128>] {
        self.columns[level as usize].alert
    }
}

/// A program may grade its alerts.
pub(crate) fn is_raised(alert: Option<i128>) -> bool {
    alert.is_some_and(|grade| grade != 0)
}
