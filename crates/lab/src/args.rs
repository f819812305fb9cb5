//! The lab's command line.

use clap::{Args, Subcommand};
use std::{path::PathBuf, time::Duration};
use tidewater_base::{MAX_PARTIES, MIN_PARTIES, fresh_entropy};
use tidewater_program::{
    library::{Disclosure, Floor},
    limits::MAX_SEATS,
};

/// A lab command.
#[derive(Debug, Subcommand)]
pub enum Command {
    /// Write a catalogue and one made-up book per bank
    Generate(GenerateArgs),
    /// Run the clearing job with one node process per bank, and check every result
    Night(NightArgs),
    /// Run the yardstick circuit with one node process per bank, and check every result
    Circuit(CircuitArgs),
    /// Run your own program with one node process per bank, and check every result
    Program(ProgramArgs),
    /// One bank's node, as the lab starts it
    #[command(hide = true)]
    Node(NodeArgs),
}

/// The arguments of `demo`.
#[derive(Debug, Args)]
pub struct DemoArgs {
    /// Seed of the made-up books [default: a fresh one]
    #[arg(long)]
    pub(crate) seed: Option<u64>,
    /// Keep the books and every bank's results in this folder
    #[arg(long, value_name = "DIR")]
    pub(crate) out: Option<PathBuf>,
}

/// The arguments of `lab generate`.
#[derive(Debug, Args)]
pub struct GenerateArgs {
    /// The folder to write
    pub(crate) dir: PathBuf,
    /// Number of banks
    #[arg(long, value_parser = banks)]
    pub(crate) banks: usize,
    /// Number of cells
    #[arg(long, value_parser = cells)]
    pub(crate) cells: usize,
    /// Also make this many filers' books
    #[arg(long, value_name = "F", default_value_t = 0, value_parser = filers)]
    pub(crate) filers: usize,
    /// Seed of the data [default: a fresh one]
    #[arg(long)]
    pub(crate) seed: Option<u64>,
    /// Let each bank hold only some of the cells
    #[arg(long)]
    pub(crate) sparse: bool,
    /// Shape the books like a credit register of this many groups: half are unheld, and most others have one to three holders
    #[arg(long, value_name = "G", value_parser = cells, conflicts_with = "sparse")]
    pub(crate) register_shaped: Option<usize>,
    /// Let each bank hold this many cells, and about one cell in 1,000 be in breach
    #[arg(long, value_name = "K", value_parser = cells, conflicts_with_all = ["sparse", "register_shaped"])]
    pub(crate) held: Option<usize>,
}

/// The arguments of `lab night`.
#[derive(Debug, Args)]
pub struct NightArgs {
    /// A folder with catalogue.csv, bank-000.csv, ... and optionally drafts/bank-NNN.csv and filers/NAME.csv
    #[arg(required_unless_present = "generate", conflicts_with = "generate")]
    pub(crate) dir: Option<PathBuf>,
    /// Instead of a folder, make dense books of this many cells in memory, as `lab generate` would
    #[arg(long, value_name = "CELLS", value_parser = cells, requires = "banks")]
    pub(crate) generate: Option<usize>,
    /// Number of banks, with --generate
    #[arg(long, value_parser = banks, conflicts_with = "dir")]
    pub(crate) banks: Option<usize>,
    /// Shape the books like a credit register of this many groups, with --generate
    #[arg(long, value_name = "G", value_parser = cells, conflicts_with = "dir")]
    pub(crate) register_shaped: Option<usize>,
    /// Let each bank hold this many cells, and about one cell in 1,000 be in breach, with --generate
    #[arg(long, value_name = "K", value_parser = cells, conflicts_with_all = ["dir", "register_shaped"])]
    pub(crate) held: Option<usize>,
    /// Number of filers, with --generate
    #[arg(long, value_name = "F", default_value_t = 0, value_parser = filers, conflicts_with = "dir")]
    pub(crate) filers: usize,
    /// Let the filers come over this time, seven times as fast at its end, with sparse books, thin links and a few corrections
    #[arg(long, value_name = "SECONDS", value_parser = seconds, requires_all = ["generate", "filers"], conflicts_with = "dir")]
    pub(crate) rush: Option<Duration>,
    /// Make every limit this many times as large, with --generate
    #[arg(long, value_name = "K", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1000), conflicts_with = "dir")]
    pub(crate) limits_times: u32,
    /// What the result reveals: alerts, groups or cells
    #[arg(long, value_name = "LEVEL", default_value = "groups", value_parser = disclosure)]
    pub(crate) disclose: Disclosure,
    /// Give `concentrated` only for a group in which some position is above this amount, or which t+3 banks hold [default: none]
    #[arg(long, value_name = "AMOUNT")]
    pub(crate) concentrated_above: Option<Floor>,
    /// Add a reader of the exact nets
    #[arg(long)]
    pub(crate) reader: bool,
    #[command(flatten)]
    pub(crate) query: QueryArgs,
    #[command(flatten)]
    pub(crate) run: RunArgs,
}

/// What the nights keep, and what then reads it.
#[derive(Debug, Args)]
pub(crate) struct QueryArgs {
    /// Keep each night's nets and positions
    #[arg(long)]
    pub keep: bool,
    /// Keep them, and then time this program on the last night, or on all if it has the axis night
    #[arg(long, value_name = "PROGRAM")]
    pub query: Option<PathBuf>,
    /// A table of that program; may be repeated [default: the catalogue, if it takes limits]
    #[arg(long = "table", value_name = "FILE", requires = "query", conflicts_with = "stress")]
    pub tables: Vec<PathBuf>,
    /// The same for the example stress, with so many made-up scenarios
    #[arg(long, value_name = "N", conflicts_with = "query", value_parser = clap::value_parser!(u16).range(1..=1000))]
    pub stress: Option<u16>,
}

