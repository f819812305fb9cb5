//! Words on an order that the ledger has yet to take.

use crate::{harness::*, orders::order};
use tidewater_base::Revision;
use tidewater_node::api::*;

const OLD: &str = "cell,group,limit\na,g,9\nb,g,9\nc,h,9\n";

fn now() -> u64 {
    tidewater_clock::unix().as_secs()
}

fn start_the_rest(consortium: &mut Consortium) {
    consortium.banks.iter_mut().filter(|bank| bank.node.is_none()).for_each(Bank::start);
    consortium.running().for_each(Bank::ready);
}

/// Waits until the log has the bank's words so far, by adding one on another prefix.
fn await_the_log(bank: &Bank) {
    let mut other = order(now() + 9000, OLD, None);
    other.timetable.prefix = "other".into();
    bank.client().anew().set_schedule(&other).unwrap();
}

#[test]
fn an_order_that_is_set_cleared_and_set_again_in_an_outage_takes_effect() {
    let mut consortium = Consortium::found(4);
    consortium.banks[2..].iter_mut().for_each(Bank::stop);
    let client = consortium.banks[0].client();
    assert_eq!(code(client.briefly().set_schedule(&order(now() + 3600, OLD, None))), Code::Pending);
    assert_eq!(code(client.briefly().clear_schedule_of("night")), Code::Pending);
    assert!(client.schedules().unwrap().is_empty(), "an ending acts at once");
    let (client, last) = (client.anew(), order(now() + 7200, OLD, None));
    assert_eq!(code(client.briefly().set_schedule(&last)), Code::Pending);
    start_the_rest(&mut consortium);
    client.set_schedule(&last).unwrap();
    assert_eq!(client.schedule_of("night").unwrap().unwrap().timetable, last.timetable);
}

/// Whether the newest backup's order stands again, after the bank has cleared it on an older disk or
/// an empty one, before that had caught up. If the order is the bank's second, the ending names its revision.
fn comes_back(is_empty: bool, is_second: bool) -> bool {
    let mut consortium = Consortium::found(4);
    let request = order(now() + 7200, OLD, None);
    if is_second {
        consortium.banks[0].client().set_schedule(&request).unwrap();
    }
    let older = consortium.banks[0].back_up();
    consortium.banks[0].client().with_revision(Revision::SECOND).set_schedule(&request).unwrap();
    let newest = consortium.banks[0].back_up();
    consortium.banks.iter_mut().for_each(Bank::stop);
    let bank = &mut consortium.banks[0];
    std::fs::remove_dir_all(bank.folder.data_path()).unwrap();
    if !is_empty {
        copy_folder(&older.path().join("data"), &bank.folder.data_path());
    }
    bank.start();
    let client = bank.client().briefly();
    let client = if is_second { client.with_revision(Revision::SECOND) } else { client };
    assert_eq!(code(client.clear_schedule_of("night")), Code::Pending);
    start_the_rest(&mut consortium);
    let bank = &mut consortium.banks[0];
    await_the_log(bank);
    bank.restore(&newest);
    bank.client().schedule_of("night").unwrap().is_some()
}

#[test]
fn an_order_that_is_cleared_on_an_old_disk_stays_so() {
    assert!(!comes_back(false, false) && !comes_back(false, true));
}

#[test]
fn an_order_that_is_cleared_on_an_empty_disk_stays_so() {
    assert!(!comes_back(true, false) && !comes_back(true, true));
}

/// Only the ledger can tell an empty disk which prefix is meant.
#[test]
fn an_order_that_is_cleared_on_an_empty_disk_without_its_prefix_is_not_said_to_be_gone_too_soon() {
    let mut consortium = Consortium::found(4);
    consortium.banks[0].client().anew().set_schedule(&order(now() + 7200, OLD, None)).unwrap();
    consortium.banks.iter_mut().for_each(Bank::stop);
    let bank = &mut consortium.banks[0];
    std::fs::remove_dir_all(bank.folder.data_path()).unwrap();
    bank.start();
    let client = bank.client();
    assert_eq!(code(client.clear_schedule()), Code::Unavailable);
    start_the_rest(&mut consortium);
    assert_eq!(client.status().unwrap().lost_orders, ["night"]);
    await_the_log(&consortium.banks[0]);
    assert!(refusal(client.clear_schedule()).message.contains("night, other"));

    // Its prefix ends it, also beside another order. A repeat succeeds.
    client.clear_schedule_of("night").unwrap();
    await_the_log(&consortium.banks[0]);
    (0..2).for_each(|_| client.clear_schedule_of("night").unwrap());
}

