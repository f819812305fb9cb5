//! Series whose publisher is a member, and changes of standing terms.

use crate::{harness::*, orders::*};
use tidewater_node::{Config, api::*};
use tidewater_program::library::Disclosure;

const LEADER: Option<&str> = Some("bank-000");

/// A cut-off whose session is not due.
pub fn far() -> u64 {
    now() + 7200
}

/// Sets a bank's order with no job and no publisher, and gives the name of its next session.
pub fn keep_terms(bank: &Bank, cutoff: u64) -> String {
    let program = Program::Order("night".into());
    bank.client()
        .anew()
        .set_schedule(&ScheduleRequest { program, ..order(cutoff, "", None) })
        .unwrap();
    scheduled(bank).name
}

fn has_tables(bank: &Bank, catalogue: &str) -> bool {
    let kept = SessionRequest { program: Program::Order("night".into()), ..clearing("any", "") };
    let terms = |request| bank.client().preview(&request).map(|it| it.proposal).ok();
    terms(kept).is_some_and(|it| Some(it) == terms(clearing("any", catalogue)))
}

pub fn await_tables(consortium: &Consortium, catalogue: &str) {
    eventually("the tables are in force", || {
        consortium.running().all(|it| has_tables(it, catalogue))
    });
}

/// Banks that all follow the first, and whose night is not due.
fn following(n: usize) -> Consortium {
    let consortium = Consortium::found(n);
    consortium.running().for_each(|bank| drop(set(bank, far(), &catalogue(), LEADER)));
    await_tables(&consortium, &catalogue());
    consortium
}

/// The same catalogue with another limit, which shows when it has come into force.
fn marked(catalogue: &str, limit: u32) -> String {
    catalogue.replace("c3,g3,1", &format!("c3,g3,{limit}"))
}

#[test]
fn a_regrouped_cell_waits_for_more_members_than_can_be_faulty() {
    let consortium = following(7);
    let (banks, today) = (&consortium.banks, marked(&regrouped(), 2));
    // The publisher's copy is a review too.
    banks[..2].iter().rev().for_each(|bank| drop(set(bank, far(), &today, LEADER)));
    await_tables(&consortium, &marked(&catalogue(), 2));
    let revision = banks[2].client().series("night", None).unwrap().in_force.unwrap();
    let read = banks[2].client().publication("night", revision, true).unwrap();
    assert_eq!(read.differences[0].examples, ["loan: zenith to house"]);
    assert_eq!(read.files["catalogue.csv"].replace(".00\n", "\n"), today);
    assert_eq!((read.needed, read.publication.reviewed_by.len()), (3, 2));
    banks[2].client().review("night", &read).unwrap();
    await_tables(&consortium, &today);
}

#[test]
fn one_member_cannot_undo_a_regrouping_whatever_became_of_its_night_and_whoever_missed_it() {
    let mut consortium = following(4);
    let backup = consortium.banks[3].back_up();
    consortium.banks[3].stop();
    consortium.banks[..2].iter().for_each(|bank| drop(set(bank, far(), &regrouped(), LEADER)));
    await_tables(&consortium, &regrouped());
    let cutoff = due();
    let name = Vec::from_iter(consortium.running().map(|bank| keep_terms(bank, cutoff))).remove(0);
    assert_eq!(opened_on(&consortium, &name), regrouped());
    let goes_back = |consortium: &Consortium, limit| {
        set(&consortium.banks[0], far(), &marked(&catalogue(), limit), LEADER);
        await_tables(consortium, &marked(&regrouped(), limit));
    };
    goes_back(&consortium, 2);
    consortium.running().for_each(|bank| bank.client().cancel(&name).unwrap());
    goes_back(&consortium, 3);
    consortium.rotate(1);
    consortium.banks[3].restore(&backup);
    consortium.await_switch(&consortium.roster.clone());
    // The other followers' orders still have this very file.
    goes_back(&consortium, 1);
}

