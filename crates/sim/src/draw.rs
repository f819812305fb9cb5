//! Draws a scenario from a seed.
//!
//! At most t parties are faulty at once. The corrupt count, and so do the dead, and a party that
//! has lost its disk until it reports that it has caught up. Crashes and delays are free.

use crate::{
    Dice, Fate, Habits, Loss, Machine, Milestone, Moment, Night, Program, Scenario, Step, Weather,
    ms, network::up_to, scenario::book, set,
};
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};
use std::{ops::RangeInclusive, time::Duration};
use tidewater_base::{Committee, Party, PartySet};
use tidewater_lies::How;
use tidewater_protocol::{Cutoff, ledger::LotPhase};

/// Which faults a seed may draw, besides a hostile network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Mix {
    /// None.
    Honest,
    /// Up to t liars.
    Liars,
    /// Crashes, deaths and lost disks.
    Crashes,
    /// Both.
    All,
}

struct Draw {
    dice: Dice,
    committee: Committee,
    nights: usize,
}

impl Scenario {
    /// The scenario of this seed, with a size from `sizes`.
    pub fn draw(seed: u64, mix: Mix, sizes: RangeInclusive<usize>) -> Self {
        let mut dice = Dice::seed_from_u64(seed);
        dice.set_stream(1 + mix as u64);
        // Cost grows faster than n², and at n = 3t+1 every honest party is needed.
        let sizes: Vec<_> = sizes.collect();
        let weight = |n: &usize| if n % 3 == 1 { 4.0 } else { 1.0 } / (n * n) as f64;
        let n = *sizes.choose_weighted(&mut dice, weight).expect("a size");
        let nights = *[1, 1, 1, 1, 1, 2, 2, 3].choose(&mut dice).expect("a choice");
        Draw { dice, committee: Committee { n }, nights }.scenario(seed, mix)
    }
}

