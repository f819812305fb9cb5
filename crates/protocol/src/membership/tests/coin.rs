//! The key of the next epoch's coin.

use super::{Member, UNTIMED, agree, withdraw};
use crate::{
    Rejected, Vote,
    bench::{Bench, SUCCESSOR},
    ledger::Lasting,
    membership::{Change, CoinVote, Key, Stage},
};
use std::{ops::Range, time::Duration};
use tidewater_base::{Digest, Party};
use tidewater_log::coin::Dealt;

pub(super) fn key(number: u8) -> Dealt {
    Dealt { roster: SUCCESSOR, dealings: (0..3).map(|at| vec![number, at].into()).collect() }
}

pub(super) fn post(bench: &mut Bench, vouchers: Range<Party>, key: &Dealt) -> Vec<Rejected> {
    let vouches = vouchers.map(|author| (author, CoinVote::Vouch(vec![key.outline()])));
    let dealings = key.dealings.iter().map(|it| (6, CoinVote::Dealing(it.clone())));
    bench.commit(vouches.chain(dealings).map(|(author, it)| (author, Vote::Coin(SUCCESSOR, it))))
}

#[test]
fn liars_neither_give_a_key_nor_take_one_away_and_it_serves_no_other_successor() {
    let mut bench = Bench::open(0);
    agree(&mut bench, 2..7, UNTIMED, Stage::Near);
    assert_eq!(post(&mut bench, 5..7, &key(0)), [Rejected::WrongPhase; 3]);
    assert_eq!(post(&mut bench, 2..5, &key(1)), []);
    withdraw(&mut bench, 5..7);
    post(&mut bench, 2..7, &key(2));
    assert_eq!(bench.ledger.next_coin.of(SUCCESSOR), Some(&key(1)));
    bench.approve_change(0..5, 2, Change::to(Digest::default(), None));
    bench.reach(0..5, Stage::Ready);
    assert_eq!(bench.ledger.lasting().unwrap().coin, None);
}

#[test]
fn no_key_comes_after_the_choice() {
    let mut bench = Bench::open(0);
    agree(&mut bench, 0..5, UNTIMED, Stage::Ready);
    post(&mut bench, 0..5, &key(0));
    assert_eq!(bench.ledger.lasting().unwrap().coin, None);
}

/// Two liars are ready at once, and have shown a charter whose dealings nobody has.
#[test]
fn members_that_each_hold_another_charter_leave_one_key() {
    let mut bench = Bench::open(0);
    agree(&mut bench, 0..3, UNTIMED, Stage::Near);
    agree(&mut bench, 5..7, UNTIMED, Stage::Ready);
    let mut members = Vec::from_iter((0..3).map(|me| Member::start(&bench, me)));
    for (own, member) in (1..).zip(&mut members) {
        member.1.add_key(Key::Shown(key(0).outline()));
        member.1.add_key(Key::Rehearsed(key(own)));
        member.turn(&mut bench, 0);
    }
    assert_eq!(bench.ledger.successor, None);
    for turn in 0..15 {
        let member = &mut members[turn % 3];
        (1..4).for_each(|other| member.1.add_key(Key::Shown(key(other).outline())));
        member.0.now += Duration::from_secs(60);
        member.turn(&mut bench, 0);
    }
    assert!([1, 2, 3].map(key).contains(&bench.ledger.lasting().unwrap().coin.unwrap()));
}

#[test]
fn a_state_is_shown_without_its_dealings_but_starts_no_epoch_without_them() {
    let with = |byte| {
        let coin = Some(Dealt { roster: SUCCESSOR, dealings: vec![vec![byte; 1 << 20].into()] });
        Lasting { coin, ..Lasting::default() }.encode()
    };
    let (abridged, signed) = (Lasting::abridge(&with(1)), Lasting::digest_of(&with(1)));
    assert!(abridged.len() < 200 && Lasting::decisions_in(&abridged, signed).is_some());
    assert!(Lasting::decisions_in(&Lasting::abridge(&with(2)), signed).is_none());
    assert_ne!(Lasting::digest_of(&with(2)), signed);
    assert_ne!(Lasting::digest_of(&abridged), signed);
}
