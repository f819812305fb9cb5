//! What the threads show of themselves.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tidewater_base::{DiskError, Party, PartySet, Roster};
use tidewater_log::Status;
use tidewater_net::Network;

/// The log's status after its last turn.
#[derive(Clone, Default)]
pub(crate) struct LogView {
    pub status: Status,
    /// Since when it has been waiting for peers without reaching a new round.
    pub waiting_since: Option<Instant>,
    /// Since when it has been far behind its peers.
    lagging_since: Option<Instant>,
}

/// A log that is this many rounds behind its peers for this long is not caught up. Fewer may be
/// waiting for the coin, and on a fast network so many pass in a moment's pause.
const FAR_BEHIND: u64 = 32;
const LASTING: Duration = Duration::from_secs(3);
/// It is level again at this lag. One that has only skipped to a snapshot is further behind.
const LEVEL: u64 = 16;

impl LogView {
    pub fn advance(&mut self, status: Status) {
        let moved = status.founded != self.status.founded || status.round != self.status.round;
        let since = self.waiting_since.filter(|_| !moved).unwrap_or_else(Instant::now);
        self.waiting_since = (!status.waiting_for.is_empty()).then_some(since);
        let since = self.lagging_since.unwrap_or_else(Instant::now);
        let most = if self.lagging_since.is_some() { LEVEL } else { FAR_BEHIND };
        self.lagging_since = (status.lag > most).then_some(since);
        self.status = status;
    }

    /// How long the log has been far behind, if that has lasted.
    pub fn lagging_for(&self, now: Instant) -> Option<Duration> {
        Some(now.saturating_duration_since(self.lagging_since?)).filter(|span| *span >= LASTING)
    }
}

/// What operators see of a candidate.
pub(crate) struct CandidateView {
    pub roster: Arc<Roster>,
    pub me: Party,
    pub network: Network,
    pub waiting_for: Mutex<PartySet>,
}

impl CandidateView {
    /// The members of the new roster that its founding has not heard enough from.
    pub fn waiting_for(&self) -> PartySet {
        *self.waiting_for.lock().expect("the view's lock is not poisoned")
    }

    /// The members of the new roster that do not run. One that keeps its card follows by itself, so
    /// its present link counts too.
    pub fn absent(&self, present: &Roster, links: &Network) -> PartySet {
        let old = present.cards().iter().zip(links.peers());
        let running = Vec::from_iter(old.filter(|(_, link)| link.up).map(|(card, _)| card));
        let new = self.roster.cards().iter().zip(self.network.peers()).enumerate();
        let absent = new.filter(|(_, (card, link))| !link.up && !running.contains(card));
        absent.map(|(party, _)| party).filter(|party| *party != self.me).collect()
    }
}

/// Where a loop's time goes.
#[derive(Default)]
pub(crate) struct TurnMeter {
    turns: AtomicU64,
    compute_us: AtomicU64,
    commit_us: AtomicU64,
}

impl TurnMeter {
    /// Commits a turn whose first input came at `began`.
    pub fn commit(
        &self,
        began: Instant,
        commit: impl FnOnce() -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        let computed = Instant::now();
        commit()?;
        self.turns.fetch_add(1, Relaxed);
        self.compute_us.fetch_add((computed - began).as_micros() as u64, Relaxed);
        self.commit_us.fetch_add(computed.elapsed().as_micros() as u64, Relaxed);
        Ok(())
    }

    pub fn turns(&self) -> u64 {
        self.turns.load(Relaxed)
    }

    pub fn computing(&self) -> Duration {
        Duration::from_micros(self.compute_us.load(Relaxed))
    }

    pub fn committing(&self) -> Duration {
        Duration::from_micros(self.commit_us.load(Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_lags_once_it_has_been_far_behind_for_a_while_although_it_moves() {
        let mut view = LogView::default();
        let mut lags_later = |round, lag| {
            view.advance(Status { round, lag, ..Status::default() });
            [Duration::ZERO, LASTING].map(|wait| view.lagging_for(Instant::now() + wait).is_some())
        };
        assert_eq!(lags_later(1, 150), [false, true]);
        assert_eq!(lags_later(2, 200), [false, true]);
        assert_eq!(lags_later(2, 21), [false, true], "it has only skipped to a snapshot");
        assert_eq!(lags_later(3, 12), [false, false]);
        assert_eq!(lags_later(4, 21), [false, false]);
    }
}
