//! Whether a book is taken follows from the book, its layout and the terms, and from no earlier book.

use crate::{access::with_rights, harness::*};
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
