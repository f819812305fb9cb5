//! Random scenarios. The binary runs the same ones by the thousand.

use std::ops::Range;
use tidewater_lies::How;
use tidewater_sim::{
    Breach, Filer, Milestone, Mix, Program, Report, Scenario, Step, Tally, World, campaign, ms, set,
};

fn run(seed: u64, mix: Mix, largest: usize) -> Result<Report, Breach> {
    World::new(Scenario::draw(seed, mix, 4..=largest)).finish()
}

/// Runs drawn scenarios, some of which must have long books.
fn all_pass(cases: Range<u64>, case: impl Fn(u64) -> Result<Report, Breach> + Sync) -> Tally {
    let tally = run_all(cases, case);
    assert_seen(&tally, &["pieces dealt"]);
    tally
}

fn run_all(cases: Range<u64>, case: impl Fn(u64) -> Result<Report, Breach> + Sync) -> Tally {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(4);
    let summary = campaign::run(cases, threads, case, |_, _| ());
    assert!(summary.failed.is_empty(), "{:#?}", summary.failed);
    summary.tally
}

fn assert_seen(tally: &Tally, paths: &[&str]) {
    paths.iter().for_each(|path| assert!(tally.of(path) > 0, "no {path} in {tally:?}"));
}

#[test]
fn a_hostile_network_breaks_no_promise() {
    let tally = all_pass(0..30, |seed| run(seed, Mix::Honest, 4));
    assert_seen(&tally, &["corrections counted", "honest banks absent", "masked values compared"]);
}

#[test]
fn nights_that_overlap_on_tight_disks_break_no_promise() {
    let tally = all_pass(0..24, |seed| run(seed, Mix::Disks, 4));
    assert_seen(&tally, &["corrections counted", "liars caught", "empty disks"]);
}

#[test]
fn liars_break_no_promise() {
    let tally = all_pass(0..70, |seed| run(seed, Mix::Liars, 4));
    assert_seen(&tally, &["convictions", "lost slices", "burnt lots", "liars caught"]);
    assert_seen(&tally, &["fragments of long books"]);
}

/// Few drawn liars cheat in a book, and few books are long. Here all do, and all are.
#[test]
fn cheats_with_long_books_break_no_promise() {
    let tally = all_pass(0..24, |seed| {
        let mut scenario = Scenario::draw(seed, Mix::Liars, 4..=4);
        let how = [How::InconsistentDealing, How::PoisonedInput][seed as usize % 2];
        scenario.lies.iter_mut().for_each(|lie| lie.1 = how);
        scenario.plots.push(vec![Step::Lie(scenario.corrupt)]);
        for night in &mut scenario.nights {
            let lanes = night.program.lanes.clamp(40, 100);
            night.program = Program { lanes, wide: true, bulky: true, ..Program::default() };
            let books = night.banks.iter_mut().flat_map(|bank| &mut bank.books);
            books.for_each(|(_, book)| book.resize(1 + lanes, 1));
        }
        World::new(scenario).finish()
    });
    assert_seen(&tally, &["convictions", "pieces shown to judges", "pieces exposed"]);
}

/// A real book travels whole up to 4 MiB, but a drawn one only if it has a few lanes. Here all do.
#[test]
fn books_that_travel_whole_break_no_promise() {
    let tally = run_all(0..40, |seed| {
        let mix = [Mix::Liars, Mix::Crashes][seed as usize % 2];
        World::new(Scenario { has_short_books: true, ..Scenario::draw(seed, mix, 4..=4) }).finish()
    });
    assert_seen(&tally, &["liars caught", "empty disks", "repair answers"]);
    assert_eq!(tally.of("pieces dealt"), 0);
}

#[test]
fn nights_with_secret_keys_break_no_promise() {
    let tally = all_pass(0..12, |seed| run(seed, Mix::Keys, 4));
    assert_seen(
        &tally,
        &["corrections counted", "liars caught", "empty disks", "masked values compared"],
    );
}

#[test]
fn crashes_and_lost_disks_break_no_promise() {
    let tally = all_pass(0..70, |seed| run(seed, Mix::Crashes, 4));
    assert_seen(&tally, &["crashes in a write", "empty disks", "old disks", "repair answers"]);
    assert_seen(&tally, &["acks with a record", "proofs recovered", "results sealed"]);
    assert_seen(&tally, &["results before catching up", "pieces repaired"]);
    assert_seen(&tally, &["repairs in pieces compared"]);
    let endings =
        ["nights abandoned", "restored parties that voted to abandon", "cancellations taken back"];
    assert_seen(&tally, &endings);
    assert_seen(
        &tally,
        &["reruns refused", "reruns repeated", "decisions amended", "endings before catching up"],
    );
}

#[test]
fn all_faults_at_once_break_no_promise_at_any_size() {
    let tally = all_pass(0..30, |seed| run(seed, Mix::All, 13));
    assert_seen(&tally, &["liars caught", "empty disks", "answers given again", "lots of bundles"]);
    assert_seen(&tally, &["lots for windows"]);
}

