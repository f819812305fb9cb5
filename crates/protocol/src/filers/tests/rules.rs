use super::*;
use crate::{Cutoff, Terms, online, session};
use tidewater_evidence::Status;

/// Seat 0 has a folded book.
fn with_base() -> (Rig, Packet, LotId) {
    let mut rig = Rig::new();
    let first = rig.book(0, 1);
    rig.carry(0, &first, 0..7);
    let lot = rig.fold();
    (rig, first, lot)
}

fn base_lot(rig: &Rig) -> LotId {
    rig.filers().base.unwrap().lot
}

#[test]
fn a_book_counts_once_a_quorum_has_folded_it_alike_and_then_leaves_the_ledger() {
    let mut rig = Rig::new();
    let books = [0, 1].map(|seat| rig.book(seat, 1));
    let first = rig.carry(0, &books[0], 0..6);
    assert!(rig.filers().spare.is_none(), "party 6 has no Δ yet");
    rig.ack(first, [6]);
    rig.carry(1, &books[1], 0..7);
    let lot = rig.cut();
    rig.bench.cast([6], Motion::Folded { lot, root: Root { digest: Digest([1; 32]), len: 1 } });
    rig.bench.cast(0..4, rig.folded());
    assert!(rig.filers().seats.is_empty());
    rig.bench.cast([4], rig.folded());

    let seats = rig.filers().seats.values().map(|seat| (seat.book, seat.count, seat.status));
    assert_eq!(Vec::from_iter(seats), books.map(|it| (it.docket.digest(), 1, Status::Counted)));
    assert!(rig.filers().books.is_empty() && rig.filers().spare.is_none());
    assert_eq!(rig.bench.session().blobs[&rig.filers().base.unwrap().blob].holders, set(0..5));
}

#[test]
fn of_two_books_of_one_seat_only_the_first_to_complete_is_folded() {
    let mut rig = Rig::new();
    let [draft, second, third] = [1, 2, 3].map(|figure| rig.book(0, figure));
    let slow = rig.carry(0, &draft, 0..4);
    let rival = rig.carry(1, &second, 0..4);
    assert_eq!(rig.post(0, third.docket.posted(), None), Err(Rejected::Repeated));
    let first = rig.carry(2, &third, 0..7);
    rig.ack(rival, 4..7);
    assert_eq!(Vec::from_iter(rig.filers().books.keys().copied()), [slow, first]);
    rig.fold();
    assert!(rig.filers().books.is_empty());
    assert_eq!(rig.filers().seats[&0].book, third.docket.digest());
}

#[test]
fn a_correction_needs_the_counted_book_as_its_undo_and_completes_only_with_that() {
    let (mut rig, first, _) = with_base();
    let second = rig.book(0, 2);
    let other = rig.book(0, 3);
    for undo in [None, Some(&other)] {
        assert_eq!(rig.post(1, second.docket.posted(), undo), Err(Rejected::WrongPhase));
    }
    let id = rig.post(1, second.docket.posted(), Some(&first)).unwrap();
    rig.ack(id, 0..7);
    assert!(!rig.filers().is_complete(id));
    rig.ack(DealingId(id.0 + 1), 0..7);
    rig.cut();
    rig.bench.cast(0..5, rig.folded());

    let third = rig.book(0, 4);
    assert_eq!(rig.post(1, third.docket.posted(), Some(&first)), Err(Rejected::WrongPhase));
    assert!(rig.post(1, third.docket.posted(), Some(&second)).is_ok());
}

#[test]
fn no_old_packet_replaces_a_correction_and_only_folds_use_up_a_seat() {
    let mut rig = Rig::new();
    let mut made = Vec::new();
    let mut counted = None::<Packet>;
    for figure in 1..=4 {
        // Each time a draft is held back, and a liar posts books that nobody acks.
        let draft = rig.book(0, 9);
        let book = rig.book(0, figure);
        for carrier in 5..7 {
            let forged = Posted { label: Digest::default(), ..draft.docket.posted() };
            rig.post(carrier, forged, counted.as_ref()).unwrap();
        }
        let id = rig.post(0, book.docket.posted(), counted.as_ref()).unwrap();
        rig.filers().books[&id].dealings(id).for_each(|id| rig.ack(id, 0..7));
        rig.fold();
        made.extend([draft, book.clone()].map(|packet| (packet, counted.clone())));
        for (packet, undo) in &made {
            for undo in [undo.as_ref(), Some(&book), None] {
                assert!(rig.post(1, packet.docket.posted(), undo).is_err());
            }
        }
        let seat = rig.filers().seats[&0];
        assert_eq!((seat.book, i128::from(seat.count)), (book.docket.digest(), figure));
        counted = Some(book);
    }
    let fifth = rig.book(0, 5).docket.posted();
    assert_eq!(rig.post(0, fifth, counted.as_ref()), Err(Rejected::WrongPhase));
}

