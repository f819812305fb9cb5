//! The rule and the outbox, on a [`Bench`] of seven parties.

use super::*;
use crate::{
    MAX_IDLE_DECISIONS, MAX_ORDERS, Refusal, Rejected, Reply,
    bench::{Bench, Station},
};
use tidewater_base::Digest;

const X: Value = Value::Digest(Digest([1; 32]));
const Y: Value = Value::Digest(Digest([2; 32]));

fn token() -> Subject {
    Subject::Token("job".into())
}

fn number(revision: u64) -> Revision {
    Revision::try_from(revision).unwrap()
}

fn start(revision: u64, value: Value) -> Decision {
    Decision::start(number(revision), value)
}

fn cast(bench: &mut Bench, subject: Subject, decision: Decision) -> Option<Rejected> {
    bench.commit([(0, Vote::Decide(subject, decision).into())]).pop()
}

fn standing(bench: &Bench, subject: &Subject) -> Option<Decision> {
    bench.ledger.decisions.get(&bench.members[0].roster.cards()[0].name, subject)
}

fn give(bench: &Bench, station: &mut Station, command: Command) -> Result<Decision, Refusal> {
    match station.turn(bench, |cx, _| cx.decide(command))? {
        Reply::Posted(_, decision) => Ok(decision),
        other => panic!("{other:?}"),
    }
}

fn order(bench: &mut Bench, station: &mut Station) {
    let votes = station.io.outbox.due(&mut station.disk, &bench.ledger);
    assert_eq!(bench.commit(votes.into_iter().map(|vote| (0, vote.into()))), []);
}

#[test]
fn any_order_of_a_banks_votes_leaves_the_same_decision() {
    let amended = Decision { serial: 1, ..start(1, Y) };
    let ended = Decision::end(number(1)).after(Some(amended));
    let again = start(3, X).after(Some(ended));
    let history = [start(1, X), amended, ended, again, Decision::end(number(3)).after(Some(again))];
    let mut bench = Bench::open(0);
    for len in 1..=history.len() {
        for order in 0..len.pow(len as u32) {
            bench.ledger.decisions = Decisions::default();
            let mut highest = 0;
            for at in (0..len).map(|step| order / len.pow(step as u32) % len) {
                cast(&mut bench, token(), history[at]);
                highest = highest.max(at);
                assert_eq!(standing(&bench, &token()), Some(history[highest]));
            }
        }
    }
}

#[test]
fn one_revision_takes_no_other_value_but_by_its_next_amendment() {
    let mut bench = Bench::open(0);
    assert_eq!(cast(&mut bench, token(), start(1, X)), None);
    for serial in [0, 2, u32::MAX] {
        let other = Decision { serial, ..start(1, Y) };
        assert_eq!(cast(&mut bench, token(), other), Some(Rejected::Repeated));
    }
}

#[test]
fn a_request_that_runs_again_repeats_itself_and_undoes_no_ending() {
    let mut bench = Bench::open(0);
    let station = &mut Station::new(&bench, 0);
    let request = |revision, value| Command::Start(token(), number(revision), value);
    let first = give(&bench, station, request(1, X)).unwrap();
    assert_eq!(station.io.outbox.outcome(&bench.ledger, &token(), first), None);
    assert_eq!(station.io.outbox.own(&bench.ledger).in_force(&token()), None);
    order(&mut bench, station);
    assert_eq!(station.io.outbox.outcome(&bench.ledger, &token(), first), Some(Ok(())));
    assert_eq!(give(&bench, station, request(1, X)), Ok(first));
    assert_eq!(
        give(&bench, station, request(1, Y)),
        Err(Refusal::Overruled(token(), first.into()))
    );

    let end = give(&bench, station, Command::End(token())).unwrap();
    assert_eq!(station.io.outbox.own(&bench.ledger).in_force(&token()), None, "it acts at once");
    assert_eq!(give(&bench, station, request(2, X)), Err(Refusal::CatchingUp));
    order(&mut bench, station);
    assert_eq!(give(&bench, station, request(1, X)), Err(Refusal::Overruled(token(), end.into())));
    give(&bench, station, request(2, X)).unwrap();
    order(&mut bench, station);
    assert_eq!(station.io.outbox.own(&bench.ledger).in_force(&token()), X.digest());
}

