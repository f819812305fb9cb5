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
use tidewater_api::filing::{Standing, State, Wanted};
use tidewater_base::{Digest, Secrets};

/// No carrier is doubted sooner, unless others have already failed this filer.
const LEAST: Duration = Duration::from_secs(4);
/// A listener takes one request a second.
const PAUSE: Duration = Duration::from_secs(1);

/// For this long no spare packet goes to a carrier that is behind too. When all are, it would only add to their work.
const PATIENCE_IN_A_CROWD: Duration = Duration::from_secs(90);

/// An upload that a carrier has taken.
#[derive(Clone, Copy)]
pub(super) struct HandedOver {
    /// The carrier's place among the listeners.
    pub carrier: usize,
    pub book: Digest,
    pub since: Instant,
    /// How many had had it in vain by then.
    pub spent: usize,
}

impl HandedOver {
    /// Whether another listener's answer shows that it would be no quicker. Every member checks a spare too.
    pub fn needs_no_spare(&self, waited: Duration, has_queue: bool, wanted: &Wanted) -> bool {
        let is_as_slow = waited < patience(wanted, Duration::ZERO, self.spent);
        (has_queue || is_as_slow) && waited < PATIENCE_IN_A_CROWD
    }
}

/// How long a carrier gets, by what another listener's books have lately taken to complete, and at `least`. A filer that
/// liars have held up gives each further carrier less, so that a run of them costs little more than its uploads.
fn patience(wanted: &Wanted, least: Duration, spent: usize) -> Duration {
    (Duration::from_millis(wanted.usual_ms.into()) * 3 / 2).max(least) / (1 + spent as u32)
}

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
        if others.is_empty() || !rests(patience(&Wanted::default(), LEAST, self.spent.len())) {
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

    fn is_tip(&self, at: usize, answer: &Standing, waited: Duration) -> bool {
        let State::Running { receipt, is_held, has_queue, wanted, .. } = &answer.state else {
            return false;
        };
        let is_late = waited >= patience(wanted, LEAST, self.spent.len());
        receipt.as_ref().is_some_and(|it| it.statement.seat.book == self.book)
            || is_late && !is_held && !has_queue && !self.spent.contains(&at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spare_goes_only_to_a_listener_that_has_been_quicker_or_after_a_long_wait() {
        let upload =
            HandedOver { carrier: 0, book: Digest::default(), since: Instant::now(), spent: 0 };
        let sends_spare = |waited_s, has_queue, usual_s: u32| {
            let wanted = Wanted { usual_ms: 1000 * usual_s, ..Wanted::default() };
            !upload.needs_no_spare(Duration::from_secs(waited_s), has_queue, &wanted)
        };
        assert!(sends_spare(1, false, 0) && sends_spare(16, false, 4));
        assert!(!sends_spare(16, true, 4) && !sends_spare(16, false, 14));
        // A liar may say anything.
        assert!(sends_spare(91, true, 1_000_000));
    }
}
