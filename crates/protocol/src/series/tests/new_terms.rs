//! What comes across a change of terms, and what does not.

use super::*;

const COARSE: &str = "swap house, loan house, fx house";

fn at_alerts() -> Rig {
    Rig::running(terms(Disclosure::Alerts, "limits"), &tables(USUAL, 0))
}

fn replace_publisher(rig: &mut Rig) {
    rig.terms.publishing.as_mut().unwrap().key = Some(PublicKey([7; 32]));
}

#[test]
fn tables_count_only_under_the_declarations_that_read_them() {
    let job = |limit: &str| Job {
        source: format!(
            "axis i = 2  axis j = 2  param limit{limit}\ninput x[i, j]: integer in 0 .. 9\n\
             output o[i, j]: integer = sum(x, bank) > limit"
        ),
        params: [("limit".into(), vec![1, 2, 3, 4])].into(),
        ..Job::default()
    };
    let first = job("[i, j]: integer");
    for other in ["[i, j]: decimal(2)", "[j, i]: integer"].map(job) {
        let mut rig = Rig::running(terms_of(&first, "limit"), &first);
        let refusal = rig.offer(&other, &[]).unwrap_err();
        assert!(refusal.contains("without `param limit[i = 2, j = 2]: integer`"), "{refusal}");

        rig.terms = terms_of(&other, "limit");
        rig.order(0..7, None);
        assert!(rig.check().is_err() && rig.series().version.is_none());
        rig.order(0..3, Some(&other));
        rig.check().unwrap();
        assert_eq!(rig.job(), other);
    }
    let mut rig = Rig::running(terms_of(&first, ""), &first);
    rig.terms = terms_of(&job("[i, j]: integer  # whole dollars"), "");
    rig.order(0..7, None);
    rig.check().unwrap();
    assert_eq!(rig.job().params, first.params);
}

#[test]
fn limits_take_a_first_currency_and_no_second() {
    let mut rig = Rig::usual("limits");
    for (currency, holds) in [("USD", true), ("EUR", false), ("USD", true)] {
        let source = library::with_currency(&rig.terms.job.source, Some(currency));
        rig.terms.job = Job { source, ..Job::default() }.into();
        rig.order(0..7, None);
        assert_eq!((rig.check().is_ok(), rig.series().version.is_some()), (holds, holds));
    }
}

#[test]
fn tables_that_come_with_new_terms_replace_the_reviewed_ones_and_all_that_was_published() {
    // The last copy comes with the quorum, or after the old tables have come across.
    for first_with_copy in [0, 4] {
        let mut rig = at_alerts();
        rig.offer(&tables(USUAL, 1), &[]).unwrap();
        rig.terms = terms(Disclosure::Groups, "limits");
        for bank in 0..7 {
            rig.order(bank..bank + 1, Some(&tables(COARSE, 0)).filter(|_| bank >= first_with_copy));
            rig.check().unwrap();
        }
        assert_eq!(rig.job(), tables(COARSE, 0));
        rig.offer(&tables(COARSE, 2), &[]).unwrap();
        assert_eq!(rig.job(), tables(COARSE, 2));
    }
}

#[test]
fn copies_wait_for_their_terms_over_any_number_of_nights() {
    let mut rig = at_alerts();
    let old = std::mem::replace(&mut rig.terms, terms(Disclosure::Groups, "limits"));
    rig.order(0..3, Some(&tables(COARSE, 0)));
    let new = std::mem::replace(&mut rig.terms, old);
    rig.night("2030-01-10");
    rig.terms = new;
    rig.order(3..7, None);
    rig.check().unwrap();
    assert_eq!(rig.job(), tables(COARSE, 0));
}

#[test]
fn a_fixed_catalogue_ends_the_reviewed_tables() {
    let mut rig = Rig::usual("limits");
    let fixed =
        StandingTerms { job: tables(COARSE, 0).into(), publishing: None, ..rig.terms.clone() };
    for terms in [fixed, rig.terms.clone()] {
        rig.terms = terms;
        rig.order(0..7, None);
        rig.check().unwrap();
        assert!(rig.series().reviewed.is_none() && rig.series().version.is_none());
    }
}

#[test]
fn waiting_copies_undo_no_later_review_and_that_review_serves_no_other_program() {
    for level in [Disclosure::Alerts, Disclosure::Groups] {
        let mut rig = at_alerts();
        let old = std::mem::replace(&mut rig.terms, terms(level, "limits"));
        replace_publisher(&mut rig);
        rig.order(0..3, Some(&tables(USUAL, 0)));
        let new = std::mem::replace(&mut rig.terms, old);
        let later = rig.publish(&tables(COARSE, 9), &[]);
        rig.review(0..7, &later);
        rig.check().unwrap();
        rig.terms = new;
        rig.order(3..7, None);
        let goes_on = rig.check().is_ok();
        assert_eq!(goes_on, level == Disclosure::Alerts);
        let in_force = rig.series().version.as_ref().map(Version::tables);
        assert_eq!(in_force, goes_on.then_some([later.tables; 2]));
    }
}

