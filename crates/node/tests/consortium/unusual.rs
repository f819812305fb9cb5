//! A book that is unlike the bank's last counted one.

use crate::{harness::*, upgrade::*};
use tidewater_node::{Config, api::*};
use tidewater_tables::Source;

fn dated(date: &str, currency: &str, amount: &str) -> Source {
    Source::new("book.csv", format!("cell,as_of,ccy,amount\nbolt-fx,{date},{currency},{amount}\n"))
}

#[test]
fn a_book_in_other_units_or_of_the_same_date_needs_the_banks_word() {
    let mut consortium = Consortium::create(4);
    let wary = &consortium.banks[0].folder;
    wary.set_config(&Config { keep_positions: false, ..wary.config().unwrap() }).unwrap();
    consortium.banks.iter_mut().for_each(Bank::start);
    consortium.banks.iter().for_each(Bank::ready);
    let night = |consortium: &Consortium, session: &str, own: &Source| {
        let client = consortium.banks[0].client();
        let version = client.submit_csv(session, own, None).unwrap().version;
        client.wait_submission(session, version, WAIT).unwrap().receipt.unwrap();
        consortium.banks[1..].iter().for_each(|bank| drop(bank.file(session, "")));
        consortium.finish(session);
    };

    // The measure is the correction that counted, and a nil return does not replace it.
    consortium.approve(&clearing("n-2030-01-01", CATALOGUE));
    consortium.banks[0].file("n-2030-01-01", "bolt-fx,7000000\n");
    night(&consortium, "n-2030-01-01", &dated("2030-01-01", "USD", "-1000"));
    consortium.approve(&clearing("n-2030-01-02", CATALOGUE));
    night(&consortium, "n-2030-01-02", &book(""));
    consortium.banks[0].stop();
    consortium.banks[0].start();
    consortium.banks[0].ready();

    let session = "n-2030-01-03";
    let client = consortium.banks[0].client();
    consortium.approve(&clearing(session, &format!("{CATALOGUE}new,bolt,1\n")));
    for (book, cause) in [
        (dated("2030-01-03", "USD", "20010"), "times as large"),
        (dated("2030-01-03", "USD", "49.99"), "times as small"),
        (dated("2030-01-03", "JPY", "1000"), "another currency"),
        (dated("2030-01-01", "USD", "1000"), "same reporting date"),
    ] {
        let message = refusal(client.submit_csv(session, &book, None)).message;
        assert!(message.contains(cause) && message.contains("n-2030-01-01"), "{message}");
        assert_eq!(code(client.check_csv(session, &book)), Code::Invalid);
    }
    let figures = Book::Figures(vec![0, 0, 100_000_000, 0]);
    assert_eq!(code(client.submit(session, &figures, None)), Code::Invalid);
    assert_eq!(client.submissions(session).unwrap(), []);
    for amount in ["20000", "50"] {
        client.check_csv(session, &dated("2030-01-03", "usd", amount)).unwrap();
    }

    // A book that was filed all the same is the next one's measure.
    let mut large = dated("2030-01-03", "USD", "1000000");
    large.reading.unusual = true;
    night(&consortium, session, &large);
    let checks = |session: &str, catalogue: &str, book: Source| {
        client.approve(&clearing(session, catalogue)).unwrap();
        client.check_csv(session, &book).is_ok()
    };
    assert!(checks("n-2030-01-03-1700", CATALOGUE, dated("2030-01-03", "USD", "1000000")));
    assert!(!checks("n-2030-01-04", CATALOGUE, book("bolt-fx,1000\n")));
    assert!(!checks("by-hand", &format!("{CATALOGUE}new,bolt,9\n"), book("bolt-fx,1000\n")));
    assert!(checks("side-job", "cell,group,limit\nbolt-fx,g,1\n", book("bolt-fx,1\n")));
}

