//! Attacks and stalls that a simpler protocol would fall for.

use crate::{checkers::shares_of, *};
use std::{cell::RefCell, collections::BTreeMap, rc::Rc};
use tidewater_algebra::ring;
use tidewater_base::Disk;
use tidewater_protocol::{
    DealingId, LotId, Message, Motion, Offence, Request, Topic, Vote, archive, avss,
    ledger::LotPhase, online, preprocessing,
};
use tidewater_sharing::{opening::Hop, reduction::Stage};
use tidewater_sim::{Milestone, Traffic};

/// Has a corrupt party ask all the others for each topic, and returns the answers by topic.
fn pry(
    world: &mut World,
    spy: Party,
    topics: &[Topic],
) -> Result<BTreeMap<Topic, BTreeMap<Party, Vec<u8>>>, Breach> {
    let session = world.session(0).unwrap().id;
    let first = world.now().as_micros() as u64 + (1 << 40);
    let asks: Vec<_> = (first..).zip(topics.iter().map(|t| Request::In(session, *t))).collect();
    let answers = Rc::new(RefCell::new(BTreeMap::<_, BTreeMap<_, _>>::new()));
    let seen = answers.clone();
    world.set_snare(move |packet| {
        if let Some(Request::In(_, topic)) = packet.answers
            && let Some(Message::Part(part, bytes)) = Message::decode(packet.bytes.clone())
            && part.ticket >= first
        {
            seen.borrow_mut().entry(topic).or_default().insert(packet.from, bytes.to_vec());
        }
        false
    });
    for peer in (world.identity(spy).committee().all() - set([spy])).iter() {
        world.forge(spy, peer, &Message::Ask(asks.clone(), Vec::new()))?;
    }
    world.run_for(seconds(10))?;
    Ok(answers.take())
}

/// A night with all its inputs and stock and a long wait to its cut-off, in which party 3 is corrupt.
fn stocked() -> Result<World, Breach> {
    stocked_with(false, 300)
}

fn stocked_with(has_short_books: bool, cutoff_s: u64) -> Result<World, Breach> {
    let night = long_night(4, PRODUCTS, cutoff_s);
    let mut world = World::new(Scenario { corrupt: set([3]), has_short_books, ..night });
    world.reach(0, Milestone::Filed(4))?;
    world.reach(0, Milestone::Lot(LotPhase::Decided))?;
    Ok(world)
}

fn answer(lot: LotId) -> Topic {
    preprocessing::Topic::Answer { lot, stage: Stage::Product, whole: true }.into()
}

fn input_of(world: &World, bank: Party) -> DealingId {
    world.session(0).unwrap().inputs_of(bank)[0].unwrap().id
}

#[test]
fn nobody_reveals_a_good_slice_or_an_honest_input() -> Outcome {
    let mut world = stocked()?;
    let input = input_of(&world, 0);
    let lot = *world.session(0).unwrap().preprocessing.lots.keys().next().unwrap();
    let header = Topic::Avss(avss::Topic::PostedHeader(input));
    let topics = [answer(lot), avss::Topic::Repair(lot).into()];
    let topics = [
        &topics[..],
        &[
            Topic::Avss(avss::Topic::Exposure(input)),
            Topic::Avss(avss::Topic::Evidence(input)),
            Topic::Avss(avss::Topic::Piece(avss::Whole::Exposed(input), 0)),
            Topic::Avss(avss::Topic::Piece(avss::Whole::Evidence(input), 0)),
            Topic::Avss(avss::Topic::Piece(avss::Whole::Repair(lot), 0)),
            header,
        ],
    ]
    .concat();
    let answers = pry(&mut world, 3, &topics)?;
    assert_eq!(answers.into_keys().collect::<Vec<_>>(), [header]);
    world.finish().map(drop)
}

