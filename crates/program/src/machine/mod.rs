//! Runs a plan on one party's shares.
//!
//! The machine is linear in its shares and decides everything from public values, so every party
//! runs the same steps and their openings line up. It first reads the banks' inputs, one at a time,
//! and checks their proofs. Then each step advances every gate that is ready, as far as the step's
//! size allows.

mod beaver;
mod floors;
mod hands;
mod intake;
mod schedule;
mod stock;
mod stored;
mod task;

pub use stock::Stock;

use crate::compute::Wires;
use crate::outcome::read_outcome;
use crate::{Demand, Outcome, Plan, Status};
use intake::Intake;
use schedule::Schedule;
use serde::{Deserialize, Serialize};
use tidewater_algebra::Field;
use tidewater_base::{Digest, codec};

const FORMAT_VERSION: u8 = 2;

/// A bank whose input was accepted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contributor {
    /// Its position among the banks.
    pub bank: usize,
    /// The challenge that each section was given, and then one that commits to them all.
    pub challenges: Vec<[u8; 32]>,
}

/// What the machine wants next.
pub enum Step<F> {
    /// Open these shares, and pass their values to [`Machine::resume`]. There may be none.
    Open(Vec<F>),
    /// The machine only took bundles. Nothing is opened, and there is nothing to resume.
    Drawn,
    /// The result, with private outputs still under their pads.
    Done(Outcome),
}

/// One party's evaluation. Call [`needs`](Self::needs), [`step`](Self::step) and
/// [`resume`](Self::resume) in turn until a step is [`Step::Done`].
pub struct Machine<F: Field> {
    plan: Plan,
    state: State<F>,
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
struct State<F: Field> {
    /// The most elements that a step opens.
    budget: usize,
    statuses: Vec<Status>,
    #[serde(with = "stored::wires")]
    wires: Wires<'static, F>,
    phase: Phase<F>,
    /// When the least that can be done opens more than a step may, the shares still to open.
    #[serde(with = "stored::elements")]
    unsent: Vec<F>,
    /// The values so far of such an opening.
    #[serde(with = "stored::elements")]
    received: Vec<F>,
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
enum Phase<F: Field> {
    Intake(Intake),
    Gates(Schedule<F>),
}

impl<F: Field> Machine<F> {
    /// A machine whose steps open at most `step_bytes`, or one element if that is more.
    ///
    /// Panics unless `F` is the plan's field, and the contributors are distinct banks with a
    /// challenge for each section and one more.
    pub fn new(plan: &Plan, contributors: Vec<Contributor>, step_bytes: usize) -> Self {
        assert_eq!(F::KIND, plan.field(), "not this plan's field");
        let mut statuses = vec![Status::Absent; plan.banks()];
        for Contributor { bank, challenges } in &contributors {
            assert_eq!(challenges.len(), plan.sections().len() + 1, "wrong number of challenges");
            assert_eq!(std::mem::replace(&mut statuses[*bank], Status::Counted), Status::Absent);
        }
        let state = State {
            budget: (step_bytes / F::BYTES).max(1),
            statuses,
            wires: crate::outcome::empty_gathers(plan),
            phase: Phase::Intake(Intake::new(contributors)),
            unsent: Vec::new(),
            received: Vec::new(),
        };
        Self { plan: plan.clone(), state }
    }

    /// Exactly the stock that the next step takes. It fills at most twice `step_bytes`, unless a
    /// single entry of a gate needs more.
    pub fn needs(&self) -> Demand {
        match &self.state.phase {
            Phase::Gates(schedule) if self.state.unsent.is_empty() => schedule.needs(&self.plan),
            _ => Demand::default(),
        }
    }

    /// Takes the next step. `inputs` gives this party's shares of all that a contributor dealt.
    /// It is called once for each contributor, and once more for one whose proof fails.
    pub fn step(&mut self, stock: Stock<F>, inputs: &mut dyn FnMut(usize) -> Vec<F>) -> Step<F> {
        assert_eq!(stock.counts(), Some(self.needs()), "not the stock that this step needs");
        let (plan, state) = (&self.plan, &mut self.state);
        let mut shares = match &mut state.phase {
            _ if !state.unsent.is_empty() => std::mem::take(&mut state.unsent),
            Phase::Intake(intake) => intake.read(plan, &mut state.wires, state.budget, inputs),
            Phase::Gates(schedule) if schedule.is_drawing() => {
                schedule.draw(plan, stock);
                schedule.advance(plan, &mut state.wires, &state.statuses, state.budget);
                return Step::Drawn;
            }
            Phase::Gates(schedule) if schedule.is_idle() => {
                return Step::Done(read_outcome(plan, &state.wires, &state.statuses));
            }
            Phase::Gates(schedule) => schedule.begin(plan, &state.wires, stock),
        };
        state.unsent = shares.split_off(shares.len().min(state.budget));
        Step::Open(shares)
    }

    /// Takes the values of the shares that the last step opened.
    pub fn resume(&mut self, opened: &[F]) {
        let state = &mut self.state;
        if state.unsent.is_empty() && state.received.is_empty() {
            return self.absorb(opened);
        }
        state.received.extend(opened);
        if state.unsent.is_empty() {
            let whole = std::mem::take(&mut state.received);
            self.absorb(&whole);
        }
    }

    fn absorb(&mut self, opened: &[F]) {
        let (plan, State { budget, statuses, wires, phase, .. }) = (&self.plan, &mut self.state);
        match phase {
            Phase::Gates(schedule) => schedule.finish(plan, wires, opened),
            Phase::Intake(intake) => {
                if intake.judge(plan, wires, statuses, opened) {
                    *phase = Phase::Gates(Schedule::new(plan));
                }
            }
        }
        if let Phase::Gates(schedule) = phase {
            schedule.advance(plan, wires, statuses, *budget);
        }
    }

    /// The state after a `resume` and before the next step. It holds shares, so keep it private.
    pub fn save(&self) -> Vec<u8> {
        codec::encode(&(FORMAT_VERSION, self.plan.fingerprint(), &self.state))
    }

    /// The machine that [`save`](Self::save) wrote for this plan, if these bytes are one.
    pub fn restore(plan: &Plan, bytes: &[u8]) -> Option<Self> {
        let (header, state) = codec::decode_prefix::<(u8, Digest)>(bytes)?;
        if header != (FORMAT_VERSION, plan.fingerprint()) || F::KIND != plan.field() {
            return None;
        }
        Some(Self { plan: plan.clone(), state: codec::decode(state)? })
    }
}
