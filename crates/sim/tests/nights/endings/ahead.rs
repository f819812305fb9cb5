//! Signatures ahead of the log that meet votes to abandon, restarts and restores.
//!
//! The network plays the adversary of `tests/models/verdicts.py`: it gives warrants to whom it likes,
//! and no vote that names an outcome is ordered until the end. The first tests are that model's omissions.
//! Without its rule, each has the checker find two verdicts.

use super::abandon;
use crate::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{cell::Cell, rc::Rc};
use tidewater_base::Disk;
use tidewater_protocol::{
    Command, Motion, Request, Vote,
    decisions::{Decision, Subject, Value},
    session::{
        self,
        Request::{Poll, SignatureAhead, Stripe, Testimony, Warrant},
    },
};
use tidewater_sim::{Filer, Machine, Milestone, Packet, Report, Traffic, campaign};

/// Who gets each kind of answer. All others are held back.
#[derive(Clone, Copy, Default)]
struct Gates {
    openings: PartySet,
    testimonies: PartySet,
    warrants: PartySet,
    outcomes: PartySet,
    signatures: PartySet,
    /// Whose answers to polls arrive.
    answerers: PartySet,
}

impl Gates {
    fn lets_through(&self, packet: &Packet) -> bool {
        match packet.answers {
            Some(Request::Session(Testimony(_))) => self.testimonies.contains(packet.to),
            Some(Request::Session(Warrant(_))) => self.warrants.contains(packet.to),
            Some(Request::Session(session::Request::Outcome(_) | Stripe { .. })) => {
                self.outcomes.contains(packet.to)
            }
            Some(Request::Session(SignatureAhead(_))) => self.signatures.contains(packet.to),
            Some(Request::Session(Poll(_))) => self.answerers.contains(packet.from),
            _ => self.openings.contains(packet.to) || !Traffic::Steps.includes(packet),
        }
    }
}

/// A sealed night that the ledger does not fix.
struct Stage {
    world: World,
    gates: Gates,
    /// Who has lost a disk.
    restored: PartySet,
    /// Who has sent a signature ahead of the log.
    signers: Rc<Cell<PartySet>>,
}

impl Stage {
    /// These parties have computed the outcome, and all have a backup from after that.
    fn new(scenario: Scenario, computers: PartySet) -> Outcome<Self> {
        let all = scenario.committee.all();
        let gates = Gates { openings: computers, answerers: all, ..Gates::default() };
        let mut stage = Self {
            world: World::new(scenario),
            gates,
            restored: PartySet::default(),
            signers: Rc::default(),
        };
        stage.world.delay_votes(|vote| {
            matches!(vote, Vote::In(_, Motion::Session(session::Motion::Computed(_))))
        });
        stage.set_gates(gates)?;
        stage.world.reach(0, Milestone::Sealed)?;
        stage.world.run_for(seconds(10))?;
        stage.world.play(all.iter().map(Step::Backup))?;
        Ok(stage)
    }

    fn among_four() -> Outcome<Self> {
        Self::new(Scenario::calm(4, 1, &[SUMS]), everyone(4))
    }

    /// Runs with these gates for longer than a poll waits.
    fn set_gates(&mut self, gates: Gates) -> Outcome {
        self.gates = gates;
        let signers = self.signers.clone();
        self.world.set_snare(move |packet| {
            if let Some(Request::Session(SignatureAhead(_))) = packet.answers {
                signers.set(signers.get() | set([packet.from]));
            }
            !gates.lets_through(packet)
        });
        self.world.run_for(seconds(10))
    }

    /// The same, and then with the gates as they were.
    fn open(&mut self, gates: Gates) -> Outcome {
        let before = self.gates;
        self.set_gates(gates)?;
        self.set_gates(before)
    }

    fn give_warrants(&mut self, to: impl IntoIterator<Item = Party>) -> Outcome {
        self.open(Gates { testimonies: set(to), ..self.gates })
    }

    fn abandon(&mut self, by: impl IntoIterator<Item = Party>) -> Outcome {
        by.into_iter().for_each(|party| abandon(&mut self.world, party).unwrap());
        self.world.run_for(seconds(10))
    }

    /// Starts a party again, and gives its poll the time to end.
    fn start(&mut self, party: Party) -> Outcome {
        self.world.play([Step::Restart(set([party])), Step::Joined(party), Step::Wait(seconds(10))])
    }

