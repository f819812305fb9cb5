//! A book keeps its identity across rosters and restores.

use crate::harness::*;
use tidewater_node::api::*;

fn own_position(bank: &Bank, session: &str) -> Option<String> {
    let all = Selection { show: Some(Show::All), ..Selection::default() };
    let rows = bank.client().report(session, &all).unwrap().rows;
    rows.into_iter().find(|row| row.cell.as_deref() == Some("acme-fx")).unwrap().own
}

#[test]
fn the_report_shows_the_book_that_counted_and_a_repeat_is_known_under_the_next_roster() {
    let mut consortium = Consortium::found(4);
    let client = consortium.banks[0].client();
    client.approve(&clearing("night", CATALOGUE)).unwrap();
    client.submit_csv("night", &book("acme-fx,100\n"), None).unwrap();
    consortium.rotate(1);
    consortium.night(&clearing("night", CATALOGUE), "acme-fx,777\n");
    assert_eq!(own_position(&consortium.banks[0], "night").unwrap(), "777.00");

    consortium.rotate(1);
    let repeat = client.submit_csv("night", &book("acme-fx,777\n"), Some("key")).unwrap();
    let counted = client.own_book("night").unwrap().counted.unwrap();
    assert_eq!(counted, client.wait_submission("night", repeat.version, WAIT).unwrap());
    assert_eq!(code(client.submit_csv("night", &book("acme-fx,100\n"), None)), Code::Taken);
}

#[test]
fn a_restored_node_does_not_vouch_for_a_book_that_was_corrected() {
    let mut consortium = Consortium::found(4);
    consortium.approve(&clearing("night", CATALOGUE));
    consortium.running().for_each(|bank| drop(bank.file("night", "acme-fx,100\n")));
    let backup = consortium.banks[3].back_up();
    consortium.banks[3].revise("night", 2, "acme-fx,777\n");
    let signed = |bank: &Bank| bank.client().own_book("night").unwrap().counted?.receipt;
    let correction = signed(&consortium.banks[3]).unwrap();
    let assert_lost = |bank: &Bank| {
        assert_eq!(bank.client().submissions("night").unwrap()[0].state, SubmissionState::Replaced);
        assert_eq!(code(bank.client().book_proof("night")), Code::NotYet);
    };
    consortium.banks[3].restore(&backup);
    eventually("the correction's receipt", || signed(&consortium.banks[3]).is_some());
    assert_eq!(signed(&consortium.banks[3]).unwrap().statement, correction.statement);
    assert_lost(&consortium.banks[3]);
    consortium.finish("night");
    consortium.banks[3].restore(&backup);
    let restored = &consortium.banks[3];
    eventually("the correction's receipt", || signed(restored).is_some());
    assert_eq!(signed(restored).unwrap().statement, correction.statement);
    assert!(restored.client().own_book("night").unwrap().counts);
    assert_lost(restored);
    assert_eq!(own_position(restored, "night"), None);
    for (revision, rows) in [(1, "acme-fx,100\n"), (2, "acme-fx,777\n")] {
        let taken = refusal(restored.numbered(revision).submit_csv("night", &book(rows), None));
        assert_eq!((taken.code, taken.revision), (Code::Taken, Some(2)));
    }
}

#[test]
fn a_correction_that_came_too_late_is_named_beside_the_book_that_counted() {
    let mut consortium = Consortium::found(4);
    consortium.approve(&clearing("night", CATALOGUE));
    consortium.running().for_each(|bank| drop(bank.file("night", "acme-fx,950\n")));
    consortium.banks[1..].iter_mut().for_each(Bank::stop);
    let client = consortium.banks[0].client();
    consortium.banks[0].numbered(2).submit_csv("night", &book("acme-fx,1\n"), None).unwrap();
    assert!(client.own_book("night").unwrap().note.ends_with("revision 2 has no receipt yet"));
    consortium.banks[0].stop();
    consortium.banks[1..].iter_mut().for_each(Bank::start);
    consortium.running().for_each(Bank::ready);
    consortium.finish("night");
    consortium.banks[0].start();
    consortium.banks[0].ready();
    let client = consortium.banks[0].client();
    client.wait_submission("night", 2, WAIT).unwrap();
    let note = client.own_book("night").unwrap().note;
    assert_eq!(note, "Revision 1 of the book for night counts; revision 2 came too late");
}

#[test]
fn an_interrupted_night_keeps_its_receipt_which_binds_nobody() {
    let consortium = crate::upgrade::upgrade_at_midnight("third-midnight");
    let own = consortium.banks[0].client().own_book("open").unwrap();
    assert!(!own.counts && own.counted.is_none() && own.note.contains("binds nobody"));
    assert!(own.interrupted.unwrap().receipt.is_some());
}
