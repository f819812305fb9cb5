//! Arrays that a night keeps, and the sessions that read them.

use crate::harness::{Books, Run, Setup, banks, job, plan, run, shown, values};
use tidewater_base::Secrets;
use tidewater_program::kept::{self, Last, Night, Period, Read};
use tidewater_program::library::{self, Disclosure, FilerReport, QUERIES};
use tidewater_program::{
    Allowance, Job, Plan, Reader, ReaderKey, Status, admit, compile, name_readers,
};

fn labels(text: &str) -> Vec<String> {
    text.split(' ').map(String::from).collect()
}

/// What a job keeps, once the machine and the cleartext evaluator agree on it.
fn night(job: Job, books: &Books) -> Night {
    let plan = plan(job, books.len());
    let Run { kept, outcome, .. } =
        run(&plan, books, &Setup { restarts: true, ..Setup::default() });
    assert!(kept == plan.evaluate_kept(books, &[]));
    let description = plan.description(&banks(&plan)).unwrap().into();
    Night { description, statuses: outcome.statuses, columns: kept }
}

fn bound(mut job: Job, nights: &[Option<Night>]) -> Result<Job, String> {
    let reads = nights.iter().enumerate().map(|(at, night)| {
        let description = night.as_ref().map(|night| &*night.description);
        let digest = description.map(|it| it.digest());
        (Read { night: format!("night-{at}"), description: digest, earlier: Some(0) }, description)
    });
    kept::bind(&mut job, &Vec::from_iter(reads)).map(|()| job)
}

fn reading(job: Job, nights: &[Option<Night>]) -> Plan {
    let members = labels("bank-0 bank-1 bank-2 bank-3");
    admit(bound(job, nights).unwrap().into(), &members, Allowance::default()).unwrap()
}

/// A run on these nights, once the machine and the cleartext evaluator agree on it.
fn query(plan: &Plan, nights: &[Option<Night>], books: &Books) -> Run {
    let run =
        run(plan, books, &Setup { nights: nights.into(), restarts: true, ..Setup::default() });
    assert_eq!(run.outcome, plan.reading(&banks(plan), nights).evaluate(books));
    run
}

fn clearing(cells: &str, groups: &str, group_of: &[u32]) -> Job {
    let limits = vec![1000; group_of.len()];
    library::clearing(Disclosure::Alerts, labels(cells), labels(groups), group_of.into(), limits)
}

fn kept_clearing(
    cells: &str,
    groups: &str,
    group_of: &[u32],
    books: [&[i128]; 4],
) -> Option<Night> {
    let books = books.map(|book| (!book.is_empty()).then(|| book.to_vec()));
    Some(night(
        library::with_keep(clearing(cells, groups, group_of), Period::new(60)),
        &books.into(),
    ))
}

fn monday() -> Option<Night> {
    kept_clearing(
        "a b c",
        "g h",
        &[0, 0, 1],
        [&[100, 200, -50], &[400, 0, 70], &[], &[-30, 0, 900]],
    )
}

/// A second night, which has no `b`, a new `d`, another order and other banks.
fn tuesday() -> Option<Night> {
    kept_clearing("d c a", "h g", &[0, 0, 1], [&[7, 1, 500], &[], &[0, 2, 40], &[0, 4, 0]])
}

#[test]
fn the_stress_test_adds_the_two_largest_losses() {
    let shocks = vec![1000, -500, 5, -10_000, 10_000, 5];
    let job = library::stress(labels("crash rally"), labels("h g unknown"), shocks);
    let nights = [monday()];
    let outcome = query(&reading(job, &nights), &nights, &Books::new()).outcome;
    // The second is a gain, as the absent bank's zero takes no part.
    let crash = (900 + 70) * 1000 + (30 - 400) * 500;
    let rally = (300 + 50) * 10_000 + (400 - 70) * 10_000;
    assert_eq!(values(&outcome, "worst"), shown([crash, rally]));
    assert_eq!(outcome.statuses, nights[0].as_ref().unwrap().statuses);
}

#[test]
fn a_screened_query_is_blank_if_a_night_is_missing() {
    let source = "axis group  kept position[bank, group]: decimal(2)
        let net = sum(position, bank)
        let is_large = net > 7.00
        output large[group]: integer = is_large
        output square[group]: decimal(4) = significant(net * net, 2) when is_large";
    let cold = Allowance { least_screened: 2, ..Allowance::default() }.when_cold();
    let job = bound(job(source), &[monday()]).unwrap();
    let plan = admit(job.into(), &labels("bank-0 bank-1 bank-2 bank-3"), cold).unwrap();
    assert!(plan.has_screens());
    for (night, squares) in [(monday(), [None, Some(840_000)]), (None, [None; 2])] {
        assert_eq!(values(&query(&plan, &[night], &Books::new()).outcome, "square"), squares);
    }
}

