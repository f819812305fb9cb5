//! One bank's part in one session: when it approves, files and cuts off, and what it posts of that.

use super::clerk::{Clerk, POLL, wait_for};
use crate::{
    board::{self, Filing, NightFacts, Reading, Sighting, now},
    driver::{Diary, Driver, Fate, Habits, Line, Note, Upload, code, night_name},
    fault::When,
    workload::Book,
};
use anyhow::{Context, Result, bail, ensure};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use std::time::{Duration, Instant};
use tidewater_base::{Digest, Roster};
use tidewater_node::api::{self, Milestone, Progress, TextFile};
use tidewater_protocol::{Certificate, Receipt};
use tidewater_tables::Source;

/// How often the node's whole status is read while it works.
const STATUS_PERIOD: Duration = Duration::from_secs(2);

pub(super) struct Session<'a> {
    clerk: &'a Clerk<'a>,
    roster: &'a Roster,
    night: usize,
    /// The bank's books, which are dropped once filing is over.
    books: Vec<Book>,
    diary: Diary,
    /// The digest of the night's proposal, once the node has shown it.
    proposal: Option<Digest>,
    /// The fault that has to fire before the bank files.
    late: Option<usize>,
    past_cutoff: bool,
    status_read: Instant,
}

impl<'a> Session<'a> {
    pub fn new(clerk: &'a Clerk<'a>, night: usize, roster: &'a Roster) -> Result<Self> {
        let books = match clerk.run.query(night) {
            Some(_) => Vec::new(),
            None => clerk.run.workload.books(clerk.place.bank, night)?,
        };
        Ok(Self {
            clerk,
            roster,
            night,
            diary: Diary::new(Habits { books: books.len(), patient: true, ..Habits::default() }),
            books,
            proposal: None,
            late: clerk.run.scenario.lateness(clerk.place.bank, night).map(|(id, _)| id),
            past_cutoff: false,
            status_read: Instant::now(),
        })
    }

    fn post<T: Default>(&self, change: impl FnOnce(&mut NightFacts) -> T) -> T {
        self.clerk.run.board.night(self.clerk.place.bank, change)
    }

    /// Does one thing, or waits a little for one.
    pub fn advance(&mut self, line: &Line) -> Result<()> {
        let run = self.clerk.run;
        self.diary.move_to(line.disk);
        if self.diary.lacks_approval(line.disk) {
            match self.approve(line, self.night, &run.request(self.night)) {
                // A bank that was away or late finds the session closed, which is no failure of the run.
                Err(error) if code(&error) == "closed" => self.diary.closed = true,
                answer => answer?,
            }
        }
        let has_cut_off = self.diary.cut_off == Some(line.disk);
        if let Some(at) = run.board.timetable().cutoff_at.filter(|_| !has_cut_off) {
            return self.cut_off_at(line, at);
        }
        let path = format!("sessions/{}", night_name(self.night));
        let progress = line.get(&path)?;
        self.record(line, &progress)?;
        self.proposal = match &progress {
            Progress::Running(session) => Some(session.proposal),
            Progress::Delivered(_) if self.proposal.is_some() || self.books.is_empty() => {
                self.proposal
            }
            Progress::Delivered(result) => {
                let path = format!("results/{}/certificate", result.name);
                Some(line.get::<Certificate>(&path)?.statement.proposal)
            }
        };
        let may_file = self.late.is_none_or(|id| self.post(|night| night.fired.contains_key(&id)));
        let wait = if may_file { POLL } else { POLL / 10 };
        let awaited = if !progress.has_reached(Milestone::Open) {
            Milestone::Open
        } else if !self.books.is_empty() && may_file {
            return self.go_on_filing(line);
        } else if !progress.has_reached(Milestone::Stocked) && !run.cold && may_file {
            Milestone::Stocked
        } else if has_cut_off && !progress.has_reached(Milestone::Delivered) {
            let mut ahead = [Milestone::Evaluating, Milestone::Certifying].into_iter();
            ahead.find(|next| !progress.has_reached(*next)).unwrap_or(Milestone::Delivered)
        } else {
            let is_past_barrier = |night: &&board::Timetable| {
                night.closed || night.cutoff_at.is_some() && !has_cut_off
            };
            run.board.wait_at_most(wait, |agenda| {
                agenda.night.as_ref().filter(is_past_barrier).map(drop)
            });
            return Ok(());
        };
        wait_for::<Progress>(line, &path, awaited, wait).map(drop)
    }

    fn record(&mut self, line: &Line, progress: &Progress) -> Result<()> {
        self.post(|night| {
            if progress.has_reached(Milestone::Stocked) {
                night.stocked_at.get_or_insert(now());
            }
            match progress {
                Progress::Running(session) => {
                    night.view = view(session);
                    night.phases.entry(session.phase).or_insert(now());
                }
                // Until filing is over the bank may still get a receipt, which the check must see.
                Progress::Delivered(result) if self.books.is_empty() => {
                    night.delivered_at.get_or_insert(result.delivered_unix_ms);
                }
                Progress::Delivered(_) => {}
            }
        });
        if progress.has_reached(Milestone::Delivered) || self.status_read.elapsed() > STATUS_PERIOD
        {
            let status = line.get("status")?;
            self.clerk.note(&status);
            self.status_read = Instant::now();
            if let Progress::Running(api::Session { filers: Some(filers), .. }) = progress {
                self.read_meters(filers, status.bytes_sent)?;
            }
        }
        Ok(())
    }

