//! What an order remembers of the layouts before its own.
//!
//! A disk can be lost with all trace of a book, and the book's sender then repeats it. So whatever says that a night's
//! book may have been read with another layout has to outlast the disk. The order does, since a bank can read no
//! book without it. The note is the last entry of its text of layouts, which no version takes for a layout.

use super::{BETWEEN_LAYOUTS, Standing};
use crate::{
    hub::NodeView,
    layouts::{document, for_night, is_approved_by_hand},
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Digest, Revision};
use tidewater_program::{Job, kept::unbound};
use tidewater_protocol::{
    Phase,
    decisions::{Decision, Subject, Value},
    orders::{LOOK_BACK_S, date_in},
    series::split,
};

/// What the note starts with. No layout has this character.
pub(super) const NOTE: &str = "\0";

/// A layout that a book may have been read with.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum FormerLayout {
    /// None, as the bank had no order.
    Nothing,
    Text(String),
    /// One that the disk lacked when it was replaced.
    Lost,
}

/// The layouts that may have read a book of a night that is not over.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct FormerLayouts {
    /// The revision of the order that has this note. Version 0.6.0 may copy the note into the next order.
    pub revision: Revision,
    /// The revision of the earliest order that it accounts for.
    pub since: Revision,
    /// When that order was set, or 0 if it was the prefix's first.
    pub since_unix_ms: u64,
    replaced: Vec<Replaced>,
    until_agreed: Option<UntilAgreed>,
}

/// The layout of the standing terms that an order keeps to until its own are agreed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct UntilAgreed {
    terms: Digest,
    has_publisher: bool,
    /// The digest of [what their nights have in common](common_part).
    common: Digest,
    layout: String,
}

