//! Endpoints that say what has become of the bank's books, and give their receipts and proofs.

use crate::{
    api::*,
    books::{self, OwnBooks},
    handover::upgrade::interrupted,
    hub::{Hub, NodeView, blocking},
    proposals, results,
    server::{
        policy,
        wire::{Wait, json},
    },
};
use axum::{
    Json,
    extract::{Path, Query, State},
    response::Response,
};
use std::{sync::Arc, time::Duration};
use tidewater_protocol::{
    Asked, Exclusion, Refusal,
    archive::{OPENINGS, Opening},
};
use tokio::time::{Instant, timeout_at};

/// List this bank's submissions to a session, oldest first.
#[utoipa::path(get, path = "/v1/sessions/{name}/submissions", params(("name" = String, Path)),
    responses((status = OK, body = Vec<Submission>, description = "With their receipts.")))]
pub(crate) async fn submissions(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
) -> Result<Json<Vec<Submission>>, Problem> {
    let all = list(&hub, &name).await?;
    check_record_is_held(&hub, &name, all.iter().rfind(|own| own.receipt.is_some())).await?;
    Ok(Json(all))
}

/// Show a submission, once it is no longer being dealt or the wait is over.
#[utoipa::path(get, path = "/v1/sessions/{name}/submissions/{version}",
    params(("name" = String, Path), ("version" = u32, Path), Wait),
    responses((status = OK, body = Submission, description = "With its receipt, if it has one.")))]
pub(crate) async fn submission(
    State(hub): State<Arc<Hub>>,
    Path((name, version)): Path<(String, u32)>,
    Query(wait): Query<Wait>,
) -> Result<Json<Submission>, Problem> {
    let deadline = Instant::now() + wait.duration()?;
    let mut views = hub.watch();
    loop {
        let all = match list(&hub, &name).await {
            // A slow node says so too, from the end of a night until it has the result.
            Err(behind) if behind == Refusal::CatchingUp.into() => {
                if Instant::now() >= deadline
                    || timeout_at(deadline, views.changed()).await.is_err()
                {
                    return Err(behind);
                }
                continue;
            }
            all => all?,
        };
        let found = all.into_iter().find(|found| found.version == version);
        let found = found.ok_or_else(|| {
            Problem::new(
                Code::NotFound,
                format_args!("there is no version {version}; submit again"),
            )
        })?;
        if found.state == SubmissionState::Dealing {
            books::check_not_called_off(&hub, &name).await?;
        } else if found.receipt.is_some() && hub.view().session(&name).is_some() {
            // Whoever has the receipt can then count on the notes.
            crate::records::secure_notes(&hub, &name).await;
            check_record_is_held(&hub, &name, Some(&found)).await?;
        }
        if found.state != SubmissionState::Dealing || Instant::now() >= deadline {
            return Ok(Json(found));
        }
        let woken = timeout_at(deadline, views.changed()).await;
        if woken.is_err() {
            return Ok(Json(found));
        }
    }
}

/// Which book a verdict is about, and how far its job follows it.
#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Followed {
    /// The `id` in the answer to the submission, unless that was null.
    id: Option<String>,
    /// Whether the job stops at the receipt, or at the result as by default.
    #[param(inline)]
    until: Option<BookGoal>,
}

/// Say whether a book counts, once its job has more to do than wait, or the wait is over.
#[utoipa::path(get, path = "/v1/sessions/{name}/submissions/{version}/verdict",
    params(("name" = String, Path), ("version" = u32, Path), Followed, Wait),
    responses((status = OK, body = BookVerdict, description = "With the job's next step.")))]
pub(crate) async fn verdict(
    State(hub): State<Arc<Hub>>,
    Path((name, version)): Path<(String, u32)>,
    Query(Followed { id, until }): Query<Followed>,
    Query(wait): Query<Wait>,
) -> Result<Json<BookVerdict>, Problem> {
    /// Between two looks at a book that has its receipt, unless its session ends first.
    const PAUSE: Duration = Duration::from_secs(1);
    let deadline = Instant::now() + wait.duration()?;
    // The id of an earlier release's book is shorter than a label's digest.
    let label = match id.as_deref().filter(|id| id.len() != 16) {
        Some(id) => Some(
            serde_json::from_value(id.into())
                .map_err(|_| Problem::invalid("that is no book's id"))?,
        ),
        None => None,
    };
    let (asked, goal) = (Asked::Filed { label, version }, until.unwrap_or_default());
    let mut views = hub.watch();
    let mut forbidden = None;
    loop {
        let books = OwnBooks::of(&hub, &name).await?;
        let mut verdict = books.verdict(&hub.view(), asked, goal);
        let state = verdict.submission.as_ref().map(|own| own.state);
        let is_unsent = state == Some(SubmissionState::Dealing) && !books.is_in_flight();
        if is_unsent || verdict.reason == Some(word(Exclusion::Late)) {
            // It reads the whole program, so it is asked once.
            if forbidden.is_none() {
                forbidden = Some(policy::holds_back(&hub, &name).await);
            }
            if let Some(Some(refusal)) = forbidden {
                return Ok(Json(BookVerdict {
                    verdict: Counting::NotCounted,
                    reason: Some(word(refusal.code)),
                    next: NextStep::Stop,
                    refusal: Some(refusal),
                    ..verdict
                }));
            }
        }
        let is_running =
            |view: &NodeView| view.session(&name).is_some() && view.result(&name).is_none();
        let has_receipt = state == Some(SubmissionState::Accepted) && is_running(&hub.view());
        if state == Some(SubmissionState::Dealing)
            && let Err(refusal) = books::check_not_called_off(&hub, &name).await
        {
            if refusal.code != Code::Closed {
                return Err(refusal);
            }
            verdict = BookVerdict {
                verdict: Counting::NotCounted,
                reason: Some(word(Exclusion::Cancelled)),
                next: NextStep::Stop,
                refusal: Some(refusal),
                submission: None,
            };
        } else if has_receipt && goal == BookGoal::Receipt {
            crate::records::secure_notes(&hub, &name).await;
            check_record_is_held(&hub, &name, verdict.submission.as_ref()).await?;
        }
        let left = deadline.saturating_duration_since(Instant::now());
        if verdict.next != NextStep::Wait || left.is_zero() {
            return Ok(Json(verdict));
        } else if has_receipt {
            hub.view_when(left.min(PAUSE), |view| !is_running(view)).await;
        } else if !matches!(timeout_at(deadline, views.changed()).await, Ok(Ok(()))) {
            return Ok(Json(verdict));
        }
    }
}

