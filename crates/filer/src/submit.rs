//! Filing a book, and waiting for its receipt.
//!
//! Success needs a quorum's word on a book whose label opens to these figures, under this revision.
//!
//! A receipt outlasts a correction, and its night's cancellation. So one that this run has not earned is
//! believed only once a quorum has confirmed it, under a challenge that this run has drawn.

use super::{
    Accepted, Carrier, Evidence, Filer, FilingError, Night, Stage, Wishes,
    find::{unopened, unproven},
    lookout::{HandedOver, Lookout, Watched},
    packets::Packets,
    round::Round,
    setbacks::{Setbacks, not_yet},
    upload::hand_over,
};
use std::{
    fs::File,
    thread,
    time::{Duration, Instant},
};
use tidewater_api::{
    Code,
    filing::{Standing, State, Wanted},
};
use tidewater_base::{Digest, Precedence, Revision, fresh_entropy};
use tidewater_client::ClientError;
use tidewater_folder::files::write_json;
use tidewater_protocol::{
    Attested,
    filers::{Confirmed, FilerReceipt, FoldedBook, Seat},
};

const POLL: Duration = Duration::from_secs(1);
/// A filer that has waited long asks only after this part of that time, which spares a busy listener.
const POLLS_IN_A_WAIT: u32 = 30;
/// A carrier that has the packet gets this long to answer.
const HEAD_START: Duration = Duration::from_secs(5);
/// The most time that a carrier gets, whatever a [`Lookout`] hears. The next is then sent the packet, unless the book
/// is complete or that one is as slow.
const PATIENCE: Duration = Duration::from_secs(15);
/// How long a repeat waits for listeners that are busy. One may be about to prove a cancellation.
const BUSY: Duration = Duration::from_secs(15);

/// One run of [`Filer::file`].
struct Filing<'a> {
    filer: &'a Filer,
    night: &'a Night,
    figures: &'a [i128],
    wishes: Wishes<'a>,
    via: &'a [Carrier],
    /// A job that can only wait leaves the night's lock to the correction that it waits for.
    lock: Option<File>,
    packets: Packets<'a>,
    /// The book of the highest count that is proven, since a listener can replay an old receipt.
    accepted: Option<Accepted>,
    setbacks: Setbacks,
    /// The carrier at which it waits for the receipt, and since when.
    holder: Option<(usize, Instant)>,
    /// What asks the others about that carrier's work.
    lookout: Option<Lookout>,
    /// The last upload, unless its carrier has gone down since.
    handed_over: Option<HandedOver>,
    /// The listeners that have had the book in vain. A quick liar must not get it again before the
    /// others.
    spent: Vec<usize>,
    /// Since when some listener has borne out a receipt for a night from before roots.
    borne_out: Option<Instant>,
    challenge: Digest,
}

/// What came of one listener's answer.
enum Visit {
    /// Nothing that another listener says could change the outcome.
    Settled,
    /// The listener says that a night from before roots has its result.
    BearsOut,
    /// The packet is with the carrier in this place, or need not be.
    Holds(usize),
    Setback(FilingError),
}

impl Filer {
    /// Files a book, and returns a quorum's word on it. It is safe to repeat.
    pub fn file(
        &self,
        night: &Night,
        via: &[Carrier],
        figures: &[i128],
        wishes: Wishes,
    ) -> Result<Accepted, FilingError> {
        let lock = self.lock_night(night.name(), wishes)?;
        let packets = Packets::open(self, night, figures, wishes)?;
        let via = self.in_own_order(&self.showing_books(via, night.name())?);
        let mut filing = Filing {
            filer: self,
            night,
            figures,
            wishes,
            via: &via,
            lock: Some(lock).filter(|_| packets.outranked_by().is_none()),
            packets,
            accepted: self.kept_receipt(night)?,
            setbacks: Setbacks::among(&via),
            holder: None,
            lookout: None,
            handed_over: None,
            spent: Vec::new(),
            borne_out: None,
            challenge: Digest(fresh_entropy()),
        };
        let ran = if self.kept_proof(night.name())?.is_none() { filing.run() } else { Ok(()) };
        // Another command may have got the proof meanwhile, and erased the drafts that this one needed.
        match self.kept_proof(night.name())? {
            Some(proof) => filing.accepted = Some(Accepted::under(proof)?),
            None => ran?,
        }
        filing.judge()
    }

