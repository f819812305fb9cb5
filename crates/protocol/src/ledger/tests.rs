//! The ledger's rules, vote by vote, with seven parties: t is 2 and a quorum is 5.

use super::{Ledger, LotPhase, Session};
use crate::{
    Cutoff, DealingId, Limits, LotId, MAX_APPROVALS, Motion, Purpose, RATION, Rejected, SessionId,
    Terms, Vote, avss,
    decisions::{Decision, Subject, Value},
    online, preprocessing, session,
};
use std::ops::Range;
use tidewater_algebra::{
    Pattern,
    ring::{Extent, Item, Modulus},
};
use tidewater_base::{Digest, Identity, Party, PartySet, Revision};
use tidewater_sharing::dealing::deal;

const INPUT: Extent = Extent { modulus: Modulus::F61, len: 2 };
const TRIPLE: Item = Item::Products { modulus: Modulus::F61, pattern: Pattern::TRIPLE };

struct Bench {
    member: Identity,
    ledger: Ledger,
}

fn terms(name: &str, triples: u64) -> Terms {
    Terms {
        screened: Default::default(),
        window_mib: 0,
        disk: Default::default(),
        name: name.into(),
        proposal: Digest::default(),
        cutoff: Cutoff::Manual,
        cold: false,
        shared: vec![INPUT],
        proof: None,
        demand: [(TRIPLE, triples)].into_iter().collect(),
        method: Digest::default(),
        filers: None,
        parts: Vec::new(),
        kept: Default::default(),
    }
}

impl Bench {
    fn open(triples: u64) -> Self {
        let member = Identity::for_tests(7, 1).remove(0);
        let mut bench = Self { ledger: Ledger::new(member.committee()), member };
        Vote::approval(terms("night", triples)).iter().for_each(|vote| bench.vote(0..5, vote));
        bench
    }

    fn session(&self) -> &Session {
        self.ledger.session_named("night").unwrap()
    }

    fn vote(&mut self, authors: Range<Party>, vote: &Vote) {
        let votes: Vec<_> = authors.map(|author| (author, vote.encode())).collect();
        self.ledger.apply(&self.member.roster, &Limits::tiny(), &votes);
    }

    fn motion(&mut self, authors: Range<Party>, motion: Motion) {
        self.vote(authors, &Vote::In(self.session().id, motion));
    }

    /// Posts a header, and returns the id that it has if the ledger took it.
    fn post(&mut self, dealer: Party, purpose: Purpose) -> DealingId {
        let shape = self.session().shape(dealer, purpose);
        let id = self.ledger.record.next_id.id();
        let seeded: PartySet = (0..shape.seeded_count(self.member.committee())).collect();
        let zeros = (!shape.random).then(|| vec![INPUT.zeros()]);
        let header = deal(&self.member.roster, &shape, seeded, [1; 32], zeros).header;
        self.motion(
            dealer..dealer + 1,
            Motion::Avss(avss::Motion::Deal {
                purpose,
                seeded,
                header: header.digest(),
                label: Default::default(),
                revision: match purpose {
                    Purpose::Input { version } => u64::from(version).try_into().unwrap(),
                    _ => Default::default(),
                },
            }),
        );
        id
    }

    fn file(&mut self, bank: Party, version: u32) -> DealingId {
        let id = self.post(bank, Purpose::Input { version });
        self.motion(0..7, Motion::Avss(avss::Motion::Ack(id)));
        id
    }

    fn seal(&mut self, lot: LotId) {
        for dealer in 0..5 {
            let id = self.post(dealer, Purpose::Lot { lot, nonce: [0; 16] });
            self.motion(0..7, Motion::Avss(avss::Motion::Ack(id)));
        }
    }

    fn accepted(&self) -> Vec<(Party, u32)> {
        self.session().accepted().map(|input| (input.dealer, input.version())).collect()
    }
}

#[test]
fn the_seal_takes_every_accepted_input_and_none_after() {
    let mut bench = Bench::open(0);
    (0..4).for_each(|bank| _ = bench.file(bank, 1));
    bench.motion(0..7, Motion::Session(session::Motion::Seal(Cutoff::Manual)));
    assert_eq!(bench.session().sequence(), None);
    let late = bench.post(6, Purpose::Input { version: 1 });
    bench.file(4, 1);
    bench.motion(0..7, Motion::Avss(avss::Motion::Ack(late)));
    bench.file(0, 2);
    assert_eq!(bench.session().sequence(), Some(0));
    assert_eq!(bench.accepted(), [(0, 1), (1, 1), (2, 1), (3, 1), (4, 1)]);
}

#[test]
fn a_quorum_of_acks_is_not_enough_while_an_unseeded_party_lacks_its_share() {
    let mut bench = Bench::open(0);
    let id = bench.post(3, Purpose::Input { version: 1 });
    bench.motion(0..6, Motion::Avss(avss::Motion::Ack(id)));
    assert_eq!(bench.accepted(), []);
    bench.motion(6..7, Motion::Avss(avss::Motion::Ack(id)));
    assert_eq!(bench.accepted(), [(3, 1)]);
}

