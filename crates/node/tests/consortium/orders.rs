//! Standing orders: which nights they approve, and several of them side by side.

use crate::{
    harness::*,
    upgrade::{start, unpack},
};
use tidewater_node::api::*;
use tidewater_program::library::{Disclosure, clearing_source};

/// Only one bank would hold `loan`. Forty rows leave room for four changes.
pub fn catalogue() -> String {
    let head = "cell,group,limit\nswap,house,900\nloan,zenith,900\nfx,zenith,900\n";
    (3..40).fold(head.into(), |text, row| format!("{text}c{row},g{row},1\n"))
}

pub fn regrouped() -> String {
    catalogue().replace("loan,zenith", "loan,house")
}

pub fn now() -> u64 {
    tidewater_clock::unix().as_secs()
}

/// A cut-off whose session is due.
pub fn due() -> u64 {
    now() + 590
}

pub fn order(cutoff: u64, catalogue: &str, follow: Option<&str>) -> ScheduleRequest {
    let timetable = Timetable {
        prefix: "night".into(),
        cutoff: format!("{} UTC", time_of_day(cutoff)),
        follow: follow.map(Into::into),
        lead_minutes: Some(10),
        ..Timetable::default()
    };
    ScheduleRequest {
        timetable,
        program: clearing("", catalogue).program,
        cold: false,
        holidays_before: None,
        layout: Some(LAYOUT.into()),
    }
}

/// Sets a bank's order, and gives the name of its next session.
pub fn set(bank: &Bank, cutoff: u64, catalogue: &str, follow: Option<&str>) -> String {
    bank.client().anew().set_schedule(&order(cutoff, catalogue, follow)).unwrap();
    scheduled(bank).name
}

pub fn scheduled(bank: &Bank) -> Scheduled {
    bank.client().status().unwrap().scheduled.unwrap()
}

/// The catalogue that a session opens on, once every running bank has joined it.
pub fn opened_on(consortium: &Consortium, name: &str) -> String {
    for bank in consortium.running() {
        eventually("the bank joins the night", || match bank.client().session(name) {
            Ok(Progress::Running(session)) => session.approved && session.phase == Phase::Open,
            _ => false,
        });
    }
    let request = TermsRequest { files: true, ..TermsRequest::default() };
    let terms = consortium.running().next().unwrap().client().terms(name, &request).unwrap();
    terms.files["catalogue.csv"].replace(".00\n", "\n")
}

#[test]
fn one_member_cannot_open_a_night_from_before_the_orders_were_set() {
    let consortium = Consortium::found(4);
    let first = &consortium.banks[0];
    let cutoff = now() + SOON_S;
    set(first, cutoff, &catalogue(), None);
    eventually("the cut-off", || now() > cutoff + 1);
    let offers = |bank: &Bank| bank.client().status().unwrap().proposals;
    eventually("the offer", || consortium.banks[1..].iter().all(|bank| !offers(bank).is_empty()));
    let late = &consortium.banks[1];
    let name = offers(late).remove(0).name;
    set(late, cutoff, &catalogue(), None);
    set(&consortium.banks[2], cutoff, &catalogue(), None);
    for bank in &consortium.banks[1..3] {
        assert_eq!(bank.client().status().unwrap().sessions.len(), 0);
    }

    // With a second member's word it is a night that others really wait with.
    let by_hand = SessionRequest { cutoff_unix_s: Some(cutoff), ..clearing(&name, &catalogue()) };
    consortium.banks[3].client().approve(&by_hand).unwrap();
    assert_eq!(opened_on(&consortium, &name), catalogue());
}

#[test]
fn each_prefix_has_its_own_order_and_an_order_may_have_several_cut_offs() {
    let mut consortium = Consortium::found(4);
    consortium.running().for_each(|bank| drop(set(bank, now() + 7200, CATALOGUE, None)));
    let first = now() + 20;
    let mut twice = order(first, CATALOGUE, None);
    twice.timetable.prefix = "intraday".into();
    twice.timetable.cutoff = format!("{},{} UTC", time_of_day(first), time_of_day(first + 200));
    // Each waits for the log, and all must be set before the first cut-off.
    let name = std::thread::scope(|scope| {
        let start = |bank: &Bank| {
            let (client, twice) = (bank.client(), &twice);
            scope.spawn(move || client.set_schedule(twice).unwrap().next.name)
        };
        Vec::from_iter(consortium.running().map(start)).remove(0).join().unwrap()
    });
    assert!(name.contains(&time_of_day(first).replace(':', "")[..4]), "{name}");
    consortium.banks[3].stop();
    consortium.banks[3].start();
    let client = consortium.banks[3].client();
    let prefixes = || -> Vec<_> {
        client.schedules().unwrap().into_iter().map(|order| order.timetable.prefix).collect()
    };
    assert_eq!(prefixes(), ["intraday", "night"]);
    assert!(refusal(client.clear_schedule()).message.contains("intraday, night"));
    assert_eq!(code(client.clear_schedule_of("nigth")), Code::NotFound);
    client.clear_schedule_of("night").unwrap();
    assert_eq!(prefixes(), ["intraday"]);

    let missing = || scheduled(&consortium.banks[0]).missing.map(|night| night.name);
    eventually("the night is missing", || missing().as_ref() == Some(&name));
    let second = scheduled(&consortium.banks[0]);
    assert_eq!(second.cutoff_unix_s, first + 200);
    opened_on(&consortium, &second.name);
    let later = now() + SOON_S;
    consortium.banks[..3].iter().for_each(|bank| bank.client().extend(&name, later).unwrap());
    eventually("a night that is extended is missing only from then on", || {
        scheduled(&consortium.banks[0]).missing.is_some_and(|night| night.cutoff_unix_s == later)
    });
    consortium.banks.iter().for_each(|bank| drop(bank.client().submit_csv(&name, &book(""), None)));
    consortium.banks[0].reach(&name, Milestone::Delivered);
    assert_eq!(missing(), None);
}

