//! Changing a standing order without giving its job again.

use crate::desk::{Desk, SERIES};
use serde_json::json;
use std::time::Duration;

#[test]
fn holidays_change_and_the_rest_of_the_order_stays() {
    let desk = Desk::running();
    desk.fails("-C a schedule holidays --add 2099-12-25", 2, "no standing order");
    let cutoff = jiff::Timestamp::UNIX_EPOCH + tidewater_clock::unix() + Duration::from_secs(3600);
    let today = cutoff.strftime("%F");
    let time = cutoff.strftime("%H:%M");
    let order = format!("-C a schedule set n --cutoff {time}~UTC {SERIES} --yes");
    desk.fails(&order, 2, "a new series needs --catalogue");
    desk.fails(&format!("{order} --disclose cells"), 2, "--catalogue");
    desk.ok(&format!("{order} --catalogue catalogue.csv --cold --holidays 2099-1-1,2099-05-01"));

    let (_, _, warning) = desk.run(&format!("-C a schedule holidays --add {today}"));
    assert!(warning.contains(&format!("n-{today} has begun")), "{warning}");
    desk.ok(&format!("-C a schedule holidays n --remove {today}"));
    desk.ok(&format!("-C a schedule holidays n --remove {today}"));
    let (_, _, warning) = desk.run("-C a schedule holidays --remove 2099-05-02");
    assert!(warning.contains("2099-05-02 is no holiday"), "{warning}");

    // A night that the bank has cancelled does not come back.
    desk.ok(&format!("-C a cancel n-{today}"));
    desk.eventually("-C a status", |_, status| !status.contains(&format!("n-{today}")));
    let before = desk.json("-C a schedule show");
    let after = desk.json("-C a schedule holidays --add 2099-12-25,2099-05-01 --remove 2099-01-01");
    assert_eq!(after["timetable"]["holidays"], json!(["2099-05-01", "2099-12-25"]));
    assert_eq!(after["next"], before["next"]);
    assert_eq!(after["next"]["cold"], true);
}