#[test]
fn an_ending_that_runs_again_ends_no_later_order_or_approval_of_a_roster() {
    let roster = Value::Roster { successor: X.digest().unwrap(), at: None, upgrade: None };
    for (subject, value) in [(Subject::Order("n".into()), X), (Subject::Roster, roster)] {
        let mut bench = Bench::open(0);
        let station = &mut Station::new(&bench, 0);
        let mut decide = |command| {
            let answer = give(&bench, station, command);
            order(&mut bench, station);
            answer
        };
        decide(Command::Start(subject.clone(), number(7), value)).unwrap();
        let first = decide(Command::End(subject.clone())).unwrap();
        assert_eq!(decide(Command::End(subject.clone())), Ok(first));
        let second = decide(Command::Start(subject.clone(), number(8), value)).unwrap();
        assert_eq!(decide(Command::End(subject.clone())), Err(second.is_not_meant(&subject)));
        assert!(decide(Command::EndRevision(subject.clone(), number(8))).unwrap().ended);
    }
}

#[test]
fn a_start_that_was_checked_before_an_ending_does_not_follow_it() {
    let mut bench = Bench::open(0);
    let mut station = Station::new(&bench, 0);
    let first = give(&bench, &mut station, Command::StartAfter(None, token(), number(1), X)).ok();
    order(&mut bench, &mut station);
    let ending = give(&bench, &mut station, Command::End(token())).ok();
    order(&mut bench, &mut station);
    let mut after =
        |read| give(&bench, &mut station, Command::StartAfter(read, token(), number(2), Y));
    assert!(after(first).is_err() && after(ending).is_ok());
}

#[test]
fn an_ending_counts_a_vote_that_was_on_its_way_before_a_restart() {
    let mut bench = Bench::open(0);
    let station = &mut Station::new(&bench, 0);
    let late = give(&bench, station, Command::Start(token(), number(5), X)).unwrap();
    station.io.outbox = Outbox::load(&mut station.disk, &bench.members[0]);
    give(&bench, station, Command::End(token())).unwrap();
    order(&mut bench, station);
    assert_eq!(cast(&mut bench, token(), late), Some(Rejected::Repeated));

    let unknown = Subject::Order("never set".into());
    assert_eq!(give(&bench, station, Command::End(unknown)), Ok(Decision::end(Revision::FIRST)));
}

#[test]
fn an_early_ending_that_is_read_from_a_disk_ends_no_revision_that_came_after_it() {
    for (has_restarted, stands, is_posted) in [(true, 3, true), (true, 4, false), (false, 4, true)]
    {
        let mut bench = Bench::open(0);
        let station = &mut Station::new(&bench, 0);
        cast(&mut bench, token(), start(3, X));
        station.io.outbox.end_later(&mut station.disk, &bench.ledger, &token(), None);
        if has_restarted {
            station.io.outbox = Outbox::load(&mut station.disk, &bench.members[0]);
        }
        assert!(station.io.outbox.own(&bench.ledger).has_ended(&token()));
        cast(&mut bench, token(), start(stands, X));
        let endings = station.io.outbox.take_unnumbered(&mut station.disk, &bench.ledger);
        endings.into_iter().for_each(|ending| drop(give(&bench, station, ending)));
        assert_eq!(station.io.outbox.own(&bench.ledger).has_ended(&token()), is_posted);
    }
}

#[test]
fn an_ending_that_names_its_revision_outlasts_a_stop_before_the_node_has_caught_up() {
    for (stands, is_ended) in [(2, true), (3, false)] {
        let mut bench = Bench::open(0);
        let station = &mut Station::new(&bench, 0);
        station.io.outbox.end_later(
            &mut station.disk,
            &bench.ledger,
            &token(),
            Some(Revision::SECOND),
        );
        station.io.outbox = Outbox::load(&mut station.disk, &bench.members[0]);
        cast(&mut bench, token(), start(stands, X));
        let endings = station.io.outbox.take_unnumbered(&mut station.disk, &bench.ledger);
        endings.into_iter().for_each(|ending| drop(give(&bench, station, ending)));
        assert_eq!(station.io.outbox.own(&bench.ledger).has_ended(&token()), is_ended);
    }
}

