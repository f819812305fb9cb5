//! Which earlier sessions a standing order goes by.

use crate::{harness::*, orders::order};
use tidewater_node::api::*;

const USUAL: &str = "cell,group,limit\na,g,9.00\nb,g,9.00\nc,h,9.00\n";
const LEADER: Option<&str> = Some("bank-000");

fn now() -> u64 {
    tidewater_clock::unix().as_secs()
}

/// The catalogue that the bank's node has approved for a session, if any.
fn approved(bank: &Bank, name: &str) -> Option<String> {
    let status = bank.client().status().unwrap();
    let own = status.sessions.iter().find(|session| session.name == name && session.approved)?;
    let request = TermsRequest { proposal: Some(own.proposal), files: true, ..Default::default() };
    Some(bank.client().terms(name, &request).unwrap().files["catalogue.csv"].clone())
}

#[test]
fn a_what_if_session_is_not_last_night() {
    falls_back_on_the_night_before("whatif");
}

#[test]
fn a_session_whose_suffix_reads_as_a_time_is_not_last_night() {
    falls_back_on_the_night_before("2008");
}

fn falls_back_on_the_night_before(suffix: &str) {
    let consortium = Consortium::found(4);
    let what_if = USUAL.replace("9.00", "9000.00");
    consortium.night(&clearing("night-2020-01-01", USUAL), "");
    // One is named after a night that ran, and one after a day without a night.
    consortium.night(&clearing(&format!("night-2020-01-01-{suffix}"), &what_if), "");
    consortium.night(&clearing(&format!("night-2020-01-02-{suffix}"), &what_if), "");
    let running = &format!("night-2020-01-03-{suffix}");
    consortium.approve(&clearing(running, &what_if));
    let follower = &consortium.banks[1];
    follower.reach(running, Milestone::Open);

    // It is past halfway, so the follower falls back at once.
    let request = order(now() + 290, &USUAL.replace("9.00", "1.00"), LEADER);
    let name = follower.client().set_schedule(&request).unwrap().next.name;
    eventually("the approval", || approved(follower, &name).is_some());
    assert_eq!(approved(follower, &name).unwrap(), USUAL);

    // Nor is its job that of a follower that gives none.
    let program = Program::Order("night".into());
    let kept = SessionRequest { program, ..clearing("any", "") };
    let terms = |request| consortium.banks[2].client().preview(request).unwrap().proposal;
    assert_eq!(terms(&kept), terms(&clearing("any", USUAL)));
}

/// Runs a session whose suffix is its cut-off three hours west of UTC, unless that comes too soon.
fn run_a_timed_what_if(ahead_s: u64) -> Option<(Consortium, String, u64)> {
    let consortium = Consortium::found(4);
    consortium.night(&clearing("night-2020-01-01", USUAL), "");
    // No name spells out zero seconds.
    let cutoff = (now() + ahead_s) | 1;
    let time = jiff::Timestamp::from_second(cutoff as i64 - 3 * 3600).unwrap();
    let name = time.strftime("night-%F-%H%M%S").to_string();
    let what_if = clearing(&name, &USUAL.replace("9.00", "9000.00"));
    let what_if = SessionRequest { cutoff_unix_s: Some(cutoff), ..what_if };
    consortium.running().try_for_each(|bank| bank.client().approve(&what_if).map(drop)).ok()?;
    let file = |bank: &Bank| bank.client().submit_csv(&name, &book(""), None).map(drop);
    consortium.running().try_for_each(file).ok()?;
    std::thread::sleep(std::time::Duration::from_secs(cutoff.saturating_sub(now())));
    let end = consortium.banks[1].client().wait_session(&name, Milestone::Delivered, WAIT).ok()?;
    end.has_reached(Milestone::Delivered).then_some((consortium, name, cutoff))
}

