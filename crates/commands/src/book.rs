//! The arguments that name a bank's or a filer's book.

use crate::{
    context::write_file,
    failure::Kind,
    job::{BookFormat, READING},
};
use anyhow::Result;
use clap::Args;
use std::path::PathBuf;
use tidewater_api::BookCheck;
use tidewater_tables::{Readers, Source, Totals};

/// A book's files, and how to read them.
#[derive(Args)]
pub struct BookArgs {
    /// The book, or - for standard input. The rows of several files add up, and each input is found by its columns
    #[arg(required = true, value_name = "BOOK")]
    files: Vec<PathBuf>,
    /// How to read them.
    #[command(flatten)]
    pub format: BookFormat,
    /// Save the rows that are set aside in this CSV file
    #[arg(long, value_name = "FILE", help_heading = READING)]
    rejects: Option<PathBuf>,
}

impl BookArgs {
    /// Loads the files.
    pub fn open(&self) -> Result<Vec<Source>> {
        let mut files = self.format.open_all(&self.files)?;
        if let Some(rejects) = self.rejects.as_ref().and_then(|path| path.canonicalize().ok())
            && self.files.iter().any(|file| file.canonicalize().is_ok_and(|own| own == rejects))
        {
            return Err(Kind::Invalid.because("--rejects would overwrite a file of the book"));
        }
        for file in &mut files {
            file.reading.rejects = self.rejects.is_some();
        }
        Ok(files)
    }

    /// Saves the rows that were set aside, if that was asked for.
    pub fn save_rejects(&self, book: &BookCheck) -> Result<()> {
        match self.rejects.as_ref().zip(book.rejects.as_ref()) {
            Some((path, rows)) => write_file(path, rows.as_bytes(), Readers::Owner),
            None => Ok(()),
        }
    }
}

/// A book's control totals, for people.
pub fn describe(totals: &[Totals]) -> String {
    totals.iter().map(|totals| format!("{totals}\n")).collect()
}
