//! Checking and submitting a bank's book.

use crate::{
    context::{Context, Patience, write_file, write_json},
    failure::Kind,
    first_try::FirstTry,
    job::{BookFormat, JobArgs, Members, READING},
};
use anyhow::{Context as _, Result};
use clap::Args;
use serde_json::json;
use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};
use tidewater_base::{Digest, fresh_entropy};
use tidewater_node::{
    Client, ClientError,
    api::{Book, BookCheck, Code, Submission, SubmissionState, Submitted, TextFile},
};
use tidewater_protocol::{MADE_UP_KEY, Receipt};
use tidewater_tables::{Readers, Source, Totals, read_book};

/// A book's files, and how to read them.
#[derive(Args)]
struct BookArgs {
    /// The book, or - for standard input. The rows of several files add up, and each input is found by its columns
    #[arg(required = true, value_name = "BOOK")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    format: BookFormat,
    /// Save the rows that are set aside in this CSV file
    #[arg(long, value_name = "FILE", requires = "unknown", help_heading = READING)]
    rejects: Option<PathBuf>,
}

impl BookArgs {
    fn open(&self) -> Result<Vec<Source>> {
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

    fn save_rejects(&self, book: &BookCheck) -> Result<()> {
        match self.rejects.as_ref().zip(book.rejects.as_ref()) {
            Some((path, rows)) => write_file(path, rows.as_bytes(), Readers::Owner),
            None => Ok(()),
        }
    }
}

/// The arguments of `check`.
#[derive(Args)]
pub struct Check {
    #[command(flatten)]
    book: BookArgs,
    /// Check against a session that the node has approved
    #[arg(long, group = "job", conflicts_with_all = ["disclose", "tables", "banks", "currency"])]
    session: Option<String>,
    #[command(flatten)]
    job: JobArgs,
    /// The sheet of the catalogue's or the tables' workbook
    #[arg(long, value_name = "NAME", conflicts_with = "session", help_heading = READING)]
    catalogue_sheet: Option<String>,
    #[command(flatten)]
    members: Members,
}

impl Check {
    /// Reads the book, here or on the bank's own node.
    pub fn run(self, context: &Context) -> Result<()> {
        let files = self.book.open()?;
        let book = match (&self.session, &files[..]) {
            (Some(name), [file]) => context.ask(|node| node.check_csv(name, file))?,
            (Some(name), _) => {
                let book = as_book(&files);
                context.ask(|node| node.check(name, &book))?
            }
            (None, _) => {
                let banks = self.members.names(context)?;
                let plan =
                    self.job.plan(&banks, &self.book.format.for_job(self.catalogue_sheet))?;
                BookCheck::of(&read_book(&plan, &banks, &files)?)
            }
        };
        self.book.save_rejects(&book)?;
        context.print(&json!({ "totals": book.totals }), describe(&book.totals))
    }
}

fn as_book(files: &[Source]) -> Book {
    Book::Files(files.iter().map(TextFile::from).collect())
}

fn describe(totals: &[Totals]) -> String {
    totals.iter().map(|totals| format!("{totals}\n")).collect()
}

/// The arguments of `submit`.
#[derive(Args)]
pub struct Submit {
    /// The session's name
    session: String,
    #[command(flatten)]
    book: BookArgs,
    /// A name for this submission. Running the command again with it never undoes a later correction
    #[arg(long)]
    key: Option<String>,
    /// Save the receipt in this file
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// Return once the node has saved the book, before it is accepted
    #[arg(long, conflicts_with_all = ["receipt", "timeout"])]
    no_wait: bool,
    #[command(flatten)]
    patience: Patience,
}

impl Submit {
    /// Hands the book to the node, and waits for its receipt.
    pub fn run(self, context: &Context) -> Result<()> {
        let name = &self.session;
        let (submitted, first) = self.send(context)?;
        self.book.save_rejects(&submitted.book)?;
        let submission = match self.no_wait {
            // A repeat names a submission whose fate may be known.
            true => context.ask(|node| node.wait_submitted(name, &submitted, Duration::ZERO))?,
            false => context.wait(&self.patience, "the receipt", |node, wait| {
                let submission = node.wait_submitted(name, &submitted, wait)?;
                Ok((submission.state != SubmissionState::Dealing).then_some(submission))
            })?,
        };
        if let Some(first) = first.filter(|_| submission.state != SubmissionState::Dealing) {
            first.forget();
        }
        let mut text = conclude(name, &submission)?;
        let Submission { version, state, later, receipt, .. } = submission;
        if let Some((path, receipt)) = self.receipt.zip(receipt.as_ref()) {
            if later.is_some() && holds_later_receipt(&path, receipt)? {
                text += &format!(" {} keeps the later receipt.", path.display());
            } else {
                write_json(&path, receipt)?;
            }
        }
        let totals = submitted.book.totals;
        context.print(
            &json!({
                "version": version, "state": state, "later": later, "totals": totals,
                "receipt": receipt,
            }),
            describe(&totals) + &text,
        )
    }