/// Has a book that follows `undo` carried, acked and folded.
fn correct(rig: &mut Rig, book: &Packet, undo: &Packet) {
    let id = rig.post(0, book.docket.posted(), Some(undo)).unwrap();
    rig.filers().books[&id].dealings(id).for_each(|id| rig.ack(id, 0..7));
    rig.fold();
}

#[test]
fn a_job_that_runs_again_undoes_no_correction_although_it_names_the_newest_book() {
    let (mut rig, first, _) = with_base();
    let seventh = rig.revision(0, 7, 2);
    correct(&mut rig, &seventh, &first);
    for revision in [1, 6, 7] {
        let rerun = rig.revision(0, revision, 3).docket.posted();
        assert_eq!(rig.post(1, rerun, Some(&seventh)), Err(Rejected::WrongPhase));
    }
    let eighth = rig.revision(0, 8, 3);
    correct(&mut rig, &eighth, &seventh);
    assert_eq!(rig.filers().seats[&0].label, eighth.docket.label);
}

#[test]
fn no_revision_that_carriers_post_unsigned_bars_a_true_book() {
    let mut rig = Rig::new();
    for seat in 0..SEATS {
        let book = rig.book(seat, 1);
        let mut forged = book.docket.posted();
        forged.entry.revision = Revision::MAX;
        for liar in 5..7 {
            let id = rig.post(liar, forged, None).unwrap();
            rig.ack(id, 5..7);
        }
        rig.carry(0, &book, 0..7);
        rig.fold();
        assert_eq!(rig.filers().seats[&seat].revision, Revision::FIRST);
    }
}

#[test]
fn a_carrier_has_few_incomplete_books_and_few_live_ones_once_a_tranche_is_full() {
    let mut rig = Rig::new();
    let mut post = |seat| rig.post(0, rig.book(seat, 1).docket.posted(), None);
    let first = post(0).unwrap();
    let second = post(1).unwrap();
    assert_eq!(post(2), Err(Rejected::Rationed));
    [first, second].into_iter().for_each(|id| rig.ack(id, 0..7));
    (2..4).for_each(|seat| _ = rig.carry(0, &rig.book(seat, 1), 0..7));
    assert_eq!(rig.post(0, rig.book(4, 1).docket.posted(), None), Err(Rejected::Rationed));
    assert!(rig.post(1, rig.book(4, 1).docket.posted(), None).is_ok());

    rig.cut();
    (5..9).for_each(|seat| _ = rig.carry(0, &rig.book(seat, 1), 0..7));
    assert_eq!((rig.filers().complete.len(), rig.filers().waiting()), (8, 4), "beside the fold");
    assert_eq!(rig.post(0, rig.book(9, 1).docket.posted(), None), Err(Rejected::Rationed));
}

#[test]
fn among_few_members_a_carrier_has_many_small_books_under_way() {
    let mut rig = Rig::new();
    rig.bench.limits.filers = crate::Limits::default().filers;
    rig.bench.limits.filers.carried_at_once = 4;
    (0..10).for_each(|seat| _ = rig.post(0, rig.book(seat, 1).docket.posted(), None).unwrap());
}

#[test]
fn a_carrier_has_only_as_many_as_fit_its_bytes_but_always_one() {
    let packet = Rig::new().plan.packet_bytes() as usize;
    for (bytes, places) in [(0, 1), (2 * packet - 1, 1), (2 * packet, 2), (9 * packet, 2)] {
        let mut rig = Rig::new();
        rig.bench.limits.filers.carried_bytes = bytes;
        let mut post = |seat| rig.post(0, rig.book(seat, 1).docket.posted(), None);
        let posted = Vec::from_iter((0..places).map(|seat| post(seat).unwrap()));
        assert_eq!(post(9), Err(Rejected::Rationed), "{bytes} bytes");
        rig.ack(posted[0], 0..7);
        assert!(rig.post(0, rig.book(9, 1).docket.posted(), None).is_ok());
    }
}

