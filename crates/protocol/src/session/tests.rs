//! The rules and the desk, on a [`Bench`] of seven parties: t is 2 and a quorum is 5.

use super::{Ending, Motion, Request, Stance, Vote, Votes};
use crate::{
    Command, Cutoff, MAX_APPROVALS, MAX_SESSIONS, NameTag, Proposal, Purpose, Refusal, Rejected,
    Terms, Verdict, avss,
    bench::{Bench, SUCCESSOR, Station, set},
    context::{cx::Cx, serving::Serve},
    member::{desk::Desk, proposals::Proposals},
    results::Results,
};
use std::ops::Range;
use tidewater_base::{Digest, Disk, Party};
use tidewater_evidence::LoggedTiming;
use tidewater_program::Job;

fn open(bench: &mut Bench, name: &str, cutoff: Cutoff) {
    let terms = Terms { name: name.into(), cutoff, ..bench.session().terms.clone() };
    bench.commit((0..5).map(|author| (author, Vote::Approve(terms.clone(), 0).into())));
}

fn cast_in(bench: &mut Bench, name: &str, authors: Range<Party>, motion: impl Into<crate::Motion>) {
    let vote = crate::Vote::In(bench.ledger.session_named(name).unwrap().id, motion.into());
    assert_eq!(bench.commit(authors.map(|author| (author, vote.clone()))), []);
}

pub(crate) fn file(bench: &mut Bench, name: &str, banks: Range<Party>) {
    for bank in banks {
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
        let input = bench.ledger.session_named(name).unwrap().pending_of(bank).unwrap().id;
        cast_in(bench, name, 0..7, avss::Motion::Ack(input));
    }
}

fn parked(bench: &Bench) -> Vec<&str> {
    let parked = bench.ledger.sessions.values().filter(|session| session.is_parked());
    parked.map(|session| session.terms.name.as_str()).collect()
}

