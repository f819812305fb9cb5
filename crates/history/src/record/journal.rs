//! A bank's history on disk, and all that the bank knows, which follows from it alone.

use crate::{
    books::habits,
    event::{self, Delivery, Entry, Event, Fate, Note, Vote},
    faults::is_hold,
    filer_name, night_name,
    plan::Plan,
    series::{Author, Edition, Filing, REVISIONS},
};
use anyhow::{Context, Result};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::Write,
    path::Path,
};
use tidewater_lab::{driver::Diary, fault::When};
use tidewater_lies::How;

pub(super) struct Journal<'a> {
    plan: &'a Plan,
    file: File,
    /// How many data folders the bank has lost.
    pub disk: usize,
    /// The era in which its node last took commands.
    pub era: Option<usize>,
    pub has_left: bool,
    /// The nights that its node is to do no work for.
    pub holds: BTreeSet<String>,
    /// The disk that holds its approval of the next roster.
    pub approved_roster: Option<usize>,
    /// The node has caught up since it last lost its disk.
    pub caught_up: bool,
    /// The results fetched from the present disk.
    pub fetched: usize,
    /// The nights among them, and whether each has tables.
    pub held: BTreeMap<usize, bool>,
    /// The series' nights among them, each with the filers that have a seat.
    series_held: BTreeMap<String, Vec<usize>>,
    /// The series' nights and revisions for which it has a receipt.
    pub series_filed: BTreeSet<(String, u64)>,
    /// The series' nights that a reader has had an answer for, each with the disk and the era.
    series_reads: BTreeSet<(String, Option<(usize, usize)>)>,
    /// The jobs that have ended, each with the disk and the era if it ran after the result.
    jobs: BTreeSet<(Filing, Option<(usize, usize)>)>,
    /// What the publisher has sent, and whether it has had its answer.
    pub editions: BTreeMap<Edition, bool>,
    /// Each night and reader that has had its answer, with the disk and the era.
    reads: BTreeSet<(usize, usize, usize, Option<usize>)>,
    pub struck: BTreeSet<usize>,
    pub tokens_ended: usize,
    pub has_persons: bool,
    pub has_policy: bool,
    /// How often one person has tried to act alone.
    lone_tries: usize,
    has_cleared_order: bool,
    /// The job that sets the order has run again since then.
    has_rerun_order: bool,
    /// When the last fault ends, in milliseconds since the Unix epoch.
    pub fault_ends_ms: u64,
    pub lie: Option<How>,
    pub accused: BTreeSet<(String, String)>,
    /// The finished nights whose receipts the present disk has yet to get back.
    pub lost_receipts: BTreeSet<usize>,
    /// The last disk that `recover` has run on. The first needs none.
    pub recovered: usize,
    /// The nights whose results the present disk has given, and not yet the bank's own part in them.
    pub unasked: BTreeSet<usize>,
    pub nights: Vec<Known>,
}

/// What the bank knows of one night.
#[derive(Clone, Default)]
pub(super) struct Known {
    pub moment: Option<When>,
    pub diary: Diary,
    /// The last disk that gave a receipt.
    pub receipt_disk: Option<usize>,
    /// Whether that disk still had it after the result, so the other members have copies.
    is_copied: bool,
    /// Whether the night has a verdict, or will never have one at this bank.
    pub over: bool,
    pub cutoff_unix_s: Option<u64>,
    /// The cut-off that a quorum has moved it to.
    pub extended_unix_s: Option<u64>,
    /// The last cut-off that came before a quorum of books.
    pub overdue_unix_s: Option<u64>,
    pub parked: bool,
    /// Whether the night is kept, and the bank has yet to see it forgotten.
    pub is_kept: bool,
    /// The bank has tried to approve it again under a later roster.
    pub is_reused: bool,
    /// For each filer, its books that have receipts.
    pub filers_receipted: BTreeMap<usize, usize>,
    /// The filers and books that were sent.
    pub filers_sent: BTreeSet<(usize, usize)>,
    pub filers_refused: BTreeSet<usize>,
    /// For each filer, the last era in which it repeated its book.
    pub filers_repeated: BTreeMap<usize, usize>,
    /// The votes that were answered, each with its disk.
    pub votes: BTreeSet<(Vote, usize)>,
}

impl Known {
    /// Whether this vote was answered on any disk.
    pub fn has_voted(&self, vote: Vote) -> bool {
        self.votes.iter().any(|(cast, _)| *cast == vote)
    }
}

