//! The rules of kept nights among seven parties, of which two may lie.

use super::{Keeps, KeptNight, KeptTerms, Motion, ReadTerms, store};
use crate::{
    Cutoff, Ledger, LotId, MAX_READS, Purpose, Rejected, SessionId, Terms, Vote, annex, avss,
    bench::{Bench, set},
    decisions::{Decision, Subject, Value},
    filers::Motion::{Cut, Folded},
    ledger::Session,
    preprocessing::Motion::{Confess, Foul},
    session::Motion::{Done, Seal},
};
use tidewater_algebra::ring::{Extent, Modulus};
use tidewater_base::{Digest, Identity, MemoryDisk, Party, Revision};
use tidewater_program::DiskNeeds;
use tidewater_sharing::blob::Root;

const ROOT: Root = Root { digest: Digest([1; 32]), len: 80 };

fn keeps(seconds: u64) -> KeptTerms {
    let columns = vec![Extent { modulus: Modulus::ring(4), len: 10 }];
    let keeps = Some(Keeps { seconds, columns, description: Digest::default() });
    KeptTerms { keeps, ..KeptTerms::default() }
}

fn query(night: &str, earlier: Option<u32>) -> KeptTerms {
    let reads = vec![ReadTerms { night: ReadTerms::tag(night, Some(Digest::default())), earlier }];
    KeptTerms { keeps: None, reads, is_query: true }
}

mod gate;

impl Bench {
    fn terms_with(&self, name: &str, kept: KeptTerms) -> Terms {
        Terms { name: name.into(), kept: kept.into(), ..self.session().terms.clone() }
    }

    /// Has all approve a session, and says whether it has opened.
    fn open_with(&mut self, name: &str, kept: KeptTerms) -> bool {
        self.approve_terms(0..7, &self.terms_with(name, kept));
        self.ledger.names.contains(name)
    }

    fn cast_to(
        &mut self,
        id: SessionId,
        by: impl IntoIterator<Item = Party>,
        motion: impl Into<crate::Motion>,
    ) -> Option<Rejected> {
        let vote = Vote::In(id, motion.into());
        self.commit(by.into_iter().map(|author| (author, vote.clone()))).first().copied()
    }

    fn deal_masks(&mut self, id: SessionId, lot: LotId) {
        let (header, label, revision) = Default::default();
        let (purpose, seeded) = (Purpose::Lot { lot, nonce: [0; 16] }, set(0..3));
        assert_eq!(
            self.cast_to(id, 0..5, avss::Motion::Deal { purpose, seeded, header, label, revision }),
            None
        );
        let lot = self.ledger.any_session(id).unwrap().preprocessing.lots[&lot].clone();
        lot.dealings.values().for_each(|it| _ = self.cast_to(id, 0..7, avss::Motion::Ack(*it)));
    }

    /// Runs a night to its end. Two of its voters' clocks are far off, and the others are near 1,000.
    fn keep(&mut self, name: &str, seconds: u64) {
        assert!(self.open_with(name, keeps(seconds)));
        let session = self.ledger.session_named(name).unwrap();
        let (id, attempt) = (session.id, session.online.attempt.clone());
        self.deal_masks(id, attempt.annex.mask.unwrap());
        self.file(name, 0..5);
        self.cast_in(name, 0..5, Seal(Cutoff::Manual));
        for (party, time) in [u64::MAX, u64::MAX, 998, 1000, 999].into_iter().enumerate() {
            let contents = annex::Contents { parts: Vec::new(), kept: Some(ROOT) };
            self.cast_in(name, party..party + 1, annex::Motion::Saved(attempt.id, contents, time));
        }
        self.cast_in(name, 0..5, Done);
    }

    fn keeping_one() -> Self {
        let mut bench = Self::open(0);
        bench.keep("a", 60);
        bench
    }

    fn night(&self, name: &str) -> &KeptNight {
        self.ledger.kept.named(name).unwrap()
    }

    fn keeper(&self, name: &str) -> &Session {
        &self.ledger.keepers[name].session
    }

