mod comparing;

use super::{signers::Signers, *};
use crate::{Attested, Statement, Tuning, avss::Posted};
use bytes::Bytes;
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use std::sync::Arc;
use tidewater_base::{Digest, Disk, Identity, MemoryDisk, Party, Roster, Secrets, codec};

const PIECE: usize = 100;

fn bank(party: Party) -> Identity {
    Identity::for_tests(4, 0).remove(party)
}

fn name(party: Party, number: u64) -> Name {
    let own = bank(party);
    let bucket = Bucket::of(own.roster.id(), "monday");
    Name {
        bucket,
        bank: Name::of_bank(&own.roster.cards()[party].name),
        kind: Kind::Result(number),
    }
}

fn record(by: &Identity, name: Name, serial: u64, body: Vec<u8>) -> Vec<Piece> {
    Piece::cut(by, (name, serial, Digest::default()), body.into(), PIECE)
}

fn signers() -> Signers {
    Signers::of(&[bank(0).roster])
}

fn load(disk: &mut MemoryDisk, cap: u64) -> Store {
    Store::load(disk, name(0, 0).bank, &Tuning { record_bytes: cap, ..Tuning::default() })
}

fn read(store: &Store, disk: &mut MemoryDisk, name: Name) -> Option<Bytes> {
    store.whole(disk, store.own(name.bucket, name.kind)?)
}

#[test]
fn no_change_to_a_piece_passes_and_no_other_banks_key_signs_one() {
    let true_one = record(&bank(0), name(0, 0), 5, vec![7; 2 * PIECE]).remove(1);
    assert!(signers().vouch_for(&true_one));
    let encoded = codec::encode(&true_one);
    for at in 0..encoded.len() {
        let mut edited = encoded.clone();
        edited[at] ^= 1;
        assert!(codec::decode(&edited).is_none_or(|it| !signers().vouch_for(&it)), "byte {at}");
    }
    assert!(!signers().vouch_for(&record(&bank(1), name(0, 0), 6, vec![7]).remove(0)));
    assert!(!signers().vouch_for(&Piece { signed: None, ..true_one }));
}

#[test]
fn a_retired_key_signs_only_below_the_next_and_in_its_own_consortium() {
    let old = bank(0);
    let mut cards = old.roster.cards().to_vec();
    cards[0] = Secrets::from_seed([9; 32]).card(&cards[0].name, &cards[0].address);
    let signer = (name(0, 0).bank, cards[0].signing_key);
    let next = Arc::new(Roster::new(old.roster.name(), Some(old.roster.id()), cards).unwrap());
    let new = Identity::new(next.clone(), Secrets::from_seed([9; 32])).unwrap();
    assert!(!Signers::of(std::slice::from_ref(&next)).knows_eras);
    let signers = Signers::of(&[old.roster.clone(), next]);
    let (first, _) = signers.serials_of_key(signer);
    let may_sign = |by| {
        [first - 1, first, u64::MAX]
            .map(|serial| signers.vouch_for(&record(by, name(0, 0), serial, vec![1])[0]))
    };
    assert_eq!([&old, &new].map(may_sign), [[true, false, false], [true, true, false]]);

    let elsewhere = Arc::new(Roster::new("elsewhere", None, old.roster.cards().to_vec()).unwrap());
    let stranger = Identity::new(elsewhere, old.secrets).unwrap();
    assert!(!signers.vouch_for(&record(&stranger, name(0, 0), 2, vec![1]).remove(0)));
}

