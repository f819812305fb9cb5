//! The estimate of what a run takes, against what runs do take.

use crate::clearing::Night;
use crate::filers::register;
use crate::harness::{Books, Setup, job, plan, run};
use tidewater_algebra::{ring, statement::Statement};
use tidewater_base::{Digest, codec};
use tidewater_evidence::Seat;
use tidewater_program::library::{
    ClearingText, Disclosure, Floor, clearing, with_filers, yardstick,
};
use tidewater_program::{
    Allowance, Footprint, Job, Plan, Status, compile_partly_proven, compile_within,
};

#[test]
fn arrays_that_are_held_together_count_together_although_nothing_is_opened() {
    let memory = |last: &str| {
        let arrays: String =
            (2..10).map(|k| format!("let a{k} = x * {k} * index(wide)\n")).collect();
        let source = format!(
            "axis wide = 67108864  input figure: integer in 0 .. 1  let x = sum(figure)\n{arrays}
             output o: integer = sum({last})"
        );
        plan(job(&source), 4).footprint().memory
    };
    let one = memory("a2");
    let all = memory("a2 + a3 + a4 + a5 + a6 + a7 + a8 + a9");
    assert!(one > 1 << 30 && all > one + (6 << 29), "{one} {all}");
}

#[test]
fn a_small_job_takes_little_and_says_so() {
    let plan = plan(job("input x: integer in 0 .. 9  output o: integer = sum(x)"), 4);
    assert!(plan.footprint().memory < 150 << 20 && plan.footprint().sent < 2 << 20);
    assert!(
        plan.explain().contains(" MB of memory, ") && plan.explain().contains("at most 0.1 kB")
    );
}

#[test]
fn no_result_is_larger_than_its_estimate() {
    let source = "axis k = 300  input x[k]: integer in -8192 .. 0  input y[k]: integer in 0 .. 1
                  output total[k]: integer = sum(x, bank)
                  private output own[bank, k]: integer = y";
    let wrapping = "axis k = 300  input x[k]: field  output total[k]: field = -sum(x, bank)";
    let book =
        |parts: &[i128]| -> Books { vec![Some(parts.iter().flat_map(|&x| [x; 300]).collect()); 4] };
    let night = Night::random(4, 300, 5, 1);
    let mut cases =
        vec![(plan(job(source), 4), book(&[-8192, 1])), (plan(job(wrapping), 4), book(&[1]))];
    cases.extend(Disclosure::ALL.map(|level| (night.plan(level), night.books.clone())));
    for (plan, books) in cases {
        let actual = codec::encode(&run(&plan, &books, &Setup::default()).outcome).len() as u64;
        let estimate = plan.footprint().result;
        assert!(actual <= estimate && estimate < 3 * actual, "{actual} {estimate}");
    }
}

#[test]
fn narrow_layers_have_no_further_steps_in_flight() {
    let source = "input x: field\naxis lane = 100000\nlet a = sum(x, bank) + index(lane)\n\
                  repeat 100 { a = a * a }\noutput o: field = sum(a)\n";
    let plan = plan(job(source), 4);
    assert!(plan.cost().opened_bytes > 2 * Footprint::STEP);
    assert_eq!(plan.footprint().memory, plan.footprint().cold_memory);
}

#[test]
fn a_warm_session_needs_memory_for_its_steps_in_flight() {
    let source = "input x: field\naxis lane = 16000000\nlet a = sum(x, bank) + index(lane)\n\
                  output o: field = sum(a * (a + 1))\n";
    let plan = plan(job(source), 4);
    let [warm, cold] = [false, true].map(|cold| plan.footprint().when(cold).memory >> 20);
    // Runs of it peaked at 1,778 MiB with eight steps in flight, and at 1,295 with one.
    assert!(warm >= 1778 && (1295..warm - 400).contains(&cold), "{warm} and {cold}");
}

#[test]
fn a_large_catalogue_counts_towards_the_memory() {
    let memory = |length: usize| {
        let mut job = job("axis cell\ninput x: field\noutput o: field = sum(x, bank)\n");
        job.axes.insert("cell".into(), (0..10_000).map(|at| format!("{at:length$}")).collect());
        plan(job, 4).footprint().memory
    };
    assert!(memory(110) - memory(10) >= 2_000_000);
}

fn comparisons(count: usize) -> Plan {
    let source = format!(
        "input x: integer in 0 .. 1000000000000\naxis lane = {count}\n\
         let a = sum(x, bank) + index(lane)\noutput o: integer = sum(a > 500000)\n"
    );
    plan(job(&source), 4)
}

/// The default night, with the lab's labels and a hundred cells to a group.
fn night(banks: usize, cells: usize, filers: usize) -> Plan {
    let level = Disclosure::Groups;
    let groups = cells / 100;
    let labels = |count: usize| (0..count).map(|label| format!("{label:07}")).collect();
    let group_of = (0..cells).map(|cell| (cell % groups) as u32).collect();
    let limits = (0..cells).map(|cell| 1_000_000_000 + cell as i128).collect();
    let job = clearing(level, labels(cells), labels(groups), group_of, limits);
    plan(if filers == 0 { job } else { with_filers(job, level, &register(filers)) }, banks)
}

