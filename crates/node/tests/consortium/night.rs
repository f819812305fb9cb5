//! Sessions from approval to certificate.

use crate::harness::*;
use std::{fs, time::Duration};
use tidewater_clock::unix_ms;
use tidewater_node::{Error, api::*};
use tidewater_program::library::{Disclosure, EXAMPLES};

/// A schedule whose next cut-off is at this time.
fn daily(cutoff: u64) -> ScheduleRequest {
    let timetable = Timetable {
        prefix: "clearing".into(),
        cutoff: format!("{} UTC", time_of_day(cutoff)),
        ..Timetable::default()
    };
    let program = clearing_job(CATALOGUE, Some(Disclosure::Alerts), dollars(), None);
    ScheduleRequest {
        timetable,
        program,
        cold: false,
        holidays_before: None,
        layout: Some(LAYOUT.into()),
    }
}

#[test]
fn a_night_is_exact_through_a_correction_a_restart_and_an_absence() {
    let mut consortium = Consortium::found(4);
    let request = clearing("night", CATALOGUE);
    let client = consortium.banks[0].client();
    let preview = client.preview(&request).unwrap();
    assert_eq!(preview.cost.figures, 3);
    assert_eq!(code(client.check_csv("night", &book(""))), Code::NotFound);
    consortium.banks[3].stop();
    consortium.approve(&request);

    let bad = refusal(client.submit_csv("night", &book("acme-fx,1\nacme-fx,7654.321\n"), None));
    assert!(bad.message.starts_with("book.csv, line 3") && !bad.message.contains("7654"), "{bad}");
    let totals = client.check_csv("night", &book("acme-fx,5\nbolt-fx,-2.5\n")).unwrap().totals;
    assert_eq!((totals[0].rows, &*totals[0].net, &*totals[0].gross), (2, "2.50", "7.50"));
    assert_eq!(client.submissions("night").unwrap(), []);

    let draft = || client.submit_csv("night", &book("acme-fx,999\n"), None);
    let first = draft().unwrap().version;
    let correction = consortium.banks[0].revise("night", 2, "acme-fx,60\nbolt-fx,10\n");
    assert!(correction.version > first && code(draft()) == Code::Taken);
    let receipt = correction.receipt.unwrap();
    receipt.verify(&consortium.roster).unwrap();
    consortium.banks[1].file("night", "acme-fx,40.01\nacme-rates,-20\n");
    consortium.banks[2].file("night", "");

    // With one bank away, nothing finishes unless the restarted one is useful again.
    consortium.banks[1].stop();
    consortium.banks[1].start();
    consortium.banks[1].ready();
    assert_eq!(code(client.overview("night")), Code::NotYet);
    let before = unix_ms();
    consortium.finish("night");
    let results = client.results(0, Duration::ZERO).unwrap();
    assert!(results.len() == 1 && (before..=unix_ms()).contains(&results[0].delivered_unix_ms));

    consortium.banks[3].start();
    consortium.banks[3].reach("night", Milestone::Delivered);
    for bank in &consortium.banks {
        let cells = "cell,alert,net,sum_squares\nacme-fx,1,100.01,5200.8001\n\
                     acme-rates,0,-20.00,400.0000\nbolt-fx,0,10.00,100.0000\n";
        assert_eq!(bank.table("night", "cells"), cells);
    }
    let overview = client.overview("night").unwrap();
    assert_eq!(overview.tables, ["contributors", "cells", "groups"]);
    assert_eq!(overview.absent, ["bank-003"]);
    assert_eq!((overview.alerts[0].raised, &*overview.alerts[0].first[0]), (1, "acme-fx"));
    assert_eq!(
        code(consortium.banks[0].numbered(3).submit_csv("night", &book(""), None)),
        Code::Closed
    );
    assert_eq!(code(draft()), Code::Taken);
    assert!(client.metrics().unwrap().contains("\ntidewater_results_total 1\n"));
    assert_eq!(client.status().unwrap().liars, []);

    let mut evidence = client.evidence("night").unwrap();
    assert_eq!(evidence.verify().unwrap().id(), consortium.roster.id());
    assert_eq!(evidence.certificate.statement.proposal, preview.proposal);
    assert_eq!(evidence.certificate.statement.inputs[0], Some(receipt.statement.input));
    evidence.outcome.outputs[0].values[0] = Some(0);
    assert!(evidence.verify().is_err());

    consortium.banks[0].stop();
    consortium.banks[0].start();
    assert_eq!(consortium.banks[0].client().results(0, Duration::ZERO).unwrap(), results);
}

