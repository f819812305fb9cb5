//! Ordered rounds on their way to the application. They wait here for parcels that this party
//! lacks, and for an application that is far behind. So that they seldom wait, parcels are fetched
//! as soon as they are expected.

use crate::depot::Depot;
use crate::order::{Commit, Cursor};
use crate::parcel::{Label, Parcel};
use crate::quota::Alarm;
use crate::wire::{Message, Outbox, others};
use crate::{Config, Event};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use tidewater_base::{Disk, Identity, Party, PartySet};

/// How long the peers that were asked for a parcel get, before as many again are asked.
const PATIENCE: Duration = Duration::from_millis(500);
/// They also get the time that all missing parcels take at this many bytes a second. The answers share one
/// link and one processor, so to ask again sooner would make them all later still.
const SLOW_RATE: f64 = 1e6;
/// An application that owes this many snapshots is far behind.
const MAX_UNANSWERED: usize = 2;
/// The requests that a peer may owe answers to. A silent one is soon asked no more, and the only
/// holder of two parcels is asked for both within one round trip.
const MAX_OWED: usize = 4;
/// The most parcels in one request.
pub const MAX_WANTED: usize = 256;

/// A parcel that is likely to be ordered.
pub struct Expected {
    pub label: Label,
    pub pledgers: PartySet,
    /// The round by which it is given up.
    pub until: u64,
}

/// Why a parcel is wanted, the most urgent first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    OrderedWith(u64),
    ExpectedBy(u64),
}

/// A parcel that is not here.
struct MissingParcel {
    need: Need,
    pledgers: PartySet,
    asked: PartySet,
    asked_at: Option<Duration>,
}

impl MissingParcel {
    fn new(need: Need, pledgers: PartySet) -> Self {
        Self { need, pledgers, asked: PartySet::default(), asked_at: None }
    }
}

#[derive(Clone, Default)]
struct ParcelSource {
    /// When it was sent each request that it has not answered.
    asked: VecDeque<Duration>,
    /// The requests to the peer since the last that it answered in time.
    strikes: u32,
}

pub struct CommitDelivery {
    queue: VecDeque<Commit>,
    missing: BTreeMap<Label, MissingParcel>,
    sources: Vec<ParcelSource>,
    /// The commits whose snapshots the application has yet to give.
    unanswered: BTreeSet<u64>,
}

impl CommitDelivery {
    pub fn new(n: usize) -> Self {
        Self {
            queue: VecDeque::new(),
            missing: BTreeMap::new(),
            sources: vec![ParcelSource::default(); n],
            unanswered: BTreeSet::new(),
        }
    }

    pub fn is_application_behind(&self) -> bool {
        self.unanswered.len() >= MAX_UNANSWERED
    }

    pub fn answered(&mut self, index: u64) {
        self.unanswered.retain(|asked| *asked > index);
    }

    /// Whether to order no more rounds for now.
    pub fn is_full(&self, config: &Config) -> bool {
        self.queue.len() >= config.waiting_commits || self.is_application_behind()
    }

    /// The last round that the application has been given, if the order has reached `ordered`.
    pub fn round(&self, ordered: u64) -> u64 {
        self.queue.front().map_or(ordered, |commit| commit.round - 1)
    }

    /// Whether the application has been given this commit, which is ordered.
    pub fn has_given(&self, index: u64) -> bool {
        self.queue.front().is_none_or(|next| next.index > index)
    }

    pub fn expect(&mut self, depot: &mut Depot, expected: Expected) {
        let Expected { label, pledgers, until } = expected;
        if depot.get(&label).is_some() {
            depot.keep(&label, until);
        } else {
            self.missing
                .entry(label)
                .or_insert(MissingParcel::new(Need::ExpectedBy(until), pledgers));
        }
    }

    pub fn push(&mut self, depot: &mut Depot, commit: Commit) {
        let need = Need::OrderedWith(commit.round);
        for (label, pledgers) in commit.parcels.iter().copied() {
            if depot.get(&label).is_some() {
                depot.note_ordered(&label, commit.round);
                self.missing.remove(&label);
            } else {
                let missing =
                    self.missing.entry(label).or_insert(MissingParcel::new(need, pledgers));
                missing.need = need;
                missing.pledgers = missing.pledgers | pledgers;
            }
        }
        self.queue.push_back(commit);
    }

    /// Gives up the parcels that were expected in vain.
    pub fn tidy(&mut self, cursor: &Cursor) {
        self.missing.retain(|label, missing| match missing.need {
            Need::OrderedWith(_) => true,
            Need::ExpectedBy(until) => cursor.is_fresh(label) && cursor.round < until,
        });
    }

