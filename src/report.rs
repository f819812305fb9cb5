//! The member's report.

use crate::{
    context::{Context, Patience, aligned, word_parser, write_file},
    failure::Kind,
    results::ResultReader,
};
use anyhow::Result;
use clap::Args;
use serde_json::json;
use std::path::PathBuf;
use tidewater_node::api::{Elsewhere, Report, ReportRow, Selection, Show, Sort, Tally, word};
use tidewater_tables::Readers;

/// How many rows a terminal gets, unless more are asked for.
const SHOWN_ROWS: usize = 30;

/// The arguments of `report`.
#[derive(Args)]
pub struct ShowReport {
    /// The session's name
    #[arg(default_value = "latest")]
    session: String,
    /// Which rows [default: breaches, and all in a workbook]
    #[arg(long, value_name = "ROWS")]
    #[arg(value_parser = word_parser::<Show>(&["breaches", "own", "changes", "groups", "all"]))]
    show: Option<Show>,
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
            search: self.search,
            sort: self.sort,
            offset: None,
            limit: self.limit,
        };
        let reader = ResultReader { context, patience: self.wait.then_some(&self.patience) };
        let name = &reader.find(&self.session)?;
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

fn describe(report: &Report) -> String {
    let mut facts = vec![
        vec!["Session".into(), report.summary.name.clone()],
        vec!["Bank".into(), format!("{}: {}", report.bank, word(report.contribution))],
    ];
    if report.tally.is_none() {
        facts.push(vec!["Report".into(), "none for this session".into()]);
    }
    if let Some(tally) = report.tally {
        let Tally { groups, cells, own, new, cured, unconfirmed, limit_raised, removed } = tally;
        let own = own.map_or("own positions unknown".into(), |own| format!("a position in {own}"));
        facts.push(vec!["Breaches".into(), format!("{groups} groups and {cells} cells; {own}")]);
        if let Some(previous) = &report.previous {
            let changes = format!(
                "since {previous}: {new} new, {cured} cured, {unconfirmed} unconfirmed, \
                 {limit_raised} limit-raised, {removed} removed"
            );
            facts.push(vec!["Changes".into(), changes]);
        }
    }
    if let Some(Elsewhere { other_rows, cells_within_limit }) = report.elsewhere {
        let found = format!(
            "{} rows, {other_rows} more under --show all, and {cells_within_limit} cells within \
             their limits",
            report.matching
        );
        facts.push(vec!["Found".into(), found]);
    }
    let mut text = aligned(&facts) + "\n";
    text.extend(report.notes.iter().map(|note| format!("{note}\n")));
    if !report.rows.is_empty() {
        let header = ["group", "cell", "state", "limit", "own", "use %", "net", "share %"];
        let mut rows = vec![header.map(String::from).to_vec()];
        rows.extend(report.rows.iter().map(describe_row));
        align_right(&mut rows, 3);
        text += &format!("\n{}", aligned(&rows));
    }
    match report.matching - report.rows.len() as u64 {
        0 => text,
        more => format!("{text}and {more} more rows; see --search, --limit and --out"),
    }
}

fn describe_row(row: &ReportRow) -> Vec<String> {
    let flags = [(row.breach, "breach"), (row.concentrated == Some(true), "concentrated")];
    let mut state: Vec<_> =
        flags.iter().filter(|(is, _)| *is).map(|(_, flag)| flag.to_string()).collect();
    state.extend(row.change.map(word));
    let or_blank = |value: &Option<String>| value.clone().unwrap_or("-".into());
    let names = [row.group.clone(), or_blank(&row.cell), state.join(", "), row.limit.clone()];
    names
        .into_iter()
        .chain([&row.own, &row.use_percent, &row.net, &row.share_percent].map(or_blank))
        .collect()
}

/// Pads the columns from `first` on, so that their decimal points line up.
fn align_right(rows: &mut [Vec<String>], first: usize) {
    for column in first..rows[0].len() {
        let width = rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
        rows.iter_mut().for_each(|row| row[column] = format!("{:>width$}", row[column]));
    }
}
