//! Fetches many rounds at once, for a party that is far behind.
//!
//! Pulls bring one answer in each round trip, and a large log makes more than that in the time of a
//! long one. So a laggard cuts the rounds ahead of it into *stretches*, and asks a different peer
//! for each. This only saves time: the pulls go on, and fill whatever a stretch leaves out.

use crate::Config;
use crate::block::{Hinted, MAX_LAG};
use crate::dag::{Dag, DagPlace};
use crate::fetch::WALK_COST;
use crate::quota::Alarm;
use crate::wire::{Message, Outbox};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;
use tidewater_base::{Committee, Digest, Party, PartySet, codec};

/// The stretches that are asked for or held at once.
const MAX_STRETCHES: usize = 32;
/// Up to this many rounds behind, the blocks may merely be in flight.
const NEAR: u64 = 4;
/// How long a party must have been far behind, and how much longer than usual a stretch may take.
const PATIENCE: Duration = Duration::from_secs(1);
/// The most that counts as usual.
const LONGEST_TRIP: Duration = Duration::from_secs(6);
/// How often the blocks of a stretch are tried, as the history before them comes.
const MAX_TRIES: u32 = 8;

/// A request for all the blocks of some rounds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WantRounds {
    /// The rounds.
    pub rounds: Range<u64>,
    /// The asker needs hints for parents below this round.
    pub horizon: u64,
    /// The asker needs hints for parents by these authors.
    pub forkers: PartySet,
}

impl WantRounds {
    /// The blocks of as many rounds as fit, oldest first, and what finding them cost.
    ///
    /// Of a slot's later blocks, only those that `me` has built on are sent. Liars can pile more
    /// forks on a round than an answer holds.
    pub(crate) fn answer(&self, dag: &Dag, me: Party, config: &Config) -> (Vec<Hinted>, usize) {
        let rounds = self.rounds.clone().take_while(|round| !dag.nodes(*round).is_empty());
        let has_forks = rounds.clone().any(|round| !dag.forkers(round).is_empty());
        let root = dag.latest(self.rounds.end.saturating_add(MAX_LAG), me).filter(|_| has_forks);
        let built_on = dag.history(root, self.rounds.start);
        let work = built_on.len() * WALK_COST;
        let is_wanted = |place: &DagPlace| {
            dag.first(place.round, dag.node(*place).body().author) == Some(*place)
                || built_on.binary_search(place).is_ok()
        };

        // The asker has only guessed how large the rounds are.
        let room = config.answer_bytes * 3 / 2;
        let mut blocks = Vec::new();
        let mut size = 0;
        for round in rounds {
            let earlier = blocks.len();
            let places = (0..dag.nodes(round).len()).map(|index| DagPlace { round, index });
            for place in places.filter(is_wanted) {
                let hinted = dag.export(place, self.forkers, self.horizon);
                size += codec::encoded_len(&hinted);
                if size > room {
                    // Part of a round is better than nothing, but worse than asking for it again.
                    if earlier > 0 {
                        blocks.truncate(earlier);
                    }
                    return (blocks, work);
                }
                blocks.push(hinted);
            }
        }
        (blocks, work)
    }
}

struct Stretch {
    end: u64,
    peer: Party,
    asked: Duration,
    /// Once it has come: the blocks that are not yet in the DAG.
    blocks: Option<Vec<Hinted>>,
    /// Whether the answer ended before the last round that was asked for.
    is_short: bool,
    tries: u32,
    /// How many blocks the DAG had taken at the last try.
    tried_at: u64,
}

#[derive(Default)]
struct StretchSource {
    /// The newest round that it says it has made a block in.
    shown: u64,
    /// One request at a time, so a silent peer is never asked again.
    owes: bool,
    /// The time until which the peer rests, so that our requests stay within our share of its work.
    not_before: Duration,
    /// Less is better: -1 after a whole stretch, and more for each that was late, short or had gaps.
    strikes: i32,
    /// Settles ties, so that liars cannot arrange to be asked first.
    lot: Digest,
}

/// The blocks of one stretch, to be added to the DAG.
pub(crate) struct StretchBlocks {
    first: u64,
    pub peer: Party,
    pub blocks: Vec<Hinted>,
}

