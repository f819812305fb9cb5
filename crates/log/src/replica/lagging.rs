//! What a party does while it is far behind.
//!
//! One that waits for the network asks the others to put off their next snapshot. Otherwise each new
//! one could take away what it is fetching.
//!
//! One that cannot check blocks as fast as they come is *overworked*. It lets the snapshots come, and
//! skips to each. It goes on checking in between, since the log may fall idle, or need it for a quorum.
//!
//! Blocks of either would be too old to be ordered. So its votes go as parcels, which need no block of
//! their author's, and its peers tell it which they have ordered.
//!
//! Liars gain nothing by this. How far the log has got, that a parcel is ordered, and a snapshot each take
//! the word of t+1. No party waits for a laggard.

use super::Replica;
use crate::order::WINDOW;
use crate::parcel::Label;
use crate::votes::OVERDUE;
use crate::wire::{Message, Outbox, others};
use std::time::Duration;
use tidewater_base::Committee;

/// A party that lags by more would be left behind by a snapshot, which keeps only this many rounds.
const FAR_BEHIND: u64 = WINDOW;
/// How often a laggard repeats its plea, and how long one is heeded.
const REPEAT: Duration = Duration::from_secs(2);
const HEEDED: Duration = Duration::from_secs(10);
/// The rounds' worth of new blocks that one turn checks.
const ROUNDS_PER_TURN: usize = 2;
/// The strain from which a party is overworked, and the most that counts.
const OVERWORK: Duration = Duration::from_secs(1);
const MOST_STRAIN: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Pleas {
    next_own: Duration,
    heeded_until: Duration,
    /// Since when this party has been fetching a snapshot.
    fetching_since: Option<Duration>,
}

impl Pleas {
    pub fn hear(&mut self, now: Duration) {
        self.heeded_until = now + HEEDED;
    }

    pub fn is_heeding(&self, now: Duration) -> bool {
        now < self.heeded_until
    }
}

/// Limits the blocks that one turn checks, and notes for how long that leaves some over.
pub struct Effort {
    per_turn: usize,
    /// The blocks since the last turn began. Forks and late blocks do not count, or liars could keep a
    /// party busy that gets no further.
    blocks: usize,
    /// The recent time with blocks left over, less that without.
    strain: Duration,
    noted: Duration,
}

impl Effort {
    pub fn new(committee: Committee) -> Self {
        let per_turn = ROUNDS_PER_TURN * committee.n;
        Self { per_turn, blocks: 0, strain: Duration::ZERO, noted: Duration::ZERO }
    }

    pub fn begin_turn(&mut self, now: Duration) {
        self.note_time(now);
        self.blocks = 0;
    }

    pub fn note_time(&mut self, now: Duration) {
        let span = now.saturating_sub(std::mem::replace(&mut self.noted, now));
        self.strain = if self.is_spent() {
            MOST_STRAIN.min(self.strain + span)
        } else {
            self.strain.saturating_sub(span)
        };
    }

    pub fn note_block(&mut self) {
        self.blocks += 1;
    }

    /// Whether further blocks must wait for the next turn.
    pub fn is_spent(&self) -> bool {
        self.blocks >= self.per_turn
    }

    fn is_overworked(&self) -> bool {
        self.strain >= OVERWORK
    }
}

impl Replica {
    /// How many rounds are yet to be taken in or delivered, of those that an honest peer has reached.
    pub(super) fn lag(&self) -> u64 {
        let done = self.delivery.round(self.cursor.round).min(self.dag.top());
        self.sprint.front().saturating_sub(done)
    }

    /// Whether a block that this party made now would be overdue before anyone had it.
    fn is_out_of_date(&self) -> bool {
        self.dag.top() + OVERDUE <= self.sprint.front()
    }

    /// Whether it had better go on checking than make a block. A newcomer needs blocks of its own to
    /// catch up, so it makes them once it seems that it will never be level.
    pub(super) fn is_hurrying(&self) -> bool {
        let must_sign = self.newcomer.is_some() && self.effort.is_overworked();
        self.effort.is_spent() && self.is_out_of_date() && !must_sign
    }

    /// Has the new votes go as a parcel, if no block would get them ordered soon.
    pub(super) fn send_votes_ahead(&mut self, out: &mut Outbox) {
        if self.joining.is_none()
            && (self.delivery.is_application_behind() || self.is_out_of_date())
        {
            self.own.send_ahead(self.sprint.front(), &self.cursor, &mut self.depot, out);
        }
    }

    /// Tells the author of a parcel that it is ordered, if that author is far behind.
    pub(super) fn tell_laggard(&self, label: &Label, out: &mut Outbox) {
        let is_behind = self.dag.newest_round(label.author) + OVERDUE <= self.dag.top();
        if is_behind && label.author != self.identity.me {
            out.send(label.author, &Message::Ordered(*label));
        }
    }

    /// Asks the peers to put off their next snapshot, if that helps and it has not just done so. It sets no
    /// timer: while the log runs there are turns, and an idle one makes no snapshots.
    pub(super) fn plead_if_needed(&mut self, now: Duration, out: &mut Outbox) {
        let since = self.pleas.fetching_since.unwrap_or(now);
        self.pleas.fetching_since = self.snapshots.is_fetching().then_some(since);
        let would_help = if self.effort.is_spent() || self.effort.is_overworked() {
            self.snapshots.is_fetching() && since + REPEAT <= now
        } else {
            self.snapshots.is_fetching() || self.lag() > FAR_BEHIND
        };
        if would_help && self.pleas.next_own <= now {
            self.pleas.next_own = now + REPEAT;
            out.multicast(others(&self.identity), &Message::Behind);
        }
    }
}
