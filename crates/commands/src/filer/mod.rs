//! Filing a book without running a node.

mod allow;
mod night;
mod preview;
mod report;
mod seeking;

use crate::{
    binary,
    book::{self, BookArgs},
    context::{Context, names, write_file},
    failure::Kind,
    job::{BookFormat, open_layout},
    outsider::{Via, classify, fingerprint},
};
use allow::{Allow, Longest};
use anyhow::Result;
use clap::{Args, Subcommand};
use serde_json::json;
use std::path::PathBuf;
use tidewater_api::BookCheck;
use tidewater_base::{Digest, Revision};
use tidewater_filer::{Accepted, Carrier, Evidence, Filer, Night, Pins};
use tidewater_program::{
    Status,
    library::{ClearingText, Disclosure, Floor, clearing_source_with_filers},
};
use tidewater_tables::{Book, Layout, Occasion, Readers, Source, plain_lines, read_book_for};

/// The `filer` commands. The folder is the filer's own.
#[derive(Subcommand)]
pub enum Command {
    /// Make a filer's folder and key, and print its row of the register
    Init(FilerInit),
    /// Show what a night reveals, and save its catalogue
    Terms(preview::Terms),
    /// Check a book against a night, and print its control totals; nothing is shared
    Check(preview::Check),
    /// The daily job: find today's night, file a book, and save its proof and the report
    Night(night::Night),
    /// File a book through members' listeners, or correct it, and wait for the receipt
    Submit(Submit),
    /// Verify the saved receipt for a night, or the proof of its result, offline
    Verify(FilerVerify),
    /// Fetch what a night reports to its filers, and set it beside this filer's book
    Report(report::Report),
    /// Say who may get more than the public result of a night with this filer's book, how long it may be kept, or its floor
    Allow(Allow),
}

/// The arguments of `filer init`. Take their values from the consortium, never from a listener.
#[derive(Args)]
pub struct FilerInit {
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
    /// File only with this floor under `concentrated`, which the consortium names [default: none]
    #[arg(long, value_name = "AMOUNT", conflicts_with = "program")]
    concentrated_above: Option<Floor>,
    /// File only for this program instead
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// The longest that a night with its book may be kept, such as 7d. This allows every query in that
    /// time, and its readers [default: none]
    #[arg(long, value_name = "TIME")]
    keep: Option<Longest>,
    /// The layout of its books, which `layout new` makes. It is kept as layout.txt in the folder
    #[arg(long, value_name = "FILE")]
    layout: Option<PathBuf>,
    /// A member's listener, from which `filer night` learns the others; give several
    #[arg(long, value_name = "URL")]
    via: Vec<String>,
}

/// The arguments of `filer submit`.
#[derive(Args)]
pub struct Submit {
    #[command(flatten)]
    book: BookArgs,
    /// The night's name (required)
    #[arg(long)]
    session: Option<String>,
    /// The book's number. The highest counts, so a job that runs again undoes no correction [default: 1]
    #[arg(long, value_name = "N")]
    revision: Option<Revision>,
    /// Correct the first book: the same as --revision 2, unless that gives another
    #[arg(long)]
    replace: bool,
    #[command(flatten)]
    via: Via,
}

/// The arguments of `filer verify`.
#[derive(Args)]
pub struct FilerVerify {
    /// The session's name
    session: String,
    /// Also check that the receipt is for this book; repeat it for a book of several files
    #[arg(long = "book", value_name = "BOOK")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    format: BookFormat,
}

impl Command {
    /// Runs the command.
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Init(args) => args.run(context),
            Self::Terms(args) => args.run(context),
            Self::Check(args) => args.run(context),
            Self::Night(args) => args.run(context),
            Self::Submit(args) => args.run(context),
            Self::Verify(args) => args.run(context),
            Self::Report(args) => args.run(context),
            Self::Allow(args) => args.run(context),
        }
    }
}

