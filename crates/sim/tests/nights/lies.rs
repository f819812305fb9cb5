//! Every lie is told and caught. That no honest party is blamed is one of the promises.

use crate::*;
use tidewater_lies::Trick;
use tidewater_program::Status;
use tidewater_protocol::{
    Motion, Offence, Vote,
    decisions::{self, Decision, Subject, Value},
    ledger::LotPhase,
    session,
};
use tidewater_sim::{Filer, Milestone, Traffic};

#[test]
fn every_lie_is_told_and_caught() -> Outcome {
    for how in How::ALL {
        let mut scenario = long_night(4, Program { lanes: 300, ..PRODUCTS }, 8);
        if how.needs_filers() {
            let first = |seat| if Trick::at(seat) == Trick::Junk { 3 } else { 1 };
            let filer = |seat: u32| Filer::honest(seat.into(), 300, [first(seat), 0]);
            scenario.nights[0].filers = (0..5).map(filer).collect();
            scenario.nights[0].cutoff = Cutoff::Manual;
        }
        scenario.nights[0].readers = usize::from(how == How::FalsePads);
        let mut world = World::new(with_liars(scenario, set([3]), how));
        world.finish().inspect_err(|_| eprintln!("with {how}"))?;
        assert!(world.has_lied(3), "{how} was never told");
        let caught = match how.offence() {
            Some(offence) => world.accused().contains(&(3, offence)),
            None if how == How::FalsePads => world.tally().of("false pads named") == 3,
            None if how == How::CheatingKing => world.ledger().record.bad_kings.contains(3),
            None if [How::Equivocate, How::PatientForks].contains(&how) => {
                (0..3).any(|party| world.log_status(party).unwrap().forkers == set([3]))
            }
            // Silence cannot be told from a slow link, so it must not be held against anyone.
            None if [How::Stall, How::WithheldAcks, How::LateSilence, How::StalledFolds]
                .contains(&how) =>
            {
                world.accused().is_empty()
            }
            None => true,
        };
        assert!(caught, "{how} led to {:?}", world.accused());
        assert_eq!(tags(&mut world, 0)[..3], [1; 3], "{how} shut an honest bank out");
    }
    Ok(())
}

#[test]
fn a_liar_that_outvotes_its_own_approval_harms_no_honest_bank() -> Outcome {
    for (how, n) in [How::Equivocate, How::Garbage].into_iter().flat_map(|how| [(how, 4), (how, 7)])
    {
        let mut scenario = long_night(n, PRODUCTS, 8);
        let honest = scenario.committee.quorum();
        scenario.rash_liars = true;
        let mut world = World::new(with_liars(scenario, set(honest..n), how));
        if how == How::Garbage {
            // Its dice need not draw such a vote before the night ends.
            world.play([Step::Joined(n - 1)])?;
            let other = Decision::start(Revision::SECOND, Value::Digest(Default::default()));
            let vote = decisions::Vote::Decide(Subject::Approval(Scenario::name(0)), other);
            world.cast(n - 1, &vote.into());
        }
        // An honest engine gives it revision 1.
        world.run_until(|world| {
            let approval = world.decision(n - 1, 0, Subject::Approval);
            approval.is_some_and(|it| it.revision > Revision::FIRST)
        })?;
        world.finish().inspect_err(|_| eprintln!("with {how}"))?;
        assert_eq!(tags(&mut world, 0)[..honest], vec![1; honest], "{how} shut an honest bank out");
    }
    Ok(())
}

#[test]
fn a_false_outcome_in_the_log_changes_no_verdict() -> Outcome {
    let mut world =
        World::new(with_liars(long_night(7, PRODUCTS, 8), set([5, 6]), How::Equivocate));
    world.finish()?;
    let mut votes = world.commits().iter().flatten().filter_map(|(_, vote)| Vote::decode(vote));
    assert!(votes.any(|vote| match vote {
        Vote::In(_, Motion::Session(session::Motion::Computed(it))) => it == Default::default(),
        _ => false,
    }));
    Ok(())
}

#[test]
fn private_chains_reach_the_honest_and_cost_a_night_little() -> Outcome {
    let scenario = || Scenario::calm(7, 1, &[Program { lanes: 300, ..PRODUCTS }; 3]);
    let calm = World::new(scenario()).finish()?.took;
    let mut world = World::new(with_liars(scenario(), set([5, 6]), How::PrivateChains));
    let took = world.finish()?.took;
    assert!((0..5).any(|party| world.log_status(party).unwrap().forkers == set([5, 6])));
    assert!(took < 2 * calm, "{took:?} against {calm:?}");
    Ok(())
}

