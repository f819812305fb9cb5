//! A publisher changes nothing that the terms do not allow, by any detour.

use super::*;

fn no_share() -> StandingTerms {
    let mut terms = terms(Disclosure::Groups, "limits");
    terms.publishing.as_mut().unwrap().max_change_percent = 0;
    terms
}

#[test]
fn the_publication_in_force_is_measured_against_each_new_review() {
    let with_limit = |rows, limit| {
        let mut job = tables(rows, 0);
        job.params.insert("group_limit".into(), vec![limit, limit, limit, 50]);
        Job { source: library::source_at(Disclosure::Groups, &job), ..job }
    };
    for terms in [no_share(), terms(Disclosure::Groups, "limits")] {
        let mut rig = Rig::running(terms, &with_limit("swap a, loan b, fx c", 50));
        let [read, unread] = [50, 9_000_000].map(|limit| with_limit("swap x, loan y, fx z", limit));
        let publication = rig.publish(&read, &[]);
        rig.offer(&unread, &[]).unwrap();
        rig.night("2030-01-10");
        rig.review(0..3, &publication);
        assert!(rig.check().unwrap_err().contains("3 changes"));
        assert_eq!(rig.job(), read);
    }

    // One that is within its share stays, with no moment between.
    let mut rig = Rig::usual("limits");
    let first = rig.publish(&tables(USUAL, 1), &[]);
    rig.offer(&tables(USUAL, 2), &[]).unwrap();
    rig.offer(&tables(USUAL, 9), &[]).unwrap_err();
    rig.review(0..3, &first);
    rig.check().unwrap_err();
    assert_eq!(rig.job(), tables(USUAL, 2));
}

#[test]
fn a_catalogue_that_becomes_long_keeps_its_terms_and_their_floor() {
    let of = |groups: usize, floor| {
        let labels = || Vec::from_iter((0..groups).map(|at| at.to_string()));
        let group_of = (0..groups as u32).collect();
        let job =
            library::clearing(Disclosure::Groups, labels(), labels(), group_of, vec![1; groups]);
        library::with_floor(job, Some(floor)).unwrap()
    };
    let floor = library::Floor::Above(500);
    let reviewed = of(library::LONG_GROUPS - 1, floor);
    let mut rig = Rig::running(terms_of(&reviewed, "limits,cells"), &reviewed);
    // The publisher's own copy of the job has no floor.
    rig.offer(&of(library::LONG_GROUPS, library::Floor::None), &[]).unwrap();
    let job = rig.job();
    let text = library::ClearingText::of(&job).unwrap();
    assert!(text.is_long && text.floor == floor && terms_of(&job, "limits,cells") == rig.terms);
}

#[test]
fn tighter_terms_measure_the_publication_in_force() {
    let mut rig = Rig::usual("limits");
    rig.offer(&tables(USUAL, 1), &[]).unwrap();
    rig.night("2030-01-10");
    rig.terms = no_share();
    rig.order(0..7, None);
    rig.check().unwrap();
    assert_eq!(rig.job(), tables(USUAL, 0));
}

#[test]
fn liars_neither_keep_a_publication_beside_a_review_nor_drop_it() {
    for is_fit in [false, true] {
        let mut rig = Rig::usual("limits");
        let reviewed = rig.publish(&tables(USUAL, 1), &[]);
        rig.offer(&tables(USUAL, 2), &[]).unwrap();
        rig.review(0..3, &reviewed);
        let candidate = rig.series().candidate().unwrap().digest();
        for (banks, takes_publication) in [(5..7, !is_fit), (0..3, is_fit)] {
            rig.cast(banks, Vote::Checked { candidate, granted: [].into(), takes_publication });
        }
        assert_eq!(rig.series().version.as_ref().unwrap().reviewed, reviewed);
        assert_eq!(rig.job(), tables(USUAL, 1 + usize::from(is_fit)));
    }
}

#[test]
fn a_new_cell_raises_its_groups_limit_only_if_limits_may_change() {
    for (allow, alert) in [("cells", 1), ("cells,limits", 0)] {
        let mut rig = Rig::usual(allow);
        rig.offer(&tables(&format!("{USUAL}, nobody house, bond new"), 0), &[]).unwrap();
        let job = rig.job();
        // Filers of release 5 know only this text.
        let plain = library::clearing_source(Disclosure::Groups, allow == "cells");
        assert_eq!(reviews::unguarded(&job.source), plain);
        assert_eq!(split(&job).0, *rig.terms.job);
        let figure = |cell: &String| {
            [("swap", 20), ("bond", 10)].iter().find(|it| it.0 == cell).map_or(0, |it| it.1)
        };
        let books = vec![Some(job.axes["cell"].iter().map(figure).collect()); 7];
        let outcome = compile(job.into(), 7).unwrap().evaluate(&books);
        let alerts = outcome.outputs.iter().find(|it| it.name == "groups.alert").unwrap();
        assert_eq!(alerts.values, [alert, 0, 0, 0].map(Some), "{allow}");
    }
}