    fn lose(&mut self, name: &str, party: Party) -> Option<Rejected> {
        self.cast_to(
            self.keeper(name).id,
            [party],
            Motion::Lost(self.night(name).base.unwrap().lot),
        )
    }

    /// Takes a night's fold as far as its cut, and returns the vote that ends it.
    fn cut_fold(&mut self, name: &str) -> crate::filers::Motion {
        let (id, lot) = (self.keeper(name).id, self.keeper(name).filers.spare.unwrap());
        self.deal_masks(id, lot);
        self.cast_to(id, 0..5, Cut(lot));
        Folded { lot, root: ROOT }
    }

    fn refold(&mut self, name: &str) {
        let folded = self.cut_fold(name);
        assert_eq!(self.cast_to(self.keeper(name).id, 0..5, folded), None);
    }

    fn forget(&mut self, name: &str, banks: impl IntoIterator<Item = Party>) -> Option<Rejected> {
        self.decide(
            banks,
            Subject::Forget(name.into()),
            Decision::start(Revision::FIRST, Value::Nothing),
        )
    }

    fn kept(&self) -> Vec<&str> {
        self.ledger.keepers.keys().map(|name| &**name).collect()
    }
}

#[test]
fn liars_clocks_do_not_lengthen_the_life_of_a_manual_night() {
    let bench = Bench::keeping_one();
    assert_eq!(bench.night("a").until, Some(1060));
    assert_eq!(bench.night("a").counted, [true, true, true, true, true, false, false]);
}

#[test]
fn no_vote_burns_a_kept_nights_masks_or_ends_its_keeper() {
    let mut bench = Bench::keeping_one();
    let (id, lot) = (bench.keeper("a").id, bench.night("a").base.unwrap().lot);
    for motion in [Foul(lot).into(), Confess(lot, [0; 32]).into(), crate::Motion::from(Done)] {
        assert_eq!(bench.cast_to(id, 0..7, motion), Some(Rejected::WrongPhase));
    }
}

#[test]
fn decisions_and_clocks_together_make_the_quorum_that_forgets() {
    let mut bench = Bench::keeping_one();
    bench.forget("a", 0..3);
    bench.decide([0], Subject::Forget("a".into()), Decision::end(Revision::FIRST));
    bench.cast_to(bench.keeper("a").id, 2..5, Motion::Expired(true));
    assert_eq!(bench.kept(), ["a"]);
    bench.forget("a", [6]);
    assert!(bench.ledger.kept.nights.is_empty() && bench.kept().is_empty());
    let subject = Subject::Forget("a".into());
    assert!(bench.ledger.decisions.rows().all(|(_, row)| row.get(&subject).is_none()));
}

#[test]
fn one_loss_has_all_nights_folded_in_turn_and_is_rationed() {
    let mut bench = Bench::keeping_one();
    bench.keep("b", 60);
    for _ in 0..2 {
        assert_eq!([bench.lose("b", 6), bench.lose("a", 5)], [None, Some(Rejected::Repeated)]);
        assert!(bench.keeper("b").filers.spare.is_none());
        let old = bench.night("b").base;
        ["a", "b"].into_iter().for_each(|name| bench.refold(name));
        assert!(bench.night("b").base > old && bench.keeper("b").preprocessing.lots.len() == 1);
    }
    assert_eq!([bench.lose("a", 6), bench.lose("a", 5)], [Some(Rejected::Rationed), None]);
}

#[test]
fn a_holders_word_counts_for_one_base_and_can_be_taken_back() {
    let mut bench = Bench::keeping_one();
    let (id, lot) = (bench.keeper("a").id, bench.night("a").base.unwrap().lot);
    bench.cast_to(id, 0..7, Motion::Holds(lot, true));
    bench.cast_to(id, [6], Motion::Holds(lot, false));
    assert_eq!(bench.ledger.keepers["a"].holders, set(0..6));
    bench.lose("a", 6);
    bench.refold("a");
    assert_eq!(bench.cast_to(id, [0], Motion::Holds(lot, true)), Some(Rejected::NoLot));
    assert!(bench.ledger.keepers["a"].holders.is_empty());
}

