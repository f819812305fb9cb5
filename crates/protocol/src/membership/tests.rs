//! The rules and the task, on a [`Bench`] of seven parties: t is 2 and a quorum is 5.

mod coin;
mod upgrades;

use super::holding::FILING_S;
use super::{Change, Command, LAPSE, LEAD_S, Membership, PATIENCE_S, STATES, Stage, Start, Vote};
use crate::{
    Cutoff, Ending, Ledger, Offence, Rejected, Usage,
    bench::{Bench, SUCCESSOR, Station, set},
    decisions::{self, Decision, Subject, Value},
    ledger::Lasting,
    results::Results,
    session::Motion,
};
use std::{ops::Range, sync::Arc, time::Duration};
use tidewater_base::{Digest, Identity, Party, Revision, Roster, Upgrade};

const UNTIMED: Change = Change::to(SUCCESSOR, None);
const AT: u64 = 1_000_000;
const TIMED: Change = Change::to(SUCCESSOR, Some(AT));

fn decide(bench: &mut Bench, banks: Range<Party>, subject: Subject, it: Decision) -> Vec<Rejected> {
    let vote = crate::Vote::from(decisions::Vote::Decide(subject, it));
    bench.commit(banks.map(|bank| (bank, vote.clone())))
}

fn withdraw(bench: &mut Bench, banks: Range<Party>) -> Vec<Rejected> {
    decide(bench, banks, Subject::Roster, Decision::end(Revision::FIRST))
}

fn agree(bench: &mut Bench, banks: Range<Party>, change: Change, stage: Stage) {
    bench.approve_change(banks.clone(), 1, change);
    assert_eq!(bench.reach(banks, stage), []);
}

fn is_open(bench: &Bench, name: &str) -> bool {
    bench.ledger.session_named(name).is_some()
}

/// One party's task, whose driver has said that the successor is founded.
struct Member(Station, Membership, Results);

impl Member {
    fn start(bench: &Bench, me: Party) -> Self {
        let mut station = Station::new(bench, me);
        let results = Results::load(&mut station.disk, &bench.members[me]);
        let mut task = Membership::load(&mut station.disk);
        task.command(Command::Founded(SUCCESSOR));
        Self(station, task, results)
    }

    /// Takes a turn at this time since the Unix epoch, and has its votes ordered.
    fn turn(&mut self, bench: &mut Bench, unix_s: u64) {
        let Self(station, task, results) = self;
        station.bare_turn(bench, |cx| {
            cx.clock.unix = Duration::from_secs(unix_s);
            task.advance(cx);
            task.certify(cx, results);
            cx.io.outbox.due(cx.disk, cx.ledger).into_iter().for_each(|vote| cx.vote(vote));
        });
        station.order(bench);
    }

    /// Takes a turn when the time of a change is over, and another a minute later.
    fn outwait(&mut self, bench: &mut Bench) {
        self.turn(bench, AT + PATIENCE_S);
        self.0.now += Duration::from_secs(60);
        self.turn(bench, AT + PATIENCE_S + 60);
    }
}

#[test]
fn a_quorum_chooses_for_good() {
    let mut bench = Bench::open(0);
    agree(&mut bench, 0..1, Change::to(Digest::default(), None), Stage::Ready);
    agree(&mut bench, 1..2, TIMED, Stage::Ready);
    agree(&mut bench, 2..6, UNTIMED, Stage::Ready);
    assert_eq!(bench.ledger.successor, None);
    agree(&mut bench, 6..7, UNTIMED, Stage::Ready);
    assert_eq!(withdraw(&mut bench, 6..7), [Rejected::WrongPhase]);
    assert_eq!(bench.ledger.successor, Some(SUCCESSOR));
}

#[test]
fn a_withdrawn_approval_does_not_count_even_if_it_is_ordered_again() {
    let mut bench = Bench::open(0);
    agree(&mut bench, 0..3, UNTIMED, Stage::Ready);
    withdraw(&mut bench, 0..1);
    assert_eq!(bench.approve_change(0..1, 1, UNTIMED), [Rejected::Repeated]);
    agree(&mut bench, 5..7, UNTIMED, Stage::Ready);
    bench.approve_change(0..1, 2, UNTIMED);
    let late = Vote { revision: Revision::FIRST, serial: 0, stage: Stage::Ready };
    assert_eq!(bench.commit([(0, late.into())]), [Rejected::Repeated]);
    assert_eq!(bench.ledger.successor, None);
    bench.reach(0..1, Stage::Ready);
    assert_eq!(bench.ledger.successor, Some(SUCCESSOR));
}

