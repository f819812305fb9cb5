//! Nights that missed their approvals, or that cannot finish.

use crate::harness::*;
use std::time::Duration;
use tidewater_node::{Config, api::*};

#[test]
fn banks_that_were_away_until_after_the_cut_off_join_the_night_that_still_waits() {
    let mut consortium = Consortium::found(4);
    let now = || tidewater_clock::unix().as_secs();
    // Two banks get the order only after the cut-off, as if they had been down until then.
    let cutoff = now() + SOON_S;
    let hour = cutoff / 3600 % 24;
    let minute = cutoff / 60 % 60;
    let second = cutoff % 60;
    let timetable = serde_json::json!({
        "prefix": "night", "cutoff": format!("{hour:02}:{minute:02}:{second:02} UTC"), "lead_minutes": 1,
    });
    let timetable: Timetable = serde_json::from_value(timetable).unwrap();
    let order = ScheduleRequest {
        timetable,
        program: clearing("", CATALOGUE).program,
        cold: false,
        holidays_before: None,
        layout: Some(LAYOUT.into()),
    };
    let name = consortium.banks[0].client().set_schedule(&order).unwrap().next.name;
    consortium.banks[1].client().set_schedule(&order).unwrap();
    for bank in &consortium.banks[..2] {
        bank.client().submit_csv(&name, &book("acme-fx,1\n"), None).unwrap();
    }
    eventually("the cut-off", || now() > cutoff);
    for bank in &mut consortium.banks[2..] {
        assert_ne!(bank.client().set_schedule(&order).unwrap().next.name, name);
    }
    let late = &consortium.banks[2];
    eventually("the approval", || {
        late.client().submit_csv(&name, &book("acme-fx,1\n"), None).is_ok()
    });
    // The night is late, and would wait five minutes for the fourth book.
    eventually("the fourth book", || {
        let filed = consortium.banks[3].client().submit_csv(&name, &book(""), None);
        filed.is_ok() || code(filed) == Code::Closed
    });
    late.reach(&name, Milestone::Delivered);
    assert!(late.table(&name, "cells").contains("acme-fx,0,3.00"));
}

#[test]
fn a_session_that_nodes_hold_is_abandoned_with_a_certificate_and_the_next_one_runs() {
    let mut consortium = Consortium::found(4);
    consortium.approve(&clearing("stuck", CATALOGUE));
    consortium.running().for_each(|bank| drop(bank.file("stuck", "acme-fx,1\n")));
    for bank in &mut consortium.banks {
        bank.stop();
        let config = Config { hold: ["stuck".into()].into(), ..bank.folder.config().unwrap() };
        bank.folder.set_config(&config).unwrap();
        bank.start();
        bank.ready();
    }
    assert_eq!(code(consortium.banks[0].client().abandon("stuck", false)), Code::Conflict);
    consortium.running().take(3).for_each(|bank| bank.client().cut_off("stuck").unwrap());
    for bank in &consortium.banks[..3] {
        bank.reach("stuck", Milestone::Evaluating);
        bank.client().abandon("stuck", false).unwrap();
    }
    consortium.night(&clearing("next", CATALOGUE), "acme-fx,1\n");
    for bank in consortium.running() {
        let client = bank.client();
        let results = bank.client().results(0, Duration::ZERO).unwrap();
        let listed: Vec<_> = results.iter().map(|one| (&*one.name, one.abandoned)).collect();
        assert_eq!(listed, [("stuck", true), ("next", false)]);
        assert!(refusal(client.table_csv("stuck", "cells")).message.contains("abandoned"));
        let evidence = client.evidence("stuck").unwrap();
        assert!(evidence.verify().is_ok() && evidence.outcome.statuses.is_empty());
    }
}

#[test]
fn a_night_is_extended_and_then_late_and_counts_every_book() {
    let consortium = Consortium::found(4);
    let now = tidewater_clock::unix().as_secs();
    let agreed = now + SOON_S;
    consortium
        .approve(&SessionRequest { cutoff_unix_s: Some(agreed), ..clearing("night", CATALOGUE) });
    let first = consortium.banks[0].file("night", "acme-fx,1\n");
    let client = consortium.banks[0].client();
    let session = || client.status().unwrap().sessions.remove(0);
    eventually("it is late", || session().late);
    assert_eq!(code(client.extend("night", agreed * 1000)), Code::Invalid);
    assert_eq!(code(client.extend("other", agreed + 60)), Code::NotFound);

    let extended = tidewater_clock::unix().as_secs() + SOON_S;
    consortium.running().take(3).for_each(|bank| bank.client().extend("night", extended).unwrap());
    eventually("the extension", || session().extended_from_unix_s == Some(agreed));
    assert_eq!(session().cutoff_unix_s, Some(extended));
    eventually("it is late again", || session().late);
    consortium.banks[1..].iter().for_each(|bank| drop(bank.file("night", "acme-fx,1\n")));
    consortium.banks[0].reach("night", Milestone::Delivered);
    assert!(consortium.banks[0].table("night", "cells").contains("acme-fx,0,4.00"));
    assert_eq!(client.own_book("night").unwrap().counted, Some(first));
    assert_eq!(code(client.extend("night", extended + 60)), Code::Closed);
}

