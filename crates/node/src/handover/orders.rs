//! What an operator says about the next roster, and is told of it.

use super::absentees::absentees;
use crate::{
    api::{
        Code, HandoverStage, HandoverStatus, Problem, RosterChange, Term, check_stayers, upgrading,
        verify_lineage,
    },
    hub::{Approved, Hub, View, blocking},
};
use std::{sync::Arc, time::Duration};
use tidewater_base::{Card, PartySet, Roster};
use tidewater_protocol::membership::{Command, HandoverPhase};

/// Far longer than a node takes to save a term.
const FOLLOWING: Duration = Duration::from_secs(10);

/// Approves the next roster. If `next` holds its succession, the change is already a fact.
pub(crate) async fn approve(hub: &Arc<Hub>, next: Term) -> Result<RosterChange, Problem> {
    let view = hub.view();
    let service = view.service()?;
    let terms = hub.with_archive(|hub| hub.archive.terms()).await?;
    if let Some(upgraded) =
        upgrading(&terms).filter(|_| next.succession.is_some() && !service.has_left)
    {
        return follow_upgrade(hub, upgraded.roster.roster().map_err(Problem::invalid)?, next)
            .await;
    }
    let shared = hub.clone();
    let current = service.identity.roster.clone();
    let term = next.clone();
    let (roster, mut change) = blocking(move || examine(&shared, &current, &term)).await?;
    let successor = change.successor;
    if successor == service.identity.roster.id() {
        return Ok(change);
    }
    if next.succession.is_none() {
        service.command(Command::Approve(successor).into()).await?;
        let handover = hub.view().engine.handover.clone();
        change.sessions = handover.map(|own| own.sessions).unwrap_or_default();
    }
    hub.with_archive(move |hub| {
        let _writing = hub.writing();
        hub.archive.set_approved_term(&next)?;
        hub.update(|view| view.successor = Some(Arc::new(Approved { roster, term: next })));
        Ok(())
    })
    .await?;
    tracing::info!(%successor, "roster approved");
    Ok(change)
}

/// Takes the proof of what followed the roster that this node has upgraded. Without that no later change
/// may be followed, as the node would never learn which result was that roster's last.
async fn follow_upgrade(
    hub: &Arc<Hub>,
    upgraded: Roster,
    next: Term,
) -> Result<RosterChange, Problem> {
    if next.roster.predecessor != Some(upgraded.id()) {
        return Err(Problem::invalid(format_args!(
            "this node's upgrade is not certified yet, so first give it the term that follows roster {}",
            upgraded.id()
        )));
    }
    let (shared, term) = (hub.clone(), next.clone());
    let (roster, change) = blocking(move || examine(&shared, &upgraded, &term)).await?;
    let brought = Arc::new(Approved { roster, term: next });
    hub.update(|view| view.successor = Some(brought.clone()));
    let is_taken =
        |view: &View| view.successor.as_ref().is_none_or(|it| !Arc::ptr_eq(it, &brought));
    let mut views = hub.watch();
    match tokio::time::timeout(FOLLOWING, views.wait_for(is_taken)).await {
        Ok(_) => Ok(change),
        Err(_) => {
            Err(Problem::new(Code::Unavailable, "this node has not taken that term; try again"))
        }
    }
}

/// Takes this bank's approval back. The roster stays on file, in case a quorum was quicker.
pub(crate) async fn withdraw(hub: &Hub) -> Result<(), Problem> {
    hub.view().service()?.command(Command::Withdraw.into()).await?;
    tracing::info!("approval of a roster withdrawn");
    Ok(())
}

