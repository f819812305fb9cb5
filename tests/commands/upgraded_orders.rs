//! Standing orders that an earlier release saved, which may be a backup's.

use crate::{
    clocks::{set_ahead, start_shifted},
    desk::Desk,
    upgrade::{BANKS, recorded, unpack},
};

const DAY_S: u64 = 86_400;

/// Alder's order has the limit 275.00. The others run a later night on this one before it upgrades.
fn upgrade_after_a_night(limit: u32, options: &str) -> (Desk, u64) {
    upgrade_after(limit, options, |_, _| {})
}

/// The same, with a step between that night, whose name it gets, and alder's upgrade.
fn upgrade_after(limit: u32, options: &str, then: impl Fn(&mut Desk, &str)) -> (Desk, u64) {
    let mut desk = unpack("third-settled");
    // The clocks are half a day from the orders' cut-off, and leave room for some nights.
    let recorded_s = recorded(&desk, "/v1/schedule")["next"]["cutoff_unix_s"].as_u64().unwrap();
    let now_s = tidewater_clock::unix().as_secs();
    let days = now_s.saturating_sub(recorded_s) / DAY_S + 3;
    set_ahead(&desk, recorded_s + days * DAY_S + DAY_S / 2 - now_s);
    for bank in &BANKS[1..] {
        desk.nodes.push(start_shifted(&desk, bank));
    }
    let night = run(&desk, recorded_s, limit, options);
    then(&mut desk, &night);
    desk.nodes.push(start_shifted(&desk, "alder"));
    desk.eventually("-C alder status", |_, status| status.contains("caught-up"));
    (desk, recorded_s)
}

fn run(desk: &Desk, cutoff_s: u64, limit: u32, options: &str) -> String {
    let night = jiff::Timestamp::from_second(cutoff_s as i64).unwrap().strftime("nightly-%F");
    desk.write(
        "today.csv",
        &format!("cell,group,limit\nacme/fx,acme,1000\nacme/rates,acme,500\nzen/fx,zen,{limit}\n"),
    );
    desk.write("today-book.csv", "cell,amount\nzen/fx,1\n");
    for bank in &BANKS[1..] {
        desk.eventually(&format!("-C {bank} status"), |_, status| status.contains("caught-up"));
    }
    for step in [
        format!("approve {night} --catalogue today.csv --yes{options}"),
        format!("submit {night} today-book.csv --unusual --timeout 60"),
        format!("cutoff {night}"),
        format!("result {night} --wait --timeout 60"),
    ] {
        BANKS[1..].iter().for_each(|bank| drop(desk.ok(&format!("-C {bank} {step}"))));
    }
    night.to_string()
}

#[test]
fn an_order_from_before_the_upgrade_waits_if_a_later_night_ran_on_other_tables() {
    let (desk, _) = upgrade_after_a_night(100, "");
    desk.eventually("-C alder status", |_, status| status.contains("Confirm it"));
    assert!(desk.ok("-C alder schedule show").contains("It cannot approve"));
    desk.fails("-C alder schedule holidays --add 2099-12-25", 4, "Confirm it");
    desk.ok("-C alder schedule set nightly --cutoff 18:00~UTC --catalogue today.csv --yes");
    assert!(desk.json("-C alder status")["scheduled"]["error"].is_null());
}

#[test]
fn an_order_from_before_the_upgrade_waits_even_if_last_night_ran_on_its_tables() {
    let (desk, _) = upgrade_after_a_night(275, "");
    desk.eventually("-C alder status", |_, status| status.contains("Confirm it"));
    desk.fails("-C alder schedule holidays --add 2099-12-25", 4, "Confirm it");
}

#[test]
fn an_order_from_before_the_upgrade_waits_if_a_later_night_ran_at_another_level() {
    let (desk, _) = upgrade_after_a_night(275, " --disclose alerts");
    desk.eventually("-C alder status", |_, status| status.contains("Confirm it"));
    assert!(desk.ok("-C alder schedule show").contains("It cannot approve"));
}

#[test]
fn an_order_from_before_the_upgrade_waits_if_a_later_nights_result_is_discarded() {
    let (desk, _) = upgrade_after(100, "", |desk, night| {
        for mut node in desk.nodes.drain(..) {
            node.kill().unwrap();
            node.wait().unwrap();
        }
        for bank in &BANKS[1..] {
            let path = format!("{bank}/node.toml");
            desk.write(&path, &format!("keep_results = \"1s\"\n{}", desk.read(&path)));
            desk.nodes.push(start_shifted(desk, bank));
        }
        for bank in &BANKS[1..] {
            let line = format!("-C {bank} result {night} --table cells");
            desk.eventually(&line, |code, _| code == Some(4));
        }
    });
    desk.eventually("-C alder status", |_, status| status.contains("Confirm it"));
    assert!(desk.ok("-C alder schedule show").contains("It cannot approve"));
}
