//! Fetching results without running a node.

mod label;

use crate::{
    binary,
    context::{Context, listed, names, pretty},
    failure::Kind,
    outsider::{Listeners, fingerprint},
    result_folder::{self, CERTIFICATE, EVIDENCE, PRIVATE, Part},
};
use anyhow::Result;
use clap::{Args, Subcommand};
use serde_json::json;
use std::path::PathBuf;
use tidewater_base::Digest;
use tidewater_filer::{Fetched, Reader};
use tidewater_program::label_fault;
use tidewater_protocol::Verdict;
use tidewater_tables::{ReaderList, Readers, tabulate, to_csv, to_json_columns};

/// The `reader` commands. The folder is the reader's own.
#[derive(Subcommand)]
pub enum Command {
    /// Make a reader's folder and key, and print its row of the list of readers
    Init(ReaderInit),
    /// Fetch a result and this reader's own outputs from any member, check them, and save them as CSV
    Fetch(Fetch),
    /// Print a saved result's rows by secret key, with each key's name from a register
    Label(label::Label),
}

/// The arguments of `reader init`. Take the fingerprint from the consortium, never from a listener.
#[derive(Args)]
pub struct ReaderInit {
    /// The reader's name in the list
    name: String,
    /// The fingerprint of the consortium's roster
    #[arg(long, value_name = "FINGERPRINT", value_parser = fingerprint)]
    roster: Digest,
}

/// The arguments of `reader fetch`.
#[derive(Args)]
pub struct Fetch {
    /// The session's name
    session: String,
    /// Save the tables and their evidence in this folder
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    listeners: Listeners,
    /// Add the tables to the JSON, as the API's columns. Python reads them so
    #[arg(long, hide = true)]
    columns: bool,
}

impl Command {
    /// Runs the command.
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Init(args) => args.run(context),
            Self::Fetch(args) => args.run(context),
            Self::Label(args) => args.run(context),
        }
    }
}

impl ReaderInit {
    fn run(self, context: &Context) -> Result<()> {
        let name = self.name;
        if let Some(fault) =
            label_fault(&name).or(name.trim().is_empty().then(|| "is blank".into()))
        {
            return Err(Kind::Invalid.because(format!("the reader's name {fault}")));
        }
        let key = Reader::create(context.folder().path(), self.roster)?.key();
        binary::claim(context.folder().path())?;
        let facts = json!({ "reader": name, "key": key.to_string() });
        let list = ReaderList(vec![(tidewater_program::Reader { name, key }, None)]);
        context.print(&facts, String::from_utf8(to_csv(&list))?)
    }
}

impl Fetch {
    fn run(self, context: &Context) -> Result<()> {
        let (reader, name) = (Reader::open(context.folder().path())?, &self.session);
        let Fetched { evidence, proof, readout } =
            self.listeners.ask(context, &reader, |via, how| reader.fetch(via, name, how))?;
        let banks = names(&evidence.roster.roster().map_err(anyhow::Error::msg)?);
        let is_abandoned = evidence.certificate.statement.outcome == Verdict::abandoned();
        let mut tables = tabulate(&evidence.proposal.job, &readout.outcome, &banks);
        tables.retain(|_| !is_abandoned);

        let readers = if readout.own.is_empty() { Readers::Usual } else { Readers::Owner };
        let part = |name: &str, bytes| Part { name: name.into(), bytes, readers };
        // A folder that has just the certified outputs is like any bank's, and needs no more proof.
        let is_plain = readout.outcome == evidence.outcome && !readout.is_forgotten;
        let mut parts = Vec::from_iter((!is_plain).then_some(part(PRIVATE, pretty(&proof)?)));
        parts.push(part(EVIDENCE, serde_json::to_vec(&evidence)?));
        parts.extend(tables.iter().map(|it| part(&format!("{}.csv", it.name), it.to_csv())));
        parts.push(part(CERTIFICATE, pretty(&evidence.certificate)?));
        result_folder::replace(&self.out, name, &parts)?;

        let out = self.out.display().to_string();
        if is_abandoned || readout.is_forgotten {
            return Err(Kind::Refused.because(match is_abandoned {
                true => format!("a quorum abandoned {name}, so it has no tables; the proof is in {out}"),
                false => format!(
                    "a quorum gave up this reader's own outputs of {name}; the public tables are in {out}"
                ),
            }));
        }
        let columns = self.columns.then(|| to_json_columns(&tables));
        let tables = Vec::from_iter(tables.iter().map(|table| table.name.clone()));
        let cheats = Vec::from_iter(readout.cheats.iter().filter_map(|it| banks.get(it).cloned()));
        let mut text =
            format!("The result of {name} is in {out}. Its tables are {}.", listed(&tables));
        if !cheats.is_empty() {
            text += &format!(
                "\nWARNING: these members dealt this reader a false pad: {}. The tables are exact all the same.",
                listed(&cheats)
            );
        }
        let nights = tidewater_program::kept::contributors(&evidence.outcome);
        let lacks_a_night = nights.is_some_and(|statuses| statuses.contains(&None));
        text.extend(lacks_a_night.then(|| format!("\nWARNING: {}", tidewater_api::MISSING_NIGHT)));
        let mut facts = json!({
            "session": name,
            "reader": readout.reader,
            "roster": evidence.certificate.roster,
            "path": out,
            "tables": tables,
            "own_outputs": readout.own,
            "false_dealers": cheats,
            "missing_night": lacks_a_night,
        });
        if let Some(columns) = columns {
            facts["columns"] = serde_json::from_slice(&columns)?;
        }
        context.print(&facts, text)
    }
}