/// If a repair's masks came from a lot of stock, liars could burn it and read them in the audit.
#[test]
fn a_false_repair_gets_fresh_masks_that_no_audit_reveals_and_is_rationed() -> Outcome {
    [true, false].into_iter().try_for_each(ask_for_false_repairs)
}

fn ask_for_false_repairs(has_short_books: bool) -> Outcome {
    let mut world = stocked_with(has_short_books, if has_short_books { 300 } else { 600 })?;
    let committee = world.identity(0).committee();
    let pieces = world.session(0).unwrap().repaired_pieces(committee);
    assert_eq!(pieces.is_empty(), has_short_books);
    let session = world.session(0).unwrap().id;
    let input = input_of(&world, 0);
    let (mut masked, mut values) = (Vec::new(), Vec::new());
    world.take_over(3);
    loop {
        world.cast(3, &Vote::In(session, Motion::Avss(avss::Motion::Repair(vec![input]))));
        world.run_for(seconds(10))?;
        let Some(lot) = world.session(0).unwrap().repair_of(3).map(|lot| lot.id) else { break };
        world.cast(
            3,
            &Vote::In(
                session,
                Motion::Preprocessing(preprocessing::Motion::Grade(
                    lot,
                    set([]),
                    Default::default(),
                )),
            ),
        );
        // A short book is served only whole, and a long one only in the pieces of the lot's stage.
        let stage = world.session(0).unwrap().repair_stage(committee, 3);
        let whole = Topic::from(avss::Topic::Repair(lot));
        let piece = |index| Topic::from(avss::Topic::Piece(avss::Whole::Repair(lot), index));
        let mut served: BTreeMap<_, _> = stage
            .clone()
            .map(|index| (piece(index as u32), vec![pieces[index].extent()]))
            .collect();
        if has_short_books {
            served.insert(whole, world.session(0).unwrap().dealt());
        }
        let topics = (0..=pieces.len() as u32).map(piece).chain([whole, answer(lot)]);
        let answers = pry(&mut world, 3, &topics.collect::<Vec<_>>())?;
        assert_eq!(Vec::from_iter(answers.keys()), Vec::from_iter(served.keys()));
        for (topic, extents) in &served {
            let [a, b] = [0, 1].map(|from| ring::decode(extents, &answers[topic][&from]).unwrap());
            let both = a.iter().zip(&b);
            values.extend(both.map(|(a, b)| ring::reconstruct(&[0, 1], &[a.view(), b.view()])));
        }
        let mut end = avss::Motion::NextStage(lot);
        if stage.end == pieces.len() {
            masked.push(std::mem::take(&mut values));
            end = avss::Motion::Repaired(lot);
        }
        world.cast(3, &Vote::In(session, Motion::Avss(end)));
        world.run_for(seconds(5))?;
    }
    assert_eq!(masked.len(), 4);
    // The input is the same each time, so a mask that is missing or used again would leave its
    // values the same too. Chance does that to one digit in 65521.
    for (nth, later) in masked.iter().enumerate() {
        for earlier in &masked[..nth] {
            let digits = |columns: &'_ [ring::Column]| ring::encode(columns);
            let a = digits(earlier);
            let b = digits(later);
            let same = a.chunks(2).zip(b.chunks(2)).filter(|(a, b)| a == b).count();
            assert!(same <= 2 + a.len() / 10_000, "a mask is missing or reused");
        }
    }
    world.finish().map(drop)
}

