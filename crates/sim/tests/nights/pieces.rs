//! Books that are long enough to travel in pieces.

use crate::*;
use tidewater_protocol::{Offence, Request, Topic, avss};

/// A program whose books have over ten pieces.
const LONG: Program = Program { lanes: 200, wide: true, bulky: true, ..SUMS };
const CHEAT: Party = 3;
const VICTIM: Party = 1;

#[test]
fn a_healthy_night_disperses_and_repairs_nothing_and_sends_each_piece_once() -> Outcome {
    let mut world = World::new(long_night(7, LONG, 30));
    await_receipts(&mut world, everyone(7))?;
    let session = world.session(0).unwrap();
    let shape = session.shape_of(session.accepted_of(0).unwrap());
    let pieces = shape.pieces(world.identity(0).committee()).len() as u64;
    let sent =
        session.accepted().map(|book| (everyone(7) - book.seeded - set([book.dealer])).len());
    let sent = sent.sum::<usize>() as u64;
    let tally = world.finish()?.tally;
    assert!(pieces > 10 && (sent * pieces..=7 * 5 * pieces).contains(&tally.of("pieces dealt")));
    assert_eq!(["fragments of long books", "pieces repaired"].map(|path| tally.of(path)), [0, 0]);
    Ok(())
}

/// When a bank has its receipt, if each turn of its engine takes five seconds.
fn receipt_of_a_slow_bank(lanes: usize) -> Outcome<Duration> {
    let mut world = World::new(long_night(16, Program { lanes, ..LONG }, 600));
    world.play([Step::Drag(VICTIM, seconds(5))])?;
    await_receipts(&mut world, set([VICTIM]))?;
    Ok(world.now())
}

/// The bank's peers ask for all pieces of either book at once.
#[test]
fn a_slow_bank_needs_no_more_turns_for_a_longer_book() -> Outcome {
    let (short, long) = (receipt_of_a_slow_bank(40)?, receipt_of_a_slow_bank(200)?);
    assert!(long < short + seconds(15), "{short:?} and {long:?}");
    Ok(())
}

#[test]
fn a_party_that_gets_no_last_piece_rebuilds_its_shares_from_fragments() -> Outcome {
    let mut world = World::new(long_night(7, LONG, 60));
    world.set_snare(|packet| {
        let Some(Request::In(_, Topic::Avss(topic))) = packet.answers else { return false };
        packet.to == VICTIM && matches!(topic, avss::Topic::Piece(avss::Whole::Delta(_), 9..))
    });
    await_receipts(&mut world, everyone(7))?;
    world.run_until(|world| {
        world
            .session(0)
            .unwrap()
            .accepted()
            .all(|book| book.acks.contains(VICTIM) || book.seeded.contains(VICTIM))
    })?;
    assert!(world.tally().of("fragments of long books") > 0);
    assert_eq!(world.tally().of("pieces repaired"), 0);
    world.set_snare(|_| false);
    world.finish().map(drop)
}

#[test]
fn a_dealer_that_restarts_in_mid_book_serves_the_rest_and_disperses_nothing() -> Outcome {
    const DEALER: Party = 2;
    let mut world = World::new(long_night(7, LONG, 120));
    world.set_snare(|packet| {
        let Some(Request::In(_, Topic::Avss(topic))) = packet.answers else { return false };
        packet.from == DEALER && matches!(topic, avss::Topic::Piece(avss::Whole::Delta(_), 5..))
    });
    await_receipts(&mut world, everyone(7) - set([DEALER]))?;
    let book =
        world.session(0).unwrap().pending_of(DEALER).expect("its last pieces are held up").id;
    world.play([Step::Crash(set([DEALER]))])?;
    world.set_snare(|_| false);
    world.play([Step::Restart(set([DEALER]))])?;
    await_receipts(&mut world, everyone(7))?;
    let accepted = world.session(0).unwrap().accepted_of(DEALER).unwrap();
    assert_eq!((accepted.id, accepted.dispersed.len()), (book, 0));
    assert_eq!(world.finish()?.tally.of("pieces repaired"), 0);
    Ok(())
}