    fn restart(&mut self, party: Party) -> Outcome {
        self.world.play([Step::Crash(set([party]))])?;
        self.start(party)
    }

    /// Puts a party's backup in place, and does not wait until it has caught up.
    fn set_back(&mut self, party: Party) -> Outcome {
        self.world.play([Step::Crash(set([party])), Step::Lose(party, Loss::Old)])?;
        self.restored.insert(party);
        self.start(party)
    }

    fn has_caught_up(&self, party: Party) -> bool {
        self.world.status(party).unwrap().caught_up
    }

    fn may_restore(&self, party: Party) -> bool {
        (self.restored - set([party])).iter().all(|other| self.has_caught_up(other))
    }

    /// Restores a party as the manual says. It gets a warrant only if it does not catch up without one,
    /// and this says whether it did.
    fn restore(&mut self, party: Party) -> Outcome<bool> {
        assert!(self.may_restore(party), "that would be one fault too many");
        self.set_back(party)?;
        let needs_warrant = !self.has_caught_up(party);
        if needs_warrant {
            let own = set([party]);
            self.open(Gates { warrants: own, testimonies: own, outcomes: own, ..self.gates })?;
        }
        Ok(needs_warrant)
    }

    fn abandoners(&self) -> PartySet {
        self.world.session(0).unwrap().abandons
    }

    /// Lets everything through, and checks every promise.
    fn finish(&mut self) -> Outcome<Report> {
        self.world.delay_votes(|_| false);
        self.world.set_snare(|_| false);
        self.world.finish()
    }

    /// The same, for a night that these have signed ahead, and that has this ending.
    fn ends(mut self, ending: Ending, signers: impl IntoIterator<Item = Party>) -> Outcome {
        let abandoned = self.finish()?.tally.of("nights abandoned");
        assert_eq!(abandoned, u64::from(ending == Ending::Abandoned));
        assert_eq!(self.signers.get(), set(signers));
        Ok(())
    }
}

#[derive(PartialEq)]
enum Ending {
    Result,
    Abandoned,
}

#[test]
fn a_party_with_a_warrant_casts_no_vote_to_abandon() -> Outcome {
    let mut stage = Stage::among_four()?;
    stage.give_warrants(0..3)?;
    stage.abandon(1..4)?;
    assert_eq!(stage.abandoners(), set([3]));
    stage.ends(Ending::Result, 0..3)
}

#[test]
fn a_party_that_has_voted_to_abandon_does_not_sign_ahead() -> Outcome {
    let mut stage = Stage::among_four()?;
    stage.abandon(1..3)?;
    stage.give_warrants(0..3)?;
    stage.abandon([3])?;
    stage.ends(Ending::Abandoned, [0])
}

#[test]
fn nor_does_it_after_a_start() -> Outcome {
    let mut stage = Stage::among_four()?;
    stage.give_warrants([0])?;
    stage.abandon(1..3)?;
    for party in 1..3 {
        stage.restart(party)?;
        stage.give_warrants([party])?;
    }
    stage.abandon([3])?;
    stage.ends(Ending::Abandoned, [0])
}

/// A restart is no fault, so any number may come at once.
#[test]
fn a_warrant_outlasts_a_restart() -> Outcome {
    let mut stage = Stage::among_four()?;
    stage.give_warrants(0..3)?;
    stage.world.play([Step::Crash(set(1..3))])?;
    (1..3).try_for_each(|party| stage.start(party))?;
    stage.abandon(1..4)?;
    stage.ends(Ending::Result, 0..3)
}

/// Regaining one takes the poll, a quorum of answers, and the silence of those that keep a warrant.
#[test]
fn signers_that_are_restored_in_turn_each_regain_a_warrant() -> Outcome {
    let mut stage = Stage::among_four()?;
    stage.give_warrants(0..3)?;
    let regained = [stage.restore(1)?, stage.restore(2)?];
    stage.abandon(1..4)?;
    assert_eq!(regained, [true; 2]);
    stage.ends(Ending::Result, 0..3)
}

#[test]
fn a_party_that_has_answered_a_poll_does_not_sign_ahead() -> Outcome {
    let mut stage = Stage::among_four()?;
    stage.give_warrants(0..2)?;
    stage.restore(1)?;
    stage.give_warrants([2])?;
    stage.restore(2)?;
    stage.abandon(1..4)?;
    stage.ends(Ending::Abandoned, 0..2)
}