#[test]
fn a_copy_of_a_receipt_needs_a_quorum_and_passes_for_no_other_record() {
    let roster = bank(0).roster;
    let posted = Posted {
        revision: Default::default(),
        version: 1,
        header: Digest([1; 32]),
        label: Digest([2; 32]),
    };
    let claim = posted.acceptance("monday", Digest::default(), 0);
    let copy = |count| {
        let signatures =
            (0..count).map(|party| (party, bank(party).sign(claim.digest()))).collect();
        Piece::of_receipt(
            &roster.cards()[0].name,
            &Attested::new(&roster, claim.clone(), signatures),
        )
    };
    assert!(signers().vouch_for(&copy(3)) && !signers().vouch_for(&copy(2)));
    let Piece { head, body, .. } = copy(3);
    let later = Version { serial: 1, ..head.version };
    for head in [Head { name: name(0, 0), ..head }, Head { version: later, ..head }] {
        assert!(!signers().vouch_for(&Piece { head, body: body.clone(), signed: None }));
    }
}

#[test]
fn stores_agree_whatever_the_order_of_pieces_and_restarts() {
    let mut dice = ChaCha8Rng::seed_from_u64(1);
    let mut pieces = Vec::new();
    for _ in 0..24 {
        let (party, body) =
            (dice.random_range(0..2), vec![dice.random(); dice.random_range(0..4 * PIECE)]);
        pieces.extend(record(
            &bank(party),
            name(party, dice.random_range(0..3)),
            dice.random_range(1..4),
            body,
        ));
    }
    let mut seen = Vec::new();
    for _ in 0..8 {
        pieces.shuffle(&mut dice);
        let disk = &mut MemoryDisk::default();
        let mut store = load(disk, 1 << 20);
        for piece in &pieces {
            store.put(disk, piece);
            if dice.random_ratio(1, 8) {
                store = load(disk, 1 << 20);
            }
        }
        let bodies = [0, 1, 2].map(|number| read(&store, disk, name(0, number)).unwrap());
        seen.push((
            store.digest(name(0, 0).bucket),
            store.usage(name(1, 0).bank).fullest(),
            bodies,
            disk.size(),
        ));
    }
    assert!(seen.iter().all(|it| *it == seen[0]));
}

#[test]
fn a_bank_fills_only_its_own_cap_and_a_blank_frees_it() {
    let disk = &mut MemoryDisk::default();
    let mut store = load(disk, 3 * PIECE as u64);
    let mut put = |party, number, serial, len| {
        let pieces = record(&bank(party), name(party, number), serial, vec![0; len]);
        pieces.iter().filter(|piece| store.put(disk, piece)).count()
    };
    assert_eq!([put(1, 0, 1, 5 * PIECE), put(1, 1, 1, 1), put(2, 0, 1, 3 * PIECE)], [3, 0, 3]);
    assert_eq!([put(1, 0, 2, 0), put(1, 1, 1, 3 * PIECE)], [1, 3]);
}

#[test]
fn a_floor_drops_and_bars_its_banks_older_pieces_in_any_order() {
    let floor = Name { bucket: Bucket::ORDERS, kind: piece::FLOOR, ..name(0, 0) };
    let mut pieces = [
        record(&bank(0), name(0, 0), 4, vec![1; 2 * PIECE]),
        record(&bank(0), Name { bucket: Bucket::default(), ..name(0, 1) }, 4, Vec::new()),
        record(&bank(0), name(0, 2), 6, vec![1; PIECE]),
        record(&bank(1), name(1, 0), 4, vec![1]),
        record(&bank(0), floor, 5, Vec::new()),
    ]
    .concat();
    let mut dice = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..20 {
        pieces.shuffle(&mut dice);
        let disk = &mut MemoryDisk::default();
        let mut store = load(disk, 1 << 20);
        pieces.iter().for_each(|piece| _ = store.put(disk, piece));
        for store in [store, load(disk, 1 << 20)] {
            let own = store.own_from(Bucket::default()).map(|head| head.name);
            assert_eq!(Vec::from_iter(own), [floor, name(0, 2)]);
            assert_eq!(store.spots(Spot::default()).count(), 3);
            assert_eq!(store.own_usage().fullest(), PIECE as u64);
        }
        assert_eq!(disk.keys("").len(), 2 * 3);
    }
}

