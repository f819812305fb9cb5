//! The long tables of orders that no quorum shares.

use super::*;
use crate::{MAX_ORDERS, MAX_TABLES, Request, bench::set};
use tidewater_base::Identity;

/// Bank 0 alone has an order, whose fixed tables have this label and are long.
fn ordered(rig: &mut Rig, label: &str) -> (Digest, Document) {
    let axes = [("cell".into(), vec![label.repeat(MIN_DEPOSIT)])].into();
    let job = Job { axes, ..Job::default() }.into();
    rig.terms = StandingTerms { job, publishing: None, ..rig.terms.clone() };
    rig.order(0..1, None);
    (rig.terms.id().digest, Document::of(&rig.terms))
}

#[test]
fn a_member_keeps_an_orders_long_tables_while_it_stands_and_is_not_current_without_a_quorums() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    let (digest, document) = ordered(&mut rig, "a");
    let mut station = Station::new(&rig.bench, 6);
    let mut editor = Editor::load(&mut station.disk);
    for (holders, asked, is_current) in [(0..0, 0, true), (0..1, 1, true), (1..5, 1, false)] {
        assert_eq!(rig.cast(holders, Vote::HoldsDeposit(1)), []);
        turn(&mut station, &rig, &mut editor);
        assert_eq!(station.asks(Request::Series(digest)), set(0..asked));
        assert_eq!(editor.is_current(&rig.bench.ledger), is_current);
    }
    station.hear_on(0, Request::Series(digest), document.0);
    (0..2).for_each(|_| turn(&mut station, &rig, &mut editor));
    assert!(!editor.is_current(&rig.bench.ledger), "the next roster would not count it");
    assert_eq!(station.io.votes.len(), 1);
    assert_eq!(rig.cast(6..7, Vote::HoldsDeposit(1)), []);
    turn(&mut station, &rig, &mut editor);
    assert!(editor.is_current(&rig.bench.ledger) && DOCUMENTS.contains(&mut station.disk, &digest));

    ordered(&mut rig, "b");
    turn(&mut station, &rig, &mut editor);
    assert!(DOCUMENTS.keys(&mut station.disk).is_empty());
}

#[test]
fn a_word_on_tables_counts_no_more_once_members_may_have_dropped_them() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    let [digest, ..] = ["a", "b", "a"].map(|label| ordered(&mut rig, label).0);
    assert_eq!(rig.cast(0..1, Vote::HoldsDeposit(1)), [Rejected::WrongPhase]);
    assert_eq!(rig.cast(1..2, Vote::HoldsDeposit(3)), []);
    assert_eq!(rig.bench.ledger.deposits.holders(PREFIX, digest), 1);
}

#[test]
fn a_bank_that_changes_its_tables_again_and_again_is_made_to_wait() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    let mut station = Station::new(&rig.bench, 6);
    let mut editor = Editor::load(&mut station.disk);
    for (number, label, asked) in [(1, "a", set([0])), (2, "b", set([]))] {
        let digest = ordered(&mut rig, label).0;
        rig.cast(0..1, Vote::HoldsDeposit(number));
        turn(&mut station, &rig, &mut editor);
        assert_eq!(station.asks(Request::Series(digest)), asked);
    }
    station.now += std::time::Duration::from_secs(60);
    turn(&mut station, &rig, &mut editor);
    assert_eq!(station.asks(Request::Series(rig.terms.id().digest)), set([0]));
}

#[test]
fn a_liars_word_on_short_tables_takes_only_one_of_their_owners_turns() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    rig.terms.publishing = None;
    rig.order(0..1, None);
    let (request, document) = (Request::Series(rig.terms.id().digest), Document::of(&rig.terms));
    assert!(document.0.len() < MIN_DEPOSIT);
    assert_eq!(rig.cast(5..6, Vote::HoldsDeposit(1)), []);
    let mut station = Station::new(&rig.bench, 6);
    let mut editor = Editor::load(&mut station.disk);
    turn(&mut station, &rig, &mut editor);
    station.hear_on(5, request, document.0);
    turn(&mut station, &rig, &mut editor);

    // Any change of the ledger has it drop what it does not want.
    assert_eq!(rig.cast(4..5, Vote::HoldsDeposit(1)), []);
    turn(&mut station, &rig, &mut editor);
    station.now += std::time::Duration::from_secs(60);
    turn(&mut station, &rig, &mut editor);
    assert_eq!(editor.missing().count(), 0);
    assert!(station.io.votes.is_empty());
}

