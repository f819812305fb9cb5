//! When a party makes a block, and what goes in it.
//!
//! - A round lasts at least 2n ms, so a party checks at most 500 blocks a second at any size.
//! - A party that has its quorum of blocks lingers for a missing quick author, for a sixth of the
//!   round and at most 60 ms.
//! - A party that is not among the quick spends at most a 25th of its uplink on blocks, but makes
//!   one at least every 1.5 s.
//! - A party that is far behind, and has blocks left to check, makes none of its own.
//! - A party that has been told of a vote to come waits for it.

use super::{Newcomer, Replica};
use crate::quota::Alarm;
use crate::votes::OVERDUE;
use crate::wire::{Body, Hinted, Message, Outbox, others};
use std::ops::RangeInclusive;
use std::time::Duration;
use tidewater_base::{Disk, PartySet};

/// The shortest round is n times this, so that a fast network does not cost a whole core.
const PACE_PER_PARTY: Duration = Duration::from_millis(2);
/// A party that has its quorum lingers for the quick authors for this part of the time that the
/// quorum took, and at most this long. One that it leaves out holds the order up for a whole round.
const LINGER_PART: u32 = 6;
const LONGEST_LINGER: Duration = Duration::from_millis(60);
/// The longest that a block waits for a vote, however often the application announces one.
const LONGEST_AWAIT: Duration = Duration::from_millis(400);
/// How long a party whose disk was behind keeps out of the rounds that it may have signed, since a
/// fork gets it ignored. It cannot wait for ever, because the others may need it.
const CAUTION: Duration = Duration::from_secs(2);

/// About what a block takes of the uplink for each peer, with the transport's parity and headers.
const WIRE_BYTES: u64 = 1200;
/// A party that no round waits for spends at most this part of its uplink on blocks. But it makes one
/// this often, in case it is needed after all.
const THRIFT: u64 = 25;
const LONGEST_REST: Duration = Duration::from_millis(1500);
/// Inputs may gather for this long for each block that the round's quorum lacks, up to the most. On
/// a wide-area network of 100, a block comes every 3 ms.
const SLACK_PER_BLOCK: Duration = Duration::from_micros(600);
/// A nap that gathers nothing costs a second waking. With fewer blocks to come, most would.
const WORTH_A_NAP: usize = 20;
const MOST_SLACK: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct BlockPace {
    /// The least time between its blocks while it is not among the quick.
    rest: Duration,
    /// The round of the last block of ours that we sent.
    pub announced: u64,
    /// Until when its next block waits for a vote.
    pub awaits_vote_until: Option<Duration>,
    /// When it made its last block.
    last_block: Option<Duration>,
    /// Since when its next has been possible.
    possible: Option<Duration>,
    /// The lowest round that this party may sign.
    floor: u64,
    /// The rounds up to this one are avoided for a while.
    avoided: u64,
    avoided_until: Duration,
    /// Rounds are made up to this one even without votes.
    run_until: u64,
    /// And for as long as the last snapshot is of this round. The round of the next cannot be known
    /// ahead: laggards put it off, and it comes as soon as they stop.
    littered_snapshot: Option<u64>,
    /// Since when a round has been wanted, and no quorum of trusted parents has been there.
    stalled: Option<Duration>,
}

impl Replica {
    pub fn fit_uplink(&mut self, bytes_per_second: u64) {
        let per_block = WIRE_BYTES * (self.dag.committee().n as u64 - 1);
        // A block occupies the uplink for `per_block / bytes_per_second`, which is to be one part
        // in `THRIFT` of the time between blocks.
        let micros = 1_000_000 * THRIFT * per_block / bytes_per_second.max(1);
        self.pace.rest = Duration::from_micros(micros).min(LONGEST_REST);
    }

    pub fn await_vote(&mut self, until: Duration) {
        self.pace.awaits_vote_until = Some(until);
    }

    /// Both a new block and a commit wait for the quorum of a round.
    pub fn slack(&self) -> Duration {
        let top = self.dag.top();
        let round = self.dag.newest_round(self.identity.me);
        if self.joining.is_some() || round < top || self.fetcher.is_waiting() {
            return Duration::ZERO;
        }
        let missing = self.dag.committee().quorum().saturating_sub(self.dag.authors(round).len());
        if missing < WORTH_A_NAP {
            return Duration::ZERO;
        }
        (SLACK_PER_BLOCK * missing as u32).min(MOST_SLACK)
    }

