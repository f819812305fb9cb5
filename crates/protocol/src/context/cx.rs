//! What every task is handed on a turn.

use super::{asking::Asking, chores::ChoreResult, reputation::Reputation, view::View, waits::Wait};
use crate::{
    Chore, ChoreKind, Clock, Halt, Ledger, Limits, Links, Motion, Offence, Receipt, Refusal, Reply,
    Request, Topic, Vote,
    decisions::{self, Outbox, OwnDecisions},
    ledger::{Dealing, Session},
};
use bytes::Bytes;
use serde::Serialize;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque, btree_map::Entry},
    time::Duration,
};
use tidewater_base::{Committee, Digest, Disk, Entropy, Identity, Party, PartySet, Seed};

/// The votes on books that may be on their way while the ration is short. With what the log charges for
/// each vote, that is less than the rounds of their trip give back.
pub(crate) const TRICKLE_BYTES: usize = 1 << 10;

/// A party's outputs in the making, and its knowledge of its peers.
pub(crate) struct Io {
    pub asking: Asking,
    /// The memory in which it may work on documents.
    pub headroom: crate::Headroom,
    pub reputation: Reputation,
    pub rest: super::rest::Rest,
    /// The parties with a live link, and this one.
    pub reachable: PartySet,
    /// If this party has left, it and those that give it nothing, as they have left too.
    pub leavers: PartySet,
    /// When those with a link last became fewer than a quorum.
    pub quorum_lost: Duration,
    /// When those last came to be a quorum.
    pub quorum_back: Duration,
    /// The bank's decisions that the ledger has yet to take.
    pub outbox: Outbox,
    /// Votes that have been cast and not yet seen in the log, and when.
    pub unordered: BTreeMap<Bytes, Duration>,
    /// How long this party's votes have lately taken to be ordered.
    pub log_delay: Duration,
    /// How long the last few took.
    pub trips: VecDeque<Duration>,
    /// How much of its ration of the log this party has used, in percent.
    pub ration_used: u8,
    /// The votes on books that it has cast while that was half or more.
    trickle: Vec<Bytes>,
    /// The peer that last served a document.
    pub source: Option<Party>,
    /// Whether it has all the records that a quorum had stored when it started.
    pub has_records: bool,
    /// The pending inputs whose banks' records have yet to come. They get no ack.
    pub unrecorded: BTreeSet<Digest>,
    /// This bank's receipts that have yet to be made records.
    pub new_receipts: Vec<Receipt>,
    /// The staged release, if it is known to need no [gate](crate::membership::Obstacle).
    pub ungated: Option<tidewater_base::Manifest>,
    /// Only for liars: figures need not keep their bounds. Nothing sets it without the feature `hooks`.
    pub deals_unchecked: bool,
    /// Whether the bank's policy lets its book go to a job.
    pub may_deal_book: Box<dyn Fn(&tidewater_program::Job) -> bool + Send + Sync>,
    pub votes: Vec<Vote>,
    /// How long the log's next block should wait for a further vote.
    pub awaits_vote: Option<Duration>,
    pub chores: Vec<Chore>,
    pub effort: Effort,
    pub wake: Option<Duration>,
    /// Once set, nothing more leaves this party.
    pub halt: Option<Halt>,
}

/// What a turn may still [spend on stock](super::effort).
#[derive(Default)]
pub(crate) struct Effort {
    /// The bytes of candidates that further steps may work on, if those are bounded.
    pub(super) left: Option<usize>,
    /// Whether a step has been put off since those were allowed.
    pub has_put_off: bool,
    /// When the chores that are under way for this bank's long book are late.
    pub book_due: Option<Duration>,
}

pub(crate) struct Cx<'a> {
    pub clock: Clock,
    pub identity: &'a Identity,
    pub me: Party,
    pub committee: Committee,
    pub limits: &'a Limits,
    pub ledger: &'a Ledger,
    pub links: &'a Links,
    /// Counts the turns that were `changed`, from 1. It serves a task that does not run on each.
    pub epoch: u64,
    /// Whether the ledger may have changed since the last turn.
    pub changed: bool,
    /// Whether this turn should also look over what is long decided. One such turn follows every
    /// change, and it counts as changed too.
    pub thorough: bool,
    pub entropy: &'a Entropy,
    pub disk: &'a mut dyn Disk,
    pub io: &'a mut Io,
}

