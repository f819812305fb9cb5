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

/// Party 0 has a disk of 200 MiB, and the peers hold bank 1's records of this kind, of 1 MiB each.
fn flooded(kind: fn(u64) -> Kind) -> Rig {
    let mut rig = Rig::new(1, |_| true);
    rig.offer(200 << 20);
    let (by, body) = (bank(1), Bytes::from(vec![7; 1 << 20]));
    for number in 0..120 {
        let named = (Name { kind: kind(number), ..name(1, 0) }, 1, Digest::default());
        let piece = Piece::cut(&by, named, body.clone(), body.len()).remove(0);
        assert!(rig.peers.0.put(&mut rig.peers.1, &piece));
    }
    rig.settle();
    rig
}

impl Rig {
    fn offer(&mut self, disk: u64) {
        self.store
            .follow_host(&crate::Resources { host_disk: Some(disk), ..Default::default() }, 4);
        self.station.bare_turn(&self.bench, |cx| self.store.room.follow_nights(cx));
    }

    /// Goes on until it compares with no peer.
    fn settle(&mut self) {
        let is_settled = |_| {
            let requests = self.ask();
            self.answer(requests);
            self.following.followed().len() == 3
        };
        assert!((0..1000).any(is_settled));
    }

    /// The peers that it tells how far it has stored their records.
    fn told(&mut self) -> Vec<Party> {
        let tells = |request| matches!(request, Request::News(Lane::Rest | Lane::Cramped, _));
        self.ask().into_iter().filter(|it| tells(it.1)).map(|it| it.0).collect()
    }

    fn mib_of(&self, party: Party) -> u64 {
        self.store.usage(name(party, 0).bank).bytes >> 20
    }
}

#[test]
fn a_bank_fills_only_its_share_of_the_disk_and_is_not_told_that_the_rest_is_stored() {
    let mut rig = flooded(Kind::Result);
    assert_eq!((rig.mib_of(1), rig.told()), (87, vec![2, 3]));
    let of_book = |by| Name { kind: Kind::Opening(Digest::default()), ..name(by, 0) };
    for by in [1, 2] {
        let piece = record(&bank(by), of_book(by), 2, vec![7]).remove(0);
        assert!(rig.store.put(&mut rig.station.disk, &piece), "books come first");
    }

    rig.offer(0);
    rig.settle();
    assert_eq!(rig.mib_of(1), 87, "a smaller share erases nothing");
    rig.offer(1 << 30);
    rig.settle();
    assert_eq!((rig.mib_of(1), rig.told()), (120, vec![1, 2, 3]));
}

#[test]
fn copies_have_the_same_share_and_their_bank_is_told_that_some_are_left_out() {
    let mut rig = flooded(Kind::Copy);
    assert_eq!(rig.mib_of(1), 87);
    assert!(rig.ask().contains(&(1, Request::News(Lane::Cramped, 0))));
}
