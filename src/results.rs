//! Fetching results.

use crate::{
    books::as_book,
    context::{Context, Patience, aligned, listed, pretty, utc, write_out},
    failure::Kind,
    job::BookFormat,
    report::warnings,
    result_folder::{self, CERTIFICATE, EVIDENCE, PRIVATE, Part},
};
use anyhow::{Error, Result};
use clap::Args;
use std::{path::PathBuf, time::Duration};
use tidewater_node::{
    Client, ClientError,
    api::{
        Alerts, Book, Code, Contribution, ListedResult, Milestone, Overview, Progress, WarningKind,
        word,
    },
};
use tidewater_tables::Readers;

/// How many raised alerts of each kind the summary names.
const NAMED_ALERTS: usize = 5;

/// The arguments of `result`.
#[derive(Args)]
pub struct Fetch {
    /// The session's name, or `latest`, or NAME@ROSTER if two rosters have used that name
    session: String,
    /// Write every table as CSV into this folder, with the certificate and the evidence for it
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Print one table, such as groups, as CSV
    #[arg(long, value_name = "NAME", conflicts_with_all = ["out", "json"])]
    table: Option<String>,
    /// Label the rows of a secret axis with the keys in the book that was filed; may be repeated
    #[arg(long, value_name = "FILE", num_args = 1..)]
    book: Vec<PathBuf>,
    #[command(flatten)]
    format: BookFormat,
    /// First wait until the result is delivered
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    patience: Patience,
}

impl Fetch {
    /// Prints or saves the result. Plain `--json` prints all its tables.
    pub fn run(self, context: &Context) -> Result<()> {
        let reader = ResultReader { context, patience: self.wait.then_some(&self.patience) };
        let files = self.format.open_all(&self.book)?;
        let book = (!files.is_empty()).then(|| as_book(&files));
        let book = book.as_ref();
        let name = &match (reader.find(&self.session), &self.out) {
            // It has ended without a verdict.
            (Err(error), Some(folder)) if code_of(&error) == Some(Code::Closed) => {
                return result_folder::replace(folder, &self.session, &[]).and(Err(error));
            }
            (found, _) => found?,
        };
        let warn = || match context.ask(|node| node.overview(name)) {
            Ok(overview) => eprint!("{}", warnings(&overview.warnings)),
            Err(cause) => eprintln!("WARNING: any warnings on this result are unknown: {cause:#}"),
        };
        if let Some(table) = &self.table {
            return write_out(&reader.ask(|node| node.labelled_csv(name, table, book))?)
                .map(|()| warn());
        }
        if context.json && self.out.is_none() {
            write_out(&reader.ask(|node| node.labelled_json(name, book))?)?;
            return write_out(b"\n").map(|()| warn());
        }
        let overview = match &self.out {
            Some(folder) => {
                save(&reader, name, book, |parts| result_folder::replace(folder, name, parts))?
            }
            None if book.is_some() => {
                return Err(
                    Kind::Invalid.because("--book labels tables: give --out, --table or --json")
                );
            }
            None => reader.ask(|node| node.overview(name))?,
        };
        let hint = match book.is_none() && !context.json && reader.lacks_keys(name) {
            true => {
                "\nThe node keeps no secret key. To label this bank's rows, give its book with --book."
            }
            false => "",
        };
        context.print(&overview, describe(&overview) + hint)
    }
}

/// Asks the node about a result. With `patience` it waits for that, and outlasts the node's restarts.
pub struct ResultReader<'a> {
    pub context: &'a Context,
    pub patience: Option<&'a Patience>,
}

impl ResultReader<'_> {
    /// The session's own name. That of `latest` could change between two requests.
    pub fn find(&self, name: &str) -> Result<String> {
        let poll = |node: &Client, wait| {
            node.wait_session(name, Milestone::Delivered, wait).map(|progress| match progress {
                Progress::Delivered(summary) if name == "latest" => Some(summary.name),
                Progress::Delivered(_) => Some(name.to_owned()),
                Progress::Running(_) => None,
            })
        };
        if let Some(patience) = self.patience {
            return self.context.wait(patience, "the result", |node, wait| Ok(poll(node, wait)?));
        }
        match self.context.ask(|node| poll(node, Duration::ZERO)) {
            // The request for the result says better why there is none.
            Err(error) if matches!(code_of(&error), Some(Code::NotFound | Code::NotYet)) => {
                Ok(name.to_owned())
            }
            found => Ok(found?.unwrap_or_else(|| name.to_owned())),
        }
    }

    /// Whether a private table has a secret axis, whose keys only the bank's book can give.
    pub fn lacks_keys(&self, name: &str) -> bool {
        let tables = self.ask(|node| node.overview(name)).map(|it| it.private_tables);
        tables.unwrap_or_default().iter().any(|table| {
            let rows = self.ask(|node| node.table_csv(name, table));
            rows.is_ok_and(|rows| tidewater_tables::lacks_keys(&rows))
        })
    }

    /// Sends one request.
    pub fn ask<T>(&self, request: impl Fn(&Client) -> Result<T, ClientError>) -> Result<T> {
        match self.patience {
            Some(patience) => self.context.insist(patience, request),
            None => self.context.ask(request),
        }
    }
}

pub use crate::failure::code_of;

