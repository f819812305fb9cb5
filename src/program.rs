//! Working on a program of your own.

use crate::{
    context::{Context, aligned, write_out},
    failure::Kind,
    job::{Format, Members, warn_of_lookalikes},
};
use anyhow::{Context as _, Result};
use clap::{Args, Subcommand, builder::PossibleValuesParser};
use serde_json::json;
use std::{collections::BTreeMap, path::PathBuf};
use tidewater_base::{Committee, Digest};
use tidewater_program::{
    Allowance, Job, Outcome, Plan, Status, compile, compile_within,
    kept::{Night, Period},
    library::{
        Disclosure, EXAMPLES, Outsiders, QUERIES, clearing_source, level, with_keep, with_outsiders,
    },
};
use tidewater_protocol::{Limits, filers::Seat};
use tidewater_tables::{
    Grid, InputFolder, Source, Table, bank_names, label_by_books, plan_with_nights, read_book,
    read_night, tabulate, to_json, write_night, write_tables,
};

/// How many rows of each table a dry run prints.
const SHOWN_ROWS: usize = 20;
const CLEARING: &str = "clearing";

/// The `program` commands.
#[derive(Subcommand)]
pub enum ProgramCommand {
    /// Compile a program, and refuse it if any value could overflow
    Check(Compile),
    /// Say what a program takes in, reveals and costs
    Explain(Compile),
    /// Evaluate a program in cleartext, on a folder of every bank's inputs
    DryRun(DryRun),
    /// Run a program in the lab with one node process per bank, and check every result
    Run(crate::lab::Passed),
    /// Print an example program
    Example {
        /// Which one
        #[arg(value_parser = PossibleValuesParser::new(EXAMPLES.into_iter().chain(QUERIES).map(|(name, _)| name).chain([CLEARING])))]
        name: String,
        /// For the clearing job, what it reveals: alerts, groups or cells
        #[arg(long, value_name = "LEVEL", default_value_t)]
        disclose: Disclosure,
        /// For the clearing job, take each group's limit from the column group_limit
        #[arg(long)]
        group_limit: bool,
        /// For the clearing job, keep its nets and positions for this long, such as 7d
        #[arg(long, value_name = "TIME")]
        keep: Option<Period>,
    },
}

/// A program with its public data.
#[derive(Args)]
pub struct Compile {
    /// The program's source
    program: PathBuf,
    /// A CSV file with its axes, maps or parameters; may be repeated
    #[arg(long = "table", value_name = "FILE")]
    tables: Vec<PathBuf>,
    /// Its readers, with the columns reader,key
    #[arg(long, value_name = "FILE")]
    readers: Option<PathBuf>,
    /// Compile it for a cold session, which skips the work behind screens
    #[arg(long)]
    cold: bool,
    #[command(flatten)]
    nights: Nights,
    #[command(flatten)]
    members: Members,
    #[command(flatten)]
    format: Format,
}

/// What earlier dry runs have kept.
#[derive(Args)]
struct Nights {
    /// A folder that `dry-run --keep-in` wrote, for the program's `kept` lines; repeat it, oldest first
    #[arg(long, value_name = "DIR")]
    read: Vec<PathBuf>,
}

impl Nights {
    fn open(&self) -> Result<Vec<(String, Night)>> {
        self.read.iter().map(|folder| Ok(read_night(folder)?)).collect()
    }
}

/// The arguments of `program dry-run`.
#[derive(Args)]
pub struct DryRun {
    /// The program's source
    program: PathBuf,
    /// A folder with the public tables (*.csv), any readers.csv, and each bank's input (bank-NNN.csv or bank-NNN/*.csv)
    dir: PathBuf,
    /// Leave this bank out, as in bank-002; may be repeated. One without an input is left out too
    #[arg(long, value_name = "BANK", value_delimiter = ',')]
    absent: Vec<String>,
    /// Also write every table as CSV into this folder
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Write what the program keeps into this folder, in the clear
    #[arg(long, value_name = "DIR")]
    keep_in: Option<PathBuf>,
    #[command(flatten)]
    nights: Nights,
}

