//! The changes that need a second person: what that person is shown of each, and what their word is bound to.
//!
//! Each function returns only if the request in hand may go on.

use super::{
    persons::{Change, agree, waive},
    policy,
};
use crate::{
    api::{
        Epoch, FOLDER_TOKEN, Preview, Problem, Review, RosterDifference, TokenRequest,
        UpgradeRequest, word,
    },
    handover::Approving,
    hub::Hub,
    schedule::{JobSource, likely_job, preview, reviewed_job},
    standing::Standing,
    tokens,
};
use serde::Serialize;
use std::{collections::BTreeSet, sync::Arc};
use tidewater_base::{Digest, Revision};
use tidewater_program::Job;
use tidewater_protocol::series::{Document, Publication, split};
use tidewater_tables::{Difference, differences};

impl Change {
    /// A change that is safe to repeat, and is bound to its summary and to `terms`.
    fn new(summary: String, details: String, terms: &impl Serialize) -> Self {
        let terms = Digest::of("tidewater 7 terms of a change", &(&summary, terms));
        Self { summary, details, layout: None, terms, is_repeatable: true, body: None }
    }
}

fn utc(unix_s: u64) -> String {
    let time = i64::try_from(unix_s).ok().and_then(|s| jiff::Timestamp::from_second(s).ok());
    time.map_or_else(|| unix_s.to_string(), |time| time.to_string())
}

fn warnings(all: &[String]) -> String {
    String::from_iter(all.iter().map(|warning| format!("Warning: {warning}\n")))
}

fn describe(preview: &Preview) -> String {
    let cutoff = preview.cutoff_unix_s.map_or("manual".into(), utc);
    let cold = if preview.cold { ", cold" } else { "" };
    format!(
        "Session   {}{cold}\nCut-off   {cutoff}\nProposal  {}\n\n{}\n{}",
        preview.name,
        preview.proposal,
        preview.explanation.trim_end(),
        warnings(&preview.warnings)
    )
}

fn list(differences: &[Difference]) -> String {
    let line = |Difference { what, count, examples }: &Difference| {
        format!("  {what} ({count}): {}\n", examples.join("; "))
    };
    if differences.is_empty() {
        "  nothing\n".into()
    } else {
        differences.iter().map(line).collect()
    }
}

/// How a job differs from the one that the bank's order for a prefix has now.
fn against_order(hub: &Hub, prefix: &str, new: &Job) -> Result<String, Problem> {
    let view = hub.view();
    let Some(order) = view.newest_order(prefix) else { return Ok(String::new()) };
    let found = differences(&likely_job(hub, order, &view), new, &view.service()?.banks());
    Ok(format!("\nAgainst the series as it stands, this changes:\n{}", list(&found)))
}

/// The approval of a session's terms.
pub(crate) async fn approval(
    hub: &Arc<Hub>,
    preview: &Preview,
    revision: Revision,
) -> Result<(), Problem> {
    let preview = preview.clone();
    agree(hub, move || {
        let summary = format!("approve the session {}, as revision {revision}", preview.name);
        Ok(Change::new(summary, describe(&preview), &preview.proposal))
    })
    .await
}