/// A deadline that is set when it is first looked at.
#[derive(Clone, Copy, Default)]
pub(crate) struct Timer(Option<Duration>);

impl Io {
    /// Whether this party has left the roster, and only fetches what is its own.
    pub fn has_left(&self) -> bool {
        !self.leavers.is_empty()
    }

    /// Takes note of how long one of this party's votes took to be ordered.
    pub fn note_trip(&mut self, trip: Duration, grace: Duration) {
        const KEPT: usize = 16;
        // One outage says little about the trips that follow, so it little more than doubles.
        self.log_delay = trip.min(self.log_delay * 2 + grace);
        self.trips.push_front(trip);
        self.trips.truncate(KEPT);
    }

    pub fn new(
        identity: &Identity,
        limits: &Limits,
        entropy: &Entropy,
        disk: &mut dyn Disk,
    ) -> Self {
        let committee = identity.committee();
        // 56 random bits, so that counting on from them never overflows.
        let [a, b, c, d, e, f, g, ..] = entropy.seed("tidewater 1 first ticket", &()).expose();
        Self {
            asking: Asking::new(u64::from_le_bytes([a, b, c, d, e, f, g, 0])),
            headroom: Default::default(),
            reputation: Reputation::load(disk, committee.n),
            rest: Default::default(),
            reachable: one(identity.me),
            leavers: PartySet::default(),
            quorum_lost: Duration::ZERO,
            quorum_back: Duration::ZERO,
            outbox: Outbox::load(disk, identity),
            unordered: BTreeMap::new(),
            log_delay: limits.tuning.grace,
            trips: VecDeque::new(),
            ration_used: 0,
            trickle: Vec::new(),
            source: None,
            has_records: false,
            unrecorded: BTreeSet::new(),
            new_receipts: Vec::new(),
            ungated: None,
            deals_unchecked: false,
            may_deal_book: Box::new(|_| true),
            votes: Vec::new(),
            awaits_vote: None,
            chores: Vec::new(),
            effort: Default::default(),
            wake: None,
            halt: None,
        }
    }
}

