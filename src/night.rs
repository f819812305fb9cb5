//! The daily job.
//!
//! It keeps no state of its own but a key, and a [mark](crate::mark) until the result. Each step asks the node
//! where things stand, and a book is known again by its revision and that key.
//! So it may be stopped and run again at any point.

use crate::{
    book::{self, BookArgs},
    books::{self, Submit},
    context::{Context, Patience, pretty, write_file, write_json},
    failure::Kind,
    mark::Mark,
    report::{self, SHOWN_ROWS},
    result_folder::{self, RECEIPT, REPORT, REPORT_ROWS},
    results::{self, ResultReader, code_of},
};
use anyhow::{Context as _, Result};
use clap::Args;
use serde_json::json;
use std::{
    fs,
    io::{self, ErrorKind, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::Instant,
};
use tidewater_base::{Digest, Revision, fresh_entropy};
use tidewater_node::api::{
    Code, Contribution, Phase, Progress, Report, Selection, Submission, SubmissionState, Warning,
    WarningKind, parse_key, word,
};
use tidewater_protocol::Receipt;
use tidewater_tables::{Readers, Source, Totals};

const KEY: &str = ".key";

/// The arguments of `night`.
#[derive(Args)]
pub struct Night {
    /// The prefix of the standing order
    prefix: String,
    #[command(flatten)]
    book: BookArgs,
    /// The folder for the receipt, the result and the report. They replace any other night's
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The session [default: that of today's date in the order's zone]
    #[arg(long, value_name = "NAME")]
    session: Option<String>,
    /// This book's number. A correction needs a higher one
    #[arg(long, value_name = "N", default_value_t)]
    revision: Revision,
    #[command(flatten)]
    patience: Patience,
}

impl Night {
    /// Succeeds only if this book counted. A night that ran without it is saved all the same.
    pub fn run(self, context: &Context) -> Result<()> {
        self.attempt(context).map_err(|error| match code_of(&error) {
            // A token may end while the job waits, which says nothing of the book.
            Some(Code::Unauthorized | Code::Forbidden) => books::inconclusive(error),
            _ => error,
        })
    }

    fn attempt(self, context: &Context) -> Result<()> {
        let Self { prefix, book, out, session, revision, patience } = self;
        let start = Instant::now();
        // A book that has yet to arrive must not leave the last night in the folder.
        let files = book.open();
        let tonight = || {
            context
                .insist(&patience, |node| node.tonight(&prefix, start.elapsed()))
                .map(|it| it.name)
        };
        let name = session.map_or_else(tonight, Ok)?;
        result_folder::replace(&out, &name, &[])?;
        let files = files?;
        let key = key(&out).with_context(|| format!("cannot use {}", out.join(KEY).display()))?;
        let mark = Mark::new(&out, &name, revision);
        let submit = Submit::unattended(name.clone(), book, revision, key, mark.clone());
        let mut job = Job {
            context,
            name,
            out,
            files,
            revision,
            submit,
            mark,
            patience,
            start,
            receipt: None,
        };
        let outcome = job.count();
        if outcome.as_ref().is_err_and(|error| Kind::of(error) != Kind::Refused || !job.is_sealed())
        {
            return outcome.map(drop);
        }
        let (totals, report) = match (outcome, job.save()) {
            (Ok(totals), report) => {
                let counted = format!("revision {revision} of the book for {} counted", job.name);
                (totals, report.context(counted).map_err(books::inconclusive)?)
            }
            (Err(error), Ok(_)) => {
                let out = job.out.display();
                return Err(error.context(format!("the night's result is saved in {out}")));
            }
            (Err(error), Err(_)) => return Err(error),
        };
        let Job { name, out, receipt, .. } = job;
        // Another night's job may have taken it away meanwhile.
        receipt.map(|it| write_json(&out.join(RECEIPT), &it)).transpose()?;
        if report.contribution != Contribution::Counted {
            return Err(Kind::Refused.because(format!("{name}: {}", report.notes[0])));
        }
        let text = format!(
            "{}Revision {revision} of the book for {name} counted. Its files are in {}.\n\n{}",
            book::describe(&totals),
            out.display(),
            report::describe(&report)
        );
        let Report { warnings, tally, .. } = report;
        let summary = json!({
            "session": name, "revision": revision, "totals": totals, "warnings": warnings, "tally": tally,
        });
        context.print(&summary, text)
    }
}

struct Job<'a> {
    context: &'a Context,
    name: String,
    out: PathBuf,
    files: Vec<Source>,
    revision: Revision,
    submit: Submit,
    mark: Mark,
    /// For the whole job.
    patience: Patience,
    start: Instant,
    /// That of the book, once it has counted.
    receipt: Option<Receipt>,
}

