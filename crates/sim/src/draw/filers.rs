//! Adds filers to a drawn scenario, and turns its faults on them.

use super::Draw;
use crate::{Filer, Milestone, Scenario, Step, Traffic, ms};
use rand::{Rng, seq::SliceRandom};
use std::time::Duration;
use tidewater_base::PartySet;
use tidewater_lies::{Cheat, How};

impl Draw {
    pub(super) fn add_filers(&mut self, scenario: &mut Scenario) {
        let seats = self.pick(&[1, 3, 6, 6, 12, 20]);
        let odds = self.pick(&[2, 4, 4, 100]);
        // A key that is struck in one night stays so.
        let cheats =
            Vec::from_iter((0..seats).map(|_| self.one_in(odds).then(|| self.cheat(scenario))));
        for night in &mut scenario.nights {
            night.program.lanes = night.program.lanes.min(300);
            let lanes = night.program.lanes;
            for (_, book) in night.banks.iter_mut().flat_map(|bank| &mut bank.books) {
                book.truncate(1 + lanes);
            }
            night.filers =
                cheats.iter().map(|cheat| self.filer(lanes, *cheat, scenario.corrupt)).collect();
            night.awaits_filers = !self.one_in(3);
            let longer = self.pick(&[0, 30, 60]);
            night.banks.iter_mut().for_each(|bank| bank.cuts_off += ms(1000 * longer));
        }
        for (_, how) in &mut scenario.lies {
            use How::*;
            let of_slips = self.pick(&[WithheldSlips, GarbledSlips, SlanderedSlips, StarvedStrips]);
            *how = self.pick(&[LyingCarrier, LyingCarrier, of_slips, *how, *how]);
        }
        for step in scenario.plots.iter_mut().flatten() {
            *step = self.aimed_at_filers(*step, seats);
        }
        if self.one_in(2) {
            self.encrypt(scenario);
        }
    }

    /// Has the books encrypted. In one night of three the liars then aim at the folds.
    fn encrypt(&mut self, scenario: &mut Scenario) {
        scenario.encrypts = true;
        let stalls = !scenario.lies.is_empty() && self.one_in(3);
        if stalls {
            let lie = self.pick(&[How::StalledFolds, How::StarvedStrips]);
            scenario.lies.iter_mut().for_each(|(_, how)| *how = lie);
        }
        for filer in scenario.nights.iter_mut().flat_map(|night| &mut night.filers) {
            if stalls && filer.cheat.is_some() {
                filer.cheat = Some(Cheat::InconsistentDealing(scenario.corrupt));
            }
        }
    }

    fn cheat(&mut self, scenario: &Scenario) -> Cheat {
        let n = self.committee.n;
        let t = self.committee.t();
        let count = self.pick(&[1, 1, t, t, t + 1, n]);
        let anyone = self.some_of(self.committee.all(), count);
        let starved = scenario.victim.map_or(anyone, |victim| crate::set([victim]));
        let shares = self.pick(&[PartySet::default(), starved]);
        let count = self.pick(&[1, t, t + 1]);
        let slips = Cheat::BadSlips { slips: self.some_of(self.committee.all(), count), shares };
        let proof = self.pick(&[Cheat::OutOfRange, Cheat::OverBy(1), Cheat::OtherBook]);
        let [anyone, starved] = [anyone, starved].map(Cheat::InconsistentDealing);
        self.pick(&[proof, slips, anyone, starved])
    }

    /// Draws a filer, which tries every member in the end, and so an honest one.
    fn filer(&mut self, lanes: usize, cheat: Option<Cheat>, corrupt: PartySet) -> Filer {
        let mut via = Vec::from_iter(0..self.committee.n);
        via.shuffle(&mut self.dice);
        if self.one_in(2) {
            via.sort_by_key(|carrier| !corrupt.contains(*carrier));
        }
        let mut books = Vec::new();
        let mut when = Duration::ZERO;
        for _ in 0..self.pick(&[0, 1, 1, 1, 1, 2, 2, 3, 5]) {
            when += self.time() * self.pick(&[1, 4]) / 2;
            books.push((when, Filer::book(self.dice.random(), lanes)));
        }
        let seeded = self.one_in(2).then(|| self.some_of(self.committee.all(), self.committee.t()));
        let mut reruns = Vec::new();
        for nth in 0..books.len() {
            if self.one_in(2) {
                when += self.time();
                reruns.push((when, nth));
            }
        }
        let held_back = self.pick(&[0, 0, 1, 4]) * self.time();
        Filer { books, reruns, held_back, via, seeded, cheat }
    }

    fn aimed_at_filers(&mut self, step: Step, seats: usize) -> Step {
        let folded = Milestone::Folded(self.dice.random_range(1..=seats.div_ceil(2)));
        match step {
            Step::Until(night, milestone) if milestone != Milestone::Sealed && !self.one_in(3) => {
                Step::Until(night, self.pick(&[Milestone::Carried, Milestone::Cut, folded, folded]))
            }
            Step::Starve(parties, Traffic::Checks) => Step::Starve(parties, Traffic::Folds),
            Step::Deafen(parties, Traffic::Reductions) => Step::Deafen(parties, Traffic::Folds),
            Step::Gag(parties, Traffic::Checks) => Step::Gag(parties, Traffic::Folds),
            _ => step,
        }
    }
}
