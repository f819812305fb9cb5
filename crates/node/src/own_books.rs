//! Which of this bank's books counts in a session.
//!
//! A name and a version do not say that, as a restored disk lacks the later versions. So a book is
//! known by the digest of its input, which the certificate names, or the ledger until there is one.

use crate::{
    api::{Code, OwnBook, Problem, Submission, SubmissionState},
    hub::{Hub, View, blocking},
    mandate,
    results::{self, Counted},
};
use std::sync::Arc;
use tidewater_base::Digest;
use tidewater_program::Declarations;
use tidewater_protocol::{Arrival, Command, Origin, Refusal, Reply};
use tidewater_tables::is_clearing;

/// The origin of figures that are read with these terms and members, but for how they came.
pub(crate) fn origin_of(
    roster: Digest,
    proposal: Digest,
    program: &Declarations,
    banks: &[String],
) -> Origin {
    let members = program.has_input_by_member();
    let members = members.then(|| Digest::of("tidewater 1 members' names", banks));
    Origin {
        roster,
        proposal,
        members,
        arrival: Arrival::default(),
        is_bare: false,
        leeway: Default::default(),
        follows_loss: false,
        keyed_bytes: None,
    }
}

/// Files a book, keeps a copy for the report, and returns its version and its id. The book that
/// counts may be given again after the session has closed, under whichever roster.
pub(crate) async fn submit(
    hub: &Arc<Hub>,
    session: String,
    key: Option<String>,
    figures: Vec<i128>,
    origin: Origin,
    overtakes: Vec<Digest>,
) -> Result<(u32, Option<String>), Problem> {
    let view = hub.view();
    let service = view.service()?;
    let roster = service.identity.roster.id();
    match view.result(&session) {
        Some(result) if result.abandoned => return Err(abandoned(&session)),
        Some(result) if result.roster != roster => {
            // The engine files nothing that was read under another roster, but it knows the keys.
            let repeat = Command::Submit {
                session: session.clone(),
                key,
                figures: figures.clone(),
                origin,
                overtakes,
            };
            let repeated = match service.command(repeat).await {
                Err(problem) if matches!(problem.code, Code::Conflict | Code::Unavailable) => {
                    return Err(problem);
                }
                Ok(Reply::Submitted(version)) => Some(version),
                Ok(Reply::Done | Reply::Posted(..)) | Err(_) => None,
            };
            let books = OwnBooks::of(hub, &session).await?;
            // Only its key names a corrected book. Any other must be the one that the result names.
            let is_corrected =
                |own: &&Submission| Some(own.version) == repeated && own.later.is_some();
            if let Some(draft) = books.submissions.iter().find(is_corrected) {
                return Ok((draft.version, draft.id.clone()));
            }
            let closed = books.explain(Refusal::Closed(session).into());
            return blocking(move || books.counted_with(&figures).ok_or(closed)).await;
        }
        Some(_) | None => {}
    }
    let plan = view.plans.get(&session);
    let is_reported = plan.is_some_and(|(_, plan)| is_clearing(plan.declarations()));
    let copy = (is_reported && hub.config.keep_positions).then(|| figures.clone());
    let command = Command::Submit { session: session.clone(), key, figures, origin, overtakes };
    let version = match service.command(command).await {
        Ok(Reply::Submitted(version)) => version,
        Ok(Reply::Done | Reply::Posted(..)) => {
            unreachable!("the engine answers a submission with its version")
        }
        Err(closed) if closed.code == Code::Closed => {
            return Err(OwnBooks::of(hub, &session).await?.explain(closed));
        }
        Err(problem) => return Err(problem),
    };
    mandate::note(format_args!("version {version}"));
    tracing::info!(session, version, "book submitted");
    if let Some(copy) = copy {
        let (hub, session) = (hub.clone(), session.clone());
        blocking(move || results::keep_book(&hub, &session, roster, version, &copy)).await?;
    }
    let ids = service.query(move |engine, disk| engine.submission_ids(disk, &session)).await?;
    Ok((version, id_of(&ids, version)))
}

