//! A party that has lost its disk while a dealer of the stock is down.

use crate::*;
use tidewater_protocol::{Lack, Missing, Motion, Vote, preprocessing};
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
fn strand(world: &mut World) -> Result<Party, Breach> {
    let session = world.session(0).unwrap();
    let of_lots = session.preprocessing.lots.values().flat_map(|lot| lot.dealings.values());
    let mut dealings = of_lots.map(|id| &session.avss.dealings[id]);
    let dead = dealings.find(|it| it.dealer > 1 && !it.seeded.contains(1)).unwrap().dealer;
    world.play([Step::Crash(set([dead]))])?;
    world.play(replace(1, Loss::Empty))?;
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

/// Its repair begins again with the new attempt, and is slow.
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
