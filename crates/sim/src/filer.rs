//! Filers: what each does in a night, and its command, which knows only what carriers tell it.

use crate::{Dice, ms};
use rand::Rng;
use std::{fmt, time::Duration};
use tidewater_base::{Digest, Entropy, Party, PartySet, Revision, Secrets};
use tidewater_lies::Cheat;
use tidewater_program::{FILER_AXIS, Job};
use tidewater_protocol::filers::{
    Draft, FilerReceipt, FoldedBook, Form, Packet, SeatProof, Upload,
};

/// Without its receipt for this long, a filer turns to its next carrier.
const PATIENCE: Duration = ms(15_000);

/// What a program gains from a register. The product puts the base into a masked opening.
const SOURCE: &str = "axis filer
                      input y[lane] from filer: integer gross 4000
                      output pooled[lane]: integer = sum(y, filer) to filers
                      output mixed[lane]: integer = sum(y, filer) * a + sum(y * y, filer)";

/// What one filer does in one night.
#[derive(Clone, Default)]
pub struct Filer {
    /// When it files each book, from when it first finds the night open. Each is the next revision.
    pub books: Vec<(Duration, Vec<i128>)>,
    /// When the job of one of those runs again, likewise, with that book's place. It sends the book
    /// whatever it has heard, so only the ledger can keep it out.
    pub reruns: Vec<(Duration, usize)>,
    /// How long carriers hold back each packet that is not of its last book.
    pub held_back: Duration,
    /// The carriers that it tries in turn.
    pub via: Vec<Party>,
    /// Whom it seeds, if not those whom its carrier suggests.
    pub seeded: Option<PartySet>,
    /// How it cheats, if it does.
    pub cheat: Option<Cheat>,
}

impl fmt::Debug for Filer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { books, reruns, held_back, via, seeded, cheat } = self;
        let files: Vec<_> = books.iter().map(|(when, _)| when).collect();
        write!(f, "files {files:?} via {via:?}, reruns {reruns:?}, is held back {held_back:?}, ")?;
        write!(f, "seeds {seeded:?}, cheats {cheat:?}")
    }
}

impl Filer {
    /// An honest filer of one random book for a program of so many lanes.
    pub fn honest(seed: u64, lanes: usize, via: impl IntoIterator<Item = Party>) -> Self {
        let books = vec![(Duration::ZERO, Self::book(seed, lanes))];
        Self { books, via: via.into_iter().collect(), ..Self::default() }
    }

    /// A random book.
    pub fn book(seed: u64, lanes: usize) -> Vec<i128> {
        let mut dice: Dice = rand::SeedableRng::seed_from_u64(seed);
        (0..lanes).map(|_| dice.random_range(-3..=3)).collect()
    }

    /// The secrets of whoever has this seat.
    pub fn secrets(seat: u32) -> Secrets {
        Secrets::from_seed(Digest::of("tidewater 1 simulated filer", &seat).0)
    }

    /// Whether its shares may be revealed, and its key struck.
    pub(crate) fn deals_badly(&self) -> bool {
        self.cheat.is_some()
    }
}

/// The job with a register of so many seats, if any.
pub(crate) fn with_register(mut job: Job, seats: usize) -> Job {
    if seats > 0 {
        let label = |seat| {
            let key = Filer::secrets(seat).public_key();
            tidewater_program::Filer { name: format!("f{seat}"), key }.to_string()
        };
        job.source += SOURCE;
        job.axes.insert(FILER_AXIS.into(), (0..seats as u32).map(label).collect());
    }
    job
}

/// The outputs that a register adds, from the banks' sum in each lane and the counted filers' books.
pub(crate) fn outputs(banks: &[i128], books: &[&[i128]]) -> [Vec<Option<i128>>; 2] {
    let sum = |lane: usize, power| books.iter().map(|book| book[lane].pow(power)).sum::<i128>();
    let lanes = 0..banks.len();
    [
        lanes.clone().map(|lane| Some(sum(lane, 1))).collect(),
        lanes.map(|lane| Some(sum(lane, 1) * banks[lane] + sum(lane, 2))).collect(),
    ]
}

/// What a filer deals with: its own, and what its carrier has told it.
pub(crate) struct Materials<'a> {
    pub filer: &'a Filer,
    pub secrets: Secrets,
    pub form: &'a Form,
    pub hint: PartySet,
}

/// A filer's command in one night.
#[derive(Default)]
pub(crate) struct Command {
    began: Option<Duration>,
    /// Every packet that it has made, oldest first, with the place of its figures among its books.
    pub packets: Vec<(usize, Packet)>,
    /// The receipt of the highest count.
    pub receipt: Option<FilerReceipt>,
    /// The proof of the night's end.
    pub proof: Option<SeatProof>,
    /// How many reruns it has made.
    pub reruns: usize,
    /// What carriers hold back, and until when.
    pub held: Vec<(Duration, Upload)>,
    /// How many carriers it has turned to, and when it turns to the next.
    turn: (usize, Duration),
    /// The packet that it has given the present carrier.
    uploaded: Option<Digest>,
}

