//! What awaits a bank, and what it is warned of.

use crate::{browser::Browser, control::*, harness::*, orders::*, series::far};
use tidewater_base::Roster;
use tidewater_node::{Client, Policy, api::*};

/// Has two banks approve a roster in which the last bank's name has a stranger's key.
fn swap_last_key(consortium: &Consortium) -> Roster {
    let mut cards = consortium.roster.cards().to_vec();
    let stranger = tidewater_base::Secrets::from_seed([7; 32]);
    cards[3] = stranger.card(&cards[3].name, &cards[3].address);
    let roster = Roster::new("harbour", Some(consortium.roster.id()), cards).unwrap();
    let next = Epoch { roster: (&roster).into(), succession: None };
    consortium.banks[..2].iter().for_each(|bank| drop(bank.client().hand_over(&next).unwrap()));
    roster
}

fn has_metric(bank: &Bank, line: &str) -> bool {
    bank.client().metrics().unwrap().contains(&format!("\ntidewater_{line}\n"))
}

#[test]
fn a_bank_is_warned_while_others_approve_a_roster_without_its_key() {
    let consortium = Consortium::found(4);
    let (roster, banks) = (swap_last_key(&consortium), &consortium.banks);
    for (bank, is_own) in [(&banks[2], false), (&banks[3], true)] {
        eventually("it has both votes and the file", || {
            let rosters = bank.client().status().unwrap().awaiting.rosters;
            rosters.first().is_some_and(|own| own.approved_by.len() == 2 && own.changes.is_some())
        });
        let Proposals { rosters, warnings, .. } = bank.client().proposals().unwrap();
        assert_eq!(rosters[0].changes.as_ref().unwrap().lines(), ["NEW KEY: bank-003"]);
        assert_eq!((rosters[0].fingerprint, warnings.len()), (roster.id(), usize::from(is_own)));
        assert_eq!(has_metric(bank, "own_key_would_go 1"), is_own);
    }
    assert!(banks[0].client().proposals().unwrap().rosters.is_empty());
    banks[..2].iter().for_each(|bank| bank.client().withdraw_roster(None).unwrap());
    eventually("the warning ends", || has_metric(&banks[3], "own_key_would_go 0"));
    assert_eq!(code(banks[3].client().proposed_roster(roster.id())), Code::NotFound);
}

#[test]
fn a_bank_whose_timetable_differs_is_warned_before_any_night_is_due() {
    let mut consortium = Consortium::found(4);
    let cutoff = far();
    for (bank, at) in consortium.banks.iter().zip([cutoff, cutoff, cutoff, cutoff + 3600]) {
        set(bank, at, CATALOGUE, None);
    }
    let differing = |bank: &Bank| bank.client().status().unwrap().awaiting.timetables;
    for _ in ["at once", "after a restart"] {
        let odd = &mut consortium.banks[3];
        eventually("it is warned", || {
            differing(odd).first().is_some_and(|other| other.banks.len() == 3)
        });
        assert!(has_metric(odd, "timetables_differing 1"));
        odd.stop();
        odd.start();
        odd.ready();
    }
    assert_eq!(differing(&consortium.banks[0]), []);
    eventually("it is warned again", || !differing(&consortium.banks[3]).is_empty());
    set(&consortium.banks[3], cutoff, CATALOGUE, None);
    eventually("the warning ends", || differing(&consortium.banks[3]).is_empty());
}

#[test]
#[ignore = "needs Chromium and chromedriver on PATH"]
fn the_page_shows_what_awaits_the_bank() {
    let mut consortium = Consortium::found(4);
    consortium.night(&clearing("night-1", CATALOGUE), "acme-fx,1\n");
    let anna = secret_of(&consortium.banks[3], "anna", "anna");
    impose(&mut consortium.banks[3], Policy { approvers: Some(2), ..only_groups() });
    let (bank, browser) = (&consortium.banks[3], Browser::open());
    browser.visit(bank);
    browser.shows("#peers", "bank-000");
    assert_eq!(browser.script("return document.querySelector('#awaiting').hidden"), true);

    let mut request = clearing("own", CATALOGUE);
    let Program::Clearing { disclose, .. } = &mut request.program else { unreachable!() };
    *disclose = None;
    assert_eq!(code(Client::for_token(&bank.folder, &anna).approve(&request)), Code::Unconfirmed);
    let markup = "<img src=x>";
    let other = clearing("night-2", &format!("{CATALOGUE}{markup},bolt,1\n"));
    consortium.banks[1].client().approve(&other).unwrap();
    set(&consortium.banks[0], far(), CATALOGUE, None);
    let roster = swap_last_key(&consortium);
    for text in [
        "This bank's key would go",
        "New key: bank-003",
        "Approved by 2 of the 3 needed: bank-000, bank-001",
        &format!("roster approve --fingerprint {}", roster.id()),
        "Against night-1:",
        "Standing terms of",
        markup,
        "This bank's policy forbids them",
        "anna asks to approve the session own",
    ] {
        browser.shows("#proposals", text);
    }
    assert_eq!(browser.script("return document.images.length"), 0);
    assert!(browser.script("return document.title").as_str().unwrap().starts_with("Warning"));
    browser.screenshot("proposals.png");
}