fn sealed() -> Bench {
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

const NOON: Cutoff = Cutoff::At(12);

/// A timed session with this many books, whose cut-off has come.
fn timed(books: usize) -> Bench {
    let mut bench = Bench::open(0);
    open(&mut bench, "timed", NOON);
    file(&mut bench, "timed", 0..books);
    cast_in(&mut bench, "timed", 0..5, Motion::Seal(NOON));
    bench
}

fn is_sealed(bench: &Bench) -> bool {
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
    let asked = [(0, 14), (1, 14), (2, 15), (5, u64::MAX), (6, 14)];
    bench.commit(asked.map(|(author, time)| vote(author, Motion::Extend(time))));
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
    assert_eq!(bench.commit([vote(0, Motion::Extend(20))]), [Rejected::WrongPhase]);
}

/// Three honest banks have asked for more time, and the liars complete their quorum with a second.
#[test]
fn liars_cannot_end_a_late_sessions_wait_by_cutting_an_extension_short() {
    let mut bench = timed(4);
    cast_in(&mut bench, "timed", 0..3, Motion::Extend(3600));
    cast_in(&mut bench, "timed", 5..7, Motion::Extend(13));
    file(&mut bench, "timed", 5..7);
    cast_in(&mut bench, "timed", 0..7, Motion::Seal(Cutoff::At(13)));
    assert!(!is_sealed(&bench), "bank 4 is shut out");
    file(&mut bench, "timed", 4..5);
    assert!(is_sealed(&bench));
}

#[test]
fn a_vote_that_completes_a_quorum_of_aged_extensions_does_not_shut_its_author_out() {
    let mut bench = timed(4);
    cast_in(&mut bench, "timed", 0..4, Motion::Extend(13));
    file(&mut bench, "timed", 4..6);
    cast_in(&mut bench, "timed", 6..7, Motion::Extend(3600));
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
    cast_in(&mut bench, "day-1", 0..5, Motion::Cancel(Stance(1)));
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
    let abandon = |count| Motion::Abandon(Stance(count));
    assert_eq!(Bench::open(0).cast([0], abandon(1)), Some(Rejected::WrongPhase));
    let mut bench = sealed();
    bench.cast([0], abandon(2));
    assert_eq!(bench.cast(0..5, abandon(1)), Some(Rejected::Repeated));
    assert!(!bench.session().is_abandoned() && bench.session().abandoners() == set(1..5));
    bench.cast([0], abandon(3));
    assert_eq!(bench.cast(0..7, abandon(4)), Some(Rejected::WrongPhase));
    assert!(bench.session().is_abandoned());
}

#[test]
fn a_late_copy_of_a_withdrawn_approval_or_of_a_cancellation_cancels_nothing() {
    let mut bench = Bench::open(0);
    bench.commit((0..7).map(|author| (author, Vote::Cancel("night".into(), 1).into())));
    bench.cast(0..3, Motion::Cancel(Stance(2)));
    assert_eq!(bench.cast(0..7, Motion::Cancel(Stance(1))), Some(Rejected::Repeated));
    assert_eq!(bench.session().cancels.voters(), set(3..7));
}

#[test]
fn a_successor_waits_for_an_extended_session_without_a_book_until_its_new_cut_off() {
    let mut bench = timed(0);
    cast_in(&mut bench, "timed", 0..5, Motion::Extend(20));
    bench.choose_successor();
    assert_eq!(bench.ledger.successor, None);
    cast_in(&mut bench, "timed", 0..5, Motion::Seal(Cutoff::At(20)));
    assert_eq!(bench.ledger.successor, Some(SUCCESSOR));
}

/// Party 0's desk, as it is after a start.
struct Clerk(Desk, Results, Proposals);

impl Clerk {
    fn start(bench: &Bench, station: &mut Station) -> Self {
        let disk = &mut station.disk;
        Self(Desk::load(disk), Results::load(disk, &bench.members[0]), Proposals::open(disk))
    }

    fn abandon(
        &mut self,
        bench: &Bench,
        station: &mut Station,
        withdraw: bool,
    ) -> Result<(), Refusal> {
        let command = Command::Abandon { session: "night".into(), withdraw };
        station.turn(bench, |cx, _| self.0.command(cx, &mut self.2, &self.1, command)).map(drop)
    }

    /// Whether it gives a peer its signature on a result in the first place.
    fn signs(&self, bench: &Bench, station: &mut Station) -> bool {
        let serve = |cx: &mut Cx| self.1.serve(&mut cx.view(), &Request::Signature(0), 1);
        let Serve::Now(signed) = station.turn(bench, |cx, _| serve(cx)) else { return false };
        tidewater_base::codec::decode_prefix::<Digest>(&signed).unwrap().0 != Verdict::abandoned()
    }
}

const OUTCOME: &str = "an outcome";

fn computed() -> Motion {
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
    bench.cast(3..7, Motion::Abandon(Stance(1)));
    assert!(!clerk.signs(&bench, station));

    bench.cast([2], computed());
    assert!(clerk.signs(&bench, station));
    assert!(matches!(clerk.abandon(&bench, station, false), Err(Refusal::Conflict(_))));
    assert_eq!(bench.cast(0..7, Motion::Abandon(Stance(3))), Some(Rejected::WrongPhase));
    assert!(!bench.session().is_abandoned() && bench.session().abandoners().is_empty());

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
    station.turn(&bench, |cx, _| clerk.0.advance(cx, &clerk.1));
    station.order(&mut bench);
    bench.cast(1..5, Motion::Abandon(Stance(1)));
    assert_eq!(bench.cast(5..7, computed()), Some(Rejected::WrongPhase));
    assert!(bench.session().is_abandoned() && !clerk.signs(&bench, station));
}

#[test]
fn no_vote_is_taken_back_once_the_transfer_could_not_show_that() {
    let mut bench = Bench::open(0);
    bench.cast([0], Motion::Cancel(Stance(1)));
    let station = &mut Station::new(&bench, 0);
    let mut clerk = Clerk::start(&bench, station);
    station.turn(&bench, |cx, _| clerk.0.heed_log(cx.disk, cx.ledger, 0));
    bench.choose_successor();
    assert!(bench.ledger.last_words.as_ref().unwrap()[0].last[&NameTag::of("night")].cancels);
    let mut approve = |name: &str| {
        let source = "input x: integer in 0 .. 9\noutput total: integer = sum(x)".into();
        let job = Job { source, ..Job::default() }.into();
        let proposal = Proposal { name: name.into(), job, cutoff: Cutoff::Manual, cold: false };
        let command = Command::Approve(proposal);
        station.bare_turn(&bench, |cx| clerk.0.command(cx, &mut clerk.2, &clerk.1, command)).err()
    };
    assert!(matches!(approve("night"), Some(Refusal::CatchingUp)));
    assert!(approve("new").is_none(), "a first word takes nothing back");
    assert!(clerk.0.cancels("night"));
}

#[test]
fn the_ledger_keeps_the_votes_that_come_with_an_approval_only_while_it_keeps_that_word() {
    let mut bench = Bench::open(0);
    let night = bench.session().terms.clone();
    let terms = |name: &str| Terms { name: name.into(), ..night.clone() };
    let timing = Some(LoggedTiming { proposal: night.proposal, cutoff: None, extension: Some(9) });
    let votes = Votes { cancels: true, timing };
    for serial in 1..100 {
        bench.commit([(0, Vote::ApproveWith(terms(&serial.to_string()), serial, votes).into())]);
    }
    let words = &bench.ledger.words[0];
    assert!(words.opposed.len() < 50 && words.opposed.iter().eq(words.timings.keys()));
    assert!(words.opposed.contains("99"));
    bench.commit([(0, Vote::Approve(terms("99"), 100).into())]);
    assert_eq!(bench.commit([(0, Vote::ApproveWith(terms("99"), 99, votes).into())]).len(), 1);
    assert!(!bench.ledger.words[0].opposed.contains("99"));
}

/// The bank withdrew between its two approvals, but only its last word was ordered.
#[test]
fn a_lost_disk_learns_only_the_cutoff_that_came_with_the_last_approval() {
    for stands in [true, false] {
        let mut bench = Bench::open(0);
        let terms = Terms { name: "carried".into(), ..bench.session().terms.clone() };
        let cutoff = Some(Cutoff::Manual);
        let timing = Some(LoggedTiming { proposal: terms.proposal, cutoff, extension: None });
        let with =
            |serial| Vote::ApproveWith(terms.clone(), serial, Votes { cancels: false, timing });
        let last = if stands { with(3) } else { Vote::Approve(terms.clone(), 3) };
        for vote in [with(1), last] {
            assert_eq!(bench.commit([(0, vote.into())]), []);
        }
        let station = &mut Station::new(&bench, 0);
        let mut clerk = Clerk::start(&bench, station);
        let carried = station.turn(&bench, |cx, _| {
            clerk.0.heed_log(cx.disk, cx.ledger, 0);
            clerk.0.to_carry(cx.disk, |name| name == "carried")
        });
        let learnt = carried.iter().find_map(|words| words.timing?.votes());
        assert_eq!(learnt, timing.filter(|_| stands));
    }
}

/// Others' approvals keep two of its own at the head of the list, where the ledger drops first.
#[test]
fn an_approval_that_the_desk_has_dropped_makes_way_for_those_that_it_holds() {
    let mut bench = Bench::open(0);
    let night = bench.session().terms.clone();
    let terms = |day: usize| Terms { name: format!("day-{day}"), ..night.clone() };
    let approval = |author, day| (author, Vote::Approve(terms(day), 0).into());
    bench.commit([approval(1, 0), approval(1, 1)]);
    (0..MAX_APPROVALS).for_each(|day| drop(bench.commit([approval(0, day)])));
    let station = &mut Station::new(&bench, 0);
    let mut clerk = Clerk::start(&bench, station);
    let held: Vec<_> = (0..=MAX_APPROVALS).filter(|day| *day != 2).map(terms).collect();
    station.turn(&bench, |cx, _| {
        clerk.0.heed_log(cx.disk, cx.ledger, 0);
        clerk.0.orders.approvals = held.iter().map(|own| (own.name.clone(), own.clone())).collect();
        clerk.0.say(cx, &terms(MAX_APPROVALS).name, Some(night.proposal));
    });
    for _ in 0..4 {
        station.turn(&bench, |cx, _| clerk.0.follow_words(cx));
        station.order(&mut bench);
    }
    let logged = bench.ledger.approvals.iter().filter(|(_, by)| by.contains(0));
    assert_eq!(Vec::from_iter(logged.map(|(terms, _)| terms.clone())), held);
}

#[test]
fn a_banks_highest_word_counts_in_any_order_and_the_ledger_keeps_few() {
    let mut bench = sealed();
    let night = bench.session().terms.clone();
    let approve = |name: &str, serial| {
        (0, Vote::Approve(Terms { name: name.into(), ..night.clone() }, serial).into())
    };
    let cancel = |name: &str, serial| (0, Vote::Cancel(name.into(), serial).into());
    assert_eq!(bench.commit([approve("night", 1)]), [Rejected::NameTaken]);
    assert_eq!(bench.commit([approve("kept", 1), cancel("gone", 3)]), []);
    assert_eq!(bench.commit([approve("gone", 2)]), [Rejected::Repeated]);
    (4..100).for_each(|serial| drop(bench.commit([cancel(&format!("{serial}"), serial)])));
    assert_eq!(bench.ledger.words[0].last.len(), 1 + crate::limits::MAX_IDLE_WORDS);
    assert_eq!(bench.commit([approve("gone", 2), approve("kept", 1)]), [Rejected::Repeated]);
    assert_eq!(Vec::from_iter(bench.ledger.approvals.iter().map(|it| &it.0.name)), ["kept"]);
}

#[test]
fn a_liars_words_of_any_number_and_order_change_only_its_own_approval() {
    let serials = [0, 1, 2, u64::MAX - 1, u64::MAX];
    for (own, lie) in serials.into_iter().flat_map(|own| serials.map(|lie| (own, lie))) {
        for (withdraws, is_late) in [(false, false), (false, true), (true, false), (true, true)] {
            let mut bench = Bench::open(0);
            let terms = Terms { name: "next".into(), ..bench.session().terms.clone() };
            let approve = |author, serial| (author, Vote::Approve(terms.clone(), serial).into());
            let false_word = match withdraws {
                true => Vote::Cancel("next".into(), lie),
                false => Vote::Approve(Terms { proposal: Digest([9; 32]), ..terms.clone() }, lie),
            };
            let mut words = [(6, false_word.into()), approve(6, own)];
            words.rotate_left(is_late.into());
            bench.commit(words);
            // Enough to lift the liar's floor as far as it goes.
            let idle = 0..2 * crate::limits::MAX_IDLE_WORDS;
            idle.for_each(|at| drop(bench.commit([(6, Vote::Cancel(at.to_string(), lie).into())])));

            assert_eq!(bench.commit((0..4).map(|author| approve(author, 1))), []);
            let stands = own > lie || own == lie && is_late;
            assert_eq!(bench.ledger.session_named("next").is_some(), stands, "{own} and {lie}");
            assert_eq!(bench.commit([approve(4, 1)]), []);
            assert_eq!(bench.ledger.session_named("next").unwrap().terms, terms);
        }
    }
}

/// Every snapshot carries each party's approvals.
#[test]
fn terms_as_long_as_a_vote_are_not_kept() {
    let mut bench = Bench::open(0);
    let sections = vec![vec![crate::bench::INPUT; 10_000]];
    let terms = Terms { name: "long".into(), sections, ..bench.session().terms.clone() };
    assert_eq!(bench.commit([(6, Vote::Approve(terms, 0).into())]), [Rejected::Malformed]);
}

#[test]
fn instructions_that_no_longer_decode_stop_the_party() {
    let bench = sealed();
    let station = &mut Station::new(&bench, 0);
    Clerk::start(&bench, station).abandon(&bench, station, false).unwrap();
    let saved = station.disk.get("desk@1").unwrap();
    station.disk.put("desk@1", [&saved[..], &[0]].concat().into());
    station.disk.commit().unwrap();
    Desk::load(&mut station.disk);
    assert!(station.disk.commit().unwrap_err().0.contains("desk@1 does not decode"));
}

/// A known issue: only a quorum may discard a receipted book, so such a night never lapses.
#[test]
#[should_panic(expected = "every night is still open")]
fn nights_in_which_one_bank_files_do_not_pile_up() {
    let mut bench = Bench::open(0);
    for night in 0..100 {
        let name = format!("night-{night}");
        open(&mut bench, &name, NOON);
        file(&mut bench, &name, 0..1);
        cast_in(&mut bench, &name, 0..5, Motion::Seal(NOON));
    }
    assert!(bench.ledger.sessions.len() < 100, "every night is still open");
}

/// Whether a transfer has the vote to cancel that is the bank's oldest word.
fn transfer_has_a_vote_beside(later_words: u64) -> bool {
    let mut bench = Bench::open(0);
    bench.cast([0], Motion::Cancel(Stance(1)));
    // As if that many nights were open.
    let word = |serial| (format!("night-{serial}"), super::Word { serial, proposal: None });
    bench.ledger.words[0].last.extend((1..=later_words).map(word));
    bench.choose_successor();
    let logged = &bench.ledger.last_words.as_ref().unwrap()[0];
    logged.last.get(&NameTag::of("night")).is_some_and(|word| word.cancels)
}

#[test]
fn a_transfer_has_as_many_of_a_banks_words_as_its_part_holds() {
    assert!(transfer_has_a_vote_beside(600));
}

/// A known issue: a message must hold the transfer.
#[test]
#[should_panic = "the vote is lost"]
fn a_vote_crosses_a_change_that_drops_more_nights_than_the_banks_part_of_the_transfer_holds() {
    assert!(transfer_has_a_vote_beside(700), "the vote is lost");
}
