//! The records that members hold for each other. `World::finish` checks that every honest party has every
//! bank's, and that each bank can prove its books from them.

use crate::*;
use tidewater_base::Digest;
use tidewater_program::Job;
use tidewater_protocol::{
    Missing, Request,
    archive::{CERTIFICATES, Place, REGAINED},
    records::{self, Bucket, Kind, Lane, Name},
    session,
};
use tidewater_sim::{Machine, Milestone, Traffic};

fn name(world: &World, bank: Party, kind: Kind) -> Name {
    let roster = &world.identity(0).roster;
    let bucket = Bucket::of(roster.id(), &Scenario::name(0));
    Name { bucket, bank: Name::of_bank(&roster.cards()[bank].name), kind }
}

/// The opening of the input that the ledger has accepted of a bank for the first night.
fn opening(world: &World, bank: Party) -> Name {
    name(world, bank, Kind::Opening(world.session(0).unwrap().accepted_of(bank).unwrap().digest))
}

fn holders(world: &World, name: &Name) -> PartySet {
    let parties = world.identity(0).committee().all();
    parties.iter().filter(|party| world.records(*party).is_some_and(|it| it.holds(name))).collect()
}

/// Holds back the answers about records that `picks`, by sender, recipient and request.
fn hold_back(world: &mut World, picks: impl Fn(Party, Party, records::Request) -> bool + 'static) {
    world.set_snare(
        move |it| matches!(it.answers, Some(Request::Records(to)) if picks(it.from, it.to, to)),
    );
}

fn wipe(world: &mut World, party: Party) -> Outcome {
    world.play(replace(party, Loss::Empty).into_iter().chain([Step::CaughtUp(party)]))
}

#[test]
fn a_book_gets_no_receipt_until_a_quorum_has_its_record() -> Outcome {
    let mut world = World::new(long_night(4, SUMS, 120));
    hold_back(&mut world, |from, to, _| from == 0 && to >= 2);
    await_receipts(&mut world, set(1..4))?;
    world.run_for(seconds(30))?;
    assert_eq!(world.session(0).unwrap().pending_of(0).unwrap().acks, set([0, 1]));

    hold_back(&mut world, |from, to, _| from == 0 && to == 3);
    await_receipts(&mut world, set([0]))?;
    assert_eq!(holders(&world, &opening(&world, 0)), set(0..3));
    world.set_snare(|_| false);
    world.finish().map(drop)
}

#[test]
fn records_come_before_the_log_names_their_book() -> Outcome {
    let mut world = World::new(long_night(7, SUMS, 60));
    world.run_until(|world| world.session(0).is_some_and(|it| it.pending_of(0).is_some()))?;
    let input = world.session(0).unwrap().pending_of(0).unwrap().digest;
    for kind in [Kind::Opening(input), Kind::Groups(input), Kind::Receipt(input)] {
        assert_eq!(
            holders(&world, &name(&world, 0, kind)),
            everyone(7),
            "an ack would wait for {kind:?}"
        );
    }
    world.finish().map(drop)
}

#[test]
fn every_disk_is_wiped_in_turn_beside_a_liar_that_withholds_forges_and_floods() -> Outcome {
    let scenario = Scenario::calm(7, 1, &[PRODUCTS, SUMS]);
    let mut world = World::new(with_liars(scenario, set([6]), How::LyingKeeper));
    world.reach(1, Milestone::Over)?;
    for party in (0..6).chain(0..6) {
        wipe(&mut world, party)?;
    }
    let (liar, cap) = (name(&world, 6, Kind::Rows).bank, world.limits(0).tuning.record_bytes);
    let taken = world.records(0).unwrap().used_by(liar);
    assert!((cap / 2..=cap).contains(&taken), "the flood took {taken} of {cap}");
    let report = world.finish()?;
    assert_eq!(report.tally.of("proofs recovered"), 2 * 6);
    Ok(())
}

#[test]
fn a_node_has_not_caught_up_until_all_but_t_peers_have_answered_for_the_records() -> Outcome {
    let mut world = World::new(Scenario::calm(7, 1, &[SUMS]));
    world.reach(0, Milestone::Over)?;
    hold_back(&mut world, |from, to, _| to == 0 && from >= 4);
    world.play(
        replace(0, Loss::Empty).into_iter().chain([Step::Joined(0), Step::Wait(seconds(120))]),
    )?;
    let lacks = Vec::from_iter(world.status(0).unwrap().lacks.iter().map(|lack| lack.what));
    assert_eq!(lacks, [Missing::Records]);
    hold_back(&mut world, |from, to, _| to == 0 && from >= 5);
    world.play([Step::CaughtUp(0)])?;
    world.set_snare(|_| false);
    world.finish().map(drop)
}

