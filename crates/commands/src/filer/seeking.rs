//! Waits for a night, and shows a terminal how a filing goes.

use crate::{
    binary,
    context::{Context, printable},
    outsider::{Via, classify, follow_or_classify},
};
use anyhow::Result;
use std::{
    io::{IsTerminal, stderr},
    thread,
    time::Instant,
};
use tidewater_base::Revision;
use tidewater_filer::{Carrier, Filer, FilingError, Night, RESPITE, SILENCE, Stage, Wishes};

/// Takes a terminal's cursor to the start of its line, and erases that.
const CLEAR_LINE: &str = "\r\x1b[K";
/// The characters of the progress bar, and the most of the news that takes its place.
const BAR: usize = 30;
const NEWS: usize = 50;

impl Via {
    /// Waits for the night of this revision of a book, and then runs `work` within the same timeout. A night that a change of roster
    /// drops is opened again, so then both begin anew.
    pub(super) fn with_night<T>(
        &self,
        context: &Context,
        filer: &Filer,
        (name, revision): (&str, Revision),
        mut work: impl FnMut(Night, &[Carrier], Wishes) -> Result<T>,
    ) -> Result<T> {
        let is_watched = !context.json && stderr().is_terminal();
        let shows = |stage: Stage| {
            if is_watched {
                eprint!("{CLEAR_LINE}{}", progress(stage));
            }
        };
        let mut handed_over = None;
        let mut has_time = |wishes: Wishes| match wishes.gives_up {
            Some(gives_up) => !gives_up(),
            None => handed_over.get_or_insert_with(Instant::now).elapsed() < SILENCE,
        };
        self.reach(context, filer, "Waiting for the night", shows, |via, wishes| {
            let wishes = Wishes { revision, ..wishes };
            loop {
                let found = filer.await_night(via, name, wishes).or_else(|cause| match cause {
                    FilingError::Outdated(_) | FilingError::Invalid(_) => Err(cause),
                    _ => filer.check_release(via).and(Err(cause)),
                });
                let night = found.map_err(|cause| match cause {
                    FilingError::Ahead => {
                        binary::go_back(filer.path()).unwrap_or_else(|| classify(cause))
                    }
                    _ => follow_or_classify(filer, cause),
                });
                let night = night?;
                if night.form().check_release().is_ok() {
                    binary::advance(filer.path())?;
                }
                let done = work(night, via, wishes);
                if is_watched {
                    eprint!("{CLEAR_LINE}");
                }
                match done.map_err(anyhow::Error::downcast::<FilingError>) {
                    Err(Ok(FilingError::HandedOver)) if has_time(wishes) => thread::sleep(RESPITE),
                    done => {
                        return done.map_err(|cause| cause.map_or_else(|other| other, classify));
                    }
                }
            }
        })
    }
}

fn progress(stage: Stage) -> String {
    match stage {
        Stage::Reading => String::new(),
        Stage::Dealing => "Dealing the book".into(),
        Stage::Sending { sent, len } => {
            let done = "#".repeat((sent * BAR as u64 / len) as usize);
            let [sent, len] = [sent, len].map(|bytes| bytes as f64 / 1e6);
            format!("Sending [{done:BAR$}] {sent:.1} of {len:.1} MB")
        }
        // It may be a listener's text.
        Stage::Finding(news) | Stage::Waiting(news) => {
            format!("Waiting for the receipt: {:.NEWS$}", printable(news))
        }
    }
}
