//! Tokens, the status page, and the audit log of who did what.

use crate::context::{Context, aligned, listed, word_parser};
use anyhow::{Context as _, Result};
use clap::{Args, Subcommand};
use serde_json::json;
use std::{
    path::{Path, PathBuf},
    thread,
    time::Duration,
};
use tidewater_node::{
    ClientError, Page,
    api::{AuditEntry, Grant, NewToken, Right, word},
};
use tidewater_tables::{DraftFile, Readers};

/// The `token` commands.
#[derive(Subcommand)]
pub enum TokenCommand {
    /// Make a token, in place of any with that name, and print it this once
    New {
        /// What the audit log will call it
        name: String,
        /// What it may do [default: only see the status and the metrics]
        #[arg(long, value_name = "RIGHTS", value_delimiter = ',')]
        #[arg(value_parser = word_parser::<Right>(&["read", "file", "approve"]))]
        allow: Vec<Right>,
        /// Save it in this file instead
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
    },
    /// List the named tokens
    List,
    /// End a token at once
    Revoke {
        /// Its name
        name: String,
    },
}

impl TokenCommand {
    /// Runs the command.
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::New { name, allow, out } => {
                let grant = Grant { name, rights: allow.into_iter().collect() };
                let Some(path) = out else {
                    let new = context.ask(|node| node.new_token(&grant))?;
                    return context.print(&new, &new.token);
                };
                save_new_token(context, &NewToken::fresh(grant.clone()), &path)?;
                let text = format!("The token {} is in {}.", grant.name, path.display());
                context.print(&json!({ "grant": grant }), text)
            }
            Self::List => {
                let grants = context.ask(|node| node.tokens())?;
                let row = |Grant { name, rights }: &Grant| {
                    let rights = ["status".into()].into_iter().chain(rights.iter().map(word));
                    vec![name.clone(), listed(&rights.collect::<Vec<_>>())]
                };
                let owner = vec!["owner".into(), "everything; it is the node's own user".into()];
                let rows: Vec<_> = [owner].into_iter().chain(grants.iter().map(row)).collect();
                context.print(&grants, aligned(&rows))
            }
            Self::Revoke { name } => {
                context.ask(|node| node.revoke_token(&name))?;
                context.print(&json!({ "revoked": name }), format!("The token {name} is revoked."))
            }
        }
    }
}

/// The node ends the old token as it takes the new one, so the new one is on disk first.
fn save_new_token(context: &Context, new: &NewToken, path: &Path) -> Result<()> {
    let mut draft =
        DraftFile::write(path, format!("{}\n", new.token).as_bytes(), Readers::Owner)
            .with_context(|| format!("cannot write {}, so no token was changed", path.display()))?;
    let failure = match context.ask(|node| node.set_token(new)) {
        Ok(()) => match draft.commit() {
            Ok(()) => return Ok(()),
            Err(cause) => {
                anyhow::Error::from(cause).context(format!("cannot write {}", path.display()))
            }
        },
        Err(cause) if cause.downcast_ref().is_some_and(ClientError::is_transient) => cause,
        Err(cause) => return Err(cause),
    };
    Err(match draft.keep() {
        Some(kept) => failure.context(format!(
            "the old token may have ended, and the new one is in {}",
            kept.display()
        )),
        None => failure,
    })
}

/// Serves the status page until the process is ended.
pub fn serve_page(context: &Context) -> Result<()> {
    // The page outlasts a node that is away, but nothing mends a wrong token or certificate.
    let node = context.client()?;
    if let Err(error) = node.clone().within(Duration::from_secs(10)).status()
        && !error.is_transient()
    {
        return Err(error.into());
    }
    let page = Page::serve(node)?;
    let url = page.url();
    let text = format!("Open {url}\nShow that address to nobody. It works until you press Ctrl-C.");
    context.print(&json!({ "url": url }), text)?;
    loop {
        thread::park();
    }
}

/// The arguments of `audit`.
#[derive(Args)]
pub struct ShowAudit {
    /// How many of the newest lines to show
    #[arg(long, value_name = "N", default_value_t = 100)]
    last: usize,
}

impl ShowAudit {
    /// Prints the lines, oldest first.
    pub fn run(self, context: &Context) -> Result<()> {
        let entries = context.ask(|node| node.audit(self.last))?;
        let row = |AuditEntry { time, who, from, request, status, detail }| {
            let who = who.unwrap_or("(wrong token)".into());
            let from = from.unwrap_or_default();
            vec![time, who, from, request, status.to_string(), detail.unwrap_or_default()]
        };
        context.print(&entries, aligned(&entries.iter().cloned().map(row).collect::<Vec<_>>()))
    }
}
