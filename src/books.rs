//! Checking and submitting a bank's book.

use crate::{
    book::{BookArgs, describe},
    context::{Context, Patience, write_file, write_json},
    failure::Kind,
    job::{JobArgs, Members, READING},
    mark::Mark,
};
use anyhow::{Context as _, Result};
use clap::Args;
use serde_json::json;
use std::{
    cell::Cell,
    fs,
    io::{self, ErrorKind, IsTerminal},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};
use tidewater_base::{Digest, Revision, fresh_entropy};
use tidewater_node::{
    Client, ClientError,
    api::{
        Book, BookCheck, BookGoal, BookVerdict, Code, NextStep, OwnBook, Phase, Problem, Progress,
        Resent, Submission, SubmissionState, Submitted, TextFile, parse_key, word,
    },
};
use tidewater_protocol::Receipt;
use tidewater_tables::{Readers, Source, read_book};

/// After a "not yet", a book is sent again after the first of these pauses, which doubles up to the second.
const RESEND: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(10)];

/// Whether a file's options can go in an address, which a proxy logs. Otherwise
/// it is sent as JSON, as several files are.
fn fits_a_query(file: &Source) -> bool {
    file.reading.layout.is_none() && !file.reading.has_totals()
}

/// The arguments of `check`.
#[derive(Args)]
pub struct Check {
    #[command(flatten)]
    book: BookArgs,
    /// Check against a session that the node has approved
    #[arg(long, group = "job", conflicts_with_all = ["tables", "banks"], conflicts_with_all = JobArgs::TERMS)]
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
        let mut files = self.book.open()?;
        let book = match (&self.session, &files[..]) {
            (Some(name), [file]) if fits_a_query(file) => {
                context.ask(|node| node.check_csv(name, file))?
            }
            (Some(name), _) => {
                let book = as_book(&files);
                context.ask(|node| node.check(name, &book))?
            }
            (None, _) => {
                let banks = self.members.names(context)?;
                let plan = self.job.plan_for(
                    &mut files,
                    &banks,
                    &self.book.format.for_job(self.catalogue_sheet),
                )?;
                // The book's columns say whether it is a bank's or a filer's.
                let as_filers = || read_book(&plan.for_filers()?, &banks, &files).ok();
                BookCheck::of(
                    &read_book(&plan, &banks, &files).or_else(|it| as_filers().ok_or(it))?,
                )
            }
        };
        self.book.save_rejects(&book)?;
        context.print(&json!({ "totals": book.totals }), describe(&book.totals))
    }
}

/// A book as the API takes it.
pub fn as_book(files: &[Source]) -> Book {
    Book::Files(files.iter().map(TextFile::from).collect())
}

/// The arguments of `submit`.
#[derive(Args)]
pub struct Submit {
    /// The session's name
    session: String,
    #[command(flatten)]
    book: BookArgs,
    /// This book's number. The highest counts, so a retry never undoes a correction [default: 1, or 2 for `correct`]
    #[arg(long, value_name = "N")]
    revision: Option<Revision>,
    /// A random UUID. With it a job can repeat its book without the right `read`, and after a lost disk.
    /// Other users can read a command's arguments, so give it in the environment
    #[arg(long, value_name = "UUID", env = "TIDEWATER_BOOK_KEY", hide_env_values = true)]
    key: Option<String>,
    /// Save the receipt in this file
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// Return once the node has saved the book, before it is accepted
    #[arg(long, conflicts_with_all = ["receipt", "timeout"])]
    no_wait: bool,
    #[command(flatten)]
    pub patience: Patience,
    /// The revision as which the node has taken the book from this run.
    #[arg(skip)]
    taken: Cell<Option<Revision>>,
    /// A daily job has one.
    #[arg(skip)]
    mark: Option<Mark>,
}

impl Submit {
    /// A submission that waits, and asks nobody for another revision.
    pub fn unattended(
        session: String,
        book: BookArgs,
        revision: Revision,
        key: String,
        mark: Mark,
    ) -> Self {
        let (revision, key, patience) = (Some(revision), Some(key), Patience::default());
        let (taken, mark) = (Cell::default(), Some(mark));
        Self { session, book, revision, key, receipt: None, no_wait: false, patience, taken, mark }
    }