#[test]
fn a_late_copy_of_a_vote_does_not_undo_the_word_that_the_successor_has_stopped() {
    let mut bench = Bench::open(0);
    agree(&mut bench, 0..4, UNTIMED, Stage::Ready);
    bench.reach(0..1, Stage::Approved);
    let late = Vote { revision: Revision::FIRST, serial: 0, stage: Stage::Ready };
    assert_eq!(bench.commit([(0, late.into())]), [Rejected::Repeated]);
    agree(&mut bench, 4..5, UNTIMED, Stage::Ready);
    assert_eq!(bench.ledger.successor, None);
}

#[test]
fn liars_cannot_complete_a_quorum_once_its_approvals_have_lapsed() {
    for (change, sealed, is_chosen) in
        [(UNTIMED, LAPSE - 1, true), (UNTIMED, LAPSE, false), (TIMED, LAPSE, true)]
    {
        let mut bench = Bench::open(0);
        agree(&mut bench, 0..3, change, Stage::Ready);
        bench.ledger.record.sealed = sealed;
        agree(&mut bench, 5..7, change, Stage::Ready);
        assert_eq!(bench.ledger.successor.is_some(), is_chosen);
    }
}

#[test]
fn a_successor_waits_for_a_receipt_until_a_quorum_cancels_its_session() {
    let mut bench = Bench::open(0);
    bench.file("night", 0..1);
    agree(&mut bench, 0..5, UNTIMED, Stage::Ready);
    let mut member = Member::start(&bench, 0);
    (0..3).for_each(|day| member.turn(&mut bench, day * 86_400));
    bench.cancel("night", 0..4);
    assert_eq!(bench.ledger.successor, None);
    let own = member.0.io.outbox.own(&bench.ledger);
    assert_eq!(
        member
            .1
            .status(&bench.ledger, bench.committee, 0, &own, |_| super::Copies::Kept)
            .unwrap()
            .sessions,
        ["night"]
    );
    bench.cancel("night", 4..5);
    assert_eq!(bench.ledger.successor, None, "its word would be days old");
    member.turn(&mut bench, 3 * 86_400);
    assert_eq!(bench.ledger.successor, Some(SUCCESSOR));
    assert_eq!(bench.ledger.names.ending("night"), Some(Ending::Cancelled));
}

#[test]
fn without_a_time_no_night_waits_behind_one_that_is_older_than_the_change() {
    let mut bench = Bench::open(0);
    bench.file("night", 0..1);
    agree(&mut bench, 0..5, UNTIMED, Stage::Ready);
    bench.approve_until("timed", Cutoff::At(u64::MAX), 0..5);
    bench.approve("manual", 0..5);
    assert!(is_open(&bench, "timed") && is_open(&bench, "manual"));
}

/// A change that names no time has waited for one night, and now waits for `second`. Two liars stay ready.
fn put_off(cutoff: Cutoff) -> (Bench, Vec<Member>) {
    let mut bench = Bench::open(0);
    bench.file("night", 6..7);
    agree(&mut bench, 0..5, UNTIMED, Stage::Near);
    agree(&mut bench, 5..7, UNTIMED, Stage::Ready);
    bench.approve_until("second", cutoff, 0..5);
    bench.file("second", 6..7);
    bench.cancel("night", 0..5);
    let members = Vec::from_iter((0..3).map(|me| Member::start(&bench, me)));
    (bench, members)
}

fn approve(bench: &mut Bench, name: &str, cutoff: Cutoff) {
    let terms = bench.ledger.session_named("second").unwrap().terms.clone();
    bench.approve_terms(0..5, &crate::Terms { name: name.into(), cutoff, ..terms });
}

fn take_turns(bench: &mut Bench, members: &mut [Member], unix_s: u64) {
    for member in members {
        member.0.now = Duration::from_secs(unix_s);
        member.turn(bench, unix_s);
    }
}

