//! Records what banks' clients send and receive while faults strike, and checks the record.
//!
//! A `plan` fixes the `calendar` of nights, the `books` and the `faults` from one seed. `record` runs a node and
//! a client for each bank, and appends every `event` to that bank's history. `check` reads only the
//! plan, the histories and the logs. It shares no arithmetic, hashing or signature code with the nodes.
//!
//! # Using it
//!
//! ```text
//! tidewater lab history new run --banks 7 --nights 6 --cells 200 --seed 1 --faults kills,pauses,outages,disks,lies
//! tidewater lab history record run
//! tidewater lab history check run
//! ```
//!
//! `new` makes all banks' keys in one folder, so its consortium is only for tests. Its `--help`
//! lists the faults, and the options that make nights timed, late, extended, cancelled, parked, held or
//! abandoned, admit or remove a member, restore whole folders, or add filers and the WAN.
//!
//! `record` runs each bank's node under those faults, and a client that uses only that node's HTTP
//! API. Each night the client approves the job, sends drafts and a final book, calls the cut-off
//! and fetches the result. On each disk and under each roster it runs old jobs again, tries ended
//! tokens and used names, runs `recover`, and asks again for its receipts, proofs, positions and
//! results. Each book holds one cent in a cell of its own, whose limit is zero, so the result shows
//! which book counted. Filers correct and repeat their books likewise. Five nights in seven run the
//! clearing job, warm and cold in turn. The others run a program with a private output.
//!
//! `--registers` nights are cold, on a credit register's catalogue with a floor, so they have screens. With
//! `--groups 80000` their books travel in pieces. Filers encrypt among 16 banks or more, given 5,000 cells. `--keys`
//! nights match secret keys, and each bank then asks for its rows with each of its books. With `--tunnels` every second
//! bank has no UDP, and a gateway restarts whenever its node is killed or cut off. With `--policy` the same banks need
//! two persons, of whom one tries to act alone, and bank 1 refuses the `--forbidden` nights.
//!
//! With `--readers`, two readers fetch and verify each clearing night through each member alone, one
//! of them only when all nights are over, and filers fetch their reports. `--queries` keeps nights,
//! reads them and forgets them. `--series` adds nights that standing orders run by the clock, on the
//! catalogues, registers and holidays of a publisher that also contradicts itself and oversteps. Schedulers
//! file for those with `night` and `filer submit`, and repeat them only after exit 3 or 5. Each is kept
//! for four minutes, and a second series adds up the last two. Record such a plan at once.
//!
//! The client syncs what it sent and received to `run/records/bank-NNN.jsonl`, so a `record` that
//! is killed resumes from there. `--records DIR` keeps those on another disk: copy them back before
//! `check`.
//!
//! - Cross a staged upgrade: Give `new` `--staged NIGHT`. Install the lab's binary as `7/tidewater`
//!   and as `8/tidewater`, which passes for the next release, and plan and record with the first. To
//!   cross from the last release, install its lab as `6/tidewater`, and plan with that one. Then add this
//!   release's options to `plan.json`, for nights after the switch, and record with `7/tidewater`.
//! - Use several hosts: Give `new` their names with `--hosts`, copy its folder to each, and run
//!   `record --host-index I` there. Gather the records in one folder to check them.
//! - Cut a host's power: Hosts need no link but the nodes' own. `--hold NIGHT` keeps a night from
//!   its cut-off until then. `journal/fault-checks.md` has such runs.
//!
//! # What no recorded run has
//!
//! - No session waits for a timed change of roster. No bank both loses a disk
//!   and changes its key. A removal goes with no series, query or staged upgrade. No clock is wrong.
//! - No recording resumes once a bank has left, since its restarted node serves no token.
//! - No token expires, no policy changes, and none meets a restore of the whole folder.
//! - A series has no floor, screen or secret key, and no query reads a register's night.
//! - A summary says that a night has screens, long books or encrypted ones. No client can see that they ran.
//! - No book breaks its layout, and no client uses TLS.
//! - The publisher asks no liar, and no holiday in force falls within a run.
//! - The checker works out the tables of a query or a series' night, but not the digests of its terms
//!   and outcome.
//! - A staged release's test run meets no delay, loss or lie.
//! - No whole folder is restored across an upgrade, and no bank's records are at their cap.
//! - Only the first approval and order run again, and no vote on a cut-off or a roster. A proof is
//!   read with the product's own code.
//! - No recorded filer cheats, corrects twice, or repeats its book through a liar.
//! - A lost receipt of an earlier roster must come back only if the bank's disk lasted from the
//!   receipt to the result.
//! - Only a parked night beside `away` waits its full five minutes.
//! - The checks of cut-offs trust the hosts' clocks to within 250 ms. They allow any timed seal
//!   a second early, since no client sees whether the ledger has a book pending. The simulator does.

mod books;
mod calendar;
mod check;
mod command;
mod event;
mod faults;
mod plan;
mod record;
mod series;

use anyhow::{Result, ensure};
use clap::Subcommand;
use std::path::PathBuf;
use tidewater_lab::driver::night_name;

/// A step of a recorded run.
#[derive(Debug, Subcommand)]
pub enum Command {
    /// Found a consortium, and draw its nights and faults from a seed
    New(Box<plan::NewArgs>),
    /// Run the banks' nodes and clients, and record all that they exchange; run it again to resume
    Record(record::RecordArgs),
    /// Check the records against each promise
    Check {
        /// The folder with plan.json and records/
        dir: PathBuf,
    },
}

/// Runs a step. The executable must pass `lab node ...` to the lab.
pub fn run(command: Command) -> Result<()> {
    match command {
        Command::New(args) => plan::found(*args),
        Command::Record(args) => record::run(&args),
        Command::Check { dir } => {
            let report = check::check(&dir)?;
            print!("{report}");
            ensure!(report.is_clean(), "the records show a broken promise");
            Ok(())
        }
    }
}

fn bank_name(bank: usize) -> String {
    format!("bank-{bank:03}")
}

fn filer_name(filer: usize) -> String {
    format!("filer-{filer:03}")
}