impl ProgramCommand {
    /// Runs the command.
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Check(args) => args.run(context, |plan| {
                let banks = plan.banks();
                let items = plan.cost().multiplications();
                format!(
                    "The program is valid for {banks} banks. No value can overflow, and it takes \
                     at most {items} multiplications. `program explain` shows what a run needs."
                )
            }),
            Self::Explain(args) => args.run(context, Plan::explain),
            Self::DryRun(args) => args.run(context),
            Self::Run(_) => unreachable!("the lab runs it"),
            Self::Example { name, disclose, group_limit, keep } => {
                let found = EXAMPLES.iter().chain(&QUERIES).find(|(known, _)| *known == name);
                let source = &found.map_or_else(
                    || {
                        with_outsiders(
                            &clearing_source(disclose, group_limit),
                            &Outsiders { keep, ..Outsiders::default() },
                        )
                    },
                    |(_, source)| source.to_string(),
                );
                context.print(&json!({ "name": name, "source": source }), source)
            }
        }
    }
}

impl Compile {
    fn run(self, context: &Context, describe: impl Fn(&Plan) -> String) -> Result<()> {
        let tables = self.format.open_all(&self.tables)?;
        let banks = self.members.names(context)?;
        let readers = self.readers.as_deref().map(Source::open).transpose()?;
        let (program, nights) = (Source::open(&self.program)?, self.nights.open()?);
        let mut plan = plan_with_nights(&program, &banks, &tables, readers.as_ref(), &nights)?;
        if self.cold {
            plan =
                compile_within(plan.job().clone(), banks.len(), Allowance::default().when_cold())?;
        }
        let plan = Limits::default().with_reserve(plan);
        if nights.is_empty() && !plan.declarations().kept.is_empty() {
            eprintln!(
                "warning: without --read, the kept arrays' ranges are unknown, and not checked"
            );
        }
        warn_of_lookalikes(&plan);
        let facts = json!({
            "banks": plan.banks(),
            "field_bits": plan.widest_bits(),
            "figures": plan.input_len(),
            "cost": plan.cost(),
            "footprint": plan.footprint(),
            "explanation": plan.explain(),
        });
        context.print(&facts, describe(&plan))
    }
}

impl DryRun {
    fn plan(&self) -> Result<(InputFolder, Plan)> {
        let nights = self.nights.open()?;
        let folder = match nights.iter().map(|night| night.1.statuses.len()).max() {
            Some(banks) => InputFolder::among(&self.dir, banks)?,
            None if self.reads()? => {
                return Err(Kind::Invalid.because("the program has `kept` lines: give --read"));
            }
            None => InputFolder::open(&self.dir)?,
        };
        let mut plan = folder.plan_with_nights(&self.program, &nights)?;
        if plan.declarations().is_query() && !self.absent.is_empty() {
            return Err(
                Kind::Invalid.because("a query counts its nights' banks, and takes no --absent")
            );
        }
        if self.keep_in.is_some() && plan.keeps().is_empty() {
            let unkept = || Kind::Invalid.because("the program has no `keep` line");
            level(plan.job()).ok_or_else(unkept)?;
            // A dry run's night never expires, so any time will do.
            plan = compile(with_keep(Job::clone(plan.job()), Period::new(1)).into(), folder.banks)?;
        }
        let nights = Vec::from_iter(nights.into_iter().map(|night| Some(night.1)));
        let plan = plan.reading(&bank_names(folder.banks), &nights);
        Ok((folder, plan))
    }

    fn reads(&self) -> Result<bool> {
        let declared = tidewater_program::declarations(&Source::open(&self.program)?.text()?);
        Ok(declared.is_ok_and(|it| !it.kept.is_empty()))
    }

