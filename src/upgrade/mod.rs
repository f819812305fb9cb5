//! Staging and approving the next release.

mod child;
mod status;

pub use status::describe;

use crate::{
    approve::moment,
    binary,
    context::{Context, Numbered, Patience, utc},
    failure::Kind,
    roster::{Withdrawal, refuse_leaver},
};
use anyhow::Result;
use clap::{Args, Subcommand};
use serde_json::json;
use std::{env, path::PathBuf, thread, time::Instant};
use tidewater_folder::release;
use tidewater_node::{
    Client,
    api::{Readiness, UpgradeRequest, UpgradeState},
};
use tidewater_protocol::release_number;

/// The arguments of `upgrade`.
#[derive(Args)]
pub struct Upgrade {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Check an installed release, and let this node switch to it
    Stage {
        /// The release's number
        release: u32,
        #[command(flatten)]
        patience: Patience,
    },
    /// End the staging
    Unstage(Patience),
    /// Show who has staged and approved the next release
    Status,
    /// Vote for a time to test the staged release, and to switch to it if enough members pass
    Approve(ApproveRelease),
    /// Take that vote back
    Withdraw(Withdrawal),
    /// Wait until this node serves a release, or a mere test of it has passed
    Wait {
        /// The release's number
        release: u32,
        #[command(flatten)]
        patience: Patience,
    },
    /// Check this binary against a folder, and change nothing. A node runs this when it stages
    Probe {
        /// Also convert the ledger's lasting state, which standard input has
        #[arg(long)]
        state_on_stdin: bool,
    },
    /// Make a test run. A node runs this at the approved time
    #[command(hide = true)]
    TestRun {
        /// The folder to make and work in
        #[arg(long, value_name = "DIR")]
        scratch: PathBuf,
    },
}

#[derive(Args)]
struct ApproveRelease {
    /// The release's number
    release: u32,
    /// When, such as 2030-03-02T10:00Z. Later nights wait for it
    #[arg(long, value_name = "TIME", value_parser = moment)]
    at: u64,
    /// How many members must pass: at least a quorum [default: all but a third of those that may fail]
    #[arg(long, value_name = "MEMBERS")]
    need: Option<usize>,
    /// Make the test run, and go on with the old release
    #[arg(long)]
    test_only: bool,
    /// Take a time that is near a cut-off of one of this bank's series
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    numbered: Numbered,
}

impl Upgrade {
    /// Runs the command.
    pub fn run(self, context: &Context) -> Result<()> {
        match self.command {
            Command::Stage { release, patience } => {
                let staged = context.decide(&patience, |node| node.stage(release))?;
                if let Some(said) =
                    context.ask(|node| node.status()).ok().and_then(|it| it.upgrade.check_said)
                {
                    eprintln!("warning: {said}");
                }
                let how = if release == release_number() { "in service" } else { "staged" };
                context.print(&staged, format!("Release {release} ({}) is {how}.", staged.version))
            }
            Command::Unstage(patience) => {
                context.decide(&patience, |node| node.unstage())?;
                context.print(&json!({ "staged": null }), "No release is staged.")
            }
            Command::Status => status::show(context),
            Command::Approve(args) => args.run(context),
            Command::Withdraw(withdrawal) => {
                let release = withdrawal.send(context, Client::withdraw_upgrade)?.upgrade.release;
                context.print(&json!({ "release": release }), "This bank approves no upgrade.")
            }
            Command::Wait { release, patience } => wait(context, release, &patience),
            Command::Probe { state_on_stdin } => child::probe(context, state_on_stdin),
            Command::TestRun { scratch } => child::test_run(context, &scratch),
        }
    }
}

impl ApproveRelease {
    fn run(self, context: &Context) -> Result<()> {
        let Self { release, at, need, test_only, force, numbered } = self;
        let request = UpgradeRequest { release, at_unix_s: at, need, test_only, force };
        let approved = numbered.decide(context, |node| node.approve_upgrade(&request))?;
        let what = if test_only { "a test run of release" } else { "release" };
        let text = format!(
            "Approved {what} {release} ({}) for {}. `tidewater upgrade withdraw` takes that back.",
            approved.version,
            utc(at)
        );
        context.print(&approved, text)
    }
}

fn wait(context: &Context, release: u32, patience: &Patience) -> Result<()> {
    let (start, folder) = (Instant::now(), context.folder());
    let status = context.wait(patience, &format!("release {release}"), |node, pause| {
        if let Some(later) = release::of(folder.path()).filter(|it| *it > release_number()) {
            return Err(binary::run(later, patience.since(start).put_into(env::args_os().skip(1))));
        }
        let status = node.status()?;
        // A bank that has left has no part in the choice, but may follow it.
        if status.has_left() && status.upgrade.release >= release {
            return Ok(Some(status));
        } else if status.readiness != Readiness::Outdated {
            refuse_leaver(&status)?;
        }
        let upgrade = &status.upgrade;
        let is_next = upgrade.next.is_some_and(|next| next.release == release);
        let state = upgrade.approval.as_ref().filter(|_| is_next).map(|approval| approval.state);
        // A node that has just started may still be checking what it has staged.
        let may_follow = upgrade.staged_here || upgrade.is_checking;
        let is_over = match (status.readiness, state) {
            (Readiness::Outdated, _) if !may_follow => true,
            // Its ledger may be behind.
            (readiness, _) if readiness < Readiness::Active => false,
            _ if upgrade.release >= release => return Ok(Some(status)),
            (_, None | Some(UpgradeState::Pending)) if !(upgrade.is_checking || is_next && may_follow) => {
                let cause = format!("this bank has not staged release {release}; run `tidewater upgrade stage {release}`");
                return Err(Kind::Refused.because(format!("{cause}\n{}", describe(&status).join("\n"))));
            }
            (_, Some(UpgradeState::Passed)) => return Ok(Some(status)),
            (_, state) => matches!(state, Some(UpgradeState::Failed | UpgradeState::Lapsed)),
        };
        if is_over {
            return Err(Kind::Refused.because(describe(&status).join("\n")));
        }
        thread::sleep(pause / 4);
        Ok(None)
    })?;
    context.print(&status.upgrade, describe(&status).join("\n"))
}