#[test]
fn what_a_thief_signed_beyond_its_era_under_release_5_is_dropped() {
    let disk = &mut MemoryDisk::default();
    let (mut store, last) = (load(disk, 1 << 20), signers().last_serial(name(0, 0).bank));
    for (party, number, serial) in [(0, 0, u64::MAX), (0, 1, last), (1, 0, last + 1), (1, 1, 7)] {
        let pieces = record(&bank(party), name(party, number), serial, vec![1; 2 * PIECE]);
        assert!(pieces.iter().all(|piece| store.put(disk, piece)));
    }
    store.drop_above(disk, |bank| signers().last_serial(bank));
    for store in [store, load(disk, 1 << 20)] {
        let has = |(party, number)| store.held(name(party, number).spot(1)).is_some();
        assert_eq!([(0, 0), (0, 1), (1, 0), (1, 1)].map(has), [false, true, false, true]);
        assert_eq!(store.own_from(Bucket::default()).count(), 1);
        assert!(store.is_news(&record(&bank(0), name(0, 0), 1, vec![2])[0].head));
    }
}

#[test]
fn a_bank_signs_no_record_again_that_only_a_thief_can_have_made() {
    let (roster, unknown) = (bank(0).roster, Digest([9; 32]));
    let verdicts = [copied().certificate.statement];
    let is_genuine = |signers: &Signers, (bucket, kind, len): (Bucket, Kind, usize)| {
        let head = record(&bank(0), Name { bucket, kind, ..name(0, 0) }, 1, vec![1])[0].head;
        floor::is_genuine(&head, &vec![1; len], signers, [(roster.id(), &verdicts[..])].into_iter())
    };
    let [monday, tuesday] = ["monday", "tuesday"].map(|it| Bucket::of(roster.id(), it));
    let (orders, elsewhere) = (Bucket::ORDERS, Bucket::of(unknown, "monday"));
    let honest = [
        (monday, Kind::Result(0), 1),
        (monday, Kind::Copy(0), 1),
        (tuesday, Kind::Opening(unknown), 1),
        (orders, piece::CHOICE, 0),
        (orders, Kind::Order(unknown), 1),
        (orders, Kind::LinkKey(roster.id()), 1),
    ];
    honest.iter().for_each(|it| assert!(is_genuine(&signers(), *it), "{it:?}"));
    let stolen = [
        (monday, Kind::Result(1), 1),
        (tuesday, Kind::Copy(0), 1),
        (elsewhere, Kind::Rows, 1),
        (monday, Kind::Order(unknown), 1),
        (monday, Kind::Receipt(unknown), 1),
        (orders, Kind::LinkKey(unknown), 1),
        (orders, Kind::LinkKey(roster.id()), 1 << 20),
    ];
    stolen.iter().for_each(|it| assert!(!is_genuine(&signers(), *it), "{it:?}"));

    // A node that lacks the first rosters cannot tell.
    let later = Roster::new(roster.name(), Some(unknown), roster.cards().to_vec()).unwrap();
    assert!(is_genuine(&Signers::of(&[later.into()]), (elsewhere, Kind::Rows, 1)));
}

#[test]
fn a_retired_keys_extra_piece_hides_no_copy() {
    let disk = &mut MemoryDisk::default();
    let (mut store, name) = (load(disk, 1 << 20), Name { kind: Kind::Copy(0), ..name(1, 0) });
    let copy = record(&bank(1), name, 9, vec![7]).remove(0);
    let version = Version { serial: 1, ..copy.head.version };
    let extra = Piece { head: Head { version, index: 5, count: 9, ..copy.head }, ..copy.clone() };
    assert!(store.put(disk, &copy) && store.put(disk, &extra));
    assert_eq!(store.copy(&name), Some(&copy.head));
}