    /// Makes one block if it is time to, and says whether it did.
    pub(super) fn propose(
        &mut self,
        alarm: &mut Alarm,
        disk: &mut dyn Disk,
        out: &mut Outbox,
    ) -> bool {
        self.announce(disk, out);
        if self.is_hurrying() {
            self.pace.possible = None;
            return false;
        }
        let is_littered = self.forks.take_litter(&self.config);
        if is_littered {
            // One snapshot prunes all but the last window, which the next pile's snapshot will.
            self.pace.run_until = self.dag.top() + self.config.snapshot_rounds;
            self.pace.littered_snapshot = Some(self.cursor.last_snapshot());
        }
        self.pardon_if_needed(alarm);
        let trusted = self.trusted(alarm.now);
        let Some(round) = self.next_round(trusted) else {
            self.pace.possible = None;
            return false;
        };
        let (parents, wait) = self.baggage.select(&self.dag, round, trusted);
        let since = *self.pace.possible.get_or_insert(alarm.now);
        let waits = [
            Some(since + wait),
            (round <= self.pace.avoided).then_some(self.pace.avoided_until),
            self.pace.awaits_vote_until.map(|until| until.min(since + LONGEST_AWAIT)),
            self.rests_until(),
            self.paced_until(round, since),
        ];
        if let Some(due) = waits.into_iter().flatten().find(|due| alarm.now < *due) {
            alarm.wake_at(due);
            return false;
        }
        self.make_block(alarm.now, disk, round, self.without_own_chain(round, parents), out);
        self.pace.last_block = Some(alarm.now);
        self.pace.possible = None;
        true
    }

    /// A party that the order leaves out drops its own parent, which may be the baggage to blame.
    fn without_own_chain(&self, round: u64, parents: PartySet) -> PartySet {
        let rest = parents & others(&self.identity);
        let is_enough = (self.dag.authors(round - 1) & rest).len() >= self.dag.committee().quorum();
        let is_left_out = self.cursor.has_left_out(self.identity.me, OVERDUE as usize);
        let has_fence = self.newcomer.as_ref().is_some_and(|it| it.carries_fence(&self.cursor));
        if is_left_out && is_enough && !has_fence { rest } else { parents }
    }

    /// The authors to point at.
    fn trusted(&self, now: Duration) -> PartySet {
        let committee = self.identity.committee();
        let mut trusted = committee.all() - self.forks.ignored(now);
        trusted.insert(self.identity.me);
        // Once an honest party has built on forkers' blocks, they are in the history anyway. The
        // quorum without them may never come, as a party that jumps leaves its slot empty.
        let top = self.dag.top();
        let is_under_way = (self.dag.authors(top) & trusted).len() > committee.t();
        let is_open = self.dag.newest_round(self.identity.me) < top;
        if is_under_way && is_open && self.next_round(trusted) < Some(top) {
            return trusted | self.dag.authors(top - 1);
        }
        trusted
    }

    /// Trusts forkers again if a round has long been waiting, and they would complete its quorum.
    fn pardon_if_needed(&mut self, alarm: &mut Alarm) {
        let trusted = self.trusted(alarm.now);
        if self.wanted_rounds().is_empty() || self.next_round(trusted).is_some() {
            self.pace.stalled = None;
            return;
        }
        let stalled = *self.pace.stalled.get_or_insert(alarm.now);
        let pardonable = self.forks.pardonable(alarm, stalled);
        if let Some(round) = self.next_round(trusted | pardonable) {
            self.forks.pardon(pardonable & self.dag.authors(round - 1));
            self.pace.stalled = None;
        }
    }

    /// Says whether this party has just found that it lacks nothing that a quorum reported.
    pub(super) fn finish_joining(&mut self, now: Duration) -> bool {
        let Some(joining) = &self.joining else { return false };
        let me = self.identity.me;
        let is_confirmed = joining.confirmed(&self.dag, me).len() >= self.dag.committee().quorum();
        if !is_confirmed || self.delivery.is_full(&self.config) {
            return false;
        }
        self.pace.floor = self.dag.top();
        if joining.finds_disk_behind(&self.dag, me) {
            self.pace.avoided = self.pace.floor + 1;
            self.pace.avoided_until = now + CAUTION;
        }
        self.newcomer = Some(Newcomer::new(self.pace.floor));
        self.joining = None;
        true
    }

    /// Sends our newest block, be it new or recovered from a peer, after saving its history.
    fn announce(&mut self, disk: &mut dyn Disk, out: &mut Outbox) {
        let me = self.identity.me;
        if self.dag.newest_round(me) > self.pace.announced
            && let Some(block) = self.newest_of(me)
        {
            self.segments.flush(disk, &self.dag);
            self.pace.announced = block.block.body.round;
            out.multicast(others(&self.identity), &Message::Block(block));
        }
    }

