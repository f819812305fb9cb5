//! Banks that are removed while they are away.

use crate::{
    archive::{damage, packs},
    harness::*,
    receipts_kept::receipt,
};
use std::time::Duration;
use tidewater_node::{Config, Folder, api::*};

fn results(bank: &Bank) -> Vec<String> {
    let listed = bank.client().results(0, Duration::ZERO).unwrap_or_default();
    listed.into_iter().map(|result| result.name).collect()
}

/// Has the others replace the last bank, which is down, and returns that bank.
fn remove_the_last(consortium: &mut Consortium) -> Bank {
    let folder = consortium.banks[3].folder.clone();
    consortium.replace(3, "elm");
    Bank { folder, node: None }
}

#[test]
fn a_bank_that_was_removed_while_away_gets_the_results_of_its_own_time_and_no_other() {
    let mut consortium = Consortium::found(4);
    consortium.approve(&clearing("monday", CATALOGUE));
    consortium.running().for_each(|bank| drop(bank.file("monday", "acme-fx,1\n")));
    consortium.banks[3].stop();
    consortium.finish("monday");
    consortium.rotate(0);
    consortium.night(&clearing("tuesday", CATALOGUE), "bolt-fx,2\n");
    let mut leaver = remove_the_last(&mut consortium);
    consortium.night(&clearing("wednesday", CATALOGUE), "bolt-fx,3\n");
    consortium.rotate(1);

    // Those of its members that are up have both changed their keys.
    consortium.banks[2].stop();
    leaver.start();
    eventually("its results", || results(&leaver) == ["monday", "tuesday"]);
    for night in ["monday", "tuesday"] {
        assert_eq!(leaver.table(night, "cells"), consortium.banks[1].table(night, "cells"));
    }
    assert_eq!(leaver.table("latest", "cells"), leaver.table("tuesday", "cells"));
    assert!(leaver.client().own_book("monday").unwrap().counted.is_some());
    assert_eq!(code(leaver.client().table_csv("wednesday", "cells")), Code::Conflict);
}

/// The leaver's peers' links are thin, so that it has left long before the result is there.
#[test]
fn a_leaver_that_lacks_a_result_calls_no_older_one_the_latest_and_goes_on_after_a_restart() {
    let mut consortium = Consortium::found(4);
    consortium.night(&clearing("monday", CATALOGUE), "acme-fx,1\n");
    consortium.banks[3].stop();
    let rows: String = (0..6000).map(|cell| format!("{cell:0>100},g,1\n")).collect();
    consortium.night(&clearing("tuesday", &format!("cell,group,limit\n{rows}")), "");
    let tuesday = consortium.banks[0].client().table_csv("tuesday", "cells").unwrap();
    let mut leaver = remove_the_last(&mut consortium);
    for bank in &mut consortium.banks {
        bank.stop();
        bank.folder.set_config(&Config { mbit_s: 1, ..bank.folder.config().unwrap() }).unwrap();
    }
    consortium.banks[..3].iter_mut().for_each(Bank::start);

    leaver.start();
    eventually("it has left", || leaver.client().status().is_ok_and(|own| own.has_left()));
    leaver.node.take().unwrap().stop().unwrap();
    leaver.start();
    for name in ["latest", "tuesday"] {
        eventually("its last result", || match leaver.client().table_csv(name, "cells") {
            Ok(table) => {
                assert!(table == tuesday, "that is not the latest");
                true
            }
            refused => {
                assert_eq!(code(refused), Code::Unavailable);
                false
            }
        });
    }
}

#[test]
fn a_leaver_gets_the_results_of_all_its_rosters_on_an_empty_disk_before_and_after_it_has_left() {
    let mut consortium = Consortium::found(4);
    consortium.night(&clearing("monday", CATALOGUE), "acme-fx,1\n");
    consortium.rotate(0);
    consortium.banks[3].stop();
    let mut leaver = remove_the_last(&mut consortium);
    for _ in 0..2 {
        std::fs::remove_dir_all(leaver.folder.data_path()).unwrap();
        leaver.start();
        eventually("its results", || results(&leaver) == ["monday"]);
        leaver.node.take().unwrap().stop().unwrap();
    }
}

