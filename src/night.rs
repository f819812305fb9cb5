//! The daily job.
//!
//! It keeps no state of its own but a key, [its night](crate::daily), and a [mark](crate::mark) until the result. Each
//! step asks the node where things stand, and a book is known again by its revision and that key.
//! So it may be stopped and run again at any point.

use crate::{
    book::{self, BookArgs},
    books::{self, Submit},
    context::{Context, Patience, pretty, write_file, write_json},
    daily::{Diary, OutFolder, Today, digest_of},
    failure::Kind,
    mark::Mark,
    report::{self, SHOWN_ROWS},
    result_folder::{self, Part, RECEIPT, REPORT, REPORT_ROWS},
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
    BookGoal, Code, Contribution, NextStep, Phase, Progress, Report, Selection, Tonight, Warning,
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
        let digest = files.as_deref().ok().map(digest_of);
        let diary = Diary { folder: &out, prefix: &prefix, revision, book: digest };
        let today = |ago| {
            let Tonight { name, now_unix_s, earlier } =
                context.insist(&patience, |node| node.tonight(&prefix, ago + start.elapsed()))?;
            Ok(Today {
                night: name,
                earlier,
                unix_s: now_unix_s.unwrap_or_else(|| tidewater_clock::unix().as_secs()),
            })
        };
        let name = session.map_or_else(|| diary.night(today), Ok)?;
        let make_way = |folder: &Path, name: &str, _| result_folder::replace(folder, name, &[]);
        let folder = OutFolder::claim(out.clone(), &name, make_way)?;
        let files = files?;
        let key = key(&out).with_context(|| format!("cannot use {}", out.join(KEY).display()))?;
        let mark = Mark::new(&out, &name, revision);
        let submit = Submit::unattended(name.clone(), book, revision, key, mark.clone());
        let job = Job {
            context,
            name: name.clone(),
            out: folder,
            files,
            revision,
            submit,
            mark,
            patience: patience.since(start),
            start: Instant::now(),
            receipt: None,
        };
        let outcome = job.run();
        diary.end(&name, &outcome);
        outcome
    }
}

