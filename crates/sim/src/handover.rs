//! A roster's whole epoch, from its founding to its succession, under a drawn scenario's faults.
//!
//! Liars approve the successor from the start. Honest operators take turns to approve it and to
//! change their minds, too few at once to make a quorum. Once every night holds an honest receipt, they all
//! approve for good.

use crate::{Breach, Milestone, Promise, Report, Scenario, World, ms};
use std::time::Duration;
use tidewater_base::{Digest, Party, PartySet, Revision};
use tidewater_protocol::{
    Statement,
    decisions::{self, Subject},
    membership::{Change, Command, HandoverPhase, Stage},
};

/// How often operators look at their nodes.
const POLL: Duration = ms(500);

/// Runs a scenario as a roster's epoch. Odd seeds start with the founding.
pub fn past_epoch(mut scenario: Scenario) -> Result<Report, Breach> {
    scenario.founding = scenario.seed % 2 == 1;
    let change = Change::to(Digest([7; 32]), None);
    end_epoch(&mut World::new(scenario), change, &mut |_| Ok(true))
}

/// Runs a world until it has certified a change. `look` has a turn whenever the operators do, and says
/// whether the epoch may end.
pub(crate) fn end_epoch(
    world: &mut World,
    change: Change,
    look: &mut dyn FnMut(&mut World) -> Result<bool, Breach>,
) -> Result<Report, Breach> {
    let scenario = &world.scenario;
    let nights = scenario.nights.len();
    let honest = scenario.honest();
    let at_once = scenario.committee.quorum() - scenario.corrupt.len() - 1;
    let mut wavering = PartySet::default();
    let mut turns = honest.iter().cycle();
    let mut withdrawals = 0;
    // A liar's receipt is no protection, since its conviction voids it.
    let is_safe = |world: &World, night| match world.session(night) {
        Some(session) => session.accepted().any(|input| honest.contains(input.dealer)),
        None => Milestone::Over.is_reached(world.ledger(), night),
    };
    while !look(world)? || !(0..nights).all(|night| is_safe(world, night)) {
        let logged = |party: &Party| {
            world.ledger().handovers.of(*party).is_some_and(|own| own.stage >= Stage::Near)
        };
        let counted: PartySet = honest.iter().filter(logged).collect();
        // A restored disk may hold an approval that was taken back, so parties with plots of their
        // own to lose one are left out.
        if (wavering | counted).len() < at_once {
            wavering =
                wavering | turns.next().into_iter().filter(|p| world.keeps_disk(*p)).collect();
        }
        withdrawals += (wavering & counted).len() as u64;
        wavering = wavering - counted;
        world.operate(change, wavering | world.scenario.corrupt)?;
        let early = || "a successor was chosen that no quorum approved at once".into();
        Promise::Agreement.require(world.ledger().successor.is_none(), early)?;
    }
    let is_signed =
        |world: &World, party| matches!(world.stage(party), Some(HandoverPhase::Certified(_)));
    while !world.plots.is_empty() || !world.present().iter().all(|party| is_signed(world, party)) {
        world.operate(change, world.scenario.committee.all())?;
        look(world)?;
    }
    let mut report = world.finish()?;
    world.present().iter().try_for_each(|party| world.check_succession(party, change.successor))?;
    report.tally.add("rosters founded", world.scenario.founding.into());
    report.tally.add("approvals withdrawn", withdrawals);
    report.tally.count("handovers");
    Ok(report)
}

impl World {
    pub(crate) fn stage(&self, party: Party) -> Option<HandoverPhase> {
        Some(self.status(party)?.handover?.stage)
    }

    /// Has a party's operator approve a change anew, under the next revision, unless its node refuses.
    pub fn approve_change(&mut self, party: Party, change: Change) {
        let last = self.status(party).and_then(|own| own.decisions.latest(&Subject::Roster));
        let revision = last.and_then(|last| last.revision.next()).unwrap_or(Revision::FIRST);
        let start = decisions::Command::Start(Subject::Roster, revision, change.into());
        drop(self.command(party, start.into()));
    }

    /// Has a bank withdraw the approval of a roster or release that its node shows.
    pub(crate) fn withdraw_change(&mut self, party: Party) -> bool {
        let last = self.status(party).and_then(|own| own.decisions.latest(&Subject::Roster));
        let ending = decisions::Command::end(Subject::Roster, last.map(|last| last.revision));
        self.command(party, ending.into()).is_ok()
    }

    pub(crate) fn keeps_disk(&self, party: Party) -> bool {
        let mut steps = self.scenario.plots.iter().flatten();
        !steps.any(|step| matches!(step, crate::Step::Lose(whose, _) if *whose == party))
    }

    /// Has these parties approve the successor, and the others withdraw, and then waits a little.
    pub(crate) fn operate(&mut self, change: Change, willing: PartySet) -> Result<(), Breach> {
        for party in self.scenario.committee.all().iter() {
            let is_told = self
                .status(party)
                .and_then(|it| it.handover)
                .is_some_and(|it| it.is_confirmed || it.is_upgrade);
            // A node that is down or catching up is asked again.
            match (willing.contains(party), self.stage(party)) {
                (true, None) => self.approve_change(party, change),
                (true, Some(HandoverPhase::Founding | HandoverPhase::Proposed)) if !is_told => {
                    drop(self.command(party, Command::Founded(change.successor).into()))
                }
                (false, Some(HandoverPhase::Founding | HandoverPhase::Proposed)) => {
                    self.withdraw_change(party);
                }
                _ => {}
            }
        }
        self.run_for(POLL)
    }

    fn check_succession(&mut self, party: Party, successor: Digest) -> Result<(), Breach> {
        let roster = self.identity(party).roster.clone();
        let results =
            (0..self.scenario.nights.len()).filter_map(|night| self.delivery(party, night));
        let last = results.map(|it| it.certificate.statement).max_by_key(|it| it.sequence);
        let last = last.map_or(roster.id(), |verdict| verdict.digest());
        let holds = matches!(self.stage(party), Some(HandoverPhase::Certified(signed))
            if signed.verify(&roster).is_ok()
                && (signed.statement.successor, signed.statement.last) == (successor, last));
        Promise::Order.require(holds, || format!("party {party} lacks the right succession"))
    }
}
