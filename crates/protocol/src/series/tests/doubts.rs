//! States that release 5 may have left wrong.

use super::*;
use std::sync::Arc;
use tidewater_base::MemoryDisk;

const NIGHT: &str = "n-2030-01-10";

/// What a node finds when it stages this release.
fn stage(rig: &Rig) -> Result<(), String> {
    let disk = &mut MemoryDisk::default();
    rig.documents.iter().for_each(|(digest, it)| DOCUMENTS.put_bytes(disk, digest, it.0.clone()));
    let series = (&rig.bench.ledger.decisions, PREFIX);
    rig.series().check_for_switch(series, &rig.bench.members[0].roster, disk, false)
}

fn switch(rig: &mut Rig) {
    let lasting = Lasting { is_released: true, ..rig.bench.ledger.lasting_so_far() };
    rig.bench.ledger.series = Ledger::starting_from(&rig.bench.members[0].roster, lasting).series;
    _ = rig.check();
}

/// Whether banks can stage. If so they switch, which must leave the version as it is.
fn goes_on(rig: &mut Rig) -> bool {
    let (is_staged, version) = (stage(rig).is_ok(), rig.series().version.clone());
    if is_staged {
        switch(rig);
        assert!(version.is_some() && rig.series().in_force() == version.as_ref());
    }
    is_staged
}

/// Puts tables in force with no measure, as release 5 may have.
fn force(rig: &mut Rig, job: &Job) -> Publication {
    let publication = rig.publish(job, &[]);
    let series = Arc::make_mut(rig.bench.ledger.series.get_mut(PREFIX).unwrap());
    series.version.as_mut().unwrap().publication = publication.clone();
    publication
}

/// The job of [`NIGHT`], if it has one.
fn tonight(rig: &Rig) -> Option<Job> {
    let night = rig.series().night(NIGHT)?;
    assert_eq!(night.tables, rig.series().in_force().unwrap().tables());
    Some(rig.job())
}

