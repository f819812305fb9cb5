//! Encrypted books, in the ledger and at a filer.

use super::*;
use crate::{
    Limits, Link, Links, SessionId, Urgency, avss::dealer::Dealer, bench::Station, ledger::Session,
};
use tidewater_algebra::ring::{self, Column};
use tidewater_sharing::dealing::Key;

impl Rig {
    pub(super) fn encrypted() -> Self {
        Self::with(Limits::tiny_encrypted())
    }

    /// The key that a book is encrypted under, from the shares of t+1 members.
    fn key_of(&self, packet: &Packet) -> Column {
        let shape = self.form.shape(&packet.docket.entry);
        let share = |party: Party| {
            let key = Key::own(&self.bench.members[party], &shape, &packet.docket.header);
            key.shares(self.bench.committee, &shape, &delta(packet, party)).remove(0)
        };
        ring::reconstruct(&[2, 3, 4], &ring::views(&[2, 3, 4].map(share)))
    }
}

/// Two ciphertexts under one key would show the difference of their figures. The rig's generator is stuck.
#[test]
fn other_figures_revisions_and_seats_get_other_keys_even_if_the_generator_repeats() {
    let rig = Rig::encrypted();
    let key = |(seat, revision, figure)| rig.key_of(&rig.revision(seat, revision, figure));
    let keys = [(0, 1, 1), (0, 1, 2), (0, 2, 1), (1, 1, 1)].map(key);
    assert!(keys[0] == key((0, 1, 1)));
    assert!(keys.iter().enumerate().all(|(nth, key)| !keys[..nth].contains(key)));
}

#[test]
fn a_carrier_takes_only_the_ciphertext_that_the_header_names() {
    let rig = Rig::encrypted();
    let [book, other] = [1, 2].map(|figure| rig.book(0, figure));
    let text = |packet: &Packet| packet.parts.read(PacketPart::Text).unwrap();
    let is_taken = |text: &[u8]| rig.form.is_committed(&book.docket, PacketPart::Text, text);
    assert_eq!(text(&book).len(), rig.form.lengths().text);
    assert!(is_taken(&text(&book)));
    assert!(!is_taken(&text(&other)) && !is_taken(&text(&book)[2..]) && !is_taken(&[]));
    let plain = Rig::new();
    assert!(!plain.form.is_committed(&plain.book(0, 1).docket, PacketPart::Text, &text(&book)));
}

/// No member would ack such a book and none could complain, so it would keep its carrier's place for good.
#[test]
fn a_carrier_takes_no_ciphertext_with_false_checks_or_a_false_digest() {
    let rig = Rig::encrypted();
    let is_taken = |cheat: &mut dyn FnMut(Step)| {
        let book = rig.forge_with(0, 1, cheat);
        let text = book.parts.read(PacketPart::Text).unwrap();
        rig.form.check(&book.docket).is_ok()
            && rig.form.is_committed(&book.docket, PacketPart::Text, &text)
    };
    let spoil = |values: &mut Column| values.add_scalar(values.modulus().one());
    assert!(is_taken(&mut |_| ()));
    assert!(!is_taken(&mut |step| if let Step::Checks(checks) = step {
        spoil(checks)
    }));
    assert!(!is_taken(&mut |step| if let Step::Strips(strips) = step {
        spoil(&mut strips[6])
    }));
}

/// A second dealing would open more columns of the first tree than its pad hides.
#[test]
fn a_kept_draft_is_dealt_again_to_the_byte() {
    let rig = Rig::encrypted();
    let draft = rig.draft(0, 1, 7);
    let first = rig.form.deal_draft(&secrets(0), &draft, &[7; 3]).unwrap();
    let (kept, sent) =
        (codec::decode(&codec::encode(&draft)).unwrap(), first.docket.header.digest());
    let again = rig.form.deal_again(&secrets(0), &kept, sent, &[7; 3]).unwrap();
    let of_members = (0..7).flat_map(|it| [PacketPart::Columns(it), PacketPart::Delta(it)]);
    let mut parts = of_members.chain([PacketPart::Answers, PacketPart::Text]);
    assert!(
        again.docket == first.docket
            && parts.all(|it| again.parts.read(it) == first.parts.read(it))
    );
    assert!(rig.form.deal_again(&secrets(0), &kept, sent, &[8; 3]).is_err());
}