#[test]
fn what_one_absent_peer_held_reaches_all_through_its_bank() -> Outcome {
    let mut world = World::new(long_night(4, SUMS, 300));
    hold_back(&mut world, |from, to, it| {
        from == 0 && to != 1 && it != records::Request::News(Lane::Books, 0)
    });
    world.run_until(|world| world.session(0).is_some_and(|it| it.pending_of(0).is_some()))?;
    let record =
        name(&world, 0, Kind::Opening(world.session(0).unwrap().pending_of(0).unwrap().digest));
    world.run_for(seconds(10))?;
    assert_eq!(holders(&world, &record), set([0, 1]));

    hold_back(&mut world, |from, to, _| from == 1 && to == 0);
    world.play([Step::Crash(set([0])), Step::Lose(0, Loss::Empty), Step::Wait(seconds(5))])?;
    world.play([Step::Restart(set([0])), Step::CaughtUp(0), Step::Wait(seconds(10))])?;
    assert_eq!(holders(&world, &record), set([1]));
    world.set_snare(|_| false);
    world.run_for(seconds(10))?;
    assert_eq!(holders(&world, &record), everyone(4));
    world.finish().map(drop)
}

#[test]
fn a_receipt_that_a_lost_disk_never_had_comes_after_the_night() -> Outcome {
    let mut world = World::new(long_night(4, SUMS, 30));
    world.set_snare(|it| it.to == 0 && matches!(it.answers, Some(Request::Session(_))));
    world.run_until(|world| world.session(0).is_some_and(|it| it.accepted_of(0).is_some()))?;
    let input = world.session(0).unwrap().accepted_of(0).unwrap().digest;
    assert!(!REGAINED.contains(world.disk(0), &input));
    world.play([
        Step::Crash(set([0])),
        Step::Lose(0, Loss::Empty),
        Step::Until(0, Milestone::Over),
    ])?;
    world.set_snare(|_| false);
    world.play([Step::Restart(set([0])), Step::CaughtUp(0), Step::Wait(seconds(10))])?;
    let receipt = REGAINED.salvage(world.disk(0), &input).expect("the receipt has come");
    assert_eq!(receipt.verify(&world.identity(0).roster), Ok(()));
    world.finish().map(drop)
}

#[test]
fn a_receipt_is_not_called_lost_while_it_may_come() -> Outcome {
    let mut world = World::new(Scenario::calm(4, 1, &[SUMS]));
    world.reach(0, Milestone::Over)?;
    hold_back(&mut world, |_, to, _| to == 0);
    world.play(replace(0, Loss::Empty))?;
    world.run_until(|world| world.delivery(0, 0).is_some())?;
    let may_come = |world: &World| world.engine(0).unwrap().may_regain_receipt(&Scenario::name(0));
    assert!(may_come(&world) && REGAINED.keys(world.disk(0)).is_empty());
    world.set_snare(|_| false);
    world.run_until(|world| !may_come(world))?;
    assert_eq!(REGAINED.keys(world.disk(0)).len(), 1);
    Ok(())
}

#[test]
fn records_go_with_their_draft_and_with_their_result_and_no_backup_revives_them() -> Outcome {
    let mut world = World::new(long_night(4, SUMS, 60));
    await_receipts(&mut world, everyone(4))?;
    let (draft, other) = (opening(&world, 0), opening(&world, 1));
    world.submit(0, 0, 9, vec![1, 0, 0, 5]).unwrap();
    world.run_until(|world| opening(world, 0) != draft)?;
    let correction = opening(&world, 0);
    world.play([
        Step::Backup(0),
        Step::Backup(2),
        Step::Until(0, Milestone::Over),
        Step::Wait(seconds(10)),
    ])?;
    assert_eq!([draft, correction].map(|it| holders(&world, &it)), [set([]), everyone(4)]);

    let place = Place { roster: world.identity(0).roster.id(), sequence: 0 };
    assert!(CERTIFICATES.contains(world.disk(0), &place));
    world.play([Step::Starve(set([3]), Traffic::Of(Machine::Engine))])?;
    world.tell(0, Input::Expire(place));
    world.play([Step::Wait(seconds(10)), Step::Feed(set([3]))])?;
    for party in [2, 0] {
        world.play(
            replace(party, Loss::Old)
                .into_iter()
                .chain([Step::CaughtUp(party), Step::Wait(seconds(10))]),
        )?;
    }
    assert_eq!(
        [draft, correction, other].map(|it| holders(&world, &it)),
        [set([]), set([]), everyone(4)]
    );
    Ok(())
}