#[test]
fn a_floor_waits_for_a_member_that_may_be_the_last_holder() {
    // Each letter is a bank.
    let can_do_without = |unheard: &[&str], rosters: &[&str]| {
        let card = |it: u8| {
            Secrets::from_seed([it; 32]).card(&char::from(it).to_string(), &format!("host:{it}"))
        };
        let roster = |it: &&str| Roster::new("test", None, it.bytes().map(card).collect()).unwrap();
        let signers = Signers::of(&Vec::from_iter(rosters.iter().map(roster).map(Arc::new)));
        floor::can_do_without(&unheard.iter().copied().collect(), &signers)
    };
    assert!(can_do_without(&["d"], &["abcd", "acde", "adef"]));
    assert!(!can_do_without(&["d"], &["abcd", "adef"]));
    assert!(can_do_without(&["e"], &["abcd", "adef"]));
    assert!(can_do_without(&["d", "e"], &["abcd", "abcdefg"]));
    assert!(!can_do_without(&["c", "d"], &["abcd", "abcdefg"]));
}

#[test]
fn a_piece_that_found_no_room_is_fetched_once_a_blank_makes_some() {
    use super::wire::{Listing, Summary};
    use crate::bench::{Bench, Station, set};

    let bench = Bench::among(4, crate::Limits::tiny(), Default::default());
    let mut station = Station::new(&bench, 0);
    let (mut store, mut following) =
        (load(&mut station.disk, PIECE as u64), follow::Following::new(4));
    let [stale, blank, live] =
        [(0, 1, PIECE), (0, 2, 0), (1, 3, PIECE)].map(|(number, serial, len)| {
            record(&bank(0), name(0, number), serial, vec![7; len]).remove(0)
        });
    let spot = live.head.spot();
    let summary =
        Summary { buckets: vec![(spot.bucket, Digest([1; 32]))], next: None, position: 0 };
    let listing = Listing {
        buckets: vec![(spot.bucket, vec![((spot.id, 0), (live.head.version, 1))])],
        next: None,
    };
    let answers = [
        (Request::Summary(Bucket::default()), codec::encode(&summary)),
        (
            Request::Listing(Spot { bucket: spot.bucket, ..Default::default() }, spot.bucket),
            codec::encode(&listing),
        ),
        (Request::Pieces(spot, spot), codec::encode(&Batch { pieces: vec![live], next: None })),
    ];
    for (first, is_held) in [(stale, false), (blank, true)] {
        assert!(store.put(&mut station.disk, &first));
        station.now += std::time::Duration::from_secs(60);
        station.bare_turn(&bench, |cx| following.advance(cx, &mut store, &signers()));
        for (request, answer) in answers.clone() {
            assert!(following.followed().is_empty());
            station.hear_on(1, request, answer);
            station.bare_turn(&bench, |cx| following.advance(cx, &mut store, &signers()));
        }
        assert_eq!((following.followed(), store.held(spot).is_some()), (set([1]), is_held));
    }
}

#[test]
fn a_new_record_is_above_a_floor_that_has_yet_to_come_back() {
    let bench = crate::bench::Bench::among(4, crate::Limits::tiny(), Default::default());
    let mut station = crate::bench::Station::new(&bench, 0);
    let (mut store, mut own) = (
        load(&mut station.disk, 1 << 20),
        own::RecordMaker::load(&mut station.disk, serve::Lanes::new(0)),
    );
    own.serials = (0, u64::MAX);
    // The lost disk's clock was ahead.
    let (floor, at) = (Name { bucket: Bucket::ORDERS, kind: piece::FLOOR, ..name(0, 0) }, 1 << 47);
    assert!(store.put(&mut station.disk, &record(&bank(0), name(0, 0), at + 1, vec![1])[0]));
    let Name { bucket, kind, .. } = name(0, 1);
    station.bare_turn(&bench, |cx| {
        own.write(cx, &mut store, (bucket, kind, Digest::default()), "new".into())
    });
    assert!(store.put(&mut station.disk, &record(&bank(0), floor, at, Vec::new())[0]));
    assert_eq!(read(&store, &mut station.disk, name(0, 1)).unwrap(), "new");
}

