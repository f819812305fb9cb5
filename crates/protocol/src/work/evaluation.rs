//! Evaluation: run the program step by step, keep checkpoints, and replay what was missed.
//!
//! A party serves every opening since the newest checkpoint that a quorum has reached. Before
//! that, a laggard fetches the opened values as a blob and replays them with its own shares, so
//! that it can stand in when others fall silent.

use super::{Vault, blobs::Whole, opener::Opener};
use crate::{
    Batch, Checkpoint, Id, Motion,
    context::Cx,
    ledger::Session,
    serving::Serve,
    storage::{SECRET, Shelf},
};
use std::collections::BTreeMap;
use tidewater_algebra::{Field, as_bytes, from_bytes};
use tidewater_base::{Party, codec};
use tidewater_program::{Contributor, Demand, Item, Machine, Outcome, Plan, Step};
use tidewater_sharing::{blob::Encoded, opening::Hop};

/// Where an evaluation stands.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
struct Position {
    step: u64,
    used: Demand,
    /// The checkpoints passed.
    passed: usize,
}

/// The stretch since the last checkpoint.
#[derive(Default)]
struct Stretch<F> {
    opened: Vec<F>,
    stock_bytes: u64,
    /// All of its opened values, if they were fetched.
    replay: Option<Vec<F>>,
}

pub(super) struct Evaluation<F: Field> {
    pub attempt: Id,
    /// The live wires at each checkpoint from the floor on, under the id of its blob.
    saved: Shelf,
    /// The newest checkpoint that both this party and a quorum have reached. A restart resumes here.
    floor: Position,
    position: Position,
    machine: Option<Machine<F>>,
    /// The length of the opening that the machine waits for.
    awaited: Option<usize>,
    finished: bool,
    openers: BTreeMap<u64, Opener<F>>,
    stretch: Stretch<F>,
    /// A checkpoint's wires and opened values. They are saved after the next step is on its way.
    unsaved: Option<(Position, Vec<u8>, Vec<F>)>,
    /// The checkpoints that this party has saved and a quorum has not, by index.
    reached: BTreeMap<usize, Checkpoint>,
}

impl<F: Field> Evaluation<F> {
    pub fn open(cx: &mut Cx, session: &Session) -> Self {
        let (mut saved, ids, next_id) = (
            Shelf::open(cx.disk, SECRET, session.id, "wires"),
            session.attempt.checkpoint_blobs(),
            cx.ledger.record.next_id,
        );
        saved.retain(cx.disk, |id| id >= next_id || ids.contains(&id));
        // The floor is filed under the attempt's last id, in the commit that erases what precedes it.
        let floor = saved
            .get(cx.disk, ids.end - 1)
            .and_then(|bytes| codec::decode(&bytes))
            .unwrap_or_default();
        let (machine, awaited, openers, stretch, unsaved, reached) = Default::default();
        Self {
            attempt: session.attempt.id,
            saved,
            floor,
            position: floor,
            machine,
            awaited,
            finished: false,
            openers,
            stretch,
            unsaved,
            reached,
        }
    }

    pub fn step(&self) -> u64 {
        self.position.step
    }

    pub fn used(&self) -> Demand {
        self.position.used
    }

    pub fn floor(&self) -> Demand {
        self.floor.used
    }

    pub fn advance(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        plan: &Plan,
        vault: &mut Vault,
    ) -> Option<Outcome> {
        session.sequence?;
        self.save_checkpoint(cx, session, vault);
        self.follow_checkpoints(cx, session, vault);
        let step = self.position.step;
        // Ask one step ahead, and keep listening one step behind for late liars.
        for ahead in (step..=step + 1).filter(|_| !self.finished) {
            self.openers.entry(ahead).or_insert_with(|| {
                Opener::new(cx, Batch::Step(self.attempt, ahead), cx.limits.step_bytes)
            });
        }
        let mut opened = None;
        for (at, opener) in self.openers.range_mut(step.saturating_sub(1)..) {
            opened = opener.advance(cx, session).filter(|_| *at == step).or(opened);
        }
        if self.finished {
            return None;
        }
        if self.machine.is_none() {
            self.machine = self.load(cx, session, plan, vault);
        }
        if let Some(length) = self.awaited {
            let opened = opened.or_else(|| self.replay(cx, session, vault, length))?;
            self.resume(cx, session, opened)?;
        }
        self.next_step(cx, session, vault)
    }

    fn load(
        &self,
        cx: &mut Cx,
        session: &Session,
        plan: &Plan,
        vault: &Vault,
    ) -> Option<Machine<F>> {
        session.accepted().all(|input| vault.holdings.holds(input.id)).then_some(())?;
        if let Some(index) = self.floor.passed.checked_sub(1) {
            return Machine::restore(plan, &self.saved.get(cx.disk, blob_id(session, index))?);
        }
        let contributors = session.accepted().map(|input| Contributor {
            bank: input.dealer,
            challenges: input.header.challenges(&session.shape_of(input)),
        });
        Some(Machine::new(plan, contributors.collect(), cx.limits.step_bytes))
    }

