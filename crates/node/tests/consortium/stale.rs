//! Neither an old disk nor a slow request passes for the newest word.

use crate::{harness::*, orders::order, retries::Held};
use tidewater_node::api::*;

#[test]
fn a_restored_node_names_no_latest_result_and_no_accepted_book_until_it_has_caught_up() {
    let mut consortium = Consortium::found(4);
    consortium.night(&clearing("monday", CATALOGUE), "");
    consortium.approve(&clearing("wednesday", CATALOGUE));
    consortium.banks[0].file("wednesday", "acme-fx,1\n");
    let backup = consortium.banks[0].back_up();
    consortium.night(&clearing("tuesday", CATALOGUE), "");
    consortium.banks[0].revise("wednesday", 2, "acme-fx,2\n");

    consortium.banks.iter_mut().for_each(Bank::stop);
    let bank = &mut consortium.banks[0];
    std::fs::remove_dir_all(bank.folder.data_path()).unwrap();
    copy_folder(&backup.path().join("data"), &bank.folder.data_path());
    bank.start();
    let get = |path: &str| bank.client().relay(&format!("/v1/{path}"));
    eventually("its named results", || get("results/monday").is_ok());
    for path in ["sessions/latest", "results/latest", "sessions/wednesday/submissions/1"] {
        assert_eq!(code(get(path)), Code::Unavailable, "{path}");
    }

    consortium.banks[1..].iter_mut().for_each(Bank::start);
    let bank = &consortium.banks[0];
    let latest = bank.reach("latest", Milestone::Delivered);
    assert!(matches!(&latest, Progress::Delivered(it) if it.name == "tuesday"), "{latest:?}");
}

#[test]
fn a_slow_approval_or_order_does_not_undo_the_word_that_came_after_it() {
    let consortium = Consortium::found(4);
    let bank = &consortium.banks[0];
    let (client, token) = (bank.client(), bank.folder.token().unwrap());

    let night = clearing("night", CATALOGUE);
    client.approve(&night).unwrap();
    let hold = |target, body: String| Held::begin(bank, &token, target, "", &body);
    let slow = hold("POST /v1/sessions", serde_json::to_string(&night).unwrap());
    let other = clearing("other", CATALOGUE);
    let unrelated = hold("POST /v1/sessions", serde_json::to_string(&other).unwrap());
    client.cancel("night").unwrap();
    slow.ends_with(409, "taken");
    unrelated.ends_with(200, "other");
    assert!(client.status().unwrap().sessions.iter().all(|it| it.name != "night" || !it.approved));

    let order = order(tidewater_clock::unix().as_secs() + 3600, CATALOGUE, None);
    let [second, third] = [2, 3]
        .map(|number| client.clone().with_revision(tidewater_base::Revision::new(number).unwrap()));
    // The first is ended before the node has heard of it.
    for prefix in [Some(&*order.timetable.prefix), None] {
        if prefix.is_none() {
            second.set_schedule(&order).unwrap();
        }
        let slow = hold("PUT /v1/schedule", serde_json::to_string(&order).unwrap());
        prefix.map_or_else(|| second.clear_schedule(), |it| client.clear_schedule_of(it)).unwrap();
        slow.ends_with(409, "taken");
    }
    assert!(client.schedules().unwrap().is_empty());
    third.set_schedule(&order).unwrap();
}

#[test]
fn clearing_an_order_does_not_wait_for_a_change_that_lacks_its_quorum() {
    let mut consortium = Consortium::found(4);
    let order = order(tidewater_clock::unix().as_secs() + 3600, CATALOGUE, None);
    let tokens = || consortium.banks[0].client().tokens().unwrap();
    eventually("the token's import", || tokens().iter().any(|it| it.revision.is_some()));
    consortium.banks[1..].iter_mut().for_each(Bank::stop);
    let bank = &consortium.banks[0];
    let (token, body) = (bank.folder.token().unwrap(), serde_json::to_string(&order).unwrap());
    let set = Held::begin(bank, &token, "PUT /v1/schedule", "", &body);
    std::thread::scope(|scope| {
        // Had it kept its turn while it waited for the log, it would end as `pending`.
        scope.spawn(|| set.ends_with(409, "taken"));
        std::thread::sleep(std::time::Duration::from_secs(2));
        assert_eq!(code(bank.client().briefly().clear_schedule()), Code::Pending);
    });
}