    /// Whether something needs a new round.
    fn is_busy(&self) -> bool {
        self.own.need_rounds()
            || self.unordered.need_rounds(&self.dag, &self.cursor, &self.config)
            || self.depot.owes_pledge()
            || self.awaits_earlier_incarnation()
            || self.dag.top() >= self.cursor.next_snapshot(self.dag.committee(), &self.config)
            || self.dag.top() < self.pace.run_until
            || self.pace.littered_snapshot == Some(self.cursor.last_snapshot())
    }

    fn wanted_rounds(&self) -> RangeInclusive<u64> {
        let next = (self.dag.newest_round(self.identity.me) + 1).max(self.dag.horizon());
        next.max(self.pace.floor)..=self.dag.top() + u64::from(self.is_busy())
    }

    fn next_round(&self, trusted: PartySet) -> Option<u64> {
        if self.joining.is_some() || self.delivery.is_application_behind() {
            return None;
        }
        let quorum = self.identity.committee().quorum();
        let is_possible =
            |round: &u64| *round == 1 || (self.dag.authors(round - 1) & trusted).len() >= quorum;
        let mut wanted = self.wanted_rounds();
        let next = *wanted.start();
        let highest = wanted.rfind(is_possible)?;
        // An empty slot takes longer to decide than a slightly late block.
        let fill = highest == next + 1 && is_possible(&next) && next > self.pace.avoided;
        Some(if fill { next } else { highest })
    }

    fn shortest_round(&self) -> Duration {
        PACE_PER_PARTY * self.identity.committee().n as u32
    }

    /// Until when a party that no round waits for spares its narrow uplink.
    fn rests_until(&self) -> Option<Duration> {
        let is_quick = self.cursor.quick().contains(self.identity.me);
        // In an idle log, a newcomer's blocks are what starts each round.
        let is_awaited = is_quick || self.newcomer.is_some();
        let is_resting = self.pace.rest > self.shortest_round() && !is_awaited;
        self.pace.last_block.filter(|_| is_resting).map(|last| last + self.pace.rest)
    }

    /// Until when it keeps the pace and lingers, before a round that became `possible` then.
    fn paced_until(&self, round: u64, possible: Duration) -> Option<Duration> {
        let last = self.pace.last_block?;
        // Of t+1 authors one is honest, and has already waited.
        let is_under_way = self.dag.authors(round).len() > self.identity.committee().t();
        if is_under_way {
            return None;
        }
        let running = self.dag.authors(round.saturating_sub(2));
        let absent = (self.cursor.quick() & running) - self.dag.authors(round - 1);
        let linger = (possible.saturating_sub(last) / LINGER_PART).min(LONGEST_LINGER);
        let lingered = if absent.is_empty() { possible } else { possible + linger };
        Some(lingered.max(last + self.shortest_round()))
    }

    fn make_block(
        &mut self,
        now: Duration,
        disk: &mut dyn Disk,
        round: u64,
        authors: PartySet,
        out: &mut Outbox,
    ) {
        let (lags, parents) = self.dag.references(round, authors);
        let mut newcomer = self.newcomer.as_mut().filter(|_| !self.skips_wait);
        let fence = newcomer.as_mut().is_some_and(|newcomer| newcomer.takes_fence(round));
        let voiding = newcomer.and_then(|newcomer| newcomer.voiding_sequence(&self.cursor));
        let (votes, parcel) = self.own.take(&self.cursor, voiding, &mut self.depot, out);
        let mut body = Body {
            log: self.leaders.log().into(),
            author: self.identity.me,
            round,
            lags,
            tardy: self.dag.tardy(round - 1, authors),
            parents,
            share: self.leaders.share(round),
            votes,
            parcel,
            lacks: Vec::new(),
            pledges: Vec::new(),
            postpones: self.pleas.is_heeding(now),
            fence,
        };
        self.depot.pledge(disk, &self.dag, &mut body);
        tracing::debug!(
            round,
            late = body.tardy.len(),
            votes = body.votes.len(),
            parcel = body.parcel.map(|label| label.weight),
            lacks = body.lacks.len(),
            is_pulling = self.fetcher.is_waiting(),
            "made a block"
        );
        let digest = body.digest();
        self.own.sent(round, digest, &body.votes);
        let place =
            self.insert(digest, Hinted { block: body.sign(&self.identity), hints: [].into() });
        self.segments.note(place);
    }
}
