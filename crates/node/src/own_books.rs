//! Hands this bank's books to the engine, and puts its answer on which of them counts into words.

use crate::{
    api::{Code, OwnBook, Problem, Right, Submission, SubmissionState, cutoff_unix_s},
    authorization,
    hub::{Hub, View, blocking, unix_ms},
    results::{self, Enclosures},
    service::Service,
};
use std::{sync::Arc, time::Duration};
use tidewater_base::{Digest, Disk, DiskError};
use tidewater_protocol::{
    self as protocol, Command, CountedBook, Engine, Offer, OwnSubmission, Phase, Reply, Sender,
    decisions::{Decision, Subject},
};

/// Files a book or finds the one that it repeats, and keeps what goes with it.
pub(crate) async fn submit(
    hub: &Arc<Hub>,
    session: &str,
    offer: Offer,
    enclosures: Enclosures,
) -> Result<Submission, Problem> {
    let (view, revision) = (hub.view(), offer.revision);
    let service = view.service()?;
    let (offer, same) = match view.is_sealed(session) {
        true => compare_with_counted(hub, session, offer).await?,
        false => (offer, None),
    };
    let (own, name) = (hub.clone(), session.to_owned());
    let reply = match same.clone().filter(|it| view.has_left() && it.revision == revision) {
        // A leaver's engine takes no command, and a repeat changes nothing.
        Some(repeated) => {
            let reply = Reply::Submitted(repeated.version);
            blocking(move || enclosures.save(&own, &name, &repeated)).await.map(|()| reply)
        }
        None => {
            let command = Command::Submit { session: name.clone(), offer };
            let enclose = move |reply: &Reply, engine: &Engine, disk: &mut dyn Disk| {
                let mut saved = engine.books(disk, &name).submissions.into_iter();
                let book =
                    saved.find(|it| matches!(reply, Reply::Submitted(own) if *own == it.version));
                if let Some(Err(cause)) = book.map(|it| enclosures.save(&own, &name, &it.into())) {
                    disk.fail(DiskError(cause.message));
                }
            };
            service.command_with(command, Box::new(enclose)).await
        }
    };
    // A bank that has left refuses a book for that, and not as late.
    let is_leavers_correction = view.has_left()
        && same.is_none()
        && OwnBooks::of(hub, session).await?.counting().is_some_and(|own| own.revision < revision);
    let version = match reply {
        Ok(Reply::Submitted(version)) => version,
        Ok(_) => unreachable!("the engine answers a submission with its version"),
        // The figures that count lack no correction.
        Err(closed) if closed.code == Code::Closed && same.is_some() => return Err(closed),
        Err(refusal) if refusal.code == Code::Closed || is_leavers_correction => {
            let (own, name) = (hub.clone(), session.to_owned());
            blocking(move || results::note_refused(&own, &name, revision)).await?;
            return Err(refusal);
        }
        // The night has opened on other terms than the bank's.
        Err(unknown) if unknown.code == Code::NotFound => {
            return Err(hub.view().unapproved(session));
        }
        Err(problem) => return Err(problem),
    };
    tracing::info!(session, %revision, version, "book submitted");
    OwnBooks::of(hub, session).await?.take(version).ok_or_else(Problem::interrupted)
}

/// Gives the offer for a sealed session back, with the submission that counts if that has the same figures.
async fn compare_with_counted(
    hub: &Arc<Hub>,
    session: &str,
    mut offer: Offer,
) -> Result<(Offer, Option<Submission>), Problem> {
    // No other book can come to count, so one who has this one's key may compare as a reader does.
    if let Some(key) = offer.key.filter(|_| offer.sender == Sender::Blind)
        && let Some(counting) = OwnBooks::of(hub, session).await?.counting()
    {
        let (hub, session) = (hub.clone(), session.to_owned());
        if blocking(move || results::came_with(&hub, &session, &counting, key)).await? {
            offer.sender = Sender::Reader;
        }
    }
    let (service, name) = (hub.view().service()?.clone(), session.to_owned());
    let compared =
        service.query(move |engine, disk| (engine.counted_with(disk, &name, &offer), offer));
    let (is_same, offer) = compared.await?;
    Ok((offer, if is_same { OwnBooks::of(hub, session).await?.counting() } else { None }))
}

/// Refuses to go on waiting for a night that so many banks have cancelled that it did not open by its
/// cut-off. Nothing else ends such a night, since votes end only one that has opened. Those banks may yet
/// approve it again, so the book is withdrawn first, and only one who may file is refused.
pub(crate) async fn check_not_called_off(hub: &Arc<Hub>, name: &str) -> Result<(), Problem> {
    let view = hub.view();
    let waiting = view.session(name).filter(|it| it.phase == Phase::Approving);
    // One that a change of roster carries had opened, and opens again whatever those votes say.
    let waiting = waiting.filter(|_| !view.engine.carried.contains_key(name));
    let cutoff_s = waiting.and_then(|it| cutoff_unix_s(it.cutoff));
    if !view.engine.active || cutoff_s.is_none_or(|cutoff_s| unix_ms() / 1000 < cutoff_s) {
        return Ok(());
    }
    let service = view.service()?;
    let cancelled = cancellers(service, name, waiting.map(|it| it.proposal)).await?;
    if cancelled.len() <= service.identity.committee().t()
        || !authorization::has_any(&[Right::File])
        || !service.clock_agrees()
    {
        return Ok(());
    }
    // Otherwise the night has opened after all, or the ledger has yet to say.
    if hub.decide(Command::WithdrawBook(name.to_owned()), Duration::from_secs(5)).await.is_err() {
        return Ok(());
    }
    authorization::note("the book is withdrawn, as its night did not open");
    let message = format!(
        "{name:?} has not opened by its cut-off, and cannot while these banks have cancelled it: {}. \
         The book is withdrawn",
        cancelled.join(", ")
    );
    Err(Problem::new(Code::Closed, message))
}

