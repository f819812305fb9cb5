use super::{Input, Motion};
use crate::avss::Fault;
use crate::{
    Rejected, Vote,
    bench::{Bench, INPUT, set},
    ledger::{LotPhase, LotUse},
};
use tidewater_algebra::ring::{self, Extent};
use tidewater_base::{Committee, Digest, MAX_PARTIES, Revision};

#[test]
fn a_dealing_is_complete_once_each_unseeded_party_has_acked_or_has_an_available_blob() {
    let mut bench = Bench::open(0);
    let input = Input::honest(&bench, 2);
    let id = input.post(&mut bench, 0..4);
    input.disperse(&mut bench, id, &[4, 5]);
    let third = Motion::Disperse(id, vec![(6, Digest::default())]);
    assert_eq!(bench.cast([2], third.clone()), Some(Rejected::Rationed));
    bench.cast([4], Motion::Ack(id));
    assert_eq!(bench.cast([3], third), Some(Rejected::WrongAuthor));
    input.disperse(&mut bench, id, &[6]);
    let newest = bench.session().avss.dealings[&id].dispersed[&6];
    bench.cast(0..5, Motion::Hold(id, set([5]), newest));
    bench.cast(0..4, Motion::Hold(id, set([6]), newest));
    assert!(bench.session().accepted_of(2).is_none());
    bench.cast([6], Motion::Ack(id));
    assert_eq!(Vec::from_iter(bench.session().accepted_of(2).unwrap().dispersed.keys()), [&5]);
    assert_eq!(bench.session().blobs.len(), 1);
}

#[test]
fn a_long_book_and_its_correction_have_t_blobs_together() {
    let mut bench = Bench::open(0);
    bench.ledger.sessions.values_mut().next().unwrap().piece_bytes = Some(16);
    let input = Input::honest(&bench, 2);
    let draft = input.post(&mut bench, 0..6);
    input.disperse(&mut bench, draft, &[6]);
    let blob = bench.session().avss.dealings[&draft].dispersed[&6];
    bench.cast(0..5, Motion::Hold(draft, set([6]), blob));

    let mut deal = input.motion();
    let Motion::Deal { purpose, revision, .. } = &mut deal else { unreachable!() };
    (*purpose, *revision) = (crate::Purpose::Input { version: 2 }, Revision::new(9).unwrap());
    assert_eq!(bench.cast([2], deal), None);
    let id = bench.session().pending_of(2).unwrap().id;
    let is_stuck = |bench: &Bench| {
        bench.session().is_stuck(bench.committee, &bench.session().avss.dealings[&id])
    };
    let disperse = |party| Motion::Disperse(id, vec![(party, Digest::default())]);
    bench.cast(0..5, Motion::Ack(id));
    assert!(!is_stuck(&bench));
    assert_eq!(
        [5, 6].map(|party| bench.cast([2], disperse(party))),
        [None, Some(Rejected::Rationed)]
    );
    assert!(is_stuck(&bench), "it has not seeded party 6");
    bench.cast([6], Motion::Ack(draft));
    assert!(!is_stuck(&bench));
    assert_eq!(bench.cast([2], disperse(6)), None);
}

#[test]
fn a_dealing_must_seed_exactly_t_members() {
    let mut bench = Bench::open(0);
    for wrong in [set([0]), set(0..3), set([0, 7])] {
        let mut motion = Input::honest(&bench, 2).motion();
        let Motion::Deal { seeded, .. } = &mut motion else { unreachable!() };
        *seeded = wrong;
        assert_eq!(bench.cast([2], motion), Some(Rejected::Malformed));
    }
}

#[test]
fn no_vote_on_a_dealing_comes_near_the_limit_of_the_log() {
    let bench = Bench::open(0);
    let largest = Committee { n: MAX_PARTIES };
    let size = |motion: Motion| Vote::In(bench.session().id, motion.into()).encode().len();
    let mut deal = Input::honest(&bench, 2).motion();
    let id = bench.ledger.record.next_id.id();
    let Motion::Deal { seeded, .. } = &mut deal else { unreachable!() };
    *seeded = largest.all();
    let roots = vec![(largest.n - 1, Digest::default()); largest.t()];
    assert!(size(deal) < 160 && size(Motion::Disperse(id, roots)) < tidewater_log::MAX_VOTE / 16);
}

#[test]
fn a_party_acks_or_complains_and_has_only_a_few_complaints_open() {
    let mut bench = Bench::open(0);
    let mut complain = |dealer, ackers: &[usize]| {
        let input = Input::honest(&bench, dealer);
        let id = input.post(&mut bench, ackers.iter().copied());
        let refused = bench.cast([6], input.complaint(&bench, id, 6));
        (id, refused)
    };
    assert_eq!(complain(0, &[6]).1, Some(Rejected::WrongPhase));
    let [(first, None), (_, None), (_, third)] = [1, 2, 3].map(|dealer| complain(dealer, &[]))
    else {
        panic!("two complaints may be open")
    };
    assert_eq!(third, Some(Rejected::Rationed));
    assert_eq!(bench.cast([6], Motion::Ack(first)), Some(Rejected::WrongPhase));
    bench.cast(0..3, Motion::Judge { dealing: first, complainer: 6, fault: Fault::Nobody });
    assert!(bench.session().avss.complaints.is_empty());
    assert!(bench.ledger.record.false_complainers.contains_key(&6));
}

