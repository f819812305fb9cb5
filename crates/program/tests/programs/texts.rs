//! The long clearing text and the floor under `concentrated`, against plain integers.

use crate::harness::{Books, Setup, plan, rng, run, values};
use crate::screens::screened;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tidewater_base::PublicKey;
use tidewater_oracle::{Clearing, Level};
use tidewater_program::kept::Period;
use tidewater_program::library::{self, ClearingText, Disclosure, FilerReport, Floor, LONG_GROUPS};
use tidewater_program::reviews::{GROUP_REVIEWED, REVIEWED};
use tidewater_program::{
    Allowance, FILER_AXIS, Filer, Job, Plan, alerts_on_limits, compile_within, nets_every_book,
};

const BANKS: usize = 7;
const T: usize = 2;
const GROUPS: usize = 12;

/// A catalogue whose cells take turns among the groups.
fn catalogue(level: Disclosure, groups: usize, limits: Vec<i128>) -> Job {
    let labels = |count: usize| (0..count).map(|label| label.to_string()).collect();
    let group_of = (0..limits.len()).map(|cell| (cell % groups) as u32).collect();
    library::clearing(level, labels(limits.len()), labels(groups), group_of, limits)
}

/// Every form at the levels that have several, with any floor at so many cents.
fn forms(floor: i128) -> impl Iterator<Item = ClearingText> {
    (0..32).map(move |bits| ClearingText {
        level: if bits & 1 == 0 { Disclosure::Groups } else { Disclosure::Alerts },
        has_group_limit: bits & 2 != 0,
        has_filers: bits & 4 != 0,
        is_long: bits & 8 != 0,
        floor: if bits & 16 == 0 { Floor::None } else { Floor::Above(floor) },
    })
}

/// A job of this form with limits of a few units. If it is guarded, its even groups are reviewed.
fn job_of(text: ClearingText, unit: i128, is_guarded: bool, rng: &mut ChaCha8Rng) -> Job {
    let mut limits = |count| Vec::from_iter((0..count).map(|_| unit * rng.random_range(0..14)));
    let mut job = catalogue(text.level, GROUPS, limits(2 * GROUPS));
    job.params.extend(text.has_group_limit.then(|| ("group_limit".into(), limits(GROUPS))));
    let filer = |seat| Filer { name: format!("f{seat}"), key: PublicKey([seat; 32]) }.to_string();
    job.axes.extend(text.has_filers.then(|| (FILER_AXIS.into(), [1, 2].map(filer).into())));
    if is_guarded {
        let even = |count| Vec::from_iter((0..count).map(|at| i128::from(at % 2 == 0)));
        job.params
            .extend([(REVIEWED.into(), even(2 * GROUPS)), (GROUP_REVIEWED.into(), even(GROUPS))]);
    }
    Job { source: text.source_for(&job), ..job }
}

/// A book in which the groups run from unheld to held by all, in figures that often tie.
fn book(unit: i128, rng: &mut ChaCha8Rng) -> Vec<i128> {
    let figure = |cell: usize| match cell % GROUPS {
        group if !rng.random_bool((group as f64 / 8.0).powi(2).min(1.0)) => 0,
        10.. => unit * rng.random_range(1..=2),
        _ => unit * [-1, 1, 1, 2, 3, 4, 20][rng.random_range(0..7)],
    };
    (0..2 * GROUPS).map(figure).collect()
}

#[test]
fn every_form_gives_the_plain_results_on_shares() {
    let mut shown_squares = 0;
    for (case, text) in forms(0).chain(forms(0)).enumerate() {
        let rng = &mut rng(case as u64);
        let (is_guarded, unit) = (case >= 32, [1, 100_000_000_000][rng.random_range(0..2)]);
        let floor = if text.floor == Floor::None { text.floor } else { Floor::Above(4 * unit) };
        let job = job_of(ClearingText { floor, ..text }, unit, is_guarded, rng);
        let books: Books = (0..BANKS).map(|_| Some(book(unit, rng))).collect();
        let filed = Vec::from_iter((0..2).filter(|_| text.has_filers).map(|_| book(unit, rng)));

        let groups = job.maps["group_of"].iter().map(|&group| group as usize);
        let mut night = Clearing::new(groups.zip(job.params["limit"].clone()));
        for (group, &limit) in job.params.get("group_limit").into_iter().flatten().enumerate() {
            night.limit_group(group, limit);
        }
        if let Floor::Above(cents) = floor {
            night.set_floor(cents);
        }
        books.iter().flatten().for_each(|book| night.count(book));
        filed.iter().for_each(|book| night.count_filer(book));

        let plan = screened(job, BANKS, 2);
        let is_plain_alerts = text == ClearingText { level: Disclosure::Alerts, ..text.simplest() };
        assert_eq!(plan.has_screens(), !is_plain_alerts, "{text:?}");
        assert_eq!(plan.warnings(), [""; 0], "{text:?}");
        let step_bytes = [1 << 30, 4000][rng.random_range(0..2)];
        let outcome =
            run(&plan, &books, &Setup { restarts: true, step_bytes, filed, ..Setup::default() })
                .outcome;
        for mut column in night.columns(Level::named(&text.level.to_string()), T) {
            if is_guarded && column.name != "alert" {
                column.values.iter_mut().skip(1).step_by(2).for_each(|value| *value = None);
            }
            let name = format!("{}.{}", column.table, column.name);
            assert_eq!(values(&outcome, &name), column.values, "{name} of {text:?}");
            if column.name == "sum_squares" {
                shown_squares += column.values.iter().flatten().count();
            }
        }
    }
    assert!(shown_squares > 32, "{shown_squares}");
}