#[test]
fn entries_match_by_label_and_contributors_are_those_of_each_night() {
    let source = QUERIES[1].1.to_owned()
        + "kept position[group, night, bank]: decimal(2) as held
           output nets[night, cell]: decimal(2) = cell_net
           output first[group, night]: decimal(2) = held[bank = 0]
           output nights[bank]: integer = sum(was_counted, night) + 10 * counted";
    let (job, nights) =
        (Job { source, ..clearing("b a c", "g h", &[0, 0, 1]) }, [monday(), tuesday()]);
    let outcome = query(&reading(job, &nights), &nights, &Books::new()).outcome;
    assert_eq!(values(&outcome, "nets"), shown([200, 470, 920, 0, 540, 7]));
    assert_eq!(values(&outcome, "cells.alert"), shown([0, 1, 0]));
    assert_eq!(values(&outcome, "first"), shown([300, 500, -50, 8]));
    assert_eq!(values(&outcome, "nights"), shown([12, 1, 1, 12]));
    let (yes, no) = (Status::Counted, Status::Absent);
    assert_eq!(outcome.statuses, [yes, no, no, yes]);
    assert_eq!(
        kept::contributors(&outcome).unwrap(),
        [yes, yes, no, yes, yes, no, yes, yes].map(Some)
    );
}

/// Bank 2 missed Monday, bank 1 Tuesday, and bank 0 misses tonight.
#[test]
fn an_order_along_bank_is_among_those_that_counted_where_the_rows_come_from() {
    let source = "axis group  kept position[night, bank, group]: decimal(2)
        let all = sum(position, group)
        output least[night]: decimal(2) = min(all, bank)
        output middle[night]: decimal(2) = median(all, bank)
        output lowest_two[night]: decimal(2) = -top(-all, bank, 2)
        output always: decimal(2) = min(sum(all, night), bank)";
    let filed = "  input x: decimal(2) in 0 .. 9
        output tonight: decimal(2) = min(x + 0 * sum(all), bank)
        output both[night]: decimal(2) = min(x + all, bank)";
    let nights = [monday(), tuesday()];
    let books = vec![None, Some(vec![1]), Some(vec![2]), Some(vec![3])];
    let [query, night] = [("", Books::new()), (filed, books)].map(|(more, books)| {
        query(&reading(job(&[source, more].concat()), &nights), &nights, &books).outcome
    });
    for outcome in [&query, &night] {
        assert_eq!(values(outcome, "least"), shown([250, 4]));
        assert_eq!(values(outcome, "middle"), shown([470, 42]));
        assert_eq!(values(outcome, "lowest_two"), shown([720, 46]));
        assert_eq!(values(outcome, "always"), shown([758]));
    }
    assert_eq!(values(&night, "tonight"), shown([1]));
    assert_eq!(values(&night, "both"), shown([471, 7]));
}

/// So many are chosen in heats, and not by comparing all pairs.
#[test]
fn the_stress_test_is_exact_among_a_hundred_banks() {
    let figure = |bank: i128| (bank * 7919 % 101 - 60) * 100_000_000_000_000;
    let books = Books::from_iter((0..100).map(|bank| (bank % 9 > 0).then(|| vec![figure(bank)])));
    let nights =
        [Some(night(library::with_keep(clearing("a", "g", &[0]), Period::new(60)), &books))];
    let shocks = Vec::from_iter((-7..7).map(|step| 1000 * step));
    let job =
        library::stress(shocks.iter().map(i128::to_string).collect(), labels("g"), shocks.clone());
    let plan = plan(bound(job, &nights).unwrap(), 100);
    let worst = shocks.iter().map(|shock| {
        let mut losses = Vec::from_iter(books.iter().flatten().map(|book| book[0] * shock));
        losses.sort();
        losses.iter().rev().take(2).sum::<i128>()
    });
    let [there, missing] = [nights.into(), vec![None]]
        .map(|nights| run(&plan, &Books::new(), &Setup { nights, ..Setup::default() }).outcome);
    assert_eq!(values(&there, "worst"), shown(worst));
    assert_eq!(values(&missing, "worst"), [None; 14]);
}

