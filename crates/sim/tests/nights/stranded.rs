//! A party that has lost its disk while a dealer of the stock is down.

use crate::*;
use tidewater_protocol::{
    Batch, Lack, Missing, Motion, Request, Topic, Vote, ledger::LotPhase, preprocessing,
};
use tidewater_sim::{Milestone, Traffic};

/// Seven parties whose stock of several lots is full.
fn stocked(cutoff: u64) -> Result<World, Breach> {
    let mut world = World::new(long_night(7, Program { lanes: 400, ..PRODUCTS }, cutoff));
    world.run_for(seconds(30))?;
    assert!(is_full(&world));
    Ok(world)
}

fn is_full(world: &World) -> bool {
    let session = world.session(0).unwrap();
    session.terms.demand.iter().all(|(item, count)| session.online.attempt.stock.get(item) >= count)
}

/// Kills a dealer that party 1 needs for its shares of the stock, wipes party 1, and returns that dealer.
fn wipe_beside_a_death(world: &mut World) -> Result<Party, Breach> {
    let session = world.session(0).unwrap();
    let of_lots = session.preprocessing.lots.values().flat_map(|lot| lot.dealings.values());
    let mut dealings = of_lots.map(|id| &session.avss.dealings[id]);
    let dead = dealings.find(|it| it.dealer > 1 && !it.seeded.contains(1)).unwrap().dealer;
    world.play([Step::Crash(set([dead]))])?;
    world.play(replace(1, Loss::Empty))?;
    Ok(dead)
}

/// The same, until party 1 lacks only that dealer's shares.
fn strand(world: &mut World) -> Result<Party, Breach> {
    let dead = wipe_beside_a_death(world)?;
    world.run_for(seconds(25))?;
    let session = Some(Scenario::name(0));
    let status = world.status(1).unwrap();
    assert_eq!(status.lacks, [Lack { what: Missing::StockShares, session, from: vec![dead] }]);
    assert!(!status.caught_up);
    Ok(dead)
}

#[test]
fn it_says_what_it_lacks_and_gets_new_stock_before_the_cutoff() -> Outcome {
    let mut world = stocked(600)?;
    let dead = strand(&mut world)?;
    world.run_for(seconds(60))?;
    assert!(world.status(1).unwrap().caught_up && is_full(&world));
    assert_eq!(world.tally().of("new attempts"), 1);

    // It is needed now.
    let other = (2..7).find(|party| *party != dead).unwrap();
    world.play([Step::Crash(set([other]))])?;
    world.reach(0, Milestone::Over)?;
    assert!(world.now() < seconds(615) && world.tally().of("new attempts") == 1);
    world.finish().map(drop)
}

/// Party 1 is stranded, and the cut-off is called once new stock has come so far. The `cramped` have the
/// disk for only one stock. It also returns a party that is up, other than 0 and 1.
fn sealed_in_a_refill(stage: LotPhase, cramped: PartySet) -> Result<(World, Party), Breach> {
    let mut scenario = Scenario::calm(7, 1, &[Program { lanes: 1800, ..PRODUCTS }]);
    scenario.nights[0].banks.iter_mut().for_each(|bank| bank.cuts_off = seconds(900));
    let mut world = World::new(scenario);
    world.play([Step::Cramp(cramped), Step::Wait(seconds(30))])?;
    assert!(is_full(&world));
    let dead = wipe_beside_a_death(&mut world)?;
    world.reach(0, Milestone::Refill(LotPhase::Dealing))?;
    // The last lot is held up, so that the seal comes first.
    let last = world.session(0).unwrap().lots_in_flight().last().unwrap().id;
    world.set_snare(move |packet| {
        matches!(packet.answers, Some(Request::In(_, Topic::Opening { batch: Batch::Check(lot, _), .. })) if lot == last)
    });
    world.reach(0, Milestone::Refill(stage))?;
    world.play([Step::CutOff(0)])?;
    world.reach(0, Milestone::Sealed)?;
    world.set_snare(|_| false);
    Ok((world, (2..7).find(|party| *party != dead).unwrap()))
}

const STAGES: [LotPhase; 4] =
    [LotPhase::Dealing, LotPhase::Reducing, LotPhase::Checking, LotPhase::Decided];

#[test]
fn a_seal_at_any_stage_of_a_refill_finds_the_old_stock() -> Outcome {
    for stage in STAGES {
        let (mut world, _) = sealed_in_a_refill(stage, set([]))?;
        assert!(is_full(&world) && world.session(0).unwrap().lots_in_flight().next().is_none());
        assert_eq!(world.finish()?.tally.of("new attempts"), 0);
    }
    Ok(())
}

