//! A filer's daily job.
//!
//! It keeps no state of its own: the filer's folder knows each book again by its revision and its figures.
//! So it may be stopped and run again at any point.

use super::{Filing, report::Made};
use crate::{
    book::{self, BookArgs},
    context::{Context, write_file},
    failure::{Kind, code_of},
    outsider::Via,
    result_folder::{self, RECEIPT},
};
use anyhow::{Context as _, Result};
use clap::Args;
use serde_json::json;
use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    time::Instant,
};
use tidewater_api::Code;
use tidewater_base::Revision;
use tidewater_filer::{Evidence, Filer, Vigil};
use tidewater_tables::Readers;

const PROOF: &str = "proof.json";
/// The hidden file that names the night whose files the folder has.
const SESSION: &str = ".session";

/// The arguments of `filer night`.
#[derive(Args)]
pub struct Night {
    #[command(flatten)]
    book: BookArgs,
    /// The folder for the receipt, the proof and the report. They replace any other night's
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The night [default: that of today's date in the series' time zone]
    #[arg(long, value_name = "NAME")]
    session: Option<String>,
    /// This book's number. A correction needs a higher one
    #[arg(long, value_name = "N", default_value_t)]
    revision: Revision,
    #[command(flatten)]
    via: Via,
}

impl Night {
    /// Succeeds only if this book counted.
    pub fn run(self, context: &Context) -> Result<()> {
        let Self { book, out, session, revision, via } = self;
        let (began, start) = (tidewater_clock::unix(), Instant::now());
        let via = || via.for_job(start);
        let filer = Filer::open(context.folder().path())?;
        let mut filing = Filing::new(&filer, &book, revision)?;
        // A book that has yet to arrive must not leave the last night's files in the folder.
        let opened = filing.open();
        let name = match session {
            Some(name) => {
                // The listeners that are known may do, so whatever keeps it from more is left to the filing.
                drop(via().ask(context, &filer, false, |via, (_, wishes)| {
                    filer.learn_listeners(via, wishes)
                }));
                name
            }
            None => via()
                .ask(context, &filer, true, |via, (_, wishes)| filer.tonight(via, began, wishes))?,
        };
        make_way(&out, &name)?;
        opened?;

        let mut vigil = Vigil::default();
        let mut has_receipt = false;
        let (book, accepted) = loop {
            if has_receipt {
                via().ask(context, &filer, true, |via, (_, wishes)| {
                    vigil.keep(&filer, via, &name, wishes)
                })?;
            }
            let via_now = via();
            let filed = via_now.within_time(|| filing.file(context, &via_now, &name));
            // The proof of a night that ran without this book is saved all the same.
            copy(&filer.receipt_path(&name), &out.join(RECEIPT))?;
            copy(&filer.proof_path(&name), &out.join(PROOF))?;
            let (book, accepted) = match filed {
                // The same request was sound before, so this host's clock has been set. That passes.
                Err(cause) if has_receipt && code_of(&cause) == Some(Code::Invalid) => continue,
                filed => filed?,
            };
            super::describe(&name, &accepted)?;
            if let Evidence::Root(_) = accepted.evidence {
                break (book, accepted);
            }
            has_receipt = true;
        };

        let mut facts = super::to_json(&name, &accepted);
        facts["totals"] = json!(book.totals);
        let mut text = book::describe(&book.totals);
        if matches!(&accepted.evidence, Evidence::Root(proof) if proof.root.statement.report.is_some())
        {
            let report = via()
                .ask(context, &filer, true, |via, how| filer.report(via, &name, how))
                .and_then(|report| Made::of(context, report, Some(book), Some(&out), false))
                // Exit 4 would say that the book did not count.
                .map_err(|cause| match Kind::of(&cause) {
                    Kind::Refused => Kind::Failed.because(format!("{cause:#}")),
                    _ => cause,
                })
                .with_context(|| format!("revision {revision} of the book for {name} counted"))?;
            for fact in ["breaches", "warnings"] {
                facts[fact] = report.facts[fact].clone();
            }
            text += &report.text;
        } else {
            text += &super::describe(&name, &accepted)?;
            text += &format!(" Its proof is in {}.", out.display());
        }
        context.print(&facts, text)
    }
}

/// Removes the files of any night but this one.
fn make_way(folder: &Path, name: &str) -> Result<()> {
    if fs::read(folder.join(SESSION)).is_ok_and(|held| held == name.as_bytes()) {
        return Ok(());
    }
    result_folder::make_way(folder, "report", &[], Readers::Owner)?;
    [PROOF, RECEIPT].iter().try_for_each(|file| result_folder::remove(folder, file))?;
    write_file(&folder.join(SESSION), name.as_bytes(), Readers::Owner)
}

/// Copies a file, if it is there.
fn copy(from: &Path, to: &Path) -> Result<()> {
    match fs::read(from) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
        read => {
            let bytes = read.with_context(|| format!("cannot read {}", from.display()))?;
            write_file(to, &bytes, Readers::Owner)
        }
    }
}
