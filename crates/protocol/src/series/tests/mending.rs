//! Nights that cannot open, and tables that a disk lacks.

use super::*;

#[test]
fn a_night_takes_a_later_version_only_if_it_can_have_no_quorum_on_its_own() {
    let mut rig = Rig::usual("limits");
    let name = "n-2030-01-10";
    rig.call(0..3, name);
    let old = rig.series().night(name).unwrap().tables;
    let refuse = |tables| Vote::Refuse(name.into(), tables);
    rig.cast(5..7, refuse(old));
    rig.offer(&tables(USUAL, 1), &[]).unwrap();
    assert_eq!(rig.series().night(name).unwrap().tables, old);
    rig.cast(0..1, refuse(old));
    let new = rig.series().version.as_ref().unwrap().tables();
    assert_eq!(rig.series().night(name).unwrap().tables, new);
    assert_eq!(rig.cast(1..2, refuse(old)), [Rejected::WrongPhase]);

    // Banks that have refused it may yet open it, and it then keeps its version.
    rig.cast(0..3, refuse(new));
    assert_eq!(rig.bench.approve_until(name, Cutoff::Manual, 0..5), []);
    rig.offer(&tables(USUAL, 2), &[]).unwrap();
    assert_eq!(rig.series().night(name).unwrap().tables, new);
}

#[test]
fn a_member_catches_up_only_with_the_listed_tables_that_a_quorum_has() {
    let mut rig = Rig::new(terms(Disclosure::Groups, "limits"));
    rig.order(0..7, None);
    let digest = rig.publish(&tables(USUAL, 0), &[]).tables;
    let mut station = Station::new(&rig.bench, 0);
    let mut editor = Editor::load(&mut station.disk);
    for (banks, is_current) in [(3..7, true), (2..3, false)] {
        rig.hold(banks);
        turn(&mut station, &rig, &mut editor);
        assert!(editor.status(&rig.bench.ledger).missing.contains(&digest));
        assert_eq!(editor.is_current(&rig.bench.ledger), is_current);
    }
    let keep = Command::Keep(rig.documents[&digest].clone());
    station.bare_turn(&rig.bench, |cx| editor.command(cx, keep.clone()));
    turn(&mut station, &rig, &mut editor);
    assert!(editor.is_current(&rig.bench.ledger));
}

/// The clearing job's tables, with these cells in groups of 4,000.
fn catalogue(cells: Range<usize>, width: usize) -> Job {
    let groups = (0..cells.len().div_ceil(4000)).map(|at| format!("g{at}")).collect();
    let group_of = (0..cells.len() as u32).map(|at| at / 4000).collect();
    let (limits, cells) = (vec![100; cells.len()], cells.map(|at| format!("{at:0width$}")));
    library::clearing(Disclosure::Alerts, cells.collect(), groups, group_of, limits)
}

/// Why a publication needs a review that replaces so many of these reviewed cells. A night keeps those too.
fn objection_to_churn(cells: usize, replaced: usize, width: usize) -> String {
    let mut rig = Rig::new(terms(Disclosure::Alerts, "limits,cells"));
    rig.order(0..7, Some(&catalogue(0..cells, width)));
    let candidate = rig.series().candidate().unwrap().digest();
    let checked = Vote::Checked { candidate, granted: [].into(), takes_publication: true };
    assert_eq!(rig.cast(0..5, checked), []);
    rig.offer(&catalogue(replaced..cells + replaced, width), &[]).unwrap_err()
}

#[test]
fn a_publication_needs_a_review_if_its_night_would_have_too_many_cells() {
    let cause = objection_to_churn(tidewater_program::limits::MAX_ENTRIES, 1, 1);
    assert!(cause.contains("4194305 labels"), "{cause}");
}

#[test]
fn a_publication_needs_a_review_if_its_nights_terms_would_be_too_long() {
    let cause = objection_to_churn(1_000_000, 50_000, 255);
    assert!(cause.contains("at most 256 MiB"), "{cause}");
}

/// A member with this many MiB, which has all the series' documents.
fn member_with(rig: &Rig, mib: u64) -> (Station, Editor) {
    let mut station = Station::new(&rig.bench, 6);
    station.io.headroom = crate::Headroom(mib << 20);
    for (digest, document) in &rig.documents {
        DOCUMENTS.put_bytes(&mut station.disk, digest, document.0.clone());
    }
    let editor = Editor::load(&mut station.disk);
    (station, editor)
}

/// Whether a member says that it takes the candidate's publication, while nights take so many MiB.
fn word(rig: &Rig, (station, editor): &mut (Station, Editor), in_use: u64) -> Option<bool> {
    for _ in 0..2 {
        station.now += std::time::Duration::from_secs(60);
        station.bare_turn(&rig.bench, |cx| editor.advance(cx, &Default::default(), in_use << 20));
    }
    std::mem::take(&mut station.io.votes).into_iter().find_map(|vote| match vote {
        crate::Vote::Series(_, Vote::Checked { takes_publication, .. }) => Some(takes_publication),
        _ => None,
    })
}

#[test]
fn a_member_takes_no_publication_that_it_lacks_the_memory_to_check_and_still_checks_a_review() {
    let mut rig = Rig::running(terms(Disclosure::Alerts, "limits,cells"), &catalogue(0..20_000, 5));
    let between = rig.publish(&catalogue(0..20_001, 5), &[]);
    rig.publish(&catalogue(0..20_002, 5), &[]);
    let mut member = member_with(&rig, 24);
    assert_eq!(word(&rig, &mut member, 12), Some(false));
    assert_eq!(word(&rig, &mut member, 0), Some(true), "the night has ended");

    rig.check().unwrap();
    rig.review(0..3, &between);
    let words = [1, 12, 24].map(|mib| word(&rig, &mut member_with(&rig, mib), 0));
    assert_eq!(words, [None, Some(false), Some(true)]);
}

#[test]
fn a_member_catches_up_without_tables_once_an_honest_one_has_shown_them_to_be_too_long() {
    let rig = Rig::running(terms(Disclosure::Alerts, ""), &catalogue(0..20_000, 5));
    let digest = rig.series().reviewed.as_ref().unwrap().tables;
    let (mut station, _) = member_with(&rig, 1);
    DOCUMENTS.remove(&mut station.disk, &digest);
    let (mut editor, request) = (Editor::load(&mut station.disk), crate::Request::Series(digest));
    for answers in 0..4 {
        station.now += std::time::Duration::from_secs(60);
        (0..2).for_each(|_| turn(&mut station, &rig, &mut editor));
        assert_eq!(editor.is_current(&rig.bench.ledger), answers > 2);
        for peer in station.asks(request.clone()).iter().take(answers + 1) {
            station.hear_parts(peer, &request, &rig.documents[&digest].0, 0..1);
        }
    }
    assert!(station.asks(request).is_empty());
}
