//! Sessions that were open at the upgrade.
//!
//! One never runs again by itself. A bank with a receipt could be left out of the second run, and
//! liars may have seen the first one's result, so that a second would show them the difference.

use crate::{
    api::{Code, Problem},
    archive::TERMS,
    fates::{FATES, Fate, Fates, fates},
    hub::{Hub, View},
    own_books,
    stored_jobs::{only_members, revived},
};
use std::{sync::Arc, time::Duration};
use tidewater_base::{Digest, Disk, DiskError, Table};
use tidewater_program::{MEMBER_AXES, declarations};
use tidewater_protocol::{Origin, Proposal, inheritance::Unfinished, name_digest};

/// By the digest of the session's name, until its fate is settled.
const PROPOSALS: Table<Digest, Proposal> = Table::public("interrupted-proposal", 1);
const FIGURES: Table<Digest, Vec<i128>> = Table::secret("interrupted-figures", 1);

/// What approving a rerun means.
pub(crate) const WARNING: &str = "This runs an interrupted session again, with the figures that this \
    bank last gave it if the node is sure of them. If not, it must submit its book anew. Its old \
    receipts bind nobody, so a bank that had one may be left out. Lying members may have seen the \
    first run's result, and would learn how the two runs' books differ.";

/// The saved figures, unless they go by the positions of members that may have changed since.
fn figures(disk: &mut dyn Disk, name: &str) -> Option<Vec<i128>> {
    let name = name_digest(name);
    let inputs = declarations(&PROPOSALS.get(disk, &name)?.job.source).ok()?.inputs;
    let mut axes = inputs.iter().flat_map(|input| &input.array.axes);
    let is_by_member = axes.any(|axis| MEMBER_AXES.contains(&axis.as_str()));
    let has_moved = is_by_member && only_members(&TERMS.get(disk, &())?).is_none();
    FIGURES.get(disk, &name).filter(|_| !has_moved)
}

pub(super) fn keep(disk: &mut dyn Disk, Unfinished { proposal, figures }: Unfinished) {
    let name = name_digest(&proposal.name);
    let mut all = fates(disk);
    if let Some(figures) = &figures {
        FIGURES.put(disk, &name, figures);
    }
    all.insert(proposal.name.clone(), Fate::Waiting);
    FATES.put(disk, &(), &all);
    PROPOSALS.put(disk, &name, &proposal);
}

/// The terms of an interrupted session that may be run again as `new`.
pub(crate) fn terms(hub: &Hub, old: &str, new: &str) -> Result<Proposal, Problem> {
    let view = hub.view();
    let refusal = view.interruption(old).ok_or_else(|| {
        Problem::new(Code::NotFound, format_args!("this bank has no interrupted session {old:?}"))
    })?;
    let is_taken = |(name, fate): (&String, &Fate)| name != old && *fate == Fate::Rerun(new.into());
    if view.fates.iter().any(is_taken) {
        let message = format!("{new:?} runs another interrupted session again; choose a new name");
        return Err(Problem::new(Code::Conflict, message));
    }
    // A third run would be one more to compare, so the second must have been given up.
    let is_free = match &view.fates[old] {
        Fate::Waiting => true,
        Fate::Rerun(other) => other == new || view.session(other).is_none(),
        Fate::Settled => false,
    };
    let proposal = hub.transact(|disk| PROPOSALS.get(disk, &name_digest(old)))?;
    let proposal = proposal.filter(|_| is_free && refusal.code == Code::Closed).ok_or(refusal)?;
    let job = hub.transact(|disk| revived(disk, proposal.job))?;
    Ok(Proposal { job, ..proposal })
}

/// Files the saved figures of `old` to its rerun, which this bank has just approved.
pub(crate) async fn refile(
    hub: &Arc<Hub>,
    old: String,
    new: String,
    origin: Origin,
) -> Result<(), Problem> {
    let session = new.clone();
    let figures = hub.with_archive(move |hub| {
        decide(hub, &old, Fate::Rerun(new))?;
        hub.archive.transact(|disk| figures(disk, &old))
    });
    if let Some(figures) = figures.await? {
        // With a key, so that approving again cannot undo a correction.
        let key = Some("interrupted".to_owned());
        own_books::submit(hub, session, key, figures, origin).await?;
    }
    Ok(())
}

/// Erases an interrupted session's figures at the bank's wish. Says whether there is such a session.
pub(crate) async fn discard(hub: &Arc<Hub>, name: String) -> Result<bool, Problem> {
    match hub.view().interruption(&name) {
        Some(refusal) if refusal.code != Code::Closed => Err(refusal),
        Some(_) => {
            crate::mandate::exercise().await?;
            hub.with_archive(move |hub| decide(hub, &name, Fate::Settled)).await.map(|()| true)
        }
        None => Ok(false),
    }
}

/// Erases the figures of each interrupted session once it, or its rerun, has a result. A session of
/// its name that a quorum has opened since ends it too.
pub(crate) async fn tend(hub: Arc<Hub>) {
    let finished = |view: &View| {
        let has_result = |(name, fate): &(&String, &Fate)| match fate {
            Fate::Waiting => view.has_run(name),
            Fate::Rerun(new) => view.result(new).is_some(),
            Fate::Settled => false,
        };
        view.fates.iter().find(has_result).map(|(name, _)| name.clone())
    };
    while hub.view().fates.values().any(|fate| *fate != Fate::Settled) {
        let view = hub.view_when(Duration::MAX, |view| finished(view).is_some()).await;
        let Some(name) = finished(&view) else { continue };
        let saved = hub.with_archive(move |hub| decide(hub, &name, Fate::Settled)).await;
        if saved.is_err() {
            return;
        }
    }
}

fn decide(hub: &Hub, name: &str, fate: Fate) -> Result<(), DiskError> {
    let _writing = hub.writing();
    let mut all = Fates::clone(&hub.view().fates);
    hub.archive.transact(|disk| {
        if fate == Fate::Settled {
            FIGURES.remove(disk, &name_digest(name));
            PROPOSALS.remove(disk, &name_digest(name));
        }
        all.insert(name.to_owned(), fate);
        FATES.put(disk, &(), &all);
    })?;
    hub.update(|view| view.fates = Arc::new(all));
    Ok(())
}

#[cfg(test)]
tidewater_golden::pin!(table(PROPOSALS), table(FIGURES));