impl Draw {
    fn one_in(&mut self, odds: u32) -> bool {
        self.dice.random_ratio(1, odds)
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.dice).expect("a choice")
    }

    fn some_of(&mut self, parties: PartySet, count: usize) -> PartySet {
        set(parties.iter().choose_multiple(&mut self.dice, count))
    }

    /// A time of any scale, from nothing to many graces.
    fn time(&mut self) -> Duration {
        let scale = self.pick(&[100, 1000, 1000, 3000, 3000, 10_000, 30_000]);
        up_to(&mut self.dice, ms(scale))
    }

    fn scenario(mut self, seed: u64, mix: Mix) -> Scenario {
        let (all, t) = (self.committee.all(), self.committee.t());
        let liars = match mix {
            Mix::Honest | Mix::Crashes => 0,
            Mix::Liars if self.one_in(4) => self.dice.random_range(1..=t),
            Mix::Liars => t,
            Mix::All => self.dice.random_range(0..=t),
        };
        let corrupt = self.some_of(all, liars);
        let (mut plots, mut spare, mut living) = (Vec::new(), t - liars, all - corrupt);
        let lies = self.lies(corrupt, &mut plots);
        if matches!(mix, Mix::Crashes | Mix::All) {
            let deaths = if self.one_in(2) { self.dice.random_range(0..=spare) } else { 0 };
            let dead = self.some_of(living, deaths);
            (spare, living) = (spare - deaths, living - dead);
            plots.extend(dead.iter().map(|party| self.death(party)));
            plots.extend(self.crashes(living, spare));
        }
        if self.one_in(if mix == Mix::Liars { 2 } else { 3 }) {
            plots.push(self.starvation(living, corrupt));
        }
        Scenario {
            seed,
            committee: self.committee,
            founding: mix == Mix::Honest && self.one_in(8),
            nights: (0..self.nights).map(|_| self.night(living, spare)).collect(),
            corrupt,
            lies,
            victim: None,
            weather: self.weather(corrupt),
            plots,
        }
    }

    fn weather(&mut self, corrupt: PartySet) -> Weather {
        let delay = ms(self.pick(&[50, 200, 200, 400, 400, 1500]));
        let per_party = 1.0 / (self.committee.n * self.committee.n) as f64;
        Weather {
            delay,
            jitter: delay * self.pick(&[1, 1, 4, 16]) / 4,
            spikes: self.pick(&[0.0, 0.001, 0.02]),
            spike: ms(self.pick(&[2000, 10_000, 30_000])),
            duplicates: self.pick(&[0.0, 0.0, 0.05]),
            resets: self.pick(&[0.0, 0.0, 0.01, 0.1]) * per_party,
            turn: delay * self.pick(&[1, 2, 8]) / 4,
            quick: if self.one_in(2) { corrupt } else { PartySet::default() },
        }
    }

    /// Up to `spare` of the `living` may stay out of it, since a quorum must file.
    fn night(&mut self, living: PartySet, spare: usize) -> Night {
        let program = Program {
            lanes: self.pick(&[1, 3, 20, 20, 100, 300]),
            wide: self.one_in(3),
            products: !self.one_in(3),
            squares: self.one_in(2),
            comparison: self.one_in(4),
            private: self.one_in(2),
        };
        let abstainers = if self.one_in(6) { self.some_of(living, spare) } else { set([]) };
        let fate = match self.dice.random_range(0..12) {
            0 => Fate::Cancelled(self.committee.all(), self.time()),
            1 => Fate::Cancelled(self.some_of(living, self.committee.t()), self.time()),
            _ => Fate::Wanted,
        };
        let timed = self.one_in(4).then(|| Cutoff::At(self.time().as_secs()));
        let banks = 0..self.committee.n;
        Night {
            banks: banks.map(|bank| self.habits(&program, abstainers.contains(bank))).collect(),
            program,
            cold: self.one_in(2),
            cutoff: timed.unwrap_or(Cutoff::Manual),
            follows: self.one_in(2),
            fate,
        }
    }

    fn habits(&mut self, program: &Program, abstains: bool) -> Habits {
        let approves = if self.one_in(8) { self.time() } else { Duration::ZERO };
        let mut when = approves;
        let books = (1..=self.pick(&[1, 1, 1, 2, 3])).map(|tag| {
            when += self.time() / 4;
            (when, book(&mut self.dice, program, tag))
        });
        Habits {
            books: books.collect(),
            approves: (!abstains).then_some(approves),
            keyed: self.one_in(2),
            repeats: self.one_in(4),
            cuts_off: self.time() / 2,
            patient: self.one_in(2),
        }
    }

    /// The steps that wait for some point of some night.
    fn cue(&mut self) -> Vec<Step> {
        let filed = Milestone::Filed(self.dice.random_range(1..=self.committee.quorum()));
        let milestone = self.pick(&[
            Milestone::Opened,
            filed,
            Milestone::Lot(LotPhase::Reducing),
            Milestone::Lot(LotPhase::Checking),
            Milestone::Lot(LotPhase::Decided),
            Milestone::Sealed,
            Milestone::Checkpoint,
        ]);
        let night = self.dice.random_range(0..self.nights);
        vec![Step::Until(night, milestone), Step::Wait(self.time() / 4)]
    }

    fn lies(&mut self, corrupt: PartySet, plots: &mut Vec<Vec<Step>>) -> Vec<(Party, How)> {
        let common = self.one_in(3).then(|| self.pick(&How::ALL));
        let mut lies = Vec::new();
        for liar in corrupt.iter() {
            // The rest help, which matters when others are starved.
            if !self.one_in(8) {
                lies.push((liar, common.unwrap_or_else(|| self.pick(&How::ALL))));
                let cue = if self.one_in(3) { self.cue() } else { Vec::new() };
                plots.push([cue, vec![Step::Lie(set([liar]))]].concat());
            }
        }
        lies
    }

    /// Honest parties are starved while the others go on. Then the corrupt may fall silent.
    fn starvation(&mut self, living: PartySet, corrupt: PartySet) -> Vec<Step> {
        let starved = self.some_of(living, self.committee.t());
        let only = self.pick(&[None, None, Some(Machine::Engine), Some(Machine::Log)]);
        let mut steps = if self.one_in(2) { self.cue() } else { Vec::new() };
        steps.push(Step::Starve(starved, only));
        steps.extend(self.cue());
        steps.extend(self.cue());
        steps.extend((!self.one_in(4)).then_some(Step::Silence(corrupt)));
        steps.extend(self.one_in(3).then_some(Step::Reset(starved)));
        steps.push(Step::Feed(starved));
        steps
    }

    fn death(&mut self, party: Party) -> Vec<Step> {
        let mut steps = if self.one_in(3) { Vec::new() } else { self.cue() };
        steps.push(self.pick(&[Step::Crash(set([party])), Step::Silence(set([party]))]));
        steps
    }

    /// Plots among the `living`, of whom `spare` at a time may lose their disks.
    fn crashes(&mut self, living: PartySet, spare: usize) -> Vec<Vec<Step>> {
        let mut parties: Vec<_> = living.iter().collect();
        parties.shuffle(&mut self.dice);
        let mut plots = Vec::new();
        // Each plot has parties of its own, and the last loses no disk.
        for (index, own) in parties.chunks(parties.len().div_ceil(spare + 1)).enumerate() {
            let mut steps = Vec::new();
            for _ in 0..self.dice.random_range(1..=3) {
                let (party, loses) = (self.pick(own), index < spare && !self.one_in(4));
                steps.extend(self.crash(party, loses));
            }
            plots.push(steps);
        }
        if self.one_in(3) {
            let count = self.dice.random_range(self.committee.t() + 1..=2 * living.len());
            let (away, time) = (self.some_of(living, count), self.time() * 2);
            let outage = vec![Step::Crash(away), Step::Wait(time), Step::Restart(away)];
            plots.push([self.cue(), outage].concat());
        }
        plots
    }

    fn crash(&mut self, party: Party, loses: bool) -> Vec<Step> {
        let machine = self.pick(&[Machine::Log, Machine::Engine, Machine::Engine]);
        let moment = self.pick(&[Moment::BeforeCommit, Moment::AfterCommit]);
        let loss =
            self.pick(&[Loss::Empty, Loss::Empty, Loss::Old, Loss::Old, Loss::Torn(machine)]);
        let mut steps = self.cue();
        if loses && loss != Loss::Empty {
            steps.extend([Step::Backup(party), Step::Wait(self.time())]);
        }
        steps.push(if self.one_in(3) {
            Step::Crash(set([party]))
        } else {
            Step::CrashInWrite(party, machine, moment)
        });
        steps.extend(loses.then_some(Step::Lose(party, loss)));
        steps.extend([Step::Wait(self.time()), Step::Restart(set([party]))]);
        steps.extend(loses.then_some(Step::CaughtUp(party)));
        steps
    }
}
