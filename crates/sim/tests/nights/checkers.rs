//! The checkers can fail. Each fault here is planted on a disk or in the log, from outside.

use crate::*;
use std::ops::Range;
use tidewater_algebra::ring::{self, Column, Item, Stream};
use tidewater_base::Disk;
use tidewater_protocol::{
    BLOBS, Motion, SHARES, Vote, avss,
    ledger::{Dealing, LotPhase},
};
use tidewater_sharing::dealing::{Key, Reveal};
use tidewater_sim::{Machine, Milestone, Promise, Traffic};

fn broken(mut world: World) -> Option<Promise> {
    world.finish().err().map(|breach| breach.promise)
}

/// A party's shares of a dealing, from its disk and its keys.
pub fn shares_of(world: &mut World, party: Party, dealing: &Dealing) -> Vec<Column> {
    let session = world.session(0).unwrap();
    let shape = session.shape_of(dealing);
    let id = session.id;
    let disk = world.disk(party);
    let mut delta = SHARES.get_bytes(disk, &((id.0, "delta".into()), dealing.id.0));
    if shape.is_long() {
        let pile = (id.0, format!("pieces-own-{}", dealing.id.0));
        let pieces = (0..).map_while(|index| SHARES.get_bytes(disk, &(pile.clone(), index)));
        delta = delta.and(Some(pieces.flatten().collect()));
    }
    assert_eq!(delta.is_none(), dealing.seeded.contains(party));
    let header = world.header(dealing.id).unwrap();
    let own = world.identity(party);
    Key::own(own, &shape, &header).shares(own.committee(), &shape, &delta.unwrap_or_default())
}

/// Once the stock is made, restarts every party with one and the same triple in place of each of its
/// own. The triples are still good, so the result is still right.
pub fn plant_reused_triples(world: &mut World) -> Outcome {
    world.reach(0, Milestone::Lot(LotPhase::Decided))?;
    let session = world.session(0).unwrap().clone();
    let [entry] = &session.online.attempt.tape[..] else { panic!("the stock is not one lot") };
    assert_eq!(session.sequence(), None);
    let triples = |(item, span): (&Item, &Range<u64>)| {
        let seed = session.avss.dealings.values().next().unwrap().header;
        let [a, b] =
            [0, 1].map(|lane| Stream::new(seed.0).lane(lane).column(item.columns()[0], 1).get(0));
        ring::encode(&[a, b, a * b].map(|value| Column::filled(value, span.end as usize)))
    };
    for party in 0..4 {
        world.play([Step::Crash(set([party]))])?;
        let disk = world.disk(party);
        for (place, items) in (entry.lot.0 << 12..).zip(entry.spans.iter().map(triples)) {
            SHARES.put_bytes(disk, &((session.id.0, "items".into()), place), items.into());
        }
        SHARES.put_bytes(
            disk,
            &((session.id.0, "shelved".into()), entry.lot.0),
            Default::default(),
        );
        // A party that has shelved a lot no longer holds what it was made from.
        let lot = &session.preprocessing.lots[&entry.lot];
        let deltas = lot.dealings.values().map(|dealing| ("delta", dealing.0));
        for (shelf, id) in deltas.chain(lot.products().map(|(_, blob)| ("blob", blob.0))) {
            let key = ((session.id.0, shelf.into()), id);
            [SHARES, BLOBS].iter().for_each(|table| table.remove(disk, &key));
        }
        disk.commit().unwrap();
        world.play([Step::Restart(set([party]))])?;
    }
    Ok(())
}

#[test]
fn a_reused_triple_is_caught_although_the_result_is_right() -> Outcome {
    let mut world = World::new(long_night(4, PRODUCTS, 20));
    plant_reused_triples(&mut world)?;
    let breach = world.finish().unwrap_err();
    assert!(breach.promise == Promise::Privacy && breach.detail.contains("differ by only"));
    assert!(world.delivery(0, 0).is_some());
    Ok(())
}

