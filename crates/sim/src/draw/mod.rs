//! Draws a scenario from a seed.
//!
//! At most t parties are faulty at once. The corrupt count, and so do the dead, and a party that
//! has lost its disk until it reports that it has caught up. Crashes and delays are free.
//!
//! - Size: 4 to 13 parties (`--largest`), weighted towards small sizes and towards n = 3t+1, where
//!   every honest party is needed.
//! - Sessions: One to three, at once or in turn, cold or not, with a timed or manual cut-off. Some
//!   are cancelled.
//! - Operators: Banks start and end things under rising revisions, and old jobs run again, also
//!   after restores. They cancel a night in turn and approve it again. They vote to abandon a night
//!   and withdraw, also after parties were restarted, or signers restored in turn. They set
//!   clocks back, and file at the last moment.
//! - Programs: 1 to 1,200 lanes of few or many digits, with any of products, squares, a comparison
//!   and a private output. Products and squares together take bundles beside triples, unless the
//!   night is cold. A short cold night with a comparison, or of three lanes with secret keys, also has two screens.
//! - Clients: Up to five books each, as rising revisions, with or without keys, late or never sent.
//!   Old jobs run again, also after a lost disk, with other figures or without their keys.
//! - Network: Delays of up to 1.5 s with up to 6 s of jitter, spikes of 30 s, reordering,
//!   duplicates, and resets that lose all in flight. In one run of six, t honest parties have thin
//!   uplinks.
//! - Holds: One kind of message is held back among any parties. Or t honest parties are starved
//!   while the corrupt help, and then the corrupt fall silent.
//! - Liars (`liars`, `all`): Up to t, each with one of the lab's behaviours, from the start or from
//!   some point of a night. In one run of three, their false approvals and withdrawals may
//!   outnumber their true ones.
//! - Crashes (`crashes`, `all`): Before or after a commit of either disk, singly or all at once.
//!   Deaths for good. Empty disks, old backups, and a backup of only one disk.
//! - Restores (`restores`): Parties meet one slow party in turn, and are restored to before that,
//!   so that only it has their lost blocks. Up to t−1 others lie.
//! - Refills (`refills`): A party is stranded, and the cut-off comes at some stage of the new
//!   stock. Some parties, or all, have the disk for only one.
//! - Tight disks (`disks`): Three to five nights overlap, under any fault, on disks for one or two.
//!   No party may hold more than its disk.
//! - Filers (`filers`): All of the above, with filers that correct their books, run old jobs again,
//!   seed the wrong members, or cheat. Carriers lie and hold drafts back, half of the nights
//!   encrypt their books, members stall folds or sleep through them, and disks are wiped
//!   in turn.
//! - Readers (`readers`): Any of the above, with one or two readers. Dealers deal false pads. While
//!   the annex is held up, parties restart, lose disks and vote to forget it.
//! - Kept values (`kept`): The same faults, with nights that keep, later ones that read them, and
//!   queries. Parties lose disks in between, or say so, and nights expire or are forgotten.
//! - Secret keys (`keys`): The same faults without filers. Every night also matches two keys of each bank, and so is
//!   shared modulo 2^61−1.
//! - Whole books (`whole`): The same faults. In every other mix a book of over 256 bytes travels in pieces.
//! - Epochs (`--handover`): A run has four, each with faults of its own, and one change replaces a
//!   member. Operators approve a successor and withdraw in turns, and grant and end tokens
//!   throughout. Parties switch at different moments, some without the lasting state, and the old
//!   epoch is tempted to serve.
//!
//! Sizes are tiny, so that a few hundred multiplications need several lots, steps, checkpoints and
//! snapshots.

mod endings;
mod filers;
mod hops;
mod kept;
mod plots;
mod readers;
mod refills;
mod restores;

