//! Kept nights before a switch of release.

use super::*;
use crate::{
    bench::{SUCCESSOR, Station},
    decisions::UpgradeTerms,
    membership::{Change, Membership, Obstacle, PATIENCE_S, Stage, freezes_bases},
};
use std::time::Duration;
use tidewater_base::Manifest;

/// The approved time of the switch.
const AT: u64 = 500;

impl Bench {
    /// Has all seven approve a switch of release.
    fn approve_switch(&mut self) {
        let upgrade = Some(UpgradeTerms { to: Manifest::default(), need: 5, test_only: false });
        let switch = Change { upgrade, ..Change::to(SUCCESSOR, Some(AT)) };
        assert_eq!(self.approve_change(0..7, 1, switch), []);
    }

    fn obstacles(&self) -> Vec<Obstacle> {
        self.ledger.upgrades(&self.members[0], None).progress.unwrap().obstacles
    }

    fn say_held(&mut self, name: &str, members: impl IntoIterator<Item = Party>) {
        let lot = self.night(name).base.unwrap().lot;
        assert_eq!(self.cast_to(self.keeper(name).id, members, Motion::Holds(lot, true)), None);
    }
}

/// Gives a member a turn at the approved time, and says whether it then freezes the bases.
fn turn(station: &mut Station, bench: &Bench) -> bool {
    station.unix = Duration::from_secs(AT);
    station.bare_turn(bench, |cx| {
        Membership::load(cx.disk).advance(cx);
        freezes_bases(cx)
    })
}

/// The stage that a member votes for at the approved time.
fn stage_of(station: &mut Station, bench: &mut Bench) -> Stage {
    turn(station, bench);
    station.order(bench);
    bench.ledger.handovers.of(station.me).unwrap().stage
}

#[test]
fn a_member_votes_for_the_switch_only_while_all_hold_the_newest_base() {
    let mut bench = Bench::keeping_one();
    bench.approve_switch();
    let station = &mut Station::new(&bench, 0);
    bench.say_held("a", 0..6);
    assert_eq!(stage_of(station, &mut bench), Stage::Near);
    assert_eq!(bench.obstacles(), [Obstacle::LacksHolders("a".into(), set([6]))]);
    assert!(!turn(station, &bench));

    bench.say_held("a", [6]);
    assert!(turn(station, &bench), "its vote is on its way");
    assert_eq!(stage_of(station, &mut bench), Stage::Ready);

    bench.lose("a", 6);
    assert_eq!(bench.obstacles(), [Obstacle::IsFolding("a".into())]);
    assert!(turn(station, &bench), "the ledger still has its vote");
    assert_eq!(stage_of(station, &mut bench), Stage::Near);
    assert!(!turn(station, &bench));

    let folded = bench.cut_fold("a");
    bench.cast_to(bench.keeper("a").id, 0..5, folded);
    assert_eq!(stage_of(station, &mut bench), Stage::Near);
    bench.say_held("a", 0..7);
    assert_eq!(stage_of(station, &mut bench), Stage::Ready);
}

#[test]
fn a_night_that_a_quorum_has_let_expire_is_not_waited_for() {
    let mut bench = Bench::keeping_one();
    bench.approve_switch();
    assert_eq!(bench.obstacles().len(), 1);
    bench.cast_to(bench.keeper("a").id, 0..5, Motion::Expired(true));
    assert_eq!(bench.obstacles(), []);
}

#[test]
fn a_session_that_keeps_is_in_the_way_if_it_could_seal_before_the_approval_lapses() {
    let lapse = AT + PATIENCE_S;
    for (cutoff, could_seal) in
        [(Cutoff::Manual, true), (Cutoff::At(lapse), true), (Cutoff::At(lapse + 1), false)]
    {
        let mut bench = Bench::open(0);
        bench.approve_terms(0..7, &Terms { cutoff, ..bench.terms_with("a", keeps(60)) });
        bench.approve_switch();
        assert_eq!(bench.obstacles().len(), usize::from(could_seal));
        bench.file("a", 0..1);
        assert_eq!(bench.obstacles(), [Obstacle::MayKeep("a".into())]);
    }
}

#[test]
fn only_the_release_that_asks_for_no_gate_has_none() {
    let mut bench = Bench::keeping_one();
    bench.approve_switch();
    let station = &mut Station::new(&bench, 0);
    station.io.ungated = Some(Manifest { release: 99, ..Manifest::default() });
    assert_eq!(stage_of(station, &mut bench), Stage::Near);
    station.io.ungated = Some(Manifest::default());
    assert_eq!(stage_of(station, &mut bench), Stage::Ready);
    assert!(!turn(station, &bench));
}

#[test]
fn a_change_of_roster_freezes_no_base() {
    let mut bench = Bench::keeping_one();
    let change = Change::to(SUCCESSOR, Some(AT));
    bench.approve_change(0..4, 1, change);
    bench.reach(0..4, Stage::Ready);
    assert!(!Station::new(&bench, 0).bare_turn(&bench, |cx| freezes_bases(cx)));
}
