//! Blocks that came before their history, and the requests for that history.
//!
//! A party asks the peer that showed it a block, since an honest peer has the whole history. The
//! answer comes oldest first, so it needs no buffer however long the history is. A *pass* over the
//! wanted rounds may take several pulls, each of which starts where the last one stopped. So no pile
//! of blocks that the asker holds, or cannot use, keeps it from reaching those beyond.

use crate::Config;
use crate::block::Hinted;
use crate::dag::{Dag, DagPlace, Gap};
use crate::quota::Alarm;
use crate::wire::{Message, Outbox};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_base::{Digest, Party, PartySet, codec};

/// How long a parent may be merely in flight, and the time between turning to different peers.
const PATIENCE: Duration = Duration::from_millis(100);
/// How far back in the queue each strike puts a peer, and the most strikes that count.
const STRIKE: Duration = Duration::from_secs(1);
const MAX_STRIKES: u32 = 8;
/// How often a block that needs hints is tried again because another fork has come.
const MAX_RETRIES: u32 = 4;
/// What a block walked over to answer a pull costs, in bytes.
pub(crate) const WALK_COST: usize = 128;

/// A block's round and digest. Parents come before their children in this order.
type BlockKey = (u64, Digest);

/// A request for a range of the history of the newest blocks of both parties.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pull {
    /// The first block wanted.
    pub from: BlockKey,
    /// The first block not wanted.
    pub until: Option<BlockKey>,
    /// The asker needs hints for parents below this round.
    pub horizon: u64,
    /// The asker's newest round.
    pub top: u64,
    /// The asker needs hints for parents by these authors.
    pub forkers: PartySet,
    /// Keys the fingerprints, so that nobody can prepare forks that collide.
    pub salt: Digest,
    /// Fingerprints of all the blocks that the asker has in the range.
    pub held: Vec<[u8; 8]>,
}

/// The answer to a pull.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The pull's salt.
    pub salt: Digest,
    /// The blocks that the asker lacks, oldest first.
    pub blocks: Vec<Hinted>,
    /// The first of them that there was no room for.
    pub rest: Option<BlockKey>,
}

impl Pull {
    fn new(dag: &Dag, from: BlockKey, forkers: PartySet, salt: Digest, config: &Config) -> Self {
        let mut keys = (from.0..=dag.top())
            .flat_map(|round| dag.digests(round).map(move |digest| (round, *digest)))
            .skip_while(|key| *key < from);
        let listed = keys.by_ref().take(config.listed_blocks);
        let held = listed.map(|(_, digest)| fingerprint(&salt, &digest)).collect();
        let until = keys.next();
        let horizon = dag.horizon();
        let top = dag.top();
        Self { from, until, horizon, top, forkers, salt, held }
    }

    /// The answer, and what finding it cost.
    pub(crate) fn answer(&self, dag: &Dag, roots: [Party; 2], config: &Config) -> (History, usize) {
        let mut answer = History { salt: self.salt, ..History::default() };
        if self.top.saturating_add(1) < dag.horizon() && self.horizon < dag.horizon() {
            return (answer, 0);
        }
        let history = dag.history(roots.into_iter().filter_map(|p| dag.newest(p)), self.from.0);
        let held: BTreeSet<_> = self.held.iter().collect();
        let is_wanted = |(key, _): &(BlockKey, DagPlace)| {
            self.from <= *key
                && self.until.is_none_or(|until| *key < until)
                && !held.contains(&fingerprint(&self.salt, &key.1))
        };
        let keyed = history.iter().map(|place| ((place.round, dag.node(*place).digest), *place));
        let mut size = 0;
        for (key, place) in keyed.filter(is_wanted).collect::<BTreeMap<_, _>>() {
            if size >= config.answer_bytes {
                answer.rest = Some(key);
                break;
            }
            let hinted = dag.export(place, self.forkers, self.horizon);
            size += codec::encoded_len(&hinted);
            answer.blocks.push(hinted);
        }
        (answer, history.len() * WALK_COST)
    }
}

fn fingerprint(salt: &Digest, block: &Digest) -> [u8; 8] {
    *blake3::keyed_hash(&salt.0, &block.0).as_bytes().first_chunk().expect("32 bytes")
}

pub(crate) struct Orphan {
    pub digest: Digest,
    pub hinted: Hinted,
    pub since: Duration,
    /// How often a new fork has made it worth another try.
    pub retries: u32,
}

/// What came of the answer to a pull, or of a whole pass.
#[derive(Clone, Copy, Default)]
pub(crate) struct PullOutcome {
    pub added: bool,
    pub gaps: bool,
    /// The time before which the peer may not pass on as many forks as the answer held.
    pub blocked_until: Option<Duration>,
}

/// What is left of an answer, and what has come of it so far.
pub(crate) struct UnreadAnswer {
    pub from: Party,
    pub salt: Digest,
    pub blocks: std::vec::IntoIter<Hinted>,
    pub rest: Option<BlockKey>,
    pub outcome: PullOutcome,
}