    /// Hands the book to the node, and waits for its receipt.
    pub fn run(self, context: &Context, default: Revision) -> Result<()> {
        let name = &self.session;
        let files = self.book.open()?;
        let (submitted, own) =
            self.file(context, &files, self.revision.unwrap_or(default), false)?;
        let mut text = conclude(name, &own);
        let Submission { revision, version, state, later, receipt, .. } = own;
        if let Some(path) = self.receipt.as_ref().filter(|_| receipt.is_none()) {
            write_json(path, &context.ask(|node| node.certificate(name))?)?;
        }
        if let Some((path, receipt)) = self.receipt.zip(receipt.as_ref()) {
            if later.is_some() && holds_later_receipt(&path, receipt)? {
                text += &format!(" {} keeps the later receipt.", path.display());
            } else {
                write_json(&path, receipt)?;
            }
        }
        let (totals, publication) = (submitted.book.totals, submitted.publication);
        text.extend(publication.map(|edition| format!("\nThe night runs on {edition}.")));
        context.print(
            &json!({
                "revision": revision, "version": version, "state": state, "later": later,
                "totals": totals, "receipt": receipt, "publication": publication,
            }),
            describe(&totals) + &text,
        )
    }

    /// Sends the book until the node keeps it, and follows it to its receipt. One that is withdrawn or interrupted
    /// first is sent again only if the job `outlasts_lapses`.
    pub fn file(
        &self,
        context: &Context,
        files: &[Source],
        mut revision: Revision,
        outlasts_lapses: bool,
    ) -> Result<(Submitted, Submission)> {
        // With a key, the command's own retries are known as repeats, whatever its token.
        let key = self.key.clone().filter(|key| parse_key(key).is_some());
        let key = key.unwrap_or_else(|| Digest(fresh_entropy()).to_string()[..32].to_owned());
        // A person's answer takes none of the time.
        let mut start = Instant::now();
        loop {
            let submitted =
                match self.send(context, files, revision, &key, &self.patience.since(start)) {
                    Ok(submitted) => submitted,
                    Err(refusal) => {
                        (revision, start) = (self.ask_for_next(context, refusal)?, Instant::now());
                        continue;
                    }
                };
            self.taken.set(Some(revision));
            // Another run, whose book was refused, may have removed it meanwhile.
            self.mark
                .iter()
                .filter(|it| it.read() == Resent::No)
                .try_for_each(|it| it.write(None))?;
            self.book.save_rejects(&submitted.book)?;
            let verdict =
                self.follow(context, &submitted, BookGoal::Receipt, &self.patience.since(start))?;
            // Its revision makes it safe to send again.
            if verdict.next != NextStep::Resend || verdict.refusal.is_some() && !outlasts_lapses {
                let own = settle(verdict)?.unwrap_or_else(|| saved(&submitted));
                return Ok((submitted, own));
            }
            self.patience.pause(start, "the receipt")?;
        }
    }

