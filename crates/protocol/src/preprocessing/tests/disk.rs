//! Stock of the real sizes, beside members that ack only where they are seeded, and dealers that seed them only if
//! they must.

use super::*;
use crate::{
    Checkpoint, Cutoff, Limits, Proposal, Rejected, Terms, Vote,
    bench::Station,
    context::storage::{SECRET, Shelf},
    ledger::Session,
    online,
    preprocessing::{Reserve, stock::Stockroom},
};
use tidewater_algebra::{
    Pattern,
    ring::{Demand, Item, Modulus},
};
use tidewater_base::PartySet;
use tidewater_program::{
    Job, Plan,
    library::{ClearingText, Disclosure, Floor, clearing},
};

const TRIPLE: Item = Item::Products { modulus: Modulus::F61, pattern: Pattern::TRIPLE };
const SQUARE: Item = Item::Products { modulus: Modulus::F61, pattern: Pattern::SQUARE };

/// One session with the real limits.
fn night(parties: usize, terms: impl FnOnce(Terms) -> Terms) -> Bench {
    let mut bench = Bench::among(parties, Limits::default(), Demand::default());
    let terms = terms(bench.session().terms.clone());
    bench.ledger = crate::Ledger::new(bench.committee);
    bench.approve_terms(0..parties, &terms);
    bench
}

impl Bench {
    fn live(&mut self) -> &mut Session {
        self.ledger.sessions.values_mut().next().unwrap()
    }

    /// Commits these motions, which must all count.
    fn all(&mut self, motions: impl IntoIterator<Item = (Party, impl Into<crate::Motion>)>) {
        let id = self.session().id;
        let votes = motions.into_iter().map(|(author, it)| (author, Vote::In(id, it.into())));
        assert_eq!(self.commit(votes), []);
    }

    fn hold_all(&mut self) {
        let all = self.committee.all();
        self.live().blobs.values_mut().for_each(|blob| blob.holders = all);
        self.commit([]);
    }

    /// Makes the oldest lot that is being dealt, and says whether there was one.
    fn make_lot_without(&mut self, unhelpful: PartySet) -> bool {
        let Some(lot) = self.session().lots_in_flight().next() else { return false };
        let (id, committee, all) = (lot.id, self.committee, self.committee.all());
        let deal = |dealer| {
            let due = lot.seeded_by(dealer);
            let for_quorum = (unhelpful - due).iter().skip(committee.t());
            let seeded = due.iter().chain(for_quorum).chain((all - unhelpful - due).iter());
            (dealer, deal(id, seeded.take(committee.t() + 1).collect()))
        };
        self.all(Vec::from_iter(all.iter().map(deal)));
        let mut dispersals = Vec::new();
        for id in self.lot(id).dealings.clone().into_values() {
            let dealing = self.live().avss.dealings.get_mut(&id).unwrap();
            dealing.acks = (all - unhelpful) | dealing.seeded;
            let roots =
                Vec::from_iter((all - dealing.acks).iter().map(|it| (it, Digest::default())));
            let motion = (!roots.is_empty()).then_some(avss::Motion::Disperse(id, roots));
            dispersals.extend(motion.map(|motion| (dealing.dealer, motion)));
        }
        self.all(dispersals);
        self.hold_all();
        let root = Root { digest: Digest::default(), len: self.length(id, Stage::Product) as u64 };
        let proof = Motion::Proof(id, vec![0; self.length(id, Stage::Check)].into());
        let kings = self.lot(id).live_kings();
        self.all(
            kings.iter().flat_map(|it| [(it, Motion::Product(id, root)), (it, proof.clone())]),
        );
        self.hold_all();
        self.all((0..=committee.t()).map(|it| (it, Motion::Grade(id, kings, Dropped::default()))));
        true
    }

    /// The party acks all that is dispersed for it.
    fn catch_up(&mut self, party: Party) {
        let late = self.session().avss.dealings.values();
        let late = late.filter(|dealing| dealing.dispersed.contains_key(&party));
        let acks = Vec::from_iter(late.map(|dealing| (party, avss::Motion::Ack(dealing.id))));
        assert!(!acks.is_empty(), "the ledger waits for nothing that an honest party can do");
        acks.chunks(100).for_each(|acks| self.all(acks.to_vec()));
    }

    #[track_caller]
    fn assert_within_reserve(&self) {
        let (session, committee) = (self.session(), self.committee);
        let lots = session.preprocessing.lots.values();
        let making = lots.map(|lot| lot.disk_until_finished(committee)).max().unwrap_or(0);
        let count = session.stock_disk(committee) + making;
        let reserve = Reserve::of(committee, &self.limits, &session.terms).run().bytes;
        assert!(count <= reserve, "{} MiB of {}", count >> 20, reserve >> 20);
    }

