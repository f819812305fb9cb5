//! One bank's client. It knows only its own journal and its own node.
//!
//! It never repeats what its node has acknowledged, unless the disk was lost, and it never sends a
//! book again once it has the receipt. So whatever a node forgets shows in the record.

use super::{
    Bank, Line, Run, TICK,
    api::{Liar, Phase, Preview, Session, State, Status, Submission, Submitted, code},
    reader::{Reader, receipts},
};
use crate::{
    books::{Catalogue, Habits},
    event::{CONVICTION, Event, Fate, Vote, now_ms},
    faults::Moment,
    night_name,
    plan::{Job, Load, PRODUCTS},
};
use anyhow::{Context, Result};
use serde_json::{Value, json};
use std::{
    collections::BTreeMap,
    thread,
    time::{Duration, Instant},
};

/// How long a bank that has filed waits for the others before it calls the cut-off.
const LINGER: Duration = Duration::from_secs(3);
/// How long a vote to abandon stands without a verdict.
const RELENT: Duration = Duration::from_secs(60);

pub(super) struct Client<'a> {
    run: &'a Run<'a>,
    bank: &'a Bank<'a>,
    reader: Reader<'a>,
    filed_at: BTreeMap<usize, Instant>,
    sealed_at: BTreeMap<usize, Instant>,
}

impl<'a> Client<'a> {
    pub fn work(run: &'a Run<'a>, bank: &'a Bank<'a>) -> Result<()> {
        let (reader, [filed_at, sealed_at]) = (Reader::new(run, bank), Default::default());
        let mut client = Self { run, bank, reader, filed_at, sealed_at };
        while !run.has_ended() {
            let step = bank.line().map_or(Ok(()), |line| client.step(&line));
            if let Err(error) = step
                && code(&error) != "unavailable"
            {
                return Err(error);
            }
            thread::sleep(TICK);
        }
        Ok(())
    }

    fn step(&mut self, line: &Line) -> Result<()> {
        let Some(status) = self.reader.read(line)? else { return Ok(()) };
        let nights = self.bank.journal().open_nights();
        for night in nights {
            let Err(error) = self.advance(line, night, &status) else { continue };
            if ["", "unavailable"].contains(&code(&error)) {
                return Err(error);
            }
            let (closed, message) = (code(&error) == "closed", error.to_string());
            self.bank.note(Event::Refused { night, closed, message })?;
        }
        self.approve_roster(line)
    }

    /// Approves the next roster while the old one's last night is still being evaluated.
    fn approve_roster(&self, line: &Line) -> Result<()> {
        let plan = self.run.plan;
        let Some(first) = plan.calendar.handover else { return Ok(()) };
        let (era, journal) = (plan.calendar.era(first), self.bank.journal());
        let is_due = journal.era == Some(era - 1)
            && journal.approved_roster != Some(line.disk)
            && (0..first).all(|night| journal.has_reached(night, Moment::Evaluating));
        drop(journal);
        if !is_due {
            return Ok(());
        }
        self.bank.note(Event::ApprovingRoster)?;
        line.api.post::<Value>("rosters", None, &json!({"roster": plan.rosters[era]}))?;
        self.bank.note(Event::ApprovedRoster { disk: line.disk })
    }

    fn advance(&mut self, line: &Line, night: usize, status: &Status) -> Result<()> {
        let calendar = &self.run.plan.calendar;
        // The verdict of an earlier roster's night is on its way.
        let is_past = self.bank.journal().era > Some(calendar.era(night));
        if is_past || self.run.is_due(self.bank, night, Moment::Start) {
            return Ok(());
        }
        let session = status.sessions.iter().find(|found| found.name == night_name(night));
        self.follow(line, night, session, status)?;
        let known = self.bank.journal().nights[night].clone();
        if known.over {
            return Ok(());
        }
        if !known.dealing.is_empty() {
            self.collect_receipts(line, night, known.dealing)?;
        }
        if known.approved != Some(line.disk) && !known.closed {
            if calendar.is_timed(night) && known.cutoff_unix_s.is_none() {
                return Ok(());
            }
            self.approve(line, night, known.cutoff_unix_s)?;
        }
        let filed = known.closed || !self.holds_back(night) && self.file(line, night)?;
        match session.map(|session| (session, &session.phase)) {
            Some((session, Phase::Open)) if filed => {
                self.close(line, night, session, &status.liars)
            }
            Some((_, Phase::Evaluating | Phase::Certifying))
                if calendar.abandoned.contains(&night) =>
            {
                let since = self.sealed_at.entry(night).or_insert_with(Instant::now).elapsed();
                self.vote(line, night, if since < RELENT { Vote::Abandon } else { Vote::Withdraw })
            }
            _ => Ok(()),
        }
    }

