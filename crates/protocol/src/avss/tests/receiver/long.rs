//! Receiving and judging long books.

use super::*;
use crate::{avss::Whole, context::storage::SECRET};
use bytes::Bytes;
use tidewater_sharing::dealing::Shape;

impl Rig {
    /// The same with books of over ten pieces, of which it asks a peer for four at once.
    fn long() -> Self {
        let mut rig = Self::new();
        rig.bench.ledger.sessions.values_mut().next().unwrap().piece_bytes = Some(16);
        rig.bench.limits.tuning.pieces_in_flight = 0;
        rig.restart();
        rig
    }

    fn restart(&mut self) {
        let disk = std::mem::take(&mut self.station.disk);
        self.station = Station::new(&self.bench, ME);
        self.station.disk = disk;
        self.holdings = Holdings::open(&mut self.station.disk, self.bench.session().id);
        (self.receiver, self.judge) = Default::default();
        self.run(0);
    }

    fn shape(&self, input: &Input) -> Shape {
        self.bench.session().shape(input.dealer, input.purpose)
    }

    fn list(&self, input: &Input, owner: Party) -> Bytes {
        self.shape(input).list_of(self.bench.committee, &input.deltas[&owner])
    }

    fn pieces(&self, input: &Input, owner: Party) -> Vec<Bytes> {
        let pieces = self.shape(input).pieces(self.bench.committee);
        pieces.iter().map(|piece| input.deltas[&owner].slice(piece.bytes())).collect()
    }

    /// Gives it a book's header and list, and has the log name the book.
    fn begin(&mut self, input: &Input) -> DealingId {
        self.station.hear(input.dealer, Topic::Header(SLOT), input.encoded());
        self.station.hear(input.dealer, Topic::Delta(SLOT), self.list(input, ME));
        let id = input.post(&mut self.bench, []);
        self.run(0);
        id
    }

    /// The numbers of the pieces that it awaits.
    fn awaited(&self, whole: Whole) -> Vec<u32> {
        (0..100)
            .filter(|index| !self.station.awaits(Topic::Piece(whole, *index)).is_empty())
            .collect()
    }

    /// Serves it pieces for as long as it asks for them, and returns its votes.
    fn feed(&mut self, peer: Party, whole: Whole, pieces: &[Bytes]) -> Vec<Motion> {
        let mut votes = Vec::new();
        while let Some(&index) = self.awaited(whole).first() {
            self.station.hear(peer, Topic::Piece(whole, index), pieces[index as usize].clone());
            votes.extend(self.run(0));
        }
        votes
    }

    fn saved_pieces(&mut self, usage: &str) -> usize {
        let keys = SECRET.keys(&mut self.station.disk);
        keys.iter().filter(|((_, shelf), _)| shelf.starts_with(&format!("pieces-{usage}"))).count()
    }
}

#[test]
fn pieces_are_asked_for_a_few_at_a_time_and_a_restart_asks_only_for_the_missing_ones() {
    let mut rig = Rig::long();
    let input = Input::honest(&rig.bench, 2);
    let (id, pieces) = (rig.begin(&input), rig.pieces(&input, ME));
    let whole = Whole::Delta(id);
    assert!(pieces.len() > 10);
    assert_eq!(rig.awaited(whole), [0, 1, 2, 3]);
    for index in [0, 2] {
        rig.station.hear(2, Topic::Piece(whole, index), pieces[index as usize].clone());
    }
    assert!(rig.run(0).is_empty());
    assert_eq!(rig.awaited(whole), [1, 3, 4, 5]);

    rig.restart();
    rig.station.hear(2, Topic::Delta(SLOT), rig.list(&input, ME));
    assert!(rig.run(0).is_empty());
    assert_eq!(rig.awaited(whole), [1, 3, 4, 5]);
    assert!(matches!(rig.feed(2, whole, &pieces)[..], [Motion::Ack(acked)] if acked == id));
    rig.restart();
    let held = rig.station.turn(&rig.bench, |cx, session| {
        rig.holdings.held(&mut cx.view(), session, &session.avss.dealings[&id])
    });
    assert_eq!(held.unwrap().1, input.deltas[&ME]);
}

