//! A party: it takes in blocks, makes its own, and orders them.

mod joining;
mod lagging;
mod propose;
mod receive;
mod unordered;

use crate::baggage::Baggage;
use crate::coin::Leaders;
use crate::dag::{Dag, DagPlace};
use crate::delivery::{CommitDelivery, Expected};
use crate::depot::Depot;
use crate::fetch::{Fetcher, UnreadAnswer};
use crate::forks::Forks;
use crate::order::{Cursor, WINDOW, horizon_after};
use crate::parcel::MAX_WEIGHT;
use crate::quota::Alarm;
use crate::rule::{Question, REACH, Rule};
use crate::snapshot::{Snapshot, Snapshots};
use crate::sprint::Sprint;
use crate::store::{STUMPS, Segments};
use crate::unread::UnreadBlocks;
use crate::votes::OwnVotes;
use crate::wire::{Hinted, Message, Outbox};
use crate::{Config, Event, Rations, Status};
use bytes::Bytes;
use joining::{Joining, Newcomer};
use lagging::{Effort, Pleas};
use propose::BlockPace;
use std::time::Duration;
use tidewater_base::{Digest, Disk, Identity, Party, PartySet};
use unordered::Unordered;

pub struct Replica {
    identity: Identity,
    config: Config,
    leaders: Leaders,
    dag: Dag,
    segments: Segments,
    rule: Rule,
    cursor: Cursor,
    delivery: CommitDelivery,
    unordered: Unordered,
    own: OwnVotes,
    depot: Depot,
    fetcher: Fetcher,
    sprint: Sprint,
    unread: UnreadBlocks,
    answer: Option<UnreadAnswer>,
    effort: Effort,
    pleas: Pleas,
    forks: Forks,
    baggage: Baggage,
    snapshots: Snapshots,
    joining: Option<Joining>,
    newcomer: Option<Newcomer>,
    pace: BlockPace,
    /// As the application last heard of them.
    rations: Rations,
    events: Vec<Event>,
    pub skips_wait: bool,
}

impl Replica {
    /// Starts from the snapshot and blocks on the disk, if any.
    pub fn new(
        identity: Identity,
        config: Config,
        leaders: Leaders,
        entropy: Digest,
        disk: &mut dyn Disk,
    ) -> Self {
        let committee = identity.committee();
        let log = leaders.log();
        let snapshot = Snapshot::load(disk, log);
        let (cursor, events) = match snapshot.as_ref().and_then(Snapshot::contents) {
            Some((cursor @ Cursor { index, .. }, state)) => {
                (cursor, vec![Event::Restore { index, state }])
            }
            None => (Cursor::new(committee), Vec::new()),
        };
        let stumps = STUMPS.get(disk, &log).unwrap_or_default();
        let mut replica = Self {
            dag: Dag::new(committee, horizon_after(cursor.round), stumps),
            segments: Segments::default(),
            rule: Rule::default(),
            delivery: CommitDelivery::new(committee.n),
            unordered: Unordered::new(committee),
            own: OwnVotes::new(identity.clone(), config.clone()),
            depot: Depot::new(log, committee, config.clone()),
            fetcher: Fetcher::new(committee.n, config.clone(), entropy),
            sprint: Sprint::new(committee, config.clone(), entropy),
            unread: UnreadBlocks::new(committee.n, config.unread_bytes),
            answer: None,
            effort: Effort::new(committee),
            pleas: Pleas::default(),
            forks: Forks::new(committee, &config),
            baggage: Baggage::default(),
            snapshots: Snapshots::new(identity.clone(), log, snapshot),
            joining: None,
            newcomer: None,
            pace: BlockPace::default(),
            rations: Rations::default(),
            identity,
            config,
            leaders,
            cursor,
            events,
            skips_wait: false,
        };
        replica.segments = Segments::open(disk, log, |hinted| replica.reload(hinted));
        replica.depot.load(disk, replica.dag.top());
        let me = replica.identity.me;
        replica.joining = Some(Joining::new(entropy, &replica.dag, me));
        replica.pace.announced = replica.dag.newest_round(me);
        replica
    }

    /// A block that an unreadable segment leaves without parents is dropped. The disk then refuses
    /// to commit, so nothing comes of it.
    fn reload(&mut self, hinted: Hinted) {
        let body = &hinted.block.body;
        if body.round >= self.dag.horizon() && self.dag.resolve(&hinted).is_ok() {
            if self.dag.first(body.round, body.author).is_some() {
                self.forks.recall(body.author);
            }
            self.insert(body.digest(), hinted);
        }
    }

