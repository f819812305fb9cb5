//! A party that lacks an earlier roster's results, among seven: t is 2.

use super::{Bygone, Results, expiry::Horizon};
use crate::{
    PastEpoch,
    archive::Place,
    bench::{Bench, Station},
    context::serving::Serve,
    member::proposals::Proposals,
    session::Request,
};
use std::{ops::Range, sync::Arc, time::Duration};
use tidewater_base::{Digest, Party, Roster, codec};

struct Absentee {
    bench: Bench,
    station: Station,
    results: Results,
    first: Place,
}

impl Absentee {
    /// So many of the earlier roster's members remain, this party among them.
    fn new(remaining: usize) -> Self {
        let bench = Bench::open(0);
        let mut station = Station::new(&bench, 0);
        let mut cards = bench.members[0].roster.cards().to_vec();
        cards[remaining..].iter_mut().for_each(|card| card.name += "-gone");
        let roster = Arc::new(Roster::new("earlier", None, cards).unwrap());
        let first = Place { roster: roster.id(), sequence: 0 };
        let epoch =
            PastEpoch { roster, me: 0, secrets: None, last: Some(Digest([7; 32])), unpad: None };
        let mut results = Results::load(&mut station.disk, &bench.members[0]);
        results.set_past(&mut station.disk, vec![epoch]);
        results.awaits_copies = false;
        Self { bench, station, results, first }
    }

    fn holds_back_at(&mut self, seconds: u64) -> bool {
        self.station.now = Duration::from_secs(seconds);
        let mut proposals = Proposals::open(&mut self.station.disk);
        self.station.turn(&self.bench, |cx, _| self.results.follow_past(cx, &mut proposals));
        !self.results.is_current(&self.bench.ledger)
    }

    fn hear_a_refusal(&mut self, peer: Party) {
        let request = Request::Horizon(self.first);
        let answer = Bygone::default().serve(&mut self.station.disk, &[].into(), &request);
        let Serve::Now(refusal) = answer else { panic!("it has no answer") };
        self.station.hear_on(peer, request, refusal);
    }

    fn hear_that_they_lack_it(&mut self, peers: Range<Party>) {
        for peer in peers {
            let nothing = codec::encode(&Horizon::default());
            self.station.hear_on(peer, Request::Horizon(self.first), nothing);
        }
    }
}

#[test]
fn newer_results_wait_while_an_honest_member_may_have_an_older_one() {
    for remaining in 2..=7 {
        let mut absentee = Absentee::new(remaining);
        assert!(absentee.holds_back_at(0));
        absentee.hear_that_they_lack_it(1..remaining - 1);
        assert!(absentee.holds_back_at(1) && absentee.holds_back_at(1_000_000), "{remaining}");
        assert_eq!(absentee.results.awaited(), [absentee.first.roster]);
    }
}

#[test]
fn a_roster_is_given_up_at_once_when_every_member_lacks_its_results() {
    let mut absentee = Absentee::new(7);
    assert!(absentee.holds_back_at(0));
    absentee.hear_that_they_lack_it(1..7);
    assert!(!absentee.holds_back_at(0) && absentee.results.awaited().is_empty());
}

#[test]
fn no_roster_is_given_up_while_a_copy_may_have_its_results() {
    let mut absentee = Absentee::new(1);
    absentee.results.awaits_copies = true;
    assert!(absentee.holds_back_at(0) && absentee.results.needs_old_keys());
}

#[test]
fn a_party_gives_a_roster_up_once_an_honest_member_serves_its_key_no_more() {
    let mut absentee = Absentee::new(7);
    for peer in 1..=3 {
        assert!(absentee.holds_back_at(0), "t liars can refuse it");
        absentee.hear_a_refusal(peer);
    }
    assert!(!absentee.holds_back_at(0) && absentee.results.awaited().is_empty());
}

/// A pad that served two nights would show everyone how a bank's private outputs differ.
#[test]
fn private_outputs_have_other_pads_for_each_bank_roster_and_proposal() {
    let members = Bench::open(0).members;
    let seed = |bank: Party, roster: u8, proposal: u8| {
        super::pad_seed(&members[bank].secrets, Digest([roster; 32]), Digest([proposal; 32]))
    };
    assert!(![seed(1, 0, 0), seed(0, 1, 0), seed(0, 0, 1)].contains(&seed(0, 0, 0)));
}

