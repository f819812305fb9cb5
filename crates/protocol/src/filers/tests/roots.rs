//! The root over a session's seats: when it is signed, what it proves, and how it is fetched.

use super::*;
use crate::{
    Attested, Proposal, Statement, Verdict, Vote,
    bench::Station,
    context::serving::Serve,
    filers::{
        End, Leaf, SeatProver,
        roots::Roots,
        seats::{Leaves, SEATS as TABLE, Seats, key_of},
    },
    member::proposals::Proposals,
    results::Results,
    session::{self, Request},
};
use tidewater_base::{MemoryDisk, PublicKey, Signature};

const OUTCOME: &str = "an outcome";

fn key(seat: u32) -> PublicKey {
    secrets(seat).public_key()
}

/// Seat 0 has a folded book.
fn with_book() -> Rig {
    let mut rig = Rig::new();
    rig.carry(0, &rig.book(0, 1), 0..7);
    rig.fold();
    rig
}

/// A party that has the session's proposal.
struct Member(Station, Results, Proposals);

impl Member {
    fn new(rig: &Rig, me: Party) -> Self {
        let mut station = Station::new(&rig.bench, me);
        let results = Results::load(&mut station.disk, &rig.bench.members[me]);
        let mut proposals = Proposals::open(&mut station.disk);
        let (name, cutoff) = ("night".into(), crate::Cutoff::Manual);
        let proposal = Proposal { name, job: job().into(), cutoff, cold: false };
        proposals.put(&mut station.disk, Digest::default(), codec::encode(&proposal).into());
        Self(station, results, proposals)
    }

    fn turn(&mut self, rig: &Rig) {
        self.0.bare_turn(&rig.bench, |cx| self.1.advance(cx, &mut self.2));
    }

    fn signs(&mut self, rig: &Rig) -> Option<(Digest, Signature, Option<Signature>)> {
        self.turn(rig);
        let request = Request::Signature(0);
        match self.0.bare_turn(&rig.bench, |cx| self.1.serve(&mut cx.view(), &request, 1)) {
            Serve::Now(bytes) => codec::decode(&bytes),
            _ => None,
        }
    }

    fn has_voted_done(&self) -> bool {
        let is_done = |vote: &Vote| {
            matches!(vote, Vote::In(_, crate::Motion::Session(session::Motion::Done)))
        };
        self.0.io.votes.iter().any(is_done)
    }

    fn proof(&mut self, seat: u32) -> crate::filers::SeatProof {
        SeatProver::read(&mut self.0.disk, "night").unwrap()().prove(key(seat))
    }
}

/// Every member, once the ledger has chosen the outcome.
fn decided(rig: &mut Rig) -> Vec<Member> {
    rig.seal();
    let outcome = Digest::of_bytes(Verdict::OUTCOME_DOMAIN, OUTCOME.as_bytes());
    let member = |me| {
        let mut member = Member::new(rig, me);
        member.1.save_outcome(&mut member.0.disk, 0, OUTCOME.into());
        assert!(member.signs(rig).is_none(), "it may yet be abandoned");
        member
    };
    let members = (0..7).map(member).collect();
    assert_eq!(rig.bench.cast(0..3, session::Motion::Computed(outcome)), None);
    members
}

#[test]
fn no_member_is_done_with_a_certificate_alone_and_the_root_names_its_verdict() {
    let mut rig = with_book();
    let mut members = decided(&mut rig);
    let signed = Vec::from_iter(members.iter_mut().map(|member| member.signs(&rig).unwrap()));
    let member = &mut members[0];
    member.turn(&rig);
    for (signer, (outcome, verdict, root)) in signed.into_iter().enumerate().rev() {
        assert!(!member.has_voted_done());
        // One liar leaves its signature on the root out, and the other spoils it.
        let root = [root, root, root, root, root, None, Some(verdict)][signer];
        member.0.hear_on(signer, Request::Signature(0), codec::encode(&(outcome, verdict, root)));
        member.turn(&rig);
        assert_eq!(member.1.count(), u64::from(signer <= 2));
    }
    assert!(member.has_voted_done());

    let roster = &rig.bench.members[0].roster;
    let [filed, absent] = [0, 1].map(|seat| member.proof(seat));
    assert_eq!(filed.root.statement.end, End::Result(member.1.last_digest()));
    assert!(filed.verify(roster, key(0)).is_ok() && absent.verify(roster, key(1)).is_ok());
    assert_eq!([filed.book(), absent.book()], [Some(rig.filers().seats[&0]), None]);
    assert!(absent.verify(roster, key(0)).is_err(), "it is another's leaf");
    let emptied = filed.leaf.map(|leaf| Leaf { seat: None, ..leaf });
    assert!(crate::filers::SeatProof { leaf: emptied, ..filed }.verify(roster, key(0)).is_err());
}

#[test]
fn a_night_that_is_abandoned_after_its_seal_has_no_root_but_one_that_says_so() {
    let mut rig = with_book();
    rig.seal();
    let mut members = Vec::from_iter((0..5).map(|me| Member::new(&rig, me)));
    assert!(members.iter_mut().all(|member| member.signs(&rig).is_none()));
    assert_eq!(rig.bench.abandon(0..5, "night", 1), None);
    let signed = Vec::from_iter(members.iter_mut().map(|member| member.signs(&rig).unwrap()));
    let member = &mut members[0];
    member.turn(&rig);
    for (signer, signed) in signed.iter().enumerate() {
        member.0.hear_on(signer, Request::Signature(0), codec::encode(signed));
    }
    member.turn(&rig);
    let proof = member.proof(0);
    assert_eq!(proof.root.statement.end, End::Abandoned(member.1.last_digest()));
    assert_eq!(proof.book(), None);
}

