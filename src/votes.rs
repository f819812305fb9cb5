//! The votes that close, extend or end a session.

use crate::{
    approve::moment,
    context::{Context, utc},
};
use anyhow::Result;
use clap::Args;
use serde_json::json;

/// The argument of `cutoff` and `cancel`.
#[derive(Args)]
pub struct NamedSession {
    /// The session's name
    session: String,
}

impl NamedSession {
    /// Gives this bank's word that the cut-off has come.
    pub fn cut_off(self, context: &Context) -> Result<()> {
        context.ask(|node| node.cut_off(&self.session))?;
        self.print(context, "cut off")
    }

    /// Gives this bank's vote to cancel.
    pub fn cancel(self, context: &Context) -> Result<()> {
        context.ask(|node| node.cancel(&self.session))?;
        self.print(context, "cancel")
    }

    fn print(&self, context: &Context, vote: &str) -> Result<()> {
        let text = format!("Voted to {vote} {}. It takes a quorum of such votes.", self.session);
        context.print(&json!({ "session": self.session, "vote": vote }), text)
    }
}

/// The arguments of `extend`.
#[derive(Args)]
pub struct Extend {
    /// The session's name
    session: String,
    /// The new cut-off, such as 2030-01-31T23:00Z
    #[arg(long, value_name = "TIME", value_parser = moment)]
    to: u64,
}

impl Extend {
    /// Gives this bank's vote for a later cut-off.
    pub fn run(self, context: &Context) -> Result<()> {
        let Self { session, to } = self;
        context.ask(|node| node.extend(&session, to))?;
        let text = format!(
            "Voted to extend {session} to {}. It takes a quorum of such votes before the seal; \
             `tidewater status` shows the cut-off in force.",
            utc(to)
        );
        context.print(&json!({ "session": session, "vote": "extend", "cutoff_unix_s": to }), text)
    }
}

/// The arguments of `abandon`.
#[derive(Args)]
pub struct Abandon {
    #[command(flatten)]
    named: NamedSession,
    /// Withdraw this bank's vote, and go on with the session
    #[arg(long)]
    withdraw: bool,
}

impl Abandon {
    /// Gives or withdraws this bank's vote to abandon.
    pub fn run(self, context: &Context) -> Result<()> {
        let session = &self.named.session;
        context.ask(|node| node.abandon(session, self.withdraw))?;
        if !self.withdraw {
            return self.named.print(context, "abandon");
        }
        let text = format!("Withdrew the vote to abandon {session}.");
        context.print(&json!({ "session": session, "vote": "withdrawn" }), text)
    }
}
