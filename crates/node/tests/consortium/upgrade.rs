//! Folders that the first release wrote. `tests/golden/folders/record.py` tells each one's story.

use crate::harness::*;
use serde_json::Value;
use std::{
    collections::BTreeMap,
    fs,
    process::Command,
    sync::{Arc, OnceLock},
    time::Duration,
};
use tempfile::TempDir;
use tidewater_base::{Disk, Upgrade};
use tidewater_lies::{Liar, Switch};
use tidewater_node::{ConductFactory, Config, Folder, Hooks, Node, RELEASE, api::*, check_upgrade};
use tidewater_program::Outcome;
use tidewater_protocol::{self as protocol, Clock, Conduct, Effects, Engine, Input, Links};

const NAMES: [&str; 4] = ["alder", "birch", "cedar", "dogwood"];
pub const OLD_CATALOGUE: &str = "cell,group,limit\nacme/fx,acme,1000.00\nzen/fx,zen,250.00\n";

/// The recorded folders, on ports that are free now.
pub fn unpack(case: &str) -> Consortium {
    let consortium = unpack_as_recorded(case);
    // These have votes for a roster, alder's alone or those of a handover, or nights that are open.
    match case.rsplit('-').next().unwrap() {
        "settled" if ["settled", "fourth-settled"].contains(&case) => {
            let_go(&consortium.banks[..1])
        }
        "handover" if case == "handover" => let_go(&consortium.banks),
        "midnight" | "netting" | "restored" => let_go(&consortium.banks),
        _ => {}
    }
    // Dogwood was stopped in mid-night, and a quorum may need it.
    if case.ends_with("settled") || case.ends_with("alone") {
        let_go(&consortium.banks[3..]);
    }
    consortium
}

/// The same, with no leave to interrupt anything.
pub fn unpack_as_recorded(case: &str) -> Consortium {
    let root = TempDir::new().unwrap();
    let archive = format!("../../tests/golden/folders/{case}.tar.xz");
    run(Command::new("tar").args(["-xf", &archive, "-C"]).arg(root.path()));
    let sockets = NAMES.map(|name| (name, free_address()));
    let addresses = BTreeMap::from(sockets.map(|(name, socket)| (name.into(), socket.to_string())));
    let banks = sockets.map(|(name, listen)| {
        let folder = Folder::at(root.path().join(name));
        let old = folder.config().unwrap();
        let config =
            Config { listen, addresses: addresses.clone(), compute_threads: 1, plain: true, ..old };
        folder.set_config(&config).unwrap();
        Bank { folder, node: None }
    });
    Consortium { roster: banks[3].folder.roster().unwrap(), banks: banks.into(), root }
}

/// Lets each bank upgrade although it has a night or a change of roster under way.
pub fn let_go(banks: &[Bank]) {
    for Bank { folder, .. } in banks {
        let open = check_upgrade(folder).unwrap().open_sessions.into_iter();
        let may_interrupt = open.chain([folder.roster().unwrap().id().to_string()]).collect();
        folder.set_config(&Config { may_interrupt, ..folder.config().unwrap() }).unwrap();
    }
}

pub fn start(consortium: &mut Consortium, banks: &[usize]) {
    banks.iter().for_each(|bank| consortium.banks[*bank].start());
    for bank in banks.iter().map(|bank| &consortium.banks[*bank]) {
        eventually("the upgrade", || {
            bank.client().status().is_ok_and(|own| own.readiness == Readiness::CaughtUp)
        });
    }
}

pub fn get(bank: &Bank, path: &str) -> String {
    let answer = bank.client().relay(path).map(|body| String::from_utf8(body).unwrap());
    answer.unwrap_or_else(|error| serde_json::json!(refusal::<()>(Err(error))).to_string())
}

/// The figures that an earlier release had saved for a session.
pub fn saved_figures(bank: &Bank, session: &str) -> Vec<i128> {
    let saved = get(bank, &format!("/v1/sessions/{session}/saved"));
    serde_json::from_str::<SavedBook>(&saved).unwrap().figures
}

