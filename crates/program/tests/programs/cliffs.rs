//! A slightly larger job must cost only slightly more, at sizes and among numbers of banks that nobody tuned.
//!
//! `cargo test -p tidewater-program cliffs -- --nocapture` prints each program's worst gap.

use crate::harness::{plan, rng};
use crate::pace::{PACE, hops};
use rand::Rng;
use rayon::prelude::*;
use tidewater_program::Job;
use tidewater_program::library::{EXAMPLES, clearing, yardstick};

/// About what a link of 1 Gbit/s carries in half a hop.
const HOP_BYTES: f64 = (16 << 20) as f64;

/// An example, a level of the clearing job or the yardstick, with so many positions on its first axis.
pub fn shipped(name: &str, banks: usize, size: usize) -> Job {
    let labels = |count: usize| Vec::from_iter((0..count).map(|label| label.to_string()));
    let groups = size.div_ceil(100);
    let group_of = Vec::from_iter((0..size as u32).map(|cell| cell / 100));
    if let Ok(level) = name.parse() {
        let limits = (0..size).map(|cell| if cell % 40 == 0 { 1 << 35 } else { 1 << 28 });
        return clearing(level, labels(size), labels(groups), group_of, limits.collect());
    }
    let Some((_, source)) = EXAMPLES.iter().find(|example| example.0 == name) else {
        return yardstick(banks, 40 * size as u64, 40);
    };
    let mut job = Job { source: source.to_string(), ..Job::default() };
    let axes = source.lines().filter_map(|line| line.strip_prefix("axis "));
    job.axes.extend(axes.map(String::from).zip([size, groups, 3].map(labels)));
    if name == "currencies" {
        let currency_of = (0..size as u32).map(|cell| cell % 3).collect();
        job.maps = [("group_of".into(), group_of), ("currency_of".into(), currency_of)].into();
        job.params =
            [("rate".into(), vec![1_300_000; 3]), ("limit".into(), vec![1 << 30; groups])].into();
    }
    job
}

/// The bytes that a node sends, and the hops.
fn cost(name: &str, banks: usize, size: usize) -> [f64; 2] {
    let plan = plan(shipped(name, banks, size), banks);
    [plan.footprint().sent as f64, hops(&plan, PACE) as f64]
}

/// A job that is a tenth larger may trade bytes for hops or the reverse, but not at any rate. Two hops more
/// are let pass, as a layer cannot be had in part.
#[test]
fn no_shipped_program_has_a_cliff() {
    let has_labels = |source: &str| {
        source.lines().any(|it| it.starts_with("axis ") && it.split(' ').count() == 2)
    };
    let names = EXAMPLES.iter().filter(|it| has_labels(it.1)).map(|it| it.0).chain([
        "alerts",
        "groups",
        "cells",
        "yardstick",
    ]);
    for (seed, name) in (0..).zip(names) {
        let rng = &mut rng(seed);
        let sweeps = [4..12, 12..40, 40..130]
            .map(|banks| (rng.random_range(banks), rng.random_range(10..20)));
        let worst = |(banks, first): (usize, usize)| {
            let is_long = ["alerts", "groups", "cells", "yardstick", "currencies"].contains(&name);
            let (first, last) = if is_long { (500 * first, 400_000) } else { (first, 20_000) };
            let sizes = std::iter::successors(Some(first), |size| Some(size + size / 10));
            let costs =
                sizes.take_while(|&size| size < last).map(|size| (size, cost(name, banks, size)));
            let costs = Vec::from_iter(costs.take_while(|(_, [bytes, _])| *bytes < 3e9));
            let gap = |&[(_, before), (size, after)]: &[(usize, [f64; 2]); 2]| {
                let [old, new] = [before, after].map(|[bytes, hops]| bytes + hops * HOP_BYTES);
                let percent = 100.0 * ((new - old).abs() - 2.0 * HOP_BYTES) / old.min(new);
                (percent as i64, format!("{name}, {banks} banks, {size}: {before:?} to {after:?}"))
            };
            costs.array_windows().map(gap).max().unwrap()
        };
        let (percent, case) = sweeps.into_par_iter().map(worst).max().unwrap();
        println!("{percent}%: {case}");
        assert!(percent <= 25, "{percent}%: {case}");
    }
}

#[test]
fn the_cliffs_that_were_found_are_gone() {
    for (name, sizes) in
        [("top-share", [500, 600]), ("median", [500, 600]), ("yardstick", [80_000, 85_000])]
    {
        let [before, after] = sizes.map(|size| cost(name, 16, size));
        assert!((0..2).all(|at| (1.0..1.25).contains(&(after[at] / before[at]))), "{name}");
    }
}
