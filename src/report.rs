//! The member's report.

use crate::{
    context::{Context, Patience, aligned, word_parser, write_file},
    failure::Kind,
    results::ResultReader,
};
use anyhow::Result;
use clap::Args;
use serde_json::json;
use std::{cmp::Reverse, collections::HashMap, path::PathBuf};
use tidewater_node::api::{
    Elsewhere, Report, ReportRow, Selection, Show, Sort, Tally, Warning, word,
};
use tidewater_tables::Readers;

/// How many rows a terminal gets, unless more are asked for.
pub const SHOWN_ROWS: usize = 30;
const HEADER: [&str; 8] = ["group", "cell", "state", "limit", "own", "use %", "net", "share %"];

/// The arguments of `report`.
#[derive(Args)]
pub struct ShowReport {
    /// The session's name, or `latest` for the newest result that has a report
    #[arg(default_value = "latest")]
    session: String,
    /// Which rows [default: breaches, and all of a group or in a workbook]
    #[arg(long, value_name = "ROWS")]
    #[arg(value_parser = word_parser::<Show>(&["breaches", "current", "own", "changes", "groups", "all"]))]
    show: Option<Show>,
    /// Only this group, with every cell of it in which this bank has a position
    #[arg(long, value_name = "NAME")]
    group: Option<String>,
    /// Show a trend: the same rows on so many nights, up to this one
    #[arg(long, value_name = "N")]
    nights: Option<usize>,
    /// Only rows whose cell or group has this text
    #[arg(long, value_name = "TEXT")]
    search: Option<String>,
    /// Their order [default: breaches first, and among them the largest own positions]
    #[arg(long, value_name = "COLUMN")]
    #[arg(value_parser = word_parser::<Sort>(&["name", "limit", "own", "use", "net"]))]
    sort: Option<Sort>,
    /// The most rows [default: 30, and all with --json or --out]
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    /// Save the rows as FILE.csv, or the report and every table as FILE.xlsx
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// First wait until the result is delivered
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    patience: Patience,
}

impl ShowReport {
    /// Prints or saves the report.
    pub fn run(self, context: &Context) -> Result<()> {
        let mut wanted = Selection {
            show: self.show,
            group: self.group,
            nights: self.nights,
            search: self.search,
            sort: self.sort,
            offset: None,
            limit: self.limit,
        };
        let reader = ResultReader { context, patience: self.wait.then_some(&self.patience) };
        // The node knows which is the latest result that has a report.
        let name = reader.find(&self.session).map(|_| &self.session)?;
        let Some(path) = self.out else {
            wanted.limit = wanted.limit.or((!context.json).then_some(SHOWN_ROWS));
            let report = reader.ask(|node| node.report(name, &wanted))?;
            return context.print(&report, describe(&report));
        };
        let bytes = match path.extension().map(|kind| kind.to_ascii_lowercase()) {
            Some(kind) if kind == "csv" => reader.ask(|node| node.report_csv(name, &wanted))?,
            Some(kind) if kind == "xlsx" => reader.ask(|node| node.workbook(name, &wanted))?,
            _ => return Err(Kind::Invalid.because("name a file that ends in .xlsx or .csv")),
        };
        write_file(&path, &bytes, Readers::Owner)?;
        let path = path.display().to_string();
        context.print(&json!({ "path": path }), format!("The report is in {path}."))
    }
}

