//! What other members have approved and this bank has not, and what it must be warned of.

use super::{persons, series};
use crate::{
    api::{
        Awaiting, Code, Problem, Proposals, Proposed, ProposedRoster, ProposedTerms,
        ProposedUpgrade, RosterFile, TermsRequest,
    },
    hub::{Hub, NodeView, unix_ms},
    service::{Service, names},
    terms,
};
use std::{cmp::Reverse, collections::BTreeSet, sync::Arc, time::Duration};
use tidewater_base::{Digest, Party, Revision};
use tidewater_protocol::{
    Phase,
    decisions::Subject,
    membership::{Change, PATIENCE_S},
};
use tokio::time::{Instant, timeout_at};

/// How many terms one request compares, since each is fetched and compiled.
const MAX_COMPARED: usize = 8;
/// How long it waits for them all.
const PATIENCE: Duration = Duration::from_secs(10);

fn own_change(view: &NodeView) -> Option<Change> {
    view.engine.decisions.latest(&Subject::Roster).and_then(Change::of)
}

/// The changes of roster or release that others approve and this bank does not.
pub(crate) fn changes_by_others(view: &NodeView, service: &Service) -> Vec<(Change, Vec<Party>)> {
    let (mut all, own) = (all_changes(view, service), own_change(view));
    all.retain(|(change, voters)| Some(*change) != own && *voters != [service.identity.me]);
    all
}

/// The changes of roster that any member approves, with most votes first.
fn all_changes(view: &NodeView, service: &Service) -> Vec<(Change, Vec<Party>)> {
    let mut all: Vec<(Change, Vec<Party>)> = Vec::new();
    for (party, card) in service.identity.roster.cards().iter().enumerate() {
        let decision = view.engine.series.decisions.get(&card.name, &Subject::Roster);
        let Some(change) = decision.and_then(Change::of) else { continue };
        match all.iter_mut().find(|(other, _)| *other == change) {
            Some((_, voters)) => voters.push(party),
            None => all.push((change, vec![party])),
        }
    }
    let is_over = |at: u64| at.saturating_add(PATIENCE_S) <= unix_ms() / 1000;
    all.retain(|(change, _)| !change.at.is_some_and(is_over));
    all.sort_by_key(|(_, voters)| Reverse(voters.len()));
    all
}

/// The part of what awaits the bank that the status has.
pub(crate) fn status(view: &NodeView, service: &Service) -> Awaiting {
    let mut awaiting = Awaiting::default();
    // A ledger that is behind may show votes that have been withdrawn since.
    if service.has_left || !view.engine.active {
        return awaiting;
    }
    for (Change { successor, at: at_unix_s, upgrade }, voters) in changes_by_others(view, service) {
        let approved_by = names(service, voters.into_iter());
        if let Some(terms) = upgrade {
            awaiting.upgrades.push(ProposedUpgrade {
                release: terms.to.release,
                version: terms.to.version.to_string(),
                rulebook: terms.to.rulebook,
                at_unix_s,
                need: terms.need,
                test_only: terms.test_only,
                staged: view.engine.upgrades.staged.get(&service.identity.me) == Some(&terms.to),
                approved_by,
            });
            continue;
        }
        let offered = view.heard.rosters.get(&successor);
        let is_agreed = own_change(view).is_some_and(|own| own.successor == successor);
        awaiting.rosters.push(ProposedRoster {
            fingerprint: successor,
            at_unix_s,
            approved_by,
            changes: offered.map(|offered| offered.difference.clone()),
            drops_own_key: offered.is_some_and(|offered| offered.drops_own_key && !is_agreed),
        });
    }
    awaiting.timetables = view.heard.timetables.clone();
    awaiting.warnings = warnings(&awaiting);
    awaiting
}

fn warnings(awaiting: &Awaiting) -> Vec<String> {
    let rosters = awaiting.rosters.iter().filter(|roster| roster.drops_own_key).map(|roster| {
        format!(
            "This bank's key would go: the roster {} removes or replaces it, and is approved by {}. If \
             this bank has not asked for that, tell the other members now.",
            roster.fingerprint,
            roster.approved_by.join(", ")
        )
    });
    let timetables = awaiting.timetables.iter().map(|other| {
        let days = if other.days.is_empty() { "every day".into() } else { other.days.join(",") };
        format!(
            "The timetable of {} differs from that of {}, first for {}. Theirs is {}, {days}. Compare the \
             holidays too, and set the order again.",
            other.prefix,
            other.banks.join(", "),
            other.first_night,
            other.cutoff
        )
    });
    rosters.chain(timetables).collect()
}

/// Writes each warning to the node's log once. `logged` has those that stood at the last call.
pub(super) fn log_warnings(view: &NodeView, logged: &mut BTreeSet<String>) {
    let Some(service) = &view.service else { return };
    let standing = BTreeSet::from_iter(status(view, service).warnings);
    standing.difference(logged).for_each(|warning| tracing::warn!(warning, "look into this"));
    *logged = standing;
}