#[test]
fn a_book_whose_records_find_no_room_gets_no_receipt_until_they_do() -> Outcome {
    let mut world = World::new(long_night(4, SUMS, 60));
    for party in 0..4 {
        world.limits(party).tuning.record_bytes = 16;
    }
    world.play([Step::Crash(everyone(4)), Step::Restart(everyone(4))])?;
    world.run_for(seconds(40))?;
    assert_eq!(world.session(0).unwrap().pending_of(0).unwrap().acks, set([]));

    (0..4).for_each(|party| world.limits(party).tuning.record_bytes = 1 << 20);
    world.play([Step::Crash(everyone(4)), Step::Restart(everyone(4))])?;
    await_receipts(&mut world, everyone(4))?;
    world.finish().map(drop)
}

/// The first night is over, and bank 0 has not filed in the second.
fn before_a_second_book() -> Outcome<World> {
    let mut scenario = Scenario::calm(4, 1, &[SUMS, SUMS]);
    scenario.nights[1].cutoff = Cutoff::At(600);
    scenario.nights[1].banks[0].books.clear();
    let mut world = World::new(scenario);
    world.play([Step::Until(0, Milestone::Over), Step::Wait(seconds(20))])?;
    Ok(world)
}

fn has_second_book(world: &mut World) -> bool {
    world.session(1).is_some_and(|it| it.accepted_of(0).is_some())
}

#[test]
fn a_bank_whose_results_fill_its_cap_gets_no_receipt_without_a_record() -> Outcome {
    let mut world = before_a_second_book()?;
    let used = world.records(0).unwrap().used_by(name(&world, 0, Kind::Rows).bank);
    world.limits(0).tuning.record_bytes = used;
    world.play([Step::Crash(set([0])), Step::Restart(set([0])), Step::Wait(seconds(60))])?;
    assert!(world.status(0).unwrap().records_used_percent > 93);
    let refusal = world.submit(0, 1, 1, vec![1, 0, 0, 5]).unwrap_err().to_string();
    assert!(refusal.contains("keep_results"), "{refusal}");

    let place = Place { roster: world.identity(0).roster.id(), sequence: 0 };
    world.tell(0, Input::Expire(place));
    world.run_for(seconds(10))?;
    world.submit(0, 1, 1, vec![1, 0, 0, 5]).unwrap();
    world.run_until(has_second_book)?;
    let input = world.session(1).unwrap().accepted_of(0).unwrap().digest;
    let bucket = Bucket::of(place.roster, &Scenario::name(1));
    let record = Name { bucket, ..name(&world, 0, Kind::Opening(input)) };
    assert!(holders(&world, &record).len() >= 3);
    Ok(())
}

struct OtherKey;

impl records::Sealer for OtherKey {
    fn key(&self) -> Digest {
        Digest([1; 32])
    }

    fn seal(&self, plain: &[u8]) -> Vec<u8> {
        vec![0; plain.len()]
    }

    fn groups(&self, _: &Job, _: &[i128]) -> Option<records::Amounts> {
        None
    }
}

#[test]
fn a_book_that_comes_before_a_wrong_recovery_key_shows_gets_no_receipt_under_it() -> Outcome {
    let mut world = before_a_second_book()?;
    hold_back(&mut world, |_, to, _| to == 0);
    world.play(
        replace(0, Loss::Empty).into_iter().chain([Step::Joined(0), Step::Wait(seconds(60))]),
    )?;
    world.tell(0, Input::Sealer(std::sync::Arc::new(OtherKey)));
    world.submit(0, 1, 2, vec![2, 0, 0, 5]).unwrap();
    world.run_for(seconds(30))?;
    world.set_snare(|_| false);
    world.run_for(seconds(30))?;
    assert!(!has_second_book(&mut world));
    let refusal = world.submit(0, 1, 3, vec![3, 0, 0, 5]).unwrap_err().to_string();
    assert!(refusal.contains("recovery.pub"), "{refusal}");

    world.tell(0, Input::Reseal);
    world.run_until(has_second_book)
}

