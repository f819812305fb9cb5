//! Reading the terms that other members have approved.

use crate::{
    approve::{describe, warn},
    context::{Context, listed},
    job::{Format, JobArgs},
    result_folder::replace_terms,
};
use anyhow::Result;
use clap::Args;
use std::path::PathBuf;
use tidewater_base::Digest;
use tidewater_node::api::{Difference, Terms, TermsRequest};

/// The arguments of `terms`.
#[derive(Args)]
#[command(mut_group("job", |group| group.required(false)))]
pub struct ShowTerms {
    /// The session's name
    session: String,
    /// The terms with this digest [default: those that it opened on, or that most have approved]
    #[arg(long, value_name = "DIGEST", value_parser = digest)]
    proposal: Option<Digest>,
    /// The terms that this member has approved
    #[arg(long, value_name = "BANK", conflicts_with = "proposal")]
    by: Option<String>,
    /// Compare with this session's terms [default: a given job, this bank's own, or last night's]
    #[arg(long, value_name = "SESSION", group = "job")]
    against: Option<String>,
    #[command(flatten)]
    job: JobArgs,
    /// Save the program and the catalogue or tables in this folder
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

impl ShowTerms {
    /// Fetches the terms, and says how they differ.
    pub fn run(self, context: &Context) -> Result<()> {
        let request = TermsRequest {
            proposal: self.proposal,
            by: self.by,
            against: self.job.program(&self.format)?,
            against_session: self.against,
            files: self.out.is_some(),
        };
        let mut terms = context.ask(|node| node.terms(&self.session, &request))?;
        if let Some(folder) = &self.out {
            replace_terms(folder, &std::mem::take(&mut terms.files))?;
        }
        warn(&terms.preview.warnings);
        context.print(&terms, describe(&terms.preview) + &describe_differences(&terms))
    }
}

/// Who has approved some terms and how they differ from others, for people.
pub fn describe_differences(terms: &Terms) -> String {
    let by = if terms.opened { "a quorum".into() } else { listed(&terms.approved_by) };
    let mut text = format!("\nThese terms are approved by {by}.\n");
    for rival in &terms.rivals {
        text += &format!(
            "Other terms, {}, are approved by {}.\n",
            rival.proposal,
            listed(&rival.approved_by)
        );
    }
    let Some(other) = &terms.compared_with else { return text };
    text += &match terms.differences.is_empty() {
        true => format!("They are the same as {other}.\n"),
        false => format!("Against {other}:\n"),
    };
    text + &list_differences(&terms.differences)
}

/// Differences, for people.
pub fn list_differences(differences: &[Difference]) -> String {
    let mut text = String::new();
    for Difference { what, count, examples } in differences {
        text += &format!(
            "  {what}{}\n",
            if examples.is_empty() { "".into() } else { format!(" ({count})") }
        );
        text.extend(examples.iter().map(|example| format!("    {example}\n")));
        if *count > examples.len().max(1) as u64 {
            text += "    ...\n";
        }
    }
    text
}

/// Parses a proposal's digest.
pub fn digest(text: &str) -> Result<Digest, &'static str> {
    serde_json::from_value(text.into()).map_err(|_| "give all 64 digits, as `status` shows them")
}