    /// Asks a listener how things stand. A receipt that does not verify is left out.
    pub fn ask(&self, night: &Night, carrier: &Carrier) -> Result<State, ClientError> {
        let shown =
            self.showing_books(std::slice::from_ref(carrier), night.name()).unwrap_or_default();
        let carrier = shown.first().unwrap_or(carrier);
        let mut state = carrier.standing(self.secrets(), night.name(), None, false)?.state;
        if let State::Running { receipt, .. } = &mut state {
            receipt.take_if(|receipt| !matches!(self.is_own(night, receipt), Ok(true)));
        }
        Ok(state)
    }
}

impl Filing<'_> {
    /// Goes on until the accepted book is all that there is to know.
    fn run(&mut self) -> Result<(), FilingError> {
        let t = self.night.form().roster().committee().t();
        let (start, mut asked_at) = (Instant::now(), Instant::now());
        while !self.round()? {
            let poll = (start.elapsed() / POLLS_IN_A_WAIT).clamp(POLL, 5 * POLL);
            let (news, pause) = match self.holder {
                Some((at, _)) => (
                    format!("{} has the packet", self.via[at].url()),
                    poll.saturating_sub(asked_at.elapsed()),
                ),
                None => (self.setbacks.news(), self.setbacks.respite()),
            };
            let unix = tidewater_clock::unix();
            let is_early = self.night.cutoff_unix_s.is_some_and(|cutoff| unix.as_secs() <= cutoff);
            if self.holder.is_none()
                && self.borne_out.is_none()
                && let Some(cause) = self.setbacks.verdict(t, unix, self.wishes, is_early)
            {
                return Err(cause);
            }
            if !self.wishes.goes_on(Stage::Waiting(&news)) {
                return match self.borne_out {
                    Some(_) => Ok(()),
                    None if self.setbacks.believes(t, 1) => Err(self.setbacks.take_gravest()),
                    None => Err(FilingError::Timeout(news)),
                };
            }
            thread::sleep(pause);
            asked_at = Instant::now();
        }
        Ok(())
    }

    /// Asks the carrier that has the packet, or else the others until one has. Says whether that settles it.
    fn round(&mut self) -> Result<bool, FilingError> {
        let Self { filer, night, via, wishes, .. } = *self;
        let tip = self.lookout.as_ref().and_then(Lookout::tip);
        let overdue = self.holder.take_if(|(_, since)| tip.is_some() || since.elapsed() > PATIENCE);
        self.spent.extend(overdue.map(|(at, _)| at));
        let holder = self.holder.take();
        self.lookout.take_if(|_| holder.is_none());
        let unspent = Vec::from_iter((0..via.len()).filter(|at| !self.spent.contains(at)));
        let asks_all = self.spent.is_empty() || unspent.is_empty() || !self.has_news();
        let places = if asks_all { Vec::from_iter(0..via.len()) } else { unspent };
        if asks_all {
            self.spent.clear();
        }
        let (name, asked) =
            (night.name().to_owned(), self.packets.fitting(self.seat().map(|seat| seat.book)));
        let is_first = self.accepted.is_none() && self.packets.is_first();
        let challenge = (!self.has_news()).then_some(self.challenge);
        let question = move |carrier: &Carrier, secrets: &_| {
            if let Some(challenge) = challenge {
                return carrier.challenge(secrets, &name, challenge);
            }
            let invitation = is_first.then(|| carrier.invitation(secrets, &name)).flatten();
            invitation.map_or_else(|| carrier.standing(secrets, &name, asked, holder.is_some()), Ok)
        };
        let gives_up = || wishes.has_given_up();
        let mut is_busy = false;
        let mut round = Round::new(via, places, filer.secrets(), &gives_up, question);
        holder.inspect(|(at, _)| round.favour(*at, HEAD_START));
        for (at, answer) in tip.map(|(at, it)| (at, Ok(it))).into_iter().chain(round) {
            is_busy |= answer.as_ref().is_err_and(|it| it.code() == Some(Code::Unavailable));
            match self.visit(at, answer, asked)? {
                Visit::Settled => return Ok(true),
                Visit::BearsOut => _ = self.borne_out.get_or_insert_with(Instant::now),
                Visit::Setback(cause) => {
                    let is_down =
                        matches!(cause, FilingError::Carrier(ClientError::Unreachable { .. }));
                    self.handed_over.take_if(|last| is_down && last.carrier == at);
                    self.setbacks.note(at, cause);
                }
                Visit::Holds(at) => {
                    self.holder = holder.filter(|(old, _)| *old == at);
                    if self.holder.is_none() {
                        self.wait_at(at);
                    }
                    self.setbacks = Setbacks::among(via);
                    return Ok(false);
                }
            }
        }
        if !asks_all {
            self.spent.clear();
            return self.round();
        }
        // A higher revision stands whatever became of the night.
        let is_taken = !self.has_news() && !self.is_repeat()?;
        Ok(is_taken || self.borne_out.is_some_and(|since| !is_busy || since.elapsed() >= BUSY))
    }

    /// Begins to wait for the receipt at the carrier in this place.
    fn wait_at(&mut self, carrier: usize) {
        self.holder = Some((carrier, Instant::now()));
        self.lookout = self.packets.fitting(self.seat().map(|seat| seat.book)).map(|book| {
            let (night, spent) = (self.night.name().into(), self.spent.clone());
            Lookout::post(self.via, self.filer.secrets(), Watched { night, book, carrier, spent })
        });
    }

    fn seat(&self) -> Option<Seat> {
        self.accepted.as_ref().map(|accepted| accepted.seat)
    }

    /// Whether this revision is above any that is accepted.
    fn has_news(&self) -> bool {
        let standing = self.accepted.as_ref().map(|accepted| accepted.revision);
        self.wishes.revision.against(standing, false) == Precedence::New
    }

    /// Whether the accepted book is this one. A book from before revisions is known by its figures alone.
    fn is_repeat(&self) -> Result<bool, FilingError> {
        let is_its =
            |it: &&Accepted| [self.wishes.revision, Revision::IMPORTED].contains(&it.revision);
        match self.accepted.as_ref().filter(is_its) {
            Some(accepted) => self.filer.is_for(self.night, accepted, self.figures),
            None => Ok(false),
        }
    }

    fn judge(self) -> Result<Accepted, FilingError> {
        let (is_repeat, has_news) = (self.is_repeat()?, self.has_news());
        let accepted = self.accepted.expect("a filing is settled only by an accepted book");
        let (name, revision) = (self.night.name(), accepted.revision);
        let which = if revision == self.wishes.revision { ", with other figures," } else { "" };
        let stands = format!("revision {revision} of this filer's book{which}");
        let message = match (&accepted.evidence, revision.next()) {
            _ if is_repeat => return Ok(accepted),
            (Evidence::Root(_), _) => {
                format!("it is too late: {name} has its result, and {stands} is in it")
            }
            (_, Some(next)) => format!(
                "{stands} is accepted for {name}. If this book corrects that, give it --revision {next} \
                 or higher"
            ),
            (_, None) => format!("{stands} is accepted for {name}"),
        };
        Err(if has_news {
            FilingError::Refused(message)
        } else {
            FilingError::Taken { revision, message }
        })
    }

    /// `asked` is the packet that the listener was asked about.
    fn visit(
        &mut self,
        at: usize,
        answer: Result<Standing, ClientError>,
        asked: Option<Digest>,
    ) -> Result<Visit, FilingError> {
        let Self { filer, night, .. } = *self;
        let carrier = &self.via[at];
        let Standing { roster, state } = match answer.map_err(not_yet) {
            Ok(standing) => standing,
            // A member that has joined since knows no filer of an earlier release's nights.
            Err(FilingError::NotYet(_)) if night.check_release().is_err() => {
                return Ok(Visit::Setback(FilingError::Unprovable(night.name().into())));
            }
            Err(cause) => return Ok(Visit::Setback(cause)),
        };
        if roster != filer.pins()?.roster {
            // It may also be behind, or lying. Then what it says below does not verify.
            let followed =
                carrier.offer(filer.secrets()).map(|it| filer.follow(carrier, &it.epochs));
            if let Ok(Err(cause @ FilingError::Folder(_))) = followed {
                return Err(cause);
            }
        }
        Ok(match state {
            State::Running { receipt, confirmation, barred, is_held, has_queue, wanted } => {
                let is_queued = self.handed_over.is_some_and(|last| {
                    last.carrier != at
                        && Some(last.book) == asked
                        && last.needs_no_spare(last.since.elapsed(), has_queue, &wanted)
                });
                return self.visit_running(
                    at,
                    receipt,
                    confirmation.as_deref(),
                    barred,
                    asked.filter(|_| is_held || is_queued),
                    &wanted,
                );
            }
            State::Ended(proof) => {
                match filer.take_proof(carrier, night.name(), Some(night), &proof) {
                    Ok(_) => {
                        self.accepted = Some(Accepted::under(*proof)?);
                        Visit::Settled
                    }
                    Err(cause @ FilingError::Folder(_)) => return Err(cause),
                    Err(cause) => Visit::Setback(cause),
                }
            }
            State::Withheld => Visit::Setback(FilingError::Withheld(night.name().into())),
            State::Unproven { has_result: false } => Visit::Setback(unproven(night.name(), false)),
            State::Unproven { .. } if night.check_release().is_err() && self.is_repeat()? => {
                Visit::BearsOut
            }
            State::Unproven { .. } if night.check_release().is_ok() || self.accepted.is_some() => {
                Visit::Setback(unproven(night.name(), true))
            }
            State::Unproven { .. } => Visit::Setback(FilingError::Unprovable(night.name().into())),
            State::Unopened if night.form().roster().id() != filer.pins()?.roster => {
                Visit::Setback(FilingError::HandedOver)
            }
            State::Unopened => Visit::Setback(unopened(night.name(), &[])),
        })
    }

    /// `held` is the packet that the listener says that it has.
    fn visit_running(
        &mut self,
        at: usize,
        receipt: Option<Box<FilerReceipt>>,
        confirmation: Option<&Attested<Confirmed>>,
        barred: Option<String>,
        held: Option<Digest>,
        wanted: &Wanted,
    ) -> Result<Visit, FilingError> {
        let Self { filer, night, via, wishes, .. } = *self;
        let claim = receipt.as_ref().map(|it| Confirmed::of(&it.statement, self.challenge));
        let is_confirmed = match confirmation.filter(|it| Some(it.statement) == claim) {
            Some(it) => {
                filer.is_signed_for(night, it, (it.statement.proposal, it.statement.position))?
            }
            None => false,
        };
        let brought = receipt.as_ref().map(|receipt| receipt.statement.seat.book);
        if let Some(receipt) = receipt
            && self.seat().is_none_or(|seat| seat.count < receipt.statement.seat.count)
            && filer.is_own(night, &receipt)?
        {
            let lock = self.lock.is_none().then(|| filer.lock_night(night.name(), wishes));
            let _alone = lock.transpose()?;
            let FoldedBook { revision, book, count, .. } = receipt.statement.seat;
            if filer.kept_receipt(night)?.is_none_or(|kept| kept.seat.count < count) {
                write_json(&filer.receipt_path(night.name()), &receipt)?;
            }
            filer.erase_drafts(night.name(), |other| other.0 <= revision && other.1 != book)?;
            self.accepted = Some((*receipt).into());
        }
        let seat = self.seat();
        if let Some(seat) = seat.filter(|_| !self.has_news()) {
            let behind = || FilingError::Unknown(format!("{} is behind", via[at].url()));
            return Ok(match brought == Some(seat.book) {
                true if is_confirmed || self.packets.is_new(seat.book) => Visit::Settled,
                true => Visit::Setback(FilingError::NotYet(
                    "no quorum has confirmed that the earlier receipt still stands".into(),
                )),
                false => Visit::Setback(behind()),
            });
        }
        if let Some(cause) = barred {
            let kept = self
                .accepted
                .as_ref()
                .map(|it| format!("; its revision {} is accepted", it.revision));
            return Ok(Visit::Setback(FilingError::Refused(cause + &kept.unwrap_or_default())));
        }
        match self.packets.check() {
            Err(cause @ FilingError::NotYet(_)) => return Ok(Visit::Setback(cause)),
            checked => checked?,
        }
        if held.is_some() && held == self.packets.fitting(seat.map(|it| it.book)) {
            return Ok(Visit::Holds(at));
        }
        let accepted = self.accepted.as_ref().map(|it| (it.revision, it.seat.book));
        let upload = self.packets.upload(accepted, wanted)?;
        let goes_on = |sent, len| wishes.goes_on(Stage::Sending { sent, len });
        Ok(match hand_over(via, at, filer.secrets(), night, &upload, &goes_on) {
            Ok(winner) => {
                let (book, spent) = (upload.book.docket.digest(), self.spent.len());
                self.handed_over =
                    Some(HandedOver { carrier: winner, book, since: Instant::now(), spent });
                Visit::Holds(winner)
            }
            Err(cause) => Visit::Setback(cause.into()),
        })
    }
}