#[test]
fn an_answer_that_changes_with_a_restart_is_caught() -> Outcome {
    let mut world = World::new(long_night(4, PRODUCTS, 20));
    world.play([Step::Gag(everyone(4), Traffic::Checks)])?;
    world.reach(0, Milestone::Lot(LotPhase::Checking))?;
    world.run_for(seconds(2))?;
    // A party comes back with zeros for its shares of one of the lot's dealings.
    let session = world.session(0).unwrap().clone();
    let dealing = session.avss.dealings.values().find(|dealing| dealing.version() == 0).unwrap();
    let party = (everyone(4) - dealing.seeded - set([dealing.dealer])).iter().next().unwrap();
    world.play([Step::Crash(set([party]))])?;
    let disk = world.disk(party);
    let key = ((session.id.0, "delta".into()), dealing.id.0);
    let zeros = vec![0; SHARES.get_bytes(disk, &key).unwrap().len()];
    SHARES.put_bytes(disk, &key, zeros.into());
    disk.commit().unwrap();
    world.play([Step::Restart(set([party]))])?;
    let breach = world.run_for(seconds(10)).unwrap_err();
    assert!(breach.promise == Promise::Privacy && breach.detail.contains("a second version"));
    Ok(())
}

/// What breaks if bank 1's receipted book is replaced by these figures behind its client's back.
fn swap_book(program: Program, figures: Vec<i128>) -> Result<Option<Promise>, Breach> {
    let mut world = World::new(long_night(4, program, 10));
    await_receipts(&mut world, everyone(4))?;
    world.submit(1, 0, 2, figures).unwrap();
    Ok(broken(world))
}

#[test]
fn a_replaced_input_and_a_wrong_result_are_caught() -> Outcome {
    assert_eq!(swap_book(SUMS, vec![1, 20, 30, 40])?, Some(Promise::Acceptance));
    let squares = Program { squares: true, ..SUMS };
    assert_eq!(swap_book(squares, vec![1, 20, 30, 40])?, Some(Promise::Correctness));
    Ok(())
}

#[test]
fn a_stall_is_caught() -> Outcome {
    let mut world = World::new(Scenario::calm(4, 1, &[SUMS]));
    world.play([Step::Until(0, Milestone::Opened), Step::Crash(set([2, 3]))])?;
    assert_eq!(broken(world), Some(Promise::Completion));
    Ok(())
}

#[test]
fn the_conviction_of_an_honest_party_is_caught() -> Outcome {
    let scenario = with_liars(long_night(4, SUMS, 60), set([2, 3]), How::FalseComplaint);
    let mut world = World::new(scenario);
    world.play([Step::Deafen(set([1, 3]), Traffic::Of(Machine::Engine))])?;
    world.run_until(|world| world.session(0).is_some_and(|s| s.inputs_of(0)[1].is_some()))?;
    let session = world.session(0).unwrap();
    let id = session.id;
    let input = session.inputs_of(0)[1].unwrap();
    let shape = session.shape_of(input);
    let dealing = input.id;
    world.run_until(|world| world.header(dealing).is_some())?;
    let header = world.header(dealing).unwrap();
    let reveal = Reveal::new(world.identity(3), &shape, &header);
    world.cast(
        3,
        &Vote::In(
            id,
            Motion::Avss(avss::Motion::Complain(dealing, avss::Grounds::Key(reveal.into()))),
        ),
    );
    // More than t judges are corrupt.
    let guilty = Vote::In(
        id,
        Motion::Avss(avss::Motion::Judge { dealing, complainer: 3, fault: avss::Fault::Dealer }),
    );
    let breach = world.run_until(|world| {
        [2, 3].into_iter().for_each(|judge| world.cast(judge, &guilty));
        false
    });
    assert_eq!(breach.unwrap_err().promise, Promise::Fairness);
    Ok(())
}

#[test]
fn a_share_that_is_left_behind_is_caught() {
    let mut world = World::new(Scenario::calm(4, 1, &[SUMS]));
    world.disk(2).put("secret/elsewhere", "a share".into());
    assert_eq!(broken(world), Some(Promise::Erasure));
}
