//! One bank's client. It knows only its own journal and its own node.

use super::{
    Bank, Run, TICK,
    api::{Session, Status, refusal_of},
    decisions::Reruns,
    kept::{KeptSeen, query},
    reader::{Reader, receipts},
    retries::Retries,
    series::Subscription,
    votes::Wait,
};
use crate::{
    books::Catalogue,
    event::{Acceptance, Event, Fate, Note, Signed, now_ms},
    filer_name, night_name,
    plan::{KEEP, readers_csv},
};
use anyhow::Result;
use serde_json::{Value, json};
use std::{
    collections::BTreeMap,
    thread,
    time::{Duration, Instant},
};
use tidewater_lab::{
    driver::{Diary, Driver, Line, Switchboard, Upload, code},
    fault::When,
};
use tidewater_node::api::{Phase, Readiness};
use tidewater_oracle::decimal;

pub(super) struct Client<'a> {
    pub run: &'a Run<'a>,
    pub bank: &'a Bank<'a>,
    reader: Reader<'a>,
    /// When each night's waits began.
    pub waits: BTreeMap<(usize, Wait), Instant>,
    pub retries: Retries,
    pub reruns: Reruns,
    pub kept: KeptSeen,
    pub subscription: Subscription,
    /// The last disk and time for which the node took an approval of the next release.
    pub approved_upgrade: Option<(usize, u64)>,
}

impl<'a> Client<'a> {
    pub fn work(run: &'a Run<'a>, bank: &'a Bank<'a>, switchboard: &Switchboard) -> Result<()> {
        let reader = Reader::new(run, bank);
        let mut client = Self {
            run,
            bank,
            reader,
            waits: BTreeMap::new(),
            retries: Retries::default(),
            reruns: Reruns::default(),
            kept: KeptSeen::default(),
            subscription: Subscription::default(),
            approved_upgrade: None,
        };
        while !run.has_ended() {
            switchboard.call(|line| client.step(line))?;
            thread::sleep(TICK);
        }
        Ok(())
    }

    fn step(&mut self, line: &Line) -> Result<()> {
        let status = self.reader.read(line)?;
        self.stage(line, &status)?;
        if status.readiness < Readiness::Active || status.has_left() {
            return Ok(());
        }
        match self.act(line, &status) {
            Err(error) if self.is_for_leaving(&error) => Ok(()),
            outcome => outcome,
        }
    }

    /// Whether a request was refused because the bank has just left.
    fn is_for_leaving(&self, error: &anyhow::Error) -> bool {
        self.run.plan.is_leaver(self.bank.index) && error.to_string().contains("has left")
    }

    fn act(&mut self, line: &Line, status: &Status) -> Result<()> {
        self.rerun_decisions(line, status)?;
        self.retry_drafts(line)?;
        let nights = self.bank.journal().open_nights();
        for night in nights {
            let Err(error) = self.advance(line, night, status) else { continue };
            if ["", "unavailable"].contains(&code(&error)) || self.is_for_leaving(&error) {
                return Err(error);
            }
            let closed = code(&error) == "closed";
            let message = error.to_string();
            self.bank.note(Event::Note(Note::Refused { night, closed, message }))?;
        }
        self.approve_roster(line)?;
        self.approve_upgrade(line, status)?;
        self.serve_series(line, status)?;
        self.tend_kept(line, status)?;
        self.reuse_names(line)
    }

    /// Approves each night again that this release ended under an earlier roster, once.
    fn reuse_names(&self, line: &Line) -> Result<()> {
        let plan = self.run.plan;
        let calendar = &plan.calendar;
        let me = self.bank.index;
        let is_own = |night: &usize| !calendar.is_query(*night) && !plan.forbids(me, *night);
        for night in (0..plan.load.nights).filter(is_own) {
            let journal = self.bank.journal();
            let known = &journal.nights[night];
            let is_past = journal.era > Some(calendar.era(night));
            let is_due = is_past && known.over && !known.is_reused;
            drop(journal);
            if !is_due {
                continue;
            }
            let answer = refusal_of(line.post::<Value>("sessions", &self.terms(night, None)))?;
            self.bank.note(Event::Reused { night, answer })?;
        }
        Ok(())
    }