impl Command {
    pub fn seat(&self) -> Option<FoldedBook> {
        self.receipt.as_ref().map(|receipt| receipt.statement.seat)
    }

    pub fn hear(&mut self, receipt: &FilerReceipt) {
        if self.seat().is_none_or(|seat| seat.count < receipt.statement.seat.count) {
            self.receipt = Some(receipt.clone());
        }
    }

    /// The packet of this digest, and the place of its figures.
    pub fn packet(&self, book: Digest) -> Option<&(usize, Packet)> {
        self.packets.iter().find(|(_, packet)| packet.docket.digest() == book)
    }

    /// Whether its last book has a receipt, or its seat has had `most`, or the night has ended.
    pub fn is_done(&self, filer: &Filer, most: u8) -> bool {
        let is_last = |seat: FoldedBook| seat.revision == revision_of(filer.books.len() - 1);
        filer.books.is_empty()
            || self.proof.is_some()
            || self.seat().is_some_and(|seat| is_last(seat) || seat.count >= most)
    }

    /// The carrier to talk to now.
    pub fn carrier(&mut self, filer: &Filer, now: Duration) -> Party {
        let (tried, until) = &mut self.turn;
        if self.began.is_none() && *tried == 0 {
            *tried = 1;
            *until = now + PATIENCE;
        } else if now >= *until {
            *tried += 1;
            *until = now + PATIENCE;
            self.uploaded = None;
        }
        filer.via[(*tried - 1) % filer.via.len()]
    }

    /// What its carrier gets now.
    pub fn uploads(&mut self, desk: &Materials, now: Duration, dice: &mut Dice) -> Vec<Upload> {
        let (filer, began) = (desk.filer, *self.began.get_or_insert(now));
        let is_new = |nth: &usize| self.seat().is_none_or(|it| it.revision < revision_of(*nth));
        let due = filer.books.iter().rposition(|(when, _)| began + *when <= now).filter(is_new);
        if let Some(nth) = due {
            let upload = self.upload(nth, desk, dice);
            let book = Some(upload.book.docket.digest());
            if std::mem::replace(&mut self.uploaded, book) != book {
                let until = now + filer.held_back * u32::from(nth + 1 < filer.books.len());
                self.held.push((until, upload));
            }
        }
        if let Some((_, nth)) = filer.reruns.get(self.reruns).filter(|it| began + it.0 <= now) {
            self.reruns += 1;
            let upload = self.upload(*nth, desk, dice);
            self.held.push((now, upload));
        }
        self.held.extract_if(.., |(until, _)| *until <= now).map(|(_, upload)| upload).collect()
    }

    /// One of its books, to follow the one that has its receipt. An earlier draft may have won.
    fn upload(&mut self, nth: usize, desk: &Materials, dice: &mut Dice) -> Upload {
        let Materials { filer, secrets, form, hint, .. } = desk;
        let replaces = self.seat().map(|seat| seat.book);
        let entry = form.entry(secrets.public_key(), revision_of(nth), replaces);
        let entry = entry.expect("it has a seat");
        let fits = |(_, it): &&(usize, Packet)| it.docket.entry == entry;
        if !self.packets.iter().any(|it| fits(&it)) {
            let (seeded, figures) = (filer.seeded.unwrap_or(*hint), &filer.books[nth].1);
            let entropy = Entropy::new(if filer.cheat.is_none() { dice.random() } else { [0; 32] });
            let draft = form.draft(secrets, &entropy, entry, seeded, figures);
            let packet = desk.deal(&draft, nth);
            self.packets.push((nth, packet));
        }
        let book = self.packets.iter().find(fits).expect("it was just made").1.clone();
        let undo = |old| self.packet(old).expect("it made that").1.clone();
        Upload { book, undo: replaces.map(undo) }
    }
}

impl Materials<'_> {
    fn deal(&self, draft: &Draft, nth: usize) -> Packet {
        let Self { filer, secrets, form, .. } = self;
        let figures = &filer.books[nth].1;
        match filer.cheat {
            None => form.deal_draft(secrets, draft, figures).expect("it is fit"),
            Some(it) => it.deal(form, secrets, draft.entry, draft.seeded, figures),
        }
    }
}

/// The revision of a filer's book at this place among its books.
pub(crate) fn revision_of(nth: usize) -> Revision {
    Revision::new(nth as u64 + 1).expect("it has few books")
}
