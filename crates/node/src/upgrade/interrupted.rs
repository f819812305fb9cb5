//! Sessions that were open at the upgrade.
//!
//! One never runs again by itself. A bank with a receipt could be left out of the second run, and
//! liars may have seen the first one's result, so that a second would show them the difference.

use crate::{
    api::{Code, Problem},
    archive::TERMS,
    fates::{FATES, Fate, Fates, fates},
    hub::{Hub, View},
    own_books, proposals,
    service::Service,
    stored_jobs::{only_members, revived},
};
use std::{sync::Arc, time::Duration};
use tidewater_base::{Digest, Disk, DiskError, Table};
use tidewater_program::{Declarations, declarations};
use tidewater_protocol::{
    Arrival, Command, Origin, Proposal, has_book_after, inheritance::Unfinished, name_digest,
};

/// By the digest of the session's name, until its fate is settled.
const PROPOSALS: Table<Digest, Proposal> = Table::public("interrupted-proposal", 1);
const FIGURES: Table<Digest, Vec<i128>> = Table::secret("interrupted-figures", 1);
const RETRY: Duration = Duration::from_millis(250);
/// Saved figures are older than any book that this release was given, so the engine files them over none.
const BEFORE_THE_UPGRADE: Arrival = Arrival { started: Duration::MAX, at: Duration::ZERO };

/// Saved figures, and what their program declares.
struct SavedBook {
    figures: Vec<i128>,
    program: Declarations,
}

/// What approving a rerun of `old` means.
pub(crate) fn warning(hub: &Hub, old: &str, is_outdated: bool) -> Result<String, Problem> {
    let book = match hub.transact(|disk| figures(disk, old))?.filter(|_| !is_outdated) {
        Some(_) => "with the figures that this bank last gave it",
        None => {
            "and this bank must submit its book anew: the node has no figures that are sure to be its \
             last, and for the present members"
        }
    };
    Ok(format!(
        "This runs an interrupted session again, {book}. Its old receipts bind nobody, so a bank that \
         had one may be left out. Lying members may have seen the first run's result, and would \
         learn how the two runs' books differ."
    ))
}

/// The saved figures, unless they go by the positions of members that may have changed since.
fn figures(disk: &mut dyn Disk, name: &str) -> Option<SavedBook> {
    let name = name_digest(name);
    let program = declarations(&PROPOSALS.get(disk, &name)?.job.source).ok()?;
    let has_moved = program.has_input_by_member() && only_members(&TERMS.get(disk, &())?).is_none();
    let figures = FIGURES.get(disk, &name).filter(|_| !has_moved)?;
    Some(SavedBook { figures, program })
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
    let is_free = match view.fates.get(old) {
        Some(Fate::Waiting) => true,
        Some(Fate::Rerun(other)) => other == new || view.session(other).is_none(),
        Some(Fate::Settled) | None => false,
    };
    let proposal = hub.transact(|disk| PROPOSALS.get(disk, &name_digest(old)))?;
    let proposal = proposal.filter(|_| is_free && refusal.code == Code::Closed).ok_or(refusal)?;
    let job = hub.transact(|disk| revived(disk, proposal.job))?;
    Ok(Proposal { job, ..proposal })
}

/// Files the saved figures of `old` to its rerun, which this bank has just approved under the roster
/// of `service`.
pub(crate) async fn refile(
    hub: &Arc<Hub>,
    service: &Service,
    old: String,
    new: String,
    proposal: Digest,
) -> Result<(), Problem> {
    let has_own_book = is_outdated(hub, &old, &new).await?;
    let session = new.clone();
    let book = hub.with_archive(move |hub| {
        if has_own_book {
            hub.archive.transact(|disk| FIGURES.remove(disk, &name_digest(&old)))?;
        }
        decide(hub, &old, Fate::Rerun(new))?;
        hub.archive.transact(|disk| figures(disk, &old))
    });
    file(hub, service, session, proposal, book.await?).await
}

async fn file(
    hub: &Arc<Hub>,
    service: &Service,
    session: String,
    proposal: Digest,
    book: Option<SavedBook>,
) -> Result<(), Problem> {
    let Some(SavedBook { figures, program }) = book else { return Ok(()) };
    let roster = service.identity.roster.id();
    let origin = own_books::origin_of(roster, proposal, &program, &service.banks());
    let origin = Origin { arrival: BEFORE_THE_UPGRADE, ..origin };
    // With a key, so that approving again makes no new version.
    own_books::submit(hub, session, Some("interrupted".into()), figures, origin, Vec::new())
        .await
        .map(drop)
}

