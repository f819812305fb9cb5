use super::{
    Batch, Motion,
    opener::{Opener, Subscription},
};
use crate::{
    AttemptId, Checkpoint, Limits, Rejected, Topic,
    bench::{Bench, Station, set},
    context::{serving::Serve, waits::Wait},
};
use std::time::Duration;
use tidewater_algebra::Pattern;
use tidewater_algebra::ring::{self, Column, Demand, Draws, Item, Modulus};
use tidewater_base::{Digest, Party, PartySet};
use tidewater_sharing::{
    blob::Root,
    opening::{Hop, Opening},
};

fn checkpoint(bench: &Bench, index: usize, step: u64) -> Motion {
    let opened = Root { digest: Digest::default(), len: 1 };
    let checkpoint = Checkpoint { step, used: Default::default(), opened };
    Motion::Checkpoint(bench.session().online.attempt.id, index, checkpoint)
}

fn reach(bench: &mut Bench, count: usize) {
    for index in bench.session().online.attempt.checkpoints.len()..count {
        assert_eq!(bench.cast(0..5, checkpoint(bench, index, 1)), None);
    }
}

fn cold_bench() -> Bench {
    let mut bench = Bench::open(0);
    bench.ledger.sessions.values_mut().for_each(|session| session.terms.cold = true);
    bench
}

#[test]
fn checkpoints_become_stable_in_order_and_by_a_quorum_of_equal_votes() {
    let mut bench = Bench::open(0);
    bench.cast(0..5, checkpoint(&bench, 1, 2));
    bench.cast(0..2, checkpoint(&bench, 0, 9));
    bench.cast(2..6, checkpoint(&bench, 0, 1));
    assert_eq!(bench.cast([0], checkpoint(&bench, 0, 1)), Some(Rejected::WrongPhase));
    assert_eq!(bench.cast([0], checkpoint(&bench, 1000, 1)), Some(Rejected::WrongPhase));
    assert!(bench.session().online.attempt.checkpoints.is_empty());

    bench.cast([6], checkpoint(&bench, 0, 1));
    let session = bench.session();
    assert_eq!(Vec::from_iter(session.online.attempt.checkpoints.iter().map(|at| at.step)), [1, 2]);
    assert_eq!(session.blobs[&session.online.attempt.checkpoint_blobs().start].holders, set(2..7));
}

#[test]
fn only_a_cold_session_drops_checkpoints_and_only_then_can_a_party_be_left_behind() {
    for (mut bench, dropped) in [(Bench::open(0), 0), (cold_bench(), 3)] {
        let kept = bench.limits.replayed_checkpoints;
        let behind = Motion::LeftBehind(bench.session().online.attempt.id);
        reach(&mut bench, kept);
        assert_eq!(bench.cast([6], behind.clone()), Some(Rejected::WrongPhase));
        reach(&mut bench, kept + 3);
        bench.cast([6], behind);
        let session = bench.session();
        assert_eq!(session.blobs.len(), kept + 3 - dropped);
        assert_eq!(
            (session.online.attempt.dropped, session.online.attempt.tainted),
            (dropped, dropped > 0)
        );
    }
}

#[test]
fn a_cold_session_keeps_fewer_checkpoints_if_each_uses_much_stock() {
    let mut bench = Bench::cold(1 << 20);
    let attempt = bench.session().online.attempt.id;
    let (item, _) = bench.session().terms.demand.iter().next().unwrap();
    let stretch = bench.limits.replayed_bytes.div_ceil(3 * item.bytes());
    for index in 0..8 {
        let used = [(item, stretch * (index as u64 + 1))].into_iter().collect();
        let opened = Root { digest: Digest::default(), len: 1 };
        let checkpoint = Checkpoint { step: index as u64 + 1, used, opened };
        bench.cast(0..5, Motion::Checkpoint(attempt, index, checkpoint));
    }
    let attempt = &bench.session().online.attempt;
    assert_eq!((attempt.checkpoints.len(), attempt.dropped), (8, 5));
}

#[test]
fn each_new_attempt_of_a_cold_session_keeps_four_times_as_many() {
    let mut bench = cold_bench();
    let kept = bench.limits.replayed_checkpoints;
    reach(&mut bench, kept + 1);
    let attempt = bench.session().online.attempt.clone();
    bench.cast([6], Motion::LeftBehind(attempt.id));
    bench.cast(2..7, Motion::Stalled(attempt.id, attempt.moves));
    reach(&mut bench, 4 * kept + 1);
    assert_eq!(
        (bench.session().online.attempt.number, bench.session().online.attempt.dropped),
        (1, 1)
    );
}