impl<'a> Journal<'a> {
    pub fn open(plan: &'a Plan, bank: usize, records: &Path) -> Result<Self> {
        let path = event::history_path(records, bank);
        let file = File::options().create(true).append(true).open(&path);
        let file = file.with_context(|| format!("cannot write {}", path.display()))?;
        File::open(records)?.sync_all()?;
        let (entries, whole) = event::read(&path)?;
        file.set_len(whole)?;
        let joins = plan.calendar.joins(&plan.load, bank);
        let mut journal = Self {
            plan,
            file,
            disk: 0,
            era: None,
            has_left: false,
            holds: BTreeSet::new(),
            approved_roster: None,
            caught_up: false,
            fetched: 0,
            held: BTreeMap::new(),
            series_held: BTreeMap::new(),
            series_reads: BTreeSet::new(),
            jobs: BTreeSet::new(),
            series_filed: BTreeSet::new(),
            editions: BTreeMap::new(),
            reads: BTreeSet::new(),
            struck: BTreeSet::new(),
            tokens_ended: 0,
            has_persons: false,
            has_policy: false,
            lone_tries: 0,
            has_cleared_order: false,
            has_rerun_order: false,
            fault_ends_ms: 0,
            lie: None,
            accused: BTreeSet::new(),
            lost_receipts: BTreeSet::new(),
            recovered: 0,
            unasked: BTreeSet::new(),
            nights: (0..plan.load.nights)
                .map(|night| Known {
                    over: bank >= plan.members(night),
                    is_kept: night >= joins && plan.calendar.last_query(night).is_some(),
                    diary: Diary::new(habits(&plan.load, night, bank)),
                    ..Known::default()
                })
                .collect(),
        };
        entries.into_iter().for_each(|entry| journal.learn(entry));
        journal.note(Event::Booted)?;
        Ok(journal)
    }

    /// Returns once the event is on disk.
    pub fn note(&mut self, event: Event) -> Result<()> {
        let entry = Entry { ms: event::now_ms(), event };
        self.file.write_all((serde_json::to_string(&entry)? + "\n").as_bytes())?;
        self.file.sync_data()?;
        self.learn(entry);
        Ok(())
    }

    /// The nights that the bank is working on. A parked one takes no place among them.
    pub fn open_nights(&self) -> Vec<usize> {
        let calendar = &self.plan.calendar;
        let mut open = Vec::new();
        let mut places = self.plan.load.overlap;
        for night in (0..self.nights.len()).filter(|night| !self.nights[*night].over) {
            if places == 0 || Some(calendar.era(night)) > self.era {
                break;
            }
            open.push(night);
            if !calendar.parked.contains(&night) {
                places -= 1;
            } else if self.nights[night]
                .cutoff_unix_s
                .is_none_or(|at| event::now_ms() < at * 1000 + 1000)
            {
                break;
            }
        }
        open
    }

    /// The nights that are over, each with a filer that has a receipt and has yet to repeat its book in this era.
    pub fn due_repeats(&self) -> Vec<(usize, usize)> {
        let mut due = Vec::new();
        for (night, known) in self.nights.iter().enumerate().filter(|(_, known)| known.over) {
            let is_due = |filer: &usize| known.filers_repeated.get(filer).copied() < self.era;
            let filers = known.filers_receipted.keys().copied().filter(is_due);
            due.extend(filers.map(|filer| (night, filer)));
        }
        due
    }

    /// The nights, each with a reader that has yet to ask the present disk for it in this era.
    pub fn due_reads(&self) -> Vec<(usize, usize)> {
        let Plan { load, calendar, .. } = self.plan;
        let online = 1 + usize::from(self.nights.iter().all(|night| night.over));
        let nights = self.held.iter().filter(|(it, has)| **has && calendar.has_readers(load, **it));
        let all = nights.flat_map(|(night, _)| (0..online).map(|reader| (*night, reader)));
        all.filter(|&(night, reader)| !self.reads.contains(&(night, reader, self.disk, self.era)))
            .collect()
    }

    /// The present disk and era.
    fn occasion(&self) -> Option<(usize, usize)> {
        Some((self.disk, self.era?))
    }

    /// The series' nights that no reader has asked the present disk for in this era.
    pub fn due_series_reads(&self) -> Vec<String> {
        let series = self.plan.series.as_ref().filter(|_| self.plan.load.readers);
        let is_due = |session: &String| {
            series.is_some_and(|it| it.cutoff_of(session).is_some())
                && !self.series_reads.contains(&(session.clone(), self.occasion()))
        };
        self.series_held.keys().filter(|it| is_due(it)).cloned().collect()
    }