pub(crate) struct Sprint {
    committee: Committee,
    config: Config,
    sources: Vec<StretchSource>,
    /// By first round. Those that the DAG has passed stay a while, to show who left a block out.
    stretches: BTreeMap<u64, Stretch>,
    behind_since: Option<Duration>,
    /// How long the last answer took.
    trip: Duration,
}

impl Sprint {
    pub fn new(committee: Committee, config: Config, entropy: Digest) -> Self {
        let source = |peer: Party| StretchSource {
            lot: Digest::of("tidewater 1 order of sources", &(entropy, peer)),
            ..StretchSource::default()
        };
        Self {
            committee,
            config,
            sources: (0..committee.n).map(source).collect(),
            stretches: BTreeMap::new(),
            behind_since: None,
            trip: Duration::ZERO,
        }
    }

    pub fn note_round(&mut self, peer: Party, round: u64) {
        self.sources[peer].shown = self.sources[peer].shown.max(round);
    }

    /// The newest round that t+1 peers have shown, and so an honest one has reached.
    pub fn front(&self) -> u64 {
        let mut shown: Vec<_> = self.sources.iter().map(|source| source.shown).collect();
        // In ascending order, t+1 of the n entries lie from index n − t − 1 on.
        let (_, front, _) = shown.select_nth_unstable(self.committee.quorum() - 1);
        *front
    }

    /// A request to this peer, or its answer, may have been lost.
    pub fn relink(&mut self, peer: Party) {
        self.sources[peer].owes = false;
    }

    pub fn received(&mut self, now: Duration, from: Party, first: u64, mut blocks: Vec<Hinted>) {
        self.sources[from].owes = false;
        let is_awaited = |stretch: &&mut Stretch| stretch.peer == from && stretch.blocks.is_none();
        let Some(stretch) = self.stretches.get_mut(&first).filter(is_awaited) else { return };
        blocks.retain(|hinted| (first..stretch.end).contains(&hinted.block.body.round));
        let Some(last) = blocks.iter().map(|hinted| hinted.block.body.round).max() else {
            self.stretches.remove(&first);
            return;
        };
        self.trip = (now - stretch.asked).min(LONGEST_TRIP);
        stretch.is_short = last + 1 < stretch.end;
        stretch.end = last + 1;
        stretch.blocks = Some(blocks);
    }

    /// A stretch that the DAG has reached, unless it was tried and nothing has changed since. Pass
    /// what comes of it to [`Self::tried`] or [`Self::put_back`].
    pub fn take_batch(&mut self, dag: &Dag) -> Option<StretchBlocks> {
        self.stretches.range_mut(..=dag.top() + 1).find_map(|(first, stretch)| {
            let is_due = stretch.tries == 0 || stretch.tried_at < dag.added();
            let blocks = stretch.blocks.as_mut().filter(|blocks| is_due && !blocks.is_empty())?;
            Some(StretchBlocks {
                first: *first,
                peer: stretch.peer,
                blocks: std::mem::take(blocks),
            })
        })
    }

    /// Takes back a batch that a turn had no time to finish.
    pub fn put_back(&mut self, batch: StretchBlocks) {
        let stretch = self.stretches.get_mut(&batch.first).expect("the batch was just taken");
        stretch.blocks = Some(batch.blocks);
    }

    /// Takes back a batch with the blocks that lack parents. `gap` is the oldest round that they miss.
    pub fn tried(&mut self, dag: &Dag, batch: StretchBlocks, gap: Option<u64>) {
        let stretch = self.stretches.get_mut(&batch.first).expect("the batch was just taken");
        stretch.tries += 1;
        stretch.tried_at = dag.added();
        stretch.blocks = Some(if stretch.tries < MAX_TRIES { batch.blocks } else { Vec::new() });
        if dag.top() + 1 >= stretch.end {
            // At a later try, it may have been the pulls that got through.
            if stretch.tries == 1 && !stretch.is_short {
                self.sources[batch.peer].strikes = -1;
            }
        } else if let Some((_, before)) = self.stretches.range(..=gap.unwrap_or(0)).next_back() {
            // Whoever sent the stuck blocks has its strike from being asked.
            self.sources[before.peer].strikes += 2;
        }
    }

