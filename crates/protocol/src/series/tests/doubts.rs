//! States that release 5 may have left wrong.

use super::*;
use std::sync::Arc;

/// Whether the series has tables in force after the upgrade.
fn goes_on(rig: &mut Rig) -> bool {
    let ledger = &mut rig.bench.ledger;
    let would_stop = ledger.series[PREFIX].would_stop(&ledger.decisions, PREFIX);
    let series = Series::clone(&ledger.series[PREFIX]).without_doubts(&ledger.decisions, PREFIX);
    ledger.series.insert(PREFIX.into(), series.into());
    ledger.begin_series(&rig.bench.members[0].roster);
    _ = rig.check();
    assert_eq!(rig.series().version.is_none(), would_stop);
    !would_stop
}

#[test]
fn a_sound_series_goes_on_with_the_limits_that_it_has_come_to() {
    let mut rig = Rig::usual("limits");
    for day in 1..4 {
        rig.offer(&tables(USUAL, 2 * day), &[]).unwrap();
        rig.night(&format!("2030-01-0{day}"));
    }
    assert!(goes_on(&mut rig));
    assert_eq!(rig.job(), tables(USUAL, 6));
}

#[test]
fn a_review_ends_if_it_may_be_from_before_other_tables() {
    let mut ignored = Rig::usual("limits");
    ignored.order(0..7, Some(&tables("swap house", 0)));
    ignored.night("2030-01-10");
    // Neither may hide that.
    ignored.offer(&tables("swap house", 0), &[]).unwrap();
    ignored.order(0..7, None);
    assert!(!goes_on(&mut ignored));
    let listed = ignored.series().newest().cloned().unwrap();
    ignored.review(0..3, &listed);
    ignored.check().unwrap();
    assert_eq!(ignored.job(), tables("swap house", 0));

    let mut revived = Rig::usual("limits");
    revived.terms.publishing.as_mut().unwrap().key = None;
    revived.order(0..7, None);
    revived.check().unwrap();
    assert!(!goes_on(&mut revived));
}

#[test]
fn a_review_crosses_if_it_follows_a_night_or_a_quorum_has_given_its_tables() {
    for is_copied in [false, true] {
        let mut rig = Rig::usual("limits");
        rig.terms.cold = true;
        rig.order(0..7, Some(&tables(USUAL, 0)).filter(|_| is_copied));
        rig.check().unwrap();
        rig.night("2030-01-10");
        if !is_copied {
            let again = rig.publish(&tables(USUAL, 0), &[]);
            rig.review(0..3, &again);
            rig.check().unwrap();
        }
        rig.night("2030-01-11");
        assert!(goes_on(&mut rig));
    }
}

#[test]
fn tables_that_name_no_scale_count_only_under_the_declarations_that_they_had() {
    let mut own = tables(USUAL, 0);
    own.source += "# A program of the banks' own.\n";
    let mut rig = Rig::new(terms_of(&own, "limit"));
    rig.order(0..7, None);
    // The clearing job's tables name no declarations either.
    let bare = rig.publish(&tables(USUAL, 0), &[]);
    rig.review(0..3, &bare);
    rig.check().unwrap();
    assert!(goes_on(&mut rig));
    assert!(rig.offer(&tables(USUAL, 1), &[]).unwrap_err().contains("0.5.0"));
    rig.terms.cold = true;
    rig.order(0..7, None);
    rig.check().unwrap();
    assert_eq!(rig.job(), own);
    own.source = own.source.replacen("limit[cell]: decimal(2)", "limit[cell]: integer", 1);
    rig.terms = terms_of(&own, "limit");
    rig.order(0..7, None);
    assert!(rig.check().unwrap_err().contains("declares other tables"));
}

#[test]
fn unmeasured_limits_count_no_longer() {
    let mut terms = terms(Disclosure::Groups, "limits");
    terms.publishing.as_mut().unwrap().max_change_percent = 0;
    let mut rig = Rig::running(terms, &tables(USUAL, 0));
    let unmeasured = rig.publish(&tables(USUAL, 20), &[]);
    let series = Arc::make_mut(rig.bench.ledger.series.get_mut(PREFIX).unwrap());
    series.version.as_mut().unwrap().publication = unmeasured;
    rig.night("2030-01-10");
    assert!(goes_on(&mut rig));
    assert_eq!(rig.job(), tables(USUAL, 0));
}

/// Known issue 29.
#[test]
#[should_panic(expected = "the wrong scale is in force")]
fn tables_of_release_5_at_a_wrong_scale_do_not_cross_the_switch() {
    let mut own = tables(USUAL, 0);
    own.source += "# A program of the banks' own.\n";
    let mut terms = terms_of(&own, "limit");
    terms.publishing.as_mut().unwrap().max_change_percent = 100;
    let (mut rig, mut misread) = (Rig::running(terms, &tables(USUAL, 0)), tables(USUAL, 0));
    misread.params.get_mut("limit").unwrap().fill(1);
    let misread = rig.publish(&misread, &[]);
    let series = Arc::make_mut(rig.bench.ledger.series.get_mut(PREFIX).unwrap());
    series.version.as_mut().unwrap().publication = misread;
    assert!(!goes_on(&mut rig) || rig.job() == own, "the wrong scale is in force");
}
