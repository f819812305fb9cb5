//! The bank's books for one session, as the API lists and describes them.

use crate::{
    api::{Code, OwnBook, Problem, Submission, SubmissionState},
    hub::{Hub, NodeView},
};
use std::time::Duration;
use tidewater_base::Revision;
use tidewater_protocol as protocol;

/// The longest wait for the status to follow the engine. It ends sooner unless the engine has stopped.
const STATUS_LAG: Duration = Duration::from_secs(10);

/// The refusal for the books of a night without a result.
pub(crate) fn abandoned(name: &str) -> Problem {
    Problem::new(Code::Closed, format_args!("a quorum abandoned {name:?}, so no book counts in it"))
}

/// Why the node cannot say which book counts in a session.
pub(super) fn doubt(view: &NodeView, name: &str) -> Problem {
    let has_ended = view.ending(name).is_some() || view.interruption(name).is_some();
    let may_come = view.session(name).is_some() || (!view.engine.caught_up && !has_ended);
    if may_come { view.behind() } else { view.missing(name) }
}

/// The engine's [answer](protocol::OwnBooks) on one session, in the API's types.
pub(crate) struct OwnBooks {
    pub(super) name: String,
    pub(super) engine: protocol::OwnBooks,
    submissions: Vec<Submission>,
    is_sure: bool,
    pub(super) has_records: bool,
}

impl OwnBooks {
    pub async fn of(hub: &Hub, name: &str) -> Result<Self, Problem> {
        hub.view().named_result(name)?;
        let (service, session) = (hub.view().service()?.clone(), name.to_owned());
        let asked = service.query(move |engine, disk| {
            (engine.books(disk, &session), engine.records().is_current())
        });
        let (engine, has_records) = asked.await?;
        if engine.counted.is_some() {
            // A caller that hears of its book must find it in the status too, which is published a little later.
            let me = service.identity.me;
            let shows_it = |view: &NodeView| {
                view.result(name).is_some()
                    || view.session(name).is_none_or(|open| open.filed.contains(&me))
            };
            hub.view_when(STATUS_LAG, shows_it).await;
        }
        let mut books = Self {
            name: name.to_owned(),
            submissions: engine.submissions.iter().cloned().map(Into::into).collect(),
            is_sure: engine.is_sure && is_known(&hub.view(), name),
            engine,
            has_records,
        };
        // A repeat lists the book that a disk has lost again, but a leaver's engine takes none.
        if let Some(counted) = books.receipted().filter(|_| hub.view().has_left())
            && !books.submissions.contains(&counted)
        {
            books.submissions.retain(|own| own.version != counted.version);
            let at = books.submissions.partition_point(|own| own.revision <= counted.revision);
            books.submissions.insert(at, counted);
        }
        Ok(books)
    }

    /// The last submission with this revision.
    pub fn of_revision(&self, revision: Revision) -> Option<&Submission> {
        self.submissions.iter().rfind(|own| own.revision == revision)
    }

    pub fn take(&self, version: u32) -> Option<Submission> {
        self.submissions.iter().find(|own| own.version == version).cloned()
    }

    /// The submissions, unless a later book may have replaced one that a restored disk calls accepted.
    pub fn list(self, view: &NodeView, name: &str) -> Result<Vec<Submission>, Problem> {
        let is_accepted = self.submissions.iter().any(|own| own.state == SubmissionState::Accepted);
        if is_accepted && !self.is_sure {
            let doubt = doubt(view, name);
            if doubt.code == Code::Unavailable {
                return Err(doubt);
            }
        }
        if is_known(view, name) || !self.submissions.is_empty() {
            Ok(self.submissions)
        } else {
            Err(view.missing(name))
        }
    }

    /// The revision of the book that counts, if that is known.
    pub fn counted_revision(&self) -> Option<Revision> {
        self.engine.counted.as_ref()?.revision
    }

