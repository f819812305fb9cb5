//! A filer's report: what a night tells its filers, beside this one's own book.

use super::{read, saved_layout};
use crate::{
    context::{Context, aligned, names, write_file},
    failure::Kind,
    job::BookFormat,
    outsider::Listeners,
};
use anyhow::{Context as _, Result};
use clap::Args;
use serde_json::{Value, json};
use std::path::{Path, PathBuf};
use tidewater_api::{ReportRow, Warning, WarningKind};
use tidewater_filer::{Accepted, Filer};
use tidewater_program::{Outcome, Output, Plan, nets_every_book};
use tidewater_report::{Level, Line, Night, Positions, sort_lines};
use tidewater_tables::{
    Book, CENTS, Field, Grid, Readers, tabulate, to_csv, to_json, to_json_columns, to_xlsx,
    write_tables,
};

/// How many rows of a table a terminal gets.
const SHOWN_ROWS: usize = 30;

/// The arguments of `filer report`.
#[derive(Args)]
pub struct Report {
    /// The session's name
    session: String,
    /// The book that counted, to set beside the alerts; repeat it for a book of several files
    #[arg(long = "book", value_name = "BOOK")]
    files: Vec<PathBuf>,
    /// Save the rows as FILE.csv, or the rows and every reported table as FILE.xlsx or in a folder
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    listeners: Listeners,
    /// Add the tables to the JSON, as the API's columns. Python reads them so
    #[arg(long, hide = true)]
    columns: bool,
    #[command(flatten)]
    format: BookFormat,
}

impl Report {
    pub fn run(self, context: &Context) -> Result<()> {
        let (filer, name) = (Filer::open(context.folder().path())?, &self.session);
        let (night, counted, outputs) =
            self.listeners.ask(context, &filer, |via, how| filer.report(via, name, how))?;

        // The book is opened only after the last request.
        let mut book = None;
        if !self.files.is_empty() {
            let layout = saved_layout(&filer, &self.format)?;
            let own = read(&night, self.format.open_all(&self.files)?, layout.as_ref(), true)?;
            if !filer.is_for(&night, &counted, &own.figures).map_err(crate::outsider::classify)? {
                let cause = format!(
                    "revision {} counted, and has other figures than these",
                    counted.revision
                );
                return Err(Kind::Unsound.because(cause));
            }
            book = Some(own);
        }
        let (report, out) = ((night, counted, outputs), self.out.as_deref());
        let Made { facts, text } = Made::of(context, report, book, out, self.columns)?;
        context.print(&facts, text)
    }
}

/// What to print of a report.
pub(super) struct Made {
    pub facts: Value,
    pub text: String,
}

impl Made {
    /// Sets a report beside the book that counted, and saves it in `out` if that is given.
    pub fn of(
        context: &Context,
        (night, counted, outputs): (tidewater_filer::Night, Accepted, Vec<Output>),
        book: Option<Book>,
        out: Option<&Path>,
        as_columns: bool,
    ) -> Result<Self> {
        let name = night.name();
        let totals = book.iter().flat_map(|book| &book.totals);
        let aside: u64 = totals.flat_map(|own| &own.set_aside).map(|rows| rows.rows).sum();
        let book = book.map(|book| book.figures);
        let (job, banks) = (night.plan().job(), names(night.form().roster()));
        let outcome = Outcome { statuses: Vec::new(), outputs };
        // The first would list the contributors, whom a filer does not learn.
        let tables = tabulate(job, &outcome, &banks).split_off(1);
        let clearing = Night::new(job, &outcome, &banks).filter(|_| holds_cells(night.plan()));
        // A row cannot tell a suppressed alert from none, so such a program's tables stand alone.
        let shows_all = |it: &Night| {
            it.suppressed(Level::Cell).chain(it.suppressed(Level::Group)).next().is_none()
        };
        let clearing = clearing.filter(shows_all);
        let mut rows = clearing.map(|night| Rows::of(&night, book.as_deref()));

        let mut facts = json!({ "session": name, "revision": counted.revision });
        let mut text =
            format!("Revision {} of this filer's book counted in {name}.\n", counted.revision);
        if aside > 0 {
            let warning = format!(
                "This filer set aside {aside} of its book's rows. No figure or alert here includes them."
            );
            text += &format!("WARNING: {warning}\n");
            rows.iter_mut().filter(|_| out.is_some()).for_each(|it| it.1 = Some(warning.clone()));
            facts["warnings"] = json!([Warning { kind: WarningKind::SetAside, text: warning }]);
        }
        if let Some(Rows(lines, _)) = &rows {
            let breaches = || lines.iter().filter(|line| line.breach);
            let groups = breaches().filter(|line| line.cell.is_none()).count();
            let cells = breaches().count() - groups;
            let own = book.as_ref().map(|_| breaches().filter(|line| line.own != Some(0)).count());
            facts["breaches"] = json!({ "groups": groups, "cells": cells, "own": own });
            text += &format!("{groups} groups and {cells} cells are beyond their limits");
            text += &own
                .map_or(".\n".into(), |own| format!(", and this filer has a position in {own}.\n"));
        }
        let own = rows.iter().map(|rows| rows as &dyn Grid);
        let grids = Vec::from_iter(own.chain(tables.iter().map(|table| table as &dyn Grid)));
        let main = if rows.is_some() { &grids[..1] } else { &grids };
        if let Some(path) = out {
            match path.extension().filter(|_| !path.is_dir()).map(|kind| kind.to_ascii_lowercase())
            {
                Some(kind) if kind == "xlsx" => save(path, &to_xlsx(&grids)?)?,
                Some(kind) if kind == "csv" && main.len() == 1 => save(path, &to_csv(main[0]))?,
                Some(kind) if kind == "csv" => {
                    let cause = "this report has several tables; name a folder, or a file that ends in .xlsx";
                    return Err(Kind::Invalid.because(cause));
                }
                _ => {
                    let files = Vec::from_iter(grids.iter().map(|it| format!("{}.csv", it.name())));
                    crate::result_folder::make_way(
                        path,
                        "report",
                        &files,
                        if rows.is_some() { Readers::Owner } else { Readers::Usual },
                    )?;
                    rows.iter()
                        .try_for_each(|rows| save(&path.join("report.csv"), &to_csv(rows)))?;
                    write_tables(path, &tables)
                        .with_context(|| format!("cannot write {}", path.display()))?;
                }
            }
            facts["path"] = json!(path.display().to_string());
            text += &format!("The report is in {}.", path.display());
        } else if context.json {
            facts["rows"] = json!(rows.map(|it| Vec::from_iter(it.0.iter().map(ReportRow::from))));
            let (key, form) = match as_columns {
                true => ("columns", to_json_columns(&tables)),
                false => ("tables", to_json(&tables)),
            };
            facts[key] = serde_json::from_slice::<Value>(&form)?;
        } else {
            text.extend(main.iter().map(|grid| describe(*grid)));
        }
        Ok(Self { facts, text })
    }
}