impl Job<'_> {
    fn left(&self) -> Patience {
        self.patience.since(self.start)
    }

    /// Files the book, and waits until the result counts it.
    fn count(&mut self) -> Result<Vec<Totals>> {
        let (totals, filed) = self.file()?;
        loop {
            let patience = self.left();
            let reader = ResultReader { context: self.context, patience: Some(&patience) };
            let own = reader
                .find(&self.name)
                .and_then(|_| self.context.insist(&self.left(), |node| node.own_book(&self.name)));
            // Whether it is another book that counts, or none, only the answer to a repeat tells.
            match own.map(|own| own.counted) {
                Ok(Some(counted)) if counted.id == filed.id => self.receipt = counted.receipt,
                Ok(_) => self.receipt = self.file()?.1.receipt,
                Err(error) if Kind::of(&error) != Kind::Refused => return Err(error),
                Err(_) => {
                    self.file()?;
                    self.patience.pause(self.start, "the result")?;
                    continue;
                }
            }
            return Ok(totals);
        }
    }

    /// Files the book until it has its receipt: again after a change of terms or of roster.
    fn file(&mut self) -> Result<(Vec<Totals>, Submission)> {
        let mut last = None;
        loop {
            self.submit.patience = self.left();
            let (submitted, own) = self.submit.file(self.context, &self.files, self.revision)?;
            let has_lapsed = own.withdrawn || own.state == SubmissionState::Interrupted;
            // The same submission again means that the node has taken no new one.
            if has_lapsed && last.replace((own.version, own.id.clone())) != last {
                continue;
            }
            books::conclude(&self.name, &own)?;
            match (&own.receipt, own.later) {
                (Some(receipt), None) => write_json(&self.out.join(RECEIPT), receipt)?,
                // The certificate stands for it.
                (None, None) => result_folder::remove_earlier_receipt(&self.out, own.revision)?,
                (_, Some(_)) => {}
            }
            return Ok((submitted.book.totals, own));
        }
    }

    /// Whether the night takes no more books, and so has its result soon.
    fn is_sealed(&self) -> bool {
        match self.context.ask(|node| node.session(&self.name)) {
            Ok(Progress::Running(session)) => session.phase > Phase::Open,
            progress => progress.is_ok(),
        }
    }

    /// Saves the result and the report, and gives the report's first rows.
    fn save(&self) -> Result<Report> {
        let (name, patience) = (&self.name, self.left());
        let reader = ResultReader { context: self.context, patience: Some(&patience) };
        reader.find(name)?;
        self.mark.remove();
        let overview = results::save(&reader, name, &self.out)?;
        let all = Selection::default();
        let mut report = reader.ask(|node| node.report(name, &all))?;
        let saved = serde_json::from_slice(&fs::read(self.out.join(REPORT)).unwrap_or_default());
        let fuller = saved.ok().filter(|saved| knows_more(saved, &report));
        let saved_rows = fuller.as_ref().and_then(|_| fs::read(self.out.join(REPORT_ROWS)).ok());
        let mut news = Vec::new();
        if let Some(saved) = fuller {
            news = Vec::from_iter(warnings_beyond(&report, &saved).cloned());
            report = saved;
            report.notes.splice(..0, news.iter().map(|warning| warning.text.clone()));
            report.warnings.splice(..0, news.iter().cloned());
        }
        // A program's own table has the first claim on the name.
        if overview.has_report && !overview.tables.iter().any(|table| table == "report") {
            let fresh = reader.ask(|node| node.report_csv(name, &all))?;
            let rows = saved_rows.map(|saved| with_warnings(&saved, &fresh, &news));
            write_file(&self.out.join(REPORT_ROWS), &rows.unwrap_or(fresh), Readers::Owner)?;
        }
        write_file(&self.out.join(REPORT), &pretty(&report)?, Readers::Owner)?;
        report.rows.truncate(SHOWN_ROWS);
        Ok(report)
    }
}