#[test]
fn changes_of_holidays_that_wait_for_the_log_together_all_succeed() {
    let consortium = Consortium::found(4);
    let (client, request) = (consortium.banks[0].client(), order(now() + 7200, OLD, None));
    client.set_schedule(&request).unwrap();
    let dates = Vec::from_iter((1..=4).map(|day| format!("2099-01-0{day}")));
    std::thread::scope(|scope| {
        for date in &dates {
            let program = Program::Order("night".into());
            let holidays_before = Some(Vec::new());
            let mut adding = ScheduleRequest { program, holidays_before, ..request.clone() };
            adding.timetable.holidays.push(date.clone());
            let client = &client;
            scope.spawn(move || client.set_schedule(&adding).unwrap());
        }
    });
    assert_eq!(client.schedule().unwrap().unwrap().timetable.holidays, dates);
}

#[test]
fn a_restored_follower_that_gives_no_job_does_not_get_the_one_that_it_had_replaced() {
    let mut consortium = Consortium::found(4);
    let (cutoff, leader) = (now() + 7200, Some("bank-001"));
    consortium.banks[0].client().anew().set_schedule(&order(cutoff, OLD, leader)).unwrap();
    let backup = consortium.banks[0].back_up();
    let new = OLD.replace('9', "8");
    let replaced =
        consortium.banks[0].client().anew().set_schedule(&order(cutoff, &new, leader)).unwrap();
    for bank in &consortium.banks[1..] {
        bank.client().set_schedule(&order(cutoff, &new, leader)).unwrap();
    }
    crate::series::await_tables(&consortium, &new);
    consortium.banks.iter_mut().for_each(Bank::stop);
    let bank = &mut consortium.banks[0];
    std::fs::remove_dir_all(bank.folder.data_path()).unwrap();
    copy_folder(&backup.path().join("data"), &bank.folder.data_path());
    bank.start();
    let client = bank.client();
    let program = Program::Order("night".into());
    let preview = SessionRequest { program: program.clone(), ..clearing("any", "") };
    assert_eq!(code(client.preview(&preview)), Code::Unavailable);
    start_the_rest(&mut consortium);
    consortium.banks[0].ready();
    let set = client.anew().set_schedule(&ScheduleRequest { program, ..order(cutoff, "", leader) });
    assert_eq!(set.unwrap().next.proposal, replaced.next.proposal);
}

#[test]
fn the_retry_of_an_order_undoes_no_later_clear() {
    let consortium = Consortium::found(4);
    let (client, request) = (consortium.banks[0].client(), order(now() + 7200, OLD, None));
    let retry = || client.set_schedule(&request);
    client.set_schedule(&request).unwrap();
    retry().unwrap();
    client.clear_schedule().unwrap();
    assert_eq!(code(retry()), Code::Taken);
    assert!(client.schedule().unwrap().is_none());
    client.anew().set_schedule(&request).unwrap();
}

#[test]
fn the_retry_of_an_order_undoes_no_clear_from_before_a_restart() {
    let mut consortium = Consortium::found(4);
    let (bank, request) = (&mut consortium.banks[0], order(now() + 7200, OLD, None));
    bank.client().set_schedule(&request).unwrap();
    bank.client().clear_schedule().unwrap();
    bank.stop();
    bank.start();
    bank.ready();
    let refused = refusal(bank.client().set_schedule(&request));
    assert_eq!((refused.code, refused.revision), (Code::Taken, Some(1)));
    assert!(bank.client().schedule().unwrap().is_none());
    bank.client().anew().set_schedule(&request).unwrap();
}

#[test]
fn a_node_that_is_joining_saves_no_order_and_a_confirmed_one_is_on_disk() {
    let mut consortium = Consortium::found(4);
    consortium.banks.iter_mut().for_each(Bank::stop);
    consortium.banks[0].start();
    let request = order(now() + 7200, OLD, None);
    let client = consortium.banks[0].client();
    eventually("its API", || client.status().is_ok());
    let refused = refusal(client.briefly().set_schedule(&request));
    assert!(
        refused.code == Code::Pending && refused.message.contains("catching up"),
        "{refused:?}"
    );
    start_the_rest(&mut consortium);
    assert!(client.schedules().unwrap().is_empty());

    assert!(!client.set_schedule(&request).unwrap().pending);
    consortium.banks.iter_mut().for_each(Bank::stop);
    consortium.banks[0].start();
    let listed = || consortium.banks[0].client().schedules();
    eventually("the order", || listed().is_ok_and(|all| all.len() == 1 && !all[0].pending));
}
