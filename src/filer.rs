//! Filing a book without running a node.

use crate::{
    context::{Context, Patience, names, printable},
    failure::Kind,
    job::BookFormat,
};
use anyhow::Result;
use clap::{Args, Subcommand};
use serde_json::json;
use std::{
    cell::LazyCell,
    io::{IsTerminal, stderr},
    path::PathBuf,
    time::Instant,
};
use tidewater_base::Digest;
use tidewater_filer::{Carrier, Filer, FilingError, Night, Pins, Stage, Unnamed, Wishes};
use tidewater_program::{
    Status,
    library::{Disclosure, clearing_source_with_filers},
};
use tidewater_protocol::filers::FilerReceipt;
use tidewater_tables::{Book, Source, plain_lines, read_book};

/// Takes a terminal's cursor to the start of its line, and erases that.
const CLEAR_LINE: &str = "\r\x1b[K";
/// The characters of the progress bar, and the most of the news that takes its place.
const BAR: usize = 30;
const NEWS: usize = 50;

/// The `filer` commands. The folder is the filer's own.
#[derive(Subcommand)]
pub enum Command {
    /// Make a filer's folder and key, and print its row of the register
    Init(Init),
    /// File a book through members' listeners, or correct it, and wait for the receipt
    Submit(Submit),
    /// Verify the saved receipt for a night, offline
    Verify(Verify),
}

/// The arguments of `filer init`. Take their values from the consortium, never from a listener.
#[derive(Args)]
pub struct Init {
    /// The filer's name in the register
    name: String,
    /// The fingerprint of the consortium's roster
    #[arg(long, value_name = "FINGERPRINT", value_parser = fingerprint)]
    roster: Digest,
    /// File only for sessions whose names start with this
    #[arg(long)]
    prefix: String,
    /// File only for the clearing job at this level: alerts, groups or cells
    #[arg(long, value_name = "LEVEL", default_value_t, conflicts_with = "program")]
    disclose: Disclosure,
    /// File only for this program instead
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
}

/// The arguments of `filer submit`.
#[derive(Args)]
pub struct Submit {
    /// The book. The rows of several files add up
    #[arg(required = true, value_name = "BOOK")]
    files: Vec<PathBuf>,
    /// A member's listener, such as `https://filers.alder.example:7402`; give several
    #[arg(long, value_name = "URL", required = true)]
    via: Vec<String>,
    /// The session's name [default: the one that is due, if no other can be meant]
    #[arg(long)]
    session: Option<String>,
    /// Replace a book that counts already
    #[arg(long)]
    replace: bool,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    format: BookFormat,
}

/// The arguments of `filer verify`.
#[derive(Args)]
pub struct Verify {
    /// The session's name
    session: String,
    /// Also check that the receipt is for this book; repeat it for a book of several files
    #[arg(long = "book", value_name = "BOOK")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    format: BookFormat,
}

fn fingerprint(text: &str) -> Result<Digest, &'static str> {
    serde_json::from_value(text.into()).map_err(|_| "give all 64 hexadecimal digits")
}

impl Command {
    /// Runs the command.
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Init(args) => args.run(context),
            Self::Submit(args) => args.run(context),
            Self::Verify(args) => args.run(context),
        }
    }
}

impl Init {
    fn run(self, context: &Context) -> Result<()> {
        let sources = match &self.program {
            Some(path) => vec![plain_lines(&Source::open(path)?.text()?)],
            None => {
                [false, true].map(|limit| clearing_source_with_filers(self.disclose, limit)).into()
            }
        };
        let programs = sources.iter().map(|source| Pins::program(source)).collect();
        let pins = Pins { roster: self.roster, programs, prefix: self.prefix };
        let key = Filer::create(context.folder().path(), &pins)?.secrets().public_key();
        let row = tidewater_program::Filer { name: self.name.clone(), key };
        let register = tidewater_tables::to_csv(&tidewater_tables::Register(vec![row]));
        context.print(&json!({ "filer": self.name, "key": key }), String::from_utf8(register)?)
    }
}

