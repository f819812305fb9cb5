//! Takes one bank through a night: it approves, files its books and calls the cut-off.
//!
//! A driver knows how, and not when. A lab run takes each step at its barriers and posts it on the
//! board. A recorded history follows its calendar, and syncs each step to its journal.
//!
//! It never repeats what a node has acknowledged, unless the disk was lost, and it never sends a
//! book again once it has the receipt. So whatever a node forgets shows.

mod diary;
mod line;

pub use diary::{Diary, Draft, Fate, Habits, Note};
pub use line::{Line, Switchboard, code, pending};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::time::Duration;

/// The name of a night's session.
pub fn night_name(night: usize) -> String {
    format!("night-{night:03}")
}

/// A book as it is sent.
#[derive(Default)]
pub struct Upload {
    /// What follows the path's `?`.
    pub query: String,
    /// Otherwise it is JSON.
    pub is_csv: bool,
    /// The request's body.
    pub body: Vec<u8>,
    /// What stands for the book in a record, if one is kept.
    pub hash: String,
}

impl Upload {
    /// Submits it as the night's book of this place, and returns its version and its control totals in
    /// words. Without a key it is as from another host.
    pub fn send(
        &self,
        line: &Line,
        night: usize,
        book: usize,
        has_key: bool,
    ) -> Result<(u32, String)> {
        let revision = book + 1;
        let query = format!("revision={revision}&{}", self.query);
        let path = format!("sessions/{}/submissions?{query}", night_name(night));
        let kind = if self.is_csv { "text/csv" } else { line::JSON };
        // A real job draws its key at random.
        let key = format!("{revision:032x}");
        let headers = [("Content-Type", kind), ("Idempotency-Key", &key)];
        let answer =
            line.exchange("POST", &path, &headers[..1 + usize::from(has_key)], &self.body)?;
        let Submitted { version, book } = line::parse(&path, &answer)?;
        Ok((version, book.totals.iter().map(Totals::in_words).collect()))
    }
}

/// One bank's client.
pub trait Driver {
    /// The form in which it reads a receipt.
    type Receipt: DeserializeOwned;

    /// Where a night stands.
    fn diary(&self, night: usize) -> Diary;

    /// Keeps a note, and has the night's diary learn it.
    fn note(&mut self, line: &Line, note: Note<Self::Receipt>) -> Result<()>;

    /// One of a night's books.
    fn upload(&self, night: usize, book: usize) -> Result<Upload>;

    /// Approves a night on these terms.
    fn approve(&mut self, line: &Line, night: usize, terms: &impl Serialize) -> Result<()> {
        // Whoever runs the lab has all the books, so no output shows them anything new.
        let approved = line.post("sessions?allow_unaggregated=true", terms);
        let Preview { proposal, source, explanation, cost } = match approved {
            // The bank has decided since, on a lost disk, and this one takes that up by itself.
            Err(error) if code(&error) == "taken" => line.post("preview", terms)?,
            answer => answer?,
        };
        let bundles = cost.demand.bundles;
        let disk = line.disk;
        self.note(line, Note::Approved { night, disk, proposal, source, bundles, explanation })
    }

    /// Sends the next book that the bank's habits call for. True once it can file no more, or need not.
    fn file(&mut self, line: &Line, night: usize) -> Result<bool> {
        let diary = self.diary(night);
        let Some(book) = diary.next_book(line.disk).filter(|_| !diary.closed) else {
            return Ok(diary.closed || diary.is_filed());
        };
        let key = diary.key(book, line.disk);
        let upload = self.upload(night, book)?;
        self.note(line, Note::Sent { night, book, key: key.clone(), hash: upload.hash.clone() })?;
        let (version, totals) = match upload.send(line, night, book, true) {
            Err(error) if code(&error) == "taken" && diary.has_corrected(book) => {
                self.note(line, Note::Taken { night, book })?;
                return Ok(false);
            }
            answer => answer?,
        };
        if diary.habits.loses_replies && !diary.sent.contains_key(&key) {
            self.note(line, Note::Unheard { night, key, version })?;
        } else {
            self.note(line, Note::Saved { night, book, key, version, totals })?;
        }
        Ok(false)
    }

    /// Asks what has become of each book that is being dealt, and waits so long for each to settle.
    fn collect_receipts(&mut self, line: &Line, night: usize, wait: Duration) -> Result<()> {
        let name = night_name(night);
        let wait_s = wait.as_secs_f64();
        for (key, (book, version)) in self.diary(night).dealing {
            let path = format!("sessions/{name}/submissions/{version}?wait_s={wait_s}");
            let Submission { state, receipt } = line.get(&path)?;
            let fate = match state {
                State::Dealing | State::Interrupted => continue,
                State::Accepted if let Some(receipt) = receipt => Fate::Accepted(receipt),
                // The roster has changed before the receipt came, so only the certificate names the book.
                State::Accepted => {
                    line.send("GET", &format!("results/{name}/certificate"), "")
                        .context("an accepted book has no receipt")?;
                    continue;
                }
                State::Replaced => Fate::Replaced,
                State::Late => Fate::Late,
            };
            self.note(line, Note::Settled { night, book, key, disk: line.disk, fate })?;
        }
        Ok(())
    }

    /// Gives the bank's word that the cut-off has come. It must name any approval but its first.
    fn cut_off(&mut self, line: &Line, night: usize, approval: Option<u64>) -> Result<()> {
        let query = approval.map(|revision| format!("?revision={revision}")).unwrap_or_default();
        line.send("POST", &format!("sessions/{}/cutoff{query}", night_name(night)), "")?;
        self.note(line, Note::CutOff { night, disk: line.disk })
    }
}

#[derive(Deserialize)]
struct Preview {
    proposal: String,
    source: String,
    explanation: String,
    cost: Cost,
}

#[derive(Deserialize)]
struct Cost {
    demand: Demand,
}

#[derive(Deserialize)]
struct Demand {
    bundles: u64,
}

#[derive(Deserialize)]
struct Submitted {
    version: u32,
    book: BookCheck,
}

#[derive(Deserialize)]
struct BookCheck {
    totals: Vec<Totals>,
}

#[derive(Deserialize)]
struct Totals {
    input: String,
    rows: u64,
    entries: u64,
    net: String,
    gross: String,
}

impl Totals {
    fn in_words(&self) -> String {
        let Self { input, rows, entries, net, gross } = self;
        format!("{input}: {rows} rows, {entries} non-zero entries, net {net}, gross {gross}")
    }
}

/// A book that a node has saved.
#[derive(Deserialize)]
pub struct Submission<Receipt> {
    state: State,
    /// The book's receipt, once it is accepted.
    pub receipt: Option<Receipt>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
enum State {
    Dealing,
    Accepted,
    Replaced,
    Late,
    Interrupted,
}
