//! Chooses a report's rows, for one night or for a trend over several.

use super::{
    load,
    member::{WholeReport, report},
    read::has_expired,
};
use crate::{api::*, hub::Hub};
use std::{
    cmp::Reverse,
    collections::{HashMap, HashSet},
    sync::Arc,
};
use tidewater_report::{Line, sort_lines};
use tidewater_tables::{Field, Grid};

/// The most rows of a trend, over all its nights. A spreadsheet holds as many.
const MAX_TREND_ROWS: usize = 1_000_000;

/// What was asked for: for each night, newest first, a report without its rows, and those as lines.
pub(crate) struct Chosen {
    nights: Vec<(Report, Vec<Line>)>,
    is_trend: bool,
}

/// The order of a trend's rows, by level and label.
type Places = HashMap<(Level, String), usize>;

/// Unless it `shows_book`, the cells that have no row of their own have no position.
pub(crate) fn choose(
    hub: &Arc<Hub>,
    summary: ResultSummary,
    wanted: &Selection,
    shows_book: bool,
) -> Result<Chosen, Problem> {
    if wanted.nights.is_some_and(|nights| !(1..=MAX_NIGHTS).contains(&nights)) {
        return Err(Problem::invalid(format_args!("a trend has 1 to {MAX_NIGHTS} nights")));
    }
    let report = |summary| report(hub, summary, shows_book);
    let newest = report(summary)?;
    let has_group =
        |group: &String| newest.kept.comparison.lines.iter().any(|line| line.group == *group);
    if let Some(group) = wanted.group.as_ref().filter(|group| !has_group(group)) {
        let name = &newest.summary.name;
        return Err(Problem::invalid(format_args!("{name} has no group named {group:?}")));
    }
    let lines = newest.select(hub, wanted)?;
    let mut head = newest.head(wanted, lines.len());
    if newest.brief.is_clearing && !Search::new(wanted).0.is_empty() {
        head.elsewhere = Some(newest.elsewhere(hub, wanted, &lines)?);
    }
    match wanted.nights {
        None => Ok(Chosen { nights: vec![(head, page(lines, wanted))], is_trend: false }),
        Some(nights) => trend(hub, head, lines, nights, wanted, report),
    }
}

fn page<T>(all: Vec<T>, wanted: &Selection) -> Vec<T> {
    let rest = all.into_iter().skip(wanted.offset.unwrap_or(0));
    rest.take(wanted.limit.unwrap_or(usize::MAX)).collect()
}

/// Whatever matches on any of the nights has a row on each, also while it is within its limit. The
/// nights are read twice, so that only one is ever held whole.
fn trend(
    hub: &Arc<Hub>,
    newest: Report,
    lines: Vec<Line>,
    nights: usize,
    wanted: &Selection,
    report: impl Fn(ResultSummary) -> Result<WholeReport, Problem>,
) -> Result<Chosen, Problem> {
    let (mut matching, mut seen) = (Vec::new(), HashSet::new());
    let mut add = |lines: Vec<Line>| {
        let places = lines.iter().map(|line| (line.level(), line.label().to_owned()));
        matching.extend(places.filter(|place| seen.insert(place.clone())));
    };
    add(lines);
    let mut heads = vec![newest];
    while heads.len() < nights
        && let Some(name) = heads.last().and_then(|head| head.previous.as_ref())
        && let Some(previous) = hub.view().result(name).cloned()
        && !has_expired(hub, &previous)?
    {
        let earlier = report(previous)?;
        let lines = earlier.select(hub, wanted)?;
        heads.push(earlier.head(wanted, lines.len()));
        add(lines);
    }
    heads[0].matching = matching.len() as u64;
    let places: Places = page(matching, wanted).into_iter().zip(0..).collect();
    if places.len() * heads.len() > MAX_TREND_ROWS {
        return Err(Problem::invalid(format_args!(
            "a trend has at most {MAX_TREND_ROWS} rows; ask for fewer nights, a search or a limit"
        )));
    }
    let with_rows = |head: Report| {
        let lines = report(head.summary.clone())?.lines_at(hub, &places)?;
        Ok((head, lines))
    };
    Ok(Chosen {
        nights: heads.into_iter().map(with_rows).collect::<Result<_, Problem>>()?,
        is_trend: true,
    })
}

impl Chosen {
    pub fn newest(&self) -> &Report {
        &self.nights[0].0
    }

    pub fn into_report(self) -> Report {
        let whole = |(head, lines): (_, Vec<_>)| Report {
            rows: lines.iter().map(ReportRow::from).collect(),
            ..head
        };
        let mut nights = self.nights.into_iter().map(whole);
        let newest = nights.next().expect("a report has a night");
        Report { earlier: nights.collect(), ..newest }
    }
}