fn id_of(ids: &[(u32, u64)], version: u32) -> Option<String> {
    ids.iter().find(|(own, _)| *own == version).map(|(_, id)| format!("{id:016x}"))
}

/// The refusal for the books of a night without a result.
pub(crate) fn abandoned(name: &str) -> Problem {
    Problem::new(Code::Closed, format_args!("a quorum abandoned {name:?}, so no book counts in it"))
}

/// Why the node cannot say which book counts in a session.
fn doubt(view: &View, name: &str) -> Problem {
    let has_ended = view.ending(name).is_some() || view.interruption(name).is_some();
    let may_come = view.session(name).is_some() || (!view.engine.caught_up && !has_ended);
    if may_come { Refusal::CatchingUp.into() } else { view.missing(name) }
}

/// This bank's submissions to one session, held against the input that counts.
pub(crate) struct OwnBooks {
    /// Oldest first.
    pub submissions: Vec<Submission>,
    counted: Option<Counted>,
    /// The version of the submission that counts, if this disk has it.
    version: Option<u32>,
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
        let (present, inputs, live) = service
            .query(move |engine, disk| {
                let ids = engine.submission_ids(disk, &session);
                let shown = |own: (u32, _)| Submission { id: id_of(&ids, own.0), ..own.into() };
                let present = engine.submissions(disk, &session).into_iter().map(shown);
                // The view is older, and may still show a session that the ledger has dropped.
                let ledger = engine.ledger();
                let live = match ledger.session_named(&session) {
                    Some(live) => Some(live.accepted_of(me).map(|input| input.digest)),
                    None => (!ledger.names.contains(&session)).then_some(None),
                };
                (present.collect::<Vec<_>>(), engine.submission_inputs(disk, &session), live)
            })
            .await?;
        let live = live.filter(|_| view.engine.active && view.session(name).is_some());
        let hub = hub.clone();
        let name = name.to_owned();
        blocking(move || {
            // A result may have come since the query.
            let result = hub.view().result(&name).cloned();
            let counted = match &result {
                Some(result) => Counted::in_result(&hub, result)?,
                None => live.flatten().map(|input| Counted::read(&hub, input)).transpose()?,
            };
            let earlier: &[Digest] = match &result {
                Some(result) => &[result.roster],
                None if present.is_empty() && view.session(&name).is_none() => &view.rosters,
                None => &[],
            };
            let old = hub.archive.submissions(&name, earlier).map_err(|e| hub.disk_failed(e))?;
            let submissions = if old.is_empty() { present } else { old };
            let is_sure = result.is_some() || live.is_some();
            let mut books = Self { submissions, counted, version: None, is_sure };
            books.version = books.find_counted(&inputs);
            books.settle(result.is_some());
            Ok(books)
        })
        .await
    }

    /// Finds the submission that counts by its receipt, or else by the input that it dealt.
    fn find_counted(&self, inputs: &[(u32, Digest)]) -> Option<u32> {
        let counted = self.counted.as_ref()?;
        let is_dealt = |own: &&Submission| inputs.contains(&(own.version, counted.input));
        let receipted = self.submissions.iter().find(|own| counted.is_named_by(own));
        Some(receipted.or(self.submissions.iter().find(is_dealt))?.version)
    }

    /// Makes each submission agree with the input that counts. Every answer follows from this, as a
    /// disk's own states may date from before a crash, a restore or a change of roster.
    fn settle(&mut self, has_result: bool) {
        use SubmissionState::{Accepted, Dealing, Interrupted, Replaced};
        let is_lost = self.has_lost_the_book();
        let regained = self.counted.as_ref().and_then(|counted| counted.regained.as_ref());
        let mut later = None;
        for own in self.submissions.iter_mut().rev() {
            let counts = Some(own.version) == self.version;
            if counts && own.receipt.is_none() {
                if regained.is_some() {
                    (own.state, own.withdrawn, own.receipt) = (Accepted, false, regained.cloned());
                } else if has_result && own.state != Dealing && later.is_none() {
                    (own.state, own.withdrawn) = (Interrupted, false);
                }
            } else if is_lost && own.receipt.is_some() {
                // It must not pass for the receipt of the book that counts.
                (own.state, own.receipt) = (Replaced, None);
            }
            own.later = later;
            let stands = counts || matches!(own.state, Dealing | Accepted);
            later = later.or(stands.then_some(own.version));
        }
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
        self.counted.is_some() && self.version.is_none()
    }

    /// The submission that counts.
    fn counting(&self) -> Option<&Submission> {
        self.submissions.iter().find(|own| Some(own.version) == self.version)
    }

    /// The book that counts, by a receipt that the others have given back. If it is lost it is in no
    /// list, as a client may still wait for another book of that version.
    fn regained(&self) -> Option<Submission> {
        let receipt = self.counted.as_ref()?.regained.clone()?;
        Some(
            (receipt.statement.version, tidewater_protocol::Submission::Accepted { receipt })
                .into(),
        )
    }

    /// The version and the id of the book that counts, if it has these figures.
    fn counted_with(&self, figures: &[i128]) -> Option<(u32, Option<String>)> {
        let counted = self.counted.as_ref().filter(|counted| counted.has(figures))?;
        let posted = counted.opening.as_ref()?.posting.version;
        let own = self.counting().or(self.submissions.iter().find(|own| own.version == posted));
        Some(own.map_or((posted, None), |own| (own.version, own.id.clone())))
    }

    /// The submissions, unless a later book may have replaced one that a restored disk calls accepted.
    pub fn list(self, view: &View, name: &str) -> Result<Vec<Submission>, Problem> {
        let is_accepted = self.submissions.iter().any(|own| own.state == SubmissionState::Accepted);
        if is_accepted && !self.is_sure {
            let doubt = doubt(view, name);
            if doubt.code == Code::Unavailable {
                return Err(doubt);
            }
        }
        let is_known = view.session(name).is_some() || view.result(name).is_some();
        if is_known || !self.submissions.is_empty() {
            Ok(self.submissions)
        } else {
            Err(view.missing(name))
        }
    }

    /// Says which book counts. A session that has ended without a result has none.
    pub fn describe(&self, view: &View, name: &str) -> Result<OwnBook, Problem> {
        if view.result(name).is_some_and(|result| result.abandoned) {
            return Err(abandoned(name));
        }
        if let Some(Problem { code: Code::Closed, message, .. }) = view.interruption(name)
            && let Some(own) = self.submissions.iter().rfind(|own| own.receipt.is_some())
        {
            let note =
                format!("Version {} has a receipt that binds nobody: {message}", own.version);
            let interrupted = Some(own.clone());
            return Ok(OwnBook { counts: false, counted: None, later: None, interrupted, note });
        }
        if !self.is_sure {
            return Err(doubt(view, name));
        }
        let receipted = self.counting().filter(|own| own.receipt.is_some());
        let counted = receipted.cloned().or_else(|| self.regained());
        let is_later =
            |last: &&Submission| last.receipt.is_none() && last.state != SubmissionState::Replaced;
        let later = self.submissions.last().filter(is_later).cloned();
        let mut note = match (&counted, &self.counted) {
            (Some(own), _) => format!("Version {} of the book for {name} counts", own.version),
            (None, Some(_)) => match self.version {
                Some(version) => format!(
                    "Version {version} of the book for {name} counts, and this node has no receipt \
                     for it"
                ),
                None => format!(
                    "A book of this bank's counts in {name}, but its receipt is lost: this node's \
                     disk is older than that book"
                ),
            },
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
        Ok(OwnBook { counts: self.counted.is_some(), counted, later, interrupted: None, note })
    }
}