#[test]
fn a_schedule_survives_a_restart_and_runs_its_night_alone() {
    let mut consortium = Consortium::found(4);
    let cutoff = unix_ms() / 1000 + 2 * SOON_S;
    let request = daily(cutoff);
    let nexts: Vec<_> = consortium
        .running()
        .map(|bank| bank.client().set_schedule(&request).unwrap().next)
        .collect();
    assert!(nexts.iter().all(|next| next.proposal == nexts[0].proposal));
    assert_eq!(nexts[0].cutoff_unix_s, Some(cutoff));
    consortium.banks[0].stop();
    consortium.banks[0].start();

    let bank = &consortium.banks[0];
    let name = &nexts[0].name;
    for bank in consortium.running() {
        eventually("the schedule approves", || bank.client().check_csv(name, &book("")).is_ok());
        bank.ready();
    }
    let (last, quorum) = consortium.banks.split_last().unwrap();
    quorum.iter().for_each(|bank| drop(bank.file(name, "bolt-fx,-3.34\n")));
    // The night may be sealed without this book, but only at its cut-off.
    let sent = last.client().submit_csv(name, &book("acme-rates,50.01\n"), None);
    let counts = match sent {
        Ok(sent) => match last.client().wait_submission(name, sent.version, WAIT).unwrap().state {
            SubmissionState::Accepted => true,
            SubmissionState::Late => false,
            state => panic!("{state:?}"),
        },
        refused => {
            assert_eq!(code(refused), Code::Closed);
            false
        }
    };
    assert!(counts || unix_ms() >= (cutoff - 1) * 1000);
    let Progress::Delivered(result) = bank.reach(name, Milestone::Delivered) else {
        unreachable!()
    };
    // The early seal leads by a measured trip of up to 0.9 s, and later trips may be quicker.
    assert!(result.delivered_unix_ms >= (cutoff - 1) * 1000, "{result:?}, {cutoff}");
    let cells = format!("cell,alert\nacme-fx,0\nacme-rates,{}\nbolt-fx,1\n", u8::from(counts));
    assert_eq!(bank.table(name, "cells"), cells);
    let scheduled = || bank.client().status().unwrap().scheduled.map(|night| night.cutoff_unix_s);
    assert_eq!(scheduled(), Some(cutoff + 86_400));
    bank.client().clear_schedule().unwrap();
    assert_eq!(scheduled(), None);
}

#[test]
fn a_private_output_reaches_only_its_bank_even_after_a_lost_disk() {
    let mut consortium = Consortium::found(4);
    let (_, netting) = EXAMPLES.into_iter().find(|(name, _)| *name == "netting").unwrap();
    let program = Program::Custom {
        read: None,
        source: TextFile::new("netting.tw", netting),
        tables: vec![],
        readers: None,
    };
    consortium.approve(&SessionRequest { program, ..clearing("netting", "") });
    let owed = |text| Book::Files(vec![TextFile::new("owes.csv", text)]);
    let books = [
        owed("peer,owes\nbank-001,70.25\n"),
        owed("peer,owes\nbank-000,20\n"),
        Book::Figures(vec![0, 500, 0, 0]),
        owed("peer,owes\n"),
    ];
    let negative = submit_bare(&consortium.banks[2].client(), "netting", vec![-1, 0, 0, 0]);
    assert_eq!(code(negative), Code::Invalid);
    for (client, book) in consortium.running().map(Bank::client).zip(books) {
        let sent = match book {
            Book::Figures(figures) => submit_bare(&client, "netting", figures),
            files => client.submit("netting", &files, None),
        };
        let version = sent.unwrap().version;
        assert!(client.wait_submission("netting", version, WAIT).unwrap().receipt.is_some());
    }
    consortium.finish("netting");

    let wiped = &mut consortium.banks[1];
    wiped.stop();
    fs::remove_dir_all(wiped.folder.data_path()).unwrap();
    wiped.start();
    wiped.reach("netting", Milestone::Delivered);
    for (index, net) in ["-50.25", "55.25", "-5.00", "0.00"].into_iter().enumerate() {
        let own = format!("bank,net\nbank-00{index},{net}\n");
        assert_eq!(consortium.banks[index].table("netting", "overall"), own);
    }
    let client = consortium.banks[0].client();
    assert_eq!(
        client.outcome("netting").unwrap().outputs[1].values,
        [Some(-5025), None, None, None]
    );
    let evidence = client.evidence("netting").unwrap();
    assert!(evidence.verify().is_ok() && evidence.outcome.outputs[1].values[0] != Some(-5025));
}