    fn send(
        &self,
        context: &Context,
        files: &[Source],
        revision: Revision,
        key: &str,
        patience: &Patience,
    ) -> Result<Submitted> {
        let book = (!matches!(files, [file] if fits_a_query(file))).then(|| as_book(files));
        let bytes = files.iter().map(|file| file.bytes.len()).sum();
        let start = Instant::now();
        let (early, pause) = (Cell::new(None::<(Problem, Instant)>), Cell::new(RESEND[0]));
        let was_away = Cell::new(false);
        let send = |node: &Client| {
            let marked = self.mark.as_ref().map_or(Resent::No, Mark::read);
            let is_same = self.taken.get() == Some(revision);
            let resent = if is_same { Resent::Same(marked.order()) } else { marked };
            let limit = patience.for_sending(bytes).saturating_sub(start.elapsed());
            let node = node.clone().within(limit).with_revision(revision).resending(resent);
            // The wait for a night or for `recover` may take hours, and a book is large.
            if let Some((mut refusal, due)) = early.take() {
                let is_early = |refusal: &mut Problem| match node.session(&self.session) {
                    Ok(progress) => {
                        matches!(progress, Progress::Running(it) if !it.approved && it.phase <= Phase::Open)
                    }
                    // Why the night is not there may have changed since. A missed one opens only for books.
                    Err(ClientError::Refused(newer))
                        if newer.code == Code::NotYet && refusal.may_count.is_none() =>
                    {
                        let is_same = std::mem::replace(refusal, newer).message == refusal.message;
                        is_same && !was_away.take()
                    }
                    Err(error) => {
                        was_away.set(true);
                        error.is_transient()
                    }
                };
                if Instant::now() < due || refusal.code == Code::NotYet && is_early(&mut refusal) {
                    early.set(Some((Problem::clone(&refusal), due)));
                    return Err(ClientError::Refused(refusal));
                }
            }
            let new_mark = self.mark.as_ref().filter(|_| resent == Resent::No);
            if let Some(mark) = new_mark {
                let order = match node.order_for(&self.session) {
                    Err(error) if error.is_transient() => return Err(error),
                    order => order.ok().map(|order| order.revision.unwrap_or(0)),
                };
                if let Err(error) = mark.write(order) {
                    return Ok(Err(error));
                }
            }
            let sent = match &book {
                Some(book) => node.submit(&self.session, book, Some(key)),
                None => node.submit_csv(&self.session, &files[0], Some(key)),
            };
            // The node may have taken a book for which it was `unavailable`, or gave no answer.
            let code = sent.as_ref().err().and_then(ClientError::code);
            if code.is_some_and(|code| !matches!(code, Code::Unavailable | Code::Pending)) {
                new_mark.inspect(|mark| mark.remove());
            }
            if let Err(ClientError::Refused(refusal)) = &sent
                && (refusal.code == Code::NotYet || refusal.may_count.is_some())
            {
                early.set(Some((refusal.clone(), Instant::now() + pause.get())));
                pause.set(RESEND[1].min(2 * pause.get()));
            }
            sent.map(Ok)
        };
        let sent = match self.no_wait {
            true => context.ask(send),
            false => context.insist(patience, send),
        };
        // It is not sure to have the book, however long the command has waited.
        sent.map_err(|cause| match Kind::of(&cause) {
            Kind::Timeout => Kind::Unavailable.because(cause),
            _ => cause,
        })?
    }

    /// Asks for a book's verdict until there is more to do than wait.
    pub fn follow(
        &self,
        context: &Context,
        submitted: &Submitted,
        goal: BookGoal,
        patience: &Patience,
    ) -> Result<BookVerdict> {
        let ask = |node: &Client, wait| node.wait_verdict(&self.session, submitted, goal, wait);
        let verdict = match self.no_wait {
            // A repeat names a submission whose fate may be known.
            true => context.ask(|node| ask(node, Duration::ZERO)),
            false => context.wait(patience, &format!("the {}", word(goal)), |node, wait| {
                Ok(Some(ask(node, wait)?).filter(|verdict| verdict.next != NextStep::Wait))
            }),
        };
        verdict.map_err(inconclusive)
    }

    /// Offers a person the revision after the one that is taken. A script only gets the refusal: if it
    /// took that number, a draft's job that runs again would undo the correction.
    fn ask_for_next(&self, context: &Context, refusal: anyhow::Error) -> Result<Revision> {
        let standing = problem_of(&refusal).and_then(|problem| problem.revision);
        let is_asked = self.revision.is_none() && !context.json && io::stdin().is_terminal();
        let is_open = || {
            let progress = context.ask(|node| node.session(&self.session));
            progress.is_ok_and(|it| matches!(it, Progress::Running(it) if it.phase <= Phase::Open))
        };
        let next = standing.and_then(|standing| Revision::new(standing + 1).ok());
        let Some((standing, next)) = standing.zip(next).filter(|_| is_asked && is_open()) else {
            return Err(refusal);
        };
        eprint!(
            "Revision {standing} of the book for {} stands. Replace it with this book, as revision \
             {next}? [y/N] ",
            self.session
        );
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        if matches!(&*answer.trim().to_lowercase(), "y" | "yes") { Ok(next) } else { Err(refusal) }
    }
}

fn problem_of(error: &anyhow::Error) -> Option<&Problem> {
    match error.downcast_ref()? {
        ClientError::Refused(problem) => Some(problem),
        _ => None,
    }
}

/// Fails with a verdict's refusal, or else gives its submission.
pub fn settle(verdict: BookVerdict) -> Result<Option<Submission>> {
    verdict
        .refusal
        .map_or(Ok(verdict.submission), |refusal| Err(ClientError::Refused(refusal).into()))
}