impl Submit {
    fn run(self, context: &Context) -> Result<()> {
        let filer = Filer::open(context.folder().path())?;
        let start = Instant::now();
        let ca = context.authorities()?;
        let via = self.via.iter().map(|url| Carrier::new(url, ca.as_deref()));
        let timeout = self.patience.duration();
        let patient = |it: Carrier| {
            it.with_terms_patience(Carrier::TERMS_PATIENCE, timeout)
                .until(start.checked_add(timeout))
        };
        let via = via.map(|it| it.map(patient)).collect::<Result<Vec<_>, _>>()?;
        // They are opened only for a night that a quorum has signed, and only once, as one may be a pipe.
        let mut files = LazyCell::new(|| self.format.open_all(&self.files));
        let figures = |night: &Night| Some(read(night, files.as_ref().ok()?).ok()?.figures);
        let night = match &self.session {
            Some(name) => filer.find(&via, name),
            None => filer.find_due(&via, Unnamed { replace: self.replace, read: &figures }),
        };
        let night = night.map_err(classify)?;
        let book = read(&night, &std::mem::replace(&mut *files, Ok(Vec::new()))?)?;
        if !context.json {
            eprintln!("Filing for {}.", night.name());
        }
        let is_watched = !context.json && stderr().is_terminal();
        let wishes = Wishes {
            replace: self.replace,
            gives_up: Some(&|| start.elapsed() >= timeout),
            watches: is_watched.then_some(&|stage| eprint!("{CLEAR_LINE}{}", progress(stage))),
        };
        let receipt = filer.file(&night, &via, &book.figures, wishes);
        if is_watched {
            eprint!("{CLEAR_LINE}");
        }
        let receipt = receipt.map_err(classify)?;
        let totals: String = book.totals.iter().map(|totals| format!("{totals}\n")).collect();
        let path = filer.receipt_path(night.name());
        context.print(
            &json!({ "session": night.name(), "totals": book.totals, "receipt": receipt }),
            format!("{totals}{} Its receipt is {}.", describe(&receipt)?, path.display()),
        )
    }
}

impl Verify {
    fn run(self, context: &Context) -> Result<()> {
        let filer = Filer::open(context.folder().path())?;
        let night = filer.kept_night(&self.session).map_err(classify)?;
        let Some(receipt) = filer.kept_receipt(&night)? else {
            return Err(Kind::Unsound.because("this folder has no valid receipt for that night"));
        };
        let mut text = describe(&receipt)?;
        if !self.files.is_empty() {
            let figures = read(&night, &self.format.open_all(&self.files)?)?.figures;
            if !filer.is_for(&night, &receipt, &figures).map_err(classify)? {
                return Err(Kind::Unsound.because("the receipt is for other figures than these"));
            }
            text += " It has these figures.";
        }
        context
            .print(&receipt.statement, text + &format!(" Roster {} signed that.", receipt.roster))
    }
}

fn read(night: &Night, files: &[Source]) -> Result<Book> {
    Ok(read_book(night.plan(), &names(night.form().roster()), files)?)
}

fn progress(stage: Stage) -> String {
    match stage {
        Stage::Sending { sent, len } => {
            let done = "#".repeat((sent * BAR as u64 / len) as usize);
            let [sent, len] = [sent, len].map(|bytes| bytes as f64 / 1e6);
            format!("Sending [{done:BAR$}] {sent:.1} of {len:.1} MB")
        }
        // It may be a listener's text.
        Stage::Waiting(news) => format!("Waiting for the receipt: {:.NEWS$}", printable(news)),
    }
}

fn describe(receipt: &FilerReceipt) -> Result<String> {
    let filed = &receipt.statement;
    let subject = format!("Book {} of this filer's for {}", filed.seat.count, filed.session);
    match filed.seat.status {
        Status::Counted => Ok(format!("{subject} counts.")),
        _ => Err(Kind::Refused.because(format!("{subject} was found out of range"))),
    }
}

fn classify(error: FilingError) -> anyhow::Error {
    match error {
        FilingError::Folder(cause) => cause.into(),
        FilingError::Carrier(cause) => cause.into(),
        FilingError::Untrusted(_) | FilingError::Foreign(_) => Kind::Unsound.because(error),
        FilingError::Ambiguous(_) => Kind::Invalid.because(error),
        FilingError::NoNight(_) | FilingError::HandedOver | FilingError::Unknown { .. } => {
            Kind::Unavailable.because(error)
        }
        FilingError::Unfit(_) | FilingError::Refused(_) => Kind::Refused.because(error),
        FilingError::Unsent(_) | FilingError::Timeout { .. } => Kind::Timeout.because(error),
    }
}