impl<'a> Cx<'a> {
    /// The sessions that do not [rest](super::rest).
    pub fn awake(&self) -> std::vec::IntoIter<&'a Session> {
        self.io.rest.awake(self.ledger).into_iter()
    }

    pub fn now(&self) -> Duration {
        self.clock.now
    }

    pub fn wait(&self, wait: Wait) -> Duration {
        wait.length(self.limits.tuning.grace)
    }

    pub fn view(&mut self) -> View<'_> {
        let Self { identity, me, committee, limits, ledger, .. } = *self;
        View { identity, me, committee, limits, ledger, disk: self.disk, paid: false }
    }

    pub fn others(&self) -> PartySet {
        self.committee.all() - one(self.me) - self.io.leavers
    }

    pub fn wake_at(&mut self, when: Duration) {
        self.io.wake = Some(self.io.wake.map_or(when, |other| other.min(when)));
    }

    /// Stops the engine. Nothing from this turn or any later one is sent.
    pub fn halt(&mut self, why: Halt) {
        self.io.halt.get_or_insert(why);
    }

    pub fn again(&mut self) {
        self.wake_at(self.now());
    }

    /// Whether `wait` has passed since the first call with this timer.
    ///
    /// That call starts the timer. So this stands last in a condition: what comes before it says from
    /// when the wait runs.
    pub fn after(&mut self, timer: &mut Timer, wait: Duration) -> bool {
        let deadline = *timer.0.get_or_insert(self.now() + wait);
        if deadline > self.now() {
            self.wake_at(deadline);
        }
        deadline <= self.now()
    }

    /// Hands `work` to the driver. There will be a turn when it is done.
    pub fn chore<T: Send + 'static>(
        &mut self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> ChoreResult<T> {
        self.chore_of(ChoreKind::Own, work)
    }

    /// [`Cx::chore`] for any kind.
    pub fn chore_of<T: Send + 'static>(
        &mut self,
        kind: ChoreKind,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> ChoreResult<T> {
        let (chore, awaited) = Chore::new(kind, work);
        self.io.chores.push(chore);
        awaited
    }

    /// Casts a vote, unless it is already on its way. Call it for as long as the ledger lacks it.
    pub fn vote(&mut self, vote: impl Into<Vote>) {
        let vote = vote.into();
        if let Entry::Vacant(entry) = self.io.unordered.entry(vote.encode()) {
            entry.insert(self.clock.now);
            self.io.votes.push(vote);
        }
    }

    /// The bank's decisions.
    pub fn decisions(&self) -> OwnDecisions {
        self.io.outbox.own(self.ledger)
    }

    /// Posts a decision, which is cast until the ledger takes or refuses it.
    pub fn decide(&mut self, command: decisions::Command) -> Result<Reply, Refusal> {
        self.io.outbox.command(self.disk, self.ledger, command)
    }

    pub fn motion(&mut self, session: &Session, motion: impl Into<Motion>) {
        self.vote(Vote::In(session.id, motion.into()));
    }

    /// [`Cx::motion`] about a dealing, which may be a filer's book.
    pub fn motion_on(&mut self, session: &Session, dealing: &Dealing, motion: impl Into<Motion>) {
        if dealing.is_book() {
            self.motion_on_book(session, motion);
        } else {
            self.motion(session, motion);
        }
    }

    /// Any number of filers can cause votes on books, so those leave half of this party's ration of
    /// the log to the stock and the seal. Past that they go a few at a time. They must not stop: only
    /// rounds refill the ration, and only votes make rounds.
    pub fn motion_on_book(&mut self, session: &Session, motion: impl Into<Motion>) {
        let vote = Vote::In(session.id, motion.into());
        if self.io.ration_used >= 50 {
            let Io { trickle, unordered, .. } = &mut *self.io;
            trickle.retain(|cast| unordered.contains_key(cast));
            if trickle.iter().map(Bytes::len).sum::<usize>() >= TRICKLE_BYTES {
                return;
            }
            let encoded = vote.encode();
            trickle.extend((!unordered.contains_key(&encoded)).then_some(encoded));
        }
        self.vote(vote);
    }

    /// Whether this vote left on an earlier turn, and is still on its way. If it is only about to
    /// leave, there will be another turn.
    pub fn has_cast(&mut self, session: &Session, motion: impl Into<Motion>) -> bool {
        let vote = Vote::In(session.id, motion.into()).encode();
        let is_new = self.io.votes.iter().any(|new| new.encode() == vote);
        if is_new {
            self.again();
        }
        !is_new && self.io.unordered.contains_key(&vote)
    }

    /// Keeps asking `peers`, and returns the answers that have come since the last call.
    pub fn gather(
        &mut self,
        request: impl Into<Request>,
        peers: PartySet,
        max_len: usize,
    ) -> Vec<(Party, Bytes)> {
        std::mem::take(self.io.asking.want(request.into(), peers, max_len))
    }

    /// [`Cx::gather`] within a session.
    pub fn gather_in(
        &mut self,
        session: &Session,
        topic: impl Into<Topic>,
        peers: PartySet,
        max_len: usize,
    ) -> Vec<(Party, Bytes)> {
        self.gather(Request::In(session.id, topic.into()), peers, max_len)
    }

    /// [`Cx::gather_in`] from one peer. It leaves other peers' answers to whoever fetches the same from them.
    pub fn fetch(
        &mut self,
        session: &Session,
        topic: impl Into<Topic>,
        peer: Party,
        max_len: usize,
    ) -> Option<Bytes> {
        let request = Request::In(session.id, topic.into());
        let arrived = self.io.asking.want(request, one(peer), max_len);
        arrived.extract_if(.., |(from, _)| *from == peer).last().map(|(_, bytes)| bytes)
    }

    pub fn accuse(&mut self, party: Party, offence: Offence, evidence: std::fmt::Arguments) {
        self.io.reputation.accuse(self.disk, party, offence, evidence);
    }

    /// Randomness that no peer knows, and that no other incarnation of this party shares.
    pub fn fresh<T: Serialize>(&self, domain: &'static str, context: &T) -> Seed {
        self.entropy.seed(domain, context)
    }

    /// A private lottery ticket for each party.
    pub fn lottery<T: Serialize>(&self, context: &T) -> Vec<u8> {
        let mut tickets = vec![0; self.committee.n];
        Digest::hasher("tidewater 1 lottery")
            .update(&self.fresh("tidewater 1 lottery seed", context).expose())
            .finalize_xof()
            .fill(&mut tickets);
        tickets
    }
}

pub(crate) fn one(party: Party) -> PartySet {
    [party].into_iter().collect()
}