    fn run(self, context: &Context) -> Result<()> {
        let (folder, plan) = self.plan()?;
        let banks = bank_names(folder.banks);
        let is_query = plan.declarations().is_query();
        if let Some(name) = self.absent.iter().find(|name| !banks.contains(name)) {
            let cause = format!("--absent names {name:?}, which is no bank of this folder");
            return Err(Kind::Invalid.because(cause));
        }
        let (mut books, mut lists) = (Vec::new(), Vec::new());
        for (bank, name) in banks.iter().enumerate() {
            books.push(match (is_query, self.absent.contains(name)) {
                // Each node deals a book of no figures, for its pads.
                (true, _) => Some(Vec::new()),
                (false, true) => None,
                (false, false) => folder.read(&plan, bank)?.map(|book| {
                    let warnings = book.totals.iter().flat_map(|totals| &totals.warnings);
                    warnings.for_each(|warning| eprintln!("warning: {warning}"));
                    lists.extend(book.keys.map(|list| (bank, list)));
                    book.figures
                }),
            });
        }
        let quorum = Committee { n: banks.len() }.quorum();
        if books.iter().flatten().count() < quorum && !is_query {
            eprintln!("warning: a real night would not run with fewer than {quorum} books");
        }
        warn_of_lookalikes(&plan);
        let (outcome, filed) = evaluate(&plan, &folder, &books)?;
        if let Some((path, description)) = self.keep_in.as_ref().zip(plan.description(&banks)) {
            let (statuses, columns) =
                (outcome.statuses.clone(), plan.evaluate_kept(&books, &filed));
            write_night(path, &Night { description: description.into(), statuses, columns })
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        let mut tables = tabulate(plan.job(), &outcome, &banks);
        let lists = Vec::from_iter(lists.iter().map(|(bank, list)| (*bank, list)));
        label_by_books(&mut tables, &outcome, &lists).map_err(anyhow::Error::msg)?;
        if let Some(out) = &self.out {
            write_tables(out, &tables)
                .with_context(|| format!("cannot write {}", out.display()))?;
        }
        match context.json {
            true => write_out(&[&to_json(&tables)[..], b"\n"].concat()),
            false => {
                let notes = plan.declarations().reader_outputs.iter().map(|output| {
                    let (name, readers) = (&output.array.name, output.readers.join(", "));
                    format!("In a real run, {name} goes only to {readers}.\n")
                });
                context.print(&(), tables.iter().map(describe).chain(notes).collect::<String>())
            }
        }
    }
}

/// A filer in the register counts if the folder has its book. The outcome has every reader's outputs too.
/// The filers' books come with it.
fn evaluate(
    plan: &Plan,
    folder: &InputFolder,
    books: &[Option<Vec<i128>>],
) -> Result<(Outcome, Vec<Vec<i128>>)> {
    let with_readers = |filed: &[_]| {
        let mut outcome = plan.evaluate_with_filers(books, filed);
        for output in plan.evaluate_parts(books, filed).concat() {
            outcome.outputs.extend((!outcome.outputs.contains(&output)).then_some(output));
        }
        outcome
    };
    let Some(theirs) = plan.for_filers() else { return Ok((with_readers(&[]), Vec::new())) };
    let mut filed = Vec::new();
    let mut seats = BTreeMap::new();
    for name in folder.filers()? {
        let position = plan.register().iter().position(|filer| filer.name == name);
        let stranger = || Kind::Invalid.because(format!("the register has no filer {name:?}"));
        let seat = Seat { book: Digest::default(), count: 1, status: Status::Counted };
        seats.insert(position.ok_or_else(stranger)? as u32, seat);
        let files = [folder.filers_book(&name)?];
        filed.push(read_book(&theirs, &bank_names(folder.banks), &files)?.figures);
    }
    let mut outcome = with_readers(&filed);
    outcome.list_seats(seats);
    Ok((outcome, filed))
}

fn describe(table: &Table) -> String {
    let text = |row: Vec<Option<String>>| row.into_iter().map(Option::unwrap_or_default).collect();
    let mut rows = vec![table.header().into_iter().map(String::from).collect()];
    rows.extend(table.rows().take(SHOWN_ROWS).map(text));
    let privacy =
        if table.private { " (in a real run, each bank sees only its own rows)" } else { "" };
    let more = match table.positions().count().saturating_sub(SHOWN_ROWS) {
        0 => String::new(),
        count => format!("and {count} more rows; --out writes them all\n"),
    };
    format!("{}.csv{privacy}\n{}{more}\n", table.name, aligned(&rows))
}
