//! Which night a run of a daily job is for.
//!
//! That is today's, by the members' clocks. But a retry or a correction may come after midnight, and must not put its
//! book into the next night. So a hidden file has the last job's night, revision and book. A run that is plainly
//! that job's retry goes on with its night, and one that may be a retry or a correction has to name the night.

use super::lock;
use crate::{context::write_file, failure::Kind};
use anyhow::Result;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};
use std::{fs, path::Path, time::Duration};
use tidewater_api::EarlierBooks;
use tidewater_base::{Digest, Revision};
use tidewater_protocol::orders::date_in;
use tidewater_tables::{Readers, Source};

const FILE: &str = ".job";
/// No next day's job begins as soon as this after the last has begun, or after its last run.
const SOON_S: [u64; 2] = [HALF_DAY_S, 4 * 3600];
/// A job that has no final answer may run again for longer, until the next is nearly due.
const UNFINISHED_S: [u64; 2] = [20 * 3600, HALF_DAY_S];
const HALF_DAY_S: u64 = 12 * 3600;

/// The members' word on a job's night.
pub struct Today {
    /// The night of the day on which the job began.
    pub night: String,
    /// The time now.
    pub unix_s: u64,
    /// What a bank's node knows of the last job, which may have had another folder.
    pub earlier: Option<EarlierBooks>,
}

#[derive(Default, Serialize, Deserialize)]
struct Entries {
    last: Option<Job>,
    /// A book whose job has yet to learn its night, and when that began by the host's clock.
    searching: Option<(Digest, u64)>,
}

/// A job that has taken its night from the date.
#[derive(Clone, Serialize, Deserialize)]
struct Job {
    night: String,
    revision: u64,
    book: Option<Digest>,
    /// When its first run began, and its last on that night's date.
    runs_unix_s: [u64; 2],
    /// Whether a run has had the final word on that book.
    has_ended: bool,
    /// The night that a run was refused for on its account. It holds up no other.
    held_up: Option<String>,
}

/// The digest of a book's files. Python computes it too, and has no BLAKE3.
pub fn digest_of(files: &[Source]) -> Digest {
    let each = Vec::from_iter(files.iter().flat_map(|file| Sha256::digest(&file.bytes)));
    Digest(Sha256::digest(each).into())
}

/// One run's use of that file.
pub struct Diary<'a> {
    /// The folder that has it.
    pub folder: &'a Path,
    /// The prefix of the run's series.
    pub prefix: &'a str,
    /// The revision of the run's book.
    pub revision: Revision,
    /// What stands for that book, unless it could not be opened.
    pub book: Option<Digest>,
}

impl Diary<'_> {
    /// The run's night. `ask` gives the night of a job that began so long before this run.
    pub fn night(&self, ask: impl FnOnce(Duration) -> Result<Today>) -> Result<String> {
        let now_s = tidewater_clock::unix().as_secs();
        let ago_s = self.change(|entries| {
            let own = entries.searching.filter(|(book, _)| Some(*book) == self.book);
            let ago_s = own.and_then(|(_, since_s)| now_s.checked_sub(since_s));
            let ago_s = ago_s.filter(|ago_s| *ago_s < HALF_DAY_S).unwrap_or(0);
            entries.searching = self.book.map(|book| (book, now_s - ago_s));
            ago_s
        })?;
        match ask(Duration::from_secs(ago_s)) {
            Err(error) if matches!(Kind::of(&error), Kind::Unavailable | Kind::Timeout) => {
                Err(error)
            }
            today => self.change(|entries| {
                entries.searching = None;
                self.choose(&mut entries.last, today)
            })?,
        }
    }

    /// Takes note of how a run for this night has ended.
    pub fn end<T>(&self, night: &str, outcome: &Result<T>) {
        let is_final =
            |error| matches!(Kind::of(error), Kind::Refused | Kind::Invalid | Kind::Unsound);
        if outcome.as_ref().err().is_none_or(is_final) {
            // A note that is not made only makes the next run more careful.
            drop(self.change(|entries| {
                let last = entries.last.as_mut().filter(|it| it.night == night);
                if let Some(last) = last.filter(|it| it.revision <= self.revision.get()) {
                    last.has_ended = true;
                }
            }));
        }
    }

    fn choose(&self, last: &mut Option<Job>, today: Result<Today>) -> Result<String> {
        let (revision, book) = (self.revision.get(), self.book);
        let is_same = |job: &Job| book.is_some() && job.book == book;
        last.take_if(|job| date_in(&job.night, self.prefix).is_none());
        let Today { night, unix_s, earlier } = match (today, &*last) {
            // Today has no night that the book could be meant for.
            (Err(error), Some(job))
                if Kind::of(&error) == Kind::Refused && is_same(job) && !job.has_ended =>
            {
                return Ok(job.night.clone());
            }
            (today, _) => today?,
        };
        // A run without a book files nothing.
        if book.is_none() {
            return Ok(night);
        }
        if let Some(EarlierBooks { name, came_unix_s }) = earlier
            && last.as_ref().is_none_or(|job| job.night < name)
        {
            let (revision, book, held_up) = Default::default();
            *last = Some(Job {
                night: name,
                revision,
                book,
                runs_unix_s: came_unix_s,
                has_ended: true,
                held_up,
            });
        }
        match last {
            Some(job) if job.night == night => {
                job.runs_unix_s[1] = unix_s;
                if revision >= job.revision {
                    *job = Job { revision, book, has_ended: false, ..job.clone() };
                }
                return Ok(night);
            }
            Some(job)
                if job.night < night && job.held_up.as_ref().is_none_or(|it| *it == night) =>
            {
                let is_within = |limits: [u64; 2]| {
                    job.runs_unix_s.iter().zip(limits).any(|(run_s, limit)| unix_s < run_s + limit)
                };
                let is_recent = is_within(SOON_S);
                if is_same(job) && is_recent && !job.has_ended {
                    return Ok(job.night.clone());
                }
                // Other bytes prove nothing, since a retry may export its book again.
                if is_recent || !job.has_ended && (is_same(job) || is_within(UNFINISHED_S)) {
                    let earlier = &job.night;
                    let cause = format!(
                        "today's night is {night}, but this may be a retry or a correction of the job for \
                         {earlier}, so nothing was sent. Give `--session {earlier}` or `--session {night}`"
                    );
                    job.held_up = Some(night);
                    return Err(Kind::Invalid.because(cause));
                }
            }
            _ => {}
        }
        let (runs_unix_s, has_ended, held_up) = ([unix_s; 2], false, None);
        *last = Some(Job { night: night.clone(), revision, book, runs_unix_s, has_ended, held_up });
        Ok(night)
    }

    fn change<T>(&self, change: impl FnOnce(&mut Entries) -> T) -> Result<T> {
        let (_alone, path) = (lock(self.folder)?, self.folder.join(FILE));
        let saved = fs::read(&path).unwrap_or_default();
        let mut entries: Entries = serde_json::from_slice(&saved).unwrap_or_default();
        let outcome = change(&mut entries);
        let text = serde_json::to_vec(&entries)?;
        if text != saved {
            write_file(&path, &text, Readers::Owner)?;
        }
        Ok(outcome)
    }
}
