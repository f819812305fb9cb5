//! What an order remembers of the layouts before its own.
//!
//! A disk can be lost with all trace of a book, and the book's sender then repeats it. So whatever says that a night's
//! book may have been read with another layout has to outlast the disk. The order does, since a bank can read no
//! book without it. The note is the last entry of its text of layouts, which no version takes for a layout.

use super::{BETWEEN_LAYOUTS, NOTE, Standing};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Digest, Revision};
use tidewater_program::{Job, kept::unbound};
use tidewater_protocol::{decisions::Decision, series::split};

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

    /// The note that a new order starts from, in place of the `earlier`. It forgets all nights but these.
    pub fn passed_on(
        mut self,
        (new, revision): (&Standing, Revision),
        earlier: Option<&Standing>,
        nights: &BTreeSet<String>,
    ) -> Self {
        self.replaced.retain_mut(|it| {
            it.nights.retain(|night, _| nights.contains(night));
            !it.nights.is_empty()
        });
        let until_agreed = earlier.and_then(|it| new.until_agreed(it));
        Self {
            revision,
            since_unix_ms: self.since_unix_ms.min(new.set_unix_ms),
            until_agreed,
            ..self
        }
    }

    /// Takes note that the bank has taken back every book of a night.
    pub fn take_back(&mut self, night: &str) {
        self.replaced.iter_mut().flat_map(|it| it.nights.get_mut(night)).for_each(|last| *last = 0);
    }

    /// Takes note that a layout may have read a night's books up to the `last` revision.
    pub fn add(&mut self, layout: FormerLayout, night: String, last: u64) {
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

    /// The layout that it keeps for a night with this job, if that is under the terms before its own. It is given
    /// the digest of those in force.
    pub fn layout_until_agreed(&self, night: &Job, in_force: Option<Digest>) -> Option<String> {
        let old = self.note()?.until_agreed.filter(|_| self.timetable.until_agreed)?;
        let has_publisher = self.named.terms.publisher.is_some();
        // A job shows neither who publishes nor whether its nights are cold.
        let is_new = common_part(night, has_publisher) == common_part(&self.job, has_publisher)
            && in_force != Some(old.terms);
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

    /// The same order, with this note.
    pub fn with_note(mut self, note: &FormerLayouts) -> Self {
        if let Some(text) = &mut self.layout {
            let note = serde_json::to_string(note).expect("it has only text and numbers");
            text.extend([BETWEEN_LAYOUTS, NOTE, &note]);
        }
        self
    }
}
