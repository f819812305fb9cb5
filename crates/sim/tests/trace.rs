//! The ledger's rules, pinned: the recorded votes of a troubled night must give the recorded
//! decisions. Parties whose ledgers decide differently cannot share a log.
//!
//! After a deliberate change of a rule or of a vote's encoding, record the files again, and say
//! why in the commit. The rulebook hashes them, so it changes too:
//!
//! ```text
//! cargo test -p tidewater-sim --test trace -- --ignored
//! ```

#[path = "trace/hundred.rs"]
mod hundred;

use bytes::Bytes;
use std::{collections::BTreeSet, fs, path::PathBuf, time::Duration};
use tidewater_base::{Committee, Identity, Party, codec};
use tidewater_lies::{Cheat, How};
use tidewater_protocol::{Cutoff, Ledger, Limits, Vote, filers::FoldedBook, ledger::Session};
use tidewater_sim::{Filer, Loss, Milestone, Program, Scenario, Step, World, set};

const PARTIES: usize = 7;
const ADVICE: &str = "if that is meant, see the head of crates/sim/tests/trace.rs";

type Commit = Vec<(Party, Bytes)>;

fn golden(name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "../../tests/golden/ledger", name].iter().collect()
}

fn session_facts(session: &Session) -> Vec<String> {
    let attempt = &session.online.attempt;
    let inputs: Vec<_> = session.accepted().map(|input| (input.dealer, input.version())).collect();
    let mut facts = vec![
        format!("session {}: place {:?}, inputs {inputs:?}", session.id, session.sequence()),
        format!("attempt {}: tainted {}, stock {:?}", attempt.id, attempt.tainted, attempt.stock),
        format!("attempt {}: {} checkpoints", attempt.id, attempt.checkpoints.len()),
        format!("attempt {}: reads {:?}", attempt.id, session.reading.bases),
        format!("attempt {}: burnt {:?}", attempt.id, attempt.setbacks.burnt),
    ];
    let filers = &session.filers;
    facts.extend([
        format!("books {:?}, complete {:?}", filers.books.keys(), filers.complete),
        format!("base {:?}, evaluated {:?}", filers.base, filers.evaluated_base()),
        format!("spare {:?}, losses {:?}", filers.spare, filers.losses),
    ]);
    facts.extend(filers.tranche.iter().map(|it| format!("tranche {:?}: {:?}", it.next, it.books)));
    let seat = |(nth, seat): (_, &FoldedBook)| {
        format!("seat {nth}: book {}, {:?}", seat.count, seat.status)
    };
    facts.extend(filers.seats.iter().map(seat));
    for lot in session.preprocessing.lots.values() {
        let dealers = session.complete_dealers(Committee { n: PARTIES }, lot);
        facts.push(format!("lot {}: {:?}, {:?} from {dealers:?}", lot.id, lot.phase(), lot.dealt));
        facts.extend(lot.cut().map(|cut| {
            let items = cut.candidates.bytes();
            let live = lot.live_kings();
            format!("lot {}: {items} bytes for each of {:?}, live {live:?}", lot.id, cut.kings)
        }));
    }
    facts
}

fn facts(ledger: &Ledger) -> BTreeSet<String> {
    let record = &ledger.record;
    let standing = [
        format!("open {:?}", ledger.sessions.keys()),
        format!("convicts {:?}", record.convicts.keys()),
        format!("{} struck", record.struck.len()),
        format!("blames {:?}", record.blames),
        format!("late dealers {:?}", record.late_dealers),
        format!("late kings {:?}, bad kings {:?}", record.late_kings, record.bad_kings),
    ];
    let kept = ledger.kept.nights.iter().map(|it| (it.base, it.until, it.reads.len()));
    let kept = format!("kept {:?}", Vec::from_iter(kept));
    ledger.all_sessions().flat_map(session_facts).chain(standing).chain([kept]).collect()
}

/// One line for each fact, after the index of the commit that made it true.
fn decisions(commits: &[Commit]) -> Vec<String> {
    let roster = Identity::for_tests(PARTIES, 0).remove(0).roster;
    let mut ledger = Ledger::new(roster.committee());
    let mut before = BTreeSet::new();
    let mut lines = Vec::new();
    for (index, votes) in commits.iter().enumerate() {
        ledger.apply(&roster, &Limits::tiny(), votes);
        let now = facts(&ledger);
        lines.extend(now.difference(&before).map(|fact| format!("{index}: {fact}")));
        before = now;
    }
    lines
}