/// What a party that lacks the first result does when its peers offer one that follows `previous`.
fn halt_on_offer(previous: Option<Digest>, signers: Range<Party>) -> Option<crate::Halt> {
    use crate::{Attested, Statement, Verdict};
    let mut bench = Bench::open(0);
    bench.ledger.record.sealed = 1;
    let roster = &bench.members[0].roster;
    let verdict = Verdict {
        session: "gone".into(),
        proposal: Digest::default(),
        sequence: 0,
        previous: previous.unwrap_or(roster.id()),
        inputs: vec![None; 7],
        outcome: Digest::default(),
    };
    let signed = signers.map(|party| (party, bench.members[party].sign(verdict.digest())));
    let certificate = Attested::new(roster, verdict.clone(), signed.collect());
    let batch = codec::encode(&vec![(certificate, None::<(Vec<u8>, Vec<u8>)>)]);
    let request = Request::Results(Place { roster: roster.id(), sequence: 0 });

    let mut station = Station::new(&bench, 0);
    let mut results = Results::load(&mut station.disk, &bench.members[0]);
    let mut proposals = Proposals::open(&mut station.disk);
    station.turn(&bench, |cx, _| results.advance(cx, &mut proposals));
    station.hear_on(1, request, batch);
    station.turn(&bench, |cx, _| results.advance(cx, &mut proposals));
    station.io.halt
}

#[test]
fn a_party_halts_on_a_quorums_certificate_that_follows_another_result() {
    let other = Some(Digest([9; 32]));
    assert_eq!(halt_on_offer(other, 1..6), Some(crate::Halt::Contradicted(0)));
    assert_eq!(halt_on_offer(other, 1..5), None, "too few signed it");
    assert_eq!(halt_on_offer(None, 1..6), None, "it is the next");
}

#[test]
fn a_private_output_that_is_in_doubt_is_not_said_to_need_a_key() {
    use crate::archive::{NEEDS_KEY, OUTCOMES, OWN_ROWS, PROPOSALS};
    let Absentee { bench, mut station, first, .. } = Absentee::new(7);
    let (name, job) = ("night".into(), tidewater_program::Job::default().into());
    let proposal = crate::Proposal { name, job, cutoff: crate::Cutoff::Manual, cold: false };
    let (name, axes, values) = ("own".into(), Vec::new(), vec![Some(1)]);
    let output = tidewater_evidence::Output { name, axes, scale: 0, private: true, values };
    let outcome = tidewater_evidence::Outcome { statuses: Vec::new(), outputs: vec![output] };
    PROPOSALS.put(&mut station.disk, &proposal.digest(), &proposal);
    OUTCOMES.put(&mut station.disk, &first, &outcome);
    let proposals = Proposals::open(&mut station.disk);
    for has_key in [false, true] {
        let epoch = PastEpoch {
            roster: bench.members[0].roster.clone(),
            me: 0,
            secrets: has_key.then(|| bench.members[0].secrets.clone()),
            last: None,
            unpad: Some(|_, _, _, _| None),
        };
        station.turn(&bench, |cx, _| {
            super::pads::save_own_rows(cx, &epoch, &proposals, first, proposal.digest())
        });
        assert_eq!(OWN_ROWS.salvage(&mut station.disk, &first), Some((0, Vec::new())));
        assert_eq!(NEEDS_KEY.contains(&mut station.disk, &first), !has_key);
    }
}

#[test]
fn a_fetched_annex_has_an_honest_signer_this_verdict_and_the_parts_that_it_names() {
    use crate::{Attested, Statement, Verdict, archive};
    use tidewater_evidence::{Annexed, NamedPart};
    let mut bench = Bench::open(0);
    let place = Place { roster: bench.members[0].roster.id(), sequence: 0 };
    bench.ledger.annexes.insert(place);
    let (roster, mut chain) = (&*bench.members[0].roster, super::Chain::default());
    let (session, proposal, sequence, previous, inputs, outcome) = Default::default();
    chain.verdicts.push(Verdict { session, proposal, sequence, previous, inputs, outcome });
    chain.digests.push(Digest([1; 32]));
    let named = NamedPart::of(tidewater_base::PublicKey([1; 32]), b"true");
    let signed = |verdict, signers: Range<Party>| {
        let annexed = Annexed { verdict: Digest([verdict; 32]), parts: vec![named] };
        let signed = signers.map(|it| (it, bench.members[it].sign(annexed.digest()))).collect();
        (Request::Annex(place), codec::encode(&Attested::new(roster, annexed, signed)))
    };
    let part = |bytes: &[u8]| (Request::Part(place, named.digest), bytes.to_vec());
    let answers = [signed(1, 1..3), signed(2, 1..4), signed(1, 1..4), part(b"fake"), part(b"true")];

    let (mut station, mut parts) = (Station::new(&bench, 0), super::ReadersParts::default());
    let (shelf, mut told) = (|_| Some((roster, &chain)), Vec::new());
    for (request, answer) in answers {
        assert!(parts.is_fetching(&bench.ledger, (roster, 0), &shelf));
        let peer = (0..10).find_map(|_| {
            station.bare_turn(&bench, |cx| parts.advance(cx, &shelf));
            station.now += Duration::from_secs(4);
            station.asks(request.clone()).iter().find(|peer| !told.contains(peer))
        });
        told.extend(peer);
        station.hear_on(peer.expect("it asks another"), request, answer);
        station.bare_turn(&bench, |cx| parts.advance(cx, &shelf));
    }
    assert!(!parts.is_fetching(&bench.ledger, (roster, 0), &shelf));
    assert_eq!(archive::part(&mut station.disk, place, named.digest).unwrap(), "true");
}