    fn read_meters(&self, filers: &api::FilerCounts, bytes_sent: u64) -> Result<()> {
        let timetable = self.clerk.run.board.timetable();
        if timetable.has_banks && timetable.cutoff_at.is_none() {
            let cpu_s = self.clerk.usage()?.cpu_s;
            let reading = Reading { books: filers.filed, bytes_sent, cpu_s };
            self.post(|night| match &mut night.readings {
                Some([_, last]) if filers.filed > last.books => *last = reading,
                Some(_) if filers.filed + filers.pending > 0 => {}
                readings => *readings = Some([reading.clone(), reading]),
            });
        }
        Ok(())
    }

    fn cut_off_at(&mut self, line: &Line, at: board::Time) -> Result<()> {
        if !self.past_cutoff {
            self.clerk.run.board.sleep_until(at);
            self.past_cutoff = true;
            self.clerk.announce(When::Cutoff)?;
        }
        if self.clerk.run.timed || self.clerk.run.query(self.night).is_some() {
            self.diary.cut_off = Some(line.disk);
            return Ok(());
        }
        match self.cut_off(line, self.night, None) {
            Err(error) if code(&error) == "closed" => self.diary.cut_off = Some(line.disk),
            answer => answer?,
        }
        Ok(())
    }

    fn go_on_filing(&mut self, line: &Line) -> Result<()> {
        self.collect_receipts(line, self.night, POLL)?;
        let lie = self.clerk.run.scenario.lie(self.clerk.place.bank);
        let may_be_convict = lie.is_some_and(|how| !how.files());
        let is_over = match self.file(line, self.night) {
            Err(error) if code(&error) == "closed" => true,
            Err(error) if code(&error) == "conflict" && may_be_convict => true,
            answer => answer? && self.diary.dealing.is_empty(),
        };
        if is_over {
            self.books = Vec::new();
            self.post(|night| night.filed_at = Some(now()));
        }
        Ok(())
    }

    /// A book that is sent again keeps the time of its first sending.
    fn begin(&self, book: usize) -> Result<()> {
        if self.post(|night| night.filings.len()) > book {
            return Ok(());
        }
        if book + 1 == self.books.len() {
            self.clerk.announce(When::Submitting)?;
        }
        self.post(|night| night.filings.push(Filing { submitted_at: now(), receipt: None }));
        Ok(())
    }

    fn accept(&self, book: usize, receipt: &Receipt) -> Result<()> {
        let at = now();
        let accepted = &receipt.statement;
        receipt.verify(self.roster).context("its receipt is invalid")?;
        ensure!(
            accepted.session == night_name(self.night) && accepted.bank == self.clerk.place.bank,
            "its receipt names another session or bank"
        );
        self.post(|night| night.filings[book].receipt = Some((at, accepted.input)));
        if self.diary.is_filed() { self.clerk.announce(When::Accepted) } else { Ok(()) }
    }
}

impl Driver for Session<'_> {
    type Receipt = Receipt;

    fn diary(&self, _: usize) -> Diary {
        self.diary.clone()
    }

    fn note(&mut self, _: &Line, note: Note<Receipt>) -> Result<()> {
        self.diary.learn(&note);
        match note {
            Note::Sent { book, .. } => self.begin(book),
            Note::Settled { book, fate: Fate::Accepted(receipt), .. } => {
                self.accept(book, &receipt)
            }
            Note::Settled { fate: Fate::Replaced, .. } => {
                bail!("its newest book was reported as replaced")
            }
            _ => Ok(()),
        }
    }

    fn upload(&self, _: usize, book: usize) -> Result<Upload> {
        let as_text =
            |file: &Source| TextFile::new(&file.name, String::from_utf8_lossy(&file.bytes));
        let book = match &self.books[book] {
            Book::Files(files) if files.len() == 1 => {
                // The lab files the same book night after night, with the same date and any draft.
                let name = utf8_percent_encode(&files[0].name, NON_ALPHANUMERIC);
                let query = format!("file={name}&unusual=true");
                let body = files[0].bytes.clone();
                return Ok(Upload { query, is_csv: true, body, ..Upload::default() });
            }
            Book::Files(files) => api::Book::Files(files.iter().map(as_text).collect()),
            Book::Figures(figures) => api::Book::Figures(figures.clone()),
        };
        let proposal = self.proposal.context("it files before it has seen the night")?;
        let query = format!("proposal={proposal}");
        Ok(Upload { query, body: serde_json::to_vec(&book)?, ..Upload::default() })
    }
}

fn view(session: &api::Session) -> Sighting {
    Sighting {
        phase: Some(session.phase),
        filed: session.filed.len(),
        stock: session.stock.towards(&session.demand),
        demand: session.demand.total(),
        lots: session.lots,
        step: session.step,
        attempt: session.attempt,
    }
}
