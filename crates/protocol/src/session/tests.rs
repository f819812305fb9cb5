//! The rules and the desk, on a [`Bench`] of seven parties: t is 2 and a quorum is 5.

use super::{Ending, Motion, Request};
use crate::{
    Command, Cutoff, MAX_SESSIONS, Purpose, Refusal, Rejected, Terms, Verdict, avss,
    bench::{Bench, SUCCESSOR, Station, set},
    context::{cx::Cx, serving::Serve},
    decisions::{Decision, Subject, Value},
    member::{desk::Desk, proposals::Proposals},
    results::Results,
};
use std::ops::Range;
use tidewater_base::{Digest, Disk, Party, Revision};

pub(super) fn open(bench: &mut Bench, name: &str, cutoff: Cutoff) {
    let terms = Terms { name: name.into(), cutoff, ..bench.session().terms.clone() };
    bench.approve_terms(0..5, &terms);
}

fn cast_in(bench: &mut Bench, name: &str, authors: Range<Party>, motion: impl Into<crate::Motion>) {
    let vote = crate::Vote::In(bench.ledger.session_named(name).unwrap().id, motion.into());
    assert_eq!(bench.commit(authors.map(|author| (author, vote.clone()))), []);
}

pub(crate) fn file(bench: &mut Bench, name: &str, banks: Range<Party>) {
    for bank in banks {
        let input = post(bench, name, bank);
        cast_in(bench, name, 0..7, avss::Motion::Ack(input));
    }
}

/// Has a bank post a book, which nobody acks yet.
pub(super) fn post(bench: &mut Bench, name: &str, bank: Party) -> crate::DealingId {
    let purpose = Purpose::Input { version: 1 };
    let [header, label] = [Digest::default(); 2];
    let deal = avss::Motion::Deal {
        purpose,
        seeded: set(0..2),
        header,
        label,
        revision: Default::default(),
    };
    cast_in(bench, name, bank..bank + 1, deal);
    bench.ledger.session_named(name).unwrap().pending_of(bank).unwrap().id
}

fn parked(bench: &Bench) -> Vec<&str> {
    let parked = bench.ledger.sessions.values().filter(|session| session.is_parked());
    parked.map(|session| session.terms.name.as_str()).collect()
}

pub(super) fn sealed() -> Bench {
    let mut bench = Bench::open(0);
    file(&mut bench, "night", 0..5);
    bench.cast(0..5, Motion::Seal(Cutoff::Manual));
    bench
}

#[test]
fn a_withdrawn_vote_to_seal_does_not_count_and_none_undoes_the_seal() {
    let mut bench = Bench::open(0);
    file(&mut bench, "night", 0..5);
    bench.cast(0..4, Motion::Seal(Cutoff::Manual));
    bench.cast([0], Motion::Unseal(Cutoff::Manual));
    bench.cast([4], Motion::Seal(Cutoff::Manual));
    assert_eq!(bench.session().sequence(), None);
    bench.cast([0], Motion::Seal(Cutoff::Manual));
    bench.cast(0..7, Motion::Unseal(Cutoff::Manual));
    assert_eq!(bench.session().sequence(), Some(0));
}

pub(super) const NOON: Cutoff = Cutoff::At(12);

/// A timed session with this many books, whose cut-off has come.
fn timed(books: usize) -> Bench {
    let mut bench = Bench::open(0);
    open(&mut bench, "timed", NOON);
    file(&mut bench, "timed", 0..books);
    cast_in(&mut bench, "timed", 0..5, Motion::Seal(NOON));
    bench
}

fn extension(time: u64) -> Decision {
    Decision::start(Revision::new(time).unwrap(), Value::Digest(Digest::default()))
}

pub(super) fn extend(bench: &mut Bench, authors: Range<Party>, time: u64) -> Option<Rejected> {
    bench.decide(authors, Subject::Extension("timed".into()), extension(time))
}

pub(super) fn is_sealed(bench: &Bench) -> bool {
    bench.ledger.session_named("timed").unwrap().is_sealed()
}