/// A resolved standing order, or a change of its holidays.
pub(crate) async fn order(
    hub: &Arc<Hub>,
    order: &Standing,
    source: &JobSource,
    revision: Revision,
) -> Result<(), Problem> {
    let holidays_before = match source {
        JobSource::Holidays(before) => Some(before.clone()),
        JobSource::Request | JobSource::Kept => None,
    };
    let (own, order) = (hub.clone(), order.clone());
    agree(hub, move || {
        let (view, prefix) = (own.view(), &order.timetable.prefix);
        if let Some(before) = holidays_before {
            let after = &order.timetable.holidays;
            // A request names a day twice if it removes one that the order has.
            let days = |days: &[String]| {
                Vec::from_iter(BTreeSet::from_iter(days.iter().map(String::as_str))).join(", ")
            };
            let details = format!("Before  {}\nAfter   {}\n", days(&before), days(after));
            let summary = format!("change the holidays of the order {prefix}");
            let change = Change::new(summary, details, &(before, after));
            return Ok(Change { is_repeatable: false, ..change });
        }
        let timetable = serde_json::to_string(&order.timetable).expect("it has text keys");
        let layout = order.layouts().next();
        let had = view.newest_order(prefix).and_then(|present| present.layouts().next());
        let layout_is = if layout == had { "as it is" } else { "given with this request" };
        let mut head = format!("Timetable {timetable}\nLayout    {layout_is}\n");
        if let Some(terms) = order.previous {
            head += &format!("Until a quorum has its terms, it keeps to the terms {terms}.\n");
        }
        if order.gives_tables {
            head += "Its tables count as this bank's review, or as its publication.\n";
        }
        if order.consent().own {
            head += "It allows outputs that are not aggregated.\n";
        }
        let details = format!(
            "{head}\nIts next night:\n{}{}",
            describe(&preview(&own, &order, &view)?),
            against_order(&own, prefix, &reviewed_job(&own, &order, &view))?
        );
        let summary = format!("set the order {prefix}, as revision {revision}");
        let terms = (&order.timetable, order.as_judged());
        Ok(Change { layout: layout.map(Into::into), ..Change::new(summary, details, &terms) })
    })
    .await
}

/// This member's publication of a series' tables.
pub(crate) async fn publication(
    hub: &Arc<Hub>,
    prefix: &str,
    job: Arc<Job>,
    (publication, _): &(Publication, Document),
) -> Result<(), Problem> {
    let (own, prefix, publication) = (hub.clone(), prefix.to_owned(), publication.clone());
    agree(hub, move || {
        let holidays =
            Vec::from_iter(publication.holidays.iter().map(|day| day.date().to_string()));
        // Only its tables are published, and the program stays the order's.
        let (view, tables) = (own.view(), split(&job).1);
        let under_order =
            view.newest_order(&prefix).and_then(|order| order.terms().build(&tables, &tables).ok());
        let details = format!(
            "Tables    {}\nHolidays  {}\n{}",
            publication.tables,
            holidays.join(", "),
            against_order(&own, &prefix, under_order.as_ref().unwrap_or(&job))?
        );
        let summary = format!("publish revision {} of {prefix}", publication.revision);
        Ok(Change::new(summary, details, &publication))
    })
    .await
}

/// The review of a publication, under these standing terms.
pub(crate) async fn review(
    hub: &Arc<Hub>,
    prefix: &str,
    terms: Digest,
    read: &Review,
) -> Result<(), Problem> {
    let (revision, digest) = (read.publication.revision, read.publication.digest);
    let summary = format!("review revision {revision} of {prefix}");
    let details = format!(
        "{} `tidewater schedule review {prefix} --revision {revision} --preview --out DIR` saves the \
         tables in full.\nAgainst the reviewed tables, they change:\n{}{}",
        read.effect,
        list(&read.differences),
        warnings(&read.warnings)
    );
    agree(hub, move || Ok(Change::new(summary, details, &(terms, digest)))).await
}

/// The approval of the next roster.
pub(crate) async fn roster(hub: &Arc<Hub>, next: &Epoch, how: &Approving) -> Result<(), Problem> {
    if next.succession.is_some() {
        waive();
        return Ok(());
    }
    let (view, file) = (hub.view(), next.roster.clone());
    let Approving { revision, force, forget_kept, .. } = *how;
    agree(hub, move || {
        let (roster, service) = (file.roster().map_err(Problem::invalid)?, view.service()?);
        let current = &service.identity.roster;
        let mut lines = RosterDifference::between(current, &roster).lines();
        lines.extend(file.at_unix_s.map(|at| format!("It takes over at {}.", utc(at))));
        lines.extend(force.then(|| "Its time may be near a cut-off.".into()));
        lines.extend(forget_kept.then(|| "It may end every kept night.".into()));
        let summary = format!("approve the roster {}, as revision {revision}", roster.id());
        Ok(Change::new(summary, lines.join("\n"), &(file.at_unix_s, force, forget_kept)))
    })
    .await
}