#[test]
fn nights_that_overlap_by_hours_put_a_change_that_names_no_time_off_only_once() {
    let (mut bench, mut members) = put_off(Cutoff::At(AT));
    approve(&mut bench, "third", Cutoff::At(AT + 86_400));
    approve(&mut bench, "earlier", Cutoff::At(AT - 1));
    [AT - LEAD_S, AT - 1, AT].into_iter().for_each(|now| take_turns(&mut bench, &mut members, now));
    assert!(is_open(&bench, "earlier"));
    bench.file("second", 0..4);
    bench.cast_in("second", 0..5, Motion::Seal(Cutoff::At(AT)));
    bench.commit([]);
    assert!(!is_open(&bench, "third"));
    take_turns(&mut bench, &mut members, AT + 1);
    assert_eq!(bench.ledger.successor, Some(SUCCESSOR));
}

#[test]
fn nights_with_a_short_lead_put_a_change_that_names_no_time_off_only_once() {
    let (mut bench, mut members) = put_off(Cutoff::At(AT));
    approve(&mut bench, "third", Cutoff::At(AT + 3600));
    [AT - 60, AT].into_iter().for_each(|now| take_turns(&mut bench, &mut members, now));
    assert!(!is_open(&bench, "third"), "the change is put off again");
}

#[test]
fn a_night_that_has_waited_opens_with_the_time_to_file_that_it_had() {
    let (start, end) = (AT - LEAD_S, AT + PATIENCE_S);
    for (approved, cutoff, left) in [(AT - 60, AT + 540, 600), (start, AT + 60, FILING_S)] {
        for has_switched in [false, true] {
            let (mut bench, _) = put_off(Cutoff::At(AT));
            // Two liars ask for the end of time.
            let mut members = Vec::from_iter((0..5).map(|me| Member::start(&bench, me)));
            approve(&mut bench, "third", Cutoff::At(cutoff));
            let terms = bench.ledger.approvals[0].0.clone();
            bench.approve_terms(5..7, &terms);
            let lie =
                Decision::start(Revision::new(1 << 40).unwrap(), Value::Digest(terms.proposal));
            assert_eq!(decide(&mut bench, 5..7, Subject::Extension("third".into()), lie), []);
            for now in [approved, AT, end - 1] {
                take_turns(&mut bench, &mut members, now);
            }
            assert!(!is_open(&bench, "third"));
            if has_switched {
                bench.cancel("second", 0..5);
                take_turns(&mut bench, &mut members, end - 1);
                let lasting = bench.ledger.lasting().unwrap();
                bench.ledger = crate::Ledger::starting_from(&bench.members[0].roster, lasting);
                bench.approve_terms(0..5, &terms);
            } else {
                take_turns(&mut bench, &mut members, end);
            }
            let opened = bench.ledger.session_named("third").unwrap().closing.cutoff;
            assert_eq!(opened, Cutoff::At(end - 1 + left + 60));
        }
    }
}

#[test]
fn a_query_frees_no_night_that_waits_for_a_change_that_names_no_time() {
    let (mut bench, mut members) = put_off(Cutoff::At(AT));
    approve(&mut bench, "third", Cutoff::At(AT + 86_400));
    approve(&mut bench, "query", Cutoff::Manual);
    assert!(is_open(&bench, "query"));
    let mut wait = |bench: &mut Bench, from: u64| {
        (0..3).for_each(|step| take_turns(bench, &mut members, from + step * PATIENCE_S))
    };
    wait(&mut bench, AT - LEAD_S);
    bench.file("query", 0..1);
    wait(&mut bench, AT - LEAD_S / 2);
    assert!(!is_open(&bench, "third"));
    bench.cast_in("second", 0..5, Motion::Seal(Cutoff::At(AT)));
    approve(&mut bench, "another", Cutoff::Manual);
    assert!(!is_open(&bench, "another"));
    wait(&mut bench, AT);
    assert!(is_open(&bench, "third") && is_open(&bench, "another"));
}