#[test]
fn an_axis_without_a_table_has_the_newest_nights_labels() {
    let job = job("axis cell  kept cell_net[night, cell]: decimal(2)
                   output o[cell]: decimal(2) = sum(cell_net, night)");
    let nights = [monday(), tuesday()];
    let plan = reading(job.clone(), &nights);
    assert_eq!(plan.job().axes["cell"], labels("d c a"));
    assert_eq!(values(&query(&plan, &nights, &Books::new()).outcome, "o"), shown([7, 927, 1010]));
    assert_eq!(kept::unbound(Job::clone(plan.job())), job);
}

#[test]
fn a_drill_down_needs_no_table_and_still_compiles_without_a_night() {
    let source = r#"axis group  kept position[bank, group]: decimal(2)
                    output drill[bank]: decimal(2) = position[group = "h"]"#;
    for (night, drill) in [(monday(), shown([-50, 70, 0, 900])), (None, vec![None; 4])] {
        let nights = [night];
        let run = query(&reading(job(source), &nights), &nights, &Books::new());
        assert_eq!(values(&run.outcome, "drill"), drill);
    }
}

#[test]
fn nights_in_two_currencies_are_not_added_up() {
    let nights = ["USD", "EUR"].map(|code| {
        let mut job = library::with_keep(clearing("a", "g", &[0]), Period::new(60));
        job.source = library::with_currency(&job.source, Some(code));
        Some(night(job, &vec![Some(vec![5]); 4]))
    });
    assert!(bound(job(QUERIES[1].1), &nights).unwrap_err().contains("EUR and USD"));
}

#[test]
fn room_saves_a_widening_and_nights_may_differ_in_their_digits() {
    let keeper = |room: u64| {
        let source = format!(
            "input x: integer in -9000 .. 9000  keep for 1 hour  keep x[bank]: integer = x room {room}
             output o: integer = n"
        );
        Some(night(job(&source), &[-9000, 9000, 0, 77].map(|it| Some(vec![it])).into()))
    };
    let source =
        "kept x[night, bank]: integer  output o[bank]: integer = 1_000_000 * sum(x, night)";
    let layers = [[1, 1], [1, 1 << 30], [1 << 30; 2]].map(|rooms| {
        let nights = rooms.map(keeper);
        let run = query(&reading(job(source), &nights), &nights, &Books::new());
        assert_eq!(
            values(&run.outcome, "o"),
            shown([-9000, 9000, 0, 77].map(|it: i128| 2_000_000 * it))
        );
        run.layers
    });
    assert_eq!(layers, [2, 2, 1]);
}

/// Every way in which tonight's figures can be opened beside last night's.
const CHANGE: &str = "
    reader sup
    axis cell
    input x[cell]: decimal(2) in -90_000 .. 90_000
    kept cell_net[cell]: decimal(2) as before
    let net = sum(x, bank)
    let change = net - before
    function first(a, b) = a
    output change[cell]: decimal(2) = change
    output again[cell]: decimal(2) = net + change
    output alert[cell]: integer = abs(net - before) > 5
    output both[cell]: integer = net > 3 and before < 1
    output share[cell]: decimal(2) = divide(net, abs(change) + 1, 2, floor)
    output rough[cell]: decimal(4) = significant(net * (net - before), 2)
    output quiet[cell]: decimal(2) = net when before == 0
    output rounded[cell]: decimal(2) = significant(net, 1) when before <= 0
    output ranged[cell]: decimal(2) = select(before < 1_000_000_000_000_000_000, net, 0)
    output unused[cell]: decimal(2) = first(net, before)
    output sure[cell]: decimal(2) = net when first(1, before)
    output absent[cell]: decimal(2) = sum(x * (1 - sum(was_counted, night)), bank)
    output theirs[cell]: decimal(2) = net - before to sup
    output banks: integer = sum(counted, bank)";

fn change() -> Job {
    let mut job = Job { axes: [("cell".into(), labels("a b c"))].into(), ..job(CHANGE) };
    let key = ReaderKey::of(&Secrets::from_seed([1; 32]));
    name_readers(&mut job, &[Reader { name: "sup".into(), key }]);
    job
}

/// In the first case the night goes after the terms are fixed, and in the second it never was.
#[test]
fn a_missing_night_blanks_what_depends_on_it_and_none_of_that_is_opened() {
    let books: Books = vec![
        Some(vec![1_234_567, -7_654_321, 2_222_222]),
        Some(vec![0; 3]),
        Some(vec![0; 3]),
        None,
    ];
    let there = query(&reading(change(), &[monday()]), &[monday()], &books);
    assert_eq!(values(&there.outcome, "change"), shown([1_234_097, -7_654_521, 2_221_302]));
    assert!(there.opened().contains(&1_234_567), "the test sees what is opened");
    for known in [monday(), None] {
        let plan = reading(change(), &[known]);
        let run = query(&plan, &[None], &books);
        let theirs = plan.parts()[0].read(&run.parts[0]).unwrap();
        for output in run.outcome.outputs.iter().chain(&theirs).filter(|it| it.name != "banks") {
            assert!(output.values.iter().all(Option::is_none), "{output:?}");
        }
        assert_eq!(values(&run.outcome, "banks"), shown([3]));
        assert!(run.parts[0].iter().all(|column| column.is_zero()));
        let nets = books[0].as_ref().unwrap();
        assert!(!run.opened().iter().any(|it| nets.iter().any(|net| [*net, 2 * net].contains(it))));
    }
}

/// The harness restarts a holder after each step, which must then send the same shares again.
#[test]
fn a_missing_night_is_blank_in_each_lane_of_a_wide_product() {
    let source =
        "axis cell  axis i = 400  input x[i]: integer in 1 .. 9  kept cell_net[cell]: decimal(2)
                  let y = sum(x, bank)  let z = (sum(cell_net) > 0) + 1
                  output o[i]: integer = (z * y + y) * y * y";
    let setup = Setup { nights: vec![None], restarts: true, step_bytes: 2000, ..Setup::default() };
    let run = run(&reading(job(source), &[monday()]), &vec![Some(vec![7; 400]); 4], &setup);
    assert_eq!(values(&run.outcome, "o"), [None; 400]);
    assert!(run.steps.last().unwrap().iter().all(|column| column.is_zero()));
}

/// With no gate, all that is opened is an output, so other figures must leave every step as it is.
#[test]
fn a_missing_night_opens_the_same_whatever_tonights_figures_are() {
    let source =
        "axis cell  input x[cell]: decimal(2) in -99 .. 99  kept cell_net[cell]: decimal(2)
                  let change = sum(x, bank) - cell_net  output change[cell]: decimal(2) = change
                  private output own[bank, cell]: decimal(2) = x - cell_net";
    let plan = reading(
        Job { axes: [("cell".into(), labels("a b c"))].into(), ..job(source) },
        &[monday()],
    );
    let [one, other] = [5, -77].map(|figure| {
        let setup = Setup { nights: vec![None], ..Setup::default() };
        run(&plan, &vec![Some(vec![figure; 3]); 4], &setup)
    });
    assert_eq!(one.opened(), other.opened());
    assert!(values(&one.outcome, "own").iter().all(Option::is_none));
}

#[test]
fn terms_that_misstate_a_range_give_blanks() {
    let source =
        "axis cell  kept cell_net[cell]: decimal(2)  output o[cell]: integer = cell_net > 0";
    let mut job = bound(job(source), &[monday()]).unwrap();
    job.params.values_mut().for_each(|bounds| bounds[..2].copy_from_slice(&[-1, 1]));
    let run = query(&plan(job, 4), &[monday()], &Books::new());
    assert_eq!(values(&run.outcome, "o"), [None; 3]);
}

#[test]
fn bounds_in_a_job_that_reads_nothing_change_nothing() {
    let mut job = job("input x: integer in 0 .. 9  output total: integer = sum(x, bank)");
    let books = [1, 2, 3, 4].map(|x| Some(vec![x]));
    let usual = plan(job.clone(), 4).evaluate(&books);
    job.params.insert("kept bounds".into(), Vec::new());
    assert_eq!(compile(job.into(), 4).unwrap().evaluate(&books), usual);
}

#[test]
fn a_private_row_goes_only_to_a_bank_that_dealt_a_pad_and_counted_in_the_night() {
    let source = "axis group  kept position[bank, group]: decimal(2)
                  private output own[bank]: decimal(2) = sum(position, group) + counted";
    let (plan, nights) = (reading(job(source), &[monday()]), vec![monday()]);
    let pads = vec![Some(Vec::new()), None, Some(Vec::new()), Some(Vec::new())];
    let outcome = run(&plan, &pads, &Setup { nights, ..Setup::default() }).outcome;
    let own = [0, 1, 2].map(|bank| {
        let mut outcome = outcome.clone();
        plan.unpad(&mut outcome, bank, crate::harness::pad_seed(bank));
        values(&outcome, "own")[bank]
    });
    assert_eq!(own, [Some(350), None, None]);
    assert_eq!(values(&outcome, "own")[1..3], [None; 2]);
    assert_eq!(outcome.statuses, monday().unwrap().statuses);
}

#[test]
fn the_new_words_still_serve_as_names() {
    let source = "axis night = 2
        input keep[night]: integer in 0 .. 9
        let kept = sum(keep, bank)
        let room = kept
        let was_counted = room
        let as = 1
        let for = 2
        repeat 2 { kept = kept + room  room = room + as }
        function days(keep) = keep
        output keep[night]: integer = days(kept) + was_counted + for";
    let outcome = plan(job(source), 4).evaluate(&vec![Some(vec![1, 2]); 4]);
    assert_eq!(values(&outcome, "keep"), shown([19, 35]));

    let source = "input room: integer in 0 .. 9  let keep = room  keep for 2 minutes
                  keep for[bank]: integer = room room 5  keep kept[bank]: integer = keep
                  output o: integer = n";
    let nights = [Some(night(job(source), &vec![Some(vec![3]); 4]))];
    let source = "kept for[bank]: integer as as  kept kept[bank]: integer  output o: integer = sum(as * kept)";
    let run = query(&reading(job(source), &nights), &nights, &Books::new());
    assert_eq!(values(&run.outcome, "o"), shown([36]));
}

#[test]
fn what_cannot_be_kept_or_read_is_refused() {
    const X: &str = "input x: integer in 0 .. 9  output o: integer = n  ";
    for (source, words) in [
        ("keep y[bank]: integer = x", "for how long"),
        ("keep for 1 day", "keeps no array"),
        ("keep for 36 days", "35 days"),
        ("keep for 0 seconds", "35 days"),
        ("keep for 2 weeks", "35 days"),
        ("keep for 1 day  keep for 1 day", "once"),
        ("keep for 1 day  keep y: integer = x", "axes"),
        ("keep for 1 day  keep y: integer = 1  keep y: integer = 1", "already"),
        ("keep for 1 day  keep y[bank]: integer = x room 0", "at least 1"),
        ("keep for 1 day  axis i = 9000000  keep y[bank, i]: integer = x * index(i)", "64 MiB"),
        ("input f: field  keep for 1 day  keep y[bank]: integer = x", "`field`"),
        ("kept y: integer", "--read"),
    ] {
        let cause = compile(job(&format!("{X}{source}")).into(), 4).unwrap_err().cause;
        assert!(cause.contains(words), "{source}: {cause}");
    }
    const NET: &str = "axis cell  kept cell_net[night, cell]: decimal(2)";
    let nights = [monday(), tuesday()];
    for (source, words) in [
        ("axis cell  kept cell_net[cell]: decimal(2)", "needs the axis `night`"),
        ("axis cell  kept cell_net[night, cell]: integer", "2 decimal places"),
        ("axis group  kept cell_net[night, group]: decimal(2)", "axes [cell]"),
        ("axis cell = 3  kept cell_net[night, cell]: decimal(2)", "no length"),
        ("kept amount[night]: integer", "only cell_net, position"),
        ("", "no `kept` line"),
        (&format!("{NET}  keep for 1 day  keep y: decimal(2) = sum(cell_net)"), "outlast"),
        (
            &format!(
                "{NET}  let y = 0  repeat 1 {{ y = sum(cell_net) }}  keep for 1 day  keep y: decimal(2) = y"
            ),
            "outlast",
        ),
        (&format!("{NET}  param w[night]: integer"), "index(night)"),
    ] {
        let job = bound(job(&format!("{X}{source}")), &nights);
        let cause = job.and_then(|job| compile(job.into(), 4).map_err(|it| it.cause)).unwrap_err();
        assert!(cause.contains(words), "{source}: {cause}");
    }
}

#[test]
fn keeping_costs_the_clearing_job_no_opening_and_leaves_it_the_clearing_job() {
    for level in Disclosure::ALL {
        let plain = library::clearing(level, labels("a b"), labels("g"), vec![0, 0], vec![1000; 2]);
        let kept = library::with_keep(plain.clone(), "7d".parse().ok());
        assert!(kept.source.contains("keep for 7 days\n"));
        assert_eq!(
            library::level(&library::with_report(kept.clone(), FilerReport::Public)),
            Some(level)
        );
        assert_eq!(library::with_keep(kept.clone(), None), plain);
        let [with, without] = [kept, plain].map(|job| plan(job, 100));
        let (needs, bytes) =
            (with.disk_needs(false), with.description(&[]).unwrap().bytes() as u64);
        assert_eq!(with.footprint().disk, needs.full + needs.run + 16 * bytes);
        let [with, without] = [with.cost(), without.cost()];
        assert_eq!((with.layers, with.opened_bytes), (without.layers, without.opened_bytes));
    }
}

#[test]
fn the_summaries_say_what_keeping_and_reading_give_away() {
    let kept = plan(library::with_keep(clearing("a", "g", &[0]), "7d".parse().ok()), 100);
    let text = kept.explain_until(Some("Friday".into()));
    assert!(text.contains(
        "Until Friday, any 67 banks can run any program on these arrays, without this bank."
    ));
    assert!(text.contains("position[bank: 100, group: 1]: has single banks' figures"));
    assert!(text.contains("cell_net[cell: 1] (line"));

    let source = "axis group  kept position[bank, group]: decimal(2)
                  output total[group]: decimal(2) = sum(position, bank)
                  output rows[bank]: decimal(2) = sum(position, group)";
    let mut job = job(source);
    Last { count: 1, series: "nightly".into() }.put(&mut job);
    let plan = reading(job, &[monday()]);
    assert!(plan.explain().contains(
        "Two answers can be subtracted. Two harmless queries can give one bank's figure."
    ));
    assert!(plan.explain().contains("misses one night"));
    assert!(
        matches!(&plan.warnings()[..], [only] if only.starts_with("output rows: it is not aggregated"))
    );
}

/// A night that keeps each bank's figure: as it is, less a cap of its own, and less each bin.
fn derived() -> Option<Night> {
    let source = "axis bin = 9  input x: integer in 0 .. 8  keep for 1 day
                  keep x[bank]: integer = x
                  keep excess[bank]: integer = x - index(bank)
                  keep gap[bank, bin]: integer = x - index(bin)
                  output banks: integer = sum(counted, bank)";
    Some(night(job(source), &[1, 7, 4, 8].map(|x| Some(vec![x])).into()))
}

#[test]
fn an_axis_without_labels_is_read_only_at_the_length_that_was_kept() {
    let nights = [derived()];
    let query = |len: usize| {
        let source = format!("axis bin = {len}  kept gap[bank, bin]: integer");
        bound(job(&format!("{source}  output o: integer = sum(gap)")), &nights)
    };
    assert!(query(9).is_ok());
    for len in [8, 10] {
        let refusal = query(len).err().unwrap();
        assert!(refusal.ends_with(&format!("9 positions on `bin`, and the program has {len}")));
    }
}

fn is_warned(declarations: &str, output: &str, nights: &[Option<Night>]) -> bool {
    let plan = reading(job(&format!("{declarations}\noutput {output}")), nights);
    plan.warnings().iter().any(|it| it.contains("aggregated"))
}

#[test]
fn a_bank_that_is_singled_out_through_a_kept_array_is_warned_of() {
    for (kept, output, is_meant) in [
        ("kept x[bank]: integer", "o: integer = sum(max(x, 3), bank)", false),
        ("kept excess[bank]: integer", "o: integer = sum(excess, bank)", false),
        ("kept excess[bank]: integer", "o: integer = sum(max(excess, 0), bank)", true),
        ("axis bin = 9  kept gap[bank, bin]: integer", "o[bin]: integer = sum(gap, bank)", false),
        (
            "axis bin = 9  kept gap[bank, bin]: integer",
            "o[bin]: integer = sum(gap == 0, bank)",
            true,
        ),
    ] {
        assert_eq!(is_warned(kept, output, &[derived()]), is_meant, "{output}");
    }
}

#[test]
fn a_bank_that_is_picked_by_the_nights_that_counted_it_is_warned_of() {
    let (query, night) =
        ("kept x[night, bank]: integer", "input y: integer in 0 .. 8  kept x[bank]: integer");
    for (declarations, nights, picked, is_meant) in [
        (query, 2, "x[night = 1] * (1 - was_counted[night = 0])", true),
        (query, 2, "x[night = 1] * (1 - counted)", true),
        (night, 1, "x * (1 - counted)", true),
        (night, 1, "y * (1 - was_counted[night = 0])", true),
        (query, 1, "x[night = 0] * counted", false),
        (query, 2, "x[night = 1] + counted", false),
    ] {
        let output = format!("o: integer = sum({picked}, bank)");
        assert_eq!(
            is_warned(declarations, &output, &vec![derived(); nights]),
            is_meant,
            "{picked}"
        );
    }
}
