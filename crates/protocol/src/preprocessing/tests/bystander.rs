//! When a party leaves new lots to the others, and when it helps all the same.

use super::ONE_LOT;
use crate::{
    bench::{Bench, Station},
    preprocessing::bystander::{Bystander, Help},
};
use std::time::Duration;

struct Rig {
    bench: Bench,
    station: Station,
    bystander: Bystander,
}

impl Rig {
    fn new() -> Self {
        let bench = Bench::open(40 * ONE_LOT);
        Self { station: Station::new(&bench, 6), bench, bystander: Bystander::default() }
    }

    /// What party 6 does so many seconds later, if it has missed so many lots.
    fn help(&mut self, seconds: u64, missed: usize) -> Help {
        self.station.now += Duration::from_secs(seconds);
        self.station.turn(&self.bench, |cx, night| self.bystander.help(cx, night, missed, false))
    }

    fn make_lot(&mut self, dealers: usize) {
        let lot = self.bench.deal_lot(0..dealers);
        self.bench.reduce(lot, 0..dealers);
        self.bench.pass(lot, 0..dealers);
    }
}

#[test]
fn a_party_that_has_missed_lots_stands_back_until_it_has_caught_up() {
    let mut rig = Rig::new();
    let helps = [0, 2, 3, 2, 1, 2].map(|missed| rig.help(0, missed) == Help::All);
    assert_eq!(helps, [true, true, false, false, true, true]);
}

#[test]
fn it_helps_at_once_if_the_others_are_no_quorum() {
    let mut rig = Rig::new();
    let mut help_without = |party| {
        rig.station.io.reachable.remove(party);
        rig.help(0, 9)
    };
    assert_eq!([0, 1].map(&mut help_without), [Help::Nothing, Help::All]);
}

#[test]
fn it_helps_when_lots_stand_still_in_any_phase_until_the_others_make_one_without_it() {
    let mut rig = Rig::new();
    assert_eq!([0, 2].map(|seconds| rig.help(seconds, 9)), [Help::Nothing; 2]);
    let lot = rig.bench.deal_lot(0..6);
    assert_eq!([2, 2].map(|seconds| rig.help(seconds, 9)), [Help::Nothing; 2]);
    assert_eq!(rig.help(1, 9), Help::All);
    let open = rig.bench.session().lots_in_flight().count();
    rig.bench.reduce(lot, 0..6);
    rig.bench.pass(lot, 0..6);
    // Those were too far on for its dealing, and may have needed its answers.
    (1..open).for_each(|_| rig.make_lot(6));
    assert_eq!(rig.help(0, 9), Help::All);
    rig.make_lot(7);
    assert_eq!(rig.help(0, 9), Help::All);
    rig.make_lot(6);
    assert_eq!(rig.help(0, 9), Help::Nothing);
}
