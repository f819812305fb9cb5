//! Serving, checking and judging slips. The book's carrier is party 5.

use super::*;

const CARRIER: Party = 5;
/// Past the bound by one.
const OVER: i128 = 10;

fn slip_complaint(rig: &Rig, id: DealingId, packet: &Packet, party: Party) -> avss::Motion {
    let avss::Motion::Complain(_, Grounds::Key(key)) = rig.complaint(id, packet, party) else {
        unreachable!()
    };
    avss::Motion::Complain(id, Grounds::Slip(key))
}

/// The carrier, once it has posted this packet.
fn carrier_of(rig: &mut Rig, packet: &Packet) -> (Member, DealingId) {
    let mut carrier = Member::new(rig, CARRIER);
    upload(&mut carrier, packet);
    carrier.run(rig);
    carrier.run(rig);
    (carrier, rig.filers().dealings().last().unwrap())
}

fn wait(member: &mut Member, rig: &mut Rig, seconds: usize) -> Vec<crate::Motion> {
    (0..seconds).flat_map(|_| member.run(rig)).collect()
}

#[test]
fn a_false_proof_gets_no_ack_and_has_its_filer_struck_and_its_carriers_place_freed() {
    let mut rig = Rig::new();
    let cheat = rig.forge(0, OVER, None, None);
    let (mut carrier, id) = carrier_of(&mut rig, &cheat);
    let mut members = [0, 2, 3].map(|me| Member::new(&rig, me));
    assert!(matches!(grounds(&members[0].receives(&mut rig, id, &cheat)), Some(Grounds::Slip(_))));
    members[1..].iter_mut().for_each(|it| assert!(it.receives(&mut rig, id, &cheat).is_empty()));
    // The carrier has served no slip since it started, and no member will ask for one again.
    wait(&mut carrier, &mut rig, 8);
    for judge in &mut members {
        judge.run(&mut rig);
        let slip = carrier.serves(&rig, Topic::CarriedSlip(id, 0), judge.station.me).unwrap();
        judge.station.hear(CARRIER, Topic::CarriedSlip(id, 0), slip);
        assert_eq!(fault(&judge.run(&mut rig)), Some(Fault::Dealer));
    }
    let record = &rig.bench.ledger.record;
    assert!(record.struck.contains(&cheat.docket.entry.key) && record.convicts.is_empty());
    assert!(rig.filers().books.is_empty());
}

#[test]
fn a_garbled_slip_draws_no_key_and_is_held_against_the_carrier() {
    let mut rig = Rig::new();
    let book = rig.book(0, 1);
    let id = rig.carry(CARRIER, &book, []);
    let mut member = Member::new(&rig, 2);
    member.is_served(&mut rig, id, encoded(&book), Some(delta(&book, 2)));
    for topic in [Topic::Slip(Slot::Book(id)), Topic::PostedSlip(id)] {
        member.station.hear(CARRIER, topic, rig.slip(&book, 3));
        assert!(wait(&mut member, &mut rig, 2).is_empty());
    }
    assert_eq!((member.station.accused(), member.station.io.halt), (set([CARRIER]), None));
}

#[test]
fn a_docket_is_ignored_under_another_root_or_header_than_the_log_names() {
    let changes: [fn(&mut Dealing); 2] = [|it| it.digest.0[0] ^= 1, |it| it.header.0[0] ^= 1];
    for change in changes {
        let mut rig = Rig::new();
        let book = rig.book(0, 1);
        let id = rig.carry(CARRIER, &book, []);
        let session = rig.bench.ledger.sessions.values_mut().next().unwrap();
        change(session.avss.dealings.get_mut(&id).unwrap());
        let mut member = Member::new(&rig, 0);
        assert!(
            member.receives(&mut rig, id, &book).is_empty() && !member.holdings.headers.has(id)
        );
        member.station.hear(CARRIER, Topic::PostedHeader(id), encoded(&book));
        assert!(member.run(&mut rig).is_empty() && member.station.accused() == set([CARRIER]));
    }
    let posted = Rig::new().book(0, 1).docket.posted();
    assert_ne!(Posted { root: Digest::default(), ..posted }.digest(), posted.digest());
}

#[test]
fn a_faulty_machine_halts_before_it_complains_of_a_slip() {
    let mut rig = Rig::new();
    let book = rig.book(0, 1);
    let id = rig.carry(CARRIER, &book, []);
    let mut member = Member::new(&rig, 0);
    rig.bench.members[0].secrets = Secrets::from_seed([0; 32]);
    assert!(member.receives(&mut rig, id, &book).is_empty());
    assert_eq!(member.station.io.halt, Some(Halt::UnsteadyCheck));
}