#[test]
fn a_mask_for_keys_waits_for_no_dealer_beyond_a_quorum() {
    let is_cut = |mut rig: Rig| {
        rig.carry(0, &rig.book(0, 1), 0..7);
        let purpose = Purpose::Lot { lot: rig.filers().spare.unwrap(), nonce: [0; 16] };
        let (header, label, revision) = Default::default();
        let deal = avss::Motion::Deal { purpose, seeded: set(0..3), header, label, revision };
        // These two post their dealings, and die.
        assert_eq!(rig.bench.cast(5..7, deal), None);
        rig.cut();
        rig.filers().tranche.is_some()
    };
    assert_eq!([Rig::encrypted(), Rig::new()].map(is_cut), [true, false]);
}

/// A night that is opened again under its name has another id, or another roster.
#[test]
fn each_session_has_multipliers_of_its_own() {
    let rig = Rig::encrypted();
    let (terms, entry) = (FilerTerms::of(&rig.plan).unwrap(), rig.draft(0, 1, 1).entry);
    let multipliers = |(roster, proposal, id): (u64, u8, u64)| {
        let roster = &tidewater_base::Identity::for_tests(7, roster)[0].roster;
        let context = Session::context_of(roster, Digest([proposal; 32]), SessionId(id));
        terms.shape(context, &entry).cipher.unwrap().multipliers()
    };
    let all = [(0, 0, 0), (1, 0, 0), (0, 1, 0), (0, 0, 1)].map(multipliers);
    assert!(all.iter().enumerate().all(|(nth, own)| !all[..nth].contains(own)));
}

#[test]
fn an_undo_is_the_counted_book_and_never_counts_as_a_book() {
    let mut rig = Rig::encrypted();
    let draft = rig.draft(0, 1, 1);
    let deal = |figure| rig.form.deal_draft(&secrets(0), &draft, &[figure; 3]).unwrap();
    // The other has the book's entry, label, key and noise, and would leave the book in the total.
    let [first, other] = [1, 0].map(deal);
    rig.carry(0, &first, 0..7);
    rig.fold();
    let correction = rig.book(0, 2).docket.posted();
    assert_eq!(rig.post(0, correction, Some(&other)), Err(Rejected::WrongPhase));
    assert!(rig.post(0, correction, Some(&first)).is_ok());
    for undo in [None, Some(&first)] {
        assert_eq!(rig.post(3, first.docket.posted(), undo), Err(Rejected::WrongPhase));
    }
}

/// Here two blobs count as a book, a carrier has two places, and a full tranche is eight books.
#[test]
fn blobs_count_towards_places_and_tranches() {
    let mut rig = Rig::encrypted();
    let book = rig.book(0, 1);
    let id = rig.carry(0, &book, 0..5);
    (5..7).for_each(|party| _ = rig.disperse(id, party, &delta(&book, party), 0..0));
    assert_eq!(rig.post(0, rig.book(1, 1).docket.posted(), None), Err(Rejected::Rationed));

    // Every carrier fills its places before anyone holds out.
    let mut rig = Rig::encrypted();
    let books = Vec::from_iter((0..14).map(|seat| rig.book(seat, 1)));
    let ids = Vec::from_iter((0..).zip(&books).map(|(nth, it)| rig.carry(nth % 7, it, 0..5)));
    for (nth, (id, book)) in ids.iter().zip(&books).enumerate() {
        assert_eq!(rig.filers().is_full, nth >= 4);
        (5..7).for_each(|party| _ = rig.disperse(*id, party, &delta(book, party), 0..5));
    }
    rig.cut();
    assert!(rig.filers().tranche.as_ref().unwrap().books.iter().eq(&ids[..8]));
    let next = rig.book(14, 1).docket.posted();
    assert_eq!(set((0..7).filter(|carrier| rig.post(*carrier, next, None).is_ok())), set([0]));
}

/// Stock that is made anew in a rush would otherwise hold up every fold until it was all dealt.
#[test]
fn a_folds_mask_is_dealt_while_the_uplink_has_no_room_for_stock() {
    let deals = |mut rig: Rig| {
        rig.carry(0, &rig.book(0, 1), 0..7);
        let (mut station, mut dealer) = (Station::new(&rig.bench, 1), Dealer::default());
        let mut link = Link::default();
        link.queued[Urgency::Dealing as usize] = 1_000_000;
        station.links =
            Links { uplink_mbit_s: Some(8.0), peers: vec![link; 7], ..Links::default() };
        for _ in 0..2 {
            station.turn(&rig.bench, |cx, session| {
                dealer.advance(cx, session, None, Default::default())
            });
        }
        station.order(&mut rig.bench).len()
    };
    // The mask of books that are not encrypted is as long as they are.
    assert_eq!([Rig::encrypted(), Rig::new()].map(deals), [1, 0]);
}