#[test]
fn the_measure_outlasts_a_handover_and_a_restore_falls_back_to_an_older_one() {
    let mut consortium = Consortium::found(4);
    consortium.night(&clearing("night-1", CATALOGUE), "bolt-fx,1000\n");
    let backup = consortium.banks[0].back_up();
    consortium.night(&clearing("night-2", CATALOGUE), "bolt-fx,2000\n");
    consortium.rotate(3);
    consortium.approve(&clearing("night-3", CATALOGUE));
    let slip = |bank: &Bank| {
        refusal(bank.client().submit_csv("night-3", &book("bolt-fx,2000000\n"), None)).message
    };
    assert!(slip(&consortium.banks[3]).contains("counted in night-2"));

    consortium.banks[0].restore(&backup);
    let restored = &consortium.banks[0];
    eventually("it approves under the new roster", || {
        let client = restored.client();
        client.status().is_ok_and(|status| status.roster == consortium.roster.id())
            && client.approve(&clearing("night-3", CATALOGUE)).is_ok()
    });
    assert!(slip(restored).contains("counted in night-1"));
}

/// Alder's last book had 123.45 in acme and -0.50 in zen.
#[test]
fn the_first_book_after_an_upgrade_is_compared_with_the_last_reports_positions() {
    let mut consortium = unpack("second-settled");
    start(&mut consortium, &[0, 1, 2]);
    let client = consortium.banks[0].client();
    let check = |session: &str, catalogue: &str, rows: &str| {
        client.approve(&clearing(session, catalogue)).unwrap();
        client.check_csv(session, &book(rows))
    };
    let same_cells = format!("{OLD_CATALOGUE}acme/rates,acme,1\n");
    for (session, catalogue) in [("nightly-2099-01-01", OLD_CATALOGUE), ("by-hand", &same_cells)] {
        for (rows, cause) in [("acme/fx,123450\n", "as large"), ("acme/fx,0.12\n", "as small")] {
            let message = refusal(check(session, catalogue, rows)).message;
            assert!(message.contains(cause) && message.contains("in nightly-"), "{message}");
        }
        check(session, catalogue, "acme/fx,-2400\n").unwrap();
        check(session, catalogue, "").unwrap();
    }
    // The report has only each group's net, so offsetting cells prove nothing.
    check("by-hand", &same_cells, "acme/fx,9000\nacme/rates,-9000\n").unwrap();
    check("side-job", OLD_CATALOGUE, "acme/fx,123450\n").unwrap();
}

#[test]
fn a_repeat_is_not_refused_for_a_night_that_has_ended_since() {
    let consortium = Consortium::found(4);
    let client = consortium.banks[0].client();
    let export = dated("2030-01-01", "USD", "1000");
    for session in ["base", "stress"] {
        consortium.approve(&clearing(session, CATALOGUE));
        let own = client.submit_csv(session, &export, Some("job")).unwrap();
        client.wait_submitted(session, &own, WAIT).unwrap().receipt.unwrap();
    }
    consortium.banks[1..].iter().for_each(|bank| drop(bank.file("base", "")));
    consortium.finish("base");
    assert_eq!(client.submit_csv("stress", &export, Some("job")).unwrap().version, 1);
    let other = dated("2030-01-01", "USD", "1001");
    assert_eq!(code(client.submit_csv("stress", &other, None)), Code::Invalid);
}

#[test]
fn the_retry_of_a_draft_that_was_unlike_undoes_no_correction() {
    let consortium = Consortium::found(4);
    consortium.night(&clearing("night-1", CATALOGUE), "bolt-fx,10\n");
    consortium.approve(&clearing("night-2", CATALOGUE));
    let bank = &consortium.banks[0];
    let job = || bank.client().submit_csv("night-2", &book("bolt-fx,900\n"), Some("job"));
    assert_eq!(code(job()), Code::Invalid);
    let correction = bank.file("night-2", "bolt-fx,-900\n");
    assert_eq!(code(job()), Code::Conflict);
    assert_eq!(bank.client().submissions("night-2").unwrap(), [correction]);
}
