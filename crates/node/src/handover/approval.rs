//! What an operator says about the next roster, and is told of it.

use super::{later, state::NodeState};
use crate::{
    Error,
    api::{
        Code, Epoch, HandoverStage, HandoverStatus, Problem, RosterChange, RosterFile,
        check_stayers, verify_lineage,
    },
    error::folder_problem,
    hub::{Approved, Hub, NodeView, blocking, unix_ms},
    proposals, schedule,
    service::Service,
};
use std::{sync::Arc, time::Duration};
use tidewater_base::{Card, Digest, PartySet, Revision, Roster};
use tidewater_protocol::{
    Cutoff, Proposal, Refusal,
    decisions::{self, Subject, Value},
    membership::{Change, Copies, Handover, HandoverPhase, PATIENCE_S},
};

/// The start of the year 9000, well within what a calendar can count to.
const LAST_TIME_S: u64 = 221_845_392_000;
/// A change keeps this far from a series' last cut-off, whose night must have ended, and from its next,
/// whose night must still get its books if the change lapses.
const CLEARANCE_S: [u64; 2] = [3600, 2 * 3600];

/// How an operator approves a roster.
pub(crate) struct Approving {
    pub revision: Revision,
    /// How long to wait for the ledger.
    pub wait: Duration,
    /// Whether its time may be near a cut-off.
    pub force: bool,
    /// Whether it may end the kept nights.
    pub forget_kept: bool,
}

/// The kept nights that a change ends. Shares lie at the members' positions, so even a new order of them does.
fn ended_nights(view: &NodeView, current: &Roster, next: &Roster) -> Vec<String> {
    let ends_them = current.names().ne(next.names());
    view.engine.kept.iter().filter(|_| ends_them).map(|night| night.name.clone()).collect()
}

/// The orders and the unsealed sessions whose jobs a change stops, as it does any with a table over `bank`.
fn stopped_jobs(hub: &Hub, current: &Roster, next: &Roster) -> Vec<String> {
    let [now, then] = [current, next].map(|roster| Vec::from_iter(roster.names()));
    if now == then {
        return Vec::new();
    }
    let view = hub.view();
    let orders = view.given_orders().into_keys().filter_map(|prefix| {
        Some((format!("the order {prefix:?}"), schedule::job_of(hub, &prefix).ok()?))
    });
    let unsealed = view.plans.iter().filter(|(name, _)| !view.is_sealed(name));
    let sessions =
        unsealed.map(|(name, (_, plan))| (format!("the session {name:?}"), plan.job().clone()));
    let stopped = |(what, job)| {
        let proposal = Proposal { name: "next".into(), job, cutoff: Cutoff::Manual, cold: false };
        let cause = proposals::preview(&proposal, &then).err()?;
        proposals::preview(&proposal, &now).is_ok().then(|| format!("{what}: {cause}"))
    };
    orders.chain(sessions).filter_map(stopped).collect()
}

impl Approved {
    /// Whether it would now end kept nights without the bank's word. They may have opened since its approval.
    pub(super) fn lacks_consent(&self, view: &NodeView, current: &Roster) -> bool {
        view.engine.handover.as_ref().is_none_or(|it| !it.may_forget)
            && !ended_nights(view, current, &self.roster).is_empty()
    }
}

