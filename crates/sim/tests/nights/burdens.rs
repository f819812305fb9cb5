//! What liars can make honest parties pay, and what a thin uplink costs its own bank.

use crate::*;
use std::{cell::Cell, rc::Rc};
use tidewater_protocol::{
    Limits, Rejected, Request, Topic, avss,
    ledger::{BlobKind, LotPhase},
};
use tidewater_sim::Milestone;

/// Runs a night to its end, showing `watch` every moment, and says how long that took.
fn timed(
    scenario: Scenario,
    mut watch: impl FnMut(&mut World),
) -> Result<(World, Duration), Breach> {
    let mut world = World::new(scenario);
    world.run_until(|world| {
        watch(world);
        Milestone::Over.is_reached(world.ledger(), 0)
    })?;
    let took = world.now();
    world.finish().map(|_| (world, took))
}

/// A night of ten, of whom three lie, must take at most twice as long as without them.
fn burdened(how: How, watch: impl FnMut(&mut World)) -> Result<World, Breach> {
    let scenario = Scenario::calm(10, 1, &[Program { lanes: 600, ..PRODUCTS }]);
    let (_, usual) = timed(scenario.clone(), |_| ())?;
    let mut scenario = with_liars(scenario, set(7..10), how);

    // With the liars' votes, four honest banks can seal before the other three have receipts.
    let (mut hurried, took) = timed(scenario.clone(), |_| ())?;
    assert!(took <= 2 * usual, "{took:?} against {usual:?}, with the liars' cut-off");
    let counted = tags(&mut hurried, 0);
    let left_out = Vec::from_iter((0..7).filter(|bank| counted[*bank] != 1));
    assert!(
        left_out.len() <= 3 && left_out.iter().all(|bank| hurried.receipted(*bank, 0).is_none())
    );

    scenario.nights[0].banks[7..].iter_mut().for_each(|liar| liar.cuts_off = seconds(3600));
    let (mut world, took) = timed(scenario, watch)?;
    assert!(took <= 2 * usual, "{took:?} against {usual:?}");
    assert_eq!(tags(&mut world, 0)[..7], [1; 7]);
    Ok(world)
}

#[test]
fn unserved_dispersals_hold_up_no_honest_one() -> Outcome {
    let mut most_unserved = 0;
    let mut honest_needed = false;
    burdened(How::UnservedDispersals, |world| {
        let Some(session) = world.session(0) else { return };
        let by_liar = session.blobs.values().filter_map(|blob| match blob.kind {
            BlobKind::Delta(dealing, _) => Some(session.avss.dealings[&dealing].dealer >= 7),
            _ => None,
        });
        honest_needed |= by_liar.clone().any(|by_liar| !by_liar);
        most_unserved = most_unserved.max(by_liar.filter(|by_liar| *by_liar).count());
    })?;
    assert!(honest_needed && most_unserved >= 18, "{most_unserved} were unserved");
    Ok(())
}

#[test]
fn junk_votes_are_rationed_and_repairs_take_turns() -> Outcome {
    let mut repairs = std::collections::BTreeSet::new();
    let mut rationed = 0;
    burdened(How::JunkVotes, |world| {
        let Some(session) = world.session(0) else { return };
        let before = repairs.len();
        repairs.extend(session.repair_lots().map(|lot| lot.id));
        if repairs.len() > before {
            let refused = &world.status(0).unwrap().rejected_votes[9];
            rationed = refused.get(&Rejected::Rationed).copied().unwrap_or(0);
        }
    })?;
    assert!(repairs.len() >= 2 && rationed > 1000, "{repairs:?}, {rationed}");
    Ok(())
}

#[test]
fn heavy_requests_get_no_more_than_the_spare_budget() -> Outcome {
    const RATE: u64 = 16 << 10;
    let scenario = long_night(10, Program { lanes: 600, ..PRODUCTS }, 20);
    let mut world = World::new(with_liars(scenario, set(7..10), How::HeavyRequests));
    world.limits(0).tuning.spare_bytes_per_s = RATE;
    world.play([Step::Crash(set([0])), Step::Restart(set([0]))])?;
    let answers = Rc::new([Cell::new(0), Cell::new(0)]);
    let seen = answers.clone();
    let mut given = std::collections::BTreeSet::new();
    world.set_snare(move |packet| {
        if let Some(Request::In(_, Topic::Avss(topic))) = packet.answers
            && let avss::Topic::PostedDelta(_) | avss::Topic::Piece(avss::Whole::Delta(_), _) =
                topic
        {
            let is_first = given.insert((topic, packet.to));
            if let Some(count) = seen.get(packet.from).filter(|_| !is_first) {
                count.set(count.get() + 1);
            }
        }
        false
    });
    world.run_until(|world| world.now() >= seconds(20))?;
    // Each repeat is charged at least 16 KiB. Party 1 has a budget that the liars cannot use up.
    let [frugal, generous] = [0, 1].map(|party| answers[party].get());
    assert!((1..=21).contains(&frugal) && generous > 30, "{frugal} and {generous}");
    world.finish().map(drop)
}

#[test]
fn a_thin_bank_sends_its_own_book_first_and_takes_back_what_is_not_wanted() -> Outcome {
    file_on_a_thin_link(true, 120)
}

/// Pieces are asked for after the slips, so a quorum has its shares only once the whole book has left.
#[test]
fn a_thin_bank_sends_the_pieces_of_a_long_book_first() -> Outcome {
    file_on_a_thin_link(false, 200)
}

/// Bank 0 files once its uplink is full of stock that the others will not wait for.
fn file_on_a_thin_link(has_short_books: bool, cutoff: u64) -> Outcome {
    const RATE: u64 = 8 << 10;
    let mut scenario = long_night(7, Program { lanes: 1200, wide: true, ..PRODUCTS }, cutoff);
    scenario.has_short_books = has_short_books;
    scenario.nights[0].banks[0].books[0].0 = seconds(2);
    scenario.plots.push(vec![Step::Throttle(set([0]), RATE)]);
    let mut world = World::new(scenario);
    world.run_until(|world| world.session(0).is_some_and(|s| s.pending_of(0).is_some()))?;
    let session = world.session(0).unwrap();
    let committee = world.identity(0).committee();
    assert!(session.preprocessing.lots.values().any(|lot| lot.phase() < LotPhase::Decided));
    let shape = session.shape_of(session.pending_of(0).unwrap());
    let bytes =
        4 * shape.delta_len(committee) + 6 * (shape.header_len(committee) + shape.slip_len());
    let least = seconds(2) + ms(bytes as u64 * 1000 / RATE);
    await_receipts(&mut world, set([0]))?;
    assert!(world.now() < least * 5 / 4, "{:?} against {least:?}", world.now());
    assert!(world.session(0).unwrap().accepted_of(0).unwrap().dispersed.is_empty());
    assert!(world.tally().of("bytes withdrawn") > Limits::tiny().lot_bytes / 8);
    world.finish().map(drop)
}
