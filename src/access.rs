//! Tokens, the status page, and the audit log of who did what.

use crate::context::{Context, Meant, Numbered, aligned, listed, word_parser};
use crate::failure::Kind;
use anyhow::{Context as _, Result};
use clap::{Args, Subcommand};
use serde_json::json;
use std::{
    cell::RefCell,
    fs,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};
use tidewater_node::{
    ClientError, Page,
    api::{AuditEntry, Code, FOLDER_TOKEN, Grant, ListedToken, NewToken, Right, word},
};
use tidewater_tables::{DraftFile, Readers};

/// The `token` commands.
#[derive(Subcommand)]
pub enum TokenCommand {
    /// Make a token and print it this once; with a higher --revision, it replaces one of that name
    New {
        /// What the audit log will call it; `token` is the one in the folder's file of that name
        name: String,
        /// What it may do [default: only see the status and the metrics]
        #[arg(long, value_name = "RIGHTS", value_delimiter = ',')]
        #[arg(value_parser = word_parser::<Right>(&["read", "file", "approve"]))]
        allow: Vec<Right>,
        /// Save it in this file instead
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
        #[command(flatten)]
        numbered: Numbered,
    },
    /// List the tokens
    List,
    /// End a token at once, and wait until no restore can revive it
    Revoke {
        /// Its name
        name: String,
        #[command(flatten)]
        meant: Meant,
    },
}

impl TokenCommand {
    /// Runs the command.
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::New { name, allow, out, numbered } => {
                let new = NewToken::fresh(Grant { name, rights: allow.into_iter().collect() });
                let name = &new.grant.name;
                // The node saves the folder's own.
                let own = (name == FOLDER_TOKEN).then(|| context.folder().token_path());
                let made = match (&out, &own) {
                    (Some(path), _) => save_new_token(context, &numbered, &new, path)?,
                    (None, saved) => give(context, &numbered, &new, saved.as_deref(), || ())?,
                };
                let Some(path) = out.or(own) else { return context.print(&made, &made.token) };
                let text = format!("The token {name} is in {}.", path.display());
                context.print(&json!({ "grant": made.grant }), text)
            }
            Self::List => {
                let tokens = context.ask(|node| node.tokens())?;
                let row = |ListedToken { name, rights, revision }: &ListedToken| {
                    let rights = ["status".into()].into_iter().chain(rights.iter().map(word));
                    let revision = revision.map(|revision| format!("revision {revision}"));
                    let revision = revision.unwrap_or("not seen in the ledger".into());
                    vec![name.clone(), revision, listed(&rights.collect::<Vec<_>>())]
                };
                context.print(&tokens, aligned(&Vec::from_iter(tokens.iter().map(row))))
            }
            Self::Revoke { name, meant } => {
                meant.revoke(context, &name)?;
                context.print(&json!({ "revoked": name }), format!("The token {name} is revoked."))
            }
        }
    }
}

/// Gives the node a token. If an earlier run has `saved` the one that stands, this run is its repeat.
/// `on_pending` is called if the node has taken the new one, and waits for the ledger.
fn give(
    context: &Context,
    numbered: &Numbered,
    new: &NewToken,
    saved: Option<&Path>,
    on_pending: impl Fn(),
) -> Result<NewToken> {
    let saved = saved.filter(|path| path.is_file()).and_then(|path| fs::read_to_string(path).ok());
    let saved = saved.map(|text| NewToken { token: text.trim().into(), ..new.clone() });
    numbered.decide(context, |node| match (node.set_token(new), &saved) {
        (Err(taken), Some(saved)) if taken.code() == Some(Code::Taken) => {
            node.set_token(saved).map_err(|error| if error.is_transient() { error } else { taken })
        }
        (Err(pending), _) if pending.code() == Some(Code::Pending) => {
            on_pending();
            Err(pending)
        }
        (answer, _) => answer,
    })
}

/// The node ends the old token as it takes the new one, so the new one is on disk first.
fn save_new_token(
    context: &Context,
    numbered: &Numbered,
    new: &NewToken,
    path: &Path,
) -> Result<NewToken> {
    // A node that never answers has no new token, so no secret is left behind for it.
    let start = Instant::now();
    context.decide(&numbered.patience, |node| match node.status() {
        Err(silence @ ClientError::Unreachable { .. }) => Err(silence),
        _ => Ok(()),
    })?;
    let numbered = &Numbered { patience: numbered.patience.since(start), ..*numbered };
    let draft = DraftFile::write(path, format!("{}\n", new.token).as_bytes(), Readers::Owner)
        .with_context(|| format!("cannot write {}, so no token was changed", path.display()))?;
    let draft = RefCell::new(draft);
    let given = give(context, numbered, new, Some(path), || drop(draft.borrow_mut().commit()));
    let mut draft = draft.into_inner();
    let failure = match given {
        Ok(made) if made.token != new.token => return Ok(made),
        Ok(made) => match draft.commit() {
            Ok(()) => return Ok(made),
            Err(cause) => {
                anyhow::Error::from(cause).context(format!("cannot write {}", path.display()))
            }
        },
        Err(cause) if matches!(Kind::of(&cause), Kind::Unavailable | Kind::Timeout) => cause,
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