#[test]
fn a_cheat_is_struck_and_a_carrier_convicted_each_for_its_own_fault() {
    let mut rig = Rig::new();
    let cheat = rig.cheat(0, 6);
    let honest = rig.book(1, 1);
    let id = rig.carry(0, &cheat, 0..3);
    let copy = rig.carry(1, &cheat, 0..3);
    rig.condemn(id, &cheat, Fault::Dealer);
    let record = &rig.bench.ledger.record;
    assert!(record.convicts.is_empty() && record.struck.contains(&secrets(0).public_key()));
    assert!(!rig.filers().books.contains_key(&copy));
    assert_eq!(rig.post(2, rig.book(0, 1).docket.posted(), None), Err(Rejected::WrongPhase));

    let id = rig.carry(5, &honest, 0..3);
    rig.carry(5, &rig.book(2, 1), 0..7);
    rig.condemn(id, &honest, Fault::Carrier);
    let record = &rig.bench.ledger.record;
    assert_eq!((record.struck.len(), Vec::from_iter(record.convicts.keys())), (1, vec![&5]));
    assert!(rig.filers().books.is_empty());
    assert!(rig.post(0, honest.docket.posted(), None).is_ok());
}

#[test]
fn a_book_has_one_complaint_which_leaves_its_author_every_place() {
    let mut rig = Rig::new();
    for seat in 0..12 {
        let cheat = rig.cheat(seat, 6);
        let id = rig.carry(seat as Party / 2, &cheat, []);
        assert_eq!(rig.bench.cast([6], rig.complaint(id, &cheat, 6)), None);
        assert_eq!(rig.bench.cast([5], rig.complaint(id, &cheat, 5)), Some(Rejected::Repeated));
    }
    rig.deal(Purpose::Input { version: 1 });
    let session = rig.bench.session();
    assert_eq!(
        session.check_complaint(&rig.bench.limits, 6, session.accepted_of(0).unwrap()),
        Ok(())
    );
}

#[test]
fn a_complaint_without_a_key_names_an_available_blob_of_a_book() {
    let mut rig = Rig::new();
    let book = rig.book(0, 1);
    let id = rig.carry(5, &book, 0..6);
    let (blob, _) = rig.disperse(id, 6, &delta(&book, 5), 0..4);
    let complaint = |blob| avss::Motion::Complain(id, Grounds::Blob(blob));
    assert_eq!(rig.bench.cast([6], complaint(blob)), Some(Rejected::WrongPhase));
    rig.bench.cast([4], avss::Motion::Hold(id, set([6]), blob));
    assert_eq!(rig.bench.cast([6], complaint(BlobId(0))), Some(Rejected::NoBlob));
    assert_eq!(rig.bench.cast([6], complaint(blob)), None);
}

/// A tranche of three books. Party 6 is cheated in the last two, and has not complained yet.
fn with_two_cheats_cut() -> (Rig, [(DealingId, Packet); 3]) {
    let mut rig = Rig::new();
    let books = [rig.book(0, 1), rig.cheat(1, 6), rig.cheat(2, 6)].map(|book| {
        let id = rig.carry(book.docket.entry.seat as Party, &book, 0..6);
        rig.disperse(id, 6, &delta(&book, 6), 0..5);
        (id, book)
    });
    rig.cut();
    (rig, books)
}

#[test]
fn a_condemned_book_in_the_tranche_stays_and_counts_if_that_folds() {
    let (mut rig, [_, (id, cheat), _]) = with_two_cheats_cut();
    rig.condemn(id, &cheat, Fault::Dealer);
    assert_eq!(rig.bench.cast(0..5, rig.folded()), None);
    assert_eq!(rig.filers().seats.len(), 3);
}

#[test]
fn a_spoilt_tranche_is_cut_again_under_a_new_mask_with_its_survivors_alone() {
    let (mut rig, [(honest, _), first, second]) = with_two_cheats_cut();
    let tranche = |rig: &Rig| rig.filers().tranche.clone().unwrap();
    let fresh = rig.carry(3, &rig.book(3, 1), 0..7);
    let before = tranche(&rig).next;
    rig.cut();
    assert_eq!(tranche(&rig).next, before, "a sound tranche is never voided");

    rig.condemn(first.0, &first.1, Fault::Dealer);
    assert_eq!(tranche(&rig).books, [honest, second.0].into());
    assert!(!rig.bench.session().preprocessing.lots.contains_key(&before.lot));
    rig.condemn(second.0, &second.1, Fault::Dealer);
    rig.fold();
    assert_eq!(Vec::from_iter(rig.filers().seats.keys()), [&0]);
    assert_eq!(Vec::from_iter(rig.filers().books.keys()), [&fresh]);
}