/// A submission of which only the node's first answer is known.
fn saved(submitted: &Submitted) -> Submission {
    let (revision, version, id) = (submitted.revision, submitted.version, submitted.id.clone());
    let state = SubmissionState::Dealing;
    Submission { revision, version, id, state, withdrawn: false, later: None, receipt: None }
}

/// Keeps a refusal that says nothing of the book, such as a token's, from passing for the book's.
pub fn inconclusive(error: anyhow::Error) -> anyhow::Error {
    match Kind::of(&error) {
        Kind::Refused => Kind::Failed.because(format!("{error:#}")),
        _ => error,
    }
}

/// Whether a file has the receipt of a correction of this one's book.
pub fn holds_later_receipt(path: &Path, receipt: &Receipt) -> Result<bool> {
    // A pipe is not read.
    let bytes =
        match fs::metadata(path).and_then(|it| it.is_file().then(|| fs::read(path)).transpose()) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            bytes => bytes.with_context(|| format!("cannot read {}", path.display()))?,
        };
    Ok(serde_json::from_slice(&bytes.unwrap_or_default()).is_ok_and(
        |Receipt { statement: saved, .. }| {
            let own = &receipt.statement;
            (saved.proposal, saved.bank) == (own.proposal, own.bank)
                && (saved.revision, saved.version) > (own.revision, own.version)
        },
    ))
}

/// Says where a submission stands that has not been refused.
fn conclude(session: &str, own: &Submission) -> String {
    let fate = match (own.state, &own.receipt, own.later) {
        (SubmissionState::Dealing, ..) => "is saved, and not yet accepted.",
        (_, None, _) => "counted. The result's certificate stands for its receipt.",
        (_, Some(_), None) => "is accepted.",
        (_, Some(_), Some(_)) => "had its receipt, and a later one corrects it.",
    };
    format!("{} of the book for {session} {fate}", own.title())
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
            let own = context.ask(|node| match node.own_book_or_last(name)? {
                own if own.awaits_receipt => {
                    let cause = "this node is fetching the book's receipt again; try again shortly";
                    Err(ClientError::Refused(Problem::new(Code::Unavailable, cause)))
                }
                own => Ok(own),
            })?;
            let counted = own.counted.clone().or(own.interrupted.clone());
            let Some(counted) = counted else { return self.give_certificate(context, &own) };
            let Some(path) = &self.proof else { break (own, counted) };
            let proof = context.ask(|node| node.book_proof(name))?;
            // A correction may have been accepted between the two answers.
            let both = counted.receipt.as_ref().zip(proof.receipt.as_ref());
            if both.is_some_and(|(one, other)| one.statement == other.statement) {
                write_file(path, &serde_json::to_vec(&proof)?, Readers::Owner)?;
                break (own, counted);
            }
        };
        if let Some((path, receipt)) = self.out.zip(counted.receipt.as_ref()) {
            write_json(&path, receipt)?;
        }
        let accepted = format!("{} of the book for {name} is accepted.", counted.title());
        let text = match (own.counts, own.later) {
            (true, None) => accepted,
            (true, Some(_)) => format!("{accepted}\n{}.", own.note),
            (false, _) => format!("{}.", own.note),
        };
        context.print(&counted, text)
    }

    /// A result's certificate names the book that counted, so it stands in for a receipt that is lost.
    fn give_certificate(&self, context: &Context, own: &OwnBook) -> Result<()> {
        let name = &self.session;
        if own.later.as_ref().is_some_and(|it| it.state == SubmissionState::Dealing) {
            return Err(ClientError::Refused(Problem::new(Code::NotYet, &own.note)).into());
        }
        let certificate = context.ask(|node| match own.counts.then(|| node.certificate(name)) {
            Some(Err(error)) if error.code() == Some(Code::NotFound) => Ok(None),
            answer => answer.transpose(),
        })?;
        let certificate = certificate.ok_or_else(|| Kind::Refused.because(&own.note))?;
        if let Some(path) = &self.proof {
            let proof = context.ask(|node| node.book_proof(name))?;
            write_file(path, &serde_json::to_vec(&proof)?, Readers::Owner)?;
        }
        if let Some(path) = &self.out {
            write_json(path, &certificate)?;
        }
        context.print(
            &json!({ "state": SubmissionState::Accepted, "receipt": null, "certificate": certificate }),
            format!("{}. The result's certificate is the proof that it counted.", own.note),
        )
    }
}