/// Whether a saved report of the same night has what the node has since lost with its disk.
fn knows_more(saved: &Report, fresh: &Report) -> bool {
    let has_positions = |report: &Report| report.tally.is_some_and(|tally| tally.own.is_some());
    warnings_beyond(saved, fresh).next().is_some()
        || has_positions(saved) && !has_positions(fresh)
        || saved.previous.is_some() && fresh.previous.is_none()
}

/// The warnings of one report whose kinds another lacks. `damaged-notes` only says that some may be missing.
fn warnings_beyond<'a>(report: &'a Report, other: &'a Report) -> impl Iterator<Item = &'a Warning> {
    report.warnings.iter().filter(|own| {
        own.kind != WarningKind::DamagedNotes
            && other.warnings.iter().all(|warning| warning.kind != own.kind)
    })
}

/// A saved report's CSV, with the rows that these warnings have in a fresh one.
fn with_warnings(saved: &[u8], fresh: &[u8], news: &[Warning]) -> Vec<u8> {
    let is_line_end = |byte: &u8| *byte == b'\n';
    let mut rows = Vec::from_iter(saved.split_inclusive(is_line_end));
    for start in news.iter().map(|warning| format!("warning,{},", word(warning.kind))) {
        let is_meant = |row: &&[u8]| row.starts_with(start.as_bytes());
        if !rows.iter().any(is_meant) {
            let after_header = rows.len().min(1);
            rows.splice(
                after_header..after_header,
                fresh.split_inclusive(is_line_end).filter(is_meant),
            );
        }
    }
    rows.concat()
}

/// The folder's key, with which a node that has lost its disk still knows the book again.
///
/// Two first jobs may each add one. The file is only ever appended to, so both then take the first.
fn key(folder: &Path) -> io::Result<String> {
    let path = folder.join(KEY);
    let saved = || match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => io::Result::Ok(None),
        bytes => {
            let text = String::from_utf8_lossy(&bytes?).into_owned();
            Ok(text.lines().map(str::trim).find(|line| parse_key(line).is_some()).map(String::from))
        }
    };
    if let Some(key) = saved()? {
        return Ok(key);
    }
    fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let mut file = fs::File::options().append(true).create(true).mode(0o600).open(&path)?;
    file.write_all(format!("\n{}\n", &Digest(fresh_entropy()).to_string()[..32]).as_bytes())?;
    file.sync_all()?;
    for entered in folder.canonicalize()?.ancestors().take(2) {
        // The job may not be allowed to read the folder above.
        drop(fs::File::open(entered).and_then(|entered| entered.sync_all()));
    }
    saved()?.ok_or_else(|| ErrorKind::NotFound.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{collections::BTreeSet, sync::Barrier, thread};

    #[test]
    fn first_jobs_that_start_together_get_one_key() {
        let root = tempfile::tempdir().unwrap();
        let (folder, start) = (root.path().join("out"), Barrier::new(8));
        let job = || {
            start.wait();
            key(&folder).unwrap()
        };
        let keys = thread::scope(|scope| {
            BTreeSet::from_iter([(); 8].map(|()| scope.spawn(job)).map(|job| job.join().unwrap()))
        });
        assert_eq!(keys, BTreeSet::from([key(&folder).unwrap()]));
    }
}