#[test]
fn saved_pieces_of_a_bad_delta_never_pass_for_a_checked_one() {
    let mut rig = Rig::long();
    for dealer in [3, 4] {
        let input = Input::honest(&rig.bench, dealer);
        let id = rig.begin(&input);
        rig.feed(dealer, Whole::Delta(id), &rig.pieces(&input, ME));
    }
    let cheat = Input::draft(&rig.bench, 2, 1, Some(ME));
    let (id, pieces) = (rig.begin(&cheat), rig.pieces(&cheat, ME));
    // It dies after its last piece, and before a turn has room for the check.
    let room = std::mem::take(&mut rig.bench.limits.tuning.checked_bytes);
    assert!(rig.feed(2, Whole::Delta(id), &pieces).is_empty());
    assert_eq!(rig.saved_pieces("own"), 3 * pieces.len());
    rig.bench.limits.tuning.checked_bytes = room;
    rig.restart();
    assert!(matches!(rig.run(1)[..], [Motion::Complain(about, _)] if about == id));
    assert!(!rig.holdings.holds(id) && !rig.bench.session().avss.dealings[&id].acks.contains(ME));
    assert_eq!(
        ["own", "evidence"].map(|usage| rig.saved_pieces(usage)),
        [2 * pieces.len(), pieces.len()]
    );
}

#[test]
fn a_dealer_is_accused_of_a_piece_that_is_not_listed_but_not_of_an_empty_one() {
    for (answer, is_accused) in [(vec![0; 16], true), (Vec::new(), false)] {
        let mut rig = Rig::long();
        let id = rig.begin(&Input::honest(&rig.bench, 2));
        rig.station.hear(2, Topic::Piece(Whole::Delta(id), 0), answer);
        assert!(rig.run(0).is_empty() && rig.receiver.is_refused(id));
        assert_eq!(rig.station.accused().contains(2), is_accused);
        assert!(rig.awaited(Whole::Delta(id)).is_empty() && rig.saved_pieces("") == 0);
    }
}

#[test]
fn the_pieces_of_a_retracted_book_are_erased() {
    let mut rig = Rig::long();
    let input = Input::honest(&rig.bench, 2);
    let id = rig.begin(&input);
    rig.station.hear(2, Topic::Piece(Whole::Delta(id), 0), rig.pieces(&input, ME).remove(0));
    rig.run(0);
    rig.restart();
    assert_eq!(rig.saved_pieces("own"), 1);
    assert_eq!(rig.bench.cast([2], Motion::Retract(id)), None);
    rig.station.turn(&rig.bench, |cx, session| rig.holdings.tidy(cx, session));
    assert_eq!(rig.saved_pieces(""), 0);
}

/// After how many pieces, so many seconds apart, it asks for a repair. Its link needs 50 s for all books.
fn pieces_before_a_repair(gap: u64) -> Option<usize> {
    let mut rig = Rig::long();
    rig.station.links.uplink_mbit_s = Some(7.0 * 160.0 * 8e-6 / 50.0);
    let input = Input::honest(&rig.bench, 2);
    let (id, pieces) = (rig.begin(&input), rig.pieces(&input, ME));
    rig.bench.cast(0..6, Motion::Ack(id));
    let session = rig.bench.ledger.sessions.values_mut().next().unwrap();
    session.avss.dealings.get_mut(&id).unwrap().complete = true;
    let stock = Stockroom::open(&mut rig.station.disk, session.id);
    let mut recovery = Recovery::default();
    (0..pieces.len()).find(|&index| {
        for seconds in [0, gap] {
            rig.station.now += Duration::from_secs(seconds);
            rig.station.turn(&rig.bench, |cx, session| {
                rig.receiver.advance(cx, session, &mut rig.holdings, &mut rig.blobs);
                recovery.advance(cx, session, &rig.receiver, &mut rig.holdings, &stock);
            });
        }
        rig.station.hear(2, Topic::Piece(Whole::Delta(id), index as u32), pieces[index].clone());
        !rig.station.io.votes.is_empty()
    })
}

#[test]
fn a_repair_waits_while_pieces_come_but_not_for_a_trickle() {
    assert_eq!([10, 39, 41].map(pieces_before_a_repair), [None, Some(6), Some(0)]);
}

