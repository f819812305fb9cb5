//! Rebuilding a blob, on a [`Bench`] of seven parties: three fragments do.

use super::{
    Topic,
    blobs::{Blobs, Wholeness},
};
use crate::{
    BlobId, DealingId,
    bench::{Bench, Station, set},
    ledger::{Blob, BlobKind},
};
use std::time::Duration;
use tidewater_sharing::blob::{self, Encoded};

/// Party 0, and some blobs that all the others hold.
struct Rig {
    bench: Bench,
    station: Station,
    blobs: Blobs,
    ids: Vec<BlobId>,
}

impl Rig {
    fn new(encoded: &[&Encoded]) -> Self {
        Self::on(Bench::open(0), encoded)
    }

    fn on(mut bench: Bench, encoded: &[&Encoded]) -> Self {
        let holders = set(1..bench.committee.n);
        let attempt = &bench.session().online.attempt;
        let ids: Vec<_> = (0..encoded.len()).map(|index| attempt.checkpoint_blob(index)).collect();
        let session = bench.ledger.sessions.values_mut().next().unwrap();
        for (id, encoded) in ids.iter().zip(encoded) {
            let blob = Blob { root: encoded.root(), kind: BlobKind::Opened, holders };
            session.blobs.insert(*id, blob);
        }
        let mut station = Station::new(&bench, 0);
        let blobs = Blobs::open(&mut station.disk, bench.session().id);
        Self { bench, station, blobs, ids }
    }

    /// Seeks them all, and says how the first stands.
    fn turn(&mut self) -> Wholeness {
        self.station.turn(&self.bench, |cx, session| {
            self.blobs.advance(cx, session);
            self.ids.iter().map(|id| self.blobs.obtain(cx, session, *id)).collect::<Vec<_>>()[0]
        })
    }

    fn asked(&self, index: usize) -> Vec<usize> {
        (self.station.awaits(Topic::Fragment(self.ids[index])) - set([0])).iter().collect()
    }

    fn hear(&mut self, holders: &[usize], encoded: &Encoded) {
        for &holder in holders {
            self.station.hear(holder, Topic::Fragment(self.ids[0]), encoded.fragment(holder));
        }
    }
}

fn encode(byte: u8, len: usize) -> Encoded {
    Encoded::new(tidewater_base::Committee { n: 7 }, &vec![byte; len])
}

#[test]
fn a_few_holders_are_asked_and_more_only_when_they_lie_or_are_silent() {
    let encoded = encode(1, 100);
    let mut rig = Rig::new(&[&encoded]);
    assert!(rig.turn() == Wholeness::Sought && rig.asked(0) == [1, 2, 3, 4]);
    rig.hear(&[1], &encode(2, 100));
    rig.hear(&[2], &encoded);
    assert!([rig.turn(), rig.turn()] == [Wholeness::Sought; 2] && rig.asked(0) == [3, 4, 5]);
    rig.station.now += Duration::from_secs(2);
    assert!(rig.turn() == Wholeness::Sought && rig.asked(0) == [3, 4, 5, 6]);
    rig.hear(&[5, 6], &encoded);
    assert!(rig.turn() == Wholeness::Here && rig.station.accused() == set([1]));
    assert_eq!(rig.blobs.wholes.get(&mut rig.station.disk, rig.ids[0]).unwrap(), vec![1; 100]);
}

#[test]
fn fragments_that_are_no_codeword_are_corrupt_whichever_come() {
    let committee = tidewater_base::Committee { n: 7 };
    let mut shards = blob::shards(committee, &[1; 100]);
    shards[6][0] ^= 1;
    let forged = Encoded::from_shards(committee, 100, shards);
    for holders in [[1, 2, 3], [2, 3, 4]] {
        let mut rig = Rig::new(&[&forged]);
        rig.turn();
        rig.hear(&holders, &forged);
        assert!(rig.turn() == Wholeness::Corrupt && rig.station.accused().is_empty());
    }
}

#[test]
fn large_blobs_are_rebuilt_one_after_another() {
    let [first, second] = [1, 2].map(|byte| encode(byte, 10 << 10));
    let mut rig = Rig::new(&[&first, &second]);
    rig.turn();
    assert!(rig.asked(1).is_empty());
    rig.hear(&[1, 2, 3], &first);
    assert!(rig.turn() == Wholeness::Here && rig.asked(1) == [1, 2, 3, 4]);
}

/// A night may have t of those blobs for each book, and the disk has room only for their fragments.
#[test]
fn a_lost_fragment_of_anothers_delta_is_regained_without_saving_that() {
    let encoded = encode(1, 100);
    let mut rig = Rig::new(&[&encoded]);
    let id = rig.ids[0];
    let session = rig.bench.ledger.sessions.values_mut().next().unwrap();
    let blob = session.blobs.get_mut(&id).unwrap();
    (blob.kind, blob.holders) = (BlobKind::Delta(DealingId(0), 6), set(0..6));
    let has_loss = |rig: &mut Rig| {
        rig.station.turn(&rig.bench, |cx, session| rig.blobs.advance(cx, session));
        rig.blobs.has_loss()
    };
    assert!(has_loss(&mut rig));
    rig.hear(&[1, 2, 3], &encoded);
    has_loss(&mut rig);
    assert!(!has_loss(&mut rig));
    assert_eq!(rig.blobs.fragments.get(&mut rig.station.disk, id), Some(encoded.fragment(0)));
    assert!(!rig.blobs.wholes.has(id), "it saved the whole Δ");
}

/// The t holders that party 0 asks first each answer just before it would have asked others.
#[test]
fn holders_that_answer_one_by_one_cost_only_a_few_waits() {
    let bench = Bench::among(100, crate::Limits::tiny(), Default::default());
    let encoded = Encoded::new(bench.committee, &[1; 100]);
    let mut rig = Rig::on(bench, &[&encoded]);
    while rig.turn() == Wholeness::Sought {
        let (liars, honest): (Vec<_>, _) = rig.asked(0).into_iter().partition(|peer| *peer <= 33);
        rig.station.now += Duration::from_millis(1900);
        rig.hear(&[&liars[..1], &honest].concat(), &encoded);
    }
    assert!(rig.station.now < Duration::from_secs(12), "{:?}", rig.station.now);
}
