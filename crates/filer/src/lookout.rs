//! Asks other listeners about a book while its filer waits at the carrier.
//!
//! A carrier that sits on a packet says just what an honest one says. Any other member sees in its own
//! ledger whether the book is complete, and knows how long that has lately taken. A false word costs the
//! filer an upload, or leaves it to its patience with the carrier.

use super::{Carrier, round::Round};
use std::{
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};
use tidewater_api::filing::{Standing, State};
use tidewater_base::{Digest, Secrets};

/// No carrier is doubted sooner, unless others have already failed this filer.
const LEAST: Duration = Duration::from_secs(4);
/// A listener takes one request a second.
const PAUSE: Duration = Duration::from_secs(1);

/// The book that a lookout asks about.
pub(super) struct Watched {
    pub night: String,
    pub book: Digest,
    /// The place of its carrier among the listeners.
    pub carrier: usize,
    /// The places of those that have had it in vain.
    pub spent: Vec<usize>,
}

/// Dropping it ends its questions.
pub(super) struct Lookout {
    tips: mpsc::Receiver<(usize, Standing)>,
    _alive: mpsc::Sender<()>,
}

impl Lookout {
    /// Starts one for a book that has just been handed over.
    pub fn post(via: &[Carrier], secrets: &Secrets, watched: Watched) -> Self {
        let ((outbox, tips), (_alive, alive)) = (mpsc::channel(), mpsc::channel());
        let (via, secrets) = (via.to_vec(), secrets.clone());
        let rests = move |time| alive.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
        // A blocked read cannot be interrupted, so nobody waits for this thread.
        thread::spawn(move || {
            watched.watch(&via, &secrets, &rests).map(|tip| outbox.send(tip).is_ok())
        });
        Self { tips, _alive }
    }

    /// The place and the answer of a listener that has the receipt, or that finds the book overdue.
    pub fn tip(&self) -> Option<(usize, Standing)> {
        self.tips.try_recv().ok()
    }
}

impl Watched {
    /// `rests` sleeps, and says whether the filer still wants to know.
    fn watch(
        &self,
        via: &[Carrier],
        secrets: &Secrets,
        rests: &dyn Fn(Duration) -> bool,
    ) -> Option<(usize, Standing)> {
        let since = Instant::now();
        let mut others = Vec::from_iter((0..via.len()).filter(|at| *at != self.carrier));
        others.sort_by_key(|at| self.spent.contains(at));
        if others.is_empty() || !rests(self.patience(Duration::ZERO)) {
            return None;
        }
        let gives_up = || !rests(Duration::ZERO);
        while !gives_up() {
            let (night, book) = (self.night.clone(), Some(self.book));
            let ask = move |it: &Carrier, own: &Secrets| it.standing(own, &night, book, false);
            for (at, answer) in Round::new(via, others.iter().copied(), secrets, &gives_up, ask) {
                if let Some(tip) = answer.ok().filter(|it| self.is_tip(at, it, since.elapsed())) {
                    return Some((at, tip));
                }
                rests(PAUSE).then_some(())?;
            }
        }
        None
    }

    /// How long the carrier gets, if books have lately taken so long to complete. A filer that liars have
    /// held up gives each further carrier less, so that a run of them costs little more than its uploads.
    fn patience(&self, usual: Duration) -> Duration {
        (usual * 3 / 2).max(LEAST) / (1 + self.spent.len() as u32)
    }

    fn is_tip(&self, at: usize, answer: &Standing, waited: Duration) -> bool {
        let State::Running { receipt, is_held, has_queue, wanted, .. } = &answer.state else {
            return false;
        };
        let is_late = waited >= self.patience(Duration::from_millis(wanted.usual_ms.into()));
        receipt.as_ref().is_some_and(|it| it.statement.seat.book == self.book)
            || is_late && !is_held && !has_queue && !self.spent.contains(&at)
    }
}