    /// Uses these items in one stretch, and makes lots only while that waits for them. Says whether it was cramped.
    fn evaluate(&mut self, stretch: &Demand, liars: PartySet, slow: Party) -> bool {
        let attempt = &self.session().online.attempt;
        let (id, index, quorum) = (attempt.id, attempt.checkpoints.len(), self.committee.quorum());
        let mut used = attempt.checkpoints.last().map(|it| it.used.clone()).unwrap_or_default();
        used.add_all(stretch, 1);
        let mut was_cramped = false;
        while used.iter().any(|(item, count)| self.session().online.attempt.stock.get(item) < count)
        {
            if self.session().is_beyond_window(self.committee, &self.limits, &used) {
                self.cast(0..quorum, online::Motion::Need(id, used.clone()));
            }
            was_cramped |= self.session().preprocessing.is_cramped;
            if !self.make_lot_without(liars | set([slow])) {
                self.catch_up(slow);
            }
            self.assert_within_reserve();
        }
        let opened = Root { digest: Digest::default(), len: 0 };
        let checkpoint = Checkpoint { step: index as u64 + 1, used, opened };
        self.cast(0..quorum, online::Motion::Checkpoint(id, index, checkpoint));
        self.assert_within_reserve();
        was_cramped
    }
}

fn deal(lot: LotId, seeded: PartySet) -> avss::Motion {
    let (purpose, [header, label]) = (Purpose::Lot { lot, nonce: [0; 16] }, [Digest::default(); 2]);
    avss::Motion::Deal { purpose, seeded, header, label, revision: Default::default() }
}

fn triples(count: u64) -> Demand {
    [(TRIPLE, count)].into_iter().collect()
}

#[test]
fn a_dealer_must_seed_the_parties_that_have_not_acked_its_earlier_lots() {
    let mut bench = night(7, |terms| Terms { demand: triples(100_000_000), ..terms });
    bench.make_lot_without(set([5, 6]));
    let newest = bench.session().lots_in_flight().last().unwrap().id;
    assert_eq!(bench.cast([0], deal(newest, set([0, 1, 6]))), Some(Rejected::Malformed));
    assert_eq!(bench.cast([0], deal(newest, set([0, 5, 6]))), None);
}

/// The slow party's blobs are older than one liar's, so that liar is not seeded until the ledger waits.
#[test]
fn liars_beside_a_slow_party_take_no_warm_stock_beyond_its_reserve() {
    let demand = triples(400_000_000);
    let mut bench = night(7, |terms| Terms { demand: demand.clone(), ..terms });
    assert!(bench.evaluate(&demand, set([5, 6]), 4));
}

/// Every lot has a few squares, of which most are used only at the end.
#[test]
fn nor_a_cold_one_whose_lots_all_have_a_slow_kind() {
    let stretch = Demand::from_iter([(TRIPLE, 5_000_000), (SQUARE, 1000)]);
    let demand = Demand::from_iter([(TRIPLE, 60 * 5_000_000), (SQUARE, 100_000_000)]);
    let mut bench = night(7, |terms| Terms { demand, cold: true, ..terms });
    (0..60).for_each(|_| _ = bench.evaluate(&stretch, set([5, 6]), 4));
    assert!(bench.session().preprocessing.lots.values().any(Lot::is_stripped));
}

/// A session with no room for lots uses only its margin.
#[test]
fn a_cramped_session_gets_each_kind_that_a_step_needs_and_keeps_the_least_replay() {
    let demand = Demand::from_iter([(TRIPLE, 100_000_000), (SQUARE, 100_000_000)]);
    let mut bench = night(7, |terms| Terms { demand, cold: true, ..terms });
    while bench.make_lot_without(set([5, 6])) {}
    bench.live().preprocessing.room.for_lots = 0;
    for item in [TRIPLE, SQUARE] {
        let stretch = Demand::from_iter([(item, 5_000_000)]);
        assert!((0..8).filter(|_| bench.evaluate(&stretch, set([5, 6]), 4)).count() > 0);
    }
    let attempt = &bench.session().online.attempt;
    let replayed = attempt.checkpoints[15].used.bytes() - attempt.beyond_replay().bytes();
    let least = bench.limits.least_replayed(bench.limits.window_mib);
    assert!((least..bench.limits.replayed_bytes / 2).contains(&replayed), "{replayed}");
}

