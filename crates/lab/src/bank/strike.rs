//! One bank's faults and outages in one night, and what sets each of them off.

use crate::{
    child::Wire,
    fault::{Cue, Kind, When},
    run::Run,
};
use std::time::{Duration, Instant};
use tidewater_base::Party;

/// Something that can set a strike off.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Trigger {
    /// The bank's clerk is about to approve, submit its last book, report its receipt or cut off.
    Clerk(When),
    /// The node's engine has come this far.
    Wire(Wire),
    /// Some node has delivered the result.
    FirstResult,
    /// The outage of this number has begun at another bank.
    Outage(usize),
}

/// A fault or an outage that has not begun.
pub(super) struct Strike {
    /// The strike's number in the run: the faults come first, then the outages.
    pub id: usize,
    pub kind: Kind,
    /// Any of these starts the delay.
    cues: Vec<Trigger>,
    delay: Duration,
    /// Any of these ends it early: a short run must not be over before a delayed fault strikes.
    deadlines: Vec<Trigger>,
    pub due: Option<Instant>,
}

impl Strike {
    pub fn all(run: &Run, bank: Party, night: usize) -> Vec<Self> {
        let scenario = &run.scenario;
        let faults = scenario.faults_of(bank).map(|(id, fault)| (id, fault.cue, fault.kind));
        let outages = (scenario.faults.len()..)
            .zip(&scenario.outages)
            .filter(|(_, outage)| outage.banks.contains(&bank));
        let outages =
            outages.map(|(id, outage)| (id, outage.cue, Kind::CutOff { down_s: outage.down_s }));
        let tonight = faults.chain(outages).filter(|(_, cue, _)| cue.night == night);
        tonight.map(|(id, cue, kind)| Self::new(run, id, cue, kind)).collect()
    }

    fn new(run: &Run, id: usize, cue: Cue, kind: Kind) -> Self {
        let lying = kind.lie().is_some();
        let late = kind == Kind::Late;
        // A lie must be on before the turn that tells it, so it begins just ahead of its moment.
        let last_layer = Trigger::Wire(run.wire_at_layer(u64::MAX));
        let cues = match cue.when {
            When::Preprocessing if lying => vec![Trigger::Clerk(When::Start)],
            When::Submitting if lying => vec![Trigger::Clerk(When::Submitting)],
            When::Output if lying => vec![last_layer],
            // A late bank has no book under way and no receipt, so these moments are its peers'.
            When::Submitting if late => vec![Trigger::Wire(Wire::Filed(1))],
            When::Accepted if late => vec![Trigger::Wire(Wire::Filed(run.committee().t() + 1))],
            When::Start | When::Accepted | When::Cutoff => vec![Trigger::Clerk(cue.when)],
            When::Preprocessing => vec![Trigger::Wire(Wire::Preprocessing)],
            When::Submitting => vec![Trigger::Wire(Wire::HalfDealt)],
            When::Evaluation => {
                vec![Trigger::Wire(run.wire_at_layer(cue.layer.unwrap_or(run.layers() / 2)))]
            }
            When::Output => vec![Trigger::Wire(Wire::Delivered), Trigger::FirstResult],
        };
        let mut deadlines = Vec::new();
        if cue.after_s > 0.0 && lying {
            deadlines.push(last_layer);
        } else if cue.after_s > 0.0 && cue.when < When::Output {
            deadlines.push(Trigger::Wire(Wire::Computed));
        }
        if matches!(kind, Kind::CutOff { .. }) {
            deadlines.push(Trigger::Outage(id));
        }
        Self { id, kind, cues, delay: Duration::from_secs_f64(cue.after_s), deadlines, due: None }
    }

    pub fn trigger(&mut self, trigger: Trigger) {
        if self.deadlines.contains(&trigger) {
            self.due = Some(Instant::now());
            self.deadlines.clear();
        } else if self.due.is_none() && self.cues.contains(&trigger) {
            self.due = Some(Instant::now() + self.delay);
        }
    }

    /// The wires that it still listens to.
    pub fn wires(&self) -> impl Iterator<Item = Wire> {
        let cues = self.cues.iter().filter(|_| self.due.is_none());
        cues.chain(&self.deadlines).filter_map(|trigger| match trigger {
            Trigger::Wire(wire) => Some(*wire),
            _ => None,
        })
    }

    /// Whether it has to wait while the node is down.
    pub fn needs_node(&self) -> bool {
        matches!(self.kind, Kind::Restarted(_) | Kind::Slow(_))
    }
}
