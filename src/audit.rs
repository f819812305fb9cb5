//! Showing and checking the audit log.

use crate::{
    context::{Context, aligned},
    failure::Kind,
    terms::digest,
};
use anyhow::Result;
use clap::{Args, Subcommand};
use tidewater_base::Digest;
use tidewater_node::{api::AuditEntry, verify_audit_log};

/// The arguments of `audit`.
#[derive(Args)]
pub struct Audit {
    /// How many of the newest lines to show
    #[arg(long, value_name = "N", default_value_t = 100)]
    last: usize,
    #[command(subcommand)]
    command: Option<AuditCommand>,
}

#[derive(Subcommand)]
enum AuditCommand {
    /// Check that no line was changed or removed, also in the rotated files. The owner needs no running node
    Verify {
        /// The number of the first entry that the folder should still have
        #[arg(long, value_name = "N", default_value_t = 1)]
        from: u64,
        /// The digest of a line that the log must have, from an earlier check or the node's own log
        #[arg(long, value_name = "DIGEST", value_parser = digest)]
        expect: Option<Digest>,
    },
}

impl Audit {
    /// Prints the lines, oldest first, or checks them.
    pub fn run(self, context: &Context) -> Result<()> {
        if let Some(AuditCommand::Verify { from, expect }) = self.command {
            return verify(context, from, expect);
        }
        let entries = context.ask(|node| node.audit(self.last))?;
        let row = |AuditEntry { time, who, person, from, request, status, detail, .. }| {
            let mut who = who.unwrap_or("(wrong token)".into());
            who.extend(person.map(|person| format!(" ({person})")));
            let from = from.unwrap_or_default();
            vec![time, who, from, request, status.to_string(), detail.unwrap_or_default()]
        };
        context.print(&entries, aligned(&entries.iter().cloned().map(row).collect::<Vec<_>>()))
    }
}

fn verify(context: &Context, from: u64, expected: Option<Digest>) -> Result<()> {
    let found = match context.is_owner() {
        true => verify_audit_log(&context.folder(), from, expected)?,
        false => context.ask(|node| node.verify_audit(from, expected))?,
    };
    if !found.faults.is_empty() {
        let faults = found.faults.join("\n");
        return Err(
            Kind::Unsound.because(format!("the audit log is not as the node wrote it:\n{faults}"))
        );
    }
    let mut text = match found.digest {
        Some(digest) => format!(
            "The entries {from} to {} are as the node wrote them.\nKeep this digest elsewhere, for a later --expect: {digest}",
            found.last_line
        ),
        None => "The log has no signed entry to check.".into(),
    };
    if found.unsigned_lines > 0 {
        text += &format!("\n{} earlier lines have no signature.", found.unsigned_lines);
    }
    context.print(&found, text)
}