#[test]
fn the_ledger_knows_which_orders_have_had_their_quorum() {
    let mut rig = Rig::usual("limits");
    let old = std::mem::replace(&mut rig.terms, terms(Disclosure::Alerts, "limits"));
    rig.order(0..1, None);
    let revision = rig.revision;
    assert!(!rig.series().has_left("bank-000", revision));
    rig.order(1..7, None);
    rig.terms = old;
    rig.order(1..7, None);
    assert!(rig.series().has_left("bank-000", revision));
    assert!(!rig.series().has_left("bank-000", rig.revision));
}

#[test]
fn copies_need_the_publisher_once_new_terms_have_had_a_night() {
    let mut rig = at_alerts();
    rig.terms = terms(Disclosure::Groups, "limits");
    rig.order(0..7, None);
    rig.check().unwrap();
    rig.night("2030-01-10");
    rig.order(4..7, Some(&tables(COARSE, 0)));
    rig.check().unwrap();
    assert_eq!(rig.job(), tables(USUAL, 0));
}

#[test]
fn holidays_stay_while_new_terms_are_checked() {
    let mut rig = Rig::usual("holidays");
    rig.night("2030-01-01");
    rig.offer(&tables(USUAL, 0), &["2030-01-20"]).unwrap();
    rig.terms.cold = true;
    rig.order(0..7, None);
    assert!(rig.series().version.is_none() && rig.series().holidays().len() == 1);
}

#[test]
fn holidays_are_measured_under_new_terms_and_past_ones_hold_nothing_up() {
    for (allow, most, left) in
        [("limits,holidays", 2, 2), ("limits,holidays", 1, 1), ("limits", 0, 1)]
    {
        let mut rig = Rig::usual("holidays");
        rig.night("2030-01-01");
        rig.offer(&tables(USUAL, 0), &["2030-01-20", "2030-02-20"]).unwrap();
        rig.night("2030-01-21");
        rig.terms = terms(Disclosure::Groups, allow);
        rig.terms.publishing.as_mut().unwrap().max_holidays = most;
        rig.order(0..7, None);
        rig.check().unwrap();
        assert_eq!(rig.series().holidays().len(), left);
        rig.offer(&tables(USUAL, 1), &[]).unwrap();
    }
}

#[test]
fn other_tables_keep_the_reviewed_ones_from_a_new_program_also_after_its_quorum() {
    for level in [Disclosure::Alerts, Disclosure::Groups] {
        let mut rig = at_alerts();
        rig.offer(&tables(USUAL, 1), &[]).unwrap();
        let before = rig.series().version.clone();
        rig.terms = StandingTerms { cold: true, ..terms(level, "limits") };
        for bank in 0..7 {
            rig.order(bank..bank + 1, Some(&tables(COARSE, bank)).filter(|_| bank >= 4));
            _ = rig.check();
        }
        assert_eq!(rig.series().version, before.filter(|_| level == Disclosure::Alerts));
    }
}

#[test]
fn a_member_keeps_the_earlier_terms_while_carried_tables_may_become_contested() {
    let mut rig = at_alerts();
    let earlier = rig.terms.id().digest;
    rig.terms.cold = true;
    rig.order(0..7, None);
    rig.check().unwrap();
    let mut station = Station::new(&rig.bench, 0);
    for (digest, document) in &rig.documents {
        DOCUMENTS.put_bytes(&mut station.disk, digest, document.0.clone());
    }
    let mut editor = Editor::load(&mut station.disk);
    for is_kept in [true, false] {
        station.bare_turn(&rig.bench, |cx| {
            cx.thorough = true;
            editor.advance(cx, &Default::default(), 0);
        });
        assert_eq!(Document::load(&mut station.disk, earlier).is_some(), is_kept);
        if is_kept {
            rig.night("2030-01-10");
        }
    }
}

#[test]
fn a_review_that_was_read_under_earlier_terms_does_not_count() {
    let mut rig = Rig::running(terms(Disclosure::Alerts, "limits"), &tables(USUAL, 0));
    let publication = rig.publish(&tables("swap house, loan house", 0), &[]).digest();
    let late = Vote::Review { terms: rig.terms.id().digest, publication };
    rig.terms = terms(Disclosure::Groups, "limits");
    rig.order(0..7, None);
    assert_eq!(rig.cast(0..1, late), [Rejected::WrongPhase]);
}

#[test]
fn a_night_that_opened_ahead_of_its_date_does_not_stay_the_last() {
    let mut rig = Rig::usual("limits,holidays");
    rig.night("2030-06-01");
    rig.night("2030-01-01");
    rig.offer(&tables(USUAL, 0), &["2030-02-01"]).unwrap();
    assert_eq!(rig.series().holidays(), ["2030-02-01".parse().unwrap()].into());
}
