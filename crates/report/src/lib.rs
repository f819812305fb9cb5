//! What a clearing night means for one member. It uses only the result and the member's own book.

use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use tidewater_program::{Job, Outcome, Status, declarations};
use tidewater_tables::{CENTS, Field, Grid, Register, by_group, is_clearing};
use utoipa::ToSchema;

/// A cell or a group.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "kebab-case")]
pub enum Level {
    /// A group of cells.
    Group,
    /// One cell.
    Cell,
}

/// How a breach has changed since the night before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Change {
    /// It was no breach then.
    New,
    /// It was a breach then too.
    Continuing,
    /// It has ended, and every bank and filer that counted then counts now.
    Cured,
    /// It does not show, but its alert is suppressed, or a bank or filer that counted then does not
    /// count now.
    Unconfirmed,
    /// It does not show, but its limit is higher now.
    LimitRaised,
    /// It has left the catalogue.
    Removed,
}

/// Why a net is blank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Hidden {
    /// The session's disclosure level publishes no such net.
    NotDisclosed,
    /// Too few banks hold a position in it, or one of them dominates it. The result does not say which.
    FewHolders,
}

/// A group, or a cell that is or was in breach. Money is in cents. It is as secret as a book.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    /// The group, or the cell's group.
    pub group: String,
    /// The cell, unless the line is for the whole group.
    pub cell: Option<String>,
    /// Whether the net is beyond the limit.
    pub breach: bool,
    /// For a group, whether its Herfindahl index is above a quarter.
    pub concentrated: Option<bool>,
    /// Absent if there was no night before, no breach on either, or no alert to compare with.
    pub change: Option<Change>,
    /// The limit.
    pub limit: i128,
    /// This bank's position, if it is known.
    pub own: Option<i128>,
    /// The net of all counted banks.
    pub net: Result<i128, Hidden>,
}

/// A result of the clearing job, or of a program that has kept its names.
pub struct Night<'a> {
    job: &'a Job,
    outcome: &'a Outcome,
    banks: &'a [String],
    group_of: &'a [u32],
    cell_limits: &'a [i128],
    group_limits: Vec<i128>,
}

impl<'a> Night<'a> {
    /// `banks` are the members' names. Other programs' results give nothing.
    pub fn new(job: &'a Job, outcome: &'a Outcome, banks: &'a [String]) -> Option<Self> {
        let declared = declarations(&job.source).ok().filter(is_clearing)?;
        job.axes.get("cell")?;
        let group_of = job.maps.get("group_of")?;
        let cell_limits = job.params.get("limit")?;
        let summed = by_group(job.axes.get("group")?.len(), group_of, cell_limits);
        // A result of an earlier release may have entries that its program never read.
        let given = job.params.get("group_limit").filter(|_| declared.takes_param("group_limit"));
        let group_limits = given.cloned().unwrap_or(summed);
        let night = Self { job, outcome, banks, group_of, cell_limits, group_limits };
        [Level::Cell, Level::Group]
            .iter()
            .all(|l| night.output(*l, "alert").is_some())
            .then_some(night)
    }

    /// The banks that counted on the night before, and do not count now.
    pub fn missing_since(&self, before: &Night) -> Vec<String> {
        let counts = |bank: &&String| self.counted().any(|own| own == *bank);
        before.counted().filter(|bank| !counts(bank)).cloned().collect()
    }

    /// The same for the filers, which are matched by name.
    pub fn filers_missing_since(&self, before: &Night) -> Vec<String> {
        let counted: HashSet<_> = self.counted_filers().into_iter().collect();
        before.counted_filers().into_iter().filter(|filer| !counted.contains(filer)).collect()
    }

    /// The names of the filers whose books count, in the register's order.
    pub fn counted_filers(&self) -> Vec<String> {
        let seats = self.outcome.seats().unwrap_or_default();
        let counts = |at: &u32| seats.get(at).is_some_and(|seat| seat.status == Status::Counted);
        let filers = Register::of(self.job).0.into_iter().zip(0..);
        filers.filter(|(_, at)| counts(at)).map(|(filer, _)| filer.name).collect()
    }