/// One sweep of a peer's history, from some round to the newest of its orphans.
#[derive(Clone, Copy)]
struct PullPass {
    is_from_horizon: bool,
    /// Where the next pull starts, or the one that is out did.
    from: BlockKey,
    so_far: PullOutcome,
}

#[derive(Default)]
struct PullSource {
    orphans: BTreeMap<BlockKey, (Gap, Orphan)>,
    pass: Option<PullPass>,
    /// The salt and the end of the pull that is out.
    asked: Option<(Digest, Option<BlockKey>)>,
    /// Each fruitless pass makes the next reach further back.
    misses: u32,
    /// Fruitless passes that reached the horizon. After two, the peer must show us something new.
    failures: u32,
    not_before: Duration,
    /// Pulls since its last useful answer. They lower its place in the queue, up to a point.
    strikes: u32,
}

impl PullSource {
    fn due(&self) -> Option<Duration> {
        let since = self.orphans.values().map(|(_, orphan)| orphan.since).min()?;
        (self.asked.is_none() && self.failures < 2).then(|| (since + PATIENCE).max(self.not_before))
    }

    /// Whether its newest block needs hints. Waiting will not bring them, and another peer's
    /// answer brings them only once that peer has built on the block.
    fn owes_hints(&self) -> bool {
        self.orphans.last_key_value().is_some_and(|(_, (gap, _))| *gap == Gap::Hints)
    }

    fn first_wanted(&self, dag: &Dag) -> u64 {
        let oldest = self.orphans.keys().next().map_or(u64::MAX, |(round, _)| *round);
        // Each miss reaches further: 2, 8 and 32 rounds, and then 128 more each time. A fork that
        // nobody knew of may be the end of a short chain, so it starts a step on.
        let depth = match u64::from(self.misses) + u64::from(self.owes_hints()) {
            misses @ 0..3 => 2 << (2 * misses),
            misses => 128 * (misses - 2),
        };
        oldest.min(dag.top() + 1).saturating_sub(depth).max(dag.horizon())
    }
}

pub(crate) struct Fetcher {
    config: Config,
    peers: Vec<PullSource>,
    /// The peers that have orphans, or had at the last look.
    showing: PartySet,
    salt: Digest,
    /// One lost block orphans everyone's next, so we ask one peer at a time.
    next_pull: Duration,
    /// The peer whose last answer was all useful, or that we have more to ask.
    favourite: Option<Party>,
}

impl Fetcher {
    pub fn new(n: usize, config: Config, entropy: Digest) -> Self {
        let peers = (0..n).map(|_| PullSource::default()).collect();
        Self {
            config,
            peers,
            showing: PartySet::default(),
            salt: entropy,
            next_pull: Duration::ZERO,
            favourite: None,
        }
    }

    #[cfg(test)]
    pub fn orphans(&self) -> usize {
        self.peers.iter().map(|peer| peer.orphans.len()).sum()
    }

    /// Whether a peer's answer is awaited for a block that is here.
    pub fn is_waiting(&self) -> bool {
        self.showing.iter().any(|peer| self.peers[peer].asked.is_some())
    }

    pub fn keep(&mut self, from: Party, gap: Gap, orphan: Orphan) {
        let peer = &mut self.peers[from];
        peer.failures = 0;
        self.showing.insert(from);
        let key = (orphan.hinted.block.body.round, orphan.digest);
        peer.orphans.entry(key).or_insert((gap, orphan));
        if peer.orphans.len() > self.config.orphans {
            peer.orphans.pop_first();
        }
    }

    /// A fork has come, which the blocks of the next round that need hints may have built on.
    pub fn note_fork(&mut self, round: u64, author: Party) {
        let next = (round + 1, Digest::default())..(round + 2, Digest::default());
        for from in self.showing.iter() {
            for (_, (gap, orphan)) in self.peers[from].orphans.range_mut(next.clone()) {
                if *gap == Gap::Hints && orphan.retries < MAX_RETRIES {
                    orphan.retries += 1;
                    *gap = Gap::Parent(round, author);
                }
            }
        }
    }

    /// Removes and returns the orphans whose missing parent has come, oldest first.
    pub fn take_ready(&mut self, dag: &Dag) -> Vec<(Party, Orphan)> {
        let mut ready = Vec::new();
        for from in self.showing.iter() {
            let peer = &mut self.peers[from];
            if peer.orphans.is_empty() {
                peer.misses = 0;
                peer.pass.take_if(|_| peer.asked.is_none());
                self.showing.remove(from);
                continue;
            }
            // A later block cannot have its quorum of parents yet.
            let near = ..(dag.top() + 2, Digest::default());
            let known = peer.orphans.extract_if(near, |key, _| dag.covers(key.0, &key.1));
            known.for_each(drop);
            let filled = peer.orphans.extract_if(near, |_, (gap, orphan)| match *gap {
                Gap::Parent(round, author) => match orphan.hinted.hints.get(&author) {
                    Some(digest) => dag.covers(round, digest),
                    None => dag.first(round, author).is_some(),
                },
                Gap::Hints => false,
            });
            ready.extend(filled.map(|(_, (_, orphan))| (from, orphan)));
        }
        ready.sort_by_key(|(_, orphan)| orphan.hinted.block.body.round);
        ready
    }

