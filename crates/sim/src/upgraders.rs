//! What operators and drivers do for an upgrade. To the old ledger, a test run is only a restart.

use crate::{Dice, Scenario, Step, Tally, World, ms, network::up_to, plot::Plot, set};
use rand::Rng;
use tidewater_base::{Party, PartySet, Revision};
use tidewater_protocol::{
    decisions::{self, Subject, Value},
    membership::{Change, Command, Finding, Obstacle},
};

/// What they remember of one upgrade.
#[derive(Default)]
pub(crate) struct Upgraders {
    tested: PartySet,
    /// Those that have had their chance to withdraw while the findings come in.
    doubted: PartySet,
}

impl Upgraders {
    /// Has each party that takes commands do what is next, if the change is an upgrade.
    pub fn look(&mut self, world: &mut World, change: Change, dice: &mut Dice, tally: &mut Tally) {
        let Some(terms) = change.upgrade else { return };
        for party in world.scenario.committee.all().iter() {
            let Some(status) = world.status(party).filter(|status| status.active) else { continue };
            let staging = Value::Release(terms.to);
            if status.upgrades.staged.get(&party) != Some(&terms.to) {
                let stage = decisions::Command::Start(Subject::Staging, Revision::FIRST, staging);
                drop(world.command(party, stage.into()));
            }
            let Some(progress) = status.upgrades.progress else { continue };
            if progress.run.passed().len() >= terms.need {
                progress
                    .obstacles
                    .iter()
                    .for_each(|obstacle| give_up(world, party, obstacle, tally));
            }
            if !self.tested.contains(party) {
                // One that a fault has kept from being called was in the run all the same.
                if progress.is_called || !self.tested.is_empty() {
                    self.tested.insert(party);
                    let (own, away) = (set([party]), up_to(dice, ms(10_000)));
                    let steps = [Step::Crash(own), Step::Wait(away), Step::Restart(own)].into();
                    world.plots.push(Plot { steps, since: world.now() });
                    tally.count("test runs");
                }
                continue;
            }
            drop(world.command(party, Command::Tested(change.digest(), Finding::Passed).into()));
            if self.doubted.insert(party) && dice.random_bool(0.5) {
                let withdrawn =
                    world.command(party, decisions::Command::End(Subject::Roster).into());
                tally.add("withdrawals that race the choice", withdrawn.is_ok().into());
            }
        }
    }
}

/// The switch waits for every holder of a kept night. So an operator votes to forget one that a liar lacks, or a
/// member that will not return.
fn give_up(world: &mut World, party: Party, obstacle: &Obstacle, tally: &mut Tally) {
    let Obstacle::LacksHolders(name, lacking) = obstacle else { return };
    let is_hopeless = world.plots.is_empty() && !lacking.is_subset(world.present());
    let night = (0..world.scenario.nights.len()).find(|night| Scenario::name(*night) == *name);
    let Some(night) = night.filter(|_| is_hopeless) else { return };
    let forget = tidewater_protocol::Command::forget(name.clone(), Revision::FIRST);
    if world.command(party, forget).is_ok() {
        // The checker reads there who was told to.
        world.scenario.plots.push(vec![Step::Forget(night, set([party]))]);
        tally.count("votes to forget for a switch");
    }
}
