//! A job's readers as a table, with the columns `reader,key` and perhaps `gets`.

use crate::{
    Error, Field, Grid, Source,
    grid::unguarded,
    keys::new_label,
    roles::check_roles,
    rows::Rows,
    sheet::{
        decode, find,
        outside::{check_above, check_unread},
    },
};
use std::{ptr, slice};
use tidewater_program::{
    Job, Reader, ReaderKey, declarations,
    library::{self, Gets},
    limits::MAX_READERS,
    name_readers,
};

const COLUMNS: [&str; 3] = ["reader", "key", "gets"];

/// Readers, each with what it gets if its row says.
pub struct ReaderList(pub Vec<(Reader, Option<Gets>)>);

impl ReaderList {
    /// Reads their file.
    pub fn read(file: &Source) -> Result<Self, Error> {
        let texts = decode(slice::from_ref(file), &COLUMNS)?;
        let has_gets = find(&texts, &COLUMNS[..2])?.has(COLUMNS[2]);
        let sheet = find(&texts, &COLUMNS[..2 + usize::from(has_gets)])?;
        check_roles(&sheet, &[], None)?;
        let has_key =
            |rows: &Rows| (0..rows.width()).any(|at| rows.at(at).parse::<ReaderKey>().is_ok());
        check_above(&sheet, has_key)?;
        for other in texts.iter().filter(|text| !ptr::eq(*text, sheet.text)) {
            check_unread(&sheet, other, has_key)?;
        }
        let mut list = Vec::<(Reader, _)>::new();
        sheet.rows().each(|rows| {
            let name = new_label(rows, 0, COLUMNS[0])?.to_owned();
            let Ok(key) = rows.field(1).parse::<ReaderKey>() else {
                let cause = "the key is not the 256 hexadecimal digits that `reader init` gave";
                return Err(rows.error(cause));
            };
            if let Some(fault) = key.fault() {
                return Err(rows.error(format!("the key {fault}; ask the reader for it again")));
            }
            let gets = match if has_gets { rows.field(2) } else { "" } {
                "" => None,
                word => {
                    Some(Gets::ALL.into_iter().find(|gets| gets.word() == word).ok_or_else(
                        || rows.error("a reader gets `public`, `group-nets` or `nets`"),
                    )?)
                }
            };
            let reader = Reader { name, key };
            if list.iter().any(|(other, _)| other.clashes_with(&reader)) {
                return Err(rows.error("an earlier row has this reader's name or key"));
            }
            if list.len() == MAX_READERS {
                return Err(rows.error(format!("this reader is past the limit of {MAX_READERS}")));
            }
            list.push((reader, gets));
            Ok(())
        })?;
        Ok(Self(list))
    }

    /// Reads a file that [`to_csv`](crate::to_csv) has made of a list, and that nobody else has written.
    pub fn read_saved(file: &Source) -> Result<Self, Error> {
        let mut list = Self::read(file)?;
        list.0.iter_mut().for_each(|(reader, _)| reader.name = unguarded(&reader.name));
        Ok(list)
    }

    /// The list of a job's readers.
    pub fn of(job: &Job) -> Self {
        let declared = declarations(&job.source).unwrap_or_default();
        let nets = library::split_outsiders(&job.source).1.nets;
        let row = |reader: Reader| {
            let public = (!declared.has_outputs_for(&reader.name)).then_some(Gets::Public);
            let gets = nets.iter().find(|(name, _)| *name == reader.name).map(|it| it.1).or(public);
            (reader, gets)
        };
        Self(Reader::all_of(job).map(row).collect())
    }
}

/// The clearing job with the readers in this file, if there is one.
pub fn clearing_with_readers(job: Job, file: Option<&Source>) -> Result<Job, Error> {
    let Some(file) = file else { return Ok(job) };
    let rows = ReaderList::read(file)?.0.into_iter();
    let rows = rows.map(|(reader, gets)| (reader, gets.unwrap_or(Gets::Public)));
    Ok(library::with_readers(job, &Vec::from_iter(rows)))
}

/// Any other job with them. Its program says what each gets, and the file must not say otherwise.
pub fn program_with_readers(mut job: Job, file: Option<&Source>) -> Result<Job, Error> {
    let Some(file) = file else { return Ok(job) };
    let (readers, stated): (Vec<_>, Vec<_>) = ReaderList::read(file)?.0.into_iter().unzip();
    name_readers(&mut job, &readers);
    let actual = ReaderList::of(&job).0;
    match readers.into_iter().zip(stated).find(|row| row.1.is_some() && !actual.contains(row)) {
        Some((Reader { name, .. }, _)) => Err(file
            .error(format!("the program gives {name:?} something else; leave its `gets` blank"))),
        None => Ok(job),
    }
}

impl Grid for ReaderList {
    fn name(&self) -> &str {
        "readers"
    }

    fn header(&self) -> Vec<&str> {
        let has_gets = self.0.iter().any(|(_, gets)| gets.is_some());
        COLUMNS[..2 + usize::from(has_gets)].into()
    }

    fn each_row(&self, visit: &mut dyn FnMut(&[Field])) {
        let width = self.header().len();
        for (Reader { name, key }, gets) in &self.0 {
            let gets = gets.map_or(Field::Blank, |gets| Field::Text(gets.word()));
            visit(&[Field::Text(name), Field::Text(&key.to_string()), gets][..width]);
        }
    }
}