/// Whether the bank has given `new`, or the last rerun of `old`, a book of its own. A backup, or a node
/// that died just after it took that book, still has the saved figures.
pub(crate) async fn is_outdated(hub: &Hub, old: &str, new: &str) -> Result<bool, Problem> {
    let view = hub.view();
    let service = view.service()?;
    if let Some(Fate::Rerun(last)) = view.fates.get(old)
        && has_book(service, last.clone()).await?
    {
        return Ok(true);
    }
    has_book(service, new.to_owned()).await
}

/// Whether the bank has given this release a book of its own for a session, on whichever disk.
async fn has_book(service: &Service, name: String) -> Result<bool, Problem> {
    service.query(move |_, disk| has_book_after(disk, &name, BEFORE_THE_UPGRADE)).await
}

/// The bank has given a session a book of its own, so any saved figures for it are no longer its last.
pub(crate) async fn outdate(hub: &Arc<Hub>, session: &str) -> Result<(), Problem> {
    let view = hub.view();
    let is_for_it = |(name, fate): &(&String, &Fate)| match fate {
        Fate::Waiting => *name == session && view.opened.contains(session),
        Fate::Rerun(new) => new == session,
        Fate::Settled => false,
    };
    let Some((old, _)) = view.fates.iter().find(is_for_it) else { return Ok(()) };
    let old = name_digest(old);
    hub.with_archive(move |hub| hub.archive.transact(|disk| FIGURES.remove(disk, &old))).await
}

/// Takes part in a session that the others have opened since the upgrade, if it has the very terms
/// that this bank had approved alone before it.
async fn resume(hub: &Arc<Hub>, name: &str) -> Result<(), Problem> {
    let view = hub.view();
    let old = name.to_owned();
    let read =
        move |disk: &mut dyn Disk| (PROPOSALS.get(disk, &name_digest(&old)), figures(disk, &old));
    let (proposal, figures) = hub.with_archive(|hub| hub.archive.transact(read)).await?;
    let Some((proposal, session)) = proposal.zip(view.session(name)) else { return Ok(()) };
    let service = view.service()?;
    // Under a later roster, a quorum of newcomers may have opened a name that had run before.
    if session.proposal != proposal.digest() || !service.identity.roster.is_upgrade() {
        return Ok(());
    }
    // A receipt shows that the session had opened before. This disk may lack a later `cancel`.
    let (own, rosters) = (name.to_owned(), view.rosters.clone());
    let old = hub.with_archive(move |hub| hub.archive.submissions(&own, &rosters)).await?;
    let declined = service.query(|engine, _| engine.declined()).await?;
    if old.iter().any(|own| own.receipt.is_some()) || declined.contains(name) {
        return Ok(());
    }
    proposals::approve(hub, proposal).await?;
    file(hub, service, name.to_owned(), session.proposal, figures).await
}

/// Erases an interrupted session's figures at the bank's wish. Says whether there is such a session.
pub(crate) async fn discard(hub: &Arc<Hub>, name: String) -> Result<bool, Problem> {
    let view = hub.view();
    match view.interruption(&name).filter(|_| view.fates.contains_key(&name)) {
        Some(refusal) if refusal.code != Code::Closed => Err(refusal),
        Some(_) => {
            // The others may yet open that name, and a backup must not bring the approval back.
            match view.service()?.command(Command::Decline(name.clone())).await {
                Err(problem) if problem.code != Code::Closed => return Err(problem),
                Ok(_) | Err(_) => {}
            }
            hub.with_archive(move |hub| decide(hub, &name, Fate::Settled)).await.map(|()| true)
        }
        None => Ok(false),
    }
}

/// Erases the figures of each interrupted session once it, or its rerun, has a result, or the bank has
/// left. A session of its name that a quorum has opened since takes them over.
pub(crate) async fn tend(hub: Arc<Hub>) {
    let finished = |view: &View| {
        let has_left = view.service.as_ref().is_some_and(|service| service.has_left);
        let has_result = |(name, fate): &(&String, &Fate)| match fate {
            Fate::Waiting => has_left || (view.has_run(name) && view.engine.caught_up),
            Fate::Rerun(new) => has_left || view.result(new).is_some(),
            Fate::Settled => false,
        };
        view.fates.iter().find(has_result).map(|(name, _)| name.clone())
    };
    while hub.view().fates.values().any(|fate| *fate != Fate::Settled) {
        let view = hub.view_when(Duration::MAX, |view| finished(view).is_some()).await;
        let Some(name) = finished(&view) else { continue };
        if view.fates[&name] == Fate::Waiting
            && let Err(problem) = resume(&hub, &name).await
        {
            if problem.code == Code::Unavailable {
                tokio::time::sleep(RETRY).await;
                continue;
            }
            tracing::warn!(session = name, cause = problem.message, "the saved book is not filed");
        }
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
