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
    let history =
        [start(1, X), amended, Decision::end(number(1)), start(3, X), Decision::end(number(3))];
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
        station.io.outbox.end_later(&mut station.disk, &bench.ledger, &token());
        if has_restarted {
            station.io.outbox = Outbox::load(&mut station.disk, &bench.members[0]);
        }
        assert!(station.io.outbox.own(&bench.ledger).has_ended(&token()));
        cast(&mut bench, token(), start(stands, X));
        let endings = station.io.outbox.take_unnumbered(&mut station.disk, &bench.ledger);
        assert_eq!(endings.contains(&token()), is_posted);
    }
}

#[test]
fn the_ledger_takes_one_import_for_each_bank_and_it_replaces_nothing() {
    let mut bench = Bench::open(0);
    let other = Subject::Order("nightly".into());
    let import = |all: &[&Subject]| {
        (0, Vote::Import(all.iter().map(|it| ((*it).clone(), X)).collect()).into())
    };
    cast(&mut bench, token(), Decision::end(Revision::FIRST));
    assert_eq!(bench.commit([import(&[&Subject::Roster])]), [Rejected::Malformed]);
    assert_eq!(bench.commit([import(&[&token(), &other])]), []);
    assert!(standing(&bench, &token()).unwrap().ended);
    assert_eq!(standing(&bench, &other), Some(start(0, X)));

    let revived = Subject::Token("of an older backup".into());
    assert_eq!(bench.commit([import(&[&revived])]), [Rejected::Repeated]);
    assert_eq!(standing(&bench, &revived), None);
}

#[test]
fn a_bank_whose_old_ledger_is_behind_that_of_an_honest_member_imports_none_of_its_list() {
    let extent = |bench: &Bench, roster, lists| Extent {
        roster: Digest([roster; 32]),
        lists: [(bench.members[0].roster.cards()[0].name.clone(), lists)].into(),
    };
    // Two of the seven may lie, and five are a quorum.
    for (others, is_listed) in [
        (vec![(0, 3), (0, 3), (0, 2), (0, 0)], true),
        (vec![(0, 9), (1, 3), (0, 3), (0, 3), (0, 3), (0, 3)], true),
        (vec![(0, 3), (0, 4), (0, 4), (0, 4)], false),
        (vec![(0, 3), (1, 0), (1, 0), (1, 0)], false),
        // The first quorum has the two members that were down at the bank's last word.
        (vec![(0, 3), (0, 3), (0, 4), (0, 4), (0, 4)], false),
    ] {
        let mut bench = Bench::open(0);
        let mut station = Station::new(&bench, 0);
        let order_of = Subject::Order("nightly".into());
        let import = Import {
            unlisted: vec![(token(), X)],
            listed: vec![(order_of.clone(), X)],
            extent: Some(extent(&bench, 0, 3)),
        };
        station.turn(&bench, |cx, _| cx.decide(Command::Import(import))).unwrap();
        for (party, (roster, lists)) in (1..).zip(others.clone()) {
            order(&mut bench, &mut station);
            assert_eq!(standing(&bench, &token()), None, "it waits for a quorum that vouches");
            let vote = Vote::Extent(extent(&bench, roster, lists));
            assert_eq!(bench.commit([(party, vote.into())]), []);
        }
        order(&mut bench, &mut station);
        assert_eq!(standing(&bench, &token()), Some(start(0, X)));
        assert_eq!(standing(&bench, &order_of).is_some(), is_listed, "{others:?}");
    }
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
fn the_largest_import_fits_a_vote() {
    let entry = (Subject::Token("x".repeat(crate::MAX_NAME)), X);
    let mut all = vec![entry; crate::MAX_IMPORTS];
    let mut order = crate::series::Order { tables: Some(Digest::default()), ..Default::default() };
    order.terms.publisher = Some(crate::series::Signer::member(""));
    all[..MAX_ORDERS].iter_mut().for_each(|(_, value)| *value = Value::Order(order));
    let vote = crate::Vote::from(Vote::Import(all));
    assert!(vote.encode().len() <= tidewater_log::MAX_VOTE);
}