use crate::{
    Dice, Fate, Habits, Night, Program, Scenario, Step, Weather, ms, network::up_to,
    scenario::book, set,
};
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use std::{ops::RangeInclusive, time::Duration};
use tidewater_base::{Committee, PartySet};
use tidewater_protocol::Cutoff;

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
    /// Any of those, with filers, of whom some cheat.
    Filers,
    /// Restores in turn whose lost blocks only one slow party has, beside fewer than t liars.
    Restores,
    /// A seal while the stock is made anew, on disks for two stocks or one, beside fewer than t liars.
    Refills,
    /// Any of those, with readers, and faults between a result and its annex.
    Readers,
    /// Liars or crashes, in nights that overlap on disks for fewer of them. Some have filers or readers.
    Disks,
    /// The faults of `readers`, with nights that keep and sessions that read them.
    Kept,
    /// The faults of `readers` but for filers', in nights that match secret keys.
    Keys,
    /// The faults of `readers`, with books that travel whole however long they are.
    Whole,
}

/// A coincidence that independent draws would seldom arrange.
#[derive(Clone, Copy, PartialEq)]
enum Theme {
    None,
    /// Dealers cheat a starved party, and fall silent before the night can finish.
    Ambush,
    /// Banks keep correcting their books while backups with unsent drafts are restored.
    Backups,
    /// As soon as a restored party has caught up, another dies, so that it is needed.
    Attrition,
    /// Banks cancel a night one after another, and each approves it again.
    Remorse,
    /// Parties that have signed an outcome are restored in turn, and then asked to abandon it.
    Amnesia,
    /// Parties meet a slow one in turn, and are then restored to before that.
    Meetings,
    /// A party cannot regain its shares of a full stock, and the cut-off comes while that is made anew.
    Refill,
}

struct Draw {
    theme: Theme,
    dice: Dice,
    committee: Committee,
    nights: usize,
    has_keys: bool,
}