/// Checks that `next` follows `current`, or is it, and says what it changes.
fn examine(
    hub: &Hub,
    current: &Roster,
    next: &Term,
) -> Result<(Arc<Roster>, RosterChange), Problem> {
    let roster = Arc::new(next.roster.roster().map_err(Problem::invalid)?);
    if roster.id() != current.id() {
        if roster.predecessor() != Some(current.id()) {
            let id = current.id();
            return Err(Problem::invalid(format_args!(
                "the new roster must name the one in service, {id}, as its predecessor"
            )));
        }
        if next.succession.is_some() {
            proven(current, next).map_err(Problem::invalid)?;
        } else {
            check_stayers(current, &roster).map_err(Problem::invalid)?;
        }
    }
    let find = |roster: &Roster, name| roster.cards().iter().find(|c| c.name == name).cloned();
    let names = |roster: &Roster, keep: &dyn Fn(&Card) -> bool| {
        roster.cards().iter().filter(|card| keep(card)).map(|card| card.name.clone()).collect()
    };
    let change = RosterChange {
        successor: roster.id(),
        added: names(&roster, &|card| find(current, card.name.clone()).is_none()),
        removed: names(current, &|card| find(&roster, card.name.clone()).is_none()),
        changed: names(&roster, &|card| {
            find(current, card.name.clone()).is_some_and(|old| old != *card)
        }),
        stays: hub.folder.identity_in(roster.clone()).map_err(Problem::invalid)?.is_some(),
        sessions: Vec::new(),
    };
    // The others count this bank among those that stay, and a node in a new folder brings nothing.
    let bank = hub.view().service()?.bank().to_owned();
    if next.succession.is_none() && !change.stays && change.changed.contains(&bank) {
        return Err(Problem::invalid(
            "the new card with this bank's name has a key that is not in this folder. If the bank \
             moves to a new folder, the other members approve that without it; move one at a time",
        ));
    }
    Ok((roster, change))
}

/// Checks that a quorum of `current` handed over to `next`.
pub(super) fn proven(current: &Roster, next: &Term) -> Result<(), String> {
    verify_lineage(&[Term { roster: current.into(), succession: None }, next.clone()]).map(drop)
}

/// The change that is under way, if any.
pub(crate) fn status(view: &View) -> Option<HandoverStatus> {
    let service = view.service.as_ref()?;
    let current = &service.identity.roster;
    let mut status = HandoverStatus {
        successor: current.id(),
        stage: HandoverStage::Incoming,
        waiting_for: Vec::new(),
        sessions: Vec::new(),
    };
    if service.has_left {
        let successor = *view.rosters.iter().skip_while(|id| **id != current.id()).nth(1)?;
        return Some(HandoverStatus { successor, stage: HandoverStage::Left, ..status });
    }
    if view.awaits_transfer {
        return Some(status);
    }
    let handover = view.engine.handover.as_ref()?;
    let names = |roster: &Roster, parties: PartySet| -> Vec<String> {
        parties.iter().map(|party| roster.cards()[party].name.clone()).collect()
    };
    status.successor = handover.successor;
    status.stage = match &handover.stage {
        HandoverPhase::Founding => {
            let candidate = view.candidate.as_ref();
            let absent = candidate.map(|next| {
                names(&next.roster, next.waiting_for() | next.absent(current, &service.network))
            });
            status.waiting_for = absent.unwrap_or_default();
            if let Some(next) = view.approved(handover.successor) {
                status.waiting_for.extend(names(current, absentees(view, current, &next.roster)));
                status.waiting_for.sort();
                status.waiting_for.dedup();
            }
            HandoverStage::Founding
        }
        HandoverPhase::Proposed if handover.votes.len() < current.committee().quorum() => {
            status.waiting_for = names(current, current.committee().all() - handover.votes);
            HandoverStage::Proposed
        }
        HandoverPhase::Proposed => {
            status.sessions = handover.sessions.clone();
            HandoverStage::Proposed
        }
        HandoverPhase::Withdrawing => HandoverStage::Withdrawing,
        HandoverPhase::Chosen => HandoverStage::Chosen,
        HandoverPhase::Certified(_) if view.approved(handover.successor).is_some() => {
            HandoverStage::Certified
        }
        HandoverPhase::Certified(_) => HandoverStage::NeedsRoster,
    };
    Some(status)
}