/// Approves the next roster. If `next` holds its succession, the change is already a fact.
pub(crate) async fn approve(
    hub: &Arc<Hub>,
    mut next: Epoch,
    how: Approving,
) -> Result<RosterChange, Problem> {
    let at = next.roster.at_unix_s.take();
    let view = hub.view();
    let service = view.service()?;
    let shared = hub.clone();
    let before = next.roster.predecessor.filter(|_| next.succession.is_some());
    let current = before.and_then(|id| later::roster(&view, id));
    let current = current.unwrap_or_else(|| service.identity.roster.clone());
    let epoch = next.clone();
    let examined = blocking(move || examine(&shared, &current, &epoch)).await;
    // Only a succession is judged without the ledger, which may have gone on to another roster.
    let (roster, mut change) = examined.map_err(|refusal| match view.current() {
        Err(doubt) if before.is_none() => crate::server::doubted(doubt, &refusal),
        _ => refusal,
    })?;
    let (serving, successor) = (service.identity.roster.id(), change.successor);
    crate::authorization::describe(format_args!("the roster {successor}"));
    if successor == serving {
        return Ok(change);
    }
    let approved = Arc::new(Approved { roster, epoch: next });
    if before.is_some() {
        let proven = approved.clone();
        hub.with_archive(move |hub| later::add(hub, proven)).await?;
        if before != Some(serving) {
            return Ok(change);
        }
    }
    if before.is_some() || chosen(&view, serving) == Some(successor) {
        return keep(hub, approved).await.map(|()| change);
    }
    at.map_or(Ok(()), |at| check_time(&view, at, how.force))?;
    if !how.forget_kept && !change.forgets.is_empty() {
        return Err(Problem::invalid(format_args!(
            "a change of members ends every kept night, and no query could then read {}; to agree to that, \
             give --forget-kept (`forget_kept=true` in the API)",
            change.forgets.join(", ")
        )));
    }
    let value = match how.forget_kept {
        true => Value::ForgettingRoster { successor, at },
        false => Change::to(successor, at).into(),
    };
    let start = decisions::Command::Start(Subject::Roster, how.revision, value);
    // The file is kept only for an approval that stands, or a stale one would displace it.
    let posted = service.command(start.clone().into()).await;
    let decided = match posted {
        Ok(_) => {
            keep(hub, approved.clone()).await?;
            decide(hub, serving, start, how.wait).await
        }
        Err(problem) => Err(problem),
    };
    match (decided, chosen(&hub.view(), serving)) {
        (Err(_), Some(chosen)) if chosen == successor => keep(hub, approved).await?,
        (Err(_), Some(chosen)) => return Err(too_late(chosen)),
        (decided, _) => decided?,
    }
    change.sessions =
        hub.view().engine.handover.clone().map(|own| own.sessions).unwrap_or_default();
    tracing::info!(%successor, "roster approved");
    Ok(change)
}

/// Saves the next roster's file, from which the node founds it.
async fn keep(hub: &Arc<Hub>, approved: Arc<Approved>) -> Result<(), Problem> {
    hub.with_archive(move |hub| {
        let _writing = hub.writing();
        hub.archive.set_approved_epoch(&approved.epoch)?;
        hub.update(|view| view.successor = Some(approved));
        Ok(())
    })
    .await
}

/// Saves a peer's file of the next roster, if the bank's approval stands for that and this disk lacks it.
pub(super) fn regain(node: &NodeState, service: &Service, file: &RosterFile) -> Result<(), Error> {
    let (hub, Ok(roster)) = (&node.hub, file.roster()) else { return Ok(()) };
    // The view may lag behind an approval of another roster, whose file must stay.
    let _writing = hub.writing();
    let latest = service.query(|engine, _| engine.decisions().latest(&Subject::Roster));
    let standing = node.runtime.block_on(latest).ok().flatten().and_then(Change::of);
    let id = roster.id();
    if standing.is_some_and(|it| it.successor == id) && hub.view().approved(id).is_none() {
        let epoch = Epoch { roster: (&roster).into(), succession: None };
        hub.archive.set_approved_epoch(&epoch)?;
        let approved = Arc::new(Approved { roster: roster.into(), epoch });
        hub.update(|view| view.successor = Some(approved));
    }
    Ok(())
}

/// Waits for the ledger of the roster `serving` to take a decision on its successor. No later one may get it.
pub(crate) async fn decide(
    hub: &Hub,
    serving: Digest,
    command: decisions::Command,
    wait: Duration,
) -> Result<(), Problem> {
    tokio::select! {
        biased;
        view = hub.view_when(Duration::MAX, |view| chosen(view, serving).is_some()) => {
            Err(chosen(&view, serving).map_or_else(Problem::interrupted, too_late))
        }
        decided = hub.decide(command, wait) => decided,
    }
}