#[test]
fn a_night_that_never_ends_holds_later_ones_back_once_and_for_a_bounded_time() {
    let (start, tomorrow) = (AT - LEAD_S, Cutoff::At(AT + 86_400));
    for (second, third, end) in [
        (Cutoff::At(AT), tomorrow, AT + PATIENCE_S),
        (Cutoff::At(AT), Cutoff::At(AT + 60), AT + PATIENCE_S),
        (Cutoff::Manual, Cutoff::Manual, start + PATIENCE_S),
        (Cutoff::Manual, tomorrow, start + PATIENCE_S),
    ] {
        let (mut bench, mut members) = put_off(second);
        approve(&mut bench, "third", third);
        for now in [start, end - PATIENCE_S, end - 1] {
            take_turns(&mut bench, &mut members, now);
        }
        assert!(!is_open(&bench, "third"));
        take_turns(&mut bench, &mut members, end);
        assert!(is_open(&bench, "third") && is_open(&bench, "second"));
        take_turns(&mut bench, &mut members, end + 1);
        assert_eq!(bench.ledger.handovers.voters(UNTIMED, Stage::Near), set(0..7));
        approve(&mut bench, "fourth", Cutoff::Manual);
        assert!(is_open(&bench, "fourth"));
    }
}

#[test]
fn a_consent_to_forget_counts_only_for_its_own_approval() {
    let mut bench = Bench::open(0);
    let may_forget = |bench: &Bench| {
        let Member(station, task, _) = Member::start(bench, 0);
        let own = station.io.outbox.own(&bench.ledger);
        let status = task.status(&bench.ledger, bench.committee, 0, &own, |_| super::Copies::Kept);
        status.unwrap().may_forget
    };
    agree(&mut bench, 0..5, TIMED, Stage::Near);
    bench.approve_until("later", Cutoff::At(AT + 7200), 0..5);
    let value = Value::ForgettingRoster { successor: SUCCESSOR, at: Some(AT) };
    let consent = Decision::start(Revision::SECOND, value);
    assert_eq!(decide(&mut bench, 0..1, Subject::Roster, consent), []);
    assert!(may_forget(&bench) && !is_open(&bench, "later"));
    bench.approve_change(0..1, 3, TIMED);
    assert_eq!(decide(&mut bench, 0..1, Subject::Roster, consent), [Rejected::Repeated]);
    assert!(!may_forget(&bench));
}

/// Each night gets a receipt as soon as it opens, and its other books only after the next is approved.
#[test]
fn nights_that_overlap_do_not_put_off_a_change_that_names_a_time() {
    let mut bench = Bench::open(0);
    agree(&mut bench, 0..5, TIMED, Stage::Founded);
    let day = |day: u64| (format!("day-{day}"), Cutoff::At(AT - 2 + day));
    bench.approve_until(&day(0).0, day(0).1, 0..5);
    bench.file(&day(0).0, 6..7);
    for ((today, cutoff), (next, later)) in (0..3).map(|at| (day(at), day(at + 1))) {
        bench.approve_until(&next, later, 0..5);
        assert_eq!(is_open(&bench, &next), next != "day-3");
        if is_open(&bench, &next) {
            bench.file(&next, 6..7);
        }
        bench.file(&today, 0..4);
        bench.cast_in(&today, 0..5, Motion::Seal(cutoff));
    }
    assert_eq!(bench.ledger.successor, None, "its time has not come");
    bench.reach(0..5, Stage::Ready);
    assert_eq!(bench.ledger.successor, Some(SUCCESSOR));
    assert!(!bench.ledger.names.contains("day-3") && bench.ledger.names.ended().count() == 0);
}

#[test]
fn an_early_approval_holds_no_query_back_and_no_night_waits_for_an_unfounded_roster() {
    let mut bench = Bench::open(0);
    agree(&mut bench, 0..5, TIMED, Stage::Approved);
    bench.approve_until("unfounded", Cutoff::At(AT + 1), 0..5);
    let mut members = Vec::from_iter((0..5).map(|me| Member::start(&bench, me)));
    members.iter_mut().for_each(|member| member.turn(&mut bench, AT - LEAD_S - 1));
    bench.approve("early", 0..5);
    members.iter_mut().for_each(|member| member.turn(&mut bench, AT - LEAD_S));
    bench.approve("near", 0..5);
    assert!(is_open(&bench, "unfounded") && is_open(&bench, "early") && !is_open(&bench, "near"));
    members.iter_mut().for_each(|member| member.turn(&mut bench, AT - 1));
    assert_eq!(bench.ledger.successor, None);
    members.iter_mut().for_each(|member| member.turn(&mut bench, AT));
    assert_eq!(bench.ledger.successor, Some(SUCCESSOR));
}