/// The arguments of `lab circuit`.
#[derive(Debug, Args)]
pub struct CircuitArgs {
    /// Number of banks
    #[arg(long, value_parser = banks)]
    pub(crate) banks: usize,
    /// Number of multiplications
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    pub(crate) multiplications: u64,
    /// Number of layers, each of which depends on the one before
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub(crate) layers: u32,
    #[command(flatten)]
    pub(crate) run: RunArgs,
}

/// The arguments of `lab program`.
#[derive(Debug, Args)]
pub struct ProgramArgs {
    /// The program's source
    pub(crate) program: PathBuf,
    /// A folder with the public tables (*.csv) and each bank's input (bank-NNN.csv or bank-NNN/*.csv)
    pub(crate) dir: PathBuf,
    #[command(flatten)]
    pub(crate) run: RunArgs,
}

/// The arguments of the lab's own node process.
#[derive(Debug, Args)]
pub struct NodeArgs {
    /// The bank's folder
    pub(crate) home: PathBuf,
}

/// What every run takes.
#[derive(Clone, Debug, Args)]
pub(crate) struct RunArgs {
    /// The folder for report.json and each honest bank's results
    #[arg(long)]
    pub out: PathBuf,
    /// A scenario file, or wan, wan-100, wan-faulty, wan-thin, wan-crisis, wan-crashed, wan-killed, wan-restart, wan-liars, wan-pauses or wan-chaos
    #[arg(long, value_name = "FILE")]
    pub scenario: Option<String>,
    /// Put the nodes' folders in this one, and keep them [default: a temporary folder]
    #[arg(long, value_name = "DIR")]
    pub data: Option<PathBuf>,
    /// Do not wait for the stock: make it a bounded window ahead of evaluation
    // `SessionRequest::cold` has the figures, and `journal/cold-sessions.md` the decision.
    #[arg(long)]
    pub cold: bool,
    /// Let the nodes take as little memory and disk as they can, so that more fit one machine. Their stock comes more slowly
    // Among ten banks it cut a node's memory from 864 to 435 MB, and its disk from 508 to 270. It is off because the
    // stock took 53 s for 36, and because real nodes never run so. Turn it on only if a run does not fit the machine.
    // See `journal/lean-nodes.md`.
    #[arg(long)]
    pub lean: bool,
    /// Give each night a timed cut-off, a few seconds after all have filed. A named scenario's faults then strike in the last night
    #[arg(long)]
    pub timed: bool,
    /// Let the cut-off come this long after the approval at the latest, and go on without the banks that have no receipt
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    pub cutoff_after_s: Option<Duration>,
    /// Run this many sessions in a row on one consortium
    #[arg(long, value_name = "K", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    pub nights: u16,
    /// Seed of made-up inputs and random faults [default: a fresh one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Give up when nothing has moved for this long, on top of the scenario's longest downtime
    #[arg(long, value_name = "SECONDS", default_value_t = PATIENCE_S, value_parser = clap::value_parser!(u32).range(1..))]
    pub patience_s: u32,
    /// Keep the nodes' logs in OUT/logs also after a good run
    #[arg(long)]
    pub keep_logs: bool,
    #[command(flatten)]
    pub hosts: HostArgs,
}

/// The default of `--patience-s`.
pub(crate) const PATIENCE_S: u32 = 180;

/// Where a run is spread.
#[derive(Clone, Debug, Default, Args)]
#[command(next_help_heading = "Several hosts")]
pub(crate) struct HostArgs {
    /// The hosts' names, in order. Start the same command on each; bank B runs on host B mod their number
    #[arg(long, value_name = "H0,H1,...", value_delimiter = ',', requires_all = ["host_index", "port"])]
    pub hosts: Vec<String>,
    /// This host's place in --hosts, from 0
    #[arg(long, value_name = "I", requires = "hosts")]
    pub host_index: Option<usize>,
    /// The hosts meet on this TCP port of the first one, and bank B uses UDP port PORT+1+B
    #[arg(long, requires = "hosts", value_parser = clap::value_parser!(u16).range(1..65000))]
    pub port: Option<u16>,
}

/// The given seed, or a fresh one that is short enough to type.
pub(crate) fn seed_or_fresh(seed: Option<u64>) -> u64 {
    seed.unwrap_or_else(|| {
        fresh_entropy()[..4].iter().fold(0, |seed, byte| seed << 8 | u64::from(*byte))
    })
}

fn banks(text: &str) -> Result<usize, String> {
    within(text, MIN_PARTIES, MAX_PARTIES)
}

fn filers(text: &str) -> Result<usize, String> {
    within(text, 0, MAX_SEATS)
}

fn cells(text: &str) -> Result<usize, String> {
    within(text, 1, tidewater_tables::MAX_ENTRIES)
}

fn seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..=86_400.0).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("give a number from 0 to 86400")
}

fn within(text: &str, least: usize, most: usize) -> Result<usize, String> {
    let number = text.parse().ok().filter(|number| (least..=most).contains(number));
    number.ok_or_else(|| format!("give a whole number from {least} to {most}"))
}

fn disclosure(text: &str) -> Result<Disclosure, String> {
    text.parse().map_err(|_| "give alerts, groups or cells".to_owned())
}
