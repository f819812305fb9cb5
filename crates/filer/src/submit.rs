//! Filing a book, and waiting for its receipt.
//!
//! Only the newest packet is ever sent again, and only a receipt for that one is a success. Even
//! figures that count already are dealt anew if a later draft exists, which could yet replace them.
//! That ends once a quorum confirms that the seat takes no further book.
//!
//! A receipt outlasts its night's cancellation. So one for a packet from before this run is believed
//! only once a quorum has confirmed it, in answer to this run's challenge.

use super::{
    Carrier, Filer, FilingError, Night,
    folder::{Made, read_if_there},
    race::Race,
    setbacks::{Setbacks, Verdict, Visit},
};
use std::{
    collections::BTreeSet,
    thread,
    time::{Duration, Instant},
};
use tidewater_api::filing::Standing;
use tidewater_base::{Digest, Entropy, fresh_entropy};
use tidewater_client::ClientError;
use tidewater_folder::{Error, files::write_json};
use tidewater_program::Status;
use tidewater_protocol::{
    Label, Limits,
    filers::{Current, FilerReceipt, Packet, Seat, Upload},
};

const POLL: Duration = Duration::from_secs(1);
/// After a failure a carrier is left alone for this long. It takes one request a second, and a visit
/// can make four, so any less and the last of them might be refused for ever.
const RESPITE: Duration = Duration::from_secs(4);
/// A carrier that has the packet gets this long, which is more than the wait between two folds.
const PATIENCE: Duration = Duration::from_secs(35);

/// How to file.
#[derive(Clone, Copy, Default)]
pub struct Wishes<'a> {
    /// Whether the book may replace one that has a receipt.
    pub replace: bool,
    /// Asked during an upload and after each visit to a carrier, and ends the wait if it says so.
    pub gives_up: Option<&'a (dyn Fn() -> bool + Sync)>,
    /// Told at those times how far the filing has come.
    pub watches: Option<&'a (dyn Fn(Stage) + Sync)>,
}

/// How far a filing has come.
#[derive(Clone, Copy)]
pub enum Stage<'a> {
    /// The packet is on its way.
    Sending {
        /// The bytes that have left.
        sent: u64,
        /// All its bytes.
        len: u64,
    },
    /// There is no receipt yet, and this is the latest news.
    Waiting(&'a str),
}

/// One run of [`Filer::file`].
struct Filing<'a> {
    filer: &'a Filer,
    night: &'a Night,
    figures: &'a [i128],
    wishes: Wishes<'a>,
    /// In the order in which they are tried.
    via: Vec<Carrier>,
    /// The place of the one that is being visited.
    at: usize,
    /// Oldest first.
    made: Vec<Made>,
    /// How many of those are from before this run.
    made_before: usize,
    /// The one of the highest count, since a carrier can replay an old one.
    receipt: Option<FilerReceipt>,
    challenge: Digest,
    /// What a quorum has last confirmed in this run.
    confirmed: Option<Current>,
    /// The packets that this run has made, or has found undamaged.
    sound: BTreeSet<Digest>,
}

impl Filer {
    /// Files a book, and returns the verified receipt for it. It is safe to repeat.
    pub fn file(
        &self,
        night: &Night,
        via: &[Carrier],
        figures: &[i128],
        wishes: Wishes,
    ) -> Result<FilerReceipt, FilingError> {
        let made = self.packets(night.name(), night.form())?;
        // Filers that were given the same list spread over it, also once some of its carriers fail.
        let key = self.secrets().public_key();
        let mut via = via.to_vec();
        via.sort_by_cached_key(|it| Digest::of("tidewater 1 order of carriers", &(key, it.url())));
        via.dedup_by(|one, other| one.url() == other.url());
        let filing = Filing {
            filer: self,
            night,
            figures,
            wishes,
            via,
            at: 0,
            made_before: made.len(),
            made,
            receipt: self.kept_receipt(night)?,
            challenge: Digest(fresh_entropy()),
            confirmed: None,
            sound: BTreeSet::new(),
        };
        filing.run()
    }