#[test]
fn a_fold_that_is_stuck_holds_up_no_other_night() {
    let mut bench = Bench::keeping_one();
    bench.lose("a", 6);
    bench.cut_fold("a");
    bench.keep("b", 60);
    bench.lose("b", 6);
    bench.refold("b");
}

#[test]
fn a_query_seals_without_books_and_a_fold_then_taints_its_attempt() {
    let mut bench = Bench::keeping_one();
    bench.open_with("q", query("a", Some(0)));
    let session = |bench: &Bench| bench.ledger.session_named("q").unwrap().clone();
    for is_sealed in [false, true] {
        bench.cast_in("q", 0..4 + usize::from(is_sealed), Seal(Cutoff::Manual));
        bench.lose("a", 6);
        bench.refold("a");
        assert_eq!(session(&bench).reading.bases != [bench.night("a").base], is_sealed);
        assert_eq!(session(&bench).online.attempt.tainted, is_sealed);
    }
    let attempt = session(&bench).online.attempt;
    bench.cast_in("q", 0..5, crate::online::Motion::Stalled(attempt.id, attempt.moves));
    assert_eq!(session(&bench).reading.bases, [bench.night("a").base]);
}

#[test]
fn a_night_takes_so_many_reads_and_a_series_then_finds_it_missing() {
    let mut bench = Bench::keeping_one();
    for count in 0..=MAX_READS as u32 {
        let name = format!("q{count}");
        assert_eq!(bench.open_with(&name, query("a", Some(count))), count < MAX_READS as u32);
        bench.cancel(&name, 0..7);
    }
    assert!(bench.open_with("series", query("a", None)));
    assert_eq!(bench.ledger.session_named("series").unwrap().reading.bases, [None]);
}

#[test]
fn a_query_that_opened_before_its_night_never_reads_it() {
    let mut bench = Bench::open(0);
    assert!(bench.open_with("q", query("a", Some(0))));
    bench.keep("a", 60);
    bench.cast_in("q", 0..5, Seal(Cutoff::Manual));
    assert_eq!(bench.ledger.bases_in_use().count(), 0);
}

#[test]
fn the_first_to_expire_makes_way_for_a_further_night_but_not_for_a_query() {
    let mut bench = Bench::open(0);
    for (name, seconds) in [("a", 50), ("b", 20), ("c", 30), ("d", 40), ("e", 10)] {
        bench.keep(name, seconds);
    }
    assert_eq!(bench.kept(), ["a", "c", "d", "e"]);
    let each = bench.night("a").keeps.charge();
    bench.commit((0..7).map(|party| (party, Vote::Offer(10 * each))));
    assert_eq!(bench.ledger.budget.used, 4 * each);
    for (name, kept, size) in
        [("query", query("a", None), 7), ("vast", keeps(9), 10), ("f", keeps(9), 7)]
    {
        let disk = DiskNeeds { full: size * each, ..DiskNeeds::default() };
        bench.approve_terms(0..7, &Terms { disk, ..bench.terms_with(name, kept) });
        assert_eq!(bench.ledger.names.contains(name), name == "f");
        assert_eq!(bench.kept().len() == 4, name != "f");
    }
    assert_eq!(bench.kept(), ["a", "d"]);
}

#[test]
fn nights_that_are_kept_later_leave_an_open_one_its_disk_and_a_dip_erases_none() {
    let mut bench = Bench::keeping_one();
    let each = bench.night("a").keeps.charge();
    let offer =
        |bench: &mut Bench, bytes| bench.commit((0..7).map(|party| (party, Vote::Offer(bytes))));
    offer(&mut bench, 10 * each);
    let disk = DiskNeeds { full: 8 * each, ..DiskNeeds::default() };
    bench.approve_terms(0..7, &Terms { disk, ..bench.terms_with("main", KeptTerms::default()) });
    bench.keep("b", 70);
    bench.keep("c", 80);
    let (committee, main) =
        (bench.members[0].committee(), bench.ledger.session_named("main").unwrap());
    assert!(bench.ledger.has_disk_for_book(committee, main));
    offer(&mut bench, 8 * each);
    assert_eq!(bench.kept(), ["b", "c"]);
}