/// A warning is a row too, or a file with no breach would pass for an all-clear.
impl Grid for Chosen {
    fn name(&self) -> &str {
        "report"
    }

    fn header(&self) -> Vec<&str> {
        self.is_trend.then_some("night").into_iter().chain(Line::HEADER).collect()
    }

    fn each_row(&self, visit: &mut dyn FnMut(&[Field])) {
        for (head, lines) in &self.nights {
            let night = self.is_trend.then_some(Field::Text(&head.summary.name));
            let mut visit = |fields: &[Field]| visit(&[night.as_slice(), fields].concat());
            for Warning { kind, text } in &head.warnings {
                visit(&Line::warning(&word(kind), text));
            }
            lines.iter().for_each(|line| visit(&line.fields()));
        }
    }
}

impl WholeReport {
    fn lines(&self) -> &[Line] {
        &self.kept.comparison.lines
    }

    /// The lines that match, in order.
    fn select(&self, hub: &Hub, wanted: &Selection) -> Result<Vec<Line>, Problem> {
        let is_shown = |line: &Line| match wanted.shown() {
            Show::Breaches => line.breach || line.change.is_some(),
            Show::Own => (line.breach || line.change.is_some()) && is_own(line),
            Show::Changes => line.change.is_some_and(|change| change != Change::Continuing),
            Show::Groups => line.level() == Level::Group,
            Show::All => true,
        };
        let search = Search::new(wanted);
        let matches = |line: &&Line| {
            let is_in_group = wanted.group.as_ref().is_none_or(|group| *group == line.group);
            is_in_group && is_shown(line) && search.finds_line(line)
        };
        let held = match wanted.group.as_ref().filter(|_| self.shows_book) {
            Some(wanted) => self.more_cells(hub, |cell, group| {
                group == wanted
                    && self.own.positions.get(Level::Cell, cell).is_some_and(|it| it != 0)
            })?,
            None => Vec::new(),
        };
        let mut lines: Vec<_> = self.lines().iter().chain(&held).filter(matches).cloned().collect();
        let size = |value: Option<i128>| Reverse(value.map(i128::unsigned_abs));
        match wanted.sort {
            None => sort_lines(&mut lines),
            Some(Sort::Name) => lines.sort_by(|a, b| (&a.group, &a.cell).cmp(&(&b.group, &b.cell))),
            Some(Sort::Limit) => lines.sort_by_key(|line| Reverse(line.limit)),
            Some(Sort::Own) => lines.sort_by_key(|line| size(line.own)),
            Some(Sort::Use) => lines.sort_by_cached_key(|line| size(line.limit_use())),
            Some(Sort::Net) => lines.sort_by_key(|line| size(line.net.ok())),
        }
        Ok(lines)
    }

    /// Lines for the cells that have none, of those that are wanted by their name and group.
    fn more_cells(
        &self,
        hub: &Hub,
        is_wanted: impl Fn(&str, &str) -> bool,
    ) -> Result<Vec<Line>, Problem> {
        let loaded = load(hub, &self.summary)?;
        let Some(night) = loaded.night() else { return Ok(Vec::new()) };
        let listed: HashSet<_> = self.lines().iter().filter_map(|it| it.cell.as_deref()).collect();
        let hidden: HashSet<_> = night.suppressed(Level::Cell).collect();
        let mut lines = Vec::new();
        for (at, cell) in night.labels(Level::Cell).iter().enumerate() {
            if is_wanted(cell, night.group_at(at)) && !listed.contains(&**cell) {
                let change = hidden.contains(&**cell).then_some(Change::Unconfirmed);
                let mut line = Line { change, ..night.line(Level::Cell, at) };
                if self.shows_book {
                    self.own.positions.fill(&mut line);
                }
                lines.push(line);
            }
        }
        Ok(lines)
    }

    /// The lines of those places that this night has, in their order.
    fn lines_at(&self, hub: &Hub, places: &Places) -> Result<Vec<Line>, Problem> {
        let place = |line: &Line| places.get(&(line.level(), line.label().to_owned())).copied();
        let mut lines =
            Vec::from_iter(self.lines().iter().filter(|it| place(it).is_some()).cloned());
        if lines.len() < places.len() {
            let cells = places.keys().filter(|(level, _)| *level == Level::Cell);
            let cells: HashSet<_> = cells.map(|(_, cell)| &**cell).collect();
            lines.extend(self.more_cells(hub, |cell, _| cells.contains(cell))?);
        }
        lines.sort_by_cached_key(place);
        Ok(lines)
    }