#[test]
fn the_refill_goes_on_after_the_seal_if_the_stranded_party_is_needed() -> Outcome {
    for stage in STAGES {
        let (mut world, other) = sealed_in_a_refill(stage, set([]))?;
        world.play([Step::Crash(set([other]))])?;
        world.run_until(|world| world.session(0).unwrap().online.attempt.number == 1)?;
        let has_kept_lots = !world.session(0).unwrap().online.attempt.tape.is_empty();
        assert!(has_kept_lots || stage < LotPhase::Decided);
        assert_eq!(world.finish()?.tally.of("new attempts"), 1);
    }
    Ok(())
}

#[test]
fn disks_for_one_stock_give_the_old_one_up_first() -> Outcome {
    // In the second case neither those with room nor those without are a quorum.
    for (stage, cramped) in STAGES.into_iter().zip([everyone(7), set(0..3)].into_iter().cycle()) {
        let (mut world, _) = sealed_in_a_refill(stage, cramped)?;
        assert!(!is_full(&world));
        assert_eq!(world.finish()?.tally.of("new attempts"), 1);
    }
    Ok(())
}

#[test]
fn a_party_with_the_disk_for_one_stock_keeps_out_of_the_others_refill() -> Outcome {
    let (mut world, other) = sealed_in_a_refill(LotPhase::Decided, set([0]))?;
    let session = world.session(0).unwrap();
    let old = Vec::from_iter(session.online.attempt.tape.iter().map(|entry| entry.lot));
    let lots = session.preprocessing.lots.values();
    let new = lots.filter(|lot| !old.contains(&lot.id) && !lot.is_masks());
    let dealings = Vec::from_iter(new.flat_map(|lot| lot.dealings.values()));
    assert!(is_full(&world) && !dealings.is_empty());
    assert!(dealings.iter().all(|id| !session.avss.dealings[id].acks.contains(0)));
    // It fetches the new stock once the old is gone.
    world.play([Step::Crash(set([other]))])?;
    assert_eq!(world.finish()?.tally.of("new attempts"), 1);
    Ok(())
}

#[test]
fn stock_that_would_be_late_for_the_cutoff_is_not_made_anew() -> Outcome {
    let mut world = stocked(110)?;
    strand(&mut world)?;
    world.finish()?;
    assert_eq!(world.tally().of("new attempts"), 0);
    Ok(())
}

#[test]
fn a_loss_that_the_dealers_make_good_costs_no_stock() -> Outcome {
    let mut world = stocked(600)?;
    world.play(replace(1, Loss::Empty))?;
    world.run_for(seconds(60))?;
    assert!(world.status(1).unwrap().caught_up && world.session(0).unwrap().online.attempt.tainted);
    world.finish()?;
    assert_eq!(world.tally().of("new attempts"), 0);
    Ok(())
}

#[test]
fn a_party_past_its_ration_of_losses_still_says_what_it_lacks() -> Outcome {
    let mut world = stocked(1200)?;
    for _ in 0..2 {
        let session = world.session(0).unwrap();
        let motion = preprocessing::Motion::Stranded(session.online.attempt.id);
        world.cast(1, &Vote::In(session.id, Motion::Preprocessing(motion)));
        world.run_for(seconds(120))?;
    }
    assert!(world.tally().of("new attempts") == 2 && is_full(&world));
    let dead = strand(&mut world)?;
    world.run_for(seconds(600))?;
    assert_eq!(world.status(1).unwrap().lacks[0].from, [dead]);
    assert_eq!(world.tally().of("new attempts"), 2);
    world.finish().map(drop)
}

/// The party's repair begins again with the new attempt, and is slow.
#[test]
fn a_party_that_still_lacks_a_book_does_not_have_the_new_stock_made_again() -> Outcome {
    let mut world = stocked(300)?;
    let session = world.session(0).unwrap();
    assert!(!session.accepted_of(1).unwrap().seeded.contains(1), "it needs no repair");
    let of_lots = session.preprocessing.lots.values().flat_map(|lot| lot.dealings.values());
    let mut dealings = of_lots.map(|id| &session.avss.dealings[id]);
    let dead = dealings.find(|it| it.dealer > 1 && !it.seeded.contains(1)).unwrap().dealer;
    let mute = (2..7).find(|party| *party != dead).unwrap();
    world.play([
        Step::Crash(set([dead])),
        Step::Deafen(set([1]), Traffic::Remedies),
        // The evaluation then needs party 1.
        Step::Gag(set([mute, 0]), Traffic::Steps),
    ])?;
    world.play(replace(1, Loss::Empty))?;
    world.run_for(seconds(500))?;
    let session = world.session(0).unwrap();
    assert!(session.is_sealed() && session.outcome.is_none() && session.repair_of(1).is_some());
    assert_eq!(world.tally().of("new attempts"), 1);
    world.play([Step::Feed(set([1])), Step::Feed(set([mute, 0]))])?;
    world.finish().map(drop)
}
