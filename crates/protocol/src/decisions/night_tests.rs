//! Decisions on nights, on a [`Bench`] of seven parties: t is 2 and a quorum is 5.

use super::{Decision, Subject, Value};
use crate::{
    Cutoff, MAX_APPROVALS, MAX_IDLE_DECISIONS, Rejected, Terms, Vote,
    bench::{Bench, set},
};
use tidewater_base::{Digest, Party, Revision};

fn terms(bench: &Bench, name: &str, cutoff: u64) -> Terms {
    Terms { name: name.into(), cutoff: Cutoff::At(cutoff), ..bench.session().terms.clone() }
}

fn of(bench: &Bench, party: Party, subject: Subject) -> Option<Decision> {
    bench.ledger.decisions.get(&bench.members[0].roster.cards()[party].name, &subject)
}

fn start(revision: u64, terms: &Terms) -> Decision {
    Decision::start(Revision::new(revision).unwrap(), Value::Digest(terms.proposal))
}

#[test]
fn an_approval_that_runs_again_takes_no_cancel_back_and_a_higher_one_does() {
    let mut bench = Bench::open(0);
    let night = bench.session().terms.clone();
    let next = terms(&bench, "next", 12);
    bench.approve_terms([0], &next);
    for terms in [&night, &next] {
        assert_eq!(bench.cancel(&terms.name, [0]), None);
        assert_eq!(bench.approve_terms([0], terms)[0], Rejected::Repeated);
    }
    assert!(bench.ledger.approvals.is_empty() && bench.session().cancels == set([0]));
    assert_eq!(bench.decide([0], Subject::Approval("night".into()), start(2, &night)), None);
    assert!(bench.session().cancels.is_empty());
}

#[test]
fn what_was_decided_before_a_night_opened_counts_in_it_and_goes_with_it() {
    let mut bench = Bench::open(0);
    let next = terms(&bench, "next", 12);
    let extension = || Subject::Extension("next".into());
    assert_eq!(bench.decide([0], extension(), start(20, &next)), Some(Rejected::NoSession));
    bench.approve_terms(0..4, &next);
    assert_eq!(bench.decide(0..4, extension(), start(20, &next)), None);
    bench.cancel("next", [6]);
    bench.approve_terms([4], &next);
    bench.decide([4], extension(), start(30, &next));
    let session = bench.ledger.session_named("next").unwrap();
    assert_eq!((session.cancels, session.closing.cutoff), (set([6]), Cutoff::At(20)));

    bench.cancel("next", 0..4);
    let is_of_it = |subject: &Subject| subject.night() == Some("next");
    assert!(!bench.ledger.decisions.rows().any(|(_, row)| row.iter().any(|(it, _)| is_of_it(it))));
    assert_eq!(bench.approve_terms([5], &next), [Rejected::NameTaken; 2]);
}

#[test]
fn a_word_on_a_cut_off_goes_when_the_bank_leaves_its_terms_and_counts_for_no_others() {
    for withdraws in [true, false] {
        let mut bench = Bench::open(0);
        let next = terms(&bench, "next", 12);
        let words = [Subject::Cutoff, Subject::Extension].map(|kind| kind("next".into()));
        bench.approve_terms([0], &next);
        words
            .iter()
            .for_each(|it| assert_eq!(bench.decide([0], it.clone(), start(20, &next)), None));
        if withdraws {
            bench.cancel("next", [0]);
            bench.decide([0], Subject::Approval("next".into()), start(2, &next));
        } else {
            bench.approve_terms(1..6, &Terms { proposal: Digest([9; 32]), ..next });
            assert!(bench.ledger.session_named("next").unwrap().closing.extensions.is_empty());
        }
        assert_eq!(words.map(|it| of(&bench, 0, it)), [None; 2]);
    }
}

/// Otherwise a node with more approvals than the list holds would cast them for ever, each displacing another.
#[test]
fn a_full_list_takes_only_terms_that_are_later_than_its_earliest() {
    let mut bench = Bench::open(0);
    let days = Vec::from_iter(
        (0..=MAX_APPROVALS as u64).map(|day| terms(&bench, &format!("day-{day}"), day)),
    );
    days.iter().for_each(|day| assert_eq!(bench.approve_terms([0], day), []));
    assert!(bench.ledger.listed_by(0).eq(&days[1..]));
    assert_eq!(bench.commit([(0, Vote::Terms(days[0].clone()))]), [Rejected::Full]);
    bench.cancel("day-5", [0]);
    assert_eq!(bench.commit([(0, Vote::Terms(days[0].clone()))]), []);
}

#[test]
fn endings_push_out_no_decision_on_a_night_that_is_open_or_listed() {
    let mut bench = Bench::open(0);
    let next = terms(&bench, "next", 12);
    bench.approve_terms([0], &next);
    bench.cancel("night", [0]);
    (0..=MAX_IDLE_DECISIONS).for_each(|at| assert_eq!(bench.cancel(&at.to_string(), [0]), None));
    let has = |name: &str| of(&bench, 0, Subject::Approval(name.into())).is_some();
    assert_eq!(["night", "next", "0", "1"].map(has), [true, true, false, true]);
}

#[test]
fn a_liars_decisions_of_any_number_and_order_change_only_its_own_approval() {
    let numbers = [1, 2, 3, Revision::MAX.get() - 1, Revision::MAX.get()];
    for (own, lie) in numbers.into_iter().flat_map(|own| numbers.map(|lie| (own, lie))) {
        for (ends, is_late) in [(false, false), (false, true), (true, false), (true, true)] {
            let mut bench = Bench::open(0);
            let next = terms(&bench, "next", 12);
            let false_word = Decision {
                ended: ends,
                ..start(lie, &Terms { proposal: Digest([9; 32]), ..next.clone() })
            };
            let mut words = [false_word, start(own, &next).after(ends.then_some(false_word))];
            words.rotate_left(is_late.into());
            let words = words.map(|it| Vote::decide(Subject::Approval("next".into()), it));
            let listing = Vote::Terms(next.clone());
            bench.commit(words.into_iter().chain([listing]).map(|vote| (6, vote)));

            assert_eq!(bench.approve_terms(0..4, &next), []);
            let stands = own > lie || own == lie && is_late && !ends;
            assert_eq!(bench.ledger.session_named("next").is_some(), stands, "{own} and {lie}");
            bench.approve_terms([4], &next);
            assert_eq!(bench.ledger.session_named("next").unwrap().terms, next);
        }
    }
}
