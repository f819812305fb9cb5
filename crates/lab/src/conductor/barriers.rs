//! What the banks' facts say about a night as a whole.

use super::AllFacts;
use crate::{
    board::{NightFacts, Sighting, Time, Timetable, now},
    child::Harm,
    fault::When,
    run::Run,
};
use std::collections::BTreeSet;
use tidewater_base::Party;
use tidewater_lies::How;
use tidewater_node::api::Phase;

/// The most that the cut-off waits for a liar to be caught, after the honest banks have receipts.
const LIARS_GRACE_MS: Time = 2000;

/// Every bank's facts about one night, for which all of them are ready.
pub(super) struct Tonight<'a> {
    pub run: &'a Run<'a>,
    pub index: usize,
    pub facts: &'a AllFacts,
}

impl<'a> Tonight<'a> {
    pub fn new(run: &'a Run<'a>, index: usize, facts: &'a AllFacts) -> Self {
        Self { run, index, facts }
    }

    pub fn banks(&self) -> impl Iterator<Item = (Party, &'a NightFacts)> + use<'a> {
        self.facts.iter().filter_map(|(bank, facts)| Some((*bank, facts.night.as_ref()?)))
    }

    pub fn honest(&self) -> impl Iterator<Item = (Party, &'a NightFacts)> {
        self.banks().filter(|(bank, _)| self.run.scenario.is_honest(*bank, self.index))
    }

    /// The banks that figures are taken over: those that nothing touches or, if something touches
    /// every bank, all that must deliver.
    pub fn measured(&self) -> Vec<(Party, &'a NightFacts)> {
        let scenario = &self.run.scenario;
        let steady: Vec<_> =
            self.banks().filter(|(bank, _)| scenario.is_steady(*bank, self.index)).collect();
        if steady.is_empty() {
            return self
                .banks()
                .filter(|(bank, _)| scenario.must_deliver(*bank, self.index))
                .collect();
        }
        steady
    }

    /// The outages that have begun at some bank.
    pub fn outages(&self) -> BTreeSet<usize> {
        let first = self.run.scenario.faults.len();
        self.banks().flat_map(|(_, night)| night.fired.range(first..).map(|(id, _)| *id)).collect()
    }

    pub fn delivered(&self) -> usize {
        self.honest().filter(|(_, night)| night.delivered_at.is_some()).count()
    }

    /// The seats of the filers that some honest node has harmed in this way.
    pub fn harmed(&self, harm: Harm) -> BTreeSet<usize> {
        let all = self.honest().flat_map(|(_, night)| &night.harmed);
        all.filter(|(kind, _)| *kind == harm).map(|(_, seat)| *seat).collect()
    }

    /// The filers who dealt their books truly, and were harmed all the same.
    pub fn wronged_filers(&self) -> BTreeSet<&'a str> {
        let register = self.run.workload.plan().register();
        let harmed = self.honest().flat_map(|(_, night)| &night.harmed);
        let wronged = harmed.filter(|(_, seat)| self.run.filers[*seat].oddity.is_none());
        wronged.map(|(_, seat)| register[*seat].name.as_str()).collect()
    }

    /// How many filers the cut-off waits for.
    pub fn filers_awaited(&self) -> usize {
        self.run.seats() - self.banks().map(|(_, night)| night.filers.done).sum::<usize>()
    }

    /// How many hosts have dealt all the packets that they deal ahead.
    pub fn hosts_dealt(&self) -> usize {
        self.banks().filter(|(_, night)| night.filers.is_dealt).count()
    }

    /// The banks whose stock is awaited. Nodes make new stock only if it will be full long before a
    /// timed cut-off, so that waits for it too.
    pub fn unstocked(&self) -> Vec<Party> {
        let measured = self.measured().into_iter();
        let is_making = |view: Sighting| view.lots > 0 || view.stock < view.demand;
        let lacks =
            |it: &NightFacts| it.stocked_at.is_none() || self.run.timed && is_making(it.view);
        let lacking = measured.filter(|(_, night)| !self.run.cold && lacks(night));
        lacking.map(|(bank, _)| bank).collect()
    }

    /// The banks that the cut-off waits for: to file, or to see the stock full.
    pub fn not_ready(&self) -> Vec<Party> {
        let scenario = &self.run.scenario;
        let too_late = |bank| {
            scenario
                .lateness(bank, self.index)
                .is_some_and(|(_, late)| late.cue.when >= When::Cutoff)
        };
        let can_file = |bank| !self.facts[&bank].dead && !too_late(bank);
        let filing =
            self.banks().filter(|(bank, night)| night.filed_at.is_none() && can_file(*bank));
        let mut waiting: Vec<_> = filing.map(|(bank, _)| bank).collect();
        waiting.retain(|bank| !self.gives_up_on(*bank));
        waiting.extend(self.unstocked());
        waiting.sort_unstable();
        waiting.dedup();
        waiting
    }