#[test]
fn a_start_that_waited_in_a_backup_follows_no_ending_that_came_since() {
    let mut bench = Bench::open(0);
    cast(&mut bench, token(), start(1, X));
    let decide =
        |bench: &Bench, command| give(bench, &mut Station::new(bench, 0), command).unwrap();
    let second = Command::Start(token(), Revision::SECOND, Y);
    let waiting = decide(&bench, second.clone());
    let ending = decide(&bench, Command::End(token()));
    let late = [ending, waiting].map(|it| (0, crate::Vote::decide(token(), it)));
    assert_eq!(bench.commit(late), [Rejected::Repeated]);
    let anew = decide(&bench, second);
    assert_eq!(bench.commit([(0, crate::Vote::decide(token(), anew))]), []);
}

#[test]
fn the_ledger_takes_one_first_token_for_each_bank_and_it_replaces_nothing() {
    let own = Subject::Token(FOLDER_TOKEN.into());
    let offer = |token: Option<Value>| (0, Vote::FirstToken(token.and_then(Value::digest)).into());
    for first in [None, Some(X)] {
        let mut bench = Bench::open(0);
        assert_eq!(bench.commit([offer(first)]), []);
        assert_eq!(bench.commit([offer(Some(Y))]), [Rejected::Repeated]);
        assert_eq!(standing(&bench, &own), first.map(|token| start(0, token)));
    }
    let mut bench = Bench::open(0);
    cast(&mut bench, own.clone(), Decision::end(Revision::FIRST));
    assert_eq!(bench.commit([offer(Some(X))]), []);
    assert!(standing(&bench, &own).unwrap().ended);
}

#[test]
fn no_ending_is_refused_for_lack_of_room_and_nothing_in_force_is_dropped_for_it() {
    let mut bench = Bench::open(0);
    let prefix = |at: usize| Subject::Order(at.to_string());
    (0..MAX_ORDERS).for_each(|at| assert_eq!(cast(&mut bench, prefix(at), start(1, X)), None));
    assert_eq!(cast(&mut bench, prefix(MAX_ORDERS), start(1, X)), Some(Rejected::Full));
    assert_eq!(cast(&mut bench, prefix(0), start(2, X)), None);
    let name = |at: usize| Subject::Token(at.to_string());
    for at in 0..=MAX_IDLE_DECISIONS {
        assert_eq!(cast(&mut bench, name(at), Decision::end(Revision::FIRST)), None);
    }
    assert!(standing(&bench, &name(0)).is_none() && standing(&bench, &name(1)).is_some());
    assert!((0..MAX_ORDERS).all(|at| standing(&bench, &prefix(at)).is_some()));
}

#[test]
fn what_has_stood_stays_ended_and_only_new_names_run_out() {
    let mut bench = Bench::open(0);
    let name = |at: usize| Subject::Token(at.to_string());
    let end = Decision::end(Revision::FIRST).after(Some(start(1, X)));
    let order = Subject::Order("night".into());
    for subject in [order.clone()].into_iter().chain((0..crate::MAX_LASTING_NAMES).map(name)) {
        assert_eq!([start(1, X), end].map(|it| cast(&mut bench, subject.clone(), it)), [None; 2]);
    }
    for subject in [order, name(0)] {
        assert_eq!(cast(&mut bench, subject, start(1, X)), Some(Rejected::Repeated));
    }
    for decision in [start(1, X), end] {
        assert_eq!(cast(&mut bench, name(usize::MAX), decision), Some(Rejected::Rationed));
    }
    assert_eq!(cast(&mut bench, name(0), start(2, X).after(Some(end))), None);
    assert_eq!(cast(&mut bench, Subject::Order("other".into()), start(1, X)), None);
}

#[test]
fn a_start_that_waited_in_a_backup_passes_for_no_amendment() {
    let mut bench = Bench::open(0);
    let mut backup = Station::new(&bench, 0);
    for revision in [1, 2] {
        give(&bench, &mut backup, Command::Start(token(), number(revision), X)).unwrap();
    }
    assert_eq!(cast(&mut bench, token(), start(2, Y)), None);
    order(&mut bench, &mut backup);
    assert_eq!(standing(&bench, &token()), Some(start(2, Y)));
}

#[test]
fn a_cancel_during_a_switch_is_only_a_vote_on_a_night_that_had_opened() {
    let mut bench = Bench::open(0);
    let mut station = Station::new(&bench, 0);
    let night = Subject::Approval("carried".into());
    assert_eq!(cast(&mut bench, night.clone(), start(1, X)), None);
    bench.decide(1..5, night.clone(), start(1, X));
    bench.ledger.carry(bench.committee);
    assert_eq!(give(&bench, &mut station, Command::End(night)).unwrap().value, X);
}
