//! Whether a book is taken follows from the book, its layout and the terms, and from no earlier book.

use crate::{
    access::with_rights,
    harness::*,
    upgrade::{start, unpack},
};
use tidewater_node::api::*;
use tidewater_tables::{Reading, Source};

const USUAL: &str = "currency = USD\ngross = 100..9999\n";

fn laid_out(rows: &str, layout: &str) -> Source {
    let mut book = book(rows);
    book.reading = Reading { layout: Some(layout.into()), ..Reading::default() };
    book
}

#[test]
fn a_token_that_may_only_file_learns_nothing_of_last_nights_gross() {
    let consortium = Consortium::found(4);
    consortium.approve(&clearing("night-1", CATALOGUE));
    for (bank, amount) in consortium.banks.iter().zip([101, 7316, 5, 5]) {
        bank.file("night-1", &format!("acme-fx,{amount}\n"));
    }
    consortium.finish("night-1");
    consortium.approve(&clearing("night-2", CATALOGUE));
    let answers = |bank: &Bank| -> Vec<_> {
        let job = with_rights(bank, "job", &[Right::File]);
        let rows = (0..24).map(|power| format!("acme-fx,{}\n", 1 << power));
        let books = rows.flat_map(|rows| [book(&rows), laid_out(&rows, USUAL)]);
        books.map(|it| job.check_csv("night-2", &it).err().map(|it| it.to_string())).collect()
    };
    let [small, large] = [0, 1].map(|bank| answers(&consortium.banks[bank]));
    assert_eq!(small, large);
    assert_eq!(small.iter().flatten().count(), 24 - 7);
}

/// Alder's last book of `nightly` had a gross of 123.95. It has filed none for `kept`.
#[test]
fn the_upgrade_drafts_a_layout_from_the_note_of_the_last_book() {
    let mut consortium = unpack("fourth-settled");
    start(&mut consortium, &[0, 1, 2]);
    let client = consortium.banks[0].client();
    let layout = |prefix| client.schedule_of(prefix).unwrap().unwrap().layout;
    let drafted = "gross = amount=10..999.99\ntotals = none\nfinal-newline = false\n";
    assert_eq!([layout("nightly"), layout("kept")], [Some(drafted.into()), None]);

    let program = clearing_job(CATALOGUE, None, None, None);
    let checks = |session: &str, amount: &str| {
        let terms = SessionRequest { program: program.clone(), ..clearing(session, "") };
        client.approve(&terms).unwrap();
        client.check_csv(session, &Source::new("b", format!("cell,amount\nacme-fx,{amount}")))
    };
    checks("nightly-2099-01-01", "-999.99").unwrap();
    assert!(refusal(checks("nightly-2099-01-01", "123950")).message.contains("above its layout"));
    assert!(refusal(checks("kept-2099-01-01", "5")).message.contains("`tidewater layout new`"));
}