#[test]
fn an_old_node_that_no_member_serves_says_so_for_good() {
    for has_rejoined in [false, true] {
        let mut consortium = Consortium::found(4);
        consortium.night(&clearing("monday", CATALOGUE), "acme-fx,1\n");
        consortium.banks[3].stop();
        consortium.night(&clearing("tuesday", CATALOGUE), "acme-fx,1\n");
        let mut old = Bank { folder: consortium.banks[3].folder.clone(), node: None };
        if has_rejoined {
            consortium.replace(3, "elm");
        }
        // The new folder takes the old one's name, and so its path.
        let aside = consortium.root.path().join("aside");
        std::fs::rename(old.folder.path(), &aside).unwrap();
        old.folder = Folder::at(aside);
        consortium.replace(3, "bank-003");
        old.start();
        for name in ["latest", "tuesday"] {
            let refused = || old.client().table_csv(name, "cells").err().and_then(|it| it.code());
            eventually("a final answer", || refused() == Some(Code::Conflict));
        }
        assert_eq!(results(&old), ["monday"]);
    }
}

#[test]
fn a_leaver_finds_a_damaged_result_and_fetches_it_again() {
    let mut consortium = Consortium::found(4);
    let rows: String = (0..6000).map(|cell| format!("cell-{cell},all,10\n")).collect();
    consortium.night(&clearing("large", &format!("cell,group,limit\n{rows}")), "cell-7,1\n");
    // A node reads its newest result when it starts, so the large one must not be that.
    consortium.night(&clearing("later", CATALOGUE), "acme-fx,1\n");
    consortium.banks[3].stop();
    let mut leaver = remove_the_last(&mut consortium);
    leaver.start();
    eventually("it has left", || leaver.client().status().is_ok_and(|own| own.has_left()));
    leaver.node.take().unwrap().stop().unwrap();
    let samples = damage(&leaver, false);
    assert_eq!(samples.len(), 2);

    // Nobody asks for the result meanwhile, so only the scrub can find the damage.
    leaver.start();
    eventually("the mending", || {
        let held: Vec<_> = packs(&leaver).into_iter().flat_map(std::fs::read).flatten().collect();
        samples.iter().all(|sample| held.windows(200).any(|at| at == sample))
            && leaver.client().status().unwrap().damaged.is_empty()
    });
    assert_eq!(leaver.table("large", "cells"), consortium.banks[0].table("large", "cells"));
}

#[test]
fn a_leaver_gets_the_receipts_of_all_its_rosters_back_after_a_lost_disk() {
    let mut consortium = Consortium::found(4);
    consortium.night(&clearing("monday", CATALOGUE), "acme-fx,1\n");
    // It moves up a place.
    consortium.replace(0, "fir");
    consortium.banks.iter().for_each(Bank::ready);
    consortium.night(&clearing("tuesday", CATALOGUE), "acme-fx,2\n");
    // A night takes many round trips, and a copy only one.
    consortium.night(&clearing("meanwhile", CATALOGUE), "acme-fx,3\n");
    let receipts = |bank: &Bank| ["monday", "tuesday"].map(|night| receipt(bank, night));
    let before = receipts(&consortium.banks[2]);
    assert!(before.iter().all(Option::is_some));
    consortium.banks[2].stop();
    let mut leaver = Bank { folder: consortium.banks[2].folder.clone(), node: None };
    consortium.replace(2, "elm");

    std::fs::remove_dir_all(leaver.folder.data_path()).unwrap();
    leaver.start();
    eventually("its receipts", || receipts(&leaver) == before);
}
