//! The long tables of orders that no quorum shares.

use super::*;
use crate::{MAX_ORDERS, MAX_TABLES, MIN_DEPOSIT, Request, bench::set};
use std::time::Duration;
use tidewater_base::Identity;

const OWNER: &str = "bank-000";

/// These banks have an order, whose fixed tables have this label and are long.
fn order_long(rig: &mut Rig, banks: Range<usize>, label: &str) -> (Digest, Document) {
    let axes = [("cell".into(), vec![label.repeat(MIN_DEPOSIT)])].into();
    let job = Job { axes, ..Job::default() }.into();
    rig.terms = StandingTerms { job, publishing: None, ..rig.terms.clone() };
    rig.order(banks, None);
    (rig.terms.id().digest, Document::of(&rig.terms))
}

/// Bank 0 alone has such an order, and has stated its length. Gives the request for its tables.
fn ordered(rig: &mut Rig, label: &str) -> (Request, Document) {
    let (digest, document) = order_long(rig, 0..1, label);
    assert_eq!(rig.cast(0..1, Vote::Deposit(digest, document.0.len())), []);
    (Request::Deposit(digest, document.0.len()), document)
}

/// Gives a bank an order with these tables, under a prefix of their own.
fn order_other(rig: &mut Rig, bank: usize, tables: Digest) -> String {
    let prefix = format!("n{}", tables.0[0]);
    let order = Order { document: tables, terms: rig.terms.id(), tables: Some(tables) };
    let decision = Decision::start(Revision::FIRST, Value::Order(order));
    assert_eq!(rig.bench.decide([bank], Subject::Order(prefix.clone()), decision), None);
    prefix
}

/// A member that has had its first turn.
fn started(rig: &Rig, party: usize) -> (Station, Editor) {
    let mut station = Station::new(&rig.bench, party);
    let mut editor = Editor::load(&mut station.disk);
    turn(&mut station, rig, &mut editor);
    (station, editor)
}

#[test]
fn a_member_keeps_an_orders_long_tables_while_it_stands_and_is_not_current_without_a_quorums() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    let (request, document) = ordered(&mut rig, "a");
    let (mut station, mut editor) = started(&rig, 6);
    for (holders, asked, is_current) in [(0..0, 0, true), (0..1, 1, true), (1..5, 1, false)] {
        assert_eq!(rig.cast(holders, Vote::HoldsDeposit(1)), []);
        turn(&mut station, &rig, &mut editor);
        assert_eq!(station.asks(request.clone()), set(0..asked));
        assert_eq!(editor.is_current(&rig.bench.ledger), is_current);
    }
    station.hear_on(0, request, document.0.clone());
    (0..2).for_each(|_| turn(&mut station, &rig, &mut editor));
    assert!(!editor.is_current(&rig.bench.ledger), "the next roster would not count it");
    assert_eq!(station.io.votes.len(), 1);
    station.order(&mut rig.bench);
    turn(&mut station, &rig, &mut editor);
    assert!(editor.is_current(&rig.bench.ledger));
    assert!(DOCUMENTS.contains(&mut station.disk, &document.digest()));

    ordered(&mut rig, "b");
    turn(&mut station, &rig, &mut editor);
    assert!(DOCUMENTS.keys(&mut station.disk).is_empty());
}

/// Otherwise holders that are restored in turn, and one liar, would make a deposit secure that no honest member has.
#[test]
fn a_holder_that_has_lost_its_disk_is_not_current_until_its_word_counts_no_more() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    let digest = ordered(&mut rig, "a").1.digest();
    for party in 0..4 {
        assert_eq!(rig.cast(party..party + 1, Vote::HoldsDeposit(1)), []);
        let (mut station, mut editor) = started(&rig, party);
        assert!(!editor.is_current(&rig.bench.ledger));
        station.order(&mut rig.bench);
        turn(&mut station, &rig, &mut editor);
        assert!(editor.is_current(&rig.bench.ledger));
    }
    assert_eq!(rig.cast(6..7, Vote::HoldsDeposit(1)), []);
    let deposit = rig.bench.ledger.deposits.of(OWNER, PREFIX, digest).unwrap();
    assert_eq!((deposit.holders.len(), deposit.is_secure), (1, false));

    assert_eq!(rig.cast(0..1, Vote::LostDeposit(1)), [Rejected::Repeated]);
    assert_eq!(rig.cast(0..4, Vote::HoldsDeposit(1)), []);
    assert_eq!(rig.cast(6..7, Vote::LostDeposit(1)), [Rejected::WrongPhase]);
}

