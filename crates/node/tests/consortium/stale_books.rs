//! What a node says of its books while it cannot know which one counts.

use crate::{
    harness::*,
    receipts_kept::{is_for_a_receipt, start_slow},
};
use tidewater_node::{ClientError, Config, api::*};

/// The node's peers' links are thin, so that it takes commands long before the result is there.
#[test]
fn a_restored_node_calls_no_draft_accepted_before_it_has_the_result() {
    let mut consortium = Consortium::found(4);
    let rows: String = (0..6000).map(|cell| format!("{cell:0>100},g,1\n")).collect();
    consortium.approve(&clearing("night", &format!("cell,group,limit\nx,g,1\n{rows}")));
    consortium.running().for_each(|bank| drop(bank.file("night", "x,1\n")));
    let backup = consortium.banks[3].back_up();
    consortium.banks[3].revise("night", 2, "x,2\n");
    consortium.finish("night");
    consortium.night(&clearing("next", CATALOGUE), "acme-fx,1\n");
    for bank in &mut consortium.banks {
        bank.stop();
        bank.folder.set_config(&Config { mbit_s: 1, ..bank.folder.config().unwrap() }).unwrap();
    }
    consortium.banks[..3].iter_mut().for_each(Bank::start);
    let restored = &mut consortium.banks[3];
    std::fs::remove_dir_all(restored.folder.data_path()).unwrap();
    copy_folder(&backup.path().join("data"), &restored.folder.data_path());
    restored.start();

    let client = restored.client();
    eventually("an answer", || match client.submissions("night") {
        Ok(all) => {
            let counts = |own: &Submission| own.state == SubmissionState::Accepted;
            assert!(!all.iter().any(|own| own.version == 1 && counts(own)), "{all:?}");
            true
        }
        Err(error) => {
            assert_eq!(error.code(), Some(Code::Unavailable));
            false
        }
    });
}

#[test]
fn a_bank_that_has_left_knows_that_a_night_was_cancelled() {
    let mut consortium = Consortium::found(4);
    consortium.approve(&clearing("monday", CATALOGUE));
    consortium.running().for_each(|bank| drop(bank.file("monday", "acme-fx,1\n")));
    consortium.running().take(3).for_each(|bank| bank.client().cancel("monday").unwrap());
    let is_closed = |bank: &Bank| {
        bank.client().own_book("monday").is_err_and(|it| it.code() == Some(Code::Closed))
    };
    eventually("the cancellation", || consortium.running().all(is_closed));
    consortium.banks[3].stop();
    let mut leaver = Bank { folder: consortium.banks[3].folder.clone(), node: None };
    consortium.replace(3, "elm");
    leaver.start();
    eventually("a final answer", || {
        let unknown = leaver.client().own_book("tuesday").err().and_then(|it| it.code());
        is_closed(&leaver) && unknown == Some(Code::Conflict)
    });
}

fn submit(bank: &Bank, revision: u64, amount: u32) -> Result<u32, ClientError> {
    let book = book(&format!("acme-fx,{amount}\n"));
    Ok(bank.numbered(revision).submit_csv("night", &book, None)?.version)
}

fn states(bank: &Bank) -> Vec<(SubmissionState, Option<u32>)> {
    bank.client().submissions("night").unwrap().iter().map(|own| (own.state, own.later)).collect()
}

/// The first bank is stopped after its correction is accepted, and before it has the receipt.
fn stop_in_a_correction() -> Consortium {
    let mut consortium = Consortium::found(4);
    consortium.approve(&clearing("night", CATALOGUE));
    consortium.running().for_each(|bank| drop(bank.file("night", "acme-fx,100\n")));
    let bank = &mut consortium.banks[0];
    bank.stop();
    start_slow(bank, is_for_a_receipt);
    bank.ready();
    assert_eq!(submit(bank, 2, 900).unwrap(), 2);
    eventually("its acceptance", || bank.client().own_book("night").unwrap().counted.is_none());
    assert_eq!(states(bank)[1], (SubmissionState::Dealing, None));
    bank.stop();
    consortium
}

#[track_caller]
fn assert_the_correction_counts(bank: &Bank) {
    assert_eq!(states(bank)[0], (SubmissionState::Accepted, Some(2)));
    assert_eq!(code(submit(bank, 1, 100)), Code::Taken);
    assert_eq!(submit(bank, 2, 900).unwrap(), 2);
    let note = bank.client().own_book("night").unwrap().note;
    assert!(note.starts_with("Revision 2 of the book for night counts"), "{note}");
}

#[test]
fn a_correction_that_counts_without_a_receipt_is_named_after_a_change_of_roster() {
    let mut consortium = stop_in_a_correction();
    consortium.finish("night");
    consortium.rotate(1);
    let bank = &mut consortium.banks[0];
    start_slow(bank, is_for_a_receipt);
    let (bank, roster) = (&*bank, consortium.roster.id());
    eventually("the new roster", || bank.client().status().is_ok_and(|it| it.roster == roster));
    bank.ready();
    assert_the_correction_counts(bank);
    assert_eq!(states(bank)[1], (SubmissionState::Accepted, None));
}

#[test]
fn a_correction_that_a_restore_withdrew_is_accepted_if_it_counted() {
    let mut consortium = stop_in_a_correction();
    let bank = &mut consortium.banks[0];
    let backup = tempfile::TempDir::new().unwrap();
    copy_folder(&bank.folder.data_path(), &backup.path().join("data"));
    bank.start();
    bank.ready();
    bank.client().cancel("night").unwrap();
    bank.numbered(2).approve(&clearing("night", CATALOGUE)).unwrap();
    // So the log has both words.
    consortium.night(&clearing("meanwhile", CATALOGUE), "acme-fx,100\n");
    let bank = &mut consortium.banks[0];
    bank.restore(&backup);
    bank.numbered(2).approve(&clearing("night", CATALOGUE)).unwrap();
    assert_eq!(states(bank)[0], (SubmissionState::Accepted, Some(2)));
    consortium.finish("night");
    let bank = &consortium.banks[0];
    assert_the_correction_counts(bank);
    eventually("its receipt", || states(bank)[1] == (SubmissionState::Accepted, None));
}

#[test]
fn a_backup_from_before_a_book_was_dealt_does_not_call_it_late() {
    let mut consortium = Consortium::found(4);
    let night = clearing("night", CATALOGUE);
    consortium.banks[0].client().approve(&night).unwrap();
    submit(&consortium.banks[0], 1, 900).unwrap();
    let backup = consortium.banks[0].back_up();
    consortium.night(&night, "acme-fx,900\n");
    let bank = &mut consortium.banks[0];
    bank.restore(&backup);
    bank.reach("night", Milestone::Delivered);
    // Its label is that of the book that the lost disk went on to deal.
    eventually("its receipt", || states(bank) == [(SubmissionState::Accepted, None)]);
    assert_eq!(submit(bank, 1, 900).unwrap(), 1);
    let own = bank.client().own_book("night").unwrap();
    assert!(own.counted.is_some() && own.later.is_none(), "{own:?}");
}