#[test]
fn it_takes_more_than_t_judges_to_convict_and_the_convict_loses_its_input() {
    let mut bench = Bench::open(0);
    let input = Input::draft(&bench, 2, 1, Some(6));
    let dealing = input.post(&mut bench, 0..6);
    bench.cast([6], input.complaint(&bench, dealing, 6));
    bench.cast([0, 1, 1], Motion::Judge { dealing, complainer: 6, fault: Fault::Dealer });
    assert!(bench.ledger.record.convicts.is_empty());
    bench.cast([3], Motion::Judge { dealing, complainer: 6, fault: Fault::Dealer });
    assert!(bench.session().avss.dealings.is_empty());
    assert_eq!(bench.cast([2], input.motion()), Some(Rejected::Discredited));
}

/// Has a quorum deal the lot of this party's repair, and all ack that.
fn deal_repair(bench: &mut Bench, owner: usize) -> crate::LotId {
    let lot = bench.session().repair_of(owner).expect("it is this party's turn").id;
    assert_eq!(bench.cast([owner], Motion::Repaired(lot)), Some(Rejected::WrongPhase));
    for dealer in 0..5 {
        let (purpose, seeded) = (super::super::Slot::Lot(lot).purpose(), set(0..3));
        let (header, label, revision) = Default::default();
        bench.cast([dealer], Motion::Deal { purpose, seeded, header, label, revision });
        bench.cast(0..7, Motion::Ack(bench.session().preprocessing.lots[&lot].dealings[&dealer]));
    }
    lot
}

/// The bytes that the dealings and fragments of all repair lots can take of one disk.
fn disk_of_repairs(bench: &Bench) -> usize {
    let Committee { n } = bench.committee;
    let dealt = bench.session().repair_lots().map(|lot| n * ring::bytes(&lot.dealt.randoms));
    2 * dealt.sum::<usize>()
}

/// Seven parties, whose inputs are so many bytes long.
fn with_inputs_of(bytes: usize, piece_bytes: Option<usize>) -> (Bench, Vec<crate::DealingId>) {
    let mut bench = Bench::open(0);
    let inputs = (0..7).map(|bank| Input::honest(&bench, bank).post(&mut bench, 0..7)).collect();
    let session = bench.ledger.sessions.values_mut().next().unwrap();
    session.terms.shared = vec![Extent { len: bytes / INPUT.modulus.bytes(), ..INPUT }];
    session.piece_bytes = piece_bytes;
    (bench, inputs)
}

/// Has each party in turn ask for this repair, and leave it open. Returns the inputs that each lot covers.
fn leave_open(bench: &mut Bench, inputs: &[crate::DealingId]) -> Vec<usize> {
    for party in 0..7 {
        assert_eq!(bench.cast([party], Motion::Repair(inputs.into())), None);
        if bench.session().repair_of(party).is_some() {
            deal_repair(bench, party);
        }
    }
    let lots = bench.session().repair_lots();
    lots.map(|lot| if let LotUse::Repair(_, inputs) = &lot.usage { inputs.len() } else { 0 })
        .collect()
}

/// One whole book's lot has seven dealings of a third of its length, and as much again in fragments.
#[test]
fn repairs_that_liars_leave_open_stay_within_the_reserved_disk() {
    let (mut bench, inputs) = with_inputs_of(9600, Some(240));
    assert_eq!(leave_open(&mut bench, &inputs[..1]), [1; 4]);
    assert_eq!(disk_of_repairs(&bench), 2 * 7 * 9600 / 3);

    let (mut bench, inputs) = with_inputs_of(480, None);
    assert_eq!(bench.session().repair_batch(&bench.limits), 4);
    assert_eq!(leave_open(&mut bench, &inputs[..3]), [3, 2, 1, 1]);
}

#[test]
fn the_stages_of_a_long_repair_cover_each_piece_once_and_count_as_one_repair() {
    let (mut bench, inputs) = with_inputs_of(2400, Some(240));
    bench.cast([6], Motion::Repair(vec![inputs[2]]));
    let mut stages = Vec::new();
    let last = loop {
        stages.push(bench.session().repair_stage(bench.committee, 6));
        let lot = deal_repair(&mut bench, 6);
        assert_eq!(bench.cast([5], Motion::NextStage(lot)), Some(Rejected::NoLot));
        if bench.cast([6], Motion::NextStage(lot)).is_some() {
            break lot;
        }
        assert_eq!(bench.cast([6], Motion::NextStage(lot)), Some(Rejected::NoLot));
    };
    assert_eq!(stages, [0..3, 3..6, 6..9, 9..10]);
    assert_eq!(bench.cast([6], Motion::Repaired(last)), None);
    assert_eq!(bench.session().filings[&2].repairs[&6], 1);
    bench.cast([6], Motion::Repair(vec![inputs[2]]));
    assert_eq!(bench.session().repair_stage(bench.committee, 6), 0..3);
}