#[test]
fn corrections_of_long_books_take_turns_and_a_first_book_needs_no_place() {
    for (piece_bytes, places) in [(Some(16), 4), (None, 6)] {
        let mut bench = Bench::open(0);
        bench.ledger.sessions.values_mut().next().unwrap().piece_bytes = piece_bytes;
        (0..6).for_each(|bank| _ = bench.file(bank, 1));
        let pending = |bench: &Bench| {
            Vec::from_iter((0..7).filter(|bank| bench.session().pending_of(*bank).is_some()))
        };
        (0..6).for_each(|bank| _ = bench.post(bank, Purpose::Input { version: 2 }));
        assert_eq!(pending(&bench), Vec::from_iter(0..places));
        bench.file(6, 1);
        // A bank that corrects again keeps its place, and frees it when that completes.
        bench.file(0, 3);
        assert_eq!(bench.accepted()[..2], [(0, 3), (1, 1)]);
        assert_eq!(bench.accepted().len(), 7);
        bench.post(6, Purpose::Input { version: 2 });
        assert_eq!(pending(&bench), Vec::from_iter((1..places).chain([6])));
    }
}

#[test]
fn fewer_corrections_have_a_place_if_every_book_has_its_blobs() {
    let mut bench = Bench::open(0);
    bench.ledger.sessions.values_mut().next().unwrap().piece_bytes = Some(16);
    for bank in 0..7 {
        let id = bench.post(bank, Purpose::Input { version: 1 });
        bench.motion(0..5, Motion::Avss(avss::Motion::Ack(id)));
        let roots = vec![(5, Digest::default()), (6, Digest::default())];
        bench.motion(bank..bank + 1, Motion::Avss(avss::Motion::Disperse(id, roots)));
        let hold = avss::Motion::Hold(id, (5..7).collect(), bench.ledger.record.next_id.id());
        bench.motion(0..5, Motion::Avss(hold));
    }
    assert_eq!(bench.accepted().len(), 7);
    (0..7).for_each(|bank| _ = bench.post(bank, Purpose::Input { version: 2 }));
    assert_eq!((0..7).filter(|bank| bench.session().pending_of(*bank).is_some()).count(), 3);
}

#[test]
fn corrections_do_not_renew_the_ration_of_repairs() {
    let mut bench = Bench::open(0);
    for version in 1..=u32::from(RATION) + 1 {
        let input = bench.file(1, version);
        bench.motion(2..3, Motion::Avss(avss::Motion::Repair(vec![input])));
        let lot = bench.session().repair_of(2).map(|lot| lot.id);
        assert_eq!(lot.is_some(), version <= RATION.into());
        if let Some(lot) = lot {
            bench.seal(lot);
            bench.motion(2..3, Motion::Avss(avss::Motion::Repaired(lot)));
        }
    }
    bench.motion(0..2, Motion::Avss(avss::Motion::Second(2)));
    assert!(bench.session().repair_of(2).is_none(), "liars alone have seconded it");
    bench.motion(3..4, Motion::Avss(avss::Motion::Second(2)));
    assert!(bench.session().repair_of(2).is_some());
}

#[test]
fn a_new_attempt_needs_a_taint_and_a_quorum_stalled_at_the_same_point() {
    let mut bench = Bench::open(10);
    let attempt = bench.session().online.attempt.id;
    let lot = *bench.session().preprocessing.lots.keys().next().unwrap();
    bench.motion(0..7, Motion::Online(online::Motion::Stalled(attempt, 0)));
    assert_eq!(bench.session().online.attempt.number, 0);
    let dealing = bench.post(0, Purpose::Lot { lot, nonce: [0; 16] });
    bench.motion(0..7, Motion::Avss(avss::Motion::Ack(dealing)));
    bench.motion(6..7, Motion::Online(online::Motion::DiskLoss(attempt)));
    bench.motion(0..7, Motion::Online(online::Motion::Stalled(attempt, 0)));
    assert_eq!(bench.session().online.attempt.number, 0);
    bench.motion(0..5, Motion::Online(online::Motion::Stalled(attempt, 1)));
    assert_eq!(bench.session().online.attempt.number, 1);
    assert!(!bench.session().preprocessing.lots.contains_key(&lot));
}