/// The same night as version 0.2.0 ran it, whose books are a sixth as large.
fn earlier_night(banks: usize, cells: usize, filers: usize) -> Plan {
    compile_partly_proven(night(banks, cells, filers).job().clone(), banks).unwrap()
}

/// Approval allows for an estimate that is a third too low. One that is too high refuses good jobs.
#[track_caller]
fn assert_near(estimate: u64, measured_mib: u64) {
    let percent = 100 * (estimate >> 20) / measured_mib;
    assert!((85..=130).contains(&percent), "{} MiB against {measured_mib}", estimate >> 20);
}

#[test]
fn the_memory_follows_the_lots_in_flight_up_to_their_cap() {
    assert_near(comparisons(100_000).footprint().memory, 334);
    assert_near(comparisons(1_000_000).footprint().memory, 1932);
    assert_near(comparisons(2_000_000).footprint().memory, 2254);
    assert_near(plan(yardstick(100, 50_000_000, 40), 100).footprint().memory, 1736);
}

#[test]
fn a_cold_session_holds_the_lots_for_a_window_of_each_kind() {
    assert_near(comparisons(1_000_000).footprint().cold_memory, 1390);
    assert_near(plan(yardstick(4, 50_000_000, 40), 4).footprint().cold_memory, 702);
}

#[test]
fn books_and_lots_do_not_peak_together() {
    assert_near(night(4, 200_000, 0).footprint().memory, 620);
    assert_near(night(16, 200_000, 0).footprint().memory, 722);
    assert_near(earlier_night(100, 200_000, 0).footprint().memory, 789);
    assert_near(earlier_night(100, 2_000_000, 0).footprint().memory, 3383);
}

#[test]
fn filers_count_towards_the_memory_the_disk_and_the_bytes_sent() {
    let plan = earlier_night(100, 200_000, 2000);
    let needs = plan.footprint();
    // It peaked at 1,494 MiB on idle hosts. The estimate is for busy ones, and so is 40% above that.
    assert!((1494..=2100).contains(&(needs.memory >> 20)), "{} MiB", needs.memory >> 20);
    // That run did not use the room for corrections and for members that fail.
    let unused = 3 * plan.books_bytes();
    assert_near(needs.disk - unused, 4129);
    // A carrier deals only a few books at once, however many wait in its spool.
    let more = earlier_night(100, 200_000, 10_000).footprint();
    assert!(more.memory < needs.memory + (16 << 20) && more.sent > needs.sent + 4 * 2000 * 100_000);
}

/// The figures are the mean node's megabytes on the standard WAN, which `journal/cliffs.md` lists.
#[test]
fn the_bytes_sent_are_within_a_quarter_of_those_measured() {
    let circuit = |products| plan(yardstick(16, products, 40), 16);
    let example = |name, size| plan(crate::cliffs::shipped(name, 16, size), 16);
    let percents = [
        (circuit(200_000), 42),
        (circuit(3_200_000), 464),
        (circuit(3_400_000), 491),
        (circuit(5_500_000), 589),
        (circuit(8_000_000), 493),
        (circuit(15_000_000), 877),
        (example("median", 2000), 315),
        (example("median", 6000), 357),
        (example("top-share", 600), 284),
        (night(7, 200_000, 0), 619),
        (night(100, 200_000, 0), 948),
        // These ran with a window gate that sent 110 MB less.
        (night(100, 200_000, 520), 1538 + 110),
        (night(100, 200_000, 1030), 2042 + 110),
        (night(100, 200_000, 4000), 3024 + 110),
        (night(100, 200_000, 10_000), 5606 + 110),
    ]
    .map(|(plan, measured)| plan.footprint().sent / 10_000 / measured);
    assert!(percents.iter().all(|percent| (75..=125).contains(percent)), "{percents:?}");
}

/// The clearing job of a credit register, cold, with the gates of a thrifty plan or with those before them.
fn register_night(banks: usize, groups: usize, floor: Floor, is_thrifty: bool) -> Plan {
    let labels = |count: usize| (0..count).map(|label| label.to_string()).collect();
    let (level, cells) = (Disclosure::Groups, 4 * groups);
    let group_of = (0..cells).map(|cell| (cell / 4) as u32).collect();
    let job = clearing(level, labels(cells), labels(groups), group_of, vec![1 << 28; cells]);
    let source = ClearingText { floor, ..ClearingText::fitting(level, &job) }.source_for(&job);
    let allowance = Allowance { is_thrifty, ..Allowance::default().when_cold() };
    compile_within(Job { source, ..job }.into(), banks, allowance).unwrap()
}

/// The figures are the mean node's megabytes, and the flags that were 1, from
/// `journal/bytes-of-the-register.md`.
#[test]
fn the_bytes_of_a_cold_night_are_within_an_eighth_of_those_measured() {
    let floor = Floor::Above(100_000_000);
    let percents = [
        (register_night(100, 1_000_000, floor, false), &[14_000, 92_000, 4800, 4800][..], 21_300),
        (register_night(7, 40_000, Floor::None, true), &[2387, 1530], 951),
    ]
    .map(|(plan, ones, measured)| plan.sent_with_flags(ones) / 10_000 / measured);
    assert!(percents.iter().all(|percent| (88..=112).contains(percent)), "{percents:?}");
}