#[test]
fn a_bank_states_the_length_of_its_own_tables_and_then_holds_them() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    let (digest, document) = order_long(&mut rig, 0..1, "a");
    let (mut station, mut editor) = started(&rig, 0);
    station.bare_turn(&rig.bench, |cx| editor.command(cx, Command::Keep(document.clone())));
    for holders in 0..2 {
        turn(&mut station, &rig, &mut editor);
        station.order(&mut rig.bench);
        let deposit = rig.bench.ledger.deposits.of(OWNER, PREFIX, digest).unwrap();
        assert_eq!((deposit.len, deposit.holders.len()), (document.0.len(), holders));
    }
}

#[test]
fn a_word_on_tables_counts_no_more_once_members_may_have_dropped_them() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    let [digest, ..] = ["a", "b", "a"].map(|label| ordered(&mut rig, label).1.digest());
    assert_eq!(rig.cast(0..1, Vote::HoldsDeposit(1)), [Rejected::WrongPhase]);
    assert_eq!(rig.cast(1..2, Vote::HoldsDeposit(3)), []);
    let deposit = rig.bench.ledger.deposits.of(OWNER, PREFIX, digest).unwrap();
    assert_eq!(deposit.holders, ["bank-001".into()].into());
}

#[test]
fn a_bank_that_changes_its_tables_again_and_again_waits_a_second_for_each_mib() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    let (mut station, mut editor) = started(&rig, 6);
    let digest = order_long(&mut rig, 0..1, "a").0;
    assert_eq!(rig.cast(0..1, Vote::Deposit(digest, MAX_TABLES)), []);
    assert_eq!(rig.cast(0..1, Vote::HoldsDeposit(1)), []);
    turn(&mut station, &rig, &mut editor);
    assert_eq!(station.asks(Request::Deposit(digest, MAX_TABLES)), set([0]));

    let request = ordered(&mut rig, "b").0;
    assert_eq!(rig.cast(0..1, Vote::HoldsDeposit(2)), []);
    for (seconds, asked) in [(255, set([])), (5, set([0]))] {
        station.now += Duration::from_secs(seconds);
        turn(&mut station, &rig, &mut editor);
        assert_eq!(station.asks(request.clone()), asked);
    }
}

#[test]
fn liars_words_on_a_banks_short_tables_hold_up_none_of_its_long_ones() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    let (mut station, mut editor) = started(&rig, 6);
    for number in 1..MAX_ORDERS as u8 {
        let tables = Digest([number; 32]);
        let prefix = order_other(&mut rig, 0, tables);
        for vote in [Vote::Deposit(tables, MAX_TABLES), Vote::HoldsDeposit(number.into())] {
            let vote = crate::Vote::Series(prefix.clone(), vote);
            assert_eq!(rig.bench.commit([(5, vote)]), [Rejected::WrongPhase]);
        }
    }
    let request = ordered(&mut rig, "a").0;
    assert_eq!(rig.cast(0..1, Vote::HoldsDeposit(1)), []);
    turn(&mut station, &rig, &mut editor);
    assert_eq!(station.owed(), [(0, request)]);
}

#[test]
fn a_false_length_gets_no_honest_word_and_keeps_no_longer_tables() {
    for (off_by, is_kept) in [(-1, false), (1, true)] {
        let mut rig = Rig::new(terms(Disclosure::Groups, ""));
        let (digest, document) = order_long(&mut rig, 0..2, "a");
        let len = document.0.len();
        assert_eq!(rig.cast(1..2, Vote::Deposit(digest, len.strict_add_signed(off_by))), []);
        assert_eq!(rig.cast(1..2, Vote::Deposit(digest, len)), [Rejected::Repeated]);
        assert_eq!(rig.cast(1..2, Vote::HoldsDeposit(1)), []);
        let (mut station, mut editor) = started(&rig, 6);

        assert_eq!(rig.cast(0..1, Vote::Deposit(digest, len)), []);
        assert_eq!(rig.cast(0..1, Vote::HoldsDeposit(2)), []);
        turn(&mut station, &rig, &mut editor);
        station.hear_on(0, Request::Deposit(digest, len), document.0);
        (0..2).for_each(|_| turn(&mut station, &rig, &mut editor));
        station.order(&mut rig.bench);
        let holds = |number| rig.bench.ledger.deposits.all[&number].holders.contains("bank-006");
        assert_eq!([1, 2].map(holds), [false, true]);

        order_long(&mut rig, 0..1, "b");
        turn(&mut station, &rig, &mut editor);
        assert_eq!(DOCUMENTS.contains(&mut station.disk, &digest), is_kept);
    }
}

