//! Which of this bank's books counts in a session.
//!
//! A name and a version do not say that. Versions start again under a new roster, and a restored
//! disk lacks the later ones. So a book is known by the digest of its input, which the certificate
//! names, or the ledger until there is one.

use crate::{
    api::{Code, OwnBook, Problem, Submission, SubmissionState},
    hub::{Hub, View, blocking},
    results::{self, Counted},
};
use std::sync::Arc;
use tidewater_base::Digest;
use tidewater_protocol::{Command, Refusal, Reply};
use tidewater_tables::is_clearing;

/// Files a book, keeps a copy for the report, and returns its version. The book that counts may be
/// given again after the session has closed, under whichever roster.
pub(crate) async fn submit(
    hub: &Arc<Hub>,
    session: String,
    key: Option<String>,
    figures: Vec<i128>,
) -> Result<u32, Problem> {
    let view = hub.view();
    let service = view.service()?;
    let roster = service.identity.roster.id();
    if view.result(&session).is_some_and(|result| result.roster != roster) {
        let books = OwnBooks::of(hub, &session).await?;
        let closed = books.explain(Refusal::Closed(session).into());
        return blocking(move || books.version_with(&figures).ok_or(closed)).await;
    }
    let is_reported = view.plans.get(&session).is_some_and(|plan| is_clearing(plan.declarations()));
    let copy = (is_reported && hub.config.keep_positions).then(|| figures.clone());
    let command = Command::Submit { session: session.clone(), key, figures };
    let version = match service.command(command).await {
        Ok(Reply::Submitted(version)) => version,
        Ok(Reply::Done) => unreachable!("the engine answers a submission with its version"),
        Err(closed) if closed.code == Code::Closed => {
            return Err(OwnBooks::of(hub, &session).await?.explain(closed));
        }
        Err(problem) => return Err(problem),
    };
    tracing::info!(session, version, "book submitted");
    if let Some(copy) = copy {
        let hub = hub.clone();
        blocking(move || results::keep_book(&hub, &session, roster, version, &copy)).await?;
    }
    Ok(version)
}

/// This bank's submissions to one session, held against the input that counts.
pub(crate) struct OwnBooks {
    /// Oldest first.
    pub submissions: Vec<Submission>,
    counted: Option<Counted>,
    /// Whether this node is current enough to know what counts.
    is_sure: bool,
}

impl OwnBooks {
    /// Looks a session up, under the roster that it belongs to.
    pub async fn of(hub: &Arc<Hub>, name: &str) -> Result<Self, Problem> {
        let view = hub.view();
        let service = view.service()?.clone();
        let me = service.identity.me;
        let session = name.to_owned();
        let (present, accepted) = service
            .query(move |engine, disk| {
                let live = engine.ledger().session_named(&session);
                let accepted = live.and_then(|live| live.accepted_of(me)).map(|input| input.digest);
                (engine.submissions(disk, &session), accepted)
            })
            .await?;
        let present: Vec<_> = present.into_iter().map(Submission::from).collect();
        let hub = hub.clone();
        let name = name.to_owned();
        blocking(move || {
            // A result may have come since the query.
            let result = hub.view().result(&name).cloned();
            let counted = match &result {
                Some(result) => Counted::in_result(&hub, result)?,
                None if view.engine.active => {
                    accepted.map(|input| Counted::read(&hub, input)).transpose()?
                }
                None => None,
            };
            let earlier: &[Digest] = match &result {
                Some(result) if result.roster != service.identity.roster.id() => &[result.roster],
                None if present.is_empty() && view.session(&name).is_none() => &view.rosters,
                Some(_) | None => &[],
            };
            let submissions = match earlier {
                [] => present,
                rosters => {
                    hub.archive.submissions(&name, rosters).map_err(|e| hub.disk_failed(e))?
                }
            };
            let is_live = view.engine.active && view.session(&name).is_some();
            let mut books = Self { submissions, counted, is_sure: result.is_some() || is_live };
            books.void_replaced_receipts();
            Ok(books)
        })
        .await
    }

    /// Adds to the refusal of a book that it may be the one that counts.
    fn explain(&self, mut closed: Problem) -> Problem {
        if self.has_lost_the_book() {
            closed.message += ". A book of this bank's counts in it, which this node's disk has \
                               lost, so the node cannot tell whether it is this one";
        }
        closed
    }

    /// Whether the book that counts was filed from a disk that this node no longer has.
    fn has_lost_the_book(&self) -> bool {
        let is_lost = |counted: &Counted| counted.opening.is_none() && self.receipted().is_none();
        self.counted.as_ref().is_some_and(is_lost)
    }

    /// A receipt on a restored disk must not pass for that of the book that counts.
    fn void_replaced_receipts(&mut self) {
        if self.has_lost_the_book() {
            for submission in self.submissions.iter_mut().filter(|own| own.receipt.is_some()) {
                submission.state = SubmissionState::Replaced;
                submission.receipt = None;
            }
        }
    }

    /// The submission whose receipt names the input that counts.
    fn receipted(&self) -> Option<&Submission> {
        let counted = self.counted.as_ref()?;
        self.submissions.iter().find(|submission| counted.is_named_by(submission))
    }

    /// The version of the book that counts, if it has these figures.
    fn version_with(&self, figures: &[i128]) -> Option<u32> {
        let counted = self.counted.as_ref().filter(|counted| counted.has(figures))?;
        let posted = counted.opening.as_ref()?.posting.version;
        Some(self.receipted().map_or(posted, |submission| submission.version))
    }

    /// Says which book counts. A session that has ended without a result has none.
    pub fn describe(&self, view: &View, name: &str) -> Result<OwnBook, Problem> {
        if !self.is_sure {
            let is_known = view.session(name).is_some() || !view.engine.caught_up;
            return Err(if is_known { Refusal::CatchingUp.into() } else { view.missing(name) });
        }
        let counted = self.receipted().cloned();
        let is_later =
            |last: &&Submission| last.receipt.is_none() && last.state != SubmissionState::Replaced;
        let later = self.submissions.last().filter(is_later).cloned();
        let mut note = match (&counted, &self.counted) {
            (Some(own), _) => format!("Version {} of the book for {name} counts", own.version),
            (None, Some(_)) if self.has_lost_the_book() => format!(
                "A book of this bank's counts in {name}, but its receipt is lost: this node's disk \
                 is older than that book"
            ),
            (None, Some(_)) => {
                format!(
                    "A book of this bank's counts in {name}, and this node has no receipt for it"
                )
            }
            (None, None) => format!("This bank has no accepted book for {name}"),
        };
        match later.as_ref().map(|own| (own.version, own.state)) {
            Some((version, SubmissionState::Dealing)) => {
                note += &format!("; version {version} has no receipt yet");
            }
            Some((version, SubmissionState::Late)) => {
                note += &format!("; version {version} came too late");
            }
            Some(_) | None => {}
        }
        Ok(OwnBook { counts: self.counted.is_some(), counted, later, note })
    }
}
