//! The faults of a run, drawn from its seed.

use crate::{
    calendar::Calendar,
    plan::{Load, tolerated},
};
use anyhow::{Result, ensure};
use clap::ValueEnum;
use rand::{Rng, seq::IndexedRandom};
use tidewater_lab::fault::{Cue, DiskState, Fault, Kind, Restart, When};
use tidewater_lies::How;

/// Long enough for every node to notice a stall and say so.
const STALL_S: f64 = 40.0;

/// About as long as a small night, with faults.
fn night_ms(load: &Load) -> u64 {
    if load.wan { 40_000 } else { 8000 }
}

/// A family of faults. Bank 0 is spared by all but `wipes` and `restores`, so that its memory shows any leak.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Drill {
    /// Each night, SIGKILL random nodes and start them again
    Kills,
    /// Each night, pause random nodes
    Pauses,
    /// Each night, cut up to half of the nodes off
    Outages,
    /// Each night, one node loses its data folder or goes back to a backup
    Disks,
    /// Half of t banks lie, in another way each night
    Lies,
    /// The last founder is away until all others have finished
    Away,
    /// Each night, t+1 nodes are down for 40 seconds
    Stalls,
    /// Each night, after all receipts, every node is wiped in turn and catches up
    Wipes,
    /// The last founder is down from its receipt before the handover until about two nights later
    Sleeper,
    /// Like wipes, but each goes back to its backup of a draft. With wipes, it has the odd nights
    Restores,
}

/// The faults of some drills, by night.
pub(crate) fn draw(
    load: &Load,
    calendar: &Calendar,
    drills: &[Drill],
    hosts: usize,
) -> Result<Vec<Fault>> {
    let has = |drill| drills.contains(&drill);
    let founders = calendar.members(load, 0);
    let t = tolerated(calendar.stayers(load));
    let in_turn = Vec::from_iter([Drill::Wipes, Drill::Restores].into_iter().filter(|it| has(*it)));
    ensure!(
        hosts == 1 || !has(Drill::Away) && in_turn.is_empty(),
        "away, wipes and restores need one host"
    );
    ensure!(
        [0, drills.len()].contains(&in_turn.len()),
        "wipes and restores go with no other fault"
    );
    ensure!(
        t > 1 || !(has(Drill::Lies) && has(Drill::Disks)),
        "a lost disk counts among the t faults, so lies with disks need 7 banks or more"
    );
    ensure!(
        calendar.held.is_empty() || hosts == 1 && !has(Drill::Away) && in_turn.is_empty(),
        "a held night needs one host, and goes with none of away, wipes and restores"
    );
    ensure!(
        calendar.forbidden.is_empty() || in_turn.is_empty(),
        "wipes and restores wait for every bank's receipt, which a forbidden night lacks"
    );
    ensure!(calendar.handover.is_some() || !has(Drill::Sleeper), "sleeper needs a handover");
    ensure!(calendar.late.is_empty() || !has(Drill::Away), "a late night waits for every bank");
    ensure!(
        t > 1 || calendar.reprieved.is_empty() || !has(Drill::Lies),
        "a liar may vote to cancel too, so a reprieve with lies needs 7 banks or more"
    );
    let liars = if has(Drill::Lies) { (t / 2).max(1) } else { 0 };
    let liars: Vec<_> = (0..liars).map(|liar| 2 + 4 * liar).collect();
    let absentee = (has(Drill::Away) || has(Drill::Sleeper)).then_some(founders - 1);
    ensure!(
        calendar.forbidden.is_empty() || liars.len() + absentee.iter().count() < t,
        "the bank that forbids a night counts among the t that file no book"
    );
    let mut faults = Vec::new();
    for night in 0..load.nights {
        let members = calendar.members(load, night);
        let is_victim = |bank: &usize| !liars.contains(bank) && Some(*bank) != absentee;
        let victims: Vec<_> = (1..members).filter(is_victim).collect();
        if calendar.held.contains(&night) {
            let (rng, cue) = (&mut load.stream("holds", &[night]), Cue::at(night, When::Cutoff));
            let holders = victims.choose_multiple(rng, tolerated(members) + 1);
            faults.extend(holders.map(|&bank| Fault { bank, kind: kill(0.0), cue }));
        }
        let has_turn =
            |drill: &Drill| in_turn.is_empty() || in_turn[night % in_turn.len()] == *drill;
        for drill in drills.iter().filter(|drill| has_turn(drill)) {
            let rng = load.stream("faults", &[night, *drill as usize]);
            Draw { load, calendar, night, rng, faults: &mut faults }
                .drill(*drill, &victims, &liars);
        }
    }
    Ok(faults)
}

/// Whether a fault is one of the drill `stalls`.
pub(crate) fn is_stall(fault: &Fault) -> bool {
    fault.kind == kill(STALL_S)
}

/// Whether a fault's node comes back with a `hold` on its night.
pub(crate) fn is_hold(fault: &Fault, calendar: &Calendar) -> bool {
    let night = fault.cue.night;
    calendar.held.contains(&night)
        && (fault.kind, fault.cue) == (kill(0.0), Cue::at(night, When::Cutoff))
}

