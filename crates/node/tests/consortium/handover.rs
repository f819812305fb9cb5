//! Changes of roster.

use crate::harness::*;
use std::{fs, time::Duration};
use tidewater_base::Roster;
use tidewater_node::{Exit, api::*};

#[test]
fn a_member_is_replaced_and_a_key_rotated_while_another_is_away() {
    let mut consortium = Consortium::found(4);
    consortium.night(&clearing("first", CATALOGUE), "acme-fx,1\n");
    let (old, cells) = (consortium.roster.clone(), consortium.banks[0].table("first", "cells"));
    consortium.banks[1].stop();

    let mut newcomer = Bank::create(&consortium.root, "bank-004");
    let mut cards = old.cards().to_vec();
    cards[0] = consortium.banks[0].folder.new_key(&cards[0].name, &cards[0].address).unwrap();
    cards[3] = newcomer.folder.card().unwrap();
    let term = |roster: &Roster| Term { roster: roster.into(), succession: None };
    let orphan = Roster::new("harbour", None, cards.clone()).unwrap();
    let new = Roster::new("harbour", Some(old.id()), cards).unwrap();
    let client = consortium.banks[0].client();
    assert_eq!(code(client.hand_over(&term(&orphan))), Code::Invalid);
    for (index, stays) in [(0, true), (2, true), (3, false)] {
        let change = consortium.banks[index].client().hand_over(&term(&new)).unwrap();
        assert_eq!(change.stays, stays);
        assert_eq!(
            [change.changed, change.removed, change.added].concat(),
            ["bank-000", "bank-003", "bank-004"]
        );
    }
    newcomer.folder.set_roster(&new).unwrap();
    newcomer.start();
    let switched = |bank: &Bank| {
        eventually("the switch", || bank.client().status().is_ok_and(|own| own.roster == new.id()));
    };
    switched(&consortium.banks[0]);
    switched(&consortium.banks[2]);
    let mut leaver = std::mem::replace(&mut consortium.banks[3], newcomer);
    assert_eq!(leaver.node.take().unwrap().wait().unwrap(), Exit::Removed);

    // The absentee trusts no one's word: it follows only the old quorum's signatures.
    consortium.banks[1].start();
    let terms = client.rosters().unwrap();
    assert_eq!(verify_lineage(&terms).unwrap(), [old.id(), new.id()]);
    let mut short = terms[1].clone();
    short.succession.as_mut().unwrap().signatures.truncate(2);
    assert_eq!(code(consortium.banks[1].client().hand_over(&short)), Code::Invalid);
    consortium.banks[1].client().hand_over(&terms[1]).unwrap();
    switched(&consortium.banks[1]);

    // As after a crash between the switch's commit and the rewriting of the roster file.
    let rotated = &mut consortium.banks[0];
    rotated.stop();
    rotated.folder.set_roster(&old).unwrap();
    rotated.start();
    assert_eq!(rotated.folder.roster().unwrap().id(), new.id());
    assert_eq!(fs::read_dir(rotated.folder.path().join("keys")).unwrap().count(), 1);
    assert!(!rotated.folder.data_path().join(old.id().to_string()).exists());

    consortium.banks.iter().for_each(Bank::ready);
    consortium.night(&clearing("second", CATALOGUE), "bolt-fx,3\n");
    for bank in &consortium.banks[..3] {
        let client = bank.client();
        assert_eq!(code(client.approve(&clearing("first", CATALOGUE))), Code::Conflict);
        let results = client.results(0, Duration::ZERO).unwrap();
        let listed: Vec<_> =
            results.iter().map(|one| (one.index, &*one.name, one.roster)).collect();
        assert_eq!(listed, [(0, "first", old.id()), (1, "second", new.id())]);
        assert_eq!(bank.table("first", "cells"), cells);
        assert_eq!(client.evidence("first").unwrap().verify().unwrap().id(), old.id());
        client.submissions("first").unwrap()[0].receipt.as_ref().unwrap().verify(&old).unwrap();
    }
    assert!(consortium.banks[3].table("second", "cells").contains("bolt-fx,1,12.00,36.0000"));
}

#[test]
fn a_member_that_did_not_approve_is_told_to_and_then_follows() {
    let consortium = Consortium::found(4);
    let (old, last) = (&consortium.roster, consortium.banks[3].client());
    let term = |name| {
        let roster = Roster::new(name, Some(old.id()), old.cards().to_vec()).unwrap();
        Term { roster: (&roster).into(), succession: None }
    };
    consortium
        .running()
        .take(3)
        .for_each(|bank| drop(bank.client().hand_over(&term("new")).unwrap()));
    eventually("it lacks the roster", || {
        last.status().unwrap().handover.is_some_and(|own| own.stage == HandoverStage::NeedsRoster)
    });
    assert_eq!(code(last.hand_over(&term("other"))), Code::Conflict);
    last.hand_over(&term("new")).unwrap();
    for bank in consortium.running() {
        eventually("the switch", || {
            bank.client().status().is_ok_and(|own| own.consortium == "new")
        });
    }
    consortium.running().for_each(Bank::ready);
}
