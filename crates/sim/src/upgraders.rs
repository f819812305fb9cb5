//! What operators and drivers do for an upgrade. To the old ledger, a test run is only a restart.

use crate::{Dice, Step, Tally, World, ms, network::up_to, plot::Plot, set};
use rand::Rng;
use tidewater_base::{PartySet, Revision};
use tidewater_protocol::{
    Input,
    decisions::{self, Subject, Value},
    membership::{Change, Command, Finding},
};

/// What they remember of one upgrade.
#[derive(Default)]
pub(crate) struct Upgraders {
    tested: PartySet,
    /// The parties that have had their chance to withdraw while the findings come in.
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
            // The simulator's releases all deal alike. A party forgets that when it restarts.
            if !progress.obstacles.is_empty() {
                world.tell(party, Input::Ungated(Some(terms.to)));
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
                tally.add("withdrawals that race the choice", world.withdraw_change(party).into());
            }
        }
    }
}
