//! Asks listeners in turn, so that none that hangs holds a filer up.

use super::Carrier;
use std::{
    collections::VecDeque,
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};
use tidewater_base::Secrets;

/// After this long without an answer, the next listener is asked as well, and then twice as many each time.
const STAGGER: Duration = Duration::from_secs(1);

type Question<T> = dyn Fn(&Carrier, &Secrets) -> T + Send + Sync;

/// One question to several listeners. It gives each answer as it comes, with that listener's place.
pub(super) struct Round<'a, T> {
    via: &'a [Carrier],
    secrets: &'a Secrets,
    question: Arc<Question<T>>,
    /// Asked whenever an answer is overdue, and ends the round if it says so.
    gives_up: &'a dyn Fn() -> bool,
    /// How long the first has to itself.
    head_start: Option<Duration>,
    unasked: VecDeque<usize>,
    unanswered: usize,
    outbox: mpsc::Sender<(usize, T)>,
    answers: mpsc::Receiver<(usize, T)>,
}

impl<'a, T> Round<'a, T> {
    /// A round that asks the listeners at these `places` in `via`, and last those that have left a
    /// request unanswered.
    pub fn new(
        via: &'a [Carrier],
        places: impl IntoIterator<Item = usize>,
        secrets: &'a Secrets,
        gives_up: &'a dyn Fn() -> bool,
        question: impl Fn(&Carrier, &Secrets) -> T + Send + Sync + 'static,
    ) -> Self {
        let mut unasked = Vec::from_iter(places);
        unasked.sort_by_cached_key(|at| via[*at].is_silent());
        let (question, unasked, head_start) = (Arc::new(question), unasked.into(), None);
        let (outbox, answers) = mpsc::channel();
        Self {
            via,
            secrets,
            question,
            gives_up,
            head_start,
            unasked,
            unanswered: 0,
            outbox,
            answers,
        }
    }

    /// Asks this one first, and gives it so long before any other.
    pub fn favour(&mut self, first: usize, head_start: Duration) {
        self.unasked.retain(|at| *at != first);
        self.unasked.push_front(first);
        self.head_start = Some(head_start);
    }
}

impl<T: Send + 'static> Iterator for Round<'_, T> {
    type Item = (usize, T);

    fn next(&mut self) -> Option<(usize, T)> {
        let mut more = 1;
        loop {
            for at in self.unasked.drain(..more.min(self.unasked.len())) {
                let (carrier, secrets) = (self.via[at].clone(), self.secrets.clone());
                let (question, answers) = (self.question.clone(), self.outbox.clone());
                // A blocked read cannot be interrupted, so nobody waits for this thread.
                thread::spawn(move || drop(answers.send((at, question(&carrier, &secrets)))));
                self.unanswered += 1;
            }
            if self.unanswered == 0 {
                return None;
            }
            if let Ok(answer) = self.answers.recv_timeout(self.head_start.take().unwrap_or(STAGGER))
            {
                self.unanswered -= 1;
                return Some(answer);
            }
            more = (2 * more).min(self.via.len());
            if self.unasked.is_empty() && (self.gives_up)() {
                return None;
            }
        }
    }
}
