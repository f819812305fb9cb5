//! Tables that release 5 published. They name no declarations, and may still be in force.

use super::*;

fn as_own(mut job: Job) -> Job {
    job.source += "# A program of the banks' own.\n";
    job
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
fn no_night_runs_on_numbers_that_name_no_scale() {
    let own = |raised| split(&as_own(tables(USUAL, raised))).1;
    let bare = |raised| split(&tables(USUAL, raised)).1;
    let program = as_own(tables(USUAL, 0));
    let check = |allow, published: &Job, reviewed: &Job| {
        terms_of(&program, allow).check_scale(published, reviewed).is_ok()
    };
    assert!(!check("limit", &bare(0), &bare(0)) && !check("limit", &bare(1), &own(0)));
    assert!(check("limit", &own(0), &bare(0)) && check("limit", &own(1), &bare(0)));
    assert!(!check("", &own(1), &bare(0)), "the reviewed tables stand in for those");
    assert_eq!(terms(Disclosure::Groups, "limits").check_scale(&bare(1), &bare(0)), Ok(()));
}