pub fn describe(report: &Report) -> String {
    let mut facts = vec![
        vec!["Session".into(), report.summary.name.clone()],
        vec!["Bank".into(), format!("{}: {}", report.bank, word(report.contribution))],
    ];
    if report.tally.is_none() {
        facts.push(vec!["Report".into(), "none for this session".into()]);
    }
    if let Some(tally) = report.tally {
        let Tally { groups, cells, own, new, cured, .. } = tally;
        let own = own.map_or("own positions unknown".into(), |own| format!("a position in {own}"));
        facts.push(vec!["Breaches".into(), format!("{groups} groups and {cells} cells; {own}")]);
        let changes = report.previous.as_ref().map(|previous| {
            let Tally { unconfirmed, limit_raised, regrouped, removed, .. } = tally;
            format!(
                "since {previous}: {new} new, {cured} cured, {unconfirmed} unconfirmed, \
                 {limit_raised} limit-raised, {regrouped} regrouped, {removed} removed"
            )
        });
        facts.push(vec!["Changes".into(), changes.unwrap_or("no earlier night".into())]);
    }
    if let Some(Elsewhere { other_rows, cells_within_limit }) = report.elsewhere {
        let found = format!(
            "{} rows. --show all adds {other_rows} more, and {cells_within_limit} cells within their \
             limits",
            report.matching
        );
        facts.push(vec!["Found".into(), found]);
    }
    let mut text = aligned(&facts) + "\n";
    text += &warnings(&report.warnings);
    text.extend(report.notes.iter().skip(report.warnings.len()).map(|note| format!("{note}\n")));
    let mut shown = report.rows.len();
    if !report.earlier.is_empty() {
        text += &describe_trend(report, &mut shown);
    } else if !report.rows.is_empty() {
        text += &table(&HEADER, report.rows.iter().map(describe_row), 3);
    }
    match report.matching.saturating_sub(shown as u64) {
        0 => text,
        more => format!("{text}and {more} more rows; see --search, --limit and --out"),
    }
}

/// One line for each.
pub fn warnings(all: &[Warning]) -> String {
    all.iter().map(|warning| format!("WARNING: {}\n", warning.text)).collect()
}

/// Each night's counts, and then each cell's or group's nights, oldest first. `shown` counts those.
fn describe_trend(report: &Report, shown: &mut usize) -> String {
    let nights: Vec<_> = report.earlier.iter().rev().chain([report]).collect();
    let counts = nights.iter().map(|night| {
        let Tally { groups, cells, new, cured, unconfirmed, .. } = night.tally.unwrap_or_default();
        let kinds = Vec::from_iter(night.warnings.iter().map(|warning| word(warning.kind)));
        let counts = [groups, cells, new, cured, unconfirmed].map(|count| count.to_string());
        [night.summary.name.clone(), kinds.join(", ")].into_iter().chain(counts).collect()
    });
    let header = ["night", "warnings", "groups", "cells", "new", "cured", "unconfirmed"];
    let text = table(&header, counts, 2);
    let (mut places, mut rows) = (HashMap::new(), Vec::new());
    for (age, night) in nights.iter().rev().enumerate() {
        for row in &night.rows {
            let next = places.len();
            let label = row.cell.as_ref().unwrap_or(&row.group);
            let place = *places.entry((row.level, label)).or_insert(next);
            rows.push((place, Reverse(age), [vec![night.summary.name.clone()], describe_row(row)]));
        }
    }
    *shown = places.len();
    rows.sort();
    let header = [&["night"][..], &HEADER].concat();
    let rows = rows.into_iter().map(|(_, _, row)| row.concat());
    if *shown == 0 { text } else { text + &table(&header, rows, 4) }
}

/// The columns from `numbers` on have their decimal points lined up.
fn table(header: &[&str], rows: impl Iterator<Item = Vec<String>>, numbers: usize) -> String {
    let header = header.iter().map(|&title| title.to_owned()).collect();
    let mut rows: Vec<Vec<String>> = [header].into_iter().chain(rows).collect();
    for column in numbers..rows[0].len() {
        let width = rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
        rows.iter_mut().for_each(|row| row[column] = format!("{:>width$}", row[column]));
    }
    format!("\n{}", aligned(&rows))
}

fn describe_row(row: &ReportRow) -> Vec<String> {
    let is_blank = row.cell.is_none() && row.concentrated.is_none();
    let flags = [
        (row.breach, "breach"),
        (row.concentrated == Some(true), "concentrated"),
        (is_blank, "concentration not shown"),
    ];
    let mut state: Vec<_> =
        flags.iter().filter(|(is, _)| *is).map(|(_, flag)| flag.to_string()).collect();
    state.extend(row.change.map(word));
    let or_blank = |value: &Option<String>| value.clone().unwrap_or("-".into());
    let names = [row.group.clone(), or_blank(&row.cell), state.join(", "), or_blank(&row.limit)];
    names
        .into_iter()
        .chain([&row.own, &row.use_percent, &row.net, &row.share_percent].map(or_blank))
        .collect()
}