#[test]
fn no_repair_is_asked_for_shares_that_only_await_their_check() {
    let mut rig = Rig::long();
    rig.bench.limits.tuning.checked_bytes = 1;
    let inputs = [2, 3].map(|dealer| Input::honest(&rig.bench, dealer));
    let ids = inputs.each_ref().map(|input| rig.begin(input));
    let set_complete = |rig: &mut Rig, is_complete| {
        let session = rig.bench.ledger.sessions.values_mut().next().unwrap();
        session.avss.dealings.values_mut().for_each(|book| book.complete = is_complete);
    };
    set_complete(&mut rig, true);
    let stock = Stockroom::open(&mut rig.station.disk, rig.bench.session().id);
    let (mut recovery, mut chores) = (Recovery::default(), Vec::new());
    // A second passes with each round of pieces, and no check ends.
    for _ in 0..100 {
        for (input, id) in inputs.iter().zip(ids) {
            for index in rig.awaited(Whole::Delta(id)) {
                let piece = rig.pieces(input, ME).remove(index as usize);
                rig.station.hear(input.dealer, Topic::Piece(Whole::Delta(id), index), piece);
            }
        }
        rig.station.now += Duration::from_secs(1);
        rig.station.turn(&rig.bench, |cx, session| {
            rig.receiver.advance(cx, session, &mut rig.holdings, &mut rig.blobs);
            recovery.advance(cx, session, &rig.receiver, &mut rig.holdings, &stock);
            chores.append(&mut cx.io.chores);
        });
    }
    assert!(rig.station.io.votes.is_empty() && chores.len() == 1);
    chores.into_iter().for_each(crate::Chore::run);
    set_complete(&mut rig, false);
    assert!(
        matches!(rig.run(0)[..], [Motion::Ack(first), Motion::Ack(second)] if [first, second] == ids)
    );
}

#[test]
fn a_complainers_long_deltas_are_heard_one_at_a_time_and_then_erased() {
    let mut rig = Rig::long();
    rig.bench.limits.tuning.hearings_at_once = 8;
    let cheats = [2, 3].map(|dealer| Input::draft(&rig.bench, dealer, 1, Some(5)));
    let ids = cheats.each_ref().map(|cheat| rig.begin(cheat));
    for (cheat, id) in cheats.iter().zip(ids) {
        assert_eq!(rig.bench.cast([5], cheat.complaint(&rig.bench, id, 5)), None);
    }
    rig.run(0);
    assert_eq!(ids.map(|id| rig.station.awaits(Topic::Evidence(id))), [set([5]), set([])]);
    rig.station.hear(5, Topic::Evidence(ids[0]), rig.list(&cheats[0], 5));
    rig.run(0);
    let votes = rig.feed(5, Whole::Evidence(ids[0]), &rig.pieces(&cheats[0], 5));
    assert!(matches!(votes[..], [Motion::Judge { fault: crate::avss::Fault::Dealer, .. }]));
    assert_eq!(rig.saved_pieces("heard"), 0);

    rig.run(0);
    rig.station.hear(5, Topic::Evidence(ids[1]), rig.list(&cheats[1], 5));
    rig.run(0);
    rig.station.hear(
        5,
        Topic::Piece(Whole::Evidence(ids[1]), 0),
        rig.pieces(&cheats[1], 5).remove(0),
    );
    rig.run(0);
    assert_eq!(rig.saved_pieces("heard"), 1);
    rig.restart();
    assert_eq!(rig.saved_pieces("heard"), 0);
}

#[test]
fn the_long_deltas_of_only_two_complainers_are_downloaded_at_once() {
    let mut rig = Rig::long();
    let input = Input::honest(&rig.bench, 2);
    let id = rig.begin(&input);
    let complainers = [3, 5, 6];
    for party in complainers {
        assert_eq!(rig.bench.cast([party], input.complaint(&rig.bench, id, party)), None);
    }
    rig.run(0);
    for party in complainers {
        rig.station.hear(party, Topic::Evidence(id), rig.list(&input, party));
    }
    rig.run(0);
    let piece = |index| Topic::Piece(Whole::Evidence(id), index);
    assert_eq!(rig.station.awaits(piece(0)), set([3, 5]));
    // One stalls for ever, and the other is heard out.
    for (index, bytes) in (0..).zip(rig.pieces(&input, 5)) {
        rig.station.hear(5, piece(index), bytes);
        rig.run(0);
    }
    rig.run(0);
    assert_eq!(rig.station.awaits(piece(0)), set([3, 6]));
}