#[test]
fn only_an_attempt_after_three_that_stalled_replays_more_than_the_reserve_holds() {
    let replayed = |number| {
        let terms = |terms| Terms { demand: triples(300_000_000), cold: true, ..terms };
        let mut bench = night(4, terms);
        bench.live().online.attempt.number = number;
        let (id, mut used) = (bench.session().online.attempt.id, 0);
        for index in 0..40 {
            used += 5_000_000;
            while bench.stock() < used {
                bench.cast(0..3, online::Motion::Need(id, triples(used)));
                assert!(bench.make_lot_without(set([])));
            }
            let opened = Root { digest: Digest::default(), len: 0 };
            let checkpoint = Checkpoint { step: index as u64 + 1, used: triples(used), opened };
            bench.cast(0..3, online::Motion::Checkpoint(id, index, checkpoint));
            if number < 3 {
                bench.assert_within_reserve();
            }
        }
        40 - bench.session().online.attempt.dropped
    };
    let kept = [0, 2, 3].map(replayed);
    assert!(kept[0] < kept[1] && kept[1] < 40 && kept[2] == 40, "{kept:?}");
}

#[test]
fn a_burnt_lot_keeps_no_blobs() {
    let mut bench = night(7, |terms| Terms { demand: triples(100_000_000), ..terms });
    let lot = bench.post_dealings(0..7);
    for (dealer, id) in bench.lot(lot).dealings.clone() {
        bench.cast(0..6, avss::Motion::Ack(id));
        bench.cast([dealer], avss::Motion::Disperse(id, vec![(6, Digest::default())]));
    }
    bench.hold_all();
    assert_eq!(bench.session().blobs.len(), 7);
    bench.cast(0..7, Motion::Foul(lot));
    assert!(bench.lot(lot).is_burnt() && bench.session().blobs.is_empty());
}

/// Its first acks were lost in a restart, and it no longer has the Δ that it would check.
#[test]
fn a_party_that_has_finished_a_lot_acks_what_is_still_dispersed_for_it() {
    let mut bench = night(7, |terms| Terms { demand: triples(100_000_000), ..terms });
    bench.make_lot_without(set([6]));
    let lot = bench.session().online.attempt.tape[0].lot;
    let mut station = Station::new(&bench, 6);
    let mut acks = |is_finished: bool| {
        station.turn(&bench, |cx, session| {
            if is_finished {
                Shelf::open(cx.disk, SECRET, session.id, "shelved").put(
                    cx.disk,
                    lot,
                    [].to_vec().into(),
                );
            }
            Stockroom::open(cx.disk, session.id).tidy(cx, session);
            cx.io.votes.len()
        })
    };
    assert_eq!([acks(false), acks(true)], [0, 7]);
}

fn plan(source: &str, cold: bool) -> Plan {
    let job = Job { source: source.into(), ..Job::default() }.into();
    let proposal = Proposal { name: "night".into(), job, cutoff: Cutoff::Manual, cold };
    Limits::default().compile(&proposal, 4).unwrap()
}

#[test]
fn a_cold_sessions_reserve_grows_with_its_window_and_not_with_its_program() {
    let source = |repeats, window| {
        format!(
            "input x: field\naxis lane = 100000\nlet a = sum(x, bank) + index(lane)\n\
             repeat {repeats} {{ a = a * a }}\noutput o: field = sum(a)\nwindow {window}\n"
        )
    };
    let mib = |repeats, window, cold| plan(&source(repeats, window), cold).footprint().disk >> 20;
    let (usual, longer, wider) = (mib(4000, 352, true), mib(8000, 352, true), mib(4000, 704, true));
    assert!(longer < usual + 8 && wider > usual + 176, "{usual}, {longer} and {wider}");
    assert!(2 * usual < mib(4000, 352, false));
    assert!(plan(&source(4000, 352), false).explain().contains("GB if cold"));
}

/// Its lots then open as they would with no count at all.
#[test]
fn a_credit_register_among_a_hundred_is_never_cramped_beside_five_members_that_ack_late() {
    let (level, cells, groups) = (Disclosure::Groups, 4_000_000, 1_000_000);
    let labels = |count: usize| (0..count).map(|label| label.to_string()).collect();
    let group_of = (0..cells).map(|cell| (cell / 4) as u32).collect();
    let job = clearing(level, labels(cells), labels(groups), group_of, vec![1 << 28; cells]);
    let text =
        ClearingText { floor: Floor::Above(100_000_000), ..ClearingText::fitting(level, &job) };
    let job = Job { source: text.source_for(&job), ..job }.into();
    let proposal = Proposal { name: "night".into(), job, cutoff: Cutoff::Manual, cold: false };
    let plan = Limits::default().compile(&proposal, 100).unwrap();
    let (demand, screened, disk) =
        (plan.cost().demand, plan.stock_on_call(), plan.disk_needs(true));
    let window_mib = plan.window_mib();
    let mut bench =
        night(100, |terms| Terms { cold: true, window_mib, demand, screened, disk, ..terms });
    let mut lots = 0;
    while bench.make_lot_without(set(95..100)) {
        lots += 1;
        assert!(!bench.session().preprocessing.is_cramped, "after {lots} lots");
    }
    assert!(bench.session().is_stocked());
}
