//! Chooses the layout of a book that comes with none.
//!
//! **The rule.** A book is filed only if every layout that its sender may have meant gives the same figures. A sender
//! means the layout that the order had when it first sent that revision. A request that the book's record shows to be
//! the first one again means that record's. Any other may mean the present one, any in a record of its revision,
//! and any that [the order has replaced](FormerLayouts) since such a book may have been taken. Only a layout that the
//! bank replaced while it had cancelled the night is meant no more.

use super::{BookRecord, BookRecords, OwnBooks, ReadWith};
use crate::{
    api::{Code, Problem, Resent},
    hub::{Hub, NodeView, blocking},
    layouts::{NAME, Series, fits, is_approved_by_hand, may_have_been_taken_back, of_series},
    results,
    standing::former::{FormerLayout, FormerLayouts},
};
use std::sync::Arc;
use tidewater_base::{Digest, Revision};
use tidewater_program::Declarations;
use tidewater_protocol::records::{Bucket, Kind};
use tidewater_tables::Layout;

/// What a book is read for.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    /// It is only checked.
    Check,
    /// It is compared with the book of this revision, which stands. So it is not filed.
    Compare(Revision),
    File(Attempt),
}

/// A try to file a book, and what is known of earlier ones.
#[derive(Clone, Copy)]
pub(crate) struct Attempt {
    revision: Revision,
    resent: Resent,
    /// Whether the sender, this disk or the ledger knows of an earlier one.
    follows_another: bool,
    /// Whether `recover` may bring back that one's record.
    may_recover: bool,
}

impl Purpose {
    /// That of a submission.
    pub async fn of(
        hub: &Arc<Hub>,
        session: &str,
        revision: Revision,
        resent: Resent,
    ) -> Result<Self, Problem> {
        let OwnBooks { engine: books, has_records, .. } = OwnBooks::of(hub, session).await?;
        let is_corrected = books.counted.as_ref().is_some_and(|it| it.revision > Some(revision));
        if is_corrected || books.stands(revision) {
            return Ok(Self::Compare(revision));
        }
        let follows_another = resent != Resent::No
            || books.of_revision(revision).next().is_some()
            || books.decided == Some(revision);
        let may_recover = follows_another && (!has_records || lacks_notes(hub, session).await?);
        Ok(Self::File(Attempt { revision, resent, follows_another, may_recover }))
    }
}

/// Whether peers hold notes on a session of this roster that the disk lacks.
async fn lacks_notes(hub: &Arc<Hub>, session: &str) -> Result<bool, Problem> {
    let service = hub.view().service()?.clone();
    let bucket = Bucket::of(service.identity.roster.id(), session);
    let held = service.query(|engine, _| engine.records().sealed()).await?;
    let (hub, session) = (hub.clone(), session.to_owned());
    let own = blocking(move || results::notes_to_seal(&hub, &session)).await?;
    let is_lacking = |kind| matches!(kind, Kind::Note(it) if own.iter().all(|own| own.0 != it));
    Ok(held.iter().any(|head| head.name.bucket == bucket && is_lacking(head.name.kind)))
}

/// The layout that reads a book.
pub(crate) struct Choice {
    pub layout: Option<Layout>,
    /// The others that its sender may have meant.
    rivals: Option<(Attempt, Vec<Rival>)>,
}

struct Rival {
    layout: FormerLayout,
    /// Whether the terms are as they were, so that a file which it refuses now was never filed with it.
    has_same_terms: bool,
}

impl Choice {
    /// A layout that is beyond doubt.
    pub fn only(layout: Option<Layout>) -> Self {
        Self { layout, rivals: None }
    }

    /// Whether the book must be read with other layouts too.
    pub fn has_rivals(&self) -> bool {
        self.rivals.as_ref().is_some_and(|(_, rivals)| !rivals.is_empty())
    }

    /// Why the layout's refusal of the book is not final, if it is not.
    pub fn doubt(&self) -> Option<Problem> {
        let (attempt, _) = self.rivals.as_ref().filter(|_| self.has_rivals())?;
        attempt.may_recover.then(|| attempt.unclear())
    }

    /// Refuses the book if its sender may have meant other figures. `agrees` says whether a layout gives the same
    /// ones, or nothing if it refuses the book.
    pub fn check(&self, agrees: impl Fn(Option<&Layout>) -> Option<bool>) -> Result<(), Problem> {
        let Some((attempt, rivals)) = &self.rivals else { return Ok(()) };
        let is_harmless = |rival: &Rival| {
            let verdict = match &rival.layout {
                FormerLayout::Lost => Some(false),
                FormerLayout::Nothing => agrees(None),
                FormerLayout::Text(text) => {
                    Layout::parse(NAME, text).map_or(Some(false), |it| agrees(Some(&it)))
                }
            };
            verdict.unwrap_or(rival.has_same_terms)
        };
        if rivals.iter().all(is_harmless) { Ok(()) } else { Err(attempt.unclear()) }
    }
}

