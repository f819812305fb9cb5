//! Books, catalogues and results as CSV, JSON and spreadsheets.
//!
//! A file means what its sender declares: the program's columns are read in any usual spelling, and
//! every other needs a role. A refusal has the file's name, line and cause, and no amount. Numbers
//! are scaled integers from the first digit read to the last one written.
//!
//! A program's declarations name the columns. An array `limit[cell]` is read from a table with the
//! columns `cell` and `limit`, and an output `cells.net[cell]` is written to the table `cells`.

mod book;
mod cells;
mod clearing;
mod control;
mod currency;
mod days;
mod decimal;
mod entries;
mod extent;
mod filter;
mod folder;
mod footing;
mod formats;
mod grid;
mod guard;
mod ids;
mod job;
mod kept;
mod keys;
mod layout;
mod lookalikes;
mod numbers;
mod package;
mod parquet;
mod readers;
mod reading;
mod register;
mod rejects;
mod result;
mod roles;
mod rounding;
mod rows;
mod save;
mod secret;
mod sheet;
mod sides;
mod source;
mod terms;
mod totals;
mod unreadable;
mod words;
mod workbook;
mod xlsx;

pub use self::parquet::parquet_as_csv;
pub use book::{Book, Occasion, read_book, read_book_for};
pub use clearing::{CENTS, by_group, is_clearing};
pub use currency::{NO_CURRENCY, Question};
pub use days::DateOrder;
pub use decimal::{DecimalMark, format_decimal};
pub use extent::Extent;
pub use folder::{InputFolder, bank_name, bank_names};
pub use grid::{Field, Grid, to_csv};
pub use guard::is_decoding;
pub use job::{
    MAX_ENTRIES, THE_PROGRAM, check_limits_currency, check_program_currency, plain_lines,
    plan_with_nights, plan_with_readers, public_columns, read_catalogue, read_clearing, read_job,
};
pub use kept::{read_night, write_night};
pub use layout::{Controls, Draft, Layout, MAX_LAYOUT_BYTES, Seen, draft_layout, plan_of_sample};
pub use lookalikes::{check_lookalikes, lookalikes};
pub use readers::{ReaderList, clearing_with_readers, program_with_readers};
pub use reading::{Footer, Reading, Splits, Subtotals, Unknown};
pub use register::Register;
pub use rejects::Rejects;
pub use result::{
    Table, lacks_keys, tabulate, tabulate_for, to_json, to_json_columns, write_tables,
};
pub use rounding::Rounding;
pub use rows::MAX_ROW_BYTES;
pub use save::{DraftFile, Readers, make_folder, save};
pub use secret::{Cleaning, KeyList, Salt, label_by_books, label_by_register};
pub use source::{Error, MAX_ERRORS, MAX_FILE_BYTES, Source};
pub use terms::{Difference, differences, job_files};
pub use tidewater_program::limits::MAX_LABEL_BYTES;
pub use totals::{SetAside, Totals};
pub use xlsx::to_xlsx;

use std::borrow::Cow;
use tidewater_program::{Declarations, Job, MEMBER_AXES};

/// The labels along a program's axes.
struct Labels<'a> {
    job: &'a Job,
    declared: &'a Declarations,
    banks: &'a [String],
}

impl<'a> Labels<'a> {
    /// The length of an axis that has numbers for labels.
    fn fixed_len(&self, axis: &str) -> Option<usize> {
        self.declared.axes.iter().find(|declared| declared.name == axis)?.len
    }

    /// The labels of any other axis.
    fn listed(&self, axis: &str) -> &'a [String] {
        listed(self.job, self.declared, self.banks, axis)
    }
}

/// A job cannot rename the members, and may leave out the labels of a twin.
fn listed<'a>(
    job: &'a Job,
    declared: &Declarations,
    banks: &'a [String],
    axis: &str,
) -> &'a [String] {
    if MEMBER_AXES.contains(&axis) {
        return banks;
    }
    // An original is declared before its twins.
    let original = declared.axes.iter().rev().fold(axis, |name, declared| {
        declared.like.as_deref().filter(|_| declared.name == name).unwrap_or(name)
    });
    job.axes.get(original).map_or(&[], Vec::as_slice)
}

/// The labels of any axis, as text.
fn labels_of<'a>(
    job: &'a Job,
    declared: &Declarations,
    banks: &'a [String],
    axis: &str,
) -> Cow<'a, [String]> {
    match (Labels { job, declared, banks }).fixed_len(axis) {
        Some(len) => (0..len).map(|position| position.to_string()).collect(),
        None => listed(job, declared, banks, axis).into(),
    }
}