#[test]
fn an_order_takes_no_job_from_a_session_at_a_time_that_its_timetable_lacks() {
    let (consortium, name, cutoff) =
        [10, 40, 160].into_iter().find_map(run_a_timed_what_if).unwrap();
    let follower = consortium.banks[1].client();
    let program = Program::Order("night".into());
    let by_hand = SessionRequest { program: program.clone(), ..clearing("any", "") };
    assert!(refusal(follower.approve(&by_hand)).message.contains(&name));
    let mut request = ScheduleRequest { program, ..order(cutoff + 7200, "", LEADER) };
    let refused = refusal(follower.set_schedule(&request));
    assert!(refused.message.contains(&name) && refused.message.contains("give a catalogue"));
    let times = [cutoff - 3 * 3600, cutoff + 7200].map(time_of_day).join(",");
    request.timetable.cutoff = format!("{times} UTC");
    follower.set_schedule(&request).unwrap();
}

#[test]
fn last_night_outlasts_a_change_of_the_cut_offs() {
    let consortium = Consortium::found(4);
    // An order with several cut-offs a day would give this name.
    let cutoff = (now() + 120).next_multiple_of(60);
    let time = jiff::Timestamp::from_second(cutoff as i64).unwrap();
    let name = time.strftime("night-%F-%H%M").to_string();
    let night = SessionRequest { cutoff_unix_s: Some(cutoff), ..clearing(&name, USUAL) };
    consortium.approve(&night);
    let follower = &consortium.banks[1];
    follower.reach(&name, Milestone::Open);

    // The new cut-offs are later, and the first is past halfway.
    let mut moved = order(0, &USUAL.replace("9.00", "1.00"), LEADER);
    let times = [cutoff + 100, cutoff + 7200].map(time_of_day);
    moved.timetable.cutoff = format!("{} UTC", times.join(","));
    moved.timetable.lead_minutes = Some(60);
    let name = follower.client().set_schedule(&moved).unwrap().next.name;
    eventually("the approval", || approved(follower, &name).is_some());
    assert_eq!(approved(follower, &name).unwrap(), USUAL);
}

/// Whether a follower that was down while a regrouped night opened and was cancelled goes back to the
/// old groups on the followed member's word.
fn absent_follower_goes_back(misses_a_roster: bool) -> bool {
    let mut consortium = Consortium::found(4);
    consortium.night(&clearing("night-2020-01-01", USUAL), "");
    consortium.banks[3].stop();
    let (cancelled, regrouped) = ("night-2020-01-02", USUAL.replace("b,g", "b,h"));
    consortium.approve(&clearing(cancelled, &regrouped));
    consortium.running().for_each(|bank| drop(bank.reach(cancelled, Milestone::Open)));
    consortium.running().for_each(|bank| bank.client().cancel(cancelled).unwrap());
    eventually("its end", || {
        consortium.running().all(|it| it.client().session(cancelled).is_err())
    });
    if misses_a_roster {
        consortium.rotate(1);
    }
    consortium.banks[3].start();
    consortium.await_switch(&consortium.roster.clone());
    consortium.banks[3].ready();
    let follower = &consortium.banks[3];
    let cutoff = now() + 590;
    consortium.banks[0].client().set_schedule(&order(cutoff, USUAL, None)).unwrap();
    let set = follower.client().set_schedule(&order(cutoff, &regrouped, LEADER)).unwrap();
    let name = set.next.name;
    eventually("its approval or its plea", || {
        let error = follower.client().status().unwrap().scheduled.unwrap().error;
        approved(follower, &name).is_some() || error.is_some_and(|it| it.contains(cancelled))
    });
    let has_gone_back = approved(follower, &name).is_some();
    // One more member's word is enough.
    consortium.banks[1].client().set_schedule(&order(cutoff, USUAL, None)).unwrap();
    eventually("it follows two", || approved(follower, &name).is_some_and(|it| it == USUAL));
    has_gone_back
}

#[test]
fn a_follower_that_missed_a_cancelled_night_waits_for_backing() {
    assert!(!absent_follower_goes_back(false));
}

#[test]
fn a_follower_that_missed_a_cancelled_night_and_a_change_of_roster_waits_too() {
    assert!(!absent_follower_goes_back(true), "it went back on one member's word");
}