#[test]
fn a_dealer_that_never_completes_holds_up_only_one_lot() {
    let mut bench = Bench::open(1000);
    let lots: Vec<_> = bench.session().preprocessing.lots.keys().copied().take(2).collect();
    for (lot, expected) in lots.into_iter().zip([LotPhase::Dealing, LotPhase::Reducing]) {
        let ids: Vec<_> =
            (0..7).map(|dealer| bench.post(dealer, Purpose::Lot { lot, nonce: [0; 16] })).collect();
        ids[..6].iter().for_each(|id| bench.motion(0..7, Motion::Avss(avss::Motion::Ack(*id))));
        assert_eq!(bench.session().preprocessing.lots[&lot].phase(), expected);
        bench.motion(0..5, Motion::Preprocessing(preprocessing::Motion::SealLot(lot)));
        assert_eq!(bench.session().preprocessing.lots[&lot].phase(), LotPhase::Reducing);
    }
}

#[test]
fn one_party_cannot_fill_the_ledger_with_approvals() {
    let mut bench = Bench::open(0);
    (0..100).for_each(|name| {
        Vote::approval(terms(&format!("{name:03}"), 0))
            .iter()
            .for_each(|vote| bench.vote(6..7, vote))
    });
    assert_eq!(bench.ledger.approvals.len(), MAX_APPROVALS);
    // Nor with those that pass for its orders'.
    let order = Decision::start(Revision::FIRST, Value::Order(Default::default()));
    bench.vote(6..7, &Vote::decide(Subject::Order("n".into()), order));
    for terms in (100..200).map(|name| terms(&format!("n-{name}"), 0)) {
        let decision = Decision::start(Revision::BY_ORDER, Value::Digest(terms.proposal));
        bench.vote(6..7, &Vote::decide(Subject::Approval(terms.name.clone()), decision));
        bench.vote(6..7, &Vote::Terms(terms));
    }
    assert_eq!(bench.ledger.approvals.len(), crate::MAX_LISTED_APPROVALS);
}

#[test]
fn a_snapshot_restores_the_ledger_and_names_its_format() {
    let mut bench = Bench::open(10);
    bench.file(0, 1);
    let mut snapshot = bench.ledger.snapshot().to_vec();
    assert_eq!(Ledger::restore(&snapshot).unwrap().snapshot(), snapshot);
    snapshot[0] += 1;
    assert!(Ledger::restore(&snapshot).is_none());
}

#[test]
fn only_more_than_t_kings_can_shut_a_member_out() {
    let mut bench = Bench::open(0);
    let blamed = |bench: &Bench| bench.ledger.record.blamed(bench.member.committee());
    (0..3).for_each(|_| bench.motion(0..2, Motion::Preprocessing(preprocessing::Motion::Blame(6))));
    bench.motion(0..7, Motion::Preprocessing(preprocessing::Motion::Blame(7)));
    assert!(blamed(&bench).is_empty());
    bench.motion(2..3, Motion::Preprocessing(preprocessing::Motion::Blame(6)));
    assert_eq!(blamed(&bench), [6].into_iter().collect());
}

#[test]
fn an_ignored_vote_has_a_named_reason() {
    let mut bench = Bench::open(0);
    let id = bench.session().id;
    let votes = [
        vec![0xff].into(),
        Vote::approval(terms("night", 0))[0].encode(),
        Vote::In(SessionId(id.0 + 1), session::Motion::Seal(Cutoff::Manual).into()).encode(),
        Vote::In(id, session::Motion::Seal(Cutoff::Manual).into()).encode(),
        Vote::In(id, avss::Motion::Ack(DealingId(id.0)).into()).encode(),
    ];
    let votes: Vec<_> = votes.into_iter().enumerate().collect();
    let expected = [
        (0, Rejected::Undecodable),
        (1, Rejected::Repeated),
        (2, Rejected::NoSession),
        (4, Rejected::NoDealing),
    ];
    assert_eq!(bench.ledger.apply(&bench.member.roster, &Limits::tiny(), &votes), expected);
}

#[test]
fn a_broken_invariant_raises_an_alert_and_stops_only_a_debug_build() {
    use crate::{Clock, Conduct, Engine, Input, Limits};
    use std::panic::{AssertUnwindSafe, catch_unwind};
    let (clock, disk) = (Clock::default(), &mut tidewater_base::MemoryDisk::default());
    let identity = tidewater_base::Identity::for_tests(4, 0).remove(0);
    let mut engine = Engine::new(identity, Limits::default(), [7; 32], disk);
    // Returns whether the engine has panicked, and whether it shows the alert.
    let mut commit = |engine: &mut Engine, index, snapshot| {
        let commit = Input::Log(tidewater_log::Event::Commit { index, votes: vec![], snapshot });
        let outcome = catch_unwind(AssertUnwindSafe(|| engine.handle(clock, disk, commit)));
        (outcome.is_err(), engine.status(clock).is_ledger_faulty)
    };
    let is_debug = cfg!(debug_assertions);
    assert_eq!(commit(&mut engine, 1, true), (false, false));
    engine.shared.ledger.record.dealers = 5;
    assert_eq!(commit(&mut engine, 2, false), (is_debug, is_debug));
    assert_eq!(commit(&mut engine, 3, true), (is_debug, true));
}