/// Submits those to a rerun, which has no book yet, and waits for the receipt.
pub fn submit_saved(bank: &Bank, old: &str, new: &str) {
    let client = bank.client();
    let is_void = |own: &Submission| own.state == SubmissionState::Interrupted;
    let before = client.submissions(new).unwrap();
    assert!(before.iter().all(is_void), "the node has filed a book by itself: {before:?}");
    let sent = submit_bare(&client, new, saved_figures(bank, old)).unwrap();
    assert_eq!(client.wait_submitted(new, &sent, WAIT).unwrap().state, SubmissionState::Accepted);
}

/// What a bank's node answered under the first release, by path.
pub fn recorded(bank: &Bank) -> BTreeMap<String, String> {
    serde_json::from_slice(&fs::read(bank.folder.path().with_extension("json")).unwrap()).unwrap()
}

/// Whether `new` says all that `old` did. Objects may have gained fields, and `lists` entries.
fn covers(new: &Value, old: &Value, lists: bool) -> bool {
    match (new, old) {
        (Value::Object(new), Value::Object(old)) => {
            old.iter().all(|(key, old)| new.get(key).is_some_and(|new| covers(new, old, false)))
        }
        (Value::Array(new), Value::Array(old)) => {
            (new.len() == old.len() || lists && new.len() > old.len())
                && new.iter().zip(old).all(|(new, old)| covers(new, old, false))
        }
        _ => new == old,
    }
}

/// The second release gave zeros for what it could not count. Those are null now.
fn without_false_counts(mut report: Value) -> Value {
    let notes = report["notes"].to_string();
    if notes.contains("not the clearing job") {
        report["tally"] = Value::Null;
    } else if report["contribution"] != "counted" || notes.contains("Own positions are blank") {
        assert_eq!(report["tally"]["own"].take(), 0);
    }
    report
}

pub fn assert_reads_the_same(bank: &Bank) {
    for (path, old) in recorded(bank) {
        let new = get(bank, &path);
        let value = |text: &str| serde_json::from_str::<Value>(text).unwrap();
        let same = match path.rsplit('/').next().unwrap() {
            "schedule" => {
                let mut old = value(&old)["timetable"].take();
                let utc = old.as_object_mut().and_then(|fields| fields.remove("cutoff_utc"));
                if let Some(Value::String(time)) = utc {
                    old["cutoff"] = format!("{time} UTC").into();
                }
                covers(&value(&new)["timetable"], &old, false)
            }
            "outcome" => {
                let outcome = |text| serde_json::from_str::<Outcome>(text).unwrap();
                outcome(&new) == outcome(&old)
            }
            "evidence" => {
                let [new, old] =
                    [&new, &old].map(|text| serde_json::from_str::<Evidence>(text).unwrap());
                new.verify().is_ok()
                    && (new.certificate, new.outcome) == (old.certificate, old.outcome)
            }
            "report" => {
                // The third release's note left the filers out of the index, which counts them.
                let [new, old] = [&new, &old]
                    .map(|text| text.replace("banks' and filers' positions", "banks' positions"));
                covers(&value(&new), &without_false_counts(value(&old)), false)
            }
            "submissions" if old == "[]" => true,
            last => covers(&value(&new), &value(&old), ["results", "rosters"].contains(&last)),
        };
        assert!(same, "{path} was {old}\nand is {new}");
    }
}

pub fn names(bank: &Bank) -> Vec<String> {
    let results = bank.client().results(0, Duration::ZERO).unwrap();
    results.into_iter().map(|result| result.name).collect()
}

pub fn assert_runs_the_next_night(consortium: &Consortium) {
    consortium.night(&clearing("next", OLD_CATALOGUE), "acme/fx,1\n");
    let lineages: Vec<_> = consortium
        .running()
        .map(|bank| verify_lineage(&bank.client().rosters().unwrap()).unwrap())
        .collect();
    assert!(lineages.iter().all(|own| *own == lineages[0]));
    assert!(consortium.running().all(|bank| bank.folder.roster().unwrap().is_upgrade()));
}