#[test]
fn every_form_is_known_under_its_guards_and_options_and_has_a_report() {
    for (text, is_guarded) in forms(1234).flat_map(|text| [(text, false), (text, true)]) {
        let mut job = library::with_keep(job_of(text, 1, is_guarded, &mut rng(0)), Period::new(60));
        if text.has_filers {
            job = library::with_report(job, FilerReport::Alerts);
        }
        job.source =
            library::with_currency(&library::with_window(&job.source, Some(704)), Some("USD"));
        assert_eq!(ClearingText::of(&job), Some(text));
        assert_eq!(ClearingText::of_source(&job.source), Some(text));
        assert_eq!(Floor::of(&library::source_at(text.level, &job)), text.floor);
        assert!(nets_every_book(&job.source));
        assert!(alerts_on_limits(&job.source).iter().all(Option::is_some));
        let summary = plan(job, BANKS).explain();
        let meaning =
            if text.floor == Floor::None { "which groups are held" } else { "above 12.34" };
        assert!(summary.contains(meaning), "{summary}");
    }
}

#[test]
fn a_long_catalogue_takes_the_long_text_and_a_stored_short_one_stays_known() {
    for groups in [LONG_GROUPS - 1, LONG_GROUPS] {
        let job = catalogue(Disclosure::Groups, groups, vec![0; groups]);
        assert_eq!(ClearingText::of(&job).unwrap().is_long, groups == LONG_GROUPS);
        let stored = Job { source: library::clearing_source(Disclosure::Groups, false), ..job };
        assert_eq!(library::level(&stored), Some(Disclosure::Groups));
    }
}

#[test]
fn a_floor_replaces_the_last_and_is_refused_at_the_level_cells() {
    let job = |level| catalogue(level, 1, vec![0]);
    let floored = library::with_floor(job(Disclosure::Groups), Some(Floor::Above(5))).unwrap();
    assert!(library::with_floor(floored.clone(), None).unwrap() == floored);
    assert!(library::with_floor(floored, Some(Floor::None)).unwrap() == job(Disclosure::Groups));
    assert!(library::with_floor(job(Disclosure::Cells), Some(Floor::Above(5))).is_err());
}

#[test]
fn a_night_that_would_not_fit_the_usual_disk_is_cold_with_the_widest_window_that_does() {
    let job = catalogue(Disclosure::Groups, 100_000, vec![1_000_000; 1_000_000]);
    let plain = |job: &Job, usual_disk| {
        let allowance = Allowance { usual_disk, ..Allowance::default() };
        compile_within(job.clone().into(), BANKS, allowance).unwrap()
    };
    let run = |mib: Option<u32>| {
        let bytes = u64::from(mib.unwrap_or(0)) << 20;
        tidewater_program::Run { bytes, spare: bytes }
    };
    let within = |job: &Job, usual_disk| plain(job, usual_disk).with_reserve(usual_disk, run);
    let disk = |plan: &Plan| plan.footprint().disk_to_approve();
    let warm = disk(&plain(&job, u64::MAX));
    assert!(!within(&job, warm).is_cold());

    let roomy = within(&job, warm - 1);
    assert!(roomy.is_cold() && roomy.has_screens() && disk(&roomy) < warm);
    assert_eq!(u64::from(roomy.window_mib()), roomy.stock_ahead().bytes().div_ceil(1 << 20));
    assert!(roomy.explain().contains("It runs cold"));

    let with_window = |mib| Job { source: library::with_window(&job.source, mib), ..job.clone() };
    let least = disk(&plain(&with_window(Some(352)), 0).with_reserve(u64::MAX, run));
    let between = least.midpoint(disk(&roomy));
    let tight = within(&job, between);
    assert!((between - (8 << 20)..=between).contains(&disk(&tight)));
    assert_eq!(tight.fingerprint(), roomy.fingerprint());
    // Only a window that does not fit borrows the room of corrections.
    let lent = [&roomy, &tight].map(|plan| plan.disk_needs(true).lent);
    assert!(lent[0] == 0 && lent[1] > 0, "{lent:?}");

    // Among many banks, the corrections leave room for the least window to borrow as well.
    let among_many = |job: Job, usual_disk| {
        let allowance = Allowance { usual_disk: 0, ..Allowance::default() };
        compile_within(job.into(), 100, allowance).unwrap().with_reserve(usual_disk, run)
    };
    let less = disk(&among_many(with_window(Some(352)), u64::MAX)) - (10 << 20);
    assert!(disk(&among_many(job.clone(), less)) <= less);

    // A window that the terms name stays, and so does the plan of any other program.
    assert_eq!(within(&with_window(Some(400)), warm / 2).window_mib(), 400);
    assert!(!within(&Job { source: format!("# Ours.\n{}", job.source), ..job }, 0).is_cold());
}

/// The conditions of 2,000 groups are too short for screens, also where they are repeated for each digit. And
/// its window holds all its stock, so it keeps the gates with the fewest layers.
#[test]
fn the_usual_night_has_the_same_plan_with_screens_allowed() {
    let job = std::sync::Arc::new(catalogue(Disclosure::Groups, 2000, vec![1_000_000; 200_000]));
    let cold = Allowance::default().when_cold();
    let [with, without] = [cold, Allowance { has_screens: false, is_thrifty: false, ..cold }]
        .map(|allowance| compile_within(job.clone(), 100, allowance).unwrap().fingerprint());
    assert_eq!(with, without);
}
