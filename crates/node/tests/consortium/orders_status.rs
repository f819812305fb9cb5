//! What the status says of the last night, and of votes to cancel.

use crate::{harness::*, orders::order};
use tidewater_node::api::*;

fn now() -> u64 {
    tidewater_clock::unix().as_secs()
}

fn scheduled(bank: &Bank) -> Scheduled {
    bank.client().status().unwrap().scheduled.unwrap()
}

/// Gives every bank an order, and waits until its night is open.
fn open_tonight(consortium: &Consortium, cutoff: u64) -> String {
    let request = order(cutoff, CATALOGUE, None);
    consortium.running().for_each(|bank| drop(bank.client().set_schedule(&request).unwrap()));
    let name = scheduled(&consortium.banks[0]).name;
    consortium.running().for_each(|bank| drop(bank.reach(&name, Milestone::Open)));
    name
}

fn cancel(consortium: &Consortium, name: &str) {
    consortium.running().take(3).for_each(|bank| bank.client().cancel(name).unwrap());
    eventually("its end", || consortium.running().all(|it| it.client().session(name).is_err()));
}

#[test]
fn a_node_that_was_down_knows_whether_a_result_came_before_a_cancellation_or_after() {
    for is_last in [true, false] {
        let mut consortium = Consortium::found(4);
        let name = open_tonight(&consortium, now() + 590);
        consortium.banks[3].stop();
        consortium.night(&clearing(&format!("{name}-whatif"), CATALOGUE), "");
        cancel(&consortium, &name);
        if !is_last {
            consortium.night(&clearing("rerun", CATALOGUE), "");
        }
        consortium.banks[3].start();
        consortium.banks[3].ready();
        let says_so = |bank: &Bank| {
            let status = bank.client().status().ok().filter(|it| it.last_result.is_some());
            let ended = status.and_then(|it| it.scheduled?.ended);
            ended.is_some_and(|it| it.name == name && it.is_last == is_last)
        };
        eventually("its word", || says_so(&consortium.banks[3]));
        consortium.rotate(1);
        eventually("its word under the next roster", || says_so(&consortium.banks[3]));
    }
}

#[test]
fn a_night_that_was_cancelled_under_a_missed_roster_is_the_last_until_it_is_run_again() {
    let mut consortium = Consortium::found(4);
    let name = open_tonight(&consortium, now() + 590);
    consortium.banks[3].stop();
    cancel(&consortium, &name);
    consortium.rotate(1);
    consortium.banks[3].start();
    consortium.await_switch(&consortium.roster.clone());
    let away = &consortium.banks[3];
    away.ready();
    assert!(scheduled(away).ended.unwrap().is_last);
    consortium.night(&clearing(&format!("{name}-rerun"), CATALOGUE), "");
    assert_eq!(scheduled(away).ended, None);
}

#[test]
fn a_what_if_session_does_not_hide_that_its_night_has_no_result() {
    let consortium = Consortium::found(4);
    let (bank, cutoff) = (&consortium.banks[0], now() + 20);
    let name = bank.client().set_schedule(&order(cutoff, CATALOGUE, None)).unwrap().next.name;
    consortium.night(&clearing(&format!("{name}-whatif"), CATALOGUE), "");
    eventually("the cut-off", || now() > cutoff);
    assert_eq!(scheduled(bank).missing.unwrap().name, name);
}

#[test]
fn the_status_names_no_last_result_while_the_disk_may_be_a_backup() {
    let mut consortium = Consortium::found(4);
    consortium.night(&clearing("monday", CATALOGUE), "");
    consortium.banks.iter_mut().for_each(Bank::stop);
    consortium.banks[0].start();
    let client = consortium.banks[0].client();
    let status = client.status().unwrap();
    assert!(status.results == 1 && status.last_result.is_none());
    assert!(!client.metrics().unwrap().contains("\ntidewater_last_result_counted "));
    consortium.banks[1..].iter_mut().for_each(Bank::start);
    consortium.banks[0].ready();
    assert_eq!(client.status().unwrap().last_result.unwrap().name, "monday");
}

#[test]
fn a_vote_to_cancel_is_shown_and_no_retry_of_the_approval_takes_it_back() {
    let consortium = Consortium::found(4);
    let request = clearing("night", CATALOGUE);
    consortium.approve(&request);
    let (own, other) = (consortium.banks[0].client(), &consortium.banks[1]);
    consortium.running().for_each(|bank| drop(bank.reach("night", Milestone::Open)));
    let voters = || other.client().status().unwrap().sessions.remove(0).cancelling;
    own.cancel("night").unwrap();
    eventually("the vote", || voters() == ["bank-000"]);
    assert_eq!(code(own.approve(&request)), Code::Taken);
    own.anew().approve(&request).unwrap();
    eventually("its withdrawal", || voters().is_empty());
}
