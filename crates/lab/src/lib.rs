//! The lab: whole consortia of real node processes, under injected delay, loss and faults.
//!
//! Each bank has a node process (`child`) and, in the lab's own process, a client and a keeper
//! (`bank`). They post facts on a `board`, from which one `conductor` leads the run through its
//! barriers and checks every result against cleartext. With several hosts, the `rendezvous` copies
//! the board between them, and nothing else changes.
//!
//! The client is a [`driver`], and the keeper deals each [`fault`] through a [`Rig`]. The history
//! checker records its runs with the same three.

mod args;
mod bank;
mod board;
mod child;
mod cleartext;
mod conductor;
mod demo;
pub mod driver;
pub mod fault;
mod filers;
mod fit;
mod frontage;
mod generate;
mod listeners;
mod profile;
mod rendezvous;
mod rig;
mod run;
mod scenario;
mod site;
mod timed;
mod usage;
mod workload;

pub use args::{CircuitArgs, Command, DemoArgs, GenerateArgs, NightArgs, NodeArgs, ProgramArgs};
pub use demo::demo;
pub use frontage::Frontage;
pub use rig::Rig;
pub use scenario::Path;
pub use usage::Usage;

use anyhow::Result;
use args::RunArgs;
use generate::Generator;
use scenario::Scenario;
use tidewater_tables::{bank_name, bank_names};
use workload::{Circuit, Clearing, Custom, Workload};

/// Runs a lab command. The executable must pass `lab node ...` back to this function.
pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Generate(args) => generate(&args),
        Command::Night(args) => run_and_summarise(&args.run, |seed| {
            let clearing = match (&args.dir, args.banks.zip(args.generate)) {
                (_, Some((banks, cells))) => {
                    let generator = Generator::new(banks, cells, seed, false)
                        .register_shaped(args.register_shaped)?
                        .held(args.held)?
                        .with_filers(args.filers)
                        .with_rush(args.rush)
                        .with_limits_times(args.limits_times);
                    Clearing::generated(generator, args.disclose)?
                }
                (Some(dir), None) => Clearing::open(dir, args.disclose)?,
                (None, None) => unreachable!("the command line requires one of them"),
            };
            let clearing = clearing.with_floor(args.concentrated_above)?;
            clearing.read_by(args.reader)?.kept_for(&args.query, args.run.nights.into())
        }),
        Command::Circuit(args) => run_and_summarise(&args.run, |seed| Circuit::new(&args, seed)),
        Command::Program(args) => {
            let [dir, out] = [&args.dir, &args.run.out].map(|folder| folder.canonicalize().ok());
            anyhow::ensure!(
                dir.is_none() || dir != out,
                "--out must not be the folder of the inputs"
            );
            run_and_summarise(&args.run, |_| Custom::open(&args.program, &args.dir))
        }
        Command::Node(args) => child::run(args),
    }
}

fn generate(args: &GenerateArgs) -> Result<()> {
    let GenerateArgs { dir, banks, cells, .. } = args;
    let seed = args::seed_or_fresh(args.seed);
    let stray = dir.join(format!("{}.csv", bank_name(*banks)));
    anyhow::ensure!(
        !stray.exists(),
        "{} would join the night as one more bank; use an empty folder",
        stray.display()
    );
    Generator::new(*banks, *cells, seed, args.sparse)
        .register_shaped(args.register_shaped)?
        .held(args.held)?
        .with_filers(args.filers)
        .write(dir)?;
    let books = banks + args.filers;
    println!("Wrote {cells} cells and {books} books to {}, from seed {seed}.", dir.display());
    Ok(())
}

fn run_and_summarise<W: Workload>(
    args: &RunArgs,
    workload: impl FnOnce(u64) -> Result<W>,
) -> Result<()> {
    let scenario = |extent: &_| {
        args.scenario.as_ref().map_or(Ok(Scenario::default()), |name| Scenario::load(name, extent))
    };
    match run::run(args, scenario, workload)? {
        Some(report) => println!("{report}"),
        None => println!("exact; host 0 has the report"),
    }
    Ok(())
}

/// The first few of some names, and how many more there are.
fn brief(names: &[String]) -> String {
    const SHOWN: usize = 5;
    match names.len() {
        0 => "none".to_owned(),
        1..=SHOWN => names.join(", "),
        len => format!("{} and {} more", names[..SHOWN].join(", "), len - SHOWN),
    }
}
