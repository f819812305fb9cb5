//! A filer's daily job.
//!
//! It keeps no state of its own but [its night](crate::daily): the filer's folder knows each book again by its
//! revision and its figures. So it may be stopped and run again at any point.

use super::{Filing, report::Made};
use crate::{
    book::{self, BookArgs},
    context::{Context, write_file},
    daily::{Diary, OutFolder, Today, digest_of},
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
use tidewater_filer::{Began, Evidence, Filer, Vigil};
use tidewater_tables::Readers;

const PROOF: &str = "proof.json";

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
        let (unix, start) = (tidewater_clock::unix(), Instant::now());
        let via = || via.for_job(start);
        let filer = Filer::open(context.folder().path())?;
        let mut filing = Filing::new(&filer, &book, revision)?;
        // A book that has yet to arrive must not leave the last night's files in the folder.
        let opened = filing.open();
        let digest = opened.is_ok().then(|| filer.conceal(digest_of(&filing.files)));
        // The filer's own folder stays the same if each day has another `--out`.
        let (folder, prefix) = (filer.path(), &filer.pins()?.series());
        let diary = Diary { folder, prefix, revision, book: digest.transpose()? };
        let today = |ago| {
            let began = Began { unix, instant: start, ago };
            let night = via()
                .ask(context, &filer, true, |via, (_, wishes)| filer.tonight(via, began, wishes))?;
            Ok(Today { night, unix_s: tidewater_clock::unix().as_secs(), earlier: None })
        };
        let name = match session {
            Some(name) => {
                // The listeners that are known may do, so whatever keeps it from more is left to the filing.
                drop(via().ask(context, &filer, false, |via, (_, wishes)| {
                    filer.learn_listeners(via, wishes)
                }));
                name
            }
            None => diary.night(today)?,
        };
        let out = OutFolder::claim(out, &name, make_way)?;
        opened?;
        let outcome = see_through(context, filing, &name, &out, &via);
        diary.end(&name, &outcome);
        outcome
    }
}

/// Files the book, waits until the result counts it, and saves the night's files.
fn see_through(
    context: &Context,
    mut filing: Filing,
    name: &str,
    out: &OutFolder,
    via: &dyn Fn() -> Via,
) -> Result<()> {
    let (filer, revision) = (filing.filer, filing.revision);
    let copy_evidence = |out: &Path| {
        copy(&filer.receipt_path(name), &out.join(RECEIPT))?;
        copy(&filer.proof_path(name), &out.join(PROOF))
    };
    let mut vigil = Vigil::default();
    let mut has_receipt = false;
    let (book, accepted) = loop {
        if has_receipt {
            via().ask(context, filer, true, |via, (_, wishes)| {
                vigil.keep(filer, via, name, wishes)
            })?;
        }
        let via_now = via();
        let filed = via_now.within_time(|| filing.file(context, &via_now, name));
        // The proof of a night that ran without this book is saved all the same.
        out.write(copy_evidence)?;
        let (book, accepted) = match filed {
            // The same request was sound before, so this host's clock has been set. That passes.
            Err(cause) if has_receipt && code_of(&cause) == Some(Code::Invalid) => continue,
            filed => filed?,
        };
        super::describe(name, &accepted)?;
        if let Evidence::Root(_) = accepted.evidence {
            break (book, accepted);
        }
        has_receipt = true;
    };

    let mut facts = super::to_json(name, &accepted);
    facts["totals"] = json!(book.totals);
    let mut text = book::describe(&book.totals);
    let mut made = None;
    if filer.is_owed_report(name, &accepted) {
        made = via()
            .ask(context, filer, true, |via, how| filer.report(via, name, how))
            .and_then(|report| {
                out.write(|out| {
                    copy_evidence(out)?;
                    Made::of(context, report, Some(book), Some(out), false)
                })
            })
            // Exit 4 would say that the book did not count.
            .map_err(|cause| match Kind::of(&cause) {
                Kind::Refused => Kind::Failed.because(format!("{cause:#}")),
                _ => cause,
            })
            .with_context(|| format!("revision {revision} of the book for {name} counted"))?;
    } else if matches!(&accepted.evidence, Evidence::Root(it) if it.root.statement.report.is_some())
    {
        text += "This filer gets no report until the banks have reviewed its key.\n";
    }
    match made {
        Some(report) => {
            for fact in ["breaches", "warnings"] {
                facts[fact] = report.facts[fact].clone();
            }
            text += &report.text;
        }
        None => text += &format!("{} {}", super::describe(name, &accepted)?, out.describe()),
    }
    context.print(&facts, text)
}

/// Removes the files of another night. They do not all name theirs.
fn make_way(folder: &Path, _: &str, is_own: bool) -> Result<()> {
    if is_own {
        return Ok(());
    }
    result_folder::make_way(folder, "report", &[], Readers::Owner)?;
    [PROOF, RECEIPT].iter().try_for_each(|file| result_folder::remove(folder, file))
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