    /// The report without its rows.
    fn head(&self, wanted: &Selection, matching: usize) -> Report {
        let comparison = &self.kept.comparison;
        let previous = self.kept.previous.clone();
        let since = comparison.absences.first().filter(|it| Some(&it.night) == previous.as_ref());
        let mut warnings = self.warnings.clone();
        warnings.extend(self.cannot_choose(wanted));
        Report {
            summary: self.summary.clone(),
            bank: self.bank.clone(),
            contribution: self.brief.own,
            missing_since_previous: since.map(|it| it.who.banks.clone()).unwrap_or_default(),
            joined_since_previous: comparison.joined.banks.clone(),
            previous,
            notes: warnings.iter().map(|it| it.text.clone()).chain(self.notes()).collect(),
            warnings,
            publication: self.publication,
            tally: self.brief.is_clearing.then(|| self.tally()),
            matching: matching as u64,
            elsewhere: None,
            rows: Vec::new(),
            earlier: Vec::new(),
        }
    }

    /// Why rows that were asked for may be missing.
    fn cannot_choose(&self, wanted: &Selection) -> Option<Warning> {
        let positions = &self.own.positions;
        let (kind, text) = match wanted.shown() {
            _ if !self.brief.is_clearing => return None,
            Show::Changes if self.lost_previous.is_some() => (
                WarningKind::NoEarlierNight,
                "The changes are unknown, as the night before is gone.",
            ),
            Show::Changes if self.kept.previous.is_none() => {
                (WarningKind::NoEarlierNight, "There is no earlier night to compare with.")
            }
            Show::Own if !positions.has_any() => (
                WarningKind::UnknownPositions,
                "This bank's positions are unknown, so no rows can be chosen by them.",
            ),
            Show::All if wanted.group.is_some() && !self.shows_book => (
                WarningKind::UnknownPositions,
                "The bank's cells within their limits have no rows for a token, unless node.toml has \
                 `tokens_read_books = true`.",
            ),
            Show::All if wanted.group.is_some() && !positions.is_whole() => (
                WarningKind::UnknownPositions,
                "This node lacks the bank's whole book, so its cells within their limits have no rows.",
            ),
            _ => return None,
        };
        Some(Warning { kind, text: text.into() })
    }

    fn tally(&self) -> Tally {
        let count =
            |is: &dyn Fn(&Line) -> bool| self.lines().iter().filter(|l| is(l)).count() as u64;
        let changed = |change| count(&|line| line.change == Some(change));
        // A count of the known ones would pass for that of all.
        let is_known =
            self.own.positions.has_any() && count(&|it| it.breach && it.own.is_none()) == 0;
        Tally {
            groups: count(&|line| line.breach && line.level() == Level::Group),
            cells: count(&|line| line.breach && line.level() == Level::Cell),
            own: is_known.then(|| count(&|line| line.breach && is_own(line))),
            new: changed(Change::New),
            cured: changed(Change::Cured),
            unconfirmed: changed(Change::Unconfirmed),
            limit_raised: changed(Change::LimitRaised),
            removed: changed(Change::Removed),
            regrouped: changed(Change::Regrouped),
        }
    }

    /// Tells a cell that is within its limit from a slip of the keyboard.
    fn elsewhere(
        &self,
        hub: &Hub,
        wanted: &Selection,
        shown: &[Line],
    ) -> Result<Elsewhere, Problem> {
        let search = Search::new(wanted);
        let shown: HashSet<_> = shown.iter().map(|line| (line.level(), line.label())).collect();
        let is_other = |line: &&Line| !shown.contains(&(line.level(), line.label()));
        let found = self.lines().iter().filter(|line| search.finds_line(line));
        let cells = self.more_cells(hub, |cell, _| search.finds(cell))?;
        let within_limit = cells.iter().filter(|line| line.change.is_none());
        Ok(Elsewhere {
            other_rows: found.filter(is_other).count() as u64,
            cells_within_limit: within_limit.filter(is_other).count() as u64,
        })
    }
}

/// The text to look for, in lower case.
struct Search(String);

impl Search {
    fn new(wanted: &Selection) -> Self {
        Self(wanted.search.as_deref().unwrap_or_default().trim().to_lowercase())
    }

    fn finds(&self, label: &str) -> bool {
        self.0.is_empty() || label.to_lowercase().contains(&self.0)
    }

    fn finds_line(&self, line: &Line) -> bool {
        line.cell.iter().chain([&line.group]).any(|label| self.finds(label))
    }
}

fn is_own(line: &Line) -> bool {
    line.own.is_some_and(|own| own != 0)
}