    /// Approves the next roster while the old one's last night is still being evaluated.
    fn approve_roster(&self, line: &Line) -> Result<()> {
        let plan = self.run.plan;
        let Some(first) = plan.calendar.handover else { return Ok(()) };
        let era = plan.calendar.era(first);
        let journal = self.bank.journal();
        let is_due = journal.era == Some(era - 1)
            && journal.approved_roster != Some(line.disk)
            && (0..first).all(|night| journal.has_reached(night, When::Evaluation));
        drop(journal);
        if !is_due {
            return Ok(());
        }
        self.bank.note(Event::ApprovingRoster)?;
        line.post::<Value>("rosters?forget_kept=true", &json!({"roster": plan.rosters[era]}))?;
        self.bank.note(Event::ApprovedRoster { disk: line.disk })
    }

    fn advance(&mut self, line: &Line, night: usize, status: &Status) -> Result<()> {
        let calendar = &self.run.plan.calendar;
        // The verdict of an earlier roster's night is on its way.
        let is_past = self.bank.journal().era > Some(calendar.era(night));
        if is_past || self.run.is_due(self.bank, night, When::Start) {
            return Ok(());
        }
        let session = status.sessions.iter().find(|found| found.name == night_name(night));
        self.follow(line, night, session, status)?;
        let known = self.bank.journal().nights[night].clone();
        if known.over {
            return Ok(());
        }
        if self.run.plan.forbids(self.bank.index, night) {
            return self.defy_policy(line, night, session);
        }
        self.collect_receipts(line, night, Duration::ZERO)?;
        if known.diary.lacks_approval(line.disk) {
            if calendar.is_timed(night) && known.cutoff_unix_s.is_none() {
                return Ok(());
            }
            if calendar.is_query(night) {
                return self.approve_query(line, night);
            }
            self.approve(line, night, &self.terms(night, known.cutoff_unix_s))?;
        }
        if calendar.is_query(night) {
            return Ok(());
        }
        if session.is_some_and(|session| session.phase == Phase::Open) {
            self.open(line, night)?;
        }
        let is_held = if known.diary.closed { false } else { self.holds_back(night, session) };
        let filed = if is_held { false } else { self.file(line, night)? };
        let Some(session) = session else { return Ok(()) };
        match session.phase {
            Phase::Open if filed => self.close(line, night, session, &status.liars),
            Phase::Approving | Phase::Open => Ok(()),
            Phase::Evaluating | Phase::Certifying => self.abandon(line, night),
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
        let calendar = &self.run.plan.calendar;
        let known = self.bank.journal().nights[night].clone();
        if calendar.is_timed(night) && known.cutoff_unix_s.is_none() {
            let proposed = status.proposals.iter().filter(|found| found.name == night_name(night));
            let shown =
                session.map(|session| session.extended_from_unix_s.or(session.cutoff_unix_s));
            let mut shown = shown.into_iter().chain(proposed.map(|found| found.cutoff_unix_s));
            if let Some(unix_s) = shown.find_map(|time| time).or(self.choose_cut_off(night)) {
                self.bank.note(Event::Timed { night, unix_s })?;
            }
        }
        if let Some(session) = session
            && let Some(unix_s) = session.cutoff_unix_s
        {
            if session.extended_from_unix_s.is_some() && known.extended_unix_s != Some(unix_s) {
                self.bank.note(Event::Extended { night, unix_s })?;
            }
            if session.late && known.overdue_unix_s != Some(unix_s) {
                self.bank.note(Event::Overdue { night, unix_s })?;
            }
        }
        match session {
            Some(session)
                if session.phase > Phase::Open && known.moment < Some(When::Evaluation) =>
            {
                let unsealed = status.sessions.iter().filter(|other| other.phase == Phase::Open);
                let unsealed = unsealed.map(|other| other.name.clone()).collect();
                self.bank.note(Event::Evaluating { night, unsealed })
            }
            Some(session) if session.parked && !known.parked => {
                self.bank.note(Event::Parked { night })
            }
            None if calendar.cancelled.contains(&night) => {
                match line.get::<Value>(&format!("sessions/{}", night_name(night))) {
                    Err(error) if code(&error) == "closed" => {
                        self.bank.note(Event::Cancelled { night })
                    }
                    Err(error) if !["not-found", "not-yet"].contains(&code(&error)) => Err(error),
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
        let lead_s = if plan.calendar.timed.contains(&night) { lead_s } else { lead_s / 2 };
        (self.bank.index == 0).then(|| now_ms() / 1000 + lead_s)
    }

    pub fn terms(&self, night: usize, cutoff_unix_s: Option<u64>) -> Value {
        let plan = self.run.plan;
        if plan.calendar.is_query(night) {
            return query(&night_name(night), plan.calendar.read_by(night));
        }
        let (job, cold) = (plan.calendar.job(night), plan.calendar.is_cold(night));
        let catalogue = json!({"name": "catalogue.csv", "text": plan.catalogue(night).csv()});
        let mut program = match job.level() {
            Some(level) => {
                json!({"clearing": {"catalogue": catalogue, "disclose": format!("{level:?}").to_lowercase()}})
            }
            None => {
                let source = json!({"name": "program.tw", "text": job.source()});
                let mut table = catalogue;
                table["ignore"] = json!(["group", "limit"]);
                json!({"custom": {"source": source, "tables": [table]}})
            }
        };
        if let Some(floor) = job.floor() {
            program["clearing"]["concentrated_above"] = json!(decimal(floor, 2).to_string());
        }
        let row = |filer| format!("{},{}\n", filer_name(filer), plan.filer_keys[filer]);
        let rows = String::from_iter(plan.filers(night).map(row));
        if !rows.is_empty() {
            let text = format!("filer,key\n{rows}");
            program["clearing"]["register"] = json!({"name": "register.csv", "text": text});
        }
        if plan.calendar.has_readers(&plan.load, night) {
            let text = readers_csv(&plan.reader_keys);
            program["clearing"]["readers"] = json!({"name": "readers.csv", "text": text});
            if !rows.is_empty() {
                program["clearing"]["filer_report"] = json!("public");
            }
        }
        if plan.calendar.last_query(night).is_some() {
            program["clearing"]["keep"] = json!(KEEP);
        }
        json!({"name": night_name(night), "program": program, "cold": cold, "cutoff_unix_s": cutoff_unix_s})
    }
}

/// A bank's book, as the body of a request.
pub(super) fn book_json(catalogue: &Catalogue, bank: usize, book: usize) -> String {
    let files = catalogue.files(bank, book).into_iter();
    let files = Vec::from_iter(files.map(|(name, text)| json!({"name": name, "text": text})));
    json!({"files": files}).to_string()
}

impl Driver for Client<'_> {
    type Receipt = Signed<Acceptance>;

    fn diary(&self, night: usize) -> Diary {
        self.bank.journal().nights[night].diary.clone()
    }

    fn note(&mut self, line: &Line, note: Note) -> Result<()> {
        if let Note::Settled { night, disk, fate: Fate::Late, .. } = note {
            let inputs = receipts(line, night)?.into_iter().map(|said| said.input).collect();
            self.bank.note(Event::Standing { night, disk, inputs })?;
        }
        self.bank.note(Event::Note(note))
    }

    fn upload(&self, night: usize, book: usize) -> Result<Upload> {
        let catalogue = self.run.plan.catalogue(night);
        // Its books are of any size, whatever last night's was.
        Ok(Upload {
            query: "unusual=true".to_owned(),
            is_csv: false,
            hash: catalogue.hash(self.bank.index, book),
            body: book_json(&catalogue, self.bank.index, book).into_bytes(),
        })
    }
}
