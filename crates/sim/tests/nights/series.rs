//! A series whose publisher lies, beside lying banks.

use crate::*;
use tidewater_sim::{
    campaign,
    series::{self, Story},
};

#[test]
fn nights_open_although_the_publisher_floods_and_the_liars_only_check() -> Outcome {
    let scenario = Scenario { corrupt: set([2, 5]), ..Scenario::calm(7, 1, &[SUMS]) };
    let story =
        Story { nights: 2, has_publisher: true, carries: false, floods: true, adds_cells: true };
    let tally = series::run(scenario, story)?.tally;
    assert!(
        tally.of("nights of a series") == 4 && tally.of("publications in force") > 20,
        "{tally:?}"
    );
    Ok(())
}

#[test]
fn seeds_keep_a_series_promises() {
    let summary = campaign::run(0..16, 8, |seed| series::drawn(seed, 4..=7), |_, _| {});
    assert!(summary.failed.is_empty(), "{:?}", summary.failed);
    for what in ["publications in force", "blank groups", "equivocations", "tables withheld"] {
        assert!(summary.tally.of(what) > 0, "no {what} in {:?}", summary.tally);
    }
    assert!(summary.tally.of("reviews in force") > summary.passed);
}