/// All that awaits the bank, with what each would change.
pub(crate) async fn proposals(hub: &Arc<Hub>) -> Result<Proposals, Problem> {
    let deadline = Instant::now() + PATIENCE;
    let has_files = |view: &NodeView| {
        let rosters = view.service.iter().flat_map(|service| status(view, service).rosters);
        rosters.into_iter().all(|roster| roster.changes.is_some())
    };
    let view = hub.view_when(PATIENCE / 3, has_files).await;
    let service = view.service()?;
    service.check_membership()?;
    if !view.engine.active {
        return Err(tidewater_protocol::Refusal::CatchingUp.into());
    }
    let Awaiting { rosters, upgrades, timetables, warnings } = status(&view, service);
    let mut terms = unapproved_terms(&view, service);
    for own in terms.iter_mut().take(MAX_COMPARED) {
        let request = TermsRequest { proposal: Some(own.proposal), ..TermsRequest::default() };
        match timeout_at(deadline, compare(hub, own, request)).await {
            Ok(Ok(())) => own.note = None,
            Ok(Err(problem)) => own.note = Some(problem.message),
            Err(_) => break,
        }
    }
    let (quorum, confirmations) =
        (service.identity.committee().quorum(), persons::list(hub).await?);
    let (orders, publications) =
        (series::orders(&view, service), series::publications(&view, service));
    Ok(Proposals {
        quorum,
        terms,
        orders,
        publications,
        rosters,
        upgrades,
        timetables,
        warnings,
        confirmations,
    })
}

/// The file of a roster that some member approves or that is in service, with the time that most approvals name.
pub(crate) fn roster_file(view: &NodeView, id: Digest) -> Result<RosterFile, Problem> {
    let service = view.service()?;
    if service.identity.roster.id() == id {
        return Ok((&*service.identity.roster).into());
    }
    if !view.engine.active {
        return Err(tidewater_protocol::Refusal::CatchingUp.into());
    }
    let mut changes = all_changes(view, service).into_iter().map(|(change, _)| change);
    let change = changes.find(|change| change.successor == id && change.upgrade.is_none());
    let unknown = "no member approves a roster with that fingerprint; see `tidewater proposals`, or give its file";
    let at_unix_s = change.ok_or_else(|| Problem::new(Code::NotFound, unknown))?.at;
    let own = view.approved(id).map(|approved| &approved.epoch.roster);
    let file = own.or(view.heard.rosters.get(&id).map(|offered| &offered.file));
    let unserved =
        || Problem::new(Code::Unavailable, "no member has served that roster's file yet");
    Ok(RosterFile { at_unix_s, ..file.ok_or_else(unserved)?.clone() })
}

async fn compare(
    hub: &Arc<Hub>,
    own: &mut ProposedTerms,
    request: TermsRequest,
) -> Result<(), Problem> {
    let job = terms::fetch_patiently(hub, &own.name, own.proposal).await?.job;
    own.forbidden = hub.config.policy.objection_to(&job);
    let shown = terms::show(hub, &own.name, request).await?;
    (own.compared_with, own.differences) = (shown.compared_with, shown.differences);
    (own.explanation, own.warnings) = (Some(shown.preview.explanation), shown.preview.warnings);
    Ok(())
}

/// The terms that are open or have some votes, and that the bank has neither approved nor cancelled.
fn unapproved_terms(view: &NodeView, service: &Service) -> Vec<ProposedTerms> {
    let sessions = view.engine.sessions.iter();
    let open = sessions.filter(|session| session.phase == Phase::Open && !session.approved);
    let open = open.map(|session| ProposedTerms {
        name: session.name.clone(),
        proposal: session.proposal,
        cutoff_unix_s: session.extended_to.or(crate::api::cutoff_unix_s(session.cutoff)),
        opened: true,
        ..ProposedTerms::default()
    });
    let mut unopened = terms::proposed(view, service);
    unopened.retain(|terms| terms.approved_by.iter().all(|bank| bank != service.bank()));
    unopened.sort_by_key(|terms| Reverse(terms.approved_by.len()));
    let unopened =
        unopened.into_iter().map(|Proposed { name, proposal, cutoff_unix_s, approved_by }| {
            ProposedTerms { name, proposal, cutoff_unix_s, approved_by, ..ProposedTerms::default() }
        });
    let awaited = open.chain(unopened).filter(|terms| !view.has_cancelled(&terms.name));
    let not_compared = |terms: ProposedTerms| {
        let note =
            format!("they are not compared here; `tidewater terms {}` does that", terms.name);
        let standing = view.engine.decisions.latest(&Subject::Approval(terms.name.clone()));
        let revision = standing.and_then(|own| own.revision.next()).map(Revision::get);
        ProposedTerms { note: Some(note), revision, ..terms }
    };
    awaited.map(not_compared).collect()
}