#[test]
fn an_old_file_that_is_given_again_to_move_the_cut_off_reviews_nothing_even_on_a_retry() {
    let mut consortium = following(4);
    [0, 2].into_iter().for_each(|at| drop(set(&consortium.banks[at], far(), &regrouped(), LEADER)));
    await_tables(&consortium, &regrouped());
    let (changing, moved) =
        (consortium.banks[1].client().anew(), order(far() + 99, &catalogue(), LEADER));
    consortium.banks[2..].iter_mut().for_each(Bank::stop);
    (0..2).for_each(|_| assert_eq!(code(changing.briefly().set_schedule(&moved)), Code::Pending));
    consortium.banks[2..].iter_mut().for_each(Bank::start);
    consortium.banks.iter().for_each(Bank::ready);
    (0..2).for_each(|_| drop(changing.set_schedule(&moved).unwrap()));
    keep_terms(&consortium.banks[3], far());
    set(&consortium.banks[0], far(), &catalogue(), LEADER);
    eventually("it is in force", || {
        let state = consortium.banks[0].client().series("night", None).unwrap();
        state.in_force == state.publications.last().map(|it| it.revision)
    });
    assert!(has_tables(&consortium.banks[0], &regrouped()));
}

#[test]
fn a_night_opens_on_the_version_in_force_whatever_else_has_run() {
    let mut consortium = following(4);
    let today = marked(&catalogue(), 2);
    let request = PublishRequest { program: clearing("", &today).program, holidays: Vec::new() };
    assert_eq!(
        code(consortium.banks[1].client().anew().publish("night", &request)),
        Code::Forbidden
    );
    consortium.banks[0].client().anew().deciding_within(WAIT).publish("night", &request).unwrap();
    let names = ["night-2020-01-01", "night-2020-01-01-2008", "night-2020-01-02-whatif"];
    names.iter().for_each(|name| consortium.night(&clearing(name, &regrouped()), ""));
    consortium.banks.iter_mut().for_each(Bank::stop);
    for bank in &mut consortium.banks[1..] {
        let config = Config { keep_results: Some("1s".into()), ..bank.folder.config().unwrap() };
        bank.folder.set_config(&config).unwrap();
        bank.start();
    }
    for bank in consortium.running() {
        let refused = || bank.client().overview(names[0]).err().and_then(|it| it.code());
        eventually("the discard", || refused() == Some(Code::NotFound));
    }
    let cutoff = due();
    let name = Vec::from_iter(consortium.running().map(|bank| keep_terms(bank, cutoff))).remove(0);
    assert_eq!(opened_on(&consortium, &name), today);
}

#[test]
fn a_follower_takes_no_other_level_or_cut_off_even_from_more_members_than_can_be_faulty() {
    let consortium = following(4);
    let (follower, others) = consortium.banks.split_last().unwrap();
    for case in 0..4 {
        // With a second cut-off, the name has the time in it.
        let cutoff = due() - 60 * case;
        let mut request = order(cutoff, &catalogue(), LEADER);
        request.timetable.cutoff = format!("{},{}", time_of_day(far()), request.timetable.cutoff);
        let name = follower.client().anew().set_schedule(&request).unwrap().next.name;
        let mut terms =
            SessionRequest { cutoff_unix_s: Some(cutoff), ..clearing(&name, &regrouped()) };
        match (case, &mut terms.program) {
            (0, Program::Clearing { disclose, .. }) => *disclose = Some(Disclosure::Alerts),
            (1, _) => terms.cutoff_unix_s = Some(cutoff + 60),
            (2, Program::Clearing { currency, .. }) => *currency = Some("JPY".into()),
            _ => {}
        }
        others.iter().for_each(|bank| drop(bank.client().approve(&terms).unwrap()));
        if case < 3 {
            eventually("the refusal", || {
                scheduled(follower).error.is_some_and(|it| it.contains("on other terms"))
            });
            let shown = follower.reach(&name, Milestone::Open);
            assert!(matches!(shown, Progress::Running(it) if !it.approved));
        } else {
            assert_eq!(opened_on(&consortium, &name), regrouped(), "it joins a quorum's tables");
        }
    }
}

