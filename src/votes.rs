//! The votes that close, extend or end a session.

use crate::{
    approve::moment,
    context::{Context, Meant, Patience, utc},
};
use anyhow::Result;
use clap::Args;
use serde_json::json;

const VOTES_NUMBER: &str = "This vote's number, by default 1. Only a higher one follows a withdrawal. With --withdraw, the one that is meant";

/// The argument of `cutoff` and `cancel`.
#[derive(Args)]
pub struct NamedSession {
    /// The session's name
    session: String,
    #[command(flatten)]
    meant: Meant,
}

impl NamedSession {
    /// Gives this bank's word that the cut-off has come.
    pub fn cut_off(self, context: &Context) -> Result<()> {
        self.meant.decide(context, |node| node.cut_off(&self.session))?;
        print(context, &self.session, "cut off")
    }

    /// Gives this bank's vote to cancel.
    pub fn cancel(self, context: &Context) -> Result<()> {
        self.meant.decide(context, |node| node.cancel(&self.session))?;
        print(context, &self.session, "cancel")
    }
}

fn print(context: &Context, session: &str, vote: &str) -> Result<()> {
    let text = format!("Voted to {vote} {session}. It takes a quorum of such votes.");
    context.print(&json!({ "session": session, "vote": vote }), text)
}

/// The arguments of `extend`.
#[derive(Args)]
pub struct Extend {
    /// The session's name
    session: String,
    /// The new cut-off, such as 2030-01-31T23:00Z
    #[arg(long, value_name = "TIME", value_parser = moment)]
    to: u64,
    #[command(flatten)]
    patience: Patience,
}

impl Extend {
    /// Gives this bank's vote for a later cut-off.
    pub fn run(self, context: &Context) -> Result<()> {
        let Self { session, to, patience } = self;
        context.decide(&patience, |node| node.extend(&session, to))?;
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
#[command(mut_arg("revision", |it| it.help(VOTES_NUMBER)))]
pub struct Abandon {
    /// The session's name
    session: String,
    /// Withdraw this bank's vote, and go on with the session
    #[arg(long)]
    withdraw: bool,
    #[command(flatten)]
    meant: Meant,
}

impl Abandon {
    /// Gives or withdraws this bank's vote to abandon.
    pub fn run(self, context: &Context) -> Result<()> {
        let session = &self.session;
        if !self.withdraw {
            self.meant.decide(context, |node| node.abandon(session, false))?;
            return print(context, session, "abandon");
        }
        self.meant.decide(context, |node| node.abandon(session, true))?;
        let text = format!("Withdrew the vote to abandon {session}.");
        context.print(&json!({ "session": session, "vote": "withdrawn" }), text)
    }
}

/// The arguments of `forget`.
#[derive(Args)]
#[command(mut_arg("revision", |it| it.help(VOTES_NUMBER)))]
pub struct Forget {
    /// The session's name
    session: String,
    /// Withdraw this bank's vote
    #[arg(long)]
    withdraw: bool,
    #[command(flatten)]
    meant: Meant,
}

impl Forget {
    /// Gives or withdraws this bank's vote to forget.
    pub fn run(self, context: &Context) -> Result<()> {
        let session = &self.session;
        if !self.withdraw {
            self.meant.decide(context, |node| node.forget(session, false))?;
            return print(context, session, "forget");
        }
        self.meant.decide(context, |node| node.forget(session, true))?;
        let text = format!("Withdrew the vote to forget {session}.");
        context.print(&json!({ "session": session, "vote": "withdrawn" }), text)
    }
}
