//! A book is dealt once, whichever members fail, and its undo is the same packet.

use crate::{
    filers::Market,
    filers_nights::{submit, submit_as},
    filers_repeats::{drafts, held_back},
    filers_revisions::{backup, release},
    harness::*,
};
use std::{fs, io::Read};
use tidewater_base::codec;
use tidewater_filer::{Accepted, Evidence};
use tidewater_node::api::{filing::encode, *};
use tidewater_protocol::filers::{Packet, Upload};

#[test]
fn books_are_filed_and_corrected_while_a_member_is_down_and_none_is_dealt_again() {
    let mut market = Market::open();
    let via = market.via(0);
    submit(&market.filers[0], &via).unwrap();
    submit_as(&market.filers[0], &via, 2, [222, 0, 0]).unwrap();
    let dealt_before = held_back(&market, &market.filers[1], None, 1, [1000, 0, 0]);

    market.consortium.banks[3].stop();
    let receipt = release(&market, 1, &dealt_before);
    assert_eq!(receipt.statement.seat.book, dealt_before.book.docket.digest());
    assert_eq!(submit_as(&market.filers[0], &via, 3, [333, 0, 0]).unwrap().seat.count, 3);
    assert_eq!([0, 1].map(|seat| drafts(&market.filers[seat]).len()), [1, 1]);

    assert_eq!(market.finish(), "13.33");
    let has_proof = |it: Accepted| matches!(it.evidence, Evidence::Root(_));
    eventually("it has its proof", || {
        submit_as(&market.filers[0], &via, 3, [333, 0, 0]).is_ok_and(has_proof)
    });
    assert!(drafts(&market.filers[0]).is_empty());
}

/// A second dealing would open more columns of the first tree than its pad hides.
#[test]
fn a_books_undo_is_the_same_packet_whatever_the_folder_the_hint_and_the_correction() {
    let market = Market::open();
    let (filer, night) = (&market.filers[0], market.night_at(0));
    let bytes = |packet: &Packet| {
        let mut bytes = Vec::new();
        encode(night.form(), packet).read_to_end(&mut bytes).unwrap();
        bytes
    };
    let first = held_back(&market, filer, None, 1, [123_456_789, 0, 0]);
    let figure = codec::encode(&123_456_789i128);
    let kept = fs::read(&drafts(filer)[0]).unwrap();
    assert!(kept.len() < 500 && !kept.windows(figure.len()).any(|it| it == figure));

    let restored = backup(&market, "restored");
    let receipt = release(&market, 0, &first);
    let undo = |folder, revision| {
        let figures = [revision as i128, 0, 0];
        held_back(&market, folder, Some(&receipt), revision, figures).undo.unwrap()
    };
    for (folder, revision) in [(filer, 2), (filer, 3), (&restored, 6)] {
        assert!(bytes(&undo(folder, revision)) == bytes(&first.book));
    }

    let replayed = Upload { book: first.book.clone(), undo: Some(first.book) };
    assert_eq!(code(market.via(0)[0].upload(filer.secrets(), &night, &replayed)), Code::Conflict);
}
