//! The commands that need no node, and what all commands share.
//!
//! The bank's program has them too. Alone they are `tidewater-outsider`, which the Python wheel holds.

pub mod binary;
pub mod book;
mod chain;
pub mod context;
pub mod daily;
pub mod failure;
mod filer;
pub mod holidays;
pub mod job;
mod layout;
mod outsider;
mod own_books;
mod parent;
mod publisher;
mod reader;
pub mod result_folder;
pub mod rosters;
pub mod secrecy;
mod verify;

pub use outsider::fingerprint;

use anyhow::Result;
use clap::{Parser, Subcommand};
use context::Context;
use std::process::ExitCode;

/// The commands that need no node.
#[derive(Subcommand)]
pub enum Command {
    /// File a book without running a node
    #[command(subcommand)]
    Filer(filer::Command),
    /// Fetch results without running a node
    #[command(subcommand)]
    Reader(reader::Command),
    /// Make a publisher, who gives a series its tables without running a node
    #[command(subcommand)]
    Publisher(publisher::Command),
    /// Publish a series' catalogue, register and holidays, and wait until they are in force
    Publish(Box<publisher::Publish>),
    /// Declare once how a job's books are read, and their currency and size
    #[command(subcommand)]
    Layout(layout::Command),
    /// Verify a receipt, a certificate or a fetched result, offline
    Verify(verify::Verify),
}

impl Command {
    /// Runs the command.
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Filer(command) => command.run(context),
            Self::Reader(command) => command.run(context),
            Self::Publisher(command) => command.run(context),
            Self::Publish(args) => args.run(context),
            Self::Layout(command) => command.run(context),
            Self::Verify(args) => args.run(context),
        }
    }
}

/// Begins a program: leaves it to the folder's release if that is another, or else parses the arguments.
pub fn start<Arguments: Parser>() -> Result<Arguments, ExitCode> {
    abort_on_panic();
    let is_json = || std::env::args_os().any(|word| word == "--json");
    binary::choose().map_err(|error| failure::report_as(&error, is_json()))?;
    parent::end_with_it();
    Ok(Arguments::parse())
}

/// A process that has broken an invariant must not go on. Only a damaged file's panic is caught.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if !tidewater_tables::is_decoding() {
            report(panic);
            std::process::abort();
        }
    }));
}