    /// Its newest receipt for a night, if it has one that verifies.
    pub fn kept_receipt(&self, night: &Night) -> Result<Option<FilerReceipt>, Error> {
        let text = read_if_there(&self.receipt_path(night.name()))?;
        match text.and_then(|text| serde_json::from_slice(&text).ok()) {
            Some(receipt) if self.is_own(night, &receipt)? => Ok(Some(receipt)),
            _ => Ok(None),
        }
    }

    /// Whether a receipt is for a packet that it made of these figures.
    pub fn is_for(
        &self,
        night: &Night,
        receipt: &FilerReceipt,
        figures: &[i128],
    ) -> Result<bool, FilingError> {
        let is_its =
            |made: &Made| made.digest() == receipt.statement.seat.book && made.has(figures);
        Ok(self.packets(night.name(), night.form())?.iter().any(is_its))
    }

    /// Asks a carrier for its receipt, and for any reason why no further book of its can count.
    pub fn ask(
        &self,
        night: &Night,
        carrier: &Carrier,
    ) -> Result<(Option<FilerReceipt>, Option<String>), ClientError> {
        let standing = carrier.standing(self.secrets(), night.proposal(), None)?;
        let is_own = |receipt: &_| matches!(self.is_own(night, receipt), Ok(true));
        Ok((standing.receipt.filter(is_own), standing.barred))
    }
}

impl Made {
    pub fn digest(&self) -> Digest {
        self.packet.docket.digest()
    }

    pub fn has(&self, figures: &[i128]) -> bool {
        Label::of_book(self.salt, figures) == self.packet.docket.label
    }
}

impl Wishes<'_> {
    /// Tells the caller of progress, and returns whether it still waits.
    fn goes_on(&self, stage: Stage) -> bool {
        self.watches.inspect(|watches| watches(stage));
        !self.gives_up.is_some_and(|gives_up| gives_up())
    }
}