#[test]
fn the_second_releases_orders_get_todays_text() {
    let mut consortium = unpack("second-settled");
    start(&mut consortium, &[1, 2, 3]);
    let source = clearing_source(Disclosure::Groups, false);
    for bank in consortium.running() {
        let stored = bank.client().schedule().unwrap().unwrap();
        assert_eq!(stored.next.source, source);
        assert_eq!(stored.timetable.follow.as_deref(), Some("alder"));
    }
}

#[test]
fn setting_an_order_again_replaces_what_it_approved_before_that_was_due() {
    let consortium = Consortium::found(4);
    let bank = &consortium.banks[0];
    let cutoff = now() + 7200;
    let name = set(bank, cutoff, &catalogue(), None);
    // These are the order's own terms, as a clock that ran ahead would have approved them.
    let early = SessionRequest { cutoff_unix_s: Some(cutoff), ..clearing(&name, &catalogue()) };
    bank.client().approve(&early).unwrap();
    let again = bank.client().anew().set_schedule(&order(cutoff, &regrouped(), None)).unwrap();
    assert_eq!((&again.next.name, again.unchanged), (&name, None));
    assert_eq!(bank.client().status().unwrap().sessions[0].proposal, again.next.proposal);

    // Terms that are not the order's were approved by hand, and stay.
    bank.client().anew().approve(&early).unwrap();
    let again = bank.client().anew().set_schedule(&order(cutoff, CATALOGUE, None)).unwrap();
    assert_eq!(again.unchanged, Some(name));
}

#[test]
fn a_night_keeps_its_terms_across_a_handover_and_a_follower_says_that_its_member_has_left() {
    let mut consortium = Consortium::found(5);
    let today = catalogue().replace("house,900", "house,901");
    let cutoff = due();
    let name = set(&consortium.banks[4], cutoff, &today, Some("bank-004"));
    for bank in &consortium.banks[..4] {
        set(bank, cutoff, &catalogue(), Some("bank-004"));
    }
    assert_eq!(opened_on(&consortium, &name), today);
    consortium.banks.pop();
    let new = consortium.successor(consortium.roster.cards()[..4].to_vec());
    (0..4).for_each(|bank| consortium.approve_at(bank, &new));
    consortium.await_switch(&new);
    assert_eq!(opened_on(&consortium, &name), today);
    let error = scheduled(&consortium.banks[0]).error.unwrap();
    assert!(error.contains("bank-004, which is no longer a member"), "{error}");
}

#[test]
fn a_posted_clearing_job_has_no_negative_limit() {
    use tidewater_program::library::{self, Disclosure};
    let consortium = Consortium::found(4);
    let preview = |limit| {
        let one = || vec!["x".to_owned()];
        let job = library::clearing(Disclosure::Groups, one(), one(), vec![0], vec![limit]);
        let request = SessionRequest { program: Program::Job(job), ..clearing("night", "") };
        consortium.banks[0].client().preview(&request)
    };
    preview(0).unwrap();
    assert!(refusal(preview(-1)).message.contains("negative"));
}

#[test]
fn a_night_that_is_cancelled_after_another_sessions_result_is_the_later() {
    let mut consortium = Consortium::found(4);
    let cutoff = due();
    let names = Vec::from_iter(consortium.running().map(|it| set(it, cutoff, &catalogue(), None)));
    opened_on(&consortium, &names[0]);
    consortium.night(&clearing("noon", CATALOGUE), "");
    consortium.running().skip(1).for_each(|bank| bank.client().cancel(&names[0]).unwrap());
    let is_later = |bank: &Bank| {
        let ended = bank.client().status().unwrap().scheduled.unwrap().ended;
        ended.is_some_and(|it| it.is_last)
    };
    let bank = &mut consortium.banks[0];
    eventually("its end", || is_later(bank));
    bank.stop();
    bank.start();
    bank.ready();
    eventually("its end, after a restart", || is_later(bank));
}
