//! A user's own program, with its tables and inputs in a folder.

use super::{Book, Workload, count_banks, list, owner};
use crate::{bank_name, bank_names};
use anyhow::Result;
use std::path::{Path, PathBuf};
use tidewater_base::Party;
use tidewater_program::Plan;
use tidewater_tables::{Source, plan_program};

pub(crate) struct Custom {
    plan: Plan,
    dir: PathBuf,
}

impl Custom {
    pub fn open(program: &Path, dir: &Path) -> Result<Self> {
        let (program, banks) = (Source::open(program)?, bank_names(count_banks(dir)?));
        Ok(Self { plan: plan_program(&program, &banks, &tables_in(dir)?)?, dir: dir.to_owned() })
    }

    fn book(&self, bank: Party) -> Result<Book> {
        let own = self.dir.join(bank_name(bank));
        let files = if own.is_dir() {
            tables_in(&own)?
        } else {
            vec![Source::open(&own.with_extension("csv"))?]
        };
        Ok(Book::Files(files))
    }
}

/// Reads a program and a folder as `lab program` does: the plan, the banks' names and their figures.
pub fn read_program(program: &Path, dir: &Path) -> Result<(Plan, Vec<String>, Vec<Vec<i128>>)> {
    let custom = Custom::open(program, dir)?;
    let banks = custom.plan.banks();
    let figures =
        (0..banks).map(|bank| custom.book(bank)?.figures(&custom.plan)).collect::<Result<_>>()?;
    Ok((custom.plan, bank_names(banks), figures))
}

/// The CSV files in a folder, apart from those named after a bank.
fn tables_in(folder: &Path) -> Result<Vec<Source>> {
    let is_table = |path: &PathBuf| {
        path.extension().is_some_and(|kind| kind == "csv") && owner(path).is_none()
    };
    list(folder)?.into_iter().filter(is_table).map(|path| Ok(Source::open(&path)?)).collect()
}

impl Workload for Custom {
    fn plan(&self) -> &Plan {
        &self.plan
    }

    fn has_files(&self) -> bool {
        true
    }

    fn books(&self, bank: Party, _: usize) -> Result<Vec<Book>> {
        Ok(vec![self.book(bank)?])
    }
}
