//! Whether this host has room for its part of a run. Each node would approve the night, as it takes the
//! whole machine for its own.

use crate::{args::RunArgs, filers, run::Run, site::Site};
use anyhow::{Result, ensure};
use tidewater_program::{HealthyUse, LotSizes, Plan};

/// What a node is likely to take in a healthy run of this plan.
pub(crate) fn estimate(plan: &Plan, cold: bool, lean: bool) -> HealthyUse {
    plan.healthy_use(if lean { LotSizes::LEAN } else { LotSizes::USUAL }, cold)
}

/// Refuses a run whose nodes and filers are estimated to need more memory or disk than there is.
pub(crate) fn check(run: &Run, args: &RunArgs, site: &Site) -> Result<()> {
    let plan = run.workload.plan();
    let mut each = run.estimate;
    // The shares of members that fail are dispersed, which may double the books.
    if !run.scenario.faults.is_empty() {
        each.disk += plan.books_bytes();
    }
    let nodes = site.places.len();
    let filers = filers::room(run);
    let dealing = filers::dealing_memory(run);
    let beside_nodes = if args.data.is_none() { filers } else { 0 };
    let free = rustix::fs::statvfs(&site.data).ok().map(|fs| fs.f_bavail * fs.f_frsize);
    for (what, each, of_filers, has) in [
        ("memory", each.memory, filers + dealing, tidewater_node::shared_memory()),
        ("free disk", each.disk, beside_nodes, free),
    ] {
        let needs = nodes as u64 * each + of_filers;
        let has = has.unwrap_or(u64::MAX);
        ensure!(
            needs <= has,
            "this run does not fit this machine: its {nodes} nodes need an estimated {} MiB of \
             {what}, and there are {}; use fewer banks or a smaller job, {}or more machines with --hosts",
            needs.div_ceil(1 << 20),
            has >> 20,
            if run.lean { "" } else { "--lean, " }
        );
    }
    Ok(())
}