#[test]
fn a_late_session_seals_with_the_last_book_or_on_a_quorum_of_second_votes() {
    assert!(is_sealed(&timed(5)), "a punctual session waits for nothing");
    let mut bench = timed(4);
    // A liar takes its vote back while the quorum of books comes.
    cast_in(&mut bench, "timed", 4..5, Motion::Unseal(NOON));
    file(&mut bench, "timed", 4..6);
    cast_in(&mut bench, "timed", 4..5, Motion::Seal(NOON));
    cast_in(&mut bench, "timed", 0..4, Motion::Close(NOON));
    assert!(!is_sealed(&bench));
    let waiting = bench.ledger.clone();
    file(&mut bench, "timed", 6..7);
    assert!(is_sealed(&bench));
    bench.ledger = waiting;
    cast_in(&mut bench, "timed", 4..5, Motion::Close(NOON));
    assert!(is_sealed(&bench));
}

#[test]
fn an_extension_goes_as_far_as_a_quorum_asked_and_voids_the_votes_on_the_old_cut_off() {
    let mut bench = timed(4);
    let id = bench.ledger.session_named("timed").unwrap().id;
    let vote = |author, motion: Motion| (author, crate::Vote::In(id, motion.into()));
    cast_in(&mut bench, "timed", 0..5, Motion::Close(NOON));
    let asked = [(0, 14), (1, 14), (2, 15), (5, Revision::MAX.get()), (6, 14)];
    let ask = |time| crate::Vote::decide(Subject::Extension("timed".into()), extension(time));
    bench.commit(asked.map(|(author, time)| (author, ask(time))));
    let closing = &bench.ledger.sessions[&id].closing;
    assert_eq!(closing.cutoff, Cutoff::At(14));
    assert!(!bench.ledger.sessions[&id].is_late(bench.committee));
    assert_eq!(Vec::from_iter(closing.extensions.keys()), [&2, &5]);

    file(&mut bench, "timed", 4..5);
    let on_their_way = bench.commit((0..7).map(|author| vote(author, Motion::Seal(NOON))));
    assert!(on_their_way == [Rejected::WrongPhase; 7] && !is_sealed(&bench));
    cast_in(&mut bench, "timed", 0..5, Motion::Seal(Cutoff::At(14)));
    assert!(!is_sealed(&bench), "the votes to close named the old cut-off");
    cast_in(&mut bench, "timed", 0..5, Motion::Close(Cutoff::At(14)));
    assert!(is_sealed(&bench));
    assert_eq!(extend(&mut bench, 0..1, 20), Some(Rejected::WrongPhase));
}

/// Three honest banks have asked for more time, and the liars complete their quorum with a second.
#[test]
fn liars_cannot_end_a_late_sessions_wait_by_cutting_an_extension_short() {
    let mut bench = timed(4);
    assert_eq!(extend(&mut bench, 0..3, 3600), None);
    assert_eq!(extend(&mut bench, 5..7, 13), None);
    file(&mut bench, "timed", 5..7);
    cast_in(&mut bench, "timed", 0..7, Motion::Seal(Cutoff::At(13)));
    assert!(!is_sealed(&bench), "bank 4 is shut out");
    file(&mut bench, "timed", 4..5);
    assert!(is_sealed(&bench));
}

#[test]
fn a_vote_that_completes_a_quorum_of_aged_extensions_does_not_shut_its_author_out() {
    let mut bench = timed(4);
    assert_eq!(extend(&mut bench, 0..4, 13), None);
    file(&mut bench, "timed", 4..6);
    assert_eq!(extend(&mut bench, 6..7, 3600), None);
    cast_in(&mut bench, "timed", 0..7, Motion::Seal(Cutoff::At(13)));
    assert!(!is_sealed(&bench));
    file(&mut bench, "timed", 6..7);
    assert!(is_sealed(&bench));
}

#[test]
fn an_overdue_session_is_parked_by_the_next_and_runs_again_with_a_quorum_of_books() {
    let mut bench = Bench::open(10);
    file(&mut bench, "night", 0..4);
    bench.cast(0..5, Motion::Seal(Cutoff::Manual));
    assert!(parked(&bench).is_empty() && !bench.session().preprocessing.lots.is_empty());
    open(&mut bench, "next", Cutoff::Manual);
    assert!(parked(&bench) == ["night"] && bench.session().preprocessing.lots.is_empty());
    file(&mut bench, "night", 4..5);
    assert!(parked(&bench).is_empty() && !bench.session().preprocessing.lots.is_empty());
    assert_eq!((bench.session().sequence(), bench.session().accepted().count()), (Some(0), 5));
}