impl Scenario {
    /// The scenario of this seed, with a size from `sizes`.
    pub fn draw(seed: u64, mix: Mix, sizes: RangeInclusive<usize>) -> Self {
        let mut dice = Dice::seed_from_u64(seed);
        dice.set_stream(1 + mix as u64);
        let (has_readers, keeps) = (mix == Mix::Readers, mix == Mix::Kept);
        let others = [
            Mix::Liars,
            Mix::Crashes,
            Mix::All,
            Mix::All,
            Mix::Filers,
            Mix::Restores,
            Mix::Refills,
        ];
        let (has_keys, is_whole) = (mix == Mix::Keys, mix == Mix::Whole);
        let borrows_faults = has_readers || keeps || has_keys || is_whole;
        let mix = if borrows_faults { *others.choose(&mut dice).expect("a choice") } else { mix };
        let mix = if has_keys && mix == Mix::Filers { Mix::All } else { mix };
        let is_tight = mix == Mix::Disks;
        let has_filers = mix == Mix::Filers || is_tight && dice.random_ratio(1, 4);
        let has_readers = has_readers || (is_tight || keeps) && dice.random_ratio(1, 4);
        let faults = [Mix::Liars, Mix::Liars, Mix::Crashes, Mix::Crashes, Mix::All];
        let mix =
            if has_filers || is_tight { *faults.choose(&mut dice).expect("a choice") } else { mix };
        // Cost grows faster than n², and at n = 3t+1 every honest party is needed.
        let sizes: Vec<_> = sizes.collect();
        let weight = |n: &usize| if n % 3 == 1 { 4.0 } else { 1.0 } / (n * n) as f64;
        let n = *sizes.choose_weighted(&mut dice, weight).expect("a size");
        let nights = *[1, 1, 1, 1, 1, 2, 2, 3].choose(&mut dice).expect("a choice");
        let themes: &[Theme] = match mix {
            Mix::Honest => &[Theme::Remorse],
            Mix::Liars => &[Theme::Ambush, Theme::Remorse],
            Mix::Crashes => &[Theme::Backups, Theme::Attrition, Theme::Remorse, Theme::Amnesia],
            Mix::Restores => &[Theme::Meetings; 8],
            Mix::Refills => &[Theme::Refill; 8],
            _ => &[Theme::Ambush, Theme::Backups, Theme::Attrition, Theme::Remorse, Theme::Amnesia],
        };
        let theme = themes.get(dice.random_range(0..8)).copied().unwrap_or(Theme::None);
        // A disk for one night would refuse the next.
        let nights = if theme == Theme::Refill { 1 } else { nights };
        let nights = if is_tight { nights + 2 } else { nights };
        let mut draw = Draw { theme, dice, committee: Committee { n }, nights, has_keys };
        let mut scenario = draw.scenario(seed, mix);
        scenario.has_short_books = is_whole;
        if has_filers {
            draw.add_filers(&mut scenario);
        }
        draw.add_last_hops(&mut scenario);
        if has_readers {
            draw.add_readers(&mut scenario);
        }
        if keeps {
            draw.add_kept(&mut scenario);
        }
        if is_tight {
            scenario.nights.iter_mut().for_each(|night| night.follows = false);
            scenario.plots.push(vec![Step::Tighten(draw.pick(&[0, 0, 30, 100]))]);
        }
        scenario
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

    fn scenario(&mut self, seed: u64, mix: Mix) -> Scenario {
        let all = self.committee.all();
        let t = self.committee.t();
        let liars = match mix {
            Mix::Honest | Mix::Crashes => 0,
            Mix::Liars if self.one_in(4) => self.dice.random_range(1..=t),
            Mix::Liars => t,
            Mix::All if self.theme == Theme::Ambush => self.dice.random_range(1..=t),
            Mix::All if self.theme != Theme::None => self.dice.random_range(0..t),
            Mix::Restores if self.one_in(4) => 0,
            Mix::Restores => t - 1,
            Mix::Refills => self.dice.random_range(0..t),
            _ => self.dice.random_range(0..=t),
        };
        let corrupt = self.some_of(all, liars);
        let crashes = matches!(mix, Mix::Crashes | Mix::All);
        let may_die = crashes && self.theme == Theme::None && self.one_in(2);
        let deaths = if may_die { self.dice.random_range(0..=t - liars) } else { 0 };
        let dead = self.some_of(all - corrupt, deaths);
        let spare = t - liars - deaths;
        let living = all - corrupt - dead;
        let starved = self.some_of(living, t);
        let (lies, mut plots) = self.lies(corrupt);
        plots.extend(dead.iter().map(|party| self.death(party)));
        if self.theme == Theme::Amnesia {
            plots.extend(self.forgotten_signatures(living));
        } else if self.theme == Theme::Meetings {
            plots.push(self.forgotten_blocks(living));
        } else if crashes {
            plots.extend(self.crashes(living, spare));
            plots.extend(corrupt.iter().take(1).map(|liar| self.relapse(liar)));
        }
        if self.theme == Theme::Ambush || self.one_in(if mix == Mix::Liars { 2 } else { 3 }) {
            plots.push(self.starvation(starved, corrupt));
        }
        for _ in 0..self.pick(&[0, 0, 1, 2, 3]) {
            plots.push(self.holds());
        }
        let mut scenario = Scenario {
            seed,
            committee: self.committee,
            founding: mix == Mix::Honest && self.one_in(8),
            nights: (0..self.nights).map(|_| self.night(living, spare)).collect(),
            corrupt,
            lies,
            decides: seed % 4 < 2,
            rash_liars: seed % 3 == 2,
            encrypts: false,
            has_short_books: false,
            borrowed_mib: 0,
            is_frugal: false,
            victim: starved.iter().next().filter(|_| self.theme == Theme::Ambush || self.one_in(2)),
            weather: self.weather(corrupt),
            plots,
        };
        if self.theme == Theme::Remorse {
            scenario.nights[0].fate = Fate::Wanted;
            scenario.plots.extend(self.remorse(living, corrupt));
        }
        if self.theme == Theme::Refill {
            self.add_refill(&mut scenario, living);
        }
        if self.one_in(6) {
            scenario.plots.push(self.abandonment());
        }
        if self.one_in(6) {
            let thin = self.some_of(living, t);
            scenario.plots.push(vec![Step::Throttle(thin, self.pick(&[32 << 10, 256 << 10]))]);
        }
        scenario
    }

    fn weather(&mut self, corrupt: PartySet) -> Weather {
        let delay = ms(self.pick(&[50, 200, 200, 400, 400, 1500]));
        // Its plot must keep up with the night, and gives up on each cue after a minute.
        let is_hurried = matches!(self.theme, Theme::Amnesia | Theme::Refill);
        let delay = if is_hurried { delay.min(ms(200)) } else { delay };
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
            matrices: false,
            lanes: self.pick(&[1, 3, 20, 20, 20, 100, 100, 300, 300, 1200]),
            wide: self.one_in(3),
            products: !self.one_in(3) || self.theme == Theme::Refill,
            squares: self.one_in(2),
            powers: false,
            comparison: self.one_in(4),
            alerts: false,
            screens: false,
            bulky: false,
            private: self.one_in(2),
            keys: self.has_keys,
        };
        // Wide products would not fit that field, and a comparison in it takes over a thousand products.
        let program = if self.has_keys {
            Program { wide: false, comparison: false, ..program }
        } else {
            program
        };
        // Only a stock of several lots can be partly made.
        let is_large = self.theme == Theme::Refill && self.one_in(3);
        let program = if is_large { Program { lanes: 1200, ..program } } else { program };
        // An alert takes hundreds of products, so only short arrays get them.
        let program = Program { alerts: program.comparison && program.lanes <= 20, ..program };
        let abstain = self.theme != Theme::Attrition && self.one_in(6);
        let abstainers = if abstain { self.some_of(living, spare) } else { set([]) };
        let fate = match self.dice.random_range(0..12) {
            0 => Fate::Cancelled(self.committee.all(), self.time()),
            1 => Fate::Cancelled(self.some_of(living, self.committee.t()), self.time()),
            _ => Fate::Wanted,
        };
        let is_long = self.one_in(3);
        let window = match self.theme {
            Theme::Backups => ms(120_000),
            Theme::Refill => ms(400_000),
            Theme::Meetings => ms(self.pick(&[60_000, 400_000, 400_000])),
            Theme::Remorse | Theme::Amnesia => ms(40_000),
            Theme::None | Theme::Attrition if is_long => up_to(&mut self.dice, ms(90_000)),
            _ => Duration::ZERO,
        };
        let timed = self.one_in(4).then(|| Cutoff::At((window + self.time()).as_secs()));
        let banks = 0..self.committee.n;
        let mut night = Night {
            banks: banks
                .map(|bank| self.habits(&program, window, abstainers.contains(bank)))
                .collect(),
            program,
            cold: self.one_in(2),
            cutoff: timed.unwrap_or(Cutoff::Manual),
            follows: self.one_in(2),
            fate,
            filers: Vec::new(),
            awaits_filers: false,
            readers: 0,
            kept: Default::default(),
        };
        // A night with secret keys has no other comparison, and can bear these only on very few lanes.
        night.program.screens =
            night.cold && (program.alerts || program.keys && program.lanes == 3);
        night
    }

    /// Inputs stay open for about `window`.
    fn habits(&mut self, program: &Program, window: Duration, abstains: bool) -> Habits {
        let approves = if self.one_in(8) { self.time() } else { Duration::ZERO };
        let mut when = approves;
        let count = if self.theme == Theme::Backups { 4 } else { self.pick(&[1, 1, 1, 2, 3, 5]) };
        let books = (1..=count).map(|tag| {
            when += self.time() / 4 + if self.one_in(3) { window / 4 } else { ms(0) };
            (when, book(&mut self.dice, program, tag))
        });
        Habits {
            books: books.collect(),
            approves: (!abstains).then_some(approves),
            keyed: self.one_in(2),
            repeats: self.one_in(4) || self.theme == Theme::Backups,
            cuts_off: window + self.time() / 2,
            patient: self.theme != Theme::Ambush && self.one_in(2),
        }
    }
}