/// No lot counts a dealer that owes a confession, so that debt must survive the disk.
#[test]
fn a_dealer_that_lost_its_disk_can_still_confess() -> Outcome {
    let scenario = with_liars(long_night(7, PRODUCTS, 100), set([5, 6]), How::BadPreprocessing);
    let mut world = World::new(scenario);
    let owes = |world: &World| {
        world.session(0).unwrap().debtors(world.identity(0).committee()).contains(1)
    };
    world.reach(0, Milestone::Opened)?;
    world.run_until(|world| owes(world))?;
    world.play([Step::Crash(set([1])), Step::Wait(seconds(5))])?;
    assert!(owes(&world));
    world.play([Step::Lose(1, Loss::Empty), Step::Restart(set([1])), Step::CaughtUp(1)])?;
    world.run_until(|world| !owes(world))?;
    world.run_until(|world| world.accused().contains(&(6, Offence::BadPreprocessing)))?;
    // From here on every king needs party 1, and a repair of stock makes them all work again.
    world.play([Step::Crash(set([5, 6]))])?;
    let session = world.session(0).unwrap();
    let loss =
        Vote::In(session.id, Motion::Online(online::Motion::DiskLoss(session.online.attempt.id)));
    world.cast(1, &loss);
    world.play([Step::Gag(everyone(7), Traffic::Steps)])?;
    world.run_until(|world| {
        let session = world.session(0).unwrap();
        let good = session
            .online
            .attempt
            .tape
            .iter()
            .map(|entry| session.preprocessing.lots[&entry.lot].live_kings());
        session.online.attempt.number > 0 && good.fold(set([]), |all, kings| all | kings).len() >= 3
    })?;
    world.play([Step::Feed(everyone(7))])?;
    world.finish().map(drop)
}

/// Each member checks only a few spots, so a book a little past its bound must not pass by chance.
#[test]
fn no_honest_member_acks_a_borderline_input() -> Outcome {
    for excess in [4001, 6000, 7900] {
        let mut scenario = Scenario { corrupt: set([3]), ..long_night(4, PRODUCTS, 20) };
        scenario.nights[0].banks[3].books[0].1[1..].fill(0);
        scenario.nights[0].banks[3].books[0].1[1] = excess;
        let mut world = World::new(scenario);
        world.run_for(seconds(15))?;
        assert!(world.session(0).unwrap().pending_of(3).unwrap().acks.is_empty());
        world.finish()?;
        assert_eq!(tags(&mut world, 0), [1, 1, 1, 0]);
    }
    Ok(())
}

/// Members may sign what different attempts gave them, so no outcome may depend on an attempt's masks.
#[test]
fn two_attempts_agree_beside_an_input_at_its_bound_or_just_past_it() -> Outcome {
    for (figure, tag) in [(4000, 1), (4001, 0)] {
        let mut scenario = Scenario { corrupt: set([3]), ..long_night(4, PRODUCTS, 20) };
        scenario.nights[0].banks[3].books[0].1[1..].fill(0);
        scenario.nights[0].banks[3].books[0].1[1] = figure;
        let mut world = World::new(scenario);
        world.play([Step::Wait(seconds(15)), Step::Gag(everyone(4), Traffic::Documents)])?;
        let roster = world.identity(0).roster.id();
        let path = &archive::OUTCOMES.path(&archive::Place { roster, sequence: 0 });
        world.run_until(|world| world.disk(0).get(path).is_some())?;
        let first = world.disk(0).get(path);
        let session = world.session(0).unwrap();
        let loss = online::Motion::DiskLoss(session.online.attempt.id);
        world.cast(3, &Vote::In(session.id, Motion::Online(loss)));
        world.run_until(|world| world.status(0).unwrap().sessions[0].attempt == 1)?;
        world.disk(0).remove(path);
        world.run_until(|world| world.disk(0).get(path).is_some())?;
        assert_eq!(world.disk(0).get(path), first);
        world.play([Step::Feed(everyone(4))])?;
        world.finish()?;
        assert_eq!(tags(&mut world, 0), [1, 1, 1, tag]);
    }
    Ok(())
}

#[test]
fn lateness_alone_starts_no_new_attempt_and_convicts_nobody() -> Outcome {
    let mut world = stocked()?;
    world.play([Step::Gag(everyone(4), Traffic::Steps)])?;
    world.reach(0, Milestone::Sealed)?;
    let session = world.session(0).unwrap();
    let stalled = Vote::In(
        session.id,
        Motion::Online(online::Motion::Stalled(
            session.online.attempt.id,
            session.online.attempt.moves,
        )),
    );
    world.cast(3, &stalled);
    world.play([Step::Wait(seconds(900)), Step::Feed(everyone(4))])?;
    world.finish()?;
    assert_eq!(world.tally().of("new attempts"), 0);
    assert!(world.accused().is_empty());
    Ok(())
}