/// Upgrades a settled consortium. Dogwood is among the t that stay away, and then fetches and unpads
/// what it missed.
pub fn upgrade_with_dogwood_last(consortium: &mut Consortium) {
    start(consortium, &[0, 1, 2]);
    assert_runs_the_next_night(consortium);
    let Bank { folder, .. } = &consortium.banks[3];
    folder.set_config(&Config { may_interrupt: [].into(), ..folder.config().unwrap() }).unwrap();
    start(consortium, &[3]);
    consortium.running().for_each(assert_reads_the_same);
    let away = &consortium.banks[3];
    assert_eq!(names(away), names(&consortium.banks[0]));
    assert!(away.table("missed", "own").ends_with("dogwood,-1799999999992.4700\n"));
    assert!(away.table("missed-too", "own").ends_with("dogwood,1905.23,1999.98\n"));
    assert_eq!(away.client().status().unwrap().interrupted, [""; 0]);
}

/// Starts the four banks of a folder from the middle of a night. Its open sessions are interrupted.
pub fn upgrade_at_midnight(case: &str) -> Consortium {
    let mut consortium = unpack(case);
    let check = check_upgrade(&consortium.banks[0].folder).unwrap();
    assert_eq!(check.open_sessions, ["lonely", "open", "sealed"]);
    start(&mut consortium, &[0, 1, 2, 3]);
    consortium.running().for_each(assert_reads_the_same);
    assert_eq!(consortium.banks[0].client().status().unwrap().interrupted, check.open_sessions);
    consortium
}

#[test]
fn a_settled_consortium_reads_the_same_and_runs_its_standing_order_rounded() {
    let mut consortium = unpack("settled");
    let check = check_upgrade(&consortium.banks[0].folder).unwrap();
    assert!(check.needed && check.order_renewed && check.roster_change.is_some());
    assert_eq!((check.open_sessions.len(), check.order_refused), (0, None));

    upgrade_with_dogwood_last(&mut consortium);
    let away = &consortium.banks[3];
    let cancelled = consortium.banks[1].client().submissions("cancelled").unwrap();
    cancelled[0].receipt.as_ref().unwrap().verify(&consortium.roster).unwrap();
    assert_eq!(code(away.client().approve(&clearing("monday", CATALOGUE))), Code::Conflict);
    assert_eq!(
        fs::read_dir(away.folder.data_path()).unwrap().count(),
        2,
        "the old store is erased"
    );

    assert!(away.client().status().unwrap().orders[0].missing.is_none());
    // The order's own cut-off is hours away, so its job is run under another name.
    let source = away.client().schedule().unwrap().unwrap().next.source;
    let monday = away.client().evidence("monday").unwrap().proposal.job;
    let program = Program::Job(tidewater_program::Job { source, ..(*monday).clone() });
    consortium.night(&SessionRequest { program, ..clearing("rounded", "") }, "acme/fx,123.45\n");
    assert!(away.table("rounded", "groups").contains("acme,0,0,493.80,60000.0000"));
}

#[test]
fn sessions_that_were_open_are_interrupted_and_run_again_only_when_told() {
    let consortium = upgrade_at_midnight("midnight");
    let first = consortium.banks[0].client();
    assert!(first.metrics().unwrap().contains("\ntidewater_interrupted_sessions 3\n"));
    assert!(first.status().unwrap().sessions.is_empty());
    let taken = refusal(first.approve(&clearing("open", OLD_CATALOGUE)));
    assert!(taken.message.contains("interrupted by the upgrade"), "{taken:?}");

    let rerun =
        SessionRequest { program: Program::Interrupted("open".into()), ..clearing("again", "") };
    assert!(first.preview(&rerun).unwrap().warnings[0].contains("may be left out"));
    consortium.approve(&rerun);
    let twice = SessionRequest { name: "twice".into(), ..rerun.clone() };
    assert_eq!(code(first.approve(&twice)), Code::Closed);
    consortium.running().for_each(|bank| submit_saved(bank, "open", "again"));
    consortium.finish("again");
    // The rerun has today's text, which hides the sum of squares of a concentrated group.
    assert!(consortium.banks[2].table("again", "groups").contains("acme,0,1,1093.80,\n"));
    first.cancel("sealed").unwrap();
    assert_eq!(first.status().unwrap().interrupted, ["lonely"]);
}

/// An engine whose peers' messages wait until the cell is set. Its log is not held up.
struct Deaf(Engine, Arc<OnceLock<()>>, Vec<Input>);

impl Conduct for Deaf {
    fn handle(&mut self, clock: Clock, disk: &mut dyn Disk, input: Input) {
        match input {
            Input::Message { .. } => self.2.push(input),
            _ => self.0.handle(clock, disk, input),
        }
    }