/// The signers' backups have no outcome, and none comes with the warrants that they are shown.
#[test]
fn a_warrant_ends_a_poll_only_once_it_is_kept_with_its_outcome() -> Outcome {
    let mut stage = Stage::new(Scenario::calm(4, 1, &[SUMS]), PartySet::default())?;
    stage.open(Gates { openings: everyone(4), ..stage.gates })?;
    stage.give_warrants(0..3)?;
    stage.set_gates(Gates { warrants: set(1..3), ..stage.gates })?;
    let regained = [stage.restore(1)?, stage.restore(2)?];
    stage.abandon(1..4)?;
    assert_eq!(regained, [true; 2]);
    stage.ends(Ending::Result, 0..3)
}

/// The outbox is in the archive, which a bank may have kept when it lost the rest.
#[test]
fn a_decision_to_abandon_in_a_restored_outbox_waits_for_the_poll() -> Outcome {
    let mut stage = Stage::among_four()?;
    stage.give_warrants(0..3)?;
    stage.abandon(1..4)?;
    for party in 1..3 {
        stage.world.play([Step::Crash(set([party]))])?;
        let disk = stage.world.disk(party);
        assert_eq!(disk.keys("warrants").len(), 1);
        disk.remove_prefix("warrants");
        disk.commit().unwrap();
        stage.start(party)?;
        if !stage.has_caught_up(party) {
            stage.open(Gates { warrants: set([party]), ..stage.gates })?;
        }
    }
    assert_eq!(stage.abandoners(), set([3]));
    stage.ends(Ending::Result, 0..3)
}

#[test]
fn a_vote_to_abandon_leaves_as_soon_as_the_poll_ends() -> Outcome {
    let mut stage = Stage::among_four()?;
    stage.set_gates(Gates { answerers: set([0]), ..stage.gates })?;
    stage.set_back(1)?;
    stage.abandon(0..3)?;
    assert_eq!(stage.abandoners(), set([0, 2]));
    assert!(!stage.has_caught_up(1));
    stage.set_gates(Gates { answerers: set([0, 3]), ..stage.gates })?;
    assert!(stage.world.session(0).is_none_or(|session| session.is_abandoned()));
    stage.ends(Ending::Abandoned, [])
}

/// Party 3 could otherwise answer, start again before it sees the seal, and then sign.
#[test]
fn a_poll_that_outruns_a_peers_seal_waits_there() -> Outcome {
    let mut world = World::new(long_night(4, SUMS, 30));
    await_receipts(&mut world, everyone(4))?;
    world.play([Step::Deafen(set([3]), Traffic::Of(Machine::Log))])?;
    let answerers = Rc::new(Cell::new(PartySet::default()));
    let heard = answerers.clone();
    world.set_snare(move |packet| {
        if Traffic::Polls.includes(packet) {
            heard.set(heard.get() | set([packet.from]));
        }
        Traffic::Steps.includes(packet) || Traffic::Polls.includes(packet) && packet.from == 2
    });
    world.reach(0, Milestone::Sealed)?;
    world.play([Step::Crash(set([1])), Step::Restart(set([1])), Step::Joined(1)])?;
    world.run_for(seconds(20))?;
    assert_eq!(answerers.get(), set([0, 2]));
    assert!(!world.status(1).unwrap().caught_up);
    world.play([Step::Feed(set([3])), Step::Wait(seconds(20))])?;
    assert!(answerers.get().contains(3) && world.status(1).unwrap().caught_up);
    world.set_snare(|_| false);
    world.finish().map(drop)
}

/// Only party 3 has a warrant and the outcome, as party 0 has forgotten its own. It signs ahead.
fn lone_warrant() -> Outcome<Stage> {
    let mut stage = Stage::new(Scenario::calm(4, 1, &[SUMS]), PartySet::default())?;
    stage.open(Gates { openings: set([0, 3]), ..stage.gates })?;
    stage.give_warrants([3])?;
    assert!(!stage.restore(0)?);
    Ok(stage)
}

/// Party 3 does what a liar could. Once it is overruled, the abandonment needs its signature too.
#[test]
fn a_warrant_whose_outcome_is_withheld_does_not_keep_a_night_from_being_abandoned() -> Outcome {
    let mut stage = lone_warrant()?;
    let all = everyone(4);
    stage.set_gates(Gates { warrants: all, signatures: all, ..stage.gates })?;
    stage.set_back(1)?;
    assert!(stage.has_caught_up(1));
    stage.world.play([Step::Gag(set([2]), Traffic::Documents)])?;
    stage.abandon(0..3)?;
    assert!([0, 1, 3].iter().all(|party| stage.world.delivery(*party, 0).is_some()));
    stage.world.play([Step::Feed(set([2]))])?;
    stage.ends(Ending::Abandoned, [3])
}

