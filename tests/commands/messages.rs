//! What a new user is told at the steps of the guides.

use crate::desk::{Desk, SERIES};

#[test]
fn a_layout_that_is_replaced_is_kept_and_named() {
    let desk = Desk::new();
    let new = |gross| {
        let line = format!("layout new book.csv --currency USD --gross {gross} --out layout.txt");
        let (code, _, said) = desk.run(&line);
        (code, said)
    };
    let by_hand = desk.read("layout.txt");
    let (code, said) = new("1..9");
    assert!(code == Some(0) && said.contains("saved as layout.txt.old-1"), "{said}");
    let made = desk.read("layout.txt");
    assert_ne!(made, by_hand);

    assert_eq!(new("1..9"), (Some(0), String::new()));
    assert!(!desk.path("layout.txt.old-2").exists());

    // A draft that refuses its sample replaces the layout too.
    let (code, said) = new("100..900");
    assert!(code == Some(2) && said.contains("saved as layout.txt.old-2"), "{said}");
    assert_eq!([desk.read("layout.txt.old-1"), desk.read("layout.txt.old-2")], [by_hand, made]);
}

#[test]
fn a_bank_that_publishes_is_told_its_next_steps() {
    let desk = Desk::running();
    let terms = format!("{SERIES} --publisher a --concentrated-above none");
    desk.each(&format!("schedule set n --cutoff 10:00~UTC {terms} --yes"));
    let publish = "-C a publish n --revision 1 --catalogue catalogue.csv --timeout 60";
    let (code, _, said) = desk.run(publish);
    assert!(code == Some(4) && said.contains("note: revision 1 is published"), "{said}");
    assert!(!said.contains("error"), "{said}");
    desk.fails(&format!("{publish} --json"), 4, r#""error":"refused""#);

    desk.write("other.csv", "cell,group,limit\nx,g,2\n");
    desk.fails(&publish.replace("catalogue.csv", "other.csv"), 4, "error: ");
    desk.fails("-C a publisher status n", 2, "this is a bank's folder");
}

#[test]
fn a_change_of_roster_says_that_it_lacks_approvals() {
    let mut desk = Desk::running();
    let at = tidewater_ports::free_address();
    desk.ok(&format!("-C e init --name e --address {at} --listen {at} --api 127.0.0.1:0"));
    desk.ok("-C a roster change --add e/card.json --out next.json");
    let fingerprint = desk.ok("roster fingerprint next.json");
    desk.ok(&format!("-C a roster approve next.json --fingerprint {fingerprint}"));
    desk.eventually("-C a status", |_, status| {
        status.contains("awaits the new roster's approvals")
    });

    desk.start("e", "next.json");
    desk.eventually("-C e status", |_, status| status.contains("incoming to"));
    let order = "-C e schedule set n --cutoff 10:00~UTC --layout layout.txt --yes --timeout 3";
    let (code, _, said) = desk.run(order);
    assert!(code != Some(0) && said.contains("waiting for the switch to its roster"), "{said}");
}
