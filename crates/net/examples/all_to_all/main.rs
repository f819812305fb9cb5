//! Measures the transport with every node in one process, on an imitated wide-area network.
//!
//! `cargo run --release -p tidewater-net --example all_to_all -- WORKLOAD [setting=value]...`
//!
//! The workloads are the functions of [`workloads`], and the settings are in [`DEFAULTS`].

mod cluster;
mod workloads;

use cluster::Cluster;
use std::{collections::BTreeMap, env, process::ExitCode};

#[global_allocator]
static ALLOCATOR: tidewater_memory::Allocator = tidewater_memory::Allocator;

/// Each setting, its default and its meaning.
const DEFAULTS: [(&str, f64, &str); 20] = [
    ("n", 16.0, "members"),
    ("dead", 0.0, "members that never start"),
    ("near", 50.0, "the first sender's one-way delay in ms"),
    ("far", 400.0, "the last sender's one-way delay in ms"),
    ("jitter", 0.0, "ms"),
    ("packet_jitter", 0.0, "ms, drawn for each packet"),
    ("loss", 1.0, "percent"),
    ("mbit", 1000.0, "each node's real rate"),
    ("down", 0.0, "the first node's downlink in Mbit/s, if it is limited"),
    ("queue", 50.0, "the ms that a bottleneck's queue holds"),
    ("budget", 1000.0, "the rate that each node believes it has"),
    ("mtu", 1500.0, "bytes, or 0 to discover it"),
    ("seconds", 10.0, "how long to go on, except for bulk"),
    ("kb", 600.0, "a large message in prompt and pause"),
    ("large", 36.0, "large messages that a node sends in each round of prompt"),
    ("skip", 0.0, "messages that a round of prompt does not wait for"),
    ("mb", 8.0, "what each peer gets in bulk and book"),
    ("thin", 20.0, "the Mbit/s to which the first node's uplink narrows in book"),
    ("further", 1000.0, "the ms that are then added to its delay"),
    ("notice", 4.0, "the seconds from then until it sends"),
];

type Settings = BTreeMap<&'static str, f64>;
type Workload = fn(&Cluster, &Settings) -> usize;

fn parse(arguments: &[String]) -> Option<(Workload, Settings)> {
    let workload = match arguments.first()?.as_str() {
        "idle" => workloads::idle,
        "log" => workloads::log,
        "prompt" => workloads::prompt,
        "bulk" => workloads::bulk,
        "pause" => workloads::pause,
        "share" => workloads::share,
        "book" => workloads::book,
        "gather" => workloads::gather,
        _ => return None,
    };
    let mut settings: Settings = DEFAULTS.iter().map(|&(name, value, _)| (name, value)).collect();
    for argument in &arguments[1..] {
        let (name, value) = argument.split_once('=')?;
        *settings.get_mut(name)? = value.parse().ok()?;
    }
    Some((workload, settings))
}

fn main() -> ExitCode {
    let Some((workload, settings)) = parse(&env::args().skip(1).collect::<Vec<_>>()) else {
        eprintln!(
            "usage: all_to_all idle|log|prompt|bulk|pause|share|gather|book [setting=value]..."
        );
        DEFAULTS.iter().for_each(|(name, value, meaning)| eprintln!("  {name}={value}: {meaning}"));
        return ExitCode::FAILURE;
    };
    let cluster = Cluster::start(&settings);
    cluster.measure(|| workload(&cluster, &settings));
    ExitCode::SUCCESS
}