    /// Some liars never get a receipt, so the cut-off does not wait for theirs. One whose lie can be
    /// proven gets a moment for that, since no complaint about its book counts after the seal.
    fn gives_up_on(&self, bank: Party) -> bool {
        let Some(how) = self.run.scenario.lie(bank).filter(|how| !how.files()) else {
            return false;
        };
        let mut honest = self.honest().filter_map(|(_, night)| night.filed_at).peekable();
        let had_time = honest.peek().is_some() && honest.all(|at| now() > at + LIARS_GRACE_MS);
        self.facts[&bank].lied && (how.offence().is_none() || self.has_caught(bank) || had_time)
    }

    /// The banks that the end of the night waits for: to deliver, or to be through with a fault.
    pub fn not_done(&self) -> Vec<Party> {
        let scenario = &self.run.scenario;
        let owes = |bank, night: &NightFacts| {
            scenario.must_deliver(bank, self.index) && night.delivered_at.is_none()
        };
        // A fault that is due at the first result may not have heard of it yet.
        let expects = |bank, night: &NightFacts| {
            let at_output = |when, index| when == When::Output && index == self.index;
            let mut faults = scenario.faults_of(bank).filter(|(_, fault)| !fault.is_lie());
            !self.facts[&bank].dead
                && faults.any(|(id, fault)| {
                    at_output(fault.cue.when, fault.cue.night) && !night.fired.contains_key(&id)
                })
        };
        let waiting = self
            .banks()
            .filter(|(bank, night)| night.troubled || owes(*bank, night) || expects(*bank, night));
        waiting.map(|(bank, _)| bank).collect()
    }

    /// Whether some honest node has proof against this bank.
    pub fn has_caught(&self, liar: Party) -> bool {
        self.honest().any(|(_, night)| {
            night.abusers.contains(&liar) || night.accused.iter().any(|(bank, _)| *bank == liar)
        })
    }

    /// Whether a lie was told that honest nodes could notice, and have not yet.
    pub fn awaits_detection(&self) -> bool {
        let scenario = &self.run.scenario;
        let leaves_traces = |how: How| how.offence().is_some() || how == How::Equivocate;
        let at_large =
            |bank| scenario.lie(bank).is_some_and(leaves_traces) && !self.has_caught(bank);
        self.facts.iter().any(|(bank, facts)| facts.lied && at_large(*bank))
    }

    /// The session as the honest node that is furthest sees it.
    pub fn view(&self) -> Sighting {
        let views = self.honest().map(|(_, night)| night.view);
        views
            .max_by_key(|view| (view.attempt, view.phase, view.step, view.stock, view.filed))
            .unwrap_or_default()
    }

    /// The phase in one word.
    pub fn phase(&self, timetable: &Timetable) -> &'static str {
        match self.view().phase {
            _ if timetable.first_result => "delivering",
            None | Some(Phase::Approving) => "approving",
            Some(Phase::Open) if timetable.cutoff_at.is_some() => "sealing",
            Some(Phase::Open) => "open",
            Some(Phase::Evaluating) => "evaluating",
            Some(Phase::Certifying) => "certifying",
        }
    }

    /// A line of progress.
    pub fn describe(&self, timetable: &Timetable) -> String {
        let view = self.view();
        let n = self.run.committee().n;
        let phase = self.phase(timetable);
        let night = if self.run.query(self.index).is_some() {
            "query, ".into()
        } else if self.run.nights > 1 {
            format!("night {}, ", self.index)
        } else {
            String::new()
        };
        let mut stock = format!("stock {}/{}", view.stock, view.demand);
        if view.stock == view.demand && view.lots > 0 {
            stock += &format!(" and {} lots anew", view.lots);
        }
        let dealt: usize = self.banks().map(|(_, night)| night.filers.dealt_ahead).sum();
        let detail = match phase {
            "approving" => format!(
                "{}/{n} banks",
                self.banks().filter(|(_, night)| night.view.phase.is_some()).count()
            ),
            "open" if dealt > 0 && timetable.rush_at.is_none() => {
                format!("{dealt} filers' packets dealt ahead")
            }
            "open" if self.filers_awaited() > 0 => {
                format!(
                    "filed {}/{n}, {stock}, {} filers to come",
                    view.filed,
                    self.filers_awaited()
                )
            }
            "open" | "sealing" => format!("filed {}/{n}, {stock}", view.filed),
            "delivering" => {
                let owes =
                    |(bank, _): &(Party, _)| self.run.scenario.must_deliver(*bank, self.index);
                let owing: Vec<_> = self.banks().filter(owes).collect();
                let done = owing.iter().filter(|(_, night)| night.delivered_at.is_some()).count();
                format!("{done}/{} banks", owing.len())
            }
            "certifying" => format!("after {} steps", view.step),
            _ => format!("filed {}/{n}, {stock}, step {}", view.filed, view.step),
        };
        let attempt = if view.attempt > 0 {
            format!(", attempt {}", view.attempt + 1)
        } else {
            String::new()
        };
        format!("{night}{phase}: {detail}{attempt}")
    }
}
