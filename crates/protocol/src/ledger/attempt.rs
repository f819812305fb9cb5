//! An attempt at a session: its tape of stock, its checkpoints, and the lots that feed it.

use super::{
    Blob, BlobKind, Env, Lot, LotPhase, LotUse, Record, Session, SliceState, lot::GOOD_WEIGHT,
};
use crate::{Checkpoint, Id, Limits, RATION, require};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range};
use tidewater_base::{Committee, Party, PartySet};
use tidewater_program::{Demand, Item};

/// The ids after an attempt's own that name its checkpoints' blobs before they are in the ledger.
const CHECKPOINT_IDS: u64 = 1 << 20;
/// How far past the last stable checkpoint votes are kept.
const CHECKPOINTS_AHEAD: usize = 16;

/// One try at evaluating a session. Gate k uses item k of its tape.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Attempt {
    /// Its id.
    pub id: Id,
    /// The attempts before it.
    pub number: u32,
    /// The good slices of each item, in order. A slice is assigned once, ever.
    pub tapes: [Vec<TapeEntry>; Item::ALL.len()],
    /// The items on each tape.
    pub stock: Demand,
    /// The checkpoints that a quorum has reached.
    pub checkpoints: Vec<Checkpoint>,
    /// Votes for later checkpoints, by index and author.
    pub reached: BTreeMap<usize, BTreeMap<Party, Checkpoint>>,
    /// The stock that each party says the next step needs in all.
    pub needs: BTreeMap<Party, Demand>,
    /// For each king, the lot of its oldest failed slice that it has not audited.
    pub audits: BTreeMap<Party, Id>,
    /// The rounds of lots in which an honest king's slice was spoilt.
    pub setbacks: u32,
    /// Lots below this id were opened before the last setback, and do not count as another.
    pub setback_at: Id,
    /// Whether an honest party may be unable to take part: the condition for a new attempt.
    pub tainted: bool,
    /// Who says that it has stalled since it last moved.
    pub stalls: PartySet,
    /// Counts its progress, for stall timers.
    pub moves: u64,
}

/// A slice on a tape.
#[derive(Clone, Serialize, Deserialize)]
pub struct TapeEntry {
    /// Its lot.
    pub lot: Id,
    /// Its king.
    pub king: Party,
    /// Its items' places on the tape.
    pub span: Range<u64>,
}

impl Attempt {
    pub(super) fn new(record: &mut Record, number: u32) -> Self {
        let id = record.take_id();
        record.next_id += CHECKPOINT_IDS;
        Self { id, number, ..Self::default() }
    }

    /// The ids of its checkpoints' blobs, in order.
    pub fn checkpoint_blobs(&self) -> Range<Id> {
        self.id + 1..self.id + 1 + CHECKPOINT_IDS
    }

    /// Whether the ledger would now count `author`'s vote for the checkpoint of this index.
    pub fn takes_checkpoint(&self, author: Party, index: usize) -> bool {
        let stable = self.checkpoints.len();
        let voted = self.reached.get(&index).is_some_and(|votes| votes.contains_key(&author));
        (stable..stable + CHECKPOINTS_AHEAD).contains(&index) && !voted
    }

    pub(super) fn named(&mut self, id: Id) -> Option<&mut Self> {
        (self.id == id).then_some(self)
    }

    pub(super) fn moved(&mut self) {
        self.moves += 1;
        self.stalls = PartySet::default();
    }

    pub(super) fn post_checkpoint(&mut self, author: Party, index: usize, checkpoint: Checkpoint) {
        if self.takes_checkpoint(author, index) {
            self.reached.entry(index).or_default().insert(author, checkpoint);
        }
    }

    pub(super) fn assign(&mut self, item: Item, lot: Id, king: Party, items: usize) {
        let start = self.stock[item as usize];
        self.stock[item as usize] += items as u64;
        self.tapes[item as usize].push(TapeEntry { lot, king, span: start..start + items as u64 });
    }

    /// The next checkpoint and its voters, if they are a quorum.
    fn next_stable(&self, committee: Committee) -> Option<(Checkpoint, PartySet)> {
        let votes = self.reached.get(&self.checkpoints.len())?;
        let voters = |wanted: &Checkpoint| {
            votes.iter().filter(|(_, c)| *c == wanted).map(|(p, _)| *p).collect::<PartySet>()
        };
        votes
            .values()
            .take(committee.t() + 1)
            .map(|c| (*c, voters(c)))
            .find(|(_, by)| by.len() >= committee.quorum())
    }
}

impl Session {
    /// How many of an item fit in `bytes` of a party's disk.
    pub fn items_in(&self, item: Item, bytes: u64) -> u64 {
        (bytes / self.item_bytes(item)).max(1)
    }

    /// The bytes of a party's shares of one item.
    pub fn item_bytes(&self, item: Item) -> u64 {
        (self.terms.layout(item, 1).kind.columns() * self.terms.field.bytes()) as u64
    }

    /// The most bytes of shares that one lot makes.
    pub(super) fn lot_bytes(&self, limits: &Limits) -> u64 {
        limits.lot_bytes >> u32::from(self.terms.cold)
    }