/// Fetches all of a result before it writes any. Without tables it saves what there is, and fails.
/// With the bank's book, the private tables have its secret keys.
pub fn save(
    reader: &ResultReader,
    name: &str,
    book: Option<&Book>,
    write: impl FnOnce(&[Part]) -> Result<()>,
) -> Result<Overview> {
    let is_gone = |error: &Error| matches!(code_of(error), Some(Code::Closed | Code::NotFound));
    let mut parts = Vec::new();
    let mut add =
        |name: &str, bytes, readers| parts.push(Part { name: name.into(), bytes, readers });
    // Once there is a certificate, an overview that is not found is gone, and not still to come.
    let certificate = pretty(&reader.ask(|node| node.certificate(name))?)?;
    let overview = match reader.ask(|node| node.overview(name)) {
        Err(error) if !is_gone(&error) => return Err(error),
        overview => overview,
    };
    // First, so that a folder that is made for private tables is private too.
    let mut padded = None;
    if overview.as_ref().is_ok_and(|overview| !overview.private_tables.is_empty()) {
        match reader.ask(|node| node.labelled_proof(name, book)) {
            Err(error) if code_of(&error) == Some(Code::Conflict) => padded = Some(error),
            proof => add(PRIVATE, pretty(&proof?)?, Readers::Owner),
        }
    }
    // It comes before the tables, as it tells the next run which files to replace.
    match reader.ask(|node| node.evidence_json(name)) {
        Err(error) if overview.is_err() && is_gone(&error) => {}
        evidence => add(EVIDENCE, evidence?, Readers::Usual),
    }
    if let Ok(Overview { tables, private_tables, .. }) = &overview {
        for table in tables.iter().filter(|it| padded.is_none() || !private_tables.contains(it)) {
            let (readers, book) = match private_tables.contains(table) {
                true => (Readers::Owner, book),
                false => (Readers::Usual, None),
            };
            let rows = reader.ask(|node| node.labelled_csv(name, table, book))?;
            add(&format!("{table}.csv"), rows, readers);
        }
    }
    add(CERTIFICATE, certificate, Readers::Usual);
    write(&parts)?;
    if let Some(error) = padded {
        return Err(error.context("all is saved but the private tables"));
    }
    overview.map_err(|error| error.context("the certificate is saved, but there are no tables"))
}

fn describe(overview: &Overview) -> String {
    let mut rows = vec![
        vec!["Session".into(), overview.summary.name.clone()],
        vec![
            "This bank".into(),
            match overview.contribution {
                Contribution::Counted => "counted; `tidewater report` has its own part".into(),
                other => format!("NOT counted: {}", word(other)),
            },
        ],
        vec!["Counted".into(), format!("{} banks", overview.counted.len())],
        vec!["Out of range".into(), listed(&overview.out_of_range)],
        vec!["Absent".into(), listed(&overview.absent)],
        vec!["Tables".into(), listed(&overview.tables)],
    ];
    // Only a query counts nobody, and without its nights it does not know who counted.
    if overview.counted.is_empty()
        && overview.warnings.iter().any(|it| it.kind == WarningKind::MissingNight)
    {
        rows.drain(1..rows.len() - 1);
    }
    rows.extend(overview.alerts.iter().map(
        |Alerts { output, checked, unknown, raised, first }| {
            let named = &first[..first.len().min(NAMED_ALERTS)];
            let more = if *raised > named.len() as u64 { ", ..." } else { "" };
            let which =
                if named.is_empty() { "".into() } else { format!(": {}{more}", listed(named)) };
            let hidden = match unknown {
                0 => String::new(),
                _ => format!("; {unknown} suppressed, and so unknown"),
            };
            vec![output.clone(), format!("{raised} of {checked} raised{which}{hidden}")]
        },
    ));
    rows.extend(overview.publication.map(|it| vec!["Publication".into(), it.to_string()]));
    if overview.needs_key {
        let cause = "unknown, with any alerts, until the bank's key of that day is back in keys/";
        rows.push(vec!["Private tables".into(), cause.into()]);
    }
    if overview.in_doubt {
        let cause = "withheld, with any alerts, as they can be read in more than one way";
        rows.push(vec!["Private tables".into(), cause.into()]);
    }
    let defines = overview.alerts.iter().any(|alerts| alerts.output == "groups.concentrated");
    let definition =
        "\nIn the clearing job a group is concentrated if its Herfindahl index is above 1/4.";
    aligned(&rows) + &warnings(&overview.warnings) + if defines { definition } else { "" }
}

/// Lists the delivered results, oldest first.
pub fn list(context: &Context) -> Result<()> {
    let all = context.ask(Client::listed_results)?;
    let row = |ListedResult { summary, cutoff_unix_s }: &ListedResult| {
        let mark = if summary.abandoned { " (abandoned)" } else { "" };
        let cutoff = cutoff_unix_s.map_or("-".into(), utc);
        vec![cutoff, utc(summary.delivered_unix_ms / 1000), format!("{}{mark}", summary.name)]
    };
    let header = ["cut-off", "delivered", "session"].map(String::from).to_vec();
    let text = aligned(&[header].into_iter().chain(all.iter().map(row)).collect::<Vec<_>>());
    context.print(&all, if all.is_empty() { "No result has been delivered yet." } else { &text })
}
