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
    let consortium = Consortium::found(4);
    let what_if = USUAL.replace("9.00", "9000.00");
    consortium.night(&clearing("night-2020-01-01", USUAL), "");
    // One is named after a night that ran, and one after a day without a night.
    consortium.night(&clearing("night-2020-01-01-whatif", &what_if), "");
    consortium.night(&clearing("night-2020-01-02-whatif", &what_if), "");
    let running = "night-2020-01-03-whatif";
    consortium.approve(&clearing(running, &what_if));
    let follower = &consortium.banks[1];
    follower.reach(running, Milestone::Open);

    // It is past halfway, so the follower falls back at once.
    let request = order(now() + 290, &USUAL.replace("9.00", "1.00"), LEADER);
    let name = follower.client().set_schedule(&request).unwrap().next.name;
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

/// A known issue: a new roster knows the names of earlier sessions only by their tags.
#[test]
#[should_panic(expected = "it went back on one member's word")]
fn a_follower_that_missed_a_cancelled_night_and_a_change_of_roster_waits_too() {
    assert!(!absent_follower_goes_back(true), "it went back on one member's word");
}
