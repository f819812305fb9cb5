//! Brings back the bank's records after a lost disk. The secret key stays in this process.

use crate::{
    context::{Context, Patience, listed},
    failure::Kind,
};
use anyhow::Result;
use clap::Args;
use serde_json::json;
use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};
use tidewater_folder::RecoverySecrets;
use tidewater_node::api::{Code, RecordKind, SealedRecord};

/// How many nights and orders an error names.
const NAMED: usize = 10;

/// The arguments of `recover`.
#[derive(Args)]
pub struct Recover {
    /// The secret half of the bank's recovery key, as `init` or age-keygen wrote it
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    patience: Patience,
}

impl Recover {
    /// Waits until the node has its records, opens each, and hands it what they hold.
    pub fn run(self, context: &Context) -> Result<()> {
        let secrets = RecoverySecrets::read(&self.key)?;
        let records = context.decide(&self.patience, |node| node.records())?;
        let (mut opened, mut closed) = (Vec::new(), Vec::new());
        for record in records {
            let sealed = context.decide(&self.patience, |node| match node.record(&record.id) {
                // The bank has discarded it since it was listed.
                Err(error) if error.code() == Some(Code::NotFound) => Ok(None),
                answer => answer.map(Some),
            })?;
            let Some(sealed) = sealed else { continue };
            match secrets.open(&sealed) {
                Some(plain) => {
                    context.decide(&self.patience, |node| node.restore_record(&plain))?;
                    opened.push(record);
                }
                None => closed.push(record),
            }
        }
        let counts = count(&opened);
        let done = describe(&counts);
        if closed.is_empty() {
            let lost = context.ask(|node| node.status())?.lost_orders;
            if !lost.is_empty() {
                let lost = listed(&lost);
                let message = format!("no member holds the order for {lost}, so set it again");
                return Err(Kind::Refused.because(format!("{message}. It brought back {done}")));
            }
            let text = match opened.is_empty() {
                true => "The other members hold no record of this bank's.".into(),
                false => format!("Brought back {done}."),
            };
            return context.print(&json!({ "recovered": counts }), text);
        }
        let sessions = BTreeSet::from_iter(closed.iter().filter_map(|it| it.session.clone()));
        let named = Vec::from_iter(sessions.into_iter().take(NAMED));
        let which =
            if named.is_empty() { String::new() } else { format!(", as of {}", listed(&named)) };
        Err(Kind::Refused.because(format!(
            "{} does not open {}{which}. They are sealed to another recovery key, so run this again \
             with that. It brought back {done}",
            self.key.display(),
            describe(&count(&closed)),
        )))
    }
}

/// For each kind, how many orders or nights have a record of it.
fn count(records: &[SealedRecord]) -> BTreeMap<RecordKind, usize> {
    let subjects = records.iter().map(|it| (it.kind, it.session.as_ref().unwrap_or(&it.id)));
    let mut counts = BTreeMap::new();
    BTreeSet::from_iter(subjects)
        .into_iter()
        .for_each(|(kind, _)| *counts.entry(kind).or_default() += 1);
    counts
}

fn describe(counts: &BTreeMap<RecordKind, usize>) -> String {
    let part = |(kind, count): (&RecordKind, &usize)| {
        let s = if *count == 1 { "" } else { "s" };
        match kind {
            RecordKind::Order => format!("{count} standing order{s}"),
            RecordKind::Proof => format!("the proofs and private outputs of {count} night{s}"),
            RecordKind::Positions => format!("the positions of {count} night{s}"),
            RecordKind::PrivateOutputs => format!("the private outputs of {count} other night{s}"),
            RecordKind::Result => format!("{count} result{s} of earlier rosters"),
        }
    };
    if counts.is_empty() {
        "nothing".into()
    } else {
        listed(&Vec::from_iter(counts.iter().map(part)))
    }
}
