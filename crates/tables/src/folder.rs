//! A folder with every bank's inputs, for trying a program out.

use crate::{Book, Error, Source, plan_with_nights, read_book};
use std::{
    fs,
    path::{Path, PathBuf},
};
use tidewater_base::{MAX_PARTIES, MIN_PARTIES, Party};
use tidewater_program::{Plan, declarations, kept::Night};

const FILERS: &str = "filers";

/// The name that a made-up bank has: `bank-000` and so on.
pub fn bank_name(bank: Party) -> String {
    format!("bank-{bank:03}")
}

/// The names of so many made-up banks.
pub fn bank_names(banks: usize) -> Vec<String> {
    (0..banks).map(bank_name).collect()
}

/// Public tables (`*.csv`) and each bank's input (`bank-NNN.csv` or `bank-NNN/*.csv`).
pub struct InputFolder {
    path: PathBuf,
    /// One more than the highest bank that has an entry.
    pub banks: usize,
}

impl InputFolder {
    /// Counts the banks in a folder.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let banks =
            list(path)?.iter().filter_map(|path| owner(path)).max().map_or(0, |last| last + 1);
        if !(MIN_PARTIES..=MAX_PARTIES).contains(&banks) {
            let needed = format!("bank-000.csv and so on for {MIN_PARTIES} to {MAX_PARTIES}");
            return Err(refusal(path, format!("has books for {banks} banks; it needs {needed}")));
        }
        Ok(Self { path: path.to_owned(), banks })
    }

    /// The folder of a session that reads a night of so many banks. It need have no books.
    pub fn among(path: &Path, banks: usize) -> Result<Self, Error> {
        if list(path)?.iter().filter_map(|path| owner(path)).any(|bank| bank >= banks) {
            return Err(refusal(path, format!("has a book of none of the night's {banks} banks")));
        }
        Ok(Self { path: path.to_owned(), banks })
    }

    /// Compiles a program with the folder's public tables, and any `readers.csv`.
    pub fn plan(&self, program: &Path) -> Result<Plan, Error> {
        self.plan_with_nights(program, &[])
    }

    /// The same, reading these nights.
    pub fn plan_with_nights(
        &self,
        program: &Path,
        nights: &[(String, Night)],
    ) -> Result<Plan, Error> {
        let (program, mut tables) = (Source::open(program)?, tables_in(&self.path)?);
        // To a program without readers, a file of that name is a table like any other.
        let has_readers = declarations(&program.text()?).is_ok_and(|it| !it.readers.is_empty());
        let is_list =
            |file: &mut Source| has_readers && Path::new(&file.name).ends_with("readers.csv");
        let readers = tables.extract_if(.., is_list).next();
        plan_with_nights(&program, &bank_names(self.banks), &tables, readers.as_ref(), nights)
    }

    /// The files of one bank's input.
    pub fn book(&self, bank: Party) -> Result<Vec<Source>, Error> {
        let own = self.path.join(bank_name(bank));
        if own.is_dir() {
            tables_in(&own)
        } else {
            Ok(vec![Source::open(&own.with_extension("csv"))?])
        }
    }

    /// One bank's input, unless the folder has nothing for it.
    pub fn read(&self, plan: &Plan, bank: Party) -> Result<Option<Book>, Error> {
        if !list(&self.path)?.iter().any(|path| owner(path) == Some(bank)) {
            return Ok(None);
        }
        Ok(Some(read_book(plan, &bank_names(self.banks), &self.book(bank)?)?))
    }

    /// The filers that have a book in `filers/NAME.csv`, sorted by name.
    pub fn filers(&self) -> Result<Vec<String>, Error> {
        let folder = self.path.join(FILERS);
        let paths = if folder.is_dir() { list(&folder)? } else { Vec::new() };
        let name = |path: &PathBuf| Some(path.file_name()?.to_str()?.strip_suffix(".csv")?.into());
        let mut names: Vec<String> = paths.iter().filter_map(name).collect();
        names.sort();
        Ok(names)
    }

    /// The book of one of those.
    pub fn filers_book(&self, name: &str) -> Result<Source, Error> {
        Source::open(&self.path.join(FILERS).join(format!("{name}.csv")))
    }
}

/// The CSV files in a folder, apart from those named after a bank.
fn tables_in(folder: &Path) -> Result<Vec<Source>, Error> {
    let is_table = |path: &PathBuf| {
        path.extension().is_some_and(|kind| kind == "csv") && owner(path).is_none()
    };
    list(folder)?.into_iter().filter(is_table).map(|path| Source::open(&path)).collect()
}

/// The bank that a file or folder such as `bank-007.csv` belongs to.
fn owner(path: &Path) -> Option<Party> {
    let name = path.file_name()?.to_str()?;
    let name = name.strip_suffix(".csv").unwrap_or(name);
    name.strip_prefix("bank-")?.parse().ok().filter(|bank| bank_name(*bank) == name)
}

/// A folder's entries, in order.
fn list(folder: &Path) -> Result<Vec<PathBuf>, Error> {
    let entries =
        fs::read_dir(folder).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let mut paths: Vec<_> =
        entries.map_err(|error| refusal(folder, format!("cannot be read: {error}")))?;
    paths.sort();
    Ok(paths)
}

fn refusal(folder: &Path, cause: String) -> Error {
    Error::new(folder.display().to_string(), None, cause)
}