#[test]
fn a_wrong_recovery_key_shows_before_the_first_night_too() -> Outcome {
    let mut scenario = long_night(4, SUMS, 600);
    scenario.nights[0].banks[0].books.clear();
    let mut world = World::new(scenario);
    let order = |number| (Bucket::ORDERS, Kind::Order(Digest([number; 32])), Digest([number; 32]));
    let keep =
        |number| Input::Keep(order(number), Some(records::Content::Order("order".into()).into()));
    world.run_until(|world| {
        world.session(0).is_some() && world.records(0).is_some_and(|it| it.is_current())
    })?;
    world.tell(0, keep(1));
    world.run_until(|world| world.records(0).unwrap().is_kept(order(1)))?;

    hold_back(&mut world, |_, to, _| to == 0);
    world.play(
        replace(0, Loss::Empty).into_iter().chain([Step::Joined(0), Step::Wait(seconds(60))]),
    )?;
    world.tell(0, Input::Sealer(std::sync::Arc::new(OtherKey)));
    world.submit(0, 0, 1, vec![2, 0, 0, 5]).unwrap();
    // One order comes before the first one's record is back, and one after.
    for number in [2, 3] {
        world.tell(0, keep(number));
        world.run_for(seconds(30))?;
        world.set_snare(|_| false);
        world.run_until(|world| world.records(0).unwrap().is_current())?;
    }
    let has_book = |world: &mut World| world.session(0).unwrap().accepted_of(0).is_some();
    assert!(!has_book(&mut world));
    assert_eq!(world.records(0).unwrap().sealed().len(), 1);

    world.tell(0, Input::Reseal);
    world.run_until(has_book)
}

#[test]
fn a_node_has_not_caught_up_until_it_has_the_terms_of_an_open_night() -> Outcome {
    let mut scenario = long_night(4, SUMS, 600);
    scenario.nights[0].banks[0].books.clear();
    // Or its client would give it the terms again.
    scenario.nights[0].banks[0].approves = None;
    let mut world = World::new(scenario);
    await_receipts(&mut world, set(1..4))?;
    world.set_snare(|it| {
        matches!(it.answers, Some(Request::Session(session::Request::Proposal(_))))
    });
    world.play(replace(0, Loss::Empty).into_iter().chain([Step::Wait(seconds(120))]))?;
    let lacks = Vec::from_iter(world.status(0).unwrap().lacks.iter().map(|lack| lack.what));
    assert_eq!(lacks, [Missing::Terms]);
    world.set_snare(|_| false);
    world.play([Step::CaughtUp(0)])?;
    world.finish().map(drop)
}

#[test]
fn years_of_blanks_are_cleared_away() -> Outcome {
    const BLANKS: u64 = 1 << 13;
    let mut world = World::new(long_night(4, SUMS, 600));
    let order = |it: u64| (Bucket::ORDERS, Kind::Order(Digest::of("order", &it)), Digest([1; 32]));
    world.run_until(|world| world.receipted(0, 0).is_some())?;
    world.run_for(seconds(10))?;
    let bank = name(&world, 0, Kind::Rows).bank;
    let heads = |world: &mut World, party| {
        let keys = tidewater_base::Disk::keys(world.disk(party), "archive/record-head");
        keys.iter().filter(|key| key.contains(&bank.to_string())).count()
    };
    let before = heads(&mut world, 1);
    for number in 0..=BLANKS {
        let content = records::Content::Order("order".into());
        world.tell(0, Input::Keep(order(number), Some(content.into())));
        if number > 0 {
            world.tell(0, Input::Keep(order(number), None));
        }
    }
    world.run_for(seconds(200))?;
    // The order that stands, and the two floors.
    assert_eq!([0, 1, 2, 3].map(|party| heads(&mut world, party)), [before + 3; 4]);
    world.finish().map(drop)
}