fn save(path: &Path, bytes: &[u8]) -> Result<()> {
    write_file(path, bytes, Readers::Owner)
}

/// Whether a filer's figures are the amounts that the alerts are about, one for each cell.
fn holds_cells(plan: &Plan) -> bool {
    let [input] = &plan.declarations().filer_inputs[..] else { return false };
    let array = &input.array;
    (&*array.name, array.scale) == ("held", CENTS)
        && array.axes == ["cell"]
        && nets_every_book(&plan.job().source)
}

/// Every breach, and every group and cell in which the book has a position. A file also has the
/// warning of rows that were set aside.
struct Rows(Vec<Line>, Option<String>);

impl Rows {
    fn of(night: &Night, book: Option<&[i128]>) -> Self {
        let positions = book.map(|book| Positions::of_book(night, book)).unwrap_or_default();
        let lines = |level| (0..night.labels(level).len()).map(move |at| night.line(level, at));
        let mut lines = Vec::from_iter([Level::Group, Level::Cell].into_iter().flat_map(lines));
        lines.iter_mut().for_each(|line| positions.fill(line));
        lines.retain(|line| line.breach || line.own.is_some_and(|own| own != 0));
        sort_lines(&mut lines);
        // A filer holds few cells, and thousands of others may be in breach.
        lines.sort_by_key(|line| line.own == Some(0));
        Self(lines, None)
    }
}

impl Grid for Rows {
    fn name(&self) -> &str {
        "report"
    }

    fn header(&self) -> Vec<&str> {
        without_change(Line::HEADER)
    }

    fn each_row(&self, visit: &mut dyn FnMut(&[Field])) {
        self.1.iter().for_each(|text| visit(&without_change(Line::warning("set-aside", text))));
        self.0.iter().for_each(|line| visit(&without_change(line.fields())));
    }
}

/// Only one who knows each night's contributors can tell whether a breach is cured.
fn without_change<T>(fields: impl IntoIterator<Item = T>) -> Vec<T> {
    let named = Line::HEADER.into_iter().zip(fields);
    named.filter(|(name, _)| *name != "change").map(|(_, field)| field).collect()
}

fn describe(grid: &dyn Grid) -> String {
    let (mut rows, mut more) = (vec![grid.header().into_iter().map(String::from).collect()], 0);
    let spell = |field: &Field| field.spell(&mut String::new()).unwrap_or("-").to_owned();
    grid.each_row(&mut |row| match rows.len() <= SHOWN_ROWS {
        true => rows.push(row.iter().map(spell).collect()),
        false => more += 1,
    });
    let more = if more > 0 { format!("and {more} more rows; see --out\n") } else { String::new() };
    format!("\n{}{more}", aligned(&rows))
}