/// What a caller takes in place of a refusal.
#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct OrLast {
    /// If the bank has left and no member gives it the result, give its last receipt as `interrupted`.
    #[serde(default)]
    or_last: bool,
}

/// Say which of this bank's books counts in a session, and give its receipt.
#[utoipa::path(get, path = "/v1/sessions/{name}/book", params(("name" = String, Path), OrLast),
    responses((status = OK, body = OwnBook, description = "As the result has it, or else the log.")))]
pub(crate) async fn own_book(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
    Query(OrLast { or_last }): Query<OrLast>,
) -> Result<Json<OwnBook>, Problem> {
    let describe = if or_last { OwnBooks::describe_or_last } else { OwnBooks::describe };
    let own = describe(&OwnBooks::of(&hub, &name).await?, &hub.view(), &name)?;
    check_record_is_held(&hub, &name, own.counted.as_ref()).await?;
    Ok(Json(own))
}

/// Keeps a receipt back until a quorum has its book's record, so that whoever has the receipt can count on that.
async fn check_record_is_held(
    hub: &Arc<Hub>,
    name: &str,
    book: Option<&Submission>,
) -> Result<(), Problem> {
    let Some(book) = book else { return Ok(()) };
    let cause = "the book is accepted, and its receipt waits until a quorum has stored its record";
    match crate::records::holds_receipt_back(hub, name, book.id.clone()).await? {
        true => Err(Problem::new(Code::Unavailable, cause)),
        false => Ok(()),
    }
}

/// Give what shows that the receipt and the certificate are for the book that counts.
#[utoipa::path(get, path = "/v1/sessions/{name}/proof", params(("name" = String, Path)),
    responses((status = OK, body = BookProof, description = "It is as secret as the book.")))]
pub(crate) async fn proof(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
) -> Result<Response, Problem> {
    let books = OwnBooks::of(&hub, &name).await?;
    let own = books.describe_or_last(&hub.view(), &name)?;
    check_record_is_held(&hub, &name, own.counted.as_ref()).await?;
    let lost = if books.may_recover() { Code::NotYet } else { Code::NotFound };
    let receipt = own.counted.or(own.interrupted).and_then(|counted| counted.receipt);
    blocking(move || {
        let result = hub.view().result(&name).cloned();
        let counted =
            result.as_ref().map(|it| results::Counted::in_result(&hub, it)).transpose()?.flatten();
        let claim = receipt.as_ref().map(|it| &it.statement);
        let input = claim.map(|it| it.input).or(counted.as_ref().map(|it| it.input));
        let input = input.ok_or_else(|| Problem::new(Code::NotFound, own.note))?;
        // A correction and the result may both have come since the receipt was read.
        let result = result.filter(|_| counted.is_some_and(|it| it.input == input));
        let certificate = result.map(|it| results::certificate(&hub, &it)).transpose()?.flatten();
        let terms =
            certificate.as_ref().map(|it| it.statement.proposal).or(claim.map(|it| it.proposal));
        let proposal = terms.map(|it| proposals::stored(&hub, it)).transpose()?.flatten();
        let none =
            |advice| Problem::new(lost, format!("this node keeps no proof for {name:?}{advice}"));
        let proposal = proposal.ok_or_else(|| none(""))?;
        let Opening { posting, salt, .. } = (hub
            .transact(|disk| OPENINGS.salvage(disk, &input))?)
        .ok_or_else(|| none("; after a lost disk, `tidewater recover` brings it back"))?;
        Ok(json(&BookProof { format: FORMAT, receipt, certificate, posting, salt, proposal }))
    })
    .await
}

/// Give the figures that an earlier release had saved for a session that the upgrade interrupted.
#[utoipa::path(get, path = "/v1/sessions/{name}/saved", params(("name" = String, Path)),
    responses((status = OK, body = SavedBook, description = "After a restore they may be a draft's.")))]
pub(crate) async fn saved(
    State(hub): State<Arc<Hub>>,
    Path(name): Path<String>,
) -> Result<Response, Problem> {
    blocking(move || {
        let none = format!("this node keeps no figures for {name:?} from before an upgrade");
        let book = hub.transact(|disk| interrupted::saved_book(disk, &name))?;
        Ok(json(&book.ok_or_else(|| Problem::new(Code::NotFound, none))?))
    })
    .await
}

async fn list(hub: &Arc<Hub>, name: &str) -> Result<Vec<Submission>, Problem> {
    let view = hub.view();
    OwnBooks::of(hub, name).await?.list(&view, name)
}