#[test]
fn restores_in_turn_break_no_promise_among_four_or_beside_a_liar_among_seven() {
    let among = |n, seeds| {
        all_pass(seeds, |seed| World::new(Scenario::draw(seed, Mix::Restores, n..=n)).finish())
    };
    assert_seen(&among(4, 0..16), &["old disks", "empty disks", "starts after a fork"]);
    assert_seen(&among(7, 0..8), &["old disks", "liars caught", "reruns refused"]);
}

#[test]
fn early_seals_and_votes_to_abandon_in_the_last_hops_break_no_promise() {
    let tally = all_pass(1000..1120, |seed| run(seed, Mix::All, 4));
    assert_seen(&tally, &["early seals", "early seals held off", "nights abandoned"]);
}

#[test]
fn a_seal_at_any_stage_of_a_refill_breaks_no_promise() {
    let tally = all_pass(0..90, |seed| run(seed, Mix::Refills, 4));
    assert_seen(&tally, &["seals while a refill is dealt", "seals while a refill is reduced"]);
    assert_seen(
        &tally,
        &["seals while a refill is checked", "seals while a refill is partly made"],
    );
    assert_seen(&tally, &["seals after the old stock went", "masked values compared"]);
}

#[test]
fn readers_and_faults_before_their_annexes_break_no_promise() {
    let tally = all_pass(0..60, |seed| run(seed, Mix::Readers, 4));
    assert_seen(&tally, &["parts read", "false pads named", "forgotten parts", "second pad lots"]);
    assert_seen(&tally, &["pad lots after an outcome", "bytes searched for readers' values"]);
}

#[test]
fn kept_nights_and_the_sessions_that_read_them_break_no_promise() {
    let tally = all_pass(0..40, |seed| run(seed, Mix::Kept, 4));
    assert_seen(&tally, &["reads of kept nights", "reads of missing nights", "kept nights folded"]);
    assert_seen(&tally, &["kept nights expired", "liars caught", "empty disks", "new attempts"]);
}

#[test]
fn a_sample_of_crashes_at_every_write_breaks_no_promise() -> crate::Outcome {
    let cases = campaign::crash_at_write(0)?.writes * campaign::CRASHES_PER_WRITE;
    // The stride is odd, so that it meets every way to crash.
    let stride = (cases / 40) | 1;
    let tally = run_all(0..cases / stride, |case| campaign::crash_at_write(1 + case * stride));
    assert_eq!(tally.of("crashes in a write"), cases / stride);
    Ok(())
}

#[test]
fn a_seed_replays_exactly() -> crate::Outcome {
    let mut traces = Vec::new();
    for seed in 0..4 {
        let first = run(seed, Mix::All, 4)?;
        let again = run(seed, Mix::All, 4)?;
        assert_eq!((first.trace, first.turns), (again.trace, again.turns));
        assert!(!traces.contains(&first.trace));
        traces.push(first.trace);
    }
    Ok(())
}

#[test]
fn filers_and_their_cheats_break_no_promise() {
    let tally = all_pass(0..160, |seed| run(seed, Mix::Filers, 4));
    let paths = [
        "filers struck",
        "complaints of slips",
        "slips shown to judges",
        "filers' corrections counted",
    ];
    assert_seen(&tally, &paths);
    assert_seen(&tally, &["losses of filers' shares", "liars caught"]);
    assert_seen(&tally, &["filers' reruns", "filers' drafts held back", "filers' proofs"]);
    assert_seen(&tally, &["encrypted folds", "strips given for rebuilding"]);
}

/// The dead come back, since the seed may have t faults of its own.
#[test]
fn members_that_die_between_folds_break_no_promise_beside_cheats_and_liars() {
    let tally = all_pass(0..12, |seed| {
        let mut scenario = Scenario { encrypts: true, ..Scenario::draw(seed, Mix::Filers, 7..=7) };
        // Few drawn filers correct a book, so these do, while the members die.
        for night in &mut scenario.nights {
            let after = [30_000, 60_000, 90_000][seed as usize % 3];
            let mut filer = Filer::honest(seed, night.program.lanes, 0..7);
            filer.books.push((ms(after), Filer::book(seed + 1, night.program.lanes)));
            night.filers.push(filer);
        }
        let dead = [seed % 7, (seed + 3) % 7].map(|party| set([party as usize]));
        let dies = |(folded, party)| {
            [Step::Until(0, Milestone::Folded(folded)), Step::Crash(party), Step::Wait(ms(40_000))]
        };
        scenario
            .plots
            .push((1..).zip(dead).flat_map(dies).chain(dead.map(Step::Restart)).collect());
        World::new(scenario).finish()
    });
    assert_seen(&tally, &["encrypted folds"]);
    assert_seen(&tally, &["complaints of slips", "slips shown to judges", "filers struck"]);
    assert_seen(&tally, &["filers' corrections counted"]);
}

#[test]
fn an_abandoned_night_or_an_unconfirmed_ending_meets_a_lost_disk() -> crate::Outcome {
    assert_seen(&run(4_500_061, Mix::All, 13)?.tally, &["empty disks", "nights abandoned"]);
    assert_seen(&run(720_057, Mix::All, 13)?.tally, &["empty disks", "endings before catching up"]);
    Ok(())
}