#[test]
fn a_parked_night_takes_the_disk_of_kept_ones_only_once_a_quorum_has_submitted() {
    let mut bench = Bench::keeping_one();
    let each = bench.night("a").keeps.charge();
    bench.commit((0..7).map(|party| (party, Vote::Offer(10 * each))));
    let disk = DiskNeeds { full: 9 * each, ..DiskNeeds::default() };
    bench.approve_terms(0..7, &Terms { disk, ..bench.terms_with("late", KeptTerms::default()) });
    let submit = |bench: &mut Bench, banks| {
        let filed = Decision::start(Revision::FIRST, Value::Nothing);
        assert_eq!(bench.decide(banks, Subject::Book("late".into()), filed), None);
    };
    submit(&mut bench, 0..4);
    bench.file("late", 0..4);
    bench.cast_in("late", 0..5, Seal(Cutoff::Manual));
    bench.keep("b", 70);
    bench.keep("c", 80);
    assert!(bench.ledger.session_named("late").unwrap().is_parked());
    assert_eq!(bench.kept(), ["a", "b", "c"]);
    submit(&mut bench, 4..5);
    assert_eq!(bench.kept(), ["c"]);
    bench.file("late", 4..5);
    assert!(bench.ledger.session_named("late").unwrap().is_sealed());
}

#[test]
fn an_old_ledger_spares_the_shares_of_a_night_that_a_switch_dropped_and_that_opened_again() {
    let mut later = Bench::keeping_one().ledger;
    later.kept.named_mut("a").roster = Digest([7; 32]);
    let night = later.kept.named("a").unwrap();
    let (disk, base) = (&mut MemoryDisk::default(), night.base.unwrap());
    store::note(disk, night, 0);
    store::save_shares(disk, night, base.lot, &[]);
    let mut is_spared_by = |ledger: &Ledger| {
        store::sweep(disk, ledger, 0);
        store::has_shares(disk, "a", base)
    };
    for first_terms in [keeps(60), KeptTerms::default()] {
        let mut restored = Bench::open(0);
        assert!(restored.open_with("a", first_terms) && is_spared_by(&restored.ledger));
        restored.choose_successor();
        assert!(is_spared_by(&restored.ledger) && is_spared_by(&later));
    }
    // To a ledger that has kept another night of that name, they are a stranger's.
    assert!(!is_spared_by(&Bench::keeping_one().ledger));
}

#[test]
fn a_closed_epoch_keeps_its_nights_as_they_are_and_only_the_same_members_get_them() {
    let mut bench = Bench::keeping_one();
    bench.forget("a", 0..2);
    bench.lose("a", 6);
    let (id, folded) = (bench.keeper("a").id, bench.cut_fold("a"));
    bench.open_with("dropped", query("a", Some(0)));
    bench.open_with("unkept", keeps(60));
    bench.choose_successor();
    let lasting = bench.ledger.lasting().unwrap();
    bench.cast_to(id, 0..7, folded);
    bench.cast_to(id, 0..7, Motion::Expired(true));
    let holds = Motion::Holds(bench.night("a").base.unwrap().lot, true);
    assert_eq!(bench.cast_to(id, 0..7, holds), None);
    assert_eq!(bench.ledger.lasting().unwrap().encode(), lasting.encode());

    let others = Identity::for_tests(8, 1);
    let ledger = Ledger::starting_from(&others[0].roster, lasting.clone());
    assert!(ledger.kept.nights.is_empty());
    bench.ledger = Ledger::starting_from(&bench.members[0].roster, lasting);
    bench.commit([]);
    assert!(bench.ledger.kept.nights.len() == 1 && bench.night("a").reads.is_empty());
    assert_eq!((bench.night("a").readable(), bench.ledger.keepers["a"].forgets), (None, set(0..2)));
    bench.refold("a");
    assert_eq!(bench.night("a").readable().map(|base| base.epoch), Some(1));
}