    /// If a job is to run now, this has the disk and the era of a run after the result.
    pub fn due_job(&self, filing: Filing) -> Option<Option<(usize, usize)>> {
        let occasion = self.occasion()?;
        let rerun = self.series_held.contains_key(&filing.session()).then_some(occasion);
        (!self.jobs.contains(&(filing, rerun))).then_some(rerun)
    }

    /// Whether the bank holds the series' last nights, and the jobs and readers on its host are done.
    pub fn has_finished_series(&self, bank: usize) -> bool {
        let Some(series) = &self.plan.series else { return true };
        let has_jobs = |(session, seated): (&String, &Vec<usize>)| {
            let Some(cutoff) = series.cutoff_of(session) else { return false };
            let authors = seated.iter().copied().map(Author::Filer).chain([Author::Bank(bank)]);
            let own = authors.filter(|author| author.host(self.plan) == bank);
            own.flat_map(|author| REVISIONS.map(|revision| Filing { cutoff, author, revision }))
                .any(|filing| self.due_job(filing).is_some())
        };
        series.last_nights().iter().all(|name| self.series_held.contains_key(name))
            && self.due_series_reads().is_empty()
            && !self.series_held.iter().any(has_jobs)
    }

    /// Whether the owner has yet to make and end a token, as it does at first and after each result.
    pub fn is_token_due(&self) -> bool {
        self.tokens_ended <= self.fetched && !self.has_left
    }

    /// Whether one person has yet to try to act alone, as she does at first and after each result.
    pub fn is_lone_try_due(&self) -> bool {
        self.lone_tries <= self.fetched
    }

    /// Whether a token or the order has yet to be ended, or to be tried after that.
    pub fn has_endings_due(&self) -> bool {
        self.is_token_due() || !self.has_rerun_order
    }

    pub fn keeps_any(&self) -> bool {
        self.nights.iter().any(|night| night.is_kept)
    }

    /// How many results a disk has given, unless it is lost.
    pub fn fetched_from(&self, disk: usize) -> Option<usize> {
        (disk == self.disk).then_some(self.fetched)
    }

    pub fn is_recovering(&self) -> bool {
        self.disk > 0 && !self.caught_up
    }

    pub fn has_reached(&self, night: usize, moment: When) -> bool {
        let begun = self.open_nights().contains(&night);
        let Known { moment: reached, over, .. } = self.nights[night];
        over || reached.max(begun.then_some(When::Start)) >= Some(moment)
    }