    /// Records what has become of a night.
    fn follow(
        &self,
        line: &Line,
        night: usize,
        session: Option<&Session>,
        status: &Status,
    ) -> Result<()> {
        let (calendar, known) =
            (&self.run.plan.calendar, self.bank.journal().nights[night].clone());
        if calendar.is_timed(night) && known.cutoff_unix_s.is_none() {
            let proposed = status.proposals.iter().filter(|found| found.name == night_name(night));
            let shown = session.map(|session| session.cutoff_unix_s);
            let mut shown = shown.into_iter().chain(proposed.map(|found| found.cutoff_unix_s));
            if let Some(unix_s) = shown.find_map(|time| time).or(self.choose_cut_off(night)) {
                self.bank.note(Event::Timed { night, unix_s })?;
            }
        }
        match session {
            Some(session)
                if session.phase > Phase::Open && known.moment < Some(Moment::Evaluating) =>
            {
                self.bank.note(Event::Evaluating { night })
            }
            Some(session) if session.parked && !known.parked => {
                self.bank.note(Event::Parked { night })
            }
            None if calendar.cancelled.contains(&night) => {
                match line.api.get::<Value>(&format!("sessions/{}", night_name(night))) {
                    Err(error) if code(&error) == "closed" => {
                        self.bank.note(Event::Cancelled { night })
                    }
                    Err(error) if code(&error) != "not-found" => Err(error),
                    _ => Ok(()),
                }
            }
            _ => Ok(()),
        }
    }

    /// Bank 0 chooses, and the others learn it from their nodes. Slow banks' books race with it.
    fn choose_cut_off(&self, night: usize) -> Option<u64> {
        let plan = self.run.plan;
        let lead_s = if plan.load.wan { 24 } else { 6 };
        let lead_s = if plan.calendar.parked.contains(&night) { lead_s / 2 } else { lead_s };
        (self.bank.index == 0).then(|| now_ms() / 1000 + lead_s)
    }

    /// All but t banks file for a parked night only once they have the next night's result.
    fn holds_back(&self, night: usize) -> bool {
        let plan = self.run.plan;
        plan.calendar.parked.contains(&night)
            && self.bank.index >= plan.t(night)
            && !self.bank.journal().nights[night + 1].over
    }

    fn approve(&self, line: &Line, night: usize, cutoff_unix_s: Option<u64>) -> Result<()> {
        let (job, cold) = Load::terms(night);
        let catalogue = json!({"name": "catalogue.csv", "text": self.catalogue(night).csv()});
        let program = match job {
            Job::Clearing(level) => {
                json!({"clearing": {"catalogue": catalogue, "disclose": format!("{level:?}").to_lowercase()}})
            }
            Job::Products => {
                let source = json!({"name": "products.tw", "text": PRODUCTS});
                json!({"custom": {"source": source, "tables": [catalogue]}})
            }
        };
        let request = json!({"name": night_name(night), "program": program, "cold": cold, "cutoff_unix_s": cutoff_unix_s});
        let Preview { proposal, source, cost } = line.api.post("sessions", None, &request)?;
        let (disk, bundles) = (line.disk, cost.demand.bundles);
        self.bank.note(Event::Approved { night, disk, proposal, source, bundles })
    }

    /// Sends the next book that the bank's habits call for. True once the final one has a receipt.
    fn file(&self, line: &Line, night: usize) -> Result<bool> {
        let habits = Habits::new(&self.run.plan.load, night, self.bank.index);
        let known = self.bank.journal().nights[night].clone();
        let key = |book| known.key(book, line.disk);
        let (saved, receipted) =
            (known.saved.contains(&key(known.book)), known.receipted == Some(known.book));
        let is_final = known.book + 1 == habits.books;
        let retry = habits.retries_draft && known.saved.contains(&key(0));
        let book = if !saved && !receipted {
            known.book
        } else if !is_final && (receipted || !habits.patient) {
            known.book + 1
        } else if is_final && retry && known.sent[&key(0)] <= 1 + usize::from(habits.loses_replies)
        {
            0
        } else {
            return Ok(is_final && receipted);
        };
        let (key, text) = (key(book), self.catalogue(night).book_csv(self.bank.index, book));
        let hash = blake3::hash(text.as_bytes()).to_string();
        self.bank.note(Event::Sent { night, book, key: key.clone(), hash })?;
        let files = json!({"files": [{"name": "book.csv", "text": text}]});
        // Its books are of any size, whatever last night's was.
        let path = format!("sessions/{}/submissions?unusual=true", night_name(night));
        let Submitted { version, book: read } = line.api.post(&path, Some(&key), &files)?;
        if habits.loses_replies && !known.sent.contains_key(&key) {
            self.bank.note(Event::Unheard { night, key, version })?;
        } else {
            let totals = read.totals.iter().map(ToString::to_string).collect();
            self.bank.note(Event::Saved { night, book, key, version, totals })?;
        }
        Ok(false)
    }