#[test]
fn a_leavers_key_replaces_and_displaces_nothing() {
    let disk = &mut MemoryDisk::default();
    let (mut store, input) = (load(disk, 32 * PIECE as u64), Digest([3; 32]));
    let of =
        |kind, serial, len| record(&bank(1), Name { kind, ..name(1, 0) }, serial, vec![7; len]);
    assert!(store.put(disk, &of(Kind::Opening(input), 1, 1)[0]));
    let mut taken = |(kind, serial, len)| {
        let pieces = of(kind, serial, len).into_iter();
        pieces.filter(|it| store.takes_from_leaver(&it.head) && store.put(disk, it)).count()
    };
    let last = Kind::LastCells(input);
    let offers = [
        (Kind::Opening(input), 2, 0),
        (Kind::Cells(input), 2, 1),
        (Kind::LastCells(Digest([4; 32])), 2, 1),
        (last, 2, 0),
        (last, 2, 3 * PIECE),
        (last, 3, 1),
    ];
    assert_eq!(offers.map(&mut taken), [0, 0, 0, 0, 2, 0]);
    assert_eq!(store.usage(name(1, 0).bank).fullest(), 1);
}

#[test]
fn a_leavers_record_counts_only_if_its_maker_knew_the_books_salt() {
    use crate::archive::{OPENINGS, Opening};

    let (input, mut disks) = (Digest([3; 32]), [(); 2].map(|()| MemoryDisk::default()));
    let label = crate::Label { book: input, pads: input };
    let posting =
        crate::BookPosting { revision: Default::default(), version: 1, header: input, label };
    let stamps = [0, 1].map(|at| {
        let opening = Opening { posting, salt: Digest([at as u8; 32]), pad_seed: input };
        OPENINGS.put(&mut disks[at], &input, &opening);
        parting::stamp(&mut disks[at], input, b"true").unwrap()
    });
    let (name, disk) = (Name { kind: Kind::LastCells(input), ..name(0, 0) }, &mut disks[0]);
    let is_read = |(serial, stamp, body): (u64, Digest, &'static str)| {
        let piece = Piece::cut(&bank(0), (name, serial, stamp), body.into(), PIECE).remove(0);
        assert!(load(disk, 1 << 20).put(disk, &piece));
        let entropy = tidewater_base::Entropy::new([1; 32]);
        let records = Records::load(disk, &bank(0), &crate::Limits::tiny(), &entropy);
        assert!(!records.has_other_key(&piece.head));
        records.read(disk, name.id()).is_some()
    };
    let cases = [(1, stamps[1], "true"), (2, stamps[0], "true"), (3, stamps[0], "false")];
    assert_eq!(cases.map(is_read), [false, true, false]);
}

#[test]
fn a_record_stays_whole_while_it_is_signed_again() {
    let disk = &mut MemoryDisk::default();
    let (body, cap) = (vec![7; 3 * PIECE], 3 * PIECE as u64);
    let [old, new] = [1, 2].map(|serial| record(&bank(0), name(0, 0), serial, body.clone()));
    assert!(old.iter().all(|piece| load(disk, cap).put(disk, piece)));
    for piece in &new {
        assert!(load(disk, cap).put(disk, piece));
        assert_eq!(read(&load(disk, cap), disk, name(0, 0)).unwrap(), body);
    }
    assert!(!old.iter().any(|piece| load(disk, cap).put(disk, piece)));
}

#[test]
fn empty_records_take_the_room_of_books_only_beyond_a_cap_of_their_own() {
    let blanks =
        |count| (0..count).fold(usage::Usage::under(1 << 30), |it, _| it.with(Kind::Rows, 0));
    assert_eq!([1 << 16, (1 << 16) + 1].map(|count| blanks(count).fullest()), [0, 16 << 10]);
    assert!(!blanks(2 << 16).may_become(blanks((2 << 16) + 1)));
}