    fn learn(&mut self, Entry { ms, event }: Entry) {
        match event {
            Event::Struck { fault } => self.suffer(fault, ms),
            Event::Serving { era, .. } => {
                self.era = Some(era);
                let calendar = &self.plan.calendar;
                let past = calendar.cancelled.iter().filter(|night| calendar.era(**night) < era);
                past.for_each(|night| self.nights[*night].over = true);
                // A key's number depends on the roster.
                let keyed =
                    calendar.keys.iter().filter(|night| self.held.get(night) == Some(&true));
                self.unasked.extend(keyed);
            }
            Event::ApprovedRoster { disk } => self.approved_roster = Some(disk),
            Event::Token { step: event::TokenStep::Ended, .. } => self.tokens_ended += 1,
            Event::Appointed => self.has_persons = true,
            Event::PolicySet => self.has_policy = true,
            Event::ActedAlone { .. } => self.lone_tries += 1,
            Event::Forbidden { night, answers: [_, filed] } => {
                self.nights[night].diary.closed = filed.as_deref() != Some("not-found")
            }
            Event::OrderCleared => self.has_cleared_order = true,
            Event::OrderReran { .. } => self.has_rerun_order = self.has_cleared_order,
            Event::Left => {
                self.has_left = true;
                self.plan
                    .calendar
                    .cancelled
                    .iter()
                    .for_each(|night| self.nights[*night].over = true);
            }
            Event::Timed { night, unix_s } => self.nights[night].cutoff_unix_s = Some(unix_s),
            Event::Extended { night, unix_s } => self.nights[night].extended_unix_s = Some(unix_s),
            Event::Overdue { night, unix_s } => self.nights[night].overdue_unix_s = Some(unix_s),
            Event::Reused { night, .. } => self.nights[night].is_reused = true,
            Event::FilerSent { night, filer, book } => {
                self.nights[night].filers_sent.insert((filer, book));
            }
            Event::FilerReceipted { night, filer, book, .. } => {
                self.nights[night].filers_receipted.insert(filer, book + 1);
            }
            Event::FilerRefused { night, filer, .. } => {
                self.nights[night].filers_refused.insert(filer);
            }
            Event::FilerRepeated { night, filer, era, .. } => {
                self.nights[night].filers_repeated.insert(filer, era);
            }
            Event::Read { night, reader, disk, era, .. } => {
                self.reads.insert((night, reader, disk, Some(era)));
            }
            Event::Requeried { night, .. } => self.nights[night].is_kept = false,
            Event::Publishing { edition } => _ = self.editions.insert(edition, false),
            Event::Published { edition, .. } => _ = self.editions.insert(edition, true),
            Event::SeriesFiled { session, revision } => {
                _ = self.series_filed.insert((session, revision))
            }
            Event::SeriesRead { session, disk, era, .. } => {
                _ = self.series_reads.insert((session, Some((disk, era))))
            }
            Event::JobEnded { filing, rerun, .. } => {
                self.jobs.extend([(filing, None), (filing, rerun)])
            }
            Event::Voted { night, disk, vote, .. } => {
                self.nights[night].votes.insert((vote, disk));
            }
            Event::Vouched { night, disk, counts, input } if disk == self.disk => {
                let (calendar, known) = (&self.plan.calendar, &mut self.nights[night]);
                known.is_copied |= input.is_some() && known.receipt_disk == Some(disk);
                let is_lost =
                    counts && input.is_none() && (calendar.is_last_era(night) || known.is_copied);
                self.lost_receipts.remove(&night);
                self.lost_receipts.extend(is_lost.then_some(night));
            }
            Event::Parked { night } => self.nights[night].parked = true,
            Event::Cancelled { night } => self.nights[night].over = true,
            Event::CaughtUp { disk } => self.caught_up |= disk == self.disk,
            Event::Recovered { disk, refusal } => {
                self.recovered = disk;
                self.caught_up |= disk == self.disk && refusal.is_none();
            }
            Event::Owned { night, disk, .. } | Event::Labelled { night, disk, .. }
                if disk == self.disk =>
            {
                _ = self.unasked.remove(&night)
            }
            Event::Note(note) => self.take(&note),
            Event::Evaluating { night, .. } => self.reach(night, When::Evaluation),
            Event::Delivered { disk, result } => {
                if disk == self.disk {
                    self.hold(&result);
                }
                let nights = self.nights.iter_mut().enumerate();
                nights.for_each(|(index, night)| night.over |= night_name(index) == result.session);
            }
            Event::Accused { bank, offence, .. } => _ = self.accused.insert((bank, offence)),
            _ => {}
        }
    }

    fn hold(&mut self, result: &Delivery) {
        let Plan { calendar, load, series, .. } = self.plan;
        let night = (0..self.nights.len()).find(|it| night_name(*it) == result.session);
        let has_tables = !result.tables.is_empty();
        self.fetched += 1;
        self.held.extend(night.map(|night| (night, has_tables)));
        self.unasked.extend(night.filter(|night| has_tables && !calendar.is_query(*night)));
        if series.as_ref().is_some_and(|it| it.has(&result.session)) {
            let filers = result.tables.get("filers").map_or("", String::as_str);
            let seated = (0..load.filers).filter(|filer| filers.contains(&filer_name(*filer)));
            self.series_held.insert(result.session.clone(), seated.collect());
        }
    }

    fn suffer(&mut self, fault: usize, ms: u64) {
        let planned = &self.plan.faults[fault];
        let kind = planned.kind;
        self.holds
            .extend(is_hold(planned, &self.plan.calendar).then(|| night_name(planned.cue.night)));
        self.fault_ends_ms = ms + (kind.down_s() * 1e3) as u64;
        self.struck.insert(fault);
        self.lie = kind.lie().or(self.lie);
        if kind.loses_disk() {
            self.disk += 1;
            self.caught_up = false;
            self.fetched = 0;
            self.held.clear();
            self.series_held.clear();
            self.lost_receipts.clear();
            self.unasked.clear();
            self.nights.iter_mut().for_each(|night| night.diary.move_to(self.disk));
        }
    }

    fn take(&mut self, note: &Note) {
        let night = note.night();
        self.nights[night].diary.learn(note);
        match note {
            Note::Saved { .. } => self.reach(night, When::Submitting),
            Note::Settled { disk, fate: Fate::Accepted(_), .. } => {
                self.nights[night].receipt_disk = Some(*disk);
            }
            _ => {}
        }
        if self.nights[night].diary.is_filed() {
            self.reach(night, When::Accepted);
        }
    }

    fn reach(&mut self, night: usize, moment: When) {
        self.nights[night].moment = self.nights[night].moment.max(Some(moment));
    }
}