/// A correction may still change the inputs, and the step's masks would then hide two sets of totals.
#[test]
fn a_step_that_is_prepared_before_the_seal_is_shown_to_nobody() -> Outcome {
    let mut scenario = Scenario { corrupt: set([3]), ..Scenario::calm(4, 1, &[PRODUCTS]) };
    scenario.nights[0].banks[1..].iter_mut().for_each(|bank| bank.cuts_off = seconds(300));
    let mut world = World::new(scenario);
    world.reach(0, Milestone::Filed(4))?;
    world.reach(0, Milestone::Lot(LotPhase::Decided))?;
    world.run_for(seconds(10))?;
    let session = world.session(0).unwrap();
    assert_eq!((session.closing.seals, session.sequence()), (set([0]), None));
    let batch = online::Batch::Step(session.online.attempt.id, 0, 0);
    let ask = |hop| [true, false].map(|data| Topic::Opening { batch, hop, data });
    let topics = [Hop::First, Hop::Second, Hop::Whole].map(ask).concat();
    assert_eq!(pry(&mut world, 3, &topics)?, BTreeMap::new());
    world.finish().map(drop)
}

/// The correction leaves the number of inputs as it was.
#[test]
fn a_step_that_was_prepared_before_a_correction_is_computed_again() -> Outcome {
    let mut scenario = Scenario::calm(4, 1, &[PRODUCTS]);
    let banks = &mut scenario.nights[0].banks;
    banks[1..].iter_mut().for_each(|bank| bank.cuts_off = seconds(100));
    let mut correction = vec![1; 1 + PRODUCTS.lanes];
    correction[0] = 2;
    banks[1].books.push((seconds(50), correction));
    let mut world = World::new(scenario);
    world.run_for(seconds(40))?;
    let session = world.session(0).unwrap();
    assert_eq!((session.closing.seals, session.accepted().count()), (set([0]), 4));
    assert!(session.lots_in_flight().next().is_none());
    world.run_until(|world| world.receipted(1, 0) == Some(2))?;
    // Every opening now needs the party that has prepared its step.
    world.play([Step::Crash(set([3]))])?;
    world.finish()?;
    assert_eq!(tags(&mut world, 0)[1], 2);
    Ok(())
}

#[test]
fn each_input_of_one_repair_has_masks_of_its_own() -> Outcome {
    let mut world = World::new(Scenario { corrupt: set([3]), ..long_night(4, SUMS, 300) });
    world.reach(0, Milestone::Filed(4))?;
    let mut inputs = vec![input_of(&world, 0), input_of(&world, 1)];
    inputs.sort_unstable();
    let session = world.session(0).unwrap().clone();
    world.take_over(3);
    world.cast(3, &Vote::In(session.id, Motion::Avss(avss::Motion::Repair(inputs.clone()))));
    world.run_for(seconds(10))?;
    let topic = avss::Topic::Repair(world.session(0).unwrap().repair_of(3).unwrap().id).into();
    let answers = pry(&mut world, 3, &[topic])?;

    // The masks in one helper's answer are what is left without its shares.
    let mut masks = ring::decode(&session.dealt().repeat(2), &answers[&topic][&0]).unwrap();
    let shares = inputs.iter().flat_map(|id| shares_of(&mut world, 0, &session.avss.dealings[id]));
    masks.iter_mut().zip(shares).for_each(|(masked, share)| masked.sub(&share));
    let (first, second) = masks.split_at(masks.len() / 2);
    assert!(ring::encode(first) != ring::encode(second));
    world.finish().map(drop)
}
