//! The ledger's size under the real limits, with a hundred members that carry all that they may.

use super::*;
use crate::{Limits, Vote, filers::Entry};
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};
use tidewater_base::{PartySet, PublicKey};
use tidewater_program::limits::MAX_SEATS;

const MEMBERS: usize = 100;
const SEEDED: Range<Party> = 0..33;

struct Crowd {
    bench: Bench,
    /// The members that ack no book.
    holdouts: PartySet,
    seats: Range<u32>,
}

impl Crowd {
    fn new(holdouts: Range<Party>) -> Self {
        let mut bench = Bench::among(MEMBERS, Limits::default(), Default::default());
        let terms = FilerTerms::of(&compile(job().into(), MEMBERS).unwrap()).unwrap();
        let session = bench.ledger.sessions.values_mut().next().unwrap();
        session.terms.filers = Some(Box::new(FilerTerms { seats: MAX_SEATS as u32, ..terms }));
        Self { bench, holdouts: set(holdouts), seats: 0..MAX_SEATS as u32 }
    }

    /// Folds so many books, and returns the longest snapshot and the slowest commit.
    fn run(&mut self, books: usize) -> (usize, Duration) {
        let (mut longest, mut slowest) = (0, Duration::ZERO);
        for _ in 0..1000 {
            let (session, mut votes) = (self.bench.session().id, Vec::new());
            for me in 0..MEMBERS {
                let motions = [self.on_dealings(me), self.on_folds(me), self.carries(me)].concat();
                votes.extend(motions.into_iter().map(|it| (me, Vote::In(session, it).encode())));
            }
            let Bench { ledger, members, limits, committee, .. } = &mut self.bench;
            let began = Instant::now();
            ledger.apply(&members[0].roster, limits, &votes);
            slowest = slowest.max(began.elapsed());
            ledger.check(*committee, limits).unwrap();
            longest = longest.max(ledger.snapshot().len());
            if self.bench.session().filers.seats.len() >= books {
                return (longest, slowest);
            }
        }
        panic!("the folds have stalled");
    }

    fn carries(&mut self, me: Party) -> Vec<crate::Motion> {
        let session = self.bench.session();
        let carry = |seat| {
            let root = Digest::of("test book", &seat);
            let entry =
                Entry { seat, key: PublicKey(root.0), revision: Revision::FIRST, replaces: None };
            let book = Posted { entry, seeded: set(SEEDED), header: root, root, label: root };
            Motion::Carry(book.into(), None).into()
        };
        let places = session.places_of(&self.bench.limits, self.bench.committee, me);
        self.seats.by_ref().take(places).map(carry).collect()
    }

    fn on_dealings(&self, me: Party) -> Vec<crate::Motion> {
        let mut bitmaps = BTreeMap::<u64, u128>::new();
        let mut motions = Vec::new();
        for dealing in self.bench.session().recent_dealings().filter(|it| !it.complete) {
            let id = dealing.id;
            if let Some(newest) = dealing.dispersed.values().max() {
                motions.push(avss::Motion::Hold(id, self.holdouts, *newest));
            } else if !dealing.acks.is_empty() {
                let roots = self.holdouts.iter().map(|party| (party, dealing.digest));
                motions.extend(
                    (dealing.dealer == me).then(|| avss::Motion::Disperse(id, roots.collect())),
                );
            } else if !dealing.is_book() || !self.holdouts.contains(me) {
                *bitmaps.entry(id.0 / 128 * 128).or_default() |= 1 << (id.0 % 128);
            }
        }
        let acks = |(first, bits): (_, u128)| {
            avss::Motion::Acks(DealingId(first), bits.to_le_bytes().into())
        };
        motions.into_iter().chain(bitmaps.into_iter().map(acks)).map(Into::into).collect()
    }

    fn on_folds(&self, me: Party) -> Vec<crate::Motion> {
        let session = self.bench.session();
        let (digest, mut motions) = (Digest::default(), Vec::new());
        if let Some(lot) = session.filers.tranche.as_ref().map(|tranche| tranche.next.lot) {
            motions.push(Motion::Folded { lot, root: Root { digest, len: 1 } }.into());
        }
        if let Some(lot) = session.filers.spare {
            let purpose = Purpose::Lot { lot, nonce: [0; 16] };
            let seeded = set(0..session.shape(me, purpose).seeded_count(self.bench.committee));
            let (header, label, revision) = (digest, digest, Revision::FIRST);
            motions.push(avss::Motion::Deal { purpose, seeded, header, label, revision }.into());
            motions.push(Motion::Cut(lot).into());
        }
        motions
    }
}

#[test]
fn a_night_of_35_000_books_keeps_the_ledger_under_six_megabytes() {
    let (longest, slowest) = Crowd::new(0..0).run(35_000);
    println!("{longest} bytes, and {slowest:?} for a commit");
    assert!(longest < 6_000_000);
}

#[test]
fn a_third_of_the_members_cannot_swell_it_by_holding_out() {
    let (longest, slowest) = Crowd::new(67..100).run(4000);
    println!("{longest} bytes, and {slowest:?} for a commit");
    assert!(longest < 5_000_000);
}