impl FilerInit {
    fn run(self, context: &Context) -> Result<()> {
        let sources = match &self.program {
            Some(path) => vec![plain_lines(&Source::open(path)?.text()?)],
            None => {
                [false, true].map(|limit| clearing_source_with_filers(self.disclose, limit)).into()
            }
        };
        let programs = sources.iter().map(|source| Pins::program(source)).collect();
        let pins = Pins { roster: self.roster, programs, prefix: self.prefix };
        let layout = self.layout.as_deref().map(open_layout).transpose()?;
        self.via.iter().try_for_each(|url| Carrier::new(url, None).map(drop))?;
        let filer = Filer::create(context.folder().path(), &pins)?;
        let in_program = self.program.as_ref().and_then(|_| ClearingText::of_source(&sources[0]));
        let floor = self.concentrated_above.or(in_program.map(|it| it.floor));
        filer.allow_floors(&[floor.unwrap_or(Floor::None)])?;
        filer.remember_listeners(&self.via)?;
        binary::claim(context.folder().path())?;
        if let Some(layout) = layout {
            write_file(&filer.layout_path(), layout.to_string().as_bytes(), Readers::Owner)?;
        }
        if let Some(keep) = self.keep {
            filer.allow_keeping(keep.0)?;
            // The standard output is its row of the register.
            if !context.json {
                eprintln!("{}", keep.describe());
            }
        }
        let key = filer.secrets().public_key();
        let row = tidewater_program::Filer { name: self.name.clone(), key };
        let register = tidewater_tables::to_csv(&tidewater_tables::Register(vec![row]));
        context.print(&json!({ "filer": self.name, "key": key }), String::from_utf8(register)?)
    }
}

impl Submit {
    fn run(self, context: &Context) -> Result<()> {
        let unnamed = "name the night with --session, as in `--session clearing-2030-01-31`, or let \
                       `filer night` find it";
        let name = self.session.as_ref().ok_or_else(|| Kind::Invalid.because(unnamed))?;
        let filer = Filer::open(context.folder().path())?;
        let usual = if self.replace { Revision::SECOND } else { Revision::FIRST };
        let mut filing = Filing::new(&filer, &self.book, self.revision.unwrap_or(usual))?;
        let (book, accepted) = filing.file(context, &self.via, name)?;
        let totals = book::describe(&book.totals);
        let (kind, path) = match accepted.evidence {
            Evidence::Root(_) => ("proof", filer.proof_path(name)),
            _ => ("receipt", filer.receipt_path(name)),
        };
        let mut fields = to_json(name, &accepted);
        fields["totals"] = json!(book.totals);
        let text =
            format!("{totals}{} Its {kind} is {}.", describe(name, &accepted)?, path.display());
        context.print(&fields, text)
    }
}

/// A book that is to be filed.
struct Filing<'a> {
    filer: &'a Filer,
    book: &'a BookArgs,
    layout: Option<Layout>,
    revision: Revision,
    /// The book's files, once they are open. They are opened only once, as one may be a pipe.
    files: Vec<Source>,
}

impl<'a> Filing<'a> {
    fn new(filer: &'a Filer, book: &'a BookArgs, revision: Revision) -> Result<Self> {
        let layout = needed_layout(filer, &book.format)?;
        Ok(Self { filer, book, layout, revision, files: Vec::new() })
    }

    fn open(&mut self) -> Result<()> {
        if self.files.is_empty() {
            self.files = self.book.open()?;
        }
        Ok(())
    }

    /// Files it, or repeats that. It is read only for a night that a quorum has signed.
    fn file(&mut self, context: &Context, via: &Via, name: &str) -> Result<(Book, Accepted)> {
        let (filer, revision) = (self.filer, self.revision);
        via.with_night(context, filer, (name, revision), |night, via, wishes| {
            self.open()?;
            let book = read_to_file(filer, &night, self.files.clone(), self.layout.as_ref())?;
            self.book.save_rejects(&BookCheck::of(&book))?;
            let accepted = filer.file(&night, via, &book.figures, wishes)?;
            Ok((book, accepted))
        })
    }
}