struct Job<'a> {
    context: &'a Context,
    name: String,
    out: OutFolder,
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
    fn run(mut self) -> Result<()> {
        let (revision, outcome) = (self.revision, self.count());
        if outcome
            .as_ref()
            .is_err_and(|error| Kind::of(error) != Kind::Refused || !self.is_sealed())
        {
            return outcome.map(drop);
        }
        let (saved, Self { context, name, out, .. }) = (self.save(outcome.is_ok()), &self);
        let (totals, report) = match (outcome, saved) {
            (Ok(totals), report) => {
                let counted = format!("revision {revision} of the book for {name} counted");
                (totals, report.context(counted).map_err(books::inconclusive)?)
            }
            (Err(error), Ok(_)) if out.is_held() => {
                let out = out.path().display();
                return Err(error.context(format!("the night's result is saved in {out}")));
            }
            (Err(error), _) => return Err(error),
        };
        if report.contribution != Contribution::Counted {
            return Err(Kind::Refused.because(format!("{name}: {}", report.notes[0])));
        }
        let text = format!(
            "{}Revision {revision} of the book for {name} counted. {}\n\n{}",
            book::describe(&totals),
            out.describe(),
            report::describe(&report)
        );
        let Report { warnings, tally, .. } = report;
        let summary = json!({
            "session": name, "revision": revision, "totals": totals, "warnings": warnings, "tally": tally,
        });
        context.print(&summary, text)
    }

    fn left(&self) -> Patience {
        self.patience.since(self.start)
    }

    /// Files the book, and waits until the result counts it. It is sent again whenever its verdict says so.
    fn count(&mut self) -> Result<Vec<Totals>> {
        loop {
            self.submit.patience = self.left();
            let (submitted, own) =
                self.submit.file(self.context, &self.files, self.revision, true)?;
            self.out.write(|out| match (&own.receipt, own.later) {
                (Some(receipt), None)
                    if !books::holds_later_receipt(&out.join(RECEIPT), receipt)? =>
                {
                    write_json(&out.join(RECEIPT), receipt)
                }
                // The certificate stands for it.
                (None, None) => result_folder::remove_earlier_receipt(out, own.revision),
                _ => Ok(()),
            })?;
            let verdict =
                self.submit.follow(self.context, &submitted, BookGoal::Result, &self.left())?;
            if verdict.next != NextStep::Resend {
                self.receipt = books::settle(verdict)?.and_then(|own| own.receipt);
                let patience = self.left();
                let reader = ResultReader { context: self.context, patience: Some(&patience) };
                match reader.find(&self.name) {
                    // The node has been restored since, and does not know the session yet.
                    Err(error) if code_of(&error) == Some(Code::NotFound) => {}
                    found => {
                        return found.map(|_| submitted.book.totals).map_err(books::inconclusive);
                    }
                }
            }
            self.patience.pause(self.start, "the result")?;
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
    fn save(&self, has_counted: bool) -> Result<Report> {
        let (name, patience) = (&self.name, self.left());
        let reader = ResultReader { context: self.context, patience: Some(&patience) };
        reader.find(name)?;
        self.mark.remove();
        let write = |parts: &[Part]| {
            self.out.write(|out| result_folder::replace(out, name, parts)).map(drop)
        };
        let save = |book| results::save(&reader, name, book, write);
        let book = reader.lacks_keys(name).then(|| books::as_book(&self.files));
        let (overview, unlabelled) = match save(book.as_ref()) {
            Err(error) if book.is_some() && code_of(&error) == Some(Code::Invalid) => {
                (save(None)?, Some(format!("the rows by secret key have no labels: {error:#}")))
            }
            saved => (saved?, None),
        };
        let all = Selection::default();
        let report = reader.ask(|node| node.report(name, &all))?;
        // A program's own table has the first claim on the name.
        let has_rows = overview.has_report && !overview.tables.iter().any(|it| it == "report");
        let rows = has_rows.then(|| reader.ask(|node| node.report_csv(name, &all))).transpose()?;
        let saved = self.out.write(|out| {
            // Another night's job may have taken it away meanwhile.
            self.receipt.iter().try_for_each(|it| write_json(&out.join(RECEIPT), it))?;
            save_report(out, report.clone(), rows)
        })?;
        match unlabelled {
            Some(cause) if has_counted => return Err(Kind::Failed.because(cause)),
            // A later revision with other keys has counted.
            Some(cause) => eprintln!("WARNING: {cause}"),
            None => {}
        }
        let mut report = saved.unwrap_or(report);
        report.rows.truncate(SHOWN_ROWS);
        Ok(report)
    }
}

/// Saves a report and its rows, with all that the folder's own says beyond them. It gives what it has saved.
fn save_report(out: &Path, mut report: Report, fresh_rows: Option<Vec<u8>>) -> Result<Report> {
    let saved = serde_json::from_slice(&fs::read(out.join(REPORT)).unwrap_or_default());
    let fuller = saved.ok().filter(|saved| knows_more(saved, &report));
    let saved_rows = fuller.as_ref().and_then(|_| fs::read(out.join(REPORT_ROWS)).ok());
    let mut news = Vec::new();
    if let Some(saved) = fuller {
        news = Vec::from_iter(warnings_beyond(&report, &saved).cloned());
        report = saved;
        report.notes.splice(..0, news.iter().map(|warning| warning.text.clone()));
        report.warnings.splice(..0, news.iter().cloned());
    }
    if let Some(fresh) = fresh_rows {
        let rows = saved_rows.map(|saved| with_warnings(&saved, &fresh, &news));
        write_file(&out.join(REPORT_ROWS), &rows.unwrap_or(fresh), Readers::Owner)?;
    }
    write_file(&out.join(REPORT), &pretty(&report)?, Readers::Owner).map(|()| report)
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