/// A slow node is as unsure of its book between the end of a night and its own delivery of the result.
#[test]
fn a_wait_for_a_receipt_lasts_while_the_node_catches_up() {
    let mut consortium = Consortium::found(4);
    consortium.approve(&clearing("night", CATALOGUE));
    let filed = consortium.banks[3].file("night", "acme-fx,1\n");
    consortium.banks[1..].iter_mut().for_each(Bank::stop);
    consortium.banks[3].start();
    let client = consortium.banks[3].client();
    let (began, wait) = (std::time::Instant::now(), std::time::Duration::from_secs(2));
    assert_eq!(code(client.wait_submission("night", filed.version, wait)), Code::Unavailable);
    assert!(began.elapsed() >= wait, "it did not wait");
    consortium.banks[1].start();
    assert_eq!(client.wait_submission("night", filed.version, WAIT).unwrap(), filed);
}

/// The last bank is away, and never sees the cancellations under the roster that made them.
#[test]
fn a_cancelled_session_stays_cancelled_under_later_rosters() {
    let mut consortium = Consortium::found(4);
    let soon = tidewater_clock::unix().as_secs() + SOON_S;
    let timed = SessionRequest { cutoff_unix_s: Some(soon), ..clearing("timed", CATALOGUE) };
    let requests = [timed, clearing("filed", CATALOGUE)];
    requests.iter().for_each(|request| consortium.approve(request));
    consortium.banks[3].file("filed", "acme-fx,1\n");
    consortium.banks[3].stop();
    for SessionRequest { name, .. } in &requests {
        consortium.running().for_each(|bank| drop(bank.reach(name, Milestone::Open)));
        consortium.running().for_each(|bank| bank.client().cancel(name).unwrap());
    }
    consortium.rotate(0);
    consortium.rotate(0);
    consortium.banks[3].start();
    consortium.await_switch(&consortium.roster.clone());
    eventually("the cut-off", || tidewater_clock::unix().as_secs() > soon);
    for client in consortium.running().map(Bank::client) {
        eventually("no session is left", || client.status().unwrap().sessions.is_empty());
        for request in &requests {
            let refused = refusal(client.approve(request));
            assert!(refused.message.contains("a quorum cancelled it"), "{}", refused.message);
        }
        assert_eq!(code(client.own_book("filed")), Code::Closed);
    }
}

#[test]
fn a_vote_that_comes_after_the_result_gets_the_same_answer_under_the_next_roster() {
    let mut consortium = Consortium::found(4);
    consortium.night(&clearing("night", CATALOGUE), "acme-fx,1\n");
    consortium.rotate(3);
    let client = consortium.banks[0].client();
    client.cut_off("night").unwrap();
    assert_eq!(code(client.cancel("night")), Code::Closed);
    assert_eq!(code(client.abandon("night", false)), Code::Closed);
}

#[test]
fn a_node_that_holds_a_session_has_not_caught_up_without_its_shares() {
    let mut consortium = Consortium::found(4);
    // So every receipt rests on the first bank.
    consortium.banks[3].stop();
    consortium.approve(&clearing("held", CATALOGUE));
    consortium.running().for_each(|bank| drop(bank.file("held", "acme-fx,1\n")));
    consortium.banks[3].start();
    let bank = &mut consortium.banks[0];
    let config = bank.folder.config().unwrap();
    bank.stop();
    std::fs::remove_dir_all(bank.folder.data_path()).unwrap();
    bank.folder.set_config(&Config { hold: ["held".into()].into(), ..config.clone() }).unwrap();
    bank.start();
    let status = || bank.client().status().unwrap();
    eventually("all else", || {
        bank.client().status().is_ok_and(|own| own.lacks.iter().all(|it| it.session.is_some()))
    });
    assert_eq!(status().readiness, Readiness::Active);
    assert_eq!(status().lacks[0].session.as_deref(), Some("held"));

    bank.stop();
    bank.folder.set_config(&config).unwrap();
    bank.start();
    bank.ready();
}

#[test]
fn a_cut_off_in_the_wrong_unit_is_refused_for_a_known_name_too() {
    let consortium = Consortium::found(4);
    let agreed = tidewater_clock::unix().as_secs() + 3600;
    let at =
        |unix_s| SessionRequest { cutoff_unix_s: Some(unix_s), ..clearing("night", CATALOGUE) };
    let client = consortium.banks[0].client();
    client.approve(&at(agreed)).unwrap();
    assert_eq!(code(client.approve(&at(agreed * 1000))), Code::Invalid);
}