    /// The most items that one lot makes.
    pub(super) fn lot_items(&self, limits: &Limits, item: Item) -> u64 {
        self.items_in(item, self.lot_bytes(limits))
    }

    /// The lots being made for stock.
    pub fn lots_in_flight(&self) -> impl Iterator<Item = &Lot> {
        self.recent_lots()
            .filter(|lot| lot.phase != LotPhase::Decided && matches!(lot.usage, LotUse::Stock(..)))
    }

    /// Whether the ledger would now take this party's word that it lost its disk.
    pub fn takes_disk_loss(&self, party: Party) -> bool {
        !self.attempt.tainted && self.losses.get(&party).is_none_or(|count| *count < RATION)
    }

    pub(super) fn log_disk_loss(&mut self, author: Party, attempt: Id) -> Option<()> {
        require(self.takes_disk_loss(author))?;
        self.attempt.named(attempt)?.tainted = true;
        *self.losses.entry(author).or_default() += 1;
        Some(())
    }

    pub(super) fn settle_attempt(&mut self, env: &mut Env) {
        while let Some((checkpoint, holders)) = self.attempt.next_stable(env.committee) {
            let index = self.attempt.checkpoints.len();
            let blob = Blob { root: checkpoint.opened, kind: BlobKind::Opened, holders };
            self.blobs.insert(self.attempt.checkpoint_blobs().start + index as u64, blob);
            self.attempt.reached.remove(&index);
            self.attempt.checkpoints.push(checkpoint);
            self.attempt.moved();
        }
        // Each new attempt costs the adversary a conviction or a rationed loss, so they are few.
        if self.attempt.tainted && self.attempt.stalls.len() >= env.committee.quorum() {
            self.remove_lots(|_| true);
            self.blobs.retain(|_, blob| blob.kind != BlobKind::Opened);
            self.attempt = Attempt::new(env.record, self.attempt.number + 1);
        }
        while self.has_room_for_lot(env.limits)
            && let Some((item, items)) = self.next_lot(env)
        {
            let length = self.lot_length(env, item, items);
            self.open_lot(env, LotUse::Stock(item, items), length);
        }
    }

    /// Only the lots being dealt fill memory. The later phases mostly wait for the log.
    fn has_room_for_lot(&self, limits: &Limits) -> bool {
        let dealing = self.lots_in_flight().filter(|lot| lot.phase == LotPhase::Dealing).count();
        dealing < limits.lots_at_once && self.lots_in_flight().count() < 3 * limits.lots_at_once
    }

    /// The items on the tape, and those that the lots in flight will add if all goes well.
    fn expected(&self, item: Item) -> u64 {
        let coming = self.lots_in_flight().map(|lot| match lot.usage {
            LotUse::Stock(made, items) if made == item && lot.phase == LotPhase::Dealing => items,
            LotUse::Stock(made, _) if made == item => lot
                .kings(SliceState::Open)
                .iter()
                .map(|king| lot.slices[&king].layout.items as u64)
                .sum(),
            _ => 0,
        });
        self.attempt.stock[item as usize] + coming.sum::<u64>()
    }

    /// The item that is furthest short of its target, and how many of it the next lot should make.
    fn next_lot(&self, env: &Env) -> Option<(Item, u64)> {
        let short = Item::ALL.into_iter().filter(|item| {
            self.expected(*item) < self.stock_target(env.committee, env.limits, *item)
        });
        let item = short
            .min_by_key(|item| self.expected(*item) * 1024 / self.terms.demand[*item as usize])?;
        let full = self.lot_items(env.limits, item);
        let missing = self.terms.demand[item as usize] - self.expected(item);
        // A lost slice would cost a whole lot's latency, so the last lot makes spares: more after
        // a setback, as faults seldom come alone. A second setback means liars that take turns,
        // who spoil two slices in three.
        let spares = if self.attempt.setbacks > 1 {
            4 * missing + full / 8
        } else if self.attempt.setbacks == 1 {
            (self.terms.demand[item as usize] - self.attempt.stock[item as usize]) / 3 + full / 16
        } else {
            missing / 8 + missing.min(full / 16)
        };
        Some((item, self.lot_room(env, item, self.expected(item)).min(missing + spares)))
    }

    /// The sharings that each dealer must deal for a lot of `items`.
    fn lot_length(&self, env: &Env, item: Item, items: u64) -> usize {
        let (n, t, quorum) = (env.committee.n, env.committee.t(), env.committee.quorum());
        let is_small = items < self.items_in(item, env.limits.lot_bytes / 8);
        let dealers = if is_small { quorum } else { env.record.dealers };
        let slice = |items| self.terms.layout(item, items).randoms();
        let planned = (slice((items as usize).div_ceil(dealers)) * dealers).div_ceil(dealers - t);
        // Even a bad king among n good ones, with only a quorum dealing, must get one item.
        planned.max((slice(1) * GOOD_WEIGHT * n).div_ceil(quorum - t))
    }
}