#[test]
fn sealed_results_take_no_room_from_books() {
    let disk = &mut MemoryDisk::default();
    let mut store = load(disk, PIECE as u64);
    let mut put = |kind| {
        store.put(disk, &record(&bank(0), Name { kind, ..name(0, 0) }, 1, vec![0; PIECE])[0])
    };
    let kinds = [Kind::Result(0), Kind::Result(1), Kind::Opening(Digest::default()), Kind::Rows];
    assert_eq!(kinds.map(&mut put), [true, false, true, false]);
}

#[test]
fn a_crash_before_the_removals_leaves_no_piece_of_the_old_version() {
    let [old, new] = [(1, 3 * PIECE), (2, PIECE)]
        .map(|(serial, len)| record(&bank(0), name(0, 0), serial, vec![serial as u8; len]));
    let [mut disk, mut after] = [&old, &new].map(|pieces| {
        let mut disk = MemoryDisk::default();
        let mut store = load(&mut disk, 1 << 20);
        assert!(pieces.iter().all(|piece| store.put(&mut disk, piece)));
        disk
    });
    for key in after.keys("") {
        disk.put(&key, after.get(&key).unwrap());
    }
    let store = load(&mut disk, 1 << 20);
    assert_eq!(read(&store, &mut disk, name(0, 0)).unwrap(), vec![2; PIECE]);
    assert_eq!(disk.keys(""), after.keys(""));
}

#[test]
fn a_damaged_piece_is_lacking_again() {
    let disk = &mut MemoryDisk::default();
    let mut store = load(disk, 1 << 20);
    let piece = record(&bank(1), name(1, 0), 1, vec![1]).remove(0);
    let spot = piece.head.spot();
    assert!(
        store.put(disk, &piece) && store.read(disk, spot).is_some() && !store.drop_damaged(disk)
    );
    disk.remove_prefix("archive/record-piece");
    assert!(store.read(disk, spot).is_none());
    assert!(store.drop_damaged(disk) && store.lacks(spot, piece.head.version));
    assert!(store.put(disk, &piece) && store.read(disk, spot).is_some());
}

#[test]
fn amounts_read_back_and_their_length_shows_only_their_bound() {
    for bound in [0, 127, 128, 9_000_000_000_000_000, i128::MAX] {
        let len = |values: [i128; 3]| {
            let amounts = Amounts::new(values.into(), bound);
            assert_eq!(amounts.values(), values);
            codec::encode(&amounts).len()
        };
        assert_eq!(len([0; 3]), len([bound, -bound, bound / 2]));
    }
    let rows = |row: [Option<i128>; 2]| {
        let place = crate::archive::Place { roster: Digest::default(), sequence: 0 };
        let content = Content::of_rows(place, &vec![row.into()]);
        assert!(matches!(&content, Content::Rows(_, rows) if content::own_rows(rows) == [row]));
        codec::encode(&content).len()
    };
    assert_eq!(rows([None, Some(0)]), rows([Some(i128::MIN), Some(7)]));
}

