//! Approving sessions.

use crate::{
    context::{Context, Numbered, printable, utc},
    failure::Kind,
    job::{Format, JobArgs},
    terms::{describe_differences, digest},
};
use anyhow::Result;
use clap::Args;
use std::io::{self, IsTerminal};
use tidewater_base::Digest;
use tidewater_node::api::{Preview, Program, SessionRequest, TermsRequest};

/// What is approved, and the bank's consent to it.
#[derive(Args)]
pub struct TermsArgs {
    #[command(flatten)]
    pub job: JobArgs,
    #[command(flatten)]
    pub format: Format,
    /// Make stock only a little ahead of its use, not all before the cut-off. That bounds the disk,
    /// but the result comes later. Use it if a node refuses the job for lack of disk
    // `SessionRequest::cold` has the figures, and `journal/cold-sessions.md` the decision.
    #[arg(long)]
    pub cold: bool,
    /// Approve even if an output is not aggregated, and so shows this bank's own figures to others
    #[arg(long)]
    pub allow_unaggregated: bool,
    /// Approve without asking
    #[arg(long, short)]
    yes: bool,
}

impl TermsArgs {
    /// The job's files, or else the job of the session's own series.
    pub fn program(&self) -> Result<Program> {
        match self.job.program(&self.format)? {
            Some(program) => Ok(program),
            None if self.job.has_terms() || self.currency().is_some() => {
                Err(Kind::Invalid.because("those options need --catalogue"))
            }
            None => Ok(Program::Order(String::new())),
        }
    }

    /// The currency that the command names.
    pub fn currency(&self) -> Option<&str> {
        self.job.currency.as_deref()
    }

    /// Shows the terms, and returns only if the bank agrees to them.
    pub fn confirm(&self, context: &Context, preview: &Preview, terms: &str) -> Result<()> {
        let consent = preview.check_aggregated(self.allow_unaggregated);
        // Nobody is asked about terms that the node would refuse.
        confirm(context, terms, self.yes || consent.is_err())?;
        consent.map_err(|problem| Kind::Invalid.because(problem.message))
    }
}

/// Shows a text, and returns only if the bank agrees to it or has said `yes`.
pub fn confirm(context: &Context, terms: &str, yes: bool) -> Result<()> {
    if !context.json {
        context.print(&(), terms)?;
    }
    if yes {
        return Ok(());
    }
    if context.json || !io::stdin().is_terminal() {
        return Err(Kind::Invalid.because("nothing was approved; add --yes to approve"));
    }
    eprint!("\nApprove this? [y/N] ");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    match answer.trim().to_lowercase().as_str() {
        "y" | "yes" => Ok(()),
        _ => Err(Kind::Failed.because("nothing was approved")),
    }
}

const OWN_TERMS: [&str; 13] = [
    "concentrated_above",
    "keep",
    "read",
    "read_last",
    "of",
    "disclose",
    "readers",
    "filer_report",
    "tables",
    "currency",
    "window",
    "cutoff",
    "cold",
];

/// The arguments of `approve`.
#[derive(Args)]
#[command(mut_group("job", |group| group.required(false)))]
#[command(mut_arg("tables", |tables| tables.requires("job")))]
pub struct Approve {
    /// The session's name, which a consortium can use only once. With no job, a series' night or its rerun takes
    /// that of the series
    session: String,
    /// When inputs close, such as 2030-01-31T22:00Z [default: when a quorum runs `cutoff`]
    #[arg(long, value_name = "TIME", value_parser = moment)]
    cutoff: Option<u64>,
    #[command(flatten)]
    terms: TermsArgs,
    /// Run a session again that an upgrade interrupted. Then submit this bank's book anew
    #[arg(long, value_name = "SESSION", group = "job", conflicts_with = "tables", conflicts_with_all = JobArgs::TERMS)]
    from: Option<String>,
    /// Approve the terms with this digest, which another member has approved
    #[arg(long, value_name = "DIGEST", value_parser = digest, group = "job", conflicts_with_all = OWN_TERMS)]
    proposal: Option<Digest>,
    /// Approve the terms that this member has approved, or that the session has opened on
    #[arg(long, value_name = "BANK", group = "job", conflicts_with_all = OWN_TERMS)]
    proposed_by: Option<String>,
    /// Only show what the session reveals and costs
    #[arg(long, conflicts_with = "yes")]
    preview: bool,
    #[command(flatten)]
    numbered: Numbered,
}

impl Approve {
    /// Previews the session, and approves it.
    pub fn run(self, context: &Context) -> Result<()> {
        let (program, differences) = self.program(context)?;
        let name = self.session.clone();
        let cold = self.terms.cold;
        let request = SessionRequest { name, program, cutoff_unix_s: self.cutoff, cold };
        let show = |preview: &Preview| {
            warn(&preview.warnings);
            describe(preview) + &differences
        };
        let (mut text, mut seen) = (String::new(), None);
        if !self.terms.yes {
            let preview = context.ask(|node| node.preview(&request))?;
            if self.preview {
                return context.print(&preview, show(&preview));
            }
            self.terms.confirm(context, &preview, &show(&preview))?;
            seen = Some(preview.proposal);
        }
        let approved = self.numbered.decide(context, |node| {
            let node = node.clone().allowing_unaggregated(self.terms.allow_unaggregated);
            match seen {
                Some(seen) => node.approve_seen(&request, seen),
                None => node.approve(&request),
            }
        })?;
        if self.terms.yes {
            text = show(&approved);
        }
        text += &format!(
            "\nApproved {}. It opens when a quorum has approved this proposal.",
            approved.name
        );
        context.print(&approved, text)
    }

    /// The job, and how it differs if it is another member's.
    fn program(&self, context: &Context) -> Result<(Program, String)> {
        if let Some(old) = &self.from {
            return Ok((Program::Interrupted(old.clone()), String::new()));
        }
        if self.proposal.is_none() && self.proposed_by.is_none() {
            return Ok((self.terms.program()?, String::new()));
        }
        let proposal = self.proposal;
        let by = self.proposed_by.clone();
        let request = TermsRequest { proposal, by, ..TermsRequest::default() };
        let terms = match self.preview {
            true => context.ask(|node| node.terms(&self.session, &request)),
            // It is the first step of a decision, and waits for the node as long.
            false => self.numbered.decide(context, |node| node.terms(&self.session, &request)),
        }?;
        Ok((Program::Proposed(terms.preview.proposal), describe_differences(&terms)))
    }
}

/// Points out likely slips.
pub fn warn(warnings: &[String]) {
    warnings.iter().for_each(|warning| eprintln!("warning: {}", printable(warning)));
}

/// A session's terms, for people.
pub fn describe(preview: &Preview) -> String {
    let Preview { name, proposal, explanation, .. } = preview;
    let cutoff = preview.cutoff_unix_s.map_or("manual".into(), utc);
    let cold = if preview.cold { ", cold" } else { "" };
    let explanation = explanation.trim_end();
    format!("Session   {name}{cold}\nCut-off   {cutoff}\nProposal  {proposal}\n\n{explanation}\n")
}

/// Parses a time with its offset, into seconds since the Unix epoch.
pub fn moment(text: &str) -> Result<u64, &'static str> {
    let moment = text.parse::<jiff::Timestamp>().ok();
    moment.and_then(|moment| moment.as_second().try_into().ok()).ok_or(
        "give a date, a time and its offset, such as 2030-01-31T22:00Z or 2030-01-31T23:00+01:00",
    )
}
