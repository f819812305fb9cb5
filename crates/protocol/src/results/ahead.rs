//! Who may sign an outcome ahead of the log, and who may vote to abandon its session.
//!
//! No party may do both, or one place could get two verdicts. These are the rules.
//!
//! 1. A party *keeps* a [warrant](super::warrant) once it has saved that and its outcome.
//! 2. It signs ahead only while it keeps one, and has not *stood down*.
//! 3. It stands down when it votes to abandon, when it answers a poll, and at a start for every session
//!    that is sealed by then. So it need not remember the first two.
//! 4. While it keeps a warrant it neither votes to abandon nor answers a poll.
//! 5. After a start it *polls* for each such session, since it may have lost a warrant with its disk.
//!    That ends when it keeps one, or when it and those that have answered are a quorum. Until then it
//!    has not caught up, and casts no vote to abandon.
//!
//! All of that ends when the ledger chooses, or drops the session. The argument is in the manual's page on the protocol,
//! and `tests/models/verdicts.py` searches every order of events.

use super::warrant::Warrant;
use crate::{
    Ledger,
    context::{
        cx::{Cx, Timer},
        waits::Wait,
    },
    ledger::Session,
    session::Request,
};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Digest, Disk, PartySet, Table};

/// The warrants that this party keeps, by place in the delivery order.
const WARRANTS: Table<u64, Warrant> = Table::public("warrants", 1);

/// What binds this party in the sessions that are undecided, by their places.
pub(super) struct Ahead {
    warrants: BTreeMap<u64, Warrant>,
    stood_down: BTreeSet<u64>,
    polls: BTreeMap<u64, Poll>,
}

#[derive(Default)]
struct Poll {
    patience: Timer,
    /// The peers that have stood down without a warrant.
    answered: PartySet,
}

impl Ahead {
    pub fn load(disk: &mut dyn Disk) -> Self {
        let places = WARRANTS.keys(disk).into_iter();
        let warrants = places.filter_map(|place| Some((place, WARRANTS.get(disk, &place)?)));
        Self { warrants: warrants.collect(), stood_down: BTreeSet::new(), polls: BTreeMap::new() }
    }

    /// Takes note that the party has caught up with the log. This ledger has every seal that an earlier process saw.
    pub fn start(&mut self, ledger: &Ledger) {
        let undecided = ledger.sessions.values().filter(|session| session.is_undecided());
        for place in undecided.filter_map(Session::sequence) {
            self.stood_down.insert(place);
            if !self.warrants.contains_key(&place) {
                self.polls.entry(place).or_default();
            }
        }
    }

    /// Forgets the sessions that the ledger has decided, and polls for the others.
    pub fn advance(&mut self, cx: &mut Cx) {
        let ledger = cx.ledger;
        for (place, _) in self.warrants.extract_if(.., |place, _| !is_undecided(ledger, *place)) {
            WARRANTS.remove(cx.disk, &place);
        }
        self.stood_down.retain(|place| is_undecided(ledger, *place));
        self.polls.retain(|place, poll| is_undecided(ledger, *place) && !poll.advance(cx, *place));
    }

    pub fn is_polling(&self) -> bool {
        !self.polls.is_empty()
    }

    /// The warrant that this party keeps for a place.
    pub fn warrant(&self, place: u64) -> Option<&Warrant> {
        self.warrants.get(&place)
    }

    /// Keeps a warrant whose outcome is saved.
    pub fn keep(&mut self, disk: &mut dyn Disk, place: u64, warrant: &Warrant) {
        self.warrants.entry(place).or_insert_with(|| {
            WARRANTS.put(disk, &place, warrant);
            warrant.clone()
        });
        self.polls.remove(&place);
    }

    /// The outcome that this party may sign at a place, ahead of the log.
    pub fn signable(&self, place: u64) -> Option<Digest> {
        let warrant = self.warrant(place).filter(|_| !self.stood_down.contains(&place))?;
        Some(warrant.statement.outcome)
    }

    /// Stands down and says so, unless this party keeps a warrant. It cannot before it has seen the seal,
    /// as a start would then undo that.
    pub fn stand_down(&mut self, ledger: &Ledger, place: u64) -> bool {
        let is_free = is_undecided(ledger, place) && self.warrant(place).is_none();
        self.stood_down.extend(is_free.then_some(place));
        is_free
    }

    /// Stands down for a vote to abandon, and says whether that may be cast.
    pub fn permit_abandonment(&mut self, ledger: &Ledger, place: u64) -> bool {
        !self.polls.contains_key(&place) && self.stand_down(ledger, place)
    }
}

impl Poll {
    /// Asks the peers, and says whether enough have answered.
    fn advance(&mut self, cx: &mut Cx, place: u64) -> bool {
        if cx.after(&mut self.patience, cx.wait(Wait::Undecided)) {
            let answers = cx.gather(Request::Poll(place), cx.others(), 0);
            self.answered = self.answered | answers.iter().map(|(peer, _)| *peer).collect();
        }
        let is_over = self.answered.len() + 1 >= cx.committee.quorum();
        if is_over {
            // A vote to abandon may have waited for this.
            cx.again();
        }
        is_over
    }
}

fn is_undecided(ledger: &Ledger, place: u64) -> bool {
    ledger.session_at(place).is_some_and(Session::is_undecided)
}

#[cfg(test)]
tidewater_golden::pin!(table(WARRANTS));
