//! What a comparison costs in round trips and in pieces, under the real limits.

use super::{super::follow::Following, *};
use crate::{
    Limits,
    bench::{Bench, Station},
    context::serving::Serve,
};
use std::time::Duration;

/// Party 0, and three peers that hold the same.
struct Rig {
    bench: Bench,
    station: Station,
    store: Store,
    following: Following,
    peers: (Store, MemoryDisk),
    /// The pieces that they have sent.
    sent: usize,
}

/// Five small records of each bank.
fn night(number: usize) -> Vec<Piece> {
    let of_bank = |by: Identity| {
        let bucket = Bucket::of(by.roster.id(), &format!("night {number}"));
        let named = Name { bucket, ..name(by.me, 0) };
        (0..5).flat_map(move |it| record(&by, Name { kind: Kind::Note(it), ..named }, 1, vec![7]))
    };
    Identity::for_tests(4, 0).into_iter().flat_map(of_bank).collect()
}

impl Rig {
    /// Of so many nights, the party has those that it `has`.
    fn new(nights: usize, has: impl Fn(usize) -> bool) -> Self {
        let bench = Bench::among(4, Limits::default(), Default::default());
        let (mut station, mut disk) = (Station::new(&bench, 0), MemoryDisk::default());
        let [mut store, mut theirs] = [&mut station.disk, &mut disk].map(|it| load(it, 1 << 30));
        for number in 0..nights {
            for piece in night(number) {
                assert!(theirs.put(&mut disk, &piece));
                assert!(!has(number) || store.put(&mut station.disk, &piece));
            }
        }
        Self { bench, station, store, following: Following::new(4), peers: (theirs, disk), sent: 0 }
    }

    fn serve(&mut self, request: Request, paid: bool) -> Serve {
        answer_from(&self.peers.0, &mut self.peers.1, &self.bench.limits, (request, paid), 0)
    }

    /// Takes a turn, and gives what it asks for.
    fn ask(&mut self) -> Vec<(Party, Request)> {
        let Self { bench, station, store, following, .. } = self;
        station.bare_turn(bench, |cx| following.advance(cx, store, &signers()));
        let own = |(peer, request)| match request {
            crate::Request::Records(request) => Some((peer, request)),
            _ => None,
        };
        station.owed().into_iter().filter_map(own).collect()
    }

    fn answer(&mut self, requests: Vec<(Party, Request)>) {
        self.station.now += Duration::from_millis(400);
        for (peer, request) in requests {
            let Serve::Now(answer) = self.serve(request, true) else { continue };
            if let Request::Pieces(..) = request {
                self.sent += codec::decode::<Batch>(&answer).unwrap().pieces.len();
            }
            self.station.hear_on(peer, request, answer);
        }
    }

    /// The round trips until it has compared with all peers, and has all that they do.
    fn finish(&mut self) -> usize {
        let trips = (0..1000).find(|_| {
            let requests = self.ask();
            self.answer(requests);
            self.following.compared().len() == 3
        });
        assert!(self.store.spots(Spot::default()).eq(self.peers.0.spots(Spot::default())));
        trips.expect("the comparison ends")
    }
}

#[test]
fn an_empty_disk_gets_dozens_of_nights_in_a_round_trip_and_each_piece_once() {
    let mut rig = Rig::new(600, |_| false);
    let trips = rig.finish();
    assert!(trips <= 20, "{trips}");
    assert_eq!(rig.sent, 600 * 20);
}

#[test]
fn a_backup_gets_only_the_nights_that_it_lacks() {
    let mut rig = Rig::new(300, |night| night < 200);
    let trips = rig.finish();
    assert!(trips <= 12, "{trips}");
    assert_eq!(rig.sent, 100 * 20);
}

#[test]
fn pieces_that_have_outgrown_their_batch_since_the_listing_all_come() {
    let mut rig = Rig::new(1, |_| false);
    for _ in 0..2 {
        let requests = rig.ask();
        rig.answer(requests);
    }
    let requests = rig.ask();
    assert_eq!(requests.iter().filter(|it| matches!(it.1, Request::Pieces(..))).count(), 1);
    let len = rig.bench.limits.tuning.piece_bytes * 2 / 3;
    for old in &night(0)[..3] {
        let named = (old.head.name, 2, Digest::default());
        let longer = Piece::cut(&bank(0), named, vec![7; len].into(), len).remove(0);
        assert!(rig.peers.0.put(&mut rig.peers.1, &longer));
    }
    rig.answer(requests);
    assert!(rig.sent < 20);
    rig.finish();
}

#[test]
fn a_batch_is_bounded_and_is_read_only_once_it_is_paid_for() {
    let mut rig = Rig::new(30, |_| false);
    let (last, _) = rig.peers.0.spots(Spot::default()).last().unwrap();
    let all = Request::Pieces(Spot::default(), last);
    assert!(matches!(rig.serve(all, false), Serve::Dear(price) if price > 1 << 20));
    let Serve::Now(answer) = rig.serve(all, true) else { panic!("it is paid for") };
    let Batch { pieces, next } = codec::decode(&answer).unwrap();
    assert_eq!((pieces.len(), next.is_some()), (rig.bench.limits.list_len, true));
}
