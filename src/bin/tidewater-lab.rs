//! `tidewater` with the lab built in: whole consortia on one machine, injected faults, and liars.

use anyhow::Result;
use clap::Subcommand;
use std::process::ExitCode;

#[derive(Subcommand)]
enum Command {
    /// Run a small consortium through one night on this machine
    Demo(tidewater_lab::DemoArgs),
    /// Try your own programs
    #[command(subcommand)]
    Program(Program),
    /// Run whole consortia under injected delay, loss and faults
    #[command(subcommand)]
    Lab(Lab),
}

#[derive(Subcommand)]
enum Program {
    /// Run a program in the lab with one node process per bank, and check every result
    Run(tidewater_lab::ProgramArgs),
}

#[derive(Subcommand)]
enum Lab {
    #[command(flatten)]
    Run(Box<tidewater_lab::Command>),
    /// Record what banks' clients send and receive under faults, and check each promise
    #[command(subcommand)]
    History(tidewater_history::Command),
}

fn main() -> ExitCode {
    if let Some(release) = folders_number().filter(|it| *it > tidewater_protocol::RELEASE) {
        tidewater_protocol::pose_as_release(release);
    }
    tidewater::main(|_| tidewater::lab::parse_and_run(run))
}

/// Installed as `N/tidewater`, this binary passes for release N, so that an upgrade can be rehearsed.
fn folders_number() -> Option<u32> {
    let own = std::env::current_exe().ok().filter(|own| own.ends_with("tidewater"))?;
    own.parent()?.file_name()?.to_str()?.parse().ok()
}

fn run(command: Command) -> Result<()> {
    match command {
        Command::Demo(args) => tidewater_lab::demo(args),
        Command::Program(Program::Run(args)) => {
            tidewater_lab::run(tidewater_lab::Command::Program(args))
        }
        Command::Lab(Lab::Run(command)) => tidewater_lab::run(*command),
        Command::Lab(Lab::History(command)) => tidewater_history::run(command),
    }
}