/// The roster that a quorum has chosen to follow this one, as far as this node knows.
pub(crate) fn chosen(view: &NodeView, serving: Digest) -> Option<Digest> {
    let is_final =
        |own: &&Handover| matches!(own.stage, HandoverPhase::Chosen | HandoverPhase::Certified(_));
    let followed = view.rosters.iter().skip_while(|id| **id != serving).nth(1).copied();
    followed.or(view.engine.handover.as_ref().filter(is_final).map(|own| own.successor))
}

fn too_late(chosen: Digest) -> Problem {
    let message =
        format!("a quorum has already chosen roster {chosen}; change that once it serves");
    Problem::new(Code::Conflict, message)
}

/// Refuses a time that is over, or that is near a cut-off of one of this bank's series.
pub(crate) fn check_time(view: &NodeView, at: u64, force: bool) -> Result<(), Problem> {
    if at.saturating_add(PATIENCE_S) <= unix_ms() / 1000 || at > LAST_TIME_S {
        return Err(Problem::invalid(
            "the time in this roster's file is over, or no date; make the file again with a new `--at`",
        ));
    }
    let [before, after] = CLEARANCE_S;
    let mut nights =
        view.given_orders().into_values().map(|order| order.next(at.saturating_sub(before)));
    match nights.find(|night| night.cutoff_unix_s < at + after && !force) {
        Some(night) => Err(Problem::invalid(format_args!(
            "the cut-off of {:?} is less than an hour before that time, or two hours after it, so \
             that night could hold the change up or miss its books; choose another time, or give --force",
            night.name
        ))),
        None => Ok(()),
    }
}

/// Takes this bank's approval back. The roster stays on file, in case a quorum was quicker.
pub(crate) async fn withdraw(
    hub: &Hub,
    under: Option<Digest>,
    meant: Option<Revision>,
    wait: Duration,
) -> Result<(), Problem> {
    if meant.is_some() && under.is_none() {
        return Err(Problem::invalid(
            "each roster numbers its approvals afresh, so a revision needs the fingerprint of the \
             roster in service; give --under FINGERPRINT (`under` in the API)",
        ));
    }
    let view = hub.view();
    let serving = view.service()?.identity.roster.id();
    let under = under.unwrap_or(serving);
    if under != serving && chosen(&view, under).is_none() {
        return Err(match view.engine.active && chosen(&view, serving).is_none() {
            true => {
                Problem::invalid(format_args!("this node serves roster {serving}, and not {under}"))
            }
            false => Refusal::CatchingUp.into(),
        });
    }
    decide(hub, under, decisions::Command::end(Subject::Roster, meant), wait).await?;
    tracing::info!("approval of a roster withdrawn");
    Ok(())
}

/// Checks that `next` follows `current`, or is it, and says what it changes.
fn examine(
    hub: &Hub,
    current: &Roster,
    next: &Epoch,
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
        } else if roster.is_upgrade() {
            return Err(Problem::invalid(
                "that roster is another release's; use `tidewater upgrade approve`",
            ));
        } else {
            check_stayers(current, &roster).map_err(Problem::invalid)?;
            check_retired(&hub.view().epochs, current, &roster)?;
        }
    }
    let find = |roster: &Roster, name| roster.cards().iter().find(|c| c.name == name).cloned();
    let names = |roster: &Roster, keep: &dyn Fn(&Card) -> bool| {
        roster.cards().iter().filter(|card| keep(card)).map(|card| card.name.clone()).collect()
    };
    let own = hub.view().service()?.card().clone();
    let change = RosterChange {
        successor: roster.id(),
        added: names(&roster, &|card| find(current, card.name.clone()).is_none()),
        removed: names(current, &|card| find(&roster, card.name.clone()).is_none()),
        changed: names(&roster, &|card| {
            find(current, card.name.clone()).is_some_and(|old| old != *card)
        }),
        stays: hub
            .folder
            .next_identity(&own, roster.clone())
            .map_err(|it| folder_problem(it, Code::Invalid))?
            .is_some(),
        sessions: Vec::new(),
        forgets: ended_nights(&hub.view(), current, &roster),
        stops: stopped_jobs(hub, current, &roster),
    };
    // The others count this bank among those that stay, and a node in a new folder brings nothing.
    if next.succession.is_none() && !change.stays && change.changed.contains(&own.name) {
        return Err(Problem::invalid(
            "the new card with this bank's name has a key that is not in this folder. If the bank \
             moves to a new folder, the other members approve that without it; move one at a time",
        ));
    }
    Ok((roster, change))
}