#[test]
fn a_liar_that_lists_a_piece_again_and_again_does_not_keep_it_from_an_honest_peer() {
    use super::wire::{Listing, Summary};
    use crate::bench::{Bench, Station, set};

    let (liar, honest) = (0, 1);
    let bench = Bench::among(4, crate::Limits::tiny(), Default::default());
    let mut station = Station::new(&bench, 3);
    let mut store = load(&mut station.disk, 1 << 20);
    let mut following = follow::Following::new(4);
    let mut turn = |station: &mut Station| {
        station.bare_turn(&bench, |cx| following.advance(cx, &mut store, &signers()));
    };
    let piece = record(&bank(2), name(2, 0), 1, vec![7]).remove(0);
    let spot = piece.head.spot();
    let first = Spot { bucket: spot.bucket, ..Default::default() };
    let (from, fetch) = (Request::Listing(first, spot.bucket), Request::Pieces(spot, spot));
    let batch = |pieces| codec::encode(&Batch { pieces, next: None });
    let listing = |is_endless: bool| {
        let buckets = vec![(spot.bucket, vec![((spot.id, spot.index), (piece.head.version, 1))])];
        codec::encode(&Listing { buckets, next: is_endless.then_some(first) })
    };
    turn(&mut station);
    for peer in [liar, honest] {
        let summary =
            Summary { buckets: vec![(spot.bucket, Digest([1; 32]))], next: None, position: 0 };
        station.hear_on(peer, Request::Summary(Bucket::default()), codec::encode(&summary));
        turn(&mut station);
        station.hear_on(peer, from, listing(peer == liar));
        turn(&mut station);
    }
    assert_eq!(station.asks(fetch), set([liar]));

    station.hear_on(liar, fetch, batch(Vec::new()));
    turn(&mut station);
    station.hear_on(liar, from, listing(true));
    turn(&mut station);
    let wait = station.bare_turn(&bench, |cx| cx.wait(crate::context::waits::Wait::Source));
    station.now += wait;
    turn(&mut station);
    assert_eq!(station.asks(fetch), set([honest]));
    station.hear_on(honest, fetch, batch(vec![piece]));
    turn(&mut station);
    assert_eq!(following.compared(), set([honest]));
}

/// The first result of the test roster, with a reader's part.
fn copied() -> Copied {
    let members = Identity::for_tests(4, 0);
    fn attest<S: Statement>(members: &[Identity], said: S) -> Attested<S> {
        let signed = members.iter().map(|it| (it.me, it.sign(said.digest()))).collect();
        Attested::new(&members[0].roster, said, signed)
    }
    let [terms, outcome, part] = ["the terms", "the outcome", "the part"].map(Bytes::from);
    let verdict = crate::Verdict {
        session: "monday".into(),
        proposal: Digest::of_bytes(crate::Proposal::DOMAIN, &terms),
        sequence: 0,
        previous: members[0].roster.id(),
        inputs: vec![None; 4],
        outcome: Digest::of_bytes(crate::Verdict::OUTCOME_DOMAIN, &outcome),
    };
    let parts = vec![crate::NamedPart::of(tidewater_base::PublicKey([1; 32]), &part)];
    let annex = attest(&members, crate::Annexed { verdict: verdict.digest(), parts });
    let certificate = attest(&members, verdict);
    Copied { certificate, documents: Some((terms, outcome)), annex: Some((annex, vec![part])) }
}