    fn insert(&mut self, digest: Digest, hinted: Hinted) -> DagPlace {
        let place = self.dag.insert(digest, hinted);
        self.unordered.add(&self.dag, &self.cursor, place);
        self.baggage.add(&self.dag, place, self.identity.me);
        place
    }

    pub fn submit(&mut self, vote: Bytes) {
        self.own.submit(vote);
        self.pace.awaits_vote_until = None;
    }

    pub fn take_snapshot(&mut self, index: u64, state: &Bytes, out: &mut Outbox) {
        self.delivery.answered(index);
        self.snapshots.draft(index, state, self.config.chunk_bytes, out);
    }

    /// Repeats all that these peers may have missed.
    pub fn greet(&mut self, to: PartySet, out: &mut Outbox) {
        if let Some(joining) = &self.joining {
            out.multicast(to, &Message::Hello(joining.nonce()));
        }
        self.snapshots.greet(to, out);
        self.own.greet(to, out);
        if let Some(block) = self.newest_of(self.identity.me) {
            out.multicast(to, &Message::Block(block));
        }
        for peer in to.iter() {
            self.fetcher.relink(peer);
            self.sprint.relink(peer);
            self.delivery.relink(peer);
        }
    }

    /// The most that a greeting takes, in bytes.
    pub fn greeting_cost(&self) -> usize {
        (self.own.in_flight() + 1) * MAX_WEIGHT
    }

    fn newest_of(&self, author: Party) -> Option<Box<Hinted>> {
        Some(Box::new(self.dag.export(self.dag.newest(author)?, self.forks.authors(), 0)))
    }

    pub fn turn(&mut self, alarm: &mut Alarm, disk: &mut dyn Disk, out: &mut Outbox) -> Vec<Event> {
        self.effort.begin_turn(alarm.now);
        loop {
            self.adopt_waiting_blocks(alarm.now, out);
            self.order(disk, out);
            self.own.chase(&self.cursor, &mut self.depot, out);
            self.send_votes_ahead(out);
            let has_moved = self.move_on(alarm, disk, out);
            if !has_moved {
                break;
            }
        }
        for expected in self.unordered.take_likely() {
            self.delivery.expect(&mut self.depot, expected);
        }
        self.report_rations();
        self.delivery.ask(alarm, &self.identity, &self.config, out);
        self.plead_if_needed(alarm.now, out);
        self.ask_for_blocks(alarm, out);
        std::mem::take(&mut self.events)
    }

    /// Asks for the blocks that are missing, unless they may be among those that this turn has left over.
    fn ask_for_blocks(&mut self, alarm: &mut Alarm, out: &mut Outbox) {
        if self.effort.is_spent() {
            alarm.wake_at(alarm.now + Duration::from_nanos(1));
        } else {
            self.fetcher.pull(alarm, &self.dag, self.forks.authors(), out);
        }
        if !self.snapshots.is_fetching() && !self.unread.begins_by(self.dag.top() + 1) {
            self.sprint.ask(alarm, &self.dag, self.forks.authors(), out);
        }
    }

    /// Moves onto a snapshot, or else finishes joining, or else makes a block. Says whether it did
    /// any of them, after which more may be ready to order.
    fn move_on(&mut self, alarm: &mut Alarm, disk: &mut dyn Disk, out: &mut Outbox) -> bool {
        let has_rebased = self.rebase(alarm, disk, out);
        if has_rebased {
            return true;
        }
        let has_joined = self.finish_joining(alarm.now);
        if has_joined {
            return true;
        }
        self.propose(alarm, disk, out)
    }

    /// Orders every round that is decided, and delivers every commit that is whole.
    fn order(&mut self, disk: &mut dyn Disk, out: &mut Outbox) {
        loop {
            while let Some(commit) = self.delivery.pop(disk, &mut self.depot) {
                // The application may act on a commit, so a restart must find it again.
                self.segments.flush(disk, &self.dag);
                self.events.push(commit);
            }
            self.report_caught_up();
            if self.delivery.is_full(&self.config) {
                return;
            }
            let Some(taken) = self.decide() else { return };
            let Question { round, authors, patience, .. } =
                self.cursor.question(self.dag.committee());
            let skipped = authors.len() - taken.len();
            let step = self.cursor.advance(&self.dag, taken, &self.config);
            tracing::debug!(
                round,
                patience,
                skipped,
                age = self.dag.top().saturating_sub(round),
                booked = step.booked.len(),
                undelivered =
                    self.cursor.round.saturating_sub(self.delivery.round(self.cursor.round)),
                "ordered a step"
            );
            for place in step.blocks {
                let node = self.dag.node(place);
                if node.body().author == self.identity.me {
                    self.own.block_ordered(place.round, node.digest, &self.cursor);
                }
            }
            for (label, pledgers) in step.booked {
                let until = self.cursor.round + WINDOW;
                self.delivery.expect(&mut self.depot, Expected { label, pledgers, until });
            }
            if let Some(commit) = step.commit {
                for (label, _) in &commit.parcels {
                    self.own.parcel_ordered(label);
                    self.tell_laggard(label, out);
                }
                if commit.snapshot {
                    self.snapshots.request(&self.cursor);
                }
                self.delivery.push(&mut self.depot, commit);
            }
            self.after_ordering(disk);
        }
    }

