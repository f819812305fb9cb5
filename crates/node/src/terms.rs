//! Other members' terms: who has approved which, fetching them, and how they differ.

use crate::{
    api::{cutoff_unix_s, *},
    handover::upgrade::as_it_ran,
    hub::{Hub, NodeView, blocking, parsing},
    proposals::{self, stored},
    queries, results,
    service::{Service, names},
};
use std::{sync::Arc, time::Duration};
use tidewater_base::Digest;
use tidewater_protocol::{Cutoff, Input, Proposal, orders::NightName};
use tidewater_tables::{differences, job_files};
use tokio::time::{Instant, sleep};

/// How long one request waits for terms to arrive.
const PATIENCE: Duration = Duration::from_secs(20);

pub(crate) fn proposed(view: &NodeView, service: &Service) -> Vec<Proposed> {
    let proposed = view.engine.approvals.iter().map(|approval| Proposed {
        name: approval.name.clone(),
        proposal: approval.proposal,
        cutoff_unix_s: cutoff_unix_s(approval.cutoff),
        approved_by: names(service, approval.by.iter().copied()),
    });
    proposed.collect()
}

/// The digest of the terms that an unfinished session has opened on.
pub(crate) fn opened(view: &NodeView, name: &str) -> Option<Digest> {
    view.engine.opened_on(name)
}

/// The terms with this digest, from this node's disk or else from those who approved them.
pub(crate) async fn fetch(
    hub: &Arc<Hub>,
    name: &str,
    digest: Digest,
    wait: Duration,
) -> Result<Proposal, Problem> {
    let deadline = Instant::now() + wait;
    let view = hub.view();
    let is_approved = view.engine.approvals.iter().any(|other| other.proposal == digest);
    loop {
        let own = hub.clone();
        match blocking(move || stored(&own, digest)).await? {
            Some(proposal) if proposal.name == name => return Ok(proposal),
            None if is_approved || opened(&view, name) == Some(digest) => {}
            _ => {
                let cause = format!("{name:?} has no terms with the digest {digest}");
                return Err(Problem::new(Code::NotFound, cause));
            }
        }
        hub.view().service()?.tell(Input::Seek(digest));
        if Instant::now() >= deadline {
            let cause = "the terms have yet to arrive from those who approved them; try again";
            return Err(Problem::new(Code::Unavailable, cause));
        }
        sleep(Duration::from_millis(100)).await;
    }
}

/// Fetches terms that a request names by their digest.
pub(crate) async fn fetch_patiently(
    hub: &Arc<Hub>,
    name: &str,
    digest: Digest,
) -> Result<Proposal, Problem> {
    fetch(hub, name, digest, PATIENCE).await
}

/// The digest of the terms that a session runs or ran on.
/// The digest of the terms that a session has opened on, also once it has its result.
pub(crate) async fn settled(
    hub: &Arc<Hub>,
    view: &NodeView,
    name: &str,
) -> Result<Option<Digest>, Problem> {
    let hub = hub.clone();
    let Some(summary) = view.named_result(name)?.cloned() else { return Ok(opened(view, name)) };
    let certificate = blocking(move || results::certificate(&hub, &summary)).await?;
    Ok(certificate.map(|certificate| certificate.statement.proposal))
}

async fn settled_terms(hub: &Arc<Hub>, name: &str) -> Result<Proposal, Problem> {
    let view = hub.view();
    let digest = settled(hub, &view, name).await?.or(view.session(name).map(|own| own.proposal));
    let proposal = fetch_patiently(hub, name, digest.ok_or_else(|| view.missing(name))?).await?;
    Ok(as_it_ran(proposal, members_then(hub, name).await?.as_deref()))
}

/// The members of the roster that ran a session, if that has ended.
async fn members_then(hub: &Arc<Hub>, name: &str) -> Result<Option<Vec<String>>, Problem> {
    let Some(id) = hub.view().result(name).map(|result| result.roster) else { return Ok(None) };
    let epochs = hub.with_archive(|hub| hub.archive.epochs()).await?;
    let ran = epochs.iter().find(|epoch| epoch.roster.roster().is_ok_and(|own| own.id() == id));
    Ok(ran.map(|epoch| epoch.roster.names()))
}