fn seconds(ms: u64) -> f64 {
    ms as f64 / 1e3
}

fn kill(down_s: f64) -> Kind {
    Kind::Restarted(Restart::after(down_s))
}

fn wipe(down_s: f64) -> Kind {
    Kind::Restarted(Restart { disk: DiskState::Empty, ..Restart::after(down_s) })
}

fn restore() -> Kind {
    Kind::Restarted(Restart { disk: DiskState::Old, ..Restart::after(0.0) })
}

struct Draw<'a, R> {
    load: &'a Load,
    calendar: &'a Calendar,
    night: usize,
    rng: R,
    faults: &'a mut Vec<Fault>,
}

impl<R: Rng> Draw<'_, R> {
    fn drill(&mut self, drill: Drill, victims: &[usize], liars: &[usize]) {
        let n = self.calendar.members(self.load, self.night);
        let night = self.night;
        let most = match drill {
            Drill::Outages => self.rng.random_range(1..=n / 2),
            Drill::Stalls => tolerated(n) + 1,
            Drill::Disks => 1,
            _ => tolerated(n).div_ceil(2),
        };
        let banks: Vec<_> = victims.choose_multiple(&mut self.rng, most).copied().collect();
        match drill {
            Drill::Kills => banks.iter().for_each(|bank| self.at_random(&[*bank], kill)),
            Drill::Pauses => banks.iter().for_each(|bank| self.at_random(&[*bank], Kind::pause)),
            Drill::Outages => self.at_random(&banks, |down_s| Kind::CutOff { down_s }),
            Drill::Disks if night.is_multiple_of(2) => self.at_random(&banks, wipe),
            Drill::Disks => {
                // The backup holds a draft that the bank has corrected by the time it is restored.
                self.add(&banks, When::Submitting, Kind::BackedUp);
                let when = self.pick(&[When::Accepted, When::Evaluation]);
                self.add(&banks, when, restore());
            }
            Drill::Lies => liars.iter().for_each(|bank| self.lie(*bank)),
            Drill::Away if night == 0 => self.add(&[n - 1], When::Start, Kind::Crashed),
            Drill::Sleeper if self.calendar.handover == Some(night + 1) => {
                self.add(&[n - 1], When::Accepted, kill(seconds(2 * night_ms(self.load))));
            }
            Drill::Away | Drill::Sleeper => {}
            Drill::Stalls => {
                let when = [When::Evaluation, When::Submitting][night % 2];
                self.add(&banks, when, kill(STALL_S));
            }
            // It has no cut-off to hold.
            Drill::Wipes | Drill::Restores if self.calendar.is_query(night) => {}
            Drill::Wipes => self.add(&Vec::from_iter(0..n), When::Cutoff, wipe(0.0)),
            Drill::Restores => {
                self.add(&Vec::from_iter(0..n), When::Submitting, Kind::BackedUp);
                self.add(&Vec::from_iter(0..n), When::Cutoff, restore());
            }
        }
    }

    /// A bad dealing ends a bank's inputs for good, so such lies are kept for the last nights.
    fn lie(&mut self, bank: usize) {
        let late = 3 * self.night >= 2 * self.load.nights;
        let has_filers = self.calendar.has_filers(self.load, self.night);
        // A false proof convicts nobody.
        let passes = |how: &How| how.files() || matches!(how, How::OutOfRange | How::OneCentOver);
        let lies: Vec<_> = How::ALL
            .into_iter()
            .filter(|how| {
                (has_filers && how.needs_filers() || how.needs_no_outsider())
                    && (late || passes(how))
            })
            .collect();
        let has_readers = self.calendar.has_readers(self.load, self.night);
        let pads = has_readers && self.rng.random_ratio(1, 3);
        let how = if pads { How::FalsePads } else { self.pick(&lies) };
        self.add(&[bank], When::Start, Kind::Lying { how });
    }

    fn at_random(&mut self, banks: &[usize], lasting: fn(f64) -> Kind) {
        let when = self.pick(&[When::Start, When::Submitting, When::Accepted, When::Evaluation]);
        // About as long as a phase of a small night.
        let span_ms = if self.load.wan { 6000 } else { 600 };
        let [after_s, down_s] = [(); 2].map(|()| seconds(self.rng.random_range(0..span_ms)));
        let cue = Cue { after_s, ..Cue::at(self.night, when) };
        self.faults.extend(banks.iter().map(|&bank| Fault { bank, kind: lasting(down_s), cue }));
    }

    fn add(&mut self, banks: &[usize], when: When, kind: Kind) {
        let cue = Cue::at(self.night, when);
        self.faults.extend(banks.iter().map(|&bank| Fault { bank, kind, cue }));
    }

    fn pick<T: Copy>(&mut self, from: &[T]) -> T {
        *from.choose(&mut self.rng).expect("there is a choice")
    }
}
