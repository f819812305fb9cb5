//! Checking receipts, certificates and results with nothing but a roster.

pub(crate) mod file;
mod judge;

use crate::{
    chain,
    context::Context,
    job::BookFormat,
    rosters::{read_history, read_or_own},
};
use anyhow::{Context as _, Result};
use clap::Args;
use judge::FileJudge;
use std::path::PathBuf;
use tidewater_api::Epoch;
use tidewater_base::Roster;
use tidewater_filer::{Outsider, Role};

/// The arguments of `verify`.
#[derive(Args)]
pub struct Verify {
    /// A receipt, a certificate, an evidence file, or a folder that `result --out` or `reader fetch` wrote
    #[arg(required_unless_present = "chain")]
    path: Option<PathBuf>,
    /// Check these results, or folders of results, and that none between them is missing or replaced
    #[arg(long, value_name = "PATH", num_args = 1.., conflicts_with_all = ["path", "book"])]
    chain: Vec<PathBuf>,
    /// The roster to trust [default: the roster in service, and those before it]
    #[arg(long, value_name = "FILE")]
    roster: Option<PathBuf>,
    /// A file from `roster history`, to trust the rosters before and after that one too
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Check only a folder's certified tables, and list its other files as unchecked
    #[arg(long)]
    certified_only: bool,
    /// The book that a file from `receipt --proof` is to be checked against; may be repeated
    #[arg(long, value_name = "FILE")]
    book: Vec<PathBuf>,
    /// Check only that this book got a receipt, and not that it counted
    #[arg(long, requires = "book")]
    accepted_only: bool,
    #[command(flatten)]
    format: BookFormat,
}

impl Verify {
    /// Says what the file proves, or why it proves nothing.
    pub fn run(self, context: &Context) -> Result<()> {
        let pinned = if self.roster.is_none() { pinned(context)? } else { Vec::new() };
        let named = || read_or_own(context, self.roster.as_deref());
        let trusted = pinned
            .first()
            .cloned()
            .map_or_else(named, Ok)
            .context("name the roster to trust with --roster")?;
        let epochs = match (&self.history, &self.roster) {
            (Some(path), _) => read_history(path, trusted.id())?,
            (None, None) if pinned.is_empty() => ancestors(context.folder().history()?, &trusted),
            (None, _) => Vec::new(),
        };
        let earlier = epochs.iter().flat_map(|epoch| epoch.roster.roster());
        let rosters: Vec<_> = earlier.chain([trusted]).chain(pinned).collect();
        // Nothing vouches for a succession into the first epoch.
        let successions = epochs.iter().skip(1).filter_map(|epoch| epoch.succession.as_ref());
        let ends: Vec<_> = successions.map(|signed| signed.statement.last()).collect();
        let judge =
            |path| FileJudge { rosters: &rosters, ends: &ends, path, partial: self.certified_only };
        let Some(path) = &self.path else {
            let paths = chain::results_under(&self.chain)?.into_iter();
            let (empty, paths): (Vec<_>, Vec<_>) =
                paths.partition(|it| chain::is_without_result(it));
            let links = paths.iter().map(|path| judge(path).link()).collect::<Result<_>>()?;
            return chain::check(context, &epochs, links, &empty);
        };
        let finding = match self.book.is_empty() {
            true => judge(path).any()?,
            false => judge(path).book(
                &file::open(path)?,
                &self.format.open_all(&self.book)?,
                self.accepted_only,
            )?,
        };
        context.print(&finding.facts, finding.text)
    }
}

/// In an outsider's folder, the roster that it has pinned and those before it.
fn pinned(context: &Context) -> Result<Vec<Roster>> {
    let folder = context.folder();
    let lineage = |role| Outsider::open(folder.path(), role)?.lineage();
    Ok(Role::of(folder.path())?.map(lineage).transpose()?.unwrap_or_default())
}

/// The epochs that lead to `trusted`, oldest first. Each fingerprint covers the one before, so they
/// need no proof.
fn ancestors(epochs: Vec<Epoch>, trusted: &Roster) -> Vec<Epoch> {
    let mut wanted = Some(trusted.id());
    let mut ancestors = Vec::new();
    for epoch in epochs.into_iter().rev() {
        if let Ok(roster) = epoch.roster.roster()
            && Some(roster.id()) == wanted
        {
            wanted = roster.predecessor();
            ancestors.push(epoch);
        }
    }
    ancestors.reverse();
    ancestors
}
