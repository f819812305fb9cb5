//! Confirming a change that another person of the bank has asked for.

use crate::{
    approve::confirm,
    context::{Context, Patience, aligned, listed, utc},
    terms::digest,
};
use anyhow::Result;
use clap::Args;
use serde_json::json;
use tidewater_base::Digest;
use tidewater_node::api::Confirmation;

/// The arguments of `confirm`.
#[derive(Args)]
pub struct Confirm {
    /// The digest that the other person's command printed [default: list the changes that wait]
    #[arg(value_parser = digest)]
    digest: Option<Digest>,
    /// Confirm it without asking
    #[arg(long, short, requires = "digest")]
    yes: bool,
    /// Only show it
    #[arg(long, requires = "digest", conflicts_with = "yes")]
    preview: bool,
    /// End it instead, so that nobody can confirm it
    #[arg(long, requires = "digest", conflicts_with_all = ["yes", "preview"])]
    reject: bool,
    #[command(flatten)]
    patience: Patience,
}

impl Confirm {
    /// Shows the change, and confirms it.
    pub fn run(self, context: &Context) -> Result<()> {
        let Some(digest) = self.digest else {
            let all = context.ask(|node| node.confirmations())?;
            let text = if all.is_empty() {
                "No change waits for a second person.".into()
            } else {
                list(&all)
            };
            return context.print(&all, text);
        };
        if self.reject {
            context.ask(|node| node.reject(digest))?;
            return context
                .print(&json!({ "rejected": digest }), "Nobody can confirm that change now.");
        }
        let change = context.decide(&self.patience, |node| node.confirmation(digest))?;
        if self.preview {
            return context.print(&change, describe(&change));
        }
        confirm(context, &describe(&change), self.yes)?;
        let done = context.decide(&self.patience, |node| node.confirm(digest))?;
        context.print(&done, "\nIt is confirmed, and done.")
    }
}

/// A line for each change.
pub fn list(all: &[Confirmation]) -> String {
    let row = |change: &Confirmation| {
        vec![change.digest.to_string(), asker(change), change.summary.clone()]
    };
    aligned(&Vec::from_iter(all.iter().map(row)))
}

fn asker(Confirmation { asked_by, person, .. }: &Confirmation) -> String {
    match person {
        Some(person) if person == asked_by => person.clone(),
        Some(person) => format!("{person}, with the token {asked_by}"),
        None => format!("the token {asked_by}, which is nobody's"),
    }
}

fn describe(change: &Confirmation) -> String {
    let layout = change.layout.as_ref().map(|text| format!("\n\nIts layout:\n{text}"));
    format!(
        "Change     {}\nAsked by   {}\nConfirmed  {}\nLapses     {}\n\n{}{}",
        change.summary,
        asker(change),
        listed(&change.confirmed_by),
        utc(change.lapses_unix_s),
        change.details.trim_end(),
        layout.unwrap_or_default()
    )
}