/// Each could be as long as a vote, and every snapshot would carry them all.
#[test]
fn votes_that_name_stock_which_the_session_has_no_use_for_are_not_kept() {
    let mut bench = Bench::open(10);
    let attempt = bench.session().online.attempt.id;
    let needed = bench.session().terms.demand.clone();
    let other: Demand = [(Item::Random(Modulus::F61), 1)].into_iter().collect();
    for (used, fate) in [(other, Some(Rejected::Malformed)), (needed, None)] {
        assert_eq!(bench.cast([6], Motion::Need(attempt, used.clone())), fate);
        let opened = Root { digest: Digest::default(), len: 1 };
        let checkpoint = Checkpoint { step: 1, used, opened };
        assert_eq!(bench.cast([6], Motion::Checkpoint(attempt, 0, checkpoint)), fate);
    }
}

/// A sealed cold session whose `most` triples are all behind screens, and a vote for some of them.
fn screened_bench(most: u64) -> (Bench, impl Fn(u64) -> Motion) {
    let mut bench = Bench::cold(0);
    let item = Item::Products { modulus: Modulus::F61, pattern: Pattern::TRIPLE };
    let triples = move |count| Demand::from_iter([(item, count)]);
    for session in bench.ledger.sessions.values_mut() {
        (session.terms.demand, session.terms.screened) = (triples(most), triples(most));
    }
    let attempt = bench.session().online.attempt.id;
    let want = move |count| Motion::Want(attempt, triples(count));
    assert_eq!(bench.cast([0], want(1)), Some(Rejected::WrongPhase));
    bench.file("night", 0..7);
    bench.cast(0..5, crate::session::Motion::Seal(crate::Cutoff::Manual));
    assert!(bench.session().is_sealed());
    (bench, want)
}

#[test]
fn screened_stock_is_made_only_on_an_honest_word_and_never_taken_back() {
    let (mut bench, want) = screened_bench(1000);
    let wanted =
        |bench: &Bench| bench.session().wanted().iter().map(|(_, count)| count).sum::<u64>();
    // Parties 5 and 6 lie.
    assert_eq!(bench.cast(5..7, want(1001)), Some(Rejected::Malformed));
    assert_eq!(bench.cast(5..7, want(1000)), None);
    assert_eq!((wanted(&bench), bench.session().lots_in_flight().count()), (0, 0));
    assert!(bench.session().is_stocked());

    bench.cast([0], want(10));
    assert_eq!((wanted(&bench), bench.session().lots_in_flight().count()), (10, 1));
    bench.cast(5..7, want(1));
    assert_eq!(wanted(&bench), 10);
    bench.cast([1], want(30));
    assert_eq!(wanted(&bench), 30);
}

/// Party 0 of 31 opens a batch in two hops, and the test plays the others.
struct Stage {
    bench: Bench,
    station: Station,
    batch: Batch,
    opener: Opener,
    peers: Vec<Opening>,
}

impl Stage {
    fn with_liars(liars: PartySet) -> Self {
        Self::of(Batch::Step(AttemptId(0), 9, 0), liars)
    }

    fn of(batch: Batch, liars: PartySet) -> Self {
        let bench = Bench::among(31, Limits::tiny(), Default::default());
        let committee = bench.committee;
        let mut draws = Draws::new([1; 32]);
        let secrets = Column::from_i128s(Modulus::F61, &Vec::from_iter(0..400_000));
        let mut shares = ring::share(secrets.view(), committee.n, committee.t(), &mut draws);
        liars.iter().for_each(|liar| shares[liar] = secrets.clone());
        let seed = tidewater_base::Entropy::new([2; 32]).seed("test", &());
        let opening = |(party, own): (Party, &Column)| {
            Opening::new(committee, party, vec![own.clone()], seed, bench.limits.direct_bytes)
        };
        let peers = shares.iter().enumerate().map(opening).collect();
        let mut station = Station::new(&bench, 0);
        let opener = station.turn(&bench, |cx, _| {
            let mut opener = Opener::new(cx, batch, secrets.as_bytes().len());
            opener.start(cx, vec![shares[0].clone()]);
            opener
        });
        let mut stage = Self { bench, station, batch, opener, peers };
        stage.turn();
        stage
    }