#[test]
fn the_latest_cut_off_gives_way_and_gets_its_place_back() {
    let mut bench = Bench::open(10);
    file(&mut bench, "night", 0..5);
    for day in (1..=MAX_SESSIONS as u64).rev() {
        open(&mut bench, &format!("day-{day}"), Cutoff::At(day));
    }
    assert_eq!(parked(&bench), [format!("day-{MAX_SESSIONS}")]);
    assert_eq!(bench.cancel("day-1", 0..5), None);
    assert!(
        parked(&bench).is_empty()
            && bench.ledger.names.ended().map(|(_, it)| it).eq([Ending::Cancelled])
    );
}

#[test]
fn only_sessions_that_are_overdue_with_no_book_lapse() {
    let mut bench = Bench::open(0);
    file(&mut bench, "night", 0..1);
    bench.cast(0..5, Motion::Seal(Cutoff::Manual));
    open(&mut bench, "not-due", Cutoff::Manual);
    for day in 0..MAX_SESSIONS {
        open(&mut bench, &format!("day-{day}"), Cutoff::At(0));
        cast_in(&mut bench, &format!("day-{day}"), 0..5, Motion::Seal(Cutoff::At(0)));
    }
    assert_eq!(
        Vec::from_iter(bench.ledger.names.ended().map(|(name, _)| name)),
        ["day-0", "day-1"]
    );
    assert!(bench.session().accepted_of(0).is_some());
}

#[test]
fn abandoning_takes_a_quorum_of_standing_votes_and_is_final() {
    assert_eq!(Bench::open(0).abandon([0], "night", 1), Some(Rejected::WrongPhase));
    let mut bench = sealed();
    let subject = || Subject::Abandonment("night".into());
    bench.decide([0], subject(), Decision::end(Revision::FIRST));
    assert_eq!(bench.abandon(0..5, "night", 1), Some(Rejected::Repeated));
    assert!(!bench.session().is_abandoned() && bench.session().abandons == set(1..5));
    bench.abandon([0], "night", 2);
    let withdrawal = Decision::end(Revision::SECOND);
    assert_eq!(bench.decide(0..7, subject(), withdrawal), Some(Rejected::WrongPhase));
    assert!(bench.session().is_abandoned());
}

#[test]
fn a_late_copy_of_a_cancellation_that_was_taken_back_cancels_nothing() {
    let mut bench = Bench::open(0);
    let again = Decision::start(Revision::SECOND, Value::Digest(bench.session().terms.proposal));
    bench.decide(0..3, Subject::Approval("night".into()), again);
    assert_eq!(bench.cancel("night", 0..7), Some(Rejected::Repeated));
    assert_eq!(bench.session().cancels, set(3..7));
}

#[test]
fn a_successor_waits_for_an_extended_session_without_a_book_until_its_new_cut_off() {
    let mut bench = timed(0);
    assert_eq!(extend(&mut bench, 0..5, 20), None);
    bench.choose_successor();
    assert_eq!(bench.ledger.successor, None);
    cast_in(&mut bench, "timed", 0..5, Motion::Seal(Cutoff::At(20)));
    assert_eq!(bench.ledger.successor, Some(SUCCESSOR));
}

/// Party 0's desk, as it is after a start.
pub(super) struct Clerk(pub Desk, pub Results, pub Proposals);

impl Clerk {
    pub fn start(bench: &Bench, station: &mut Station) -> Self {
        let disk = &mut station.disk;
        Self(Desk::load(disk), Results::load(disk, &bench.members[0]), Proposals::open(disk))
    }

    pub fn abandon(
        &mut self,
        bench: &Bench,
        station: &mut Station,
        withdraw: bool,
    ) -> Result<(), Refusal> {
        let command = match withdraw {
            true => Command::resume("night".into()),
            false => Command::abandon("night".into(), Revision::FIRST),
        };
        station
            .bare_turn(bench, |cx| self.0.command(cx, &mut self.2, &self.1, command, &()))
            .map(drop)
    }

    /// Whether it gives a peer its signature on a result in the first place.
    pub fn signs(&mut self, bench: &Bench, station: &mut Station) -> bool {
        let mut serve = |cx: &mut Cx| self.1.serve(&mut cx.view(), &Request::Signature(0), 1);
        let Serve::Now(signed) = station.turn(bench, |cx, _| serve(cx)) else { return false };
        tidewater_base::codec::decode_prefix::<Digest>(&signed).unwrap().0 != Verdict::abandoned()
    }
}