/// The staging of a release, which lets the node switch to it.
pub(crate) async fn staging(hub: &Arc<Hub>, release: u32) -> Result<(), Problem> {
    // A quorum has switched to it, and a node that is left behind may be unable to check any token.
    if hub.view().release.needed.is_some_and(|needed| needed.release == release) {
        waive();
        return Ok(());
    }
    let details = "The node runs that release's installed binary with the bank's key, and switches to it \
                   once a quorum has approved a time.";
    let change = Change::new(format!("stage release {release}"), details.into(), &());
    agree(hub, move || Ok(Change { is_repeatable: false, ..change })).await
}

/// The approval of a time for the staged release.
pub(crate) async fn upgrade(
    hub: &Arc<Hub>,
    request: &UpgradeRequest,
    revision: Revision,
) -> Result<(), Problem> {
    let (view, UpgradeRequest { release, at_unix_s, need, test_only, force }) =
        (hub.view(), *request);
    agree(hub, move || {
        let own = &view.service()?.identity;
        let staged = view.engine.upgrades.staged.get(&own.me).filter(|to| to.release == release);
        let what = if test_only { "only a test run of" } else { "the switch to" };
        let summary = format!(
            "approve {what} release {release} at {}, as revision {revision}",
            utc(at_unix_s)
        );
        let mut lines = vec![match staged {
            Some(to) => format!("It is version {}, with the rulebook {}.", to.version, to.rulebook),
            None => "This bank has not staged that release, so this would be refused.".into(),
        }];
        lines.extend(need.map(|need| format!("{need} members must pass its test run.")));
        lines.extend(force.then(|| "Its time may be near a cut-off.".into()));
        Ok(Change::new(summary, lines.join("\n"), &(own.roster.id(), staged, need, force)))
    })
    .await
}

/// A new token, whose secret has this digest.
pub(crate) async fn token(
    hub: &Arc<Hub>,
    request: &TokenRequest,
    digest: Digest,
    revision: Revision,
) -> Result<(), Problem> {
    policy::check_lifetime(&hub.config.policy, request.expires_in_s)?;
    let (own, mut request) = (hub.clone(), request.clone());
    agree(hub, move || {
        if request.token.is_none() && request.digest.is_none() {
            let cause = "a token that waits for a second person needs its `token` or its `digest` in the request";
            return Err(Problem::invalid(cause));
        }
        tokens::check_revision_is_free(&own, &request.name, digest, revision)?;
        let TokenRequest { name, rights, person, expires_in_s, subject, .. } = &request;
        let lifetime = expires_in_s.map(|seconds| jiff::SignedDuration::from_secs(seconds as i64));
        let details = format!(
            "Person       {}\nRights       {}\nExpires      {}\nCertificate  {}\nDigest       {digest}\n\n\
             Whoever knows its secret acts as that person. Confirm it only if that person has told you \
             this digest, or if it needs that person's certificate.",
            person.as_deref().unwrap_or("nobody"),
            Vec::from_iter(rights.iter().map(word)).join(", "),
            lifetime.map_or("never".into(), |lifetime| format!("{lifetime:#} after it is made")),
            subject.as_deref().unwrap_or("none needed"),
        );
        let summary = format!("make the token {name}, as revision {revision}");
        let change = Change::new(summary, details, &(rights, person, expires_in_s, subject, digest));
        // The node keeps no secret but that of the folder's own token.
        if name != FOLDER_TOKEN {
            (request.token, request.digest) = (None, Some(digest));
        }
        let body = serde_json::to_vec(&request).expect("it has text keys");
        Ok(Change { body: Some(body.into()), ..change })
    })
    .await
}