    /// The application should first see what an earlier incarnation has voted, or it could report
    /// itself whole just before the order credits it with shares that it has lost.
    fn report_caught_up(&mut self) {
        let is_waiting = self.awaits_earlier_incarnation();
        let Some(newcomer) = &mut self.newcomer else { return };
        if is_waiting {
            return;
        }
        let index = *newcomer.index.get_or_insert(self.cursor.index);
        if !self.delivery.has_given(index) {
            return;
        }
        self.events.push(Event::CaughtUp);
        self.newcomer = None;
    }

    /// Whether a newcomer waits for what it may have said to be ordered or void. It makes rounds
    /// meanwhile, as nobody else need.
    fn awaits_earlier_incarnation(&self) -> bool {
        let must_wait = |it: &Newcomer| it.must_wait(&self.dag, &self.cursor, self.identity.me);
        !self.skips_wait && self.newcomer.as_ref().is_some_and(must_wait)
    }

    fn report_rations(&mut self) {
        let rations = Rations {
            own_percent: self.own.ration_percent(&self.cursor),
            rationed: self.cursor.usage.rationed(&self.config) | self.depot.rationed(),
        };
        if rations != self.rations {
            tracing::debug!(?rations, "the log's rations have changed");
            self.rations = rations;
            self.events.push(Event::Rations(rations));
        }
    }

    fn decide(&mut self) -> Option<Vec<DagPlace>> {
        let dag = &self.dag;
        let leaders = &mut self.leaders;
        self.rule.answer(dag, self.cursor.question(dag.committee()), &mut |round| {
            let round = round + REACH as u64;
            let bodies = dag.nodes(round).iter().map(|node| node.body());
            leaders.elect(dag.committee(), round, bodies.map(|body| (body.author, body.share)))
        })
    }

    fn after_ordering(&mut self, disk: &mut dyn Disk) {
        self.unordered.tidy(self.dag.committee(), &self.cursor);
        self.delivery.tidy(&self.cursor);
        self.depot.tidy(disk, &self.cursor, self.snapshots.base_round());
    }

    /// Moves onto a newer vouched snapshot, our own or a fetched one, if there is one.
    fn rebase(&mut self, alarm: &mut Alarm, disk: &mut dyn Disk, out: &mut Outbox) -> bool {
        let delivered = self.delivery.round(self.cursor.round);
        if self.delivery.is_application_behind() {
            return false;
        }
        let newer = self.snapshots.advance(alarm, disk, delivered, self.dag.top(), out);
        let Some(snapshot) = newer else { return false };
        if snapshot.round() > delivered {
            let (cursor, state) = snapshot.contents().expect("an honest party made the snapshot");
            self.events.push(Event::Restore { index: cursor.index, state });
            self.delivery.skip_through(cursor.round);
            if cursor.round > self.cursor.round {
                self.cursor = cursor;
            }
        }
        self.after_ordering(disk);
        let horizon = horizon_after(snapshot.round());
        self.dag.prune(horizon);
        for skipped in self.unread.take_below(horizon) {
            self.dag.add_stump(&skipped.block.body);
        }
        self.baggage.prune(&self.dag);
        self.forks.prune(horizon);
        self.segments.prune(disk, horizon);
        STUMPS.put(disk, &self.leaders.log(), self.dag.stumps());
        self.fetcher.forgive();
        true
    }

    pub fn status(&self) -> Status {
        let committee = self.identity.committee();
        let round = self.dag.newest_round(self.identity.me);
        let authors = self.dag.authors(round);
        let is_held_up = round > 0 && authors.len() < committee.quorum();
        let heard = match &self.joining {
            Some(joining) => joining.confirmed(&self.dag, self.identity.me),
            None if is_held_up => authors,
            None => committee.all(),
        };
        Status {
            founded: true,
            waiting_for: committee.all() - heard,
            round,
            lag: self.lag(),
            rounds: (0..committee.n).map(|party| self.dag.newest_round(party)).collect(),
            forkers: self.forks.authors(),
            rations: self.rations,
        }
    }

    /// The DAG, and the number of blocks that wait outside it.
    #[cfg(test)]
    pub fn holdings(&self) -> (&Dag, usize) {
        (&self.dag, self.fetcher.orphans())
    }
}