fn assert_story(decisions: &[String]) {
    for event in
        ["place Some(0)", "Checking", "blames {5:", "convicts [6]", "tainted true", "1 checkpoints"]
    {
        assert!(decisions.iter().any(|line| line.contains(event)), "the night lacks {event:?}");
    }
    for event in ["book 2, Counted", "2 struck", "losses {3: 1"] {
        assert!(decisions.iter().any(|line| line.contains(event)), "its filers lack {event:?}");
    }
    assert!(decisions.iter().any(|line| line.contains("reads [Some(")), "no query read the night");
    assert!(decisions.last().unwrap().ends_with("kept []"));
    assert!(decisions.iter().rfind(|line| line.contains("open [")).unwrap().ends_with("open []"));
}

#[test]
fn the_recorded_votes_give_the_recorded_decisions() {
    let commits: Vec<Commit> = codec::decode(&fs::read(golden("votes.bin")).unwrap()).unwrap();
    for (_, bytes) in commits.iter().flatten() {
        let same = Vote::decode(bytes).is_some_and(|vote| vote.encode() == bytes);
        assert!(same, "a vote's encoding has changed; {ADVICE}");
    }
    let decided = decisions(&commits);
    let recorded = fs::read_to_string(golden("decisions.txt"));
    let recorded = recorded.unwrap();
    for (decided, recorded) in decided.iter().zip(recorded.lines()) {
        assert_eq!(decided, recorded, "a rule has changed; {ADVICE}");
    }
    assert_eq!(decided.len(), recorded.lines().count(), "a rule has changed; {ADVICE}");
    assert_story(&decided);
}

#[test]
fn a_hundred_parties_open_the_recorded_lots_under_the_real_limits() {
    let recorded = fs::read_to_string(golden("hundred.txt")).unwrap();
    let recorded: Vec<_> = recorded.lines().collect();
    assert_eq!(hundred::decisions(), recorded, "a rule has changed; {ADVICE}");
}

#[test]
#[ignore = "it overwrites a golden file"]
fn record_hundred() {
    fs::write(golden("hundred.txt"), hundred::decisions().join("\n") + "\n").unwrap();
}

/// A cold night with a cheating dealer, a lying member and lost disks. Of its filers, one corrects
/// its book and two cheat. What it keeps is folded, read and forgotten.
#[test]
#[ignore = "it overwrites the golden files"]
fn record() {
    let program = Program { lanes: 100, products: true, squares: true, ..Program::default() };
    let mut scenario = Scenario::calm(PARTIES, 1, &[program]);
    scenario.nights[0].cold = true;
    scenario.nights[0].cutoff = Cutoff::At(20);
    let filers = &mut scenario.nights[0].filers;
    filers.extend((0..3).map(|seat| Filer::honest(seat as u64, program.lanes, [seat])));
    filers[0].books.push((Duration::from_secs(8), Filer::book(9, program.lanes)));
    filers[1].cheat = Some(Cheat::OutOfRange);
    filers[2].cheat = Some(Cheat::InconsistentDealing(set([0])));
    filers[2].seeded = Some(set([5, 6]));
    scenario.corrupt = set([5, 6]);
    scenario.weather.quick = set([5, 6]);
    scenario.lies = vec![(5, How::BadPreprocessing), (6, How::InconsistentDealing)];
    scenario.plots.push(vec![
        Step::Lie(set([5, 6])),
        Step::Until(0, Milestone::Folded(1)),
        Step::Crash(set([3])),
        Step::Lose(3, Loss::Empty),
        Step::Restart(set([3])),
        Step::Until(0, Milestone::Sealed),
        Step::Crash(set([4])),
        Step::Lose(4, Loss::Empty),
        Step::Restart(set([4])),
    ]);
    scenario.nights[0].kept.seconds = Some(3600);
    scenario.add_query(&[1], Some(0));
    let over = |night| [Step::Until(night, Milestone::Over); 8];
    scenario
        .plots
        .push([&over(0)[..], &[Step::Refold(0)], &over(1), &[Step::Forget(0, set(0..5))]].concat());
    let mut world = World::new(scenario);
    world.finish().unwrap();
    let commits: Vec<_> = world.commits().iter().filter(|c| !c.is_empty()).cloned().collect();
    let decided = decisions(&commits);
    assert_story(&decided);
    fs::write(golden("votes.bin"), codec::encode(&commits)).unwrap();
    fs::write(golden("decisions.txt"), decided.join("\n") + "\n").unwrap();
}
