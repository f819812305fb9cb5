//! One filer. It runs `filer submit`, as a user would, through the listeners on its host.
//!
//! Like a bank's client, it never sends a book again once it has the receipt, while that could still
//! mend a loss. Once the night is over it does, under each roster, to learn whether the book counts.
//! The job of its first book also runs again, from this folder and from one that is as `init` left it.

use super::{Bank, Run, TICK};
use crate::{
    books::Catalogue,
    event::{Event, FilersEvidence},
    filer_name, night_name,
    plan::filer_command,
};
use anyhow::{Context, Result};
use serde::Deserialize;
use std::{
    fs::{self, DirBuilder},
    io::{self, ErrorKind},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};
use tidewater_lab::fault::When;

/// The exit codes after which a repeat is of no use.
const INVALID: i32 = 2;
const REFUSED: i32 = 4;
const UNSOUND: i32 = 6;
/// How long one command may wait. It outlives a recorder that is killed by at most so much.
const TIMEOUT_S: &str = "8";
/// How the JSON of an error says that another revision stands.
const TAKEN: &str = r#""error":"taken""#;
const CARRIERS: usize = 3;

#[derive(Deserialize)]
struct Answer {
    receipt: Option<Box<FilersEvidence>>,
    proof: Option<Box<FilersEvidence>>,
}

/// How a command ended.
enum Outcome {
    Receipt(Box<FilersEvidence>),
    /// For good. `closed` is the exit code of a book that does not count.
    Refusal {
        closed: bool,
        message: String,
    },
    /// It is to be tried again.
    Open,
}

pub(super) fn work<'a>(run: &'a Run<'a>, patron: &'a Bank<'a>, index: usize) -> Result<()> {
    let mut filer = Filer { run, patron, index, attempts: 0 };
    while !run.has_ended() {
        let nights = patron.journal().open_nights();
        for night in nights {
            if let Some(book) = filer.next_book(night) {
                filer.file(night, book)?;
            }
        }
        let repeats = patron.journal().due_repeats();
        if let Some((night, _)) = repeats.into_iter().find(|(_, due)| *due == index) {
            filer.repeat(night)?;
        }
        thread::sleep(TICK);
    }
    Ok(())
}

struct Filer<'a> {
    run: &'a Run<'a>,
    patron: &'a Bank<'a>,
    index: usize,
    attempts: usize,
}