    fn next_step(&mut self, cx: &mut Cx, session: &Session, vault: &Vault) -> Option<Outcome> {
        let (machine, position) = (self.machine.as_mut()?, &mut self.position);
        let count = machine.needs();
        let total: Demand = std::array::from_fn(|index| position.used[index] + count[index]);
        let Some(stock) = vault.take(cx, session, position.used, count) else {
            let beyond_window = Item::ALL.iter().any(|item| {
                total[*item as usize] > session.stock_target(cx.committee, cx.limits, *item)
            });
            if beyond_window
                && session.attempt.checkpoints.len() == position.passed
                && session.attempt.needs.get(&cx.me) != Some(&total)
            {
                cx.motion(session, Motion::Need(self.attempt, total));
            }
            return None;
        };
        position.used = total;
        self.stretch.stock_bytes += Item::ALL
            .iter()
            .map(|item| count[*item as usize] * session.item_bytes(*item))
            .sum::<u64>();
        // A failed read poisons the disk, so nothing computed from these zeros ever leaves.
        let zeros = || vec![F::ZERO; session.terms.sections.iter().sum()];
        let step = machine.step(stock, &mut |bank| {
            session.inputs_of(bank)[0]
                .and_then(|input| vault.holdings.shares(cx, session, input))
                .unwrap_or_else(zeros)
        });
        cx.again();
        match step {
            Step::Open(shares) => {
                tracing::debug!(step = position.step, values = shares.len(), "opening");
                self.awaited = Some(shares.len());
                if position.passed >= session.attempt.checkpoints.len() && !shares.is_empty() {
                    self.openers.get_mut(&position.step)?.start(cx, shares);
                }
                None
            }
            Step::Done(outcome) => {
                (self.finished, self.machine) = (true, None);
                self.openers.retain(|_, opener| opener.is_started());
                Some(outcome)
            }
        }
    }

    /// The awaited values, if a quorum has passed them and they are in a checkpoint's blob.
    fn replay(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        vault: &mut Vault,
        length: usize,
    ) -> Option<Vec<F>> {
        if length == 0 {
            return Some(Vec::new());
        }
        if self.stretch.replay.is_none() {
            session.attempt.checkpoints.get(self.position.passed)?;
            let blob = blob_id(session, self.position.passed);
            (vault.blobs.obtain(cx, session, blob) == Whole::Here).then_some(())?;
            self.stretch.replay = from_bytes(&vault.blobs.wholes.get(cx.disk, blob)?);
        }
        Some(self.stretch.replay.as_ref()?[self.stretch.opened.len()..][..length].to_vec())
    }

    fn resume(&mut self, cx: &mut Cx, session: &Session, mut opened: Vec<F>) -> Option<()> {
        let machine = self.machine.as_mut()?;
        tracing::debug!(step = self.position.step, "opened");
        machine.resume(&opened);
        self.stretch.opened.append(&mut opened);
        self.awaited = None;
        self.position.step += 1;
        let interval = cx.limits.checkpoint_bytes * if session.terms.cold { 1 } else { 4 };
        if self.stretch.stock_bytes.max((self.stretch.opened.len() * F::BYTES) as u64) >= interval {
            self.position.passed += 1;
            self.unsaved =
                Some((self.position, machine.save(), std::mem::take(&mut self.stretch).opened));
        }
        cx.again();
        Some(())
    }

    fn save_checkpoint(&mut self, cx: &mut Cx, session: &Session, vault: &mut Vault) {
        let Some((position, wires, opened)) = self.unsaved.take() else { return };
        let (index, encoded) = (position.passed - 1, Encoded::new(cx.committee, as_bytes(&opened)));
        self.saved.put(cx.disk, blob_id(session, index), wires.into());
        vault.blobs.fragments.put(cx.disk, blob_id(session, index), encoded.fragment(cx.me));
        self.reached.insert(
            index,
            Checkpoint { step: position.step, used: position.used, opened: encoded.root() },
        );
    }

    /// Votes for this party's checkpoints, and drops what precedes the newest stable one of them.
    fn follow_checkpoints(&mut self, cx: &mut Cx, session: &Session, vault: &mut Vault) {
        let stable = session.attempt.checkpoints.len();
        if let Some((index, checkpoint)) = self.reached.extract_if(..stable, |_, _| true).last() {
            self.floor =
                Position { step: checkpoint.step, used: checkpoint.used, passed: index + 1 };
            let (ids, kept) = (session.attempt.checkpoint_blobs(), blob_id(session, index));
            self.saved.put(cx.disk, ids.end - 1, codec::encode(&self.floor).into());
            self.saved.retain(cx.disk, |id| id >= kept);
            vault.blobs.wholes.retain(cx.disk, |id| !(ids.start..=kept).contains(&id));
            cx.again();
        }
        let me = cx.me;
        let passed = session.attempt.checkpoints.last().map_or(0, |checkpoint| checkpoint.step);
        self.openers.retain(|step, _| *step >= passed.min(self.position.step));
        for (index, checkpoint) in
            self.reached.iter().filter(|(index, _)| session.attempt.takes_checkpoint(me, **index))
        {
            cx.motion(session, Motion::Checkpoint(self.attempt, *index, *checkpoint));
        }
    }

    pub fn serve(
        &mut self,
        session: &Session,
        step: u64,
        hop: Hop,
        data: bool,
        asker: Party,
    ) -> Serve {
        match self.openers.get_mut(&step) {
            Some(opener) => opener.serve(hop, data, asker),
            None if session
                .attempt
                .checkpoints
                .last()
                .is_some_and(|checkpoint| step < checkpoint.step) =>
            {
                Serve::Never
            }
            None => Serve::Later,
        }
    }
}

fn blob_id(session: &Session, checkpoint: usize) -> Id {
    session.attempt.checkpoint_blobs().start + checkpoint as u64
}
