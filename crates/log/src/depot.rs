//! The parcels that a party holds, and its pledges to serve them.

use crate::Config;
use crate::block::{Body, max_pledges};
use crate::dag::Dag;
use crate::order::{Cursor, WINDOW};
use crate::parcel::{Label, Parcel};
use crate::ration::Usage;
use crate::store::PARCELS;
use std::collections::{BTreeMap, VecDeque};
use tidewater_base::{Committee, Digest, Disk, Party, PartySet};

/// A parcel that is still not ordered is pledged again after this many rounds.
const REPEAT: u64 = 8;
/// The blocks that a party makes before it stops hoping to pledge a prompt author's parcel by
/// pointing.
const CHANCES: u64 = 2;

struct HeldParcel {
    parcel: Parcel,
    /// Our blocks since it came.
    chances: u64,
    /// The round of our last pledge.
    pledged: Option<u64>,
    /// The round with which it was ordered.
    ordered: Option<u64>,
    /// Until this round it is expected to be ordered, on others' pledges.
    expected: u64,
    saved: bool,
}

pub struct Depot {
    log: Digest,
    held: BTreeMap<Label, HeldParcel>,
    /// By author: the parcels to pledge, in order of arrival.
    pending: Vec<VecDeque<Label>>,
    /// The authors with any.
    senders: PartySet,
    /// By author: the round in which we last spelled out a pledge for it.
    served: Vec<u64>,
    /// What we have pledged. The order has its own count, which knows nothing of parcels that a
    /// liar has us save and never lets it reach.
    usage: Usage,
    /// The round of our last block.
    round: u64,
    config: Config,
}

impl Depot {
    pub fn new(log: Digest, committee: Committee, config: Config) -> Self {
        Self {
            log,
            held: BTreeMap::new(),
            pending: vec![VecDeque::new(); committee.n],
            senders: PartySet::default(),
            served: vec![0; committee.n],
            usage: Usage::new(committee.n),
            round: 0,
            config,
        }
    }

    /// Loads what was pledged or delivered before, in no round after `top`.
    pub fn load(&mut self, disk: &mut dyn Disk, top: u64) {
        for digest in PARCELS.keys_under(disk, &self.log) {
            let Some(parcel) = PARCELS.get(disk, &(self.log, digest)) else { continue };
            let label = parcel.label();
            self.receive(label, parcel, usize::MAX);
            if let Some(held) = self.held.get_mut(&label) {
                held.pledged = Some(top);
                held.saved = true;
            }
        }
    }

    pub fn get(&self, label: &Label) -> Option<&Parcel> {
        self.held.get(label).map(|held| &held.parcel)
    }

    /// The highest sequence number among an author's parcels that are not ordered.
    pub fn last_sequence(&self, author: Party) -> u64 {
        self.pending[author].iter().map(|label| label.sequence).max().unwrap_or(0)
    }

    /// Holds a parcel until the next tidying, unless it is given a reason to stay.
    pub fn hold(&mut self, label: Label, parcel: Parcel) {
        let new = HeldParcel {
            parcel,
            chances: 0,
            pledged: None,
            ordered: None,
            expected: 0,
            saved: false,
        };
        self.held.entry(label).or_insert(new);
    }

    /// Takes a parcel from its author, of whose unordered parcels it keeps the last `room`.
    pub fn receive(&mut self, label: Label, parcel: Parcel, room: usize) {
        self.hold(label, parcel);
        self.senders.insert(label.author);
        let pending = &mut self.pending[label.author];
        pending.retain(|other| *other != label);
        pending.push_back(label);
        while pending.len() > room
            && let Some(oldest) = pending.pop_front()
        {
            let held = &self.held[&oldest];
            if held.pledged.is_none() && held.ordered.is_none() && held.expected == 0 {
                self.held.remove(&oldest);
            }
        }
    }

    /// Notes that a parcel here is ordered with this round.
    pub fn note_ordered(&mut self, label: &Label, round: u64) {
        self.held.entry(*label).and_modify(|held| held.ordered = Some(round));
    }

    /// Keeps a parcel here that others have pledged, until this round is ordered.
    pub fn keep(&mut self, label: &Label, until: u64) {
        self.held.entry(*label).and_modify(|held| held.expected = held.expected.max(until));
    }

    pub fn save(&mut self, disk: &mut dyn Disk, label: &Label) {
        if let Some(held) = self.held.get_mut(label).filter(|held| !held.saved) {
            PARCELS.put(disk, &(self.log, label.digest), &held.parcel);
            held.saved = true;
        }
    }