impl Filer<'_> {
    /// Every second filer corrects its book, once it has the receipt. None files for a late night before it is late.
    fn next_book(&self, night: usize) -> Option<usize> {
        let plan = self.run.plan;
        let journal = self.patron.journal();
        let known = &journal.nights[night];
        let is_open = known.diary.approved.is_some() && known.moment < Some(When::Evaluation);
        let is_early = plan.calendar.late.contains(&night) && known.overdue_unix_s.is_none();
        let may_file =
            plan.filers(night).contains(&self.index) && !known.filers_refused.contains(&self.index);
        let book = known.filers_receipted.get(&self.index).copied().unwrap_or(0);
        (is_open && !is_early && may_file && book <= self.index % 2).then_some(book)
    }

    fn file(&mut self, night: usize, book: usize) -> Result<()> {
        let filer = self.index;
        let banks = &self.run.banks;
        self.attempts += 1;
        // Each attempt begins at another carrier, so the same packet comes by several.
        let carriers = banks.iter().cycle().skip(self.attempts).take(CARRIERS.min(banks.len()));
        let carriers = Vec::from_iter(carriers.map(|bank| bank.index));
        if !self.patron.journal().nights[night].filers_sent.contains(&(filer, book)) {
            self.patron.note(Event::FilerSent { night, filer, book })?;
        }
        let receipt = match self.submit(&self.folder(), night, book, &carriers)? {
            Outcome::Receipt(receipt) => *receipt,
            Outcome::Refusal { closed, message } => {
                return self.patron.note(Event::FilerRefused { night, filer, closed, message });
            }
            Outcome::Open => return Ok(()),
        };
        self.patron.note(Event::FilerReceipted { night, filer, book, receipt })?;
        if self.next_book(night).is_some() {
            return Ok(());
        }
        // The patron is honest, and a liar could say anything to a folder that has no receipt.
        for folder in [self.folder(), self.old_folder()?] {
            let is_taken = match self.submit(&folder, night, 0, &[self.patron.index])? {
                Outcome::Receipt(_) => false,
                Outcome::Refusal { message, .. } if message.contains(TAKEN) => true,
                Outcome::Refusal { .. } | Outcome::Open => continue,
            };
            self.patron.note(Event::FilerReran { night, filer, is_taken })?;
        }
        Ok(())
    }

    /// Sends its books again, through its patron alone, which is honest and knows that the night is over.
    fn repeat(&self, night: usize) -> Result<()> {
        let filer = self.index;
        let journal = self.patron.journal();
        let era = journal.era.context("a night is over before any roster serves")?;
        let last = usize::from(journal.nights[night].filers_sent.contains(&(filer, 1)));
        drop(journal);
        // As if the answers had been lost, so that the patron must prove the seat again.
        for lost in ["receipt.json", "proof.json"] {
            let path = self.folder().join("nights").join(night_name(night)).join(lost);
            ignore_absence(fs::remove_file(path))?;
        }
        let mut events = Vec::new();
        for (folder, book) in [(self.old_folder()?, 0), (self.folder(), last)] {
            let receipt = match self.submit(&folder, night, book, &[self.patron.index])? {
                Outcome::Receipt(receipt) => Some(*receipt),
                Outcome::Refusal { closed, message } => {
                    events.push(Event::FilerRefused { night, filer, closed, message });
                    None
                }
                Outcome::Open => return Ok(()),
            };
            events.push(Event::FilerRepeated { night, filer, book, era, receipt });
        }
        events.into_iter().try_for_each(|event| self.patron.note(event))
    }

    fn folder(&self) -> PathBuf {
        self.run.dir.join("filers").join(filer_name(self.index))
    }

    /// A copy of its folder that knows no night, as on another host.
    fn old_folder(&self) -> Result<PathBuf> {
        let old = self.folder().with_extension("old");
        ignore_absence(fs::remove_dir_all(&old))?;
        DirBuilder::new().mode(0o700).create(&old)?;
        for entry in fs::read_dir(self.folder())? {
            let entry = entry?;
            if entry.file_type()?.is_file() {
                fs::copy(entry.path(), old.join(entry.file_name()))?;
            }
        }
        Ok(old)
    }

    fn submit(
        &self,
        folder: &Path,
        night: usize,
        book: usize,
        carriers: &[usize],
    ) -> Result<Outcome> {
        let Self { run, index, .. } = *self;
        let catalogue = Catalogue::new(run.plan.load, night);
        let path = run.dir.join("filers").join(format!("{}-{night}-{book}.csv", filer_name(index)));
        fs::write(&path, catalogue.book_csv(catalogue.as_bank(index), book))?;
        let mut command = filer_command(folder)?;
        // Its books are of any size.
        command.arg("submit").arg(path).args(["--unusual", "--session", &night_name(night)]);
        command.args(["--timeout", TIMEOUT_S]).args((book > 0).then_some("--replace"));
        for bank in carriers {
            command.args(["--via", &format!("http://{}", run.plan.listener(*bank))]);
        }
        let output = command.output()?;
        let message = String::from_utf8_lossy(&output.stderr).into_owned();
        // The command of a recorder that was killed may still be running.
        let is_locked = message.contains("another command is using this folder");
        match output.status.code().filter(|_| !is_locked) {
            Some(0) => {
                let Answer { receipt, proof } = serde_json::from_slice(&output.stdout)?;
                Ok(Outcome::Receipt(
                    receipt.or(proof).context("a filer succeeds on nobody's word")?,
                ))
            }
            Some(code @ (INVALID | REFUSED | UNSOUND)) => {
                Ok(Outcome::Refusal { closed: code == REFUSED, message })
            }
            // Only the last such message is kept, for whoever asks why a filer has no receipt.
            _ => {
                let name = filer_name(self.index) + ".error";
                fs::write(self.run.dir.join("filers").join(name), message)?;
                thread::sleep(Duration::from_millis(500));
                Ok(Outcome::Open)
            }
        }
    }
}

fn ignore_absence(removal: io::Result<()>) -> io::Result<()> {
    removal.or_else(|cause| if cause.kind() == ErrorKind::NotFound { Ok(()) } else { Err(cause) })
}