/// A liar has given the only book to a night that the others have forgotten. Two liars never withdraw.
#[test]
fn a_night_in_the_way_keeps_its_receipt_and_those_that_waited_open_half_an_hour_later() {
    let mut bench = Bench::open(0);
    bench.file("night", 6..7);
    agree(&mut bench, 0..7, TIMED, Stage::Ready);
    bench.approve_until("later", Cutoff::At(AT + 7200), 0..5);
    let mut members = Vec::from_iter((0..3).map(|me| Member::start(&bench, me)));
    members.iter_mut().for_each(|member| member.turn(&mut bench, AT + PATIENCE_S - 1));
    assert!(!is_open(&bench, "later"));
    members.iter_mut().for_each(|member| member.turn(&mut bench, AT + PATIENCE_S));
    assert_eq!(bench.ledger.handovers.voters(TIMED, Stage::Ready), set(3..7));
    members.iter_mut().for_each(|member| member.outwait(&mut bench));
    assert!(is_open(&bench, "later") && bench.session().has_receipts());
    assert_eq!(bench.ledger.handovers.voters(TIMED, Stage::Approved), set(3..7));
    assert_eq!(bench.ledger.successor, None);
}

#[test]
fn an_outage_lets_no_later_night_open_and_no_roster_take_over() {
    let mut bench = Bench::open(0);
    agree(&mut bench, 0..4, TIMED, Stage::Ready);
    agree(&mut bench, 4..5, TIMED, Stage::Near);
    bench.approve_until("later", Cutoff::At(AT + 7200), 0..5);
    let mut member = Member::start(&bench, 0);
    member.1.command(Command::Unready(SUCCESSOR));
    member.turn(&mut bench, AT);
    bench.reach(4..5, Stage::Ready);
    assert!(!is_open(&bench, "later") && bench.ledger.successor.is_none());
    member.1.command(Command::Founded(SUCCESSOR));
    member.turn(&mut bench, AT);
    assert_eq!(bench.ledger.successor, Some(SUCCESSOR));
}

#[test]
fn a_clock_that_no_peer_agrees_with_only_lowers_the_stage() {
    let mut bench = Bench::open(0);
    agree(&mut bench, 0..1, TIMED, Stage::Near);
    let mut member = Member::start(&bench, 0);
    member.0.links.is_clock_doubted = true;
    member.outwait(&mut bench);
    member.0.now += Duration::from_secs(PATIENCE_S);
    member.turn(&mut bench, AT + 2 * PATIENCE_S);
    assert_eq!(bench.ledger.handovers.of(0).unwrap().stage, Stage::Approved);
    member.turn(&mut bench, AT);
    assert_eq!(bench.ledger.handovers.of(0).unwrap().stage, Stage::Near);
}

#[test]
fn a_clock_that_is_wrong_for_a_while_lets_no_night_pass_a_timed_change() {
    for wrong in [AT + 86_400, AT - 86_400] {
        let mut bench = Bench::open(0);
        agree(&mut bench, 0..5, TIMED, Stage::Near);
        bench.approve_until("later", Cutoff::At(AT + 7200), 0..5);
        bench.approve("manual", 0..5);
        let mut member = Member::start(&bench, 0);
        // The peers' clocks are compared only a moment after the jump.
        member.turn(&mut bench, wrong);
        member.0.links.is_clock_doubted = true;
        member.0.now += Duration::from_secs(600);
        member.turn(&mut bench, wrong);
        assert!(!is_open(&bench, "later") && !is_open(&bench, "manual"));
    }
}

/// The first member leaves, and the others' positions move.
fn successor_of(bench: &Bench) -> Arc<Roster> {
    let old = &bench.members[0].roster;
    Roster::new(old.name(), Some(old.id()), old.cards()[1..].to_vec()).unwrap().into()
}

fn token() -> (Subject, Decision) {
    (Subject::Token("job".into()), Decision::start(Revision::SECOND, Value::Digest(SUCCESSOR)))
}