#[test]
fn judges_get_no_slip_until_eight_trips_after_a_quorums_have_left_nor_of_a_proven_book() {
    let mut rig = Rig::new();
    let book = rig.book(0, 1);
    let (mut carrier, id) = carrier_of(&mut rig, &book);
    assert_eq!(rig.bench.cast([6], slip_complaint(&rig, id, &book, 6)), None);
    let shows = |carrier: &mut Member, rig: &Rig| {
        assert!(
            carrier.serves(rig, Topic::Carried(id, 6), 0).is_none(),
            "its Δ is not in question"
        );
        assert!(carrier.serves(rig, Topic::CarriedSlip(id, 4), 0).is_none());
        carrier.serves(rig, Topic::CarriedSlip(id, 6), 0).is_some()
    };
    for member in 0..5 {
        let slip = carrier.serves(&rig, Topic::Slip(Slot::Book(id)), member);
        assert_eq!(slip, Some(rig.slip(&book, member)));
        wait(&mut carrier, &mut rig, 7);
        assert!(!shows(&mut carrier, &rig));
    }
    // A liar that asks late puts nothing off.
    carrier.serves(&rig, Topic::Slip(Slot::Book(id)), 6).unwrap();
    wait(&mut carrier, &mut rig, 2);
    assert!(shows(&mut carrier, &rig));
    rig.ack(id, 0..5);
    assert!(!shows(&mut carrier, &rig));
    // Nobody could judge it now, and it would take the place of a victim's.
    assert_eq!(rig.bench.cast([6], slip_complaint(&rig, id, &book, 6)), Some(Rejected::WrongPhase));
}

#[test]
fn a_true_slip_discredits_its_complainer_and_other_bytes_decide_nothing() {
    let mut rig = Rig::new();
    let book = rig.book(0, 1);
    let id = rig.carry(CARRIER, &book, []);
    rig.bench.cast([6], slip_complaint(&rig, id, &book, 6));
    for (me, shown, found) in [(0, 4, None), (1, 6, Some(Fault::Nobody))] {
        let mut judge = Member::new(&rig, me);
        judge.receives(&mut rig, id, &book);
        judge.station.hear(CARRIER, Topic::CarriedSlip(id, 6), rig.slip(&book, shown));
        assert_eq!(fault(&judge.run(&mut rig)), found);
    }
}

#[test]
fn a_complaint_about_a_withheld_slip_does_not_block_a_victim_of_bad_shares() {
    // The victim is seeded, and may be the one whose slip is bad.
    for complainer in [1, 0] {
        let mut rig = Rig::new();
        let cheat = rig.forge(0, 1, Some(0), Some(complainer));
        let id = rig.carry(CARRIER, &cheat, []);
        let mut victim = Member::new(&rig, complainer);
        assert!(matches!(grounds(&victim.receives(&mut rig, id, &cheat)), Some(Grounds::Slip(_))));
        if complainer != 0 {
            victim = Member::new(&rig, 0);
            victim.is_served(&mut rig, id, encoded(&cheat), None);
        }
        rig.ack(id, UNSEEDED);
        let late = slip_complaint(&rig, id, &cheat, 1);
        assert_eq!(rig.bench.cast([1], late), Some(Rejected::WrongPhase));
        rig.cut();
        assert!(
            victim.run(&mut rig).chunks(1).any(|it| matches!(grounds(it), Some(Grounds::Key(_))))
        );
        for me in 2..5 {
            let motions = Member::new(&rig, me).is_served(&mut rig, id, encoded(&cheat), None);
            assert_eq!(fault(&motions), Some(Fault::Dealer));
        }
        assert!(rig.bench.session().is_tranche_spoilt());
    }
}

#[test]
fn without_its_slip_no_member_acks_before_a_quorum_has_even_after_a_restart() {
    for (me, restarts) in [(0, false), (0, true), (6, false), (6, true)] {
        let mut rig = Rig::new();
        let book = rig.book(0, 1);
        let id = rig.carry(CARRIER, &book, 1..5);
        let own = || book.parts.read(PacketPart::Delta(me));
        let mut member = Member::new(&rig, me);
        assert!(member.is_served(&mut rig, id, encoded(&book), own()).is_empty());
        if restarts {
            member = member.restarted(&rig);
            assert!(member.run(&mut rig).is_empty());
            own().inspect(|it| {
                member.station.hear(CARRIER, Topic::Delta(Slot::Book(id)), it.clone())
            });
        }
        assert!(wait(&mut member, &mut rig, 5).is_empty() && !member.holdings.holds(id));
        rig.ack(id, [5]);
        assert!(is_ack(&member.run(&mut rig)) && member.holdings.holds(id));
        assert!(member.station.awaits(Topic::Slip(Slot::Book(id))).is_empty());
    }
}

#[test]
fn a_book_that_was_complete_needs_no_slip_when_a_loss_comes_before_its_undo() {
    let mut rig = Rig::new();
    let first = rig.book(0, 1);
    rig.carry(0, &first, 0..7);
    rig.fold();
    let second = rig.book(0, 2);
    let id = rig.post(CARRIER, second.docket.posted(), Some(&first)).unwrap();
    rig.ack(id, UNSEEDED);
    assert!(rig.dealing(id).complete);
    let mut member = Member::new(&rig, 6);
    member.run(&mut rig);
    assert!(rig.filers().losses_of(6) == 1 && rig.dealing(id).acks.len() == 4);
    assert!(is_ack(&member.is_served(&mut rig, id, encoded(&second), Some(delta(&second, 6)))));
    assert!(rig.dealing(id).complete);
}

#[test]
fn a_second_packet_with_a_books_digest_does_not_replace_the_one_that_the_log_names() {
    let mut rig = Rig::new();
    let [book, twin] = [None, Some(3)].map(|victim| rig.forge(0, 1, None, victim));
    assert!(book.docket.digest() == twin.docket.digest() && book.docket != twin.docket);
    let (mut carrier, id) = carrier_of(&mut rig, &book);
    upload(&mut carrier, &twin);
    assert!(carrier.run(&mut rig).is_empty());
    assert_eq!(carrier.serves(&rig, Topic::Header(Slot::Book(id)), 3), Some(encoded(&book)));
}