impl FilerVerify {
    fn run(self, context: &Context) -> Result<()> {
        let filer = Filer::open(context.folder().path())?;
        let name = &self.session;
        let Some(accepted) = filer.kept_evidence(name).map_err(classify)? else {
            return Err(
                Kind::Unsound.because("this folder has no valid receipt or proof for that night")
            );
        };
        let mut text = describe(name, &accepted)?;
        if !self.files.is_empty() {
            let night = filer.kept_night(name).map_err(classify)?;
            let layout = saved_layout(&filer, &self.format)?;
            let files = self.format.open_all(&self.files)?;
            let figures = read(&night, files, layout.as_ref(), true)?.figures;
            if !filer.is_for(&night, &accepted, &figures).map_err(classify)? {
                return Err(Kind::Unsound.because("the accepted book has other figures than these"));
            }
            text += " It has these figures.";
        }
        let text = format!("{text} Roster {} signed that.", accepted.roster());
        context.print(&to_json(name, &accepted), text)
    }
}

/// The layout in the folder, unless the command names another.
fn saved_layout(filer: &Filer, format: &BookFormat) -> Result<Option<Layout>> {
    let path = filer.layout_path();
    (!format.has_layout() && path.try_exists()?).then(|| open_layout(&path)).transpose()
}

fn read(
    night: &Night,
    files: Vec<Source>,
    layout: Option<&Layout>,
    was_filed: bool,
) -> Result<Book> {
    let occasion = Occasion {
        session: Some(night.name()),
        roster: night.form().roster().id(),
        layout,
        was_filed,
        ..Occasion::default()
    };
    Ok(read_book_for(night.plan(), &names(night.form().roster()), files, occasion)?)
}

/// A repeat is not held to today's layout. Once the night has ended, no book can be anything else.
fn read_to_file(
    filer: &Filer,
    night: &Night,
    files: Vec<Source>,
    layout: Option<&Layout>,
) -> Result<Book> {
    let has_ended = filer.kept_proof(night.name())?.is_some();
    read(night, files.clone(), layout, has_ended).or_else(|refusal| {
        let accepted = filer.kept_evidence(night.name()).ok().flatten();
        let repeat = accepted.and_then(|accepted| {
            let book = read(night, files, layout, true).ok()?;
            filer.is_for(night, &accepted, &book.figures).ok()?.then_some(book)
        });
        repeat.ok_or(refusal)
    })
}

fn needed_layout(filer: &Filer, format: &BookFormat) -> Result<Option<Layout>> {
    let layout = saved_layout(filer, format)?;
    if layout.is_none() && !format.has_layout() {
        return Err(Kind::Invalid.because(format!(
                "a filer's book needs a layout, which states its currency and size. Make one from a \
                 usual book: `tidewater layout new BOOK --currency CODE --gross LOW..HIGH --out {}`",
                filer.layout_path().display()
            )));
    }
    Ok(layout)
}

/// Only the root of a result says that a book counted.
fn describe(night: &str, accepted: &Accepted) -> Result<String> {
    let (book, stands) = match accepted.evidence {
        Evidence::Root(_) => (format!("Revision {}", accepted.revision), "counted in"),
        Evidence::Receipt(_) => (format!("Revision {}", accepted.revision), "is accepted for"),
        Evidence::EarlierReceipt(_) => {
            (format!("Version {}", accepted.seat.count), "was accepted for")
        }
    };
    match accepted.seat.status {
        Status::Counted => Ok(format!("{book} of this filer's book {stands} {night}.")),
        _ => Err(Kind::Refused
            .because(format!("{book} of this filer's book for {night} is out of range"))),
    }
}

fn to_json(night: &str, accepted: &Accepted) -> serde_json::Value {
    let (receipt, proof) = match &accepted.evidence {
        Evidence::Receipt(receipt) => (json!(receipt), None),
        Evidence::EarlierReceipt(receipt) => (json!(receipt), None),
        Evidence::Root(proof) => (json!(null), Some(proof)),
    };
    json!({
        "session": night,
        "revision": accepted.revision,
        "seat": accepted.seat,
        "receipt": receipt,
        "proof": proof,
    })
}