#[test]
fn corrections_complete_beside_drafts_that_are_dispersed_for_liars() -> Outcome {
    let mut scenario = long_night(7, LONG, 400);
    for bank in &mut scenario.nights[0].banks {
        bank.books.push((seconds(120), [&[2], &bank.books[0].1[1..]].concat()));
    }
    let mut world = World::new(with_liars(scenario, set([5, 6]), How::WithheldAcks));
    await_receipts(&mut world, everyone(5))?;
    let drafts = world.session(0).unwrap().accepted().filter(|draft| draft.dealer < 5);
    let drafts = Vec::from_iter(drafts.map(|draft| (draft.dealer, draft.dispersed.clone())));
    assert!(drafts.iter().any(|(_, blobs)| !blobs.is_empty()));
    world.run_until(|world| {
        assert!(world.now() < seconds(300), "a correction is stuck");
        (0..5).all(|bank| world.receipted(bank, 0) == Some(2))
    })?;
    for (bank, blobs) in drafts {
        let correction = world.session(0).unwrap().accepted_of(bank).unwrap();
        assert!(
            correction.version() == 2
                && blobs.keys().all(|party| correction.seeded.contains(*party))
        );
    }
    world.finish().map(drop)
}

/// `finish` compares the masks of all pieces with each other.
#[test]
fn a_lost_book_is_repaired_piece_by_piece_without_its_dealer() -> Outcome {
    let mut world = World::new(long_night(7, LONG, 300));
    await_receipts(&mut world, everyone(7))?;
    world.play([Step::Crash(set([CHEAT]))].into_iter().chain(replace(VICTIM, Loss::Empty)))?;
    world.run_for(seconds(120))?;
    assert!(world.status(VICTIM).unwrap().caught_up);
    let repaired = world.under_lots();
    let pieces = world.session(0).unwrap().repaired_pieces(world.identity(0).committee()).len();
    assert!(pieces >= 10 && repaired.iter().all(|stage| stage.len() <= pieces.div_ceil(4)));
    assert!(!repaired.is_empty() && repaired.iter().map(Vec::len).sum::<usize>() % pieces == 0);
    world.finish().map(drop)
}

#[test]
fn a_party_that_restarts_between_the_stages_of_a_repair_begins_it_again() -> Outcome {
    let mut world = World::new(long_night(7, LONG, 400));
    await_receipts(&mut world, everyone(7))?;
    world.play([Step::Crash(set([CHEAT]))].into_iter().chain(replace(VICTIM, Loss::Empty)))?;
    let committee = world.identity(0).committee();
    let stage = |world: &World| world.session(0).unwrap().repair_stage(committee, VICTIM).start;
    world.run_until(|world| stage(world) > 0)?;
    world.play([Step::Crash(set([VICTIM])), Step::Restart(set([VICTIM]))])?;
    world.run_until(|world| stage(world) == 0)?;
    world.run_for(seconds(150))?;
    assert!(world.status(VICTIM).unwrap().caught_up);
    // The result now needs its shares.
    world.play([Step::Crash(set([0]))])?;
    world.reach(0, tidewater_sim::Milestone::Delivered)?;
    world.play([Step::Restart(set([0, CHEAT]))])?;
    world.finish().map(drop)
}

#[test]
fn a_cheats_long_book_is_heard_in_pieces() -> Outcome {
    let mut heard = 0;
    // The terms decide whether the cheat seeds its victim, who then has no Δ to show.
    for lanes in 100..106 {
        let scenario = long_night(7, Program { lanes, ..LONG }, 30);
        let mut scenario = with_liars(scenario, set([CHEAT]), How::InconsistentDealing);
        scenario.victim = Some(VICTIM);
        let mut world = World::new(scenario);
        heard += world.finish()?.tally.of("pieces shown to judges");
        assert!(world.accused().contains(&(CHEAT, Offence::BadDealing)), "{lanes} lanes");
    }
    assert!(heard > 0, "the victim was always seeded");
    Ok(())
}
