//! Chooses what each step does.
//!
//! Every gate starts as soon as its operands are there, so independent gates share openings. A gate
//! too wide for one step runs in pieces. Pieces under way go first, which keeps steps full and
//! bounds the half-done comparisons in memory by a few steps' worth. Bundles are drawn between
//! steps, so they delay no opening.

use super::Stock;
use super::hands::Hands;
use super::task::Task;
use crate::compute::Wires;
use crate::gates::{Gate, GateKind};
use crate::outcome::{compute_joint, readers, release};
use crate::{Demand, Item, Plan, Status};
use serde::{Deserialize, Serialize};
use tidewater_algebra::Field;

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Schedule<F: Field> {
    /// For each node, whether it has been computed.
    done: Vec<bool>,
    /// For each node, how many readers have yet to finish.
    readers: Vec<u32>,
    /// The nodes still to compute that are no gate of their own.
    linear: Vec<usize>,
    /// The gates with entries that are not under way, and the first such entry.
    waiting: Vec<(usize, usize)>,
    /// The work under way, oldest first.
    tasks: Vec<Task<F>>,
    /// How many of the tasks take part in the coming step.
    active: usize,
    hands: Hands<F>,
    /// The bundles to draw next. No step begins until there are none.
    due: usize,
}

impl<F: Field> Schedule<F> {
    /// The schedule once the gathers are final.
    pub fn new(plan: &Plan) -> Self {
        let mut done = vec![false; plan.nodes().len()];
        plan.layout().gathers.iter().for_each(|&id| done[id] = true);
        let mut elsewhere = done.clone();
        plan.gates().iter().flat_map(|gate| &gate.nodes).for_each(|&id| elsewhere[id] = true);
        Self {
            done,
            readers: readers(plan),
            linear: plan.layout().joint.iter().copied().filter(|&id| !elsewhere[id]).collect(),
            waiting: (0..plan.gates().len()).map(|gate| (gate, 0)).collect(),
            tasks: Vec::new(),
            active: 0,
            hands: Hands::default(),
            due: 0,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.tasks.is_empty()
    }

    pub fn is_drawing(&self) -> bool {
        self.due > 0
    }

    pub fn draw(&mut self, plan: &Plan, stock: Stock<F>) {
        assert_eq!(stock.bundles.len(), plan.pattern().columns(), "not this plan's bundles");
        self.hands.draw(&stock.bundles);
    }

    pub fn needs(&self, plan: &Plan) -> Demand {
        let mut total = Demand::default();
        total[Item::Bundle as usize] = self.due as u64;
        self.tasks[..self.active].iter().for_each(|task| task.add_needs(plan, &mut total));
        total
    }

    /// The shares that the active tasks open.
    pub fn begin(&mut self, plan: &Plan, wires: &Wires<F>, mut stock: Stock<F>) -> Vec<F> {
        let tasks = &mut self.tasks[..self.active];
        let mut shares = Vec::with_capacity(tasks.iter().map(|task| task.opened(plan)).sum());
        tasks
            .iter_mut()
            .for_each(|task| task.begin(plan, wires, &self.hands, &mut stock, &mut shares));
        shares
    }

    /// Hands the active tasks their values. A gate's pieces end in the order that they began.
    pub fn finish(&mut self, plan: &Plan, wires: &mut Wires<F>, mut opened: &[F]) {
        let resting = self.tasks.split_off(self.active);
        for mut task in std::mem::take(&mut self.tasks) {
            let own = opened.split_off(..task.opened(plan)).expect("not what the step opened");
            let Some(mut results) = task.finish(plan, wires, own) else {
                self.tasks.push(task);
                continue;
            };
            let gate = &plan.gates()[task.gate];
            if let GateKind::Operand { group, mask, .. } = gate.kind {
                append(self.hands.opened(group, mask), results.remove(0), gate.len);
            }
            for (&id, entries) in gate.nodes.iter().zip(results) {
                append(wires[id].to_mut(), entries, gate.len);
                if wires[id].len() == gate.len {
                    self.complete(plan, wires, id);
                }
            }
        }
        assert!(opened.is_empty(), "not what the step opened");
        self.tasks.extend(resting);
    }

    fn complete(&mut self, plan: &Plan, wires: &mut Wires<F>, id: usize) {
        self.done[id] = true;
        release(&plan.nodes()[id].op, wires, &mut self.readers);
    }

    fn is_ready(&self, plan: &Plan, id: usize) -> bool {
        plan.nodes()[id].op.operands().all(|operand| self.done[operand])
    }

    fn can_start(&self, plan: &Plan, gate: &Gate) -> bool {
        match gate.kind {
            GateKind::Operand { source, group, .. } => self.done[source] && self.hands.holds(group),
            _ => gate.nodes.iter().all(|&id| self.is_ready(plan, id)),
        }
    }

    /// Computes all that needs no opening, and then prepares a draw or else fills the coming step.
    pub fn advance(
        &mut self,
        plan: &Plan,
        wires: &mut Wires<F>,
        statuses: &[Status],
        budget: usize,
    ) {
        for id in std::mem::take(&mut self.linear) {
            if self.is_ready(plan, id)
                && let Some(entries) = self.compute(plan, id, wires, statuses)
            {
                wires[id] = entries.into();
                self.complete(plan, wires, id);
            } else {
                self.linear.push(id);
            }
        }
        self.hands.begin(plan.bundles());
        self.due = self.hands.missing().min((budget / plan.pattern().columns()).max(1));
        self.active = 0;
        if !self.is_drawing() {
            self.fill_step(plan, budget);
        }
    }

    /// A product in a bundle has to wait for its operands' openings too.
    fn compute(
        &mut self,
        plan: &Plan,
        id: usize,
        wires: &Wires<F>,
        statuses: &[Status],
    ) -> Option<Vec<F>> {
        match plan.bundles().places.get(&id) {
            Some(&(group, pair)) => self.hands.multiply(plan.bundles(), group, pair),
            None => Some(compute_joint(plan, id, wires, statuses)),
        }
    }

    fn fill_step(&mut self, plan: &Plan, mut room: usize) {
        for task in &self.tasks {
            if task.weight(plan) > room && self.active > 0 {
                return;
            }
            room = room.saturating_sub(task.weight(plan));
            self.active += 1;
        }
        self.start_gates(plan, room);
    }

    fn start_gates(&mut self, plan: &Plan, mut room: usize) {
        for (index, start) in std::mem::take(&mut self.waiting) {
            let (gate, mut end) = (&plan.gates()[index], start);
            if self.can_start(plan, gate) {
                // A piece is sized for its heaviest round, so that each of its rounds fits a step.
                let weights = (0..gate.rounds()).map(|round| gate.price(round, F::BITS).weight());
                let fitting = room / weights.max().expect("a gate has a round");
                end += fitting.max(usize::from(self.tasks.is_empty())).min(gate.len - start);
            }
            if end > start {
                let task = Task::new(index, start..end);
                room = room.saturating_sub(task.weight(plan));
                self.tasks.push(task);
            }
            if end < gate.len {
                self.waiting.push((index, end));
            }
        }
        self.active = self.tasks.len();
    }
}

fn append<F>(wire: &mut Vec<F>, entries: Vec<F>, full_len: usize) {
    if entries.len() == full_len {
        *wire = entries;
    } else {
        wire.reserve_exact(full_len - wire.len());
        wire.extend(entries);
    }
}
