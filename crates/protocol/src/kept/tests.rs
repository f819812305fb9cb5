//! The rules of kept nights among seven parties, of which two may lie.

use super::{Keeps, KeptNight, KeptTerms, Motion, ReadTerms, store};
use crate::{
    Cutoff, Ledger, LotId, MAX_READS, MAX_SESSIONS, Purpose, Rejected, SessionId, Terms, Vote,
    annex, avss,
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
    let [name, night] = [None, Some(Digest::default())].map(|it| ReadTerms::tag(night, it));
    let reads = vec![ReadTerms { night, name, earlier }];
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

    /// One kept night, and a budget for so many. It also gives the charge of each.
    fn with_room_for(nights: u64) -> (Self, u64) {
        let mut bench = Self::keeping_one();
        let each = bench.night("a").keeps.charge();
        bench.commit((0..7).map(|party| (party, Vote::Offer(nights * each))));
        (bench, each)
    }

    fn open_sized(&mut self, name: &str, cutoff: Cutoff, full: u64, kept: KeptTerms) -> bool {
        let disk = DiskNeeds { full, ..DiskNeeds::default() };
        self.approve_terms(0..7, &Terms { disk, cutoff, ..self.terms_with(name, kept) });
        self.ledger.names.contains(name)
    }

    /// Goes on to the next epoch, among the same members.
    fn switch(&mut self) {
        self.choose_successor();
        let carried = Vec::from_iter(
            self.ledger.names.carried().map(|(name, proposal)| (name.clone(), proposal)),
        );
        self.ledger =
            Ledger::starting_from(&self.members[0].roster, self.ledger.lasting().unwrap());
        self.commit([]);
        let now = self.ledger.names.carried().map(|(name, proposal)| (name.clone(), proposal));
        assert_eq!(Vec::from_iter(now), carried, "orders would move in between");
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
fn a_night_beyond_the_cap_runs_and_keeps_nothing() {
    let mut bench = Bench::open(0);
    ["a", "b", "c", "d"].into_iter().for_each(|name| bench.keep(name, 60));
    assert!(bench.open_with("e", keeps(60)));
    let session = bench.ledger.session_named("e").unwrap();
    assert!(!session.awaits_annex() && session.online.attempt.annex.mask.is_none());
    assert_eq!(bench.kept(), ["a", "b", "c", "d"]);
    assert_eq!(bench.ledger.kept.denied, ["e"]);
    bench.forget("a", 0..5);
    bench.keep("f", 60);
}

#[test]
fn a_night_that_kept_nothing_is_known_after_any_number_of_others() {
    let mut bench = Bench::open(0);
    ["a", "b", "c", "d"].into_iter().for_each(|name| bench.keep(name, 60));
    let names = Vec::from_iter((0..2 * crate::MAX_ENDED).map(|at| format!("night-{at}")));
    for name in &names {
        assert!(bench.open_with(name, keeps(60)));
        bench.cancel(name, 0..5);
    }
    assert!(bench.ledger.lasting_so_far().kept.denied.iter().rev().eq(&names));
}

#[test]
fn neither_a_larger_night_nor_a_falling_budget_erases_a_kept_one() {
    let (mut bench, each) = Bench::with_room_for(10);
    assert!(!bench.open_sized("vast", Cutoff::Manual, 10 * each, KeptTerms::default()));
    bench.commit((0..7).map(|party| (party, Vote::Offer(each / 2))));
    bench.commit((0..7).map(|party| (party, Vote::Offer(10 * each))));
    assert_eq!(bench.kept(), ["a"]);
    bench.forget("a", 0..5);
    assert!(bench.ledger.names.contains("vast"));
}

#[test]
fn a_night_keeps_only_if_that_leaves_the_disk_for_those_that_are_due_meanwhile() {
    let (mut bench, each) = Bench::with_room_for(10);
    assert!(bench.open_sized("main", Cutoff::At(5000), 9 * each, KeptTerms::default()));
    assert!(bench.open_sized("long", Cutoff::At(1000), 0, keeps(4000)));
    assert!(bench.open_sized("short", Cutoff::At(1000), 0, keeps(3999)));
    assert_eq!(bench.ledger.kept.denied, ["long"]);
    bench.cancel("short", 0..5);

    // The next night of its kind has yet to be approved.
    bench.submit("main", 0..5);
    bench.file("main", 0..5);
    bench.cast_in("main", 0..5, Seal(Cutoff::At(5000)));
    bench.cast_in("main", 0..5, Done);
    assert!(bench.open_with("later", keeps(60)));
    assert_eq!(bench.ledger.kept.denied, ["later", "long"]);
}

#[test]
fn a_night_that_nobody_filed_for_in_time_gives_up_its_room_to_keep() {
    let (mut bench, _) = Bench::with_room_for(2);
    assert!(bench.open_with("holiday", keeps(60)));
    bench.cast_in("holiday", 0..5, Seal(Cutoff::Manual));
    bench.keep("b", 60);
    assert_eq!(bench.kept(), ["a", "b"]);
    assert!(bench.ledger.session_named("holiday").unwrap().keeps().is_none());
}

#[test]
fn a_dropped_query_opens_again_on_its_own_read_and_a_lapsed_one_does_not() {
    let mut bench = Bench::keeping_one();
    let [evening, first, second] = [("evening", 0), ("first", 1), ("second", 1)]
        .map(|(name, count)| bench.terms_with(name, query("a", Some(count))));
    bench.approve_terms(0..7, &evening);
    bench.approve_terms(0..4, &first);
    bench.approve_terms(0..7, &second);
    bench.switch();
    let is_carried =
        |bench: &Bench| ["evening", "first", "second"].map(|it| bench.ledger.names.is_carried(it));
    assert_eq!(is_carried(&bench), [true, false, true]);
    [first, second, evening].iter().for_each(|terms| _ = bench.approve_terms(0..7, terms));
    assert!(bench.ledger.names.opened().eq(["evening", "second"]));
    assert_eq!((bench.night("a").reads.len(), is_carried(&bench)), (2, [false; 3]));
}

#[test]
fn a_dropped_night_keeps_its_readers_unless_it_is_cancelled_or_keeps_something_else() {
    for (seconds, is_read) in [(Some(60), true), (Some(61), false), (None, false)] {
        let mut bench = Bench::open(0);
        let reader = bench.terms_with("q", query("a", Some(0)));
        let again = seconds.map(|seconds| bench.terms_with("a", keeps(seconds)));
        assert!(bench.open_with("a", keeps(60)));
        bench.approve_terms(0..7, &reader);
        bench.switch();
        bench.approve_terms(0..7, &reader);
        match again {
            Some(terms) => _ = bench.approve_terms(0..7, &terms),
            None => _ = bench.cancel("a", 0..5),
        }
        assert_eq!(bench.ledger.has_reader("a"), is_read);
    }
}

#[test]
fn a_seal_waits_until_a_crossing_night_is_folded_or_forgotten_and_holds_up_no_other() {
    for is_folded in [true, false] {
        let mut bench = Bench::keeping_one();
        let reads = KeptTerms { is_query: false, ..query("a", None) };
        let readers =
            (0..MAX_SESSIONS).map(|at| bench.terms_with(&format!("r{at}"), reads.clone()));
        let all = Vec::from_iter(readers.chain([bench.terms_with("other", KeptTerms::default())]));
        bench.switch();
        for terms in &all {
            bench.approve_terms(0..7, terms);
            bench.file(&terms.name, 0..5);
            bench.cast_in(&terms.name, 0..5, Seal(Cutoff::Manual));
        }
        assert_eq!(bench.ledger.session_named("other").unwrap().sequence(), Some(0));
        match is_folded {
            true => bench.refold("a"),
            false => _ = bench.forget("a", 0..5),
        }
        assert!(bench.ledger.sessions.values().all(Session::is_sealed));
        assert_eq!(bench.ledger.bases_in_use().count(), usize::from(is_folded) * MAX_SESSIONS);
    }
}

#[test]
fn a_night_whose_books_are_closed_takes_no_extension() {
    let mut bench = Bench::keeping_one();
    let reads = KeptTerms { is_query: false, ..query("a", None) };
    let terms = Terms { cutoff: Cutoff::At(12), ..bench.terms_with("r", reads) };
    bench.switch();
    bench.approve_terms(0..7, &terms);
    bench.file("r", 0..5);
    bench.cast_in("r", 0..5, Seal(terms.cutoff));
    assert!(!bench.ledger.session_named("r").unwrap().is_sealed());
    let later = Decision::start(Revision::new(14).unwrap(), Value::Digest(terms.proposal));
    assert_eq!(
        bench.decide(0..1, Subject::Extension("r".into()), later),
        Some(Rejected::WrongPhase)
    );
}

#[test]
fn a_query_opens_neither_before_its_dropped_night_nor_on_another_description() {
    for description in [Digest::default(), Digest([2; 32])] {
        let mut bench = Bench::open(0);
        let mut night = bench.terms_with("a", keeps(60));
        let asked = bench.terms_with("q", query("a", Some(0)));
        [&night, &asked].into_iter().for_each(|terms| _ = bench.approve_terms(0..7, terms));
        bench.switch();
        // As after release 5, or among other members.
        bench.ledger.drop_night("a".into());
        bench.approve_terms(0..7, &asked);
        assert!(!bench.ledger.names.contains("q"));
        night.kept.keeps.as_mut().unwrap().description = description;
        bench.approve_terms(0..7, &night);
        assert_eq!(bench.ledger.names.contains("q"), description == Digest::default());
    }
}

#[test]
fn an_old_ledger_spares_the_shares_of_a_night_that_a_switch_dropped_and_that_opened_again() {
    let mut later = Bench::keeping_one().ledger;
    later.kept.named_mut("a").roster = Digest([7; 32]);
    let night = later.kept.named("a").unwrap();
    let (disk, base) = (&mut MemoryDisk::default(), night.base.unwrap());
    store::note(disk, night, 0, 0);
    store::save_shares(disk, night, base, &[]);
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
    assert!(bench.kept() == ["a"] && bench.night("unkept").base.is_none());
    assert_eq!(bench.night("a").reads.len(), 1);
    assert_eq!((bench.night("a").readable(), bench.ledger.keepers["a"].forgets), (None, set(0..2)));
    bench.refold("a");
    assert_eq!(bench.night("a").readable().map(|base| base.epoch), Some(1));
}

/// The disk holds one of the two. The reader's banks are the quicker.
#[test]
fn a_reader_leaves_the_disk_to_its_night_until_it_would_be_sealed_without_that() {
    use Cutoff::{At, Manual};
    let takes_books = |bench: &Bench| {
        let session = |name| bench.ledger.session_named(name).unwrap();
        ["a", "reader"].map(|name| bench.ledger.has_disk_for_book(bench.committee, session(name)))
    };
    for (night, reader) in [(At(10), Manual), (At(10), At(20)), (Manual, Manual), (Manual, At(20))]
    {
        let mut bench = Bench::open(0);
        bench.commit((0..7).map(|party| (party, Vote::Offer(3 << 40))));
        assert!(bench.open_sized("a", night, 2 << 40, keeps(60)));
        let reads = KeptTerms { is_query: false, ..query("a", None) };
        bench.open_sized("reader", reader, 2 << 40, reads);
        bench.cast_in("a", 0..5, Seal(night));
        bench.submit("reader", 0..7);
        bench.submit("a", 0..7);
        assert_eq!(takes_books(&bench), [true, false]);
        bench.cast_in("reader", 0..5, Seal(reader));
        assert_eq!(takes_books(&bench), [true, true], "a late night stops no reader");
        if night != Manual {
            let terms = Value::Digest(bench.ledger.session_named("a").unwrap().terms.proposal);
            let later = Decision::start(Revision::new(30).unwrap(), terms);
            assert_eq!(bench.decide(0..5, Subject::Extension("a".into()), later), None);
            assert_eq!(takes_books(&bench), [true, false]);
        }
    }
}

#[test]
fn a_parked_query_takes_a_quorums_pads_and_is_sealed() {
    let mut bench = Bench::keeping_one();
    for night in 0..MAX_SESSIONS {
        bench.approve_until(&format!("night-{night}"), Cutoff::At(10), 0..5);
    }
    let terms = bench.terms_with("q", query("a", Some(0)));
    bench.approve_terms(0..7, &Terms { shared: keeps(0).keeps.unwrap().columns, ..terms });
    bench.file("q", 0..5);
    assert!(bench.ledger.session_named("q").unwrap().is_parked());
    bench.cast_in("q", 0..5, Seal(Cutoff::Manual));
    assert!(bench.ledger.session_named("q").unwrap().is_running());
}

#[test]
fn a_night_keeps_only_if_one_of_those_that_are_open_can_still_take_its_books() {
    for (spare, denied) in [(0, &["second"][..]), (1, &[])] {
        let (mut bench, each) = Bench::with_room_for(4);
        let disk = DiskNeeds { empty: 1, full: 3, run: 2 * each - 3 - spare, ..Default::default() };
        for (name, kept) in [("first", KeptTerms::default()), ("second", keeps(60))] {
            let terms = Terms { disk, cutoff: Cutoff::At(10), ..bench.terms_with(name, kept) };
            bench.approve_terms(0..7, &terms);
        }
        assert!(bench.ledger.names.contains("second"));
        bench.submit("first", 0..5);
        let first = bench.ledger.session_named("first").unwrap();
        assert!(bench.ledger.has_disk_for_book(bench.committee, first));
        assert_eq!(bench.ledger.kept.denied, denied);
    }
}

#[test]
fn a_query_is_sealed_only_once_the_budget_holds_it() {
    let (mut bench, each) = Bench::with_room_for(10);
    assert!(bench.open_sized("other", Cutoff::Manual, 5 * each, KeptTerms::default()));
    let names = Vec::from_iter((0..MAX_SESSIONS).map(|number| format!("q{number}")));
    for name in &names {
        assert!(bench.open_sized(name, Cutoff::Manual, 5 * each, query("a", None)));
    }
    bench.submit("other", 0..5);
    bench.file("other", 0..5);
    names.iter().for_each(|name| bench.cast_in(name, 0..5, Seal(Cutoff::Manual)));
    let sealed = |bench: &Bench| bench.ledger.sessions.values().filter(|it| it.is_sealed()).count();
    assert_eq!(sealed(&bench), 0);
    assert!(bench.open_with("later", KeptTerms::default()), "they keep no night out");
    bench.cancel("other", 0..5);
    assert_eq!(sealed(&bench), 1);
}

#[test]
fn a_late_night_lapses_for_its_reader_only_once_that_is_due() {
    for is_query in [true, false] {
        let (mut bench, each) = Bench::with_room_for(10);
        assert!(bench.open_sized("late", Cutoff::At(10), each, keeps(60)));
        let reads = KeptTerms { is_query, ..query("late", None) };
        assert!(!bench.open_sized("reader", Cutoff::At(20), 8 * each + 1, reads));
        bench.cast_in("late", 0..5, Seal(Cutoff::At(10)));
        assert!(bench.ledger.names.contains("reader"));
        if !is_query {
            bench.submit("reader", 0..5);
        }
        assert_eq!(bench.ledger.names.ending("late"), None);
        bench.cast_in("reader", 0..5, Seal(Cutoff::At(20)));
        assert_eq!(bench.ledger.names.ending("late"), Some(crate::Ending::Lapsed));
        assert_eq!(bench.ledger.session_named("reader").unwrap().is_sealed(), is_query);
    }
}
