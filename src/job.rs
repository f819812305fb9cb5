//! The options that say what to compute, and how files spell their numbers.

use crate::context::{Context, names};
use anyhow::Result;
use clap::Args;
use std::{
    path::{Path, PathBuf},
    sync::Arc,
};
use tidewater_base::{MAX_PARTIES, MIN_PARTIES};
use tidewater_program::{Job, Plan, library::Disclosure};
use tidewater_tables::{DecimalMark, Source, lookalikes, read_catalogue, read_job};

const MAX_WARNINGS: usize = 10;

/// The clearing job over a catalogue, or any program with its tables.
#[derive(Args)]
#[command(group = clap::ArgGroup::new("job").required(true))]
pub struct JobArgs {
    /// The clearing job's catalogue, with the columns cell,group,limit
    #[arg(long, value_name = "FILE", group = "job")]
    catalogue: Option<PathBuf>,
    /// What the clearing job reveals: alerts, groups or cells
    #[arg(long, value_name = "LEVEL", default_value_t, conflicts_with = "program")]
    disclose: Disclosure,
    /// A program to run instead of the clearing job
    #[arg(long, value_name = "FILE", group = "job")]
    program: Option<PathBuf>,
    /// A CSV file with the program's axes, maps or parameters; may be repeated
    #[arg(long = "table", value_name = "FILE", conflicts_with = "catalogue")]
    tables: Vec<PathBuf>,
}

impl JobArgs {
    /// Reads the job's files, and compiles it for these banks.
    pub fn plan(&self, banks: &[String], format: &Format) -> Result<Plan> {
        match (&self.catalogue, &self.program) {
            (Some(path), _) => {
                let job = read_catalogue(&format.open(path)?, self.disclose)?;
                // The program is ours, so only the catalogue can be at fault.
                compile(job, banks, path)
                    .map_err(|error| tidewater_tables::Error { line: None, ..error }.into())
            }
            (None, Some(path)) => plan_program(path, &format.open_all(&self.tables)?, banks),
            (None, None) => unreachable!("the argument group requires one"),
        }
    }
}

/// Reads a program and its tables, and compiles it for these banks.
pub fn plan_program(path: &Path, tables: &[Source], banks: &[String]) -> Result<Plan> {
    let file = Source::open(path)?;
    let source = file.text()?;
    tidewater_program::declarations(&source).map_err(|error| locate(error, path))?;
    Ok(compile(read_job(&source, banks, tables)?, banks, path)?)
}

fn compile(job: Job, banks: &[String], path: &Path) -> Result<Plan, tidewater_tables::Error> {
    let plan = tidewater_program::compile(Arc::new(job), banks.len());
    plan.map_err(|error| locate(error, path)).inspect(warn_of_lookalikes)
}

/// Points out identifiers that are probably meant to be one.
pub fn warn_of_lookalikes(plan: &Plan) {
    for warning in lookalikes(plan).iter().take(MAX_WARNINGS) {
        eprintln!("warning: {warning}");
    }
}

fn locate(error: tidewater_program::Error, path: &Path) -> tidewater_tables::Error {
    let (file, line) = (path.display().to_string(), Some(error.line.into()));
    tidewater_tables::Error { file, line, cause: error.cause }
}

/// How the CSV files of a command spell their numbers.
#[derive(Args)]
pub struct Format {
    /// The files' decimal mark, point or comma. Needed only where their numbers do not show it
    #[arg(long, value_name = "MARK")]
    decimal: Option<DecimalMark>,
}

impl Format {
    /// The format of files that must show their own decimal mark.
    pub const EVIDENT: Self = Self { decimal: None };

    /// Loads a CSV file.
    pub fn open(&self, path: &Path) -> Result<Source> {
        Ok(Source { decimal: self.decimal, ..Source::open(path)? })
    }

    /// Loads CSV files.
    pub fn open_all(&self, paths: &[PathBuf]) -> Result<Vec<Source>> {
        paths.iter().map(|path| self.open(path)).collect()
    }
}

/// The banks that an offline command compiles for.
#[derive(Args)]
pub struct Members {
    /// Compile for this many banks, named bank-000 and so on [default: the roster's, or else 4]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u16).range(MIN_PARTIES as i64..=MAX_PARTIES as i64))]
    banks: Option<u16>,
}

impl Members {
    /// Their names.
    pub fn names(&self, context: &Context) -> Result<Vec<String>> {
        let folder = context.folder();
        if self.banks.is_none() && folder.roster_path().exists() {
            return Ok(names(&folder.roster()?));
        }
        let count = self.banks.map_or(MIN_PARTIES, usize::from);
        Ok((0..count).map(|bank| format!("bank-{bank:03}")).collect())
    }
}