/// The banks whose last word on a night is `cancel`, but for those that voted so while it was open on this proposal.
/// They still stand by that, so after a change of roster they help it to open again.
pub(crate) async fn cancellers(
    service: &Service,
    name: &str,
    proposal: Option<Digest>,
) -> Result<Vec<String>, Problem> {
    let subject = Subject::Approval(name.to_owned());
    let cancelled = service.query(move |engine, _| {
        let rows = engine.ledger().decisions.rows();
        let counts =
            |it: Decision| it.ended && (proposal.is_none() || it.value.digest() != proposal);
        let ended = rows.filter(|(_, row)| row.get(&subject).is_some_and(counts));
        Vec::from_iter(ended.map(|(bank, _)| bank.to_owned()))
    });
    cancelled.await
}

/// The refusal for the books of a night without a result.
pub(crate) fn abandoned(name: &str) -> Problem {
    Problem::new(Code::Closed, format_args!("a quorum abandoned {name:?}, so no book counts in it"))
}

/// Why the node cannot say which book counts in a session.
fn doubt(view: &View, name: &str) -> Problem {
    let has_ended = view.ending(name).is_some() || view.interruption(name).is_some();
    let may_come = view.session(name).is_some() || (!view.engine.caught_up && !has_ended);
    if may_come { view.behind() } else { view.missing(name) }
}

/// The engine's [answer](protocol::OwnBooks) on one session, in the API's types.
pub(crate) struct OwnBooks {
    submissions: Vec<Submission>,
    counted: Option<CountedBook>,
    is_sure: bool,
    may_regain_receipt: bool,
    has_records: bool,
}

impl OwnBooks {
    pub async fn of(hub: &Arc<Hub>, name: &str) -> Result<Self, Problem> {
        hub.view().named_result(name)?;
        let (service, session) = (hub.view().service()?.clone(), name.to_owned());
        let asked = service.query(move |engine, disk| {
            (
                engine.books(disk, &session),
                engine.may_regain_receipt(&session),
                engine.records().is_current(),
            )
        });
        let (protocol::OwnBooks { submissions, counted, is_sure }, may_regain_receipt, has_records) =
            asked.await?;
        let is_sure = is_sure && is_known(&hub.view(), name);
        let mut books = Self {
            submissions: submissions.into_iter().map(Into::into).collect(),
            counted,
            is_sure,
            may_regain_receipt,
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

    fn take(&self, version: u32) -> Option<Submission> {
        self.submissions.iter().find(|own| own.version == version).cloned()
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
        if is_known(view, name) || !self.submissions.is_empty() {
            Ok(self.submissions)
        } else {
            Err(view.missing(name))
        }
    }

    /// The book that counts, with its receipt. One that this disk has lost is in no list, as a client
    /// may still wait for another book of that version.
    fn receipted(&self) -> Option<Submission> {
        let CountedBook { version, receipt, .. } = self.counted.clone()?;
        let receipt = receipt?;
        version.and_then(|version| self.take(version)).or_else(|| {
            let protocol::BookAcceptance { version, revision, label, .. } = receipt.statement;
            let state = protocol::Submission::Accepted { receipt };
            Some(OwnSubmission { version, revision, label, later: None, state }.into())
        })
    }

    /// The same, also if only the certificate names it.
    pub fn counting(&self) -> Option<Submission> {
        self.receipted().or_else(|| self.take(self.counted.as_ref()?.version?))
    }

    /// As [`Self::describe`]. But a bank that has left may never get the result, and then gives the last receipt that it has.
    pub fn describe_or_last(&self, view: &View, name: &str) -> Result<OwnBook, Problem> {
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
    pub fn describe(&self, view: &View, name: &str) -> Result<OwnBook, Problem> {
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
        let mut note = match (&counted, self.counted.as_ref().map(|it| it.revision)) {
            (Some(own), _) => format!("{} of the book for {name} counts", own.title()),
            (None, Some(Some(revision))) => format!(
                "Revision {revision} of the book for {name} counts, and this node has no receipt for it"
            ),
            (None, Some(None)) if self.may_regain_receipt => {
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
        let counts = self.counted.is_some();
        let awaits_receipt = counts && counted.is_none() && self.may_regain_receipt;
        Ok(OwnBook {
            counts,
            revision: self.counted.as_ref().and_then(|it| it.revision),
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

fn is_known(view: &View, name: &str) -> bool {
    view.session(name).is_some() || view.result(name).is_some()
}