#[test]
fn an_epoch_stays_open_until_a_quorum_has_the_signed_ending_of_a_cancelled_night() {
    let mut rig = with_book();
    rig.bench.cancel("night", 0..5);
    rig.bench.choose_successor();
    let kept = |banks: Range<Party>| banks.map(|bank| (bank, Vote::KeptEnding("night".into())));
    rig.bench.commit(kept(0..4));
    assert!(rig.bench.ledger.lasting().is_none());
    rig.bench.commit(kept(4..5));
    let roster = rig.bench.members[0].roster.id();
    assert_eq!(rig.bench.ledger.lasting().unwrap().seats_roots, [("night".into(), roster)].into());
}

/// A cancelled night that a quorum has kept, and what an honest member serves of it.
fn ended() -> (Rig, Seats) {
    let mut rig = with_book();
    rig.bench.cancel("night", 0..5);
    let ending = rig.bench.ledger.record.unsigned_endings["night"].clone();
    rig.bench.commit((0..5).map(|bank| (bank, Vote::KeptEnding("night".into()))));
    let signatures = rig.bench.members[..5].iter().map(|it| (it.me, it.sign(ending.root.digest())));
    let root =
        Attested::new(&rig.bench.members[0].roster, ending.root.clone(), signatures.collect());
    (rig, Seats { root, leaves: ending.leaves })
}

impl Member {
    /// Has the peer that it asks next give this answer, and says whether it still lacks the seats then.
    fn is_told(&mut self, rig: &Rig, told: &mut Vec<Party>, answer: Vec<u8>) -> bool {
        let request = Request::Seats(key_of("night"));
        let peer = (0..10).find_map(|_| {
            self.turn(rig);
            self.0.now += std::time::Duration::from_secs(4);
            self.0.asks(request.clone()).iter().find(|peer| !told.contains(peer))
        });
        told.extend(peer);
        self.0.hear_on(peer.expect("it asks another"), request, answer);
        self.turn(rig);
        self.1.roots.is_fetching(&rig.bench.ledger, self.0.me)
    }
}

#[test]
fn a_member_has_not_caught_up_until_it_has_the_true_leaves_under_a_quorums_root() {
    let (rig, seats) = ended();
    let mut other_leaves = Seats { root: seats.root.clone(), leaves: seats.leaves.clone() };
    other_leaves.leaves.seats.push((key(1), None));
    let mut too_few = Seats { root: seats.root.clone(), leaves: seats.leaves.clone() };
    too_few.root.signatures.pop();

    let (mut member, told) = (Member::new(&rig, 0), &mut Vec::new());
    for answer in [Vec::new(), codec::encode(&other_leaves), codec::encode(&too_few)] {
        assert!(member.is_told(&rig, told, answer));
    }
    assert!(!member.is_told(&rig, told, codec::encode(&seats)));
    assert_eq!(member.proof(0).root.statement.end, End::Cancelled);
    crate::filers::KNOWN_FILERS.remove(&mut member.0.disk, &());
    let reloaded = Roots::load(&mut member.0.disk, &rig.bench.members[0].roster);
    assert!(reloaded.has("night") && reloaded.known_filers.contains(&key(0)));

    TABLE.remove(&mut member.0.disk, &key_of("night"));
    member.1.roots.recheck(&mut member.0.disk, "night");
    assert!(!member.is_told(&rig, &mut Vec::new(), codec::encode(&seats)));
    assert!(member.1.roots.has("night"), "it is fetched again after damage");
}

#[test]
fn seats_that_a_quorum_lacks_keep_no_member_from_catching_up_for_ever() {
    let (rig, _) = ended();
    let (mut member, told) = (Member::new(&rig, 0), &mut Vec::new());
    assert!((0..4).all(|_| member.is_told(&rig, told, Vec::new())));
    member.turn(&rig);
    member.0.now += std::time::Duration::from_secs(3600);
    member.turn(&rig);
    assert!(!member.1.roots.is_fetching(&rig.bench.ledger, 0));
}

#[test]
fn the_seats_of_65536_filers_fit_one_answer_and_each_has_a_salt_of_its_own() {
    let (rig, Seats { root, .. }) = ended();
    let book = with_book().filers().seats[&0];
    let book = crate::filers::FoldedBook { revision: Revision::MAX, ..book };
    let keys = (0..1 << 16).map(|seat: u32| PublicKey(Digest::of("test key", &seat).0));
    let leaves =
        Leaves { seed: Digest::default(), seats: keys.map(|it| (it, Some(book))).collect() };
    let statement = crate::filers::SeatsRoot { top: leaves.tree().top(), ..root.statement };
    let signatures = rig.bench.members.iter().map(|it| (it.me, it.sign(statement.digest())));
    let roster = &rig.bench.members[0].roster;
    let keys = [0, 65_535].map(|seat| leaves.seats[seat].0);
    let seats =
        Seats { root: Attested::new(roster, statement.clone(), signatures.collect()), leaves };

    let mut member = Member::new(&rig, 0);
    assert!(!member.is_told(&rig, &mut Vec::new(), codec::encode(&seats)));
    let disk: &mut MemoryDisk = &mut member.0.disk;
    let prover = SeatProver::read(disk, "night").unwrap()();
    let [first, last] = keys.map(|key| prover.prove(key));
    assert!(last.path.len() == 16 && last.verify(roster, keys[1]).is_ok());
    assert_ne!(first.leaf.unwrap().salt, last.leaf.unwrap().salt);
}