    /// Hands the book over. Every try has the time of the key's first, so that none undoes a correction.
    fn send(&self, context: &Context) -> Result<(Submitted, Option<FirstTry>)> {
        let name = &self.session;
        let files = self.book.open()?;
        let book = (files.len() != 1).then(|| as_book(&files));
        let made_up = format!("{MADE_UP_KEY}{}", Digest(fresh_entropy()));
        let key = Some(self.key.as_deref().unwrap_or(&made_up));
        let first = self.key.as_ref().map(|key| FirstTry::note(&context.node_name(), name, key));
        let mut first = first.transpose()?;
        let earlier = first.as_ref().map_or(Duration::ZERO, |first| first.age);
        let bytes = files.iter().map(|file| file.bytes.len()).sum();
        let start = Instant::now();
        let send = |node: &Client| {
            let limit = self.patience.for_sending(bytes).saturating_sub(start.elapsed());
            let node = node.clone().within(limit).retrying(earlier + start.elapsed());
            match &book {
                Some(book) => node.submit(name, book, key),
                None => node.submit_csv(name, &files[0], key),
            }
        };
        let sent = match self.no_wait {
            true => context.ask(send),
            false => context.insist(&self.patience, send),
        };
        // It is not sure to have the book, however long the command has waited.
        let sent = sent.map_err(|cause| match Kind::of(&cause) {
            Kind::Timeout => Kind::Unavailable.because(cause),
            _ => cause,
        });
        let code = |cause: &anyhow::Error| cause.downcast_ref().and_then(ClientError::code);
        let is_refused = sent.as_ref().err().is_some_and(|cause| {
            matches!(
                code(cause),
                Some(Code::Invalid | Code::Conflict | Code::Closed | Code::NotFound)
            )
        });
        if let Some(first) = first.take_if(|_| is_refused) {
            first.forget();
        }
        Ok((sent?, first))
    }
}

/// Whether a file has the receipt of a correction of this one's book.
fn holds_later_receipt(path: &Path, receipt: &Receipt) -> Result<bool> {
    // A pipe is not read.
    let bytes =
        match fs::metadata(path).and_then(|it| it.is_file().then(|| fs::read(path)).transpose()) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            bytes => bytes.with_context(|| format!("cannot read {}", path.display()))?,
        };
    Ok(serde_json::from_slice(&bytes.unwrap_or_default()).is_ok_and(
        |Receipt { statement: saved, .. }| {
            let own = &receipt.statement;
            (saved.proposal, saved.bank) == (own.proposal, own.bank) && saved.version > own.version
        },
    ))
}

/// Says where a submission stands.
fn conclude(session: &str, submission: &Submission) -> Result<String> {
    use SubmissionState::{Accepted, Dealing, Interrupted, Late, Replaced};
    let subject = format!("Version {} of the book for {session}", submission.version);
    let refusal = match (submission.state, submission.later) {
        (Accepted, None) => return Ok(format!("{subject} is accepted.")),
        (Accepted, Some(later)) => {
            return Ok(format!("{subject} had its receipt, and version {later} corrects it."));
        }
        (Dealing, _) => return Ok(format!("{subject} is saved, and not yet accepted.")),
        (Replaced, None) if submission.withdrawn => {
            "was withdrawn, as the bank left the terms that it was read with; submit it again"
        }
        (Replaced, None) => {
            "has no receipt, as a disk that the node has lost filed it or a later one; `tidewater \
             receipt` shows which counts"
        }
        (Replaced | Interrupted, Some(_)) => "was replaced by a later one",
        (Interrupted, None) => {
            "has no receipt, as its roster or its session ended first; submit it again, or if the \
             session has a result, `tidewater receipt` says whether it counted"
        }
        (Late, _) => "missed the cut-off; `tidewater receipt` shows if an earlier one counts",
    };
    Err(Kind::Refused.because(format!("{subject} {refusal}")))
}

/// The arguments of `receipt`.
#[derive(Args)]
pub struct ShowReceipt {
    /// The session's name
    session: String,
    /// Save the receipt in this file
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Save what shows, with `verify FILE --book BOOK`, which book the receipt is for
    #[arg(long, value_name = "FILE")]
    proof: Option<PathBuf>,
}

impl ShowReceipt {
    /// Gives the receipt of the book that counts, or says why there is none.
    pub fn run(self, context: &Context) -> Result<()> {
        let name = &self.session;
        let (own, counted) = loop {
            let own = context.ask(|node| node.own_book(name))?;
            let counted = own.counted.clone().or(own.interrupted.clone());
            let counted = counted.ok_or_else(|| Kind::Refused.because(&own.note))?;
            let Some(path) = &self.proof else { break (own, counted) };
            let proof = context.ask(|node| node.book_proof(name))?;
            // A correction may have been accepted between the two answers.
            if counted.receipt.as_ref().is_some_and(|it| it.statement == proof.receipt.statement) {
                write_file(path, &serde_json::to_vec(&proof)?, Readers::Owner)?;
                break (own, counted);
            }
        };
        if let Some((path, receipt)) = self.out.zip(counted.receipt.as_ref()) {
            write_json(&path, receipt)?;
        }
        let accepted = format!("Version {} of the book for {name} is accepted.", counted.version);
        let text = match (own.counts, own.later) {
            (true, None) => accepted,
            (true, Some(_)) => format!("{accepted}\n{}.", own.note),
            (false, _) => format!("{}.", own.note),
        };
        context.print(&counted, text)
    }
}
