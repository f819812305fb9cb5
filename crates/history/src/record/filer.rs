//! One filer. It runs `filer submit`, as a user would, through the listeners on its host.
//!
//! Like a bank's client, it never sends a book again once it has the receipt, while that could still
//! mend a loss. Once the night is over it does, under each roster, to learn whether the book counts.
//! The job of its first book also runs again, from this folder and from one that is as `init` left it.

use super::{Bank, Run, TICK};
use crate::{
    books::FLOOR,
    command::{Refusal, ask, copy_files, ignore_absence, succeed, tables_in, tidewater},
    event::{Event, FilersEvidence},
    filer_name, night_name,
};
use anyhow::{Context, Result};
use serde::{Deserialize, de::IgnoredAny};
use std::{
    fs,
    path::{Path, PathBuf},
    thread,
};
use tidewater_lab::fault::When;
use tidewater_oracle::decimal;

/// How the JSON of an error says that another revision stands.
const TAKEN: &str = r#""error":"taken""#;
const CARRIERS: usize = 3;

#[derive(Deserialize)]
struct Answer {
    receipt: Option<Box<FilersEvidence>>,
    proof: Option<Box<FilersEvidence>>,
}

/// How a command ended.
enum Exit {
    Receipt(Box<FilersEvidence>),
    /// For good. `closed` is the exit code of a book that does not count.
    Refusal {
        closed: bool,
        message: String,
    },
    /// The command is to be tried again.
    Open,
}

pub(super) fn work<'a>(run: &'a Run<'a>, patron: &'a Bank<'a>, index: usize) -> Result<()> {
    let mut filer = Filer { run, patron, index, attempts: 0 };
    while !run.has_ended() {
        let nights = patron.journal().open_nights();
        for night in nights {
            if let Some(book) = filer.next_book(night) {
                run.while_filing(night, || filer.file(night, book))?;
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
        if self.run.plan.calendar.registers.contains(&night) {
            self.allow_floor()?;
        }
        if !self.patron.journal().nights[night].filers_sent.contains(&(filer, book)) {
            self.patron.note(Event::FilerSent { night, filer, book })?;
        }
        let receipt = match self.submit(&self.folder(), night, book, &carriers)? {
            Exit::Receipt(receipt) => *receipt,
            Exit::Refusal { closed, message } => {
                return self.patron.note(Event::FilerRefused { night, filer, closed, message });
            }
            Exit::Open => return Ok(()),
        };
        self.patron.note(Event::FilerReceipted { night, filer, book, receipt })?;
        if self.next_book(night).is_some() {
            return Ok(());
        }
        // The patron is honest, and a liar could say anything to a folder that has no receipt.
        for folder in [self.folder(), self.old_folder()?] {
            let mut outcome = self.submit(&folder, night, 0, &[self.patron.index])?;
            while matches!(outcome, Exit::Open)
                && !self.run.has_ended()
                && !self.patron.journal().nights[night].over
            {
                outcome = self.submit(&folder, night, 0, &[self.patron.index])?;
            }
            let is_taken = match outcome {
                Exit::Receipt(_) => false,
                Exit::Refusal { message, .. } if message.contains(TAKEN) => true,
                Exit::Refusal { .. } | Exit::Open => continue,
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
        let mut counted = last;
        for (folder, book) in [(self.old_folder()?, 0), (self.folder(), last)] {
            let receipt = match self.submit(&folder, night, book, &[self.patron.index])? {
                Exit::Receipt(receipt) => Some(*receipt),
                Exit::Refusal { closed, message } => {
                    events.push(Event::FilerRefused { night, filer, closed, message });
                    None
                }
                Exit::Open => return Ok(()),
            };
            counted = receipt.as_ref().map_or(counted, |_| book);
            events.push(Event::FilerRepeated { night, filer, book, era, receipt });
        }
        if self.run.plan.load.readers {
            let Some(reported) = self.report(night, counted)? else { return Ok(()) };
            events.insert(0, reported);
        }
        events.into_iter().try_for_each(|event| self.patron.note(event))
    }

    /// A filer keeps to one floor unless it is told otherwise, and only a register's nights have one.
    fn allow_floor(&self) -> Result<()> {
        let floors = ["none".to_owned(), decimal(FLOOR, 2).to_string()];
        let options = floors.iter().flat_map(|floor| ["--concentrated-above", floor]);
        succeed(tidewater(&self.folder())?.args(["filer", "allow"]).args(options)).map(drop)
    }

    fn folder(&self) -> PathBuf {
        self.run.dir.join("filers").join(filer_name(self.index))
    }

    /// A copy of its folder that knows no night, as on another host.
    fn old_folder(&self) -> Result<PathBuf> {
        let old = self.folder().with_extension("old");
        copy_files(&self.folder(), &old)?;
        Ok(old)
    }

    fn submit(&self, folder: &Path, night: usize, book: usize, carriers: &[usize]) -> Result<Exit> {
        let mut command = tidewater(folder)?;
        command.args(["filer", "submit"]).arg(self.write_book(night, book)?);
        // Its books are of any size.
        command.args(["--unusual", "--session", &night_name(night)]);
        command.args((book > 0).then_some("--replace"));
        Ok(match ask(&mut command, self.run.plan, carriers, folder)? {
            Some(Ok(Answer { receipt, proof })) => {
                Exit::Receipt(receipt.or(proof).context("a filer succeeds on nobody's word")?)
            }
            Some(Err(Refusal { closed, message })) => Exit::Refusal { closed, message },
            None => Exit::Open,
        })
    }

    /// Asks its patron for the report. There is no event if that is to be tried again.
    fn report(&self, night: usize, book: usize) -> Result<Option<Event>> {
        let (folder, out) = (self.folder(), self.folder().with_extension("report"));
        ignore_absence(fs::remove_dir_all(&out))?;
        fs::create_dir(&out)?;
        let mut command = tidewater(&folder)?;
        command.args(["filer", "report", &night_name(night), "--unusual", "--out"]).arg(&out);
        command.arg("--book").arg(self.write_book(night, book)?);
        let answer = match ask(&mut command, self.run.plan, &[self.patron.index], &folder)? {
            Some(Ok(IgnoredAny)) => Ok(tables_in(&out)?),
            Some(Err(refusal)) => Err(refusal.message),
            None => return Ok(None),
        };
        Ok(Some(Event::FilerReported { night, filer: self.index, book, answer }))
    }

    fn write_book(&self, night: usize, book: usize) -> Result<PathBuf> {
        let Self { run, index, .. } = *self;
        let catalogue = run.plan.catalogue(night);
        let path = run.dir.join("filers").join(format!("{}-{night}-{book}.csv", filer_name(index)));
        fs::write(&path, catalogue.book_csv(catalogue.as_bank(index), book))?;
        Ok(path)
    }
}