/// Has the first bank propose `USUAL`, and asserts that this follower waits for the given reason.
fn assert_waits(consortium: &Consortium, follower: &Bank, file: &str, why: &str) {
    // Tomorrow's night is due, and comes after any of today's.
    let cutoff = now() + 86_000;
    let set = |bank: &Bank, catalogue, follow| {
        let mut request = order(cutoff, catalogue, follow);
        request.timetable.lead_minutes = Some(1440);
        bank.client().set_schedule(&request).unwrap().next.name
    };
    set(&consortium.banks[0], USUAL, None);
    let name = set(follower, file, LEADER);
    eventually("its plea", || {
        assert_eq!(approved(follower, &name), None, "it went back on one member's word");
        let error = follower.client().status().unwrap().scheduled.unwrap().error;
        error.is_some_and(|it| it.contains(why))
    });
}

#[test]
fn a_follower_does_not_take_its_own_approval_for_the_terms_that_a_cancelled_night_had() {
    let mut consortium = Consortium::found(4);
    consortium.night(&clearing("night-2020-01-01", USUAL), "");
    let (cancelled, regrouped) = ("night-2020-01-02", USUAL.replace("b,g", "b,h"));
    consortium.banks[3].client().approve(&clearing(cancelled, USUAL)).unwrap();
    consortium.banks[3].stop();
    consortium.approve(&clearing(cancelled, &regrouped));
    consortium.running().for_each(|bank| drop(bank.reach(cancelled, Milestone::Open)));
    consortium.running().for_each(|bank| bank.client().cancel(cancelled).unwrap());
    eventually("its end", || {
        consortium.running().all(|it| it.client().session(cancelled).is_err())
    });
    consortium.banks[3].start();
    consortium.banks[3].ready();
    assert_waits(&consortium, &consortium.banks[3], &regrouped, cancelled);
}

#[test]
fn the_evening_is_last_night_on_the_day_on_which_the_cut_offs_become_one() {
    let consortium = Consortium::found(4);
    let regrouped = USUAL.replace("b,g", "b,h");
    // Both are open, and on one day in some time zone.
    let morning = (now() + 120).next_multiple_of(60);
    let local = jiff::Timestamp::from_second(morning as i64 - 12 * 3600).unwrap();
    let names = ["night-%F-%H%M", "night-%F"].map(|shape| local.strftime(shape).to_string());
    for (name, (cutoff, catalogue)) in
        names.iter().zip([(morning, USUAL), (morning + 60, &regrouped)])
    {
        consortium
            .approve(&SessionRequest { cutoff_unix_s: Some(cutoff), ..clearing(name, catalogue) });
        consortium.running().for_each(|bank| drop(bank.reach(name, Milestone::Open)));
    }
    assert_waits(&consortium, &consortium.banks[1], &regrouped, "b: h to g");
}

#[test]
fn a_bank_that_has_rejoined_does_not_go_by_a_night_of_its_first_membership() {
    let mut consortium = Consortium::found(5);
    consortium.night(&clearing("night-2020-01-01", USUAL), "");
    let cards = consortium.roster.cards().to_vec();
    let without = consortium.successor(cards[..4].to_vec());
    consortium.banks[4].stop();
    (0..4).for_each(|bank| consortium.approve_at(bank, &without));
    consortium.await_switch(&without);
    let regrouped = USUAL.replace("b,g", "b,h");
    consortium.night(&clearing("night-2020-01-02", &regrouped), "");
    let again = consortium.successor(cards);
    std::fs::remove_dir_all(consortium.banks[4].folder.data_path()).unwrap();
    consortium.banks[4].folder.set_roster(&again).unwrap();
    consortium.banks[4].start();
    (0..4).for_each(|bank| consortium.approve_at(bank, &again));
    consortium.await_switch(&again);
    let bank = &consortium.banks[4];
    eventually("its old result", || bank.client().overview("night-2020-01-01").is_ok());
    bank.ready();

    let program = Program::Order("night".into());
    let request = ScheduleRequest { program, ..order(now() + 7200, "", LEADER) };
    assert_eq!(code(bank.client().set_schedule(&request)), Code::NotFound);
    assert_waits(&consortium, bank, &regrouped, "b: h to g");
}