/// The layout for a session's book under these terms. `request` is as in the book's record.
pub(crate) fn choose_layout(
    view: &NodeView,
    session: &str,
    (terms, declared): (Digest, &Declarations),
    records: &BookRecords,
    (purpose, request): (Purpose, Option<Digest>),
) -> Result<Choice, Problem> {
    let attempt = match purpose {
        Purpose::File(attempt) if !view.is_sealed(session) => attempt,
        Purpose::Compare(revision) => {
            let is_it = |it: &&BookRecord| it.terms == terms;
            let repeated = by_order(records, revision).rfind(is_it);
            return repeated.map_or_else(|| unfiled(view, session, records), layout_of);
        }
        _ => return unfiled(view, session, records),
    };
    let earlier = Vec::from_iter(by_order(records, attempt.revision));
    let is_resent = matches!(attempt.resent, Resent::Same(_));
    let fits = |layout: &FormerLayout| match layout {
        FormerLayout::Text(text) => fits(text, declared),
        _ => true,
    };
    let is_same_request = |record: &&&BookRecord| match request.zip(record.request) {
        Some((this, that)) if this == that => true,
        // Without both digests, only the sender's word tells, and only if that leaves no choice.
        digests => {
            digests.is_none() && is_resent && earlier.iter().all(|it| it.layout == record.layout)
        }
    };
    // A bank that takes a book back may want it read in another way, or may not.
    if let Some(first) = earlier.iter().rfind(is_same_request)
        && !may_have_been_taken_back(view, session)
        && fits(&former(first))
    {
        return layout_of(first);
    }

    let layout = of_series(view, session)?;
    let recorded =
        earlier.iter().map(|it| Rival { layout: former(it), has_same_terms: it.terms == terms });
    let mut rivals = Vec::from_iter(recorded);
    if let Some(series) = Series::of(view, session) {
        series.check_layout_is_confirmed(view)?;
        let replaced = series.former_layouts();
        let began_s = series.order.as_ref().and_then(|it| it.named(session));
        let began_s = began_s.filter(|_| !is_approved_by_hand(view, session));
        let is_lost = earlier.is_empty()
            && attempt.may_be_older_than(&replaced, began_s.map(|it| it.approval_unix_s));
        // A job that has run on since then has not heard of that.
        rivals.retain(|it| is_resent || !replaced.is_taken_back(&it.layout, session));
        let replaced = replaced.of_book(session, attempt.revision).into_iter();
        let replaced = replaced.chain(is_lost.then_some(FormerLayout::Lost));
        rivals.extend(replaced.map(|layout| Rival { has_same_terms: fits(&layout), layout }));
    }
    let present = layout.as_ref().map(Layout::to_string);
    let present = present.map_or(FormerLayout::Nothing, FormerLayout::Text);
    rivals.retain(|rival| rival.layout != present);
    Ok(Choice { layout, rivals: Some((attempt, rivals)) })
}

impl Attempt {
    /// Whether an earlier try may be from before all that the order remembers. Its night took books from `began_s` on.
    fn may_be_older_than(&self, known: &FormerLayouts, began_s: Option<u64>) -> bool {
        self.follows_another
            && match self.resent.order() {
                Some(order) => !(known.since.get()..=known.revision.get()).contains(&order),
                None => began_s.unwrap_or(0) * 1000 < known.since_unix_ms,
            }
    }

    /// The refusal for a book that two layouts could read.
    fn unclear(&self) -> Problem {
        let revision = self.revision;
        let (code, step) = match self.may_recover {
            true => (Code::NotYet, "Run `tidewater recover`, or give --layout with the book"),
            false => (Code::Invalid, "Give --layout with the book, to say which one you mean"),
        };
        Problem::new(
            code,
            format_args!(
                "revision {revision} of this book may have been filed before, with a layout that the order no \
                 longer has. It was taken back or came to nothing, or a disk has lost the layout that read it. {step}"
            ),
        )
    }
}

/// The records of a revision's books that came without a layout.
fn by_order(
    records: &BookRecords,
    revision: Revision,
) -> impl DoubleEndedIterator<Item = &BookRecord> {
    records.0.iter().filter(move |it| it.revision == revision && it.layout != ReadWith::Own)
}

/// The layout of a book that will not be filed, and has no record.
fn unfiled(view: &NodeView, session: &str, records: &BookRecords) -> Result<Choice, Problem> {
    match of_series(view, session) {
        // The order is gone, and only a repeat can succeed.
        Ok(None) | Err(_) if view.result(session).is_some() => {
            let last = records.0.iter().rfind(|it| matches!(it.layout, ReadWith::Order(_)));
            last.map_or(Ok(Choice::only(None)), layout_of)
        }
        present => present.map(Choice::only),
    }
}

fn former(record: &BookRecord) -> FormerLayout {
    match &record.layout {
        ReadWith::Order(text) => FormerLayout::Text(text.clone()),
        ReadWith::Own | ReadWith::Nothing => FormerLayout::Nothing,
    }
}

fn layout_of(record: &BookRecord) -> Result<Choice, Problem> {
    Ok(Choice::only(match &record.layout {
        ReadWith::Order(text) => Some(Layout::parse(NAME, text)?),
        ReadWith::Own | ReadWith::Nothing => None,
    }))
}