/// As much of a night's job as its standing terms fix.
fn common_part(job: &Job, has_publisher: bool) -> Digest {
    let common = if has_publisher { split(job).0 } else { unbound(job.clone()) };
    Digest::of("tidewater 7 nights' common part", &common)
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Replaced {
    layout: FormerLayout,
    /// Each night, with the highest revision of a book that the layout may have read. That is 0 if the bank replaced
    /// the layout while it had cancelled the night, and so had taken back every such book.
    nights: BTreeMap<String, u64>,
}

impl FormerLayouts {
    /// Those of the order that a decision names. Without the order or its note, nothing is known of earlier ones.
    pub fn of(decision: Decision, order: Option<&Standing>) -> Self {
        let revision = decision.revision;
        // An amendment keeps the layout, and its serial is odd.
        let since_unix_ms =
            if decision.serial <= 1 { 0 } else { order.map_or(u64::MAX, |it| it.set_unix_ms) };
        let (replaced, until_agreed) = Default::default();
        let alone = Self { revision, since: revision, since_unix_ms, replaced, until_agreed };
        match order.and_then(Standing::note) {
            Some(note) if note.revision == revision => note,
            Some(copied) => Self { replaced: copied.replaced, ..alone },
            None => alone,
        }
    }

    /// Those that may have read this revision of a night's book.
    pub fn of_book(&self, night: &str, book: Revision) -> Vec<FormerLayout> {
        let may_have_read =
            |it: &&Replaced| it.nights.get(night).is_some_and(|last| book.get() <= *last);
        self.replaced.iter().filter(may_have_read).map(|it| it.layout.clone()).collect()
    }

    /// Whether the bank has taken back this layout, together with all the night's books that it had read.
    pub fn is_taken_back(&self, layout: &FormerLayout, night: &str) -> bool {
        self.replaced.iter().any(|it| it.layout == *layout && it.nights.get(night) == Some(&0))
    }

    fn add(&mut self, layout: FormerLayout, night: String, last: u64) {
        match self.replaced.iter_mut().find(|it| it.layout == layout) {
            Some(known) => {
                let highest = known.nights.entry(night).or_default();
                *highest = last.max(*highest);
            }
            None => self.replaced.push(Replaced { layout, nights: [(night, last)].into() }),
        }
    }
}

impl Standing {
    fn note(&self) -> Option<FormerLayouts> {
        let mut entries = self.layout.as_deref()?.split(BETWEEN_LAYOUTS);
        serde_json::from_str(entries.find_map(|entry| entry.strip_prefix(NOTE))?).ok()
    }

    /// The layout that it keeps for a night with this job, if that is under the terms before its own.
    pub fn layout_until_agreed(&self, view: &NodeView, night: &Job) -> Option<String> {
        let old = self.note()?.until_agreed.filter(|_| self.timetable.until_agreed)?;
        let has_publisher = self.named.terms.publisher.is_some();
        // A job shows neither who publishes nor whether its nights are cold.
        let is_new = common_part(night, has_publisher) == common_part(&self.job, has_publisher)
            && view.series(&self.timetable.prefix).is_none_or(|it| it.terms.digest != old.terms);
        (!is_new && common_part(night, old.has_publisher) == old.common).then_some(old.layout)
    }

    /// What it keeps of the order that it replaces, until its own terms are agreed.
    fn until_agreed(&self, earlier: &Self) -> Option<UntilAgreed> {
        let (own, terms) = (self.terms().id().digest, earlier.named.terms.digest);
        if self.previous? != terms || terms == own {
            return earlier.note()?.until_agreed.filter(|it| it.terms != own);
        }
        let has_publisher = earlier.named.terms.publisher.is_some();
        let (common, layout) =
            (common_part(&earlier.job, has_publisher), earlier.layouts().next()?.into());
        Some(UntilAgreed { terms, has_publisher, common, layout })
    }

    /// The same order, with the note on the layout that it replaces now under this revision.
    pub fn noting_former_layouts(
        mut self,
        revision: Revision,
        view: &NodeView,
        now_ms: u64,
    ) -> Self {
        let prefix = &self.timetable.prefix;
        let decision = view.decision_on(prefix).filter(|it| it.has_stood());
        let earlier = decision.and_then(|it| document(view, it)).map(|it| &**it);
        // The timetable also names the nights that only a lost disk has approved.
        let timetable = earlier.or(decision.filter(|it| !it.ended).map(|_| &self));
        let nights = nights_not_over(view, prefix, timetable, now_ms);

        let first = Decision::start(revision, Value::Nothing);
        let mut note =
            FormerLayouts { revision, ..FormerLayouts::of(decision.unwrap_or(first), earlier) };
        note.until_agreed = earlier.and_then(|it| self.until_agreed(it));
        note.since_unix_ms = note.since_unix_ms.min(now_ms);
        note.replaced.retain_mut(|it| {
            it.nights.retain(|night, _| nights.contains(night));
            !it.nights.is_empty()
        });
        // A node cannot tell a restore from a restart. It knows every book only since its own start.
        let uptime_ms = view.started.map_or(0, |start| start.elapsed().as_millis() as u64);
        let start_ms = now_ms.saturating_sub(uptime_ms);
        for night in nights {
            let is_unseen = earlier.is_none_or(|order| {
                let began_s = order.named(&night).filter(|_| !is_approved_by_hand(view, &night));
                let began_ms = began_s.map_or(0, |it| it.approval_unix_s * 1000);
                order.set_unix_ms.max(began_ms) <= start_ms
            });
            let filed = view.engine.decisions.latest(&Subject::Book(night.clone()));
            let last = if is_unseen { Some(u64::MAX) } else { filed.map(|it| it.revision.get()) };
            let layout = match (decision, earlier) {
                (None, _) => Some(FormerLayout::Nothing),
                (_, None) => Some(FormerLayout::Lost),
                (_, Some(order)) => for_night(view, order, &night).map(FormerLayout::Text),
            };
            if let Some((layout, last)) = layout.zip(last) {
                note.add(layout, night.clone(), last);
            }
            let is_unopened = view.session(&night).is_none_or(|it| it.phase == Phase::Approving);
            if is_unopened && view.engine.decisions.has_ended(&Subject::Approval(night.clone())) {
                note.replaced
                    .iter_mut()
                    .flat_map(|it| it.nights.get_mut(&night))
                    .for_each(|last| *last = 0);
            }
        }
        if let Some(text) = &mut self.layout {
            let note = serde_json::to_string(&note).expect("it has only text and numbers");
            text.extend([BETWEEN_LAYOUTS, NOTE, &note]);
        }
        self
    }
}

/// A series' nights that the bank has approved, or that are due by a timetable, and that may still take a book.
fn nights_not_over(
    view: &NodeView,
    prefix: &str,
    timetable: Option<&Standing>,
    now_ms: u64,
) -> BTreeSet<String> {
    let approved = view.engine.decisions.all().filter_map(|(subject, _)| match subject {
        Subject::Approval(name) if date_in(name, prefix).is_some() => Some(name.clone()),
        _ => None,
    });
    let now_s = now_ms / 1000;
    let due = timetable.map(|it| it.due_between(now_s.saturating_sub(LOOK_BACK_S), now_s));
    let is_over = |name: &String| match view.session(name) {
        Some(session) => session.phase > Phase::Open,
        None => view.has_run(name) || view.ran_earlier(name),
    };
    let due = due.into_iter().flatten().map(|night| night.name);
    approved.chain(due).filter(|name| !is_over(name)).collect()
}