    fn command(
        &mut self,
        clock: Clock,
        disk: &mut dyn Disk,
        command: protocol::Command,
    ) -> Result<protocol::Reply, protocol::Refusal> {
        self.0.command(clock, disk, command)
    }

    fn turn(&mut self, clock: Clock, disk: &mut dyn Disk, links: &Links) -> Effects {
        if self.1.get().is_some() {
            self.2.drain(..).for_each(|input| self.0.handle(clock, disk, input));
        }
        let mut effects = self.0.turn(clock, disk, links);
        effects.wake_at(clock.now + Duration::from_millis(100));
        effects
    }

    fn engine(&self) -> &Engine {
        &self.0
    }
}

/// An upgrade's transfer lists no names, so any name may be that of a result on its way.
#[test]
fn a_bank_that_still_fetches_results_from_before_the_upgrade_only_joins_others_approvals() {
    let mut consortium = unpack("settled");
    start(&mut consortium, &[0, 1, 2]);
    let released = Arc::new(OnceLock::new());
    let hears = released.clone();
    let conduct: ConductFactory =
        Box::new(move |engine, _| Box::new(Deaf(engine, hears.clone(), Vec::new())));
    consortium.banks[3].start_with(Hooks { conduct: Some(conduct), ..Hooks::default() });
    let away = &consortium.banks[3];
    let approve = |bank: &Bank, name| bank.client().approve(&clearing(name, CATALOGUE));
    approve(&consortium.banks[0], "next").unwrap();
    eventually("it joins another's approval", || approve(away, "next").is_ok());
    assert_eq!(code(approve(away, "fresh")), Code::Unavailable);
    approve(away, "missed-too").unwrap_err();
    assert!(!names(away).contains(&"missed-too".into()));

    released.set(()).unwrap();
    away.ready();
    assert_eq!(code(approve(away, "missed-too")), Code::Conflict);
    approve(away, "fresh").unwrap();
}

#[test]
fn a_backup_from_before_the_upgrade_follows_the_history_when_its_peers_have_left() {
    let mut consortium = unpack("third-netting");
    let backup = TempDir::new().unwrap();
    copy_folder(&consortium.banks[0].folder.data_path(), &backup.path().join("data"));
    start(&mut consortium, &[0, 1, 2, 3]);
    let results = names(&consortium.banks[0]);
    consortium.roster = consortium.banks[0].folder.roster().unwrap();
    ["elm", "fir", "ginkgo"].into_iter().for_each(|name| consortium.replace(1, name));
    consortium.banks[0].restore(&backup);
    consortium.await_switch(&consortium.roster.clone());
    assert_eq!(names(&consortium.banks[0]), results);
}

#[test]
fn a_member_that_serves_false_results_does_not_keep_a_laggard_from_the_true_ones() {
    let mut consortium = unpack("settled");
    let switch = Switch::default();
    switch.turn_on();
    let conduct: ConductFactory = Box::new(move |engine, own| {
        Box::new(Liar::new(engine, own.clone(), "wrong-output".parse().unwrap(), switch.clone()))
    });
    consortium.banks[0].start_with(Hooks { conduct: Some(conduct), ..Hooks::default() });
    start(&mut consortium, &[1, 2]);
    start(&mut consortium, &[3]);
    let away = &consortium.banks[3];
    assert_eq!(names(away), names(&consortium.banks[1]));
    assert!(away.table("missed-too", "own").ends_with("dogwood,1905.23,1999.98\n"));
    assert_runs_the_next_night(&consortium);
    eventually("the accusation", || {
        away.client().status().unwrap().liars.iter().any(|liar| liar.bank == "alder")
    });
}

/// Removes a value from a disk of the first release, as if the node had stopped before saving it.
fn unsave(bank: &Bank, disk: &str, key: &str) {
    let path = bank.folder.data_path().join(disk);
    let scratch = TempDir::new_in(bank.folder.path()).unwrap();
    let store = tidewater_store::Store::open(&scratch, Default::default()).unwrap();
    fs::rename(&path, scratch.path().join("old")).unwrap();
    let mut old = store.disk("old");
    assert!(old.get(key).is_some());
    old.remove(key);
    old.commit().unwrap();
    drop(old);
    fs::rename(scratch.path().join("old"), path).unwrap();
}