    /// Asks for the rounds between the DAG and the front, if they are too many for a pull or two.
    pub fn ask(&mut self, alarm: &mut Alarm, dag: &Dag, forkers: PartySet, out: &mut Outbox) {
        self.tidy(alarm.now, dag.top());
        let front = self.front();
        let behind = front.saturating_sub(dag.top());
        let length = if behind > NEAR { self.rounds_in_an_answer(dag) } else { u64::MAX };
        if behind / 2 < length {
            self.behind_since = None;
            return;
        }
        let since = *self.behind_since.get_or_insert(alarm.now);
        if alarm.now < since + PATIENCE {
            alarm.wake_at(since + PATIENCE);
            return;
        }
        for _ in 0..MAX_STRETCHES {
            let rounds = self.first_hole(dag.top().max(dag.horizon()), length);
            let Some(peer) =
                self.best_source(alarm.now, rounds.end).filter(|_| rounds.end <= front)
            else {
                return;
            };
            let has_room = self.make_room(dag.top(), rounds.start);
            if !has_room {
                return;
            }
            // A peer does 1/n of its work for us. It rests for twice what an answer takes of that, so
            // that half is left for everything else.
            let rest = 2.0 * (self.config.answer_bytes * self.committee.n) as f64
                / self.config.work_per_second as f64;
            let source = &mut self.sources[peer];
            source.owes = true;
            source.not_before = alarm.now + Duration::from_secs_f64(rest);
            source.strikes = source.strikes.saturating_add(2);
            let stretch = Stretch {
                end: rounds.end,
                peer,
                asked: alarm.now,
                blocks: None,
                is_short: false,
                tries: 0,
                tried_at: 0,
            };
            self.stretches.insert(rounds.start, stretch);
            let horizon = dag.horizon();
            out.send(peer, &Message::WantRounds(WantRounds { rounds, horizon, forkers }));
        }
    }

    /// Says whether a stretch that begins at `first` may be asked for. If need be, the farthest that
    /// has come gives way to it. Otherwise short answers could fill every place, and leave holes.
    fn make_room(&mut self, top: u64, first: u64) -> bool {
        let ahead = self.stretches.values().filter(|stretch| stretch.end >= top).count();
        if ahead < MAX_STRETCHES {
            return true;
        }
        let farthest = self.stretches.range(first..).rfind(|(_, it)| it.blocks.is_some());
        let Some((&start, _)) = farthest else { return false };
        self.stretches.remove(&start);
        true
    }

    /// Forgets old stretches, and gives up those that are late while most have come.
    fn tidy(&mut self, now: Duration, top: u64) {
        self.stretches.retain(|_, stretch| top < stretch.end + MAX_LAG);
        for passed in self.stretches.values_mut().filter(|stretch| stretch.end < top) {
            passed.blocks = Some(Vec::new());
        }
        // On a narrow link all are late, and asking again would only add to that.
        let awaited = self.stretches.values().filter(|stretch| stretch.blocks.is_none()).count();
        if 2 * awaited <= self.stretches.len() {
            let limit = self.trip + PATIENCE;
            self.stretches.retain(|_, it| it.blocks.is_some() || now < it.asked + limit);
        }
    }

    /// By the size of the newest whole round.
    fn rounds_in_an_answer(&self, dag: &Dag) -> u64 {
        let sizes = dag.nodes(dag.top().saturating_sub(1)).iter().map(|it| it.body().rough_len());
        let count = sizes.len();
        let block = sizes.sum::<usize>().checked_div(count).unwrap_or(self.config.inline_bytes);
        (self.config.answer_bytes / (block * self.committee.n)).max(1) as u64
    }

    /// The first rounds from `first` on that no stretch covers, and at most `length` of them.
    fn first_hole(&self, mut first: u64, length: u64) -> Range<u64> {
        for (start, stretch) in &self.stretches {
            if *start > first {
                return first..(first + length).min(*start);
            }
            first = first.max(stretch.end);
        }
        first..first + length
    }

    fn best_source(&self, now: Duration, end: u64) -> Option<Party> {
        let is_free = |it: &StretchSource| !it.owes && it.not_before <= now && it.shown >= end;
        let free = self.sources.iter().enumerate().filter(|(_, source)| is_free(source));
        free.min_by_key(|(_, source)| (source.strikes, source.lot)).map(|(peer, _)| peer)
    }
}
