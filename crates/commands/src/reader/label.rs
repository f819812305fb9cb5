//! Naming the secret keys in a reader's own outputs.

use crate::{
    context::{Context, listed, names, write_out},
    failure::Kind,
    job::Format,
    result_folder::{EVIDENCE, PRIVATE},
    verify::file::{open, parse_json},
};
use anyhow::Result;
use clap::Args;
use std::path::PathBuf;
use tidewater_api::Evidence;
use tidewater_filer::ReaderProof;
use tidewater_program::declarations;
use tidewater_tables::{Cleaning, Salt, Table, label_by_register, tabulate, to_json};

/// The arguments of `reader label`.
#[derive(Args)]
pub struct Label {
    /// A folder that `reader fetch` has saved
    result: PathBuf,
    /// A file of the names that may be in it, such as a register of LEIs, under the name of the secret axis
    register: PathBuf,
    /// The table to print, if several have that axis
    #[arg(long, value_name = "NAME")]
    table: Option<String>,
    #[command(flatten)]
    format: Format,
}

impl Label {
    pub(super) fn run(self, context: &Context) -> Result<()> {
        let what = "as `reader fetch` saved it";
        let evidence: Evidence = parse_json(&open(&self.result.join(EVIDENCE))?, what)?;
        let proof: ReaderProof = parse_json(&open(&self.result.join(PRIVATE))?, what)?;
        let invalid = |cause: String| Kind::Invalid.because(cause);
        let roster = evidence.verify().map_err(invalid)?;
        let readout = proof.read(&evidence, &roster).map_err(invalid)?;
        let (job, banks) = (&evidence.proposal.job, names(&roster));
        let declared = declarations(&job.source)?;
        let mut tables = tabulate(job, &readout.outcome, &banks);
        tables.retain(|table| table.is_by_key() && !table.private);
        let is_chosen = |table: &Table| self.table.as_ref().is_none_or(|name| *name == table.name);
        let axis = declared.secret_axis().filter(|_| tables.iter().any(is_chosen));
        let axis =
            axis.ok_or_else(|| invalid("this reader has no such table of secret keys".into()))?;
        let salt = Salt::new(roster.id(), &evidence.proposal.name);
        let numbering = (&salt, Cleaning::of(&evidence.outcome));
        label_by_register(&mut tables, axis, numbering, &self.format.open(&self.register)?)?;
        tables.retain(is_chosen);
        match &tables[..] {
            all if context.json => write_out(&[&to_json(all)[..], b"\n"].concat()),
            [table] => write_out(&table.to_csv()),
            all => {
                let names = Vec::from_iter(all.iter().map(|table| table.name.clone()));
                Err(invalid(format!("give --table with one of {}", listed(&names))))
            }
        }
    }
}