    /// Whether some parcel awaits our first pledge.
    pub fn owes_pledge(&self) -> bool {
        let mut pending = self.senders.iter().flat_map(|author| &self.pending[author]);
        pending.any(|label| self.held[label].pledged.is_none() && self.may_pledge(label))
    }

    /// The authors that have used most of their rations on our pledges.
    pub fn rationed(&self) -> PartySet {
        self.usage.rationed(&self.config)
    }

    /// Only a parcel's first pledge draws on its author's ration.
    fn may_pledge(&self, label: &Label) -> bool {
        self.held[label].pledged.is_some() || self.usage.has_room(label.author, &self.config)
    }

    /// Fills in the pledges of a new block, and saves their parcels.
    pub fn pledge(&mut self, disk: &mut dyn Disk, dag: &Dag, body: &mut Body) {
        let round = body.round;
        self.usage.top_up(round.saturating_sub(self.round), &self.config);
        self.round = round;
        let mut lacks = Vec::new();
        let mut labels = Vec::from_iter(body.parcel);
        for (earlier, author) in body.parent_slots() {
            let parent = dag.first(earlier, author).map(|place| dag.node(place).body());
            match parent.and_then(|parent| parent.parcel) {
                Some(label) if self.pending[author].contains(&label) && self.may_pledge(&label) => {
                    labels.push(label)
                }
                Some(label) if self.held.get(&label).is_none_or(|it| it.ordered.is_none()) => {
                    lacks.push(author as u8);
                }
                _ => {}
            }
        }
        labels.iter().for_each(|label| self.promise(disk, label, round));
        let spelled = self.choose(dag.committee(), body);
        for label in &spelled {
            self.promise(disk, label, round);
            self.served[label.author] = round;
        }
        self.held.values_mut().for_each(|held| held.chances += 1);
        body.lacks = lacks;
        body.pledges = spelled;
    }

    fn promise(&mut self, disk: &mut dyn Disk, label: &Label, round: u64) {
        self.save(disk, label);
        let Some(held) = self.held.get_mut(label) else { return };
        if held.pledged.is_none() {
            self.usage.charge(label.author, label.weight);
        }
        held.pledged = Some(round);
    }

    /// The pledges to spell out, one for each of the authors that have waited the longest.
    ///
    /// For a whole window, every party pledges the same author's oldest parcel in each block. So it
    /// is ordered whichever blocks the scheduler lets through.
    fn choose(&self, committee: Committee, body: &Body) -> Vec<Label> {
        let round = body.round;
        let favoured = (round / WINDOW) as usize % committee.n;
        let first_due = |author: Party| {
            let pending = || self.pending[author].iter();
            // A later parcel that is ordered first would void this one.
            let overtaken = pending().filter(|label| self.held[label].pledged == Some(round)).max();
            let is_prompt = matches!(body.lags[author], 1 | 2);
            let is_due = |label: &&Label| match self.held[*label] {
                HeldParcel { pledged: Some(last), chances, .. } if author == favoured => {
                    last < round && chances >= REPEAT
                }
                HeldParcel { pledged: Some(last), .. } => last + REPEAT <= round,
                HeldParcel { chances, .. } => {
                    !is_prompt || chances + 1 >= CHANCES || overtaken > Some(*label)
                }
            };
            // Rounds are made until each has had one pledge, so repeats must not take every turn.
            let can_wait = |label: &Label| author != favoured && self.held[label].pledged.is_some();
            let due = pending().filter(|label| self.may_pledge(label)).filter(is_due);
            due.min_by_key(|label| (can_wait(label), **label)).copied()
        };
        let mut due: Vec<_> = self.senders.iter().filter_map(first_due).collect();
        due.sort_by_key(|label| (label.author != favoured, self.served[label.author]));
        due.truncate(max_pledges(committee));
        due
    }

    /// Drops the parcels that no pledge of ours can still get ordered, and those that a snapshot
    /// of round `base` reflects.
    pub fn tidy(&mut self, disk: &mut dyn Disk, cursor: &Cursor, base: u64) {
        for author in self.senders.iter() {
            self.pending[author].retain(|label| cursor.is_fresh(label));
            if self.pending[author].is_empty() {
                self.senders.remove(author);
            }
        }
        let spent = self.held.extract_if(.., |label, held| match held.ordered {
            Some(round) => round <= base,
            None if !cursor.is_fresh(label) => true,
            None => {
                held.pledged.is_none_or(|round| round + WINDOW <= cursor.round)
                    && held.expected <= cursor.round
                    && !self.pending[label.author].contains(label)
            }
        });
        for (label, _) in spent.filter(|(_, held)| held.saved) {
            PARCELS.remove(disk, &(self.log, label.digest));
        }
    }
}