impl Filing<'_> {
    fn run(mut self) -> Result<FilerReceipt, FilingError> {
        let t = self.night.form().roster().committee().t();
        let mut setbacks = Setbacks::new(self.via.len(), t, self.night.offered.cutoff_unix_s);
        // Since when the present carrier has had the packet.
        let mut since = None;
        loop {
            let visit = self.visit()?;
            if let Some(receipt) = self.success() {
                self.filer.note_receipt(self.night)?;
                return Ok(receipt);
            }
            let night = self.night.name().to_owned();
            match setbacks.note(self.at, &visit, tidewater_clock::unix()) {
                Some(Verdict::Refused(cause)) => return Err(self.refusal(cause)),
                Some(Verdict::Unknown(news)) => return Err(FilingError::Unknown { night, news }),
                None => {}
            }
            let (moves_on, news) = match visit {
                Visit::Refused(cause) | Visit::Failed(cause) => (true, cause),
                Visit::Waiting => {
                    let waited = since.get_or_insert_with(Instant::now).elapsed();
                    (waited > PATIENCE, format!("{} has the packet", self.via[self.at].url()))
                }
            };
            let mut pause = POLL;
            if moves_on {
                pause = POLL.max(RESPITE / self.via.len() as u32);
                self.at = (self.at + 1) % self.via.len();
                since = None;
            }
            let goes_on = self.wishes.goes_on(Stage::Waiting(&news));
            if !goes_on {
                return Err(FilingError::Timeout { night, news });
            }
            thread::sleep(pause);
        }
    }

    fn seat(&self) -> Option<Seat> {
        self.receipt.as_ref().map(|receipt| receipt.statement.seat)
    }

    /// Whether it has a receipt that may be older than a cancellation, or than a correction.
    fn is_in_doubt(&self) -> bool {
        let Some(seat) = self.seat() else { return false };
        let is_new = self.made[self.made_before..].iter().any(|made| made.digest() == seat.book);
        !is_new && !self.is_confirmed()
    }

    /// Whether a quorum has confirmed the seat as its receipt has it, or that it is empty.
    fn is_confirmed(&self) -> bool {
        self.confirmed.as_ref().is_some_and(|current| current.seat == self.seat())
    }

    /// Whether that is so, and no draft can change the seat any more.
    fn is_settled(&self) -> bool {
        let is_full =
            self.seat().is_some_and(|seat| seat.count >= Limits::default().filers.books_per_seat);
        let is_sealed = self.confirmed.as_ref().is_some_and(|it| it.open_until.is_none());
        self.is_confirmed() && (is_sealed || is_full)
    }

    /// Whether its receipt is for these figures.
    fn has_receipt(&self) -> bool {
        let book = self.seat().map(|seat| seat.book);
        self.made.iter().any(|made| Some(made.digest()) == book && made.has(self.figures))
    }

    fn success(&self) -> Option<FilerReceipt> {
        let stands = self.seat()?.book == self.made.last()?.digest() || self.is_settled();
        self.receipt.clone().filter(|_| stands && self.has_receipt() && !self.is_in_doubt())
    }

    fn refusal(&self, cause: String) -> FilingError {
        if self.made_before > 0 && self.receipt.is_none() && !self.is_settled() {
            return FilingError::Refused(format!(
                "{cause}. A member answers only for results that it has kept, of nights on which it \
                 served. If {} is none of those, try another, or ask whether the book counted",
                self.night.name()
            ));
        }
        if !self.is_in_doubt() {
            let counted =
                self.seat().filter(|it| it.status == Status::Counted && self.is_settled());
            let kept =
                counted.map(|seat| format!("; this filer's earlier book {} counts", seat.count));
            return FilingError::Refused(cause + &kept.unwrap_or_default());
        }
        FilingError::Refused(format!(
            "no member confirms this folder's receipt for {} ({cause}). If that night was \
             cancelled, given up or abandoned, the book does not count: file it for the night \
             that takes its place. A member confirms only results that it has kept",
            self.night.name()
        ))
    }

    fn visit(&mut self) -> Result<Visit, FilingError> {
        let carrier = self.via[self.at].clone();
        let secrets = self.filer.secrets();
        let newest = self.made.last().map(Made::digest);
        let Standing { roster, receipt, barred, is_held } =
            match carrier.standing(secrets, self.night.proposal(), newest) {
                Ok(standing) => standing,
                Err(cause) => return Ok(cause.into()),
            };
        if roster != self.filer.pins()?.roster {
            // It may also be behind, or lying. Then what it says below does not verify.
            let followed = carrier.offer(secrets).map(|it| self.filer.follow(&carrier, &it.terms));
            if let Ok(Err(cause @ FilingError::Folder(_))) = followed {
                return Err(cause);
            }
        }
        receipt.map_or(Ok(()), |receipt| self.hear(receipt))?;
        // A correction needs no word on the book that it replaces, which a few members could withhold.
        let is_correction = self.wishes.replace && !self.has_receipt();
        if self.is_in_doubt() && !is_correction || barred.is_some() && self.success().is_none() {
            let failure = self.seek_confirmation(&carrier)?;
            // The carrier's word is not enough to refuse a book that may count.
            let may_count = self.is_in_doubt() || self.has_receipt();
            if let Some(visit) = failure.filter(|_| may_count) {
                return Ok(visit);
            }
        }
        if self.success().is_some() {
            return Ok(Visit::Waiting);
        }
        if let Some(cause) = barred {
            if self.is_settled() {
                return Err(self.refusal(cause));
            }
            return Ok(Visit::Refused(cause));
        }
        let upload = self.upload()?;
        if is_held && newest == Some(upload.book.docket.digest()) {
            return Ok(Visit::Waiting);
        }
        let race = Race::new(&self.via, secrets, self.night, &upload);
        match race.run(self.at, &|sent, len| self.wishes.goes_on(Stage::Sending { sent, len })) {
            Ok(winner) => self.at = winner,
            Err(cause) => return Ok(cause.into()),
        }
        Ok(Visit::Waiting)
    }

    /// Returns how the visit ends, unless the seat is confirmed.
    fn seek_confirmation(&mut self, carrier: &Carrier) -> Result<Option<Visit>, FilingError> {
        // A retired roster's keys confirm nothing.
        let roster = self.filer.heir(self.night.form().roster(), self.filer.pins()?.roster)?;
        let roster = roster.ok_or(FilingError::HandedOver)?;
        let answer = self.filer.confirm(carrier, &roster, self.night, self.challenge);
        let current = match answer {
            Ok(current) => current,
            Err(FilingError::Carrier(cause)) => return Ok(Some(cause.into())),
            Err(FilingError::Untrusted(cause)) => return Ok(Some(Visit::Refused(cause))),
            Err(cause) => return Err(cause),
        };
        self.confirmed = Some(current);
        // The listener would repeat its answer to the old one.
        self.challenge = Digest(fresh_entropy());
        if self.is_confirmed() {
            return Ok(None);
        }
        Ok(Some(Visit::Failed(format!("{} brought a receipt that is out of date", carrier.url()))))
    }

    fn hear(&mut self, receipt: FilerReceipt) -> Result<(), FilingError> {
        let is_newer = self.seat().is_none_or(|seat| seat.count < receipt.statement.seat.count);
        if is_newer && self.filer.is_own(self.night, &receipt)? {
            write_json(&self.filer.receipt_path(self.night.name()), &receipt)?;
            self.receipt = Some(receipt);
        }
        Ok(())
    }

    /// What to send: the newest packet if that has the figures and can still count, or else a new one.
    fn upload(&mut self) -> Result<Upload, FilingError> {
        let night = self.night;
        // A night that was kept can outlast its roster, whose keys then count for nothing.
        if night.form().roster().id() != self.filer.pins()?.roster {
            return Err(FilingError::HandedOver);
        }
        night.check_release()?;
        let undo = self.undo()?;
        let replaces = self.seat().map(|seat| seat.book);
        let can_count = |made: &Made| made.packet.docket.entry.replaces == replaces;
        let fits = self.made.last().is_some_and(|made| can_count(made) && made.has(self.figures));
        if undo.is_some_and(|at| !self.is_sound(at)) {
            let cause = "the packet of the book that counts is damaged, and a correction needs it; \
                         restore this folder from backup";
            return Err(Error::file(self.filer.night_path(night.name()), cause).into());
        }
        if !(fits && self.is_sound(self.made.len() - 1)) {
            let secrets = self.filer.secrets();
            let entropy = Entropy::new(fresh_entropy());
            let (packet, salt) =
                night.form().deal(secrets, &entropy, replaces, night.seeded(), self.figures)?;
            self.sound.insert(packet.docket.digest());
            self.made.push(self.filer.save(night.name(), night.form(), Made { packet, salt })?);
        }
        // A draft of its own that wins from here on may be replaced.
        self.wishes.replace = true;
        let packet = |at: usize| self.made[at].packet.clone();
        Ok(Upload { book: packet(self.made.len() - 1), undo: undo.map(packet) })
    }

    /// Whether a saved packet still has each Δ that its docket names.
    fn is_sound(&mut self, at: usize) -> bool {
        let Packet { docket, deltas } = &self.made[at].packet;
        let form = self.night.form();
        let has_delta =
            |member| deltas.read(member).is_some_and(|it| form.is_committed(docket, member, &it));
        let unseeded = form.roster().committee().all() - docket.header.seeded;
        let is_sound = self.sound.contains(&docket.digest()) || unseeded.iter().all(has_delta);
        self.sound.extend(is_sound.then(|| docket.digest()));
        is_sound
    }

    /// Which packet counts now, and so must go with the next.
    fn undo(&self) -> Result<Option<usize>, FilingError> {
        let Some(seat) = self.seat().filter(|seat| seat.status == Status::Counted) else {
            return Ok(None);
        };
        let refuse = |cause: &str| Err(FilingError::Refused(cause.into()));
        match self.made.iter().position(|made| made.digest() == seat.book) {
            None => refuse(
                "a book under this key counts already, and its packet is not in this folder; \
                 without that it cannot be corrected",
            ),
            Some(_) if !self.wishes.replace => {
                refuse("an earlier book counts already; add --replace to correct it")
            }
            found => Ok(found),
        }
    }
}
