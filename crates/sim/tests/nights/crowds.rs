//! More sessions than the ledger has places for, or than a party has room for.

use crate::*;
use tidewater_protocol::{Command, Limits, MAX_SESSIONS, Refusal, ledger::Session};

/// Nights that open together, and are all filed for after a minute. The first has the last claim to
/// a place, and seals while the others have them all.
fn crowd(count: u64) -> Scenario {
    let mut scenario = Scenario::calm(4, 1, &vec![PRODUCTS; count as usize]);
    for (night, nth) in scenario.nights.iter_mut().zip(0..) {
        night.follows = false;
        night.cutoff = if nth == 0 { Cutoff::Manual } else { Cutoff::At(300 - 5 * nth) };
        for bank in &mut night.banks {
            bank.books[0].0 = seconds(60);
        }
    }
    scenario
}

/// Runs every night, and returns the most sessions that `counts` held for at once.
fn most_at_once(
    world: &mut World,
    nights: usize,
    counts: impl Fn(&Session) -> bool,
) -> Result<usize, Breach> {
    let mut most = 0;
    world.run_until(|world| {
        let sessions = world.ledger().sessions.values().filter(|it| it.done.is_empty());
        most = most.max(sessions.filter(|session| counts(session)).count());
        world.ledger().record.sealed == nights as u64 && world.ledger().sessions.is_empty()
    })?;
    world.finish()?;
    for night in 0..nights {
        assert_eq!(tags(world, night), [1; 4], "every book counts");
    }
    Ok(most)
}

fn has_stock_at(party: Party, session: &Session) -> bool {
    let lots = session.preprocessing.lots.values().flat_map(|lot| lot.dealings.values());
    lots.into_iter().any(|id| session.avss.dealings[id].acks.contains(party))
}

/// A disk for this many halves of the first night.
fn disk_for(scenario: &Scenario, halves: u64) -> Means {
    let needs = Limits::tiny().compile(&scenario.proposal(0), 4).unwrap().footprint();
    Means { disk: Some(needs.disk * halves / 2), ..Means::default() }
}

fn world_with(scenario: Scenario, small: PartySet, means: &Means) -> World {
    let mut world = World::new(scenario);
    small.iter().for_each(|party| world.tell(party, Input::Means(means.clone())));
    world
}

#[test]
fn a_backlog_of_nights_makes_stock_for_only_so_many_at_once() -> Outcome {
    let has_lots = |session: &Session| !session.preprocessing.lots.is_empty();
    assert_eq!(most_at_once(&mut World::new(crowd(12)), 12, has_lots)?, MAX_SESSIONS);
    Ok(())
}

#[test]
fn small_disks_hold_only_the_stock_that_fits_and_every_night_runs() -> Outcome {
    for small in [set([0]), everyone(4)] {
        let mut world = world_with(crowd(6), small, &disk_for(&crowd(6), 5));
        assert_eq!(most_at_once(&mut world, 6, |session| has_stock_at(0, session))?, 2);
    }
    Ok(())
}

#[test]
fn memory_for_one_night_is_spent_on_one_ahead_of_the_seals() -> Outcome {
    let needs = Limits::tiny().compile(&crowd(1).proposal(0), 4).unwrap().footprint();
    let means = Means { memory: Some(3 * needs.memory), ..Means::default() };
    let mut world = world_with(crowd(3), everyone(4), &means);
    let is_ahead = |session: &Session| !session.is_sealed() && has_stock_at(0, session);
    assert_eq!(most_at_once(&mut world, 3, is_ahead)?, 1);
    Ok(())
}

#[test]
fn a_night_that_would_not_fit_beside_the_stock_of_an_open_one_is_refused() -> Outcome {
    let mut scenario = crowd(2);
    scenario.nights[1].banks.iter_mut().for_each(|bank| bank.approves = None);
    let later = || Command::Approve(scenario.proposal(1));
    let mut world = world_with(scenario.clone(), set([0]), &disk_for(&scenario, 3));
    world.run_for(seconds(30))?;
    let refusal: Refusal = world.command(0, later()).map(drop).unwrap_err();
    assert!(refusal.to_string().contains("the stock of open sessions"), "{refusal}");
    world.run_until(|world| world.delivery(0, 0).is_some())?;
    assert!(world.command(0, later()).is_ok());
    Ok(())
}