#[test]
fn an_exposure_passes_over_a_holder_whose_long_delta_is_bad_and_one_that_stalls_and_saves_nothing()
{
    let mut rig = Rig::long();
    // The cheat has given holder 3 bad shares, and this party none.
    let input = Input::draft(&rig.bench, 2, 1, Some(3));
    rig.station.hear(2, Topic::Header(SLOT), input.encoded());
    let id = input.post(&mut rig.bench, []);
    rig.run(0);
    let session = rig.bench.ledger.sessions.values_mut().next().unwrap();
    let dealing = session.avss.dealings.get_mut(&id).unwrap();
    (dealing.complete, dealing.upheld) = (true, true);
    let stock = Stockroom::open(&mut rig.station.disk, session.id);
    let mut recovery = Recovery::default();
    let mut turn = |rig: &mut Rig| {
        rig.station.turn(&rig.bench, |cx, session| {
            rig.receiver.advance(cx, session, &mut rig.holdings, &mut rig.blobs);
            recovery.advance(cx, session, &rig.receiver, &mut rig.holdings, &stock);
        })
    };
    turn(&mut rig);
    // Holder 0 is seeded. Holder 2 serves each piece only once, so it passes the check and then stalls.
    let mut served = std::collections::BTreeSet::new();
    for holder in [0, 3, 2, 4, 5] {
        assert!(!rig.holdings.holds(id));
        let reveal = Reveal::new(&rig.bench.members[holder], &rig.shape(&input), &input.header);
        let list = if holder == 0 { Bytes::new() } else { rig.list(&input, holder) };
        rig.station.hear(
            holder,
            Topic::Exposure(id),
            [&codec::encode(&reveal), &list[..]].concat(),
        );
        turn(&mut rig);
        for _ in 0..40 {
            for index in rig.awaited(Whole::Exposed(id)) {
                let topic = Topic::Piece(Whole::Exposed(id), index);
                for asked in rig.station.awaits(topic).iter() {
                    if served.insert((asked, index)) || asked != 2 {
                        let piece = rig.pieces(&input, asked).remove(index as usize);
                        rig.station.hear(asked, topic, piece);
                    }
                }
            }
            turn(&mut rig);
            assert!(rig.holdings.holds(id) || rig.saved_pieces("") == 0);
        }
    }
    let held = rig.station.turn(&rig.bench, |cx, session| {
        rig.holdings.held(&mut cx.view(), session, &session.avss.dealings[&id])
    });
    assert_eq!(held.unwrap().1, input.deltas[&ME]);
}

#[test]
fn while_its_own_book_goes_first_it_takes_up_only_books_that_wait_for_it_and_asks_for_no_repair() {
    let mut rig = Rig::long();
    rig.receiver.yields_to_own_book = true;
    let inputs = [2, 3, 4].map(|dealer| Input::honest(&rig.bench, dealer));
    let ids = inputs.each_ref().map(|input| rig.begin(input));
    for id in &ids[1..] {
        assert_eq!(rig.bench.cast(0..6, Motion::Ack(*id)), None);
    }
    let session = rig.bench.ledger.sessions.values_mut().next().unwrap();
    session.avss.dealings.get_mut(&ids[2]).unwrap().complete = true;
    let stock = Stockroom::open(&mut rig.station.disk, session.id);
    let mut recovery = Recovery::default();
    let mut fetched_after = |rig: &mut Rig, seconds| {
        for seconds in [seconds, 0] {
            rig.station.now += Duration::from_secs(seconds);
            rig.station.turn(&rig.bench, |cx, session| {
                rig.receiver.advance(cx, session, &mut rig.holdings, &mut rig.blobs);
                recovery.advance(cx, session, &rig.receiver, &mut rig.holdings, &stock);
            });
        }
        ids.map(|id| !rig.awaited(Whole::Delta(id)).is_empty())
    };
    assert_eq!([0, 100].map(|seconds| fetched_after(&mut rig, seconds)), [[false, true, false]; 2]);
    rig.receiver.yields_to_own_book = false;
    assert_eq!(fetched_after(&mut rig, 100), [true; 3]);
    assert!(rig.station.io.votes.is_empty());
}

#[test]
fn a_dispersed_delta_is_rebuilt_only_once_its_pieces_stop_coming() {
    let mut rig = Rig::long();
    let input = Input::honest(&rig.bench, 2);
    let (id, pieces) = (rig.begin(&input), rig.pieces(&input, ME));
    rig.bench.cast(0..6, Motion::Ack(id));
    input.disperse(&mut rig.bench, id, &[ME]);
    let blob = rig.bench.session().avss.dealings[&id].dispersed[&ME];
    assert_eq!(rig.bench.cast(0..5, Motion::Hold(id, set([ME]), blob)), None);
    let is_rebuilt_after = |rig: &mut Rig, seconds| {
        rig.station.now += Duration::from_secs(seconds);
        rig.run(0);
        !rig.station.awaits(crate::dispersal::Topic::Fragment(blob)).is_empty()
    };
    assert!(!is_rebuilt_after(&mut rig, 9));
    rig.station.hear(2, Topic::Piece(Whole::Delta(id), 0), pieces[0].clone());
    assert_eq!([0, 9, 1].map(|seconds| is_rebuilt_after(&mut rig, seconds)), [false, false, true]);
}
