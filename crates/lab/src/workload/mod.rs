//! What a run computes: the job, each bank's books, and the results to expect.

mod circuit;
mod clearing;
mod custom;
mod query;

pub(crate) use circuit::Circuit;
pub(crate) use clearing::Clearing;
pub(crate) use custom::Custom;
pub(crate) use query::Query;

use crate::{bank_names, board::file_digest, filers::Conduct};
use anyhow::{Result, bail};
use rayon::prelude::*;
use std::{collections::BTreeMap, sync::Arc};
use tidewater_base::{Digest, Party};
use tidewater_node::api;
use tidewater_program::{Job, Outcome, Plan, Status, compile};
use tidewater_tables::{KeyList, Source, label_by_books, read_book, tabulate};

/// One submission.
pub(crate) enum Book {
    Files(Vec<Source>),
    Figures(Vec<i128>),
}

impl Book {
    /// The figures that a node reads in it.
    pub fn figures(self, plan: &Plan) -> Result<Vec<i128>> {
        Ok(self.read(plan)?.0)
    }

    /// The same with any secret keys. Their numbers are not those of a real night, and no labelled table shows them.
    fn read(self, plan: &Plan) -> Result<(Vec<i128>, Option<KeyList>)> {
        match self {
            Self::Files(files) => {
                let book = read_book(plan, &bank_names(plan.banks()), &files)?;
                Ok((book.figures, book.keys))
            }
            Self::Figures(figures) => Ok((figures, None)),
        }
    }
}

/// What became of one bank in a night.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Contribution {
    /// The book at this place in its list counts.
    Counted(usize),
    Absent,
}

/// The digest of each table's CSV file, by the table's name.
pub(crate) type Tables = BTreeMap<String, Digest>;

pub(crate) trait Workload: Sync {
    fn plan(&self) -> &Plan;

    /// Whether the books come from files, which may be bad or missing.
    fn has_files(&self) -> bool;

    /// The session that follows the nights, if any.
    fn query(&self) -> Option<&Query> {
        None
    }

    /// The layers to report.
    fn layers(&self) -> u64 {
        self.plan().cost().layers
    }

    /// What a bank submits in a night, in order. Each book corrects the one before.
    fn books(&self, bank: Party, night: usize) -> Result<Vec<Book>>;

    /// What the filer in this seat of the register files, likewise.
    fn filers_books(&self, _seat: usize) -> Result<Vec<Source>> {
        bail!("only `lab night` has filers")
    }

    /// The time over which the filers come, if they come in a made-up rush.
    fn rush(&self) -> Option<std::time::Duration> {
        None
    }

    /// When and how a filer comes, unless the scenario says otherwise.
    fn conduct(&self, _seat: usize) -> Conduct {
        Conduct::default()
    }

    /// The tables that each bank must deliver, from a cleartext evaluation.
    fn expected(
        &self,
        night: usize,
        parts: &[Contribution],
        _filers: &[Status],
    ) -> Result<Vec<Tables>> {
        let plan = self.plan();
        let read = |(bank, part): (Party, &Contribution)| match part {
            Contribution::Counted(book) => self
                .books(bank, night)?
                .swap_remove(*book)
                .read(plan)
                .map(|(all, keys)| (Some(all), keys)),
            Contribution::Absent => Ok((None, None)),
        };
        let (books, lists): (Vec<_>, Vec<_>) =
            parts.par_iter().enumerate().map(read).collect::<Result<_>>()?;
        let mut outcome = plan.evaluate(&books);
        outcome.statuses = parts.iter().map(|part| part.status()).collect();
        Ok(as_each_sees(plan, &outcome, &lists))
    }
}

/// Each bank's tables of an outcome that has every private output in the clear. `lists` has the secret keys
/// of the banks that filed any.
fn as_each_sees(plan: &Plan, outcome: &Outcome, lists: &[Option<KeyList>]) -> Vec<Tables> {
    let tables_of = |bank| {
        let mut outcome = outcome.clone();
        for output in outcome.outputs.iter_mut().filter(|output| output.private) {
            let row = (output.values.len() / plan.banks()).max(1);
            let hidden = |(owner, _): &(Party, _)| {
                *owner != bank || outcome.statuses[bank] == Status::Absent
            };
            output
                .values
                .chunks_mut(row)
                .enumerate()
                .filter(hidden)
                .for_each(|(_, row)| row.fill(None));
        }
        let banks = bank_names(plan.banks());
        let mut tables = tabulate(plan.job(), &outcome, &banks);
        if let Some(Some(list)) = lists.get(bank) {
            label_by_books(&mut tables, &outcome, &[(bank, list)])
                .expect("it is the list that was evaluated");
        }
        tables.into_iter().map(|table| (table.name.clone(), file_digest(&table.to_csv()))).collect()
    };
    (0..plan.banks()).into_par_iter().map(tables_of).collect()
}

impl Contribution {
    pub fn status(self) -> Status {
        match self {
            Self::Counted(_) => Status::Counted,
            Self::Absent => Status::Absent,
        }
    }
}

/// The request with which a bank labels its private rows, if the program has them by secret key.
pub(crate) fn labelling(
    workload: &dyn Workload,
    bank: Party,
    night: usize,
) -> Result<Option<String>> {
    let by_key = workload.plan().declarations().has_rows_by_key();
    let books = by_key.then(|| workload.books(bank, night)).transpose()?;
    let Some(Book::Files(files)) = books.and_then(|mut books| books.pop()) else { return Ok(None) };
    let book = api::Book::Files(files.iter().map(api::TextFile::from).collect());
    Ok(Some(serde_json::to_string(&book)?))
}

/// Reads these banks' books as their nodes will, so that a bad one is refused before anything starts.
pub(crate) fn check_books(workload: &dyn Workload, banks: &[Party]) -> Result<()> {
    let check = |bank: &Party| {
        workload
            .books(*bank, 0)?
            .into_iter()
            .try_for_each(|book| book.figures(workload.plan()).map(drop))
    };
    banks.par_iter().map(check).find_first(Result::is_err).unwrap_or(Ok(()))
}

fn plan_for(job: Job, banks: usize) -> Result<Plan> {
    Ok(compile(Arc::new(job), banks)?)
}