#[test]
fn repairs_take_turns_and_one_left_open_holds_up_nothing() {
    let mut bench = Bench::open(0);
    let input = Input::honest(&bench, 2).post(&mut bench, 0..7);
    bench.cast([0], Motion::Repair(vec![input]));
    let first = deal_repair(&mut bench, 0);
    bench.cast([0], Motion::Repaired(first));
    bench.cast([5], Motion::Repair(vec![input]));
    bench.cast([0, 6], Motion::Repair(vec![input]));
    let left_open = deal_repair(&mut bench, 5);
    deal_repair(&mut bench, 6);
    assert_eq!(bench.session().repair_of(0).unwrap().phase(), LotPhase::Dealing);
    assert!(bench.session().preprocessing.recent_from > left_open);
}

#[test]
fn a_party_that_has_had_its_repairs_in_earlier_sessions_waits_for_leave_or_the_seal() {
    let mut bench = Bench::open(0);
    let inputs = [0, 1, 2, 3, 4].map(|bank| Input::honest(&bench, bank).post(&mut bench, 0..7));
    bench.ledger.record.repairs.spend(6, 0, 20);
    bench.ledger.record.repairs.spend(5, 0, 11);
    assert_eq!(bench.cast([6], Motion::Repair(vec![inputs[0]])), None);
    assert!(bench.session().repair_of(6).is_none());

    let (mut rationed, waiting) = (bench.ledger.clone(), bench.ledger.clone());
    bench.cast(0..5, crate::session::Motion::Seal(crate::Cutoff::Manual));
    assert!(bench.session().repair_of(6).is_some());

    std::mem::swap(&mut bench.ledger, &mut rationed);
    bench.cast([5], Motion::Repair(vec![inputs[0]]));
    assert!(bench.session().repair_of(5).is_some());
    let allows = |sealed| bench.ledger.record.repairs.allows(5, sealed, 1, 12);
    assert_eq!([0, 1].map(allows), [false, true]);

    bench.ledger = waiting;
    bench.cast(0..2, Motion::Second(6));
    assert!(bench.session().repair_of(6).is_none(), "liars alone have seconded it");
    bench.cast([2], Motion::Second(6));
    assert!(bench.session().repair_of(6).is_some());
}

#[test]
fn junk_uses_up_only_its_own_authors_allowance() {
    let mut bench = Bench::open(0);
    let id = bench.session().id;
    let allowance = bench.limits.votes_per_party * 7;
    let deal = |dealer| (dealer, Vote::In(id, Input::honest(&bench, dealer).motion().into()));
    let junk = vec![(6, Vote::In(id, Motion::Repair(Vec::new()).into())); allowance];
    let votes: Vec<_> = junk.into_iter().chain([deal(6), deal(2)]).collect();
    assert_eq!(bench.commit(votes)[allowance - 1..], [Rejected::Malformed, Rejected::Rationed]);
    assert_eq!([2, 6].map(|bank| bench.session().pending_of(bank).is_some()), [true, false]);
}

#[test]
fn a_fifth_loss_of_stock_in_one_night_brings_a_new_attempt() {
    use crate::online::Motion::{DiskLoss, Stalled};
    let mut bench = Bench::open(0);
    for loss in 0..5 {
        let attempt = bench.session().online.attempt.id;
        let refusal = bench.cast([2], DiskLoss(attempt));
        assert!(refusal.is_none() || loss < 4, "its loss is not taken");
        bench.cast(0..5, Stalled(attempt, bench.session().online.attempt.moves));
        assert_eq!(bench.session().online.attempt.number, loss + 1);
    }
}

#[test]
fn a_sealed_session_takes_only_four_losses_of_stock() {
    use crate::online::Motion::{DiskLoss, Stalled};
    let mut bench = Bench::open(0);
    (0..5).for_each(|bank| _ = Input::honest(&bench, bank).post(&mut bench, 0..7));
    bench.cast(0..5, crate::session::Motion::Seal(crate::Cutoff::Manual));
    for loss in 0..5 {
        let attempt = bench.session().online.attempt.id;
        assert_eq!(bench.cast([2], DiskLoss(attempt)), (loss == 4).then_some(Rejected::Rationed));
        bench.cast(0..5, Stalled(attempt, bench.session().online.attempt.moves));
    }
}

#[test]
fn a_banks_slip_draws_no_complaint() {
    let mut bench = Bench::open(0);
    let input = Input::honest(&bench, 2);
    let id = input.post(&mut bench, []);
    let Motion::Complain(_, crate::avss::Grounds::Key(key)) = input.complaint(&bench, id, 6) else {
        unreachable!()
    };
    let complaint = Motion::Complain(id, crate::avss::Grounds::Slip(key));
    assert_eq!(bench.cast([6], complaint), Some(Rejected::Malformed));
}
