//! Reviewing a publisher's tables.

use crate::{
    approve::{confirm, warn},
    context::{Context, Patience, listed},
    result_folder::replace_terms,
    terms::list_differences,
};
use anyhow::Result;
use clap::Args;
use std::path::PathBuf;
use tidewater_base::Revision;

/// The arguments of `schedule review`.
#[derive(Args)]
pub struct Review {
    /// The series' prefix
    prefix: String,
    /// The publication's number
    #[arg(long, value_name = "N")]
    revision: Revision,
    /// First save its tables and holidays in this folder
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Only show how it differs
    #[arg(long, conflicts_with = "yes")]
    preview: bool,
    /// Review it without asking
    #[arg(long, short)]
    yes: bool,
    #[command(flatten)]
    patience: Patience,
}

impl Review {
    /// Shows how a publication differs from the reviewed tables, and reviews it.
    pub fn run(self, context: &Context) -> Result<()> {
        let Self { prefix, revision, out, patience, .. } = &self;
        let mut read = context
            .decide(patience, |node| node.publication(prefix, revision.get(), out.is_some()))?;
        if let Some(folder) = out {
            replace_terms(folder, &std::mem::take(&mut read.files))?;
        }
        let by = listed(&read.publication.reviewed_by);
        let mut text = format!(
            "Revision {revision} of {prefix} needs {} reviews. So far: {by}.\n",
            read.needed
        );
        text += &match (read.compared_with, read.differences.is_empty()) {
            (None, _) => "No tables have been reviewed for these terms.\n".into(),
            (Some(old), true) => format!("It is the same as revision {old}, which is reviewed.\n"),
            (Some(old), false) => format!("Against revision {old}, which is reviewed:\n"),
        };
        text += &list_differences(&read.differences);
        if out.is_none()
            && read.differences.iter().any(|it| it.count > it.examples.len().max(1) as u64)
        {
            text += "That list is cut short. Give --out, and read the tables in full.\n";
        }
        text += &format!("\n{}", read.effect);
        warn(&read.warnings);
        if self.preview {
            return context.print(&read, text);
        }
        confirm(context, &text, self.yes)?;
        context.decide(patience, |node| node.review(prefix, &read))?;
        context.print(&read, format!("\nThis bank has reviewed revision {revision}."))
    }
}