    /// The second turn sends the requests that the first decided on.
    fn turn(&mut self) {
        for _ in 0..2 {
            self.station.turn(&self.bench, |cx, session| self.opener.advance(cx, session));
        }
    }

    fn lose_patience(&mut self) {
        let wait = self.station.turn(&self.bench, |cx, _| cx.wait(Wait::MissingRows));
        self.station.now += wait;
        self.turn();
    }

    fn first_hop(&self, data: bool) -> Topic {
        Topic::Opening { batch: self.batch, hop: Hop::First, data }
    }

    fn asked(&self, data: bool) -> PartySet {
        self.station.awaits(self.first_hop(data))
    }

    fn hear(&mut self, parties: PartySet, data: bool) {
        for party in parties.iter() {
            let message = self.peers[party].message(Hop::First, 0, data).unwrap();
            self.station.hear(party, self.first_hop(data), message);
        }
        self.turn();
    }

    fn has_decoded(&mut self) -> bool {
        matches!(
            self.opener.serve(Subscription { asker: 1, hop: Hop::Second, data: true }),
            Serve::Now(_)
        )
    }
}

#[test]
fn t_peers_and_a_few_spares_are_asked_for_rows_and_the_rest_for_digests() {
    let mut stage = Stage::with_liars(PartySet::default());
    let rows = stage.asked(true);
    let digests = stage.asked(false);
    assert!((11..=14).contains(&rows.len()), "{rows:?}");
    assert_eq!(digests, set(1..31) - rows);
    stage.hear(rows.iter().take(10).collect(), true);
    stage.hear(digests.iter().take(9).collect(), false);
    assert!(!stage.has_decoded());
    stage.hear(digests.iter().skip(9).take(1).collect(), false);
    assert!(stage.has_decoded());
}

#[test]
fn a_first_step_needs_no_second_request_although_seven_of_its_senders_die() {
    let mut stage = Stage::of(Batch::Step(AttemptId(0), 0, 0), PartySet::default());
    let (rows, digests) = (stage.asked(true), stage.asked(false));
    assert_eq!((rows.len(), digests), (17, set(1..31) - rows));
    stage.hear(rows.iter().take(10).collect(), true);
    stage.hear(digests.iter().take(9).collect(), false);
    assert!(!stage.has_decoded());
    stage.hear(digests.iter().skip(9).take(1).collect(), false);
    assert!(stage.has_decoded());
}

#[test]
fn overdue_rows_are_asked_of_peers_that_have_answered() {
    let mut stage = Stage::with_liars(PartySet::default());
    let rows = stage.asked(true);
    let digests = stage.asked(false);
    stage.hear(rows.iter().take(8).collect(), true);
    stage.hear(digests, false);
    assert!((stage.asked(true) & digests).is_empty(), "digests outrun rows in any hop");
    stage.lose_patience();
    let more = stage.asked(true) & digests;
    assert!((2..=6).contains(&more.len()), "{more:?}");
    stage.hear(more, true);
    assert!(stage.has_decoded());
}

#[test]
fn wrong_rows_are_outvoted_and_their_senders_accused() {
    let liars = set(1..=10);
    let mut stage = Stage::with_liars(liars);
    let rows = stage.asked(true);
    stage.hear(rows, true);
    stage.hear(stage.asked(false), false);
    stage.lose_patience();
    stage.hear(stage.asked(true), true);
    assert!(stage.has_decoded() && !(rows & liars).is_empty());
    assert_eq!(stage.station.accused(), liars);
}

/// Or liars could teach a party, hop by hop, to wait ever longer for them.
#[test]
fn only_rows_that_are_mostly_slow_lengthen_the_wait_for_rows() {
    let known = Duration::from_secs(2);
    for (prompt, grows) in [(3, true), (8, false)] {
        let mut stage = Stage::of(Batch::FoldTotal(crate::LotId(0)), PartySet::default());
        stage.station.io.reputation.data_wait = known;
        stage.hear(stage.asked(true).iter().take(prompt).collect(), true);
        stage.hear(stage.asked(false), false);
        stage.station.now += 2 * known;
        stage.hear(stage.asked(true), true);
        assert!(stage.has_decoded());
        assert_eq!(stage.station.io.reputation.data_wait > known, grows);
    }
}