    fn receipted(&self) -> Option<Submission> {
        self.engine.receipted().map(Into::into)
    }

    /// The book that counts, also if only the certificate names it.
    pub fn counting(&self) -> Option<Submission> {
        self.engine.counting().map(Into::into)
    }

    /// As [`Self::describe`]. But a bank that has left may never get the result, and then gives the last receipt that it has.
    pub fn describe_or_last(&self, view: &NodeView, name: &str) -> Result<OwnBook, Problem> {
        self.describe(view, name).or_else(|doubt| {
            let last = self.submissions.iter().rfind(|own| own.receipt.is_some()).cloned();
            let is_unserved = view.has_left() && [doubt.code, view.behind().code] == [Code::Conflict; 2];
            let own = self.receipted().or(last).filter(|_| is_unserved).ok_or(doubt)?;
            let note = format!(
                "{} of the book for {name} has a receipt. No member has given this node that result, \
                 so it cannot tell whether the book counted",
                own.title()
            );
            Ok(only_a_receipt(&own, note))
        })
    }

    /// Says which book counts. A session that has ended without a result has none.
    pub fn describe(&self, view: &NodeView, name: &str) -> Result<OwnBook, Problem> {
        if view.result(name).is_some_and(|result| result.abandoned) {
            return Err(abandoned(name));
        }
        if let Some(Problem { code: Code::Closed, message, .. }) = view.interruption(name)
            && let Some(own) = self.submissions.iter().rfind(|own| own.receipt.is_some())
        {
            let note = format!("{} has a receipt that binds nobody: {message}", own.title());
            return Ok(only_a_receipt(own, note));
        }
        // An interrupted session's receipt may yet come back with them.
        if !self.has_records && !view.has_left() && view.interruption(name).is_some() {
            return Err(view.behind());
        }
        if !self.is_sure {
            return Err(doubt(view, name));
        }
        let counted = self.receipted();
        let is_later = |last: &&Submission| {
            last.receipt.is_none()
                && !matches!(last.state, SubmissionState::Replaced | SubmissionState::Accepted)
        };
        let later = self.submissions.last().filter(is_later).cloned();
        let mut note = match (&counted, self.engine.counted.as_ref().map(|it| it.revision)) {
            (Some(own), _) => format!("{} of the book for {name} counts", own.title()),
            (None, Some(Some(revision))) => format!(
                "Revision {revision} of the book for {name} counts, and this node has no receipt for it"
            ),
            (None, Some(None)) if self.engine.may_regain_receipt => {
                format!("A book of this bank's counts in {name}, and its receipt is still to come")
            }
            (None, Some(None)) => format!(
                "A book of this bank's counts in {name}, but its receipt is lost: this node's disk is \
                 older than that book"
            ),
            (None, None) => format!("This bank has no accepted book for {name}"),
        };
        match later.as_ref().map(|own| (own.title().to_lowercase(), own.state)) {
            Some((title, SubmissionState::Dealing)) => {
                note += &format!("; {title} has no receipt yet")
            }
            Some((title, SubmissionState::Late)) => note += &format!("; {title} came too late"),
            Some(_) | None => {}
        }
        let counts = self.engine.counted.is_some();
        let awaits_receipt = counts && counted.is_none() && self.engine.may_regain_receipt;
        Ok(OwnBook {
            counts,
            revision: self.engine.counted.as_ref().and_then(|it| it.revision),
            counted,
            later,
            interrupted: None,
            awaits_receipt,
            note,
        })
    }
}

/// The answer with a receipt whose book is not known to count.
fn only_a_receipt(own: &Submission, note: String) -> OwnBook {
    OwnBook {
        counts: false,
        revision: None,
        counted: None,
        later: None,
        interrupted: Some(own.clone()),
        awaits_receipt: false,
        note,
    }
}

fn is_known(view: &NodeView, name: &str) -> bool {
    view.session(name).is_some() || view.result(name).is_some()
}