pub(super) const OUTCOME: &str = "an outcome";

pub(super) fn computed() -> Motion {
    Motion::Computed(Digest::of_bytes(Verdict::OUTCOME_DOMAIN, OUTCOME.as_bytes()))
}

#[test]
fn a_member_signs_only_the_outcome_that_t_plus_one_have_logged_and_then_nobody_abandons() {
    assert_eq!(Bench::open(0).cast([0], computed()), Some(Rejected::WrongPhase));
    let mut bench = sealed();
    let station = &mut Station::new(&bench, 0);
    let mut clerk = Clerk::start(&bench, station);
    clerk.1.save_outcome(&mut station.disk, 0, OUTCOME.into());
    station.turn(&bench, |cx, _| clerk.1.advance(cx, &mut clerk.2));
    assert_eq!(station.order(&mut bench).len(), 1);
    bench.cast([1], computed());
    bench.cast(5..7, Motion::Computed(Digest::default()));
    assert_eq!(bench.cast([5], computed()), Some(Rejected::Repeated));
    bench.abandon(3..7, "night", 1);
    assert!(!clerk.signs(&bench, station));

    bench.cast([2], computed());
    assert!(clerk.signs(&bench, station));
    assert!(matches!(clerk.abandon(&bench, station, false), Err(Refusal::Conflict(_))));
    assert_eq!(bench.abandon(0..7, "night", 3), Some(Rejected::WrongPhase));
    assert!(!bench.session().is_abandoned() && bench.session().abandons.is_empty());

    clerk.1.save_outcome(&mut station.disk, 0, "a faulty machine's outcome".into());
    assert!(!clerk.signs(&bench, station));
}

#[test]
fn a_member_with_the_outcome_may_abandon_until_that_is_fixed_and_then_never_signs_it() {
    let mut bench = sealed();
    let station = &mut Station::new(&bench, 0);
    let mut clerk = Clerk::start(&bench, station);
    clerk.1.save_outcome(&mut station.disk, 0, OUTCOME.into());
    bench.cast(0..2, computed());
    clerk.abandon(&bench, station, false).unwrap();
    clerk = Clerk::start(&bench, station);
    station.turn(&bench, |cx, _| clerk.0.advance(cx, &mut clerk.2, &mut clerk.1, |_, _| false));
    station.order(&mut bench);
    bench.abandon(1..5, "night", 1);
    assert_eq!(bench.cast(5..7, computed()), Some(Rejected::WrongPhase));
    assert!(bench.session().is_abandoned() && !clerk.signs(&bench, station));
}

/// Every snapshot carries each party's approvals.
#[test]
fn terms_as_long_as_a_vote_are_not_kept() {
    let mut bench = Bench::open(0);
    let shared = vec![crate::bench::INPUT; 10_000];
    let terms = Terms { name: "long".into(), shared, ..bench.session().terms.clone() };
    assert_eq!(bench.approve_terms([6], &terms), [Rejected::Malformed]);
}

#[test]
fn instructions_that_no_longer_decode_stop_the_party() {
    let bench = sealed();
    let station = &mut Station::new(&bench, 0);
    station.disk.put("desk@2", vec![0; 64].into());
    station.disk.commit().unwrap();
    Desk::load(&mut station.disk);
    assert!(station.disk.commit().unwrap_err().0.contains("desk@2 does not decode"));
}

#[test]
fn a_quorums_votes_to_abandon_count_although_the_outcome_is_named_later_in_their_commit() {
    use crate::{
        Vote,
        decisions::{Decision, Subject, Value},
    };
    let mut bench = sealed();
    let decision = Decision::start(Revision::FIRST, Value::Nothing);
    let abandon = Vote::decide(Subject::Abandonment("night".into()), decision);
    let computed = Vote::In(bench.session().id, Motion::Computed(Digest([1; 32])).into());
    let abandons = (0..5).map(|by| (by, abandon.clone()));
    bench.commit(abandons.chain((4..7).map(|by| (by, computed.clone()))));
    assert!(bench.session().is_abandoned() && bench.session().outcome.is_none());
}
