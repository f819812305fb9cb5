//! One filer. It runs `filer submit`, as a user would, through the listeners on its host.
//!
//! Like a bank's client, it never sends a book again once it has the receipt, while that could still
//! mend a loss. Once the night is over it does, under each roster, to learn whether the book counts.

use super::{Bank, Run, TICK};
use crate::{
    books::Catalogue,
    event::{Event, Filed, Signed},
    filer_name, night_name,
    plan::filer_command,
};
use anyhow::{Context, Result};
use serde::Deserialize;
use std::{collections::BTreeMap, fs, io::ErrorKind, process::Command, thread, time::Duration};
use tidewater_lab::fault::When;

/// The exit codes after which a repeat is of no use.
const INVALID: i32 = 2;
const REFUSED: i32 = 4;
const UNSOUND: i32 = 6;
/// How long one command may wait. It outlives a recorder that is killed by at most so much.
const TIMEOUT_S: &str = "8";
const CARRIERS: usize = 3;

#[derive(Deserialize)]
struct Answer {
    receipt: Signed<Filed>,
}

/// How a command ended.
enum Outcome {
    Receipt(Signed<Filed>),
    /// For good. `closed` is the exit code of a book that does not count.
    Refusal {
        closed: bool,
        message: String,
    },
    /// It is to be tried again.
    Open,
}

pub(super) fn work<'a>(run: &'a Run<'a>, patron: &'a Bank<'a>, index: usize) -> Result<()> {
    let mut filer = Filer { run, patron, index, attempts: 0, refusals: BTreeMap::new() };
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
    /// Why a night's correction was refused without its name.
    refusals: BTreeMap<usize, String>,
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

    /// Whether the night is late, and no other could be taken for the one that its book is for.
    /// A correction could be that of any other night in the folder.
    fn needs_no_name(&self, night: usize, book: usize) -> bool {
        let plan = self.run.plan;
        let journal = self.patron.journal();
        let with_filers = (0..plan.load.nights).filter(|other| !plan.filers(*other).is_empty());
        let (earlier, later): (Vec<_>, Vec<_>) = with_filers.partition(|other| *other < night);
        let is_done = |other: &usize| {
            let known = &journal.nights[*other];
            known.over && known.filers_receipted.contains_key(&self.index)
        };
        let era = plan.calendar.era(night);
        let is_alone = plan.load.overlap == 1 && plan.calendar.parked.is_empty();
        plan.calendar.late.contains(&night)
            && earlier.iter().all(is_done)
            && (book == 0 || earlier.is_empty())
            && earlier.last().map_or(0, |last| plan.calendar.era(*last)) == era
            && (is_alone || earlier.is_empty() && later == [night])
    }

    fn file(&mut self, night: usize, book: usize) -> Result<()> {
        let filer = self.index;
        let banks = &self.run.banks;
        self.attempts += 1;
        // Each attempt begins at another carrier, so the same packet comes by several.
        let carriers = banks.iter().cycle().skip(self.attempts).take(CARRIERS.min(banks.len()));
        let mut command = self.command(night, book, carriers.map(|bank| bank.index))?;
        let is_unnamed = self.needs_no_name(night, book) && !self.refusals.contains_key(&night);
        if !is_unnamed {
            command.args(["--session", &night_name(night)]);
        }
        if !self.patron.journal().nights[night].filers_sent.contains(&(filer, book)) {
            self.patron.note(Event::FilerSent { night, filer, book })?;
        }
        self.patron.note(match self.submit(command)? {
            Outcome::Receipt(receipt) => {
                // So the night was still open, and the refusal was wrong.
                if let Some(message) = self.refusals.remove(&night) {
                    self.patron.note(Event::FilerRefused {
                        night,
                        filer,
                        closed: false,
                        message,
                    })?;
                }
                Event::FilerReceipted { night, filer, book, receipt, is_unnamed }
            }
            // The night may have closed, and the next be due. A try by name tells.
            Outcome::Refusal { closed: false, message } if is_unnamed && book > 0 => {
                self.refusals.insert(night, message);
                return Ok(());
            }
            Outcome::Refusal { closed, message } => {
                Event::FilerRefused { night, filer, closed, message }
            }
            Outcome::Open => return Ok(()),
        })
    }

    /// Sends its last book again, through its patron alone, which is honest and knows that the night is over.
    fn repeat(&self, night: usize) -> Result<()> {
        let filer = self.index;
        let calendar = &self.run.plan.calendar;
        let journal = self.patron.journal();
        let era = journal.era.context("a night is over before any roster serves")?;
        let book = usize::from(journal.nights[night].filers_sent.contains(&(filer, 1)));
        drop(journal);
        // As if the answer had been lost, so that the new roster must sign a receipt.
        if era > calendar.era(night)
            && !calendar.cancelled.contains(&night)
            && filer.is_multiple_of(2)
        {
            let kept = format!("{}/nights/{}/receipt.json", filer_name(filer), night_name(night));
            match fs::remove_file(self.run.dir.join("filers").join(kept)) {
                Err(cause) if cause.kind() != ErrorKind::NotFound => return Err(cause.into()),
                _ => {}
            }
        }
        let mut command = self.command(night, book, [self.patron.index])?;
        command.args(["--session", &night_name(night)]);
        let receipt = match self.submit(command)? {
            Outcome::Receipt(receipt) => Some(receipt),
            Outcome::Refusal { closed, message } => {
                self.patron.note(Event::FilerRefused { night, filer, closed, message })?;
                None
            }
            Outcome::Open => return Ok(()),
        };
        self.patron.note(Event::FilerRepeated { night, filer, book, era, receipt })
    }

    fn command(
        &self,
        night: usize,
        book: usize,
        carriers: impl IntoIterator<Item = usize>,
    ) -> Result<Command> {
        let Self { run, index, .. } = *self;
        let catalogue = Catalogue::new(run.plan.load, night);
        let path = run.dir.join("filers").join(format!("{}-{night}-{book}.csv", filer_name(index)));
        fs::write(&path, catalogue.book_csv(catalogue.as_bank(index), book))?;
        let mut command = filer_command(&run.dir, index)?;
        command.arg("submit").arg(path);
        command.args(["--timeout", TIMEOUT_S]).args((book > 0).then_some("--replace"));
        for bank in carriers {
            command.args(["--via", &format!("http://{}", run.plan.listener(bank))]);
        }
        Ok(command)
    }

    fn submit(&self, mut command: Command) -> Result<Outcome> {
        let output = command.output()?;
        let message = String::from_utf8_lossy(&output.stderr).into_owned();
        // The command of a recorder that was killed may still be running.
        let is_locked = message.contains("another command is using this folder");
        match output.status.code().filter(|_| !is_locked) {
            Some(0) => {
                let Answer { receipt } = serde_json::from_slice(&output.stdout)?;
                Ok(Outcome::Receipt(receipt))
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
