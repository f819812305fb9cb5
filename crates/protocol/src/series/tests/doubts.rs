//! States that release 5 may have left wrong.

use super::*;
use std::sync::Arc;

/// Whether the series has tables in force after the upgrade.
fn goes_on(rig: &mut Rig) -> bool {
    let ledger = &mut rig.bench.ledger;
    let series = Series::clone(&ledger.series[PREFIX]).without_doubts(&ledger.decisions, PREFIX);
    ledger.series.insert(PREFIX.into(), series.into());
    ledger.begin_series(&rig.bench.members[0].roster);
    _ = rig.check();
    rig.series().version.is_some()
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
    assert!(!goes_on(&mut ignored));
    let listed = ignored.series().newest().cloned().unwrap();
    ignored.review(0..3, &listed);
    ignored.check().unwrap();
    assert_eq!(ignored.job(), tables(USUAL, 0));

    let mut revived = Rig::usual("limits");
    revived.terms.publishing.as_mut().unwrap().key = None;
    revived.order(0..7, None);
    revived.check().unwrap();
    assert!(!goes_on(&mut revived));
}

#[test]
fn tables_that_name_no_scale_and_unmeasured_limits_count_no_longer() {
    let mut own = tables(USUAL, 0);
    own.source += "# A program of the banks' own.\n";
    let bare = Job { source: String::new(), ..own.clone() };
    assert!(terms_of(&own, "").build(&bare, &bare).unwrap_err().contains("0.5.0"));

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