    /// How many filers the register has.
    pub fn filers(&self) -> usize {
        self.outcome.seats().map_or(0, |_| Register::of(self.job).0.len())
    }

    /// The cells or groups whose alerts the program suppresses.
    pub fn suppressed(&self, level: Level) -> impl Iterator<Item = &'a str> {
        self.with_alert(level, None).map(|(label, _)| label)
    }

    /// Every group, and the cells that are or were in breach, as [`sort_lines`] orders them.
    pub fn lines(&self, book: Option<&[i128]>, before: Option<&Night>) -> Vec<Line> {
        let book = book.filter(|book| book.len() == self.group_of.len());
        let positions = book.map(|book| by_group(self.group_limits.len(), self.group_of, book));
        let is_partial = before.is_some_and(|before| {
            !self.missing_since(before).is_empty() || !self.filers_missing_since(before).is_empty()
        });
        let mut lines = Vec::new();
        for (level, own) in [(Level::Group, positions.as_deref()), (Level::Cell, book)] {
            let mut old: HashMap<_, _> =
                before.iter().flat_map(|night| night.with_alert(level, Some(1))).collect();
            let unknown: HashSet<_> =
                before.iter().flat_map(|night| night.suppressed(level)).collect();
            let alerts = self.output(level, "alert").unwrap_or(&[]);
            let limits = self.limits(level);
            let nets = self.output(level, "net");
            let concentrated = self.output(level, "concentrated");
            for (at, label) in self.labels(level).iter().enumerate() {
                let breach = alerts[at] == Some(1);
                let was = before.zip(old.remove(&**label));
                if level == Level::Cell && !breach && was.is_none() {
                    continue;
                }
                let change = match (breach, was) {
                    _ if alerts[at].is_none() => Some(Change::Unconfirmed),
                    (true, None) if unknown.contains(&**label) => None,
                    (true, None) => before.map(|_| Change::New),
                    (true, Some(_)) => Some(Change::Continuing),
                    (false, None) => None,
                    _ if is_partial => Some(Change::Unconfirmed),
                    (_, Some((night, old))) if limits[at] > night.limits(level)[old] => {
                        Some(Change::LimitRaised)
                    }
                    _ => Some(Change::Cured),
                };
                lines.push(Line {
                    breach,
                    change,
                    concentrated: concentrated.and_then(|flags| Some(flags[at]? == 1)),
                    own: own.map(|own| own[at]),
                    net: nets
                        .ok_or(Hidden::NotDisclosed)
                        .and_then(|n| n[at].ok_or(Hidden::FewHolders)),
                    ..self.bare_line(level, at)
                });
            }
            let mut gone: Vec<_> = old.into_values().collect();
            gone.sort_unstable();
            lines.extend(gone.into_iter().filter_map(|at| Some(before?.bare_line(level, at))));
        }
        sort_lines(&mut lines);
        lines
    }

    /// What is known of a cell or group that has left the catalogue.
    fn bare_line(&self, level: Level, at: usize) -> Line {
        let is_cell = level == Level::Cell;
        let group = if is_cell { self.group_of[at] as usize } else { at };
        Line {
            group: self.labels(Level::Group)[group].clone(),
            cell: is_cell.then(|| self.labels(level)[at].clone()),
            breach: false,
            concentrated: None,
            change: Some(Change::Removed),
            limit: self.limits(level)[at],
            own: None,
            net: Err(Hidden::NotDisclosed),
        }
    }

    /// The labels that have this alert, with their positions.
    fn with_alert(
        &self,
        level: Level,
        wanted: Option<i128>,
    ) -> impl Iterator<Item = (&'a str, usize)> {
        let alerts = self.output(level, "alert").into_iter().flatten();
        let all = self.labels(level).iter().zip(0..).zip(alerts);
        all.filter(move |(_, alert)| **alert == wanted).map(|((label, at), _)| (&**label, at))
    }

    fn counted(&self) -> impl Iterator<Item = &'a String> {
        let banks = self.banks.iter().zip(&self.outcome.statuses);
        banks.filter(|(_, status)| **status == Status::Counted).map(|(bank, _)| bank)
    }

    fn labels(&self, level: Level) -> &'a [String] {
        &self.job.axes[level.word()]
    }

    fn limits(&self, level: Level) -> &[i128] {
        if level == Level::Cell { self.cell_limits } else { &self.group_limits }
    }

    fn output(&self, level: Level, column: &str) -> Option<&'a [Option<i128>]> {
        let name = format!("{}s.{column}", level.word());
        let scale = if column == "net" { CENTS } else { 0 };
        let mut outputs = self.outcome.outputs.iter();
        let found = outputs
            .find(|own| own.name == name && own.axes == [level.word()] && own.scale == scale);
        found.map(|output| &output.values[..])
    }
}