#[test]
fn tables_are_compared_by_their_labels() {
    let job = |rows: &str, limits: [i128; 3]| {
        let mut job = tables(rows, 0);
        job.source += "# A program of the banks' own.\n";
        job.params.get_mut("limit").unwrap()[..3].copy_from_slice(&limits);
        job
    };
    let first = job("fx a, swap a, loan b", [1, 2, 3]);
    let mut rig = Rig::running(terms_of(&first, "cell"), &first);
    for (rows, limits, table) in [
        ("fx a, loan a, swap b", [1, 3, 2], "\"group_of\""),
        ("fx a, loan b, swap a", [1, 2, 3], "\"limit\""),
        ("fx a, secret a, loan b", [1, 2, 3], "\"group_of\""),
    ] {
        assert!(rig.offer(&job(rows, limits), &[]).unwrap_err().contains(table), "{rows}");
    }
    let reordered = job("fx a, loan b, swap a", [1, 3, 2]);
    rig.offer(&reordered, &[]).unwrap();
    assert_eq!(rig.job(), reordered);
}

#[test]
fn a_review_by_copy_takes_no_holiday_back() {
    let mut rig = Rig::usual("limits,holidays");
    rig.night("2030-01-01");
    rig.offer(&tables(USUAL, 1), &["2030-01-20"]).unwrap();
    let revision = rig.revision;
    rig.order(0..3, Some(&tables(USUAL, 1)));
    rig.check().unwrap();
    assert_eq!(rig.series().version.as_ref().unwrap().reviewed.revision, revision);
    assert_eq!(rig.series().holidays(), ["2030-01-20".parse().unwrap()].into());
}

#[test]
fn a_groups_limit_that_is_a_sum_is_over_its_reviewed_cells() {
    let job = |rows, raised, limits: &[i128]| {
        let mut job = tables(rows, raised);
        job.params.insert("group_limit".into(), [limits, &[30]].concat());
        Job { source: library::source_at(Disclosure::Groups, &job), ..job }
    };
    for (rows, raised, published, limits) in [
        ("swap house, loan house, fx zenith", 0, &[200, 100][..], [100, 200]),
        ("swap house, fx zenith", 0, &[100, 100], [100, 200]),
        ("swap zenith, loan zenith, fx zenith", 1, &[301], [101, 200]),
        ("swap house, loan house, fx zenith", 0, &[200, 7], [100, 7]),
    ] {
        let mut rig =
            Rig::running(terms(Disclosure::Groups, "limits"), &job(USUAL, 0, &[100, 200]));
        rig.offer(&job(rows, raised, published), &[]).unwrap();
        assert_eq!(rig.job(), job(USUAL, raised, &limits), "{rows}");
    }
}

#[test]
fn a_stated_group_limit_is_not_taken_for_a_sum() {
    let job = |rows, zenith| {
        let mut job = tables(rows, 0);
        job.params.insert("group_limit".into(), vec![50, zenith, 50]);
        Job { source: library::source_at(Disclosure::Groups, &job), ..job }
    };
    let mut rig = Rig::running(terms(Disclosure::Groups, "limits"), &job(USUAL, 150));
    let refusal = rig.offer(&job("swap house, fx zenith", 100), &[]).unwrap_err();
    assert!(refusal.contains("may be their sum"), "{refusal}");
    rig.offer(&job(USUAL, 200), &[]).unwrap();
    assert_eq!(rig.job(), job(USUAL, 200));
}

#[test]
fn a_reviewed_cell_is_not_added_again_in_its_other_unicode_form() {
    let reviewed = tables("swap house, caf\u{e9} zenith", 0);
    let mut rig = Rig::running(terms(Disclosure::Groups, "cells"), &reviewed);
    let refusal = rig.offer(&tables("swap house, cafe\u{301} new", 0), &[]).unwrap_err();
    assert!(refusal.contains("Unicode form"), "{refusal}");
    rig.offer(&tables("swap house, caf\u{e9} zenith, th\u{e9} new", 0), &[]).unwrap();
}