/// Only alder had the last certificate when all stopped. The others had signed its outcome, so they
/// upgrade only when told.
#[test]
fn a_certificate_that_one_member_holds_is_inherited_if_it_votes_in_time_and_else_is_late() {
    for (first, inherited) in [([0, 1, 2], true), ([1, 2, 3], false)] {
        let mut consortium = unpack("settled");
        for bank in &consortium.banks[1..3] {
            unsave(bank, &format!("{}/engine", consortium.roster.id()), "result/4/certificate");
            unsave(bank, "archive/node", "summary/6");
            assert!(check_upgrade(&bank.folder).unwrap().unsettled.is_some());
            let refusal = Node::start(&bank.folder).err().unwrap().to_string();
            assert!(refusal.contains("no certificate of"), "{refusal}");
        }
        let_go(&consortium.banks[1..3]);
        start(&mut consortium, &first);
        if inherited {
            consortium.banks[0].stop();
        }
        start(&mut consortium, &[6 - first.iter().sum::<usize>()]);
        assert_runs_the_next_night(&consortium);
        for bank in consortium.running() {
            let holds = inherited || bank.folder.path().ends_with("alder");
            assert_eq!(names(bank).contains(&"missed-too".into()), holds);
        }
        let interrupted = consortium.banks[3].client().status().unwrap().interrupted;
        assert_eq!(interrupted.is_empty(), inherited);
    }
}

/// Alder and birch derive the upgrade of the new roster, and cedar and dogwood that of the old.
#[test]
fn members_that_stopped_at_different_points_of_a_handover_end_on_one_roster() {
    let mut consortium = unpack("handover");
    let new = consortium.banks[0].folder.roster().unwrap();
    start(&mut consortium, &[3, 2, 1, 0]);
    consortium.running().for_each(assert_reads_the_same);
    assert_runs_the_next_night(&consortium);
    assert_eq!(
        consortium.banks[3].folder.roster().unwrap().id(),
        new.upgraded(Upgrade { from: 1, to: RELEASE }).id()
    );
    eventually("the old key's erasure", || consortium.banks[1].key_files().len() == 1);
}

/// Birch never saved the succession here, so only alder knows of a change that the others lose.
#[test]
fn a_member_that_had_switched_alone_goes_back_to_the_certified_upgrade() {
    let mut consortium = unpack("handover");
    unsave(&consortium.banks[1], &format!("{}/engine", consortium.roster.id()), "succession");
    start(&mut consortium, &[1, 2, 3]);
    consortium.banks[0].start();
    let upgraded = consortium.roster.upgraded(Upgrade { from: 1, to: RELEASE }).id();
    eventually("its return", || {
        let status = consortium.banks[0].client().status();
        status.is_ok_and(|own| own.roster == upgraded && own.readiness == Readiness::CaughtUp)
    });
    assert_runs_the_next_night(&consortium);
    assert_eq!(names(&consortium.banks[0]), ["before", "next"]);
}

#[test]
fn a_roster_that_was_stuck_in_founding_is_freed_and_its_absentee_follows() {
    let mut consortium = unpack("founding");
    start(&mut consortium, &[0, 1, 2]);
    start(&mut consortium, &[3]);
    consortium.banks[0].stop();
    assert_runs_the_next_night(&consortium);
}

#[test]
fn no_bank_can_go_back_from_an_upgrade_whose_charter_it_has_signed() {
    /// The first byte of a founding's messages.
    const FOUNDING: u8 = 0x41;
    let mut consortium = unpack("settled");
    for bank in &mut consortium.banks[..3] {
        assert!(check_upgrade(&bank.folder).unwrap().needed);
        // The roster's own log is mute, so the node gets no further than the charter.
        bank.start_with(Hooks {
            log_filter: Some(Box::new(|_| {
                Box::new(|_, sends| sends.into_iter().filter(|(_, it)| it[0] == FOUNDING).collect())
            })),
            ..Hooks::default()
        });
    }
    for bank in consortium.running() {
        eventually("the founding", || {
            bank.client().status().is_ok_and(|own| own.readiness == Readiness::Joining)
        });
        assert!(!check_upgrade(&bank.folder).unwrap().needed);
    }
}