/// Puts breaches first, and within each level those in which this bank's position is largest.
pub fn sort_lines(lines: &mut [Line]) {
    lines.sort_by_key(|line| {
        let size = line.own.map(i128::unsigned_abs);
        // `false` sorts first: breaches, and then what has just stopped being one.
        (!line.breach, line.change.is_none(), line.level(), Reverse(size))
    });
}

impl Level {
    fn word(self) -> &'static str {
        if self == Self::Cell { "cell" } else { "group" }
    }
}

impl Change {
    /// How the report spells it.
    pub fn word(self) -> &'static str {
        match self {
            Self::New => "new",
            Self::Continuing => "continuing",
            Self::Cured => "cured",
            Self::Unconfirmed => "unconfirmed",
            Self::LimitRaised => "limit-raised",
            Self::Removed => "removed",
        }
    }
}

impl Hidden {
    /// How the report spells it.
    pub fn word(self) -> &'static str {
        if self == Self::FewHolders { "few-holders" } else { "not-disclosed" }
    }
}

impl Line {
    /// Whether it is for a cell or a group.
    pub fn level(&self) -> Level {
        if self.cell.is_some() { Level::Cell } else { Level::Group }
    }

    /// The size of this bank's position against the limit, in tenths of a per cent.
    pub fn limit_use(&self) -> Option<i128> {
        per_mille(self.own?.checked_abs()?, self.limit)
    }

    /// This bank's position against the net, in tenths of a per cent. It is negative if it offsets.
    pub fn share(&self) -> Option<i128> {
        per_mille(self.own?, self.net.ok()?)
    }
}

/// Rounded to the nearest, and a half away from zero.
fn per_mille(part: i128, whole: i128) -> Option<i128> {
    // Division drops the fraction towards zero. So take it in halves, and let an odd half count as
    // a whole.
    let doubled = part.checked_mul(2000)?.checked_div(whole)?;
    Some((doubled + doubled.signum()) / 2)
}

/// Some of a report's lines, to be written.
pub struct Lines<'a>(pub Vec<&'a Line>);

impl Grid for Lines<'_> {
    fn name(&self) -> &str {
        "report"
    }

    fn header(&self) -> Vec<&str> {
        "level group cell breach change concentrated limit own use_percent net share_percent \
         net_hidden"
            .split(' ')
            .collect()
    }

    fn each_row(&self, visit: &mut dyn FnMut(&[Field])) {
        let number =
            |value: Option<i128>, scale| value.map_or(Field::Blank, |v| Field::Number(v, scale));
        for line in &self.0 {
            visit(&[
                Field::Text(line.level().word()),
                Field::Text(&line.group),
                line.cell.as_deref().map_or(Field::Blank, Field::Text),
                number(Some(line.breach.into()), 0),
                line.change.map_or(Field::Blank, |change| Field::Text(change.word())),
                number(line.concentrated.map(Into::into), 0),
                number(Some(line.limit), CENTS),
                number(line.own, CENTS),
                number(line.limit_use(), 1),
                number(line.net.ok(), CENTS),
                number(line.share(), 1),
                line.net.err().map_or(Field::Blank, |why| Field::Text(why.word())),
            ]);
        }
    }
}
