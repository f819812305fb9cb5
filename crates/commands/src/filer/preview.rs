//! Looking at a night before filing: its terms, and how it would read a book. Nothing is shared.

use super::{needed_layout, read};
use crate::{
    book::{BookArgs, describe},
    context::{Context, names, utc, write_file},
    outsider::{Via, classify},
};
use anyhow::Result;
use clap::Args;
use serde_json::json;
use std::path::PathBuf;
use tidewater_api::BookCheck;
use tidewater_filer::Filer;
use tidewater_tables::{Readers, job_files};

/// The arguments of `filer terms`.
#[derive(Args)]
pub struct Terms {
    /// The night's name
    session: String,
    /// Save the program and the catalogue or tables in this folder
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    #[command(flatten)]
    via: Via,
}

impl Terms {
    pub fn run(self, context: &Context) -> Result<()> {
        let (filer, name) = (Filer::open(context.folder().path())?, &self.session);
        let sought = (&name[..], Default::default());
        let night = self.via.with_night(context, &filer, sought, |night, _, _| Ok(night))?;
        if let Some(out) = &self.out {
            for (file, bytes) in job_files(night.plan().job(), &names(night.form().roster())) {
                write_file(&out.join(file), &bytes, Readers::Usual)?;
            }
        }
        let (proposal, explanation) = (night.proposal(), night.plan().explain());
        let mut cutoff = night.cutoff_unix_s().map_or("manual".into(), utc);
        let extended_to = night.extended_to_unix_s();
        cutoff
            .extend(extended_to.map(|it| format!(", extended to {}, as a listener says", utc(it))));
        context.print(
            &json!({
                "session": name, "proposal": proposal, "cutoff_unix_s": night.cutoff_unix_s(),
                "extended_to_unix_s": extended_to, "explanation": explanation,
            }),
            format!("Session   {name}\nCut-off   {cutoff}\nProposal  {proposal}\n\n{explanation}"),
        )
    }
}

/// The arguments of `filer check`.
#[derive(Args)]
pub struct Check {
    #[command(flatten)]
    book: BookArgs,
    /// The night's name
    #[arg(long)]
    session: String,
    #[command(flatten)]
    via: Via,
}

impl Check {
    pub fn run(self, context: &Context) -> Result<()> {
        let (filer, name) = (Filer::open(context.folder().path())?, &self.session);
        let layout = needed_layout(&filer, &self.book.format)?;
        let sought = (&name[..], Default::default());
        let night = self.via.with_night(context, &filer, sought, |night, _, _| Ok(night))?;
        filer.check_allowed(&night).map_err(classify)?;
        let book = BookCheck::of(&read(&night, self.book.open()?, layout.as_ref(), false)?);
        self.book.save_rejects(&book)?;
        context.print(&json!({ "totals": book.totals }), describe(&book.totals))
    }
}