#[test]
fn the_next_ledger_has_the_names_and_the_decisions_of_those_that_stay_and_no_later_ones() {
    let mut bench = Bench::open(0);
    bench.approve("cancelled", 0..5);
    bench.cancel("cancelled", 0..5);
    let (subject, granted) = token();
    decide(&mut bench, 0..2, subject.clone(), granted);
    bench.choose_successor();
    let revoked = Decision::end(granted.revision);
    assert_eq!(decide(&mut bench, 1..2, subject.clone(), revoked), [Rejected::WrongPhase]);

    let state = Lasting::decode(&bench.ledger.lasting().unwrap().encode()).unwrap();
    let next = Ledger::starting_from(&successor_of(&bench), state);
    assert_eq!(next.names.earlier().usage("cancelled"), Some(Usage::Cancelled));
    assert!(!next.names.contains("night"), "it had no receipt, and may open again");
    assert_eq!(next.decisions.get("bank-000", &subject), None);
    assert_eq!(next.decisions.get("bank-001", &subject), Some(granted));
    assert_eq!(next.decisions.get("bank-001", &Subject::Roster), None);
}

/// The fourth release's transfer had room for 685 words of each of seven banks.
#[test]
fn a_vote_crosses_a_change_that_drops_hundreds_of_nights() {
    let mut bench = Bench::open(0);
    bench.cancel("night", 1..2);
    let names = Vec::from_iter((0..700).map(|day| format!("night-{day}")));
    names.iter().for_each(|name| drop(bench.approve(name, 0..5)));
    bench.choose_successor();
    let next = Ledger::starting_from(&successor_of(&bench), bench.ledger.lasting().unwrap());
    let approval = |name: &str| next.decisions.get("bank-001", &Subject::Approval(name.into()));
    assert!(approval("night").is_some_and(|it| it.ended), "the vote is lost");
    assert!(names.iter().all(|name| approval(name).is_some_and(|it| !it.ended)));
}

#[test]
fn a_member_signs_only_what_it_has_saved_and_a_newcomer_takes_no_other_state() {
    let mut bench = Bench::open(0);
    let (old, new) = (bench.members[0].roster.id(), successor_of(&bench));
    let (subject, granted) = token();
    decide(&mut bench, 1..2, subject.clone(), granted);
    agree(&mut bench, 0..5, Change::to(new.id(), None), Stage::Ready);
    let mut signer = Member::start(&bench, 1);
    assert!(signer.1.change.is_none());
    signer.turn(&mut bench, 0);
    let change = signer.1.change.clone().unwrap();
    let state = STATES.salvage_bytes(&mut signer.0.disk, &(old, new.id())).unwrap();
    // A restart in the old epoch must not erase it.
    let started = crate::EpochChange { successor: old, ..change.clone() };
    Start::default().begin(&mut signer.0.disk, &bench.members[1].roster, started);
    assert_eq!(Start::serve(&mut signer.0.disk, &new), Some(state.clone()));

    let members = bench.members.iter().map(|own| Identity::new(new.clone(), own.secrets.clone()));
    (bench.members, bench.committee) = (members.flatten().collect(), new.committee());
    let (mut station, mut start) = (Station::new(&bench, 0), Start::of(&new).unwrap());
    assert!(start.begin(&mut station.disk, &new, change).is_none());
    assert!(station.bare_turn(&bench, |cx| start.fetch(cx)).is_none());
    station.hear_on(1, super::Request::State, Lasting::default().encode());
    for _ in 0..2 {
        assert!(station.bare_turn(&bench, |cx| start.fetch(cx)).is_none());
        station.now += Duration::from_secs(60);
    }
    assert_eq!(station.io.reputation.guilty_of(Offence::WrongData), set([1]));
    station.hear_on(2, super::Request::State, state.clone());
    let ledger = station.bare_turn(&bench, |cx| start.fetch(cx)).unwrap();
    assert_eq!(ledger.decisions.get("bank-001", &subject), Some(granted));
    assert_eq!(Start::serve(&mut station.disk, &new), Some(state));
}

/// A dropped night reopens with the same ids, and an audit may have published the seeds of its lots.
#[test]
fn a_night_that_reopens_with_the_same_cards_has_other_keys() {
    let bench = Bench::open(0);
    let (old, session) = (&bench.members[0].roster, bench.session());
    let same = Roster::new(old.name(), Some(old.id()), old.cards().to_vec()).unwrap();
    for next in [same, old.upgraded(Upgrade { from: 5, to: 6 })] {
        let context = crate::ledger::Session::context_of(&next, session.terms.proposal, session.id);
        assert_ne!(context, session.context);
    }
}
