//! Whether a book that the node has refused may count all the same.
//!
//! A refusal only says that nothing was filed. The same book may have been filed before, so a job takes
//! one as final only if this finds no [`Doubt`]. No answer here depends on the figures.

use crate::{
    api::{Code, Doubt, Problem, Resent},
    hub::{Hub, View, blocking},
    layouts::Earlier,
    own_books,
    results::came_with,
    series::Series,
};
use std::sync::Arc;
use tidewater_base::Revision;
use tidewater_protocol::{CountedBook, OwnBooks, Submission, decisions::Subject};

/// What the engine knows, at one moment, of a session's books of one revision.
pub(crate) struct Evidence {
    session: String,
    revision: Revision,
    /// The book that counts, if it may have that revision.
    counted: Option<CountedBook>,
    /// Whether `recover` may yet bring back what tells that one from others.
    may_recover: bool,
    /// Whether this disk has filed one.
    was_filed: bool,
    /// Whether the bank's decisions say that some disk has.
    was_decided: bool,
    /// Whether one is being dealt, or waits for its night to open.
    is_dealing: bool,
    /// Whether the bank has withdrawn the last.
    is_withdrawn: bool,
    /// Whether one would come to count if its correction failed.
    is_undecided: bool,
}

impl Evidence {
    pub async fn of(hub: &Hub, session: &str, revision: Revision) -> Result<Self, Problem> {
        let (service, session) = (hub.view().service()?.clone(), session.to_owned());
        let asked = service.query(move |engine, disk| {
            let OwnBooks { mut submissions, counted, .. } = engine.books(disk, &session);
            submissions.retain(|own| own.revision == revision);
            let is_beaten = counted.as_ref().is_some_and(|it| it.revision > Some(revision));
            // Until the ledger has the correction, a backup would deal its draft.
            let is_unlogged = engine.decisions().pending(&Subject::Book(session.clone())).is_some();
            let is_on_its_way = engine.pending_revision(&session) == Some(revision)
                || submissions.iter().any(|own| is_unlogged || own.state == Submission::Dealing);
            let decided = engine.decisions().latest(&Subject::Book(session.clone()));
            let fits = |it| [revision, Revision::IMPORTED].contains(&it);
            let counted = counted.filter(|it| it.revision.is_none_or(fits));
            Self {
                may_recover: counted.as_ref().is_some_and(|it| engine.may_recover(&session, it)),
                counted,
                was_filed: !submissions.is_empty(),
                was_decided: decided.is_some_and(|book| book.revision == revision),
                is_dealing: submissions.iter().any(|own| own.state == Submission::Dealing),
                is_withdrawn: submissions
                    .last()
                    .is_some_and(|own| own.state == Submission::Withdrawn),
                is_undecided: is_on_its_way && !is_beaten,
                session,
                revision,
            }
        });
        asked.await
    }

    /// Its revision, if a book of that stands. One that came to nothing is filed anew, and not repeated.
    fn standing(&self) -> Option<Revision> {
        (self.counted.is_some() || self.is_dealing).then_some(self.revision)
    }

    /// What has become of any book that had this revision.
    pub fn earlier(&self, resent: Resent) -> Earlier {
        let Self { revision, is_withdrawn, .. } = *self;
        match self.standing() {
            Some(_) => Earlier::Standing(revision),
            None if resent != Resent::No || self.was_filed || self.was_decided => {
                Earlier::Lapsed { revision, resent, is_withdrawn }
            }
            None => Earlier::Nothing,
        }
    }

    /// The refusal for a book that could not be read. That says nothing of the one that counts while
    /// `recover` has yet to bring back the layout that read it.
    pub fn weigh_unread(&self, refusal: Problem) -> Problem {
        let is_lost = self.may_recover && self.counted.as_ref().is_some_and(|it| !it.is_comparable);
        if refusal.code != Code::Invalid || !is_lost || Series::of(&self.session).date.is_none() {
            return refusal;
        }
        let cause = "one of this bank's books counts, which this disk has lost with its layout; run \
                     `tidewater recover`";
        Problem::new(Code::NotYet, format_args!("{cause}. ({})", refusal.message))
    }

    /// Adds any doubt to a refusal that has come since this was read. Unless the book `was_read`, nothing has
    /// compared it.
    pub async fn weigh(&self, hub: &Hub, mut refusal: Problem, was_read: bool) -> Problem {
        if !matches!(refusal.code, Code::Taken | Code::Closed | Code::Conflict | Code::NotFound) {
            return refusal;
        }
        let now = match Self::of(hub, &self.session, self.revision).await {
            Ok(now) => now,
            Err(failure) => return failure,
        };
        let view = hub.view();
        // The refusal is of some moment between the two, and `recover` may have ended since.
        let found = [&now, self].iter().find_map(|it| it.doubt(&view, &refusal, was_read));
        if let Some((doubt, cause)) = found {
            refusal.message = format!("this book may count, as {cause}. ({})", refusal.message);
            refusal.may_count = Some(doubt);
        }
        refusal
    }

    /// Adds the doubt that goes with `taken` for a sender who may not read the book that stands. Without that
    /// book's key nothing has compared the two.
    pub async fn weigh_blind(
        &self,
        hub: &Arc<Hub>,
        mut refusal: Problem,
        key: Option<[u8; 16]>,
    ) -> Result<Problem, Problem> {
        let standing = self.standing().map(Revision::get);
        if refusal.code != Code::Taken
            || refusal.may_count.is_some()
            || refusal.revision != standing
        {
            return Ok(refusal);
        }
        let (view, own, name) = (hub.view(), hub.clone(), self.session.clone());
        let books = own_books::OwnBooks::of(hub, &name).await?.list(&view, &name)?;
        let book = books.into_iter().rfind(|it| it.revision == self.revision);
        let was_compared = match book.zip(key) {
            Some((book, key)) => blocking(move || came_with(&own, &name, &book, key)).await?,
            None => false,
        };
        if !was_compared {
            let cause = "only the right `read` or its first key has it compared";
            refusal.message = format!("this book may count, as {cause}. ({})", refusal.message);
            refusal.may_count = Some(Doubt::Lasting);
        }
        Ok(refusal)
    }

    fn doubt(
        &self,
        view: &View,
        refusal: &Problem,
        was_read: bool,
    ) -> Option<(Doubt, &'static str)> {
        let (name, result) = (&self.session, view.result(&self.session));
        if view.ending(name).is_some() || result.is_some_and(|it| it.abandoned) {
            return None;
        }
        if refusal.revision > Some(self.revision.get()) {
            return (self.counted.is_some() || self.is_undecided)
                .then_some((Doubt::Passing, "its correction has no receipt yet"));
        }
        let Some(counted) = &self.counted else {
            let is_lacking = self.was_filed && view.ran_earlier(name) || *refusal == view.behind();
            return (result.is_none() && is_lacking)
                .then_some((Doubt::Lasting, "this node lacks the result"));
        };
        if !was_read || refusal.code == Code::NotFound {
            Some((
                Doubt::Lasting,
                "one of this bank's does, and this node lacks the terms to read it",
            ))
        } else if counted.is_comparable {
            None
        } else if self.may_recover {
            let cause =
                "one of this bank's does, which this disk has lost; run `tidewater recover`";
            Some((Doubt::Passing, cause))
        } else {
            Some((
                Doubt::Lasting,
                "one of this bank's does, and this node can no longer compare them",
            ))
        }
    }
}