/// This left a night without any verdict when a signer had nothing to show.
#[test]
fn a_lone_signers_warrant_lets_parties_that_hold_the_night_finish_it() -> Outcome {
    let mut stage = lone_warrant()?;
    (1..3).for_each(|party| hold(&mut stage.world, party, true));
    stage.world.play([Step::Crash(set([0]))])?;
    stage.abandon(1..4)?;
    assert_eq!(stage.abandoners(), set(1..3));
    stage.world.delay_votes(|_| false);
    stage.set_gates(Gates { warrants: everyone(4), outcomes: everyone(4), ..stage.gates })?;
    stage.world.run_until(|world| (1..4).all(|party| world.delivery(party, 0).is_some()))?;
    stage.world.play([Step::Restart(set([0]))])?;
    stage.ends(Ending::Result, [3])
}

/// The night keeps its arrays, and has a reader and filers.
#[test]
fn the_root_and_the_annex_complete_when_all_deliver_before_the_ledger_has_chosen() -> Outcome {
    let mut scenario = Scenario::calm(4, 1, &[SUMS]);
    let night = &mut scenario.nights[0];
    night.filers = (0..2).map(|seat| Filer::honest(seat, SUMS.lanes, 0..4)).collect();
    (night.readers, night.kept.seconds) = (1, Some(100_000));
    let all = everyone(4);
    let mut stage = Stage::new(scenario, all)?;
    stage.set_gates(Gates { testimonies: all, signatures: all, ..stage.gates })?;
    stage.world.run_for(seconds(30))?;
    assert!(stage.world.session(0).is_none() && stage.world.ledger().is_kept(&Scenario::name(0)));
    for party in 0..4 {
        assert!(stage.world.delivery(party, 0).is_some());
        assert!(stage.world.engine(party).unwrap().has_seats(&Scenario::name(0)));
    }
    assert_eq!(stage.finish()?.tally.of("parts read"), 4);
    Ok(())
}

/// Draws moves of the model. The liar among seven answers every poll and votes to abandon, and the
/// checker counts it among the signers.
fn drawn(seed: u64) -> Outcome<Report> {
    let dice = &mut ChaCha8Rng::seed_from_u64(seed);
    let (n, liars) = [(4, 0), (4, 0), (5, 0), (7, 1)][seed as usize % 4];
    let scenario =
        with_liars(Scenario::calm(n, seed, &[SUMS]), set(n - liars..n), How::WrongOutput);
    let mut stage = Stage::new(scenario, everyone(n))?;
    let vote = Decision::start(Revision::FIRST, Value::Nothing);
    let vote = Vote::decide(Subject::Abandonment(Scenario::name(0)), vote);
    (n - liars..n).for_each(|liar| stage.world.cast(liar, &vote));
    let honest = 0..n - liars;
    // The first poll has most parties stand down, so most warrants come before it.
    stage.give_warrants(Vec::from_iter(honest.clone().filter(|_| dice.random_bool(0.6))))?;
    for _ in 0..2 * n {
        let party = dice.random_range(honest.clone());
        match dice.random_range(0..16) {
            0..3 => stage.give_warrants([party])?,
            3..10 if stage.may_restore(party) => drop(stage.restore(party)?),
            10 => stage.restart(party)?,
            11 => stage.world.play([Step::Backup(party)])?,
            12 => stage.open(Gates { signatures: set([party]), ..stage.gates })?,
            13 => drop(stage.world.command(party, Command::resume(Scenario::name(0)))),
            _ => stage.world.play([Step::Abandon(0, set([party])), Step::Wait(seconds(5))])?,
        }
    }
    stage.world.play([Step::Abandon(0, set(honest)), Step::Wait(seconds(10))])?;
    stage.finish()
}

#[test]
fn no_order_of_warrants_restores_and_votes_gives_two_verdicts() {
    let summary = campaign::run(0..12, 2, drawn, |_, _| ());
    assert!(summary.failed.is_empty(), "{:#?}", summary.failed);
    for path in ["signatures ahead", "polls answered", "nights abandoned", "old disks"] {
        assert!(summary.tally.of(path) > 0, "no {path}");
    }
}
