//! Getting, serving and rebuilding strips. The book's carrier is party 5, and its code has two slots.

use super::*;
use tidewater_algebra::ring::Column;

const CARRIER: Party = 5;

/// A first book with the true strips. Its header names a false one for the `victim`.
fn book_with_strips(rig: &Rig, victim: Option<Party>) -> (Packet, Vec<Bytes>) {
    let mut strips = Vec::new();
    let book = rig.forge_with(0, 1, &mut |step| {
        if let Step::Strips(named) = step {
            strips.extend(named.iter().cloned().map(Column::into_bytes));
            if let Some(own) = victim.map(|victim| &mut named[victim]) {
                own.add_scalar(own.modulus().one());
            }
        }
    });
    (book, strips)
}

impl Member {
    /// One that has had all of a book, and has acked it.
    fn acker(rig: &mut Rig, me: Party, id: DealingId, book: &Packet, strip: &Bytes) -> Self {
        let mut member = Self::new(rig, me);
        assert!(member.receives(rig, id, book).is_empty(), "it acks without its strip");
        member.station.hear(CARRIER, Topic::Strip(id), strip.clone());
        assert!(is_ack(&member.run(rig)));
        member
    }

    fn gives_strip(&mut self, rig: &Rig, id: DealingId, asker: Party) -> Option<Bytes> {
        let serve = |cx: &mut crate::context::cx::Cx, session: &_| {
            self.receiver.serve_strip(&mut cx.view(), session, &self.holdings, id, asker)
        };
        match self.station.turn(&rig.bench, serve) {
            Serve::Now(bytes) => Some(bytes),
            _ => None,
        }
    }

    fn waits(&mut self, rig: &mut Rig, seconds: usize) -> Vec<crate::Motion> {
        (0..seconds).flat_map(|_| self.run(rig)).collect()
    }
}

#[test]
fn no_member_acks_with_another_strip_than_its_own() {
    let mut rig = Rig::encrypted();
    let (book, strips) = book_with_strips(&rig, None);
    let id = rig.carry(CARRIER, &book, []);
    Member::acker(&mut rig, 0, id, &book, &strips[0]);
    let mut member = Member::new(&rig, 2);
    member.receives(&mut rig, id, &book);
    member.station.hear(CARRIER, Topic::Strip(id), strips[3].clone());
    assert!(member.waits(&mut rig, 3).is_empty() && !member.holdings.has_strip(id));
    assert_eq!(member.station.accused(), set([CARRIER]));
}

#[test]
fn a_liar_that_asks_for_every_strip_gets_one_only_of_an_overdue_fold_and_without_its_ack() {
    let mut rig = Rig::encrypted();
    let (book, strips) = book_with_strips(&rig, None);
    let id = rig.carry(CARRIER, &book, 3..7);
    let mut acker = Member::acker(&mut rig, 2, id, &book, &strips[2]);
    acker.waits(&mut rig, 10);
    assert_eq!(acker.gives_strip(&rig, id, 0), None, "no fold has begun");
    rig.cut();
    acker.turns(&rig);
    assert_eq!(acker.gives_strip(&rig, id, 0), None, "the fold is not overdue");
    (0..3).for_each(|_| acker.turns(&rig));
    assert_eq!(acker.gives_strip(&rig, id, 6), None, "it has acked");
    assert_eq!(acker.gives_strip(&rig, id, 0).as_ref(), Some(&strips[2]));
}

/// If the victim tested what it has rebuilt, it could neither help with the fold nor complain.
#[test]
fn a_member_with_a_false_digest_rebuilds_its_true_strip_and_neither_acks_nor_serves_it() {
    let mut rig = Rig::encrypted();
    let (book, strips) = book_with_strips(&rig, Some(0));
    let id = rig.carry(CARRIER, &book, 2..7);
    let mut victim = Member::new(&rig, 0);
    victim.receives(&mut rig, id, &book);
    victim.waits(&mut rig, 5);
    assert!(victim.station.awaits(Topic::OwnStrip(id)).is_empty(), "no fold has begun");
    rig.cut();
    victim.turns(&rig);
    assert!(victim.station.awaits(Topic::OwnStrip(id)).is_empty(), "the fold is not overdue");
    let mut liar = None;
    while !victim.holdings.has_strip(id) {
        assert!(victim.station.now < Duration::from_secs(60), "it has no strip");
        victim.turns(&rig);
        for acker in victim.station.awaits(Topic::OwnStrip(id)).iter() {
            // The first gives the strip of another.
            let given = if *liar.get_or_insert(acker) == acker { 1 } else { acker };
            victim.station.hear(acker, Topic::OwnStrip(id), strips[given].clone());
        }
    }
    let extent = rig.bench.session().strips(rig.bench.committee).unwrap().extent();
    let rebuilt = victim.holdings.strip(&mut victim.station.disk, id, extent).unwrap();
    assert_eq!(rebuilt.into_bytes(), strips[0]);
    assert_eq!(victim.station.accused(), set(liar));
    victim.waits(&mut rig, 5);
    assert!(!rig.dealing(id).acks.contains(0) && victim.gives_strip(&rig, id, 1).is_none());
}

#[test]
fn a_carrier_knows_how_long_its_books_take_to_complete() {
    let mut rig = Rig::encrypted();
    let mut carrier = Member::new(&rig, CARRIER);
    let seconds = |carrier: &Member| carrier.carrier.usual.as_secs_f64().round();
    carrier.run(&mut rig);
    assert_eq!(seconds(&carrier), 0.0);
    upload(&mut carrier, &rig.book(0, 1));
    carrier.waits(&mut rig, 3);
    rig.ack(rig.filers().dealings().last().unwrap(), UNSEEDED);
    carrier.waits(&mut rig, 10);
    assert_eq!(seconds(&carrier), 3.0);
    // One that is stuck shows at once that the members are behind.
    upload(&mut carrier, &rig.book(1, 1));
    carrier.waits(&mut rig, 8);
    rig.ack(rig.filers().dealings().last().unwrap(), [0]);
    carrier.run(&mut rig);
    assert!(seconds(&carrier) >= 8.0);
}