#[test]
fn only_its_openers_read_a_copy_and_no_change_to_it_passes() {
    let [first, second, stranger] = [0, 1, 2].map(|party| bank(party).secrets);
    let seed = tidewater_base::Entropy::new([1; 32]).seed("test", &());
    let sealed = copied().seal([first.exchange_key(), second.exchange_key()], seed);
    let (plain, roster) = (codec::encode(&copied()), bank(0).roster);
    let open =
        |sealed: &[u8], key: &Secrets| Copied::open(sealed, [key]).map(|it| codec::encode(&it));
    assert!([&first, &second].iter().all(|key| open(&sealed, key) == Some(plain.clone())));
    assert!(open(&sealed, &stranger).is_none() && !sealed.windows(6).any(|it| it == b"monday"));
    let edited =
        |bytes: &[u8], at: usize| [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat();
    for at in 0..sealed.len() {
        assert!(open(&edited(&sealed, at), &first).is_none_or(|it| it == plain), "byte {at}");
    }
    // Its maker can put anything in.
    assert!(copied().is_sound(&roster));
    for at in 0..plain.len() {
        let forged = codec::decode::<Copied>(&edited(&plain, at));
        assert!(forged.is_none_or(|it| !it.is_sound(&roster)), "byte {at}");
    }
}

#[test]
fn a_bank_keeps_no_other_banks_copy_of_a_result_that_it_has_discarded() {
    let disk = &mut MemoryDisk::default();
    let mut store = load(disk, 1 << 20);
    let [before, restarted, after] = [1, 2, 3].map(|party| {
        let name = Name { kind: Kind::Copy(0), ..name(party, 0) };
        record(&bank(party), name, 1, vec![7; PIECE]).remove(0)
    });
    assert!(store.put(disk, &before) && store.put(disk, &restarted));
    assert!(read_whole(disk, &before.head).is_some());
    let place = crate::archive::Place { roster: bank(0).roster.id(), sequence: 0 };
    crate::archive::EXPIRED.put(disk, &place, &());
    store.follow_discard(disk, before.head.name);
    assert!(read_whole(disk, &before.head).is_none());
    let mut store = load(disk, 1 << 20);
    assert!(store.put(disk, &after));
    for Piece { head, .. } in [before, restarted, after] {
        assert!(read_whole(disk, &head).is_none() && store.read(disk, head.spot()).is_none());
        assert!(!store.drop_damaged(disk) && !store.lacks(head.spot(), head.version));
    }
}

#[test]
fn a_long_record_stays_whole_until_all_of_its_next_version_has_come() {
    let disk = &mut MemoryDisk::default();
    let mut store = load(disk, 1 << 20);
    let version = |serial| record(&bank(0), name(0, 0), serial, vec![serial as u8; 3 * PIECE]);
    let mut receive = |pieces: &[Piece]| {
        for piece in pieces {
            assert!(store.is_news(&piece.head));
            store.receive(disk, piece, PIECE);
            assert!(!store.is_news(&piece.head));
        }
        (read(&store, disk, name(0, 0)).map(|whole| whole[0]), disk.keys("record-arriving").len())
    };
    assert_eq!(receive(&version(1)), (Some(1), 0));
    assert_eq!(receive(&version(3)[1..]), (Some(1), 2));
    // A whole version does not wait behind a later one that is torn.
    assert_eq!(receive(&version(2)), (Some(2), 2));
    assert_eq!(receive(&version(4)[..2]), (Some(2), 4));
    assert_eq!(receive(&version(4)[2..]), (Some(4), 0));

    assert_eq!(receive(&version(5)[..1]), (Some(4), 1));
    let restarted = load(disk, 1 << 20);
    assert!(restarted.is_news(&version(5)[0].head) && disk.keys("record-arriving").is_empty());
}

#[test]
fn pieces_that_wait_for_the_rest_of_their_version_stay_within_the_cap() {
    let disk = &mut MemoryDisk::default();
    let mut store = load(disk, 20 * PIECE as u64);
    for serial in 1..100 {
        let name = name(0, serial % 2);
        let pieces = record(&bank(0), name, serial, vec![serial as u8; 2 * PIECE]);
        let sent = if serial <= 2 { &pieces[..] } else { &pieces[..1] };
        sent.iter().for_each(|piece| drop(store.receive(disk, piece, PIECE)));
        assert!(disk.keys("record-arriving").len() < 20);
    }
}

#[test]
fn a_restored_bank_takes_its_whole_record_after_part_of_a_later_version() {
    let disk = &mut MemoryDisk::default();
    let mut store = load(disk, 1 << 20);
    let [old, torn] = [1, 2].map(|at| record(&bank(0), name(0, 0), at, vec![at as u8; 3 * PIECE]));
    for piece in torn[..1].iter().chain(&old) {
        assert!(store.is_news(&piece.head));
        store.receive(disk, piece, PIECE);
    }
    assert_eq!(read(&store, disk, name(0, 0)).unwrap(), vec![1; 3 * PIECE]);
}
