//! A small night with a dead bank, a lying one and a cheating filer, told for a first-time reader.

use crate::{
    args::{DemoArgs, HostArgs, PATIENCE_S, RunArgs},
    bank_name,
    conductor::Report,
    fault::{Cue, Fault, Kind},
    generate::Generator,
    run::run,
    scenario::{Link, OddFiler, Oddity, Scenario},
    workload::Clearing,
};
use anyhow::{Context, Result};
use std::path::Path;
use tidewater_base::Party;
use tidewater_lies::How;
use tidewater_program::library::Disclosure;

const BANKS: usize = 7;
const CELLS: usize = 800;
const DEAD: Party = 2;
const LIAR: Party = 5;
const FILERS: usize = 3;
/// The filer whose figures are beyond the job's bound.
const CHEAT: &str = "f0001";
/// The bank whose copy of the result is shown.
const READER: Party = 0;

/// Runs the demonstration. The executable must pass `lab node ...` to [`run`](crate::run()).
pub fn demo(args: DemoArgs) -> Result<()> {
    let temporary = tempfile::tempdir().context("cannot make a temporary folder")?;
    let out = args.out.clone().unwrap_or_else(|| temporary.path().to_owned());
    let dead = bank_name(DEAD);
    let liar = bank_name(LIAR);
    println!(
        "{BANKS} banks net their secret exposures in {CELLS} cells. Each runs its own node process, and no"
    );
    println!(
        "node sees another's book. The links are slow and lose packets, {dead} is dead, and {liar} lies."
    );
    println!("{FILERS} smaller firms run no node and file through the banks. {CHEAT} cheats.\n");

    let books = out.join("books");
    let hosts = HostArgs::default();
    let run_args = RunArgs {
        out: out.clone(),
        scenario: None,
        data: None,
        cold: false,
        lean: false,
        timed: false,
        cutoff_after_s: None,
        nights: 1,
        seed: args.seed,
        patience_s: PATIENCE_S,
        keep_logs: false,
        hosts,
    };
    let workload = |seed| {
        Generator::new(BANKS, CELLS, seed, false).with_filers(FILERS).write(&books)?;
        Clearing::open(&books, Disclosure::Groups)
    };
    let report = match run(&run_args, |_| Ok(scenario()), workload) {
        Ok(report) => report.expect("the only host has the report"),
        Err(error) => {
            // The error points to the logs, so they must stay.
            let _ = temporary.keep();
            return Err(error);
        }
    };
    tell(&report, &out.join(bank_name(READER)))?;
    if let Some(out) = args.out {
        println!("The books, each honest bank's results and report.json are in {}.", out.display());
    }
    Ok(())
}

fn scenario() -> Scenario {
    let link = |bank| Link {
        bank,
        delay_ms: 10.0 + 5.0 * bank as f64,
        loss_percent: 1.0,
        ..Link::default()
    };
    let faults = [(DEAD, Kind::Crashed), (LIAR, Kind::Lying { how: How::WrongOpenings })];
    let faults = faults.map(|(bank, kind)| Fault { bank, kind, cue: Cue::default() });
    Scenario {
        banks: (0..BANKS).map(link).collect(),
        faults: faults.into(),
        filers: vec![OddFiler {
            name: CHEAT.to_owned(),
            how: Some(Oddity::OutOfRange),
            ..OddFiler::default()
        }],
        ..Scenario::default()
    }
}

fn tell(report: &Report, results: &Path) -> Result<()> {
    let rows = |table: &str| -> Result<Vec<csv::StringRecord>> {
        Ok(csv::Reader::from_path(results.join(table))?.records().collect::<Result<_, _>>()?)
    };
    println!("\nContributors");
    for (bank, row) in rows("contributors.csv")?.iter().enumerate() {
        let fault = report.faults.iter().find(|fault| fault.planned.bank == bank && fault.fired);
        let note = fault.map_or("", |fault| match fault.detected {
            None => "killed before the session",
            Some(true) => "sent wrong shares, which the others corrected and proved",
            Some(false) => "sent wrong shares, which the others did not need",
        });
        println!("{}", format!("  {}  {:8} {note}", &row[0], &row[1]).trim_end());
    }

    println!("\nFilers");
    for row in rows("filers.csv")? {
        let note = if &row[0] == CHEAT {
            "filed figures beyond the bound, and its proof failed"
        } else {
            ""
        };
        println!("{}", format!("  {}  {}  {note}", &row[0], &row[1]).trim_end());
    }

    println!("\nAlerts\n  group  {:>20}  over limit  concentrated", "net");
    for row in rows("groups.csv")? {
        let [over, concentrated] =
            [&row[1], &row[2]].map(|flag| if flag == "1" { "ALERT" } else { "-" });
        println!("  {}  {:>20}  {over:10}  {concentrated}", &row[0], &row[3]);
    }
    let cells = rows("cells.csv")?;
    let breached: Vec<_> =
        cells.iter().filter(|row| &row[1] == "1").map(|row| row[0].to_owned()).collect();
    println!(
        "  {} of {} cells are over their limit: {}",
        breached.len(),
        cells.len(),
        crate::brief(&breached)
    );

    let night = report.nights.last().expect("a good run has a night");
    let nodes = night.nodes_checked;
    let total_s = night.figures.total_s;
    let after_s = night.figures.after_cutoff_s;
    println!(
        "\nCheck against cleartext\n  Exact: all {nodes} honest nodes hold the same certified result as plain arithmetic gives."
    );
    println!("  The night took {total_s:.1} s, {after_s:.1} s of it after the cut-off.");
    Ok(())
}