/// One follower's approval would open the night.
#[test]
fn followers_open_no_night_on_other_terms_for_more_members_than_can_be_faulty() {
    let consortium = following(4);
    let ((others, followers), cutoff) = (consortium.banks.split_at(2), due());
    let name = Vec::from_iter(followers.iter().map(|bank| keep_terms(bank, cutoff))).remove(0);
    let usual = SessionRequest { cutoff_unix_s: Some(cutoff), ..clearing(&name, &catalogue()) };
    let has_two = |bank: &Bank, terms: &SessionRequest| {
        let digest = bank.client().preview(terms).unwrap().proposal;
        let all = bank.client().status().unwrap().proposals;
        all.iter().any(|it| it.proposal == digest && it.approved_by.len() == 2)
    };
    for case in 0..3 {
        let mut terms = usual.clone();
        match (case, &mut terms.program) {
            (0, Program::Clearing { disclose, .. }) => *disclose = Some(Disclosure::Alerts),
            (1, Program::Clearing { currency, .. }) => *currency = Some("JPY".into()),
            _ => terms.cutoff_unix_s = Some(cutoff + 60),
        }
        others.iter().for_each(|bank| drop(bank.client().anew().approve(&terms).unwrap()));
        for bank in followers {
            let is_split = || has_two(bank, &terms) && has_two(bank, &usual);
            eventually("two against two", is_split);
            // This returns once the order has acted on what the node has now seen.
            keep_terms(bank, cutoff);
            eventually("still two against two", is_split);
        }
    }
    others.iter().for_each(|bank| drop(bank.client().anew().approve(&usual).unwrap()));
    assert_eq!(opened_on(&consortium, &name), catalogue());
}

#[test]
fn a_bank_whose_order_differs_is_named_and_approves_nothing() {
    let consortium = following(4);
    let (banks, cutoff) = (&consortium.banks, due());
    let unfollowed =
        refusal(banks[0].client().anew().set_schedule(&order(cutoff, &catalogue(), None)));
    assert!(unfollowed.message.contains("`--follow bank-000`"), "{unfollowed:?}");
    let mut strict = order(cutoff, &catalogue(), LEADER);
    strict.timetable.max_change_percent = Some(0);
    banks[3].client().anew().set_schedule(&strict).unwrap();
    let name = Vec::from_iter(banks[..3].iter().map(|bank| keep_terms(bank, cutoff))).remove(0);
    assert_eq!(scheduled(&banks[0]).differing, ["bank-003"]);
    banks[3].reach(&name, Milestone::Open);
    banks[..3].iter().for_each(|bank| drop(bank.reach(&name, Milestone::Open)));
    banks[0].file(&name, "");
    let refused = refusal(banks[3].client().submit_csv(&name, &book(""), None));
    assert!(refused.message.contains("--max-change-percent"), "{refused:?}");
}

#[test]
fn a_bank_keeps_to_its_old_terms_until_the_new_are_agreed_and_its_approval_then_moves() {
    let consortium = Consortium::found(4);
    let (banks, cutoff) = (&consortium.banks, due());
    let mut not_due = order(cutoff, &catalogue(), None);
    not_due.timetable.lead_minutes = Some(1);
    banks.iter().for_each(|bank| drop(bank.client().set_schedule(&not_due).unwrap()));
    let mut new = order(cutoff, &regrouped(), None);
    new.timetable.until_agreed = true;
    banks[..2].iter().for_each(|bank| drop(bank.client().anew().set_schedule(&new).unwrap()));
    let name = scheduled(&banks[0]).name;
    let old = SessionRequest { cutoff_unix_s: Some(cutoff), ..clearing(&name, &catalogue()) };
    let old = banks[3].client().preview(&old).unwrap().proposal;
    eventually("both approve the old terms", || {
        let all = banks[3].client().status().unwrap().proposals;
        all.iter().any(|it| it.proposal == old && it.approved_by.len() == 2)
    });
    banks[2..].iter().for_each(|bank| drop(bank.client().anew().set_schedule(&new).unwrap()));
    assert_eq!(opened_on(&consortium, &name), regrouped());
}

#[test]
fn the_tables_outlast_every_disk() {
    let mut consortium = following(4);
    for at in 0..4 {
        let bank = &mut consortium.banks[at];
        bank.stop();
        std::fs::remove_dir_all(bank.folder.data_path()).unwrap();
        bank.start();
        bank.ready();
        assert!(has_tables(bank, &catalogue()));
    }
}