#[test]
fn a_quorum_cancels_a_session() {
    let consortium = Consortium::found(4);
    consortium.approve(&clearing("doomed", CATALOGUE));
    let client = consortium.banks[3].client();
    consortium.running().for_each(|bank| drop(bank.reach("doomed", Milestone::Open)));
    consortium.running().take(3).for_each(|bank| bank.client().cancel("doomed").unwrap());
    eventually("it is gone", || client.status().unwrap().sessions.is_empty());
    assert_eq!(code(client.wait_session("doomed", Milestone::Delivered, WAIT)), Code::Closed);
    assert_eq!(code(client.submit_csv("doomed", &book(""), None)), Code::Closed);
    assert_eq!(client.results(0, Duration::from_millis(100)).unwrap(), []);

    // A book that comes before the schedule's approval is told when to come back.
    let early = client.set_schedule(&daily(unix_ms() / 1000 + 20 * 3600)).unwrap().next.name;
    let problem = refusal(client.submit_csv(&early, &book(""), None));
    assert_eq!(problem.code, Code::NotYet);
    assert!(problem.message.contains("standing order approves it at"), "{problem:?}");

    // A schedule must not undo its own bank's cancellation.
    let name = client.anew().set_schedule(&daily(unix_ms() / 1000 + 3600)).unwrap().next.name;
    client.check_csv(&name, &book("")).unwrap();
    client.cancel(&name).unwrap();
    assert_eq!(
        code(client.wait_session(&name, Milestone::Open, Duration::from_secs(2))),
        Code::NotFound
    );
}

#[test]
fn a_node_whose_disk_fails_stops_without_answering() {
    let mut consortium = Consortium::found(4);
    let rows: String = (0..20_000).map(|cell| format!("c{cell},g,1\n")).collect();
    let bank = &mut consortium.banks[0];
    // The store can no longer make the file that so large a proposal needs.
    fs::remove_dir_all(bank.folder.data_path().join(consortium.roster.id().to_string())).unwrap();
    let answer = bank.client().approve(&clearing("night", &format!("cell,group,limit\n{rows}")));
    assert!(answer.is_err_and(|error| error.is_transient()));
    assert!(matches!(bank.node.take().unwrap().wait(), Err(Error::Disk(_))));
}

#[test]
fn the_status_shows_a_book_as_soon_as_its_bank_has_heard_that_it_counts() {
    let consortium = Consortium::found(4);
    for night in ["one", "two", "three"] {
        consortium.approve(&clearing(night, CATALOGUE));
        for bank in consortium.running() {
            let (client, name) = (bank.client(), bank.client().status().unwrap().bank);
            client.submit_csv(night, &book(""), None).unwrap();
            // No pause, since the status follows the engine within a twentieth of a second.
            let began = std::time::Instant::now();
            while client.submissions(night).unwrap()[0].state != SubmissionState::Accepted {
                assert!(began.elapsed() < WAIT, "no receipt came");
            }
            let open =
                client.status().unwrap().sessions.into_iter().find(|open| open.name == night);
            assert!(open.unwrap().filed.contains(&name));
        }
        consortium.finish(night);
    }
}