/// Refuses to bring back a key that its bank has replaced, since that is erased, lost or stolen.
fn check_retired(epochs: &[Epoch], current: &Roster, next: &Roster) -> Result<(), Problem> {
    let has_key =
        |cards: &[Card], of: &Card| cards.iter().any(|it| it.signing_key == of.signing_key);
    let is_retired = |card: &&Card| {
        !has_key(current.cards(), card)
            && epochs.array_windows().any(|[before, after]| {
                let (before, after) = (&before.roster.members, &after.roster.members);
                has_key(before, card)
                    && !has_key(after, card)
                    && after.iter().any(|it| it.name == card.name)
            })
    };
    next.cards().iter().find(is_retired).map_or(Ok(()), |card| {
        Err(Problem::invalid(format_args!(
            "the new card of {:?} has a key that an earlier change replaced; ask that bank for its present card",
            card.name
        )))
    })
}

/// Checks that a quorum of `current` handed over to `next`.
pub(super) fn proven(current: &Roster, next: &Epoch) -> Result<(), String> {
    verify_lineage(&[Epoch { roster: current.into(), succession: None }, next.clone()]).map(drop)
}

/// The change that is under way, if any.
pub(crate) fn status(view: &NodeView) -> Option<HandoverStatus> {
    let service = view.service.as_ref()?;
    let current = &service.identity.roster;
    let mut status = HandoverStatus {
        successor: current.id(),
        at_unix_s: None,
        stage: HandoverStage::Incoming,
        waiting_for: Vec::new(),
        sessions: Vec::new(),
        other_times: Vec::new(),
    };
    if service.has_left {
        let successor = *view.rosters.iter().skip_while(|id| **id != current.id()).nth(1)?;
        return Some(HandoverStatus { successor, stage: HandoverStage::Left, ..status });
    }
    if view.awaits_transfer {
        return Some(status);
    }
    let handover = view.engine.handover.as_ref().filter(|it| !it.is_upgrade)?;
    let names = |roster: &Roster, parties: PartySet| -> Vec<String> {
        parties.iter().map(|party| roster.cards()[party].name.clone()).collect()
    };
    (status.successor, status.at_unix_s) = (handover.successor, handover.at);
    status.other_times = names(current, handover.other_times);
    status.stage = match &handover.stage {
        HandoverPhase::Founding if view.approved(handover.successor).is_none() => {
            HandoverStage::NeedsRoster
        }
        HandoverPhase::Founding
            if view
                .approved(handover.successor)
                .is_some_and(|it| it.lacks_consent(view, current)) =>
        {
            HandoverStage::NeedsConsent
        }
        HandoverPhase::Founding => {
            let candidate = view.candidate.as_ref();
            let absent = candidate.map(|next| {
                names(&next.roster, next.waiting_for() | next.absent(current, &service.network))
            });
            status.waiting_for = absent.unwrap_or_default();
            match handover.copies {
                Copies::NeedRoom(cramped) => {
                    status.waiting_for = names(current, cramped);
                    HandoverStage::NeedsRoom
                }
                Copies::Pending | Copies::Kept => HandoverStage::Founding,
            }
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