#[test]
fn liars_that_leave_their_answers_unfinished_do_not_crowd_out_an_honest_one() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    let (request, document) = ordered(&mut rig, "ten a MiB.");
    assert_eq!(rig.cast(0..5, Vote::HoldsDeposit(1)), []);
    let (mut station, mut editor) = started(&rig, 6);
    for liar in 0..2 {
        station.hear_parts(liar, &request, &document.0, 0..6);
        turn(&mut station, &rig, &mut editor);
        station.now += Duration::from_secs(4);
        turn(&mut station, &rig, &mut editor);
    }
    for part in 0..11 {
        assert!(station.asks(request.clone()).contains(2), "it was dropped after {part} parts");
        station.hear_parts(2, &request, &document.0, part..part + 1);
        turn(&mut station, &rig, &mut editor);
    }
    assert!(DOCUMENTS.contains(&mut station.disk, &document.digest()));
}

/// Gives a bank a deposit of the greatest length, of which these banks say that they hold it.
fn deposit_largest(rig: &mut Rig, owner: usize, holders: Range<usize>) -> Request {
    let number = rig.bench.ledger.deposits.count + 1;
    let tables = Digest([number as u8; 32]);
    let prefix = order_other(rig, owner, tables);
    let vote = |vote| crate::Vote::Series(prefix.clone(), vote);
    assert_eq!(rig.bench.commit([(owner, vote(Vote::Deposit(tables, MAX_TABLES)))]), []);
    assert_eq!(rig.bench.commit(holders.map(|bank| (bank, vote(Vote::HoldsDeposit(number))))), []);
    Request::Deposit(tables, MAX_TABLES)
}

/// The first deposit has an honest holder, and each of the others only a liar.
#[test]
fn unfinished_answers_for_all_deposits_take_at_most_a_gib_and_liars_lose_theirs_first() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    let (mut station, mut editor) = started(&rig, 6);
    let largest = bytes::Bytes::from(vec![0; MAX_TABLES]);
    let mut requests = Vec::new();
    let of_liars = [4, 5, 4, 5, 4, 5].map(|liar| (liar, liar..liar + 1));
    for (owner, holders) in [(0, 0..3)].into_iter().chain(of_liars) {
        station.now += Duration::from_secs(300);
        requests.push((owner, deposit_largest(&mut rig, owner, holders)));
        turn(&mut station, &rig, &mut editor);
    }
    for (owner, request) in &requests {
        station.hear_parts(*owner, request, &largest, 0..255);
        turn(&mut station, &rig, &mut editor);
        let mib = station.io.asking.arriving(|_| true);
        assert!(mib <= 1024, "unfinished answers take {mib} MiB");
    }
    let is_parked = |(_, request): &(_, Request)| station.io.asking.parked(request).count() > 0;
    let kept = Vec::from_iter(requests.iter().map(is_parked));
    assert_eq!(kept, [true, false, false, false, true, true, true]);
}

#[test]
fn a_restored_member_fetches_the_longest_deposits_in_turn() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    let [first, second] = [0, 1].map(|owner| deposit_largest(&mut rig, owner, 0..5));
    let (mut station, mut editor) = started(&rig, 6);
    assert_eq!(station.owed(), [(0, first)]);

    let ending = Decision::end(Revision::FIRST);
    assert_eq!(rig.bench.decide(0..1, Subject::Order("n1".into()), ending), None);
    turn(&mut station, &rig, &mut editor);
    assert_eq!(station.owed(), [(0, second)]);
    assert!(!editor.is_current(&rig.bench.ledger));
}

/// The member has the tables already, as fetching them would hash 2 GiB.
#[test]
fn one_banks_long_tables_stay_within_the_room_for_its_records() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    let mut station = Station::new(&rig.bench, 6);
    let largest = bytes::Bytes::from(vec![0; MAX_TABLES]);
    let mut rejected = Vec::new();
    for number in 1..=MAX_ORDERS as u8 {
        let tables = Digest([number; 32]);
        DOCUMENTS.put_bytes(&mut station.disk, &tables, largest.clone());
        let prefix = order_other(&mut rig, 0, tables);
        let vote = |vote| crate::Vote::Series(prefix.clone(), vote);
        rejected.extend(rig.bench.commit([(0, vote(Vote::Deposit(tables, MAX_TABLES)))]));
        rig.bench.commit((0..5).map(|bank| (bank, vote(Vote::HoldsDeposit(number.into())))));
    }
    assert_eq!(rejected, [Rejected::Full; 4]);
    let mut editor = Editor::load(&mut station.disk);
    turn(&mut station, &rig, &mut editor);
    let bytes = (DOCUMENTS.keys(&mut station.disk).len() * largest.len()) as u64;
    assert_eq!(bytes, crate::Limits::default().tuning.record_bytes);
}