fn as_own(mut job: Job) -> Job {
    job.source += "# A program of the banks' own.\n";
    job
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
    let mut own = as_own(tables(USUAL, 0));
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
fn unmeasured_limits_and_holidays_of_earlier_terms_stop_the_staging() {
    let mut terms = terms(Disclosure::Groups, "limits");
    terms.publishing.as_mut().unwrap().max_change_percent = 0;
    let mut rig = Rig::running(terms, &tables(USUAL, 0));
    force(&mut rig, &tables(USUAL, 20));
    rig.night("2030-01-10");
    assert!(stage(&rig).unwrap_err().contains("only with reviews"));

    let mut rig = Rig::usual("limits");
    let series = Arc::make_mut(rig.bench.ledger.series.get_mut(PREFIX).unwrap());
    series.granted.insert("2030-02-01".parse().unwrap());
    assert!(stage(&rig).unwrap_err().contains("only with reviews"));
}

#[test]
fn what_comes_into_force_after_the_staging_keeps_its_tables() {
    let mut rig = Rig::usual("limits");
    stage(&rig).unwrap();
    force(&mut rig, &tables(USUAL, 2));
    // One that awaits reviews must not keep it from its measure.
    rig.publish(&tables(USUAL, 20), &[]);
    rig.call(0..3, NIGHT);
    switch(&mut rig);
    assert_eq!(tonight(&rig), Some(tables(USUAL, 2)));
}

#[test]
fn no_older_tables_stand_in_for_a_publication_that_now_needs_reviews() {
    let stated = |rows, zenith| {
        let mut job = tables(rows, 0);
        job.params.insert("group_limit".into(), vec![50, zenith, 50]);
        Job { source: library::source_at(Disclosure::Groups, &job), ..job }
    };
    let mut rig = Rig::running(terms(Disclosure::Groups, "limits"), &stated(USUAL, 150));
    stage(&rig).unwrap();
    let late = stated("swap house, fx zenith", 100);
    let publication = force(&mut rig, &late);
    switch(&mut rig);
    rig.call(0..3, NIGHT);
    assert_eq!(tonight(&rig), None);
    rig.review(0..3, &publication);
    rig.check().unwrap();
    assert_eq!(tonight(&rig), Some(late));
}

#[test]
fn a_proof_that_fades_after_the_staging_stops_no_series() {
    let mut rig = Rig::usual("limits");
    stage(&rig).unwrap();
    rig.order(0..3, None);
    stage(&rig).unwrap_err();
    switch(&mut rig);
    assert_eq!(rig.job(), tables(USUAL, 0));
}

#[test]
fn no_review_crosses_into_terms_that_came_after_the_test_run() {
    let mut rig = Rig::usual("limits");
    rig.terms.cold = true;
    rig.order(0..7, None);
    switch(&mut rig);
    assert!(rig.series().reviewed.is_none() && rig.series().version.is_none());
}

#[test]
fn reviews_from_before_a_night_may_be_from_earlier_terms() {
    let mut rig = Rig::usual("limits");
    let waiting = rig.publish(&tables(USUAL, 20), &[]);
    rig.order(0..7, None);
    rig.review(0..2, &waiting);
    rig.night("2030-01-10");
    rig.review(2..3, &waiting);
    rig.check().unwrap();
    assert!(!goes_on(&mut rig));
    rig.review(3..5, &waiting);
    assert!(goes_on(&mut rig));
}

#[test]
fn orders_that_wait_for_two_new_terms_keep_the_series_its_quorum() {
    let mut rig = Rig::usual("limits");
    rig.order(0..7, None);
    for (banks, allow) in [(0..2, "cells"), (2..4, "holidays")] {
        rig.terms = terms(Disclosure::Groups, allow);
        rig.order(banks, None);
    }
    switch(&mut rig);
    assert!(rig.series().had_quorum.is_empty());
}

/// So no rule can stop the first at the switch, and let the second go on.
#[test]
fn release_5_signed_the_same_for_tables_at_a_wrong_scale_as_for_sound_ones() {
    let sound = as_own(tables(USUAL, 0));
    let source = sound.source.replacen("limit[cell]: decimal(2)", "limit[cell]: integer", 1);
    let digests = |job: &Job| {
        let (publication, tables) = Publication::of(Revision::FIRST, job, &[]).unwrap();
        publication.digests(&tables)
    };
    let [misread, sound] = [&Job { source, ..sound.clone() }, &sound].map(digests);
    assert_ne!(misread[0], sound[0]);
    assert_eq!([misread[1], sound[1]], digests(&tables(USUAL, 0)));
}

#[test]
fn limits_that_pass_unmeasured_after_the_staging_do_not_cross() {
    let mut rig = Rig::usual("limits");
    stage(&rig).unwrap();
    // These wait for the publisher, and were given in no knowledge of the hold.
    rig.order(0..3, Some(&tables(USUAL, 1)));
    force(&mut rig, &tables(USUAL, 20));
    rig.call(0..3, NIGHT);
    switch(&mut rig);
    rig.order(3..5, Some(&tables(USUAL, 0)));
    assert!(rig.check().unwrap_err().contains("changes to last night's"));
    assert_eq!(tonight(&rig), None);
    rig.order(5..6, Some(&tables(USUAL, 0)));
    _ = rig.check();
    assert_eq!(tonight(&rig), Some(tables(USUAL, 0)));
}

/// Whether the first bank to name new terms still keeps to the old ones after the switch.
fn keeps_waiting(mut rig: Rig) -> bool {
    rig.terms.cold = true;
    rig.order(0..1, None);
    switch(&mut rig);
    !rig.series().has_left("bank-000", rig.revision)
}

#[test]
fn an_order_keeps_waiting_if_no_quorum_can_have_left_its_terms() {
    assert!(keeps_waiting(Rig::usual("limits")));
}

/// So no rule can end the first bank's wait in the one, and let it go on in the other.
#[test]
fn release_5_leaves_the_same_orders_whether_or_not_a_quorum_has_come_back() {
    let orders = |has_come_back: bool| {
        let mut rig = Rig::new(terms(Disclosure::Groups, "limits"));
        let old = rig.value(None);
        rig.terms.cold = true;
        let (new, subject) = (rig.value(None), Subject::Order(PREFIX.into()));
        let first = |value| Decision::start(Revision::FIRST, value);
        let second =
            |it| Decision::start(Revision::FIRST.next().unwrap(), it).after(Some(first(it)));
        let theirs = first(if has_come_back { new } else { old });
        for (banks, it) in
            [(0..1, first(old)), (1..7, theirs), (0..1, second(new)), (1..7, second(old))]
        {
            assert_eq!(rig.bench.decide(banks, subject.clone(), it), None);
        }
        assert_eq!(rig.series().has_left("bank-000", second(new).revision), has_come_back);
        Vec::from_iter(rig.bench.ledger.decisions.rows().map(|(_, row)| row.get(&subject)))
    };
    assert_eq!(orders(true), orders(false));
}

#[test]
fn tables_with_other_declarations_give_no_night_and_keep_no_sound_ones_out() {
    let (own, sound) = (as_own(tables(USUAL, 0)), as_own(tables(USUAL, 1)));
    let mut rig = Rig::running(terms_of(&own, "limit"), &own);
    let source = own.source.replacen("limit[cell]: decimal(2)", "limit[cell]: integer", 1);
    force(&mut rig, &Job { source, ..own });
    stage(&rig).unwrap_err();
    switch(&mut rig);
    rig.call(0..3, NIGHT);
    assert!(rig.check().unwrap_err().contains("were read by a program without"));
    assert_eq!(tonight(&rig), None);
    rig.offer(&sound, &[]).unwrap();
    assert_eq!(tonight(&rig), Some(sound));
}

#[test]
fn a_refused_publication_does_not_come_back_over_the_banks_copies() {
    let mut rig = Rig::usual("limits");
    force(&mut rig, &tables(USUAL, 20));
    switch(&mut rig);
    // It is within the publisher's limits of these.
    rig.order(0..3, Some(&tables(USUAL, 19)));
    rig.check().unwrap();
    assert_eq!(rig.job(), tables(USUAL, 19));
    rig.offer(&tables(USUAL, 18), &[]).unwrap();
    assert_eq!(rig.job(), tables(USUAL, 18));
}

#[test]
fn copies_that_wait_for_their_terms_cross() {
    let mut rig = Rig::usual("limits");
    rig.order(0..7, None);
    rig.terms.cold = true;
    rig.order(0..2, Some(&tables(USUAL, 9)));
    switch(&mut rig);
    rig.order(2..3, Some(&tables(USUAL, 9)));
    rig.order(3..5, None);
    rig.check().unwrap();
    assert_eq!(rig.job(), tables(USUAL, 9));
}

#[test]
fn a_publication_over_copies_crosses_only_if_it_has_followed_a_night() {
    for is_later in [false, true] {
        let mut rig = Rig::usual("limits");
        rig.terms.cold = true;
        rig.order(0..7, Some(&tables(USUAL, 9)));
        rig.check().unwrap();
        let series = Arc::make_mut(rig.bench.ledger.series.get_mut(PREFIX).unwrap());
        series.publications.clear();
        if is_later {
            rig.night("2030-01-09");
        }
        force(&mut rig, &tables(USUAL, 10));
        rig.night("2030-01-10");
        assert_eq!(goes_on(&mut rig), is_later);
    }
}
