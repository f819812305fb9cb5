//! What a node lets pass as the terms of a query.

use crate::{
    harness::*,
    orders::order,
    taps::{Tap, tapped},
};
use std::sync::Arc;
use tidewater_node::{Hooks, api::*};
use tidewater_program::kept::NIGHT_AXIS;
use tidewater_protocol::Command;

const NETS: &str = "axis cell
    kept cell_net[night, cell]: decimal(2)
    output net[night]: decimal(2) = sum(cell_net, cell)";

fn keep(consortium: &Consortium, name: &str, rows: &str) {
    let mut request = clearing(name, "cell,group,limit\nc,g,1\n");
    let Program::Clearing { keep, .. } = &mut request.program else { unreachable!() };
    *keep = Some("1d".parse().unwrap());
    consortium.night(&request, rows);
    let holds = |bank: &Bank| bank.client().kept().unwrap().iter().all(|night| night.held);
    eventually("all hold the night", || consortium.running().all(holds));
}

fn query(name: &str, read: Nights) -> SessionRequest {
    let (source, tables) = (TextFile::new("nets.tw", NETS), Vec::new());
    let program = Program::Custom { source, tables, readers: None, read: Some(read) };
    SessionRequest { program, ..clearing(name, "") }
}

#[test]
fn only_a_night_on_the_timetable_names_no_count_of_earlier_queries() {
    let consortium = Consortium::found(4);
    keep(&consortium, "n-2020-01-01", "c,1\n");
    let [a, b, c, without_order] = [0, 1, 2, 3].map(|bank| consortium.banks[bank].client());
    let by_hand = query("q", Nights::Last { last: 1, of: Some("n".into()) });
    let cutoff = tidewater_clock::unix().as_secs() + 40_000;
    let program = by_hand.program.clone();
    let order = ScheduleRequest { program, layout: None, ..order(cutoff, "", None) };
    let [name, ..] = [&a, &b, &c].map(|bank| bank.set_schedule(&order).unwrap().next.name);
    let session = |name: &str, cutoff_unix_s| SessionRequest {
        name: name.into(),
        cutoff_unix_s,
        ..by_hand.clone()
    };
    let sessions = [
        session(&name, Some(cutoff)),
        session(&name, Some(cutoff - 1)),
        session(&name, None),
        session("night-2020-01-02", Some(cutoff)),
    ];
    let terms = || sessions.each_ref().map(|it| a.preview(it).unwrap().proposal);

    let before = terms();
    [&a, &b, &c].iter().for_each(|bank| drop(bank.approve(&by_hand).unwrap()));
    consortium.banks[0].reach("q", Milestone::Delivered);
    let have_lapsed = before.iter().zip(terms()).map(|(before, now)| *before != now);
    assert_eq!(Vec::from_iter(have_lapsed), [false, true, true, true]);

    // A bank that has no timetable takes an honest member's word for it.
    let agrees = || without_order.preview(&sessions[0]).unwrap().proposal == before[0];
    for bank in [&a, &b] {
        assert!(!agrees());
        bank.approve(&sessions[0]).unwrap();
    }
    eventually("it has the night's terms", agrees);
}

#[test]
fn a_query_that_has_run_can_be_approved_late_or_again_but_only_on_its_terms() {
    let consortium = Consortium::found(4);
    keep(&consortium, "monday", "c,1\n");
    let request = SessionRequest { cold: true, ..query("q", Nights::Named(vec!["monday".into()])) };
    let (quorum, late) = (&consortium.banks[..3], &consortium.banks[3]);
    quorum.iter().for_each(|bank| drop(bank.client().approve(&request).unwrap()));
    late.reach("q", Milestone::Delivered);
    // By the end of a later night, the query has left every ledger.
    keep(&consortium, "tuesday", "c,2\n");
    consortium.approve(&request);
    assert_eq!(late.table("q", "net"), "night,net\nmonday,4.00\n");
    assert_eq!(
        code(late.client().approve(&SessionRequest { cold: false, ..request })),
        Code::Closed
    );
}

/// A member that proposes each query's nights the other way round.
struct Reversing;

impl Tap for Reversing {
    fn before_command(&mut self, command: &mut Command) {
        if let Command::Approve(proposal, _) = command
            && let Some(nights) = Arc::make_mut(&mut proposal.job).axes.get_mut(NIGHT_AXIS)
        {
            nights.reverse();
        }
    }
}

#[test]
fn another_members_terms_must_read_their_nights_oldest_first() {
    let mut consortium = Consortium::create(4);
    let reversing = |engine, _: &_| tapped(engine, Reversing);
    consortium.banks[0]
        .start_with(Hooks { conduct: Some(Box::new(reversing)), ..Hooks::default() });
    consortium.banks[1..].iter_mut().for_each(Bank::start);
    consortium.banks.iter().for_each(Bank::ready);
    keep(&consortium, "old", "c,1\n");
    keep(&consortium, "new", "c,2\n");
    let [liar, b, c, d] = [0, 1, 2, 3].map(|bank| consortium.banks[bank].client());
    let request = query("q", Nights::Named(vec!["new".into(), "old".into()]));
    let [_, right] = [&liar, &b].map(|bank| bank.approve(&request).unwrap().proposal);
    eventually("both approvals show", || c.status().unwrap().proposals.len() == 2);
    let shown = c.status().unwrap().proposals;
    let reversed = shown.iter().map(|it| it.proposal).find(|it| *it != right).unwrap();

    let proposed =
        |digest| SessionRequest { program: Program::Proposed(digest), ..request.clone() };
    assert_eq!(code(c.approve(&proposed(reversed))), Code::Conflict);
    for bank in [&d, &c] {
        eventually("the terms show", || bank.preview(&proposed(right)).is_ok());
        bank.approve(&proposed(right)).unwrap();
    }
    consortium.banks[1].reach("q", Milestone::Delivered);
    assert_eq!(consortium.banks[1].table("q", "net"), "night,net\nold,4.00\nnew,8.00\n");
}