    /// A request to this peer, or its answer, may have been lost.
    pub fn relink(&mut self, peer: Party) {
        let peer = &mut self.peers[peer];
        peer.asked = None;
        peer.failures = 0;
    }

    /// The horizon has risen, so what was hopeless may now work.
    pub fn forgive(&mut self) {
        for peer in &mut self.peers {
            peer.misses = 0;
            peer.failures = 0;
        }
    }

    /// Whether this is the salt of the pull that is out to a peer.
    pub fn awaits(&self, from: Party, salt: &Digest) -> bool {
        self.peers[from].asked.is_some_and(|(asked, _)| asked == *salt)
    }

    /// Takes the answer with this salt and `rest`, and says whether it ended a pass in vain.
    pub fn answered(
        &mut self,
        now: Duration,
        from: Party,
        salt: Digest,
        rest: Option<BlockKey>,
        outcome: PullOutcome,
    ) -> bool {
        let peer = &mut self.peers[from];
        let answered = peer.asked.take_if(|(asked, _)| *asked == salt);
        let Some((_, until)) = answered else { return false };
        let Some(mut pass) = peer.pass.take() else { return false };
        pass.so_far.added |= outcome.added;
        peer.not_before = outcome.blocked_until.unwrap_or(now);
        if outcome.blocked_until.is_some() {
            peer.pass = Some(pass);
            return false;
        }
        pass.so_far.gaps |= outcome.gaps;
        let PullOutcome { added, gaps, .. } = pass.so_far;
        // With gaps, it is better to start again further back, if there is any further.
        if let Some(next) = rest.or(until).filter(|_| !gaps || pass.is_from_horizon)
            && peer.orphans.last_key_value().is_some_and(|(newest, _)| next <= *newest)
        {
            peer.pass = Some(PullPass { from: next.max(pass.from), ..pass });
            if outcome.added || rest.is_none() {
                peer.strikes = peer.strikes.saturating_sub(1);
                self.favourite = Some(from);
            }
            return false;
        }
        if added && !gaps {
            peer.misses = 0;
            peer.failures = 0;
            peer.strikes = 0;
            self.favourite = Some(from);
        } else if pass.is_from_horizon {
            peer.failures += u32::from(!added);
            peer.not_before = now + PATIENCE;
        } else {
            peer.misses += 1;
        }
        !added
    }

    /// Sends the pulls that are due.
    pub fn pull(&mut self, alarm: &mut Alarm, dag: &Dag, forkers: PartySet, out: &mut Outbox) {
        let now = alarm.now;
        let favourite = self.favourite.take();
        if let Some(peer) = favourite.filter(|&p| self.peers[p].due().is_some_and(|due| due <= now))
        {
            self.ask(now, peer, dag, forkers, out);
        }
        for party in self.showing.iter() {
            let peer = &self.peers[party];
            if peer.owes_hints() && peer.due().is_some() && peer.not_before <= now {
                self.ask(now, party, dag, forkers, out);
            }
        }
        let mut queue = Vec::new();
        for party in self.showing.iter() {
            let peer = &self.peers[party];
            match peer.due() {
                Some(due) if due <= now => queue.push((due + STRIKE * peer.strikes, party)),
                Some(due) => alarm.wake_at(due),
                None => {}
            }
        }
        let Some((_, first)) = queue.into_iter().min() else { return };
        if self.next_pull <= now {
            self.ask(now, first, dag, forkers, out);
            self.next_pull = now + PATIENCE;
        }
        alarm.wake_at(self.next_pull);
    }

    fn ask(&mut self, now: Duration, to: Party, dag: &Dag, forkers: PartySet, out: &mut Outbox) {
        self.salt = Digest::of("tidewater 1 pull state", &self.salt);
        let salt = Digest::of("tidewater 1 pull salt", &self.salt);
        let peer = &mut self.peers[to];
        let first = peer.first_wanted(dag);
        let is_from_horizon = first == dag.horizon();
        let so_far = PullOutcome::default();
        let new = PullPass { is_from_horizon, from: (first, Digest::default()), so_far };
        let from = peer.pass.get_or_insert(new).from.max((dag.horizon(), Digest::default()));
        let pull = Pull::new(dag, from, forkers, salt, &self.config);
        peer.asked = Some((salt, pull.until));
        peer.not_before = now;
        peer.strikes = (peer.strikes + 1).min(MAX_STRIKES);
        out.send(to, &Message::Pull(pull));
    }
}