/// Each document comes only after the bank has replaced it, and faster members have the next.
#[test]
fn a_bank_that_keeps_changing_its_tables_cannot_keep_a_slow_member_from_catching_up() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    let mut station = Station::new(&rig.bench, 6);
    let mut editor = Editor::load(&mut station.disk);
    for (number, label) in (1..).zip(["a", "b", "c", "d"]) {
        ordered(&mut rig, label);
        assert_eq!(rig.cast(0..5, Vote::HoldsDeposit(number)), []);
        turn(&mut station, &rig, &mut editor);
        assert_eq!(editor.is_current(&rig.bench.ledger), number > 1);
        station.now += Duration::from_secs(10);
    }
}

#[test]
fn a_member_is_not_current_without_later_tables_that_it_has_said_it_holds() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    let (mut station, mut editor) = started(&rig, 6);
    ordered(&mut rig, "a");
    assert_eq!(rig.cast(2..7, Vote::HoldsDeposit(1)), []);
    turn(&mut station, &rig, &mut editor);
    assert!(!editor.is_current(&rig.bench.ledger));
}

#[test]
fn a_holder_that_cannot_read_its_tables_fetches_them_again() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    let (request, document) = ordered(&mut rig, "a");
    assert_eq!(rig.cast(2..7, Vote::HoldsDeposit(1)), []);
    let mut station = Station::new(&rig.bench, 6);
    DOCUMENTS.put_bytes(&mut station.disk, &document.digest(), document.0.clone());
    let mut editor = Editor::load(&mut station.disk);
    // Only a read finds damage. So the next turn must not be one that lists the documents anew.
    station.bare_turn(&rig.bench, |cx| DOCUMENTS.remove(cx.disk, &document.digest()));
    turn(&mut station, &rig, &mut editor);
    assert!(!editor.is_current(&rig.bench.ledger));
    assert_eq!(station.asks(request).len(), 1);
}

/// Whether the last member is current on an empty disk. It is no holder, so it waits only for a secure deposit.
fn is_current_on_an_empty_disk(rig: &Rig) -> bool {
    started(rig, rig.bench.members.len() - 1).1.is_current(&rig.bench.ledger)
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

#[test]
fn tables_that_pass_one_banks_share_of_the_disk_are_fetched_once_more_banks_own_them() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    let (mut station, mut editor) = started(&rig, 6);
    // Each bank has 50 MiB, and all have 100 in common.
    let small = crate::Resources { host_disk: Some(800 << 20), ..Default::default() };
    let (digest, len) = (order_long(&mut rig, 0..2, "a").0, 200 << 20);
    assert_eq!(rig.cast(0..1, Vote::Deposit(digest, len)), []);
    assert_eq!(rig.cast(0..1, Vote::HoldsDeposit(1)), []);
    for asked in [set([]), set([0])] {
        station.bare_turn(&rig.bench, |cx| editor.advance(cx, &small, 0));
        assert_eq!(station.asks(Request::Deposit(digest, len)), asked);
        assert!(editor.is_current(&rig.bench.ledger));
        rig.cast(1..2, Vote::Deposit(digest, len));
    }
}

#[test]
fn a_member_catches_up_without_a_quorums_deposit_that_is_too_long_for_its_memory() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    let (digest, len) = (order_long(&mut rig, 0..1, "a").0, 200 << 20);
    assert_eq!(rig.cast(0..1, Vote::Deposit(digest, len)), []);
    assert_eq!(rig.cast(0..5, Vote::HoldsDeposit(1)), []);
    for (mib, is_sought) in [(512, false), (2048, true)] {
        let mut station = Station::new(&rig.bench, 6);
        station.io.headroom = crate::Headroom(mib << 20);
        let mut editor = Editor::load(&mut station.disk);
        turn(&mut station, &rig, &mut editor);
        assert_eq!(station.asks(Request::Deposit(digest, len)).is_empty(), !is_sought);
        assert_eq!(editor.is_current(&rig.bench.ledger), !is_sought);
    }
}