    fn collect_receipts(
        &self,
        line: &Line,
        night: usize,
        dealing: BTreeMap<String, (usize, u32)>,
    ) -> Result<()> {
        for (key, (book, version)) in dealing {
            let path = format!("sessions/{}/submissions/{version}", night_name(night));
            let Submission { state, receipt } = line.api.get(&path)?;
            let fate = match state {
                State::Dealing | State::Interrupted => continue,
                State::Accepted => {
                    Fate::Accepted(receipt.context("an accepted book has no receipt")?)
                }
                State::Replaced => Fate::Replaced,
                State::Late => Fate::Late,
            };
            if matches!(fate, Fate::Late) {
                let inputs = receipts(line, night)?.into_iter().map(|said| said.input).collect();
                self.bank.note(Event::Standing { night, disk: line.disk, inputs })?;
            }
            self.bank.note(Event::Settled { night, book, key, disk: line.disk, fate })?;
        }
        Ok(())
    }

    /// What a bank that has filed does to end an open night.
    ///
    /// A quorum's word is enough, so the slowest banks' corrections race with the seal.
    fn close(
        &mut self,
        line: &Line,
        night: usize,
        session: &Session,
        liars: &[Liar],
    ) -> Result<()> {
        let (plan, calendar) = (self.run.plan, &self.run.plan.calendar);
        // Those who filed early give up on a parked night, and are too few to end it.
        let gives_up = calendar.parked.contains(&night) && self.bank.index < plan.t(night);
        if gives_up || calendar.cancelled.contains(&night) {
            return self.vote(line, night, Vote::Cancel);
        }
        if calendar.is_timed(night) || self.bank.journal().nights[night].cut_off == Some(line.disk)
        {
            return Ok(());
        }
        if self.run.hold == Some(night) && !self.filed_at.contains_key(&night) {
            println!("bank {} has filed, and holds night {night}", self.bank.index);
        }
        let waited = self.filed_at.entry(night).or_insert_with(Instant::now).elapsed() > LINGER;
        let stocked = Load::terms(night).1 || session.is_stocked();
        let all_filed = session.filed.len() == plan.members(night);
        if stocked && (all_filed || waited) && !self.run.holds(night) {
            let convicts = liars.iter().filter(|liar| liar.offence == CONVICTION);
            let convicts = convicts.map(|liar| liar.bank.clone()).collect();
            self.bank.note(Event::CuttingOff { night, convicts })?;
            line.api.send("POST", &format!("sessions/{}/cutoff", night_name(night)), None, "")?;
            self.bank.note(Event::CutOff { night, disk: line.disk })?;
        }
        Ok(())
    }

    /// Casts a vote once. The seal or the result may come first.
    fn vote(&self, line: &Line, night: usize, vote: Vote) -> Result<()> {
        if self.bank.journal().nights[night].votes.contains(&(vote, line.disk)) {
            return Ok(());
        }
        let (method, action) = match vote {
            Vote::Cancel => ("POST", "cancel"),
            Vote::Abandon => ("POST", "abandon"),
            Vote::Withdraw => ("DELETE", "abandon"),
        };
        self.bank.note(Event::Voting { night, vote })?;
        match line.api.send(method, &format!("sessions/{}/{action}", night_name(night)), None, "") {
            Err(error) if !["closed", "conflict"].contains(&code(&error)) => Err(error),
            _ => self.bank.note(Event::Voted { night, disk: line.disk, vote }),
        }
    }

    fn catalogue(&self, night: usize) -> Catalogue {
        Catalogue::new(self.run.plan.load, night)
    }
}
