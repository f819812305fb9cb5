//! Runs campaigns of simulated nights, and prints the cases that break a promise.

use clap::{Parser, Subcommand};
use std::{ops::Range, process::ExitCode, time::Instant};
use tidewater_sim::{Breach, Mix, Report, Scenario, World, campaign, epochs, series};

/// Runs simulated nights, and prints those that break a promise.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    campaign: Campaign,
    /// The first case.
    #[arg(long, global = true, default_value_t = 0)]
    from: u64,
    /// How many cases to run [default: 100 seeds, or every write].
    #[arg(long, global = true)]
    count: Option<u64>,
    /// How many cases to run at once [default: one for each core].
    #[arg(long, global = true)]
    threads: Option<usize>,
    /// Print every case, and the state of the world at each breach.
    #[arg(long, global = true)]
    verbose: bool,
}

#[derive(Subcommand)]
enum Campaign {
    /// Draw a scenario from each seed.
    Seeds {
        /// Which faults to draw.
        mix: Mix,
        /// The largest consortium.
        #[arg(long, default_value_t = 13, value_parser = clap::value_parser!(u8).range(4..))]
        largest: u8,
        /// Make each run four epochs, each with its own faults.
        #[arg(long)]
        handover: bool,
    },
    /// Crash at every write of a small night.
    Writes,
    /// Draw a series with a lying publisher from each seed.
    Series,
    /// Draw standing orders from each seed, with a publisher or without.
    Orders {
        /// Which faults to draw.
        mix: Mix,
    },
}

impl Arguments {
    fn cases(&self) -> Range<u64> {
        let all = || match self.campaign {
            Campaign::Seeds { .. } | Campaign::Series | Campaign::Orders { .. } => {
                self.from.saturating_add(100)
            }
            Campaign::Writes => campaign::crash_at_write(0)
                .map_or(1, |report| 1 + report.writes * campaign::CRASHES_PER_WRITE),
        };
        self.from..self.count.map_or_else(all, |count| self.from.saturating_add(count))
    }

    fn run(&self, case: u64) -> Result<Report, Breach> {
        match self.campaign {
            Campaign::Seeds { mix, largest, handover: true } => {
                epochs::drawn(case, mix, 4..=largest.into())
            }
            Campaign::Seeds { mix, largest, handover: false } => {
                World::new(Scenario::draw(case, mix, 4..=largest.into())).finish()
            }
            Campaign::Writes => campaign::crash_at_write(case),
            Campaign::Series => series::drawn(case, 4..=10),
            Campaign::Orders { mix } => series::under_faults(case, mix, 4..=10),
        }
    }

    fn show(&self, case: u64, result: &Result<Report, Breach>) {
        match (result, self.verbose) {
            (Ok(_), false) => {}
            (Ok(Report { took, after_faults, turns, writes, trace, .. }), true) => println!(
                "case {case}: {took:.1?} of virtual time, {after_faults:.1?} after the last fault, \
                 {turns} turns, {writes} writes, {trace}"
            ),
            (Err(breach), false) => println!("case {case} FAILED {breach}"),
            (Err(breach), true) => println!("case {case} FAILED {breach:?}"),
        }
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let start = Instant::now();
    let cores = || std::thread::available_parallelism().map_or(1, usize::from);
    let summary = campaign::run(
        arguments.cases(),
        arguments.threads.unwrap_or_else(cores).max(1),
        |case| arguments.run(case),
        |case, result| arguments.show(case, result),
    );
    summary.tally.0.iter().for_each(|(what, count)| println!("{count:>12} {what}"));
    let passed = summary.passed;
    let failed = summary.failed.len();
    println!("{passed} passed and {failed} failed in {:.0?}", start.elapsed());
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