#[test]
fn liars_that_keep_parking_answers_do_not_end_a_slow_honest_search_again_and_again() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    let (mut station, mut editor) = started(&rig, 6);
    let largest = bytes::Bytes::from(vec![0; MAX_TABLES]);
    let honest = deposit_largest(&mut rig, 0, 0..1);
    let of_liars =
        [4, 5, 4, 5, 4, 5, 4, 5].map(|it| (it, deposit_largest(&mut rig, it, it..it + 1)));
    let parked =
        |station: &Station, request| station.io.asking.parked(request).map(|it| it.1 >> 20).sum();
    // It comes at a tenth of a MiB a second, and is whole once its last part would be next.
    let is_whole = |_| {
        station.now += Duration::from_secs(30);
        turn(&mut station, &rig, &mut editor);
        for (liar, request) in of_liars
            .iter()
            .filter(|it| station.asks(it.1.clone()).contains(it.0))
            .collect::<Vec<_>>()
        {
            station.hear_parts(*liar, request, &largest, 0..255);
        }
        let mib: usize = parked(&station, &honest);
        if station.asks(honest.clone()).contains(0) && mib < 255 {
            station.hear_parts(0, &honest, &largest, mib..mib + 3);
        }
        mib == 255
    };
    assert!((0..20_000).any(is_whole));
}

/// Bank 0, whose secure order is to give way to one with other long tables. Gives the vote for that.
fn replacing() -> (Rig, Station, Editor, crate::decisions::Vote) {
    let mut rig = secured();
    let document = order_long(&mut rig, 0..0, "b").1;
    let (subject, revision, value) = (Subject::Order(PREFIX.into()), rig.revision, rig.value(None));
    let (mut station, mut editor) = started(&rig, 0);
    station.bare_turn(&rig.bench, |cx| {
        editor.command(cx, Command::Keep(document));
        cx.decide(crate::decisions::Command::Start(subject.clone(), revision, value)).unwrap();
    });
    (
        rig,
        station,
        editor,
        crate::decisions::Vote::Decide(subject, Decision::start(revision, value)),
    )
}

#[test]
fn an_order_is_replaced_only_once_a_quorum_has_saved_its_new_tables_or_has_no_room() {
    for answer in [Vote::HoldsDeposit(2), Vote::DeclinesDeposit(2)] {
        let (mut rig, mut station, mut editor, vote) = replacing();
        // It states their length, and then that it holds them.
        for _ in 0..2 {
            assert!(station.bare_turn(&rig.bench, |cx| editor.holds_back(cx, &vote)));
            turn(&mut station, &rig, &mut editor);
            station.order(&mut rig.bench);
        }
        assert_eq!(rig.cast(5..7, answer), []);
        for (holder, is_held) in [(1, true), (2, false)] {
            assert_eq!(rig.cast(holder..holder + 1, Vote::HoldsDeposit(2)), []);
            assert_eq!(station.bare_turn(&rig.bench, |cx| editor.holds_back(cx, &vote)), is_held);
            assert!(rig.bench.ledger.deposits.all.keys().eq(&[1, 2]));
        }
        assert_eq!(rig.bench.commit([(0, vote.into())]), []);
        assert!(rig.bench.ledger.deposits.all.keys().eq(&[2]));
    }
}

#[test]
fn a_bank_deposits_the_tables_of_one_next_order_whatever_others_order() {
    let mut rig = secured();
    for tables in [1, 2] {
        assert_eq!(rig.cast(0..1, Vote::Deposit(Digest([tables; 32]), MIN_DEPOSIT)), []);
    }
    rig.order(1..3, None);
    assert!(rig.bench.ledger.deposits.all.keys().eq(&[1, 3]));
}

#[test]
fn a_member_without_room_for_a_deposit_says_so() {
    let mut rig = Rig::new(terms(Disclosure::Groups, ""));
    let digest = order_long(&mut rig, 0..1, "a").0;
    assert_eq!(rig.cast(0..1, Vote::Deposit(digest, 200 << 20)), []);
    let (mut station, mut editor) = started(&rig, 6);
    assert!(station.io.votes.is_empty());
    let small = crate::Resources { host_disk: Some(800 << 20), ..Default::default() };
    station.bare_turn(&rig.bench, |cx| editor.advance(cx, &small, 0));
    station.order(&mut rig.bench);
    assert_eq!(rig.bench.ledger.deposits.all[&1].decliners, ["bank-006".into()].into());
}