    /// The next commit, if it is whole and wanted. Its parcels are saved.
    pub fn pop(&mut self, disk: &mut dyn Disk, depot: &mut Depot) -> Option<Event> {
        if self.is_application_behind() {
            return None;
        }
        let is_whole = |next: &mut Commit| {
            next.parcels.iter().all(|(label, _)| !self.missing.contains_key(label))
        };
        let Commit { index, parcels, mut votes, snapshot, .. } =
            self.queue.pop_front_if(is_whole)?;
        for (label, _) in &parcels {
            depot.save(disk, label);
            let parcel = depot.get(label).expect("an ordered parcel is kept until its snapshot");
            votes.extend(parcel.votes.iter().map(|vote| (label.author, vote.clone())));
        }
        self.unanswered.extend(snapshot.then_some(index));
        Some(Event::Commit { index, votes, snapshot })
    }

    /// Forgets the rounds that a snapshot reflects.
    pub fn skip_through(&mut self, round: u64) {
        self.queue.retain(|commit| commit.round > round);
        self.missing.retain(|_, it| !matches!(it.need, Need::OrderedWith(at) if at <= round));
    }

    /// Takes a parcel from anyone, if it is missing.
    pub fn take(&mut self, depot: &mut Depot, label: Label, parcel: &Parcel) {
        let Some(missing) = self.missing.remove(&label) else { return };
        depot.hold(label, parcel.clone());
        match missing.need {
            Need::OrderedWith(round) => depot.note_ordered(&label, round),
            Need::ExpectedBy(until) => depot.keep(&label, until),
        }
    }

    pub fn received(
        &mut self,
        now: Duration,
        depot: &mut Depot,
        from: Party,
        parcels: Vec<Parcel>,
    ) {
        let before = self.missing.len();
        parcels.iter().for_each(|parcel| self.take(depot, parcel.label(), parcel));
        let source = &mut self.sources[from];
        let asked = source.asked.pop_front();
        let is_timely = asked.is_some_and(|then| now < then + 2 * PATIENCE);
        if is_timely && self.missing.len() < before {
            source.strikes = 0;
        }
    }

    /// A request to this peer, or its answer, may have been lost.
    pub fn relink(&mut self, peer: Party) {
        self.sources[peer].asked.clear();
        self.missing.values_mut().for_each(|missing| missing.asked.remove(peer));
    }

    /// Asks for missing parcels, from those that pledged them first.
    pub fn ask(
        &mut self,
        alarm: &mut Alarm,
        identity: &Identity,
        config: &Config,
        out: &mut Outbox,
    ) {
        if self.missing.is_empty() {
            return;
        }
        let idle =
            others(identity).iter().filter(|peer| self.sources[*peer].asked.len() < MAX_OWED);
        let mut idle: Vec<_> = idle.collect();
        idle.sort_by_key(|peer| (self.sources[*peer].strikes, peer.wrapping_sub(identity.me)));
        let mut requests = BTreeMap::<Party, (usize, Vec<Label>)>::new();
        let weight: usize = self.missing.keys().map(|label| label.weight).sum();
        let patience = PATIENCE + Duration::from_secs_f64(weight as f64 / SLOW_RATE);
        let mut wanted = Vec::new();
        for (label, missing) in &mut self.missing {
            match missing.asked_at.map(|then| then + patience) {
                Some(due) if alarm.now < due => alarm.wake_at(due),
                _ => wanted.push((label, missing)),
            }
        }
        wanted.sort_by_key(|(_, missing)| missing.need);
        for (label, missing) in wanted {
            let has_room = |peer: &Party| {
                requests.get(peer).is_none_or(|(weight, labels)| {
                    weight + label.weight <= config.answer_bytes && labels.len() < MAX_WANTED
                })
            };
            let fresh = idle.iter().copied().filter(|peer| !missing.asked.contains(*peer));
            let pledgers = fresh.clone().filter(|peer| missing.pledgers.contains(*peer));
            // Those that did not pledge it may have it by now, but are no reason to pass one that did.
            let is_first = missing.asked.is_empty() && pledgers.clone().next().is_some();
            let rest = fresh.filter(|peer| !is_first && !missing.pledgers.contains(*peer));
            // The number asked doubles each time, so t silent peers cost about log t waits.
            let count = missing.asked.len().max(1);
            let peers = pledgers.chain(rest).filter(has_room).take(count);
            for peer in peers.collect::<Vec<_>>() {
                let (weight, labels) = requests.entry(peer).or_default();
                *weight += label.weight;
                labels.push(*label);
                missing.asked.insert(peer);
                missing.asked_at = Some(alarm.now);
                alarm.wake_at(alarm.now + patience);
            }
        }
        for (peer, (_, labels)) in requests {
            let source = &mut self.sources[peer];
            source.asked.push_back(alarm.now);
            source.strikes = source.strikes.saturating_add(1);
            out.send(peer, &Message::WantParcels(labels));
        }
    }
}
