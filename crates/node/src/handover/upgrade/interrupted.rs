//! Sessions that were open on a flag day. The converter has saved their terms and the bank's figures.
//!
//! One never runs again by itself. A bank with a receipt could be left out of the second run, and
//! liars may have seen the first one's result, so that a second would show them the difference.
//!
//! Its saved approval and figures are never used either. A backup has the very bytes of a node that was
//! stopped at that moment, so nothing shows that the bank did not withdraw or correct them.

use crate::{
    api::{Code, FORMAT, Problem, SavedBook},
    fates::{FATES, Fate, Fates},
    handover::upgrade::jobs::revived,
    hub::{Hub, NodeView},
};
use std::{sync::Arc, time::Duration};
use tidewater_base::{Digest, Disk, DiskError, Mendable, Release, Table};
use tidewater_protocol::{
    Proposal,
    decisions::{Command, Subject},
    name_digest,
};

/// By the digest of the session's name, until its fate is settled.
const PROPOSALS: Table<Digest, Proposal, Mendable> = Table::public("interrupted-proposal", 1);
const FIGURES: Table<Digest, Vec<i128>, Mendable> = Table::secret("interrupted-figures", 1);

/// What approving a rerun means.
pub(crate) const WARNING: &str = "This runs an interrupted session again, and this bank must submit \
    its book anew. Its old receipts bind nobody, so a bank that had one may be left out. Lying members \
    may have seen the first run's result, and would learn how the two runs' books differ.";

/// What an earlier release had saved of the bank's book for a session.
pub(crate) fn saved_book(disk: &mut dyn Disk, name: &str) -> Option<SavedBook> {
    let name = name_digest(name);
    let (figures, proposal) = FIGURES.salvage(disk, &name).zip(PROPOSALS.salvage(disk, &name))?;
    Some(SavedBook { format: FORMAT, figures, proposal })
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
    let is_free = match view.fates.get(old) {
        Some(Fate::Waiting) => true,
        Some(Fate::Rerun(other)) => other == new || view.session(other).is_none(),
        Some(Fate::Settled) | None => false,
    };
    let proposal = hub.transact(|disk| PROPOSALS.salvage(disk, &name_digest(old)))?;
    let proposal = proposal.filter(|_| is_free && refusal.code == Code::Closed).ok_or(refusal)?;
    let job = hub.transact(|disk| revived(disk, proposal.job))?;
    Ok(Proposal { job, ..proposal })
}

/// Notes that this bank has just approved `new` as the rerun of `old`.
pub(crate) async fn note_rerun(hub: &Arc<Hub>, old: String, new: String) -> Result<(), Problem> {
    hub.with_archive(move |hub| decide(hub, &old, Fate::Rerun(new))).await
}

/// Erases an interrupted session's figures at the bank's wish. Says whether there is such a session.
pub(crate) async fn discard(
    hub: &Arc<Hub>,
    name: String,
    meant: Option<tidewater_base::Revision>,
    wait: Duration,
) -> Result<bool, Problem> {
    let view = hub.view();
    match view.interruption(&name).filter(|_| view.fates.contains_key(&name)) {
        Some(refusal) if refusal.code != Code::Closed => Err(refusal),
        Some(_) => {
            // The others may yet open that name, and a backup must not bring the approval back.
            match hub.decide(Command::end(Subject::Approval(name.clone()), meant), wait).await {
                Err(problem) if problem.code != Code::Closed => return Err(problem),
                Ok(()) | Err(_) => {}
            }
            hub.with_archive(move |hub| decide(hub, &name, Fate::Settled)).await.map(|()| true)
        }
        None => Ok(false),
    }
}

/// Erases the figures of each interrupted session once it, or its rerun, is over, or the bank has
/// left. A session of its name that a quorum has opened since is its rerun.
pub(crate) async fn tend(hub: Arc<Hub>) {
    let next_step = |view: &NodeView| {
        view.fates.iter().find_map(|(name, fate)| {
            let next = match fate {
                Fate::Settled => None,
                _ if view.has_left() => Some(Fate::Settled),
                Fate::Waiting if was_ended(view, name) => Some(Fate::Settled),
                Fate::Waiting => {
                    (view.has_run(name) && view.engine.caught_up).then(|| Fate::Rerun(name.clone()))
                }
                // After one of another name has ended, the bank may approve a third run.
                Fate::Rerun(new) => {
                    let has_ended = new == name && view.ending(name).is_some();
                    (has_ended || view.result(new).is_some()).then_some(Fate::Settled)
                }
            };
            Some((name.clone(), next?))
        })
    };
    while hub.view().fates.values().any(|fate| *fate != Fate::Settled) {
        let view = hub.view_when(Duration::MAX, |view| next_step(view).is_some()).await;
        let Some((name, fate)) = next_step(&view) else { continue };
        if fate != Fate::Settled {
            tracing::warn!(session = name, "the others have opened it; approve it and submit anew");
        }
        let saved = hub.with_archive(move |hub| decide(hub, &name, fate)).await;
        if saved.is_err() {
            return;
        }
    }
}

/// Whether a quorum ended it while this node was away. The first two releases archived no endings, so for
/// their sessions the ledger has only the members' guess.
fn was_ended(view: &NodeView, name: &str) -> bool {
    let mut steps = view.epochs.iter().filter_map(|epoch| epoch.roster.step());
    let flag_day = steps.rfind(|step| step.from < Release::FIRST_TO_STAGE);
    view.ending(name).is_some() && flag_day.is_some_and(|step| step.from > 2)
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