/// One liar that is shut out and one that lies are within what a king of ten can correct.
#[test]
fn liars_that_kings_can_correct_spoil_nothing_and_the_first_is_named() -> Outcome {
    let scenario = Scenario::calm(10, 1, &[Program { lanes: 2400, wide: true, ..PRODUCTS }]);
    let mut scenario = with_liars(scenario, set([5, 6]), How::BadPreprocessing);
    scenario.plots = vec![vec![Step::Lie(set([5]))]];
    let mut world = World::new(scenario);
    let committee = world.identity(0).committee();
    world.run_until(|world| world.ledger().record.blamed(committee).contains(5))?;
    world.play([Step::Lie(set([6]))])?;
    world.finish()?;
    assert!(world.has_lied(5) && world.has_lied(6));
    assert_eq!(
        ["lost slices", "burnt lots", "trials"].map(|what| world.tally().of(what)),
        [0, 0, 1]
    );
    assert_eq!(*world.accused(), [(5, Offence::BadPreprocessing)].into());
    Ok(())
}

#[test]
fn the_starved_take_over_when_the_corrupt_fall_silent() -> Outcome {
    let starved = set([0, 1]);
    let corrupt = set([5, 6]);
    let mut scenario = Scenario::calm(7, 1, &[Program { lanes: 1200, ..PRODUCTS }]);
    scenario.corrupt = corrupt;
    scenario.nights[0].cold = true;
    let mut world = World::new(scenario);
    world.play([Step::Starve(starved, Traffic::All)])?;
    world.run_until(|world| {
        world.session(0).is_some_and(|s| s.online.attempt.checkpoints.len() >= 3)
    })?;
    world.play([Step::Silence(corrupt), Step::Wait(seconds(30))])?;
    assert!(world.delivery(2, 0).is_none(), "three parties cannot finish alone");
    world.play([Step::Feed(starved)])?;
    world.finish()?;
    assert_eq!(world.tally().of("new attempts"), 0);
    assert!(world.accused().is_empty());
    Ok(())
}

/// Party 3 cheats party 1, which hears of nothing until the night is sealed and a lot is decided.
fn starve_a_victim(scenario: Scenario, how: How) -> Result<World, Breach> {
    let n = scenario.committee.n;
    let corrupt = scenario.corrupt | set([3]);
    let has_lots = scenario.nights[0].program.products;
    let stocked = if has_lots { Milestone::Lot(LotPhase::Decided) } else { Milestone::Sealed };
    let mut scenario = with_liars(scenario, set([3]), how);
    scenario.victim = Some(1);
    scenario.corrupt = corrupt;
    // A long book seeds a party that has not approved, and then has no dispersal for it to forge.
    let must_approve = how == How::BadDispersal && scenario.nights[0].program.bulky;
    let mut world = World::new(scenario);
    if must_approve {
        world.reach(0, Milestone::Opened)?;
    }
    world.play([
        Step::Starve(set([1]), Traffic::All),
        Step::Gag(everyone(n), Traffic::Steps),
        Step::Until(0, Milestone::Sealed),
        Step::Until(0, stocked),
    ])?;
    Ok(world)
}

/// The corrupt fall silent, so the victim is needed. No honest party may need a repair. The cheat
/// may ask for one, as its engine does not know the input that was forged in its name.
fn need_the_victim(world: &mut World, all: PartySet, corrupt: PartySet) -> Outcome {
    let honest = all - corrupt;
    world.play([Step::Silence(corrupt), Step::Feed(set([1])), Step::Feed(all)])?;
    assert!(world.has_lied(3) && world.ledger().record.convicts.is_empty());
    world.run_until(|world| {
        let is_repaired = |party| world.session(0).and_then(|s| s.repair_of(party)).is_some();
        assert!(!honest.iter().any(is_repaired));
        honest.iter().all(|party| world.delivery(party, 0).is_some())
    })?;
    world.finish()?;
    assert!(world.accused().contains(&(3, Offence::BadDealing)));
    Ok(())
}

/// A liar that finds the victim seeded may have to cheat another party, and is convicted too soon.
/// So this takes the first seed in which it is not.
fn sealed_with_a_cheat(program: Program, how: How) -> Result<World, Breach> {
    for seed in 1..=20 {
        let world = starve_a_victim(Scenario { seed, ..long_night(4, program, 15) }, how)?;
        if world.has_lied(3) && world.ledger().record.convicts.is_empty() {
            return Ok(world);
        }
    }
    panic!("no seed let {how} go unseen until the seal")
}

fn cheat_a_starved_victim(program: Program, how: How) -> Result<World, Breach> {
    let mut world = sealed_with_a_cheat(program, how)?;
    need_the_victim(&mut world, everyone(4), set([3])).map(|()| world)
}

