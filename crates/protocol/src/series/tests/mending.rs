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
fn a_publication_needs_a_review_if_no_book_could_be_read_for_its_night() {
    let cause = objection_to_churn(tidewater_program::limits::MAX_ENTRIES, 1, 1);
    assert!(cause.contains("4194305 entries"), "{cause}");
}

#[test]
fn a_publication_needs_a_review_if_its_nights_terms_would_be_too_long() {
    let cause = objection_to_churn(1_000_000, 50_000, 255);
    assert!(cause.contains("at most 256 MiB"), "{cause}");
}