#[test]
fn the_seal_drops_the_live_books_and_their_tranche_and_keeps_the_base() {
    let (mut rig, _, base) = with_base();
    rig.carry(1, &rig.book(1, 1), 0..7);
    rig.cut();
    let late = rig.book(2, 1);
    let folded = rig.folded();
    rig.carry(2, &late, 0..3);
    rig.seal();
    assert_eq!(rig.bench.cast(0..5, folded), Some(Rejected::NoLot));
    assert_eq!(rig.post(0, late.docket.posted(), None), Err(Rejected::WrongPhase));
    assert_eq!(
        (rig.filers().seats.len(), Vec::from_iter(rig.filers().mask_lots())),
        (1, vec![base])
    );
}

fn replace_attempt(rig: &mut Rig) {
    let attempt = rig.bench.session().online.attempt.clone();
    assert!(attempt.tainted);
    rig.bench.cast(0..5, online::Motion::Stalled(attempt.id, attempt.moves));
    assert_eq!(rig.bench.session().online.attempt.number, attempt.number + 1);
}

#[test]
fn the_base_outlasts_a_new_attempt_and_the_conviction_of_one_of_its_dealers() {
    let (mut rig, book, base) = with_base();
    rig.bench.cast([6], online::Motion::DiskLoss(rig.bench.session().online.attempt.id));
    replace_attempt(&mut rig);
    let dealing = rig.bench.session().preprocessing.lots[&base].dealings[&4];
    rig.condemn(dealing, &book, Fault::Dealer);
    assert!(rig.dealing(dealing).upheld);
    assert_eq!(rig.bench.session().preprocessing.lots[&base].dealings.len(), 5);
}

#[test]
fn a_session_with_only_a_filers_receipt_is_parked_with_its_base_and_never_lapses() {
    let (mut rig, _, base) = with_base();
    rig.bench.cast(0..5, session::Motion::Seal(crate::Cutoff::Manual));
    for later in 0..2 * crate::MAX_SESSIONS {
        let name = format!("later {later}");
        let terms = Terms {
            name,
            cutoff: Cutoff::At(9),
            filers: None,
            ..rig.bench.session().terms.clone()
        };
        rig.bench.approve_terms(0..5, &terms);
    }
    assert!(
        rig.bench.session().is_parked()
            && rig.bench.session().preprocessing.lots.contains_key(&base)
    );
    assert_eq!(rig.bench.ledger.sessions_awaited(rig.bench.committee).count(), 1);
}

#[test]
fn an_attempt_keeps_its_base_and_the_next_takes_the_newest() {
    let (mut rig, _, first) = with_base();
    rig.bench.cast([6], Motion::Lost(0));
    let second = rig.fold();
    assert!(second > first && !rig.bench.session().online.attempt.tainted);
    rig.seal();
    rig.bench.cast([6], Motion::Lost(1));
    let third = rig.fold();
    assert_eq!(rig.filers().evaluated_base().unwrap().lot, second);
    assert_eq!(Vec::from_iter(rig.filers().mask_lots()), [second, third]);
    replace_attempt(&mut rig);
    assert_eq!(Vec::from_iter(rig.filers().mask_lots()), [third]);
    assert!(!rig.bench.session().online.attempt.tainted);
}

#[test]
fn a_loss_is_cured_only_by_a_lot_that_was_opened_after_it() {
    let (mut rig, ..) = with_base();
    rig.carry(1, &rig.book(1, 1), 0..7);
    let older = rig.filers().spare.unwrap();
    rig.bench.cast([6], Motion::Lost(0));
    assert_eq!(rig.fold(), older);
    assert!(rig.filers().is_refold_due());
    rig.fold();
    assert!(base_lot(&rig) > older && rig.filers().spare.is_none());
}

#[test]
fn each_loss_counts_once_and_a_member_has_four() {
    let mut rig = Rig::new();
    for before in 0..4 {
        assert_eq!(rig.bench.cast([6], Motion::Lost(before)), None);
        assert_eq!(rig.bench.cast([6], Motion::Lost(before)), Some(Rejected::Repeated));
    }
    rig.bench.cast([6], Motion::Lost(4));
    assert_eq!(rig.bench.cast([6], Motion::Lost(4)), Some(Rejected::Rationed));
    assert_eq!(rig.filers().losses_of(6), 4);
}

#[test]
fn a_fifth_loss_of_filers_data_in_one_night_is_taken() {
    let (mut rig, ..) = with_base();
    (0..5).for_each(|before| assert_eq!(rig.bench.cast([6], Motion::Lost(before)), None));
    rig.bench.cast(5..7, Motion::Second(6, 4));
    assert_eq!(rig.filers().losses_of(6), 4, "liars alone have seconded it");
    rig.bench.cast([0], Motion::Second(6, 4));
    assert_eq!(rig.filers().losses_of(6), 5);

    rig.bench.cast([6], Motion::Lost(5));
    rig.bench.cast(0..7, Motion::Second(6, 4));
    assert_eq!(rig.filers().losses_of(6), 5, "late votes have seconded the next loss");
}

