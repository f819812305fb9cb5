//! Gives the part of a report that is asked for, for one night or for a trend over several.

use super::{
    brief::{brief, earlier_cutoffs},
    member::{WholeReport, report},
    read::has_expired,
    rows::{TrendOrder, is_own},
};
use crate::{api::*, hub::Hub};
use std::{collections::HashSet, sync::Arc};
use tidewater_report::Line;
use tidewater_tables::{Field, Grid};

/// The most rows of a trend, over all its nights. A spreadsheet holds as many.
const MAX_TREND_ROWS: usize = 1_000_000;

/// What was asked for: for each night, newest first, a report without its rows, and those as lines.
pub(crate) struct Chosen {
    nights: Vec<(Report, Vec<Line>)>,
    is_trend: bool,
}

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
    // No rows would pass for no breach.
    if !newest.brief.is_clearing && (wanted.nights.is_some() || wanted.search.is_some()) {
        return Err(no_report(&newest.summary.name));
    }
    if let Some(group) = &wanted.group
        && !newest.has_group(hub, group)?
    {
        let name = &newest.summary.name;
        return Err(Problem::invalid(format_args!("{name} has no group named {group:?}")));
    }
    // A trend counts what matches on any night, and so needs every match.
    let end = wanted.limit.filter(|_| wanted.nights.is_none());
    let end = end.map_or(usize::MAX, |limit| limit.saturating_add(wanted.offset.unwrap_or(0)));
    let (lines, matching) = newest.select(hub, wanted, end)?;
    let mut head = newest.head(wanted, matching);
    head.currency = newest.facts.currency.clone();
    head.elsewhere = newest.elsewhere(hub, wanted)?;
    match wanted.nights {
        None => Ok(Chosen { nights: vec![(head, page(lines, wanted))], is_trend: false }),
        Some(nights) => trend(hub, head, lines, nights, wanted, report),
    }
}

/// The refusal to choose rows of a result that has none.
pub(crate) fn no_report(name: &str) -> Problem {
    Problem::invalid(format_args!(
        "{name} is not the clearing job, so it has no report; name a night, or save its tables"
    ))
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
    let before = earlier_cutoffs(&hub.view(), &newest.summary);
    let mut heads = vec![newest];
    for previous in before {
        if heads.len() == nights || has_expired(hub, &previous)? {
            break;
        }
        if !brief(hub, &previous)?.is_clearing {
            continue;
        }
        let earlier = report(previous)?;
        let (lines, matching) = earlier.select(hub, wanted, usize::MAX)?;
        heads.push(earlier.head(wanted, matching));
        add(lines);
    }
    heads[0].matching = matching.len() as u64;
    let places: TrendOrder = page(matching, wanted).into_iter().zip(0..).collect();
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
            let mut visit = |fields: &[Field]| match night {
                Some(night) => visit(&[&[night], fields].concat()),
                None => visit(fields),
            };
            for Warning { kind, text } in &head.warnings {
                visit(&Line::warning(&word(kind), text));
            }
            lines.iter().for_each(|line| visit(&line.fields()));
        }
    }
}

impl WholeReport {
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
            currency: None,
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
}
