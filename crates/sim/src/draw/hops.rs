//! Draws what meets the early seal, and the race between an outcome and its abandonment.

use super::{Draw, Theme, plots::Steps};
use crate::{
    Loss, Milestone, Program, Scenario, Step, Traffic, ms, network::up_to, scenario::book, set,
};
use rand::Rng;
use tidewater_protocol::Cutoff;

/// A lone signer's night has no stock, so the first seeds, which every test run takes, keep their own.
const LONE_SIGNERS_FROM: u64 = 1000;

impl Draw {
    pub(super) fn add_last_hops(&mut self, scenario: &mut Scenario) {
        let kind = scenario.seed % 5;
        if kind == 3 && scenario.nights.len() == 1 && scenario.nights[0].filers.is_empty() {
            let again = crate::Night { follows: true, ..scenario.nights[0].clone() };
            scenario.nights.push(again);
        }
        if kind == 0 || kind == 3 {
            self.punctual(scenario);
        }
        if kind < 4 && self.one_in(3) {
            scenario.plots.push(self.impatience(scenario.nights.len() - 1));
        } else if scenario.seed >= LONE_SIGNERS_FROM
            && kind < 3
            && self.theme != Theme::Amnesia
            && self.one_in(3)
        {
            self.lone_signer(scenario);
        }
    }

    /// Only one party computes the first night's outcome. It may then forget that, and all are asked to
    /// abandon. This joins a plot that has lost disks, so that no more are lost at once.
    fn lone_signer(&mut self, scenario: &mut Scenario) {
        let (all, honest) = (self.committee.all(), scenario.honest());
        let loser = |step: &Step| match *step {
            Step::Lose(party, _) if honest.contains(party) => Some(party),
            _ => None,
        };
        let found = scenario.plots.iter_mut().find_map(|it| Some((it.iter().find_map(loser)?, it)));
        let night = &mut scenario.nights[0];
        let Some((party, plot)) = found.filter(|_| night.filers.is_empty()) else { return };
        // It can finish alone only if there is just one opening, of one hop.
        night.program = Program { lanes: 1, private: night.program.private, ..Program::default() };
        night
            .banks
            .iter_mut()
            .flat_map(|bank| &mut bank.books)
            .for_each(|(_, book)| book.truncate(2));
        let (own, others) = (set([party]), all - set([party]));
        let mut steps =
            vec![Step::Deafen(others, Traffic::Steps), Step::Until(0, Milestone::Sealed)];
        steps.extend([Step::Backup(party), Step::Until(0, Milestone::Named)]);
        steps.push(Step::Wait(ms(15_000)));
        if !self.one_in(4) {
            let loss = self.pick(&[None, Some(Loss::Old), Some(Loss::Old), Some(Loss::Empty)]);
            steps.push(Step::Crash(own));
            steps.extend(loss.map(|loss| Step::Lose(party, loss)));
            steps.extend([Step::Restart(own), Step::Joined(party)]);
        }
        steps.extend([Step::Abandon(0, own), Step::Wait(self.time()), Step::Abandon(0, others)]);
        steps.extend([Step::Wait(self.time()), Step::Feed(others), Step::CaughtUp(party)]);
        let at = if self.theme == Theme::Meetings { plot.len() } else { 0 };
        plot.splice(at..at, steps);
    }

    /// The first night is timed, and most books are in by then. Some come at the last moment, and some clocks are set.
    fn punctual(&mut self, scenario: &mut Scenario) {
        let trip = 4 * (scenario.weather.delay + scenario.weather.jitter);
        let night = &mut scenario.nights[0];
        if night.awaits_filers {
            return;
        }
        let open = night.banks.iter().map(|bank| bank.cuts_off).max().unwrap_or_default();
        let cutoff = open + 12 * trip + ms(10_000);
        night.cutoff = Cutoff::At(cutoff.as_secs());
        let count = self.pick(&[0, 1, 2]);
        for bank in self.some_of(self.committee.all(), count).iter() {
            let books = &mut night.banks[bank].books;
            let when = cutoff - up_to(&mut self.dice, 3 * trip + ms(3000));
            let when = books.last().map_or(when, |(last, _)| when.max(*last));
            books.push((when, book(&mut self.dice, &night.program, books.len() + 1)));
        }
        let count = self.dice.random_range(0..=self.committee.n);
        for party in self.some_of(self.committee.all(), count).iter() {
            // A step of up to two seconds is believed at once.
            let ahead = Step::Clock(party, ms(1900));
            let until = cutoff - ms(1900) - up_to(&mut self.dice, ms(2000));
            scenario.plots.push(vec![ahead, Step::Wait(until), Step::Clock(party, ms(0))]);
        }
    }

    /// Openings or signatures are held up from the seal on. Operators then restart parties, vote to
    /// abandon and withdraw, in any order.
    fn impatience(&mut self, night: usize) -> Steps {
        let all = self.committee.all();
        let some = |draw: &mut Self| {
            let count = draw.dice.random_range(1..=all.len());
            draw.some_of(all, count)
        };
        let held = some(self);
        let traffic = self.pick(&[Traffic::Steps, Traffic::Steps, Traffic::Documents]);
        let mut steps = vec![Step::Deafen(held, traffic), Step::Until(night, Milestone::Sealed)];
        steps.push(Step::Wait(ms(100 * some(self).len() as u64)));
        for _ in 0..self.dice.random_range(1..=6) {
            let parties = some(self);
            match self.dice.random_range(0..6) {
                0 | 1 => steps.extend([
                    Step::Crash(parties),
                    Step::Restart(parties),
                    Step::Wait(ms(30_000)),
                ]),
                2 => steps.push(Step::Resume(night, parties)),
                _ => steps.push(Step::Abandon(night, parties)),
            }
            steps.push(Step::Wait(self.time() / 4));
        }
        steps.extend([
            Step::Feed(held),
            Step::Wait(self.time() / 8),
            Step::Abandon(night, some(self)),
        ]);
        steps
    }
}