#[test]
fn the_summary_gives_the_disk_that_a_healthy_cold_night_has_used() {
    let summary = register_night(7, 40_000, Floor::None, true).explain();
    let (_, rest) = summary.split_once("it uses about ").unwrap();
    let megabytes: f64 = rest.split_once(" MB of that disk").unwrap().0.parse().unwrap();
    assert_near((megabytes * 1e6) as u64, 745);
}

#[test]
fn the_summary_of_a_cold_night_adds_up_to_its_estimate() {
    let plan = register_night(100, 40_000, Floor::Above(100_000_000), true);
    let summary = plan.explain();
    let number = |text: &str| text.split([' ', ',']).next().unwrap().parse::<f64>().unwrap();
    let after =
        |line: &str, words: &str| line.split_once(words).map_or(0.0, |(_, rest)| number(rest));
    let sure = summary.lines().find(|line| line.contains("that is the most")).unwrap();
    assert!(sure.ends_with(" MB, and"), "{sure}");
    let each = summary.lines().filter(|line| line.contains(" kB more for each 1 "));
    let further = each.map(|line| 1e3 * number(line.trim()) * (4000.0 - after(line, "the first ")));
    let sum = 1e6 * after(sure, "it sends ") + further.sum::<f64>();
    let estimate = plan.sent_with_flags(&[4000; 3]) as f64;
    // A short layer may go whole, which is in no flag's figure.
    assert!((sum / estimate - 1.0).abs() < 0.05, "{sum} and {estimate}: {summary}");
}

/// This peak is from an overloaded machine, where the books and the lots were held together.
#[test]
fn the_memory_of_long_books_beside_filers_is_near_its_estimate() {
    assert_near(night(4, 200_000, 16).footprint().memory, 836);
    // This one is from a machine with cores to spare, so it is only a floor.
    assert!(night(7, 200_000, 112).footprint().memory >> 20 >= 757);
}

#[test]
fn a_filers_slip_of_the_default_night_has_its_calculated_size() {
    let sizes = |banks| {
        let sizes = night(banks, 200_000, 30_000).for_filers().unwrap().sizes().unwrap();
        (sizes.width, sizes.queries, sizes.mixes, sizes.slip_len() / 1000)
    };
    // From sixteen members on the book is encrypted.
    assert_eq!(
        [4, 7, 16, 100, 256].map(sizes),
        [
            (1008, 60, 7, 1390),
            (1260, 61, 4, 1118),
            (1638, 26, 4, 670),
            (2520, 7, 1, 240),
            (2730, 4, 1, 240)
        ]
    );
}

/// Each broadcast factor of a bank's own product is committed as a copy, though next to nothing is shared.
#[test]
fn a_dealers_copies_and_the_rows_of_its_short_arrays_count_towards_the_memory() {
    let broadcast = "axis j = 2000  axis k = 2000  input x[j]: field  input y[k]: field
                     output o: field = sum(x * y)";
    let short = "input x: field  let y = x  repeat 20_000 { y = y * x }  output o: field = sum(y)";
    for (source, least_rows) in [(broadcast, 3 * 8 * 4_000_000), (short, 20_000 * 8 * 400)] {
        let plan = plan(job(source), 100);
        let rows = plan.sizes().unwrap().coefficient_bytes() as u64;
        assert!(rows >= least_rows && ring::bytes(&plan.shared()) == 8, "{rows}");
        assert!(plan.proving_bytes() > 3 * rows);
        assert!(plan.footprint().memory > plan.proving_bytes() + (128 << 20));
    }
}

#[test]
fn every_book_has_the_whole_proof_among_any_number_of_banks_and_filers() {
    let bytes_a_cell = |plan: &Plan| ring::bytes(&plan.committed().0.concat()) / 200_000;
    for (banks, filers) in [(4, 16), (4, 17), (4, 2000), (256, 2000)] {
        let plan = night(banks, 200_000, filers);
        let theirs = bytes_a_cell(&plan.for_filers().unwrap());
        assert!((40..52).contains(&theirs), "{banks} banks, {filers} filers: {theirs}");
        assert!(bytes_a_cell(&plan) >= 48, "{banks} banks, {filers} filers");
        let disk = plan.footprint().disk;
        assert!(banks > 4 || disk < 14_000_000_000, "{filers} filers: {disk}");
    }
}

#[test]
fn no_list_of_seats_is_larger_than_its_estimate() {
    let seats = 10_000;
    let plan = night(4, 100, seats);
    let mut outcome = plan.evaluate(&vec![Some(vec![0; 100]); 4]);
    let seat = Seat { book: Digest([0x80; 32]), count: 4, status: Status::Counted };
    outcome.list_seats((0..seats as u32).map(|position| (position, seat)));
    let actual = codec::encode(&outcome).len() as u64;
    let estimate = plan.footprint().result;
    assert!(actual <= estimate && estimate < 2 * actual, "{actual} {estimate}");
}