/// Known issue 162. The member has the tables already, as fetching them would hash 2 GiB.
#[test]
#[should_panic(expected = "one bank's tables take")]
fn one_banks_long_tables_stay_within_the_room_for_its_records() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    let mut station = Station::new(&rig.bench, 6);
    let largest = bytes::Bytes::from(vec![0; MAX_TABLES]);
    for number in 1..=MAX_ORDERS as u8 {
        let (prefix, tables) = (format!("n{number}"), Digest([number; 32]));
        DOCUMENTS.put_bytes(&mut station.disk, &tables, largest.clone());
        let order = Order { document: tables, terms: rig.terms.id(), tables: Some(tables) };
        let decision = Decision::start(Revision::FIRST, Value::Order(order));
        assert_eq!(rig.bench.decide(0..1, Subject::Order(prefix.clone()), decision), None);
        let vote = crate::Vote::Series(prefix, Vote::HoldsDeposit(number.into()));
        assert_eq!(rig.bench.commit((0..5).map(|bank| (bank, vote.clone()))), []);
    }
    let mut editor = Editor::load(&mut station.disk);
    turn(&mut station, &rig, &mut editor);
    let bytes = (DOCUMENTS.keys(&mut station.disk).len() * largest.len()) as u64;
    assert!(bytes <= rig.bench.limits.tuning.record_bytes, "one bank's tables take {bytes} bytes");
}

/// Known issue 162. Each document comes only after the bank has replaced it, and faster members have the next.
#[test]
#[should_panic(expected = "it never caught up")]
fn a_bank_that_keeps_changing_its_tables_cannot_keep_a_slow_member_from_catching_up() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    let mut station = Station::new(&rig.bench, 6);
    let mut editor = Editor::load(&mut station.disk);
    let mut has_caught_up = false;
    for (number, label) in (1..).zip(["a", "b", "c", "d"]) {
        ordered(&mut rig, label);
        assert_eq!(rig.cast(0..5, Vote::HoldsDeposit(number)), []);
        turn(&mut station, &rig, &mut editor);
        has_caught_up |= editor.is_current(&rig.bench.ledger);
        station.now += std::time::Duration::from_secs(10);
    }
    assert!(has_caught_up, "it never caught up");
}

/// Whether a member that starts on an empty disk is current after its first turn.
fn is_current_on_an_empty_disk(rig: &Rig) -> bool {
    let mut station = Station::new(&rig.bench, 3);
    let mut editor = Editor::load(&mut station.disk);
    turn(&mut station, rig, &mut editor);
    editor.is_current(&rig.bench.ledger)
}

/// Starts a roster of these of the tests' banks, from the encoded state.
fn hand_over(rig: &mut Rig, banks: impl IntoIterator<Item = usize>) {
    let all = Identity::for_tests(16, 0);
    let members = Vec::from_iter(banks.into_iter().map(|bank| &all[bank]));
    let cards = members.iter().map(|own| own.roster.cards()[own.me].clone()).collect();
    let roster = Roster::new("next", Some(rig.bench.members[0].roster.id()), cards).unwrap();
    let state = Lasting::decode(&rig.bench.ledger.lasting_so_far().encode()).unwrap();
    rig.bench.ledger = Ledger::starting_from(&roster, state);
    rig.bench.committee = roster.committee();
    let roster = std::sync::Arc::new(roster);
    let member = |own: &Identity| Identity::new(roster.clone(), own.secrets.clone()).unwrap();
    rig.bench.members = members.into_iter().map(member).collect();
}

/// Bank 0's order, whose tables the first five of seven banks hold.
fn secured() -> Rig {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    ordered(&mut rig, "a");
    assert_eq!(rig.cast(0..5, Vote::HoldsDeposit(1)), []);
    assert!(!is_current_on_an_empty_disk(&rig));
    rig
}

#[test]
fn no_member_of_a_new_roster_is_caught_up_without_a_secure_orders_tables() {
    // The same banks, the fewest holders that can stay, and those beside a greater t.
    let fewest = || [0, 3, 4, 5, 6].into_iter();
    let rosters: [Vec<_>; 3] =
        [(0..7).collect(), fewest().collect(), fewest().chain(7..15).collect()];
    for banks in rosters {
        let mut rig = secured();
        hand_over(&mut rig, banks);
        assert_eq!(rig.bench.ledger.decisions.orders(PREFIX).count(), 1);
        assert!(!is_current_on_an_empty_disk(&rig), "it is caught up without the tables");
    }
}

#[test]
fn nobody_waits_for_tables_whose_honest_holders_may_all_have_left() {
    for (new_holders, is_current) in [(0..0, true), (3..5, false)] {
        let mut rig = secured();
        hand_over(&mut rig, [0, 1, 2, 5, 6, 7, 8]);
        assert_eq!(rig.cast(new_holders, Vote::HoldsDeposit(1)), []);
        hand_over(&mut rig, [0, 1, 5, 6, 7, 8, 9]);
        assert_eq!(is_current_on_an_empty_disk(&rig), is_current);
    }
}

#[test]
fn a_deposit_ends_when_its_bank_leaves() {
    let mut rig = secured();
    hand_over(&mut rig, 1..7);
    assert!(rig.bench.ledger.deposits.all.is_empty() && is_current_on_an_empty_disk(&rig));
}

#[test]
fn tables_are_secure_once_their_holders_are_a_quorum_of_a_smaller_roster() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    ordered(&mut rig, "a");
    assert_eq!(rig.cast(0..4, Vote::HoldsDeposit(1)), []);
    assert!(is_current_on_an_empty_disk(&rig));
    hand_over(&mut rig, 0..5);
    assert!(!is_current_on_an_empty_disk(&rig));
}