#[test]
fn a_bank_that_has_flooded_its_own_cap_files_again_under_the_next_roster() -> Outcome {
    let mut world = World::new(with_liars(long_night(4, SUMS, 20), set([3]), How::LyingKeeper));
    world.reach(0, Milestone::Over)?;
    // Its node gets the flood back from its peers, and cannot blank that until it has heard them again.
    world.play([Step::Reset(set([3])), Step::Wait(seconds(60))])?;
    world.renew(everyone(4), |_| false)?;
    let mut world = world.renewed(long_night(4, SUMS, 200));
    hold_back(&mut world, |_, to, _| to == 3);
    world.run_for(seconds(30))?;
    world.set_snare(|_| false);
    let tally = world.finish()?.tally;
    assert!(tally.of("refusals after a bank's own flood") > 0, "{tally:?}");
    assert!(world.receipted(3, 1).is_some() && tally.of("banks at their cap") == 0);
    Ok(())
}

#[test]
fn records_that_the_last_fault_held_back_arrive_before_the_last_checks() -> Outcome {
    // Under this seed the banks seal their results too.
    let mut world = World::new(Scenario { seed: 2, ..long_night(4, SUMS, 20) });
    world.reach(0, Milestone::Sealed)?;
    world.play([Step::Gag(set([0]), Traffic::Documents), Step::Wait(seconds(100))])?;
    let result = name(&world, 0, Kind::Result(0));
    assert_eq!(holders(&world, &result), set([0]));
    world.play([Step::Feed(set([0]))])?;
    world.finish().map(drop)
}

#[test]
fn hundreds_of_nights_records_come_back_in_few_answers_beside_a_liar() -> Outcome {
    const NIGHTS: usize = 300;
    let mut world = World::new(with_liars(long_night(4, SUMS, 900), set([3]), How::LyingKeeper));
    (0..4).for_each(|party| world.limits(party).tuning.record_bytes = 1 << 20);
    world.play([Step::Crash(everyone(4)), Step::Restart(everyone(4))])?;
    await_receipts(&mut world, set(0..3))?;
    let roster = world.identity(0).roster.id();
    let buckets = Vec::from_iter((0..NIGHTS).map(|it| Bucket::of(roster, &format!("old {it}"))));
    for (bucket, serial) in buckets.iter().flat_map(|it| [0, 1, 2].map(|serial| (*it, serial))) {
        let record = (bucket, Kind::Note(serial), Digest::default());
        world.tell(1, Input::Keep(record, Some(records::Content::Note("note".into()).into())));
    }
    world.run_for(seconds(30))?;

    let answers = std::rc::Rc::new(std::cell::Cell::new(0));
    let (count, old) = (answers.clone(), buckets.clone());
    world.set_snare(move |it| {
        let is_batch = matches!(it.answers, Some(Request::Records(records::Request::Pieces(first, _))) if old.contains(&first.bucket));
        count.set(count.get() + usize::from(is_batch && it.to == 0 && it.from != 3));
        false
    });
    wipe(&mut world, 0)?;
    let last = name(&world, 1, Kind::Note(2));
    assert!(
        buckets.iter().all(|it| world.records(0).unwrap().holds(&Name { bucket: *it, ..last }))
    );
    assert!(world.has_lied(3) && answers.get() < NIGHTS * 3 / 2, "{}", answers.get());
    Ok(())
}

/// An entry that does not decode fails the disk as soon as it is read.
#[test]
fn neither_a_new_night_nor_a_discard_looks_at_the_other_nights() -> Outcome {
    let mut scenario = Scenario::calm(4, 1, &[SUMS; 5]);
    scenario.nights[4].cutoff = Cutoff::At(300);
    let mut world = World::new(scenario);
    world.play([Step::Until(3, Milestone::Over), Step::Wait(seconds(30))])?;
    let place = |sequence| Place { roster: world.identity(0).roster.id(), sequence };
    let (first, other) = (place(0), place(3));
    let input = CERTIFICATES.get(world.disk(0), &first).unwrap().statement.inputs[0].unwrap();
    CERTIFICATES.put_bytes(world.disk(0), &other, "junk".into());
    tidewater_base::Disk::put(world.disk(0), &format!("{}/junk@1", REGAINED.name()), "junk".into());

    world.tell(0, Input::Expire(first));
    world.play([Step::Wait(seconds(400))])?;
    assert_eq!(world.status(0).unwrap().delivered.len(), 5);
    assert!(world.engine(0).unwrap().has_made_records());
    assert_eq!(holders(&world, &name(&world, 0, Kind::Opening(input))), set([]));
    assert!(tidewater_base::Disk::failure(world.disk(0)).is_none());
    Ok(())
}