/// Liars may hold every place in which a judge downloads a complainer's Δ.
#[test]
fn a_sealed_long_book_is_judged_although_no_piece_of_its_victims_ever_comes() -> Outcome {
    use tidewater_protocol::{Request, Topic, avss};
    let long = Program { lanes: 200, wide: true, bulky: true, ..SUMS };
    let mut world = sealed_with_a_cheat(long, How::PoisonedInput)?;
    world.set_snare(|packet| {
        let Some(Request::In(_, Topic::Avss(topic))) = packet.answers else { return false };
        matches!(topic, avss::Topic::Piece(avss::Whole::Evidence(_), _))
    });
    need_the_victim(&mut world, everyone(4), set([3]))?;
    assert_eq!(world.tally().of("pieces shown to judges"), 0);
    Ok(())
}

/// A liar that forges dispersals does so in lots too, so its night has none.
#[test]
fn a_sealed_long_book_with_bad_shares_is_exposed_in_pieces_and_stands() -> Outcome {
    for how in [How::PoisonedInput, How::BadDispersal] {
        let mut world =
            cheat_a_starved_victim(Program { lanes: 200, wide: true, bulky: true, ..SUMS }, how)?;
        assert!(world.tally().of("pieces exposed") >= 5, "{how}");
        assert_eq!(tags(&mut world, 0), [1, 0, 1, 1], "{how}");
    }
    Ok(())
}

#[test]
fn a_sealed_input_with_bad_shares_is_exposed_and_stands() -> Outcome {
    for (program, how) in [(PRODUCTS, How::PoisonedInput), (SUMS, How::BadDispersal)] {
        let mut world = cheat_a_starved_victim(program, how)?;
        assert!(world.tally().of("exposure answers") >= 2, "{how}");
        assert_eq!(world.tally().of("new attempts"), 0, "{how}");
        assert_eq!(tags(&mut world, 0), [1, 0, 1, 1], "{how}");
    }
    Ok(())
}

#[test]
fn a_conviction_behind_the_tape_starts_a_new_attempt() -> Outcome {
    let mut world = cheat_a_starved_victim(PRODUCTS, How::InconsistentDealing)?;
    assert_eq!(world.tally().of("new attempts"), 1);
    assert_eq!(tags(&mut world, 0), [1, 0, 1, 1]);
    Ok(())
}

/// Where the victim is seeded, the liar cheats another party and is convicted too soon. So this takes
/// the first seed in which it is not.
#[test]
fn a_forged_dispersal_behind_the_tape_starts_a_new_attempt() -> Outcome {
    for seed in 1..=200 {
        let scenario = long_night(7, Program { lanes: 20, ..PRODUCTS }, 10);
        let scenario = Scenario { seed, corrupt: set([6]), ..scenario };
        let mut world = starve_a_victim(scenario, How::BadDispersal)?;
        let session = world.session(0).unwrap();
        let decided =
            session.preprocessing.lots.values().filter(|lot| lot.phase() == LotPhase::Decided);
        let mut dealt = decided.filter_map(|lot| lot.dealings.get(&3));
        let is_forged = dealt.any(|id| session.avss.dealings[id].dispersed.contains_key(&1));
        if is_forged && world.ledger().record.convicts.is_empty() {
            need_the_victim(&mut world, everyone(7), set([3, 6]))?;
            assert_eq!(world.tally().of("new attempts"), 1, "seed {seed}");
            assert_eq!(tags(&mut world, 0), [1, 0, 1, 1, 1, 1, 1], "seed {seed}");
            return Ok(());
        }
    }
    panic!("no seed put a forgery behind the tape")
}

#[test]
fn a_convict_is_left_out_of_the_next_night() -> Outcome {
    let scenario = Scenario::calm(4, 1, &[PRODUCTS, SUMS]);
    let mut world = World::new(with_liars(scenario, set([3]), How::InconsistentDealing));
    world.finish()?;
    assert!(world.has_lied(3) && world.accused().contains(&(3, Offence::BadDealing)));
    assert_eq!(world.delivery(0, 1).unwrap().outcome.statuses[3], Status::Absent);
    Ok(())
}

/// A king of 13 corrects two liars, or none once three are shut out.
#[test]
fn teams_of_liars_that_kings_cannot_correct_are_named_in_turn() -> Outcome {
    let scenario = Scenario::calm(13, 1, &[Program { lanes: 1200, wide: true, ..PRODUCTS }]);
    let calm = World::new(scenario.clone()).finish()?.took;
    let first = set(9..12);
    let liars = set(9..13);
    let mut scenario = with_liars(scenario, liars, How::BadPreprocessing);
    scenario.plots = vec![vec![Step::Lie(first)]];
    let mut world = World::new(scenario);
    let committee = world.identity(0).committee();
    world.run_until(|world| {
        world.session(0).is_some_and(|s| !s.online.attempt.setbacks.burnt.is_empty())
    })?;
    world.play([Step::Lie(liars)])?;
    let report = world.finish()?;
    assert_eq!(world.ledger().record.blamed(committee), liars);
    assert!(report.tally.of("burnt lots") >= 2 && report.took < 3 * calm, "{report:?}, {calm:?}");
    Ok(())
}
