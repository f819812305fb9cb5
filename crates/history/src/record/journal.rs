//! A bank's history on disk, and all that the bank knows, which follows from it alone.

use crate::{
    books::Habits,
    event::{self, Entry, Event, Fate},
    faults::Moment,
    night_name,
    plan::Plan,
};
use anyhow::{Context, Result};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::Write,
    path::Path,
    time::{SystemTime, UNIX_EPOCH},
};
use tidewater_lies::How;

pub(super) struct Journal<'a> {
    plan: &'a Plan,
    bank: usize,
    file: File,
    /// How many data folders the bank has lost.
    pub disk: usize,
    pub founded: bool,
    /// The node has caught up since it last lost its disk.
    pub caught_up: bool,
    /// The results fetched from the present disk.
    pub fetched: usize,
    pub struck: BTreeSet<usize>,
    pub lie: Option<How>,
    pub accused: BTreeSet<(String, String)>,
    pub nights: Vec<Night>,
}

#[derive(Clone, Default)]
pub(super) struct Night {
    pub moment: Option<Moment>,
    /// The disks that hold the approval and the cut-off.
    pub approved: Option<usize>,
    pub cut_off: Option<usize>,
    /// The last disk that gave a receipt.
    pub receipt_disk: Option<usize>,
    /// How often each key was sent.
    pub sent: BTreeMap<String, usize>,
    /// The book that the bank is filing. It never goes back.
    pub book: usize,
    /// The book and the version of each key that is saved and not settled.
    pub dealing: BTreeMap<String, (usize, u32)>,
    pub saved: BTreeSet<String>,
    pub receipted: Option<usize>,
    /// How often the book that it was filing gave way to one that its disk had lost.
    pub overtaken: usize,
    /// It can file no more.
    pub closed: bool,
    pub delivered: bool,
}

impl Night {
    /// A lost disk has forgotten its keys, so each disk gets new ones.
    pub fn key(&self, book: usize, disk: usize) -> String {
        format!("book{book}-disk{disk}-try{}", self.overtaken)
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
        let mut journal = Self {
            plan,
            bank,
            file,
            disk: 0,
            founded: false,
            caught_up: false,
            fetched: 0,
            struck: BTreeSet::new(),
            lie: None,
            accused: BTreeSet::new(),
            nights: vec![Night::default(); plan.load.nights],
        };
        entries.into_iter().for_each(|entry| journal.learn(entry.event));
        journal.note(Event::Booted)?;
        Ok(journal)
    }

    /// Returns once the event is on disk.
    pub fn note(&mut self, event: Event) -> Result<()> {
        let ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
        let entry = Entry { ms, event };
        self.file.write_all((serde_json::to_string(&entry)? + "\n").as_bytes())?;
        self.file.sync_data()?;
        self.learn(entry.event);
        Ok(())
    }

    /// The nights that the bank is working on.
    pub fn open_nights(&self) -> Vec<usize> {
        let undelivered = (0..self.nights.len()).filter(|night| !self.nights[*night].delivered);
        undelivered.take(self.plan.load.overlap).collect()
    }

    pub fn is_recovering(&self) -> bool {
        self.disk > 0 && !self.caught_up
    }

    pub fn has_reached(&self, night: usize, moment: Moment) -> bool {
        let begun = self.founded && self.open_nights().contains(&night);
        let Night { moment: reached, delivered, .. } = self.nights[night];
        delivered || reached.max(begun.then_some(Moment::Start)) >= Some(moment)
    }

    fn learn(&mut self, event: Event) {
        match event {
            Event::Struck { fault } => self.suffer(fault),
            Event::Listed { .. } => self.founded = true,
            Event::CaughtUp { disk } => self.caught_up |= disk == self.disk,
            Event::Approved { night, disk, .. } => self.nights[night].approved = Some(disk),
            Event::Sent { night, book, key, .. } => {
                let night = &mut self.nights[night];
                *night.sent.entry(key).or_default() += 1;
                night.book = night.book.max(book);
            }
            Event::Saved { night, book, key, version, .. } => {
                self.reach(night, Moment::Saved);
                let night = &mut self.nights[night];
                if key == night.key(book, self.disk) && night.saved.insert(key.clone()) {
                    night.dealing.insert(key, (book, version));
                }
            }
            Event::Settled { night, book, key, disk, fate } => {
                if matches!(fate, Fate::Accepted(_)) {
                    self.nights[night].receipt_disk = Some(disk);
                }
                self.settle(night, book, &key, &fate);
            }
            Event::CutOff { night, disk } => self.nights[night].cut_off = Some(disk),
            Event::Evaluating { night } => self.reach(night, Moment::Evaluating),
            Event::Refused { night, .. } => self.nights[night].closed = true,
            Event::Delivered { disk, result } => {
                self.fetched += usize::from(disk == self.disk);
                let nights = self.nights.iter_mut().enumerate();
                nights.for_each(|(index, night)| {
                    night.delivered |= night_name(index) == result.session
                });
            }
            Event::Accused { bank, offence, .. } => _ = self.accused.insert((bank, offence)),
            _ => {}
        }
    }

    fn suffer(&mut self, fault: usize) {
        let kind = &self.plan.faults[fault].kind;
        self.struck.insert(fault);
        self.lie = kind.lie().or(self.lie);
        if kind.loses_disk() {
            (self.disk, self.caught_up, self.fetched) = (self.disk + 1, false, 0);
            self.nights.iter_mut().for_each(|night| night.dealing.clear());
        }
    }

    fn settle(&mut self, index: usize, book: usize, key: &str, fate: &Fate) {
        let night = &mut self.nights[index];
        night.dealing.remove(key);
        match fate {
            Fate::Accepted(_) => night.receipted = night.receipted.max(Some(book)),
            Fate::Replaced => night.overtaken += usize::from(book == night.book),
            Fate::Late => night.closed = true,
        }
        if night.receipted == Some(Habits::new(&self.plan.load, index, self.bank).books - 1) {
            self.reach(index, Moment::Receipted);
        }
    }

    fn reach(&mut self, night: usize, moment: Moment) {
        self.nights[night].moment = self.nights[night].moment.max(Some(moment));
    }
}
