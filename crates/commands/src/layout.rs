//! Making a book's layout.

use crate::{
    context::{Context, printable, write_file},
    failure::Kind,
    job::{BookFormat, JobArgs, Members, READING, open_layout},
};
use anyhow::Result;
use clap::{Args, Subcommand};
use std::{
    fs,
    io::{IsTerminal, stderr, stdin},
    path::{Path, PathBuf},
};
use tidewater_api::NewLayout;
use tidewater_tables::{
    Controls, Draft, Layout, Question, Readers, draft_layout, is_clearing, plan_of_sample,
};

/// The `layout` commands.
#[derive(Subcommand)]
pub enum Command {
    /// Save how a book is read, with its currency and size, and try that on a sample
    New(Box<New>),
}

/// The arguments of `layout new`. Without a job, the sample is a book of the clearing job.
#[derive(Args)]
#[command(mut_group("job", |group| group.required(false)))]
#[command(mut_arg("layout", |layout| layout.hide(true)))]
pub struct New {
    /// A usual book, as it is exported
    #[arg(required = true, value_name = "SAMPLE")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    job: JobArgs,
    /// The range of a usual book's gross, which spans less than a factor of 100. For one of several
    /// inputs, NAME=LOW..HIGH
    #[arg(long, required = true, value_name = "LOW..HIGH")]
    gross: Vec<String>,
    /// How control totals must come with each book: last-line, options or none [default: as the
    /// sample's last line shows]
    #[arg(long, value_name = "WAY")]
    totals: Option<Controls>,
    /// Save the layout in this file
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Confirm that the amounts are in the currency, without being asked. A script needs this only if the
    /// sample may say otherwise
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    format: BookFormat,
    /// The sheet of the catalogue's or the tables' workbook
    #[arg(long, value_name = "NAME", help_heading = READING)]
    catalogue_sheet: Option<String>,
    #[command(flatten)]
    members: Members,
}

impl Command {
    /// Runs the command.
    pub fn run(self, context: &Context) -> Result<()> {
        let Self::New(args) = self;
        args.run(context)
    }
}

impl New {
    fn run(self, context: &Context) -> Result<()> {
        if let Ok(out) = self.out.canonicalize()
            && self.files.iter().any(|file| file.canonicalize().is_ok_and(|own| own == out))
        {
            return Err(Kind::Invalid.because("--out would overwrite the sample"));
        }
        let mut files = self.format.open_all(&self.files)?;
        let banks = self.members.names(context)?;
        let plan = match self.job.is_given() {
            true => {
                self.job.plan_for(&mut files, &banks, &self.format.for_job(self.catalogue_sheet))?
            }
            false => plan_of_sample(&files)?,
        };
        let currency = self.job.currency.as_ref().or(plan.declarations().currency.as_ref());
        if currency.is_none() && is_clearing(plan.declarations()) {
            return Err(Kind::Invalid.because("name the book's currency, as in --currency USD"));
        }
        let mut layout = Layout::default();
        let ranges = self.gross.iter().map(|range| ("gross", range));
        for (option, value) in currency.map(|code| ("currency", code)).into_iter().chain(ranges) {
            layout.set(option, value).map_err(|cause| Kind::Invalid.because(cause))?;
        }
        let draft =
            |plan: &_| draft_layout(plan, &banks, files.clone(), layout.clone(), self.totals);
        let is_sound = |draft: &Result<Draft, _>| draft.as_ref().is_ok_and(|it| it.sample.is_ok());
        // The sample's columns say whether it is a bank's book or a filer's.
        let own = draft(&plan);
        let filers = plan.for_filers().filter(|_| !is_sound(&own)).map(|plan| draft(&plan));
        let Draft { text, mut doubts, question, sample } =
            filers.filter(is_sound).unwrap_or(own)?;
        // A sample that is refused says so first.
        if let Some(question) = question.filter(|_| !self.yes && sample.is_ok()) {
            confirm(context, &question)?;
        }
        let copy = keep_earlier(&self.out, &text)?;
        write_file(&self.out, text.as_bytes(), Readers::Owner)?;
        let path = self.out.display();
        doubts.extend(copy.map(|copy| {
            format!("{path} held another layout, which is now saved as {}", copy.display())
        }));
        if !context.json {
            doubts.iter().for_each(|doubt| eprintln!("note: {}", printable(doubt)));
        }
        if sample.is_err() && !context.json {
            eprintln!(
                "{path} is only a draft, since it refuses the sample. Edit it, or add options."
            );
        }
        let totals = sample?.totals;
        let read: String = totals.iter().map(|totals| format!("{totals}\n")).collect();
        context.print(
            &NewLayout { layout: text, notes: doubts, totals },
            format!(
                "{read}Saved {path}. Compare these totals with the accounts before you use it."
            ),
        )
    }
}

/// Copies the layout that `text` is about to replace, since it may have been edited by hand, and returns
/// the copy's path. Scripts run `layout new` again on one path, so that cannot be refused.
fn keep_earlier(path: &Path, text: &str) -> Result<Option<PathBuf>> {
    // The path may be a pipe, or standard output that goes to a log.
    if !path.is_file() || open_layout(path).is_err() {
        return Ok(None);
    }
    let earlier = fs::read(path)?;
    if earlier.is_empty() || earlier == text.as_bytes() {
        return Ok(None);
    }
    let path = if path.is_symlink() { path.canonicalize()? } else { path.to_owned() };
    let mut copies = (1u64..).map(|number| path.with_added_extension(format!("old-{number}")));
    let copy = copies.find(|copy| !copy.exists()).expect("a folder has finitely many files");
    write_file(&copy, &earlier, Readers::Owner)?;
    Ok(Some(copy))
}

/// Has a person confirm the currency. With nobody at hand, only a doubt stops the command.
fn confirm(context: &Context, Question { text, doubt }: &Question) -> Result<()> {
    if context.json || !stdin().is_terminal() || !stderr().is_terminal() {
        let refuse =
            |doubt| Kind::Invalid.because(format!("{doubt}; add --yes to confirm that they are"));
        return doubt.as_ref().map_or(Ok(()), |doubt| Err(refuse(doubt)));
    }
    doubt.iter().for_each(|doubt| eprintln!("note: {}", printable(doubt)));
    eprint!("{} [y/N] ", printable(text));
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    match answer.trim().to_lowercase().as_str() {
        "y" | "yes" => Ok(()),
        _ => Err(Kind::Failed.because("no layout was saved")),
    }
}
