use super::*;
use crate::{
    Attested, Cutoff, Limits, Proposal, Statement,
    filers::{Opened, Unfit},
};
use tidewater_sharing::dealing::Key;

/// Under one pad, the difference of two Δ would be that of the figures.
#[test]
fn two_books_have_other_pads_even_if_the_generator_repeats_or_is_known() {
    let rig = Rig::new();
    let pads = |packet: &Packet| {
        let shape = rig.form.shape(&packet.docket.entry);
        let key = Key::own(&rig.bench.members[0], &shape, &packet.docket.header);
        codec::encode(&key.shares(rig.bench.committee, &shape, &[]))
    };
    assert!(pads(&rig.book(0, 1)) == pads(&rig.book(0, 1)));
    assert!(pads(&rig.book(0, 1)) != pads(&rig.book(0, 2)));
    let fresh = rig.form.deal(
        &secrets(0),
        &Entropy::new([2; 32]),
        Revision::FIRST,
        None,
        set(0..2),
        &[1; 3],
    );
    assert!(pads(&rig.book(0, 1)) != pads(&fresh.unwrap()));
}

#[test]
fn a_filer_deals_nothing_out_of_bounds_or_for_a_false_hint_or_without_a_seat() {
    let rig = Rig::new();
    let entropy = Entropy::new([1; 32]);
    let refusal = |seat, seeded, figure| {
        rig.form
            .deal(&secrets(seat), &entropy, Revision::FIRST, None, set(seeded), &[figure; 3])
            .err()
            .unwrap()
    };
    assert!(matches!(refusal(0, 0..2, 10), Unfit::Program(_)));
    assert_eq!([refusal(0, 0..3, 1), refusal(0, 6..8, 1)], [Unfit::Seeding, Unfit::Seeding]);
    assert_eq!(refusal(SEATS, 0..2, 1), Unfit::Unregistered);
}

#[test]
fn a_filer_takes_only_the_proposal_and_the_release_that_a_quorum_opened() {
    let rig = Rig::new();
    let roster = &rig.bench.members[0].roster;
    let proposal =
        Proposal { name: "night".into(), job: job().into(), cutoff: Cutoff::Manual, cold: false };
    let form = |signers: Range<Party>, method, shown: &Proposal| {
        let opened = Opened { session: "night".into(), proposal: proposal.digest(), id: 0, method };
        let sign = |party: Party| (party, rig.bench.members[party].sign(opened.digest()));
        let attested = Attested::new(roster, opened.clone(), signers.map(sign).collect());
        Form::verify(roster.clone(), &Limits::default(), &attested, shown)
    };
    let verify = |signers, method, shown: &Proposal| form(signers, method, shown).err();
    let terms = FilerTerms::of(&rig.plan).unwrap();
    let method = terms.signed_method();
    assert_eq!(verify(0..5, method, &proposal), None);
    let mut altered = method;
    altered.0[31] ^= 1;
    assert_eq!(verify(0..5, altered, &proposal), Some(Unfit::OtherRelease));
    assert!(matches!(verify(0..4, method, &proposal), Some(Unfit::Unattested(_))));
    assert_eq!(verify(0..5, Digest::default(), &proposal), Some(Unfit::EarlierRelease));
    let other = Proposal { cold: true, ..proposal.clone() };
    assert_eq!(verify(0..5, method, &other), Some(Unfit::OtherProposal));
}

#[test]
fn a_docket_holds_only_with_its_signature_its_seat_and_its_session() {
    let rig = Rig::new();
    let docket = rig.book(3, 1).docket;
    let changed = |change: fn(&mut crate::filers::Docket)| {
        let mut docket = docket.clone();
        change(&mut docket);
        rig.form.check(&docket).err()
    };
    assert_eq!(changed(|_| ()), None);
    assert_eq!(changed(|docket| docket.entry.seat = 4), Some(Unfit::Unregistered));
    assert_eq!(changed(|docket| docket.label.0[0] ^= 1), Some(Unfit::Unsigned));
    assert_eq!(changed(|docket| docket.entry.revision = Revision::MAX), Some(Unfit::Unsigned));
    assert_eq!(changed(|docket| docket.session.0 += 1), Some(Unfit::Unsigned));
    // One filer cannot pass another's dealing off as its own, and then have it complained of.
    let thief = rig.form.entry(secrets(4).public_key(), Revision::FIRST, None).unwrap();
    let stolen = rig.form.docket(&secrets(4), thief, docket.header, docket.label);
    assert_eq!(rig.form.check(&stolen), Err(Unfit::IllFormed));
}