pub(crate) async fn show(
    hub: &Arc<Hub>,
    name: &str,
    request: TermsRequest,
) -> Result<Terms, Problem> {
    let view = hub.view();
    let service = view.service()?.clone();
    let settled = settled(hub, &view, name).await?;
    let mut rivals = proposed(&view, &service);
    rivals.retain(|other| other.name == name);
    let is_by =
        |other: &&Proposed| request.by.as_ref().is_none_or(|by| other.approved_by.contains(by));
    let is_own = |other: &Proposed| other.approved_by.iter().any(|by| by == service.bank());
    // Among equals, another member's terms are the ones that this bank has yet to read.
    let most = rivals.iter().filter(is_by).max_by_key(|it| (it.approved_by.len(), !is_own(it)));
    // The bank's own approval may still be on its way to the ledger.
    let own =
        view.session(name).filter(|_| request.by.as_ref().is_none_or(|by| by == service.bank()));
    let most = most.map(|it| it.proposal).or(own.map(|it| it.proposal));
    let digest = request.proposal.or(settled).or(most).ok_or_else(|| {
        let nobody =
            request.by.as_ref().map_or("no member has".into(), |by| format!("{by} has not"));
        Problem::new(Code::NotFound, format_args!("{nobody} approved a session named {name:?}"))
    })?;
    let chosen = rivals.extract_if(.., |other| other.proposal == digest).next();
    let proposal = fetch_patiently(hub, name, digest).await?;
    let earlier = match (&request.against, &request.against_session) {
        (Some(_), _) => None,
        (None, Some(other)) => Some((other.clone(), settled_terms(hub, other).await?)),
        (None, None) => usual_comparison(hub, name, digest).await?,
    };
    let then = members_then(hub, name).await?.filter(|_| settled == Some(digest));
    let hub = hub.clone();
    parsing(move || {
        let banks = service.banks();
        let mut preview = match &then {
            Some(members) => proposals::review(&proposal, members.len())?,
            None => proposals::preview(&proposal, &banks)?,
        };
        queries::inform(&hub, &proposal, &mut preview)?;
        let proposal = as_it_ran(proposal, then.as_deref());
        let earlier = match request.against {
            None => earlier,
            Some(mut program) => {
                queries::name_series(&mut program, NightName::of(&proposal.name).stem());
                let own =
                    Proposal { job: proposals::job(&hub, program, &banks)?, ..proposal.clone() };
                let own = queries::resolved_by_hand(&hub, &view, own, false)?;
                proposals::preview(&own, &banks)?;
                Some(("the given job".into(), own))
            }
        };
        let files = if request.files { job_files(&proposal.job, &banks) } else { Vec::new() };
        Ok(Terms {
            preview,
            opened: settled == Some(digest),
            approved_by: chosen.map(|chosen| chosen.approved_by).unwrap_or_default(),
            rivals,
            differences: earlier
                .iter()
                .flat_map(|(_, old)| compare(old, &proposal, &banks))
                .collect(),
            compared_with: earlier.map(|(what, _)| what),
            files: files
                .into_iter()
                .map(|(name, text)| (name, String::from_utf8_lossy(&text).into()))
                .collect(),
        })
    })
    .await
}

/// This bank's own other terms of that name, or else last night's.
async fn usual_comparison(
    hub: &Arc<Hub>,
    name: &str,
    digest: Digest,
) -> Result<Option<(String, Proposal)>, Problem> {
    let view = hub.view();
    let session = name.to_owned();
    let own = view.service()?.query(move |engine, _| engine.approved(&session)).await?;
    if let Some(own) = own.filter(|own| *own != digest) {
        return Ok(Some(("this bank's own terms".into(), fetch_patiently(hub, name, own).await?)));
    }
    let before = view.result(name).map_or(usize::MAX, |result| result.index as usize);
    let own = hub.clone();
    let session = name.to_owned();
    match blocking(move || results::night_before(&own, &session, before, |_| true)).await? {
        Some(night) => Ok(Some((night.name.clone(), settled_terms(hub, &night.name).await?))),
        None => Ok(None),
    }
}

fn compare(old: &Proposal, new: &Proposal, banks: &[String]) -> Vec<Difference> {
    let spell = |cutoff| match cutoff {
        Cutoff::Manual => "manual".into(),
        Cutoff::At(at) => {
            jiff::Timestamp::from_second(at as i64).map_or(at.to_string(), |at| at.to_string())
        }
    };
    let one =
        |what: &str, example| Difference { what: what.into(), count: 1, examples: vec![example] };
    let mut found = differences(&old.job, &new.job, banks);
    // Another night has another cut-off as a matter of course.
    if old.name == new.name && old.cutoff != new.cutoff {
        found.push(one(
            "cut-off changed",
            format!("{} to {}", spell(old.cutoff), spell(new.cutoff)),
        ));
    }
    if old.cold != new.cold {
        found.push(one("cold changed", format!("{} to {}", old.cold, new.cold)));
    }
    found
}