#[test]
fn a_loss_takes_its_authors_votes_off_the_incomplete_books_and_drops_its_own() {
    let (mut rig, first, _) = with_base();
    let own = rig.carry(2, &rig.book(1, 1), 0..3);
    let whole = rig.carry(2, &rig.book(2, 1), 0..7);
    // The book is complete, and a liar holds its undo back.
    let correction = rig.book(0, 2);
    let pending = rig.post(5, correction.docket.posted(), Some(&first)).unwrap();
    rig.ack(pending, 0..6);
    let (blob, _) = rig.disperse(pending, 6, &delta(&correction, 6), 0..5);
    assert!(rig.dealing(pending).complete);

    rig.bench.cast([2], Motion::Lost(0));
    assert!(!rig.filers().books.contains_key(&own) && rig.dealing(whole).acks.contains(2));
    assert_eq!(rig.dealing(pending).acks, set([0, 1, 3, 4, 5]));
    assert_eq!(rig.bench.session().blobs[&blob].holders, set([0, 1, 3, 4]));
    rig.ack(DealingId(pending.0 + 1), 0..7);
    assert!(!rig.filers().is_complete(pending));
}

/// The vote's author erased that fragment when the ack came.
#[test]
fn a_late_vote_for_a_cancelled_blob_does_not_count_for_the_one_after_a_loss() {
    let mut rig = Rig::new();
    let book = rig.book(0, 1);
    let id = rig.carry(5, &book, 0..4);
    let (cancelled, _) = rig.disperse(id, 6, &delta(&book, 6), 0..0);
    rig.ack(id, [6]);
    rig.bench.cast([6], Motion::Lost(0));
    let (again, _) = rig.disperse(id, 6, &delta(&book, 6), 0..0);
    rig.bench.cast([0], avss::Motion::Hold(id, set([6]), cancelled));
    assert!(rig.bench.session().blobs[&again].holders.is_empty());
}

#[test]
fn an_open_night_takes_filers_books_while_a_handover_waits_for_another() {
    let (mut rig, ..) = with_base();
    let terms = Terms { name: "next".into(), ..rig.bench.session().terms.clone() };
    rig.bench.approve_terms(0..5, &terms);
    let next = rig.bench.ledger.session_named("next").unwrap().id;
    rig.bench.choose_successor();
    let motion = Motion::Carry(rig.book(1, 1).docket.posted().into(), None);
    assert_eq!(rig.bench.commit([(0, crate::Vote::In(next, motion.into()))]), []);
    assert_eq!(rig.bench.ledger.sessions[&next].filers.books.len(), 1);
}

#[test]
fn a_book_that_is_carried_or_folded_holds_the_early_seal_off() {
    let mut rig = Rig::new();
    let cutoff = Cutoff::At(12);
    rig.bench.ledger.sessions.values_mut().for_each(|session| session.closing.cutoff = cutoff);
    rig.bench.file("night", 0..5);
    rig.carry(0, &rig.book(0, 1), 0..7);
    rig.bench.cast_in("night", 0..7, session::Motion::Early(cutoff));
    assert!(!rig.bench.session().is_sealed());
    rig.fold();
    assert!(rig.bench.session().is_sealed() && rig.filers().seats.contains_key(&0));
}

#[test]
fn a_bit_that_is_refused_voids_no_other_ack() {
    let mut rig = Rig::new();
    let ids = [0, 1, 2].map(|seat| rig.carry(seat as Party, &rig.book(seat, 1), []));
    rig.ack(ids[0], [6]);
    let mut cast =
        |first, bitmap: &[u8]| rig.bench.cast([6], avss::Motion::Acks(first, bitmap.into()));
    assert_eq!(cast(ids[0], &[0b10, 0]), Some(Rejected::Malformed), "it is too long");
    assert_eq!(cast(ids[0], &[0]), Some(Rejected::Malformed));
    assert_eq!(cast(DealingId(u64::MAX), &[0xff]), Some(Rejected::NoDealing));
    assert_eq!(cast(ids[0], &[0b1000_0101]), None, "a repeat, an ack and no dealing");
    assert_eq!(ids.map(|id| rig.dealing(id).acks.contains(6)), [true, false, true]);
}
