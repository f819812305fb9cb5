//! What a node says of its books while it cannot know which one counts.

use crate::harness::*;
use tidewater_node::{Config, api::*};

/// Its peers' links are thin, so that it takes commands long before the result is there.
#[test]
fn a_restored_node_calls_no_draft_accepted_before_it_has_the_result() {
    let mut consortium = Consortium::found(4);
    let rows: String = (0..6000).map(|cell| format!("{cell:0>100},g,1\n")).collect();
    consortium.approve(&clearing("night", &format!("cell,group,limit\nx,g,1\n{rows}")));
    consortium.running().for_each(|bank| drop(bank.file("night", "x,1\n")));
    let backup = consortium.banks[3].back_up();
    consortium.banks[3].file("night", "x,2\n");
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
